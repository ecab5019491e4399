//! The invariants of the signing state.

use super::Planner;
use crate::Context;
use crate::invariant::{InvariantResult, require_equal};

impl Planner {
    pub(crate) fn check_invariants(&self, context: &Context, has_jobs: bool) -> InvariantResult {
        for controller in &self.controllers {
            controller.check_invariants(
                self.coordinations.values().map(|request| &request.slot),
                has_jobs,
            )?;
        }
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
