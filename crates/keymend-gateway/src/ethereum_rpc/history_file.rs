//! The SQLite file with the live transactions of each account and nonce.
//!
//! It has no signed bytes, so a stale, shared or foreign file can only delay an acknowledgement.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U256};
use anyhow::{Result, anyhow, bail, ensure};
use keymend_http::StopToken;
use keymend_types::encoding::{decode_value, encode_value};
use parking_lot::Mutex;
use rusqlite::{Connection, TransactionBehavior, params};
use tokio::time::sleep;

use super::history::{CallId, Entry, History, HistoryId, MAX_NONCE_COUNT, Payment};

/// `kmgh` in ASCII.
const APPLICATION_ID: u32 = 0x6b6d_6768;
const FORMAT: u32 = 3;
/// `payment` is a [`Payment`] without its signed bytes. A row of format 2 has neither it nor `effect_hash`.
const SCHEMA: &str = "
    CREATE TABLE history AS SELECT randomblob(16) AS history_id;
    CREATE TABLE transactions (
        account BLOB NOT NULL, nonce BLOB NOT NULL, hash BLOB NOT NULL, is_reported INTEGER NOT NULL,
        effect_hash BLOB, payment BLOB, UNIQUE (account, nonce, hash)
    );
    CREATE INDEX unreported_transactions ON transactions (account, effect_hash) WHERE NOT is_reported;";
const UPGRADE_FROM_FORMAT_2: &str = "
    INSERT INTO transactions SELECT account, nonce, hash, is_acknowledged, NULL, NULL FROM nonces;
    DROP TABLE nonces;";
/// How long a write may delay a response after a stop signal. It must end before the server does.
const STOP_WRITE_TIMEOUT: Duration = Duration::from_millis(400);

/// The hashes of the transactions that the gateway has sent. Gateways can share a file.
#[derive(Clone, Debug)]
pub struct HistoryFile {
    connection: Arc<Mutex<Connection>>,
    pub(super) id: HistoryId,
}

/// Identifies an account on one chain.
#[derive(Clone, Copy, Debug)]
pub(super) struct AccountId {
    pub(super) chain_id: U256,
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
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")?;
        Ok(Self { connection: Arc::new(Mutex::new(connection)), id })
    }

    /// Returns the transactions with `nonce`, the newest first.
    pub(super) async fn read_entries(
        &self,
        account_id: AccountId,
        nonce: u64,
    ) -> Result<Vec<Entry>> {
        let connection = self.connection.clone();
        tokio::task::spawn_blocking(move || {
            let connection = connection.lock();
            let mut statement = connection.prepare_cached(
                "SELECT hash, is_reported, payment FROM transactions
                 WHERE account = ? AND nonce = ? ORDER BY rowid DESC",
            )?;
            let parameters = params![account_id.encode_key(), nonce.to_be_bytes()];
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
                Ok(Entry::new(hash, payment, is_reported))
            })?;
            rows.collect()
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
                 WHERE account = ? AND effect_hash = ? AND NOT is_reported ORDER BY nonce",
            )?;
            let parameters = params![account_id.encode_key(), effect_hash.0];
            let rows = statement.query_map(parameters, |row| row.get(0).map(u64::from_be_bytes))?;
            Ok(rows.collect::<rusqlite::Result<_>>()?)
        })
        .await?
    }

    /// Syncs the entries of each nonce in `references`, and deletes a referenced one that has ended.
    ///
    /// It reads the history under the file's lock, so no write overtakes a later one.
    pub(super) async fn save_entries(&self, references: Vec<EntryReference>) -> Result<()> {
        let connection = self.connection.clone();
        tokio::task::spawn_blocking(move || {
            let mut connection = connection.lock();
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            for reference in &references {
                write_entries(&transaction, reference)?;
            }
            Ok(transaction.commit()?)
        })
        .await?
    }

    /// Like [`Self::save_entries`], for changes whose loss frees no nonce. A failure only warns.
    pub(super) async fn save_outcomes(&self, references: Vec<EntryReference>, stop: &StopToken) {
        let expire_write = async {
            stop.cancelled().await;
            sleep(STOP_WRITE_TIMEOUT).await;
            Err(anyhow!("the gateway stops, and the write has taken over {STOP_WRITE_TIMEOUT:?}"))
        };
        if let Err(error) = tokio::select! {
            result = self.save_entries(references) => result,
            result = expire_write => result,
        } {
            drop(writeln!(
                std::io::stderr(),
                "warning: cannot write the --history-file: {error}; after a restart, the outcome \
                 of this transaction is unknown"
            ));
        }
    }
}

fn write_entries(connection: &Connection, reference: &EntryReference) -> Result<()> {
    let EntryReference { history, account_id, nonce, hash } = reference;
    let (account, entries) = (account_id.encode_key(), history.lock().get_entries(*nonce).to_vec());
    if entries.iter().all(|entry| entry.hash != *hash) {
        (connection.prepare_cached(
            "DELETE FROM transactions WHERE account = ? AND nonce = ? AND hash = ? AND NOT is_reported",
        )?)
        .execute(params![account, nonce.to_be_bytes(), hash.0])?;
    }
    for Entry { hash, payment, is_reported, .. } in entries {
        let payment = Payment { signed: Bytes::new(), ..payment };
        (connection.prepare_cached(
            "INSERT INTO transactions VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE
             SET is_reported = max(is_reported, ?4), effect_hash = ?5, payment = ?6",
        )?)
        .execute(params![
            account,
            nonce.to_be_bytes(),
            hash.0,
            is_reported,
            payment.effect_hash.0,
            encode_value(&payment)
        ])?;
    }
    // The lower bound keeps the rows if a caller gives a far too high nonce.
    let [start, end] = [2, 1].map(|factor| nonce.saturating_sub(factor * MAX_NONCE_COUNT as u64));
    (connection.prepare_cached(
        "DELETE FROM transactions WHERE account = ? AND nonce >= ? AND nonce < ?",
    )?)
    .execute(params![account, start.to_be_bytes(), end.to_be_bytes()])?;
    Ok(())
}
