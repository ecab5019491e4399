//! Hashing to edwards25519.

use curve25519_dalek::EdwardsPoint;
use sha2::Sha512;

use super::{Group, StandIn, library};

/// The domain separation tag of RFC 9380.
const DOMAIN: &[u8] = b"keymend-V01-with-edwards25519_XMD:SHA-512_ELL2_RO_";

/// A group with a random oracle into its prime-order subgroup.
pub(crate) trait HashToGroup: Group {
    /// Hashes each of `inputs` to a point with an unknown discrete logarithm, in constant time.
    fn hash_to_points(inputs: &[[u8; 32]]) -> Vec<Self::Point>;
}

impl HashToGroup for library::Ed25519 {
    fn hash_to_points(inputs: &[[u8; 32]]) -> Vec<EdwardsPoint> {
        inputs
            .iter()
            .map(|input| EdwardsPoint::hash_to_curve::<Sha512>(&[input], &[DOMAIN]))
            .collect()
    }
}

#[cfg(target_arch = "x86_64")]
impl HashToGroup for super::vector::Ed25519 {
    fn hash_to_points(inputs: &[[u8; 32]]) -> Vec<Self::Point> {
        let encodings = library::Ed25519::encode_points(&library::Ed25519::hash_to_points(inputs));
        Self::decode_points(&encodings).expect("both back ends use the same encoding")
    }
}

impl HashToGroup for StandIn<library::Ed25519> {
    fn hash_to_points(inputs: &[[u8; 32]]) -> Vec<Self::Point> {
        inputs.iter().copied().map(curve25519_dalek::Scalar::from_bytes_mod_order).collect()
    }
}

/// Evaluates `$body` with the type `$group` bound to the current back end's [`HashToGroup`].
///
/// The ADX back end has none: it decodes in variable time, and multiplies a variable point slowly.
macro_rules! dispatch_hashed {
    ($group:ident => $body:expr) => {
        match $crate::group::Backend::select_current() {
            #[cfg(target_arch = "x86_64")]
            $crate::group::Backend::Vector => {
                type $group = $crate::group::vector::Ed25519;
                $body
            }
            $crate::group::Backend::StandIn => {
                type $group = $crate::group::StandIn<$crate::group::library::Ed25519>;
                $body
            }
            _ => {
                type $group = $crate::group::library::Ed25519;
                $body
            }
        }
    };
}
pub(crate) use dispatch_hashed;
