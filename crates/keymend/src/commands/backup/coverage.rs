//! Which keys an archive has, and which of their dealings the custodians' receipts support.

use std::collections::BTreeMap;

use anyhow::Result;
use keymend_crypto::{HOLDER_COUNT, Quorum, ShareIndex, THRESHOLD};
use keymend_types::KeyId;
use keymend_types::cluster::ClusterState;
use keymend_types::key::CertifiedRecord;
use serde::{Deserialize, Serialize};

use super::archive::{Archive, ArchivedKey, SegmentId};
use super::receipt::{InvalidDealings, Receipt};
use crate::output::Output;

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
    pub keys: BTreeMap<KeyId, CoveredKey>,
    pub damaged_segment_count: usize,
}

impl Coverage {
    pub fn read_archive(archive: &Archive, output: Output) -> Result<Self> {
        Self::read_selected_keys(archive, output, |_| true)
    }

    /// P8: warns of the keys whose certificates do not verify in `state`, and leaves them out.
    pub fn read_certified_keys(
        archive: &Archive,
        output: Output,
        state: &ClusterState,
    ) -> Result<Self> {
        Self::read_selected_keys(archive, output, |key| {
            let warn =
                |error: &_| eprintln!("warning: skipped key_id {}: {error}", key.record.key_id);
            key.verify(state).inspect_err(warn).is_ok()
        })
    }

    fn read_selected_keys(
        archive: &Archive,
        output: Output,
        is_selected: impl Fn(&CertifiedRecord) -> bool + Sync,
    ) -> Result<Self> {
        let receipts =
            ShareIndex::ALL.map(|custodian| Receipt::load(archive, custodian).transpose());
        let receipts: Vec<_> = receipts.into_iter().flatten().collect::<Result<_>>()?;
        let rate_segment = |segment_id: SegmentId, keys: Vec<ArchivedKey>| {
            let reports: Vec<_> =
                receipts.iter().filter_map(|receipt| receipt.segments.get(&segment_id)).collect();
            let rate_key = |ArchivedKey { key, .. }: ArchivedKey| {
                let (support, holders) = select_dealings(key.record.key_id, &reports);
                let dealings = ArchivedDealings { segment_id: segment_id.clone(), holders };
                CoveredKey { key, dealings, support }
            };
            // Collecting in place would keep the memory of the dealings.
            let mut rated = Vec::with_capacity(keys.len());
            rated.extend(
                keys.into_iter().filter(|archived| is_selected(&archived.key)).map(rate_key),
            );
            rated
        };
        let segments = archive.map_segments(output, "reading", rate_segment)?;
        let mut keys = BTreeMap::<KeyId, CoveredKey>::new();
        for covered in segments.results.into_iter().flatten() {
            let key_id = covered.key.record.key_id;
            if keys.get(&key_id).is_none_or(|other| other.support < covered.support) {
                keys.insert(key_id, covered);
            }
        }
        Ok(Self { keys, damaged_segment_count: segments.damaged_count })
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
