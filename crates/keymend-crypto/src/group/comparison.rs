//! Compares the groups of a back end with the library back end, on structured inputs.

use k256::elliptic_curve::bigint::U256;
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use super::constants::LAMBDA;
use super::library::{self, tests::list_scalars};
use super::{Group, Scalar};
use crate::{Curve, PointBytes};

/// One test for each curve.
pub(super) type Comparison = [fn(&mut ChaCha8Rng); 2];

/// Runs a test for both curves, with several seeds.
pub(super) fn run_with_seeds(tests: Comparison) {
    for seed in 2..5 {
        println!("seed {seed}");
        tests.iter().for_each(|test| test(&mut ChaCha8Rng::seed_from_u64(seed)));
    }
}

/// Returns every comparison for the edwards25519 `E` and the secp256k1 `K` of a back end.
pub(super) fn list_comparisons<E, K>() -> [Comparison; 5]
where
    E: Group<Scalar = curve25519_dalek::Scalar>,
    K: Group<Scalar = k256::Scalar>,
{
    use library::{Ed25519, Secp256k1};
    [
        [compare_operations::<E, Ed25519>, compare_operations::<K, Secp256k1>],
        [compare_decoding::<E, Ed25519>, compare_decoding::<K, Secp256k1>],
        [compare_torsion_points::<E>, compare_endomorphism_points::<K>],
        [compare_outer_bytes::<E, Ed25519>, compare_outer_bytes::<K, Secp256k1>],
        [compare_bit_runs::<E, Ed25519>, compare_bit_runs::<K, Secp256k1>],
    ]
}

fn get_prime(curve: Curve) -> U256 {
    match curve {
        Curve::Ed25519 => U256::ONE.shl_vartime(255).wrapping_sub(&U256::from_u8(19)),
        Curve::Secp256k1 => U256::from_u64((1 << 32) + 977).wrapping_neg(),
    }
}

