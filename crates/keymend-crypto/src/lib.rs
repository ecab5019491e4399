//! Secret sharing, share repair and threshold signatures. No I/O and no clock.
//!
//! The protocols are written once, generic over a private group trait. The public interface
//! selects the group with a [`Curve`] or [`Scheme`] value and exchanges byte strings.

pub mod batch_verification;
pub mod dealing;
pub mod derivation;
pub mod ecdsa;
pub mod encryption;
mod error;
pub mod frost;
mod group;
pub mod identity;
mod index;
mod point;
mod polynomial;
pub mod possession;
pub mod repair;
mod scheme;
mod secret;
mod share;
mod signature;
#[cfg(test)]
mod tests;
pub mod transfer;

pub use error::{Error, Result};
pub use group::{exclude_vector_arithmetic, get_arithmetic_name, select_library_arithmetic};
pub use index::{HOLDER_COUNT, Quorum, ShareIndex, THRESHOLD};
pub use point::{Commitments, PointBytes};
pub use scheme::{Curve, Scheme};
pub use secret::SecretScalar;
pub use share::{PackedShare, VerifiedShare, defer_share_check, verify_share};

/// Whether the feature `stand-in-arithmetic` has replaced the curves with an insecure group.
///
/// A program that handles real keys must refuse to run when this is true.
pub const USES_STAND_IN_ARITHMETIC: bool = cfg!(feature = "stand-in-arithmetic");
