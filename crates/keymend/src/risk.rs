//! Which keys would be left with fewer than 3 holders without some nodes (R10, T8).

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::try_join_all;
use keymend_client::Client;
use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use keymend_protocol::api::{InspectFilter, NodeFault, NodeState, NodeStatus, Requirement};
use keymend_protocol::cluster::{ClusterState, count_placeable};
use keymend_protocol::{KeyId, NodeId};

use crate::output::format_list;
use crate::survey::{Survey, find_cell_members, inspect_keys};

/// The result of [`assess_risk`].
#[derive(Debug, PartialEq, Eq)]
pub enum Risk {
    /// These keys are at risk. An empty set proves that none is.
    Keys(BTreeSet<KeyId>),
    /// No node has named a key, but one could be overlooked for this reason.
    Unknown(String),
}

/// Returns the keys that would have fewer than 3 holders that meet `requirement` without `node_ids`.
///
/// A node that does not answer counts as lost. For [`Requirement::Share`], `client` needs the
/// permission `inspect` only if 3 holders of one key can be named, unreachable or recovering, and a
/// failed inspection is [`Risk::Unknown`].
pub async fn assess_risk(
    client: &Client,
    survey: &Survey,
    node_ids: &[NodeId],
    requirement: Requirement,
) -> Result<Risk> {
    let state = client.get_cluster_state();
    let members = find_cell_members(&state, node_ids);
    let select_members = |predicate: fn(&NodeStatus) -> bool| -> BTreeSet<_> {
        let matches = |node_id: &NodeId| survey.statuses.get(node_id).is_some_and(predicate);
        members.iter().copied().filter(matches).collect()
    };
    let uninformed = &members - &select_members(knows_its_keys);
    let filter = match requirement {
        Requirement::Share => {
            let mut doubtful =
                &uninformed | &select_members(|status| status.recovery.unrecoverable > 0);
            doubtful.extend(node_ids);
            if count_placeable_holders(&state, &doubtful) <= HOLDER_COUNT - THRESHOLD {
                return Ok(Risk::Keys(BTreeSet::new()));
            }
            InspectFilter::FewSharesWithout(node_ids.to_vec())
        }
        // A status is more recent than what the node's peers have heard from it.
        Requirement::Signing => {
            let mut excluded = &members - &select_members(NodeStatus::can_sign);
            excluded.extend(node_ids);
            InspectFilter::AtRiskWithout(excluded.into_iter().collect())
        }
    };
    // A node with a wrong clock can refuse the expiry of the request.
    let inspected = select_members(|status| {
        status.state == NodeState::Serving && !status.faults.contains(&NodeFault::WrongClock)
    });
    let inspections = inspected.iter().map(|node_id| inspect_keys(client, *node_id, &filter, None));
    let reports = match try_join_all(inspections).await {
        Ok(reports) => reports,
        Err(error) if requirement == Requirement::Share => {
            return Ok(Risk::Unknown(format!("the nodes' keys cannot be inspected: {error}")));
        }
        Err(error) => return Err(error.into()),
    };
    // T8: a key that the nodes cannot hold loses no share with them.
    let is_affected = |key_id: &KeyId| {
        let layouts = state.get_active_layouts();
        let mut holders = layouts.flat_map(|layout| layout.select_holders(key_id.get_seed()));
        requirement == Requirement::Signing || holders.any(|holder| node_ids.contains(&holder))
    };
    let key_ids: BTreeSet<_> =
        reports.iter().flatten().map(|key| key.key_id).filter(is_affected).collect();
    let unheard = &uninformed | &(&members - &inspected);
    if key_ids.is_empty() && count_placeable_holders(&state, &unheard) == HOLDER_COUNT {
        return Ok(Risk::Unknown(format!(
            "nodes {} are unreachable, recovering, replaced or have a wrong clock, so their keys \
             are unknown",
            format_list(&unheard)
        )));
    }
    Ok(Risk::Keys(key_ids))
}

/// Returns whether all holders of a key can be among the nodes that do not know their keys.
pub fn can_overlook_keys(state: &ClusterState, survey: &Survey) -> bool {
    let is_uninformed =
        |node_id: &NodeId| !survey.statuses.get(node_id).is_some_and(knows_its_keys);
    let uninformed = state.get_nodes().keys().copied().filter(is_uninformed).collect();
    count_placeable_holders(state, &uninformed) == HOLDER_COUNT
}

/// A replacement completes its recovery without one silent peer, which may have a key's last share.
fn knows_its_keys(status: &NodeStatus) -> bool {
    status.recovery.is_complete
        && (status.incarnation == Some(1) || status.recovery.unheard_peers.is_empty())
}

/// Returns the most holders of one key that an active layout can place among `node_ids`.
fn count_placeable_holders(state: &ClusterState, node_ids: &BTreeSet<NodeId>) -> usize {
    let cells = state.get_active_layouts().flat_map(|placement| &placement.get_layout().cells);
    let counts = cells.map(|cell| {
        let members = cell.members.iter().filter(|member| node_ids.contains(&member.node_id));
        count_placeable(members.map(|member| member.zone.as_str()))
    });
    counts.max().unwrap_or(0).min(HOLDER_COUNT)
}
