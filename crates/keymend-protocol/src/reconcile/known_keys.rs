//! What reads, listings and reports take from the tasks: the keys of which the node stores nothing.

use std::ops::Bound::{self, Unbounded};

use super::Reconciler;
use super::task::Task;
use crate::api::KeyState;
use crate::cluster::has_quorum;
use crate::conclusion::Conclusion;
use crate::key::{CertifiedRecord, KeyEntry, Stage};
use crate::{Context, KeyId, NodeId, Seed};

impl Task {
    /// Returns whether this node is a holder of the highest settled version, and lacks its share.
    pub(super) fn lacks_own_share(&self, context: &Context, key_id: &KeyId) -> bool {
        let mut records = self.records.iter();
        let settled = records.rfind(|(_, known)| known.certificate.get_stage() == Stage::Settled);
        settled.is_some_and(|(version, known)| {
            let entry = context.keys.get_entry(key_id);
            known.record.holders.contains(&context.id)
                && entry.is_none_or(|entry| entry.find_committed(&version.digest).is_none())
        })
    }

    /// R6: returns whether this round shows 3 holders without any share of this settled key, in each
    /// known version and each active layout. No answer of a silent holder can then complete a quorum.
    pub(super) fn has_three_empty_holders(
        &self,
        context: &Context,
        key_id: &KeyId,
        entry: &KeyEntry,
    ) -> bool {
        let is_empty = |holder: &NodeId| match *holder == context.id {
            true => entry.versions.is_empty(),
            false => {
                self.views.get(holder).is_some_and(|view| view.is_fresh && view.versions.is_empty())
            }
        };
        let layouts = context.cluster.get_active_layouts();
        self.has_settled_record()
            && context.can_conclude(Conclusion::NoOtherVersion)
            && (layouts.map(|layout| layout.select_holders(key_id.get_seed())))
                .chain(self.records.values().map(|known| known.record.holders))
                .all(|holders| has_quorum(&holders, is_empty))
    }
}

impl Reconciler {
    /// Returns the keys from `start` that have an entry or a task, in ascending order.
    pub(crate) fn list_known_keys(
        &self,
        context: &Context,
        start: Bound<KeyId>,
    ) -> impl Iterator<Item = KeyId> {
        let stored = context.keys.get_entries().range((start, Unbounded));
        merge_key_ids(stored.map(|(key_id, _)| *key_id), self.list_keys_with_tasks(start))
    }

    /// Returns the keys from `start` that have a task or are suspended, in ascending order.
    pub(super) fn list_keys_with_tasks(&self, start: Bound<KeyId>) -> impl Iterator<Item = KeyId> {
        let tasks = self.tasks.range((start, Unbounded)).map(|(key_id, _)| *key_id);
        merge_key_ids(tasks, self.suspensions.list_keys(start).map(|(key_id, _)| *key_id))
    }

    /// Returns the highest settled version of `key_id`, if this node has found the key unrecoverable.
    pub(crate) fn find_lost_record(&self, key_id: &KeyId) -> Option<&CertifiedRecord> {
        let task = self.tasks.get(key_id).filter(|_| self.is_unrecoverable(key_id))?;
        task.records.values().rfind(|known| known.certificate.get_stage() == Stage::Settled)
    }

    /// V2: returns whether this node stores nothing of a key that it must once have prepared, and has
    /// yet to repair. It may then have lost a settle certificate that only silent holders still have.
    pub(crate) fn may_have_lost_certificate(&self, context: &Context, key_id: &KeyId) -> bool {
        let is_holder = |known: &CertifiedRecord| known.record.holders.contains(&context.id);
        let has_gap = self.tasks.get(key_id).is_some_and(|task| {
            matches!(task.state, KeyState::Pending | KeyState::Blocked(_))
                && (task.has_listed_gap() || task.records.values().any(is_holder))
        });
        (has_gap || self.suspensions.find_key(key_id).is_some())
            && context.keys.get_entry(key_id).is_none()
            && !self.dropped_creations.contains(key_id)
    }

    /// Returns a key with `seed` that this node has found unrecoverable.
    pub(crate) fn find_lost_key(&self, seed: Seed) -> Option<KeyId> {
        self.list_task_keys(KeyId::new(seed, [0; 24]))
            .take_while(|key_id| key_id.get_seed() == seed)
            .find(|key_id| self.is_unrecoverable(key_id))
    }
}

/// Returns the union of two ascending sequences.
fn merge_key_ids(
    first: impl Iterator<Item = KeyId>,
    second: impl Iterator<Item = KeyId>,
) -> impl Iterator<Item = KeyId> {
    let (mut first, mut second) = (first.peekable(), second.peekable());
    std::iter::from_fn(move || {
        let key_id = *first.peek().into_iter().chain(second.peek()).min()?;
        first.next_if_eq(&key_id);
        second.next_if_eq(&key_id);
        Some(key_id)
    })
}
