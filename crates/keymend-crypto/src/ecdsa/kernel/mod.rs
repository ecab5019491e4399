//! The bulk operations of the OT extension and the VOLE, all in constant time.
//!
//! Arrays of wide values are stored word-major: word `w` of every value, then word `w + 1`. Each
//! operation is then a branch-free loop over the values, which the compiler vectorizes.
//! `multiversion` compiles the loop for AVX-512, AVX2 and the baseline, and selects at run time.
//! `journal/ecdsa-speed.md` has the measurements.

#![expect(clippy::needless_range_loop, reason = "a row index addresses several word-major arrays")]

/// Repeats `$body` for each value. A loop is vectorized only if its body contains no other loop.
macro_rules! unroll {
    ($name:ident in [$($value:literal),*] $body:block) => {
        $({
            let $name: usize = $value;
            $body
        })*
    };
}

mod binary_field;
mod blocks;
mod buffer;
mod expand;
mod gadget;
mod node_hash;
mod scalars;
#[cfg(test)]
mod tests;
mod transpose;
mod tree;

pub use self::{
    binary_field::hash_columns,
    buffer::{SecretArray, SecretBuffer, Zeroed},
    expand::{expand_columns, expand_key, expand_pads},
    gadget::Gadget,
    node_hash::expand_blocks,
    scalars::{ScalarColumn, add_selected, are_canonical, combine_columns, subtract_and_offset},
    transpose::transpose_columns,
    tree::{DigitRows, DigitScalars, Digits, build_trees, evaluate_trees},
};
use super::parameters::{
    BASE_OT_COUNT, BLOCK_COUNT, DIGIT_BITS, DIGIT_COUNT, LEAF_COUNT, OT_COUNT,
};

/// The number of words of a [`BitColumn`] that hold one bit per OT.
const CHOICE_WORD_COUNT: usize = OT_COUNT / 32;

/// A little-endian 32-bit integer. It has no alignment, so messages are read in place.
pub type Word = [u8; 4];

/// `N` values of 128 bits, word-major.
pub type Values<const N: usize> = [[Word; N]; 4];

/// One seed per base OT.
pub type Seeds = Values<BASE_OT_COUNT>;

/// The seeds of the extension with `k = 4`. Leaf `x` of block `b` has the index `32·x + b`.
pub type LeafSeeds = Values<{ LEAF_COUNT * BLOCK_COUNT }>;

/// One row of the extension matrix per OT.
pub type Rows = Values<OT_COUNT>;

/// A column of the extension matrix: one bit per OT, then 128 bits that mask check 1.
///
/// Bit `b` of word `w` belongs to OT `16·b + w`.
pub type BitColumn = [u8; (OT_COUNT + 128) / 8];

/// The bytes of a [`BitColumn`] that the base-16 VOLE does not need. They are zero, and not sent.
pub const UNUSED_BYTES: std::ops::Range<usize> = DIGIT_BITS * DIGIT_COUNT / 8..OT_COUNT / 8;

/// The extension matrix.
pub type BitColumns = [BitColumn; BASE_OT_COUNT];

/// One word per OT, with all bits equal to the choice bit.
pub type ChoiceMasks = [Word; OT_COUNT];

/// Returns the value at `index`.
#[inline(always)]
pub fn read_value<const N: usize>(values: &Values<N>, index: usize) -> [u8; 16] {
    let mut value = [0; 16];
    for (word, words) in value.as_chunks_mut().0.iter_mut().zip(values) {
        *word = words[index];
    }
    value
}

/// Stores `value` at `index`.
#[inline(always)]
pub fn write_value<const N: usize>(values: &mut Values<N>, index: usize, value: &[u8; 16]) {
    for (words, word) in values.iter_mut().zip(value.as_chunks().0) {
        words[index] = *word;
    }
}

/// Adds `source` to `target` bit by bit.
#[inline(always)]
pub fn xor_into<const N: usize>(target: &mut [u8; N], source: &[u8; N]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// Converts each of the `choices` to a mask.
///
/// It is never inlined, so that the compiler cannot turn the uses of a mask into branches.
#[inline(never)]
pub fn expand_choices(choices: &BitColumn) -> SecretBuffer<ChoiceMasks> {
    let mut masks = SecretArray::<ChoiceMasks>::allocate_zeros();
    for (bit, masks) in masks.as_chunks_mut::<CHOICE_WORD_COUNT>().0.iter_mut().enumerate() {
        for (mask, word) in masks.iter_mut().zip(choices.as_chunks().0) {
            *mask = ((i32::from_le_bytes(*word) << (31 - bit)) >> 31).to_le_bytes();
        }
    }
    masks
}
