//! The session of a holder other than the coordinator.

use std::sync::Arc;

use keymend_crypto::ecdsa::Fragment;
use keymend_crypto::ecdsa::five_holder::{AwaitingPoints, NonceMessage, RoundError, SequenceError};

use super::exemption::{build_holder_event, get_attempt_counter};
use super::round::{PEER_COUNT, ROUND_COST, collect_array, get_digest, list_peers};
use super::{FiveHolderMessage, FiveHolderResult, FiveHolderStart, FiveHolderState};
use crate::api::{Request, RequestError};
use crate::key::KeyRecord;
use crate::sign::scheme::{Method, Schemes};
use crate::sign::signer::verify_request;
use crate::sign::{Refusal, SessionId};
use crate::{AuditEvent, Context, Instant, NodeId};

/// One attempt at one holder.
pub(super) struct Session {
    serial: u64,
    request: Arc<Request>,
    record: Arc<KeyRecord>,
    event: AuditEvent,
    pub(super) peers: [NodeId; PEER_COUNT],
    /// `None` while a job owns the secrets.
    signer: Option<AwaitingPoints>,
    /// The first message on the link with each of `peers`.
    points: [Option<NonceMessage>; PEER_COUNT],
    pub(super) expires_at: Instant,
}

/// Tells a job's session from a later one that the coordinator opens under the same ID.
#[derive(Clone, Copy)]
pub(crate) struct SessionHandle {
    id: SessionId,
    serial: u64,
}

/// Why a holder opens no session.
enum Denial {
    Refused(Refusal),
    /// The coordinator must use three holders.
    Unavailable,
    /// The message is a duplicate. An answer could fail an attempt that is about to succeed.
    Duplicate,
}

impl FiveHolderState {
    fn find_session(&mut self, id: SessionId) -> Option<&mut Session> {
        Some(self.sessions.get_mut(&id.coordinator)?.get_mut(&id.attempt_id)?)
    }

    fn find_job_session(&mut self, handle: SessionHandle) -> Option<&mut Session> {
        self.find_session(handle.id).filter(|session| session.serial == handle.serial)
    }

    fn remove_session(&mut self, handle: SessionHandle) -> Option<Box<Session>> {
        self.find_job_session(handle)?;
        let sessions = self.sessions.get_mut(&handle.id.coordinator)?;
        let session = sessions.remove(&handle.id.attempt_id);
        // Every input counts the sessions, which visits each entry.
        if sessions.is_empty() {
            self.sessions.remove(&handle.id.coordinator);
        }
        session
    }

    fn abort_session(&mut self, context: &mut Context, handle: SessionHandle, error: &RoundError) {
        let Some(session) = self.remove_session(handle) else { return };
        if let RoundError::InvalidPoint(index) = error {
            let problem = format!("key_id {}: {error}", session.record.key_id);
            context.penalize_peer(session.record.get_holder(*index), problem);
        }
        let SessionId { coordinator, attempt_id } = handle.id;
        context.send_message(coordinator, FiveHolderMessage::Abort { attempt_id });
    }

    fn reject_request(
        &mut self,
        context: &mut Context,
        handle: SessionHandle,
        error: RequestError,
    ) {
        let Some(session) = self.remove_session(handle) else { return };
        let SessionId { coordinator, attempt_id } = handle.id;
        context.refuse_attempt(coordinator, attempt_id, &session.request, Refusal::Rejected(error));
    }
}

impl Schemes {
    /// Opens a session for another coordinator, or tells it why not.
    pub(super) fn join_five_holder_session(
        &mut self,
        context: &mut Context,
        coordinator: NodeId,
        start: &FiveHolderStart,
    ) {
        let attempt_id = start.proposal.attempt_id;
        match self.open_five_holder_session(context, SessionId { coordinator, attempt_id }, start) {
            Ok(()) | Err(Denial::Duplicate) => {}
            Err(Denial::Unavailable) => {
                context.send_message(coordinator, FiveHolderMessage::Abort { attempt_id })
            }
            Err(Denial::Refused(reason)) => {
                context.refuse_attempt(coordinator, attempt_id, &start.proposal.request, reason);
            }
        }
    }

