//! Positions in a listing. Clients compute them too, to compare the pages of several nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::{ErrorCode, KeyPage, RequestError};
use crate::cluster::{Cell, ClusterState, LayoutId, Placement};
use crate::key::{KeyDetails, KeyRecord};
use crate::{KeyId, LayoutDigest, Namespace};

/// A position in the order of all keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Fixes the order for the whole listing, also while keys move.
    layout: LayoutId,
    cell_offset: usize,
    /// The keys up to this one have been returned.
    pub after: Option<KeyId>,
}

/// How far a scan or a page reached in its cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Frontier {
    /// Up to and including this key.
    Key(KeyId),
    /// To the end of the cell.
    End,
}

/// Selects the keys that belong after a cursor in its cell.
pub struct Filter {
    namespace: Option<Namespace>,
    /// The position after which keys match.
    pub cursor: Cursor,
    placement: Arc<Placement>,
}

impl Cursor {
    /// Decodes a `next_cursor`. Empty `bytes` stand for the start of the newest layout.
    pub fn decode(cluster: &ClusterState, bytes: &[u8]) -> Result<Self, RequestError> {
        if bytes.is_empty() {
            let placement = cluster.get_newest_layout().ok_or_else(|| {
                RequestError::new(ErrorCode::Unavailable, "the cluster state has no layout")
            })?;
            return Ok(Self { layout: placement.get_id(), cell_offset: 0, after: None });
        }
        let decode_fields = || {
            let (number, rest) = bytes.split_first_chunk()?;
            let (digest, rest) = rest.split_first_chunk()?;
            let (cell_offset, rest) = rest.split_first_chunk()?;
            Some(Self {
                layout: LayoutId {
                    number: u32::from_be_bytes(*number),
                    digest: LayoutDigest(*digest),
                },
                cell_offset: u32::from_be_bytes(*cell_offset) as usize,
                after: if rest.is_empty() { None } else { Some(KeyId(rest.try_into().ok()?)) },
            })
        };
        decode_fields().ok_or_else(|| reject_cursor(bytes))
    }

    /// Returns the encoding that `docs/reference/api.md` specifies.
    pub fn encode(&self) -> Bytes {
        let Self { layout, cell_offset, after } = self;
        let [number, cell_offset] = [layout.number, *cell_offset as u32].map(u32::to_be_bytes);
        let after = after.as_ref().map_or(&[][..], |key_id| &key_id.0);
        [&number[..], &layout.digest.0, &cell_offset, after].concat().into()
    }
}

impl Filter {
    /// Fails unless `cluster` has the layout and the cell of `cursor`.
    pub fn new(
        cluster: &ClusterState,
        namespace: Option<Namespace>,
        cursor: Cursor,
    ) -> Result<Self, RequestError> {
        // S7: the cursor can come from a node that has a newer cluster state.
        let placement = cluster.get_layout(cursor.layout).ok_or_else(|| {
            let number = cursor.layout.number;
            let message = format!(
                "cursor names an unknown layout {number}: the cluster state is outdated, or the cursor is of another cluster"
            );
            RequestError::new(ErrorCode::Unavailable, message)
        })?;
        if cursor.cell_offset >= placement.get_layout().cells.len() {
            return Err(reject_cursor(&cursor.encode()));
        }
        Ok(Self { namespace, cursor, placement: placement.clone() })
    }

    /// Returns whether the key is in the namespace and the cell, and after the cursor.
    pub fn is_match(&self, KeyRecord { key_id, descriptor, .. }: &KeyRecord) -> bool {
        self.is_selected(key_id, descriptor.namespace)
    }

    /// Like [`Self::is_match`], for a key of `namespace`.
    pub fn is_selected(&self, key_id: &KeyId, namespace: Namespace) -> bool {
        self.namespace.is_none_or(|selected| selected == namespace) && self.is_in_range(key_id)
    }

    /// Returns whether `key_id` is in the cell, and after the cursor.
    pub fn is_in_range(&self, key_id: &KeyId) -> bool {
        Some(*key_id) > self.cursor.after
            && self.placement.select_cell(key_id.get_seed()).cell_id == self.get_cell_id()
    }

