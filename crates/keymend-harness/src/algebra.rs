//! Interpolation and signature verification, written without `keymend-crypto`'s arithmetic.

use std::ops::{Add, Mul, Neg, Sub};
use std::sync::LazyLock;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use k256::elliptic_curve::group::GroupEncoding;
use k256::elliptic_curve::ops::Reduce;
use keymend_crypto::{Commitments, Curve, PointBytes, Scheme};
use keymend_testbed::verify_independently;

/// A scalar in its curve's byte order.
pub type ScalarBytes = [u8; 32];
/// The key at index 0, and the shares at indexes 1 to 5.
pub type Sharing = [ScalarBytes; 6];

/// Returns the public key as verifiers of `scheme` expect it.
pub fn encode_public_key(scheme: Scheme, point: &PointBytes) -> &[u8] {
    match scheme {
        Scheme::Ed25519 => &point.0[..32],
        Scheme::Bip340 => &point.0[1..],
        Scheme::EcdsaSecp256k1 => &point.0,
    }
}

/// Verifies with libsecp256k1, or with both ed25519-dalek and AWS-LC: the signers share curve
/// arithmetic with the former.
pub fn is_valid_signature(
    scheme: Scheme,
    public_key: &PointBytes,
    message: &[u8],
    signature: &[u8; 64],
) -> bool {
    let public_key = encode_public_key(scheme, public_key);
    verify_independently(scheme, public_key, message, signature)
        && (scheme != Scheme::Ed25519
            || UnparsedPublicKey::new(&ED25519, public_key).verify(message, signature).is_ok())
}

/// The operations of one curve, on encoded values.
pub trait Algebra: Sync {
    /// Evaluates the quadratic through 3 `(index, share)` points with distinct indexes.
    fn interpolate_sharing(&self, points: [(u8, ScalarBytes); 3]) -> Sharing;
    /// Commits to the quadratic with `coefficients`, constant term first, and evaluates it.
    fn deal_sharing(&self, coefficients: [ScalarBytes; 3]) -> (Commitments, Sharing);
    /// Multiplies the generator by `secret`.
    fn derive_public_key(&self, secret: &ScalarBytes) -> PointBytes;
    /// Returns the public key of each share, unless a commitment is not a point.
    fn derive_public_shares(&self, commitments: &Commitments) -> Option<[PointBytes; 5]>;
    /// Returns the sum of two scalars.
    fn add_scalars(&self, first: &ScalarBytes, second: &ScalarBytes) -> ScalarBytes;
    /// Returns `value` first, then its negation, and both times each Lagrange coefficient of `index`.
    fn list_multiples(&self, index: u8, value: &ScalarBytes) -> Vec<ScalarBytes>;
}

/// Returns the operations of `curve`.
pub fn get_algebra(curve: Curve) -> &'static dyn Algebra {
    static ED25519: LazyLock<Tables<curve25519_dalek::Scalar>> = LazyLock::new(Tables::new);
    static SECP256K1: LazyLock<Tables<k256::Scalar>> = LazyLock::new(Tables::new);
    match curve {
        Curve::Ed25519 => &*ED25519,
        Curve::Secp256k1 => &*SECP256K1,
    }
}

trait Field:
    Copy
    + Sync
    + From<u64>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Neg<Output = Self>
{
    type Point: Copy + Add<Output = Self::Point>;
    fn decode_scalar(bytes: &ScalarBytes) -> Self;
    fn encode_scalar(self) -> ScalarBytes;
    fn invert_scalar(self) -> Self;
    fn multiply_generator(self) -> Self::Point;
    fn decode_point(bytes: &PointBytes) -> Option<Self::Point>;
    fn encode_point(point: Self::Point) -> PointBytes;
}

/// Lagrange coefficients of one field.
struct Tables<F> {
    /// `coefficients[set][index][x]`, where bit `i` of `set` tells whether it contains index `i`.
    coefficients: Vec<[[F; 6]; 6]>,
}

impl<F: Field> Tables<F> {
    fn new() -> Self {
        let convert = |value: usize| F::from(value as u64);
        let compute_row = |set: usize, index: usize| {
            let compute_product = |x: usize| {
                let others = (1..=5).filter(|other| set >> other & 1 == 1 && *other != index);
                others.fold(convert(1), |product, other| product * (convert(x) - convert(other)))
            };
            let inverse = compute_product(index).invert_scalar();
            std::array::from_fn(|x| compute_product(x) * inverse)
        };
        let compute_set = |set: usize| std::array::from_fn(|index| compute_row(set, index.max(1)));
        Self { coefficients: (0..64).map(compute_set).collect() }
    }
}

impl<F: Field> Algebra for Tables<F> {
    fn interpolate_sharing(&self, points: [(u8, ScalarBytes); 3]) -> Sharing {
        let rows = &self.coefficients[points.iter().map(|(index, _)| 1 << index).sum::<usize>()];
        let points = points.map(|(index, value)| (usize::from(index), F::decode_scalar(&value)));
        std::array::from_fn(|x| {
            let [a, b, c] = points.map(|(index, value)| rows[index][x] * value);
            (a + b + c).encode_scalar()
        })
    }

