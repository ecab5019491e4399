//! Whether a recipient may prepare a version of an existing key, given what it already holds.

use crate::key::{HeldVersion, KeyEntry, Stage, VersionId};
use crate::{Limits, RecordDigest};

/// The unsettled versions that a layout may have, however many the older layouts have used.
const MIN_LAYOUT_ALLOWANCE: usize = 4;

/// The certified versions that the plan of a resharing names.
#[derive(Clone, Copy)]
pub(super) struct Lineage {
    /// The version whose shares were dealt.
    pub(super) parent: VersionId,
    /// The version that justifies the new number.
    pub(super) highest: VersionId,
}

impl Lineage {
    /// V7: returns whether the resharing cannot have begun before `version` was dealt.
    pub(super) fn is_after(&self, version: VersionId) -> bool {
        self.parent >= version || self.highest == version
    }
}

/// A verified version that a resharing has produced.
pub(super) struct Candidate {
    pub(super) id: VersionId,
    pub(super) lineage: Lineage,
    /// Whether a recipient coordinates it to supersede a version or to move the key.
    pub(super) can_use_reserve: bool,
}

/// Why a recipient does not prepare a [`Candidate`].
#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error("version {0}, which is above the dealt one, has settled")]
    Obsolete(u64),
    #[error("the dealing can have begun before version {0} was committed")]
    Stale(u64),
    #[error("{0} versions have not settled")]
    LimitReached(usize),
}

impl Candidate {
    /// Returns how many prepared versions `entry` may have, this one included.
    ///
    /// `known_refreshes` are those that its plan names. This node would confirm no version for which
    /// `needs_replacement` holds.
    pub(super) fn check_admission(
        &self,
        entry: &KeyEntry,
        known_refreshes: &[RecordDigest],
        needs_replacement: impl Fn(VersionId) -> bool,
        limits: &Limits,
    ) -> Result<usize, Refusal> {
        let floor = entry.get_floor();
        if let Some(floor) = floor.filter(|floor| self.id <= *floor) {
            return Err(Refusal::Obsolete(floor.number));
        }
        // V7: its client may have seen a committed refresh confirmed, however long ago that was.
        let refresh = entry.get_committed().find(|held| held.record.is_refresh());
        // The dealing ID covers the plan, so a digest in it proves that the dealers dealt later.
        let is_unnamed = |id: &VersionId| !known_refreshes.contains(&id.digest);
        let pending_refresh = refresh.map(|held| held.id).filter(is_unnamed);
        if let Some(baseline) = floor.filter(is_unnamed).max(pending_refresh)
            && !self.lineage.is_after(baseline)
        {
            return Err(Refusal::Stale(baseline.number));
        }
        let unsettled = entry.versions.iter().filter(|held| held.get_stage() != Stage::Settled);
        let (in_layout, elsewhere): (Vec<&HeldVersion>, Vec<_>) =
            unsettled.partition(|held| held.id.layout == self.id.layout);
        // V7: a layout gets half of what the others have left, so a drain always has room. Only its
        // holders get the second half of that; each of them can block the key by its vote anyway.
        let remainder = limits.committed_versions_per_key.saturating_sub(elsewhere.len());
        let allowance = (remainder / 2).max(MIN_LAYOUT_ALLOWANCE);
        let allowance = if self.can_use_reserve { allowance } else { allowance / 2 };
        let committed = in_layout.iter().filter(|held| held.certificate.is_some());
        let committed_count = committed.clone().count();
        // V7: repairs pass no admission, and must not take the room of the dealing that they require.
        // Another holder's repair shows only as an unsettled parent, which has 3 shares and is superseded.
        // That counts in one layout only, so the layouts together stay within the length of a view.
        let is_superseded = |id: VersionId| id <= self.lineage.parent && elsewhere.is_empty();
        let replaced = committed.filter(|held| {
            self.can_use_reserve && (needs_replacement(held.id) || is_superseded(held.id))
        });
        let allowance = allowance + replaced.count().min(MIN_LAYOUT_ALLOWANCE);
        // A prepared version needs no further admission to become committed, so it counts too.
        match allowance.saturating_sub(committed_count) {
            0 => Err(Refusal::LimitReached(committed_count)),
            free_count => Ok(free_count.min(limits.prepared_versions_per_key)),
        }
    }
}
