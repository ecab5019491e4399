//! The chain across rotation, restarts, write failures and tampering.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use super::line::{ChainHead, Line};
use super::*;
use crate::StoreError;
use crate::faulty_file::FaultyFile;

const PUBLIC_KEY: [u8; 32] = [4; 32];

/// A keyed hash stands in for Ed25519, which the log treats as opaque.
fn sign_message(key: &[u8; 32], message: &[u8]) -> [u8; 64] {
    let mut signature = [0; 64];
    blake3::Hasher::new_keyed(key).update(message).finalize_xof().fill(&mut signature);
    signature
}

fn open_log(directory: impl AsRef<Path>, max_file_size: u64) -> AuditLog {
    let max_file_count = std::num::NonZeroUsize::new(3);
    open_with_options(directory, AuditOptions { max_file_size, max_file_count, min_free_bytes: 0 })
}

fn open_with_options(directory: impl AsRef<Path>, options: AuditOptions) -> AuditLog {
    let signer = CheckpointSigner::new(PUBLIC_KEY, |message| sign_message(&PUBLIC_KEY, message));
    AuditLog::open(directory, options, signer).unwrap()
}

fn verify_directory(directory: impl AsRef<Path>) -> Result<VerifyReport, VerifyError> {
    verify_log(directory, |public_key, message, signature| {
        *public_key == PUBLIC_KEY && *signature == sign_message(public_key, message)
    })
}

#[track_caller]
fn find_break(directory: &TempDir) -> (PathBuf, u64, BreakReason) {
    match verify_directory(directory) {
        Err(VerifyError::Broken { path, line_number, reason }) => (path, line_number, reason),
        result => panic!("expected a break, got {result:?}"),
    }
}

