//! Compares the field with big-integer arithmetic, and the groups with the library back end.

use k256::elliptic_curve::bigint::{NonZero, U256};
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use super::{
    Vectorized,
    curve::VectorCurve,
    edwards::Edwards,
    field::{Elements, Limbs, Reduced, Unreduced},
    invert::invert_lanes_vartime,
    is_supported,
    koblitz::Koblitz,
    lanes::{Lanes, run_vectorized},
};
use crate::{
    Curve, PointBytes,
    group::{Group, Scalar, library, library::tests::list_scalars},
};

/// Runs a test for both curves, with several seeds.
fn run_with_seeds(tests: [fn(&mut ChaCha8Rng); 2]) {
    assert!(is_supported(), "the test needs AVX-512 IFMA");
    for seed in 2..5 {
        println!("seed {seed}");
        tests.iter().for_each(|test| test(&mut ChaCha8Rng::seed_from_u64(seed)));
    }
}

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
    run_with_seeds([compare_field::<Edwards>, compare_field::<Koblitz>]);
}

/// Runs every group operation, on operands that include the identity and equal and opposite points.
fn run_operations<G: Group>(scalars: &[G::Scalar]) -> Vec<(PointBytes, bool)> {
    let points: Vec<_> = scalars.iter().map(G::multiply_generator).collect();
    let mut results = points.clone();
    for (offset, (scalar, point)) in scalars.iter().zip(&points).enumerate() {
        let other_offset = offset * 7 % scalars.len();
        let (other_scalar, other_point) = (scalars[other_offset], points[other_offset]);
        let terms =
            [(*scalar, other_point), (other_scalar, -*point), (*scalar, *point), (*scalar, *point)];
        results.extend([
            *point + other_point,
            *point + *point,
            *point + -*point,
            G::combine_vartime(&terms[..offset % 5]),
            G::combine_with_generator_vartime(&other_scalar, scalar, &other_point),
            G::prepare_combination(other_point)(&other_scalar, scalar),
        ]);
        results.extend(G::multiply_points(&terms.repeat(2)[..1 + offset % 6]));
    }
    let encodings = G::encode_points(&results);
    assert!(G::encode_points_vartime(&results) == encodings);
    encodings.into_iter().zip(results.iter().map(G::is_identity)).collect()
}

