//! Eight elements of a prime field, each in 5 limbs. Everything runs in constant time.
//!
//! IFMA multiplies 52-bit limbs, so there are two types. [`Reduced`] can be multiplied.
//! [`Unreduced`] is a product, or a small integer combination of products, without carries.

use std::{
    marker::PhantomData,
    ops::{Add, Mul, Neg, Sub},
};

use k256::elliptic_curve::bigint::U256;

use super::lanes::Lanes;
use crate::group::constants::extract_bits;

pub(super) const LIMB_COUNT: usize = 5;

pub(crate) type Limbs = [Lanes; LIMB_COUNT];

/// Builds an array with one value per limb. Unlike a closure, the expression is always inlined.
macro_rules! map_limbs {
    ($limb:ident => $value:expr) => {
        map_limbs!($limb => $value, 0 1 2 3 4)
    };
    ($limb:ident => $value:expr, $($index:literal)*) => {
        [$({ let $limb: usize = $index; $value }),*]
    };
}
pub(super) use map_limbs;

/// A prime `p = 2^(4·RADIX_BITS + TOP_BITS) - OFFSET`.
pub(crate) trait Modulus: Copy + Send + Sync + 'static {
    const RADIX_BITS: u32;
    const TOP_BITS: u32;
    const OFFSET: u64;

    /// `2^(5·RADIX_BITS) mod p`.
    const WRAP_FACTOR: u64 = Self::OFFSET << (Self::RADIX_BITS - Self::TOP_BITS);

    /// Folds the 10 columns of a product into 5 limbs.
    fn fold_columns(columns: &[Lanes; 2 * LIMB_COUNT]) -> Limbs;

    /// Carries unsigned limbs, so that each is below `2^52` and the value is below `2p`.
    fn carry_limbs(limbs: Limbs) -> Limbs;
}

#[inline(always)]
pub(super) fn keep_low_bits(value: Lanes, bit_count: u32) -> Lanes {
    value & Lanes::splat((1 << bit_count) - 1)
}

/// Carries from each limb into the next. The top limb keeps its excess.
#[inline(always)]
pub(super) fn propagate_carries<M: Modulus>(mut limbs: Limbs) -> Limbs {
    for limb in 1..LIMB_COUNT {
        limbs[limb] = limbs[limb] + (limbs[limb - 1] >> M::RADIX_BITS);
        limbs[limb - 1] = keep_low_bits(limbs[limb - 1], M::RADIX_BITS);
    }
    limbs
}

/// Eight elements. `IS_REDUCED` tells the bound on the limbs.
#[derive(Clone, Copy)]
pub(crate) struct Elements<M, const IS_REDUCED: bool>(pub(super) Limbs, PhantomData<M>);

/// Elements whose limbs are below `2^52` and whose values are below `2p`. A limb exceeds its radix
/// by less than `2^18`, on which the bounds of a product depend.
pub(crate) type Reduced<M> = Elements<M, true>;

/// Elements whose limbs are signed and below `2^62` in magnitude.
pub(crate) type Unreduced<M> = Elements<M, false>;

/// Lane movement. The point formulas treat the lanes as two halves of 4, and their patterns apply
/// to each half.
impl<M: Modulus, const IS_REDUCED: bool> Elements<M, IS_REDUCED> {
    #[inline(always)]
    pub(super) const fn from_limbs(limbs: Limbs) -> Self {
        Self(limbs, PhantomData)
    }

    /// Splits integers below `2^(4·RADIX_BITS + TOP_BITS)` into limbs.
    pub(super) const fn from_integers(values: &[U256; 8]) -> Self {
        let mut limbs = [[0; 8]; LIMB_COUNT];
        let mut position = 0;
        while position < 8 * LIMB_COUNT {
            let (limb, lane) = (position / 8, position % 8);
            limbs[limb][lane] = extract_bits(&values[lane], limb, M::RADIX_BITS);
            position += 1;
        }
        Self::from_limbs(map_limbs!(limb => Lanes::from_array(limbs[limb])))
    }

    pub(super) const fn from_pattern([a, b, c, d]: [U256; 4]) -> Self {
        Self::from_integers(&[a, b, c, d, a, b, c, d])
    }

