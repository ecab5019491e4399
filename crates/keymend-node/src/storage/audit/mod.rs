//! The audit thread, which appends events in batches and reports whether the log keeps up.
//!
//! Only that thread, the sync thread and the archive thread touch the audit volume, so a node starts
//! and repairs whatever the state of that volume (R10).

mod archive;
mod backlog;
mod capacity;
mod quota;
mod ring;
mod ring_io;
mod spill;
mod sync;
#[cfg(test)]
mod tests;
#[cfg(target_os = "linux")]
mod uring;
mod write_ahead;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use keymend_crypto::identity::SigningKey;
use keymend_crypto::identity::{PublicKey, Signature};
use keymend_protocol::cluster::ClusterState;
use keymend_protocol::{
    AUDIT_STALL_TIMEOUT, AuditAccount, AuditCheckpoint, AuditEvent, AuditProgress, WriteId,
};
use keymend_store::StoreError;
use keymend_store::audit::{
    AuditLog, AuditOptions, Checkpoint, CheckpointSigner, MAX_RING_BYTES, count_free_bytes,
    list_named_rings,
};
use parking_lot::Mutex;
use serde::Serialize;

use self::archive::Archiver;
use self::backlog::{BacklogCounts, Reservation};
pub use self::capacity::{AUDIT_WARNING_DAYS, AuditCapacity};
use self::capacity::{
    GrowthRate, MAX_REMAINING_DAYS, compute_remaining_days, estimate_stored_bytes,
    measure_log_bytes,
};
use self::quota::AccountUsage;
use self::ring::{RingOwner, RingState, RingWriter};
use self::ring_io::RingIo;
use self::spill::{BatchCounts, SpillLocation, SpillQueue, read_spilled_events};
use self::sync::{SyncRequest, report_durable_releases, start_sync_thread};
use self::write_ahead::WriteAheadQueue;
pub(crate) use self::write_ahead::WriteAheadRing;
use super::JoinGuard;
use super::cluster::select_directory_format;
use crate::driver::{Event, EventSender};
use crate::metrics::Metrics;
use crate::{Config, NodeError, StallPolicy};

/// The time between two attempts of a failing write.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The log is signed and synced after this time or [`CHECKPOINT_BYTES`].
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
const CHECKPOINT_BYTES: usize = 2 << 20;
/// While the ring works, the events of signatures wake the thread once per this time or [`BATCH_BYTES`].
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const BATCH_BYTES: usize = 64 << 10;
/// The thread looks for events at least this often.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Beside a slower write of the ring, the thread writes each event at once, so that it survives a kill.
const SLOW_RING_DELAY: Duration = Duration::from_millis(30);
/// The events of keys cause at most one sync in this time. A rebuild has thousands of them a second.
const KEY_SYNC_INTERVAL: Duration = Duration::from_millis(200);
/// C4: the directory format from which checkpoints mark the end of a log, and events precede the store.
const DURABLE_EVENTS_FORMAT: u32 = 6;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Sends events to the audit thread. Dropping it waits for a final checkpoint.
pub(crate) struct AuditWriter {
    unsubmitted_lines: Vec<Line>,
    ring: RingWriter,
    /// Takes batches without waking the thread.
    batch_sender: Sender<Arc<Vec<Line>>>,
    submitted_batch_count: u64,
    write_ahead: WriteAheadQueue,
    /// The bytes submitted since `woken_at`.
    batched_byte_count: usize,
    woken_at: Instant,
    was_ring_usable: bool,
    /// The last result of [`Self::update_stall`].
    is_stalled: bool,
    bypass_warned_at: Option<Instant>,
    stall_policy: StallPolicy,
    public_key: PublicKey,
    sender: Sender<Input>,
    _thread: JoinGuard,
    spill_queue: SpillQueue,
    health: HealthGuard,
    _archiver: Archiver,
}

#[derive(Default)]
struct Health {
    backlog: BacklogCounts,
    ring: Arc<RingState>,
    batch_counts: Arc<BatchCounts>,
    written_release_count: AtomicU64,
    durable_release_count: AtomicU64,
    /// The last successful measurement.
    free_bytes: AtomicU64,
    /// Whether the cluster state lacks this incarnation, so that no reader would trust its checkpoints.
    is_unapproved: AtomicBool,
    /// The directory format that the cluster version allows.
    directory_format: AtomicU32,
    /// Whether the log has been opened.
    is_open: AtomicBool,
    /// Whether the last write failed.
    is_failing: AtomicBool,
    /// Whether it failed because the volume is full.
    lacks_space: AtomicBool,
    needs_probe: AtomicBool,
    /// The start of the thread's operation.
    pending_since: Mutex<Option<Instant>>,
    /// The first sequence number of the open file.
    open_sequence: AtomicU64,
    /// The size of the files after the archive thread's last pass, plus the lines written since.
    log_bytes: AtomicU64,
    /// Whether `audit.archive_command` is set, succeeds and keeps up with the log.
    is_archiving: AtomicBool,
    usage: Mutex<AccountUsage>,
}

