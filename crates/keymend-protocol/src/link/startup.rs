//! T3: what a starting node, whose disk may be old, needs before it serves.

use std::collections::BTreeSet;

use crate::api::CellMerge;
use crate::cluster::{Cell, Change, ClusterState, LayoutId, Record, SignedChange};
use crate::message::Message;
use crate::reconcile::ReconcileMessage;
use crate::repair::RepairMessage;
use crate::{BootId, NodeId, StateDigest};

/// Returns the cells of which `node_id` needs a majority: its own in every active layout.
///
/// A node in no active layout still answers lookups, so it is assigned one cell of the newest.
pub(super) fn list_required_cells(
    cluster: &ClusterState,
    node_id: NodeId,
) -> Vec<(LayoutId, &Cell)> {
    let mut cells: Vec<_> = cluster
        .get_active_layouts()
        .filter_map(|placement| Some((placement.get_id(), placement.find_cell(node_id)?)))
        .collect();
    if let Some(newest) = cluster.get_newest_layout().filter(|_| cells.is_empty()) {
        let candidates = &newest.get_layout().cells;
        cells.push((newest.get_id(), &candidates[node_id.0 as usize % candidates.len()]));
    }
    cells
}

/// Returns, for each required cell, how many members `node_id` needs beyond `merged_peers`.
pub(super) fn count_merges(
    cluster: &ClusterState,
    node_id: NodeId,
    merged_peers: &BTreeSet<NodeId>,
) -> Vec<CellMerge> {
    let count_cell = |(layout_id, cell): (LayoutId, &Cell)| {
        let members = cell.members.iter().map(|member| member.node_id);
        let (merged, unmerged_nodes): (Vec<_>, Vec<_>) = members
            .filter(|member| !cluster.is_removed(*member))
            .partition(|member| *member == node_id || merged_peers.contains(member));
        let majority = (merged.len() + unmerged_nodes.len()) / 2 + 1;
        CellMerge {
            layout_number: layout_id.number,
            cell_id: cell.cell_id,
            missing_count: majority.saturating_sub(merged.len()),
            unmerged_nodes,
        }
    };
    list_required_cells(cluster, node_id).into_iter().map(count_cell).collect()
}

/// A state without a layout can be older than every key, so it has no majority.
pub(super) fn has_majorities(cells: &[CellMerge]) -> bool {
    !cells.is_empty() && cells.iter().all(|cell| cell.missing_count == 0)
}

/// Returns whether the nodes among `node_ids` that have never been replaced are a majority of each
/// cell that `node_id` requires. A predecessor can have stored what a replacement lacks.
pub(super) fn has_unreplaced_majorities(
    cluster: &ClusterState,
    node_id: NodeId,
    node_ids: &BTreeSet<NodeId>,
) -> bool {
    let is_counted = |member: &NodeId| {
        node_ids.contains(member)
            && (cluster.get_current_incarnation(*member))
                .is_some_and(|(incarnation, _)| incarnation.number == 1)
    };
    let cells = list_required_cells(cluster, node_id);
    !cells.is_empty()
        && cells.iter().all(|(_, cell)| {
            let members = (cell.members.iter().map(|member| member.node_id))
                .filter(|member| !cluster.is_removed(*member));
            2 * members.clone().filter(is_counted).count() > members.count()
        })
}

/// Returns the states that the current operators confirm in `signed` for one process.
pub(super) fn list_confirmed_states(
    cluster: &ClusterState,
    signed: &SignedChange,
    process: (NodeId, BootId),
) -> Vec<StateDigest> {
    let Ok(Change::Records { records, .. }) = signed.parse_body() else { return Vec::new() };
    let digests = records.iter().filter_map(|record| match record {
        Record::ConfirmState(confirmation)
            if (confirmation.node_id, confirmation.boot_id) == process
                && cluster.get_operators().verify_approvals(signed).is_ok() =>
        {
            Some(confirmation.state_digest)
        }
        _ => None,
    });
    digests.collect()
}

/// Returns whether `message` serves only the receiver's own repair, which does not wait.
pub(super) fn is_own_repair(message: &Message) -> bool {
    use ReconcileMessage::{Changed, Page, Summary, View};
    use RepairMessage::{Count, RangeResponse, Response};
    matches!(
        message,
        Message::Reconcile(Summary { .. } | Page(_) | View(_) | Changed(_))
            | Message::Repair(Response { .. } | Count(_) | RangeResponse(_))
    )
}
