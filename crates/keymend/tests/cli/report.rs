//! R12: the recovery report and its offline verifier.

use std::collections::BTreeMap;
use std::sync::Arc;

use keymend_api::read_key_file;
use keymend_crypto::VerifiedShare;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::KeyState;
use keymend_protocol::recovery_report::{PartBody, SignedPart};
use keymend_protocol::{KeyId, NodeId};
use keymend_testbed::LocalCluster;
use serde_json::json;

use crate::fencing::{open_directory, read_entries, start_populated_cluster};
use crate::support::{APPROVAL, Workspace, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn report_of_a_rebuilt_node_verifies_offline_and_only_as_a_whole() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    for scheme in ["ed25519", "bip340", "ecdsa-secp256k1"] {
        workspace.run_command(&format!("key create --scheme {scheme} --count 200"));
    }
    workspace.run_command("cluster status --wait 5m");
    cluster.destroy_node(NodeId(3)).await.unwrap();
    cluster.replace_node(NodeId(3)).await.unwrap();
    workspace.run_command("node status 3 --watch");
    let challenge = format!("--challenge {}", "ab".repeat(16));
    workspace.run_command(&format!("report save 3 a.report {challenge}"));
    workspace.run_command("report save 3 b.report");
    for (name, missing) in [("inspect", "permission Read"), ("read", "permission Inspect")] {
        let public_key = workspace.run_command(&format!("client keygen {name}.key"));
        workspace.run_command(&format!(
            "client enroll --name {name} --public-key {public_key} --allow {name} --all-namespaces {APPROVAL}"
        ));
        workspace.expect_error(
            1,
            &format!("report save 3 c.report --client-key {name}.key"),
            missing,
        );
    }
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }

    let verdict = workspace.run_json(&format!("report verify a.report {challenge}"));
    let (verified, claimed) = (&verdict["verified"], &verdict["claimed"]);
    assert_eq!([&verified["node_id"], &verified["incarnation"]], [3, 2]);
    assert_eq!([&verified["proved_key_count"], &claimed["repaired_key_count"]], [600, 600]);
    let mut approvers = ["operator-1.key", "operator-2.key"].map(|name| {
        const_hex::encode(read_key_file(workspace.get_path(name)).unwrap().get_public_key().0)
    });
    approvers.sort();
    assert_eq!(verified["approved_by"], json!(approvers));
    workspace.expect_error(1, &format!("report verify b.report {challenge}"), "another challenge");
    workspace.expect_error(1, "--cluster outdated.json report verify a.report", "may be outdated");

    let [text, other_text] = ["a.report", "b.report"].map(|name| workspace.read_file(name));
    workspace.write_file("edited", format!("\u{feff}{}", text.replace('\n', "\r\n\r\n")));
    workspace.run_command("report verify edited");
    let (first, second) = text.split_once('\n').unwrap();
    for (content, expected) in [
        (String::new(), "a part is missing"),
        (first.into(), "a part is missing"),
        (second.into(), "a part is missing"),
        (format!("{text}{second}"), "a part is missing"),
        (format!("{first}\n{}", other_text.lines().nth(1).unwrap()), "another report"),
        (text.replace(":600,", ":601,"), "signature of the incarnation is invalid"),
    ] {
        workspace.write_file("edited", content);
        workspace.expect_error(1, "report verify edited", expected);
    }
}

/// Returns the shares of the stopped node 1.
fn read_shares(cluster: &LocalCluster) -> BTreeMap<KeyId, Arc<VerifiedShare>> {
    let entries = read_entries(cluster, 1).1.into_iter();
    entries.map(|(key, entry)| (KeyId(key), entry.get_settled().unwrap().share.clone())).collect()
}

/// Each report here has a valid signature of the node's incarnation.
#[tokio::test(flavor = "multi_thread")]
async fn verifier_rejects_a_signed_report_with_one_wrong_share_or_record() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let old_shares = read_shares(&cluster);
    workspace.wait_for_unlock(1);
    cluster.restart_node(NodeId(1)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    workspace.run_command(&format!("key refresh {key_id}"));
    workspace.run_command("cluster status --wait 5m");
    workspace.run_command("report save 1 a.report");
    cluster.kill_node(NodeId(1)).await.unwrap();
    let shares = read_shares(&cluster);
    let identity = SigningKey::from_seed(open_directory(&cluster, 1).get_incarnation_seed());

    let part: SignedPart = serde_json::from_str(&workspace.read_file("a.report")).unwrap();
    let verify_report = |code, shares: &BTreeMap<_, Arc<_>>, edit_body: fn(&mut PartBody)| {
        let mut body: PartBody = serde_json::from_str(&part.body).unwrap();
        edit_body(&mut body);
        let shares: Vec<_> =
            body.held_keys.iter().map(|key| &*shares[&key.record.key_id]).collect();
        let part = body.sign_part(&shares, &identity, &mut rand::rng());
        workspace.write_file("edited", serde_json::to_vec(&part).unwrap());
        workspace.run_with_code(code, "report verify edited").1
    };
    verify_report(0, &shares, |_| {});
    assert!(verify_report(1, &old_shares, |_| {}).contains("proof of the shares on Ed25519"));
    let expect_error = |code, expected: &str, edit_body| {
        let message = verify_report(code, &shares, edit_body);
        assert!(message.contains(expected), "{message}");
    };
    expect_error(1, "do not hash to key_id", |body| {
        Arc::make_mut(&mut body.held_keys[0].record).descriptor.chain_code[0] ^= 1;
    });
    expect_error(1, "differ from the placement", |body| {
        Arc::make_mut(&mut body.held_keys[0].record).holders.swap(0, 1);
    });
    expect_error(1, "certificate signature", |body| {
        Arc::make_mut(&mut body.held_keys[0].record).commitments.0.swap(1, 2);
    });
    expect_error(1, "is repeated", |body| body.held_keys.push(body.held_keys[0].clone()));
    expect_error(4, "may lack keys", |body| body.claims.is_complete = false);
    expect_error(4, "may lack keys", |body| {
        body.missing_keys.push((body.held_keys.remove(0).record.key_id, KeyState::Unrecoverable));
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn report_lists_the_keys_that_are_blocked() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    for node_id in [1, 2] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    cluster.destroy_node(NodeId(3)).await.unwrap();
    cluster.replace_node_with(NodeId(3), true).await.unwrap();
    wait_until("node 3 serves, and its keys are blocked", || {
        let recovery = workspace.run_json("cluster status")["recoveries"]["3"].take();
        recovery["blocked"] == 20 && workspace.run_json("node status 3")["state"] == "serving"
    });
    let (output, _) = workspace.run_with_code(4, "report save 3 a.report --json");
    let verdict: serde_json::Value = serde_json::from_str(&output).unwrap();
    assert_eq!(verdict["verified"]["proved_key_count"], 0);
    assert_eq!(verdict["claimed"]["missing_keys"].as_array().unwrap().len(), 20);
}
