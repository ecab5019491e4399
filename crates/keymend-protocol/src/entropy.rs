//! The source of a node's secrets (S9).

use std::sync::Arc;

use chacha20::ChaCha12Rng;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use zeroize::Zeroizing;

type FillEntropy = dyn Fn(&mut [u8]) + Send + Sync;

/// Yields fresh entropy on any thread. The node keeps no state from which a secret follows, so its
/// memory reveals no past secret.
#[derive(Clone)]
pub struct EntropySource(Arc<FillEntropy>);

/// What a generator's output becomes. If a restored machine repeats its entropy, a value that one
/// kind of job publishes is still not the secret of another kind.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// Jitter, selections and message IDs. None of them protects a share.
    Scheduling,
    Acknowledgements,
    Dealing,
    FrostNonces,
    EcdsaSetup,
    EcdsaRound1,
    EcdsaRefill,
    ProcessKey,
    TripleSeeds,
    PossessionProof,
    ImportKey,
    ImportNonce,
    Export,
}

impl EntropySource {
    /// Returns a source that calls `fill`, which must read the operating system's generator.
    pub fn new(fill: impl Fn(&mut [u8]) + Send + Sync + 'static) -> Self {
        Self(Arc::new(fill))
    }

    /// Returns a deterministic source for tests. Every secret follows from `seed`.
    pub fn from_test_seed(seed: [u8; 32]) -> Self {
        let generator = Mutex::new(ChaCha12Rng::from_seed(seed));
        Self::new(move |bytes| generator.lock().fill_bytes(bytes))
    }

    /// Returns a generator for one job. The job calls this itself, so that no other thread's stack
    /// holds the seed.
    pub(crate) fn create_generator(&self, purpose: Purpose) -> ChaCha12Rng {
        self.create_bound_generator(purpose, &[])
    }

    /// Like [`Self::create_generator`], but the output also depends on `inputs`. With a secret and
    /// the message among them, repeated or weak entropy gives no two messages the same nonce.
    pub(crate) fn create_bound_generator(
        &self,
        purpose: Purpose,
        inputs: &[&[u8; 32]],
    ) -> ChaCha12Rng {
        let mut entropy = Zeroizing::new([0; 32]);
        (self.0)(&mut *entropy);
        let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(&entropy));
        hasher.update(&[purpose as u8]);
        for input in inputs {
            hasher.update(*input);
        }
        ChaCha12Rng::from_seed(hasher.finalize().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw_bytes(source: &EntropySource, purpose: Purpose) -> [u8; 32] {
        let mut bytes = [0; 32];
        source.create_generator(purpose).fill_bytes(&mut bytes);
        bytes
    }

    /// S9: a refill transmits the first bytes of its generator, which are round 1's nonce share.
    #[test]
    fn repeated_entropy_gives_different_output_for_each_purpose() {
        let source = EntropySource::new(|bytes| bytes.fill(7));
        let nonce_share = draw_bytes(&source, Purpose::EcdsaRound1);
        assert_eq!(nonce_share, draw_bytes(&source, Purpose::EcdsaRound1));
        assert_ne!(nonce_share, draw_bytes(&source, Purpose::EcdsaRefill));
    }

    /// S9
    #[test]
    fn repeated_entropy_gives_different_output_for_each_input() {
        let source = EntropySource::new(|bytes| bytes.fill(7));
        let draw_nonce = |digest| {
            source.create_bound_generator(Purpose::EcdsaRound1, &[&[1; 32], digest]).next_u64()
        };
        assert_ne!(draw_nonce(&[2; 32]), draw_nonce(&[3; 32]));
    }

    /// S9: two sources that agree at first, as a copy of a process's memory does, then diverge.
    #[test]
    fn each_generator_takes_fresh_entropy() {
        let create_source = |later_byte| {
            let next_byte = Mutex::new(0);
            EntropySource::new(move |bytes| {
                bytes.fill(std::mem::replace(&mut next_byte.lock(), later_byte))
            })
        };
        let sources = [1, 2].map(create_source);
        let draw_from_both =
            || sources.each_ref().map(|source| draw_bytes(source, Purpose::Dealing));
        let ([first, first_copy], [second, second_copy]) = (draw_from_both(), draw_from_both());
        assert!(first == first_copy && second != second_copy);
    }
}
