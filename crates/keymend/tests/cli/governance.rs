//! P10: operator commands from outdated proposals and cluster files (T6, T7).

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::Command;

use serde_json::json;

use crate::approval::{approve_proposal, build_enrollment, create_cluster, list_clients};
use crate::commits::SYNC;
use crate::support::{APPROVAL, BINARY, Workspace, check_output, wait_until};

const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/format-1-governance");
pub const NEW_APPROVAL: &str = "--operator-key operator-5.key --operator-key operator-6.key";

fn copy_fixture() -> Workspace {
    let workspace = Workspace::new();
    for entry in fs::read_dir(FIXTURE).unwrap().map(Result::unwrap) {
        workspace.write_file(entry.file_name().to_str().unwrap(), fs::read(entry.path()).unwrap());
    }
    workspace
}

/// Returns the command that rotates to the new operators 5 and 6, without approvals.
pub fn build_rotation(workspace: &Workspace) -> String {
    let [fifth, sixth] =
        [5, 6].map(|index| workspace.run_command(&format!("operator keygen operator-{index}.key")));
    format!("operator rotate --operator {fifth} --operator {sixth}")
}

/// Returns the command that replaces node 5 by a host with the new key `name`.
fn build_approval(workspace: &Workspace, name: &str) -> String {
    let public_key = workspace.run_command(&format!("client keygen {name}.key"));
    format!("node approve 5 --public-key {public_key} --fence-running {APPROVAL}")
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_destruction_from_an_outdated_file_erases_nothing() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let key = format!("{key_id} {APPROVAL}");
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1s"));
    let proposal = format!("key destroy {key} --propose destroy.proposal");
    wait_until("the waiting period has ended", || {
        workspace.build_command(&proposal).output().unwrap().status.success()
    });
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("key enable {key}"));
    let outdated = "--cluster outdated.json";
    workspace.run_command(&format!(
        "{outdated} proposal submit --operator-key operator-1.key destroy.proposal --offline"
    ));
    workspace.expect_error(
        1,
        &format!("{outdated} {SYNC}"),
        "only `keymend key destroy` completes it",
    );
    // The cancellation also outranks a destruction that is committed without any check.
    let state = keymend_api::ClusterFile::load_state(workspace.get_path("outdated.json")).unwrap();
    let (_, destruction) = state.list_uncommitted_changes().next().unwrap();
    assert_eq!(cluster.submit_change(destruction.clone()).await.unwrap().stored.len(), 5);
    workspace.run_command(&format!("sign {key_id} --message 00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_rotation_keeps_a_revocation_until_the_new_quorum_decides() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let names = ["stolen", "mistaken"];
    let build_signing = |name| format!("--client-key {name}.key sign {key_id} --message 00");
    for name in names {
        workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, name)));
    }
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} {APPROVAL} {NEW_APPROVAL} --propose r.proposal"));
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    let [stolen, mistaken] = names.map(|name| {
        let report = workspace.run_json(&format!("client revoke {name} {APPROVAL}"));
        report["digest"].as_str().unwrap().to_owned()
    });
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-1.key r.proposal",
        "propose it again",
    );
    let description = workspace.run_command("proposal show r.proposal");
    assert!(description.contains(&format!("OMIT change {stolen}")), "{description}");

    workspace.write_file("cluster.json", workspace.read_file("outdated.json"));
    workspace.force_rotation(&cluster, "r.proposal", 0);
    let status = workspace.run_command("cluster status");
    assert!(status.contains("NOT healthy") && status.contains(&stolen), "{status}");
    assert!(workspace.run_command("node status 1").contains(&mistaken));
    for name in names {
        workspace.expect_error(1, &build_signing(name), "is revoked");
    }

    workspace.expect_error(2, &format!("operator adopt {stolen} {APPROVAL}"), "not a current");
    workspace.run_command(&format!("operator adopt {stolen} --propose adopt.proposal"));
    [5, 6].into_iter().for_each(|index| approve_proposal(&workspace, "adopt.proposal", index));
    workspace.run_command("proposal submit --operator-key operator-5.key adopt.proposal");
    let description = workspace.run_command(&format!("operator lift {mistaken} {NEW_APPROVAL}"));
    assert!(description.contains("Revoke the client \"mistaken\""), "{description}");
    workspace.expect_error(1, &build_signing("stolen"), "is revoked");
    workspace.run_command(&build_signing("mistaken"));
    assert_eq!(workspace.run_json("node status 1")["omitted_changes"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_an_omitted_change_disables_shows_no_address() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} {APPROVAL} {NEW_APPROVAL} --propose r.proposal"));
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    workspace.force_rotation(&cluster, "r.proposal", 0);
    let key = workspace.run_json(&format!("key show {key_id}"));
    assert_eq!((&key["status"], &key["addresses"]), (&json!("disabled"), &json!({})));
    assert!(workspace.run_command("key list").ends_with(" disabled"));
}

