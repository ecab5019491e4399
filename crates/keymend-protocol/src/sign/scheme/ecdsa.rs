//! A signer's session of three-holder ECDSA. The coordinator runs the same session as the other two.
//!
//! The coordinator's round 1 travels with its proposal, so a signature takes 4 one-way delays:
//! the proposal, the other signers' round 1, round 2 and the fragments. A coordinator that lacks a VOLE
//! sends its proposal at once, so the refills of all signers overlap and add at most 2 delays.

use std::sync::Arc;

use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::ecdsa::{
    AwaitingRound1, AwaitingRound2, ReceiverVole, Round1Message, Round2Message, SenderVole,
    get_peers,
};

use super::frost::MAX_BACKLOG_PER_COORDINATOR;
use super::{Method, Schemes};
use crate::authorize::SignatureCheck;
use crate::key::{HeldVersion, KeyRecord};
use crate::sign::interface::Progress;
use crate::sign::{Proposal, Refusal, SessionId};
use crate::{Context, Instant, NodeId};

/// One attempt at one signer.
pub(super) struct Session {
    /// Tells this session from a later one that a coordinator opens under the same ID.
    pub(super) serial: u64,
    pub(super) proposal: Proposal,
    /// Whether the coordinator has sent `proposal`.
    pub(super) is_proposed: bool,
    pub(super) record: Arc<KeyRecord>,
    /// The other two signers, in the order of the quorum and of the message arrays.
    pub(super) peers: [NodeId; 2],
    pub(super) stage: SessionStage,
    pub(super) round1: [Option<ReceivedRound1>; 2],
    pub(super) round2: [Option<Box<Round2Message>>; 2],
    /// This signer's round 2 for the coordinator, if it travels with the fragment.
    pub(super) deferred_round2: Option<Box<Round2Message>>,
    expires_at: Instant,
}

pub(super) enum SessionStage {
    Preparing(Box<Preparation>),
    /// A job owns the secrets.
    Computing,
    Round1(AwaitingRound1),
    Round2(AwaitingRound2),
}

/// The inputs of round 1.
pub(super) struct Preparation {
    pub(super) version: HeldVersion,
    pub(super) authorization: Authorization,
    /// The VOLEs in which this node is the receiver. None of them ever returns to its pool (S10).
    pub(super) voles: [Option<ReceiverVole>; 2],
}

impl Preparation {
    pub(super) fn is_complete(&self) -> bool {
        self.voles.iter().all(Option::is_some)
    }
}

/// Whether this node has verified the client's signature and derived the key to sign with.
pub(super) enum Authorization {
    Verified(SigningTarget),
    Unverified(SignatureCheck),
}

/// A round 1 message, and the half of the VOLE that it names unless the pool lacked it.
pub(super) struct ReceivedRound1 {
    pub(super) message: Box<Round1Message>,
    pub(super) vole: Option<SenderVole>,
}

/// One peer's round 1 messages that overtook their coordinator's proposal, oldest first.
pub(super) type EarlyMessages = super::early::EarlyMessages<ReceivedRound1, 256>;

