//! An ordered map of key entries, of which a job can take a snapshot without copying them (R9).

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;

use crate::cluster::Holders;
use crate::key::KeyEntry;
use crate::{KeyId, NodeId};

/// A clone shares each bucket with the original until one of them changes it.
#[derive(Clone, Default)]
pub(crate) struct EntryMap {
    /// By the first byte of the key ID. Each bucket is sorted.
    buckets: BTreeMap<u8, Arc<Vec<Slot>>>,
}

/// An entry with a copy of its holders, so that a scan follows no pointer to a key that it skips.
#[derive(Clone)]
pub(crate) struct Slot {
    pub(crate) key_id: KeyId,
    pub(crate) entry: Arc<KeyEntry>,
    settled: Option<SettledHolders>,
}

#[derive(Clone, Copy)]
struct SettledHolders {
    holders: Holders,
    /// Whether the entry has no other committed version.
    is_sole: bool,
}

impl Slot {
    /// Returns the holders of the settled version.
    pub(crate) fn get_settled_holders(&self) -> Option<Holders> {
        self.settled.map(|settled| settled.holders)
    }

    /// Like [`Self::get_settled_holders`], unless the entry has another committed version.
    pub(crate) fn get_sole_holders(&self) -> Option<Holders> {
        self.settled.filter(|settled| settled.is_sole).map(|settled| settled.holders)
    }

    /// Returns false if it is certain that no committed version has the holder `node_id`.
    pub(crate) fn may_have_holder(&self, node_id: NodeId) -> bool {
        self.get_sole_holders().is_none_or(|holders| holders.contains(&node_id))
    }
}

impl EntryMap {
    pub(crate) fn get(&self, key_id: &KeyId) -> Option<&Arc<KeyEntry>> {
        let slots = self.buckets.get(&key_id.0[0])?;
        Some(&slots[slots.binary_search_by(|slot| slot.key_id.cmp(key_id)).ok()?].entry)
    }

    /// Stores `entry`, or removes the key if it is empty. Returns the previous entry.
    pub(crate) fn replace_entry(
        &mut self,
        key_id: KeyId,
        entry: Arc<KeyEntry>,
    ) -> Option<Arc<KeyEntry>> {
        let is_sole = entry.get_committed().count() == 1;
        let settled = entry
            .get_settled()
            .map(|version| SettledHolders { holders: version.record.holders, is_sole });
        let (is_empty, slot) = (entry.is_empty(), Slot { key_id, entry, settled });
        let slots = Arc::make_mut(self.buckets.entry(key_id.0[0]).or_default());
        match slots.binary_search_by(|slot| slot.key_id.cmp(&key_id)) {
            Ok(index) if is_empty => return Some(slots.remove(index).entry),
            Ok(index) => return Some(std::mem::replace(&mut slots[index], slot).entry),
            Err(_) if is_empty => {}
            Err(index) => {
                // Doubling would leave a third of the memory unused.
                if slots.len() == slots.capacity() {
                    slots.reserve_exact(slots.len() / 4 + 1);
                }
                slots.insert(index, slot);
            }
        }
        None
    }

    /// Returns the entries in `range`, in ascending order.
    pub(crate) fn range(
        &self,
        range: impl RangeBounds<KeyId>,
    ) -> impl Iterator<Item = (&KeyId, &Arc<KeyEntry>)> {
        self.list_slots(range).map(|slot| (&slot.key_id, &slot.entry))
    }

    /// Returns the slots in `range`, in ascending order. Counting them does not visit them.
    pub(crate) fn list_slots(&self, range: impl RangeBounds<KeyId>) -> impl Iterator<Item = &Slot> {
        let (first, last) = get_bucket_range(&range).into_inner();
        self.buckets.range(first..=last).flat_map(move |(bucket, slots)| {
            // A search of each bucket would cost a dozen cache misses.
            if ![first, last].contains(bucket) {
                return &slots[..];
            }
            let is_below = |slot: &Slot| !(range.start_bound(), Unbounded).contains(&slot.key_id);
            let slots = &slots[slots.partition_point(is_below)..];
            &slots[..slots.partition_point(|slot| range.contains(&slot.key_id))]
        })
    }

    /// Returns a map that has at least the present entries in `range`.
    pub(crate) fn take_snapshot(&self, range: impl RangeBounds<KeyId>) -> Self {
        Self {
            buckets: self
                .buckets
                .range(get_bucket_range(&range))
                .map(|(bucket, slots)| (*bucket, slots.clone()))
                .collect(),
        }
    }
}

fn get_bucket_range(range: &impl RangeBounds<KeyId>) -> RangeInclusive<u8> {
    let get_bucket = |bound: Bound<&KeyId>, default| match bound {
        Included(key_id) | Excluded(key_id) => key_id.0[0],
        Unbounded => default,
    };
    let first = get_bucket(range.start_bound(), u8::MIN);
    first..=get_bucket(range.end_bound(), u8::MAX).max(first)
}
