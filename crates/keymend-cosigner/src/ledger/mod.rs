//! The durable record of co-signed transactions, daily totals and approvals, in SQLite.
//!
//! One thread decides all requests in sequence, and commits those that arrived during its last
//! commit together. No decision is released before its commit, and a failed commit ends the thread.

mod checkpoint;
mod queue;
mod rule_versions;
mod spending;
mod writer;

use std::fs::{File, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use keymend_wallet::Error;
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rule_versions::RuleVersions;
use rusqlite::{Connection, OptionalExtension, params};
use spending::{Charge, Spending};
pub(crate) use writer::LedgerHandle;

use crate::Rules;
use crate::assessment::Assessment;

/// `kmcl` in ASCII.
const APPLICATION_ID: u32 = 0x6b6d_636c;
const FORMAT: u32 = 2;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// How long operators can read a row that no longer counts.
const RETENTION_MS: u64 = 7 * DAY_MS;
/// The running time after which a row no longer counts, whatever the clock says.
const MIN_UPTIME_MS: u64 = DAY_MS + DAY_MS / 24;

/// A refusal of one request. An outer error is a failure of the ledger.
type Decision<T> = std::result::Result<T, Error>;

/// What the table `transactions` has of the last 24 hours for one request.
#[derive(Default)]
struct Record {
    /// The charges of all transactions with its spending key.
    charges: Vec<Charge>,
    was_signed: bool,
    /// Whether the last transaction with its spending key is another one.
    is_replacement: bool,
    /// Present if the row with its spending key describes another request, which must stay readable.
    other_digest: Option<[u8; 32]>,
}

/// An open ledger, which no other co-signer can open.
#[derive(Debug)]
pub struct Ledger {
    connection: Connection,
    rules: Arc<Rules>,
    spending: Spending,
    /// The column `uptime_ms` at `opened_at`.
    pub(crate) start_uptime_ms: u64,
    opened_at: Instant,
    /// Closing any descriptor of the file releases SQLite's locks, so this is dropped last.
    _lock: File,
}

impl Ledger {
    /// Creates a ledger in which nothing has been spent. It fails if `path` exists.
    pub fn create_file(path: &Path) -> Result<()> {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
        drop(file.with_context(|| format!("cannot create the ledger {path:?}"))?);
        let schema = include_str!("schema.sql");
        Ok(open_connection(path, "mode=rwc")?.execute_batch(&format!(
            "PRAGMA synchronous = EXTRA; BEGIN; {schema}
             PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = 1; COMMIT;"
        ))?)
    }

    /// Opens and upgrades an existing ledger. A missing one is an error, because it would reset all limits.
    pub fn open_file(path: &Path, rules: Rules, now_ms: u64) -> Result<Self> {
        let lock = File::open(path).with_context(|| format!("cannot open the ledger {path:?}"))?;
        lock.try_lock().with_context(|| format!("another co-signer uses the ledger {path:?}"))?;
        let load_ledger = || {
            checkpoint::restore_log(path)?;
            let missing_log = checkpoint::find_missing_log(path)?;
            if missing_log.is_none() {
                checkpoint::check_log_generation(path)?;
            }
            let connection = open_connection(path, "mode=rwc")?;
            let read_pragma =
                |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
            ensure!(
                read_pragma("application_id")? == APPLICATION_ID,
                "it is not a co-signer's ledger"
            );
            let format = read_pragma("user_version")?;
            ensure!(
                (1..=FORMAT).contains(&format),
                "it has format {format}; this release reads formats 1 to {FORMAT}"
            );
            match format {
                1 => checkpoint::check_integrity(&connection)?,
                _ => checkpoint::check_merged_generation(&connection)?,
            }
            if let Some(log_path) = missing_log.filter(|_| format > 1) {
                checkpoint::check_completeness(&connection, &log_path)?;
            }
            connection.execute_batch(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536;
                 PRAGMA wal_autocheckpoint = 0;",
            )?;
            checkpoint::wait_for_readers(&connection, format)?;
            connection.execute_batch("BEGIN IMMEDIATE")?;
            if format == 1 {
                connection.execute_batch(include_str!("upgrade-2.sql"))?;
                queue::add_legacy_identities(&connection)?;
            }
            checkpoint::create_checkpoint_tables(&connection)?;
            let versions = RuleVersions::register(&connection, &rules, format == 1)?;
            // A recovered commit may exist only in the page cache. The checkpoint syncs it, before a
            // retry is answered from it.
            checkpoint::prepare_checkpoint(&connection)?;
            connection.execute_batch("COMMIT")?;
            checkpoint::wait_for_checkpoint(&connection)?;
            let start_uptime_ms: i64 = connection.query_row(
                "SELECT coalesce(max(uptime_ms), 0) FROM (
                     SELECT uptime_ms FROM spending UNION ALL SELECT uptime_ms FROM approvals UNION ALL
                     SELECT uptime_ms FROM transactions WHERE rowid = (SELECT max(rowid) FROM transactions))",
                [],
                |row| row.get(0),
            )?;
            Ok(Self {
                spending: Spending::load(&connection, versions, now_ms)?,
                connection,
                rules: Arc::new(rules),
                start_uptime_ms: start_uptime_ms as u64,
                opened_at: Instant::now(),
                _lock: lock,
            })
        };
        load_ledger().with_context(|| format!("cannot read the ledger {path:?}"))
    }

    /// Leaves all commits in the main file. SQLite deletes the log, unless a reader has it open.
    pub(crate) fn close_file(self) -> Result<()> {
        checkpoint::prepare_checkpoint(&self.connection)?;
        checkpoint::finish_checkpoint(&self.connection)?;
        self.connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?;
        Ok(self.connection.close().map_err(|(_, error)| error)?)
    }

    pub(crate) fn get_rules(&self) -> &Arc<Rules> {
        &self.rules
    }

    fn get_uptime_ms(&self) -> i64 {
        (self.start_uptime_ms + self.opened_at.elapsed().as_millis() as u64) as i64
    }

    /// Counts `assessment` against the daily limits, unless it exceeds one or must wait for people.
    ///
    /// A repetition passes the same checks. Only what it has been charged does not count again.
    pub(crate) fn authorize_transaction(
        &mut self,
        assessment: &Assessment,
        now_ms: u64,
    ) -> Result<Decision<()>> {
        let approval = match self.find_votes(assessment, now_ms)? {
            Ok(approval) => approval,
            Err(rejection) => return Ok(Err(rejection)),
        };
        self.spending.follow_clock(&self.connection, now_ms)?;
        let Record { mut charges, was_signed, is_replacement, other_digest } =
            self.read_record(assessment, now_ms)?;
        let threshold = match self.spending.check_limits(&self.rules, assessment, &charges) {
            Ok(threshold) => threshold,
            Err(reason) => return Ok(Err(Error::Denied(reason))),
        };
        let vote_count =
            match self.consume_votes(assessment, approval, threshold, was_signed, now_ms)? {
                Ok(vote_count) => vote_count,
                Err(refusal) => return Ok(Err(refusal)),
            };
        let new_charges = self.spending.list_new_charges(
            &self.rules,
            assessment,
            &charges,
            is_replacement,
            vote_count,
            now_ms,
        );
        let (uptime_ms, mut is_changed) = (self.get_uptime_ms(), !new_charges.is_empty());
        for charge in &mut charges {
            is_changed |=
                self.spending.renew_charge(&self.connection, charge, now_ms, uptime_ms)?;
        }
        if was_signed && !is_changed {
            return Ok(Ok(()));
        }
        if let Some(digest) = other_digest {
            let statement =
                "UPDATE OR REPLACE transactions SET digest = ?, charges = '[]' WHERE digest = ?";
            self.connection
                .prepare_cached(statement)?
                .execute([digest, assessment.spending_key])?;
        }
        for charge in new_charges {
            self.spending.add_charge(&self.connection, &charge, uptime_ms)?;
            charges.push(charge);
        }
        let (summary, charges) =
            (serde_json::to_string(&assessment.summary)?, serde_json::to_string(&charges)?);
        (self.connection.prepare_cached("REPLACE INTO transactions VALUES (?, ?, ?, ?, ?)")?)
            .execute(params![
                &assessment.spending_key,
                now_ms as i64,
                summary,
                charges,
                uptime_ms
            ])?;
        Ok(Ok(()))
    }

    fn read_record(&self, assessment: &Assessment, now_ms: u64) -> Result<Record> {
        let (start_ms, digest) = (now_ms.saturating_sub(DAY_MS), assessment.summary.digest);
        let read_row = |key: [u8; 32]| {
            let query = "SELECT charges, unhex(summary ->> 'digest'), signed_at_ms > ?2,
                         summary ->> 'chain' IS 'bitcoin' AND summary ->> 'description' IS ?3
                         FROM transactions WHERE digest = ?1";
            (self.connection.prepare_cached(query)?)
                .query_row(params![key, start_ms as i64, assessment.summary.description], |row| {
                    <(Option<String>, [u8; 32], bool, bool)>::try_from(row)
                })
                .optional()
        };
        // A row of format 1, or one that another transaction has replaced, has the summary's digest.
        let own_row = read_row(digest)?.filter(|(_, _, is_recent, _)| *is_recent);
        let mut record = Record { was_signed: own_row.is_some(), ..Record::default() };
        match (read_row(assessment.spending_key)?, own_row) {
            (Some((Some(text), row_digest, is_recent, has_same_txid)), _) => {
                record.charges = serde_json::from_str(&text)?;
                record.charges.retain(|charge| charge.time_ms > start_ms);
                // The signers of one Bitcoin or Solana transaction have different digests.
                record.is_replacement = row_digest != digest
                    && assessment.spending_key != assessment.identity
                    && !has_same_txid;
                record.was_signed |= is_recent && !record.is_replacement;
                record.other_digest = Some(row_digest).filter(|other| *other != digest);
            }
            // Format 1 has charged the whole transaction. These charges are dated now, so none is moved.
            (_, Some((None, ..))) => {
                record.charges =
                    self.spending.list_new_charges(&self.rules, assessment, &[], false, 0, now_ms);
            }
            _ => {}
        }
        Ok(record)
    }

    /// Deletes up to `row_count` old rows of each table, but no rejection.
    pub(crate) fn delete_old_rows(&self, row_count: usize, now_ms: u64) -> Result<()> {
        let cutoff_ms = now_ms.saturating_sub(RETENTION_MS) as i64;
        let cutoff_uptime_ms = self.get_uptime_ms() - MIN_UPTIME_MS as i64;
        for statement in [
            "DELETE FROM transactions WHERE uptime_ms < ?3 AND rowid IN (
                 SELECT rowid FROM transactions WHERE signed_at_ms < ?1 ORDER BY signed_at_ms LIMIT ?2)",
            "DELETE FROM approvals WHERE uptime_ms < ?3 AND rowid IN (
                 SELECT rowid FROM approvals WHERE rejected_by IS NULL AND expires_at_ms < ?1
                 ORDER BY expires_at_ms LIMIT ?2)",
            "DELETE FROM spending WHERE uptime_ms < ?3 AND minute IN (
                 SELECT minute FROM spending WHERE minute < ?1 / 60000 ORDER BY minute LIMIT ?2)",
        ] {
            let parameters = [cutoff_ms, row_count as i64, cutoff_uptime_ms];
            self.connection.prepare_cached(statement)?.execute(parameters)?;
        }
        Ok(())
    }
}

/// With `psow=0`, a commit is padded to a sector boundary, so a torn write of the next cannot reach it.
fn open_connection(path: &Path, parameter: &str) -> Result<Connection> {
    let encoded_path = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
    Ok(Connection::open(format!("file:{encoded_path}?psow=0&{parameter}"))?)
}
