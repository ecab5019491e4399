//! D3, T8: whether a node with an incomplete recovery lacks a share, or only waits for its peers.

use keymend_crypto::THRESHOLD;

use super::Reconciler;
use super::task::Task;
use super::traffic::MIN_WINDOW_KEYS;
use crate::api::KeyState;
use crate::key::Stage;
use crate::{Context, KeyId};

impl Reconciler {
    /// Returns whether the node may lack the highest settled version of a key that it has heard of.
    ///
    /// This examines tasks only while none is pending, and stops at the first missing share.
    pub(crate) fn may_lack_settled_share(&self, context: &Context) -> bool {
        let is_undecided = || {
            self.list_unsynchronized_peers(context).nth(1).is_some() || self.has_unrecovered_keys()
        };
        (self.tracker.is_blank() && is_undecided())
            || self.has_pending_keys()
            || self.list_missing_shares(context).next().is_some()
    }

    /// Returns the blocked keys whose highest settled version this node may lack.
    pub(crate) fn list_missing_shares(&self, context: &Context) -> impl Iterator<Item = &KeyId> {
        let tasks = (self.list_undecided_tasks())
            .filter(|(key_id, task)| task.is_blocked_without_share(context, key_id));
        self.suspensions.list_missing_shares().chain(tasks.map(|(key_id, _)| key_id))
    }

    /// R8: returns whether a key is unrecovered for another reason than that too few holders answer.
    pub(super) fn may_lack_shown_version(&self) -> bool {
        let has_gap = |task: &Task| {
            matches!(task.get_category(), (KeyState::Blocked(_), true)) && !task.has_shown_versions
        };
        self.has_pending_keys()
            || self.suspensions.has_missing_shares()
            || (self.has_unrecovered_keys()
                && self.list_undecided_tasks().any(|(_, task)| has_gap(task)))
    }

    /// R8: returns whether a listed key that this node lacks may have settled since, and is not yet
    /// examined, has 3 helpers, or has a silent holder. It delays no recovery here, but this inventory
    /// would hide it from a peer.
    pub(super) fn lacks_listed_creation(&self, context: &Context) -> bool {
        let is_candidate =
            |category| matches!(category, (KeyState::Pending | KeyState::Blocked(_), false));
        self.get_task_counts().any(|(state, can_delay, _)| is_candidate((state, can_delay)))
            && self.list_undecided_tasks().any(|(key_id, task)| {
                is_candidate(task.get_category())
                    && task.has_listed_gap()
                    && (task.round_count <= 2
                        || task.listings.len() >= THRESHOLD
                        || self.get_deciding_holder(key_id).is_some())
                    && self.may_have_lost_certificate(context, key_id)
            })
    }

    /// R11: returns whether this node is being rebuilt, and its link has shown no spare capacity.
    pub(crate) fn is_rebuild_link_bound(&self, context: &Context) -> bool {
        self.has_rebuild_work(context) && self.traffic.may_be_saturated(context)
    }

    /// R11: returns whether the rebuild can use more of this node's link or cores. It cannot while it
    /// only waits for absent helpers or for inventories, on a link that has shown spare capacity.
    pub(crate) fn has_rebuild_work(&self, context: &Context) -> bool {
        let awaits_answers = self.range_pass.is_some() || !self.unreported_ranges.is_empty();
        self.tracker.is_blank()
            && (self.has_unfinished_ranges()
                || self.has_pending_keys()
                || (awaits_answers && self.traffic.get_window(context) <= MIN_WINDOW_KEYS))
    }

    pub(super) fn has_pending_keys(&self) -> bool {
        self.get_task_counts().any(|(state, can_delay, _)| can_delay && state == KeyState::Pending)
    }
}

impl Task {
    pub(super) fn is_blocked_without_share(&self, context: &Context, key_id: &KeyId) -> bool {
        let mut records = self.records.iter().rev();
        let settled = records.find(|(_, known)| known.certificate.get_stage() == Stage::Settled);
        let has_no_gap = settled.is_some_and(|(version, known)| {
            let entry = context.keys.get_entry(key_id);
            !known.record.holders.contains(&context.id)
                || entry.is_some_and(|entry| entry.find_committed(&version.digest).is_some())
        });
        matches!(self.get_category(), (KeyState::Blocked(_), true)) && !has_no_gap
    }
}
