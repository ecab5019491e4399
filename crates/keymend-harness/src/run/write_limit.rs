//! Stops a store's writes at a `when_recovered` kill, so that the kill does not race with them.
//!
//! A blank node reports its shares up to 100 ms after it stores them. Without `max_repair_rate`, it
//! can store all of them in that time, so no kill would follow a report and precede the last write.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use keymend_protocol::api::NodeStatus;

use super::power_loss::{BLOCKED_EXTENSION, LIMIT_EXTENSION};

/// Counts that have not changed for this long include all reports of the stored shares.
const REPORT_DELAY: Duration = Duration::from_millis(250);

/// The limit of one process, which `sync_hook/` enforces until this value is dropped.
pub struct WriteLimit {
    state: PathBuf,
    /// The numbers of held and of reported keys, while a write is blocked.
    counts: Option<(usize, usize)>,
    changed_at: Instant,
}

impl WriteLimit {
    /// Blocks the writes after `record_count` records, for the node with the durable `state`.
    pub fn new(state: &Path, record_count: usize) -> std::io::Result<Self> {
        fs::write(state.with_extension(LIMIT_EXTENSION), record_count.to_string())?;
        Ok(Self { state: state.to_owned(), counts: None, changed_at: Instant::now() })
    }

    /// Returns whether a write is blocked, and the node has reported all that it can. While it
    /// counts no key as durable, this admits one further write.
    pub fn observe_status(&mut self, status: &NodeStatus) -> bool {
        let marker = self.state.with_extension(BLOCKED_EXTENSION);
        let counts = marker.exists().then_some((status.keys.held, status.recovery.repaired));
        if std::mem::replace(&mut self.counts, counts) != counts {
            self.changed_at = Instant::now();
        }
        if counts.is_none() || self.changed_at.elapsed() < REPORT_DELAY {
            return false;
        }
        if status.keys.held == 0 {
            let _ = fs::remove_file(marker);
        }
        status.keys.held > 0
    }
}

impl Drop for WriteLimit {
    fn drop(&mut self) {
        for extension in [LIMIT_EXTENSION, BLOCKED_EXTENSION] {
            let _ = fs::remove_file(self.state.with_extension(extension));
        }
    }
}
