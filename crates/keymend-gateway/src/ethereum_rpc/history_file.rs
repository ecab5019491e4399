//! The SQLite file with the live transactions of each account and nonce.
//!
//! It has no signed bytes, so a stale, shared or foreign file can only delay an acknowledgement.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, Bytes, U256};
use anyhow::{Result, anyhow, bail, ensure};
use futures_util::FutureExt;
use keymend_http::StopToken;
use keymend_types::encoding::decode_value;
use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, TransactionBehavior, params};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use tokio::sync::watch;
use tokio::time::sleep;

use super::history::{CallId, Entry, History, HistoryId, Payment};
use super::history_writer::HistoryWriter;

/// `kmgh` in ASCII.
const APPLICATION_ID: u32 = 0x6b6d_6768;
const FORMAT: u32 = 3;
/// `payment` is a [`Payment`] without its signed bytes. A row of format 2 has neither it nor `effect_hash`.
/// A row applies unless both its `genesis_hash` and the chain's are known, and differ.
const SCHEMA: &str = "
    CREATE TABLE history AS SELECT randomblob(16) AS history_id;
    CREATE TABLE transactions (
        account BLOB NOT NULL, nonce BLOB NOT NULL, hash BLOB NOT NULL, is_reported INTEGER NOT NULL,
        effect_hash BLOB, payment BLOB, genesis_hash BLOB, UNIQUE (account, nonce, hash)
    );
    CREATE INDEX unreported_transactions ON transactions (account, effect_hash) WHERE NOT is_reported;";
const UPGRADE_FROM_FORMAT_2: &str = "
    INSERT INTO transactions SELECT account, nonce, hash, is_acknowledged, NULL, NULL, NULL FROM nonces;
    DROP TABLE nonces;";
/// How long a write may delay a response after a stop signal. It must end before the server does.
const STOP_WRITE_TIMEOUT: Duration = Duration::from_millis(400);
/// How long the last writes of `is_reported` may delay the exit.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// It is below [`FLUSH_TIMEOUT`], so a stop includes one more attempt.
const REPORT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a start waits for another process's lock.
const OPEN_TIMEOUT: Duration = Duration::from_secs(60);
/// A busy gateway frees the lock only briefly, which SQLite's own intervals of 100 ms miss.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_LOCK_POLL_COUNT: i32 = 5000;

/// The hashes of the transactions that the gateway has sent. Gateways can share a file.
#[derive(Clone, Debug)]
pub struct HistoryFile {
    /// Only reads, so it waits for no sync.
    connection: Arc<Mutex<Connection>>,
    writer: Arc<HistoryWriter>,
    /// Each unfinished write of [`Self::save_reports`] holds a receiver.
    report_tracker: watch::Sender<()>,
    /// The hashes of the refused transactions whose deletions have not ended.
    pending_deletions: Arc<Mutex<Vec<B256>>>,
    pub(super) id: HistoryId,
}

/// Identifies an account on one chain.
#[derive(Clone, Copy, Debug)]
pub(super) struct AccountId {
    pub(super) chain_id: U256,
    /// Distinguishes development chains with one `chain_id`. `None` if the node has not reported it.
    pub(super) genesis_hash: Option<[u8; 32]>,
    pub(super) address: Address,
}

/// Locates the transaction `hash` in a history and in the file.
#[derive(Clone, Debug)]
pub(super) struct EntryReference {
    pub(super) history: Arc<Mutex<History>>,
    pub(super) account_id: AccountId,
    pub(super) nonce: u64,
    pub(super) hash: B256,
}

impl AccountId {
    pub(super) fn encode_key(self) -> Vec<u8> {
        [&self.chain_id.to_be_bytes::<32>()[..], self.address.as_slice()].concat()
    }
}

