//! `audit query`, `cluster history` and request IDs.

use std::fs;
use std::path::{Path, PathBuf};

use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_store::audit::{AuditLog, AuditOptions, CheckpointSigner, list_log_files};
use serde_json::{Value, json};

use crate::fencing::open_directory;
use crate::support::{APPROVAL, Workspace, wait_until};

const UUID: &str = "00112233-4455-6677-8899-aabbccddeeff";

#[track_caller]
fn run_for_rows(workspace: &Workspace, expected_code: i32, command: &str) -> Vec<Value> {
    let (output, _) = workspace.run_with_code(expected_code, &format!("{command} --json"));
    output.lines().map(|line| line.parse().unwrap()).collect()
}

fn wait_for_checkpoints(workspace: &Workspace, row_count: usize) -> Vec<Value> {
    let mut rows = Vec::new();
    wait_until("checkpoints of 3 nodes cover each request", || {
        rows = run_for_rows(workspace, 0, "audit query --logs .");
        let is_covered = |row: &&Value| row["logged_by"][2].is_u64() && row["request"].is_object();
        rows.iter().filter(is_covered).count() == row_count
    });
    rows
}

fn find_log_file(workspace: &Workspace, node_id: &Value) -> PathBuf {
    let directory = workspace.get_path(&format!("node-{node_id}/data/audit"));
    list_log_files(&directory).unwrap()[0].get_path()
}

