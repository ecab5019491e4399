//! D1: the evidence that a key no longer needs the records that the store retains of it.

use super::Reconciler;
use super::queue::Source;
use crate::api::KeyState;
use crate::health::is_key_unrecoverable;
use crate::key::KeyEntry;
use crate::{Context, KeyId};

impl Reconciler {
    /// Asks the holders whether the version of `key_id` that this node holds has 3 shares, or
    /// whether the key has moved to them from this node.
    pub(crate) fn check_damaged_key(&mut self, context: &mut Context, key_id: KeyId) {
        let needs_query = match context.keys.get_latest(&key_id) {
            None => {
                is_placed_elsewhere(context, &key_id)
                    && !self.damaged_key_quorums.contains_key(&key_id)
            }
            Some(_) => {
                matches!(
                    self.get_key_state(context, &key_id),
                    KeyState::Recovered | KeyState::Moved
                ) && !self.has_damaged_key_quorum(context, &key_id)
            }
        };
        if needs_query {
            if self.open_task(context, key_id, Source::Local) {
                self.defer_task(context, key_id);
            }
            self.update_task(key_id, |task| task.has_damaged_record = true);
        }
    }

    /// Remembers what a round has shown. The forwarding record in `entry` lasts only while an old
    /// layout is active.
    pub(super) fn note_damage_evidence(
        &mut self,
        context: &Context,
        key_id: KeyId,
        entry: &KeyEntry,
    ) {
        let Some(task) = self.tasks.get(&key_id).filter(|task| task.has_damaged_record) else {
            return;
        };
        if let Some(floor) = entry.get_floor()
            && task.can_erase_below(floor, context.id, entry)
        {
            self.damaged_key_quorums.insert(key_id, floor);
        }
    }

    /// V1: returns whether [`Self::check_damaged_key`] has found that the stored, settled version
    /// replaces all other shares. A key is also `recovered` if all other holders that answer are blank.
    pub(crate) fn has_damaged_key_quorum(&self, context: &Context, key_id: &KeyId) -> bool {
        let floor = context.keys.get_entry(key_id).and_then(KeyEntry::get_floor);
        floor.is_some_and(|floor| self.damaged_key_quorums.get(key_id) == Some(&floor))
            && !is_key_unrecoverable(context, self, key_id)
    }

    /// Like [`Self::has_damaged_key_quorum`], for a key that has moved away.
    pub(crate) fn has_damaged_key_moved(&self, context: &Context, key_id: &KeyId) -> bool {
        self.damaged_key_quorums.contains_key(key_id)
            && is_placed_elsewhere(context, key_id)
            && context.keys.get_entry(key_id).is_none_or(|entry| entry.versions.is_empty())
    }
}

fn is_placed_elsewhere(context: &Context, key_id: &KeyId) -> bool {
    (context.cluster.get_newest_layout())
        .is_some_and(|newest| !newest.select_holders(key_id.get_seed()).contains(&context.id))
}
