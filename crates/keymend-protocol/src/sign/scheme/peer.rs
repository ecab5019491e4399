//! The signing state per peer, and how it follows the peer's links and restarts.

use std::time::Duration;

use keymend_crypto::Scheme;

use super::Schemes;
use super::ecdsa::EarlyMessages;
use super::pool::{CommitmentPool, NoncePool};
use super::setup::{Pairing, Quarantine};
use super::vole_pool::VolePool;
use crate::api::NodeState;
use crate::sign::interface::Report;
use crate::sign::{SignMessage, VoleMessage};
use crate::{BootId, Context, NodeId};

/// What this node shares with one peer.
#[derive(Default)]
pub(super) struct SigningPeer {
    /// Outlasts the peer's restarts, which would otherwise end it.
    pub(super) quarantine: Quarantine,
    /// Whether the peer has proposed a request that does not verify, which no correct node does.
    pub(super) has_forged_request: bool,
    pub(super) process: ProcessState,
    /// The ECDSA sessions that the peer coordinates on this node.
    pub(super) session_count: usize,
    /// The estimated CPU time of the unfinished FROST jobs that the peer requested.
    pub(super) backlog: Duration,
    /// The unfinished jobs that answer the peer's refills.
    pub(super) answer_job_count: usize,
}

/// S1: the state that belongs to one process of the peer.
#[derive(Default)]
pub(super) struct ProcessState {
    boot_id: Option<BootId>,
    /// Lets a job's continuation detect that this state was replaced.
    pub(super) serial: u64,
    /// By curve: this node's nonces, for the peer as coordinator.
    pub(super) nonces: [NoncePool; 2],
    /// By curve: the peer's commitments, for this node as coordinator.
    pub(super) commitments: [CommitmentPool; 2],
    pub(super) pairing: Pairing,
    pub(super) voles: VolePool,
    pub(super) early_messages: EarlyMessages,
}

impl ProcessState {
    /// S10: erases every half of a VOLE that no session holds. An early round 1 message holds one.
    pub(super) fn erase_voles(&mut self) {
        self.voles.erase_halves();
        self.early_messages = EarlyMessages::default();
    }
}

impl Schemes {
    /// Called for a cell peer, or a former one. Returns whether it is a new process.
    pub(crate) fn handle_peer_connected(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        boot_id: BootId,
    ) -> bool {
        let serial = self.allocate_serial();
        let peer = self.get_or_insert_peer(peer_id);
        peer.process.commitments.iter_mut().for_each(CommitmentPool::discard_commitments);
        peer.process.voles.discard_refills();
        let is_new = peer.process.boot_id != Some(boot_id);
        if is_new {
            // An earlier process can return after a copy has run, and accepts no nonce ID twice.
            let mut nonces = std::mem::take(&mut peer.process.nonces);
            nonces.iter_mut().for_each(NoncePool::reset_pool);
            peer.process =
                ProcessState { boot_id: Some(boot_id), serial, nonces, ..Default::default() };
            self.pacer.record_new_process(context.get_now());
            self.abort_sessions_with(context, peer_id);
        }
        if context.links.get_cell_peers().contains(&peer_id) {
            self.five_holder.handle_peer_connected(context, peer_id);
        }
        is_new
    }

    /// Returns whether this process has ever had a link with `peer_id`.
    pub(crate) fn has_met_peer(&self, peer_id: NodeId) -> bool {
        self.peers.get(&peer_id).is_some_and(|peer| peer.process.boot_id.is_some())
    }

    /// Called each second, when serving starts, and when a scheme's first key arrives.
    pub(crate) fn handle_tick(&mut self, context: &mut Context, is_recovered: bool) {
        self.five_holder.handle_tick(context);
        self.pacer.handle_tick(context, is_recovered);
        self.expire_ecdsa_sessions(context);
        self.repeats.handle_tick(context);
        self.renew_setups(context);
        let now = context.get_now();
        for process in self.peers.values_mut().map(|peer| &mut peer.process) {
            process.nonces.iter_mut().for_each(|pool| pool.expire_nonces(now));
            process.commitments.iter_mut().for_each(|pool| pool.expire_commitments(now));
        }
    }

    /// Prepares what the first request with `peer_id` needs. Called after each tick and connection.
    pub(crate) fn maintain_peer(&mut self, context: &mut Context, peer_id: NodeId) {
        let (now, boot_id) = (context.get_now(), context.links.get_boot_id(peer_id));
        let process = &mut self.get_or_insert_peer(peer_id).process;
        // A link can be older than the layout that made its other end a cell peer.
        process.boot_id = process.boot_id.or(boot_id);
        process.early_messages.expire_messages(now);
        if context.state != NodeState::Serving || !context.has_link(peer_id) {
            return;
        }
        for scheme in [Scheme::Ed25519, Scheme::Bip340] {
            if context.keys.has_scheme(scheme) {
                self.replenish_commitments(context, peer_id, scheme.get_curve());
            }
        }
        if peer_id != context.id {
            self.advance_setup(context, peer_id);
            self.advance_refills(context, peer_id);
        }
    }

    /// Ends every session and attempt that includes `peer_id`, for every key.
    pub(super) fn abort_sessions_with(&mut self, context: &mut Context, peer_id: NodeId) {
        self.abort_ecdsa_sessions_with(context, peer_id);
        self.five_holder.handle_peer_lost(context, peer_id);
        self.reports.push_back(Report::PeerLost(peer_id));
    }

    /// Fails the peer's attempts at once. The ECDSA setup survives a reconnection (S3).
    pub(crate) fn handle_peer_disconnected(&mut self, context: &mut Context, peer_id: NodeId) {
        let Some(peer) = self.peers.get_mut(&peer_id) else { return };
        peer.process.voles.discard_refills();
        // T2: a fenced incarnation loses its nonces with its links.
        peer.process.nonces.iter_mut().for_each(NoncePool::evict_nonces);
        peer.process.commitments.iter_mut().for_each(CommitmentPool::discard_commitments);
        self.abort_sessions_with(context, peer_id);
    }

    /// S9: erases every nonce, ECDSA setup, VOLE and open session, including those that jobs are generating.
    pub(crate) fn erase_secrets(&mut self, context: &mut Context) {
        self.five_holder.erase_seeds();
        for peer_id in self.peers.keys().copied().collect::<Vec<_>>() {
            let serial = self.allocate_serial();
            let process = &mut self.get_or_insert_peer(peer_id).process;
            process.serial = serial;
            if !process.voles.sender_halves.is_empty() && context.has_link(peer_id) {
                context.send_message(peer_id, SignMessage::Vole(VoleMessage::Erased));
            }
            process.pairing.erase_setups();
            process.erase_voles();
            process.nonces.iter_mut().for_each(NoncePool::reset_pool);
        }
        let own_commitments = &mut self.get_or_insert_peer(context.id).process.commitments;
        own_commitments.iter_mut().for_each(CommitmentPool::discard_commitments);
        for peer_id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.abort_sessions_with(context, peer_id);
        }
    }

    /// Returns whether this node can sign with `peer_id` in every scheme that it holds.
    ///
    /// A quarantined peer counts, so that a cheater cannot keep honest nodes from being ready.
    pub(crate) fn can_sign_with(&self, context: &Context, peer_id: NodeId) -> bool {
        !context.keys.has_scheme(Scheme::EcdsaSecp256k1)
            || self.find_setup(peer_id).is_some()
            || self.is_quarantined(context, peer_id)
    }

    pub(super) fn get_or_insert_peer(&mut self, peer_id: NodeId) -> &mut SigningPeer {
        self.peers.entry(peer_id).or_default()
    }
}
