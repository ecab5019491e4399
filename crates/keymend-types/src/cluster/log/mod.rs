//! The log of committed changes (T11 to T14). `journal/certified-log.md` has the argument.
//!
//! The log orders changes and decides which of them a node admits. It never makes a change valid:
//! only the operators' signatures do, so a client that ignores the log derives the same records.

mod admission;
mod committer;
mod entry;
mod request;
mod rules;
mod voter;
mod voters;

use std::collections::BTreeSet;

pub use admission::Admission;
pub use committer::{CommitError, CommitStep, Committer};
pub use entry::{LogEntry, VotePhase};
pub use request::{CheckedRequest, Lock, VoteRefusal, VoteRequest, VoteResponse};
use rpds::VectorSync;
pub use rules::{Attempt, Ballot, Conflict};
pub use voter::{SuccessorPriority, VoteRecord};
pub use voters::Voters;

use super::shared_map::{MutableMap, SharedMap};
use super::{ClusterState, SignedChange};
use crate::ChangeDigest;

/// The most entries by which a sender describes its log.
pub const MAX_CHECKPOINT_COUNT: usize = 32;

/// The index of a change's entry, and its offset there. Entry 0 orders none of its changes.
pub(super) type LogPosition = (u64, usize);

#[derive(Clone, Debug, Default)]
pub(super) struct Log {
    entries: SharedMap<ChangeDigest, StoredEntry>,
    /// The entries without a child. There are several only after a fork.
    heads: BTreeSet<ChangeDigest>,
    /// Each entry, preceded by the changes that no earlier one lists, in the order of arrival.
    items: VectorSync<ChangeDigest>,
    changes: SharedMap<ChangeDigest, CommittedChange>,
    /// The valid changes that no entry lists.
    pub(super) uncommitted: BTreeSet<ChangeDigest>,
    /// The entries that were the only head when they arrived, oldest first, with their `end_offset`.
    checkpoints: VectorSync<(ChangeDigest, usize)>,
}

#[derive(Clone, Debug)]
struct StoredEntry {
    signed: SignedChange,
    index: u64,
    /// For a checkpoint, the count of the items that are its ancestors, its changes or itself.
    end_offset: Option<usize>,
    /// Whether a receiver needs this certificate although the entry has a child.
    keeps_certificate: bool,
}

#[derive(Clone, Copy, Debug)]
struct CommittedChange {
    position: LogPosition,
    /// In [`Log::items`].
    offset: usize,
}

impl Log {
    pub(super) fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    pub(super) fn get_position(&self, digest: &ChangeDigest) -> Option<LogPosition> {
        self.changes.get(digest).map(|change| change.position)
    }

    pub(super) fn get_offset(&self, digest: &ChangeDigest) -> Option<usize> {
        self.changes.get(digest).map(|change| change.offset)
    }

    /// Returns the items from `first_offset` on, with their offsets.
    pub(super) fn scan_items(
        &self,
        first_offset: usize,
    ) -> impl Iterator<Item = (usize, &ChangeDigest)> {
        (first_offset..self.items.len()).map(|offset| (offset, &self.items[offset]))
    }

    pub(super) fn list_entries(&self) -> impl Iterator<Item = &SignedChange> {
        self.entries.values().map(|entry| &entry.signed)
    }

    /// Returns how many of the items a log has that contains the entries `checkpoints`.
    pub(super) fn count_known_items(&self, checkpoints: &[ChangeDigest]) -> usize {
        let checkpoints = checkpoints.iter().take(MAX_CHECKPOINT_COUNT);
        checkpoints.filter_map(|digest| self.entries.get(digest)?.end_offset).max().unwrap_or(0)
    }

    /// Keeps the certificates that the parents of `entry` still have.
    fn keep_parent_certificates(&mut self, entry: &LogEntry) {
        for parent in &entry.parents {
            if let Some(parent) = self.entries.get_mut(parent) {
                parent.keeps_certificate = true;
            }
        }
    }

