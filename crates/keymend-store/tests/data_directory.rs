//! The public interface on a real file system.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use keymend_store::ClusterStatePart::Base;
use keymend_store::inspect::DirectoryReader;
use keymend_store::*;
use tempfile::TempDir;

const CLUSTER_ID: [u8; 16] = [1; 16];
const SEED: [u8; 32] = [2; 32];

fn create_sealing_key() -> SealingKey {
    SealingKey::from_bytes(&[3; 32])
}

fn initialize_directory(path: impl AsRef<Path>) -> Result<DataDirectory, StoreError> {
    DataDirectory::initialize(path, CLUSTER_ID, 7, &create_sealing_key(), &SEED)
}

fn open_directory(path: impl AsRef<Path>) -> Result<DataDirectory, StoreError> {
    DataDirectory::open(path, CLUSTER_ID, 7, &create_sealing_key())
}

fn open_store(directory: &DataDirectory) -> (ShareStore, OpenReport) {
    ShareStore::open(directory, |_, _| {}).unwrap()
}

fn create_put(index: u8, value: &[u8]) -> WriteOperation<'_> {
    WriteOperation::Put { key: [index; 40], value }
}

/// Returns a directory whose key 0 has the value `b"first share"`, and its share file's path.
fn create_populated_directory() -> (TempDir, DataDirectory, PathBuf) {
    let path = TempDir::new().unwrap();
    let directory = initialize_directory(&path).unwrap();
    open_store(&directory).0.write_batch(&[create_put(0, b"first share")]).unwrap();
    let share_path = path.path().join(SHARE_FILE_NAME);
    (path, directory, share_path)
}

