//! The life cycle of a task: one key that differs from what its other holders show, or may differ.
//!
//! ```text
//! listed -> queued -> querying -> repairing -> writing -> closed
//!             ^  `-- 3 equal listings --^         |
//!             `----- backoff, or suspended <------'
//! ```

use std::collections::BTreeMap;

use super::{Reconciler, Release};
use keymend_crypto::THRESHOLD;
use litemap::LiteMap;

use super::listing::InventoryClaim;
use super::queue::{Lane, QueuePosition, Source};
use super::retired::RowLookup;
use super::view::{Query, View};
use crate::api::{BlockReason, KeyState, WaitReason};
use crate::key::{CertifiedRecord, HeldVersion, Stage, VersionId};
use crate::schedule::TimerId;
use crate::{Context, Instant, KeyId, NodeId};

/// [`Reconciler::update_task`] must follow a change to a field that [`Task::get_category`] reads.
pub(super) struct Task {
    pub(super) state: KeyState,
    /// Whether any holder has shown a settled version.
    pub(super) is_settled: bool,
    /// Whether a certificate has proved that this node lacked a version.
    pub(super) has_verified_gap: bool,
    /// R8: whether the latest round has left no version missing that an answer or a listing has shown.
    pub(super) has_shown_versions: bool,
    /// The entry of `Reconciler::task_counts` that includes the task.
    counted_category: (KeyState, bool),
    /// R6: whether the key has been `recovered` at some time since this node started.
    pub(super) was_recovered: bool,
    /// R6: whether the latest state other than `blocked` was `unrecoverable`.
    pub(super) was_unrecoverable: bool,
    /// Only [`Reconciler::set_task_phase`] replaces it.
    pub(super) phase: Phase,
    pub(super) source: Source,
    pub(super) opened_at: Instant,
    pub(super) round_count: u32,
    /// The consecutive rounds of a lost key that have lacked the answer of a responsive holder.
    pub(super) unanswered_round_count: u8,
    pub(super) round_started_at: Instant,
    /// Set when something changes during a round, so that another round follows at once.
    pub(super) is_outdated: bool,
    pub(super) listings: Vec<InventoryClaim>,
    /// The holders in retired layouts that have suggested the key.
    pub(super) former_holders: Vec<NodeId>,
    /// What holders answered to queries. R9: a B-tree would allocate 11 entries for each waiting key.
    pub(super) views: LiteMap<NodeId, View>,
    /// The versions whose certificates are verified, each with its strongest certificate.
    pub(super) records: LiteMap<VersionId, CertifiedRecord>,
    /// The records that a job has verified after their round, by their stage. The next round knows them.
    pub(super) late_records: BTreeMap<(VersionId, Stage), CertifiedRecord>,
    /// Whether `records` has gained a version since the latest query was sent.
    pub(super) has_new_record: bool,
    /// The tag of the cluster state in which that query was sent.
    pub(super) queried_state_tag: u64,
    /// The value of `queried_state_tag` in the latest round that reached a conclusion.
    pub(super) concluded_state_tag: u64,
    /// L2: the hash of the active layouts, as of the latest round that heard the intermediate ones.
    pub(super) answered_layout_tag: Option<[u8; 8]>,
    /// What the latest concluded round has shown about the seed, if the creation is abandoned.
    pub(super) release: Release,
    /// K4: the row of the catalog that has shown this node to lack a settled version.
    pub(super) row: Option<crate::catalog::Row>,
    /// I4: whether the catalog has a row that `row` lacks, as on a holder in a later layout.
    pub(super) row_lookup: RowLookup,
    /// The results of this round's repairs.
    pub(super) repairs: Vec<(VersionId, Result<HeldVersion, BlockReason>)>,
    /// D1: whether the store has a damaged record of the key, which can be a share.
    pub(super) has_damaged_record: bool,
    /// R9: whether this round has used a unit of `max_repair_rate`, and started no repair for it.
    pub(super) has_unused_rate_unit: bool,
    /// Whether a repaired share is stored and the key has not yet been reported `recovered`.
    pub(super) has_unreported_repair: bool,
    /// R5: the helpers whose answers for this key failed a check within a range.
    pub(super) failed_helpers: Option<[NodeId; THRESHOLD]>,
}