impl Health {
    fn is_stalled(&self, now: Instant, event_age: Duration) -> bool {
        let operation_age = self.pending_since.lock().map_or(Duration::ZERO, |since| now - since);
        operation_age.max(event_age) > AUDIT_STALL_TIMEOUT || self.is_failing.load(Relaxed)
    }

    fn update_approval(&self, cluster: &ClusterState, public_key: PublicKey) {
        let mut incarnations = cluster.get_incarnations().values();
        let is_approved = incarnations.any(|incarnation| incarnation.public_key == public_key);
        self.is_unapproved.store(!is_approved, Relaxed);
        self.directory_format
            .store(select_directory_format(&cluster.get_cluster_version()), Relaxed);
    }
}

/// Reports the events that the process loses when it exits.
struct HealthGuard(Arc<Health>);

#[derive(Serialize)]
struct TimedEvent {
    time_ms: u64,
    #[serde(flatten)]
    event: AuditEvent,
}

enum Input {
    BatchesSent,
    SyncFinished(Result<(), StoreError>),
    Stop,
}

/// A sync that is running.
struct PendingSync {
    /// How many of the unsynced lines it covers.
    line_count: usize,
    /// How many batches since the start, and how many of the replayed spill files, it covers.
    batch_count: u64,
    spill_file_count: usize,
    /// The checkpoint that the peers may learn once it is durable.
    checkpoint: Option<Checkpoint>,
    covers_ring: bool,
}

#[derive(Clone)]
struct Line {
    reservation: Reservation,
    is_awaited: bool,
    kind: LineKind,
    /// The time after the last sync at which the event needs one, unless a checkpoint suffices.
    sync_interval: Option<Duration>,
    account: Option<AuditAccount>,
    bytes: Arc<[u8]>,
}

#[derive(Clone, Copy, PartialEq)]
enum LineKind {
    /// With the client and the hash of its item.
    Authorized(PublicKey, [u8; 32]),
    /// Likewise, if the event has the request.
    Signed(Option<(PublicKey, [u8; 32])>),
    Other,
}

struct AuditThread {
    directory: PathBuf,
    options: AuditOptions,
    key: SigningKey,
    log: Option<AuditLog>,
    ring: RingOwner,
    health: Arc<Health>,
    events: EventSender,
    metrics: Arc<Metrics>,
    /// The spill files and the named rings of earlier processes.
    spilled_paths: Vec<PathBuf>,
    /// Those whose events await a sync of the log.
    replayed_paths: Vec<PathBuf>,
    received_batch_count: u64,
    unwritten_lines: Vec<Line>,
    /// A line takes memory until it is durable.
    unsynced_lines: Vec<Reservation>,
    needs_sync: bool,
    /// The lowest [`Line::sync_interval`] since `sync_started_at`.
    sync_interval: Option<Duration>,
    sync_started_at: Instant,
    pending_sync: Option<PendingSync>,
    sync_sender: Sender<SyncRequest>,
    unsigned_byte_count: usize,
    last_checkpoint: Instant,
    has_unsigned_release: bool,
    /// The latest checkpoint that covers a new release, until a sync takes it.
    unsynced_checkpoint: Option<Checkpoint>,
    growth_rate: GrowthRate,
    /// The growth of everything on the volume.
    volume_growth_rate: GrowthRate,
    exhausted_accounts: BTreeSet<AuditAccount>,
}

