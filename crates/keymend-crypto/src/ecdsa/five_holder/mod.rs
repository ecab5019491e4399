//! Threshold ECDSA by all 5 holders: the honest-majority protocol of DKLs23, section 9.
//!
//! `docs/internals/ecdsa-five-holders.md` has the bytes, the security argument and each difference from the
//! paper.
//!
//! Each triple of holders shares a [`TripleSeed`]. For each attempt, every holder
//!
//! 1. records the attempt's sequence number in its [`SequenceWindow`] for the coordinator,
//! 2. calls [`start_signing`], and sends the [`NonceMessage`] to the other four,
//! 3. calls [`AwaitingPoints::compute_fragment`], and sends the fragment to the coordinator.
//!
//! The coordinator calls [`aggregate`]. An array of 5 values is in the order of the share indexes,
//! and an array of 10 in that of [`Quorum::ALL`](crate::Quorum::ALL).

mod request;
mod seed;
mod signer;
#[cfg(test)]
mod tests;
mod window;

pub use request::{SigningRequest, aggregate};
pub use seed::{OWN_TRIPLE_COUNT, Process, SeedId, TRIPLE_COUNT, TripleSeed, list_own_triples};
pub use signer::{AwaitingPoints, NonceMessage, RoundError, start_signing};
pub use window::{SequenceError, SequenceWindow};
