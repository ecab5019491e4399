//! A signer facing a coordinator that changes or replays its messages.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::derivation::{Tweak, derive_target};
use keymend_crypto::frost::{SigningPackage, verify_signature_share};
use keymend_crypto::{PointBytes, Quorum, Scheme};
use keymend_protocol::api::{ErrorCode, Operation, Payload, SignArguments};
use keymend_protocol::cluster::{KeyStatus, Permission, Record};
use keymend_protocol::sign::{FrostStart, Proposal, Refusal, SignMessage};
use keymend_protocol::{AuditEvent, NodeId};

use crate::fixture::{Fixture, get_proposal};

/// Returns a coordinator's first message to a signer, which never received it.
fn withhold_start(fixture: &mut Fixture) -> (NodeId, SignMessage) {
    fixture.lose_next_start();
    fixture.sign_payload();
    let (_, signer, message) = fixture.take_first_start();
    // The other messages of the request arrive.
    fixture.cluster.run_for(Duration::from_millis(100));
    (signer, message)
}

fn get_frost_start(message: &mut SignMessage) -> &mut FrostStart {
    let SignMessage::FrostStart(start) = message else { panic!("{message:?} is not FrostStart") };
    start
}

fn get_arguments(proposal: &mut Proposal) -> &mut SignArguments {
    let Operation::Sign(arguments) = &mut Arc::make_mut(&mut proposal.request).item.operation
    else {
        panic!("the proposal is not a signing request")
    };
    arguments
}

/// Delivers `message`, and returns everything that `signer` then sends for attempts.
fn deliver_start(
    fixture: &mut Fixture,
    sender: NodeId,
    signer: NodeId,
    message: &SignMessage,
) -> Vec<SignMessage> {
    fixture.take_messages();
    fixture.cluster.inject_message(sender, signer, message.clone());
    fixture.cluster.run_for(Duration::from_millis(100));
    let is_answer = |message: &SignMessage| {
        matches!(
            message,
            SignMessage::FrostShare { .. }
                | SignMessage::EcdsaRound1 { .. }
                | SignMessage::Refusal { .. }
        )
    };
    let sent = fixture
        .take_messages()
        .into_iter()
        .filter(|(from, _, message)| *from == signer && is_answer(message));
    sent.map(|(.., message)| message).collect()
}

/// Returns the reason for which `signer` refuses `message`, and checks that it releases nothing.
fn expect_refusal(fixture: &mut Fixture, signer: NodeId, message: &SignMessage) -> Refusal {
    let signed_count = fixture.count_signed_events(signer);
    let answers = deliver_start(fixture, fixture.coordinator, signer, message);
    assert_eq!(fixture.count_signed_events(signer), signed_count);
    match &answers[..] {
        [SignMessage::Refusal { reason, .. }] => reason.clone(),
        _ => panic!("expected one refusal; received {answers:?}"),
    }
}

fn expect_rejection(fixture: &mut Fixture, signer: NodeId, message: &SignMessage) -> ErrorCode {
    match expect_refusal(fixture, signer, message) {
        Refusal::Rejected(error) => error.code,
        reason => panic!("expected a rejection; received {reason:?}"),
    }
}

/// S1
#[test]
fn rejects_nonce_reuse() {
    for scheme in [Scheme::Ed25519, Scheme::Bip340] {
        let mut fixture = Fixture::new(scheme);
        let (coordinator, (signer, message)) = (fixture.coordinator, withhold_start(&mut fixture));
        fixture.cluster.inject_message(coordinator, signer, message.clone());
        let signed_count = fixture.count_signed_events(signer);
        deliver_start(&mut fixture, coordinator, signer, &message);
        assert_eq!(
            fixture.count_signed_events(signer),
            signed_count + 1,
            "concurrent duplicates yield one share"
        );

        let mut variants = [(); 3].map(|()| message.clone());
        get_frost_start(&mut variants[1]).proposal.request = Arc::new(fixture.create_request());
        let start = get_frost_start(&mut variants[2]);
        let position = fixture
            .get_members(start.proposal.quorum)
            .iter()
            .position(|member| *member == coordinator)
            .unwrap();
        start.commitments[position].0.swap(0, 1);
        for variant in &variants {
            assert!(deliver_start(&mut fixture, coordinator, signer, variant).is_empty());
        }
    }
}

