//! `keymend audit`.

mod gaps;
mod query;
mod rows;
mod witnesses;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Subcommand;
use keymend_admin::UPDATE_HINT;
use keymend_crypto::identity::{PublicKey, Signature};
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Change, ClusterState, Record};
use keymend_store::audit::{BreakReason, VerifyError, verify_log};

use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_fields;
use crate::parsers::parse_node_id;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Verify the hash chain and the signed checkpoints, offline
    Verify {
        /// The directory with the audit-*.jsonl files
        directory: PathBuf,
        /// The node that wrote the log; only its approved incarnations are trusted
        #[arg(long, value_parser = parse_node_id, value_name = "NODE_ID")]
        node: NodeId,
    },
    /// Print each signing request in the logs of many nodes once, and verify it, offline
    Query(Box<query::Arguments>),
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Verify { directory, node } => verify_directory(context, &directory, node),
            Self::Query(arguments) => arguments.run(context),
        }
    }
}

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

fn verify_directory(context: &Context, directory: &Path, node_id: NodeId) -> Result<()> {
    let state = context.load_state()?;
    let verify_signature = |key: &_, message: &[u8], signature: &_| {
        find_checkpoint_signer(&state, key, message, signature) == Some(node_id)
    };
    let report = match verify_log(directory, verify_signature) {
        Err(error @ VerifyError::Broken { reason: BreakReason::InvalidSignature(_), .. }) => {
            let message = format!("{error}; check --node. If it was replaced, {UPDATE_HINT}");
            return Err(Failure::Refused(message).into());
        }
        Err(error @ VerifyError::Broken { .. }) => {
            return Err(Failure::Refused(error.to_string()).into());
        }
        result => result?,
    };
    // Anyone can write a hash chain, so only a checkpoint ties the log to the node.
    if report.checkpoint_count == 0 {
        return Err(
            Failure::Refused(format!("the log in {directory:?} has no signed checkpoint")).into()
        );
    }
    let text = format_fields([
        ("files", report.file_count.to_string()),
        ("first sequence number", report.first_sequence.to_string()),
        ("events", report.event_count.to_string()),
        ("verified checkpoints", report.checkpoint_count.to_string()),
        ("events after the last checkpoint", report.unsigned_event_count.to_string()),
        ("lines signed only after a restart", report.late_signed_line_count.to_string()),
        ("incomplete last line", report.has_torn_last_line.to_string()),
    ]);
    context.output.print_result(&report, text)
}
