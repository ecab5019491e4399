//! C4: a rolling upgrade to a later release, its rollback and its finalization, and a scheduled refresh,
//! all under load.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs};

use keymend_client::{Client, ClientOptions};
use keymend_protocol::NodeId;
use keymend_protocol::cluster::Record;
use keymend_protocol::key::CertifiedRecord;
use keymend_store::BASE_DIRECTORY_FORMAT;
use keymend_testbed::load::{KeySampler, LoadKey, SignLoad, SignRecord, SignSummary};
use keymend_testbed::{CUSTODY_MIX, ClusterOptions, LocalCluster, create_keys, split_by_fraction};
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::approval::build_enrollment;
use crate::import::{ECDSA, compute_point};
use crate::lost_keys::import_key;
use crate::refresh_schedule::{AGE_METRIC, Scheduler};
use crate::support::{APPROVAL, BINARY, TIMEOUT, Workspace, check_output, wait_until};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A cluster whose nodes start from a symbolic link, which selects their release.
struct MixedCluster {
    workspace: Workspace,
    nodes: LocalCluster,
    link_directory: tempfile::TempDir,
    zones: Vec<Vec<NodeId>>,
}

impl MixedCluster {
    async fn start(node_count: u32, zone_count: u32) -> Self {
        let (workspace, link_directory) = (Workspace::new(), tempfile::tempdir().unwrap());
        let link = link_directory.path().join("keymend");
        std::os::unix::fs::symlink(BINARY, &link).unwrap();
        let options = ClusterOptions::new(link, workspace.get_directory(), node_count);
        let nodes = LocalCluster::start(ClusterOptions { zone_count, ..options }).await.unwrap();
        Self::from_nodes(workspace, nodes, link_directory).await
    }

    /// Has `binary` create the cluster, which then has the cluster version of that release.
    async fn start_previous_release(binary: &Path) -> Self {
        let (workspace, link_directory) = (Workspace::new(), tempfile::tempdir().unwrap());
        let link = link_directory.path().join("keymend");
        std::os::unix::fs::symlink(binary, &link).unwrap();
        for arguments in [&["up", "--nodes", "8"][..], &["down"]] {
            let mut command = Command::new(binary);
            command.arg("local").args(arguments).arg("--directory").arg(workspace.get_directory());
            check_output(command.output().unwrap(), 0, arguments[0]);
        }
        let options = ClusterOptions::new(link, workspace.get_directory(), 8);
        let nodes = LocalCluster::attach(options).unwrap();
        for node_id in nodes.get_node_ids() {
            workspace.wait_for_unlock(node_id.0);
            nodes.restart_node(node_id).await.unwrap();
        }
        Self::from_nodes(workspace, nodes, link_directory).await
    }

    async fn from_nodes(
        workspace: Workspace,
        nodes: LocalCluster,
        link_directory: tempfile::TempDir,
    ) -> Self {
        nodes.wait_until_ready(&nodes.get_node_ids(), TIMEOUT).await.unwrap();
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in nodes.get_cluster_state().get_nodes().values() {
            zones.entry(node.zone.clone()).or_default().push(node.node_id);
        }
        Self { workspace, nodes, link_directory, zones: zones.into_values().collect() }
    }

    fn select_release(&self, binary: &Path) {
        let link = self.link_directory.path().join("keymend");
        fs::remove_file(&link).unwrap();
        std::os::unix::fs::symlink(binary, link).unwrap();
    }

    async fn stop_nodes(&self, node_ids: &[NodeId]) {
        for &node_id in node_ids {
            let pid = Pid::from_raw(self.nodes.get_pid(node_id).unwrap() as i32).unwrap();
            kill_process(pid, Signal::TERM).unwrap();
        }
        for &node_id in node_ids {
            self.nodes.wait_for_exit(node_id).await;
        }
    }

    async fn wait_until_ready(&self) {
        self.nodes.wait_until_ready(&self.nodes.get_node_ids(), TIMEOUT).await.unwrap();
        self.workspace.run_command("cluster status --wait 5m");
    }

