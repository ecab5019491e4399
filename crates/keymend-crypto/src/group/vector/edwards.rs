//! edwards25519 in extended coordinates `(X, Y, Z, T)`, with the formulas of Hisil, Wong, Carter
//! and Dawson (2008).
//!
//! A product has limbs below `2^59`, so a formula may combine up to 8 products before a reduction.

use std::sync::LazyLock;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use k256::elliptic_curve::bigint::U256;

use super::{
    build_generator_table,
    curve::{AddendPair, PointPair, RecodedTerms, SECOND_HALF, VectorCurve},
    field::{Limbs, Modulus, Reduced, Unreduced, keep_low_bits, map_limbs},
    lanes::Lanes,
    multiply::{Digits, Table, shift_windows},
};
use crate::PointBytes;
use crate::group::constants::{EDWARDS_D, SQRT_MINUS_ONE, TWICE_EDWARDS_D, raise_to_edwards_root};

const TWO: U256 = U256::from_u8(2);

/// The curve edwards25519 over the field of `2^255 - 19`.
#[derive(Clone, Copy)]
pub(crate) struct Edwards;

impl Modulus for Edwards {
    // One spare bit per limb lets all carries run in parallel.
    const RADIX_BITS: u32 = 51;
    const TOP_BITS: u32 = 51;
    const OFFSET: u64 = 19;

    #[inline(always)]
    fn fold_columns(columns: &[Lanes; 10]) -> Limbs {
        map_limbs!(limb => columns[limb] + columns[limb + 5] * Lanes::splat(Self::WRAP_FACTOR))
    }

    #[inline(always)]
    fn carry_limbs(limbs: Limbs) -> Limbs {
        map_limbs!(limb => {
            let low = keep_low_bits(limbs[limb], Self::RADIX_BITS);
            let carry = limbs[(limb + 4) % 5] >> Self::RADIX_BITS;
            if limb == 0 { low.add_low_product(carry, Lanes::splat(Self::OFFSET)) } else { low + carry }
        })
    }
}

impl VectorCurve for Edwards {
    type Scalar = Scalar;

    const PRIME: U256 = U256::ONE.shl_vartime(255).wrapping_sub(&U256::from_u64(Self::OFFSET));
    const IDENTITY: PointPair<Self> =
        PointPair::from_pattern([U256::ZERO, U256::ONE, U256::ONE, U256::ZERO]);
    const IDENTITY_ADDEND: AddendPair<Self> =
        AddendPair::from_pattern([U256::ONE, U256::ONE, TWO, U256::ZERO]);
    const WINDOW_COUNT: usize = 64;

