//! What the history file and the node know about the live transactions of one account.

use std::sync::Arc;

use alloy_primitives::B256;
use parking_lot::Mutex;

use crate::ethereum_rpc::call::hash_effect;
use crate::ethereum_rpc::error::{Result, RpcError};
use crate::ethereum_rpc::history::{Entry, History, Status};
use crate::ethereum_rpc::history_file::{AccountId, EntryReference, HistoryFile};
use crate::ethereum_rpc::node::EthereumNode;

/// The node and the history of an account's chain.
#[derive(Clone)]
pub(super) struct Chain {
    pub(super) node: EthereumNode,
    pub(super) history: Arc<Mutex<History>>,
    pub(super) file: HistoryFile,
    pub(super) account_id: AccountId,
}

/// A live transaction that the node has.
pub(super) struct NodeEntry {
    pub(super) entry: Entry,
    pub(super) is_mined: bool,
}

impl Chain {
    pub(super) fn build_reference(&self, nonce: u64, hash: B256) -> EntryReference {
        EntryReference { history: self.history.clone(), account_id: self.account_id, nonce, hash }
    }

    /// Adds the transactions with `nonce` that other processes have written to the file.
    pub(super) async fn load_entries(&self, nonce: u64) -> Result<()> {
        let entries = self.file.read_entries(self.account_id, nonce).await;
        for entry in entries.map_err(|error| describe_file_error("read", &error))? {
            self.history.lock().import_entry(nonce, entry);
        }
        Ok(())
    }

    /// Returns the transaction with `nonce` that the node has. It replaces an unacknowledged owner.
    pub(super) async fn find_node_entry(&self, nonce: u64) -> Result<Option<NodeEntry>> {
        let entries = self.history.lock().get_entries(nonce).to_vec();
        for mut entry in entries.into_iter().rev() {
            let Some(is_mined) = self.node.fetch_mining_status(entry.hash).await? else { continue };
            if entry.payment.effect_hash.is_zero() {
                entry.payment.effect_hash = hash_effect(&self.node.fetch_effect(entry.hash).await?);
            }
            let mut history = self.history.lock();
            history.import_entry(nonce, entry.clone());
            history.raise_status(nonce, entry.hash, Status::Accepted);
            if !history.get_owner(nonce).is_some_and(|owner| owner.is_acknowledged()) {
                history.set_owner(nonce, entry.hash);
            }
            return Ok(Some(NodeEntry { entry, is_mined }));
        }
        Ok(None)
    }
}

pub(super) fn describe_file_error(action: &str, error: &anyhow::Error) -> RpcError {
    RpcError::unavailable(format!(
        "cannot {action} the gateway's --history-file: {error}; repair it or its volume, or delete \
         it and restart once the account's payments are mined"
    ))
}
