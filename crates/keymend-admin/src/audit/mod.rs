//! Verifies and queries the nodes' audit logs, offline.

mod gaps;
mod query;
mod rows;
mod witnesses;

use std::path::Path;

use anyhow::Result;
use keymend_crypto::identity::{PublicKey, Signature};
use keymend_store::audit::{BreakReason, VerifyError, VerifyReport, verify_log};
use keymend_types::NodeId;
use keymend_types::cluster::{Change, ClusterState, Record};

pub use self::query::{QueryOptions, find_named_clients, query_logs};
pub use self::rows::Row;
use crate::{Refusal, UPDATE_HINT};

/// Returns the node whose approved incarnation `key` has signed `message`.
fn find_checkpoint_signer(
    state: &ClusterState,
    key: &[u8; 32],
    message: &[u8],
    signature: &[u8; 64],
) -> Option<NodeId> {
    let mut incarnations = state.get_incarnations().values();
    let incarnation = incarnations.find(|incarnation| incarnation.public_key == PublicKey(*key))?;
    incarnation.public_key.verify_signature(message, &Signature(*signature)).ok()?;
    Some(incarnation.node_id)
}

/// Returns the records of all changes, those that later ones have replaced included.
fn list_all_records(state: &ClusterState) -> impl Iterator<Item = Record> {
    state.list_stored_changes().into_iter().flat_map(|change| match change.parse_body() {
        Ok(Change::Records { records, .. }) => records,
        _ => Vec::new(),
    })
}

/// Verifies the hash chain in `directory`, and that approved incarnations of `node_id` have signed it.
pub fn verify_directory(
    state: &ClusterState,
    directory: &Path,
    node_id: NodeId,
) -> Result<VerifyReport> {
    let verify_signature = |key: &_, message: &[u8], signature: &_| {
        find_checkpoint_signer(state, key, message, signature) == Some(node_id)
    };
    let report = match verify_log(directory, verify_signature) {
        Err(error @ VerifyError::Broken { reason: BreakReason::InvalidSignature(_), .. }) => {
            let message = format!("{error}; check --node. If it was replaced, {UPDATE_HINT}");
            return Err(Refusal::Job(message).into());
        }
        Err(error @ VerifyError::Broken { .. }) => {
            return Err(Refusal::Job(error.to_string()).into());
        }
        result => result?,
    };
    // Anyone can write a hash chain, so only a checkpoint ties the log to the node.
    if report.checkpoint_count == 0 {
        return Err(
            Refusal::Job(format!("the log in {directory:?} has no signed checkpoint")).into()
        );
    }
    Ok(report)
}