impl AuditWriter {
    /// Starts the thread, which opens the log and signs its checkpoints with `key`.
    pub fn start_thread(
        config: &Config,
        cluster: &ClusterState,
        key: SigningKey,
        write_ahead_ring: &WriteAheadRing,
        events: EventSender,
        metrics: Arc<Metrics>,
    ) -> Result<Self, NodeError> {
        let (health, public_key) = (Arc::<Health>::default(), key.get_public_key());
        health.update_approval(cluster, public_key);
        metrics.audit_remaining_days.set(MAX_REMAINING_DAYS.into());
        let _archiver =
            Archiver::start_thread(config, public_key, Arc::clone(&health), Arc::clone(&metrics))?;
        let (sender, receiver) = mpsc::channel();
        let (batch_sender, batches) = mpsc::channel();
        let ring_io = RingIo::new(config.audit.use_io_uring.unwrap_or(true), events.clone())?;
        let sync_sender = start_sync_thread(Arc::clone(&health), events.clone(), sender.clone())?;
        let location = SpillLocation::new(
            get_runtime_directory(),
            cluster.get_cluster_id(),
            config.node_id,
            &config.get_audit_directory(),
        );
        let mut thread = AuditThread::new(
            config.get_audit_directory(),
            config.audit.get_options(),
            key,
            Arc::clone(&health),
            events,
            metrics,
            sync_sender,
        );
        thread.spilled_paths = location.list_files().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot list the audit events in the runtime directory");
            Vec::new()
        });
        thread.spilled_paths.extend_from_slice(&write_ahead_ring.earlier_paths);
        let _thread =
            JoinGuard::spawn_thread("audit", move || thread.run_loop(&receiver, &batches))?;
        Ok(Self {
            unsubmitted_lines: Vec::new(),
            ring: RingWriter::new(Arc::clone(&health.ring), ring_io),
            batch_sender,
            submitted_batch_count: 0,
            write_ahead: WriteAheadQueue::new(write_ahead_ring),
            batched_byte_count: 0,
            woken_at: Instant::now(),
            was_ring_usable: false,
            is_stalled: false,
            bypass_warned_at: None,
            stall_policy: config.audit.on_stall.unwrap_or_default(),
            public_key,
            spill_queue: SpillQueue::new(location, Arc::clone(&health.batch_counts)),
            sender,
            _thread,
            health: HealthGuard(health),
            _archiver,
        })
    }

    /// Queues `event`, which happened `time_ms` after the Unix epoch, for [`Self::submit_events`].
    /// Returns whether that has changed [`Self::list_refused_accounts`].
    pub fn record_event(&mut self, time_ms: u64, event: AuditEvent) -> bool {
        if !self.health.0.backlog.admit_event(&event) {
            return false;
        }
        let precedes_write = matches!(
            event,
            AuditEvent::ChangeAccepted { .. }
                | AuditEvent::Dealt { .. }
                | AuditEvent::DealtCreation { .. }
        );
        let line = Line::from_event(&TimedEvent { time_ms, event });
        if precedes_write {
            self.write_ahead.push_event(self.submitted_batch_count + 1, Arc::clone(&line.bytes));
        }
        let is_account_refused = (line.account).is_some_and(|account| {
            self.health.0.usage.lock().queue_event(account, line.bytes.len())
        });
        if line.is_awaited || line.kind != LineKind::Other {
            self.ring.push_line(&line);
        }
        self.unsubmitted_lines.push(line);
        is_account_refused
    }

    /// Executes [`keymend_protocol::Action::AuditAhead`].
    pub fn record_event_ahead(&mut self, time_ms: u64, event: AuditEvent) {
        self.write_ahead.push_event(u64::MAX, encode_event(&TimedEvent { time_ms, event }).into());
    }

    /// Returns the events that must be durable before the next writes of the store.
    pub fn take_write_ahead_events(&mut self) -> Vec<Arc<[u8]>> {
        let events = self.write_ahead.take_events();
        let is_allowed = self.health.0.directory_format.load(Relaxed) >= DURABLE_EVENTS_FORMAT;
        if is_allowed { events } else { Vec::new() }
    }

    /// Notes that the node has handled the outcomes of all writes up to `write_id`.
    pub fn finish_write(&mut self, write_id: WriteId) {
        self.write_ahead.finish_write(write_id);
    }

    /// Frees the write-ahead copies of the synced events. All events of the node must be submitted.
    pub fn release_write_ahead_events(&mut self) {
        let synced_count = self.health.0.batch_counts.synced_count.load(Relaxed);
        self.write_ahead.release_events(self.submitted_batch_count, synced_count);
    }

    /// S6: returns the accounts whose written and queued events exceed their quota.
    pub fn list_refused_accounts(&self) -> BTreeSet<AuditAccount> {
        self.health.0.usage.lock().get_refused_accounts().clone()
    }

    /// Writes the queued events to the ring, and passes them to the thread. If `is_spill_forced`, or the
    /// log is stalled or a write is overdue at `now`, all unsynced events survive a kill once this returns.
    pub fn submit_events(&mut self, now: Instant, is_spill_forced: bool) {
        self.ring.start_write(now, self.health.0.durable_release_count.load(Relaxed));
        let is_ring_slow =
            self.ring.get_write_start().is_some_and(|start| now >= start + SLOW_RING_DELAY);
        let is_ring_usable = self.ring.is_usable();
        // The thread may have taken the events of a failed write already, and must now sync them.
        let has_ring_failed =
            std::mem::replace(&mut self.was_ring_usable, is_ring_usable) && !is_ring_usable;
        let mut is_urgent = is_ring_slow || !is_ring_usable || is_spill_forced;
        if !self.unsubmitted_lines.is_empty() {
            let batch = Arc::new(std::mem::take(&mut self.unsubmitted_lines));
            self.batched_byte_count += batch.iter().map(|line| line.bytes.len()).sum::<usize>();
            is_urgent |= self.batched_byte_count >= BATCH_BYTES
                || batch.iter().any(|line| match line.kind {
                    LineKind::Authorized(..) => false,
                    LineKind::Signed(_) => now >= self.woken_at + BATCH_INTERVAL,
                    LineKind::Other => true,
                });
            self.spill_queue.push_batch(now + IDLE_INTERVAL, Arc::clone(&batch));
            self.submitted_batch_count += 1;
            let result = self.batch_sender.send(batch);
            assert!(result.is_ok(), "the audit thread runs until the writer is dropped");
        }
        if has_ring_failed || (is_urgent && self.batched_byte_count > 0) {
            (self.batched_byte_count, self.woken_at) = (0, now);
            self.spill_queue.advance_due_times(now);
            drop(self.sender.send(Input::BatchesSent));
        }
        self.spill_queue.update_files(now, is_spill_forced || self.is_stalled);
    }

    /// Executes [`keymend_protocol::Action::BypassAuditLog`].
    pub fn bypass_log(&mut self, unreplicated_count: u64) {
        let now = Instant::now();
        self.submit_events(now, true);
        let is_warning_due =
            self.bypass_warned_at.is_none_or(|time| now >= time + WARNING_INTERVAL);
        if unreplicated_count > 0 && is_warning_due {
            self.bypass_warned_at = Some(now);
            tracing::warn!(
                "signing ahead of a stalled audit log, with fewer than 3 other working logs"
            );
        }
    }

    /// Counts the events for which [`AuditEvent::is_awaited`] holds. Each write and each sync of some
    /// sends [`Event::ReleasesLogged`].
    pub fn poll_progress(&mut self) -> AuditProgress {
        let logged_count = self.health.0.durable_release_count.load(Relaxed);
        let durable_count = self.ring.poll_durable_number().max(logged_count);
        let written_count = self.health.0.written_release_count.load(Relaxed).max(durable_count);
        AuditProgress { written_count, durable_count }
    }

    /// Lets the thread sign checkpoints once `cluster` has this incarnation.
    pub fn update_approval(&self, cluster: &ClusterState) {
        self.health.0.update_approval(cluster, self.public_key);
    }

    /// Makes the thread write and sync within a second, so that an idle log finds a faulty volume.
    pub fn request_probe(&self) {
        self.health.0.needs_probe.store(true, Relaxed);
    }

    /// Returns the free space of the log's volume.
    pub fn get_free_bytes(&self) -> u64 {
        self.health.0.free_bytes.load(Relaxed)
    }

    /// D3: returns whether the log is open, and the volume and the backlog have space for the events of
    /// signatures. [`Self::update_stall`] precedes this.
    pub fn is_available(&self) -> bool {
        let health = &self.health.0;
        let may_stall = self.stall_policy == StallPolicy::Sign
            && health.is_open.load(Relaxed)
            && !self.spill_queue.is_full();
        !health.lacks_space.load(Relaxed)
            && !health.backlog.is_full()
            && (may_stall || !self.is_stalled)
    }

    /// D3: returns whether events wait in memory at `now`, because writes are slow or fail. The oldest
    /// event that an output can wait for has been pending for `event_age`.
    pub fn update_stall(&mut self, now: Instant, event_age: Duration) -> bool {
        let ring_age = self.ring.get_write_start().map_or(Duration::ZERO, |start| now - start);
        self.is_stalled = self.health.0.is_stalled(now, event_age.max(ring_age));
        self.is_stalled
    }
}

