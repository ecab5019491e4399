//! C1 to C3: the changes and responses of a later release.

use keymend_types::api::{BlockReason, KeyPresence, KeyState, NodeFault, NodeState};
use keymend_types::key::EffectiveStatus;
use serde_json::{Value, from_value, json};

use super::*;

const LATER: &str = "99.0.0";
const FIRST: &str = "0.2.0-alpha.1";

/// Returns a fencing, a revocation of all known permissions and a key status, among unknown content.
pub fn sign_unknown_content(state: &ClusterState, [node, client]: [&str; 2]) -> SignedChange {
    let grant = [(None, Permission::Sign)];
    let records = vec![
        create_incarnation(2, 2),
        create_client(2, &grant),
        create_key_status(1, KeyStatus::Enabled),
    ];
    let proposal = state.create_proposal(&state.propose_records(records), 1);
    let mut body: Value = proposal.body.parse().unwrap();
    body["header"]["min_versions"] = json!({ "node": node, "client": client });
    body["header"]["ticket"] = 7.into();
    let records = body["change"]["records"]["records"].as_array_mut().unwrap();
    records[0]["incarnation"]["attestation"] = "00".into();
    records[1]["client"]["grants"][0]["permission"] = "transmute".into();
    records[2]["key_status"]["status"] = json!({ "escrowed": { "until_ms": 1 } });
    records.push(json!({ "fence_zone": "a" }));
    sign_body(&body)
}

fn sign_body(body: &Value) -> SignedChange {
    let mut signed = SignedChange::from_body(body.to_string().into());
    [1, 2].into_iter().for_each(|seed| signed.add_approval(&create_key(seed)));
    signed.add_submission(&create_key(1), 0);
    signed
}

/// Returns a valid change, and one that only a later release would consider authorized.
pub fn list_later_changes(state: &ClusterState) -> [SignedChange; 2] {
    let unapproved =
        SignedChange::from_body(sign_unknown_content(state, ["98.0.0", FIRST]).body.into());
    [sign_unknown_content(state, [LATER, FIRST]), unapproved]
}

fn create_populated_state() -> ClusterState {
    let client = create_client(1, &[(None, Permission::Sign)]);
    merge_records(vec![create_node(1, false), create_incarnation(1, 1), client])
}

/// C3
#[test]
fn known_restrictions_of_a_later_change_apply_and_its_unknown_values_grant_nothing() {
    let state = create_populated_state();
    let changes = [state.list_stored_changes(), list_later_changes(&state).into()].concat();
    let state = ClusterState::from_changes(state.get_cluster_id(), &changes).unwrap();
    assert_eq!(state.get_current_incarnation(NodeId(7)).unwrap().0.number, 2);
    assert_eq!(state.get_clients()[&PublicKey([9; 32])].grants, []);
    assert_eq!(state.get_key_status(&KeyId::MIN), KeyStatus::Disabled);
    assert_eq!(state.get_min_versions().find_node_upgrade(), Some(&LATER.parse().unwrap()));
    assert_eq!(state.get_min_versions().find_client_upgrade(), None);
    // C1: a node skips no stored change.
    assert!(ClusterState::from_stored_changes(state.get_cluster_id(), &changes, false).is_err());
}

