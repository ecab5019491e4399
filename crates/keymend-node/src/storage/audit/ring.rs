//! T4: makes the events of signatures durable in the ring, so that the log can follow in batches.
//!
//! The event loop writes the ring, and the audit thread creates and replays it. Without a ring, that
//! thread writes and syncs each event at once.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use keymend_store::StoreError;
use keymend_store::audit::{AuditLog, MAX_RING_BYTES, Ring, RingFile, remove_ring};
use parking_lot::Mutex;

use super::Line;
use super::ring_io::RingIo;

/// The least time between the creation of two rings.
const CREATION_INTERVAL: Duration = Duration::from_secs(5);
/// At most this many events that nothing waits for share the block of the next awaited one.
const MAX_UNAWAITED_COUNT: usize = 3;

/// What the event loop and the audit thread share. The numbers are those of awaited events.
#[derive(Default)]
pub(super) struct RingState {
    /// A ring that the event loop has yet to take.
    offered: Mutex<Option<Ring>>,
    /// Whether the event loop writes each awaited event to a ring. Either side can end that.
    is_usable: AtomicBool,
    /// Whether the event loop can still write to the last ring.
    is_held: AtomicBool,
    /// The last event of any write to that ring, failed or not. The log must have it before the next
    /// ring replaces the file, or reports a later event as durable.
    submitted_number: AtomicU64,
    needs_log_sync: AtomicBool,
}

/// The event loop's side. It has one write in flight, which the waiting events then share.
pub(super) struct RingWriter {
    state: Arc<RingState>,
    ring: Option<Ring>,
    io: RingIo,
    /// The unwritten events, each with the number of the last awaited event up to it.
    events: VecDeque<(u64, Arc<[u8]>)>,
    recorded_number: u64,
    submitted_number: u64,
    durable_number: u64,
    write_started_at: Option<Instant>,
}

impl RingWriter {
    pub fn new(state: Arc<RingState>, io: RingIo) -> Self {
        Self {
            state,
            ring: None,
            io,
            events: VecDeque::new(),
            recorded_number: 0,
            submitted_number: 0,
            durable_number: 0,
            write_started_at: None,
        }
    }

    pub fn push_line(&mut self, line: &Line) {
        self.recorded_number += u64::from(line.is_awaited);
        if self.recorded_number == self.submitted_number && self.events.len() >= MAX_UNAWAITED_COUNT
        {
            self.events.pop_front();
        }
        self.events.push_back((self.recorded_number, Arc::clone(&line.bytes)));
    }

    /// Writes the waiting events, except those up to `logged_number`, which are durable in the log.
    pub fn start_write(&mut self, now: Instant, logged_number: u64) {
        while self.events.pop_front_if(|(number, _)| *number <= logged_number).is_some() {}
        self.submitted_number = self.submitted_number.max(logged_number);
        if self.write_started_at.is_some() || !self.state.is_held.load(SeqCst) {
            return;
        }
        self.ring = self.ring.take().or_else(|| self.state.offered.lock().take());
        if !self.state.is_usable.load(SeqCst) {
            self.ring = None;
            self.state.submitted_number.store(self.submitted_number, SeqCst);
            return self.state.is_held.store(false, SeqCst);
        }
        if let Some(ring) = &mut self.ring
            && self.submitted_number < self.recorded_number
        {
            let events = self.events.iter().map(|(number, bytes)| (*number, &**bytes));
            let result = ring.prepare_write(events, logged_number).and_then(|write| {
                self.events.drain(..write.event_count);
                self.submitted_number = write.last_number;
                self.state.needs_log_sync.fetch_or(write.needs_log_sync, SeqCst);
                self.io.submit_write(write)
            });
            match result {
                Ok(()) => self.write_started_at = Some(now),
                Err(error) => self.abandon_ring(&error),
            }
        }
    }

