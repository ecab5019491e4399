//! R6: which versions of a key this node must repair, and when the key counts as recovered.

use std::collections::BTreeSet;

use keymend_crypto::THRESHOLD;

use super::task::Task;
use crate::NodeId;
use crate::api::{BlockReason, KeyState};
use crate::key::{CertifiedRecord, HeldVersion, KeyEntry, Stage, VersionId};
use crate::repair::RepairOrder;

/// R6: this node and this many recovered holders that lack a version leave it fewer than 3.
const DENIAL_COUNT: usize = 2;

pub(super) enum Decision {
    Repair(RepairOrder),
    Finish(Outcome),
}

/// What a round has found.
#[derive(Default)]
pub(super) struct Outcome {
    /// Repaired versions, and held versions with stronger certificates.
    pub(super) updates: Vec<HeldVersion>,
    pub(super) successor: Option<CertifiedRecord>,
    /// Why the highest version that this node still lacks could not be repaired.
    pub(super) block_reason: Option<BlockReason>,
}

impl Task {
    /// Returns the other holders whose latest answer shows `version` as committed.
    pub(super) fn list_helpers(
        &self,
        version: VersionId,
        certified: &CertifiedRecord,
    ) -> BTreeSet<NodeId> {
        let holders = certified.record.holders.into_iter();
        holders
            .filter(|holder| {
                self.views.get(holder).and_then(|view| view.get_stage(version))
                    >= Some(Stage::Committed)
            })
            .collect()
    }

    /// Counts the shares of `version`, in any stage, in this round's answers and this node's `entry`.
    pub(super) fn count_shares(
        &self,
        version: VersionId,
        certified: &CertifiedRecord,
        entry: &KeyEntry,
    ) -> usize {
        let has_share = |holder: &&NodeId| {
            self.views
                .get(holder)
                .is_some_and(|view| view.is_fresh && view.get_stage(version).is_some())
        };
        certified.record.holders.iter().filter(has_share).count()
            + usize::from(entry.find_version(&version.digest).is_some())
    }

    /// Returns a holder of `certified`, other than `own_id`, that has not answered in this round.
    pub(super) fn find_silent_holder(
        &self,
        certified: &CertifiedRecord,
        own_id: NodeId,
    ) -> Option<NodeId> {
        certified.record.holders.into_iter().find(|holder| {
            *holder != own_id && !self.views.get(holder).is_some_and(|view| view.is_fresh)
        })
    }

    pub(super) fn has_settled_record(&self) -> bool {
        self.records.values().any(|known| known.certificate.get_stage() == Stage::Settled)
    }

    /// T8: returns the prepared shares below a salvaged version, with the certificates that they
    /// need to sign, help and deal.
    fn certify_lower_versions(&self, entry: &KeyEntry) -> impl Iterator<Item = HeldVersion> {
        let lower = entry.versions.iter().filter(|held| Some(held.id) < entry.get_floor());
        lower.filter(|held| held.certificate.is_none()).filter_map(|held| {
            let certificate = Some(self.records.get(&held.id)?.certificate.clone());
            Some(HeldVersion { certificate, ..held.clone() })
        })
    }

    /// Walks the known versions from the highest down to the highest settled one that this node has.
    pub(super) fn decide_next_step(&self, own_id: NodeId, entry: &KeyEntry) -> Decision {
        let mut outcome = Outcome::default();
        let floor = entry.get_floor();
        if entry.has_versions_below_floor() {
            match entry.get_settled().filter(|held| self.can_erase_below(held.id, own_id, entry)) {
                // V1: storing the settled version again erases the lower ones.
                Some(settled) => outcome.updates.push(settled.clone()),
                None => outcome.updates.extend(self.certify_lower_versions(entry)),
            }
        }
        for (&version, certified) in
            self.records.iter().rev().take_while(|(version, _)| Some(**version) > floor)
        {
            let is_settled = certified.certificate.get_stage() == Stage::Settled;
            let index = certified.record.find_index(own_id);
            // D1: a salvage takes no share below a forwarding record.
            let erases_share =
                entry.has_share_erased_by(version) || (self.has_damaged_record && index.is_none());
            let is_premature =
                is_settled && erases_share && !self.can_erase_below(version, own_id, entry);
            let Some(index) = index else {
                if is_settled && !is_premature {
                    outcome.successor = Some(certified.clone());
                    break;
                }
                continue;
            };
            let repair = self
                .repairs
                .iter()
                .find(|(repaired, _)| *repaired == version)
                .map(|(_, result)| result);
            let held = entry.find_version(&version.digest);
            let share = held.filter(|_| !is_premature);
            if let Some(share) = share.or(repair.and_then(|result| result.as_ref().ok())) {
                if held.is_none_or(|held| held.get_stage() < certified.certificate.get_stage()) {
                    outcome.updates.push(HeldVersion {
                        certificate: Some(certified.certificate.clone()),
                        ..share.clone()
                    });
                }
                if is_settled {
                    break;
                }
                continue;
            }
            let mut candidates = self.list_helpers(version, certified);
            // L2: a holder can have released a creation since an earlier round.
            candidates.retain(|holder| self.views[holder].is_fresh || self.has_settled_record());
            if repair.is_none() && candidates.len() >= THRESHOLD {
                return Decision::Repair(RepairOrder {
                    version,
                    holders: certified.record.holders,
                    index,
                    candidates,
                    certified: Some(certified.clone()),
                });
            }
            let has_denied = |holder: &&NodeId| {
                self.views.get(holder).is_some_and(|view| view.denied.contains(&version))
            };
            if is_settled
                || certified.record.holders.iter().filter(has_denied).count() < DENIAL_COUNT
            {
                let failure = repair.and_then(|result| result.as_ref().err()).copied();
                let silence =
                    self.find_silent_holder(certified, own_id).map(BlockReason::HolderUnreachable);
                outcome
                    .block_reason
                    .get_or_insert(failure.or(silence).unwrap_or(BlockReason::VersionLacksHelpers));
            }
        }
        Decision::Finish(outcome)
    }
}

/// What a node knows about a key at the end of a round, when the round's write is durable.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoundEvidence {
    /// Whether no version has settled, and none can.
    pub(super) is_abandoned: bool,
    /// Why this node still lacks a version.
    pub(super) block_reason: Option<BlockReason>,
    /// Whether the answers in this cluster state leave each version fewer than 3 shares.
    pub(super) has_no_quorum: bool,
    /// Whether a version became known after the query was sent.
    pub(super) has_new_record: bool,
    pub(super) is_first_round: bool,
    /// Whether enough holders have answered to rule out an unknown settled version.
    pub(super) has_heard_holders: bool,
    /// A silent holder whose answer is needed.
    pub(super) awaited_holder: Option<NodeId>,
}

/// R6: returns the state that the node reports for the key.
pub(super) fn classify_key(evidence: RoundEvidence) -> KeyState {
    match (evidence.block_reason, evidence.awaited_holder) {
        _ if evidence.is_abandoned => KeyState::Abandoned,
        // The holders of a new version may have answered before it was dealt.
        (Some(_), _) if evidence.has_no_quorum && !evidence.has_new_record => {
            KeyState::Unrecoverable
        }
        // The first round may have caught the holders in the middle of a change.
        (Some(_), _) if evidence.is_first_round => KeyState::Pending,
        (Some(reason), _) => KeyState::Blocked(reason),
        (None, Some(holder)) => KeyState::Blocked(BlockReason::HolderUnreachable(holder)),
        (None, None) if evidence.has_heard_holders => KeyState::Recovered,
        (None, None) => KeyState::Pending,
    }
}

#[cfg(test)]
mod tests;
