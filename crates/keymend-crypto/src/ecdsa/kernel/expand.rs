//! Expansion of many 128-bit values with keyed BLAKE3.
//!
//! The value at `index` expands to the extended output of `BLAKE3(key, value ‖ index)`. The `blake3`
//! crate hashes such short inputs one at a time, so this module repeats its compression function
//! in a form that handles 16 inputs per instruction. A test compares the two.

use multiversion::{multiversion, target::target_cfg_f};

use super::{BitColumn, BitColumns, ScalarColumn, SecretArray, Seeds, Values, Word};
use crate::ecdsa::{
    hash::Digest,
    parameters::{BASE_OT_COUNT, DIGIT_COUNT, PAD_WIDTH},
};

const INITIAL_VALUE: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];

/// `CHUNK_START | CHUNK_END | ROOT | KEYED_HASH`: the input is a single keyed block.
const FLAGS: u32 = 1 | 2 | 8 | 16;

/// The size of `value ‖ index` in bytes.
const INPUT_SIZE: u32 = 20;

/// The order of the message words in each round.
const SCHEDULE: [[usize; 16]; 7] = {
    let permutation = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    let mut schedule = [[0; 16]; 7];
    let mut position = 0;
    while position < 7 * 16 {
        let (round, word) = (position / 16, position % 16);
        schedule[round][word] =
            if round == 0 { word } else { schedule[round - 1][permutation[word]] };
        position += 1;
    }
    schedule
};

/// Expands each seed to a column of the extension matrix.
pub fn expand_columns(key: &Digest, seeds: &Seeds, columns: &mut BitColumns) {
    let mut words = SecretArray::<[[Word; BASE_OT_COUNT]; size_of::<BitColumn>() / 4]>::ZERO;
    expand_values(key, seeds, &[0; 16], 0, &mut words);
    for (index, column) in columns.iter_mut().enumerate() {
        for (output, word) in column.as_chunks_mut().0.iter_mut().zip(words.iter()) {
            *output = word[index];
        }
    }
}

/// Expands each `value ⊕ shift` to three 256-bit integers. The indexes start at `first_index`.
pub fn expand_pads<const N: usize>(
    key: &Digest,
    values: &Values<N>,
    shift: &[u8; 16],
    first_index: u32,
    pads: &mut [ScalarColumn<N>; PAD_WIDTH],
) {
    let words = pads.as_flattened_mut().as_mut_array::<{ 8 * PAD_WIDTH }>();
    expand_values(key, values, shift, first_index, words.expect("a pad has 8 words"));
}

/// Fills `column` with the extended output of `BLAKE3(key, "")`. Without AVX-512, the `blake3` crate
/// computes one block of it at a time.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub fn expand_key(key: &Digest, column: &mut ScalarColumn<DIGIT_COUNT>) {
    const PAIR_COUNT: usize =
        size_of::<ScalarColumn<DIGIT_COUNT>>().div_ceil(128).next_multiple_of(16);
    let (key, has_avx512) = (read_key(key), target_cfg_f!(target_feature = "avx512f"));
    let mut words = [[[0; 4]; PAIR_COUNT]; 32];
    for pair in 0..PAIR_COUNT {
        let counters = [2 * pair as u32, 2 * pair as u32 + 1];
        let blocks = compress_twice(&key, [&[0; 16]; 2], 0, counters, has_avx512);
        for word in 0..32 {
            words[word][pair] = blocks[word / 16][word % 16].to_le_bytes();
        }
    }
    for (pair, output) in column.as_flattened_mut().as_chunks_mut::<32>().0.iter_mut().enumerate() {
        for word in 0..32 {
            output[word] = words[word][pair];
        }
    }
}

/// Expands each `value ⊕ shift` to `WORD_COUNT` words, which is at most two blocks.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn expand_values<const N: usize, const WORD_COUNT: usize>(
    key: &Digest,
    values: &Values<N>,
    shift: &[u8; 16],
    first_index: u32,
    output: &mut [[Word; N]; WORD_COUNT],
) {
    let (key, has_avx512) = (read_key(key), target_cfg_f!(target_feature = "avx512f"));
    for index in 0..N {
        let message = read_message(values, shift, first_index, index);
        let blocks = compress_twice(&key, [&message, &message], INPUT_SIZE, [0, 1], has_avx512);
        for word in 0..WORD_COUNT {
            output[word][index] = blocks[word / 16][word % 16].to_le_bytes();
        }
    }
}

#[inline(always)]
fn read_key(key: &Digest) -> [u32; 8] {
    std::array::from_fn(|word| u32::from_le_bytes(key.as_chunks().0[word]))
}

/// Returns the block `(value ⊕ shift) ‖ (first_index + index)` for the value at `index`.
#[inline(always)]
fn read_message<const N: usize>(
    values: &Values<N>,
    shift: &[u8; 16],
    first_index: u32,
    index: usize,
) -> [u32; 16] {
    let mut message = [0; 16];
    for word in 0..4 {
        message[word] =
            u32::from_le_bytes(values[word][index]) ^ u32::from_le_bytes(shift.as_chunks().0[word]);
    }
    message[4] = first_index.wrapping_add(index as u32);
    message
}

/// Returns the output block with the number `counters[n]` of the hash of each `messages[n]`.
///
/// The two compressions are interleaved, because one alone waits for its own results. With the
/// 32 registers of AVX-512, their 8 independent calls of `G` also alternate line by line.
#[inline(always)]
fn compress_twice(
    key: &[u32; 8],
    messages: [&[u32; 16]; 2],
    input_size: u32,
    counters: [u32; 2],
    has_avx512: bool,
) -> [[u32; 16]; 2] {
    let mut states = [[0; 16]; 2];
    for (state, counter) in states.iter_mut().zip(counters) {
        state[..8].copy_from_slice(key);
        state[8..12].copy_from_slice(&INITIAL_VALUE);
        state[12..].copy_from_slice(&[counter, 0, input_size, FLAGS]);
    }
    unroll!(round in [0, 1, 2, 3, 4, 5, 6] {
        unroll!(first_step in [0, 4] {
            unroll!(outer in [0, 1, 2, 3] {
                unroll!(block in [0, 1] {
                    unroll!(inner in [0, 1, 2, 3] {
                        let (offset, line) = if has_avx512 { (inner, outer) } else { (outer, inner) };
                        mix_words(&mut states[block], messages[block], round, first_step + offset, line);
                    });
                });
            });
        });
    });
    for word in 0..8 {
        for state in &mut states {
            state[word] ^= state[word + 8];
            state[word + 8] ^= key[word];
        }
    }
    states
}

/// Runs one of the 4 lines of BLAKE3's function `G`: an addition, an XOR and a rotation.
///
/// Steps 0 to 3 mix the columns of the 4 by 4 state, and steps 4 to 7 its diagonals.
#[inline(always)]
fn mix_words(state: &mut [u32; 16], message: &[u32; 16], round: usize, step: usize, line: usize) {
    let slope = step / 4;
    let (a, b) = (step % 4, 4 + (step + slope) % 4);
    let (c, d) = (8 + (step + 2 * slope) % 4, 12 + (step + 3 * slope) % 4);
    let (sum, addend, rotated, input) = match line % 2 {
        0 => (a, b, d, message[SCHEDULE[round][2 * step + line / 2]]),
        _ => (c, d, b, 0),
    };
    state[sum] = state[sum].wrapping_add(input).wrapping_add(state[addend]);
    state[rotated] = (state[rotated] ^ state[sum]).rotate_right([16, 12, 8, 7][line]);
}
