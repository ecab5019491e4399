//! Checks that the group operations on secrets do not branch on them.

use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use super::{Ed25519, Secp256k1, is_supported};
use crate::{
    group::{Group, Scalar},
    tests::tracer::{are_traces_equal, assert_equal_traces},
};

fn compare_group_traces<G: Group>() {
    assert!(is_supported(), "the test needs AVX-512 IFMA");
    let rng = &mut ChaCha8Rng::seed_from_u64(7);
    let [first, second] = [(); 2].map(|()| G::Scalar::generate_random(rng));
    // 1 has almost only zero digits. On secp256k1, 1/2 is recoded as the most negative value.
    let scalars = [G::Scalar::from(1), G::Scalar::from_fraction(1, 2), first];
    let points = scalars.each_ref().map(G::multiply_generator);
    let terms: Vec<_> = scalars.into_iter().zip(points).collect();

    assert_equal_traces("multiply_generator", &scalars, G::multiply_generator);
    assert_equal_traces("multiply_points", &terms, |term| G::multiply_points(&[*term]));
    assert_equal_traces("encode_points", &points, G::encode_point);
    assert_equal_traces("addition", &points, |point| *point + -points[0]);
    assert_equal_traces("scalar arithmetic", &scalars, |scalar| {
        (*scalar * first + second - *scalar).encode_bytes()
    });
    let control = |term: &_| G::combine_vartime(&[*term]);
    assert!(!are_traces_equal("combine_vartime", &terms[..2], control), "the control is constant");
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn edwards25519_traces_do_not_depend_on_secrets() {
    compare_group_traces::<Ed25519>();
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn secp256k1_traces_do_not_depend_on_secrets() {
    compare_group_traces::<Secp256k1>();
}
