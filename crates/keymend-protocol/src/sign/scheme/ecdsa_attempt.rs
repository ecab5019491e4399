//! A three-holder ECDSA attempt at its coordinator, which collects and adds the fragments.

use std::collections::btree_map::Entry;

use keymend_crypto::THRESHOLD;
use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::ecdsa::{FailureClass, Fragment, aggregate};

use super::Schemes;
use super::ecdsa::Authorization;
use super::ecdsa_round::build_request;
use crate::key::HeldVersion;
use crate::sign::interface::{Aggregate, AggregateError, AttemptPlan};
use crate::sign::signer::estimate_job_cost;
use crate::sign::{AttemptId, Proposal, SessionId, SignMessage};
use crate::{Context, NodeId};

/// The coordinator's side of an attempt, besides its own session.
pub(super) struct EcdsaAttempt {
    plan: AttemptPlan,
    proposal: Proposal,
    /// In the order of the quorum.
    fragments: [Option<Box<Fragment>>; THRESHOLD],
}

/// Adds `fragments`, and verifies the signature (S4).
fn aggregate_fragments(
    proposal: &Proposal,
    version: &HeldVersion,
    target: SigningTarget,
    fragments: &[Fragment; THRESHOLD],
) -> Result<Aggregate, AggregateError> {
    match aggregate(&build_request(proposal, &version.record, target), fragments) {
        Ok(signature) => Ok(Aggregate {
            signature: signature.bytes,
            recovery_id: Some(signature.recovery_id),
            unrecorded_part: None,
        }),
        Err(error) => Err(AggregateError(match error.get_class() {
            FailureClass::InvalidMessage(index) => vec![(index, error.to_string())],
            _ => Vec::new(),
        })),
    }
}

impl Schemes {
    /// Opens the coordinator's own session. It has authorized the request and derived `target`.
    pub(super) fn start_ecdsa_attempt(&mut self, context: &mut Context, plan: AttemptPlan) {
        let (proposal, target) = (plan.build_proposal(plan.get_quorum()), plan.target);
        let id = SessionId { coordinator: context.id, attempt_id: proposal.attempt_id };
        if let Err(reason) = self.open_session(
            context,
            id,
            &proposal,
            plan.version.clone(),
            Authorization::Verified(target),
        ) {
            context.refuse_attempt(context.id, id.attempt_id, &proposal.request, reason);
        }
        let attempt = EcdsaAttempt { plan, proposal, fragments: Default::default() };
        self.ecdsa_attempts.insert(id.attempt_id, Box::new(attempt));
    }

    /// Releases what an unfinished attempt holds here and at its signers.
    pub(super) fn close_ecdsa_attempt(&mut self, context: &mut Context, attempt_id: AttemptId) {
        let Some(attempt) = self.ecdsa_attempts.remove(&attempt_id) else { return };
        self.close_ecdsa_session(SessionId { coordinator: context.id, attempt_id });
        for peer in attempt.plan.peers {
            if context.has_link(peer) {
                context.send_message(peer, SignMessage::EcdsaCancel { attempt_id });
            }
        }
    }

    /// Returns the signers that have sent the fewest rounds. They have stopped, unless the other
    /// one withholds messages from them.
    pub(super) fn list_awaited_ecdsa(
        &self,
        context: &Context,
        attempt_id: AttemptId,
    ) -> Option<Vec<NodeId>> {
        let EcdsaAttempt { plan, proposal, fragments } = &**self.ecdsa_attempts.get(&attempt_id)?;
        let session = self.ecdsa_sessions.get(&SessionId { coordinator: context.id, attempt_id });
        let members = plan.version.record.get_members(proposal.quorum);
        let progress = [0, 1].map(|offset| {
            let mut fragments = members.iter().zip(fragments);
            (
                fragments
                    .any(|(member, fragment)| *member == plan.peers[offset] && fragment.is_some()),
                session.map(|session| {
                    (session.round2[offset].is_some(), session.round1[offset].is_some())
                }),
            )
        });
        let offsets = (0..2).filter(|offset| progress[*offset] <= progress[1 - offset]);
        Some(offsets.map(|offset| plan.peers[offset]).collect())
    }

    /// Stores the first fragment of `sender`, and aggregates once all have arrived.
    pub(super) fn accept_fragment(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        attempt_id: AttemptId,
        fragment: Box<Fragment>,
    ) {
        let Entry::Occupied(mut entry) = self.ecdsa_attempts.entry(attempt_id) else { return };
        let EcdsaAttempt { plan, proposal, fragments } = &mut **entry.get_mut();
        let members = plan.version.record.get_members(proposal.quorum);
        let Some(position) = members.iter().position(|member| *member == sender) else { return };
        fragments[position].get_or_insert(fragment);
        if fragments.iter().all(Option::is_some) {
            let EcdsaAttempt { plan, proposal, fragments } = *entry.remove();
            let fragments =
                fragments.map(|fragment| *fragment.expect("all fragments have arrived"));
            self.start_aggregation(
                context,
                attempt_id,
                estimate_job_cost(&plan.request),
                move || aggregate_fragments(&proposal, &plan.version, plan.target, &fragments),
            );
        }
    }

    /// If only this node's fragment of its session `id` is missing, returns a function that adds it.
    pub(super) fn prepare_aggregation(
        &self,
        context: &Context,
        id: SessionId,
    ) -> Option<impl FnOnce(Fragment) -> Result<Aggregate, AggregateError> + use<>> {
        let attempt =
            self.ecdsa_attempts.get(&id.attempt_id).filter(|_| id.coordinator == context.id)?;
        (attempt.fragments.iter().flatten().count() == THRESHOLD - 1).then(|| {
            let (proposal, fragments) = (attempt.proposal.clone(), attempt.fragments.clone());
            let (version, target) = (attempt.plan.version.clone(), attempt.plan.target);
            move |own: Fragment| {
                let fragments = fragments
                    .map(|fragment| fragment.map_or_else(|| own.clone(), |fragment| *fragment));
                aggregate_fragments(&proposal, &version, target, &fragments)
            }
        })
    }
}
