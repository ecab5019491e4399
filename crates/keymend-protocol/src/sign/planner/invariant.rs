//! The invariants of the signing state.

use super::admission::count_slots;
use super::{Planner, Protocol};
use crate::Context;
use crate::invariant::{InvariantResult, require_equal};

impl Planner {
    pub(crate) fn check_invariants(&self, context: &Context, has_jobs: bool) -> InvariantResult {
        for (lane, protocol) in self.lanes.iter().zip([Protocol::Frost, Protocol::Ecdsa]) {
            let occupants = self.coordinations.values().filter(|coordination| {
                coordination.has_slot
                    && Protocol::from(coordination.target.get_scheme()) == protocol
            });
            let slot_count = occupants.map(|coordination| count_slots(&coordination.request)).sum();
            lane.check_invariants(&context.limits, slot_count, has_jobs)?;
        }
        for (peer_id, health) in &context.peer_health {
            let attempts = self.coordinations.values().flat_map(|request| &request.attempts);
            require_equal(
                "a peer's open_attempt_count",
                health.open_attempt_count as usize,
                attempts.filter(|attempt| attempt.peers.contains(peer_id)).count(),
            )?;
        }
        self.schemes.check_invariants(has_jobs)
    }
}
