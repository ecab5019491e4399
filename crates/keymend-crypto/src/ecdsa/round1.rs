//! Round 1: commit to a nonce point and name a VOLE with each peer, as its receiver.
//!
//! S3: the key and the digest are fixed before a nonce is sampled; there are no presignatures.

use k256::Scalar;
use rand_core::CryptoRng;

use super::{
    ReceiverVole, Round1Message, SigningError, SigningRequest, get_peers,
    hash::{sample_bytes, sample_scalar},
    signer::{
        Peer, Signer, SignerSecrets, compute_commitment, compute_points, compute_session_nonce,
    },
};
use crate::VerifiedShare;

/// A signer that has sent its round 1 messages and waits for those of its peers.
pub struct AwaitingRound1 {
    pub(super) signer: Box<Signer>,
    pub(super) session_nonce: [u8; 32],
}

/// Runs round 1. The caller must have authorized `request`.
///
/// `voles` and the returned messages are in the order of [`get_peers`].
pub fn start_signing(
    request: &SigningRequest,
    share: &VerifiedShare,
    voles: [ReceiverVole; 2],
    rng: &mut impl CryptoRng,
) -> Result<(AwaitingRound1, [Round1Message; 2]), SigningError> {
    let index = share.get_index();
    let peer_indexes = get_peers(request.quorum, index)?;
    let secrets = SignerSecrets {
        inputs: [sample_scalar(rng), *request.compute_additive_share(share)?],
        mask: sample_scalar(rng),
        sender_outputs: [Scalar::ZERO; 2],
    };
    let context = request.compute_context();
    let opening = sample_bytes(rng);
    let [nonce_point] = compute_points([secrets.inputs[0]]);
    let session_nonce = compute_session_nonce(&context, index, &nonce_point, &opening);
    let [first, second] = voles;
    let [first, second] =
        [(peer_indexes[0], first), (peer_indexes[1], second)].map(|(peer_index, vole)| {
            let mask_offset = (secrets.mask - vole.secrets.factor).to_bytes().into();
            let route = [index, peer_index];
            let message = Round1Message {
                context,
                session_nonce,
                setup_id: vole.setup.get_id(),
                vole_number: vole.get_number(),
                gadget_seed: vole.secrets.gadget_seed,
                commitment: compute_commitment(&context, route, &mask_offset, &opening),
            };
            (Peer { index: peer_index, vole, sender_setup: None, mask_offset }, message)
        });
    let peers = [first.0, second.0];
    let signer = Box::new(Signer {
        index,
        request: *request,
        context,
        nonce_point,
        opening,
        secrets,
        peers,
    });
    signer.require_live_setups()?;
    Ok((AwaitingRound1 { signer, session_nonce }, [first.1, second.1]))
}
