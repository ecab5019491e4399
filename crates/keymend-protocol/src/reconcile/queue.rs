//! R9: the order in which tasks run, and how many run at once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;

use super::task::{Phase, Task};
use super::{Reconciler, RecoveryTimer};
use crate::api::{BlockReason, KeyState, WaitReason};
use crate::invariant::{InvariantResult, require_at_most, require_equal};
use crate::schedule::{RateLimiter, TimerId};
use crate::{Context, Instant, KeyId, Limits, NodeId};

/// The time between two slices that start tasks.
const SLICE_INTERVAL: Duration = Duration::from_millis(1);
/// The same while a pass only waits for answers or for its timeouts.
const PASS_SLICE_INTERVAL: Duration = Duration::from_millis(5);
/// R9: the same while a pass only waits for helpers and expects no key, as on all nodes of a new cell.
const IDLE_SLICE_INTERVAL: Duration = Duration::from_millis(50);
/// The same while only rechecks are queued. Their rate permits a burst of this length.
const RECHECK_SLICE_INTERVAL: Duration = Duration::from_millis(15);
/// A task's first rounds often meet a change in progress, so their retries are urgent.
pub(super) const URGENT_ROUND_COUNT: u32 = 3;

/// S6: whose quotas a task counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// This node opened the task, or 3 listings or a certificate have confirmed the key.
    Local,
    CellPeer(NodeId),
    /// All other nodes share one quota.
    OtherCells,
}

/// Why a task is queued. P6: only the first two lanes go ahead, and no cause can refill them without end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// Like [`Self::Repair`], and a request waits for the key.
    Requested,
    /// New evidence shows that the key can be repaired now.
    Repair,
    /// The round can repair the key, but a peer or a lasting fault can cause it without end. Oldest first.
    Retry,
    /// Nothing indicates another result than before. Oldest first, at `rechecks_per_second`, and in
    /// turn with the retries.
    Recheck,
}

/// The fewest live holders first, then the keys that requests are waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueuePosition {
    /// Set for a retry or a recheck. Those go last, oldest first.
    deferred_at: Option<Instant>,
    live_holder_count: usize,
    is_unrequested: bool,
    key_id: KeyId,
    pub(super) is_recheck: bool,
}

impl QueuePosition {
    /// P6: a deferred task keeps its position, because a peer can send requests without end.
    pub(super) fn can_be_prioritized(&self) -> bool {
        self.is_unrequested && self.deferred_at.is_none()
    }
}

impl Task {
    /// Returns the lane of a round that only a timer causes.
    pub(super) fn select_retry_lane(&self, context: &Context) -> Lane {
        let is_urgent = self.round_count <= URGENT_ROUND_COUNT;
        match self.state {
            KeyState::Unrecoverable => Lane::Recheck,
            KeyState::Pending | KeyState::Recovered if is_urgent => Lane::Repair,
            _ if is_urgent => Lane::Retry,
            KeyState::Blocked(BlockReason::HolderUnreachable(holder))
                if !context.is_responsive(holder)
                    && context.links.get_cell_peers().contains(&holder)
                    && (self.has_shown_versions || !self.has_responsive_helpers(context)) =>
            {
                Lane::Recheck
            }
            KeyState::Blocked(BlockReason::KeyUnattested)
            | KeyState::Abandoned
            | KeyState::Moved
            | KeyState::Uncompared => Lane::Recheck,
            _ => Lane::Retry,
        }
    }
}

#[derive(Default)]
pub(super) struct TaskQueue {
    /// Contains only sources that have tasks.
    sources: BTreeMap<Source, SourceTasks>,
    /// The number of tasks by what their phase waits for.
    pub(super) wait_counts: BTreeMap<WaitReason, usize>,
    /// When the next slice is due.
    slice_timer: Option<(Instant, TimerId)>,
    /// Whether the window has filled, and has not yet fallen to its refill threshold.
    is_draining: bool,
    /// The remote source whose task started last.
    last_remote_source: Option<Source>,
    pub(super) rate_limiter: RateLimiter,
    recheck_limiter: RateLimiter,
    /// Whether a recheck has started since the last retry.
    is_retry_due: bool,
    /// The cell peers that were live at the last review of the order.
    live_peers: BTreeSet<NodeId>,
    /// The first task whose position may predate `live_peers`.
    next_reordered_key: Option<KeyId>,
}

#[derive(Debug, Default, PartialEq)]
struct SourceTasks {
    task_count: usize,
    active_count: usize,
    queued: BTreeSet<QueuePosition>,
    /// Only [`Source::Local`] has any.
    rechecks: BTreeSet<QueuePosition>,
}

impl SourceTasks {
    fn select_positions(&mut self, position: &QueuePosition) -> &mut BTreeSet<QueuePosition> {
        if position.is_recheck { &mut self.rechecks } else { &mut self.queued }
    }
}