    /// Restarts one zone at a time on `binary`. No node may need a repair.
    async fn restart_zones(&self, zones: &[Vec<NodeId>], binary: &Path) {
        self.select_release(binary);
        for node_ids in zones {
            let list = Vec::from_iter(node_ids.iter().map(NodeId::to_string)).join(",");
            self.workspace.run_command(&format!("cluster can-stop {list}"));
            self.stop_nodes(node_ids).await;
            for &node_id in node_ids {
                self.nodes.restart_node(node_id).await.unwrap();
            }
            self.wait_until_ready().await;
            let status = self.workspace.run_json(&format!("node status {}", node_ids[0]));
            assert!(status["recovery"]["repaired"] == 0 && status["alarm_count"] == 0, "{status}");
        }
    }

    async fn rebuild_node(&self, node_id: NodeId, binary: &Path) {
        let count_shares =
            || self.workspace.run_json(&format!("node status {node_id}"))["keys"]["held"].clone();
        let share_count = count_shares();
        self.select_release(binary);
        self.nodes.destroy_node(node_id).await.unwrap();
        self.nodes.replace_node(node_id).await.unwrap();
        self.wait_until_ready().await;
        assert_eq!(count_shares(), share_count);
    }

    fn build_command(&self, binary: &Path, arguments: &str) -> Command {
        let mut command = Command::new(binary);
        command.args(arguments.split(' ')).current_dir(self.workspace.get_directory());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Runs the operators' command of `binary`, and returns its standard error.
    #[track_caller]
    fn approve_change(&self, binary: &Path, expected_code: i32, arguments: &str) -> String {
        let output = self.build_command(binary, &format!("{arguments} {APPROVAL}")).output();
        check_output(output.unwrap(), expected_code, arguments).1
    }

    fn read_data_file(&self, node_id: NodeId, name: &str) -> Vec<u8> {
        fs::read(self.workspace.get_path(&format!("node-{node_id}/data/{name}"))).unwrap()
    }

    fn list_directory_formats(&self) -> BTreeSet<u32> {
        let node_ids = self.nodes.get_node_ids().into_iter();
        node_ids.map(|node_id| self.read_data_file(node_id, "identity")[8].into()).collect()
    }

    fn count_peer_formats(&self, node_id: NodeId) -> usize {
        let status = self.workspace.run_json(&format!("node status {node_id}"));
        let formats = status["peers"]
            .as_array()
            .unwrap()
            .iter()
            .map(|peer| peer["peer_format"].as_u64().unwrap());
        formats.collect::<BTreeSet<_>>().len()
    }
}

async fn create_load_keys(client: &Client, key_count: usize) -> Arc<[LoadKey]> {
    let (counts, mut keys) = (split_by_fraction(key_count, &CUSTODY_MIX), Vec::new());
    let add_key =
        |key: CertifiedRecord| keys.push(LoadKey::new(key.record.key_id, &key.record.descriptor));
    create_keys(
        client,
        "default".parse().unwrap(),
        &counts,
        client.get_creation_concurrency(),
        add_key,
    )
    .await
    .unwrap();
    keys.into()
}

async fn sign_until_stopped(
    client: Client,
    keys: Arc<[LoadKey]>,
    rate: f64,
    is_stopped: Arc<AtomicBool>,
) -> Vec<SignRecord> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    for seed in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        let load = SignLoad { seed, ..SignLoad::new(rate, Duration::from_secs(5)) };
        let sampler = KeySampler::zipf(keys.len(), 1.0, 0);
        load.send_requests(client.clone(), keys.clone(), sampler, sender.clone()).await;
    }
    drop(sender);
    let mut records = Vec::new();
    while receiver.recv_many(&mut records, usize::MAX).await > 0 {}
    records
}

/// `KEYMEND_UPGRADE_SIZE=brief` selects the cluster and the load of `scenarios/brief.toml`.
fn is_brief_size() -> bool {
    env::var("KEYMEND_UPGRADE_SIZE").is_ok_and(|size| size == "brief")
}

/// Signing requests, which are summarized by the step during which they were due.
struct BackgroundLoad {
    task: JoinHandle<Vec<SignRecord>>,
    is_stopped: Arc<AtomicBool>,
    steps: Vec<(&'static str, Instant)>,
}

impl BackgroundLoad {
    async fn start_with_cluster() -> (MixedCluster, Self) {
        let (node_count, zone_count, key_count, rate) =
            if is_brief_size() { (48, 6, 60_000, 4000.0) } else { (8, 4, 500, 100.0) };
        let cluster = MixedCluster::start(node_count, zone_count).await;
        let load = Self::start(&cluster, key_count, rate).await;
        (cluster, load)
    }

