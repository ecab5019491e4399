//! Listings and guards beside keys without a verdict, and beside an isolated node (S7, R10).

use std::fs;
use std::process::Stdio;

use keymend_protocol::{KeyId, NodeId};
use keymend_testbed::LocalCluster;
use serde_json::{Value, json};

use crate::process::{NodeProcess, RUN_NODE};
use crate::support::{APPROVAL, Workspace, wait_until};

/// A library for `LD_PRELOAD` that fails every outgoing connection once the file `isolated` exists.
const ISOLATION_LIBRARY_SOURCE: &str = r#"
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int descriptor, const void *address, unsigned length) {
    if (access("isolated", F_OK) == 0) { errno = EHOSTUNREACH; return -1; }
    return syscall(SYS_connect, descriptor, address, length);
}
"#;

/// A library for `LD_PRELOAD`. Once the file `small-mtu` exists, a peer connection delivers nothing
/// from the first read that needs a full-size packet. `API_PORT` is exempt.
const PACKET_LOSS_LIBRARY_SOURCE: &str = r#"
#include <errno.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static ino_t blocked_inodes[65536];
ssize_t recv(int descriptor, void *buffer, size_t length, int flags) {
    ssize_t count = syscall(SYS_recvfrom, descriptor, buffer, length, flags, 0, 0);
    struct sockaddr_in address;
    socklen_t address_length = sizeof address;
    struct stat metadata;
    if (count <= 0 || fstat(descriptor, &metadata) != 0
        || getsockname(descriptor, (struct sockaddr *)&address, &address_length) != 0
        || ntohs(address.sin_port) == API_PORT) return count;
    if (count > 1400 && access("small-mtu", F_OK) == 0) blocked_inodes[descriptor] = metadata.st_ino;
    if (blocked_inodes[descriptor] != metadata.st_ino) return count;
    errno = EAGAIN;
    return -1;
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn idle_node_that_receives_no_full_size_packet_is_no_spare_holder() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    cluster.kill_node(NodeId(1)).await.unwrap();
    let address = cluster.get_cluster_state().get_nodes()[&NodeId(1)].api_address.clone();
    let source =
        PACKET_LOSS_LIBRARY_SOURCE.replace("API_PORT", address.rsplit_once(':').unwrap().1);
    let mut command = workspace.build_command(RUN_NODE);
    command.env("LD_PRELOAD", workspace.compile_library(&source)).stderr(Stdio::null());
    let _node = NodeProcess(command.spawn().unwrap());
    workspace.run_command("cluster status --wait=5m");
    workspace.run_command("cluster can-stop 4,5");
    workspace.write_file("small-mtu", "");
    let get_exit_code = |command| workspace.build_command(command).output().unwrap().status.code();
    wait_until("only node 1 can stop", || {
        get_exit_code("cluster can-stop 4,5") == Some(1)
            && get_exit_code("cluster can-stop 1,5") == Some(0)
    });
    workspace.expect_error(1, "cluster status --check", "not healthy");
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_and_guards_name_a_key_whose_survivor_is_down() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command("cluster status --wait=5m");
    cluster.kill_node(NodeId(5)).await.unwrap();
    for node_id in [1, 2, 3].map(NodeId) {
        cluster.destroy_node(node_id).await.unwrap();
    }
    for node_id in [1, 2, 3].map(NodeId) {
        cluster.replace_node_with(node_id, true).await.unwrap();
    }
    wait_until("the listing is incomplete", || {
        workspace.build_command("key list").output().unwrap().status.code() == Some(4)
    });
    let (listing, error) = workspace.run_with_code(4, "key list --status undetermined");
    assert!(listing.starts_with(&key_id) && listing.ends_with(" undetermined"), "{listing}");
    assert!(error.contains("1 keys are undetermined"), "{error}");
    assert!(error.contains(&format!("undetermined: {key_id}")), "{error}");
    workspace.run_with_code(3, &format!("key show {key_id} --timeout 3s"));
    let (report, _) = workspace.run_with_code(1, "cluster can-stop 5 --json");
    assert!(report.contains(&key_id), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn isolated_node_can_stop_and_adds_no_key_count() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    workspace.run_command("cluster status --wait=5m");
    cluster.kill_node(NodeId(1)).await.unwrap();
    let mut command = workspace.build_command(RUN_NODE);
    let library = workspace.compile_library(ISOLATION_LIBRARY_SOURCE);
    let _node =
        NodeProcess(command.env("LD_PRELOAD", library).stderr(Stdio::null()).spawn().unwrap());
    workspace.run_command("cluster status --wait=5m");
    workspace.write_file("isolated", "");
    let address = cluster.get_cluster_state().get_nodes()[&NodeId(1)].peer_address.clone();
    let (host, _) = address.rsplit_once(':').unwrap();
    workspace.run_command(&format!("node set-address 1 --peer-address {host}:1 {APPROVAL}"));
    for node_id in [2, 3, 4, 5].map(NodeId) {
        cluster.kill_node(node_id).await.unwrap();
        cluster.restart_node(node_id).await.unwrap();
    }
    wait_until("only the linked holders count the key", || {
        let report = workspace.run_json("cluster status");
        report["recoveries"] == json!({})
            && report["keys_by_holder_count"] == json!([0, 0, 0, 0, 1, 0])
    });
    workspace.run_command("cluster can-stop 1");
    workspace.expect_error(1, "cluster can-stop 4,5", "cannot be stopped safely");
}

#[tokio::test(flavor = "multi_thread")]
async fn frozen_cluster_is_not_healthy() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(&format!("freeze key {key_id} --operator-key operator-1.key"));
    workspace.run_command("cluster status --wait=5m --check");
    workspace.run_command("freeze cluster --operator-key operator-1.key");
    workspace.expect_error(1, "cluster status --wait=5m --check", "not healthy");
}