/// S1
#[test]
fn rejects_nonce_of_another_coordinator() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let (signer, mut message) = withhold_start(&mut fixture);
    let members = fixture.get_members(get_frost_start(&mut message).proposal.quorum);
    let third =
        members.into_iter().find(|member| ![signer, fixture.coordinator].contains(member)).unwrap();
    let answers = deliver_start(&mut fixture, third, signer, &message);
    assert!(matches!(answers[..], [SignMessage::Refusal { .. }]), "{answers:?}");
    let coordinator = fixture.coordinator;
    let answers = deliver_start(&mut fixture, coordinator, signer, &message);
    assert!(matches!(answers[..], [SignMessage::FrostShare { .. }]), "{answers:?}");
}

/// S1: a restart of either node ends the pool.
#[test]
fn rejects_nonce_after_restart() {
    for restarts_signer in [true, false] {
        let mut fixture = Fixture::new(Scheme::Ed25519);
        let (signer, message) = withhold_start(&mut fixture);
        fixture.restart_node(if restarts_signer { signer } else { fixture.coordinator });
        let reason = expect_refusal(&mut fixture, signer, &message);
        assert!(matches!(reason, Refusal::UnknownNonce | Refusal::CheckFailed), "{reason:?}");
        fixture.sign_payload();
    }
}

/// S2: the share that answers a proposal is valid only for a package with that version's digest.
#[test]
fn binds_nonce_to_version() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let (signer, mut message) = withhold_start(&mut fixture);
    let coordinator = fixture.coordinator;
    let answers = deliver_start(&mut fixture, coordinator, signer, &message);
    let [SignMessage::FrostShare { share, .. }] = &answers[..] else { panic!("{answers:?}") };
    let (start, record) = (get_frost_start(&mut message), fixture.get_record());
    let descriptor = &record.descriptor;
    let target = derive_target(
        Scheme::Ed25519,
        &descriptor.public_key,
        &descriptor.chain_code,
        &[],
        &Tweak::None,
    )
    .unwrap();
    let payload = get_arguments(&mut start.proposal).payload.clone();
    for (digest, is_valid) in [(record.compute_version_id().digest.0, true), ([0; 32], false)] {
        let package = SigningPackage::new(
            &target,
            &digest,
            start.proposal.quorum,
            &start.commitments,
            payload.as_bytes(),
        )
        .unwrap();
        let index = record.find_index(signer).unwrap();
        assert_eq!(
            verify_signature_share(&package, &record.commitments, index, share).is_ok(),
            is_valid
        );
    }

    let (signer, message) = withhold_start(&mut fixture);
    fixture.key = fixture.cluster.refresh_key(signer, record.key_id).unwrap();
    fixture.cluster.wait_until_settled(&fixture.key);
    let expected = Refusal::VersionMissing(vec![fixture.key.record.compute_version_id().digest]);
    assert_eq!(expect_refusal(&mut fixture, signer, &message), expected);
}

/// S9: with a stolen nonce, a signature share reveals the refreshed share.
#[test]
fn nonce_does_not_sign_for_a_refreshed_key_an_hour_later() {
    assert_nonce_is_refused_after_refresh(60);
}

/// S9
#[test]
fn nonce_does_not_sign_for_a_refreshed_key_a_minute_later() {
    assert_nonce_is_refused_after_refresh(1);
}

