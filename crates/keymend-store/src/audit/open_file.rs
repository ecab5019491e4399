//! A file of a log that takes further lines, or whose last lines are not durable yet.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use super::AuditFile;
use super::file_copy::FileCopy;
use super::line::{
    CHECKPOINT_KIND, ChainHead, CheckpointBody, Line, RESTART_KIND, RestartBody, START_KIND,
    StartBody, encode_body, split_event_time, trim_line,
};
use super::ring::{get_ring_path, read_ring};
use super::sync_job::FileSync;
use crate::error::IoContext;
use crate::file::{
    StorageFile, create_atomically_with, open_writable, sync_parent_directory, write_atomically,
};
use crate::watched_file::{FileStamp, WatchedFile, stamp_file};
use crate::{FORMAT_VERSION, StoreError};

pub(super) struct OpenFile {
    pub(super) file: Box<dyn StorageFile>,
    pub(super) name: AuditFile,
    pub(super) head: ChainHead,
    /// All lines. A failed sync can discard the newest, and another process all of them (D2).
    pub(super) content: FileCopy,
    synced_length: usize,
    written_length: usize,
    /// The end of the last successful write. A failed sync lowers only `written_length`.
    file_length: usize,
    /// Whether the file may end with bytes of a failed or torn write.
    needs_truncation: bool,
    /// A second descriptor of `file`, for [`Self::start_sync`].
    sync_descriptor: Arc<File>,
    /// The length that the running sync covers.
    syncing_length: Option<usize>,
    /// Whether the log has reported that another process changed the file.
    pub(super) is_change_reported: bool,
}

impl OpenFile {
    pub(super) fn create(directory: &Path, mut head: ChainHead) -> Result<Self, StoreError> {
        let name = AuditFile::new(directory, head.sequence);
        let content = encode_start_line(&mut head);
        let stamp = write_atomically(&name.plain_path, &content)?;
        Self::open(name, Some(stamp), head, content)
    }

    /// Creates the next file without waiting for the volume. Its first write includes the start line,
    /// and its first sync makes it durable.
    pub(super) fn create_successor(&self, directory: &Path) -> Result<Self, StoreError> {
        let (name, mut head) = (AuditFile::new(directory, self.head.sequence), self.head);
        let (path, start_line) = (name.plain_path.clone(), encode_start_line(&mut head));
        let created = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        let stamp = created.add_context("create", &path).map(|file| stamp_file(&file).ok())?;
        let mut file = Self::open(name, stamp, head, Vec::new())
            .inspect_err(|_| drop(fs::remove_file(&path)))?;
        file.content.tail = start_line;
        Ok(file)
    }

    /// Continues from the last well-formed line. Damaged complete lines stay for the verifier.
    /// Also returns [`RestartBody::is_ring_missing`].
    pub(super) fn resume(directory: &Path, name: AuditFile) -> Result<(Self, bool), StoreError> {
        name.select_form(false)?;
        sync_parent_directory(&name.plain_path)?;
        let stamp = FileStamp::read(&name.plain_path);
        let mut content = Vec::new();
        name.open_reader()?.read_to_end(&mut content).add_context("read", &name.get_path())?;
        let tail_offset =
            content.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
        let lacks_only_terminator = Line::parse(trim_line(&content[tail_offset..])).is_some();
        let length = if lacks_only_terminator { content.len() } else { tail_offset };
        let lines = content.rsplit(|byte| *byte == b'\n').map(trim_line).filter_map(Line::parse);
        let head = match lines.clone().next() {
            Some(line) => line.get_next_head(),
            None => ChainHead { sequence: name.first_sequence, ..ChainHead::default() },
        };
        let is_final = (lines.clone().find(|line| line.kind == CHECKPOINT_KIND))
            .and_then(|line| serde_json::from_str::<CheckpointBody>(line.body).ok()?.is_final);
        let ring_path = get_ring_path(directory);
        // A rotation starts the file with a checkpoint, whose time follows those of the earlier files.
        let is_ring_newer = read_ring(&ring_path).logged_time_ms.is_some_and(|logged_time_ms| {
            lines.clone().filter_map(parse_time).all(|time_ms| time_ms < logged_time_ms)
        });
        let body = RestartBody {
            is_ring_missing: is_ring_newer || (is_final == Some(false) && !ring_path.exists()),
            unsigned_line_count: lines.take_while(|line| line.kind != CHECKPOINT_KIND).count()
                as u64,
            discarded_byte_count: (content.len() - length) as u64,
        };
        let mut file = if name.is_compressed() {
            Self::create(directory, head)?
        } else {
            content.truncate(length);
            let mut file = Self::open(name, stamp, head, content)?;
            // After a failed sync, the cache has lines that the device lacks, in clean pages.
            (file.synced_length, file.written_length, file.needs_truncation) = (0, 0, true);
            file.content.tail.extend(lacks_only_terminator.then_some(b'\n'));
            file
        };
        file.head.append_line(RESTART_KIND, &encode_body(&body), &mut file.content.tail);
        Ok((file, body.is_ring_missing))
    }