/// Creates a log of a start line, 2 events and a checkpoint. Returns its only file's content too.
fn create_signed_log() -> (TempDir, PathBuf, String) {
    let directory = TempDir::new().unwrap();
    let mut log = open_log(&directory, u64::MAX);
    log.append_events(&[r#"{"amount":1}"#, r#"{"text":"é\",\"hash\":\""}"#]).unwrap();
    log.write_checkpoint().unwrap();
    let path = AuditFile::new(directory.path(), 0).plain_path;
    let content = fs::read_to_string(&path).unwrap();
    (directory, path, content)
}

#[test]
fn lines_are_json_and_the_unsigned_tail_is_reported() {
    let (directory, path, _) = create_signed_log();
    open_log(&directory, u64::MAX).append_events(&["{}"]).unwrap();
    let report = verify_directory(&directory).unwrap();
    assert_eq!(
        (report.event_count, report.unsigned_event_count, report.checkpoint_count),
        (3, 1, 1)
    );

    let mut log = open_log(&directory, u64::MAX);
    log.write_checkpoint().unwrap();
    log.write_checkpoint().unwrap();
    let report = verify_directory(&directory).unwrap();
    assert_eq!((report.unsigned_event_count, report.checkpoint_count), (0, 2));
    assert_eq!(report.late_signed_line_count, 2);
    let content = fs::read_to_string(path).unwrap();
    let lines: Vec<serde_json::Value> = content.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(lines[1]["event"]["amount"], 1);
}

#[test]
fn rotation_bounds_retention_and_a_missing_file_is_a_break() {
    let directory = TempDir::new().unwrap();
    for _ in 0..10 {
        let mut log = open_log(&directory, 1000);
        (0..7).for_each(|_| log.append_events(&["{}", "{}"]).unwrap());
        log.write_checkpoint().unwrap();
    }
    let report = verify_directory(&directory).unwrap();
    let files = list_log_files(directory.path()).unwrap();
    assert_eq!(
        (files.len(), report.file_count, report.first_sequence),
        (3, 3, files[0].first_sequence)
    );
    assert!(report.first_sequence > 100);

    fs::remove_file(files[1].get_path()).unwrap();
    let reason = BreakReason::SequenceMismatch {
        expected: files[1].first_sequence,
        actual: files[2].first_sequence,
    };
    assert_eq!(find_break(&directory), (files[2].get_path(), 1, reason));
}

#[test]
fn default_retention_deletes_nothing_and_stops_at_the_reserve() {
    let directory = TempDir::new().unwrap();
    let open_with_reserve = |min_free_bytes| {
        let options = AuditOptions { max_file_size: 1, min_free_bytes, ..AuditOptions::default() };
        open_with_options(&directory, options)
    };
    (0..40).for_each(|_| open_with_reserve(0).append_events(&["{}"]).unwrap());
    let result = open_with_reserve(u64::MAX).append_events(&["{}"]);
    assert!(matches!(result, Err(StoreError::AuditVolumeFull { .. })), "{result:?}");
    open_with_reserve(0).append_events(&["{}"]).unwrap();
    let report = verify_directory(&directory).unwrap();
    assert_eq!((report.first_sequence, report.event_count), (0, 41));
}

#[test]
fn modification_at_every_offset_names_its_line() {
    let (directory, path, content) = create_signed_log();
    for offset in 0..content.len() - 1 {
        let mut bytes = content.clone().into_bytes();
        let line_number = 1 + bytes[..offset].iter().filter(|byte| **byte == b'\n').count() as u64;
        bytes[offset] ^= 1;
        fs::write(&path, bytes).unwrap();
        let (actual_path, actual_line_number, _) = find_break(&directory);
        assert_eq!((&actual_path, actual_line_number), (&path, line_number), "offset {offset}");
    }
}

#[test]
fn recomputed_chain_fails_at_the_checkpoint() {
    let (directory, path, content) = create_signed_log();
    let (mut head, mut bytes) = (ChainHead::default(), Vec::new());
    for text in content.replace("\"amount\":1", "\"amount\":2").lines() {
        let line = Line::parse(text.as_bytes()).unwrap();
        head.append_line(line.kind, line.body.as_bytes(), &mut bytes);
    }
    fs::write(&path, bytes).unwrap();
    assert_eq!(find_break(&directory), (path, 4, BreakReason::InvalidSignature(PUBLIC_KEY)));
}

#[test]
fn chain_continues_after_a_torn_last_line() {
    let (directory, path, content) = create_signed_log();
    for length in (content.find('\n').unwrap() + 1..content.len() - 1).step_by(11) {
        let bytes = &content.as_bytes()[..length];
        fs::write(&path, bytes).unwrap();
        let torn_report = verify_directory(&directory).unwrap();
        assert_eq!(torn_report.has_torn_last_line, !bytes.ends_with(b"\n"));

        open_log(&directory, u64::MAX).append_events(&["{}"]).unwrap();
        let report = verify_directory(&directory).unwrap();
        let newline_count = bytes.iter().filter(|byte| **byte == b'\n').count() as u64;
        assert_eq!((report.event_count, report.has_torn_last_line), (newline_count, false));
    }
}

#[test]
fn restart_keeps_the_evidence_of_a_modification() {
    let (directory, path, content) = create_signed_log();
    fs::write(&path, content.replace("amount", "amounts")).unwrap();
    open_log(&directory, u64::MAX).write_checkpoint().unwrap();
    assert_eq!(find_break(&directory), (path, 2, BreakReason::HashMismatch));
}

#[test]
fn verifier_accepts_crlf_blank_lines_and_a_byte_order_mark() {
    let (directory, path, content) = create_signed_log();
    let expected = verify_directory(&directory).unwrap();
    fs::write(path, format!("\u{feff}{}", content.replace('\n', "\r\n\r\n"))).unwrap();
    assert_eq!(verify_directory(&directory).unwrap(), expected);
    assert!(matches!(verify_directory(TempDir::new().unwrap()), Err(VerifyError::NoLogFiles(_))));
}

/// Found by the fuzz target `audit_log`: a restart began a second chain in such a file.
#[test]
fn chain_continues_in_a_file_that_an_editor_has_saved() {
    let (directory, path, content) = create_signed_log();
    for saved in [format!("\u{feff}{}", content.replace('\n', " \r\n")), content.trim_end().into()]
    {
        fs::write(&path, saved).unwrap();
        open_log(&directory, u64::MAX).write_checkpoint().unwrap();
        let report = verify_directory(&directory).unwrap();
        assert_eq!((report.checkpoint_count, report.late_signed_line_count), (2, 0));
    }
}

#[test]
fn invalid_event_rejects_its_batch() {
    let (directory, ..) = create_signed_log();
    let mut log = open_log(&directory, u64::MAX);
    for event in [&b""[..], b"[]", b"{\n}", b"{\xff}"] {
        let result = log.append_events(&[b"{}", event]);
        assert!(matches!(result, Err(StoreError::InvalidAuditEvent { index: 1 })));
    }
    assert_eq!(verify_directory(&directory).unwrap().event_count, 2);
}

#[test]
fn full_disk_at_every_operation_keeps_exactly_the_accepted_events() {
    let (directory, path, content) = create_signed_log();
    for (first_failure, failure_length) in
        (0..10).flat_map(|index| [(index, 1), (index, 2), (index, 5)])
    {
        fs::write(&path, &content).unwrap();
        let file = FaultyFile::from_bytes(content.clone().into_bytes());
        file.lock_state().failing_operations = first_failure..first_failure + failure_length;
        let mut log = open_log(&directory, u64::MAX);
        log.current_file.file = Box::new(file.clone());
        let (mut event_count, mut error_count) = (2, 0);
        for batch_length in [40, 1, 30, 1, 1, 1, 1, 1] {
            match log.append_events(&vec!["{}"; batch_length]) {
                Ok(()) => event_count += batch_length as u64,
                Err(_) => error_count += 1,
            }
            error_count += usize::from(log.write_checkpoint().is_err());
        }
        fs::write(&path, &file.lock_state().durable_bytes).unwrap();
        let report = verify_directory(&directory).unwrap();
        assert!(error_count > 0 && !report.has_torn_last_line);
        assert_eq!((report.event_count, report.unsigned_event_count), (event_count, 0));
    }
}

/// Returns a log whose 4 files hold one event each, apart from the first.
fn create_rotated_log(directory: &TempDir) -> (AuditLog, Vec<AuditFile>) {
    let options = AuditOptions { max_file_size: 1, max_file_count: None, min_free_bytes: 0 };
    let mut log = open_with_options(directory, options);
    (0..3).for_each(|_| log.append_events(&["{}"]).unwrap());
    (log, list_log_files(directory.path()).unwrap())
}

#[test]
fn compressed_files_verify_and_continue_the_chain() {
    let directory = TempDir::new().unwrap();
    let (_, files) = create_rotated_log(&directory);
    let expected = verify_directory(&directory).unwrap();
    let plain_content = fs::read(files[1].get_path()).unwrap();
    files.iter().for_each(|file| file.compress().unwrap());
    assert!(files.iter().all(|file| file.get_path().extension().unwrap() == "zst"));
    assert_eq!(verify_directory(&directory).unwrap(), expected);

    // A crash during the compression leaves both forms.
    fs::write(&files[1].plain_path, plain_content).unwrap();
    assert_eq!(verify_directory(&directory).unwrap(), expected);

    open_log(&directory, u64::MAX).append_events(&["{}"]).unwrap();
    let report = verify_directory(&directory).unwrap();
    assert_eq!((report.file_count, report.event_count), (5, 4));

    let compressed_content = fs::read(files[2].get_path()).unwrap();
    fs::write(files[2].get_path(), &compressed_content[..compressed_content.len() - 1]).unwrap();
    let (path, _, reason) = find_break(&directory);
    assert_eq!((path, reason), (files[2].get_path(), BreakReason::DamagedCompression));
}

/// A repeated copy or a restored backup puts the plain form of an open file beside the closed one.
#[test]
fn partial_plain_form_neither_hides_nor_replaces_the_compressed_one() {
    for file_index in [1, 3] {
        let directory = TempDir::new().unwrap();
        let (_, files) = create_rotated_log(&directory);
        let file = &files[file_index];
        let content = fs::read(file.get_path()).unwrap();
        file.compress().unwrap();
        fs::write(&file.plain_path, &content[..content.len() / 2]).unwrap();
        assert_eq!(verify_directory(&directory).unwrap().event_count, 3);
        drop(open_log(&directory, u64::MAX));
        file.compress().unwrap();
        assert_eq!(zstd::decode_all(&*fs::read(file.get_path()).unwrap()).unwrap(), content);
        assert_eq!(verify_directory(&directory).unwrap().event_count, 3);
    }
}

#[test]
fn compression_keeps_both_of_two_different_forms() {
    let directory = TempDir::new().unwrap();
    let (_, files) = create_rotated_log(&directory);
    let other_content = fs::read(files[2].get_path()).unwrap();
    files[2].compress().unwrap();
    fs::rename(files[2].get_path(), files[1].plain_path.with_added_extension("zst")).unwrap();
    let content = fs::read(&files[1].plain_path).unwrap();
    assert!(matches!(verify_directory(&directory), Err(VerifyError::DifferentForms(_))));

    files[1].compress().unwrap();
    assert_eq!(zstd::decode_all(&*fs::read(files[1].get_path()).unwrap()).unwrap(), other_content);
    let subdirectory = crate::file::list_directory(directory.path()).unwrap().pop().unwrap();
    assert_eq!(fs::read(list_log_files(&subdirectory).unwrap()[0].get_path()).unwrap(), content);
}

#[test]
fn open_file_has_a_checkpoint_when_its_predecessors_are_archived() {
    let directory = TempDir::new().unwrap();
    let (_log, files) = create_rotated_log(&directory);
    files[..3].iter().for_each(|file| file.remove().unwrap());
    assert_eq!(verify_directory(&directory).unwrap().checkpoint_count, 1);
}

#[test]
fn crash_before_the_first_write_of_a_rotated_file_leaves_one_chain() {
    for content in [&[][..], &[0; 600]] {
        let directory = TempDir::new().unwrap();
        let (_, files) = create_rotated_log(&directory);
        fs::write(&files[3].plain_path, content).unwrap();
        assert_eq!(verify_directory(&directory).unwrap().event_count, 2);
        let (_, files) = create_rotated_log(&directory);
        assert_eq!(verify_directory(&directory).unwrap().event_count, 5);

        // A file is compressed only once its successor is durable, so this is a loss.
        files[4].compress().unwrap();
        fs::write(&files[5].plain_path, content).unwrap();
        assert_eq!(find_break(&directory), (files[5].get_path(), 1, BreakReason::MissingStart));
    }
}

#[test]
fn closed_file_is_written_again_after_a_failed_sync() {
    let directory = TempDir::new().unwrap();
    let options = AuditOptions { max_file_size: 1000, max_file_count: None, min_free_bytes: 0 };
    let mut log = open_with_options(&directory, options);
    let path = AuditFile::new(directory.path(), 0).plain_path;
    let file = FaultyFile::from_bytes(fs::read(&path).unwrap());
    log.current_file.file = Box::new(file.clone());
    log.append_events(&["{}"; 20]).unwrap();
    drop(log.start_sync().unwrap());
    log.append_events(&["{}"]).unwrap();
    let durable_bytes = file.lock_state().durable_bytes.clone();
    file.lock_state().cached_bytes = durable_bytes;
    log.finish_sync(false);
    assert_eq!((log.get_open_sequence(), log.is_durable()), (0, false));

    log.start_sync().unwrap().run().unwrap();
    log.finish_sync(true);
    assert!(log.get_open_sequence() > 0 && log.is_durable());
    fs::write(&path, &file.lock_state().cached_bytes).unwrap();
    assert_eq!(verify_directory(&directory).unwrap().event_count, 21);
}

#[test]
fn failed_write_after_a_failed_sync_keeps_the_written_lines() {
    let (directory, _, content) = create_signed_log();
    let file = FaultyFile::from_bytes(content.into_bytes());
    let mut log = open_log(&directory, u64::MAX);
    log.current_file.file = Box::new(file.clone());
    log.append_events(&["{}"; 20]).unwrap();
    drop(log.start_sync().unwrap());
    log.finish_sync(false);
    let expected = file.lock_state().cached_bytes.clone();
    let operation_count = file.lock_state().operation_count;
    file.lock_state().failing_operations = operation_count..operation_count + 1;
    log.append_events(&["{}"; 100]).unwrap_err();
    assert!(file.lock_state().cached_bytes == expected);
}

#[test]
fn verifier_tolerates_concurrent_archiving() {
    let directory = TempDir::new().unwrap();
    let (_log, files) = create_rotated_log(&directory);
    let report = verify_log(&directory, |_, _, _| {
        files[..2].iter().for_each(|file| file.remove().unwrap());
        files[2].compress().is_ok()
    });
    assert_eq!(report.unwrap().first_sequence, files[2].first_sequence);
}

#[test]
fn full_volume_is_writable_only_with_a_retention() {
    let directory = TempDir::new().unwrap();
    drop(create_rotated_log(&directory));
    let options = AuditOptions { max_file_size: 1, max_file_count: None, min_free_bytes: u64::MAX };
    let result = open_with_options(&directory, options).check_writable();
    assert!(matches!(result, Err(StoreError::AuditVolumeFull { .. })), "{result:?}");

    let max_file_count = std::num::NonZeroUsize::new(1000);
    let mut log = open_with_options(&directory, AuditOptions { max_file_count, ..options });
    (0..10).for_each(|_| log.append_events(&["{}"]).unwrap());
    while log.is_rotating() {
        log.start_sync().unwrap().run().unwrap();
        log.finish_sync(true);
    }
    assert_eq!(verify_directory(&directory).unwrap().file_count, 4);
}

/// Signatures are released until the node learns that the log is not writable.
#[test]
fn full_volume_accepts_the_events_in_flight() {
    let directory = TempDir::new().unwrap();
    let options =
        AuditOptions { max_file_size: 1 << 20, max_file_count: None, min_free_bytes: u64::MAX };
    let mut log = open_with_options(&directory, options);
    while log.check_writable().is_ok() {
        log.append_events(&["{}"; 10]).unwrap();
    }
    assert!(log.current_file.get_length() > 900_000);
    (0..30).for_each(|_| log.append_events(&["{}"; 10]).unwrap());
}

/// A rotation needs free space, so it cannot be the only way to gain some.
#[test]
fn new_retention_applies_when_the_log_opens_on_a_full_volume() {
    let directory = TempDir::new().unwrap();
    let (_, files) = create_rotated_log(&directory);
    let max_file_count = std::num::NonZeroUsize::new(3);
    let options =
        AuditOptions { max_file_count, min_free_bytes: u64::MAX, ..AuditOptions::default() };
    drop(open_with_options(&directory, options));
    assert_eq!(verify_directory(&directory).unwrap().first_sequence, files[1].first_sequence);
}

/// D2
#[test]
fn file_that_changes_under_the_log_is_written_again_and_reported() {
    let changes: [fn(&Path); 5] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
        |path| fs::write(path, "").unwrap(),
        |path| fs::write(path, fs::read_to_string(path).unwrap().replace('1', "2")).unwrap(),
        |path| {
            fs::write(path.with_extension("new"), "{}").unwrap();
            fs::rename(path.with_extension("new"), path).unwrap();
        },
    ];
    for change_file in changes {
        let (directory, path, _) = create_signed_log();
        let mut log = open_log(&directory, u64::MAX);
        log.append_events(&["{}"]).unwrap();
        assert_eq!(log.take_changed_path(), None);
        change_file(&path);
        log.append_events(&["{}"]).unwrap();
        assert_eq!(log.take_changed_path(), Some(path));
        assert_eq!(verify_directory(&directory).unwrap().event_count, 4);
        let signer = CheckpointSigner::new(PUBLIC_KEY, |_| [0; 64]);
        let second_log = AuditLog::open(&directory, AuditOptions::default(), signer);
        assert!(matches!(second_log, Err(StoreError::Locked { .. })));
    }
}

/// D2
#[test]
fn synced_lines_are_compressed_in_memory_and_restore_a_truncated_file() {
    let directory = TempDir::new().unwrap();
    let mut log = open_log(&directory, u64::MAX);
    for _ in 0..20 {
        log.write_checkpoint().unwrap();
        log.append_events(&[r#"{"event":"signed"}"#; 1000]).unwrap();
    }
    let path = AuditFile::new(directory.path(), 0).plain_path;
    let (expected, copy) = (fs::read(&path).unwrap(), &log.current_file.content);
    let memory_bytes = copy.tail.capacity() + copy.compressed_chunks.concat().len();
    assert!(memory_bytes < expected.len() / 2, "{memory_bytes} of {} bytes", expected.len());

    fs::write(&path, "").unwrap();
    log.write_checkpoint().unwrap();
    assert!(fs::read(&path).unwrap().starts_with(&expected));
    assert_eq!(verify_directory(&directory).unwrap().event_count, 20_000);
}

fn list_entries(directory: &TempDir) -> Vec<String> {
    let mut entries = Vec::new();
    read_log(
        directory.path(),
        |_, _, _| Some(()),
        |entry| match entry {
            LogEntry::Event(text) | LogEntry::UnchainedEvent(text) => {
                entries.push(text.replace(' ', ""))
            }
            LogEntry::Error(_) => entries.push("error".into()),
            LogEntry::Checkpoint(..)
            | LogEntry::Restart
            | LogEntry::MissingEnd
            | LogEntry::MissingRing
            | LogEntry::Start(_)
            | LogEntry::FileEnd(_) => {}
        },
    );
    entries
}

#[test]
fn reading_continues_after_a_missing_and_after_a_modified_file() {
    let directory = TempDir::new().unwrap();
    let options = AuditOptions { max_file_size: 1000, max_file_count: None, min_free_bytes: 0 };
    let mut log = open_with_options(&directory, options);
    (0..5).for_each(|index| log.append_events(&[format!("{{{index:1000}}}")]).unwrap());
    log.write_checkpoint().unwrap();
    let files = list_log_files(directory.path()).unwrap();
    files[1].remove().unwrap();
    let path = files[3].get_path();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(" 3}", " 9}")).unwrap();
    assert_eq!(list_entries(&directory), ["{0}", "error", "{2}", "error", "{4}"]);
}

#[test]
fn reading_continues_after_a_page_that_a_power_loss_has_zeroed() {
    for offset in [0, 4096] {
        let directory = TempDir::new().unwrap();
        let (mut log, _) = create_rotated_log(&directory);
        log.append_events(&["{}"; 200]).unwrap();
        drop(log);
        let path = list_log_files(directory.path()).unwrap().pop().unwrap().get_path();
        let mut content = fs::read(&path).unwrap();
        content[offset..offset + 4096].fill(0);
        fs::write(&path, content).unwrap();
        open_log(&directory, u64::MAX).append_events(&["{1}"]).unwrap();
        let mut entries = list_entries(&directory);
        entries.dedup();
        assert_eq!(entries, ["{}", "error", "{}", "{1}"]);
    }
}

#[test]
fn power_loss_after_two_unsynced_rotations_leaves_one_chain() {
    let directory = TempDir::new().unwrap();
    let (_, files) = create_rotated_log(&directory);
    files[2..].iter().for_each(|file| fs::write(&file.plain_path, "").unwrap());
    open_log(&directory, u64::MAX).append_events(&["{1}"]).unwrap();
    assert_eq!(list_entries(&directory), ["{}", "{1}"]);
}

#[test]
fn reading_continues_in_a_file_without_a_start_line() {
    let (directory, path, _) = create_signed_log();
    fs::write(path, "").unwrap();
    open_log(&directory, u64::MAX).append_events(&["{1}"]).unwrap();
    assert_eq!(list_entries(&directory), ["error", "{1}"]);
}

#[test]
fn reading_continues_after_a_bit_flip_at_every_offset_of_a_start_line() {
    let directory = TempDir::new().unwrap();
    open_log(&directory, u64::MAX).append_events(&["{1}", "{2}", "{3}"]).unwrap();
    let path = list_log_files(directory.path()).unwrap()[0].get_path();
    let content = fs::read(&path).unwrap();
    for bit_index in 0..8 * content.iter().position(|byte| *byte == b'\n').unwrap() {
        let mut damaged_content = content.clone();
        damaged_content[bit_index / 8] ^= 1 << (bit_index % 8);
        // The hash has the same value in upper case.
        if damaged_content.eq_ignore_ascii_case(&content) {
            continue;
        }
        fs::write(&path, damaged_content).unwrap();
        let entries = list_entries(&directory).concat();
        assert!(entries.starts_with("error") && entries.ends_with("{3}"), "{bit_index}: {entries}");
    }
}

#[test]
fn damage_at_any_offset_of_a_line_does_not_hide_the_next_event() {
    let directory = TempDir::new().unwrap();
    open_log(&directory, u64::MAX).append_events(&["{1}", "{2}", "{3}"]).unwrap();
    let path = list_log_files(directory.path()).unwrap()[0].get_path();
    let content = fs::read_to_string(&path).unwrap();
    let line = content.lines().find(|line| line.contains("{1}")).unwrap();
    let replace_byte = |index: usize| {
        ["0", "x"].map(|text| format!("{}{text}{}", &line[..index], &line[index + 1..]))
    };
    for damaged_line in (0..line.len()).flat_map(replace_byte).chain([String::new()]) {
        fs::write(&path, content.replace(line, &damaged_line)).unwrap();
        let entries = list_entries(&directory).concat();
        assert!(entries.ends_with("{2}{3}"), "{damaged_line}: {entries}");
        assert_eq!(entries.starts_with("error"), damaged_line != line, "{damaged_line}");
        assert!(!entries.contains(['0', 'x']), "{damaged_line}: {entries}");
    }
}

/// The failed sync of an earlier process leaves lines only in clean pages, which no sync writes.
#[test]
fn start_writes_the_lines_of_the_open_file_again() {
    let (directory, path, content) = create_signed_log();
    let mut log = open_log(&directory, u64::MAX);
    let device = FaultyFile::from_bytes(vec![0; content.len()]);
    log.current_file.file = Box::new(device.clone());
    log.write_checkpoint().unwrap();
    fs::write(path, &device.lock_state().durable_bytes).unwrap();
    assert_eq!(verify_directory(&directory).unwrap().event_count, 2);
}

#[test]
fn start_writes_the_closed_plain_files_again() {
    let directory = TempDir::new().unwrap();
    let (_, files) = create_rotated_log(&directory);
    for file in &files {
        fs::File::open(file.get_path()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    drop(open_log(&directory, u64::MAX));
    for file in &files[..3] {
        assert_ne!(file.read_metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
    }
    assert_eq!(verify_directory(&directory).unwrap().event_count, 3);
}

/// D2
#[test]
fn failed_rewrite_is_reported_once_and_leaves_the_file_in_the_log() {
    let (directory, path, _) = create_signed_log();
    let mut log = open_log(&directory, u64::MAX);
    fs::create_dir(path.with_added_extension("tmp")).unwrap();
    fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    for expected in [Some(path), None] {
        log.append_events(&["{}"]).unwrap_err();
        assert_eq!(log.take_changed_path(), expected);
    }
    assert_eq!(verify_directory(&directory).unwrap().event_count, 2);
}

/// D2: `/dev/shm` is another device.
#[cfg(target_os = "linux")]
#[test]
fn log_continues_on_another_device_only_if_that_has_a_copy() {
    let (old_volume, path, content) = create_signed_log();
    let (parent, new_volume) = (TempDir::new().unwrap(), TempDir::new_in("/dev/shm").unwrap());
    let link = parent.path().join("audit");
    std::os::unix::fs::symlink(&old_volume, &link).unwrap();
    let mut log = open_log(&link, u64::MAX);
    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&new_volume, &link).unwrap();
    let result = log.append_events(&["{}"]);
    assert!(matches!(result, Err(StoreError::OtherDevice { .. })), "{result:?}");
    fs::write(link.join(path.file_name().unwrap()), content).unwrap();
    log.append_events(&["{}"]).unwrap();
    assert_eq!(verify_directory(&new_volume).unwrap().event_count, 3);
}

#[test]
fn file_that_one_listing_misses_causes_no_gap() {
    for sequences in
        [[&[0, 9][..], &[0, 9, 20], &[0, 5, 9, 20]], [&[0, 5, 9], &[0, 5, 9], &[0, 9, 20]]]
    {
        let create_file = |sequence: &u64| AuditFile::new(Path::new(""), *sequence);
        let mut listings =
            sequences.into_iter().map(|listing| listing.iter().map(create_file).collect());
        let files = files::merge_listings(|| Ok(listings.next().unwrap())).unwrap();
        assert_eq!(Vec::from_iter(files.iter().map(|file| file.first_sequence)), [0, 5, 9]);
    }
}

#[test]
fn reading_continues_after_an_untrusted_checkpoint() {
    let (directory, ..) = create_signed_log();
    open_log(&directory, u64::MAX).append_events(&["{1}"]).unwrap();
    let mut last_event = String::new();
    read_log(
        directory.path(),
        |_, _, _| None::<()>,
        |entry| {
            if let LogEntry::Event(text) = entry {
                last_event = text.into();
            }
        },
    );
    assert_eq!(last_event, "{1}");
}

#[test]
fn closed_file_that_cannot_be_rewritten_does_not_prevent_a_start() {
    let directory = TempDir::new().unwrap();
    let (_, files) = create_rotated_log(&directory);
    // Each read of a directory fails, and no user can write to a program that is running.
    let paths = [0, 1].map(|index| files[index].get_path());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::create_dir(&paths[0]).unwrap();
    // A descriptor that this process had open for writing could reach the child of another test.
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("/bin/sh").arg(&paths[1]).status().unwrap().success());
    let stdin = std::process::Stdio::piped();
    let mut program = std::process::Command::new(&paths[1]).stdin(stdin).spawn().unwrap();
    open_log(&directory, u64::MAX).write_checkpoint().unwrap();
    program.wait().unwrap();
    assert!(paths[0].is_dir() && files[1].is_compressed());
}

#[test]
fn replay_skips_only_an_event_that_the_file_has_with_the_same_or_a_later_time() {
    let directory = TempDir::new().unwrap();
    let format_event = |time_ms: u64| format!(r#"{{"time_ms":{time_ms},"event":"erased"}}"#);
    let mut log = open_log(&directory, u64::MAX);
    log.append_events(&[format_event(20)]).unwrap();
    let events = [10, 20, 30, 25, 40].map(format_event);
    assert_eq!(log.append_missing_events(events.into()).unwrap(), 2);
}