fn assert_nonce_is_refused_after_refresh(minute_count: u32) {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let (signer, mut message) = withhold_start(&mut fixture);
    for _ in 0..minute_count {
        fixture.cluster.run_for(Duration::from_secs(60));
        fixture.take_messages();
    }
    fixture.sign_payload();
    fixture.key = fixture.cluster.refresh_key(signer, fixture.get_record().key_id).unwrap();
    fixture.cluster.wait_until_settled(&fixture.key);
    fixture.sign_payload();
    for (_, _, message) in fixture.take_messages() {
        assert!(!matches!(message, SignMessage::Refusal { reason: Refusal::UnknownNonce, .. }));
    }
    let proposal = &mut get_frost_start(&mut message).proposal;
    proposal.version = fixture.key.record.compute_version_id().digest;
    proposal.request = Arc::new(fixture.create_request());
    assert_eq!(expect_refusal(&mut fixture, signer, &message), Refusal::UnknownNonce);
}

#[test]
fn rejects_invalid_commitment_list() {
    let changes: [fn(&mut FrostStart, usize); 4] = [
        |start, own| start.commitments[own].0.swap(0, 1),
        |start, _| start.commitments.rotate_left(1),
        |start, own| start.commitments[(own + 1) % 3].0[0] = PointBytes([0; 33]),
        |start, own| start.commitments[(own + 1) % 3].0[1] = PointBytes([0xff; 33]),
    ];
    for scheme in [Scheme::Ed25519, Scheme::Bip340] {
        let mut fixture = Fixture::new(scheme);
        for change in changes {
            let (signer, mut message) = withhold_start(&mut fixture);
            let start = get_frost_start(&mut message);
            let members = fixture.get_members(start.proposal.quorum);
            change(start, members.iter().position(|member| *member == signer).unwrap());
            assert_eq!(expect_refusal(&mut fixture, signer, &message), Refusal::CheckFailed);
        }
    }
}

#[test]
fn rejects_quorum_without_signer_or_coordinator() {
    for scheme in Scheme::ALL {
        let mut fixture = Fixture::new(scheme);
        for omits_signer in [true, false] {
            let (signer, mut message) = withhold_start(&mut fixture);
            let omitted = if omits_signer { signer } else { fixture.coordinator };
            let kept = if omits_signer { fixture.coordinator } else { signer };
            let is_suitable =
                |members: [NodeId; 3]| members.contains(&kept) && !members.contains(&omitted);
            let quorum =
                Quorum::ALL.into_iter().find(|quorum| is_suitable(fixture.get_members(*quorum)));
            get_proposal(&mut message).unwrap().quorum = quorum.unwrap();
            assert_eq!(expect_rejection(&mut fixture, signer, &message), ErrorCode::InvalidRequest);
        }
    }
}

/// T4
#[test]
fn rejects_unauthorized_message() {
    for scheme in Scheme::ALL {
        let mut fixture = Fixture::new(scheme);
        let other_key = fixture.cluster.create_key(scheme).record;
        let changes: [&dyn Fn(&mut Proposal); 5] = [
            &|proposal| {
                let payload = &mut get_arguments(proposal).payload;
                *payload = match payload {
                    Payload::Message(_) => Payload::Message("another message".into()),
                    Payload::Digest(_) => Payload::Digest([7; 32]),
                };
            },
            &|proposal| get_arguments(proposal).derivation_path.push(1),
            &|proposal| get_arguments(proposal).tweak = Tweak::TaprootKeyPath,
            &|proposal| Arc::make_mut(&mut proposal.request).authorization.expires_at_ms += 1,
            &|proposal| {
                get_arguments(proposal).key_id = other_key.key_id;
                proposal.version = other_key.compute_version_id().digest;
            },
        ];
        for change in changes {
            let (signer, mut message) = withhold_start(&mut fixture);
            let proposal = get_proposal(&mut message).unwrap();
            let members = fixture.get_members(proposal.quorum);
            change(proposal);
            if get_arguments(proposal).key_id == other_key.key_id {
                proposal.quorum =
                    Quorum::new(members.map(|member| other_key.find_index(member).unwrap()))
                        .unwrap();
            }
            assert_eq!(
                expect_rejection(&mut fixture, signer, &message),
                ErrorCode::Unauthenticated
            );
        }
    }
}

fn revoke_sign_permission(fixture: &mut Fixture, _signer: NodeId) {
    let state = fixture.cluster.get_cluster_state();
    let mut client =
        state.get_clients()[&fixture.cluster.get_client_key().get_public_key()].clone();
    client.sequence += 1;
    client.grants.retain(|grant| grant.permission != Permission::Sign);
    fixture.cluster.publish_records(vec![Record::Client(client)]);
}

