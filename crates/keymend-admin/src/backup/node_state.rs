//! The cluster state that an archive must have, and the earlier ones that its certificates need.

use crate::cluster_status::ClusterStatus;
use crate::copy_genesis;
use anyhow::{Result, ensure};
use keymend_client::Client;
use keymend_types::cluster::{Admission, ClusterState, SignedChange};

use crate::Error as AdminError;

/// Returns what the reachable nodes have stored, with their omitted changes (T6).
///
/// T10: a change that no node has can still be discarded, whereas an archive keeps it for good.
/// A change that needs a commit and lacks it counts only if the operators have forced it on 3 nodes.
pub async fn fetch_node_state(client: &Client) -> Result<ClusterState> {
    let ClusterStatus { statuses, downloads, .. } = ClusterStatus::fetch_status(client).await;
    ensure!(!statuses.is_empty(), AdminError::Unavailable("no node is reachable".into()));
    downloads.check_usable(statuses.len())?;
    let known = client.get_cluster_state();
    let mut state = copy_genesis(&known);
    // An empty log admits every change, so a node must not be able to hide the known entries.
    let mut changes = known.list_portable_changes();
    changes.retain(|signed| signed.is_entry() || known.is_committed(&signed.compute_digest()));
    changes.extend(downloads.list_attested_changes(&statuses));
    state.merge_changes(&changes);
    // An entry can need a pending replacement that fewer nodes have.
    changes.extend_from_slice(&downloads.changes);
    state.merge_history(&changes, Admission::Pending);
    Ok(downloads.add_omissions(&state))
}

/// Returns the changes that rotations have omitted from `state`, adopted and lifted ones included.
pub fn list_all_omissions(state: &ClusterState) -> Vec<SignedChange> {
    let mut changes = state.list_stored_changes();
    changes.retain(|signed| {
        !signed.is_entry() && !state.get_changes().contains_key(&signed.compute_digest())
    });
    changes
}

/// P9: returns `state` and, if a rotation has omitted a change, the state before each rotation. An
/// archived key can name an omitted layout or approval.
pub fn list_signing_states(state: &ClusterState) -> Vec<ClusterState> {
    let (mut changes, chain) = (state.list_stored_changes(), state.get_operator_chain());
    changes.retain(|signed| !signed.is_entry());
    let build_state = |link_count: usize| {
        let mut earlier_changes = changes.clone();
        earlier_changes.retain(|signed| !chain[link_count..].contains(&signed.compute_digest()));
        let mut earlier = copy_genesis(state);
        earlier.merge_changes(&earlier_changes);
        earlier
    };
    let link_counts = (1..chain.len()).filter(|_| changes.len() > state.get_changes().len());
    [state.clone()].into_iter().chain(link_counts.map(build_state)).collect()
}
