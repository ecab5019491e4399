//! Blinded repair of a lost share, in one request and one response per helper.
//!
//! Helper `i` of the set `H` sends the holder of the lost index `r`
//!
//! ```text
//! c_i = lagrange_i(H, r)·s_i + (sum of m_ij for j > i) - (sum of m_ji for j < i)
//! ```
//!
//! where the mask `m_ij` is a pseudorandom function of the [`RepairContext`] under a seed that only
//! helpers `i` and `j` know. The masks cancel in the sum, which is `s_r`.

use std::fmt;

use zeroize::Zeroizing;

use crate::{
    Commitments, Curve, Error, Quorum, Result, SecretScalar, ShareIndex, THRESHOLD, VerifiedShare,
    group::{Group, Scalar, dispatch},
    polynomial::compute_lagrange_coefficient,
};

/// The commitments of this many shares fill a whole number of vectors.
const BATCH_LENGTH: usize = 8;

/// Everything that a mask depends on. A helper fills it from its own key record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairContext {
    /// The ID of the cluster.
    pub cluster_id: [u8; 16],
    /// The digest of the key record, which identifies the key and its version.
    pub record_digest: [u8; 32],
    /// The index of the lost share.
    pub target: ShareIndex,
    /// The node that holds `target`.
    pub requester_node_id: u32,
    /// The current incarnation of that node.
    pub requester_incarnation: [u8; 16],
    /// The indexes of the helpers. They exclude `target`.
    pub helpers: Quorum,
    /// The node IDs of the helpers, in index order.
    pub helper_node_ids: [u32; THRESHOLD],
}

/// A random secret that two helpers share.
#[derive(Clone, PartialEq, Eq)]
pub struct MaskSeed {
    secret: SecretScalar,
    id: u64,
}

impl MaskSeed {
    /// Wraps 32 uniformly random bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let secret = SecretScalar::from_bytes(bytes);
        let digest = blake3::derive_key("keymend v1 mask seed ID", secret.expose_bytes());
        Self { secret, id: u64::from_le_bytes(std::array::from_fn(|offset| digest[offset])) }
    }

    /// Returns a public identifier, by which a requester detects that two helpers used different
    /// seeds.
    pub const fn get_id(&self) -> u64 {
        self.id
    }

    /// Returns the mask of the helpers `pair`, which is in ascending order.
    ///
    /// R1: the input covers every field of `context`, each with a fixed width.
    pub(crate) fn derive_mask<S: Scalar>(
        &self,
        context: &RepairContext,
        pair: [ShareIndex; 2],
    ) -> Zeroizing<S> {
        let RepairContext {
            cluster_id,
            record_digest,
            target,
            requester_node_id,
            requester_incarnation,
            helpers,
            helper_node_ids,
        } = context;
        let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(self.secret.expose_bytes()));
        hasher
            .update(b"keymend v1 repair mask")
            .update(cluster_id)
            .update(record_digest)
            .update(&[target.get()])
            .update(&requester_node_id.to_le_bytes())
            .update(requester_incarnation)
            .update(&helpers.get_indexes().map(ShareIndex::get))
            .update(helper_node_ids.map(u32::to_le_bytes).as_flattened())
            .update(&pair.map(ShareIndex::get));
        Zeroizing::new(S::from_hasher(&hasher))
    }

    fn is_zero(&self) -> bool {
        self.secret.expose_bytes().iter().fold(0, |bits, byte| bits | byte) == 0
    }
}

impl fmt::Debug for MaskSeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MaskSeed").field("id", &self.id).finish_non_exhaustive()
    }
}

/// Returns the blinded contribution of `share`. Equal inputs give equal contributions.
///
/// `seeds` are those shared with the other two helpers, in index order. The result must reach the
/// requester only: the other two helpers together can unblind it.
pub fn compute_contribution(
    share: &VerifiedShare,
    context: &RepairContext,
    seeds: [&MaskSeed; 2],
) -> Result<SecretScalar> {
    // R3: the helpers are 3 distinct holders that include this one and exclude the target.
    context.helpers.find_position(share.get_index())?;
    if context.helpers.contains(context.target) {
        return Err(Error::TargetAmongHelpers(context.target));
    }
    // R2: a zero seed stands for a missing one, and equal seeds let one helper remove both masks.
    if seeds[0] == seeds[1] || seeds.iter().any(|seed| seed.is_zero()) {
        return Err(Error::InvalidMaskSeeds);
    }
    dispatch!(share.get_curve(), G => blind_share::<<G as Group>::Scalar>(share, context, seeds))
}

/// Adds the contributions of one context, and checks the sum against `commitments`.
///
/// R5: the check proves nothing unless all 3 helpers hold these very commitments.
pub fn combine_contributions(
    curve: Curve,
    commitments: &Commitments,
    target: ShareIndex,
    contributions: &[SecretScalar; THRESHOLD],
) -> Result<VerifiedShare> {
    combine_contribution_batch(curve, &[(commitments, target, contributions)]).remove(0)
}

/// The arguments of [`combine_contributions`] for one share.
pub type RepairInput<'a> = (&'a Commitments, ShareIndex, &'a [SecretScalar; THRESHOLD]);

/// Returns the result of [`combine_contributions`] for each of `inputs`.
///
/// R11: each share has its own exact check. Only the decoding of the commitments is batched, so
/// that they fill the vector lanes.
pub fn combine_contribution_batch(
    curve: Curve,
    inputs: &[RepairInput],
) -> Vec<Result<VerifiedShare>> {
    dispatch!(curve, G => inputs.chunks(BATCH_LENGTH).flat_map(combine_batch::<G>).collect())
}

fn combine_batch<G: Group>(inputs: &[RepairInput]) -> Vec<Result<VerifiedShare>> {
    let encodings: Vec<_> = inputs.iter().flat_map(|(commitments, ..)| commitments.0).collect();
    let points = match G::decode_points(&encodings) {
        Ok(points) => points,
        Err(error) if inputs.len() == 1 => return vec![Err(error)],
        Err(_) => return inputs.chunks(1).flat_map(combine_batch::<G>).collect(),
    };
    let combine = |((_, target, contributions), points): (&RepairInput, _)| {
        VerifiedShare::new::<G>(points, *target, add_secrets::<G::Scalar>(*contributions)?)
    };
    inputs.iter().zip(points.chunks(THRESHOLD)).map(combine).collect()
}

fn blind_share<S: Scalar>(
    share: &VerifiedShare,
    context: &RepairContext,
    seeds: [&MaskSeed; 2],
) -> Result<SecretScalar> {
    let (own, helpers) = (share.get_index(), context.helpers.get_indexes());
    let weight: S = compute_lagrange_coefficient(&helpers, own, context.target.get());
    let mut sum = Zeroizing::new(weight * *share.expose_secret().decode_scalar()?);
    for (peer, seed) in helpers.into_iter().filter(|helper| *helper != own).zip(seeds) {
        let mask = seed.derive_mask::<S>(context, [own.min(peer), own.max(peer)]);
        *sum = *sum + mask.negate_if(peer < own);
    }
    Ok(SecretScalar::from_scalar(&*sum))
}

fn add_secrets<S: Scalar>(secrets: &[SecretScalar]) -> Result<SecretScalar> {
    let sum = secrets.iter().map(|secret| Ok(*secret.decode_scalar::<S>()?)).sum::<Result<S>>();
    Ok(SecretScalar::from_scalar(&*Zeroizing::new(sum?)))
}
