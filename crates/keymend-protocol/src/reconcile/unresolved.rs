//! S7: the keys that a listing or a guard must name, although this node has no share of them.

use super::Reconciler;
use crate::api::{KeyState, NodeState};
use crate::{Context, KeyId, Namespace};

impl Reconciler {
    /// Returns whether each key of which this node lacks a share has a task that a round has examined.
    /// One unsynchronized peer can hide no key that has 3 shares (R8).
    pub(crate) fn can_name_missing_keys(&self, context: &Context) -> bool {
        let is_pending = |(state, can_delay, _)| can_delay && state == KeyState::Pending;
        context.state == NodeState::Serving
            && self.range_pass.is_none()
            && self.unreported_ranges.is_empty()
            && !self.get_task_counts().any(is_pending)
            && self.list_unsynchronized_peers(context).nth(1).is_none()
    }

    /// Returns whether `key_id`, which has not settled on this node, may have settled elsewhere.
    pub(crate) fn is_key_unresolved(&self, context: &Context, key_id: &KeyId) -> bool {
        self.is_key_missing(context, key_id)
            || self.may_have_lost_certificate(context, key_id)
            || self.find_row(key_id).is_some()
            || self.awaits_attestation(key_id)
    }

    /// Returns whether this node has failed to repair its share of a settled version of `key_id`.
    pub(crate) fn is_key_missing(&self, context: &Context, key_id: &KeyId) -> bool {
        self.tasks.get(key_id).is_some_and(|task| {
            task.state == KeyState::Unrecoverable || task.is_blocked_without_share(context, key_id)
        }) || self.suspensions.find_key(key_id).is_some_and(|key| !key.has_share)
    }

    /// Returns the namespace that the task of `key_id` has verified, or else that of its row.
    pub(crate) fn find_namespace(&self, key_id: &KeyId) -> Option<Namespace> {
        let record = self.list_task_records(key_id).next();
        let namespace = record.map(|known| known.record.descriptor.namespace);
        namespace.or_else(|| Some(self.find_row(key_id)?.namespace))
    }
}
