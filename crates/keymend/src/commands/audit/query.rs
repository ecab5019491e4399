//! `keymend audit query`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_api::parse_derivation_path;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::api::{LoggedPayload, Payload};
use keymend_protocol::cluster::ClusterState;
use keymend_protocol::{KeyId, RequestId};
use keymend_store::audit::{LogEntry, VerifyError, list_log_files, read_log};
use parking_lot::Mutex;

use super::find_checkpoint_signer;
use super::rows::{RowSet, SignedEvent, Verification};
use crate::approval::UPDATE_HINT;
use crate::commands::key::KeyListArguments;
use crate::commands::payload::PayloadArguments;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_list;
use crate::parsers::{parse_label, parse_public_key, parse_request_id, parse_time};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The directories with the logs and archives of any nodes, searched recursively
    #[arg(long, required = true, num_args = 1.., value_name = "DIRECTORY")]
    logs: Vec<PathBuf>,
    #[command(flatten)]
    keys: KeyListArguments,
    /// Only this client: a public key, or every key that has this name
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

struct Query<'a> {
    arguments: &'a Arguments,
    state: &'a ClusterState,
    /// An empty set selects all.
    key_ids: BTreeSet<KeyId>,
    clients: BTreeSet<PublicKey>,
    derivation_path: Option<Vec<u32>>,
    payload: Option<LoggedPayload>,
    rows: Mutex<RowSet>,
    problems: Mutex<BTreeSet<String>>,
}

impl Arguments {
    pub fn run(&self, context: &Context) -> Result<()> {
        let state = &context.load_state()?;
        let payload = self.payload.read_optional_payload()?;
        let clients = self.client.as_ref().map(|text| find_clients(state, text));
        let query = Query {
            arguments: self,
            state,
            key_ids: self.keys.read_key_ids()?.into_iter().collect(),
            clients: clients.transpose()?.unwrap_or_default(),
            derivation_path: (self.derivation_path.as_deref().map(parse_derivation_path))
                .transpose()?,
            payload: payload.as_ref().map(LoggedPayload::new),
            rows: Mutex::default(),
            problems: Mutex::default(),
        };
        let directories = Mutex::new(find_log_directories(&self.logs)?.into_iter().enumerate());
        let take_directory = || directories.lock().next();
        thread::scope(|scope| {
            for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(|| {
                    while let Some((index, directory)) = take_directory() {
                        query.read_directory(index, &directory, payload.as_ref());
                    }
                });
            }
        });
        let (rows, problems) = (query.rows.into_inner(), query.problems.into_inner());
        ensure!(
            rows.count_rows() <= self.max_rows,
            "more than --max-rows {} requests match; select fewer keys or a shorter period",
            self.max_rows
        );
        let mut stdout = BufWriter::new(io::stdout());
        for row in rows.into_rows(state) {
            context.output.write_result(&mut stdout, &row, &row)?;
        }
        stdout.flush()?;
        let message = format!("the result can be incomplete: {}", format_list(&problems));
        ensure!(problems.is_empty(), Failure::Incomplete(message));
        Ok(())
    }
}

impl Query<'_> {
    /// Adds the selected events of one log. Each counts as a node's once its checkpoint follows.
    fn read_directory(&self, index: usize, directory: &Path, payload: Option<&Payload>) {
        let add_problem = |problem: String| self.problems.lock().extend([problem]);
        let mut unsigned_rows = Vec::new();
        let find_signer = |key: &_, message: &[u8], signature: &_| {
            find_checkpoint_signer(self.state, key, message, signature)
        };
        let mut is_full = false;
        read_log(directory, find_signer, |entry| match entry {
            LogEntry::Event(_) if is_full => {}
            LogEntry::Event(text) => match SignedEvent::parse(text) {
                Ok(Some(event)) if self.is_selected(&event) => {
                    let request_id = event.request_id;
                    let Some(verification) = event.verify(self.state, payload) else {
                        return add_problem(format!(
                            "{directory:?} has a forged event with request_id {request_id}"
                        ));
                    };
                    if verification == Verification::UnknownClient {
                        add_problem(format!(
                            "{directory:?} names an unknown client; {UPDATE_HINT}"
                        ));
                    }
                    let has_arguments = self.has_selected_arguments(&event);
                    let mut rows = self.rows.lock();
                    unsigned_rows.push(rows.add_event(index, event, verification, has_arguments));
                    is_full = rows.count_rows() > self.arguments.max_rows;
                }
                Ok(_) => {}
                Err(_) => add_problem(format!("{directory:?} has a malformed event")),
            },
            LogEntry::Checkpoint(node_id) => {
                self.rows.lock().add_witness(node_id, unsigned_rows.drain(..))
            }
            LogEntry::Error(error) => {
                unsigned_rows.clear();
                add_problem(describe_error(error));
            }
        });
    }

    fn is_selected(&self, event: &SignedEvent) -> bool {
        let Arguments { request_id, since, until, .. } = self.arguments;
        (self.key_ids.is_empty() || self.key_ids.contains(&event.key_id))
            && (self.clients.is_empty() || self.clients.contains(&event.client))
            && request_id.is_none_or(|request_id| request_id == event.request_id)
            && (since.unwrap_or(0)..until.unwrap_or(u64::MAX)).contains(&event.time_ms)
    }

    /// An event without arguments may have the selected ones.
    fn has_selected_arguments(&self, event: &SignedEvent) -> bool {
        event.request.as_ref().is_none_or(|request| {
            self.derivation_path.as_ref().is_none_or(|path| *path == request.derivation_path)
                && self.payload.as_ref().is_none_or(|payload| *payload == request.payload)
        })
    }
}

fn describe_error(error: VerifyError) -> String {
    format!("{:#}", anyhow::Error::new(error)).replace(char::is_control, " ")
}

/// Includes revoked clients, since their requests stay in the logs.
fn find_clients(state: &ClusterState, text: &str) -> Result<BTreeSet<PublicKey>> {
    if let Ok(public_key) = parse_public_key(text) {
        return Ok([public_key].into());
    }
    let name = parse_label(text).context("--client")?;
    let clients = state.get_clients().values().filter(|client| client.name == name);
    let public_keys: BTreeSet<_> = clients.map(|client| client.public_key).collect();
    ensure!(!public_keys.is_empty(), "--client: the cluster file has no client {name:?}");
    Ok(public_keys)
}

fn find_log_directories(roots: &[PathBuf]) -> Result<BTreeSet<PathBuf>> {
    let mut directories = BTreeSet::new();
    for root in roots {
        let mut has_log = false;
        let entries = walkdir::WalkDir::new(root).follow_links(true).into_iter();
        let is_searched = |entry: &walkdir::DirEntry| {
            entry.file_type().is_dir() && entry.file_name() != "lost+found"
        };
        for entry in entries.filter_entry(is_searched) {
            let path = entry?.into_path();
            if !list_log_files(&path)?.is_empty() {
                has_log = true;
                directories.insert(path);
            }
        }
        ensure!(has_log, "--logs {root:?} has no directory with audit-*.jsonl or .jsonl.zst files");
    }
    Ok(directories)
}
