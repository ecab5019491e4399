//! Honest signers.

use std::collections::BTreeSet;

use k256::{
    FieldBytes, ProjectivePoint, Scalar,
    elliptic_curve::{ops::Reduce, point::AffineCoordinates},
};
use keymend_crypto::{
    Error, Quorum, ShareIndex,
    ecdsa::{FailureClass, SigningError, VoleKind, encode_der, start_signing},
};

use crate::{
    attempt::Fixture,
    support::{Setups, assert_valid},
};

/// S3: the same setups serve every key.
#[test]
fn signs_with_every_quorum_and_both_parities() {
    for kind in VoleKind::ALL {
        let mut fixture = Fixture::new(1);
        fixture.setups = Setups::connect_all(kind, &ShareIndex::ALL, &mut fixture.rng);
        let mut parities = BTreeSet::new();
        for quorum in Quorum::ALL.repeat(4) {
            fixture.replace_key(quorum);
            let signature = fixture.sign_request().unwrap();
            assert_valid(&fixture.request, &signature);
            parities.insert((fixture.request.target.get_point().0[0], signature.recovery_id));
        }
        assert_eq!(parities, BTreeSet::from([(2, 0), (2, 1), (3, 0), (3, 1)]));
    }
}

#[test]
fn signs_for_derived_keys() {
    let mut fixture = Fixture::new(2);
    for path in [&[0][..], &[44, 60, 0, 0, 7], &[(1 << 31) - 1]] {
        fixture.request.target = fixture.key.derive_target(path);
        let signature = fixture.sign_request().unwrap();
        assert_valid(&fixture.request, &signature);
    }
}

#[test]
fn signs_digests_of_zero_and_above_the_group_order() {
    let mut fixture = Fixture::new(3);
    for digest in [[0; 32], [0xff; 32]] {
        fixture.request.digest = digest;
        let signature = fixture.sign_request().unwrap();
        assert_valid(&fixture.request, &signature);
    }
}

/// The nonce 1/2 yields an `r` of 21 bytes. The digest is chosen so that `s` is 200 or -200.
#[test]
fn pads_short_r_and_s_and_trims_them_in_der() {
    let mut fixture = Fixture::new(4);
    let nonce = Scalar::from(2u64).invert().unwrap();
    fixture.nonces = Some([nonce, Scalar::ONE, -Scalar::ONE]);
    let r_bytes: FieldBytes = ProjectivePoint::mul_by_generator(&nonce).to_affine().x();
    let short_s = Scalar::from(200u64);
    let mut recovery_ids = BTreeSet::new();
    for s in [short_s, -short_s] {
        let digest = s * nonce - Scalar::reduce(&r_bytes) * fixture.key.coefficients[0];
        fixture.request.digest = digest.to_bytes().into();
        let signature = fixture.sign_request().unwrap();
        assert_valid(&fixture.request, &signature);
        assert_eq!(signature.bytes[..], [r_bytes, short_s.to_bytes()].concat());
        let expected_der = [&[0x30, 27, 2, 21], &r_bytes[11..], &[2, 2, 0, 200]].concat();
        assert_eq!(encode_der(&signature.bytes).unwrap(), expected_der);
        recovery_ids.insert(signature.recovery_id);
    }
    assert_eq!(recovery_ids.len(), 2);
    assert_eq!(encode_der(&[0xff; 64]), Err(Error::InvalidSignature));
}

/// S1: a retry of the same request uses new nonces.
#[test]
fn repeated_request_uses_a_new_nonce() {
    let mut fixture = Fixture::new(5);
    let [first, second] = [(); 2].map(|()| fixture.sign_request().unwrap());
    assert_ne!(first.bytes[..32], second.bytes[..32]);
}

/// The zero sharing must hide the key share, also when an attempt identifier repeats.
#[test]
fn key_points_differ_between_attempts() {
    let mut fixture = Fixture::new(6);
    let [first, second] = [(); 2].map(|()| fixture.reach_round3().1);
    for (first, second) in first.iter().zip(&second) {
        assert_ne!(first[0].key_point, second[0].key_point);
    }
}

#[test]
fn disagreement_is_retryable_and_keeps_the_setups() {
    let mut fixture = Fixture::new(7);
    let peer = ShareIndex::ALL[2];
    let errors = [
        fixture.sign_with_edits(|message| message.context[0] ^= 1, |_| ()),
        fixture.sign_with_edits(|message| message.setup_id.0[0] ^= 1, |_| ()),
        fixture.sign_with_edits(|message| message.vole_number ^= 1, |_| ()),
        fixture.sign_with_edits(|_| (), |message| message.session[0] ^= 1),
        // Holder 3 sends different session nonces to holders 1 and 2.
        fixture.sign_with_edits(|message| message.session_nonce[0] ^= 1, |_| ()),
    ]
    .map(Result::unwrap_err);
    let expected = [
        SigningError::ContextMismatch(peer),
        SigningError::VoleMismatch(peer),
        SigningError::VoleMismatch(peer),
        SigningError::SessionMismatch(peer),
        SigningError::SessionMismatch(ShareIndex::ALL[1]),
    ];
    assert_eq!(errors, expected);
    assert!(errors.iter().all(|error| error.get_class() == FailureClass::Retry));
    assert_eq!(fixture.list_destroyed_setups(), []);
}

#[test]
fn context_binds_the_attempt_the_digest_and_the_target() {
    let mut fixture = Fixture::new(8);
    let mut requests = [fixture.request; 4];
    requests[1].attempt[0] ^= 1;
    requests[2].digest[0] ^= 1;
    requests[3].target = fixture.key.derive_target(&[0]);
    let contexts = requests.map(|request| {
        fixture.request = request;
        fixture.run_round1().unwrap().1[0][0].context
    });
    assert_eq!(BTreeSet::from(contexts).len(), 4);
}

#[test]
fn rejects_a_share_outside_the_quorum() {
    let Fixture { key, request, setups, mut rng, .. } = Fixture::new(9);
    let outsider = ShareIndex::ALL[4];
    let ([voles, ..], _) = setups.create_voles(request.quorum, &mut rng);
    let error = start_signing(&request, &key.compute_share(outsider), voles, &mut rng).err();
    assert_eq!(error, Some(SigningError::InvalidRequest(Error::IndexOutsideQuorum(outsider))));
}

/// While a setup is being replaced, each direction of a pair can take its VOLE from another one.
#[test]
fn signs_with_voles_of_two_setups() {
    let mut fixture = Fixture::new(10);
    let (quorum, rng) = (fixture.request.quorum, &mut fixture.rng);
    let (mut receiver_halves, mut sender_halves) = fixture.setups.create_voles(quorum, rng);
    let [first, second, _] = quorum.get_indexes();
    fixture.setups.connect_pair(first, second, rng);
    (receiver_halves[0][0], sender_halves[1][0]) = fixture.setups.create_vole(first, second, rng);
    fixture.voles = Some((receiver_halves, sender_halves));
    let signature = fixture.sign_request().unwrap();
    assert_valid(&fixture.request, &signature);
}