impl Line {
    fn from_event(timed: &TimedEvent) -> Self {
        Self {
            reservation: Reservation::from_event(&timed.event),
            is_awaited: timed.event.is_awaited(),
            kind: match &timed.event {
                AuditEvent::Authorized { client, item_hash, .. } => {
                    LineKind::Authorized(*client, *item_hash)
                }
                AuditEvent::Signed { client, item_hash, request, .. } => {
                    LineKind::Signed(request.is_some().then_some((*client, *item_hash)))
                }
                _ => LineKind::Other,
            },
            sync_interval: match &timed.event {
                AuditEvent::ChangeAccepted { .. } => Some(Duration::ZERO),
                AuditEvent::VersionSettled { .. }
                | AuditEvent::Dealt { .. }
                | AuditEvent::DealtCreation { .. }
                | AuditEvent::Erased { .. }
                | AuditEvent::Contributed { .. }
                | AuditEvent::ContributedRange { .. }
                | AuditEvent::Repaired { .. }
                | AuditEvent::RepairedRange { .. } => Some(KEY_SYNC_INTERVAL),
                _ => None,
            },
            account: timed.event.get_account(),
            bytes: encode_event(timed).into(),
        }
    }
}

impl AsRef<[u8]> for Line {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for AuditWriter {
    fn drop(&mut self) {
        self.submit_events(Instant::now(), false);
        drop(self.sender.send(Input::Stop));
    }
}

impl Drop for HealthGuard {
    fn drop(&mut self) {
        let event_count = self.0.backlog.count_unwritten_events();
        if event_count > 0 {
            tracing::error!(event_count, "the node exits with audit events that are not durable");
        }
    }
}

impl AuditThread {
    fn new(
        directory: PathBuf,
        options: AuditOptions,
        key: SigningKey,
        health: Arc<Health>,
        events: EventSender,
        metrics: Arc<Metrics>,
        sync_sender: Sender<SyncRequest>,
    ) -> Self {
        Self {
            directory,
            options,
            key,
            log: None,
            ring: RingOwner::new(Arc::clone(&health.ring)),
            health,
            events,
            metrics,
            spilled_paths: Vec::new(),
            replayed_paths: Vec::new(),
            received_batch_count: 0,
            unwritten_lines: Vec::new(),
            unsynced_lines: Vec::new(),
            needs_sync: false,
            sync_interval: None,
            sync_started_at: Instant::now(),
            pending_sync: None,
            sync_sender,
            // The first checkpoint is due at once.
            unsigned_byte_count: CHECKPOINT_BYTES,
            last_checkpoint: Instant::now(),
            has_unsigned_release: false,
            unsynced_checkpoint: None,
            growth_rate: GrowthRate::default(),
            volume_growth_rate: GrowthRate::default(),
            exhausted_accounts: BTreeSet::new(),
        }
    }

