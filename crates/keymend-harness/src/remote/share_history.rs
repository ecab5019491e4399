//! Compares one node's shares over time by salted hashes, so that no share travels.

use std::collections::HashMap;

use keymend_protocol::api::{KeyReport, KeyState};
use keymend_protocol::key::{Stage, VersionId};
use keymend_protocol::{KeyId, NodeId, RecordDigest};

use crate::check::{Rule, Violations};

/// What one node has reported about its shares.
pub struct ShareHistory {
    node: NodeId,
    /// The highest version of each key that any incarnation has shown, with the hash of its share.
    known: HashMap<KeyId, (VersionId, Option<RecordDigest>)>,
    /// The versions that the current incarnation has reported recovered, with the number of the boot.
    recovered: HashMap<KeyId, (VersionId, usize)>,
    boot_number: usize,
    pub violations: Violations,
}

/// The result of comparing some reports with the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    pub compared_count: usize,
    pub wrong_count: usize,
}

impl ShareHistory {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            known: HashMap::new(),
            recovered: HashMap::new(),
            boot_number: 0,
            violations: Violations::default(),
        }
    }

    /// Notes that a new process runs, on a new disk if `is_replaced`.
    pub fn begin_boot(&mut self, is_replaced: bool) {
        self.boot_number += 1;
        if is_replaced {
            self.recovered.clear();
        }
    }

    /// Returns the number of keys that the current incarnation has reported recovered.
    pub fn count_recovered(&self) -> usize {
        self.recovered.len()
    }

    /// Checks that each share has the hash that its version had before (P5), and remembers it.
    pub fn compare_shares(&mut self, reports: &[KeyReport]) -> Comparison {
        let mut comparison = Comparison::default();
        for report in reports {
            for version in report.versions.iter().filter(|version| version.stage > Stage::Prepared)
            {
                match self.known.get(&report.key_id) {
                    Some((id, _)) if *id > version.id => {}
                    Some((id, hash)) if *id == version.id => {
                        comparison.compared_count += 1;
                        if hash.is_none() || *hash != version.share_hash {
                            comparison.wrong_count += 1;
                            let message = format_args!(
                                "node {} has another share of version {} of key {}",
                                self.node, id.number, report.key_id
                            );
                            self.violations.add_violation(Rule::WrongShare, message);
                        }
                    }
                    _ => drop(self.known.insert(report.key_id, (version.id, version.share_hash))),
                }
            }
        }
        comparison
    }

    /// Records repairs. A second repair of a version after a restart shows that it was not durable (P2).
    pub fn record_repairs(&mut self, reports: &[KeyReport]) -> Comparison {
        for report in reports.iter().filter(|report| report.state == KeyState::Recovered) {
            let Some(version) = find_highest_committed(report) else { continue };
            if let Some((earlier, boot_number)) =
                self.recovered.insert(report.key_id, (version, self.boot_number))
                && earlier == version
                && boot_number < self.boot_number
            {
                let message = format_args!(
                    "node {} repaired version {} of key {} again after a restart",
                    self.node, version.number, report.key_id
                );
                self.violations.add_violation(Rule::ReportedShareMissing, message);
            }
        }
        self.compare_shares(reports)
    }

    /// Checks the final list of all keys: it has every known key, at the same or a higher version.
    /// Returns the number of compared shares.
    pub fn check_final_shares(&mut self, reports: &[KeyReport]) -> usize {
        let comparison = self.compare_shares(reports);
        let held: HashMap<_, _> =
            reports.iter().map(|report| (report.key_id, find_highest_committed(report))).collect();
        for (key_id, (version, _)) in self
            .known
            .iter()
            .filter(|(key_id, known)| held.get(key_id).copied().flatten() < Some(known.0))
        {
            let message =
                format_args!("node {} lacks version {} of key {key_id}", self.node, version.number);
            self.violations.add_violation(Rule::ReportedShareMissing, message);
        }
        comparison.compared_count
    }

    /// Returns whether the node has shown any share.
    pub fn has_shares(&self) -> bool {
        !self.known.is_empty()
    }
}

fn find_highest_committed(report: &KeyReport) -> Option<VersionId> {
    report
        .versions
        .iter()
        .rfind(|version| version.stage > Stage::Prepared)
        .map(|version| version.id)
}

#[cfg(test)]
mod tests {
    use keymend_protocol::LayoutDigest;
    use keymend_protocol::api::VersionReport;
    use keymend_protocol::cluster::LayoutId;

    use super::*;

    fn build_report(number: u64, hash: u8) -> [KeyReport; 1] {
        let id = VersionId {
            layout: LayoutId { number: 1, digest: LayoutDigest([0; 16]) },
            number,
            digest: RecordDigest([0; 32]),
        };
        let version = VersionReport {
            id,
            stage: Stage::Settled,
            holders: [NodeId(1); 5],
            share_hash: Some(RecordDigest([hash; 32])),
        };
        [KeyReport {
            waits: Vec::new(),
            key_id: KeyId([0; 40]),
            scheme: None,
            state: KeyState::Recovered,
            versions: vec![version],
            settled_record: None,
        }]
    }

    fn list_rules(act: impl FnOnce(&mut ShareHistory)) -> Vec<Rule> {
        let mut share_history = ShareHistory::new(NodeId(1));
        share_history.compare_shares(&build_report(1, 1));
        share_history.begin_boot(true);
        assert_eq!(
            share_history.record_repairs(&build_report(1, 1)),
            Comparison { compared_count: 1, wrong_count: 0 }
        );
        act(&mut share_history);
        share_history.violations.count_by_rule().into_keys().collect()
    }

    #[test]
    fn rejects_changed_missing_and_twice_repaired_shares() {
        assert_eq!(
            list_rules(|share_history| _ = share_history.check_final_shares(&build_report(2, 9))),
            []
        );
        assert_eq!(
            list_rules(|share_history| _ = share_history.check_final_shares(&build_report(1, 9))),
            [Rule::WrongShare]
        );
        assert_eq!(
            list_rules(|share_history| _ = share_history.check_final_shares(&[])),
            [Rule::ReportedShareMissing]
        );
        for (is_replaced, expected) in [(true, &[][..]), (false, &[Rule::ReportedShareMissing])] {
            let repair_again = |share_history: &mut ShareHistory| {
                share_history.begin_boot(is_replaced);
                share_history.record_repairs(&build_report(1, 1));
            };
            assert_eq!(list_rules(repair_again), expected);
        }
    }
}
