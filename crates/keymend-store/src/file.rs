//! File system primitives: private files, atomic replacement, locks and positional I/O.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::StoreError;
use crate::directory_lock::DirectoryLock;
use crate::error::IoContext;
use crate::watched_file::{FileStamp, stamp_file};

/// The operations on an open file. Tests substitute an implementation that injects faults.
pub(crate) trait StorageFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    /// Fills `buffer`. Bytes past the end of the file read as zero.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate_to(&self, length: u64) -> io::Result<()>;
    /// Allocates `range`, which starts at or after the end of the file, without writing it.
    fn allocate_range(&self, _range: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn sync_writes(&self) -> io::Result<()>;
    /// Advises the kernel to start writing `range` to the device, so that a later sync is shorter.
    fn start_writeback(&self, _range: Range<u64>) {}
    /// Advises the kernel to drop cached pages, so that the next read reaches the device.
    fn evict_cache(&self, _range: Range<u64>) {}
    /// Records that this process has renamed the file to `path`.
    fn set_path(&mut self, _path: &Path) {}
    /// Returns whether another process has removed, replaced or modified the file (D2).
    fn has_changed(&self) -> bool {
        false
    }
}

impl StorageFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let available_length = self.get_length()?.saturating_sub(offset).min(buffer.len() as u64);
        let (available, missing) = buffer.split_at_mut(available_length as usize);
        missing.fill(0);
        self.read_exact_at(available, offset)
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate_to(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync_writes(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn allocate_range(&self, range: Range<u64>) -> io::Result<()> {
        let flags = rustix::fs::FallocateFlags::empty();
        Ok(rustix::fs::fallocate(self, flags, range.start, range.end - range.start)?)
    }

    fn start_writeback(&self, range: Range<u64>) {
        // Linux starts the writeback of the dirty pages that it is advised to drop.
        self.evict_cache(range);
    }

    #[cfg(target_os = "linux")]
    fn evict_cache(&self, range: Range<u64>) {
        if let Some(length) = std::num::NonZeroU64::new(range.end - range.start) {
            // If the advice fails, the read is served from the cache, which is still correct.
            let _ =
                rustix::fs::fadvise(self, range.start, Some(length), rustix::fs::Advice::DontNeed);
        }
    }
}

/// Opens an existing file for reading and writing.
pub(crate) fn open_writable(path: &Path) -> Result<File, StoreError> {
    OpenOptions::new().read(true).write(true).open(path).add_context("open", path)
}

/// Takes an exclusive lock that lasts until `file` is closed.
pub(crate) fn lock_file(file: File, path: &Path) -> Result<File, StoreError> {
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(StoreError::Locked { path: path.to_owned() }),
        Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", path),
    }
}

/// Durably creates a directory and its missing ancestors with mode 0700.
///
/// An existing directory is synced too, because its creator may not have done that.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), StoreError> {
    let path = std::path::absolute(path).add_context("resolve", path)?;
    let missing_paths: Vec<_> =
        path.ancestors().skip(1).take_while(|path| !path.exists()).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(&path).add_context("create", &path)?;
    match missing_paths.into_iter().chain([&*path]).try_for_each(sync_parent_directory) {
        // A parent of mode 0711 cannot be opened.
        #[cfg(target_os = "linux")]
        Err(StoreError::Io { cause, .. }) if cause.kind() == io::ErrorKind::PermissionDenied => {
            let result = File::open(&path).and_then(|file| Ok(rustix::fs::syncfs(file)?));
            result.add_context("sync", &path)
        }
        result => result,
    }
}

/// Durably replaces `path` with a file of mode 0600. A crash leaves the old or the new content.
pub(crate) fn write_atomically(path: &Path, content: &[u8]) -> Result<FileStamp, StoreError> {
    create_atomically(path, content).map(|(_, stamp)| stamp)
}

/// Like [`write_atomically`], but also returns the open file.
pub(crate) fn create_atomically(
    path: &Path,
    content: &[u8],
) -> Result<(File, FileStamp), StoreError> {
    create_atomically_with(path, |file| file.write_all(content))
}

/// Like [`create_atomically`], with the output of `write_content`.
pub(crate) fn create_atomically_with(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> Result<(File, FileStamp), StoreError> {
    let temporary_path = path.with_added_extension("tmp");
    let (file, stamp) = OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&temporary_path)
        .and_then(|mut file| {
            write_content(&mut file)?;
            // D2: a stamp from after the rename could include the change of another process.
            let stamp = stamp_file(&file)?;
            file.sync_all()?;
            fs::rename(&temporary_path, path).map(|()| (file, stamp))
        })
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
        .add_context("write", path)?;
    sync_parent_directory(path)?;
    Ok((file, stamp))
}