    /// Starts a job that verifies the client's request and runs round 1.
    fn open_five_holder_session(
        &mut self,
        context: &mut Context,
        id: SessionId,
        FiveHolderStart { proposal, sequence, seed_ids, nonce }: &FiveHolderStart,
    ) -> Result<(), Denial> {
        let (now, coordinator) = (context.get_now(), id.coordinator);
        let sessions = self.five_holder.sessions.entry(coordinator).or_default();
        if sessions.contains_key(&id.attempt_id) {
            return Err(Denial::Duplicate);
        }
        if sessions.len() >= context.limits.five_holder_sessions_per_peer {
            return Err(Denial::Refused(Refusal::Busy));
        }
        let (version, check) = context
            .admit_proposal(coordinator, proposal, Method::EcdsaFive)
            .map_err(Denial::Refused)?;
        // S5: after a partition, each link resumes by its own timer, and the coordinator sees only its own.
        let is_stalled = |peer: &NodeId| {
            *peer != coordinator
                && context.peer_health.get(peer).is_some_and(|health| health.has_outage(now))
        };
        if let Some(peer) = list_peers(&version).into_iter().find(is_stalled) {
            context.probe_peer(peer);
            return Err(Denial::Refused(Refusal::NotLinked));
        }
        let handle = SessionHandle { id, serial: self.allocate_serial() };
        let state = &mut self.five_holder;
        let run_round1 =
            (state.prepare_round1(context, &version, (coordinator, *sequence), *seed_ids))
                .ok_or(Denial::Unavailable)?;
        // S8: the context is recorded before its nonce point exists. No hint shortens that record.
        let process =
            (coordinator, context.links.get_boot_id(coordinator).ok_or(Denial::Unavailable)?);
        let retained_until = now + context.limits.triple_seed_lifetime;
        match state.used_contexts.record_attempt(
            process,
            get_attempt_counter(*sequence),
            retained_until,
        ) {
            Ok(()) => {}
            Err(SequenceError::Repeated) => return Err(Denial::Duplicate),
            Err(SequenceError::BelowWindow) => return Err(Denial::Unavailable),
        }
        let peers = list_peers(&version);
        let points = peers.map(|peer| match peer == coordinator {
            true => Some(*nonce),
            false => state.early_points.get_mut(&peer)?.take_message(id),
        });
        let (request, record) = (proposal.request.clone(), version.record);
        let session = Session {
            serial: handle.serial,
            request: request.clone(),
            record: record.clone(),
            event: build_holder_event(&request, &record, context.id, *sequence),
            peers,
            signer: None,
            points,
            expires_at: proposal.get_deadline(now),
        };
        state.sessions.entry(coordinator).or_default().insert(id.attempt_id, Box::new(session));
        self.record_ecdsa_demand(context, &record, 1);
        self.start_signing_job(context, 2 * ROUND_COST, move || {
            let target = verify_request(&check, &request, &record.descriptor);
            FiveHolderResult::HolderPoint(
                handle,
                target.map(|target| run_round1(target, get_digest(&request))),
            )
        });
        Ok(())
    }

    pub(super) fn send_point(
        &mut self,
        context: &mut Context,
        handle: SessionHandle,
        result: Result<Result<AwaitingPoints, RoundError>, RequestError>,
    ) {
        let signer = match result {
            Ok(Ok(signer)) => signer,
            Ok(Err(error)) => return self.five_holder.abort_session(context, handle, &error),
            Err(error) => return self.five_holder.reject_request(context, handle, error),
        };
        let Some(session) = self.five_holder.find_job_session(handle) else { return };
        context.record_authorization(&session.request, &session.event);
        let nonce = session.signer.insert(signer).get_message();
        let peers = session.peers;
        self.broadcast_point(context, handle.id, &peers, nonce);
        self.start_round2_if_complete(context, handle.id);
    }

    /// S8: a point counts only for the holder at the other end of its link.
    pub(super) fn accept_point(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        id: SessionId,
        nonce: NonceMessage,
    ) {
        let Some(session) = self.five_holder.find_session(id) else {
            let early_points = self.five_holder.early_points.entry(sender).or_default();
            return early_points.push_message(context.get_now(), id, nonce);
        };
        let Some(offset) = session.peers.iter().position(|peer| *peer == sender) else { return };
        session.points[offset].get_or_insert(nonce);
        self.start_round2_if_complete(context, id);
    }

    /// S8: nothing shortens the wait for all 5 points.
    fn start_round2_if_complete(&mut self, context: &mut Context, id: SessionId) {
        if let Some(session) = self.five_holder.find_session(id)
            && let Some(points) = collect_array(session.points)
            && let Some(signer) = session.signer.take()
        {
            let handle = SessionHandle { id, serial: session.serial };
            self.start_signing_job(context, ROUND_COST, move || {
                FiveHolderResult::Fragment(
                    handle,
                    signer.get_message(),
                    signer.compute_fragment(&points),
                )
            });
        }
    }

    pub(super) fn release_five_holder_fragment(
        &mut self,
        context: &mut Context,
        handle: SessionHandle,
        nonce: NonceMessage,
        result: Result<Fragment, RoundError>,
    ) {
        let state = &mut self.five_holder;
        let fragment = match result {
            Ok(fragment) => Box::new(fragment),
            Err(error) => return state.abort_session(context, handle, &error),
        };
        let Some(session) = state.remove_session(handle) else { return };
        let Session { request, record, event, .. } = *session;
        let SessionId { coordinator, attempt_id } = handle.id;
        if let Err(error) = context.record_part(Some(attempt_id), &request, &record, event) {
            let reason = Refusal::Rejected(error);
            return context.refuse_attempt(coordinator, attempt_id, &request, reason);
        }
        let nonce = state.deferred_points.contains_key(&nonce.context).then(|| Box::new(nonce));
        let audit_delay_us = context.audit_delay.get_delay(context.get_now()).as_micros() as u32;
        let message = FiveHolderMessage::Fragment { attempt_id, fragment, nonce, audit_delay_us };
        context.send_message(coordinator, message);
    }
}
