//! `keymend audit query`.

use std::collections::{BTreeSet, HashSet};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_admin::UPDATE_HINT;
use keymend_api::parse_derivation_path;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::api::{LoggedPayload, Payload};
use keymend_protocol::cluster::{ClusterState, Record};
use keymend_protocol::{KeyId, NodeId, RequestId};
use keymend_store::audit::{
    AuditFile, LogEntry, VerifyError, list_log_files, list_misnamed_files, read_log,
};
use parking_lot::Mutex;

use super::gaps::{LogCoverage, Segment};
use super::rows::{RowSet, SignedEvent, Verification};
use super::witnesses::{CheckpointRun, parse_peer_checkpoint};
use super::{find_checkpoint_signer, list_all_records};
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

struct Query<'a> {
    arguments: &'a Arguments,
    state: &'a ClusterState,
    /// An empty set selects all.
    key_ids: BTreeSet<KeyId>,
    clients: BTreeSet<PublicKey>,
    /// Whether `--client` is a name, which a key that the cluster file lacks can have too.
    has_client_name: bool,
    derivation_path: Option<Vec<u32>>,
    payload: Option<(&'a Payload, LoggedPayload)>,
    /// A running node can add later checkpoints after its log was read.
    started_at_ms: u64,
    rows: Mutex<RowSet>,
    /// The `item_hash` of each request that is verified to have other than the selected arguments.
    excluded_items: Mutex<HashSet<[u8; 32]>>,
    coverage: Mutex<LogCoverage>,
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
            key_ids: BTreeSet::from_iter(
                context.run_until_interrupted(self.keys.read_key_ids(context))?,
            ),
            clients: clients.transpose()?.unwrap_or_default(),
            has_client_name: self
                .client
                .as_ref()
                .is_some_and(|text| parse_public_key(text).is_err()),
            derivation_path: (self.derivation_path.as_deref().map(parse_derivation_path))
                .transpose()?,
            payload: payload.as_ref().map(|payload| (payload, LoggedPayload::new(payload))),
            started_at_ms: SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64,
            rows: Mutex::default(),
            excluded_items: Mutex::default(),
            coverage: Mutex::default(),
            problems: Mutex::default(),
        };
        let directories = find_log_directories(&self.logs, &mut query.problems.lock())?;
        // Some signers log no arguments, and their events can precede those of the others.
        if query.derivation_path.is_some() || query.payload.is_some() {
            read_in_parallel(&directories, |_, directory| query.exclude_items(directory));
        }
        read_in_parallel(&directories, |index, directory| query.read_directory(index, directory));
        let has_resumed_log = query.coverage.lock().find_resumed_logs();
        if has_resumed_log {
            read_in_parallel(&directories, |_, directory| query.add_checkpoints(directory));
        }
        let (rows, mut problems) = (query.rows.into_inner(), query.problems.into_inner());
        let (coverage, since_ms) = (query.coverage.into_inner(), self.since.unwrap_or(0));
        problems.extend(coverage.describe_gaps(since_ms));
        problems.extend(coverage.describe_absent_logs(state, since_ms, self.until));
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

fn read_in_parallel(directories: &BTreeSet<PathBuf>, read_directory: impl Fn(usize, &Path) + Sync) {
    let directories = Mutex::new(directories.iter().enumerate());
    let take_directory = || directories.lock().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some((index, directory)) = take_directory() {
                    read_directory(index, directory);
                }
            });
        }
    });
}

