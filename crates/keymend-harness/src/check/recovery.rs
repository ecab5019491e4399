//! Which shares each fault removed, and when the node reported them recovered.

use std::collections::{HashMap, HashSet};

use keymend_protocol::key::{Stage, VersionId};
use keymend_protocol::{KeyId, NodeId};

use super::{Rule, RunRecord, Violations};
use crate::events::{Event, EventKind};
use crate::history::{Interval, Key, KeyIndex};
use crate::image::StoreImage;
use crate::scenario::Action;

/// The recovery from one erased, restored or corrupted disk.
#[derive(Clone, Debug)]
pub struct Recovery {
    pub node: NodeId,
    pub lost_ms: f64,
    /// Whether the disk was erased, by this fault or by one whose recovery this one continues.
    pub follows_destroy: bool,
    /// The last start of the node before the recovery ended.
    pub started_ms: Option<f64>,
    /// When the last share of a key that is not lost was reported recovered.
    pub ended_ms: Option<f64>,
    /// When the node could sign with every peer.
    pub ready_ms: Option<f64>,
    /// When another fault changed the disk.
    pub superseded_ms: Option<f64>,
    /// Whether the node was killed before the recovery ended, and did not start again.
    pub is_interrupted: bool,
    /// The removed shares of confirmed keys.
    pub shares: HashMap<KeyId, RemovedShare>,
    pub wrong_share_count: usize,
    pub peak_blocked_key_count: usize,
}

/// A share that a fault removed.
#[derive(Clone, Copy, Debug)]
pub struct RemovedShare {
    version: VersionId,
    /// Whether the node has named this key in its list of repairs.
    is_listed: bool,
    pub recovered_ms: Option<f64>,
}

impl Recovery {
    fn new(node: NodeId, lost_ms: f64, shares: HashMap<KeyId, RemovedShare>) -> Self {
        Self {
            node,
            lost_ms,
            follows_destroy: false,
            started_ms: None,
            ended_ms: None,
            ready_ms: None,
            superseded_ms: None,
            is_interrupted: false,
            shares,
            wrong_share_count: 0,
            peak_blocked_key_count: 0,
        }
    }

    /// Returns a recovery whose stores are unknown, from each removed key and the time of its report.
    pub fn from_reports<'a>(
        node: NodeId,
        lost_ms: f64,
        ended_ms: Option<f64>,
        reports: impl Iterator<Item = (&'a Key, Option<f64>)>,
    ) -> Self {
        let shares = reports.map(|(key, recovered_ms)| {
            (key.id, RemovedShare { version: key.version, is_listed: true, recovered_ms })
        });
        Self { ended_ms, ..Self::new(node, lost_ms, shares.collect()) }
    }

    /// Returns the time from the fault to the end of the recovery.
    pub fn get_interval(&self) -> Interval {
        Interval::new(self.lost_ms, self.ended_ms.or(self.superseded_ms))
    }

    /// Returns the time for which the node was not verified for `key_id`.
    pub fn get_absence(&self, key_id: KeyId) -> Option<Interval> {
        let share = self.shares.get(&key_id)?;
        Some(Interval::new(self.lost_ms, share.recovered_ms.or(self.superseded_ms)))
    }

    /// Returns `recovery_s`. A recovery that has not ended counts until `now_ms`.
    pub fn get_duration_s(&self, now_ms: f64) -> Option<f64> {
        let is_abandoned = self.is_interrupted || self.superseded_ms.is_some();
        let end_ms = self.ended_ms.or((!is_abandoned).then_some(now_ms))?;
        Some((end_ms - self.started_ms?) / 1e3)
    }

