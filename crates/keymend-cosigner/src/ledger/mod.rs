//! The durable record of co-signed transactions, daily totals and approvals, in SQLite.
//!
//! One thread decides all requests in sequence, and commits those that arrived during its last
//! commit together. No decision is released before its commit, and a failed commit ends the thread.

mod queue;
mod spending;
mod writer;

use std::fs::{File, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keymend_wallet::Error;
use rusqlite::{Connection, params};
use spending::Spending;
pub(crate) use writer::LedgerHandle;

use crate::Rules;
use crate::assessment::Assessment;

/// `kmcl` in ASCII.
const APPLICATION_ID: u32 = 0x6b6d_636c;
const FORMAT: u32 = 1;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// How long operators can read a row that no longer counts.
const RETENTION_MS: u64 = 7 * DAY_MS;

/// A refusal of one request. An outer error is a failure of the ledger.
type Decision<T> = std::result::Result<T, Error>;

/// An open ledger, which no other co-signer can open.
#[derive(Debug)]
pub struct Ledger {
    connection: Connection,
    rules: Arc<Rules>,
    spending: Spending,
    /// Closing any descriptor of the file releases SQLite's locks, so this is dropped last.
    _lock: File,
}

impl Ledger {
    /// Creates a ledger in which nothing has been spent. It fails if `path` exists.
    pub fn create_file(path: &Path) -> Result<()> {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
        drop(file.with_context(|| format!("cannot create the ledger {path:?}"))?);
        let schema = include_str!("schema.sql");
        Ok(Connection::open(path)?.execute_batch(&format!(
            "PRAGMA synchronous = EXTRA; BEGIN; {schema}
             PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {FORMAT}; COMMIT;"
        ))?)
    }

    /// Opens an existing ledger. A missing one is an error, because it would reset all limits.
    pub fn open_file(path: &Path, rules: Rules, now_ms: u64) -> Result<Self> {
        let lock = File::open(path).with_context(|| format!("cannot open the ledger {path:?}"))?;
        lock.try_lock().with_context(|| format!("another co-signer uses the ledger {path:?}"))?;
        let load_ledger = || {
            let connection = Connection::open(path)?;
            let read_pragma =
                |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
            ensure!(
                read_pragma("application_id")? == APPLICATION_ID,
                "it is not a co-signer's ledger"
            );
            let format = read_pragma("user_version")?;
            ensure!(format == FORMAT, "it has format {format}; this release reads format {FORMAT}");
            // A recovered commit may exist only in the page cache. The checkpoint syncs it, before a
            // retry is answered from it.
            connection.execute_batch(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536;
                 PRAGMA wal_checkpoint(TRUNCATE);",
            )?;
            let spending = Spending::load(&connection, &rules, now_ms)?;
            Ok(Self { connection, rules: Arc::new(rules), spending, _lock: lock })
        };
        load_ledger().with_context(|| format!("cannot read the ledger {path:?}"))
    }

    pub(crate) fn get_rules(&self) -> &Arc<Rules> {
        &self.rules
    }

    /// Counts `assessment` against the daily limits, unless it exceeds one or must wait for people.
    pub(crate) fn authorize_transaction(
        &mut self,
        assessment: &Assessment,
        now_ms: u64,
    ) -> Result<Decision<()>> {
        let summary = &assessment.summary;
        let query = "SELECT 1 FROM transactions WHERE digest = ? AND signed_at_ms > ?";
        let parameters = params![&summary.digest, now_ms.saturating_sub(DAY_MS) as i64];
        if self.connection.prepare_cached(query)?.exists(parameters)? {
            return Ok(Ok(()));
        }
        let threshold = match self.spending.check_limits(&self.rules, assessment, now_ms) {
            Ok(threshold) => threshold,
            Err(reason) => return Ok(Err(Error::Denied(reason))),
        };
        // A rejection also holds if the transaction needs no approval any more.
        if let Err(refusal) = self.consume_approval(summary, threshold, now_ms)? {
            return Ok(Err(refusal));
        }
        self.spending.add_transaction(
            &self.connection,
            &self.rules,
            assessment,
            threshold > 0,
            now_ms,
        )?;
        (self.connection.prepare_cached("REPLACE INTO transactions VALUES (?, ?, ?)")?)
            .execute(params![&summary.digest, now_ms as i64, serde_json::to_string(summary)?])?;
        Ok(Ok(()))
    }

    /// Deletes up to `row_count` old rows of each table.
    pub(crate) fn delete_old_rows(&self, row_count: usize, now_ms: u64) -> Result<()> {
        let cutoff_ms = now_ms.saturating_sub(RETENTION_MS) as i64;
        for (table, column) in [("transactions", "signed_at_ms"), ("approvals", "expires_at_ms")] {
            let statement = format!(
                "DELETE FROM {table} WHERE rowid IN (SELECT rowid FROM {table} WHERE {column} < ? LIMIT ?)"
            );
            self.connection.prepare_cached(&statement)?.execute([cutoff_ms, row_count as i64])?;
        }
        Spending::delete_rows_before(&self.connection, cutoff_ms)
    }
}
