//! T12: the changes that a node takes from certified entries without those entries.
//!
//! After a restore, an entry that would erase a key or fence a node is withheld, and so are its
//! descendants. Their certificates still show who the operators are, and what they have forbidden.
//! `journal/lost-changes.md` has the argument.

use super::Admission;
use crate::ChangeDigest;
use crate::cluster::{Change, ClusterState, KeyStatus, Record, SignedChange};

/// The kinds of changes that an excerpt can have, in the order of their application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExcerptKind {
    /// A rotation.
    Rotation,
    /// It only revokes, disables, freezes, schedules destructions or adds policies.
    Prohibition,
    /// It also enables keys or replaces policies, so it needs every prohibition.
    Permission,
}

impl Change {
    /// Returns the kind of this change, if an excerpt can have it.
    pub fn find_excerpt_kind(&self) -> Option<ExcerptKind> {
        let find_kind = |record: &Record| match record {
            Record::KeyStatus(key) => match key.status {
                KeyStatus::Enabled => Some(ExcerptKind::Permission),
                KeyStatus::Destroyed => None,
                _ => Some(ExcerptKind::Prohibition),
            },
            Record::Policy(policy) if !policy.replaces.is_empty() => Some(ExcerptKind::Permission),
            Record::Policy(_) | Record::OverrideLock(_) => Some(ExcerptKind::Prohibition),
            record => record.is_restriction().then_some(ExcerptKind::Prohibition),
        };
        match self {
            Self::Genesis { .. } => None,
            Self::Rotation { .. } => Some(ExcerptKind::Rotation),
            Self::Records { records, .. } => {
                records.iter().map(find_kind).collect::<Option<Vec<_>>>()?.into_iter().max()
            }
        }
    }

    /// Returns whether any record can stop a key or a client from signing.
    fn has_prohibition(&self) -> bool {
        self.get_records().iter().any(|record| match record {
            Record::KeyStatus(key) => {
                !matches!(key.status, KeyStatus::Enabled | KeyStatus::Destroyed)
            }
            Record::Policy(_) | Record::CarriedRestriction(_) => true,
            record => record.is_restriction(),
        })
    }
}

impl ClusterState {
    /// Returns those of the changes `digests` that this state lacks, and may take because the entries
    /// among `history` certify them. It takes none of those entries.
    pub fn select_excerpt(
        &self,
        history: &[SignedChange],
        digests: &[ChangeDigest],
    ) -> Vec<SignedChange> {
        let mut certified = self.clone();
        let accepted = certified.merge_history(history, Admission::Pending).accepted;
        let (mut excerpt, mut permissions, mut lacks_prohibition) = (Vec::new(), Vec::new(), false);
        let digests = std::collections::BTreeSet::from_iter(digests);
        // The merge has accepted only pending changes without an entry.
        for signed in accepted {
            let Ok(change) = signed.parse_body() else { continue };
            let is_selected = digests.contains(&signed.compute_digest());
            match change.find_excerpt_kind().filter(|_| is_selected) {
                Some(ExcerptKind::Permission) => permissions.push((signed, change)),
                Some(_) => excerpt.push(signed),
                None => lacks_prohibition |= change.has_prohibition(),
            }
        }
        let mut restricted = self.clone();
        restricted.merge_changes(&excerpt);
        let is_cancellation = |record: &Record| matches!(record, Record::KeyStatus(key) if restricted.get_key_status(&key.key_id) > KeyStatus::Disabled);
        // T13: only the order of the log lets an outdated disabling outrank an enabling.
        let is_undone = |record: &Record| matches!(record, Record::KeyStatus(key) if key.status == KeyStatus::Enabled && certified.get_key_status(&key.key_id) == KeyStatus::Disabled);
        let is_policy = |record: &Record| matches!(record, Record::Policy(_));
        permissions.retain(|(_, change)| {
            let records = change.get_records();
            let is_taken = records.iter().all(is_policy)
                || (records.iter().any(is_cancellation) && !records.iter().any(is_undone));
            lacks_prohibition |= !is_taken && change.has_prohibition();
            is_taken
        });
        if !lacks_prohibition {
            excerpt.extend(permissions.into_iter().map(|(signed, _)| signed));
        }
        excerpt
    }
}
