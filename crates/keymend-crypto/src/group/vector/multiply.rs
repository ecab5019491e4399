//! Scalar multiplication: Straus's method with signed radix-16 digits, two points at a time.
//!
//! One loop serves every case. A fixed point only supplies more tables with fewer digits each,
//! which removes almost all doublings.

use std::hint::black_box;

use smallvec::SmallVec;
use subtle::{Choice, ConditionallySelectable};
use zeroize::ZeroizeOnDrop;

use super::{
    curve::{AddendPair, PointPair, SECOND_HALF, VectorCurve},
    field::map_limbs,
    lanes::{Lanes, run_vectorized},
};

pub(super) const WINDOW_BITS: usize = 4;
const DIGIT_COUNT: usize = 256 / WINDOW_BITS;
pub(super) const MAX_DIGIT: usize = 1 << (WINDOW_BITS - 1);

/// The digits that each point of a [`Table`] covers. With 4, a table has 20 KiB.
const DIGITS_PER_TABLE_POINT: usize = 4;

const ROW_COUNT: usize = DIGIT_COUNT / (2 * DIGITS_PER_TABLE_POINT);

/// The digits of a scalar, from -8 to 8, least significant first.
#[derive(ZeroizeOnDrop)]
pub(crate) struct Digits(pub(super) [i8; DIGIT_COUNT]);

impl Digits {
    /// Recodes a little-endian `magnitude` below `2^255` in constant time.
    pub(super) fn new(magnitude: &[u8; 32], is_negative: Choice) -> Self {
        let mut digits = Self([0; DIGIT_COUNT]);
        let (sign, mut carry) = (i8::conditional_select(&1, &-1, is_negative), 0);
        for (position, digit) in digits.0.iter_mut().enumerate() {
            let nibble =
                (magnitude[position / 2] >> (position % 2 * WINDOW_BITS) & 0xf) as i8 + carry;
            carry = (nibble + 7) >> WINDOW_BITS;
            *digit = (nibble - (carry << WINDOW_BITS)) * sign;
        }
        digits
    }

    /// Returns the digits of `a` and `b` in `a + 16·b`, each zero at every odd position.
    pub(super) fn split_by_parity(&self) -> [Self; 2] {
        [0, 1].map(|parity| {
            Self(std::array::from_fn(
                |position| if position % 2 == 0 { self.0[position + parity] } else { 0 },
            ))
        })
    }
}

/// The multiples 1 to 8 of a pair of points.
pub(crate) struct Multiples<C>([AddendPair<C>; MAX_DIGIT]);

impl<C: VectorCurve> Multiples<C> {
    #[inline(always)]
    fn new(mut points: PointPair<C>) -> Self {
        let mut multiples = [C::prepare_addends(points); MAX_DIGIT];
        for offset in 1..MAX_DIGIT {
            points = C::add_pair(points, multiples[0]);
            multiples[offset] = C::prepare_addends(points);
        }
        Self(multiples)
    }

    #[inline(always)]
    fn get_entry_vartime(&self, digit: i8) -> &AddendPair<C> {
        let offset = usize::from(digit.unsigned_abs()).wrapping_sub(1);
        self.0.get(offset).unwrap_or(&C::IDENTITY_ADDEND)
    }

    #[inline(always)]
    fn select_vartime(&self, [first, second]: [i8; 2]) -> AddendPair<C> {
        let addends =
            self.get_entry_vartime(first).blend_with(*self.get_entry_vartime(second), SECOND_HALF);
        apply_signs(addends, [first, second])
    }

    /// Reads every entry, so that neither an address nor a branch depends on `digits`.
    #[inline(always)]
    fn select_secret(&self, digits: [i8; 2]) -> AddendPair<C> {
        let [first, second] = [digits[0].unsigned_abs().into(), digits[1].unsigned_abs().into()];
        let magnitudes = Lanes::splat(first).blend_with(Lanes::splat(second), SECOND_HALF);
        let (zero, ones) = (Lanes::splat(0), Lanes::splat(u64::MAX));
        let mut limbs = [zero; 5];
        for magnitude in 0..=MAX_DIGIT {
            let entry = self.get_entry_vartime(magnitude as i8);
            // `black_box` keeps the compiler from turning the selection into a masked load.
            let mask = black_box(
                zero.blend_with(ones, magnitudes.compare_equal(Lanes::splat(magnitude as u64))),
            );
            limbs = map_limbs!(limb => limbs[limb] | (entry.0[limb] & mask));
        }
        apply_signs(AddendPair::from_limbs(limbs), digits)
    }
}

#[inline(always)]
fn apply_signs<C: VectorCurve>(addends: AddendPair<C>, [first, second]: [i8; 2]) -> AddendPair<C> {
    let mask = (first >> 7) as u8 & !SECOND_HALF | (second >> 7) as u8 & SECOND_HALF;
    addends.blend_with(C::negate_addends(addends), black_box(mask))
}

