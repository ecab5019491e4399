//! Runs the steps of `remote` on one loopback address.

#![allow(clippy::unwrap_used, reason = "a failure in a helper fails the test")]

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, process, thread};

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;

const SCENARIO: &str = "
    seed = 1
    duration_s = 6
    cluster = { node_count = 5, zone_count = 3 }
    keys = { count = 20, schemes = { ed25519 = 1 } }
    load = [
        { operation = 'sign', rate = 50 },
        { operation = 'sign', rate = 20, client = 'second', best_effort = true },
    ]
    expect = { max_latency_ms = 300 }";
const FIRST_PORT: u16 = 17_000;
const MONITOR_DURATION_S: f64 = 20.0;

/// A step in its own process group, which ends with the test.
struct Step(Child);

impl Step {
    fn spawn(directory: &Path, arguments: &str) -> Self {
        let test_directory = std::env::current_exe().unwrap().parent().unwrap().to_owned();
        let mut command = Command::new(test_directory.with_file_name("keymend-harness"));
        command.arg("remote").args(arguments.split(' ')).current_dir(directory);
        Self(command.process_group(0).stdout(Stdio::piped()).spawn().unwrap())
    }

    fn send_signal(&self, signal: Signal) {
        kill_process_group(Pid::from_child(&self.0), signal).unwrap();
    }

    fn wait_for_exit(mut self) -> Option<i32> {
        let output = std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap();
        print!("{output}");
        self.0.wait().unwrap().code()
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        if self.0.try_wait().unwrap().is_none() {
            self.send_signal(Signal::KILL);
            self.0.wait().unwrap();
        }
    }
}

fn read_unix_s() -> f64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[test]
fn fails_a_stall_of_the_whole_cluster_unless_it_is_declared() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let run_step = |arguments: &str| Step::spawn(directory, arguments).wait_for_exit();
    let [_, high, middle, low] = process::id().to_be_bytes();
    let host = format!("127.{}.{middle}.{low}", 192 + high);
    // Fails if another program has an address, before anything connects to it.
    (FIRST_PORT..FIRST_PORT + 15).for_each(|port| drop(TcpListener::bind((&*host, port)).unwrap()));
    fs::write(directory.join("scenario.toml"), SCENARIO).unwrap();
    let machines = ["a", "a", "b", "b", "c"].iter().zip((FIRST_PORT..).step_by(3));
    let machines: Vec<_> = machines.map(|(zone, port)| format!("{host}:{port},{zone}")).collect();
    let prepare = format!("prepare test --scenario scenario.toml {}", machines.join(" "));
    assert_eq!(run_step(&prepare), Some(0));
    let options = "--data-dir state --output-dir results";
    let nodes = [0, 1, 2, 3, 4]
        .map(|index| Step::spawn(directory, &format!("start test --machine {index} {options}")));
    assert_eq!(run_step("approve test --timeout-s 60"), Some(0));
    assert_eq!(run_step(&format!("create-keys test {options}")), Some(0));

    let started_s = read_unix_s();
    let until_s = started_s + MONITOR_DURATION_S;
    let mut monitor =
        Step::spawn(directory, &format!("monitor test --until {until_s} --output-dir results"));
    let mut line = String::new();
    BufReader::new(monitor.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    assert!(line.ends_with("watching\n"), "{line}");
    let mut load = Step::spawn(directory, &format!("load test {options}"));
    BufReader::new(load.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    thread::sleep(Duration::from_secs(1));
    nodes.iter().for_each(|node| node.send_signal(Signal::STOP));
    thread::sleep(Duration::from_secs(3));
    nodes.iter().for_each(|node| node.send_signal(Signal::CONT));
    assert_eq!([load, monitor].map(Step::wait_for_exit), [Some(0); 2]);

    assert_eq!(run_step("merge results --output-dir report"), Some(1));
    let report: Value =
        serde_json::from_slice(&fs::read(directory.join("report/report.json")).unwrap()).unwrap();
    let counts = &report["violation_counts"];
    assert!(counts["latency_exceeded"].as_u64() > Some(0), "{counts}");
    assert!(counts["undeclared_outage"].as_u64() >= Some(5), "{counts}");

    let intervals = report["intervals"].as_array().unwrap();
    let missed_counts =
        intervals.iter().map(|row| row["guaranteed"]["missed_count"].as_u64().unwrap());
    assert!(Some(missed_counts.sum()) >= counts["latency_exceeded"].as_u64());
    assert!(intervals[0]["best_effort"]["missed_count"].as_u64() > Some(0));
    assert_eq!(report["machines"].as_array().unwrap().len(), 5);
    let segment_rate = &report["machines"][0]["segments_per_s"];
    for value in
        [&report["peer_bytes"], segment_rate, &report["node_counters"]["peer_received_bytes"]]
    {
        assert!(value.as_f64() > Some(0.0), "{value}");
    }

    // The declaration covers the whole load, so the verdict does not depend on the machine's speed.
    let fault =
        format!("[[fault]]\nunix_s = {started_s}\naction = 'pause'\nnodes = [1, 2, 3, 4, 5]");
    fs::write(directory.join("faults.toml"), fault).unwrap();
    assert_eq!(run_step("merge results --faults faults.toml --output-dir report"), Some(0));
}
