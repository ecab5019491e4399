//! The elements of both prime fields. Everything without `vartime` runs in constant time.

use std::ops::{Add, Mul, Neg, Sub};

use k256::elliptic_curve::bigint::U256;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use super::limbs::{Limbs, add_limbs, multiply_limbs, scale_limbs, square_limbs, subtract_limbs};
use crate::group::division_steps::{DivisionSteps, compute_round_factor};

/// An element of the field of the prime that divides `2^256 - WRAP`, as any integer below `2^256`.
#[derive(Clone, Copy)]
pub(crate) struct Element<const WRAP: u64>(pub(super) Limbs);

impl<const WRAP: u64> Element<WRAP> {
    /// `2^256 - WRAP` is the prime or its double.
    pub(super) const PRIME: U256 =
        U256::from_u64(WRAP).wrapping_neg().shr_vartime(WRAP.trailing_zeros());
    pub(super) const ZERO: Self = Self([0; 4]);
    pub(super) const ONE: Self = Self([1, 0, 0, 0]);

    pub(super) const fn from_integer(value: U256) -> Self {
        Self(value.to_words())
    }

    /// Returns `None` unless `value` is below the prime.
    pub(super) fn from_canonical_vartime(value: U256) -> Option<Self> {
        value.cmp_vartime(&Self::PRIME).is_lt().then_some(Self::from_integer(value))
    }

    /// Returns the representative below the prime. `2^256` is below 3 times either prime.
    pub(super) fn to_integer(self) -> U256 {
        let mut value = self;
        for _ in 0..=WRAP.trailing_zeros() {
            let (mut difference, mut has_borrow) = (value, false);
            for (limb, prime_limb) in difference.0.iter_mut().zip(Self::PRIME.to_words()) {
                (*limb, has_borrow) = limb.borrowing_sub(prime_limb, has_borrow);
            }
            value.conditional_assign(&difference, Choice::from(u8::from(!has_borrow)));
        }
        U256::from_words(value.0)
    }

    pub(super) fn is_zero(self) -> Choice {
        self.to_integer().to_words().into_iter().fold(0, |bits, limb| bits | limb).ct_eq(&0)
    }

    pub(super) fn is_odd(self) -> bool {
        self.to_integer().as_words()[0] & 1 == 1
    }

    #[inline(always)]
    pub(super) fn square_value(&self) -> Self {
        Self(square_limbs::<WRAP>(&self.0))
    }

    #[inline(always)]
    pub(super) fn scale_value(&self, factor: u64) -> Self {
        Self(scale_limbs::<WRAP>(&self.0, factor))
    }

    /// The same as `*`, in a call, which keeps code outside the point formulas small.
    #[inline(never)]
    pub(super) fn multiply_by(&self, other: &Self) -> Self {
        *self * other
    }

    /// Inverts a nonzero element.
    pub(super) fn invert_vartime(self) -> Self {
        let round_factor = const { Self::from_integer(compute_round_factor(Self::PRIME)) };
        let mut steps = DivisionSteps::new(&Self::PRIME, &self.to_integer());
        // `coefficients[0] · scale · self` is `f` modulo the prime, and likewise for the second and `g`.
        let (mut coefficients, mut scale) = ([Self::ZERO, Self::ONE], Self::ONE);
        while let Some(transition) = steps.run_round() {
            coefficients = transition.map(|row| {
                let [first, second] = [0, 1].map(|column| {
                    let term = coefficients[column].scale_value(row[column].unsigned_abs());
                    if row[column] < 0 { -term } else { term }
                });
                first + second
            });
            scale = scale.multiply_by(&round_factor);
        }
        let inverse = coefficients[0].multiply_by(&scale);
        if steps.is_divisor_negative() { -inverse } else { inverse }
    }
}

/// Inverts `values` with one call of `invert`, whose operand is nonzero. Zero maps to zero.
pub(super) fn invert_batch<const WRAP: u64>(
    values: &mut [Element<WRAP>],
    invert: fn(Element<WRAP>) -> Element<WRAP>,
) {
    let replace_zero =
        |value: &Element<WRAP>| Element::conditional_select(value, &Element::ONE, value.is_zero());
    let mut product = Element::ONE;
    let mut prefixes = smallvec::SmallVec::<[_; 8]>::with_capacity(values.len());
    for value in &*values {
        prefixes.push(product);
        product = product.multiply_by(&replace_zero(value));
    }
    let mut inverse = invert(product);
    for (value, prefix) in values.iter_mut().zip(prefixes).rev() {
        let result = inverse.multiply_by(&prefix);
        inverse = inverse.multiply_by(&replace_zero(value));
        *value = Element::conditional_select(&result, value, value.is_zero());
    }
}

/// `N` bases of one exponentiation. Their chains of squarings overlap in the processor.
#[derive(Clone, Copy)]
pub(super) struct Powers<const WRAP: u64, const N: usize>(pub(super) [Element<WRAP>; N]);

impl<const WRAP: u64, const N: usize> Powers<WRAP, N> {
    /// Returns `self^(2^count)·factor`, the step of an addition chain.
    #[inline(never)]
    pub(super) fn square_and_multiply(mut self, count: u32, factor: Self) -> Self {
        for _ in 0..count {
            for index in 0..N {
                self.0[index] = self.0[index].square_value();
            }
        }
        Self(std::array::from_fn(|index| self.0[index].multiply_by(&factor.0[index])))
    }
}

impl<const WRAP: u64> ConditionallySelectable for Element<WRAP> {
    #[inline(always)]
    fn conditional_select(first: &Self, second: &Self, choice: Choice) -> Self {
        Self(std::array::from_fn(|limb| {
            u64::conditional_select(&first.0[limb], &second.0[limb], choice)
        }))
    }
}

impl<const WRAP: u64> Add for Element<WRAP> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(add_limbs::<WRAP>(&self.0, &other.0))
    }
}

impl<const WRAP: u64> Sub for Element<WRAP> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(subtract_limbs::<WRAP>(&self.0, &other.0))
    }
}

impl<const WRAP: u64> Neg for Element<WRAP> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl<const WRAP: u64> Mul<&Self> for Element<WRAP> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: &Self) -> Self {
        Self(multiply_limbs::<WRAP>(&self.0, &other.0))
    }
}
