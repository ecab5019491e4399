//! Round 3: verify both peers and release this signer's fragment of the signature.

use k256::Scalar;
use smallvec::SmallVec;
use zeroize::Zeroizing;

use super::{
    AwaitingRound2, Check, Fragment, Round2Message, SigningError,
    hash::{decode_scalar, reduce_bytes},
    input_check::InputCheck,
    signer::{compute_commitment, compute_session_nonce, try_map_peers},
    vole::ScalarPair,
};
use crate::{
    Curve, PointBytes,
    group::{Backend, Group, dispatch},
};

/// The scalars of a round 2 message that has passed check 3.
struct PeerScalars {
    /// The peer's `ψ`.
    mask_offset: Scalar,
    /// This signer's VOLE outputs `d`.
    outputs: ScalarPair,
    /// One for each of the `output_points`.
    checks: SmallVec<[InputCheck; 2]>,
}

impl AwaitingRound2 {
    /// Runs round 3 on the round 2 messages of both peers. It includes checks 3 to 7.
    pub fn run_round3(self, messages: [&Round2Message; 2]) -> Result<Fragment, SigningError> {
        for (peer, message) in self.signer.peers.iter().zip(messages) {
            if message.session != self.session {
                return Err(SigningError::SessionMismatch(peer.index));
            }
        }
        self.signer.require_live_setups()?;
        let scalars = try_map_peers(|position| self.open_message(position, messages[position]))?;
        let nonce_point =
            dispatch!(const Secp256k1, G => self.verify_points::<G>(messages, &scalars))?;
        let r = reduce_bytes(&nonce_point.get_coordinate(Curve::Secp256k1));
        // Check 7, second part.
        if r.is_zero().into() {
            return Err(SigningError::JointCheckFailed(Check::NoncePoint));
        }

        let (secrets, [first, second]) = (&self.signer.secrets, &scalars);
        let mask_sum = Zeroizing::new(secrets.mask + first.mask_offset + second.mask_offset);
        // `u_i` and `v_i`: additive shares of the nonce and of the key, each times the joint mask.
        let products = Zeroizing::new([0, 1].map(|input| {
            let vole_outputs =
                secrets.sender_outputs[input] + first.outputs[input] + second.outputs[input];
            secrets.inputs[input] * *mask_sum + vole_outputs
        }));
        let numerator = reduce_bytes(&self.signer.request.digest) * secrets.mask + r * products[1];
        self.signer.require_live_setups()?;
        Ok(Fragment {
            nonce_point,
            numerator: numerator.to_bytes().into(),
            denominator: products[0].to_bytes().into(),
        })
    }

    /// Runs check 3 on the `message` of the peer at `position`.
    fn open_message(
        &self,
        position: usize,
        message: &Round2Message,
    ) -> Result<PeerScalars, SigningError> {
        let peer = &self.signer.peers[position];
        let Round2Message { nonce_point, mask_offset, opening, .. } = message;
        let route = [peer.index, self.signer.index];
        let commitments = [
            compute_session_nonce(&self.signer.context, peer.index, nonce_point, opening),
            compute_commitment(&self.signer.context, route, mask_offset, opening),
        ];
        // Check 3.
        if commitments != self.peer_commitments[position] {
            return Err(SigningError::PeerCheckFailed {
                peer: peer.index,
                check: Check::Commitment,
            });
        }
        let mask_offset = decode_scalar(mask_offset)
            .ok_or(SigningError::InvalidEncoding { peer: peer.index, field: "mask_offset" })?;
        let outputs = (peer.vole.derandomize(&message.input_offsets))
            .ok_or(SigningError::InvalidEncoding { peer: peer.index, field: "input_offsets" })?;
        let checks = InputCheck::list_checks(peer.vole.setup.get_kind(), route, message);
        if checks.len() != message.output_points.len() {
            return Err(SigningError::InvalidEncoding { peer: peer.index, field: "output_points" });
        }
        Ok(PeerScalars { mask_offset, outputs, checks })
    }