impl Schemes {
    /// Opens a session for another coordinator, or refuses.
    pub(super) fn join_ecdsa_session(
        &mut self,
        context: &mut Context,
        coordinator: NodeId,
        proposal: Proposal,
        round1: Option<Box<Round1Message>>,
    ) {
        let id = SessionId { coordinator, attempt_id: proposal.attempt_id };
        if self.ecdsa_sessions.contains_key(&id) {
            return;
        }
        let is_full = self.get_or_insert_peer(coordinator).session_count
            >= context.limits.ecdsa_sessions_per_peer
            || self.ecdsa_sessions.len() >= context.limits.ecdsa_sessions
            // No pool of VOLEs bounds the verification jobs of such a coordinator.
            || (self.get_or_insert_peer(coordinator).has_forged_request
                && self.backlog >= MAX_BACKLOG_PER_COORDINATOR);
        let admitted = match is_full {
            true => Err(Refusal::Busy),
            false => context.admit_proposal(coordinator, &proposal, Method::EcdsaThree),
        };
        let opened = admitted.and_then(|(version, check)| {
            self.open_session(context, id, &proposal, version, Authorization::Unverified(check))
        });
        match (opened, round1) {
            (Ok(()), Some(round1)) => self.accept_round1(context, coordinator, id, round1),
            (Ok(()), None) => {}
            (Err(reason), round1) => {
                drop(round1.and_then(|round1| {
                    self.get_vole_pool(coordinator).sender_halves.take_half(&round1)
                }));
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
        let message = ReceivedRound1 {
            vole: self.get_vole_pool(sender).sender_halves.take_half(&message),
            message,
        };
        let now = context.get_now();
        let Some(session) = self.ecdsa_sessions.get_mut(&id) else {
            if id.coordinator != context.id {
                self.get_or_insert_peer(sender)
                    .process
                    .early_messages
                    .push_message(now, id, message);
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
        let Some(session) = self.ecdsa_sessions.get_mut(&id) else { return };
        let Some(offset) = session.peers.iter().position(|peer| *peer == sender) else { return };
        session.round2[offset].get_or_insert(message);
        self.advance_session(context, id);
    }

    /// Removes a session. Its secrets are erased when the caller drops it.
    pub(super) fn close_ecdsa_session(&mut self, id: SessionId) -> Option<Box<Session>> {
        let session = self.ecdsa_sessions.remove(&id)?;
        self.get_or_insert_peer(id.coordinator).session_count -= 1;
        if matches!(session.stage, SessionStage::Preparing(_)) {
            for peer in session.peers {
                self.get_vole_pool(peer).waiters.retain(|(_, waiter)| *waiter != id);
            }
        }
        Some(session)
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

    /// Runs round 1 as soon as the session has a VOLE with each of the other signers.
    pub(super) fn open_session(
        &mut self,
        context: &mut Context,
        id: SessionId,
        proposal: &Proposal,
        version: HeldVersion,
        authorization: Authorization,
    ) -> Result<(), Refusal> {
        let indexes = get_peers(proposal.quorum, version.share.get_index())
            .expect("the quorum includes this node");
        let peers = indexes.map(|index| version.record.get_holder(index));
        if !peers.iter().all(|peer| context.has_link(*peer)) {
            return Err(Refusal::NotLinked);
        }
        if peers.iter().any(|peer| self.find_setup(*peer).is_none()) {
            peers.into_iter().for_each(|peer| self.expedite_setup(context, peer));
            return Err(Refusal::PeerUnavailable);
        }
        let session = Session {
            serial: self.allocate_serial(),
            proposal: proposal.clone(),
            is_proposed: id.coordinator != context.id,
            record: version.record.clone(),
            peers,
            stage: SessionStage::Computing,
            round1: peers
                .map(|peer| self.get_or_insert_peer(peer).process.early_messages.take_message(id)),
            round2: [None, None],
            deferred_round2: None,
            expires_at: proposal.get_deadline(context.get_now()),
        };
        self.ecdsa_sessions.insert(id, Box::new(session));
        self.get_or_insert_peer(id.coordinator).session_count += 1;
        match authorization {
            Authorization::Unverified(check) if self.peers[&id.coordinator].has_forged_request => {
                self.start_verification(context, id, version, check)
            }
            _ => self.acquire_voles(context, id, version, authorization),
        }
        Ok(())
    }

    /// Takes or awaits the VOLEs of the open session `id`.
    pub(super) fn acquire_voles(
        &mut self,
        context: &mut Context,
        id: SessionId,
        version: HeldVersion,
        authorization: Authorization,
    ) {
        let request = &self.ecdsa_sessions[&id].proposal.request;
        if let Err(refusal) = self.repeats.admit_request(context, id, request) {
            return self.abort_session(context, id, refusal);
        }
        let (record, peers) = (version.record.clone(), self.ecdsa_sessions[&id].peers);
        let now = context.get_now();
        self.vole_usage.record_events(now, peers.len());
        let node_rate = self.vole_usage.get_rate(now);
        let voles =
            peers.map(|peer| self.get_vole_pool(peer).take_receiver_half(now, id, node_rate));
        let preparation = Box::new(Preparation { version, authorization, voles });
        let (is_coordinator, is_waiting) =
            (id.coordinator == context.id, !preparation.is_complete());
        self.set_stage(id, SessionStage::Preparing(preparation));
        self.advance_session(context, id);
        if is_coordinator && is_waiting {
            self.queue_proposals(context, id);
        }
        // A coordinator selects 2 of 4 holders, so each of them sees only half of its attempts.
        self.record_ecdsa_demand(context, &record, if is_coordinator { 1 } else { 2 });
        peers.into_iter().for_each(|peer| self.request_refills(context, peer));
    }

    /// Passes the new VOLEs with `peer_id` to the sessions that wait for one, oldest first.
    pub(super) fn resume_waiting_sessions(&mut self, context: &mut Context, peer_id: NodeId) {
        while let pool = self.get_vole_pool(peer_id)
            && !pool.receiver_halves.is_empty()
            && let Some((_, id)) = pool.waiters.pop_front()
        {
            let half = pool.receiver_halves.take_oldest();
            let session = self.ecdsa_sessions.get_mut(&id).expect("a waiting session is open");
            if let SessionStage::Preparing(preparation) = &mut session.stage {
                preparation.voles[usize::from(session.peers[1] == peer_id)] = half;
            }
            self.advance_session(context, id);
        }
    }

    pub(super) fn abort_session(&mut self, context: &mut Context, id: SessionId, reason: Refusal) {
        if let Some(session) =
            self.close_ecdsa_session(id).filter(|_| context.has_link(id.coordinator))
        {
            context.refuse_attempt(
                id.coordinator,
                id.attempt_id,
                &session.proposal.request,
                reason,
            );
        }
    }
}
