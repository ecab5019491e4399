//! The messages of the three signing rounds. Scalars are big-endian.

use serde::{Deserialize, Serialize};

use super::SetupId;
use crate::PointBytes;

/// The round 1 message from one signer to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round1Message {
    /// The hash of the sender's [`SigningRequest`](super::SigningRequest).
    pub context: [u8; 32],
    /// `ν`: the commitment to the sender's nonce point, and its part of the session identifier.
    pub session_nonce: [u8; 32],
    /// The setup of the VOLE in which the sender of this message is the receiver.
    pub setup_id: SetupId,
    /// The number of that VOLE.
    pub vole_number: u64,
    /// The seed of that VOLE's gadget vector. The binary VOLE has none, and sends zeros.
    pub gadget_seed: [u8; 32],
    /// The commitment to `mask_offset` of the sender's [`Round2Message`].
    pub commitment: [u8; 32],
}

/// The round 2 message from one signer to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round2Message {
    /// The hash of the context and of all three session nonces.
    pub session: [u8; 32],
    /// The sender's nonce share times the generator, `R_i`.
    pub nonce_point: PointBytes,
    /// The sender's inversion mask minus its VOLE factor, `ψ`.
    pub mask_offset: [u8; 32],
    /// The randomness of both round 1 commitments.
    pub opening: [u8; 32],
    /// The sender's additive key share times the generator, `Y_i`.
    pub key_point: PointBytes,
    /// The sender's VOLE outputs times the generator, `Γ_1` and `Γ_2`. The base-16 VOLE has only
    /// `Γ_1 + ρ·Γ_2`.
    pub output_points: Vec<PointBytes>,
    /// `δ`: the sender's nonce share and key share, minus the random inputs of its VOLE.
    pub input_offsets: [[u8; 32]; 2],
}

/// The round 3 message from a signer to the aggregator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// The sum `R` of the three nonce points.
    pub nonce_point: PointBytes,
    /// The signer's additive share `w_i` of the numerator of `s`.
    pub numerator: [u8; 32],
    /// The signer's additive share `u_i` of the denominator of `s`.
    pub denominator: [u8; 32],
}
