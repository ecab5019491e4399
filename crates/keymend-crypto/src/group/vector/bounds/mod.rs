//! Proves the limb bounds, by compiling the back end's source files again over symbolic lanes.
//!
//! For all operands within the bounds of their types, each operation must satisfy three conditions:
//!
//! 1. No lane overflows. [`lanes`] asserts this.
//! 2. The result is within the bounds of its type. By induction, so is every intermediate value of
//!    a scalar multiplication, which only selects among results and passes them to these operations.
//! 3. The result modulo the prime does not depend on any carry. So no bit is lost, and IFMA
//!    truncates no operand whose high bits matter.
//!
//! The proof runs on any x86-64 processor. See journal/vector-arithmetic-checks.md.

#![allow(dead_code, clippy::duplicate_mod)]

#[path = "../curve.rs"]
mod curve;
#[path = "../edwards.rs"]
mod edwards;
#[path = "../field.rs"]
mod field;
#[path = "../koblitz.rs"]
mod koblitz;
#[path = "../koblitz_batch.rs"]
mod koblitz_batch;
mod lanes;
#[path = "../multiply.rs"]
mod multiply;

use std::{array, panic, thread};

use k256::elliptic_curve::bigint::{NonZero, U256};

use self::{
    curve::{PointPair, VectorCurve},
    edwards::Edwards,
    field::{Elements, LIMB_COUNT, Reduced, Unreduced},
    koblitz::Koblitz,
    koblitz_batch::Points,
    lanes::{Lane, Lanes, RUN, Run, get_run},
};
use super::LANE_COUNT;
use crate::{PointBytes, group::Scalar};

fn build_generator_table<C>(_: &PointBytes) -> multiply::Table<C> {
    unreachable!("the proof uses no table")
}

/// The inclusive range of each limb.
type Bounds = [[i128; 2]; LIMB_COUNT];

/// The bounds that [`Unreduced`] states.
const UNREDUCED_BOUNDS: Bounds = [[1 - (1 << 62), (1 << 62) - 1]; LIMB_COUNT];

/// Returns the bounds that [`Reduced`] states. They imply a value below `2p`.
fn get_reduced_bounds<C: VectorCurve>() -> Bounds {
    array::from_fn(|limb| {
        let bit_count = if limb == LIMB_COUNT - 1 { C::TOP_BITS } else { C::RADIX_BITS };
        [0, ((1 << bit_count) + (1 << 18)).min(1 << 52) - 1]
    })
}

/// Returns the limit of a product's limbs that the module of the curve states.
fn get_product_limit<C: VectorCurve>() -> i128 {
    if C::Scalar::COFACTOR == 8 { 1 << 59 } else { 11 << 52 }
}

/// A coordinate is at most a sum or a difference of two products.
fn get_point_bounds<C: VectorCurve>() -> Bounds {
    [[-2 * get_product_limit::<C>(), 2 * get_product_limit::<C>()]; LIMB_COUNT]
}

/// Returns all values within `bounds`. Different `names` give independent operands.
fn create_operand<C: VectorCurve, const IS_REDUCED: bool>(
    name: u8,
    bounds: Bounds,
) -> Elements<C, IS_REDUCED> {
    Elements::from_limbs(array::from_fn(|limb| {
        let [minimum, maximum] = bounds[limb];
        Lanes(array::from_fn(|lane| {
            Lane::create_variable(minimum, maximum, &[&[name, limb as u8, lane as u8]])
        }))
    }))
}

fn create_reduced<C: VectorCurve>(name: u8) -> Reduced<C> {
    create_operand(name, get_reduced_bounds::<C>())
}

fn create_points<C: VectorCurve>() -> PointPair<C> {
    create_operand(u8::MAX, get_point_bounds::<C>())
}

/// Returns the residue of the value in each lane.
fn evaluate_elements<C: VectorCurve, const IS_REDUCED: bool>(
    elements: Elements<C, IS_REDUCED>,
) -> [U256; LANE_COUNT] {
    let (prime, radix) = (get_run().prime, U256::from_u64(1 << C::RADIX_BITS));
    array::from_fn(|lane| {
        elements.0.iter().rev().fold(U256::ZERO, |sum, limb| {
            sum.mul_mod_vartime(&radix, &prime).add_mod(&limb.0[lane].get_residue(), &prime)
        })
    })
}

fn assert_within<C, const IS_REDUCED: bool>(elements: &Elements<C, IS_REDUCED>, bounds: Bounds) {
    for (limb, (lanes, [lowest, highest])) in elements.0.iter().zip(bounds).enumerate() {
        for Lane { minimum, maximum, .. } in lanes.0 {
            assert!(
                lowest <= minimum && maximum <= highest,
                "limb {limb} is in {minimum}..={maximum}, outside {lowest}..={highest}"
            );
        }
    }
}