#[tokio::test(flavor = "multi_thread")]
async fn omitted_approval_is_refused_across_a_restart_and_serves_once_adopted() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} {APPROVAL} {NEW_APPROVAL} --propose r.proposal"));
    let node_id = keymend_protocol::NodeId(5);
    cluster.destroy_node(node_id).await.unwrap();
    cluster.replace_node(node_id).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    // The CLI refuses the omitted incarnation too, so that node confirms nothing.
    workspace.force_rotation(&cluster, "r.proposal", 4);

    let omitted = workspace.run_json("node status 1")["omitted_changes"].clone();
    let digest = omitted[0].as_str().unwrap();
    cluster.kill_node(keymend_protocol::NodeId(1)).await.unwrap();
    cluster.restart_node(keymend_protocol::NodeId(1)).await.unwrap();
    wait_until("node 1 answers", || {
        workspace.build_command("node status 1").output().unwrap().status.success()
    });
    assert_eq!(workspace.run_json("node status 1")["omitted_changes"], omitted);
    workspace.run_command(&format!("sign {key_id} --message 00"));
    let lifting = format!("operator lift {digest} {NEW_APPROVAL}");
    workspace.expect_error(1, &lifting, "--accept-key-loss");
    workspace.run_command(&format!("operator adopt {digest} {NEW_APPROVAL}"));
    wait_until("node 5 serves with its share", || {
        let output = workspace.build_command("node status 5").output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.contains("serving") && text.contains("1 held")
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_with_its_adoptions_ejects_no_node_and_raises_no_alarm() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519");
    let rotation = build_rotation(&workspace);
    let report = workspace.run_json(&format!("{rotation} {APPROVAL} --propose r.proposal"));
    let approve_adoptions = |operator_index: u32| {
        let report = workspace.run_command(&format!(
            "proposal approve r.proposal --adoptions a.json --digest {} \
             --operator-key operator-{operator_index}.key",
            report["digest"].as_str().unwrap()
        ));
        assert!(
            report.contains("Give all shares of node 5") && report.contains("ADOPT"),
            "{report}"
        );
    };
    let node_id = keymend_protocol::NodeId(5);
    cluster.destroy_node(node_id).await.unwrap();
    cluster.replace_node(node_id).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    approve_adoptions(5);
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet")));
    approve_adoptions(6);

    let submit = "proposal submit r.proposal --adoptions a.json --operator-key operator-1.key";
    workspace.expect_error(2, submit, "one of the new operators");
    let submit = format!("{submit} --operator-key operator-5.key");
    workspace.expect_error(1, &submit, "has 1 approvals by the new operators and needs 2");
    approve_adoptions(5);
    assert!(workspace.run_command(&submit).contains("Stored by all 5 nodes."));
    assert_eq!(workspace.run_json("cluster status --wait 5m")["is_healthy"], true);
    assert!(workspace.run_command("client list").contains("wallet"));
}

/// T8
#[tokio::test(flavor = "multi_thread")]
async fn adoption_of_an_approval_is_checked_like_a_fencing() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} {APPROVAL} {NEW_APPROVAL} --propose r.proposal"));
    workspace.write_file("offline.json", workspace.read_file("cluster.json"));
    workspace.run_command(
        "--cluster offline.json proposal submit --operator-key operator-1.key r.proposal --offline",
    );
    let report = workspace.run_json(&build_approval(&workspace, "replacement"));
    let digest = report["digest"].as_str().unwrap();

    let adoption = format!(
        "--cluster offline.json operator adopt {digest} --from-file cluster.json --offline"
    );
    workspace.expect_error(1, &format!("{adoption} {NEW_APPROVAL}"), "--accept-key-loss");
    workspace
        .run_command(&format!("{adoption} --accept-key-loss --propose a.proposal {NEW_APPROVAL}"));
    let report = workspace.run_command(
        "--cluster offline.json proposal submit --operator-key operator-5.key a.proposal --offline",
    );
    assert!(report.contains("ACCEPT THE LOSS") && report.contains(digest), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sync_names_a_change_of_the_cluster_file_that_the_nodes_refuse() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&build_approval(&workspace, "replacement"));
    let abandoned = build_approval(&workspace, "abandoned");
    workspace
        .run_command(&format!("--cluster outdated.json {abandoned} --offline --accept-key-loss"));
    for expected in ["disagree on the history of node 5", "--discard-withheld"] {
        workspace.expect_error(1, "--cluster outdated.json cluster sync", expected);
    }
    // This change passes the command's checks, and the nodes refuse it without its commit.
    workspace.run_command(&format!("layout set-rate 1 --offline {APPROVAL}"));
    for expected in ["refuse a change of the cluster file", "start no node with"] {
        workspace.expect_error(4, "cluster sync", expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn omitted_retirement_is_adopted_without_the_removed_nodes() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(8).await;
    workspace.run_command(&format!("layout drain 6,7,8 {APPROVAL}"));
    workspace.run_command("layout status --watch");
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} {APPROVAL} {NEW_APPROVAL} --propose r.proposal"));
    let report = workspace.run_json(&format!("layout retire {APPROVAL}"));
    workspace.force_rotation(&cluster, "r.proposal", 0);
    workspace.expect_error(1, &format!("layout retire {NEW_APPROVAL}"), "adopt or lift");
    let digest = report["digest"].as_str().unwrap();
    workspace.run_command(&format!("operator adopt {digest} {NEW_APPROVAL}"));
    assert_eq!(workspace.run_json("cluster status --wait 5m")["active_layouts"], json!([2]));
}

