//! Incremental exports, damaged archives, and what a restore leaves out.

use std::fs;
use std::path::Path;

use keymend_admin::backup::export_archive;
use keymend_admin::{Observer, Progress};
use keymend_api::ClusterFile;
use keymend_client::ClientOptions;
use keymend_protocol::NodeId;
use keymend_testbed::LocalCluster;
use keymend_types::cluster::{KeyStatus, Record};
use keymend_types::encoding::{encode_value, hash_parts};
use tokio::sync::Notify;

use crate::commits::SYNC;
use crate::refresh_schedule::start_two_cells;
use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

impl Workspace {
    /// Writes the keys `1.key` to `5.key`, and returns the arguments that approve them.
    pub fn prepare_recovery_set(&self) -> String {
        let keys =
            [1, 2, 3, 4, 5].map(|number| self.run_command(&format!("backup keygen {number}.key")));
        format!("backup enable {APPROVAL} --custodian {}", keys.join(" --custodian "))
    }

    /// Has the custodians 1, 2 and 5 deal the archive in `directory`, which also has their keys.
    pub fn deal_archive(&self, directory: &Path) {
        let cluster_id =
            ClusterFile::load(directory.join("archive/cluster.json")).unwrap().cluster_id;
        let files = format!("--archive {}/archive --plan plan", directory.display());
        self.run_command(&format!(
            "backup restore propose {files} --from-cluster {cluster_id} {APPROVAL}"
        ));
        self.deal_plan(directory);
    }

    /// Like [`Self::deal_archive`], for an approved plan.
    pub fn deal_plan(&self, directory: &Path) {
        let files = format!("--archive {}/archive --plan plan", directory.display());
        self.run_command(&format!("backup restore open {files}"));
        let link = self.run_command("import operator-link");
        for number in [1, 2, 5] {
            let _ = fs::remove_file(self.get_path(&number.to_string()));
            let options = format!(
                "--recovery-key {}/{number}.key --operator-link {link}",
                directory.display()
            );
            self.run_command(&format!("backup restore deal {files} {options} --output {number}"));
        }
    }
}

/// X1
#[tokio::test(flavor = "multi_thread")]
async fn backup_needs_five_new_recovery_keys_and_their_waiting_period() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.expect_error(1, "backup export --archive archive", "backup is off");
    let arguments = workspace.prepare_recovery_set();
    let (four_keys, last_key) = arguments.rsplit_once(" --custodian ").unwrap();
    workspace.expect_error(1, four_keys, "needs 5 distinct recovery keys");
    let repeated = four_keys.rsplit_once(' ').unwrap().1;
    workspace.expect_error(1, &format!("{four_keys} --custodian {repeated}"), "5 distinct");
    let mistyped = [&last_key[..64], &repeated[64..128], &last_key[128..]].concat();
    workspace.expect_error(2, &format!("{four_keys} --custodian {mistyped}"), "backup keygen");
    assert!(workspace.run_command(&arguments).contains("IS every exported key"));
    assert!(workspace.run_command(&arguments).contains("already enabled"));
    workspace.expect_error(
        1,
        &format!("{arguments} --namespace hot"),
        "belongs to the current set",
    );
    workspace.expect_error(3, "backup export --archive archive", "waiting period ends at");
    workspace.run_command(&format!("backup disable {APPROVAL}"));
    workspace.expect_error(1, "backup export --archive archive", "backup is off");
    workspace.expect_error(1, &arguments, "belongs to an earlier set");
}