    /// Appends an entry whose parents are present.
    fn insert_entry(&mut self, digest: ChangeDigest, entry: &LogEntry, mut stored: StoredEntry) {
        for (offset, change) in entry.changes.iter().enumerate() {
            let position = (entry.index, if entry.index == 0 { 0 } else { offset });
            if let Some(committed) = self.changes.get_mut(change) {
                committed.position = committed.position.min(position);
            } else {
                let offset = self.items.len();
                self.changes.insert_value(*change, CommittedChange { position, offset });
                self.items.push_back_mut(*change);
            }
            self.uncommitted.remove(change);
        }
        self.items.push_back_mut(digest);
        for parent in &entry.parents {
            self.heads.remove(parent);
            if let Some(parent) = self.entries.get_mut(parent)
                && !parent.keeps_certificate
            {
                parent.signed.approvals = Vec::new();
            }
        }
        if self.heads.is_empty() {
            stored.end_offset = Some(self.items.len());
            self.checkpoints.push_back_mut((digest, self.items.len()));
        }
        self.heads.insert(digest);
        self.entries.insert_value(digest, stored);
    }
}

impl ClusterState {
    /// Returns the entries without a child: none before entry 0, and several only after a fork.
    pub fn get_log_heads(&self) -> &BTreeSet<ChangeDigest> {
        &self.log.heads
    }

    /// Returns the index of the next entry.
    pub fn get_next_log_index(&self) -> u64 {
        self.log.heads.iter().map(|head| self.log.entries[head].index + 1).max().unwrap_or(0)
    }

    /// Returns the entry `digest`.
    pub fn get_log_entry(&self, digest: &ChangeDigest) -> Option<&SignedChange> {
        self.log.entries.get(digest).map(|entry| &entry.signed)
    }

    /// Returns whether an entry lists the change `digest`.
    pub fn is_committed(&self, digest: &ChangeDigest) -> bool {
        self.log.changes.contains_key(digest)
    }

    /// Returns the valid changes that no entry lists.
    pub fn list_uncommitted_changes(&self) -> impl Iterator<Item = (ChangeDigest, &SignedChange)> {
        self.log.uncommitted.iter().map(|digest| (*digest, &self.changes[digest]))
    }

    /// Returns entries at doubling distances from the newest. A peer sends only what follows them.
    pub fn list_checkpoints(&self) -> Vec<ChangeDigest> {
        let checkpoints = &self.log.checkpoints;
        let distances = (0..MAX_CHECKPOINT_COUNT - 1).map(|exponent| 1_usize << exponent);
        let offsets = distances.map_while(|distance| checkpoints.len().checked_sub(distance));
        let mut digests: Vec<_> = offsets.chain(checkpoints.first().map(|_| 0)).collect();
        digests.dedup();
        digests.into_iter().map(|offset| checkpoints[offset].0).collect()
    }

    /// Returns the valid change, the committed change or the entry with this `digest`.
    pub fn get_portable_change(&self, digest: &ChangeDigest) -> Option<&SignedChange> {
        let find_omitted = || self.omitted.get(digest).filter(|_| self.is_committed(digest));
        self.changes.get(digest).or_else(find_omitted).or_else(|| self.get_log_entry(digest))
    }

    /// Returns the entries, and the changes that they list and a rotation has omitted.
    pub fn list_log_changes(&self) -> impl Iterator<Item = &SignedChange> {
        let find_omitted =
            |digest| self.omitted.get(digest).filter(|_| !self.changes.contains_key(digest));
        let digests = self.log.items.iter();
        digests
            .filter_map(move |digest| self.get_log_entry(digest).or_else(|| find_omitted(digest)))
    }

    /// Returns the valid changes and the log. Merging them elsewhere gives the same digest.
    pub fn list_portable_changes(&self) -> Vec<SignedChange> {
        self.changes.values().chain(self.list_log_changes()).cloned().collect()
    }
}
