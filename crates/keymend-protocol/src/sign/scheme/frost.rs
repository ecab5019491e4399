//! FROST: the coordinator's request, a signer's share, and their aggregation.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::frost::{
    Nonce, NonceCommitment, SignatureShare, SigningPackage, aggregate_shares, sign_share,
    verify_signature_share,
};
use keymend_crypto::{Error, ShareIndex, THRESHOLD};

use super::pool::NonceError;
use super::{Method, SchemeResult, Schemes};
use crate::api::Request;
use crate::key::KeyRecord;
use crate::sign::interface::{Aggregate, AggregateError, AttemptPlan, Progress, Start};
use crate::sign::signer::{build_signed_event, estimate_job_cost, get_arguments, verify_request};
use crate::sign::{AttemptId, FrostStart, Proposal, Refusal, SignMessage};
use crate::{AuditEvent, Context, NodeId};

/// S6: one coordinator cannot fill a signer's whole backlog. This exceeds a correct one's window.
pub(super) const MAX_BACKLOG_PER_COORDINATOR: Duration = Duration::from_millis(40);

/// The coordinator's side of an attempt.
///
/// It computes its own share last, in the job that aggregates, so an attempt that a silent signer
/// stalls costs it no curve arithmetic.
pub(super) struct FrostAttempt {
    plan: AttemptPlan,
    proposal: Proposal,
    nonce: Nonce,
    commitments: [NonceCommitment; THRESHOLD],
    event: AuditEvent,
    /// In the order of `plan.peers`.
    shares: [Option<(ShareIndex, SignatureShare)>; 2],
}

/// The output of a signer's job.
pub(crate) struct ShareResult {
    coordinator: NodeId,
    attempt_id: AttemptId,
    request: Arc<Request>,
    record: Arc<KeyRecord>,
    result: Result<(SignatureShare, AuditEvent), Refusal>,
}

impl FrostAttempt {
    pub(super) fn list_awaited(&self) -> Vec<NodeId> {
        let peers = self.plan.peers.iter().zip(&self.shares);
        peers.filter(|(_, share)| share.is_none()).map(|(peer, _)| *peer).collect()
    }

    /// Adds this node's share to those of `peer_shares`, and verifies the sum (S4).
    fn aggregate(
        self,
        peer_shares: [(ShareIndex, SignatureShare); 2],
    ) -> Result<Aggregate, AggregateError> {
        let (proposal, AttemptPlan { version, target, .. }) = (&self.proposal, &self.plan);
        let blame = |error: Error| match error {
            Error::InvalidNonceCommitment(index) => {
                AggregateError(vec![(index, error.to_string())])
            }
            _ => AggregateError(Vec::new()),
        };
        let package = build_package(proposal, target, &self.commitments).map_err(blame)?;
        let own_share = sign_share(&package, &version.share, self.nonce).map_err(blame)?;
        let shares = proposal.quorum.get_indexes().map(|index| {
            peer_shares
                .iter()
                .find(|(peer, _)| *peer == index)
                .map_or(own_share, |(_, share)| *share)
        });
        let signature = aggregate_shares(&package, &shares).map_err(|_| {
            let culprits = peer_shares.iter().filter_map(|(index, share)| {
                let result =
                    verify_signature_share(&package, &version.record.commitments, *index, share);
                result.err().map(|error| (*index, error.to_string()))
            });
            AggregateError(culprits.collect())
        })?;
        Ok(Aggregate { signature, recovery_id: None, unrecorded_part: Some(self.event) })
    }
}

/// S2: the binding factors cover the digest of the version that this node signs with.
fn build_package(
    proposal: &Proposal,
    target: &SigningTarget,
    commitments: &[NonceCommitment; THRESHOLD],
) -> Result<SigningPackage, Error> {
    let arguments =
        get_arguments(&proposal.request).expect("a target derives from signing arguments");
    SigningPackage::new(
        target,
        &proposal.version.0,
        proposal.quorum,
        commitments,
        arguments.payload.as_bytes(),
    )
}

