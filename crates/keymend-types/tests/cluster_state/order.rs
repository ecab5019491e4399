//! Seeded histories with many ties, delivered in random orders.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::*;

/// The seeds of the keys of the genesis and of two rotations.
const OPERATORS: [[u8; 3]; 3] = [[1, 2, 3], [4, 5, 6], [7, 8, 9]];

fn draw_record(rng: &mut ChaCha12Rng) -> Record {
    let (sequence, choice) = (rng.random_range(1..=3), rng.random_range(0..3));
    let schedule = KeyStatus::PendingDestruction { not_before_ms: choice };
    let statuses = [KeyStatus::Enabled, KeyStatus::Disabled, schedule, KeyStatus::Destroyed];
    match rng.random_range(0..10) {
        0 | 1 => Record::Node(NodeRecord {
            node_id: NodeId(7),
            sequence,
            removed: rng.random_ratio(1, 8),
            zone: "a".into(),
            peer_address: String::new(),
            api_address: format!("host-{choice}:1"),
        }),
        2..=4 => Record::Incarnation(Incarnation {
            node_id: NodeId(7),
            number: sequence.min(2),
            proposed_at_ms: choice,
            public_key: PublicKey([rng.random_range(1..=4); 32]),
        }),
        5 => {
            let grants = [(None, Permission::Sign), (Some("a"), Permission::Sign)];
            create_client(sequence, &grants[choice as usize..])
        }
        6 => create_layout(sequence as u32),
        7 => Record::MoveRate(MoveRate { sequence, keys_per_second: choice as u32 }),
        _ => create_key_status(sequence, *statuses.choose(rng).unwrap()),
    }
}

/// Returns the changes that operators sign, in that order. Their rotations are often outdated.
pub fn draw_history(rng: &mut ChaCha12Rng) -> Vec<SignedChange> {
    draw_history_with(rng, draw_record)
}

/// Like [`draw_history`], with the records of `draw_record`.
pub fn draw_history_with(
    rng: &mut ChaCha12Rng,
    draw_record: fn(&mut ChaCha12Rng) -> Record,
) -> Vec<SignedChange> {
    let (mut state, mut history) = (create_state(0), Vec::new());
    let mut earlier_state = state.clone();
    for _ in 0..12 {
        let link_index = state.get_operator_chain().len() - 1;
        let mut signers = OPERATORS[link_index][..2].to_vec();
        let omitted: Vec<_> = state.list_omitted_changes().map(|(_, change)| change).collect();
        let records = match (rng.random_range(0..8), omitted.choose(rng)) {
            (0, Some(change)) => change.propose_adoption().unwrap(),
            (1, Some(change)) => vec![change.propose_lift()],
            _ => (0..rng.random_range(1..=3)).map(|_| draw_record(rng)).collect(),
        };
        let mut change = Change::Records { cluster_id: state.get_cluster_id(), records };
        let next_operators = OPERATORS.get(link_index + 1).filter(|_| rng.random_ratio(1, 8));
        if let Some(seeds) = next_operators {
            change = earlier_state.propose_rotation(create_operators(*seeds));
            signers.extend(&seeds[..2]);
        }
        let change = if state.accepts_old_proposals() && rng.random() {
            approve_change(&change, &signers)
        } else {
            submit_change(&state, &change, &signers)
        };
        if history.iter().all(|other: &SignedChange| other.body != change.body) {
            assert_eq!(state.merge_changes(std::slice::from_ref(&change)).refused, []);
            history.push(change);
        }
        if next_operators.is_some() || rng.random_ratio(1, 3) {
            earlier_state = state.clone();
        }
    }
    history
}

/// Returns batches of indexes below `count` in a random order, and then one batch with all of them.
pub fn draw_batches(rng: &mut ChaCha12Rng, count: usize) -> Vec<Vec<usize>> {
    let mut indexes: Vec<_> = (0..count).collect();
    indexes.shuffle(rng);
    let batches = indexes.chunks(rng.random_range(1..=3)).map(<[_]>::to_vec);
    batches.chain([(0..count).collect()]).collect()
}

/// Returns the part of the state that an SDK derives.
pub fn describe_routing(state: &ClusterState) -> Value {
    let nodes = state.get_nodes().values().filter(|node| !node.removed).map(|node| {
        let incarnation = state.get_current_incarnation(node.node_id).map(|(_, digest)| digest);
        (node.node_id.to_string(), json!([node.api_address, incarnation]))
    });
    json!({
        "digest": state.get_digest(),
        "nodes": BTreeMap::from_iter(nodes),
        "incarnations": Vec::from_iter(state.get_incarnations().keys()),
        "active_layouts": Vec::from_iter(state.get_active_layouts().map(|layout| layout.get_id().digest)),
        "required_version": state.get_min_versions().find_client_upgrade(),
    })
}

pub(super) fn describe_state(state: &ClusterState) -> Value {
    let is_destroyed = [0, 1, 2].map(|unix_ms| state.is_key_destroyed(&KeyId::MIN, unix_ms));
    let key = (state.get_key_status(&KeyId::MIN), is_destroyed);
    json!([describe_routing(state), key, list_permissions(state), state.get_move_rate()])
}

/// Returns what a node with `state` would do. An omitted change can only turn these off.
fn list_permissions(state: &ClusterState) -> [bool; 5] {
    let can_sign = |namespace| {
        let mut clients = state.get_clients().values();
        clients.any(|client| client.has_permission(Permission::Sign, namespace))
    };
    [
        can_sign(None),
        can_sign("a".parse().ok()),
        state.get_key_status(&KeyId::MIN) == KeyStatus::Enabled,
        state.is_key_destroyed(&KeyId::MIN, u64::MAX),
        state.get_current_incarnation(NodeId(7)).is_some(),
    ]
}

/// T6, T7
#[test]
fn order_of_arrival_affects_only_the_restrictions_of_omitted_changes() {
    let mut restricted_count = 0;
    for seed in 0..300 {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let history = draw_history(rng);
        let mut reference = create_state(0);
        reference.merge_changes(&history);
        assert_eq!(reference.list_omitted_changes().count(), 0);
        for _ in 0..3 {
            let mut state = create_state(0);
            for batch in draw_batches(rng, history.len()) {
                state.merge_changes(&Vec::from_iter(batch.iter().map(|i| history[*i].clone())));
            }
            assert_eq!(state.get_digest(), reference.get_digest(), "seed {seed}");
            let loaded = reload_state(&state);
            assert_eq!(describe_state(&loaded), describe_state(&state), "seed {seed}");

            let (actual, limit) = (list_permissions(&state), list_permissions(&reference));
            assert!(
                actual.iter().zip(limit).all(|(actual, limit)| *actual <= limit),
                "seed {seed}"
            );
            restricted_count += usize::from(actual != limit);

            let records = state.list_omitted_changes().map(|(_, change)| change.propose_lift());
            let lifting =
                Change::Records { cluster_id: state.get_cluster_id(), records: records.collect() };
            let lifting =
                [submit_change(&state, &lifting, &OPERATORS[state.get_operator_chain().len() - 1])];
            let mut expected = reference.clone();
            state.merge_changes(&lifting);
            expected.merge_changes(&lifting);
            assert_eq!(describe_state(&state), describe_state(&expected), "seed {seed}");
        }
    }
    assert!(restricted_count >= 30, "only {restricted_count} orders left a restriction");
}
