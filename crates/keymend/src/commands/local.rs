//! `keymend local`.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_testbed::{CLIENT_KEY_FILE_NAME, CLUSTER_FILE_NAME, ClusterOptions, LocalCluster};
use serde_json::json;

use super::node::{NodeReport, watch_recovery};
use crate::context::Context;
use crate::output::Output;
use crate::parsers::parse_node_id;

/// Bounds the start of a local cluster, which includes an ECDSA setup for each pair of nodes.
pub const READY_TIMEOUT: Duration = Duration::from_secs(300);
const DEFAULT_NODE_COUNT: u32 = 7;

#[derive(Debug, Args)]
pub struct Arguments {
    /// Holds the cluster's keys, data and logs
    #[arg(long, global = true, default_value = "keymend-local")]
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Create and start a cluster, or start the stopped nodes of an existing one
    Up {
        /// The number of nodes of a new cluster [default: 7]
        #[arg(long, value_parser = clap::value_parser!(u32).range(5..=2000))]
        nodes: Option<u32>,
        /// The number of zones of a new cluster
        #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(3..))]
        zones: u32,
    },
    /// Stop every node
    Down {
        /// Also delete the directory, with all keys
        #[arg(long)]
        delete: bool,
    },
    /// Kill a node and erase its data directory
    DestroyNode {
        /// The node
        #[arg(value_parser = parse_node_id)]
        node_id: NodeId,
    },
    /// Start and approve a blank node in place of a destroyed one, and wait for its recovery
    ReplaceNode {
        /// The node
        #[arg(value_parser = parse_node_id)]
        node_id: NodeId,
    },
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let directory = std::path::absolute(&self.directory)?;
        let options = ClusterOptions {
            is_detached: true,
            ..ClusterOptions::new(env::current_exe()?, &directory, DEFAULT_NODE_COUNT)
        };
        anyhow::ensure!(
            directory.exists() || matches!(self.command, Command::Up { .. }),
            "--directory {directory:?} does not exist; run `keymend local up`, or pass the directory that it created"
        );
        match self.command {
            Command::Up { nodes, zones } => {
                let cluster = if directory.join(CLUSTER_FILE_NAME).exists() {
                    restart_cluster(options, nodes).await?
                } else {
                    let node_count = nodes.unwrap_or(DEFAULT_NODE_COUNT);
                    LocalCluster::start(ClusterOptions { node_count, zone_count: zones, ..options })
                        .await?
                };
                report_start(context, &cluster, &directory).await
            }
            Command::Down { delete } => {
                LocalCluster::attach(options)?.kill_all_nodes();
                if delete {
                    fs::remove_dir_all(&directory)?;
                }
                let text = if delete {
                    "Stopped all nodes and deleted their keys."
                } else {
                    "Stopped all nodes."
                };
                context.output.print_result(&json!({ "deleted": delete }), text)
            }
            Command::DestroyNode { node_id } => {
                LocalCluster::attach(options)?.destroy_node(node_id).await?;
                context.output.print_result(
                    &json!({ "destroyed": node_id }),
                    format_args!("Destroyed node {node_id}."),
                )
            }
            Command::ReplaceNode { node_id } => {
                // A concurrent command would overwrite this one's approval in the cluster file.
                let lock = fs::File::open(&directory).and_then(|file| file.lock().map(|()| file));
                let lock = lock.with_context(|| format!("--directory {directory:?}"))?;
                let cluster = LocalCluster::attach(options)?;
                // Replacing a node that still has its disk would destroy it.
                let data_directory = cluster.get_node_files(node_id)?.get_data_directory();
                anyhow::ensure!(
                    !data_directory.exists(),
                    "node_id {node_id} has a data directory; run `keymend local destroy-node {node_id}` first"
                );
                cluster.replace_node(node_id).await?;
                drop(lock);
                let client = cluster.create_client(context.get_client_options());
                context
                    .output
                    .print_report(&watch_rebuild(&cluster, &client, node_id, context.output).await?)
            }
        }
    }
}

/// Shows the recovery of the blank node `node_id` until that is complete.
pub async fn watch_rebuild(
    cluster: &LocalCluster,
    client: &Client,
    node_id: NodeId,
    output: Output,
) -> Result<NodeReport> {
    client.merge_changes(&cluster.get_cluster_state().list_portable_changes());
    tokio::select! {
        result = watch_recovery(client, node_id, output) => result,
        error = cluster.wait_for_exit(node_id) => Err(error.into()),
    }
}

/// Starts the stopped nodes that have a data directory.
async fn restart_cluster(
    options: ClusterOptions,
    expected_count: Option<u32>,
) -> Result<LocalCluster> {
    let cluster = LocalCluster::attach(options)?;
    let node_count = cluster.get_node_ids().len();
    if let Some(expected) = expected_count.filter(|expected| *expected as usize != node_count) {
        anyhow::bail!(
            "--nodes is {expected}, but the cluster in --directory has {node_count} nodes"
        );
    }
    for node_id in list_intact_nodes(&cluster)? {
        if cluster.get_pid(node_id).is_none() {
            cluster.restart_node(node_id).await?;
        }
    }
    Ok(cluster)
}

fn list_intact_nodes(cluster: &LocalCluster) -> Result<Vec<NodeId>> {
    let mut node_ids = Vec::new();
    for node in keymend_admin::cluster_status::get_live_nodes(&cluster.get_cluster_state()) {
        if cluster.get_node_files(node.node_id)?.get_data_directory().exists() {
            node_ids.push(node.node_id);
        }
    }
    Ok(node_ids)
}

async fn report_start(context: &Context, cluster: &LocalCluster, directory: &Path) -> Result<()> {
    let node_ids = list_intact_nodes(cluster)?;
    wait_for_nodes(context, cluster, &node_ids).await?;
    let cluster_file = directory.join(CLUSTER_FILE_NAME);
    context
        .output
        .print_note(format_args!("{} nodes are ready. To use them, run:", node_ids.len()));
    context.output.print_result(
        &json!({ "node_count": node_ids.len(), "cluster_file": cluster_file.to_string_lossy(), "client_key": directory.join(CLIENT_KEY_FILE_NAME).to_string_lossy() }),
        format_args!("export KEYMEND_CLUSTER='{}'", cluster_file.to_string_lossy().replace('\'', r"'\''")),
    )
}

/// Waits until `node_ids` are ready, with a progress bar.
pub async fn wait_for_nodes(
    context: &Context,
    cluster: &LocalCluster,
    node_ids: &[NodeId],
) -> Result<()> {
    let progress = context.output.start_progress("starting nodes", node_ids.len());
    for node_id in progress.wrap_iter(node_ids.iter()) {
        cluster.wait_until_ready(&[*node_id], READY_TIMEOUT).await?;
    }
    Ok(())
}