/// `is_odd` is the parity of the other coordinate.
fn format_encoding(curve: Curve, coordinate: &U256, is_odd: bool) -> PointBytes {
    match curve {
        Curve::Ed25519 => {
            let sign = U256::from_u8(is_odd.into()).shl_vartime(255);
            PointBytes::from_ed25519(&(coordinate | sign).to_le_bytes().into())
        }
        Curve::Secp256k1 => PointBytes::from_x_coordinate(&coordinate.to_be_bytes().into(), is_odd),
    }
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

fn compare_operations<G: Group, L: Group<Scalar = G::Scalar>>(rng: &mut ChaCha8Rng) {
    let scalars = list_scalars(rng);
    let (actual, expected) = (run_operations::<G>(&scalars), run_operations::<L>(&scalars));
    assert_eq!(actual.len(), expected.len());
    assert_eq!(
        actual.iter().zip(&expected).position(|(actual, expected)| actual != expected),
        None
    );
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
fn compare_decoding<G: Group, L: Group<Scalar = G::Scalar>>(rng: &mut ChaCha8Rng) {
    let near_zero = (0..20).map(U256::from_u64);
    let near_prime = (0..40).map(|offset| {
        get_prime(G::Scalar::CURVE)
            .wrapping_add(&U256::from_u64(18))
            .wrapping_sub(&U256::from_u64(offset))
    });
    let random = (0..500).map(|_| U256::from_words([(); 4].map(|()| rng.next_u64())));
    let coordinates: Vec<_> = near_zero.chain(near_prime).chain(random).collect();
    let mut batch = Vec::new();
    for coordinate in &coordinates {
        for is_odd in [true, false] {
            let encoding = format_encoding(G::Scalar::CURVE, coordinate, is_odd);
            batch.truncate(17);
            batch.insert(rng.next_u32() as usize % (batch.len() + 1), encoding);
            let scalar = G::Scalar::generate_random(rng);
            let expected = decode_and_multiply::<L>(&batch, scalar);
            assert_eq!(decode_and_multiply::<G>(&batch, scalar), expected, "{batch:?}");
            batch.retain(|encoding| expected.is_some() || L::decode_point(encoding).is_ok());
        }
    }
    assert!(batch.len() >= 17);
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
fn compare_torsion_points<G: Group<Scalar = curve25519_dalek::Scalar>>(rng: &mut ChaCha8Rng) {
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
        combine_all_pairs::<G>(&encodings, &scalars)
            == combine_all_pairs::<Library>(&encodings, &scalars)
    );
}

/// The points `±λ^i·P` share a y-coordinate up to its sign, and collide with the second half of a
/// split product. The scalars are `a + b·λ` for extreme halves `a` and `b`.
fn compare_endomorphism_points<G: Group<Scalar = k256::Scalar>>(rng: &mut ChaCha8Rng) {
    use k256::{Scalar as Factor, elliptic_curve::ops::Reduce};
    type Library = library::Secp256k1;
    let lambda = Factor::reduce(&LAMBDA);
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
        combine_all_pairs::<G>(&encodings, &scalars)
            == combine_all_pairs::<Library>(&encodings, &scalars)
    );
}

/// Covers every SEC1 tag, and every value of the padding byte of Ed25519.
fn compare_outer_bytes<G: Group, L: Group<Scalar = G::Scalar>>(rng: &mut ChaCha8Rng) {
    let valid = L::encode_point(&L::multiply_generator(&Scalar::generate_random(rng)));
    for (offset, byte) in
        [0, 32].into_iter().flat_map(|offset| (0..=u8::MAX).map(move |byte| (offset, byte)))
    {
        let mut encoding = valid;
        encoding.0[offset] = byte;
        let expected = decode_and_multiply::<L>(&[encoding], 3.into());
        assert_eq!(decode_and_multiply::<G>(&[encoding], 3.into()), expected, "{encoding:?}");
    }
}

/// Returns an integer that exercises carries: runs of equal bits, which either have random lengths
/// or end within one bit of a limb boundary.
fn generate_bit_runs(curve: Curve, rng: &mut ChaCha8Rng) -> U256 {
    let (mode, mut is_set, mut value) = (rng.next_u32() % 5, rng.next_u32() & 1 == 1, U256::ZERO);
    for position in 0..256 {
        let is_near_boundary = |limb_bits: u32| (position + 1) % limb_bits < 3;
        is_set ^= match mode {
            0 => {
                is_near_boundary(if curve == Curve::Ed25519 { 51 } else { 52 })
                    && rng.next_u32().is_multiple_of(3)
            }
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

fn compare_bit_runs<G: Group, L: Group<Scalar = G::Scalar>>(rng: &mut ChaCha8Rng) {
    const CASE_COUNT: usize = 4000;
    let mut accepted_count = 0;
    for _ in 0..CASE_COUNT {
        let mut generate_bytes = || -> [u8; 32] {
            let value = generate_bit_runs(G::Scalar::CURVE, rng);
            match G::Scalar::CURVE {
                Curve::Ed25519 => value.to_le_bytes().into(),
                Curve::Secp256k1 => value.to_be_bytes().into(),
            }
        };
        let encodings = [false, true].map(|has_odd_y| match G::Scalar::CURVE {
            Curve::Ed25519 => PointBytes::from_ed25519(&generate_bytes()),
            Curve::Secp256k1 => PointBytes::from_x_coordinate(&generate_bytes(), has_odd_y),
        });
        let scalars = [(); 4].map(|()| {
            std::iter::repeat_with(&mut generate_bytes)
                .find_map(|bytes| G::Scalar::decode_bytes(&bytes).ok())
                .unwrap()
        });
        let expected = combine_decoded_points::<L>(&encodings, &scalars);
        let actual = combine_decoded_points::<G>(&encodings, &scalars);
        assert_eq!(actual, expected, "{encodings:?}");
        accepted_count += usize::from(expected.is_some());
    }
    // About half of all coordinates are on the curve.
    assert!(accepted_count > CASE_COUNT / 8, "only {accepted_count} cases had valid points");
}
