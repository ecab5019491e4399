//! The event loop: one task that owns the [`Node`] and its links, and executes its actions.
//!
//! Each turn handles the queued events and due timers, runs jobs, and only then writes to sockets
//! and wakes other threads, so that everything a turn produces shares those system calls. Then it
//! runs at most one slice of background work.

mod background;
mod clock;
mod commands;
mod core_wait;
mod event;
mod pacing;
mod requests;
mod scheduler;
mod status_log;

use std::future::ready;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use keymend_protocol::KeyId;
use keymend_protocol::api::NodeState;
use keymend_protocol::cluster::VoteResponse;
use keymend_protocol::key::EntryError;
use keymend_protocol::link::MergeStep;
use keymend_protocol::link::PendingVote;
use keymend_protocol::message::Frame;
use keymend_protocol::{
    Action, AuditEvent, ClientVerifier, Completion, Job, LinkId, LinkInfo, Node, NodeId, Priority,
    StateDigest, WriteId,
};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;

use self::background::BackgroundInputs;
pub(crate) use self::clock::Clock;
use self::core_wait::CoreWaitMeter;
pub(crate) use self::event::{Event, EventSender};
use self::pacing::Pacer;
pub(crate) use self::pacing::{pause_thread, record_wake_up};
use self::requests::PendingRequests;
use self::scheduler::Scheduler;
use self::status_log::StatusLog;
use crate::handle::MergeReply;
use crate::metrics::Metrics;
use crate::peer::{Connection, HandshakeThread, LinkSet};
use crate::server::TimeBudget;
use crate::storage::{AuditWriter, CatalogThread, MarkerFiles, StoreWriter, Write};

/// Bounds the time between two polls of the sockets.
const MAX_EVENTS_PER_TURN: usize = 512;
/// The timeout of a loop that has no timer.
const MAX_SLEEP: Duration = Duration::from_secs(1);
/// A stopping node drops the outputs whose audit events are not durable after this time.
const MAX_RELEASE_DELAY: Duration = Duration::from_secs(1);

/// The state of the event loop.
pub(crate) struct Driver {
    node: Node,
    services: Services,
    links: LinkSet,
    scheduler: Scheduler<Job, Completion>,
    pacer: Pacer,
    background: BackgroundInputs,
    requests: PendingRequests,
    /// Votes that wait until they are durable.
    pending_votes: Vec<(PendingVote, tokio::sync::oneshot::Sender<VoteResponse>)>,
    /// Merges that wait until the cluster state is durable.
    pending_merges: Vec<(MergeStep, MergeReply)>,
    /// The state whose clients the HTTP handlers have.
    published_digest: Option<StateDigest>,
    /// The writes that the storage thread has not received.
    writes: Vec<(WriteId, Write)>,
    /// Reused for each read.
    frames: Vec<Frame>,
    unix_ms: u64,
    status_log: StatusLog,
    is_stopping: bool,
}

/// What the event loop uses but does not create.
pub(crate) struct Services {
    pub clock: Clock,
    pub handshakes: HandshakeThread,
    pub store: StoreWriter,
    pub audit: AuditWriter,
    pub catalog: CatalogThread,
    pub markers: MarkerFiles,
    pub events: EventSender,
    pub metrics: Arc<Metrics>,
    pub anonymous_budget: Arc<TimeBudget>,
    pub verifier: watch::Sender<Arc<ClientVerifier>>,
}

impl Driver {
    pub fn new(node: Node, services: Services, worker_thread_count: usize) -> Self {
        let events = services.events.clone();
        let deliver_completions =
            move |priority, batch| events.send_event(Event::JobsFinished(priority, batch));
        Self {
            node,
            links: LinkSet::new(services.events.clone(), Arc::clone(&services.metrics)),
            scheduler: Scheduler::new(worker_thread_count, Job::run, deliver_completions),
            requests: PendingRequests::new(Arc::clone(&services.metrics)),
            services,
            pacer: Pacer::new(Instant::now()),
            background: BackgroundInputs::default(),
            pending_votes: Vec::new(),
            pending_merges: Vec::new(),
            published_digest: None,
            writes: Vec::new(),
            frames: Vec::new(),
            unix_ms: 0,
            status_log: StatusLog::default(),
            is_stopping: false,
        }
    }

