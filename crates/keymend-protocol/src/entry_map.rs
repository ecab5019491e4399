//! An ordered map of key entries, of which a job can take a snapshot without copying them (R9).

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;

use crate::cluster::Holders;
use crate::key::PackedEntry;
use crate::{KeyId, NodeId};

/// With a million keys, a change then moves or copies about 256 slots.
const LEAVES_PER_BUCKET: usize = 16;

/// A clone shares each leaf with the original until one of them changes it.
#[derive(Clone, Default)]
pub(crate) struct EntryMap {
    /// By the first byte of the key ID.
    buckets: BTreeMap<u8, Arc<Bucket>>,
}

/// Sorted leaves, by the high bits of the second byte of the key ID.
type Bucket = [Option<Arc<Vec<Slot>>>; LEAVES_PER_BUCKET];

/// An entry with a copy of its holders, so that a scan follows no pointer to a key that it skips.
#[derive(Clone)]
pub(crate) struct Slot {
    pub(crate) key_id: KeyId,
    pub(crate) entry: PackedEntry,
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
    pub(crate) fn get(&self, key_id: &KeyId) -> Option<&PackedEntry> {
        let (bucket, leaf) = locate_leaf(key_id);
        let slots = self.buckets.get(&bucket)?[leaf].as_ref()?;
        Some(&slots[slots.binary_search_by(|slot| slot.key_id.cmp(key_id)).ok()?].entry)
    }

    /// Stores `entry`, or removes the key if it is empty. Returns the previous entry.
    pub(crate) fn replace_entry(
        &mut self,
        key_id: KeyId,
        entry: PackedEntry,
    ) -> Option<PackedEntry> {
        let is_sole = entry.list_committed().count() == 1;
        let settled = entry
            .find_settled()
            .map(|version| SettledHolders { holders: version.record.holders, is_sole });
        let (is_empty, slot) = (entry.is_empty(), Slot { key_id, entry, settled });
        let (bucket, leaf) = locate_leaf(&key_id);
        let bucket = Arc::make_mut(self.buckets.entry(bucket).or_default());
        let slots = Arc::make_mut(bucket[leaf].get_or_insert_default());
        // A start and a rebuild add keys in ascending order.
        let position = match slots.last() {
            Some(last) if last.key_id < key_id => Err(slots.len()),
            _ => slots.binary_search_by(|slot| slot.key_id.cmp(&key_id)),
        };
        match position {
            Ok(index) if is_empty => return Some(slots.remove(index).entry),
            Ok(index) => return Some(std::mem::replace(&mut slots[index], slot).entry),
            Err(_) if is_empty => {}
            Err(index) => {
                // Doubling would leave a third of the memory unused.
                if slots.len() == slots.capacity() {
                    slots.reserve_exact(slots.len() / 8 + 1);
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
    ) -> impl Iterator<Item = (&KeyId, &PackedEntry)> {
        self.list_slots(range).map(|slot| (&slot.key_id, &slot.entry))
    }

    /// Returns the slots in `range`, in ascending order. Counting them does not visit them.
    pub(crate) fn list_slots(&self, range: impl RangeBounds<KeyId>) -> impl Iterator<Item = &Slot> {
        let (first, last) = locate_bounds(&range).into_inner();
        let leaves = self.buckets.range(first.0..=last.0).flat_map(|(bucket, leaves)| {
            let leaves = leaves.iter().enumerate();
            leaves.filter_map(|(leaf, slots)| Some(((*bucket, leaf), slots.as_ref()?)))
        });
        leaves.filter(move |(location, _)| (first..=last).contains(location)).flat_map(
            move |(location, slots)| {
                // A search of each leaf would cost several cache misses.
                if ![first, last].contains(&location) {
                    return &slots[..];
                }
                let is_below =
                    |slot: &Slot| !(range.start_bound(), Unbounded).contains(&slot.key_id);
                let slots = &slots[slots.partition_point(is_below)..];
                &slots[..slots.partition_point(|slot| range.contains(&slot.key_id))]
            },
        )
    }

    /// Returns a map that has at least the present entries in `range`.
    pub(crate) fn take_snapshot(&self, range: impl RangeBounds<KeyId>) -> Self {
        let (first, last) = locate_bounds(&range).into_inner();
        let buckets = self.buckets.range(first.0..=last.0);
        Self { buckets: buckets.map(|(bucket, leaves)| (*bucket, leaves.clone())).collect() }
    }
}

/// Returns the bucket of `key_id`, and the index of its leaf there.
fn locate_leaf(key_id: &KeyId) -> (u8, usize) {
    (key_id.0[0], usize::from(key_id.0[1]) * LEAVES_PER_BUCKET / 256)
}

fn locate_bounds(range: &impl RangeBounds<KeyId>) -> RangeInclusive<(u8, usize)> {
    let locate_bound = |bound: Bound<&KeyId>, default| match bound {
        Included(key_id) | Excluded(key_id) => locate_leaf(key_id),
        Unbounded => default,
    };
    let first = locate_bound(range.start_bound(), (u8::MIN, 0));
    first..=locate_bound(range.end_bound(), (u8::MAX, LEAVES_PER_BUCKET - 1)).max(first)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::key::fixture::create_entry;
    use crate::key::{KeyEntry, Stage};

    #[test]
    fn lists_the_keys_of_any_range_and_keeps_snapshots_unchanged() {
        let (mut rng, mut map, mut expected) =
            (ChaCha8Rng::seed_from_u64(0), EntryMap::default(), BTreeSet::new());
        let entry = PackedEntry::from(create_entry(&[(1, Stage::Settled)]));
        let draw_key = |rng: &mut ChaCha8Rng| {
            let mut key_id = KeyId::MIN;
            (key_id.0[0], key_id.0[1]) = ([0, 1, 255][rng.random_range(0..3)], rng.random());
            key_id
        };
        for _ in 0..2000 {
            let range = [0; 2].map(|_| draw_key(&mut rng)).map(|key_id| {
                [Included(key_id), Excluded(key_id), Unbounded][rng.random_range(0..3)]
            });
            let range = (range[0], range[1]);
            let keys = Vec::from_iter(expected.iter().copied().filter(|key| range.contains(key)));
            let (snapshot, key_id) = (map.take_snapshot(range), draw_key(&mut rng));
            let (entry, had_key) = match rng.random_bool(0.6) {
                true => (entry.clone(), !expected.insert(key_id)),
                false => (KeyEntry::default().into(), expected.remove(&key_id)),
            };
            assert_eq!(map.replace_entry(key_id, entry).is_some(), had_key);
            assert_eq!(map.get(&key_id).is_some(), expected.contains(&key_id));
            assert!(snapshot.range(range).map(|(key_id, _)| *key_id).eq(keys));
        }
    }
}