pub(super) enum Phase {
    Listed,
    Queued(QueuePosition),
    Querying(Query),
    /// Repairing the one version that 3 holders listed, without a query.
    RepairingListed(VersionId),
    /// Repairing after a query.
    Repairing,
    /// With the version of [`Self::RepairingListed`], if that was the previous phase.
    Writing(Option<VersionId>),
    Backoff(TimerId),
}

impl Phase {
    /// Returns whether the task occupies the window.
    pub(super) fn is_active(&self) -> bool {
        !matches!(self, Self::Listed | Self::Queued(_) | Self::Backoff(_))
    }

    /// Returns whether only time leads to the next round, so that new evidence must queue the task again.
    pub(super) fn is_waiting(&self) -> bool {
        match self {
            Self::Queued(position) => position.is_recheck,
            _ => matches!(self, Self::Backoff(_)),
        }
    }

    pub(super) fn get_wait_reason(&self) -> WaitReason {
        match self {
            Self::Listed => WaitReason::Inventories,
            Self::Queued(_) => WaitReason::RepairSlot,
            Self::Querying(_) => WaitReason::HolderVersions,
            Self::RepairingListed(_) | Self::Repairing => WaitReason::Contributions,
            Self::Writing(_) => WaitReason::Write,
            Self::Backoff(_) => WaitReason::Retry,
        }
    }
}

impl Task {
    pub(super) fn new(
        state: KeyState,
        was_recovered: bool,
        source: Source,
        opened_at: Instant,
    ) -> Self {
        Self {
            state,
            is_settled: false,
            has_verified_gap: false,
            has_shown_versions: false,
            counted_category: (state, false),
            was_recovered,
            was_unrecoverable: false,
            phase: Phase::Listed,
            opened_at,
            round_count: 0,
            unanswered_round_count: 0,
            round_started_at: opened_at,
            source,
            is_outdated: false,
            listings: Vec::new(),
            former_holders: Vec::new(),
            views: LiteMap::new(),
            records: LiteMap::with_capacity(1),
            late_records: BTreeMap::new(),
            has_new_record: false,
            queried_state_tag: 0,
            concluded_state_tag: 0,
            answered_layout_tag: None,
            release: Release::Undecided,
            row: None,
            row_lookup: RowLookup::NotFound,
            repairs: Vec::new(),
            has_damaged_record: false,
            has_unused_rate_unit: false,
            has_unreported_repair: false,
            failed_helpers: None,
        }
    }

    /// Returns whether the return of a holder can queue the task again.
    pub(super) fn is_resumable(&self) -> bool {
        match self.state {
            KeyState::Recovered => false,
            KeyState::Unrecoverable => matches!(self.phase, Phase::Backoff(_)),
            _ => self.phase.is_waiting(),
        }
    }

    pub(super) fn is_undecided(&self) -> bool {
        matches!(self.state, KeyState::Pending | KeyState::Blocked(_))
    }

    /// Returns the state, and whether the key can delay a recovery (R8).
    pub(super) fn get_category(&self) -> (KeyState, bool) {
        (self.state, self.is_settled && !self.is_refuted())
    }
}

impl Reconciler {
    /// Compares `key_id` with its holders soon, because this node suspects that they differ.
    pub(crate) fn check_key(&mut self, context: &mut Context, key_id: KeyId) {
        self.check_key_for(context, context.id, key_id);
    }

