//! The Half-Trees of the base-16 VOLE: one tree of 16 leaves per digit.
//!
//! Node `p` of level `l` has the left child `p` and the right child `p + 2^l`. The receiver expands
//! every node, so no branch or address depends on a digit. Each block of a vector belongs to another
//! tree, and the sums of a group of 16 trees are reduced together.

use std::{hint::black_box, sync::LazyLock};

use k256::Scalar;
use multiversion::multiversion;
use zeroize::Zeroizing;

use super::{
    ScalarColumn, SecretArray, Values, Word,
    blocks::{Block, BlockKernel, Blocks, run_kernel},
    node_hash::{NodeHasher, read_blocks},
    scalars::{Reducer, Sum, WORD_MASK, read_row, split_into_words},
    write_value,
};
use crate::ecdsa::{
    hash::{Digest, reduce_bytes},
    parameters::{DIGIT_BITS, DIGIT_COUNT, LEAF_COUNT, PAD_WIDTH},
};

const LANE_COUNT: usize = 16;
const GROUP_COUNT: usize = DIGIT_COUNT / LANE_COUNT;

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

/// One block per digit.
type DigitBlocks = [Block; DIGIT_COUNT];

/// `Σ r_j` and `Σ j·r_j` of each tree of a group, word-major. Their words are below `2^36` and `2^39`.
pub(super) type LeafSums = [[[u64; LANE_COUNT]; 8]; 2];

/// Acts as the sender with the `rows` `W` and the `inputs` `a`. Writes `C` to `tree_corrections`,
/// `M = a + Σ r_j` to `corrections` and `v = Σ j·r_j` to `outputs`.
pub fn build_trees(
    key: &Digest,
    rows: &DigitRows,
    delta: &[u8; 16],
    inputs: &[Scalar; PAD_WIDTH],
    tree_corrections: &mut TreeCorrections,
    corrections: &mut DigitScalars,
    outputs: &mut DigitScalars,
) {
    let inputs = Zeroizing::new(inputs.each_ref().map(split_into_words));
    let mut levels = SecretArray::ZERO;
    read_levels(rows, &mut levels);
    let finish_group = &mut |group, column: usize, sums: &LeafSums| {
        let (correction, output) = (&mut corrections[column], &mut outputs[column]);
        write_sender_rows(sums, &inputs[column], group, correction, output);
    };
    run_kernel(TreeKernel { key, levels: &mut levels, role: Role::Sender(delta), finish_group });
    for (values, sums) in tree_corrections.iter_mut().zip(&levels[1..]) {
        sums.iter().enumerate().for_each(|(index, sum)| write_value(values, index, sum));
    }
}

/// Acts as the receiver with the `rows` `V`. Writes `T = Σ (j − d)·r_j + d·M` to `outputs`.
pub fn evaluate_trees(
    key: &Digest,
    rows: &DigitRows,
    digits: &Digits,
    tree_corrections: &TreeCorrections,
    corrections: &DigitScalars,
    outputs: &mut DigitScalars,
) {
    let (mut levels, mut received) = (SecretArray::ZERO, [[[0; 16]; DIGIT_COUNT]; DIGIT_BITS - 1]);
    read_levels(rows, &mut levels);
    read_levels(tree_corrections, &mut received);
    let mut masks = SecretArray::<[DigitBlocks; DIGIT_BITS - 1]>::ZERO;
    for (bit, masks) in masks.iter_mut().enumerate() {
        for (mask, digit) in masks.iter_mut().zip(digits) {
            *mask = u128::from(digit[0] >> bit & 1).wrapping_neg().to_le_bytes();
        }
    }
    let finish_group = &mut |group, column: usize, sums: &LeafSums| {
        let (correction, output) = (&corrections[column], &mut outputs[column]);
        write_receiver_rows(sums, &digits.as_chunks().0[group], group, correction, output);
    };
    // The compiler must not know that these are masks, or it could branch on them.
    let role = Role::Receiver { corrections: &received, masks: black_box(&masks) };
    run_kernel(TreeKernel { key, levels: &mut levels, role, finish_group });
}

