//! The catalog's file and its thread. The cell has the same rows, so a damaged file is replaced.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use keymend_protocol::Priority;
use keymend_protocol::catalog::{CatalogItems, CatalogJob, CatalogStore};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

use super::JoinGuard;
use crate::NodeError;
use crate::driver::{Event, EventSender};
use crate::workers::{BACKGROUND_NICE_INCREMENT, lower_thread_priority};

/// A damaged file can make the database panic, so a panic of this thread does not end the process.
pub(crate) const CATALOG_THREAD_NAME: &str = "catalog";
const FILE_NAME: &str = "catalog";
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("items");
const CACHE_BYTES: usize = 16 << 20;
/// A crash loses the rows of at most this long.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Opening verifies the whole file, so a failing disk is retried only this often.
const REOPEN_DELAY: Duration = Duration::from_secs(5);

/// Sends jobs to the catalog's thread. Dropping it syncs the file.
pub(crate) struct CatalogThread {
    sender: Sender<CatalogJob>,
    _thread: JoinGuard,
}

impl CatalogThread {
    /// Starts the thread. It opens the file for its first job, so the start does not wait for it.
    pub fn start_thread(data_directory: &Path, events: EventSender) -> Result<Self, NodeError> {
        let (sender, receiver) = mpsc::channel();
        let file = CatalogFile::new(data_directory);
        let run_thread = move || run_jobs(file, &receiver, &events);
        Ok(Self { sender, _thread: JoinGuard::spawn_thread(CATALOG_THREAD_NAME, run_thread)? })
    }

    /// Queues `job`. Its completion arrives like that of a background job.
    pub fn submit_job(&self, job: CatalogJob) {
        self.sender.send(job).expect("the catalog's thread runs until its sender is dropped");
    }
}

fn run_jobs(mut file: CatalogFile, receiver: &Receiver<CatalogJob>, events: &EventSender) {
    lower_thread_priority(BACKGROUND_NICE_INCREMENT);
    loop {
        let job = match file.sync_at {
            Some(time) => receiver.recv_timeout(time.saturating_duration_since(Instant::now())),
            None => receiver.recv().map_err(RecvTimeoutError::from),
        };
        match job {
            Ok(job) => {
                let completions = vec![job.run(&mut file)];
                events.send_event(Event::JobsFinished(Priority::Background, completions));
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if file.sync_at.take_if(|time| *time <= Instant::now()).is_some() {
            file.access_database(|database| Ok(database.begin_write()?.commit()?));
        }
    }
}

/// A [`CatalogStore`] in a B-tree on disk, with a bounded cache.
struct CatalogFile {
    path: PathBuf,
    database: Option<Database>,
    /// When the unsynced batches are due.
    sync_at: Option<Instant>,
    failed_at: Option<Instant>,
}

impl CatalogFile {
    fn new(data_directory: &Path) -> Self {
        Self {
            path: data_directory.join(FILE_NAME),
            database: None,
            sync_at: None,
            failed_at: None,
        }
    }

    /// Opens the database if necessary, and runs `operation`. A failure closes the database.
    fn access_database<T>(
        &mut self,
        operation: impl FnOnce(&Database) -> Result<T, redb::Error>,
    ) -> Option<T> {
        if self.failed_at.is_some_and(|time| time.elapsed() < REOPEN_DELAY) {
            return None;
        }
        let (database, path) = (self.database.take(), &self.path);
        let result = catch_unwind(AssertUnwindSafe(|| {
            let database = database.map_or_else(|| open_or_replace_database(path), Ok)?;
            Ok::<_, redb::Error>((operation(&database)?, database))
        }));
        match result {
            Ok(Ok((output, database))) => {
                self.database = Some(database);
                return Some(output);
            }
            Ok(Err(error)) => tracing::warn!(?path, %error, "cannot access the catalog"),
            Err(_) => self.clear_items(),
        }
        self.failed_at = Some(Instant::now());
        None
    }
}

fn open_or_replace_database(path: &Path) -> Result<Database, redb::Error> {
    open_database(path).or_else(|error| match error {
        // An empty file is of no use on a full or read-only volume either.
        redb::Error::Io(ref cause)
            if cause.raw_os_error().is_some_and(|code| code != libc::EIO) =>
        {
            Err(error)
        }
        _ => {
            tracing::warn!(?path, %error, "replacing the damaged catalog from the cell");
            fs::remove_file(path)?;
            open_database(path)
        }
    })
}

fn open_database(path: &Path) -> Result<Database, redb::Error> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    Ok(builder.create_with_backend(redb::backends::FileBackend::new(file))?)
}

impl CatalogStore for CatalogFile {
    fn read_items(&mut self, range: RangeInclusive<&[u8]>, limit: usize) -> Option<CatalogItems> {
        self.access_database(|database| {
            let table = match database.begin_read()?.open_table(TABLE) {
                Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
                table => table?,
            };
            let items = table.range(range)?.take(limit).map(|item| {
                item.map(|(key, value)| (key.value().to_vec(), value.value().to_vec()))
            });
            Ok(items.collect::<Result<_, _>>()?)
        })
    }

    fn write_items(&mut self, items: CatalogItems) -> bool {
        self.sync_at.get_or_insert_with(|| Instant::now() + SYNC_INTERVAL);
        let write_batch = |database: &Database| {
            let mut transaction = database.begin_write()?;
            transaction.set_durability(Durability::None)?;
            let mut table = transaction.open_table(TABLE)?;
            for (key, value) in &items {
                table.insert(&key[..], &value[..])?;
            }
            drop(table);
            Ok(transaction.commit()?)
        };
        self.access_database(write_batch).is_some()
    }

    fn clear_items(&mut self) {
        // Closing writes to the damaged file.
        let database = self.database.take();
        let _ = catch_unwind(AssertUnwindSafe(|| drop(database)));
        let result = fs::remove_file(&self.path);
        tracing::warn!(path = ?self.path, ?result, "replacing the damaged catalog from the cell");
    }
}

#[cfg(test)]
mod tests;
