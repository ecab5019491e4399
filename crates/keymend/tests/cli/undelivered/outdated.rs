//! P10, T10, T13: the changes of a cluster file that other changes have passed.

use std::process::Command;
use std::time::Duration;

use keymend_admin::Session;
use keymend_client::Client;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{KeyStatus, Record};
use keymend_testbed::LocalCluster;
use tokio::time::Instant;

use crate::approval::build_enrollment;
use crate::commits::SYNC;
use crate::fencing::restart_node;
use crate::governance::{NEW_APPROVAL, build_rotation};
use crate::support::{APPROVAL, Workspace};

const OUTDATED: &str = "--cluster outdated.json";

fn read_client_status(workspace: &Workspace, name: &str) -> serde_json::Value {
    let mut list = workspace.run_json("client list");
    let mut clients = list["clients"].as_array_mut().unwrap().iter_mut();
    clients.find(|client| client["name"] == name).unwrap()["status"].take()
}

/// Stops all nodes, and replaces each directory `{target}-N` with a copy of `{source}-N`.
async fn replace_disks(workspace: &Workspace, cluster: &LocalCluster, source: &str, target: &str) {
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
        let [source, target] =
            [source, target].map(|name| workspace.get_path(&format!("{name}-{node_id}")));
        if target.exists() {
            std::fs::remove_dir_all(&target).unwrap();
        }
        assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
    }
}

/// Calls [`replace_disks`], and starts all nodes.
async fn copy_disks(workspace: &Workspace, cluster: &LocalCluster, source: &str, target: &str) {
    replace_disks(workspace, cluster, source, target).await;
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    workspace.run_command(&format!("cluster status --wait 5m {OUTDATED}"));
}

/// The nodes have lost three entries. The first passes, and the last has a revocation.
#[tokio::test(flavor = "multi_thread")]
async fn lost_entries_deliver_their_restrictions_and_fence_no_running_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "vendor")));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks(&workspace, &cluster, "node", "backup").await;
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet")));
    let public_key = workspace.run_command("client keygen host.key");
    workspace.run_command(&format!(
        "node approve 1 --public-key {public_key} --fence-running --skip-host-check {APPROVAL}"
    ));
    workspace.run_with_code(4, &format!("client revoke vendor {APPROVAL}"));
    let lost_file = workspace.read_file("cluster.json");
    copy_disks(&workspace, &cluster, "backup", "node").await;
    workspace.write_file("lost.json", lost_file);
    workspace.write_file("cluster.json", workspace.read_file("outdated.json"));

    workspace.expect_error(1, "cluster sync --cluster lost.json", "--fence-running");
    assert_eq!(read_client_status(&workspace, "vendor"), "revoked");
    workspace.run_command(&format!("{SYNC} --discard-withheld --cluster lost.json"));
    assert_eq!(read_client_status(&workspace, "wallet"), "active");
    workspace.run_command("cluster status --wait 5m");
    assert_eq!(cluster.get_exit_status(NodeId(1)), None);
}

/// Starts a cluster with one key, and copies its disks. `outdated.json` is the file of that time.
async fn start_copied_cluster(workspace: &Workspace) -> (LocalCluster, String) {
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(workspace, "vendor")));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks(workspace, &cluster, "node", "backup").await;
    (cluster, key_id)
}

/// Restores the copied disks and `outdated.json`. Only `lost.json` keeps the later changes.
async fn restore_disks(workspace: &Workspace, cluster: &LocalCluster) {
    workspace.write_file("lost.json", workspace.read_file("cluster.json"));
    workspace.write_file("cluster.json", workspace.read_file("outdated.json"));
    copy_disks(workspace, cluster, "backup", "node").await;
}

fn build_replacement(workspace: &Workspace, node_id: u32) -> String {
    let public_key = workspace.run_command("client keygen host.key");
    format!(
        "node approve {node_id} --public-key {public_key} --fence-running --skip-host-check {APPROVAL}"
    )
}

