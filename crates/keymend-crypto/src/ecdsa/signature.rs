//! Aggregation of fragments into a verified signature.

use k256::{Scalar, elliptic_curve::scalar::IsHigh};

use super::{
    Check, Fragment, SigningError, SigningRequest,
    hash::{decode_scalar, reduce_bytes},
};
use crate::{
    Curve, Error, ShareIndex, THRESHOLD,
    derivation::SigningTarget,
    group::{Group, dispatch},
    signature::join_halves,
};

/// An ECDSA signature with low `s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signature {
    /// `r ‖ s`, each as 32 big-endian bytes.
    pub bytes: [u8; 64],
    /// The parity of the nonce point's y-coordinate, 0 or 1, for public key recovery.
    pub recovery_id: u8,
}

/// Combines the `fragments`, given in the order of the quorum, and runs checks 8 and 9.
///
/// S4: a returned signature verifies under the request's public key.
pub fn aggregate(
    request: &SigningRequest,
    fragments: &[Fragment; THRESHOLD],
) -> Result<Signature, SigningError> {
    combine_fragments(&request.target, &request.digest, request.quorum.get_indexes(), fragments)
}

/// Like [`aggregate`], for the `fragments` of any number of `signers`.
pub(super) fn combine_fragments<const N: usize>(
    target: &SigningTarget,
    digest: &[u8; 32],
    signers: [ShareIndex; N],
    fragments: &[Fragment; N],
) -> Result<Signature, SigningError> {
    let (mut numerator, mut denominator) = (Scalar::ZERO, Scalar::ZERO);
    for (fragment, peer) in fragments.iter().zip(signers) {
        let decode = |bytes, field| {
            decode_scalar(bytes).ok_or(SigningError::InvalidEncoding { peer, field })
        };
        numerator += decode(&fragment.numerator, "numerator")?;
        denominator += decode(&fragment.denominator, "denominator")?;
    }
    // Check 8. One inversion yields both `s` and its inverse.
    let nonce_point = fragments[0].nonce_point;
    let product_inverse = ((numerator * denominator).invert_vartime().into_option())
        .filter(|_| fragments.iter().all(|fragment| fragment.nonce_point == nonce_point))
        .ok_or(SigningError::JointCheckFailed(Check::Fragments))?;
    let [s, s_inverse] = [numerator, denominator].map(|value| value.square() * product_inverse);
    // An x-coordinate of at least the group order has probability 2^-128 and needs a recovery ID
    // that Ethereum cannot represent, so it fails the attempt.
    let r = decode_scalar(&nonce_point.get_coordinate(Curve::Secp256k1))
        .filter(|r| !bool::from(r.is_zero()))
        .ok_or(SigningError::JointCheckFailed(Check::NoncePoint))?;
    // Check 9. It compares the whole point, so a negated `s` fails too.
    let generator_scalar = reduce_bytes(digest) * s_inverse;
    let is_valid = dispatch!(const Secp256k1, G => {
        let public_key = G::decode_point(&target.get_point())?;
        let point = G::combine_with_generator_vartime(&generator_scalar, &(r * s_inverse), &public_key);
        G::encode_point_vartime(&point) == nonce_point
    });
    if !is_valid {
        return Err(SigningError::JointCheckFailed(Check::Signature));
    }
    let is_high = bool::from(s.is_high());
    let low_s = if is_high { -s } else { s };
    Ok(Signature {
        bytes: join_halves(&r.to_bytes().into(), &low_s.to_bytes().into()),
        recovery_id: u8::from(nonce_point.has_odd_y(Curve::Secp256k1) != is_high),
    })
}

/// Converts `r ‖ s` to DER. Fails unless both values are nonzero and less than the group order.
pub fn encode_der(signature: &[u8; 64]) -> crate::Result<Vec<u8>> {
    let signature =
        k256::ecdsa::Signature::from_slice(signature).map_err(|_| Error::InvalidSignature)?;
    Ok(signature.to_der().as_bytes().to_vec())
}
