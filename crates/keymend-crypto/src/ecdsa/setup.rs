//! The three-message exchange that creates a [`PairSetup`].
//!
//! Base OTs create the seeds for the direction in which the initiator is the extension sender.
//! One extension in that direction then supplies the 128 OTs that seed the opposite direction,
//! which halves the curve arithmetic. The zero-sharing seed is a commit-and-open coin toss.
//!
//! If both nodes allow the base-16 VOLE, each also sends the seed trees of the direction in which it
//! is the receiver, and keeps only their leaves.
//!
//! The messages contain secrets and need an authenticated, encrypted channel.

use bytes::Bytes;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{
    VoleKind,
    base_ot::{self, BaseOtReceiver},
    block_extension::ReceiverLeaves,
    error::{Rejection, SetupError},
    extension::{ReceiverOutput, ReceiverSeeds, Seed, SenderSeeds, derive_pad_key},
    hash::{Digest, hash_parts, hash_to_seed, sample_bytes},
    kernel::{self, Rows, SecretArray, SecretBuffer, xor_into},
    pair::{ExtensionSeeds, PairSecrets, PairSetup, SetupId},
    parameters::BASE_OT_COUNT,
    seed_tree::{self, Direction},
};
use crate::SecretScalar;

/// The node that sent the [`SetupOffer`] and waits for the [`SetupReply`].
pub struct SetupInitiator {
    offer_id: Digest,
    kind: VoleKind,
    base_ot: BaseOtReceiver,
    seed_contribution: SecretScalar,
}

/// The node that sent the [`SetupReply`] and waits for the [`SetupConfirmation`].
pub struct SetupResponder {
    exchange_id: Digest,
    seed_commitment: Digest,
    seed_contribution: SecretScalar,
    receiver_seeds: ReceiverSeeds,
    /// Present if the nodes agreed on the base-16 VOLE.
    receiver_leaves: Option<ReceiverLeaves>,
    extension: ReceiverOutput,
}

/// The first setup message, from the initiator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetupOffer {
    /// The hash of the initiator's random seed contribution. It also makes the offer unique.
    pub seed_commitment: [u8; 32],
    /// The construction that the initiator prefers.
    pub kind: VoleKind,
    /// Two points per base OT.
    pub base_ot_request: Bytes,
}

/// The second setup message, from the responder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetupReply {
    /// The hash of the responder's pair context and of the offer's `seed_commitment`.
    pub offer_id: [u8; 32],
    /// The responder's random contribution to the setup identifier.
    pub nonce: [u8; 32],
    /// The responder's random contribution to the zero-sharing seed.
    pub seed_contribution: SecretScalar,
    /// One point per base OT.
    pub base_ot_response: Bytes,
    /// The extension request that seeds the opposite direction.
    pub extension: Bytes,
    /// The seed trees of the responder, if both nodes allow the base-16 VOLE.
    pub seed_trees: Option<Bytes>,
}

/// The third setup message, from the initiator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetupConfirmation {
    /// The initiator's hash of the transcript.
    pub setup_id: SetupId,
    /// The opening of the offer's `seed_commitment`.
    pub seed_contribution: SecretScalar,
    /// The salt of the extension.
    pub salt: [u8; 32],
    /// The seed trees of the initiator, if the reply has those of the responder.
    pub seed_trees: Option<Bytes>,
}

impl SetupInitiator {
    /// Creates the offer. `pair_context` must identify both nodes and their boot IDs.
    ///
    /// The setup uses the binary VOLE unless `kind` is [`VoleKind::Base16`] on both nodes.
    pub fn start(
        pair_context: &[u8; 32],
        kind: VoleKind,
        rng: &mut impl CryptoRng,
    ) -> (Self, SetupOffer) {
        let seed_contribution = SecretScalar::from_bytes(sample_bytes(rng));
        let seed_commitment = commit_to_seed(&seed_contribution);
        let offer_id = derive_offer_id(pair_context, &seed_commitment);
        let base_ot = BaseOtReceiver::start(&offer_id, rng);
        let base_ot_request = Bytes::copy_from_slice(base_ot.get_request());
        (
            Self { offer_id, kind, base_ot, seed_contribution },
            SetupOffer { seed_commitment, kind, base_ot_request },
        )
    }

