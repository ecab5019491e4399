//! D1: the evidence that a key no longer needs the records that the store retains of it.

use std::time::Duration;

use super::Reconciler;
use super::queue::{Lane, Source};
use crate::api::KeyState;
use crate::health::is_key_unrecoverable;
use crate::key::{KeyEntry, VersionId};
use crate::{Context, KeyId};

/// The holders can lose their disks at any time, unnoticed if they stay down or the key has moved.
const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(6);
/// The store asks about 2,048 keys a second, and must return to a key before its evidence expires.
const EVIDENCE_AGE_PER_KEY: Duration = Duration::from_millis(1);

impl Reconciler {
    /// Asks the holders whether the version of `key_id` that this node holds has 3 shares, or
    /// whether the key has moved to them from this node.
    pub(crate) fn check_damaged_key(&mut self, context: &mut Context, key_id: KeyId) {
        // T7: the key can be of another cell, whose holders send this node no heartbeats.
        if context.is_key_destroyed(&key_id) {
            return context.request_erasure_answers(&context.list_erasure_blockers(&key_id));
        }
        self.damaged_key_quorums.entry(key_id).or_default();
        let needs_query = match context.keys.get_latest(&key_id) {
            None => {
                is_placed_elsewhere(context, &key_id)
                    && self.find_damage_evidence(context, &key_id).is_none()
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
                self.enqueue_task(context, key_id, Lane::Retry);
            }
            self.update_task(key_id, |task| task.has_damaged_record = true);
        }
    }

    /// Remembers what a round has shown. The forwarding record in `entry` lasts only while an old
    /// layout is active.
    pub(super) fn record_damage_evidence(
        &mut self,
        context: &Context,
        key_id: KeyId,
        entry: &KeyEntry,
    ) {
        let Some(task) = self.tasks.get(&key_id).filter(|task| task.has_damaged_record) else {
            return;
        };
        let floor =
            entry.get_floor().filter(|floor| task.can_erase_below(*floor, context.id, entry));
        self.damaged_key_quorums.insert(key_id, floor.map(|floor| (floor, context.get_now())));
    }

    /// Returns the version that permits an erasure, if the latest round has shown one and is recent.
    fn find_damage_evidence(&self, context: &Context, key_id: &KeyId) -> Option<VersionId> {
        let (version, shown_at) = (*self.damaged_key_quorums.get(key_id)?)?;
        let key_count = self.damaged_key_quorums.len() as u32;
        let max_age = MAX_EVIDENCE_AGE + EVIDENCE_AGE_PER_KEY * key_count;
        (context.get_now() - shown_at < max_age).then_some(version)
    }

    /// V1: returns whether [`Self::check_damaged_key`] has found that the stored, settled version
    /// replaces all other shares. A key is also `recovered` if all other holders that answer are blank.
    pub(crate) fn has_damaged_key_quorum(&self, context: &Context, key_id: &KeyId) -> bool {
        let floor = context.keys.get_entry(key_id).and_then(KeyEntry::get_floor);
        floor.is_some_and(|floor| self.find_damage_evidence(context, key_id) == Some(floor))
            && !is_key_unrecoverable(context, self, key_id)
    }

    /// Like [`Self::has_damaged_key_quorum`], for a key that has moved away.
    pub(crate) fn has_damaged_key_moved(&self, context: &Context, key_id: &KeyId) -> bool {
        self.find_damage_evidence(context, key_id).is_some()
            && is_placed_elsewhere(context, key_id)
            && context.keys.get_entry(key_id).is_none_or(|entry| entry.versions.is_empty())
    }
}

fn is_placed_elsewhere(context: &Context, key_id: &KeyId) -> bool {
    (context.cluster.get_newest_layout())
        .is_some_and(|newest| !newest.select_holders(key_id.get_seed()).contains(&context.id))
}
