//! D2: changes that another process makes while this one writes the same file.

use super::*;
use crate::audit::{AuditLog, AuditOptions, CheckpointSigner, verify_log};
use crate::file::open_writable;
use crate::file::tests::TRUNCATED_ENTRY_NAME;
use crate::{ClusterStatePart, DataDirectory, SealingKey, ShareStore};

/// The file has 8 KiB of data, and then 8 KiB of zeros.
const FILE_LENGTH: u64 = 16_384;
/// Ranges inside the file, up to its end, from its end and past its end.
const WRITE_OFFSETS: [u64; 4] = [8192, FILE_LENGTH - 512, FILE_LENGTH, FILE_LENGTH + 4096];

/// Runs `change_file` after the check that precedes a write, and returns whether a sync then fails.
fn is_change_detected(offset: u64, change_file: impl FnOnce(&File, &Path)) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    fs::write(&path, [[1; 8192], [0; 8192]].concat()).unwrap();
    let watched_file =
        WatchedFile::new(open_writable(&path).unwrap(), &path, FileStamp::read(&path))
            .watch_writers();
    let end = offset + 512;
    let _ = watched_file.modify_file(
        offset..end,
        |length| length.max(end),
        |file| {
            change_file(file, &path);
            file.write_bytes(offset, &[2; 512])
        },
    );
    watched_file.sync_writes().is_err()
}

#[test]
fn truncation_during_a_write_is_detected() {
    for offset in WRITE_OFFSETS {
        assert!(!is_change_detected(offset, |_, path| drop(fs::read(path))), "offset {offset}");
        for length in [0, 512, 8191] {
            // Like `truncate(2)`, this opens no descriptor.
            let is_detected = is_change_detected(offset, |file, _| file.set_len(length).unwrap());
            assert!(is_detected, "offset {offset}, length {length}");
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn overwrite_during_a_write_is_detected() {
    for offset in WRITE_OFFSETS {
        let is_detected = is_change_detected(offset, |_, path| {
            open_writable(path).unwrap().write_bytes(5000, &[3]).unwrap();
        });
        assert!(is_detected, "offset {offset}");
    }
}

#[test]
fn truncation_between_a_rename_and_its_sync_is_detected() {
    let root = tempfile::tempdir().unwrap();
    let directory =
        DataDirectory::initialize(&root, [1; 16], 1, &SealingKey::generate(), &[2; 32]).unwrap();
    let mut store = ShareStore::open(&directory, |_, _| {}).unwrap().0;
    TRUNCATED_ENTRY_NAME.set(Some("shares"));
    store.rewrite_file(&directory, [([0; 40], b"share")].into_iter()).unwrap();

    TRUNCATED_ENTRY_NAME.set(Some("cluster-state"));
    directory.write_cluster_state(ClusterStatePart::Base, b"state").unwrap();

    TRUNCATED_ENTRY_NAME.set(Some(".jsonl"));
    let (audit_path, signer) =
        (root.path().join("audit"), CheckpointSigner::new([0; 32], |_| [0; 64]));
    let mut log = AuditLog::open(&audit_path, AuditOptions::default(), signer).unwrap();
    log.append_events(&["{}"]).unwrap();
    log.write_checkpoint().unwrap();
    let detections = [
        store.find_changed_file().is_some(),
        directory.find_changed_file().is_some(),
        verify_log(&audit_path, |_, _, _| true).is_ok(),
    ];
    assert_eq!(detections, [true; 3]);
}
