//! Verifies many Ed25519 signatures of few keys at once, with the result of [`PublicKey::verify_signature`].
//!
//! The usual random linear combination alone would accept a nonce point with a component of small order,
//! which a single verification rejects. So random subsets of the points are also checked for such
//! components. See `journal/key-listing.md`.

use std::collections::BTreeMap;

use rand_core::CryptoRng;

use crate::group::{Group, Scalar, dispatch};
use crate::identity::{PublicKey, Signature};
use crate::signature::{compute_challenge, decode_public_key, split_halves};
use crate::{Error, PointBytes, Result};

/// Each pass checks 8 subsets. An invalid batch passes with a probability of at most 2^-64.
const PASS_COUNT: usize = 8;
/// Keeps the tables of one multiplication within the second-level cache.
const TERMS_PER_SUM: usize = 512;

/// A signature with its key and message.
pub type SignedMessage<'a> = (PublicKey, &'a [u8], Signature);

/// Fails if any of `signatures` is invalid. The signers must not know the output of `rng`.
///
/// It also fails for a key outside the prime-order subgroup, so only single verifications name a culprit.
pub fn verify_signatures(signatures: &[SignedMessage], rng: &mut impl CryptoRng) -> Result<()> {
    dispatch!(const Ed25519, G => verify_batch::<G>(signatures, rng))
}

fn verify_batch<G: Group>(signatures: &[SignedMessage], rng: &mut impl CryptoRng) -> Result<()> {
    let get_nonce =
        |(.., signature): &SignedMessage| PointBytes::from_ed25519(split_halves(&signature.0).0);
    let nonces = G::decode_points(&Vec::from_iter(signatures.iter().map(get_nonce)))?;
    let mut coefficients = vec![[0; 16]; signatures.len()];
    rng.fill_bytes(coefficients.as_flattened_mut());

    // The sum of z·R + z·c·Y - z·s·G, with one term per key.
    let (mut terms, mut key_scalars) = (Vec::with_capacity(nonces.len()), BTreeMap::new());
    let mut generator_scalar = G::Scalar::from(0);
    for (((key, message, signature), nonce), random) in
        signatures.iter().zip(nonces).zip(coefficients)
    {
        let (nonce_bytes, response) = split_halves(&signature.0);
        let mut coefficient = [0; 32];
        coefficient[..16].copy_from_slice(&random);
        let coefficient = G::Scalar::decode_bytes(&coefficient)?;
        generator_scalar = generator_scalar + coefficient * G::Scalar::decode_bytes(response)?;
        let sum = key_scalars.entry(*key).or_insert(G::Scalar::from(0));
        *sum = *sum + coefficient * compute_challenge(nonce_bytes, &key.0, message);
        if G::is_identity(&nonce) {
            return Err(Error::InvalidSignature);
        }
        terms.push((coefficient, nonce));
    }
    for (key, scalar) in key_scalars {
        terms.push((scalar, decode_public_key::<G>(&PointBytes::from_ed25519(&key.0))?));
    }
    let sums = terms.chunks(TERMS_PER_SUM).map(G::combine_vartime);
    let sum = sums.fold(G::multiply_generator(&-generator_scalar), |left, right| left + right);
    let is_valid =
        G::is_identity(&sum) && (0..PASS_COUNT).all(|_| are_subsets_in_subgroup::<G>(&terms, rng));
    is_valid.then_some(()).ok_or(Error::InvalidSignature)
}