    fn open(
        name: AuditFile,
        stamp: Option<FileStamp>,
        head: ChainHead,
        content: Vec<u8>,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            file: open_watched_file(&name.plain_path, stamp)?,
            sync_descriptor: open_writable(&name.plain_path)?.into(),
            name,
            head,
            synced_length: content.len(),
            written_length: content.len(),
            file_length: content.len(),
            content: FileCopy::new(content),
            needs_truncation: false,
            syncing_length: None,
            is_change_reported: false,
        })
    }

    /// D2: writes all lines to a new file at the path. What was there is kept under another name.
    pub(super) fn rewrite_file(&mut self, time_ms: u64) -> Result<(), StoreError> {
        let path = &self.name.plain_path;
        let content = self.content.restore_content().add_context("restore", path)?;
        // The path keeps its file until the copy is durable, because a restart reads only that path.
        let (_, stamp) = create_atomically_with(path, |file| {
            file.write_all(&content)?;
            file.sync_all()?;
            self.name.preserve_content(time_ms)
        })?;
        self.sync_descriptor = open_writable(path)?.into();
        self.file = open_watched_file(path, Some(stamp))?;
        (self.syncing_length, self.is_change_reported) = (None, false);
        (self.synced_length, self.written_length) =
            (self.content.get_length(), self.content.get_length());
        (self.file_length, self.needs_truncation) = (self.written_length, false);
        Ok(())
    }

    pub(super) fn get_length(&self) -> u64 {
        self.content.get_length() as u64
    }

    /// Appends one line per body, or none after an error.
    pub(super) fn append_lines<'a>(
        &mut self,
        kind: &str,
        bodies: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<(), StoreError> {
        let (previous_head, previous_length) = (self.head, self.content.tail.len());
        for body in bodies {
            self.head.append_line(kind, body, &mut self.content.tail);
        }
        let result = self.write_pending_bytes();
        if result.is_err() {
            self.head = previous_head;
            self.content.tail.truncate(previous_length);
            self.needs_truncation = self.file.truncate_to(self.file_length as u64).is_err();
        }
        result.add_context("write", &self.name.plain_path)
    }

    fn write_pending_bytes(&mut self) -> io::Result<()> {
        if self.needs_truncation {
            self.file.truncate_to(self.file_length as u64)?;
            self.needs_truncation = false;
        }
        self.file.write_bytes(
            self.written_length as u64,
            self.content.get_bytes_from(self.written_length),
        )?;
        self.written_length = self.content.get_length();
        self.file_length = self.written_length;
        Ok(())
    }

    /// Writes the lines again that a failed sync may have discarded.
    fn repeat_lost_writes(&mut self) -> Result<(), StoreError> {
        if self.written_length < self.content.get_length() {
            self.write_pending_bytes().add_context("write", &self.name.plain_path)?;
        }
        Ok(())
    }

    pub(super) fn has_unsynced_lines(&self) -> bool {
        self.synced_length < self.content.get_length()
    }

    pub(super) fn sync_lines(&mut self) -> Result<(), StoreError> {
        let FileSync { path, is_entry_durable, .. } = self.start_sync()?;
        let result = (self.file.sync_writes().add_context("sync", &path))
            .and_then(|()| if is_entry_durable { Ok(()) } else { sync_parent_directory(&path) });
        self.finish_sync(result.is_ok());
        result
    }

    /// Describes a sync of all lines. [`Self::finish_sync`] must precede the next one.
    pub(super) fn start_sync(&mut self) -> Result<FileSync, StoreError> {
        self.repeat_lost_writes()?;
        self.syncing_length = Some(self.written_length);
        let (file, path) = (Arc::clone(&self.sync_descriptor), self.name.plain_path.clone());
        Ok(FileSync { file, path, is_entry_durable: self.synced_length > 0 })
    }

    pub(super) fn finish_sync(&mut self, has_succeeded: bool) {
        match self.syncing_length.take() {
            Some(length) if has_succeeded => {
                self.synced_length = length;
                self.content.compress_tail(length);
            }
            Some(_) => self.written_length = self.synced_length,
            None => {}
        }
    }
}

/// Returns the time of an event or a checkpoint.
fn parse_time(line: Line<'_>) -> Option<u64> {
    Some(split_event_time(line.body)?.0)
}

fn encode_start_line(head: &mut ChainHead) -> Vec<u8> {
    let body = StartBody { format_version: FORMAT_VERSION, previous_hash: head.previous_hash };
    let mut line = Vec::new();
    head.append_line(START_KIND, &encode_body(&body), &mut line);
    line
}

fn open_watched_file(
    path: &Path,
    stamp: Option<FileStamp>,
) -> Result<Box<dyn StorageFile>, StoreError> {
    Ok(Box::new(WatchedFile::new(open_writable(path)?, path, stamp)))
}
