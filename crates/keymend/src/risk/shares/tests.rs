use keymend_protocol::RecordDigest;
use keymend_protocol::api::{KeyState, VersionReport};
use keymend_protocol::cluster::NodeRecord;
use keymend_testbed::Operators;

use super::*;

const KEY_ID: KeyId = KeyId([7; 40]);

pub(crate) fn build_state() -> ClusterState {
    let build_node = |id: u32| NodeRecord {
        node_id: NodeId(id),
        sequence: 1,
        removed: false,
        zone: id.to_string(),
        peer_address: String::new(),
        api_address: String::new(),
    };
    let mut operators = Operators::generate();
    operators.register_nodes((1..=5).map(build_node).collect()).unwrap();
    operators.get_state().clone()
}

/// Nodes 1, 2, ... each report one settled version, without a certificate.
fn build_inspections(state: &ClusterState, version_numbers: &[u64]) -> Inspections {
    let layout = state.get_newest_layout().unwrap().get_id();
    let build_report = |number: u64| KeyReport {
        waits: Vec::new(),
        key_id: KEY_ID,
        scheme: None,
        state: KeyState::Pending,
        versions: vec![VersionReport {
            id: VersionId { layout, number, digest: RecordDigest([0; 32]) },
            stage: Stage::Settled,
            holders: [1, 2, 3, 4, 5].map(NodeId),
            share_hash: None,
        }],
        settled_record: None,
    };
    (1..)
        .map(NodeId)
        .zip(version_numbers.iter().map(|number| vec![build_report(*number)]))
        .collect()
}

#[test]
fn key_without_a_certificate_counts_only_for_a_client_that_receives_none() {
    let state = build_state();
    let inspections = build_inspections(&state, &[1]);
    assert_eq!(collect_settled_keys(&state, &inspections, true).len(), 0);
    assert_eq!(collect_settled_keys(&state, &inspections, false).len(), 1);
}

#[test]
fn shares_count_per_version() {
    let state = build_state();
    let count_lost_and_waiting = |version_numbers: &[u64]| {
        let inspections = build_inspections(&state, version_numbers);
        let mut shares = collect_settled_keys(&state, &inspections, false).remove(&KEY_ID).unwrap();
        inspections.iter().for_each(|(node_id, reports)| shares.add_report(*node_id, &reports[0]));
        let mut risk = ShareRisk::default();
        risk.add_key(KEY_ID, &shares, |node_id| *node_id == NodeId(4));
        (risk.summary.lost_key_count, risk.summary.waiting_key_count)
    };
    assert_eq!(count_lost_and_waiting(&[2, 2, 2]), (0, 0));
    assert_eq!(count_lost_and_waiting(&[2, 2, 1]), (0, 1));
    assert_eq!(count_lost_and_waiting(&[2, 1, 1]), (1, 0));
}
