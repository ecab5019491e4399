//! The offline verifier of the audit log.

use std::io::{BufRead, ErrorKind};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::files::{FormComparison, list_running_log};
use super::line::{
    CHECKPOINT_KIND, ChainHead, CheckpointBody, EVENT_KIND, Line, RESTART_KIND, RestartBody,
    START_KIND, StartBody, split_event_time, trim_line,
};
use super::ring::get_ring_path;
use super::{AuditFile, RingContent, list_named_rings, read_ring};
use crate::error::IoContext;
use crate::{FORMAT_VERSION, StoreError};

/// The summary of an intact log.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct VerifyReport {
    /// The number of log files.
    pub file_count: usize,
    /// The sequence number of the oldest retained line: 0 unless files were removed.
    pub first_sequence: u64,
    /// The number of events, signed or not.
    pub event_count: u64,
    /// The number of verified checkpoints.
    pub checkpoint_count: u64,
    /// The Unix time of the last checkpoint in milliseconds.
    pub last_checkpoint_time_ms: Option<u64>,
    /// The number of events after the last checkpoint. No signature covers them.
    pub unsigned_event_count: u64,
    /// The number of lines that were unsigned at a restart and were signed only afterwards.
    pub late_signed_line_count: u64,
    /// Whether the newest file ends with an incomplete line.
    pub has_torn_last_line: bool,
}

/// The reason why a log does not verify.
#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    /// The first line that breaks the chain.
    #[error("{path}, line {line_number}: {reason}")]
    Broken {
        /// The log file.
        path: PathBuf,
        /// The line number in that file, starting at 1.
        line_number: u64,
        /// What is wrong with the line.
        reason: BreakReason,
    },
    /// The directory has no log file.
    #[error("{0} contains no audit-*.jsonl or audit-*.jsonl.zst file")]
    NoLogFiles(PathBuf),
    /// A plain file and its compressed form have different lines.
    #[error("{0} and its .zst form have different lines; move one of them to another directory")]
    DifferentForms(PathBuf),
    /// A file could not be read.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The defect of a line.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BreakReason {
    /// The line does not have the log's format.
    #[error("malformed line")]
    MalformedLine,
    /// The compressed file is damaged or truncated.
    #[error("the file cannot be decompressed")]
    DamagedCompression,
    /// The file does not begin with a `start` line.
    #[error("the file's start line is missing")]
    MissingStart,
    /// The file has another format version.
    #[error("format version is {0}; this release supports version {FORMAT_VERSION}")]
    UnsupportedFormat(u32),
    /// Lines or files were removed, inserted or reordered.
    #[error("sequence number is {actual}, expected {expected}")]
    SequenceMismatch {
        /// The successor of the previous line's sequence number.
        expected: u64,
        /// The line's sequence number.
        actual: u64,
    },
    /// The line was modified.
    #[error("hash does not match the line and its predecessor")]
    HashMismatch,
    /// The chain was recomputed after a modification, or the signer is not trusted.
    #[error("checkpoint signature is invalid, or public key {} is not trusted", const_hex::encode(.0))]
    InvalidSignature([u8; 32]),
}

/// Verifies every log file in `directory`.
///
/// `verify_signature(public_key, message, signature)` must also decide whether `public_key` is
/// trusted, because anyone can sign a rewritten log with a key of their own.
pub fn verify_log(
    directory: impl AsRef<Path>,
    mut verify_signature: impl FnMut(&[u8; 32], &[u8], &[u8; 64]) -> bool,
) -> Result<VerifyReport, VerifyError> {
    let mut files = list_running_log(directory.as_ref())?;
    loop {
        let Some(first_sequence) = files.first().map(|file| file.first_sequence) else {
            return Err(VerifyError::NoLogFiles(directory.as_ref().to_owned()));
        };
        let report = VerifyReport { file_count: files.len(), ..VerifyReport::default() };
        let find_signer = |key: &_, message: &[u8], signature: &_| {
            verify_signature(key, message, signature).then_some(())
        };
        let mut verifier = Verifier {
            head: None,
            report,
            skips_damage: false,
            end: LogEnd::default(),
            find_signer,
            on_entry: |_: LogEntry<'_, ()>| {},
        };
        let result = (files.iter().enumerate())
            .try_for_each(|(index, file)| verifier.verify_file(file, index + 1 == files.len()));
        // A running node deletes its oldest files after it has archived them.
        if let Err(VerifyError::Store(StoreError::Io { cause, .. })) = &result
            && cause.kind() == ErrorKind::NotFound
        {
            files = list_running_log(directory.as_ref())?;
            if files.first().is_some_and(|file| file.first_sequence > first_sequence) {
                continue;
            }
        }
        return result.map(|()| verifier.report);
    }
}

