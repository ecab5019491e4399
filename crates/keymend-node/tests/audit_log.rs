//! Real nodes whose audit volume is missing, full, stalled, changed or archived.
#![allow(clippy::unwrap_used, reason = "shared test functions fail like tests")]

mod support;

use std::fs;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::Path;

use keymend_crypto::derivation::Tweak;
use keymend_protocol::KeyId;
use keymend_protocol::api::{ErrorCode, Operation, Payload, SignArguments};
use keymend_protocol::cluster::{MoveRate, Record};
use keymend_store::audit::{list_log_files, verify_log};
use support::{NODE_IDS, TestCluster, wait_until};
use tokio::net::unix::pipe;

async fn wait_for_metric(cluster: &TestCluster, node_id: u32, line: &str) {
    let line = format!("\n{line}\n");
    wait_until(&line, async || cluster.fetch_path(node_id, "/metrics").await.contains(&line)).await;
}

fn count_events(directory: &Path, event: &str) -> usize {
    let files = list_log_files(directory).unwrap_or_default();
    let readers = files.iter().filter_map(|file| file.open_reader().ok());
    let pattern = format!(r#""event":"{event}""#);
    readers.map(|reader| std::io::read_to_string(reader).unwrap().matches(&pattern).count()).sum()
}

/// Counts how often the events whose name begins with `prefix` name one of `key_ids`.
fn count_named_keys(directory: &Path, prefix: &str, key_ids: &[KeyId]) -> usize {
    let files = list_log_files(directory).unwrap_or_default();
    let readers = files.iter().filter_map(|file| file.open_reader().ok());
    let text: String = readers.map(|reader| std::io::read_to_string(reader).unwrap()).collect();
    let pattern = format!(r#""event":"{prefix}"#);
    let events: String = text.lines().filter(|line| line.contains(&pattern)).collect();
    key_ids.iter().map(|key_id| events.matches(&key_id.to_string()).count()).sum()
}

/// R10
#[tokio::test]
async fn nodes_start_and_repair_without_an_audit_volume_and_log_it_later() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(3).await;
    NODE_IDS.into_iter().for_each(|node_id| drop(cluster.remove_node(node_id)));
    fs::remove_file(cluster.configs[&5].data_directory.join("shares")).unwrap();
    let volume = cluster.directory.path().join("volume");
    fs::write(&volume, "not a directory").unwrap();
    for node_id in NODE_IDS {
        let config = cluster.configs.get_mut(&node_id).unwrap();
        config.audit.directory = Some(volume.join(node_id.to_string()));
        cluster.start_node(node_id);
    }
    cluster.wait_for_status(5, |status| status.keys.held == 3).await;
    let error = cluster.sign_with_keys(1, &key_ids).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);

    fs::remove_file(&volume).unwrap();
    wait_until("the events are logged", async || {
        let count_contributions =
            |id: u32| count_named_keys(&volume.join(id.to_string()), "contributed", &key_ids);
        count_named_keys(&volume.join("5"), "repaired", &key_ids) == 3
            && NODE_IDS.map(count_contributions).iter().sum::<usize>() >= 3 * 3
    })
    .await;
}

#[tokio::test]
async fn full_volume_is_unavailable_before_the_first_signature() {
    let mut cluster = TestCluster::new();
    let config = cluster.configs.get_mut(&1).unwrap();
    (config.audit.max_file_size, config.audit.min_free_bytes) =
        (NonZeroU64::new(1), Some(u64::MAX));
    cluster.start_node(1);
    wait_until("the log is open", async || {
        !cluster.fetch_path(1, "/metrics").await.contains("\nkeymend_audit_free_bytes 0\n")
    })
    .await;
    wait_for_metric(&cluster, 1, "keymend_audit_available 0").await;
    wait_for_metric(&cluster, 1, "keymend_audit_remaining_days 0").await;
    assert_eq!(cluster.get_handle(1).get_status().await.unwrap().audit_remaining_days, Some(0));
}

#[tokio::test]
async fn retention_does_not_extend_the_forecast_of_a_failing_log() {
    let mut cluster = TestCluster::new();
    let volume = cluster.directory.path().join("volume");
    fs::write(&volume, "not a directory").unwrap();
    let config = cluster.configs.get_mut(&1).unwrap();
    (config.audit.directory, config.audit.max_file_count) =
        (Some(volume.join("audit")), NonZeroUsize::new(10));
    cluster.start_node(1);
    wait_for_metric(&cluster, 1, "keymend_audit_remaining_days 0").await;
}

