//! Random vector oblivious linear evaluation (VOLE), computed ahead of the signature that uses it.
//!
//! The sender obtains random inputs `a'` and outputs `c`. The receiver obtains a random factor `χ`
//! and outputs `d'`, with `c + d' = a'·χ`. In round 2, the sender reveals `δ = a − a'` for its real
//! inputs `a`, and the receiver sets `d = d' + δ·χ`.
//!
//! S1, S10: no half of a VOLE can be cloned or serialized, and each step consumes it. Two `δ` for one
//! VOLE would reveal the difference of two nonce shares, and so the key.

#[cfg(test)]
mod attacks;
mod base16;
mod binary;
mod check;

use std::sync::Arc;

use bytes::Bytes;
use k256::Scalar;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use self::check::Message;
use super::{
    Check, PairSetup, VoleError,
    error::Rejection,
    extension::ReceiverOutput,
    hash::{Digest, decode_scalar, hash_parts, sample_bytes, sample_scalar},
    parameters::{INPUT_COUNT, PAD_WIDTH},
};
use crate::SecretScalar;

/// One scalar per VOLE input.
pub(super) type ScalarPair = Zeroizing<[Scalar; INPUT_COUNT]>;

/// A construction of the VOLE.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoleKind {
    /// That of DKLs23, which sends 59.6 KB.
    Binary,
    /// Multiplication in base 16, which sends 18.6 KB.
    Base16,
}

impl VoleKind {
    /// Both constructions.
    pub const ALL: [Self; 2] = [Self::Binary, Self::Base16];

    /// Returns the length of [`VoleResponse::message`], which exceeds that of a request.
    pub const fn get_response_size(self) -> usize {
        match self {
            Self::Binary => binary::MESSAGE_SIZE,
            Self::Base16 => base16::MESSAGE_SIZE,
        }
    }
}

/// The sender's answer to the request for one VOLE.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoleResponse {
    /// Counts the VOLEs of this sender in this setup.
    pub number: u64,
    /// The corrections, the salt, `η` and `μ`.
    pub message: Bytes,
}

/// The receiver after it has created its request.
pub struct PendingVole {
    setup: Arc<PairSetup>,
    extension: ReceiverOutput,
}

/// The receiver's half of a VOLE that has passed check 2.
pub struct ReceiverVole {
    pub(super) setup: Arc<PairSetup>,
    number: u64,
    pub(super) secrets: Box<ReceiverSecrets>,
}

#[derive(ZeroizeOnDrop)]
pub(super) struct ReceiverSecrets {
    /// `χ`.
    pub factor: Scalar,
    /// `d'`.
    outputs: [Scalar; INPUT_COUNT],
    /// It need not stay secret after check 2.
    pub gadget_seed: [u8; 32],
}

/// The sender's half of a VOLE whose request has passed check 1.
pub struct SenderVole {
    pub(super) setup: Arc<PairSetup>,
    number: u64,
    secrets: Box<SenderSecrets>,
}

#[derive(ZeroizeOnDrop)]
struct SenderSecrets {
    /// `a'`.
    inputs: [Scalar; INPUT_COUNT],
    /// `c`, unless there are `rows`.
    outputs: [Scalar; INPUT_COUNT],
    /// The base-16 VOLE has them until its gadget seed arrives.
    #[zeroize(skip)]
    rows: Option<base16::SenderRows>,
}

/// The sender's result for its real inputs.
pub(super) struct SenderResult {
    /// `c`.
    pub outputs: ScalarPair,
    /// `δ`.
    pub input_offsets: [[u8; 32]; INPUT_COUNT],
}

/// Starts a VOLE as the receiver. Returns the request for the sender.
pub fn request_vole(
    setup: &Arc<PairSetup>,
    rng: &mut impl CryptoRng,
) -> Result<(PendingVole, Bytes), VoleError> {
    let (extension, request) = setup.create_request(rng).ok_or(VoleError::SetupDestroyed)?;
    Ok((PendingVole { setup: Arc::clone(setup), extension }, request))
}

