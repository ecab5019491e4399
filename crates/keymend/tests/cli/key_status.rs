//! Every read of a key carries its status.

use std::path::Path;
use std::process::Command;

use keymend_protocol::NodeId;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;

use crate::support::{APPROVAL, BINARY, TIMEOUT, Workspace, check_output, wait_until};

/// Checks `key show` and `key list` for the only key of the cluster.
#[track_caller]
fn check_reads(workspace: &Workspace, key_id: &str, expected_status: &str) {
    let is_enabled = expected_status == "enabled";
    // The outdated file lacks every change of the status.
    for file in ["cluster.json", "outdated.json"] {
        workspace.write_file("outdated.json", workspace.read_file("initial.json"));
        let report = workspace.run_json(&format!("key show {key_id} --cluster {file}"));
        assert_eq!(report["status"], expected_status);
        assert_eq!(report["addresses"] != json!({}), is_enabled);
        for field in ["xpub", "output_descriptor", "change_descriptor"] {
            assert_eq!(report[field].is_string(), is_enabled, "{field}");
        }
        workspace.write_file("outdated.json", workspace.read_file("initial.json"));
        let summary = workspace.run_json(&format!("key list --cluster {file}"));
        assert_eq!(summary["status"], expected_status);
    }
    let text = workspace.run_command(&format!("key show {key_id}"));
    assert!(text.contains(expected_status), "{text}");
    assert_eq!(text.contains("bitcoin_segwit"), is_enabled, "{text}");
    let text = workspace.run_command(&format!("key show {key_id} --ignore-status"));
    assert!(text.contains(expected_status) && text.contains("bitcoin_segwit"), "{text}");
    let line = workspace.run_command(&format!("key list --status {expected_status}"));
    assert!(line.starts_with(key_id) && line.ends_with(expected_status), "{line}");
    assert_eq!(workspace.run_command("key list --status enabled").is_empty(), !is_enabled);
}

#[tokio::test(flavor = "multi_thread")]
async fn shows_the_status_and_no_address_of_a_key_that_cannot_sign() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.write_file("initial.json", workspace.read_file("cluster.json"));
    let key_id = workspace.run_command("key create --scheme ecdsa-secp256k1");
    check_reads(&workspace, &key_id, "enabled");
    for (command, expected_status) in [
        ("disable", "disabled"),
        ("schedule-destruction", "pending_destruction"),
        ("enable", "enabled"),
    ] {
        workspace.run_command(&format!("key {command} {key_id} {APPROVAL}"));
        check_reads(&workspace, &key_id, expected_status);
    }
    workspace.expect_error(2, "key list --status lost", "expected enabled, frozen");
}

#[tokio::test(flavor = "multi_thread")]
async fn takes_a_scheduled_destruction_from_nodes_that_cannot_store_it() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("initial.json", workspace.read_file("cluster.json"));
    let key_id = workspace.run_command("key create --scheme ecdsa-secp256k1");
    for node_id in cluster.get_node_ids() {
        let pid = Pid::from_raw(cluster.get_pid(node_id).unwrap() as i32).unwrap();
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    }
    let command = format!("key schedule-destruction {key_id} {APPROVAL} --timeout 2s --force");
    workspace.build_command(&command).output().unwrap();
    cluster.get_node_ids().into_iter().for_each(|id| cluster.copy_cluster_file(id).unwrap());
    workspace.build_command("cluster sync --timeout 2s").output().unwrap();
    let mut status = json!("enabled");
    wait_until("the key is not enabled", || {
        let command = format!("key show {key_id} --cluster initial.json");
        status = workspace.run_json(&command)["status"].take();
        status != "enabled"
    });
    assert_eq!(status, "pending_destruction");
}

