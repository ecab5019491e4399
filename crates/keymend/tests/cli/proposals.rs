//! T10: submissions, expiry, and changes that only a cluster file has. T8: approvals of nodes.

use std::time::Duration;

use keymend_api::ClusterFile;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{ChangeError, NodeRecord, Record, SignedChange};
use keymend_testbed::LocalCluster;

use crate::approval::{build_enrollment, create_cluster, list_clients};
use crate::support::{APPROVAL, Workspace, wait_until};

const SUBMIT: &str = "proposal submit --operator-key operator-3.key";

/// Moves the data directory of a stopped node to `old-N`, starts a blank node and returns its key.
pub async fn start_blank_node(
    workspace: &Workspace,
    cluster: &LocalCluster,
    node_id: u32,
) -> String {
    let [source, target] = [format!("node-{node_id}/data"), format!("old-{node_id}")];
    std::fs::rename(workspace.get_path(&source), workspace.get_path(&target)).unwrap();
    let public_key = workspace.run_command(&format!("node init --config node-{node_id}/node.toml"));
    cluster.restart_node(NodeId(node_id)).await.unwrap();
    let address = cluster.get_cluster_state().get_nodes()[&NodeId(node_id)].api_address.clone();
    wait_until("the blank node listens", || std::net::TcpStream::connect(&address).is_ok());
    public_key
}

fn read_stored_digest(workspace: &Workspace) -> serde_json::Value {
    workspace.run_json("node status 1")["stored_state_digest"].take()
}

#[test]
fn proposal_file_counts_only_if_an_operator_submits_it_in_time() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let enrollment = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
    let report = workspace.run_json(&format!("{enrollment} --propose late.json --expires-in 1ms"));
    workspace.expect_error(1, &format!("{SUBMIT} late.json"), "the proposal expired at");
    let digest = report["digest"].as_str().unwrap();
    let approval =
        format!("proposal approve late.json --operator-key operator-3.key --digest {digest}");
    workspace.expect_error(1, &approval, "the proposal expired at");

    let mut state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    assert!(
        workspace.run_command(&format!("{enrollment} --propose a.json")).contains("Expires at")
    );
    for key in ["", "--operator-key wallet.key"] {
        workspace.expect_error(2, &format!("proposal submit a.json {key}"), "one current operator");
    }
    assert!(list_clients(&workspace).is_empty());
    workspace.run_command(&format!("{SUBMIT} a.json"));
    assert_eq!(list_clients(&workspace).len(), 1);
    let proposal: SignedChange = serde_json::from_str(&workspace.read_file("a.json")).unwrap();
    assert_eq!(state.merge_changes(&[proposal]).refused[0].1, ChangeError::NotSubmitted);
}

