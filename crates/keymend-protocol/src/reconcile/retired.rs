//! S7: restored disks can have a key in a retired layout, whose new holders compare no inventories
//! with them. Those store a forwarding record until it has moved again, so that listings show it.

use keymend_crypto::THRESHOLD;

use super::task::Task;
use super::{ReconcileMessage, Reconciler};
use crate::key::{HeldVersion, KeyEntry};
use crate::{Context, KeyId, NodeId};

impl Task {
    /// Suggests a key in a retired layout to the holders that have only a lower version, which they
    /// then supersede, and, if it has 3 shares, to those that lack it.
    pub(super) fn announce_retired_version(&self, context: &mut Context, entry: &KeyEntry) {
        let Some(held) = entry.get_committed().next() else { return };
        let is_retired = |held: &HeldVersion| {
            context.needs_move(&held.record)
                && context
                    .cluster
                    .get_retired_layouts()
                    .any(|layout| layout.get_id() == held.id.layout)
        };
        let has_retired_quorum = entry.get_settled().is_some_and(|held| {
            is_retired(held)
                && self.records.last_key_value().is_some_and(|(version, known)| {
                    *version == held.id && self.count_shares(held.id, known, entry) >= THRESHOLD
                })
        });
        let is_retired = is_retired(held);
        for (holder, view) in self.views.iter().filter(|(_, view)| view.is_fresh) {
            let needs_suggestion = match view.get_floor() {
                Some(floor) => is_retired && floor < held.id && view.get_stage(held.id).is_none(),
                None => has_retired_quorum,
            };
            if needs_suggestion {
                context.send_message(*holder, ReconcileMessage::Changed(held.record.key_id));
            }
        }
    }
}

impl Reconciler {
    /// Lets the task of `key_id` query `sender`, if a retired layout places the key there.
    pub(super) fn add_former_holder(&mut self, context: &Context, sender: NodeId, key_id: KeyId) {
        if let Some(task) = self.tasks.get_mut(&key_id)
            && !task.former_holders.contains(&sender)
            && (context.cluster.get_retired_layouts())
                .any(|layout| layout.select_holders(key_id.get_seed()).contains(&sender))
        {
            task.former_holders.push(sender);
        }
    }
}