impl Query<'_> {
    /// Notes the requests in one log that have another path or payload than the selected one.
    fn exclude_items(&self, directory: &Path) {
        // `read_directory` reports the defects of the log.
        read_log(
            directory,
            |_, _, _| Some(()),
            |entry| {
                if let LogEntry::Event(text) | LogEntry::UnchainedEvent(text) = entry
                    && let Ok(Some(event)) = SignedEvent::parse(text)
                    && self.is_selected(&event)
                    && self.has_selected_client(&event)
                    && !self.has_selected_arguments(&event)
                    && self.verify_event(directory, &event) == Some(Verification::Verified)
                {
                    self.excluded_items.lock().insert(event.item_hash);
                }
            },
        );
    }

    fn read_signed_log(
        &self,
        directory: &Path,
        on_entry: impl FnMut(LogEntry<'_, (NodeId, PublicKey)>),
    ) {
        let find_signer = |key: &[u8; 32], message: &[u8], signature: &_| {
            Some((find_checkpoint_signer(self.state, key, message, signature)?, PublicKey(*key)))
        };
        read_log(directory, find_signer, on_entry);
    }

    fn add_checkpoints(&self, directory: &Path) {
        self.read_signed_log(directory, |entry| {
            if let LogEntry::Checkpoint((_, signer), time_ms, _) = entry {
                self.coverage.lock().add_checkpoint(signer, time_ms);
            }
        });
    }

    /// Adds the selected events of one log. Each counts as a node's once its checkpoint follows.
    fn read_directory(&self, index: usize, directory: &Path) {
        let (mut unsigned_events, mut segments) = (Vec::new(), Vec::<Segment>::new());
        let (mut is_full, mut last_checkpoint, mut last_file_end) = (false, None, None);
        let (mut runs, mut run) = (Vec::new(), None::<CheckpointRun>);
        let is_closed = list_log_files(directory)
            .is_ok_and(|files| files.last().is_some_and(AuditFile::is_compressed));
        self.read_signed_log(directory, |entry| match entry {
            LogEntry::Event(_) | LogEntry::UnchainedEvent(_) if is_full => {}
            LogEntry::Event(text) | LogEntry::UnchainedEvent(text) => {
                if let Some((event, verification)) = self.select_event(directory, text) {
                    let mut rows = self.rows.lock();
                    let event = rows.add_event(index, event, verification);
                    unsigned_events.extend(matches!(entry, LogEntry::Event(_)).then_some(event));
                    is_full = rows.count_rows() > self.arguments.max_rows;
                } else if let Some(witnessed) = parse_peer_checkpoint(text, self.state)
                    && witnessed.checkpoint.time_ms < self.started_at_ms
                {
                    self.coverage.lock().witnessed.add_peer_checkpoint(&witnessed);
                }
            }
            LogEntry::Restart => runs.extend(run.take()),
            LogEntry::Checkpoint((node_id, signer), time_ms, sequence) => {
                runs.extend(run.take_if(|run| run.signer != signer));
                run.get_or_insert(CheckpointRun::new(signer, sequence, time_ms))
                    .add_checkpoint(sequence, time_ms);
                self.rows.lock().add_witness(node_id, unsigned_events.drain(..));
                self.coverage.lock().add_checkpoint(signer, time_ms);
                last_checkpoint = Some((signer, time_ms));
                if let Some(segment) = segments.last_mut() {
                    segment.first_checkpoint.get_or_insert((signer, time_ms));
                }
            }
            LogEntry::Start(start) => {
                self.coverage.lock().file_starts.insert(start);
                let directory = directory.to_owned();
                segments.push(Segment { directory, start, first_checkpoint: None });
            }
            LogEntry::FileEnd(end) => {
                let mut coverage = self.coverage.lock();
                coverage.file_ends.insert(end);
                coverage.file_starts.extend(last_file_end.replace(end));
            }
            LogEntry::Error(error) => {
                unsigned_events.clear();
                runs.extend(run.take());
                self.add_problem(describe_error(error));
            }
        });
        let mut coverage = self.coverage.lock();
        coverage.witnessed.add_runs(runs.into_iter().chain(run));
        coverage.closed_ends.extend(last_file_end.zip(last_checkpoint).filter(|_| is_closed));
        // Each further segment follows an error.
        coverage.segments.extend(segments.into_iter().take(1));
    }

    /// Returns the event in `text` if it belongs to a row.
    fn select_event(&self, directory: &Path, text: &str) -> Option<(SignedEvent, Verification)> {
        let event = SignedEvent::parse(text)
            .inspect_err(|_| self.add_problem(format!("{directory:?} has a malformed event")))
            .ok()?
            .filter(|event| self.is_selected(event) && self.has_selected_arguments(event))?;
        if !self.has_selected_client(&event) {
            if self.has_client_name && !self.state.get_clients().contains_key(&event.client) {
                self.report_unknown_client(directory);
            }
            return None;
        }
        let verification = self.verify_event(directory, &event)?;
        let is_excluded = self.excluded_items.lock().contains(&event.item_hash);
        (!is_excluded).then_some((event, verification))
    }

    /// Returns `None` for a forged event. It reports that, and an unknown client.
    fn verify_event(&self, directory: &Path, event: &SignedEvent) -> Option<Verification> {
        let verification = event.verify(self.state, self.payload.as_ref().map(|pair| pair.0));
        match verification {
            None => self.add_problem(format!(
                "{directory:?} has a forged event with request_id {}",
                event.request_id
            )),
            Some(Verification::UnknownClient) => self.report_unknown_client(directory),
            Some(_) => {}
        }
        verification
    }

    fn report_unknown_client(&self, directory: &Path) {
        self.add_problem(format!("{directory:?} names an unknown client; {UPDATE_HINT}"));
    }

    fn add_problem(&self, problem: String) {
        self.problems.lock().insert(problem);
    }

    fn is_selected(&self, event: &SignedEvent) -> bool {
        let Arguments { request_id, since, until, .. } = self.arguments;
        (self.key_ids.is_empty() || self.key_ids.contains(&event.key_id))
            && request_id.is_none_or(|request_id| request_id == event.request_id)
            && (since.unwrap_or(0)..until.unwrap_or(u64::MAX)).contains(&event.time_ms)
    }

    fn has_selected_client(&self, event: &SignedEvent) -> bool {
        self.clients.is_empty() || self.clients.contains(&event.client)
    }

    /// An event without arguments may have the selected ones.
    fn has_selected_arguments(&self, event: &SignedEvent) -> bool {
        event.request.as_ref().is_none_or(|request| {
            self.derivation_path.as_ref().is_none_or(|path| *path == request.derivation_path)
                && (self.payload.as_ref())
                    .is_none_or(|(_, payload)| has_same_bytes(payload, &request.payload))
        })
    }
}

