//! T4: copies the events that a stalled volume has not taken to files in memory, which survive a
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
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use keymend_protocol::ClusterId;
use keymend_protocol::encoding::hash_parts;

use super::Line;

/// A file takes no further batch from this size on. So a volume that is always behind frees memory too.
const MAX_FILE_BYTES: usize = 1 << 20;

/// Where the spill files of one audit log are.
#[derive(Clone)]
pub(super) struct SpillLocation {
    directory: PathBuf,
    name_prefix: String,
}

impl SpillLocation {
    pub fn new(directory: PathBuf, cluster_id: ClusterId, audit_directory: &Path) -> Self {
        let path = std::path::absolute(audit_directory).unwrap_or_else(|_| audit_directory.into());
        let parts = [&cluster_id.0[..], path.as_os_str().as_bytes()];
        let log_id = const_hex::encode(hash_parts::<16>("keymend audit spill", &parts));
        Self { directory, name_prefix: format!("keymend-audit-{log_id}-") }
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
            if entry.file_name().as_bytes().starts_with(self.name_prefix.as_bytes())
                && entry.metadata().is_ok_and(|metadata| {
                    metadata.is_file() && metadata.uid() == rustix::process::geteuid().as_raw()
                })
            {
                paths.push(entry.path());
            }
        }
        paths.sort();
        Ok(paths)
    }

    fn create_file(&self) -> io::Result<SpillFile> {
        let time_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let prefix = format!("{}{time_ns:020}-", self.name_prefix);
        let (file, path) =
            tempfile::NamedTempFile::with_prefix_in(prefix, &self.directory)?.keep()?;
        Ok(SpillFile { file, path, byte_count: 0, batch_count: 0 })
    }
}

/// Returns the events in the spill file at `path`, without one that a kill has torn.
pub(super) fn read_spilled_events(path: &Path) -> io::Result<Vec<Vec<u8>>> {
    let is_event = |line: &&[u8]| {
        serde_json::from_slice::<serde_json::Map<_, _>>(line).is_ok() && line.trim_ascii() == *line
    };
    Ok(fs::read(path)?.split(|byte| *byte == b'\n').filter(is_event).map(Vec::from).collect())
}

/// The batches of events that the audit thread has not written yet. Dropping it spills them.
pub(super) struct SpillQueue {
    location: SpillLocation,
    /// The batches that are only in this process's memory, each with the time when its write is due.
    batches: VecDeque<(Instant, Arc<Vec<Line>>)>,
    /// How many batches have left `batches` since the start.
    removed_count: u64,
    /// How many the audit thread has written.
    written_count: Arc<AtomicU64>,
    files: VecDeque<SpillFile>,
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
    pub fn new(location: SpillLocation, written_count: Arc<AtomicU64>) -> Self {
        let (batches, files) = Default::default();
        Self { location, batches, removed_count: 0, written_count, files, has_failed: false }
    }

    pub fn push_batch(&mut self, due_at: Instant, batch: Arc<Vec<Line>>) {
        self.batches.push_back((due_at, batch));
    }

    /// Notes that the writes of all batches are due at `now`.
    pub fn advance_due_times(&mut self, now: Instant) {
        let times = self.batches.iter_mut().rev().map(|(due_at, _)| due_at);
        times.take_while(|due_at| **due_at > now).for_each(|due_at| *due_at = now);
    }

    /// Drops the copies of the written batches. Spills all others once the oldest is
    /// `timeout` old at `now`.
    pub fn update_files(&mut self, now: Instant, timeout: Duration) {
        let written_count = self.written_count.load(Relaxed);
        while let Some(file) = self.files.pop_front_if(|file| file.batch_count <= written_count) {
            // A file that stays only repeats its events at the next start.
            drop(fs::remove_file(file.path));
        }
        while self.removed_count < written_count && self.batches.pop_front().is_some() {
            self.removed_count += 1;
        }
        let is_behind = self.removed_count > written_count;
        if self.batches.front().is_some_and(|(time, _)| is_behind || now >= *time + timeout) {
            let result = self.spill_batches();
            if let (Err(error), false) = (&result, self.has_failed) {
                let directory = &self.location.directory;
                tracing::error!(%error, ?directory, "cannot copy audit events; a kill loses them");
            }
            self.has_failed = result.is_err();
        }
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
        let now = Instant::now();
        self.advance_due_times(now);
        self.update_files(now, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use keymend_protocol::{AuditEvent, KeyId};

    use super::super::TimedEvent;
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(100);

    fn create_batch(time_ms: u64, event_count: usize) -> Arc<Vec<Line>> {
        let event = AuditEvent::Erased { key_id: KeyId::MIN };
        let create_event = |_| Line::from_event(&TimedEvent { time_ms, event: event.clone() });
        Arc::new((0..event_count).map(create_event).collect())
    }

    fn create_location(directory: &Path, audit_directory: &str) -> SpillLocation {
        SpillLocation::new(
            directory.into(),
            ClusterId(Default::default()),
            audit_directory.as_ref(),
        )
    }

    fn list_spilled_times(location: &SpillLocation) -> Vec<u64> {
        let paths = location.list_files().unwrap();
        let lines = paths.iter().flat_map(|path| read_spilled_events(path).unwrap());
        let parse_line =
            |line: Vec<u8>| serde_json::from_slice::<serde_json::Value>(&line).unwrap();
        lines.map(|line| parse_line(line)["time_ms"].as_u64().unwrap()).collect()
    }

    #[test]
    fn files_have_each_unwritten_batch_from_the_first_timeout_until_the_log_catches_up() {
        let (directory, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let location = create_location(directory.path(), "/a");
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
            queue.written_count.store(written_count, Relaxed);
            queue.update_files(now, TIMEOUT);
            assert_eq!(list_spilled_times(&location), expected, "at {time_ms} ms");
            assert!(list_spilled_times(&create_location(directory.path(), "/b")).is_empty());
        }
    }

    #[test]
    fn log_that_is_always_behind_keeps_at_most_two_files() {
        let (directory, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let location = create_location(directory.path(), "/a");
        let mut queue = SpillQueue::new(location.clone(), Arc::default());
        for index in 0..50_u64 {
            queue.push_batch(now, create_batch(index, 1000));
            queue.written_count.store(index.saturating_sub(1), Relaxed);
            queue.update_files(now + TIMEOUT, TIMEOUT);
            assert!((1..=2).contains(&location.list_files().unwrap().len()));
        }
        assert!(list_spilled_times(&location).ends_with(&[[48; 1000], [49; 1000]].concat()));
    }

    #[test]
    fn torn_line_is_skipped_and_a_failed_copy_is_repeated() {
        let (parent, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let location = create_location(&parent.path().join("absent"), "/a");
        let mut queue = SpillQueue::new(location.clone(), Arc::default());
        queue.push_batch(now, create_batch(1, 1));
        queue.update_files(now + TIMEOUT, TIMEOUT);
        assert!(queue.has_failed && list_spilled_times(&location).is_empty());
        fs::create_dir(&location.directory).unwrap();
        queue.update_files(now + TIMEOUT, TIMEOUT);
        queue.files[0].file.write_all(br#"{"time_ms":2,"alarm":{}"#).unwrap();
        queue.push_batch(now, create_batch(3, 1));
        queue.update_files(now + TIMEOUT, TIMEOUT);
        assert_eq!(list_spilled_times(&location), [1, 3]);
    }
}
