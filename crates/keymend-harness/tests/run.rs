//! Runs the harness on real node processes.
//!
//! The tests use the `keymend` executable beside the harness, which `cargo test --workspace` builds.

#![allow(clippy::unwrap_used, reason = "a failure in a helper fails the test")]

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

/// `CARGO_BIN_EXE_keymend-harness` has a hyphen, so a shell script as rustc wrapper drops it.
fn find_executable(name: &str) -> PathBuf {
    std::env::current_exe().unwrap().parent().unwrap().with_file_name(name)
}

fn run_scenario(text: &str, directory: &Path, options: &[&str]) -> (Option<i32>, String) {
    let path = directory.join("scenario.toml");
    fs::write(&path, text).unwrap();
    let mut command = Command::new(find_executable("keymend-harness"));
    let output = command
        .arg("run")
        .arg(path)
        .arg("--output-dir")
        .arg(directory)
        .args(options)
        .output()
        .unwrap();
    (output.status.code(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

#[test]
fn passes_a_small_scenario_with_every_operation_and_fault() {
    let directory = tempfile::tempdir().unwrap();
    let (code, output) = run_scenario(include_str!("small.toml"), directory.path(), &[]);
    assert_eq!(code, Some(0), "{output}");
    let report = read_report(directory.path());
    let count_items = |operation: &str| report[operation]["requested"].as_u64().unwrap();
    let counts = ["sign", "get_key", "create_key", "refresh_key"].map(count_items);
    assert!(counts.iter().all(|count| *count > 0), "{counts:?}");
    let recoveries = report["recoveries"].as_array().unwrap();
    let has_shares = |recovery: &Value| recovery["share_count"].as_u64().unwrap() > 0;
    assert!(recoveries.len() == 2 && recoveries.iter().all(has_shares), "{output}");
    let history = fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    assert_eq!(history.lines().count() as u64, counts.iter().sum::<u64>());
    assert!(
        fs::read_to_string(directory.path().join("timeline.svg")).unwrap().contains("destroy 1")
    );
}

#[test]
fn signs_with_derived_keys_for_two_clients_over_limited_links() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "
        seed = 1
        duration_s = 1
        cluster = { node_count = 5, zone_count = 3, node_mbit_s = 100 }
        keys = { count = 30, schemes = { ed25519 = 1, bip340 = 1, ecdsa-secp256k1 = 1 } }
        load = [
            { operation = 'sign', rate = 50, client = 'first', derivation = true },
            { operation = 'sign', rate = 20, client = 'second', best_effort = true },
        ]
        expect = { min_best_effort_rate = 1000 }";
    let options = ["--node-setting", "log_format=json"];
    let (code, output) = run_scenario(scenario, directory.path(), &options);
    let report = read_report(directory.path());
    assert_eq!(code, Some(1), "{output}");
    assert_eq!(report["violation_counts"], serde_json::json!({ "best_effort_too_slow": 1 }));
    let read_file = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    assert!(read_file("logs/node-1.log").starts_with('{'));
    let mut best_effort_count = 0;
    for line in read_file("history.jsonl").lines() {
        let item: Value = serde_json::from_str(line).unwrap();
        best_effort_count += u64::from(item["best_effort"] == true);
        let is_derived = item["best_effort"].is_null() && item["scheme"] != "ed25519";
        assert_eq!(item["derivation_path"].is_array(), is_derived, "{line}");
    }
    assert!(best_effort_count > 0 && report["sign_best_effort"]["requested"] == best_effort_count);
    assert!(report["attempt_count"].as_u64() >= report["sign"]["succeeded"].as_u64(), "{output}");
    let frame_bytes = report["node_counters"]["peer_received_bytes"].as_f64().unwrap();
    let ratio = report["peer_bytes"].as_f64().unwrap() / frame_bytes;
    assert!((0.5..2.0).contains(&ratio), "{ratio}");
}

/// P2: the run fails unless the kill follows a report and precedes the last write.
#[test]
fn kills_a_node_during_a_recovery_without_a_rate_limit() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "
        seed = 1
        duration_s = 1
        cluster = { node_count = 5, zone_count = 3 }
        keys = { count = 6000, schemes = { ed25519 = 1 } }
        load = [{ operation = 'sign', rate = 10 }]
        fault = [
            { at_s = 0.1, action = 'replace', nodes = [1] },
            { when_recovered = { node = 1, fraction = 0.2 }, action = 'kill', nodes = [1] },
            { when_recovered = { node = 1, fraction = 0.2 }, action = 'restart', nodes = [1] },
        ]";
    let (code, output) = run_scenario(scenario, directory.path(), &[]);
    assert_eq!(code, Some(0), "{output}");
}

/// R4, R5 and R7, on real processes and files. The harness builds the executable with the tap.
#[test]
fn survives_power_loss_without_a_leak_or_an_alarm() {
    let directory = tempfile::tempdir().unwrap();
    let options = ["--scan", "--sync-delay-ms=100"];
    let (code, output) = run_scenario(include_str!("scan.toml"), directory.path(), &options);
    let report = read_report(directory.path());
    assert!(code == Some(0), "{}\n{output}", report["violation_counts"]);
    assert!(report["recoveries"][0]["share_count"].as_u64() > Some(0), "{output}");
    let scan = &report["scan"];
    assert_eq!(scan["scanned_bytes_by_kind"].as_object().unwrap().len(), 8, "{scan}");
    for name in
        ["own_share_count", "own_link_secret_count", "own_seed_count", "own_vole_secret_count"]
    {
        assert!(scan[name].as_u64() > Some(0), "{scan}");
    }
    // Each kind of source has 9 or 12 shares, a sub-share and both kinds of contribution.
    assert_eq!(scan["planted_found_count"], 2 * 12 + 6 * 15, "{scan}");
}

/// The stores exceed the entries that a start verifies at once.
#[test]
fn keys_that_are_dealt_offline_sign_and_are_repaired() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "
        seed = 4
        duration_s = 1
        cluster = { node_count = 5, zone_count = 3 }
        keys = { count = 20000, deal_offline = true, schemes = { ed25519 = 1, bip340 = 1, ecdsa-secp256k1 = 1 } }
        load = [{ operation = 'sign', rate = 50 }]
        fault = [{ at_s = 0.2, action = 'replace', nodes = [1] }]";
    let (code, output) = run_scenario(scenario, directory.path(), &[]);
    let report = read_report(directory.path());
    assert!(code == Some(0), "{}\n{output}", report["violation_counts"]);
    assert!(
        report["recoveries"][0]["share_count"].as_u64() == Some(20_000),
        "{}",
        report["recoveries"]
    );
}

