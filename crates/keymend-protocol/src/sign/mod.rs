//! Threshold signing: the coordinator and the signer, for FROST and for ECDSA.
//!
//! A holder coordinates a request, and is a signer in each of its attempts. The `planner` decides
//! which attempts start, and when. A `scheme` runs them, after the checks in `signer`. The two meet in
//! `interface`. `docs/internals/signing.md` describes the whole.

mod input;
mod interface;
mod message;
mod planner;
mod scheme;
mod signer;
mod suspension;

pub(crate) use input::{SigningResult, SigningTimer};
pub use message::{
    AttemptId, FrostStart, Proposal, RefillRequest, Refusal, SessionId, SetupStep, SignMessage,
    Urgency, VoleMessage,
};
pub(crate) use planner::Planner;
pub use scheme::Method;
pub use scheme::five_holder;