/// T7: the stopped holder delays the erasure. The later disabling outdates the cancellation.
#[tokio::test(flavor = "multi_thread")]
async fn lost_destruction_is_not_delivered_without_its_cancellation() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [key_id, other_id] = [(); 2].map(|()| workspace.run_command("key create --scheme ed25519"));
    let schedule = format!("key schedule-destruction {key_id} --waiting-period 1ms {APPROVAL}");
    workspace.run_command(&schedule);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks(&workspace, &cluster, "node", "backup").await;
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("key destroy {key_id} {APPROVAL}"));
    workspace.run_with_code(4, &format!("key enable {key_id} {other_id} {APPROVAL}"));
    cluster.restart_node(NodeId(5)).await.unwrap();
    restore_disks(&workspace, &cluster).await;
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));

    let sync = format!("{SYNC} --cluster lost.json");
    workspace.expect_error(1, &sync, "only `keymend key destroy` completes it");
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// The expired policy follows the withheld entry, and needs the last entry's certificate.
#[tokio::test(flavor = "multi_thread")]
async fn lost_grant_is_delivered_only_with_its_expired_policy() {
    for is_replacement in [true, false] {
        let workspace = Workspace::new();
        let (cluster, key_id) = start_copied_cluster(&workspace).await;
        let mut command = SYNC.to_owned();
        if is_replacement {
            workspace.run_command(&build_replacement(&workspace, 1));
        } else {
            let key = format!("{key_id} {APPROVAL}");
            workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
            command = format!("key destroy {key}");
            workspace.run_command(&command);
        }
        // The replaced node does not store later changes.
        let code = if is_replacement { 4 } else { 0 };
        let (cosigner, lifetime_s) = (workspace.run_command("client keygen cosigner.key"), 20);
        let policy = format!("policy set --namespace default --cosigner {cosigner}");
        workspace.run_with_code(code, &format!("{policy} --expires-in {lifetime_s}s {APPROVAL}"));
        let expiry = Instant::now() + Duration::from_secs(lifetime_s);
        let enrollment = build_enrollment(&workspace, "wallet");
        workspace.run_with_code(code, &format!("{enrollment} {APPROVAL}"));
        restore_disks(&workspace, &cluster).await;
        tokio::time::sleep_until(expiry).await;

        let sync = format!("{SYNC} --cluster lost.json");
        workspace.expect_error(1, &format!("{sync} --discard-withheld"), "nothing was discarded");
        workspace.expect_error(1, &sync, "follows the policy");
        assert!(!workspace.run_command("client list").contains("wallet"));
        if is_replacement {
            assert_eq!(cluster.get_exit_status(NodeId(1)), None);
            cluster.kill_node(NodeId(1)).await.unwrap();
        }
        workspace.run_with_code(code, &format!("{command} --cluster lost.json"));
        assert!(workspace.run_command("client list").contains("wallet"));
        assert!(workspace.run_command("policy list").contains(&cosigner));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn grant_that_follows_an_expired_offline_policy_is_withheld() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    let (cosigner, options) =
        (workspace.run_command("client keygen cosigner.key"), format!("--offline {APPROVAL}"));
    workspace.run_command(&format!("{} {options}", build_enrollment(&workspace, "vendor")));
    workspace.run_command(&format!(
        "policy set --namespace default --cosigner {cosigner} --expires-in 15s {options}"
    ));
    workspace.run_command(&format!("{} {options}", build_enrollment(&workspace, "wallet")));
    tokio::time::sleep(Duration::from_secs(15)).await;
    workspace.expect_error(1, SYNC, "follows the policy");
    let (list, _) = workspace.run_with_code(4, "client list");
    assert!(list.contains("vendor") && !list.contains("wallet"), "{list}");
}

/// Returns a cluster, a key whose waiting period has ended, and another key.
async fn start_scheduled_cluster(workspace: &Workspace) -> (LocalCluster, String, String) {
    let cluster = workspace.start_cluster(5).await;
    let [key_id, other_id] = [(); 2].map(|()| workspace.run_command("key create --scheme ed25519"));
    workspace
        .run_command(&format!("key schedule-destruction {key_id} --waiting-period 1ms {APPROVAL}"));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks(workspace, &cluster, "node", "backup").await;
    (cluster, key_id, other_id)
}

#[tokio::test(flavor = "multi_thread")]
async fn withheld_policy_withholds_no_cancellation() {
    let workspace = Workspace::new();
    let (cluster, key_id, other_id) = start_scheduled_cluster(&workspace).await;
    let set_policy = |name: &str| {
        let cosigner = workspace.run_command(&format!("client keygen {name}.key"));
        workspace
            .run_command(&format!("policy set --key {other_id} --cosigner {cosigner} {APPROVAL}"));
    };
    set_policy("first");
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    restore_disks(&workspace, &cluster).await;
    set_policy("second");
    workspace.expect_error(1, &format!("{SYNC} --cluster lost.json"), "were not delivered");
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// Returns a scheduled key, whose lost cancellation also names a key that was disabled since.
async fn outdate_lost_cancellation(workspace: &Workspace) -> (LocalCluster, String) {
    let (cluster, key_id, other_id) = start_scheduled_cluster(workspace).await;
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));
    workspace.run_command(&format!("key enable {key_id} {other_id} {APPROVAL}"));
    restore_disks(workspace, &cluster).await;
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));
    (cluster, key_id)
}

