//! T10, T11: the entries that an interrupted command leaves with the voters, or in its cluster file.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keymend_admin::{Session, SessionOptions, get_unix_time_ms};
use keymend_api::ClusterFile;
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::cluster::{ClientRecord, KeyStatus, Record, SignedChange};
use keymend_protocol::{KeyId, NodeId, Version};
use keymend_testbed::LocalCluster;

use super::{SYNC, certify_change, fetch_node_state, leave_lock};
use crate::approval::build_enrollment;
use crate::effects::build_rotation;
use crate::fencing::start_populated_cluster;
use crate::proposals::start_blank_node;
use crate::support::{APPROVAL, Workspace};

fn generate_public_key() -> PublicKey {
    SigningKey::generate(&mut rand::rng()).get_public_key()
}

fn sign_records(workspace: &Workspace, records: Vec<Record>, expires_at_ms: u64) -> SignedChange {
    let (state, keys) = (workspace.load_state(), workspace.load_operator_keys());
    let mut signed = state.create_proposal(&state.propose_records(records), expires_at_ms);
    keys.iter().for_each(|key| signed.add_approval(key));
    signed.add_submission(&keys[0], get_unix_time_ms());
    signed
}

/// Commits `records` and saves the entry in the cluster file, like a command that cannot deliver it.
async fn leave_certified_entry(workspace: &Workspace, records: Vec<Record>) -> SignedChange {
    let mut items = certify_change(workspace, sign_records(workspace, records, u64::MAX)).await;
    let mut state = workspace.load_state();
    assert_eq!(state.merge_changes(&items).refused, []);
    ClusterFile::merge_into(workspace.get_path("cluster.json"), &state).unwrap();
    items.pop().unwrap()
}

/// Returns a key whose waiting period has ended, and the record of its destruction.
fn schedule_new_key(workspace: &Workspace) -> (KeyId, Record) {
    let key_id = workspace.run_command("key create --scheme ed25519").parse().unwrap();
    workspace
        .run_command(&format!("key schedule-destruction {key_id} --waiting-period 1ms {APPROVAL}"));
    (key_id, workspace.load_state().propose_key_status(key_id, KeyStatus::Destroyed))
}

/// Returns the record that gives the permissions of the testbed's client to a new key.
fn propose_client(workspace: &Workspace, cluster: &LocalCluster, name: &str) -> Record {
    let (state, own_key) = (workspace.load_state(), cluster.get_client_key().get_public_key());
    let grants = state.get_clients()[&own_key].grants.clone();
    state.propose_client(generate_public_key(), name.into(), grants)
}

#[tokio::test(flavor = "multi_thread")]
async fn locked_destruction_is_finished_only_by_its_repetition() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let (key_id, destruction) = schedule_new_key(&workspace);
    leave_lock(&workspace, vec![destruction]).await;
    for command in [format!("layout set-rate 1 {APPROVAL}"), SYNC.into()] {
        workspace.expect_error(1, &command, "only `keymend key destroy` completes it");
        workspace.expect_error(
            1,
            &command,
            "do not repeat `keymend key destroy`: abandon the entry",
        );
    }
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(&format!("sign {key_id} --message 00"));

    let (key_id, destruction) = schedule_new_key(&workspace);
    leave_lock(&workspace, vec![destruction]).await;
    workspace.build_command(&format!("key destroy {key_id} {APPROVAL}")).output().unwrap();
    assert_eq!(fetch_node_state(&cluster, 1).await.get_key_status(&key_id), KeyStatus::Destroyed);
}

