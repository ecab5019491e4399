//! Derivation, tweaks and ECDSA verification.

use std::collections::BTreeSet;

use ed25519_bip32::{DerivationScheme, XPub};
use k256::{
    ecdsa::signature::hazmat::{PrehashSigner, PrehashVerifier},
    schnorr,
};

use super::support::*;
use crate::{
    Curve, Error, PointBytes, Quorum, Scheme,
    derivation::*,
    group::{Group, Scalar, dispatch},
    signature::join_halves,
};

/// 16 signatures for each parity of the internal and the output key cover both parities of `R`,
/// except with probability 2^-13.
#[test]
fn sign_under_every_taproot_parity() {
    run_on_real_backends(|rng| {
        let key = SharedKey::create_random(Curve::Secp256k1, rng);
        let mut parities = BTreeSet::new();
        for child_index in 0..32 {
            let tweak = match child_index % 2 {
                0 => Tweak::TaprootKeyPath,
                _ => Tweak::TaprootMerkleRoot(generate_bytes(rng)),
            };
            let targets =
                [Tweak::None, tweak].map(|tweak| key.derive_target(&[0, child_index], tweak));
            if !parities.insert(targets.map(|target| target.get_point().0[0])) {
                continue;
            }
            for target in targets.iter().cycle().take(32) {
                let signature = key.sign_message(target, Quorum::ALL[7], rng);
                let verifier =
                    schnorr::VerifyingKey::try_from(&target.get_public_key()[..]).unwrap();
                verifier.verify_raw(MESSAGE, &signature[..].try_into().unwrap()).unwrap();
            }
        }
        assert_eq!(parities.len(), 4);
    });
}

/// The crate ed25519-bip32 derives the key, and ed25519-dalek verifies the signature.
#[test]
fn sign_under_ed25519_children_of_an_independent_implementation() {
    run_on_real_backends(|rng| {
        for quorum in Quorum::ALL {
            let key = SharedKey::create_random(Curve::Ed25519, rng);
            let root = key.commitments.get_public_key().get_coordinate(Curve::Ed25519);
            let mut expected = XPub::from_pk_and_chaincode(&root, &CHAIN_CODE);
            let path = [0, 1, u32::from_le_bytes(generate_bytes(rng)) >> 1, (1 << 31) - 1, 256];
            for (depth, index) in path.into_iter().enumerate() {
                expected = expected.derive(DerivationScheme::V2, index).unwrap();
                let target = key.derive_target(&path[..=depth], Tweak::None);
                assert_eq!(target.get_public_key(), expected.public_key());
                let signature = key.sign_message(&target, quorum, rng);
                let verifier = ed25519_dalek::VerifyingKey::from_bytes(&expected.public_key());
                verifier.unwrap().verify_strict(MESSAGE, &signature.into()).unwrap();
                let parent = key.derive_target(&path[..depth], Tweak::None);
                assert_eq!(
                    verify_signature(&parent, MESSAGE, &signature),
                    Err(Error::InvalidSignature)
                );
            }
        }
    });
}

#[test]
fn reject_unsupported_derivation() {
    let point = PointBytes([0; 33]);
    let derive = |scheme, path: &[u32], tweak| {
        derive_target(scheme, &point, &CHAIN_CODE, path, &tweak).unwrap_err()
    };
    assert_eq!(derive(Scheme::Ed25519, &[1 << 31], Tweak::None), Error::HardenedIndex(1 << 31));
    for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
        assert_eq!(derive(scheme, &[], Tweak::TaprootKeyPath), Error::UnsupportedTweak(scheme));
    }
    assert_eq!(derive(Scheme::Bip340, &[0, 1 << 31], Tweak::None), Error::HardenedIndex(1 << 31));
    assert_eq!(derive(Scheme::Bip340, &[0; 256], Tweak::None), Error::PathTooLong(256));
    assert_eq!(derive(Scheme::Bip340, &[0], Tweak::None), Error::InvalidPoint);
    assert_eq!(
        export_xpub(&point, &CHAIN_CODE, &[0; 9], &[u32::MAX]),
        Err(Error::HardenedIndex(u32::MAX))
    );
}

#[test]
fn reject_tweak_that_is_out_of_range_or_cancels_key() {
    run_on_real_backends(|rng| {
        let secret = k256::Scalar::generate_random(rng);
        dispatch!(const Secp256k1, G => {
            let public_key = G::encode_point(&G::multiply_generator(&secret));
            for tweak in [[0xff; 32], (-secret).encode_bytes()] {
                let result = TweakedKey::<G>::new(&public_key).unwrap().apply_tweak(&tweak, false);
                assert_eq!(result, Err(Error::InvalidTweak));
            }
        });
    });
}

#[test]
fn verify_ecdsa_under_derived_key_with_low_s_only() {
    run_on_real_backends(|rng| {
        for path in [&[][..], &[0], &[44, 60, 0, 0, 9]] {
            let root = k256::Scalar::generate_random(rng);
            let root_point =
                dispatch!(const Secp256k1, G => G::encode_point(&G::multiply_generator(&root)));
            let target =
                derive_target(Scheme::EcdsaSecp256k1, &root_point, &CHAIN_CODE, path, &Tweak::None)
                    .unwrap();
            let child = root + k256::Scalar::decode_bytes(&target.get_additive_tweak()).unwrap();
            let signer = k256::ecdsa::SigningKey::from_bytes(&child.to_bytes()).unwrap();
            for digest in [generate_bytes(rng), [0; 32], [0xff; 32]] {
                let signature: k256::ecdsa::Signature = signer.sign_prehash(&digest).unwrap();
                let verifier = k256::ecdsa::VerifyingKey::from_sec1_bytes(&target.get_public_key());
                verifier.unwrap().verify_prehash(&digest, &signature).unwrap();
                let (r, s) = (signature.r().encode_bytes(), signature.s().encode_bytes());
                let verify =
                    |digest: &[u8], r, s| verify_signature(&target, digest, &join_halves(&r, &s));
                assert_eq!(verify(&digest, r, s), Ok(()));
                assert_eq!(verify(&digest[1..], r, s), Err(Error::DigestLength(31)));
                assert_eq!(verify(&[1; 32], r, s), Err(Error::InvalidSignature));
                let high_s = (-*signature.s()).encode_bytes();
                for (r, s) in [(r, high_s), (r, [0; 32]), ([0; 32], s), ([0xff; 32], s), (s, r)] {
                    assert_eq!(verify(&digest, r, s), Err(Error::InvalidSignature));
                }
            }
        }
    });
}
