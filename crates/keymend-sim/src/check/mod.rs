//! The promises of `docs/internals/guarantees.md`, as checks on what disks, frames and clients show.
//!
//! Apart from its invariants, the checks use no internal state of a node. They never trust what a
//! Byzantine node does.

mod audit;
mod client;
mod dealing;
mod durability;
mod erasure;
mod five_holder;
mod governance;
mod liveness;
mod sdk;
mod secrecy;
mod storage;
#[cfg(test)]
mod tests;
mod vole;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_protocol::api::{BlockReason, KeyState};

use keymend_protocol::key::{CertifiedRecord, Stage};
use keymend_protocol::{Alarm, AuditEvent, KeyId, Node, NodeId, RecordDigest};

pub(crate) use self::five_holder::list_triple_seeds;
pub(crate) use self::liveness::check_key_convergence;
pub(crate) use self::sdk::{SdkCall, SdkOutcome, SdkOutput};
use crate::cluster::Observation;
use crate::node_set::NodeSet;
use crate::{Cluster, Coverage, MachineId, RareState};

/// A broken promise or rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{rule}: {description}")]
pub struct Violation {
    /// Its identifier in `docs/internals/guarantees.md`, or `invariant`, `panic` or `determinism`.
    pub rule: &'static str,
    /// What happened.
    pub description: String,
}

pub(crate) type CheckResult<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of `$rule` with a formatted description, unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $rule:literal, $($description:tt)+) => {
        if !$condition {
            return Err($crate::Violation { rule: $rule, description: format!($($description)+) });
        }
    };
}
pub(crate) use require;

/// Everything that the checks remember about a run.
#[derive(Default)]
pub(crate) struct Checker {
    pub(crate) byzantine: NodeSet,
    /// The nodes of which a zombie and a restored backup may share an incarnation key.
    pub(crate) duplicated: NodeSet,
    /// The nodes that the operators have removed. Their disks count as lost, and as stolen.
    removed: NodeSet,
    /// When the last faults of the network, the disks and the workers end. `Duration::MAX` until that is known.
    pub(crate) faults_end_at: Duration,
    pub(crate) mistakes: governance::Mistakes,
    /// Every key of which any node has stored a share.
    pub(crate) keys: BTreeMap<KeyId, KeyHistory>,
    pub(crate) coverage: Coverage,
    requests: client::Requests,
    dealings: dealing::DealingHistory,
    five_holder: five_holder::FiveHolderHistory,
    /// The shares of the dealers of imports.
    source_shares: Vec<[u8; 32]>,
    voles: vole::VoleHistory,
    /// Whether [`Self::find_fatal_loss`] may have another answer than last time.
    is_durability_outdated: bool,
    /// The same for [`Self::check_removed_disks`].
    is_removal_unchecked: bool,
}

#[derive(Default)]
pub(crate) struct KeyHistory {
    /// The first version that was confirmed to a client.
    pub(crate) confirmed: Option<CertifiedRecord>,
    protection: Protection,
    /// The nodes that lost their disk or this entry, and have not reported the key recovered since.
    pub(crate) unrecovered: NodeSet,
    versions: BTreeMap<RecordDigest, storage::VersionHistory>,
    /// The latest report of each node.
    states: BTreeMap<NodeId, KeyState>,
    lost_disk_count: usize,
}

/// Whether P7 applies to a key.
#[derive(Clone, Copy, Default, PartialEq)]
enum Protection {
    /// The key is unconfirmed, or has had 3 Byzantine or unrecovered holders since its confirmation.
    #[default]
    Pending,
    Active,
    /// Its destruction reached every holder before the cancellation, and a holder erased it (T7).
    Destroyed,
}

impl KeyHistory {
    /// Returns whether the key must survive (P7).
    pub(crate) fn is_protected(&self) -> bool {
        self.protection == Protection::Active
    }

    pub(crate) fn is_destroyed(&self) -> bool {
        self.protection == Protection::Destroyed
    }
}

/// A node's report of a key has changed.
pub(crate) struct StateChange {
    pub(crate) node_id: NodeId,
    pub(crate) key_id: KeyId,
    pub(crate) state: KeyState,
    /// Whether the report ends the recovery from a lost disk or entry.
    pub(crate) ends_recovery: bool,
}

