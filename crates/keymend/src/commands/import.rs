//! `keymend import`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use keymend_admin::Session;
use keymend_admin::import::{
    DealReport, DealingOptions, Format, ImportProposal, ImportTerms, KeyFailure, Manifests,
    OpenReport, Plan, RunReport, check_import, close_import, deal_shares, open_import,
    propose_import, run_import,
};
use keymend_api::read_key_file;
use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::Record;
use keymend_types::{ChangeDigest, ImportId};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde_json::json;

use super::operator::KeygenArguments;
use crate::approval::{ApprovalArguments, read_proposal};
use crate::context::Context;
use crate::output::format_fields;
use crate::parsers::{parse_duration, parse_public_key};

#[derive(Debug, Subcommand)]
pub enum Command {
    /// On each source machine: write a dealer's private key, and print its public key
    Keygen(KeygenArguments),
    /// Write the plan of a manifest, and have the operators approve it
    Propose(ProposeArguments),
    /// As an approver: check that a proposal imports exactly the keys of a manifest, and none twice
    Check(CheckArguments),
    /// Add the holders' import keys to the plan, and mark the keys that are not imported yet
    Open(PlanArguments),
    /// As an operator: print the digest of the current operators in the cluster file, for the dealers
    OperatorLink,
    /// On each source machine, offline: deal its shares to the holders
    Deal(DealArguments),
    /// Send the dealings to the holders, and sign a challenge with every key
    Run(RunArguments),
    /// Make the holders erase their import keys before the import is complete
    Close(PlanArguments),
    /// As the operators: end imports before they expire, so that none of their keys arrives any more
    Cancel {
        /// The imports
        #[arg(required = true)]
        import_ids: Vec<ImportId>,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
}

#[derive(Debug, Args)]
pub struct PlanArguments {
    /// The plan file
    #[arg(long, value_name = "FILE")]
    pub plan: PathBuf,
}

/// The manifests of earlier imports.
#[derive(Debug, Args)]
pub struct DuplicateArguments {
    /// The manifest of an earlier import that can still deliver keys; repeat for each
    #[arg(long, value_name = "FILE")]
    earlier_manifest: Vec<PathBuf>,
}

#[derive(Debug, Args)]
pub struct ProposeArguments {
    /// A CSV file with the columns scheme, and public_key or xpub
    manifest: PathBuf,
    /// A dealer's public key; repeat for each source machine
    #[arg(long, required = true, value_parser = parse_public_key, value_name = "PUBLIC_KEY")]
    dealer: Vec<PublicKey>,
    #[command(flatten)]
    duplicates: DuplicateArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

/// The options that an import and a restore share.
#[derive(Debug, Args)]
pub struct ProposalArguments {
    #[command(flatten)]
    file: PlanArguments,
    /// The time from now within which the keys must arrive
    #[arg(long, default_value = "7d", value_parser = parse_duration, value_name = "DURATION")]
    valid_for: Duration,
    #[command(flatten)]
    pub approval: ApprovalArguments,
}

#[derive(Debug, Args)]
pub struct CheckArguments {
    /// The approver's own copy of the manifest
    manifest: PathBuf,
    /// The proposal file
    #[arg(long, value_name = "FILE")]
    proposal: PathBuf,
    /// The proposer's plan. It is needed only if 0.2.0-alpha.2 imported a key of the manifest
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    #[command(flatten)]
    duplicates: DuplicateArguments,
}

#[derive(Debug, Args)]
pub struct DealArguments {
    /// This machine's shares or keys
    shares: PathBuf,
    /// The format of that file
    #[arg(long, ignore_case = true)]
    format: Format,
    /// The private key from `import keygen`
    #[arg(long, value_name = "FILE")]
    dealer_key: PathBuf,
    #[command(flatten)]
    dealing: DealingArguments,
}

/// The options that a dealer and a custodian share.
#[derive(Debug, Args)]
pub struct DealingArguments {
    #[command(flatten)]
    file: PlanArguments,
    /// The digest of the cluster's current operators. Obtain it from an operator, not with the plan:
    /// those operators decide who receives the keys
    #[arg(long, value_name = "DIGEST")]
    operator_link: ChangeDigest,
    /// The dealing file, which must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Debug, Args)]
pub struct RunArguments {
    #[command(flatten)]
    file: PlanArguments,
    /// The dealing files. Of two dealings by one dealer, the one in the later file is used
    dealings: Vec<PathBuf>,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Keygen(arguments) => arguments.run(context),
            Self::Propose(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Check(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Open(file) => context.run_until_interrupted(async {
                let (plan, client) = (Plan::load(&file.plan)?, context.create_client()?);
                let outcome = open_import(&client, plan, &file.plan, &context.output).await?;
                context.output.print_outcome(outcome, format_open_report)
            }),
            Self::OperatorLink => {
                let link = context.load_state()?.get_operator_link();
                context.output.print_result(&json!({ "operator_link": link }), link)
            }
            Self::Deal(arguments) => arguments.run(context),
            Self::Run(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Cancel { import_ids, approval } => {
                let records = import_ids.into_iter().map(Record::CancelImport).collect();
                context.run_until_interrupted(approval.apply_records(context, |_| Ok(records)))
            }
            Self::Close(file) => context.run_until_interrupted(async {
                let import = Plan::load(&file.plan)?.import;
                close_import(&context.create_client()?, &import).await?;
                context.output.print_result(
                    &json!({ "import_id": import.compute_id() }),
                    "Every node has erased its import key. No existing dealing file can be decrypted.",
                )
            }),
        }
    }
}

impl ProposeArguments {
    async fn run(self, context: &Context) -> Result<()> {
        let session = self.proposal.approval.open_session(context).await?;
        let client =
            (!self.proposal.approval.offline).then(|| context.create_client()).transpose()?;
        let manifests =
            Manifests { path: self.manifest, earlier_paths: self.duplicates.earlier_manifest };
        let terms = self.proposal.build_terms(context)?;
        let proposal = propose_import(
            &session,
            client.as_ref(),
            &manifests,
            self.dealer,
            terms,
            &context.output,
        )
        .await?;
        self.proposal.apply_proposal(context, &session, proposal).await
    }
}

impl ProposalArguments {
    pub fn build_terms(&self, context: &Context) -> Result<ImportTerms> {
        Ok(ImportTerms {
            client_key: context.load_client_key()?.get_public_key(),
            valid_for: self.valid_for,
        })
    }

