//! Valid and invalid requests on a healthy cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_protocol::api::{ErrorCode, MAX_MESSAGE_BYTES, Payload, SignArguments};
use keymend_protocol::sign::SignMessage;

use crate::fixture::{Fixture, WIDE_AREA_DELAY};

/// S2, S3: no step precedes the rounds of a signature.
#[test]
fn takes_fewest_one_way_delays() {
    for (scheme, delay_count) in Scheme::ALL.into_iter().zip([2, 2, 4]) {
        let mut fixture = Fixture::with_delay(scheme, WIDE_AREA_DELAY);
        for _ in 0..30 {
            assert_eq!(
                fixture.sign_payload().div_duration_f64(WIDE_AREA_DELAY) as u32,
                delay_count,
                "{scheme}"
            );
        }
    }
}

/// The fixture verifies each signature under the derived key.
#[test]
fn signs_with_paths_and_tweaks() {
    let tweaks = [Tweak::None, Tweak::TaprootKeyPath, Tweak::TaprootMerkleRoot([9; 32])];
    for (scheme, tweaks) in [(Scheme::Bip340, &tweaks[..]), (Scheme::EcdsaSecp256k1, &tweaks[..1])]
    {
        let mut fixture = Fixture::new(scheme);
        for (index, tweak) in (0..24).zip(tweaks.iter().cycle()) {
            let arguments = SignArguments {
                payload: Payload::Digest([3; 32]),
                derivation_path: vec![0, index],
                tweak: *tweak,
                ..fixture.create_arguments()
            };
            let request = fixture.authorize_batch(vec![arguments]).remove(0);
            let output = fixture.submit_request(request).unwrap();
            assert_eq!(output.recovery_id.is_some(), scheme == Scheme::EcdsaSecp256k1);
        }
    }
}

#[test]
fn names_invalid_argument() {
    type Change = fn(&mut SignArguments);
    let cases: [(Scheme, Change, &str); 6] = [
        (
            Scheme::Ed25519,
            |arguments| arguments.payload = Payload::Digest([1; 32]),
            "signs the field message",
        ),
        (
            Scheme::EcdsaSecp256k1,
            |arguments| arguments.payload = Payload::Message(vec![1; 32].into()),
            "field digest",
        ),
        (Scheme::Ed25519, |arguments| arguments.derivation_path = vec![1 << 31], "is hardened"),
        (
            Scheme::Bip340,
            |arguments| arguments.derivation_path = vec![1 << 31],
            "2147483648 is hardened",
        ),
        (
            Scheme::EcdsaSecp256k1,
            |arguments| arguments.tweak = Tweak::TaprootKeyPath,
            "Taproot tweak",
        ),
        (
            Scheme::Ed25519,
            |arguments| arguments.payload = Payload::Message(vec![0; MAX_MESSAGE_BYTES + 1].into()),
            "message length",
        ),
    ];
    for (scheme, change, expected) in cases {
        let mut fixture = Fixture::new(scheme);
        let mut arguments = fixture.create_arguments();
        change(&mut arguments);
        let request = fixture.authorize_batch(vec![arguments]).remove(0);
        let error = fixture.submit_request(request).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.contains(expected), "{error}");
        fixture.assert_no_open_session();
    }
}

/// S5
#[test]
fn spreads_hot_key_over_all_holders() {
    for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
        let mut fixture = Fixture::new(scheme);
        for _ in 0..100 {
            fixture.sign_payload();
        }
        for peer in fixture.peers {
            assert!(
                (25..=75).contains(&fixture.count_signed_events(peer)),
                "{scheme}, node_id {peer}"
            );
        }
    }
}

#[test]
fn signs_large_batch_across_zones() {
    for (scheme, item_count) in [(Scheme::Ed25519, 4096), (Scheme::EcdsaSecp256k1, 512)] {
        let mut fixture = Fixture::with_delay(scheme, Duration::from_millis(30));
        let arguments = (0..item_count).map(|_| fixture.create_arguments()).collect();
        let batch = fixture.authorize_batch(arguments);
        let handles: Vec<_> =
            batch.into_iter().map(|request| fixture.start_request(request)).collect();
        fixture.cluster.run_for(Duration::from_millis(200));
        assert!(
            fixture.sign_payload() < Duration::from_millis(300),
            "a single request passes the batch"
        );
        let nonce_points: BTreeSet<_> = handles
            .into_iter()
            .map(|handle| fixture.wait_for_result(handle).0.unwrap().signature[..32].to_vec())
            .collect();
        assert_eq!(nonce_points.len(), item_count);
        assert!(fixture.count_attempts() <= item_count * 21 / 20);
        fixture.assert_no_open_session();
    }
}

#[test]
fn keeps_idle_pairs_cheap() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let mut commitment_count = 0;
    for (.., message) in fixture.take_messages() {
        assert!(!matches!(message, SignMessage::Setup { .. }), "no node holds an ECDSA key");
        if let SignMessage::Nonces { commitments, .. } = message {
            commitment_count += commitments.len();
        }
    }
    assert_eq!(commitment_count, 4 * 5 * 4, "4 commitments for each ordered pair");
    fixture.cluster.run_for(Duration::from_secs(10));
    assert!(fixture.take_messages().is_empty());
}
