//! L4: the keys that still have a version outside the placement of the newest layout.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::KeyId;
use crate::cluster::{LayoutId, Placement};
use crate::entry_map::EntryMap;
use crate::invariant::{InvariantResult, require_equal};
use crate::key::{KeyRecord, PackedEntry};

/// The keys whose durable entry awaits a move.
///
/// One pass of the sweep fills it for a new layout. Every write updates it, so from then on it
/// describes the present state, which a retirement needs.
#[derive(Default)]
pub(crate) struct MoveBacklog {
    /// The layout to which the keys move.
    target: Option<Arc<Placement>>,
    key_ids: BTreeSet<KeyId>,
    /// Whether every entry has been examined since `target` was set.
    is_complete: bool,
}

impl MoveBacklog {
    /// Empties the backlog if `target` is another layout than before.
    pub(crate) fn set_target(&mut self, target: Option<&Arc<Placement>>) {
        if self.get_target_id() != target.map(|target| target.get_id()) {
            *self = Self { target: target.cloned(), ..Self::default() };
        }
    }

    pub(crate) fn update_key(&mut self, key_id: KeyId, entry: &PackedEntry) {
        match self.is_awaiting_move(entry) {
            true => self.key_ids.insert(key_id),
            false => self.key_ids.remove(&key_id),
        };
    }

    /// Returns the keys that are known to await a move, from `start`.
    pub(crate) fn list_keys(&self, start: KeyId) -> impl Iterator<Item = &KeyId> {
        self.key_ids.range(start..)
    }

    pub(crate) fn mark_complete(&mut self) {
        self.is_complete = true;
    }

    /// Returns the keys, unless the backlog is incomplete or has another target than `layout_id`.
    pub(crate) fn get_keys(&self, layout_id: LayoutId) -> Option<&BTreeSet<KeyId>> {
        (self.is_complete && self.get_target_id() == Some(layout_id)).then_some(&self.key_ids)
    }

    /// A version in any stage counts: it can still settle, and then replace the key's other versions.
    pub(crate) fn is_awaiting_move(&self, entry: &PackedEntry) -> bool {
        self.target.as_ref().is_some_and(|target| {
            entry.list_versions().any(|version| is_misplaced(version.record, target))
        })
    }

    pub(crate) fn check_invariants(&self, entries: &EntryMap) -> InvariantResult {
        if !self.is_complete {
            return Ok(());
        }
        let awaiting = entries.range(..).filter(|(_, entry)| self.is_awaiting_move(entry));
        let expected = awaiting.map(|(key_id, _)| *key_id).collect();
        require_equal("the move backlog", &self.key_ids, &expected)
    }

    fn get_target_id(&self) -> Option<LayoutId> {
        self.target.as_ref().map(|target| target.get_id())
    }
}

/// Returns whether `target` has other holders for the key than `record`.
pub(crate) fn is_misplaced(record: &KeyRecord, target: &Placement) -> bool {
    let seed = record.key_id.get_seed();
    // Most keys that move change their cell, which is much faster to select than its holders.
    let has_other_cell = || {
        let cell_id = target.find_cell(record.holders[0]).map(|cell| cell.cell_id);
        cell_id != Some(target.select_cell(seed).cell_id)
    };
    target.get_id() != record.layout
        && (has_other_cell() || target.select_holders(seed) != record.holders)
}
