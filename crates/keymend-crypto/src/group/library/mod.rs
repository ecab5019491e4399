//! The portable back end: `curve25519-dalek`, libsecp256k1 and `k256`.

mod comb;
mod ed25519;
pub(super) mod secp256k1;
#[cfg(test)]
pub(super) mod tests;

pub(crate) use self::{ed25519::Ed25519, secp256k1::Secp256k1};
