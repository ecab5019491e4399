//! The writer of the audit log.

use std::collections::HashMap;
use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use super::files::scan_directory;
use super::line::{
    CHECKPOINT_KIND, ChainHead, Checkpoint, EVENT_KIND, Line, RESTART_KIND, RestartBody,
    encode_body, split_event_time,
};
use super::open_file::OpenFile;
use super::ring::{create_empty_ring, get_ring_path, set_aside_ring};
use super::{AuditFile, RingContent, SyncJob, count_free_bytes, list_log_files, read_ring};
use crate::StoreError;
use crate::directory_lock::DirectoryLock;
use crate::error::IoContext;
use crate::file::{create_private_directory, restore_directory};

/// The limit of the space that [`AuditLog::check_writable`] keeps for the events in flight.
const MAX_HEADROOM_BYTES: u64 = 1 << 20;
/// While this many closed files await a sync, the open file grows beyond its size.
const MAX_UNSYNCED_FILE_COUNT: usize = 16;

/// An open audit log. Call [`AuditLog::write_checkpoint`] periodically and before exit.
pub struct AuditLog {
    directory: PathBuf,
    options: AuditOptions,
    signer: CheckpointSigner,
    /// See [`Self::set_signing`].
    is_signing: bool,
    /// The `is_final` of the next checkpoint. See [`Self::enable_end_marks`].
    is_final: Option<bool>,
    pub(super) current_file: OpenFile,
    is_resumed: bool,
    is_ring_missing: bool,
    /// The closed files that await a sync, oldest first.
    unsynced_files: Vec<OpenFile>,
    /// How many of them the running sync covers, together with their successors.
    syncing_file_count: usize,
    /// The files that retention deletes once the open file is durable.
    excess_files: Vec<AuditFile>,
    /// Whether any line follows the last checkpoint.
    has_unsigned_lines: bool,
    last_checkpoint: Option<Checkpoint>,
    directory_lock: DirectoryLock,
    /// The file that has last changed under this process.
    changed_path: Option<PathBuf>,
    replaced_path: Option<PathBuf>,
}

/// The rotation and retention limits.
#[derive(Clone, Copy, Debug)]
pub struct AuditOptions {
    /// A file that has reached this size in bytes is rotated before the next batch.
    pub max_file_size: u64,
    /// If set, rotation deletes the oldest files beyond this number, and the oldest on a full volume.
    /// That loses events unless they were copied elsewhere first. See `journal/safe-defaults.md`.
    pub max_file_count: Option<NonZeroUsize>,
    /// Rotation fails while the volume has fewer free bytes, which leaves them to the shares.
    pub min_free_bytes: u64,
}

impl Default for AuditOptions {
    fn default() -> Self {
        Self { max_file_size: 16 << 20, max_file_count: None, min_free_bytes: 256 << 20 }
    }
}

/// The result of [`AuditLog::replay_ring`].
pub struct RingReplay {
    /// The number of events that the log lacked.
    pub event_count: usize,
    /// The new path of a ring that could not be read completely, and the error.
    pub unreadable_ring: Option<(PathBuf, StoreError)>,
    /// Whether the earlier process had a ring, or synced lines, that the directory lacks.
    pub is_ring_missing: bool,
}

type SignFunction = dyn FnMut(&[u8]) -> [u8; 64] + Send;

/// The key that signs checkpoints.
pub struct CheckpointSigner {
    public_key: [u8; 32],
    sign_message: Box<SignFunction>,
}

impl CheckpointSigner {
    /// Pairs `sign_message` with the `public_key` that verifies its signatures.
    pub fn new(
        public_key: [u8; 32],
        sign_message: impl FnMut(&[u8]) -> [u8; 64] + Send + 'static,
    ) -> Self {
        Self { public_key, sign_message: Box::new(sign_message) }
    }
}

