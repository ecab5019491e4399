//! V7: after a restore of all holders, a refresh can rank below a settled version in later backups.
//! If those return, the holders that still have the refresh keep it, and have that version dealt again.

use keymend_crypto::THRESHOLD;

use super::task::Task;
use super::view::View;
use crate::key::{HeldVersion, KeyEntry, Stage, VersionId};
use crate::{Context, NodeId};

impl Context {
    /// T4: returns whether this node deals from its settled version at another holder's word. Only
    /// a resharing that was stored before the start can come from a backup.
    pub(crate) fn can_replace_settled(&self, entry: &KeyEntry) -> bool {
        entry.has_versions_below_floor()
            || (entry.get_settled().is_some_and(|held| held.id.number > 1)
                && entry.settled_at_ms < super::compute_start_time_ms(self))
    }
}

/// Returns whether a holder's settled version may predate a resharing with `resharing_time_ms`.
fn may_predate(can_replace_settled: bool, settled_at_ms: u64, resharing_time_ms: u64) -> bool {
    can_replace_settled && !(1..=settled_at_ms).contains(&resharing_time_ms)
}

impl Task {
    /// Counts this round's answers by which `version` may predate a resharing with `resharing_time_ms`.
    fn count_earlier_views(&self, version: VersionId, resharing_time_ms: u64) -> usize {
        let is_earlier = |(_, view): &(_, &View)| {
            may_predate(view.can_replace_settled, view.settled_at_ms, resharing_time_ms)
        };
        self.list_settled_views(version).filter(is_earlier).count()
    }

    /// Returns whether a former holder keeps the resharing in `entry` until `successor` is replaced.
    pub(super) fn objects_to_successor(&self, entry: &KeyEntry, successor: VersionId) -> bool {
        entry.get_settled().is_some_and(|held| held.id.number > 1)
            && self.count_earlier_views(successor, entry.settled_at_ms) >= THRESHOLD
    }

    /// Returns whether a former holder objects to the settled version of `entry`, also by this
    /// node's answer.
    pub(super) fn has_objection(&self, context: &Context, entry: &KeyEntry) -> bool {
        let Some(held) = entry.get_settled() else { return false };
        let can_replace_settled = context.can_replace_settled(entry);
        let resharings = self.records.keys().filter(|id| id.number > 1 && **id < held.id);
        resharings.flat_map(|id| self.list_settled_views(*id)).any(|(holder, view)| {
            !held.record.holders.contains(holder)
                && may_predate(can_replace_settled, entry.settled_at_ms, view.settled_at_ms)
                && self.count_earlier_views(held.id, view.settled_at_ms) + 1 >= THRESHOLD
        })
    }

    /// Returns this round's answers whose settled version is `version`.
    fn list_settled_views(&self, version: VersionId) -> impl Iterator<Item = (&NodeId, &View)> {
        self.views.iter().filter(move |(_, view)| {
            view.is_fresh && view.successor.is_none() && view.get_floor() == Some(version)
        })
    }

    /// Returns the holders that would not deal a replacement of the settled `version`.
    pub(super) fn list_refusing_dealers(&self, version: VersionId) -> impl Iterator<Item = NodeId> {
        let views = self.list_settled_views(version);
        views.filter(|(_, view)| !view.can_replace_settled).map(|(holder, _)| *holder)
    }

    /// Returns whether 3 holders, and so a correct one, have shown that `version` settled after the
    /// settled version of `entry`. An unknown time shows nothing.
    fn is_proved_later(&self, entry: &KeyEntry, version: VersionId) -> bool {
        let is_later = |view: &&View| {
            view.successor.is_none()
                && view.get_floor() == Some(version)
                && !may_predate(view.can_replace_settled, view.settled_at_ms, entry.settled_at_ms)
        };
        self.views.values().filter(is_later).count() >= THRESHOLD
    }

    /// Returns whether `update` is settled, may predate a resharing that it would erase from `entry`,
    /// and can be replaced.
    pub(super) fn is_rollback(&self, entry: &KeyEntry, update: &HeldVersion) -> bool {
        update.get_stage() == Stage::Settled
            && Some(update.id) >= entry.get_floor()
            && entry.has_resharing_below(update.id)
            && (entry.has_repaired_rival
                || (entry.find_version(&update.id.digest).is_none()
                    && entry.get_settled().is_some_and(|held| held.id.number > 1)
                    && !self.is_proved_later(entry, update.id)))
            && self.list_refusing_dealers(update.id).count() < THRESHOLD
    }
}
