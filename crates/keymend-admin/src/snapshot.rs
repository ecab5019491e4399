//! The input of the checks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_types::cluster::{Change, ClusterState};
use keymend_types::{ChangeDigest, NodeId};

use crate::cluster_status::{ClusterStatus, WaitingHost};
use crate::risk::ShareRisk;

/// What the checks of one change know of the cluster. A check refuses if its evidence is absent.
#[derive(Clone)]
#[non_exhaustive]
pub struct ClusterSnapshot {
    /// The merged state of the cluster file and the answering nodes.
    pub state: Arc<ClusterState>,
    /// The nodes' statuses, unless the session is offline or the cluster has no nodes yet.
    pub cluster_status: Option<Arc<ClusterStatus>>,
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
        Self {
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
