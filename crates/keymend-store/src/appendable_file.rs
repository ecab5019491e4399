//! A file that is replaced as a whole, or appended to.

use std::fs::{File, OpenOptions};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use crate::file::{StorageFile, create_atomically_with};
use crate::watched_file::{FileStamp, WatchedFile};

const WRITE_BUFFER_BYTES: usize = 256 * 1024;

/// An open file of mode 0600. Its content stays readable after another process has removed it.
pub struct AppendableFile {
    file: WatchedFile,
    length: u64,
}

impl AppendableFile {
    /// Opens the file at `path`, if there is one.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let file = match OpenOptions::new().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let stamp = FileStamp::from_metadata(&file.metadata()?);
        Self::from_file(file, path, stamp).map(Some)
    }

    /// Atomically and durably replaces `path` with the output of `write_content`.
    pub fn create(
        path: &Path,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<Self> {
        let write_buffered = |file: &mut File| {
            let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
            write_content(&mut writer)?;
            writer.flush()
        };
        let (file, stamp) =
            create_atomically_with(path, write_buffered).map_err(io::Error::other)?;
        Self::from_file(file, path, stamp)
    }

    fn from_file(file: File, path: &Path, stamp: FileStamp) -> io::Result<Self> {
        Ok(Self { length: file.get_length()?, file: WatchedFile::new(file, path, Some(stamp)) })
    }

    /// Returns the length after this process's last write.
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns `length` bytes from `offset`. Bytes past the end of the file read as zero.
    pub fn read_bytes(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_bytes(offset, &mut bytes).map(|()| bytes)
    }

    /// Appends `bytes` without a sync. A failure can leave a part of them.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_bytes(self.length, bytes)?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    /// Makes the appended bytes durable.
    pub fn sync_writes(&self) -> io::Result<()> {
        self.file.sync_writes()
    }

    /// D2: returns whether another process has removed, replaced or modified the file.
    pub fn has_changed(&self) -> bool {
        self.file.has_changed()
    }
}
