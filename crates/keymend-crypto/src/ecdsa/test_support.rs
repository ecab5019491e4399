//! Setups on dealt base OTs, for tests that need to know or select `Δ`.

use std::sync::Arc;

use rand_core::CryptoRng;

use super::{
    PairSetup, ReceiverVole, SenderVole, SetupId, SigningRequest, VoleKind, answer_vole_request,
    block_extension::{ReceiverLeaves, SenderLeaves},
    extension::{ReceiverSeeds, Seed, SenderSeeds, get_bit},
    hash::{Digest, hash_to_seed, sample_bytes},
    kernel::SecretArray,
    pair::{ExtensionSeeds, PairSecrets},
    request_vole,
    seed_tree::{Direction, build_trees, evaluate_trees},
};
use crate::{
    Curve, Scheme,
    derivation::{Tweak, derive_target},
    tests::support::{SharedKey, build_quorum},
};

pub const EXCHANGE_ID: Digest = [1; 32];
pub const SETUP_ID: SetupId = SetupId([2; 32]);

/// Returns the base OTs of one direction. `delta` determines all seeds.
pub fn deal_base_ots(delta: Seed) -> (SenderSeeds, ReceiverSeeds) {
    let derive_seed =
        |index: usize, choice| hash_to_seed("test", &[&delta, &[index as u8, choice]]);
    let sender = SenderSeeds::from_fn(&delta, |index| {
        derive_seed(index, get_bit(&delta, index).unwrap_u8())
    });
    (sender, ReceiverSeeds::from_fn(derive_seed))
}

/// Returns the leaves of the seed trees on [`deal_base_ots`].
pub fn deal_leaves(delta: Seed) -> (SenderLeaves, ReceiverLeaves) {
    let (sender, receiver) = deal_base_ots(delta);
    let (leaves, message) = build_trees(&EXCHANGE_ID, Direction::Forward, &receiver);
    (evaluate_trees(&EXCHANGE_ID, Direction::Forward, &sender, &message).unwrap(), leaves)
}

pub fn create_setup(seeds: ExtensionSeeds) -> Arc<PairSetup> {
    let zero_seed = SecretArray::allocate_copy(&[3; 32]);
    Arc::new(PairSetup::new(SETUP_ID, PairSecrets { seeds, zero_seed }))
}

/// Both ends of a setup.
pub struct DealtPair(pub [Arc<PairSetup>; 2]);

impl DealtPair {
    pub fn new(kind: VoleKind, rng: &mut impl CryptoRng) -> Self {
        Self::from_deltas(kind, [sample_bytes(rng), sample_bytes(rng)])
    }

    /// Takes the `Δ` that each end has as the sender.
    pub fn from_deltas(kind: VoleKind, deltas: [Seed; 2]) -> Self {
        Self([0, 1].map(|end| {
            let (own, other) = (deltas[end], deltas[1 - end]);
            create_setup(match kind {
                VoleKind::Binary => {
                    ExtensionSeeds::Binary(deal_base_ots(own).0, deal_base_ots(other).1)
                }
                VoleKind::Base16 => {
                    ExtensionSeeds::Base16(deal_leaves(own).0, deal_leaves(other).1)
                }
            })
        }))
    }

    /// Computes one VOLE in each direction, and returns the two halves of each end.
    pub fn create_voles(&self, rng: &mut impl CryptoRng) -> [(ReceiverVole, SenderVole); 2] {
        let [first, second] = [0, 1].map(|receiver| {
            let (pending, request) = request_vole(&self.0[receiver], rng).unwrap();
            let (sender_half, response) =
                answer_vole_request(&self.0[1 - receiver], &request, rng).unwrap();
            (pending.finish(&response, rng).unwrap(), sender_half)
        });
        [(first.0, second.1), (second.0, first.1)]
    }
}

/// Returns a random key and a request for its holders 1 to 3.
pub fn create_request(rng: &mut rand_chacha::ChaCha8Rng) -> (SharedKey, SigningRequest) {
    let key = SharedKey::create_random(Curve::Secp256k1, rng);
    let public_key = key.commitments.get_public_key();
    let target =
        derive_target(Scheme::EcdsaSecp256k1, &public_key, &[0; 32], &[], &Tweak::None).unwrap();
    (
        key,
        SigningRequest {
            attempt: [1; 32],
            quorum: build_quorum([1, 2, 3]),
            target,
            digest: [2; 32],
        },
    )
}
