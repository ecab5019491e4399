//! An AWS KMS-compatible endpoint for a keymend cluster.
//!
//! A [`Gateway`] runs beside one client and holds that client's key. It authenticates each request
//! with Signature Version 4 and executes it with the SDK, which verifies every answer of the cluster.
//! It keeps no state. `docs/gateway.md` lists the operations and the differences from AWS KMS.

mod access_key;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod key_reference;
mod monitoring;
mod namespace_guard;
mod operations;
mod public_key;
mod request;
mod server;

pub use access_key::{AccessKey, AccessKeyError};
pub use public_key::encode_public_key;
pub use server::Gateway;
