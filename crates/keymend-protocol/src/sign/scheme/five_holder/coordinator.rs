//! The coordinator's side of an attempt, and its choice between five and three holders.

use keymend_crypto::Quorum;
use keymend_crypto::ecdsa::five_holder::{
    AwaitingPoints, NonceMessage, RoundError, SeedId, TRIPLE_COUNT, aggregate,
};
use keymend_crypto::ecdsa::{Fragment, SigningError};

use super::exemption::build_holder_event;
use super::round::{PEER_COUNT, ROUND_COST, collect_array, get_digest, list_peers};
use super::{AllHolders, FiveHolderMessage, FiveHolderResult, FiveHolderStart, FiveHolderState};
use crate::cluster::Holders;
use crate::key::KeyRecord;
use crate::sign::interface::{Aggregate, AggregateError, AttemptPlan, Progress, Report, Start};
use crate::sign::scheme::Schemes;
use crate::sign::signer::estimate_job_cost;
use crate::sign::{AttemptId, SignMessage};
use crate::{AuditEvent, Context, Instant, NodeId};

/// An attempt that this node coordinates. Each array is in the order of `peers`.
pub(super) struct FiveHolderAttempt {
    plan: AttemptPlan,
    peers: [NodeId; PEER_COUNT],
    sequence: u64,
    event: AuditEvent,
    seed_ids: [SeedId; TRIPLE_COUNT],
    /// `None` while a job computes it.
    signer: Option<AwaitingPoints>,
    points: [Option<NonceMessage>; PEER_COUNT],
    fragments: [Option<Fragment>; PEER_COUNT],
}

impl FiveHolderAttempt {
    fn is_complete(&self) -> bool {
        self.signer.is_some()
            && self.points.iter().all(Option::is_some)
            && self.fragments.iter().all(Option::is_some)
    }

    /// Runs the coordinator's round 2, adds the fragments, and verifies the signature (S4).
    ///
    /// Its own fragment never leaves the node, so one job does all three.
    fn compute_signature(self) -> Result<Aggregate, AggregateError> {
        let (Some(signer), Some(points), Some([a, b, c, d])) =
            (self.signer, collect_array(self.points), collect_array(self.fragments))
        else {
            unreachable!("the attempt is complete");
        };
        let AttemptPlan { request, target, version, .. } = self.plan;
        let own_fragment = signer.compute_fragment(&points).map_err(|error| match error {
            RoundError::InvalidPoint(peer) => AggregateError(vec![(peer, error.to_string())]),
            _ => AggregateError(Vec::new()),
        })?;
        let mut fragments = [a, b, c, d, own_fragment];
        fragments[version.share.get_index().to_offset()..].rotate_right(1);
        let signature =
            aggregate(&target, &get_digest(&request), &fragments).map_err(|error| match error {
                SigningError::InvalidEncoding { peer, .. } => {
                    AggregateError(vec![(peer, error.to_string())])
                }
                _ => AggregateError(Vec::new()),
            })?;
        Ok(Aggregate {
            signature: signature.bytes,
            recovery_id: Some(signature.recovery_id),
            unrecorded_part: Some(self.event),
        })
    }
}

fn sort_holders(mut holders: Holders) -> Holders {
    holders.sort_unstable();
    holders
}

impl FiveHolderState {
    /// Returns whether the five holders of `record` can sign, if all of them are up.
    pub(in crate::sign) fn is_usable(&self, now: Instant, record: &KeyRecord) -> bool {
        !self.suspensions.is_suspended(now, &sort_holders(record.holders))
            && !self.seeds.refreshed_keys.contains_key(&record.key_id)
            && self.find_seed_ids(record).is_some()
    }

    fn find_seed_ids(&self, record: &KeyRecord) -> Option<[SeedId; TRIPLE_COUNT]> {
        collect_array(
            Quorum::ALL.map(|triple| self.seeds.table.find_seed_id(record.get_members(triple))),
        )
    }

    pub(in crate::sign) fn close_attempt(&mut self, attempt_id: AttemptId) {
        self.attempts.remove(&attempt_id);
    }

    /// Returns the peers without a nonce point, or else those without a fragment. One of the latter
    /// need not be at fault: another holder can withhold its nonce point from it.
    pub(in crate::sign) fn list_awaited(&self, attempt_id: AttemptId) -> Option<Vec<NodeId>> {
        let FiveHolderAttempt { peers, points, fragments, .. } =
            &**self.attempts.get(&attempt_id)?;
        let has_all_points = points.iter().all(Option::is_some);
        let offsets = (0..PEER_COUNT).filter(|offset| match has_all_points {
            true => fragments[*offset].is_none(),
            false => points[*offset].is_none(),
        });
        Some(offsets.map(|offset| peers[offset]).collect())
    }

    /// Returns an attempt of which `sender` is a peer, and the offset of `sender` in its arrays.
    fn find_attempt(
        &mut self,
        attempt_id: AttemptId,
        sender: NodeId,
    ) -> Option<(&mut FiveHolderAttempt, usize)> {
        let attempt = self.attempts.get_mut(&attempt_id)?;
        let offset = attempt.peers.iter().position(|peer| *peer == sender)?;
        Some((attempt, offset))
    }

    fn suspend_holders(&mut self, context: &Context, holders: Holders) {
        self.suspensions.record_failure(context.get_now(), sort_holders(holders));
    }
}

impl Schemes {
    /// Returns whether all holders of `record` seem to have just started, and still lack their seeds.
    pub(crate) fn is_awaiting_seeds(&self, context: &Context, record: &KeyRecord) -> bool {
        let has_warmed_up = |holder: &NodeId| {
            context.peer_health.get(holder).is_some_and(|health| health.is_recovered)
        };
        self.five_holder.seeds.is_starting(context.get_now())
            && !record.holders.iter().any(has_warmed_up)
            && self.five_holder.find_seed_ids(record).is_none()
    }

