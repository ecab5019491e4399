//! The writer of the audit log.

use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use super::line::{CHECKPOINT_KIND, ChainHead, CheckpointBody, EVENT_KIND, encode_body};
use super::open_file::OpenFile;
use super::{AuditFile, count_free_bytes, list_log_files};
use crate::StoreError;
use crate::error::IoContext;
use crate::file::{create_private_directory, lock_file, restore_directory};

/// The limit of the space that [`AuditLog::check_writable`] keeps for the events in flight.
const MAX_HEADROOM_BYTES: u64 = 1 << 20;

/// An open audit log. Call [`AuditLog::write_checkpoint`] periodically and before exit.
pub struct AuditLog {
    directory: PathBuf,
    options: AuditOptions,
    signer: CheckpointSigner,
    pub(super) current_file: OpenFile,
    /// Whether any line follows the last durable checkpoint.
    has_unsigned_lines: bool,
    directory_lock: File,
    /// The file that was last written again because it had changed under this process.
    changed_path: Option<PathBuf>,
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
    /// Continuing a log needs no free disk space. On a full volume it applies the retention.
    pub fn open(
        directory: impl AsRef<Path>,
        options: AuditOptions,
        signer: CheckpointSigner,
    ) -> Result<Self, StoreError> {
        let directory = directory.as_ref().to_owned();
        let directory_lock = lock_directory(&directory)?;
        let current_file = match list_log_files(&directory)?.pop() {
            Some(newest_file) => OpenFile::resume(&directory, newest_file)?,
            None => OpenFile::create(&directory, ChainHead::default())?,
        };
        if let Some(max_file_count) = options.max_file_count
            && count_free_bytes(&directory)? < options.min_free_bytes
        {
            let files = list_log_files(&directory)?;
            let excess_count = files.len().saturating_sub(max_file_count.get());
            files[..excess_count].iter().try_for_each(AuditFile::remove)?;
        }
        let has_unsigned_lines = true;
        Ok(Self {
            directory,
            options,
            signer,
            current_file,
            has_unsigned_lines,
            directory_lock,
            changed_path: None,
        })
    }

    /// Appends serialized JSON objects with one write. Only a rotation syncs.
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
        if self.current_file.get_length() >= self.options.max_file_size {
            self.rotate_file()?;
        }
        self.current_file.append_lines(EVENT_KIND, events)?;
        self.has_unsigned_lines = true;
        Ok(())
    }

    /// Signs all earlier lines and makes them durable. Does nothing if no line is unsigned.
    pub fn write_checkpoint(&mut self) -> Result<(), StoreError> {
        self.append_checkpoint(OpenFile::sync_lines)
    }

    /// Like [`Self::write_checkpoint`], but syncs on another thread, so that appending need not wait.
    pub fn start_checkpoint(&mut self) -> Result<(), StoreError> {
        self.append_checkpoint(OpenFile::start_sync)
    }

    /// Returns whether the sync of [`Self::start_checkpoint`] is still running.
    pub fn is_syncing(&self) -> bool {
        self.current_file.is_syncing()
    }

    /// Returns the error of that sync once it has failed. The next checkpoint repeats it.
    pub fn poll_sync(&mut self) -> Result<(), StoreError> {
        if self.is_syncing() { Ok(()) } else { self.finish_sync() }
    }

    fn finish_sync(&mut self) -> Result<(), StoreError> {
        self.current_file.finish_sync().inspect_err(|_| self.has_unsigned_lines = true)
    }

    fn append_checkpoint(
        &mut self,
        sync_lines: fn(&mut OpenFile) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.restore_changed_file()?;
        self.finish_sync()?;
        if self.has_unsigned_lines {
            let time_ms = get_time_ms();
            let message = self.current_file.head.encode_checkpoint_message(time_ms);
            let signature = (self.signer.sign_message)(&message);
            let body = CheckpointBody { time_ms, public_key: self.signer.public_key, signature };
            self.current_file.append_lines(CHECKPOINT_KIND, [&*encode_body(&body)])?;
            sync_lines(&mut self.current_file)?;
            self.has_unsigned_lines = false;
        }
        Ok(())
    }

    /// Writes a checkpoint even if no line is unsigned, which tests the volume.
    pub fn write_probe(&mut self) -> Result<(), StoreError> {
        self.has_unsigned_lines = true;
        self.write_checkpoint()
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

    /// Returns the first sequence number of the open file. All files before it are closed.
    pub fn get_open_sequence(&self) -> u64 {
        self.current_file.name.first_sequence
    }

    /// Returns, once, the path of a file that another process changed and this log wrote again.
    pub fn take_changed_path(&mut self) -> Option<PathBuf> {
        self.changed_path.take()
    }

    /// D2
    fn restore_changed_file(&mut self) -> Result<(), StoreError> {
        if self.current_file.file.has_changed() {
            if let Some(lock) = restore_directory(&self.directory_lock, &self.directory)? {
                self.directory_lock = lock;
            }
            self.current_file.rewrite_file(get_time_ms())?;
            self.changed_path = Some(self.current_file.name.plain_path.clone());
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
        files.truncate(excess_count.max(is_full.into()));
        Ok(files)
    }

    fn rotate_file(&mut self) -> Result<(), StoreError> {
        self.write_checkpoint()?;
        let excess_files = self.list_excess_files()?;
        self.current_file = OpenFile::create(&self.directory, self.current_file.head)?;
        self.has_unsigned_lines = true;
        excess_files.iter().try_for_each(AuditFile::remove)?;
        // The new file verifies by itself, once its predecessors are archived.
        self.write_checkpoint()
    }
}

fn lock_directory(directory: &Path) -> Result<File, StoreError> {
    create_private_directory(directory)?;
    lock_file(File::open(directory).add_context("open", directory)?, directory)
}

fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Checks only what the line format depends on. The caller's serializer guarantees valid JSON.
fn is_single_line_object(event: &[u8]) -> bool {
    matches!(event, [b'{', .., b'}']) && !event.contains(&b'\n') && str::from_utf8(event).is_ok()
}
