//! The secret that three processes share, its public ID, and its expansion to scalars.

use k256::Scalar;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Quorum, SecretScalar, ShareIndex,
    ecdsa::hash::{reduce_bytes, sample_bytes},
};

/// The number of triples among 5 holders.
pub const TRIPLE_COUNT: usize = Quorum::ALL.len();

/// The number of triples that contain a given holder.
pub const OWN_TRIPLE_COUNT: usize = 6;

// The labels of the inputs that a seed keys. They have one length, so no two inputs are equal.
const ID_LABEL: &[u8; 24] = b"keymend v1 triple seedID";
const SCALAR_LABEL: &[u8; 24] = b"keymend v1 triple scalar";

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    /// The node.
    pub node_id: u32,
    /// Differs in each run.
    pub boot_id: [u8; 16],
}

impl Process {
    pub(super) fn encode_bytes(&self) -> [u8; 20] {
        join_parts(&[&self.node_id.to_le_bytes(), &self.boot_id])
    }
}

/// A public commitment to a [`TripleSeed`] and to its three processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeedId(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// 32 random bytes that three processes share. They must never be stored.
///
/// The 10 seeds of a key's holders, with one signature and its context, reveal the key.
#[derive(Debug, Serialize, Deserialize)]
pub struct TripleSeed(SecretScalar);

impl TripleSeed {
    /// Samples a seed.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(SecretScalar::from_bytes(sample_bytes(rng)))
    }

    /// Returns the secret.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        self.0.expose_bytes()
    }

    /// Returns `id_T`. The order of `members` has no effect.
    pub fn compute_id(&self, mut members: [Process; 3]) -> SeedId {
        members.sort_unstable();
        let [first, second, third] = members.map(|member| member.encode_bytes());
        let input: [u8; 84] = join_parts(&[ID_LABEL, &first, &second, &third]);
        SeedId(blake3::keyed_hash(self.expose_bytes(), &input).into())
    }

    /// Returns `k_T, φ_T, a_T, b_T, a'_T, b'_T` for `context` and the share indexes `triple`.
    pub(super) fn derive_scalars(
        &self,
        context: &[u8; 32],
        triple: Quorum,
    ) -> Zeroizing<[Scalar; 6]> {
        let indexes = triple.get_indexes().map(ShareIndex::get);
        Zeroizing::new([0, 1, 2, 3, 4, 5].map(|counter| {
            let input: [u8; 60] = join_parts(&[SCALAR_LABEL, context, &indexes, &[counter]]);
            reduce_bytes(&Zeroizing::new(blake3::keyed_hash(self.expose_bytes(), &input).into()))
        }))
    }
}

/// Returns the triples that contain `index`, each with its offset in [`Quorum::ALL`], in that order.
pub fn list_own_triples(index: ShareIndex) -> [(usize, Quorum); OWN_TRIPLE_COUNT] {
    let mut triples =
        Quorum::ALL.into_iter().enumerate().filter(|(_, triple)| triple.contains(index));
    std::array::from_fn(|_| triples.next().expect("each index is in 6 triples"))
}

/// Concatenates `parts`, whose lengths must sum to `N`, without an allocation.
pub(super) fn join_parts<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let (mut bytes, mut length) = ([0; N], 0);
    for part in parts {
        bytes[length..][..part.len()].copy_from_slice(part);
        length += part.len();
    }
    assert_eq!(length, N, "the parts do not fill the array");
    bytes
}
