//! T6: the changes that a rotation omits, and the approvals that it needs.

use super::*;

const CLIENT: PublicKey = PublicKey([9; 32]);
const SCHEDULE: KeyStatus = KeyStatus::PendingDestruction { not_before_ms: 0 };

/// Applies `carried`, then `omitted` as one change, and then a rotation that predates that change.
fn omit_records(carried: Vec<Record>, omitted: Vec<Record>) -> (ClusterState, SignedChange) {
    let mut state = merge_records(carried);
    let rotation = state.propose_rotation(create_operators([4, 5, 6]));
    let change = Change::Records { cluster_id: state.get_cluster_id(), records: omitted };
    let change = approve_change(&change, &[1, 2]);
    for change in [change.clone(), approve_change(&rotation, &[1, 2, 4, 5])] {
        assert_eq!(state.merge_changes(&[change]).refused, []);
    }
    assert!(state.list_omitted_changes().eq([(change.compute_digest(), &change)]));
    (state, change)
}

fn merge_by_new_quorum(state: &mut ClusterState, records: Vec<Record>) {
    let change = Change::Records { cluster_id: state.get_cluster_id(), records };
    assert_eq!(state.merge_changes(&[approve_change(&change, &[4, 5])]).refused, []);
}

fn can_sign(state: &ClusterState) -> bool {
    let client = state.get_clients().get(&CLIENT);
    client.is_some_and(|client| client.has_permission(Permission::Sign, None))
}

#[test]
fn omitted_revocation_holds_until_it_is_lifted() {
    let enroll = |sequence| create_client(sequence, &[(None, Permission::Sign)]);
    let (mut state, revocation) = omit_records(vec![enroll(1)], vec![create_client(2, &[])]);
    assert!(!can_sign(&state));
    let mut adopted = state.clone();
    merge_by_new_quorum(&mut adopted, revocation.propose_adoption().unwrap());
    assert!(!can_sign(&adopted) && adopted.list_omitted_changes().count() == 0);

    // Its approvers did not see the revocation, so no sequence number overrides it.
    merge_by_new_quorum(&mut state, vec![enroll(3)]);
    assert!(!can_sign(&state));
    let second_rotation = state.propose_rotation(create_operators([7, 8, 9]));
    merge_by_new_quorum(&mut state, vec![revocation.propose_lift()]);
    assert!(can_sign(&state) && state.list_omitted_changes().count() == 0);

    // A lifting is a grant too.
    state.merge_changes(&[approve_change(&second_rotation, &[4, 5, 7, 8])]);
    assert!(!can_sign(&state) && state.list_omitted_changes().count() == 2);
}

#[test]
fn omitted_change_grants_nothing_until_it_is_adopted() {
    let carried = vec![
        create_node(1, false),
        create_incarnation(1, 1),
        create_key_status(1, KeyStatus::Disabled),
    ];
    let omitted = vec![
        create_client(1, &[(None, Permission::Sign)]),
        create_incarnation(2, 2),
        create_key_status(2, KeyStatus::Enabled),
        create_layout(1),
    ];
    let (mut state, change) = omit_records(carried, omitted);
    let get_grants = |state: &ClusterState| {
        [
            can_sign(state),
            state.get_current_incarnation(NodeId(7)).is_some(),
            state.get_incarnations().len() == 2,
            state.get_key_status(&KeyId::MIN) == KeyStatus::Enabled,
            state.get_newest_layout().is_some(),
        ]
    };
    assert_eq!(get_grants(&state), [false; 5]);
    merge_by_new_quorum(&mut state, change.propose_adoption().unwrap());
    assert_eq!(get_grants(&state), [true; 5]);
}

#[test]
fn omitted_removal_holds_and_a_new_approval_ends_an_omitted_fencing() {
    let carried = vec![create_node(1, false), create_incarnation(1, 1)];
    let (state, _) = omit_records(carried.clone(), vec![create_node(2, true)]);
    assert_eq!(state.get_current_incarnation(NodeId(7)), None);

    let (mut state, _) = omit_records(carried, vec![create_incarnation(2, 9)]);
    let approval = state.propose_incarnation(NodeId(7), PublicKey([3; 32]), 1);
    merge_by_new_quorum(&mut state, vec![approval.clone()]);
    assert_eq!(Record::Incarnation(state.get_current_incarnation(NodeId(7)).unwrap().0), approval);
}

#[test]
fn omitted_destruction_only_disables_and_omitted_cancellation_still_cancels() {
    let [schedule, destruction] =
        [create_key_status(1, SCHEDULE), create_key_status(2, KeyStatus::Destroyed)];
    let (state, _) = omit_records(Vec::new(), vec![schedule.clone(), destruction.clone()]);
    assert_eq!(state.get_key_status(&KeyId::MIN), KeyStatus::Disabled);
    assert!(!state.is_key_destroyed(&KeyId::MIN, 1));

    let (mut state, cancellation) =
        omit_records(vec![schedule], vec![create_key_status(2, KeyStatus::Enabled)]);
    merge_by_new_quorum(&mut state, vec![destruction]);
    assert!(!state.is_key_destroyed(&KeyId::MIN, 1));
    merge_by_new_quorum(&mut state, vec![cancellation.propose_lift()]);
    assert!(state.is_key_destroyed(&KeyId::MIN, 1));
}

#[test]
fn stored_state_accepts_no_change_that_no_quorum_approved() {
    let (state, _) = omit_records(Vec::new(), vec![create_client(2, &[])]);
    let mut changes = state.list_stored_changes();
    assert!(ClusterState::from_changes(state.get_cluster_id(), &changes).is_err());
    assert!(ClusterState::from_stored_changes(state.get_cluster_id(), &changes, false).is_ok());
    changes.push(approve_record(&state, create_client(3, &[]), &[1, 4]));
    assert!(ClusterState::from_stored_changes(state.get_cluster_id(), &changes, false).is_err());
}

#[test]
fn rotation_of_the_old_form_cannot_follow_one_of_the_new_form() {
    let (mut state, _) = omit_records(Vec::new(), vec![create_client(2, &[])]);
    let rotation = propose_old_rotation(&state, [7, 8, 9]);
    let error = get_refusal(&mut state, approve_change(&rotation, &[4, 5]));
    assert_eq!(error, ChangeError::TooFewNewApprovals { approval_count: 0, threshold: 2 });
}
