//! T4: copies the events that a stalled or failing volume has not synced to files in memory, which survive a
//! kill. The next process logs them.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use keymend_protocol::encoding::hash_parts;
use keymend_protocol::{AUDIT_WAIT_TIMEOUT, ClusterId, NodeId};
use keymend_store::audit::{RING_EXTENSION, read_ring};

use super::Line;

/// A file takes no further batch from this size on. So a volume that is always behind frees memory too.
const MAX_FILE_BYTES: usize = 1 << 20;

/// Where the spill files of one node are.
#[derive(Clone)]
pub(super) struct SpillLocation {
    directory: PathBuf,
    /// Identifies the audit directory. Up to 0.2.0-alpha.4, a name has only this.
    name_prefix: String,
    /// Identifies the node, whose `audit.directory` can change.
    name_suffix: String,
}

impl SpillLocation {
    pub fn new(
        directory: PathBuf,
        cluster_id: ClusterId,
        node_id: NodeId,
        audit_directory: &Path,
    ) -> Self {
        let path = std::path::absolute(audit_directory).unwrap_or_else(|_| audit_directory.into());
        let parts = [&cluster_id.0[..], path.as_os_str().as_bytes()];
        let log_id = const_hex::encode(hash_parts::<16>("keymend audit spill", &parts));
        Self {
            directory,
            name_prefix: format!("keymend-audit-{log_id}-"),
            name_suffix: format!("-{}-{node_id}", const_hex::encode(cluster_id.0)),
        }
    }

    /// Returns the files of earlier processes, oldest first. Other users can write to the directory.
    pub fn list_files(&self) -> io::Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut paths = Vec::new();
        for entry in entries {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if (name.starts_with(&self.name_prefix) || name.ends_with(&self.name_suffix))
                && entry.metadata().is_ok_and(|metadata| {
                    metadata.is_file() && metadata.uid() == rustix::process::geteuid().as_raw()
                })
            {
                paths.push(entry.path());
            }
        }
        let get_time = |path: &PathBuf| {
            Some(path.file_name()?.as_bytes().get(self.name_prefix.len()..)?.to_vec())
        };
        paths.sort_by_cached_key(get_time);
        Ok(paths)
    }

    fn create_file(&self) -> io::Result<SpillFile> {
        let time_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let prefix = format!("{}{time_ns:020}-", self.name_prefix);
        let (file, path) = tempfile::Builder::new()
            .prefix(&prefix)
            .suffix(&self.name_suffix)
            .tempfile_in(&self.directory)?
            .keep()?;
        Ok(SpillFile { file, path, byte_count: 0, batch_count: 0 })
    }
}

/// Adds the readable events of the spill file or the ring at `path` to `events`, without one that a
/// crash has torn. After an error, the file can have further events.
pub(super) fn read_spilled_events(path: &Path, events: &mut Vec<String>) -> io::Result<()> {
    if path.extension().is_some_and(|extension| extension == RING_EXTENSION) {
        let content = read_ring(path);
        events.extend(content.events);
        return content.error.map_or(Ok(()), |error| Err(io::Error::other(error)));
    }
    let is_event = |line: &&[u8]| {
        serde_json::from_slice::<serde_json::Map<_, _>>(line).is_ok() && line.trim_ascii() == *line
    };
    let content = fs::read(path)?;
    let lines = content.split(|byte| *byte == b'\n').filter(is_event);
    events.extend(lines.map(|line| String::from_utf8_lossy(line).into_owned()));
    Ok(())
}

/// How many batches since the start have reached each stage in the log.
#[derive(Default)]
pub(super) struct BatchCounts {
    pub written_count: AtomicU64,
    pub synced_count: AtomicU64,
}

/// The batches of events that the log has not synced yet. Dropping it spills them.
pub(super) struct SpillQueue {
    location: SpillLocation,
    /// The batches that are only in this process's memory, each with the time when its write is due.
    batches: VecDeque<(Instant, Arc<Vec<Line>>)>,
    /// How many batches have left `batches` since the start.
    removed_count: u64,
    counts: Arc<BatchCounts>,
    files: VecDeque<SpillFile>,
    /// Whether the last attempt to spill has failed.
    has_failed: bool,
}

struct SpillFile {
    file: File,
    path: PathBuf,
    byte_count: usize,
    /// The number of batches from the start of the process to the end of this file.
    batch_count: u64,
}

