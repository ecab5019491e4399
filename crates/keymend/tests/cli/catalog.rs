//! K4, K5, D1: what the commands say after the disks of a key's holders have lost it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use keymend_protocol::{KeyId, NodeId};
use keymend_testbed::LocalCluster;

use crate::fencing::start_populated_cluster;
use crate::support::{Workspace, wait_until};

const CHECK: &str = "cluster status --check";

/// Waits until [`CHECK`] prints `text` and exits with `exit_code`.
pub fn wait_for_check(workspace: &Workspace, exit_code: i32, text: &str) {
    wait_until(&format!("`{CHECK}` exits with {exit_code} and prints {text:?}"), || {
        let output = workspace.build_command(CHECK).output().unwrap();
        output.status.code() == Some(exit_code)
            && String::from_utf8_lossy(&output.stdout).contains(text)
    });
}

/// Restarts `node_ids` together, after `edit_directory` has changed each data directory.
pub async fn restart_with_edit(
    workspace: &Workspace,
    cluster: &LocalCluster,
    node_ids: &[NodeId],
    edit_directory: impl Fn(&std::path::Path),
) {
    for node_id in node_ids {
        cluster.kill_node(*node_id).await.unwrap();
        edit_directory(&workspace.get_path(&format!("node-{node_id}/data")));
    }
    for node_id in node_ids {
        cluster.restart_node(*node_id).await.unwrap();
    }
}

/// K3: until its round ends, a node can have lost a key that only the catalog shows.
#[tokio::test(flavor = "multi_thread")]
async fn report_and_watch_pass_only_after_the_round() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let path = workspace.get_path("node-1/data/catalog");
    restart_with_edit(&workspace, &cluster, &[NodeId(1)], |_| {
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
    })
    .await;
    wait_until("the node has all shares that its peers list", || {
        let output = workspace.build_command("node status 1 --json").output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout)
            .is_ok_and(|status| status["recovery"]["is_complete"] == true)
    });
    workspace.run_with_code(4, "report save 1 early.report");
    let mut command = workspace.build_command("node status 1 --watch");
    let mut watch = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(watch.stderr.take().unwrap()).lines();
    let note = notes.next();
    fs::remove_dir(&path).unwrap();
    assert!(watch.wait().unwrap().success());
    assert!(note.unwrap().unwrap().contains("its catalog is unchecked"));
    workspace.run_command("report save 1 late.report");
}

/// The holders get their earlier share files back, and their catalogs are overwritten.
#[tokio::test(flavor = "multi_thread")]
async fn key_of_five_restored_holders_is_reported_until_it_is_destroyed() {
    const CREATE: &str = "key create --scheme ed25519 --name customer-1";
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let get_path =
        |node_id: NodeId, name: &str| workspace.get_path(&format!("node-{node_id}/{name}"));
    for node_id in cluster.get_node_ids() {
        fs::copy(get_path(node_id, "data/shares"), get_path(node_id, "backup")).unwrap();
    }
    let key_id: KeyId = workspace.run_command(CREATE).trim().parse().unwrap();
    let has_row = |node_id: &NodeId| {
        let content = fs::read(get_path(*node_id, "data/catalog")).unwrap();
        content.windows(key_id.0.len()).any(|bytes| bytes == key_id.0)
    };
    wait_until("every catalog has the row", || cluster.get_node_ids().iter().all(has_row));
    let state = cluster.get_cluster_state();
    let holders = state.get_newest_layout().unwrap().select_holders(key_id.get_seed());
    restart_with_edit(&workspace, &cluster, &holders, |directory| {
        fs::copy(directory.with_file_name("backup"), directory.join("shares")).unwrap();
        fs::write(directory.join("catalog"), [0xa5; 8192]).unwrap();
    })
    .await;

    wait_for_check(&workspace, 1, "unrecoverable");
    wait_until("the holders have the row again", || holders.iter().all(has_row));
    workspace.expect_error(1, CREATE, "unrecoverable");
    workspace.expect_error(1, &format!("key show {key_id}"), "unrecoverable");
    let approvals =
        "--allow-unconfirmed --operator-key operator-1.key --operator-key operator-2.key";
    let schedule = format!("key schedule-destruction {key_id} --waiting-period 1s {approvals}");
    workspace.run_command(&schedule);
    wait_until("the waiting period has ended", || {
        let command = format!("key destroy {key_id} {approvals}");
        workspace.build_command(&command).output().unwrap().status.success()
    });
    wait_for_check(&workspace, 0, "");
}

/// A power loss can destroy a page, and tear a long record or the first one of a key.
#[tokio::test(flavor = "multi_thread")]
async fn retained_damage_is_a_warning_unless_it_can_hide_a_whole_key() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let append_damage = |directory: &std::path::Path| {
        let path = directory.join("shares");
        fs::write(&path, [fs::read(&path).unwrap(), vec![0xa5; 4096]].concat()).unwrap();
    };
    restart_with_edit(&workspace, &cluster, &[NodeId(1)], append_damage).await;
    wait_for_check(&workspace, 0, "retains 1 damaged items");
    restart_with_edit(&workspace, &cluster, &[2, 3, 4, 5].map(NodeId), append_damage).await;
    wait_until("the cluster has converged, and every node reports its damage", || {
        let report = workspace.run_json("cluster status");
        report["has_converged"] == true && report.to_string().matches("damaged items").count() == 5
    });
    workspace.expect_error(1, CHECK, "not healthy");
}
