//! A holder's two rounds: its nonce point, and its fragment of the signature.

use k256::Scalar;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{OWN_TRIPLE_COUNT, SigningRequest, TripleSeed, list_own_triples};
use crate::{
    Curve, Error, HOLDER_COUNT, PointBytes, Quorum, ShareIndex, VerifiedShare,
    ecdsa::{Fragment, hash::reduce_bytes, signer::compute_points},
    group::{Backend, Group, HintedGroup, Scalar as _, dispatch, dispatch_hinted},
};

/// `λ_i`: the Lagrange coefficients at 0 of the indexes 1 to 5, for a polynomial of degree 4.
const LAGRANGE_COEFFICIENTS: [i64; HOLDER_COUNT] = [5, -10, 10, -5, 1];

/// The message of round 1, from each holder to the other four.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NonceMessage {
    /// The hash of the sender's [`SigningRequest`].
    #[serde(with = "serde_bytes")]
    pub context: [u8; 32],
    /// The sender's nonce share times the generator, `R_i`.
    pub point: PointBytes,
    /// A hint that saves a back end without IFMA a square root. A wrong one is ignored.
    pub y_coordinate: Option<[u8; 32]>,
}

/// A failed round. No variant contains a secret, and no outcome depends on a key share.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoundError {
    /// The caller's request or share is invalid.
    #[error(transparent)]
    InvalidRequest(#[from] Error),
    /// A seed, with the processes of the request, does not have the ID that the request names.
    #[error("the seed of triple {0:?} has a different ID")]
    SeedMismatch(Quorum),
    /// A holder was given another request, or claims so.
    #[error("holder {0} has a different signing context")]
    ContextMismatch(ShareIndex),
    /// A holder's nonce point is the identity or is not on the curve.
    #[error("the nonce point of holder {0} has an invalid encoding")]
    InvalidPoint(ShareIndex),
    /// At least one holder sent a wrong nonce point.
    #[error("the 5 nonce points are not on a polynomial of degree 2")]
    WrongDegree,
    /// Check 7 failed, which has negligible probability.
    #[error("the joint nonce point is the identity, or r is zero")]
    ZeroNonce,
}

/// A holder that has computed its nonce point.
///
/// S8: it cannot be cloned and [`Self::compute_fragment`] consumes it, so it yields one fragment.
pub struct AwaitingPoints {
    index: ShareIndex,
    message: NonceMessage,
    /// `h`.
    digest: Scalar,
    pub(super) shares: Box<Shares>,
}

/// A holder's shares for one context.
#[derive(Default, ZeroizeOnDrop)]
pub(super) struct Shares {
    /// `x_i + t`, of degree 2.
    key: Scalar,
    /// `k_i`, of degree 2.
    nonce: Scalar,
    /// `φ_i`, of degree 2.
    pub mask: Scalar,
    /// `z_i`, an additive share of zero.
    denominator_zero: Scalar,
    /// `z'_i`, an additive share of zero.
    pub numerator_zero: Scalar,
}

/// Runs round 1. `seeds` is in the order of [`list_own_triples`].
///
/// S8: the caller must call this at most once per coordinator process and `request.sequence`.
pub fn start_signing(
    request: &SigningRequest,
    share: &VerifiedShare,
    seeds: [&TripleSeed; OWN_TRIPLE_COUNT],
) -> Result<AwaitingPoints, RoundError> {
    let expected = Curve::Secp256k1;
    for actual in [share.get_curve(), request.target.get_scheme().get_curve()] {
        if actual != expected {
            return Err(Error::CurveMismatch { expected, actual }.into());
        }
    }
    for ((offset, triple), seed) in list_own_triples(share.get_index()).into_iter().zip(seeds) {
        let members = triple.get_indexes().map(|index| request.holders[index.to_offset()]);
        // S8: an owner that could replace a seed under the same ID would obtain the key.
        if seed.compute_id(members) != request.seed_ids[offset] {
            return Err(RoundError::SeedMismatch(triple));
        }
    }
    let secret = share.expose_secret().decode_scalar()?;
    Ok(AwaitingPoints::new(request, request.compute_context(), share.get_index(), &secret, seeds))
}

impl AwaitingPoints {
    /// Converts the replicated shares that `seeds` yield for `context` to those of holder `index`.
    pub(super) fn new(
        request: &SigningRequest,
        context: [u8; 32],
        index: ShareIndex,
        key_share: &Scalar,
        seeds: [&TripleSeed; OWN_TRIPLE_COUNT],
    ) -> Self {
        let mut shares = Box::<Shares>::default();
        shares.key = key_share + reduce_bytes(&request.target.get_additive_tweak());
        for ((_, triple), seed) in list_own_triples(index).into_iter().zip(seeds) {
            let scalars = seed.derive_scalars(&context, triple);
            let weight = evaluate_basis(triple, index.get());
            let position = triple.find_position(index).expect("the triple contains the index");
            let select_term = |a: Scalar, b: Scalar| [a, b, -a - b][position];
            shares.nonce += weight * scalars[0];
            shares.mask += weight * scalars[1];
            shares.denominator_zero += select_term(scalars[2], scalars[3]);
            shares.numerator_zero += select_term(scalars[4], scalars[5]);
        }
        let (point, y_coordinate) = if Backend::select_current().uses_libsecp256k1() {
            let (point, y_coordinate) =
                dispatch_hinted!(G => G::encode_generator_multiple_with_y(&shares.nonce));
            (point, Some(y_coordinate))
        } else {
            (compute_points([shares.nonce])[0], None)
        };
        let message = NonceMessage { context, point, y_coordinate };
        Self { index, message, digest: reduce_bytes(&request.digest), shares }
    }

