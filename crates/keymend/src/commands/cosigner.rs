//! `keymend cosigner` (T9).

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Subcommand;
use keymend_admin::OperatorKey;
use keymend_admin::get_unix_time_ms;
use keymend_admin::text::format_timestamp;
use keymend_api::{PreparedBatch, format_cosignatures};
use keymend_protocol::api::{Cosignature, ErrorCode};
use serde_json::json;

use super::operator::EncryptedKeygenArguments;
use super::proposal::ask_for_confirmation;
use crate::context::Context;
use crate::failure::Failure;
use crate::private_key::PrivateKey;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write a new private key, and print its public key
    Keygen(EncryptedKeygenArguments),
    /// Show a prepared batch, ask for confirmation and print a co-signature of it, offline
    Approve {
        /// The file of `keymend sign --prepare`
        file: PathBuf,
        /// The co-signer's private key
        #[arg(long, value_name = "FILE")]
        cosigner_key: PathBuf,
        /// Do not ask, because the calling program has checked every item
        #[arg(long)]
        yes: bool,
    },
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Keygen(arguments) => arguments.run(context),
            Self::Approve { file, cosigner_key, yes } => {
                let batch = read_prepared_batch(&file)?;
                if !yes {
                    let description = serde_json::to_string_pretty(&batch)? + "\n";
                    ask_for_confirmation(description, "batch", "check every item and pass --yes")?;
                }
                let key = PrivateKey::load_file(&cosigner_key).context("--cosigner-key")?;
                let signature = key.sign_message(&batch.get_cosigned_message())?;
                let text = format_cosignatures(&[Cosignature {
                    cosigner: key.get_public_key(),
                    signature,
                }]);
                context.output.print_result(&json!({ "cosignature": text }), &text)
            }
        }
    }
}

/// Reads a batch that `keymend sign --prepare` wrote, and whose expiry the nodes accept now.
pub fn read_prepared_batch(path: &Path) -> Result<PreparedBatch> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let result = PreparedBatch::parse_json(text.trim_start_matches('\u{feff}'));
    let batch = match result.with_context(|| format!("{path:?} is not a prepared batch"))? {
        Err(error) if error.code == ErrorCode::InvalidExpiry => {
            bail!(Failure::Refused(format!("{path:?}: {}", error.message)))
        }
        Err(error) => bail!("{path:?} is not a prepared batch: {}", error.message),
        Ok(batch) => batch,
    };
    ensure!(
        batch.expires_at_ms > get_unix_time_ms(),
        Failure::Refused(format!(
            "{path:?} expired at {}; run `keymend sign --prepare` again",
            format_timestamp(batch.expires_at_ms)
        ))
    );
    Ok(batch)
}
