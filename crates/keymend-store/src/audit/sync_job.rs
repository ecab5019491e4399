//! The part of a sync that waits for the volume. It can run while the log takes further lines.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::AuditFile;
use crate::StoreError;
use crate::error::IoContext;
use crate::file::{StorageFile, sync_parent_directory};

/// Makes the lines durable that precede its [`super::AuditLog::start_sync`].
pub struct SyncJob {
    /// Oldest first, so that no file is durable before the end of its predecessor.
    pub(super) files: Vec<FileSync>,
    /// The files that retention deletes afterwards.
    pub(super) excess_files: Vec<AuditFile>,
    pub(super) ring_path: Option<PathBuf>,
}

pub(super) struct FileSync {
    pub(super) file: Arc<File>,
    pub(super) path: PathBuf,
    pub(super) is_entry_durable: bool,
}

impl SyncJob {
    /// Also makes the directory entry of the ring in `directory` durable.
    pub fn include_ring(&mut self, directory: &Path) {
        self.ring_path = Some(super::ring::get_ring_path(directory));
    }

    /// Blocks until the lines are durable. Pass the outcome to [`super::AuditLog::finish_sync`].
    pub fn run(self) -> Result<(), StoreError> {
        for FileSync { file, path, is_entry_durable } in &self.files {
            file.sync_writes().add_context("sync", path)?;
            if !is_entry_durable {
                sync_parent_directory(path)?;
            }
        }
        self.ring_path.as_deref().map_or(Ok(()), sync_parent_directory)?;
        self.excess_files.iter().try_for_each(AuditFile::remove)
    }
}
