//! Threshold signing: the coordinator and the signer, for FROST and for ECDSA.
//!
//! A holder coordinates a request, and is one of the 3 signers of each of its attempts. The
//! coordinator's path is `admission`, `coordinator` (with `selection`), `attempt` and `result`. A
//! signer's is `signer`, then `frost` or `ecdsa`. `pool`, `nonce` and `setup` keep the state per pair of
//! processes. `docs/signing.md` describes the whole.

mod admission;
mod attempt;
mod coordinator;
mod ecdsa;
mod frost;
mod health;
mod invariant;
mod message;
mod nonce;
mod peer;
mod pool;
mod queue;
mod result;
mod selection;
mod setup;
mod signer;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::Scheme;
pub use message::{AttemptId, FrostStart, Proposal, Refusal, SessionId, SetupStep, SignMessage};

use self::admission::Lane;
use self::attempt::Part;
use self::coordinator::Coordination;
use self::health::{DelayEstimate, HedgeBudget};
use self::peer::Peer;

use crate::{Node, NodeId, Priority};

/// A node's signing state. None of it is ever stored (S1).
#[derive(Default)]
pub(crate) struct Signing {
    /// Includes this node, which draws its own nonces from a pool too.
    peers: BTreeMap<NodeId, Peer>,
    /// By [`Protocol`].
    lanes: [Lane; 2],
    coordinations: BTreeMap<u64, Box<Coordination>>,
    ecdsa_sessions: BTreeMap<SessionId, Box<ecdsa::Session>>,
    hedge_budget: HedgeBudget,
    /// The delay of each attempt's first response, which one slow peer cannot raise.
    common_delay: DelayEstimate,
    /// The estimated CPU time of the unfinished signing jobs.
    backlog: Duration,
    setups: setup::Scheduler,
    serial_count: u64,
    /// See [`Node::is_warming_up`].
    has_warmed_up: bool,
}

/// The protocol that produces a scheme's signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Protocol {
    Frost,
    Ecdsa,
}

impl From<Scheme> for Protocol {
    fn from(scheme: Scheme) -> Self {
        match scheme {
            Scheme::Ed25519 | Scheme::Bip340 => Self::Frost,
            Scheme::EcdsaSecp256k1 => Self::Ecdsa,
        }
    }
}

impl Signing {
    /// Counts the unfinished sessions, as coordinator and as signer.
    pub(crate) fn count_sessions(&self) -> usize {
        let queued_count: usize = self.lanes.iter().map(Lane::count_queued).sum();
        queued_count + self.coordinations.len() + self.ecdsa_sessions.len()
    }

    /// Returns a positive number that exceeds all earlier ones of this process.
    fn allocate_serial(&mut self) -> u64 {
        self.serial_count += 1;
        self.serial_count
    }
}

impl Node {
    pub(crate) fn handle_sign_message(&mut self, sender: NodeId, message: SignMessage) {
        if sender != self.id && !self.links.get_cell_peers().contains(&sender) {
            // A node of another cell probes the holders to which it has forwarded batch items.
            if matches!(message, SignMessage::Probe) {
                self.answer_probe(sender);
            }
            return;
        }
        let now = self.get_now();
        self.get_peer(sender).health.record_message(now);
        match message {
            SignMessage::NonceRequest { curve, count } => self.issue_nonces(sender, curve, count),
            SignMessage::Nonces { curve, first_id, commitments } => {
                self.accept_commitments(sender, curve, first_id, commitments);
            }
            SignMessage::FrostStart(start) => self.sign_frost_share(sender, *start),
            SignMessage::FrostShare { attempt_id, share } => {
                self.accept_part(sender, attempt_id, Part::Share(share));
            }
            SignMessage::EcdsaStart { proposal, round1 } => {
                self.join_ecdsa_session(sender, proposal, round1);
            }
            SignMessage::EcdsaRound1 { session_id, message } => {
                self.accept_round1(sender, session_id, message);
            }
            SignMessage::EcdsaRound2 { session_id, message } => {
                self.accept_round2(sender, session_id, message);
            }
            SignMessage::EcdsaFragment { attempt_id, fragment } => {
                self.accept_part(sender, attempt_id, Part::Fragment(fragment));
            }
            SignMessage::EcdsaCancel { attempt_id } => {
                self.close_ecdsa_session(SessionId { coordinator: sender, attempt_id });
            }
            SignMessage::Refusal { attempt_id, reason } => {
                self.accept_refusal(sender, attempt_id, reason);
            }
            SignMessage::Probe => self.answer_probe(sender),
            SignMessage::Announce(request_id) => {
                self.get_peer(sender).record_coordination(now, request_id);
                self.answer_probe(sender);
            }
            SignMessage::ProbeAck { is_recovered } => {
                self.get_peer(sender).process.is_recovered = is_recovered;
            }
            SignMessage::Setup { generation, is_urgent, step } => {
                self.accept_setup_step(sender, generation, is_urgent, *step);
            }
        }
        self.activate_requests();
    }

    /// Runs a job that a request waits for. `cost` estimates its CPU time, for admission (S6).
    fn compute_for_signing<T: Send + 'static>(
        &mut self,
        cost: Duration,
        work: impl FnOnce() -> T + Send + 'static,
        continuation: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        self.signing.backlog += cost;
        self.compute(Priority::Signing, work, move |node, output| {
            node.signing.backlog -= cost;
            continuation(node, output);
            node.activate_requests();
        });
    }
}