    /// Runs checks 4 to 7 and returns the joint nonce point `R`.
    fn verify_points<G: Group<Scalar = Scalar>>(
        &self,
        messages: [&Round2Message; 2],
        scalars: &[PeerScalars; 2],
    ) -> Result<PointBytes, SigningError> {
        let points = self.decode_points::<G>(messages)?;
        self.verify_vole_inputs::<G>(&points, scalars)?;
        let [nonce_point, key_point] = [0, 1]
            .map(|input| points.own[input] + points.inputs[0][input] + points.inputs[1][input]);
        let encodings = G::encode_points_vartime(&[nonce_point, key_point]);
        // Check 6.
        if encodings[1] != self.signer.request.target.get_point() {
            return Err(SigningError::JointCheckFailed(Check::PublicKey));
        }
        // Check 7, first part.
        if G::is_identity(&nonce_point) {
            return Err(SigningError::JointCheckFailed(Check::NoncePoint));
        }
        Ok(encodings[0])
    }

    /// Decodes all points in one batch.
    fn decode_points<G: Group>(
        &self,
        messages: [&Round2Message; 2],
    ) -> Result<RoundPoints<G>, SigningError> {
        let [first, second] = messages.map(|message| {
            [&[message.nonce_point, message.key_point], &message.output_points[..]].concat()
        });
        let encodings = [&first, &second, &[self.signer.nonce_point, self.key_point][..]].concat();
        let points = G::decode_points(&encodings).map_err(|_| {
            let position =
                [&first, &second].iter().position(|part| G::decode_points(part).is_err());
            let peer =
                position.map_or(self.signer.index, |position| self.signer.peers[position].index);
            SigningError::InvalidEncoding { peer, field: "nonce_point, key_point or output_points" }
        })?;
        let (peer_points, own) = points.split_last_chunk().expect("the own points are last");
        let peer_points: [_; 2] = peer_points.split_at(first.len()).into();
        Ok(RoundPoints {
            own: *own,
            inputs: peer_points.map(|points| [points[0], points[1]]),
            outputs: peer_points.iter().flat_map(|points| &points[2..]).copied().collect(),
        })
    }

    /// Checks 4 and 5 for both peers. Destroys the setup with each peer that fails.
    fn verify_vole_inputs<G: Group<Scalar = Scalar>>(
        &self,
        points: &RoundPoints<G>,
        scalars: &[PeerScalars; 2],
    ) -> Result<(), SigningError> {
        let peers = &self.signer.peers;
        let cases = || {
            (0..2).flat_map(|position| {
                scalars[position].checks.iter().map(move |check| (position, *check))
            })
        };
        // The vector back end computes 4 products at once. In the library, a short public one is cheaper.
        let is_sequential = Backend::select_current().uses_libsecp256k1();
        let (mut terms, mut term_counts) = (Vec::with_capacity(4), Vec::new());
        for (position, check) in cases() {
            let (factor, inputs) = (peers[position].vole.secrets.factor, points.inputs[position]);
            let initial_count = terms.len();
            match check {
                InputCheck::Single(index) => terms.push((factor, inputs[index])),
                InputCheck::Combined(weight) if is_sequential => {
                    terms.push((factor, inputs[0] + G::combine_vartime(&[(weight, inputs[1])])))
                }
                InputCheck::Combined(weight) => {
                    terms.extend([(factor, inputs[0]), (factor * weight, inputs[1])])
                }
            }
            term_counts.push(terms.len() - initial_count);
        }
        let mut products = G::multiply_points(&terms).into_iter();
        terms.iter_mut().for_each(|(factor, _)| zeroize::Zeroize::zeroize(factor));
        let mut result = Ok(());
        for (case, (position, check)) in cases().enumerate() {
            let output = Zeroizing::new(check.combine_scalars(&scalars[position].outputs));
            let expected = G::multiply_generator(&output) + points.outputs[case];
            let products = products.by_ref().take(term_counts[case]);
            if !G::is_identity(&products.fold(-expected, |sum, product| sum + product)) {
                result = result.and(Err(peers[position].destroy_setup(check.get_check())));
            }
        }
        result
    }
}

/// The points of round 2. Each pair holds the value for the nonce and then the value for the key.
struct RoundPoints<G: Group> {
    /// `R_i` and `Y_i`.
    own: [G::Point; 2],
    /// `R_j` and `Y_j` of each peer.
    inputs: [[G::Point; 2]; 2],
    /// `Γ` of each check of the first peer, and then of the second.
    outputs: Vec<G::Point>,
}
