//! D2: detects that a file was removed, replaced or modified by another process.

use std::cell::Cell;
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::file::StorageFile;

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
    file: File,
    path: PathBuf,
    /// The stamp after this process's last write; `None` once the file has changed.
    expected_stamp: Cell<Option<FileStamp>>,
}

impl WatchedFile {
    /// Watches `file`, which `path` names.
    pub(crate) fn new(file: File, path: &Path) -> Self {
        let watched_file = Self { file, path: path.to_owned(), expected_stamp: Cell::new(None) };
        watched_file.update_stamp();
        watched_file
    }

    fn update_stamp(&self) {
        // The kernel stamps all writes within one timer tick equally. An explicit time differs from
        // that of the next write. If the file has another owner, only this precision is lost.
        let _ = self.file.set_modified(SystemTime::now());
        self.expected_stamp.set(self.file.metadata().ok().as_ref().map(FileStamp::from_metadata));
    }

    fn check_unchanged(&self) -> io::Result<()> {
        match self.has_changed() {
            true => Err(io::Error::other("another process removed, replaced or modified the file")),
            false => Ok(()),
        }
    }

    fn modify_file(&self, modify: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        self.check_unchanged()?;
        let result = modify(&self.file);
        self.update_stamp();
        result
    }
}

impl StorageFile for WatchedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.modify_file(|file| file.write_bytes(offset, bytes))
    }

    fn truncate_to(&self, length: u64) -> io::Result<()> {
        self.modify_file(|file| file.truncate_to(length))
    }

    fn sync_writes(&self) -> io::Result<()> {
        self.file.sync_writes()?;
        self.check_unchanged()
    }

    fn evict_cache(&self, range: Range<u64>) {
        self.file.evict_cache(range);
    }

    fn has_changed(&self) -> bool {
        if FileStamp::read(&self.path) != self.expected_stamp.get() {
            self.expected_stamp.set(None);
        }
        self.expected_stamp.get().is_none()
    }
}
