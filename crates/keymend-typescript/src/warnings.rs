//! The warnings of all clients, which wait for the end of a call to reach JavaScript.

use std::io::{self, Write};
use std::sync::{Mutex, MutexGuard, PoisonError};

use tracing::Level;

/// Bounds the memory while no call ends.
const MAX_QUEUED_WARNING_COUNT: usize = 1024;

static WARNINGS: Mutex<Vec<String>> = Mutex::new(Vec::new());

struct WarningWriter;

/// Only the first call has an effect.
pub(crate) fn collect_warnings() {
    let format = tracing_subscriber::fmt().without_time().with_level(false).with_target(false);
    let _ = format
        .with_ansi(false)
        .with_max_level(Level::WARN)
        .with_writer(|| WarningWriter)
        .try_init();
}

pub(crate) fn take_warnings() -> Vec<String> {
    std::mem::take(&mut lock_warnings())
}

fn lock_warnings() -> MutexGuard<'static, Vec<String>> {
    WARNINGS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Write for WarningWriter {
    /// The subscriber writes each line at once.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut lines = lock_warnings();
        lines.push(String::from_utf8_lossy(line).trim().into());
        lines.truncate(MAX_QUEUED_WARNING_COUNT);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
