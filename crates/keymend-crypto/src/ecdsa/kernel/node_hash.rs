//! The AES hash of the base-16 VOLE, and the columns that it expands. `journal/vole-aes.md` has its
//! argument.

use super::{
    BitColumn, BitColumns, LeafSeeds, SecretArray, UNUSED_BYTES, Values,
    blocks::{Block, BlockKernel, Blocks, run_kernel},
    read_value,
};
use crate::ecdsa::{
    hash::Digest,
    parameters::{BLOCK_COUNT, DIGIT_BITS, DIGIT_COUNT, LEAF_COUNT},
};

/// The blocks of a column's hash, of which it uses 72 bytes.
const COLUMN_BLOCK_COUNT: usize = size_of::<BitColumn>() / size_of::<Block>();

static TREE_INDEXES: [Block; DIGIT_COUNT] = {
    let (mut indexes, mut index) = ([[0; 16]; DIGIT_COUNT], 0);
    while index < DIGIT_COUNT {
        indexes[index] = (index as u128).to_le_bytes();
        index += 1;
    }
    indexes
};

/// The hash of the nodes of consecutive trees, one per block of a vector.
pub(super) struct NodeHasher<B: Blocks> {
    cipher: B::Cipher,
    offset: B,
}

impl<B: Blocks> NodeHasher<B> {
    /// S10: each tree has its own AES key, so that a guess of `Δ` tests the nodes of one tree only.
    #[inline(always)]
    pub(super) fn new(key: &Digest, first_tree: usize) -> Self {
        let (halves, _) = key.as_chunks();
        let keys =
            B::load_blocks(&[halves[0]; 4]).xor_bits(B::load_blocks(&TREE_INDEXES[first_tree..]));
        Self { cipher: keys.create_cipher(), offset: B::load_blocks(&[halves[1]; 4]) }
    }

    /// Returns the input `z` of the first block of the hash of the node at `index` of `level`.
    ///
    /// S10: without `σ`, which mixes the halves, a tree correction could be decrypted.
    #[inline(always)]
    pub(super) fn derive_input(&self, level: usize, index: usize, node: B) -> B {
        let mixed = node.swap_halves().xor_bits(node.and_bits(B::repeat_value(u64::MAX.into())));
        mixed.xor_bits(self.offset).xor_bits(B::repeat_value((level << 16 | index << 8) as u128))
    }

    /// Returns the block with the number `counter` of the hash of each of the first `N` `inputs`.
    #[inline(always)]
    pub(super) fn hash_inputs<const N: usize>(&self, inputs: &[B], counter: usize) -> [B; N] {
        let counter = B::repeat_value(counter as u128);
        let mut blocks = [counter; N];
        for index in 0..N {
            blocks[index] = inputs[index].xor_bits(counter);
        }
        B::encrypt_blocks(&self.cipher, &mut blocks);
        for index in 0..N {
            blocks[index] = blocks[index].xor_bits(inputs[index].xor_bits(counter));
        }
        blocks
    }
}

/// Converts word-major `values`.
#[inline(always)]
pub(super) fn read_blocks<const N: usize>(values: &Values<N>, blocks: &mut [Block]) {
    for (index, block) in blocks[..N].iter_mut().enumerate() {
        *block = read_value(values, index);
    }
}

/// Expands each seed `s_x` to a column `t_x`. For each block `b`, writes the sum of all its `t_x` to
/// `totals[b]`, and the sum of those whose `x` has bit `n` set to `columns[4·b + n]`.
pub fn expand_blocks(
    key: &Digest,
    seeds: &LeafSeeds,
    totals: &mut [BitColumn; BLOCK_COUNT],
    columns: &mut BitColumns,
) {
    let mut sums = SecretArray::ZERO;
    run_kernel(ColumnKernel { key, seeds, sums: &mut sums });
    for block in 0..BLOCK_COUNT {
        for (bit, sums) in sums.iter().enumerate() {
            let column = if bit < DIGIT_BITS {
                &mut columns[DIGIT_BITS * block + bit]
            } else {
                &mut totals[block]
            };
            let blocks = sums.each_ref().map(|sums| sums[block]);
            let (choice_bytes, mask_bytes) = blocks.as_flattened().split_at(UNUSED_BYTES.start);
            column[..UNUSED_BYTES.start].copy_from_slice(choice_bytes);
            column[UNUSED_BYTES.end..].copy_from_slice(&mask_bytes[..size_of::<Block>()]);
        }
    }
}

struct ColumnKernel<'a> {
    key: &'a Digest,
    seeds: &'a LeafSeeds,
    /// The sums for each bit of `x`, and then the totals.
    sums: &'a mut [[[Block; BLOCK_COUNT]; COLUMN_BLOCK_COUNT]; DIGIT_BITS + 1],
}

impl BlockKernel for ColumnKernel<'_> {
    #[inline(always)]
    fn run<B: Blocks>(self) {
        let mut seeds = SecretArray::<[[Block; BLOCK_COUNT]; LEAF_COUNT]>::ZERO;
        read_blocks(self.seeds, seeds.as_flattened_mut());
        let zero = B::repeat_value(0);
        for first in (0..BLOCK_COUNT).step_by(B::COUNT) {
            let (hasher, mut inputs) = (NodeHasher::<B>::new(self.key, first), [zero; LEAF_COUNT]);
            for leaf in 0..LEAF_COUNT {
                inputs[leaf] = hasher.derive_input(0, leaf, B::load_blocks(&seeds[leaf][first..]));
            }
            for counter in 0..COLUMN_BLOCK_COUNT {
                let mut leaves = [zero; LEAF_COUNT];
                leaves[..8].copy_from_slice(&hasher.hash_inputs::<8>(&inputs, counter));
                leaves[8..].copy_from_slice(&hasher.hash_inputs::<8>(&inputs[8..], counter));
                // Each step sums the upper half, and folds it into the lower half for the remaining bits.
                unroll!(bit in [3, 2, 1, 0] {
                    let mut sum = zero;
                    for lower in 0..1 << bit {
                        sum = sum.xor_bits(leaves[lower + (1 << bit)]);
                        leaves[lower] = leaves[lower].xor_bits(leaves[lower + (1 << bit)]);
                    }
                    sum.store_blocks(&mut self.sums[bit][counter][first..]);
                });
                leaves[0].store_blocks(&mut self.sums[DIGIT_BITS][counter][first..]);
            }
        }
    }
}
