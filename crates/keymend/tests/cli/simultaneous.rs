//! T8: fencings and disk losses that happen together.

use std::io::{BufRead, BufReader};

use keymend_protocol::NodeId;

use crate::fencing::{restart_node, start_populated_cluster};
use crate::support::{APPROVAL, Workspace, wait_until};

fn build_approval(workspace: &Workspace, node_ids: &[u32]) -> String {
    let arguments = node_ids.iter().map(|node_id| {
        let public_key = workspace.run_command(&format!("client keygen host-{node_id}.key"));
        format!("{node_id} --public-key {public_key} ")
    });
    format!("node approve {}--skip-host-check {APPROVAL}", String::from_iter(arguments))
}

#[tokio::test(flavor = "multi_thread")]
async fn simultaneous_fencings_of_running_nodes_leave_three_holders() {
    fence_simultaneously([1, 2, 3, 4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_simultaneous_fencings_leave_three_holders() {
    fence_simultaneously([1, 2, 3]).await;
}

async fn fence_simultaneously<const N: usize>(node_ids: [u32; N]) {
    let workspace = Workspace::new();
    let (_cluster, key_id) = start_populated_cluster(&workspace).await;
    let commands = node_ids.map(|node_id| {
        workspace.write_file(&format!("{node_id}.json"), workspace.read_file("cluster.json"));
        let approval = build_approval(&workspace, &[node_id]);
        workspace.build_command(&format!("{approval} --fence-running --cluster {node_id}.json"))
    });
    let children = commands.map(|mut command| command.spawn().unwrap());
    let outputs = children.map(|child| child.wait_with_output().unwrap());
    // A command prints its report only if it has submitted its change.
    let submitted_count = outputs.iter().filter(|output| !output.stdout.is_empty()).count();
    assert!(submitted_count <= 2, "{outputs:?}");
    workspace.run_command(&format!("sign {key_id} --message 00 --timeout 1m"));
}

#[tokio::test(flavor = "multi_thread")]
async fn fencing_counts_the_announced_ones_that_no_node_has_stored() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let approval = build_approval(&workspace, &[1, 2]);
    workspace.run_command(&format!("{approval} --fence-running --propose a.proposal"));
    let proposal = serde_json::from_str(&workspace.read_file("a.proposal")).unwrap();
    let client = cluster.create_client(Default::default());
    client.announce_fencing(NodeId(5), &proposal).await.unwrap();
    let unapproved = keymend_protocol::cluster::SignedChange { approvals: Vec::new(), ..proposal };
    client.announce_fencing(NodeId(5), &unapproved).await.unwrap_err();
    let third = format!("{} --fence-running", build_approval(&workspace, &[3]));
    workspace.expect_error(1, &third, "were announced in the last 2 minutes");
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_names_the_confirmation_while_the_survivors_are_merging() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    cluster.kill_all_nodes();
    for node_id in 1..=3 {
        restart_node(&workspace, &cluster, node_id).await;
    }
    let approval = build_approval(&workspace, &[6]);
    let (_, message) = workspace.run_with_code(1, &approval);
    assert!(message.contains("node confirm") && !message.contains("--accept"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn fencing_of_the_last_original_holder_needs_the_signed_option() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_node(NodeId(5)).await.unwrap();
    for node_id in (1..=4).map(NodeId) {
        cluster.destroy_node(node_id).await.unwrap();
    }
    for node_id in (1..=4).map(NodeId) {
        cluster.replace_node(node_id).await.unwrap();
    }
    for node_id in 1..=4 {
        wait_until("the replacement has started", || has_settled_shares(&workspace, node_id));
    }
    let approval = build_approval(&workspace, &[5]);
    workspace.expect_error(1, &approval, "keys that no live node knows may be lost");
    // An unreachable node is no evidence that the key is known elsewhere.
    cluster.kill_node(NodeId(4)).await.unwrap();
    workspace.expect_error(1, &approval, "keys that no live node knows may be lost");
    workspace.run_command(&format!("{approval} --accept-key-loss"));
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_was_down_during_four_complete_recoveries_needs_no_option() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_node(NodeId(5)).await.unwrap();
    for node_id in 1..=4 {
        cluster.destroy_node(NodeId(node_id)).await.unwrap();
        cluster.replace_node(NodeId(node_id)).await.unwrap();
        wait_until("the replacement has its shares", || has_settled_shares(&workspace, node_id));
    }
    workspace.run_command(&build_approval(&workspace, &[5]));
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_was_down_during_any_number_of_recoveries_needs_no_client_key() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command("key create --scheme ed25519 --count 20");
    workspace.run_command("cluster status --wait 5m");
    cluster.kill_node(NodeId(6)).await.unwrap();
    for node_id in 1..=5 {
        cluster.destroy_node(NodeId(node_id)).await.unwrap();
        cluster.replace_node(NodeId(node_id)).await.unwrap();
        wait_until("the replacement knows all its keys", || {
            has_status_flag(&workspace, node_id, "has_complete_inventory")
        });
    }
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.run_command(&format!("{} --client-key absent", build_approval(&workspace, &[6])));
}

/// L4, T8: node 5 can have the last share of a key that the backups of nodes 1 to 4 lack.
#[tokio::test(flavor = "multi_thread")]
async fn restored_nodes_permit_no_removal_of_a_silent_node_even_after_a_restart() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(8).await;
    let get_path = |node_id: u32, name: &str| {
        workspace.get_directory().join(format!("node-{node_id}/data/{name}"))
    };
    let kill_nodes = async |node_ids: &[u32]| {
        for node_id in node_ids {
            cluster.kill_node(NodeId(*node_id)).await.unwrap();
        }
    };
    kill_nodes(&[5, 1, 2, 3, 4]).await;
    let backups = [1, 2, 3, 4].map(|node_id| std::fs::read(get_path(node_id, "shares")).unwrap());
    for holders in [[1, 2], [3, 4]] {
        for node_id in holders {
            restart_node(&workspace, &cluster, node_id).await;
        }
        workspace.run_command("key create --scheme ed25519 --timeout 2m");
        kill_nodes(&holders).await;
    }
    for (node_id, backup) in (1..).zip(backups) {
        std::fs::write(get_path(node_id, "shares"), backup).unwrap();
        restart_node(&workspace, &cluster, node_id).await;
    }
    let have_marker = |name| (1..=4).all(|node_id| get_path(node_id, name).exists());
    wait_until("the restored nodes have recorded their loss", || have_marker("store-lost"));
    kill_nodes(&[1]).await;
    restart_node(&workspace, &cluster, 1).await;
    wait_until("node 1 has its shares", || has_settled_shares(&workspace, 1));
    let approval = build_approval(&workspace, &[5]);
    workspace.expect_error(1, &approval, "keys that no live node knows may be lost");
    workspace.run_command(&format!("layout drain 5 {APPROVAL}"));
    wait_until("only node 5 blocks the retirement", || {
        let output =
            workspace.build_command(&format!("layout retire {APPROVAL}")).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8_lossy(&output.stderr).contains("may have the last shares")
    });
    restart_node(&workspace, &cluster, 5).await;
    wait_until("the restored nodes know all their keys", || have_marker("inventory-complete"));
}

#[tokio::test(flavor = "multi_thread")]
async fn late_statuses_of_two_healthy_nodes_need_no_client_key() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_node(NodeId(5)).await.unwrap();
    let late_ids = [1, 2].map(NodeId);
    late_ids.iter().for_each(|node_id| cluster.pause_node(*node_id).unwrap());
    let approval = format!("{} --client-key absent", build_approval(&workspace, &[5]));
    let mut child = workspace.build_command(&approval).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("Waiting for the other nodes")));
    late_ids.iter().for_each(|node_id| cluster.resume_node(*node_id).unwrap());
    let remaining_lines = Vec::from_iter(lines);
    assert!(child.wait().unwrap().success(), "{remaining_lines:?}");
}

fn has_settled_shares(workspace: &Workspace, node_id: u32) -> bool {
    has_status_flag(workspace, node_id, "has_settled_shares")
}

fn has_status_flag(workspace: &Workspace, node_id: u32, name: &str) -> bool {
    let output = workspace.build_command(&format!("node status {node_id} --json")).output();
    String::from_utf8_lossy(&output.unwrap().stdout).contains(&format!(r#""{name}":true"#))
}
