//! Failures of the pairwise setup, of a VOLE and of signing.

use std::fmt;

use crate::ShareIndex;

/// A failed signing attempt. No variant contains a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SigningError {
    /// The caller's request or share is invalid.
    #[error(transparent)]
    InvalidRequest(#[from] crate::Error),
    /// A peer was given another request.
    #[error("signer {0} has a different signing context")]
    ContextMismatch(ShareIndex),
    /// A peer received other round 1 messages.
    #[error("signer {0} has a different session identifier")]
    SessionMismatch(ShareIndex),
    /// A peer named another VOLE than the one that the caller supplied.
    #[error("signer {0} named a different setup_id or vole_number")]
    VoleMismatch(ShareIndex),
    /// The setup with a peer was destroyed before or during this attempt.
    #[error("the setup with signer {0} is destroyed")]
    SetupDestroyed(ShareIndex),
    /// A field has a wrong length, a scalar is out of range or a point is not on the curve.
    #[error("field {field} from signer {peer} has an invalid encoding")]
    InvalidEncoding {
        /// The sender of the message.
        peer: ShareIndex,
        /// The name of the field.
        field: &'static str,
    },
    /// The message of one peer failed one of the checks 3 to 5.
    #[error("signer {peer} failed {check}")]
    PeerCheckFailed {
        /// The sender of the message.
        peer: ShareIndex,
        /// The check that failed.
        check: Check,
    },
    /// One of the checks 6 to 9 failed. They involve all three signers.
    #[error("the signers failed {0}")]
    JointCheckFailed(Check),
}

impl SigningError {
    /// Returns who is responsible, which determines the caller's reaction.
    pub const fn get_class(&self) -> FailureClass {
        match *self {
            Self::ContextMismatch(_)
            | Self::SessionMismatch(_)
            | Self::VoleMismatch(_)
            | Self::SetupDestroyed(_) => FailureClass::Retry,
            Self::InvalidEncoding { peer, .. }
            | Self::PeerCheckFailed { peer, check: Check::Commitment } => {
                FailureClass::InvalidMessage(peer)
            }
            Self::PeerCheckFailed { peer, .. } => FailureClass::Cheating(peer),
            Self::InvalidRequest(_) | Self::JointCheckFailed(_) => FailureClass::Unattributed,
        }
    }
}

/// The reaction that a [`SigningError`] requires. The attempt is discarded in every class.
///
/// Only the detecting node knows who is responsible. It cannot prove this to other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureClass {
    /// Honest signers can cause this failure. Retry with new randomness.
    Retry,
    /// The peer sent an invalid message. Raise an alarm and avoid the peer. The setup is intact.
    InvalidMessage(ShareIndex),
    /// The peer failed check 4 or 5, and the setup with it has been destroyed. Raise an
    /// alarm and quarantine the peer.
    Cheating(ShareIndex),
    /// No signer can be identified. Try another quorum.
    Unattributed,
}

/// The checks of the protocol. The discriminant is the number in `docs/internals/ecdsa.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// The OT receiver used the same choice bits in every column.
    Extension = 1,
    /// The VOLE sender used the same inputs in every row.
    Vole = 2,
    /// The nonce point and the mask offset open the round 1 commitments.
    Commitment = 3,
    /// The first VOLE input is the discrete logarithm of the nonce point. With the base-16 VOLE, this
    /// check includes the next one.
    NonceInput = 4,
    /// The second VOLE input is the discrete logarithm of the key point.
    KeyInput = 5,
    /// The three key points sum to the public key.
    PublicKey = 6,
    /// The sum of the nonce points is not the identity, and `r` is nonzero.
    NoncePoint = 7,
    /// The fragments have the same nonce point, and their sums are nonzero.
    Fragments = 8,
    /// The signature verifies for exactly that nonce point.
    Signature = 9,
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "check {} ({self:?})", *self as u8)
    }
}

/// A failed pairwise setup. Nothing of it can be used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetupError {
    /// The message belongs to another pair context or another exchange. Honest nodes can cause
    /// this failure.
    #[error("setup message belongs to a different pair context or exchange")]
    TranscriptMismatch,
    /// A field has a wrong length or contains an invalid point.
    #[error("setup field {0} has an invalid encoding")]
    InvalidEncoding(&'static str),
    /// The extension request or the seed trees of the peer failed check 1.
    #[error("setup peer failed {}", Check::Extension)]
    InconsistentExtension,
    /// The initiator's seed contribution does not open its commitment.
    #[error("setup field seed_contribution does not open seed_commitment")]
    InvalidOpening,
}

/// A failed step of a VOLE.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoleError {
    /// The setup was destroyed before or during this step.
    #[error("the setup of the VOLE is destroyed")]
    SetupDestroyed,
    /// The peer's message has a wrong length, or a scalar is out of range. The setup is intact.
    #[error("the VOLE message has an invalid encoding")]
    InvalidEncoding,
    /// The peer failed check 1 or 2, and the setup has been destroyed. Quarantine the peer.
    #[error("the VOLE message failed {0}")]
    CheckFailed(Check),
}

/// Why the extension or the VOLE rejected a peer's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rejection {
    /// The encoding is invalid. This outcome depends on no secret.
    Malformed,
    /// The consistency check failed. This outcome depends on secrets.
    Inconsistent,
}
