//! T3: nodes that lack changes.

use std::net::TcpListener;

use keymend_protocol::cluster::{KeyStatus, KeyStatusRecord, Record};
use keymend_protocol::{KeyId, NodeId, Seed};
use serde_json::{Value, json};

use crate::support::*;

fn read_changes(workspace: &Workspace) -> Value {
    serde_json::from_str::<Value>(&workspace.read_file("cluster.json")).unwrap()["changes"].take()
}

fn check_peer_addresses(workspace: &Workspace) -> Value {
    let output = workspace.build_command("cluster preflight --json").output().unwrap();
    let report: Value =
        serde_json::from_slice(output.stdout.split(|byte| *byte == b'\n').next().unwrap()).unwrap();
    let checks = report["checks"].as_array().unwrap();
    checks.iter().find(|check| check["name"] == "peer addresses").unwrap().clone()
}

/// The state exceeds the limits of a frame and of a body, and each change exceeds a page.
#[tokio::test(flavor = "multi_thread")]
async fn large_state_reaches_the_nodes_an_absent_node_and_an_old_cluster_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let old_file = workspace.read_file("cluster.json");
    cluster.kill_node(NodeId(5)).await.unwrap();
    for sequence in 1..=4 {
        let records = (0..30_000_u128).map(|index| {
            let key_id = KeyId::new(Seed(index.to_be_bytes()), [0; 24]);
            Record::KeyStatus(KeyStatusRecord { key_id, sequence, status: KeyStatus::Disabled })
        });
        cluster.sign_records(records.collect()).await.unwrap();
    }
    assert!(workspace.read_file("cluster.json").len() > keymend_api::MAX_BODY_BYTES);
    let expected = read_changes(&workspace);
    let (output, _) = workspace.run_with_code(4, "cluster sync --timeout 5m");
    assert!(output.starts_with("Stored by 4 nodes"), "{output}");

    workspace.write_file("cluster.json", old_file);
    cluster.restart_node(NodeId(5)).await.unwrap();
    cluster.wait_until_ready(&[NodeId(5)], TIMEOUT).await.unwrap();
    wait_until("the cluster file has every change", || {
        workspace.build_command("cluster sync --timeout 5m").output().unwrap();
        read_changes(&workspace) == expected
    });
    let digest = cluster.get_cluster_state().get_digest().to_string();
    wait_until("the absent node has stored the state", || {
        workspace.run_json("node status 5")["stored_state_digest"] == json!(digest)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_confirm_a_minority_and_see_what_the_others_can_still_sign() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.expect_error(1, &format!("node confirm {APPROVAL}"), "no reachable node is merging");
    cluster.kill_all_nodes();
    cluster.restart_node(NodeId(1)).await.unwrap();
    let expected = "waits for 2 of the nodes 2, 3, 4, 5 (a majority of cell 1 in layout 1)";
    wait_until("the node says what it waits for", || {
        let output = workspace.build_command("node status 1").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains(expected)
    });

    let proposal = workspace.run_json("node confirm --propose confirmation.json");
    let digest = proposal["digest"].as_str().unwrap();
    for operator in ["operator-1.key", "operator-2.key"] {
        workspace.run_command(&format!(
            "proposal approve confirmation.json --digest {digest} --operator-key {operator}"
        ));
    }
    workspace.run_command("proposal submit --operator-key operator-1.key confirmation.json");
    assert_eq!(workspace.run_json("node status 1")["state"], "serving");

    crate::fencing::restart_node(&workspace, &cluster, 2).await;
    workspace.run_command(&format!("node confirm 2 --propose late.json {APPROVAL}"));
    cluster.kill_node(NodeId(2)).await.unwrap();
    crate::fencing::restart_node(&workspace, &cluster, 2).await;
    let submit = "proposal submit --operator-key operator-1.key late.json";
    workspace.expect_error(1, submit, "node 2 has restarted");
    cluster.kill_node(NodeId(2)).await.unwrap();

    let (output, _) = workspace.run_with_code(4, &format!("client revoke testbed {APPROVAL}"));
    assert!(output.contains("3 holders among the nodes 2, 3, 4, 5 (about 100.00%"), "{output}");
    let record = cluster
        .get_cluster_state()
        .propose_key_status(key_id.parse().unwrap(), KeyStatus::Disabled);
    let change = cluster.sign_records(vec![record]).await.unwrap();
    workspace.write_file("disable.json", serde_json::to_vec(&change).unwrap());
    let (output, _) =
        workspace.run_with_code(4, "proposal submit --operator-key operator-1.key disable.json");
    assert!(output.ends_with(&format!("can still sign with:\n  {key_id}")), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_fails_for_a_peer_address_that_accepts_no_link() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    assert_eq!(
        check_peer_addresses(&workspace)["detail"],
        "all 5 nodes accept links with their approved keys"
    );

    // This socket never answers a handshake.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let other_node = cluster.get_cluster_state().get_nodes()[&NodeId(2)].peer_address.clone();
    for address in [silent.local_addr().unwrap().to_string(), other_node] {
        workspace.run_command(&format!("node set-address 1 --peer-address {address} {APPROVAL}"));
        let check = check_peer_addresses(&workspace);
        assert_eq!(check["passed"], false);
        assert!(
            check["detail"].as_str().unwrap().contains(&format!("node 1 at {address}")),
            "{check}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_warns_when_it_reaches_no_peer_address() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let silent = [(); 5].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    for (node_id, listener) in (1..).zip(&silent) {
        let address = listener.local_addr().unwrap();
        workspace.run_command(&format!(
            "node set-address {node_id} --peer-address {address} {APPROVAL}"
        ));
    }
    let check = check_peer_addresses(&workspace);
    assert_eq!((&check["passed"], &check["is_warning"]), (&json!(true), &json!(true)), "{check}");
}