    pub async fn apply_proposal(
        &self,
        context: &Context,
        session: &Session,
        proposal: ImportProposal,
    ) -> Result<()> {
        let apply_records = async |records| {
            self.approval.apply_change(context, session, session.build_change(records)).await
        };
        proposal.apply(session, &self.file.plan, self.approval.dry_run, apply_records).await
    }
}

impl CheckArguments {
    async fn run(self, context: &Context) -> Result<()> {
        let (proposal, state) = (read_proposal(&self.proposal)?, context.load_state()?);
        let plan = self.plan.as_deref().map(Plan::load).transpose()?;
        let manifests =
            Manifests { path: self.manifest, earlier_paths: self.duplicates.earlier_manifest };
        let create_client = || context.create_client();
        let import =
            check_import(&state, &proposal, &manifests, plan, create_client, &context.output)
                .await?;
        let key_count = import.key_count;
        context.output.print_result(
            &json!({ "import_id": import.compute_id(), "key_count": key_count }),
            format_args!("The proposal imports exactly the {key_count} keys of the manifest."),
        )
    }
}

impl DealArguments {
    fn run(self, context: &Context) -> Result<()> {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let (dealer, options) = (read_key_file(&self.dealer_key)?, self.dealing.into_options());
        let outcome = deal_shares(&self.shares, self.format, &dealer, &options, &context.output)?;
        context.output.print_outcome(outcome, format_deal_report)
    }
}

impl DealingArguments {
    pub fn into_options(self) -> DealingOptions {
        let Self { file, operator_link, output } = self;
        DealingOptions { plan_path: file.plan, operator_link, output_path: output }
    }
}

impl RunArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        let outcome = run_import(&client, &self.file.plan, &self.dealings, &context.output).await?;
        context.output.print_outcome(outcome, format_run_report)
    }
}

fn format_failures(failures: &[KeyFailure]) -> String {
    failures
        .iter()
        .map(|failure| format!("FAILED {}: {}\n", failure.key, failure.problem))
        .collect()
}

pub fn format_open_report(report: &OpenReport) -> String {
    let fields = [
        ("import_id", report.import_id.to_string()),
        ("keys to deal", format!("{} of {}", report.unfinished_count, report.key_count)),
    ];
    format_failures(&report.failures) + &format_fields(fields)
}

pub fn format_deal_report(DealReport { import_id, dealt_count, failures }: &DealReport) -> String {
    let key_count = dealt_count + failures.len();
    format_failures(failures)
        + &format!("Dealt {dealt_count} of {key_count} keys of import {import_id}.")
}

fn format_run_report(report: &RunReport) -> String {
    let RunReport { key_count, imported_count, signed_count, .. } = report;
    let mut text = format_failures(&report.failures);
    text += &format!("This run has imported {imported_count} keys.\n");
    for (count, remark) in [
        (
            report.disabled_count,
            "are disabled or frozen. Repeat this command once the operators have enabled them",
        ),
        (
            report.policy_count,
            "need co-signers, and so sign no challenge. Their holders have verified their shares \
             against the old public key",
        ),
        (report.destroyed_count, "are destroyed"),
    ] {
        if count > 0 {
            text += &format!("{count} keys {remark}.\n");
        }
    }
    text + &format!(
        "{signed_count} of {key_count} keys signed a challenge under their old public key."
    )
}
