//! The storage thread: group commit, erasure and scrubbing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use keymend_protocol::cluster::SignedChange;
use keymend_protocol::key::PackedEntry;
use keymend_protocol::{KeyId, WriteId};
use keymend_store::StoreError;

use super::damage::DamageTracker;
use super::{JoinGuard, StoredData, WriteAheadRing};
use crate::NodeError;
use crate::driver::{Event, EventSender};
use crate::metrics::Metrics;

/// Bounds the memory and the duration of one commit.
const MAX_BATCH_LENGTH: usize = 4096;
/// The interval at which erasures become durable (V5) and a scrub advances.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_SLICE_BYTES: usize = 256 * 1024;

/// Sends writes to the storage thread. Dropping it waits for the submitted writes.
pub(crate) struct StoreWriter {
    sender: Sender<Batch>,
    _thread: JoinGuard,
}

struct Batch {
    writes: Vec<(WriteId, Write)>,
    /// T4: the audit events that are durable before `writes`.
    events: Vec<Arc<[u8]>>,
}

/// A change of the data directory.
pub(crate) enum Write {
    /// Replaces or deletes a key's entry.
    Key(KeyId, Option<PackedEntry>),
    /// Appends to the cluster state.
    Cluster(Vec<SignedChange>),
}

struct StorageThread {
    data: StoredData,
    write_ahead_ring: WriteAheadRing,
    events: EventSender,
    metrics: Arc<Metrics>,
    scrub_interval: Duration,
    last_scrub_end: Instant,
    damage: DamageTracker,
    /// Whether a changed file has raised its alarm and is not restored yet.
    is_restoring: bool,
    /// Limits the log to one failure per maintenance interval.
    has_logged_failure: bool,
}

impl StoreWriter {
    /// Starts the thread. Loading has verified every record, so the first scrub waits an interval.
    pub fn start_thread(
        data: StoredData,
        write_ahead_ring: WriteAheadRing,
        scrub_interval: Duration,
        events: EventSender,
        metrics: Arc<Metrics>,
    ) -> Result<Self, NodeError> {
        let (sender, receiver) = mpsc::channel();
        let thread = StorageThread {
            data,
            write_ahead_ring,
            damage: DamageTracker::default(),
            is_restoring: false,
            events,
            metrics,
            scrub_interval,
            last_scrub_end: Instant::now(),
            has_logged_failure: false,
        };
        let _thread = JoinGuard::spawn_thread("storage", move || thread.run_loop(&receiver))?;
        Ok(Self { sender, _thread })
    }

    /// Queues `writes` behind their audit `events`. Each write is reported by an [`Event::WritesFinished`].
    pub fn submit_writes(&self, writes: Vec<(WriteId, Write)>, events: Vec<Arc<[u8]>>) {
        let result = self.sender.send(Batch { writes, events });
        assert!(result.is_ok(), "the storage thread runs until its sender is dropped");
    }
}

