//! T4: makes the events of signatures durable in the ring, so that the log can follow in batches.
//!
//! The event loop writes the ring, and the audit thread creates and replays it. Without a ring, that
//! thread writes and syncs each event at once.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use keymend_store::StoreError;
use keymend_store::audit::{AuditLog, MAX_RING_BYTES, Ring, RingFile, RingReplay, remove_ring};
use parking_lot::Mutex;

use super::Line;
use super::ring_io::RingIo;

/// The least time between the creation of two rings.
const CREATION_INTERVAL: Duration = Duration::from_secs(5);
/// At most this many events that nothing waits for share the block of the next awaited one.
const MAX_UNAWAITED_COUNT: usize = 3;
/// After a write of such a duration, an event does not wait for the writes in flight. On a faster volume
/// that wait is short. A slower one is probably limited in IOPS, and needs the events to share writes.
const OVERLAPPED_DURATIONS: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(8);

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

/// The event loop's side. The events that wait for a write in flight share the next one.
pub(super) struct RingWriter {
    state: Arc<RingState>,
    ring: Option<Ring>,
    io: RingIo,
    queue_depth: usize,
    /// The unwritten events, each with the number of the last awaited event up to it.
    events: VecDeque<(u64, Arc<[u8]>)>,
    recorded_number: u64,
    submitted_number: u64,
    durable_number: u64,
    /// The start of each write in flight, and whether it starts a segment.
    writes: VecDeque<(Instant, bool)>,
    /// Whether a write before those in flight has failed, so that their events have a gap before them.
    has_gap: bool,
    last_write_duration: Duration,
}

