//! The subsystems of a node, and the dispatch of its inputs and events.
//!
//! The fields of [`Node`] are private, so only this module can change more than one subsystem.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::identity::SigningKey;

use crate::api::{
    AttemptHint, Call, KeyPresence, KeyReport, NodeFault, NodeState, NodeStatus, Request,
    RequestError, Response,
};
use crate::audit_witness::AuditWitness;
use crate::catalog::{self, Catalog};
use crate::cluster::{
    CheckedRequest, ClusterState, MergeOutcome, SignedChange, VoteRefusal, VoteResponse,
};
use crate::entropy::EntropySource;
use crate::erasure::Erasures;
use crate::event::Event;
use crate::health::{self, Health, ShareState};
use crate::key::PackedEntry;
use crate::keyring::WriteOwner;
use crate::lifecycle::Lifecycle;
use crate::link::PendingVote;
use crate::list::Listings;
use crate::message::{Frame, Message};
use crate::reconcile::Reconciler;
use crate::recovery_report::prepare_part;
use crate::release_guard::ReleaseGuard;
use crate::releases::{AuditProgress, StallPolicy};
use crate::report::NodeView;
use crate::route::{self, AuthorizedRequest, Handler, Origin, Requester, Routes, Service};
use crate::schedule::{JobResult, Timer};
use crate::scrub::Scrub;
use crate::sign::{Planner, SignMessage};
use crate::sweep::Sweep;
use crate::{
    Action, Alarm, BootId, ClientRequest, Completion, Context, Counter, Instant, InvariantError,
    KeyId, Limits, LinkId, LinkInfo, NodeId, RequestHandle, StateDigest, Time, WriteId,
    client_verifier, link,
};

/// A start reads this many entries ahead.
const PREFETCH_COUNT: usize = 128;
/// The inputs of a recovery within this time share one review of its progress.
const RECOVERY_REVIEW_DELAY: Duration = Duration::from_millis(5);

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
    /// What the node does while its audit volume is stalled.
    pub stall_policy: StallPolicy,
    /// Whose cluster state the node merges before it serves.
    pub start_quorum: crate::StartQuorum,
}

/// The whole logic of one node.
///
/// A driver calls [`Self::set_time`], then any `handle_` methods, then [`Self::poll_action`] until
/// it returns `None`. It calls [`Self::handle_timeout`] once [`Self::get_next_timeout`] has passed.
pub struct Node {
    context: Context,
    signing: Planner,
    listings: Listings,
    routes: Routes,
    lifecycle: Lifecycle,
    reconciler: Reconciler,
    catalog: Catalog,
    sweep: Sweep,
    scrub: Scrub,
    erasures: Erasures,
    health: Health,
    audit_witness: AuditWitness,
    /// Whether a [`Timer::RecoveryReview`] is pending.
    has_review_timer: bool,
}

/// The inputs and outputs.
impl Node {
    /// Starts a node from its stored state.
    pub fn new(
        config: NodeConfig,
        identity: SigningKey,
        cluster: ClusterState,
        entries: impl IntoIterator<Item = (KeyId, impl Into<PackedEntry>)>,
        entropy: EntropySource,
        time: Time,
    ) -> Self {
        let context = Context::new(&config, identity, cluster, entropy, time);
        let mut node = Self {
            signing: Planner::new(&context.limits),
            listings: Listings::default(),
            routes: Routes::default(),
            lifecycle: Lifecycle::new(&context),
            reconciler: Reconciler::new(config.max_repair_rate),
            catalog: Catalog::default(),
            sweep: Sweep::default(),
            scrub: Scrub::default(),
            erasures: Erasures::default(),
            health: Health::default(),
            audit_witness: AuditWitness::default(),
            has_review_timer: false,
            context,
        };
        // The map appends in constant time.
        let mut entries: Vec<(_, PackedEntry)> =
            entries.into_iter().map(|(key_id, entry)| (key_id, entry.into())).collect();
        entries.sort_by_key(|(key_id, _)| *key_id);
        for (index, (key_id, entry)) in entries.iter().enumerate() {
            if index % PREFETCH_COUNT == 0 {
                let next_entries = entries[index..].iter().take(PREFETCH_COUNT);
                next_entries.for_each(|(_, entry)| entry.prefetch_entry());
            }
            // An erasure certificate alone shows no other key.
            if !entry.is_empty() {
                node.reconciler.clear_blank();
            }
            node.scrub.record_loaded_entry(entry);
            node.context.load_entry(*key_id, entry.clone());
            node.dispatch_events();
        }
        node.reconciler.plan_range_pass(&node.context);
        node.context.is_rebuilding = node.reconciler.has_rebuild_work(&node.context);
        node.context.is_rebuild_link_bound = node.reconciler.is_rebuild_link_bound(&node.context);
        link::start_links(&mut node.context);
        node.dispatch_events();
        node
    }

