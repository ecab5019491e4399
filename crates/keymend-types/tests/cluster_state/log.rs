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
        Cell { cell_id, members: members.collect(), weight: None }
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

/// Returns a change with `records` and its entry, which the nodes 1 to 3 certify.
fn commit_records(state: &ClusterState, records: Vec<Record>) -> [SignedChange; 2] {
    let change = submit_change(state, &state.propose_records(records), &[1, 2]);
    let Record::Layout(layout) = create_layout(1) else { unreachable!() };
    let uncommitted = state.list_uncommitted_changes().map(|(digest, _)| digest);
    let entry = LogEntry {
        index: state.get_next_log_index(),
        parents: state.get_log_heads().clone(),
        layout: Placement::new(layout).unwrap().get_id(),
        changes: uncommitted.chain([change.compute_digest()]).collect(),
    };
    let mut entry = entry.encode_entry();
    entry.add_submission(&create_key(1), 1);
    entry.approvals =
        (101..=103).map(|seed| entry.sign_vote(VotePhase::Commit, &create_key(seed))).collect();
    [change, entry]
}

fn commit_disabling(state: &ClusterState) -> [SignedChange; 2] {
    let mut key_id = KeyId::MIN;
    key_id.0[..8].copy_from_slice(&state.get_next_log_index().to_be_bytes());
    commit_records(state, vec![state.propose_key_status(key_id, KeyStatus::Disabled)])
}

/// Returns a state of 5 nodes whose log has `entry_count` entries.
fn create_log(entry_count: u64) -> ClusterState {
    let mut state = ClusterState::create_cluster([0; 16], create_operators([1, 2, 3]));
    let approve_node =
        |id| state.propose_incarnation(NodeId(id), create_key(100 + id as u8).get_public_key(), 0);
    let records = (1..=5).map(approve_node).chain([create_layout(1)]).collect();
    let mut changes = commit_records(&state, records);
    while state.get_next_log_index() < entry_count {
        assert_eq!(state.merge_history(&changes, Admission::Pending).refused, []);
        changes = commit_disabling(&state);
    }
    state
}

#[test]
fn copy_receives_only_what_follows_its_checkpoints() {
    let mut state = create_log(1100);
    let mut copy = state.clone();
    for _ in 0..3 {
        state.merge_changes(&commit_disabling(&state));
    }
    let pending =
        submit_change(&state, &state.propose_records(vec![create_client(1, &[])]), &[1, 2]);
    state.merge_changes(&[pending]);
    let range = (ChangeCursor::FIRST, None);
    let page = state.read_log_page(&copy.list_checkpoints(), range, usize::MAX, |_| true);
    assert_eq!(page.changes.len(), 7);
    // A sender that is behind knows an earlier checkpoint.
    let page = copy.read_log_page(&state.list_checkpoints(), range, usize::MAX, |_| true);
    assert_eq!(page.changes.len(), 0);
    let page = state.read_log_page(&copy.list_checkpoints(), range, usize::MAX, |_| true);
    assert_ne!(copy.get_changes(), state.get_changes());
    copy.merge_changes(&page.changes);
    assert_eq!(copy.list_portable_changes(), state.list_portable_changes());
    assert_eq!(reload_state(&state).get_digest(), state.get_digest());
}

/// The method of the figures in `docs/reference/scaling.md`.
#[test]
#[ignore = "a measurement, which takes a minute"]
fn measure_a_change_in_a_long_log() {
    fn measure<T>(description: &str, operation: impl FnOnce() -> T) -> T {
        let start = std::time::Instant::now();
        let result = operation();
        println!("{description}: {:?}", start.elapsed());
        result
    }
    let mut state = create_log(100_000);
    for _ in 0..3 {
        let (changes, _copy) = (commit_disabling(&state), measure("copy", || state.clone()));
        measure("merge of one entry", || state.merge_history(&changes, Admission::Pending));
    }
    let stored = state.list_stored_changes();
    println!("stored bytes: {}", serde_json::to_vec(&stored).unwrap().len());
    for are_verified in [false, true] {
        let loaded = measure(&format!("load with are_verified = {are_verified}"), || {
            ClusterState::from_stored_changes(state.get_cluster_id(), &stored, are_verified)
        });
        assert_eq!(loaded.unwrap().get_digest(), state.get_digest());
    }
}
