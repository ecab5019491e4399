//! Checks that the OT extension and the VOLE do not branch on `Δ`, the choice bits or the inputs.

use std::convert::Infallible;

use k256::Scalar;
use rand_core::{TryCryptoRng, TryRng};

use super::{
    extension::{ReceiverSeeds, Seed, SenderSeeds},
    hash::hash_to_seed,
    vole,
};
use crate::tests::tracer::assert_equal_traces;

const SETUP_ID: [u8; 32] = [1; 32];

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

fn derive_seed(index: usize, choice: u8) -> Seed {
    hash_to_seed("test", &[&[index as u8, choice]])
}

fn create_sender(pattern: u8) -> SenderSeeds {
    SenderSeeds::from_fn(&[pattern; 16], |index| derive_seed(index, pattern >> (index % 8) & 1))
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn vole_sender_trace_does_not_depend_on_secrets() {
    let receiver = ReceiverSeeds::from_fn(derive_seed);
    let (_, request) = receiver.create_request(&SETUP_ID, &mut PatternRng::new(0x6c));
    let inputs = [Scalar::ZERO, -Scalar::ONE];
    let secrets = [0, 1].map(|case| (create_sender(PATTERNS[case]), inputs[case], PATTERNS[case]));
    assert_equal_traces("VOLE sender", &secrets, |(sender, input, pattern)| {
        let extension = sender.accept_request(&SETUP_ID, &request).unwrap();
        vole::send_inputs(extension, &[*input; 2], &mut PatternRng::new(*pattern))
    });
}

#[test]
#[ignore = "needs AVX-512 IFMA; run .ci/cryptography"]
fn vole_receiver_trace_does_not_depend_on_secrets() {
    let (receiver, sender) = (ReceiverSeeds::from_fn(derive_seed), create_sender(0x6c));
    let create_request =
        |pattern| receiver.create_request(&SETUP_ID, &mut PatternRng::new(pattern));
    let secrets = PATTERNS.map(|pattern| {
        let extension = sender.accept_request(&SETUP_ID, &create_request(pattern).1).unwrap();
        (pattern, vole::send_inputs(extension, &[Scalar::ONE; 2], &mut PatternRng::new(1)).1)
    });
    assert_equal_traces("VOLE receiver", &secrets, |(pattern, message)| {
        let (extension, _) = create_request(*pattern);
        (vole::compute_factor(&extension), vole::receive_outputs(&extension, message).unwrap())
    });
}