    fn get_generator_table() -> &'static Table<Self> {
        static TABLE: LazyLock<Table<Edwards>> = LazyLock::new(|| {
            build_generator_table(&PointBytes::from_ed25519(&ED25519_BASEPOINT_COMPRESSED.0))
        });
        &TABLE
    }

    #[inline(always)]
    fn double_pair(points: PointPair<Self>) -> PointPair<Self> {
        let points = points.reduce_limbs();
        // (XX, YY, ZZ, XY)
        let products = points.shuffle_lanes([0, 1, 2, 0]) * points.shuffle_lanes([0, 1, 2, 1]);
        // (2XY, YY - XX - 2ZZ, YY - XX, -YY - XX)
        multiply_factors(
            products.shuffle_lanes([3, 1, 1, 1]).scale_lanes([1, 1, 1, -1])
                + products.shuffle_lanes([3, 0, 0, 0]).scale_lanes([1, -1, -1, -1])
                + products.shuffle_lanes([2, 2, 2, 2]).scale_lanes([0, -2, 0, 0]),
        )
    }

    #[inline(always)]
    fn add_pair(points: PointPair<Self>, addends: AddendPair<Self>) -> PointPair<Self> {
        // (A, B, D, C)
        let products = combine_x_and_y(points) * addends;
        // (B - A, D - C, D + C, B + A)
        multiply_factors(
            products.shuffle_lanes([1, 2, 2, 1])
                + products.shuffle_lanes([0, 3, 3, 0]).scale_lanes([-1, -1, 1, 1]),
        )
    }

    /// Returns `(Y - X, Y + X, 2Z, 2dT)`.
    #[inline(always)]
    fn prepare_addends(points: PointPair<Self>) -> AddendPair<Self> {
        let factors = const { Reduced::from_pattern([U256::ONE, U256::ONE, TWO, TWICE_EDWARDS_D]) };
        combine_x_and_y(points).multiply_reduced(factors)
    }

    #[inline(always)]
    fn negate_addends(addends: AddendPair<Self>) -> AddendPair<Self> {
        addends.shuffle_lanes([1, 0, 2, 3]).negate_lanes(0x88)
    }

    #[inline(always)]
    fn negate_pair(points: PointPair<Self>) -> PointPair<Self> {
        points.scale_lanes([-1, 1, 1, -1])
    }

    /// `Y = Z` implies `X = 0` on the curve.
    #[inline(always)]
    fn is_identity(points: PointPair<Self>) -> bool {
        (points.shuffle_lanes([1; 4]) - points.shuffle_lanes([2; 4])).find_zeros() & 1 == 1
    }

    fn recode_scalar(scalar: &Scalar) -> Digits {
        Digits::new(scalar.as_bytes(), 0.into())
    }

    #[inline(always)]
    fn recode_terms(terms: &[(Scalar, PointPair<Self>)]) -> RecodedTerms<Self> {
        let mut pairs = RecodedTerms::with_capacity(terms.len().div_ceil(2));
        let (couples, rest) = terms.as_chunks();
        for [(first_scalar, first), (second_scalar, second)] in couples {
            let digits = [first_scalar, second_scalar].map(Self::recode_scalar);
            pairs.push((digits, first.blend_with(*second, SECOND_HALF)));
        }
        if let [(scalar, point)] = rest {
            // A single term fills both halves as (P, 16P), which halves its additions.
            let digits = Self::recode_scalar(scalar).split_by_parity();
            pairs.push((digits, point.blend_with(shift_windows(*point, 1), SECOND_HALF)));
        }
        pairs
    }

    fn parse_encoding(encoding: &PointBytes) -> Option<(U256, bool)> {
        let [mut bytes @ .., 0] = encoding.0 else { return None };
        let is_odd = bytes[31] >> 7 == 1;
        bytes[31] &= 0x7f;
        Some((U256::from_le_slice(&bytes), is_odd))
    }

    fn format_encoding(x: &U256, y: &U256) -> PointBytes {
        let mut bytes: [u8; 32] = y.to_le_bytes().into();
        bytes[31] |= (x.as_words()[0] as u8) << 7;
        PointBytes::from_ed25519(&bytes)
    }

    /// RFC 8032, section 5.1.3, with the candidate root `u·(u·v)^((p - 5) / 8)` of `u / v`.
    #[inline(always)]
    fn decompress_lanes(y: Reduced<Self>, odd_mask: u8) -> ([Reduced<Self>; 4], u8) {
        let y_squared = y.multiply_reduced(y);
        let u = (y_squared - Reduced::ONE).reduce_limbs();
        let v = (y_squared * const { Reduced::from_pattern([EDWARDS_D; 4]) } + Reduced::ONE)
            .reduce_limbs();
        let root = u.multiply_reduced(raise_to_edwards_root(
            u.multiply_reduced(v),
            Reduced::square_and_multiply,
        ));
        let product = root.multiply_reduced(root) * v;
        let (is_root, is_negated_root) = ((product - u).find_zeros(), (product + u).find_zeros());
        let rotated = root.multiply_reduced(const { Reduced::from_pattern([SQRT_MINUS_ONE; 4]) });
        let x = root.blend_with(rotated, is_negated_root);
        let x = x.negate_lanes(x.find_odd() ^ odd_mask);
        // The parity still differs for x = 0 with the sign bit set.
        let valid_mask = (is_root | is_negated_root) & !(x.find_odd() ^ odd_mask);
        ([x, y, Reduced::ONE, x.multiply_reduced(y)], valid_mask)
    }

    /// `p - 2 = 8·(p - 5) / 8 + 3`.
    #[inline(always)]
    fn invert_lanes(values: Reduced<Self>) -> Reduced<Self> {
        raise_to_edwards_root(values, Reduced::square_and_multiply)
            .square_and_multiply(3, values.square_and_multiply(1, values))
    }
}

/// Returns `(Y - X, Y + X, Z, T)`.
#[inline(always)]
fn combine_x_and_y(points: PointPair<Edwards>) -> Reduced<Edwards> {
    (points.shuffle_lanes([1, 1, 2, 3]) + points.shuffle_lanes([0; 4]).scale_lanes([-1, 1, 0, 0]))
        .reduce_limbs()
}

/// Maps `(E, F, G, H)` to `(EF, GH, FG, EH)`, the last step of both formulas.
#[inline(always)]
fn multiply_factors(factors: Unreduced<Edwards>) -> PointPair<Edwards> {
    let factors = factors.reduce_limbs();
    factors.shuffle_lanes([0, 2, 1, 0]) * factors.shuffle_lanes([1, 3, 2, 3])
}
