//! The Half-Trees of the base-16 VOLE: one tree of 16 leaves per digit.
//!
//! The trees of 16 digits form a group, with one digit per vector lane. Node `p` of lane `n` is value
//! `16·p + n` of its group. At level `l`, its left child is node `p` and its right child is node
//! `p + 2^l`. The receiver expands every node, so no branch or address depends on a digit.

use std::{hint::black_box, sync::LazyLock};

use k256::Scalar;
use multiversion::multiversion;
use zeroize::Zeroizing;

use super::{
    ScalarColumn, SecretArray, Values, Word,
    expand::{expand_pads, hash_values},
    scalars::{Reducer, Sum, WORD_MASK, read_row, split_into_words},
    xor_words,
};
use crate::ecdsa::{
    hash::{Digest, reduce_bytes},
    parameters::{DIGIT_BITS, DIGIT_COUNT, LEAF_COUNT, PAD_WIDTH},
};

const LANE_COUNT: usize = 16;
const GROUP_COUNT: usize = DIGIT_COUNT / LANE_COUNT;
/// The number of leaves in a group.
const GROUP_SIZE: usize = LEAF_COUNT * LANE_COUNT;

/// For each level, one row of the OT extension per digit.
pub type DigitRows = [Values<DIGIT_COUNT>; DIGIT_BITS];

/// Three scalars per digit.
pub type DigitScalars = [ScalarColumn<DIGIT_COUNT>; PAD_WIDTH];

/// The receiver's digits `d`.
pub type Digits = [Word; DIGIT_COUNT];

/// `C_1` to `C_3` of each digit.
type TreeCorrections = [Values<DIGIT_COUNT>; DIGIT_BITS - 1];

/// One word per digit of a group.
type Lanes = [Word; LANE_COUNT];

/// The keys of the two hashes of one VOLE's trees.
pub struct TreeKeys {
    /// Hashes an inner node to its right child.
    pub inner: Digest,
    /// Expands a leaf to three scalars.
    pub leaf: Digest,
}

/// Acts as the sender with the `rows` `W` and the `inputs` `a`. Writes `C` to `tree_corrections`,
/// `M = a + Σ r_j` to `corrections` and `v = Σ j·r_j` to `outputs`.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub fn build_trees(
    keys: &TreeKeys,
    rows: &DigitRows,
    delta: &[u8; 16],
    inputs: &[Scalar; PAD_WIDTH],
    tree_corrections: &mut TreeCorrections,
    corrections: &mut DigitScalars,
    outputs: &mut DigitScalars,
) {
    let inputs = Zeroizing::new(inputs.each_ref().map(split_into_words));
    let mut trees = Trees::ZERO;
    for group in 0..GROUP_COUNT {
        trees.set_first_level(&rows[0], group, delta);
        for level in 1..DIGIT_BITS {
            trees.expand_level(keys, &rows[level], group, level);
            for word in 0..4 {
                tree_corrections[level - 1][word].as_chunks_mut().0[group] = trees.level_sum[word];
            }
        }
        trees.expand_leaves(keys, group);
        for column in 0..PAD_WIDTH {
            let (correction, output) = (&mut corrections[column], &mut outputs[column]);
            write_sender_rows(&trees.pads[column], &inputs[column], group, correction, output);
        }
    }
}

/// Acts as the receiver with the `rows` `V`. Writes `T = Σ (j − d)·r_j + d·M` to `outputs`.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
pub fn evaluate_trees(
    keys: &TreeKeys,
    rows: &DigitRows,
    digits: &Digits,
    tree_corrections: &TreeCorrections,
    corrections: &DigitScalars,
    outputs: &mut DigitScalars,
) {
    let mut trees = Trees::ZERO;
    for group in 0..GROUP_COUNT {
        let group_digits = &digits.as_chunks().0[group];
        trees.set_first_level(&rows[0], group, &[0; 16]);
        for level in 1..DIGIT_BITS {
            trees.expand_level(keys, &rows[level], group, level);
            trees.correct_path(&tree_corrections[level - 1], group_digits, group, level);
        }
        trees.expand_leaves(keys, group);
        for column in 0..PAD_WIDTH {
            let (correction, output) = (&corrections[column], &mut outputs[column]);
            write_receiver_rows(&trees.pads[column], group_digits, group, correction, output);
        }
    }
}

/// The trees of one group.
struct Trees {
    /// The nodes of the current level.
    nodes: SecretArray<Values<GROUP_SIZE>>,
    right_children: SecretArray<Values<GROUP_SIZE>>,
    /// The sum of the last level's right children and of its row.
    level_sum: SecretArray<Values<LANE_COUNT>>,
    /// The scalars `r_j` of the leaves.
    pads: SecretArray<[ScalarColumn<GROUP_SIZE>; PAD_WIDTH]>,
}

impl Trees {
    const ZERO: Self = Self {
        nodes: SecretArray::ZERO,
        right_children: SecretArray::ZERO,
        level_sum: SecretArray::ZERO,
        pads: SecretArray::ZERO,
    };

    /// Sets the two nodes of level 1 to `row ⊕ shift` and `row`.
    #[inline(always)]
    fn set_first_level(&mut self, rows: &Values<DIGIT_COUNT>, group: usize, shift: &[u8; 16]) {
        for word in 0..4 {
            let (nodes, _) = self.nodes[word].as_chunks_mut::<LANE_COUNT>();
            nodes[..2].fill(rows[word].as_chunks().0[group]);
            xor_words(&mut nodes[0], &[shift.as_chunks().0[word]; LANE_COUNT]);
        }
    }

