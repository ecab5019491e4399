//! Compares the field with big-integer arithmetic, and the groups with the library back end.

use k256::elliptic_curve::bigint::{NonZero, U256};
use rand_chacha::ChaCha8Rng;
use rand_core::Rng;

use super::{
    Ed25519, Secp256k1,
    curve::VectorCurve,
    edwards::Edwards,
    field::{Elements, Limbs, Reduced, Unreduced},
    invert::invert_lanes_vartime,
    is_supported,
    koblitz::Koblitz,
    lanes::{Lanes, run_vectorized},
};
use crate::group::comparison::{list_comparisons, run_with_seeds};

/// Draws limbs that are mostly at or near the given `bounds`, where carry errors occur.
fn generate_limbs(rng: &mut ChaCha8Rng, bounds: impl Fn(usize) -> [i64; 4]) -> Limbs {
    std::array::from_fn(|limb| {
        let [minimum, first, second, maximum] = bounds(limb);
        Lanes::from_array(std::array::from_fn(|_| {
            let choice = rng.next_u32() as usize;
            let value = match [minimum, first, second, maximum].get(choice % 5) {
                Some(bound) => bound + (choice / 5 % 3) as i64 - 1,
                None => minimum + (rng.next_u64() % maximum.abs_diff(minimum)) as i64,
            };
            value.clamp(minimum, maximum) as u64
        }))
    })
}

fn get_prime_limb<C: VectorCurve>(limb: usize) -> i64 {
    let bit_count = if limb == 4 { C::TOP_BITS } else { C::RADIX_BITS };
    (1 << bit_count) - if limb == 0 { C::OFFSET as i64 } else { 1 }
}

/// Evaluates signed `limbs` modulo the prime with big integers.
fn evaluate_limbs<C: VectorCurve>(limbs: &Limbs) -> [U256; 8] {
    let prime = NonZero::new(C::PRIME).unwrap();
    std::array::from_fn(|lane| {
        limbs.iter().rev().fold(U256::ZERO, |sum, limb| {
            let value = limb.to_array()[lane] as i64;
            let shifted = sum.mul_mod_vartime(&U256::from_u64(1 << C::RADIX_BITS), &prime);
            let magnitude = U256::from_u64(value.unsigned_abs());
            if value < 0 {
                shifted.sub_mod(&magnitude, &prime)
            } else {
                shifted.add_mod(&magnitude, &prime)
            }
        })
    })
}

fn compare_field<C: VectorCurve>(rng: &mut ChaCha8Rng) {
    let prime = NonZero::new(C::PRIME).unwrap();
    // The formulas rely on the bounds that the curve modules state.
    let (slack, product_bound) =
        if C::RADIX_BITS == 51 { (1 << 18, 1 << 59) } else { (1 << 12, 11 << 52) };
    for _ in 0..2000 {
        let [left, right]: [Reduced<C>; 2] = [(); 2].map(|()| {
            Elements::from_limbs(generate_limbs(rng, |limb| {
                let (limit, prime_limb) =
                    (get_prime_limb::<C>(limb.max(1)), get_prime_limb::<C>(limb));
                [0, prime_limb, limit, (limit + slack).min((1 << 52) - 1)]
            }))
        });
        let wide = Unreduced::<C>::from_limbs(generate_limbs(rng, |limb| {
            [1 - (1 << 62), 0, get_prime_limb::<C>(limb), (1 << 62) - 1]
        }));
        run_vectorized(|| {
            assert_eq!(left.to_integers(), evaluate_limbs::<C>(&left.0));
            assert_eq!(
                Reduced::<C>::from_integers(&left.to_integers()).to_integers(),
                left.to_integers()
            );
            assert_eq!(wide.reduce_limbs().to_integers(), evaluate_limbs::<C>(&wide.0));
            for values in [left, left.blend_with(Reduced::ONE, 0xfe)] {
                assert_eq!(
                    invert_lanes_vartime(values).to_integers(),
                    C::invert_lanes(values).to_integers()
                );
            }
            for (product, factor) in [(left * right, right), (left.square_lanes(), left)] {
                let (first, second) = (left.to_integers(), factor.to_integers());
                let expected =
                    std::array::from_fn(|lane| first[lane].mul_mod_vartime(&second[lane], &prime));
                assert_eq!(product.reduce_limbs().to_integers(), expected);
                assert!(
                    product
                        .0
                        .iter()
                        .flat_map(|limb| limb.to_array())
                        .all(|limb| limb < product_bound)
                );
            }
        });
    }
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn match_big_integers_at_limb_bounds() {
    assert!(is_supported(), "the test needs AVX-512 IFMA");
    run_with_seeds([compare_field::<Edwards>, compare_field::<Koblitz>]);
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn match_library_back_end() {
    assert!(is_supported(), "the test needs AVX-512 IFMA");
    std::thread::scope(|scope| {
        for comparison in list_comparisons::<Ed25519, Secp256k1>() {
            scope.spawn(move || run_with_seeds(comparison));
        }
    });
}
