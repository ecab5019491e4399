//! K4: a row of the catalog whose version this node lacks opens a task, which no empty answer closes.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Reconciler;
use super::queue::{Lane, Source};
use super::task::Task;
use crate::api::{BlockReason, KeyState};
use crate::catalog::Row;
use crate::cluster::has_quorum;
use crate::conclusion::Conclusion;
use crate::key::{KeyEntry, Stage};
use crate::{Alarm, Context, KeyId, NodeId};

/// A missing version that is dated further ahead comes from wrong clocks, or from 3 corrupt nodes.
const MAX_VERSION_LEAD_MS: u64 = 86_400_000;
/// P6: the ECDSA setups delay the catalog for at most this long after a repair.
const MAX_SETUP_PRIORITY: Duration = Duration::from_secs(3);

/// Returns whether this node should hold the version of `row`, or holds one that it has replaced.
fn is_row_relevant(context: &Context, row: &Row, entry: &KeyEntry) -> bool {
    // T7: a cancellation after the erasure revives no row. If 3 shares remain, their holders list them.
    let certificate = context.find_sole_certificate(&row.key_id);
    // A correct node names at least the layout that preceded the destruction.
    let is_erased = certificate.is_some_and(|certificate| {
        let sequence = certificate.destruction.sequence;
        row.rank.0 <= certificate.layout
            || Some(row.rank.0)
                <= context.cluster.find_layout_before_destruction(&row.key_id, sequence)
    });
    (context.is_responsible_for_row(row) && !is_erased)
        || (entry.get_settled().is_some() && context.cluster.get_layout(row.rank.0).is_some())
}

impl Task {
    /// Returns the task's row, if neither `entry` nor a known settle certificate accounts for it.
    pub(super) fn find_missing_row(&self, context: &Context, entry: &KeyEntry) -> Option<Row> {
        let settled = self.records.iter().filter_map(|(version, known)| {
            (known.certificate.get_stage() == Stage::Settled).then_some(*version)
        });
        let mut versions = settled.chain(entry.get_committed().map(|held| held.id));
        self.row.filter(|row| {
            versions.all(|version| row.is_above(version)) && is_row_relevant(context, row, entry)
        })
    }

    /// K6: returns whether all holders in the newest layout have shown only versions below the row.
    pub(super) fn has_lost_row_version(&self, context: &Context, entry: &KeyEntry) -> bool {
        let has_answered = |holder: &NodeId| {
            *holder == context.id || self.views.get(holder).is_some_and(|view| view.is_fresh)
        };
        let newest = context.cluster.get_newest_layout();
        self.find_missing_row(context, entry).zip(newest).is_some_and(|(row, newest)| {
            self.records.keys().all(|version| row.is_above(*version))
                && newest.select_holders(row.key_id.get_seed()).iter().all(has_answered)
        })
    }

    /// R6: returns whether this round shows 3 holders without any share of `key_id` in each layout.
    pub(super) fn has_no_shares_of_row(
        &self,
        context: &Context,
        key_id: &KeyId,
        entry: &KeyEntry,
    ) -> bool {
        let is_empty = |holder: &NodeId| match self.views.get(holder) {
            _ if *holder == context.id => entry.versions.is_empty(),
            _ if context.cluster.is_removed(*holder) => true,
            view => view.is_some_and(|view| view.is_fresh && view.versions.is_empty()),
        };
        let empty: BTreeSet<_> =
            self.views.keys().copied().chain([context.id]).filter(is_empty).collect();
        self.queried_state_tag == context.gossip.get_tag()
            && context.can_conclude(Conclusion::NoOtherVersion)
            && (context.cluster.get_active_layouts())
                .all(|layout| has_quorum(&layout.select_holders(key_id.get_seed()), is_empty))
            && context.cluster.list_possible_former_holders(key_id, &empty).is_empty()
    }
}

