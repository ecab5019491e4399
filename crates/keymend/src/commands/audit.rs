//! `keymend audit`.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use keymend_admin::Outcome;
use keymend_admin::audit::{QueryOptions, find_named_clients, query_logs, verify_directory};
use keymend_api::parse_derivation_path;
use keymend_protocol::{NodeId, RequestId};

use super::key::KeyListArguments;
use super::payload::PayloadArguments;
use crate::context::Context;
use crate::output::format_fields;
use crate::parsers::{parse_label, parse_node_id, parse_public_key, parse_request_id, parse_time};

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
    Query(Box<QueryArguments>),
}

#[derive(Debug, Args)]
pub struct QueryArguments {
    /// The directories with the logs and archives of any nodes, searched recursively
    #[arg(long, required = true, num_args = 1.., value_name = "DIRECTORY")]
    logs: Vec<PathBuf>,
    #[command(flatten)]
    keys: KeyListArguments,
    /// Only this client: a public key, or every key that has or had this name
    #[arg(long)]
    client: Option<String>,
    /// Only this request ID
    #[arg(long, value_parser = parse_request_id, value_name = "ID")]
    request_id: Option<RequestId>,
    /// Only this derivation path; m is the root key
    #[arg(long, value_name = "PATH")]
    derivation_path: Option<String>,
    #[command(flatten)]
    payload: PayloadArguments,
    /// Only from this time in UTC, such as 2027-01-31 or 2027-01-31T12:00:00Z
    #[arg(long, value_parser = parse_time, value_name = "TIME")]
    since: Option<u64>,
    /// Only before this time
    #[arg(long, value_parser = parse_time, value_name = "TIME")]
    until: Option<u64>,
    /// Fail if more requests match; each needs about 1 KB of memory
    #[arg(long, default_value_t = 1_000_000, value_name = "COUNT")]
    max_rows: usize,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Verify { directory, node } => print_verification(context, &directory, node),
            Self::Query(arguments) => arguments.run(context),
        }
    }
}

impl QueryArguments {
    fn run(&self, context: &Context) -> Result<()> {
        let state = context.load_state()?;
        let (clients, has_client_name) = match self.client.as_deref() {
            None => Default::default(),
            Some(text) => match parse_public_key(text) {
                Ok(public_key) => ([public_key].into(), false),
                Err(_) => {
                    (find_named_clients(&state, &parse_label(text).context("--client")?)?, true)
                }
            },
        };
        let options = QueryOptions {
            payload: self.payload.read_optional_payload()?,
            key_ids: context
                .run_until_interrupted(self.keys.read_key_ids(context))?
                .into_iter()
                .collect(),
            clients,
            has_client_name,
            request_id: self.request_id,
            derivation_path: self
                .derivation_path
                .as_deref()
                .map(parse_derivation_path)
                .transpose()?,
            since_ms: self.since,
            until_ms: self.until,
            max_rows: self.max_rows,
        };
        let Outcome { report: rows, result } = query_logs(&state, &self.logs, &options)?;
        let mut stdout = BufWriter::new(io::stdout());
        for row in rows {
            context.output.write_result(&mut stdout, &row, &row)?;
        }
        stdout.flush()?;
        result
    }
}

fn print_verification(context: &Context, directory: &Path, node_id: NodeId) -> Result<()> {
    let report = verify_directory(&context.load_state()?, directory, node_id)?;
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
