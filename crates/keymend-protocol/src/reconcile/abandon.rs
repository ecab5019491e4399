//! V3: when a creation can no longer settle, and when only a silent holder can tell.

use keymend_crypto::THRESHOLD;

use super::Reconciler;
use super::task::Task;
use crate::api::{BlockReason, KeyState};
use crate::cluster::Holders;
use crate::deal::is_stranded;
use crate::key::{CertifiedRecord, KeyEntry, VersionId};
use crate::{Context, KeyId, NodeId};

impl Task {
    /// Returns whether an unsettled version yields no key, whatever its silent holders have: 3
    /// holders lack it, or it is stranded (L2) and 3 holders in each active layout have answered.
    pub(super) fn is_refused(
        &self,
        context: &Context,
        (version, known): (&VersionId, &CertifiedRecord),
    ) -> bool {
        let list_answers = |holders: Holders| {
            holders
                .into_iter()
                .filter_map(|holder| self.views.get(&holder))
                .filter(|view| view.is_fresh)
        };
        let denials =
            list_answers(known.record.holders).filter(|view| view.get_stage(*version).is_none());
        let seed = known.record.key_id.get_seed();
        denials.count() >= THRESHOLD
            || (is_stranded(known, &context.cluster)
                && (context.cluster.get_active_layouts()).all(|placement| {
                    list_answers(placement.select_holders(seed)).count() >= THRESHOLD
                }))
    }

    /// Returns a silent holder that may have the third share of a creation that awaits a move.
    ///
    /// The creation could be a confirmed key that 2 corrupt holders deny, so it blocks a retirement.
    pub(super) fn find_deciding_holder(
        &self,
        context: &Context,
        entry: &KeyEntry,
    ) -> Option<NodeId> {
        let lacks_shares = |(version, known): (&VersionId, &CertifiedRecord)| {
            self.count_shares(*version, known, entry) < THRESHOLD
        };
        if self.has_settled_record() || !self.records.iter().all(lacks_shares) {
            return None;
        }
        let misplaced = self.records.values().filter(|known| context.needs_move(&known.record));
        misplaced.filter_map(|known| self.find_silent_holder(known, context.id)).min()
    }
}

impl Reconciler {
    /// Returns the silent holder that blocks `key_id`, if no holder has shown it as settled.
    pub(crate) fn get_deciding_holder(&self, key_id: &KeyId) -> Option<NodeId> {
        match self.tasks.get(key_id).filter(|task| !task.is_settled)?.state {
            KeyState::Blocked(BlockReason::HolderUnreachable(holder)) => Some(holder),
            _ => None,
        }
    }
}
