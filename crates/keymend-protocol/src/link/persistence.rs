//! What each write of the cluster state contains, so that its cost does not grow with the state.

use super::VoteVersion;
use crate::Context;
use crate::cluster::{ClusterState, SignedChange, VoteRecord};

/// Appends of fewer bytes never cause a complete write.
const MIN_COMPACTION_BYTES: usize = 256 * 1024;
/// What a write adds besides its changes, rounded up.
const WRITE_OVERHEAD_BYTES: usize = 64;

/// One write of the cluster state. [`ClusterState::from_stored_changes`] reads the last complete one
/// together with all later ones.
#[derive(Clone, Debug)]
pub struct ClusterWrite {
    /// The changes, entries and vote records.
    pub changes: Vec<SignedChange>,
    /// Whether they replace the stored ones. Otherwise they follow those of every earlier write, also
    /// of a failed one.
    pub is_complete: bool,
}

impl ClusterWrite {
    /// Updates `stored`, which is the result of all earlier writes.
    pub fn apply_to(&self, stored: &mut Vec<SignedChange>) {
        if self.is_complete {
            stored.clear();
        }
        stored.extend_from_slice(&self.changes);
    }
}

/// What the earlier writes of this process contain.
pub(super) struct WriteHistory {
    /// The accepted changes and entries that no write has yet.
    pub(super) unwritten: Vec<SignedChange>,
    vote_version: VoteVersion,
    /// The appended bytes that cause the next complete write, which drops old votes and certificates.
    remaining_bytes: usize,
}

impl WriteHistory {
    /// Returns the history after a complete write of `state` as `changes`.
    pub(super) fn new(state: &ClusterState, changes: &[SignedChange]) -> Self {
        Self {
            unwritten: Vec::new(),
            vote_version: state.get_vote_record().map(VoteRecord::get_version),
            remaining_bytes: count_bytes(changes).max(MIN_COMPACTION_BYTES),
        }
    }
}

fn count_bytes(changes: &[SignedChange]) -> usize {
    WRITE_OVERHEAD_BYTES + changes.iter().map(SignedChange::estimate_length).sum::<usize>()
}

impl Context {
    /// Returns what the next write of the cluster state stores.
    pub(crate) fn take_cluster_write(&mut self) -> ClusterWrite {
        let version = self.get_vote_version();
        let history = &mut self.gossip.write_history;
        let mut changes = std::mem::take(&mut history.unwritten);
        if std::mem::replace(&mut history.vote_version, version) != version {
            changes.extend(self.cluster.get_vote_record().map(VoteRecord::encode_record));
        }
        if let Some(remaining_bytes) = history.remaining_bytes.checked_sub(count_bytes(&changes)) {
            history.remaining_bytes = remaining_bytes;
            return ClusterWrite { changes, is_complete: false };
        }
        let changes = self.cluster.list_stored_changes();
        *history = WriteHistory::new(&self.cluster, &changes);
        ClusterWrite { changes, is_complete: true }
    }
}