    /// Replaces each node `X` of `level` with its children `X ⊕ H(X)` and `H(X)`.
    #[inline(always)]
    fn expand_level(
        &mut self,
        keys: &TreeKeys,
        rows: &Values<DIGIT_COUNT>,
        group: usize,
        level: usize,
    ) {
        let hash_nodes = match level {
            1 => hash_values::<LANE_COUNT, GROUP_SIZE>,
            2 => hash_values::<{ 2 * LANE_COUNT }, GROUP_SIZE>,
            _ => hash_values::<{ 4 * LANE_COUNT }, GROUP_SIZE>,
        };
        hash_nodes(
            &keys.inner,
            &self.nodes,
            get_first_index(group, level),
            &mut self.right_children,
        );
        for word in 0..4 {
            let (nodes, _) = self.nodes[word].as_chunks_mut::<LANE_COUNT>();
            let mut sum: Lanes = rows[word].as_chunks().0[group];
            for (parent, right) in
                self.right_children[word].as_chunks().0[..1 << level].iter().enumerate()
            {
                nodes[parent + (1 << level)] = *right;
                xor_words(&mut nodes[parent], right);
                xor_words(&mut sum, right);
            }
            self.level_sum[word] = sum;
        }
    }

    /// Adds `C_l ⊕ V_l ⊕ (the right children)` to both children of the node on each digit's path.
    #[inline(always)]
    fn correct_path(
        &mut self,
        corrections: &Values<DIGIT_COUNT>,
        digits: &Lanes,
        group: usize,
        level: usize,
    ) {
        for word in 0..4 {
            xor_words(&mut self.level_sum[word], &corrections[word].as_chunks().0[group]);
        }
        for parent in 0..1 << level {
            let mut masks = [0; LANE_COUNT];
            for lane in 0..LANE_COUNT {
                let difference = (u32::from_le_bytes(digits[lane]) ^ parent as u32) % (1 << level);
                masks[lane] = ((difference as i32).wrapping_sub(1) >> 31) as u32;
            }
            // The compiler must not know that these are masks, or it could branch on them.
            let masks = black_box(masks);
            for word in 0..4 {
                let mut error = self.level_sum[word];
                for lane in 0..LANE_COUNT {
                    error[lane] = (u32::from_le_bytes(error[lane]) & masks[lane]).to_le_bytes();
                }
                let (nodes, _) = self.nodes[word].as_chunks_mut();
                xor_words(&mut nodes[parent], &error);
                xor_words(&mut nodes[parent + (1 << level)], &error);
            }
        }
    }

    #[inline(always)]
    fn expand_leaves(&mut self, keys: &TreeKeys, group: usize) {
        let first_index = get_first_index(group, DIGIT_BITS);
        expand_pads(&keys.leaf, &self.nodes, &[0; 16], first_index, &mut self.pads);
    }
}

/// S10: the index of a hash is unique to its digit, level and node, so that a guess of `Δ` tests one
/// target.
fn get_first_index(group: usize, level: usize) -> u32 {
    ((level << 16) + group * GROUP_SIZE) as u32
}

/// Returns `Σ r_j` and `Σ j·r_j` of the tree in `lane`. Their words are below `2^36` and `2^39`.
#[inline(always)]
fn sum_leaves(pads: &ScalarColumn<GROUP_SIZE>, lane: usize) -> (Sum, Sum) {
    let (mut total, mut weighted) = ([0u64; 8], [0u64; 8]);
    unroll!(leaf in [15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0] {
        let pad = read_row(pads, LANE_COUNT * leaf + lane);
        for word in 0..8 {
            weighted[word] = weighted[word].wrapping_add(total[word]);
            total[word] = total[word].wrapping_add(pad[word]);
        }
    });
    (total, weighted)
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
pub(super) fn write_sender_rows(
    pads: &ScalarColumn<GROUP_SIZE>,
    input: &[u32; 8],
    group: usize,
    correction: &mut ScalarColumn<DIGIT_COUNT>,
    output: &mut ScalarColumn<DIGIT_COUNT>,
) {
    assert!(group < GROUP_COUNT);
    let reducer = Reducer::new();
    for lane in 0..LANE_COUNT {
        let (mut total, weighted) = sum_leaves(pads, lane);
        for word in 0..8 {
            total[word] += u64::from(input[word]);
        }
        reducer.write_row(correction, LANE_COUNT * group + lane, total);
        reducer.write_row(output, LANE_COUNT * group + lane, weighted);
    }
}

/// `−16·(2^256 − 1) mod q`. It cancels the constant that keeps each word of `−Σ r_j` positive.
static NEGATION_OFFSET: LazyLock<[u32; 8]> = LazyLock::new(|| {
    split_into_words(&-(reduce_bytes(&[0xff; 32]) * Scalar::from(LEAF_COUNT as u64)))
});

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
pub(super) fn write_receiver_rows(
    pads: &ScalarColumn<GROUP_SIZE>,
    digits: &Lanes,
    group: usize,
    correction: &ScalarColumn<DIGIT_COUNT>,
    output: &mut ScalarColumn<DIGIT_COUNT>,
) {
    assert!(group < GROUP_COUNT);
    let (reducer, offset) = (Reducer::new(), *NEGATION_OFFSET);
    for lane in 0..LANE_COUNT {
        let row = LANE_COUNT * group + lane;
        let ((total, mut sum), correction) = (sum_leaves(pads, lane), read_row(correction, row));
        let digit = u64::from(u32::from_le_bytes(digits[lane]) % LEAF_COUNT as u32);
        for word in 0..8 {
            let negated_total =
                LEAF_COUNT as u64 * WORD_MASK - total[word] + u64::from(offset[word]);
            sum[word] += digit * (correction[word] + negated_total);
        }
        reducer.write_row(output, row, sum);
    }
}
