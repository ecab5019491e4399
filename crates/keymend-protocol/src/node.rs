//! The state of a node, and the dispatch of its inputs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::identity::SigningKey;

use crate::api::{AttemptHint, Call, NodeState, Request, RequestError, Response};
use crate::cluster::{ClusterState, MergeOutcome, OperatorChain, SignedChange};
use crate::entropy::EntropySource;
use crate::event::Event;
use crate::health::{self, Health};
use crate::key::KeyEntry;
use crate::keyring::WriteOwner;
use crate::lifecycle::Lifecycle;
use crate::list::Listings;
use crate::message::{Frame, Message};
use crate::reconcile::Reconciler;
use crate::route::{self, AuthorizedRequest, Handler, Origin, Requester, Routes, Service};
use crate::schedule::{JobResult, Timer};
use crate::sign::Planner;
use crate::sweep::Sweep;
use crate::{
    Action, Alarm, BootId, ClientRequest, Completion, Context, Counter, Instant, KeyId, Limits,
    LinkId, LinkInfo, NodeId, RequestHandle, StateDigest, Time, WriteId, link,
};

/// The settings of a node.
#[derive(Clone, Copy, Debug)]
pub struct NodeConfig {
    /// The node's identity.
    pub node_id: NodeId,
    /// The most shares that the node repairs per second; `None` for no limit.
    pub max_repair_rate: Option<u32>,
    /// The capacities of its queues.
    pub limits: Limits,
    /// The ECDSA protocols that the node takes part in.
    pub ecdsa_mode: crate::EcdsaMode,
}

