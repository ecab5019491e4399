//! The commands of a client.

mod client_commands;
mod names;
mod refresh_progress;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use keymend_protocol::NodeId;
use serde_json::Value;

use crate::support::{Workspace, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn signs_and_verifies_in_every_scheme() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let (hash, root) = ("11".repeat(32), "22".repeat(32));
    workspace.write_file("message", [0, 255, b'\n']);
    let mut batch = "Key ID;Message;Digest;Derivation Path\r\n".to_owned();
    let mut verifications = Vec::new();
    for (scheme, payload, derivation, address) in [
        ("ed25519", "--message-file message", String::new(), "solana"),
        (
            "ecdsa-secp256k1",
            &format!("--digest {hash}"),
            "--derivation-path m/0/7".into(),
            "ethereum",
        ),
        (
            "bip340",
            "--message 0x",
            format!("--derivation-path 3 --tweak taproot --merkle-root {root}"),
            "bitcoin_taproot",
        ),
    ] {
        let key_id = workspace.run_command(&format!("key create --scheme {scheme}"));
        let key = workspace.run_json(&format!("key show {key_id} {derivation}"));
        assert!(key["addresses"][address].is_string() && key["pem"].is_string(), "{key}");
        let signature = workspace.run_command(&format!("sign {key_id} {payload} {derivation}"));
        let verify = format!("verify {payload} --signature {signature}");
        workspace.run_command(&format!("{verify} {key_id} {derivation}"));
        workspace.run_command(&format!(
            "{verify} --scheme {scheme} --public-key {}",
            key["public_key"].as_str().unwrap()
        ));
        if derivation.is_empty() {
            batch += &format!("{key_id};0xAB;;\r\n");
            verifications.push(format!("verify {key_id} --message ab"));
            workspace.expect_error(2, &format!("sign {key_id} --digest {hash}"), "digest");
        } else {
            batch += &format!("{key_id};;{hash};m/1\r\n");
            verifications.push(format!("verify {key_id} --digest {hash} --derivation-path m/1"));
            workspace.run_with_code(1, &format!("{verify} {key_id}"));
            let sign_child = format!("sign {key_id}/m/0/7 --digest {hash}");
            let verify_child = format!("verify {key_id} --digest {hash} --derivation-path m/0/7");
            let child_signature = workspace.run_command(&sign_child);
            workspace.run_command(&format!("{verify_child} --signature {child_signature}"));
            workspace.expect_error(2, &format!("{sign_child} --derivation-path 1"), "ambiguous");
            workspace.expect_error(
                2,
                &format!("sign {key_id} {payload} --derivation-path m/44'"),
                "hardened",
            );
        }
    }
    let unknown_key_id = "00".repeat(40);
    workspace.expect_error(1, &format!("key show {unknown_key_id} --json"), "key_not_found");
    workspace.write_file("batch.csv", format!("{batch}{unknown_key_id};00;;"));
    let (output, _) = workspace.run_with_code(4, "sign --batch batch.csv");
    let lines: Vec<_> = output.lines().collect();
    assert!(lines.len() == 4 && lines[3].starts_with("error: "), "{output}");
    for (verify, signature) in verifications.iter().zip(lines) {
        workspace.run_command(&format!("{verify} --signature {signature}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resumes_bulk_creation_and_refresh() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    let mut key_ids: BTreeSet<_> = workspace
        .run_command("key create --scheme ed25519 --count 25")
        .lines()
        .map(String::from)
        .collect();
    key_ids.extend(
        workspace
            .run_command("key create --scheme ed25519 --count 40 --count-existing")
            .lines()
            .map(String::from),
    );
    let listed: Vec<_> =
        workspace.run_command("key list").lines().map(|line| line[..80].to_owned()).collect();
    assert_eq!((listed.len(), &listed.into_iter().collect()), (40, &key_ids));
    assert_eq!(workspace.run_command("key list --limit 3").lines().count(), 3);
    assert_eq!(workspace.run_command("key list --scheme bip340"), "");

    let read_keys = || {
        key_ids
            .iter()
            .map(|key_id| workspace.run_json(&format!("key show {key_id}")))
            .collect::<Vec<_>>()
    };
    let is_held_by =
        |key: &Value, node_id: u32| key["holders"].as_array().unwrap().contains(&node_id.into());
    workspace.run_command("key refresh --held-by 2");
    let before = read_keys();
    assert!(before.iter().all(|key| (key["version"] != 1) == is_held_by(key, 2)));

    // V4: the keys of a stopped node cannot be refreshed.
    cluster.kill_node(NodeId(4)).await.unwrap();
    workspace.expect_error(4, "key refresh --all --timeout 3s", "--resume");
    cluster.restart_node(NodeId(4)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    let report = workspace.run_json("key refresh --all --resume");
    let held_count = before.iter().filter(|key| is_held_by(key, 4)).count();
    assert_eq!(
        (&report["refreshed"], &report["skipped"]),
        (&held_count.into(), &(40 - held_count).into())
    );
    for (old, new) in before.iter().zip(read_keys()) {
        assert!(
            new["version"].as_u64() > old["version"].as_u64()
                && new["public_key"] == old["public_key"]
        );
    }
    workspace.expect_error(2, "key refresh --all --resume", "--progress-file");
    workspace.expect_error(
        2,
        "key refresh --all --progress-file client.key",
        "not a progress file",
    );
    workspace.run_command("key list");
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_creation_leaves_no_unreported_key_after_a_holder_stalls() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    // The stalls are long enough for the client to notice, and too short for a dealing to time out.
    for stall_ms in [1000, 1400, 1800] {
        let mut command =
            workspace.build_command("key create --scheme ed25519 --count 700 --timeout 4m");
        let mut creation = command.spawn().unwrap();
        let mut lines = BufReader::new(creation.stdout.take().unwrap()).lines();
        lines.next().unwrap().unwrap();
        cluster.pause_node(NodeId(1)).unwrap();
        std::thread::sleep(Duration::from_millis(stall_ms));
        cluster.resume_node(NodeId(1)).unwrap();
        assert_eq!(1 + lines.count(), 700);
        assert!(creation.wait().unwrap().success());
    }
    let is_settled =
        |node_id| workspace.run_json(&format!("node status {node_id}"))["open_session_count"] == 0;
    wait_until("no creation is in flight", || (1..=7).all(is_settled));
    assert_eq!(workspace.run_command("key list").lines().count(), 2100);
}