    fn deal_sharing(&self, coefficients: [ScalarBytes; 3]) -> (Commitments, Sharing) {
        let [constant, linear, quadratic] = coefficients.each_ref().map(F::decode_scalar);
        let evaluate = |x: F| (constant + x * (linear + x * quadratic)).encode_scalar();
        let commitments = coefficients.each_ref().map(|value| self.derive_public_key(value));
        (Commitments(commitments), std::array::from_fn(|x| evaluate(F::from(x as u64))))
    }

    fn derive_public_key(&self, secret: &ScalarBytes) -> PointBytes {
        F::encode_point(F::decode_scalar(secret).multiply_generator())
    }

    fn derive_public_shares(&self, commitments: &Commitments) -> Option<[PointBytes; 5]> {
        let [constant, linear, quadratic] = commitments.0.each_ref().map(F::decode_point);
        let (mut value, quadratic) = (constant?, quadratic?);
        // Finite differences: f(x + 1) - f(x) = linear + (2x + 1) * quadratic.
        let mut difference = linear? + quadratic;
        Some([(); 5].map(|()| {
            value = value + difference;
            difference = difference + quadratic + quadratic;
            F::encode_point(value)
        }))
    }

    fn add_scalars(&self, first: &ScalarBytes, second: &ScalarBytes) -> ScalarBytes {
        (F::decode_scalar(first) + F::decode_scalar(second)).encode_scalar()
    }

    fn list_multiples(&self, index: u8, value: &ScalarBytes) -> Vec<ScalarBytes> {
        let (index, value) = (usize::from(index), F::decode_scalar(value));
        let sets = (0..64_usize)
            .filter(|set| set & 1 == 0 && set >> index & 1 == 1 && set.count_ones() >= 3);
        let weights = sets.flat_map(|set| {
            (0..6).filter(move |x| set >> x & 1 == 0).map(move |x| self.coefficients[set][index][x])
        });
        let mut multiples = Vec::new();
        for product in std::iter::once(value).chain(weights.map(|weight| weight * value)) {
            if !multiples.contains(&product.encode_scalar()) {
                multiples.extend([product, -product].map(F::encode_scalar));
            }
        }
        multiples
    }
}

impl Field for curve25519_dalek::Scalar {
    type Point = EdwardsPoint;

    fn decode_scalar(bytes: &ScalarBytes) -> Self {
        Self::from_bytes_mod_order(*bytes)
    }

    fn encode_scalar(self) -> ScalarBytes {
        self.to_bytes()
    }

    fn invert_scalar(self) -> Self {
        self.invert()
    }

    fn multiply_generator(self) -> EdwardsPoint {
        EdwardsPoint::mul_base(&self)
    }

    fn decode_point(bytes: &PointBytes) -> Option<EdwardsPoint> {
        CompressedEdwardsY(*bytes.0.first_chunk()?).decompress()
    }

    fn encode_point(point: EdwardsPoint) -> PointBytes {
        PointBytes::from_ed25519(point.compress().as_bytes())
    }
}

impl Field for k256::Scalar {
    type Point = k256::ProjectivePoint;

    fn decode_scalar(bytes: &ScalarBytes) -> Self {
        <Self as Reduce<k256::FieldBytes>>::reduce(&(*bytes).into())
    }

    fn encode_scalar(self) -> ScalarBytes {
        self.to_bytes().into()
    }

    fn invert_scalar(self) -> Self {
        self.invert().expect("distinct indexes have a nonzero difference")
    }

    fn multiply_generator(self) -> Self::Point {
        Self::Point::mul_by_generator(&self)
    }

    fn decode_point(bytes: &PointBytes) -> Option<Self::Point> {
        Self::Point::from_bytes(&bytes.0.into()).into()
    }

    fn encode_point(point: Self::Point) -> PointBytes {
        PointBytes(point.to_bytes().into())
    }
}

/// Encodes a small integer as a scalar of `curve`.
#[cfg(test)]
pub fn encode_integer(curve: Curve, value: u64) -> ScalarBytes {
    match curve {
        Curve::Ed25519 => curve25519_dalek::Scalar::from(value).encode_scalar(),
        Curve::Secp256k1 => k256::Scalar::from(value).encode_scalar(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The values of 7 + 3x + 2x² at 0 to 5.
    const VALUES: [u64; 6] = [7, 12, 21, 34, 51, 72];

    #[test]
    fn interpolates_scalars_and_evaluates_commitments() {
        for curve in Curve::ALL {
            let algebra = get_algebra(curve);
            let sharing = VALUES.map(|value| encode_integer(curve, value));
            let points = [5, 2, 4].map(|index| (index, sharing[usize::from(index)]));
            assert_eq!(algebra.interpolate_sharing(points), sharing);
            let commit = |value| algebra.derive_public_key(&encode_integer(curve, value));
            let public_shares = algebra.derive_public_shares(&Commitments([7, 3, 2].map(commit)));
            assert_eq!(public_shares.unwrap(), VALUES.map(commit)[1..]);
        }
    }

    #[test]
    fn lists_lagrange_multiples() {
        for curve in Curve::ALL {
            let multiples = get_algebra(curve).list_multiples(1, &encode_integer(curve, 8));
            // The coefficients of index 1: 3 in {1,2,3} at 0, 15/8 in {1,3,5} at 0, 5 in {1..5} at 0.
            for value in [8, 24, 15, 40] {
                assert!(multiples.contains(&encode_integer(curve, value)), "{value}");
            }
            assert_eq!(get_algebra(curve).list_multiples(0, &multiples[0]), multiples[..2]);
        }
    }
}
