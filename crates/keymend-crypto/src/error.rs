//! The error type of this crate.

use crate::{Curve, Scheme, ShareIndex};

/// The result of a fallible operation of this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A rejected input. No variant contains a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A scheme name is not known.
    #[error("unknown scheme {0:?}; expected ed25519, bip340 or ecdsa-secp256k1")]
    UnknownScheme(String),
    /// A share index is outside `1..=5`.
    #[error("share index {0} is outside the range 1 to 5")]
    InvalidShareIndex(u8),
    /// A quorum contains an index twice, or its encoding is not sorted.
    #[error("quorum {0:?} is not 3 distinct share indexes in ascending order")]
    InvalidQuorum([u8; 3]),
    /// A share belongs to a holder that the quorum does not contain.
    #[error("share index {0} is not in the quorum")]
    IndexOutsideQuorum(ShareIndex),
    /// A scalar is not less than the group order.
    #[error("scalar is not less than the group order")]
    InvalidScalar,
    /// A point is not canonical, is not on the curve or is the identity.
    #[error("point is not a canonical encoding of a non-identity curve point")]
    InvalidPoint,
    /// A share or a nonce belongs to another curve than the operation.
    #[error("value belongs to curve {actual:?}; expected {expected:?}")]
    CurveMismatch {
        /// The curve of the operation.
        expected: Curve,
        /// The curve of the value.
        actual: Curve,
    },
    /// A share is not on the committed polynomial.
    #[error("share with index {0} does not match the commitments")]
    ShareMismatch(ShareIndex),
    /// A signature does not verify.
    #[error("signature does not verify under the public key")]
    InvalidSignature,
    /// A list of dealings has the wrong length.
    #[error("received {actual} dealings; expected {expected}")]
    DealingCount {
        /// The number of dealers.
        expected: usize,
        /// The length of the list.
        actual: usize,
    },
    /// A dealing has an invalid commitment, proof of possession or sub-share.
    #[error("dealing of dealer {dealer} is invalid: {reason}")]
    InvalidDealing {
        /// The index of the dealer.
        dealer: ShareIndex,
        /// The check that failed.
        reason: &'static str,
    },
    /// A commitment of the combined polynomial is the identity.
    #[error("a commitment of the combined polynomial is the identity")]
    DegeneratePolynomial,
    /// Outside dealings do not combine to the approved public key.
    #[error("the dealt shares do not combine to the public key; a share is wrong or missing")]
    PublicKeyMismatch,
    /// The evaluation points of outside shares allow no interpolation.
    #[error("the shares' indexes must be distinct nonzero scalars, or all absent")]
    InvalidIdentifiers,
    /// An encrypted sub-share is for another key or context, or has been altered.
    #[error("the sub-share with index {0} does not decrypt")]
    InvalidCiphertext(ShareIndex),
    /// The target of a repair is one of its helpers.
    #[error("repair target {0} is in the helper set")]
    TargetAmongHelpers(ShareIndex),
    /// The two mask seeds of a helper are equal, or one is zero.
    #[error("mask seeds must be distinct and nonzero")]
    InvalidMaskSeeds,
    /// A derivation path contains a hardened index.
    #[error("derivation index {0} is hardened; threshold keys support only indexes below 2^31")]
    HardenedIndex(u32),
    /// A derivation path is longer than BIP-32 allows.
    #[error("derivation path has {0} indexes; the maximum is 255")]
    PathTooLong(usize),
    /// The scheme has no Taproot tweak.
    #[error("scheme {0} does not support a Taproot tweak; only bip340 does")]
    UnsupportedTweak(Scheme),
    /// A tweak is out of range or yields the identity, which has probability below 2^-127.
    #[error("derivation produced an invalid key; use another index")]
    InvalidTweak,
    /// FROST was requested for a scheme that is not a Schnorr scheme.
    #[error("scheme {0} does not sign with FROST")]
    UnsupportedScheme(Scheme),
    /// An ECDSA digest does not have 32 bytes.
    #[error("digest has {0} bytes; expected 32")]
    DigestLength(usize),
    /// A signer's nonce commitment is not a pair of valid points.
    #[error("nonce commitment of signer {0} is invalid")]
    InvalidNonceCommitment(ShareIndex),
    /// A nonce is not the one that the signing package lists for its signer.
    #[error("nonce does not match the commitment listed for signer {0}")]
    NonceMismatch(ShareIndex),
    /// A signature share does not satisfy the share equation.
    #[error("signature share of signer {0} is invalid")]
    InvalidSignatureShare(ShareIndex),
}
