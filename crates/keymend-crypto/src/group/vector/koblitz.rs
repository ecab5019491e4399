//! secp256k1 in homogeneous coordinates `(X, Y, Z)`, with the complete formulas of Renes, Costello
//! and Batina (2016). The fourth lane of a point is unused. `3b` is 21.
//!
//! A product has limbs below `11·2^52`, so a formula may combine up to 93 products before a
//! reduction.

use std::sync::LazyLock;

use k256::{
    Scalar,
    elliptic_curve::{
        bigint::U256,
        group::GroupEncoding,
        scalar::{FromUintUnchecked, IsHigh},
    },
};
use subtle::ConditionallySelectable;
use zeroize::Zeroizing;

use super::{
    build_generator_table,
    curve::{AddendPair, PointPair, RecodedTerms, SECOND_HALF, VectorCurve},
    field::{Limbs, Modulus, Reduced, keep_low_bits, map_limbs, propagate_carries},
    koblitz_batch,
    lanes::Lanes,
    multiply::{Digits, Table},
};
use crate::PointBytes;
use crate::group::constants::{LAMBDA, raise_to_koblitz_root};

/// The cube roots of unity for which `LAMBDA·(x, y) = (BETA·x, y)`.
const BETA: U256 =
    U256::from_be_hex("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee");

/// `-b_1` and `b_2` of the reduced basis `(a_i, b_i)` of the lattice `a + b·LAMBDA = 0 mod n`.
const BASIS: [u128; 2] = [0xe4437ed6010e88286f547fa90abfe4c3, 0x3086d221a7d46bcde86c90e49284eb15];

/// `2^384·b_2 / n` and `2^384·(-b_1) / n`, rounded.
const BASIS_RECIPROCALS: [U256; 2] = [
    U256::from_be_hex("3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031"),
    U256::from_be_hex("e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71"),
];

const IDENTITY_PATTERN: [U256; 4] = [U256::ZERO, U256::ONE, U256::ZERO, U256::ZERO];

/// The curve secp256k1 over the field of `2^256 - 2^32 - 977`.
#[derive(Clone, Copy)]
pub(crate) struct Koblitz;

impl Modulus for Koblitz {
    const RADIX_BITS: u32 = 52;
    const TOP_BITS: u32 = 48;
    const OFFSET: u64 = (1 << 32) + 977;

    #[inline(always)]
    fn fold_columns(columns: &[Lanes; 10]) -> Limbs {
        let (zero, factor) = (Lanes::splat(0), Lanes::splat(Self::WRAP_FACTOR));
        // The top column is below 2^45, and the part of its product that wraps again below 2^30.
        let wrapped = zero.add_high_product(columns[9], factor);
        map_limbs!(limb => {
            let sum = columns[limb].add_low_product(columns[limb + 5], factor);
            if limb == 0 {
                sum.add_low_product(wrapped, factor)
            } else {
                let below = columns[limb + 4];
                let sum = sum + zero.add_high_product(below, factor).add_low_product(below >> 52, factor);
                if limb == 1 { sum.add_high_product(wrapped, factor) } else { sum }
            }
        })
    }

    #[inline(always)]
    fn carry_limbs(mut limbs: Limbs) -> Limbs {
        limbs[0] = limbs[0].add_low_product(limbs[4] >> Self::TOP_BITS, Lanes::splat(Self::OFFSET));
        limbs[4] = keep_low_bits(limbs[4], Self::TOP_BITS);
        propagate_carries::<Self>(limbs)
    }
}

impl VectorCurve for Koblitz {
    type Scalar = Scalar;

    const PRIME: U256 = U256::from_u64(Self::OFFSET).wrapping_neg();
    const IDENTITY: PointPair<Self> = PointPair::from_pattern(IDENTITY_PATTERN);
    const IDENTITY_ADDEND: AddendPair<Self> = AddendPair::from_pattern(IDENTITY_PATTERN);
    const WINDOW_COUNT: usize = 33;