    /// Advances the clocks.
    pub fn set_time(&mut self, time: Time) {
        self.context.keys.trim_unpacked_entries();
        self.reconciler.traffic.detect_pause(&self.context, time.monotonic);
        if time.has_jumped_since(std::mem::replace(&mut self.context.time, time)) {
            // S9: another run of this process may have used them.
            self.signing.erase_secrets(&mut self.context);
            self.lifecycle.transfers.erase_import_keys();
            self.lifecycle.close_participations(|_| true);
            self.lifecycle.revoke_acknowledgements(&mut self.context);
            self.dispatch_events();
        }
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self) {
        let now = self.context.get_now();
        self.context.release_outputs();
        while let Some(timer) = self.context.timers.pop_due_timer(now) {
            let Self { context, reconciler, .. } = self;
            match timer {
                Timer::Recovery(timer) => {
                    reconciler.handle_timer(context, timer);
                    self.schedule_recovery_review();
                }
                Timer::RecoveryReview => self.review_recovery(),
                Timer::Signing(timer) => self.signing.handle_timer(context, timer),
                Timer::Routing(timer) => self.routes.handle_timer(context, timer),
                Timer::WaitingDealings => {
                    self.lifecycle.start_waiting_dealings(context, reconciler)
                }
                Timer::HeldDealings => self.lifecycle.release_held_dealings(context),
                Timer::WaitingListings => self.listings.start_waiting_listings(context),
                Timer::Listing(listing_id) => self.listings.finish_listing(context, listing_id),
                Timer::Poll(poll_id) => self.listings.polls.repeat_requests(context, poll_id),
                Timer::Link(timer) => link::handle_timer(context, timer),
                Timer::Sweep(timer) => {
                    self.sweep.handle_timer(context, reconciler, &self.lifecycle, timer)
                }
                Timer::Catalog(timer) => self.catalog.handle_timer(context, reconciler, timer),
                Timer::HolderCounts => self.health.start_count(context, reconciler),
                Timer::SigningSetup => self.maintain_signing(),
            }
            self.dispatch_events_and_messages();
        }
    }

    /// Continues with the result of a job.
    pub fn handle_completion(&mut self, Completion { result, peer }: Completion) {
        if let Some(peer) = peer {
            self.context.peer_job_counts.entry(peer).and_modify(|count| *count -= 1);
        }
        let Self { context, reconciler, .. } = self;
        match *result {
            JobResult::Recovery(result) => {
                reconciler.handle_result(context, *result);
                self.schedule_recovery_review();
            }
            JobResult::Signing(cost, result) => self.signing.handle_result(context, cost, result),
            JobResult::Routing(result) => self.routes.handle_result(context, result),
            JobResult::Lifecycle(result) => {
                self.lifecycle.handle_result(context, reconciler, *result)
            }
            JobResult::Listing(checked) => self.listings.merge_verifications(context, checked),
            JobResult::Erasure(result) => self.erasures.handle_result(context, reconciler, result),
            JobResult::Catalog(result) => self.catalog.handle_result(context, *result),
            JobResult::Changes(link_id, result) => {
                link::finish_verification(context, link_id, result)
            }
            JobResult::Freed => {}
            JobResult::ReportPart(requester, page) => {
                context.send_response(requester, Ok(Response::Inspection(page)))
            }
            JobResult::HolderCounts(histogram) => self.health.finish_count(context, histogram),
            JobResult::Scrub(result) => self.scrub.handle_result(context, result),
        }
        self.dispatch_events_and_messages();
    }

    /// Continues after a write. `is_durable` is false if the write or its fsync failed.
    pub fn handle_write_finished(&mut self, write_id: WriteId, mut is_durable: bool) {
        let Some(write) = self.context.keys.take_write(write_id) else { return };
        self.health.record_write_outcome(&mut self.context, &self.reconciler, is_durable);
        is_durable = self.context.finish_write(write_id, write.content, is_durable);
        self.dispatch_events();
        match write.owner {
            WriteOwner::None => {}
            WriteOwner::Recovery(write) => {
                self.reconciler.handle_write(&mut self.context, write, is_durable);
                self.schedule_recovery_review();
            }
            WriteOwner::Lifecycle(write) => {
                self.lifecycle.handle_write(&mut self.context, *write, is_durable)
            }
            WriteOwner::Gossip(digest) => {
                link::handle_state_write(&mut self.context, digest, is_durable)
            }
            WriteOwner::Probe(write) => {
                self.health.continue_probe(&mut self.context, &self.reconciler, write)
            }
        }
        self.dispatch_events();
    }

    /// D2: raises the alarm for a file that has changed under the driver.
    pub fn report_changed_file(&mut self, path: String) {
        self.context.raise_alarm(Alarm::FileChanged { path });
        // D3: this write fails unless the driver has restored the file, so an idle node says so too.
        self.context.write_cluster_state(WriteOwner::None);
    }

