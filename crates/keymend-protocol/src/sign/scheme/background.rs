//! Runs the jobs of ECDSA setups and refills, and paces those that no request has caused (R9).
//!
//! Such jobs run one at a time. Each is followed by a pause in proportion to its duration, which
//! includes its wait for a core. So they yield to other work, however many peers return at once.

use std::time::Duration;

use super::{SchemeResult, Schemes};
use crate::health::ShareState;
use crate::schedule::JobResult;
use crate::sign::{SigningTimer, Urgency};
use crate::{Context, Instant, NodeId, Priority};

/// The pause after a job, as a multiple of its duration: at most a fifth of a core.
const PAUSE_FACTOR: u32 = 4;
/// Limits the effect of a process that was paused during a job.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// R9: pools consume their surplus while a new process of the cell recovers, but for at most this
/// long, because a recovery can be blocked.
const MAX_REPAIR_PRIORITY: Duration = Duration::from_secs(60);

/// The slot of the paced jobs.
#[derive(Default)]
pub(super) struct Pacer {
    /// The peer whose job is running, or was the last before the current pause.
    occupant: Option<NodeId>,
    started_at: Instant,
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

    pub(super) fn has_free_slot(&self) -> bool {
        self.occupant.is_none()
    }
}

impl Schemes {
    /// Starts a job for the setup or the pool with `peer_id`. It never runs on the event loop. For
    /// [`Urgency::Reserve`], the slot must be free.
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
                (self.pacer.occupant, self.pacer.started_at) = (Some(peer_id), context.get_now());
                context.start_job(Priority::Background, move || {
                    SchemeResult::Paced(cost, Box::new(work()))
                });
            }
            Urgency::Replacement | Urgency::Awaited => {
                self.backlog += cost;
                context.start_pool_job(move || JobResult::Signing(cost, work().into()));
            }
        }
    }

    pub(super) fn start_pause(&mut self, context: &mut Context, cost: Duration) {
        let duration = cost.max(context.get_now() - self.pacer.started_at);
        let mut pause = PAUSE_FACTOR * duration;
        // R9: the setups of an added cell would leave no core for the burst of a failure.
        if context.cluster.get_active_layouts().count() > 1 {
            pause = context.throttle_interval(pause);
        }
        context.start_timer(MAX_PAUSE.min(pause), SigningTimer::PairJobs);
    }

    /// Ends the pause, and offers the slot to each peer in turn.
    pub(crate) fn resume_pair_jobs(&mut self, context: &mut Context) {
        let previous = self.pacer.occupant.take();
        let mut peer_ids: Vec<_> =
            self.peers.keys().copied().filter(|id| *id != context.id).collect();
        let served_count = peer_ids.partition_point(|peer_id| Some(*peer_id) <= previous);
        peer_ids.rotate_left(served_count);
        for peer_id in peer_ids {
            if self.pacer.has_free_slot() {
                self.advance_refills(context, peer_id);
                self.start_setup_job(context, peer_id);
            }
        }
    }
}
