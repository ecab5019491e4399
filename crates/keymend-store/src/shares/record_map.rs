//! An ordered map from record keys that takes little more memory than its items.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Index;

use super::RecordKey;

const MAX_LEAF_LENGTH: usize = 128;
/// A full leaf grows by this many items.
const LEAF_GROWTH: usize = 16;
const MAX_KEY: RecordKey = [u8::MAX; _];

/// Keys that are inserted in ascending order, as in a rebuild, leave the nodes of a [`BTreeMap`] half
/// empty. These leaves are sized for their items. No insertion rehashes or moves more than one leaf.
pub struct RecordMap<V> {
    /// Sorted leaves, by the highest key that each may have.
    leaves: BTreeMap<RecordKey, Vec<(RecordKey, V)>>,
    length: usize,
}

/// Orders keys like their bytes. The first 8 nearly always differ, which saves a call of `memcmp`.
pub(super) fn compare_keys(left: &RecordKey, right: &RecordKey) -> Ordering {
    let get_prefix = |key: &RecordKey| key.first_chunk().copied().map(u64::from_be_bytes);
    get_prefix(left).cmp(&get_prefix(right)).then_with(|| left.cmp(right))
}

fn search_leaf<V>(leaf: &[(RecordKey, V)], key: &RecordKey) -> Result<usize, usize> {
    leaf.binary_search_by(|(other, _)| compare_keys(other, key))
}

impl<V> Default for RecordMap<V> {
    fn default() -> Self {
        Self { leaves: BTreeMap::from([(MAX_KEY, Vec::new())]), length: 0 }
    }
}

impl<V> RecordMap<V> {
    /// Creates a map from `items`, whose keys must be strictly ascending.
    pub fn from_sorted(mut items: impl ExactSizeIterator<Item = (RecordKey, V)>) -> Self {
        let (length, mut leaves) = (items.len(), Vec::new());
        loop {
            let leaf = Vec::from_iter(items.by_ref().take(MAX_LEAF_LENGTH));
            let bound = leaf.last().filter(|_| items.len() > 0).map(|(key, _)| *key);
            leaves.push((bound.unwrap_or(MAX_KEY), leaf));
            if bound.is_none() {
                return Self { leaves: leaves.into_iter().collect(), length };
            }
        }
    }

    /// Returns the number of keys.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether the map has no key.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &RecordKey) -> Option<&V> {
        let (_, leaf) = self.leaves.range(*key..).next()?;
        Some(&leaf[search_leaf(leaf, key).ok()?].1)
    }

    /// Stores `value`, and returns the previous value of `key`.
    pub fn insert(&mut self, key: RecordKey, value: V) -> Option<V> {
        let (_, leaf) = self.leaves.range_mut(key..).next().expect("MAX_KEY has a leaf");
        let index = match search_leaf(leaf, &key) {
            Ok(index) => return Some(std::mem::replace(&mut leaf[index].1, value)),
            Err(index) => index,
        };
        if leaf.len() == leaf.capacity() {
            leaf.reserve_exact(LEAF_GROWTH);
        }
        leaf.insert(index, (key, value));
        self.length += 1;
        if leaf.len() > MAX_LEAF_LENGTH {
            // The larger allocation stays where ascending keys continue.
            let lower = Vec::from_iter(leaf.drain(..MAX_LEAF_LENGTH / 2));
            if index < MAX_LEAF_LENGTH {
                leaf.shrink_to_fit();
            }
            self.leaves.insert(lower[lower.len() - 1].0, lower);
        }
        None
    }

    /// Removes `key`, and returns its value.
    pub fn remove(&mut self, key: &RecordKey) -> Option<V> {
        let (&bound, leaf) = self.leaves.range_mut(*key..).next()?;
        let (_, value) = leaf.remove(search_leaf(leaf, key).ok()?);
        self.length -= 1;
        if leaf.is_empty() && bound != MAX_KEY {
            self.leaves.remove(&bound);
        }
        Some(value)
    }

    /// Returns the items in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (&RecordKey, &V)> {
        self.leaves.values().flatten().map(|(key, value)| (key, value))
    }

    /// Returns the keys in ascending order.
    pub fn keys(&self) -> impl Iterator<Item = &RecordKey> {
        self.iter().map(|(key, _)| key)
    }

    /// Returns the values in the order of their keys.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }
}

impl<V> Index<&RecordKey> for RecordMap<V> {
    type Output = V;

    fn index(&self, key: &RecordKey) -> &V {
        self.get(key).expect("the map has the key")
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Some keys differ only after their first 8 bytes.
    fn create_key(number: u16) -> RecordKey {
        let mut key = MAX_KEY;
        [key[0], key[39]] = (u16::MAX - number).to_be_bytes();
        key
    }

    #[test]
    fn behaves_like_a_btree_map() {
        let mut rng = StdRng::seed_from_u64(0);
        for initial_count in [0, 1, 128, 129, 1000] {
            let mut expected: BTreeMap<_, _> =
                (0..initial_count).map(|number| (create_key(number), 0)).collect();
            let mut map = RecordMap::from_sorted(expected.clone().into_iter());
            for insertion_probability in [0.9, 0.0, 0.5] {
                for value in 0..10_000 {
                    let key = create_key(rng.random_range(0..1500));
                    assert_eq!(map.get(&key), expected.get(&key));
                    match rng.random_bool(insertion_probability) {
                        true => assert_eq!(map.insert(key, value), expected.insert(key, value)),
                        false => assert_eq!(map.remove(&key), expected.remove(&key)),
                    }
                }
                assert!(map.iter().eq(&expected) && map.len() == expected.len());
            }
        }
    }

    #[test]
    fn ascending_insertions_leave_little_unused_capacity() {
        let mut map = RecordMap::default();
        (0..10_000).rev().for_each(|number| assert!(map.insert(create_key(number), ()).is_none()));
        let capacity: usize = map.leaves.values().map(Vec::capacity).sum();
        assert!(capacity < 10_200, "the capacity is {capacity}");
    }
}