    /// D1: finds out whether the key of a damaged record has moved away, for [`Self::can_erase_damage`].
    pub fn check_damaged_key(&mut self, key_id: KeyId) {
        if self.context.state == NodeState::Serving {
            self.reconciler.check_damaged_key(&mut self.context, key_id);
        }
    }

    /// D1: after [`Action::Exit`], returns the loaded entry that has failed its deferred check, if any.
    pub fn take_invalid_entry(&mut self) -> Option<(KeyId, crate::key::EntryError)> {
        self.scrub.invalid_entry.take()
    }

    /// D1: any damage can be a share, so the node then vouches for the absence of no creation (V3).
    pub fn set_possible_damage(&mut self, may_have_damage: bool) {
        self.reconciler.may_have_damage = may_have_damage;
    }

    /// Returns the next output.
    pub fn poll_action(&mut self) -> Option<Action> {
        let Some((mut output, guard)) = self.take_released_action() else {
            self.context.releases.idle_digest = Some(self.context.cluster.get_digest());
            return None;
        };
        if let Some(guard) = &guard {
            self.context.enforce_release_guard(guard, &mut output);
        }
        self.signing.observe_output(&mut self.context, &output);
        Some(output)
    }

    #[inline]
    fn take_released_action(&mut self) -> Option<(Action, Option<ReleaseGuard>)> {
        loop {
            if let Some(output) = self.context.releases.pop_output() {
                return Some(output);
            }
            let (action, now) = (self.take_action()?, self.context.get_now());
            if let Some(output) = self.context.releases.filter_action(action, now) {
                return Some(output);
            }
        }
    }

    #[inline]
    fn take_action(&mut self) -> Option<Action> {
        self.dispatch_events();
        while self.context.actions.is_empty() {
            let message = self.context.loopback.pop_front()?;
            self.handle_message(self.context.id, message);
            self.dispatch_events();
        }
        self.context.actions.pop_front()
    }

    /// S6: the node refuses the requests of `accounts`, which leaves the audit volume to the others.
    pub fn set_exhausted_audit_accounts(&mut self, accounts: BTreeSet<crate::AuditAccount>) {
        self.context.exhausted_audit_accounts = accounts;
    }

    /// While the audit log cannot be written, the node neither signs nor deals. It still repairs.
    pub fn set_audit_available(&mut self, is_available: bool) {
        if std::mem::replace(&mut self.context.is_audit_available, is_available) != is_available {
            self.health.announce_condition(&mut self.context, &self.reconciler);
        }
    }

    /// Handles a client's request. Exactly one [`Action::Respond`] follows.
    pub fn handle_request(
        &mut self,
        handle: RequestHandle,
        request: impl Into<ClientRequest>,
        hint: AttemptHint,
    ) {
        let ClientRequest { request, is_verified } = request.into();
        let call = Call { hint, received_at: self.context.get_now(), is_verified };
        self.serve_request(Requester { origin: Origin::Client(handle), call }, request);
        self.dispatch_events();
    }

    /// S6: refuses those of `handles` that are queued listings or dealings, since their callers have gone.
    pub fn cancel_requests(&mut self, handles: &BTreeSet<RequestHandle>) {
        for queue in [&mut self.listings.admission.waiting, &mut self.lifecycle.dealings.waiting] {
            queue.drop_requests(&mut self.context, |requester| {
                matches!(requester.origin, Origin::Client(handle) if handles.contains(&handle))
            });
        }
    }

    /// Returns the error for a request that a [`crate::ClientVerifier`] has rejected, and audits it.
    pub fn refuse_unverified_request(&mut self, request: &Request) -> RequestError {
        client_verifier::refuse_unverified_request(&mut self.context, request)
    }

    /// Handles a frame that arrived on `link_id`.
    pub fn handle_frame(&mut self, link_id: LinkId, frame: Frame) {
        if let Some((sender, message)) = link::receive_frame(&mut self.context, link_id, frame) {
            self.handle_message(sender, message);
        }
        self.dispatch_events_and_messages();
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
        let report = link::merge_changes(&mut self.context, link::ChangeSource::Submitter, changes);
        self.dispatch_events_and_messages();
        report.outcome
    }

    /// T12: like [`Self::submit_changes`], for changes that the node's own cluster file contains.
    pub fn force_changes(&mut self, changes: &[SignedChange]) -> MergeOutcome {
        let report =
            link::merge_changes(&mut self.context, link::ChangeSource::ClusterFile, changes);
        self.dispatch_events_and_messages();
        report.outcome
    }

