//! Runs the jobs of ECDSA setups and refills, and paces those that no request has caused (R9).
//!
//! Such jobs run one at a time. Each is followed by a pause in proportion to its duration, which
//! includes its wait for a core. So they yield to other work, however many peers return at once.

use std::time::Duration;

use super::{SchemeResult, Schemes};
use crate::schedule::JobResult;
use crate::sign::SigningTimer;
use crate::{Context, Instant, NodeId, Priority};

/// The pause after a job, as a multiple of its duration: at most a fifth of a core.
const PAUSE_FACTOR: u32 = 4;
/// Limits the effect of a process that was paused during a job.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The slot of the paced jobs.
#[derive(Default)]
pub(super) struct Pacer {
    /// The peer whose job is running, or was the last before the current pause.
    occupant: Option<NodeId>,
    started_at: Instant,
    /// Whether this node's recovery was complete at the last tick.
    pub(super) is_recovered: bool,
}

impl Pacer {
    pub(super) fn has_free_slot(&self) -> bool {
        self.occupant.is_none()
    }
}

impl Schemes {
    /// Starts a job for the setup or the pool with `peer_id`. It never runs on the event loop. If it
    /// `is_paced`, the slot must be free.
    pub(super) fn start_pair_job(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        is_paced: bool,
        cost: Duration,
        work: impl FnOnce() -> SchemeResult + Send + 'static,
    ) {
        if is_paced {
            (self.pacer.occupant, self.pacer.started_at) = (Some(peer_id), context.get_now());
            context.start_job(Priority::Background, move || {
                SchemeResult::Paced(cost, Box::new(work()))
            });
        } else {
            self.backlog += cost;
            context.start_pool_job(move || JobResult::Signing(cost, work().into()));
        }
    }

    pub(super) fn start_pause(&mut self, context: &mut Context, cost: Duration) {
        let duration = cost.max(context.get_now() - self.pacer.started_at);
        context.start_timer(MAX_PAUSE.min(PAUSE_FACTOR * duration), SigningTimer::PairJobs);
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
