//! AWS KMS, Ethereum JSON-RPC and JSON endpoints for a keymend cluster.
//!
//! A [`Gateway`] runs beside one client and holds that client's key. It authenticates each request
//! with Signature Version 4 or a token, and executes it with the SDK, which verifies every answer of
//! the cluster. It stores nothing. `docs/reference/gateway.md` lists the operations.

mod access_key;
mod error;
mod ethereum_rpc;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod key_reference;
mod namespace_guard;
mod operations;
mod public_key;
mod request;
mod server;
mod token_api;

pub use access_key::{AccessKey, AccessKeyError};
pub use ethereum_rpc::{EthereumRpc, HistoryFile};
pub use namespace_guard::lacks_read_permission;
pub use public_key::encode_public_key;
pub use server::Gateway;
pub use token_api::TokenApi;