/// BIP-340 signs a digest and a message of the same 32 bytes alike.
fn has_same_bytes(first: &LoggedPayload, second: &LoggedPayload) -> bool {
    match (first, second) {
        (LoggedPayload::Digest(digest), LoggedPayload::Message(message))
        | (LoggedPayload::Message(message), LoggedPayload::Digest(digest)) => message == digest,
        _ => first == second,
    }
}

fn describe_error(error: VerifyError) -> String {
    format!("{:#}", anyhow::Error::new(error)).replace(char::is_control, " ")
}

/// Includes revoked and renamed clients, since their requests stay in the logs.
fn find_clients(state: &ClusterState, text: &str) -> Result<BTreeSet<PublicKey>> {
    if let Ok(public_key) = parse_public_key(text) {
        return Ok([public_key].into());
    }
    let name = parse_label(text).context("--client")?;
    let public_keys: BTreeSet<_> = list_all_records(state)
        .filter_map(|record| match record {
            Record::Client(client) if client.name == name => Some(client.public_key),
            _ => None,
        })
        .collect();
    ensure!(
        !public_keys.is_empty(),
        "--client: the cluster file has no client {}",
        keymend_api::quote_value(name.as_ref())
    );
    Ok(public_keys)
}

/// Adds each audit file that is not read because of its name to `problems`.
fn find_log_directories(
    roots: &[PathBuf],
    problems: &mut BTreeSet<String>,
) -> Result<BTreeSet<PathBuf>> {
    let mut directories = BTreeSet::new();
    for root in roots {
        let mut has_log = false;
        let entries = walkdir::WalkDir::new(root).follow_links(true).into_iter();
        let is_searched = |entry: &walkdir::DirEntry| {
            entry.file_type().is_dir() && entry.file_name() != "lost+found"
        };
        for entry in entries.filter_entry(is_searched) {
            let path = entry?.into_path();
            problems.extend(list_misnamed_files(&path)?.iter().map(|file| {
                format!("{file:?} was not read; give it its original name in a separate directory")
            }));
            if !list_log_files(&path)?.is_empty() {
                has_log = true;
                directories.insert(path);
            }
        }
        ensure!(has_log, "--logs {root:?} has no directory with audit-*.jsonl or .jsonl.zst files");
    }
    Ok(directories)
}
