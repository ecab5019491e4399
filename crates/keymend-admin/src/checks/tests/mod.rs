mod plan;

use keymend_testbed::Operators;
use keymend_types::api::{NodeState, NodeStatus};
use keymend_types::cluster::{NodeRecord, PolicyRecord, PolicyScope, Record};
use keymend_types::{KeyId, NodeId, StateDigest};

use super::retirement::check_against_nodes;
use super::*;
use crate::cluster_status::ClusterStatus;
use crate::test_support::build_cluster_status;

/// Returns 9 nodes in 3 zones with 2 layouts, and a status query in which no key awaits a move.
fn build_cluster() -> (ClusterState, ClusterStatus) {
    let mut operators = Operators::generate_with_nodes(9, 3);
    let node =
        NodeRecord { node_id: NodeId(10), ..operators.get_state().get_nodes()[&NodeId(1)].clone() };
    operators.register_nodes(vec![node]).unwrap();
    let state = operators.get_state().clone();
    let cluster_status = build_cluster_status(&state);
    (state, cluster_status)
}

fn can_retire(node_ids: &[u32], modify_status: fn(&mut NodeStatus)) -> bool {
    let (state, mut cluster_status) = build_cluster();
    node_ids
        .iter()
        .for_each(|id| modify_status(cluster_status.statuses.get_mut(&NodeId(*id)).unwrap()));
    let old_layout = state.get_active_layouts().last().unwrap().get_id();
    state.list_retirement_blockers(old_layout, &cluster_status.statuses).is_empty()
}

/// C2
#[test]
fn old_node_holds_back_a_change_unless_that_restricts() {
    let (state, _) = build_cluster();
    let public_key = *state.get_clients().keys().next().unwrap();
    let changes = [
        state.propose_records(vec![state.propose_move_rate(1)]),
        state.propose_records(vec![state.propose_client(public_key, "a".into(), Vec::new())]),
        state.propose_rotation(state.get_operators().clone()),
    ];
    for (old_count, expected) in [(0, [true; 3]), (1, [false, true, true]), (10, [false; 3])] {
        let (_, mut cluster_status) = build_cluster();
        cluster_status
            .statuses
            .values_mut()
            .take(old_count)
            .for_each(|status| status.version = None);
        let is_accepted = |change| {
            let signed = state.create_proposal(change, 0);
            versions::check_node_versions(&signed, Some(&cluster_status)).is_ok()
        };
        assert_eq!(changes.each_ref().map(is_accepted), expected, "old_count {old_count}");
    }
}

/// C2
#[test]
fn old_node_holds_back_no_replacement_of_a_policy() {
    let (state, mut cluster_status) = build_cluster();
    cluster_status.statuses.values_mut().take(1).for_each(|status| status.version = None);
    let is_accepted = |cosigners| {
        let (scope, replaces) = (PolicyScope::Key(KeyId::MIN), [state.get_operator_link()].into());
        let records = vec![Record::Policy(PolicyRecord { scope, replaces, cosigners })];
        let signed = state.create_proposal(&state.propose_records(records), 0);
        versions::check_node_versions(&signed, Some(&cluster_status)).is_ok()
    };
    assert_eq!([Some(state.get_operators().clone()), None].map(is_accepted), [true, false]);
}

/// C4
#[test]
fn only_a_finalization_that_every_node_has_answered_raises_the_cluster_version() {
    let (mut state, mut cluster_status) = build_cluster();
    let version = keymend_types::Version::new(99, 0, 0);
    let finalization = state.propose_records(vec![Record::ClusterVersion(version.clone())]);
    let signed = state.create_proposal(&finalization, 0);
    let other = state.propose_records(vec![state.propose_move_rate(1)]);
    let later = SignedChange::encode_change(signed.parse_header().unwrap().as_ref(), &other);
    let result = versions::check_cluster_version(&later, &other, &state, Some(&cluster_status));
    assert!(matches!(result, Err(Refusal::UnfinalizedUpgrade { .. })), "{result:?}");
    versions::check_cluster_version(&signed, &finalization, &state, Some(&cluster_status)).unwrap();
    assert!(versions::check_node_versions(&signed, Some(&cluster_status)).is_err());
    cluster_status.statuses.pop_first();
    for cluster_status in [Some(&cluster_status), None] {
        let result =
            versions::check_cluster_version(&signed, &finalization, &state, cluster_status);
        assert!(matches!(result, Err(Refusal::UnknownReleases { .. })), "{result:?}");
    }
    let mut operators = Operators::generate_with_nodes(5, 5);
    operators.sign_records(vec![Record::ClusterVersion(version.clone())]).unwrap();
    state = operators.get_state().clone();
    assert_eq!(state.get_cluster_version(), version);
    versions::check_cluster_version(&later, &other, &state, None).unwrap();
}

/// L4: nodes 1, 2 and 3 are replacements, and nodes 4 and 5 can have the last 2 shares of a key.
#[test]
fn retirement_waits_for_the_last_holders_of_an_unrecoverable_key() {
    let set_lost_key: fn(&mut NodeStatus) = |status| match status.node_id.0 {
        1..=3 => status.recovery.unrecoverable = 1,
        _ => status.keys.awaiting_move = None,
    };
    assert!(can_retire(&[1, 2, 3], set_lost_key) && can_retire(&[4, 5], set_lost_key));
    assert!(!can_retire(&[1, 2, 3, 4, 5], set_lost_key));
}

/// T8
#[test]
fn retirement_waits_for_the_only_holder_that_can_know_a_key() {
    let lose_stores: fn(&mut NodeStatus) = |status| match status.node_id.0 {
        1..=4 => {
            (status.has_lost_store, status.recovery.unheard_peers) = (true, [NodeId(5)].into())
        }
        _ => status.keys.awaiting_move = None,
    };
    assert!(can_retire(&[1, 2, 3, 5], lose_stores));
    assert!(!can_retire(&[1, 2, 3, 4, 5], lose_stores));
}

/// T8
#[test]
fn node_outside_the_layouts_is_not_removed_while_it_has_shares() {
    let (state, mut cluster_status) = build_cluster();
    let node_id = NodeId(11);
    let node = NodeRecord { node_id, removed: true, ..state.get_nodes()[&NodeId(1)].clone() };
    let removal = state.propose_records(vec![state.propose_node(node)]);
    for (count, is_accepted) in [(0, true), (1, false)] {
        let mut status = cluster_status.statuses[&NodeId(1)].clone();
        status.keys.awaiting_move = Some(count);
        cluster_status.statuses.insert(node_id, status);
        let result = check_against_nodes(&removal, &state, Some(&cluster_status));
        assert_eq!(result.is_ok(), is_accepted);
    }
}

/// L4
#[test]
fn retirement_needs_a_later_layout() {
    let (state, cluster_status) = build_cluster();
    let newest_id = state.get_newest_layout().unwrap().get_id();
    assert_eq!(state.list_retirement_blockers(newest_id, &cluster_status.statuses).len(), 1);
}

/// L4
#[test]
fn retirement_needs_three_informed_holders_of_every_key() {
    assert!(!can_retire(&[1], |status| status.keys.awaiting_move = Some(1)));
    let defects: [fn(&mut NodeStatus); 4] = [
        |status| status.keys.awaiting_move = None,
        |status| status.stored_state_digest = StateDigest([0; 16]),
        |status| status.recovery.is_complete = false,
        |status| status.state = NodeState::Merging,
    ];
    for defect in defects {
        assert!(can_retire(&[1, 2], defect) && can_retire(&[1, 4, 7], defect));
        assert!(!can_retire(&[1, 2, 4], defect));
    }
}