impl SpillQueue {
    pub fn new(location: SpillLocation, counts: Arc<BatchCounts>) -> Self {
        let (batches, files) = Default::default();
        Self { location, batches, removed_count: 0, counts, files, has_failed: false }
    }

    pub fn push_batch(&mut self, due_at: Instant, batch: Arc<Vec<Line>>) {
        self.batches.push_back((due_at, batch));
    }

    /// Notes that the writes of all batches are due at `now`.
    pub fn advance_due_times(&mut self, now: Instant) {
        let times = self.batches.iter_mut().rev().map(|(due_at, _)| due_at);
        times.take_while(|due_at| **due_at > now).for_each(|due_at| *due_at = now);
    }

    /// Drops the copies of the synced batches. Spills all others if `is_forced`, or if a write is
    /// overdue at `now`.
    pub fn update_files(&mut self, now: Instant, is_forced: bool) {
        let synced_count = self.counts.synced_count.load(Relaxed);
        while let Some(file) = self.files.pop_front_if(|file| file.batch_count <= synced_count) {
            // A file that stays only repeats its events at the next start.
            drop(fs::remove_file(file.path));
        }
        while self.removed_count < synced_count && self.batches.pop_front().is_some() {
            self.removed_count += 1;
        }
        // While a spilled batch is unwritten, the later ones are overdue too.
        let written_count = self.counts.written_count.load(Relaxed);
        let is_overdue = written_count.checked_sub(self.removed_count).is_none_or(|index| {
            let unwritten = self.batches.get(index as usize);
            unwritten.is_some_and(|(due_at, _)| now >= *due_at + AUDIT_WAIT_TIMEOUT)
        });
        if !self.batches.is_empty() && (is_forced || is_overdue) {
            let result = self.spill_batches();
            if let (Err(error), false) = (&result, self.has_failed) {
                let directory = &self.location.directory;
                tracing::error!(%error, ?directory, "cannot copy audit events; a kill loses them");
            }
            self.has_failed = result.is_err();
        }
    }

    /// Returns whether the directory could not take batches that are still unsynced.
    pub fn is_full(&self) -> bool {
        self.has_failed && !self.batches.is_empty()
    }

    fn spill_batches(&mut self) -> io::Result<()> {
        while let Some((_, batch)) = self.batches.front() {
            if self.files.back().is_none_or(|file| file.byte_count >= MAX_FILE_BYTES) {
                self.files.push_back(self.location.create_file()?);
            }
            // The leading terminator separates the batch from a failed, partial write.
            let mut bytes = vec![b'\n'];
            for line in batch.iter() {
                bytes.extend_from_slice(&line.bytes);
                bytes.push(b'\n');
            }
            let file = self.files.back_mut().expect("a file was added");
            file.batch_count = self.removed_count + 1;
            file.file.write_all(&bytes)?;
            file.byte_count += bytes.len();
            self.batches.pop_front();
            self.removed_count += 1;
        }
        Ok(())
    }
}