impl Reconciler {
    /// Opens a task for `row`, unless this node has its version or needs none.
    pub(crate) fn check_row(&mut self, context: &mut Context, row: Row) {
        let key_id = row.key_id;
        let entry = context.keys.get_entry(&key_id).cloned().unwrap_or_default();
        if !is_row_relevant(context, &row, &entry) {
            // R6: a former holder takes no part in a restore, so only the row shows that the loss has ended.
            if let Some(task) = self.tasks.get(&key_id)
                && task.state == KeyState::Unrecoverable
                && task.phase.is_waiting()
                && task.row < Some(row)
                && task.records.keys().all(|version| row.is_above(*version))
            {
                self.enqueue_task(context, key_id, Lane::Retry);
            }
            return;
        }
        // A destroyed key's status reserves its seed, and no request needs its shares.
        if entry.get_floor().is_some_and(|floor| !row.is_above(floor))
            || context.is_key_destroyed(&key_id)
            || self.suspensions.find_key(&key_id).is_some_and(|key| !row.is_above(key.version))
        {
            return;
        }
        if self.open_task(context, key_id, Source::Local) {
            // The inventories usually list the key too, which saves a query.
            self.listed.push_back((context.get_now(), key_id));
            self.schedule_task_slice(context);
        }
        let Some(task) = self.tasks.get(&key_id).filter(|task| task.row < Some(row)) else {
            return;
        };
        if row.rank.1 > context.time.unix_ms + MAX_VERSION_LEAD_MS {
            context.raise_alarm(Alarm::VersionAhead { key_id, version: row.rank.1 });
        }
        // The row of a lost key's own record is no new evidence.
        let is_waiting = task.phase.is_waiting();
        let is_known_loss = task.state == KeyState::Unrecoverable
            && task.records.keys().any(|version| !row.is_above(*version));
        self.confirm_task(key_id);
        self.update_task(key_id, |task| {
            (task.row, task.is_settled) = (Some(row), true);
            // A former holder normally only lags behind a move.
            if task.find_missing_row(context, &entry).is_some()
                && context.is_responsible_for_row(&row)
            {
                (task.has_verified_gap, task.has_shown_versions) = (true, false);
                task.is_outdated |= task.phase.is_active();
                task.state = KeyState::Pending;
            }
        });
        if is_waiting {
            self.enqueue_task(
                context,
                key_id,
                if is_known_loss { Lane::Recheck } else { Lane::Repair },
            );
        }
    }

    /// Returns why the version of the task's row is missing, if it is.
    pub(super) fn find_row_block_reason(
        &self,
        context: &Context,
        key_id: &KeyId,
        entry: &KeyEntry,
    ) -> Option<BlockReason> {
        let task = self.tasks.get(key_id)?;
        task.find_missing_row(context, entry)?;
        let is_silent = |holder: &NodeId| {
            !context.cluster.is_removed(*holder)
                && !task.views.get(holder).is_some_and(|view| view.is_fresh)
        };
        let silent_holder = self.list_possible_holders(context, key_id).into_iter().find(is_silent);
        Some(silent_holder.map_or(BlockReason::VersionLacksHelpers, BlockReason::HolderUnreachable))
    }

    /// S7: restored disks can have the key of a row in a retired layout, so its task asks those holders.
    pub(super) fn list_former_row_holders(
        &self,
        context: &Context,
        key_id: &KeyId,
    ) -> BTreeSet<NodeId> {
        match self.find_row(key_id) {
            Some(_) => context.cluster.list_possible_former_holders(key_id, &BTreeSet::new()),
            None => BTreeSet::new(),
        }
    }

    /// Returns the row for which `key_id` has a task.
    pub(crate) fn find_row(&self, key_id: &KeyId) -> Option<Row> {
        match self.suspensions.find_key(key_id) {
            Some(key) => key.find_missing_row(*key_id),
            None => self.tasks.get(key_id)?.row,
        }
    }

    /// Returns whether this node is repairing keys that the catalog would only report again, or has
    /// just done so and builds its ECDSA setups. Its readiness waits for those, and not for the catalog.
    pub(crate) fn is_rebuilding(&self, context: &Context) -> bool {
        let now = context.get_now();
        let is_recent = self.last_repair_at.is_some_and(|time| now - time < MAX_SETUP_PRIORITY);
        self.range_pass.is_some()
            || self.has_pending_keys()
            || (is_recent && now < context.setups_active_until)
    }

    /// R8: a node that has repaired a share knows that its store was outdated, and does not wait.
    pub(crate) fn is_awaiting_catalog(&self, context: &Context) -> bool {
        context.is_awaiting_catalog() && self.repaired_keys.is_empty()
    }
}
