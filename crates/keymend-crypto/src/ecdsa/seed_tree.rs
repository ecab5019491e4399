//! The setup of SoftSpokenOT with `k = 4`: each block of 4 base OTs becomes a GGM tree of 16 seeds.
//!
//! The extension's receiver builds the trees. Its sender learns every seed of block `b` except the one
//! at `Δ_b`. At level `l`, node `p` has the children `p` and `p + 2^l`.

use bytes::Bytes;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use zeroize::Zeroizing;

use super::{
    block_extension::{ReceiverLeaves, SenderLeaves},
    error::Rejection,
    extension::{ReceiverSeeds, Seed, SenderSeeds, xor_if},
    hash::{Digest, hash_buffer, hash_parts, hash_to_seed},
    kernel::{self, LeafSeeds, SecretArray, xor_into},
    parameters::{BLOCK_COUNT, DIGIT_BITS, LEAF_COUNT},
};

/// Two masked sums per level after the first.
const SUMS_SIZE: usize = (DIGIT_BITS - 1) * 2 * size_of::<Seed>();

/// The message of one block: its masked sums, the XOR of its tags and their hash.
const BLOCK_SIZE: usize = SUMS_SIZE + 2 * size_of::<Digest>();

/// Which node of a setup is the extension's receiver.
#[derive(Clone, Copy)]
pub(super) enum Direction {
    /// The responder.
    Forward,
    /// The initiator.
    Reverse,
}

/// Builds the trees on both seeds of every base OT. Returns their leaves and the message.
pub(super) fn build_trees(
    exchange_id: &Digest,
    direction: Direction,
    base_seeds: &ReceiverSeeds,
) -> (ReceiverLeaves, Bytes) {
    let mut seeds = SecretArray::allocate_zeros();
    let mut message = Vec::with_capacity(BLOCK_COUNT * BLOCK_SIZE);
    for block in 0..BLOCK_COUNT {
        // The seed of choice `c` is, or masks, side `1 − c` of its level.
        let get_seed =
            |level, side: usize| base_seeds.get_seed(DIGIT_BITS * block + level, 1 - side);
        let mut tree = Tree::new(exchange_id, direction, block);
        (tree.nodes[0], tree.nodes[1]) = (*get_seed(0, 0), *get_seed(0, 1));
        for level in 1..DIGIT_BITS {
            for (side, sum) in tree.expand_level(level).iter_mut().enumerate() {
                xor_into(sum, &get_seed(level, side));
                message.extend(*sum);
            }
        }
        let (tags, tag_sum) = tree.compute_tags();
        message.extend([tag_sum, tree.hash_tags(&tags)].as_flattened());
        (0..LEAF_COUNT).for_each(|leaf| tree.write_seed(leaf, Choice::from(0), &mut seeds));
    }
    (ReceiverLeaves { seeds }, message.into())
}