    /// Returns how far `page` claims to reach, unless that is no progress.
    pub fn read_frontier(&self, cluster: &ClusterState, page: &KeyPage) -> Option<Frontier> {
        let Some(bytes) = &page.next_cursor else { return Some(Frontier::End) };
        let frontier =
            Cursor::decode(cluster, bytes).ok()?.after.map_or(Frontier::End, Frontier::Key);
        self.is_progress(frontier).then_some(frontier)
    }

    /// Returns the page of the first `limit` of the ascending `keys` up to `frontier`, with those
    /// of `unresolved_key_ids` that are in its range and not among its keys.
    pub fn build_page(
        &self,
        keys: impl Iterator<Item = KeyDetails>,
        unresolved_key_ids: BTreeSet<KeyId>,
        frontier: Frontier,
        limit: usize,
    ) -> KeyPage {
        let mut covered = keys.take_while(|key| Frontier::Key(key.record.key_id) <= frontier);
        let keys: Vec<_> = covered.by_ref().take(limit).collect();
        let last_returned =
            covered.next().and(keys.last()).map(|key| Frontier::Key(key.record.key_id));
        let end = last_returned.unwrap_or(frontier);
        let is_unresolved = |key_id: &KeyId| {
            Frontier::Key(*key_id) <= end
                && keys.binary_search_by_key(key_id, |key| key.record.key_id).is_err()
        };
        KeyPage {
            unresolved_key_ids: unresolved_key_ids.into_iter().filter(is_unresolved).collect(),
            keys,
            next_cursor: self.find_next_cursor(end).map(|cursor| cursor.encode()),
        }
    }

    /// Returns the cursor after `frontier`, or `None` at the end of the last cell.
    pub fn find_next_cursor(&self, frontier: Frontier) -> Option<Cursor> {
        let cursor = self.cursor;
        match frontier {
            Frontier::Key(key_id) => Some(Cursor { after: Some(key_id), ..cursor }),
            Frontier::End => {
                Some(Cursor { cell_offset: cursor.cell_offset + 1, after: None, ..cursor })
                    .filter(|next| next.cell_offset < self.placement.get_layout().cells.len())
            }
        }
    }

    /// Returns whether `frontier` is after the cursor.
    pub fn is_progress(&self, frontier: Frontier) -> bool {
        Some(frontier) > self.cursor.after.map(Frontier::Key)
    }

    /// Returns the ID of the cursor's cell.
    pub fn get_cell_id(&self) -> u32 {
        self.placement.get_layout().cells[self.cursor.cell_offset].cell_id
    }

    /// Returns the cells of all active layouts that can contain a matching key (L4).
    ///
    /// Under rendezvous hashing, no key changes between two cells that both layouts have with the same weights.
    pub fn find_source_cells<'a>(&self, cluster: &'a ClusterState) -> Vec<&'a Cell> {
        self.select_source_cells(cluster.get_active_layouts())
    }

    /// Like [`Self::find_source_cells`], for the retired layouts. Restored disks can have keys in those (S7).
    pub fn find_former_cells<'a>(&self, cluster: &'a ClusterState) -> Vec<&'a Cell> {
        self.select_source_cells(cluster.get_retired_layouts())
    }

    fn select_source_cells<'a>(
        &self,
        layouts: impl Iterator<Item = &'a Arc<Placement>>,
    ) -> Vec<&'a Cell> {
        let contains = |placement: &Placement, cell: &Cell| {
            let mut cells = placement.get_layout().cells.iter();
            cells.any(|other| (other.cell_id, other.weight) == (cell.cell_id, cell.weight))
        };
        let listed = &self.placement.get_layout().cells[self.cursor.cell_offset];
        let mut cells = Vec::new();
        for placement in layouts {
            let is_kept = contains(placement, listed);
            cells.extend(placement.get_layout().cells.iter().filter(|cell| {
                cell.cell_id == listed.cell_id || !is_kept || !contains(&self.placement, cell)
            }));
        }
        cells
    }
}

fn reject_cursor(cursor: &[u8]) -> RequestError {
    let text = const_hex::encode(&cursor[..cursor.len().min(80)]);
    RequestError::new(
        ErrorCode::InvalidRequest,
        format!("cursor {text:?} is not a next_cursor of this cluster"),
    )
}