impl Schemes {
    /// Takes a new nonce of each of `members` (S1), and asks the other two for their shares.
    pub(super) fn start_frost_attempt(
        &mut self,
        context: &mut Context,
        plan: AttemptPlan,
    ) -> Option<Start> {
        let (now, curve) = (context.get_now(), plan.target.get_scheme().get_curve());
        let proposal = plan.build_proposal(plan.get_quorum());
        let members = plan.version.record.get_members(proposal.quorum);
        let [first, second, third] = members
            .map(|member| self.get_or_insert_commitment_pool(member, curve).take_commitment(now));
        let entries = [first?, second?, third?];
        let commitments = entries.map(|(_, commitment)| commitment);
        let mut own_nonce = None;
        for (member, (nonce_id, _)) in members.into_iter().zip(entries) {
            if member == context.id {
                own_nonce = self.get_or_insert_peer(member).process.nonces[curve as usize]
                    .take_nonce(nonce_id)
                    .ok();
            } else {
                let start = FrostStart { proposal: proposal.clone(), curve, nonce_id, commitments };
                context.send_request(member, SignMessage::FrostStart(Box::new(start)));
            }
            self.replenish_commitments(context, member, curve);
        }
        let nonce = own_nonce?;
        let event = build_signed_event(&plan.request, &plan.version.record, proposal.quorum);
        context.record_authorization(&plan.request, &event);
        let attempt = FrostAttempt { plan, proposal, nonce, commitments, event, shares: [None; 2] };
        self.frost_attempts.insert(attempt.plan.attempt_id, Box::new(attempt));
        Some(Start::Sent)
    }

    /// Stores the first share of `sender`, and aggregates once both have arrived.
    pub(super) fn accept_frost_share(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        attempt_id: AttemptId,
        share: SignatureShare,
    ) {
        let Entry::Occupied(mut entry) = self.frost_attempts.entry(attempt_id) else { return };
        let FrostAttempt { plan, shares, .. } = &mut **entry.get_mut();
        let offset = plan.peers.iter().position(|peer| *peer == sender);
        let Some(offset) = offset.filter(|offset| shares[*offset].is_none()) else { return };
        shares[offset] = plan.version.record.find_index(sender).map(|index| (index, share));
        let complete = shares[0].zip(shares[1]).map(|shares| (entry.remove(), shares));
        self.report_progress(attempt_id, Progress::Responded(sender));
        if let Some((attempt, shares)) = complete {
            let cost = estimate_job_cost(&attempt.plan.request);
            self.start_aggregation(context, attempt_id, cost, move || {
                attempt.aggregate(shares.into())
            });
        }
    }

    /// Answers a coordinator with a signature share or a refusal.
    pub(super) fn sign_frost_share(
        &mut self,
        context: &mut Context,
        coordinator: NodeId,
        start: FrostStart,
    ) {
        let FrostStart { proposal, curve, nonce_id, commitments } = start;
        let (attempt_id, request) = (proposal.attempt_id, Arc::clone(&proposal.request));
        // S1: the nonce is gone after this message, whatever its outcome.
        let peer = self.get_or_insert_peer(coordinator);
        let is_busy = peer.backlog >= MAX_BACKLOG_PER_COORDINATOR;
        let admitted = match peer.process.nonces[curve as usize].take_nonce(nonce_id) {
            // A refusal of a duplicate could overtake the share, and abort a healthy attempt.
            Err(NonceError::Consumed) => return,
            Err(NonceError::Unknown) => Err(Refusal::UnknownNonce),
            Ok(_) if is_busy => Err(Refusal::Busy),
            Ok(nonce) => context
                .admit_proposal(coordinator, &proposal, Method::Frost)
                .map(|admitted| (admitted, nonce)),
        };
        let ((version, check), nonce) = match admitted {
            Ok(admitted) => admitted,
            Err(reason) => {
                return context.refuse_attempt(coordinator, attempt_id, &request, reason);
            }
        };
        let cost = estimate_job_cost(&request);
        self.get_or_insert_peer(coordinator).backlog += cost;
        let record = Arc::clone(&version.record);
        let work = move || {
            let target = verify_request(&check, &proposal.request, &version.record.descriptor)
                .map_err(Refusal::Rejected)?;
            let share = build_package(&proposal, &target, &commitments)
                .and_then(|package| sign_share(&package, &version.share, nonce))
                .map_err(|_| Refusal::CheckFailed)?;
            Ok((share, build_signed_event(&proposal.request, &version.record, proposal.quorum)))
        };
        self.start_signing_job(context, cost, move || {
            SchemeResult::FrostShare(ShareResult {
                coordinator,
                attempt_id,
                request,
                record,
                result: work(),
            })
        });
    }

    pub(super) fn release_frost_share(&mut self, context: &mut Context, job: ShareResult) {
        let ShareResult { coordinator, attempt_id, request, record, result } = job;
        self.get_or_insert_peer(coordinator).backlog -= estimate_job_cost(&request);
        let released = result.and_then(|(share, event)| {
            context
                .record_part(Some(attempt_id), &request, &record, event)
                .map(|()| share)
                .map_err(Refusal::Rejected)
        });
        match released {
            Ok(share) => {
                context.send_message(coordinator, SignMessage::FrostShare { attempt_id, share })
            }
            Err(reason) => context.refuse_attempt(coordinator, attempt_id, &request, reason),
        }
    }
}
