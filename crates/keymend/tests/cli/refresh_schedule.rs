//! `keymend refresh schedule` on a running cluster.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::{fs, thread};

use keymend_admin::get_unix_time_ms;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Cell, Layout, Record};
use keymend_testbed::LocalCluster;
use serde_json::{Value, json};

use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

pub const AGE_METRIC: &str = "keymend_refresh_oldest_share_age_seconds";

/// A running `keymend refresh schedule`. It gets SIGKILL when dropped.
pub struct Scheduler {
    process: Child,
    address: String,
}

impl Scheduler {
    pub fn start(workspace: &Workspace, options: &str) -> Self {
        let arguments = format!("refresh schedule --metrics-listen 127.0.0.1:0 {options}");
        let mut command = workspace.build_command(&arguments);
        let mut process = command.stderr(Stdio::null()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let address = lines.next().unwrap().unwrap().split('/').nth(2).unwrap().to_owned();
        thread::spawn(|| lines.count());
        Self { process, address }
    }

    fn fetch_metrics(&self) -> String {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let mut text = String::new();
        stream.read_to_string(&mut text).unwrap();
        text
    }

    pub fn fetch_metric(&self, name: &str) -> f64 {
        let text = self.fetch_metrics();
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap().parse().unwrap()
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn fetch_versions(workspace: &Workspace, key_ids: &str) -> BTreeMap<String, u64> {
    let fetch_version = |key_id: &str| {
        let key = workspace.run_json(&format!("key show {key_id}"));
        (key_id.to_owned(), key["version"].as_u64().unwrap())
    };
    key_ids.lines().map(fetch_version).collect()
}

fn run_pass(workspace: &Workspace, expected_code: i32, options: &str) -> Value {
    let arguments = format!("refresh schedule --once --json {options}");
    let (output, _) = workspace.run_with_code(expected_code, &arguments);
    output.lines().next().unwrap().parse().unwrap()
}

fn list_counts(report: &Value) -> Value {
    json!([report["refreshed"], report["skipped"], report["failed"]])
}

#[tokio::test(flavor = "multi_thread")]
async fn pass_refreshes_only_due_keys_and_reports_no_unknown_age_as_fresh() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_ids = workspace.run_command("key create --scheme ed25519 --count 12");
    let [disabled, refreshed] = [0, 1].map(|index| key_ids.lines().nth(index).unwrap());
    workspace.run_command(&format!("key disable {disabled} {APPROVAL}"));
    workspace.run_command(&format!("key refresh {refreshed}"));

    cluster.kill_node(NodeId(5)).await.unwrap();
    let report = run_pass(&workspace, 4, "--max-age 30d");
    assert_eq!(list_counts(&report), json!([0, 1, 11]));
    assert_eq!(report["oldest_share_age_s"], Value::Null);
    cluster.restart_node(NodeId(5)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");

    let start_ms = get_unix_time_ms();
    let report = run_pass(&workspace, 0, "--max-age 30d --rate 10");
    assert_eq!(list_counts(&report), json!([11, 1, 0]));
    assert!(get_unix_time_ms() - start_ms >= 1000, "11 keys at 10 per second");
    let versions = fetch_versions(&workspace, &key_ids);
    assert!(versions.values().all(|version| *version >= versions[refreshed]), "{versions:?}");
    let min_age_s = (start_ms - versions[refreshed]) as f64 / 1e3 + 1.0;
    assert!(report["oldest_share_age_s"].as_f64().unwrap() >= min_age_s, "{report}");

    assert_eq!(list_counts(&run_pass(&workspace, 0, "--max-age 30d")), json!([0, 12, 0]));
    assert_eq!(fetch_versions(&workspace, &key_ids), versions);
    assert_eq!(list_counts(&run_pass(&workspace, 0, "--max-age 1ms")), json!([12, 0, 0]));

    cluster.kill_all_nodes();
    let report = run_pass(&workspace, 3, "--max-age 30d --timeout 1s");
    assert_eq!(report["oldest_share_age_s"], Value::Null);
    workspace.expect_error(2, "refresh schedule --max-age 30", "expected a unit");
}

#[tokio::test(flavor = "multi_thread")]
async fn age_exceeds_the_maximum_during_an_outage_and_a_kill_loses_nothing() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_ids = workspace.run_command("key create --scheme ecdsa-secp256k1 --count 20");
    let scheduler = Scheduler::start(&workspace, "--max-age 1h --rate 1");
    wait_until("a key is refreshed", || {
        scheduler.fetch_metric("keymend_refresh_refreshed_keys_total") > 0.0
    });
    assert_eq!(scheduler.fetch_metric(AGE_METRIC), f64::INFINITY);
    let metrics = scheduler.fetch_metrics();
    for path in ["deploy/alerts.yml", "docs/reference/monitoring.md"] {
        let text =
            fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        let names = Vec::from_iter(words.filter(|word| word.starts_with("keymend_refresh_")));
        assert!(names.contains(&AGE_METRIC), "{path}");
        assert!(names.iter().all(|name| metrics.contains(name)), "{path}: {names:?}\n{metrics}");
    }
    drop(scheduler);

    let scheduler = Scheduler::start(&workspace, "--max-age 6s");
    let wait_until_fresh = || {
        let start_ms = get_unix_time_ms();
        wait_until("all keys are dealt again", || {
            scheduler.fetch_metric(AGE_METRIC) * 1e3 < (get_unix_time_ms() - start_ms) as f64 - 1e3
        });
        assert!(fetch_versions(&workspace, &key_ids).values().all(|time_ms| *time_ms >= start_ms));
    };
    wait_until_fresh();
    cluster.kill_node(NodeId(2)).await.unwrap();
    wait_until("the age exceeds the maximum", || scheduler.fetch_metric(AGE_METRIC) > 8.0);
    assert!(scheduler.fetch_metric("keymend_refresh_failed_keys_total") > 0.0);
    cluster.restart_node(NodeId(2)).await.unwrap();
    cluster.wait_until_ready(&[NodeId(2)], TIMEOUT).await.unwrap();
    wait_until_fresh();
    for key_id in key_ids.lines() {
        workspace.run_command(&format!("sign {key_id} --digest {}", "5a".repeat(32)));
    }
}

/// Returns a cluster whose only layout has the nodes 1 to 5 in its first cell, and 6 to 10 in its second.
pub async fn start_two_cells(workspace: &Workspace) -> LocalCluster {
    let cluster = workspace.start_cluster(10).await;
    let mut members = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().cells
        [0]
    .members
    .clone();
    members.sort_by_key(|member| member.node_id);
    let cells = (0..).zip(members.chunks(5)).map(|(id, members)| Cell::new(id, members.to_vec()));
    cluster
        .submit_records(vec![Record::Layout(Layout { number: 2, cells: cells.collect() })])
        .await
        .unwrap();
    let mut retirement = workspace.build_command(&format!("layout retire {APPROVAL}"));
    wait_until("the first layout is retired", || retirement.output().unwrap().status.success());
    workspace.run_command("cluster status --wait 5m");
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn pass_refreshes_the_cells_after_one_that_cannot_be_listed() {
    let workspace = Workspace::new();
    let cluster = start_two_cells(&workspace).await;
    let key_ids = workspace.run_command("key create --scheme ed25519 --count 40");
    let layout = workspace.load_state().get_newest_layout().unwrap().clone();
    let seeds = key_ids.lines().map(|id| id.parse::<keymend_protocol::KeyId>().unwrap().get_seed());
    let expected_count = seeds.filter(|seed| layout.select_cell(*seed).cell_id == 1).count();
    for node_id in 1..=3 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let mut pass = workspace.build_command("refresh schedule --once --json --max-age 1ms");
    let output = pass.output().unwrap();
    let report: Value =
        String::from_utf8_lossy(&output.stdout).lines().next().unwrap().parse().unwrap();
    assert!(!output.status.success() && report["refreshed"] == expected_count, "{output:?}");
}
