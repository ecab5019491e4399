//! Every release must run the clusters that earlier releases wrote to `tests/fixtures`.

use std::process::{Child, Command, Stdio};
use std::{fs, io};

use keymend_store::audit::{AuditFile, list_log_files, list_named_rings, read_ring};
use serde_json::Value;

use crate::support::{APPROVAL, Workspace, select_loopback_prefix, wait_until};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures");
const FIXTURES: [&str; 2] = ["format-1", "format-1-04cd142"];
const NODE_IDS: [u32; 5] = [1, 2, 3, 4, 5];
const KEY_COUNT: usize = 9;
/// The fixtures of 0.2.0-alpha.1, 0.2.0-alpha.2 and later commits, with their directory format and key count.
const LATER_FIXTURES: [(&str, u8, usize); 8] = [
    ("format-2", 2, 9),
    ("format-3", 3, 11),
    ("format-3-e7c2d36", 3, 11),
    ("format-3-6b1cbcc", 3, 11),
    ("format-3-35302c95", 3, 11),
    ("format-4-42ad64d7", 4, 11),
    ("format-5-00e46ed1", 5, 11),
    ("format-5-a082da2f", 5, 11),
];

/// Kills the node when dropped.
pub struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Copies the fixture with private file modes, which Git does not store.
fn copy_fixture(name: &str) -> Workspace {
    let workspace = Workspace::new();
    let mut command = Command::new("sh");
    command.args(["-c", r#"umask 077 && cp -R "$0"/. ."#, &format!("{DIRECTORY}/{name}/cluster")]);
    assert!(command.current_dir(workspace.get_directory()).status().unwrap().success());
    workspace
}

/// Gives the nodes a new block of loopback addresses.
fn assign_addresses(workspace: &Workspace) {
    let prefix = select_loopback_prefix();
    for node_id in NODE_IDS {
        let host = format!("{prefix}{node_id}");
        workspace.run_command(&format!(
            "node set-address {node_id} --peer-address {host}:7400 --api-address {host}:7401 \
             --offline {APPROVAL}"
        ));
        let config = format!("node-{node_id}/node.toml");
        workspace.write_file(&config, workspace.read_file(&config).replace("127.0.99.", &prefix));
    }
}

fn start_nodes(workspace: &Workspace) -> [NodeProcess; 5] {
    assign_addresses(workspace);
    let nodes = NODE_IDS.map(|node_id| start_node(workspace, node_id));
    workspace.run_command("cluster status --wait 5m");
    nodes
}

fn start_node(workspace: &Workspace, node_id: u32) -> NodeProcess {
    workspace
        .write_file(&format!("node-{node_id}/cluster.json"), workspace.read_file("cluster.json"));
    start_process(workspace, &format!("node-{node_id}/node.toml"))
}

pub fn start_process(workspace: &Workspace, config_path: &str) -> NodeProcess {
    let parent_pid = std::process::id();
    let arguments = format!("node run --config {config_path} --parent-pid {parent_pid}");
    NodeProcess(workspace.build_command(&arguments).stderr(Stdio::inherit()).spawn().unwrap())
}

/// Checks every field of the JSON object `expected`. A later release may add fields.
#[track_caller]
fn assert_fields(actual: &Value, expected: &Value) {
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(&actual[name], value, "field {name}");
    }
}

/// Checks that every key has its recorded public values, and signs under its recorded public key.
fn check_keys(workspace: &Workspace, key_count: usize) {
    let lines = workspace.read_file("expected-keys.jsonl");
    assert_eq!(lines.lines().count(), key_count);
    for line in lines.lines() {
        let expected: Value = line.parse().unwrap();
        let [key_id, scheme, public_key] =
            [&expected["key_id"], &expected["descriptor"]["scheme"], &expected["public_key"]]
                .map(|value| value.as_str().unwrap());
        let (path, option) =
            if scheme == "ed25519" { ("m", "message") } else { ("m/0/1", "digest") };
        let key = format!("{key_id} --derivation-path {path}");
        assert_fields(&workspace.run_json(&format!("key show {key}")), &expected);
        let payload = format!("--{option} {}", "5a".repeat(32));
        let signature = workspace.run_command(&format!("sign {key} {payload}"));
        workspace.run_command(&format!(
            "verify --scheme {scheme} --public-key {public_key} --signature {signature} {payload}"
        ));
    }
}

fn verify_audit_log(workspace: &Workspace, node_id: u32) -> Value {
    workspace.run_json(&format!("audit verify node-{node_id}/data/audit --node {node_id}"))
}

#[test]
fn nodes_load_every_share_change_and_audit_line() {
    FIXTURES.map(copy_fixture).into_iter().for_each(check_upgrade);
}

/// 0.2.0-alpha.1 leaves zeros in free blocks. No peer runs, so the node cannot end a recorded loss.
#[test]
#[should_panic(expected = "known issue: old free blocks count as a lost store")]
fn old_free_blocks_are_no_lost_store() {
    let workspace = copy_fixture("format-2");
    assign_addresses(&workspace);
    let _node = start_node(&workspace, 1);
    wait_until("node 1 answers", || {
        workspace.build_command("node status 1").output().unwrap().status.success()
    });
    let is_lost = workspace.get_path("node-1/data/store-lost").exists();
    assert!(!is_lost, "known issue: old free blocks count as a lost store");
}

/// Returns the field that 0.1.0 and 04cd142 compare with 1 before they open a data directory.
fn read_directory_format(workspace: &Workspace, node_id: u32) -> u8 {
    fs::read(workspace.get_path(&format!("node-{node_id}/data/identity"))).unwrap()[8]
}

/// Starts the nodes, and checks that they have loaded everything. Each row of `audit query` must end
/// with `evidence`.
fn check_loading(workspace: &Workspace, key_count: usize, evidence: &str) -> [NodeProcess; 5] {
    for node_id in NODE_IDS {
        let expected = workspace.read_file(&format!("node-{node_id}/expected-audit.json"));
        assert_fields(&verify_audit_log(workspace, node_id), &expected.parse().unwrap());
    }
    let rows = workspace.run_command("audit query --logs .");
    assert!(!rows.is_empty() && rows.lines().all(|row| row.ends_with(evidence)), "{rows}");
    let nodes = start_nodes(workspace);
    for node_id in NODE_IDS {
        let status = workspace.run_json(&format!("node status {node_id}"));
        assert_eq!(status["keys"]["held"], key_count, "{status}");
        assert_eq!(status["recovery"]["repaired"], 0, "{status}");
        assert_eq!(status["alarm_count"], 0, "{status}");
    }
    check_keys(workspace, key_count);
    // No cluster file enrolls this client, so the nodes have read their stored state.
    assert!(!workspace.read_file("node-1/cluster.json").contains("stored"));
    let key_list = workspace.run_command("key list --namespace default --client-key stored.key");
    assert_eq!(key_list.lines().count(), key_count);

    let proposal = workspace.run_json("proposal show enroll.proposal");
    workspace.run_command(&format!(
        "proposal approve enroll.proposal --operator-key operator-1.key --digest {}",
        proposal["digest"].as_str().unwrap()
    ));
    workspace.run_command("proposal submit enroll.proposal --operator-key operator-1.key");
    workspace.run_command("key list --namespace default --client-key proposed.key");
    nodes
}

fn check_upgrade(workspace: Workspace) {
    let nodes = check_loading(&workspace, KEY_COUNT, " unsigned");
    // T10: the upgrade ends with a rotation, which carries every earlier change.
    assert!(workspace.run_command("cluster status").contains("keymend operator rotate"));
    let state = keymend_api::ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let operators = state.get_operators().get_keys().iter().map(|key| const_hex::encode(key.0));
    let operators = operators.collect::<Vec<_>>().join(" --operator ");
    workspace.run_command(&format!("operator rotate --operator {operators} {APPROVAL}"));
    let status = workspace.run_json("cluster status --wait 5m");
    assert_fields(&status, &serde_json::json!({ "needs_rotation": false, "is_healthy": true }));
    workspace.run_command("key list --namespace default --client-key stored.key");
    drop(nodes);
    for node_id in NODE_IDS {
        verify_audit_log(&workspace, node_id);
    }
}

/// C1
#[test]
fn first_start_makes_earlier_releases_refuse_the_data_directory() {
    for workspace in FIXTURES.map(copy_fixture) {
        let config = workspace.read_file("node-1/node.toml");
        workspace
            .write_file("node-1/node.toml", config.replace("127.0.99.", &select_loopback_prefix()));
        assert_eq!(read_directory_format(&workspace, 1), 1);
        let _node = start_node(&workspace, 1);
        let config =
            keymend_node::Config::load_file(workspace.get_path("node-1/node.toml")).unwrap();
        wait_until("the node listens", || std::net::TcpStream::connect(config.api_listen).is_ok());
        assert!(read_directory_format(&workspace, 1) > 1);
    }
}

#[test]
fn stored_shares_can_be_repaired_and_refreshed() {
    FIXTURES.map(copy_fixture).into_iter().for_each(check_repair_and_refresh);
}

fn check_repair_and_refresh(workspace: Workspace) {
    for node_id in [1, 2] {
        fs::remove_file(workspace.get_path(&format!("node-{node_id}/data/shares"))).unwrap();
    }
    let [_first, _second, _third, fourth, fifth] = start_nodes(&workspace);
    // Each signature now needs both repaired shares.
    drop([fourth, fifth]);
    check_keys(&workspace, KEY_COUNT);
    let _restarted = [4, 5].map(|node_id| start_node(&workspace, node_id));
    workspace.run_command("cluster status --wait 5m");
    assert_eq!(workspace.run_json("key refresh --all")["refreshed"], KEY_COUNT);
}

#[test]
fn nodes_load_later_directory_formats() {
    for (name, format, key_count) in LATER_FIXTURES {
        let workspace = copy_fixture(name);
        assert_eq!(read_directory_format(&workspace, 1), format);
        let evidence = if format == 2 { " unsigned" } else { " verified" };
        let _nodes = check_loading(&workspace, key_count, evidence);
        assert_eq!(workspace.run_json("key refresh --all")["refreshed"], key_count);
    }
}

/// The fixture's nodes were killed while only their rings had the last request.
#[test]
fn start_replays_the_audit_ring_of_format_5() {
    ["format-5-00e46ed1", "format-5-a082da2f"].map(copy_fixture).into_iter().for_each(check_replay);
}

fn check_replay(workspace: Workspace) {
    let request_id = "c".repeat(32);
    let directories = workspace.read_file("expected-replays.txt");
    let has_request = |file: &AuditFile| {
        io::read_to_string(file.open_reader().unwrap()).unwrap().contains(&request_id)
    };
    let is_logged = |directory: &&str| {
        list_log_files(&workspace.get_path(directory)).unwrap().iter().any(has_request)
    };
    let count_logs = || directories.lines().filter(is_logged).count();
    assert!(!directories.is_empty() && count_logs() == 0);
    drop(start_nodes(&workspace));
    assert_eq!(count_logs(), directories.lines().count());
}

#[test]
fn names_restrictions_and_archive_of_format_3_stay_usable() {
    let workspace = copy_fixture("format-3");
    let _nodes = start_nodes(&workspace);
    for name in ["customer-1", "imported-1"] {
        let key_id = workspace.run_json(&format!("key show default/{name}"))["key_id"].to_string();
        assert!(workspace.read_file("expected-keys.jsonl").contains(&key_id), "{name}");
    }
    assert!(workspace.run_command("freeze list").contains("frozen"));
    assert!(workspace.run_command("policy list").contains("cosigned"));
    workspace.run_command("backup status --archive archive");
    workspace.run_command("backup verify --archive archive --recovery-key recovery-3.key");
}

fn copy_backup(workspace: &Workspace) {
    let mut copy = Command::new("cp");
    copy.args(["-R", &format!("{DIRECTORY}/backup-1")]).arg(workspace.get_directory());
    assert!(copy.status().unwrap().success());
}

/// X3: a disabling by a plan of 0.2.0-alpha.2 can be an archived restriction, so no new plan ends it.
#[test]
fn new_plan_names_the_plan_of_format_3_that_keeps_its_key_disabled() {
    let workspace = copy_fixture("format-3");
    let _nodes = start_nodes(&workspace);
    copy_backup(&workspace);
    let directory = workspace.get_path("backup-1");
    workspace.run_command(&workspace.prepare_restore(&directory));
    workspace.deal_plan(&directory);
    workspace.run_command("backup restore run --plan plan 1 2 5");
    let enabling = format!("backup restore enable {APPROVAL} --plan");
    let (_, warnings) = workspace.run_with_code(0, &format!("{enabling} plan"));
    assert!(
        warnings.contains("earlier restores") && !warnings.contains("key enable"),
        "{warnings}"
    );
    workspace.run_command("backup restore run --plan restore.plan");
    workspace.run_command(&format!("{enabling} restore.plan"));
    assert_eq!(workspace.run_json("backup restore run --plan plan")["signed_count"], 4);
}

#[test]
fn plans_of_format_3_can_be_finished() {
    finish_plans("format-3");
}

#[test]
fn plans_of_format_5_can_be_finished() {
    finish_plans("format-5-a082da2f");
}

/// A new fixture is checked without a change of this test.
#[test]
fn plan_of_every_fixture_loads() {
    let paths = fs::read_dir(DIRECTORY).unwrap().map(|entry| entry.unwrap().path());
    // That commit precedes 0.2.0-alpha.3, and no release reads its plans.
    let paths = paths.filter(|path| !path.ends_with("format-3-e7c2d36"));
    let paths = paths.map(|path| path.join("cluster/restore.plan")).filter(|path| path.exists());
    let plans = Vec::from_iter(paths.map(|path| keymend_admin::import::Plan::load(&path).unwrap()));
    assert!(plans.len() >= 6);
}

fn finish_plans(fixture: &str) {
    let workspace = copy_fixture(fixture);
    let _nodes = start_nodes(&workspace);
    let link = format!("--operator-link {}", workspace.run_command("import operator-link"));
    workspace.run_command("import open --plan import-2.plan");
    workspace.run_command(&format!(
        "import deal import-2.csv --format private-key --dealer-key dealer-2.key \
         --plan import-2.plan {link} --output import-2.dealings"
    ));
    let report = workspace.run_json("import run --plan import-2.plan import-2.dealings");
    assert_eq!(report["signed_count"], 1);

    copy_backup(&workspace);
    let files = "--archive backup-1/archive --plan restore.plan";
    workspace.run_command(&format!("backup restore open {files}"));
    for number in [1, 2, 5] {
        workspace.run_command(&format!(
            "backup restore deal {files} --recovery-key backup-1/{number}.key {link} --output {number}"
        ));
    }
    workspace.run_command("backup restore run --plan restore.plan 1 2 5");
    workspace.run_command(&format!("backup restore enable --plan restore.plan {APPROVAL}"));
    assert_eq!(workspace.run_json("backup restore run --plan restore.plan")["signed_count"], 1);
}

/// T4
#[test]
fn event_of_a_finalization_is_durable_while_the_audit_volume_hangs() {
    let workspace = copy_fixture("format-5-a082da2f");
    drop(start_nodes(&workspace));
    // Opening a FIFO without a writer blocks, as on a volume that hangs.
    crate::reseal::run_shell(&workspace, "cd node-1/data/audit; rm -f .quota; mkfifo .quota");
    let _nodes = NODE_IDS.map(|node_id| start_node(&workspace, node_id));
    wait_until("the finalization succeeds", || {
        let arguments = format!("cluster finalize-upgrade {APPROVAL}");
        workspace.build_command(&arguments).output().unwrap().status.success()
    });
    wait_until("node 1 stores it", || read_directory_format(&workspace, 1) > 5);
    let paths = list_named_rings(&workspace.get_path("node-1/data")).unwrap();
    let events = Vec::from_iter(paths.iter().flat_map(|path| read_ring(path).events));
    assert!(events.iter().any(|event| event.contains("change_accepted")), "{events:?}");
}