    /// Starts the coordinator's round 1. Returns `None` if it lacks a seed or a link.
    pub(in crate::sign) fn start_five_holder_attempt(
        &mut self,
        context: &mut Context,
        plan: AttemptPlan,
    ) -> Option<Start> {
        self.record_ecdsa_demand(context, &plan.version.record, 1);
        let state = &mut self.five_holder;
        let version = &plan.version;
        let sequence = state.allocate_sequence(context, &version.record);
        // After a suspension, one request tests the protocol while the others use the fallback.
        state.suspensions.record_trial(context.get_now(), &sort_holders(version.record.holders));
        let prepared = state.find_seed_ids(&version.record).and_then(|seed_ids| {
            Some((
                seed_ids,
                state.prepare_round1(context, version, (context.id, sequence), seed_ids)?,
            ))
        });
        let Some((seed_ids, run_round1)) = prepared else {
            state.suspend_holders(context, version.record.holders);
            return None;
        };
        let (attempt_id, target, digest) =
            (plan.attempt_id, plan.target, get_digest(&plan.request));
        let (peers, (signer, points, fragments)) = (list_peers(version), Default::default());
        let event = build_holder_event(&plan.request, &version.record, context.id, sequence);
        context.record_authorization(&plan.request, &event);
        let attempt =
            FiveHolderAttempt { plan, peers, sequence, event, seed_ids, signer, points, fragments };
        state.attempts.insert(attempt_id, Box::new(attempt));
        self.start_signing_job(context, ROUND_COST, move || {
            FiveHolderResult::CoordinatorPoint(attempt_id, run_round1(target, digest))
        });
        Some(Start::Computing)
    }

    pub(super) fn send_five_holder_proposals(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        result: Result<AwaitingPoints, RoundError>,
    ) {
        let Some(attempt) = self.five_holder.attempts.get_mut(&attempt_id) else { return };
        let Ok(signer) = result else { return self.fail_five_holder_attempt(context, attempt_id) };
        let start = FiveHolderStart {
            proposal: attempt.plan.build_proposal(AllHolders),
            sequence: attempt.sequence,
            seed_ids: attempt.seed_ids,
            nonce: attempt.signer.insert(signer).get_message(),
        };
        for peer in attempt.peers {
            let message = FiveHolderMessage::Start(Box::new(start.clone()));
            context.send_request(peer, SignMessage::FiveHolder(message));
        }
        self.report_progress(attempt_id, Progress::Sent);
    }

    /// Stores the first nonce point of `sender`, which acknowledges the proposal.
    pub(super) fn accept_response(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        attempt_id: AttemptId,
        nonce: NonceMessage,
    ) {
        if let Some((attempt, offset)) = self.five_holder.find_attempt(attempt_id, sender)
            && attempt.points[offset].is_none()
        {
            attempt.points[offset] = Some(nonce);
            self.report_progress(attempt_id, Progress::Responded(sender));
            self.aggregate_if_complete(context, attempt_id);
        }
    }

    pub(super) fn accept_five_holder_fragment(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        attempt_id: AttemptId,
        fragment: Fragment,
    ) {
        if let Some((attempt, offset)) = self.five_holder.find_attempt(attempt_id, sender) {
            attempt.fragments[offset].get_or_insert(fragment);
            self.aggregate_if_complete(context, attempt_id);
        }
    }

    pub(super) fn accept_abort(
        &mut self,
        context: &Context,
        sender: NodeId,
        attempt_id: AttemptId,
    ) {
        if self.five_holder.find_attempt(attempt_id, sender).is_some() {
            self.fail_five_holder_attempt(context, attempt_id);
        }
    }

    fn aggregate_if_complete(&mut self, context: &mut Context, attempt_id: AttemptId) {
        if !self.five_holder.attempts[&attempt_id].is_complete() {
            return;
        }
        let Some(attempt) = self.five_holder.attempts.remove(&attempt_id) else { return };
        let cost = ROUND_COST + estimate_job_cost(&attempt.plan.request);
        self.report_progress(attempt_id, Progress::Complete);
        self.start_signing_job(context, cost, move || {
            let holders = attempt.plan.version.record.holders;
            FiveHolderResult::Aggregate(attempt_id, holders, Box::new(attempt.compute_signature()))
        });
    }

    fn fail_five_holder_attempt(&mut self, context: &Context, attempt_id: AttemptId) {
        let Some(attempt) = self.five_holder.attempts.remove(&attempt_id) else { return };
        let (holders, error) = (attempt.plan.version.record.holders, AggregateError(Vec::new()));
        self.finish_five_holder_attempt(context, attempt_id, holders, Box::new(Err(error)));
    }

    pub(super) fn finish_five_holder_attempt(
        &mut self,
        context: &Context,
        attempt_id: AttemptId,
        holders: Holders,
        result: Box<Result<Aggregate, AggregateError>>,
    ) {
        if result.is_err() {
            // The culprit is unknown. Avoiding each holder would let it affect keys that it lacks.
            self.five_holder.suspend_holders(context, holders);
        } else {
            self.five_holder.suspensions.record_success(&sort_holders(holders));
        }
        self.reports.push_back(Report::Finished(attempt_id, result));
    }

    /// Notes that an attempt has stalled after all of `holders` had responded.
    pub(in crate::sign) fn record_five_holder_stall(
        &mut self,
        context: &Context,
        holders: Holders,
    ) {
        self.five_holder.suspend_holders(context, holders);
    }
}
