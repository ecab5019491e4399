//! Shows the effect of each degradation and resource setting on real node processes.
//!
//! A busy machine only adds time, so the assertions on latency are lower bounds.

#![allow(clippy::unwrap_used, reason = "a failure in a helper fails the test")]

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsStr;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use procfs::process::Process;
use serde_json::Value;
use tempfile::TempDir;

/// A harness process whose load has started.
struct Run {
    directory: TempDir,
    harness: Child,
}

fn find_executable(name: &str) -> PathBuf {
    std::env::current_exe().unwrap().parent().unwrap().with_file_name(name)
}

/// Returns the arguments that run 5 nodes with `cluster_fields` and the top-level `fields`.
fn write_scenario(directory: &Path, cluster_fields: &str, fields: &str) -> [PathBuf; 5] {
    let text = format!(
        "seed = 1
         cluster = {{ node_count = 5, zone_count = 3{cluster_fields} }}
         keys = {{ count = 20, schemes = {{ ed25519 = 1 }} }}
         {fields}"
    );
    let path = directory.join("scenario.toml");
    fs::write(&path, text).unwrap();
    ["run".into(), path, "--keep-data".into(), "--output-dir".into(), directory.into()]
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

impl Run {
    fn start(cluster_fields: &str, fields: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new(find_executable("keymend-harness"));
        command.args(write_scenario(directory.path(), cluster_fields, fields));
        let mut harness = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(harness.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
        let lines = lines.take_while(|line| !line.starts_with("running the load"));
        lines.for_each(|line| eprintln!("{line}"));
        Self { directory, harness }
    }

    fn find_cluster_directory(&self) -> PathBuf {
        let paths = fs::read_dir(self.directory.path()).unwrap();
        let mut paths = paths.map(|entry| entry.unwrap().path().join("cluster"));
        paths.find(|path| path.exists()).unwrap()
    }

    /// Returns `None` between two processes of `node`.
    fn find_process(&self, node: u32) -> Option<Process> {
        let path = self.find_cluster_directory().join(format!("node-{node}/process.json"));
        let identity: Value = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
        Process::new(identity["pid"].as_i64()? as i32).ok()
    }

    /// Calls `sample` every 7 ms until the harness exits.
    fn collect_samples<T>(&mut self, sample: impl Fn(&Self) -> Option<T>) -> Vec<T> {
        let mut samples = Vec::new();
        while self.harness.try_wait().unwrap().is_none() {
            samples.extend(sample(self));
            std::thread::sleep(Duration::from_millis(7));
        }
        samples
    }

    /// Requires that the run passes, and returns its report.
    fn wait_for_report(&mut self) -> Value {
        let status = self.harness.wait().unwrap();
        let report = read_json(&self.directory.path().join("report.json"));
        assert!(status.success(), "{status}: {}", report["violations"]);
        report
    }

    /// Returns the start and end of each successful item that was scheduled from the end of the
    /// first action until `heal`, and the time of `heal`.
    fn list_degraded_items(&mut self) -> (Vec<[f64; 2]>, f64) {
        let report = self.wait_for_report();
        let list_times = |is_heal: bool| {
            let faults = report["faults"].as_array().unwrap().iter();
            let faults = faults.filter(move |fault| (fault["action"] == "heal") == is_heal);
            faults.map(|fault| fault["at_ms"].as_f64().unwrap())
        };
        let start_ms = list_times(false).next_back().unwrap();
        let heal_ms = list_times(true).next().unwrap();
        let history = fs::read_to_string(self.directory.path().join("history.jsonl")).unwrap();
        let items: Vec<_> = (history.lines().map(|line| serde_json::from_str(line).unwrap()))
            .filter(|item: &Value| item["error"].is_null())
            .map(|item| ["scheduled_ms", "finished_ms"].map(|name| item[name].as_f64().unwrap()))
            .filter(|[scheduled_ms, _]| (start_ms..heal_ms).contains(scheduled_ms))
            .collect();
        assert!(!items.is_empty(), "no item succeeded: {report}");
        (items, heal_ms)
    }

    /// Requires that each of these items took `min_latency_ms`, unless it ended after `heal`.
    fn assert_min_latency(&mut self, min_latency_ms: f64) {
        let (items, heal_ms) = self.list_degraded_items();
        for [scheduled_ms, finished_ms] in items {
            let earliest_ms = heal_ms.min(scheduled_ms + min_latency_ms);
            assert!(finished_ms >= earliest_ms, "from {scheduled_ms} to {finished_ms} ms");
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        drop((self.harness.kill(), self.harness.wait()));
    }
}

#[test]
fn slow_disk_delays_each_creation() {
    let fields = "
        duration_s = 4
        load = [{ operation = 'create_key', rate = 10 }]
        fault = [{ at_s = 0, action = 'slow_disk', sync_delay_ms = 300, nodes = [1, 2, 3, 4, 5] }]";
    Run::start("", fields).assert_min_latency(300.0);
}

#[test]
fn throttle_cpu_stops_the_process_and_does_not_end_a_pause() {
    let fields = "
        duration_s = 4
        load = [{ operation = 'sign', rate = 20 }]
        fault = [
            { at_s = 0, action = 'throttle_cpu', cpu_percent = 20, nodes = [1, 2] },
            { at_s = 0, action = 'pause', nodes = [2] },
            { at_s = 3, action = 'heal' },
        ]";
    let mut run = Run::start("", fields);
    let samples = run.collect_samples(|run| {
        let is_stopped = |node| Some(run.find_process(node)?.stat().ok()?.state == 'T');
        Some([is_stopped(1)?, is_stopped(2)?, is_stopped(3)?])
    });
    run.wait_for_report();
    let last_index = samples.iter().rposition(|sample| sample[0]).unwrap();
    let first_index = samples.iter().position(|sample| sample[1]).unwrap();
    let throttled = &samples[first_index..=last_index];
    let [throttled_fraction, paused_fraction, running_fraction] = [0, 1, 2].map(|index| {
        throttled.iter().filter(|sample| sample[index]).count() as f64 / throttled.len() as f64
    });
    assert!((0.5..0.95).contains(&throttled_fraction), "{throttled_fraction}");
    assert_eq!((paused_fraction, running_fraction), (1.0, 0.0));
    assert!(samples[last_index + 1..].contains(&[false, true, false]));
}

#[test]
fn cores_per_node_confines_every_thread_of_each_process() {
    let fields = "
        duration_s = 3
        fault = [{ at_s = 1.5, action = 'restart', nodes = [1] }]";
    let mut run = Run::start(", cores_per_node = 1", fields);
    let samples = run.collect_samples(|run| {
        let process = run.find_process(1)?;
        let statuses = process.tasks().ok()?.filter_map(|task| task.ok()?.status().ok());
        let ranges: BTreeSet<_> = statuses.flat_map(|status| status.cpus_allowed_list).collect();
        Some((process.pid, Vec::from_iter(ranges))).filter(|(_, ranges)| !ranges.is_empty())
    });
    let report = run.wait_for_report();
    assert!(report["steal_s"].is_f64(), "{report}");
    let (first, last) = (&samples[0], samples.last().unwrap());
    let core = first.1[0][0].0;
    assert_ne!(first.0, last.0);
    assert_eq!([&first.1, &last.1], [&[[(core, core)]]; 2]);
}

#[test]
fn client_count_signs_with_each_credential_while_operators_change_clients() {
    let fields = "
        duration_s = 3
        load = [
            { operation = 'sign', rate = 300, client_count = 140 },
            { operation = 'sign', rate = 30, client_count = 2, client = 'named' },
        ]
        fault = [
            { at_s = 0.5, action = 'enroll_client' },
            { at_s = 1.0, action = 'enroll_client' },
            { at_s = 1.5, action = 'revoke_client' },
        ]";
    let mut run = Run::start("", fields);
    let report = run.wait_for_report();
    assert_eq!(report["client_changes"].as_array().unwrap().len(), 3);
    let directory = run.find_cluster_directory();
    let state = keymend_api::ClusterFile::load_state(directory.join("cluster.json")).unwrap();
    let revoked = state.get_clients().values().filter(|client| client.grants.is_empty());
    assert_eq!((state.get_clients().len(), revoked.count()), (144, 1));

    let mut query = Command::new(find_executable("keymend"));
    let output = query.args(["audit", "query", "--json", "--logs", "."]).current_dir(directory);
    let output = String::from_utf8(output.output().unwrap().stdout).unwrap();
    let rows = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let clients: HashSet<_> = rows.filter_map(|row| Some(row.get("client")?.to_string())).collect();
    // More than the 128 SDK instances and the 2 named clients.
    assert!((135..=142).contains(&clients.len()), "{}", clients.len());
}

#[test]
fn runtime_directory_survives_a_kill_but_no_power_loss_or_replacement() {
    let fields = "
        duration_s = 3
        fault = [
            { at_s = 2, action = 'restart', nodes = [1] },
            { at_s = 2, action = 'power_loss', nodes = [2] },
            { at_s = 2, action = 'restart', nodes = [2] },
            { at_s = 2, action = 'replace', nodes = [3] },
        ]";
    let mut run = Run::start("", fields);
    let paths = [1, 2, 3].map(|node| {
        let environment = run.find_process(node).unwrap().environ().unwrap();
        let path = Path::new(&environment[OsStr::new("RUNTIME_DIRECTORY")]).join("marker");
        fs::write(&path, "").unwrap();
        path
    });
    run.wait_for_report();
    assert_eq!(paths.map(|path| path.exists()), [true, false, false]);
}

#[test]
fn exits_with_2_without_the_privileges_for_a_namespace() {
    let directory = tempfile::tempdir().unwrap();
    let fields = "
        duration_s = 1
        fault = [{ at_s = 0, action = 'lose_packets', loss_percent = 1, nodes = [1] }]";
    let mut command = Command::new(find_executable("keymend-harness"));
    if rustix::process::geteuid().is_root() {
        command = Command::new("setpriv");
        command.args(["--bounding-set=-sys_admin", "--inh-caps=-sys_admin"]);
        command.arg(find_executable("keymend-harness"));
    }
    let output = command.args(write_scenario(directory.path(), "", fields)).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(2) && message.contains("CAP_SYS_ADMIN"), "{message}");
}

/// A signature needs a request to a peer, its response, and the response to the client.
#[test]
#[ignore = "needs the privileges to create a network namespace"]
fn delay_applies_to_each_hop_with_and_without_the_proxy() {
    let fields = "
        duration_s = 3
        load = [{ operation = 'sign', rate = 20 }]
        fault = [{ at_s = 0, action = 'delay', delay_ms = 60, jitter_ms = 5, nodes = [1, 2, 3, 4, 5] }]";
    for cluster_fields in ["", ", zone_round_trip_ms = 1"] {
        Run::start(cluster_fields, fields).assert_min_latency(180.0);
    }
}

#[test]
#[ignore = "needs the privileges to create a network namespace"]
fn three_nodes_without_outbound_packets_sign_nothing_until_healed() {
    for action in ["'partition_outbound'", "'lose_packets', loss_percent = 100"] {
        let fields = format!(
            "duration_s = 2
             load = [{{ operation = 'sign', rate = 20, end_s = 1 }}]
             fault = [{{ at_s = 0, action = {action}, nodes = [1, 2, 3] }}, {{ at_s = 1, action = 'heal' }}]"
        );
        Run::start("", &fields).assert_min_latency(f64::INFINITY);
    }
}