impl Checker {
    /// Checks one observation, and appends the reports that it changed to `changes`.
    pub(crate) fn check_observation(
        &mut self,
        cluster: &Cluster,
        machine_id: MachineId,
        observation: &Observation,
        changes: &mut Vec<StateChange>,
    ) -> CheckResult {
        let node_id = cluster.get_machine_node_id(machine_id);
        if matches!(observation, Observation::InputHandled) {
            if let Err(error) = cluster.check_invariants(machine_id) {
                require!(false, "invariant", "node_id {node_id}: {error}");
            }
            self.observe_mistakes(cluster, machine_id);
        }
        match observation {
            Observation::EntryStored { key_id, old, new } => {
                let key = self.keys.entry(*key_id).or_default();
                // A zombie stores a new key on a disk that is already replaced. That uses the
                // fault budget only while the operators can see it, as an incomplete recovery.
                let is_zombie = !is_current(cluster, machine_id);
                if is_zombie && !key.is_protected() && !has_complete_recovery(cluster, node_id) {
                    key.unrecovered.insert(node_id);
                }
                self.check_write(cluster, node_id, *key_id, old.as_deref(), new.as_deref())?;
                self.check_refreshes_last()
            }
            Observation::Responded(handle) => self.check_reply(cluster, *handle),
            _ if self.byzantine.contains(node_id) => Ok(()),
            Observation::FrameSent { recipient, recipient_machine, frame } => {
                let is_zombie = cluster.get_machine_id(node_id) != machine_id;
                self.coverage.mark_if(RareState::ZombieSentFrame, is_zombie);
                self.check_commitment_round((node_id, machine_id), *recipient, frame)?;
                self.check_five_holder_frame(node_id, (*recipient, *recipient_machine), frame)?;
                self.voles.check_frame(node_id, frame)?;
                self.check_erasure_votes(node_id, frame)?;
                self.check_frame(cluster, machine_id, (*recipient, *recipient_machine), frame)
            }
            Observation::CommitmentReceived { dealer, dealing_id } => {
                self.record_commitment(machine_id, *dealer, *dealing_id);
                Ok(())
            }
            Observation::Audited(event) => self.check_audit_event(cluster, machine_id, event),
            Observation::InputHandled if is_current(cluster, machine_id) => {
                self.check_completion(cluster, node_id)?;
                self.check_reports(cluster, node_id, changes)
            }
            Observation::InputHandled => Ok(()),
        }
    }

    fn check_audit_event(
        &mut self,
        cluster: &Cluster,
        machine_id: MachineId,
        event: &AuditEvent,
    ) -> CheckResult {
        let node_id = cluster.get_machine_node_id(machine_id);
        match event {
            AuditEvent::Signed { key_id, version, item_hash, .. } => {
                self.check_signed_item(node_id, item_hash)?;
                let mut versions =
                    self.keys.get(key_id).into_iter().flat_map(|key| key.versions.values());
                require!(
                    versions.any(|history| history.id.number == *version
                        && history.committed_by.contains(node_id)),
                    "P2",
                    "node_id {node_id} signed with version {version} of key_id {key_id} before it was durable"
                );
            }
            AuditEvent::Authorized { item_hash, .. } => {
                self.check_signed_item(node_id, item_hash)?
            }
            AuditEvent::RepairedRange { .. } => self.coverage.mark(RareState::RangeRepaired),
            AuditEvent::Repaired { .. } => self.coverage.mark(RareState::ShareRepaired),
            AuditEvent::Erased { .. } => self.coverage.mark(RareState::KeyMovedAway),
            AuditEvent::Alarm { alarm } => {
                let (state, suspects) = match alarm {
                    Alarm::CommitmentCheckFailed { suspects, .. } => {
                        (RareState::CommitmentCheckFailed, suspects.iter().copied().collect())
                    }
                    Alarm::InvalidDealing { dealers, .. } => {
                        (RareState::InvalidDealingRejected, dealers.iter().copied().collect())
                    }
                    Alarm::PeerMisbehaved { node_id, .. } => {
                        (RareState::ForgeryRejected, (*node_id).into())
                    }
                    Alarm::ChangeOmitted { change }
                        if self.mistakes.is_omitted(cluster, change) =>
                    {
                        self.coverage.mark(RareState::ChangeOmitted);
                        return Ok(());
                    }
                    Alarm::LogFork { .. } if self.mistakes.may_fork => return Ok(()),
                    // T3: this alarm blames nobody. In a single cell, its majority is that of the voters.
                    Alarm::StartedWithoutVoters { .. }
                        if has_several_cells(cluster, node_id)
                            && self.can_start_lack_voters(cluster, machine_id) =>
                    {
                        return Ok(());
                    }
                    Alarm::DuplicateIncarnation { node_id }
                        if self.duplicated.contains(*node_id) =>
                    {
                        return Ok(());
                    }
                    _ => (RareState::ForgeryRejected, NodeSet::default()),
                };
                require!(
                    !(suspects & self.byzantine).is_empty(),
                    "R5",
                    "node_id {node_id} raised a false alarm: {alarm}"
                );
                self.coverage.mark(state);
            }
            _ => {}
        }
        Ok(())
    }

