//! The order in which changes travel when they need several pages (T3).

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{ClusterState, SignedChange};
use crate::{ChangeDigest, ParseError};

/// The JSON length of an approval, rounded up.
const APPROVAL_LENGTH: usize = 224;
const LOG_CURSOR_PREFIX: &str = "log-";

/// A position among the changes. The operator chain comes first, so that a receiver can verify
/// each page when it arrives. A position stays valid while the state grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeCursor {
    /// The genesis or rotation with this index in the operator chain.
    Chain(u32),
    /// Any other change. With the log, only an uncommitted one.
    Records(ChangeDigest),
    /// The entry or committed change with this offset in the sender's log. These come last, so a
    /// change that is committed during a transfer is not skipped.
    Log(u32),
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
            Self::Log(offset) => write!(formatter, "{LOG_CURSOR_PREFIX}{offset}"),
        }
    }
}

impl FromStr for ChangeCursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        if let Some(Ok(offset)) = text.strip_prefix(LOG_CURSOR_PREFIX).map(str::parse) {
            return Ok(Self::Log(offset));
        }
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

type Item<'a> = (ChangeCursor, ChangeDigest, &'a SignedChange);

impl ClusterState {
    /// Returns the valid changes from `start` up to `end` for which `is_missing` holds, without the log.
    ///
    /// The page has at most `max_bytes`, unless it consists of one larger change.
    pub fn read_page(
        &self,
        (start, end): (ChangeCursor, Option<ChangeCursor>),
        max_bytes: usize,
        is_missing: impl Fn(&ChangeDigest) -> bool,
    ) -> ChangePage {
        let items =
            self.scan_changes(start, |first| self.changes.range(first..).map(|pair| pair.0));
        collect_page(items, end, max_bytes, is_missing)
    }

    /// Like [`Self::read_page`], but with the log, and without what precedes any of `checkpoints`.
    pub fn read_log_page(
        &self,
        checkpoints: &[ChangeDigest],
        (start, end): (ChangeCursor, Option<ChangeCursor>),
        max_bytes: usize,
        is_missing: impl Fn(&ChangeDigest) -> bool,
    ) -> ChangePage {
        let known_count = self.log.count_known_items(checkpoints);
        let changes = self.scan_uncommitted_changes(start).filter(|(_, digest, _)| {
            self.log.get_offset(digest).is_none_or(|offset| offset >= known_count)
        });
        let first_offset = match start {
            ChangeCursor::Log(offset) => known_count.max(offset as usize),
            _ => known_count,
        };
        let log = self.log.scan_items(first_offset);
        let log = log.filter(|(_, digest)| !self.get_operator_chain().contains(digest));
        let log = log.filter_map(|(offset, digest)| {
            Some((ChangeCursor::Log(offset as u32), *digest, self.get_portable_change(digest)?))
        });
        collect_page(changes.chain(log), end, max_bytes, is_missing)
    }

    /// Returns the position, the digest and the content of the operator chain and of each
    /// uncommitted change, from `start` on.
    pub fn scan_uncommitted_changes(&self, start: ChangeCursor) -> impl Iterator<Item = Item<'_>> {
        self.scan_changes(start, |first| self.log.uncommitted.range(first..))
    }

    fn scan_changes<'a, D: Iterator<Item = &'a ChangeDigest>>(
        &'a self,
        start: ChangeCursor,
        list_digests: impl FnOnce(ChangeDigest) -> D,
    ) -> impl Iterator<Item = Item<'a>> {
        let (chain, changes) = (self.get_operator_chain(), self.get_changes());
        let (first_index, first_digest) = match start {
            ChangeCursor::Chain(index) => (index as usize, Some(ChangeDigest([0; 16]))),
            ChangeCursor::Records(digest) => (chain.len(), Some(digest)),
            ChangeCursor::Log(_) => (chain.len(), None),
        };
        let links = (0..).zip(chain).skip(first_index);
        let records = first_digest.map(list_digests).into_iter().flatten();
        let records = records.filter(|digest| !chain.contains(digest));
        (links.map(|(index, digest)| (ChangeCursor::Chain(index), digest)))
            .chain(records.map(|digest| (ChangeCursor::Records(*digest), digest)))
            .map(|(cursor, digest)| (cursor, *digest, &changes[digest]))
    }
}

fn collect_page<'a>(
    items: impl Iterator<Item = Item<'a>>,
    end: Option<ChangeCursor>,
    max_bytes: usize,
    is_missing: impl Fn(&ChangeDigest) -> bool,
) -> ChangePage {
    let (mut changes, mut byte_count) = (Vec::new(), 0);
    for (cursor, digest, change) in items {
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
