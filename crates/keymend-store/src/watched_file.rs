//! D2: detects that a file was removed, replaced or modified by another process.

#[cfg(target_os = "linux")]
pub(crate) mod writer_watch;

use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use crate::file::StorageFile;

/// The bytes that one step of [`WatchedFile::find_last_data_byte`] reads.
const SEARCH_LENGTH: usize = 4096;

/// The metadata that changes when a file is replaced, truncated or written.
///
/// It omits the status change time, which `chmod` and backup programs update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileStamp {
    /// The device and the inode number.
    pub(crate) inode: (u64, u64),
    length: u64,
    modification_time: (i64, i64),
}

impl FileStamp {
    /// Returns the stamp of the file that `path` names, or `None` if there is none.
    pub(crate) fn read(path: &Path) -> Option<Self> {
        fs::metadata(path).ok().as_ref().map(Self::from_metadata)
    }

    pub(crate) fn from_metadata(metadata: &Metadata) -> Self {
        Self {
            inode: (metadata.dev(), metadata.ino()),
            length: metadata.len(),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
        }
    }
}

/// An open file whose writes and syncs fail for good once it has changed under this process.
pub(crate) struct WatchedFile {
    /// Dropped first, so that the next holder of the file's lock gets a new watch.
    #[cfg(target_os = "linux")]
    writer_watch: Option<writer_watch::WriterWatch>,
    file: File,
    path: PathBuf,
    /// The stamp after this process's last write; `None` once the file has changed.
    expected_stamp: Mutex<Option<FileStamp>>,
}

impl WatchedFile {
    /// Watches `file`. `stamp` is that of `path` before this process read it, or as it wrote it.
    pub(crate) fn new(file: File, path: &Path, stamp: Option<FileStamp>) -> Self {
        Self {
            file,
            path: path.to_owned(),
            expected_stamp: Mutex::new(stamp),
            #[cfg(target_os = "linux")]
            writer_watch: None,
        }
    }

    /// Also detects an overwrite during a write of this process, which leaves no trace in the stamp.
    pub(crate) fn watch_writers(self) -> Self {
        Self {
            #[cfg(target_os = "linux")]
            writer_watch: writer_watch::WriterWatch::start(&self.path),
            ..self
        }
    }

    fn lock_stamp(&self) -> MutexGuard<'_, Option<FileStamp>> {
        self.expected_stamp.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn check_unchanged(&self) -> io::Result<()> {
        match self.has_changed() {
            true => Err(io::Error::other("another process removed, replaced or modified the file")),
            false => Ok(()),
        }
    }

    /// Runs `modify`, which changes only the bytes in `range` and leaves the length that
    /// `compute_length` returns for the previous one.
    ///
    /// `modify` hides the modification time of a concurrent truncation. That still shows in the
    /// length or, if `range` reaches the end of the file, in the loss of the last byte before it.
    fn modify_file(
        &self,
        range: Range<u64>,
        compute_length: impl FnOnce(u64) -> u64,
        modify: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let old_length = self.lock_stamp().map_or(0, |stamp| stamp.length);
        let new_length = compute_length(old_length);
        let last_byte = (range.end >= new_length)
            .then(|| self.find_last_data_byte(range.start.min(old_length)))
            .flatten();
        self.check_unchanged()?;
        let result = modify(&self.file);
        let is_expected_length = |length: u64| {
            length == new_length
                || (result.is_err() && (old_length..=new_length.max(old_length)).contains(&length))
        };
        let stamp = stamp_file(&self.file).ok().filter(|stamp| is_expected_length(stamp.length));
        let is_truncated = last_byte.is_some_and(|offset| self.is_zero_byte(offset));
        *self.lock_stamp() = stamp.filter(|_| !is_truncated);
        result
    }

    /// Returns the offset of the last nonzero byte before `end`, unless a read fails.
    fn find_last_data_byte(&self, mut end: u64) -> Option<u64> {
        let mut buffer = [0; SEARCH_LENGTH];
        while end > 0 {
            let start = end.saturating_sub(SEARCH_LENGTH as u64);
            let bytes = &mut buffer[..(end - start) as usize];
            self.file.read_exact_at(bytes, start).ok()?;
            if *bytes != [0; SEARCH_LENGTH][..bytes.len()] {
                return Some(start + bytes.iter().rposition(|byte| *byte != 0)? as u64);
            }
            end = start;
        }
        None
    }

    fn is_zero_byte(&self, offset: u64) -> bool {
        let mut byte = [0];
        self.file.read_at(&mut byte, offset).is_ok() && byte == [0]
    }
}

/// Returns a stamp of `file` that any later write changes.
pub(crate) fn stamp_file(file: &File) -> io::Result<FileStamp> {
    // The kernel stamps all writes within one timer tick equally. An explicit time differs from
    // that of the next write. If the file has another owner, only this precision is lost.
    let _ = file.set_modified(SystemTime::now());
    Ok(FileStamp::from_metadata(&file.metadata()?))
}

impl StorageFile for WatchedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        self.modify_file(
            offset..end,
            |length| length.max(end),
            |file| file.write_bytes(offset, bytes),
        )
    }

    fn truncate_to(&self, length: u64) -> io::Result<()> {
        self.modify_file(length..length, |_| length, |file| file.truncate_to(length))
    }

    fn allocate_range(&self, range: Range<u64>) -> io::Result<()> {
        let end = range.end;
        self.modify_file(range.clone(), |length| length.max(end), |file| file.allocate_range(range))
    }

    fn start_writeback(&self, range: Range<u64>) {
        self.file.start_writeback(range);
    }

    fn sync_writes(&self) -> io::Result<()> {
        self.file.sync_writes()?;
        self.check_unchanged()
    }

    fn evict_cache(&self, range: Range<u64>) {
        self.file.evict_cache(range);
    }

    fn set_path(&mut self, path: &Path) {
        self.path = path.to_owned();
    }

    fn has_changed(&self) -> bool {
        #[cfg(target_os = "linux")]
        if self.writer_watch.as_ref().is_some_and(|watch| watch.has_seen_writer()) {
            return true;
        }
        if FileStamp::read(&self.path) != *self.lock_stamp() {
            *self.lock_stamp() = None;
        }
        self.lock_stamp().is_none()
    }
}

#[cfg(test)]
mod tests;