    /// Returns the last event that a ring has made durable, together with all earlier ones.
    pub fn poll_durable_number(&mut self) -> u64 {
        if self.write_started_at.is_some()
            && let Some(result) = self.io.take_result()
        {
            self.write_started_at = None;
            match result {
                Ok(number) => self.durable_number = number,
                Err(error) => self.abandon_ring(&error),
            }
        }
        self.durable_number
    }

    fn abandon_ring(&mut self, error: &io::Error) {
        tracing::warn!(%error, "the audit ring failed; signatures wait for the log's own syncs");
        self.state.is_usable.store(false, SeqCst);
    }

    pub fn get_write_start(&self) -> Option<Instant> {
        self.write_started_at
    }

    pub fn is_usable(&self) -> bool {
        self.state.is_usable.load(SeqCst)
    }
}

/// The audit thread's side.
pub(super) struct RingOwner {
    state: Arc<RingState>,
    stage: Stage,
    next_creation_at: Instant,
}

enum Stage {
    /// The ring of an earlier process may exist.
    Unread,
    /// Its events await a sync of the log.
    Replayed,
    /// Any ring can be replaced once the log has its events.
    Closed,
    /// The directory entry awaits a sync.
    Created(Ring, RingFile),
    /// This thread closes the file, which can block.
    Open(RingFile),
}

impl RingOwner {
    pub fn new(state: Arc<RingState>) -> Self {
        Self { state, stage: Stage::Unread, next_creation_at: Instant::now() }
    }

    /// Appends the events of an earlier process's ring once, and returns whether it had new ones.
    pub fn replay_events(&mut self, log: &mut AuditLog) -> Result<bool, StoreError> {
        let Stage::Unread = self.stage else { return Ok(false) };
        let event_count = log.replay_ring()?;
        if event_count > 0 {
            tracing::warn!(event_count, "logged the events in the ring of an earlier process");
        }
        self.stage = Stage::Replayed;
        Ok(event_count > 0)
    }

    /// Notices a lost ring, and creates one if the volume has `free_bytes` to spare and the events of
    /// the last ring do not exceed `logged_number`.
    pub fn maintain_ring(&mut self, directory: &Path, logged_number: u64, free_bytes: u64) {
        let state = &self.state;
        if matches!(self.stage, Stage::Open(_)) && !state.is_held.load(SeqCst) {
            self.stage = Stage::Closed;
        }
        match &self.stage {
            Stage::Open(file) if file.has_changed() => state.is_usable.store(false, SeqCst),
            Stage::Closed
                if logged_number >= state.submitted_number.load(SeqCst)
                    && free_bytes >= 2 * MAX_RING_BYTES as u64
                    && Instant::now() >= self.next_creation_at =>
            {
                self.next_creation_at = Instant::now() + CREATION_INTERVAL;
                match Ring::create(directory) {
                    Ok((ring, file)) => self.stage = Stage::Created(ring, file),
                    Err(error) => tracing::warn!(%error, "cannot create the audit ring"),
                }
            }
            _ => {}
        }
    }

    /// Returns whether the next stage needs a sync of the log and of the ring's directory entry.
    pub fn is_awaiting_sync(&self) -> bool {
        matches!(self.stage, Stage::Replayed | Stage::Created(..))
    }

    /// Notes the success of a sync that started during [`Self::is_awaiting_sync`].
    pub fn finish_sync(&mut self) {
        if let Stage::Created(ring, file) = std::mem::replace(&mut self.stage, Stage::Closed) {
            *self.state.offered.lock() = Some(ring);
            self.state.is_usable.store(true, SeqCst);
            self.state.is_held.store(true, SeqCst);
            self.stage = Stage::Open(file);
        }
    }

    /// Returns whether the log's awaited events need a sync, because no ring has space for the next.
    pub fn take_sync_request(&self) -> bool {
        self.state.needs_log_sync.swap(false, SeqCst) || !self.state.is_usable.load(SeqCst)
    }

    /// Removes the ring. Every event must be durable in the log.
    pub fn remove_file(&mut self, directory: &Path) -> Result<(), StoreError> {
        self.state.is_usable.store(false, SeqCst);
        remove_ring(directory)
    }
}
