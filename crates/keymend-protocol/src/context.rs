//! The state and the services that several subsystems share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use chacha20::ChaCha12Rng;
use keymend_crypto::identity::SigningKey;

use crate::api::NodeState;
use crate::audit_budget::{AuditBudget, Cause};
use crate::authorize::Verifiers;
use crate::catalog::CatalogRound;
use crate::cluster::ClusterState;
use crate::counters::Counters;
use crate::entropy::{EntropySource, Purpose};
use crate::event::Event;
use crate::health::Condition;
use crate::keyring::Keyring;
use crate::link::{Gossip, Links, ProcessKey};
use crate::message::{Load, Message};
use crate::peer_health::{DelayEstimate, PeerHealth};
use crate::schedule::Timers;
use crate::{
    Action, Alarm, AuditEvent, BootId, IncarnationDigest, Instant, Limits, NodeConfig, NodeId, Time,
};

/// S6: bounds the text of an alarm, which can quote a peer's message.
const MAX_PROBLEM_LENGTH: usize = 256;

/// What a subsystem can reach besides its own state. It has only what at least two of them need.
pub(crate) struct Context {
    pub(crate) id: NodeId,
    pub(crate) boot_id: BootId,
    pub(crate) process_key: ProcessKey,
    pub(crate) identity: Arc<SigningKey>,
    /// This process's incarnation, while it is the approved, current one.
    pub(crate) incarnation: Option<IncarnationDigest>,
    pub(crate) state: NodeState,
    /// D3: what the heartbeats announce.
    pub(crate) condition: Condition,
    pub(crate) cluster: ClusterState,
    pub(crate) limits: Limits,
    /// The ECDSA protocols that this node takes part in.
    pub(crate) ecdsa_mode: crate::EcdsaMode,
    pub(crate) start_quorum: crate::StartQuorum,
    pub(crate) time: Time,
    pub(crate) started_at: Instant,
    /// The offset from the peers' clocks, as of the last tick.
    pub(crate) clock_offset_ms: i64,
    /// Yields no secret: each of those has its own generator from `entropy` (S9).
    pub(crate) rng: ChaCha12Rng,
    pub(crate) entropy: EntropySource,
    pub(crate) is_audit_available: bool,
    /// R9: whether this blank node has repairs left, as of the last tick or new scheme.
    pub(crate) is_rebuilding: bool,
    /// R11: whether repairs need the whole link, as of the last tick or new scheme.
    pub(crate) is_rebuild_link_bound: bool,
    /// Until then, the last paced job of an ECDSA setup suggests that further ones follow.
    pub(crate) setups_active_until: Instant,
    pub(crate) exhausted_audit_accounts: std::collections::BTreeSet<crate::AuditAccount>,
    pub(crate) alarm_count: u64,
    pub(crate) last_alarm: Option<(Instant, Alarm)>,
    pub(crate) audit_budget: AuditBudget,
    pub(crate) releases: crate::releases::ReleaseQueue,

    pub(crate) actions: VecDeque<Action>,
    /// Messages from this node to itself, so that the state machines treat all holders alike.
    pub(crate) loopback: VecDeque<Message>,
    pub(crate) events: VecDeque<Event>,
    pub(crate) timers: Timers,
    /// The unfinished jobs of [`Self::start_peer_job`].
    pub(crate) peer_job_counts: BTreeMap<NodeId, usize>,
    /// The forwarded requests that this node has yet to answer, by entry node and route ID.
    pub(crate) served_routes: std::collections::BTreeSet<(NodeId, u64)>,
    pub(crate) links: Links,
    pub(crate) peer_health: BTreeMap<NodeId, PeerHealth>,
    /// How long this node's recent releases have waited for its audit log (T4).
    pub(crate) audit_delay: DelayEstimate,
    /// The delay that new signing work would meet here. Every frame carries it.
    pub(crate) load: Load,
    pub(crate) counters: Counters,
    pub(crate) gossip: Gossip,
    pub(crate) keys: Keyring,
    pub(crate) catalog: CatalogRound,
    pub(crate) throttle: crate::throttle::Throttle,
    pub(crate) verifiers: Verifiers,
}

