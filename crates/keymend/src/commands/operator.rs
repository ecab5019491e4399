//! `keymend operator`.

use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use clap::{Args, Subcommand};
use keymend_admin::OperatorKey;
use keymend_api::write_key_file;
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::cluster::{ClusterState, OperatorSet};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde_json::json;

use super::omission::OmissionArguments;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::output::format_titled_table;
use crate::parsers::{parse_label, parse_public_key};
use crate::private_key::{PrivateKey, write_encrypted_key};

const DEFAULT_THRESHOLD: usize = 2;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write a new private key, and print its public key
    Keygen(EncryptedKeygenArguments),
    /// Write a copy of a private key that is encrypted with a new passphrase
    Encrypt {
        /// The private key file
        file: PathBuf,
        /// The encrypted file, which must not exist
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Check that a key file or its signing command signs, and print its public key
    PublicKey {
        /// The key file
        file: PathBuf,
    },
    /// List the operators and their names
    List,
    /// Name operators, for approvals, freezes and the history
    Name {
        /// A name and the public key of a current operator
        #[arg(required = true, value_parser = parse_named_key, value_name = "NAME=PUBLIC_KEY")]
        operators: Vec<(String, PublicKey)>,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Replace the operators; the present quorum and the new one approve
    Rotate {
        #[command(flatten)]
        operators: OperatorArguments,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Make a change that a rotation omitted valid again
    Adopt(OmissionArguments),
    /// Discard a change that a rotation omitted, and permit again what it forbids
    Lift(OmissionArguments),
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Keygen(arguments) => arguments.run(context),
            Self::Encrypt { file, output } => {
                let PrivateKey::Local(key) = PrivateKey::load_file(&file)? else {
                    bail!("{file:?} names a signing command, and contains no private key");
                };
                write_encrypted_key(&output, &key)?;
                context.output.print_note(format_args!("{file:?} still has the key; erase it."));
                print_public_key(context, key.get_public_key())
            }
            Self::PublicKey { file } => {
                let key = PrivateKey::load_file(&file)?;
                key.sign_message(b"keymend/1/key-check\0")?;
                print_public_key(context, key.get_public_key())
            }
            Self::List => context.list_from_state(|state| list_operators(context, state)).await,
            Self::Name { operators, approval } => {
                let propose_names = |state: &ClusterState| {
                    let records = operators
                        .into_iter()
                        .map(|(name, key)| state.propose_operator_name(key, name));
                    Ok(records.collect())
                };
                approval.apply_records(context, propose_names).await
            }
            Self::Adopt(arguments) => arguments.adopt_change(context).await,
            Self::Lift(arguments) => arguments.lift_change(context).await,
            Self::Rotate { operators, approval } => {
                let session = approval.open_session(context).await?;
                let operators = operators.into_set(Some(session.get_state().get_operators()))?;
                approval
                    .apply_change(
                        context,
                        &session,
                        session.get_state().propose_rotation(operators),
                    )
                    .await
            }
        }
    }
}

fn parse_named_key(text: &str) -> Result<(String, PublicKey)> {
    let Some((name, public_key)) = text.split_once('=') else { bail!("expected NAME=PUBLIC_KEY") };
    Ok((parse_label(name)?, parse_public_key(public_key)?))
}

fn list_operators(context: &Context, state: &ClusterState) -> Result<()> {
    let (threshold, keys) =
        (state.get_operators().get_threshold(), state.get_operators().get_keys());
    let operators = keys.iter().map(|key| (state.get_operator_name(key), const_hex::encode(key.0)));
    let objects = operators.clone().map(|(name, key)| json!({ "name": name, "public_key": key }));
    let rows = operators.map(|(name, key)| [name.unwrap_or("-").escape_debug().to_string(), key]);
    let table = format_titled_table(["name", "public key"], rows);
    context.output.print_result(
        &json!({ "threshold": threshold, "operators": objects.collect::<Vec<_>>() }),
        format_args!("{table}\n{threshold} of {} must approve each change.", keys.len()),
    )
}

/// Generates the key of a client.
#[derive(Debug, Args)]
pub struct KeygenArguments {
    /// The private key file, which must not exist
    file: PathBuf,
}

impl KeygenArguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let key = SigningKey::generate(&mut UnwrapErr(SysRng));
        write_key_file(&self.file, &key)?;
        print_public_key(context, key.get_public_key())
    }
}

/// Generates the key of an operator or a co-signer.
#[derive(Debug, Args)]
pub struct EncryptedKeygenArguments {
    #[command(flatten)]
    plain: KeygenArguments,
    /// Encrypt the key with a passphrase, from the terminal or KEYMEND_PASSPHRASE_FILE
    #[arg(long)]
    encrypt: bool,
}

impl EncryptedKeygenArguments {
    pub fn run(self, context: &Context) -> Result<()> {
        if !self.encrypt {
            return self.plain.run(context);
        }
        let key = SigningKey::generate(&mut UnwrapErr(SysRng));
        write_encrypted_key(&self.plain.file, &key)?;
        print_public_key(context, key.get_public_key())
    }
}

fn print_public_key(context: &Context, public_key: PublicKey) -> Result<()> {
    let public_key = const_hex::encode(public_key.0);
    context.output.print_result(&json!({ "public_key": public_key }), &public_key)
}

/// A set of operators.
#[derive(Debug, Args)]
pub struct OperatorArguments {
    /// An operator's public key; repeat for each operator
    #[arg(long, required = true, value_parser = parse_public_key, value_name = "PUBLIC_KEY")]
    operator: Vec<PublicKey>,
    /// The number of operators that must approve each change [default: the present one, at least 2]
    #[arg(long)]
    threshold: Option<usize>,
    /// Accept --threshold 1, with which one stolen operator key obtains every key
    #[arg(long)]
    allow_single_approval: bool,
}

impl OperatorArguments {
    /// T1: requires 2 approvals by default, and no fewer than the `present` operators do.
    pub fn into_set(self, present: Option<&OperatorSet>) -> Result<OperatorSet> {
        let default = present.map_or(0, OperatorSet::get_threshold).max(DEFAULT_THRESHOLD);
        let threshold = self.threshold.unwrap_or(default);
        ensure!(
            threshold != 1 || self.allow_single_approval,
            "--threshold 1 lets one operator obtain every key; it needs --allow-single-approval"
        );
        let listed_count = self.operator.len();
        let set =
            OperatorSet::new(threshold, self.operator).context("--threshold and --operator")?;
        ensure!(set.get_keys().len() == listed_count, "--operator repeats a public key");
        Ok(set)
    }
}