    /// Like [`Self::check_key`], because of a message from `sender`.
    pub(crate) fn check_key_for(&mut self, context: &mut Context, sender: NodeId, key_id: KeyId) {
        // A cell peer's inventory lists any news about a suspended key.
        let is_cell_peer = context.links.get_cell_peers().contains(&sender);
        if self.suspensions.find_key(&key_id).is_some() && is_cell_peer {
            return;
        }
        self.resume_task(context, key_id);
        let is_recheck =
            |phase: &Phase| matches!(phase, Phase::Queued(position) if position.is_recheck);
        if self.tasks.get(&key_id).is_some_and(|task| is_recheck(&task.phase)) {
            return self.enqueue_task(context, key_id, Lane::Retry);
        }
        let is_stored = context.keys.get_latest(&key_id).is_some();
        let source = if sender == context.id || is_stored {
            Source::Local
        } else if is_cell_peer {
            Source::CellPeer(sender)
        } else {
            Source::OtherCells
        };
        let max_task_count = if source == Source::Local {
            context.limits.local_tasks
        } else {
            context.limits.suggested_tasks_per_peer
        };
        // P6: the stored keys bound their own tasks, and those that cannot finish must not block others.
        if (is_stored || self.queue.count_tasks(source) < max_task_count)
            && self.can_hold_key(context, &key_id)
            && self.open_task(context, key_id, source)
        {
            let lane = if is_stored && sender != context.id { Lane::Retry } else { Lane::Repair };
            self.enqueue_task(context, key_id, lane);
        }
    }

    /// Compares the stored `key_id` with its holders in turn, because no inventory covers it.
    pub(crate) fn recheck_key(&mut self, context: &mut Context, key_id: KeyId) {
        if !self.has_task(&key_id) && self.open_task(context, key_id, Source::Local) {
            self.enqueue_task(context, key_id, Lane::Recheck);
        }
    }

    /// S6: a task for any other key would store a forwarding record of it.
    fn can_hold_key(&self, context: &Context, key_id: &KeyId) -> bool {
        context.keys.get_latest(key_id).is_some()
            || context.keys.released.contains_key(key_id)
            || context.is_placed_here(key_id)
    }

    /// Like [`Self::check_key_for`], for a key that a request from `sender` is waiting for.
    pub(crate) fn prioritize_key(&mut self, context: &mut Context, sender: NodeId, key_id: KeyId) {
        if self.suspensions.find_key(&key_id).is_some() {
            return;
        }
        self.check_key_for(context, sender, key_id);
        if self.tasks.get(&key_id).is_some_and(
            |task| matches!(task.phase, Phase::Queued(position) if position.can_be_prioritized()),
        ) {
            self.enqueue_task(context, key_id, Lane::Requested);
        }
    }

    /// P6: resumes the blocked tasks at once when `peer` connects, or answers again.
    pub(crate) fn resume_blocked_tasks(&mut self, context: &mut Context, peer: NodeId) {
        self.resume_keys_of_peer(context, peer);
        let select_lane = |task: &Task| {
            let has_peer = task.state == KeyState::Blocked(BlockReason::HolderUnreachable(peer))
                || task.records.values().any(|known| known.record.holders.contains(&peer));
            match (&task.phase, task.state) {
                (phase, _) if !phase.is_waiting() || !has_peer => None,
                (_, KeyState::Recovered) => None,
                // The peer's inventory lists any share of a lost key.
                (Phase::Backoff(_), KeyState::Unrecoverable) => Some(Lane::Recheck),
                (_, KeyState::Unrecoverable) => None,
                _ => Some(Lane::Retry),
            }
        };
        let tasks =
            self.resumable_keys.iter().filter_map(|key_id| self.tasks.get_key_value(key_id));
        let lanes = tasks.filter_map(|(key_id, task)| Some((*key_id, select_lane(task)?)));
        for (key_id, lane) in lanes.collect::<Vec<_>>() {
            self.enqueue_task(context, key_id, lane);
        }
    }