    /// Like [`Self::submit_changes`] or [`Self::force_changes`], but leaves a long merge to another thread.
    pub fn start_merge(&mut self, changes: Vec<SignedChange>, are_forced: bool) -> link::MergeStep {
        let source = if are_forced {
            link::ChangeSource::ClusterFile
        } else {
            link::ChangeSource::Submitter
        };
        let step = link::start_merge(&mut self.context, source, changes);
        self.dispatch_events_and_messages();
        step
    }

    /// T7: prevents the erasures of `destructions`, a result of [`ClusterState::find_cancelled_destructions`].
    pub fn record_cancelled_destructions(
        &mut self,
        destructions: Vec<crate::cluster::CancelledDestruction>,
    ) {
        self.context.record_cancelled_destructions(destructions);
        self.dispatch_events_and_messages();
    }

    /// Returns whether a write of [`Self::record_cancelled_destructions`] is not durable yet.
    pub fn is_storing_cancellations(&self) -> bool {
        let writes = &self.context.keys.cancellation_writes;
        writes.stored_count < writes.written_count
    }

    /// Continues the merge of [`Self::start_merge`] after its job.
    pub fn finish_merge(&mut self, merge: link::FinishedMerge) -> link::MergeStep {
        let step = link::finish_merge(&mut self.context, merge);
        self.dispatch_events_and_messages();
        step
    }

    /// T11: decides on a request for a vote. [`Self::release_vote`] signs it once it is durable.
    pub fn record_vote(&mut self, checked: CheckedRequest) -> Result<PendingVote, VoteRefusal> {
        link::record_vote(&mut self.context, checked)
    }

    /// Returns the signed `vote`, or `None` until a write of the cluster state has stored it.
    pub fn release_vote(&self, vote: &PendingVote) -> Option<VoteResponse> {
        link::release_vote(&self.context, vote)
    }

    /// Returns the Unix time for [`ClusterState::check_vote_request`]: that of the cell's median clock.
    pub fn get_peer_time_ms(&self) -> u64 {
        self.context.get_peer_time_ms()
    }

    /// Registers a link whose TLS handshake has finished.
    pub fn handle_link_opened(&mut self, link_id: LinkId, info: LinkInfo) {
        link::handle_link_opened(&mut self.context, link_id, info);
    }

    /// Keeps one page of an upload, without applying it. The first has no `upload_id`.
    ///
    /// Returns the `upload_id` of the next page.
    pub fn stage_page(
        &mut self,
        upload_id: Option<u64>,
        page: link::CheckedPage,
    ) -> Result<(u64, MergeOutcome), RequestError> {
        link::stage_page(&mut self.context, upload_id, page)
    }

    /// While the audit log is stalled, the node still signs, but its peers prefer other signers.
    pub fn set_audit_stalled(&mut self, is_stalled: bool) {
        self.health.set_audit_stalled(&mut self.context, &self.reconciler, is_stalled);
    }

    /// T4: ends the wait of each output whose audit events are durable by `progress`, or covered elsewhere.
    pub fn handle_audit_durable(&mut self, progress: AuditProgress) {
        let now = self.context.get_now();
        if let Some(delay) = self.context.releases.record_progress(progress, now) {
            self.record_audit_delay(delay);
        }
        self.context.release_outputs();
    }

    /// S5: notes that the audit event of a release became durable after `delay`.
    pub fn record_audit_delay(&mut self, delay: Duration) {
        let now = self.context.get_now();
        self.context.audit_delay.record_sample(now, delay);
    }

    /// R9: notes the event loop's mean wait for a core since the last call. Without such calls, no
    /// background work is slowed.
    pub fn record_core_wait(&mut self, core_wait: Duration) {
        self.context.record_core_wait(core_wait);
    }

    /// R8: passes on what earlier processes have stored. A driver calls this before any input.
    pub fn load_store_history(&mut self, history: crate::reconcile::StoreHistory) {
        self.reconciler.load_store_history(history);
        self.reconciler.plan_repeated_pass(&self.context);
    }

    /// S7: the stored state lacked these `changes` of the cluster file. A driver calls this before any input.
    pub fn record_file_changes(&mut self, changes: &[SignedChange]) {
        self.context.record_file_changes(changes);
        crate::transfer::Transfers::report_loaded_recovery_set(&mut self.context, changes);
    }

    /// T3: the cluster state of [`Self::new`] may not be durable. Until a write succeeds, the node
    /// reports a stored digest of zeros. A driver calls this before any input.
    pub fn mark_state_unstored(&mut self) {
        self.context.gossip.set_stored_state(StateDigest([0; 16]), None);
        self.context.write_cluster_state(WriteOwner::Gossip(self.context.cluster.get_digest()));
    }

    /// R10: from now on the node is not ready, and counts as no key's holder. It still serves.
    pub fn announce_stop(&mut self) {
        self.health.announce_stop(&mut self.context, &self.reconciler);
    }

