//! The tables that grow with the history. Clones share them, so a copy of the state takes constant time.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Index, RangeBounds};
use std::sync::Arc;

/// A larger chunk is split. A write after a clone copies one chunk, and one pointer per chunk.
const MAX_CHUNK_LENGTH: usize = 256;

/// An ordered map whose clones share their entries.
///
/// Its chunks are B-trees, because a persistent binary tree misses the cache twice per level.
#[derive(Clone)]
pub struct SharedMap<K, V> {
    /// The lower bound of each chunk but the first.
    bounds: Arc<Vec<K>>,
    chunks: Arc<Vec<Arc<BTreeMap<K, V>>>>,
    length: usize,
}

impl<K: Ord, V> SharedMap<K, V> {
    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.chunks[self.find_chunk_index(key)].get(key)
    }

    /// Returns whether `key` has a value.
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Returns the entries in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }

    /// Returns the keys in ascending order.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    /// Returns the values in the order of their keys.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    /// Returns the entries whose keys are in `range`, in ascending order.
    pub fn range<R: RangeBounds<K> + Clone>(
        &self,
        range: R,
    ) -> impl DoubleEndedIterator<Item = (&K, &V)> + Clone {
        let find_index = |bound, default| match bound {
            Bound::Included(key) | Bound::Excluded(key) => self.find_chunk_index(key),
            Bound::Unbounded => default,
        };
        let indexes =
            find_index(range.start_bound(), 0)..=find_index(range.end_bound(), self.bounds.len());
        self.chunks[indexes].iter().flat_map(move |chunk| chunk.range(range.clone()))
    }

    fn find_chunk_index(&self, key: &K) -> usize {
        self.bounds.partition_point(|bound| bound <= key)
    }
}

impl<K: Ord + Clone, V: Clone> SharedMap<K, V> {
    pub(super) fn remove(&mut self, key: &K) {
        let index = self.find_chunk_index(key);
        self.length -= usize::from(self.unshare_chunk(index).remove(key).is_some());
    }

    fn unshare_chunk(&mut self, index: usize) -> &mut BTreeMap<K, V> {
        Arc::make_mut(&mut Arc::make_mut(&mut self.chunks)[index])
    }
}

impl<K, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self { bounds: Arc::default(), chunks: Arc::new(vec![Arc::default()]), length: 0 }
    }
}

impl<K: Ord, V> Index<&K> for SharedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has no entry for the key")
    }
}

impl<'a, K: Ord, V> IntoIterator for &'a SharedMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Box<dyn Iterator<Item = Self::Item> + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl<K: Ord, V: PartialEq> PartialEq for SharedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other)
    }
}

impl<K: Ord + fmt::Debug, V: fmt::Debug> fmt::Debug for SharedMap<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self).finish()
    }
}

/// The writes that shared and ordinary maps have in common.
pub(super) trait MutableMap<K, V>: Default {
    fn get_mut(&mut self, key: &K) -> Option<&mut V>;

    fn insert_value(&mut self, key: K, value: V);
}

impl<K: Ord + Clone, V: Clone> MutableMap<K, V> for SharedMap<K, V> {
    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.unshare_chunk(self.find_chunk_index(key)).get_mut(key)
    }

    fn insert_value(&mut self, key: K, value: V) {
        let index = self.find_chunk_index(&key);
        let chunk = self.unshare_chunk(index);
        let is_new = chunk.insert(key, value).is_none();
        if chunk.len() > MAX_CHUNK_LENGTH {
            let bound =
                chunk.keys().nth(MAX_CHUNK_LENGTH / 2).expect("the chunk is longer").clone();
            let upper = chunk.split_off(&bound);
            Arc::make_mut(&mut self.chunks).insert(index + 1, upper.into());
            Arc::make_mut(&mut self.bounds).insert(index, bound);
        }
        self.length += usize::from(is_new);
    }
}

impl<K: Ord, V> MutableMap<K, V> for BTreeMap<K, V> {
    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.get_mut(key)
    }

    fn insert_value(&mut self, key: K, value: V) {
        self.insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn map_and_its_clones_equal_ordinary_maps_after_random_writes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut map, mut expected, mut clones) =
            (SharedMap::default(), BTreeMap::new(), Vec::new());
        for index in 0..20_000 {
            let key = rng.random_range(0..4000);
            match rng.random_range(0..4) {
                0 => {
                    map.remove(&key);
                    expected.remove(&key);
                }
                1 => [map.get_mut(&key), expected.get_mut(&key)]
                    .into_iter()
                    .flatten()
                    .for_each(|value| *value += 1),
                _ => {
                    map.insert_value(key, index);
                    expected.insert(key, index);
                }
            }
            if index % 500 == 0 {
                clones.push((map.clone(), expected.clone()));
            }
        }
        assert!(map.chunks.len() > 8);
        for (map, expected) in clones {
            assert!(map.len() == expected.len() && map.iter().eq(&expected));
            assert!((0..4000).all(|key| map.get(&key) == expected.get(&key)));
            for &bound in map.bounds.iter() {
                let start = rng.random_range(0..=bound);
                assert!(map.range(bound..).eq(expected.range(bound..)));
                assert!(map.range(start..=bound).eq(expected.range(start..=bound)));
                assert!(map.range(start..bound).eq(expected.range(start..bound)));
            }
        }
    }
}
