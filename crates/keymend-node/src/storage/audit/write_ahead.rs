//! T4: makes the events of changes and keys durable before the write of the store that they describe.
//!
//! They go to a ring in the data directory, so no write waits for the audit volume (R10). The next
//! process logs what that ring has. See `journal/bugs/power-loss-lost-the-events-of-keys.md`.

use std::collections::VecDeque;
use std::error::Error;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use keymend_protocol::cluster::SignedChange;
use keymend_protocol::{AuditEvent, WriteId};
use keymend_store::audit::{MAX_RING_BYTES, Ring, RingFile, count_free_bytes, list_named_rings};

use super::{DURABLE_EVENTS_FORMAT, TimedEvent, encode_event};

/// The ID of the write with which a start stores the changes of the cluster file.
const START_WRITE_ID: WriteId = WriteId(0);
/// A ring takes 2,048 commits, so these take one for each event that the backlog admits.
const MAX_RING_COUNT: usize = 32;

/// Returns the ring's number for the events of `write_id`. The number 0 stands for none.
fn get_ring_number(write_id: WriteId) -> u64 {
    write_id.0 + 1
}

/// The event loop's side.
pub(super) struct WriteAheadQueue {
    /// The events for the next write, each with the number of synced batches that makes it redundant.
    events: VecDeque<(u64, Arc<[u8]>)>,
    /// The last write whose outcome the node has handled, until a batch count is noted for it.
    finished_write_id: Option<WriteId>,
    /// For a number of batches, the last write whose events they include.
    finished_writes: VecDeque<(u64, WriteId)>,
    logged_number: Arc<AtomicU64>,
}

impl WriteAheadQueue {
    pub fn new(ring: &WriteAheadRing) -> Self {
        Self {
            events: VecDeque::new(),
            finished_write_id: Some(START_WRITE_ID),
            finished_writes: VecDeque::new(),
            logged_number: Arc::clone(&ring.logged_number),
        }
    }

    pub fn push_event(&mut self, batch_count: u64, event: Arc<[u8]>) {
        self.events.push_back((batch_count, event));
    }

    pub fn take_events(&mut self) -> Vec<Arc<[u8]>> {
        self.events.drain(..).map(|(_, event)| event).collect()
    }

    pub fn finish_write(&mut self, write_id: WriteId) {
        self.finished_write_id = Some(write_id);
    }

    /// Frees the events that the log has synced. `submitted_count` batches have all events so far.
    pub fn release_events(&mut self, submitted_count: u64, synced_count: u64) {
        if let Some(write_id) = self.finished_write_id.take() {
            self.finished_writes.pop_back_if(|(count, _)| *count == submitted_count);
            self.finished_writes.push_back((submitted_count, write_id));
        }
        while self.events.pop_front_if(|(count, _)| *count <= synced_count).is_some() {}
        while let Some((_, write_id)) =
            self.finished_writes.pop_front_if(|(count, _)| *count <= synced_count)
        {
            self.logged_number.store(get_ring_number(write_id), Relaxed);
        }
    }
}

/// The storage thread's side. A file exists only while the log may lack one of its events.
pub(crate) struct WriteAheadRing {
    directory: PathBuf,
    /// The rings of earlier processes.
    pub(super) earlier_paths: Vec<PathBuf>,
    ring: Option<(Ring, RingFile)>,
    /// The full rings of this process, oldest first, each with a number that none of its events exceeds.
    full_rings: VecDeque<(u64, PathBuf)>,
    written_number: u64,
    /// The log has synced the events up to this number.
    logged_number: Arc<AtomicU64>,
    has_failed: bool,
}

