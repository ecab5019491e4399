//! Selects the signing requests in the logs of many nodes.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::thread;

use crate::{UPDATE_HINT, get_unix_time_ms};
use anyhow::{Result, ensure};
use keymend_crypto::identity::PublicKey;
use keymend_store::audit::{
    AuditFile, LogEntry, VerifyError, list_log_files, list_misnamed_files, read_log,
};
use keymend_types::api::{LoggedPayload, Payload};
use keymend_types::cluster::{ClusterState, Record};
use keymend_types::{KeyId, NodeId, RequestId};
use parking_lot::Mutex;

use super::gaps::{LogCoverage, Segment};
use super::rows::{Row, RowSet, SignedEvent, Verification};
use super::witnesses::{CheckpointRun, parse_peer_checkpoint};
use super::{find_checkpoint_signer, list_all_records};
use crate::text::format_list;
use crate::{Error as AdminError, Outcome};

/// The events of one attempt are closer than this: clocks differ by up to 10 s, and it ends within 5 s.
const PERIOD_MARGIN_MS: u64 = 15_000;

/// Which requests [`query_logs`] returns. `None` and an empty set select all.
pub struct QueryOptions {
    /// The keys.
    pub key_ids: BTreeSet<KeyId>,
    /// The clients, such as the result of [`find_named_clients`].
    pub clients: BTreeSet<PublicKey>,
    /// Whether `clients` stands for a name, which a key that the cluster state lacks can have too.
    pub has_client_name: bool,
    /// The request ID.
    pub request_id: Option<RequestId>,
    /// The derivation path.
    pub derivation_path: Option<Vec<u32>>,
    /// The message or digest.
    pub payload: Option<Payload>,
    /// The first time, in milliseconds since the Unix epoch.
    pub since_ms: Option<u64>,
    /// The first time after the period.
    pub until_ms: Option<u64>,
    /// The query fails if more requests match. Each needs about 1 KB of memory.
    pub max_rows: usize,
}

struct Query<'a> {
    options: &'a QueryOptions,
    state: &'a ClusterState,
    payload: Option<(&'a Payload, LoggedPayload)>,
    /// A running node can add later checkpoints after its log was read.
    started_at_ms: u64,
    rows: Mutex<RowSet>,
    /// The `item_hash` of each request that is verified to have other than the selected arguments.
    excluded_items: Mutex<HashSet<[u8; 32]>>,
    coverage: Mutex<LogCoverage>,
    problems: Mutex<BTreeSet<String>>,
}

