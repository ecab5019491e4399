//! T8: replacements that put no key at risk need no option, and accepted risks have limits.

use std::collections::BTreeMap;

use keymend_protocol::{KeyId, NodeId};
use keymend_store::WriteOperation;
use keymend_testbed::LocalCluster;

use crate::fencing::{
    back_up_and_refresh_key, prepare_replacement, read_entries, start_populated_cluster,
};
use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

async fn restart_only(cluster: &LocalCluster, node_ids: &[u32]) {
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }
    for node_id in node_ids {
        cluster.restart_node(NodeId(*node_id)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_replacements_count_as_holders_after_a_restart() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let replaced = [1, 2, 3, 4];
    for node_id in replaced {
        cluster.destroy_node(NodeId(node_id)).await.unwrap();
        cluster.replace_node(NodeId(node_id)).await.unwrap();
        cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
        let marker = workspace.get_path(&format!("node-{node_id}/data/inventory-complete"));
        wait_until("the replacement has heard all peers", || marker.exists());
    }
    restart_only(&cluster, &replaced).await;
    cluster.wait_until_ready(&replaced.map(NodeId), TIMEOUT).await.unwrap();
    assert_eq!(workspace.run_json("cluster status")["can_overlook_keys"], false);
    wait_until("every key has 4 holders", || {
        workspace.run_json("cluster status")["keys_by_holder_count"][4] == 20
    });
    workspace.run_command("cluster can-stop 5");
    let approve = prepare_replacement(&workspace, &cluster, 5).await;
    workspace.run_command(&format!("{approve} --dry-run"));
    workspace.run_command(&format!("{approve} {APPROVAL} --client-key absent"));
}

/// Node 1 stops within a refresh. With 2 holders lost, its key then stays `blocked` (R6).
#[tokio::test(flavor = "multi_thread")]
async fn interrupted_refresh_does_not_hold_up_two_replacements() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    let key = key_id.parse::<KeyId>().unwrap().0;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let mut entry = BTreeMap::from_iter(read_entries(&cluster, 1).1).remove(&key).unwrap();
    workspace.wait_for_unlock(1);
    cluster.restart_node(NodeId(1)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    back_up_and_refresh_key(&workspace, &cluster, &key_id).await;
    let (mut store, entries) = read_entries(&cluster, 1);
    entry.versions.extend(BTreeMap::from_iter(entries).remove(&key).unwrap().versions);
    entry.versions[1].certificate = None;
    store.write_batch(&[WriteOperation::Put { key, value: &entry.encode() }]).unwrap();
    drop(store);
    workspace.wait_for_unlock(1);

    restart_only(&cluster, &[1, 2, 3]).await;
    wait_until("the key is blocked on node 1", || {
        let output = workspace.build_command("node status 1 --json").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains(r#""blocked":1"#)
    });
    let approve = prepare_replacement(&workspace, &cluster, 4).await;
    workspace.run_command(&format!("{approve} --dry-run"));
    wait_until("3 nodes are ready", || workspace.run_json("cluster status")["ready_count"] == 3);
    workspace.run_command(&format!("{approve} {APPROVAL} --client-key absent"));
    let approve = prepare_replacement(&workspace, &cluster, 5).await;
    workspace.run_command(&format!("{approve} {APPROVAL} --client-key absent"));
}

#[tokio::test(flavor = "multi_thread")]
async fn submission_is_refused_beyond_the_limits_that_the_approvers_signed() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let approve = prepare_replacement(&workspace, &cluster, 1).await;
    let propose = format!("{approve} {APPROVAL} --accept-key-loss --propose");
    assert!(!workspace.run_command(&format!("{propose} riskless.json")).contains("ACCEPT"));

    for node_id in [2, 3] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.expect_error(
        1,
        "proposal submit --skip-host-check --operator-key operator-1.key riskless.json",
        "20 keys wait for nodes 2, 3",
    );
    let report = workspace.run_command(&format!("{propose} limited.json"));
    assert!(report.contains("0 keys are lost, and 20 keys wait for nodes 2, 3"), "{report}");
    for option in ["--offline", "--client-key absent"] {
        workspace.expect_error(
            1,
            &format!("proposal submit --skip-host-check --operator-key operator-1.key limited.json {option}"),
            "may leave",
        );
    }
    cluster.kill_node(NodeId(4)).await.unwrap();
    workspace.expect_error(
        1,
        "proposal submit --skip-host-check --operator-key operator-1.key limited.json",
        "wait for nodes 2, 3, 4",
    );

    cluster.restart_node(NodeId(4)).await.unwrap();
    for node_id in [2, 3] {
        cluster.destroy_node(NodeId(node_id)).await.unwrap();
        cluster.replace_node_with(NodeId(node_id), true).await.unwrap();
    }
    wait_until("the replacements answer", || {
        let (_, message) = workspace.run_with_code(1, &format!("{approve} --dry-run"));
        message.contains("20 keys are lost")
    });
    workspace.expect_error(
        1,
        "proposal submit --skip-host-check --operator-key operator-1.key limited.json",
        "the approvers accepted only",
    );
    workspace.run_command(&format!("{propose} lost.json"));
    workspace
        .run_command("proposal submit --skip-host-check --operator-key operator-1.key lost.json");
}