    fn run_loop(mut self, receiver: &Receiver<Input>, batches: &Receiver<Arc<Vec<Line>>>) {
        let (mut timeout, mut has_failed, mut is_stopping) = (Duration::ZERO, false, false);
        let mut has_write_failed = false;
        // The log is failing until a later sync succeeds.
        let mut sync_result = Ok(());
        loop {
            let first_input = receiver.recv_timeout(timeout).ok();
            let is_woken = first_input.is_some();
            self.set_pending_since(Some(Instant::now()));
            if has_write_failed && first_input.is_some() {
                thread::sleep(RETRY_DELAY);
            }
            for input in first_input.into_iter().chain(receiver.try_iter()) {
                match input {
                    Input::BatchesSent => {}
                    Input::SyncFinished(result) => {
                        self.finish_sync(result.is_ok());
                        sync_result = result;
                    }
                    Input::Stop => is_stopping = true,
                }
            }
            for batch in batches.try_iter() {
                self.received_batch_count += 1;
                self.unwritten_lines.extend_from_slice(&batch);
            }
            // The event loop wakes this thread for no batch that follows a wake-up closely.
            let expects_batch = !self.unwritten_lines.is_empty() || is_woken;
            let is_final = is_stopping && self.pending_sync.is_none();
            let needs_checkpoint = is_final || has_failed || sync_result.is_err();
            let write_result = self.write_lines(needs_checkpoint, is_final);
            // After a failed write, the sync still finishes a rotation, whose retention frees space.
            let write_result = write_result.and(self.start_sync());
            let result = write_result.as_ref().and(sync_result.as_ref());
            match (&result, has_failed) {
                (Err(error), false) => {
                    tracing::error!(%error, "the audit log failed")
                }
                (Ok(()), true) => tracing::info!("the audit log works again"),
                _ => {}
            }
            (has_failed, has_write_failed) = (result.is_err(), write_result.is_err());
            if let Some(path) = self.log.as_mut().and_then(AuditLog::take_changed_path) {
                self.events.send_event(Event::FileChanged(path));
            }
            self.update_capacity(has_failed);
            self.health.lacks_space.store(result.is_err_and(is_volume_full), Relaxed);
            self.health.is_failing.store(has_failed, Relaxed);
            self.set_pending_since(None);
            if is_final {
                return self.save_usage();
            }
            timeout = match (has_failed, expects_batch || self.sync_interval.is_some()) {
                (true, _) => RETRY_DELAY,
                (false, true) => 2 * BATCH_INTERVAL,
                (false, false) => IDLE_INTERVAL,
            };
        }
    }

