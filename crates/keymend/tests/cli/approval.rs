//! Changes of a cluster file, without a running node.

use serde_json::Value;

use crate::support::{APPROVAL, Workspace};

/// Creates a cluster file with 2 of 3 operators, and returns their public keys.
pub fn create_cluster(workspace: &Workspace) -> [String; 3] {
    let keys = [1, 2, 3]
        .map(|index| workspace.run_command(&format!("operator keygen operator-{index}.key")));
    workspace.run_command(&format!("cluster init --operator {}", keys.join(" --operator ")));
    keys
}

/// Returns the command that enrolls a new client.
pub fn build_enrollment(workspace: &Workspace, name: &str) -> String {
    let public_key = workspace.run_command(&format!("client keygen {name}.key"));
    format!("client enroll --name {name} --public-key {public_key} --allow Sign,read")
}

pub fn approve_proposal(workspace: &Workspace, file: &str, operator_index: usize) {
    let digest =
        workspace.run_json(&format!("proposal show {file}"))["digest"].as_str().unwrap().to_owned();
    workspace.run_command(&format!(
        "proposal approve {file} --operator-key operator-{operator_index}.key --digest {digest}"
    ));
}

pub fn list_clients(workspace: &Workspace) -> Vec<Value> {
    workspace.run_json("client list")["clients"].as_array().unwrap().clone()
}

/// T1
#[test]
fn requires_two_distinct_operators_by_default() {
    let workspace = Workspace::new();
    let [first, second, _] = create_cluster(&workspace);
    let init = format!("cluster init --cluster other.json --operator {first}");
    workspace.expect_error(2, &init, "threshold 2 is outside 1 to 1");
    workspace.expect_error(2, &format!("{init} --threshold 1"), "--allow-single-approval");
    workspace.expect_error(
        2,
        &format!("{init} --operator {second} --operator {second}"),
        "repeats",
    );
    workspace.expect_error(
        2,
        &format!("cluster init --operator {first} --operator {second}"),
        "already exists",
    );
    workspace.expect_error(2, "operator keygen operator-1.key", "operator-1.key");

    let enroll = build_enrollment(&workspace, "wallet");
    let approve_twice =
        format!("{enroll} --operator-key operator-1.key --operator-key operator-1.key");
    workspace.expect_error(1, &approve_twice, "1 valid approvals by current operators and needs 2");
    workspace.expect_error(
        2,
        &format!("{enroll} {APPROVAL} --operator-key wallet.key"),
        "not a current operator",
    );
    workspace.run_command(&format!("{enroll} {APPROVAL} --dry-run"));
    assert!(list_clients(&workspace).is_empty());
}

#[test]
fn collects_approvals_from_separate_copies() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let description = workspace
        .run_command(&format!("{} --propose a.proposal", build_enrollment(&workspace, "wallet")));
    assert!(
        description.contains("exactly this: sign, read in namespace default."),
        "{description}"
    );
    workspace.write_file(
        "b.proposal",
        format!("\u{feff}{}", workspace.read_file("a.proposal").replace('\n', "\r\n")),
    );
    workspace.expect_error(
        2,
        "proposal approve a.proposal --operator-key operator-1.key",
        "not a terminal",
    );
    approve_proposal(&workspace, "a.proposal", 1);
    approve_proposal(&workspace, "b.proposal", 3);
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-1.key a.proposal",
        "needs 2",
    );
    for _ in 0..2 {
        workspace
            .run_command("proposal submit --operator-key operator-1.key a.proposal b.proposal");
        assert_eq!(list_clients(&workspace).len(), 1);
    }
}

#[test]
fn shows_an_altered_proposal_as_it_is_and_drops_its_approvals() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let report = workspace.run_json(&format!(
        "{} --propose a.proposal {APPROVAL}",
        build_enrollment(&workspace, "wallet")
    ));
    assert_eq!(report["approved_by"].as_array().unwrap().len(), 2);
    let altered = workspace.read_file("a.proposal").replace("wallet", r"wallet\\n\\u001b[2K");
    workspace.write_file("a.proposal", altered);
    let description = workspace.run_command("proposal show a.proposal");
    assert!(
        description.contains(r"wallet\n\u{1b}[2K") && description.contains("Approvals: 0"),
        "{description}"
    );
    let approve = format!(
        "proposal approve a.proposal --operator-key operator-3.key --digest {}",
        report["digest"].as_str().unwrap()
    );
    workspace.expect_error(1, &approve, "has the digest");
    // A proposer can find two changes whose digests share their first 16 bytes.
    let digest = workspace.run_json("proposal show a.proposal")["digest"].take();
    let prefix = &digest.as_str().unwrap()[..32];
    let approve =
        format!("proposal approve a.proposal --operator-key operator-3.key --digest {prefix}");
    workspace.expect_error(2, &approve, "64 hex digits");
    workspace.expect_error(1, &format!("{approve}{}", "0".repeat(32)), "has the digest");
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-1.key a.proposal",
        "0 valid approvals",
    );
}

#[test]
fn refuses_a_proposal_that_a_later_change_has_superseded() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let enroll = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
    workspace.run_command(&enroll);
    workspace.run_command(&format!("client revoke WALLET --propose revoke.proposal {APPROVAL}"));
    workspace.run_command(&enroll);
    workspace.run_command(&enroll);
    // The nodes would store this revocation, and it would have no effect.
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-1.key revoke.proposal",
        "history of client \"wallet\"",
    );
}

/// T6
#[test]
fn rotation_carries_every_change_and_retires_the_old_keys() {
    let workspace = Workspace::new();
    let [_, _, third] = create_cluster(&workspace);
    let fourth = workspace.run_command("operator keygen operator-4.key");
    let rotate = format!(
        "operator rotate --operator {third} --operator {fourth} {APPROVAL} --operator-key operator-3.key --operator-key operator-4.key"
    );
    let enroll = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
    workspace.run_command(&enroll);
    workspace.run_command(&format!("{rotate} --propose rotate.proposal"));
    workspace.run_command(&format!("client revoke wallet {APPROVAL}"));
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-1.key rotate.proposal",
        "the rotation omits the changes",
    );

    workspace.run_command(&rotate);
    assert_eq!(list_clients(&workspace)[0]["grants"], serde_json::json!([]));
    workspace.expect_error(2, &enroll, "not a current operator");
    workspace.run_command(
        &enroll.replace("operator-1", "operator-3").replace("operator-2", "operator-4"),
    );
}

#[test]
fn destroys_a_key_only_after_its_waiting_period() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let key = format!("{} {APPROVAL}", "ab".repeat(40));
    workspace.expect_error(3, &format!("key disable {key}"), "--allow-unconfirmed");
    let key = format!("{key} --allow-unconfirmed");
    workspace.expect_error(
        2,
        &format!("key schedule-destruction {key} --waiting-period 30"),
        "a unit",
    );
    workspace.expect_error(1, &format!("key destroy {key}"), "schedule-destruction` first");
    workspace.run_command(&format!("key schedule-destruction {key}"));
    workspace.expect_error(1, &format!("key destroy {key}"), "the waiting period of key");
    workspace.run_command(&format!("key schedule-destruction {key} --waiting-period 1s"));
    std::thread::sleep(std::time::Duration::from_secs(1));
    workspace.run_command(&format!("key destroy {key} --propose destroy.proposal"));
    workspace.run_command(&format!("key enable {key}"));
    workspace.expect_error(
        1,
        "proposal submit --operator-key operator-1.key destroy.proposal",
        "history of key",
    );
}
