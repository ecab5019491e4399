//! The catalog's thread, which runs the jobs on its files, syncs them, and restores changed ones.

mod block;
mod files;
mod redb_import;
mod shard;

use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use keymend_protocol::catalog::{
    CHILD_COUNT, CatalogJob, CatalogStore, CatalogTable, Prefix, Row, Summary,
};
use keymend_protocol::{KeyId, Priority};

use self::files::{CatalogFiles, MAX_RECENT_ROWS};
pub(crate) use self::redb_import::is_importing_rows;
use super::JoinGuard;
use crate::NodeError;
use crate::driver::{Event, EventSender};
use crate::workers::{BACKGROUND_NICE_INCREMENT, lower_thread_priority};

/// A crash loses the unacknowledged rows of at most this long.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Files that fail to open are retried only this often.
const REOPEN_DELAY: Duration = Duration::from_secs(5);

/// Sends jobs to the catalog's thread. Dropping it syncs the files.
pub(crate) struct CatalogThread {
    sender: Sender<CatalogJob>,
    _thread: JoinGuard,
}

impl CatalogThread {
    /// Starts the thread. It opens the files for its first job, so the start does not wait for them.
    pub fn start_thread(data_directory: &Path, events: EventSender) -> Result<Self, NodeError> {
        let (sender, receiver) = mpsc::channel();
        let metadata = fs::metadata(data_directory)
            .map_err(|cause| NodeError::System { operation: "inspect data_directory", cause })?;
        let store = LazyStore {
            directory: data_directory.to_owned(),
            device: metadata.dev(),
            files: None,
            reopen_at: Instant::now(),
            is_restoring: false,
        };
        let run_thread = move || store.run_jobs(&receiver, &events);
        Ok(Self { sender, _thread: JoinGuard::spawn_thread("catalog", run_thread)? })
    }

    /// Queues `job`. Its completion arrives like that of a background job.
    pub fn submit_job(&self, job: CatalogJob) {
        self.sender.send(job).expect("the catalog's thread runs until its sender is dropped");
    }
}

/// Adds `rows` to the catalog of a stopped node, for a tool that fills a test cluster's stores.
/// Returns whether they are durable. Ascending rows are the fastest.
pub fn store_catalog_rows(data_directory: &Path, rows: impl Iterator<Item = Row>) -> bool {
    let mut rows = rows.peekable();
    let open_files = |metadata: fs::Metadata| {
        CatalogFiles::open(data_directory, metadata.dev(), MAX_RECENT_ROWS)
    };
    let Ok(mut files) = fs::metadata(data_directory).and_then(open_files) else { return false };
    while rows.peek().is_some() && files.error.is_none() {
        CatalogTable(&mut files).raise_rows(rows.by_ref().take(1 << 14));
    }
    files.sync_rows().is_some() && files.error.is_none()
}

/// Opens the files on demand.
struct LazyStore {
    directory: PathBuf,
    device: u64,
    files: Option<CatalogFiles>,
    reopen_at: Instant,
    /// Whether a changed file has raised its alarm and is not restored yet.
    is_restoring: bool,
}

impl LazyStore {
    /// Maintenance follows a job, and each pass has one. So an idle catalog causes no wake-up.
    fn run_jobs(mut self, receiver: &Receiver<CatalogJob>, events: &EventSender) {
        lower_thread_priority(BACKGROUND_NICE_INCREMENT);
        let mut maintain_at: Option<Instant> = None;
        loop {
            let job = match maintain_at {
                Some(time) => receiver.recv_timeout(time.saturating_duration_since(Instant::now())),
                None => receiver.recv().map_err(RecvTimeoutError::from),
            };
            match job {
                Ok(job) => {
                    maintain_at.get_or_insert_with(|| Instant::now() + SYNC_INTERVAL);
                    let completions = vec![job.run(&mut self)];
                    events.send_event(Event::JobsFinished(Priority::Background, completions));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.maintain_files(events),
            }
            if maintain_at.take_if(|time| *time <= Instant::now()).is_some() {
                self.maintain_files(events);
            }
        }
    }

    fn maintain_files(&mut self, events: &EventSender) {
        let Some(files) = &mut self.files else { return };
        if let Some(path) = files.find_changed_file() {
            if !self.is_restoring {
                events.send_event(Event::FileChanged(path));
            }
            files.restore_files();
            self.is_restoring = files.find_changed_file().is_some();
        } else {
            files.sync_rows();
        }
        if let Some(error) = files.error.take() {
            tracing::warn!(directory = ?self.directory, %error, "cannot access the catalog");
        }
    }

    fn open_files(&mut self) -> Option<&mut CatalogFiles> {
        if self.files.is_none() && self.reopen_at <= Instant::now() {
            let result = CatalogFiles::open(&self.directory, self.device, MAX_RECENT_ROWS);
            let log_error = |error: &_| tracing::warn!(directory = ?self.directory, %error, "cannot open the catalog");
            self.files = result.inspect_err(log_error).ok();
            self.reopen_at = Instant::now() + REOPEN_DELAY;
        }
        self.files.as_mut()
    }
}

impl CatalogStore for LazyStore {
    fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>> {
        self.open_files()?.read_rows(range, limit)
    }

    fn raise_rows(&mut self, rows: Vec<Row>) -> Option<usize> {
        self.open_files()?.raise_rows(rows)
    }

    fn sync_rows(&mut self) -> Option<()> {
        self.open_files()?.sync_rows()
    }

    fn get_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]> {
        self.open_files()?.get_summaries(parent)
    }
}

#[cfg(test)]
mod tests;
