//! States and statuses for the unit tests.

use keymend_testbed::Operators;
use keymend_types::api::{KeyCounts, NodeState, NodeStatus, RecoveryStatus};
use keymend_types::cluster::ClusterState;

use crate::cluster_status::ClusterStatus;

/// Returns the state of 5 nodes in 5 zones.
pub(crate) fn build_state() -> ClusterState {
    Operators::generate_with_nodes(5, 5).get_state().clone()
}

/// Returns a status query in which each node is a healthy first incarnation.
pub(crate) fn build_cluster_status(state: &ClusterState) -> ClusterStatus {
    let build_status = |node_id| NodeStatus {
        cluster_id: state.get_cluster_id(),
        node_id,
        version: Some(keymend_types::VERSION.clone()),
        required_version: None,
        incarnation: Some(1),
        state: NodeState::Serving,
        is_ready: true,
        is_stopping: false,
        is_stop_planned: false,
        is_dealing_quota_exhausted: false,
        exhausted_quota_count: 0,
        faults: Default::default(),
        clock_offset_ms: 0,
        startup: None,
        log_heads: Vec::new(),
        locked_entry: None,
        stored_state_digest: state.get_digest(),
        keys: KeyCounts { awaiting_move: Some(0), ..KeyCounts::default() },
        recovery: RecoveryStatus { is_complete: true, ..RecoveryStatus::default() },
        peers: Vec::new(),
        open_session_count: 0,
        waits: Vec::new(),
        alarm_count: 0,
        audit_remaining_days: None,
        retained_damage: 0,
        has_complete_inventory: false,
        has_lost_store: false,
        alarm_age_ms: None,
        alarm_kind: None,
        omitted_changes: Vec::new(),
        freeze_count: 0,
        client_remaining_ms: None,
    };
    let statuses =
        state.get_nodes().keys().map(|node_id| (*node_id, build_status(*node_id))).collect();
    ClusterStatus { statuses, ..ClusterStatus::default() }
}
