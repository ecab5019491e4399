//! T3: what a starting node, whose disk may be old, needs before it serves.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::api::CellMerge;
use crate::cluster::{Cell, Change, ClusterState, LayoutId, Record, SignedChange, Voters};
use crate::message::Message;
use crate::reconcile::ReconcileMessage;
use crate::repair::RepairMessage;
use crate::{BootId, Context, NodeId, StateDigest};

/// Whose cluster state a starting node merges before it serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StartQuorum {
    /// That of a majority of its cell.
    #[default]
    Cell,
    /// Also that of a majority of the voters, so a cell that returns in a partition misses no
    /// committed revocation. It is off by default, because no cell then starts while half of the
    /// cluster is down. Choose it if revocations matter more. See `journal/certified-log.md`.
    Cluster,
}

impl StartQuorum {
    /// Returns whether this is the default, which a configuration file omits.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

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
        let is_merged = |member: &NodeId| *member == node_id || merged_peers.contains(member);
        count_majority(cluster, (layout_id, cell.cell_id), members, is_merged)
    };
    list_required_cells(cluster, node_id).into_iter().map(count_cell).collect()
}

/// Returns the voters, if this node needs a majority of them.
pub(super) fn find_required_voters(context: &Context) -> Option<Voters> {
    (context.start_quorum == StartQuorum::Cluster).then(|| context.cluster.get_voters())?
}

/// Like [`count_merges`] for this node, and also for the voters that it requires.
pub(super) fn count_start_merges(
    context: &Context,
    merged_peers: &BTreeSet<NodeId>,
) -> Vec<CellMerge> {
    let mut merges = count_merges(&context.cluster, context.id, merged_peers);
    merges.extend(find_required_voters(context).map(|Voters { layout, node_ids, .. }| {
        let is_merged = |member: &NodeId| *member == context.id || merged_peers.contains(member);
        count_majority(
            &context.cluster,
            (layout, CellMerge::VOTERS_ID),
            node_ids.into_iter(),
            is_merged,
        )
    }));
    merges
}

fn count_majority(
    cluster: &ClusterState,
    (layout_id, cell_id): (LayoutId, u32),
    members: impl Iterator<Item = NodeId>,
    is_merged: impl Fn(&NodeId) -> bool,
) -> CellMerge {
    let (merged, unmerged_nodes): (Vec<_>, Vec<_>) =
        members.filter(|member| !cluster.is_removed(*member)).partition(is_merged);
    let majority = (merged.len() + unmerged_nodes.len()) / 2 + 1;
    let missing_count = majority.saturating_sub(merged.len());
    CellMerge { layout_number: layout_id.number, cell_id, missing_count, unmerged_nodes }
}

/// A state without a layout can be older than every key, so it has no majority.
pub(super) fn has_majorities(cells: &[CellMerge]) -> bool {
    !cells.is_empty() && cells.iter().all(|cell| cell.missing_count == 0)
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
