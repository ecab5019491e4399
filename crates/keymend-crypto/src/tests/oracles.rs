//! Comparisons with independent implementations.

use std::{collections::BTreeMap, fs, process::Command};

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use curve25519_dalek::Scalar;
use frost_ed25519 as oracle;

use super::support::*;
use crate::{
    Curve, Quorum, ShareIndex,
    derivation::{Tweak, export_xpub},
    frost::{
        Nonce,
        session::{GroupSession, Session, Transcript},
    },
    group::{Backend, Scalar as _, dispatch},
};

fn convert_index(index: ShareIndex) -> oracle::Identifier {
    u16::from(index.get()).try_into().unwrap()
}

/// Returns the signature shares that `frost-ed25519` computes from the same shares and nonces.
fn sign_with_oracle(
    key: &SharedKey,
    signers: &[ShareIndex],
    pairs: &[[Scalar; 2]],
) -> Vec<Vec<u8>> {
    let nonces = pairs.iter().map(|pair| {
        let [hiding, binding] =
            pair.map(|nonce| frost_core::round1::Nonce::deserialize(nonce.as_bytes()).unwrap());
        oracle::round1::SigningNonces::from_nonces(hiding, binding)
    });
    let commitments: BTreeMap<_, _> = (signers.iter().zip(nonces.clone()))
        .map(|(signer, nonces)| (convert_index(*signer), *nonces.commitments()))
        .collect();
    let package = oracle::SigningPackage::new(commitments, MESSAGE);
    let points = key.commitments.0.iter().map(|point| point.as_slice(key.curve));
    let polynomial = oracle::keys::VerifiableSecretSharingCommitment::deserialize(points).unwrap();
    (signers.iter().zip(nonces))
        .map(|(signer, nonces)| {
            let secret = key.get_share(*signer).expose_secret().expose_bytes();
            let secret = oracle::keys::SigningShare::deserialize(secret).unwrap();
            let share =
                oracle::keys::SecretShare::new(convert_index(*signer), secret, polynomial.clone());
            // The conversion checks our share against our commitments.
            oracle::round2::sign(&package, &nonces, &share.try_into().unwrap()).unwrap().serialize()
        })
        .collect()
}

#[test]
fn produce_same_signature_shares_as_frost_ed25519() {
    run_on_real_backends(|rng| {
        let key = SharedKey::create_random(Curve::Ed25519, rng);
        let target = key.get_root_target();
        for signers in Quorum::ALL.map(Quorum::get_indexes) {
            let pairs = [[(); 2]; 3].map(|pair| pair.map(|()| Scalar::generate_random(rng)));
            let transcript = Transcript {
                target: &target,
                signers: &signers,
                message: MESSAGE,
                binding_suffix: &[],
            };
            let actual: Vec<_> = dispatch!(const Ed25519, G => {
                let nonces = Nonce::commit_pairs::<G>(&pairs);
                let commitments: Vec<_> = nonces.iter().map(Nonce::get_commitment).collect();
                let session = GroupSession::<G>::new(&transcript, &commitments).unwrap();
                let sign = |(signer, nonce): (ShareIndex, Nonce)| {
                    let secret = key.get_share(signer).expose_secret();
                    session.sign_share(signer, key.curve, secret, nonce).unwrap().0.to_vec()
                };
                signers.into_iter().zip(nonces).map(sign).collect()
            });
            assert_eq!(actual, sign_with_oracle(&key, &signers, &pairs));
        }
    });
}

#[test]
fn verify_threshold_signatures_with_aws_lc() {
    run_on_real_backends(|rng| {
        for signers in Quorum::ALL {
            let key = SharedKey::create_random(Curve::Ed25519, rng);
            let target = key.get_root_target();
            let verifier = UnparsedPublicKey::new(&ED25519, target.get_public_key());
            verifier.verify(MESSAGE, &key.sign_message(&target, signers, rng)).unwrap();
        }
    });
}

#[test]
#[ignore = "needs OpenSSL 3; run .ci/cryptography"]
fn verify_threshold_signature_with_openssl_binary() {
    const SUBJECT_PUBLIC_KEY_INFO_PREFIX: &str = "302a300506032b6570032100";
    let (public_key, signature) = run_on_backend(Backend::Library, |rng| {
        let key = SharedKey::create_random(Curve::Ed25519, rng);
        let target = key.get_root_target();
        (target.get_public_key(), key.sign_message(&target, Quorum::ALL[5], rng))
    });
    let directory = tempfile::tempdir().unwrap();
    let prefix = const_hex::decode(SUBJECT_PUBLIC_KEY_INFO_PREFIX).unwrap();
    fs::write(directory.path().join("key"), [prefix, public_key].concat()).unwrap();
    fs::write(directory.path().join("signature"), signature).unwrap();
    for (message, is_valid) in [(MESSAGE, true), (b"other", false)] {
        fs::write(directory.path().join("message"), message).unwrap();
        let arguments =
            "pkeyutl -verify -pubin -keyform DER -inkey key -rawin -in message -sigfile signature";
        let output = Command::new("openssl")
            .args(arguments.split(' '))
            .current_dir(&directory)
            .output()
            .unwrap();
        assert_eq!(output.status.success(), is_valid, "{output:?}");
    }
}

#[test]
fn derive_same_extended_keys_as_bip32_crate() {
    run_on_real_backends(|rng| {
        let key = SharedKey::create_random(Curve::Secp256k1, rng);
        let public_key = key.commitments.get_public_key();
        let export = |path: &[u32]| export_xpub(&public_key, &CHAIN_CODE, &[0; 9], path).unwrap();
        let mut expected: bip32::XPub = export(&[]).parse().unwrap();
        assert_eq!(expected.to_bytes(), public_key.0);
        assert_eq!((expected.attrs().depth, expected.attrs().chain_code), (0, CHAIN_CODE));
        let path = [0, 1, (1 << 31) - 1, 1_000_000_000, 7];
        for depth in 1..=path.len() {
            expected = expected.derive_child(path[depth - 1].into()).unwrap();
            assert_eq!(export(&path[..depth]), expected.to_string(bip32::Prefix::XPUB));
            let target = key.derive_target(&path[..depth], Tweak::None);
            assert_eq!(target.get_point().0, expected.to_bytes());
        }
    });
}
