//! The invariants of the signing state.

use super::queue::count_slots;
use super::quorum_loads::QuorumLoads;
use super::{Planner, QueueId};
use crate::Context;
use crate::invariant::{InvariantResult, require_at_most, require_equal};

impl Planner {
    pub(crate) fn check_invariants(&self, context: &Context, has_jobs: bool) -> InvariantResult {
        for (admission, queue_id) in self.admission_queues.iter().zip(QueueId::ALL) {
            let occupants = self
                .coordinations
                .values()
                .filter(|coordination| coordination.has_slot && coordination.queue_id == queue_id);
            let slot_count = occupants.map(|coordination| count_slots(&coordination.request)).sum();
            admission.queue.check_invariants()?;
            // A request whose signature a job is verifying has its slots already.
            let require_count = if has_jobs { require_at_most } else { require_equal };
            require_count(
                "the open requests' slot count",
                slot_count,
                admission.window.used_slot_count,
            )?;
        }
        let waiting = self.coordinations.values().filter(|coordination| !coordination.has_slot);
        let slot_count = waiting.map(|coordination| count_slots(&coordination.request)).sum();
        require_equal("released_slot_count", self.released_slot_count, slot_count)?;
        let mut quorum_loads = QuorumLoads::default();
        let attempts = self.coordinations.values().flat_map(|request| &request.attempts);
        attempts.for_each(|attempt| quorum_loads.add_attempt(attempt));
        let mismatch_count = usize::from(quorum_loads != self.quorum_loads);
        require_equal("the mismatches of quorum_loads", mismatch_count, 0)?;
        for (peer_id, health) in &context.peer_health {
            let attempts = self.coordinations.values().flat_map(|request| &request.attempts);
            require_equal(
                "a peer's open_attempt_count",
                health.open_attempt_count as usize,
                attempts.filter(|attempt| attempt.peers.contains(peer_id)).count(),
            )?;
        }
        self.schemes.check_invariants(&context.limits, has_jobs)
    }
}
