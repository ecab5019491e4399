//! The parts of a large bucket, so that one differing key does not list thousands of equal ones.
//!
//! No node stores their digests. After a page has shown which buckets differ, jobs compute them on
//! both sides. A part is compared exactly like a bucket: equal sums mean equal committed versions.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use super::inventory::compute_version_hash;
use super::page::get_bucket_start;
use crate::entry_map::{EntryMap, Slot};
use crate::{KeyId, Limits, NodeId};

/// The parts divide a bucket evenly by the second byte of the key ID.
const MAX_PART_COUNT: usize = 256;
/// A sum examines this many entries in the time in which a page lists one.
const SUMMED_KEYS_PER_SCANNED_KEY: usize = 8;

/// For some buckets, the sum of the hashes of the two nodes' common versions in each part.
pub type PartDigests = BTreeMap<u8, Vec<u128>>;
/// For some buckets, whether the two nodes' digests of each part are equal.
pub type EqualParts = BTreeMap<u8, Vec<bool>>;

/// Returns whether `equal_parts` has the part of `key_id` as equal.
pub(super) fn is_in_equal_part(equal_parts: &EqualParts, key_id: &KeyId) -> bool {
    let parts = equal_parts.get(&key_id.0[0]);
    parts.is_some_and(|parts| parts.get(find_part(key_id, parts.len())) == Some(&true))
}

/// Returns the digests of those of the first `buckets` that are worth dividing.
pub(super) fn divide_buckets(
    entries: &EntryMap,
    peer: NodeId,
    buckets: impl Iterator<Item = u8>,
    limits: &Limits,
) -> PartDigests {
    let divide_bucket = |bucket| {
        let common_count = list_bucket(entries, bucket).filter(|slot| slot.may_have_holder(peer));
        let part_count =
            (2 * common_count.count() / limits.inventory_part_keys).min(MAX_PART_COUNT);
        (part_count > 1).then(|| (bucket, sum_parts(entries, peer, bucket, part_count)))
    };
    limit_buckets(entries, buckets, limits).map_while(divide_bucket).collect()
}

/// Compares the `digests` of `peer` with this node's `entries`, in the first of the `buckets`.
pub(super) fn compare_parts(
    entries: &EntryMap,
    peer: NodeId,
    buckets: impl Iterator<Item = u8>,
    digests: &PartDigests,
    limits: &Limits,
) -> EqualParts {
    let is_divided = |bucket: &u8| {
        digests.get(bucket).is_some_and(|parts| (1..=MAX_PART_COUNT).contains(&parts.len()))
    };
    let compare_bucket = |bucket| {
        let own_digests = sum_parts(entries, peer, bucket, digests[&bucket].len());
        (
            bucket,
            own_digests.iter().zip(&digests[&bucket]).map(|(own, other)| own == other).collect(),
        )
    };
    limit_buckets(entries, buckets.filter(is_divided), limits).map(compare_bucket).collect()
}

/// S6: ends `buckets` after the one that exceeds the entries of one job.
fn limit_buckets(
    entries: &EntryMap,
    buckets: impl Iterator<Item = u8>,
    limits: &Limits,
) -> impl Iterator<Item = u8> {
    let mut remaining_count = Some(SUMMED_KEYS_PER_SCANNED_KEY * limits.inventory_scanned_keys);
    buckets.take_while(move |bucket| {
        let count = remaining_count;
        remaining_count =
            count.and_then(|count| count.checked_sub(list_bucket(entries, *bucket).count()));
        count.is_some()
    })
}

fn sum_parts(entries: &EntryMap, peer: NodeId, bucket: u8, part_count: usize) -> Vec<u128> {
    let mut digests = vec![0_u128; part_count];
    for slot in list_bucket(entries, bucket).filter(|slot| slot.may_have_holder(peer)) {
        let digest = &mut digests[find_part(&slot.key_id, part_count)];
        for version in slot.entry.list_committed() {
            if version.record.holders.contains(&peer) {
                *digest = digest.wrapping_add(compute_version_hash(version.id, version.stage));
            }
        }
    }
    digests
}

fn find_part(key_id: &KeyId, part_count: usize) -> usize {
    usize::from(key_id.0[1]) * part_count / MAX_PART_COUNT
}

fn list_bucket(entries: &EntryMap, bucket: u8) -> impl Iterator<Item = &Slot> {
    let end = bucket.checked_add(1).map(get_bucket_start).map_or(Unbounded, Excluded);
    entries.list_slots((Included(get_bucket_start(bucket)), end))
}
