//! The FROST equations, for any group and any number of signers.
//!
//! With `g_R` and `g_Q` equal to -1 where BIP 340 negates the group commitment `R` or the final key
//! `Q = g_Y·Y + t·G`, and 1 otherwise:
//!
//! ```text
//! z_i = g_R·(d_i + ρ_i·e_i) + c·g_Q·g_Y·λ_i·s_i        z = (sum of z_i) + c·g_Q·t
//! ```

use zeroize::Zeroizing;

use super::{Nonce, NonceCommitment, SignatureShare, binding::Binding};
use crate::{
    Curve, Error, PointBytes, Result, SecretScalar, ShareIndex,
    derivation::SigningTarget,
    group::{Group, Scalar},
    polynomial::{compute_lagrange_coefficient, evaluate_commitments},
    signature::{compute_challenge, join_halves},
};

/// What a session signs, and with whom.
pub(crate) struct Transcript<'a> {
    pub(crate) target: &'a SigningTarget,
    /// Distinct indexes in ascending order.
    pub(crate) signers: &'a [ShareIndex],
    pub(crate) message: &'a [u8],
    /// Appended to the input of the binding factors. It is empty in the specifications.
    pub(crate) binding_suffix: &'a [u8],
}

/// A [`GroupSession`] without its group parameter.
pub(crate) trait Session: Send + Sync {
    fn sign_share(
        &self,
        signer: ShareIndex,
        curve: Curve,
        secret: &SecretScalar,
        nonce: Nonce,
    ) -> Result<SignatureShare>;

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Result<[u8; 64]>;

    fn verify_signature_share(
        &self,
        commitments: &[PointBytes],
        signer: ShareIndex,
        share: &SignatureShare,
    ) -> Result<()>;
}

/// The values that all participants derive from a transcript and the nonce commitments.
pub(crate) struct GroupSession<G: Group> {
    target: SigningTarget,
    target_point: G::Point,
    signers: Vec<ShareIndex>,
    commitments: Vec<NonceCommitment>,
    /// `D_i` and then `E_i` of each signer.
    nonce_points: Vec<G::Point>,
    binding: Binding<G>,
    encoded_group_commitment: PointBytes,
    challenge: G::Scalar,
}

impl<G: Group> GroupSession<G> {
    const CURVE: Curve = G::Scalar::CURVE;

    /// `commitments` has one entry for each signer of `transcript`.
    pub(crate) fn new(transcript: &Transcript, commitments: &[NonceCommitment]) -> Result<Self> {
        let reject = |position: usize| match transcript.signers.get(position) {
            Some(signer) => Error::InvalidNonceCommitment(*signer),
            None => Error::InvalidPoint,
        };
        // The key joins the batch, where the vector back end decodes it at no extra cost.
        let pairs = commitments.iter().map(|commitment| commitment.0);
        let encodings: Vec<_> = pairs.flatten().chain([transcript.target.get_point()]).collect();
        let mut points = G::decode_by_sender(&encodings, 2).map_err(reject)?;
        let target_point = points.pop().expect("the key is the last point of the batch");
        for (position, pair) in points.as_chunks_mut::<2>().0.iter_mut().enumerate() {
            *pair = G::open_commitments(pair).ok_or_else(|| reject(position))?;
        }
        let binding = Binding::<G>::new(transcript, points.as_chunks().0);
        let encoded_group_commitment = G::encode_point_vartime(&binding.group_commitment);
        let challenge = compute_challenge(
            &encoded_group_commitment.get_coordinate(Self::CURVE),
            &transcript.target.get_coordinate(),
            transcript.message,
        );
        Ok(Self {
            target: *transcript.target,
            target_point,
            signers: transcript.signers.to_vec(),
            commitments: commitments.to_vec(),
            nonce_points: points,
            binding,
            encoded_group_commitment,
            challenge,
        })
    }

