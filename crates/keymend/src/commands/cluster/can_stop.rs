//! `keymend cluster can-stop`.

use anyhow::{Result, bail, ensure};
use keymend_admin::cluster_status::{ClusterStatus, get_live_node, get_live_nodes};
use keymend_admin::risk::{Risk, assess_signing_risk, is_refusing_clients};
use keymend_protocol::NodeId;
use serde_json::json;

use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_list;

/// Asks every node, `node_ids` included, for the keys at risk.
///
/// Nodes with a planned stop count as stopped. Of two callers that each mark their nodes first, at
/// least one therefore counts the other's.
pub async fn check_nodes(
    context: &Context,
    mut node_ids: Vec<NodeId>,
    zone: Option<String>,
) -> Result<()> {
    let client = context.create_client()?;
    let cluster_status = ClusterStatus::fetch_status(&client).await;
    for node_id in &node_ids {
        get_live_node(&client.get_cluster_state(), *node_id)?;
    }
    if let Some(zone) = zone {
        let state = client.get_cluster_state();
        let mut members = get_live_nodes(&state).filter(|node| node.zone == zone).peekable();
        ensure!(members.peek().is_some(), "--zone {zone:?} has no nodes");
        node_ids.extend(members.map(|node| node.node_id));
    }
    for (node_id, status) in &cluster_status.statuses {
        if status.is_stop_planned && !node_ids.contains(node_id) {
            context.output.print_note(format_args!(
                "Node {node_id} has a planned stop, so it counts as stopped."
            ));
            node_ids.push(*node_id);
        } else if is_refusing_clients(status) {
            context.output.print_note(format_args!(
                "Node {node_id} refuses a client because of its audit quota, so it counts as down."
            ));
        }
    }
    node_ids.sort_unstable();
    node_ids.dedup();
    let at_risk = match assess_signing_risk(&client, &cluster_status, &node_ids).await? {
        Risk::Keys(key_ids) => key_ids,
        Risk::Unknown(reason) => bail!(Failure::Unavailable(reason)),
    };

    let node_list = format_list(&node_ids);
    let text = match at_risk.len() {
        0 => format!("Every key keeps 3 live, verified holders without nodes {node_list}."),
        count => format!(
            "{count} keys would have fewer than 3 live, verified holders; --json lists them."
        ),
    };
    context
        .output
        .print_result(&json!({ "can_stop": at_risk.is_empty(), "keys_at_risk": at_risk }), text)?;
    ensure!(
        at_risk.is_empty(),
        Failure::Refused(format!("nodes {node_list} cannot be stopped safely"))
    );
    Ok(())
}
