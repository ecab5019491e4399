//! T8, V1: salvages of several backups of one node, of which any can have a key's third share.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use keymend_protocol::key::KeyEntry;
use keymend_protocol::{KeyId, NodeId};
use keymend_store::WriteOperation;
use keymend_store::inspect::read_share_files;
use keymend_testbed::LocalCluster;

use crate::fencing::{back_up_and_refresh_key, read_entries, start_populated_cluster};
use crate::support::{Workspace, wait_until};

const SALVAGE: &str = "node salvage --config node-1/node.toml";

/// Gives node 1 the only copy of version 1 of a key, and salvages version 2.
async fn salvage_newer_version(
    workspace: &Workspace,
    replaces_share: bool,
) -> (LocalCluster, KeyId) {
    let (cluster, key_id) = start_populated_cluster(workspace).await;
    refresh_and_salvage_key(workspace, &cluster, &key_id, replaces_share).await;
    (cluster, key_id.parse().unwrap())
}

async fn refresh_and_salvage_key(
    workspace: &Workspace,
    cluster: &LocalCluster,
    key_id: &str,
    replaces_share: bool,
) {
    wait_until("the creations have settled", || {
        workspace.run_json("node status 1").to_string().contains(r#""unsettled":0"#)
    });
    back_up_and_refresh_key(workspace, cluster, key_id).await;
    for (source, target) in [("node-1/data/shares", "newer"), ("backup", "node-1/data/shares")] {
        fs::rename(workspace.get_path(source), workspace.get_path(target)).unwrap();
    }
    let option = if replaces_share { format!("--replace {key_id}") } else { String::new() };
    workspace.run_command(&format!("{SALVAGE} newer {option}"));
}

/// T7
#[tokio::test(flavor = "multi_thread")]
async fn salvage_that_rewrites_the_share_file_keeps_an_erasure_certificate() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    let erased_id = workspace.create_keys("").remove(0);
    workspace.destroy_keys(&erased_id);
    let erased_id: KeyId = erased_id.parse().unwrap();
    let key_count = workspace.run_command("key list --json").lines().count();
    wait_until("node 1 has erased its share", || {
        let status = workspace.run_json("node status 1");
        status["keys"]["held"] == key_count && !status["waits"].to_string().contains("erasure")
    });
    refresh_and_salvage_key(&workspace, &cluster, &key_id, true).await;
    let entries = read_entries(&cluster, 1).1;
    let entry = entries.iter().find(|(key, _)| *key == erased_id.0);
    assert!(entry.is_some_and(|(_, entry)| entry.erasure_certificate.is_some()));
}