    fn find_position(&self, signer: ShareIndex) -> Result<usize> {
        let position = self.signers.iter().position(|member| *member == signer);
        position.ok_or(Error::IndexOutsideQuorum(signer))
    }

    /// Returns whether `g_R` is -1.
    fn negates_nonces(&self) -> bool {
        self.encoded_group_commitment.has_odd_y(Self::CURVE)
    }

    /// Returns `c·g_Q`.
    fn compute_key_factor(&self) -> G::Scalar {
        self.challenge.negate_if(self.target.get_point().has_odd_y(Self::CURVE))
    }

    /// Returns `c·g_Q·g_Y·λ_i`.
    fn compute_share_factor(&self, signer: ShareIndex) -> G::Scalar {
        let weight: G::Scalar = compute_lagrange_coefficient(&self.signers, signer, 0);
        (self.challenge * weight).negate_if(self.target.negates_shares())
    }

    /// Returns whether `response·G = g_R·nonce_point + factor·point`.
    fn check_equation(
        &self,
        response: &G::Scalar,
        nonce_point: G::Point,
        factor: &G::Scalar,
        point: G::Point,
    ) -> bool {
        let expected = if self.negates_nonces() { -nonce_point } else { nonce_point };
        G::are_equal(&G::combine_with_generator_vartime(response, factor, &-point), &expected)
    }
}

impl<G: Group> Session for GroupSession<G> {
    fn sign_share(
        &self,
        signer: ShareIndex,
        curve: Curve,
        secret: &SecretScalar,
        nonce: Nonce,
    ) -> Result<SignatureShare> {
        if let Some(actual) = [curve, nonce.curve].into_iter().find(|curve| *curve != Self::CURVE) {
            return Err(Error::CurveMismatch { expected: Self::CURVE, actual });
        }
        let position = self.find_position(signer)?;
        if self.commitments[position] != nonce.commitment {
            return Err(Error::NonceMismatch(signer));
        }
        let [hiding, binding] =
            nonce.secrets.each_ref().map(SecretScalar::decode_scalar::<G::Scalar>);
        let bound_nonce = Zeroizing::new(*hiding? + self.binding.factors[position] * *binding?);
        let response = bound_nonce.negate_if(self.negates_nonces())
            + self.compute_share_factor(signer) * *secret.decode_scalar()?;
        Ok(SignatureShare(response.encode_bytes()))
    }

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Result<[u8; 64]> {
        let sum: Result<G::Scalar> =
            shares.iter().map(|share| Scalar::decode_bytes(&share.0)).sum();
        let key_factor = self.compute_key_factor();
        let response = sum.map_err(|_| Error::InvalidSignature)?
            + key_factor * Scalar::decode_bytes(&self.target.get_additive_tweak())?;
        // S4: this is the verification equation of the scheme, on points that are already decoded.
        let group_commitment = self.binding.group_commitment;
        if !self.check_equation(&response, group_commitment, &key_factor, self.target_point) {
            return Err(Error::InvalidSignature);
        }
        let nonce_bytes = self.encoded_group_commitment.get_coordinate(Self::CURVE);
        Ok(join_halves(&nonce_bytes, &response.encode_bytes()))
    }

    fn verify_signature_share(
        &self,
        commitments: &[PointBytes],
        signer: ShareIndex,
        share: &SignatureShare,
    ) -> Result<()> {
        let position = self.find_position(signer)?;
        let public_share = evaluate_commitments::<G>(&G::decode_points(commitments)?, signer);
        let [hiding, binding] = self.nonce_points.as_chunks().0[position];
        let nonce_point = hiding + G::combine_vartime(&[(self.binding.factors[position], binding)]);
        let factor = self.compute_share_factor(signer);
        let is_valid = G::Scalar::decode_bytes(&share.0).is_ok_and(|response| {
            self.check_equation(&response, nonce_point, &factor, public_share)
        });
        is_valid.then_some(()).ok_or(Error::InvalidSignatureShare(signer))
    }
}