/// D3, S6: a write to a full FIFO blocks, as any operation does on a stalled volume.
#[tokio::test]
async fn stalled_log_is_reported_and_stops_neither_signing_nor_the_exit() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(3).await;
    let file = list_log_files(&cluster.configs[&1].get_audit_directory()).unwrap().remove(0);
    let temporary_path = file.get_path().with_added_extension("tmp");
    assert!(std::process::Command::new("mkfifo").arg(&temporary_path).status().unwrap().success());
    // With free space in the FIFO, the node's write would return and its sync would fail at once.
    let fifo = pipe::OpenOptions::new().read_write(true).open_sender(temporary_path).unwrap();
    fifo.writable().await.unwrap();
    while fifo.try_write(&[0; 4096]).is_ok() {}
    wait_for_metric(&cluster, 1, "keymend_audit_available 1").await;
    file.remove().unwrap();
    cluster.wait_for_status(1, |status| !status.faults.is_empty()).await;
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
    wait_for_metric(&cluster, 1, r#"keymend_fault{fault="audit_stalled"} 1"#).await;
    wait_for_metric(&cluster, 1, "keymend_audit_available 1").await;
    assert!(cluster.fetch_path(1, "/livez").await.starts_with("HTTP/1.1 200"));

    let node = cluster.remove_node(1);
    let stop_thread = std::thread::spawn(move || drop(node));
    wait_until("the node exits", async || stop_thread.is_finished()).await;
}

#[tokio::test]
async fn changes_of_the_cluster_file_are_logged_once() {
    let mut cluster = TestCluster::new();
    let count_after_start = |cluster: &mut TestCluster| {
        cluster.start_node(1);
        drop(cluster.remove_node(1));
        count_events(&cluster.configs[&1].get_audit_directory(), "change_accepted")
    };
    let initial_count = count_after_start(&mut cluster);
    assert!(initial_count > 0);
    cluster.apply_records(vec![Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 7 })]);
    assert_eq!(count_after_start(&mut cluster), initial_count + 1);
    assert_eq!(count_after_start(&mut cluster), initial_count + 1);
}

/// D2
#[tokio::test]
async fn removed_log_raises_an_alarm_and_loses_no_event() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(5).await;
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
    let directory = cluster.configs[&1].get_audit_directory();
    fs::remove_dir_all(&directory).unwrap();
    cluster.wait_for_status(1, |status| status.alarm_count == 1).await;
    drop(cluster.remove_node(1));
    assert_eq!(count_events(&directory, "version_settled"), 5);
    assert!(count_events(&directory, "signed") >= 5);
    assert_eq!(verify_log(&directory, |_, _, _| true).unwrap().first_sequence, 0);
}

#[tokio::test]
async fn file_is_deleted_only_after_the_archive_command_succeeds() {
    let mut cluster = TestCluster::new();
    let archive = cluster.directory.path().join("archive");
    let config = cluster.configs.get_mut(&1).unwrap();
    config.audit.max_file_size = NonZeroU64::new(1);
    config.audit.archive_command =
        Some(["cp", "-t", archive.to_str().unwrap()].map(String::from).into());
    let directory = config.get_audit_directory();
    cluster.start_all().await;
    cluster.create_keys(5).await;
    wait_for_metric(&cluster, 1, "keymend_audit_archive_failures_total 1").await;
    let oldest_file = list_log_files(&directory).unwrap().remove(0);
    assert!(oldest_file.first_sequence == 0 && oldest_file.get_path().exists());
    assert!(oldest_file.is_compressed());

    fs::create_dir(&archive).unwrap();
    wait_until("the files are archived", async || list_log_files(&directory).unwrap().len() == 1)
        .await;
    assert!(verify_log(&directory, |_, _, _| true).unwrap().checkpoint_count > 0);
    drop(cluster.remove_node(1));
    for path in list_log_files(&directory).unwrap().iter().map(|file| file.get_path()) {
        fs::copy(&path, archive.join(path.file_name().unwrap())).unwrap();
    }
    assert_eq!(verify_log(&archive, |_, _, _| true).unwrap().first_sequence, 0);
    assert_eq!(count_events(&archive, "version_settled"), 5);
}

#[tokio::test]
async fn archive_command_inherits_only_the_named_variables() {
    let mut names =
        std::env::vars().map(|(name, _)| name).filter(|name| name.starts_with("CARGO_"));
    let (named, unnamed) = (names.next().unwrap(), names.next().unwrap());
    let mut cluster = TestCluster::new();
    let output_path = cluster.directory.path().join("environment");
    let script =
        format!("echo named=${{{named}+set}} unnamed=${{{unnamed}+set}} >> {output_path:?}");
    let audit = &mut cluster.configs.get_mut(&1).unwrap().audit;
    audit.max_file_size = NonZeroU64::new(1);
    audit.archive_command = Some(["sh", "-c", &script].map(String::from).into());
    audit.archive_environment = Some(vec![named]);
    cluster.start_all().await;
    cluster.create_keys(5).await;
    let read_output = || fs::read_to_string(&output_path).unwrap_or_default();
    wait_until("the command has run", async || read_output().contains('\n')).await;
    assert_eq!(read_output().lines().next(), Some("named=set unnamed="));
}

