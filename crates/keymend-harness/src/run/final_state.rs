//! Reads the nodes' reports and stores after the load.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use keymend_protocol::NodeId;
use keymend_protocol::api::{InspectFilter, NodeState, NodeStatus};
use tokio::task::block_in_place;

use super::RunContext;
use super::stores::read_images;
use crate::check::{FinalState, NodeFinalState, Rule, RunRecord, check_convergence};
use crate::inspect::Inspection;

/// How long the cluster may take to converge after the load and the faults have ended.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a reading that shows a key which has not converged.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENCY: usize = 64;

/// Sets `run.final_state` to the first converged state, or to the state at the timeout.
pub async fn wait_until_converged(context: &RunContext, run: &mut RunRecord) -> Result<()> {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    loop {
        let is_last = Instant::now() > deadline;
        context.report_exited_nodes();
        let nodes = context.list_running_nodes();
        let is_every_node_running = nodes.len() == context.cluster.get_node_ids().len();
        let is_idle = |status: &NodeStatus| {
            is_node_idle(status, is_every_node_running, !run.events.layouts.is_empty())
        };
        // A report examines every key of its node, which would delay the moves.
        let check_status = async |node| {
            context.client.get_node_status(node).await.is_ok_and(|status| is_idle(&status))
        };
        let statuses = stream::iter(nodes.clone()).map(check_status).buffered(CONCURRENCY);
        if !is_last && !statuses.all(std::future::ready).await {
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        let read_node = async |node| (node, read_report(context, node).await);
        let reports: Vec<_> =
            stream::iter(nodes).map(read_node).buffered(CONCURRENCY).collect().await;
        let is_final = |(status, _): &(NodeStatus, _)| is_idle(status);
        if !is_last && !reports.iter().all(|(_, report)| report.as_ref().is_ok_and(is_final)) {
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        let mut running_nodes = BTreeMap::new();
        for (node, report) in reports {
            match report {
                Ok((_, state)) => drop(running_nodes.insert(node, state)),
                Err(error) => context.record_violation(
                    Rule::NotConverged,
                    format_args!("node {node} does not answer: {error}"),
                ),
            }
        }
        run.final_state = FinalState {
            taken_ms: context.clock.read_ms(),
            running_nodes,
            images: BTreeMap::new(),
        };
        run.final_state.images =
            block_in_place(|| read_images(&context.cluster, None, f64::INFINITY))?;
        if is_last || block_in_place(|| check_convergence(run)).is_empty() {
            // The monitors record the last repairs.
            tokio::time::sleep(POLL_INTERVAL).await;
            return Ok(());
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn read_report(
    context: &RunContext,
    node: NodeId,
) -> Result<(NodeStatus, NodeFinalState), keymend_client::Error> {
    let status = context.client.get_node_status(node).await?;
    let reports = Inspection::new(node, InspectFilter::Unrecovered, None)
        .read_all_keys(&context.client)
        .await?;
    let state = NodeFinalState {
        open_session_count: status.open_session_count,
        alarm_count: status.alarm_count,
        unrecovered: reports.into_iter().map(|report| (report.key_id, report.state)).collect(),
    };
    Ok((status, state))
}

/// Returns whether reading the stores is worthwhile. The checker decides whether they have converged.
fn is_node_idle(status: &NodeStatus, is_every_node_running: bool, has_moves: bool) -> bool {
    let is_moved = !has_moves
        || status.keys.awaiting_move.is_some_and(|count| count <= status.recovery.unrecoverable);
    status.state == NodeState::Serving
        && status.open_session_count == 0
        && status.recovery.pending == 0
        && (!is_every_node_running || (status.recovery.is_complete && is_moved))
}
