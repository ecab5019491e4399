//! C1, C2: an operator signs only what this command and the nodes fully understand.

use keymend_types::Version;
use keymend_types::cluster::{Change, ClusterState, Record, SignedChange};

use crate::Refusal;
use crate::cluster_status::{ClusterStatus, get_live_nodes};

/// The version of every release whose status has none.
const UNREPORTED_VERSION: Version = Version::new(0, 1, 0);

/// Refuses a change of a later release, whose description would omit effects.
pub fn check_own_version(signed: &SignedChange) -> Result<(), Refusal> {
    if let Some(version) = signed.get_min_versions().find_node_upgrade() {
        return Err(Refusal::LaterRelease { version: version.clone() });
    }
    Ok(())
}

/// C4: only a finalization may raise the cluster version, and only once every node has answered.
pub(super) fn check_cluster_version(
    signed: &SignedChange,
    change: &Change,
    state: &ClusterState,
    cluster_status: Option<&ClusterStatus>,
) -> Result<(), Refusal> {
    let (min_version, cluster_version) =
        (signed.get_min_versions().node, state.get_cluster_version());
    if min_version <= cluster_version {
        return Ok(());
    }
    ensure!(
        change.find_cluster_version().is_some(),
        Refusal::UnfinalizedUpgrade { min_version, cluster_version }
    );
    let mut node_ids: Vec<_> = get_live_nodes(state).map(|node| node.node_id).collect();
    node_ids.retain(|node_id| {
        cluster_status.is_none_or(|status| !status.statuses.contains_key(node_id))
    });
    ensure!(node_ids.is_empty(), Refusal::UnknownReleases { node_ids });
    Ok(())
}

/// Refuses `signed` if a reachable node is too old for it.
///
/// A corrupt node can report any version, so only all nodes together hold back a fencing, a
/// revocation, a disabling, a freeze, a policy or a rotation.
pub(super) fn check_node_versions(
    signed: &SignedChange,
    cluster_status: Option<&ClusterStatus>,
) -> Result<(), Refusal> {
    let Some(ClusterStatus { statuses, .. }) = cluster_status else { return Ok(()) };
    let min_version = signed.get_min_versions().node;
    let old_nodes: Vec<_> = (statuses.iter())
        .filter(|(_, status)| status.version.clone().unwrap_or(UNREPORTED_VERSION) < min_version)
        .map(|(node_id, _)| *node_id)
        .collect();
    let is_urgent = match &signed.parse_body()? {
        change @ Change::Records { records, .. } => {
            let is_fencing =
                |record: &Record| matches!(record, Record::Incarnation(new) if new.number > 1);
            let sets_policy = |record: &Record| matches!(record, Record::Policy(policy) if policy.cosigners.is_some());
            change.is_restriction()
                || records.iter().all(sets_policy)
                || records.iter().any(is_fencing)
        }
        _ => true,
    };
    ensure!(
        old_nodes.is_empty() || (is_urgent && old_nodes.len() < statuses.len()),
        Refusal::OldNodes { min_version, node_ids: old_nodes }
    );
    Ok(())
}
