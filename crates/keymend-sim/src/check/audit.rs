//! T4: a signature that a client has is in the audit logs of 3 of its signers.

use std::time::Duration;

use keymend_protocol::{NodeId, RequestId, StallPolicy};

use super::{CheckResult, Checker, require};
use crate::cluster::ReleaseEvent;
use crate::{Cluster, RareState};

/// The stall after which `docs/internals/guarantees.md` lets a signer go ahead of its log.
const MIN_STALL: Duration = Duration::from_secs(3);

impl Checker {
    /// Each signer of some attempt of `request_id` has recorded its release, and 3 of them have the
    /// request in a durable event. With [`StallPolicy::Sign`], one needs only an event that survives a
    /// kill, if 3 other logs have a durable one or its volume has stalled.
    pub(super) fn check_signature_logged(
        &mut self,
        cluster: &Cluster,
        request_id: RequestId,
    ) -> CheckResult {
        let events: Vec<&ReleaseEvent> = (cluster.get_release_events().iter())
            .filter(|event| event.request_id == Some(request_id))
            .collect();
        let releases = cluster.get_signed_parts(request_id);
        let has_attempt = |is_safe: &dyn Fn(&ReleaseEvent) -> bool| {
            let has_released = |signer: &NodeId| releases.iter().any(|(id, _)| id == signer);
            let has_safe_event = |signer: &&NodeId| {
                events.iter().any(|event| event.node_id == **signer && is_safe(event))
            };
            releases.iter().any(|(_, signers)| {
                signers.iter().all(has_released)
                    && signers.iter().filter(has_safe_event).count() >= 3
            })
        };
        if has_attempt(&|event| event.is_durable) {
            return Ok(());
        }
        self.coverage.mark(RareState::SignedAheadOfAuditLog);
        let is_replicated = cluster.list_durable_logs(request_id).len() >= 3;
        let is_excused = |event: &ReleaseEvent| {
            (is_replicated || event.max_stall >= MIN_STALL) && event.survives_kill
        };
        require!(
            cluster.get_stall_policy() == StallPolicy::Sign
                && has_attempt(&|event| event.is_durable || is_excused(event)),
            "T4",
            "the client has the signature of request_id {request_id}, whose events are {events:?} and {releases:?}"
        );
        Ok(())
    }
}