impl Context {
    pub(crate) fn new(
        config: &NodeConfig,
        identity: SigningKey,
        cluster: ClusterState,
        entropy: EntropySource,
        time: Time,
    ) -> Self {
        let rng = entropy.create_generator(Purpose::Scheduling);
        let key = SigningKey::generate(&mut entropy.create_generator(Purpose::ProcessKey));
        let process_key = ProcessKey::new(key, time.unix_ms);
        Self {
            id: config.node_id,
            boot_id: process_key.compute_boot_id(),
            process_key,
            identity: identity.into(),
            incarnation: None,
            state: NodeState::AwaitingApproval,
            condition: Condition::default(),
            limits: config.limits,
            ecdsa_mode: config.ecdsa_mode,
            start_quorum: config.start_quorum,
            time,
            started_at: time.monotonic,
            is_audit_available: true,
            is_rebuilding: false,
            is_rebuild_link_bound: false,
            setups_active_until: Instant::default(),
            exhausted_audit_accounts: Default::default(),
            alarm_count: 0,
            last_alarm: None,
            audit_budget: AuditBudget::default(),
            releases: crate::releases::ReleaseQueue::new(config.stall_policy),
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
            timers: Timers::default(),
            peer_job_counts: BTreeMap::new(),
            served_routes: Default::default(),
            links: Links::default(),
            peer_health: BTreeMap::new(),
            audit_delay: DelayEstimate::default(),
            load: Load::default(),
            counters: Counters::default(),
            gossip: Gossip::new(&cluster),
            keys: Keyring::default(),
            catalog: CatalogRound::default(),
            throttle: Default::default(),
            verifiers: Verifiers::default(),
            clock_offset_ms: 0,
            events: VecDeque::new(),
            cluster,
            rng,
            entropy,
        }
    }

    /// Tells the other subsystems of `event`, once the current input has been handled.
    pub(crate) fn emit_event(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub(crate) fn get_now(&self) -> Instant {
        self.time.monotonic
    }

    pub(crate) fn record_event(&mut self, event: AuditEvent) {
        let cause = Cause::from_event(&event, self.time.unix_ms);
        self.record_caused_event(event, cause);
    }

    /// Logs `event` if `cause` is new, and otherwise within the budget of its source.
    pub(crate) fn record_caused_event(&mut self, event: AuditEvent, cause: Option<Cause>) {
        let event = self.audit_budget.admit_event(event, cause, self.get_now());
        if event.as_ref().is_some_and(AuditEvent::is_awaited) {
            self.releases.count_event(self.get_now());
        }
        self.actions.extend(event.map(Action::Audit));
    }

    /// Logs the summaries that are due at `now`, or all for `None`.
    pub(crate) fn flush_audit_summaries(&mut self, now: Option<Instant>) {
        self.actions.extend(self.audit_budget.take_summaries(now).into_iter().map(Action::Audit));
        self.audit_budget.remove_expired_causes(self.time.unix_ms);
        self.releases.remove_expired_authorizations(self.time.unix_ms);
    }

    /// Counts `alarm` and logs it.
    pub(crate) fn raise_alarm(&mut self, alarm: Alarm) {
        self.alarm_count += 1;
        self.last_alarm = Some((self.get_now(), alarm.clone()));
        self.record_event(AuditEvent::Alarm { alarm });
    }

    /// Raises the alarm for a message that a correct node never sends.
    pub(crate) fn report_misbehavior(&mut self, node_id: NodeId, problem: impl ToString) {
        let problem = problem.to_string().chars().take(MAX_PROBLEM_LENGTH).collect();
        self.raise_alarm(Alarm::PeerMisbehaved { node_id, problem });
    }
}
