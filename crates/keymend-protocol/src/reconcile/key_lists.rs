//! Lists that can have a million key IDs. No change of one copies them all (R9).

use std::collections::BTreeMap;
use std::ops::Bound::{self, Unbounded};
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;

use crate::KeyId;

/// The keys in one allocation of a [`KeyLog`].
const CHUNK_LENGTH: usize = 4096;

/// A set of keys, by the first byte of their IDs. A clone shares each bucket with the original.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct KeySet(BTreeMap<u8, Arc<Vec<KeyId>>>);

impl KeySet {
    /// `key_ids` must ascend.
    pub(super) fn from_sorted(key_ids: &[KeyId]) -> Self {
        let buckets = key_ids.chunk_by(|left, right| left.0[0] == right.0[0]);
        Self(buckets.map(|keys| (keys[0].0[0], Arc::new(keys.to_vec()))).collect())
    }

    pub(crate) fn contains(&self, key_id: &KeyId) -> bool {
        self.0.get(&key_id.0[0]).is_some_and(|keys| keys.binary_search(key_id).is_ok())
    }

    /// Returns the keys of each of `buckets`. Shared lists compare equal without a visit of their keys.
    pub(crate) fn list_buckets(
        &self,
        buckets: RangeInclusive<u8>,
    ) -> impl Iterator<Item = &Arc<Vec<KeyId>>> + use<'_> {
        self.0.range(buckets).map(|(_, keys)| keys)
    }

    pub(super) fn len(&self) -> usize {
        self.0.values().map(|keys| keys.len()).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Replaces the keys in `range` by `replacement`, which has no others.
    pub(super) fn replace_range(
        &mut self,
        range: (Bound<KeyId>, Bound<KeyId>),
        mut replacement: Self,
    ) {
        self.0.retain(|bucket, keys| {
            let start = keys.partition_point(|key_id| !(range.0, Unbounded).contains(key_id));
            let end = keys.partition_point(|key_id| (Unbounded, range.1).contains(key_id));
            let new_keys = replacement.0.remove(bucket).unwrap_or_default();
            if start == 0 && end == keys.len() {
                *keys = new_keys;
            } else if keys[start..end] != new_keys[..] {
                *keys = Arc::new([&keys[..start], &new_keys, &keys[end..]].concat());
            }
            !keys.is_empty()
        });
        self.0.append(&mut replacement.0);
    }
}

/// Keys in the order in which they were added.
#[derive(Default)]
pub(crate) struct KeyLog(Vec<Vec<KeyId>>);

impl KeyLog {
    pub(super) fn push(&mut self, key_id: KeyId) {
        match self.0.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_LENGTH => chunk.push(key_id),
            _ => self.0.push(vec![key_id]),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * CHUNK_LENGTH + last.len())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the keys from the one at `offset`.
    pub(crate) fn list_keys(&self, offset: usize) -> impl Iterator<Item = &KeyId> {
        self.0.iter().skip(offset / CHUNK_LENGTH).flatten().skip(offset % CHUNK_LENGTH)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::{Excluded, Included};

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn create_key_id(number: u16) -> KeyId {
        let mut key_id = KeyId::MIN;
        key_id.0[..2].copy_from_slice(&number.to_be_bytes());
        key_id
    }

    #[test]
    fn replaces_exactly_the_keys_of_a_range() {
        let (mut rng, mut set, mut expected) =
            (ChaCha8Rng::seed_from_u64(0), KeySet::default(), Vec::new());
        for _ in 0..500 {
            let start = rng.random_range(0..1000);
            let end = rng.random_range(start + 1..=1024);
            let probability = [0.0, 0.01, 0.5][rng.random_range(0..3)];
            let key_ids = Vec::from_iter(
                (start..end).filter(|_| rng.random_bool(probability)).map(create_key_id),
            );
            let end = if rng.random_bool(0.1) { Unbounded } else { Excluded(create_key_id(end)) };
            let range = (Included(create_key_id(start)), end);
            set.replace_range(range, KeySet::from_sorted(&key_ids));
            expected.retain(|key_id| !range.contains(key_id));
            expected.extend(key_ids);
            expected.sort();
            assert!(set == KeySet::from_sorted(&expected));
            assert!(
                (0..1024)
                    .map(create_key_id)
                    .filter(|key_id| set.contains(key_id))
                    .eq(expected.clone())
            );
        }
    }

    #[test]
    fn lists_a_log_from_any_offset() {
        let (mut log, key_ids) =
            (KeyLog::default(), Vec::from_iter((0..9000).rev().map(create_key_id)));
        key_ids.iter().for_each(|key_id| log.push(*key_id));
        assert_eq!(log.len(), 9000);
        for offset in [0, 1, CHUNK_LENGTH - 1, CHUNK_LENGTH, 8999, 9000, 20_000] {
            assert!(log.list_keys(offset).eq(key_ids.iter().skip(offset)), "offset {offset}");
        }
    }
}
