//! The SQLite file in which the [`History`] of each account outlasts the gateway's process.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use anyhow::{Context, Result, ensure};
use keymend_types::encoding::{decode_value, encode_value};
use parking_lot::{Mutex, MutexGuard};
use rusqlite::{Connection, TransactionBehavior, params};

use super::error::RpcError;
use super::history::History;

/// `kmgh` in ASCII.
const APPLICATION_ID: u32 = 0x6b6d_6768;
const FORMAT: u32 = 1;
const SCHEMA: &str = "
    CREATE TABLE state (history_id BLOB NOT NULL);
    INSERT INTO state VALUES (randomblob(16));
    CREATE TABLE nonces (
        account BLOB NOT NULL, nonce BLOB NOT NULL, genesis_hash BLOB, entries BLOB NOT NULL,
        PRIMARY KEY (account, nonce)
    ) WITHOUT ROWID;";

pub(super) type HistoryId = [u8; 16];

/// The transactions that the gateway has sent. Gateways of different accounts can share a file.
#[derive(Clone, Debug)]
pub struct HistoryFile {
    connection: Arc<Mutex<Connection>>,
    pub(super) id: HistoryId,
}

/// The history of one account on one chain, with its rows in the file.
#[derive(Debug)]
pub(super) struct StoredHistory {
    file: HistoryFile,
    /// The chain ID and the address.
    account: Vec<u8>,
    genesis_hash: Option<[u8; 32]>,
    history: Mutex<History>,
}

impl HistoryFile {
    /// Opens or creates the file.
    pub fn open_file(path: &Path) -> Result<Self> {
        drop(OpenOptions::new().append(true).create(true).mode(0o600).open(path)?);
        Self::from_connection(Connection::open(std::path::absolute(path)?)?)
    }

    /// Returns a history that ends with the process.
    pub fn create_in_memory() -> Result<Self> {
        Self::from_connection(Connection::open_in_memory()?)
    }

    fn from_connection(mut connection: Connection) -> Result<Self> {
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let read_pragma = |name| transaction.pragma_query_value(None, name, |row| row.get(0));
        if read_pragma("schema_version")? == 0 {
            transaction.execute_batch(&format!(
                "{SCHEMA} PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {FORMAT};"
            ))?;
        }
        ensure!(read_pragma("application_id")? == APPLICATION_ID, "it is not a gateway's history");
        let format: u32 = read_pragma("user_version")?;
        ensure!(format == FORMAT, "it has format {format}; this release reads format {FORMAT}");
        let id = transaction.query_row("SELECT history_id FROM state", [], |row| row.get(0))?;
        transaction.commit()?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")?;
        Ok(Self { connection: Arc::new(Mutex::new(connection)), id })
    }

    /// Reads the history of `address`, and deletes that of a chain with another `genesis_hash`.
    pub(super) async fn load_history(
        &self,
        chain_id: U256,
        genesis_hash: Option<B256>,
        address: Address,
    ) -> std::result::Result<Arc<StoredHistory>, RpcError> {
        let account = [&chain_id.to_be_bytes::<32>()[..], address.as_slice()].concat();
        let (file, genesis_hash) = (self.clone(), genesis_hash.map(|hash| hash.0));
        run_blocking(move || {
            let mut entries = BTreeMap::new();
            {
                let connection = file.connection.lock();
                // No row differs from an unknown hash, which is NULL.
                let statement = "DELETE FROM nonces WHERE account = ? AND genesis_hash != ?";
                connection.execute(statement, params![account, genesis_hash])?;
                let query = "SELECT nonce, entries FROM nonces WHERE account = ?";
                let mut query = connection.prepare(query)?;
                for row in query.query_map([&account], |row| <(_, Vec<u8>)>::try_from(row))? {
                    let (nonce, bytes) = row?;
                    let nonce = u64::from_be_bytes(nonce);
                    let list = decode_value(&bytes);
                    entries
                        .insert(nonce, list.with_context(|| format!("nonce {nonce} is damaged"))?);
                }
            }
            let history = Mutex::new(History::from_entries(entries));
            Ok(Arc::new(StoredHistory { file, account, genesis_hash, history }))
        })
        .await
    }
}

impl StoredHistory {
    pub(super) fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    pub(super) fn get_id(&self) -> HistoryId {
        self.file.id
    }

    /// Syncs the current entries of `nonce` to the file, and deletes the forgotten nonces.
    pub(super) async fn save_nonce(
        self: &Arc<Self>,
        nonce: u64,
    ) -> std::result::Result<(), RpcError> {
        let this = self.clone();
        run_blocking(move || {
            // The entries are read under the lock of the file, so that no older ones overwrite them.
            let mut connection = this.file.connection.lock();
            let (entries, lowest_nonce) = {
                let history = this.lock_history();
                let entries = history.get_entries(nonce);
                ((!entries.is_empty()).then(|| encode_value(&entries)), history.get_lowest_nonce())
            };
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let (nonce, lowest_nonce) =
                (nonce.to_be_bytes(), lowest_nonce.unwrap_or(0).to_be_bytes());
            (transaction.prepare_cached("DELETE FROM nonces WHERE account = ? AND nonce < ?")?)
                .execute(params![this.account, lowest_nonce])?;
            match entries {
                Some(entries) => (transaction
                    .prepare_cached("REPLACE INTO nonces VALUES (?, ?, ?, ?)")?)
                .execute(params![this.account, nonce, this.genesis_hash, entries])?,
                None => (transaction
                    .prepare_cached("DELETE FROM nonces WHERE account = ? AND nonce = ?")?)
                .execute(params![this.account, nonce])?,
            };
            Ok(transaction.commit()?)
        })
        .await
    }
}

async fn run_blocking<T: Send + 'static>(
    access_file: impl FnOnce() -> Result<T> + Send + 'static,
) -> std::result::Result<T, RpcError> {
    let result = tokio::task::spawn_blocking(access_file).await.unwrap_or_else(|e| Err(e.into()));
    result.map_err(|error| RpcError::unavailable(format!("the gateway's --history-file: {error}")))
}
