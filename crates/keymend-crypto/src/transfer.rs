//! Dealings that enter or leave the cluster: an import, a backup and a restore.
//!
//! Each is a Feldman dealing whose sub-shares are encrypted to their 5 recipients. The caller
//! authenticates the dealer and the recipients' keys. `docs/internals/transfer-protocol.md` has the steps.

use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::dealing::deal_secret;
use crate::encryption::{CIPHERTEXT_LENGTH, DecryptionKey, EncryptionKey};
use crate::group::{Group, Scalar, dispatch};
use crate::polynomial::{compute_lagrange_coefficient, evaluate_commitments, evaluate_polynomial};
use crate::{
    Commitments, Curve, Error, HOLDER_COUNT, PointBytes, Quorum, Result, SecretScalar, ShareIndex,
    THRESHOLD, VerifiedShare,
};

const COMMITMENTS_LENGTH: usize = THRESHOLD * size_of::<PointBytes>();
/// The length of an [`EncryptedDealing`].
pub const DEALING_LENGTH: usize = COMMITMENTS_LENGTH + HOLDER_COUNT * CIPHERTEXT_LENGTH;

/// The 3 commitments of a dealing, each divided by the cofactor, and its 5 encrypted sub-shares.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncryptedDealing(pub [u8; DEALING_LENGTH]);

/// The evaluation point of an outside Shamir share: a scalar in the curve's standard byte order.
pub type Identifier = [u8; 32];

/// The dealing of an outside share. An additive share and a whole key have no identifier.
pub type Source<'a> = (Option<Identifier>, &'a EncryptedDealing);

/// Returns the identifier with the integer `value`.
pub fn encode_identifier(curve: Curve, value: u64) -> Identifier {
    dispatch!(curve, G => <G as Group>::Scalar::from(value).encode_bytes())
}

/// Returns the public key of `secret`.
pub fn compute_public_key(curve: Curve, secret: &SecretScalar) -> Result<PointBytes> {
    dispatch!(curve, G => Ok(G::encode_point(&G::multiply_generator(&*secret.decode_scalar()?))))
}

/// Checks that `public_key` is the canonical encoding of a curve point.
pub fn validate_public_key(curve: Curve, public_key: &PointBytes) -> Result<()> {
    dispatch!(curve, G => G::decode_point(public_key).map(drop))
}

impl EncryptedDealing {
    /// X2: deals `secret` with a fresh polynomial. `context` must identify the key and the dealer.
    pub fn deal_secret(
        curve: Curve,
        secret: &SecretScalar,
        recipients: &[EncryptionKey; HOLDER_COUNT],
        context: &[u8; 32],
        rng: &mut impl CryptoRng,
    ) -> Result<Self> {
        let (dealing, _) =
            dispatch!(curve, G => deal_secret::<G>(&*secret.decode_scalar()?, None, rng));
        let mut encrypted = Self([0; DEALING_LENGTH]);
        encrypted.0[..COMMITMENTS_LENGTH]
            .copy_from_slice(dealing.public.commitments.map(|point| point.0).as_flattened());
        for (offset, index) in ShareIndex::ALL.into_iter().enumerate() {
            let associated_data = encrypted.build_associated_data(context, index);
            encrypted.0[COMMITMENTS_LENGTH..].as_chunks_mut().0[offset] = recipients[offset]
                .encrypt_scalar(&dealing.sub_shares[offset], &associated_data, rng)?;
        }
        Ok(encrypted)
    }

    /// Decrypts the sub-share of `recipient`, without checking it against the commitments.
    pub fn decrypt_sub_share(
        &self,
        recipient: ShareIndex,
        key: &DecryptionKey,
        context: &[u8; 32],
    ) -> Result<SecretScalar> {
        let ciphertext = &self.0[COMMITMENTS_LENGTH..].as_chunks().0[recipient.to_offset()];
        key.decrypt_scalar(ciphertext, &self.build_associated_data(context, recipient))
            .ok_or(Error::InvalidCiphertext(recipient))
    }