    /// Applies `events`, which follow the fault and precede the node's next change of disk.
    fn apply_events(&mut self, events: &[Event], lost_keys: &HashSet<KeyId>) {
        let mut first_summary_ms = None;
        for Event { at_ms, kind } in events {
            match kind {
                EventKind::Repaired(reports) => {
                    for (key_id, version) in reports {
                        // A repair of the removed version disproves an earlier claim of completion.
                        if let Some(share) = self.shares.get_mut(key_id)
                            && !share.is_listed
                            && (share.recovered_ms.is_none() || share.version == *version)
                        {
                            (share.is_listed, share.recovered_ms) = (true, Some(*at_ms));
                        }
                    }
                }
                EventKind::RecoveredExcept(unrecovered) => {
                    first_summary_ms.get_or_insert(*at_ms);
                    for (key_id, share) in &mut self.shares {
                        if !unrecovered.contains(key_id) && !lost_keys.contains(key_id) {
                            share.recovered_ms.get_or_insert(*at_ms);
                        }
                    }
                }
                _ => {}
            }
        }
        let shares = self.shares.iter().filter(|(key_id, _)| !lost_keys.contains(key_id));
        let times = shares.map(|(_, share)| share.recovered_ms.unwrap_or(f64::INFINITY));
        self.ended_ms = times.reduce(f64::max).or(first_summary_ms).filter(|end| end.is_finite());
        for Event { at_ms, kind } in events {
            let is_running = self.ended_ms.is_none_or(|ended_ms| *at_ms <= ended_ms);
            match kind {
                EventKind::Started if is_running => {
                    (self.started_ms, self.ready_ms, self.is_interrupted) =
                        (Some(*at_ms), None, false);
                }
                EventKind::Killed(_) if is_running => self.is_interrupted = true,
                EventKind::Killed(_) => break,
                EventKind::ReachedPeers => self.ready_ms = Some(*at_ms),
                EventKind::Blocked(count) if is_running => {
                    self.peak_blocked_key_count = self.peak_blocked_key_count.max(*count);
                }
                _ => {}
            }
        }
    }
}

/// Derives the recoveries from the events, and checks P2 at each kill.
pub fn trace_recoveries(
    run: &RunRecord,
    lost_keys: &HashSet<KeyId>,
    violations: &mut Violations,
) -> Vec<Recovery> {
    let key_indexes = run.history.index_keys();
    let mut recoveries = Vec::new();
    for (node, events) in &run.events.nodes {
        let mut node_recoveries = Vec::<Recovery>::new();
        let mut stored: Option<&StoreImage> = None;
        let is_change = |event: &Event| matches!(event.kind, EventKind::DiskChanged(_));
        for period in events.chunk_by(|_, next| !is_change(next)) {
            if let Event { at_ms, kind: EventKind::DiskChanged(index) } = period[0] {
                let after = index.map(|index| &run.fault_images[index]);
                let previous = node_recoveries.last_mut();
                let mut recovery =
                    begin_recovery(*node, at_ms, [stored, after], previous, &key_indexes);
                recovery.apply_events(period, lost_keys);
                node_recoveries.push(recovery);
                stored = after;
            }
            let (mut reports, mut unlisted_count) = (Vec::new(), 0);
            for event in period {
                match &event.kind {
                    EventKind::Repaired(added) => reports.extend(added),
                    EventKind::UnlistedRepairs(count) => unlisted_count = *count,
                    EventKind::Killed(index) => {
                        let image = stored.insert(&run.fault_images[*index]);
                        check_reports_survived(image, &reports, violations);
                        let unlisted_count = std::mem::take(&mut unlisted_count);
                        check_count_survived(image, &reports, unlisted_count, violations);
                    }
                    _ => {}
                }
            }
        }
        recoveries.extend(node_recoveries);
    }
    recoveries.sort_by(|left, right| left.lost_ms.total_cmp(&right.lost_ms));
    recoveries
}

