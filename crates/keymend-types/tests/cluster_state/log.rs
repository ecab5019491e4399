//! T11, T12: the voters of a layout, and the changes that need no commit.

use std::collections::{BTreeMap, BTreeSet};

use keymend_types::{BootId, ChangeDigest, StateDigest};

use super::*;

/// Returns the voters of `cell_count` cells, each with `zone_sizes` members in its zones.
fn select_voters(cell_count: u32, zone_sizes: &[u32]) -> (Voters, Layout) {
    let mut node_ids = (1..).map(NodeId);
    let mut create_cell = |cell_id| {
        let zones =
            zone_sizes.iter().enumerate().flat_map(|(zone, size)| (0..*size).map(move |_| zone));
        let members =
            zones.map(|zone| Member { node_id: node_ids.next().unwrap(), zone: zone.to_string() });
        Cell { cell_id, members: members.collect() }
    };
    let layout = Layout { number: 1, cells: (0..cell_count).map(&mut create_cell).collect() };
    (Voters::new(&Placement::new(layout.clone()).unwrap()), layout)
}

#[test]
fn quorum_is_a_majority_that_survives_a_zone_where_possible() {
    let cases: [(u32, &[u32], _); 7] = [
        (1, &[2, 2, 1], (5, 3)),
        (1, &[2, 2, 2], (6, 4)),
        (1, &[2, 2, 2, 1], (7, 5)),
        (1, &[4, 4, 4], (12, 8)),
        (1, &[16, 16, 16], (48, 29)),
        (1, &[24, 12, 12], (48, 25)),
        (20, &[10; 5], (64, 39)),
    ];
    for (cell_count, zone_sizes, expected) in cases {
        let (voters, _) = select_voters(cell_count, zone_sizes);
        assert_eq!((voters.node_ids.len(), voters.quorum), expected, "{zone_sizes:?}");
    }
}

#[test]
fn voters_of_a_large_cluster_are_spread_over_its_cells_and_zones() {
    let (voters, layout) = select_voters(20, &[10; 5]);
    let mut zone_counts = BTreeMap::<_, usize>::new();
    for cell in &layout.cells {
        let members =
            cell.members.iter().filter(|member| voters.node_ids.contains(&member.node_id));
        let count =
            members.inspect(|member| *zone_counts.entry(&member.zone).or_default() += 1).count();
        assert!((2..=4).contains(&count), "cell {} has {count} voters", cell.cell_id);
    }
    assert!(zone_counts.values().all(|count| (12..=13).contains(count)), "{zone_counts:?}");
}

#[test]
fn only_restrictions_confirmations_and_replacements_take_effect_before_their_commit() {
    let (state, digest) = (create_state(0), ChangeDigest([0; 16]));
    let create_policy = |replaces: &[ChangeDigest]| {
        let (scope, cosigners) = (PolicyScope::Key(KeyId::MIN), Some(create_operators([1, 2, 3])));
        let replaces = BTreeSet::from_iter(replaces.iter().copied());
        Record::Policy(PolicyRecord { scope, replaces, cosigners })
    };
    let Record::Layout(layout) = create_layout(1) else { unreachable!() };
    let (boot_id, state_digest) = (BootId(Default::default()), StateDigest([0; 16]));
    let pending = [
        create_client(1, &[]),
        create_key_status(1, KeyStatus::Disabled),
        create_policy(&[]),
        Record::ConfirmState(StateConfirmation { node_id: NodeId(1), boot_id, state_digest }),
        create_incarnation(2, 1),
        create_node(2, false),
        Record::AcceptKeyLoss(NodeId(7)),
    ];
    let others = [
        create_client(1, &[(None, Permission::Read)]),
        create_key_status(1, KeyStatus::Enabled),
        create_key_status(1, KeyStatus::PendingDestruction { not_before_ms: 0 }),
        create_key_status(1, KeyStatus::Destroyed),
        create_policy(&[digest]),
        create_node(2, true),
        create_layout(1),
        Record::RetireLayout(Placement::new(layout).unwrap().get_id()),
        state.propose_move_rate(1),
        state.propose_recovery_set(Default::default()),
        Record::Adopt(digest),
        Record::Lift("".into()),
        Record::OverrideLock(digest),
    ];
    assert!(state.propose_records(pending.to_vec()).is_pending_kind());
    for record in others {
        let change = state.propose_records([pending.as_slice(), &[record]].concat());
        assert!(!change.is_pending_kind(), "{change:?}");
    }
    assert!(!state.propose_rotation(create_operators([4, 5, 6])).is_pending_kind());
}