    /// Checks the sub-share of `recipient` against the commitments.
    pub fn verify_sub_share(
        &self,
        curve: Curve,
        recipient: ShareIndex,
        sub_share: SecretScalar,
    ) -> Result<VerifiedShare> {
        dispatch!(curve, G => {
            VerifiedShare::new::<G>(&self.decode_commitments::<G>()?, recipient, sub_share)
        })
    }

    /// Checks that this deals the share of `dealer` in the version with the commitments `parent`.
    pub fn verify_constant_term(
        &self,
        curve: Curve,
        parent: &Commitments,
        dealer: ShareIndex,
    ) -> Result<()> {
        let is_share = dispatch!(curve, G => {
            let public_share = evaluate_commitments::<G>(&G::decode_points(&parent.0)?, dealer);
            G::are_equal(&self.decode_commitments::<G>()?[0], &public_share)
        });
        is_share.then_some(()).ok_or(Error::ShareMismatch(dealer))
    }

    fn build_associated_data(&self, context: &[u8; 32], recipient: ShareIndex) -> Vec<u8> {
        [context.as_slice(), &[recipient.get()], &self.0[..COMMITMENTS_LENGTH]].concat()
    }

    /// The results are in the prime-order subgroup.
    fn decode_commitments<G: Group>(&self) -> Result<[G::Point; THRESHOLD]> {
        let encodings: [_; THRESHOLD] =
            std::array::from_fn(|degree| PointBytes(self.0.as_chunks().0[degree]));
        G::open_commitments(&G::decode_points(&encodings)?).ok_or(Error::InvalidPoint)
    }
}

/// I1: checks, from public values alone, that the secrets of `sources` combine to `public_key`.
pub fn verify_sources(curve: Curve, public_key: &PointBytes, sources: &[Source]) -> Result<()> {
    dispatch!(curve, G => WeightedSources::<G>::new(public_key, sources).map(drop))
}

/// Returns whether the secrets of `sources` combine to the negation of `public_key`.
pub fn are_sources_negated(
    curve: Curve,
    public_key: &PointBytes,
    sources: &[Source],
) -> Result<bool> {
    dispatch!(curve, G => Ok(WeightedSources::<G>::new(public_key, sources)?.is_negated))
}

/// I1: combines the `sub_shares` that `recipient` has of `sources` into its share of `public_key`.
///
/// Each `salt` gives another polynomial. It must depend on all of `sources`, so that no dealer can
/// cancel its effect.
pub fn combine_import(
    curve: Curve,
    public_key: &PointBytes,
    sources: &[Source],
    salt: &[u8; 32],
    recipient: ShareIndex,
    sub_shares: &[SecretScalar],
) -> Result<(Commitments, VerifiedShare)> {
    if sub_shares.len() != sources.len() {
        return Err(Error::DealingCount { expected: sources.len(), actual: sub_shares.len() });
    }
    dispatch!(curve, G => {
        WeightedSources::<G>::new(public_key, sources)?.combine_sub_shares(salt, recipient, sub_shares)
    })
}

/// Interpolates one custodian's `sub_shares` from the holders `dealers`, in that order.
///
/// The result is a Shamir share of the key at the custodian's index. It fits only the shares that
/// other custodians compute from the same 3 dealings.
pub fn combine_backup(
    dealers: Quorum,
    sub_shares: &[VerifiedShare; THRESHOLD],
) -> Result<SecretScalar> {
    let dealers = dealers.get_indexes();
    dispatch!(sub_shares[0].get_curve(), G => {
        let mut share = Zeroizing::new(<G as Group>::Scalar::from(0_u64));
        for (dealer, sub_share) in dealers.into_iter().zip(sub_shares) {
            let weight: <G as Group>::Scalar = compute_lagrange_coefficient(&dealers, dealer, 0);
            *share += weight * *sub_share.expose_secret().decode_scalar::<<G as Group>::Scalar>()?;
        }
        Ok(SecretScalar::from_scalar(&*share))
    })
}