impl HistoryFile {
    /// Opens or creates the file. It waits up to 60 s for another process's lock.
    pub fn open_file(path: &Path) -> Result<Self> {
        let file =
            OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(path)?;
        // SQLite reports `ENOLCK` as another process's lock. It can be temporary, so a file with content waits.
        let lacks_locks = file.metadata()?.len() == 0
            && fcntl_lock(&file, FlockOperation::NonBlockingLockShared) == Err(Errno::NOLCK);
        ensure!(!lacks_locks, "its file system provides no locks (ENOLCK)");
        drop(file);
        let path = std::path::absolute(path)?;
        let deadline = Instant::now() + OPEN_TIMEOUT;
        // SQLite does not wait for every lock: the change to WAL mode can fail at once.
        let file = loop {
            match Self::from_connection(Connection::open(&path)?) {
                Err(error) if Self::is_lock_error(&error) && Instant::now() < deadline => {
                    std::thread::sleep(LOCK_POLL_INTERVAL);
                }
                result => break result?,
            }
        };
        Ok(Self { connection: Arc::new(Mutex::new(Connection::open(path)?)), ..file })
    }

    /// Returns whether `error` of [`Self::open_file`] means that another process uses the file.
    pub fn is_lock_error(error: &anyhow::Error) -> bool {
        matches!(
            error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code),
            Some(ErrorCode::DatabaseBusy | ErrorCode::FileLockingProtocolFailed)
        )
    }

    /// Returns a history that ends with the process.
    pub fn create_in_memory() -> Result<Self> {
        Self::from_connection(Connection::open_in_memory()?)
    }

    fn from_connection(mut connection: Connection) -> Result<Self> {
        connection.busy_handler(Some(|poll_count| {
            std::thread::sleep(LOCK_POLL_INTERVAL);
            poll_count < MAX_LOCK_POLL_COUNT
        }))?;
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let read_pragma = |name| transaction.pragma_query_value(None, name, |row| row.get(0));
        let create_tables = |upgrade| {
            transaction.execute_batch(&format!(
                "{SCHEMA} {upgrade}
                 PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {FORMAT};"
            ))
        };
        if read_pragma("schema_version")? == 0 {
            create_tables("")?;
        }
        ensure!(read_pragma("application_id")? == APPLICATION_ID, "it is not a gateway's history");
        match read_pragma("user_version")? {
            2 => create_tables(UPGRADE_FROM_FORMAT_2)?,
            FORMAT => {}
            format => bail!("it has format {format}; this release reads formats 2 to {FORMAT}"),
        }
        let id = transaction.query_row("SELECT history_id FROM history", [], |row| row.get(0))?;
        transaction.commit()?;
        connection.execute_batch("PRAGMA journal_mode = WAL")?;
        let connection = Arc::new(Mutex::new(connection));
        Ok(Self {
            writer: Arc::new(HistoryWriter::new(connection.clone())),
            connection,
            report_tracker: watch::Sender::new(()),
            pending_deletions: Arc::default(),
            id,
        })
    }

    /// Returns the transactions with `nonce`, the newest first, except those that are being deleted.
    pub(super) async fn read_entries(
        &self,
        account_id: AccountId,
        nonce: u64,
    ) -> Result<Vec<Entry>> {
        let connection = self.connection.clone();
        // The copy precedes the query, since a deletion can end between the query and its filter.
        let pending_deletions = self.pending_deletions.lock().clone();
        tokio::task::spawn_blocking(move || {
            let connection = connection.lock();
            let mut statement = connection.prepare_cached(
                "SELECT hash, is_reported, payment FROM transactions
                 WHERE account = ? AND nonce = ? AND coalesce(genesis_hash = ?, TRUE)
                 ORDER BY rowid DESC",
            )?;
            let parameters =
                params![account_id.encode_key(), nonce.to_be_bytes(), account_id.genesis_hash];
            let rows = statement.query_and_then(parameters, |row| {
                let (hash, is_reported, bytes): (_, _, Option<Vec<u8>>) = row.try_into()?;
                let hash = B256::new(hash);
                let payment = match bytes {
                    Some(bytes) => decode_value(&bytes)
                        .ok_or_else(|| anyhow!("the row of the transaction {hash} is damaged"))?,
                    None => Payment {
                        call_id: CallId::from_hash(hash),
                        digest: B256::ZERO,
                        effect_hash: B256::ZERO,
                        fees: [U256::ZERO; 2],
                        signed: Bytes::new(),
                    },
                };
                let mut entry = Entry::new(hash, payment, is_reported);
                entry.is_from_file = true;
                Ok(entry)
            })?;
            let mut entries = rows.collect::<Result<Vec<_>>>()?;
            entries.retain(|entry| entry.is_reported || !pending_deletions.contains(&entry.hash));
            Ok(entries)
        })
        .await?
    }

    /// Returns the nonces of the transactions with `effect_hash` that no response has reported.
    pub(super) async fn list_unreported_nonces(
        &self,
        account_id: AccountId,
        effect_hash: B256,
    ) -> Result<Vec<u64>> {
        let connection = self.connection.clone();
        tokio::task::spawn_blocking(move || {
            let connection = connection.lock();
            let mut statement = connection.prepare_cached(
                "SELECT DISTINCT nonce FROM transactions INDEXED BY unreported_transactions
                 WHERE account = ? AND effect_hash = ? AND NOT is_reported
                 AND coalesce(genesis_hash = ?, TRUE) ORDER BY nonce",
            )?;
            let parameters =
                params![account_id.encode_key(), effect_hash.0, account_id.genesis_hash];
            let rows = statement.query_map(parameters, |row| row.get(0).map(u64::from_be_bytes))?;
            Ok(rows.collect::<rusqlite::Result<_>>()?)
        })
        .await?
    }

    /// Syncs the entries of the nonce of `reference`, and deletes the referenced one if it has ended.
    pub(super) async fn save_entries(
        &self,
        reference: EntryReference,
        timeout: Duration,
    ) -> Result<()> {
        wait_for_write(self.writer.queue_write(vec![reference], true), timeout).await
    }

    /// Writes `is_reported` of `references` without a sync. It warns about a failure, and repeats
    /// the write until it succeeds.
    pub(super) fn save_reports(&self, references: Vec<EntryReference>) {
        let (writer, receiver) = (self.writer.clone(), self.report_tracker.subscribe());
        // The worker runs this task next, after the poll in which the connection sends the response.
        tokio::spawn(async move {
            if let Err(error) = writer.queue_write(references.clone(), false).await {
                print_write_warning(error);
                while writer.queue_write(references.clone(), false).await.is_err() {
                    sleep(REPORT_RETRY_INTERVAL).await;
                }
            }
            drop(receiver);
        });
    }

    /// Waits up to [`FLUSH_TIMEOUT`] for the writes of [`Self::save_reports`]. A failure only warns.
    pub(super) async fn flush_reports(&self) {
        let writes = self.report_tracker.closed().map(Ok);
        wait_for_write(writes, FLUSH_TIMEOUT).await.unwrap_or_else(print_write_warning);
    }

    /// Like [`Self::save_entries`], for a refusal, whose loss frees no nonce. A failure only warns.
    pub(super) async fn save_refusal(
        &self,
        reference: EntryReference,
        timeout: Duration,
        stop: &StopToken,
    ) {
        let (file, hash) = (self.clone(), reference.hash);
        self.pending_deletions.lock().push(hash);
        // The task outlives `timeout`.
        let deletion = tokio::spawn(async move {
            let result = file.writer.queue_write(vec![reference], true).await;
            let mut hashes = file.pending_deletions.lock();
            if let Some(index) = hashes.iter().position(|other| *other == hash) {
                hashes.swap_remove(index);
            }
            result
        });
        let expire_write = async {
            stop.cancelled().await;
            sleep(STOP_WRITE_TIMEOUT).await;
            Err(anyhow!("the gateway stops, and the write has taken over {STOP_WRITE_TIMEOUT:?}"))
        };
        let result = tokio::select! {
            result = wait_for_write(async { deletion.await? }, timeout) => result,
            result = expire_write => result,
        };
        result.unwrap_or_else(print_write_warning);
    }
}

async fn wait_for_write(write: impl Future<Output = Result<()>>, timeout: Duration) -> Result<()> {
    let result = tokio::time::timeout(timeout, write).await;
    result.map_err(|_| anyhow!("the write has not ended within the timeout"))?
}

fn print_write_warning(error: anyhow::Error) {
    drop(writeln!(
        std::io::stderr(),
        "warning: cannot write the --history-file: {error}; after a restart, the outcome of this \
         transaction is unknown"
    ));
}
