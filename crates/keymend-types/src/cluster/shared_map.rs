//! The tables that grow with the history. Clones share them, so a copy of the state takes constant time.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;

use rpds::RedBlackTreeMapSync;

/// An ordered map whose clones share their entries. A write copies only its path.
#[derive(Clone, PartialEq, Eq)]
pub struct SharedMap<K: Ord, V>(RedBlackTreeMapSync<K, V>);

impl<K: Ord, V> SharedMap<K, V> {
    /// Returns the number of entries.
    #[allow(clippy::len_without_is_empty, reason = "`Deref` provides it")]
    pub fn len(&self) -> usize {
        self.0.size()
    }

    pub(super) fn remove(&mut self, key: &K) {
        self.0.remove_mut(key);
    }
}

impl<K: Ord, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self(RedBlackTreeMapSync::new_sync())
    }
}

impl<K: Ord, V> Deref for SharedMap<K, V> {
    type Target = RedBlackTreeMapSync<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<'a, K: Ord, V> IntoIterator for &'a SharedMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = <&'a RedBlackTreeMapSync<K, V> as IntoIterator>::IntoIter;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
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
        self.0.get_mut(key)
    }

    fn insert_value(&mut self, key: K, value: V) {
        self.0.insert_mut(key, value);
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