impl RingWriter {
    pub fn new(state: Arc<RingState>, io: RingIo) -> Self {
        Self {
            state,
            ring: None,
            queue_depth: io.get_queue_depth(),
            io,
            events: VecDeque::new(),
            recorded_number: 0,
            submitted_number: 0,
            durable_number: 0,
            writes: VecDeque::new(),
            has_gap: false,
            last_write_duration: Duration::ZERO,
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
        let is_blocked = !self.writes.is_empty() && !self.can_overlap_write();
        if is_blocked || !self.state.is_held.load(SeqCst) {
            return;
        }
        self.ring = self.ring.take().or_else(|| self.state.offered.lock().take());
        if !self.state.is_usable.load(SeqCst) {
            if !self.writes.is_empty() {
                return;
            }
            (self.ring, self.has_gap) = (None, false);
            self.io.replace_failed_writer();
            self.queue_depth = self.io.get_queue_depth();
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
                let starts_segment = write.starts_segment;
                self.io.submit_write(write).map(|()| starts_segment)
            });
            match result {
                Ok(starts_segment) => self.writes.push_back((now, starts_segment)),
                Err(error) => self.abandon_ring(&error),
            }
        }
    }

    fn can_overlap_write(&self) -> bool {
        let events = self.events.iter().map(|(_, bytes)| &**bytes);
        OVERLAPPED_DURATIONS.contains(&self.last_write_duration)
            && self.writes.len() < self.queue_depth
            && self.writes.iter().all(|(_, starts_segment)| !starts_segment)
            && self.ring.as_ref().is_some_and(|ring| ring.fits_segment(events))
    }

    /// Returns the last event that a ring has made durable, together with all earlier ones.
    pub fn poll_durable_number(&mut self) -> u64 {
        while let Some(&(started_at, _)) = self.writes.front()
            && let Some(result) = self.io.take_result()
        {
            self.writes.pop_front();
            self.last_write_duration = started_at.elapsed();
            match result {
                Ok(_) if self.has_gap => {}
                Ok(number) => self.durable_number = number,
                Err(error) => {
                    self.has_gap = true;
                    self.abandon_ring(&error);
                }
            }
        }
        self.durable_number
    }

    fn abandon_ring(&mut self, error: &io::Error) {
        tracing::warn!(%error, "the audit ring failed; signatures wait for the log's own syncs");
        self.state.is_usable.store(false, SeqCst);
    }

    /// Returns the start of the oldest write in flight.
    pub fn get_write_start(&self) -> Option<Instant> {
        self.writes.front().map(|(started_at, _)| *started_at)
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
        let RingReplay { event_count, unreadable_ring, is_ring_missing } = log.replay_ring()?;
        if is_ring_missing {
            tracing::warn!(
                "the audit directory lacks the ring or synced lines of an earlier process, so the log can lack its last events"
            );
        }
        if let Some((path, error)) = unreadable_ring {
            tracing::error!(%error, ?path, "set aside an unreadable audit ring; each start reads it again");
        }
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, Receiver, Sender};

    use keymend_protocol::{AuditEvent, KeyId};
    use keymend_store::audit::RingWrite;

    use super::super::TimedEvent;
    use super::*;

    /// A writer whose writes end when the test says so.
    struct Fixture {
        writer: RingWriter,
        writes: Receiver<RingWrite>,
        results: Sender<io::Result<u64>>,
        _directory: tempfile::TempDir,
    }

    impl Fixture {
        /// Event 1, which starts the first segment, is durable.
        fn new() -> Self {
            let (directory, state) = (tempfile::tempdir().unwrap(), Arc::<RingState>::default());
            let mut owner = RingOwner::new(Arc::clone(&state));
            let (ring, file) = Ring::create(directory.path()).unwrap();
            owner.stage = Stage::Created(ring, file);
            owner.finish_sync();
            let ((sender, writes), (results, receiver)) = (mpsc::channel(), mpsc::channel());
            let mut writer = RingWriter::new(state, RingIo::Thread(sender, receiver));
            writer.queue_depth = 4;
            let mut fixture = Self { writer, writes, results, _directory: directory };
            assert!(fixture.record_event(3).is_some_and(|write| write.starts_segment));
            assert!(fixture.record_event(3).is_none(), "the zeros of a new segment are in flight");
            assert_eq!(fixture.finish_write(Ok(1)), 1);
            fixture
        }

        /// Returns the write that an event starts after a write of `duration_ms`.
        fn record_event(&mut self, duration_ms: u64) -> Option<RingWrite> {
            let event = AuditEvent::Erased { key_id: KeyId::MIN };
            let line = Line::from_event(&TimedEvent { time_ms: 0, event });
            self.writer.push_line(&Line { is_awaited: true, ..line });
            self.writer.last_write_duration = Duration::from_millis(duration_ms);
            self.writer.start_write(Instant::now(), 0);
            self.writes.try_recv().ok()
        }

        fn finish_write(&mut self, result: io::Result<u64>) -> u64 {
            self.results.send(result).unwrap();
            self.writer.poll_durable_number()
        }
    }

    #[test]
    fn writes_overlap_only_on_a_volume_of_medium_latency() {
        for (duration_ms, expected_count) in [(0, 1), (3, 4), (20, 1)] {
            let mut fixture = Fixture::new();
            let write_count = (0..10).filter_map(|_| fixture.record_event(duration_ms)).count();
            assert_eq!(write_count, expected_count, "duration_ms {duration_ms}");
        }
    }

    /// T4: a write that reuses a segment could otherwise be overwritten by an earlier one.
    #[test]
    fn first_write_of_a_segment_waits_for_all_earlier_ones() {
        let mut fixture = Fixture::new();
        let mut pending = fixture.record_event(3).unwrap();
        while let Some(write) = fixture.record_event(3) {
            assert!(!write.starts_segment);
            fixture.finish_write(Ok(std::mem::replace(&mut pending, write).last_number));
        }
        fixture.finish_write(Ok(pending.last_number));
        assert!(fixture.record_event(3).unwrap().starts_segment);
    }

    /// T4
    #[test]
    fn write_after_a_failed_one_makes_nothing_durable() {
        let mut fixture = Fixture::new();
        let [_, second] = [(); 2].map(|()| fixture.record_event(3).unwrap());
        assert_eq!(fixture.finish_write(Err(io::ErrorKind::Other.into())), 1);
        assert!(fixture.record_event(3).is_none() && fixture.writer.state.is_held.load(SeqCst));
        assert_eq!(fixture.finish_write(Ok(second.last_number)), 1);
        assert!(fixture.record_event(3).is_none() && !fixture.writer.state.is_held.load(SeqCst));
        assert_eq!(fixture.writer.state.submitted_number.load(SeqCst), second.last_number);
    }
}