/// Finds the shares that are in the store `before` or still await `previous`, but not in `after`.
fn begin_recovery(
    node: NodeId,
    lost_ms: f64,
    [before, after]: [Option<&StoreImage>; 2],
    previous: Option<&mut Recovery>,
    key_indexes: &HashMap<KeyId, KeyIndex>,
) -> Recovery {
    let mut follows_destroy = after.is_none();
    let mut versions = Vec::new();
    if let Some(previous) = previous {
        previous.superseded_ms = Some(lost_ms);
        follows_destroy |= previous.follows_destroy && previous.ended_ms.is_none();
        let awaited = previous.shares.iter().filter(|(_, share)| share.recovered_ms.is_none());
        versions.extend(awaited.map(|(key_id, share)| (*key_id, share.version)));
    }
    let stored =
        before.iter().flat_map(|image| &image.shares).filter(|share| share.stage > Stage::Prepared);
    versions.extend(stored.map(|share| (share.key_id, share.version)));
    versions.retain(|(key_id, version)| {
        key_indexes.contains_key(key_id)
            && !after.is_some_and(|image| image.covers_version(*key_id, *version))
    });
    let shares = versions.into_iter().map(|(key_id, version)| {
        (key_id, RemovedShare { version, is_listed: false, recovered_ms: None })
    });
    Recovery { follows_destroy, ..Recovery::new(node, lost_ms, shares.collect()) }
}

fn check_reports_survived(
    image: &StoreImage,
    reports: &[&(KeyId, VersionId)],
    violations: &mut Violations,
) {
    for (key_id, version) in
        reports.iter().filter(|(key_id, version)| !image.covers_version(*key_id, *version))
    {
        violations.add_violation(
            Rule::ReportedShareMissing,
            format_args!(
                "node {} reported version {} of key {key_id} recovered, but its store lacks it after the kill at {:.0} ms",
                image.node, version.number, image.taken_ms
            ),
        );
    }
}

/// Checks the last repairs before a kill, which the node had only counted in its status.
fn check_count_survived(
    image: &StoreImage,
    reports: &[&(KeyId, VersionId)],
    unlisted_count: usize,
    violations: &mut Violations,
) {
    let listed_keys: HashSet<_> = reports.iter().map(|(key_id, _)| key_id).collect();
    let (reported_count, stored_count) = (listed_keys.len() + unlisted_count, image.count_keys());
    if unlisted_count > 0 && stored_count < reported_count {
        violations.add_violation(
            Rule::ReportedShareMissing,
            format_args!(
                "node {} reported {reported_count} keys recovered, but its store has {stored_count} after the kill at {:.0} ms",
                image.node, image.taken_ms
            ),
        );
    }
}

/// Returns the store after the first kill of `node` from `at_ms` on, and the number of repairs that the
/// node had reported for that disk.
fn find_kill(run: &RunRecord, node: NodeId, at_ms: f64) -> Option<(&StoreImage, usize)> {
    let mut report_count = 0;
    for event in run.events.nodes.get(&node)? {
        match &event.kind {
            EventKind::DiskChanged(_) => report_count = 0,
            EventKind::Repaired(reports) => report_count += reports.len(),
            EventKind::UnlistedRepairs(count) => report_count += count,
            EventKind::Killed(index) if event.at_ms >= at_ms => {
                return Some((&run.fault_images[*index], report_count));
            }
            _ => {}
        }
    }
    None
}