impl WriteAheadRing {
    pub fn new(data_directory: &Path) -> Self {
        let mut earlier_paths = list_named_rings(data_directory).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot list the audit events in the data directory");
            Vec::new()
        });
        earlier_paths.sort_by_cached_key(|path| path.metadata().and_then(|it| it.modified()).ok());
        Self {
            directory: data_directory.to_owned(),
            earlier_paths,
            ring: None,
            full_rings: VecDeque::new(),
            written_number: 0,
            logged_number: Arc::default(),
            has_failed: false,
        }
    }

    /// Stores the events of the `changes` that only the cluster file has, if `directory_format` allows it.
    pub fn write_changes(&mut self, time_ms: u64, changes: &[SignedChange], directory_format: u32) {
        let encode_change =
            |change| encode_event(&TimedEvent { time_ms, event: AuditEvent::from_change(change) });
        if directory_format >= DURABLE_EVENTS_FORMAT {
            let events = Vec::from_iter(changes.iter().map(encode_change).map(Arc::from));
            self.write_events(START_WRITE_ID, &events);
        }
    }

    /// Stores the `events` of the writes up to `write_id`. After a failure those writes still proceed,
    /// because a full volume must stop no erasure and no restriction.
    pub fn write_events(&mut self, write_id: WriteId, events: &[Arc<[u8]>]) {
        if !events.is_empty() {
            self.written_number = get_ring_number(write_id);
            let result = self.write_records(events);
            if let (Err(error), false) = (&result, self.has_failed) {
                tracing::warn!(
                    error,
                    "cannot store audit events in the data directory; a power loss before the log's next sync loses them"
                );
            }
            self.has_failed = result.is_err();
        }
    }

    fn write_records(&mut self, mut events: &[Arc<[u8]>]) -> Result<(), Box<dyn Error>> {
        if let Some((_, file)) = self.ring.take_if(|(_, file)| file.has_changed()) {
            file.remove()?;
        }
        while !events.is_empty() {
            let (ring, _) = match &mut self.ring {
                Some(ring) => ring,
                None if count_free_bytes(&self.directory)? < 2 * MAX_RING_BYTES as u64 => {
                    return Err("the shares need the remaining space of the volume".into());
                }
                None => self.ring.insert(Ring::create_named(&self.directory)?),
            };
            let numbered_events = events.iter().map(|event| (self.written_number, &**event));
            match ring.prepare_write(numbered_events, self.logged_number.load(Relaxed)) {
                Err(error)
                    if error.kind() == ErrorKind::FileTooLarge
                        && self.full_rings.len() + 1 < MAX_RING_COUNT =>
                {
                    let path = self.ring.take().map(|(_, file)| file.into_path());
                    self.full_rings.extend(path.map(|path| (self.written_number, path)));
                }
                result => {
                    let write = result?;
                    write.file.write_all_at(write.get_bytes(), write.offset)?;
                    events = &events[write.event_count..];
                }
            }
        }
        Ok(())
    }

    /// Removes each file of which the log has synced all events.
    pub fn remove_logged_file(&mut self) {
        let logged_number = self.logged_number.load(Relaxed);
        // A file that stays only repeats its events at the next start.
        while let Some((_, path)) =
            self.full_rings.pop_front_if(|(number, _)| *number <= logged_number)
        {
            drop(fs::remove_file(path));
        }
        if let Some((_, file)) = self.ring.take_if(|_| self.written_number <= logged_number) {
            drop(file.remove());
        }
    }
}

#[cfg(test)]
mod tests {
    use keymend_store::audit::read_ring;

    use super::*;

    #[test]
    fn ring_keeps_an_event_until_the_batch_after_its_write_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let mut ring = WriteAheadRing::new(directory.path());
        let mut queue = WriteAheadQueue::new(&ring);
        let count_events = |ring: &mut WriteAheadRing| {
            ring.remove_logged_file();
            let paths = list_named_rings(directory.path()).unwrap();
            paths.iter().map(|path| read_ring(path).events.len()).sum::<usize>()
        };
        // The log has synced the first event, and the others exceed one segment.
        queue.push_event(1, b"{}".as_slice().into());
        (0..2000).for_each(|_| queue.push_event(u64::MAX, [b'x'; 200].into()));
        queue.release_events(1, 1);
        ring.write_events(WriteId(1), &queue.take_events());
        queue.release_events(2, 2);
        assert_eq!(count_events(&mut ring), 2000);
        queue.finish_write(WriteId(1));
        queue.release_events(3, 2);
        assert_eq!(count_events(&mut ring), 2000);
        queue.release_events(4, 3);
        assert_eq!(count_events(&mut ring), 0);
    }

    #[test]
    fn full_ring_gets_a_successor_and_stays_until_its_events_are_synced() {
        let directory = tempfile::tempdir().unwrap();
        let mut ring = WriteAheadRing::new(directory.path());
        let mut queue = WriteAheadQueue::new(&ring);
        // Each event takes a segment, of which a ring has 32.
        let event = Arc::<[u8]>::from(vec![b'x'; 200_000]);
        (1..=70).for_each(|index| ring.write_events(WriteId(index), &[Arc::clone(&event)]));
        for (index, expected_count) in [(31, 70), (40, 38), (70, 0)] {
            queue.finish_write(WriteId(index));
            queue.release_events(index, index);
            ring.remove_logged_file();
            let paths = list_named_rings(directory.path()).unwrap();
            let event_count = paths.iter().map(|path| read_ring(path).events.len()).sum::<usize>();
            assert_eq!(event_count, expected_count, "write {index}");
        }
    }
}