/// X3
#[tokio::test(flavor = "multi_thread")]
async fn restore_finds_a_key_intact_while_two_holders_are_down() {
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    workspace.create_keys("");
    workspace.export_keys();
    workspace.run_command("cluster status --wait=5m");
    for node_id in [4, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let proposal = workspace.prepare_restore(workspace.get_directory()) + " --dry-run --timeout 5s";
    workspace.expect_error(1, &proposal, "lists every archived key");
}

fn build_approval(workspace: &Workspace, node_id: NodeId) -> String {
    let public_key = workspace.run_command("client keygen host.key");
    format!("node approve {node_id} --public-key {public_key} --skip-host-check --dry-run")
}

/// Creates a key after a backup of every share file, and stops its holders once all nodes have its row.
async fn stop_holders_of_new_key(
    workspace: &Workspace,
    cluster: &LocalCluster,
) -> (String, [NodeId; 5]) {
    let get_path = |node_id, name: &str| workspace.get_path(&format!("node-{node_id}/{name}"));
    for node_id in cluster.get_node_ids() {
        fs::copy(get_path(node_id, "data/shares"), get_path(node_id, "backup")).unwrap();
    }
    let key_id = workspace.create_keys("").remove(0);
    let parsed_id: KeyId = key_id.parse().unwrap();
    let has_row = |node_id: &NodeId| {
        let content = fs::read(get_path(*node_id, "data/catalog")).unwrap();
        content.windows(parsed_id.0.len()).any(|bytes| bytes == parsed_id.0)
    };
    wait_until("every catalog has the row", || cluster.get_node_ids().iter().all(has_row));
    let state = cluster.get_cluster_state();
    let holders = state.get_newest_layout().unwrap().select_holders(parsed_id.get_seed());
    for node_id in holders {
        cluster.kill_node(node_id).await.unwrap();
    }
    (key_id, holders)
}

async fn restore_share_file(workspace: &Workspace, cluster: &LocalCluster, node_id: NodeId) {
    let get_path = |name: &str| workspace.get_path(&format!("node-{node_id}/{name}"));
    fs::copy(get_path("backup"), get_path("data/shares")).unwrap();
    cluster.restart_node(node_id).await.unwrap();
}

/// T8: the restored nodes have learned all their keys from the catalog.
#[tokio::test(flavor = "multi_thread")]
async fn lost_key_blocks_no_replacement_of_another_node() {
    let (workspace, cluster) = Workspace::start_with_backup(12).await;
    let (key_id, holders) = stop_holders_of_new_key(&workspace, &cluster).await;
    for node_id in holders {
        restore_share_file(&workspace, &cluster, node_id).await;
    }
    wait_until("each holder reports the key, and has finished its round", || {
        holders.iter().all(|node_id| {
            let command = format!("node status {node_id} --json");
            let output = workspace.build_command(&command).output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let recovery = &status["recovery"];
            recovery["unrecoverable"].as_u64() > Some(0)
                && recovery["is_complete"] == true
                && recovery["is_catalog_unchecked"] != true
        })
    });
    let other_id = cluster.get_node_ids().into_iter().find(|id| !holders.contains(id)).unwrap();
    cluster.kill_node(other_id).await.unwrap();
    let approval = build_approval(&workspace, other_id);
    workspace.run_command(&approval);
    let approval = approval.replacen(&other_id.to_string(), &holders[0].to_string(), 1);
    workspace.expect_error(1, &format!("{approval} --fence-running"), &key_id);
}

/// T8, R10: only the catalogs of the other nodes and the silent holder know the key.
#[tokio::test(flavor = "multi_thread")]
async fn guards_and_listing_name_a_key_whose_answering_holders_are_restored() {
    let (workspace, cluster) = Workspace::start_with_backup(12).await;
    let (key_id, [restored @ .., silent]) = stop_holders_of_new_key(&workspace, &cluster).await;
    let restore_node = async |node_id| restore_share_file(&workspace, &cluster, node_id).await;
    let wait_for_key_id = |command: &str, exit_code| {
        wait_until(&format!("`{command}` names the key"), || {
            let output = workspace.build_command(command).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            output.status.code() == Some(exit_code) && text.contains(&key_id)
        })
    };
    for node_id in restored {
        restore_node(node_id).await;
    }
    wait_for_key_id(&format!("cluster can-stop {silent} --json"), 1);
    wait_for_key_id(&build_approval(&workspace, silent), 1);
    workspace.run_with_code(3, "key list --timeout 3s");
    restore_node(silent).await;
    wait_for_key_id("key list", 4);
    let (report, _) = workspace.run_with_code(4, "backup export --archive archive --json");
    assert!(report.contains(&key_id), "{report}");
}

/// T8: some key is always between its stages, and two nodes are down.
#[tokio::test(flavor = "multi_thread")]
async fn replacement_is_not_refused_during_creations() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let mut command = workspace.build_command("key create --scheme ed25519 --count 1000000");
    let output = fs::File::create(workspace.get_path("key-ids")).unwrap();
    let _creations = NodeProcess(command.stdout(output).stderr(Stdio::null()).spawn().unwrap());
    let count_keys = || workspace.read_file("key-ids").lines().count();
    wait_until("keys are being created", || count_keys() > 0);
    for node_id in [4, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let (approval, expected_count) = (build_approval(&workspace, NodeId(5)), count_keys() + 2000);
    wait_until("the creations have continued", || {
        workspace.run_command(&approval);
        count_keys() >= expected_count
    });
}
