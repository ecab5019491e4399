//! Threshold ECDSA on secp256k1 by DKLs23, for any 3 of the 5 holders.
//!
//! `docs/internals/ecdsa.md` states the protocol and numbers its nine checks.
//!
//! Each pair of nodes first creates a [`PairSetup`] with [`SetupInitiator`] and
//! [`SetupResponder`]. It serves every key. On it they compute random VOLEs ahead of time, with
//! [`request_vole`], [`answer_vole_request`] and [`PendingVole::finish`].
//!
//! A signature consumes one VOLE per ordered pair of signers. It takes [`start_signing`],
//! [`AwaitingRound1::run_round2`] and [`AwaitingRound2::run_round3`] at each signer, and
//! [`aggregate`] at the coordinator. Every array of two values is in the order of [`get_peers`].
//!
//! # Simulating a cheating signer
//!
//! The fields of all messages are public. These changes trigger the checks:
//!
//! | Change | [`Check`] |
//! |---|---|
//! | Flip a bit of the last byte of the request of [`request_vole`] | `Extension` |
//! | Flip a bit of the last byte of [`VoleResponse::message`] | `Vole` |
//! | Flip a bit of [`Round2Message::opening`] | `Commitment` |
//! | Replace `output_points[0]` of a [`Round2Message`] with its `nonce_point` | `NonceInput` |
//! | Replace `output_points[1]` likewise, with the binary VOLE | `KeyInput` |
//! | Sign with a share of another key or version | `PublicKey` |
//! | Flip a bit of [`Fragment::nonce_point`] | `Fragments` |
//! | Flip a bit of the last byte of [`Fragment::numerator`] | `Signature` |
//!
//! The check `NoncePoint` fails only for a signer that knows both other nonces in advance.

mod base_ot;
mod block_extension;
mod error;
mod extension;
pub mod five_holder;
mod hash;
mod input_check;
mod kernel;
mod message;
mod pair;
mod parameters;
mod request;
mod round1;
mod round2;
mod round3;
mod seed_tree;
mod setup;
mod signature;
mod signer;
#[cfg(test)]
mod test_support;
#[cfg(test)]
mod tests;
#[cfg(all(test, target_arch = "x86_64", target_os = "linux"))]
mod trace_tests;
mod vole;

pub use error::{Check, FailureClass, SetupError, SigningError, VoleError};
pub use message::{Fragment, Round1Message, Round2Message};
pub use pair::{PairSetup, SetupId};
pub use parameters::{OT_COUNT, PROTOCOL_VERSION};
pub use request::{SigningRequest, get_peers};
pub use round1::{AwaitingRound1, start_signing};
pub use round2::AwaitingRound2;
pub use setup::{SetupConfirmation, SetupInitiator, SetupOffer, SetupReply, SetupResponder};
pub use signature::{Signature, aggregate, encode_der};
pub use vole::{
    PendingVole, ReceiverVole, SenderVole, VoleKind, VoleResponse, answer_vole_request,
    request_vole,
};
