//! K3: what the other subsystems may conclude from the lack of a row.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::Row;
use crate::cluster::{Holders, Placement, has_quorum};
use crate::deal::get_key_range;
use crate::{Context, Instant, KeyId, Seed};

/// R8: a round delays the report of a complete recovery by at most this long.
const MAX_RECOVERY_DELAY: Duration = Duration::from_secs(3);

/// The result of this process's round.
#[derive(Default)]
pub(crate) struct CatalogRound {
    /// Whether each row of this node's keys is undetermined, or has its share or a task.
    pub(super) is_finished: bool,
    /// This node's keys whose row some nodes report, and no majority lacks.
    pub(super) undetermined: BTreeSet<KeyId>,
    /// When the unfinished round began, or began to wait for a rebuild.
    pub(super) awaited_since: Option<Instant>,
}

impl Context {
    /// Returns whether this node has compared its catalog with a majority of each of its cells, and
    /// has no sign that those cells are outdated.
    pub(crate) fn has_checked_catalog(&self) -> bool {
        self.catalog.is_finished && !self.may_have_outdated_state()
    }

    /// Returns whether the catalog can have a row with `seed` for which this node has no task.
    pub(crate) fn may_have_undiscovered_row(&self, seed: Seed) -> bool {
        self.list_unchecked_holders(seed).next().is_some() || self.has_undetermined_row(seed)
    }

    /// Like [`Self::may_have_undiscovered_row`], for any seed.
    pub(crate) fn may_have_undiscovered_rows(&self) -> bool {
        !self.has_checked_catalog() || self.has_undetermined_rows()
    }

    /// Returns whether some nodes report a row of this node's keys that no majority lacks.
    ///
    /// T7: no holder shows the settle certificate of an erased key. Its row counts again after a cancellation.
    pub(crate) fn has_undetermined_rows(&self) -> bool {
        self.catalog.undetermined.iter().any(|key_id| !self.is_key_destroyed(key_id))
    }

    /// L2: returns whether a creation with `seed` is refused by some honest holder if it has a row.
    pub(crate) fn can_vouch_for_seed(&self, seed: Seed) -> bool {
        let has_checked = |holder: &_| {
            self.find_condition(*holder).is_some_and(|condition| condition.has_checked_catalog)
        };
        !self.has_undetermined_row(seed)
            && self.list_unchecked_holders(seed).all(|holders| has_quorum(&holders, has_checked))
    }

    /// R8: returns whether the recovery should wait for the round, which can show an outdated store.
    pub(crate) fn is_awaiting_catalog(&self) -> bool {
        self.catalog.awaited_since.is_some_and(|time| self.get_now() - time < MAX_RECOVERY_DELAY)
    }

    /// Returns whether this node should have a share of the version of `row`, or of a higher one.
    ///
    /// After the retirement of its layout, that applies to the holders to which the retirement has
    /// shown all keys to have moved. Those in a later layout only receive the key with its next move.
    pub(crate) fn is_responsible_for_row(&self, row: &Row) -> bool {
        let (layout_id, seed) = (row.rank.0, row.key_id.get_seed());
        match self.cluster.get_active_layouts().find(|layout| layout.get_id() == layout_id) {
            Some(layout) => layout.is_holder(seed, self.id),
            // T6: nobody holds the versions of an omitted layout for certain.
            None => {
                self.cluster.get_layout(layout_id).is_some()
                    && self.list_oldest_layouts().any(|layout| layout.is_holder(seed, self.id))
            }
        }
    }

    /// Returns the active layouts up to the target of the latest retirement. That is one layout,
    /// unless two share a number or one has arrived after the retirement.
    fn list_oldest_layouts(&self) -> impl Iterator<Item = &Arc<Placement>> {
        let retired_id = self.cluster.get_retired_layouts().next().map(|layout| layout.get_id());
        let active_ids = self.cluster.get_active_layouts().map(|layout| layout.get_id());
        // The retirements of an earlier release name no target.
        let next_id = active_ids.filter(|id| Some(*id) > retired_id).min();
        let target_ids = self.cluster.get_retirement_targets().iter().map(|named| named.target);
        let max_number = target_ids.chain(next_id).map(|id| id.number).max();
        let layouts = self.cluster.get_active_layouts();
        layouts.filter(move |layout| Some(layout.get_id().number) <= max_number)
    }

    /// Returns the holders of `seed` in each layout that has this node among them, until its round ends.
    fn list_unchecked_holders(&self, seed: Seed) -> impl Iterator<Item = Holders> {
        (self.cluster.get_active_layouts())
            .filter(|_| !self.has_checked_catalog())
            .map(move |layout| layout.select_holders(seed))
            .filter(|holders| holders.contains(&self.id))
    }

    fn has_undetermined_row(&self, seed: Seed) -> bool {
        self.catalog.undetermined.range(get_key_range(seed)).next().is_some()
    }
}
