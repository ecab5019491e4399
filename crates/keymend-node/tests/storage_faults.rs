//! D1 and D2 on real nodes: damaged records, and files that change under a running node.
#![allow(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod support;

use std::fs;
use std::path::{Path, PathBuf};

use keymend_protocol::api::NodeFault;
use keymend_protocol::cluster::{MoveRate, Record};
use keymend_store::SHARE_FILE_NAME;
use keymend_store::inspect::DirectoryReader;
use support::{NODE_IDS, TestCluster, wait_until};

const KEY_COUNT: usize = 6;
/// The first byte of a record's ciphertext.
const CIPHERTEXT_OFFSET: usize = 80;

fn get_share_path(cluster: &TestCluster, node_id: u32) -> PathBuf {
    cluster.configs[&node_id].data_directory.join(SHARE_FILE_NAME)
}

/// Flips one bit of the record at each of `offsets`. A second call repairs the records.
fn flip_records(path: &Path, offsets: &[usize]) {
    let mut bytes = fs::read(path).unwrap();
    offsets.iter().for_each(|offset| bytes[offset + CIPHERTEXT_OFFSET] ^= 1);
    fs::write(path, bytes).unwrap();
}

fn damage_all_records(path: &Path) -> Vec<usize> {
    let bytes = fs::read(path).unwrap();
    let offsets = (0..bytes.len()).step_by(512);
    let offsets: Vec<_> = offsets.filter(|offset| bytes[*offset..].starts_with(b"kmsr")).collect();
    assert_eq!(offsets.len(), KEY_COUNT);
    flip_records(path, &offsets);
    offsets
}

fn count_damaged_values(cluster: &TestCluster, node_id: u32) -> usize {
    let config = &cluster.configs[&node_id];
    let reader = DirectoryReader::open(&config.data_directory, &config.load_sealing_key().unwrap());
    let values = reader.unwrap().unseal_all_values().unwrap();
    values.iter().filter(|value| !value.is_authentic).count()
}

fn stop_all_nodes(cluster: &mut TestCluster) {
    NODE_IDS.into_iter().for_each(|node_id| drop(cluster.remove_node(node_id)));
}

/// The storage thread asks for the state of its damaged keys once a second.
async fn wait_for_erasure_decision(cluster: &TestCluster, node_id: u32) {
    let uptime_ms = cluster.get_handle(node_id).get_status().await.unwrap().recovery.uptime_ms;
    cluster.wait_for_status(node_id, |status| status.recovery.uptime_ms > uptime_ms + 4000).await;
}

/// D1: no peer lists a key that every holder misreads, so every recovery completes at once.
#[tokio::test]
async fn records_that_all_holders_misread_are_kept_and_return() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(KEY_COUNT).await;
    stop_all_nodes(&mut cluster);
    let offsets = NODE_IDS.map(|node_id| damage_all_records(&get_share_path(&cluster, node_id)));
    cluster.start_all().await;
    wait_for_erasure_decision(&cluster, 1).await;
    let metrics = cluster.fetch_path(1, "/metrics").await;
    stop_all_nodes(&mut cluster);
    for (node_id, offsets) in NODE_IDS.into_iter().zip(offsets) {
        assert_eq!(count_damaged_values(&cluster, node_id), KEY_COUNT);
        flip_records(&get_share_path(&cluster, node_id), &offsets);
    }
    assert!(metrics.contains(&format!("keymend_retained_damage {KEY_COUNT}\n")), "{metrics}");
    cluster.start_all().await;
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
}

