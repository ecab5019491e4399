//! `keymend audit`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use keymend_crypto::identity::{PublicKey, Signature};
use keymend_protocol::NodeId;
use keymend_store::audit::{VerifyError, verify_log};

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
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self::Verify { directory, node } = self;
        let state = context.load_state()?;
        let incarnations =
            state.get_incarnations().values().filter(|incarnation| incarnation.node_id == node);
        let trusted_keys: Vec<_> = incarnations.map(|incarnation| incarnation.public_key).collect();
        let has_unknown_key = std::cell::Cell::new(false);
        let verify_signature = |key: &[u8; 32], message: &[u8], signature: &[u8; 64]| {
            has_unknown_key.set(!trusted_keys.contains(&PublicKey(*key)));
            trusted_keys.contains(&PublicKey(*key))
                && PublicKey(*key).verify_signature(message, &Signature(*signature)).is_ok()
        };
        let report = match verify_log(&directory, verify_signature) {
            Err(error) if has_unknown_key.get() => {
                let message =
                    format!("{error}; check --node, and {}", crate::approval::UPDATE_HINT);
                return Err(Failure::Refused(message).into());
            }
            Err(error @ VerifyError::Broken { .. }) => {
                return Err(Failure::Refused(error.to_string()).into());
            }
            result => result?,
        };
        // Anyone can write a hash chain, so only a checkpoint ties the log to the node.
        if report.checkpoint_count == 0 {
            return Err(Failure::Refused(format!(
                "the log in {directory:?} has no signed checkpoint"
            ))
            .into());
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
}