#[tokio::test(flavor = "multi_thread")]
async fn destruction_that_only_the_file_has_is_cancelled() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let (key_id, destruction) = schedule_new_key(&workspace);
    leave_certified_entry(&workspace, vec![destruction]).await;
    let set_rate = format!("layout set-rate 1 {APPROVAL}");
    workspace.expect_error(1, &set_rate, "only `keymend key destroy` completes it");
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(SYNC);
    workspace.run_command(&set_rate);
    workspace.run_command(&format!("sign {key_id} --message 00"));
    assert_eq!(workspace.run_json("node status 1")["alarm_count"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn withheld_destruction_is_discarded_and_not_delivered() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let (key_id, destruction) = schedule_new_key(&workspace);
    leave_certified_entry(&workspace, vec![destruction]).await;
    workspace.expect_error(0, "cluster sync --discard-withheld", "Discarded");
    workspace.run_command("cluster sync");
    assert_ne!(fetch_node_state(&cluster, 1).await.get_key_status(&key_id), KeyStatus::Destroyed);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_overrides_no_lock_of_another_key() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let [(key_id, _), (_, destruction)] = [(); 2].map(|()| schedule_new_key(&workspace));
    let entry = leave_lock(&workspace, vec![destruction]).await.compute_digest();
    let cancellation = format!("key enable {key_id} {APPROVAL}");
    workspace.expect_error(1, &cancellation, &format!("override-lock {entry}"));
    workspace.run_command(&format!("cluster override-lock {entry} {APPROVAL}"));
    workspace.run_command(&cancellation);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_is_approved_with_the_file_of_the_undelivered_destruction() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let (key_id, destruction) = schedule_new_key(&workspace);
    leave_certified_entry(&workspace, vec![destruction]).await;
    let first_key = "--operator-key operator-1.key";
    workspace.run_command(&format!("key enable {key_id} --propose enable.proposal {first_key}"));
    let report = workspace.run_json("proposal show enable.proposal");
    let digest = report["digest"].as_str().unwrap();
    workspace.run_command(&format!(
        "proposal approve enable.proposal --digest {digest} --operator-key operator-2.key"
    ));
    workspace.run_command(&format!("proposal submit enable.proposal {first_key}"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn certified_replacement_that_only_the_file_has_fences_no_running_node() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    workspace.run_command(SYNC);
    let approval = workspace.load_state().propose_incarnation(NodeId(5), generate_public_key(), 1);
    let entry = leave_certified_entry(&workspace, vec![approval]).await.compute_digest();
    for command in ["cluster sync", SYNC] {
        workspace.expect_error(1, command, "--fence-running");
    }
    // Neither that entry nor its lock blocks the replacement of a lost node.
    cluster.kill_node(NodeId(1)).await.unwrap();
    let public_key = start_blank_node(&workspace, &cluster, 1).await;
    workspace.run_command(&format!("node approve 1 --public-key {public_key} --watch {APPROVAL}"));
    workspace.run_command("cluster sync --discard-withheld");
    workspace.run_command(&format!("cluster override-lock {entry} {APPROVAL}"));
    workspace.run_command("cluster status --wait 5m");
    workspace.run_command(&format!("sign {key_id} --message 00"));
    assert_eq!(cluster.get_exit_status(NodeId(5)), None);
}

/// T8: 8 of 11 nodes are a quorum. The 3 others have shares of one key.
#[tokio::test(flavor = "multi_thread")]
async fn locked_replacement_that_loses_keys_is_named_and_finished_by_its_repetition() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(11).await;
    let key_id: KeyId = workspace.run_command("key create --scheme ed25519").parse().unwrap();
    workspace.run_command(SYNC);
    let state = workspace.load_state();
    let holders = state.get_newest_layout().unwrap().select_holders(key_id.get_seed());
    let (mut records, mut node_ids, mut public_keys) = (Vec::new(), Vec::new(), Vec::new());
    for &node_id in &holders[..3] {
        let public_key = generate_public_key();
        records.extend([
            Record::AcceptKeyLoss(node_id),
            state.propose_incarnation(node_id, public_key, 1),
        ]);
        node_ids.push(node_id.to_string());
        public_keys.push(const_hex::encode(public_key.0));
    }
    leave_lock(&workspace, records).await;
    for &node_id in &holders[..3] {
        cluster.kill_node(node_id).await.unwrap();
    }
    workspace.expect_error(1, SYNC, "fewer than 3 shares");
    workspace.run_command(&format!(
        "node approve {} --public-key {} --accept-key-loss --skip-host-check {APPROVAL}",
        node_ids.join(","),
        public_keys.join(",")
    ));
    let state = fetch_node_state(&cluster, holders[3].0).await;
    assert_eq!(state.get_current_incarnation(holders[0]).unwrap().0.number, 2);
}

/// C4: all nodes have returned to this release since the finalization of a later one was locked.
#[tokio::test(flavor = "multi_thread")]
async fn locked_finalization_of_another_release_is_not_finished() {
    let workspace = Workspace::new();
    let (_cluster, key_id) = start_populated_cluster(&workspace).await;
    workspace.run_command(SYNC);
    let entry = leave_lock(&workspace, vec![Record::ClusterVersion(Version::new(99, 0, 0))]).await;
    workspace.expect_error(4, "freeze backup --operator-key operator-1.key", "99.0.0");
    workspace.run_command(&format!("cluster override-lock {} {APPROVAL}", entry.compute_digest()));
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_outdates_a_locked_rotation_of_its_client() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    for (name, options) in [("online", ""), ("offline", "--offline")] {
        workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, name)));
        let state = workspace.load_state();
        let old = state.get_clients().values().find(|client| client.name == name).unwrap().clone();
        let new = ClientRecord { public_key: generate_public_key(), ..old.clone() };
        let old = ClientRecord { expires_at_ms: Some(get_unix_time_ms() + 3_600_000), ..old };
        let records = [new, old].map(|client| state.propose_client_record(client));
        let entry = leave_lock(&workspace, records.into()).await.compute_digest();
        let revocation = format!("client revoke {name} {options} {APPROVAL}");
        workspace.run_with_code(if options.is_empty() { 4 } else { 0 }, &revocation);
        workspace.expect_error(1, SYNC, &format!("override-lock {entry}"));
        workspace.run_command(&format!("cluster override-lock {entry} {APPROVAL}"));
        let state = fetch_node_state(&cluster, 1).await;
        let mut clients = state.get_clients().values().filter(|client| client.name == name);
        assert!(clients.all(|client| client.grants.is_empty()), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lock_is_visible_and_sync_finishes_it_until_it_expires() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    let enrollment = propose_client(&workspace, &cluster, "first");
    let entry = leave_lock(&workspace, vec![enrollment]).await.compute_digest().to_string();
    assert_eq!(workspace.run_json("cluster status")["locked_entries"][0], entry);
    for command in ["cluster sync", "client list"] {
        workspace.expect_error(0, command, &entry);
    }
    assert_eq!(workspace.run_json(SYNC)["is_committed"], true);
    assert!(workspace.run_command("client list").contains("first"));
    assert!(workspace.run_json("cluster status")["locked_entries"][0].is_null());

    let (enrollment, lifetime) =
        (propose_client(&workspace, &cluster, "second"), Duration::from_secs(15));
    let expires_at_ms = get_unix_time_ms() + lifetime.as_millis() as u64;
    certify_change(&workspace, sign_records(&workspace, vec![enrollment], expires_at_ms)).await;
    tokio::time::sleep(lifetime).await;
    workspace.expect_error(4, "freeze backup --operator-key operator-1.key", "expired");
    assert!(!workspace.run_command("client list").contains("second"));
}

/// The nodes have the first two revocations without a commit, and only the file has the others.
#[tokio::test(flavor = "multi_thread")]
async fn pending_changes_that_exceed_one_request_are_committed() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    let add_revocations = || {
        let mut state = workspace.load_state();
        for _ in 0..2 {
            let name = "x".repeat(keymend_api::MAX_BODY_BYTES / 2);
            let revocation = state.propose_client(generate_public_key(), name, Vec::new());
            state.merge_changes(&[sign_records(&workspace, vec![revocation], u64::MAX)]);
        }
        ClusterFile::merge_into(workspace.get_path("cluster.json"), &state).unwrap();
    };
    let options = "--timeout 2m --status-timeout 1m";
    add_revocations();
    workspace.run_command(&format!("cluster sync {options}"));
    workspace.run_command(&format!("layout set-rate 1 {APPROVAL} {options}"));
    add_revocations();
    workspace.run_command(&format!("{SYNC} {options}"));
    workspace.run_command(&format!("{} {options}", build_rotation(&workspace)));
    assert_eq!(fetch_node_state(&cluster, 1).await.list_uncommitted_changes().count(), 0);
}

