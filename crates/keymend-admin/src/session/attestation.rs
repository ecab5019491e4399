//! T14: the evidence that an entry needs to list an omitted change, which retired keys can sign at any time.

use std::collections::BTreeSet;

use keymend_crypto::THRESHOLD;
use keymend_types::NodeId;
use keymend_types::cluster::{ClusterState, SignedChange, count_placeable};

/// Returns whether a current operator has submitted the omitted change `signed`, or `reporters` has
/// 3 possible holders of one key, which include an honest node. Any 3 nodes of one cell suffice for
/// a restriction of signing that a retired quorum has approved.
pub(super) fn is_omission_attested(
    state: &ClusterState,
    signed: &SignedChange,
    reporters: &BTreeSet<NodeId>,
) -> bool {
    let freezer = signed.parse_freeze().map(|freeze| freeze.operator);
    let submitter = freezer.or_else(|| Some(signed.get_verified_submission()?.operator));
    if submitter.is_some_and(|key| state.get_operators().get_keys().contains(&key)) {
        return true;
    }
    let is_quorum_restriction = freezer.is_none() && state.is_signing_restriction(signed);
    let mut cells = state.get_active_layouts().flat_map(|placement| &placement.get_layout().cells);
    cells.any(|cell| {
        let members = cell.members.iter().filter(|member| reporters.contains(&member.node_id));
        let reporter_count = if is_quorum_restriction {
            members.count()
        } else {
            count_placeable(members.map(|member| member.zone.as_str()))
        };
        reporter_count >= THRESHOLD
    })
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;
    use keymend_types::KeyId;
    use keymend_types::cluster::{
        Cell, Freeze, FreezeTarget, KeyStatus, Layout, Member, NodeRecord, OperatorSet, Record,
    };

    use super::*;

    /// The cells have the nodes 1 to 9 and 10 to 18, and a node's zone is its ID modulo 3.
    #[test]
    fn retired_keys_need_reporters_that_depend_on_the_change() {
        let keys = [1, 2].map(|byte| SigningKey::from_seed(&[byte; 32]));
        let create_operators =
            |key: &SigningKey| OperatorSet::new(1, [key.get_public_key()]).unwrap();
        let mut state = ClusterState::create_cluster([0; 16], create_operators(&keys[0]));
        let create_cell = |cell_id: u32| {
            let members = (9 * cell_id + 1..=9 * cell_id + 9)
                .map(|id| Member { node_id: NodeId(id), zone: (id % 3).to_string() });
            Cell { cell_id, members: members.collect(), weight: None }
        };
        let layout = Record::Layout(Layout { number: 1, cells: [0, 1].map(create_cell).into() });
        // Without a node, any freeze exceeds the limit of its operator.
        let node = Record::Node(NodeRecord {
            node_id: NodeId(1),
            sequence: 1,
            removed: false,
            zone: "1".into(),
            peer_address: "node-1:1".into(),
            api_address: "node-1:2".into(),
        });
        let [node, layout, disabling, move_rate] = [
            node,
            layout,
            state.propose_key_status(KeyId::MIN, KeyStatus::Disabled),
            state.propose_move_rate(1),
        ]
        .map(|record| state.sign_change(&state.propose_records(vec![record]), &keys[..1], 0));
        assert_eq!(state.merge_changes(&[node, layout]).refused, []);
        let [retired_freeze, current_freeze] = keys.each_ref().map(|key| {
            let (target, operator) = (FreezeTarget::Backup, key.get_public_key());
            let freeze = Freeze { target, operator, frozen_at_ms: 0, reason: String::new() };
            let mut signed = state.create_freeze(freeze);
            signed.add_approval(key);
            signed
        });
        let rotation = state.propose_rotation(create_operators(&keys[1]));
        assert_eq!(state.merge_changes(&[state.sign_change(&rotation, &keys, 0)]).refused, []);
        let cases: [(&[u32], _); 6] = [
            (&[1], [false, false, false, true]),
            (&[1, 2], [false, false, false, true]),
            // One zone of one cell.
            (&[1, 4, 7], [false, false, true, true]),
            // At most 2 nodes in each cell.
            (&[1, 2, 12, 13], [false, false, false, true]),
            (&[1, 4, 2], [true; 4]),
            (&[10, 11, 12], [true; 4]),
        ];
        for (ids, expected) in cases {
            let reporters = ids.iter().copied().map(NodeId).collect();
            let actual = [&retired_freeze, &move_rate, &disabling, &current_freeze]
                .map(|signed| is_omission_attested(&state, signed, &reporters));
            assert_eq!(actual, expected, "reporters {ids:?}");
        }
    }
}
