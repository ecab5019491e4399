//! Which keys an archive has, and which it should have, and which of their dealings the custodians'
//! receipts support. Every command judges an archive by this one reader.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use keymend_crypto::{HOLDER_COUNT, Quorum, THRESHOLD};
use keymend_types::cluster::{ClusterState, KeyStatus};
use keymend_types::key::{CertifiedRecord, KeyRecord, RecordError};
use keymend_types::{KeyId, Namespace, Seed};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::archive::{Archive, ArchivedKey, Index, SegmentId, Segments};
use super::node_state::list_signing_states;
use super::receipt::{InvalidDealings, Receipt};
use crate::Observer;

/// Three dealings of one key. Shares that custodians compute from different ones do not fit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchivedDealings {
    pub segment_id: SegmentId,
    pub holders: Quorum,
}

/// What the receipts say about three dealings. The greater value is the better one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Support {
    /// The custodians that have found none of them invalid, checked or not.
    possible_count: u8,
    /// The custodians that have found all of them valid.
    confirmed_count: u8,
}

pub struct CoveredKey {
    pub key: CertifiedRecord,
    pub dealings: ArchivedDealings,
    support: Support,
}

/// The best dealings of one key. With its ID in the segment, it takes 56 bytes.
#[derive(Clone, Copy)]
struct Rating {
    segment_offset: u32,
    key_offset: u32,
    namespace_offset: u32,
    support: Support,
}

/// A readable segment.
struct Segment {
    segment_id: SegmentId,
    key_ids: Vec<KeyId>,
    /// The distinct namespaces of its keys.
    namespaces: Vec<Namespace>,
    /// One for each of `key_ids`, if [`Coverage::read_with_records`] has read it.
    public_key_hashes: Vec<Seed>,
}

/// Selects the keys whose records a [`Coverage`] keeps.
type RecordFilter<'a> = &'a (dyn Fn(&KeyRecord) -> bool + Sync);

/// What a segment contributes to a [`Coverage`].
struct RatedSegment {
    segment: Segment,
    ratings: Vec<Rating>,
    records: Vec<CoveredKey>,
    invalid_keys: Vec<(KeyId, RecordError)>,
}

pub struct Coverage {
    segments: Vec<Segment>,
    /// P8: the keys whose certificates verify, in the order of their IDs.
    ratings: Vec<Rating>,
    /// The selected records, if [`Self::read_with_records`] has made this.
    pub keys: BTreeMap<KeyId, CoveredKey>,
    /// Why each other key that was exported and is not destroyed cannot be restored.
    pub unusable_keys: BTreeMap<KeyId, String>,
    /// The damaged or missing segments whose keys the index does not name.
    pub unknown_segments: BTreeSet<SegmentId>,
    pub damaged_segment_count: usize,
    /// What the stored index says about the segments that are not readable.
    lost_segments: Index,
    index_error: Option<String>,
}

impl Coverage {
    /// `state` is that of the archive's cluster.
    pub fn read_archive(
        archive: &Archive,
        state: &ClusterState,
        observer: &dyn Observer,
    ) -> Result<Self> {
        let receipts = Receipt::load_all(archive).collect::<Result<Vec<_>>>()?;
        Self::read_with_receipts(archive, state, &receipts, observer)
    }

    /// Like [`Self::read_archive`], and keeps the records that `is_selected` accepts, at about 1 KB each.
    pub fn read_with_records(
        archive: &Archive,
        state: &ClusterState,
        is_selected: RecordFilter,
        observer: &dyn Observer,
    ) -> Result<Self> {
        let receipts = Receipt::load_all(archive).collect::<Result<Vec<_>>>()?;
        Self::read_segments(archive, state, &receipts, observer, Some(is_selected))
    }

    pub fn read_with_receipts(
        archive: &Archive,
        state: &ClusterState,
        receipts: &[Receipt],
        observer: &dyn Observer,
    ) -> Result<Self> {
        Self::read_segments(archive, state, receipts, observer, None)
    }

