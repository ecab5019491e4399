//! The jobs of a three-holder ECDSA session, and the messages that they yield.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::ecdsa::{
    AwaitingRound1, AwaitingRound2, FailureClass, Fragment, Round1Message, Round2Message,
    SigningError, SigningRequest, start_signing,
};

use super::ecdsa::{Authorization, Preparation, Session, SessionStage};
use super::{SchemeResult, Schemes};
use crate::Context;
use crate::api::RequestError;
use crate::authorize::SignatureCheck;
use crate::encoding::hash_parts;
use crate::entropy::Purpose;
use crate::key::{HeldVersion, KeyRecord};
use crate::sign::interface::{Aggregate, AggregateError, Progress, Report};
use crate::sign::signer::{build_signed_event, get_arguments, verify_request};
use crate::sign::{AttemptId, Proposal, Refusal, SessionId, SignMessage, VoleMessage};

/// The estimated CPU time of one round.
const ROUND_COST: Duration = Duration::from_micros(80);
/// Below this round trip, a signer sends the coordinator its round 2 together with its fragment, which
/// saves a packet. Above it, a retry must know at once which signer has stopped (S5).
const MAX_COALESCING_ROUND_TRIP: Duration = Duration::from_millis(10);

/// The output of one round's job.
pub(crate) struct RoundResult(SessionHandle, Result<RoundOutput, RoundError>);

#[allow(clippy::large_enum_variant, reason = "a job's result is boxed as a whole")]
enum RoundOutput {
    Verified(HeldVersion, SigningTarget),
    Proposal,
    First((AwaitingRound1, [Round1Message; 2])),
    Second((AwaitingRound2, [Round2Message; 2])),
    Third(Fragment),
    /// The coordinator's round 3 and the aggregation, if the other fragments had arrived.
    Aggregated(Result<Aggregate, AggregateError>),
}

/// Why a round produced nothing.
enum RoundError {
    Rejected(RequestError),
    Failed(SigningError),
}

/// Identifies a session in a job's continuation, which can run after the session has closed.
struct SessionHandle {
    id: SessionId,
    serial: u64,
    record: Arc<KeyRecord>,
}

pub(super) fn build_request(
    proposal: &Proposal,
    record: &KeyRecord,
    target: SigningTarget,
) -> SigningRequest {
    let AttemptId { signing_id, number } = proposal.attempt_id;
    let parts: [&[u8]; 4] =
        [&signing_id.to_be_bytes(), &number.to_be_bytes(), &record.key_id.0, &proposal.version.0];
    let digest = get_arguments(&proposal.request)
        .ok()
        .and_then(|arguments| arguments.payload.as_bytes().try_into().ok());
    SigningRequest {
        attempt: hash_parts("keymend/1/ecdsa-attempt", &parts),
        quorum: proposal.quorum,
        target,
        digest: digest.expect("an ECDSA target derives only from a request with a digest"),
    }
}

impl Schemes {
    /// Starts the next round if both of its VOLEs or messages have arrived.
    pub(super) fn advance_session(&mut self, context: &mut Context, id: SessionId) {
        let Some(session) = self.ecdsa_sessions.get_mut(&id) else { return };
        match (
            std::mem::replace(&mut session.stage, SessionStage::Computing),
            &mut session.round1,
            &mut session.round2,
        ) {
            (SessionStage::Preparing(preparation), ..) if preparation.is_complete() => {
                self.start_round1(context, id, *preparation)
            }
            (SessionStage::Round1(signer), messages @ [Some(_), Some(_)], _) => {
                let [first, second] = take_pair(messages);
                let (messages, mut voles) =
                    ([first.message, second.message], [first.vole, second.vole]);
                if let Some(offset) = voles.iter().position(Option::is_none) {
                    let (peer, message) = (session.peers[offset], &messages[offset]);
                    let numbers =
                        self.get_vole_pool(peer).sender_halves.find_missing_numbers(message);
                    let message = VoleMessage::Missing { setup_id: message.setup_id, numbers };
                    context.send_message(peer, SignMessage::Vole(message));
                    return self.abort_session(context, id, Refusal::PeerUnavailable);
                }
                let voles = take_pair(&mut voles);
                let work = move || {
                    signer
                        .run_round2([&messages[0], &messages[1]], voles)
                        .map_err(RoundError::Failed)
                };
                self.run_round(context, id, work, RoundOutput::Second);
            }
            (SessionStage::Round2(signer), _, messages @ [Some(_), Some(_)]) => {
                let [first, second] = take_pair(messages);
                let work = move || signer.run_round3([&first, &second]).map_err(RoundError::Failed);
                let Some(aggregate) = self.prepare_aggregation(context, id) else {
                    return self.run_round(context, id, work, RoundOutput::Third);
                };
                self.report_progress(id.attempt_id, Progress::Complete);
                self.run_round(context, id, move || work().map(aggregate), RoundOutput::Aggregated);
            }
            (stage, ..) => session.stage = stage,
        }
    }

