//! The merge of operator-signed changes (T1, T5, T6, T7, T10, C1 to C3).

#![allow(clippy::unwrap_used, reason = "a failed unwrap fails the test")]

mod conformance;
mod control;
mod history;
mod log;
mod meaning;
mod order;
mod proposals;
mod releases;
mod rotation;
mod ties;
mod voting_model;

use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_types::cluster::*;
use keymend_types::{ClusterId, KeyId, NodeId};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha12Rng;

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn create_operators(seeds: [u8; 3]) -> OperatorSet {
    OperatorSet::new(2, seeds.map(|seed| create_key(seed).get_public_key()))
        .expect("2 of 3 is valid")
}

/// Returns a cluster that an earlier release created, so that it accepts changes of either form.
fn create_state(nonce: u8) -> ClusterState {
    let genesis = SignedChange::encode_change(
        None,
        &Change::Genesis { nonce: [nonce; 16], operators: create_operators([1, 2, 3]) },
    );
    ClusterState::from_changes(ClusterId(genesis.compute_digest().0), &[genesis])
        .expect("the genesis is valid")
}

/// Returns `change` with a header, submitted by the first of `operators`.
fn submit_change(state: &ClusterState, change: &Change, operators: &[u8]) -> SignedChange {
    state.sign_change(change, &Vec::from_iter(operators.iter().copied().map(create_key)), 0)
}

/// Returns `change` in the form of the earlier releases, without a header.
fn approve_change(change: &Change, operators: &[u8]) -> SignedChange {
    let mut signed = SignedChange::encode_change(None, change);
    operators.iter().for_each(|seed| signed.add_approval(&create_key(*seed)));
    signed
}

fn approve_record(state: &ClusterState, record: Record, operators: &[u8]) -> SignedChange {
    approve_change(
        &Change::Records { cluster_id: state.get_cluster_id(), records: vec![record] },
        operators,
    )
}

fn create_incarnation(number: u64, key: u8) -> Record {
    Record::Incarnation(Incarnation {
        node_id: NodeId(7),
        number,
        proposed_at_ms: 0,
        public_key: PublicKey([key; 32]),
    })
}

fn create_node(sequence: u64, removed: bool) -> Record {
    let address = String::from("localhost:1");
    Record::Node(NodeRecord {
        node_id: NodeId(7),
        sequence,
        removed,
        zone: "a".into(),
        peer_address: address.clone(),
        api_address: address,
    })
}

fn create_client(sequence: u64, grants: &[(Option<&str>, Permission)]) -> Record {
    let create_grant = |(namespace, permission): &(Option<&str>, _)| Grant {
        namespace: namespace.and_then(|name| name.parse().ok()),
        permission: *permission,
    };
    Record::Client(ClientRecord {
        expires_at_ms: None,
        public_key: PublicKey([9; 32]),
        sequence,
        name: "wallet".into(),
        grants: grants.iter().map(create_grant).collect(),
    })
}

fn create_key_status(sequence: u64, status: KeyStatus) -> Record {
    Record::KeyStatus(KeyStatusRecord { key_id: KeyId::MIN, sequence, status })
}

fn create_layout(number: u32) -> Record {
    let members = (1..=5).map(|id| Member { node_id: NodeId(id), zone: (id % 3).to_string() });
    Record::Layout(Layout {
        number,
        cells: vec![Cell { cell_id: 0, members: members.collect(), weight: None }],
    })
}

/// Returns a rotation as release 0.1.0 builds it.
fn propose_old_rotation(state: &ClusterState, seeds: [u8; 3]) -> Change {
    let mut rotation = state.propose_rotation(create_operators(seeds));
    if let Change::Rotation { requires_new_quorum, .. } = &mut rotation {
        *requires_new_quorum = false;
    }
    rotation
}

fn merge_records(records: Vec<Record>) -> ClusterState {
    let mut state = create_state(0);
    for record in records {
        assert_eq!(state.merge_changes(&[approve_record(&state, record, &[1, 2])]).refused, []);
    }
    state
}

fn get_refusal(state: &mut ClusterState, change: SignedChange) -> ChangeError {
    let digest = state.get_digest();
    let error = state.merge_changes(&[change]).refused.pop().expect("the change is refused").1;
    assert_eq!(state.get_digest(), digest);
    error
}