/// Checks `max_recovery_s`, and that each `when_recovered` fault hit a running recovery.
pub fn check_recoveries(run: &RunRecord, recoveries: &[Recovery], violations: &mut Violations) {
    for recovery in recoveries {
        if let Some(duration_s) = recovery.get_duration_s(run.final_state.taken_ms)
            && let Some(limit_s) = run.scenario.expect.max_recovery_s
            && (duration_s > limit_s || recovery.ended_ms.is_none())
        {
            let verb = if recovery.ended_ms.is_some() { "took" } else { "had not ended after" };
            violations.add_violation(
                Rule::RecoveryTooSlow,
                format_args!(
                    "the recovery of node {} {verb} {duration_s:.3} s; max_recovery_s is {limit_s}",
                    recovery.node
                ),
            );
        }
    }
    for fault in &run.scenario.faults {
        let Some(trigger) = fault.when_recovered else { continue };
        let executions = run.events.faults.iter().filter(|executed| {
            executed.when_recovered == Some(trigger) && executed.action == fault.action
        });
        let first_recovery = recoveries
            .iter()
            .find(|recovery| recovery.node == trigger.node && recovery.started_ms.is_some());
        let ended_ms =
            first_recovery.and_then(|recovery| recovery.ended_ms).unwrap_or(f64::INFINITY);
        // A kill ends the node's reports, so only its store shows that the recovery had ended.
        let find_kill_problem = || {
            let at_ms = executions.clone().find(|executed| executed.node == trigger.node)?.at_ms;
            let (image, report_count) = find_kill(run, trigger.node, at_ms)?;
            let mut shares = first_recovery?.shares.iter();
            if shares.all(|(key_id, share)| image.covers_version(*key_id, share.version)) {
                return Some("when the node had stored every share");
            }
            // P2: the kill must test at least one report.
            (report_count == 0).then_some("before the node had reported a share")
        };
        let is_kill = matches!(
            fault.action,
            Action::Kill | Action::PowerLoss | Action::Destroy | Action::Restart | Action::Replace
        );
        let problem = match executions.clone().map(|executed| executed.at_ms).reduce(f64::max) {
            None => "never fired".to_owned(),
            Some(_) if trigger.fraction >= 1.0 => continue,
            Some(at_ms) if at_ms >= ended_ms => {
                format!("took effect at {at_ms:.1} ms, but the recovery ended at {ended_ms:.1} ms")
            }
            Some(at_ms) if is_kill => {
                let Some(problem) = find_kill_problem() else { continue };
                format!("took effect at {at_ms:.1} ms, {problem}")
            }
            Some(_) => continue,
        };
        violations.add_violation(
            Rule::TriggerMissed,
            format_args!(
                "{} at fraction {} of the recovery of node {} {problem}",
                fault.action, trigger.fraction, trigger.node
            ),
        );
    }
}

/// Checks P7 and `lost_keys_held_by`.
pub fn check_lost_keys(
    run: &RunRecord,
    recoveries: &[Recovery],
    lost_keys: &HashSet<KeyId>,
    violations: &mut Violations,
) {
    for (index, key) in run.history.keys.iter().enumerate() {
        let is_lost = lost_keys.contains(&key.id);
        let is_expected = run.scenario.expect.lost_keys_held_by.as_ref().map(|nodes| {
            // A key that was created after a holder's fault has lost no share there.
            let had_share = |node: NodeId| {
                index < run.history.initial_key_count
                    || recoveries.iter().any(|recovery| {
                        recovery.node == node && recovery.shares.contains_key(&key.id)
                    })
            };
            key.holders.iter().filter(|node| nodes.contains(node) && had_share(**node)).count() >= 3
        });
        let subject =
            format_args!("key {} with holders {:?}", key.id, key.holders.map(|node| node.0));
        if is_lost && (is_expected == Some(false) || !has_lost_three_shares(key, recoveries)) {
            violations.add_violation(Rule::KeyLost, format_args!("{subject} is unrecoverable"));
        } else if !is_lost && is_expected == Some(true) {
            violations.add_violation(
                Rule::LostKeyNotReported,
                format_args!("{subject} is not reported as unrecoverable"),
            );
        }
    }
}

/// Returns whether 3 nodes lacked their shares of `key` at the same time.
fn has_lost_three_shares(key: &Key, recoveries: &[Recovery]) -> bool {
    let absences: Vec<_> = recoveries
        .iter()
        .filter_map(|recovery| Some((recovery.node, recovery.get_absence(key.id)?)))
        .collect();
    absences.iter().any(|(_, absence)| {
        let instant = Interval::new(absence.start_ms, absence.start_ms);
        let concurrent = absences.iter().filter(|(_, other)| other.overlaps(instant));
        concurrent.map(|(node, _)| node).collect::<HashSet<_>>().len() >= 3
    })
}