    /// Proposes the coordinator's session `id`, which waits for a refill. An empty job keeps it behind
    /// the sessions whose round 1 is queued, or it would take their VOLEs at the other signers.
    pub(super) fn queue_proposals(&mut self, context: &mut Context, id: SessionId) {
        self.run_round(context, id, || Ok(()), |()| RoundOutput::Proposal);
    }

    /// Verifies the request of session `id` in a job of its own, so that a forgery consumes no VOLE.
    pub(super) fn start_verification(
        &mut self,
        context: &mut Context,
        id: SessionId,
        version: HeldVersion,
        check: SignatureCheck,
    ) {
        let request = self.ecdsa_sessions[&id].proposal.request.clone();
        let work = move || {
            let target = verify_request(&check, &request, &version.record.descriptor);
            Ok(RoundOutput::Verified(version, target.map_err(RoundError::Rejected)?))
        };
        self.run_round(context, id, work, std::convert::identity);
    }

    fn start_round1(&mut self, context: &mut Context, id: SessionId, preparation: Preparation) {
        let Preparation { version, authorization, mut voles } = preparation;
        let (proposal, entropy) =
            (self.ecdsa_sessions[&id].proposal.clone(), context.entropy.clone());
        let work = move || {
            let target = match authorization {
                Authorization::Verified(target) => target,
                Authorization::Unverified(check) => {
                    verify_request(&check, &proposal.request, &version.record.descriptor)
                        .map_err(RoundError::Rejected)?
                }
            };
            let request = build_request(&proposal, &version.record, target);
            let share = version.share.expose_secret().expose_bytes();
            let inputs =
                [share, &request.attempt, &request.digest, &request.target.get_additive_tweak()];
            let mut rng = entropy.create_bound_generator(Purpose::EcdsaRound1, &inputs);
            start_signing(&request, &version.share, take_pair(&mut voles), &mut rng)
                .map_err(RoundError::Failed)
        };
        self.run_round(context, id, work, RoundOutput::First);
    }

