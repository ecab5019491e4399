//! Verification of single-key signatures, and the hashes that they share with signing.

use k256::elliptic_curve::scalar::IsHigh;
use sha2::{Digest, Sha256, Sha512};

use crate::{
    Curve, Error, PointBytes, Result,
    group::{Group, Scalar},
};

/// Starts the tagged hash of BIP 340.
pub(crate) fn start_tagged_hash(tag: &str) -> Sha256 {
    let tag_digest = Sha256::digest(tag);
    Sha256::new_with_prefix(tag_digest).chain_update(tag_digest)
}

/// Reduces a big-endian 256-bit integer modulo the order of secp256k1.
pub(crate) fn reduce_big_endian<S: Scalar>(bytes: &[u8; 32]) -> S {
    S::reduce_wide(&join_halves(&[0; 32], bytes))
}

pub(crate) fn join_halves(first: &[u8; 32], second: &[u8; 32]) -> [u8; 64] {
    let mut joined = [0; 64];
    joined[..32].copy_from_slice(first);
    joined[32..].copy_from_slice(second);
    joined
}

pub(crate) fn split_halves(signature: &[u8; 64]) -> (&[u8; 32], &[u8; 32]) {
    let (halves, _) = signature.as_chunks();
    (&halves[0], &halves[1])
}

/// Returns the Schnorr challenge of RFC 8032 or BIP 340.
pub(crate) fn compute_challenge<S: Scalar>(
    nonce_point: &[u8; 32],
    public_key: &[u8; 32],
    message: &[u8],
) -> S {
    let prefix = join_halves(nonce_point, public_key);
    match S::CURVE {
        Curve::Ed25519 => {
            S::reduce_wide(&Sha512::new_with_prefix(prefix).chain_update(message).finalize().into())
        }
        Curve::Secp256k1 => {
            let hasher = start_tagged_hash("BIP0340/challenge").chain_update(prefix);
            reduce_big_endian(&hasher.chain_update(message).finalize().into())
        }
    }
}

/// Decodes a public key, and rejects one of small order.
pub(crate) fn decode_public_key<G: Group>(encoding: &PointBytes) -> Result<G::Point> {
    let point = G::decode_point(encoding)?;
    if G::is_identity(&G::clear_cofactor(point)) { Err(Error::InvalidPoint) } else { Ok(point) }
}

/// Returns the point that 32 bytes of a Schnorr key or signature stand for.
fn lift_coordinate(curve: Curve, coordinate: &[u8; 32]) -> PointBytes {
    match curve {
        Curve::Ed25519 => PointBytes::from_ed25519(coordinate),
        Curve::Secp256k1 => PointBytes::from_x_coordinate(coordinate, false),
    }
}

/// Verifies an Ed25519 or BIP 340 signature.
pub(crate) fn verify_schnorr<G: Group>(
    public_key: &[u8; 32],
    message: &[u8],
    signature: &[u8; 64],
) -> Result<()> {
    let negated_key = -decode_public_key::<G>(&lift_coordinate(G::Scalar::CURVE, public_key))?;
    let combination = |response: &_, challenge: &_| {
        G::combine_with_generator_vartime(response, challenge, &negated_key)
    };
    verify_schnorr_with::<G>(combination, public_key, message, signature)
}

/// Verifies a Schnorr signature, given `combination(z, c) = z·G - c·Y` for the public key `Y`.
///
/// The equation is cofactorless, and a nonce point of small order is rejected.
pub(crate) fn verify_schnorr_with<G: Group>(
    combination: impl Fn(&G::Scalar, &G::Scalar) -> G::Point,
    public_key: &[u8; 32],
    message: &[u8],
    signature: &[u8; 64],
) -> Result<()> {
    let (nonce_bytes, response) = split_halves(signature);
    let response = G::Scalar::decode_bytes(response).map_err(|_| Error::InvalidSignature)?;
    let nonce_point = combination(&response, &compute_challenge(nonce_bytes, public_key, message));
    let is_valid = G::encode_point_vartime(&nonce_point)
        == lift_coordinate(G::Scalar::CURVE, nonce_bytes)
        && !G::is_identity(&G::clear_cofactor(nonce_point));
    is_valid.then_some(()).ok_or(Error::InvalidSignature)
}

/// Verifies an ECDSA signature `r || s`, and requires the low value of `s`.
///
/// Returns its recovery ID.
pub(crate) fn verify_ecdsa<G: Group<Scalar = k256::Scalar>>(
    public_key: &PointBytes,
    digest: &[u8],
    signature: &[u8; 64],
) -> Result<u8> {
    let digest = digest.try_into().map_err(|_| Error::DigestLength(digest.len()))?;
    let public_key = decode_public_key::<G>(public_key)?;
    let (r, s) = split_halves(signature);
    let [Ok(r), Ok(s)] = [r, s].map(k256::Scalar::decode_bytes) else {
        return Err(Error::InvalidSignature);
    };
    let inverse = s.invert_vartime().into_option().ok_or(Error::InvalidSignature)?;
    let generator_scalar = reduce_big_endian::<k256::Scalar>(digest) * inverse;
    let nonce_point =
        G::combine_with_generator_vartime(&generator_scalar, &(r * inverse), &public_key);
    let nonce_point = G::encode_point_vartime(&nonce_point);
    let x_coordinate = nonce_point.get_coordinate(Curve::Secp256k1);
    let is_valid = !bool::from(r.is_zero() | s.is_high()) && r == reduce_big_endian(&x_coordinate);
    is_valid
        .then_some(nonce_point.has_odd_y(Curve::Secp256k1).into())
        .ok_or(Error::InvalidSignature)
}