/// What [`read_log`] has found.
pub enum LogEntry<'a, S> {
    /// The JSON text of an event that continues the hash chain.
    Event(&'a str),
    /// The JSON text of an event in the ring, or whose predecessor is damaged or missing. No checkpoint
    /// covers it.
    UnchainedEvent(&'a str),
    /// The signer, the Unix time in milliseconds and the sequence number of a valid checkpoint. It
    /// covers the events since the last checkpoint or error.
    Checkpoint(S, u64, u64),
    /// Another process continues the log.
    Restart,
    /// That process found no ring, or one that was newer than the log. So the events after the previous
    /// checkpoint can be incomplete.
    MissingRing,
    /// The start of the first file, or of the first after an error. Nothing before it was verified.
    Start(ChainHead),
    /// The end of an intact file.
    FileEnd(ChainHead),
    /// The writer had later events than the directory has: it lacks the ring, or lines that the ring
    /// shows to be synced. This is the last entry.
    MissingEnd,
    /// A gap, a damaged line, or a defect that hides the rest of a file.
    Error(VerifyError),
}

/// Like [`verify_log`], but passes the content to `on_entry`, and continues after an error.
///
/// `find_signer(public_key, message, signature)` returns `None` unless it accepts the signature.
pub fn read_log<S>(
    directory: &Path,
    find_signer: impl FnMut(&[u8; 32], &[u8], &[u8; 64]) -> Option<S>,
    mut on_entry: impl FnMut(LogEntry<'_, S>),
) {
    // A running node drops an event from the ring only after it has logged it.
    let (ring_path, mut synced_time_ms) = (get_ring_path(directory), None);
    let had_ring = ring_path.exists();
    // The listing of the files below reports an error.
    for path in list_named_rings(directory).unwrap_or_default().iter().chain([&ring_path]) {
        let RingContent { events, error, logged_time_ms } = read_ring(path);
        events.iter().for_each(|text| on_entry(LogEntry::UnchainedEvent(text)));
        error.into_iter().for_each(|error| on_entry(LogEntry::Error(error.into())));
        synced_time_ms = logged_time_ms;
    }
    let files = match list_running_log(directory) {
        Ok(files) => files,
        Err(error) => return on_entry(LogEntry::Error(error.into())),
    };
    let mut verifier = Verifier {
        head: None,
        report: VerifyReport::default(),
        skips_damage: true,
        end: LogEnd::default(),
        find_signer,
        on_entry,
    };
    for (index, file) in files.iter().enumerate() {
        loop {
            let has_predecessor = verifier.head.is_some();
            let Err(error) = verifier.verify_file(file, index + 1 == files.len()) else { break };
            // A file that does not continue its predecessor can still verify alone.
            let is_gap =
                has_predecessor && matches!(error, VerifyError::Broken { line_number: 1, .. });
            verifier.head = None;
            (verifier.on_entry)(LogEntry::Error(error));
            if !is_gap {
                break;
            }
        }
    }
    // A node can start or stop during the read.
    let lacks_ring = verifier.end.is_final == Some(false) && !had_ring && !ring_path.exists();
    if lacks_ring || verifier.end.max_time_ms < synced_time_ms {
        (verifier.on_entry)(LogEntry::MissingEnd);
    }
}

/// What the verified lines say about their successors.
#[derive(Default)]
struct LogEnd {
    /// Whether the last line is a final checkpoint, if the last checkpoint has that member.
    is_final: Option<bool>,
    /// The latest time of an event or a checkpoint.
    max_time_ms: Option<u64>,
}

struct Verifier<F, G> {
    head: Option<ChainHead>,
    end: LogEnd,
    report: VerifyReport,
    /// Whether a damaged line is an entry, after which the file's other lines follow.
    skips_damage: bool,
    find_signer: F,
    on_entry: G,
}

impl<S, F: FnMut(&[u8; 32], &[u8], &[u8; 64]) -> Option<S>, G: FnMut(LogEntry<'_, S>)>
    Verifier<F, G>
{
    fn verify_file(&mut self, file: &AuditFile, is_newest_file: bool) -> Result<(), VerifyError> {
        let path = &file.get_path();
        let create_error = |line_number, reason| VerifyError::Broken {
            path: path.to_owned(),
            line_number,
            reason,
        };
        let mut reader = file.open_reader()?;
        let mut bytes = Vec::new();
        let (mut is_first_line, mut follows_damage) = (true, false);
        for line_number in 1.. {
            bytes.clear();
            let result = reader.read_until(b'\n', &mut bytes);
            if result.as_ref().is_err_and(|error| error.raw_os_error().is_none()) {
                return Err(create_error(line_number, BreakReason::DamagedCompression));
            }
            if result.add_context("read", path)? == 0 {
                break;
            }
            let text = trim_line(&bytes);
            let line = Line::parse(text);
            // The predecessor of the first line after damage is unknown, so it only anchors the chain.
            let next_head = line.as_ref().map(Line::get_next_head);
            let event = line.as_ref().filter(|line| line.kind == EVENT_KIND);
            let unchained_event = event.map(|line| LogEntry::UnchainedEvent(line.body));
            if self.head.is_none() && !is_first_line {
                (self.head, follows_damage) = (next_head, false);
                unchained_event.into_iter().for_each(&mut self.on_entry);
                continue;
            }
            let result = match line {
                Some(line) => self.verify_line(&line, is_first_line),
                None if text.is_empty() => continue,
                None if is_newest_file && !bytes.ends_with(b"\n") => {
                    self.report.has_torn_last_line = true;
                    break;
                }
                None => Err(BreakReason::MalformedLine),
            };
            // The stored hash of a damaged predecessor can be the cause of a mismatch.
            let is_modified = result == Err(BreakReason::HashMismatch) && !follows_damage;
            follows_damage = result.is_err();
            if let Err(reason) = result {
                let is_damage = match reason {
                    BreakReason::MalformedLine
                    | BreakReason::MissingStart
                    | BreakReason::InvalidSignature(_) => true,
                    BreakReason::HashMismatch | BreakReason::SequenceMismatch { .. } => {
                        !is_first_line
                    }
                    _ => false,
                };
                if !(is_damage && self.skips_damage) {
                    return Err(create_error(line_number, reason));
                }
                (self.on_entry)(LogEntry::Error(create_error(line_number, reason)));
                self.head = next_head;
                unchained_event.filter(|_| !is_modified).into_iter().for_each(&mut self.on_entry);
            }
            is_first_line = false;
        }
        if is_first_line {
            return Err(create_error(1, BreakReason::MissingStart));
        }
        self.head.into_iter().for_each(|head| (self.on_entry)(LogEntry::FileEnd(head)));
        match file.compare_forms() {
            Some(FormComparison::Different) => Err(VerifyError::DifferentForms(path.to_owned())),
            _ => Ok(()),
        }
    }

    fn verify_line(&mut self, line: &Line<'_>, is_first_line: bool) -> Result<(), BreakReason> {
        if is_first_line {
            self.verify_start(line)?;
        }
        let head = self.head.as_mut().expect("the first start line sets the head");
        let previous_head = *head;
        if line.sequence != head.sequence {
            return Err(BreakReason::SequenceMismatch {
                expected: head.sequence,
                actual: line.sequence,
            });
        }
        head.advance_chain(line.hashed_text.as_bytes());
        if line.hash != head.previous_hash {
            return Err(BreakReason::HashMismatch);
        }
        let (report, end) = (&mut self.report, &mut self.end);
        end.is_final = end.is_final.and(Some(false));
        match line.kind {
            START_KIND if is_first_line => {}
            EVENT_KIND => {
                report.event_count += 1;
                report.unsigned_event_count += 1;
                end.max_time_ms = end.max_time_ms.max(split_event_time(line.body).unzip().0);
                (self.on_entry)(LogEntry::Event(line.body));
            }
            RESTART_KIND => {
                let RestartBody { unsigned_line_count, is_ring_missing, .. } = parse_body(line)?;
                report.late_signed_line_count =
                    report.late_signed_line_count.saturating_add(unsigned_line_count);
                (self.on_entry)(LogEntry::Restart);
                if is_ring_missing {
                    (self.on_entry)(LogEntry::MissingRing);
                }
            }
            CHECKPOINT_KIND => {
                let CheckpointBody { time_ms, public_key, signature, is_final } = parse_body(line)?;
                let message = previous_head.encode_checkpoint_message(time_ms);
                let signer = (self.find_signer)(&public_key, &message, &signature)
                    .ok_or(BreakReason::InvalidSignature(public_key))?;
                (self.on_entry)(LogEntry::Checkpoint(signer, time_ms, line.sequence));
                *end = LogEnd { is_final, max_time_ms: end.max_time_ms.max(Some(time_ms)) };
                report.checkpoint_count += 1;
                report.last_checkpoint_time_ms = Some(time_ms);
                report.unsigned_event_count = 0;
            }
            _ => return Err(BreakReason::MalformedLine),
        }
        Ok(())
    }

    /// Checks a file's first line. That of the oldest file anchors the chain.
    fn verify_start(&mut self, line: &Line<'_>) -> Result<(), BreakReason> {
        if line.kind != START_KIND {
            return Err(BreakReason::MissingStart);
        }
        let StartBody { format_version, previous_hash } = parse_body(line)?;
        let mut own_head = ChainHead { sequence: line.sequence, previous_hash };
        own_head.advance_chain(line.hashed_text.as_bytes());
        // A line that contradicts its own hash is damage, not a gap or a later format.
        if self.skips_damage && own_head != line.get_next_head() {
            return Err(BreakReason::MalformedLine);
        }
        if format_version != FORMAT_VERSION {
            return Err(BreakReason::UnsupportedFormat(format_version));
        }
        if self.head.is_none() {
            let head = self.head.insert(ChainHead { sequence: line.sequence, previous_hash });
            (self.on_entry)(LogEntry::Start(*head));
            self.report.first_sequence = line.sequence;
        }
        Ok(())
    }
}

fn parse_body<T: DeserializeOwned>(line: &Line<'_>) -> Result<T, BreakReason> {
    serde_json::from_str(line.body).map_err(|_| BreakReason::MalformedLine)
}
