//! P10: a command succeeds only if its change is in force, and no later step ends a restriction.

use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::thread;

use keymend_api::ClusterFile;
use keymend_protocol::cluster::{KeyStatus, KeyStatusRecord, Record};
use keymend_protocol::{KeyId, NodeId, Seed};

use crate::approval::{build_enrollment, create_cluster, list_clients};
use crate::fencing::{prepare_replacement, restart_node, start_populated_cluster};
use crate::support::{APPROVAL, Workspace, wait_until};

const SUBMIT: &str = "proposal submit --operator-key operator-1.key";
const FREEZE: &str = "freeze client wallet --operator-key operator-1.key";

/// Returns the approved command that rotates to the operators 1 and 2.
pub fn build_rotation(workspace: &Workspace) -> String {
    let [first, second] = [1, 2]
        .map(|index| workspace.run_command(&format!("operator public-key operator-{index}.key")));
    format!("operator rotate --operator {first} --operator {second} {APPROVAL}")
}

/// Enrolls the client `wallet`, and returns the approved command that rotates its key.
fn build_client_rotation(workspace: &Workspace) -> String {
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(workspace, "wallet")));
    let public_key = workspace.run_command("client keygen successor.key");
    format!("client rotate wallet --public-key {public_key} {APPROVAL}")
}

/// Returns the statuses of the keys of the client `wallet`, in alphabetical order.
fn list_wallet_statuses(workspace: &Workspace) -> Vec<String> {
    let clients = list_clients(workspace).into_iter().filter(|client| client["name"] == "wallet");
    let mut statuses: Vec<_> =
        clients.map(|client| client["status"].as_str().unwrap().to_owned()).collect();
    statuses.sort();
    statuses
}

/// Returns the address of a proxy whose connections stall after `byte_limit` bytes from `target`.
pub fn start_stalling_proxy(target: String, byte_limit: u64) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let Ok(node) = TcpStream::connect(&target) else { return };
            let copies = [(&client, &node, u64::MAX), (&node, &client, byte_limit)];
            for (source, sink, limit) in copies {
                let (source, mut sink) = (source.try_clone().unwrap(), sink.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut source.take(limit), &mut sink));
            }
        }
    });
    address
}

#[test]
fn repeated_submission_fails_once_a_later_change_has_ended_it() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let key_id = "ab".repeat(40);
    let key = format!("{key_id} --allow-unconfirmed");
    let enrollment = build_enrollment(&workspace, "wallet");
    workspace.run_command(&format!("{enrollment} {APPROVAL}"));
    let cosigner = workspace.run_command("cosigner keygen cosigner.key");
    let cases = [
        (format!("key disable {key}"), format!("key enable {key}")),
        ("client revoke wallet".into(), enrollment),
        (
            format!("policy set --key {key_id} --cosigner {cosigner}"),
            format!("policy remove --key {key_id}"),
        ),
    ];
    for (index, (restriction, reversal)) in cases.iter().enumerate() {
        workspace.run_command(&format!("{restriction} --propose {index}.proposal {APPROVAL}"));
        let submission = format!("{SUBMIT} {index}.proposal");
        workspace.run_command(&submission);
        workspace.run_command(&submission);
        workspace.run_command(&format!("{reversal} {APPROVAL}"));
        workspace.expect_error(1, &submission, "NOT IN FORCE");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_download_of_the_nodes_state_is_an_error() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let state = cluster.get_cluster_state();
    let proxied = state.get_nodes().values().map(|node| {
        let mut node = node.clone();
        node.api_address = start_stalling_proxy(node.api_address, 100_000);
        state.propose_node(node)
    });
    // Only the outdated file has these addresses.
    let mut outdated = state.clone();
    let operators = [1, 2].map(|index| {
        keymend_api::read_key_file(workspace.get_path(&format!("operator-{index}.key"))).unwrap()
    });
    let addresses = state.propose_records(proxied.collect());
    outdated.merge_changes(&[state.sign_change(&addresses, &operators, 0)]);
    ClusterFile::from_state(&outdated).save(workspace.get_path("outdated.json")).unwrap();
    let records = (0..2_000_u128).map(|index| {
        let key_id = KeyId::new(Seed(index.to_be_bytes()), [0; 24]);
        Record::KeyStatus(KeyStatusRecord { key_id, sequence: 1, status: KeyStatus::Disabled })
    });
    let change = cluster.sign_records(records.collect()).await.unwrap();
    assert_eq!(cluster.submit_change(change).await.unwrap().failed, []);
    for command in ["cluster history", "client list", "cluster sync --discard-withheld"] {
        let arguments = format!("{command} --cluster outdated.json --timeout 300ms");
        workspace.expect_error(3, &arguments, "whose download failed");
    }
}

