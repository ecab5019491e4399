//! The error type of the data directory and the share store.

use std::io;
use std::path::{Path, PathBuf};

use crate::MAX_VALUE_LENGTH;

/// A refused or failed storage operation.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The directory is absent or has no identity file.
    #[error(
        "data directory {path} is not initialized; check the path and that its volume is mounted"
    )]
    NotInitialized {
        /// The data directory.
        path: PathBuf,
    },
    /// Initialization found an existing entry.
    #[error("cannot initialize data directory {path}: it already contains {entry_name:?}")]
    NotEmpty {
        /// The data directory.
        path: PathBuf,
        /// One of its entries.
        entry_name: String,
    },
    /// Another process, or another handle in this process, holds the lock.
    #[error("{path} is locked by another process")]
    Locked {
        /// The locked directory or file.
        path: PathBuf,
    },
    /// The file was sealed with another key.
    #[error("wrong sealing key: {path} was sealed with another key")]
    WrongSealingKey {
        /// The sealed file.
        path: PathBuf,
    },
    /// The file belongs to another cluster.
    #[error(
        "{path} belongs to cluster {}, expected cluster {}",
        const_hex::encode(actual),
        const_hex::encode(expected)
    )]
    WrongCluster {
        /// The file.
        path: PathBuf,
        /// The caller's cluster ID.
        expected: [u8; 16],
        /// The file's cluster ID.
        actual: [u8; 16],
    },
    /// The file belongs to another node.
    #[error("{path} belongs to node {actual}, expected node {expected}")]
    WrongNode {
        /// The file.
        path: PathBuf,
        /// The caller's node ID.
        expected: u32,
        /// The file's node ID.
        actual: u32,
    },
    /// Another release wrote the file in a format that this one cannot read.
    #[error("{path} has format version {version}, which needs a later release")]
    UnsupportedFormat {
        /// The file.
        path: PathBuf,
        /// The file's format version.
        version: u32,
    },
    /// The identity file fails its integrity check.
    #[error(
        "identity file {path} is damaged; restore it from a backup, or initialize an empty data \
         directory and approve the new incarnation"
    )]
    DamagedIdentity {
        /// The identity file.
        path: PathBuf,
    },
    /// The identity file of a running node was replaced by that of another node or incarnation.
    #[error("{path} now belongs to another incarnation; this process does not overwrite it")]
    ForeignIdentity {
        /// The identity file.
        path: PathBuf,
    },
    /// The path of a running node's directory leads to another device than at the start.
    #[error("{path} is no longer on the device on which it was opened; mount its volume again")]
    OtherDevice {
        /// The directory.
        path: PathBuf,
    },
    /// The sealing key was not changed.
    #[error("cannot reseal {path}: {reason}")]
    CannotReseal {
        /// The data directory.
        path: PathBuf,
        /// The cause, with its remedy.
        reason: &'static str,
    },
    /// A value exceeds [`MAX_VALUE_LENGTH`].
    #[error("value length is {length} bytes; the limit is {MAX_VALUE_LENGTH}")]
    ValueTooLarge {
        /// The value's length in bytes.
        length: usize,
    },
    /// An audit event is not one JSON object on one line.
    #[error("audit event at index {index} is not a single-line JSON object")]
    InvalidAuditEvent {
        /// The event's index in its batch.
        index: usize,
    },
    /// The audit log may not grow further.
    #[error(
        "the volume of {path} has {free_bytes} free bytes, expected at least {min_free_bytes} (see \
         audit.min_free_bytes); set audit.archive_command, or move all audit files but the newest"
    )]
    AuditVolumeFull {
        /// The audit directory.
        path: PathBuf,
        /// The free space of its volume.
        free_bytes: u64,
        /// The configured reserve, or the part of it that the events in flight need.
        min_free_bytes: u64,
    },
    /// A system call failed.
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        /// The attempted operation.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, StoreError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, StoreError> {
        self.map_err(|cause| StoreError::Io { operation, path: path.to_owned(), cause })
    }
}
