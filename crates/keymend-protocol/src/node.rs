//! The state of a node, and the dispatch of its inputs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use chacha20::ChaCha12Rng;
use keymend_crypto::identity::SigningKey;

use crate::api::NodeState;
use crate::audit_budget::{AuditBudget, Cause};
use crate::authorize::Verifiers;
use crate::cluster::ClusterState;
use crate::deal::Dealings;
use crate::entropy::{EntropySource, Purpose};
use crate::health::Health;
use crate::key::KeyEntry;
use crate::keyring::Keyring;
use crate::link::{Gossip, Links, ProcessKey};
use crate::list::Listings;
use crate::message::Message;
use crate::reconcile::Reconciler;
use crate::repair::Repairs;
use crate::route::Routes;
use crate::schedule::Timers;
use crate::settle::Settlements;
use crate::sign::Signing;
use crate::sweep::Sweep;
use crate::{
    Action, Alarm, AuditEvent, BootId, IncarnationDigest, Instant, KeyId, Limits, NodeId, Time,
};

/// S6: bounds the text of an alarm, which can quote a peer's message.
const MAX_PROBLEM_LENGTH: usize = 256;

/// The settings of a node.
#[derive(Clone, Copy, Debug)]
pub struct NodeConfig {
    /// The node's identity.
    pub node_id: NodeId,
    /// The most shares that the node repairs per second; `None` for no limit.
    pub max_repair_rate: Option<u32>,
    /// The capacities of its queues.
    pub limits: Limits,
}

/// The whole logic of one node.
///
/// A driver calls [`Self::set_time`], then any `handle_` methods, then [`Self::poll_action`] until
/// it returns `None`. It calls [`Self::handle_timeout`] once [`Self::get_next_timeout`] has passed.
pub struct Node {
    pub(crate) id: NodeId,
    pub(crate) boot_id: BootId,
    pub(crate) process_key: ProcessKey,
    pub(crate) identity: Arc<SigningKey>,
    /// This process's incarnation, while it is the approved, current one.
    pub(crate) incarnation: Option<IncarnationDigest>,
    pub(crate) state: NodeState,
    pub(crate) cluster: ClusterState,
    pub(crate) limits: Limits,
    pub(crate) time: Time,
    pub(crate) started_at: Instant,
    /// Yields no secret: each of those has its own generator from `entropy` (S9).
    pub(crate) rng: ChaCha12Rng,
    pub(crate) entropy: EntropySource,
    pub(crate) is_audit_available: bool,
    pub(crate) alarm_count: u64,
    pub(crate) last_alarm_at: Option<Instant>,
    pub(crate) audit_budget: AuditBudget,

    pub(crate) actions: VecDeque<Action>,
    /// Messages from this node to itself, so that the state machines treat all holders alike.
    pub(crate) loopback: VecDeque<Message>,
    pub(crate) timers: Timers,
    /// The unfinished jobs of [`Self::compute_for_peer`].
    pub(crate) peer_job_counts: BTreeMap<NodeId, usize>,
    pub(crate) links: Links,
    pub(crate) gossip: Gossip,
    pub(crate) keys: Keyring,
    pub(crate) verifiers: Verifiers,
    pub(crate) signing: Signing,
    pub(crate) listings: Listings,
    pub(crate) routes: Routes,
    pub(crate) dealings: Dealings,
    pub(crate) settlements: Settlements,
    pub(crate) reconciler: Reconciler,
    pub(crate) repairs: Repairs,
    pub(crate) sweep: Sweep,
    pub(crate) health: Health,
}

impl Node {
    /// Starts a node from its stored state.
    pub fn new(
        config: NodeConfig,
        identity: SigningKey,
        cluster: ClusterState,
        entries: impl IntoIterator<Item = (KeyId, impl Into<Arc<KeyEntry>>)>,
        entropy: EntropySource,
        time: Time,
    ) -> Self {
        let rng = entropy.create_generator(Purpose::Scheduling);
        let key = SigningKey::generate(&mut entropy.create_generator(Purpose::ProcessKey));
        let process_key = ProcessKey::new(key, time.unix_ms);
        let mut node = Self {
            id: config.node_id,
            boot_id: process_key.compute_boot_id(),
            process_key,
            identity: identity.into(),
            incarnation: None,
            state: NodeState::AwaitingApproval,
            limits: config.limits,
            time,
            started_at: time.monotonic,
            is_audit_available: true,
            alarm_count: 0,
            last_alarm_at: None,
            audit_budget: AuditBudget::default(),
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
            timers: Timers::default(),
            peer_job_counts: BTreeMap::new(),
            links: Links::default(),
            gossip: Gossip::new(&cluster),
            keys: Keyring::default(),
            verifiers: Verifiers::default(),
            signing: Signing::default(),
            listings: Listings::default(),
            routes: Routes::default(),
            dealings: Dealings::default(),
            settlements: Settlements::new(&entropy),
            reconciler: Reconciler::new(config.max_repair_rate),
            repairs: Repairs::default(),
            sweep: Sweep::default(),
            health: Health::default(),
            cluster,
            rng,
            entropy,
        };
        for (key_id, entry) in entries {
            node.reconciler.clear_blank();
            node.set_durable_entry(key_id, entry.into());
        }
        node.apply_cluster_state();
        node.start_heartbeats();
        node
    }

