//! The public inputs of an attempt, and the aggregation of its fragments.

use super::{Process, SeedId, TRIPLE_COUNT, seed::join_parts};
use crate::{
    HOLDER_COUNT, ShareIndex,
    derivation::SigningTarget,
    ecdsa::{Fragment, Signature, SigningError, signature::combine_fragments},
};

/// The BLAKE3 key of the context. It names the protocol and its version.
const CONTEXT_KEY: &[u8; 32] = b"keymend v1 five-holder context  ";

/// What five holders sign. Each fills it from its own key record, links and authorization, except
/// for `sequence` and `seed_ids`, which the coordinator proposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SigningRequest {
    /// The holder that proposes the attempt.
    pub coordinator: ShareIndex,
    /// The number of the attempt in the coordinator's process.
    pub sequence: u64,
    /// The processes of the holders.
    pub holders: [Process; HOLDER_COUNT],
    /// The digest of the key record, which identifies the shares.
    pub record_digest: [u8; 32],
    /// The key under which the signature must verify.
    pub target: SigningTarget,
    /// The hash of the message.
    pub digest: [u8; 32],
    /// The seed of each triple.
    pub seed_ids: [SeedId; TRIPLE_COUNT],
}

impl SigningRequest {
    /// S8: hashes every field. The nonce is a function of the result, so two attempts that differ
    /// only in an omitted field would reveal the key.
    pub(super) fn compute_context(&self) -> [u8; 32] {
        let Self { coordinator, sequence, holders, record_digest, target, digest, seed_ids } = self;
        let input: [u8; 558] = join_parts(&[
            &[coordinator.get()],
            &sequence.to_le_bytes(),
            holders.map(|holder| holder.encode_bytes()).as_flattened(),
            record_digest,
            &target.get_point().0,
            &target.get_additive_tweak(),
            digest,
            seed_ids.map(|seed_id| seed_id.0).as_flattened(),
        ]);
        blake3::keyed_hash(CONTEXT_KEY, &input).into()
    }
}

/// Combines the `fragments` of all holders, and runs checks 8 and 9 of `docs/internals/ecdsa.md`.
///
/// S4: a returned signature of `digest` verifies under `target`.
pub fn aggregate(
    target: &SigningTarget,
    digest: &[u8; 32],
    fragments: &[Fragment; HOLDER_COUNT],
) -> Result<Signature, SigningError> {
    combine_fragments(target, digest, ShareIndex::ALL, fragments)
}
