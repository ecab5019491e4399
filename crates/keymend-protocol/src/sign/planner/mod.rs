//! The coordinator of a request: its queue, its choice of signers, its retries and its hedges.
//!
//! A request passes through `admission`, `coordinator` (with `selection`), `attempt` and `result`.
//! The planner holds no secret.

mod admission;
mod attempt;
mod coordinator;
mod history;
mod invariant;
mod lost_keys;
mod queue;
mod quorum_loads;
mod result;
mod selection;
mod slow_pairs;
mod turns;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::Scheme;

use self::admission::AdmissionQueue;
pub(super) use self::admission::VerifiedRequest;
use self::coordinator::SigningCoordination;
use self::lost_keys::LostKeys;
use self::quorum_loads::QuorumLoads;
use self::slow_pairs::SlowPairs;
use super::SignMessage;
use super::input::{SigningResult, SigningTimer};
use super::interface::{Report, SIGNING_TIMEOUT};
use super::scheme::Schemes;
use super::suspension::Suspensions;
use crate::api::NodeState;
use crate::attempts::AttemptBudget;
use crate::key::KeyEntry;
use crate::link::HEARTBEAT_INTERVAL;
use crate::peer_health::DelayEstimate;
use crate::{BootId, Context, NodeId};

/// The delay that each open session or queued request adds to the load that a node reports.
const SESSION_LOAD: Duration = Duration::from_micros(200);
/// A longer queue delays no session of another coordinator.
const MAX_REPORTED_QUEUE_LENGTH: usize = 64;

/// A node's signing state.
pub(crate) struct Planner {
    pub(super) schemes: Schemes,
    /// By [`QueueId::get_index`].
    admission_queues: [AdmissionQueue; QueueId::ALL.len()],
    slow_pairs: SlowPairs,
    coordinations: BTreeMap<u64, Box<SigningCoordination>>,
    /// The slots that `coordinations` have released, because they wait for silent holders.
    released_slot_count: usize,
    quorum_loads: QuorumLoads,
    has_queue_timer: bool,
    budget: AttemptBudget,
    /// The delay of each attempt's first response, which one slow peer cannot raise.
    common_delay: DelayEstimate,
    /// The pairs of other signers, each in ascending order, whose link may be cut (S5).
    unlinked_pairs: Suspensions<[NodeId; 2], 500, 16_000>,
    /// The holders whose response to a five-holder attempt came after its hedge had ended, or never.
    late_holders: Suspensions<NodeId, 20, 1000>,
    lost_keys: LostKeys,
    has_warmed_up: bool,
}

/// The protocol that produces a scheme's signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Protocol {
    Frost,
    Ecdsa,
}

/// Identifies a queue and its window.
#[derive(Clone, Copy, PartialEq, Eq)]
struct QueueId {
    protocol: Protocol,
    /// Whether it serves the keys that depend on [`SlowPairs`].
    is_slow: bool,
}

impl QueueId {
    const ALL: [Self; 4] = [
        Self { protocol: Protocol::Frost, is_slow: false },
        Self { protocol: Protocol::Frost, is_slow: true },
        Self { protocol: Protocol::Ecdsa, is_slow: false },
        Self { protocol: Protocol::Ecdsa, is_slow: true },
    ];

    /// Returns the index in [`Self::ALL`].
    fn get_index(self) -> usize {
        2 * self.protocol as usize + usize::from(self.is_slow)
    }
}

impl Default for Planner {
    fn default() -> Self {
        Self {
            schemes: Schemes::default(),
            admission_queues: QueueId::ALL.map(|queue_id| AdmissionQueue::new(queue_id.protocol)),
            slow_pairs: SlowPairs::default(),
            coordinations: BTreeMap::new(),
            released_slot_count: 0,
            quorum_loads: QuorumLoads::default(),
            has_queue_timer: false,
            budget: AttemptBudget::default(),
            common_delay: DelayEstimate::default(),
            unlinked_pairs: Suspensions::default(),
            late_holders: Suspensions::default(),
            lost_keys: LostKeys::default(),
            has_warmed_up: false,
        }
    }
}

impl From<Scheme> for Protocol {
    fn from(scheme: Scheme) -> Self {
        match scheme {
            Scheme::Ed25519 | Scheme::Bip340 => Self::Frost,
            Scheme::EcdsaSecp256k1 => Self::Ecdsa,
        }
    }
}

