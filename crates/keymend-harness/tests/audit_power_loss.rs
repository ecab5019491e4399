//! T4: a signature that a client has received stays in 3 audit logs when all nodes lose their power.

#![allow(clippy::unwrap_used, reason = "a failure in a helper fails the test")]

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::process::Command;

use serde_json::Value;

/// The ring wraps before the first power loss, and the second one interrupts its replay. The slow
/// disks keep a signature that did not wait for its event ahead of that event.
const SCENARIO: &str = "
    seed = 1
    duration_s = 8
    keys = { count = 30, schemes = { ed25519 = 0.2, bip340 = 0.2, ecdsa-secp256k1 = 0.6 } }
    load = [{ operation = 'sign', rate = RATE, end_s = 6, message_bytes = [32, 32] }]
    fault = [
        { at_s = 0, action = 'slow_disk', sync_delay_ms = DELAY, nodes = [1, 2, 3, 4, 5] },
        { at_s = 5.9, action = 'power_loss', nodes = [1, 2, 3, 4, 5] },
        { at_s = 6.1, action = 'restart', nodes = [1, 2, 3, 4, 5] },
        { at_s = 6.2, action = 'power_loss', nodes = [1, 2, 3, 4, 5] },
        { at_s = 6.5, action = 'restart', nodes = [1, 2, 3, 4, 5] },
    ]";

fn create_command(name: &str) -> Command {
    Command::new(std::env::current_exe().unwrap().parent().unwrap().with_file_name(name))
}

fn parse_lines(bytes: &[u8]) -> impl Iterator<Item = Value> {
    serde_json::Deserializer::from_slice(bytes).into_iter().map(Result::unwrap)
}

fn check_logs_after_power_loss(audit_settings: &str, sync_delay_ms: u32, rate: u32) {
    let directory = tempfile::tempdir().unwrap();
    let settings = format!("node_settings = {{ audit = {{ {audit_settings} }} }}");
    let scenario = format!("cluster = {{ node_count = 5, zone_count = 3, {settings} }}{SCENARIO}");
    let scenario =
        scenario.replace("DELAY", &sync_delay_ms.to_string()).replace("RATE", &rate.to_string());
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    let mut harness = create_command("keymend-harness");
    harness.args(["run", "scenario.toml", "--keep-data", "--output-dir", "."]);
    let output = harness.current_dir(&directory).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let read_file = |name: &str| fs::read(directory.path().join(name)).unwrap();
    let count_nodes_with_message = |message: &str| {
        let logs = (1..=5).map(|node_id| read_file(&format!("logs/node-{node_id}.log")));
        logs.filter(|log| String::from_utf8_lossy(log).contains(message)).count()
    };
    let replay_count = count_nodes_with_message("in the ring of an earlier process");
    assert!(replay_count > 0, "no ring was replayed");

    let mut paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    let cluster_path = paths.find(|path| path.join("cluster").exists()).unwrap().join("cluster");
    let mut query = create_command("keymend");
    query.args(["audit", "query", "--json", "--logs", "."]).current_dir(cluster_path);
    let output = query.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows = parse_lines(&output.stdout).filter(|row| row["verification"] == "verified");
    let log_counts = HashMap::<_, usize>::from_iter(rows.map(|row| {
        let payload = row["request"]["payload"].as_object().unwrap().values().next().unwrap();
        let node_lists = ["logged_by", "authorized_by"].map(|name| row[name].as_array().unwrap());
        (payload.to_string(), node_lists.map(Vec::len).iter().sum())
    }));

    let history = read_file("history.jsonl");
    let items = Vec::from_iter(parse_lines(&history).filter(|item| item["signature"].is_string()));
    for item in &items {
        let [start_ms, end_ms] =
            ["scheduled_ms", "finished_ms"].map(|name| item[name].as_f64().unwrap());
        // The last process may not have covered its own events with a checkpoint yet.
        let min_log_count = if end_ms < 6500.0 { 3 } else { 0 };
        let log_count = log_counts.get(&item["message"].to_string());
        assert!(log_count >= Some(&min_log_count), "{log_count:?} logs have {item}");
        let has_waited = end_ms - start_ms >= sync_delay_ms.into();
        assert!(start_ms < 100.0 || has_waited, "{item} preceded its sync");
    }
    let schemes = BTreeSet::from_iter(items.iter().map(|item| item["scheme"].to_string()));
    assert!(items.len() > 400 && schemes.len() == 3, "{} items of {schemes:?}", items.len());
}

#[test]
fn received_signature_stays_in_three_logs_with_io_uring() {
    check_logs_after_power_loss("", 10, 100);
}

/// Writes of this duration overlap.
#[test]
fn received_signature_stays_in_three_logs_with_several_writes_in_flight() {
    check_logs_after_power_loss("", 3, 250);
}

#[test]
fn received_signature_stays_in_three_logs_with_a_thread_and_rotations() {
    check_logs_after_power_loss("use_io_uring = false, max_file_size = 60000", 10, 100);
}
