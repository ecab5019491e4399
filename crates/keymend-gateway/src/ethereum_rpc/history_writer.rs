//! The group commit of the history file.

use std::mem;
use std::sync::Arc;

use alloy_primitives::Bytes;
use anyhow::{Result, anyhow};
use keymend_types::encoding::encode_value;
use parking_lot::Mutex;
use rusqlite::{Connection, TransactionBehavior, params};
use tokio::sync::oneshot;

use super::history::{Entry, MAX_NONCE_COUNT, Payment};
use super::history_file::EntryReference;

/// A write deletes old rows only if its account has more rows than this in the last [`MAX_NONCE_COUNT`] nonces.
const MIN_RETAINED_ROW_COUNT: i64 = 500;

#[derive(Debug)]
pub(super) struct HistoryWriter {
    connection: Arc<Mutex<Connection>>,
    /// The next group. While it is not empty, one blocking task waits for `connection` to commit it.
    queue: Mutex<Vec<QueuedWrite>>,
}

#[derive(Debug)]
struct QueuedWrite {
    references: Vec<EntryReference>,
    needs_sync: bool,
    result_sender: oneshot::Sender<Result<()>>,
}

impl HistoryWriter {
    pub(super) fn new(connection: Arc<Mutex<Connection>>) -> Self {
        Self { connection, queue: Mutex::default() }
    }

    /// Writes the entries of each nonce in `references`. Dropping the future cancels no write.
    ///
    /// The commit reads the history under the connection's lock, so no write overtakes a later one.
    pub(super) fn queue_write(
        self: &Arc<Self>,
        references: Vec<EntryReference>,
        needs_sync: bool,
    ) -> impl Future<Output = Result<()>> {
        let (result_sender, result_receiver) = oneshot::channel();
        let mut queue = self.queue.lock();
        queue.push(QueuedWrite { references, needs_sync, result_sender });
        if queue.len() == 1 {
            let writer = self.clone();
            tokio::task::spawn_blocking(move || writer.commit_queue());
        }
        async { result_receiver.await? }
    }

    fn commit_queue(&self) {
        let mut connection = self.connection.lock();
        let group = mem::take(&mut *self.queue.lock());
        let result = commit_group(&mut connection, &group);
        for write in group {
            drop(write.result_sender.send(result.as_ref().copied().map_err(|e| anyhow!("{e}"))));
        }
    }
}

fn commit_group(connection: &mut Connection, group: &[QueuedWrite]) -> Result<()> {
    let needs_sync = group.iter().any(|write| write.needs_sync);
    connection.pragma_update(None, "synchronous", if needs_sync { "FULL" } else { "NORMAL" })?;
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    for reference in group.iter().flat_map(|write| &write.references) {
        write_entries(&transaction, reference)?;
    }
    Ok(transaction.commit()?)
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
        // Without a genesis hash, the history also has the rows of other chains. They keep theirs.
        let keeps_genesis_hash = account_id.genesis_hash.is_none() && hash != reference.hash;
        (connection.prepare_cached(
            "INSERT INTO transactions VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT DO UPDATE
             SET is_reported = max(is_reported, ?4), effect_hash = ?5, payment = ?6,
             genesis_hash = iif(?8 OR genesis_hash = ?7, genesis_hash, NULL)",
        )?)
        .execute(params![
            account,
            nonce.to_be_bytes(),
            hash.0,
            is_reported,
            payment.effect_hash.0,
            encode_value(&payment),
            account_id.genesis_hash,
            keeps_genesis_hash
        ])?;
    }
    // A caller can give a nonce that is too high, so only later rows show that a row is old.
    let [start, end] = [2, 1].map(|factor| nonce.saturating_sub(factor * MAX_NONCE_COUNT as u64));
    (connection.prepare_cached(
        "DELETE FROM transactions WHERE account = ?1 AND nonce >= ?2 AND nonce < ?3 AND (
             SELECT TRUE FROM transactions WHERE account = ?1 AND nonce BETWEEN ?3 AND ?4
             LIMIT 1 OFFSET ?5)",
    )?)
    .execute(params![
        account,
        start.to_be_bytes(),
        end.to_be_bytes(),
        nonce.to_be_bytes(),
        MIN_RETAINED_ROW_COUNT
    ])?;
    Ok(())
}
