//! Commands that are repeated, mistyped or interrupted say what is in force.

use std::io::{Read, Write};
use std::process::{Command, Stdio};

use keymend_admin::get_unix_time_ms;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::Record;

use super::{SYNC, certify_change, leave_lock};
use crate::approval::build_enrollment;
use crate::fencing::start_populated_cluster;
use crate::proposals::start_blank_node;
use crate::support::{APPROVAL, BINARY, Workspace};

const FIRST_KEY: &str = "--operator-key operator-1.key";

#[tokio::test(flavor = "multi_thread")]
async fn repetition_of_an_interrupted_command_succeeds_with_its_locked_change() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    leave_lock(&workspace, vec![workspace.load_state().propose_move_rate(7)]).await;
    let report = workspace.run_json(&format!("layout set-rate 7 {APPROVAL}"));
    let digest = report["digest"].as_str().unwrap()[..32].parse().unwrap();
    assert!(workspace.load_state().is_committed(&digest), "{report}");

    leave_lock(&workspace, vec![workspace.load_state().propose_move_rate(8)]).await;
    workspace.expect_error(1, &format!("layout set-rate 9 {APPROVAL}"), "disagree on the history");
}

#[tokio::test(flavor = "multi_thread")]
async fn watched_approval_ends_with_a_ready_node_and_can_be_repeated() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let approve =
        format!("node approve 1 --public-key {}", start_blank_node(&workspace, &cluster, 1).await);
    workspace.run_command(&format!("{approve} --publish {FIRST_KEY}"));
    for _ in 0..2 {
        let options = "--from-published --watch --operator-key operator-2.key";
        let report = workspace.run_command(&format!("{approve} {options}"));
        assert!(report.contains("serving, ready"), "{report}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn approval_of_three_nodes_reports_a_missing_client_key_without_a_wait() {
    let workspace = Workspace::new();
    let _cluster = start_populated_cluster(&workspace).await;
    let keys = [1, 2, 3].map(|index| workspace.run_command(&format!("client keygen {index}.key")));
    let options = format!("--fence-running --skip-host-check --client-key absent {APPROVAL}");
    let command = format!("node approve 1,2,3 --public-key {} {options}", keys.join(","));
    let (_, message) = workspace.run_with_code(1, &command);
    assert!(message.contains("needs a client key"), "{message}");
    assert!(!message.contains("Waiting for the other nodes"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn list_advises_no_repetition_of_a_proposal_whose_effect_is_in_force() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let enrollment = build_enrollment(&workspace, "vendor");
    workspace.run_command(&format!("{enrollment} --publish {FIRST_KEY}"));
    workspace.run_command(&format!("{enrollment} {APPROVAL}"));
    let list = workspace.run_command("proposal list");
    assert!(list.contains("nothing is left to do") && !list.contains("again"), "{list}");
}

#[tokio::test(flavor = "multi_thread")]
async fn freeze_of_a_mistyped_namespace_names_the_similar_one() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let enrollment = build_enrollment(&workspace, "vendor");
    workspace.run_command(&format!("{enrollment} --namespace hot {APPROVAL}"));
    workspace.run_command("key create --scheme ed25519 --namespace hot2");
    workspace.expect_error(4, &format!("freeze namespace hto {FIRST_KEY}"), "hot is NOT frozen");
    for name in ["hot", "hot2", "unused"] {
        workspace.run_command(&format!("freeze namespace {name} {FIRST_KEY}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn freeze_of_a_mistyped_namespace_reports_its_incomplete_delivery() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let enrollment = build_enrollment(&workspace, "vendor");
    workspace.run_command(&format!("{enrollment} --namespace hot {APPROVAL}"));
    cluster.kill_node(NodeId(5)).await.unwrap();
    let (_, message) = workspace.run_with_code(4, &format!("freeze namespace hto {FIRST_KEY}"));
    for expected in ["hot is NOT frozen", "`keymend cluster sync` checks again"] {
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_the_kind_of_an_alarm() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    let (state, keys) = (workspace.load_state(), workspace.load_operator_keys());
    let sign_record =
        |record| state.sign_change(&state.propose_records(vec![record]), &keys, get_unix_time_ms());
    let mut items = certify_change(&workspace, sign_record(state.propose_move_rate(7))).await;
    let lock = Record::OverrideLock(items.last().unwrap().compute_digest());
    items.extend(certify_change(&workspace, sign_record(lock)).await);
    let client = cluster.create_client(Default::default());
    client.merge_changes(&[state.list_portable_changes(), items].concat());
    client.upload_state(NodeId(1), &[], |_| true).await.unwrap();
    let status = workspace.run_command("cluster status");
    assert!(status.contains("of kind log_fork"), "{status}");
}

/// `script` gives the command a terminal.
#[test]
fn interrupt_at_a_passphrase_prompt_exits_with_130() {
    let workspace = Workspace::new();
    workspace.write_file("passphrase", "correct horse");
    let mut keygen = workspace.build_command("operator keygen --encrypt new.key");
    assert!(keygen.env("KEYMEND_PASSPHRASE_FILE", "passphrase").output().unwrap().status.success());
    let command = format!("exec {BINARY} cluster sync --operator-key new.key");
    let mut child = Command::new("script")
        .args(["--quiet", "--return", "--command", &command, "/dev/null"])
        .current_dir(workspace.get_directory())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut prompt = [0; 10];
    child.stdout.as_mut().unwrap().read_exact(&mut prompt).unwrap();
    assert_eq!(&prompt, b"Passphrase");
    let mut input = child.stdin.take().unwrap();
    input.write_all(&[3]).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(130));
}

/// The counts of holders lag by up to 3 s, so one converged report proves nothing.
#[tokio::test(flavor = "multi_thread")]
async fn wait_confirms_its_report_beyond_a_short_deadline() {
    let workspace = Workspace::new();
    let _cluster = start_populated_cluster(&workspace).await;
    crate::support::wait_until("the cluster has converged", || {
        let start = std::time::Instant::now();
        let output = workspace.build_command("cluster status --wait 1ms").output().unwrap();
        assert!(!output.status.success() || start.elapsed().as_secs() >= 3);
        output.status.success()
    });
}