/// D1: with 2 disks lost, the third holder's records fail to read at one start only.
#[tokio::test]
async fn damaged_records_of_unrecoverable_keys_are_kept_and_return() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(KEY_COUNT).await;
    stop_all_nodes(&mut cluster);
    for node_id in [1, 2] {
        fs::remove_file(get_share_path(&cluster, node_id)).unwrap();
    }
    let offsets = damage_all_records(&get_share_path(&cluster, 3));
    NODE_IDS.into_iter().for_each(|node_id| cluster.start_node(node_id));
    cluster.wait_for_status(3, |status| status.recovery.unrecoverable == KEY_COUNT).await;
    wait_for_erasure_decision(&cluster, 3).await;
    drop(cluster.remove_node(3));
    assert_eq!(count_damaged_values(&cluster, 3), KEY_COUNT);

    flip_records(&get_share_path(&cluster, 3), &offsets);
    cluster.start_node(3);
    for node_id in NODE_IDS {
        cluster.wait_for_status(node_id, |status| status.keys.held == KEY_COUNT).await;
    }
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
}

/// V5
#[tokio::test]
async fn damaged_records_are_erased_after_the_recovery() {
    let mut cluster = TestCluster::start().await;
    cluster.create_keys(KEY_COUNT).await;
    drop(cluster.remove_node(3));
    damage_all_records(&get_share_path(&cluster, 3));
    cluster.start_node(3);
    wait_until("no damaged record remains", async || count_damaged_values(&cluster, 3) == 0).await;
    assert_eq!(cluster.get_handle(3).get_status().await.unwrap().keys.held, KEY_COUNT);
}

/// Applies `change_directory` to the data directory of every running node, and checks that a
/// restart keeps everything that was acknowledged before and, if `is_writing`, after that.
async fn check_restoration(is_writing: bool, change_directory: impl Fn(&Path)) {
    let mut cluster = TestCluster::new();
    for (node_id, config) in &mut cluster.configs {
        config.scrub_interval_s = None;
        config.audit.directory = Some(cluster.directory.path().join(format!("audit-{node_id}")));
    }
    cluster.start_all().await;
    let mut key_ids = cluster.create_keys(KEY_COUNT).await;
    let record = Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 7 });
    let change = cluster.sign_records(vec![record]);
    for node_id in NODE_IDS {
        cluster.get_handle(node_id).submit_changes(vec![change.clone()]).await.unwrap();
    }
    cluster.configs.values().for_each(|config| change_directory(&config.data_directory));
    if is_writing {
        key_ids.extend(cluster.create_keys(1).await);
    }
    for node_id in NODE_IDS {
        cluster.wait_for_status(node_id, |status| status.alarm_count > 0).await;
    }
    stop_all_nodes(&mut cluster);

    cluster.start_node(1);
    let handle = cluster.get_handle(1);
    assert_eq!(handle.get_status().await.unwrap().keys.held, key_ids.len());
    assert!(handle.get_cluster_changes().await.unwrap().contains(&change));
    drop(cluster.remove_node(1));
    cluster.start_all().await;
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
}

/// D2
#[tokio::test]
async fn removed_share_file_is_written_again() {
    check_restoration(true, |path| fs::remove_file(path.join(SHARE_FILE_NAME)).unwrap()).await;
}

/// D2
#[tokio::test]
async fn overwritten_share_file_of_an_idle_node_is_written_again() {
    check_restoration(false, |path| fs::write(path.join(SHARE_FILE_NAME), "text").unwrap()).await;
}

/// D2
#[tokio::test]
async fn removed_directory_is_written_again() {
    check_restoration(true, |path| {
        // The rename makes the removal atomic for the node.
        fs::rename(path, path.with_extension("old")).unwrap();
        fs::remove_dir_all(path.with_extension("old")).unwrap();
    })
    .await;
}

/// D2, R8
#[tokio::test]
async fn removed_directory_is_written_again_with_its_recorded_loss() {
    let mut cluster = TestCluster::new();
    let path = cluster.configs[&1].data_directory.clone();
    fs::remove_file(path.join(SHARE_FILE_NAME)).unwrap();
    cluster.start_all().await;
    fs::rename(&path, path.with_extension("old")).unwrap();
    cluster.wait_for_status(1, |_| path.join(SHARE_FILE_NAME).exists()).await;
    drop(cluster.remove_node(1));
    cluster.start_node(1);
    assert!(cluster.get_handle(1).get_status().await.unwrap().has_lost_store);
}