impl TaskQueue {
    pub(super) fn count_tasks(&self, source: Source) -> usize {
        self.sources.get(&source).map_or(0, |tasks| tasks.task_count)
    }

    /// Counts a task that is in `phase` against `source`.
    pub(super) fn add_task(&mut self, source: Source, phase: &Phase) {
        let tasks = self.sources.entry(source).or_default();
        *self.wait_counts.entry(phase.get_wait_reason()).or_default() += 1;
        tasks.task_count += 1;
        tasks.active_count += usize::from(phase.is_active());
        if let Phase::Queued(position) = phase {
            tasks.select_positions(position).insert(*position);
        }
    }

    /// Reverts [`Self::add_task`].
    pub(super) fn remove_task(&mut self, source: Source, phase: &Phase) {
        let Some(tasks) = self.sources.get_mut(&source) else { return };
        self.wait_counts.entry(phase.get_wait_reason()).and_modify(|count| *count -= 1);
        tasks.task_count -= 1;
        tasks.active_count -= usize::from(phase.is_active());
        if let Phase::Queued(position) = phase {
            tasks.select_positions(position).remove(position);
        }
        if tasks.task_count == 0 {
            self.sources.remove(&source);
        }
    }

    /// Returns the first queued task that the windows admit.
    fn find_next_task(&mut self, context: &Context, window: usize) -> Option<QueuePosition> {
        // The part of the window for one remote source. Two corrupt peers cannot fill the whole.
        let source_window = window.div_ceil(4);
        // A full window refills from this count, so that the new tasks' requests share packets.
        let refill_threshold = (window * 2).div_ceil(3);
        let active_count: usize = self.sources.values().map(|tasks| tasks.active_count).sum();
        self.is_draining = active_count >= if self.is_draining { refill_threshold } else { window };
        if self.is_draining {
            return None;
        }
        let local = self.sources.get(&Source::Local);
        // All remote sources together get one task more than two of them, in round-robin order.
        let remote_count = active_count - local.map_or(0, |tasks| tasks.active_count);
        let last = self.last_remote_source.unwrap_or(Source::Local);
        let remote = (self.sources.range((Excluded(last), Unbounded)))
            .chain(self.sources.range((Excluded(Source::Local), Unbounded)))
            .map(|(_, tasks)| tasks)
            .find(|tasks| tasks.active_count < source_window && !tasks.queued.is_empty())
            .filter(|_| remote_count <= 2 * source_window);
        let next = local.into_iter().chain(remote).filter_map(|tasks| tasks.queued.first()).min();
        let recheck = local.and_then(|tasks| tasks.rechecks.first()).filter(|_| {
            let rate = context.throttle_rate(context.limits.rechecks_per_second);
            next.is_none_or(|next| next.deferred_at.is_some() && !self.is_retry_due)
                && self.recheck_limiter.try_acquire(context.get_now(), rate).is_ok()
        });
        let next = *recheck.or(next)?;
        if next.deferred_at.is_some() {
            self.is_retry_due = next.is_recheck;
        }
        Some(next)
    }

    /// Compares the counts with those of `expected`, and checks that waiting tasks will start.
    pub(super) fn check_invariants(
        &self,
        expected: &Self,
        limits: &Limits,
        has_unqueued_work: bool,
    ) -> InvariantResult {
        let wait_counts = self.wait_counts.iter().filter(|(_, count)| **count > 0);
        require_equal("wait_counts", wait_counts.collect(), Vec::from_iter(&expected.wait_counts))?;
        require_equal("the task queue", &self.sources, &expected.sources)?;
        let active_count = self.sources.values().map(|tasks| tasks.active_count).sum();
        require_at_most("the active task count", active_count, limits.recovery_window)?;
        let has_work = has_unqueued_work || self.has_queued_tasks() || self.has_rechecks();
        let is_stuck = has_work && self.slice_timer.is_none();
        require_equal("whether tasks wait without a scheduled slice", is_stuck, false)
    }

    /// Rechecks do not count.
    pub(super) fn has_queued_tasks(&self) -> bool {
        self.sources.values().any(|tasks| !tasks.queued.is_empty())
    }

    fn has_rechecks(&self) -> bool {
        self.sources.get(&Source::Local).is_some_and(|tasks| !tasks.rechecks.is_empty())
    }
}

