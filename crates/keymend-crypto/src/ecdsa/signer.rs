//! The state that one signer keeps through the three rounds of an attempt.
//!
//! S1: each round consumes the state of the previous one, so no nonce or VOLE is used twice.

use std::sync::Arc;

use k256::Scalar;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{
    Check, PairSetup, ReceiverVole, SigningError, SigningRequest,
    hash::{Digest, hash_parts},
};
use crate::{
    PointBytes, ShareIndex,
    group::{Group, dispatch},
};

pub(super) struct Signer {
    pub index: ShareIndex,
    pub request: SigningRequest,
    pub context: Digest,
    /// `R_i`.
    pub nonce_point: PointBytes,
    /// The randomness of all round 1 commitments.
    pub opening: [u8; 32],
    pub secrets: SignerSecrets,
    pub peers: [Peer; 2],
}

#[derive(ZeroizeOnDrop)]
pub(super) struct SignerSecrets {
    /// The VOLE inputs: the nonce share `r_i` and the additive key share `y_i`.
    pub inputs: [Scalar; 2],
    /// The inversion mask `φ_i`.
    pub mask: Scalar,
    /// For each input, the sum of this signer's outputs `c` as VOLE sender.
    pub sender_outputs: [Scalar; 2],
}

/// The state of one attempt with one other signer.
pub(super) struct Peer {
    pub index: ShareIndex,
    /// The VOLE in which this signer is the receiver.
    pub vole: ReceiverVole,
    /// From round 2 on, the setup of the VOLE in which this signer is the sender. While a setup is
    /// being replaced, it can differ from that of `vole`.
    pub sender_setup: Option<Arc<PairSetup>>,
    /// `ψ = φ_i − χ`.
    pub mask_offset: [u8; 32],
}

impl Signer {
    /// S3: a failure in any attempt with a peer ends all concurrent attempts with it.
    pub(super) fn require_live_setups(&self) -> Result<(), SigningError> {
        match self.peers.iter().find(|peer| peer.list_setups().any(|setup| setup.is_destroyed())) {
            Some(peer) => Err(SigningError::SetupDestroyed(peer.index)),
            None => Ok(()),
        }
    }
}

impl Peer {
    fn list_setups(&self) -> impl Iterator<Item = &Arc<PairSetup>> {
        self.sender_setup.iter().chain([&self.vole.setup])
    }

    /// S3: the outcome of `check` depended on secrets, so the setup is never used again.
    pub(super) fn destroy_setup(&self, check: Check) -> SigningError {
        self.list_setups().for_each(|setup| setup.destroy());
        SigningError::PeerCheckFailed { peer: self.index, check }
    }
}

/// Computes `ν`, the commitment of the signer `index` to its nonce point, which both peers receive.
///
/// The session identifier covers all three, so signers that release a fragment agree on `R`.
pub(super) fn compute_session_nonce(
    context: &Digest,
    index: ShareIndex,
    nonce_point: &PointBytes,
    opening: &[u8; 32],
) -> Digest {
    hash_parts("session nonce", &[context, &[index.get()], &nonce_point.0, opening])
}

/// Computes the round 1 commitment to `ψ`. `route` holds the sender and then the recipient.
pub(super) fn compute_commitment(
    context: &Digest,
    route: [ShareIndex; 2],
    mask_offset: &[u8; 32],
    opening: &[u8; 32],
) -> Digest {
    let route = route.map(ShareIndex::get);
    hash_parts("commitment", &[context, &route, mask_offset, opening])
}

/// Returns the encoding of `scalar·G` for each of the secret `scalars`.
pub(super) fn compute_points<const N: usize>(scalars: [Scalar; N]) -> [PointBytes; N] {
    let scalars = Zeroizing::new(scalars);
    let points = dispatch!(const Secp256k1, G => G::encode_generator_multiples(&*scalars));
    std::array::from_fn(|index| points[index])
}

/// Calls `operation` with the position of each peer and stops at the first error.
pub(super) fn try_map_peers<T>(
    mut operation: impl FnMut(usize) -> Result<T, SigningError>,
) -> Result<[T; 2], SigningError> {
    Ok([operation(0)?, operation(1)?])
}
