//! Row-by-row arithmetic modulo the group order `q` on columns of scalars.
//!
//! Inputs are arbitrary 256-bit integers and outputs are canonical. An intermediate value is a
//! [`Sum`], so that each row is reduced once. The tests compare every operation with `k256`.

use std::{array, hint::black_box};

use k256::Scalar;
use multiversion::multiversion;
use zeroize::Zeroizing;

use super::{ChoiceMasks, Word};
use crate::ecdsa::{
    hash::{decode_scalar, reduce_bytes},
    parameters::{INPUT_COUNT, OT_COUNT, PAD_WIDTH},
};

/// One 256-bit integer per OT or digit, word-major, least significant word first.
pub type ScalarColumn<const N: usize = OT_COUNT> = [[Word; N]; 8];

/// The integer `Σ sum[w]·2^(32·w)`, whose carries have not been propagated.
pub(super) type Sum = [u64; 8];

pub(super) const WORD_MASK: u64 = u32::MAX as u64;

/// `2^256 − q`, which has 129 bits.
const COMPLEMENT: [u32; 8] = [0x2fc9_bebf, 0x402d_a173, 0x50b7_5fc4, 0x4551_2319, 1, 0, 0, 0];

/// With limbs of this size, 16 products of a limb and a word sum to less than `2^62`.
const LIMB_BITS: usize = 26;
const LIMB_COUNT: usize = 10;

/// Returns whether every integer of the public `column` is less than `q`.
pub fn are_canonical<const N: usize>(column: &ScalarColumn<N>) -> bool {
    // The top word of `q` has all bits set, so almost every column is decided by that word.
    let needs_comparison = column[7].iter().fold(false, |any, word| any | (*word == [0xff; 4]));
    !needs_comparison || (0..N).all(|row| decode_scalar(&read_integer(column, row)).is_some())
}

/// Replaces each row of `column` with `minuend − column + offset`.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
pub fn subtract_and_offset(column: &mut ScalarColumn, minuend: &ScalarColumn, offset: &Scalar) {
    // Inverting the bits of `x` yields `2^256 − 1 − x`.
    let offset = Zeroizing::new(split_into_words(&(*offset - reduce_bytes(&[0xff; 32]))));
    let reducer = Reducer::new();
    for row in 0..OT_COUNT {
        let mut sum = read_row(minuend, row);
        let subtrahend = read_row(column, row);
        for word in 0..8 {
            sum[word] += (subtrahend[word] ^ WORD_MASK) + u64::from(offset[word]);
        }
        reducer.write_row(column, row, sum);
    }
}

/// Adds `addend` to `column` in the rows whose choice bit is set.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
pub fn add_selected(column: &mut ScalarColumn, addend: &ScalarColumn, masks: &ChoiceMasks) {
    let reducer = Reducer::new();
    for row in 0..OT_COUNT {
        let mut sum = read_row(column, row);
        for word in 0..8 {
            sum[word] +=
                u64::from(u32::from_le_bytes(addend[word][row]) & u32::from_le_bytes(masks[row]));
        }
        reducer.write_row(column, row, sum);
    }
}

/// Writes `θ_1·v_1 + θ_2·v_2 + v_3 + d·offset` for each row `v` of `columns` to `output`, where
/// `θ` are the public `challenges` and `d` is the row's digit, which is below 16.
///
/// Each word of `v` is multiplied by a precomputed `θ·2^(32·w) mod q`. The sum has 292 bits
/// instead of 513, which makes its reduction cheap.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
pub fn combine_columns<const N: usize>(
    challenges: &[Scalar; INPUT_COUNT],
    columns: &[ScalarColumn<N>; PAD_WIDTH],
    offset: &Scalar,
    digits: &[Word; N],
    output: &mut ScalarColumn<N>,
) {
    let multiples = challenges.map(compute_word_multiples);
    let complement: [u32; LIMB_COUNT] = split_into_limbs(&COMPLEMENT, LIMB_BITS);
    let (offset, reducer) = (split_into_words(offset), Reducer::new());
    for row in 0..N {
        let mut limbs = [0u64; LIMB_COUNT];
        unroll!(input in [0, 1] {
            let words = read_row(&columns[input], row);
            unroll!(word in [0, 1, 2, 3, 4, 5, 6, 7] {
                for limb in 0..LIMB_COUNT {
                    limbs[limb] += words[word] * u64::from(multiples[input][word][limb]);
                }
            });
        });
        // The top limb has 22 bits below 2^256 and 36 above. Afterwards all limbs are below 2^63.
        let excess = limbs[9] >> 22;
        limbs[9] &= (1 << 22) - 1;
        for limb in 0..5 {
            limbs[limb] += excess * u64::from(complement[limb]);
        }
        let mut sum = read_row(&columns[2], row);
        unroll!(limb in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
            let (word, shift) = (limb * LIMB_BITS / 32, limb * LIMB_BITS % 32);
            sum[word] += (limbs[limb] << shift) & WORD_MASK;
            sum[word + 1] += limbs[limb] >> (32 - shift);
        });
        sum[7] += limbs[9] << (9 * LIMB_BITS % 32);
        for word in 0..8 {
            sum[word] += u64::from(offset[word]) * u64::from(u32::from_le_bytes(digits[row]));
        }
        reducer.write_row(output, row, sum);
    }
}

