//! `keymend cluster`.

mod can_stop;
mod history;
mod history_order;
mod peer_addresses;
mod preflight;
mod status;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Subcommand;
use keymend_admin::{Error, Refusal};
use keymend_api::ClusterFile;
use keymend_protocol::cluster::{ClusterState, Record};
use keymend_protocol::{ChangeDigest, NodeId, VERSION};
use serde_json::json;

use super::operator::OperatorArguments;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::parsers::{parse_label, parse_node_id};
use crate::private_key::PrivateKey;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write the cluster file of a new cluster without nodes, and print the cluster ID
    Init(OperatorArguments),
    /// Print the keys' redundancy, the recoveries, and the nodes that need attention
    Status(status::Arguments),
    /// Exchange cluster state between the cluster file and every node
    Sync {
        /// Also commit every uncommitted change, with this operator's private key
        #[arg(long, value_name = "FILE")]
        operator_key: Option<PathBuf>,
        /// Delete the changes that no reachable node has and that fail their checks from the file
        #[arg(long)]
        discard_withheld: bool,
    },
    /// Abandon the entry of an interrupted command, which fails its checks and blocks other changes
    OverrideLock {
        /// The entry, as a refused command prints it
        entry: ChangeDigest,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Let the nodes write the formats of this command's release, which ends the rollback to earlier ones
    FinalizeUpgrade(ApprovalArguments),
    /// Print every valid change with its approvers, oldest first
    History {
        /// Use only the cluster file
        #[arg(long)]
        offline: bool,
    },
    /// Check reachability, round trips, clocks and cluster state on all nodes
    Preflight,
    /// Check that every key keeps 3 live, verified holders without these nodes
    CanStop {
        /// The nodes
        #[arg(required_unless_present = "zone", value_delimiter = ',', value_parser = parse_node_id)]
        node_ids: Vec<NodeId>,
        /// Add all nodes of this zone
        #[arg(long, value_parser = parse_label)]
        zone: Option<String>,
    },
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Init(operators) => create_cluster(context, operators),
            Self::Status(arguments) => arguments.run(context).await,
            Self::Sync { operator_key, discard_withheld } => {
                sync_cluster(context, operator_key, discard_withheld).await
            }
            Self::OverrideLock { entry, approval } => {
                approval.apply_records(context, |_| Ok(vec![Record::OverrideLock(entry)])).await
            }
            Self::FinalizeUpgrade(approval) => finalize_upgrade(context, &approval).await,
            Self::Preflight => preflight::check_cluster(context).await,
            Self::History { offline } => history::print_history(context, offline).await,
            Self::CanStop { node_ids, zone } => {
                can_stop::check_nodes(context, node_ids, zone).await
            }
        }
    }
}

async fn sync_cluster(
    context: &Context,
    key_path: Option<PathBuf>,
    discards_withheld: bool,
) -> Result<()> {
    let keys = Vec::from_iter(key_path.map(PrivateKey::load_operator_key).transpose()?);
    if discards_withheld
        && let Some(reasons) =
            context.open_discarding_session().await?.discard_withheld_changes().await?
    {
        context.output.print_note(format_args!("Discarded. {reasons}."));
    }
    let (delivery, result) = context.open_session(false).await?.sync_nodes(&keys).await;
    context.output.print_report(&delivery)?;
    Ok(result?)
}

async fn finalize_upgrade(context: &Context, approval: &ApprovalArguments) -> Result<()> {
    let session = approval.open_session(context).await?;
    let mut version = session.get_state().get_cluster_version();
    if version < *VERSION {
        let change = session.build_change(vec![Record::ClusterVersion(VERSION.clone())]);
        let Err(error) = approval.apply_change(context, &session, change).await else {
            return Ok(());
        };
        // The submission can finish the entry of an interrupted finalization.
        version = match error.downcast_ref() {
            Some(Error::Refused(Refusal::FinalizedUpgrade { version })) => version.clone(),
            _ => return Err(error),
        };
    }
    approval.complete_earlier_change(&session).await?;
    let text = format_args!("The cluster version is already {version}.");
    context.output.print_result(&json!({ "cluster_version": version }), text)
}

fn create_cluster(context: &Context, operators: OperatorArguments) -> Result<()> {
    ensure!(!context.cluster.exists(), "--cluster {:?} already exists", context.cluster);
    let state = ClusterState::create_cluster(rand::random(), operators.into_set(None)?);
    let cluster_id = state.get_cluster_id();
    ClusterFile::from_state(&state).save(&context.cluster)?;
    context.output.print_result(&json!({ "cluster_id": cluster_id }), cluster_id)
}
