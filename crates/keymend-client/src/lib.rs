//! Rust SDK for a keymend threshold-signing cluster.
//!
//! A [`Client`] signs each request, sends it straight to a holder of the key, hedges around silent
//! nodes, and verifies every answer against the key ID. No single node can make it return a wrong
//! public key or signature.
//!
//! ```no_run
//! use keymend_client::{Client, Payload, Scheme, SignArguments, Tweak};
//!
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::from_files("cluster.json", "client.key")?;
//! let key = client.create_key("wallets".parse()?, Scheme::EcdsaSecp256k1).await?;
//! let arguments = SignArguments {
//!     key_id: key.record.key_id,
//!     payload: Payload::Digest([7; 32]),
//!     derivation_path: vec![0, 1],
//!     tweak: Tweak::None,
//! };
//! let output = client.sign(arguments).await?;
//! println!("{:02x?}, recovery ID {:?}", output.signature, output.recovery_id);
//! # Ok(())
//! # }
//! ```

mod batch;
mod bulk_creation;
mod client;
mod cluster;
mod combining;
mod connection;
mod cosigning;
mod creation;
mod dealing_reports;
mod dial_gate;
mod dispatch;
mod endpoint;
mod environment;
mod error;
mod exchange;
mod key_scan;
mod key_votes;
mod listing;
mod names;
mod operator;
mod pacing;
mod retry_window;
mod routing;
mod state_file;
mod submission;
mod task;
#[cfg(test)]
mod tests;
mod tls;
mod transfer;
mod upload;
mod verify;

pub use client::{Client, ClientOptions};
pub use cosigning::build_cosigner_request_message;
pub use error::{Error, Result};
pub use key_scan::KeyScan;
pub use keymend_api::{Environment, PreparedBatch, format_cosignatures, parse_cosignatures};
pub use keymend_crypto::Scheme;
pub use keymend_crypto::derivation::Tweak;
pub use keymend_crypto::identity::SigningKey;
pub use keymend_types::api::{Cosignature, ErrorCode, Payload, SignArguments, SignatureOutput};
pub use keymend_types::key::{EffectiveStatus, KeyName};
pub use keymend_types::{KeyId, Namespace, NodeId, RequestId};
pub use submission::SubmitReport;

/// A key's settled version with its verified certificate, and its `status`.
///
/// It dereferences to the `record` and the `certificate`.
pub type Key = keymend_types::key::KeyDetails;
