//! `keymend backup`.

mod restore;
mod status;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use keymend_admin::backup::{Archive, ExportReport, VerifyReport, export_archive, verify_archive};
use keymend_api::{read_key_file, write_key_file};
use keymend_crypto::identity::SigningKey;
use keymend_types::Namespace;
use keymend_types::transfer::{RecoveryKey, RecoveryPublicKey, RecoverySet};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde_json::json;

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
    Export(ArchiveArguments),
    /// As a custodian, offline: check the own part of every key, and write a receipt
    Verify(CustodianArguments),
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

#[derive(Debug, Args)]
pub struct ArchiveArguments {
    /// The archive directory
    #[arg(long, value_name = "DIRECTORY")]
    archive: PathBuf,
}

/// An archive, and the key of one of its custodians.
#[derive(Debug, Args)]
#[group(id = "custodian")]
pub struct CustodianArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// The private key from `backup keygen`
    #[arg(long, value_name = "FILE")]
    recovery_key: PathBuf,
}

impl CustodianArguments {
    fn open_files(&self) -> Result<(Archive, RecoveryKey)> {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        Ok((
            Archive::open(&self.archive.archive)?,
            RecoveryKey::new(read_key_file(&self.recovery_key)?),
        ))
    }
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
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
                context.run_until_interrupted(enable_backup(context, &approval, set))
            }
            Self::Disable(approval) => {
                context.run_until_interrupted(approval.apply_records(context, |state| {
                    Ok(vec![state.propose_recovery_set(RecoverySet::default())])
                }))
            }
            Self::Export(ArchiveArguments { archive }) => context.run_until_interrupted(async {
                let (client, client_key) =
                    (context.create_client()?, context.load_client_key()?.get_public_key());
                let outcome =
                    export_archive(&client, client_key, &archive, &context.output).await?;
                context.output.print_outcome(outcome, format_export_report)
            }),
            Self::Verify(custodian) => {
                let (archive, key) = custodian.open_files()?;
                let outcome = verify_archive(&archive, &key, &context.output)?;
                context.output.print_outcome(outcome, format_verify_report)
            }
            Self::Status(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Restore(command) => command.run(context),
        }
    }
}

/// Approves `set`, unless it is the current recovery set.
async fn enable_backup(
    context: &Context,
    approval: &ApprovalArguments,
    set: RecoverySet,
) -> Result<()> {
    let session = approval.open_session(context).await?;
    let state = session.get_state();
    let is_equal = |current: &&RecoverySet| {
        **current == RecoverySet { sequence: current.sequence, ..set.clone() }
    };
    let Some(current) = state.get_recovery_set().filter(is_equal) else {
        let change = session.build_change(vec![state.propose_recovery_set(set)]);
        return approval.apply_change(context, &session, change).await;
    };
    approval.complete_earlier_change(&session).await?;
    let set_id = current.compute_id();
    let text = format_args!("Backup is already enabled with this recovery set, {set_id}.");
    context.output.print_result(&json!({ "recovery_set_id": set_id }), text)
}

fn format_export_report(report: &ExportReport) -> String {
    let ExportReport { exported_count, archived_count, key_count, .. } = report;
    format!(
        "Exported {exported_count} keys. The archive has {archived_count} of the {key_count} keys \
         that this client may export."
    )
}

fn format_verify_report(report: &VerifyReport) -> String {
    let VerifyReport { cluster_id, custodian, key_count, receipt, .. } = report;
    format!(
        "Custodian {custodian} has checked {key_count} keys of cluster {cluster_id}, and found {} \
         invalid dealings. Copy {receipt:?} into the other copies of the archive.",
        report.invalid_dealings.len()
    )
}
