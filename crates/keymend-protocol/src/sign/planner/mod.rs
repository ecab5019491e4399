//! The coordinator of a request: its queue, its choice of signers, its retries and its hedges.
//!
//! A request passes through `admission` (with `controller`), `coordinator` (with `selection` and
//! `decision`), `attempt` and `result`.
//! The planner holds no secret.

mod admission;
mod attempt;
mod base_delay;
mod controller;
mod coordinator;
mod decision;
mod history;
mod invariant;
mod job_delay;
mod lost_keys;
mod queue;
mod result;
mod selection;
mod share;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::Scheme;

pub(super) use self::admission::VerifiedRequest;
use self::controller::AdmissionController;
use self::coordinator::SigningCoordination;
use self::job_delay::JobDelay;
use self::lost_keys::LostKeys;
use super::input::{SigningResult, SigningTimer};
use super::interface::Report;
use super::scheme::Schemes;
use super::suspension::Suspensions;
use super::{Method, SignMessage};
use crate::api::NodeState;
use crate::decision::HedgeBudget;
use crate::key::{KeyEntry, KeyRecord};
use crate::link::HEARTBEAT_INTERVAL;
use crate::peer_health::MAX_JITTER;
use crate::{BootId, Context, Instant, Limits, NodeId};

/// The delay that each open session or queued request adds to the load that a node reports.
const SESSION_LOAD: Duration = Duration::from_micros(200);
/// A longer queue delays no session of another coordinator.
const MAX_REPORTED_QUEUE_LENGTH: usize = 64;
/// The capacity of the budget of hedges.
const MAX_TOKEN_COUNT: u32 = 256;

/// A node's signing state.
pub(crate) struct Planner {
    pub(super) schemes: Schemes,
    /// By [`Protocol`].
    controllers: [AdmissionController; 2],
    has_queue_timer: bool,
    coordinations: BTreeMap<u64, Box<SigningCoordination>>,
    job_delay: JobDelay,
    budget: HedgeBudget,
    /// The pairs of other signers, each in ascending order, that answer probes but do not sign (S5).
    suspended_pairs: Suspensions<(Method, [NodeId; 2]), 500, 16_000>,
    lost_keys: LostKeys,
    has_warmed_up: bool,
}

/// The protocol that produces a scheme's signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Protocol {
    Frost,
    Ecdsa,
}

impl Protocol {
    const ALL: [Self; 2] = [Self::Frost, Self::Ecdsa];

    /// Returns the method that needs only 3 holders.
    fn get_threshold_method(self) -> Method {
        match self {
            Self::Frost => Method::Frost,
            Self::Ecdsa => Method::EcdsaThree,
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
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            schemes: Schemes::default(),
            controllers: Protocol::ALL
                .map(|protocol| AdmissionController::new(protocol, limits.latency_target)),
            has_queue_timer: false,
            coordinations: BTreeMap::new(),
            job_delay: JobDelay::default(),
            budget: HedgeBudget::new(MAX_TOKEN_COUNT),
            suspended_pairs: Suspensions::default(),
            lost_keys: LostKeys::default(),
            has_warmed_up: false,
        }
    }