    /// S7: a key that has a new settled version must not be refused until its backoff ends.
    pub(crate) fn recheck_restored_key(&mut self, context: &mut Context, key_id: KeyId) {
        match self.tasks.get_mut(&key_id).filter(|task| task.state == KeyState::Unrecoverable) {
            Some(task) if task.phase.is_waiting() => {
                self.enqueue_task(context, key_id, Lane::Repair)
            }
            Some(task) => task.is_outdated = true,
            None => {}
        }
    }

    /// Returns false if the key needs no task, or already has one. A suspended one is resumed.
    pub(super) fn open_task(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        source: Source,
    ) -> bool {
        self.resume_task(context, key_id);
        if self.has_task(&key_id) || context.is_key_erased(&key_id) {
            return false;
        }
        let was_recovered = self.has_heard_holders(context, &key_id);
        let state = if was_recovered && context.keys.get_entry(&key_id).is_some() {
            KeyState::Recovered
        } else {
            KeyState::Pending
        };
        self.insert_task(key_id, Task::new(state, was_recovered, source, context.get_now()));
        true
    }

    pub(super) fn insert_task(&mut self, key_id: KeyId, mut task: Task) {
        task.counted_category = task.get_category();
        self.queue.add_task(task.source, &task.phase);
        *self.task_counts.entry(task.counted_category).or_default() += 1;
        self.undecided_keys.extend(task.is_undecided().then_some(key_id));
        self.tasks.insert(key_id, Box::new(task));
    }

    pub(super) fn list_undecided_tasks(&self) -> impl Iterator<Item = (&KeyId, &Task)> {
        self.undecided_keys.iter().filter_map(|key_id| Some((key_id, &**self.tasks.get(key_id)?)))
    }

    pub(crate) fn take_failed_helpers(&mut self, key_id: &KeyId) -> Option<[NodeId; THRESHOLD]> {
        self.tasks.get_mut(key_id)?.failed_helpers.take()
    }

    /// Applies `change` to the task, and keeps the counts by category current.
    pub(super) fn update_task(&mut self, key_id: KeyId, change: impl FnOnce(&mut Task)) {
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        let was_undecided = task.is_undecided();
        change(task);
        match (was_undecided, task.is_undecided()) {
            (false, true) => self.undecided_keys.insert(key_id),
            (true, false) => self.undecided_keys.remove(&key_id),
            _ => false,
        };
        let counts = &mut self.task_counts;
        counts.entry(task.counted_category).and_modify(|count| *count -= 1);
        task.counted_category = task.get_category();
        *counts.entry(task.counted_category).or_default() += 1;
    }

    /// Sets the task's phase, and cancels the timer of the previous one.
    pub(super) fn set_task_phase(&mut self, context: &mut Context, key_id: KeyId, phase: Phase) {
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        self.queue.remove_task(task.source, &task.phase);
        self.queue.add_task(task.source, &phase);
        if let Phase::Backoff(timer) | Phase::Querying(Query { timer, .. }) =
            std::mem::replace(&mut task.phase, phase)
        {
            context.cancel_timer(timer);
        }
        match task.is_resumable() {
            true => self.resumable_keys.insert(key_id),
            false => self.resumable_keys.remove(&key_id),
        };
    }

    /// S6: stops counting a task against a peer. Two corrupt peers must not suffice for that.
    pub(super) fn confirm_task(&mut self, key_id: KeyId) {
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        if task.source != Source::Local {
            self.queue.remove_task(task.source, &task.phase);
            task.source = Source::Local;
            self.queue.add_task(task.source, &task.phase);
        }
    }

    pub(super) fn close_task(&mut self, key_id: KeyId) {
        let Some(task) = self.tasks.remove(&key_id) else { return };
        self.resumable_keys.remove(&key_id);
        self.undecided_keys.remove(&key_id);
        self.queue.remove_task(task.source, &task.phase);
        self.task_counts.entry(task.counted_category).and_modify(|count| *count -= 1);
    }
}