    /// Runs until [`Event::Stop`] or [`Action::Exit`], finishes the writes, and returns the node's
    /// last state and invalid entry. The caller exempts this future from Tokio's cooperative budget.
    pub async fn run_loop(
        mut self,
        mut receiver: UnboundedReceiver<Event>,
    ) -> (NodeState, Option<(KeyId, EntryError)>) {
        let mut events = Vec::new();
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        let mut is_due = false;
        let mut core_wait_meter = CoreWaitMeter::new(Instant::now());
        while !self.is_stopping {
            let has_expired = tokio::select! {
                biased;
                _ = receiver.recv_many(&mut events, MAX_EVENTS_PER_TURN) => false,
                () = &mut timer => true,
                // A timer would wait for the next millisecond.
                () = ready(()), if is_due => false,
            };
            let (now, deadline) = self.run_turn(&mut events);
            if let Some(core_wait) = core_wait_meter.take_sample(now) {
                self.node.record_core_wait(core_wait);
            }
            is_due = deadline <= now;
            // Arming a timer can cost a system call, so a later deadline waits for the earlier one.
            if !is_due && (has_expired || deadline < timer.deadline().into_std()) {
                timer.as_mut().reset(deadline.into());
            }
            if is_due || !receiver.is_empty() {
                tokio::task::yield_now().await;
            }
        }
        self.finish_writes();
        self.node.flush_audit_summaries(None);
        self.execute_actions();
        let stopped_at = Instant::now();
        while stopped_at.elapsed() < MAX_RELEASE_DELAY {
            let now = self.update_time();
            self.execute_releases(now);
            let Some(deadline) = self.node.get_release_deadline() else { break };
            let deadline =
                self.services.clock.convert_instant(deadline).min(stopped_at + MAX_RELEASE_DELAY);
            drop(tokio::time::timeout_at(deadline.into(), receiver.recv()).await);
        }
        drop((receiver, self.requests, self.pending_merges, self.pending_votes));
        self.links.close_all().await;
        (self.node.get_state(), self.node.take_invalid_entry())
    }

    /// Returns when the turn ended, and when the next is due at the latest.
    fn run_turn(&mut self, events: &mut Vec<Event>) -> (Instant, Instant) {
        let start = self.update_time();
        self.pacer.record_turn(start);
        self.pacer.set_batching_interval(self.node.get_batching_interval());
        let is_audit_stalled =
            self.services.audit.update_stall(start, self.node.get_audit_event_age());
        let is_audit_available = self.services.audit.is_available();
        self.node.set_audit_available(is_audit_available);
        self.node.set_audit_stalled(is_audit_stalled);
        self.services.metrics.is_audit_stalled.store(is_audit_stalled, Relaxed);
        self.services.metrics.audit_available.set(is_audit_available.into());
        self.services.metrics.audit_free_bytes.set(self.services.audit.get_free_bytes() as i64);
        for event in events.drain(..) {
            self.handle_event(event);
            self.execute_actions();
        }
        let cancelled = self.requests.review_batches(start);
        if !cancelled.is_empty() {
            self.node.cancel_requests(&cancelled);
        }
        // Timers come after the sockets, so that a delayed turn does not take a peer for silent.
        self.node.handle_timeout();
        self.execute_actions();
        let mut now = self.run_jobs();
        self.flush_outputs(now);
        if self.has_background_work() {
            now = self.run_background_slice();
        }
        self.report_status(now);
        self.publish_clients();

        let node_deadline = self.node.get_next_timeout();
        let node_deadline = node_deadline.map(|time| self.services.clock.convert_instant(time));
        let slice_deadline = self.has_background_work().then_some(now);
        let commit_deadline = (!self.writes.is_empty()).then(|| self.pacer.get_commit_time());
        let deadlines = [
            node_deadline,
            self.links.get_flush_deadline(),
            slice_deadline,
            commit_deadline,
            self.requests.get_review_time(),
        ];
        (now, deadlines.into_iter().flatten().fold(now + MAX_SLEEP, Instant::min))
    }

