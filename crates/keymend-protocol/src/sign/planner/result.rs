//! How an attempt ends at its coordinator, and whom a failure counts against.

use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::Planner;
use super::attempt::{Attempt, Phase};
use super::coordinator::{Outcome, SigningCoordination};
use crate::api::{RequestError, SignatureOutput};
use crate::sign::interface::{Aggregate, AggregateError};
use crate::sign::{AttemptId, Refusal};
use crate::{Context, Counter, NodeId};

/// The delay before a failed quorum is tried again. Other quorums are tried at once.
const RETRY_DELAY: Duration = Duration::from_millis(4);
/// How long a holder that refused ranks behind the others.
const REFUSAL_PENALTY: Duration = Duration::from_millis(50);
/// Exceeds the committed versions that a correct holder has at once.
const MAX_LISTED_VERSIONS: usize = 16;
/// How long the signers of a failure that identified nobody rank behind the others.
const FAILURE_SUSPICION: Duration = Duration::from_secs(10);
/// The round trips of a three-holder ECDSA session with a refill.
const MAX_SESSION_ROUND_TRIPS: u32 = 4;
const MAX_SUSPENSION_EXTENSION: Duration = Duration::from_secs(1);

impl Attempt {
    pub(super) fn has_all_holders(&self) -> bool {
        self.method.get_signer_count() > THRESHOLD
    }
}

impl Planner {
    /// Ends an attempt that a signer refuses, which can be this node.
    pub(super) fn accept_refusal(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        attempt_id: AttemptId,
        reason: Refusal,
    ) {
        let Some((mut coordination, attempt)) = self.take_attempt(context, attempt_id, sender)
        else {
            return;
        };
        context.add_count(Counter::SignerRefusals(reason.get_label()), 1);
        coordination.record_failure(context, &attempt);
        coordination.is_overloaded = reason == Refusal::Busy;
        if reason == Refusal::UnknownNonce {
            self.schemes.discard_preparation(
                attempt.method,
                coordination.target.get_scheme(),
                sender,
            );
        }
        if let Some(pair) = attempt.find_pair().filter(|_| reason == Refusal::NotLinked) {
            self.unlinked_pairs.record_failure(context.get_now(), pair);
        }
        let outcome = match reason {
            Refusal::Rejected(error) if sender == context.id => Some(Outcome::Failed(error)),
            reason => {
                coordination.record_refusal(context, &attempt, sender, reason);
                None
            }
        };
        self.continue_coordination(context, coordination, outcome);
    }

    /// Retries, at once, the attempts that still need something from `peer_id`.
    pub(super) fn abort_attempts_with(&mut self, context: &mut Context, peer_id: NodeId) {
        let attempts = self.coordinations.values().flat_map(|coordination| &coordination.attempts);
        let attempt_ids: Vec<_> = attempts
            .filter(|attempt| {
                attempt.peers.contains(&peer_id) && attempt.phase != Phase::Aggregating
            })
            .map(|attempt| attempt.id)
            .collect();
        for attempt_id in attempt_ids {
            if let Some((mut coordination, attempt)) =
                self.take_attempt(context, attempt_id, peer_id)
            {
                coordination.record_failure(context, &attempt);
                self.continue_coordination(context, coordination, None);
            }
        }
    }

    /// Ends the request with a verified signature, or blames the signers of an invalid one.
    pub(super) fn accept_aggregate(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        result: Result<Aggregate, AggregateError>,
    ) {
        let Some((mut coordination, mut attempt)) =
            self.take_attempt(context, attempt_id, context.id)
        else {
            return;
        };
        let outcome = match result {
            Ok(Aggregate { signature, recovery_id, unrecorded_part }) => {
                self.record_success(context, &mut coordination, &mut attempt);
                let recorded = unrecorded_part.map_or(Ok(()), |event| {
                    context.record_release(&coordination.request, &attempt.record, event)
                });
                let output = SignatureOutput {
                    signature,
                    recovery_id,
                    descriptor: attempt.record.descriptor.clone(),
                };
                Some(recorded.map_or_else(Outcome::Failed, |()| Outcome::Signed(Box::new(output))))
            }
            Err(AggregateError(culprits)) => {
                coordination.record_failure(context, &attempt);
                if culprits.is_empty() {
                    coordination.penalize_signers(context, &attempt);
                }
                for (index, problem) in culprits {
                    let culprit = attempt.record.get_holder(index);
                    coordination.history.get_or_insert_holder(culprit).exclusion =
                        Some("sent an invalid part".into());
                    context.penalize_peer(
                        culprit,
                        format!("key_id {}: {problem}", coordination.key_id),
                    );
                }
                None
            }
        };
        self.continue_coordination(context, coordination, outcome);
    }

    /// Closes an attempt of which `signer` is a member, and takes its request out of the map.
    fn take_attempt(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        signer: NodeId,
    ) -> Option<(Box<SigningCoordination>, Attempt)> {
        let mut attempts = self.coordinations.get(&attempt_id.signing_id)?.attempts.iter();
        let offset = attempts.position(|attempt| {
            attempt.id == attempt_id && (signer == context.id || attempt.peers.contains(&signer))
        })?;
        let mut coordination = self.coordinations.remove(&attempt_id.signing_id)?;
        let attempt = coordination.attempts.remove(offset);
        self.close_attempt(context, &attempt);
        Some((coordination, attempt))
    }