/// Runs check 1 on `request`, and answers it as the sender.
pub fn answer_vole_request(
    setup: &Arc<PairSetup>,
    request: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<(SenderVole, VoleResponse), VoleError> {
    let extension = (setup.accept_request(request).ok_or(VoleError::SetupDestroyed)?)
        .map_err(|rejection| handle_rejection(setup, rejection, Check::Extension))?;
    // S10: each VOLE has its own number, salt, inputs and mask, even if its request is a replay.
    let (number, salt) = (setup.allocate_vole_number(), sample_bytes(rng));
    let inputs = Zeroizing::new([(); PAD_WIDTH].map(|()| sample_scalar(rng)));
    let pad_key = derive_pad_key(&extension.transcript, &salt, number);
    let mut secrets = Box::new(SenderSecrets {
        inputs: [inputs[0], inputs[1]],
        outputs: [Scalar::ZERO; INPUT_COUNT],
        rows: None,
    });
    let message = match setup.get_kind() {
        VoleKind::Binary => {
            let (outputs, message) = binary::send_inputs(extension, &pad_key, salt, &inputs);
            secrets.outputs = *outputs;
            message
        }
        VoleKind::Base16 => {
            let (rows, message) = base16::send_inputs(extension, &pad_key, salt, &inputs);
            secrets.rows = Some(rows);
            message
        }
    };
    let response = VoleResponse { number, message: message.into() };
    Ok((SenderVole { setup: require_live_setup(setup)?, number, secrets }, response))
}

impl PendingVole {
    /// Runs check 2 on `response`. S10: it consumes the request, which so gets one response.
    pub fn finish(
        self,
        response: &VoleResponse,
        rng: &mut impl CryptoRng,
    ) -> Result<ReceiverVole, VoleError> {
        let (setup, extension) = (require_live_setup(&self.setup)?, self.extension);
        let message = Message::parse(&response.message).ok_or(VoleError::InvalidEncoding)?;
        let pad_key = derive_pad_key(&extension.transcript, message.salt, response.number);
        let secrets = match setup.get_kind() {
            VoleKind::Binary => binary::receive_outputs(extension, &pad_key, &message),
            VoleKind::Base16 => base16::receive_outputs(extension, &pad_key, &message, rng),
        };
        let secrets =
            secrets.map_err(|rejection| handle_rejection(&setup, rejection, Check::Vole))?;
        Ok(ReceiverVole { setup, number: response.number, secrets })
    }
}

impl ReceiverVole {
    /// Returns the setup on which the VOLE was computed. Once that is destroyed, the VOLE is useless.
    pub fn get_setup(&self) -> &Arc<PairSetup> {
        &self.setup
    }

    /// Returns [`VoleResponse::number`].
    pub const fn get_number(&self) -> u64 {
        self.number
    }

    /// Returns the argument of the sender's [`SenderVole::apply_gadget`].
    pub fn get_gadget_seed(&self) -> [u8; 32] {
        self.secrets.gadget_seed
    }

    /// Returns copies of `χ` and `d'`, for the leak checks.
    pub fn expose_secrets(&self) -> Vec<SecretScalar> {
        let ReceiverSecrets { factor, outputs, .. } = &*self.secrets;
        outputs.iter().chain([factor]).map(SecretScalar::from_scalar).collect()
    }

    /// Returns `d = d' + δ·χ`, or `None` if one of the `input_offsets` is not less than `q`.
    pub(super) fn derandomize(
        &self,
        input_offsets: &[[u8; 32]; INPUT_COUNT],
    ) -> Option<ScalarPair> {
        let mut outputs = Zeroizing::new(self.secrets.outputs);
        for (output, offset) in outputs.iter_mut().zip(input_offsets) {
            *output += decode_scalar(offset)? * self.secrets.factor;
        }
        Some(outputs)
    }
}

impl SenderVole {
    /// Returns the setup on which the VOLE was computed. Once that is destroyed, the VOLE is useless.
    pub fn get_setup(&self) -> &Arc<PairSetup> {
        &self.setup
    }

    /// Returns [`VoleResponse::number`].
    pub const fn get_number(&self) -> u64 {
        self.number
    }

    /// Returns copies of `a'`, and of `c` if it is known, for the leak checks.
    pub fn expose_secrets(&self) -> Vec<SecretScalar> {
        let SenderSecrets { inputs, outputs, rows } = &*self.secrets;
        let outputs = outputs.iter().filter(|_| rows.is_none());
        inputs.iter().chain(outputs).map(SecretScalar::from_scalar).collect()
    }

    /// Computes `c`, which reduces a base-16 half from 7.3 KB to 128 bytes. Round 2 does so at the latest.
    ///
    /// S10: only the first `gadget_seed` has an effect.
    pub fn apply_gadget(&mut self, gadget_seed: &[u8; 32]) {
        if let Some(rows) = self.secrets.rows.take() {
            self.secrets.outputs = *rows.apply_gadget(gadget_seed);
        }
    }

    /// Replaces the random inputs with `inputs`.
    pub(super) fn derandomize(
        mut self,
        inputs: &[Scalar; INPUT_COUNT],
        gadget_seed: &[u8; 32],
    ) -> SenderResult {
        self.apply_gadget(gadget_seed);
        let (secrets, outputs) = (&*self.secrets, Zeroizing::new(self.secrets.outputs));
        let input_offsets =
            [0, 1].map(|index| (inputs[index] - secrets.inputs[index]).to_bytes().into());
        SenderResult { outputs, input_offsets }
    }
}

/// Derives `K` from the hash of the request, and the sender's salt and counter.
fn derive_pad_key(transcript: &Digest, salt: &[u8; 32], number: u64) -> Digest {
    hash_parts("VOLE key", &[transcript, salt, &number.to_le_bytes()])
}

fn require_live_setup(setup: &Arc<PairSetup>) -> Result<Arc<PairSetup>, VoleError> {
    (!setup.is_destroyed()).then(|| Arc::clone(setup)).ok_or(VoleError::SetupDestroyed)
}

/// S3: the outcome of a failed `check` depended on secrets, so the setup is never used again.
fn handle_rejection(setup: &PairSetup, rejection: Rejection, check: Check) -> VoleError {
    match rejection {
        Rejection::Malformed => VoleError::InvalidEncoding,
        Rejection::Inconsistent => {
            setup.destroy();
            VoleError::CheckFailed(check)
        }
    }
}
