//! Checks 4 and 5: a sender's VOLE inputs are the discrete logarithms of its points `R_j` and `Y_j`.
//!
//! `journal/combined-input-check.md` has the argument for their combination.

use std::sync::LazyLock;

use k256::Scalar;
use smallvec::{SmallVec, smallvec};

use super::{
    Check, Round2Message, VoleKind,
    hash::{hash_parts, reduce_bytes},
    parameters::INPUT_COUNT,
};
use crate::ShareIndex;

/// The eigenvalue of the curve's endomorphism. A product with `a + λ·b` takes only as many doublings
/// as one with `a`, and different pairs of 64-bit integers give different scalars.
static LAMBDA: LazyLock<Scalar> = LazyLock::new(|| {
    let hex = "5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72";
    reduce_bytes(&const_hex::decode_to_array(hex).expect("the constant has 32 bytes"))
});

/// One equation `χ·P = d·G + Γ`.
#[derive(Clone, Copy)]
pub(super) enum InputCheck {
    /// `P` is `R_j` for the index 0, and `Y_j` for 1.
    Single(usize),
    /// `P` is `R_j + ρ·Y_j`, with this `ρ`.
    Combined(Scalar),
}

impl InputCheck {
    /// Returns the check of each of the `output_points` of `message`, which this ignores. `route`
    /// holds its sender and then its recipient.
    pub(super) fn list_checks(
        kind: VoleKind,
        route: [ShareIndex; 2],
        message: &Round2Message,
    ) -> SmallVec<[Self; INPUT_COUNT]> {
        match kind {
            VoleKind::Binary => smallvec![Self::Single(0), Self::Single(1)],
            VoleKind::Base16 => smallvec![Self::Combined(derive_weight(route, message))],
        }
    }

    /// Returns the combination of the values for the nonce and for the key that this check is about.
    pub(super) fn combine_scalars(self, values: &[Scalar; INPUT_COUNT]) -> Scalar {
        match self {
            Self::Single(index) => values[index],
            Self::Combined(weight) => values[0] + weight * values[1],
        }
    }

    pub(super) fn get_check(self) -> Check {
        match self {
            Self::Single(1) => Check::KeyInput,
            Self::Single(_) | Self::Combined(_) => Check::NonceInput,
        }
    }
}

/// Derives `ρ`. S10: it covers all that determines the errors of both inputs, or those could cancel.
/// The session identifier covers the recipient's round 1, which follows the choice of `a'`.
pub(super) fn derive_weight(route: [ShareIndex; 2], message: &Round2Message) -> Scalar {
    let Round2Message { session, nonce_point, key_point, input_offsets, .. } = message;
    let (route, offsets) = (route.map(ShareIndex::get), input_offsets.as_flattened());
    let hash =
        hash_parts("input weight", &[session, &route, &nonce_point.0, &key_point.0, offsets]);
    let [low, high] = [0, 1].map(|half| Scalar::from(u64::from_le_bytes(hash.as_chunks().0[half])));
    low + *LAMBDA * high
}
