//! The signing state per peer, and how it follows the peer's links and restarts.

use std::collections::VecDeque;
use std::time::Duration;

use keymend_crypto::Scheme;

use super::SignMessage;
use super::ecdsa::EarlyMessages;
use super::health::PeerHealth;
use super::pool::{CommitmentPool, NoncePool};
use super::setup::{Pairing, Quarantine};
use crate::api::NodeState;
use crate::{BootId, Instant, Node, NodeId, RequestId};

/// How long a peer that sent an invalid message ranks behind the others.
const MISBEHAVIOR_PENALTY: Duration = Duration::from_secs(30);

/// Covers the requests that one coordinator starts within a client's hedge delay.
const MAX_RECENT_REQUESTS: usize = 128;

/// What this node shares with one peer, and knows about it.
#[derive(Default)]
pub(super) struct Peer {
    pub(super) health: PeerHealth,
    /// Outlasts the peer's restarts, which would otherwise end it.
    pub(super) quarantine: Quarantine,
    pub(super) process: ProcessState,
    /// The ECDSA sessions that the peer coordinates on this node.
    pub(super) session_count: usize,
    /// The estimated CPU time of the unfinished FROST jobs that the peer requested.
    pub(super) backlog: Duration,
    /// The latest ECDSA requests that the peer coordinated for keys of this node, with their arrival times.
    recent_requests: VecDeque<(RequestId, Instant)>,
}

impl Peer {
    pub(super) fn record_coordination(&mut self, now: Instant, request_id: RequestId) {
        self.recent_requests.truncate(MAX_RECENT_REQUESTS - 1);
        self.recent_requests.push_front((request_id, now));
    }

    /// Returns how long ago the peer began to coordinate `request_id`, if it did.
    pub(super) fn find_request_age(&self, now: Instant, request_id: RequestId) -> Option<Duration> {
        let (_, received_at) = self.recent_requests.iter().rfind(|(id, _)| *id == request_id)?;
        Some((now - *received_at) + self.health.get_round_trip() / 2)
    }
}

/// S1: the state that belongs to one process of the peer.
#[derive(Default)]
pub(super) struct ProcessState {
    boot_id: Option<BootId>,
    /// Lets a job's continuation detect that this state was replaced.
    pub(super) serial: u64,
    /// Whether the peer has reported a complete recovery, and has lacked no key since.
    pub(super) is_recovered: bool,
    /// By curve: this node's nonces, for the peer as coordinator.
    pub(super) nonces: [NoncePool; 2],
    /// By curve: the peer's commitments, for this node as coordinator.
    pub(super) commitments: [CommitmentPool; 2],
    pub(super) pairing: Pairing,
    pub(super) early_messages: EarlyMessages,
}

impl Node {
    /// Also called when a link is replaced, and before the node is serving.
    pub(crate) fn handle_signer_connected(&mut self, peer_id: NodeId, boot_id: BootId) {
        let is_cell_peer = self.links.get_cell_peers().contains(&peer_id);
        if !is_cell_peer && !self.signing.peers.contains_key(&peer_id) {
            return;
        }
        let serial = self.signing.allocate_serial();
        let now = self.get_now();
        let peer = self.get_peer(peer_id);
        peer.health.record_message(now);
        if peer.process.boot_id.is_some() {
            peer.health.record_return(now);
        }
        peer.process.commitments.iter_mut().for_each(CommitmentPool::discard_commitments);
        if peer.process.boot_id != Some(boot_id) {
            peer.process = ProcessState { boot_id: Some(boot_id), serial, ..Default::default() };
            self.abort_sessions_with(peer_id);
        }
        if is_cell_peer {
            self.maintain_peer(peer_id);
        }
    }

    /// Fails the peer's attempts at once. The ECDSA setup survives a reconnection (S3).
    pub(crate) fn handle_signer_disconnected(&mut self, peer_id: NodeId) {
        let Some(peer) = self.signing.peers.get_mut(&peer_id) else { return };
        // T2: a fenced incarnation loses its nonces with its links.
        peer.process.nonces.iter_mut().for_each(NoncePool::evict_nonces);
        peer.process.commitments.iter_mut().for_each(CommitmentPool::discard_commitments);
        self.abort_sessions_with(peer_id);
    }

    /// S9: erases every nonce and open session, including the nonces that jobs are generating.
    pub(crate) fn erase_signing_secrets(&mut self) {
        for peer_id in self.signing.peers.keys().copied().collect::<Vec<_>>() {
            let serial = self.signing.allocate_serial();
            let process = &mut self.get_peer(peer_id).process;
            process.serial = serial;
            for pool in &mut process.nonces {
                pool.evict_nonces();
                pool.pending_count = 0;
            }
        }
        let own_commitments = &mut self.get_peer(self.id).process.commitments;
        own_commitments.iter_mut().for_each(CommitmentPool::discard_commitments);
        for peer_id in self.signing.peers.keys().copied().collect::<Vec<_>>() {
            self.abort_sessions_with(peer_id);
        }
    }

    /// Called each second while serving, when serving starts, and when a scheme's first key arrives.
    pub(crate) fn maintain_signing(&mut self) {
        self.expire_ecdsa_sessions();
        self.renew_setups();
        self.update_warm_up();
        let peer_ids: Vec<_> = self.links.get_cell_peers().iter().copied().collect();
        let mut round_trips: Vec<_> = peer_ids
            .iter()
            .filter_map(|peer_id| Some(self.signing.peers.get(peer_id)?.health.get_round_trip()))
            .collect();
        round_trips.sort_unstable();
        let median = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        self.signing.lanes.iter_mut().for_each(|lane| lane.round_trip = median);
        for peer_id in peer_ids.into_iter().chain([self.id]) {
            self.maintain_peer(peer_id);
        }
    }