    /// Returns the message for the other four holders.
    pub const fn get_message(&self) -> NonceMessage {
        self.message
    }

    /// Runs round 2 on the messages of the other four holders, in ascending order of index.
    ///
    /// S8: the caller must have authenticated the sender of each message.
    pub fn compute_fragment(
        self,
        peer_messages: &[NonceMessage; HOLDER_COUNT - 1],
    ) -> Result<Fragment, RoundError> {
        let mut messages = [&self.message; HOLDER_COUNT];
        let peers = ShareIndex::ALL.into_iter().filter(|peer| *peer != self.index);
        for (peer, message) in peers.zip(peer_messages) {
            if message.context != self.message.context {
                return Err(RoundError::ContextMismatch(peer));
            }
            messages[peer.to_offset()] = message;
        }
        let nonce_point = match dispatch_hinted!(G => interpolate_with_hints::<G>(messages)) {
            Some(result) => result,
            None => dispatch!(const Secp256k1, G => {
                let points = G::decode_by_sender(&messages.map(|message| message.point), 1)
                    .map_err(|offset| RoundError::InvalidPoint(ShareIndex::ALL[offset]))?;
                interpolate_nonce_point::<G>(&points)
            }),
        }?;
        self.multiply_shares(nonce_point)
    }

    /// Computes `u_i` and `w_i` for the joint `nonce_point`.
    pub(super) fn multiply_shares(self, nonce_point: PointBytes) -> Result<Fragment, RoundError> {
        let r = reduce_bytes(&nonce_point.get_coordinate(Curve::Secp256k1));
        // Check 7, second part.
        if r.is_zero().into() {
            return Err(RoundError::ZeroNonce);
        }
        let shares = &*self.shares;
        let coefficient = convert_integer(LAGRANGE_COEFFICIENTS[self.index.to_offset()]);
        let weighted_mask = Zeroizing::new(coefficient * shares.mask);
        let denominator = *weighted_mask * shares.nonce + shares.denominator_zero;
        let numerator = *weighted_mask * (self.digest + r * shares.key) + shares.numerator_zero;
        Ok(Fragment {
            nonce_point,
            numerator: numerator.to_bytes().into(),
            denominator: denominator.to_bytes().into(),
        })
    }
}

/// Returns `None` unless each of `messages` has a correct hint.
fn interpolate_with_hints<G: HintedGroup>(
    messages: [&NonceMessage; HOLDER_COUNT],
) -> Option<Result<PointBytes, RoundError>> {
    let decode_with_hint =
        |message: &NonceMessage| G::decode_point_with_y(&message.point, &message.y_coordinate?);
    let points = messages.into_iter().map(decode_with_hint).collect::<Option<Vec<_>>>()?;
    Some(interpolate_nonce_point::<G>(&points))
}

/// Checks that `points` are `R_1` to `R_5` of a polynomial of degree 2, and returns `R_0`.
fn interpolate_nonce_point<G: Group>(points: &[G::Point]) -> Result<PointBytes, RoundError> {
    // Three consecutive values `a, b, c` of such a polynomial are followed by `a − 3b + 3c`.
    let extrapolate =
        |[a, b, c]: [usize; 3]| points[a] + G::multiply_small(points[c] + -points[b], 3);
    // S8: the 3 honest points determine the polynomial, so 2 corrupt holders cannot change it.
    if !G::are_equal(&extrapolate([0, 1, 2]), &points[3])
        || !G::are_equal(&extrapolate([1, 2, 3]), &points[4])
    {
        return Err(RoundError::WrongDegree);
    }
    let nonce_point = extrapolate([2, 1, 0]);
    // Check 7, first part.
    if G::is_identity(&nonce_point) {
        return Err(RoundError::ZeroNonce);
    }
    Ok(G::encode_point_vartime(&nonce_point))
}

/// Returns `f_T(argument)`: the product of `j − argument` over both indexes `j` outside `triple`.
pub(super) fn evaluate_basis(triple: Quorum, argument: u8) -> Scalar {
    let outside = ShareIndex::ALL.into_iter().filter(|index| !triple.contains(*index));
    convert_integer(outside.map(|index| i64::from(index.get()) - i64::from(argument)).product())
}

/// Converts a public integer.
pub(super) fn convert_integer(value: i64) -> Scalar {
    Scalar::from(value.unsigned_abs()).negate_if(value < 0)
}
