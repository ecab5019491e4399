//! The exclusive lock of a directory.

use std::fs::File;
use std::ops::Deref;
use std::path::Path;

use crate::StoreError;
use crate::file::lock_file;

/// An open directory that is locked until this is dropped.
#[derive(Debug)]
pub(crate) struct DirectoryLock(File);

impl DirectoryLock {
    /// Locks `directory`, which was opened at `path`.
    pub(crate) fn acquire(directory: File, path: &Path) -> Result<Self, StoreError> {
        lock_file(directory, path).map(Self)
    }
}

impl Deref for DirectoryLock {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for DirectoryLock {
    /// Closing does not suffice: a child that another thread has forked shares the lock until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_the_lock_although_a_forked_process_has_the_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let acquire_lock =
            || DirectoryLock::acquire(File::open(&directory).unwrap(), directory.path());
        let lock = acquire_lock().unwrap();
        let _inherited = lock.try_clone().unwrap();
        assert!(matches!(acquire_lock(), Err(StoreError::Locked { .. })));
        drop(lock);
        acquire_lock().unwrap();
    }
}
