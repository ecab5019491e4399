//! A signer's three ECDSA rounds. The coordinator runs the same session as the other two.
//!
//! The coordinator's round 1 travels with its proposal, so a signature takes 4 one-way delays:
//! the proposal, the other signers' round 1, round 2 and the fragments.

use std::collections::VecDeque;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::ecdsa::{
    AwaitingRound1, AwaitingRound2, FailureClass, Fragment, Round1Message, Round2Message,
    SigningError, SigningRequest, aggregate, get_peers, start_signing,
};

use super::{Method, SchemeResult, Schemes};
use crate::api::RequestError;
use crate::encoding::hash_parts;
use crate::entropy::Purpose;
use crate::key::{HeldVersion, KeyRecord};
use crate::sign::interface::{Aggregate, AggregateError, AttemptPlan, Progress, SIGNING_TIMEOUT};
use crate::sign::signer::{build_signed_event, estimate_job_cost, get_arguments, verify_request};
use crate::sign::{AttemptId, Proposal, Refusal, SessionId, SignMessage};
use crate::{Context, Instant, NodeId};

/// The estimated CPU time of one round.
const ROUND_COST: Duration = Duration::from_micros(150);
const MAX_EARLY_MESSAGE_COUNT: usize = 256;
/// Exceeds the extension message of round 1, and the VOLE message of round 2.
const MAX_EXTENSION_BYTES: usize = 32 * 1024;
const MAX_VOLE_BYTES: usize = 128 * 1024;

/// The coordinator's side of an attempt, besides its own session.
pub(super) struct EcdsaAttempt {
    plan: AttemptPlan,
    proposal: Proposal,
    /// In the order of the quorum.
    fragments: [Option<Box<Fragment>>; THRESHOLD],
}

/// One attempt at one signer.
pub(super) struct Session {
    /// Tells this session from a later one that a coordinator opens under the same ID.
    serial: u64,
    proposal: Proposal,
    record: Arc<KeyRecord>,
    /// The other two signers, in the order of the quorum and of the message arrays.
    peers: [NodeId; 2],
    stage: Stage,
    round1: [Option<Box<Round1Message>>; 2],
    round2: [Option<Box<Round2Message>>; 2],
    expires_at: Instant,
}

enum Stage {
    /// A job owns the secrets.
    Computing,
    Round1(AwaitingRound1),
    Round2(AwaitingRound2),
}

/// One peer's round 1 messages that overtook their coordinator's proposal, oldest first.
#[derive(Default)]
pub(super) struct EarlyMessages(VecDeque<(SessionId, Instant, Box<Round1Message>)>);

impl EarlyMessages {
    pub(super) fn expire_messages(&mut self, now: Instant) {
        self.0.retain(|(_, received_at, _)| now - *received_at < SIGNING_TIMEOUT);
    }

    fn push_message(&mut self, now: Instant, session_id: SessionId, message: Box<Round1Message>) {
        if self.0.len() >= MAX_EARLY_MESSAGE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((session_id, now, message));
    }

    fn take_message(&mut self, session_id: SessionId) -> Option<Box<Round1Message>> {
        let offset = self.0.iter().position(|(id, ..)| *id == session_id)?;
        self.0.remove(offset).map(|(.., message)| message)
    }
}

/// The output of one round's job.
pub(crate) struct RoundResult(SessionHandle, Result<RoundOutput, RoundError>);