fn read_levels<const N: usize>(values: &[Values<DIGIT_COUNT>; N], levels: &mut [DigitBlocks; N]) {
    values.iter().zip(levels).for_each(|(values, blocks)| read_blocks(values, blocks));
}

struct TreeKernel<'a> {
    key: &'a Digest,
    /// The rows of each level. From level 1 on, the sender replaces them with `C`.
    levels: &'a mut [DigitBlocks; DIGIT_BITS],
    role: Role<'a>,
    /// Gets the index of a group, that of a column, and their sums.
    finish_group: &'a mut dyn FnMut(usize, usize, &LeafSums),
}

#[derive(Clone, Copy)]
enum Role<'a> {
    /// With `Δ`.
    Sender(&'a Block),
    /// With `C`, and with a mask for each of the 3 low bits of each digit.
    Receiver {
        corrections: &'a [DigitBlocks; DIGIT_BITS - 1],
        masks: &'a [DigitBlocks; DIGIT_BITS - 1],
    },
}

impl BlockKernel for TreeKernel<'_> {
    #[inline(always)]
    fn run<B: Blocks>(mut self) {
        let mut block_sums = SecretArray::<[[[Block; LANE_COUNT]; 4]; 2 * PAD_WIDTH]>::ZERO;
        let mut sums = SecretArray::<LeafSums>::ZERO;
        for group in 0..GROUP_COUNT {
            for lane in (0..LANE_COUNT).step_by(B::COUNT) {
                let first = LANE_COUNT * group + lane;
                let hasher = NodeHasher::<B>::new(self.key, first);
                let mut nodes = [B::load_blocks(&self.levels[0][first..]); LEAF_COUNT];
                if let Role::Sender(delta) = self.role {
                    nodes[0] = nodes[0].xor_bits(B::load_blocks(&[*delta; 4]));
                }
                self.expand_level::<B, 2>(&hasher, first, &mut nodes);
                self.expand_level::<B, 4>(&hasher, first, &mut nodes);
                self.expand_level::<B, 8>(&hasher, first, &mut nodes);
                for leaf in 0..LEAF_COUNT {
                    nodes[leaf] = hasher.derive_input(DIGIT_BITS, leaf, nodes[leaf]);
                }
                for (counter, outputs) in block_sums.iter_mut().enumerate() {
                    let block_sums = sum_leaves(&hasher, &nodes, counter);
                    for kind in 0..4 {
                        block_sums[kind].store_blocks(&mut outputs[kind][lane..]);
                    }
                }
            }
            for (column, block_sums) in block_sums.as_chunks().0.iter().enumerate() {
                separate_words(block_sums, &mut sums);
                (self.finish_group)(group, column, &sums);
            }
        }
    }
}

impl TreeKernel<'_> {
    /// Replaces each of the `N` `nodes` `X` with its children `X ⊕ H(X)` and `H(X)`.
    ///
    /// The receiver adds `C_l ⊕ V_l ⊕ (the right children)` to both children of the node on its path.
    #[inline(always)]
    fn expand_level<B: Blocks, const N: usize>(
        &mut self,
        hasher: &NodeHasher<B>,
        first: usize,
        nodes: &mut [B; LEAF_COUNT],
    ) {
        let level = N.ilog2() as usize;
        let mut sum = B::load_blocks(&self.levels[level][first..]);
        let mut inputs = [sum; N];
        for parent in 0..N {
            inputs[parent] = hasher.derive_input(level, parent, nodes[parent]);
        }
        let mut right_children = hasher.hash_inputs::<N>(&inputs, 0);
        for parent in 0..N {
            sum = sum.xor_bits(right_children[parent]);
        }
        match self.role {
            Role::Sender(_) => sum.store_blocks(&mut self.levels[level][first..]),
            Role::Receiver { corrections, masks } => {
                // Each bit of the digit moves the error to one half of the parents.
                let mut errors =
                    [sum.xor_bits(B::load_blocks(&corrections[level - 1][first..])); N];
                unroll!(bit in [0, 1, 2] {
                    for lower in 0..if bit < level { 1 << bit } else { 0 } {
                        let upper = errors[lower].and_bits(B::load_blocks(&masks[bit][first..]));
                        (errors[lower], errors[lower + (1 << bit)]) = (errors[lower].xor_bits(upper), upper);
                    }
                });
                for parent in 0..N {
                    right_children[parent] = right_children[parent].xor_bits(errors[parent]);
                }
            }
        }
        for parent in 0..N {
            nodes[parent] = nodes[parent].xor_bits(right_children[parent]);
            nodes[parent + N] = right_children[parent];
        }
    }
}