/// T8: with many keys, each inspection takes longer than a status query stays valid.
#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_commit_keeps_the_inspection() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    workspace.run_command(SYNC);
    let (max_check_age, inspection_count) = (Duration::from_secs(5), Arc::new(AtomicUsize::new(0)));
    let (client_key, counter) = (cluster.get_client_key(), inspection_count.clone());
    let delay_inspection = move || {
        assert!(counter.fetch_add(1, Ordering::Relaxed) < 4, "the inspection is repeated");
        std::thread::sleep(max_check_age);
        Ok(client_key.clone())
    };
    let load_inspection_key = Arc::new(delay_inspection);
    let options = SessionOptions { max_check_age, load_inspection_key, ..Default::default() };
    let mut session =
        Session::open_file(workspace.get_path("cluster.json"), options).await.unwrap();
    (session.overrides.fence_running, session.overrides.skip_host_check) = (true, true);
    let approval = session.get_state().propose_incarnation(NodeId(1), generate_public_key(), 1);
    let signed = sign_records(&workspace, vec![approval], u64::MAX);
    let report = session.submit_change(signed, &workspace.load_operator_keys()).await.unwrap();
    assert!(report.delivery.unwrap().is_committed && inspection_count.load(Ordering::Relaxed) > 0);
}

/// The paused `key destroy` has its certificate, and delivers the entry after the cancellation.
#[tokio::test(flavor = "multi_thread")]
async fn cancellation_during_a_paused_destruction_keeps_one_log() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let (key_id, destruction) = schedule_new_key(&workspace);
    let signed = sign_records(&workspace, vec![destruction], u64::MAX);
    let items = certify_change(&workspace, signed).await;
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    let mut state = workspace.load_state();
    assert_eq!(state.merge_changes(&items).refused, []);
    assert_eq!(state.get_key_status(&key_id), KeyStatus::Enabled);
    assert_eq!(
        state.get_log_heads().len(),
        1,
        "a cancellation forks the log of a paused destruction"
    );
}