/// C1: the description would omit the unknown record.
#[test]
fn proposal_of_a_later_release_is_neither_shown_nor_approved() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    workspace.run_command("layout set-rate 1 --propose a.json");
    let text = workspace.read_file("a.json").replace(r#"node\":\"0."#, r#"node\":\"99."#);
    workspace.write_file("a.json", text.replace("[{", r#"[\"export_all\",{"#));
    for command in ["show a.json", "approve a.json --operator-key operator-1.key"] {
        workspace.expect_error(2, &format!("proposal {command}"), "needs keymend 99.");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sync_withholds_an_expired_change_and_delivers_an_expired_revocation() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let offline = format!("--offline --expires-in 5s {APPROVAL}");
    workspace.run_command(&format!("{} {offline}", build_enrollment(&workspace, "abandoned")));
    workspace.run_command(&format!("client revoke testbed {offline}"));
    std::thread::sleep(Duration::from_secs(5));
    workspace.expect_error(1, "cluster sync", "the proposal expired at");
    workspace.expect_error(1, &format!("layout set-rate 1 {APPROVAL}"), "--discard-withheld");
    workspace.expect_error(1, &format!("sign {key_id} --message 00"), "is revoked");
    let report = workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    assert!(report.ends_with("Stored by all 5 nodes."), "{report}");
    let signing = format!("--client-key abandoned.key sign {key_id} --message 00");
    workspace.expect_error(1, &signing, "not enrolled");

    workspace.run_command("cluster sync --discard-withheld");
    assert_eq!(list_clients(&workspace).len(), 1);
    workspace.run_command(&format!("layout set-rate 1 {APPROVAL}"));
}

/// A command can save its change and then reach no node.
#[tokio::test(flavor = "multi_thread")]
async fn sync_withholds_a_retirement_a_removal_and_a_fencing_that_would_lose_keys() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command("key create --scheme ed25519 --count 20");
    let state = cluster.get_cluster_state();
    let drain = vec![state.propose_move_rate(0), state.propose_layout(&[], &[NodeId(6)]).unwrap()];
    cluster.sign_records(drain).await.unwrap();
    workspace.run_command("cluster sync");
    let expected_digest = read_stored_digest(&workspace);

    let removal = NodeRecord { removed: true, ..state.get_nodes()[&NodeId(2)].clone() };
    let public_key = cluster.get_client_key().get_public_key();
    for records in [
        vec![Record::RetireLayout(state.get_newest_layout().unwrap().get_id())],
        vec![state.propose_node(removal)],
        [3, 4, 5].map(|node_id| state.propose_incarnation(NodeId(node_id), public_key, 1)).into(),
    ] {
        cluster.sign_records(records).await.unwrap();
    }
    let (_, message) = workspace.run_with_code(1, "cluster sync");
    for expected in ["may still contain keys", "node 2 is still in layout", "fewer than 3 shares"] {
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(read_stored_digest(&workspace), expected_digest);
    assert!(workspace.run_command("cluster sync --discard-withheld").ends_with("all 6 nodes."));
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_approval_of_a_new_node_id_needs_the_acceptance_of_key_loss() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let public_key = workspace.run_command("client keygen host.key");
    let header = "node_id,zone,peer_address,api_address,public_key";
    workspace
        .write_file("added.csv", format!("{header}\n6,a,a.invalid:1,a.invalid:2,{public_key}"));
    let addition = format!("layout add-nodes added.csv --offline {APPROVAL}");
    workspace.expect_error(1, &addition, "whether node_id 6 is in use");
    let report = workspace.run_command(&format!("{addition} --accept-key-loss"));
    assert!(report.contains("ACCEPT THE LOSS"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn approval_matches_the_waiting_host_and_names_the_incarnation_that_it_fences() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    for node_id in [4, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let public_key = start_blank_node(&workspace, &cluster, 4).await;
    let other_key = workspace.run_command("client keygen other.key");
    for (node_id, key, expected) in [(5, &public_key, "this"), (4, &other_key, "another")] {
        let approval = format!("node approve {node_id} --public-key {key} {APPROVAL}");
        let (_, message) = workspace.run_with_code(1, &approval);
        assert!(message.contains(&format!("as node_id 4 with {expected} public key")), "{message}");
        assert!(!message.contains(&public_key[..8]) && !message.contains("--skip"), "{message}");
        workspace.run_command(&format!("{approval} --skip-host-check --dry-run"));
    }
    workspace.run_command(&format!("node approve 4 --public-key {public_key} {APPROVAL}"));

    workspace.run_command(&format!(
        "node approve 4 --public-key {other_key} --offline --propose a.json"
    ));
    let description = workspace.run_command("--cluster outdated.json proposal show a.json");
    assert!(description.contains("Incarnation 2 is fenced"), "{description}");
}

/// T8
#[tokio::test(flavor = "multi_thread")]
async fn removed_node_is_readmitted_with_a_new_key_and_its_disk_is_salvaged() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command("cluster status --wait 5m");
    let state = cluster.get_cluster_state();
    let removals = [3, 4, 5].map(|node_id| {
        let node = state.get_nodes()[&NodeId(node_id)].clone();
        state.propose_node(NodeRecord { removed: true, ..node })
    });
    let change = cluster.sign_records(removals.into()).await.unwrap();
    cluster.submit_change(change).await.unwrap();
    assert_eq!(workspace.run_json(&format!("key show {key_id}"))["status"], "unrecoverable");

    let removed = cluster.get_cluster_state();
    let revival = removed.propose_node(state.get_nodes()[&NodeId(3)].clone());
    let revival = removed.create_proposal(&removed.propose_records(vec![revival]), u64::MAX);
    workspace.write_file("revival.json", serde_json::to_vec(&revival).unwrap());
    workspace.expect_error(1, &format!("{SUBMIT} revival.json"), "only with a new key");
    cluster.kill_node(NodeId(3)).await.unwrap();
    let old_key = workspace.run_command("node init --config node-3/node.toml");
    let approval = format!("node approve 3 {APPROVAL} --public-key");
    workspace.expect_error(1, &format!("{approval} {old_key}"), "was already approved");
    let public_key = start_blank_node(&workspace, &cluster, 3).await;
    workspace.run_command(&format!("{approval} {public_key}"));
    cluster.kill_node(NodeId(3)).await.unwrap();
    workspace.run_command("node salvage old-3 --config node-3/node.toml");
    cluster.restart_node(NodeId(3)).await.unwrap();
    workspace.run_command(&format!("sign {key_id} --message 00 --timeout 2m"));
}

/// P10: the outdated file and node 1 lack the removal of `sign`, which two changes would outrank.
#[tokio::test(flavor = "multi_thread")]
async fn permissions_change_only_if_a_majority_of_the_nodes_answers() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let public_key = workspace.run_command("client keygen wallet.key");
    let enroll = format!(
        "client enroll --name wallet --public-key {public_key} --all-namespaces {APPROVAL} --allow"
    );
    workspace.run_command(&format!("{enroll} read,sign,refresh"));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.run_with_code(4, &format!("{enroll} read,refresh"));
    for node_id in 2..=5 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    cluster.restart_node(NodeId(1)).await.unwrap();
    let address = cluster.get_cluster_state().get_nodes()[&NodeId(1)].api_address.clone();
    wait_until("node 1 listens", || std::net::TcpStream::connect(&address).is_ok());
    let outdated = "--cluster outdated.json";
    workspace.expect_error(1, &format!("{outdated} {enroll} read,sign"), "only 1 of 5 nodes");
    workspace.run_with_code(4, &format!("{outdated} client revoke wallet {APPROVAL}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn location_is_compared_with_the_full_digest() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let report = workspace.run_json("layout set-rate 1 --publish --operator-key operator-1.key");
    let digest = report["digest"].as_str().unwrap();
    workspace.run_command(&format!("proposal show {digest}"));
    let other = format!("proposal show {}{}", &digest[..32], "0".repeat(32));
    workspace.expect_error(1, &other, "no reachable node has");
}
