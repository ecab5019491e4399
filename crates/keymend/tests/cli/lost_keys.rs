//! One lost key affects only itself: in bulk commands, and in the check of a replacement.

use std::collections::BTreeMap;
use std::fs;

use keymend_api::ClusterFile;
use keymend_protocol::cluster::PolicyScope;
use keymend_protocol::{KeyId, NodeId};
use keymend_testbed::LocalCluster;
use serde_json::Value;

use crate::catalog::{restart_with_edit, wait_for_check};
use crate::import::{ECDSA, compute_point, format_scalar};
use crate::support::{APPROVAL, Workspace, check_output, wait_until};

/// Prints the number of bytes that the process has received.
const BYTE_COUNTER: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/socket.h>
static _Atomic long byte_count;
ssize_t recv(int socket, void *buffer, size_t length, int flags) {
    ssize_t result = recvfrom(socket, buffer, length, flags, NULL, NULL);
    if (result > 0) byte_count += result;
    return result;
}
__attribute__((destructor)) static void print_count(void) { fprintf(stderr, "\n%ld", byte_count); }
"#;

/// Restores the first `holder_count` holders of the key that `create_key` adds to their earlier share
/// files. Returns the key and all its holders.
pub async fn lose_new_key(
    workspace: &Workspace,
    cluster: &LocalCluster,
    holder_count: usize,
    create_key: impl FnOnce() -> String,
) -> (KeyId, [NodeId; 5]) {
    let get_path =
        |node_id: NodeId, name: &str| workspace.get_path(&format!("node-{node_id}/{name}"));
    for node_id in cluster.get_node_ids() {
        wait_until("the creations have settled", || {
            workspace.run_json(&format!("node status {node_id}"))["keys"]["unsettled"] == 0
        });
        fs::copy(get_path(node_id, "data/shares"), get_path(node_id, "backup")).unwrap();
    }
    // It is null while a restarted node has yet to listen.
    let get_recovery = |node_id: NodeId| {
        let output = workspace.build_command(&format!("node status {node_id} --json")).output();
        let status = serde_json::from_slice::<Value>(&output.unwrap().stdout);
        status.unwrap_or_default()["recovery"].take()
    };
    let count_unrecoverable = |node_id| get_recovery(node_id)["unrecoverable"].as_u64().unwrap();
    let earlier_counts: BTreeMap<_, _> =
        cluster.get_node_ids().into_iter().map(|id| (id, count_unrecoverable(id))).collect();
    let key_id: KeyId = create_key().parse().unwrap();
    wait_until("every catalog has the row", || {
        cluster.get_node_ids().iter().all(|node_id| {
            let content = fs::read(get_path(*node_id, "data/catalog")).unwrap();
            content.windows(key_id.0.len()).any(|bytes| bytes == key_id.0)
        })
    });
    let state = cluster.get_cluster_state();
    let holders = state.get_newest_layout().unwrap().select_holders(key_id.get_seed());
    for node_id in &holders[..holder_count] {
        cluster.kill_node(*node_id).await.unwrap();
    }
    restart_with_edit(workspace, cluster, &holders[..holder_count], |directory| {
        fs::copy(directory.with_file_name("backup"), directory.join("shares")).unwrap();
    })
    .await;
    wait_for_check(workspace, 1, "unrecoverable");
    wait_until("the nodes have compared their keys", || {
        cluster.get_node_ids().iter().all(|node_id| {
            let recovery = get_recovery(*node_id);
            recovery["is_complete"] == true
                && recovery["is_catalog_unchecked"] == false
                && (recovery["unrecoverable"] == earlier_counts[node_id] + 1
                    || !holders[..holder_count].contains(node_id))
        })
    });
    (key_id, holders)
}

