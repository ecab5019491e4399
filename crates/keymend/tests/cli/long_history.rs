//! The method of the figures in `docs/reference/scaling.md` for a long history.

use std::process::Command;
use std::time::{Duration, Instant};

use keymend_admin::{Session, SessionOptions, get_unix_time_ms};
use keymend_api::ClusterFile;
use keymend_client::{Client, ClientOptions};
use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{ClusterState, KeyStatus, LogEntry, SignedChange, VotePhase};
use keymend_protocol::{KeyId, NodeId, Seed};
use keymend_testbed::{ClusterOptions, LocalCluster};
use tokio::sync::oneshot;

use crate::commits::SYNC;
use crate::fencing::open_directory;
use crate::support::{BINARY, TIMEOUT, Workspace, check_output};

const CHANGE_COUNT: u128 = 100_000;
const NODE_ID: NodeId = NodeId(1);

fn sign_disabling(state: &ClusterState, operators: &[SigningKey], index: u128) -> SignedChange {
    let key_id = KeyId::new(Seed(index.wrapping_mul(u128::MAX / 7919).to_be_bytes()), [0; 24]);
    let change = state.propose_records(vec![state.propose_key_status(key_id, KeyStatus::Disabled)]);
    state.sign_change(&change, operators, get_unix_time_ms())
}

/// Commits each change in its own entry. Only the last entry needs its certificate.
fn append_history(state: &mut ClusterState, operators: &[SigningKey], voters: &[SigningKey]) {
    let (mut parents, mut changes) = (state.get_log_heads().clone(), Vec::new());
    let layout = state.get_voters().unwrap().layout;
    for (index, change_index) in (state.get_next_log_index()..).zip(0..CHANGE_COUNT) {
        let change = sign_disabling(state, operators, change_index);
        let mut entry = LogEntry { index, parents, layout, changes: vec![change.compute_digest()] }
            .encode_entry();
        entry.add_submission(&operators[0], 1);
        parents = [entry.compute_digest()].into();
        changes.extend([change, entry]);
    }
    let head = changes.last_mut().unwrap();
    head.approvals = voters.iter().map(|key| head.sign_vote(VotePhase::Commit, key)).collect();
    assert_eq!(state.merge_stored_changes(&changes, true).refused, []);
}

/// Runs `operation`, and returns the longest time for which the event loop has not answered a query.
///
/// The queries have their own thread, since `operation` blocks its own for seconds.
async fn measure_longest_pause(
    cluster: &LocalCluster,
    operation: impl Future<Output = ()>,
) -> Duration {
    let (state, (sender, mut receiver)) = (cluster.get_cluster_state(), oneshot::channel());
    let (ready_sender, ready_receiver) = oneshot::channel();
    let query_statuses = async move {
        // This client must not download the history.
        let options = ClientOptions {
            timeout: TIMEOUT,
            sync_interval: Duration::from_hours(1),
            ..Default::default()
        };
        let (client, mut longest) = (Client::new(state, None, options), Duration::ZERO);
        client.get_node_status(NODE_ID).await.unwrap();
        ready_sender.send(()).unwrap();
        while receiver.try_recv().is_err() {
            let start = Instant::now();
            client.get_node_status(NODE_ID).await.unwrap();
            longest = longest.max(start.elapsed());
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        longest
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let queries = std::thread::spawn(move || runtime.block_on(query_statuses));
    ready_receiver.await.unwrap();
    operation.await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    sender.send(()).unwrap();
    queries.join().unwrap()
}

/// `KEYMEND_BINARY` selects another executable for the nodes and the command.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement, which takes minutes"]
#[should_panic(expected = "known issue: a long history delays a command or a start")]
async fn measure_a_long_history() {
    let mut durations = Vec::new();
    let (workspace, binary) =
        (Workspace::new(), std::env::var("KEYMEND_BINARY").unwrap_or(BINARY.into()));
    let cluster = LocalCluster::start(ClusterOptions::new(&binary, workspace.get_directory(), 5))
        .await
        .unwrap();
    let node_ids = cluster.get_node_ids();
    cluster.wait_until_ready(&node_ids, TIMEOUT).await.unwrap();
    workspace.run_command(SYNC);
    let (mut state, operators, mut voters) =
        (workspace.load_state(), workspace.load_operator_keys(), Vec::new());
    for &node_id in &node_ids {
        cluster.kill_node(node_id).await.unwrap();
        voters.push(SigningKey::from_seed(
            open_directory(&cluster, node_id.0).get_incarnation_seed(),
        ));
    }
    append_history(&mut state, &operators, &voters);
    for &node_id in &node_ids {
        ClusterFile::from_state(&state)
            .save(workspace.get_path(&format!("node-{node_id}/cluster.json")))
            .unwrap();
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&node_ids, TIMEOUT).await.unwrap();

    ClusterFile::from_state(&state).save(workspace.get_path("cluster.json")).unwrap();
    for rate in 1..=3 {
        let arguments = format!(
            "layout set-rate {rate} --operator-key operator-1.key --operator-key operator-2.key"
        );
        let (mut command, start) = (Command::new(&binary), Instant::now());
        command.args(arguments.split(' ')).current_dir(workspace.get_directory());
        check_output(command.output().unwrap(), 0, &arguments);
        println!("operator command: {:?}", start.elapsed());
        durations.push(start.elapsed());
    }

    let options = ClientOptions { timeout: TIMEOUT, ..Default::default() };
    let session_options = SessionOptions { client_options: options.clone(), ..Default::default() };
    let session = Session::open(Client::new(state, None, options), session_options).await.unwrap();
    let submit_change =
        async |signed| drop(session.submit_change(signed, &operators).await.unwrap());
    for index in 0..3 {
        println!("pause without a change: {:?}", measure_longest_pause(&cluster, async {}).await);
        let (earlier, change) = (
            session.get_state(),
            sign_disabling(&session.get_state(), &operators, CHANGE_COUNT + index),
        );
        println!(
            "pause for one change: {:?}",
            measure_longest_pause(&cluster, submit_change(change)).await
        );
        let (state, range) =
            (session.get_state(), (keymend_protocol::cluster::ChangeCursor::FIRST, None));
        let page = state.read_log_page(&earlier.list_checkpoints(), range, usize::MAX, |_| true);
        println!("bytes for an SDK: {}", serde_json::to_vec(&page.changes).unwrap().len());
        let start = Instant::now();
        cluster.kill_node(NODE_ID).await.unwrap();
        cluster.restart_node(NODE_ID).await.unwrap();
        cluster.wait_until_ready(&[NODE_ID], TIMEOUT).await.unwrap();
        println!("restart: {:?}", start.elapsed());
        durations.push(start.elapsed());
    }
    for _ in 0..3 {
        let state = session.get_state();
        let rotation = state.propose_rotation(state.get_operators().clone());
        let rotation = state.sign_change(&rotation, &operators, get_unix_time_ms());
        println!(
            "pause for a rotation: {:?}",
            measure_longest_pause(&cluster, submit_change(rotation)).await
        );
    }
    assert!(
        durations.iter().all(|duration| duration.as_secs() < 5),
        "known issue: a long history delays a command or a start: {durations:?}"
    );
}