/// Returns whether 8 independent random subsets of the points have their sums in the prime-order subgroup.
///
/// If one point is outside it, adding that point to a subset changes the sum's coset. So each subset
/// passes with a probability of at most one half.
fn are_subsets_in_subgroup<G: Group>(
    terms: &[(G::Scalar, G::Point)],
    rng: &mut impl CryptoRng,
) -> bool {
    let add_points = |left: Option<G::Point>, right: Option<G::Point>| {
        left.zip(right).map(|(left, right)| left + right).or(left).or(right)
    };
    // Bit `i` of a point's byte says whether subset `i` has it, so each point costs one addition.
    let (mut masks, mut buckets) = (vec![0; terms.len()], vec![None; 256]);
    rng.fill_bytes(&mut masks);
    for ((_, point), mask) in terms.iter().zip(masks) {
        buckets[usize::from(mask)] = add_points(buckets[usize::from(mask)], Some(*point));
    }
    (0..8).rev().all(|bit_index| {
        let upper = buckets.split_off(1 << bit_index);
        for (bucket, point) in buckets.iter_mut().zip(&upper) {
            *bucket = add_points(*bucket, *point);
        }
        // The scalar -1 is the group order minus 1.
        let is_in_subgroup =
            |sum| G::is_identity(&(G::combine_vartime(&[(-G::Scalar::from(1), sum)]) + sum));
        upper.into_iter().fold(None, add_points).is_none_or(is_in_subgroup)
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::group::library::Ed25519;
    use crate::signature::join_halves;

    const MESSAGE: &[u8] = b"message";

    /// Signs with the nonce point `nonce·G + torsion`.
    fn sign_message(secret: u64, nonce: u64, torsion: EdwardsPoint) -> SignedMessage<'static> {
        let (secret, nonce) = (Scalar::from(secret), Scalar::from(nonce));
        let key = EdwardsPoint::mul_base(&secret).compress().0;
        let nonce_point = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
        let response = nonce + secret * compute_challenge::<Scalar>(&nonce_point, &key, MESSAGE);
        (PublicKey(key), MESSAGE, Signature(join_halves(&nonce_point, response.as_bytes())))
    }

    /// Returns the result, on which the selected back end, the library and single verifications must agree.
    fn is_batch_valid(signatures: &[SignedMessage], seed: u64) -> bool {
        let is_valid = |(key, message, signature): &SignedMessage| {
            key.verify_signature(message, signature).is_ok()
        };
        let (expected, rng) = (signatures.iter().all(is_valid), &mut StdRng::seed_from_u64(seed));
        assert_eq!(verify_signatures(signatures, rng).is_ok(), expected, "seed {seed}");
        assert_eq!(verify_batch::<Ed25519>(signatures, rng).is_ok(), expected, "seed {seed}");
        expected
    }

    fn create_batch(count: u64) -> Vec<SignedMessage<'static>> {
        (1..=count).map(|nonce| sign_message(1 + nonce % 7, nonce, EIGHT_TORSION[0])).collect()
    }

    #[test]
    fn accepts_valid_signatures_and_rejects_any_changed_byte() {
        assert!([0, 1, 600].into_iter().all(|count| is_batch_valid(&create_batch(count), 1)));
        for index in 0..64 {
            let mut batch = create_batch(if index % 32 == 0 { 600 } else { 3 });
            batch.last_mut().unwrap().2.0[index] ^= 1 << (index % 8);
            assert!(!is_batch_valid(&batch, index as u64));
        }
        let mut batch = create_batch(3);
        batch[1].1 = b"other";
        assert!(!is_batch_valid(&batch, 1));
    }

    /// The errors of two responses cancel in a sum without random coefficients.
    #[test]
    fn rejects_exchanged_responses() {
        let mut batch = create_batch(2);
        let [first, second] = &mut batch[..] else { unreachable!() };
        first.2.0[32..].swap_with_slice(&mut second.2.0[32..]);
        assert!(!is_batch_valid(&batch, 1));
    }

    /// The linear combination alone accepts a point of order 2 for half of the seeds.
    #[test]
    fn rejects_nonce_points_with_a_component_of_small_order() {
        for seed in 0..56 {
            let (mut batch, torsion) = (create_batch(5), EIGHT_TORSION[1 + seed as usize % 7]);
            batch.push(sign_message(1, 100, torsion));
            assert!(!is_batch_valid(&batch, seed));
            batch.push(sign_message(2, 101, -torsion));
            assert!(!is_batch_valid(&batch, seed));
        }
        assert!(!is_batch_valid(&[sign_message(1, 0, EIGHT_TORSION[0])], 1));
    }
}
