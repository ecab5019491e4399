//! `keymend layout status`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use keymend_admin::cluster_status::ClusterStatus;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{ClusterState, Layout};
use serde::Serialize;

use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_fields, format_list, format_titled_table, set_progress_detail};

const POLL_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Serialize)]
struct LayoutReport {
    /// Newest first.
    active_layouts: Vec<Layout>,
    moves_per_node_per_second: u32,
    /// Summed over the reachable nodes, so a key counts up to 5 times.
    shares_awaiting_move: usize,
    /// The nodes of the old layouts that are silent, still counting, or in another cluster state.
    uncounted_node_ids: BTreeSet<NodeId>,
    /// Why the old layouts cannot be retired yet.
    retirement_blockers: Vec<String>,
}

/// Prints the report, if `is_watching` only once nothing prevents the retirement of old layouts.
pub async fn print_status(context: &Context, is_watching: bool) -> Result<()> {
    let client = context.create_anonymous_client()?;
    let progress = context.output.start_progress("moving shares", 0);
    progress.unset_length();
    let mut initial_count = 0;
    loop {
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        // The cluster file alone can lack a layout.
        if cluster_status.statuses.is_empty() {
            let message = "no node is reachable";
            ensure!(is_watching, Failure::Unavailable(message.into()));
            set_progress_detail(&progress, message);
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        let state = client.get_cluster_state();
        let mut report = LayoutReport::new(&state, &cluster_status);
        let unread_nodes = cluster_status.describe_unread_nodes(&state);
        report.retirement_blockers.extend(unread_nodes.clone());
        let Some(blocker) = report.retirement_blockers.first().filter(|_| is_watching) else {
            drop(progress);
            context.output.print_report(&report)?;
            return unread_nodes
                .map_or(Ok(()), |message| Err(Failure::Unavailable(message).into()));
        };
        initial_count = report.shares_awaiting_move.max(initial_count);
        progress.set_length(initial_count as u64);
        progress.set_position((initial_count - report.shares_awaiting_move) as u64);
        set_progress_detail(&progress, blocker);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl LayoutReport {
    fn new(state: &ClusterState, cluster_status: &ClusterStatus) -> Self {
        let old_layouts = state.get_active_layouts().skip(1);
        let has_count = |node_id: &NodeId| {
            cluster_status.statuses.get(node_id).is_some_and(|status| {
                status.keys.awaiting_move.is_some()
                    && status.stored_state_digest == state.get_digest()
            })
        };
        let cells =
            state.get_active_layouts().skip(1).flat_map(|layout| &layout.get_layout().cells);
        let node_ids = cells.flat_map(|cell| &cell.members).map(|member| member.node_id);
        Self {
            uncounted_node_ids: node_ids.filter(|node_id| !has_count(node_id)).collect(),
            active_layouts: state
                .get_active_layouts()
                .map(|layout| layout.get_layout().clone())
                .collect(),
            moves_per_node_per_second: state.get_move_rate().keys_per_second,
            shares_awaiting_move: cluster_status
                .statuses
                .values()
                .filter_map(|status| status.keys.awaiting_move)
                .sum(),
            retirement_blockers: old_layouts
                .flat_map(|layout| {
                    state.list_retirement_blockers(layout.get_id(), &cluster_status.statuses)
                })
                .collect(),
        }
    }
}

impl fmt::Display for LayoutReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = Vec::new();
        for layout in &self.active_layouts {
            for cell in &layout.cells {
                let mut zones = BTreeMap::<_, Vec<_>>::new();
                cell.members
                    .iter()
                    .for_each(|member| zones.entry(&member.zone).or_default().push(member.node_id));
                rows.extend(zones.into_iter().map(|(zone, node_ids)| {
                    [
                        layout.number.to_string(),
                        cell.cell_id.to_string(),
                        zone.escape_debug().to_string(),
                        format_list(node_ids),
                    ]
                }));
            }
        }
        let retirement = match self.retirement_blockers.as_slice() {
            [] if self.active_layouts.len() < 2 => "none".into(),
            [] => "empty; run `keymend layout retire`".into(),
            blockers => format_list(blockers),
        };
        let share_count = match self.uncounted_node_ids.is_empty() {
            true => self.shares_awaiting_move.to_string(),
            false => format!(
                "at least {}; nodes {} have not counted theirs",
                self.shares_awaiting_move,
                format_list(&self.uncounted_node_ids)
            ),
        };
        let summary = format_fields([
            ("move rate", format!("{} keys per node and second", self.moves_per_node_per_second)),
            ("shares awaiting a move", share_count),
            ("old layouts", retirement),
        ]);
        write!(
            formatter,
            "{}\n\n{summary}",
            format_titled_table(["layout", "cell", "zone", "nodes"], rows)
        )
    }
}
