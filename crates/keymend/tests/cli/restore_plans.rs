//! P10: a later plan for a new cluster keeps the key IDs and the restrictions of both clusters.

use keymend_api::ClusterFile;
use keymend_protocol::cluster::{KeyStatus, PolicyScope, Record, SignedChange};
use keymend_testbed::LocalCluster;
use keymend_types::transfer::Import;

use crate::import::{ECDSA, compute_point, format_scalar};
use crate::support::{APPROVAL, Workspace};

const FREEZE: &str = "freeze cluster --operator-key operator-1.key";

/// Returns a cluster with a recovery set, and one with `node_count` nodes that restores its archive.
async fn start_clusters(node_count: u32) -> (Workspace, LocalCluster, Workspace, LocalCluster) {
    let new = Workspace::new();
    let ((old, old_cluster), new_cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(node_count));
    (old, old_cluster, new, new_cluster)
}

fn get_key_id(workspace: &Workspace, name: &str) -> String {
    workspace.run_json(&format!("key show default/{name}"))["key_id"].as_str().unwrap().to_owned()
}

/// Returns the new co-signer.
fn set_policy(workspace: &Workspace, key_id: &str, file_name: &str) -> String {
    let cosigner = workspace.run_command(&format!("cosigner keygen {file_name}"));
    workspace.run_command(&format!("policy set --key {key_id} --cosigner {cosigner} {APPROVAL}"));
    cosigner
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_of_the_previous_release_is_no_restriction_that_the_operators_ended() {
    let (old, _old_cluster, new, cluster) = start_clusters(5).await;
    let key_id = old.create_keys("--name key").remove(0);
    old.export_keys();
    new.run_command(&format!("{} --propose proposal", new.prepare_restore(old.get_directory())));
    let state = ClusterFile::load_state(new.get_path("cluster.json")).unwrap();
    let proposal: SignedChange = serde_json::from_str(&new.read_file("proposal")).unwrap();
    let mut records = proposal.parse_body().unwrap().get_records().to_vec();
    // 0.2.0-alpha.2 wrote a hold as an ordinary disabling.
    let Some(Record::KeyStatus(hold)) = records.pop() else { panic!("{records:?}") };
    records.push(state.propose_key_status(hold.key_id, KeyStatus::Disabled));
    let change = cluster.sign_records(records).await.unwrap();
    cluster.submit_change(change).await.unwrap();
    new.run_command("cluster sync");
    new.deal_plan(old.get_directory());
    new.run_command("backup restore run --plan plan 1 2 5");
    new.run_command(&format!("backup restore enable --plan plan {APPROVAL}"));

    old.run_command(&format!("key disable {key_id} {APPROVAL}"));
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.expect_error(1, "sign default/key --message 00", "isabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_lost_its_name_under_a_freeze_keeps_its_id() {
    let (old, _old_cluster, new, cluster) = start_clusters(5).await;
    old.create_keys("--name taken");
    old.export_keys();
    let other_id = new.create_keys("--name taken").remove(0);
    new.run_command(FREEZE);
    let restore_key = || {
        new.run_command(&new.prepare_restore(old.get_directory()));
        new.deal_plan(old.get_directory());
        new.run_command("backup restore run --plan plan 1 2 5");
        new.list_field("key_id").into_iter().find(|key_id| *key_id != other_id).unwrap()
    };
    let expected = restore_key();
    new.lose_disks(&cluster, 1..=5).await;
    assert_eq!(restore_key(), expected);
    new.run_command(&format!("unfreeze --all {APPROVAL}"));
    new.run_command(&format!("sign {expected} --message 00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn second_loss_brings_back_no_restriction_that_the_operators_ended() {
    let (old, _old_cluster, new, cluster) = start_clusters(5).await;
    let [disabled, cosigned] =
        ["disabled", "cosigned"].map(|name| old.create_keys(&format!("--name {name}")).remove(0));
    old.export_keys();
    old.run_command(&format!("key disable {disabled} {APPROVAL}"));
    set_policy(&old, &cosigned, "cosigner.key");
    old.export_keys();
    assert_eq!(new.restore_archive(&old).1["signed_count"], 0);
    new.run_command(&format!("key enable {} {APPROVAL}", get_key_id(&new, "disabled")));
    new.run_command(&format!("policy remove --key {} {APPROVAL}", get_key_id(&new, "cosigned")));
    new.lose_disks(&cluster, 1..=3).await;
    assert_eq!(new.restore_archive(&old).1["signed_count"], 2);
}

fn assert_cosigners(workspace: &Workspace, name: &str, expected: &[&String]) {
    let scope = PolicyScope::Key(get_key_id(workspace, name).parse().unwrap());
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let policies = serde_json::to_string(state.get_policies(scope)).unwrap();
    assert_eq!(state.get_policies(scope).len(), expected.len(), "{policies}");
    assert!(expected.iter().all(|cosigner| policies.contains(*cosigner)), "{policies}");
}

#[tokio::test(flavor = "multi_thread")]
async fn later_plan_adds_a_differing_policy_and_removes_none() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let key_id = old.create_keys("--name key").remove(0);
    let first = set_policy(&old, &key_id, "first.key");
    old.export_keys();
    new.restore_archive(&old);
    let second = set_policy(&old, &key_id, "second.key");
    old.export_keys();
    let (proposal, new_id) = (new.prepare_restore(old.get_directory()), get_key_id(&new, "key"));
    new.expect_error(4, &proposal, &new_id);
    assert_cosigners(&new, "key", &[&first, &second]);

    let own = set_policy(&new, &new_id, "own.key");
    new.expect_error(1, &proposal, &format!("have ended one like it: {new_id}"));
    let third = set_policy(&old, &key_id, "third.key");
    old.export_keys();
    new.expect_error(4, &proposal, "need both");
    assert_cosigners(&new, "key", &[&own, &third]);
}

#[tokio::test(flavor = "multi_thread")]
async fn policy_of_a_duplicate_does_not_replace_the_archived_policy() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.import_secrets(0, &[1], |_| "key".into());
    new.import_secrets(0, &[1], |_| "duplicate".into());
    let archived = set_policy(&old, &get_key_id(&old, "key"), "cosigner.key");
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    let inherited = set_policy(&new, &get_key_id(&new, "duplicate"), "cosigner.key");
    new.restore_archive(&old);
    assert_cosigners(&new, "key", &[&archived, &inherited]);
}

#[tokio::test(flavor = "multi_thread")]
async fn later_plan_applies_a_namespace_freeze_to_arrived_keys_once() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.create_keys("--name key");
    old.export_keys();
    new.restore_archive(&old);
    old.run_command("freeze namespace default --operator-key operator-1.key");
    old.export_keys();
    let (proposal, key_id) = (new.prepare_restore(old.get_directory()), get_key_id(&new, "key"));
    new.run_command(&proposal);
    new.expect_error(1, "sign default/key --message 00", "isabled");
    new.run_command(&format!("key enable {key_id} {APPROVAL}"));
    new.expect_error(1, &proposal, &format!("have ended one like it: {key_id}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn ended_disabling_does_not_outrank_an_archived_destruction() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let archived_id = old.create_keys("--name key").remove(0);
    old.export_keys();
    new.restore_archive(&old);
    for action in ["disable", "enable"] {
        new.run_command(&format!("key {action} {} {APPROVAL}", get_key_id(&new, "key")));
    }
    old.destroy_keys(&archived_id);
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.expect_error(1, "sign default/key --message 00", "isabled");
}

/// Proposes 2 plans under a freeze, and returns whether the name of a key in neither is available.
async fn check_name_of_destroyed_key(has_additional_key: bool) -> bool {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.create_keys("");
    let key_id = old.create_keys("--name destroyed").remove(0);
    old.export_keys();
    old.destroy_keys(&key_id);
    old.export_keys();
    new.run_command(FREEZE);
    new.run_command(&new.prepare_restore(old.get_directory()));
    if has_additional_key {
        old.create_keys("");
        old.export_keys();
    }
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.run_command(&format!("unfreeze --all {APPROVAL}"));
    let mut creation = new.build_command("key create --scheme ed25519 --name destroyed");
    creation.output().unwrap().status.success()
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_plan_under_a_freeze_reserves_no_name_of_a_destroyed_key() {
    assert!(check_name_of_destroyed_key(false).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn second_plan_between_two_freezes_disables_a_destroyed_key() {
    destroy_key_between_plans(true, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn second_plan_disables_a_destroyed_key_that_the_first_has_yet_to_deliver() {
    destroy_key_between_plans(false, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn second_plan_disables_a_destroyed_key_of_a_first_plan_under_a_freeze() {
    destroy_key_between_plans(true, false).await;
}

async fn destroy_key_between_plans(is_frozen: bool, is_freeze_interrupted: bool) {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    if is_frozen {
        new.run_command(FREEZE);
    }
    let [_, destroyed] =
        ["enabled", "destroyed"].map(|name| old.create_keys(&format!("--name {name}")).remove(0));
    old.export_keys();
    let proposal = new.prepare_restore(old.get_directory());
    new.run_command(&proposal);
    new.deal_plan(old.get_directory());
    old.destroy_keys(&destroyed);
    old.export_keys();
    if is_freeze_interrupted {
        new.run_command(&format!("unfreeze --all {APPROVAL}"));
    }
    new.run_command(&proposal.replace("--plan plan", "--plan second"));
    if is_freeze_interrupted {
        new.run_command(FREEZE);
    }
    new.run_command("backup restore run --plan plan 1 2 5");
    let release = if is_frozen { "unfreeze --all" } else { "backup restore enable --plan plan" };
    new.build_command(&format!("{release} {APPROVAL}")).output().unwrap();
    new.expect_error(1, "sign default/destroyed --message 00", "isabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_arrives_while_the_public_key_of_a_disabled_key_is_unknown() {
    let (old, _old_cluster, new, cluster) = start_clusters(9).await;
    let (state, namespace) = (cluster.get_cluster_state(), "default".parse().unwrap());
    let get_holders = |name: &str| {
        let name: keymend_client::KeyName = name.parse().unwrap();
        state.get_newest_layout().unwrap().select_holders(name.derive_seed(namespace))
    };
    let silent = get_holders("duplicate");
    let has_live_holders = |secret: &u64| {
        get_holders(&secret.to_string()).iter().filter(|holder| silent.contains(holder)).count() < 3
    };
    let secrets = [(1..).find(has_live_holders).unwrap()];
    old.import_secrets(0, &secrets, |secret| secret.to_string());
    old.export_keys();
    new.import_secrets(0, &secrets, |_| "duplicate".into());
    let key_id = get_key_id(&new, "duplicate");
    new.run_command(&format!("key disable {key_id} {APPROVAL}"));
    for holder in silent {
        cluster.kill_node(holder).await.unwrap();
    }
    let proposal = new.prepare_restore(old.get_directory()) + " --dry-run --timeout 5s";
    new.expect_error(4, &proposal, &key_id);
}

fn restore_under_freeze(old: &Workspace, new: &Workspace) {
    new.run_command(FREEZE);
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    new.run_command("backup restore run --plan plan 1 2 5");
    new.run_command(&format!("unfreeze --all {APPROVAL}"));
}

fn is_successful(workspace: &Workspace, arguments: &str) -> bool {
    workspace.build_command(arguments).output().unwrap().status.success()
}

#[tokio::test(flavor = "multi_thread")]
async fn later_plan_applies_a_cluster_freeze_after_a_restore_under_a_freeze() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.create_keys("--name key");
    old.export_keys();
    restore_under_freeze(&old, &new);
    old.create_keys("");
    old.export_keys();
    old.run_command(FREEZE);
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    assert!(
        !is_successful(&new, "sign default/key --message 00"),
        "an ended freeze hides an archived one"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn second_loss_brings_back_no_ended_freeze() {
    let (old, _old_cluster, new, cluster) = start_clusters(5).await;
    old.create_keys("--name key");
    old.export_keys();
    old.run_command(FREEZE);
    old.export_keys();
    restore_under_freeze(&old, &new);
    new.lose_disks(&cluster, 1..=3).await;
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    new.run_command("backup restore run --plan plan 1 2 5");
    let is_enabled = is_successful(&new, &format!("backup restore enable --plan plan {APPROVAL}"));
    assert!(
        is_enabled || is_successful(&new, "sign default/key --message 00"),
        "a second loss repeats an ended freeze"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_from_a_larger_archive_reserves_no_name_of_a_destroyed_key() {
    let is_available = check_name_of_destroyed_key(true).await;
    assert!(is_available, "a second plan reserves the name of a destroyed key");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_gets_the_disabling_of_a_duplicate_that_was_imported_after_the_proposal() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.import_secrets(0, &[1], |_| "key".into());
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    std::fs::rename(new.get_path("plan"), new.get_path("pending")).unwrap();
    new.import_secrets(0, &[1], |_| "duplicate".into());
    new.run_command(&format!("key disable {} {APPROVAL}", get_key_id(&new, "duplicate")));
    std::fs::rename(new.get_path("pending"), new.get_path("plan")).unwrap();
    new.run_with_code(4, "backup restore run --plan plan 1 2 5");
    assert_eq!(new.list_field("key_id").len(), 1);
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    let report = new.run_json("backup restore run --plan plan 1 2 5");
    assert_eq!(report["disabled_count"], 1);
    new.run_with_code(1, &format!("backup restore enable --plan plan {APPROVAL}"));
    assert_eq!(report["signed_count"], 0, "a restored key lacks the disabling of its duplicate");
    new.expect_error(1, &format!("sign default/key --digest {}", "00".repeat(32)), "isabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_arrives_beside_a_duplicate_that_was_disabled_after_the_proposal() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.import_secrets(0, &[1], |_| "key".into());
    old.export_keys();
    new.import_secrets(0, &[1], |_| "duplicate".into());
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    new.run_command(&format!("key disable {} {APPROVAL}", get_key_id(&new, "duplicate")));
    new.run_with_code(4, "backup restore run --plan plan 1 2 5");
    assert_eq!(new.list_field("key_id").len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_archived_disabling_is_applied_once() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let archived_id = old.create_keys("--name key").remove(0);
    old.export_keys();
    new.restore_archive(&old);
    let (proposal, key_id) = (new.prepare_restore(old.get_directory()), get_key_id(&new, "key"));
    for _ in 0..2 {
        old.run_command(&format!("key disable {archived_id} {APPROVAL}"));
        old.export_keys();
        new.run_command(&proposal);
        new.expect_error(1, "sign default/key --message 00", "isabled");
        new.run_command(&format!("key enable {key_id} {APPROVAL}"));
        new.expect_error(1, &proposal, &format!("have ended one like it: {key_id}"));
        old.run_command(&format!("key enable {archived_id} {APPROVAL}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_copy_does_not_undo_an_archived_destruction() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.create_keys("");
    let key_ids =
        ["free", "taken"].map(|name| old.create_keys(&format!("--name {name}")).remove(0));
    old.export_keys();
    let outdated_state = old.read_file("archive/cluster.json");
    old.destroy_keys(&key_ids.join(" "));
    old.export_keys();
    new.restore_archive(&old);
    new.create_keys("--name taken");
    old.write_file("archive/cluster.json", outdated_state);
    new.expect_error(0, &new.prepare_restore(old.get_directory()), "2 keys were disabled");
    new.deal_plan(old.get_directory());
    assert_eq!(new.run_json("backup restore run --plan plan 1 2 5")["disabled_count"], 2);
    new.run_with_code(1, &format!("backup restore enable --plan plan {APPROVAL}"));
    new.run_command(&format!("key enable {} {APPROVAL}", get_key_id(&new, "free")));
    new.run_command("sign default/free --message 00");
}

#[tokio::test(flavor = "multi_thread")]
async fn archived_freeze_of_over_1000_arrived_keys_needs_the_same_freeze() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.create_keys("--count 1001");
    old.export_keys();
    restore_under_freeze(&old, &new);
    old.run_command(FREEZE);
    old.export_keys();
    let proposal = new.prepare_restore(old.get_directory());
    for _ in 0..2 {
        new.expect_error(4, &proposal, "freeze of 1001 keys");
    }
    new.run_command(FREEZE);
    new.run_command(&format!("{proposal} --propose proposal"));
    new.run_command(&format!("unfreeze --all {APPROVAL}"));
    new.expect_error(
        1,
        "proposal submit proposal --operator-key operator-1.key",
        "no longer frozen",
    );
    new.run_command(FREEZE);
    new.expect_error(0, &proposal, "ends both");
    new.run_command(&format!("unfreeze --all {APPROVAL}"));
    new.expect_error(1, &proposal, "1001 are intact");
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_key_gets_the_restrictions_of_its_later_import_under_another_name() {
    let (old, old_cluster, new, _cluster) = start_clusters(5).await;
    old.import_secrets(0, &[1, 2, 3, 4], |secret| format!("first-{secret}"));
    old.export_keys();
    old.lose_disks(&old_cluster, 1..=5).await;
    let state = ClusterFile::load_state(old.get_path("cluster.json")).unwrap();
    let import_id = state.get_imports().keys().next().unwrap();
    old.run_command(&format!("import cancel {import_id} {APPROVAL}"));
    std::fs::remove_file(old.get_path("earlier-0.csv")).unwrap();
    old.import_secrets(0, &[1, 2, 3], |secret| format!("second-{secret}"));
    old.export_keys();
    old.destroy_keys(&get_key_id(&old, "second-1"));
    old.run_command(&format!("key disable {} {APPROVAL}", get_key_id(&old, "second-2")));
    set_policy(&old, &get_key_id(&old, "second-3"), "cosigner.key");
    old.export_keys();
    for workspace in [&new, &old] {
        assert_eq!(workspace.restore_archive(&old).1["signed_count"], 1);
        workspace.expect_error(1, "sign default/first-3 --message 00", "co-signer");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn enabling_during_a_proposal_does_not_outrank_its_destruction() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let archived_id = old.create_keys("--name key").remove(0);
    old.export_keys();
    new.run_command(FREEZE);
    let proposal = new.prepare_restore(old.get_directory());
    new.run_command(&proposal);
    new.deal_plan(old.get_directory());
    old.destroy_keys(&archived_id);
    old.export_keys();
    new.run_command(&format!("{proposal} --propose proposal"));
    new.run_command("backup restore run --plan plan 1 2 5");
    for action in ["disable", "enable"] {
        new.run_command(&format!("key {action} {} {APPROVAL}", get_key_id(&new, "key")));
    }
    new.expect_error(1, "proposal submit proposal --operator-key operator-1.key", "again");
    new.run_command(&proposal);
    new.run_command(&format!("unfreeze --all {APPROVAL}"));
    new.expect_error(1, "sign default/key --message 00", "isabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn carried_destruction_outlives_a_layout_change() {
    let (old, _old_cluster, new, cluster) = start_clusters(5).await;
    let key_id = old.create_keys("").remove(0);
    old.export_keys();
    let outdated_state = old.read_file("archive/cluster.json");
    old.destroy_keys(&key_id);
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.add_node(&cluster).await;
    old.write_file("archive/cluster.json", outdated_state);
    new.expect_error(0, &new.prepare_restore(old.get_directory()), "1 keys were disabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_proposal_adds_no_policy_after_another_change_of_it() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let archived_id = old.create_keys("--name key").remove(0);
    old.export_keys();
    new.restore_archive(&old);
    set_policy(&old, &archived_id, "cosigner.key");
    old.export_keys();
    let (proposal, key_id) = (new.prepare_restore(old.get_directory()), get_key_id(&new, "key"));
    let submission = "proposal submit proposal --operator-key operator-1.key";
    new.run_command(&format!("{proposal} --propose proposal"));
    set_policy(&new, &key_id, "cosigner.key");
    new.expect_error(1, submission, "again");
    new.expect_error(4, &proposal, "need both");
    new.run_command(&format!("policy remove --key {key_id} {APPROVAL}"));
    new.expect_error(1, submission, "again");
}

/// Restores 2 keys, one of which `new` already has under another name. Returns the ID of that duplicate.
fn restore_beside_duplicate(old: &Workspace, new: &Workspace) -> String {
    old.import_secrets(0, &[1, 2], |secret| format!("key-{secret}"));
    old.export_keys();
    new.import_secrets(0, &[1], |_| "duplicate".into());
    let duplicate_id = get_key_id(new, "duplicate");
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    new.run_command("backup restore run --plan plan 1 2 5");
    duplicate_id
}

#[tokio::test(flavor = "multi_thread")]
async fn key_is_not_enabled_after_the_destruction_of_its_duplicate() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let duplicate_id = restore_beside_duplicate(&old, &new);
    new.destroy_keys(&duplicate_id);
    new.expect_error(4, &format!("backup restore enable --plan plan {APPROVAL}"), &duplicate_id);
    assert_eq!(new.run_json("backup restore run --plan plan")["signed_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_gets_the_namespace_restrictions_of_its_duplicate() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    old.import_secrets(0, &[1], |_| "key".into());
    old.export_keys();
    new.open_import(&format!("scheme,public_key,namespace\n{ECDSA},{},cold", compute_point(1)));
    let keys = format!("private_key\n{}", format_scalar(1));
    new.run_command(&new.prepare_dealing(1, "private-key", &keys, "dealings"));
    new.run_import(0, "dealings");
    let cosigner = new.run_command("cosigner keygen cosigner.key");
    new.run_command(&format!("policy set --namespace cold --cosigner {cosigner} {APPROVAL}"));
    new.run_command("freeze namespace cold --operator-key operator-1.key");
    new.expect_error(0, &new.prepare_restore(old.get_directory()), "1 keys were disabled");
    new.deal_plan(old.get_directory());
    new.run_command("backup restore run --plan plan 1 2 5");
    assert_cosigners(&new, "key", &[&cosigner]);
}

#[tokio::test(flavor = "multi_thread")]
async fn custodians_accept_the_end_of_a_disabling_that_came_from_another_id() {
    let (old, _old_cluster, new, cluster) = start_clusters(5).await;
    let import_key = |workspace: &Workspace, name: &str| {
        let row = format!("{ECDSA},{},{},{name}", compute_point(1), "11".repeat(32));
        workspace.open_import(&format!("scheme,public_key,chain_code,name\n{row}"));
        let keys = format!("private_key\n{}", format_scalar(1));
        workspace.run_command(&workspace.prepare_dealing(1, "private-key", &keys, "dealings"));
        workspace.run_import(0, "dealings");
    };
    import_key(&old, "key");
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    std::fs::remove_file(new.get_path("plan")).unwrap();
    import_key(&new, "");
    new.run_command(&format!("key disable {} {APPROVAL}", new.list_field("key_id")[0]));
    new.lose_disks(&cluster, 1..=5).await;
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    new.run_command("backup restore run --plan plan 1 2 5");
    new.run_command(&format!("key enable {} {APPROVAL}", get_key_id(&new, "key")));
    new.lose_disks(&cluster, 1..=3).await;
    assert_eq!(new.restore_archive(&old).1["signed_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn approvers_see_no_removal_of_a_policy_in_a_restore() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let key_id = old.create_keys("").remove(0);
    for (file_name, exit_code) in [("first.key", 0), ("second.key", 4)] {
        set_policy(&old, &key_id, file_name);
        old.export_keys();
        new.run_with_code(exit_code, &new.prepare_restore(old.get_directory()));
    }
    let history = new.run_command("cluster history");
    assert!(history.contains("co-signers") && !history.contains("REMOVE"), "{history}");
}

/// Restricts a duplicate of a restored key while the proposal of `restore enable` waits, and returns
/// whether its submission succeeds.
async fn submit_waiting_enabling(build_command: fn(&str) -> String) -> bool {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let duplicate_id = restore_beside_duplicate(&old, &new);
    new.run_command(&format!("backup restore enable --plan plan --propose enabling {APPROVAL}"));
    new.run_command(&build_command(&duplicate_id));
    let mut submission =
        new.build_command("proposal submit enabling --operator-key operator-1.key");
    submission.output().unwrap().status.success()
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_enabling_is_refused_after_the_disabling_of_a_duplicate() {
    assert!(submit_waiting_enabling(|key_id| format!("key show {key_id}")).await);
    assert!(!submit_waiting_enabling(|key_id| format!("key disable {key_id} {APPROVAL}")).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_enabling_keeps_the_hold_of_a_duplicate_and_is_refused_after_its_disabling() {
    for is_disabled in [false, true] {
        let (old, _old_cluster, new, cluster) = start_clusters(5).await;
        let duplicate_id = restore_beside_duplicate(&old, &new).parse().unwrap();
        let load_state = || ClusterFile::load_state(new.get_path("cluster.json")).unwrap();
        let mut import = Import::clone(load_state().get_imports().values().next().unwrap());
        (import.is_restore, import.expires_at_ms) = (true, import.expires_at_ms + 1);
        let hold = load_state().propose_restore_hold(duplicate_id);
        let change = cluster.sign_records(vec![Record::Import(import.into()), hold]).await.unwrap();
        cluster.submit_change(change).await.unwrap();
        new.run_command("cluster sync");
        new.run_command(&format!(
            "backup restore enable --plan plan --propose enabling {APPROVAL}"
        ));
        let submission = "proposal submit enabling --operator-key operator-1.key";
        if is_disabled {
            new.run_command(&format!("key disable {duplicate_id} {APPROVAL}"));
            new.expect_error(1, submission, &format!("history of key {duplicate_id}"));
        } else {
            new.run_command(submission);
            new.run_command("cluster sync");
            assert_eq!(load_state().list_restore_holds(), [duplicate_id].into());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_enabling_is_refused_after_the_freeze_of_a_duplicate() {
    let build_freeze = |key_id: &str| format!("freeze key {key_id} --operator-key operator-1.key");
    assert!(!submit_waiting_enabling(build_freeze).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_disabling_turns_no_carried_disabling_into_a_hold() {
    let (old, _old_cluster, new, _cluster) = start_clusters(5).await;
    let old_id = old.create_keys("--name key").remove(0);
    old.export_keys();
    new.write_file("older.json", new.read_file("cluster.json"));
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    new.run_command("backup restore run --plan plan 1 2 5");
    let key_id = get_key_id(&new, "key");
    new.run_command(&format!(
        "key disable {key_id} --allow-unconfirmed --offline --cluster older.json {APPROVAL}"
    ));
    old.run_command(&format!("key disable {old_id} {APPROVAL}"));
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.run_command("cluster sync --cluster older.json --operator-key operator-1.key");
    new.expect_error(1, &new.prepare_restore(old.get_directory()), "1 are intact");
    new.expect_error(1, "sign default/key --message 00", "isabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_arrives_while_the_keys_of_a_restricted_namespace_cannot_be_listed() {
    let (old, _old_cluster, new, cluster) = start_clusters(8).await;
    old.create_keys("--name key");
    old.export_keys();
    let cosigner = new.run_command("cosigner keygen cosigner.key");
    new.run_command(&format!("policy set --namespace cold --cosigner {cosigner} {APPROVAL}"));
    let name: keymend_client::KeyName = "key".parse().unwrap();
    let seed = name.derive_seed("default".parse().unwrap());
    let holders = cluster.get_cluster_state().get_newest_layout().unwrap().select_holders(seed);
    for node_id in cluster.get_node_ids().into_iter().filter(|node_id| !holders.contains(node_id)) {
        cluster.kill_node(node_id).await.unwrap();
    }
    let proposal = new.prepare_restore(old.get_directory()) + " --dry-run --timeout 5s";
    new.expect_error(4, &proposal, "restricted namespace cold");
}
