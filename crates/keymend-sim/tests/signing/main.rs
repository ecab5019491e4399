//! Signing on simulated nodes. All times are virtual, so every latency is exact and repeatable.

#![allow(clippy::unwrap_used, reason = "a helper's failure fails its test")]

mod audit_wait;
mod bulk_window;
mod cheating;
mod connectivity;
mod faults;
mod five_holder;
mod fixture;
mod gray_failures;
mod hedging;
mod isolation;
mod overload;
mod policy;
mod renewal;
mod requests;
mod returning_holders;
mod saturation;
mod signer;
mod vole_pool;