#[test]
fn adoption_shows_only_the_records_of_the_omitted_change() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} {APPROVAL} {NEW_APPROVAL} --propose r.proposal"));
    let enrollment = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
    let digest = workspace.run_json(&enrollment)["digest"].as_str().unwrap().to_owned();
    workspace.write_file("earlier.json", workspace.read_file("cluster.json"));
    let adoption = format!("operator adopt {digest} {NEW_APPROVAL}");
    workspace.expect_error(1, &adoption, "is valid");
    workspace
        .run_command("proposal submit --operator-key operator-1.key r.proposal --allow-omissions");
    assert!(list_clients(&workspace).is_empty());

    workspace.expect_error(1, &adoption, "--from-file");
    workspace.run_command(&format!("{adoption} --from-file earlier.json --propose a.proposal"));
    workspace.write_file("b.proposal", workspace.read_file("a.proposal").replace("read", "create"));
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-5.key b.proposal",
        "differ from those of the adopted",
    );
    workspace.run_command("proposal submit --operator-key operator-5.key a.proposal");
    assert_eq!(list_clients(&workspace).len(), 1);
}

#[test]
fn rotation_needs_the_approvals_of_its_new_quorum() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let rotation = format!("{} {APPROVAL}", build_rotation(&workspace));
    workspace.expect_error(1, &rotation, "0 valid approvals by its new operators and needs 2");
    workspace.run_command(&format!("{rotation} --propose r.proposal"));
    approve_proposal(&workspace, "r.proposal", 5);
    let description = workspace.run_command("proposal show r.proposal");
    assert!(description.contains("new operators: 1 of the required 2"), "{description}");
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-1.key r.proposal",
        "needs 2",
    );
    approve_proposal(&workspace, "r.proposal", 6);
    workspace.run_command("proposal submit --operator-key operator-1.key r.proposal");
    workspace.run_command(&format!("layout set-rate 1 {NEW_APPROVAL}"));
}

