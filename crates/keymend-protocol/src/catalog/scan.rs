//! The comparison of a node's rows with its own entries, in slices on the catalog's thread.

use std::sync::Arc;

use super::row::{Prefix, Row};
use super::table::CatalogTable;
use crate::cluster::Placement;
use crate::entry_map::EntryMap;
use crate::{Context, KeyId, NodeId};

/// What a job needs in order to select the rows that concern this node.
pub(super) struct OwnKeys {
    node_id: NodeId,
    layouts: Vec<Arc<Placement>>,
    entries: EntryMap,
}

pub(crate) struct ScannedSlice {
    /// The rows that [`OwnKeys::may_lack_version`] selects.
    pub(super) rows: Vec<Row>,
    /// Where the next slice starts, if there is one.
    pub(super) next: Option<KeyId>,
}

impl OwnKeys {
    pub(super) fn take_snapshot(context: &Context) -> Self {
        Self {
            node_id: context.id,
            layouts: context.cluster.get_active_layouts().cloned().collect(),
            entries: context.keys.get_entries().take_snapshot(..),
        }
    }

    /// Returns whether an active layout places `key_id` on this node.
    pub(super) fn is_placed_here(&self, key_id: &KeyId) -> bool {
        let seed = key_id.get_seed();
        self.layouts.iter().any(|layout| layout.is_holder(seed, self.node_id))
    }

    /// Returns false if this node certainly needs no share of the version of `row`.
    pub(super) fn may_lack_version(&self, row: &Row) -> bool {
        let floor = self.entries.get(&row.key_id).and_then(|entry| entry.get_floor());
        floor.map_or_else(|| self.is_placed_here(&row.key_id), |floor| row.is_above(floor))
    }

    /// Examines at most `limit` rows and `limit` entries from `start`, and stores the entries' rows.
    pub(super) fn scan_slice(
        &self,
        table: &mut CatalogTable<'_>,
        start: KeyId,
        limit: usize,
    ) -> Option<ScannedSlice> {
        let last = *Prefix::default().get_key_range().end();
        let mut rows = table.read_rows(start..=last, limit + 1)?;
        let next_entry = self.entries.range(start..).nth(limit).map(|(key_id, _)| *key_id);
        let next = next_entry.into_iter().chain(rows.get(limit).map(|row| row.key_id)).min();
        let is_in_slice = |key_id: &KeyId| next.is_none_or(|next| *key_id < next);
        let entries = self.entries.range(start..).take_while(|(key_id, _)| is_in_slice(key_id));
        let own_rows = entries.filter_map(|(_, entry)| Row::from_entry(entry));
        // A full disk must not keep the node from finding the shares that it lacks.
        let unstored = own_rows.filter(|row| rows.binary_search(row).is_err());
        table.raise_rows(unstored);
        rows.retain(|row| is_in_slice(&row.key_id) && self.may_lack_version(row));
        Some(ScannedSlice { rows, next })
    }
}