#[tokio::test(flavor = "multi_thread")]
async fn withheld_cancellation_is_repeated_with_its_file() {
    let workspace = Workspace::new();
    let (_cluster, key_id) = outdate_lost_cancellation(&workspace).await;
    workspace.expect_error(
        1,
        &format!("{SYNC} --cluster lost.json"),
        "repeat `keymend key enable`",
    );
    workspace.run_command(&format!("key enable {key_id} --cluster lost.json {APPROVAL}"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// T7: the stopped holder delays the erasure. Its replacement is withheld after the restore.
#[tokio::test(flavor = "multi_thread")]
async fn cancellation_is_delivered_without_its_withheld_destruction() {
    let workspace = Workspace::new();
    let (cluster, key_id, _) = start_scheduled_cluster(&workspace).await;
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("key destroy {key_id} {APPROVAL}"));
    workspace.write_file("destroyed.json", workspace.read_file("cluster.json"));
    workspace.run_with_code(4, &format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(&build_replacement(&workspace, 5));
    restore_disks(&workspace, &cluster).await;
    workspace.expect_error(1, &format!("{SYNC} --cluster lost.json"), "still answers");
    workspace.run_command("cluster sync --cluster destroyed.json");
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// T7: the stopped holder delays the erasure. The older file is used first.
#[tokio::test(flavor = "multi_thread")]
async fn lost_destruction_is_completed_only_by_its_command() {
    let workspace = Workspace::new();
    let (cluster, key_id, other_id) = start_scheduled_cluster(&workspace).await;
    let [key, other] = [&key_id, &other_id].map(|key_id| format!("{key_id} {APPROVAL}"));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("key destroy {key}"));
    workspace.write_file("destroyed.json", workspace.read_file("cluster.json"));
    workspace.run_with_code(4, &format!("key enable {key}"));
    workspace.run_with_code(4, &format!("key schedule-destruction {other} --waiting-period 1ms"));
    workspace.run_with_code(4, &format!("key destroy {other}"));
    restore_disks(&workspace, &cluster).await;
    workspace.expect_error(1, &format!("{SYNC} --cluster destroyed.json"), &key_id);
    workspace.expect_error(1, &format!("{SYNC} --cluster lost.json"), &other_id);
    workspace.run_command(&format!("{SYNC} --cluster destroyed.json"));
    workspace.run_command(&format!("key destroy {other} --cluster lost.json"));
    workspace.wait_for_erasure(&other_id);
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// T8: the uncommitted replacements accept any loss. Their old nodes first run, and are then stopped.
#[tokio::test(flavor = "multi_thread")]
async fn delayed_acceptance_of_any_loss_fences_no_three_holders() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_copied_cluster(&workspace).await;
    let (mut state, node_ids) = (workspace.load_state(), [1, 2, 3].map(NodeId));
    let records = node_ids.map(|node_id| {
        let public_key = SigningKey::generate(&mut rand::rng()).get_public_key();
        [Record::AcceptKeyLoss(node_id), state.propose_incarnation(node_id, public_key, 1)]
    });
    let (change, keys) = (state.propose_records(records.concat()), workspace.load_operator_keys());
    state.merge_changes(&[state.sign_change(&change, &keys, keymend_admin::get_unix_time_ms())]);
    keymend_api::ClusterFile::from_state(&state).save(workspace.get_path("lost.json")).unwrap();
    workspace.expect_error(1, "cluster sync --cluster lost.json", "were not delivered");
    for node_id in node_ids {
        assert_eq!(cluster.get_exit_status(node_id), None);
        cluster.kill_node(node_id).await.unwrap();
    }
    workspace.expect_error(1, "cluster sync --cluster lost.json", "were not delivered");
    for node_id in node_ids {
        cluster.restart_node(node_id).await.unwrap();
    }
    workspace.run_command("cluster status --wait 5m");
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_acceptance_of_any_loss_fences_no_running_node() {
    let workspace = Workspace::new();
    let (cluster, _) = start_copied_cluster(&workspace).await;
    let state = workspace.load_state();
    let public_key = SigningKey::generate(&mut rand::rng()).get_public_key();
    let approval = state.propose_incarnation(NodeId(1), public_key, 1);
    let change = state.propose_records(vec![Record::AcceptKeyLoss(NodeId(1)), approval]);
    let (mut signed, keys) =
        (state.create_proposal(&change, u64::MAX), workspace.load_operator_keys());
    keys.iter().for_each(|key| signed.add_approval(key));
    let mut session =
        Session::open_file(workspace.get_path("cluster.json"), Default::default()).await.unwrap();
    (session.overrides.fence_running, session.overrides.skip_host_check) = (true, true);
    session.submit_change(signed, &keys).await.unwrap();
    drop(session);
    restore_disks(&workspace, &cluster).await;
    workspace.expect_error(1, "cluster sync --cluster lost.json", "still answers");
    assert_eq!(cluster.get_exit_status(NodeId(1)), None);
}

/// T6: the rotation omits the lost replacement, which would still fence its node.
#[tokio::test(flavor = "multi_thread")]
async fn lost_replacement_fences_no_running_node_after_a_later_rotation() {
    let workspace = Workspace::new();
    let (cluster, _) = start_copied_cluster(&workspace).await;
    workspace.run_command(&build_replacement(&workspace, 1));
    restore_disks(&workspace, &cluster).await;
    workspace.run_command(&format!("{} {APPROVAL} {NEW_APPROVAL}", build_rotation(&workspace)));
    workspace.expect_error(1, "cluster sync --cluster lost.json", "still answers");
    workspace.run_command("cluster status --wait 5m");
    assert_eq!(cluster.get_exit_status(NodeId(1)), None);
    workspace.run_command("cluster sync --cluster lost.json --discard-withheld");
    workspace.run_command("cluster status --wait 5m --cluster lost.json");
}

/// The policy that was set after the restore outdates the lost one.
#[tokio::test(flavor = "multi_thread")]
async fn grant_that_follows_a_withheld_policy_is_withheld() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_copied_cluster(&workspace).await;
    let set_policy = |name: &str| {
        let cosigner = workspace.run_command(&format!("client keygen {name}.key"));
        workspace
            .run_command(&format!("policy set --key {key_id} --cosigner {cosigner} {APPROVAL}"));
    };
    set_policy("first");
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet")));
    restore_disks(&workspace, &cluster).await;
    set_policy("second");
    workspace.expect_error(1, &format!("{SYNC} --cluster lost.json"), "follows the policy");
    assert!(!workspace.run_command("client list").contains("wallet"));
}

/// The nodes lose a replacement, a rotation, and the new operators' revocation of `vendor`.
async fn lose_replacement_and_rotation(workspace: &Workspace) -> LocalCluster {
    let (cluster, _) = start_copied_cluster(workspace).await;
    workspace.run_command(&build_replacement(workspace, 1));
    let rotation = format!("{} {APPROVAL} {NEW_APPROVAL}", build_rotation(workspace));
    workspace.run_with_code(4, &rotation);
    workspace.run_with_code(4, &format!("client revoke vendor {NEW_APPROVAL}"));
    restore_disks(workspace, &cluster).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_rotation_is_kept_and_delivered_once_the_replaced_node_stops() {
    let workspace = Workspace::new();
    let cluster = lose_replacement_and_rotation(&workspace).await;
    let sync = "cluster sync --cluster lost.json";
    workspace.expect_error(1, sync, "stop that node");
    workspace.expect_error(1, sync, "NOT IN FORCE");
    workspace.expect_error(1, &format!("{sync} --discard-withheld"), "nothing was discarded");
    assert_eq!(cluster.get_exit_status(NodeId(1)), None);
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.run_with_code(4, sync);
    assert_eq!(read_client_status(&workspace, "vendor"), "revoked");
}

/// Revokes, enrolls and, with `outdated.json`, revokes a client before entry 0. Returns its name.
async fn revoke_with_outdated_file(workspace: &Workspace, cluster: &LocalCluster) -> String {
    let (state, public_key) =
        (cluster.get_cluster_state(), cluster.get_client_key().get_public_key());
    let client = state.get_clients()[&public_key].clone();
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    for grants in [Vec::new(), client.grants] {
        let record =
            cluster.get_cluster_state().propose_client(public_key, client.name.clone(), grants);
        cluster.sign_records(vec![record]).await.unwrap();
        workspace.run_command("cluster sync");
    }
    assert!(workspace.load_state().get_log_heads().is_empty());
    workspace
        .run_command(&format!("client revoke {} {OUTDATED} {APPROVAL} --offline", client.name));
    client.name
}

async fn restart_with_outdated_file(workspace: &Workspace, cluster: &LocalCluster) {
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.write_file("cluster.json", workspace.read_file("outdated.json"));
    cluster.copy_cluster_file(NodeId(1)).unwrap();
    restart_node(workspace, cluster, 1).await;
    workspace.run_command("cluster status --wait 5m");
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_revocation_outranks_the_history_in_the_first_entry() {
    for is_started_with_file in [false, true] {
        let workspace = Workspace::new();
        let cluster = workspace.start_cluster(5).await;
        let name = revoke_with_outdated_file(&workspace, &cluster).await;
        if is_started_with_file {
            restart_with_outdated_file(&workspace, &cluster).await;
            workspace.expect_error(1, &format!("{SYNC} {OUTDATED}"), "NOT IN FORCE");
            workspace.run_command(&format!("client revoke {name} {OUTDATED} {APPROVAL}"));
        } else {
            let sync = format!("cluster sync {OUTDATED}");
            workspace.expect_error(1, &sync, "a later grant outranks");
            workspace.run_command(&format!("{SYNC} {OUTDATED}"));
        }
        assert_eq!(read_client_status(&workspace, &name), "revoked");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_further_restriction_outdates_a_proposed_grant() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let enrollment = build_enrollment(&workspace, "vendor");
    workspace.run_command(&format!("{enrollment} {APPROVAL}"));
    let outdated_file = workspace.read_file("cluster.json");
    let key = format!("{key_id} --allow-unconfirmed");
    for (restriction, grant) in [
        ("client revoke vendor".into(), enrollment),
        (format!("key disable {key}"), format!("key enable {key}")),
    ] {
        workspace.run_command(&format!("{restriction} {APPROVAL}"));
        // The offline restrictions all have the same sequence number.
        for _ in 0..2 {
            workspace.run_command(&format!("{grant} --propose grant.proposal {APPROVAL}"));
            workspace.write_file("outdated.json", &outdated_file);
            workspace.run_command(&format!("{restriction} --offline {OUTDATED} {APPROVAL}"));
            workspace.run_command(&format!("{SYNC} {OUTDATED}"));
            let submission = "proposal submit grant.proposal --operator-key operator-1.key";
            workspace.expect_error(1, submission, "disagree on the history");
            std::fs::remove_file(workspace.get_path("grant.proposal")).unwrap();
        }
        workspace.run_command(&format!("{grant} {APPROVAL}"));
    }
    workspace.run_command(&format!("sign {key_id} --message 00 --client-key vendor.key"));
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_drain_that_another_layout_has_passed_is_withheld() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(7).await;
    workspace.run_command(SYNC);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("layout drain 7 --offline {OUTDATED} {APPROVAL}"));
    workspace.run_command(&format!("layout drain 6 {APPROVAL}"));
    workspace.expect_error(1, &format!("{SYNC} {OUTDATED}"), "history of the layout");
    workspace.run_command(SYNC);
    assert_eq!(workspace.load_state().get_active_layouts().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_change_that_some_nodes_have_is_committed() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    workspace.run_command(SYNC);
    // The quorum is 5.
    for node_count in [1, 3] {
        workspace.run_command(&format!("layout set-rate {node_count} --offline {APPROVAL}"));
        (1..=node_count).for_each(|id| cluster.copy_cluster_file(NodeId(id)).unwrap());
        workspace.run_with_code(4, "cluster sync");
        assert_eq!(workspace.run_json(SYNC)["is_committed"], true);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn list_shows_no_restriction_that_only_the_file_has() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "vendor")));
    let report = workspace.run_json(&format!("client revoke vendor --offline {APPROVAL}"));
    let (list, message) = workspace.run_with_code(4, "client list");
    assert!(list.contains("vendor") && !list.contains("revoked"), "{list}");
    assert!(message.contains(&report["digest"].as_str().unwrap()[..32]), "{message}");
    assert_eq!(workspace.run_json("cluster status")["undelivered_count"], 1);
    workspace.run_command("cluster sync");
    assert_eq!(read_client_status(&workspace, "vendor"), "revoked");
}

/// T7: the stopped holder delays the erasure.
#[tokio::test(flavor = "multi_thread")]
async fn offline_cancellation_that_the_destruction_has_passed_is_delivered() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let key = format!("{key_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("key enable {key} --offline {OUTDATED}"));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("key destroy {key}"));
    workspace.run_with_code(4, &format!("{SYNC} {OUTDATED}"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

async fn check_expired_policy_before_withheld_entry(is_replacement: bool) {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_copied_cluster(&workspace).await;
    let cosigner = workspace.run_command("client keygen cosigner.key");
    workspace.run_command(&format!(
        "policy set --namespace default --cosigner {cosigner} --expires-in 20s {APPROVAL}"
    ));
    let expiry = Instant::now() + Duration::from_secs(20);
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet")));
    if is_replacement {
        workspace.run_command(&build_replacement(&workspace, 1));
    } else {
        let key = format!("{key_id} {APPROVAL}");
        workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
        workspace.run_command(&format!("key destroy {key}"));
    }
    restore_disks(&workspace, &cluster).await;
    tokio::time::sleep_until(expiry).await;
    workspace.expect_error(1, &format!("{SYNC} --cluster lost.json"), "were not delivered");
    assert!(
        workspace.run_command("policy list").contains(&cosigner),
        "a withheld entry holds back an expired policy"
    );
    assert!(workspace.run_command("client list").contains("wallet"));
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_expired_policy_holds_before_a_withheld_replacement() {
    check_expired_policy_before_withheld_entry(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_expired_policy_holds_before_a_withheld_destruction() {
    check_expired_policy_before_withheld_entry(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_cancellation_of_two_keys_holds_for_the_unchanged_one() {
    let workspace = Workspace::new();
    let (cluster, key_id, other_id) = start_scheduled_cluster(&workspace).await;
    workspace.run_command(&format!("key enable {key_id} {other_id} {APPROVAL}"));
    restore_disks(&workspace, &cluster).await;
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));
    workspace.run_command(&format!("{SYNC} --cluster lost.json"));
    workspace.expect_error(1, &format!("sign {other_id} --message 00"), "Disabled");
    let output = workspace.build_command(&format!("sign {key_id} --message 00")).output();
    assert!(output.unwrap().status.success(), "another key's record withholds a lost cancellation");
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_enabling_ends_no_later_disabling_of_a_scheduled_key() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_copied_cluster(&workspace).await;
    let run_command = |name| workspace.run_command(&format!("key {name} {key_id} {APPROVAL}"));
    for name in ["schedule-destruction", "enable"].repeat(2) {
        run_command(name);
    }
    restore_disks(&workspace, &cluster).await;
    for name in ["disable", "schedule-destruction"] {
        run_command(name);
    }
    workspace.build_command(&format!("{SYNC} --cluster lost.json")).output().unwrap();
    let output = workspace.build_command(&format!("sign {key_id} --message 00")).output();
    assert!(!output.unwrap().status.success(), "a lost enabling ends a later disabling");
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_cancellation_holds_for_a_key_that_was_disabled_before_its_schedule() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks(&workspace, &cluster, "node", "backup").await;
    let schedule = "key schedule-destruction --waiting-period 1ms";
    workspace.run_command(&format!("{schedule} {key_id} {APPROVAL}"));
    // A schedule with this waiting period expires after 10 s.
    tokio::time::sleep(Duration::from_secs(12)).await;
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("key destroy {key_id} {APPROVAL}"));
    workspace.write_file("destroyed.json", workspace.read_file("cluster.json"));
    workspace.run_with_code(4, &format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(&build_replacement(&workspace, 5));
    restore_disks(&workspace, &cluster).await;
    workspace.run_with_code(1, &format!("{SYNC} --cluster lost.json"));
    workspace.build_command("cluster sync --cluster destroyed.json").output().unwrap();
    workspace.build_command("cluster sync").output().unwrap();
    assert_ne!(
        workspace.load_state().get_key_status(&key_id.parse().unwrap()),
        KeyStatus::Destroyed,
        "an older file destroys a key despite its cancellation"
    );
}

async fn fetch_key_status(cluster: &LocalCluster, key_id: &str) -> KeyStatus {
    crate::commits::fetch_node_state(cluster, 1).await.get_key_status(&key_id.parse().unwrap())
}

/// The restore loses a destruction, a rotation and the revocation of `vendor`.
async fn lose_destruction_and_rotation(workspace: &Workspace) -> (LocalCluster, String) {
    let (cluster, key_id) = start_copied_cluster(workspace).await;
    let key = format!("{key_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
    workspace.run_command(&format!("key destroy {key}"));
    workspace.run_command(&format!("{} {APPROVAL} {NEW_APPROVAL}", build_rotation(workspace)));
    workspace.run_command(&format!("client revoke vendor {NEW_APPROVAL}"));
    restore_disks(workspace, &cluster).await;
    (cluster, key_id)
}

/// The synchronization after the discard commits an entry, which the command's clients then save.
#[tokio::test(flavor = "multi_thread")]
async fn discarded_destruction_stays_out_of_the_file_after_a_commit() {
    let workspace = Workspace::new();
    let (cluster, key_id, other_id) = start_scheduled_cluster(&workspace).await;
    workspace.run_command(&format!("key destroy {key_id} {APPROVAL}"));
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));
    restore_disks(&workspace, &cluster).await;
    workspace.expect_error(
        0,
        &format!("{SYNC} --discard-withheld --cluster lost.json"),
        "Discarded",
    );
    let state = keymend_api::ClusterFile::load_state(workspace.get_path("lost.json")).unwrap();
    assert_ne!(state.get_key_status(&key_id.parse().unwrap()), KeyStatus::Destroyed);
    workspace.run_command("cluster sync --cluster lost.json");
}

#[tokio::test(flavor = "multi_thread")]
async fn discarded_destruction_stays_out_of_the_file_of_a_running_client() {
    let workspace = Workspace::new();
    let (cluster, key_id, other_id) = start_scheduled_cluster(&workspace).await;
    workspace.run_command(&format!("key destroy {key_id} {APPROVAL}"));
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));
    restore_disks(&workspace, &cluster).await;
    let path = workspace.get_path("lost.json");
    let client = Client::from_files(&path, workspace.get_path("client.key")).unwrap();
    let session = Session::open_file(&path, Default::default()).await.unwrap();
    let discard = format!("{SYNC} --discard-withheld --cluster lost.json");
    workspace.expect_error(0, &discard, "Discarded");
    let load_status = |key_id: &str| {
        let state = keymend_api::ClusterFile::load_state(&path).unwrap();
        state.get_key_status(&key_id.parse().unwrap())
    };
    client.update_cluster_file().await;
    assert_ne!(load_status(&key_id), KeyStatus::Destroyed, "the client has saved it");
    session.save_state().unwrap();
    assert_ne!(load_status(&key_id), KeyStatus::Destroyed, "the session has saved it");
    // Only the client adds this change of another cluster file to `path`.
    workspace.run_command(&format!("key enable {other_id} {APPROVAL}"));
    client.update_cluster_file().await;
    assert_eq!(load_status(&other_id), KeyStatus::Enabled);
    assert_ne!(load_status(&key_id), KeyStatus::Destroyed);
    workspace.run_command("cluster sync --cluster lost.json");
}

#[tokio::test(flavor = "multi_thread")]
async fn running_client_completes_an_older_copy_of_its_file() {
    let workspace = Workspace::new();
    let (_cluster, key_id) = start_copied_cluster(&workspace).await;
    let older_text = workspace.read_file("cluster.json");
    workspace.run_command(&format!("client revoke vendor {APPROVAL}"));
    workspace.write_file("client.json", workspace.read_file("cluster.json"));
    let path = workspace.get_path("client.json");
    let client = Client::from_files(&path, workspace.get_path("client.key")).unwrap();
    workspace.write_file("client.json", older_text);
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    client.update_cluster_file().await;
    let state = keymend_api::ClusterFile::load_state(&path).unwrap();
    assert_eq!(state.get_digest(), workspace.load_state().get_digest());
}

/// Returns the state that a running client saves after a restore has lost `commands`.
/// The restore returns the nodes and the client's file to the same state, so the next entry fits that file.
async fn save_after_lost_commands(
    commands: &[&str],
) -> (keymend_protocol::cluster::ClusterState, keymend_protocol::KeyId) {
    let workspace = Workspace::new();
    let (cluster, other_id) = start_copied_cluster(&workspace).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let schedule = format!("key schedule-destruction {key_id} --waiting-period 1ms {APPROVAL}");
    workspace.run_command(&schedule);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks(&workspace, &cluster, "node", "backup").await;
    for command in commands {
        workspace.run_command(&format!("{} {APPROVAL}", command.replace("KEY", &key_id)));
    }
    restore_disks(&workspace, &cluster).await;
    let path = workspace.get_path("lost.json");
    let client = Client::from_files(&path, workspace.get_path("client.key")).unwrap();
    workspace.write_file("lost.json", workspace.read_file("outdated.json"));
    workspace.run_command(&format!("key disable {other_id} {APPROVAL}"));
    client.update_cluster_file().await;
    let state = keymend_api::ClusterFile::load_state(&path).unwrap();
    assert_eq!(state.get_key_status(&other_id.parse().unwrap()), KeyStatus::Disabled);
    (state, key_id.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn running_client_returns_a_lost_revocation_to_its_restored_file() {
    let (state, _) = save_after_lost_commands(&["client revoke vendor"]).await;
    assert!(state.get_clients().values().any(|client| client.grants.is_empty()));
}

#[tokio::test(flavor = "multi_thread")]
async fn running_client_returns_a_lost_revocation_beside_a_lost_destruction() {
    let (state, _) = save_after_lost_commands(&["client revoke vendor", "key destroy KEY"]).await;
    assert!(state.get_clients().values().any(|client| client.grants.is_empty()));
}

#[tokio::test(flavor = "multi_thread")]
async fn running_client_returns_a_lost_policy_to_its_restored_file() {
    let cosigner = Workspace::new().run_command("client keygen cosigner.key");
    let policy = format!("policy set --namespace default --cosigner {cosigner}");
    let (state, _) = save_after_lost_commands(&[&policy, "key destroy KEY"]).await;
    let changes = state.get_changes().values().map(|signed| signed.parse_body().unwrap());
    let mut records = changes.flat_map(|change| change.get_records().to_vec());
    assert!(records.any(|record| matches!(record, Record::Policy(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn running_client_returns_a_lost_cancellation_to_its_restored_file() {
    let (state, key_id) = save_after_lost_commands(&["key enable KEY"]).await;
    assert_eq!(state.get_key_status(&key_id), KeyStatus::Enabled);
}

#[tokio::test(flavor = "multi_thread")]
async fn discarded_destruction_stays_out_of_the_file_beside_a_repeated_one() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [first_id, second_id] =
        [(); 2].map(|()| workspace.run_command("key create --scheme ed25519"));
    workspace.run_command(&format!(
        "key schedule-destruction {first_id} {second_id} --waiting-period 1ms {APPROVAL}"
    ));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks(&workspace, &cluster, "node", "backup").await;
    workspace.run_command(&format!("key destroy {first_id} {APPROVAL}"));
    workspace.write_file("other.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("key destroy {second_id} {APPROVAL}"));
    restore_disks(&workspace, &cluster).await;
    let path = workspace.get_path("lost.json");
    let client = Client::from_files(&path, workspace.get_path("client.key")).unwrap();
    workspace.expect_error(
        0,
        &format!("{SYNC} --discard-withheld --cluster lost.json"),
        "Discarded",
    );
    workspace.run_command(&format!("key destroy {first_id} --cluster other.json {APPROVAL}"));
    let enrollment = build_enrollment(&workspace, "vendor");
    workspace.run_command(&format!("{enrollment} --cluster other.json {APPROVAL}"));
    client.update_cluster_file().await;
    let state = keymend_api::ClusterFile::load_state(&path).unwrap();
    assert_ne!(state.get_key_status(&second_id.parse().unwrap()), KeyStatus::Destroyed,);
    assert_eq!(state.get_key_status(&first_id.parse().unwrap()), KeyStatus::Destroyed);
    assert!(state.get_clients().values().any(|client| client.name == "vendor"));
}

/// The restore loses the destruction of the first key, a rotation, the destruction of the second key
/// and the cancellation of the first.
async fn lose_cancellation_after_rotation(workspace: &Workspace) -> (LocalCluster, String, String) {
    let (cluster, key_id, other_id) = start_scheduled_cluster(workspace).await;
    workspace.run_command(&format!(
        "key schedule-destruction {other_id} --waiting-period 1ms {APPROVAL}"
    ));
    cluster.kill_node(NodeId(5)).await.unwrap();
    for command in [
        format!("key destroy {key_id} {APPROVAL}"),
        format!("{} {APPROVAL} {NEW_APPROVAL}", build_rotation(workspace)),
        format!("key destroy {other_id} {NEW_APPROVAL}"),
        format!("key enable {key_id} {NEW_APPROVAL}"),
    ] {
        workspace.run_with_code(4, &command);
    }
    restore_disks(workspace, &cluster).await;
    (cluster, key_id, other_id)
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_rotation_delivers_no_destruction_without_its_cancellation() {
    let workspace = Workspace::new();
    let (cluster, key_id, other_id) = lose_cancellation_after_rotation(&workspace).await;
    workspace.run_with_code(1, "cluster sync --cluster lost.json");
    assert_ne!(fetch_key_status(&cluster, &key_id).await, KeyStatus::Destroyed);
    let reason = format!("key_id {key_id}, whose cancellation");
    let output = workspace.build_command("cluster sync --cluster lost.json").output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains(&reason) && !message.contains("ERASED"), "{message}");
    assert!(
        message.contains("retired operator, and then repeat `keymend key enable`"),
        "{message}"
    );
    workspace.run_command(&format!("key destroy {other_id} {NEW_APPROVAL} --cluster lost.json"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// The backups precede the destruction, so the shares return. Its schedule's period has ended.
#[tokio::test(flavor = "multi_thread")]
async fn new_operators_repeat_and_cancel_a_lost_destruction_that_precedes_their_rotation() {
    let workspace = Workspace::new();
    let (cluster, key_id) = lose_destruction_and_rotation(&workspace).await;
    workspace.expect_error(1, "cluster sync --cluster lost.json", "as the new operators");
    let command = format!("layout set-rate 9 {NEW_APPROVAL} --cluster lost.json");
    workspace.expect_error(1, &command, &key_id);
    assert_ne!(fetch_key_status(&cluster, &key_id).await, KeyStatus::Destroyed);
    // T7: the stopped holder delays the erasure.
    cluster.kill_node(NodeId(5)).await.unwrap();
    for name in ["destroy", "enable"] {
        workspace
            .run_with_code(4, &format!("key {name} {key_id} {NEW_APPROVAL} --cluster lost.json"));
    }
    cluster.restart_node(NodeId(5)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    assert_eq!(read_client_status(&workspace, "vendor"), "revoked");
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// T6: the lost rotation omits the cancellation, which still prevents the erasure.
#[tokio::test(flavor = "multi_thread")]
async fn lost_rotation_that_omits_a_cancellation_names_the_key() {
    let workspace = Workspace::new();
    let (cluster, key_id, _) = start_scheduled_cluster(&workspace).await;
    workspace.run_command(&format!("key destroy {key_id} {APPROVAL}"));
    workspace.write_file("destroyed.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("{} {APPROVAL} {NEW_APPROVAL}", build_rotation(&workspace)));
    restore_disks(&workspace, &cluster).await;
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(&format!("{SYNC} --cluster destroyed.json"));
    workspace.expect_error(1, "cluster sync --cluster lost.json", &key_id);
    let discard = "cluster sync --discard-withheld --cluster lost.json";
    workspace.expect_error(1, discard, "nothing was discarded");
    assert_eq!(fetch_key_status(&cluster, &key_id).await, KeyStatus::Enabled);
    workspace.run_command(&format!("key destroy {key_id} {NEW_APPROVAL} --cluster lost.json"));
    workspace.run_command(&format!("key enable {key_id} {NEW_APPROVAL} --cluster lost.json"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// Calls [`replace_disks`], and starts all nodes but node 5. Waits until `key_id` signs.
async fn copy_disks_without_node_5(
    workspace: &Workspace,
    cluster: &LocalCluster,
    [source, target]: [&str; 2],
    key_id: &str,
) {
    replace_disks(workspace, cluster, source, target).await;
    for node_id in 1..=4 {
        cluster.restart_node(NodeId(node_id)).await.unwrap();
    }
    let deadline = Instant::now() + Duration::from_secs(300);
    let command = format!("sign {key_id} --message 00 {OUTDATED}");
    while !workspace.build_command(&command).output().unwrap().status.success() {
        assert!(Instant::now() < deadline, "key_id {key_id} does not sign after the restart");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// The restored disks have the destruction of the first key, and node 5 stays stopped. The restore
/// loses the destruction of the second key, a rotation and the cancellation of the first.
async fn lose_cancellation_of_restored_destruction(
    workspace: &Workspace,
) -> (LocalCluster, String, String) {
    let cluster = workspace.start_cluster(5).await;
    let [key_id, other_id, probe_id] =
        [(); 3].map(|()| workspace.run_command("key create --scheme ed25519"));
    workspace.run_command(&format!(
        "key schedule-destruction {key_id} {other_id} --waiting-period 1ms {APPROVAL}"
    ));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("key destroy {key_id} {APPROVAL}"));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    copy_disks_without_node_5(workspace, &cluster, ["node", "backup"], &probe_id).await;
    for command in [
        format!("key destroy {other_id} {APPROVAL}"),
        format!("{} {APPROVAL} {NEW_APPROVAL}", build_rotation(workspace)),
        format!("key enable {key_id} {NEW_APPROVAL}"),
    ] {
        workspace.run_with_code(4, &command);
    }
    workspace.write_file("lost.json", workspace.read_file("cluster.json"));
    workspace.write_file("cluster.json", workspace.read_file("outdated.json"));
    copy_disks_without_node_5(workspace, &cluster, ["backup", "node"], &probe_id).await;
    (cluster, key_id, other_id)
}

#[tokio::test(flavor = "multi_thread")]
async fn undelivered_cancellation_of_a_restored_destruction_is_reported() {
    for has_retired_key in [false, true] {
        let workspace = Workspace::new();
        let (cluster, key_id, other_id) =
            lose_cancellation_of_restored_destruction(&workspace).await;
        let warning = format!("key_id {key_id} is NOT IN FORCE, so it can be ERASED");
        for command in ["cluster sync".into(), format!("layout set-rate 9 {NEW_APPROVAL}")] {
            workspace.expect_error(1, &format!("{command} --cluster lost.json"), &warning);
        }
        let (code, command) = match has_retired_key {
            true => (1, SYNC.to_owned()),
            false => (4, format!("key destroy {other_id} {NEW_APPROVAL}")),
        };
        let (_, message) = workspace.run_with_code(code, &format!("{command} --cluster lost.json"));
        assert_eq!(fetch_key_status(&cluster, &key_id).await, KeyStatus::Enabled, "{message}");
        assert!(!message.contains(&warning), "{message}");
    }
}

/// Node 4 resumes once node 1 has the cancellation, which is after the command's status queries.
#[tokio::test(flavor = "multi_thread")]
async fn withheld_cancellation_reaches_a_node_that_returns_after_the_status_query() {
    let workspace = Workspace::new();
    let (cluster, _, _) = lose_cancellation_of_restored_destruction(&workspace).await;
    let has_cancellation = |node_id: u32| {
        workspace.read_file(&format!("logs/node-{node_id}.log")).contains("withheld cancellation")
    };
    cluster.pause_node(NodeId(4)).unwrap();
    let mut process = workspace.build_command("cluster sync --cluster lost.json").spawn().unwrap();
    crate::support::wait_until("node 1 has the cancellation", || has_cancellation(1));
    cluster.resume_node(NodeId(4)).unwrap();
    assert_eq!(process.wait().unwrap().code(), Some(1));
    crate::support::wait_until("node 4 has the cancellation", || has_cancellation(4));
}

/// T7: only node 1 runs during the synchronization, and it restarts before the others.
#[tokio::test(flavor = "multi_thread")]
async fn withheld_cancellation_prevents_the_erasure_until_a_later_destruction() {
    let workspace = Workspace::new();
    let (cluster, key_id, other_id) = lose_cancellation_of_restored_destruction(&workspace).await;
    let state = crate::commits::fetch_node_state(&cluster, 1).await;
    let lost = keymend_api::ClusterFile::load_state(workspace.get_path("lost.json")).unwrap();
    let mut history = lost.list_portable_changes();
    assert_eq!(state.find_cancelled_destructions(&history, 0).len(), 1);
    history.iter_mut().filter(|item| item.is_entry()).for_each(|entry| entry.approvals.clear());
    assert_eq!(state.find_cancelled_destructions(&history, 0), [], "it needs a certificate");

    for node_id in 2..=4 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.expect_error(1, "cluster sync --cluster lost.json", "so it can be ERASED");
    let digest = crate::commits::fetch_node_state(&cluster, 1).await.get_digest();
    assert_eq!(digest, state.get_digest());
    cluster.kill_node(NodeId(1)).await.unwrap();
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    for node_id in cluster.get_node_ids() {
        crate::support::wait_until("the node serves", || {
            // The command fails until the restarted process listens.
            let command = format!("node status {node_id} --json");
            let output = workspace.build_command(&command).output().unwrap();
            serde_json::from_slice::<serde_json::Value>(&output.stdout)
                .is_ok_and(|status| status["state"] == "serving")
        });
    }
    // An erasure needs one round of heartbeats, and at most the 10 s of a late destruction.
    tokio::time::sleep(Duration::from_secs(15)).await;
    for node_id in cluster.get_node_ids() {
        let status = workspace.run_json(&format!("node status {node_id}"));
        assert_eq!(status["keys"]["held"], 3, "node {node_id} has erased the cancelled key");
    }

    let arguments = format!("{NEW_APPROVAL} --cluster lost.json");
    workspace.run_command(&format!("key destroy {other_id} {arguments}"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
    workspace.run_command(&format!(
        "key schedule-destruction {key_id} --waiting-period 1ms {arguments}"
    ));
    workspace.run_command(&format!("key destroy {key_id} {arguments}"));
    workspace.wait_for_erasure(&key_id);
}

/// Two other nodes are stopped after the restore, so the lost replacement puts the key at risk.
#[tokio::test(flavor = "multi_thread")]
async fn new_operators_repeat_a_lost_replacement_that_precedes_their_rotation() {
    let workspace = Workspace::new();
    let cluster = lose_replacement_and_rotation(&workspace).await;
    for node_id in [1, 2, 3] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.expect_error(1, "cluster sync --cluster lost.json", "NOT IN FORCE");
    let state = keymend_api::ClusterFile::load_state(workspace.get_path("lost.json")).unwrap();
    let public_key = state.get_current_incarnation(NodeId(1)).unwrap().0.public_key;
    let approve = format!(
        "node approve 1 --public-key {} --accept-key-loss --skip-host-check --cluster lost.json",
        const_hex::encode(public_key.0)
    );
    let one_key = NEW_APPROVAL.rsplit_once(" --operator-key").unwrap().0;
    workspace.expect_error(2, &format!("{approve} {one_key}"), "quorum");
    workspace.run_with_code(4, &format!("{approve} {NEW_APPROVAL}"));
    let state = crate::commits::fetch_node_state(&cluster, 5).await;
    let vendor = state.get_clients().values().find(|client| client.name == "vendor").unwrap();
    assert!(vendor.grants.is_empty(), "the replacement holds back the revocation");
}

/// T12: the steps of "No quorum of nodes is left" in `docs/reference/procedures.md`.
#[tokio::test(flavor = "multi_thread")]
async fn forced_destruction_is_taken_only_from_the_files_of_the_nodes() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let key = format!("{key_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
    for node_id in [1, 2, 3] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.run_with_code(4, &format!("key destroy {key} --force"));
    for is_copied in [false, true] {
        if is_copied {
            (4..=7).for_each(|id| cluster.copy_cluster_file(NodeId(id)).unwrap());
        }
        workspace.run_with_code(4, "cluster sync");
        let state = crate::commits::fetch_node_state(&cluster, 5).await;
        let status = state.get_key_status(&key_id.parse().unwrap());
        assert_eq!(status == KeyStatus::Destroyed, is_copied);
    }
}

mod known_issues {
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a restored destruction stays in force")]
    async fn lost_cancellation_of_a_restored_destruction_holds_behind_a_withheld_destruction() {
        let workspace = Workspace::new();
        let (cluster, key_id, _) = lose_cancellation_of_restored_destruction(&workspace).await;
        workspace.run_with_code(1, "cluster sync --cluster lost.json");
        assert_eq!(
            fetch_key_status(&cluster, &key_id).await,
            KeyStatus::Enabled,
            "known issue: a restored destruction stays in force"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a withheld destruction holds back a lost revocation")]
    async fn lost_revocation_holds_behind_a_withheld_destruction_and_a_rotation() {
        let workspace = Workspace::new();
        let _cluster = lose_destruction_and_rotation(&workspace).await;
        workspace.run_with_code(1, "cluster sync --cluster lost.json");
        assert_eq!(
            read_client_status(&workspace, "vendor"),
            "revoked",
            "known issue: a withheld destruction holds back a lost revocation"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a withheld destruction holds back a lost cancellation")]
    async fn lost_cancellation_holds_behind_a_rotation_and_a_withheld_destruction() {
        let workspace = Workspace::new();
        let (cluster, key_id, _) = lose_cancellation_after_rotation(&workspace).await;
        workspace.run_with_code(1, "cluster sync --cluster lost.json");
        assert_eq!(
            fetch_key_status(&cluster, &key_id).await,
            KeyStatus::Enabled,
            "known issue: a withheld destruction holds back a lost cancellation"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a withheld replacement holds back a lost revocation")]
    async fn lost_revocation_holds_behind_a_withheld_replacement_and_a_rotation() {
        let workspace = Workspace::new();
        let _cluster = lose_replacement_and_rotation(&workspace).await;
        workspace.run_with_code(1, "cluster sync --cluster lost.json");
        assert_eq!(
            read_client_status(&workspace, "vendor"),
            "revoked",
            "known issue: a withheld replacement holds back a lost revocation"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: entry 0 buries a revocation from a node's own file")]
    async fn outdated_revocation_holds_if_a_node_starts_with_it() {
        let workspace = Workspace::new();
        let cluster = workspace.start_cluster(5).await;
        let name = revoke_with_outdated_file(&workspace, &cluster).await;
        restart_with_outdated_file(&workspace, &cluster).await;
        workspace.build_command(&format!("{SYNC} {OUTDATED}")).output().unwrap();
        assert_eq!(
            read_client_status(&workspace, &name),
            "revoked",
            "known issue: entry 0 buries a revocation from a node's own file"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: another key's disabling withholds a lost cancellation")]
    async fn lost_cancellation_holds_beside_a_later_disabling_of_its_other_key() {
        let workspace = Workspace::new();
        let (cluster, key_id) = outdate_lost_cancellation(&workspace).await;
        workspace.build_command(&format!("{SYNC} --cluster lost.json")).output().unwrap();
        assert_eq!(
            fetch_key_status(&cluster, &key_id).await,
            KeyStatus::Enabled,
            "known issue: another key's disabling withholds a lost cancellation"
        );
    }

    /// Restores the disks to before a destruction and its cancellation. `destroyed.json` has only the former.
    async fn lose_cancelled_destruction(workspace: &Workspace) -> (LocalCluster, String) {
        let (cluster, key_id, _) = start_scheduled_cluster(workspace).await;
        cluster.kill_node(NodeId(5)).await.unwrap();
        workspace.run_with_code(4, &format!("key destroy {key_id} {APPROVAL}"));
        workspace.write_file("destroyed.json", workspace.read_file("cluster.json"));
        workspace.run_with_code(4, &format!("key enable {key_id} {APPROVAL}"));
        restore_disks(workspace, &cluster).await;
        (cluster, key_id)
    }

    async fn restart_with_destruction(workspace: &Workspace, cluster: &LocalCluster, node_id: u32) {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
        workspace.write_file("cluster.json", workspace.read_file("destroyed.json"));
        cluster.copy_cluster_file(NodeId(node_id)).unwrap();
        restart_node(workspace, cluster, node_id).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a node takes a withheld change from its file")]
    async fn node_takes_no_withheld_destruction_from_its_file() {
        let workspace = Workspace::new();
        let (cluster, key_id) = lose_cancelled_destruction(&workspace).await;
        workspace.expect_error(1, &format!("{SYNC} --cluster destroyed.json"), &key_id);
        restart_with_destruction(&workspace, &cluster, 1).await;
        assert_ne!(
            fetch_key_status(&cluster, &key_id).await,
            KeyStatus::Destroyed,
            "known issue: a node takes a withheld change from its file"
        );
    }

    /// The holders count another waiting period, which is at least 10 s.
    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a start with an older file erases a cancelled key")]
    async fn start_with_an_older_file_erases_no_cancelled_key() {
        let workspace = Workspace::new();
        let (cluster, _) = lose_cancelled_destruction(&workspace).await;
        for node_id in 1..=5 {
            restart_with_destruction(&workspace, &cluster, node_id).await;
        }
        let count_shares = || workspace.run_json("node status 5")["keys"]["held"].take();
        crate::support::wait_until("node 5 serves", || {
            workspace.run_json("node status 5")["state"] == "serving"
        });
        let deadline = Instant::now() + crate::support::TIMEOUT;
        while Instant::now() < deadline {
            assert_eq!(
                count_shares(),
                2,
                "known issue: a start with an older file erases a cancelled key"
            );
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}
