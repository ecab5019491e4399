//! The scalar fields of both curves.

use std::{
    iter::Sum,
    ops::{Add, Mul, Neg, Sub},
    sync::LazyLock,
};

use k256::elliptic_curve::{PrimeField, ff::FromUniformBytes};
use rand_core::CryptoRng;
use zeroize::{Zeroize, Zeroizing};

use crate::{Curve, Error, Result};

/// `4!`, which every Lagrange denominator over the indexes `1..=5` and each cofactor divides.
const COMMON_DENOMINATOR: u64 = 24;

/// An integer modulo the group order. Arithmetic runs in constant time.
pub(crate) trait Scalar:
    Copy
    + Eq
    + Send
    + Sync
    + Zeroize
    + From<u64>
    + Sum
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Neg<Output = Self>
{
    const CURVE: Curve;
    const COFACTOR: u8;

    /// Decodes the curve's standard byte order, and rejects values not less than the group order.
    fn decode_bytes(bytes: &[u8; 32]) -> Result<Self>;

    fn encode_bytes(&self) -> [u8; 32];

    /// Reduces a 512-bit integer in the curve's standard byte order.
    fn reduce_wide(bytes: &[u8; 64]) -> Self;

    /// Returns the inverse of [`COMMON_DENOMINATOR`].
    fn get_common_inverse() -> Self;

    /// Returns the inverse, unless the scalar is zero.
    fn compute_inverse(&self) -> Option<Self>;

    fn generate_random(rng: &mut impl CryptoRng) -> Self {
        let mut bytes = Zeroizing::new([0; 64]);
        rng.fill_bytes(&mut *bytes);
        Self::reduce_wide(&bytes)
    }

    /// Reduces 64 bytes of the output of `hasher`.
    fn from_hasher(hasher: &blake3::Hasher) -> Self {
        let mut bytes = Zeroizing::new([0; 64]);
        Zeroizing::new(hasher.finalize_xof()).fill(&mut *bytes);
        Self::reduce_wide(&bytes)
    }

    /// Returns a public fraction whose `denominator` divides 24, without an inversion.
    fn from_fraction(numerator: i64, denominator: i64) -> Self {
        debug_assert!(COMMON_DENOMINATOR.is_multiple_of(denominator.unsigned_abs()));
        let scaled = numerator.unsigned_abs() * (COMMON_DENOMINATOR / denominator.unsigned_abs());
        (Self::from(scaled) * Self::get_common_inverse()).negate_if(numerator * denominator < 0)
    }

    /// Negates the scalar if the public `condition` holds.
    fn negate_if(self, condition: bool) -> Self {
        if condition { -self } else { self }
    }
}

impl Scalar for curve25519_dalek::Scalar {
    const CURVE: Curve = Curve::Ed25519;
    const COFACTOR: u8 = 8;

    fn decode_bytes(bytes: &[u8; 32]) -> Result<Self> {
        Self::from_canonical_bytes(*bytes).into_option().ok_or(Error::InvalidScalar)
    }

    fn encode_bytes(&self) -> [u8; 32] {
        self.to_bytes()
    }

    fn reduce_wide(bytes: &[u8; 64]) -> Self {
        Self::from_bytes_mod_order_wide(bytes)
    }

    fn compute_inverse(&self) -> Option<Self> {
        (*self != Self::ZERO).then(|| self.invert())
    }

    fn get_common_inverse() -> Self {
        static INVERSE: LazyLock<curve25519_dalek::Scalar> =
            LazyLock::new(|| curve25519_dalek::Scalar::from(COMMON_DENOMINATOR).invert());
        *INVERSE
    }
}

impl Scalar for k256::Scalar {
    const CURVE: Curve = Curve::Secp256k1;
    const COFACTOR: u8 = 1;

    fn decode_bytes(bytes: &[u8; 32]) -> Result<Self> {
        Self::from_repr((*bytes).into()).into_option().ok_or(Error::InvalidScalar)
    }

    fn encode_bytes(&self) -> [u8; 32] {
        self.to_bytes().into()
    }

    fn reduce_wide(bytes: &[u8; 64]) -> Self {
        Self::from_uniform_bytes(bytes)
    }

    fn compute_inverse(&self) -> Option<Self> {
        self.invert().into_option()
    }

    fn get_common_inverse() -> Self {
        static INVERSE: LazyLock<k256::Scalar> = LazyLock::new(|| {
            k256::Scalar::from(COMMON_DENOMINATOR).invert().expect("the denominator is nonzero")
        });
        *INVERSE
    }
}