#[tokio::test(flavor = "multi_thread")]
async fn shows_the_status_and_no_address_of_an_unrecoverable_key() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("initial.json", workspace.read_file("cluster.json"));
    let key_id = workspace.run_command("key create --scheme ecdsa-secp256k1");
    for node_id in (1..=3).map(NodeId) {
        cluster.destroy_node(node_id).await.unwrap();
    }
    for node_id in (1..=3).map(NodeId) {
        cluster.replace_node(node_id).await.unwrap();
    }
    // The 2 surviving holders learn it from the next heartbeats, and either may answer a read.
    wait_until("the surviving holders know of the loss", || {
        (0..30).all(|_| workspace.run_json(&format!("key show {key_id}"))["status"] != "enabled")
    });
    check_reads(&workspace, &key_id, "unrecoverable");
}

/// A file size limit of 0 makes the cluster file unwritable even for root.
#[tokio::test(flavor = "multi_thread")]
async fn delivers_a_change_although_the_outdated_cluster_file_cannot_be_saved() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("layout set-rate 7 {APPROVAL}"));
    let script = format!(
        "trap '' XFSZ; ulimit -f 0; exec \"$0\" key disable {key_id} --cluster outdated.json {APPROVAL}"
    );
    let output = Command::new("/bin/sh")
        .args(["-c", &script, BINARY])
        .current_dir(workspace.get_directory())
        .env_clear()
        .output();
    let (_, message) = check_output(output.unwrap(), 4, &script);
    assert!(message.contains("cannot write") && message.contains("was sent"), "{message}");
    assert_eq!(workspace.run_json(&format!("key show {key_id}"))["status"], "disabled");
}