/// T6
#[tokio::test(flavor = "multi_thread")]
async fn undelivered_freeze_that_a_rotation_omits_is_kept_and_reported() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet")));
    workspace.write_file("own.json", workspace.read_file("cluster.json"));
    let report = workspace.run_json(&format!("{FREEZE} --offline --cluster own.json"));
    let digest = report["digest"].as_str().unwrap();
    workspace.run_command(&build_rotation(&workspace));
    // Any command adds the rotation to the file.
    workspace.run_command("operator list --cluster own.json");
    workspace.write_file("copy.json", workspace.read_file("own.json"));
    workspace.expect_error(1, "cluster sync --cluster own.json", digest);
    workspace.run_command("cluster sync --cluster copy.json --discard-withheld");
    assert!(!workspace.read_file("copy.json").contains("frozen_at_ms"));

    workspace.run_command(&format!("operator adopt {digest} --from-file own.json {APPROVAL}"));
    workspace.run_command("cluster sync --cluster own.json");
    assert_eq!(list_wallet_statuses(&workspace), ["frozen"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn freeze_is_incomplete_while_three_drained_holders_lack_it() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(9).await;
    workspace.run_command(&format!("layout drain 7,8,9 {APPROVAL}"));
    for node_id in 7..=9 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.run_command(&format!("layout set-rate 1 {APPROVAL}"));
    workspace.expect_error(4, "freeze cluster --operator-key operator-1.key", "nodes 7, 8, 9");
}

#[tokio::test(flavor = "multi_thread")]
async fn end_of_exports_and_rotation_are_incomplete_while_drained_holders_lack_them() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(9).await;
    let generate_custodian = |index| {
        format!(" --custodian {}", workspace.run_command(&format!("backup keygen {index}.key")))
    };
    let custodians: String = (1..=5).map(generate_custodian).collect();
    workspace.run_command(&format!("layout drain 7,8,9 {APPROVAL}"));
    for node_id in 7..=9 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.run_command(&format!("backup enable{custodians} {APPROVAL}"));
    let exit_codes = [format!("backup disable {APPROVAL}"), build_rotation(&workspace)]
        .map(|command| workspace.build_command(&command).output().unwrap().status.code());
    assert_eq!(exit_codes, [Some(4); 2]);
}

#[test]
fn client_rotation_is_refused_if_its_old_key_was_frozen_since_the_proposal() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let rotation = build_client_rotation(&workspace);
    workspace.run_command(&format!("{rotation} --propose a.proposal"));
    workspace.run_command(FREEZE);
    workspace.expect_error(1, &format!("{SUBMIT} a.proposal"), "is frozen");
    workspace.run_command(&rotation);
    workspace.run_command(&format!("unfreeze --all {APPROVAL}"));
    assert_eq!(list_wallet_statuses(&workspace), ["active", "revoked"]);
}

#[test]
fn unfreeze_of_all_revives_no_replaced_client_key() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let rotation = build_client_rotation(&workspace);
    let old_key = list_clients(&workspace)[0]["public_key"].as_str().unwrap().to_owned();
    workspace.run_command(&rotation);
    let report = workspace.run_json(&FREEZE.replace("wallet", &old_key));
    workspace.expect_error(1, &format!("unfreeze --all {APPROVAL}"), "has a successor");
    let digest = report["digest"].as_str().unwrap();
    assert!(
        workspace.run_command(&format!("unfreeze {digest} {APPROVAL}")).contains("NOT REVOKED")
    );
}

/// T6
#[tokio::test(flavor = "multi_thread")]
async fn commands_see_the_restrictions_that_a_rotation_omitted() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let client_rotation = build_client_rotation(&workspace);
    let cosigner = workspace.run_command("cosigner keygen cosigner.key");
    workspace.run_command(&format!("{} --propose r.proposal", build_rotation(&workspace)));
    workspace.run_command(FREEZE);
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    workspace.run_command(&format!("policy set --key {key_id} --cosigner {cosigner} {APPROVAL}"));
    workspace.force_rotation(&cluster, "r.proposal", 0);

    assert_eq!(list_wallet_statuses(&workspace), ["frozen"]);
    assert!(workspace.run_command("policy list").contains(&cosigner));
    workspace.expect_error(1, &format!("key enable {key_id} {APPROVAL}"), "NOT IN FORCE");
    workspace.run_command(&client_rotation);
    workspace.run_command(&format!("unfreeze --all {APPROVAL}"));
    assert_eq!(list_wallet_statuses(&workspace), ["active", "revoked"]);
}