    /// Advances the clocks.
    pub fn set_time(&mut self, time: Time) {
        if time.has_jumped_since(std::mem::replace(&mut self.time, time)) {
            // S9: another run of this process may have used them.
            self.erase_signing_secrets();
            self.close_participations(|_| true);
            self.revoke_acknowledgements();
        }
    }

    /// Returns the next output.
    pub fn poll_action(&mut self) -> Option<Action> {
        while self.actions.is_empty() {
            let message = self.loopback.pop_front()?;
            self.handle_message(self.id, message);
        }
        self.actions.pop_front()
    }

    /// Returns the node's cluster state.
    pub fn get_cluster_state(&self) -> &ClusterState {
        &self.cluster
    }

    /// Returns whether the node serves requests. Unlike [`Self::get_status`], this takes constant time.
    pub fn get_state(&self) -> NodeState {
        self.state
    }

    /// While the audit log cannot be written, the node neither signs nor deals. It still repairs.
    pub fn set_audit_available(&mut self, is_available: bool) {
        if std::mem::replace(&mut self.is_audit_available, is_available) != is_available {
            self.announce_condition();
        }
    }

    /// Handles a message from the current incarnation of `sender`, whose cluster state is merged.
    pub(crate) fn handle_message(&mut self, sender: NodeId, message: Message) {
        match message {
            Message::Link(_) => {}
            Message::Sign(message) => self.handle_sign_message(sender, message),
            Message::Route(message) => self.handle_route_message(sender, message),
            Message::List(message) => self.handle_list_message(sender, message),
            Message::Deal(message) => self.handle_deal_message(sender, message),
            Message::Settle(message) => self.handle_settle_message(sender, message),
            Message::Reconcile(message) => self.handle_reconcile_message(sender, message),
            Message::Repair(message) => self.handle_repair_message(sender, message),
        }
    }

    /// Called for each new authenticated link, unless it only renews a responsive one.
    pub(crate) fn handle_peer_connected(&mut self, peer: NodeId, boot_id: BootId) {
        self.handle_signer_connected(peer, boot_id);
        self.note_peer_boot(peer, boot_id);
        self.start_pull(peer);
        self.resume_blocked_tasks(peer);
    }

    /// Called when `peer` has no link any more, or an attempt to connect to it failed.
    pub(crate) fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.handle_signer_disconnected(peer);
        self.reroute_from_peer(peer);
        self.expire_dealings();
        self.expire_settlements();
    }

    /// Called once per heartbeat interval, so that periodic work shares one wake-up.
    pub(crate) fn handle_tick(&mut self) {
        self.maintain_signing();
        self.expire_routes();
        self.expire_dealings();
        self.expire_settlements();
        self.exchange_inventories();
        self.watch_unsettled_keys();
        self.review_health();
        self.start_sweep();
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
        self.actions.extend(event.map(Action::Audit));
    }

    /// Logs the summaries that are due at `now`. Before it exits, a driver passes `None` for all.
    pub fn flush_audit_summaries(&mut self, now: Option<Instant>) {
        self.actions.extend(self.audit_budget.take_summaries(now).into_iter().map(Action::Audit));
        self.audit_budget.remove_expired_causes(self.time.unix_ms);
    }

    /// Counts `alarm` and logs it. A driver calls this for the faults that it detects itself.
    pub fn raise_alarm(&mut self, alarm: Alarm) {
        self.alarm_count += 1;
        self.last_alarm_at = Some(self.get_now());
        self.record_event(AuditEvent::Alarm { alarm });
    }

    /// Raises the alarm for a message that a correct node never sends.
    pub(crate) fn report_misbehavior(&mut self, node_id: NodeId, problem: impl ToString) {
        let problem = problem.to_string().chars().take(MAX_PROBLEM_LENGTH).collect();
        self.raise_alarm(Alarm::PeerMisbehaved { node_id, problem });
    }
}
