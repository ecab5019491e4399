//! The invariants of the signing state.

use std::time::Duration;

use super::admission::count_slots;
use super::{Protocol, Signing};
use crate::Limits;
use crate::invariant::{InvariantResult, require_at_most, require_equal};

impl Signing {
    pub(crate) fn check_invariants(&self, limits: &Limits, has_jobs: bool) -> InvariantResult {
        for (lane, protocol) in self.lanes.iter().zip([Protocol::Frost, Protocol::Ecdsa]) {
            let occupants = self.coordinations.values().filter(|coordination| {
                coordination.has_slot
                    && Protocol::from(coordination.target.get_scheme()) == protocol
            });
            let slot_count = occupants.map(|coordination| count_slots(&coordination.request)).sum();
            lane.check_invariants(limits, slot_count, has_jobs)?;
        }
        for (peer_id, peer) in &self.peers {
            let sessions = self.ecdsa_sessions.keys().filter(|id| id.coordinator == *peer_id);
            require_equal("a peer's session_count", peer.session_count, sessions.count())?;
            let attempts = self.coordinations.values().flat_map(|request| &request.attempts);
            require_equal(
                "a peer's open_attempt_count",
                peer.health.open_attempt_count as usize,
                attempts.filter(|attempt| attempt.peers.contains(peer_id)).count(),
            )?;
            if !has_jobs {
                require_equal("a peer's backlog", peer.backlog, Duration::ZERO)?;
                let pending_counts = peer.process.nonces.iter().map(|pool| pool.pending_count);
                require_equal("a peer's pending nonce count", pending_counts.sum(), 0usize)?;
            }
        }
        if has_jobs {
            return Ok(());
        }
        require_equal("the signing backlog", self.backlog, Duration::ZERO)?;
        require_at_most("the setups' background_job_count", self.setups.background_job_count, 0)
    }
}