/// X1: node 1 restarts just after its alarm, node 4 learns the set from its cluster file, and node 5
/// from its peers.
#[tokio::test(flavor = "multi_thread")]
async fn restarted_nodes_raise_the_alarm_for_a_new_recovery_set() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("operator.json", workspace.read_file("cluster.json"));
    for node_id in [4, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let enabling = workspace.prepare_recovery_set() + " --cluster operator.json";
    workspace.run_with_code(4, &enabling);
    cluster.kill_node(NodeId(1)).await.unwrap();
    for node_id in [1, 5, 4] {
        if node_id == 4 {
            workspace.write_file("cluster.json", workspace.read_file("operator.json"));
        }
        cluster.restart_node(NodeId(node_id)).await.unwrap();
        wait_until(&format!("node {node_id} has the alarm"), || {
            let status = format!("node status {node_id} --json --cluster operator.json");
            let output = workspace.build_command(&status).output().unwrap();
            String::from_utf8_lossy(&output.stdout).contains("recovery_set_approved")
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_adds_new_keys_and_those_of_a_damaged_segment() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    let export_keys =
        || workspace.run_json("backup export --archive archive")["exported_count"].clone();
    workspace.run_command("key create --scheme ed25519 --count 40");
    assert_eq!([export_keys(), export_keys()], [40, 0]);
    let segment =
        fs::read_dir(workspace.get_path("archive/keys")).unwrap().next().unwrap().unwrap().path();
    workspace.run_command("key create --scheme bip340 --count 3");
    workspace.expect_error(
        1,
        "backup status --archive archive --metrics-file metrics",
        "no backup covers",
    );
    assert!(workspace.read_file("metrics").contains("\nkeymend_backup_unarchived_keys 3\n"));
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.expect_error(4, "backup export --archive archive", "3 keys are not archived");
    cluster.restart_node(NodeId(5)).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    assert_eq!(export_keys(), 3);
    for number in 1..=5 {
        assert_eq!(workspace.run_json("backup status --archive archive")["unverified_count"], 43);
        workspace
            .run_command(&format!("backup verify --archive archive --recovery-key {number}.key"));
    }
    assert_eq!(workspace.run_json("backup status --archive archive")["unverified_count"], 0);
    workspace.expect_error(
        1,
        "backup verify --archive archive --recovery-key client.key",
        "not a recovery key",
    );
    let mut bytes = fs::read(&segment).unwrap();
    bytes[5000] ^= 1;
    fs::write(&segment, bytes).unwrap();
    workspace.expect_error(
        1,
        "backup verify --archive archive --recovery-key 1.key",
        "1 segments are damaged",
    );
    assert_eq!(export_keys(), 40);
    assert_eq!(workspace.run_json("backup status --archive archive")["unverified_count"], 40);
    workspace.write_file("archive/receipt-2.json", workspace.read_file("archive/receipt-3.json"));
    workspace.expect_error(2, "backup status --archive archive", "not a receipt of custodian 2");
}

/// T10: a restore would otherwise take one node's word for the end of a restriction.
#[tokio::test(flavor = "multi_thread")]
async fn uncommitted_change_of_two_nodes_enters_no_archive() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let [key_id, other_id] = [(); 2].map(|()| workspace.run_command("key create --scheme ed25519"));
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    workspace.run_command(&format!("key disable {key_id} {APPROVAL}"));
    workspace.write_file("exporter.json", workspace.read_file("cluster.json"));
    workspace
        .run_command(&format!("key disable {other_id} --offline --allow-unconfirmed {APPROVAL}"));
    let mut forced = workspace.load_state();
    let enabling = forced.propose_key_status(key_id.parse().unwrap(), KeyStatus::Enabled);
    let (change, keys) = (forced.propose_records(vec![enabling]), workspace.load_operator_keys());
    forced.merge_changes(&[forced.sign_change(&change, &keys, keymend_admin::get_unix_time_ms())]);
    ClusterFile::merge_into(workspace.get_path("cluster.json"), &forced).unwrap();
    for (node_id, expected) in
        [(1, KeyStatus::Disabled), (2, KeyStatus::Disabled), (3, KeyStatus::Enabled)]
    {
        cluster.copy_cluster_file(NodeId(node_id)).unwrap();
        workspace.run_with_code(4, "cluster sync");
        workspace.run_command("backup export --archive archive --cluster exporter.json");
        let state = ClusterFile::load_state(workspace.get_path("archive/cluster.json")).unwrap();
        let statuses = [&key_id, &other_id].map(|id| state.get_key_status(&id.parse().unwrap()));
        assert_eq!(statuses, [expected, KeyStatus::Disabled], "with {node_id} forced nodes");
    }
}

/// X3, P10
#[tokio::test(flavor = "multi_thread")]
async fn new_cluster_gets_no_destroyed_key_and_keeps_a_disabled_one_disabled() {
    let (old, new) = (Workspace::new(), Workspace::new());
    let _clusters = tokio::join!(old.start_cluster(5), new.start_cluster(5));
    let [enabled, disabled, destroyed] = ["enabled", "disabled", "destroyed"]
        .map(|name| old.run_command(&format!("key create --scheme bip340 --name {name}")));
    assert_eq!(old.run_command("key create --scheme bip340 --name enabled"), enabled);
    old.expect_error(1, "key create --scheme ed25519 --name enabled", "has the scheme bip340");
    old.run_command(&(old.prepare_recovery_set() + " --waiting-period 1ms"));
    old.run_command("backup export --archive archive");
    old.run_command(&format!("key disable {disabled} {APPROVAL}"));
    old.run_command(&format!(
        "key schedule-destruction {destroyed} --waiting-period 1s {APPROVAL}"
    ));
    wait_until("the key is destroyed", || {
        old.build_command(&format!("key destroy {destroyed} {APPROVAL}"))
            .output()
            .unwrap()
            .status
            .success()
    });
    old.expect_error(1, "key create --scheme bip340 --name destroyed", "estroyed");
    old.run_command("backup export --archive archive");
    let files = format!("--archive {} --plan plan", old.get_path("archive").display());
    let proposal = format!("backup restore propose {files} {APPROVAL}");
    old.expect_error(1, &proposal, "lists every archived key");
    new.expect_error(1, &proposal, "confirm that with --from-cluster");
    new.deal_archive(old.get_directory());
    let (report, message) = new.run_with_code(4, "backup restore run --plan plan 1 2");
    assert!(message.contains("2 keys have failed"), "{message}");
    assert!(report.contains("needs the dealing files of 3 custodians"), "{report}");
    assert_eq!(new.run_json("backup restore run --plan plan 1 2 5")["disabled_count"], 2);
    new.run_with_code(1, "sign default/enabled --message 00");
    new.run_command(&format!("backup restore enable --plan plan {APPROVAL}"));
    new.run_command("sign default/enabled --message 00");
    new.run_with_code(1, "sign default/disabled --message 00");
    new.expect_error(1, "key show default/destroyed", "no key with the name");
    let [old_key, new_key] =
        [old, new].map(|workspace| workspace.run_json("key show default/enabled"));
    // The restored key counts as imported, and so also shows its untweaked address.
    for field in ["/xpub", "/addresses/bitcoin_taproot"] {
        assert_eq!(old_key.pointer(field).unwrap(), new_key.pointer(field).unwrap());
    }
}

/// P9: every release restores the archives of the first one that wrote any.
#[tokio::test(flavor = "multi_thread")]
async fn restores_an_archive_of_format_1() {
    let (workspace, fixture) = (
        Workspace::new(),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures/backup-1"),
    );
    let _cluster = workspace.start_cluster(5).await;
    workspace.deal_archive(&fixture);
    workspace.run_command("backup restore run --plan plan 1 2 5");
    workspace.run_command(&format!("backup restore enable --plan plan {APPROVAL}"));
    assert_eq!(workspace.run_json("backup restore run --plan plan")["signed_count"], 4);
    let listing = workspace.run_command("key list");
    let mut keys: Vec<_> = listing.lines().map(|line| line.split_once(' ').unwrap().1).collect();
    keys.sort_unstable();
    assert_eq!(
        keys.join("\n"),
        fs::read_to_string(fixture.join("expected-keys.txt")).unwrap().trim()
    );
}

/// X3, T5: the approvers of a restore cannot see its keys.
#[tokio::test(flavor = "multi_thread")]
async fn custodian_deals_no_archived_key_into_another_namespace() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key = workspace.run_json("key create --scheme ed25519 --namespace treasury");
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    workspace.run_command("backup export --archive archive");
    workspace.write_file("manifest", format!("scheme,public_key\ned25519,{}", key["public_key"]));
    let dealer = const_hex::encode(
        keymend_api::read_key_file(workspace.get_path("1.key")).unwrap().get_public_key().0,
    );
    workspace.run_command(&format!(
        "import propose manifest --plan plan --dealer {dealer} --offline {APPROVAL}"
    ));
    workspace.run_command(SYNC);
    let (files, link) =
        ("--archive archive --plan plan", workspace.run_command("import operator-link"));
    let dealing = format!(
        "backup restore deal {files} --recovery-key 1.key --operator-link {link} --output 1"
    );
    workspace.run_with_code(4, &format!("backup restore open {files}"));
    workspace.expect_error(1, &dealing, "not a restore");

    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let mut import = state.get_imports().values().next().unwrap().clone();
    import.is_restore = true;
    let (mut plan, encoded) =
        (fs::read(workspace.get_path("plan")).unwrap(), encode_value(&import));
    let header_length = plan.iter().position(|byte| *byte == b'\n').unwrap() + 1;
    let (checksum, body) = plan[header_length..].split_first_chunk_mut::<32>().unwrap();
    body[..encoded.len()].copy_from_slice(&encoded);
    *checksum = hash_parts("keymend/4/import-file", &[body]);
    workspace.write_file("plan", plan);
    let change = cluster.sign_records(vec![Record::Import(import.into())]).await.unwrap();
    cluster.submit_change(change).await.unwrap();
    workspace.run_with_code(4, &format!("backup restore open {files}"));
    let (report, _) = workspace.run_with_code(4, &dealing);
    assert!(report.contains("unlike the archive") && report.contains("Dealt 0 of 1"), "{report}");
}

/// P10
#[tokio::test(flavor = "multi_thread")]
async fn restore_refuses_a_cluster_that_lacks_changes_of_its_archive() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command("backup export --archive archive");
    let archived_state = workspace.read_file("archive/cluster.json");
    for change in ["layout set-rate 7", &format!("key disable {key_id} --allow-unconfirmed")] {
        workspace.write_file("archive/cluster.json", &archived_state);
        workspace
            .run_command(&format!("{change} --offline --cluster archive/cluster.json {APPROVAL}"));
        let proposal = "backup restore propose --archive archive --plan plan --dry-run";
        workspace.expect_error(1, proposal, "lacks changes");
    }
    workspace.run_command(&format!("backup disable {APPROVAL}"));
    workspace.expect_error(1, "backup status --archive archive", "no longer the cluster's");
}