/// T7: the stopped holder delays the erasure, until it returns.
#[tokio::test(flavor = "multi_thread")]
async fn failing_lock_of_another_key_holds_back_no_cancellation() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [(key_id, _), (other_id, destruction)] = [(); 2].map(|()| schedule_new_key(&workspace));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("key destroy {key_id} {APPROVAL}"));
    let entry = leave_lock(&workspace, vec![destruction]).await.compute_digest();
    let cancellation = format!("key enable {key_id} {APPROVAL}");
    let output = workspace.build_command(&cancellation).output().unwrap();
    let state = fetch_node_state(&cluster, 1).await;
    let status = state.get_key_status(&key_id);
    assert!(status <= KeyStatus::Disabled, "{status:?}");
    if status != KeyStatus::Enabled {
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{message}");
        assert!(message.contains(&format!("override-lock {entry}")), "{message}");
    }
    assert_ne!(state.get_key_status(&other_id), KeyStatus::Destroyed);
    cluster.restart_node(NodeId(5)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    workspace.run_command(&format!("cluster override-lock {entry} {APPROVAL}"));
    workspace.run_command(&cancellation);
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a failing lock of another key leaves the key disabled")]
async fn cancellation_enables_its_key_beside_a_failing_lock_of_another_key() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [(key_id, _), (_, destruction)] = [(); 2].map(|()| schedule_new_key(&workspace));
    leave_lock(&workspace, vec![destruction]).await;
    workspace.build_command(&format!("key enable {key_id} {APPROVAL}")).output().unwrap();
    assert_eq!(
        fetch_node_state(&cluster, 1).await.get_key_status(&key_id),
        KeyStatus::Enabled,
        "known issue: a failing lock of another key leaves the key disabled"
    );
}

/// The voters have the same lock as after an interrupted `key destroy`.
#[tokio::test(flavor = "multi_thread")]
async fn cancellation_during_a_paused_destruction_of_another_key_keeps_one_log() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let [(key_id, _), (_, destruction)] = [(); 2].map(|()| schedule_new_key(&workspace));
    let signed = sign_records(&workspace, vec![destruction], u64::MAX);
    let items = certify_change(&workspace, signed).await;
    workspace.build_command(&format!("key enable {key_id} {APPROVAL}")).output().unwrap();
    let mut state = workspace.load_state();
    assert_eq!(state.merge_changes(&items).refused, []);
    assert!(state.get_key_status(&key_id) <= KeyStatus::Disabled);
    assert_eq!(state.get_log_heads().len(), 1, "the cancellation has forked the log");
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_of_one_key_finishes_no_locked_destruction_of_another() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [(key_id, first), (other_id, second)] = [(); 2].map(|()| schedule_new_key(&workspace));
    leave_lock(&workspace, vec![first, second]).await;
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    workspace.run_command(&format!("sign {key_id} --message 00"));
    assert_ne!(fetch_node_state(&cluster, 1).await.get_key_status(&other_id), KeyStatus::Destroyed);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a cancellation of one of two keys forks the log")]
async fn cancellation_during_a_paused_destruction_of_two_keys_keeps_one_log() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let [(key_id, first), (_, second)] = [(); 2].map(|()| schedule_new_key(&workspace));
    let signed = sign_records(&workspace, vec![first, second], u64::MAX);
    let items = certify_change(&workspace, signed).await;
    workspace.run_command(&format!("key enable {key_id} {APPROVAL}"));
    let mut state = workspace.load_state();
    assert_eq!(state.merge_changes(&items).refused, []);
    assert_eq!(state.get_key_status(&key_id), KeyStatus::Enabled);
    assert_eq!(
        state.get_log_heads().len(),
        1,
        "known issue: a cancellation of one of two keys forks the log"
    );
}