    async fn start(cluster: &MixedCluster, key_count: usize, rate: f64) -> Self {
        let options = ClientOptions { verify_signatures: false, ..Default::default() };
        let client = cluster.nodes.create_client(options);
        let keys = create_load_keys(&client, key_count).await;
        cluster.wait_until_ready().await;
        let (is_stopped, steps) = (Arc::<AtomicBool>::default(), vec![("before", Instant::now())]);
        let task = tokio::spawn(sign_until_stopped(client, keys, rate, is_stopped.clone()));
        tokio::time::sleep(Duration::from_secs(5)).await;
        Self { task, is_stopped, steps }
    }

    fn begin_step(&mut self, name: &'static str) {
        self.steps.push((name, Instant::now()));
    }

    /// No request may fail, and at the size of the brief none may be late.
    async fn check_requests(self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let mut records = self.task.await.unwrap();
        records.sort_by_key(|record| record.scheduled);
        let (mut lines, mut bad_count) = (Vec::new(), 0);
        for (name, start) in self.steps.into_iter().rev() {
            let records = records.split_off(records.partition_point(|item| item.scheduled < start));
            let late_count = records.iter().filter(|item| item.get_latency_ms() > 300.0).count();
            let SignSummary { succeeded, failed, invalid, first_error, latency_ms } =
                SignSummary::from_records(&records);
            lines.push(format!(
                "{name}: {succeeded} signed, {failed} failed, {invalid} invalid, {late_count} late; \
                 median {:.1} ms, maximum {:.0} ms {}",
                latency_ms.p50,
                latency_ms.max,
                first_error.unwrap_or_default()
            ));
            bad_count += failed + invalid + usize::from(succeeded == 0);
            bad_count += if is_brief_size() { late_count } else { 0 };
        }
        lines.iter().rev().for_each(|line| println!("{line}"));
        assert_eq!(bad_count, 0);
    }
}

#[test]
fn edits_of_the_later_release_match_the_source() {
    let mut command = Command::new("python3");
    command.args(["tests/upgrade/next_release.py", ".", "--check"]).current_dir(REPOSITORY);
    check_output(command.output().unwrap(), 0, "next_release.py");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a second build; run tests/upgrade/run"]
async fn cluster_signs_throughout_an_upgrade_a_rollback_and_a_finalization() {
    let (old, new) = (Path::new(BINARY), &PathBuf::from(env::var("KEYMEND_NEXT_BINARY").unwrap()));
    let (cluster, mut load) = BackgroundLoad::start_with_cluster().await;
    let (workspace, zones) = (&cluster.workspace, &cluster.zones);
    cluster.approve_change(old, 0, &build_enrollment(workspace, "former"));

    load.begin_step("upgrade of half the zones");
    let (first_zones, other_zones) = zones.split_at(zones.len() / 2);
    cluster.restart_zones(first_zones, new).await;
    assert_eq!(
        [first_zones, other_zones].map(|zones| cluster.count_peer_formats(zones[0][0])),
        [2, 1]
    );
    load.begin_step("two rebuilds");
    cluster.rebuild_node(first_zones[0][0], new).await;
    cluster.rebuild_node(other_zones[0][0], old).await;
    assert!(
        cluster
            .approve_change(new, 1, "cluster finalize-upgrade")
            .contains("run an earlier release")
    );
    load.begin_step("upgrade of the others");
    cluster.restart_zones(other_zones, new).await;
    cluster.approve_change(new, 0, "client revoke former");
    assert!(cluster.approve_change(new, 1, "layout set-rate 7").contains("finalize-upgrade"));
    assert_eq!(cluster.list_directory_formats(), [BASE_DIRECTORY_FORMAT].into());

    load.begin_step("rollback");
    cluster.restart_zones(zones, old).await;
    workspace.expect_error(1, "key list --namespace default --client-key former.key", "is revoked");

    load.begin_step("second upgrade");
    cluster.restart_zones(zones, new).await;
    load.begin_step("finalization");
    cluster.approve_change(new, 0, "cluster finalize-upgrade");
    cluster.approve_change(new, 0, "layout set-rate 7");
    assert_eq!(cluster.list_directory_formats(), [BASE_DIRECTORY_FORMAT + 1].into());
    let node_id = zones[0][0];
    cluster.stop_nodes(&[node_id]).await;
    workspace.expect_error(2, &format!("node run --config node-{node_id}/node.toml"), "format");
    cluster.nodes.restart_node(node_id).await.unwrap();
    cluster.nodes.wait_until_ready(&cluster.nodes.get_node_ids(), TIMEOUT).await.unwrap();
    assert!(cluster.read_data_file(node_id, "cluster-state")[96..].starts_with(b"#next"));

    load.check_requests().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of the previous release; run .ci/upgrade"]
async fn previous_release_upgrades_by_zone_and_rolls_back() {
    let old = &PathBuf::from(env::var("KEYMEND_PREVIOUS_BINARY").unwrap());
    let new = Path::new(BINARY);
    let cluster = MixedCluster::start_previous_release(old).await;
    let mut load = BackgroundLoad::start(&cluster, 200, 50.0).await;
    let (workspace, zones) = (&cluster.workspace, &cluster.zones);
    let run_command = |binary: &Path, arguments: &str| {
        let output = cluster.build_command(binary, arguments).output().unwrap();
        check_output(output, 0, arguments).0.trim().to_owned()
    };
    // The commands of both releases use every key, and add one.
    let use_keys = || {
        for binary in [old, new] {
            let key_id = run_command(binary, "key create --scheme ecdsa-secp256k1");
            run_command(binary, "key refresh --all");
            run_command(binary, &format!("sign {key_id} --digest {}", "5a".repeat(32)));
        }
    };
    cluster.approve_change(old, 0, &build_enrollment(workspace, "former"));
    let [cancelled_id, destroyed_id] =
        [(); 2].map(|()| run_command(old, "key create --scheme bip340"));

    load.begin_step("upgrade of half the zones");
    let (first_zones, other_zones) = zones.split_at(zones.len() / 2);
    cluster.restart_zones(first_zones, new).await;
    use_keys();
    load.begin_step("two rebuilds");
    cluster.rebuild_node(first_zones[0][0], new).await;
    cluster.rebuild_node(other_zones[0][0], old).await;
    cluster.approve_change(new, 1, "cluster finalize-upgrade");
    load.begin_step("upgrade of the others");
    cluster.restart_zones(other_zones, new).await;
    use_keys();
    cluster.approve_change(new, 0, "client revoke former");
    for key_id in [&cancelled_id, &destroyed_id] {
        let schedule = format!("key schedule-destruction {key_id} --waiting-period 1s");
        cluster.approve_change(new, 0, &schedule);
    }
    assert_eq!(cluster.list_directory_formats(), [BASE_DIRECTORY_FORMAT].into());

    load.begin_step("rollback");
    cluster.restart_zones(zones, old).await;
    workspace.expect_error(1, "key list --namespace default --client-key former.key", "is revoked");
    cluster.approve_change(old, 0, &format!("key enable {cancelled_id}"));
    cluster.approve_change(old, 0, &format!("key destroy {destroyed_id}"));
    wait_until("the shares are erased", || !run_command(old, "key list").contains(&destroyed_id));
    use_keys();

    load.begin_step("second upgrade and finalization");
    cluster.restart_zones(zones, new).await;
    cluster.approve_change(new, 0, "cluster finalize-upgrade");
    assert_eq!(cluster.list_directory_formats(), [BASE_DIRECTORY_FORMAT + 1].into());
    use_keys();
    run_command(old, &format!("sign {cancelled_id} --digest {}", "5a".repeat(32)));
    cluster.rebuild_node(zones[0][0], new).await;
    load.check_requests().await;
    cluster.stop_nodes(&cluster.nodes.get_node_ids()).await;
    for node_id in cluster.nodes.get_node_ids() {
        run_command(new, &format!("audit verify node-{node_id}/data/audit --node {node_id}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs an idle machine; run tests/upgrade/run"]
async fn cluster_signs_throughout_a_scheduled_refresh() {
    let (cluster, mut load) = BackgroundLoad::start_with_cluster().await;
    let key_count = cluster.workspace.run_command("key list").lines().count() as f64;
    let count_keys =
        |scheduler: &Scheduler| scheduler.fetch_metric("keymend_refresh_refreshed_keys_total");

    load.begin_step("default rate, until a kill");
    let scheduler = Scheduler::start(&cluster.workspace, "--max-age 30d");
    wait_until("a part is refreshed", || count_keys(&scheduler) >= (key_count / 2.0).min(2000.0));
    let first_count = count_keys(&scheduler);
    drop(scheduler);

    load.begin_step("1,000 keys per second");
    let scheduler = Scheduler::start(&cluster.workspace, "--max-age 30d --rate 1000");
    wait_until("all keys are refreshed", || scheduler.fetch_metric(AGE_METRIC).is_finite());
    assert!(first_count + count_keys(&scheduler) <= key_count);
    drop(scheduler);

    load.begin_step("a pass without a due key");
    let report = cluster.workspace.run_json("refresh schedule --max-age 30d --once");
    assert_eq!(report["skipped"].as_f64(), Some(key_count), "{report}");
    load.check_requests().await;
}

/// Kills the command and every node ever later, until a finalization has ended before the kill.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a second build; run tests/upgrade/run"]
async fn kill_during_a_finalization_loses_nothing() {
    let (old, new) = (Path::new(BINARY), &PathBuf::from(env::var("KEYMEND_NEXT_BINARY").unwrap()));
    let (mut delay, mut outcomes) = (Duration::from_millis(5), Vec::new());
    loop {
        let cluster = MixedCluster::start(5, 3).await;
        let (workspace, node_ids) = (&cluster.workspace, cluster.nodes.get_node_ids());
        let key_ids = workspace.run_command("key create --scheme ed25519 --count 5");
        cluster.approve_change(old, 0, &build_enrollment(workspace, "former"));
        cluster.select_release(new);
        cluster.stop_nodes(&node_ids).await;
        for &node_id in &node_ids {
            cluster.nodes.restart_node(node_id).await.unwrap();
        }
        cluster.wait_until_ready().await;
        cluster.approve_change(new, 0, "client revoke former");

        let arguments = format!("cluster finalize-upgrade {APPROVAL}");
        let mut process = cluster.build_command(new, &arguments).spawn().unwrap();
        tokio::time::sleep(delay).await;
        let _ = process.kill();
        cluster.nodes.kill_all_nodes();
        let has_ended = process.wait().unwrap().success();
        // C1: the earlier release opens no directory with a file that it cannot parse.
        let get_format = |node_id| u32::from(cluster.read_data_file(node_id, "identity")[8]);
        let mut raised_count = 0;
        for &node_id in &node_ids {
            let is_raised = get_format(node_id) > BASE_DIRECTORY_FORMAT;
            let is_new =
                cluster.read_data_file(node_id, "cluster-state")[96..].starts_with(b"#next");
            assert!(is_raised || !is_new, "node {node_id}");
            raised_count += usize::from(is_raised);
            cluster.nodes.restart_node(node_id).await.unwrap();
        }
        outcomes.push(raised_count);
        println!("after {delay:?}, {raised_count} nodes have the new format");

        cluster.nodes.wait_until_ready(&node_ids, TIMEOUT).await.unwrap();
        cluster.approve_change(new, 0, "cluster finalize-upgrade");
        assert_eq!(cluster.list_directory_formats(), [BASE_DIRECTORY_FORMAT + 1].into());
        cluster.approve_change(new, 0, "layout set-rate 7");
        workspace.write_file("key-ids", &key_ids);
        for arguments in ["cluster status --wait 5m", "key refresh --keys-from key-ids"] {
            check_output(cluster.build_command(new, arguments).output().unwrap(), 0, arguments);
        }
        let mut listing = cluster.build_command(new, "key list --client-key former.key");
        assert!(check_output(listing.output().unwrap(), 1, "key list").1.contains("is revoked"));
        if has_ended {
            break;
        }
        delay = delay.mul_f64(1.2);
    }
    assert!(outcomes.contains(&0) && outcomes.contains(&5));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of the previous release; run .ci/upgrade"]
#[should_panic(expected = "known issue: the previous release finishes a locked finalization")]
async fn previous_release_finishes_no_locked_finalization_after_a_rollback() {
    let old = &PathBuf::from(env::var("KEYMEND_PREVIOUS_BINARY").unwrap());
    let cluster = MixedCluster::start_previous_release(old).await;
    let workspace = &cluster.workspace;
    cluster.approve_change(old, 0, &build_enrollment(workspace, "former"));
    cluster.restart_zones(&cluster.zones, Path::new(BINARY)).await;
    let finalization = Record::ClusterVersion(keymend_protocol::VERSION.clone());
    let entry = crate::commits::leave_lock(workspace, vec![finalization]).await.compute_digest();
    cluster.restart_zones(&cluster.zones, old).await;
    cluster.build_command(old, &format!("client revoke former {APPROVAL}")).output().unwrap();
    assert!(
        workspace.load_state().get_log_entry(&entry).is_none(),
        "known issue: the previous release finishes a locked finalization"
    );
}

/// The disks are those after a kill of all nodes, when only some have stored the finalization.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of the previous release; run .ci/upgrade"]
async fn previous_release_finalizes_after_a_kill_that_leaves_both_formats() {
    let old = &PathBuf::from(env::var("KEYMEND_PREVIOUS_BINARY").unwrap());
    let new = Path::new(BINARY);
    for raised_count in [1, 6] {
        let cluster = MixedCluster::start_previous_release(old).await;
        let (workspace, node_ids) = (&cluster.workspace, cluster.nodes.get_node_ids());
        let restart_nodes = async || {
            for &node_id in &node_ids {
                cluster.nodes.restart_node(node_id).await.unwrap();
            }
            cluster.nodes.wait_until_ready(&node_ids, TIMEOUT).await.unwrap();
        };
        let copy_data = |source: &str, destination: &str| {
            for node_id in &node_ids[raised_count..] {
                let directory = workspace.get_path(&format!("node-{node_id}"));
                let _ = fs::remove_dir_all(directory.join(destination));
                let mut command = Command::new("cp");
                command.args(["--archive", source, destination]).current_dir(directory);
                assert!(command.status().unwrap().success());
            }
        };
        let key_ids = workspace.run_command("key create --scheme ed25519 --count 5");
        cluster.approve_change(old, 0, &build_enrollment(workspace, "former"));
        cluster.approve_change(old, 0, "client revoke former");
        cluster.select_release(new);
        cluster.stop_nodes(&node_ids).await;
        copy_data("data", "earlier-data");
        let earlier_file = workspace.read_file("cluster.json");
        restart_nodes().await;
        cluster.wait_until_ready().await;
        cluster.approve_change(new, 0, "cluster finalize-upgrade");
        cluster.nodes.kill_all_nodes();
        node_ids.iter().for_each(|node_id| workspace.wait_for_unlock(node_id.0));
        copy_data("earlier-data", "data");
        workspace.write_file("cluster.json", earlier_file);
        let formats = [BASE_DIRECTORY_FORMAT, BASE_DIRECTORY_FORMAT + 1];
        assert_eq!(cluster.list_directory_formats(), formats.into());

        restart_nodes().await;
        cluster.approve_change(new, 0, "cluster finalize-upgrade");
        assert_eq!(cluster.list_directory_formats(), [formats[1]].into());
        cluster.approve_change(new, 0, "layout set-rate 7");
        cluster.wait_until_ready().await;
        workspace.write_file("key-ids", &key_ids);
        workspace.run_command("key refresh --keys-from key-ids");
        workspace.expect_error(1, "key list --client-key former.key", "is revoked");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a build of the previous release; run .ci/upgrade"]
#[should_panic(expected = "known issue: a restore before the finalization reopens an import")]
async fn previous_release_allows_a_named_import_after_a_restore_before_the_finalization() {
    let old = &PathBuf::from(env::var("KEYMEND_PREVIOUS_BINARY").unwrap());
    let cluster = MixedCluster::start_previous_release(old).await;
    cluster.restart_zones(&cluster.zones, Path::new(BINARY)).await;
    let workspace = &cluster.workspace;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    import_key(workspace, 1);
    let key_id: keymend_protocol::KeyId = workspace.create_keys("")[0].parse().unwrap();
    workspace.export_keys();
    let state = workspace.load_state();
    let holders = state.get_newest_layout().unwrap().select_holders(key_id.get_seed());
    workspace.lose_disks(&cluster.nodes, holders[..3].iter().map(|node_id| node_id.0)).await;
    workspace.restore_archive(workspace);
    let manifest = format!("scheme,public_key,name\n{ECDSA},{},second", compute_point(2));
    let proposal = format!("{} {APPROVAL}", workspace.prepare_proposal(&manifest));
    let output = workspace.build_command(&proposal).output().unwrap();
    assert!(
        !String::from_utf8_lossy(&output.stderr).contains("can still deliver keys"),
        "known issue: a restore before the finalization reopens an import"
    );
    check_output(output, 0, &proposal);
}
