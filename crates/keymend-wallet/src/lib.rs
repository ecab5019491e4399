//! Signs Ethereum, Bitcoin and Solana transactions with a keymend cluster.
//!
//! A [`Wallet`] decodes a [`Transaction`], computes what each key must sign, obtains the approval
//! of its co-signers, has the cluster sign, and returns the signed transaction. Nodes see only digests
//! and messages. A co-signer repeats the decoding with the same [`SigningPlan`].
//!
//! ```no_run
//! use keymend_client::Client;
//! use keymend_wallet::{Transaction, TransactionFormat, Wallet};
//!
//! # async fn run_example(key_id: &str, psbt: &[u8]) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::from_files("cluster.json", "client.key")?;
//! let wallet = Wallet::new(client, vec!["http://127.0.0.1:4600".parse()?]);
//! let transaction = Transaction::parse(TransactionFormat::Psbt, psbt)?;
//! let signed = wallet.sign_transaction(&[key_id.parse()?], &transaction).await?;
//! println!("{}", signed.encode_text());
//! # Ok(())
//! # }
//! ```

mod account;
pub mod cosigning;
mod error;
pub mod ethereum;
mod json;
mod plan;
pub mod psbt;
pub mod solana;
mod transaction;
mod wallet;

pub use account::{Account, AccountKey};
pub use error::{Error, Result};
pub use json::SignRequestBody;
pub use keymend_http::Endpoint;
pub use plan::{DecodedTransaction, SigningPlan};
pub use transaction::{
    MAX_BODY_BYTES, MAX_TRANSACTION_BYTES, SignedTransaction, Transaction, TransactionFormat,
};
pub use wallet::Wallet;
