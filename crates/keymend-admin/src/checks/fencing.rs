//! T8: a change that fences a node must leave each of its keys 3 shares, unless it says otherwise.
//!
//! A removal needs no check here: it is refused until L4 shows that the node holds no key.

use std::collections::BTreeSet;

use keymend_types::NodeId;
use keymend_types::api::NodeState;
use keymend_types::cluster::{Change, ClusterState, Record};

use crate::{ClusterSnapshot, FencingRisk, Refusal};

/// If `change` leaves keys with fewer than 3 shares, or that is unknown, it must accept at least that
/// much. Returns the accepted risk.
///
/// The `concurrent` changes take effect too, although the nodes' statuses do not show them.
pub(crate) fn check_fencing<'a>(
    snapshot: &ClusterSnapshot,
    change: &'a Change,
    concurrent: impl IntoIterator<Item = &'a Change>,
) -> Result<Option<FencingRisk>, Refusal> {
    let (records, state) = (change.get_records(), &snapshot.state);
    let own_ids = list_fenced_nodes(records, state);
    if own_ids.is_empty() {
        return Ok(None);
    }
    let node_ids = list_all_fenced_nodes(concurrent.into_iter().chain([change]), state);
    let limit = records.iter().find_map(|record| match record {
        Record::AcceptKeyRisk(limit) => Some(limit),
        _ => None,
    });
    let keys = snapshot.share_risks.get(&node_ids).cloned();
    let keys = keys.unwrap_or_else(|| Err("the snapshot has no assessment of these nodes".into()));
    let is_within_limit = match &keys {
        Ok(risk) if risk.summary.is_empty() => return Ok(None),
        Ok(risk) => limit.is_some_and(|limit| risk.summary.is_within(limit)),
        Err(_) => false,
    };
    let risk = FencingRisk { node_ids, keys };
    let has_no_limit = |node_id: &NodeId| records.contains(&Record::AcceptKeyLoss(*node_id));
    if is_within_limit || own_ids.iter().all(has_no_limit) {
        return Ok(Some(risk));
    }
    let statuses = snapshot.cluster_status.iter().flat_map(|status| status.statuses.values());
    let merging = statuses.filter(|status| status.state == NodeState::Merging);
    Err(Refusal::KeyLoss {
        risk: risk.into(),
        accepted: limit.cloned().map(Box::new),
        merging_nodes: merging.map(|status| status.node_id).collect(),
    })
}

/// Checks `change` together with the fencings that others have announced.
pub(crate) fn check_concurrent_fencings(
    snapshot: &ClusterSnapshot,
    change: &Change,
) -> Result<Option<FencingRisk>, Refusal> {
    let others = &snapshot.concurrent_fencings;
    if others.is_empty() {
        return Ok(None);
    }
    check_fencing(snapshot, change, others.values()).map_err(|refusal| {
        let digests = others.keys().copied().collect();
        Refusal::ConcurrentFencings { digests, refusal: refusal.into() }
    })
}

/// Returns the nodes that any of `changes` fences.
pub(crate) fn list_all_fenced_nodes<'a>(
    changes: impl IntoIterator<Item = &'a Change>,
    state: &ClusterState,
) -> BTreeSet<NodeId> {
    changes.into_iter().flat_map(|change| list_fenced_nodes(change.get_records(), state)).collect()
}

/// Returns the nodes that can hold keys and whose current incarnation `records` replace.
pub(crate) fn list_fenced_nodes(records: &[Record], state: &ClusterState) -> BTreeSet<NodeId> {
    let find_fenced_node = |record: &Record| {
        let Record::Incarnation(incarnation) = record else { return None };
        let (current, _) = state.get_current_incarnation(incarnation.node_id)?;
        let mut layouts = state.get_active_layouts();
        let can_hold_keys = layouts.any(|layout| layout.find_cell(current.node_id).is_some());
        (can_hold_keys && current.public_key != incarnation.public_key).then_some(current.node_id)
    };
    records.iter().filter_map(find_fenced_node).collect()
}
