//! Which keys would be left with fewer than 3 holders without some nodes (R10, T8).

mod missing_keys;
mod shares;

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use keymend_client::Client;
use keymend_crypto::HOLDER_COUNT;
use keymend_types::api::{InspectFilter, KeyReport, KeyState, NodeFault, NodeState, NodeStatus};
use keymend_types::cluster::{ClusterState, count_placeable};
use keymend_types::{KeyId, NodeId};

use self::missing_keys::{is_missing, list_missing_keys};
pub use self::shares::{ShareRisk, assess_share_risk};
use crate::Result;
use crate::cluster_status::{ClusterStatus, find_cell_members, inspect_keys};
use crate::text::format_list;

/// The result of [`assess_signing_risk`].
#[derive(Debug, PartialEq, Eq)]
pub enum Risk {
    /// These keys are at risk. An empty set proves that none is.
    Keys(BTreeSet<KeyId>),
    /// No node has named a key, but one could be overlooked for this reason.
    Unknown(String),
}

/// R10: returns the keys that would have fewer than 3 verified holders without `node_ids`.
///
/// A node that does not answer, or is isolated, counts as lost, in whichever cell it is.
pub async fn assess_signing_risk(
    client: &Client,
    cluster_status: &ClusterStatus,
    node_ids: &[NodeId],
) -> Result<Risk> {
    let state = client.get_cluster_state();
    let members = find_cell_members(&state, &Vec::from_iter(state.get_nodes().keys().copied()));
    let linked = &members - &list_isolated_nodes(&state, cluster_status);
    let select_members =
        |predicate: fn(&NodeStatus) -> bool| cluster_status.select_nodes(&linked, predicate);
    let uninformed = &members - &select_members(knows_its_keys);
    // A status is more recent than what the node's peers have heard from it.
    let mut excluded = &members - &select_members(can_sign_for_all_clients);
    excluded.extend(node_ids);
    let filter = InspectFilter::AtRiskWithout(excluded.into_iter().collect());
    let inspected = select_members(can_be_inspected);
    let inspections = inspected.iter().map(|node_id| inspect_keys(client, *node_id, &filter, None));
    let inspections = inspected.iter().copied().zip(try_join_all(inspections).await?).collect();
    let mut key_ids = list_missing_keys(&state, &inspections);
    let is_counted = |key: &&KeyReport| !is_missing(key) || key.state == KeyState::Unrecoverable;
    key_ids.extend(inspections.values().flatten().filter(is_counted).map(|key| key.key_id));
    let unsynchronized = &uninformed | &(&members - &inspected);
    if key_ids.is_empty() && count_placeable_holders(&state, &unsynchronized) == HOLDER_COUNT {
        return Ok(Risk::Unknown(format!(
            "nodes {} are unreachable, recovering, replaced or have a wrong clock, so their keys \
             are unknown",
            format_list(&unsynchronized)
        )));
    }
    Ok(Risk::Keys(key_ids))
}

/// Returns whether all holders of a key can be among the nodes that do not know their keys.
pub fn can_overlook_keys(state: &ClusterState, cluster_status: &ClusterStatus) -> bool {
    let lacks_complete_inventory =
        |node_id: &NodeId| !cluster_status.statuses.get(node_id).is_some_and(knows_its_keys);
    let uninformed = state.get_nodes().keys().copied().filter(lacks_complete_inventory).collect();
    count_placeable_holders(state, &uninformed) == HOLDER_COUNT
}

/// R10: returns the nodes without any peer link, whose counts of holders describe only themselves.
/// The result is empty if a key could have no holder that answers and has a link.
pub fn list_isolated_nodes(
    state: &ClusterState,
    cluster_status: &ClusterStatus,
) -> BTreeSet<NodeId> {
    let node_ids = state.get_nodes().keys().copied().collect();
    let has_link = |status: &NodeStatus| status.peers.iter().any(|peer| peer.is_responsive);
    let unlinked = &node_ids - &cluster_status.select_nodes(&node_ids, has_link);
    match count_placeable_holders(state, &unlinked) < HOLDER_COUNT {
        true => cluster_status.select_nodes(&unlinked, |status| !status.peers.is_empty()),
        false => BTreeSet::new(),
    }
}

/// A status does not name the clients that the audit quota refuses, so each of them can need the node.
fn can_sign_for_all_clients(status: &NodeStatus) -> bool {
    status.can_sign() && !is_refusing_clients(status)
}

/// Returns whether the audit quota makes a node refuse the signatures of a client.
pub fn is_refusing_clients(status: &NodeStatus) -> bool {
    status.exhausted_quota_count > usize::from(status.is_dealing_quota_exhausted)
}

/// A node with a wrong clock can refuse the expiry of the request.
fn can_be_inspected(status: &NodeStatus) -> bool {
    status.state == NodeState::Serving && !status.faults.contains(&NodeFault::WrongClock)
}

/// A replacement completes its recovery without one silent peer, which may have a key's last share.
/// It knows that key only if it has heard every peer, in this process or an earlier one.
fn knows_its_keys(status: &NodeStatus) -> bool {
    status.recovery.is_complete
        && (status.has_original_store()
            || status.has_complete_inventory
            || status.recovery.unheard_peers.is_empty())
}

/// Returns the most holders of one key that an active layout can place among `node_ids`.
pub(crate) fn count_placeable_holders(state: &ClusterState, node_ids: &BTreeSet<NodeId>) -> usize {
    let cells = state.get_active_layouts().flat_map(|placement| &placement.get_layout().cells);
    let counts = cells.map(|cell| {
        let members = cell.members.iter().filter(|member| node_ids.contains(&member.node_id));
        count_placeable(members.map(|member| member.zone.as_str()))
    });
    counts.max().unwrap_or(0).min(HOLDER_COUNT)
}