impl Planner {
    /// For a probe, `is_recovered` says whether this node's recovery is complete.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: SignMessage,
        is_recovered: bool,
    ) {
        // A node of another cell probes the holders to which it has forwarded requests.
        let is_probe = matches!(message, SignMessage::Probe | SignMessage::ProbeAck { .. });
        if !is_probe && sender != context.id && !context.links.get_cell_peers().contains(&sender) {
            return;
        }
        let now = context.get_now();
        context.get_health(sender).record_message(now);
        match message {
            SignMessage::Refusal { attempt_id, reason } => {
                self.accept_refusal(context, sender, attempt_id, reason)
            }
            SignMessage::Probe => self.answer_probe(context, sender, is_recovered),
            SignMessage::ProbeAck { is_recovered, is_idle } => {
                let health = context.get_health(sender);
                health.is_recovered = is_recovered;
                health.record_idleness(is_idle);
            }
            message => self.schemes.handle_message(context, sender, message),
        }
        self.handle_reports(context);
    }

    pub(crate) fn handle_timer(&mut self, context: &mut Context, timer: SigningTimer) {
        match timer {
            SigningTimer::DeferredPoint(key) => self.schemes.send_deferred_point(context, &key),
            SigningTimer::Seeds => self.schemes.handle_seed_timer(context),
            SigningTimer::Queue => self.expire_requests(context),
            SigningTimer::PairJobs => self.schemes.resume_pair_jobs(context),
            SigningTimer::Coordination(signing_id) => self.resume_coordination(context, signing_id),
        }
        self.handle_reports(context);
    }

    /// Continues after a job that counted as `cost` in the backlog.
    pub(crate) fn handle_result(
        &mut self,
        context: &mut Context,
        cost: Duration,
        result: SigningResult,
    ) {
        self.schemes.finish_signing_job(cost);
        match result {
            SigningResult::Verified(verified) => self.finish_verification(context, verified),
            SigningResult::Scheme(result) => self.schemes.handle_result(context, result),
        }
        self.handle_reports(context);
    }

    /// Also called when a link is replaced, and before the node is serving.
    pub(crate) fn handle_peer_connected(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        boot_id: BootId,
    ) {
        let (now, has_met_peer) = (context.get_now(), self.schemes.has_met_peer(peer_id));
        let is_cell_peer = context.links.get_cell_peers().contains(&peer_id);
        if !is_cell_peer && !has_met_peer {
            return;
        }
        let health = context.get_health(peer_id);
        health.record_message(now);
        if has_met_peer {
            health.record_return(now);
        }
        if self.schemes.handle_peer_connected(context, peer_id, boot_id) {
            context.get_health(peer_id).is_recovered = false;
            // A new process can have a restored disk or salvaged shares.
            self.lost_keys = LostKeys::default();
        }
        self.handle_reports(context);
        if is_cell_peer {
            self.maintain_peer(context, peer_id);
        }
    }

    pub(crate) fn handle_peer_disconnected(&mut self, context: &mut Context, peer_id: NodeId) {
        self.schemes.handle_peer_disconnected(context, peer_id);
        self.handle_reports(context);
    }

    /// S9: erases every nonce and open session.
    pub(crate) fn erase_secrets(&mut self, context: &mut Context) {
        self.schemes.erase_secrets(context);
        self.handle_reports(context);
    }

    /// S8, S9: replaces [`Self::handle_tick`] while the node does not serve.
    pub(crate) fn expire_secrets(&mut self, context: &mut Context) {
        self.schemes.handle_tick(context, false);
        self.handle_reports(context);
    }

    /// Called each second while serving, when serving starts, and when a scheme's first key arrives.
    pub(crate) fn handle_tick(&mut self, context: &mut Context, is_recovered: bool) {
        self.schemes.handle_tick(context, is_recovered);
        self.update_warm_up(context, is_recovered);
        let peer_ids: Vec<_> = context.links.get_cell_peers().iter().copied().collect();
        let mut round_trips: Vec<_> = peer_ids
            .iter()
            .filter_map(|peer_id| Some(context.peer_health.get(peer_id)?.get_round_trip()))
            .collect();
        round_trips.sort_unstable();
        let median = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        for queue_id in QueueId::ALL {
            let window = &mut self.admission_queues[queue_id.get_index()].window;
            if median < window.round_trip || !window.lacks_bandwidth(context.get_now()) {
                window.round_trip = median;
            }
            window.congested_at.take_if(|time| context.get_now() - *time > 2 * SIGNING_TIMEOUT);
            if self.coordinations.values().all(|coordination| coordination.queue_id != queue_id) {
                window.expire_starvation(context.get_now());
            }
        }
        self.budget.record_time(HEARTBEAT_INTERVAL);
        self.unlinked_pairs.remove_expired_entries(context.get_now());
        self.slow_pairs.remove_expired_entries(context.get_now());
        self.late_holders.remove_expired_entries(context.get_now());
        self.lost_keys.remove_expired_entries(context.get_now());
        for peer_id in peer_ids.into_iter().chain([context.id]) {
            self.maintain_peer(context, peer_id);
        }
        self.handle_reports(context);
    }

    /// Counts the unfinished sessions, as coordinator and as signer.
    pub(crate) fn count_sessions(&self) -> usize {
        self.count_queued_slots() + self.coordinations.len() + self.schemes.count_sessions()
    }

    /// See [`Schemes::can_sign_with`].
    pub(crate) fn can_sign_with(&self, context: &Context, peer_id: NodeId) -> bool {
        self.schemes.can_sign_with(context, peer_id)
    }

    /// See [`crate::Node::is_warming_up`].
    pub(crate) fn is_warming_up(&self) -> bool {
        !self.has_warmed_up
    }

    /// Ends every input. It must not run while a coordination is out of the map.
    fn handle_reports(&mut self, context: &mut Context) {
        while let Some(report) = self.schemes.poll_report() {
            match report {
                Report::Progress(attempt_id, progress) => {
                    self.record_progress(context, attempt_id, progress)
                }
                Report::Finished(attempt_id, result) => {
                    self.accept_aggregate(context, attempt_id, *result)
                }
                Report::Prepared(signing_id) => self.resume_coordination(context, signing_id),
                Report::PeerLost(peer_id) => self.abort_attempts_with(context, peer_id),
            }
        }
        self.activate_requests(context);
        let session_count = self.schemes.count_sessions()
            + self.count_queued_slots().min(MAX_REPORTED_QUEUE_LENGTH);
        context.load = (self.schemes.get_backlog() + SESSION_LOAD * session_count as u32).into();
    }

    fn update_warm_up(&mut self, context: &Context, is_recovered: bool) {
        let is_set_up = |peer_id: &NodeId| {
            self.can_sign_with(context, *peer_id) || !context.is_responsive(*peer_id)
        };
        self.has_warmed_up = self.has_warmed_up
            || (is_recovered
                && !self.has_startup_backlog(context)
                && context.links.get_cell_peers().iter().all(is_set_up));
    }

    fn answer_probe(&mut self, context: &mut Context, peer_id: NodeId, is_recovered: bool) {
        if context.state == NodeState::Serving {
            self.update_warm_up(context, is_recovered);
            context.send_message(
                peer_id,
                SignMessage::ProbeAck {
                    is_recovered: self.has_warmed_up && is_recovered,
                    is_idle: self.schemes.get_backlog().is_zero(),
                },
            );
        }
    }

    fn maintain_peer(&mut self, context: &mut Context, peer_id: NodeId) {
        let round_trip = context.links.get_round_trip(peer_id);
        context.get_health(peer_id).set_link_round_trip(round_trip);
        self.schemes.maintain_peer(context, peer_id);
        let is_linked = context.state == NodeState::Serving
            && peer_id != context.id
            && context.has_link(peer_id);
        if is_linked && !context.get_health(peer_id).is_recovered {
            // The answer is not timed, or a node that is still starting would count as silent.
            context.send_message(peer_id, SignMessage::Probe);
        }
    }

    /// See [`Schemes::retire_refreshed_seeds`].
    pub(crate) fn handle_entry_change(
        &mut self,
        context: &Context,
        previous: &KeyEntry,
        entry: &KeyEntry,
    ) {
        self.schemes.retire_refreshed_seeds(context, previous, entry);
    }

    /// See [`Schemes::observe_output`].
    pub(crate) fn observe_output(&mut self, context: &mut Context, output: &crate::Action) {
        self.schemes.observe_output(context, output);
    }

    pub(crate) fn count_triple_seeds(&self) -> usize {
        self.schemes.count_triple_seeds()
    }
}
