//! Stored changes keep their meaning: seeded histories give the states that 0.2.0-alpha.1 derived.

use keymend_types::encoding::hash_parts;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::order::{describe_routing, draw_batches, draw_history_with};
use super::*;

/// Computed with the merge of 0.2.0-alpha.1. If the histories change, compute it with that release.
const EXPECTED_HASH: &str = "a3c607da52c1247c586b12181124e383";

const NODE_IDS: [NodeId; 2] = [NodeId(7), NodeId(8)];

fn list_key_ids() -> [KeyId; 2] {
    ["01", "02"].map(|byte| byte.repeat(40).parse().unwrap())
}

/// Returns a record as that release encodes it. Each type has few subjects, so ties are frequent.
fn draw_record(rng: &mut ChaCha12Rng) -> Record {
    let sequence = *[0, 1, 1, 2, 2, 3, 1_000_000].choose(rng).unwrap();
    let (subject, choice) = (usize::from(rng.random_ratio(1, 4)), rng.random_range(0..3_u8));
    let (node_id, key_id) = (NODE_IDS[subject], list_key_ids()[subject]);
    let record = match rng.random_range(0..14) {
        0 | 1 => json!({"node": {
            "node_id": node_id, "sequence": sequence, "removed": rng.random_ratio(1, 5),
            "zone": (["a", "b"].choose(rng)), "peer_address": "", "api_address": format!("host-{choice}:1"),
        }}),
        2..=4 => json!({"incarnation": {
            "node_id": node_id, "number": sequence.min(2), "proposed_at_ms": choice,
            "public_key": const_hex::encode([rng.random_range(1..=4); 32]),
        }}),
        5..=7 => {
            let grants = (0..rng.random_range(0..5)).map(|_| {
                json!({
                    "namespace": ([None, Some("a"), Some("b")].choose(rng)),
                    "permission": (["sign", "read"].choose(rng)),
                })
            });
            json!({"client": {
                "public_key": const_hex::encode([subject as u8; 32]), "sequence": sequence,
                "name": format!("client-{choice}"), "grants": Vec::from_iter(grants),
            }})
        }
        8 => match create_layout(choice.into()) {
            Record::Layout(layout) if rng.random() => {
                json!({"retire_layout": Placement::new(layout).unwrap().get_id()})
            }
            record => json!(record),
        },
        9 => json!({"move_rate": {"sequence": sequence, "keys_per_second": 40 * choice}}),
        _ => {
            let schedule = json!({"pending_destruction": {"not_before_ms": choice}});
            let statuses = ["enabled".into(), "disabled".into(), schedule, "destroyed".into()];
            json!({"key_status": {"key_id": key_id, "sequence": sequence, "status": statuses.choose(rng)}})
        }
    };
    serde_json::from_value(record).unwrap()
}

/// Returns the result of every query of that release that depends on the records.
fn describe_state(state: &ClusterState) -> Value {
    let keys = list_key_ids().map(|key_id| {
        json!([
            state.get_key_status(&key_id),
            state.get_key_statuses().get(&key_id),
            state.list_keys_with_status(key_id..=key_id).next(),
            ([0, 1, 2].map(|unix_ms| state.is_key_destroyed(&key_id, unix_ms))),
        ])
    });
    let clients = (state.get_clients().values())
        .map(|client| json!([client.public_key.0[0], client.sequence, client.name, client.grants]));
    let are_lifted = [0, 1, 2].map(|number| {
        let Record::Layout(layout) = create_layout(number) else { unreachable!() };
        state.is_layout_lifted(Placement::new(layout).unwrap().get_id())
    });
    let routing = describe_routing(state);
    json!([
        (["digest", "nodes", "incarnations", "active_layouts"].map(|field| &routing[field])),
        keys,
        Vec::from_iter(clients),
        Vec::from_iter(state.get_nodes().values()),
        Vec::from_iter(state.get_incarnations().values()),
        Vec::from_iter(state.get_retired_layouts().map(|layout| layout.get_id())),
        Vec::from_iter(state.list_omitted_changes().map(|(digest, _)| digest)),
        [state.has_omitted_layout(), state.has_omitted_cancellation()],
        are_lifted,
        state.get_move_rate(),
        state.get_min_versions(),
    ])
}

/// C1, C3
#[test]
fn seeded_histories_give_the_states_that_the_earlier_release_derived() {
    let mut hash = [0; 16];
    for seed in 0..1_000 {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let (history, mut state) = (draw_history_with(rng, draw_record), create_state(0));
        let mut descriptions = Vec::new();
        for batch in draw_batches(rng, history.len()) {
            let changes = Vec::from_iter(batch.iter().map(|index| history[*index].clone()));
            match rng.random_ratio(1, 4) {
                true => state.merge_submission(&changes),
                false => state.merge_changes(&changes),
            };
            descriptions.push(describe_state(&state));
        }
        descriptions.push(describe_state(&reload_state(&state)));
        // Whether objects keep their order depends on the features of serde_json.
        descriptions.iter_mut().for_each(Value::sort_all_objects);
        hash = hash_parts("states", &[&hash, &serde_json::to_vec(&descriptions).unwrap()]);
    }
    assert_eq!(const_hex::encode(hash), EXPECTED_HASH);
}
