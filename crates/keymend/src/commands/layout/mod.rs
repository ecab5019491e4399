//! `keymend layout`.

mod node_list;
mod status;

use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Subcommand;
use keymend_admin::cluster_status::get_live_nodes;
use keymend_crypto::HOLDER_COUNT;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{
    ClusterState, NodeRecord, Placement, Record, estimate_moved_fraction,
};

use self::node_list::read_node_list;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::parsers::parse_node_id;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Register and approve nodes, and adopt a layout that contains them
    AddNodes {
        /// A CSV file with the columns node_id, zone, peer_address, api_address and public_key
        file: PathBuf,
        /// Approve the nodes offline or while too many nodes are silent, which can fence others with their IDs
        #[arg(long)]
        accept_key_loss: bool,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Adopt a layout without these nodes, which may be down for good
    Drain {
        /// The nodes
        #[arg(required = true, value_delimiter = ',', value_parser = parse_node_id)]
        node_ids: Vec<NodeId>,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Limit the rate at which keys move
    SetRate {
        /// Moves that each node starts per second; 0 pauses them
        keys_per_second: u32,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Print the active layouts and the keys that have not moved yet
    Status {
        /// Show the progress until the old layouts can be retired
        #[arg(long)]
        watch: bool,
    },
    /// Retire the old layouts once no key remains in them, and remove the drained nodes
    Retire {
        /// Do not wait for these drained nodes. A key that no other node knows is lost
        #[arg(long, value_name = "NODE_IDS", value_delimiter = ',', value_parser = parse_node_id)]
        accept_key_loss: Vec<NodeId>,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::AddNodes { file, accept_key_loss, approval } => {
                let list = read_node_list(&file)?;
                change_layout(context, &approval, |state| {
                    list.propose_addition(state, accept_key_loss)
                })
                .await
            }
            Self::Drain { node_ids, approval } => {
                change_layout(context, &approval, |state| propose_drain(state, &node_ids)).await
            }
            Self::SetRate { keys_per_second, approval } => {
                approval
                    .apply_records(context, |state| {
                        Ok(vec![state.propose_move_rate(keys_per_second)])
                    })
                    .await
            }
            Self::Status { watch } => status::print_status(context, watch).await,
            Self::Retire { accept_key_loss, approval } => {
                approval
                    .apply_records(context, |state| propose_retirement(state, &accept_key_loss))
                    .await
            }
        }
    }
}

/// Applies records that contain a layout, after printing how many keys it moves.
async fn change_layout(
    context: &Context,
    approval: &ApprovalArguments,
    build_records: impl FnOnce(&ClusterState) -> Result<Vec<Record>>,
) -> Result<()> {
    let session = approval.open_session(context).await?;
    let state = session.get_state();
    let records = build_records(&state)?;
    if let (Some(cluster_status), Some(previous), Some(Record::Layout(layout))) =
        (session.get_cluster_status(), state.get_newest_layout(), records.last())
    {
        let counts = || cluster_status.statuses.values().map(|status| &status.keys);
        let mut key_count: usize = counts().flat_map(|keys| keys.by_holder_count).sum();
        // The keys that a node counted are in no count for some seconds after its failure.
        if !cluster_status.errors.is_empty() {
            let share_count: usize = counts().map(|keys| keys.held).sum();
            let node_count = counts().len() + cluster_status.errors.len();
            key_count = key_count.max(share_count * node_count / counts().len() / HOLDER_COUNT);
        }
        let moved_count = (key_count as f64
            * estimate_moved_fraction(previous, &Placement::new(layout.clone())?))
        .round() as usize;
        context.output.print_result(
            &serde_json::json!({ "key_count": key_count, "estimated_moved_key_count": moved_count }),
            format_args!("The new layout would move about {moved_count} of {key_count} keys."),
        )?;
    }
    approval.apply_change(context, &session, session.build_change(records)).await
}

fn propose_drain(state: &ClusterState, node_ids: &[NodeId]) -> Result<Vec<Record>> {
    for node_id in node_ids {
        ensure!(
            is_in_newest_layout(state, *node_id),
            "node_id {node_id} is not in the newest layout"
        );
    }
    let layout = state.propose_layout(&[], node_ids);
    Ok(state.attach_retirements(
        layout.context("the remaining nodes cannot hold a key; add nodes in other zones first")?,
    ))
}

fn propose_retirement(state: &ClusterState, lost_nodes: &[NodeId]) -> Result<Vec<Record>> {
    for node_id in lost_nodes {
        ensure!(
            get_live_nodes(state).any(|node| node.node_id == *node_id)
                && !is_in_newest_layout(state, *node_id),
            "--accept-key-loss names node_id {node_id}, which is not a drained node"
        );
    }
    let old_layouts = state.propose_retirement();
    let drained = get_live_nodes(state).filter(|node| !is_in_newest_layout(state, node.node_id));
    let removals =
        drained.map(|node| state.propose_node(NodeRecord { removed: true, ..node.clone() }));
    let acceptances = lost_nodes.iter().copied().map(Record::AcceptKeyLoss);
    let records: Vec<_> = acceptances.chain(old_layouts).chain(removals).collect();
    ensure!(!records.is_empty(), "the cluster has no old layout to retire");
    Ok(records)
}

fn is_in_newest_layout(state: &ClusterState, node_id: NodeId) -> bool {
    state.get_newest_layout().is_some_and(|layout| layout.find_cell(node_id).is_some())
}