fn read_files(path: impl AsRef<Path>) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn modify_file(path: &Path, modify_bytes: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(path).unwrap();
    modify_bytes(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn unseal_all_values(path: &TempDir) -> Vec<Vec<u8>> {
    let reader = DirectoryReader::open(path, &create_sealing_key()).unwrap();
    reader.unseal_all_values().unwrap().iter().map(|record| record.value.to_vec()).collect()
}

/// Erases the damage that the keys with `indexes` supersede, and returns what is retained.
fn erase_damage(store: &mut ShareStore, indexes: &[u8]) -> DamageReport {
    store.examine_damage().unwrap();
    erase_damage_at(store, indexes, 0);
    store.report_damage()
}

/// Names the keys of `indexes` as replaced, at second `time_s` of a simulated clock.
fn erase_damage_at(store: &mut ShareStore, indexes: &[u8], time_s: u64) {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    let keys = indexes.iter().map(|index| [*index; 40]).collect();
    store.erase_superseded_damage(&keys, || *START_TIME + Duration::from_secs(time_s)).unwrap();
}

/// V1: a suspended process makes no calls, and its first answer afterwards can precede the pause.
#[test]
fn set_aside_file_needs_all_its_keys_again_after_a_process_suspension() {
    let (path, directory, share_path) = create_populated_directory();
    let (mut store, _) = open_store(&directory);
    store.write_batch(&[create_put(1, b"second share")]).unwrap();
    let set_aside_path = path.path().join("shares.replaced-0");
    fs::copy(share_path, &set_aside_path).unwrap();
    erase_damage(&mut store, &[0]);
    erase_damage_at(&mut store, &[0, 1], 30);
    assert!(set_aside_path.exists());
    erase_damage_at(&mut store, &[1], 31);
    assert_eq!(store.list_retained_keys(), [[0; 40]]);
    erase_damage_at(&mut store, &[0], 32);
    assert!(!set_aside_path.exists());
}

/// V1: key 0 can have lost its other shares while key 1 kept the file.
#[test]
fn set_aside_file_needs_all_its_keys_again_after_a_pause() {
    let (path, directory, share_path) = create_populated_directory();
    let (mut store, _) = open_store(&directory);
    store.write_batch(&[create_put(1, b"second share")]).unwrap();
    let set_aside_path = path.path().join("shares.replaced-0");
    fs::copy(share_path, &set_aside_path).unwrap();
    erase_damage(&mut store, &[0]);
    (0..20).for_each(|time_s| erase_damage_at(&mut store, &[], time_s));
    erase_damage_at(&mut store, &[1], 20);
    assert_eq!(store.list_retained_keys(), [[0; 40]]);
    assert!(set_aside_path.exists());
    erase_damage_at(&mut store, &[0], 21);
    assert!(!set_aside_path.exists());
}

#[test]
fn sealing_key_parses_file_variants_and_names_errors() {
    let key = SealingKey::generate();
    let hex = key.encode_hex().to_string();
    assert_ne!(*SealingKey::generate().encode_hex(), hex);
    assert_eq!(format!("{key:?}"), "SealingKey(<redacted>)");
    for text in [format!("\u{feff}\r\n 0x{hex}\r\n\r\n"), format!("0x{hex}").to_uppercase()] {
        assert_eq!(*SealingKey::parse_hex(&text).unwrap().encode_hex(), hex);
    }
    for (text, expected) in [
        (String::new(), SealingKeyError::InvalidLength { digit_count: 0 }),
        (format!("{hex}0"), SealingKeyError::InvalidLength { digit_count: 65 }),
        (format!("{hex}\n{hex}"), SealingKeyError::InvalidCharacter { index: 64 }),
        (format!("0x0x{hex}"), SealingKeyError::InvalidCharacter { index: 1 }),
    ] {
        assert_eq!(SealingKey::parse_hex(&text).unwrap_err(), expected);
    }
}

#[test]
fn uninitialized_directory_is_refused_and_can_be_initialized() {
    let path = TempDir::new().unwrap();
    let absent_path = path.path().join("volume/node");
    for path in [path.path(), &absent_path] {
        assert!(matches!(open_directory(path), Err(StoreError::NotInitialized { .. })));
    }
    assert!(read_files(&path).is_empty());
    fs::create_dir(path.path().join("lost+found")).unwrap();
    for path in [path.path(), &absent_path] {
        initialize_directory(path).unwrap();
        assert_eq!(*open_directory(path).unwrap().get_incarnation_seed(), SEED);
    }
}

#[test]
fn refusals_change_nothing() {
    let (path, directory, _) = create_populated_directory();
    let store = open_store(&directory).0;
    let files = read_files(&path);
    assert!(matches!(ShareStore::open(&directory, |_, _| {}), Err(StoreError::Locked { .. })));
    drop(directory);
    assert!(matches!(open_directory(&path), Err(StoreError::Locked { .. })));
    drop(store);

    assert!(matches!(initialize_directory(&path), Err(StoreError::NotEmpty { .. })));
    let result = DataDirectory::open(&path, CLUSTER_ID, 7, &SealingKey::generate());
    assert!(matches!(result, Err(StoreError::WrongSealingKey { .. })));
    let result = DataDirectory::open(&path, CLUSTER_ID, 8, &create_sealing_key());
    assert!(matches!(result, Err(StoreError::WrongNode { expected: 8, actual: 7, .. })));
    let result = DataDirectory::open(&path, [9; 16], 7, &create_sealing_key());
    assert!(matches!(result, Err(StoreError::WrongCluster { actual: CLUSTER_ID, .. })));
    assert!(read_files(&path) == files);
}

#[test]
fn damaged_or_newer_identity_is_refused() {
    const NEXT_FORMAT: u32 = DIRECTORY_FORMAT_VERSION + 1;
    let (path, ..) = create_populated_directory();
    let identity_path = path.path().join("identity");
    for offset in 0..fs::read(&identity_path).unwrap().len() {
        modify_file(&identity_path, |bytes| bytes[offset] ^= 1);
        assert!(
            matches!(open_directory(&path), Err(StoreError::DamagedIdentity { .. })),
            "{offset}"
        );
        modify_file(&identity_path, |bytes| bytes[offset] ^= 1);
    }
    modify_file(&identity_path, |bytes| {
        bytes[8] = NEXT_FORMAT as u8;
        let checksum = blake3::hash(&bytes[..48]);
        bytes[48..64].copy_from_slice(&checksum.as_bytes()[..16]);
    });
    assert!(matches!(
        open_directory(&path),
        Err(StoreError::UnsupportedFormat { version: NEXT_FORMAT, .. })
    ));
}

#[test]
fn files_are_private_and_sealed() {
    let (path, directory, _) = create_populated_directory();
    directory.write_cluster_state(Base, b"state").unwrap();
    let files = read_files(&path);
    assert_eq!(files.len(), 3);
    for (path, bytes) in files {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        for secret in [&SEED[..], &[3; 32], b"first share"] {
            assert!(!bytes.windows(secret.len()).any(|window| window == secret));
        }
    }
}

#[test]
fn damaged_cluster_state_reads_as_absent() {
    let (path, directory, _) = create_populated_directory();
    assert_eq!(directory.read_cluster_state(Base), None);
    for state in [&b"long first state"[..], b"second"] {
        directory.write_cluster_state(Base, state).unwrap();
        assert_eq!(directory.read_cluster_state(Base).unwrap().bytes, state);
    }
    modify_file(&path.path().join("cluster-state"), |bytes| bytes[bytes.len() - 1] ^= 1);
    assert_eq!(directory.read_cluster_state(Base), None);
}

/// T1: a writer of the volume can put this node's header before the MAC of another file.
#[test]
fn cluster_state_of_another_node_cluster_or_sealing_key_reads_as_absent() {
    const HEADER_LENGTH: usize = 64;
    let (sealing_key, other_key) = (SealingKey::generate(), SealingKey::generate());
    let write_state = |cluster_id, node_id, sealing_key| {
        let path = tempfile::tempdir().unwrap();
        let directory =
            DataDirectory::initialize(path.path(), cluster_id, node_id, sealing_key, &SEED)
                .unwrap();
        directory.write_cluster_state(Base, b"state").unwrap();
        (path.path().join("cluster-state"), directory, path)
    };
    let (state_path, directory, _guard) = write_state(CLUSTER_ID, 1, &sealing_key);
    for (cluster_id, node_id, sealing_key, is_accepted) in [
        (CLUSTER_ID, 1, &sealing_key, true),
        (CLUSTER_ID, 2, &sealing_key, false),
        ([3; 16], 1, &sealing_key, false),
        (CLUSTER_ID, 1, &other_key, false),
    ] {
        let other = fs::read(&write_state(cluster_id, node_id, sealing_key).0).unwrap();
        modify_file(&state_path, |bytes| {
            bytes[HEADER_LENGTH..].copy_from_slice(&other[HEADER_LENGTH..])
        });
        let expected = StoredClusterState { bytes: b"state".into(), is_unauthenticated: false };
        assert_eq!(directory.read_cluster_state(Base), is_accepted.then_some(expected));
    }
}

#[test]
fn value_length_limit_rejects_the_whole_batch() {
    let (_path, directory, _) = create_populated_directory();
    let mut store = open_store(&directory).0;
    let value = vec![5; MAX_VALUE_LENGTH + 1];
    let result = store.write_batch(&[create_put(200, b""), create_put(1, &value)]);
    assert!(matches!(result, Err(StoreError::ValueTooLarge { length: 65_537 })));
    // These records cross the scanner's read boundaries.
    store
        .write_batch(&(0..20).map(|index| create_put(index, &value[1..])).collect::<Vec<_>>())
        .unwrap();
    assert_eq!(store.get_record_count(), 20);
    drop(store);
    let mut values = Vec::new();
    ShareStore::open(&directory, |_, value| values.push(value.to_vec())).unwrap();
    assert!(values == vec![&value[1..]; 20]);
}

/// V5.
#[test]
fn replaced_deleted_and_damaged_values_are_unreadable_with_the_sealing_key() {
    let (path, directory, share_path) = create_populated_directory();
    modify_file(&share_path, |bytes| bytes[4096 + 80] ^= 0x20);
    assert_eq!(unseal_all_values(&path), [b"First share"]);
    let (mut store, report) = open_store(&directory);
    assert_eq!(report, OpenReport { damaged_record_count: 1, ..OpenReport::default() });
    erase_damage(&mut store, &[0]);
    assert!(unseal_all_values(&path).is_empty());

    store.write_batch(&[create_put(0, b"old"), create_put(1, b"deleted")]).unwrap();
    assert_eq!(unseal_all_values(&path).len(), 2);
    store.write_batch(&[create_put(0, b"new"), WriteOperation::Delete { key: [1; 40] }]).unwrap();
    assert_eq!(unseal_all_values(&path), [b"new"]);
}

/// D1, V5.
#[test]
fn file_without_an_intact_header_or_record_is_kept_until_the_recovery() {
    let (path, directory, share_path) = create_populated_directory();
    modify_file(&share_path, |bytes| {
        [0, 4096 + 80].into_iter().for_each(|offset| bytes[offset] ^= 0x20)
    });
    let mut store = open_store(&directory).0;
    store.write_batch(&[create_put(0, b"new")]).unwrap();
    store.sync_erasures().unwrap();
    assert_eq!(unseal_all_values(&path), [&b"First share"[..], b"new"]);
    erase_damage(&mut store, &[0]);
    assert_eq!(unseal_all_values(&path), [b"new"]);
}

/// D1, V5.
#[test]
fn set_aside_file_is_removed_only_when_the_store_has_its_keys() {
    let (path, directory, share_path) = create_populated_directory();
    let set_aside_path = share_path.with_extension("unreadable");
    fs::rename(&share_path, &set_aside_path).unwrap();
    File::open(&set_aside_path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let mut store = open_store(&directory).0;
    store.sync_erasures().unwrap();
    assert_eq!(erase_damage(&mut store, &[1]).unreplaced_record_count, 1);
    assert!(set_aside_path.exists());

    store.write_batch(&[create_put(0, b"new")]).unwrap();
    assert_eq!(erase_damage(&mut store, &[0]), DamageReport::default());
    assert_eq!(unseal_all_values(&path), [b"new"]);
}

/// D1: no record of another node or sealing key authenticates, although all are intact.
#[test]
fn set_aside_file_of_another_sealing_key_is_kept() {
    let (_path, directory, share_path) = create_populated_directory();
    let set_aside_path = share_path.with_extension("replaced-0");
    let other_path = tempfile::tempdir().unwrap();
    let other_key = SealingKey::generate();
    let other = DataDirectory::initialize(&other_path, [1; 16], 1, &other_key, &[2; 32]).unwrap();
    open_store(&other).0.write_batch(&[create_put(0, b"only copy")]).unwrap();
    fs::copy(other_path.path().join(SHARE_FILE_NAME), &set_aside_path).unwrap();

    let mut store = open_store(&directory).0;
    erase_damage(&mut store, &[0]);
    assert!(set_aside_path.exists());
}

/// D1: the device misreads the last page with records.
#[test]
fn set_aside_file_with_zeros_is_kept() {
    let (_path, directory, share_path) = create_populated_directory();
    open_store(&directory).0.write_batch(&[create_put(1, b"only copy")]).unwrap();
    let set_aside_path = share_path.with_extension("replaced-0");
    fs::rename(&share_path, &set_aside_path).unwrap();
    let bytes = fs::read(&set_aside_path).unwrap();
    modify_file(&set_aside_path, |bytes| bytes[8192..12288].fill(0));
    let mut store = open_store(&directory).0;
    assert_eq!(erase_damage(&mut store, &[0]).unidentified_run_count, 1);

    fs::write(&set_aside_path, bytes).unwrap();
    assert_eq!(erase_damage(&mut store, &[0]).unreplaced_record_count, 1);
    assert_eq!(erase_damage(&mut store, &[0, 1]), DamageReport::default());
    assert!(!set_aside_path.exists());
}

/// V5: a directory can be neither read nor unlinked, by any user.
#[test]
fn inaccessible_set_aside_file_is_counted_and_hides_no_other() {
    let (_path, directory, share_path) = create_populated_directory();
    fs::create_dir(share_path.with_extension("replaced-0")).unwrap();
    let set_aside_path = share_path.with_extension("replaced-1");
    fs::copy(&share_path, &set_aside_path).unwrap();
    let mut store = open_store(&directory).0;
    assert_eq!(erase_damage(&mut store, &[]).count_items(), 2);
    assert_eq!(erase_damage(&mut store, &[0]).count_items(), 1);
    assert!(!set_aside_path.exists());
    store.erase_all_damage().unwrap_err();
    assert_eq!(store.report_damage().count_items(), 1);
}

/// D2: the link is the data directory, or one of its ancestors.
#[test]
fn removed_target_of_a_symbolic_link_is_created_again() {
    for name in ["link", "link/data"] {
        let root = TempDir::new().unwrap();
        let (target_path, path) = (root.path().join("volume/target"), root.path().join(name));
        fs::create_dir_all(&target_path).unwrap();
        std::os::unix::fs::symlink("volume/target", root.path().join("link")).unwrap();
        let mut directory = initialize_directory(&path).unwrap();
        fs::remove_dir_all(&target_path).unwrap();
        directory.restore_identity().unwrap();
        assert_eq!(directory.find_changed_file(), None);
        assert!(target_path.is_dir() && path.join("identity").exists(), "{name}");
    }
}

/// D2: a restarted node need not write its identity file again.
#[test]
fn identity_file_is_watched_before_the_first_write() {
    let path = TempDir::new().unwrap();
    drop(initialize_directory(path.path()).unwrap());
    let directory = open_directory(path.path()).unwrap();
    let identity_path = path.path().join("identity");
    fs::remove_file(&identity_path).unwrap();
    assert_eq!(directory.find_changed_file(), Some(identity_path));
}

/// D2: backup programs and configuration management raise no alarm.
#[test]
fn copying_linking_and_chmod_are_no_change() {
    let (path, directory, _) = create_populated_directory();
    directory.write_cluster_state(Base, b"state").unwrap();
    let mut store = open_store(&directory).0;
    for name in ["identity", "cluster-state", SHARE_FILE_NAME] {
        let file_path = path.path().join(name);
        fs::copy(&file_path, file_path.with_extension("copy")).unwrap();
        fs::hard_link(&file_path, file_path.with_extension("link")).unwrap();
        fs::set_permissions(&file_path, fs::Permissions::from_mode(0o640)).unwrap();
    }
    assert_eq!((directory.find_changed_file(), store.find_changed_file()), (None, None));
    store.write_batch(&[create_put(1, b"b")]).unwrap();
}

/// D2.
#[test]
fn changed_share_file_acknowledges_nothing_until_it_is_rewritten() {
    let changes: [fn(&Path); 5] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::rename(path, path.with_extension("moved")).unwrap(),
        |path| {
            fs::copy(path, path.with_extension("copy")).unwrap();
            fs::rename(path.with_extension("copy"), path).unwrap();
        },
        |path| File::options().write(true).open(path).unwrap().set_len(512).unwrap(),
        |path| File::options().write(true).open(path).unwrap().write_all(&[0; 8192]).unwrap(),
    ];
    for (index, change_file) in changes.into_iter().enumerate() {
        let (_path, directory, share_path) = create_populated_directory();
        let mut store = open_store(&directory).0;
        store.write_batch(&[create_put(1, b"b")]).unwrap();
        assert_eq!(store.find_changed_file(), None);
        change_file(&share_path);
        for _ in 0..2 {
            assert!(store.write_batch(&[create_put(2, b"refused")]).is_err(), "change {index}");
        }
        assert_eq!(store.find_changed_file(), Some(&*share_path));

        store.rewrite_file(&directory, [([0; 40], b"a"), ([1; 40], b"b")].into_iter()).unwrap();
        store.write_batch(&[create_put(3, b"c")]).unwrap();
        drop(store);
        let mut values = Vec::new();
        ShareStore::open(&directory, |_, value| values.push(value.to_vec())).unwrap();
        assert_eq!(values, [b"a", b"b", b"c"], "change {index}");
    }
}

#[test]
fn damaged_share_file_header_hides_no_record() {
    let (_path, directory, share_path) = create_populated_directory();
    let expected_bytes = fs::read(&share_path).unwrap();
    for offset in 0..64 {
        modify_file(&share_path, |bytes| bytes[offset] ^= 1);
        assert_eq!(
            open_store(&directory).1,
            OpenReport { record_count: 1, ..OpenReport::default() }
        );
        assert!(fs::read(&share_path).unwrap() == expected_bytes);
    }
}

#[test]
fn share_file_is_bound_to_its_cluster_and_node() {
    let (_path, _directory, share_path) = create_populated_directory();
    for (cluster_id, node_id) in [(CLUSTER_ID, 8), ([9; 16], 7)] {
        let path = TempDir::new().unwrap();
        let directory =
            DataDirectory::initialize(&path, cluster_id, node_id, &create_sealing_key(), &SEED)
                .unwrap();
        let copy_path = path.path().join(SHARE_FILE_NAME);
        fs::copy(&share_path, &copy_path).unwrap();
        let files = read_files(&path);
        let result = ShareStore::open(&directory, |_, _| {});
        assert!(matches!(
            result,
            Err(StoreError::WrongNode { .. } | StoreError::WrongCluster { .. })
        ));
        assert!(read_files(&path) == files);

        modify_file(&copy_path, |bytes| bytes[..64].fill(0));
        assert_eq!(open_store(&directory).1.record_count, 0);
    }
}

#[test]
fn restored_backup_does_not_repeat_a_keystream() {
    let (_path, directory, share_path) = create_populated_directory();
    let backup = fs::read(&share_path).unwrap();
    let [first_ciphertext, second_ciphertext] = [(); 2].map(|()| {
        fs::write(&share_path, &backup).unwrap();
        open_store(&directory).0.write_batch(&[create_put(1, &[0; 32])]).unwrap();
        fs::read(&share_path).unwrap()[8192 + 80..][..32].to_vec()
    });
    assert_ne!(first_ciphertext, second_ciphertext);
}

#[test]
fn reader_works_beside_a_writer() {
    let (path, directory, _) = create_populated_directory();
    let mut store = open_store(&directory).0;
    let reader = DirectoryReader::open(&path, &create_sealing_key()).unwrap();
    assert_eq!((reader.get_cluster_id(), reader.get_node_id()), (CLUSTER_ID, 7));
    assert_eq!(*reader.get_incarnation_seed(), SEED);
    let writer = thread::spawn(move || {
        for index in 1..=100 {
            for length in [400, 900, 1300] {
                store.write_batch(&[create_put(index, &vec![index; length])]).unwrap();
            }
        }
    });
    let mut previous_count = 1;
    while !writer.is_finished() {
        let values = reader.read_records().unwrap().values;
        assert!((0..previous_count).all(|index| values.contains_key(&[index; 40])));
        assert!(values.iter().skip(1).all(|(key, value)| value.iter().all(|byte| *byte == key[0])));
        previous_count = values.keys().next_back().unwrap()[0] + 1;
    }
    writer.join().unwrap();
    let records = reader.read_records().unwrap();
    assert_eq!((records.values.len(), records.damaged_record_count), (101, 0));
    assert_eq!(*records.values[&[100; 40]], [100; 1300]);
}

/// D1: a volume can read as zeros for as long as the node runs.
#[test]
fn nothing_is_overwritten_in_a_file_that_reads_as_zeros() {
    let (path, directory, share_path) = create_populated_directory();
    let length = fs::read(&share_path).unwrap().len();
    fs::write(&share_path, vec![0; length]).unwrap();
    open_store(&directory).0.write_batch(&[create_put(1, b"second")]).unwrap();
    assert!(fs::read(&share_path).unwrap()[4096..length].iter().all(|byte| *byte == 0));
    assert_eq!(unseal_all_values(&path), [b"second"]);
}

/// D1: the evidence outlasts a start that ends before it has recorded the loss.
#[test]
fn missing_or_truncated_share_file_is_not_whole_until_the_next_batch() {
    let (_path, directory, share_path) = create_populated_directory();
    let bytes = fs::read(&share_path).unwrap();
    assert!(open_store(&directory).0.is_whole());
    let lengths = [0, 7, 64, 88, 100, 512, 4096, 8192, bytes.len() - 4096];
    for length in lengths.map(Some).into_iter().chain([None]) {
        match length {
            Some(length) => fs::write(&share_path, &bytes[..length]).unwrap(),
            None => fs::remove_file(&share_path).unwrap(),
        }
        for _ in 0..2 {
            assert!(!open_store(&directory).0.is_whole(), "length {length:?}");
        }
        open_store(&directory).0.write_batch(&[create_put(0, b"repaired share")]).unwrap();
        assert!(open_store(&directory).0.is_whole(), "length {length:?}");
    }
    for length in (256..bytes.len()).step_by(256 * 7) {
        fs::write(&share_path, &bytes[..length]).unwrap();
        assert!(!open_store(&directory).0.is_whole(), "length {length}");
    }
}

#[test]
fn new_and_rewritten_share_files_are_whole() {
    for record_count in [0, 1] {
        let path = TempDir::new().unwrap();
        let directory = initialize_directory(&path).unwrap();
        assert!(open_store(&directory).0.is_whole());
        let records = (0..record_count).map(|index| ([index; 40], b"share"));
        open_store(&directory).0.rewrite_file(&directory, records).unwrap();
        assert!(open_store(&directory).0.is_whole(), "record_count {record_count}");
    }
}

/// Release 0.2.0-alpha.2 records no length.
#[test]
fn first_batch_records_the_length_of_an_earlier_release() {
    let (_path, directory, share_path) = create_populated_directory();
    modify_file(&share_path, |bytes| bytes[88..512].fill(0));
    let bytes = fs::read(&share_path).unwrap();
    for length in [100, 512, 4096, 4608, bytes.len()] {
        fs::write(&share_path, &bytes[..length]).unwrap();
        assert_eq!(open_store(&directory).0.is_whole(), length == bytes.len(), "length {length}");
    }
    open_store(&directory).0.write_batch(&[]).unwrap();
    File::options().write(true).open(&share_path).unwrap().set_len(8192).unwrap();
    assert!(!open_store(&directory).0.is_whole());
}

#[test]
fn rewrite_with_an_oversized_value_keeps_the_share_file() {
    let (path, directory, _) = create_populated_directory();
    let files = read_files(&path);
    let records = [([0; 40], vec![5; MAX_VALUE_LENGTH + 1])];
    let result = open_store(&directory).0.rewrite_file(&directory, records.into_iter());
    assert!(matches!(result, Err(StoreError::ValueTooLarge { length: 65_537 })));
    assert!(read_files(&path) == files);
}

/// A limit in the threat model: the file equals one whose second write never happened.
#[test]
fn earlier_content_of_a_page_is_no_damage() {
    let (_path, directory, share_path) = create_populated_directory();
    let write_value =
        |index| open_store(&directory).0.write_batch(&[create_put(index, b"share")]).unwrap();
    write_value(1);
    open_store(&directory).0.write_batch(&[WriteOperation::Delete { key: [1; 40] }]).unwrap();
    let earlier = fs::read(&share_path).unwrap();
    let record_count = open_store(&directory).1.record_count;
    write_value(2);
    modify_file(&share_path, |bytes| bytes[4096..earlier.len()].copy_from_slice(&earlier[4096..]));
    let (store, report) = open_store(&directory);
    assert_eq!((report.record_count, store.is_whole()), (record_count, true));
}

/// A limit of the data of 0.2.0-alpha.2, which records no length.
#[test]
fn file_of_an_earlier_release_that_is_cut_between_pages_counts_as_whole() {
    let (_path, directory, share_path) = create_populated_directory();
    open_store(&directory).0.write_batch(&[create_put(1, b"second share")]).unwrap();
    modify_file(&share_path, |bytes| bytes[88..512].fill(0));
    File::options().write(true).open(&share_path).unwrap().set_len(8192).unwrap();
    let (store, report) = open_store(&directory);
    assert_eq!(report.record_count, 1);
    assert!(store.is_whole());
}

/// D1: `node salvage` rewrites the file too.
#[test]
fn rewritten_file_keeps_the_evidence_of_a_loss() {
    for record_count in [0, 2] {
        let path = TempDir::new().unwrap();
        let directory = initialize_directory(&path).unwrap();
        let mut store = open_store(&directory).0;
        store.keep_loss_evidence();
        store.rewrite_file(&directory, (0..record_count).map(|byte| ([byte; 40], b"a"))).unwrap();
        drop(store);
        assert!(!open_store(&directory).0.is_whole(), "record_count {record_count}");
    }
}
