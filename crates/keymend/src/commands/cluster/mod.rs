//! `keymend cluster`.

mod can_stop;
mod peer_addresses;
mod preflight;
mod status;

use anyhow::{Result, ensure};
use clap::Subcommand;
use keymend_protocol::cluster::{Change, ClusterState, SignedChange};
use keymend_protocol::{ClusterId, NodeId};
use serde_json::json;

use super::operator::OperatorArguments;
use crate::approval::{Session, check_delivery};
use crate::context::Context;
use crate::parsers::parse_node_id;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write the cluster file of a new cluster without nodes, and print the cluster ID
    Init(OperatorArguments),
    /// Print the keys' redundancy, the recoveries, and the nodes that need attention
    Status(status::Arguments),
    /// Exchange cluster state between the cluster file and every node
    Sync,
    /// Check reachability, round trips, clocks and cluster state on all nodes
    Preflight,
    /// Check that every key keeps 3 live, verified holders without these nodes
    CanStop {
        /// The nodes
        #[arg(required = true, value_delimiter = ',', value_parser = parse_node_id)]
        node_ids: Vec<NodeId>,
    },
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Init(operators) => create_cluster(context, operators),
            Self::Status(arguments) => arguments.run(context).await,
            Self::Sync => {
                let session = Session::open(context, false).await?;
                let delivery = session.deliver_state().await;
                context.output.print_report(&delivery)?;
                context.save_state(&session.get_state())?;
                check_delivery(delivery.not_stored.keys())
            }
            Self::Preflight => preflight::check_cluster(context).await,
            Self::CanStop { node_ids } => can_stop::check_nodes(context, node_ids).await,
        }
    }
}

fn create_cluster(context: &Context, operators: OperatorArguments) -> Result<()> {
    ensure!(!context.cluster.exists(), "--cluster {:?} already exists", context.cluster);
    let genesis = SignedChange::new(&Change::Genesis {
        nonce: rand::random(),
        operators: operators.into_set()?,
    });
    let cluster_id = ClusterId(genesis.compute_digest().0);
    let state = ClusterState::from_changes(cluster_id, &[genesis])?;
    keymend_api::ClusterFile::from_state(&state).save(&context.cluster)?;
    context.output.print_result(&json!({ "cluster_id": cluster_id }), cluster_id)
}
