//! Round 2: open the commitment and replace the random inputs of each peer's VOLE with the nonce and
//! key shares.

use std::sync::Arc;

use zeroize::Zeroizing;

use super::{
    AwaitingRound1, Round1Message, Round2Message, SenderVole, SigningError,
    hash::{Digest, hash_parts},
    input_check::InputCheck,
    parameters::INPUT_COUNT,
    signer::{Signer, compute_points},
};
use crate::{
    PointBytes,
    group::{Group, dispatch},
};

/// A signer that has sent its round 2 messages and waits for those of its peers.
pub struct AwaitingRound2 {
    pub(super) signer: Box<Signer>,
    pub(super) session: Digest,
    /// `Y_i`.
    pub(super) key_point: PointBytes,
    /// The commitments of each peer to its `R_j` and to its `ψ`.
    pub(super) peer_commitments: [[Digest; 2]; 2],
}

impl AwaitingRound1 {
    /// Runs round 2 on the round 1 messages of both peers, and the `voles` that they name.
    pub fn run_round2(
        self,
        messages: [&Round1Message; 2],
        voles: [SenderVole; 2],
    ) -> Result<(AwaitingRound2, [Round2Message; 2]), SigningError> {
        let session = self.derive_session(messages, &voles)?;
        let mut signer = self.signer;
        let Signer { index, secrets, peers, .. } = &mut *signer;
        // The zero sharing hides the key share in `Y_i` and in the VOLE inputs. Both signers take
        // its seed from the setup of the VOLE whose sender has the higher index.
        for (peer, vole) in peers.iter_mut().zip(&voles) {
            peer.sender_setup = Some(Arc::clone(&vole.setup));
            let term = match *index > peer.index {
                true => vole.setup.derive_zero_term(&session),
                false => peer.vole.setup.derive_zero_term(&session).map(|term| -term),
            };
            secrets.inputs[1] +=
                *Zeroizing::new(term.ok_or(SigningError::SetupDestroyed(peer.index))?);
        }
        let kinds = voles.each_ref().map(|vole| vole.setup.get_kind());
        let [first, second] = voles;
        let outputs = [(first, messages[0]), (second, messages[1])]
            .map(|(vole, message)| vole.derandomize(&secrets.inputs, &message.gadget_seed));
        let [first, second] = outputs.each_ref().map(|output| &output.outputs);
        secrets.sender_outputs = [first[0] + second[0], first[1] + second[1]];
        let [key_point] = compute_points([secrets.inputs[1]]);
        let mut replies = [0, 1].map(|position| Round2Message {
            session,
            nonce_point: signer.nonce_point,
            mask_offset: signer.peers[position].mask_offset,
            opening: signer.opening,
            key_point,
            output_points: Vec::new(),
            input_offsets: outputs[position].input_offsets,
        });
        // The points of both replies share one inversion.
        let mut scalars = Zeroizing::new(Vec::with_capacity(2 * INPUT_COUNT));
        let [first_count, _] = [0, 1].map(|position| {
            let route = [signer.index, signer.peers[position].index];
            let checks = InputCheck::list_checks(kinds[position], route, &replies[position]);
            scalars.extend(
                checks.iter().map(|check| check.combine_scalars(&outputs[position].outputs)),
            );
            checks.len()
        });
        replies[0].output_points =
            dispatch!(const Secp256k1, G => G::encode_generator_multiples(&scalars));
        replies[1].output_points = replies[0].output_points.split_off(first_count);
        signer.require_live_setups()?;
        let peer_commitments = messages.map(|message| [message.session_nonce, message.commitment]);
        Ok((AwaitingRound2 { signer, session, key_point, peer_commitments }, replies))
    }

    /// Compares the contexts and VOLEs before any check runs, so that a disagreement between
    /// honest signers never destroys a setup. Returns the session identifier.
    fn derive_session(
        &self,
        messages: [&Round1Message; 2],
        voles: &[SenderVole; 2],
    ) -> Result<Digest, SigningError> {
        let signer = &self.signer;
        let mut nonces = [(signer.index, &self.session_nonce); 3];
        for (position, peer) in signer.peers.iter().enumerate() {
            let (message, vole) = (messages[position], &voles[position]);
            if message.context != signer.context {
                return Err(SigningError::ContextMismatch(peer.index));
            }
            if (message.setup_id, message.vole_number) != (vole.setup.get_id(), vole.get_number()) {
                return Err(SigningError::VoleMismatch(peer.index));
            }
            nonces[position] = (peer.index, &message.session_nonce);
        }
        nonces.sort_unstable();
        Ok(hash_parts("session", &[&signer.context, nonces[0].1, nonces[1].1, nonces[2].1]))
    }
}
