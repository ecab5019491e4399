//! The SQLite file with the hashes that the gateway has told its callers, by account and nonce.
//!
//! It has no signed transaction, so a stale, shared or foreign file can only reserve a nonce.

use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};

use super::history::MAX_NONCE_COUNT;

/// `kmgh` in ASCII.
const APPLICATION_ID: u32 = 0x6b6d_6768;
const FORMAT: u32 = 2;
const SCHEMA: &str = "
    CREATE TABLE nonces (
        account BLOB NOT NULL, nonce BLOB NOT NULL, hash BLOB NOT NULL, is_acknowledged INTEGER NOT NULL,
        PRIMARY KEY (account, nonce)
    ) WITHOUT ROWID;";

/// The hashes of the transactions that the gateway has sent. Gateways can share a file.
#[derive(Clone, Debug)]
pub struct HistoryFile {
    connection: Arc<Mutex<Connection>>,
}

/// Identifies an account on one chain.
#[derive(Clone, Copy, Debug)]
pub(super) struct AccountId {
    pub(super) chain_id: U256,
    pub(super) address: Address,
}

/// The last transaction with `nonce` whose hash a caller has got.
#[derive(Debug)]
pub(super) struct Reservation {
    pub(super) account_id: AccountId,
    pub(super) nonce: u64,
    pub(super) hash: B256,
    /// Whether the answer was the hash, rather than `outcome_unknown`.
    pub(super) is_acknowledged: bool,
}

impl AccountId {
    fn encode_key(self) -> Vec<u8> {
        [&self.chain_id.to_be_bytes::<32>()[..], self.address.as_slice()].concat()
    }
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
        transaction.commit()?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")?;
        Ok(Self { connection: Arc::new(Mutex::new(connection)) })
    }

    pub(super) async fn read_reservation(
        &self,
        account_id: AccountId,
        nonce: u64,
    ) -> Result<Option<Reservation>> {
        let connection = self.connection.clone();
        tokio::task::spawn_blocking(move || {
            let query = "SELECT hash, is_acknowledged FROM nonces WHERE account = ? AND nonce = ?";
            let row = (connection.lock().prepare_cached(query)?).query_row(
                params![account_id.encode_key(), nonce.to_be_bytes()],
                |row| {
                    let (hash, is_acknowledged) = row.try_into()?;
                    Ok(Reservation { account_id, nonce, hash: B256::new(hash), is_acknowledged })
                },
            );
            Ok(row.optional()?)
        })
        .await?
    }

    /// Syncs `reservations`, and deletes those that are over [`MAX_NONCE_COUNT`] nonces older.
    pub(super) async fn save_reservations(&self, reservations: Vec<Reservation>) -> Result<()> {
        let connection = self.connection.clone();
        tokio::task::spawn_blocking(move || {
            let mut connection = connection.lock();
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            for Reservation { account_id, nonce, hash, is_acknowledged } in reservations {
                let account = account_id.encode_key();
                let lowest_nonce = nonce.saturating_sub(MAX_NONCE_COUNT as u64);
                (transaction
                    .prepare_cached("DELETE FROM nonces WHERE account = ? AND nonce < ?")?)
                .execute(params![account, lowest_nonce.to_be_bytes()])?;
                (transaction.prepare_cached("REPLACE INTO nonces VALUES (?, ?, ?, ?)")?)
                    .execute(params![account, nonce.to_be_bytes(), hash.0, is_acknowledged])?;
            }
            Ok(transaction.commit()?)
        })
        .await?
    }
}