    fn get_generator_table() -> &'static Table<Self> {
        static TABLE: LazyLock<Table<Koblitz>> = LazyLock::new(|| {
            build_generator_table(&PointBytes(k256::AffinePoint::GENERATOR.to_bytes().into()))
        });
        &TABLE
    }

    #[inline(always)]
    fn double_pair(points: PointPair<Self>) -> PointPair<Self> {
        let points = points.reduce_limbs();
        // (XY, YY, YZ, ZZ)
        let products = points.shuffle_lanes([0, 1, 2, 2]) * points.shuffle_lanes([1, 1, 1, 2]);
        let (yy, zz) = (products.shuffle_lanes([1; 4]), products.shuffle_lanes([3; 4]));
        // (YY - 9bZZ, YY - 9bZZ, 8YY, 8YY) times (2XY, YY + 3bZZ, YZ, 3bZZ)
        let left = yy.scale_lanes([1, 1, 8, 8]) + zz.scale_lanes([-63, -63, 0, 0]);
        let right = products.scale_lanes([2, 1, 1, 21]) + zz.scale_lanes([0, 21, 0, 0]);
        let terms = left.reduce_limbs() * right.reduce_limbs();
        terms.blend_with(terms + terms.shuffle_lanes([3; 4]), 0x22)
    }

    #[inline(always)]
    fn add_pair(points: PointPair<Self>, addends: AddendPair<Self>) -> PointPair<Self> {
        const NEXT: [u64; 4] = [1, 2, 0, 3];
        // (XX, YY, ZZ), where XX is X_1·X_2.
        let direct = points.reduce_limbs() * addends;
        let sums = (points + points.shuffle_lanes(NEXT)).reduce_limbs()
            * (addends + addends.shuffle_lanes(NEXT)).reduce_limbs();
        // (XY, YZ, 3bZX), where XY is X_1·Y_2 + X_2·Y_1.
        let cross =
            (sums - direct - direct.shuffle_lanes(NEXT)).scale_lanes([1, 1, 21, 0]).reduce_limbs();
        // (YY - 3bZZ, YY + 3bZZ, 3XX)
        let mixed = (direct.shuffle_lanes([1, 1, 0, 3]).scale_lanes([1, 1, 3, 0])
            + direct.shuffle_lanes([2; 4]).scale_lanes([-21, 21, 0, 0]))
        .reduce_limbs();
        let first = cross.shuffle_lanes([0, 2, 1, 3]) * mixed.shuffle_lanes([0, 2, 1, 3]);
        let second =
            cross.shuffle_with(mixed, [1, 8, 0, 3]) * cross.shuffle_with(mixed, [2, 9, 10, 3]);
        first + second.scale_lanes([-1, 1, 1, 1])
    }

    #[inline(always)]
    fn prepare_addends(points: PointPair<Self>) -> AddendPair<Self> {
        points.reduce_limbs()
    }

    #[inline(always)]
    fn negate_addends(addends: AddendPair<Self>) -> AddendPair<Self> {
        addends.negate_lanes(0x22)
    }

    #[inline(always)]
    fn negate_pair(points: PointPair<Self>) -> PointPair<Self> {
        points.scale_lanes([1, -1, 1, 1])
    }

    #[inline(always)]
    fn is_identity(points: PointPair<Self>) -> bool {
        points.find_zeros() >> 2 & 1 == 1
    }

    fn recode_scalar(scalar: &Scalar) -> Digits {
        let is_negative = scalar.is_high();
        let magnitude = Zeroizing::new(Scalar::conditional_select(scalar, &-scalar, is_negative));
        let mut bytes = Zeroizing::new(<[u8; 32]>::from(magnitude.to_bytes()));
        bytes.reverse();
        Digits::new(&bytes, is_negative)
    }

    /// The method of Gallant, Lambert and Vanstone: `k·P = k_1·P + k_2·(LAMBDA·P)`.
    #[inline(always)]
    fn recode_terms(terms: &[(Scalar, PointPair<Self>)]) -> RecodedTerms<Self> {
        let factors = const { Reduced::from_pattern([BETA, U256::ONE, U256::ONE, U256::ONE]) };
        let mut pairs = RecodedTerms::with_capacity(terms.len());
        for (scalar, point) in terms {
            let digits = split_scalar(scalar).each_ref().map(Self::recode_scalar);
            pairs.push((digits, point.blend_with(point.reduce_limbs() * factors, SECOND_HALF)));
        }
        pairs
    }

    fn multiply_terms(terms: &[(Scalar, PointPair<Self>)]) -> Vec<PointPair<Self>> {
        terms.chunks(koblitz_batch::TERM_COUNT).flat_map(koblitz_batch::multiply_terms).collect()
    }

    fn parse_encoding(encoding: &PointBytes) -> Option<(U256, bool)> {
        let [tag @ (2 | 3), x @ ..] = &encoding.0 else { return None };
        Some((U256::from_be_slice(x), *tag == 3))
    }

    fn format_encoding(x: &U256, y: &U256) -> PointBytes {
        if *y == U256::ZERO {
            return PointBytes([0; 33]);
        }
        PointBytes::from_x_coordinate(&x.to_be_bytes().into(), y.as_words()[0] & 1 == 1)
    }

    /// The candidate root has the exponent `(p + 1) / 4`.
    #[inline(always)]
    fn decompress_lanes(x: Reduced<Self>, odd_mask: u8) -> ([Reduced<Self>; 4], u8) {
        let y_squared =
            (x.square_and_multiply(1, x) + Reduced::ONE.scale_lanes([7; 4])).reduce_limbs();
        let y = raise_to_koblitz_root(y_squared, Reduced::square_and_multiply)
            .multiply_reduced(y_squared);
        let valid_mask = (y * y - y_squared).find_zeros();
        ([x, y.negate_lanes(y.find_odd() ^ odd_mask), Reduced::ONE, Reduced::ONE], valid_mask)
    }

    /// `p - 2 = 4·(p - 3) / 4 + 1`.
    #[inline(always)]
    fn invert_lanes(values: Reduced<Self>) -> Reduced<Self> {
        raise_to_koblitz_root(values, Reduced::square_and_multiply).square_and_multiply(2, values)
    }
}

/// Returns `[k_1, k_2]`, each below `2^128` in magnitude, in constant time.
fn split_scalar(scalar: &Scalar) -> Zeroizing<[Scalar; 2]> {
    let quotients = Zeroizing::new(BASIS_RECIPROCALS.map(|reciprocal| {
        let (_, high) = U256::from(scalar).widening_mul(&reciprocal);
        Scalar::from_uint_unchecked(high.shr_vartime(127).wrapping_add(&U256::ONE).shr_vartime(1))
    }));
    let second = quotients[0] * Scalar::from(BASIS[0]) - quotients[1] * Scalar::from(BASIS[1]);
    Zeroizing::new([scalar - &(second * Scalar::from_uint_unchecked(LAMBDA)), second])
}
