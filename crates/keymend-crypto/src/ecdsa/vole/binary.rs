//! The VOLE of DKLs23, protocol 5.2: one OT per choice bit, and a constant gadget vector.
//!
//! The body of the sender's message is the corrections `M`.

use std::sync::LazyLock;

use k256::Scalar;
use zeroize::Zeroizing;

use super::{
    ReceiverSecrets, ScalarPair,
    check::{Message, TRAILER_SIZE, append_trailer, borrow_arrays, read_corrections},
};
use crate::ecdsa::{
    error::Rejection,
    extension::{ReceiverOutput, SenderOutput},
    hash::{Digest, hash_to_scalar},
    kernel::{self, Gadget, ScalarColumn, SecretArray, Word},
    parameters::{INPUT_COUNT, OT_COUNT, PAD_WIDTH},
};

type Pads = [ScalarColumn; PAD_WIDTH];

pub(super) const MESSAGE_SIZE: usize = size_of::<Pads>() + TRAILER_SIZE;

/// The gadget vector `g`. It is a constant, so no party can influence it.
static GADGET: LazyLock<Gadget> = LazyLock::new(|| {
    Gadget::from_fn(|row| hash_to_scalar("gadget", &[&(row as u32).to_le_bytes()]))
});

/// Acts as the sender with `inputs`. Returns the outputs `c` and the message.
pub(super) fn send_inputs(
    extension: SenderOutput,
    pad_key: &Digest,
    salt: [u8; 32],
    inputs: &[Scalar; PAD_WIDTH],
) -> (ScalarPair, Vec<u8>) {
    let mut pads = SecretArray::<Pads>::ZERO;
    kernel::expand_pads(pad_key, &extension.rows, &[0; 16], 0, &mut pads);
    let mut message = Vec::with_capacity(MESSAGE_SIZE);
    message.resize(size_of::<Pads>(), 0);
    let corrections: &mut Pads = borrow_arrays(&mut message);
    kernel::expand_pads(pad_key, &extension.rows, &extension.delta, 0, corrections);
    for (index, input) in inputs.iter().enumerate() {
        kernel::subtract_and_offset(&mut corrections[index], &pads[index], input);
    }
    append_trailer(&mut message, pad_key, salt, inputs, &pads);
    (Zeroizing::new(apply_gadget(&pads).map(|output| -output)), message)
}

/// Acts as the receiver of `message`, and runs check 2.
pub(super) fn receive_outputs(
    extension: ReceiverOutput,
    pad_key: &Digest,
    message: &Message,
) -> Result<Box<ReceiverSecrets>, Rejection> {
    let corrections: &Pads = read_corrections(message.body)?;
    let mut pads = SecretArray::<Pads>::ZERO;
    kernel::expand_pads(pad_key, &extension.rows, &[0; 16], 0, &mut pads);
    for (column, corrections) in pads.iter_mut().zip(corrections) {
        kernel::add_selected(column, corrections, &extension.choices);
    }
    let mut bits = SecretArray::<[Word; OT_COUNT]>::ZERO;
    for (bit, mask) in bits.iter_mut().zip(extension.choices.iter()) {
        *bit = (u32::from_le_bytes(*mask) & 1).to_le_bytes();
    }
    message.check_rows(pad_key, &pads, &bits)?;
    Ok(Box::new(ReceiverSecrets {
        factor: GADGET.multiply_digits(&bits),
        outputs: apply_gadget(&pads),
        gadget_seed: [0; 32],
    }))
}

fn apply_gadget(pads: &Pads) -> [Scalar; INPUT_COUNT] {
    [0, 1].map(|index| GADGET.multiply_column(&pads[index]))
}
