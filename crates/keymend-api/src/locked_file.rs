//! A JSON file that several processes update, also on NFS and as a single-file bind mount.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

use crate::{FileError, WriteMode, write_file};

/// A process can be paused while it holds the lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);
/// JSON never contains it, and it is what a power loss leaves of an unwritten block.
const VERSION_SEPARATOR: u8 = 0;

/// Repeats `try_lock` while another process holds the lock, for at most [`LOCK_TIMEOUT`].
pub(crate) fn wait_for_lock(try_lock: impl Fn() -> Result<(), TryLockError>) -> io::Result<()> {
    let started = Instant::now();
    while started.elapsed() < LOCK_TIMEOUT {
        match try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
            result => return Ok(result?),
        }
    }
    let message = format!("another process has held the file's lock for {LOCK_TIMEOUT:?}");
    Err(io::Error::new(ErrorKind::TimedOut, message))
}

/// Holds the exclusive lock until it is dropped.
pub(crate) struct LockedFile<'a> {
    path: &'a Path,
    file: File,
}

impl<'a> LockedFile<'a> {
    /// Locks the file that is at `path` now, although the previous holder may have replaced it.
    pub(crate) fn open(path: &'a Path) -> io::Result<Self> {
        loop {
            // NFS grants an exclusive lock only to a writer. Elsewhere, a reader can replace the file.
            let writer = OpenOptions::new().read(true).write(true).open(path);
            let file = writer.or_else(|_| File::open(path))?;
            wait_for_lock(|| file.try_lock())?;
            if file.metadata()?.ino() == fs::metadata(path)?.ino() {
                return Ok(Self { path, file });
            }
        }
    }

    /// Stores `text` durably. That is atomic for a reader that uses [`select_version`].
    pub(crate) fn write_json(&self, text: &str) -> Result<(), FileError> {
        let replaced = write_file(self.path, &[text.as_bytes()], WriteMode::ReplacePublic);
        replaced.or_else(|error| self.overwrite_after(error, text))
    }

    /// Writes in place if `error` shows a mount point, or that the directory is read-only.
    fn overwrite_after(&self, error: FileError, text: &str) -> Result<(), FileError> {
        let FileError::Write { source, .. } = &error else { return Err(error) };
        let is_irreplaceable = matches!(
            source.kind(),
            ErrorKind::ResourceBusy | ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied
        );
        if is_irreplaceable && self.overwrite_text(text).is_ok() { Ok(()) } else { Err(error) }
    }

    /// Appends a copy of `text`, overwrites the start, and removes the copy. So the file has a
    /// complete version at every instant, and the old one stays if the volume is full.
    fn overwrite_text(&self, text: &str) -> io::Result<()> {
        let old_length = self.file.metadata()?.len();
        let mut copy = vec![VERSION_SEPARATOR; text.len().saturating_sub(old_length as usize) + 1];
        copy.extend(text.as_bytes());
        let write_durably = |bytes: &[u8], offset| {
            self.file.write_all_at(bytes, offset).and_then(|()| self.file.sync_all())
        };
        write_durably(&copy, old_length).inspect_err(|_| drop(self.file.set_len(old_length)))?;
        write_durably(text.as_bytes(), 0)?;
        self.file.set_len(text.len() as u64)?;
        self.file.sync_all()
    }
}

/// Returns the newest complete version in the `content` that an interrupted overwrite has left, and
/// any other content as it is.
pub(crate) fn select_version(content: &[u8], is_complete: impl Fn(&[u8]) -> bool) -> &[u8] {
    let mut versions = content.rsplit(|byte| *byte == VERSION_SEPARATOR);
    versions
        .find(|version| version.len() < content.len() && is_complete(version))
        .unwrap_or(content)
}

impl Drop for LockedFile<'_> {
    /// Closing releases nothing while a forked process has a copy of the descriptor.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    #[test]
    fn locks_a_writable_descriptor_as_nfs_requires() {
        let temporary_file = NamedTempFile::new().unwrap();
        let locked = LockedFile::open(temporary_file.path()).unwrap();
        locked.file.write_all_at(b"{}", 0).unwrap();
        assert!(temporary_file.as_file().try_lock().is_err());
    }

    #[test]
    fn releases_the_lock_although_a_forked_process_has_the_descriptor() {
        let temporary_file = NamedTempFile::new().unwrap();
        let locked = LockedFile::open(temporary_file.path()).unwrap();
        let _inherited = locked.file.try_clone().unwrap();
        drop(locked);
        temporary_file.as_file().try_lock().unwrap();
    }

    #[test]
    fn gives_up_on_a_lock_that_is_never_released() {
        let temporary_file = NamedTempFile::new().unwrap();
        temporary_file.as_file().lock().unwrap();
        let (path, (sender, receiver)) =
            (temporary_file.path().to_owned(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            sender.send(LockedFile::open(&path).err().map(|error| error.kind()))
        });
        let result = receiver.recv_timeout(Duration::from_secs(40));
        assert_eq!(result, Ok(Some(ErrorKind::TimedOut)));
    }

    #[test]
    fn overwrites_only_a_file_that_cannot_be_replaced() {
        let temporary_file = NamedTempFile::new().unwrap();
        let path = temporary_file.path();
        let locked = LockedFile::open(path).unwrap();
        for (kind, text, expected_text) in [
            (ErrorKind::ResourceBusy, "[1, 2]", "[1, 2]"),
            (ErrorKind::ReadOnlyFilesystem, "[3]", "[3]"),
            (ErrorKind::StorageFull, "[4]", "[3]"),
        ] {
            let error = FileError::Write { path: path.into(), source: kind.into() };
            assert_eq!(locked.overwrite_after(error, text).is_ok(), text == expected_text);
            assert_eq!(fs::read_to_string(path).unwrap().trim_end(), expected_text);
        }
    }
}
