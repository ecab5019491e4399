//! T10: changes that only a cluster file has, as after a restore of all disks.

mod outdated;

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use keymend_admin::{Session, SessionOptions};
use keymend_api::{ClusterFile, read_key_file};
use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{KeyStatus, Record};

use crate::fencing::start_populated_cluster;
use crate::support::{APPROVAL, Workspace};

#[tokio::test(flavor = "multi_thread")]
async fn sync_withholds_the_third_of_three_single_fencings() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    workspace.write_file("initial.json", workspace.read_file("cluster.json"));
    let (state, client_key) = (cluster.get_cluster_state(), cluster.get_client_key());
    for node_id in (1..=3).map(NodeId) {
        let public_key = SigningKey::generate(&mut rand::rng()).get_public_key();
        cluster
            .sign_records(vec![state.propose_incarnation(node_id, public_key, 1)])
            .await
            .unwrap();
    }
    workspace.expect_error(1, "cluster sync", "--fence-running");
    let load_inspection_key = Arc::new(move || Ok(client_key.clone()));
    let options = SessionOptions { load_inspection_key, ..Default::default() };
    let mut session =
        Session::open_file(workspace.get_path("cluster.json"), options).await.unwrap();
    session.overrides.fence_running = true;
    let error = session.sync_nodes(&[] as &[SigningKey]).await.1.unwrap_err().to_string();
    assert!(error.contains("fencing node 1, 2, 3 leaves 20 keys"), "{error}");
    workspace.run_command(&format!("sign {key_id} --message 00 --cluster initial.json"));
}

#[tokio::test(flavor = "multi_thread")]
async fn freeze_after_an_undelivered_rotation_delivers_no_withheld_change() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("initial.json", workspace.read_file("cluster.json"));
    let layout_id = cluster.get_cluster_state().get_newest_layout().unwrap().get_id();
    let retirement = cluster.sign_records(vec![Record::RetireLayout(layout_id)]).await.unwrap();
    let mut state = cluster.get_cluster_state();
    let operators = [1, 2]
        .map(|index| read_key_file(workspace.get_path(&format!("operator-{index}.key"))).unwrap());
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let rotation = state.propose_rotation(state.get_operators().clone());
    state.merge_changes(&[state.sign_change(&rotation, &operators, now_ms)]);
    ClusterFile::merge_into(workspace.get_path("cluster.json"), &state).unwrap();
    // The session waits for this node, so the early delivery ends first.
    cluster.pause_node(NodeId(5)).unwrap();
    workspace.run_with_code(4, "freeze backup --operator-key operator-1.key");
    cluster.resume_node(NodeId(5)).unwrap();
    let history = workspace.run_command("cluster history --cluster initial.json");
    assert!(history.contains("Freeze all exports"), "{history}");
    assert!(!history.contains(&retirement.compute_digest().to_string()), "{history}");
}

/// P10: the file lacks the disabling, which its own disabling and enabling would outrank.
#[tokio::test(flavor = "multi_thread")]
async fn key_is_enabled_only_if_a_majority_of_the_nodes_answers() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let key = format!("{key_id} --allow-unconfirmed {APPROVAL}");
    let other = format!("{} --allow-unconfirmed {APPROVAL}", "ab".repeat(40));
    // Each of these would raise the sequence number, for an enabling that follows.
    workspace.expect_error(1, &format!("key enable {other} --offline"), "enables no key");
    workspace.run_command(&format!("key disable {other} --offline"));
    workspace.run_command(&format!("key schedule-destruction {key}"));
    for node_id in 3..=5 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    for action in ["enable", "schedule-destruction"] {
        workspace.expect_error(1, &format!("key {action} {other} --offline"), "enables no key");
        workspace.expect_error(1, &format!("key {action} {other}"), "only 2 of 5 nodes");
    }
    workspace.expect_error(1, &format!("key schedule-destruction {key}"), "only 2 of 5 nodes");
    // Nothing holds back the cancellation of a destruction, if the key stays disabled.
    workspace.expect_error(3, &format!("key enable {key}"), "keymend key disable");
    let (report, _) = workspace.run_with_code(4, &format!("key disable {key}"));
    assert!(report.contains("Stored by 2 nodes"), "{report}");
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    assert_eq!(state.get_key_status(&key_id.parse().unwrap()), KeyStatus::Disabled);
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_follows_a_symbolic_link() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let layout_id = cluster.get_cluster_state().get_newest_layout().unwrap().get_id();
    cluster.sign_records(vec![Record::RetireLayout(layout_id)]).await.unwrap();
    std::os::unix::fs::symlink("cluster.json", workspace.get_path("link.json")).unwrap();
    workspace.run_command("cluster sync --discard-withheld --cluster link.json");
    assert!(!workspace.read_file("cluster.json").contains("retire_layout"));
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_run_of_a_confirmation_delivers_nothing() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_all_nodes();
    crate::fencing::restart_node(&workspace, &cluster, 1).await;
    let read_digest = || workspace.run_json("node status 1")["stored_state_digest"].take();
    let expected = read_digest();
    workspace.run_command(&format!("layout set-rate 1 --offline {APPROVAL}"));
    workspace.run_command("node confirm --dry-run");
    assert_eq!(read_digest(), expected);
}

/// P10
#[tokio::test(flavor = "multi_thread")]
async fn cancelled_schedule_of_an_outdated_file_undoes_no_disabling() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    let options = format!("--allow-unconfirmed --offline --cluster outdated.json {APPROVAL}");
    for action in ["schedule-destruction", "enable"] {
        workspace.build_command(&format!("key {action} {key_id} {options}")).output().unwrap();
    }
    workspace.run_command("cluster sync --cluster outdated.json");
    workspace.expect_error(1, &format!("sign {key_id} --message 00"), "Disabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn disablings_of_an_outdated_file_outrank_no_destruction() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace
        .run_command(&format!("key schedule-destruction {key_id} --waiting-period 1ms {APPROVAL}"));
    let mut destruction = workspace.build_command(&format!("key destroy {key_id} {APPROVAL}"));
    crate::support::wait_until("the key is destroyed", || {
        destruction.output().unwrap().status.success()
    });
    let options = format!("--allow-unconfirmed --offline --cluster outdated.json {APPROVAL}");
    for _ in 0..3 {
        workspace.run_command(&format!("key disable {key_id} {options}"));
    }
    workspace.run_command("cluster sync --cluster outdated.json");
    workspace.wait_for_erasure(&key_id);
    let enabling = format!("key enable {key_id} --allow-unconfirmed {APPROVAL}");
    workspace.expect_error(1, &enabling, "is destroyed");
}