#[allow(clippy::large_enum_variant, reason = "a job's result is boxed as a whole")]
enum RoundOutput {
    First((AwaitingRound1, [Round1Message; 2])),
    Second((AwaitingRound2, [Round2Message; 2])),
    Third(Fragment),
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

fn build_request(proposal: &Proposal, record: &KeyRecord, target: SigningTarget) -> SigningRequest {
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
        if let Err(reason) =
            self.open_session(context, id, &proposal, plan.version.clone(), move || Ok(target))
        {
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
                context.send(peer, SignMessage::EcdsaCancel { attempt_id });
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

    /// Opens a session for another coordinator, or refuses.
    pub(super) fn join_ecdsa_session(
        &mut self,
        context: &mut Context,
        coordinator: NodeId,
        proposal: Proposal,
        round1: Box<Round1Message>,
    ) {
        let id = SessionId { coordinator, attempt_id: proposal.attempt_id };
        if self.ecdsa_sessions.contains_key(&id) {
            return;
        }
        let is_full = self.get_peer(coordinator).session_count
            >= context.limits.ecdsa_sessions_per_peer
            || self.ecdsa_sessions.len() >= context.limits.ecdsa_sessions;
        let admitted = match is_full {
            true => Err(Refusal::Busy),
            false => self.admit_attempt(context, coordinator, &proposal, Method::EcdsaThree),
        };
        let opened = admitted.and_then(|(version, check)| {
            let (request, record) = (proposal.request.clone(), version.record.clone());
            self.open_session(context, id, &proposal, version, move || {
                verify_request(&check, &request, &record.descriptor)
            })
        });
        match opened {
            Ok(()) => self.accept_round1(context, coordinator, id, round1),
            Err(reason) => {
                context.refuse_attempt(coordinator, id.attempt_id, &proposal.request, reason)
            }
        }
    }

    pub(super) fn accept_round1(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        id: SessionId,
        message: Box<Round1Message>,
    ) {
        if message.extension.len() > MAX_EXTENSION_BYTES {
            return context
                .penalize_peer(sender, format!("extension has {} bytes", message.extension.len()));
        }
        let now = context.get_now();
        let Some(session) = self.ecdsa_sessions.get_mut(&id) else {
            if id.coordinator != context.id {
                self.get_peer(sender).process.early_messages.push_message(now, id, message);
            }
            return;
        };
        let Some(offset) = session.peers.iter().position(|peer| *peer == sender) else { return };
        session.round1[offset].get_or_insert(message);
        self.advance_session(context, id);
        if id.coordinator == context.id {
            self.report_progress(id.attempt_id, Progress::Responded(sender));
        }
    }

    /// Round 2 depends on this node's round 1, so it cannot precede the session.
    pub(super) fn accept_round2(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        id: SessionId,
        message: Box<Round2Message>,
    ) {
        if message.vole.len() > MAX_VOLE_BYTES {
            return context.penalize_peer(sender, format!("vole has {} bytes", message.vole.len()));
        }
        let Some(session) = self.ecdsa_sessions.get_mut(&id) else { return };
        let Some(offset) = session.peers.iter().position(|peer| *peer == sender) else { return };
        session.round2[offset].get_or_insert(message);
        self.advance_session(context, id);
    }

    /// Erases a session's secrets, and returns its proposal.
    pub(super) fn close_ecdsa_session(&mut self, id: SessionId) -> Option<Proposal> {
        let session = self.ecdsa_sessions.remove(&id)?;
        self.get_peer(id.coordinator).session_count -= 1;
        Some(session.proposal)
    }

    pub(super) fn abort_ecdsa_sessions_with(&mut self, context: &mut Context, peer_id: NodeId) {
        for id in self.list_sessions(|session| session.peers.contains(&peer_id)) {
            self.abort_session(context, id, Refusal::PeerUnavailable);
        }
    }

    /// P6: closes the sessions whose coordinator has given up without a message that arrived.
    pub(super) fn expire_ecdsa_sessions(&mut self, context: &mut Context) {
        let now = context.get_now();
        for id in self.list_sessions(|session| now >= session.expires_at) {
            self.close_ecdsa_session(id);
        }
    }

    fn list_sessions(&self, is_selected: impl Fn(&Session) -> bool) -> Vec<SessionId> {
        let sessions = self.ecdsa_sessions.iter();
        sessions.filter(|(_, session)| is_selected(session)).map(|(id, _)| *id).collect()
    }

    /// Runs round 1 in a job, once `authorize` has returned the key to sign with.
    fn open_session(
        &mut self,
        context: &mut Context,
        id: SessionId,
        proposal: &Proposal,
        version: HeldVersion,
        authorize: impl FnOnce() -> Result<SigningTarget, RequestError> + Send + 'static,
    ) -> Result<(), Refusal> {
        let indexes = get_peers(proposal.quorum, version.share.get_index())
            .expect("the quorum includes this node");
        let peers = indexes.map(|index| version.record.get_holder(index));
        let setups =
            peers.map(|peer| self.find_setup(peer).filter(|_| context.has_link(peer)).cloned());
        let [Some(first), Some(second)] = setups else {
            peers.into_iter().for_each(|peer| self.expedite_setup(context, peer));
            return Err(Refusal::PeerUnavailable);
        };
        let session = Session {
            serial: self.allocate_serial(),
            proposal: proposal.clone(),
            record: version.record.clone(),
            peers,
            stage: Stage::Computing,
            round1: peers.map(|peer| self.get_peer(peer).process.early_messages.take_message(id)),
            round2: [None, None],
            expires_at: proposal.get_deadline(context.get_now()),
        };
        self.ecdsa_sessions.insert(id, Box::new(session));
        self.get_peer(id.coordinator).session_count += 1;
        let (proposal, entropy) = (proposal.clone(), context.entropy.clone());
        let work = move || {
            let request = build_request(
                &proposal,
                &version.record,
                authorize().map_err(RoundError::Rejected)?,
            );
            let share = version.share.expose_secret().expose_bytes();
            let inputs =
                [share, &request.attempt, &request.digest, &request.target.get_additive_tweak()];
            let mut rng = entropy.create_bound_generator(Purpose::EcdsaRound1, &inputs);
            start_signing(&request, &version.share, [first, second], &mut rng)
                .map_err(RoundError::Failed)
        };
        self.run_round(context, id, work, RoundOutput::First);
        Ok(())
    }

    /// Starts the next round if both of its messages have arrived.
    fn advance_session(&mut self, context: &mut Context, id: SessionId) {
        let Some(session) = self.ecdsa_sessions.get_mut(&id) else { return };
        match (
            std::mem::replace(&mut session.stage, Stage::Computing),
            &mut session.round1,
            &mut session.round2,
        ) {
            (Stage::Round1(signer), messages @ [Some(_), Some(_)], _) => {
                let [first, second] = take_pair(messages);
                let entropy = context.entropy.clone();
                let work = move || {
                    let mut rng = entropy.create_generator(Purpose::EcdsaRound2);
                    signer.run_round2([&first, &second], &mut rng).map_err(RoundError::Failed)
                };
                self.run_round(context, id, work, RoundOutput::Second);
            }
            (Stage::Round2(signer), _, messages @ [Some(_), Some(_)]) => {
                let [first, second] = take_pair(messages);
                let work = move || signer.run_round3([&first, &second]).map_err(RoundError::Failed);
                self.run_round(context, id, work, RoundOutput::Third);
            }
            (stage, ..) => session.stage = stage,
        }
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
            Ok(RoundOutput::First(output)) => self.send_round1(context, handle.id, output),
            Ok(RoundOutput::Second(output)) => self.send_round2(context, handle.id, output),
            Ok(RoundOutput::Third(fragment)) => self.send_fragment(context, handle.id, fragment),
            Err(error) => self.handle_round_error(context, &handle, is_open, error),
        }
    }

    fn send_round1(
        &mut self,
        context: &mut Context,
        id: SessionId,
        (signer, messages): (AwaitingRound1, [Round1Message; 2]),
    ) {
        let session = self.set_stage(id, Stage::Round1(signer));
        let proposal = session.proposal.clone();
        for (peer, message) in session.peers.into_iter().zip(messages.map(Box::new)) {
            if id.coordinator == context.id {
                context.send_request(
                    peer,
                    SignMessage::EcdsaStart { proposal: proposal.clone(), round1: message },
                );
            } else {
                context.send(peer, SignMessage::EcdsaRound1 { session_id: id, message });
            }
        }
        self.advance_session(context, id);
        if id.coordinator == context.id {
            self.report_progress(id.attempt_id, Progress::Sent);
        }
    }

    fn send_round2(
        &mut self,
        context: &mut Context,
        id: SessionId,
        (signer, messages): (AwaitingRound2, [Round2Message; 2]),
    ) {
        let peers = self.set_stage(id, Stage::Round2(signer)).peers;
        for (peer, message) in peers.into_iter().zip(messages.map(Box::new)) {
            context.send(peer, SignMessage::EcdsaRound2 { session_id: id, message });
        }
        self.advance_session(context, id);
    }

    fn send_fragment(&mut self, context: &mut Context, id: SessionId, fragment: Fragment) {
        let Session { proposal, record, .. } = &*self.ecdsa_sessions[&id];
        let (request, event) = (
            proposal.request.clone(),
            build_signed_event(&proposal.request, record, proposal.quorum),
        );
        if let Err(error) = context.record_release(&request, event) {
            return self.abort_session(context, id, Refusal::Rejected(error));
        }
        self.close_ecdsa_session(id);
        context.send(
            id.coordinator,
            SignMessage::EcdsaFragment { attempt_id: id.attempt_id, fragment: Box::new(fragment) },
        );
    }

    fn set_stage(&mut self, id: SessionId, stage: Stage) -> &Session {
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
            RoundError::Rejected(error) => Refusal::Rejected(error),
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

    fn abort_session(&mut self, context: &mut Context, id: SessionId, reason: Refusal) {
        if let Some(proposal) =
            self.close_ecdsa_session(id).filter(|_| context.has_link(id.coordinator))
        {
            context.refuse_attempt(id.coordinator, id.attempt_id, &proposal.request, reason);
        }
    }
}

fn take_pair<T>(messages: &mut [Option<T>; 2]) -> [T; 2] {
    messages.each_mut().map(|message| message.take().expect("both messages have arrived"))
}
