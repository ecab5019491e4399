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

/// Returns whether a version with `settled_at_ms` counts as older than a resharing with
/// `resharing_time_ms`. P5: if the latter is unknown, an ordinary restore is far more likely.
fn may_predate(settled_at_ms: Option<u64>, resharing_time_ms: u64) -> bool {
    settled_at_ms.unwrap_or(0) < resharing_time_ms
}

impl Task {
    /// Returns the earliest time that a holder has given for the settlement of `version`.
    fn find_settlement_time_ms(&self, version: VersionId) -> Option<u64> {
        let views = self.views.values().filter(|view| view.get_floor() == Some(version));
        views.map(|view| view.settled_at_ms).filter(|time_ms| *time_ms > 0).min()
    }

    /// Counts the holders that would deal a replacement of the settled `version`. Answers of earlier
    /// rounds count, as they do for the erasure.
    fn count_agreeing_dealers(&self, version: VersionId) -> usize {
        let agreeing = self.views.values().filter(|view| view.can_replace_settled);
        agreeing.filter(|view| view.get_floor() == Some(version)).count()
    }

    /// Returns whether a former holder keeps the resharing in `entry` until `successor` is replaced.
    pub(super) fn objects_to_successor(
        &self,
        context: &Context,
        entry: &KeyEntry,
        successor: VersionId,
    ) -> bool {
        // T6: the new holders can verify no version of a lifted layout, so none would deal.
        entry.get_floor().is_some_and(|floor| context.cluster.get_layout(floor.layout).is_some())
            && may_predate(self.find_settlement_time_ms(successor), entry.settled_at_ms)
            && self.count_agreeing_dealers(successor) >= THRESHOLD
    }

    /// Returns whether a former holder objects to the settled version of `entry`, and this node
    /// would deal its replacement.
    pub(super) fn has_objection(&self, context: &Context, entry: &KeyEntry) -> bool {
        let Some(held) = entry.get_settled() else { return false };
        let own_time_ms = Some(entry.settled_at_ms).filter(|time_ms| *time_ms > 0);
        let time_ms = self.find_settlement_time_ms(held.id).into_iter().chain(own_time_ms).min();
        let resharings = self.records.keys().filter(|id| id.number > 1 && **id < held.id);
        context.can_replace_settled(entry)
            && self.count_agreeing_dealers(held.id) + 1 >= THRESHOLD
            && resharings.flat_map(|id| self.list_settled_views(*id)).any(|(holder, view)| {
                !held.record.holders.contains(holder) && may_predate(time_ms, view.settled_at_ms)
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

    /// Returns whether `update` is settled, may predate a resharing that it would erase from `entry`,
    /// and can be replaced.
    pub(super) fn is_rollback(&self, entry: &KeyEntry, update: &HeldVersion) -> bool {
        let time_ms = self.find_settlement_time_ms(update.id);
        let has_same_rank = entry.get_floor().is_some_and(|floor| {
            (floor.layout, floor.number) == (update.id.layout, update.id.number)
        });
        let is_earlier = match entry.settled_at_ms {
            // A later dealing has a higher number, unless all holders were restored before it.
            0 if has_same_rank => true,
            // A replacement has repaired the resharing since its approval.
            0 => time_ms.is_some_and(|time_ms| time_ms < self.approved_at_ms),
            resharing_time_ms => may_predate(time_ms, resharing_time_ms),
        };
        update.get_stage() == Stage::Settled
            && Some(update.id) >= entry.get_floor()
            && entry.has_resharing_below(update.id)
            && (entry.has_repaired_rival
                || (entry.find_version(&update.id.digest).is_none()
                    && entry.get_settled().is_some_and(|held| held.id.number > 1)
                    && is_earlier))
            && self.list_refusing_dealers(update.id).count() < THRESHOLD
    }
}
