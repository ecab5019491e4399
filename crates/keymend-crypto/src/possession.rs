//! A Schnorr proof that one party knows many shares. `docs/internals/recovery-report.md` has the argument.
//!
//! For shares `s_j` with the public shares `P_j`, and the digest `d` of the statement:
//!
//! ```text
//! w_j = H(weight, curve, d, j)      R = k·G
//! c   = H(challenge, curve, d, R)   z = k + c·(sum of w_j·s_j)
//! ```
//!
//! The verifier checks `z·G = R + c·(sum of w_j·P_j)`.

use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::{
    Commitments, Curve, PointBytes, Result, ShareIndex, VerifiedShare,
    group::{Group, Scalar, dispatch},
    polynomial::evaluate_commitments,
};

const WEIGHT_LABEL: &str = "keymend v1 possession weight";
const CHALLENGE_LABEL: &str = "keymend v1 possession challenge";
const NONCE_LABEL: &str = "keymend v1 possession nonce";

/// The encodings of `R` and `z`.
pub type PossessionProof = [u8; 65];

/// Proves knowledge of those of `shares` that are on `curve`.
///
/// `digest` must be a collision-resistant hash of every share's commitments and index, in order.
pub fn prove_possession(
    curve: Curve,
    digest: &[u8; 32],
    shares: &[&VerifiedShare],
    rng: &mut impl CryptoRng,
) -> PossessionProof {
    let mut entropy = Zeroizing::new([0; 32]);
    rng.fill_bytes(&mut *entropy);
    dispatch!(curve, G => create_proof::<G>(digest, shares, &entropy))
}

/// Returns whether `proof` shows knowledge of the share at each index under its commitments.
///
/// The commitments get no subgroup check, so they must come from certified key records.
#[must_use]
pub fn verify_possession(
    curve: Curve,
    digest: &[u8; 32],
    statements: &[(&Commitments, ShareIndex)],
    proof: &PossessionProof,
) -> bool {
    dispatch!(curve, G => check_proof::<G>(digest, statements, proof)).unwrap_or(false)
}

fn create_proof<G: Group>(
    digest: &[u8; 32],
    shares: &[&VerifiedShare],
    entropy: &[u8; 32],
) -> PossessionProof {
    let mut sum = Zeroizing::new(G::Scalar::from(0));
    let shares = shares.iter().filter(|share| share.get_curve() == G::Scalar::CURVE);
    for (position, share) in shares.enumerate() {
        let secret = share.expose_secret().decode_scalar().expect("a verified share is in range");
        *sum = *sum + derive_weight::<G::Scalar>(digest, position) * *secret;
    }
    // The nonce also depends on the secret and the statement, so repeated entropy reveals nothing.
    let sum_bytes = Zeroizing::new(sum.encode_bytes());
    let nonce =
        Zeroizing::new(derive_scalar::<G::Scalar>(NONCE_LABEL, digest, &[entropy, &*sum_bytes]));
    let nonce_point = G::encode_point(&G::multiply_generator(&nonce));
    let response = *nonce + derive_challenge::<G::Scalar>(digest, &nonce_point) * *sum;
    let mut proof = [0; 65];
    proof[..33].copy_from_slice(&nonce_point.0);
    proof[33..].copy_from_slice(&response.encode_bytes());
    proof
}

fn check_proof<G: Group>(
    digest: &[u8; 32],
    statements: &[(&Commitments, ShareIndex)],
    proof: &PossessionProof,
) -> Result<bool> {
    let nonce_point = PointBytes(*proof.first_chunk().expect("a proof has 65 bytes"));
    let response = G::Scalar::decode_bytes(proof.last_chunk().expect("a proof has 65 bytes"))?;
    let challenge: G::Scalar = derive_challenge(digest, &nonce_point);
    let mut terms = vec![(G::Scalar::from(1), G::decode_point(&nonce_point)?)];
    for (position, (commitments, index)) in statements.iter().enumerate() {
        let public_share = evaluate_commitments::<G>(&G::decode_points(&commitments.0)?, *index);
        terms.push((challenge * derive_weight(digest, position), public_share));
    }
    Ok(G::are_equal(&G::multiply_generator(&response), &G::combine_vartime(&terms)))
}

fn derive_weight<S: Scalar>(digest: &[u8; 32], position: usize) -> S {
    derive_scalar(WEIGHT_LABEL, digest, &[&(position as u64).to_be_bytes()])
}

fn derive_challenge<S: Scalar>(digest: &[u8; 32], nonce_point: &PointBytes) -> S {
    derive_scalar(CHALLENGE_LABEL, digest, &[&nonce_point.0])
}

/// Each label has parts of fixed widths.
fn derive_scalar<S: Scalar>(label: &str, digest: &[u8; 32], parts: &[&[u8]]) -> S {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(label));
    hasher.update(&[u8::from(S::CURVE == Curve::Secp256k1)]).update(digest);
    for part in parts {
        hasher.update(part);
    }
    S::from_hasher(&hasher)
}
