//! S7: restored disks can have a key in a retired layout, whose new holders compare no inventories
//! with them. Those store a forwarding record until it has moved again, so that listings show it.

use keymend_crypto::THRESHOLD;

use super::task::Task;
use super::{ReconcileMessage, Reconciler};
use crate::key::KeyEntry;
use crate::{Context, KeyId, NodeId};

impl Task {
    /// Suggests the key to the holders that lack it, if it has 3 shares in a retired layout.
    pub(super) fn announce_retired_version(&self, context: &mut Context, entry: &KeyEntry) {
        let Some(held) = entry.get_settled() else { return };
        let is_retired =
            context.cluster.get_retired_layouts().any(|layout| layout.get_id() == held.id.layout);
        if is_retired
            && context.needs_move(&held.record)
            && self.records.last_key_value().is_some_and(|(version, known)| {
                *version == held.id && self.count_shares(held.id, known, entry) >= THRESHOLD
            })
        {
            for (holder, view) in &self.views {
                if view.is_fresh && view.get_floor().is_none() {
                    context.send_message(*holder, ReconcileMessage::Changed(held.record.key_id));
                }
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
