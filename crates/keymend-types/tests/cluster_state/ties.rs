//! T7: two approvals of one node with the same number.

use super::*;

fn propose_approval(number: u64, key: u8, proposed_at_ms: u64) -> Record {
    let public_key = PublicKey([key; 32]);
    Record::Incarnation(Incarnation { node_id: NodeId(7), number, proposed_at_ms, public_key })
}

fn get_current_key(state: &ClusterState) -> u8 {
    state.get_current_incarnation(NodeId(7)).expect("the node is approved").0.public_key.0[0]
}

#[test]
fn later_approval_wins_with_any_public_key_in_any_order() {
    // An approval of release 0.1.0 has the time 0.
    for (abandoned_key, abandoned_at_ms) in [(1, 0), (1, 10), (9, 0), (9, 10)] {
        for is_reversed in [false, true] {
            let mut state = merge_records(vec![create_node(1, false)]);
            let node = state.get_nodes()[&NodeId(7)].clone();
            let moved = NodeRecord { peer_address: "abandoned:1".into(), ..node.clone() };
            let abandoned = Change::Records {
                cluster_id: state.get_cluster_id(),
                records: vec![
                    state.propose_node(moved),
                    propose_approval(2, abandoned_key, abandoned_at_ms),
                ],
            };
            let mut changes = [
                approve_change(&abandoned, &[1, 2]),
                approve_record(&state, propose_approval(2, 5, 20), &[1, 2]),
            ];
            if is_reversed {
                changes.reverse();
            }
            for change in changes {
                assert_eq!(state.merge_changes(&[change]).refused, []);
            }
            assert_eq!((get_current_key(&state), &state.get_nodes()[&NodeId(7)]), (5, &node));
        }
    }
}

#[test]
fn submitted_approval_fences_only_with_a_higher_number() {
    // Both are of release 0.1.0, or the abandoned one was proposed last.
    for (current_at_ms, abandoned_at_ms) in [(0, 0), (10, 20)] {
        let mut state =
            merge_records(vec![create_node(1, false), propose_approval(2, 5, current_at_ms)]);
        let abandoned = approve_record(&state, propose_approval(2, 9, abandoned_at_ms), &[1, 2]);
        let refused = state.merge_submission(std::slice::from_ref(&abandoned)).refused;
        let expected = ChangeError::TiedIncarnation { node_id: NodeId(7), number: 2 };
        assert_eq!(refused, [(abandoned.compute_digest(), expected)]);
        assert_eq!(get_current_key(&state), 5);

        // Beside a higher number it is history, whichever of the two is examined first.
        for key in 10..20 {
            let next = approve_record(&state, propose_approval(3, key, 30), &[1, 2]);
            let mut state = state.clone();
            let outcome = state.merge_submission(&[abandoned.clone(), next]);
            assert_eq!((outcome.accepted.len(), outcome.refused), (2, Vec::new()));
            assert_eq!(get_current_key(&state), key);
        }
    }
}

#[test]
fn submission_can_contain_both_sides_of_a_stored_tie() {
    for key in 10..20 {
        let mut state = merge_records(vec![create_node(1, false), propose_approval(1, 1, 0)]);
        let changes =
            [5, key].map(|key| approve_record(&state, create_incarnation(2, key), &[1, 2]));
        assert_eq!(state.merge_submission(&changes).refused, []);
        assert_eq!(get_current_key(&state), key);
    }
}