/// Imports the private key `secret`, and returns its key ID.
pub fn import_key(workspace: &Workspace, secret: u64) -> String {
    let manifest =
        format!("scheme,public_key,name\n{ECDSA},{},key-{secret}", compute_point(secret));
    workspace.open_import(&manifest);
    let _ = fs::remove_file(workspace.get_path("dealings"));
    let shares = format!("private_key\n{}", format_scalar(secret));
    workspace.run_command(&workspace.prepare_dealing(1, "private-key", &shares, "dealings"));
    assert_eq!(workspace.run_import(0, "dealings")["signed_count"], 1);
    workspace.run_json(&format!("key show default/key-{secret}"))["key_id"].as_str().unwrap().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn imports_continue_beside_a_key_that_only_the_catalog_knows() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let import_and_refresh_key = || {
        let key_id = import_key(&workspace, 7);
        workspace.run_command(&format!("key refresh {key_id}"));
        key_id
    };
    let (key_id, _) = lose_new_key(&workspace, &cluster, 5, import_and_refresh_key).await;
    workspace.expect_error(4, "key list", &format!("unresolved: {key_id}"));
    import_key(&workspace, 8);
    let rival = format!("scheme,public_key,name\n{ECDSA},{},key-7", compute_point(9));
    let proposal = format!("{} {APPROVAL}", workspace.prepare_proposal(&rival));
    workspace.expect_error(1, &proposal, &format!("as key_id {key_id}"));
    assert_eq!(import_key(&workspace, 7), key_id.to_string());
    wait_for_check(&workspace, 0, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_commands_finish_beside_a_key_that_only_the_catalog_knows() {
    const CREATE: &str = "key create --scheme ed25519";
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    workspace.run_command(&format!("{CREATE} --count 4"));
    workspace.run_command("backup export --archive archive");
    let (key_id, _) = lose_new_key(&workspace, &cluster, 5, || workspace.run_command(CREATE)).await;
    workspace.expect_error(4, "key list --limit 4", &format!("unresolved: {key_id}"));
    let run_json = |expected_code, command: &str| -> Value {
        let (output, _) = workspace.run_with_code(expected_code, &format!("{command} --json"));
        serde_json::Deserializer::from_str(&output).into_iter().next().unwrap().unwrap()
    };
    let status = run_json(1, "backup status --archive archive");
    assert_eq!(status["unarchived_key_ids"], serde_json::json!([key_id]));
    assert_eq!(workspace.run_command(&format!("{CREATE} --count 5 --count-existing")).len(), 80);
    assert_eq!(run_json(4, "backup export --archive archive")["exported_count"], 1);
    assert_eq!(run_json(4, "refresh schedule --once --max-age 1h")["refreshed"], 5);
    assert_eq!(run_json(4, "key refresh --all")["refreshed"], 5);
}

/// T8: the nodes that have lost one key still count for all their others.
#[tokio::test(flavor = "multi_thread")]
async fn check_of_a_replacement_downloads_only_the_keys_at_risk() {
    const KEY_COUNT: usize = 1000;
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command(&format!("key create --scheme ed25519 --count {KEY_COUNT} --timeout 4m"));
    let create_key = || workspace.run_command("key create --scheme ed25519");
    let (_, holders) = lose_new_key(&workspace, &cluster, 3, create_key).await;
    let other = cluster.get_node_ids().into_iter().find(|id| !holders.contains(id)).unwrap();
    let public_key = workspace.run_command("client keygen unused.key");
    let library = workspace.compile_library(BYTE_COUNTER);
    let check_approval = |node_id: NodeId, expected_code, expected_text| {
        let approve = format!(
            "node approve {node_id} --public-key {public_key} --fence-running --skip-host-check --dry-run"
        );
        let output = workspace.build_command(&approve).env("LD_PRELOAD", library).output().unwrap();
        let (_, messages) = check_output(output, expected_code, &approve);
        assert!(messages.contains(expected_text), "{messages}");
        let byte_count: usize = messages.lines().last().unwrap().parse().unwrap();
        // One report of each key by each holder has about 500 bytes.
        assert!((1..500 * KEY_COUNT).contains(&byte_count), "{byte_count} bytes");
    };
    check_approval(other, 0, "");
    check_approval(holders[4], 1, "leaves 1 keys");

    // Beside a silent holder, the key is blocked instead of unrecoverable.
    cluster.kill_node(holders[4]).await.unwrap();
    restart_with_edit(&workspace, &cluster, &holders[..3], |_| {}).await;
    wait_until("the restarted nodes have given up on the key", || {
        holders[..3].iter().all(|node_id| {
            let output = workspace.build_command(&format!("node status {node_id} --json")).output();
            let status: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default();
            let recovery = &status["recovery"];
            // The command repeats its check during a node's first 10 s.
            recovery["blocked"] == 1 && recovery["uptime_ms"].as_u64() > Some(10_000)
        })
    });
    check_approval(holders[4], 1, "leaves 1 keys");
}

/// P10: nothing but its manifest shows which public key the lost key had.
#[tokio::test(flavor = "multi_thread")]
async fn disabled_unresolved_key_is_not_imported_under_another_name() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let (key_id, _) = lose_new_key(&workspace, &cluster, 5, || import_key(&workspace, 7)).await;
    workspace.run_command(&format!("key disable {key_id} --allow-unconfirmed {APPROVAL}"));
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let import_id = state.get_imports().keys().next().unwrap();
    workspace.run_command(&format!("import cancel {import_id} {APPROVAL}"));
    let manifest = format!("scheme,public_key,name\n{ECDSA},{},other", compute_point(7));
    let proposal = format!("{} {APPROVAL}", workspace.prepare_proposal(&manifest));
    workspace.expect_error(1, &proposal, &format!("the unresolved keys {key_id}"));
    let comparison = format!("{proposal} --earlier-manifest earlier-0.csv");
    workspace.expect_error(1, &comparison, &format!("as key_id {key_id}"));
    import_key(&workspace, 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn archived_key_arrives_without_the_name_of_an_unresolved_key() {
    const CREATE: &str = "key create --scheme ed25519 --name customer-1";
    let source = Workspace::new();
    let source_cluster = source.start_cluster(5).await;
    source.run_command(&(source.prepare_recovery_set() + " --waiting-period 1ms"));
    source.run_command(CREATE);
    source.run_command("backup export --archive archive");
    drop(source_cluster);
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    lose_new_key(&workspace, &cluster, 5, || workspace.run_command(CREATE)).await;
    workspace.deal_archive(source.get_directory());
    assert_eq!(workspace.run_json("backup restore run --plan plan 1 2 5")["imported_count"], 1);
}

/// P10
#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_the_disabling_of_an_unresolved_duplicate() {
    let source = Workspace::new();
    let source_cluster = source.start_cluster(5).await;
    source.run_command(&(source.prepare_recovery_set() + " --waiting-period 1ms"));
    source.open_import(&format!("scheme,public_key,name\n{ECDSA},{},other", compute_point(7)));
    let shares = format!("private_key\n{}", format_scalar(7));
    source.run_command(&source.prepare_dealing(1, "private-key", &shares, "dealings"));
    source.run_import(0, "dealings");
    source.run_command("backup export --archive archive");
    drop(source_cluster);
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let (key_id, _) = lose_new_key(&workspace, &cluster, 5, || import_key(&workspace, 7)).await;
    workspace.run_command(&format!("key disable {key_id} --allow-unconfirmed {APPROVAL}"));
    let proposal = workspace.prepare_restore(source.get_directory());
    workspace.expect_error(4, &proposal, &format!("the restricted key_id {key_id}"));
    assert!(!workspace.get_path("plan").exists(), "the archive's only key is in a plan");
    workspace.run_command(&format!("key enable {key_id} --allow-unconfirmed {APPROVAL}"));
    workspace.run_command(&proposal);
    assert!(workspace.get_path("plan").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_key_returns_beside_a_lost_disabled_key_of_another_origin() {
    restore_key_beside_a_lost_disabled_key(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn key_with_two_shares_returns_beside_a_lost_disabled_key_of_another_origin() {
    restore_key_beside_a_lost_disabled_key(3).await;
}

/// Returns a workspace whose archive has the key `default/archived`.
async fn create_archive() -> Workspace {
    create_archive_with_key("archived").await
}

/// Returns a workspace whose archive has the key `key_name` in the default namespace.
async fn create_archive_with_key(key_name: &str) -> Workspace {
    let source = Workspace::new();
    let source_cluster = source.start_cluster(5).await;
    source.run_command(&(source.prepare_recovery_set() + " --waiting-period 1ms"));
    source.run_command(&format!("key create --scheme ed25519 --name {key_name}"));
    source.run_command("backup export --archive archive");
    drop(source_cluster);
    source
}

async fn restore_key_beside_a_lost_disabled_key(lost_share_count: usize) {
    let source = create_archive().await;
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let (disabled_id, _) =
        lose_new_key(&workspace, &cluster, 5, || import_key(&workspace, 7)).await;
    let restore_key = || {
        workspace.restore_archive(&source);
        workspace.run_json("key show default/archived")["key_id"].as_str().unwrap().into()
    };
    let (key_id, _) = lose_new_key(&workspace, &cluster, lost_share_count, restore_key).await;
    for key_id in [disabled_id, key_id] {
        workspace.run_command(&format!("key disable {key_id} --allow-unconfirmed {APPROVAL}"));
    }
    workspace.run_command(&workspace.prepare_restore(source.get_directory()));
    workspace.deal_plan(source.get_directory());
    assert_eq!(workspace.run_json("backup restore run --plan plan 1 2 5")["imported_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_held_key_gets_no_plan_beside_a_lost_disabled_key() {
    propose_held_key_beside_a_lost_disabled_key(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn intact_held_key_gets_no_plan_beside_a_lost_disabled_key() {
    propose_held_key_beside_a_lost_disabled_key(false).await;
}

/// P10: the key has never signed, so its first enabling must not escape a duplicate's disabling.
async fn propose_held_key_beside_a_lost_disabled_key(is_lost: bool) {
    let source = create_archive().await;
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let (disabled_id, _) =
        lose_new_key(&workspace, &cluster, 5, || import_key(&workspace, 7)).await;
    let restore_held_key = || {
        workspace.run_command(&workspace.prepare_restore(source.get_directory()));
        workspace.deal_plan(source.get_directory());
        workspace.run_command("backup restore run --plan plan 1 2 5");
        workspace.run_json("key show default/archived")["key_id"].as_str().unwrap().into()
    };
    if is_lost {
        lose_new_key(&workspace, &cluster, 5, restore_held_key).await;
    } else {
        restore_held_key();
    }
    workspace.run_command(&format!("key disable {disabled_id} --allow-unconfirmed {APPROVAL}"));
    let proposal = workspace.prepare_restore(source.get_directory());
    workspace.expect_error(4, &proposal, &format!("the restricted key_id {disabled_id}"));
    assert!(!workspace.get_path("plan").exists(), "the archive's only key is in a plan");
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_held_keys_with_policies_of_two_archives_get_a_plan() {
    let sources = [create_archive_with_key("key-0").await, create_archive_with_key("key-1").await];
    assert_eq!(restore_lost_held_keys(sources).await, [1, 1]);
}

/// P10: each key is enabled only with the policy of the other one too.
#[tokio::test(flavor = "multi_thread")]
async fn lost_held_duplicates_of_two_archives_get_both_policies() {
    let create_archive = async |get_name| {
        let (source, _cluster) = Workspace::start_with_backup(5).await;
        source.import_secrets(0, &[7], get_name);
        source.export_keys();
        source
    };
    let get_names: [fn(u64) -> String; 2] = [|_| "key-0".into(), |_| "key-1".into()];
    let sources = [create_archive(get_names[0]).await, create_archive(get_names[1]).await];
    assert_eq!(restore_lost_held_keys(sources).await, [2, 2]);
}

/// Returns the number of policies with which each key is enabled.
async fn restore_lost_held_keys(sources: [Workspace; 2]) -> [usize; 2] {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(12).await;
    let restore_held_key = |index: usize| {
        let directory = sources[index].get_directory();
        workspace.run_command(&workspace.prepare_restore(directory));
        workspace.deal_plan(directory);
        workspace.run_command("backup restore run --plan plan 1 2 5");
        let key = workspace.run_json(&format!("key show default/key-{index}"));
        key["key_id"].as_str().unwrap().to_owned()
    };
    let mut key_ids = Vec::new();
    for index in 0..2 {
        key_ids.push(lose_new_key(&workspace, &cluster, 5, || restore_held_key(index)).await.0);
    }
    for (index, key_id) in key_ids.iter().enumerate() {
        let cosigner = workspace.run_command(&format!("cosigner keygen cosigner-{index}.key"));
        workspace
            .run_command(&format!("policy set --key {key_id} --cosigner {cosigner} {APPROVAL}"));
    }
    let proposal = workspace.prepare_restore(sources[0].get_directory());
    workspace.expect_error(0, &proposal, "only a later plan enables it");
    workspace.deal_plan(sources[0].get_directory());
    assert_eq!(workspace.run_json("backup restore run --plan plan 1 2 5")["disabled_count"], 1);
    let enabling = format!("backup restore enable --plan plan {APPROVAL}");
    workspace.expect_error(1, &enabling, "no key is disabled only by this restore");
    [1, 0].map(|index: usize| {
        // A second policy of a key is a conflict, which exits with 4 after the approval.
        let proposal = workspace.prepare_restore(sources[index].get_directory());
        let output = workspace.build_command(&proposal).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 4)), "{output:?}");
        if index == 1 {
            workspace.deal_plan(sources[index].get_directory());
        }
        workspace.run_command("backup restore run --plan plan 1 2 5");
        workspace.run_command(&enabling);
        assert_eq!(workspace.run_json("backup restore run --plan plan")["policy_count"], 1);
        let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
        state.get_policies(PolicyScope::Key(key_ids[index])).len()
    })
}
