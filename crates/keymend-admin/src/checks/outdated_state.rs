//! P10: the changes that are unsafe if the merged state lacks what a majority of the nodes has.

use keymend_crypto::THRESHOLD;
use keymend_types::NodeId;
use keymend_types::api::NodeState;
use keymend_types::cluster::{Change, ClusterState, Incarnation, KeyStatus, NodeRecord, Record};

use super::fencing::list_fenced_nodes;
use crate::cluster_status::ClusterStatus;
use crate::{MissingKnowledge, Refusal};

/// P10: an outdated cluster file can lack a revocation, which a higher sequence number would undo.
/// A client's first record precedes every revocation.
///
/// T10: the file can also lack a node, which any approval of that node ID could fence.
pub(super) fn check_offline_submission(
    change: &Change,
    state: &ClusterState,
) -> Result<(), Refusal> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    if let Some(node_id) = list_endangered_nodes(records).next() {
        return Err(Refusal::OfflineNodeChange { node_id });
    }
    for record in records {
        ensure!(!is_enabling(record, state), Refusal::OfflineEnabling);
        let Record::Client(client) = record else { continue };
        ensure!(
            client.sequence == 1 || client.grants.is_empty(),
            Refusal::OfflinePermissionChange { name: client.name.clone() }
        );
    }
    Ok(())
}

/// P10: a minority of the nodes can lack a restriction of a client, which two changes of its
/// permissions would outrank, and likewise the disabling of a key. An enrollment, a revocation and
/// the cancellation of a destruction need no majority.
///
/// T8: a minority can also lack the layout in which an approved or removed node holds keys.
pub(super) fn check_permission_change(
    change: &Change,
    state: &ClusterState,
    cluster_status: &ClusterStatus,
) -> Result<(), Refusal> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    let changes_permissions = |record: &Record| matches!(record, Record::Client(client) if client.sequence > 1 && !client.grants.is_empty());
    let (answer_count, node_count) = cluster_status.count_merged_states();
    let missing = if records.iter().any(changes_permissions) {
        MissingKnowledge::ClientRestriction
    } else if records.iter().any(|record| is_enabling(record, state)) {
        MissingKnowledge::KeyRestriction
    } else if !list_unassessed_nodes(records, state).is_empty() {
        MissingKnowledge::NodeUsage
    } else if lacks_member_majority(records, cluster_status) {
        MissingKnowledge::Layout
    } else {
        return Ok(());
    };
    ensure!(
        cluster_status.has_merged_majority(),
        Refusal::NoMajority { answer_count, node_count, missing }
    );
    Ok(())
}

/// P10: a quorum of voters can lack a committed addition if some of them are restored or corrupt.
/// A second approval of that node ID would fence a holder of keys.
pub(super) fn check_node_id_reuse(
    change: &Change,
    state: &ClusterState,
    cluster_status: &ClusterStatus,
) -> Result<(), Refusal> {
    let node_ids = list_reusable_node_ids(change.get_records(), state, cluster_status);
    node_ids.first().map_or(Ok(()), |&node_id| {
        let silent_voters = list_silent_voters(state, cluster_status);
        Err(Refusal::PossibleNodeIdReuse { node_id, silent_voters })
    })
}

/// Returns the IDs that `records` approve outside the active layouts, and that an unknown entry may
/// have given to another host. No other host gets an ID that is derived from a key.
pub(crate) fn list_reusable_node_ids(
    records: &[Record],
    state: &ClusterState,
    cluster_status: &ClusterStatus,
) -> Vec<NodeId> {
    // Then at least 3 voters of any certificate have answered, and at most 2 of those are faulty.
    let silent_count = list_silent_voters(state, cluster_status).len();
    if state.get_voters().is_none_or(|voters| silent_count + THRESHOLD <= voters.quorum) {
        return Vec::new();
    }
    let node_ids = records.iter().filter_map(|record| match record {
        Record::Incarnation(Incarnation { node_id, public_key, .. }) => {
            (*node_id != NodeId::derive_from_key(public_key)).then_some(*node_id)
        }
        _ => None,
    });
    node_ids
        .filter(|node_id| !records.contains(&Record::AcceptKeyLoss(*node_id)))
        .filter(|id| state.get_active_layouts().all(|layout| layout.find_cell(*id).is_none()))
        .collect()
}

/// Returns the voters whose changes the merged `state` may lack.
fn list_silent_voters(state: &ClusterState, cluster_status: &ClusterStatus) -> Vec<NodeId> {
    let voters = state.get_voters().into_iter().flat_map(|voters| voters.node_ids);
    voters.filter(|node_id| !cluster_status.is_merged(*node_id)).collect()
}

/// Returns whether `records` add a layout of which at most half of the members serve, and neither
/// adopt it nor accept a risk. A drain of dead nodes needs no answer from those.
///
/// T3: a node that does not serve yet can run from an outdated disk.
fn lacks_member_majority(records: &[Record], cluster_status: &ClusterStatus) -> bool {
    let lacks_majority = |record: &Record| {
        let Record::Layout(layout) = record else { return false };
        let members = layout.cells.iter().flat_map(|cell| &cell.members);
        let members = members.map(|member| member.node_id).collect();
        let serving =
            cluster_status.select_nodes(&members, |status| status.state == NodeState::Serving);
        2 * serving.len() <= members.len()
    };
    records.iter().any(lacks_majority)
        && !records
            .iter()
            .any(|record| matches!(record, Record::Adopt(_) | Record::AcceptKeyLoss(_)))
}

/// Returns whether `record` enables a key, or schedules its destruction, whose cancellation enables it.
fn is_enabling(record: &Record, state: &ClusterState) -> bool {
    let Record::KeyStatus(key) = record else { return false };
    match key.status {
        KeyStatus::Enabled => state.get_key_status(&key.key_id) <= KeyStatus::Disabled,
        KeyStatus::PendingDestruction { .. } => true,
        KeyStatus::Disabled | KeyStatus::Destroyed => false,
    }
}

/// Returns the nodes that `records` approve or remove without accepting the loss of their keys.
pub(super) fn list_endangered_nodes(records: &[Record]) -> impl Iterator<Item = NodeId> {
    let node_ids = records.iter().filter_map(|record| match record {
        Record::Incarnation(Incarnation { node_id, .. })
        | Record::Node(NodeRecord { node_id, removed: true, .. }) => Some(*node_id),
        _ => None,
    });
    node_ids.filter(|node_id| !records.contains(&Record::AcceptKeyLoss(*node_id)))
}

/// T8: returns those of them that no fencing check covers. A newer state can have keys on them.
pub(crate) fn list_unassessed_nodes(records: &[Record], state: &ClusterState) -> Vec<NodeId> {
    let fenced = list_fenced_nodes(records, state);
    list_endangered_nodes(records).filter(|node_id| !fenced.contains(node_id)).collect()
}
