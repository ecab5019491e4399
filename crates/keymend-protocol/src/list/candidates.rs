//! The keys that nodes have reported for one page, and which of them are genuine (P8).

use std::collections::BTreeMap;

use keymend_crypto::THRESHOLD;

use super::Frontier;
use crate::cluster::ClusterState;
use crate::key::{CertifiedRecord, KeyDetails, Stage};
use crate::{KeyId, NodeId};

/// The distinct reports of each key. Holders can differ in their version or their certificate.
#[derive(Default)]
pub(super) struct Candidates(BTreeMap<KeyId, Vec<Candidate>>);

#[derive(Clone)]
pub(super) struct Candidate {
    pub(super) key: CertifiedRecord,
    /// The first node that reported `key`.
    pub(super) sender: NodeId,
    /// How many holders of `key` reported it.
    holder_count: usize,
    /// How many of them have stored it, with their shares.
    share_count: usize,
    is_verified: bool,
}

impl Candidate {
    /// V2, S7: returns whether the scans have shown all that a poll would.
    pub(super) fn is_confirmed(&self) -> bool {
        self.share_count >= THRESHOLD
    }

    /// One of 3 holders is correct, and has verified the certificate before storing it.
    fn is_genuine(&self) -> bool {
        self.is_verified || self.holder_count >= THRESHOLD
    }
}

impl Candidates {
    /// Returns whether `key` passes every check but that of its signatures.
    pub(super) fn is_plausible(&self, cluster: &ClusterState, key: &CertifiedRecord) -> bool {
        let mut known = self.0.get(&key.record.key_id).into_iter().flatten();
        key.certificate.get_stage() == Stage::Settled
            && (known.any(|known| known.key.record == key.record)
                || key.record.validate(cluster).is_ok())
    }

    /// Adds the only report of `sender` about a key.
    pub(super) fn insert_report(&mut self, sender: NodeId, key: KeyDetails) {
        let holder_count = usize::from(key.record.holders.contains(&sender));
        let share_count = if key.is_unrecoverable() { 0 } else { holder_count };
        let key = key.certified;
        let candidates = self.0.entry(key.record.key_id).or_default();
        match candidates.iter_mut().find(|candidate| candidate.key == key) {
            Some(candidate) => {
                candidate.holder_count += holder_count;
                candidate.share_count += share_count;
            }
            None => candidates.push(Candidate {
                key,
                sender,
                holder_count,
                share_count,
                is_verified: false,
            }),
        }
    }

    /// Returns the reports that need a signature check for a page of `limit` keys up to `frontier`.
    pub(super) fn list_unverified(&self, frontier: Frontier, limit: usize) -> Vec<Candidate> {
        let (mut unverified, mut genuine_count) = (Vec::new(), 0);
        for (key_id, candidates) in &self.0 {
            // One key past `limit` shows whether the page reaches `frontier`.
            if Frontier::Key(*key_id) > frontier || genuine_count > limit {
                break;
            }
            if candidates.iter().any(Candidate::is_genuine) {
                genuine_count += 1;
            } else {
                unverified.extend_from_slice(candidates);
            }
        }
        unverified
    }

    pub(super) fn contains_genuine(&self, key_id: &KeyId) -> bool {
        self.0.get(key_id).is_some_and(|candidates| candidates.iter().any(Candidate::is_genuine))
    }

    /// Records that the signatures of `key` are valid.
    pub(super) fn mark_verified(&mut self, key: &CertifiedRecord) {
        for candidate in self.0.get_mut(&key.record.key_id).into_iter().flatten() {
            candidate.is_verified |= candidate.key == *key;
        }
    }

    /// Returns one genuine report of each key, in the order of the key IDs: a confirmed one, or else
    /// that of the highest version.
    pub(super) fn into_genuine(self) -> impl Iterator<Item = Candidate> {
        self.0.into_values().filter_map(|candidates| {
            candidates.into_iter().filter(Candidate::is_genuine).max_by_key(|candidate| {
                (candidate.is_confirmed(), candidate.key.record.layout, candidate.key.record.number)
            })
        })
    }
}
