//! Inner products with a public vector of at most 512 scalars, with one reduction per product.

use std::array;

use k256::Scalar;
use multiversion::multiversion;
use zeroize::Zeroizing;

use super::{ScalarColumn, Word, scalars::split_into_words};
use crate::ecdsa::{hash::reduce_bytes, parameters::OT_COUNT};

/// With limbs of this size, 512 products of a limb and a word sum to less than `2^63`.
const LIMB_BITS: usize = 22;
const LIMB_COUNT: usize = 12;

/// One sum over all rows for each limb of the vector.
type LimbSums = [u64; LIMB_COUNT];

/// A public vector with one scalar per OT or digit, stored limb-major.
#[repr(align(64))]
pub struct Gadget<const N: usize = OT_COUNT>([[u32; N]; LIMB_COUNT]);

impl<const N: usize> Gadget<N> {
    /// Collects the scalars `get_element(row)`.
    pub fn from_fn(get_element: impl Fn(usize) -> Scalar) -> Self {
        let rows: Vec<_> = (0..N).map(|row| split_into_words(&get_element(row))).collect();
        Self::from_column(&array::from_fn(|word| {
            array::from_fn(|row| rows[row][word].to_le_bytes())
        }))
    }

    /// Takes the integers of `column`, which need not be less than `q`.
    pub fn from_column(column: &ScalarColumn<N>) -> Self {
        let mut limbs = [[0; N]; LIMB_COUNT];
        for (limb, output) in limbs.iter_mut().enumerate() {
            let (word, shift) = (limb * LIMB_BITS / 32, limb * LIMB_BITS % 32);
            let high_words = column.get(word + 1).unwrap_or(&[[0; 4]; N]);
            for row in 0..N {
                let low = u32::from_le_bytes(column[word][row]) >> shift;
                let high = (u32::from_le_bytes(high_words[row]) << 1) << (31 - shift);
                output[row] = (low | high) & ((1 << LIMB_BITS) - 1);
            }
        }
        Self(limbs)
    }

    /// Returns the inner product with `column`.
    pub fn multiply_column(&self, column: &ScalarColumn<N>) -> Scalar {
        let sums = Zeroizing::new(array::from_fn::<_, 4, _>(|pair| {
            multiply_words::<N, 2>(self, &column.as_chunks().0[pair])
        }));
        reduce_sums(sums.as_flattened())
    }

    /// Returns the inner product with `digits`.
    pub fn multiply_digits(&self, digits: &[Word; N]) -> Scalar {
        reduce_sums(&*Zeroizing::new(multiply_words(self, array::from_ref(digits))))
    }
}

/// Handles up to two words per pass: their 24 sums fit in the vector registers.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn multiply_words<const N: usize, const WORD_COUNT: usize>(
    gadget: &Gadget<N>,
    words: &[[Word; N]; WORD_COUNT],
) -> [LimbSums; WORD_COUNT] {
    let mut sums = [[0u64; LIMB_COUNT]; WORD_COUNT];
    for row in 0..N {
        unroll!(word in [0, 1] {
            if let (Some(words), Some(sums)) = (words.get(word), sums.get_mut(word)) {
                let value = u64::from(u32::from_le_bytes(words[row]));
                for limb in 0..LIMB_COUNT {
                    sums[limb] = sums[limb].wrapping_add(value * u64::from(gadget.0[limb][row]));
                }
            }
        });
    }
    sums
}

/// Returns `Σ sums[w][l]·2^(32·w + 22·l) mod q`.
fn reduce_sums(sums: &[LimbSums]) -> Scalar {
    let mut digits = Zeroizing::new([0u128; 9]);
    for (word, limbs) in sums.iter().enumerate() {
        for (limb, sum) in limbs.iter().enumerate() {
            let position = 32 * word + LIMB_BITS * limb;
            let shifted = u128::from(*sum) << (position % 64);
            digits[position / 64] += u128::from(shifted as u64);
            digits[position / 64 + 1] += shifted >> 64;
        }
    }
    // Three big-endian 256-bit integers, the most significant one first.
    let mut bytes = Zeroizing::new([[0; 32]; 3]);
    let mut carry = 0;
    for (digit, output) in digits.iter().zip(bytes.as_flattened_mut().rchunks_exact_mut(8)) {
        carry += digit;
        output.copy_from_slice(&(carry as u64).to_be_bytes());
        carry >>= 64;
    }
    let radix = reduce_bytes(&[0xff; 32]) + Scalar::ONE;
    (reduce_bytes(&bytes[0]) * radix + reduce_bytes(&bytes[1])) * radix + reduce_bytes(&bytes[2])
}