impl AuditLog {
    /// Creates a log in `directory`, or continues its chain after removing a torn last line.
    /// Continuing a log needs free disk space only on a copy-on-write file system. On a full volume it
    /// applies the retention.
    /// The lines of the open file count as durable only after the next sync.
    pub fn open(
        directory: impl AsRef<Path>,
        options: AuditOptions,
        signer: CheckpointSigner,
    ) -> Result<Self, StoreError> {
        let directory = directory.as_ref().to_owned();
        let directory_lock = lock_directory(&directory)?;
        let (mut files, unfinished_files) = scan_directory(&directory)?;
        // D1: zeros can be misread lines.
        unfinished_files.iter().try_for_each(|file| file.set_aside(get_time_ms()))?;
        let is_resumed = !files.is_empty();
        let mut replaced_path = None;
        let (current_file, is_ring_missing) = match files.pop() {
            Some(newest_file) => {
                if newest_file.replace_unreadable_blocks(get_time_ms())? {
                    replaced_path = Some(newest_file.get_path());
                }
                OpenFile::resume(&directory, newest_file)?
            }
            None => (OpenFile::create(&directory, ChainHead::default())?, false),
        };
        if let Some(max_file_count) = options.max_file_count
            && count_free_bytes(&directory)? < options.min_free_bytes
        {
            let files = list_log_files(&directory)?;
            let excess_count = files.len().saturating_sub(max_file_count.get());
            files[..excess_count].iter().try_for_each(AuditFile::remove)?;
        }
        // A rotation may have been unfinished. No file may be durable before the end of its predecessor.
        let closed_files = &files[files.len().saturating_sub(MAX_UNSYNCED_FILE_COUNT)..];
        closed_files.iter().try_for_each(AuditFile::repeat_writes)?;
        let has_unsigned_lines = true;
        Ok(Self {
            directory,
            options,
            signer,
            is_signing: true,
            is_final: None,
            current_file,
            is_resumed,
            is_ring_missing,
            unsynced_files: Vec::new(),
            syncing_file_count: 0,
            excess_files: Vec::new(),
            has_unsigned_lines,
            last_checkpoint: None,
            directory_lock,
            changed_path: None,
            replaced_path,
        })
    }

    /// Appends serialized JSON objects with one write. It waits for no sync, not even in a rotation.
    ///
    /// After an error none of `events` is in the chain, and a later call may succeed.
    pub fn append_events(&mut self, events: &[impl AsRef<[u8]>]) -> Result<(), StoreError> {
        let events = events.iter().map(AsRef::as_ref);
        if let Some(index) = events.clone().position(|event| !is_single_line_object(event)) {
            return Err(StoreError::InvalidAuditEvent { index });
        }
        if events.len() == 0 {
            return Ok(());
        }
        self.restore_changed_file()?;
        if self.current_file.get_length() >= self.options.max_file_size
            && self.unsynced_files.len() < MAX_UNSYNCED_FILE_COUNT
        {
            self.rotate_file()?;
        }
        self.current_file.append_lines(EVENT_KIND, events)?;
        self.has_unsigned_lines = true;
        Ok(())
    }

    /// Appends the events in the ring of an earlier process that the open file lacks. The ring may be
    /// removed after the next sync. One that cannot be read completely is set aside.
    pub fn replay_ring(&mut self) -> Result<RingReplay, StoreError> {
        let RingContent { events, error, .. } = read_ring(&get_ring_path(&self.directory));
        let event_count = self.append_missing_events(events)?;
        let set_aside = |error| set_aside_ring(&self.directory).map(|path| (path, error));
        let unreadable_ring = error.map(set_aside).transpose()?;
        // Without this file, a reader only reports that the log can be incomplete.
        drop(create_empty_ring(&self.directory));
        Ok(RingReplay { event_count, unreadable_ring, is_ring_missing: self.is_ring_missing })
    }

    /// Appends those of an earlier process's `events` that the open file lacks, and returns their number.
    /// The file can have an event with a later time, because a copy can precede the event itself.
    pub fn append_missing_events(&mut self, events: Vec<String>) -> Result<usize, StoreError> {
        fn split_event(event: &str) -> (&str, u64) {
            split_event_time(event).map_or((event, 0), |(time_ms, members)| (members, time_ms))
        }
        if events.is_empty() {
            return Ok(0);
        }
        let OpenFile { content, name, .. } = &self.current_file;
        let content = content.restore_content().add_context("restore", &name.plain_path)?;
        let lines = content.split(|byte| *byte == b'\n').filter_map(Line::parse);
        let mut times_ms: HashMap<_, _> = lines.map(|line| split_event(line.body)).collect();
        let events = Vec::from_iter(events.iter().map(String::as_str).filter(|&event| {
            let (members, time_ms) = split_event(event);
            let is_missing = times_ms.get(members) < Some(&time_ms);
            times_ms.extend(is_missing.then_some((members, time_ms)));
            is_missing && is_single_line_object(event.as_bytes())
        }));
        if !events.is_empty() {
            // No signature covered these events while the node was stopped.
            let body =
                RestartBody { unsigned_line_count: events.len() as u64, ..Default::default() };
            self.append_events(&events)?;
            self.current_file.append_lines(RESTART_KIND, [&*encode_body(&body)])?;
        }
        Ok(events.len())
    }