/// C1
#[test]
fn unknown_field_is_refused_unless_the_header_needs_a_newer_node() {
    let mut state = create_populated_state();
    let revocation = state.propose_records(vec![create_client(2, &[])]);
    for signed in [approve_change(&revocation, &[]), state.create_proposal(&revocation, 1)] {
        let body = signed.body.replace(r#""name""#, r#""reason":"stolen","name""#);
        let change = sign_body(&body.parse().unwrap());
        let error = get_refusal(&mut state, change.clone());
        assert!(error.to_string().contains("unknown field"), "{error}");
        let stored = [state.list_stored_changes(), vec![change]].concat();
        assert_eq!(
            ClusterState::from_stored_changes(state.get_cluster_id(), &stored, false).err(),
            Some(error)
        );
    }
}

/// C1
#[test]
fn later_change_holds_back_erasures_even_if_omitted_until_it_is_lifted() {
    let schedule = create_key_status(5, KeyStatus::PendingDestruction { not_before_ms: 0 });
    let mut state = merge_records(vec![schedule, create_key_status(6, KeyStatus::Destroyed)]);
    let rotation = state.propose_rotation(state.get_operators().clone());
    let later = sign_unknown_content(&state, [LATER, FIRST]);
    for change in [later.clone(), submit_change(&state, &rotation, &[1, 2])] {
        assert_eq!(state.merge_changes(&[change]).refused, []);
        assert!(!state.is_key_destroyed(&KeyId::MIN, 1));
    }
    let lifting = state.propose_records(vec![later.propose_lift()]);
    state.merge_changes(&[submit_change(&state, &lifting, &[1, 2])]);
    assert!(state.is_key_destroyed(&KeyId::MIN, 1));
}

/// C2: never change these texts. Every release from 0.2.0-alpha.1 on must be able to apply them.
#[test]
fn restrictions_keep_their_encoding() {
    let state = merge_records(vec![create_node(1, false)]);
    let records = vec![
        create_incarnation(2, 9),
        create_node(2, true),
        create_client(2, &[]),
        create_key_status(1, KeyStatus::Disabled),
    ];
    let operators = OperatorSet::new(1, [PublicKey([9; 32])]).unwrap();
    let carried = state.get_changes().keys().find(|digest| **digest != state.get_operator_link());
    let encode_change = |change: Change| {
        let body = state.create_proposal(&change, 5).body;
        body.replace(&state.get_cluster_id().to_string(), "ID")
            .replace(&carried.unwrap().to_string(), "DIGEST")
            .replace(&"09".repeat(32), "KEY")
            .replace(&"00".repeat(40), "KEY_ID")
    };
    let header = concat!(
        r#"{"header":{"min_versions":{"node":"0.2.0-alpha.1","client":"0.2.0-alpha.1"},"#,
        r#""operator_link":"ID","expires_at_ms":5},"change":"#
    );
    let expected_records = concat!(
        r#"{"records":{"cluster_id":"ID","records":["#,
        r#"{"incarnation":{"node_id":7,"number":2,"public_key":"KEY"}},"#,
        r#"{"node":{"node_id":7,"sequence":2,"removed":true,"zone":"a","#,
        r#""peer_address":"localhost:1","api_address":"localhost:1"}},"#,
        r#"{"client":{"public_key":"KEY","sequence":2,"name":"wallet","grants":[]}},"#,
        r#"{"key_status":{"key_id":"KEY_ID","sequence":1,"status":"disabled"}}]}}}"#
    );
    let expected_rotation = concat!(
        r#"{"rotation":{"cluster_id":"ID","previous":"ID","operators":{"threshold":1,"#,
        r#""keys":["KEY"]},"carried":["DIGEST"],"requires_new_quorum":true}}}"#
    );
    assert_eq!(encode_change(state.propose_records(records)), [header, expected_records].concat());
    assert_eq!(
        encode_change(state.propose_rotation(operators)),
        [header, expected_rotation].concat()
    );
}

/// C3
#[test]
fn response_enums_are_open() {
    let name = || json!("escrowed");
    assert_eq!(from_value(name()).ok(), Some(NodeState::Unknown));
    assert_eq!(from_value(name()).ok(), Some(NodeFault::Unknown));
    assert_eq!(from_value(name()).ok(), Some(EffectiveStatus::Unknown));
    assert_eq!(from_value(json!({ "presence": name() })).ok(), Some(KeyPresence::Unknown));
    for (value, expected) in [
        (name(), KeyState::Unknown),
        (json!({ "escrowed": 1 }), KeyState::Unknown),
        (json!({ "blocked": { "escrowed": 1 } }), KeyState::Blocked(BlockReason::Unknown)),
        (json!({ "blocked": "write_failed" }), KeyState::Blocked(BlockReason::WriteFailed)),
    ] {
        assert_eq!(from_value(value).ok(), Some(expected));
    }
}