/// P3, X2
#[test]
fn scan_finds_no_secret_after_an_import_and_a_backup() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "
        seed = 3
        duration_s = 1
        cluster = { node_count = 6, zone_count = 3 }
        keys = { count = 30, imported_count = 30, schemes = { ecdsa-secp256k1 = 1 } }
        load = [{ operation = 'sign', rate = 10 }]
        fault = [{ at_s = 0.2, action = 'replace', nodes = [1] }]";
    let (code, output) = run_scenario(scenario, directory.path(), &["--scan"]);
    let report = read_report(directory.path());
    assert!(code == Some(0), "{}\n{output}", report["violation_counts"]);
    assert!(report["scan"]["own_share_count"].as_u64() >= Some(150), "{}", report["scan"]);
}

#[test]
fn reports_a_node_that_exits_and_a_fault_that_cannot_be_executed() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "
        seed = 1
        duration_s = 0.1
        cluster = { node_count = 5, zone_count = 3 }
        keys = { count = 0, schemes = { ed25519 = 1 } }
        fault = [
            { at_s = 0, action = 'restart', nodes = [1] },
            { at_s = 0, action = 'corrupt_disk', nodes = [2] },
        ]";
    // The second `node run --config PATH` of a node fails.
    let script = format!(
        "#!/bin/sh\n[ \"$2\" != run ] || mkdir \"$4.started\" || exit 3\nexec '{}' \"$@\"\n",
        find_executable("keymend").display()
    );
    let binary = directory.path().join("keymend");
    fs::write(&binary, script).unwrap();
    fs::set_permissions(&binary, Permissions::from_mode(0o700)).unwrap();
    let options = ["--binary", binary.to_str().unwrap()];
    let (code, output) = run_scenario(scenario, directory.path(), &options);
    assert_eq!(code, Some(1), "{output}");
    let counts = &read_report(directory.path())["violation_counts"];
    assert_eq!(*counts, serde_json::json!({ "node_exited": 1, "run_failed": 1 }), "{output}");
}

#[test]
fn exits_with_1_on_a_violation_and_with_2_on_a_usage_error() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "
        seed = 1
        duration_s = 0.5
        cluster = { node_count = 5, zone_count = 3 }
        keys = { count = 5, schemes = { ed25519 = 1 } }
        load = [{ operation = 'sign', rate = 20 }]
        expect = { max_latency_ms = 0 }";
    let (code, output) = run_scenario(scenario, directory.path(), &[]);
    assert_eq!(code, Some(1), "{output}");
    let report = read_report(directory.path());
    assert_eq!(report["violation_counts"]["latency_exceeded"], report["sign"]["requested"]);

    let (code, output) =
        run_scenario(&scenario.replace("rate = 20", "rate = -1"), directory.path(), &[]);
    assert!(code == Some(2) && output.contains("rate is -1"), "{output}");
}