    fn run_round<T: Send + 'static>(
        &mut self,
        context: &mut Context,
        id: SessionId,
        work: impl FnOnce() -> Result<T, RoundError> + Send + 'static,
        wrap_output: fn(T) -> RoundOutput,
    ) {
        let session = &self.ecdsa_sessions[&id];
        let handle = SessionHandle { id, serial: session.serial, record: session.record.clone() };
        self.start_signing_job(context, ROUND_COST, move || {
            SchemeResult::EcdsaRound(RoundResult(handle, work().map(wrap_output)))
        });
    }

    /// Sends the messages of a round, if its session is still open.
    pub(super) fn finish_round(
        &mut self,
        context: &mut Context,
        RoundResult(handle, result): RoundResult,
    ) {
        let session = self.ecdsa_sessions.get(&handle.id);
        let is_open = session.is_some_and(|session| session.serial == handle.serial);
        match result {
            Ok(_) if !is_open => {}
            Ok(RoundOutput::Verified(version, target)) => {
                self.acquire_voles(context, handle.id, version, Authorization::Verified(target))
            }
            Ok(RoundOutput::Proposal) if session.is_some_and(|session| session.is_proposed) => {}
            Ok(RoundOutput::Proposal) => self.send_proposals(context, handle.id, [None, None]),
            Ok(RoundOutput::First(output)) => self.send_round1(context, handle.id, output),
            Ok(RoundOutput::Second(output)) => self.send_round2(context, handle.id, output),
            Ok(RoundOutput::Third(fragment)) => self.send_fragment(context, handle.id, fragment),
            Ok(RoundOutput::Aggregated(result)) => {
                if self.release_session(context, handle.id).is_some() {
                    self.ecdsa_attempts.remove(&handle.id.attempt_id);
                    self.reports
                        .push_back(Report::Finished(handle.id.attempt_id, Box::new(result)));
                }
            }
            Err(error) => self.handle_round_error(context, &handle, is_open, error),
        }
    }

    fn send_round1(
        &mut self,
        context: &mut Context,
        id: SessionId,
        (signer, messages): (AwaitingRound1, [Round1Message; 2]),
    ) {
        let session = self.set_stage(id, SessionStage::Round1(signer));
        let Proposal { request, quorum, .. } = &session.proposal;
        context
            .record_authorization(request, &build_signed_event(request, &session.record, *quorum));
        let peers = session.peers;
        if !session.is_proposed {
            self.send_proposals(context, id, messages.map(|message| Some(Box::new(message))));
        } else {
            for (peer, message) in peers.into_iter().zip(messages.map(Box::new)) {
                context.send_message(peer, SignMessage::EcdsaRound1 { session_id: id, message });
            }
            if id.coordinator == context.id {
                self.report_progress(id.attempt_id, Progress::Delayed);
            }
        }
        self.advance_session(context, id);
    }

    /// Opens the coordinator's session `id` at the other two signers.
    fn send_proposals(
        &mut self,
        context: &mut Context,
        id: SessionId,
        messages: [Option<Box<Round1Message>>; 2],
    ) {
        let session = self.ecdsa_sessions.get_mut(&id).expect("the session is open");
        session.is_proposed = true;
        for (peer, round1) in session.peers.into_iter().zip(messages) {
            context.send_request(
                peer,
                SignMessage::EcdsaStart { proposal: session.proposal.clone(), round1 },
            );
        }
        self.report_progress(id.attempt_id, Progress::Sent);
    }

    fn send_round2(
        &mut self,
        context: &mut Context,
        id: SessionId,
        (signer, messages): (AwaitingRound2, [Round2Message; 2]),
    ) {
        let session = self.set_stage(id, SessionStage::Round2(signer));
        let is_near = session
            .peers
            .iter()
            .all(|peer| context.get_health(*peer).get_round_trip() < MAX_COALESCING_ROUND_TRIP);
        for (peer, message) in session.peers.into_iter().zip(messages.map(Box::new)) {
            if is_near && peer == id.coordinator {
                session.deferred_round2 = Some(message);
            } else {
                context.send_message(peer, SignMessage::EcdsaRound2 { session_id: id, message });
            }
        }
        self.advance_session(context, id);
    }

    fn send_fragment(&mut self, context: &mut Context, id: SessionId, fragment: Fragment) {
        let Some(session) = self.release_session(context, id) else { return };
        let (attempt_id, fragment) = (id.attempt_id, Box::new(fragment));
        context.send_message(id.coordinator, SignMessage::EcdsaFragment { attempt_id, fragment });
        // In this order, one job of the coordinator runs its round 3 and the aggregation.
        if let Some(message) = session.deferred_round2 {
            context
                .send_message(id.coordinator, SignMessage::EcdsaRound2 { session_id: id, message });
        }
    }

    /// Records the audit event that must precede any use of this node's fragment, and closes the
    /// session. Returns `None` if the fragment must not be used.
    fn release_session(&mut self, context: &mut Context, id: SessionId) -> Option<Box<Session>> {
        let Session { proposal, record, .. } = &*self.ecdsa_sessions[&id];
        let (request, event) = (
            proposal.request.clone(),
            build_signed_event(&proposal.request, record, proposal.quorum),
        );
        let attempt_id = (id.coordinator != context.id).then_some(id.attempt_id);
        if let Err(error) = context.record_part(attempt_id, &request, record, event) {
            self.abort_session(context, id, Refusal::Rejected(error));
            return None;
        }
        self.close_ecdsa_session(id)
    }

    pub(super) fn set_stage(&mut self, id: SessionId, stage: SessionStage) -> &mut Session {
        let session =
            self.ecdsa_sessions.get_mut(&id).expect("a continuation runs only for an open session");
        session.stage = stage;
        session
    }

    /// A culprit is penalized even if its session has closed, or cancelling it would hide a cheat.
    fn handle_round_error(
        &mut self,
        context: &mut Context,
        handle: &SessionHandle,
        is_open: bool,
        error: RoundError,
    ) {
        let reason = match error {
            RoundError::Rejected(error) => {
                self.get_or_insert_peer(handle.id.coordinator).has_forged_request = true;
                Refusal::Rejected(error)
            }
            RoundError::Failed(error) => {
                let problem = format!("key_id {}: {error}", handle.record.key_id);
                match error.get_class() {
                    FailureClass::Retry => Refusal::PeerUnavailable,
                    FailureClass::Unattributed => Refusal::CheckFailed,
                    FailureClass::InvalidMessage(index) => {
                        context.penalize_peer(handle.record.get_holder(index), problem);
                        Refusal::CheckFailed
                    }
                    FailureClass::Cheating(index) => {
                        if is_open {
                            self.abort_session(context, handle.id, Refusal::CheckFailed);
                        }
                        return self.quarantine_peer(
                            context,
                            handle.record.get_holder(index),
                            problem,
                        );
                    }
                }
            }
        };
        if is_open {
            self.abort_session(context, handle.id, reason);
        }
    }
}

fn take_pair<T>(messages: &mut [Option<T>; 2]) -> [T; 2] {
    messages.each_mut().map(|message| message.take().expect("both messages have arrived"))
}
