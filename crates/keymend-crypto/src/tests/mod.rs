//! Tests of sharing, repair, derivation and Schnorr signing. Each runs on every back end.

mod dealing;
mod derivation;
mod encoding;
mod frost;
mod identity;
mod oracles;
mod possession;
mod repair;
mod secrecy;
pub(crate) mod support;
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
pub(crate) mod tracer;
mod transcripts;
mod transfer;
mod vectors;

pub(crate) use vectors::omit_from_bip445_draft_0_6;
