//! Executes the faults that change the layout.

use std::time::Duration;

use anyhow::{Result, ensure};
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Placement, Record};

use super::RunContext;
use crate::scenario::{Action, Fault};

/// How long keys move to a competing layout before the next one supersedes it.
const COMPETITION_INTERVAL: Duration = Duration::from_millis(500);

/// Signs the layouts of `fault`, and gives each to one running node. Gossip spreads them.
pub async fn change_layout(context: &RunContext, fault: &Fault) -> Result<()> {
    let started_ms = context.clock.read_ms();
    fault.nodes.iter().for_each(|node| context.record_fault(*node, fault));
    if fault.action == Action::AddNodes {
        let added = context.cluster.add_nodes(fault.nodes.len() as u32).await;
        context.record_layouts(started_ms);
        context.update_client();
        let added = added?;
        ensure!(added == fault.nodes, "the next node IDs are {added:?}");
        return added.into_iter().try_for_each(|node| context.pin_node(node));
    }
    let state = context.cluster.get_cluster_state();
    let drained_sets: Vec<&[NodeId]> =
        fault.nodes.chunks(if fault.action == Action::Drain { usize::MAX } else { 1 }).collect();
    let mut layouts = Vec::new();
    for drained in drained_sets {
        if let Record::Layout(layout) = state.propose_layout(&[], drained)? {
            layouts.push((Placement::new(layout.clone())?.get_id(), layout));
        }
    }
    layouts.sort_by_key(|(id, _)| *id);
    for (index, (_, layout)) in layouts.into_iter().enumerate() {
        if index > 0 {
            tokio::time::sleep(COMPETITION_INTERVAL).await;
        }
        let change = context.cluster.sign_records(vec![Record::Layout(layout)]).await?;
        context.record_layouts(context.clock.read_ms());
        context.update_client();
        let report = context.cluster.submit_change(change).await?;
        ensure!(!report.stored.is_empty(), "no node has stored the layout: {:?}", report.failed);
    }
    Ok(())
}
