//! Merkle trees over the items of a batch and the keys of an import.

use crate::encoding::hash_parts;

/// The sibling hashes from a leaf to the root.
pub type MerkleProof = Vec<serde_bytes::ByteArray<32>>;

/// The levels from the leaves to the root. A hash without a sibling moves up unchanged.
pub struct MerkleTree(Vec<Vec<[u8; 32]>>);

impl MerkleTree {
    /// Builds the tree of `leaves`, which are hashes with a label of their own.
    pub(crate) fn new(leaves: impl IntoIterator<Item = [u8; 32]>) -> Self {
        let hash_siblings =
            |pair: &[[u8; 32]]| pair.get(1).map_or(pair[0], |right| hash_pair(&pair[0], right));
        let build_parents = |level: &Vec<[u8; 32]>| {
            (level.len() > 1).then(|| level.chunks(2).map(hash_siblings).collect())
        };
        Self(std::iter::successors(Some(leaves.into_iter().collect()), build_parents).collect())
    }

    /// Returns the root, or zero bytes if there is no leaf.
    pub fn get_root(&self) -> [u8; 32] {
        self.0.last().and_then(|level| level.first().copied()).unwrap_or_default()
    }

    /// Returns the proof of the leaf at `offset`.
    pub fn build_proof(&self, offset: usize) -> MerkleProof {
        let levels = self.0.iter().enumerate();
        let siblings = levels.filter_map(|(height, level)| level.get((offset >> height) ^ 1));
        siblings.map(|hash| (*hash).into()).collect()
    }
}

/// Returns the root that `proof` implies for `leaf`.
pub(crate) fn apply_proof(leaf: [u8; 32], proof: &MerkleProof) -> [u8; 32] {
    proof.iter().fold(leaf, |hash, sibling| hash_pair(&hash, sibling))
}

/// Sorts the pair, so that a proof needs no directions.
pub(crate) fn hash_pair(left: &[u8; 32], right: &[u8; 32]) -> [u8; 32] {
    hash_parts("keymend/1/batch", &[left.min(right), left.max(right)])
}