impl Drop for SpillQueue {
    fn drop(&mut self) {
        self.update_files(Instant::now(), true);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use keymend_protocol::{AuditEvent, KeyId};

    use super::super::TimedEvent;
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(100);

    fn create_batch(time_ms: u64, event_count: usize) -> Arc<Vec<Line>> {
        let event = AuditEvent::Erased { key_id: KeyId::MIN };
        let create_event = |_| Line::from_event(&TimedEvent { time_ms, event: event.clone() });
        Arc::new((0..event_count).map(create_event).collect())
    }

    fn create_location(directory: &Path, node_id: u32, audit_directory: &str) -> SpillLocation {
        SpillLocation::new(
            directory.into(),
            ClusterId(Default::default()),
            NodeId(node_id),
            audit_directory.as_ref(),
        )
    }

    fn list_spilled_times(location: &SpillLocation) -> Vec<u64> {
        let (paths, mut lines) = (location.list_files().unwrap(), Vec::new());
        paths.iter().for_each(|path| read_spilled_events(path, &mut lines).unwrap());
        let parse_line = |line: String| serde_json::from_str::<serde_json::Value>(&line).unwrap();
        lines.into_iter().map(|line| parse_line(line)["time_ms"].as_u64().unwrap()).collect()
    }

    fn store_counts(queue: &SpillQueue, [written_count, synced_count]: [u64; 2]) {
        queue.counts.written_count.store(written_count, Relaxed);
        queue.counts.synced_count.store(synced_count, Relaxed);
    }

    #[test]
    fn written_batch_is_kept_until_its_sync() {
        let (directory, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let location = create_location(directory.path(), 1, "/a");
        let mut queue = SpillQueue::new(location.clone(), Arc::default());
        for (count, synced_count, is_forced, expected) in [
            (1, 0, false, &[][..]),
            (2, 0, true, &[1, 2]),
            (3, 1, false, &[1, 2]),
            (4, 3, false, &[]),
        ] {
            queue.push_batch(now, create_batch(count, 1));
            store_counts(&queue, [count, synced_count]);
            queue.update_files(now + TIMEOUT, is_forced);
            assert_eq!(list_spilled_times(&location), expected, "count {count}");
        }
        drop(queue);
        assert_eq!(list_spilled_times(&location), [4]);
    }

    #[test]
    fn files_belong_to_the_node_whatever_its_audit_directory() {
        let directory = tempfile::tempdir().unwrap();
        for (time_ms, audit_directory) in [(1, "/a"), (2, "/b"), (3, "/a")] {
            let location = create_location(directory.path(), 1, audit_directory);
            SpillQueue::new(location, Arc::default())
                .push_batch(Instant::now(), create_batch(time_ms, 1));
        }
        let location = create_location(directory.path(), 1, "/c");
        let old_name = format!("{}{:020}-abcdef", location.name_prefix, 5);
        fs::write(directory.path().join(old_name), r#"{"time_ms":0}"#).unwrap();
        assert_eq!(list_spilled_times(&location), [0, 1, 2, 3]);
    }

    #[test]
    fn files_have_each_unwritten_batch_from_the_first_timeout_until_the_log_catches_up() {
        let (directory, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let location = create_location(directory.path(), 1, "/a");
        let mut queue = SpillQueue::new(location.clone(), Arc::default());
        for (time_ms, written_count, expected) in [
            (0, 0, &[][..]),
            (50, 1, &[]),
            (149, 1, &[]),
            (150, 1, &[50, 149, 150]),
            (151, 3, &[50, 149, 150, 151]),
            (152, 5, &[]),
        ] {
            let now = start + Duration::from_millis(time_ms);
            queue.push_batch(now, create_batch(time_ms, 1));
            store_counts(&queue, [written_count; 2]);
            queue.update_files(now, false);
            assert_eq!(list_spilled_times(&location), expected, "at {time_ms} ms");
            assert!(list_spilled_times(&create_location(directory.path(), 11, "/b")).is_empty());
        }
    }

    #[test]
    fn log_that_is_always_behind_keeps_at_most_two_files() {
        let (directory, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let location = create_location(directory.path(), 1, "/a");
        let mut queue = SpillQueue::new(location.clone(), Arc::default());
        for index in 0..50_u64 {
            queue.push_batch(now, create_batch(index, 1000));
            store_counts(&queue, [index.saturating_sub(1); 2]);
            queue.update_files(now + TIMEOUT, false);
            assert!((1..=2).contains(&location.list_files().unwrap().len()));
        }
        assert!(list_spilled_times(&location).ends_with(&[[48; 1000], [49; 1000]].concat()));
    }

    #[test]
    fn torn_line_is_skipped_and_a_failed_copy_is_repeated() {
        let (parent, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let location = create_location(&parent.path().join("absent"), 1, "/a");
        let mut queue = SpillQueue::new(location.clone(), Arc::default());
        queue.push_batch(now, create_batch(1, 1));
        queue.update_files(now + TIMEOUT, false);
        assert!(queue.is_full() && list_spilled_times(&location).is_empty());
        fs::create_dir(&location.directory).unwrap();
        queue.update_files(now + TIMEOUT, false);
        queue.files[0].file.write_all(br#"{"time_ms":2,"alarm":{}"#).unwrap();
        queue.push_batch(now, create_batch(3, 1));
        queue.update_files(now + TIMEOUT, false);
        assert_eq!(list_spilled_times(&location), [1, 3]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn queue_is_full_while_the_directory_has_no_space_for_an_unsynced_batch() {
        let (directory, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut queue = SpillQueue::new(create_location(directory.path(), 1, "/a"), Arc::default());
        for expected in [false, true] {
            queue.push_batch(now, create_batch(1, 1));
            queue.update_files(now, true);
            assert_eq!(queue.is_full(), expected);
            queue.files[0].file = File::options().write(true).open("/dev/full").unwrap();
        }
        queue.counts.synced_count.store(2, Relaxed);
        queue.update_files(now, true);
        assert!(!queue.is_full());
    }
}