/// R8: a kill during a growth leaves zeros, and so does the growth after a cut inside a page.
#[tokio::test]
async fn only_new_zeros_void_a_complete_inventory() {
    let mut cluster = TestCluster::start().await;
    cluster.create_keys(KEY_COUNT).await;
    let path = cluster.configs[&1].data_directory.clone();
    let is_complete = || path.join("inventory-complete").exists();
    for length in [2048, 1 << 22, 1 << 23] {
        drop(cluster.remove_node(1));
        let file = fs::File::options().write(true).open(path.join(SHARE_FILE_NAME));
        file.and_then(|file| file.set_len(length)).unwrap();
        for expected in [false, true] {
            (2..=5).for_each(|node_id| drop(cluster.remove_node(node_id)));
            cluster.start_node(1);
            assert_eq!(is_complete(), expected, "length {length}");
            drop(cluster.remove_node(1));
            cluster.start_all().await;
            cluster
                .wait_for_status(1, |status| status.keys.held == KEY_COUNT && is_complete())
                .await;
            if !expected {
                drop(cluster.remove_node(1));
            }
        }
    }
}

/// R8: a dangling link prevents the creation of the marker, as a volume without a free inode does.
#[tokio::test]
async fn loss_outlasts_a_restart_without_its_marker() {
    let mut cluster = TestCluster::new();
    let path = cluster.configs[&1].data_directory.clone();
    fs::write(path.join(SHARE_FILE_NAME), "").unwrap();
    std::os::unix::fs::symlink("absent/file", path.join("store-lost")).unwrap();
    cluster.start_all().await;
    cluster.create_keys(KEY_COUNT).await;
    drop(cluster.remove_node(1));
    fs::remove_file(path.join("store-lost")).unwrap();
    cluster.start_node(1);
    assert!(cluster.get_handle(1).get_status().await.unwrap().has_lost_store);
}

/// R8: the marker cannot be created, either since the start or only when the file is rewritten.
#[tokio::test]
async fn loss_outlasts_a_rewrite_of_the_share_file_without_its_marker() {
    for has_marker_at_start in [false, true] {
        let mut cluster = TestCluster::new();
        let path = cluster.configs[&1].data_directory.clone();
        let (share_path, marker_path) = (path.join(SHARE_FILE_NAME), path.join("store-lost"));
        let block_marker = || {
            let _ = fs::remove_file(&marker_path);
            std::os::unix::fs::symlink("absent/file", &marker_path).unwrap();
        };
        fs::write(&share_path, "").unwrap();
        if !has_marker_at_start {
            block_marker();
        }
        cluster.start_all().await;
        cluster.create_keys(KEY_COUNT).await;
        block_marker();
        fs::remove_file(&share_path).unwrap();
        cluster.wait_for_status(1, |_| share_path.exists()).await;
        drop(cluster.remove_node(1));
        fs::remove_file(&marker_path).unwrap();
        cluster.start_node(1);
        let status = cluster.get_handle(1).get_status().await.unwrap();
        assert!(status.has_lost_store, "has_marker_at_start {has_marker_at_start}");
    }
}

/// D2
#[tokio::test]
async fn truncated_identity_is_written_again() {
    check_restoration(false, |path| fs::write(path.join("identity"), "").unwrap()).await;
}

/// D2
#[tokio::test]
async fn removed_cluster_state_is_written_again() {
    check_restoration(false, |path| fs::remove_file(path.join("cluster-state-recent")).unwrap())
        .await;
}

