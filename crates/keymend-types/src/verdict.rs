//! S7: the one rule that turns the holders' answers into a verdict about a key.
//!
//! Reads, listings, repeated creations, restores and guards differ only in the evidence that they
//! collect. Each conclusion needs 3 holders, so that one of them is correct.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::THRESHOLD;

use crate::NodeId;
use crate::cluster::{Holders, has_quorum};
use crate::key::VersionId;

/// What a caller has learned about one key.
#[derive(Clone, Debug, Default)]
pub struct KeyEvidence {
    /// The holder sets that can have the key. It is lost if one has lost it, and absent if all deny it.
    pub placements: Vec<Holders>,
    /// A settled version. Shares of lower versions do not count.
    pub min_version: Option<VersionId>,
    /// The holders that have answered, or that never will.
    pub holders: BTreeMap<NodeId, HolderEvidence>,
}

/// What one holder has of a key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HolderEvidence {
    /// The versions of which it has a committed share. The caller has checked that it is their holder.
    pub versions: Vec<VersionId>,
    /// The highest version whose settle certificate it has stored.
    pub floor: Option<VersionId>,
    /// `None` if the holder has a share that counts, or can still obtain one.
    pub denial: Option<Denial>,
}

/// Why a holder adds no share to a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// The key has existed, and the holder's share is lost or useless.
    Lost,
    /// The holder knows that it has never had the key.
    Absent,
}

/// The result of [`decide_verdict`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The key can sign.
    Present {
        /// The lowest version that has 3 shares.
        version: VersionId,
        /// V2: whether 3 holders have a settle certificate, so that a client may be shown the key.
        is_confirmed: bool,
    },
    /// Fewer than 3 shares remain.
    Lost,
    /// The key does not exist.
    Absent,
    /// None of these is certain. These holders have not answered.
    Undetermined(BTreeSet<NodeId>),
}

impl From<Denial> for HolderEvidence {
    fn from(denial: Denial) -> Self {
        Self { denial: Some(denial), ..Self::default() }
    }
}

impl KeyEvidence {
    /// Returns evidence without any answer.
    pub fn new(placements: impl IntoIterator<Item = Holders>) -> Self {
        Self { placements: placements.into_iter().collect(), ..Self::default() }
    }

    /// Returns the holders that have answered with `denial`.
    pub fn list_deniers(&self, denial: Denial) -> BTreeSet<NodeId> {
        let deniers = self.holders.iter().filter(|(_, holder)| holder.denial == Some(denial));
        deniers.map(|(node_id, _)| *node_id).collect()
    }

    /// Returns whether 3 holders have the settle certificate of a version above `version`.
    pub fn is_superseded(&self, version: VersionId) -> bool {
        self.has_three_holders(|holder| holder.floor > Some(version))
    }

    fn has_three_holders(&self, is_counted: impl Fn(&HolderEvidence) -> bool) -> bool {
        self.holders.values().filter(|holder| is_counted(holder)).count() >= THRESHOLD
    }

    fn has_denied(&self, holders: &Holders, denial: Denial) -> bool {
        has_quorum(holders, |node_id| {
            self.holders.get(node_id).is_some_and(|holder| holder.denial == Some(denial))
        })
    }
}

/// Returns what `evidence` proves. Shares outrank denials, which can come from another layout.
pub fn decide_verdict(evidence: &KeyEvidence) -> Verdict {
    let KeyEvidence { placements, min_version, holders } = evidence;
    let versions = holders.values().flat_map(|holder| &holder.versions).copied();
    let has_three_shares = |version: &VersionId| {
        Some(*version) >= *min_version
            && evidence.has_three_holders(|holder| holder.versions.contains(version))
    };
    if let Some(version) = versions.filter(has_three_shares).min() {
        let is_confirmed = evidence.has_three_holders(|holder| holder.floor.is_some());
        Verdict::Present { version, is_confirmed }
    } else if placements.iter().any(|holders| evidence.has_denied(holders, Denial::Lost)) {
        Verdict::Lost
    } else if !placements.is_empty()
        && placements.iter().all(|holders| evidence.has_denied(holders, Denial::Absent))
    {
        Verdict::Absent
    } else {
        let node_ids = placements.iter().flatten().copied();
        Verdict::Undetermined(node_ids.filter(|node_id| !holders.contains_key(node_id)).collect())
    }
}

#[cfg(test)]
mod tests;
