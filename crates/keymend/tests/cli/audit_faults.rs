//! T4: what the audit files hold when a client receives a signature, on slow and stalled volumes.

use std::sync::Arc;
use std::{fs, io};

use keymend_client::{Client, ClientOptions};
use keymend_protocol::api::{Payload, SignArguments};
use keymend_protocol::{KeyId, RequestId};
use keymend_store::audit::{
    AuditFile, list_log_files, list_named_rings, read_ring, read_ring_events,
};
use keymend_testbed::{ClusterOptions, LocalCluster};

use crate::approval::build_enrollment;
use crate::support::{APPROVAL, BINARY, TIMEOUT, Workspace, wait_until};

const ROTATION_SETTINGS: &str = "max_file_size = 4000";
const SCHEME_NAMES: [&str; 3] = ["ed25519", "bip340", "ecdsa-secp256k1"];

/// A library for `LD_PRELOAD` that delays each write of an audit file by `DELAY_MS`. In `DIRECTORY`, it
/// counts the calls in the files `write` and `sync`, and blocks them once `NAME-stalls` exists.
/// While `sync-fails` exists, each sync fails; during a stall, only the first of each process.
/// While `sync-lags` exists, each sync takes 300 ms more. `NAME-stalls` spares a node whose `IS_SPARED` is 1.
/// `fsync-N.jsonl` gets the synced length of each `audit-N.jsonl`. A write of the ring is also a sync.
/// Each read of the second block of `bad-block.audit-ring` fails. While `copy-fails` exists, so does each
/// write of a spill file or of a ring in a data directory. Each read of a file with the sticky bit fails
/// if it includes the second block, or without `O_DIRECT` the third, as in one folio of the page cache.
/// If the file is also executable, only the first such read fails.
const VOLUME_LIBRARY_SOURCE: &str = r#"
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int observe_call(int file, const char *name, char *target) {
    char path[4096];
    sprintf(path, "/proc/self/fd/%d", file);
    if (readlink(path, target, 4000) < 0 || !(strstr(target, "/audit-0") || strstr(target, "/.ring"))) return 0;
    static int failure_count;
    sprintf(path, "%s/%s-fails", getenv("DIRECTORY"), name);
    int is_failing = access(path, F_OK) == 0;
    sprintf(path, "%s/%s-stalls", getenv("DIRECTORY"), name);
    int is_stalled = access(path, F_OK) == 0 && !atoi(getenv("IS_SPARED"));
    if (is_failing && !(is_stalled && failure_count++)) return errno = EIO, -1;
    if (!is_stalled) *strrchr(path, '-') = 0;
    int counter = open(path, O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (write(counter, ".", 1) != 1) _exit(1);
    close(counter);
    while (is_stalled) pause();
    if (access(strcat(path, "-lags"), F_OK) == 0) usleep(300000);
    return 1;
}
static int is_copy_failing(int file) {
    char path[4096], target[4096] = {0};
    sprintf(path, "%s/copy-fails", getenv("DIRECTORY"));
    if (access(path, F_OK)) return 0;
    sprintf(path, "/proc/self/fd/%d", file);
    return readlink(path, target, 4000) > 0 && (strstr(target, "/keymend-audit-") || strstr(target, "/events-"));
}
ssize_t write(int file, const void *bytes, size_t length) {
    return is_copy_failing(file) ? (errno = EIO, -1) : syscall(SYS_write, file, bytes, length);
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    char target[4096] = {0};
    if (is_copy_failing(file)) return errno = EIO, -1;
    if (observe_call(file, "write", target)) usleep(1000 * atoi(getenv("DELAY_MS")));
    if (strstr(target, "/.ring") && (observe_call(file, "sync", target) < 0 || usleep(10000))) return -1;
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
static int has_bad_block(int file, size_t length, off_t offset) {
    struct stat status;
    if (fstat(file, &status) || !(status.st_mode & S_ISVTX) || offset + length <= 4096) return 0;
    if (offset >= (fcntl(file, F_GETFL) & __O_DIRECT ? 8192 : 12288)) return 0;
    return !(status.st_mode & S_IXUSR) || !fchmod(file, 0600);
}
ssize_t read(int file, void *bytes, size_t length) {
    return has_bad_block(file, length, lseek(file, 0, SEEK_CUR)) ? (errno = EIO, -1) : syscall(SYS_read, file, bytes, length);
}
ssize_t pread64(int file, void *bytes, size_t length, off_t offset) {
    char path[32], target[4096] = {0};
    if (has_bad_block(file, length, offset)) return errno = EIO, -1;
    sprintf(path, "/proc/self/fd/%d", file);
    if (offset == 4096 && readlink(path, target, 4000) > 0 && strstr(target, "/bad-block.")) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, length, offset);
}
int fdatasync(int file) {
    char target[4096] = {0};
    struct stat status;
    int result = observe_call(file, "sync", target);
    if (result <= 0) return result ? result : syscall(SYS_fdatasync, file);
    fstat(file, &status);
    usleep(10000);
    memcpy(strrchr(target, '/'), "/fsync", 6);
    int marker = open(target, O_WRONLY | O_CREAT, 0600);
    return ftruncate(marker, status.st_size) | close(marker);
}
"#;

async fn start_slow_cluster(workspace: &Workspace, audit_settings: &str) -> (LocalCluster, Client) {
    start_with_spared_nodes(workspace, audit_settings, &[]).await
}

async fn start_with_spared_nodes(
    workspace: &Workspace,
    audit_settings: &str,
    spared_ids: &'static [u32],
) -> (LocalCluster, Client) {
    // A cluster starts only in an empty directory.
    let build_workspace = Workspace::new();
    let library = build_workspace.compile_library(VOLUME_LIBRARY_SOURCE);
    let directory = workspace.get_directory().display().to_string();
    let mut options = ClusterOptions::new(BINARY, &directory, 5);
    options.node_settings =
        format!("[audit]\nuse_io_uring = false\n{audit_settings}").parse().unwrap();
    options.environment = Some(Arc::new(move |node_id| {
        vec![
            ("LD_PRELOAD".into(), build_workspace.get_path(library).display().to_string()),
            ("DIRECTORY".into(), directory.clone()),
            ("DELAY_MS".into(), (node_id.0 % 2 * 30).to_string()),
            ("IS_SPARED".into(), u8::from(spared_ids.contains(&node_id.0)).to_string()),
            ("RUNTIME_DIRECTORY".into(), directory.clone()),
        ]
    }));
    let cluster = LocalCluster::start(options).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    wait_until("each log has its first checkpoint", || {
        (1..=5).all(|node_id| {
            let verify = format!("audit verify node-{node_id}/data/audit --node {node_id}");
            workspace.build_command(&verify).output().unwrap().status.success()
        })
    });
    let client = cluster.create_client(ClientOptions::default());
    (cluster, client)
}

fn create_key(workspace: &Workspace, scheme: &str) -> SignArguments {
    let key_id: KeyId =
        workspace.run_command(&format!("key create --scheme {scheme}")).parse().unwrap();
    let payload = if scheme == "ed25519" {
        Payload::Message(vec![1].into())
    } else {
        Payload::Digest([1; 32])
    };
    SignArguments { key_id, payload, derivation_path: Vec::new(), tweak: Default::default() }
}

/// What ends all nodes when the client has its signature.
#[derive(Clone, Copy, PartialEq)]
enum Crash {
    Kill,
    PowerLoss,
}

/// Signs, and counts the logs that would have the request after a `crash` at that moment.
async fn count_logs_of_signature(
    workspace: &Workspace,
    client: &Client,
    arguments: &SignArguments,
    crash: Crash,
) -> usize {
    let request_id = RequestId(rand::random());
    client.sign_with_id(request_id, arguments.clone()).await.unwrap();
    count_logs(workspace, request_id, crash)
}

fn count_logs(workspace: &Workspace, request_id: RequestId, crash: Crash) -> usize {
    let pattern = request_id.to_string();
    let is_request = |line: &str| line.contains(&pattern) && line.contains(r#""request":"#);
    let has_request = |file: &AuditFile| {
        let marker_name = format!("fsync-{:020}.jsonl", file.first_sequence);
        let marker = fs::metadata(file.get_path().with_file_name(marker_name));
        let mut text = io::read_to_string(file.open_reader().unwrap()).unwrap();
        if crash == Crash::PowerLoss {
            text.truncate(marker.unwrap().len() as usize);
        }
        text.lines().any(is_request)
    };
    let is_logged = |node_id: &u32| {
        let directory = workspace.get_path(&format!("node-{node_id}/data/audit"));
        let ring_events = read_ring_events(&directory).unwrap();
        ring_events.iter().any(|line| is_request(line))
            || list_log_files(&directory).unwrap().iter().any(has_request)
    };
    (1..=5).filter(is_logged).count()
}

fn count_spill_files(workspace: &Workspace, request_id: RequestId) -> usize {
    let paths = fs::read_dir(workspace.get_directory()).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.to_string_lossy().contains("/keymend-audit-"));
    let texts = paths.filter_map(|path| fs::read_to_string(path).ok());
    texts.filter(|text| text.contains(&request_id.to_string())).count()
}

async fn check_logs_of_signatures(
    workspace: &Workspace,
    client: &Client,
    keys: &[SignArguments],
    crash: Crash,
) {
    let mut late_count = 0;
    for arguments in keys.iter().cycle().take(30) {
        let request_id = RequestId(rand::random());
        client.sign_with_id(request_id, arguments.clone()).await.unwrap();
        if count_logs(workspace, request_id, crash) < 3 {
            // D3: on a busy machine a write can exceed its timeout, and the node then spills the event.
            assert!(crash == Crash::Kill && count_spill_files(workspace, request_id) > 0);
            late_count += 1;
        }
    }
    assert!(late_count < 15, "{late_count} of 30 signatures preceded their events");
}

async fn check_kill_during_stalled_syncs(audit_settings: &str) {
    let workspace = Workspace::new();
    let (_cluster, client) = start_slow_cluster(&workspace, audit_settings).await;
    let keys = SCHEME_NAMES.map(|name| create_key(&workspace, name));
    workspace.write_file("sync-stalls", "");
    create_key(&workspace, "ed25519");
    wait_until("3 checkpoints wait for their sync", || {
        workspace.read_file("sync-stalls").len() >= 3
    });
    check_logs_of_signatures(&workspace, &client, &keys, Crash::Kill).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn signature_is_in_three_audit_files_before_the_client_has_it() {
    check_kill_during_stalled_syncs("").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_rotation_delays_no_write() {
    check_kill_during_stalled_syncs(ROTATION_SETTINGS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_first_sync_delays_no_write() {
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    let keys = [create_key(&workspace, "ed25519")];
    cluster.kill_all_nodes();
    workspace.write_file("sync-stalls", "");
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    wait_until("the key signs", || {
        let sign = format!("sign {} --message 01", keys[0].key_id);
        workspace.build_command(&sign).output().unwrap().status.success()
    });
    check_logs_of_signatures(&workspace, &client, &keys, Crash::Kill).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn signature_is_synced_in_three_logs_before_the_client_has_it() {
    let workspace = Workspace::new();
    let (_cluster, client) = start_slow_cluster(&workspace, "").await;
    let keys = SCHEME_NAMES.map(|name| create_key(&workspace, name));
    check_logs_of_signatures(&workspace, &client, &keys, Crash::PowerLoss).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_sync_after_a_failed_one_delays_no_write() {
    let workspace = Workspace::new();
    let (_cluster, client) = start_slow_cluster(&workspace, "").await;
    let keys = [create_key(&workspace, "ed25519")];
    fail_syncs(&workspace);
    workspace.write_file("sync-stalls", "");
    wait_until("5 syncs are stalled", || workspace.read_file("sync-stalls").len() >= 5);
    check_logs_of_signatures(&workspace, &client, &keys, Crash::Kill).await;
}

/// Node 2 is needed, and stops while its part waits for the sync of its audit event.
#[tokio::test(flavor = "multi_thread")]
async fn stopping_signer_sends_the_part_that_it_has_logged() {
    use rustix::process::{Pid, Signal, kill_process};
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    let arguments = create_key(&workspace, "ed25519");
    let node_ids @ [signer, ..] = [2, 4, 5].map(keymend_protocol::NodeId);
    for node_id in node_ids {
        cluster.kill_node(node_id).await.unwrap();
    }
    workspace.write_file("sync-lags", "");
    // The client cannot reach the signer, so no open HTTP request delays its stop.
    let path = "node-2/node.toml";
    let address = keymend_node::Config::load_file(workspace.get_path(path)).unwrap().api_listen;
    let other_address = format!("{}:4599", address.ip());
    workspace
        .write_file(path, workspace.read_file(path).replace(&address.to_string(), &other_address));
    // The coordinator abandons an attempt if the link closes before the third part has arrived.
    for _ in 0..8 {
        cluster.restart_node(signer).await.unwrap();
        let (client, arguments, request_id) =
            (client.clone(), arguments.clone(), RequestId(rand::random()));
        let signature =
            tokio::spawn(async move { client.sign_with_id(request_id, arguments).await });
        let has_request = |file: &AuditFile| {
            io::read_to_string(file.open_reader().unwrap())
                .unwrap()
                .contains(&request_id.to_string())
        };
        let directory = workspace.get_path("node-2/data/audit");
        while !signature.is_finished()
            && !list_log_files(&directory).unwrap().iter().any(has_request)
        {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        let pid = Pid::from_raw(cluster.get_pid(signer).unwrap() as i32).unwrap();
        kill_process(pid, Signal::INT).unwrap();
        if signature.await.unwrap().is_ok() {
            return;
        }
        cluster.kill_node(signer).await.unwrap();
    }
    panic!("node_id 2 sent no part before it stopped");
}

fn fail_syncs(workspace: &Workspace) {
    workspace.write_file("sync-fails", "");
    workspace.run_command(&format!("layout set-rate 7 {APPROVAL}"));
    wait_for_message(workspace, "the audit log failed");
}

fn wait_for_message(workspace: &Workspace, message: &str) {
    let read_log = |node_id| workspace.read_file(&format!("logs/node-{node_id}.log"));
    wait_until(message, || (1..=5).map(read_log).all(|log| log.contains(message)));
}

#[tokio::test(flavor = "multi_thread")]
async fn signatures_are_logged_while_syncs_fail_and_synced_afterwards() {
    let workspace = Workspace::new();
    let (_cluster, client) = start_slow_cluster(&workspace, "").await;
    let keys = [create_key(&workspace, "ed25519")];
    fail_syncs(&workspace);
    check_logs_of_signatures(&workspace, &client, &keys, Crash::Kill).await;
    fs::remove_file(workspace.get_path("sync-fails")).unwrap();
    wait_for_message(&workspace, "the audit log works again");
    check_logs_of_signatures(&workspace, &client, &keys, Crash::PowerLoss).await;
    workspace.run_command("audit query --logs .");
}

/// The reserve forbids a rotation, so each volume has space for one file, of which a client gets half.
#[tokio::test(flavor = "multi_thread")]
async fn one_client_cannot_use_the_audit_space_of_another() {
    let workspace = Workspace::new();
    let settings = format!("max_file_size = 524288\nmin_free_bytes = {}", i64::MAX);
    let (_cluster, client) = start_slow_cluster(&workspace, &settings).await;
    let arguments = create_key(&workspace, "ed25519");
    let enrollment = build_enrollment(&workspace, "other");
    workspace.run_command(&format!("{enrollment} --all-namespaces {APPROVAL}"));
    let sign = format!("sign {} --message 01 --client-key other.key", arguments.key_id);
    workspace.run_command(&sign);
    while client.sign_batch(vec![arguments.clone(); 100]).await.iter().all(Result::is_ok) {}
    workspace.run_command(&format!("{sign} --timeout 2s"));
    wait_until("the status shows the refusal", || {
        let report = workspace.run_json("cluster status");
        let is_reported = report["problems"].to_string().contains("audit quota is exhausted");
        assert!(!is_reported || report["is_healthy"] == false, "{report}");
        is_reported && report["ready_count"] == 5
    });
    // The signers that have refused the client count as down.
    let is_serving = |node_id: &u32| {
        workspace.run_json(&format!("node status {node_id}"))["exhausted_quota_count"] == 0
    };
    let node_ids: Vec<_> = (1..=5).filter(is_serving).chain(1..=2).take(2).collect();
    let can_stop = format!("cluster can-stop {},{}", node_ids[0], node_ids[1]);
    workspace.expect_error(1, &can_stop, "because of its audit quota");
    workspace.run_command("key create --scheme ed25519");
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_measures_the_syncs_of_the_audit_volume() {
    let workspace = Workspace::new();
    workspace.start_cluster(5).await.kill_all_nodes();
    let mut config =
        keymend_node::Config::load_file(workspace.get_path("node-1/node.toml")).unwrap();
    // The library delays the syncs below a path with this name.
    let directory = config.audit.directory.insert(workspace.get_path("audit-0"));
    fs::create_dir(directory).unwrap();
    workspace.write_file("preflight.toml", config.encode_toml().unwrap());
    workspace.write_file("sync-lags", "");
    let mut command = workspace.build_command("node preflight --json --config preflight.toml");
    command.env("LD_PRELOAD", workspace.get_path(workspace.compile_library(VOLUME_LIBRARY_SOURCE)));
    command
        .env("DIRECTORY", workspace.get_directory())
        .envs([("DELAY_MS", "0"), ("IS_SPARED", "0")]);
    let report: serde_json::Value =
        serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    let mut checks = report["checks"].as_array().unwrap().iter();
    let check = checks.find(|check| check["name"] == "audit fsync latency").unwrap();
    assert!(check.to_string().contains("exceeds 50ms"), "{check}");
}

/// The volume of the log outlives a blank data directory that is never approved.
#[tokio::test(flavor = "multi_thread")]
async fn unapproved_incarnation_leaves_the_log_intact() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let verify = "audit verify node-1/data/audit --node 1";
    wait_until("the log has a checkpoint", || {
        workspace.build_command(verify).output().unwrap().status.success()
    });
    cluster.kill_all_nodes();
    workspace.wait_for_unlock(1);
    let mut config =
        keymend_node::Config::load_file(workspace.get_path("node-1/node.toml")).unwrap();
    config.audit.directory = Some(config.get_audit_directory());
    config.data_directory = workspace.get_path("blank");
    workspace.write_file("node-1/node.toml", config.encode_toml().unwrap());
    workspace.run_command("node init --config node-1/node.toml");
    let count_events = || workspace.run_json(verify)["event_count"].as_u64().unwrap();
    let event_count = count_events();
    cluster.restart_node(keymend_protocol::NodeId(1)).await.unwrap();
    wait_until("the blank node logs its cluster file", || count_events() > event_count);
    let pid = rustix::process::Pid::from_raw(
        cluster.get_pid(keymend_protocol::NodeId(1)).unwrap() as i32
    );
    rustix::process::kill_process(pid.unwrap(), rustix::process::Signal::INT).unwrap();
    cluster.wait_for_exit(keymend_protocol::NodeId(1)).await;
    workspace.run_command(verify);
}

#[tokio::test(flavor = "multi_thread")]
async fn signature_during_a_stall_of_all_volumes_survives_a_kill() {
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    let keys = SCHEME_NAMES.map(|name| create_key(&workspace, name));
    workspace.write_file("write-stalls", "");
    let request_ids = keys.each_ref().map(|_| RequestId(rand::random()));
    for (request_id, arguments) in request_ids.into_iter().zip(keys) {
        client.sign_with_id(request_id, arguments).await.unwrap();
    }
    cluster.kill_all_nodes();
    assert_eq!(
        request_ids.map(|request_id| count_logs(&workspace, request_id, Crash::Kill)),
        [0; 3]
    );
    fs::remove_file(workspace.get_path("write-stalls")).unwrap();
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    wait_until("3 logs have each request", || {
        request_ids.iter().all(|request_id| count_logs(&workspace, *request_id, Crash::Kill) >= 3)
    });
    assert_eq!(workspace.run_command("audit query --logs .").matches(" verified").count(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_working_log_stores_the_event_while_the_others_are_stalled() {
    for spared_ids in [&[3, 4, 5][..], &[4, 5], &[5]] {
        let workspace = Workspace::new();
        let (_cluster, client) = start_with_spared_nodes(&workspace, "", spared_ids).await;
        let keys = SCHEME_NAMES.map(|name| create_key(&workspace, name));
        workspace.write_file("sync-stalls", "");
        for arguments in keys.iter().cycle().take(9) {
            let log_count =
                count_logs_of_signature(&workspace, &client, arguments, Crash::PowerLoss);
            assert_eq!(log_count.await, spared_ids.len());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_whose_log_never_opened_refuses_to_sign() {
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    let arguments = create_key(&workspace, "ed25519");
    cluster.kill_all_nodes();
    for node_id in cluster.get_node_ids() {
        // Opening a FIFO without a writer blocks, as on a volume that hangs.
        let path = workspace.get_path(&format!("node-{node_id}/data/audit/.quota"));
        drop(fs::remove_file(&path));
        assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
        cluster.restart_node(node_id).await.unwrap();
    }
    assert!(client.sign_batch(vec![arguments]).await[0].is_err());
    wait_for_message(&workspace, "faults={AuditUnavailable}");
}

/// A limit of the threat model: by default, a key signs although no holder's log works (P4).
#[tokio::test(flavor = "multi_thread")]
async fn power_loss_during_a_stall_of_all_syncs_loses_the_event_of_a_signature() {
    let workspace = Workspace::new();
    let (_cluster, client) = start_slow_cluster(&workspace, "").await;
    let arguments = create_key(&workspace, "ed25519");
    workspace.write_file("sync-stalls", "");
    assert_eq!(count_logs_of_signature(&workspace, &client, &arguments, Crash::PowerLoss).await, 0);
    let read_log = |node_id| workspace.read_file(&format!("logs/node-{node_id}.log"));
    wait_until("a signer warns", || (1..=5).map(read_log).any(|log| log.contains("signing ahead")));
}

#[tokio::test(flavor = "multi_thread")]
async fn refusing_nodes_sign_only_while_their_syncs_work() {
    let workspace = Workspace::new();
    let (_cluster, client) = start_slow_cluster(&workspace, r#"on_stall = "refuse""#).await;
    let keys = SCHEME_NAMES.map(|name| create_key(&workspace, name));
    for marker_name in ["sync-fails", "sync-stalls"] {
        wait_until("the nodes sign", || {
            let sign = format!("sign {} --message 01", keys[0].key_id);
            workspace.build_command(&sign).output().unwrap().status.success()
        });
        for arguments in &keys {
            assert!(
                count_logs_of_signature(&workspace, &client, arguments, Crash::PowerLoss).await
                    >= 3
            );
        }
        workspace.write_file(marker_name, "");
        let results = client.sign_batch(keys.to_vec()).await;
        assert!(results.iter().all(Result::is_err), "{marker_name}: {results:?}");
        fs::remove_file(workspace.get_path(marker_name)).unwrap();
    }
}

fn list_files(workspace: &Workspace, node_id: u32) -> Vec<AuditFile> {
    list_log_files(&workspace.get_path(&format!("node-{node_id}/data/audit"))).unwrap()
}

/// Counts the logs that have a line with each of `patterns`.
fn count_matching_logs(workspace: &Workspace, patterns: &[&str]) -> usize {
    let has_line = |file: &AuditFile| {
        let text = io::read_to_string(file.open_reader().unwrap()).unwrap();
        text.lines().any(|line| patterns.iter().all(|pattern| line.contains(pattern)))
    };
    (1..=5).filter(|node_id| list_files(workspace, *node_id).iter().any(has_line)).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmed_key_keeps_its_events_after_a_power_loss() {
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    workspace.write_file("sync-stalls", "");
    let arguments = create_key(&workspace, "ed25519");
    workspace.run_command(&format!("key refresh {}", arguments.key_id));
    let count_events = |node_id| {
        let read_text = |file: &AuditFile| io::read_to_string(file.open_reader().unwrap()).unwrap();
        let text = String::from_iter(list_files(&workspace, node_id).iter().map(read_text));
        ["version_settled", "dealt", "change_accepted"].map(|name| text.matches(name).count())
    };
    let change_count = count_events(1)[2];
    workspace.run_command(&format!("layout set-rate 7 {APPROVAL}"));
    wait_until("each log has written both versions and the change", || {
        (1..=5).map(count_events).all(|counts| counts[0] == 2 && counts[2] > change_count)
    });
    let expected_counts = [1, 2, 3, 4, 5].map(count_events);
    cluster.kill_all_nodes();
    for entry in fs::read_dir(workspace.get_directory()).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("keymend-audit-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    for file in (1..=5).flat_map(|node_id| list_files(&workspace, node_id)) {
        let marker_name = format!("fsync-{:020}.jsonl", file.first_sequence);
        let marker = fs::metadata(file.get_path().with_file_name(marker_name)).unwrap();
        let log_file = fs::File::options().write(true).open(file.get_path()).unwrap();
        log_file.set_len(marker.len()).unwrap();
    }
    fs::remove_file(workspace.get_path("sync-stalls")).unwrap();
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    assert!(count_logs_of_signature(&workspace, &client, &arguments, Crash::Kill).await >= 3);
    let patterns = ["version_settled", &arguments.key_id.to_string()];
    assert!(
        count_matching_logs(&workspace, &patterns) >= 3,
        "a power loss loses the events of a confirmed key"
    );
    wait_until("each ring in a data directory is logged and removed", || {
        let list_rings = |id| list_named_rings(&workspace.get_path(&format!("node-{id}/data")));
        (1..=5).all(|node_id| list_rings(node_id).unwrap().is_empty())
    });
    assert_eq!([1, 2, 3, 4, 5].map(count_events), expected_counts);
}

#[tokio::test(flavor = "multi_thread")]
async fn creation_logs_its_dealings() {
    let workspace = Workspace::new();
    let (_cluster, _) = start_slow_cluster(&workspace, "").await;
    create_key(&workspace, "ed25519");
    wait_until("each log has the key", || {
        count_matching_logs(&workspace, &["version_settled"]) == 5
    });
    let log_count = count_matching_logs(&workspace, &[r#""dealt""#]);
    assert!(log_count >= 3, "a creation logs no dealing");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_sign_after_a_start_with_unreadable_rings() {
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    let arguments = create_key(&workspace, "ed25519");
    cluster.kill_all_nodes();
    for node_id in cluster.get_node_ids() {
        // Each read of a directory fails, also for root.
        let path = workspace.get_path(&format!("node-{node_id}/data/audit/.ring"));
        fs::remove_file(&path).unwrap();
        fs::create_dir(path).unwrap();
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    assert!(count_logs_of_signature(&workspace, &client, &arguments, Crash::Kill).await >= 3);
    workspace.expect_error(4, "audit query --logs .", "unreadable-");

    // The next start can read the ring.
    cluster.kill_all_nodes();
    let directory = workspace.get_path("node-1/data/audit");
    let [path] = list_named_rings(&directory).unwrap().try_into().unwrap();
    let (mut ring, _) = keymend_store::audit::Ring::create(workspace.get_directory()).unwrap();
    let event = br#"{"time_ms":1,"event":"only_in_the_ring"}"#;
    let write = ring.prepare_write([(1, &event[..])].into_iter(), 0).unwrap();
    fs::remove_dir(&path).unwrap();
    fs::write(&path, write.get_bytes()).unwrap();
    cluster.restart_node(keymend_protocol::NodeId(1)).await.unwrap();
    wait_until("the ring is removed", || !path.exists());
    assert_eq!(count_matching_logs(&workspace, &["only_in_the_ring"]), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn start_logs_the_readable_events_of_a_ring_in_the_data_directory() {
    let workspace = Workspace::new();
    let (cluster, _) = start_slow_cluster(&workspace, "").await;
    cluster.kill_all_nodes();
    let (mut ring, _) = keymend_store::audit::Ring::create(workspace.get_directory()).unwrap();
    let event = br#"{"time_ms":1,"event":"only_in_the_ring"}"#;
    let write = ring.prepare_write([(1, &event[..])].into_iter(), 0).unwrap();
    let paths =
        [1, 2].map(|id| workspace.get_path(&format!("node-{id}/data/bad-block.audit-ring")));
    fs::write(&paths[0], write.get_bytes()).unwrap();
    fs::write(&paths[1], &write.get_bytes()[..4096]).unwrap();
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    wait_until("both logs have the event, and the intact ring is removed", || {
        count_matching_logs(&workspace, &["only_in_the_ring"]) == 2 && !paths[1].exists()
    });
    assert!(paths[0].exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn node_signs_after_a_start_with_an_unreadable_newest_file() {
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    let arguments = create_key(&workspace, "ed25519");
    cluster.kill_all_nodes();
    for node_id in cluster.get_node_ids() {
        // Each read of a directory fails, also for root.
        let path = list_files(&workspace, node_id.0).pop().unwrap().get_path().to_owned();
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        // Some file systems give an empty directory the length 0.
        fs::write(path.join("entry"), "").unwrap();
        cluster.restart_node(node_id).await.unwrap();
    }
    let request_id = RequestId(rand::random());
    client.sign_with_id(request_id, arguments).await.unwrap();
    let (rows, message) = workspace.run_with_code(4, "audit query --logs .");
    assert!(rows.contains(&request_id.to_string()) && message.contains("malformed line"));
}

#[tokio::test(flavor = "multi_thread")]
async fn start_keeps_the_readable_lines_of_the_newest_file_and_its_original() {
    use std::os::unix::fs::PermissionsExt;
    let workspace = Workspace::new();
    let (cluster, _) = start_slow_cluster(&workspace, "").await;
    let arguments = create_key(&workspace, "ed25519");
    let [path, intact_path] = [1, 2].map(|node_id| list_files(&workspace, node_id)[0].get_path());
    while [&path, &intact_path].iter().any(|path| fs::metadata(path).unwrap().len() < 3 * 4096) {
        // Each holder logs a refresh, whichever nodes sign.
        workspace.run_command(&format!("key refresh {}", arguments.key_id));
    }
    crate::audit_device::stop_nodes(&cluster, rustix::process::Signal::INT).await;
    let original = fs::read(&path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o1600)).unwrap();
    fs::set_permissions(&intact_path, fs::Permissions::from_mode(0o1700)).unwrap();
    crate::audit_device::start_nodes(&cluster).await;
    wait_until("the log continues", || fs::read(&path).unwrap().len() > original.len());
    let content = fs::read(&path).unwrap();
    assert!(content[..4096] == original[..4096] && content[8192..].starts_with(&original[8192..]));
    let script = "cat node-1/data/audit/*.changed-*";
    assert!(crate::reseal::run_shell(&workspace, script).as_bytes() == original.trim_ascii());
    workspace.expect_error(4, "audit query --logs .", "malformed line");

    // One failed read causes no replacement.
    wait_until("node 2 has read its file", || {
        fs::metadata(&intact_path).unwrap().permissions().mode() & 0o1000 == 0
    });
    crate::audit_device::stop_nodes(&cluster, rustix::process::Signal::INT).await;
    workspace.run_command("audit verify node-2/data/audit --node 2");
}

/// The spill files fail from the start of the stall, or only after the nodes have detected it.
async fn check_stall_without_spill_files(scheme: &str, is_stall_detected: bool) {
    let workspace = Workspace::new();
    let (cluster, client) = start_slow_cluster(&workspace, "").await;
    let arguments = create_key(&workspace, scheme);
    workspace.write_file("write-stalls", "");
    if is_stall_detected {
        client.sign_with_id(RequestId(rand::random()), arguments.clone()).await.unwrap();
        wait_for_message(&workspace, "faults={AuditStalled}");
    }
    workspace.write_file("copy-fails", "");
    let request_id = RequestId(rand::random());
    let result = client.sign_with_id(request_id, arguments).await;
    cluster.kill_all_nodes();
    let copy_count =
        count_logs(&workspace, request_id, Crash::Kill) + count_spill_files(&workspace, request_id);
    assert!(result.is_err() || copy_count > 0, "a kill loses the event of a {scheme} signature");
}

#[tokio::test(flavor = "multi_thread")]
async fn stall_with_an_unusable_runtime_directory_loses_no_signature() {
    check_stall_without_spill_files("ed25519", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn runtime_directory_that_fails_during_a_stall_loses_no_signature() {
    for scheme in ["ed25519", "ecdsa-secp256k1"] {
        check_stall_without_spill_files(scheme, true).await;
    }
}

/// The open bugs of `docs/known-issues.md`. Each test expects its failure.
mod known_issues {
    use super::*;

    /// Counts the nodes that would have an event with `pattern` after a power loss.
    fn count_durable_logs(workspace: &Workspace, pattern: &str) -> usize {
        let has_durable_event = |node_id: &u32| {
            let paths = list_named_rings(&workspace.get_path(&format!("node-{node_id}/data")));
            let events = paths.unwrap().into_iter().flat_map(|path| read_ring(&path).events);
            let texts = list_files(workspace, *node_id).into_iter().map(|file| {
                let marker_name = format!("fsync-{:020}.jsonl", file.first_sequence);
                let marker = fs::metadata(file.get_path().with_file_name(marker_name)).unwrap();
                io::read_to_string(io::Read::take(file.open_reader().unwrap(), marker.len()))
                    .unwrap()
            });
            events.chain(texts).any(|text| text.contains(pattern))
        };
        (1..=5).filter(has_durable_event).count()
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(
        expected = "known issue: without a ring, a power loss loses the events of a key"
    )]
    async fn key_keeps_its_events_after_a_power_loss_without_a_ring_in_the_data_directory() {
        let workspace = Workspace::new();
        let (_cluster, _) = start_slow_cluster(&workspace, "").await;
        workspace.write_file("sync-stalls", "");
        workspace.write_file("copy-fails", "");
        create_key(&workspace, "ed25519");
        assert!(
            count_durable_logs(&workspace, "version_settled") >= 3,
            "known issue: without a ring, a power loss loses the events of a key"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a power loss loses the events of a repair")]
    async fn repair_keeps_its_events_after_a_power_loss() {
        let workspace = Workspace::new();
        let (cluster, _) = start_slow_cluster(&workspace, "").await;
        let node_id = keymend_protocol::NodeId(1);
        let empty_shares = fs::read(workspace.get_path("node-1/data/shares")).unwrap();
        create_key(&workspace, "ed25519");
        cluster.kill_node(node_id).await.unwrap();
        fs::write(workspace.get_path("node-1/data/shares"), empty_shares).unwrap();
        workspace.write_file("sync-stalls", "");
        cluster.restart_node(node_id).await.unwrap();
        wait_until("3 helpers have written their events", || {
            count_matching_logs(&workspace, &["contributed"]) >= 3
        });
        assert!(
            count_durable_logs(&workspace, "contributed") >= 3,
            "known issue: a power loss loses the events of a repair"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: an overwritten ring loses the event of a signature")]
    async fn signature_survives_overwritten_rings_and_a_power_loss() {
        let workspace = Workspace::new();
        let (cluster, client) = start_slow_cluster(&workspace, "").await;
        let (arguments, node_ids) = (create_key(&workspace, "ed25519"), cluster.get_node_ids());
        // A periodic sync of the log files can precede the pause.
        for _ in 0..10 {
            let request_id = RequestId(rand::random());
            client.sign_with_id(request_id, arguments.clone()).await.unwrap();
            node_ids.iter().for_each(|node_id| cluster.pause_node(*node_id).unwrap());
            for node_id in 1..=5 {
                let path = workspace.get_path(&format!("node-{node_id}/data/audit/.ring"));
                fs::write(&path, vec![0; fs::metadata(&path).unwrap().len() as usize]).unwrap();
            }
            let log_count = count_logs(&workspace, request_id, Crash::PowerLoss);
            node_ids.iter().for_each(|node_id| cluster.resume_node(*node_id).unwrap());
            assert!(
                log_count >= 3,
                "known issue: an overwritten ring loses the event of a signature"
            );
        }
    }
}
