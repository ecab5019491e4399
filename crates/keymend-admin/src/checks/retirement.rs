//! The conditions that depend on the nodes' statuses: retirements, removals and confirmations.

use keymend_types::cluster::{Change, ClusterState, NodeRecord, Record};

use crate::Refusal;
use crate::cluster_status::ClusterStatus;

/// L4: checks that no key remains in the layouts that `change` retires, or on the nodes that it removes.
pub(crate) fn check_against_nodes(
    change: &Change,
    state: &ClusterState,
    cluster_status: Option<&ClusterStatus>,
) -> Result<(), Refusal> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    for record in records {
        if let Some(problem) = find_removal_problem(record, records, state)
            .or_else(|| find_remaining_shares(record, state, cluster_status?))
            .or_else(|| find_confirmation_problem(record, cluster_status?))
        {
            return Err(problem);
        }
        let Record::RetireLayout(layout_id) = record else { continue };
        // The nodes of a retired layout may be removed, and so cannot confirm that they are empty.
        if state.get_retired_layouts().any(|layout| layout.get_id() == *layout_id) {
            continue;
        }
        let blockers = match cluster_status {
            Some(cluster_status) => {
                let lost_nodes = records.iter().filter_map(|record| match record {
                    Record::AcceptKeyLoss(node_id) => Some(*node_id),
                    _ => None,
                });
                state.list_retirement_blockers_without(
                    *layout_id,
                    &cluster_status.statuses,
                    &lost_nodes.collect(),
                )
            }
            None => vec!["--offline cannot ask the nodes".into()],
        };
        ensure!(
            blockers.is_empty(),
            Refusal::LayoutHasKeys { layout_number: layout_id.number, blockers }
        );
    }
    // L2: the nodes have counted their keys against the newest layout, so only that is a valid target.
    let is_new_target = |record: &Record| {
        matches!(record, Record::RetirementTarget(target)
            if records.contains(&Record::RetireLayout(target.retired))
                && !state.get_retirement_targets().contains(target))
    };
    ensure!(
        !records.iter().any(is_new_target)
            || records.iter().any(|record| matches!(record, Record::Adopt(_)))
            || state.propose_retirement().iter().all(|expected| records.contains(expected)),
        Refusal::StaleRetirement
    );
    Ok(())
}

/// T3: a confirmation has no effect on a later process of its node.
fn find_confirmation_problem(record: &Record, cluster_status: &ClusterStatus) -> Option<Refusal> {
    let Record::ConfirmState(confirmation) = record else { return None };
    let node_id = confirmation.node_id;
    let startup = cluster_status.statuses.get(&node_id)?.startup.as_ref()?;
    (startup.boot_id != confirmation.boot_id).then_some(Refusal::RestartedNode { node_id })
}

/// T8: a readmitted node is in no active layout, but can have the salvaged shares of a retired one.
fn find_remaining_shares(
    record: &Record,
    state: &ClusterState,
    cluster_status: &ClusterStatus,
) -> Option<Refusal> {
    let Record::Node(NodeRecord { node_id, removed: true, .. }) = record else { return None };
    let keys = &cluster_status.statuses.get(node_id)?.keys;
    let count = keys.awaiting_move.unwrap_or(keys.held);
    // L4: the retirement's own check covers the keys of an active layout.
    let is_covered = state.is_count_stuck(*node_id, &cluster_status.statuses)
        && state.get_active_layouts().any(|layout| layout.find_cell(*node_id).is_some());
    (count > 0 && !is_covered)
        .then_some(Refusal::RemainingShares { node_id: *node_id, key_count: count })
}

pub(super) fn find_removal_problem(
    record: &Record,
    records: &[Record],
    state: &ClusterState,
) -> Option<Refusal> {
    let Record::Node(NodeRecord { node_id, removed: true, .. }) = record else { return None };
    let mut remaining = state
        .get_active_layouts()
        .filter(|layout| !records.contains(&Record::RetireLayout(layout.get_id())));
    let layout = remaining.find(|layout| layout.find_cell(*node_id).is_some())?;
    Some(Refusal::NodeInLayout { node_id: *node_id, layout_number: layout.get_id().number })
}
