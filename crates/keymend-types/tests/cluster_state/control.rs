//! T9: the merge of freezes, policies and expiries.

use keymend_types::Version;

use super::*;

const SCOPE: PolicyScope = PolicyScope::Key(KeyId::MIN);

fn build_freeze(operator: u8, frozen_at_ms: u64) -> Freeze {
    let operator = create_key(operator).get_public_key();
    Freeze { target: FreezeTarget::Cluster, operator, frozen_at_ms, reason: "theft".into() }
}

fn add_approval(mut signed: SignedChange, operator: u8) -> SignedChange {
    signed.add_approval(&create_key(operator));
    signed
}

fn sign_freeze(state: &ClusterState, operator: u8, frozen_at_ms: u64) -> SignedChange {
    add_approval(state.create_freeze(build_freeze(operator, frozen_at_ms)), operator)
}

fn sign_records(state: &ClusterState, records: Vec<Record>) -> SignedChange {
    submit_change(state, &state.propose_records(records), &[1, 2])
}

/// Returns a rotation that retires operator 3.
fn sign_rotation(state: &ClusterState) -> SignedChange {
    submit_change(state, &state.propose_rotation(create_operators([1, 2, 4])), &[1, 2])
}

fn sign_policy(state: &ClusterState, cosigner: Option<u8>) -> SignedChange {
    let cosigners = cosigner.map(|byte| CosignerSet::new(1, [PublicKey([byte; 32])]).unwrap());
    sign_records(state, vec![state.propose_policy(SCOPE, cosigners)])
}

#[track_caller]
fn apply_change(
    state: &mut ClusterState,
    sign_change: impl FnOnce(&ClusterState) -> SignedChange,
) -> SignedChange {
    let signed = sign_change(state);
    assert_eq!(state.merge_submission(std::slice::from_ref(&signed)).refused, []);
    signed
}

fn list_cosigners(state: &ClusterState) -> Vec<u8> {
    let keys = state.get_policies(SCOPE).iter().flat_map(|policy| policy.cosigners.get_keys());
    let mut bytes: Vec<_> = keys.map(|key| key.0[0]).collect();
    bytes.sort_unstable();
    bytes
}

#[test]
fn one_operator_authorizes_a_freeze_and_nothing_else() {
    let mut state = create_state(0);
    let outdated = sign_freeze(&state, 1, 0);
    apply_change(&mut state, sign_rotation);
    let freeze = sign_freeze(&state, 1, 0);
    let (header, record) =
        (freeze.parse_header().unwrap().unwrap(), Record::Freeze(build_freeze(1, 0)));
    let encode_records = |header: &ChangeHeader, records: &[Record]| {
        add_approval(
            SignedChange::encode_change(Some(header), &state.propose_records(records.into())),
            1,
        )
    };
    let mut later = [header.clone(), header.clone()];
    later[0].min_versions.node = Version::new(9, 0, 0);
    later[1].min_versions.client = Version::new(9, 0, 0);
    let with_array = freeze.body.replace(
        r#"{"node":"0.2.0-alpha.2","client":"0.2.0-alpha.1"}"#,
        r#"["0.2.0-alpha.2","0.2.0-alpha.1"]"#,
    );
    let invalid = [
        outdated,
        add_approval(SignedChange::from_body(format!("{} ", freeze.body).into()), 1),
        add_approval(SignedChange::from_body(with_array.into()), 1),
        sign_freeze(&state, 3, 0),
        add_approval(state.create_freeze(build_freeze(2, 0)), 1),
        encode_records(&header, &[record.clone(), create_incarnation(1, 1)]),
        encode_records(&header, &[record.clone(), freeze.propose_lift()]),
        encode_records(
            &header,
            &[Record::Freeze(Freeze { reason: "a".repeat(2048), ..build_freeze(1, 0) })],
        ),
        encode_records(&later[0], std::slice::from_ref(&record)),
        encode_records(&later[1], &[record]),
    ];
    assert_eq!(state.merge_changes(&invalid).accepted, []);
    assert_eq!(state.find_freeze(FreezeTarget::Cluster), None);
    let digest = apply_change(&mut state, |_| freeze).compute_digest();
    assert_eq!(state.find_freeze(FreezeTarget::Cluster), Some(digest));
}

