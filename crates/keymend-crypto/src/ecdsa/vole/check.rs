//! Check 2, which both constructions share: the sender used the same inputs in every row.
//!
//! A sender's message consists of a body of corrections, the salt, `η` and `μ`.

use k256::Scalar;
use subtle::ConstantTimeEq;

use crate::ecdsa::{
    error::Rejection,
    hash::{Digest, decode_scalar, hash_buffer, hash_to_scalar},
    kernel::{self, ScalarColumn, SecretArray, Word, Zeroed},
    parameters::{INPUT_COUNT, PAD_WIDTH},
};

/// The size of the salt, `η` and `μ`.
pub(super) const TRAILER_SIZE: usize = 3 * 32;

/// The fields of a sender's message.
pub(super) struct Message<'a> {
    pub body: &'a [u8],
    pub salt: &'a [u8; 32],
    /// `η`.
    pub combined_input: Scalar,
    /// `μ`.
    response: &'a Digest,
}

impl<'a> Message<'a> {
    pub(super) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (body, trailer) = bytes.split_last_chunk::<TRAILER_SIZE>()?;
        let [salt, combined_input, response] = trailer.as_chunks().0.as_array()?;
        Some(Self { body, salt, combined_input: decode_scalar(combined_input)?, response })
    }

    /// Check 2: the values `F(T_i) − d_i·η` of the receiver's `rows` and `digits` hash to `μ`.
    ///
    /// S10: it is one comparison, so a sender cannot test the digits one by one.
    pub(super) fn check_rows<const N: usize>(
        &self,
        pad_key: &Digest,
        rows: &[ScalarColumn<N>; PAD_WIDTH],
        digits: &[Word; N],
    ) -> Result<(), Rejection> {
        let challenges = derive_challenges(pad_key, self.body);
        let response = compute_response(pad_key, &challenges, rows, &-self.combined_input, digits);
        bool::from(response.ct_eq(self.response)).then_some(()).ok_or(Rejection::Inconsistent)
    }
}

/// Appends `salt`, and `η` and `μ` for the sender's `inputs` and `rows`, to the body in `message`.
pub(super) fn append_trailer<const N: usize>(
    message: &mut Vec<u8>,
    pad_key: &Digest,
    salt: [u8; 32],
    inputs: &[Scalar; PAD_WIDTH],
    rows: &[ScalarColumn<N>; PAD_WIDTH],
) {
    let challenges = derive_challenges(pad_key, message);
    let combined_input = challenges[0] * inputs[0] + challenges[1] * inputs[1] + inputs[2];
    let response = compute_response(pad_key, &challenges, rows, &Scalar::ZERO, &Zeroed::ZERO);
    message.extend([salt, combined_input.to_bytes().into(), response].as_flattened());
}

/// Reads `bytes` as `COUNT` word-major arrays. Returns `None` if the length differs.
pub(super) fn read_arrays<const N: usize, const WORD_COUNT: usize, const COUNT: usize>(
    bytes: &[u8],
) -> Option<&[[[Word; N]; WORD_COUNT]; COUNT]> {
    let arrays = bytes.as_chunks().0.as_chunks().0.as_chunks().0.as_array();
    arrays.filter(|arrays| size_of_val(*arrays) == bytes.len())
}

/// Like [`read_arrays`], for a buffer that has the right length.
pub(super) fn borrow_arrays<const N: usize, const WORD_COUNT: usize, const COUNT: usize>(
    bytes: &mut [u8],
) -> &mut [[[Word; N]; WORD_COUNT]; COUNT] {
    let arrays = bytes.as_chunks_mut().0.as_chunks_mut().0.as_chunks_mut().0;
    arrays.as_mut_array().expect("the buffer has the size of the arrays")
}

/// Reads the corrections `M`, and requires each to be less than `q`.
pub(super) fn read_corrections<const N: usize>(
    bytes: &[u8],
) -> Result<&[ScalarColumn<N>; PAD_WIDTH], Rejection> {
    let columns = read_arrays(bytes).filter(|columns| columns.iter().all(kernel::are_canonical));
    columns.ok_or(Rejection::Malformed)
}

/// Derives `θ_1, θ_2`. Through `pad_key` they bind the OT transcript as well as all corrections;
/// otherwise a sender that chooses its pads could pass check 2 with inconsistent inputs.
pub(super) fn derive_challenges(pad_key: &Digest, body: &[u8]) -> [Scalar; INPUT_COUNT] {
    let digest = hash_buffer("corrections", &[pad_key], body);
    [0, 1].map(|index| hash_to_scalar("VOLE challenge", &[&digest, &[index]]))
}

/// Computes `μ`, the hash of `F(rows_i) + d_i·offset` over all rows `i`.
fn compute_response<const N: usize>(
    pad_key: &Digest,
    challenges: &[Scalar; INPUT_COUNT],
    rows: &[ScalarColumn<N>; PAD_WIDTH],
    offset: &Scalar,
    digits: &[Word; N],
) -> Digest {
    let mut combined = SecretArray::ZERO;
    kernel::combine_columns(challenges, rows, offset, digits, &mut combined);
    hash_buffer("VOLE response", &[pad_key], combined.as_flattened().as_flattened())
}