    /// Counts and logs an alarm for a fault that the driver has detected.
    pub fn raise_alarm(&mut self, alarm: Alarm) {
        self.context.raise_alarm(alarm);
    }

    /// T4: tells the cell peers of a durable `checkpoint` that covers new releases.
    pub fn announce_audit_checkpoint(&mut self, checkpoint: &crate::AuditCheckpoint) {
        self.audit_witness.announce_checkpoint(&mut self.context, checkpoint);
    }

    /// Logs the delayed events that are due at `now`. Before it exits, a driver passes `None` for all.
    pub fn flush_audit_summaries(&mut self, now: Option<Instant>) {
        self.audit_witness.log_checkpoints(&mut self.context, now);
        self.context.flush_audit_summaries(now);
    }
}

/// The calls between subsystems.
impl Node {
    /// Nearly every call finds no event, and then costs one comparison.
    #[inline]
    fn dispatch_events(&mut self) {
        if !self.context.events.is_empty() {
            self.drain_events();
        }
    }

    #[inline(never)]
    fn drain_events(&mut self) {
        while let Some(event) = self.context.events.pop_front() {
            self.handle_event(event);
        }
    }

    /// Follows each input that can merge cluster state, and so release held messages.
    ///
    /// T3, S1: a message follows all earlier events, so it meets no outdated state of its sender.
    fn dispatch_events_and_messages(&mut self) {
        self.dispatch_events();
        while let Some((sender, message)) = self.context.links.pop_released_message() {
            self.handle_message(sender, message);
            self.dispatch_events();
        }
    }

    /// Passes `event` to the subsystems that depend on it.
    fn handle_event(&mut self, event: Event) {
        let Self { context, reconciler, .. } = self;
        if matches!(event, Event::Tick | Event::ClusterChanged { .. }) {
            self.lifecycle.transfers.expire_import_keys(context);
        }
        match event {
            Event::Tick if context.state == NodeState::Serving => self.handle_tick(),
            Event::Tick => {
                self.signing.expire_secrets(context);
                // T3: its own repair does not wait.
                if context.state == NodeState::Merging {
                    reconciler.exchange_inventories(context);
                }
            }
            Event::PeerConnected { peer, boot_id } => {
                context.releases.copies.remove_penalty(peer);
                self.handle_peer_connected(peer, boot_id)
            }
            Event::PeerDisconnected(peer) => self.handle_peer_disconnected(peer),
            Event::PeerConditionChanged => self.health.update_holder_counts(context),
            Event::ClusterChanged { has_new_cell_peer, have_omissions_changed } => {
                self.erasures.handle_cluster_change(context);
                reconciler.reopen_recovery(context, has_new_cell_peer);
                if has_new_cell_peer {
                    self.health.update_holder_counts(context);
                }
                reconciler.invalidate_unreadable_inventories(context, have_omissions_changed);
                if context.state == NodeState::UpgradeRequired {
                    self.health.announce_condition(context, reconciler);
                }
                self.lifecycle.transfers.observe_recovery_set(context);
                self.catalog.update_layouts(context);
                reconciler.recheck_restorable_keys(context);
            }
            // The answers to the requests that the closed links have ended come first.
            Event::Fenced => context.actions.push_back(Action::Exit),
            Event::SchemeAdded => {
                context.start_timer(Duration::ZERO, Timer::SigningSetup);
            }
            Event::KeyRequested { sender, key_id } => {
                reconciler.prioritize_key(context, sender, key_id)
            }
            Event::RequestUnserved { requester, request } => {
                self.routes.reroute_request(context, reconciler, requester, *request)
            }
            Event::KeyFound { requester, request, key } => {
                self.listings.polls.confirm_key(context, requester, request, key)
            }
            Event::KeyOutdated { requester, request, version } => {
                self.routes.forward_request(context, requester, *request, None, Some(version))
            }
            Event::KeySuspected { sender, key_id } => {
                reconciler.check_key_for(context, sender, key_id)
            }
            Event::RecheckDue(key_id) => reconciler.recheck_key(context, key_id),
            Event::RequestAuthorized(authorized) => self.serve_authorized_request(*authorized),
            Event::RefreshStarted(record) => self.signing.renew_secrets(context, &record),
            Event::VersionSettled(record) => {
                self.catalog.announce_version(context, &record);
                self.lifecycle.record_settled_refresh(context, &record);
                reconciler.recheck_restored_key(context, record.key_id);
            }
            Event::KeyErased(key_id) => reconciler.end_task_of_erased_key(context, key_id),
            Event::RequestSettled(request) => self.catalog.confirm_request(context, *request),
            Event::RowsFound(rows) => {
                rows.into_iter().for_each(|row| reconciler.check_row(context, row))
            }
            Event::RowsListed { listing_id, rows } => {
                self.listings.merge_rows(context, listing_id, rows)
            }
            Event::DealingUnattested(key_id) => reconciler.start_dealing_lookup(context, key_id),
            Event::RowLookedUp { key_id, row } => {
                reconciler.finish_row_lookup(context, key_id, row)
            }
            Event::CatalogRoundChanged => self.health.announce_condition(context, reconciler),
            Event::KeyStateChanged(key_id) => {
                if let Some(lost) = reconciler.find_lost_record(&key_id)
                    && !reconciler.is_record_unattested(context, &lost.record)
                {
                    let record = lost.record.clone();
                    self.catalog.record_version(&record);
                    // K4: no pass reports a row that this node has, and its holders can lose the record.
                    reconciler.check_row(context, catalog::Row::from_record(&record));
                }
                self.health.update_superseded_key(context, reconciler, key_id)
            }
            Event::VersionStalled(stall) => {
                self.lifecycle.advance_stalled_version(context, reconciler, stall)
            }
            Event::MoveDue(due) => self.lifecycle.start_move(context, reconciler, due),
            Event::ShareCorrupted(key_id) => {
                self.lifecycle.revoke_acknowledgements(context);
                reconciler.check_key(context, key_id);
            }
            Event::EntryChanged { key_id, previous, entry } => {
                reconciler.update_inventories(context, key_id, previous.as_ref(), &entry);
                reconciler.update_unsettled_key(context, key_id, &entry);
                self.health.count_entry_change(
                    context,
                    reconciler,
                    key_id,
                    previous.as_ref(),
                    &entry,
                );
                self.catalog.record_entry_change(previous.as_ref(), &entry);
                self.sweep.record_new_entry(context, key_id, &entry);
                self.erasures.open_erasure(context, key_id);
                if let Some(previous) = &previous {
                    self.signing.handle_entry_change(
                        context,
                        &previous.unpack_entry(),
                        &entry.unpack_entry(),
                    );
                }
            }
        }
    }