/// Returns each signing request in the logs below `roots` once, verified. It needs no network.
///
/// The outcome's `result` fails if the logs can lack a request.
pub fn query_logs(
    state: &ClusterState,
    roots: &[PathBuf],
    options: &QueryOptions,
) -> Result<Outcome<impl Iterator<Item = Row>>> {
    let query = Query {
        options,
        state,
        payload: options.payload.as_ref().map(|payload| (payload, LoggedPayload::new(payload))),
        started_at_ms: get_unix_time_ms(),
        rows: Mutex::new(RowSet::new(
            options.since_ms.unwrap_or(0)..options.until_ms.unwrap_or(u64::MAX),
        )),
        excluded_items: Mutex::default(),
        coverage: Mutex::default(),
        problems: Mutex::default(),
    };
    let directories = find_log_directories(roots, &mut query.problems.lock())?;
    // Some signers log no arguments, and their events can precede those of the others.
    if options.derivation_path.is_some() || query.payload.is_some() {
        read_in_parallel(&directories, |_, directory| query.exclude_items(directory));
    }
    read_in_parallel(&directories, |index, directory| query.read_directory(index, directory));
    let has_resumed_log = query.coverage.lock().find_resumed_logs();
    if has_resumed_log {
        read_in_parallel(&directories, |_, directory| query.add_checkpoints(directory));
    }
    let (rows, mut problems) = (query.rows.into_inner(), query.problems.into_inner());
    let (coverage, since_ms) = (query.coverage.into_inner(), options.since_ms.unwrap_or(0));
    problems.extend(coverage.describe_gaps(since_ms));
    problems.extend(coverage.describe_absent_logs(state, since_ms, options.until_ms));
    ensure!(
        rows.count_rows() <= options.max_rows,
        "more than --max-rows {} requests match; select fewer keys or a shorter period",
        options.max_rows
    );
    let message = format!("the result can be incomplete: {}", format_list(&problems));
    let result = problems.is_empty().then_some(()).ok_or(AdminError::Incomplete(message).into());
    Ok(Outcome { report: rows.into_rows(state).into_iter(), result })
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
        let (mut has_end, mut checkpoint_without_ring) = (true, None);
        let mut start_without_ring = None;
        let is_closed = list_log_files(directory)
            .is_ok_and(|files| files.last().is_some_and(AuditFile::is_compressed));
        self.read_signed_log(directory, |entry| match entry {
            LogEntry::Event(_) | LogEntry::UnchainedEvent(_) if is_full => {}
            LogEntry::Event(text) | LogEntry::UnchainedEvent(text) => {
                if let Some((event, verification)) = self.select_event(directory, text) {
                    let mut rows = self.rows.lock();
                    let event = rows.add_event(index, event, verification);
                    unsigned_events.extend(matches!(entry, LogEntry::Event(_)).then_some(event));
                    is_full = rows.count_rows() > self.options.max_rows;
                } else if let Some(witnessed) = parse_peer_checkpoint(text, self.state)
                    && witnessed.checkpoint.time_ms < self.started_at_ms
                {
                    self.coverage.lock().witnessed.add_peer_checkpoint(&witnessed);
                }
            }
            LogEntry::MissingEnd => has_end = false,
            LogEntry::MissingRing => {
                has_end = false;
                checkpoint_without_ring = last_checkpoint;
                let start = segments.last().map(|segment| segment.start);
                start_without_ring = start.filter(|_| last_checkpoint.is_none());
            }
            LogEntry::Restart => runs.extend(run.take()),
            LogEntry::Checkpoint((node_id, signer), time_ms, sequence) => {
                runs.extend(run.take_if(|run| run.signer != signer));
                run.get_or_insert(CheckpointRun::new(signer, sequence, time_ms))
                    .add_checkpoint(sequence, time_ms);
                self.rows.lock().add_witness(index, node_id, unsigned_events.drain(..));
                self.coverage.lock().add_checkpoint(signer, time_ms);
                // A replacement has continued the log, and has logged the events of its ring.
                if let Some(last) = last_checkpoint.filter(|(key, _)| has_end && *key != signer) {
                    self.coverage.lock().add_directory_end(last, true);
                }
                (last_checkpoint, has_end) = (Some((signer, time_ms)), true);
                if let Some(checkpoint) = checkpoint_without_ring.take() {
                    self.coverage.lock().missing_rings.insert(checkpoint, time_ms);
                }
                if let Some(start) = start_without_ring.take() {
                    self.coverage.lock().starts_without_rings.insert(start, time_ms);
                }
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
        last_checkpoint.into_iter().for_each(|last| coverage.add_directory_end(last, has_end));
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
            if self.options.has_client_name && !self.state.get_clients().contains_key(&event.client)
            {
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

    /// The rows apply the exact period, because they need all events of a request at its boundary.
    fn is_selected(&self, event: &SignedEvent) -> bool {
        let QueryOptions { request_id, since_ms, until_ms, .. } = self.options;
        let start_ms = since_ms.unwrap_or(0).saturating_sub(PERIOD_MARGIN_MS);
        let end_ms = until_ms.unwrap_or(u64::MAX).saturating_add(PERIOD_MARGIN_MS);
        (self.options.key_ids.is_empty() || self.options.key_ids.contains(&event.key_id))
            && request_id.is_none_or(|request_id| request_id == event.request_id)
            && (start_ms..end_ms).contains(&event.time_ms)
    }

    fn has_selected_client(&self, event: &SignedEvent) -> bool {
        self.options.clients.is_empty() || self.options.clients.contains(&event.client)
    }

    /// An event without arguments may have the selected ones.
    fn has_selected_arguments(&self, event: &SignedEvent) -> bool {
        event.request.as_ref().is_none_or(|request| {
            self.options
                .derivation_path
                .as_ref()
                .is_none_or(|path| *path == request.derivation_path)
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

/// Returns every key that has or had `name`, since its requests stay in the logs.
pub fn find_named_clients(state: &ClusterState, name: &str) -> Result<BTreeSet<PublicKey>> {
    let public_keys: BTreeSet<_> = list_all_records(state)
        .filter_map(|record| match record {
            Record::Client(client) if client.name == name => Some(client.public_key),
            _ => None,
        })
        .collect();
    ensure!(
        !public_keys.is_empty(),
        "--client: the cluster file has no client {}",
        keymend_api::quote_value(name)
    );
    Ok(public_keys)
}

/// Adds each unreadable entry below a root, and each audit file that is not read because of its name,
/// to `problems`.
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
            let path = match entry {
                Err(error) if error.depth() > 0 => {
                    problems.insert(error.to_string().replace(char::is_control, " "));
                    continue;
                }
                entry => entry?.into_path(),
            };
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