/// T1
#[test]
fn refuses_a_change_without_a_quorum_of_distinct_operators() {
    let mut state = create_state(0);
    let expected = ChangeError::TooFewApprovals { approval_count: 1, threshold: 2 };
    let with_outsider = approve_record(&state, create_incarnation(1, 1), &[1, 4]);
    let mut repeated = approve_record(&state, create_incarnation(1, 1), &[1]);
    repeated.approvals.push(repeated.approvals[0]);
    let mut transplanted = repeated.clone();
    transplanted.approvals[1] = approve_record(&state, create_incarnation(1, 2), &[2]).approvals[0];
    for change in [with_outsider, repeated, transplanted] {
        assert_eq!(get_refusal(&mut state, change), expected);
    }
    assert!(state.get_incarnations().is_empty());
}

#[test]
fn refuses_a_change_of_another_cluster_with_the_same_operators() {
    let foreign = approve_record(&create_state(1), create_incarnation(1, 1), &[1, 2]);
    assert!(matches!(get_refusal(&mut create_state(0), foreign), ChangeError::WrongCluster { .. }));
}

#[test]
fn refuses_all_records_of_a_change_with_an_invalid_layout() {
    let mut state = create_state(0);
    let members =
        (1..=6).map(|id| Member { node_id: NodeId(id), zone: (id % 2).to_string() }).collect();
    let layout = Record::Layout(Layout {
        number: 1,
        cells: vec![Cell { cell_id: 0, members, weight: None }],
    });
    let change = Change::Records {
        cluster_id: state.get_cluster_id(),
        records: vec![create_incarnation(1, 1), layout],
    };
    let error = get_refusal(&mut state, approve_change(&change, &[1, 2]));
    assert_eq!(
        error.to_string(),
        "malformed change: layout 1: cell_id 0 can place 4 of 5 holders with at most 2 per zone"
    );
    assert!(state.get_incarnations().is_empty());
}

#[test]
fn merges_to_the_same_result_in_any_order() {
    let mut records = vec![
        create_node(1, false),
        create_incarnation(1, 9),
        create_incarnation(2, 3),
        create_incarnation(2, 4),
        create_client(1, &[(None, Permission::Create)]),
        create_client(2, &[(None, Permission::Sign), (Some("a"), Permission::Read)]),
        create_client(2, &[(Some("a"), Permission::Sign), (Some("b"), Permission::Read)]),
        create_key_status(3, KeyStatus::Enabled),
        create_key_status(3, KeyStatus::Disabled),
    ];
    let expected_digest = merge_records(records.clone()).get_digest();
    for seed in 0..20 {
        records.shuffle(&mut ChaCha12Rng::seed_from_u64(seed));
        let state = merge_records(records.clone());
        assert_eq!(state.get_digest(), expected_digest);
        assert_eq!(
            Record::Incarnation(state.get_current_incarnation(NodeId(7)).unwrap().0),
            create_incarnation(2, 4)
        );
        // Certificates can refer to the loser of a tie.
        assert_eq!(state.get_incarnations().len(), 3);
        // T5: a tie keeps only what both records grant.
        let client = state.get_clients()[&PublicKey([9; 32])].clone();
        assert_eq!(Record::Client(client), create_client(2, &[(Some("a"), Permission::Sign)]));
        assert_eq!(state.get_key_status(&KeyId::MIN), KeyStatus::Disabled);
    }
}

#[test]
fn destruction_needs_the_waiting_period_of_the_preceding_record() {
    use KeyStatus::{Destroyed, Enabled};
    let schedule = |not_before_ms| KeyStatus::PendingDestruction { not_before_ms };
    for (history, expected_time_ms) in [
        (vec![(1, schedule(5)), (2, Destroyed)], Some(5)),
        (vec![(2, Destroyed), (1, schedule(7)), (1, schedule(5))], Some(7)),
        (vec![(1, schedule(5))], None),
        (vec![(0, Destroyed)], None),
        (vec![(1, schedule(5)), (2, Enabled), (3, Destroyed)], None),
        (vec![(1, schedule(5)), (2, Enabled), (2, Destroyed)], None),
        (vec![(1, schedule(5)), (2, Destroyed), (2, KeyStatus::Disabled)], None),
        (vec![(1, schedule(5)), (2, Destroyed), (2, schedule(6))], None),
        (vec![(1, schedule(5)), (2, Destroyed), (2, schedule(6)), (3, Destroyed)], Some(6)),
        (vec![(1, schedule(5)), (2, Destroyed), (3, Enabled)], None),
    ] {
        let records =
            history.iter().map(|(sequence, status)| create_key_status(*sequence, *status));
        let state = merge_records(records.collect());
        let time_ms = (0..10).find(|time_ms| state.is_key_destroyed(&KeyId::MIN, *time_ms));
        assert_eq!(time_ms, expected_time_ms, "{history:?}");
    }
}