    /// Handles a message from the current incarnation of `sender`, whose cluster state is merged.
    fn handle_message(&mut self, sender: NodeId, message: Message) {
        let Self { context, reconciler, .. } = self;
        match message {
            Message::Link(_) => {}
            Message::AuditCheckpoint(checkpoint) => {
                self.audit_witness.receive_checkpoint(context, sender, checkpoint)
            }
            Message::Sign(message) => self.handle_sign_message(sender, message),
            Message::Route(message) => {
                if let Some((requester, request)) =
                    self.routes.handle_message(context, sender, message)
                {
                    self.serve_request(requester, *request);
                }
            }
            Message::List(message) => {
                self.listings.handle_list_message(context, reconciler, sender, message)
            }
            Message::Deal(message) => {
                self.lifecycle.handle_deal_message(context, reconciler, sender, message)
            }
            Message::Settle(message) => {
                self.lifecycle.handle_settle_message(context, reconciler, sender, message)
            }
            Message::Reconcile(message) => {
                reconciler.handle_reconcile_message(context, sender, message);
                self.schedule_recovery_review();
            }
            Message::Erasure(message) => self.erasures.handle_message(context, sender, message),
            Message::Catalog(message) => self.catalog.handle_message(context, sender, message),
            Message::Repair(message) => reconciler.handle_repair_message(context, sender, message),
        }
    }

    /// Called for each new authenticated link, unless it only renews a responsive one.
    fn handle_peer_connected(&mut self, peer: NodeId, boot_id: BootId) {
        self.signing.handle_peer_connected(&mut self.context, peer, boot_id);
        self.catalog.handle_peer_connected(&mut self.context, peer);
        self.reconciler.handle_peer_connected(&mut self.context, peer, boot_id);
        self.audit_witness.handle_peer_connected(&mut self.context, peer, boot_id);
        self.health.update_holder_counts(&mut self.context);
    }