/// Proves the three conditions for `operation`, with every outcome of its comparisons in each lane.
fn prove_operation<C: VectorCurve, const IS_REDUCED: bool, const N: usize>(
    name: &str,
    bounds: Bounds,
    operation: impl Fn() -> [Elements<C, IS_REDUCED>; N] + Send,
) {
    println!("{name} on {:?}", C::Scalar::CURVE);
    let prove = move || {
        let prime = NonZero::new(C::PRIME).unwrap();
        for first_outcome in (0..).step_by(LANE_COUNT) {
            let [first, second] = [0, 1].map(|carry_seed| {
                RUN.set(Some(Run { prime, carry_seed, first_outcome, comparison_count: 0 }));
                let results = operation();
                results.iter().for_each(|result| assert_within(result, bounds));
                results.map(evaluate_elements)
            });
            assert!(first == second, "the result of {name} depends on a carry");
            if first_outcome + LANE_COUNT as u32 >= 1 << get_run().comparison_count {
                return;
            }
        }
    };
    // The formulas are inlined, and a symbolic lane is 10 times as large as a real one.
    let builder = thread::Builder::new().stack_size(256 << 20);
    let result =
        thread::scope(|scope| builder.spawn_scoped(scope, prove).expect("a thread starts").join());
    result.unwrap_or_else(|payload| panic::resume_unwind(payload));
}

fn prove_field<C: VectorCurve>() {
    let product_bounds = [[0, get_product_limit::<C>() - 1]; LIMB_COUNT];
    prove_operation("products", product_bounds, || {
        let (left, right) = (create_reduced::<C>(0), create_reduced(1));
        let products = [left * right, left.square_lanes()];
        for (product, factor) in products.into_iter().zip([right, left]) {
            let [left, factor] = [left, factor].map(evaluate_elements);
            let expected =
                array::from_fn(|lane| left[lane].mul_mod_vartime(&factor[lane], &get_run().prime));
            assert!(evaluate_elements(product) == expected, "the product is incorrect");
        }
        products
    });
    prove_operation("reduce_limbs", get_reduced_bounds::<C>(), || {
        let operand: Unreduced<C> = create_operand(0, UNREDUCED_BOUNDS);
        let reduced = operand.reduce_limbs();
        assert!(evaluate_elements(reduced) == evaluate_elements(operand), "the value changed");
        // The canonical form discards a multiple of `p`, so only condition 1 applies to it.
        let _ = (operand.find_zeros(), create_reduced::<C>(1).find_odd());
        [reduced]
    });
}

fn prove_formulas<C: VectorCurve>() {
    let (point_bounds, reduced_bounds) = (get_point_bounds::<C>(), get_reduced_bounds::<C>());
    let points = create_points::<C>;
    let addends = || create_reduced::<C>(0);
    prove_operation("double_pair", point_bounds, || [C::double_pair(points())]);
    prove_operation("add_pair", point_bounds, || [C::add_pair(points(), addends())]);
    prove_operation("negate_pair", point_bounds, || [C::negate_pair(points())]);
    prove_operation("initial points", point_bounds, || [C::IDENTITY, addends().to_unreduced()]);
    prove_operation("recode_terms", point_bounds, || {
        [C::recode_terms(&[(1.into(), points())])[0].1]
    });
    prove_operation("is_identity", point_bounds, || -> [PointPair<C>; 0] {
        C::is_identity(points());
        []
    });
    prove_operation("addends", reduced_bounds, || {
        [C::IDENTITY_ADDEND, C::prepare_addends(points()), C::negate_addends(addends())]
    });
    prove_operation("invert_lanes", reduced_bounds, || [C::invert_lanes(addends())]);
    // `odd_mask` is only combined with comparisons, whose outcomes are enumerated.
    prove_operation("decompress_lanes", reduced_bounds, || C::decompress_lanes(addends(), 0).0);
}

#[test]
fn prove_limb_bounds_on_edwards25519() {
    prove_field::<Edwards>();
    prove_formulas::<Edwards>();
}

#[test]
fn prove_limb_bounds_on_secp256k1() {
    prove_field::<Koblitz>();
    prove_formulas::<Koblitz>();
    let bounds = get_reduced_bounds::<Koblitz>();
    prove_operation("add_points", bounds, || {
        let mut points = Points([0, 1, 2].map(create_reduced));
        points.add_points(&Points([3, 4, 5].map(create_reduced)));
        points.0
    });
    prove_operation("double_points", bounds, || {
        let mut points = Points([0, 1, 2].map(create_reduced));
        points.double_points();
        points.0
    });
}

#[test]
#[should_panic(expected = "lane overflow")]
fn reject_a_sum_of_too_many_products() {
    prove_operation("sum", get_reduced_bounds::<Edwards>(), || {
        [(create_reduced::<Edwards>(0) * create_reduced(1)).scale_lanes([-21; 4]).reduce_limbs()]
    });
}

#[test]
#[should_panic(expected = "depends on a carry")]
fn reject_a_product_of_unreduced_limbs() {
    prove_operation("product", get_reduced_bounds::<Edwards>(), || {
        let sum = create_reduced::<Edwards>(0) + create_reduced::<Edwards>(1);
        [Reduced::<Edwards>::from_limbs(sum.0).multiply_reduced(create_reduced(2))]
    });
}
