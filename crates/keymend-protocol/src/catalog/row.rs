//! Rows, and the tree of key ID prefixes along which two catalogs are compared.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::cluster::LayoutId;
use crate::encoding::{hash_parts, hash_value};
use crate::key::{KeyRecord, PackedEntry, VersionId};
use crate::{KeyId, Namespace};

/// The number of children of a [`Prefix`].
pub const CHILD_COUNT: usize = 16;
/// A [`Prefix`] of this depth has all 64 bits, and no children.
pub(super) const MAX_DEPTH: u8 = 16;

/// Exceeds the encoded length of a [`Row`].
const MAX_ROW_LENGTH: usize = 128;

/// Orders the versions of a key like [`VersionId`], without the record's digest.
pub type VersionRank = (LayoutId, u64);

/// The statement that a version of a key has settled. It proves nothing to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row {
    /// The key.
    pub key_id: KeyId,
    /// The version's layout and number.
    pub rank: VersionRank,
    /// The key's namespace.
    pub namespace: Namespace,
}

impl Row {
    /// Returns the row of `record`, whose settle certificate the caller has verified.
    pub fn from_record(record: &KeyRecord) -> Self {
        let (rank, namespace) = ((record.layout, record.number), record.descriptor.namespace);
        Self { key_id: record.key_id, rank, namespace }
    }

    /// Returns the row of the highest settled version that `entry` has or forwards to.
    pub(super) fn from_entry(entry: &PackedEntry) -> Option<Self> {
        let held = entry.find_settled().map(|version| version.record);
        let successor = entry.get_unpacked().and_then(|entry| entry.successor.as_ref());
        held.into_iter().chain(successor.map(|known| &*known.record)).map(Self::from_record).max()
    }

    /// Returns whether this row's version is above `version`.
    pub fn is_above(&self, version: VersionId) -> bool {
        self.rank > (version.layout, version.number)
    }

    /// Returns whether a catalog stores this row if `stored` is its row of the same key.
    pub fn is_replacement_for(&self, stored: Option<&Self>) -> bool {
        stored.is_none_or(|stored| self.rank > stored.rank)
    }

    pub(super) fn compute_hash(&self) -> u128 {
        let mut buffer = [0; MAX_ROW_LENGTH];
        let bytes = postcard::to_slice(self, &mut buffer).expect("the buffer fits any row");
        u128::from_le_bytes(hash_parts("keymend/7/catalog-row", &[bytes]))
    }
}

/// Describes a set of rows. A peer can forge a set with the same summary, so it only selects pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Summary {
    /// The number of rows.
    pub row_count: u64,
    /// The sum of their hashes.
    pub hash_sum: u128,
}

impl Summary {
    /// Returns the summary of `row` alone.
    pub fn from_row(row: &Row) -> Self {
        Self { row_count: 1, hash_sum: row.compute_hash() }
    }

    /// Adds the rows of `other`.
    pub fn add_summary(&mut self, other: Self) {
        self.row_count = self.row_count.wrapping_add(other.row_count);
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }
}

/// The key IDs whose first `depth` hexadecimal digits are those of `bits`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Prefix {
    pub(super) depth: u8,
    pub(super) bits: u64,
}

impl Prefix {
    /// Returns the prefix of `key_id` with `depth` digits.
    pub fn from_key(key_id: &KeyId, depth: u8) -> Self {
        let bits = u64::from_be_bytes(*key_id.0.first_chunk().expect("a key ID has 40 bytes"));
        Self { depth, bits: bits & !Self { depth, bits }.get_suffix_mask() }
    }

    /// Returns whether this is a prefix with children. A peer can send any value.
    pub(super) fn has_children(self) -> bool {
        self.depth < MAX_DEPTH && self.bits & self.get_suffix_mask() == 0
    }

    pub(super) fn get_child(self, index: usize) -> Self {
        let depth = self.depth + 1;
        Self { depth, bits: self.bits | (index as u64) << (64 - 4 * u32::from(depth)) }
    }

    /// Returns the index of the child that has `key_id`, if this prefix has it.
    pub fn find_child_index(self, key_id: &KeyId) -> Option<usize> {
        let child = Self::from_key(key_id, self.depth + 1);
        let index = (child.bits >> (64 - 4 * u32::from(child.depth))) as usize % CHILD_COUNT;
        (self.get_child(index) == child).then_some(index)
    }

    pub(super) fn contains_prefix(self, other: Self) -> bool {
        other.depth >= self.depth && other.bits & !self.get_suffix_mask() == self.bits
    }

    /// Returns the key IDs with this prefix.
    pub fn get_key_range(self) -> RangeInclusive<KeyId> {
        let create_key_id = |bits: u64, filler: u8| {
            let mut key_id = KeyId([filler; 40]);
            key_id.0[..8].copy_from_slice(&bits.to_be_bytes());
            key_id
        };
        create_key_id(self.bits, 0)..=create_key_id(self.bits | self.get_suffix_mask(), 0xff)
    }

    fn get_suffix_mask(self) -> u64 {
        u64::MAX.checked_shr(4 * u32::from(self.depth)).unwrap_or(0)
    }
}

/// Some children of a prefix, whose rows fit into one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub(super) parent: Prefix,
    /// Has bit `index` for each included child.
    pub(super) child_mask: u16,
}

impl Page {
    /// Returns whether `key_id` is in one of the included children.
    pub fn contains_key(&self, key_id: &KeyId) -> bool {
        self.parent.find_child_index(key_id).is_some_and(|index| self.child_mask >> index & 1 == 1)
    }

    pub(super) fn list_children(self) -> impl Iterator<Item = Prefix> {
        let indexes = (0..CHILD_COUNT).filter(move |index| self.child_mask >> index & 1 == 1);
        indexes.map(move |index| self.parent.get_child(index))
    }
}

/// The collision-resistant hash of the rows of a [`Page`].
pub type PageDigest = [u8; 32];

pub(super) fn compute_page_digest(rows: &[Row]) -> PageDigest {
    hash_value("keymend/7/catalog-page", &rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn children_partition_their_parent_at_every_depth() {
        let key_id = KeyId([0xa7; 40]);
        for depth in 0..MAX_DEPTH {
            let parent = Prefix::from_key(&key_id, depth);
            let ranges: Vec<_> =
                (0..CHILD_COUNT).map(|index| parent.get_child(index).get_key_range()).collect();
            assert!(parent.has_children() && ranges.is_sorted_by(|a, b| a.end() < b.start()));
            assert_eq!(*ranges[0].start()..=*ranges[15].end(), parent.get_key_range());
            let index = ranges.iter().position(|range| range.contains(&key_id));
            assert_eq!(index, Some([0xa, 0x7][usize::from(depth % 2)]));
            assert_eq!(parent.find_child_index(&key_id), index);
        }
        assert!(!Prefix::from_key(&key_id, MAX_DEPTH).has_children());
        assert!(!Prefix { depth: 1, bits: 1 }.has_children());
    }
}
