//! Runs the jobs of ECDSA setups and refills, and paces those that no request has caused (R9).
//!
//! Such jobs run one at a time for the setups, and one at a time for the refills. Each is followed by
//! a pause in proportion to its duration, which includes its wait for a core. So they yield to other
//! work, however many peers return at once. Readiness waits for the setups, so those pause only while
//! the event loop waits for a core. `journal/zone-readiness.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use super::{SchemeResult, Schemes};
use crate::health::ShareState;
use crate::schedule::JobResult;
use crate::sign::{SigningTimer, Urgency};
use crate::{Context, Instant, NodeId, Priority};

/// The pause after a job, as a multiple of its duration: at most a fifth of a core.
const PAUSE_FACTOR: u32 = 4;
/// The pause after a setup's job grows from zero to that between these waits of the event loop for a
/// core. At the first, five holders sign in about 20 ms, and at the second in about 90 ms.
const SETUP_CORE_WAITS: Range<Duration> = Duration::from_micros(200)..Duration::from_micros(800);
/// The driver measures that wait at this interval.
const PAUSE_REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// Exceeds a setup's job, its pause and the wait for the next step.
const SETUP_IDLE_TIMEOUT: Duration = Duration::from_millis(200);
/// Limits the effect of a process that was paused during a job.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// R9: pools consume their surplus while a new process of the cell recovers, but for at most this
/// long, because a recovery can be blocked.
const MAX_REPAIR_PRIORITY: Duration = Duration::from_secs(60);

/// The kinds of paced jobs. Each has its own slot.
#[derive(Clone, Copy)]
pub(crate) enum PairJobKind {
    Setup,
    Refill,
}

#[derive(Default)]
struct Slot {
    /// The peer whose job is running, or was the last before the current pause.
    occupant: Option<NodeId>,
    started_at: Instant,
    /// The start and the full length of a pause that follows [`SETUP_CORE_WAITS`].
    adaptive_pause: Option<(Instant, Duration)>,
}

impl Slot {
    /// A job that has queued behind a rebuild has a long pause, which must end with that load.
    fn compute_remaining_pause(&self, context: &Context) -> Duration {
        let Some((started_at, full_pause)) = self.adaptive_pause else { return Duration::ZERO };
        let Range { start, end } = SETUP_CORE_WAITS;
        let excess = context.get_core_wait().clamp(start, end) - start;
        let pause = MAX_PAUSE.min(full_pause.mul_f64(excess.div_duration_f64(end - start)));
        pause.saturating_sub(context.get_now() - started_at)
    }
}

/// The slots of the paced jobs.
#[derive(Default)]
pub(super) struct Pacer {
    /// By [`PairJobKind`].
    slots: [Slot; 2],
    /// Whether this node's recovery was complete at the last tick.
    pub(super) is_recovered: bool,
    /// Until then, no surplus is refilled.
    pub(super) repair_deadline: Instant,
}

impl Pacer {
    pub(super) fn record_new_process(&mut self, now: Instant) {
        self.repair_deadline = now + MAX_REPAIR_PRIORITY;
    }

    pub(super) fn handle_tick(&mut self, context: &Context, is_recovered: bool) {
        self.is_recovered = is_recovered;
        let peer_ids = context.links.get_cell_peers().iter();
        let mut conditions = peer_ids.filter_map(|peer_id| context.find_condition(*peer_id));
        if context.get_now() < self.repair_deadline
            && is_recovered
            && conditions.all(|condition| condition.shares != ShareState::Recovering)
        {
            self.repair_deadline = context.get_now();
        }
    }

    /// Like [`Self::is_slot_free`], for a refill.
    pub(super) fn has_free_slot(&self) -> bool {
        self.is_slot_free(PairJobKind::Refill)
    }

    pub(super) fn is_slot_free(&self, kind: PairJobKind) -> bool {
        self.slots[kind as usize].occupant.is_none()
    }
}

impl Schemes {
    /// Starts a job for the setup or the pool with `peer_id`. It never runs on the event loop. For
    /// [`Urgency::Reserve`], which only a refill has, its slot must be free.
    pub(super) fn start_pair_job(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        urgency: Urgency,
        cost: Duration,
        work: impl FnOnce() -> SchemeResult + Send + 'static,
    ) {
        match urgency {
            Urgency::Surplus => context.start_job(Priority::Background, work),
            Urgency::Reserve => {
                self.start_paced_job(context, peer_id, PairJobKind::Refill, cost, work)
            }
            Urgency::Replacement | Urgency::Awaited => {
                self.backlog += cost;
                context.start_pool_job(move || JobResult::Signing(cost, work().into()));
            }
        }
    }

    /// Starts a background job in the slot of `kind`, which must be free.
    pub(super) fn start_paced_job(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        kind: PairJobKind,
        cost: Duration,
        work: impl FnOnce() -> SchemeResult + Send + 'static,
    ) {
        if matches!(kind, PairJobKind::Setup) {
            context.setups_active_until = context.get_now() + SETUP_IDLE_TIMEOUT;
        }
        self.pacer.slots[kind as usize] =
            Slot { occupant: Some(peer_id), started_at: context.get_now(), adaptive_pause: None };
        context
            .start_job(Priority::Background, move || SchemeResult::Paced(cost, Box::new(work())));
    }

    /// Called with the `result` of a paced job, whose estimated CPU time is `cost`.
    pub(super) fn start_pause(
        &mut self,
        context: &mut Context,
        cost: Duration,
        result: &SchemeResult,
    ) {
        let is_setup = matches!(result, SchemeResult::Setup(_));
        let kind = if is_setup { PairJobKind::Setup } else { PairJobKind::Refill };
        let (now, slot) = (context.get_now(), &mut self.pacer.slots[kind as usize]);
        let duration = cost.max(now - slot.started_at);
        let mut pause = PAUSE_FACTOR * duration;
        // R9: the setups of an added cell would leave no core for the burst of a failure.
        if context.cluster.get_active_layouts().count() > 1 {
            pause = context.throttle_interval(pause);
        } else if is_setup {
            slot.adaptive_pause = Some((now, pause));
            pause = Duration::ZERO;
        }
        context.start_timer(MAX_PAUSE.min(pause), SigningTimer::PairJobs(kind));
    }

    /// Ends the pause if it is over, and then offers the slot of `kind` to each peer in turn.
    pub(crate) fn resume_pair_jobs(&mut self, context: &mut Context, kind: PairJobKind) {
        let remaining = self.pacer.slots[kind as usize].compute_remaining_pause(context);
        if !remaining.is_zero() {
            context.start_timer(remaining.min(PAUSE_REVIEW_INTERVAL), SigningTimer::PairJobs(kind));
            return;
        }
        let previous = self.pacer.slots[kind as usize].occupant.take();
        let mut peer_ids: Vec<_> =
            self.peers.keys().copied().filter(|id| *id != context.id).collect();
        let served_count = peer_ids.partition_point(|peer_id| Some(*peer_id) <= previous);
        peer_ids.rotate_left(served_count);
        for peer_id in peer_ids {
            match kind {
                _ if !self.pacer.is_slot_free(kind) => return,
                PairJobKind::Setup => self.start_setup_job(context, peer_id),
                PairJobKind::Refill => self.advance_refills(context, peer_id),
            }
        }
    }
}