    /// For a probe, `is_recovered` says whether this node's recovery is complete.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: SignMessage,
        is_recovered: bool,
    ) {
        // A node of another cell probes the holders to which it has forwarded requests.
        let is_probe = matches!(message, SignMessage::Probe { .. } | SignMessage::ProbeAck { .. });
        if !is_probe && sender != context.id && !context.links.get_cell_peers().contains(&sender) {
            return;
        }
        let now = context.get_now();
        let attempt_id = message.find_answered_attempt(context.id);
        context.get_health(sender).record_message(now, attempt_id);
        match message {
            SignMessage::Refusal { attempt_id, reason } => {
                self.accept_refusal(context, sender, attempt_id, reason)
            }
            SignMessage::Probe { sent_us } => {
                self.answer_probe(context, sender, sent_us, is_recovered)
            }
            SignMessage::ProbeAck { sent_us, job_delay_us, is_recovered } => {
                let job_delay = Duration::from_micros(job_delay_us.into());
                let latency_target = context.limits.latency_target;
                let health = context.get_health(sender);
                health.is_recovered = is_recovered;
                health.record_probe(now, Instant(sent_us), job_delay, latency_target);
            }
            SignMessage::AuditCopy { number, request } => {
                context.accept_audit_copy(sender, number, &request)
            }
            SignMessage::AuditCopyAck { number, item_hash, is_stored } => {
                context.releases.copies.record_answer(sender, number, item_hash, is_stored);
                context.release_outputs();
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
            SigningTimer::PairJobs(kind) => self.schemes.resume_pair_jobs(context, kind),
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
        self.job_delay.finish_job(cost);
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
        let is_cell_peer = context.links.get_cell_peers().contains(&peer_id);
        if !is_cell_peer && !self.schemes.has_met_peer(peer_id) {
            return;
        }
        let now = context.get_now();
        context.get_health(peer_id).reset_measurements(now);
        if self.schemes.handle_peer_connected(context, peer_id, boot_id) {
            context.get_health(peer_id).is_recovered = false;
        }
        // The peer can help in a repair, and a new process can have a restored disk or salvaged shares.
        self.lost_keys = LostKeys::default();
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
        self.controllers
            .iter_mut()
            .for_each(|controller| controller.handle_tick(context.get_now(), median));
        self.budget.record_time(HEARTBEAT_INTERVAL);
        self.suspended_pairs.remove_expired_entries(context.get_now());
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
        self.job_delay.record_backlog(context.get_now(), self.schemes.get_backlog());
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

    fn answer_probe(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        sent_us: u64,
        is_recovered: bool,
    ) {
        if context.state == NodeState::Serving {
            self.update_warm_up(context, is_recovered);
            context.send_message(
                peer_id,
                SignMessage::ProbeAck {
                    is_recovered: self.has_warmed_up && is_recovered,
                    sent_us,
                    job_delay_us: self.job_delay.get_delay(context.get_now()).as_micros() as u32,
                },
            );
        }
    }

    fn maintain_peer(&mut self, context: &mut Context, peer_id: NodeId) {
        let round_trip = context.links.get_round_trip(peer_id);
        context.get_health(peer_id).set_link_round_trip(round_trip);
        context.get_health(peer_id).update_min_round_trip();
        self.schemes.maintain_peer(context, peer_id);
        let is_linked = context.state == NodeState::Serving
            && peer_id != context.id
            && context.has_link(peer_id);
        let (now, health) =
            (context.get_now(), context.peer_health.get(&peer_id).filter(|_| is_linked));
        if health.is_some_and(|health| !health.is_recovered) {
            // A missing answer is not timed, or a node that is still starting would count as silent.
            context.send_message(peer_id, SignMessage::Probe { sent_us: now.0 });
        } else if health.is_some_and(|health| {
            health.predict_response_time(now) > health.get_round_trip() + MAX_JITTER
        }) {
            context.probe_peer(peer_id);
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

    /// S9: renews the nonces or setups that could disclose the shares of a refresh of `record`.
    pub(crate) fn renew_secrets(&mut self, context: &mut Context, record: &KeyRecord) {
        match record.descriptor.scheme {
            Scheme::EcdsaSecp256k1 => (record.holders.into_iter())
                .for_each(|holder| self.schemes.shorten_setup_lifetime(context, holder)),
            scheme => self.schemes.erase_old_nonces(context, scheme.get_curve()),
        }
    }

    /// See [`Schemes::observe_output`].
    pub(crate) fn observe_output(&mut self, context: &mut Context, output: &crate::Action) {
        self.schemes.observe_output(context, output);
    }

    pub(crate) fn count_triple_seeds(&self) -> usize {
        self.schemes.count_triple_seeds()
    }
}