/// Replaces `directory` with a log of copies of the event of `line`, with `value` at `pointer`.
fn write_edited_event(directory: &Path, line: &str, pointer: &str, value: Value) {
    let _ = fs::remove_dir_all(directory);
    let mut event = line.parse::<Value>().unwrap()["event"].take();
    *event.pointer_mut(pointer).unwrap() = value;
    let signer = CheckpointSigner::new([0; 32], |_| [0; 64]);
    let mut log = AuditLog::open(directory, AuditOptions::default(), signer).unwrap();
    log.append_events(&vec![event.to_string(); 10]).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn query_shows_who_signed_what_after_the_loss_of_any_two_disks() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [ecdsa, bip340, ed25519] = ["ecdsa-secp256k1", "bip340", "ed25519"]
        .map(|scheme| workspace.run_command(&format!("key create --scheme {scheme}")));
    let digest = "ab".repeat(32);
    let sign =
        format!("sign {ecdsa} --digest {digest} --derivation-path m/0/7 --request-id {UUID}");
    assert_eq!(workspace.run_json(&sign)["request_id"], UUID.replace('-', ""));
    workspace.run_command(&sign);
    let rows = (0..5).map(|index| format!("{bip340},0{index},taproot,{digest}\n"));
    workspace.write_file(
        "batch.csv",
        format!("key_id,message,tweak,merkle_root\n{}", String::from_iter(rows)),
    );
    let results = run_for_rows(&workspace, 0, "sign --batch batch.csv");
    workspace.write_file("long", [7; 1000]);
    workspace.run_command(&format!("sign {ed25519} --message-file long"));
    assert_eq!(wait_for_checkpoints(&workspace, 7).len(), 7);
    cluster.kill_all_nodes();

    for mask in (0..32_u32).filter(|mask| mask.count_ones() == 3) {
        let node_ids = (1..=5).filter(|node_id| mask >> (node_id - 1) & 1 == 1);
        let logs: String = node_ids.map(|node_id| format!(" node-{node_id}")).collect();
        let output = workspace.run_command(&format!("audit query {ecdsa} --logs {logs}"));
        let expected = format!("key_id={ecdsa} path=m/0/7 digest={digest} logged_by=");
        assert!(output.contains(" client=\"testbed\" ") && output.contains(&expected), "{output}");
        assert!(output.ends_with(" verified") && output.lines().count() == 1, "{output}");
        let output = workspace.run_command(&format!("audit query {bip340} --logs {logs}"));
        assert_eq!(output.matches(" verified").count(), 5, "{output}");
    }
    let request_id = results[3]["request_id"].as_str().unwrap();
    workspace.write_file("keys.txt", format!("{bip340}\r\n{ecdsa}\r\n"));
    for (filter, expected) in [
        (&*format!("--request-id {request_id} --message 03"), &["verified"][..]),
        (&format!("--request-id {request_id} --message 04"), &[]),
        ("--keys-from keys.txt --client testbed --since 2020-01-01", &["verified"; 6]),
        ("--derivation-path m/0/7", &["verified"]),
        ("--derivation-path m/0/8", &[]),
        ("--until 2020-01-01T00:00:00Z", &[]),
        (&ed25519, &["hash_only"]),
        ("--message-file long", &["verified"]),
    ] {
        let rows = run_for_rows(&workspace, 0, &format!("audit query {filter} --logs ."));
        assert!(rows.iter().map(|row| &row["verification"]).eq(expected), "{filter}: {rows:?}");
    }
    workspace.expect_error(2, "audit query --max-rows 6 --logs .", "more than --max-rows 6");
    workspace.expect_error(2, "audit query --client other --logs .", "has no client");
    fs::create_dir(workspace.get_path("empty")).unwrap();
    workspace.expect_error(2, "audit query --logs . empty", "has no directory with");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_shows_no_release_for_a_request_that_was_only_authorized() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(&format!("sign {key_id} --message c0ffee"));
    let row = wait_for_checkpoints(&workspace, 1).remove(0);
    assert_eq!((&row["release"], &row["authorized_by"]), (&json!("logged"), &json!([])));
    cluster.kill_all_nodes();
    let text = fs::read_to_string(find_log_file(&workspace, &row["logged_by"][0])).unwrap();
    let line = text.lines().find(|line| line.contains(r#""event":"signed""#)).unwrap();
    write_edited_event(&workspace.get_path("aborted"), line, "/event", json!("authorized"));
    let rows = run_for_rows(&workspace, 0, "audit query --logs aborted");
    assert_eq!((&rows[0]["release"], &rows[0]["logged_by"]), (&json!("unknown"), &json!([])));
    assert!(workspace.run_command("audit query --logs aborted").contains(" release=unknown "));
}

#[tokio::test(flavor = "multi_thread")]
async fn request_at_a_boundary_is_in_one_period_with_all_its_events() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(&format!("sign {key_id} --message c0ffee"));
    let row = wait_for_checkpoints(&workspace, 1).remove(0);
    cluster.kill_all_nodes();
    let text = fs::read_to_string(find_log_file(&workspace, &row["logged_by"][0])).unwrap();
    let line = text.lines().find(|line| line.contains(r#""event":"signed""#)).unwrap();
    let write_event = |name: &str, time_ms: u64, has_request: bool| {
        let mut line = line.parse::<Value>().unwrap();
        line["event"].as_object_mut().unwrap().retain(|name, _| has_request || name != "request");
        write_edited_event(
            &workspace.get_path(name),
            &line.to_string(),
            "/time_ms",
            time_ms.into(),
        );
    };
    // The boundary is at 100 s. Only the event of an exempt holder follows it.
    for (name, time_ms) in [("copies/1", 99_990), ("copies/2", 99_995), ("copies/3", 100_005)] {
        write_event(name, time_ms, time_ms < 100_000);
    }
    let list_verifications = |filter: &str| {
        let rows = run_for_rows(
            &workspace,
            0,
            &format!("audit query --logs copies {filter} 1970-01-01T00:01:40Z"),
        );
        Vec::from_iter(rows.iter().map(|row| row["verification"].clone()))
    };
    assert_eq!(list_verifications("--until"), ["verified"]);
    assert!(
        list_verifications("--since").is_empty()
            && list_verifications("--message 00 --since").is_empty()
    );
    write_event("copies/3", 105_000, false);
    assert_eq!(list_verifications("--since"), ["verified"], "a retry is in the period");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_rejects_forged_events_and_reports_a_modified_log() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let batch = workspace.run_command(&format!("sign {key_id} --message c0ffee --prepare"));
    workspace.write_file("batch.json", batch);
    let cosigner = workspace.run_command("cosigner keygen cosigner.key");
    let cosignature =
        workspace.run_command("cosigner approve batch.json --cosigner-key cosigner.key --yes");
    workspace.run_command(&format!("sign --prepared batch.json --cosignature {cosignature}"));
    wait_for_checkpoints(&workspace, 1);
    // The signer of a hedge can add its checkpoint until it is killed.
    cluster.kill_all_nodes();
    let [row] = wait_for_checkpoints(&workspace, 1).try_into().unwrap();
    assert_eq!((&row["cosigners"], &row["verification"]), (&json!([cosigner]), &json!("verified")));
    let path = find_log_file(&workspace, &row["logged_by"][0]);
    let text = fs::read_to_string(&path).unwrap();
    let line = text.lines().find(|line| line.contains("\"c0ffee\"")).unwrap();
    let directory = workspace.get_path("forged");
    let write_forged_log = |pointer, value| write_edited_event(&directory, line, pointer, value);
    for (pointer, value) in [
        ("/request/payload/message", json!("c0ffef")),
        ("/request/expires_at_ms", json!(1)),
        (
            "/request/cosignatures",
            json!(format!("{}{}", row["client"].as_str().unwrap(), "00".repeat(64))),
        ),
        ("/key_id", json!("00".repeat(40))),
    ] {
        write_forged_log(pointer, value);
        workspace.expect_error(4, "audit query --logs forged", "has a forged event");
        assert_eq!(run_for_rows(&workspace, 4, "audit query --logs ."), std::slice::from_ref(&row));
    }
    write_forged_log("/request/cosignatures", json!(""));
    let rows = run_for_rows(&workspace, 0, "audit query --logs .");
    assert_eq!(rows[0]["cosigners"], row["cosigners"]);
    // A corrupt node co-signs the client's batch with a key of its own.
    let other = workspace.run_command("cosigner keygen other.key");
    let added = workspace.run_command("cosigner approve batch.json --cosigner-key other.key --yes");
    write_forged_log(
        "/request/cosignatures",
        json!(format!("{other}{}", &added[added.len() - 128..])),
    );
    let rows = run_for_rows(&workspace, 0, "audit query --logs .");
    assert_eq!(rows[0]["cosigners"], row["cosigners"]);
    write_forged_log("/time_ms", json!(1));
    assert_ne!(run_for_rows(&workspace, 0, "audit query --logs .")[0]["time_ms"], 1);
    write_forged_log("/client", json!(cosigner));
    let rows = run_for_rows(&workspace, 4, "audit query --logs forged");
    assert_eq!(rows[0]["verification"], "unknown_client");
    fs::remove_dir_all(&directory).unwrap();

    fs::write(&path, text.replace(line, "")).unwrap();
    workspace.expect_error(4, "audit query --logs .", "sequence number is");
    // The signer of a hedge can log the request twice.
    let other_lines = text.split_inclusive('\n').filter(|line| !line.contains("\"c0ffee\""));
    fs::write(&path, String::from_iter(other_lines)).unwrap();
    workspace.expect_error(4, "audit query --logs .", "sequence number is");
    let rows = run_for_rows(&workspace, 4, "audit query --logs .");
    assert_eq!(rows[0]["logged_by"], json!(row["logged_by"].as_array().unwrap()[1..]));
}

#[tokio::test(flavor = "multi_thread")]
async fn query_rejects_a_long_message_in_place_of_its_hash() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let message = "ab".repeat(129);
    workspace.run_command(&format!("sign {key_id} --message {message}"));
    wait_for_checkpoints(&workspace, 1);
    // The signer of a hedge can add its checkpoint until it is killed.
    cluster.kill_all_nodes();
    let [row] = wait_for_checkpoints(&workspace, 1).try_into().unwrap();
    let text = fs::read_to_string(find_log_file(&workspace, &row["logged_by"][0])).unwrap();
    let line = text.lines().find(|line| line.contains("message_sha256")).unwrap();
    let payload = json!({"message": message});
    write_edited_event(&workspace.get_path("forged"), line, "/request/payload", payload);
    workspace.expect_error(4, "audit query --logs forged", "has a forged event");
}

#[tokio::test(flavor = "multi_thread")]
async fn payload_filter_compares_bytes_and_counts_only_matching_rows() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let [ecdsa, bip340] = ["ecdsa-secp256k1", "bip340"]
        .map(|scheme| workspace.run_command(&format!("key create --scheme {scheme}")));
    let rows = (0..8).map(|index| format!("{ecdsa},0x{index:064x}\n"));
    workspace.write_file("batch.csv", format!("key_id,digest\n{}", String::from_iter(rows)));
    workspace.run_command("sign --batch batch.csv");
    let [first, second] = ["ab", "cd"].map(|byte| byte.repeat(32));
    workspace.run_command(&format!("sign {bip340} --message {first}"));
    workspace.run_command(&format!("sign {bip340} --digest {second}"));
    wait_for_checkpoints(&workspace, 10);
    // Two of five signers log no request, but a busy cluster can have used only three.
    let read_log =
        |node_id: u32| fs::read_to_string(find_log_file(&workspace, &json!(node_id))).unwrap();
    let text: String = (1..=5).map(read_log).collect();
    let line = text.lines().find(|line| line.contains(&format!(r#""digest":"{:064x}""#, 0)));
    write_edited_event(&workspace.get_path("fifth"), line.unwrap(), "/request", Value::Null);
    for filter in [
        format!("--digest {first}"),
        format!("--message {second}"),
        format!("--digest {:064x} --max-rows 1", 3),
    ] {
        let rows = run_for_rows(&workspace, 0, &format!("audit query {filter} --logs ."));
        assert!(rows.iter().map(|row| &row["verification"]).eq(["verified"]), "{filter}: {rows:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn client_filter_reports_a_key_that_the_cluster_file_lacks() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    let public_key = workspace.run_command("client keygen new.key");
    workspace.run_command(&format!("client rotate testbed --public-key {public_key} {APPROVAL}"));
    workspace.run_command(&format!("sign {key_id} --message 01 --client-key new.key"));
    wait_for_checkpoints(&workspace, 1);
    let query = "audit query --client testbed --logs .";
    assert_eq!(run_for_rows(&workspace, 0, query).len(), 1);
    workspace.expect_error(4, &format!("--cluster outdated.json {query}"), "an unknown client");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_reports_the_files_that_no_directory_has() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_all_nodes();
    let key = SigningKey::from_seed(open_directory(&cluster, 1).get_incarnation_seed());
    let public_key = key.get_public_key().0;
    let signer = CheckpointSigner::new(public_key, move |bytes| key.sign_message(bytes).0);
    let options = AuditOptions { max_file_size: 1, max_file_count: None, min_free_bytes: 0 };
    let mut log = AuditLog::open(workspace.get_path("log"), options, signer).unwrap();
    (0..2).for_each(|_| log.append_events(&["{}"]).unwrap());
    let files = list_log_files(&workspace.get_path("log")).unwrap();
    for (file, name) in files.iter().zip(["first", "second", "third"]) {
        let (path, directory) = (file.get_path(), workspace.get_path(name));
        fs::create_dir(&directory).unwrap();
        fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap();
    }
    let future = "--since 2999-01-01";
    for (expected_code, arguments) in [
        (0, "--logs third second first"),
        (0, "--logs third log"),
        (4, "--logs first third"),
        (4, &format!("{future} --logs first third")),
        (4, "--logs second third"),
        (4, "--since 2020-01-01 --logs second third"),
        (0, &format!("{future} --logs second third")),
    ] {
        workspace.run_with_code(expected_code, &format!("audit query {arguments}"));
    }
    fs::rename(workspace.get_path("second"), workspace.get_path("third/changed-0")).unwrap();
    workspace.run_with_code(0, "audit query --logs first third");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_reports_the_absent_logs_of_three_replaced_nodes() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    for (node_id, expected_codes) in [(1, [0, 0]), (2, [0, 4]), (3, [4, 4])] {
        cluster.destroy_node(NodeId(node_id)).await.unwrap();
        cluster.replace_node(NodeId(node_id)).await.unwrap();
        workspace.run_command("cluster status --wait=5m");
        wait_until("each log has a checkpoint", || {
            (1..=5).all(|node_id| {
                let verify = format!("audit verify node-{node_id}/data/audit --node {node_id}");
                workspace.build_command(&verify).output().unwrap().status.success()
            })
        });
        for (code, logs) in expected_codes.into_iter().zip([".", "node-1 node-2 node-3 node-4"]) {
            workspace.run_with_code(code, &format!("audit query --logs {logs}"));
        }
    }
    let (_, message) = workspace.run_with_code(4, "audit query --logs . --since 2020-01-01");
    let since = message.split_once("--since ").unwrap().1.split(' ').next().unwrap();
    workspace.run_command(&format!("audit query --logs . --since {since}"));
}

/// Adds 2 files to the log in `directory`, and compresses the closed ones.
fn extend_log(directory: &Path, key: SigningKey) {
    let public_key = key.get_public_key().0;
    let signer = CheckpointSigner::new(public_key, move |bytes| key.sign_message(bytes).0);
    let options = AuditOptions { max_file_size: 1, max_file_count: None, min_free_bytes: 0 };
    let mut log = AuditLog::open(directory, options, signer).unwrap();
    for _ in 0..2 {
        log.append_events(&["{}"]).unwrap();
        log.write_checkpoint().unwrap();
    }
    let files = list_log_files(directory).unwrap();
    files.iter().rev().skip(1).for_each(|file| file.compress().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn query_reports_three_replaced_nodes_whose_archives_lack_the_open_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let extend_node_log = |name: &str, node_id| {
        let key = SigningKey::from_seed(open_directory(&cluster, node_id).get_incarnation_seed());
        let directory = workspace.get_path(&format!("{name}/{node_id}"));
        fs::create_dir_all(&directory).unwrap();
        extend_log(&directory, key);
        list_log_files(&directory).unwrap().pop().unwrap().get_path()
    };
    for node_id in 1..=3 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
        extend_node_log("volume", node_id);
        let open_path = extend_node_log("archive", node_id);
        let directory = workspace.get_path(&format!("open/{node_id}"));
        fs::create_dir_all(&directory).unwrap();
        fs::rename(&open_path, directory.join(open_path.file_name().unwrap())).unwrap();
        cluster.destroy_node(NodeId(node_id)).await.unwrap();
        cluster.replace_node(NodeId(node_id)).await.unwrap();
        workspace.run_command("cluster status --wait=5m");
    }
    cluster.kill_all_nodes();
    // A replacement continues the log on an audit volume that has survived.
    (1..=3).for_each(|node_id| drop(extend_node_log("volume", node_id)));
    (1..=5).for_each(|node_id| drop(extend_node_log("current", node_id)));
    let (_, message) = workspace.run_with_code(4, "audit query --logs archive current");
    assert!(message.contains("nodes 1, 2, 3 are absent or lack their newest file"), "{message}");
    for arguments in [
        "--logs archive current open",
        "--logs archive current open/2",
        "--logs archive current --until 2020-01-01",
        "--logs archive current --since 2999-01-01",
        "--logs volume/2 volume/3 current/4 current/5",
    ] {
        workspace.run_command(&format!("audit query {arguments}"));
    }
}

/// The checkpoints before and after a rotation can have the same time. The archive's last one is then
/// as new as the volume's last one of that incarnation, as is that of these copies without a ring.
#[tokio::test(flavor = "multi_thread")]
async fn query_accepts_logs_that_replacements_continue_after_a_rotation() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let load_key =
        |node_id| SigningKey::from_seed(open_directory(&cluster, node_id).get_incarnation_seed());
    let get_directory = |name: &str, node_id| workspace.get_path(&format!("{name}/{node_id}"));
    for node_id in 1..=3 {
        let path = find_log_file(&workspace, &node_id.into());
        wait_until("the log has a checkpoint", || {
            fs::read_to_string(&path).unwrap().contains(r#","checkpoint":"#)
        });
        cluster.kill_node(NodeId(node_id)).await.unwrap();
        let [volume, archive] = ["volume", "archive"].map(|name| get_directory(name, node_id));
        fs::create_dir_all(&volume).unwrap();
        fs::rename(path.parent().unwrap(), &volume).unwrap();
        fs::create_dir_all(&archive).unwrap();
        for path in list_log_files(&volume).unwrap().iter().map(|file| file.get_path()) {
            fs::copy(&path, archive.join(path.file_name().unwrap())).unwrap();
        }
        cluster.destroy_node(NodeId(node_id)).await.unwrap();
        cluster.replace_node(NodeId(node_id)).await.unwrap();
        workspace.run_command("cluster status --wait=5m");
    }
    cluster.kill_all_nodes();
    (1..=5).for_each(|node_id| extend_log(&get_directory("volume", node_id), load_key(node_id)));
    workspace.run_command("audit query --logs volume");
    workspace.run_command("audit query --logs archive volume");
    workspace.expect_error(4, "audit query --logs archive volume/4 volume/5", "nodes 1, 2, 3 are");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_reports_three_archives_whose_nodes_have_started_another_log() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_all_nodes();
    for name in ["archive", "current"] {
        // The times of the two logs' checkpoints must differ.
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        for node_id in 1..=3 {
            let key =
                SigningKey::from_seed(open_directory(&cluster, node_id).get_incarnation_seed());
            let directory = workspace.get_path(&format!("{name}/{node_id}"));
            fs::create_dir_all(&directory).unwrap();
            extend_log(&directory, key);
        }
    }
    workspace.run_command("audit query --logs archive current");
    for node_id in 1..=3 {
        let files = list_log_files(&workspace.get_path(&format!("archive/{node_id}"))).unwrap();
        files.last().unwrap().remove().unwrap();
    }
    let (_, message) = workspace.run_with_code(4, "audit query --logs archive current");
    let since = message.split_once("--since ").unwrap().1.split(' ').next().unwrap();
    workspace.run_command(&format!("audit query --logs archive current --since {since}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_request_id_hides_no_other_key_payload_or_path() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [first, second] = [(); 2].map(|()| workspace.run_command("key create --scheme bip340"));
    for arguments in [
        format!("{first} --message 01"),
        format!("{first} --message 02"),
        format!("{first} --message 01 --derivation-path m/1"),
        format!("{second} --message 01"),
        format!("{first} --message {}", "ab".repeat(200)),
        format!("{first} --message {}", "cd".repeat(200)),
    ] {
        workspace.run_command(&format!("sign {arguments} --request-id {UUID}"));
    }
    wait_for_checkpoints(&workspace, 6);
    cluster.kill_all_nodes();
    let rows = run_for_rows(&workspace, 0, &format!("audit query --request-id {UUID} --logs ."));
    assert_eq!(rows.len(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn event_after_a_damaged_line_has_a_row_without_a_witness() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(&format!("sign {key_id} --message c0ffee"));
    let [row] = wait_for_checkpoints(&workspace, 1).try_into().unwrap();
    cluster.kill_all_nodes();
    let path = find_log_file(&workspace, &row["logged_by"][0]);
    let insert_damage = |line: &str| match line.contains(r#""event":"signed""#) {
        true => format!("damage\n{line}\n"),
        false => format!("{line}\n"),
    };
    let text: String = fs::read_to_string(&path).unwrap().lines().map(insert_damage).collect();
    fs::write(&path, text).unwrap();
    let query = format!("audit query --logs node-{}", row["logged_by"][0]);
    let [found] = run_for_rows(&workspace, 4, &query).try_into().unwrap();
    assert_eq!((&found["item_hash"], &found["logged_by"]), (&row["item_hash"], &json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn history_names_the_approvers_of_each_change_after_their_retirement() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command("key create --scheme ed25519 --count 3");
    workspace.write_file("keys.txt", workspace.run_command("key list"));
    assert!(workspace.run_command("key refresh --keys-from keys.txt").contains(" 3"));
    let disabling = workspace.run_json(&format!("key disable --keys-from keys.txt {APPROVAL}"));
    assert_eq!(workspace.run_command("key list --status disabled").lines().count(), 3);
    let [first, second] =
        ["a", "b"].map(|name| workspace.run_command(&format!("operator keygen {name}.key")));
    let rotation = workspace.run_json(&format!(
        "operator rotate --operator {first} --operator {second} {APPROVAL} --operator-key a.key --operator-key b.key"
    ));
    cluster.kill_node(NodeId(1)).await.unwrap();
    let entries = run_for_rows(&workspace, 0, "--cluster outdated.json cluster history");
    assert!(entries[0]["effects"][0].as_str().unwrap().starts_with("Create a cluster"));
    let [.., previous, last] = &entries[..] else { panic!("{entries:?}") };
    for (entry, report, approver_count) in [(previous, disabling, 2), (last, rotation, 4)] {
        assert_eq!((&entry["digest"], &entry["effects"]), (&report["digest"], &report["effects"]));
        let approvers = entry["approved_by"].as_array().unwrap();
        assert_eq!(approvers.len(), approver_count);
        assert!(approvers.contains(&entry["submitted_by"]));
        assert!(approvers.iter().any(|other| other["public_key"] == report["approved_by"][0]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn query_reports_a_numbered_backup_but_no_temporary_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_all_nodes();
    let key = SigningKey::from_seed(open_directory(&cluster, 1).get_incarnation_seed());
    extend_log(&workspace.get_path("archive"), key);
    let name = format!("audit-{:020}.jsonl", 0);
    for suffix in ["tmp", "zst.tmp", "changed-1799500000000", "zst.sha256"] {
        workspace.write_file(&format!("archive/{name}.{suffix}"), "partial");
    }
    workspace.run_command("audit query --logs archive");
    let backup_path = workspace.get_path(&format!("archive/{name}.zst.~1~"));
    fs::copy(backup_path.with_extension(""), &backup_path).unwrap();
    workspace.expect_error(4, "audit query --logs archive", ".zst.~1~\" was not read");
    fs::create_dir(workspace.get_path("archive/1")).unwrap();
    fs::rename(backup_path, workspace.get_path(&format!("archive/1/{name}.zst"))).unwrap();
    workspace.run_command("audit query --logs archive");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_reports_three_logs_restored_within_their_open_files() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let paths = [1, 2, 3, 4, 5].map(|node_id| find_log_file(&workspace, &node_id.into()));
    let backups = paths.each_ref().map(|path| fs::read(path).unwrap());
    workspace.run_command(&format!("sign {key_id} --message c0ffee"));
    let [row] = wait_for_checkpoints(&workspace, 1).try_into().unwrap();
    let signers: Vec<usize> = serde_json::from_value(row["logged_by"].clone()).unwrap();
    // On a slow machine, the backups have the first checkpoints, and the peers log the next after 60 s.
    let parse_lines = |bytes: &[u8]| -> Vec<Value> {
        bytes.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice).collect()
    };
    wait_until("each node has logged a checkpoint that follows each signer's backup", || {
        paths.iter().zip(1..).all(|(path, node_id)| {
            let lines = parse_lines(&fs::read(path).unwrap());
            signers.iter().filter(|signer| **signer != node_id).all(|signer| {
                let backup = parse_lines(&backups[signer - 1]);
                let last_sequence = backup.last().and_then(|line| line["sequence"].as_u64());
                lines.iter().map(|line| &line["event"]).any(|event| {
                    event["node_id"] == *signer
                        && event["checkpoint"]["sequence"].as_u64() > last_sequence
                })
            })
        })
    });
    cluster.kill_all_nodes();
    for node_id in &signers[..3] {
        workspace.run_command("audit query --logs .");
        fs::write(&paths[node_id - 1], &backups[node_id - 1]).unwrap();
    }
    let query_with_advice = |option: &str| {
        let (_, message) = workspace.run_with_code(4, "audit query --logs .");
        let time = message.split_once(option).expect(&message).1.split(' ').next().unwrap();
        workspace.run_command(&format!("audit query --logs . {option}{time}"));
    };
    query_with_advice("--until ");

    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    wait_until("each log has a checkpoint after its restart", || {
        paths.iter().map(|path| fs::read_to_string(path).unwrap()).all(|text| {
            text.split_once(r#""restart":"#)
                .is_some_and(|(_, rest)| rest.contains(r#","checkpoint":{"time_ms""#))
        })
    });
    query_with_advice("--since ");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_reports_three_copies_without_their_rings_or_ends() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let paths = [1, 2, 3, 4, 5].map(|node_id| find_log_file(&workspace, &node_id.into()));
    let read_logs = || paths.each_ref().map(|path| fs::read_to_string(path).unwrap());
    let write_logs = |texts: &[String]| {
        paths.iter().zip(texts).for_each(|(path, text)| fs::write(path, text).unwrap());
    };
    wait_until("each log has a checkpoint", || {
        read_logs().iter().all(|text| text.contains(r#","checkpoint":"#))
    });
    let early_logs = read_logs();
    // The second record of each ring shows that its log has synced the first.
    for row_count in [20, 40] {
        workspace.write_file("batch.csv", format!("key_id,message\n{key_id},01\n"));
        (0..20).for_each(|_| drop(workspace.run_command("sign --batch batch.csv")));
        wait_for_checkpoints(&workspace, row_count);
    }
    cluster.kill_all_nodes();
    let (logs, query) = (read_logs(), "audit query --logs .");
    let expect_missing_rows = || {
        let (_, message) = workspace.run_with_code(4, query);
        let time = message.split_once("--until ").expect(&message).1.split(' ').next().unwrap();
        workspace.run_command(&format!("{query} --until {time}"));
    };
    write_logs(&early_logs);
    expect_missing_rows();
    write_logs(&logs);
    let ring_paths = paths.each_ref().map(|path| path.with_file_name(".ring"));
    let rings = ring_paths.each_ref().map(|path| fs::read(path).unwrap());
    for path in &paths[..3] {
        workspace.run_command(query);
        fs::remove_file(path.with_file_name(".ring")).unwrap();
    }
    expect_missing_rows();

    // A start records that the ring is missing.
    let run_nodes = async || {
        crate::audit_device::start_nodes(&cluster).await;
        crate::audit_device::stop_nodes(&cluster, rustix::process::Signal::TERM).await;
    };
    run_nodes().await;
    let (_, message) = workspace.run_with_code(4, query);
    let time = message.split_once("--since ").expect(&message).1.split(' ').next().unwrap();
    workspace.run_command(&format!("{query} --since {time}"));

    // A stop removes the ring.
    let write_rings = || {
        ring_paths.iter().zip(&rings).for_each(|(path, ring)| fs::write(path, ring).unwrap());
    };
    write_rings();
    write_logs(&logs);
    run_nodes().await;
    assert_eq!(run_for_rows(&workspace, 0, query).len(), 40);
    write_logs(&early_logs);
    expect_missing_rows();

    // A start records that the ring is newer than the log.
    write_rings();
    run_nodes().await;
    workspace.expect_error(4, query, "--since ");
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_copy_does_not_hide_a_start_without_the_ring() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let paths = [1, 2, 3, 4, 5].map(|node_id| find_log_file(&workspace, &node_id.into()));
    wait_until("each log has a checkpoint", || {
        paths.iter().all(|path| fs::read_to_string(path).unwrap().contains(r#""is_final":false"#))
    });
    let script = "for id in 1 2 3 4 5; do cp -a node-$id/data/audit copy-$id; done";
    cluster.get_node_ids().into_iter().for_each(|node_id| cluster.pause_node(node_id).unwrap());
    crate::reseal::run_shell(&workspace, script);
    cluster.get_node_ids().into_iter().for_each(|node_id| cluster.resume_node(node_id).unwrap());
    workspace.run_command(&format!("sign {key_id} --message 01"));

    // A power loss discards the unsynced lines, and the logs then move without their rings.
    crate::audit_device::stop_nodes(&cluster, rustix::process::Signal::KILL).await;
    let script = "for id in 1 2 3 4 5; do cp copy-$id/audit-* node-$id/data/audit; done";
    crate::reseal::run_shell(&workspace, &format!("{script}; rm node-*/data/audit/.ring"));
    crate::audit_device::start_nodes(&cluster).await;
    crate::audit_device::stop_nodes(&cluster, rustix::process::Signal::TERM).await;
    workspace.expect_error(4, "audit query --logs .", "--since ");
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_does_not_hide_a_start_without_the_ring() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let paths = [1, 2, 3, 4, 5].map(|node_id| find_log_file(&workspace, &node_id.into()));
    wait_until("each log has a checkpoint", || {
        paths.iter().all(|path| fs::read_to_string(path).unwrap().contains(r#""is_final":false"#))
    });
    crate::audit_device::stop_nodes(&cluster, rustix::process::Signal::KILL).await;
    // A restore from the closed files has neither their successor nor the ring.
    for path in &paths {
        let files = list_log_files(path.parent().unwrap()).unwrap();
        files[0].compress().unwrap();
        fs::remove_file(path.with_file_name(".ring")).unwrap();
    }
    crate::audit_device::start_nodes(&cluster).await;
    crate::audit_device::stop_nodes(&cluster, rustix::process::Signal::TERM).await;
    let script =
        "for id in 1 2 3 4 5; do mkdir copy-$id; mv node-$id/data/audit/*.zst copy-$id; done";
    crate::reseal::run_shell(&workspace, script);
    let query = "audit query --logs .";
    let (_, message) = workspace.run_with_code(4, query);
    let time = message.split_once("--since ").expect(&message).1.split(' ').next().unwrap();
    workspace.run_command(&format!("{query} --since {time}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn row_without_a_checkpoint_names_the_logs_that_have_it() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(&format!("sign {key_id} --message c0ffee"));
    let [row] = wait_for_checkpoints(&workspace, 1).try_into().unwrap();
    cluster.kill_all_nodes();
    let node_id = &row["logged_by"][0];
    let path = find_log_file(&workspace, node_id);
    let text = fs::read_to_string(&path).unwrap();
    let offset = text.find(r#""event":"signed""#).unwrap();
    let (lines, later_lines) = text.split_at(offset);
    fs::write(&path, format!("{lines}{}\n", later_lines.lines().next().unwrap())).unwrap();
    let output = workspace.run_command(&format!("audit query --logs node-{node_id}"));
    // An earlier checkpoint can cover the `authorized` event.
    let is_named = |name| output.ends_with(&format!(" {name}={node_id} logged_by=none verified"));
    assert!(is_named("pending_by") || is_named("authorized_by"), "{output}");

    std::os::unix::fs::symlink("absent", workspace.get_path("link")).unwrap();
    assert_eq!(run_for_rows(&workspace, 4, "audit query --logs .").len(), 1);
}

/// The open bugs of `docs/known-issues.md`. Each test expects its failure.
mod known_issues {
    use rustix::process::Signal;

    use super::*;
    use crate::audit_device::{start_nodes, stop_nodes};
    use crate::reseal::run_shell;

    fn has_row_or_error(workspace: &Workspace, command: &str) -> bool {
        let output = workspace.build_command(command).output().unwrap();
        output.status.code() == Some(4) || !output.stdout.is_empty()
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: audit query misses a restore of all logs")]
    async fn query_reports_a_restore_of_all_logs() {
        let workspace = Workspace::new();
        let cluster = workspace.start_cluster(5).await;
        let key_id = workspace.run_command("key create --scheme ed25519");
        stop_nodes(&cluster, Signal::TERM).await;
        run_shell(&workspace, "tar -cf backup.tar node-*/data");
        start_nodes(&cluster).await;
        workspace.run_command(&format!("sign {key_id} --message 01"));
        stop_nodes(&cluster, Signal::TERM).await;
        run_shell(&workspace, "rm -r node-*/data; tar -xf backup.tar");
        start_nodes(&cluster).await;
        assert!(
            has_row_or_error(&workspace, "audit query --logs ."),
            "known issue: audit query misses a restore of all logs"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: audit query misses 3 omitted logs")]
    async fn query_reports_three_omitted_logs() {
        let workspace = Workspace::new();
        let cluster = workspace.start_cluster(5).await;
        let key_id = workspace.run_command("key create --scheme ed25519");
        for node_id in [4, 5] {
            cluster.kill_node(NodeId(node_id)).await.unwrap();
        }
        workspace.run_command(&format!("sign {key_id} --message 01"));
        assert!(
            has_row_or_error(&workspace, "audit query --logs node-4 node-5"),
            "known issue: audit query misses 3 omitted logs"
        );
    }
}