#[test]
fn rotation_that_release_0_1_0_proposed_needs_its_new_quorum() {
    let workspace = copy_fixture();
    let submission = "proposal submit rotation.proposal --offline";
    workspace.expect_error(1, submission, "its new quorum has approved neither");
    [5, 6].into_iter().for_each(|index| approve_proposal(&workspace, "rotation.proposal", index));
    workspace.run_command(submission);
    workspace.run_command(&format!("layout set-rate 1 --offline {NEW_APPROVAL}"));
}

#[test]
fn schedule_that_shortens_the_waiting_period_says_so() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let schedule = format!("key schedule-destruction {} --allow-unconfirmed", "ab".repeat(40));
    for (period, is_shorter) in [("30d", false), ("40d", false), ("35d", true)] {
        workspace.run_command(&format!(
            "{schedule} --waiting-period {period} --propose {period}.proposal {APPROVAL}"
        ));
        let description = workspace.run_command(&format!("proposal show {period}.proposal"));
        assert_eq!(description.contains("SHORTENS"), is_shorter, "{description}");
        workspace.run_command(&format!(
            "proposal submit --operator-key operator-1.key {period}.proposal"
        ));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_permissions_from_an_outdated_file_undo_no_revocation() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let enrollment = format!("{} {APPROVAL}", build_enrollment(&workspace, "stolen"));
    workspace.run_command(&enrollment);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("client revoke stolen {APPROVAL}"));
    // The second change would have a higher sequence number than the revocation.
    let offline = format!("--cluster outdated.json {enrollment} --offline");
    let outputs = [(); 2].map(|()| workspace.build_command(&offline).output().unwrap());
    workspace.run_command("--cluster outdated.json cluster sync");
    let signing = format!("--client-key stolen.key sign {key_id} --message 00");
    workspace.expect_error(1, &signing, "is revoked");
    for output in outputs {
        assert!(check_output(output, 1, &offline).1.contains("--offline cannot ask the nodes"));
    }
}

#[test]
#[ignore = "needs root, to run a command as another user; .ci/namespaces runs it"]
fn member_of_the_group_keeps_the_group_of_a_cluster_file() {
    let (owner_id, member_id, group_id) = (61_001, 61_002, 61_003);
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let enrollment = format!("{} {APPROVAL} --offline", build_enrollment(&workspace, "member"));
    let entries =
        fs::read_dir(workspace.get_directory()).unwrap().map(|entry| entry.unwrap().path());
    for path in entries.chain([workspace.get_directory().to_owned()]) {
        chown(path, Some(member_id), None).expect("the test needs root");
    }
    let path = workspace.get_path("cluster.json");
    chown(&path, Some(owner_id), Some(group_id)).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o660)).unwrap();
    let mut command = Command::new("setpriv");
    let ids = format!("--reuid={member_id} --regid={member_id} --groups={group_id}");
    command.args(ids.split(' ')).arg(BINARY).args(enrollment.split_whitespace());
    check_output(command.current_dir(workspace.get_directory()).output().unwrap(), 0, &enrollment);
    let metadata = fs::metadata(path).unwrap();
    assert_eq!(
        (metadata.uid(), metadata.gid(), metadata.mode() & 0o777),
        (member_id, group_id, 0o660)
    );
}

#[test]
fn name_selects_at_most_one_active_client() {
    // Release 0.1.0 enrolled two clients named `wallet`.
    let workspace = copy_fixture();
    let approval = format!("--offline {APPROVAL}");
    let revocation = format!("client revoke wallet {approval}");
    let (_, message) = workspace.run_with_code(1, &revocation);
    assert!(message.contains("2 active clients"), "{message}");
    let public_key = &message[message.len() - 64..];
    let enroll_again =
        format!("client enroll --name wallet --public-key {public_key} --allow read");
    workspace.run_command(&format!("{enroll_again} {approval} --propose again.proposal"));
    workspace.run_command(&format!("client revoke {public_key} {approval}"));

    let enroll_new = format!("{} {approval}", build_enrollment(&workspace, "wallet"));
    workspace.expect_error(1, &enroll_new, "already has the name \"wallet\"");
    assert_eq!(workspace.run_command(&revocation).matches("Revoke the client").count(), 1);
    let description = workspace.run_command(&format!("{enroll_again} --offline --dry-run"));
    assert!(description.contains("UNDOES its revocation"), "{description}");
    workspace.run_command(&enroll_new);
}