    fn read_segments(
        archive: &Archive,
        state: &ClusterState,
        receipts: &[Receipt],
        observer: &dyn Observer,
        filter: Option<RecordFilter>,
    ) -> Result<Self> {
        // An export writes a segment before it names it.
        let (index, index_error) = match archive.load_index() {
            Ok(index) => (Mutex::new(index), None),
            Err(error) => (Mutex::default(), Some(format!("{error:#}"))),
        };
        let states = list_signing_states(state);
        let read_segment = |segment_id: SegmentId, keys: Vec<ArchivedKey>| {
            index.lock().remove(&segment_id);
            rate_segment(segment_id, keys, (&states, receipts), filter)
        };
        let Segments { results, damaged } =
            archive.map_segments(observer, "reading", read_segment)?;
        for (segment_id, error) in &damaged {
            observer.report_warning(&format!(
                "{:?} is damaged: {error:#}",
                archive.get_segment_path(segment_id)
            ));
        }
        let mut coverage = Self {
            segments: Vec::new(),
            ratings: Vec::with_capacity(results.iter().map(|rated| rated.ratings.len()).sum()),
            keys: BTreeMap::new(),
            unusable_keys: BTreeMap::new(),
            unknown_segments: BTreeSet::new(),
            damaged_segment_count: damaged.len(),
            lost_segments: index.into_inner(),
            index_error,
        };
        results.into_iter().for_each(|rated| coverage.add_segment(rated));
        let Self { segments, ratings, .. } = &mut coverage;
        ratings.par_sort_unstable_by_key(|rating| {
            (rating.get_key_id(segments), Reverse(rating.support))
        });
        ratings.dedup_by_key(|rating| rating.get_key_id(segments));

        let mut unusable_keys = std::mem::take(&mut coverage.unusable_keys);
        for (segment_id, key_ids) in &coverage.lost_segments {
            for key_id in key_ids.iter().filter(|key_id| coverage.find_support(key_id).is_none()) {
                unusable_keys.entry(*key_id).or_insert_with(|| describe_loss(segment_id));
            }
        }
        unusable_keys.retain(|key_id, _| {
            coverage.find_support(key_id).is_none()
                && state.get_key_status(key_id) != KeyStatus::Destroyed
        });
        let readable = coverage.segments.iter().map(|segment| &segment.segment_id);
        let known = BTreeSet::from_iter(readable.chain(coverage.lost_segments.keys()));
        let named = receipts.iter().flat_map(|receipt| receipt.segments.keys());
        let unknown = named.chain(damaged.keys()).filter(|id| !known.contains(id));
        Ok(Self { unusable_keys, unknown_segments: unknown.cloned().collect(), ..coverage })
    }

    fn add_segment(
        &mut self,
        RatedSegment { segment, ratings, records, invalid_keys }: RatedSegment,
    ) {
        let segment_offset = self.segments.len() as u32;
        self.segments.push(segment);
        self.ratings.extend(ratings.into_iter().map(|rating| Rating { segment_offset, ..rating }));
        for covered in records {
            let key_id = covered.key.record.key_id;
            if self.keys.get(&key_id).is_none_or(|other| other.support < covered.support) {
                self.keys.insert(key_id, covered);
            }
        }
        for (key_id, error) in invalid_keys {
            let problem = format!("the cluster state lacks a change, or has lifted it: {error}");
            self.unusable_keys.insert(key_id, problem);
        }
    }

    /// Returns the stored index, with the keys of all readable segments.
    pub fn into_index(self) -> Index {
        let readable =
            self.segments.into_iter().map(|segment| (segment.segment_id, segment.key_ids));
        self.lost_segments.into_iter().chain(readable).collect()
    }

    /// Returns whether nothing shows which keys the archive has lost.
    pub fn lacks_index(&self) -> bool {
        self.index_error.is_some()
    }

    /// Returns each key whose certificate verifies, with its namespace.
    pub fn list_keys(&self) -> impl Iterator<Item = (KeyId, Namespace)> {
        self.ratings.iter().map(|rating| {
            let namespaces = &self.segments[rating.segment_offset as usize].namespaces;
            (*rating.get_key_id(&self.segments), namespaces[rating.namespace_offset as usize])
        })
    }

    /// Returns the keys, selected or not, that have the public key of a selected one, by its hash.
    pub fn group_by_public_key(&self) -> BTreeMap<Seed, Vec<(KeyId, Namespace)>> {
        let hashes =
            self.keys.values().map(|covered| covered.key.record.descriptor.hash_public_key());
        let mut groups: BTreeMap<_, _> = hashes.map(|hash| (hash, Vec::new())).collect();
        for (rating, key) in self.ratings.iter().zip(self.list_keys()) {
            let hashes = &self.segments[rating.segment_offset as usize].public_key_hashes;
            if let Some(group) = groups.get_mut(&hashes[rating.key_offset as usize]) {
                group.push(key);
            }
        }
        groups
    }

    fn find_support(&self, key_id: &KeyId) -> Option<Support> {
        let offset =
            self.ratings.binary_search_by_key(&key_id, |rating| rating.get_key_id(&self.segments));
        offset.ok().map(|offset| self.ratings[offset].support)
    }

    /// Names everything that the archive has lost. It is complete only if there is nothing.
    pub fn list_gaps(&self) -> Vec<String> {
        let keys = self.unusable_keys.iter();
        let keys = keys.map(|(key_id, problem)| format!("archived key_id {key_id}: {problem}"));
        let segments = self.unknown_segments.iter();
        let segments =
            segments.map(|segment_id| format!("unknown keys: {}", describe_loss(segment_id)));
        self.index_error.iter().cloned().chain(segments).chain(keys).collect()
    }

    /// Returns whether the archive has `key_id`, and the receipts leave it 3 custodians.
    pub fn is_archived(&self, key_id: &KeyId) -> bool {
        self.find_support(key_id)
            .is_some_and(|support| usize::from(support.possible_count) >= THRESHOLD)
    }

    /// Returns whether further receipts can make `key_id` verified. Otherwise it needs new dealings.
    pub fn is_verifiable(&self, key_id: &KeyId) -> bool {
        self.find_support(key_id)
            .is_some_and(|support| usize::from(support.possible_count) == HOLDER_COUNT)
    }