/// Sums the block `counter` of the pads of the leaves with `inputs`. Returns `Σ r_j` in two parts, and
/// then `Σ j·r_j`: the sums of the 64-bit halves, and those of their upper words.
#[inline(always)]
fn sum_leaves<B: Blocks>(
    hasher: &NodeHasher<B>,
    inputs: &[B; LEAF_COUNT],
    counter: usize,
) -> [B; 4] {
    let mut sums = [B::repeat_value(0); 4];
    unroll!(first_leaf in [8, 0] {
        let pads = hasher.hash_inputs::<8>(&inputs[first_leaf..], counter);
        unroll!(leaf in [7, 6, 5, 4, 3, 2, 1, 0] {
            sums = [
                sums[0].add_halves(pads[leaf]),
                sums[1].add_halves(pads[leaf].shift_halves()),
                sums[2].add_halves(sums[0]),
                sums[3].add_halves(sums[1]),
            ];
        });
    });
    sums
}

/// Converts the results of [`sum_leaves`] for the two blocks of one scalar.
#[inline(always)]
fn separate_words(block_sums: &[[[Block; LANE_COUNT]; 4]; 2], sums: &mut LeafSums) {
    for kind in 0..2 {
        for block in 0..2 {
            for lane in 0..LANE_COUNT {
                unroll!(half in [0, 1] {
                    let blocks = &block_sums[block];
                    let both = u64::from_le_bytes(blocks[2 * kind][lane].as_chunks().0[half]);
                    let upper = u64::from_le_bytes(blocks[2 * kind + 1][lane].as_chunks().0[half]);
                    sums[kind][4 * block + 2 * half][lane] = both.wrapping_sub(upper << 32);
                    sums[kind][4 * block + 2 * half + 1][lane] = upper;
                });
            }
        }
    }
}

#[inline(always)]
fn read_sums(sums: &LeafSums, lane: usize) -> (Sum, Sum) {
    let (mut total, mut weighted) = ([0; 8], [0; 8]);
    for word in 0..8 {
        (total[word], weighted[word]) = (sums[0][word][lane], sums[1][word][lane]);
    }
    (total, weighted)
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
pub(super) fn write_sender_rows(
    sums: &LeafSums,
    input: &[u32; 8],
    group: usize,
    correction: &mut ScalarColumn<DIGIT_COUNT>,
    output: &mut ScalarColumn<DIGIT_COUNT>,
) {
    assert!(group < GROUP_COUNT);
    let reducer = Reducer::new();
    for lane in 0..LANE_COUNT {
        let (mut total, weighted) = read_sums(sums, lane);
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
    sums: &LeafSums,
    digits: &Lanes,
    group: usize,
    correction: &ScalarColumn<DIGIT_COUNT>,
    output: &mut ScalarColumn<DIGIT_COUNT>,
) {
    assert!(group < GROUP_COUNT);
    let (reducer, offset) = (Reducer::new(), *NEGATION_OFFSET);
    for lane in 0..LANE_COUNT {
        let row = LANE_COUNT * group + lane;
        let ((total, mut sum), correction) = (read_sums(sums, lane), read_row(correction, row));
        let digit = u64::from(u32::from_le_bytes(digits[lane]) % LEAF_COUNT as u32);
        for word in 0..8 {
            let negated_total =
                LEAF_COUNT as u64 * WORD_MASK - total[word] + u64::from(offset[word]);
            sum[word] += digit * (correction[word] + negated_total);
        }
        reducer.write_row(output, row, sum);
    }
}