#[test]
fn waiting_period_follows_the_last_time_at_which_its_schedule_can_be_delivered() {
    const DAY_MS: u64 = 86_400_000;
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let key_id = "ab".repeat(40);
    let schedule = format!("key schedule-destruction {key_id} --allow-unconfirmed {APPROVAL}");
    let cases = [
        ("", 30),
        ("--offline", 30),
        ("--waiting-period 1d --expires-in 9d", 1),
        ("--waiting-period 2d --propose a.proposal", 2),
    ];
    let load_state = || ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    for (options, day_count) in cases {
        let report = workspace.run_json(&format!("{schedule} {options}"));
        if report["delivery"].is_null() {
            workspace.run_command(&format!("{SUBMIT} a.proposal"));
        }
        let not_before_ms = report["expires_at_ms"].as_u64().unwrap() + day_count * DAY_MS;
        let status = load_state().get_key_status(&key_id.parse().unwrap());
        assert_eq!(status, KeyStatus::PendingDestruction { not_before_ms }, "{options}");
    }

    // No node has had the schedules that this rotation omits.
    workspace.run_command(&format!("{} --propose r.proposal", build_rotation(&workspace)));
    let report = workspace.run_json(&schedule);
    workspace.run_command(&format!("{SUBMIT} r.proposal --allow-omissions"));
    let digest = report["digest"].as_str().unwrap();
    let adoption = format!("operator adopt {digest} --from-file cluster.json {APPROVAL}");
    workspace.expect_error(1, &adoption, "may not have run");

    // An earlier release let the period begin with the proposal.
    let (state, status) = (load_state(), KeyStatus::PendingDestruction { not_before_ms: DAY_MS });
    let change =
        state.propose_records(vec![state.propose_key_status(key_id.parse().unwrap(), status)]);
    let signed = state.create_proposal(&change, u64::MAX);
    workspace.write_file("old.proposal", serde_json::to_vec(&signed).unwrap());
    workspace.expect_error(1, &format!("{SUBMIT} old.proposal"), "can still be a proposal");
}

#[tokio::test(flavor = "multi_thread")]
async fn replacements_keep_an_omitted_disabling_and_become_ready() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    workspace.run_command(&format!("{} --propose r.proposal", build_rotation(&workspace)));
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    workspace.force_rotation(&cluster, "r.proposal", 0);
    for node_id in 1..=3 {
        let approve = prepare_replacement(&workspace, &cluster, node_id).await;
        workspace.run_command(&format!("{approve} {APPROVAL}"));
        restart_node(&workspace, &cluster, node_id).await;
        wait_until("the replacement is ready, and has the omitted change", || {
            let status = workspace.run_json(&format!("node status {node_id}"));
            status["is_ready"] == true && status["omitted_changes"][0].is_string()
        });
    }
    cluster.kill_all_nodes();
    restart_node(&workspace, &cluster, 1).await;
    let status = workspace.run_json("node status 1");
    assert_eq!(status["omitted_changes"].as_array().map(Vec::len), Some(1));
}

#[test]
fn unfreeze_revives_no_replaced_key_after_a_freeze_by_name() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    workspace.run_command(&build_client_rotation(&workspace));
    workspace.run_command(FREEZE);
    let operator = workspace.run_command("operator public-key operator-1.key");
    for selection in ["--all".into(), format!("--frozen-by {operator}")] {
        workspace.expect_error(1, &format!("unfreeze {selection} {APPROVAL}"), "has a successor");
    }
}

#[test]
fn proposed_unfreeze_revives_no_key_that_was_replaced_since() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let rotation = build_client_rotation(&workspace);
    workspace.write_file("other.json", workspace.read_file("cluster.json"));
    workspace.run_command(FREEZE);
    workspace.run_command(&format!("unfreeze --all --propose unfreeze.proposal {APPROVAL}"));
    workspace.run_command(&format!("{rotation} --cluster other.json"));
    let other_state = ClusterFile::load_state(workspace.get_path("other.json")).unwrap();
    ClusterFile::merge_into(workspace.get_path("cluster.json"), &other_state).unwrap();
    workspace.expect_error(1, &format!("{SUBMIT} unfreeze.proposal"), "has a successor");
}

#[test]
fn unfreeze_names_the_replaced_key_although_its_successor_expires_first() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let rotation = build_client_rotation(&workspace);
    let old_key = list_clients(&workspace)[0]["public_key"].as_str().unwrap().to_owned();
    workspace.run_command(&format!("{rotation} --valid-for 1d"));
    workspace.run_command(FREEZE);
    workspace.expect_error(
        1,
        &format!("unfreeze --all {APPROVAL}"),
        &format!("client revoke {old_key}"),
    );
}

#[test]
fn repeated_client_rotation_does_not_inherit_the_overlap() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    workspace.run_command(&build_client_rotation(&workspace));
    let [second, third] = ["public-key successor.key", "keygen third.key"]
        .map(|arguments| workspace.run_command(&format!("operator {arguments}")));
    workspace.run_command(&format!("client revoke {second} {APPROVAL}"));
    workspace.run_command(&format!("client rotate wallet --public-key {third} {APPROVAL}"));
    let clients = list_clients(&workspace);
    let client = clients.iter().find(|client| client["public_key"] == third).unwrap();
    assert!(client["expires_at_ms"].is_null(), "{client}");
}
