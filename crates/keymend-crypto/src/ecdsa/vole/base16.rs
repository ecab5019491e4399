//! The base-16 VOLE: one tree of 16 leaves per digit of 4 choice bits, and a gadget vector that the
//! receiver samples after check 2. `docs/internals/ecdsa-vole.md` has the protocol and its argument.
//!
//! The body of the sender's message is the tree corrections `C`, then the corrections `M`.

use k256::Scalar;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use super::{
    ReceiverSecrets, ScalarPair,
    check::{Message, TRAILER_SIZE, append_trailer, borrow_arrays, read_arrays, read_corrections},
};
use crate::ecdsa::{
    error::Rejection,
    extension::{ReceiverOutput, SenderOutput},
    hash::{Digest, hash_parts, sample_bytes},
    kernel::{
        self, ChoiceMasks, DigitRows, DigitScalars, Digits, Gadget, Rows, ScalarColumn,
        SecretArray, SecretBuffer, Zeroed,
    },
    parameters::{DIGIT_BITS, DIGIT_COUNT, INPUT_COUNT, PAD_WIDTH},
};

pub(super) const TREE_CORRECTIONS_SIZE: usize = (DIGIT_BITS - 1) * DIGIT_COUNT * 16;
const BODY_SIZE: usize = TREE_CORRECTIONS_SIZE + size_of::<DigitScalars>();
pub(super) const MESSAGE_SIZE: usize = BODY_SIZE + TRAILER_SIZE;

/// The first two columns of the sender's rows `v`, which wait for the gadget vector.
pub(super) struct SenderRows(SecretBuffer<[ScalarColumn<DIGIT_COUNT>; INPUT_COUNT]>);

impl SenderRows {
    /// Returns the outputs `c`. S10: it consumes the rows, so they serve one gadget vector.
    pub(super) fn apply_gadget(self, gadget_seed: &[u8; 32]) -> ScalarPair {
        let gadget = expand_gadget(gadget_seed);
        Zeroizing::new(self.0.each_ref().map(|column| -gadget.multiply_column(column)))
    }
}

/// Acts as the sender with `inputs`. Returns its rows and the message.
pub(super) fn send_inputs(
    extension: SenderOutput,
    pad_key: &Digest,
    salt: [u8; 32],
    inputs: &[Scalar; PAD_WIDTH],
) -> (SenderRows, Vec<u8>) {
    let (mut rows, mut outputs) = (SecretArray::ZERO, SecretArray::ZERO);
    select_rows(&extension.rows, &mut rows);
    let mut message = Vec::with_capacity(MESSAGE_SIZE);
    message.resize(BODY_SIZE, 0);
    let (tree_corrections, corrections) = message.split_at_mut(TREE_CORRECTIONS_SIZE);
    kernel::build_trees(
        &derive_tree_key(pad_key),
        &rows,
        &extension.delta,
        inputs,
        borrow_arrays(tree_corrections),
        borrow_arrays(corrections),
        &mut outputs,
    );
    append_trailer(&mut message, pad_key, salt, inputs, &outputs);
    let [input_columns @ .., _] = &*outputs;
    (SenderRows(SecretArray::allocate_copy(input_columns)), message)
}

/// Acts as the receiver of `message`, runs check 2, and then samples the gadget vector.
pub(super) fn receive_outputs(
    extension: ReceiverOutput,
    pad_key: &Digest,
    message: &Message,
    rng: &mut impl CryptoRng,
) -> Result<Box<ReceiverSecrets>, Rejection> {
    let (tree_corrections, corrections) =
        message.body.split_at_checked(TREE_CORRECTIONS_SIZE).ok_or(Rejection::Malformed)?;
    let (mut rows, mut digits, mut outputs) =
        (SecretArray::ZERO, SecretArray::ZERO, SecretArray::ZERO);
    select_rows(&extension.rows, &mut rows);
    select_digits(&extension.choices, &mut digits);
    kernel::evaluate_trees(
        &derive_tree_key(pad_key),
        &rows,
        &digits,
        read_arrays(tree_corrections).ok_or(Rejection::Malformed)?,
        read_corrections(corrections)?,
        &mut outputs,
    );
    message.check_rows(pad_key, &outputs, &digits)?;
    // S10: a sender that knew the gadget vector could restrict the digits to those that bias `χ`.
    let gadget_seed = sample_bytes(rng);
    let gadget = expand_gadget(&gadget_seed);
    Ok(Box::new(ReceiverSecrets {
        factor: gadget.multiply_digits(&digits),
        outputs: [0, 1].map(|index| gadget.multiply_column(&outputs[index])),
        gadget_seed,
    }))
}

/// S10: the trees' hash depends on `K`. With a fixed key, two requests would reveal `Δ`.
pub(super) fn derive_tree_key(pad_key: &Digest) -> Digest {
    hash_parts("digit trees", &[pad_key])
}

pub(super) fn expand_gadget(seed: &[u8; 32]) -> Gadget<DIGIT_COUNT> {
    let mut column = ScalarColumn::ZERO;
    kernel::expand_key(&hash_parts("gadget seed", &[seed]), &mut column);
    Gadget::from_column(&column)
}

/// Returns the index in [`Rows`] of the OT that has bit `4·digit_index + level` of a column.
fn get_row_index(digit_index: usize, level: usize) -> usize {
    let bit = DIGIT_BITS * digit_index + level;
    16 * (bit % 32) + bit / 32
}

pub(super) fn select_rows(rows: &Rows, output: &mut DigitRows) {
    for (level, output) in output.iter_mut().enumerate() {
        for (output, words) in output.iter_mut().zip(rows) {
            for (digit_index, word) in output.iter_mut().enumerate() {
                *word = words[get_row_index(digit_index, level)];
            }
        }
    }
}

pub(super) fn select_digits(choices: &ChoiceMasks, digits: &mut Digits) {
    for (digit_index, digit) in digits.iter_mut().enumerate() {
        for level in 0..DIGIT_BITS {
            digit[0] |= choices[get_row_index(digit_index, level)][0] & (1 << level);
        }
    }
}