    /// Called when `peer` has no link any more, or an attempt to connect to it failed.
    fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.signing.handle_peer_disconnected(&mut self.context, peer);
        self.catalog.handle_peer_disconnected(&mut self.context, peer);
        self.routes.reroute_from_peer(&mut self.context, peer);
        self.lifecycle.expire_sessions(&mut self.context, &self.reconciler);
    }

    /// Called once per heartbeat interval, so that periodic work shares one wake-up.
    fn handle_tick(&mut self) {
        self.catalog.handle_tick(&mut self.context, &self.reconciler);
        self.maintain_signing();
        let now = self.context.get_now();
        self.audit_witness.log_checkpoints(&mut self.context, Some(now));
        self.routes.expire_routes(&mut self.context);
        self.lifecycle.expire_sessions(&mut self.context, &self.reconciler);
        self.reconciler.exchange_inventories(&mut self.context);
        self.reconciler
            .watch_unsettled_keys(&mut self.context, self.lifecycle.dealings.timeout.get());
        self.health.update_health(&mut self.context, &self.reconciler, &self.signing);
        self.erasures.handle_tick(&mut self.context, &self.reconciler);
        self.sweep.start_sweep(&mut self.context, &self.reconciler);
        self.scrub.handle_tick(&mut self.context);
    }

    /// Passes `request` to the subsystem that serves it.
    fn serve_request(&mut self, requester: Requester, request: Request) {
        let Self { context, reconciler, routes, .. } = self;
        if matches!(request.item.operation, crate::api::Operation::Sign(_)) {
            context.record_signing();
        }
        match route::select_handler(context, reconciler, &request) {
            Handler::Signing => self.signing.coordinate_signature(context, requester, request),
            Handler::Listing => self.listings.list_keys(context, requester, request),
            Handler::Authorized(service) => {
                routes.verify_request(context, requester, request, service)
            }
            Handler::OtherHolder => routes.reroute_request(context, reconciler, requester, request),
        }
    }

    fn serve_authorized_request(&mut self, authorized: AuthorizedRequest) {
        let AuthorizedRequest { requester, request, service } = authorized;
        let Self { context, reconciler, .. } = self;
        let result = match service {
            Service::Dealing(_) => {
                return self.lifecycle.coordinate_dealing(context, reconciler, requester, request);
            }
            Service::Transfer(_) => {
                return self
                    .lifecycle
                    .transfers
                    .serve_request(context, reconciler, requester, request);
            }
            Service::KeyDetails(certified) => {
                let key = health::describe_key(context, reconciler, certified);
                // S7: an entry node polls the holders itself.
                if matches!(requester.origin, Origin::Client(_)) {
                    return self.listings.polls.confirm_key(
                        context,
                        requester,
                        request.into(),
                        key,
                    );
                }
                Ok(Response::Key(key))
            }
            Service::NameConflict(_, [first, second]) => {
                let message = format!("the name has two keys, key_id {first} and key_id {second}");
                Err(RequestError::new(crate::api::ErrorCode::CreationConflict, message))
            }
            Service::Inspection => self.get_view().inspect_keys(&request).map(Response::Inspection),
            Service::Report { cursor, challenge } => {
                return match prepare_part(&self.get_view(), &request, &cursor, challenge) {
                    Ok(sign_part) => {
                        self.context.start_job(crate::Priority::Background, move || {
                            JobResult::ReportPart(requester, sign_part())
                        })
                    }
                    Err(error) => self.context.refuse_request(requester, &request, error),
                };
            }
        };
        self.context.send_response(requester, result);
    }

    fn handle_sign_message(&mut self, sender: NodeId, message: SignMessage) {
        if message.find_proposed_attempt().is_some() {
            self.context.record_signing();
        }
        let is_recovered = matches!(message, SignMessage::Probe { .. })
            && self.reconciler.is_recovery_complete(&self.context);
        self.signing.handle_message(&mut self.context, sender, message, is_recovered);
    }

    /// Follows each input of the reconciler that can end a stage of the recovery.
    fn schedule_recovery_review(&mut self) {
        let Context { state, condition, is_rebuilding, .. } = &self.context;
        if *state == NodeState::Serving
            && (*is_rebuilding || condition.shares == ShareState::Recovering)
            && !std::mem::replace(&mut self.has_review_timer, true)
        {
            self.context.start_timer(RECOVERY_REVIEW_DELAY, Timer::RecoveryReview);
        }
    }

    /// R11: starts the seeds and the setups that have waited for a stage of the recovery, and announces
    /// its end. The next tick would do the same up to a second later.
    fn review_recovery(&mut self) {
        self.has_review_timer = false;
        let Self { context, reconciler, .. } = self;
        let has_progressed = (context.is_rebuilding && !reconciler.has_rebuild_work(context))
            || (context.is_rebuild_link_bound && !reconciler.is_rebuild_link_bound(context))
            || (context.condition.shares == ShareState::Recovering
                && reconciler.is_recovery_complete(context));
        if has_progressed && context.state == NodeState::Serving {
            self.health.announce_condition(context, reconciler);
            self.maintain_signing();
        }
    }

    fn maintain_signing(&mut self) {
        let is_recovered = self.reconciler.is_recovery_complete(&self.context);
        self.context.is_rebuilding = self.reconciler.has_rebuild_work(&self.context);
        self.context.is_rebuild_link_bound = self.reconciler.is_rebuild_link_bound(&self.context);
        self.signing.handle_tick(&mut self.context, is_recovered);
    }

    fn get_view(&self) -> NodeView<'_> {
        let Self {
            context,
            signing,
            listings,
            routes,
            lifecycle,
            reconciler,
            sweep,
            scrub,
            erasures,
            health,
            audit_witness: _,
            has_review_timer: _,
            catalog,
        } = self;
        NodeView {
            context,
            signing,
            listings,
            routes,
            lifecycle,
            reconciler,
            catalog,
            sweep,
            scrub,
            erasures,
            health,
        }
    }
}

