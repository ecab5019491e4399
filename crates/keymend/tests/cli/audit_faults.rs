//! T4: what the audit files hold when a client receives a signature, on slow and stalled volumes.

use std::sync::Arc;

use keymend_client::{Client, ClientOptions};
use keymend_protocol::api::{Payload, SignArguments};
use keymend_protocol::{KeyId, RequestId};
use keymend_testbed::{ClusterOptions, LocalCluster};

use crate::support::{BINARY, TIMEOUT, Workspace, wait_until};

/// A library for `LD_PRELOAD` that delays each write of an audit file by `DELAY_MS`. In `DIRECTORY`, it
/// counts the calls in the files `write` and `sync`, and blocks them once `NAME-stalls` exists.
/// Each volume holds 256 KiB.
const VOLUME_LIBRARY_SOURCE: &str = r#"
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int observe_call(int file, const char *name) {
    char path[4096], target[4096] = {0};
    sprintf(path, "/proc/self/fd/%d", file);
    if (readlink(path, target, 4095) < 0 || !strstr(target, "/audit-0")) return 0;
    sprintf(path, "%s/%s-stalls", getenv("DIRECTORY"), name);
    int is_stalled = access(path, F_OK) == 0;
    if (!is_stalled) *strrchr(path, '-') = 0;
    int counter = open(path, O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (write(counter, ".", 1) != 1) _exit(1);
    close(counter);
    while (is_stalled) pause();
    return 1;
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    if (observe_call(file, "write")) {
        usleep(1000 * atoi(getenv("DELAY_MS")));
        if (offset + length > 256 << 10) return errno = ENOSPC, -1;
    }
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
int fdatasync(int file) {
    observe_call(file, "sync");
    return syscall(SYS_fdatasync, file);
}
"#;

async fn start_slow_cluster(workspace: &Workspace) -> (LocalCluster, Client) {
    // A cluster starts only in an empty directory.
    let build_workspace = Workspace::new();
    let library = build_workspace.get_path(build_workspace.compile_library(VOLUME_LIBRARY_SOURCE));
    let directory = workspace.get_directory().display().to_string();
    let mut options = ClusterOptions::new(BINARY, &directory, 5);
    options.environment = Some(Arc::new(move |node_id| {
        vec![
            ("LD_PRELOAD".into(), library.display().to_string()),
            ("DIRECTORY".into(), directory.clone()),
            ("DELAY_MS".into(), (node_id.0 % 2 * 30).to_string()),
        ]
    }));
    let cluster = LocalCluster::start(options).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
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

/// Signs, and counts the audit files that have the request at that moment. A kill leaves them as they are.
async fn count_logs_of_signature(
    workspace: &Workspace,
    client: &Client,
    arguments: &SignArguments,
) -> usize {
    let request_id = RequestId(rand::random());
    client.sign_with_id(request_id, arguments.clone()).await.unwrap();
    let read_log =
        |node_id| workspace.read_file(&format!("node-{node_id}/data/audit/audit-{:020}.jsonl", 0));
    let pattern = request_id.to_string();
    let has_request = |line: &str| line.contains(&pattern) && line.contains(r#""request":"#);
    (1..=5).map(read_log).filter(|text| text.lines().any(has_request)).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn signature_is_in_three_audit_files_before_the_client_has_it() {
    let workspace = Workspace::new();
    let (_cluster, client) = start_slow_cluster(&workspace).await;
    wait_until("each log has its first checkpoint", || {
        (1..=5).all(|node_id| {
            let verify = format!("audit verify node-{node_id}/data/audit --node {node_id}");
            workspace.build_command(&verify).output().unwrap().status.success()
        })
    });
    let keys = ["ed25519", "bip340", "ecdsa-secp256k1"].map(|name| create_key(&workspace, name));
    workspace.write_file("sync-stalls", "");
    create_key(&workspace, "ed25519");
    wait_until("3 checkpoints wait for their sync", || {
        workspace.read_file("sync-stalls").len() >= 3
    });
    let mut late_count = 0;
    for arguments in keys.iter().cycle().take(30) {
        late_count += u32::from(count_logs_of_signature(&workspace, &client, arguments).await < 3);
    }
    assert!(late_count < 15, "{late_count} of 30 signatures preceded their events");
    // D3: on a busy machine a write can exceed its timeout, which the node must then report.
    wait_until("no signature precedes its events without a warning", || {
        let read_log = |node_id| workspace.read_file(&format!("logs/node-{node_id}.log"));
        late_count == 0
            || (1..=5).map(read_log).any(|log| log.contains("ahead of a slow audit log"))
    });
}

mod known_issues {
    use super::*;
    use crate::approval::build_enrollment;
    use crate::support::APPROVAL;

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: one client fills the audit volumes")]
    async fn one_client_cannot_use_the_audit_space_of_another() {
        let workspace = Workspace::new();
        let (_cluster, client) = start_slow_cluster(&workspace).await;
        let arguments = create_key(&workspace, "ed25519");
        let enrollment = build_enrollment(&workspace, "other");
        workspace.run_command(&format!("{enrollment} --all-namespaces {APPROVAL}"));
        let sign = format!("sign {} --message 01 --client-key other.key", arguments.key_id);
        workspace.run_command(&sign);
        for _ in 0..20 {
            if client.sign_batch(vec![arguments.clone(); 100]).await.iter().any(Result::is_err) {
                break;
            }
        }
        let output = workspace.build_command(&format!("{sign} --timeout 2s")).output().unwrap();
        assert!(output.status.success(), "known issue: one client fills the audit volumes");
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a kill during a stall loses audit events")]
    async fn signature_during_a_stall_of_all_volumes_survives_a_kill() {
        let workspace = Workspace::new();
        let (cluster, client) = start_slow_cluster(&workspace).await;
        let arguments = create_key(&workspace, "ed25519");
        workspace.write_file("write-stalls", "");
        client.sign(arguments).await.unwrap();
        cluster.kill_all_nodes();
        let rows = workspace.run_command("audit query --logs .");
        assert!(!rows.is_empty(), "known issue: a kill during a stall loses audit events");
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a power loss loses audit events")]
    async fn each_consecutive_signature_follows_a_sync() {
        let workspace = Workspace::new();
        let (_cluster, client) = start_slow_cluster(&workspace).await;
        let arguments = create_key(&workspace, "ed25519");
        wait_until("a log is synced", || workspace.get_path("sync").exists());
        for _ in 0..20 {
            let sync_count = workspace.read_file("sync").len();
            client.sign(arguments.clone()).await.unwrap();
            let is_synced = workspace.read_file("sync").len() > sync_count;
            assert!(is_synced, "known issue: a power loss loses audit events");
        }
    }
}
