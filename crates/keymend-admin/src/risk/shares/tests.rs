use keymend_crypto::identity::SigningKey;
use keymend_testbed::Operators;
use keymend_types::RecordDigest;
use keymend_types::api::{KeyState, VersionReport};
use keymend_types::cluster::NodeRecord;

use super::*;
use crate::test_support::{build_cluster_status, build_state};

const KEY_ID: KeyId = KeyId([7; 40]);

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
        risk.add_key(&state, KEY_ID, &shares, |node_id| *node_id == NodeId(4));
        (risk.summary.lost_key_count, risk.summary.waiting_key_count)
    };
    assert_eq!(count_lost_and_waiting(&[2, 2, 2]), (0, 0));
    assert_eq!(count_lost_and_waiting(&[2, 2, 1]), (0, 1));
    assert_eq!(count_lost_and_waiting(&[2, 1, 1]), (1, 0));
}

/// Returns whether node 5 can be fenced without an inspection, which fails for lack of addresses.
/// The status query precedes the replacement of `replaced_ids`.
async fn is_fencing_safe(replaced_ids: &[u32], modify_status: fn(&mut NodeStatus)) -> bool {
    let mut operators = Operators::generate_with_nodes(5, 5);
    let mut approve_nodes = |node_ids: &[u32]| {
        let generate_key =
            |id: &u32| (NodeId(*id), SigningKey::generate(&mut rand::rng()).get_public_key());
        operators.approve_incarnations(&Vec::from_iter(node_ids.iter().map(generate_key))).unwrap();
        operators.get_state().clone()
    };
    let mut cluster_status = build_cluster_status(&approve_nodes(&[1, 2, 3, 4, 5]));
    cluster_status.statuses.values_mut().for_each(modify_status);
    let client = Client::new(approve_nodes(replaced_ids), None, Default::default());
    let risk = assess_share_risk(&client, None, &cluster_status, &[NodeId(5)].into()).await;
    risk.is_ok_and(|risk| risk.summary.is_empty())
}

/// T8
#[tokio::test]
async fn since_fenced_incarnation_has_no_shares() {
    assert!(is_fencing_safe(&[1], |_| {}).await);
    assert!(!is_fencing_safe(&[1, 2], |_| {}).await);
}

/// T8: only node 4 knows the keys of node 5.
#[tokio::test]
async fn since_fenced_incarnation_knows_no_keys() {
    let lose_stores: fn(&mut NodeStatus) = |status| {
        status.has_lost_store = status.node_id.0 <= 3;
        status.recovery.has_settled_shares = true;
        status.recovery.unheard_peers = [NodeId(5)].into();
    };
    assert!(is_fencing_safe(&[3], lose_stores).await);
    assert!(!is_fencing_safe(&[4], lose_stores).await);
}

/// S7: the keys need not have moved yet.
#[test]
fn silent_holders_of_an_older_layout_may_have_later_changes() {
    let mut operators = Operators::generate_with_nodes(5, 5);
    let node = operators.get_state().get_nodes()[&NodeId(1)].clone();
    operators.register_nodes(vec![NodeRecord { node_id: NodeId(6), ..node }]).unwrap();
    let mut layout = operators.get_state().get_newest_layout().unwrap().get_layout().clone();
    layout.number += 1;
    layout.cells[0].members.retain(|member| member.node_id != NodeId(1));
    operators.sign_records(vec![keymend_types::cluster::Record::Layout(layout)]).unwrap();
    let mut cluster_status = build_cluster_status(operators.get_state());
    cluster_status.statuses.retain(|node_id, _| node_id.0 > 3);
    assert!(cluster_status.check_state_complete(operators.get_state()).is_err());
}
