//! What each write of the cluster state contains, so that its cost does not grow with the state.

use std::time::Duration;

use crate::Context;
use crate::cluster::{CancelledDestruction, ScheduleReceipt, SignedChange, VoteRecord, has_quorum};

/// T7: the time that `cluster sync` has to show a cancellation to the other responsive holders.
const SILENT_QUORUM_EXPIRY_DELAY: Duration = Duration::from_secs(30);

impl Context {
    /// Adds the `accepted` changes and entries to the next write.
    pub(super) fn queue_changes(&mut self, accepted: &[SignedChange]) {
        self.gossip.unwritten_changes.extend_from_slice(accepted);
        // A later copy without its certificate replaces the stored one.
        let entries = accepted.iter().filter_map(|signed| signed.parse_entry().ok());
        let parents = entries.flat_map(|entry| entry.parents);
        let copies = parents.filter_map(|parent| self.cluster.get_log_entry(&parent));
        self.gossip
            .unwritten_changes
            .extend(copies.filter(|copy| copy.approvals.is_empty()).cloned());
    }

    /// T7: stores the `receipts` of schedules, which the cluster state already has.
    pub(crate) fn store_schedule_receipts(&mut self, receipts: Vec<ScheduleReceipt>) {
        self.gossip
            .unwritten_changes
            .extend(receipts.into_iter().map(ScheduleReceipt::encode_record));
        super::gossip::persist_cluster_state(self);
    }

    /// T7: prevents the erasures of `destructions`, and starts to store the new ones.
    pub(crate) fn record_cancelled_destructions(
        &mut self,
        mut destructions: Vec<CancelledDestruction>,
    ) {
        for CancelledDestruction { key_id, .. } in &destructions {
            let has_silent_quorum = self.cluster.get_active_layouts().any(|placement| {
                let holders = placement.select_holders(key_id.get_seed());
                holders.contains(&self.id) && has_quorum(&holders, |id| !self.is_responsive(*id))
            });
            let expires_at = self.get_now() + SILENT_QUORUM_EXPIRY_DELAY;
            let marks = &mut self.keys.cancellation_writes.keys_with_silent_quorum;
            if has_silent_quorum {
                marks.insert(*key_id, None);
            } else if let Some(mark) = marks.get_mut(key_id) {
                mark.get_or_insert(expires_at);
            }
        }
        destructions.retain(|destruction| self.cluster.record_cancelled_destruction(*destruction));
        self.keys.cancellation_writes.unwritten.extend(destructions);
        self.store_cancelled_destructions();
    }

    /// C4: the cancelled destructions are stored once the cluster version allows it.
    pub(crate) fn store_cancelled_destructions(&mut self) {
        let writes = &mut self.keys.cancellation_writes;
        if !writes.unwritten.is_empty() && self.cluster.can_store_schedule_receipts() {
            writes.written_count += writes.unwritten.len();
            let destructions = writes.unwritten.drain(..);
            self.gossip
                .unwritten_changes
                .extend(destructions.map(CancelledDestruction::encode_record));
            super::gossip::persist_cluster_state(self);
        }
    }

    /// Returns the changes, entries and votes that no earlier write has.
    pub(crate) fn take_unwritten_changes(&mut self) -> Vec<SignedChange> {
        let (mut changes, version) =
            (std::mem::take(&mut self.gossip.unwritten_changes), self.get_vote_version());
        if std::mem::replace(&mut self.gossip.written_vote_version, version) != version {
            changes.extend(self.cluster.get_vote_record().map(VoteRecord::encode_record));
        }
        changes
    }
}