    fn update_time(&mut self) -> Instant {
        let now = Instant::now();
        let time = self.services.clock.get_time(now);
        self.unix_ms = time.unix_ms;
        self.node.set_time(time);
        now
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Command(command) => self.handle_command(command),
            Event::LinkReady(link_id) => self.receive_frames(link_id),
            Event::Connected(connection, dialed) => self.open_link(*connection, dialed),
            Event::DialFailed(node_id) => self.node.handle_dial_failed(node_id),
            Event::JobsFinished(Priority::Signing, completions) => {
                for completion in completions {
                    self.handle_completion(completion);
                    // S6: the audit events of one completion count before the next is handled.
                    self.execute_actions();
                }
            }
            Event::JobsFinished(Priority::Background, completions) => {
                self.background.completions.extend(completions);
            }
            Event::WritesFinished { outcomes, is_cluster_stored } => {
                self.background.write_outcomes.extend(outcomes);
                if !is_cluster_stored {
                    self.finish_writes();
                    self.answer_merges(false);
                }
            }
            Event::DamageExamined { is_intact } => self.node.set_possible_damage(!is_intact),
            Event::DamageRetained { mut key_ids, reply } => {
                key_ids.iter().for_each(|key_id| self.node.check_damaged_key(*key_id));
                key_ids.retain(|key_id| self.node.can_erase_damage(key_id));
                drop(reply.send(key_ids));
            }
            Event::FileChanged(path) => self.node.report_changed_file(path.display().to_string()),
            Event::ReleasesLogged => {
                self.node.handle_audit_durable(self.services.audit.poll_progress())
            }
            Event::AuditCheckpointSynced(checkpoint) => {
                self.node.announce_audit_checkpoint(&checkpoint)
            }
            Event::AuditRefusalsChanged => self.update_audit_refusals(),
            Event::Stop => self.is_stopping = true,
        }
    }

    fn open_link(&mut self, connection: Connection, dialed: Option<NodeId>) {
        let (public_key, secret, format) =
            (connection.public_key, connection.secret.clone(), connection.format);
        let link_id = self.links.add_link(connection);
        tracing::debug!(link_id = link_id.0, ?public_key, ?dialed, "link opened");
        self.node.handle_link_opened(link_id, LinkInfo { public_key, secret, dialed, format });
    }

    fn receive_frames(&mut self, link_id: LinkId) {
        let result = self.links.receive_frames(link_id, &mut self.frames);
        for frame in self.frames.drain(..) {
            self.node.handle_frame(link_id, frame);
        }
        if let Err(error) = result {
            self.drop_link(link_id, &error);
        }
    }

    fn drop_link(&mut self, link_id: LinkId, error: &io::Error) {
        let is_authenticated = self.node.is_link_authenticated(link_id);
        if is_authenticated && self.links.is_restart_requested(link_id) {
            self.restart_session(link_id, None);
        }
        if is_authenticated {
            self.status_log.expire_status();
        }
        // Anyone can open a link, so only an approved peer's violation is a warning.
        if error.kind() == ErrorKind::InvalidData && is_authenticated {
            tracing::warn!(link_id = link_id.0, %error, "closed a link after an invalid frame");
        } else {
            tracing::debug!(link_id = link_id.0, %error, "link closed");
        }
        self.links.drop_link(link_id);
        self.node.handle_link_closed(link_id);
    }

    fn handle_completion(&mut self, completion: Completion) {
        #[cfg(feature = "plaintext-tap")]
        crate::tap::record_vole_secrets(&completion);
        self.node.handle_completion(completion);
    }

    fn execute_actions(&mut self) {
        while let Some(action) = self.node.poll_action() {
            self.execute_action(action);
        }
    }

    /// Passes this turn's events to the audit thread, and executes the releases that need not wait.
    fn execute_releases(&mut self, now: Instant) {
        self.node.handle_audit_durable(self.services.audit.poll_progress());
        self.execute_actions();
        self.services.audit.submit_events(now, false);
        self.services.audit.release_write_ahead_events();
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Send { link_id, frame } => self.links.send_frame(link_id, &frame),
            Action::Compute(job) if job.needs_worker => self.scheduler.submit_signing_job(job),
            Action::Compute(job) => self.scheduler.add_job(job.priority, job),
            Action::AccessCatalog(job) => self.services.catalog.submit_job(job),
            Action::Respond { handle, result } => self.requests.add_result(handle, result),
            Action::Audit(event) => self.record_event(event),
            Action::AuditAhead(event) => {
                self.services.audit.record_event_ahead(self.unix_ms, event)
            }
            Action::BypassAuditLog { unreplicated_count } => {
                self.services.metrics.audit_unreplicated_events.inc_by(unreplicated_count);
                self.services.audit.bypass_log(unreplicated_count);
            }
            Action::PersistKey { write_id, key_id, entry } => {
                self.writes.push((write_id, Write::Key(key_id, entry)));
            }
            Action::PersistCluster { write_id, changes } => {
                self.writes.push((write_id, Write::Cluster(changes)));
            }
            Action::Dial { node_id, address } => self.dial_peer(node_id, address),
            Action::RestartSession { link_id, node_id } => {
                self.restart_session(link_id, Some(node_id))
            }
            Action::Close(link_id) => self.links.close_link(link_id),
            Action::LogRequest { request_id, duration, cause } => {
                // The debug form escapes text that a peer chose.
                tracing::warn!(%request_id, ?duration, ?cause, "slow or failed request");
            }
            Action::PersistInventoryMarker(marker) => self.services.markers.store_marker(marker),
            Action::Exit => self.is_stopping = true,
        }
    }

    fn record_event(&mut self, event: AuditEvent) {
        if let AuditEvent::Alarm { alarm } = &event {
            let fields = serde_json::to_value(alarm).expect("audit events are valid JSON");
            // The debug form escapes text that a peer chose.
            tracing::error!(kind = fields["kind"].as_str(), alarm = ?alarm.to_string(), "alarm");
        }
        if self.services.audit.record_event(self.unix_ms, event) {
            self.update_audit_refusals();
        }
    }

    fn update_audit_refusals(&mut self) {
        self.node.set_exhausted_audit_accounts(self.services.audit.list_refused_accounts());
    }

    fn restart_session(&mut self, link_id: LinkId, dialed: Option<NodeId>) {
        let Some(link) = self.links.remove_link(link_id) else { return };
        let events = self.services.events.clone();
        self.services.handshakes.restart_session(link, move |connection| {
            events.send_event(Event::Connected(Box::new(connection), dialed));
        });
    }

    fn dial_peer(&self, node_id: NodeId, address: String) {
        let events = self.services.events.clone();
        self.services.handshakes.dial_peer(address, move |connection| {
            events.send_event(match connection {
                Some(connection) => Event::Connected(Box::new(connection), Some(node_id)),
                None => Event::DialFailed(node_id),
            });
        });
    }

    /// Runs the signing jobs that fit into this turn, and returns the time afterwards.
    fn run_jobs(&mut self) -> Instant {
        let start = self.update_time();
        let mut now = start;
        while let Some(job) = self.scheduler.take_inline_job(
            now - start,
            self.pacer.get_wake_interval(),
            self.pacer.get_signing_share(),
        ) {
            let completion = job.run();
            let job_start = std::mem::replace(&mut now, self.update_time());
            self.scheduler.record_duration(now - job_start);
            self.handle_completion(completion);
            self.execute_actions();
        }
        now
    }

    fn flush_outputs(&mut self, now: Instant) {
        loop {
            self.execute_releases(now);
            let mut failures =
                self.links.flush_links(now, |priority| self.pacer.get_write_interval(priority));
            if failures.is_empty() {
                let is_authenticated = |link_id| self.node.is_link_authenticated(link_id);
                let Some(link_id) = self.links.find_excess_link(is_authenticated) else { break };
                failures.push((link_id, io::Error::other("unauthenticated links exceed a limit")));
            }
            for (link_id, error) in failures {
                self.drop_link(link_id, &error);
            }
            self.execute_actions();
        }
        self.scheduler.submit_remaining_jobs(|| self.node.has_concurrent_recoveries());
        if !self.writes.is_empty() && (self.pacer.get_commit_time() <= now || self.is_stopping) {
            self.pacer.record_commit(now);
            // The write of a finalization needs the directory format that it allows.
            self.publish_clients();
            let events = self.services.audit.take_write_ahead_events();
            self.services.store.submit_writes(std::mem::take(&mut self.writes), events);
        }
    }

    fn report_status(&mut self, now: Instant) {
        let write_interval = self.pacer.get_write_interval(Priority::Signing);
        self.services.metrics.write_interval.set(write_interval.as_secs_f64());
        self.services.metrics.background_share.set(self.node.get_background_share());
        self.services.metrics.warmed_up.set((!self.node.is_warming_up()).into());
        let new_faults = self.status_log.log_faults(self.node.list_faults());
        // R10: the audit log can be on the store's volume, and a holder needs it to sign.
        if new_faults.iter().any(|fault| fault.prevents_storing()) {
            self.services.audit.request_probe();
        }
        self.status_log.log_overdue_renewals(self.node.get_overdue_renewals());
        self.status_log.log_state(self.node.get_state());
        self.status_log.log_status(now, || self.node.get_status());
    }
}
