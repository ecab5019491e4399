//! How an attempt ends at its coordinator, and whom a failure counts against.

use std::time::Duration;

use super::Planner;
use super::attempt::{Attempt, Phase, find_longest};
use super::coordinator::{Outcome, SigningCoordination};
use super::selection::scale_response_time;
use crate::api::{RequestError, SignatureOutput};
use crate::peer_health::PeerHealth;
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
        if reason == Refusal::NotLinked || (attempt.find_pair().is_none() && sender != context.id) {
            self.suspend_signers(context, &attempt);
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
        let Some((mut coordination, attempt)) = self.take_attempt(context, attempt_id, context.id)
        else {
            return;
        };
        let outcome = match result {
            Ok(Aggregate { signature, recovery_id, unrecorded_part }) => {
                self.record_success(context, &coordination, &attempt);
                let recorded = match unrecorded_part {
                    Some(event) => {
                        context.record_release(&coordination.request, &attempt.record, event)
                    }
                    // T9: the other parts can have waited for their logs since this node recorded its own.
                    None => context.check_signing_permission(
                        &coordination.request,
                        coordination.key_id,
                        attempt.record.descriptor.namespace,
                    ),
                };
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
                    coordination.suspect_signers(context, &attempt);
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
        coordination: &SigningCoordination,
        winner: &Attempt,
    ) {
        let now = context.get_now();
        self.budget.refund_tokens(winner.token_count);
        winner.find_pair().iter().for_each(|pair| self.suspended_pairs.record_success(pair));
        winner.peers.iter().for_each(|peer| context.get_health(*peer).suspected_until = now);
        let round_trip = self.get_window(coordination).get_round_trip();
        let idle_time = scale_response_time(winner.method, round_trip)
            + round_trip * winner.has_awaited_refill.into()
            + context.audit_delay.get_delay(now);
        let duration = coordination.own_delay + (now - winner.created_at);
        let delay = duration.saturating_sub(idle_time);
        let min_round_trip = find_longest(context, &winner.peers, PeerHealth::get_min_round_trip);
        let rise = scale_response_time(winner.method, round_trip.saturating_sub(min_round_trip));
        let hidden_delay = (duration + rise).saturating_sub(idle_time) - delay;
        let controller = self.get_controller(coordination.slot.group_id);
        controller.record_success(now, &coordination.slot, delay, hidden_delay);
    }
}

impl SigningCoordination {
    /// Notes a failure that identified nobody. If all holders signed, it says nothing about any.
    fn suspect_signers(&mut self, context: &mut Context, attempt: &Attempt) {
        self.history.record_unattributed(&attempt.peers);
        let deadline = context.get_now() + FAILURE_SUSPICION;
        for peer in attempt.find_pair().into_iter().flat_map(|(_, pair)| pair) {
            context.get_health(peer).suspected_until = deadline;
        }
    }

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
                self.history.unprepared_count += u32::from(attempt.find_pair().is_some());
                return attempt.peers.iter().for_each(|peer| {
                    self.history.get_or_insert_holder(*peer).preparation_score += 1
                });
            }
            Refusal::CheckFailed => return self.suspect_signers(context, attempt),
            Refusal::Rejected(RequestError { code, .. }) => {
                holder.exclusion = Some(format!("refused with the code {code:?}"))
            }
            Refusal::VersionMissing(mut versions) => {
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
        // A refusal of five holders suspends only their set, and not the sender's other keys.
        if attempt.find_pair().is_some() {
            let deadline = context.get_now() + REFUSAL_PENALTY;
            context.get_health(sender).avoid_until(deadline);
        }
    }
}
