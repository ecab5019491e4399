//! R12: the proof of possession.

use rand_chacha::ChaCha8Rng;

use super::support::{SharedKey, run_on_all_groups};
use crate::possession::{prove_possession, verify_possession};
use crate::{Commitments, Curve, ShareIndex, VerifiedShare};

const DIGEST: [u8; 32] = [7; 32];

fn create_keys(curve: Curve, key_count: usize, rng: &mut ChaCha8Rng) -> Vec<SharedKey> {
    (0..key_count).map(|_| SharedKey::create_random(curve, rng)).collect()
}

/// Uses each index in turn.
fn select_shares(keys: &[SharedKey]) -> (Vec<&VerifiedShare>, Vec<(&Commitments, ShareIndex)>) {
    let pairs = keys.iter().zip(ShareIndex::ALL.into_iter().cycle());
    pairs.map(|(key, index)| (key.get_share(index), (&key.commitments, index))).unzip()
}

#[test]
fn proof_verifies_only_unchanged_and_for_its_digest() {
    run_on_all_groups(|curve, rng| {
        for key_count in [0, 1, 2, 33] {
            let keys = create_keys(curve, key_count, rng);
            let (shares, statements) = select_shares(&keys);
            let proof = prove_possession(curve, &DIGEST, &shares, rng);
            assert!(verify_possession(curve, &DIGEST, &statements, &proof));
            assert_eq!(verify_possession(curve, &[8; 32], &statements, &proof), key_count == 0);
            for offset in 0..proof.len() {
                let mut changed = proof;
                changed[offset] ^= 1;
                assert!(!verify_possession(curve, &DIGEST, &statements, &changed), "{offset}");
            }
            let mut changed = proof;
            changed[33..].fill(0);
            assert!(!verify_possession(curve, &DIGEST, &statements, &changed));
        }
    });
}

#[test]
fn proof_fails_with_a_wrong_or_missing_share_and_with_only_the_right_sum() {
    run_on_all_groups(|curve, rng| {
        let keys = create_keys(curve, 6, rng);
        let (shares, statements) = select_shares(&keys);
        for position in 0..keys.len() {
            let [mut wrong, mut missing, mut swapped] = [(); 3].map(|()| shares.clone());
            wrong[position] = &keys[position].shares[(position + 1) % 5];
            missing.remove(position);
            swapped.swap(position, (position + 1) % keys.len());
            for shares in [wrong, missing, swapped] {
                let proof = prove_possession(curve, &DIGEST, &shares, rng);
                assert!(!verify_possession(curve, &DIGEST, &statements, &proof));
            }
        }
    });
}

#[test]
fn nonce_depends_on_the_entropy_the_digest_and_the_shares() {
    run_on_all_groups(|curve, rng| {
        let key = SharedKey::create_random(curve, rng);
        let shares = [&key.shares[0]];
        let proofs = [
            prove_possession(curve, &[8; 32], &shares, &mut rng.clone()),
            prove_possession(curve, &DIGEST, &[&key.shares[1]], &mut rng.clone()),
            prove_possession(curve, &DIGEST, &shares, rng),
            prove_possession(curve, &DIGEST, &shares, rng),
        ];
        let nonce_points =
            std::collections::BTreeSet::from_iter(proofs.iter().map(|proof| &proof[..33]));
        assert_eq!(nonce_points.len(), proofs.len());
    });
}