    /// Completes the setup and creates the confirmation for the responder.
    pub fn finish(
        self,
        reply: &SetupReply,
        rng: &mut impl CryptoRng,
    ) -> Result<(PairSetup, SetupConfirmation), SetupError> {
        if reply.offer_id != self.offer_id {
            return Err(SetupError::TranscriptMismatch);
        }
        let exchange_id = derive_exchange_id(&self.offer_id, &reply.nonce);
        let sender_seeds = (self.base_ot.finish(&exchange_id, &reply.base_ot_response))
            .ok_or(SetupError::InvalidEncoding("base_ot_response"))?;
        let extension = (sender_seeds.accept_request(&exchange_id, &reply.extension))
            .map_err(|rejection| convert_rejection(rejection, "extension"))?;
        let salt = sample_bytes(rng);
        let pad_key = derive_pad_key(&extension.transcript, &salt);
        let shifts = [&[0; 16], &**extension.delta];
        let receiver_seeds = ReceiverSeeds::from_fn(|index, choice| {
            derive_reverse_seed(&pad_key, &extension.rows, shifts[usize::from(choice)], index)
        });
        let (seeds, seed_trees) = match (&reply.seed_trees, self.kind) {
            (None, _) => (ExtensionSeeds::Binary(sender_seeds, receiver_seeds), None),
            (Some(_), VoleKind::Binary) => return Err(SetupError::InvalidEncoding("seed_trees")),
            (Some(trees), VoleKind::Base16) => {
                let sender_leaves = seed_tree::evaluate_trees(
                    &exchange_id,
                    Direction::Forward,
                    &sender_seeds,
                    trees,
                )
                .map_err(|rejection| convert_rejection(rejection, "seed_trees"))?;
                let (receiver_leaves, trees) =
                    seed_tree::build_trees(&exchange_id, Direction::Reverse, &receiver_seeds);
                (ExtensionSeeds::Base16(sender_leaves, receiver_leaves), Some(trees))
            }
        };
        let seed_contribution = self.seed_contribution;
        let contributions = [&seed_contribution, &reply.seed_contribution];
        let (setup_id, zero_seed) =
            derive_shared_values(seeds.get_kind(), &exchange_id, &pad_key, contributions);
        let setup = PairSetup::new(setup_id, PairSecrets { seeds, zero_seed });
        Ok((setup, SetupConfirmation { setup_id, seed_contribution, salt, seed_trees }))
    }
}

impl SetupResponder {
    /// Answers `offer`. `pair_context` must equal the initiator's.
    pub fn start(
        pair_context: &[u8; 32],
        kind: VoleKind,
        offer: &SetupOffer,
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, SetupReply), SetupError> {
        let seed_commitment = offer.seed_commitment;
        let offer_id = derive_offer_id(pair_context, &seed_commitment);
        let nonce = sample_bytes(rng);
        let exchange_id = derive_exchange_id(&offer_id, &nonce);
        let (receiver_seeds, base_ot_response) =
            base_ot::answer_request(&offer_id, &exchange_id, &offer.base_ot_request, rng)
                .ok_or(SetupError::InvalidEncoding("base_ot_request"))?;
        let (extension, request) = receiver_seeds.create_request(&exchange_id, rng);
        let seed_contribution = SecretScalar::from_bytes(sample_bytes(rng));
        let (receiver_leaves, seed_trees) = ([kind, offer.kind] == [VoleKind::Base16; 2])
            .then(|| seed_tree::build_trees(&exchange_id, Direction::Forward, &receiver_seeds))
            .unzip();
        let reply = SetupReply {
            offer_id,
            nonce,
            seed_contribution: seed_contribution.clone(),
            base_ot_response: base_ot_response.into(),
            extension: request,
            seed_trees,
        };
        Ok((
            Self {
                exchange_id,
                seed_commitment,
                seed_contribution,
                receiver_seeds,
                receiver_leaves,
                extension,
            },
            reply,
        ))
    }

