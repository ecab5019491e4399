//! The commands of operators on a running cluster.

use std::fs;

use keymend_protocol::NodeId;
use keymend_testbed::{ClusterOptions, LocalCluster};
use serde_json::json;

use crate::support::{APPROVAL, BINARY, Workspace, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn changes_take_effect_and_name_the_nodes_that_lack_them() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let sign = format!("sign {key_id} --message 00 --json");
    for mistyped_id in
        [format!("{}0000000000", &key_id[..70]), format!("0000000000{}", &key_id[10..])]
    {
        workspace.expect_error(
            1,
            &format!("key disable {mistyped_id} {APPROVAL}"),
            "does not exist",
        );
    }
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    workspace.expect_error(1, &sign, "key_disabled");
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(&sign);

    // T3
    let outdated_file = workspace.read_file("cluster.json");
    cluster.kill_node(NodeId(6)).await.unwrap();
    workspace.expect_error(
        4,
        &format!("client revoke testbed {APPROVAL}"),
        "nodes 6 have not stored",
    );
    workspace.run_with_code(1, &sign);
    cluster.restart_node(NodeId(6)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");

    // T6: a rotation from a cluster file that lacks the revocation still carries it.
    workspace.write_file("cluster.json", outdated_file);
    let [first, second] =
        [4, 5].map(|index| workspace.run_command(&format!("operator keygen operator-{index}.key")));
    workspace
        .run_command(&format!("operator rotate --operator {first} --operator {second} {APPROVAL} --operator-key operator-4.key --operator-key operator-5.key"));
    workspace.run_with_code(1, &sign);
    assert_eq!(workspace.run_json("cluster sync")["stored"], json!([1, 2, 3, 4, 5, 6]));
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_redundancy_and_which_nodes_can_stop() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme bip340 --count 20");
    let wait_for_counts = |expected: [usize; 6]| {
        wait_until("the counts match", || {
            workspace.run_json("cluster status")["keys_by_holder_count"] == json!(expected)
        });
    };
    wait_for_counts([0, 0, 0, 0, 0, 20]);
    workspace.run_command("cluster can-stop 1,2");
    assert!(workspace.run_with_code(1, "cluster can-stop 1 2 3").0.starts_with("20 keys"));
    workspace.run_with_code(1, "cluster can-stop 1,2,3,4,5");
    workspace.expect_error(2, "cluster can-stop 9", "node_id 9 is not in the cluster");

    // The log directory is the runtime directory of these nodes.
    let marker_path = workspace.get_path("logs/planned-stop-3");
    fs::write(&marker_path, "").unwrap();
    workspace.expect_error(1, "cluster can-stop 1,2", "nodes 1, 2, 3 cannot be stopped safely");
    workspace.run_command("cluster can-stop 1,3");
    fs::remove_file(marker_path).unwrap();
    workspace.run_command("cluster can-stop 1,2");

    cluster.pause_node(NodeId(5)).unwrap();
    wait_for_counts([0, 0, 0, 0, 20, 0]);
    workspace.run_with_code(1, "cluster can-stop 1,2");
    workspace.run_command("cluster can-stop 1,5");
    workspace.expect_error(1, "cluster preflight", "peer links");
    let (report, _) = workspace.run_with_code(3, "cluster status --wait 1ms");
    assert!(report.contains("4 of 5 ready") && report.contains("unreachable"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn verifies_an_audit_log_only_for_its_node_and_unmodified() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    let verify = "audit verify node-1/data/audit --node 1";
    wait_until("a checkpoint and an event exist", || {
        workspace.build_command(verify).output().unwrap().status.success()
            && workspace.run_json(verify)["event_count"] != 0
    });
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.expect_error(1, "audit verify node-1/data/audit --node 2", "not trusted");
    let paths = fs::read_dir(workspace.get_path("node-1/data/audit"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let path = paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "jsonl"))
        .min()
        .unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("\"event\":{", "\"event\":{ ", 1))
        .unwrap();
    workspace.expect_error(1, verify, "hash does not match");
}

/// T6
#[tokio::test(flavor = "multi_thread")]
async fn client_command_stores_an_operator_rotation() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.write_file("client.json", workspace.read_file("cluster.json"));
    let [first, second] =
        [1, 2].map(|index| workspace.run_command(&format!("operator keygen new-{index}.key")));
    workspace
        .run_command(&format!("operator rotate --operator {first} --operator {second} {APPROVAL} --operator-key new-1.key --operator-key new-2.key"));
    workspace.run_command("key create --scheme ed25519 --cluster client.json");
    let change = format!("layout set-rate 1 --offline --cluster client.json {APPROVAL}");
    workspace.expect_error(2, &change, "not a current operator");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_to_fence_a_running_node_or_to_run_with_an_exposed_sealing_key() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let public_key = workspace.run_command("client keygen unused.key");
    let approve = format!("node approve 3 --public-key {public_key} --dry-run");
    workspace.expect_error(1, &approve, "node_id 3 still answers");
    workspace.run_command(&format!("{approve} --fence-running"));

    let mut config =
        keymend_node::Config::load_file(workspace.get_path("node-1/node.toml")).unwrap();
    let key_path = config.data_directory.join("sealing.key");
    fs::write(&key_path, config.load_sealing_key().unwrap().encode_hex()).unwrap();
    config.sealing_key = keymend_node::SealingKeySource::File(key_path);
    workspace.write_file("exposed.toml", config.encode_toml().unwrap());
    workspace.expect_error(2, "node run --config exposed.toml", "inside the data directory");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_waits_until_a_sweep_has_counted_the_keys() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    let report = workspace.run_json("cluster status --wait 5m");
    assert_eq!(report["keys_by_holder_count"][5], 1, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_warns_if_the_loss_of_a_zone_stops_creation() {
    for (zone_count, is_warning) in [(3, true), (4, false)] {
        let workspace = Workspace::new();
        let options = ClusterOptions::new(BINARY, workspace.get_directory(), 7);
        let _cluster = LocalCluster::start(ClusterOptions { zone_count, ..options }).await.unwrap();
        workspace.run_command("cluster status --wait 5m");
        let report = workspace.run_json("cluster preflight");
        let check = report["checks"].as_array().unwrap().last().unwrap();
        assert_eq!((&check["name"], &check["is_warning"]), (&json!("zones"), &json!(is_warning)));
        let expected = format!("without nodes 2, {}.", 2 + zone_count);
        assert!(workspace.run_command("cluster can-stop --zone Zone-2").ends_with(&expected));
        workspace.expect_error(2, "cluster can-stop --zone zone-9", "has no nodes");
    }
}
