//! `keymend backup restore`.

use anyhow::Result;
use clap::{Args, Subcommand};
use keymend_admin::Outcome;
use keymend_admin::backup::{
    Archive, ArchivePart, RestoreScope, deal_archived_keys, open_restore, propose_enabling,
    propose_restore,
};
use keymend_admin::import::Plan;
use keymend_types::{ClusterId, Namespace};

use super::{ArchiveArguments, CustodianArguments};
use crate::approval::ApprovalArguments;
use crate::commands::import::{
    DealingArguments, PlanArguments, ProposalArguments, RunArguments, format_deal_report,
    format_open_report,
};
use crate::context::Context;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write the plan for the archived keys that the cluster lacks, and have the operators approve it
    Propose(ProposeArguments),
    /// Add the holders' import keys to the plan, and select the dealings that the receipts support
    Open {
        #[command(flatten)]
        archive: ArchiveArguments,
        #[command(flatten)]
        file: PlanArguments,
    },
    /// On the machines of 3 custodians, offline: deal the own share of each key to its holders
    Deal {
        #[command(flatten)]
        custodian: CustodianArguments,
        #[command(flatten)]
        dealing: DealingArguments,
    },
    /// Send the dealings to the holders, and sign a challenge with every enabled key
    Run(RunArguments),
    /// Enable the arrived keys that only the restore has disabled, after a review of the clients and policies
    Enable {
        #[command(flatten)]
        file: PlanArguments,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
}

#[derive(Debug, Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// The ID of the archive's cluster, if that is another one. Take it from your own records: whoever
    /// can write to the archive could replace it with one of their own keys
    #[arg(long, value_name = "CLUSTER_ID")]
    from_cluster: Option<ClusterId>,
    /// Restore only the keys of these namespaces
    #[arg(long, value_delimiter = ',')]
    namespace: Vec<Namespace>,
    /// Restore only this part of the keys, such as 2/50, to limit the memory. Each part needs its own plan
    #[arg(long, default_value = "1/1", value_name = "NUMBER/COUNT")]
    part: ArchivePart,
    /// Also plan the keys whose shares can be on silent nodes from which they were yet to move, such
    /// as drained ones. Pass it only if those nodes are lost: the plan disables these keys
    #[arg(long)]
    ignore_former_holders: bool,
    #[command(flatten)]
    proposal: ProposalArguments,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let output = &context.output;
        match self {
            Self::Propose(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Open { archive, file } => context.run_until_interrupted(async {
                let (plan, archive) = (Plan::load(&file.plan)?, Archive::open(&archive.archive)?);
                let client = context.create_client()?;
                let outcome = open_restore(&client, &archive, plan, &file.plan, output).await?;
                output.print_outcome(outcome, format_open_report)
            }),
            Self::Deal { custodian, dealing } => {
                let (archive, key) = custodian.open_files()?;
                let outcome = deal_archived_keys(&archive, &key, &dealing.into_options(), output)?;
                output.print_outcome(outcome, format_deal_report)
            }
            Self::Run(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Enable { file, approval } => context.run_until_interrupted(async {
                let (plan, session) =
                    (Plan::load(&file.plan)?, approval.open_session(context).await?);
                let Outcome { report: records, result } =
                    propose_enabling(&session, &plan, approval.is_proposal(), output)?;
                approval
                    .apply_change(context, &session, session.build_change(records))
                    .await
                    .and(result)
            }),
        }
    }
}

impl ProposeArguments {
    async fn run(self, context: &Context) -> Result<()> {
        let archive = Archive::open(&self.archive.archive)?;
        let session = self.proposal.approval.open_session(context).await?;
        let (client, terms) = (context.create_client()?, self.proposal.build_terms(context)?);
        let scope = RestoreScope {
            from_cluster: self.from_cluster,
            namespaces: self.namespace,
            part: self.part,
            ignores_former_holders: self.ignore_former_holders,
        };
        let Outcome { report, result } =
            propose_restore(&session, &client, &archive, &scope, terms, &context.output).await?;
        self.proposal.apply_proposal(context, &session, report).await.and(result)
    }
}