    /// Returns the lanes at `indexes`, where 0 to 7 are in `self` and 8 to 15 in `other`.
    #[inline(always)]
    pub(super) fn permute_lanes(self, other: Self, indexes: [u64; 8]) -> Self {
        let indexes = Lanes::from_array(indexes);
        Self::from_limbs(map_limbs!(limb => self.0[limb].permute_with(other.0[limb], indexes)))
    }

    /// Rearranges each half. Indexes 0 to 3 are in `self` and 8 to 11 in `other`.
    #[inline(always)]
    pub(super) fn shuffle_with(self, other: Self, [a, b, c, d]: [u64; 4]) -> Self {
        self.permute_lanes(other, [a, b, c, d, a + 4, b + 4, c + 4, d + 4])
    }

    #[inline(always)]
    pub(super) fn shuffle_lanes(self, pattern: [u64; 4]) -> Self {
        self.shuffle_with(self, pattern)
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend_with(self, other: Self, mask: u8) -> Self {
        Self::from_limbs(map_limbs!(limb => self.0[limb].blend_with(other.0[limb], mask)))
    }

    /// Multiplies each half by small `factors`.
    #[inline(always)]
    pub(super) fn scale_lanes(self, [a, b, c, d]: [i64; 4]) -> Unreduced<M> {
        let [a, b, c, d] = [a as u64, b as u64, c as u64, d as u64];
        let factors = Lanes::from_array([a, b, c, d, a, b, c, d]);
        Elements::from_limbs(map_limbs!(limb => self.0[limb] * factors))
    }

    #[inline(always)]
    pub(super) const fn to_unreduced(self) -> Unreduced<M> {
        Elements::from_limbs(self.0)
    }
}

impl<M: Modulus> Unreduced<M> {
    #[inline(always)]
    pub(super) fn reduce_limbs(self) -> Reduced<M> {
        // Adds a multiple of `p` whose limbs are all just below 2^63, which removes the signs.
        Elements::from_limbs(M::carry_limbs(map_limbs!(limb => {
            let deficit = if limb == 0 { M::WRAP_FACTOR } else { 1 };
            self.0[limb] + Lanes::splat(((1 << M::RADIX_BITS) - deficit) << (63 - M::RADIX_BITS))
        })))
    }

    /// Returns the mask of the lanes that are zero modulo `p`.
    #[inline(always)]
    pub(super) fn find_zeros(self) -> u8 {
        let [a, b, c, d, e] = self.reduce_limbs().to_canonical().0;
        (a | b | c | d | e).compare_equal(Lanes::splat(0))
    }
}

impl<M: Modulus> Reduced<M> {
    pub(super) const ONE: Self = Self::from_pattern([U256::ONE; 4]);

    /// Returns the representatives below `p`, with all carries propagated.
    #[inline(always)]
    fn to_canonical(self) -> Self {
        let offset = Lanes::splat(M::OFFSET);
        let (mut shifted, mut limbs) = (self.0, self.0);
        shifted[0] = shifted[0] + offset;
        let quotient = propagate_carries::<M>(shifted)[4] >> M::TOP_BITS;
        limbs[0] = limbs[0].add_low_product(quotient, offset);
        limbs = propagate_carries::<M>(limbs);
        limbs[4] = keep_low_bits(limbs[4], M::TOP_BITS);
        Self::from_limbs(limbs)
    }

    /// Returns the representatives below `p`.
    #[inline(always)]
    pub(super) fn to_integers(self) -> [U256; 8] {
        let limbs = self.to_canonical().0;
        let mut words = [[0; 8]; 4];
        for (word, lanes) in (0..).zip(&mut words) {
            let (limb, skipped) = (word as usize, word * (64 - M::RADIX_BITS));
            *lanes =
                (limbs[limb] >> skipped | limbs[limb + 1] << (M::RADIX_BITS - skipped)).to_array();
        }
        std::array::from_fn(|lane| U256::from_words(words.map(|word| word[lane])))
    }

