//! `keymend import`.

pub(super) mod deal;
mod duplicates;
pub(super) mod identity;
pub(super) mod inventory;
mod manifest;
pub(super) mod plan;
mod possession;
mod progress;
pub(super) mod propose;
mod rounds;
pub(super) mod run;
pub(super) mod session;
pub(super) mod source;

use anyhow::Result;
use clap::Subcommand;
use keymend_types::ImportId;
use keymend_types::cluster::Record;

use self::plan::PlanArguments;
use super::operator::KeygenArguments;
use crate::approval::ApprovalArguments;
use crate::context::Context;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// On each source machine: write a dealer's private key, and print its public key
    Keygen(KeygenArguments),
    /// Write the plan of a manifest, and have the operators approve it
    Propose(propose::Arguments),
    /// As an approver: check that a proposal imports exactly the keys of a manifest, and none twice
    Check(propose::CheckArguments),
    /// Add the holders' import keys to the plan, and mark the keys that are not imported yet
    Open(PlanArguments),
    /// As an operator: print the digest of the current operators in the cluster file, for the dealers
    OperatorLink,
    /// On each source machine, offline: deal its shares to the holders
    Deal(deal::Arguments),
    /// Send the dealings to the holders, and sign a challenge with every key
    Run(run::Arguments),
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

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Keygen(arguments) => arguments.run(context),
            Self::Propose(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Check(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Open(file) => context.run_until_interrupted(async {
                let (plan, client) = (file.load_plan()?, session::connect_client(context).await?);
                session::open_import(context, &client, &file, plan).await
            }),
            Self::OperatorLink => {
                let link = context.load_state()?.get_operator_link();
                context.output.print_result(&serde_json::json!({ "operator_link": link }), link)
            }
            Self::Deal(arguments) => arguments.run(context),
            Self::Run(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Cancel { import_ids, approval } => {
                let records = import_ids.into_iter().map(Record::CancelImport).collect();
                context.run_until_interrupted(approval.apply_records(context, |_| Ok(records)))
            }
            Self::Close(file) => {
                context.run_until_interrupted(session::close_import(context, &file))
            }
        }
    }
}