/// The multiples of `2^(16j)·P` for a fixed point `P` and each `j` below 16.
pub(crate) struct Table<C>(Vec<Multiples<C>>);

impl<C: VectorCurve> Table<C> {
    /// Both halves of `point` hold `P`.
    pub(super) fn new(point: PointPair<C>) -> Self {
        run_vectorized(
            #[inline(always)]
            || {
                let mut points =
                    point.blend_with(shift_windows(point, DIGITS_PER_TABLE_POINT), SECOND_HALF);
                let mut rows = Vec::with_capacity(ROW_COUNT);
                for _ in 0..ROW_COUNT {
                    rows.push(Multiples::new(points));
                    points = shift_windows(points, 2 * DIGITS_PER_TABLE_POINT);
                }
                Self(rows)
            },
        )
    }

    fn list_terms<'a>(&'a self, digits: &'a Digits) -> impl Iterator<Item = Term<'a, C>> {
        self.0.iter().zip(digits.0.chunks_exact(2 * DIGITS_PER_TABLE_POINT)).map(
            |(multiples, digits)| Term {
                multiples,
                digits: digits.split_at(DIGITS_PER_TABLE_POINT).into(),
            },
        )
    }
}

/// A pair of points, each with its digits.
struct Term<'a, C> {
    multiples: &'a Multiples<C>,
    digits: [&'a [i8]; 2],
}

impl<C: VectorCurve> Term<'_, C> {
    /// A client's table is rarely in the cache, and the main loop would wait for each entry in turn.
    #[inline(always)]
    fn prefetch_entries_vartime(&self) {
        for digit in self.digits.into_iter().flatten() {
            self.multiples.get_entry_vartime(*digit).0.iter().for_each(Lanes::prefetch_line);
        }
    }
}

/// Multiplies by `16^window_count`.
#[inline(always)]
pub(super) fn shift_windows<C: VectorCurve>(
    mut points: PointPair<C>,
    window_count: usize,
) -> PointPair<C> {
    for _ in 0..WINDOW_BITS * window_count {
        points = C::double_pair(points);
    }
    points
}

/// Returns the sum of the products with the `fixed` and the `variable` points, in both halves.
///
/// If `IS_SECRET`, it runs in constant time with respect to the scalars.
pub(super) fn sum_products<C: VectorCurve, const IS_SECRET: bool, const N: usize>(
    fixed: [(&C::Scalar, &Table<C>); N],
    variable: &[(C::Scalar, PointPair<C>)],
) -> PointPair<C> {
    let fixed = fixed.map(|(scalar, table)| (C::recode_scalar(scalar), table));
    sum_terms::<C, IS_SECRET>(&fixed, variable)
}

fn sum_terms<C: VectorCurve, const IS_SECRET: bool>(
    fixed: &[(Digits, &Table<C>)],
    variable: &[(C::Scalar, PointPair<C>)],
) -> PointPair<C> {
    run_vectorized(
        #[inline(always)]
        || {
            let pairs = C::recode_terms(variable);
            let mut multiples = SmallVec::<[_; 2]>::new();
            let mut terms = SmallVec::<[_; 2 * ROW_COUNT]>::new();
            fixed.iter().for_each(|(digits, table)| terms.extend(table.list_terms(digits)));
            if !IS_SECRET {
                terms.iter().for_each(Term::prefetch_entries_vartime);
            }
            multiples.reserve_exact(pairs.len());
            for (_, points) in &pairs {
                multiples.push(Multiples::new(*points));
            }
            let fixed_count = terms.len();
            terms.extend(pairs.iter().zip(&multiples).map(|((digits, _), multiples)| Term {
                multiples,
                digits: digits.each_ref().map(|digits| &digits.0[..C::WINDOW_COUNT]),
            }));
            let window_count =
                if pairs.is_empty() { DIGITS_PER_TABLE_POINT } else { C::WINDOW_COUNT };
            let mut sum = C::IDENTITY;
            for window in (0..window_count).rev() {
                let first_active = if window < DIGITS_PER_TABLE_POINT { 0 } else { fixed_count };
                for Term { multiples, digits: [first, second] } in &terms[first_active..] {
                    let digits = [first[window], second[window]];
                    if !IS_SECRET && digits == [0, 0] {
                        continue;
                    }
                    let addends = if IS_SECRET {
                        multiples.select_secret(digits)
                    } else {
                        multiples.select_vartime(digits)
                    };
                    sum = C::add_pair(sum, addends);
                }
                sum = shift_windows(sum, window.min(1));
            }
            C::add_pair(sum, C::prepare_addends(sum.permute_lanes(sum, [4, 5, 6, 7, 0, 1, 2, 3])))
        },
    )
}