/// Removes the file at `path`, if there is one.
pub(crate) fn remove_file_if_present(path: &Path) -> Result<(), StoreError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", path),
    }
}

/// Returns whether `path` names the open `file`.
pub(crate) fn is_same_file(file: &File, path: &Path) -> bool {
    let stamp = file.metadata().map(|metadata| FileStamp::from_metadata(&metadata));
    stamp.ok().zip(FileStamp::read(path)).is_some_and(|(a, b)| a.inode == b.inode)
}

/// D2: unless `path` still names the directory `lock`, creates and locks it again.
///
/// Another device is refused. After an unmount that is usually the device of the sealing key, and
/// the next mount would hide the copy from erasure.
pub(crate) fn restore_directory(
    lock: &File,
    path: &Path,
) -> Result<Option<DirectoryLock>, StoreError> {
    if is_same_file(lock, path) {
        return Ok(None);
    }
    let target_path = resolve_dangling_links(path).add_context("resolve", path)?;
    let device = target_path.ancestors().find_map(FileStamp::read).map(|stamp| stamp.inode.0);
    if device != Some(lock.metadata().add_context("inspect", path)?.dev()) {
        return Err(StoreError::OtherDevice { path: path.to_owned() });
    }
    create_private_directory(&target_path)?;
    DirectoryLock::acquire(File::open(path).add_context("open", path)?, path).map(Some)
}

/// Returns the absolute `path`, with the target in place of each symbolic link that names nothing.
fn resolve_dangling_links(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    // A cycle of links is an error here, so the recursion ends.
    if path.try_exists()? {
        return Ok(path);
    }
    let Some((parent, name)) = path.parent().zip(path.file_name()) else { return Ok(path) };
    match fs::read_link(parent.join(name)) {
        Ok(target) => resolve_dangling_links(&parent.join(target)),
        Err(_) => Ok(resolve_dangling_links(parent)?.join(name)),
    }
}

/// Makes the creation, renaming or removal of `path` durable.
pub(crate) fn sync_parent_directory(path: &Path) -> Result<(), StoreError> {
    #[cfg(test)]
    tests::observe_sync(path);
    let parent = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
    File::open(parent).and_then(|directory| directory.sync_all()).add_context("sync", parent)
}

/// Returns the paths of a directory's entries in ascending order.
pub(crate) fn list_directory(path: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let mut paths: Vec<_> = fs::read_dir(path)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .add_context("list", path)?;
    paths.sort();
    Ok(paths)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;
    use crate::audit::{AuditLog, AuditOptions, CheckpointSigner};
    use crate::{DataDirectory, SealingKey, ShareStore};

    thread_local! {
        /// The arguments of [`sync_parent_directory`].
        static SYNCED_ENTRIES: RefCell<Vec<PathBuf>> = RefCell::default();
        /// [`sync_parent_directory`] truncates the next file whose path ends with this text.
        pub(crate) static TRUNCATED_ENTRY_NAME: Cell<Option<&'static str>> = Cell::default();
    }

    pub(super) fn observe_sync(path: &Path) {
        SYNCED_ENTRIES.with_borrow_mut(|paths| paths.push(path.to_owned()));
        if TRUNCATED_ENTRY_NAME.get().is_some_and(|name| path.to_string_lossy().ends_with(name)) {
            TRUNCATED_ENTRY_NAME.set(None);
            fs::write(path, "").unwrap();
        }
    }

    /// R7: a process can end between creating an entry and syncing its directory. Syncing the file
    /// later does not make the entry durable.
    #[test]
    fn syncs_entries_that_an_earlier_process_created() {
        let root = tempfile::tempdir().unwrap();
        let directory =
            DataDirectory::initialize(root.path(), [1; 16], 1, &SealingKey::generate(), &[2; 32])
                .unwrap();
        assert!(SYNCED_ENTRIES.take().contains(&root.path().to_owned()));
        let audit_path = root.path().join("audit");
        for _ in 0..2 {
            ShareStore::open(&directory, |_, _| {}).unwrap();
            let signer = CheckpointSigner::new([0; 32], |_| [0; 64]);
            AuditLog::open(&audit_path, AuditOptions::default(), signer).unwrap();
            let paths = SYNCED_ENTRIES.take();
            assert!(paths.contains(&root.path().join("shares")), "{paths:?}");
            assert!(paths.iter().any(|path| path.parent() == Some(&audit_path)), "{paths:?}");
        }
    }
}
