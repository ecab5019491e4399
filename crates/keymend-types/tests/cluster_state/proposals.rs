//! T10: an approved proposal is inert until an operator submits it. P10: outdated files.

use super::*;

const EXPIRES_AT_MS: u64 = 1000;

fn approve_fencing(state: &ClusterState) -> SignedChange {
    let change = state.propose_records(vec![create_incarnation(2, 2)]);
    let mut proposal = state.create_proposal(&change, EXPIRES_AT_MS);
    [1, 2].into_iter().for_each(|seed| proposal.add_approval(&create_key(seed)));
    proposal
}

fn add_submission(mut proposal: SignedChange, operator: u8, submitted_at_ms: u64) -> SignedChange {
    proposal.add_submission(&create_key(operator), submitted_at_ms);
    proposal
}

/// Returns copies of one approved proposal, each with the reason why it does not count.
pub fn list_invalid_submissions(state: &ClusterState) -> Vec<(SignedChange, ChangeError)> {
    let proposal = approve_fencing(state);
    let late = add_submission(proposal.clone(), 3, EXPIRES_AT_MS);
    let backdated =
        late.submission.map(|submission| SubmissionSignature { submitted_at_ms: 0, ..submission });
    let other = submit_change(state, &state.propose_records(Vec::new()), &[1, 2]);
    vec![
        (proposal.clone(), ChangeError::NotSubmitted),
        (add_submission(proposal.clone(), 4, 0), ChangeError::NotSubmitted),
        (SignedChange { submission: backdated, ..proposal.clone() }, ChangeError::NotSubmitted),
        (SignedChange { submission: other.submission, ..proposal }, ChangeError::NotSubmitted),
        (late, ChangeError::Expired { submitted_at_ms: 1000, expires_at_ms: EXPIRES_AT_MS }),
    ]
}

#[test]
fn change_counts_only_if_an_operator_submitted_it_before_its_expiry() {
    let mut state = create_state(0);
    for (change, expected) in list_invalid_submissions(&state) {
        assert_eq!(get_refusal(&mut state, change), expected);
    }
    let submitted = add_submission(approve_fencing(&state), 3, EXPIRES_AT_MS - 1);
    assert_eq!(state.merge_changes(&[submitted]).accepted.len(), 1);
}

#[test]
fn rotation_needs_the_submission_of_a_previous_operator() {
    let mut state = create_state(0);
    let rotation = state.propose_rotation(create_operators([4, 5, 6]));
    let by_new_operator = submit_change(&state, &rotation, &[4, 5, 1, 2]);
    assert_eq!(get_refusal(&mut state, by_new_operator), ChangeError::NotSubmitted);
}

#[test]
fn new_cluster_refuses_a_change_without_a_header() {
    let mut state = ClusterState::create_cluster([0; 16], create_operators([1, 2, 3]));
    let expected = ChangeError::OutdatedProposal { current: state.get_operator_link() };
    let change = approve_record(&state, create_incarnation(1, 1), &[1, 2]);
    assert_eq!(get_refusal(&mut state, change), expected);
}

#[test]
fn rotation_to_the_same_operators_cancels_every_change_that_it_does_not_carry() {
    let mut state = merge_records(vec![create_node(1, false), create_incarnation(1, 1)]);
    let outdated = [
        approve_record(&state, create_incarnation(2, 2), &[1, 2]),
        add_submission(approve_fencing(&state), 1, 0),
    ];
    assert!(state.accepts_old_proposals());
    assert_eq!(state.clone().merge_changes(&outdated).accepted.len(), 2);

    let rotation = state.propose_rotation(state.get_operators().clone());
    assert_eq!(state.merge_changes(&[submit_change(&state, &rotation, &[1, 2])]).refused, []);
    let old_rotation =
        approve_change(&state.propose_rotation(create_operators([1, 2, 4])), &[1, 2]);
    let expected = ChangeError::OutdatedProposal { current: state.get_operator_link() };
    for change in outdated.into_iter().chain([old_rotation]) {
        assert_eq!(get_refusal(&mut state, change), expected);
    }
    let loaded = ClusterState::from_changes(state.get_cluster_id(), &state.list_stored_changes());
    let loaded = loaded.unwrap();
    assert!(!loaded.accepts_old_proposals());
    assert_eq!(loaded.get_current_incarnation(NodeId(7)).unwrap().0.number, 1);
}

/// Applies `restrict` to `state`, and then `outdated_steps` as built from a file that lacks it.
fn merge_outdated_steps(
    mut state: ClusterState,
    restrict: fn(&ClusterState) -> Record,
    outdated_steps: &[fn(&ClusterState) -> Record],
) -> ClusterState {
    let mut outdated = state.clone();
    assert_eq!(
        state.merge_changes(&[approve_record(&state, restrict(&state), &[1, 2])]).refused,
        []
    );
    for propose in outdated_steps {
        let changes = [approve_record(&outdated, propose(&outdated), &[1, 2])];
        outdated.merge_changes(&changes);
        assert_eq!(state.merge_changes(&changes).accepted.len(), 1);
    }
    state
}

fn propose_permissions<const COUNT: usize>(state: &ClusterState) -> Record {
    let grants = Permission::ALL.map(|permission| Grant { namespace: None, permission });
    state.propose_client(PublicKey([9; 32]), "wallet".into(), grants[..COUNT].into())
}

/// P10
#[test]
fn outdated_file_widens_no_narrowed_permissions_and_its_narrowing_undoes_no_revocation() {
    let count_grants = |restrict, outdated_steps| {
        let state = merge_records(vec![propose_permissions::<3>(&create_state(0))]);
        let state = merge_outdated_steps(state, restrict, outdated_steps);
        state.get_clients()[&PublicKey([9; 32])].grants.len()
    };
    assert_eq!(
        count_grants(
            propose_permissions::<1>,
            &[propose_permissions::<4>, propose_permissions::<5>]
        ),
        1
    );
    assert_eq!(
        count_grants(
            propose_permissions::<0>,
            &[propose_permissions::<2>, propose_permissions::<1>]
        ),
        0
    );
}

/// T8
#[test]
fn outdated_file_revives_no_removed_incarnation() {
    fn propose_node<const IS_REMOVED: bool>(state: &ClusterState) -> Record {
        let node = state.get_nodes()[&NodeId(7)].clone();
        state.propose_node(NodeRecord { removed: IS_REMOVED, ..node })
    }
    let state = merge_records(vec![create_node(1, false), create_incarnation(1, 1)]);
    let state = merge_outdated_steps(
        state,
        propose_node::<true>,
        &[propose_node::<false>, propose_node::<false>],
    );
    assert_eq!(state.get_current_incarnation(NodeId(7)), None);
}
