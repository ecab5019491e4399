//! `cluster status` and `cluster can-stop` during faults (D3, R10).

use std::fs;
use std::num::NonZeroU64;
use std::process::Stdio;

use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Cell, Layout, Record};
use serde_json::json;

use crate::fencing::start_populated_cluster;
use crate::process::{NodeProcess, RUN_NODE};
use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

/// A library for `LD_PRELOAD` that sets the wall clock 10 minutes ahead.
const CLOCK_LIBRARY_SOURCE: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    time->tv_sec += clock_id == CLOCK_REALTIME ? 600 : 0;
    return result;
}
";

/// Such a node refuses the expiry of every request, an inspection included.
#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_wrong_clock_can_stop_and_is_no_spare_holder() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    cluster.kill_node(NodeId(1)).await.unwrap();
    let mut command = workspace.build_command(RUN_NODE);
    command
        .env("LD_PRELOAD", workspace.compile_library(CLOCK_LIBRARY_SOURCE))
        .stderr(Stdio::null());
    let _node = NodeProcess(command.spawn().unwrap());
    wait_until("node 1 serves with a wrong clock", || {
        let report = workspace.run_json("cluster status");
        report["problems"]["1"][0] == "not ready: the clock differs from the peers' clocks"
    });
    workspace.run_command("cluster can-stop 1,5");
    workspace.expect_error(1, "cluster can-stop 4,5", "cannot be stopped safely");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_full_audit_volume_is_named_and_is_no_spare_holder() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let mut config =
        keymend_node::Config::load_file(workspace.get_path("node-1/node.toml")).unwrap();
    config.audit.min_free_bytes = Some(1 << 60);
    config.audit.max_file_size = Some(NonZeroU64::MIN);
    workspace.write_file("node-1/node.toml", config.encode_toml().unwrap());
    cluster.kill_node(NodeId(1)).await.unwrap();
    cluster.restart_node(NodeId(1)).await.unwrap();
    wait_until("node 1 reports the fault of its audit log", || {
        let _ = workspace.build_command(&format!("key refresh {key_id} --timeout 1s")).output();
        let report = workspace.run_json("cluster status");
        report["problems"]["1"][0] == "not ready: the audit log cannot be written"
            && report["keys_by_holder_count"] == json!([0, 0, 0, 0, 1, 0])
    });
    workspace.expect_error(1, "cluster can-stop 4,5", "cannot be stopped safely");
    workspace.run_command("cluster can-stop 1,5");
    workspace.expect_error(1, "cluster preflight", "readiness");
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_are_unknown_while_all_their_holders_are_down_or_blank() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }
    let (report, _) = workspace.run_with_code(3, "cluster status");
    let keys_line = report.lines().find(|line| line.starts_with("keys")).unwrap();
    assert!(keys_line.ends_with("unknown"), "{report}");

    let replaced = [1, 2, 3, 4].map(NodeId);
    for node_id in replaced {
        cluster.replace_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&replaced, TIMEOUT).await.unwrap();
    workspace.expect_error(3, "cluster can-stop 5", "their keys are unknown");
    // The nodes examine their inventory twice per second.
    workspace.run_with_code(3, "cluster status --wait 2s");
    workspace.expect_error(3, "cluster can-stop 5", "their keys are unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_cannot_stop_while_the_keys_of_another_cell_lack_holders() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(10).await;
    let state = cluster.get_cluster_state();
    let placement = state.get_newest_layout().unwrap();
    let members = placement.get_layout().cells[0].members.chunks(5);
    let cells = (1..).zip(members).map(|(cell_id, members)| Cell {
        cell_id,
        members: members.into(),
        weight: None,
    });
    let layout = Record::Layout(Layout { number: 2, cells: cells.collect() });
    let change = cluster.sign_records(vec![layout, Record::RetireLayout(placement.get_id())]).await;
    cluster.submit_change(change.unwrap()).await.unwrap();
    workspace.run_command("cluster sync");
    workspace.run_command("key create --scheme ed25519 --count 40");
    for node_id in [6, 7, 8] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.expect_error(1, "cluster can-stop 1", "cannot be stopped safely");
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_is_not_healthy_while_a_node_lacks_a_revocation() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    assert_eq!(workspace.run_json("cluster status --wait 5m")["is_healthy"], true);
    let command = format!("client revoke testbed --offline {APPROVAL}");
    workspace.build_command(&command).output().unwrap();
    let report = workspace.run_json("cluster status");
    assert_eq!(report["problems"]["1"], json!(["lacks changes of the cluster state"]));
    assert_eq!(report["is_healthy"], false);
    workspace.run_with_code(3, "cluster status --wait 1ms");
    workspace.run_command("cluster sync");
    assert_eq!(workspace.run_json("cluster status --wait 5m")["is_healthy"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_is_not_healthy_after_an_alarm() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    fs::remove_file(workspace.get_path("node-1/data/shares")).unwrap();
    wait_until("node 1 raises an alarm", || {
        workspace.run_json("cluster status")["problems"]["1"].to_string().contains("alarms")
    });
    assert_eq!(workspace.run_json("cluster status --wait 5m")["is_healthy"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn default_log_level_shows_outages_of_peers_and_finished_recoveries() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let wait_for_line = |node_id: u32, text: &str| {
        wait_until(text, || {
            workspace.read_file(&format!("logs/node-{node_id}.log")).contains(text)
        });
    };
    cluster.pause_node(NodeId(4)).unwrap();
    wait_for_line(1, r#"peer lost node_id=4 cause="silent""#);
    cluster.resume_node(NodeId(4)).unwrap();
    wait_for_line(1, "peer returned node_id=4");

    cluster.destroy_node(NodeId(5)).await.unwrap();
    wait_for_line(1, r#"peer lost node_id=5 cause="link closed""#);
    cluster.replace_node(NodeId(5)).await.unwrap();
    wait_for_line(1, "peer returned node_id=5");
    wait_until("the recovery is logged", || {
        let is_rebuild =
            |line: &str| line.contains("recovery finished") && !line.contains("repaired_count=0");
        workspace.read_file("logs/node-5.log").lines().any(is_rebuild)
    });
    assert_eq!(workspace.read_file("logs/node-1.log").matches("peer lost node_id=5").count(), 1);
}
