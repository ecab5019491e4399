//! How an attempt ends at its coordinator, and whom a failure counts against.

use std::time::Duration;

use super::Planner;
use super::attempt::Attempt;
use super::coordinator::{Coordination, Outcome};
use crate::api::{RequestError, SignatureOutput};
use crate::sign::interface::{Aggregate, AggregateError};
use crate::sign::{AttemptId, Refusal};
use crate::{Context, NodeId};

/// The delay before a failed quorum is tried again. Other quorums are tried at once.
const RETRY_DELAY: Duration = Duration::from_millis(4);
/// How long a holder that refused ranks behind the others.
const REFUSAL_PENALTY: Duration = Duration::from_millis(50);
/// Exceeds the committed versions that a correct holder has at once.
const MAX_LISTED_VERSIONS: usize = 16;
/// How long the signers of a failure that identified nobody rank behind the others.
const FAILURE_SUSPICION: Duration = Duration::from_secs(10);

impl Coordination {
    /// Removes an attempt of which `signer` is a member.
    fn remove_attempt(&mut self, attempt_id: AttemptId, signer: NodeId) -> Option<Attempt> {
        let offset = self.attempts.iter().position(|Attempt { id, version, peers, .. }| {
            let own_id = version.record.get_holder(version.share.get_index());
            *id == attempt_id && (signer == own_id || peers.contains(&signer))
        })?;
        Some(self.attempts.remove(offset))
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
        self.update_coordination(
            context,
            attempt_id.signing_id,
            |planner, context, coordination| {
                let attempt = coordination.remove_attempt(attempt_id, sender)?;
                let (now, peers, method) = (context.get_now(), attempt.peers, attempt.method);
                planner.fail_attempt(context, coordination, attempt);
                coordination.is_overloaded = reason == Refusal::Busy;
                let holder = coordination.history.get_holder(sender);
                match reason {
                    Refusal::Rejected(error) if sender == context.id => {
                        return Some(Outcome::Failed(error));
                    }
                    Refusal::Rejected(RequestError { code, .. }) => {
                        holder.exclusion = Some(format!("refused with the code {code:?}"))
                    }
                    Refusal::VersionMissing(mut versions) => {
                        context.get_health(sender).is_recovered &= !versions.is_empty();
                        versions.truncate(MAX_LISTED_VERSIONS);
                        holder.versions = Some(versions);
                        holder.strike_count += 1;
                    }
                    Refusal::Busy => holder.strike_count += 1,
                    Refusal::UnknownNonce => {
                        holder.strike_count += 1;
                        planner.schemes.discard_preparation(
                            method,
                            coordination.target.get_scheme(),
                            sender,
                        );
                    }
                    Refusal::PeerUnavailable => {
                        peers.into_iter().for_each(|peer| {
                            coordination.history.get_holder(peer).strike_count += 1
                        });
                        return None;
                    }
                    Refusal::CheckFailed => {
                        planner.blame_pair(context, coordination, peers);
                        return None;
                    }
                }
                context.get_health(sender).avoid_until(now + REFUSAL_PENALTY);
                None
            },
        );
    }

    /// Retries, at once, the attempts that still need something from `peer_id`.
    pub(super) fn abort_attempts_with(&mut self, context: &mut Context, peer_id: NodeId) {
        let attempts = self.coordinations.values().flat_map(|coordination| &coordination.attempts);
        let attempt_ids: Vec<_> = attempts
            .filter(|attempt| attempt.peers.contains(&peer_id) && !attempt.is_aggregating)
            .map(|attempt| attempt.id)
            .collect();
        for attempt_id in attempt_ids {
            self.update_coordination(
                context,
                attempt_id.signing_id,
                |planner, context, coordination| {
                    let attempt = coordination.remove_attempt(attempt_id, peer_id)?;
                    planner.fail_attempt(context, coordination, attempt);
                    None
                },
            );
        }
    }

    /// Ends the request with a verified signature, or blames the signers of an invalid one.
    pub(super) fn accept_aggregate(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        result: Result<Aggregate, AggregateError>,
    ) {
        self.update_coordination(
            context,
            attempt_id.signing_id,
            |planner, context, coordination| {
                let attempt = coordination.remove_attempt(attempt_id, context.id)?;
                let (peers, record) = (attempt.peers, attempt.version.record.clone());
                match result {
                    Ok(Aggregate { signature, recovery_id, unrecorded_part }) => {
                        planner.close_attempt(context, attempt);
                        peers
                            .into_iter()
                            .for_each(|peer| context.get_health(peer).clear_suspicion());
                        let recorded = unrecorded_part.map_or(Ok(()), |event| {
                            context.record_release(&coordination.request, event)
                        });
                        let output = SignatureOutput {
                            signature,
                            recovery_id,
                            descriptor: record.descriptor.clone(),
                        };
                        Some(
                            recorded.map_or_else(Outcome::Failed, |()| {
                                Outcome::Signed(Box::new(output))
                            }),
                        )
                    }
                    Err(AggregateError(culprits)) => {
                        planner.fail_attempt(context, coordination, attempt);
                        if culprits.is_empty() {
                            planner.blame_pair(context, coordination, peers);
                        }
                        for (index, problem) in culprits {
                            let culprit = record.get_holder(index);
                            coordination.history.get_holder(culprit).exclusion =
                                Some("sent an invalid part".into());
                            context.penalize_peer(
                                culprit,
                                format!("key_id {}: {problem}", record.key_id),
                            );
                        }
                        None
                    }
                }
            },
        );
    }

    fn fail_attempt(
        &mut self,
        context: &mut Context,
        coordination: &mut Coordination,
        attempt: Attempt,
    ) {
        coordination.has_failure = true;
        coordination.history.delay_pair(context.get_now(), attempt.peers, RETRY_DELAY);
        self.close_attempt(context, attempt);
    }

    fn blame_pair(
        &mut self,
        context: &mut Context,
        coordination: &mut Coordination,
        peers: [NodeId; 2],
    ) {
        let deadline = context.get_now() + FAILURE_SUSPICION;
        coordination.history.record_unattributed(peers);
        peers.into_iter().for_each(|peer| context.get_health(peer).suspect_until(deadline));
    }
}