#[test]
fn lift_ends_only_its_own_freeze_in_any_order() {
    let initial = create_state(0);
    let [lifted, repeated] = [0, 1].map(|time| sign_freeze(&initial, 3, time));
    let expected = repeated.compute_digest();
    let mut changes = [sign_records(&initial, vec![lifted.propose_lift()]), lifted, repeated];
    for _ in 0..changes.len() {
        let mut state = initial.clone();
        changes.chunks(1).for_each(|change| drop(state.merge_changes(change)));
        assert!(state.list_freezes().map(|(digest, _)| *digest).eq([expected]));
        changes.rotate_left(1);
    }
}

#[test]
fn submissions_of_one_operator_are_limited_until_the_quorum_lifts_them() {
    let mut state = create_state(0);
    for _ in 0..2 {
        let start = state.get_changes().len() as u64;
        let times = start..start + MAX_FREEZES_PER_OPERATOR as u64;
        let freezes: Vec<_> = times.map(|time| sign_freeze(&state, 3, time)).collect();
        assert_eq!(state.merge_submission(&freezes).refused, []);
        let refused = state.merge_submission(&[sign_freeze(&state, 3, 0)]).refused;
        assert!(matches!(refused[..], [(_, ChangeError::TooManyFreezes)]));
        apply_change(&mut state, |state| sign_freeze(state, 2, start));
        apply_change(&mut state, |state| {
            sign_records(state, freezes.iter().map(SignedChange::propose_lift).collect())
        });
    }
    assert_eq!(create_state(0).merge_submission(&state.list_stored_changes()).refused, []);
}

/// T6
#[test]
fn omitted_freeze_and_policy_stay_in_force_and_omitted_removals_have_no_effect() {
    let mut state = create_state(0);
    let first_freeze = apply_change(&mut state, |state| sign_freeze(state, 3, 0));
    apply_change(&mut state, |state| sign_policy(state, Some(1)));
    let rotation = sign_rotation(&state);
    let omitted = [
        apply_change(&mut state, |state| sign_records(state, vec![first_freeze.propose_lift()])),
        apply_change(&mut state, |state| sign_freeze(state, 3, 1)),
        apply_change(&mut state, |state| sign_policy(state, Some(2))),
        apply_change(&mut state, |state| sign_policy(state, Some(3))),
    ];
    apply_change(&mut state, |_| rotation);
    let mut adopted = reload_state(&state);
    let summarize_state =
        |state: &ClusterState| (state.list_freezes().count(), list_cosigners(state));
    assert_eq!([&state, &adopted].map(summarize_state), [(2, vec![1, 2, 3]), (2, vec![1, 2, 3])]);
    for change in &omitted {
        apply_change(&mut state, |state| sign_records(state, vec![change.propose_lift()]));
        apply_change(&mut adopted, |state| sign_records(state, change.propose_adoption().unwrap()));
    }
    assert_eq!([&state, &adopted].map(summarize_state), [(1, vec![1]), (1, vec![3])]);
}

/// P10
#[test]
fn no_change_from_an_outdated_state_removes_a_policy_that_it_lacks() {
    let (initial, mut rng) = (create_state(0), ChaCha12Rng::seed_from_u64(0));
    let mut outdated = initial.clone();
    let mut changes = vec![apply_change(&mut outdated, |state| sign_policy(state, Some(1)))];
    changes.push(sign_policy(&outdated, Some(2)));
    for cosigner in [Some(3), None, Some(4)] {
        changes.push(apply_change(&mut outdated, |state| sign_policy(state, cosigner)));
    }
    for _ in 0..20 {
        changes.shuffle(&mut rng);
        let mut state = initial.clone();
        changes.chunks(1).for_each(|change| drop(state.merge_changes(change)));
        assert_eq!(list_cosigners(&state), [2, 4]);
        apply_change(&mut state, |state| sign_policy(state, None));
        assert_eq!(state.list_policies().count(), 0);
    }
}