/// The queries of a driver.
impl Node {
    /// Returns when [`Self::handle_timeout`] is due.
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.context.timers.get_next_timeout().into_iter().chain(self.get_release_deadline()).min()
    }

    /// D3: returns the age of the oldest event that an output can wait for, unless all are durable.
    pub fn get_audit_event_age(&self) -> Duration {
        self.context.releases.get_event_age(self.context.get_now())
    }

    /// Returns when the first output that waits for the audit log is due. A driver that stops calls
    /// [`Self::handle_audit_durable`] until there is none.
    pub fn get_release_deadline(&self) -> Option<Instant> {
        self.context.releases.get_deadline()
    }

    /// Returns the node's cluster state.
    pub fn get_cluster_state(&self) -> &ClusterState {
        &self.context.cluster
    }

    /// Returns what the node has counted since it started.
    pub fn list_counters(&self) -> Vec<(Counter, u64)> {
        self.context.counters.values.clone().into_iter().collect()
    }

    /// Returns whether the node serves requests. Unlike [`Self::get_status`], this takes constant time.
    pub fn get_state(&self) -> NodeState {
        self.context.state
    }

    /// Returns whether `key_id` has too few shares left. The answer can be seconds old.
    pub fn is_key_unrecoverable(&self, key_id: &KeyId) -> bool {
        health::is_key_unrecoverable(&self.context, &self.reconciler, key_id)
    }

    /// Returns what another thread needs to verify the next page of `upload_id`.
    pub fn create_upload_checker(
        &self,
        upload_id: Option<u64>,
    ) -> Result<link::PageChecker, RequestError> {
        link::create_upload_checker(&self.context, upload_id)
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

    /// Returns whether this process has yet to finish its recovery and its ECDSA setups for the first
    /// time. Until then a request takes extra round trips here, so clients and peers prefer other holders.
    pub fn is_warming_up(&self) -> bool {
        self.signing.is_warming_up()
    }

    /// Returns a verifier for the present clients. It shares this node's cache of valid signatures.
    pub fn create_client_verifier(&self) -> crate::ClientVerifier {
        let mut verifier = crate::ClientVerifier::from_state(&self.context.cluster);
        verifier.signatures = self.context.verifiers.signatures.clone();
        verifier.client_keys = self.context.verifiers.client_keys.clone();
        verifier
    }

    /// Counts the triple seeds that this node can sign with (S8), the replaced ones included.
    pub fn count_triple_seeds(&self) -> usize {
        self.signing.count_triple_seeds()
    }

    /// I2: counts the import keys in this node's memory.
    pub fn count_import_keys(&self) -> usize {
        self.lifecycle.transfers.count_import_keys()
    }

    /// Returns this node's present faults.
    pub fn list_faults(&self) -> BTreeSet<NodeFault> {
        self.health.list_faults(&self.context)
    }

    /// Returns whether at least 2 connected peers have not reported a complete recovery.
    pub fn has_concurrent_recoveries(&self) -> bool {
        self.context.has_concurrent_recoveries()
    }

    /// Returns how long background work should wait for more of its kind, beside many dealings.
    pub fn get_batching_interval(&self) -> Duration {
        self.lifecycle.get_batching_interval(&self.context)
    }

    /// R9: returns the part of their full speed at which moves run at present.
    pub fn get_background_share(&self) -> f64 {
        self.context.get_background_share()
    }

    /// Returns the node's status. The cost does not depend on the number of keys.
    pub fn get_status(&self) -> NodeStatus {
        self.get_view().get_status()
    }

    /// Returns whether `key_id` exists. This discloses nothing else, so it needs no permission.
    pub fn get_key_presence(&self, key_id: &KeyId) -> KeyPresence {
        self.get_view().get_key_presence(key_id)
    }

    /// D1: returns whether the store may erase the damaged records of `key_id`.
    pub fn can_erase_damage(&self, key_id: &KeyId) -> bool {
        self.get_view().can_erase_damage(key_id)
    }

    /// Returns this node's state for `key_id`, with salted hashes of its shares if `salt` is given.
    pub fn report_key(&self, key_id: KeyId, salt: Option<[u8; 16]>) -> KeyReport {
        self.get_view().report_key(key_id, salt)
    }

    /// Recomputes what the node counts incrementally, in time linear in its state. A leaked slot
    /// would otherwise reduce its capacity unnoticed.
    ///
    /// Call it once [`Self::poll_action`] has returned `None`. `has_jobs` says whether the driver
    /// still has an unfinished job of this node, since those occupy slots too.
    pub fn check_invariants(&self, has_jobs: bool) -> Result<(), InvariantError> {
        self.get_view().check_invariants(has_jobs)
    }
}