    /// Returns the mask of the lanes whose representative below `p` is odd.
    #[inline(always)]
    pub(super) fn find_odd(self) -> u8 {
        keep_low_bits(self.to_canonical().0[0], 1).compare_equal(Lanes::splat(1))
    }

    #[inline(always)]
    pub(super) fn negate_lanes(self, mask: u8) -> Self {
        self.blend_with((-self).reduce_limbs(), mask)
    }

    #[inline(always)]
    pub(super) fn multiply_reduced(self, other: Self) -> Self {
        (self * other).reduce_limbs()
    }

    /// Returns `self^(2^count)·factor`, the step of an addition chain.
    #[inline(always)]
    pub(super) fn square_and_multiply(self, count: u32, factor: Self) -> Self {
        super::lanes::run_vectorized(
            #[inline(always)]
            || {
                let mut power = self;
                for _ in 0..count {
                    // A product has no negative limb, so it needs no multiple of `p`.
                    power = Self::from_limbs(M::carry_limbs(power.square_lanes().0));
                }
                power.multiply_reduced(factor)
            },
        )
    }

    #[inline(always)]
    pub(super) fn square_lanes(self) -> Unreduced<M> {
        let mut columns = Columns::ZERO;
        for right in 1..LIMB_COUNT {
            for left in 0..right {
                columns.add_product(left + right, self.0[left], self.0[right]);
            }
        }
        for column in 0..2 * LIMB_COUNT {
            columns.low[column] = columns.low[column] << 1;
            columns.high[column] = columns.high[column] << 1;
        }
        for limb in 0..LIMB_COUNT {
            columns.add_product(2 * limb, self.0[limb], self.0[limb]);
        }
        columns.fold_product()
    }
}

/// The column sums of a schoolbook product. Separate sums for the low and the high halves keep the
/// dependency chains short.
struct Columns {
    low: [Lanes; 2 * LIMB_COUNT],
    high: [Lanes; 2 * LIMB_COUNT],
}

impl Columns {
    const ZERO: Self = Self { low: [Lanes::splat(0); 10], high: [Lanes::splat(0); 10] };

    #[inline(always)]
    fn add_product(&mut self, column: usize, left: Lanes, right: Lanes) {
        self.low[column] = self.low[column].add_low_product(left, right);
        self.high[column + 1] = self.high[column + 1].add_high_product(left, right);
    }

    #[inline(always)]
    fn fold_product<M: Modulus>(mut self) -> Unreduced<M> {
        for column in 1..2 * LIMB_COUNT {
            self.low[column] = self.low[column] + (self.high[column] << (52 - M::RADIX_BITS));
        }
        Elements::from_limbs(M::fold_columns(&self.low))
    }
}

impl<M: Modulus> Mul for Reduced<M> {
    type Output = Unreduced<M>;

    #[inline(always)]
    fn mul(self, other: Self) -> Unreduced<M> {
        let mut columns = Columns::ZERO;
        map_limbs!(left => map_limbs!(right => {
            columns.add_product(left + right, self.0[left], other.0[right]);
        }));
        columns.fold_product()
    }
}

impl<M: Modulus, const LEFT: bool, const RIGHT: bool> Add<Elements<M, RIGHT>>
    for Elements<M, LEFT>
{
    type Output = Unreduced<M>;

    #[inline(always)]
    fn add(self, other: Elements<M, RIGHT>) -> Unreduced<M> {
        Elements::from_limbs(map_limbs!(limb => self.0[limb] + other.0[limb]))
    }
}

impl<M: Modulus, const LEFT: bool, const RIGHT: bool> Sub<Elements<M, RIGHT>>
    for Elements<M, LEFT>
{
    type Output = Unreduced<M>;

    #[inline(always)]
    fn sub(self, other: Elements<M, RIGHT>) -> Unreduced<M> {
        Elements::from_limbs(map_limbs!(limb => self.0[limb] - other.0[limb]))
    }
}

impl<M: Modulus, const IS_REDUCED: bool> Neg for Elements<M, IS_REDUCED> {
    type Output = Unreduced<M>;

    #[inline(always)]
    fn neg(self) -> Unreduced<M> {
        Elements::from_limbs(map_limbs!(limb => Lanes::splat(0) - self.0[limb]))
    }
}