/// D2: a directory that was initialized for a replacement is not overwritten.
#[tokio::test]
async fn nothing_is_acknowledged_in_the_directory_of_another_incarnation() {
    let cluster = TestCluster::start().await;
    let mut other_config = cluster.configs[&1].clone();
    other_config.data_directory.set_extension("other");
    keymend_node::initialize_node(&other_config).unwrap();
    let other_identity = fs::read(other_config.data_directory.join("identity")).unwrap();
    let path = cluster.configs[&1].data_directory.join("identity");
    fs::rename(other_config.data_directory.join("identity"), &path).unwrap();
    cluster.wait_for_status(1, |status| status.faults.contains(&NodeFault::StoreFailing)).await;

    let record = Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 7 });
    cluster
        .get_handle(1)
        .submit_changes(vec![cluster.sign_records(vec![record])])
        .await
        .unwrap_err();
    assert_eq!(fs::read(path).unwrap(), other_identity);
    cluster.wait_for_status(1, |status| status.alarm_count == 1).await;
}

/// D2: after an unmount, the path names an empty directory on the device of the sealing key.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn nothing_is_written_to_another_device() {
    use std::os::unix::fs::symlink;

    let mut cluster = TestCluster::new();
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = cluster.configs[&1].data_directory.clone();
    fs::copy(path.join("identity"), volume.path().join("identity")).unwrap();
    fs::remove_dir_all(&path).unwrap();
    let set_link_target = |target: &Path| {
        symlink(target, path.with_extension("link")).unwrap();
        fs::rename(path.with_extension("link"), &path).unwrap();
    };
    set_link_target(volume.path());
    cluster.configs.get_mut(&1).unwrap().audit.min_free_bytes = Some(0);
    cluster.start_all().await;
    let key_ids = cluster.create_keys(KEY_COUNT).await;
    cluster
        .wait_for_status(1, |status| (status.keys.held, status.keys.unsettled) == (KEY_COUNT, 0))
        .await;

    let mount_point = tempfile::tempdir_in(cluster.directory.path()).unwrap();
    set_link_target(mount_point.path());
    cluster.wait_for_status(1, |status| status.alarm_count > 0).await;
    wait_for_erasure_decision(&cluster, 1).await;
    let entries: Vec<_> = fs::read_dir(&mount_point).unwrap().collect();
    assert!(entries.is_empty(), "{entries:?}");
    cluster.wait_for_status(1, |status| status.faults.contains(&NodeFault::StoreFailing)).await;

    set_link_target(volume.path());
    cluster.wait_for_status(1, |status| status.faults.is_empty()).await;
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
}

/// T3: the previous process can have ended before it synced an append that the start reads.
#[tokio::test]
async fn state_is_not_reported_as_stored_until_a_start_has_rewritten_it() {
    let mut cluster = TestCluster::start().await;
    let record = Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 7 });
    let change = cluster.sign_records(vec![record]);
    cluster.get_handle(1).submit_changes(vec![change.clone()]).await.unwrap();
    let digest = cluster.get_handle(1).get_status().await.unwrap().stored_state_digest;
    drop(cluster.remove_node(1));
    // Like a full disk, this fails the rewrite of the base.
    let temporary_path = cluster.configs[&1].data_directory.join("cluster-state.tmp");
    fs::create_dir(&temporary_path).unwrap();
    cluster.start_node(1);
    let status = cluster.get_handle(1).get_status().await.unwrap();
    assert_ne!(status.stored_state_digest, digest);
    assert!(cluster.get_handle(1).submit_changes(vec![change]).await.is_err());
    fs::remove_dir(&temporary_path).unwrap();
    cluster.wait_for_status(1, |status| status.stored_state_digest == digest).await;
}

/// D2
#[tokio::test]
async fn removed_catalog_raises_an_alarm_and_is_written_again() {
    let cluster = TestCluster::start().await;
    let key_id = cluster.create_keys(1).await[0];
    let path = cluster.configs[&1].data_directory.join("catalog");
    let has_row = async || {
        let content = fs::read(&path).unwrap_or_default();
        content.windows(key_id.0.len()).any(|bytes| bytes == key_id.0)
    };
    wait_until("the catalog has the row", has_row).await;
    fs::remove_file(&path).unwrap();
    cluster.wait_for_status(1, |status| status.alarm_count == 1).await;
    wait_until("the catalog has the row again", has_row).await;
}