/// Returns whether each version on node 1 is a refresh, in ascending order.
fn list_refresh_flags(workspace: &Workspace, cluster: &LocalCluster, key_id: KeyId) -> Vec<bool> {
    let entries = read_entries(cluster, 1).1;
    workspace.wait_for_unlock(1);
    let (_, entry) = entries.iter().find(|(key, _)| *key == key_id.0).unwrap();
    entry.versions.iter().map(|version| version.record.is_refresh()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn share_that_a_salvage_replaced_can_be_salvaged_again() {
    let workspace = Workspace::new();
    let (cluster, key_id) = salvage_newer_version(&workspace, true).await;
    assert!(list_refresh_flags(&workspace, &cluster, key_id).contains(&true));
    let entries = fs::read_dir(workspace.get_path("node-1/data")).unwrap();
    let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let name = names.find(|name| name.starts_with("shares.replaced-")).expect("a set-aside file");
    workspace.run_command(&format!("{SALVAGE} node-1/data/{name} --replace {key_id}"));
    assert_eq!(list_refresh_flags(&workspace, &cluster, key_id), [false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_takes_every_version_in_a_directory() {
    let workspace = Workspace::new();
    let (cluster, key_id) = salvage_newer_version(&workspace, true).await;
    fs::create_dir(workspace.get_path("copy")).unwrap();
    for entry in fs::read_dir(workspace.get_path("node-1/data")).unwrap().map(Result::unwrap) {
        if entry.path().is_file() {
            fs::copy(entry.path(), workspace.get_path("copy").join(entry.file_name())).unwrap();
        }
    }
    for source in ["node-1/data", "copy"] {
        fs::copy(workspace.get_path("copy/shares"), workspace.get_path("node-1/data/shares"))
            .unwrap();
        for option in [&format!("--replace {key_id}"), ""].repeat(2) {
            workspace.run_command(&format!("{SALVAGE} {source} {option}"));
            assert_eq!(list_refresh_flags(&workspace, &cluster, key_id), [false, true]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_names_a_key_with_more_versions_than_peers_accept() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    for index in 0..33 {
        wait_until("the version has settled", || {
            workspace.run_json("node status 1").to_string().contains(r#""unsettled":0"#)
        });
        cluster.kill_node(NodeId(1)).await.unwrap();
        fs::copy(
            workspace.get_path("node-1/data/shares"),
            workspace.get_path(&format!("backup-{index}")),
        )
        .unwrap();
        cluster.restart_node(NodeId(1)).await.unwrap();
        cluster.wait_until_ready(&[NodeId(1)], crate::support::TIMEOUT).await.unwrap();
        workspace.run_command(&format!("key refresh {key_id}"));
    }
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.wait_for_unlock(1);
    fs::copy(workspace.get_path("backup-0"), workspace.get_path("node-1/data/shares")).unwrap();
    let reports = Vec::from_iter(
        (1..33).map(|index| workspace.run_json(&format!("{SALVAGE} backup-{index}"))),
    );
    assert_eq!(
        list_refresh_flags(&workspace, &cluster, key_id.parse().unwrap()),
        Vec::from_iter((0..32).map(|index| index > 0))
    );
    assert_eq!(reports[31]["conflicting_keys"][0], key_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarding_record_is_a_conflict_and_can_be_replaced() {
    let workspace = Workspace::new();
    let (cluster, key_id) = salvage_newer_version(&workspace, true).await;
    let (mut store, entries) = read_entries(&cluster, 1);
    let (key, entry) = entries.into_iter().find(|(key, _)| *key == key_id.0).unwrap();
    let value =
        KeyEntry { successor: entry.versions[0].to_certified(), ..KeyEntry::default() }.encode();
    store.write_batch(&[WriteOperation::Put { key, value: &value }]).unwrap();
    drop(store);
    workspace.wait_for_unlock(1);
    let report = workspace.run_json(&format!("{SALVAGE} node-1/data"));
    assert_eq!(report["conflicting_keys"][0], key_id.to_string());
    workspace.run_command(&format!("{SALVAGE} node-1/data --replace {key_id}"));
    assert_eq!(list_refresh_flags(&workspace, &cluster, key_id), [false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_holds_each_salvaged_version_until_one_has_three_shares() {
    let workspace = Workspace::new();
    let (cluster, key_id) = salvage_newer_version(&workspace, false).await;
    assert_eq!(list_refresh_flags(&workspace, &cluster, key_id), [false, true]);
    cluster.restart_node(NodeId(1)).await.unwrap();
    let sealing_key = cluster.get_node_files(NodeId(1)).unwrap().read_sealing_key().unwrap();
    let (path, cluster_id) =
        (workspace.get_path("node-1/data/shares"), cluster.get_cluster_state().get_cluster_id());
    wait_until("the obsolete share is erased", || {
        let records = read_share_files(&path, cluster_id.0, 1, std::slice::from_ref(&sealing_key))
            .unwrap()
            .remove(0)
            .unwrap();
        records
            .values
            .get(&key_id.0)
            .is_some_and(|value| KeyEntry::decode(value).unwrap().versions.len() == 1)
    });
    cluster.kill_node(NodeId(1)).await.unwrap();
    assert_eq!(list_refresh_flags(&workspace, &cluster, key_id), [true]);
}

/// The node has no share, and then only the newer one.
#[tokio::test(flavor = "multi_thread")]
async fn one_salvage_takes_its_sources_in_any_order() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    wait_until("the creations have settled", || {
        workspace.run_json("node status 1").to_string().contains(r#""unsettled":0"#)
    });
    back_up_and_refresh_key(&workspace, &cluster, &key_id).await;
    let shares_path = workspace.get_path("node-1/data/shares");
    fs::rename(&shares_path, workspace.get_path("newer")).unwrap();
    fs::write(workspace.get_path("other.key"), "11".repeat(32)).unwrap();
    fs::set_permissions(workspace.get_path("other.key"), Permissions::from_mode(0o600)).unwrap();
    let replacement = format!("backup node-1/data --replace {key_id}");
    for commands in [
        &["newer backup"][..],
        &["backup newer --source-sealing-key other.key"],
        &["newer", "backup", &replacement],
    ] {
        for arguments in commands {
            workspace.run_command(&format!("{SALVAGE} {arguments}"));
        }
        let flags = list_refresh_flags(&workspace, &cluster, key_id.parse().unwrap());
        assert_eq!(flags, [false, true], "{commands:?}");
        fs::remove_file(&shares_path).unwrap();
    }
}

/// T7: no erasure certificate survives the loss of all 5 disks.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a salvage returns the shares of an erased key")]
async fn salvage_of_five_replaced_holders_returns_no_erased_share() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    for node_id in cluster.get_node_ids() {
        wait_until("the creations have settled", || {
            workspace.run_json(&format!("node status {node_id}"))["keys"]["unsettled"] == 0
        });
        let [source, target] = [format!("node-{node_id}/data/shares"), format!("backup-{node_id}")];
        fs::copy(workspace.get_path(&source), workspace.get_path(&target)).unwrap();
    }
    workspace.destroy_keys(&key_id);
    workspace.wait_for_erasure(&key_id);
    workspace.lose_disks(&cluster, 1..=5).await;
    let key_id: KeyId = key_id.parse().unwrap();
    let mut share_count = 0;
    for node_id in 1..=5 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
        let config = format!("--config node-{node_id}/node.toml");
        workspace.run_command(&format!("node salvage backup-{node_id} {config}"));
        let entries = read_entries(&cluster, node_id).1;
        let entry = entries.iter().find(|(key, _)| *key == key_id.0);
        share_count += entry.map_or(0, |(_, entry)| entry.versions.len());
    }
    assert_eq!(share_count, 0, "known issue: a salvage returns the shares of an erased key");
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_changes_no_file_of_another_user() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let path = workspace.get_path("node-1/data/shares");
    fs::copy(&path, workspace.get_path("backup")).unwrap();
    assign_to_another_user(&path);
    let salvage = "node salvage backup --config node-1/node.toml";
    workspace.expect_error(2, salvage, "run this command with `sudo -u");
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_creates_no_share_file_for_another_user() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    fs::rename(workspace.get_path("node-1/data/shares"), workspace.get_path("backup")).unwrap();
    assign_to_another_user(&workspace.get_path("node-1/data/identity"));
    let salvage = "node salvage backup --config node-1/node.toml";
    workspace.expect_error(2, salvage, "run this command with `sudo -u");
}

/// Only root can give a file away. For other users, a link leads to a file of root.
fn assign_to_another_user(path: &std::path::Path) {
    if std::os::unix::fs::chown(path, Some(61234), None).is_err() {
        fs::remove_file(path).unwrap();
        std::os::unix::fs::symlink("/", path).unwrap();
    }
}
