//! `keymend cluster`.

mod can_stop;
mod history;
mod history_order;
mod peer_addresses;
mod preflight;
mod status;

use anyhow::{Result, ensure};
use clap::Subcommand;
use keymend_admin::{check_delivery, check_outranked_restrictions};
use keymend_api::ClusterFile;
use keymend_protocol::cluster::ClusterState;
use keymend_protocol::{ChangeDigest, NodeId};
use serde_json::json;

use super::operator::OperatorArguments;
use crate::context::Context;
use crate::parsers::{parse_label, parse_node_id};

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write the cluster file of a new cluster without nodes, and print the cluster ID
    Init(OperatorArguments),
    /// Print the keys' redundancy, the recoveries, and the nodes that need attention
    Status(status::Arguments),
    /// Exchange cluster state between the cluster file and every node
    Sync {
        /// Delete the changes that no reachable node has and that fail their checks from the file
        #[arg(long)]
        discard_withheld: bool,
    },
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
            Self::Sync { discard_withheld } => sync_cluster(context, discard_withheld).await,
            Self::Preflight => preflight::check_cluster(context).await,
            Self::History { offline } => history::print_history(context, offline).await,
            Self::CanStop { node_ids, zone } => {
                can_stop::check_nodes(context, node_ids, zone).await
            }
        }
    }
}

async fn sync_cluster(context: &Context, discards_withheld: bool) -> Result<()> {
    let session = context.open_session(false).await?;
    let withheld = session.find_withheld_changes().await;
    let delivery = session.deliver_state(&withheld).await;
    context.output.print_report(&delivery)?;
    session.save_state()?;
    let checks = [withheld.require_none(), session.check_dropped_changes(None)];
    if discards_withheld && checks.iter().any(Result::is_err) {
        // A node whose changes are unknown may have them.
        session.check_downloads()?;
        // The client must not add the changes again afterwards.
        session.client.update_cluster_file().await;
        let state = session.get_state();
        let kept = withheld.exclude_from(&state);
        let is_discarded = |digest: &ChangeDigest| {
            kept.as_ref().is_some_and(|kept| !kept.get_changes().contains_key(digest))
        };
        let digests = state.get_changes().keys().copied().filter(is_discarded).collect();
        ClusterFile::discard_changes(&context.cluster, &digests)?;
        let reasons = withheld.describe_reasons();
        let reasons = if reasons.is_empty() { "A rotation had omitted them" } else { &reasons };
        context.output.print_note(format_args!("Discarded. {reasons}."));
        // The nodes that those changes fenced are reachable only now.
        return Box::pin(sync_cluster(context, false)).await;
    }
    checks.into_iter().collect::<Result<(), _>>()?;
    check_outranked_restrictions(&session.get_state())?;
    check_delivery(delivery.not_stored.keys())?;
    Ok(session.check_downloads()?)
}

fn create_cluster(context: &Context, operators: OperatorArguments) -> Result<()> {
    ensure!(!context.cluster.exists(), "--cluster {:?} already exists", context.cluster);
    let state = ClusterState::create_cluster(rand::random(), operators.into_set(None)?);
    let cluster_id = state.get_cluster_id();
    ClusterFile::from_state(&state).save(&context.cluster)?;
    context.output.print_result(&json!({ "cluster_id": cluster_id }), cluster_id)
}