    fn finish_sync(&mut self, has_succeeded: bool) {
        let (log, sync) =
            self.log.as_mut().zip(self.pending_sync.take()).expect("a sync was started");
        log.finish_sync(has_succeeded);
        if has_succeeded {
            if sync.covers_ring {
                self.ring.finish_sync();
            }
            self.release_synced_events(sync.line_count, sync.batch_count, sync.spill_file_count);
            if let Some(checkpoint) = sync.checkpoint {
                self.events
                    .send_event(Event::AuditCheckpointSynced(convert_checkpoint(checkpoint)));
            }
        } else {
            self.unsynced_checkpoint = self.unsynced_checkpoint.or(sync.checkpoint);
        }
    }

    /// Frees the other copies of the events that a successful sync has covered. See [`PendingSync`].
    fn release_synced_events(
        &mut self,
        line_count: usize,
        batch_count: u64,
        spill_file_count: usize,
    ) {
        self.unsynced_lines
            .drain(..line_count)
            .for_each(|line| self.health.backlog.release_event(line));
        self.health.batch_counts.synced_count.store(batch_count, Relaxed);
        for path in self.replayed_paths.drain(..spill_file_count) {
            if let Err(error) = std::fs::remove_file(&path) {
                tracing::error!(%error, ?path, "cannot remove spilled audit events");
            }
        }
    }

    fn save_usage(&mut self) {
        if let Err(error) = AccountUsage::save_changes(&self.health.usage, &self.directory) {
            tracing::warn!(%error, "cannot store the audit quota; a restart resets it");
        }
    }

    fn set_pending_since(&self, since: Option<Instant>) {
        let sync_start = self.pending_sync.is_some().then_some(self.sync_started_at);
        *self.health.pending_since.lock() = since.into_iter().chain(sync_start).min();
    }

    fn update_capacity(&mut self, has_failed: bool) {
        // The log then fails too. The last value keeps the quota as it was, instead of refusing everyone.
        let free_bytes =
            count_free_bytes(&self.directory).unwrap_or(self.health.free_bytes.load(Relaxed));
        let usable_bytes = free_bytes.saturating_sub(self.options.min_free_bytes);
        let has_retention = self.options.max_file_count.is_some() && !has_failed;
        let is_archiving = self.health.is_archiving.load(Relaxed) && usable_bytes > 0;
        let (frees_space, now) = (has_retention || is_archiving, Instant::now());
        let mut bytes_per_day = self.growth_rate.estimate_bytes_per_day(now, 0.0);
        let previous_bytes = self.health.free_bytes.load(Relaxed);
        if previous_bytes > 0 {
            self.volume_growth_rate.add_bytes(previous_bytes as f64 - free_bytes as f64);
        }
        // The open file, its predecessor in two forms, and the ring.
        let transient_bytes = 3.0 * self.options.max_file_size as f64 + MAX_RING_BYTES as f64;
        let volume_bytes_per_day =
            self.volume_growth_rate.estimate_bytes_per_day(now, transient_bytes);
        // An archive command frees no space if it copies to this volume.
        if is_archiving {
            bytes_per_day = bytes_per_day.min(volume_bytes_per_day);
        }
        let remaining_days = match has_retention {
            true => MAX_REMAINING_DAYS,
            false => compute_remaining_days(usable_bytes, bytes_per_day),
        };
        self.health.free_bytes.store(free_bytes, Relaxed);
        self.update_exhausted_accounts(if frees_space { u64::MAX } else { usable_bytes });
        // Refused requests add no growth, and a restart forgets the earlier one.
        let remaining_days = if self.exhausted_accounts.is_empty() { remaining_days } else { 0 };
        self.metrics.audit_remaining_days.set(remaining_days.into());
    }

    fn update_exhausted_accounts(&mut self, usable_bytes: u64) {
        let Some(log) = &self.log else { return };
        // The open file takes plain lines, but the accounts count compressed ones.
        let file_bytes = estimate_stored_bytes(0, log.count_bytes_until_rotation() as usize);
        let remaining_bytes = usable_bytes.max(file_bytes as u64);
        let log_bytes = self.health.log_bytes.load(Relaxed);
        let mut usage = self.health.usage.lock();
        let accounts = usage.list_exhausted_accounts(log_bytes, remaining_bytes, Instant::now());
        let (has_refusal_changed, is_save_due) =
            (usage.update_refused_accounts(), usage.is_save_due());
        drop(usage);
        if has_refusal_changed {
            self.events.send_event(Event::AuditRefusalsChanged);
        }
        if accounts != self.exhausted_accounts || is_save_due {
            self.save_usage();
        }
        if accounts != self.exhausted_accounts {
            for account in accounts.difference(&self.exhausted_accounts) {
                tracing::warn!(%account, remaining_bytes, "the audit quota is exhausted");
            }
            self.exhausted_accounts = accounts;
        }
    }

