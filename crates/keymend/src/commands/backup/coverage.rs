//! Which keys an archive has, and which it should have, and which of their dealings the custodians'
//! receipts support. Every command judges an archive by this one reader.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use keymend_crypto::{HOLDER_COUNT, Quorum, THRESHOLD};
use keymend_types::KeyId;
use keymend_types::cluster::{ClusterState, KeyStatus};
use keymend_types::key::CertifiedRecord;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::archive::{Archive, ArchivedKey, Index, SegmentId};
use super::node_state::list_signing_states;
use super::receipt::{InvalidDealings, Receipt};
use crate::output::{Output, print_diagnostic};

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
    possible_count: usize,
    /// The custodians that have found all of them valid.
    confirmed_count: usize,
}

pub struct CoveredKey {
    pub key: CertifiedRecord,
    pub dealings: ArchivedDealings,
    support: Support,
}

pub struct Coverage {
    /// P8: the keys whose certificates verify.
    pub keys: BTreeMap<KeyId, CoveredKey>,
    /// Why each other key that was exported and is not destroyed cannot be restored.
    pub unusable_keys: BTreeMap<KeyId, String>,
    /// The damaged or missing segments whose keys the index does not name.
    pub unknown_segments: BTreeSet<SegmentId>,
    pub damaged_segment_count: usize,
    /// The stored index, and the keys of all readable segments.
    pub index: Index,
    index_error: Option<String>,
}

impl Coverage {
    /// `state` is that of the archive's cluster.
    pub fn read_archive(archive: &Archive, state: &ClusterState, output: Output) -> Result<Self> {
        let receipts = Receipt::load_all(archive).collect::<Result<Vec<_>>>()?;
        Self::read_with_receipts(archive, state, &receipts, output)
    }

    pub fn read_with_receipts(
        archive: &Archive,
        state: &ClusterState,
        receipts: &[Receipt],
        output: Output,
    ) -> Result<Self> {
        // An export writes a segment before it names it.
        let (mut index, index_error) = match archive.load_index() {
            Ok(index) => (index, None),
            Err(error) => (Index::new(), Some(format!("{error:#}"))),
        };
        let states = list_signing_states(state);
        let rate_segment = |segment_id: SegmentId, keys: Vec<ArchivedKey>| {
            let reports: Vec<_> =
                receipts.iter().filter_map(|receipt| receipt.segments.get(&segment_id)).collect();
            let rate_key = |ArchivedKey { key, .. }: &ArchivedKey| {
                let (support, holders) = select_dealings(key.record.key_id, &reports);
                let dealings = ArchivedDealings { segment_id: segment_id.clone(), holders };
                let is_earlier_valid = || states[1..].iter().any(|state| key.verify(state).is_ok());
                let error = key.verify(state).err().filter(|_| !is_earlier_valid());
                (CoveredKey { key: key.clone(), dealings, support }, error)
            };
            (segment_id.clone(), keys.par_iter().map(rate_key).collect::<Vec<_>>())
        };
        let segments = archive.map_segments(output, "reading", rate_segment)?;
        for (segment_id, error) in &segments.damaged {
            print_diagnostic(format_args!(
                "warning: {:?} is damaged: {error:#}",
                archive.get_segment_path(segment_id)
            ));
        }
        let (mut keys, mut unusable_keys) = (BTreeMap::<_, CoveredKey>::new(), BTreeMap::new());
        for (segment_id, rated) in segments.results {
            index.insert(
                segment_id,
                rated.iter().map(|(rated, _)| rated.key.record.key_id).collect(),
            );
            for (covered, error) in rated {
                let key_id = covered.key.record.key_id;
                if let Some(error) = error {
                    let problem =
                        format!("the cluster state lacks a change, or has lifted it: {error}");
                    unusable_keys.insert(key_id, problem);
                } else if keys.get(&key_id).is_none_or(|other| other.support < covered.support) {
                    keys.insert(key_id, covered);
                }
            }
        }
        for (segment_id, key_ids) in &index {
            for key_id in key_ids.iter().filter(|key_id| !keys.contains_key(key_id)) {
                unusable_keys.entry(*key_id).or_insert_with(|| describe_loss(segment_id));
            }
        }
        unusable_keys.retain(|key_id, _| {
            !keys.contains_key(key_id) && state.get_key_status(key_id) != KeyStatus::Destroyed
        });
        let named = receipts.iter().flat_map(|receipt| receipt.segments.keys());
        let unknown = named.chain(segments.damaged.keys()).filter(|id| !index.contains_key(*id));
        Ok(Self {
            keys,
            unusable_keys,
            unknown_segments: unknown.cloned().collect(),
            damaged_segment_count: segments.damaged.len(),
            index,
            index_error,
        })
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
        self.keys.get(key_id).is_some_and(|key| key.support.possible_count >= THRESHOLD)
    }

    /// Returns whether further receipts can make `key_id` verified. Otherwise it needs new dealings.
    pub fn is_verifiable(&self, key_id: &KeyId) -> bool {
        self.keys.get(key_id).is_some_and(|key| key.support.possible_count == HOLDER_COUNT)
    }

    /// P9: returns whether all 5 custodians have confirmed the same 3 dealings of `key_id`.
    pub fn is_verified(&self, key_id: &KeyId) -> bool {
        self.keys.get(key_id).is_some_and(|key| key.support.confirmed_count == HOLDER_COUNT)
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
            possible_count: HOLDER_COUNT - rejection_count,
            confirmed_count: reports.len() - rejection_count,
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