    /// Returns whether this node can sign with `peer_id` in every scheme that it holds.
    ///
    /// A quarantined peer counts, so that a cheater cannot keep honest nodes from being ready.
    pub(crate) fn can_sign_with(&self, peer_id: NodeId) -> bool {
        !self.keys.has_scheme(Scheme::EcdsaSecp256k1)
            || self.find_setup(peer_id).is_some()
            || self.is_quarantined(peer_id)
    }

    /// Returns whether this process has yet to finish its recovery and its ECDSA setups for the first
    /// time. Until then a request takes extra round trips here, so clients and peers prefer other holders.
    pub fn is_warming_up(&self) -> bool {
        !self.signing.has_warmed_up
    }

    /// Returns whether at least 2 connected peers have not reported a complete recovery.
    pub fn has_concurrent_recoveries(&self) -> bool {
        let peers = self.signing.peers.iter();
        let mut recovering = peers.filter(|(peer_id, peer)| {
            !peer.process.is_recovered && **peer_id != self.id && self.has_link(**peer_id)
        });
        recovering.nth(1).is_some()
    }

    fn update_warm_up(&mut self) {
        let is_set_up =
            |peer_id: &NodeId| self.can_sign_with(*peer_id) || !self.is_responsive(*peer_id);
        self.signing.has_warmed_up = self.signing.has_warmed_up
            || (self.reconciler.is_recovery_complete(&self.context)
                && !self.has_startup_backlog()
                && self.links.get_cell_peers().iter().all(is_set_up));
    }

    /// Returns whether `peer_id` is known to be silent, recovering or penalized.
    pub(crate) fn is_degraded(&self, peer_id: NodeId) -> bool {
        let now = self.get_now();
        self.signing.peers.get(&peer_id).is_some_and(|Peer { health, process, .. }| {
            !process.is_recovered || health.is_silent(now) || health.get_penalty(now) > 0
        })
    }

    pub(super) fn get_peer(&mut self, peer_id: NodeId) -> &mut Peer {
        self.signing.peers.entry(peer_id).or_default()
    }

    /// Returns whether `peer_id` is this node or a connected cell peer. No other node signs with it.
    pub(super) fn has_link(&self, peer_id: NodeId) -> bool {
        peer_id == self.id
            || (self.links.get_cell_peers().contains(&peer_id)
                && self.links.get_boot_id(peer_id).is_some())
    }

    /// Sends a message that the peer must answer, so that its silence can be timed.
    pub(super) fn send_request(&mut self, peer_id: NodeId, message: SignMessage) {
        let now = self.get_now();
        self.get_peer(peer_id).health.record_request(now);
        self.send(peer_id, message);
    }

    /// Asks whether `peer_id` is alive, unless that was asked a moment ago.
    pub(super) fn probe_peer(&mut self, peer_id: NodeId) {
        let now = self.get_now();
        if self.has_link(peer_id) && self.get_peer(peer_id).health.acquire_probe(now) {
            self.send_request(peer_id, SignMessage::Probe);
        }
    }

    pub(super) fn answer_probe(&mut self, peer_id: NodeId) {
        if self.state == NodeState::Serving {
            self.update_warm_up();
            let is_recovered =
                !self.is_warming_up() && self.reconciler.is_recovery_complete(&self.context);
            self.send(peer_id, SignMessage::ProbeAck { is_recovered });
        }
    }

    /// Raises an alarm, and avoids `peer_id` for a while.
    pub(super) fn penalize_peer(&mut self, peer_id: NodeId, problem: impl ToString) {
        let deadline = self.get_now() + MISBEHAVIOR_PENALTY;
        self.get_peer(peer_id).health.avoid_until(deadline);
        self.report_misbehavior(peer_id, problem);
    }

    /// Ends every session and attempt that includes `peer_id`, for every key.
    pub(super) fn abort_sessions_with(&mut self, peer_id: NodeId) {
        self.abort_ecdsa_sessions_with(peer_id);
        self.abort_attempts_with(peer_id);
        self.activate_requests();
    }

    /// Prepares what the first request with `peer_id` needs.
    fn maintain_peer(&mut self, peer_id: NodeId) {
        let (now, round_trip) = (self.get_now(), self.links.get_round_trip(peer_id));
        let boot_id = self.links.get_boot_id(peer_id);
        let peer = self.get_peer(peer_id);
        // A link can be older than the layout that made its other end a cell peer.
        peer.process.boot_id = peer.process.boot_id.or(boot_id);
        peer.health.set_link_round_trip(round_trip);
        peer.process.early_messages.expire_messages(now);
        if self.state != NodeState::Serving || !self.has_link(peer_id) {
            return;
        }
        for scheme in [Scheme::Ed25519, Scheme::Bip340] {
            if self.keys.has_scheme(scheme) {
                self.replenish_commitments(peer_id, scheme.get_curve());
            }
        }
        if peer_id != self.id {
            self.advance_setup(peer_id);
            if !self.get_peer(peer_id).process.is_recovered {
                // The answer is not timed, or a node that is still starting would count as silent.
                self.send(peer_id, SignMessage::Probe);
            }
        }
    }
}