    /// P9: returns whether all 5 custodians have confirmed the same 3 dealings of `key_id`.
    pub fn is_verified(&self, key_id: &KeyId) -> bool {
        self.find_support(key_id)
            .is_some_and(|support| usize::from(support.confirmed_count) == HOLDER_COUNT)
    }
}

impl Rating {
    fn get_key_id<'a>(&self, segments: &'a [Segment]) -> &'a KeyId {
        &segments[self.segment_offset as usize].key_ids[self.key_offset as usize]
    }
}

/// A certificate is valid if any of `states` accepts it. The first is the current one.
fn rate_segment(
    segment_id: SegmentId,
    keys: Vec<ArchivedKey>,
    (states, receipts): (&[ClusterState], &[Receipt]),
    filter: Option<RecordFilter>,
) -> RatedSegment {
    let reports =
        Vec::from_iter(receipts.iter().filter_map(|receipt| receipt.segments.get(&segment_id)));
    let is_confirmed =
        CertifiedRecord::confirm_batch(keys.iter().map(|archived| &archived.key), &states[0]);
    let key_ids = keys.iter().map(|archived| archived.key.record.key_id).collect();
    let namespaces = keys.iter().map(|archived| archived.key.record.descriptor.namespace);
    let namespaces = Vec::from_iter(BTreeSet::from_iter(namespaces));
    let hashed_keys = if filter.is_some() { &keys[..] } else { &[] };
    let public_key_hashes = hashed_keys
        .iter()
        .map(|archived| archived.key.record.descriptor.hash_public_key())
        .collect();
    let (mut ratings, mut records, mut invalid_keys) =
        (Vec::with_capacity(keys.len()), vec![], vec![]);
    for (key_offset, ArchivedKey { key, .. }) in (0..).zip(keys) {
        let is_earlier_valid = || states[1..].iter().any(|state| key.verify(state).is_ok());
        if !is_confirmed
            && let Some(error) = key.verify(&states[0]).err().filter(|_| !is_earlier_valid())
        {
            invalid_keys.push((key.record.key_id, error));
            continue;
        }
        let (support, holders) = select_dealings(key.record.key_id, &reports);
        let namespace = key.record.descriptor.namespace;
        let namespace_offset = namespaces.partition_point(|other| *other < namespace) as u32;
        ratings.push(Rating { segment_offset: 0, key_offset, namespace_offset, support });
        if filter.is_some_and(|is_selected| is_selected(&key.record)) {
            let dealings = ArchivedDealings { segment_id: segment_id.clone(), holders };
            records.push(CoveredKey { key, dealings, support });
        }
    }
    RatedSegment {
        segment: Segment { segment_id, key_ids, namespaces, public_key_hashes },
        ratings,
        records,
        invalid_keys,
    }
}

fn describe_loss(segment_id: &SegmentId) -> String {
    format!("segment {segment_id} is missing or damaged")
}

/// `reports` has the findings of each custodian that has checked the key's segment.
fn select_dealings(key_id: KeyId, reports: &[&InvalidDealings]) -> (Support, Quorum) {
    let rate_quorum = |holders: Quorum| {
        let is_rejected = |invalid: &&&InvalidDealings| {
            holders.get_indexes().iter().any(|holder| invalid.contains(&(key_id, *holder)))
        };
        let rejection_count = reports.iter().filter(is_rejected).count();
        let support = Support {
            possible_count: (HOLDER_COUNT - rejection_count) as u8,
            confirmed_count: (reports.len() - rejection_count) as u8,
        };
        (support, holders)
    };
    Quorum::ALL.into_iter().map(rate_quorum).max().expect("there are 10 quorums")
}

#[cfg(test)]
mod tests {
    use keymend_crypto::ShareIndex;

    use super::*;

    /// P9
    #[test]
    fn selects_the_three_dealings_that_the_fewest_custodians_reject() {
        let cases: [(&[&[u8]], _, _); 4] = [
            (&[], (5, 0), [3, 4, 5]),
            (&[&[], &[5], &[], &[3], &[]], (5, 5), [1, 2, 4]),
            (&[&[1], &[2], &[3], &[1], &[2]], (4, 4), [3, 4, 5]),
            (&[&[1, 2, 3, 4, 5], &[4], &[5]], (4, 2), [1, 2, 3]),
        ];
        for (rejected_holders, expected_counts, expected_holders) in cases {
            let to_dealing = |holder: &u8| (KeyId::MIN, ShareIndex::new(*holder).unwrap());
            let reports: Vec<InvalidDealings> = rejected_holders
                .iter()
                .map(|holders| holders.iter().map(to_dealing).collect())
                .collect();
            let (support, holders) = select_dealings(KeyId::MIN, &Vec::from_iter(&reports));
            assert_eq!((support.possible_count, support.confirmed_count), expected_counts);
            assert_eq!(holders.get_indexes().map(ShareIndex::get), expected_holders);
        }
    }
}