#[test]
fn keeps_a_tied_cancellation_and_a_tied_removal() {
    let state = merge_records(vec![
        create_key_status(2, KeyStatus::Destroyed),
        create_key_status(2, KeyStatus::Enabled),
        create_node(1, true),
        create_node(1, false),
        create_incarnation(1, 1),
    ]);
    assert_eq!(state.get_key_status(&KeyId::MIN), KeyStatus::Enabled);
    assert_eq!(state.get_current_incarnation(NodeId(7)), None);
}

/// T6
#[test]
fn lets_retired_operators_authorize_only_carried_changes() {
    let mut state = merge_records(vec![create_node(1, false), create_incarnation(1, 1)]);
    let rotation =
        approve_change(&state.propose_rotation(create_operators([4, 5, 6])), &[1, 3, 4, 5]);
    let by_retired = approve_record(&state, create_incarnation(5, 5), &[1, 2]);
    let mut deceived = state.clone();
    assert_eq!(deceived.merge_changes(std::slice::from_ref(&by_retired)).accepted.len(), 1);

    state.merge_changes(std::slice::from_ref(&rotation));
    assert!(matches!(get_refusal(&mut state, by_retired), ChangeError::TooFewApprovals { .. }));
    deceived.merge_changes(&[rotation]);
    assert_eq!(deceived.get_digest(), state.get_digest());
    assert_eq!(deceived.get_incarnations(), state.get_incarnations());
    assert_eq!(deceived.get_current_incarnation(NodeId(7)), None);
    assert_eq!(state.get_current_incarnation(NodeId(7)).unwrap().0.number, 1);

    state.merge_changes(&[approve_record(&state, create_incarnation(2, 2), &[4, 6])]);
    let mut changes: Vec<_> = state.get_changes().values().cloned().collect();
    for seed in 0..10 {
        changes.shuffle(&mut ChaCha12Rng::seed_from_u64(seed));
        let rebuilt = ClusterState::from_changes(state.get_cluster_id(), &changes).unwrap();
        assert_eq!(rebuilt.get_current_incarnation(NodeId(7)).unwrap().0.number, 2);
    }
}

/// T6
#[test]
fn refuses_a_fork_and_a_rotation_that_only_the_new_operators_signed() {
    let mut state = create_state(0);
    let first = state.propose_rotation(create_operators([4, 5, 6]));
    let second = state.propose_rotation(create_operators([7, 8, 9]));
    assert!(matches!(
        get_refusal(&mut state, approve_change(&first, &[4, 5])),
        ChangeError::TooFewApprovals { .. }
    ));
    assert_eq!(
        get_refusal(&mut state, approve_change(&first, &[1, 2, 4])),
        ChangeError::TooFewNewApprovals { approval_count: 1, threshold: 2 }
    );
    state.merge_changes(&[approve_change(&first, &[1, 2, 4, 5])]);
    assert!(matches!(
        get_refusal(&mut state, approve_change(&second, &[1, 2, 4, 5, 7, 8])),
        ChangeError::Fork { .. }
    ));
    assert_eq!(*state.get_operators(), create_operators([4, 5, 6]));
}

/// Loads what a node stores of `state`. Skipping the signatures, as after a valid MAC, must change nothing.
fn reload_state(state: &ClusterState) -> ClusterState {
    let stored = state.list_stored_changes();
    let [verified, trusted] = [false, true].map(|are_verified| {
        ClusterState::from_stored_changes(state.get_cluster_id(), &stored, are_verified).unwrap()
    });
    assert_eq!(trusted.list_stored_changes(), verified.list_stored_changes());
    assert_eq!(order::describe_state(&trusted), order::describe_state(&verified));
    trusted
}