/// Recovers all leaves but one of each tree in `message`, and checks their tags.
///
/// The outcome for a dishonest message depends on `Δ`. After [`Rejection::Inconsistent`],
/// `base_seeds` must never be used again.
pub(super) fn evaluate_trees(
    exchange_id: &Digest,
    direction: Direction,
    base_seeds: &SenderSeeds,
    message: &[u8],
) -> Result<SenderLeaves, Rejection> {
    if message.len() != BLOCK_COUNT * BLOCK_SIZE {
        return Err(Rejection::Malformed);
    }
    let (delta, mut seeds) = (base_seeds.get_delta(), SecretArray::allocate_zeros());
    let mut is_consistent = Choice::from(1);
    for (block, message) in message.chunks_exact(BLOCK_SIZE).enumerate() {
        let (masked_sums, trailer) = message.split_at(SUMS_SIZE);
        let (masked_sums, _) = masked_sums.as_chunks::<16>().0.as_chunks::<2>();
        let (trailer, _) = trailer.as_chunks::<32>();
        let missing_leaf = (delta[block / 2] >> (DIGIT_BITS * (block % 2))) % LEAF_COUNT as u8;
        let get_seed = |level| base_seeds.get_seed(DIGIT_BITS * block + level);

        // The node on the path to `missing_leaf` is wrong, and so are both of its children. The
        // difference between the true sum of a side and the computed one corrects the other child.
        let mut tree = Tree::new(exchange_id, direction, block);
        tree.nodes[..2].fill(*get_seed(0));
        for level in 1..DIGIT_BITS {
            let mut errors = tree.expand_level(level);
            for (error, masked_sum) in errors.iter_mut().zip(&masked_sums[level - 1]) {
                xor_into(error, masked_sum);
                xor_into(error, &get_seed(level));
            }
            let sibling = (missing_leaf ^ (1 << level)) & ((2 << level) - 1);
            for (index, node) in tree.nodes[..2 << level].iter_mut().enumerate() {
                xor_if(node, &errors[index >> level], sibling.ct_eq(&(index as u8)));
            }
        }

        let (mut tags, mut tag_error) = tree.compute_tags();
        xor_into(&mut tag_error, &trailer[0]);
        for (leaf, tag) in tags.iter_mut().enumerate() {
            let is_missing = missing_leaf.ct_eq(&(leaf as u8));
            xor_if(tag, &tag_error, is_missing);
            tree.write_seed(leaf, is_missing, &mut seeds);
        }
        is_consistent &= tree.hash_tags(&tags).ct_eq(&trailer[1]);
    }
    // S10: one comparison covers all blocks.
    if !bool::from(is_consistent) {
        return Err(Rejection::Inconsistent);
    }
    Ok(SenderLeaves { delta: SecretArray::allocate_copy(delta), seeds })
}

/// The tree of one block.
struct Tree {
    /// Binds every hash to the exchange, the direction and the block.
    context: Digest,
    block: usize,
    /// The nodes of the current level.
    nodes: SecretArray<[Seed; LEAF_COUNT]>,
}

impl Tree {
    fn new(exchange_id: &Digest, direction: Direction, block: usize) -> Self {
        let context = hash_parts("seed tree", &[exchange_id, &[direction as u8, block as u8]]);
        Self { context, block, nodes: SecretArray::ZERO }
    }

    /// Replaces the nodes of `level` with their children. Returns the sum of each side's children.
    fn expand_level(&mut self, level: usize) -> Zeroizing<[Seed; 2]> {
        let mut sums = Zeroizing::new([Seed::default(); 2]);
        // A left child overwrites its parent, so the right children come first.
        for child in (0..2 << level).rev() {
            let (position, parent) =
                ([level as u8, child as u8], &self.nodes[child % (1 << level)]);
            self.nodes[child] = hash_to_seed("seed tree node", &[&self.context, &position, parent]);
            xor_into(&mut sums[child >> level], &self.nodes[child]);
        }
        sums
    }

    /// Returns the tags of the leaves, and their XOR.
    fn compute_tags(&self) -> (Zeroizing<[Digest; LEAF_COUNT]>, Digest) {
        let tags = Zeroizing::new(std::array::from_fn(|leaf| {
            hash_parts("seed tree tag", &[&self.context, &[leaf as u8], &self.nodes[leaf]])
        }));
        let mut sum = Digest::default();
        tags.iter().for_each(|tag| xor_into(&mut sum, tag));
        (tags, sum)
    }

    fn hash_tags(&self, tags: &[Digest; LEAF_COUNT]) -> Digest {
        hash_buffer("seed tree tags", &[&self.context], tags.as_flattened())
    }

    /// Writes the seed of `leaf`, or zeros if it `is_missing`.
    ///
    /// S10: its label differs from that of a tag, because the sender learns the missing leaf's tag.
    fn write_seed(&self, leaf: usize, is_missing: Choice, seeds: &mut LeafSeeds) {
        let parts: [&[u8]; 3] = [&self.context, &[leaf as u8], &self.nodes[leaf]];
        let mut seed = Zeroizing::new(hash_to_seed("seed tree leaf", &parts));
        seed.conditional_assign(&Seed::default(), is_missing);
        kernel::write_value(seeds, BLOCK_COUNT * leaf + self.block, &seed);
    }
}
