//! The check that each node accepts links at its peer address. A node that does not still dials
//! its peers, so its links show nothing until two such nodes share a cell.

use anyhow::anyhow;
use futures_util::{StreamExt, stream};
use keymend_node::probe_peer_address;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::ClusterState;

use crate::commands::checklist::Checklist;
use crate::output::format_list;

const CHECK_NAME: &str = "peer addresses";
const CONCURRENCY: usize = 64;

/// Completes a TLS handshake at the peer address of each of `node_ids`.
pub async fn check_peer_addresses(
    checklist: &mut Checklist,
    state: &ClusterState,
    node_ids: impl Iterator<Item = NodeId>,
) {
    let probe_node = async |node_id| {
        let address = &state.get_nodes()[&node_id].peer_address;
        let expected =
            state.get_current_incarnation(node_id).map(|(current, _)| current.public_key);
        match probe_peer_address(address).await {
            Ok(public_key) if Some(public_key) == expected => (true, None),
            Ok(_) => (true, Some(format!("node {node_id} at {address} (another key answers)"))),
            Err(error) => (false, Some(format!("node {node_id} at {address} ({error})"))),
        }
    };
    let results: Vec<_> =
        stream::iter(node_ids).map(probe_node).buffered(CONCURRENCY).collect().await;
    if results.iter().all(|(has_answered, _)| !has_answered) {
        // A firewall may admit only the nodes, so this is no failure.
        let detail = "not checked: this machine reaches no peer address; run this on a node's host";
        return checklist.add_warning(CHECK_NAME, detail.into());
    }
    let problems: Vec<_> = results.iter().filter_map(|(_, problem)| problem.as_ref()).collect();
    let result = if problems.is_empty() {
        Ok(format!("all {} nodes accept links with their approved keys", results.len()))
    } else {
        Err(anyhow!("this machine cannot link with {}", format_list(problems)))
    };
    checklist.add_check(CHECK_NAME, result);
}
