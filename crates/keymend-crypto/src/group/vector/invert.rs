//! Variable-time inversion of 8 lanes.

use k256::elliptic_curve::bigint::U256;

use super::{
    curve::VectorCurve,
    field::{LIMB_COUNT, Reduced, Unreduced},
    lanes::Lanes,
};
use crate::group::division_steps::{DivisionSteps, compute_round_factor};

/// Inverts 8 public elements with one inversion of their product. Zero maps to zero.
#[inline(always)]
pub(super) fn invert_lanes_vartime<C: VectorCurve>(values: Reduced<C>) -> Reduced<C> {
    let zero_mask = values.to_unreduced().find_zeros();
    let mut product = values.blend_with(Reduced::ONE, zero_mask);
    // In each lane, the product of the other lanes; or zero, where the value is zero.
    let mut cofactors = Reduced::ONE.blend_with(values, zero_mask);
    for distance in [1, 2, 4] {
        let others =
            product.permute_lanes(product, std::array::from_fn(|lane| lane as u64 ^ distance));
        cofactors = cofactors.multiply_reduced(others);
        product = product.multiply_reduced(others);
    }
    invert_integer::<C>(&product.to_integers()[0]).multiply_reduced(cofactors)
}

/// Returns the inverse of the nonzero `value` in every lane.
#[inline(always)]
fn invert_integer<C: VectorCurve>(value: &U256) -> Reduced<C> {
    let round_factor = const { Reduced::<C>::from_pattern([compute_round_factor(C::PRIME); 4]) };
    let mut steps = DivisionSteps::new(&C::PRIME, value);
    // (d, e, d, e), with the invariants d·value = f and e·value = g modulo the prime.
    let mut coefficients =
        const { Reduced::from_pattern([U256::ZERO, U256::ONE, U256::ZERO, U256::ONE]) };
    while let Some(transition) = steps.run_round() {
        let mut entries = [Lanes::splat(0); LIMB_COUNT];
        entries[0] = Lanes::from_array(std::array::from_fn(|lane| {
            transition.as_flattened()[lane % 4] as u64
        }));
        let terms = Unreduced::from_limbs(entries).reduce_limbs().multiply_reduced(round_factor)
            * coefficients;
        coefficients =
            (terms.shuffle_lanes([0, 2, 0, 2]) + terms.shuffle_lanes([1, 3, 1, 3])).reduce_limbs();
    }
    coefficients
        .shuffle_lanes([0; 4])
        .negate_lanes(u8::from(steps.is_divisor_negative()).wrapping_neg())
}