    /// Signs all earlier lines and makes them durable. No job of [`Self::start_sync`] may be running.
    pub fn write_checkpoint(&mut self) -> Result<(), StoreError> {
        self.append_checkpoint()?;
        if !self.is_durable() {
            self.unsynced_files.iter_mut().try_for_each(OpenFile::sync_lines)?;
            self.current_file.sync_lines()?;
            self.unsynced_files.clear();
        }
        self.excess_files.drain(..).try_for_each(|file| file.remove())
    }

    /// Makes each later checkpoint say whether it is the final one. The caller then keeps a ring from
    /// [`Self::replay_ring`] to [`Self::write_final_checkpoint`], so a reader notices an incomplete copy.
    pub fn enable_end_marks(&mut self) {
        self.is_final = Some(false);
    }

    /// Like [`Self::write_checkpoint`], for the last line of this process.
    pub fn write_final_checkpoint(&mut self) -> Result<(), StoreError> {
        let is_marked = self.is_final.is_some();
        self.has_unsigned_lines |= is_marked;
        self.is_final = is_marked.then_some(true);
        let result = self.write_checkpoint();
        self.is_final = is_marked.then_some(false);
        result
    }

    /// Signs all earlier lines, without a sync. Does nothing if no line is unsigned.
    pub fn append_checkpoint(&mut self) -> Result<(), StoreError> {
        self.restore_changed_file()?;
        if self.has_unsigned_lines && self.is_signing {
            let checkpoint = self.sign_checkpoint();
            self.current_file
                .append_lines(CHECKPOINT_KIND, [&*checkpoint.encode_body(self.is_final)])?;
            (self.has_unsigned_lines, self.last_checkpoint) = (false, Some(checkpoint));
        }
        Ok(())
    }

    /// Suspends or resumes the checkpoints. One by a key that never becomes trusted breaks the log.
    /// Returns whether they have resumed.
    pub fn set_signing(&mut self, is_signing: bool) -> bool {
        !std::mem::replace(&mut self.is_signing, is_signing) && is_signing
    }

    /// Returns the latest checkpoint of [`Self::append_checkpoint`], durable or not.
    pub fn get_last_checkpoint(&self) -> Option<Checkpoint> {
        self.last_checkpoint
    }

    /// Returns a checkpoint for the next line.
    fn sign_checkpoint(&mut self) -> Checkpoint {
        let time_ms = get_time_ms();
        let message = self.current_file.head.encode_checkpoint_message(time_ms);
        let signature = (self.signer.sign_message)(&message);
        let ChainHead { sequence, previous_hash } = self.current_file.head;
        Checkpoint {
            sequence,
            previous_hash,
            time_ms,
            public_key: self.signer.public_key,
            signature,
        }
    }

    /// Appends a checkpoint even if no line is unsigned. With the next sync, that tests the volume.
    pub fn write_probe(&mut self) -> Result<(), StoreError> {
        self.has_unsigned_lines = true;
        self.append_checkpoint()
    }

    /// Returns the job that makes all lines durable. [`Self::finish_sync`] must precede the next.
    pub fn start_sync(&mut self) -> Result<SyncJob, StoreError> {
        let files = self.unsynced_files.iter_mut().chain([&mut self.current_file]);
        let files = files.map(OpenFile::start_sync).collect::<Result<_, _>>()?;
        self.syncing_file_count = self.unsynced_files.len();
        // D2: a file that this log still watches would be written again.
        let open_sequence = self.get_open_sequence();
        let excess_files =
            self.excess_files.extract_if(.., |file| file.first_sequence < open_sequence);
        Ok(SyncJob { files, excess_files: excess_files.collect(), ring_path: None })
    }

    /// Notes the outcome of that job. After a failure, the next sync writes the lines again.
    pub fn finish_sync(&mut self, has_succeeded: bool) {
        self.unsynced_files.drain(..if has_succeeded { self.syncing_file_count } else { 0 });
        let files = self.unsynced_files.iter_mut().chain([&mut self.current_file]);
        files.for_each(|file| file.finish_sync(has_succeeded));
    }

    /// Returns whether an earlier process has written to this log.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns the file that [`Self::open`] has replaced, because it had unreadable blocks.
    pub fn get_replaced_path(&self) -> Option<&Path> {
        self.replaced_path.as_deref()
    }

    /// Returns whether a rotation needs a further sync to finish.
    pub fn is_rotating(&self) -> bool {
        !self.unsynced_files.is_empty() || !self.excess_files.is_empty()
    }