/// Returns the big-endian integer in `row`.
pub(super) fn read_integer<const N: usize>(column: &ScalarColumn<N>, row: usize) -> [u8; 32] {
    array::from_fn(|offset| column[7 - offset / 4][row][3 - offset % 4])
}

pub(super) fn split_into_words(scalar: &Scalar) -> [u32; 8] {
    let bytes = scalar.to_bytes();
    array::from_fn(|word| u32::from_be_bytes(bytes.as_chunks().0[7 - word]))
}

/// Splits an integer into `N` limbs of `limb_bits` bits, least significant limb first.
#[inline(always)]
fn split_into_limbs<const N: usize>(words: &[u32; 8], limb_bits: usize) -> [u32; N] {
    array::from_fn(|limb| {
        let (word, shift) = (limb * limb_bits / 32, limb * limb_bits % 32);
        let window = u64::from(words[word]) | (u64::from(*words.get(word + 1).unwrap_or(&0)) << 32);
        (window >> shift) as u32 & ((1 << limb_bits) - 1)
    })
}

/// Returns the limbs of `scalar·2^(32·w) mod q` for each word index `w`.
fn compute_word_multiples(mut scalar: Scalar) -> [[u32; LIMB_COUNT]; 8] {
    array::from_fn(|_| {
        let limbs = split_into_limbs(&split_into_words(&scalar), LIMB_BITS);
        scalar *= Scalar::from(1u64 << 32);
        limbs
    })
}

#[inline(always)]
pub(super) fn read_row<const N: usize>(column: &ScalarColumn<N>, row: usize) -> Sum {
    let mut sum = [0; 8];
    for word in 0..8 {
        sum[word] = u32::from_le_bytes(column[word][row]).into();
    }
    sum
}

/// The final reduction of a row.
pub(super) struct Reducer {
    /// The value 1, hidden from the compiler so that it cannot turn a mask into a branch.
    one: u64,
}

impl Reducer {
    pub(super) fn new() -> Self {
        Self { one: black_box(1) }
    }

    /// Writes `sum mod q`. Words 0 to 6 must be below `2^62` and word 7 below `2^61`.
    ///
    /// With `t` the excess of the top word, `y = sum − t·q + (2^256 − q)` is below `2^256 + 2^255`.
    /// If `y` reaches `2^256`, then `y − 2^256` is the result. Otherwise `y − (2^256 − q)` is.
    #[inline(always)]
    pub(super) fn write_row<const N: usize>(
        &self,
        column: &mut ScalarColumn<N>,
        row: usize,
        mut sum: Sum,
    ) {
        let factor = u64::from((sum[7] >> 32) as u32 + 1);
        sum[7] &= WORD_MASK;
        let mut carry = 0;
        for word in 0..8 {
            carry += sum[word] + factor * u64::from(COMPLEMENT[word]);
            sum[word] = carry & WORD_MASK;
            carry >>= 32;
        }
        let mask = carry.wrapping_sub(self.one);
        let mut borrow = 0;
        for word in 0..8 {
            borrow += sum[word] as i64 - (mask & u64::from(COMPLEMENT[word])) as i64;
            column[word][row] = (borrow as u32).to_le_bytes();
            borrow >>= 32;
        }
    }
}