#[test]
fn earlier_expiry_wins_a_tie_and_outranks_an_outdated_change() {
    let (mut state, public_key) = (create_state(0), PublicKey([9; 32]));
    let sign_client = |state: &ClusterState, expires_at_ms| {
        let grants = vec![Grant { namespace: None, permission: Permission::Sign }];
        let client =
            ClientRecord { public_key, sequence: 0, name: "a".into(), grants, expires_at_ms };
        sign_records(state, vec![state.propose_client_record(client)])
    };
    state.merge_changes(&[None, Some(20), Some(30)].map(|expiry| sign_client(&state, expiry)));
    assert_eq!(state.get_clients()[&public_key].expires_at_ms, Some(20));
    let shortening = sign_client(&state, Some(10));
    apply_change(&mut state, |state| sign_client(state, Some(40)));
    apply_change(&mut state, |state| sign_client(state, None));
    apply_change(&mut state, |_| shortening);
    assert_eq!([9, 10].map(|time| state.get_clients()[&public_key].is_active(time)), [true, false]);
}

/// C1, C2: never change these texts. Earlier nodes must stop on them, and earlier clients must not.
#[test]
fn records_keep_their_encoding_and_need_a_node_that_knows_them() {
    let (state, key) = (create_state(0), "01".repeat(32));
    for text in [
        r#"{"freeze":{"target":"cluster","operator":"KEY","frozen_at_ms":1,"reason":"é/\"\n\u0001"}}"#,
        r#"{"freeze":{"target":{"client":"KEY"},"operator":"KEY","frozen_at_ms":1,"reason":""}}"#,
        r#"{"freeze":{"target":{"namespace":"a"},"operator":"KEY","frozen_at_ms":1,"reason":""}}"#,
        r#"{"freeze":{"target":{"key":"KEY0000000000000000"},"operator":"KEY","frozen_at_ms":1,"reason":""}}"#,
        r#"{"policy":{"scope":{"namespace":"a"},"replaces":[],"cosigners":{"threshold":1,"keys":["KEY"]}}}"#,
        r#"{"policy":{"scope":{"key":"KEY0000000000000000"},"replaces":[],"cosigners":null}}"#,
        r#"{"client":{"public_key":"KEY","sequence":1,"name":"a","grants":[],"expires_at_ms":1}}"#,
        r#"{"operator_name":{"public_key":"KEY","sequence":1,"name":"a"}}"#,
    ] {
        let text = text.replace("KEY", &key);
        let record: Record = serde_json::from_str(&text).unwrap();
        assert_eq!(serde_json::to_string(&record).unwrap(), text);
        let MinVersions { node, client } = state.propose_records(vec![record]).get_min_versions();
        assert_eq!([node.to_string(), client.to_string()], ["0.2.0-alpha.2", "0.2.0-alpha.1"]);
    }
}

/// T6
#[test]
fn adopted_lift_ends_the_adoption_of_its_freeze_in_any_order() {
    let mut initial = create_state(0);
    let freeze = sign_freeze(&initial, 3, 0);
    let lift = sign_records(&initial, vec![freeze.propose_lift()]);
    apply_change(&mut initial, sign_rotation);
    let adopt_change =
        |omitted: &SignedChange| sign_records(&initial, omitted.propose_adoption().unwrap());
    let count_freezes = |changes: [SignedChange; 2]| {
        [[0, 1], [1, 0]].map(|order| {
            let mut state = initial.clone();
            order
                .iter()
                .for_each(|index| drop(apply_change(&mut state, |_| changes[*index].clone())));
            state.list_freezes().count()
        })
    };
    assert_eq!(count_freezes([adopt_change(&freeze), adopt_change(&lift)]), [0, 0]);
    // The new quorum can still adopt a freeze that it has lifted itself.
    let own_lift = sign_records(&initial, vec![freeze.propose_lift()]);
    assert_eq!(count_freezes([adopt_change(&freeze), own_lift]), [1, 1]);
}