    /// Returns whether every line would survive a power loss.
    pub(super) fn is_durable(&self) -> bool {
        self.unsynced_files.is_empty() && !self.current_file.has_unsynced_lines()
    }

    /// Fails if the next events would find no space or no intact file. It fails a sixteenth of a
    /// file early, so that the events which occur until the caller reacts still fit.
    pub fn check_writable(&mut self) -> Result<(), StoreError> {
        self.restore_changed_file()?;
        let AuditOptions { max_file_size, max_file_count, min_free_bytes } = self.options;
        let headroom = (max_file_size / 16).min(MAX_HEADROOM_BYTES);
        let needs_reserve =
            max_file_count.is_none() && self.current_file.get_length() + headroom >= max_file_size;
        self.check_free_bytes(if needs_reserve {
            min_free_bytes
        } else {
            min_free_bytes.min(headroom)
        })
    }

    fn check_free_bytes(&self, min_free_bytes: u64) -> Result<(), StoreError> {
        let free_bytes = count_free_bytes(&self.directory)?;
        if free_bytes < min_free_bytes {
            let path = self.directory.clone();
            return Err(StoreError::AuditVolumeFull { path, free_bytes, min_free_bytes });
        }
        Ok(())
    }

    /// Returns the first sequence number of the oldest file that may still be written.
    pub fn get_open_sequence(&self) -> u64 {
        self.unsynced_files.first().unwrap_or(&self.current_file).name.first_sequence
    }

    /// Returns how many more bytes the open file takes.
    pub fn count_bytes_until_rotation(&self) -> u64 {
        self.options.max_file_size.saturating_sub(self.current_file.get_length())
    }

    /// Returns, once, the path of a file that another process changed. This log writes it again.
    pub fn take_changed_path(&mut self) -> Option<PathBuf> {
        self.changed_path.take()
    }

    /// D2
    fn restore_changed_file(&mut self) -> Result<(), StoreError> {
        let files = self.unsynced_files.iter_mut().chain([&mut self.current_file]);
        for file in files.filter(|file| file.file.has_changed()) {
            match restore_directory(&self.directory_lock, &self.directory) {
                Ok(None) => {}
                Ok(Some(lock)) => self.directory_lock = lock,
                // Unlike an unmounted mount point, a replacement of the volume has a copy of the log.
                Err(StoreError::OtherDevice { .. }) if file.name.plain_path.is_file() => {
                    self.directory_lock = lock_directory(&self.directory)?;
                }
                Err(error) => return Err(error),
            }
            if !std::mem::replace(&mut file.is_change_reported, true) {
                self.changed_path = Some(file.name.plain_path.clone());
            }
            file.rewrite_file(get_time_ms())?;
        }
        Ok(())
    }

    /// Returns the files that retention deletes at the next rotation, or why there can be none.
    fn list_excess_files(&self) -> Result<Vec<AuditFile>, StoreError> {
        let min_free_bytes = self.options.min_free_bytes;
        let Some(max_file_count) = self.options.max_file_count else {
            return self.check_free_bytes(min_free_bytes).map(|()| Vec::new());
        };
        let is_full = count_free_bytes(&self.directory)? < min_free_bytes;
        let mut files = list_log_files(&self.directory)?;
        let excess_count = (files.len() + 1).saturating_sub(max_file_count.get());
        files.truncate(excess_count.max(self.excess_files.len() + usize::from(is_full)));
        Ok(files)
    }

    fn rotate_file(&mut self) -> Result<(), StoreError> {
        self.append_checkpoint()?;
        let excess_files = self.list_excess_files()?;
        let successor = self.current_file.create_successor(&self.directory)?;
        self.unsynced_files.push(std::mem::replace(&mut self.current_file, successor));
        self.excess_files = excess_files;
        // The new file verifies by itself, once its predecessors are archived. Signatures wait for
        // each write, so this checkpoint shares that of the first events.
        if self.is_signing {
            let body = self.sign_checkpoint().encode_body(self.is_final);
            let OpenFile { head, content, .. } = &mut self.current_file;
            head.append_line(CHECKPOINT_KIND, &body, &mut content.tail);
        }
        Ok(())
    }
}

fn lock_directory(directory: &Path) -> Result<DirectoryLock, StoreError> {
    create_private_directory(directory)?;
    DirectoryLock::acquire(File::open(directory).add_context("open", directory)?, directory)
}

fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Checks only what the line format depends on. The caller's serializer guarantees valid JSON.
fn is_single_line_object(event: &[u8]) -> bool {
    matches!(event, [b'{', .., b'}']) && !event.contains(&b'\n') && str::from_utf8(event).is_ok()
}