/// R8: the nodes keep their identities but no rows. The second start finds the new, empty share files.
async fn check_lost_records(lose_records: impl Fn(&Workspace, NodeId, &Path)) {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.write_file("key-id", &key_id);
    workspace.run_command("key create --scheme ed25519 --count 3");
    workspace.run_command("cluster status --wait=5m");
    cluster.kill_node(NodeId(5)).await.unwrap();
    let node_ids = [1, 2, 3, 4].map(NodeId);
    for is_first_start in [true, false] {
        for node_id in node_ids {
            cluster.kill_node(node_id).await.unwrap();
        }
        for node_id in node_ids {
            if is_first_start {
                let path = workspace.get_path(&format!("node-{node_id}/data/shares"));
                std::fs::remove_file(path.with_file_name("catalog")).unwrap();
                lose_records(&workspace, node_id, &path);
            }
            cluster.restart_node(node_id).await.unwrap();
        }
        cluster.wait_until_ready(&node_ids, TIMEOUT).await.unwrap();
        workspace.run_with_code(3, "key list --timeout 2s");
        workspace.run_with_code(3, &format!("key show {key_id} --timeout 2s"));
    }
    let public_key = workspace.run_command("client keygen host.key");
    let approval = format!("node approve 5 --public-key {public_key} --skip-host-check --dry-run");
    workspace.expect_error(1, &approval, "--accept-key-loss");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_lost_their_share_files_deny_no_key_of_a_silent_node() {
    check_lost_records(|workspace, node_id, path| {
        std::fs::remove_file(path).unwrap();
        // This creates a new share file too.
        if node_id == NodeId(1) {
            workspace.run_command("node erase-damage --config node-1/node.toml");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_with_a_damaged_record_deny_no_key_of_a_silent_node() {
    check_lost_records(|workspace, _, path| {
        let key_id = const_hex::decode(workspace.read_file("key-id")).unwrap();
        let mut content = std::fs::read(path).unwrap();
        while let Some(offset) = content.windows(key_id.len()).position(|bytes| bytes == key_id) {
            content[offset - 16..offset + key_id.len()].fill(0xa5);
        }
        std::fs::write(path, content).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_whose_share_files_end_between_records_deny_no_key_of_a_silent_node() {
    check_lost_records(|_, _, path| {
        std::fs::File::options().write(true).open(path).unwrap().set_len(4096).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_with_only_their_identity_deny_no_key_of_a_silent_node() {
    check_lost_records(|_, _, path| {
        let identity_path = path.with_file_name("identity");
        let identity = std::fs::read(&identity_path).unwrap();
        std::fs::remove_dir_all(path.parent().unwrap()).unwrap();
        std::fs::create_dir(path.parent().unwrap()).unwrap();
        std::fs::write(identity_path, identity).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_with_truncated_share_files_omit_no_key_of_a_silent_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    workspace.run_command("cluster status --wait=5m");
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }
    let node_ids = [1, 2, 3, 4].map(NodeId);
    for node_id in node_ids {
        let path = workspace.get_path(&format!("node-{node_id}/data/shares"));
        std::fs::File::options().write(true).open(path).unwrap().set_len(512).unwrap();
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&node_ids, TIMEOUT).await.unwrap();
    let output = workspace.build_command("key list").output().unwrap();
    assert!(!output.status.success(), "truncated share files hide a key");
}

fn count_held_keys(workspace: &Workspace, node_id: u32) -> u64 {
    workspace.run_json(&format!("node status {node_id}"))["keys"]["held"].as_u64().unwrap()
}

/// T7
#[tokio::test(flavor = "multi_thread")]
async fn enabling_cancels_a_destruction_that_a_stopped_holder_delays() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let key = format!("{key_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.expect_error(4, &format!("key destroy {key}"), "");
    workspace.expect_error(1, &format!("key enable {key} --offline"), "without --offline");
    let (output, error) = workspace.run_with_code(4, &format!("key enable {key}"));
    assert!(
        output.contains("CANCELS its destruction") && !error.contains("erased"),
        "{output}{error}"
    );
    cluster.restart_node(NodeId(5)).await.unwrap();
    wait_until("all holders have the cancellation", || {
        workspace.build_command(&format!("key enable {key}")).output().unwrap().status.success()
    });
    assert!((1..=5).all(|node_id| count_held_keys(&workspace, node_id) == 1));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// T7: the disabling is from a file without the destruction, so it cancels that too late.
#[tokio::test(flavor = "multi_thread")]
async fn enabling_of_an_erased_key_never_succeeds() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key = format!("{} {APPROVAL}", workspace.run_command("key create --scheme ed25519"));
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("key destroy {key}"));
    let enabling = format!("key enable {key}");
    workspace.wait_for_erasure(key.split(' ').next().unwrap());
    workspace.expect_error(1, &enabling, "is destroyed");
    workspace.run_command(&format!("key disable {key} --offline --cluster outdated.json"));
    workspace.build_command("cluster sync --cluster outdated.json").output().unwrap();
    workspace.expect_error(4, &enabling, "may be erased");
}

/// T7, T12: no node stores an enabling without a commit.
#[tokio::test(flavor = "multi_thread")]
async fn cancellation_that_no_holder_stores_advises_a_disabling_that_keeps_the_key() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let key = format!("{key_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.expect_error(4, &format!("key destroy {key}"), "");
    for node_id in [3, 4] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let (_, error) = workspace.run_with_code(4, &format!("key enable {key} --force"));
    assert!(
        error.contains("keep one holder of each stopped")
            && error.contains("`keymend key disable`")
            && !error.contains("once all holders run"),
        "{error}"
    );
    workspace.run_with_code(4, &format!("key disable {key}"));
    for node_id in [3, 4, 5] {
        cluster.restart_node(NodeId(node_id)).await.unwrap();
    }
    wait_until("3 holders confirm their shares", || {
        // The disabling has outdated the forced change in the cluster file.
        let discard = "cluster sync --discard-withheld --operator-key operator-1.key";
        workspace.build_command(discard).output().unwrap();
        workspace.build_command(&format!("key enable {key}")).output().unwrap().status.success()
    });
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

/// T7
#[tokio::test(flavor = "multi_thread")]
async fn erased_key_prevents_no_cancellation_for_another_key() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [erased_id, kept_id] =
        [(); 2].map(|()| workspace.run_command("key create --scheme ed25519"));
    let keys = format!("{erased_id} {kept_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {keys} --waiting-period 1ms"));
    workspace.run_command(&format!("key destroy {erased_id} {APPROVAL}"));
    workspace.wait_for_erasure(&erased_id);
    wait_until("all holders have erased", || {
        (1..=5).all(|node_id| count_held_keys(&workspace, node_id) == 1)
    });
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.expect_error(4, &format!("key destroy {kept_id} {APPROVAL}"), "");
    let (_, error) = workspace.run_with_code(4, &format!("key enable {keys}"));
    assert!(error.contains(&format!("of the keys {erased_id}, which")), "{error}");
    cluster.restart_node(NodeId(5)).await.unwrap();
    wait_until("the other key signs", || {
        let mut command = workspace.build_command(&format!("sign {kept_id} --message 00"));
        command.output().unwrap().status.success()
    });
}

/// T7, T8: the stopped holder delays the erasure of one key, and node 1 has erased the other.
#[tokio::test(flavor = "multi_thread")]
async fn salvage_omits_a_destroyed_key_only_if_the_node_has_its_certificate() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [erased_id, kept_id] =
        [(); 2].map(|()| workspace.run_command("key create --scheme ed25519"));
    let keys = format!("{erased_id} {kept_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {keys} --waiting-period 1ms"));
    wait_until("node 1 has both shares", || count_held_keys(&workspace, 1) == 2);
    let path = workspace.get_path("node-1/data/shares");
    std::fs::copy(&path, workspace.get_path("backup")).unwrap();
    workspace.run_command(&format!("key destroy {erased_id} {APPROVAL}"));
    wait_until("node 1 has erased its share", || {
        let presence = workspace.run_json("node status 1");
        presence["keys"]["held"] == 1 && !presence["waits"].to_string().contains("erasure")
    });
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.expect_error(4, &format!("key destroy {kept_id} {APPROVAL}"), "");
    cluster.kill_node(NodeId(1)).await.unwrap();
    let key = kept_id.parse::<keymend_protocol::KeyId>().unwrap().0;
    let operations = [keymend_store::WriteOperation::Delete { key }];
    crate::fencing::read_entries(&cluster, 1).0.write_batch(&operations).unwrap();
    workspace.wait_for_unlock(1);
    let report = workspace.run_json("node salvage backup --config node-1/node.toml");
    assert_eq!(report["salvaged_key_count"], 1, "{report}");
    assert_eq!(report["erased_keys"], json!([erased_id]));
}

impl Workspace {
    /// Waits until 3 holders report that they have no share of `key_id`.
    pub fn wait_for_erasure(&self, key_id: &str) {
        wait_until("the shares are erased", || {
            let output =
                self.build_command(&format!("key enable {key_id} --dry-run")).output().unwrap();
            String::from_utf8_lossy(&output.stderr).contains("is destroyed")
        });
    }
}

/// T7: the replacement has never run, so it has no certificate. The salvage must omit or name the key.
#[tokio::test(flavor = "multi_thread")]
async fn salvage_into_a_blank_replacement_omits_or_names_an_erased_key() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let key = format!("{key_id} {APPROVAL}");
    workspace.run_command("cluster status --wait=5m");
    wait_until("node 1 has its share", || count_held_keys(&workspace, 1) == 1);
    std::fs::copy(workspace.get_path("node-1/data/shares"), workspace.get_path("backup")).unwrap();
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1ms"));
    workspace.run_command(&format!("key destroy {key}"));
    workspace.wait_for_erasure(&key_id);

    let approval = crate::fencing::prepare_replacement(&workspace, &cluster, 1).await;
    workspace.run_with_code(0, &format!("{approval} {APPROVAL} --accept-key-loss --offline"));
    workspace.write_file("node-1/cluster.json", workspace.read_file("cluster.json"));
    let salvage =
        "node salvage backup --source-sealing-key old-1/sealing.key --config node-1/node.toml";
    let (output, warnings) = workspace.run_with_code(0, &format!("{salvage} --json"));
    let report: serde_json::Value = serde_json::from_str(&output).unwrap();
    let is_named = output.contains(&key_id) || warnings.contains(&key_id);
    assert!(
        report["salvaged_key_count"].as_u64().unwrap() == 0 || is_named,
        "a salvage silently reinstalls an erased key: {output}{warnings}"
    );
}