    /// After an error, the lines stay queued for the next call.
    fn write_lines(&mut self, needs_checkpoint: bool, is_final: bool) -> Result<(), StoreError> {
        let log = match &mut self.log {
            Some(log) => log,
            None => {
                let key = self.key.clone();
                let signer = CheckpointSigner::new(key.get_public_key().0, move |bytes| {
                    key.sign_message(bytes).0
                });
                let log = AuditLog::open(&self.directory, self.options, signer)?;
                if let Some(path) = log.get_replaced_path() {
                    tracing::error!(
                        ?path,
                        "the audit log continues without the unreadable blocks of its newest file"
                    );
                }
                self.spilled_paths.extend(list_named_rings(&self.directory)?);
                AccountUsage::load_counts(&self.health.usage, &self.directory);
                self.health.log_bytes.store(measure_log_bytes(&self.directory), Relaxed);
                // No peer has learned the last checkpoint of the previous process.
                self.has_unsigned_release |= log.is_resumed();
                self.log.insert(log)
            }
        };
        let has_resumed_signing = log.set_signing(!self.health.is_unapproved.load(Relaxed));
        if self.health.directory_format.load(Relaxed) >= DURABLE_EVENTS_FORMAT {
            log.enable_end_marks();
        }
        // The archive thread frees space also when the next write fails.
        self.health.open_sequence.store(log.get_open_sequence(), Relaxed);
        self.has_unsigned_release |= self.ring.replay_events(log)?;
        self.health.is_open.store(true, Relaxed);
        if !self.spilled_paths.is_empty() {
            let (mut events, mut paths) = (Vec::new(), Vec::new());
            for path in &self.spilled_paths {
                match read_spilled_events(path, &mut events) {
                    Ok(()) => paths.push(path.clone()),
                    Err(error) => {
                        tracing::error!(%error, ?path, "cannot read all spilled audit events; each start tries again")
                    }
                }
            }
            let event_count = log.append_missing_events(events)?;
            tracing::warn!(event_count, "logged the events of an earlier process");
            (self.has_unsigned_release, self.needs_sync) = (true, true);
            (self.spilled_paths, self.replayed_paths) = (Vec::new(), paths);
        }
        log.append_events(&list_needed_lines(&self.unwritten_lines))?;
        self.health.batch_counts.written_count.store(self.received_batch_count, Relaxed);
        let taken_lines = std::mem::take(&mut self.unwritten_lines);
        let sync_intervals = taken_lines.iter().filter_map(|line| line.sync_interval);
        self.sync_interval = sync_intervals.chain(self.sync_interval).min();
        let awaited_count = taken_lines.iter().filter(|line| line.is_awaited).count();
        if awaited_count > 0 {
            self.health.written_release_count.fetch_add(awaited_count as u64, Relaxed);
            self.events.send_event(Event::ReleasesLogged);
        }
        self.has_unsigned_release |=
            taken_lines.iter().any(|line| line.is_awaited || line.kind != LineKind::Other);
        self.unsynced_lines.extend(taken_lines.iter().map(|line| line.reservation));
        let written_lines = list_needed_lines(&taken_lines);
        let byte_count = written_lines.iter().map(|line| line.bytes.len()).sum::<usize>();
        self.unsigned_byte_count += byte_count;
        self.growth_rate.add_events(written_lines.len(), byte_count);
        self.health.log_bytes.fetch_add(byte_count as u64, Relaxed);
        let get_usage = |line: &Line| Some((line.account?, line.bytes.len()));
        let mut usage = self.health.usage.lock();
        for (account, byte_count) in taken_lines.iter().filter_map(get_usage) {
            usage.dequeue_event(account, byte_count);
        }
        for (account, byte_count) in written_lines.into_iter().filter_map(get_usage) {
            usage.add_event(account, byte_count);
        }
        drop(usage);

        let dropped_count = self.health.backlog.dropped_count.load(Relaxed);
        if dropped_count > 0 {
            let line = format!(r#"{{"event":"events_dropped","count":{dropped_count}}}"#);
            log.append_events(&[line])?;
            self.health.backlog.dropped_count.fetch_sub(dropped_count, Relaxed);
        }
        if self.health.needs_probe.swap(false, Relaxed) {
            log.write_probe()?;
            self.needs_sync = true;
        }
        if needs_checkpoint
            || has_resumed_signing
            || self.unsigned_byte_count >= CHECKPOINT_BYTES
            || self.last_checkpoint.elapsed() >= CHECKPOINT_INTERVAL
        {
            log.append_checkpoint()?;
            if let Some(checkpoint) = log.get_last_checkpoint()
                && std::mem::take(&mut self.has_unsigned_release)
            {
                self.unsynced_checkpoint = Some(checkpoint);
            }
            (self.unsigned_byte_count, self.last_checkpoint) = (0, Instant::now());
            self.needs_sync = true;
        }
        if is_final {
            self.needs_sync = false;
            log.write_final_checkpoint()?;
            let release_count = self.health.written_release_count.load(Relaxed);
            report_durable_releases(&self.health, &self.events, release_count);
            self.release_synced_events(
                self.unsynced_lines.len(),
                self.received_batch_count,
                self.replayed_paths.len(),
            );
            return self.ring.remove_file(&self.directory);
        }
        log.check_writable()?;
        let logged_count = self.health.durable_release_count.load(Relaxed);
        self.ring.maintain_ring(
            &self.directory,
            logged_count,
            self.health.free_bytes.load(Relaxed),
        );
        self.needs_sync |= self.ring.is_awaiting_sync() && self.pending_sync.is_none();
        Ok(())
    }

    /// Starts one sync for all lines that have been written during the previous one.
    fn start_sync(&mut self) -> Result<(), StoreError> {
        let release_count = self.health.written_release_count.load(Relaxed);
        if let Some(log) = &mut self.log
            && self.pending_sync.is_none()
            && (self.needs_sync
                || log.is_rotating()
                || self
                    .sync_interval
                    .is_some_and(|interval| self.sync_started_at.elapsed() >= interval)
                || (self.health.durable_release_count.load(Relaxed) < release_count
                    && self.ring.take_sync_request()))
        {
            let (mut job, covers_ring) = (log.start_sync()?, self.ring.is_awaiting_sync());
            if covers_ring {
                job.include_ring(&self.directory);
            }
            let result = self.sync_sender.send((job, release_count));
            assert!(result.is_ok(), "the sync thread runs until its sender is dropped");
            (self.needs_sync, self.sync_interval, self.sync_started_at) =
                (false, None, Instant::now());
            self.pending_sync = Some(PendingSync {
                line_count: self.unsynced_lines.len(),
                batch_count: self.health.batch_counts.written_count.load(Relaxed),
                spill_file_count: self.replayed_paths.len(),
                checkpoint: self.unsynced_checkpoint.take(),
                covers_ring,
            });
        }
        Ok(())
    }
}

/// Omits each `authorized` event that a `signed` event among `lines` supersedes.
fn list_needed_lines(lines: &[Line]) -> Vec<&Line> {
    let signed_items = lines.iter().filter_map(|line| match line.kind {
        LineKind::Signed(item) => item,
        _ => None,
    });
    let signed_items = BTreeSet::from_iter(signed_items);
    let is_needed = |line: &&Line| match line.kind {
        LineKind::Authorized(client, item_hash) => !signed_items.contains(&(client, item_hash)),
        _ => true,
    };
    lines.iter().filter(is_needed).collect()
}

/// Returns a directory in memory that outlives this process. systemd sets the variable.
fn get_runtime_directory() -> PathBuf {
    std::env::var_os("RUNTIME_DIRECTORY").unwrap_or_else(|| "/dev/shm".into()).into()
}

fn convert_checkpoint(checkpoint: Checkpoint) -> Box<AuditCheckpoint> {
    let Checkpoint { sequence, previous_hash, time_ms, public_key, signature } = checkpoint;
    let (public_key, signature) = (PublicKey(public_key), Signature(signature));
    Box::new(AuditCheckpoint { sequence, previous_hash, time_ms, public_key, signature })
}

fn is_volume_full(error: &StoreError) -> bool {
    const KINDS: [ErrorKind; 3] =
        [ErrorKind::StorageFull, ErrorKind::QuotaExceeded, ErrorKind::FileTooLarge];
    match error {
        StoreError::Io { cause, .. } => KINDS.contains(&cause.kind()),
        error => matches!(error, StoreError::AuditVolumeFull { .. }),
    }
}

fn encode_event(event: &TimedEvent) -> Vec<u8> {
    /// Holds the longest common event without reallocation.
    const LINE_CAPACITY: usize = 1024;
    let mut line = Vec::with_capacity(LINE_CAPACITY);
    serde_json::to_writer(&mut line, event).expect("audit events are valid JSON");
    line
}