impl Reconciler {
    pub(super) fn enqueue_task(&mut self, context: &mut Context, key_id: KeyId, lane: Lane) {
        let Some(task) = self.tasks.get(&key_id) else { return };
        let position = QueuePosition {
            deferred_at: matches!(lane, Lane::Retry | Lane::Recheck).then(|| context.get_now()),
            live_holder_count: self.count_live_holders(context, &key_id),
            is_unrequested: lane != Lane::Requested,
            key_id,
            // S6: the window of a remote source limits its tasks.
            is_recheck: lane == Lane::Recheck && task.source == Source::Local,
        };
        self.set_task_phase(context, key_id, Phase::Queued(position));
        let delay = if position.is_recheck { RECHECK_SLICE_INTERVAL } else { SLICE_INTERVAL };
        self.schedule_slice_within(context, delay);
    }

    fn count_live_holders(&self, context: &Context, key_id: &KeyId) -> usize {
        let newest = context.cluster.get_newest_layout();
        let holders = newest.map(|placement| placement.select_holders(key_id.get_seed()));
        holders.into_iter().flatten().filter(|holder| self.is_holder_live(context, *holder)).count()
    }

    fn is_holder_live(&self, context: &Context, holder: NodeId) -> bool {
        context.is_responsive(holder)
            && !self.inventories.get(&holder).is_some_and(|inventory| inventory.may_lack_keys)
    }

    /// Starts to compute the positions of the queued tasks again, if other peers are live now.
    pub(super) fn update_task_order(&mut self, context: &Context) {
        let peers = context.links.get_cell_peers().iter().copied();
        let live_peers = peers.filter(|peer| self.is_holder_live(context, *peer)).collect();
        if self.queue.live_peers != live_peers {
            (self.queue.live_peers, self.queue.next_reordered_key) = (live_peers, Some(KeyId::MIN));
        }
    }

    fn reorder_task_slice(&mut self, context: &mut Context) {
        let Some(start) = self.queue.next_reordered_key else { return };
        let mut tasks = self.tasks.range(start..);
        let positions: Vec<_> = (tasks.by_ref().take(context.limits.started_tasks_per_slice))
            .filter_map(|(_, task)| match task.phase {
                Phase::Queued(position) => Some(position),
                _ => None,
            })
            .collect();
        self.queue.next_reordered_key = tasks.next().map(|(key_id, _)| *key_id);
        for mut position in positions {
            position.live_holder_count = self.count_live_holders(context, &position.key_id);
            self.set_task_phase(context, position.key_id, Phase::Queued(position));
        }
    }

    pub(super) fn schedule_task_slice(&mut self, context: &mut Context) {
        self.schedule_slice_within(context, SLICE_INTERVAL);
    }

    fn schedule_slice_within(&mut self, context: &mut Context, delay: Duration) {
        let (deadline, timer) = (context.get_now() + delay, &mut self.queue.slice_timer);
        if let Some((_, timer_id)) = timer.take_if(|(due_at, _)| *due_at > deadline) {
            context.cancel_timer(timer_id);
        }
        timer.get_or_insert_with(|| {
            (deadline, context.start_timer(delay, RecoveryTimer::TaskSlice))
        });
    }

    pub(super) fn start_task_slice(&mut self, context: &mut Context) {
        self.promote_listed_tasks(context);
        self.continue_suspension_scan(context);
        self.reorder_task_slice(context);
        let window = self.traffic.get_window(context).min(context.limits.recovery_window);
        for _ in 0..context.limits.started_tasks_per_slice {
            let next = self.queue.find_next_task(context, window);
            let is_due = |next: &QueuePosition| {
                next.live_holder_count < HOLDER_COUNT || !self.has_urgent_ranges()
            };
            let Some(QueuePosition { key_id, .. }) = next.filter(is_due) else {
                break;
            };
            if let Some(rate) = self.max_repair_rate
                && self.get_key_state(context, &key_id) != KeyState::Recovered
            {
                if self.queue.rate_limiter.try_acquire(context.time.monotonic, rate).is_err() {
                    break;
                }
                self.update_task(key_id, |task| task.has_unused_rate_unit = true);
            }
            if let Some(task) = self.tasks.get(&key_id).filter(|task| task.source != Source::Local)
            {
                self.queue.last_remote_source = Some(task.source);
            }
            self.start_task_round(context, key_id);
        }
        self.expire_range_requests(context);
        self.advance_range_pass(context);
        let has_unreviewed_ranges = self.continue_range_review(context);
        self.queue.slice_timer = None;
        if has_unreviewed_ranges
            || self.queue.has_queued_tasks()
            || !self.listed.is_empty()
            || self.suspensions.is_scan_due()
        {
            self.schedule_task_slice(context);
        } else if self.range_pass.as_ref().is_some_and(|pass| pass.has_started()) {
            let is_idle = self.estimate_key_count(context) == Some(0);
            let delay = if is_idle { IDLE_SLICE_INTERVAL } else { PASS_SLICE_INTERVAL };
            self.schedule_slice_within(context, delay);
        }
        if self.queue.has_rechecks() {
            self.schedule_slice_within(context, RECHECK_SLICE_INTERVAL);
        }
    }
}
