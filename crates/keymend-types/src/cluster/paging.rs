//! The order in which changes travel when they need several pages (T3).

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{ClusterState, SignedChange};
use crate::{ChangeDigest, ParseError};

/// The JSON length of an approval, rounded up.
const APPROVAL_LENGTH: usize = 224;

/// A position among the changes. The operator chain comes first, so that a receiver can verify
/// each page when it arrives. A position stays valid while the state grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeCursor {
    /// The genesis or rotation with this index in the operator chain.
    Chain(u32),
    /// Any other change.
    Records(ChangeDigest),
}

impl ChangeCursor {
    /// The position of the genesis.
    pub const FIRST: Self = Self::Chain(0);
}

impl fmt::Display for ChangeCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Chain(index) => index.fmt(formatter),
            Self::Records(digest) => digest.fmt(formatter),
        }
    }
}

impl FromStr for ChangeCursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        text.parse()
            .map(Self::Records)
            .or_else(|error| text.parse().map(Self::Chain).or(Err(error)))
    }
}

/// Consecutive changes.
#[derive(Clone, Debug, Default)]
pub struct ChangePage {
    /// The changes.
    pub changes: Vec<SignedChange>,
    /// Where the next page starts; `None` after the last change.
    pub next: Option<ChangeCursor>,
}

impl ClusterState {
    /// Returns the position, the digest and the content of each change from `start` on.
    pub fn scan_changes(
        &self,
        start: ChangeCursor,
    ) -> impl Iterator<Item = (ChangeCursor, ChangeDigest, &SignedChange)> {
        let (chain, changes) = (self.get_operator_chain(), self.get_changes());
        let (first_index, first_digest) = match start {
            ChangeCursor::Chain(index) => (index as usize, ChangeDigest([0; 16])),
            ChangeCursor::Records(digest) => (chain.len(), digest),
        };
        let links = (0..).zip(chain).skip(first_index);
        let records = changes.range(first_digest..).filter(|(digest, _)| !chain.contains(digest));
        links.map(|(index, digest)| (ChangeCursor::Chain(index), *digest, &changes[digest])).chain(
            records.map(|(digest, change)| (ChangeCursor::Records(*digest), *digest, change)),
        )
    }

    /// Returns the changes from `start` up to `end` for which `is_missing` holds.
    ///
    /// The page has at most `max_bytes`, unless it consists of one larger change.
    pub fn read_page(
        &self,
        (start, end): (ChangeCursor, Option<ChangeCursor>),
        max_bytes: usize,
        is_missing: impl Fn(&ChangeDigest) -> bool,
    ) -> ChangePage {
        let (mut changes, mut byte_count) = (Vec::new(), 0);
        for (cursor, digest, change) in self.scan_changes(start) {
            if end.is_some_and(|end| cursor >= end) {
                return ChangePage { changes, next: Some(cursor) };
            }
            if is_missing(&digest) {
                byte_count += change.body.len() + change.approvals.len() * APPROVAL_LENGTH;
                if byte_count > max_bytes && !changes.is_empty() {
                    return ChangePage { changes, next: Some(cursor) };
                }
                changes.push(change.clone());
            }
        }
        ChangePage { changes, next: None }
    }
}