    fn record_success(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
        winner: &mut Attempt,
    ) {
        let now = context.get_now();
        winner.token.take().into_iter().for_each(|token| self.budget.refund_token(token));
        for overtaken in coordination.attempts.iter().filter(|attempt| attempt.is_overdue) {
            if let Some(pair) = overtaken.find_pair()
                && (overtaken.find_stall_duration(context).is_some()
                    || (overtaken.created_at < winner.created_at
                        && !pair.iter().any(|peer| context.is_silent(*peer))))
            {
                self.unlinked_pairs.record_failure(now, pair);
            }
        }
        winner.find_pair().iter().for_each(|pair| self.unlinked_pairs.record_success(pair));
        for peer in &winner.peers {
            let health = context.get_health(*peer);
            health.clear_suspicion();
            if winner.has_all_holders() {
                health.set_reliable(now, true);
                self.late_holders.record_success(peer);
            }
        }
        // A holder that answers probes but withholds its part must not cost every request a hedge.
        for overtaken in coordination
            .attempts
            .iter()
            .filter(|attempt| attempt.is_overdue && attempt.has_all_holders())
        {
            if overtaken.peers.iter().any(|peer| context.is_silent(*peer)) {
                // Its silence excludes it, and for no longer than that lasts.
                continue;
            }
            if let Phase::Proposed(_) = overtaken.phase {
                let awaited = self.schemes.list_awaited(context, overtaken.method, overtaken.id);
                for peer in awaited {
                    // Each trial of a distant holder stalls the requests of several round trips.
                    let extension = 25 * context.get_health(peer).get_round_trip();
                    self.late_holders
                        .record_failure(now + extension.min(MAX_SUSPENSION_EXTENSION), peer);
                }
            } else {
                // Any holder can stall another in a later round, so none of them is blamed.
                self.schemes.record_five_holder_stall(context, overtaken.record.holders);
            }
        }
        let duration = coordination.own_delay + (now - winner.created_at);
        self.record_slow_pairs(context, coordination, Some(winner), duration);
        let (window, mut network_time) =
            (self.get_window(coordination), winner.bound_network_time(context));
        // With full pools, only its duration shows that a session queued behind their refills.
        let target = context.limits.latency_target;
        let max_duration = if winner.refill_time.is_some() { target } else { target * 3 / 2 };
        if winner.find_pair().is_some() && duration > max_duration {
            window.late_refill_at = Some(now);
        }
        if window.lacks_bandwidth(now) {
            network_time = network_time.min(MAX_SESSION_ROUND_TRIPS * window.round_trip);
        }
        let delay = duration.saturating_sub(network_time);
        if delay > context.limits.latency_target / 2 {
            window.congested_at = Some(now);
        }
        self.record_session(context, coordination, delay);
        self.get_window(coordination).record_success_delay(now, delay);
        self.get_window(coordination).record_session_time(duration);
    }
}

impl SigningCoordination {
    fn record_failure(&mut self, context: &Context, attempt: &Attempt) {
        (self.has_failure, self.history.has_culprit) = (true, true);
        self.history.delay_quorum(context.get_now(), &attempt.peers, RETRY_DELAY);
    }

    fn record_refusal(
        &mut self,
        context: &mut Context,
        attempt: &Attempt,
        sender: NodeId,
        reason: Refusal,
    ) {
        let holder = self.history.get_or_insert_holder(sender);
        match reason {
            Refusal::NotLinked => return self.history.exclude_quorum(&attempt.peers),
            Refusal::PeerUnavailable => {
                return attempt
                    .peers
                    .iter()
                    .for_each(|peer| self.history.get_or_insert_holder(*peer).failure_score += 1);
            }
            Refusal::CheckFailed => return self.penalize_signers(context, attempt),
            Refusal::Rejected(RequestError { code, .. }) => {
                holder.exclusion = Some(format!("refused with the code {code:?}"))
            }
            Refusal::VersionMissing(mut versions) => {
                context.get_health(sender).is_recovered &= !versions.is_empty();
                versions.truncate(MAX_LISTED_VERSIONS);
                holder.versions = Some(versions);
                holder.failure_score += 1;
            }
            Refusal::Busy => {
                holder.failure_score += 1;
                self.history.delay_quorum(context.get_now(), &attempt.peers, REFUSAL_PENALTY);
            }
            Refusal::UnknownNonce => holder.failure_score += 1,
        }
        let deadline = context.get_now() + REFUSAL_PENALTY;
        context.get_health(sender).avoid_until(deadline);
    }

    /// Notes a failure that identified nobody. If all holders signed, it says nothing about any.
    fn penalize_signers(&mut self, context: &mut Context, attempt: &Attempt) {
        self.history.record_unattributed(&attempt.peers);
        if !attempt.has_all_holders() {
            let deadline = context.get_now() + FAILURE_SUSPICION;
            attempt.peers.iter().for_each(|peer| context.get_health(*peer).suspect_until(deadline));
        }
    }
}