/// Dealings, and the weights with which their constant terms add up to `public_key`.
struct WeightedSources<G: Group> {
    public_key: G::Point,
    commitments: Vec<[G::Point; THRESHOLD]>,
    weights: Vec<G::Scalar>,
    is_negated: bool,
}

impl<G: Group> WeightedSources<G> {
    fn new(public_key: &PointBytes, sources: &[Source]) -> Result<Self> {
        let commitments = sources.iter().map(|(_, dealing)| dealing.decode_commitments::<G>());
        let mut weighted = Self {
            public_key: G::decode_point(public_key)?,
            commitments: commitments.collect::<Result<_>>()?,
            weights: compute_weights(sources)?,
            is_negated: false,
        };
        let constant_term = weighted.combine_commitments(0);
        // An x-only public key does not say which of the two keys its source has.
        weighted.is_negated = G::are_equal(&-constant_term, &weighted.public_key);
        if weighted.is_negated {
            weighted.weights.iter_mut().for_each(|weight| *weight = -*weight);
        } else if !G::are_equal(&constant_term, &weighted.public_key) {
            return Err(Error::PublicKeyMismatch);
        }
        Ok(weighted)
    }

    fn combine_commitments(&self, degree: usize) -> G::Point {
        let points = self.commitments.iter().map(|commitments| commitments[degree]);
        G::combine_vartime(&self.weights.iter().copied().zip(points).collect::<Vec<_>>())
    }

    fn combine_sub_shares(
        &self,
        salt: &[u8; 32],
        recipient: ShareIndex,
        sub_shares: &[SecretScalar],
    ) -> Result<(Commitments, VerifiedShare)> {
        let derive_offset = |degree: u8| {
            let mut hasher = blake3::Hasher::new_derive_key("keymend v4 import offset");
            G::Scalar::from_hasher(hasher.update(salt).update(&[degree]))
        };
        let offsets = [0.into(), derive_offset(1), derive_offset(2)];
        let [first, second] = [1, 2].map(|degree| {
            self.combine_commitments(degree) + G::multiply_generator(&offsets[degree])
        });
        let commitments = [self.public_key, first, second];
        if commitments.iter().any(G::is_identity) {
            return Err(Error::DegeneratePolynomial);
        }
        let mut secret = Zeroizing::new(evaluate_polynomial(&offsets, recipient));
        for (weight, sub_share) in self.weights.iter().zip(sub_shares) {
            *secret = *secret + *weight * *sub_share.decode_scalar()?;
        }
        let secret = SecretScalar::from_scalar(&*secret);
        let share = VerifiedShare::new::<G>(&commitments, recipient, secret)?;
        let encodings = G::encode_points_vartime(&commitments);
        Ok((Commitments(std::array::from_fn(|degree| encodings[degree])), share))
    }
}

/// Returns 1 for each additive share, and the Lagrange coefficient at 0 for each Shamir share.
fn compute_weights<S: Scalar>(sources: &[Source]) -> Result<Vec<S>> {
    if sources.is_empty() {
        return Err(Error::PublicKeyMismatch);
    }
    if sources.iter().all(|(identifier, _)| identifier.is_none()) {
        return Ok(vec![1.into(); sources.len()]);
    }
    let decode_identifier = |(identifier, _): &Source| {
        S::decode_bytes(identifier.as_ref()?).ok().filter(|point| *point != 0.into())
    };
    let points: Option<Vec<S>> = sources.iter().map(decode_identifier).collect();
    let points = points.ok_or(Error::InvalidIdentifiers)?;
    let compute_weight = |(offset, point): (usize, &S)| {
        let (mut numerator, mut denominator) = (S::from(1), S::from(1));
        for other in points[..offset].iter().chain(&points[offset + 1..]) {
            (numerator, denominator) = (numerator * *other, denominator * (*other - *point));
        }
        Ok(numerator * denominator.compute_inverse().ok_or(Error::InvalidIdentifiers)?)
    };
    points.iter().enumerate().map(compute_weight).collect()
}
