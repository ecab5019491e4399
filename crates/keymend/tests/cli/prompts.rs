//! T6, T8: the cluster changes while a command waits for an operator's PIN.

use std::process::Child;
use std::time::Duration;

use keymend_api::read_key_file;
use keymend_protocol::NodeId;
use serde_json::json;

use crate::effects::build_rotation;
use crate::fencing::start_populated_cluster;
use crate::support::{APPROVAL, Workspace, check_output, wait_until};

/// The PKCS #8 encoding of an Ed25519 key, up to its seed.
const KEY_PREFIX: &str = "302e020100300506032b657004220420";
const SIGNING_SCRIPT: &str = "touch pin-requested; \
    while [ -e token.der ] && [ ! -e pin-entered ]; do sleep 0.05; done; \
    openssl pkeyutl -sign -rawin -keyform DER -inkey token.der -in /dev/stdin";

/// Starts the submission of `a.proposal` from its own cluster file, and returns at its prompt.
fn start_submission(workspace: &Workspace, options: &str) -> Child {
    let key = read_key_file(workspace.get_path("operator-1.key")).unwrap();
    let prefix = const_hex::decode(KEY_PREFIX).unwrap();
    workspace.write_file("token.der", [prefix.as_slice(), &key.expose_seed()[..]].concat());
    let public_key = const_hex::encode(key.get_public_key().0);
    let token = json!({ "public_key": public_key, "command": ["/bin/sh", "-c", SIGNING_SCRIPT] });
    workspace.write_file("token.json", token.to_string());
    workspace.write_file("own.json", workspace.read_file("cluster.json"));
    let arguments = format!(
        "proposal submit a.proposal --operator-key token.json --cluster own.json {options}"
    );
    let child = workspace.build_command(&arguments).spawn().unwrap();
    wait_until("the command asks for the PIN", || workspace.get_path("pin-requested").exists());
    child
}

/// Ends the prompt after `delay`, and returns the message with which the submission is refused.
fn expect_refusal(workspace: &Workspace, submission: Child, delay: Duration) -> String {
    std::thread::sleep(delay);
    workspace.write_file("pin-entered", "");
    check_output(submission.wait_with_output().unwrap(), 1, "proposal submit").1
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_fails_if_the_operators_rotate_during_its_prompt() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(&format!("client revoke testbed --propose a.proposal {APPROVAL}"));
    let submission = start_submission(&workspace, "");
    workspace.run_command(&build_rotation(&workspace));
    // The command's client merges the rotation in the background within 5 s.
    let message = expect_refusal(&workspace, submission, Duration::from_secs(6));
    assert!(message.contains("not proposed under the current operators"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn fencing_is_refused_if_two_holders_stop_during_its_prompt() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let public_key = workspace.run_command("client keygen host.key");
    workspace.run_command(&format!(
        "node approve 3 --public-key {public_key} --fence-running --propose a.proposal {APPROVAL}"
    ));
    let submission = start_submission(&workspace, "--fence-running");
    for node_id in [1, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let message = expect_refusal(&workspace, submission, Duration::from_secs(1));
    assert!(message.contains("fewer than 3 shares"), "{message}");
    assert_eq!(workspace.run_json("node status 3")["state"], "serving");
}

/// L4
#[tokio::test(flavor = "multi_thread")]
async fn retirement_is_refused_if_three_nodes_stop_during_its_prompt() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command(&format!("layout drain 6 {APPROVAL}"));
    let proposal = format!("layout retire --propose a.proposal {APPROVAL}");
    wait_until("the old layout is empty", || {
        workspace.build_command(&proposal).output().unwrap().status.success()
    });
    let submission = start_submission(&workspace, "");
    for node_id in [1, 2, 3] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let message = expect_refusal(&workspace, submission, Duration::from_secs(1));
    assert!(message.contains("may still contain keys"), "{message}");
}