impl StorageThread {
    fn run_loop(mut self, receiver: &Receiver<Batch>) {
        let mut next_maintenance = Instant::now() + MAINTENANCE_INTERVAL;
        loop {
            match receiver.recv_timeout(next_maintenance.saturating_duration_since(Instant::now()))
            {
                Ok(mut batch) => {
                    while batch.writes.len() < MAX_BATCH_LENGTH
                        && let Ok(Batch { writes, events }) = receiver.try_recv()
                    {
                        batch.writes.extend(writes);
                        batch.events.extend(events);
                    }
                    if let Some((write_id, _)) = batch.writes.last() {
                        self.write_ahead_ring.write_events(*write_id, &batch.events);
                    }
                    self.commit_batch(&batch.writes);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.sync_erasures(),
            }
            if Instant::now() >= next_maintenance {
                self.has_logged_failure = false;
                self.sync_erasures();
                self.write_ahead_ring.remove_logged_file();
                self.advance_scrub();
                self.erase_damage();
                next_maintenance = Instant::now() + MAINTENANCE_INTERVAL;
            }
        }
    }

    /// Stores the last write of each key, and all writes of the cluster state. A write supersedes
    /// the earlier ones, so they share its outcome.
    fn commit_batch(&mut self, batch: &[(WriteId, Write)]) {
        let (mut entries, mut has_cluster_write) = (Vec::with_capacity(batch.len()), false);
        for (_, write) in batch {
            match write {
                Write::Key(key_id, entry) => entries.push((*key_id, entry.clone())),
                Write::Cluster(changes) => {
                    self.data.cluster_store.queue_changes(changes);
                    has_cluster_write = true;
                }
            }
        }
        let entries = BTreeMap::from_iter(entries);
        let is_intact = self.restore_files();
        let has_written_cluster = !has_cluster_write || {
            let result = is_intact.then(|| self.data.write_changes());
            result.and_then(|result| self.check_result(result)).is_some()
        };
        let has_written_keys = entries.is_empty() || (is_intact && self.write_entries(entries));
        // D2: a restart needs every file, so an acknowledgement does too.
        let is_intact = is_intact && self.restore_files();
        let is_cluster_stored = has_written_cluster && (is_intact || !has_cluster_write);
        let are_keys_stored = has_written_keys && is_intact;
        let outcomes = batch.iter().map(|(write_id, write)| match write {
            Write::Key(..) => (*write_id, are_keys_stored),
            Write::Cluster(_) => (*write_id, is_cluster_stored),
        });
        let outcomes = outcomes.collect();
        self.events.send_event(Event::WritesFinished { outcomes, is_cluster_stored });
    }

    fn write_entries(&mut self, entries: BTreeMap<KeyId, Option<PackedEntry>>) -> bool {
        let start = Instant::now();
        let result = self.data.write_entries(entries);
        self.metrics.commit_duration.observe(start.elapsed().as_secs_f64());
        self.check_result(result).is_some()
    }

    /// D2: raises an alarm if a file has changed, and writes it again. Returns whether the data
    /// directory now holds everything that was acknowledged.
    fn restore_files(&mut self) -> bool {
        let Some(path) = self.data.find_changed_file() else { return true };
        if !self.is_restoring {
            self.events.send_event(Event::FileChanged(path));
        }
        let result = self.data.restore_files();
        self.is_restoring = self.check_result(result).is_none();
        self.damage.has_examined_damage = false;
        !self.is_restoring
    }

    fn sync_erasures(&mut self) {
        if self.restore_files() {
            let result = self.data.store.sync_erasures();
            self.check_result(result);
        }
    }

    fn erase_damage(&mut self) {
        if !self.is_restoring {
            let store = &mut self.data.store;
            let result = self.damage.erase_superseded_damage(store, &self.events, &self.metrics);
            self.check_result(result);
        }
    }

    /// R7: the node rewrites a damaged record from its verified copy in memory.
    fn advance_scrub(&mut self) {
        if self.last_scrub_end.elapsed() < self.scrub_interval {
            return;
        }
        let result = self.data.store.scrub_slice(SCRUB_SLICE_BYTES);
        let Some(report) = self.check_result(result) else { return };
        let key_ids: Vec<_> = report.damaged_keys.into_iter().map(KeyId).collect();
        if !key_ids.is_empty() {
            let result = self.data.rewrite_entries(&key_ids);
            self.check_result(result);
        }
        for key_id in key_ids {
            tracing::warn!(%key_id, "the scrubber found a damaged record");
            self.metrics.damaged_records.inc();
        }
        if report.is_pass_complete {
            (self.last_scrub_end, self.damage.has_examined_damage) = (Instant::now(), false);
        }
    }

    fn check_result<T>(&mut self, result: Result<T, StoreError>) -> Option<T> {
        let report_failure = |error: &StoreError| {
            self.metrics.storage_failures.inc();
            if !std::mem::replace(&mut self.has_logged_failure, true) {
                tracing::error!(%error, "a storage operation failed");
            }
        };
        result.inspect_err(report_failure).ok()
    }
}
