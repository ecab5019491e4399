//! Checks that the seed trees, the OT extensions and the VOLEs do not branch on `Δ`, the choice bits
//! or the inputs.

use std::convert::Infallible;

use rand_core::{TryCryptoRng, TryRng};

use super::{
    VoleKind, answer_vole_request,
    hash::reduce_bytes,
    request_vole,
    seed_tree::{self, Direction},
    test_support::{DealtPair, EXCHANGE_ID, deal_base_ots},
};
use crate::tests::tracer::assert_equal_traces;

/// The bytes of `Δ` or of the choice bits: none set, and a mixture.
const PATTERNS: [u8; 2] = [0, 0x6c];

/// Makes every secret repeat one byte. The public nonce and salt, which are drawn first, are zero.
struct PatternRng {
    pattern: u8,
    next_byte: u8,
}

impl PatternRng {
    fn new(pattern: u8) -> Self {
        Self { pattern, next_byte: 0 }
    }
}

impl TryRng for PatternRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.fill(std::mem::replace(&mut self.next_byte, self.pattern));
        Ok(())
    }
}

impl TryCryptoRng for PatternRng {}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn seed_tree_trace_does_not_depend_on_delta() {
    let secrets = PATTERNS.map(|pattern| {
        let (sender, receiver) = deal_base_ots([pattern; 16]);
        (sender, seed_tree::build_trees(&EXCHANGE_ID, Direction::Forward, &receiver).1)
    });
    assert_equal_traces("seed trees", &secrets, |(sender, message)| {
        seed_tree::evaluate_trees(&EXCHANGE_ID, Direction::Forward, sender, message).unwrap()
    });
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn vole_sender_trace_does_not_depend_on_secrets() {
    for kind in VoleKind::ALL {
        let secrets = PATTERNS.map(|pattern| {
            let DealtPair([sender, receiver]) = DealtPair::from_deltas(kind, [[pattern; 16]; 2]);
            (sender, request_vole(&receiver, &mut PatternRng::new(0x6c)).unwrap().1, pattern)
        });
        assert_equal_traces("VOLE sender", &secrets, |(sender, request, pattern)| {
            let (vole, _) =
                answer_vole_request(sender, request, &mut PatternRng::new(*pattern)).unwrap();
            vole.derandomize(&[-reduce_bytes(&[*pattern; 32]); 2], &[1; 32])
        });
    }
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn vole_receiver_trace_does_not_depend_on_secrets() {
    for kind in VoleKind::ALL {
        let DealtPair([sender, receiver]) = DealtPair::from_deltas(kind, [[0x6c; 16]; 2]);
        let create_request =
            |pattern| request_vole(&receiver, &mut PatternRng::new(pattern)).unwrap();
        let secrets = PATTERNS.map(|pattern| {
            let (_, request) = create_request(pattern);
            (pattern, answer_vole_request(&sender, &request, &mut PatternRng::new(1)).unwrap().1)
        });
        assert_equal_traces("VOLE receiver", &secrets, |(pattern, response)| {
            let vole =
                create_request(*pattern).0.finish(response, &mut PatternRng::new(1)).unwrap();
            vole.derandomize(&[[1; 32]; 2])
        });
    }
}