    /// Completes the setup. This step does no curve arithmetic.
    pub fn finish(self, confirmation: &SetupConfirmation) -> Result<PairSetup, SetupError> {
        if commit_to_seed(&confirmation.seed_contribution) != self.seed_commitment {
            return Err(SetupError::InvalidOpening);
        }
        let pad_key = derive_pad_key(&self.extension.transcript, &confirmation.salt);
        let contributions = [&confirmation.seed_contribution, &self.seed_contribution];
        let kind = if self.receiver_leaves.is_some() { VoleKind::Base16 } else { VoleKind::Binary };
        let (setup_id, zero_seed) =
            derive_shared_values(kind, &self.exchange_id, &pad_key, contributions);
        if confirmation.setup_id != setup_id {
            return Err(SetupError::TranscriptMismatch);
        }
        // The first 128 choice bits become Δ of the opposite direction.
        let mut delta = Zeroizing::new(Seed::default());
        for row in 0..BASE_OT_COUNT {
            delta[row / 8] |= self.extension.choices[row][0] & (1 << (row % 8));
        }
        let sender_seeds = SenderSeeds::from_fn(&delta, |index| {
            derive_reverse_seed(&pad_key, &self.extension.rows, &[0; 16], index)
        });
        let seeds = match (self.receiver_leaves, &confirmation.seed_trees) {
            (None, None) => ExtensionSeeds::Binary(sender_seeds, self.receiver_seeds),
            (Some(receiver_leaves), Some(trees)) => {
                let sender_leaves = seed_tree::evaluate_trees(
                    &self.exchange_id,
                    Direction::Reverse,
                    &sender_seeds,
                    trees,
                )
                .map_err(|rejection| convert_rejection(rejection, "seed_trees"))?;
                ExtensionSeeds::Base16(sender_leaves, receiver_leaves)
            }
            _ => return Err(SetupError::InvalidEncoding("seed_trees")),
        };
        Ok(PairSetup::new(setup_id, PairSecrets { seeds, zero_seed }))
    }
}

fn convert_rejection(rejection: Rejection, field: &'static str) -> SetupError {
    match rejection {
        Rejection::Malformed => SetupError::InvalidEncoding(field),
        Rejection::Inconsistent => SetupError::InconsistentExtension,
    }
}

fn commit_to_seed(contribution: &SecretScalar) -> Digest {
    hash_parts("seed commitment", &[contribution.expose_bytes()])
}

fn derive_offer_id(pair_context: &[u8; 32], seed_commitment: &Digest) -> Digest {
    hash_parts("offer", &[pair_context, seed_commitment])
}

fn derive_exchange_id(offer_id: &Digest, responder_nonce: &[u8; 32]) -> Digest {
    hash_parts("exchange", &[offer_id, responder_nonce])
}

fn derive_reverse_seed(pad_key: &Digest, rows: &Rows, shift: &Seed, index: usize) -> Seed {
    let mut row = Zeroizing::new(kernel::read_value(rows, index));
    xor_into(&mut row, shift);
    hash_to_seed("reverse seed", &[pad_key, &[index as u8], &*row])
}

/// Derives the setup identifier and the zero-sharing seed.
///
/// `pad_key` binds the extension request, whose check passes only if the base OTs agree.
fn derive_shared_values(
    kind: VoleKind,
    exchange_id: &Digest,
    pad_key: &Digest,
    [first, second]: [&SecretScalar; 2],
) -> (SetupId, SecretBuffer<[u8; 32]>) {
    let parts: [&[u8]; 4] = [exchange_id, pad_key, first.expose_bytes(), second.expose_bytes()];
    let zero_seed = Zeroizing::new(hash_parts("zero seed", &parts));
    let label = match kind {
        VoleKind::Binary => "setup",
        VoleKind::Base16 => "base-16 setup",
    };
    (SetupId(hash_parts(label, &parts)), SecretArray::allocate_copy(&*zero_seed))
}