fn disable_key(fixture: &mut Fixture, _signer: NodeId) {
    let state = fixture.cluster.get_cluster_state();
    let record = state.propose_key_status(fixture.key.record.key_id, KeyStatus::Disabled);
    fixture.cluster.publish_records(vec![record]);
}

fn fail_audit_log(fixture: &mut Fixture, signer: NodeId) {
    fixture.cluster.with_node(signer, |node| node.set_audit_available(false));
}

/// The audit log fails after the signer has accepted the request, while its job runs.
#[test]
fn releases_nothing_without_audit_event() {
    for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
        let mut fixture = Fixture::new(scheme);
        fixture.keep_three_holders();
        let signer = fixture.peers[0];
        fixture.cluster.set_job_time(signer, Duration::from_millis(5));
        fixture.take_messages();
        let handle = fixture.start_requests(1)[0];
        fixture.cluster.run_for(Duration::from_millis(2));
        fail_audit_log(&mut fixture, signer);
        assert_eq!(fixture.wait_for_result(handle).0.unwrap_err().code, ErrorCode::Unavailable);
        let is_part = |message| {
            matches!(message, SignMessage::FrostShare { .. } | SignMessage::EcdsaFragment { .. })
        };
        assert!(
            !fixture
                .take_messages()
                .into_iter()
                .any(|(sender, _, message)| sender == signer && is_part(message))
        );
    }
}

/// T4, T5: the coordinator accepted the request, and the signer's own state forbids it.
#[test]
fn applies_own_policy() {
    let cases = [
        (revoke_sign_permission as fn(&mut Fixture, NodeId), ErrorCode::PermissionDenied),
        (disable_key, ErrorCode::KeyDisabled),
        (fail_audit_log, ErrorCode::Unavailable),
    ];
    for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
        for (change_policy, expected) in cases {
            let mut fixture = Fixture::new(scheme);
            let (signer, message) = withhold_start(&mut fixture);
            change_policy(&mut fixture, signer);
            fixture.cluster.run_for(Duration::from_secs(2));
            assert_eq!(expect_rejection(&mut fixture, signer, &message), expected);
        }
    }
}

/// A key of one scheme on secp256k1 never signs in the other.
#[test]
fn rejects_protocol_of_another_scheme() {
    let mut fixture = Fixture::new(Scheme::Bip340);
    let certified = fixture.cluster.create_key(Scheme::EcdsaSecp256k1);
    let ecdsa_key = certified.record.clone();
    let (signer, mut message) = withhold_start(&mut fixture);
    let proposal = get_proposal(&mut message).unwrap();
    let members = fixture.get_members(proposal.quorum);
    fixture.key = certified;
    let request = fixture.create_request();
    *proposal = Proposal {
        request: Arc::new(request),
        version: ecdsa_key.compute_version_id().digest,
        quorum: Quorum::new(members.map(|member| ecdsa_key.find_index(member).unwrap())).unwrap(),
        ..*proposal
    };
    assert_eq!(expect_rejection(&mut fixture, signer, &message), ErrorCode::InvalidRequest);
}

#[test]
fn records_each_released_part() {
    for scheme in Scheme::ALL {
        let mut fixture = Fixture::new(scheme);
        let request = fixture.create_request();
        fixture.submit_request(request.clone()).unwrap();
        let mut recorders = Vec::new();
        for node_id in fixture.key.record.holders {
            for event in fixture.cluster.get_audit_events(node_id).iter().cloned() {
                if let AuditEvent::Signed { item_hash, signers, key_id, .. } = event {
                    assert_eq!(
                        (item_hash, key_id),
                        (request.item.compute_hash(), fixture.key.record.key_id)
                    );
                    assert!(signers.contains(&node_id));
                    recorders.push(node_id);
                }
            }
        }
        recorders.dedup();
        assert_eq!(recorders.len(), 3);
    }
}
