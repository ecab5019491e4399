//! T13, T14: a rotation or an outdated file ends no restriction and hides no key.

use keymend_admin::get_unix_time_ms;
use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{CommitStep, Committer, VotePhase};
use keymend_testbed::LocalCluster;

use crate::approval::build_enrollment;
use crate::commits::SYNC;
use crate::effects::build_rotation;
use crate::fencing::restart_node;
use crate::support::{APPROVAL, TIMEOUT, Workspace, check_output, wait_until};
use crate::weakening::build_shifted_command;

const SUBMIT: &str = "proposal submit --operator-key operator-1.key";
/// The rotation of [`build_rotation`] retires operator 3.
const RETIRED_APPROVAL: &str = "--operator-key operator-3.key --operator-key operator-1.key";

/// Enrolls the client `payments`, and returns that command and one with which the client signs.
fn enroll_client(workspace: &Workspace) -> (String, String) {
    let key_id = workspace.create_keys("").remove(0);
    let enrollment = format!("{} {APPROVAL}", build_enrollment(workspace, "payments"));
    workspace.run_command(&enrollment);
    workspace.write_file("client.json", workspace.read_file("cluster.json"));
    let signing =
        format!("sign {key_id} --message 01 --client-key payments.key --cluster client.json");
    workspace.run_command(&signing);
    (enrollment, signing)
}

#[track_caller]
fn assert_revoked(workspace: &Workspace, signing: &str) {
    for _ in 0..10 {
        workspace.expect_error(1, signing, "is revoked");
    }
}

async fn replace_node(workspace: &Workspace, cluster: &LocalCluster, node_id: u32) {
    let key = crate::proposals::start_blank_node(workspace, cluster, node_id).await;
    workspace.run_command(&format!("node approve {node_id} --public-key {key} --watch {APPROVAL}"));
}

/// Restarts all nodes, and lets `first_ids` serve before the others start.
async fn restart_in_order(
    workspace: &Workspace,
    cluster: &LocalCluster,
    first_ids: [u32; 3],
    signing: &str,
) {
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }
    for node_id in first_ids {
        restart_node(workspace, cluster, node_id).await;
    }
    for node_id in first_ids {
        let status = format!("node status {node_id}");
        wait_until("the node serves", || workspace.run_json(&status)["state"] == "serving");
    }
    assert_revoked(workspace, signing);
    for node_id in (1..=5).filter(|node_id| !first_ids.contains(node_id)) {
        restart_node(workspace, cluster, node_id).await;
    }
    cluster.wait_until_ready(&first_ids.map(NodeId)[..1], TIMEOUT).await.unwrap();
    assert_revoked(workspace, signing);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_a_drain_has_moved_sign_after_a_rotation_that_was_proposed_before() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(7).await;
    let key_ids = workspace.create_keys("--count 20");
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} --propose outdated"));
    workspace.run_command(&format!("layout drain 7 {RETIRED_APPROVAL}"));
    workspace.run_command("layout status --watch");
    workspace.expect_error(1, &format!("{SUBMIT} outdated --allow-omissions"), "propose it again");
    workspace.run_command(&rotation);
    for key_id in &key_ids {
        workspace.run_command(&format!("sign {key_id} --message 01"));
    }
    assert_eq!(workspace.run_command("key list").lines().count(), key_ids.len());
}

/// The nodes 2 and 5 miss the revocation and the rotation, and later serve only with a replacement.
#[tokio::test(flavor = "multi_thread")]
async fn revocation_by_a_retired_operator_survives_a_replacement_and_a_power_loss() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let ((_, signing), rotation) = (enroll_client(&workspace), build_rotation(&workspace));
    workspace.run_command(&format!("{rotation} --propose outdated"));
    for node_id in [2, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.run_with_code(4, &format!("client revoke payments {RETIRED_APPROVAL}"));
    workspace.expect_error(1, &format!("{SUBMIT} outdated --allow-omissions"), "propose it again");
    workspace.run_with_code(4, &rotation);
    cluster.kill_node(NodeId(3)).await.unwrap();
    for node_id in [2, 5] {
        restart_node(&workspace, &cluster, node_id).await;
    }
    replace_node(&workspace, &cluster, 3).await;
    restart_in_order(&workspace, &cluster, [2, 3, 5], &signing).await;
}

/// The revocation reaches every node between the prepare votes and the commit votes of the rotation.
#[tokio::test(flavor = "multi_thread")]
async fn revocation_during_the_commit_of_a_rotation_stays_in_force_and_spreads() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let (_, signing) = enroll_client(&workspace);
    workspace.run_command(&format!("{} --propose rotation", build_rotation(&workspace)));
    let (state, keys) = (workspace.load_state(), workspace.load_operator_keys());
    let mut rotation: keymend_protocol::cluster::SignedChange =
        serde_json::from_str(&workspace.read_file("rotation")).unwrap();
    rotation.add_submission(&keys[0], get_unix_time_ms());
    let (client, mut committer) =
        (Client::new(state.clone(), None, Default::default()), Committer::new(vec![rotation]));
    let CommitStep::Sign { mut entry, round, .. } =
        committer.start_attempt(&state, get_unix_time_ms())
    else {
        panic!()
    };
    entry.add_submission(&keys[0], round);
    let mut step = committer.send_attempt(entry);
    while let CommitStep::Send { voters, request } = step {
        if request.phase == VotePhase::Commit {
            workspace.write_file("retired.json", workspace.read_file("cluster.json"));
            let options = format!("--cluster retired.json --offline {RETIRED_APPROVAL}");
            workspace.run_command(&format!("client revoke payments {options}"));
            workspace.run_command("cluster sync --cluster retired.json");
        }
        step = client.collect_votes(&mut committer, &state, &voters, &request).await;
    }
    let CommitStep::Deliver(changes) = step else { panic!("{step:?}") };
    assert_eq!(client.submit_changes(changes).await.unwrap().failed, []);
    assert_revoked(&workspace, &signing);
    workspace.run_command(SYNC);
    for node_id in [4, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
        replace_node(&workspace, &cluster, node_id).await;
        let status = workspace.run_json(&format!("node status {node_id}"));
        assert_eq!(status["omitted_changes"].as_array().unwrap().len(), 1);
    }
    restart_in_order(&workspace, &cluster, [3, 4, 5], &signing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_revocation_from_an_outdated_file_and_a_slow_clock_is_in_force_after_a_sync() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let (enrollment, signing) = enroll_client(&workspace);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    let revocation = format!("client revoke payments {APPROVAL}");
    for command in [&enrollment.replace("Sign,read", "sign,read,create"), &revocation, &enrollment]
    {
        workspace.run_command(command);
    }
    workspace.run_command(&signing);
    let arguments = format!("{revocation} --offline --cluster outdated.json");
    check_output(
        build_shifted_command(&workspace, -60, &arguments).output().unwrap(),
        0,
        &arguments,
    );
    workspace.run_command("cluster sync --cluster outdated.json");
    assert_revoked(&workspace, &signing);
}