fn compare_operations<C: VectorCurve, L: Group<Scalar = C::Scalar>>(rng: &mut ChaCha8Rng) {
    let scalars = list_scalars(rng);
    let (actual, expected) =
        (run_operations::<Vectorized<C>>(&scalars), run_operations::<L>(&scalars));
    assert_eq!(actual.len(), expected.len());
    assert_eq!(
        actual.iter().zip(&expected).position(|(actual, expected)| actual != expected),
        None
    );
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn match_library_group_operations() {
    run_with_seeds([
        compare_operations::<Edwards, library::Ed25519>,
        compare_operations::<Koblitz, library::Secp256k1>,
    ]);
}

fn decode_and_multiply<G: Group>(
    encodings: &[PointBytes],
    scalar: G::Scalar,
) -> Option<Vec<PointBytes>> {
    let mut points = G::decode_points(encodings).ok()?;
    points.push(G::combine_vartime(&[(scalar, points[0])]));
    points.push(G::prepare_combination(points[0])(&-scalar, &scalar));
    Some(G::encode_points(&points))
}

/// Half of the random coordinates are on the curve; on Ed25519, most of those have torsion.
fn compare_decoding<C: VectorCurve, L: Group<Scalar = C::Scalar>>(rng: &mut ChaCha8Rng) {
    let near_zero = (0..20).map(U256::from_u64);
    let near_prime = (0..40).map(|offset| {
        C::PRIME.wrapping_add(&U256::from_u64(18)).wrapping_sub(&U256::from_u64(offset))
    });
    let random = (0..500).map(|_| U256::from_words([(); 4].map(|()| rng.next_u64())));
    let coordinates: Vec<_> = near_zero.chain(near_prime).chain(random).collect();
    let mut batch = Vec::new();
    for coordinate in &coordinates {
        for other in [U256::ONE, U256::from_u8(2)] {
            let (x, y) =
                if C::Scalar::COFACTOR == 8 { (&other, coordinate) } else { (coordinate, &other) };
            batch.truncate(17);
            batch.insert(rng.next_u32() as usize % (batch.len() + 1), C::format_encoding(x, y));
            let scalar = C::Scalar::generate_random(rng);
            let expected = decode_and_multiply::<L>(&batch, scalar);
            assert_eq!(decode_and_multiply::<Vectorized<C>>(&batch, scalar), expected, "{batch:?}");
            batch.retain(|encoding| expected.is_some() || L::decode_point(encoding).is_ok());
        }
    }
    assert!(batch.len() >= 17);
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn match_library_decoding() {
    run_with_seeds([
        compare_decoding::<Edwards, library::Ed25519>,
        compare_decoding::<Koblitz, library::Secp256k1>,
    ]);
}

/// Combines every pair of `encodings` with every operation that a peer's point can reach.
fn combine_all_pairs<G: Group>(
    encodings: &[PointBytes],
    scalars: &[G::Scalar],
) -> Vec<(PointBytes, bool)> {
    let points = G::decode_points(encodings).unwrap();
    let (mut results, mut factors) = (Vec::new(), scalars.iter().copied().cycle());
    for left in &points {
        results.push(G::clear_cofactor(*left));
        results.extend(G::multiply_points(
            &scalars.iter().map(|scalar| (*scalar, *left)).collect::<Vec<_>>(),
        ));
        let combination = G::prepare_combination(*left);
        for (right, scalar) in points.iter().zip(&mut factors) {
            results.extend([
                *left + *right,
                *left + -*right,
                G::combine_vartime(&[(scalar, *left), (scalar, *right)]),
                G::combine_with_generator_vartime(&scalar, &scalar, right),
                combination(&-scalar, &scalar),
            ]);
        }
    }
    let encodings = G::encode_points(&results);
    assert!(G::encode_points_vartime(&results) == encodings);
    encodings.into_iter().zip(results.iter().map(G::is_identity)).collect()
}

/// The points are those of small order, and their sums with `±G` and with a random point.
fn compare_torsion_points(rng: &mut ChaCha8Rng) {
    type Library = library::Ed25519;
    let scalars: Vec<_> = list_scalars(rng).into_iter().step_by(23).collect();
    let points =
        [0u64.into(), 1u64.into(), -curve25519_dalek::Scalar::ONE, Scalar::generate_random(rng)]
            .map(|scalar| {
                curve25519_dalek::constants::EIGHT_TORSION
                    .map(|torsion| Library::multiply_generator(&scalar) + torsion)
            });
    let encodings = Library::encode_points(points.as_flattened());
    assert!(
        combine_all_pairs::<Vectorized<Edwards>>(&encodings, &scalars)
            == combine_all_pairs::<Library>(&encodings, &scalars)
    );
}

/// The points `±λ^i·P` share a y-coordinate up to its sign, and collide with the second half of a
/// split product. The scalars are `a + b·λ` for extreme halves `a` and `b`.
fn compare_endomorphism_points(rng: &mut ChaCha8Rng) {
    use k256::{Scalar as Factor, elliptic_curve::ops::Reduce};
    type Library = library::Secp256k1;
    let lambda = Factor::reduce(&super::koblitz::LAMBDA);
    let halves = [0, 1, 8, 1 << 127, u128::MAX / 15 * 8, u128::MAX].map(Factor::from);
    let halves = halves.into_iter().flat_map(|half| [half, -half]);
    let scalars: Vec<_> =
        halves.clone().flat_map(|a| halves.clone().map(move |b| a + b * lambda)).collect();
    let multiples = [Factor::ONE, Scalar::generate_random(rng)]
        .map(|base| [base, base * lambda, base * lambda * lambda]);
    let multiples: Vec<_> =
        multiples.as_flattened().iter().flat_map(|scalar| [*scalar, -*scalar]).collect();
    let encodings = Library::encode_points(&Library::multiply_generator_batch(&multiples));
    assert!(
        combine_all_pairs::<Vectorized<Koblitz>>(&encodings, &scalars)
            == combine_all_pairs::<Library>(&encodings, &scalars)
    );
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn match_library_on_exceptional_points() {
    run_with_seeds([compare_torsion_points, compare_endomorphism_points]);
}

/// Covers every SEC1 tag, and every value of the padding byte of Ed25519.
fn compare_outer_bytes<C: VectorCurve, L: Group<Scalar = C::Scalar>>(rng: &mut ChaCha8Rng) {
    let valid = L::encode_point(&L::multiply_generator(&Scalar::generate_random(rng)));
    for (offset, byte) in
        [0, 32].into_iter().flat_map(|offset| (0..=u8::MAX).map(move |byte| (offset, byte)))
    {
        let mut encoding = valid;
        encoding.0[offset] = byte;
        let expected = decode_and_multiply::<L>(&[encoding], 3.into());
        assert_eq!(
            decode_and_multiply::<Vectorized<C>>(&[encoding], 3.into()),
            expected,
            "{encoding:?}"
        );
    }
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn match_library_on_tag_and_padding_bytes() {
    run_with_seeds([
        compare_outer_bytes::<Edwards, library::Ed25519>,
        compare_outer_bytes::<Koblitz, library::Secp256k1>,
    ]);
}

/// Returns an integer that exercises carries: runs of equal bits, which either have random lengths
/// or end within one bit of a limb boundary.
fn generate_bit_runs<C: VectorCurve>(rng: &mut ChaCha8Rng) -> U256 {
    let (mode, mut is_set, mut value) = (rng.next_u32() % 5, rng.next_u32() & 1 == 1, U256::ZERO);
    for position in 0..256 {
        let is_near_boundary = |limb_bits: u32| (position + 1) % limb_bits < 3;
        is_set ^= match mode {
            0 => is_near_boundary(C::RADIX_BITS) && rng.next_u32().is_multiple_of(3),
            1 => is_near_boundary(64) && rng.next_u32().is_multiple_of(3),
            _ => rng.next_u32().is_multiple_of([2, 16, 90][mode as usize - 2]),
        };
        value |= U256::from_u8(is_set.into()).shl_vartime(position);
    }
    value
}

fn combine_decoded_points<G: Group>(
    encodings: &[PointBytes; 2],
    scalars: &[G::Scalar; 4],
) -> Option<Vec<PointBytes>> {
    let points = G::decode_points(encodings).ok()?;
    let terms: Vec<_> = scalars.iter().copied().zip(points.iter().copied().cycle()).collect();
    let mut results = G::multiply_points(&terms);
    results.extend([
        G::multiply_generator(&scalars[0]),
        G::combine_vartime(&terms[..3]),
        G::combine_with_generator_vartime(&scalars[1], &scalars[2], &points[0]),
        points[0] + points[1],
        G::clear_cofactor(points[1] + -points[0]),
    ]);
    let encodings = G::encode_points(&results);
    assert!(G::encode_points_vartime(&results) == encodings);
    Some(encodings)
}

fn compare_bit_runs<C: VectorCurve, L: Group<Scalar = C::Scalar>>(rng: &mut ChaCha8Rng) {
    const CASE_COUNT: usize = 4000;
    let mut accepted_count = 0;
    for _ in 0..CASE_COUNT {
        let mut generate_bytes = || -> [u8; 32] {
            let value = generate_bit_runs::<C>(rng);
            match C::Scalar::CURVE {
                Curve::Ed25519 => value.to_le_bytes().into(),
                Curve::Secp256k1 => value.to_be_bytes().into(),
            }
        };
        let encodings = [false, true].map(|has_odd_y| match C::Scalar::CURVE {
            Curve::Ed25519 => PointBytes::from_ed25519(&generate_bytes()),
            Curve::Secp256k1 => PointBytes::from_x_coordinate(&generate_bytes(), has_odd_y),
        });
        let scalars = [(); 4].map(|()| {
            std::iter::repeat_with(&mut generate_bytes)
                .find_map(|bytes| C::Scalar::decode_bytes(&bytes).ok())
                .unwrap()
        });
        let expected = combine_decoded_points::<L>(&encodings, &scalars);
        let actual = combine_decoded_points::<Vectorized<C>>(&encodings, &scalars);
        assert_eq!(actual, expected, "{encodings:?}");
        accepted_count += usize::from(expected.is_some());
    }
    // About half of all coordinates are on the curve.
    assert!(accepted_count > CASE_COUNT / 8, "only {accepted_count} cases had valid points");
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn match_library_on_bit_runs() {
    run_with_seeds([
        compare_bit_runs::<Edwards, library::Ed25519>,
        compare_bit_runs::<Koblitz, library::Secp256k1>,
    ]);
}
