use std::collections::BTreeSet;

use super::RecoveryEvent::*;
use super::*;

const EVENTS: [RecoveryEvent; 10] = [
    EntryLoaded,
    StoreLost,
    InventoryLearned,
    InventoryVerified,
    RecoveryCompleted,
    QuorumHeard,
    CellPeerAdded,
    EarlierLayoutAdded,
    KeyLost { lacks_own_share: false },
    KeyLost { lacks_own_share: true },
];

/// Returns every transition from every reachable state.
fn list_transitions() -> Vec<(RecoveryTracker, RecoveryEvent, RecoveryTracker)> {
    let mut pending = vec![RecoveryTracker::default()];
    let (mut visited, mut transitions) = (BTreeSet::new(), Vec::new());
    while let Some(before) = pending.pop() {
        if visited.insert(before) {
            for event in EVENTS {
                let mut after = before;
                after.apply_event(event);
                transitions.push((before, event, after));
                pending.push(after);
            }
        }
    }
    assert_eq!(visited.len(), 3 * 2 * 4 * 4);
    transitions
}

#[test]
fn each_property_changes_exactly_on_its_events() {
    type Property = fn(RecoveryTracker) -> bool;
    let lost_keys = [KeyLost { lacks_own_share: false }, KeyLost { lacks_own_share: true }];
    let is_verified: Property = |tracker| {
        matches!(tracker.freshness, StoreFreshness::Verified | StoreFreshness::Reverified)
    };
    // A property, the events that set it, and the events that clear it.
    let table: [(Property, &[_], &[_]); 7] = [
        (RecoveryTracker::is_blank, &[], &[EntryLoaded, RecoveryCompleted]),
        (RecoveryTracker::has_completed, &[RecoveryCompleted], &[EarlierLayoutAdded]),
        (RecoveryTracker::has_heard_quorum, &[QuorumHeard], &[CellPeerAdded, EarlierLayoutAdded]),
        (RecoveryTracker::has_lost_store, &[StoreLost], &[]),
        (RecoveryTracker::is_rebuilt, &[InventoryLearned], &[]),
        (RecoveryTracker::has_lost_share, &lost_keys[1..], &[]),
        (is_verified, &[InventoryVerified], &lost_keys),
    ];
    for (before, event, after) in list_transitions() {
        for (index, (property, setters, clearers)) in table.iter().enumerate() {
            let expected =
                setters.contains(&event) || (property(before) && !clearers.contains(&event));
            assert_eq!(property(after), expected, "property {index}: {before:?}, {event:?}");
        }
    }
}

#[test]
fn only_evidence_from_peers_makes_a_node_know_all_keys() {
    for (before, event, after) in list_transitions() {
        for (is_first, has_lacked) in [(false, false), (false, true), (true, false), (true, true)] {
            let knows_all_keys =
                |state: RecoveryTracker| state.knows_all_keys(is_first, has_lacked);
            if knows_all_keys(after) && !knows_all_keys(before) {
                assert!(matches!(event, InventoryLearned | InventoryVerified), "{before:?}");
            }
            if event == (KeyLost { lacks_own_share: true }) {
                assert!(!knows_all_keys(after), "{before:?}");
            }
            if !after.is_rebuilt() && (!is_first || after.has_lost_store()) {
                assert!(!knows_all_keys(after), "{after:?}");
            }
        }
    }
}