#[tokio::test]
async fn hung_archive_command_ends_with_its_child_processes() {
    let mut cluster = TestCluster::new();
    let (lock_path, marker_path) =
        (cluster.directory.path().join("lock"), cluster.directory.path().join("marker"));
    let script = format!("flock {lock_path:?} -c 'touch {marker_path:?}; sleep 100'; exit 1");
    let config = cluster.configs.get_mut(&1).unwrap();
    config.audit.max_file_size = NonZeroU64::new(1);
    config.audit.archive_command = Some(["sh", "-c", &script].map(String::from).into());
    cluster.start_all().await;
    cluster.create_keys(1).await;
    wait_until("the command runs", async || marker_path.exists()).await;
    drop(cluster.remove_node(1));
    let lock_file = fs::File::open(lock_path).unwrap();
    wait_until("the command's children end", async || lock_file.try_lock().is_ok()).await;
    let directory = cluster.configs[&1].get_audit_directory();
    assert_eq!(list_log_files(&directory).unwrap()[0].first_sequence, 0);
}

#[tokio::test]
async fn files_are_compressed_while_the_archive_command_hangs() {
    let mut cluster = TestCluster::new();
    let marker_path = cluster.directory.path().join("marker");
    let script = format!("touch {marker_path:?}; sleep 1000");
    let config = cluster.configs.get_mut(&1).unwrap();
    config.audit.max_file_size = NonZeroU64::new(1);
    config.audit.archive_command = Some(["sh", "-c", &script].map(String::from).into());
    let directory = config.get_audit_directory();
    cluster.start_all().await;
    wait_until("the command runs", async || marker_path.exists()).await;
    let file = list_log_files(&directory).unwrap().pop().unwrap();
    cluster.create_keys(1).await;
    wait_until("the file that was open is compressed", async || file.is_compressed()).await;
    assert!(cluster.fetch_path(1, "/metrics").await.contains("archive_failures_total 0\n"));
}

#[tokio::test]
async fn archive_command_that_falls_behind_does_not_extend_the_forecast() {
    let mut cluster = TestCluster::new();
    let config = cluster.configs.get_mut(&1).unwrap();
    config.audit.max_file_size = NonZeroU64::new(1);
    config.audit.archive_command = Some(["sh", "-c", "sleep 1"].map(String::from).into());
    cluster.start_all().await;
    let key_ids = cluster.create_keys(20).await;
    wait_until("the forecast is limited", async || {
        cluster.sign_with_keys(1, &key_ids).await.unwrap();
        let status = cluster.get_handle(1).get_status().await.unwrap();
        status.audit_remaining_days.is_some_and(|days| days < 9999)
    })
    .await;
}

#[tokio::test]
async fn node_logs_its_pending_summaries_when_it_stops() {
    let mut cluster = TestCluster::start().await;
    let operation = Operation::Sign(SignArguments {
        key_id: KeyId([9; 40]),
        payload: Payload::Digest([0; 32]),
        derivation_path: vec![0; 256],
        tweak: Tweak::None,
    });
    cluster.submit_operations(1, vec![operation; 200]).await;
    drop(cluster.remove_node(1));
    assert_eq!(count_events(&cluster.configs[&1].get_audit_directory(), "summary"), 1);
}

/// D3: a directory at the temporary path fails every rewrite, although the volume has space.
#[tokio::test]
async fn failing_log_stops_signing_only_at_the_backlog_limit_and_loses_no_event() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(1).await.repeat(128);
    let directory = cluster.configs[&1].get_audit_directory();
    let open_path = list_log_files(&directory).unwrap()[0].get_path();
    let blocking_path = open_path.with_added_extension("tmp");
    fs::create_dir(&blocking_path).unwrap();
    fs::remove_file(open_path).unwrap();
    wait_for_metric(&cluster, 1, r#"keymend_fault{fault="audit_stalled"} 1"#).await;
    let mut signature_count = 0;
    while !cluster.fetch_path(1, "/metrics").await.contains("keymend_audit_available 0") {
        signature_count += cluster.sign_with_keys(1, &key_ids).await.map_or(0, |()| key_ids.len());
        assert!(signature_count <= 32_768 + 2 * key_ids.len());
    }
    let error = cluster.sign_with_keys(1, &key_ids).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);

    fs::remove_dir(blocking_path).unwrap();
    cluster.wait_for_status(1, |status| status.faults.is_empty()).await;
    cluster.sign_with_keys(1, &key_ids[..1]).await.unwrap();
    drop(cluster.remove_node(1));
    assert!(count_events(&directory, "signed") > signature_count.max(32_700));
    assert_eq!(count_events(&directory, "events_dropped"), 0);
}
