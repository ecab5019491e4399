//! T1: compares a replacement with the host that waits for it, when it is proposed and submitted.
//!
//! Nothing authenticates a waiting host. The check finds mistakes, and a match proves nothing.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::identity::PublicKey;
use keymend_types::NodeId;
use keymend_types::cluster::{ClusterState, Record};

use crate::cluster_status::{ClusterStatus, WaitingHost};
use crate::{ClusterSnapshot, Overrides, Refusal};

/// A new incarnation of a known node.
struct Replacement<'a> {
    node_id: NodeId,
    public_key: PublicKey,
    api_address: &'a str,
}

/// Returns the API addresses at which [`check_hosts`] looks for the hosts of `records`.
pub(crate) fn list_host_addresses<'a>(
    records: &'a [Record],
    state: &'a ClusterState,
    cluster_status: &ClusterStatus,
) -> BTreeSet<&'a str> {
    let replacements = list_replacements(records, state);
    let silent = cluster_status.errors.keys().filter(|_| !replacements.is_empty());
    let addresses = silent.map(|node_id| state.get_nodes()[node_id].api_address.as_str());
    addresses.chain(replacements.iter().map(|replacement| replacement.api_address)).collect()
}

/// Refuses a replacement whose host is absent or contradicts it, or whose node still answers.
pub(crate) fn check_hosts(
    snapshot: &ClusterSnapshot,
    records: &[Record],
    overrides: Overrides,
) -> Result<(), Refusal> {
    let (state, hosts) = (&snapshot.state, &snapshot.waiting_hosts);
    let Some(cluster_status) = &snapshot.cluster_status else { return Ok(()) };
    let replacements = list_replacements(records, state);
    for Replacement { node_id, .. } in &replacements {
        ensure!(
            overrides.fence_running || !cluster_status.statuses.contains_key(node_id),
            Refusal::RunningNode { node_id: *node_id }
        );
    }
    if overrides.skip_host_check {
        return Ok(());
    }
    replacements.iter().try_for_each(|replacement| replacement.check_conflicts(hosts))?;
    for Replacement { node_id, api_address, .. } in replacements {
        // No host can wait at the address on which the running incarnation listens.
        let is_occupied = cluster_status.statuses.contains_key(&node_id)
            && state.get_nodes()[&node_id].api_address == api_address;
        ensure!(
            is_occupied || hosts.contains_key(api_address),
            Refusal::AbsentHost { node_id, api_address: api_address.into() }
        );
    }
    Ok(())
}

impl Replacement<'_> {
    /// Fails unless each host with this address or this key has both this key and this node ID.
    fn check_conflicts(&self, hosts: &BTreeMap<String, WaitingHost>) -> Result<(), Refusal> {
        for (address, host) in hosts {
            let has_same_key = host.public_key == self.public_key;
            let is_conflict = if has_same_key {
                host.node_id != self.node_id
            } else {
                address == self.api_address
            };
            ensure!(
                !is_conflict,
                Refusal::ContradictingHost {
                    node_id: self.node_id,
                    address: address.clone(),
                    host_node_id: host.node_id,
                    has_same_key
                }
            );
        }
        Ok(())
    }
}

/// Leaves out adopted and repeated approvals, whose hosts have already left the waiting state.
fn list_replacements<'a>(records: &'a [Record], state: &'a ClusterState) -> Vec<Replacement<'a>> {
    if records.iter().any(|record| matches!(record, Record::Adopt(_))) {
        return Vec::new();
    }
    let find_replacement = |record: &Record| {
        let Record::Incarnation(incarnation) = record else { return None };
        let (node_id, public_key) = (incarnation.node_id, incarnation.public_key);
        let updated_node = records.iter().find_map(|record| match record {
            Record::Node(node) if node.node_id == node_id => Some(node),
            _ => None,
        });
        let api_address = &updated_node.unwrap_or(state.get_nodes().get(&node_id)?).api_address;
        let is_new = state.get_incarnations().values().all(|other| other.public_key != public_key);
        is_new.then_some(Replacement { node_id, public_key, api_address })
    };
    records.iter().filter_map(find_replacement).collect()
}