/// The whole logic of one node.
///
/// A driver calls [`Self::set_time`], then any `handle_` methods, then [`Self::poll_action`] until
/// it returns `None`. It calls [`Self::handle_timeout`] once [`Self::get_next_timeout`] has passed.
pub struct Node {
    pub(crate) context: Context,
    pub(crate) signing: Planner,
    pub(crate) listings: Listings,
    pub(crate) routes: Routes,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) reconciler: Reconciler,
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
        let context = Context::new(&config, identity, cluster, entropy, time);
        let mut node = Self {
            signing: Planner::default(),
            listings: Listings::default(),
            routes: Routes::default(),
            lifecycle: Lifecycle::new(&context.entropy),
            reconciler: Reconciler::new(config.max_repair_rate),
            sweep: Sweep::default(),
            health: Health::default(),
            context,
        };
        // The map appends in constant time.
        let mut entries: Vec<(_, Arc<KeyEntry>)> =
            entries.into_iter().map(|(key_id, entry)| (key_id, entry.into())).collect();
        entries.sort_by_key(|(key_id, _)| *key_id);
        for (key_id, entry) in entries {
            node.reconciler.clear_blank();
            node.context.set_durable_entry(key_id, entry);
            node.dispatch_events();
        }
        node.reconciler.plan_range_pass(&node.context);
        link::start_links(&mut node.context);
        node.dispatch_events();
        node
    }

    /// Advances the clocks.
    pub fn set_time(&mut self, time: Time) {
        if time.has_jumped_since(std::mem::replace(&mut self.time, time)) {
            // S9: another run of this process may have used them.
            self.signing.erase_secrets(&mut self.context);
            self.lifecycle.close_participations(|_| true);
            self.lifecycle.revoke_acknowledgements(&mut self.context);
        }
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.context.timers.get_next_timeout()
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self) {
        let now = self.context.get_now();
        while let Some(timer) = self.context.timers.pop_due_timer(now) {
            match timer {
                Timer::Recovery(timer) => self.reconciler.handle_timer(&mut self.context, timer),
                Timer::Signing(timer) => self.signing.handle_timer(&mut self.context, timer),
                Timer::Routing(timer) => self.routes.handle_timer(&mut self.context, timer),
                Timer::WaitingDealings => {
                    self.lifecycle.start_waiting_dealings(&mut self.context, &self.reconciler)
                }
                Timer::Listing(listing_id) => {
                    self.listings.finish_listing(&mut self.context, listing_id)
                }
                Timer::Link(timer) => link::handle_timer(&mut self.context, timer),
                Timer::Callback(callback) => callback(self),
            }
            self.dispatch_events();
        }
    }

    /// Continues with the result of a job.
    pub fn handle_completion(&mut self, Completion { result, peer }: Completion) {
        if let Some(peer) = peer {
            self.context.peer_job_counts.entry(peer).and_modify(|count| *count -= 1);
        }
        match *result {
            JobResult::Recovery(result) => {
                self.reconciler.handle_result(&mut self.context, *result)
            }
            JobResult::Signing(cost, result) => {
                self.signing.handle_result(&mut self.context, cost, result)
            }
            JobResult::Routing(result) => self.routes.handle_result(&mut self.context, result),
            JobResult::Lifecycle(result) => {
                self.lifecycle.handle_result(&mut self.context, &self.reconciler, *result)
            }
            JobResult::Listing(checked) => {
                self.listings.merge_verifications(&mut self.context, checked)
            }
            JobResult::Callback(callback) => callback(self),
        }
        self.dispatch_events();
    }

    /// Continues after a write. `is_durable` is false if the write or its fsync failed.
    pub fn handle_write_finished(&mut self, write_id: WriteId, mut is_durable: bool) {
        let Some(write) = self.context.keys.take_write(write_id) else { return };
        self.record_write_outcome(is_durable);
        is_durable = self.context.finish_write(write_id, write.content, is_durable);
        self.dispatch_events();
        match write.owner {
            WriteOwner::None => {}
            WriteOwner::Recovery(write) => {
                self.reconciler.handle_write(&mut self.context, write, is_durable)
            }
            WriteOwner::Lifecycle(write) => {
                self.lifecycle.handle_write(&mut self.context, *write, is_durable)
            }
            WriteOwner::Gossip(digest) => {
                link::handle_state_write(&mut self.context, digest, is_durable)
            }
            WriteOwner::Callback(callback) => callback(self, is_durable),
        }
        self.dispatch_events();
    }

    /// D2: raises the alarm for a file that has changed under the driver.
    pub fn report_changed_file(&mut self, path: String) {
        self.raise_alarm(Alarm::FileChanged { path });
        // D3: this write fails unless the driver has restored the file, so an idle node says so too.
        self.write_cluster_state(WriteOwner::None);
    }

    /// Handles the queued events, and the messages that links have released.
    ///
    /// T3, S1: a message follows all earlier events, so it meets no outdated state of its sender.
    pub(crate) fn dispatch_events(&mut self) {
        loop {
            while let Some(event) = self.context.events.pop_front() {
                self.handle_event(event);
            }
            let Some((sender, message)) = self.context.links.pop_released_message() else { return };
            self.handle_message(sender, message);
        }
    }

    /// Passes `event` to the subsystems that depend on it.
    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Tick => match self.context.state {
                NodeState::Serving => self.handle_tick(),
                // T3: its own repair does not wait.
                NodeState::Merging => self.reconciler.exchange_inventories(&mut self.context),
                _ => {}
            },
            Event::PeerConnected { peer, boot_id } => self.handle_peer_connected(peer, boot_id),
            Event::PeerDisconnected(peer) => self.handle_peer_disconnected(peer),
            Event::PeerConditionChanged => self.review_holder_counts(),
            Event::ClusterChanged { has_new_cell_peer, have_omissions_changed } => {
                if has_new_cell_peer {
                    self.reconciler.reopen_recovery();
                    self.review_holder_counts();
                }
                self.reconciler
                    .void_unreadable_inventories(&mut self.context, have_omissions_changed);
                if self.context.state == NodeState::UpgradeRequired {
                    self.announce_condition();
                }
                self.erase_destroyed_keys();
            }
            // The answers to the requests that the closed links have ended come first.
            Event::Fenced => self.context.actions.push_back(Action::Exit),
            Event::SchemeAdded => {
                self.schedule(Duration::ZERO, Self::maintain_signing);
            }
            Event::KeyRequested { sender, key_id } => {
                self.reconciler.prioritize_key(&mut self.context, sender, key_id)
            }
            Event::RequestUnserved { requester, request } => self.routes.reroute_request(
                &mut self.context,
                &self.reconciler,
                requester,
                *request,
            ),
            Event::KeySuspected { sender, key_id } => {
                self.reconciler.check_key_for(&mut self.context, sender, key_id)
            }
            Event::RequestAuthorized(authorized) => self.serve_authorized_request(*authorized),
            Event::VersionSettled(record) => {
                self.lifecycle.remember_origin(&mut self.context, &record)
            }
            Event::KeyStateChanged(key_id) => self.update_superseded_key(key_id),
            Event::VersionStalled(stall) => {
                self.lifecycle.advance_stalled_version(&mut self.context, &self.reconciler, stall)
            }
            Event::MoveDue(due) => {
                self.lifecycle.start_move(&mut self.context, &self.reconciler, due)
            }
            Event::ShareCorrupted(key_id) => {
                self.lifecycle.revoke_acknowledgements(&mut self.context);
                self.reconciler.check_key(&mut self.context, key_id);
            }
            Event::EntryChanged { key_id, previous, entry } => {
                self.reconciler.update_inventories(
                    &mut self.context,
                    key_id,
                    previous.as_deref(),
                    &entry,
                );
                self.reconciler.update_unsettled_key(&mut self.context, key_id, &entry);
                self.count_entry_change(key_id, previous.as_deref(), &entry);
                self.sweep.backlog.update_key(key_id, &entry);
                self.sweep.has_stale_record |=
                    self.context.has_stale_forwarding_record(&key_id, &entry);
            }
        }
    }

    /// Returns the next output.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.dispatch_events();
        while self.actions.is_empty() {
            let message = self.loopback.pop_front()?;
            self.handle_message(self.id, message);
            self.dispatch_events();
        }
        self.actions.pop_front()
    }

    /// Returns the node's cluster state.
    pub fn get_cluster_state(&self) -> &ClusterState {
        &self.cluster
    }

    /// Returns what the node has counted since it started.
    pub fn list_counters(&self) -> Vec<(Counter, u64)> {
        self.context.counters.values.clone().into_iter().collect()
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
            Message::Route(message) => {
                if let Some((requester, request)) =
                    self.routes.handle_message(&mut self.context, sender, message)
                {
                    self.serve_request(requester, *request);
                }
            }
            Message::List(message) => self.listings.handle_list_message(
                &mut self.context,
                &self.reconciler,
                sender,
                message,
            ),
            Message::Deal(message) => self.lifecycle.handle_deal_message(
                &mut self.context,
                &self.reconciler,
                sender,
                message,
            ),
            Message::Settle(message) => self.lifecycle.handle_settle_message(
                &mut self.context,
                &self.reconciler,
                sender,
                message,
            ),
            Message::Reconcile(message) => {
                self.reconciler.handle_reconcile_message(&mut self.context, sender, message)
            }
            Message::Repair(message) => {
                self.reconciler.handle_repair_message(&mut self.context, sender, message)
            }
        }
    }

    /// Called for each new authenticated link, unless it only renews a responsive one.
    pub(crate) fn handle_peer_connected(&mut self, peer: NodeId, boot_id: BootId) {
        self.signing.handle_peer_connected(&mut self.context, peer, boot_id);
        self.reconciler.handle_peer_connected(&mut self.context, peer, boot_id);
        self.review_holder_counts();
    }

    /// Called when `peer` has no link any more, or an attempt to connect to it failed.
    pub(crate) fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.signing.handle_peer_disconnected(&mut self.context, peer);
        self.routes.reroute_from_peer(&mut self.context, peer);
        self.lifecycle.expire_sessions(&mut self.context, &self.reconciler);
    }

    /// Called once per heartbeat interval, so that periodic work shares one wake-up.
    pub(crate) fn handle_tick(&mut self) {
        self.maintain_signing();
        self.routes.expire_routes(&mut self.context);
        self.lifecycle.expire_sessions(&mut self.context, &self.reconciler);
        self.reconciler.exchange_inventories(&mut self.context);
        self.reconciler
            .watch_unsettled_keys(&mut self.context, self.lifecycle.dealings.timeout.get());
        self.review_health();
        self.start_sweep();
    }

    /// Handles a client's request. Exactly one [`Action::Respond`] follows.
    pub fn handle_request(
        &mut self,
        handle: RequestHandle,
        request: impl Into<ClientRequest>,
        hint: AttemptHint,
    ) {
        let ClientRequest { request, is_verified } = request.into();
        let call = Call { hint, received_at: self.get_now(), is_verified };
        self.serve_request(Requester { origin: Origin::Client(handle), call }, request);
        self.dispatch_events();
    }

    /// Passes `request` to the subsystem that serves it.
    fn serve_request(&mut self, requester: Requester, request: Request) {
        let Self { context, reconciler, routes, .. } = self;
        match route::select_handler(context, reconciler, &request) {
            Handler::Signing => self.signing.coordinate_signature(context, requester, request),
            Handler::Listing => self.listings.list_keys(&mut self.context, requester, request),
            Handler::Authorized(service) => {
                routes.verify_request(context, requester, request, service)
            }
            Handler::OtherHolder => routes.reroute_request(context, reconciler, requester, request),
        }
    }

    fn serve_authorized_request(&mut self, authorized: AuthorizedRequest) {
        let AuthorizedRequest { requester, request, service } = authorized;
        let result = match service {
            Service::Dealing(_) => {
                return self.lifecycle.coordinate_dealing(
                    &mut self.context,
                    &self.reconciler,
                    requester,
                    request,
                );
            }
            Service::KeyDetails(certified) => {
                Ok(Response::Key(health::describe_key(&self.context, &self.reconciler, certified)))
            }
            Service::Inspection => self.inspect_keys(&request).map(Response::Inspection),
        };
        self.context.respond(requester, result);
    }

    /// Returns whether `key_id` has too few shares left. The answer can be seconds old.
    pub fn is_key_unrecoverable(&self, key_id: &KeyId) -> bool {
        health::is_key_unrecoverable(&self.context, &self.reconciler, key_id)
    }

    /// Handles a frame that arrived on `link_id`.
    pub fn handle_frame(&mut self, link_id: LinkId, frame: Frame) {
        if let Some((sender, message)) = link::receive_frame(&mut self.context, link_id, frame) {
            self.handle_message(sender, message);
        }
        self.dispatch_events();
    }

    /// Forgets a link that the transport or the other end closed.
    pub fn handle_link_closed(&mut self, link_id: LinkId) {
        link::remove_link(&mut self.context, link_id);
        self.dispatch_events();
    }

    /// Handles an [`Action::Dial`] that produced no link.
    pub fn handle_dial_failed(&mut self, node_id: NodeId) {
        link::record_dial_failure(&mut self.context, node_id);
        self.dispatch_events();
    }

    /// Merges the `changes` that an operator submits, then stores and spreads the new ones.
    ///
    /// They are durable once [`Self::get_stored_digest`] equals the digest of the cluster state.
    pub fn submit_changes(&mut self, changes: &[SignedChange]) -> MergeOutcome {
        let outcome = link::merge_submitted_changes(&mut self.context, changes);
        self.dispatch_events();
        outcome
    }

    /// Registers a link whose TLS handshake has finished.
    pub fn handle_link_opened(&mut self, link_id: LinkId, info: LinkInfo) {
        link::handle_link_opened(&mut self.context, link_id, info);
    }

    /// Verifies and keeps one page of an upload, without applying it. The first has no `upload_id`.
    ///
    /// Returns the `upload_id` of the next page.
    pub fn stage_changes(
        &mut self,
        upload_id: Option<u64>,
        changes: &[SignedChange],
    ) -> Result<(u64, MergeOutcome), RequestError> {
        link::stage_changes(&mut self.context, upload_id, changes)
    }

    /// Returns the operator chain under which the next page of an upload must be valid.
    pub fn clone_upload_chain(
        &self,
        upload_id: Option<u64>,
    ) -> Result<OperatorChain, RequestError> {
        link::clone_upload_chain(&self.context, upload_id)
    }

    /// Returns the changes of an upload, for [`Self::submit_changes`].
    pub fn list_staged_changes(&self, upload_id: u64) -> Result<Vec<SignedChange>, RequestError> {
        link::list_staged_changes(&self.context, upload_id)
    }

    /// Returns whether the other end of `link_id` is a node's current incarnation.
    pub fn is_link_authenticated(&self, link_id: LinkId) -> bool {
        self.context.links.is_authenticated(link_id)
    }

    /// Returns the peers whose link works but could not be renewed in time, as of the last tick (S9).
    pub fn get_overdue_renewals(&self) -> &BTreeSet<NodeId> {
        self.context.links.get_overdue_peers()
    }

    /// Returns the digest of the cluster state that is durable.
    pub fn get_stored_digest(&self) -> StateDigest {
        self.context.gossip.get_stored_digest()
    }
}
