//! Compares the field with big-integer arithmetic, and the groups with the library back end.

use k256::elliptic_curve::bigint::{NonZero, U256};
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use super::field::{Element, invert_batch};
use super::{Ed25519, Secp256k1, edwards, is_supported, koblitz};
use crate::group::{Group, HintedGroup, Scalar, comparison, library};

/// Returns integers whose limbs are all extreme, or next to a value at which a fold carries again.
fn list_edge_values<const WRAP: u64>(rng: &mut ChaCha8Rng) -> Vec<U256> {
    let limbs = [0, 1, u64::MAX >> 1, u64::MAX];
    let extreme = (0..256).map(|bits| [0, 2, 4, 6].map(|shift| limbs[bits >> shift & 3]));
    let prime = Element::<WRAP>::PRIME;
    let wrap = NonZero::new(U256::from_u64(WRAP)).unwrap();
    let centers = [U256::ZERO, *wrap, prime, wrap.wrapping_neg(), U256::MAX.wrapping_div(&wrap)];
    let neighbors = centers.into_iter().flat_map(|center| {
        (0..5).map(move |offset| {
            center.wrapping_add(&U256::from_u8(offset)).wrapping_sub(&2u8.into())
        })
    });
    let random = (0..50).map(|_| [(); 4].map(|()| rng.next_u64()));
    extreme.chain(random).map(U256::from_words).chain(neighbors).collect()
}

fn compare_field<const WRAP: u64>() {
    let prime = NonZero::new(Element::<WRAP>::PRIME).unwrap();
    let values = list_edge_values::<WRAP>(&mut ChaCha8Rng::seed_from_u64(1));
    let pair_value =
        |value: &U256| (Element::<WRAP>::from_integer(*value), value.rem_vartime(&prime));
    let pairs = Vec::from_iter(values.iter().map(pair_value));
    for &(left, a) in &pairs {
        assert_eq!(left.to_integer(), a);
        assert_eq!(left.square_value().to_integer(), a.mul_mod_vartime(&a, &prime), "{a}");
        for &(right, b) in &pairs {
            let factor = right.0[0];
            let actual = [left + right, left - right, left * &right, left.scale_value(factor)];
            let expected = [
                a.add_mod(&b, &prime),
                a.sub_mod(&b, &prime),
                a.mul_mod_vartime(&b, &prime),
                a.mul_mod_vartime(&U256::from_u64(factor), &prime),
            ];
            assert_eq!(actual.map(Element::to_integer), expected, "{:x?} {:x?}", left.0, right.0);
        }
    }
    let mut inverses = Vec::from_iter(pairs.iter().map(|(element, _)| *element));
    invert_batch(&mut inverses, Element::invert_vartime);
    for ((element, value), inverse) in pairs.iter().zip(inverses) {
        if *value == U256::ZERO {
            assert_eq!(inverse.to_integer(), U256::ZERO);
        } else {
            assert_eq!((inverse * element).to_integer(), U256::ONE, "{value}");
            assert_eq!(element.invert_vartime().to_integer(), inverse.to_integer(), "{value}");
        }
    }
}

#[test]
#[ignore = "needs ADX; run .ci/cryptography"]
fn match_big_integers_at_carry_boundaries() {
    assert!(is_supported(), "the test needs ADX");
    compare_field::<{ edwards::WRAP }>();
    compare_field::<{ koblitz::WRAP }>();
}

#[test]
#[ignore = "needs ADX; run .ci/cryptography"]
fn match_library_back_end() {
    assert!(is_supported(), "the test needs ADX");
    std::thread::scope(|scope| {
        for tests in comparison::list_comparisons::<Ed25519, Secp256k1>() {
            scope.spawn(move || comparison::run_with_seeds(tests));
        }
    });
}

#[test]
#[ignore = "needs ADX; run .ci/cryptography"]
fn match_library_on_y_hints() {
    assert!(is_supported(), "the test needs ADX");
    type Library = library::Secp256k1;
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let scalar = k256::Scalar::generate_random(rng);
        let (point, y) = Secp256k1::encode_generator_multiple_with_y(&scalar);
        assert_eq!((point, y), Library::encode_generator_multiple_with_y(&scalar));
        let decoded = Secp256k1::decode_point_with_y(&point, &y).unwrap();
        assert!(Secp256k1::are_equal(&decoded, &Secp256k1::multiply_generator(&scalar)));
        let (_, negated_y) = Library::encode_generator_multiple_with_y(&-scalar);
        let mut changed_y = y;
        changed_y[rng.next_u32() as usize % 31] ^= 1;
        for wrong_y in [negated_y, changed_y, [0; 32], [0xff; 32]] {
            assert!(Secp256k1::decode_point_with_y(&point, &wrong_y).is_none());
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs ADX; run .ci/cryptography"]
fn traces_do_not_depend_on_secrets() {
    use crate::tests::tracer::{are_traces_equal, assert_equal_traces};

    fn compare_traces<G: Group, const WRAP: u64>() {
        let rng = &mut ChaCha8Rng::seed_from_u64(7);
        let [first, second] = [(); 2].map(|()| G::Scalar::generate_random(rng));
        let scalars = [0.into(), 1.into(), 2.into(), -G::Scalar::from(1), first, second];
        let points = scalars.each_ref().map(G::multiply_generator);
        assert_equal_traces("multiply_generator", &scalars, G::multiply_generator);
        assert_equal_traces("multiply_points", &scalars[3..5], |scalar| {
            G::multiply_points(&[(*scalar, points[4])])
        });
        assert_equal_traces("encode_points", &points, G::encode_point);
        assert_equal_traces("addition", &points, |point| *point + -points[4]);
        let elements = list_edge_values::<WRAP>(rng).into_iter().map(Element::<WRAP>::from_integer);
        assert_equal_traces("canonical form", &Vec::from_iter(elements), |element| {
            (element.to_integer(), element.is_zero(), element.is_odd())
        });
        let control = |scalar: &_| G::combine_vartime(&[(*scalar, points[4])]);
        assert!(!are_traces_equal("combine_vartime", &scalars[3..], control));
    }

    assert!(is_supported(), "the test needs ADX");
    compare_traces::<Ed25519, { edwards::WRAP }>();
    compare_traces::<Secp256k1, { koblitz::WRAP }>();
}
