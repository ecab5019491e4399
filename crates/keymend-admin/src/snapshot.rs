//! The input of the checks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_types::api::{NodeState, NodeStatus};
use keymend_types::cluster::{Change, ClusterState, CommitError};
use keymend_types::{ChangeDigest, NodeId, Version};

use crate::cluster_status::{ClusterStatus, WaitingHost};
use crate::risk::ShareRisk;

/// The first release whose nodes vote.
const LOG_VERSION: &str = "0.2.0-alpha.4";

/// What the checks of one change know of the cluster. A check refuses if its evidence is absent.
#[derive(Clone)]
#[non_exhaustive]
pub struct ClusterSnapshot {
    /// The merged state of the cluster file and the answering nodes.
    pub state: Arc<ClusterState>,
    /// The nodes' statuses, unless the session is offline or the cluster has no nodes yet.
    pub cluster_status: Option<Arc<ClusterStatus>>,
    /// T11: whether enough voters serve, so that the change gets a place in the log.
    pub can_commit: bool,
    /// T8: the keys at risk without each set of fenced nodes, or the reason why they are unknown.
    pub share_risks: BTreeMap<BTreeSet<NodeId>, Result<ShareRisk, String>>,
    /// T8: the other fencings that are being submitted, and that no status shows yet.
    pub concurrent_fencings: BTreeMap<ChangeDigest, Change>,
    /// T1: the hosts that await an approval, by API address.
    pub waiting_hosts: BTreeMap<String, WaitingHost>,
    /// The median of the nodes' clocks. Only the schedule of a destruction needs it.
    pub node_time_ms: Option<u64>,
}

impl ClusterSnapshot {
    /// Returns a snapshot without the evidence that depends on the change.
    pub fn new(state: Arc<ClusterState>, cluster_status: Option<Arc<ClusterStatus>>) -> Self {
        let can_commit = check_quorum(&state, cluster_status.as_deref(), is_serving).is_ok();
        Self {
            can_commit,
            state,
            cluster_status,
            share_risks: BTreeMap::new(),
            concurrent_fencings: BTreeMap::new(),
            waiting_hosts: BTreeMap::new(),
            node_time_ms: None,
        }
    }

    /// T6: returns the state with what any node still enforces of omitted changes.
    pub fn get_restricted_state(&self) -> Arc<ClusterState> {
        match &self.cluster_status {
            Some(cluster_status) => cluster_status.downloads.add_omissions(&self.state).into(),
            None => self.state.clone(),
        }
    }
}

/// Returns whether the node of `status` has a log.
pub(crate) fn has_log(status: &NodeStatus) -> bool {
    status.version >= Some(Version::parse(LOG_VERSION).expect("it is a version"))
}

/// Returns whether the node of `status` can vote.
pub(crate) fn is_serving(status: &NodeStatus) -> bool {
    status.state == NodeState::Serving && has_log(status)
}

/// T11: fails unless a quorum of the voters of `state` has a status that meets `predicate`.
pub(crate) fn check_quorum(
    state: &ClusterState,
    cluster_status: Option<&ClusterStatus>,
    predicate: impl Fn(&NodeStatus) -> bool,
) -> Result<(), CommitError> {
    let (voters, quorum) =
        state.get_voters().map_or((BTreeSet::new(), 1), |voters| (voters.node_ids, voters.quorum));
    let available_count =
        cluster_status.map_or(0, |status| status.select_nodes(&voters, predicate).len());
    ensure!(
        available_count >= quorum,
        CommitError::NoQuorum { available_count, voter_count: voters.len(), quorum }
    );
    Ok(())
}
