//! Checks that a holder's rounds do not branch on its seeds or its share.

use k256::Scalar;

use super::*;
use crate::tests::tracer::assert_equal_traces;

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn trace_does_not_depend_on_the_seeds_or_the_share() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let secrets = [Scalar::ZERO, -Scalar::ONE].map(|share| (Holders::create_random(rng), share));
    let (request, index) = (secrets[0].0.request, build_index(3));
    assert_equal_traces("five-holder rounds", &secrets, |(holders, share)| {
        let signer =
            AwaitingPoints::new(&request, [1; 32], index, share, holders.list_seeds(index));
        (signer.get_message(), signer.multiply_shares(request.target.get_point()))
    });
}
