//! T11 to T14: the commit of changes, and what works without a quorum of nodes.

mod interruptions;
mod locks;
mod repetitions;

use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keymend_admin::{Error, OperatorKey, Refusal, Session, SessionOptions, get_unix_time_ms};
use keymend_api::{ClusterFile, read_key_file};
use keymend_client::Client;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{
    ClusterState, CommitStep, Committer, KeyStatus, Record, SignedChange,
};
use keymend_protocol::{KeyId, NodeId, Seed};
use keymend_testbed::LocalCluster;

use crate::approval::build_enrollment;
use crate::effects::{build_rotation, start_stalling_proxy};
use crate::fencing::{restart_node, start_populated_cluster};
use crate::proposals::start_blank_node;
use crate::support::{APPROVAL, TIMEOUT, Workspace, check_output, wait_until};

const SUBMIT: &str = "proposal submit --operator-key operator-1.key";
pub const SYNC: &str = "cluster sync --operator-key operator-1.key";

/// Subtracts 8 days from the wall clock.
const SLOW_CLOCK: &str = r"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *value) {
    int result = syscall(SYS_clock_gettime, clock_id, value);
    if (clock_id == CLOCK_REALTIME) value->tv_sec -= 8 * 86400;
    return result;
}";

impl Workspace {
    /// Gives every node the cluster file, and runs `cluster sync` with `expected_code`.
    pub fn force_cluster_file(&self, cluster: &LocalCluster, expected_code: i32) {
        cluster.get_node_ids().into_iter().for_each(|id| cluster.copy_cluster_file(id).unwrap());
        self.run_with_code(expected_code, "cluster sync");
    }

    /// Applies the rotation in the file `proposal` without a commit, so that it omits what has passed it.
    pub fn force_rotation(&self, cluster: &LocalCluster, proposal: &str, expected_code: i32) {
        self.run_command(&format!("{SUBMIT} {proposal} --offline --allow-omissions"));
        self.force_cluster_file(cluster, expected_code);
    }

    pub fn load_state(&self) -> ClusterState {
        ClusterFile::load_state(self.get_path("cluster.json")).unwrap()
    }

    pub fn load_operator_keys(&self) -> [SigningKey; 2] {
        [1, 2].map(|index| read_key_file(self.get_path(&format!("operator-{index}.key"))).unwrap())
    }

    /// Runs `commands` at once, each with its own copy of the cluster file.
    fn run_concurrently(&self, commands: &[String]) -> Vec<Output> {
        let start_command = |(index, command): (usize, &String)| {
            self.write_file(&format!("{index}.json"), self.read_file("cluster.json"));
            self.build_command(&format!("{command} --cluster {index}.json")).spawn().unwrap()
        };
        let children: Vec<_> = commands.iter().enumerate().map(start_command).collect();
        children.into_iter().map(|child| child.wait_with_output().unwrap()).collect()
    }
}

pub async fn fetch_node_state(cluster: &LocalCluster, node_id: u32) -> ClusterState {
    let client = cluster.create_client(Default::default());
    client.fetch_cluster_state(NodeId(node_id)).await.unwrap().to_state().unwrap()
}

/// Collects the commit votes for `records`, and drops them like a command that is killed.
pub async fn leave_lock(workspace: &Workspace, records: Vec<Record>) -> SignedChange {
    let (state, keys) = (workspace.load_state(), workspace.load_operator_keys());
    let signed = state.sign_change(&state.propose_records(records), &keys, get_unix_time_ms());
    certify_change(workspace, signed).await.pop().unwrap()
}

