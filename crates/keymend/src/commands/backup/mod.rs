//! `keymend backup`.

pub mod archive;
pub mod carryover;
mod coverage;
mod export;
mod node_state;
mod receipt;
mod restore;
mod selection;
mod status;
mod target;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use keymend_api::write_key_file;
use keymend_crypto::identity::SigningKey;
use keymend_types::Namespace;
use keymend_types::transfer::{RecoveryKey, RecoveryPublicKey, RecoverySet};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde_json::json;

pub(super) use self::coverage::ArchivedDealings;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::parsers::parse_duration;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// On each custodian's offline machine: write a recovery key, and print its public key
    Keygen {
        /// The private key file, which must not exist
        file: PathBuf,
    },
    /// Approve 5 recovery keys, and end the previous ones
    Enable(EnableArguments),
    /// End all exports. Existing archives stay usable
    Disable(ApprovalArguments),
    /// Add the keys that an archive lacks
    Export(export::Arguments),
    /// As a custodian, offline: check the own part of every key, and write a receipt
    Verify(receipt::Arguments),
    /// Count the cluster's keys that an archive does not cover
    Status(status::Arguments),
    /// Bring archived keys back into their cluster, or into a new one
    #[command(subcommand)]
    Restore(restore::Command),
}

#[derive(Debug, Args)]
pub struct EnableArguments {
    /// A public key from `backup keygen`; repeat for each of the 5 custodians
    #[arg(long, required = true, value_name = "PUBLIC_KEY")]
    custodian: Vec<RecoveryPublicKey>,
    /// The namespaces whose keys may be exported [default: all]
    #[arg(long, value_delimiter = ',')]
    namespace: Vec<Namespace>,
    /// The time between the nodes' alarm and their first export
    #[arg(long, default_value = "72h", value_parser = parse_duration, value_name = "DURATION")]
    waiting_period: Duration,
    #[command(flatten)]
    approval: ApprovalArguments,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let approve_set = |approval: ApprovalArguments, set| {
            context.run_until_interrupted(
                approval.apply_records(context, |state| Ok(vec![state.propose_recovery_set(set)])),
            )
        };
        match self {
            Self::Keygen { file } => {
                let key = SigningKey::generate(&mut UnwrapErr(SysRng));
                write_key_file(&file, &key)?;
                let public_key = RecoveryKey::new(key).get_public_key().to_string();
                context.output.print_result(&json!({ "public_key": public_key }), &public_key)
            }
            Self::Enable(EnableArguments { custodian, namespace, waiting_period, approval }) => {
                let set = RecoverySet {
                    custodians: custodian,
                    namespaces: (!namespace.is_empty()).then(|| BTreeSet::from_iter(namespace)),
                    waiting_period_ms: waiting_period.as_millis() as u64,
                    ..RecoverySet::default()
                };
                approve_set(approval, set)
            }
            Self::Disable(approval) => approve_set(approval, RecoverySet::default()),
            Self::Export(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Verify(arguments) => arguments.run(context),
            Self::Status(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Restore(command) => command.run(context),
        }
    }
}
