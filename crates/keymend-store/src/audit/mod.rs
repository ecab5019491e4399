//! A hash-chained, size-rotated JSON Lines log with signed checkpoints, and its offline verifier.

mod file_copy;
mod files;
mod line;
mod log;
mod open_file;
mod ring;
mod sync_job;
#[cfg(test)]
mod tests;
mod verify;

pub use self::files::{AuditFile, count_free_bytes, list_log_files, list_misnamed_files};
pub use self::line::{ChainHead, Checkpoint};
pub use self::log::{AuditLog, AuditOptions, CheckpointSigner, RingReplay};
pub use self::ring::{
    MAX_RING_BYTES, RING_EXTENSION, Ring, RingContent, RingFile, RingWrite, list_named_rings,
    read_ring, read_ring_events, remove_ring,
};
pub use self::sync_job::SyncJob;
pub use self::verify::{BreakReason, LogEntry, VerifyError, VerifyReport, read_log, verify_log};

/// The conventional name of the audit log's directory inside a data directory.
pub const AUDIT_DIRECTORY_NAME: &str = "audit";