/// Returns the changes and, last, the certified entry that commits `signed`. No node gets those.
async fn certify_change(workspace: &Workspace, signed: SignedChange) -> Vec<SignedChange> {
    let (state, keys) = (workspace.load_state(), workspace.load_operator_keys());
    let (client, mut committer) =
        (Client::new(state.clone(), None, Default::default()), Committer::new(vec![signed]));
    let CommitStep::Sign { mut entry, round, .. } =
        committer.start_attempt(&state, get_unix_time_ms())
    else {
        panic!()
    };
    entry.add_submission(&keys[0], round);
    let mut step = committer.send_attempt(entry);
    while let CommitStep::Send { voters, request } = step {
        step = client.collect_votes(&mut committer, &state, &voters, &request).await;
    }
    let CommitStep::Deliver(items) = step else { panic!("{step:?}") };
    items
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_changes_are_ordered_and_checked_against_their_predecessors() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(7).await;
    workspace.run_command(SYNC);
    let enrollments =
        ["a", "b", "c"].map(|name| format!("{} {APPROVAL}", build_enrollment(&workspace, name)));
    let drains = [6, 7].map(|node_id| {
        workspace.run_command(&format!(
            "layout drain {node_id} --propose {node_id}.proposal {APPROVAL}"
        ));
        format!("{SUBMIT} {node_id}.proposal")
    });
    let outputs = workspace.run_concurrently(&[&enrollments[..], &drains].concat());
    let mut codes: Vec<_> = outputs.iter().map(|output| output.status.code().unwrap()).collect();
    codes[3..].sort_unstable();
    assert_eq!(codes, [0, 0, 0, 0, 1], "{outputs:?}");
    let history = workspace.run_command("cluster history");
    let entries: Vec<_> =
        history.lines().filter_map(|line| line.split_once("(entry ")).map(|pair| pair.1).collect();
    assert!(
        entries.ends_with(&["0)", "1)", "2)", "3)", "4)"]) && !history.contains("uncommitted"),
        "{history}"
    );
    assert_eq!(workspace.load_state().get_log_heads().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_without_a_quorum_takes_effect_only_from_the_hosts_files() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command(SYNC);
    for node_id in 4..=6 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let (drain, file) = (format!("layout drain 6 {APPROVAL}"), workspace.read_file("cluster.json"));
    workspace.expect_error(3, &drain, "a commit needs 4");
    workspace.expect_error(1, &format!("{} --force", build_rotation(&workspace)), "never forced");
    assert_eq!(workspace.read_file("cluster.json"), file);
    workspace.expect_error(4, &format!("{drain} --force"), "nodes 1, 2, 3 refuse");
    assert_eq!(fetch_node_state(&cluster, 1).await.get_active_layouts().count(), 1);
    workspace.force_cluster_file(&cluster, 4);
    assert_eq!(fetch_node_state(&cluster, 1).await.get_active_layouts().count(), 2);
    for node_id in 4..=6 {
        restart_node(&workspace, &cluster, node_id).await;
    }
    assert_eq!(workspace.run_json("cluster status --wait 5m")["uncommitted_count"], 1);
    assert!(workspace.run_command("cluster history").contains("(uncommitted)"));
    assert_eq!(workspace.run_json(SYNC)["is_committed"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn three_lost_disks_of_five_are_replaced_and_vote() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    workspace.run_command(SYNC);
    for node_id in 1..=3 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let mut approval = format!("node approve 1,2,3 --accept-key-loss {APPROVAL}");
    for node_id in 1..=3 {
        approval +=
            &format!(" --public-key {}", start_blank_node(&workspace, &cluster, node_id).await);
    }
    // T12: the 2 survivors cannot tell this from the request of retired operators.
    workspace.expect_error(4, &approval, "nodes 4, 5 refuse");
    workspace.force_cluster_file(&cluster, 0);
    wait_until("the replacements vote", || {
        workspace.build_command(SYNC).output().unwrap().status.success()
    });
    let key_id = workspace.run_command("key create --scheme ed25519 --timeout 2m");
    workspace.run_command(&format!("sign {key_id} --message 00"));
    assert_eq!(
        workspace.run_json(&format!("layout set-rate 1 {APPROVAL}"))["delivery"]["is_committed"],
        true
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_and_freeze_need_no_quorum() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command(SYNC);
    for node_id in 4..=6 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let public_key = start_blank_node(&workspace, &cluster, 4).await;
    let approval = format!("node approve 4 --public-key {public_key} --accept-key-loss {APPROVAL}");
    let (report, message) = workspace.run_with_code(4, &approval);
    assert!(
        report.contains("Stored by 4 nodes") && message.contains("Not committed yet"),
        "{report}"
    );
    cluster.kill_node(NodeId(4)).await.unwrap();
    workspace.run_with_code(4, &format!("freeze key {key_id} --operator-key operator-1.key"));
    assert_eq!(fetch_node_state(&cluster, 1).await.list_freezes().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn locked_entry_is_finished_only_if_it_passes_its_checks() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    let key_id = workspace.create_keys("--count 20").remove(0);
    workspace.run_command(SYNC);
    leave_lock(&workspace, vec![workspace.load_state().propose_move_rate(0)]).await;
    workspace.run_command(&format!("layout drain 6 {APPROVAL}"));
    assert_eq!(fetch_node_state(&cluster, 1).await.get_move_rate().keys_per_second, 0);

    let entry =
        leave_lock(&workspace, workspace.load_state().propose_retirement()).await.compute_digest();
    let enrollment = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
    workspace.expect_error(1, &enrollment, "may still contain keys");
    workspace.expect_error(
        4,
        &format!("key disable {key_id} {APPROVAL}"),
        &format!("override-lock {entry}"),
    );
    workspace.expect_error(1, &format!("sign {key_id} --message 00"), "Disabled");
    workspace.run_command(&format!("cluster override-lock {entry} {APPROVAL}"));
    workspace.run_command(&enrollment);
    let state = fetch_node_state(&cluster, 1).await;
    assert_eq!(
        (state.get_active_layouts().count(), state.list_uncommitted_changes().count()),
        (2, 0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_is_proposed_again_after_a_drain_and_passes_a_stream_of_freezes() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(6).await;
    let rotation = build_rotation(&workspace);
    workspace.run_command(&format!("{rotation} --propose first"));
    workspace.run_command(&format!("layout drain 6 {APPROVAL}"));
    for option in ["", "--allow-omissions"] {
        workspace.expect_error(1, &format!("{SUBMIT} first {option}"), "propose it again");
    }
    workspace.run_command(&format!("{rotation} --propose second"));
    workspace.write_file("thief.json", workspace.read_file("cluster.json"));
    let freeze = "freeze namespace other --operator-key operator-3.key --cluster thief.json";
    workspace.run_command(freeze);
    let has_ended = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Ordering::Relaxed) {
                workspace.build_command(freeze).output().unwrap();
            }
        });
        let output = workspace.build_command(&format!("{SUBMIT} second")).output();
        has_ended.store(true, Ordering::Relaxed);
        output.unwrap()
    });
    check_output(output, 0, "the rotation");
    workspace.expect_error(2, freeze, "not a current operator");
    assert!(workspace.run_command("freeze list").contains("namespace other"));
    workspace.expect_error(1, &format!("{SUBMIT} first"), "has already replaced those operators");
}

/// T12: the file would force that change on every host that gets a copy.
#[tokio::test(flavor = "multi_thread")]
async fn uncommitted_change_of_one_node_enters_no_cluster_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    workspace.write_file("other.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("layout set-rate 1 --offline {APPROVAL}"));
    cluster.copy_cluster_file(NodeId(1)).unwrap();
    workspace.expect_error(4, "cluster sync", "nodes 2, 3, 4, 5 refuse");
    let client =
        Client::from_files(workspace.get_path("other.json"), workspace.get_path("client.key"))
            .unwrap();
    client.fetch_cluster_state(NodeId(1)).await.unwrap();
    assert_ne!(client.get_cluster_state().get_move_rate().keys_per_second, 1);
    client.update_cluster_file().await;
    let enrollment = build_enrollment(&workspace, "wallet");
    workspace.run_command(&format!("{enrollment} --cluster other.json {APPROVAL}"));
    assert!(!workspace.read_file("other.json").contains("move_rate"));
    assert_ne!(fetch_node_state(&cluster, 2).await.get_move_rate().keys_per_second, 1);
}

/// T12: a client uses a forced change that 3 nodes report, and leaves it out of its file.
#[tokio::test(flavor = "multi_thread")]
async fn uncommitted_change_of_three_nodes_enters_no_cluster_file() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    workspace.write_file("other.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("layout set-rate 1 --offline {APPROVAL}"));
    let client =
        Client::from_files(workspace.get_path("other.json"), workspace.get_path("client.key"))
            .unwrap();
    for node_id in [1, 2, 3].map(NodeId) {
        cluster.copy_cluster_file(node_id).unwrap();
    }
    workspace.build_command("cluster sync").output().unwrap();
    let fetch_changes = async {
        while client.get_cluster_state().get_move_rate().keys_per_second != 1 {
            for node_id in [1, 2, 3].map(NodeId) {
                client.fetch_cluster_state(node_id).await.unwrap();
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), fetch_changes).await.unwrap();
    client.update_cluster_file().await;
    assert!(!workspace.read_file("other.json").contains("move_rate"));
}

/// The proxies stall after fewer bytes than the first change has.
#[tokio::test(flavor = "multi_thread")]
async fn client_downloads_only_what_follows_its_head() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let state = cluster.get_cluster_state();
    let key_ids = (0..2_000_u128).map(|index| KeyId::new(Seed(index.to_be_bytes()), [0; 24]));
    let records = key_ids.map(|key_id| state.propose_key_status(key_id, KeyStatus::Disabled));
    cluster.submit_records(records.collect()).await.unwrap();
    let mut state = cluster.get_cluster_state();
    let proxied = state.get_nodes().values().map(|node| {
        let mut node = node.clone();
        node.api_address = start_stalling_proxy(node.api_address, 100_000);
        state.propose_node(node)
    });
    let addresses = state.propose_records(proxied.collect());
    state.merge_changes(&[state.sign_change(&addresses, &workspace.load_operator_keys(), 0)]);
    let client = Client::new(state, None, Default::default());
    workspace.run_command(&format!("layout set-rate 1 {APPROVAL}"));
    assert_eq!(client.sync_cluster_state().await.unwrap().get_move_rate().keys_per_second, 1);
}

/// T8: two holders stop while the command is suspended between its status query and its delivery.
#[tokio::test(flavor = "multi_thread")]
async fn suspended_fencing_is_checked_again() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let (cluster, max_check_age, has_resumed) =
        (Arc::new(cluster), Duration::from_secs(10), AtomicBool::new(false));
    let suspend_command = {
        let cluster = cluster.clone();
        move || {
            if !has_resumed.swap(true, Ordering::Relaxed) {
                [4, 5].into_iter().for_each(|id| cluster.pause_node(NodeId(id)).unwrap());
                std::thread::sleep(max_check_age);
            }
            Ok(cluster.get_client_key())
        }
    };
    let options = SessionOptions {
        max_check_age,
        load_inspection_key: Arc::new(suspend_command),
        ..Default::default()
    };
    let mut session =
        Session::open_file(workspace.get_path("cluster.json"), options).await.unwrap();
    (session.overrides.fence_running, session.overrides.skip_host_check) = (true, true);
    let (state, keys) = (session.get_state(), workspace.load_operator_keys());
    let public_key = SigningKey::generate(&mut rand::rng()).get_public_key();
    let change = session.build_change(vec![state.propose_incarnation(NodeId(1), public_key, 1)]);
    let mut signed =
        state.create_proposal(&change, get_unix_time_ms() + TIMEOUT.as_millis() as u64);
    keys.iter().for_each(|key| key.approve_change(&mut signed).unwrap());
    let error = session.submit_change(signed, &keys).await.unwrap_err().error;
    assert!(matches!(error, Error::Refused(Refusal::KeyLoss { .. })), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn approval_that_the_nodes_refuse_is_not_watched() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let public_key = start_blank_node(&workspace, &cluster, 1).await;
    let (library, file) =
        (workspace.compile_library(SLOW_CLOCK), workspace.read_file("cluster.json"));
    let approval = format!("node approve 1 --public-key {public_key} --watch {APPROVAL}");
    let output = workspace.build_command(&approval).env("LD_PRELOAD", library).output().unwrap();
    let (_, message) = check_output(output, 1, &approval);
    assert!(message.contains("expire"), "{message}");
    assert_eq!(workspace.read_file("cluster.json"), file);
}

/// T12: two corrupt nodes can show a client a change that was superseded before its commit.
#[tokio::test(flavor = "multi_thread")]
async fn client_takes_an_uncommitted_change_only_from_three_nodes() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command(SYNC);
    let client = Client::new(workspace.load_state(), None, Default::default());
    let has_change = || client.get_cluster_state().get_move_rate().keys_per_second == 1;
    workspace.run_command(&format!("layout set-rate 1 --offline {APPROVAL}"));
    for node_id in [1, 2] {
        cluster.copy_cluster_file(NodeId(node_id)).unwrap();
    }
    workspace.expect_error(4, "cluster sync", "nodes 3, 4, 5 refuse");
    for _ in 0..10 {
        client.sync_cluster_state().await.unwrap();
    }
    assert!(!has_change());
    cluster.copy_cluster_file(NodeId(3)).unwrap();
    workspace.expect_error(4, "cluster sync", "nodes 4, 5 refuse");
    wait_until("the client has the change", has_change);
}
