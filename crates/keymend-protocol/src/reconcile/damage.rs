//! D1: the damaged records of keys that no peer lists, because they have moved to other holders.

use super::Reconciler;
use super::queue::Source;
use crate::key::KeyEntry;
use crate::{Context, KeyId};

impl Reconciler {
    /// Asks the holders in the newest layout whether `key_id` has moved to them from this node.
    pub(crate) fn check_damaged_key(&mut self, context: &mut Context, key_id: KeyId) {
        if is_placed_elsewhere(context, &key_id)
            && context.keys.get_latest(&key_id).is_none()
            && !self.moved_damaged_keys.contains(&key_id)
        {
            if self.open_task(context, key_id, Source::Local) {
                self.defer_task(context, key_id);
            }
            self.update_task(key_id, |task| task.has_damaged_record = true);
        }
    }

    /// Remembers the forwarding record in `entry`, which lasts only while an old layout is active.
    pub(super) fn note_moved_damage(&mut self, key_id: KeyId, entry: &KeyEntry) {
        if entry.successor.is_some()
            && self.tasks.get(&key_id).is_some_and(|task| task.has_damaged_record)
        {
            self.moved_damaged_keys.insert(key_id);
        }
    }

    /// Returns whether [`Self::check_damaged_key`] has found that `key_id` has moved away.
    pub(crate) fn has_damaged_key_moved(&self, context: &Context, key_id: &KeyId) -> bool {
        self.moved_damaged_keys.contains(key_id) && is_placed_elsewhere(context, key_id)
    }
}

fn is_placed_elsewhere(context: &Context, key_id: &KeyId) -> bool {
    (context.cluster.get_newest_layout())
        .is_some_and(|newest| !newest.select_holders(key_id.get_seed()).contains(&context.id))
}