    /// T3: returns whether faults can have kept a majority of the voters from the start of `machine_id`.
    fn can_start_lack_voters(&self, cluster: &Cluster, machine_id: MachineId) -> bool {
        // With one change per round trip, a merge can take longer than a start waits.
        if cluster.options.limits.state_page_bytes == 1 {
            return true;
        }
        let process =
            cluster.find_machine_node(machine_id).zip(cluster.find_start_time(machine_id));
        let Some((node, started_at)) = process.filter(|(_, time)| *time >= self.faults_end_at)
        else {
            return true;
        };
        let state = node.get_cluster_state();
        let mut voters = state.get_voters().map(|voters| voters.node_ids).unwrap_or_default();
        voters.retain(|voter| !state.is_removed(*voter));
        let is_available = |voter: &&NodeId| {
            let voter_start = cluster.find_start_time(cluster.get_machine_id(**voter));
            is_approved(cluster, **voter) && voter_start.is_some_and(|time| time <= started_at)
        };
        voters.iter().filter(is_available).count() <= voters.len() / 2
    }

    /// P2: what a node reports as recovered is on its disk. P7: a key within the budget is never lost.
    fn check_reports(
        &mut self,
        cluster: &Cluster,
        node_id: NodeId,
        changes: &mut Vec<StateChange>,
    ) -> CheckResult {
        let Some(node) = cluster.find_node(node_id) else { return Ok(()) };
        for (&key_id, key) in &mut self.keys {
            let report = node.report_key(key_id, None);
            let state = report.state;
            if state == KeyState::Recovered && !key.is_destroyed() {
                let entry = cluster.get_stored_entry(node_id, key_id);
                for version in
                    report.versions.iter().filter(|version| version.stage >= Stage::Committed)
                {
                    let is_durable = entry.is_some_and(|entry| {
                        entry.get_committed().any(|held| held.id >= version.id)
                            || entry.get_floor() > Some(version.id)
                    });
                    require!(
                        is_durable,
                        "P2",
                        "node_id {node_id} reports version {} of key_id {key_id} recovered, and its disk lacks it",
                        version.id.number
                    );
                }
            }
            require!(
                state != KeyState::Unrecoverable || !key.is_protected(),
                "R6",
                "node_id {node_id} reports key_id {key_id} unrecoverable"
            );
            // That a node needs no share is a report only together with its cluster state digest.
            let ends_recovery = key.unrecovered.contains(node_id)
                && matches!(state, KeyState::Recovered | KeyState::Moved | KeyState::Abandoned)
                && is_approved(cluster, node_id)
                && (!report.versions.is_empty() || knows_all_layouts(cluster, node));
            if ends_recovery {
                key.unrecovered.remove(node_id);
                self.is_durability_outdated = true;
                let floor =
                    cluster.get_stored_entry(node_id, key_id).and_then(|entry| entry.get_floor());
                let is_lacking = |history: &storage::VersionHistory| {
                    Some(history.id) > floor
                        && history.holders.contains(node_id)
                        && !history.committed_by.is_empty()
                        && report.versions.iter().all(|version| version.id != history.id)
                };
                let is_lacking = floor.is_some() && key.versions.values().any(is_lacking);
                self.coverage.mark_if(RareState::RecoveredWithoutVersion, is_lacking);
            }
            if key.states.insert(node_id, state) != Some(state) || ends_recovery {
                changes.push(StateChange { node_id, key_id, state, ends_recovery });
                let is_write_failure = state == KeyState::Blocked(BlockReason::WriteFailed);
                self.coverage.mark_if(RareState::RepairWriteFailed, is_write_failure);
                self.coverage.mark_if(RareState::KeyBlocked, matches!(state, KeyState::Blocked(_)));
                self.coverage.mark_if(RareState::KeyAbandoned, state == KeyState::Abandoned);
            }
        }
        Ok(())
    }
}

fn knows_all_layouts(cluster: &Cluster, node: &Node) -> bool {
    let mut layouts = cluster.get_cluster_state().get_active_layouts();
    layouts.all(|placement| node.get_cluster_state().get_layout(placement.get_id()).is_some())
}

/// Returns whether `machine_id` has its node's address, as opposed to being a zombie.
fn is_current(cluster: &Cluster, machine_id: MachineId) -> bool {
    cluster.get_machine_id(cluster.get_machine_node_id(machine_id)) == machine_id
}

/// Returns whether the disk of `node_id` has the incarnation that the operators approved last.
pub(crate) fn is_approved(cluster: &Cluster, node_id: NodeId) -> bool {
    let current = cluster.get_cluster_state().get_current_incarnation(node_id);
    let public_key = cluster.get_incarnation_key(node_id).get_public_key();
    current.is_some_and(|(incarnation, _)| incarnation.public_key == public_key)
}

/// Returns whether the approved incarnation of `node_id` runs, and reports a complete recovery.
fn has_complete_recovery(cluster: &Cluster, node_id: NodeId) -> bool {
    is_approved(cluster, node_id)
        && cluster.find_node(node_id).is_some_and(|node| node.get_status().recovery.is_complete)
}

fn has_several_cells(cluster: &Cluster, node_id: NodeId) -> bool {
    let state = cluster
        .find_node(node_id)
        .map_or(cluster.get_cluster_state(), |node| node.get_cluster_state());
    state.get_active_layouts().any(|placement| placement.get_layout().cells.len() > 1)
}