#[tokio::test(flavor = "multi_thread")]
async fn simultaneous_first_exports_leave_one_archive_whose_header_is_checked() {
    let workspace = Workspace::new();
    let _cluster = crate::fencing::start_populated_cluster(&workspace).await;
    workspace.run_command(&format!("{} --waiting-period 1ms", workspace.prepare_recovery_set()));
    let start_export = |_| workspace.build_command("backup export --archive archive").spawn();
    for export in [(); 4].map(start_export) {
        let output = export.unwrap().wait_with_output().unwrap();
        let is_locked =
            String::from_utf8_lossy(&output.stderr).contains("another export has locked");
        assert!(output.status.success() || is_locked, "{output:?}");
    }
    workspace.run_command("backup status --archive archive");
    let header = workspace.read_file("archive/archive.json");
    workspace
        .write_file("archive/archive.json", header.replace("period_ms\": 1", "period_ms\": 2"));
    workspace.expect_error(2, "backup status --archive archive", "is damaged");
}

#[tokio::test(flavor = "multi_thread")]
async fn warning_on_a_full_standard_error_keeps_the_exit_code() {
    let workspace = Workspace::new();
    let _cluster = crate::fencing::start_populated_cluster(&workspace).await;
    workspace.run_command(&format!("{} --waiting-period 1ms", workspace.prepare_recovery_set()));
    workspace.run_command("backup export --archive archive");
    for entry in fs::read_dir(workspace.get_path("archive/keys")).unwrap() {
        fs::write(entry.unwrap().path(), "damaged").unwrap();
    }
    workspace.expect_error(1, "backup status --archive archive", "is damaged");
    let mut command = workspace.build_command("backup status --archive archive");
    let output = command.stderr(fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_without_its_index_is_incomplete_until_the_next_export() {
    const VERIFY: &str = "backup verify --archive archive --recovery-key 1.key";
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    for _ in 0..2 {
        workspace.run_command("key create --scheme ed25519");
        workspace.run_command("backup export --archive archive");
    }
    let segment = fs::read_dir(workspace.get_path("archive/keys")).unwrap().next().unwrap();
    fs::remove_file(segment.unwrap().path()).unwrap();
    fs::remove_file(workspace.get_path("archive/index.json")).unwrap();
    workspace.expect_error(1, VERIFY, "index.json is missing");
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.expect_error(4, "backup export --archive archive", "1 keys are not archived");
    workspace.expect_error(1, VERIFY, "index.json is missing");
    cluster.restart_node(NodeId(5)).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    assert_eq!(workspace.run_json("backup export --archive archive")["exported_count"], 1);
    workspace.run_command(VERIFY);
}

/// P10: a freeze of the new cluster replaces an archived freeze of the cluster or of a namespace.
#[tokio::test(flavor = "multi_thread")]
async fn archived_freeze_does_not_stand_for_a_later_restriction() {
    const STATUS: &str = "backup status --archive archive";
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command("backup export --archive archive");
    for restriction in [
        "freeze cluster",
        "freeze namespace default",
        &format!("key disable {key_id} --operator-key operator-2.key"),
    ] {
        workspace.run_command(&format!("{restriction} --operator-key operator-1.key"));
        workspace.expect_error(1, STATUS, &key_id);
        workspace.run_command("backup export --archive archive");
        workspace.run_command(STATUS);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_incomplete_copy_lacks_the_index() {
    const EXPORT: &str = "backup export --archive archive";
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1h"));
    workspace.expect_error(3, EXPORT, "waiting period ends at");
    workspace.run_command("backup verify --archive archive --recovery-key 1.key");
    drop(cluster);

    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(EXPORT);
    let segment = fs::read_dir(workspace.get_path("archive/keys")).unwrap().next().unwrap();
    fs::remove_file(segment.unwrap().path()).unwrap();
    fs::remove_file(workspace.get_path("archive/index.json")).unwrap();
    workspace.run_command(&format!("freeze key {key_id} --operator-key operator-1.key"));
    workspace.expect_error(4, EXPORT, "1 keys are not archived");
    workspace.expect_error(1, "backup verify --archive archive --recovery-key 1.key", "index.json");
}

/// Removes the segments and the index, and then runs an export that fails for one of two new keys.
async fn export_into_archive_without_index(has_archived_keys: bool) -> (Workspace, impl Sized) {
    const EXPORT: &str = "backup export --archive archive";
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    if has_archived_keys {
        workspace.create_keys("--count 2");
    }
    workspace.run_command(EXPORT);
    fs::remove_file(workspace.get_path("archive/index.json")).unwrap();
    for entry in fs::read_dir(workspace.get_path("archive/keys")).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    // These are the fields that 0.2.0-alpha.4 writes.
    let mut header: serde_json::Map<_, _> =
        serde_json::from_str(&workspace.read_file("archive/archive.json")).unwrap();
    header.retain(|name, _| {
        ["format", "cluster_id", "recovery_set_id", "recovery_set"].contains(&name.as_str())
    });
    workspace.write_file("archive/archive.json", serde_json::to_string(&header).unwrap());
    let key_id = workspace.create_keys("--count 2").remove(0);
    workspace.run_command(&format!("freeze key {key_id} --operator-key operator-1.key"));
    workspace.expect_error(4, EXPORT, "1 keys are not archived");
    (workspace, cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_export_keeps_the_gap_of_a_copy_without_segments_and_index() {
    let (workspace, _cluster) = export_into_archive_without_index(true).await;
    workspace.expect_error(1, "backup verify --archive archive --recovery-key 1.key", "index.json");
}

/// An expected failure: see docs/known-issues.md. The first export of 0.2.0-alpha.4 writes no index.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the begun archive has a false gap")]
async fn archive_that_the_previous_release_only_began_has_no_gap() {
    let (workspace, _cluster) = export_into_archive_without_index(false).await;
    let command = "backup verify --archive archive --recovery-key 1.key";
    let output = workspace.build_command(command).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!message.contains("index.json"), "the begun archive has a false gap");
}

/// Pauses a majority of the second cell when an export starts its listing.
struct CellPause<'a> {
    cluster: &'a LocalCluster,
    has_paused: Notify,
}

impl CellPause<'_> {
    const NODE_IDS: [NodeId; 3] = [NodeId(6), NodeId(7), NodeId(8)];
}

impl Observer for CellPause<'_> {
    fn start_stage(&self, label: &'static str, _: Option<usize>) -> Progress {
        if label == "exporting" {
            Self::NODE_IDS.iter().for_each(|node_id| self.cluster.pause_node(*node_id).unwrap());
            self.has_paused.notify_one();
        }
        Box::new(|_| ())
    }

    fn report_warning(&self, _: &str) {}

    fn report_note(&self, _: &str) {}
}

/// The pause outlasts the first request for the page of the second cell.
#[tokio::test(flavor = "multi_thread")]
async fn export_repeats_a_failed_page_of_its_listing() {
    const KEY_COUNT: usize = 40;
    let workspace = Workspace::new();
    let cluster = start_two_cells(&workspace).await;
    workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
    workspace.create_keys(&format!("--count {KEY_COUNT}"));
    workspace.export_keys();
    cluster.merge_cluster_file().unwrap();
    let options = ClientOptions::default();
    let (pause_duration, client) = (options.timeout * 3 / 2, cluster.create_client(options));
    let observer = CellPause { cluster: &cluster, has_paused: Notify::new() };
    let resume_nodes = async {
        observer.has_paused.notified().await;
        tokio::time::sleep(pause_duration).await;
        CellPause::NODE_IDS.iter().for_each(|node_id| cluster.resume_node(*node_id).unwrap());
    };
    let (client_key, archive) =
        (cluster.get_client_key().get_public_key(), workspace.get_path("archive"));
    let mut export = std::pin::pin!(export_archive(&client, client_key, &archive, &observer));
    tokio::select! {
        result = &mut export => panic!("the export ended during the pause: {:?}", result.err()),
        () = resume_nodes => {}
    }
    let outcome = export.await.unwrap();
    outcome.result.unwrap();
    assert_eq!([outcome.report.key_count, outcome.report.archived_count], [KEY_COUNT; 2]);
}
