//! Approves blank nodes.
//!
//! This trusts whichever server answers at a node's address. Real operators compare the key with
//! the one that the node printed (T1).

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use keymend_client::Client;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::NodeId;
use keymend_protocol::api::NodeState;
use keymend_protocol::cluster::SignedChange;
use keymend_testbed::Operators;
use parking_lot::Mutex;

use super::directory::TestDirectory;

const CONCURRENCY: usize = 256;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The options of `remote approve`.
#[derive(clap::Args)]
pub struct ApproveOptions {
    /// The prepared directory.
    directory: PathBuf,
    /// How long to wait for nodes that have not started or are not ready.
    #[arg(long, default_value_t = 300)]
    timeout_s: u64,
}

/// Approves all waiting nodes in one change, once every node answers.
pub async fn approve_nodes(options: &ApproveOptions) -> Result<bool> {
    let test = TestDirectory::read_directory(&options.directory)?;
    let client = test.create_client();
    let nodes: Vec<_> = test.scenario.cluster.list_nodes().collect();
    let (started, timeout) = (Instant::now(), Duration::from_secs(options.timeout_s));
    let probe_node =
        async |node| probe_waiting_key(&client, node).await.map(|key| key.map(|key| (node, key)));
    let Some(keys) = retry_on_nodes(&nodes, started + timeout, probe_node).await else {
        return Ok(false);
    };
    let keys: Vec<_> = keys.into_iter().flatten().collect();
    if let Some(node) = nodes.iter().find(|node| keys.iter().all(|(waiting, _)| waiting != *node)) {
        eprintln!("node {node} is already approved");
        client.sync_cluster_state().await?;
    }
    if !keys.is_empty() {
        sign_approval(&client, &Mutex::new(test.operators), &keys)?;
    }
    let changes = list_changes(&client);
    let submit_changes = async |node| Ok(client.submit_changes_to(node, changes.clone()).await?);
    let check_ready = async |node| {
        let status = client.get_node_status(node).await?;
        anyhow::ensure!(
            status.is_ready_with_all_peers(),
            "state {:?}, {:?}",
            status.state,
            status.recovery
        );
        Ok(())
    };
    let is_ready = retry_on_nodes(&nodes, started + timeout, submit_changes).await.is_some()
        && retry_on_nodes(&nodes, started + timeout, check_ready).await.is_some();
    println!(
        "approved {} nodes; {} are ready after {:.1} s",
        keys.len(),
        if is_ready { "all" } else { "not all" },
        started.elapsed().as_secs_f64()
    );
    Ok(is_ready)
}

/// Returns the key of the process at the address of `node`, if that process awaits approval.
pub async fn probe_waiting_key(client: &Client, node: NodeId) -> Result<Option<PublicKey>> {
    let state = client.get_cluster_state();
    let (public_key, status) = client.probe_address(&state.get_nodes()[&node].api_address).await?;
    let (actual, expected) = ((status.cluster_id, status.node_id), (state.get_cluster_id(), node));
    anyhow::ensure!(actual == expected, "the address answers as {actual:?}, expected {expected:?}");
    Ok((status.state == NodeState::AwaitingApproval).then_some(public_key))
}

/// Approves `keys` on top of the client's cluster state, and merges the change into that state.
pub fn sign_approval(
    client: &Client,
    operators: &Mutex<Operators>,
    keys: &[(NodeId, PublicKey)],
) -> Result<SignedChange> {
    let mut operators = operators.lock();
    operators.merge_changes(&list_changes(client));
    let change = operators.approve_incarnations(keys)?;
    client.merge_changes(std::slice::from_ref(&change));
    Ok(change)
}

/// Returns every change that `client` knows.
pub fn list_changes(client: &Client) -> Vec<SignedChange> {
    client.get_cluster_state().list_portable_changes()
}

/// Calls `call` for each node until it succeeds. After `deadline`, prints the errors and returns `None`.
async fn retry_on_nodes<T>(
    nodes: &[NodeId],
    deadline: Instant,
    call: impl AsyncFn(NodeId) -> Result<T>,
) -> Option<Vec<T>> {
    let retry_call = async |node: &NodeId| loop {
        match call(*node).await {
            Ok(value) => return Some(value),
            Err(error) if Instant::now() > deadline => {
                eprintln!("node {node}: {error:#}");
                return None;
            }
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    };
    stream::iter(nodes)
        .map(retry_call)
        .buffer_unordered(CONCURRENCY)
        .collect::<Vec<_>>()
        .await
        .into_iter()
        .collect()
}
