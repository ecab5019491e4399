//! `keymend node`.

mod approve;
mod confirm;
mod erase_damage;
mod host;
mod reseal;
mod salvage;
mod status;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use keymend_admin::cluster_status::get_live_node;
use keymend_node::Config;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{ClusterState, NodeRecord, Record};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
pub use status::{NodeReport, describe_block_reason, describe_key_state, watch_recovery};

use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::parsers::{parse_address, parse_node_id};

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Create this host's incarnation key in a blank data directory, and print its public key
    Init {
        #[command(flatten)]
        config: ConfigArguments,
        /// Derive the node ID from the new key, so that the node can be added while others are down
        #[arg(long)]
        derive_id: bool,
    },
    /// Run a node until SIGTERM
    Run {
        #[command(flatten)]
        config: ConfigArguments,
        /// Run `node init` first; in a service, this would hide an unmounted volume
        #[arg(long)]
        init: bool,
        /// Like --init, but only if data_directory is the empty root of a mounted volume
        #[arg(long, conflicts_with = "init")]
        init_blank_volume: bool,
        /// Exit when this process, which must be the parent, exits
        #[arg(long, hide = true)]
        parent_pid: Option<i32>,
    },
    /// Check this host's configuration, file permissions and fsync latency
    Preflight(ConfigArguments),
    /// Approve a blank replacement of a node, also of a removed one, and fence its earlier incarnations
    Approve(approve::Arguments),
    /// Merge the shares of a fenced disk or a backup into this host's stopped node
    Salvage(salvage::Arguments),
    /// Erase the damaged records and set-aside files that this host's stopped node retains
    EraseDamage(erase_damage::Arguments),
    /// Change the sealing key of this host's stopped node
    Reseal(reseal::Arguments),
    /// Let starting nodes serve although they cannot reach a majority of their cell
    Confirm(confirm::Arguments),
    /// Change the addresses at which a node is dialed; no share changes
    #[command(mut_group("addresses", |group| group.required(true)))]
    SetAddress {
        /// The node
        #[arg(value_parser = parse_node_id)]
        node_id: NodeId,
        #[command(flatten)]
        addresses: AddressArguments,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Print a node's state, keys, recovery and peers
    Status(status::Arguments),
}

#[derive(Debug, Args)]
pub struct ConfigArguments {
    /// The node's TOML file
    #[arg(long, env = "KEYMEND_CONFIG", value_name = "FILE")]
    config: PathBuf,
}

#[derive(Debug, Args)]
#[group(id = "addresses")]
pub struct AddressArguments {
    /// The new address that other nodes dial
    #[arg(long, value_parser = parse_address, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// The new address that clients dial
    #[arg(long, value_parser = parse_address, value_name = "HOST:PORT")]
    api_address: Option<String>,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        // A core dump of a command on the host would contain the sealing key, and perhaps all shares.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        match self {
            Self::Init { config, derive_id } => {
                host::initialize_host(context, &Config::load_file(config.config)?, derive_id)
            }
            Self::Run { config, init, init_blank_volume, parent_pid } => {
                parent_pid.map(host::exit_with_parent).transpose()?;
                let config = Config::load_file(config.config)?;
                if init || (init_blank_volume && host::is_blank_volume(&config.data_directory)) {
                    host::initialize_host(context, &config, false)?;
                }
                Ok(keymend_node::run_node(config)?)
            }
            Self::Preflight(arguments) => {
                host::check_host(context, &Config::load_file(arguments.config)?)
            }
            Self::Approve(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::EraseDamage(arguments) => arguments.run(context),
            Self::Reseal(arguments) => arguments.run(context),
            Self::Salvage(arguments) => arguments.run(context),
            Self::SetAddress { node_id, addresses, approval } => {
                context.run_until_interrupted(approval.apply_records(context, |state| {
                    Ok(addresses.propose_update(state, get_live_node(state, node_id)?))
                }))
            }
            Self::Confirm(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Status(arguments) => context.run_until_interrupted(arguments.run(context)),
        }
    }
}

impl AddressArguments {
    /// Returns the new record of `node`, if an address is given or the node is removed.
    fn propose_update(&self, state: &ClusterState, node: &NodeRecord) -> Vec<Record> {
        if self.peer_address.is_none() && self.api_address.is_none() && !node.removed {
            return Vec::new();
        }
        let node = node.clone();
        vec![state.propose_node(NodeRecord {
            removed: false,
            peer_address: self.peer_address.clone().unwrap_or(node.peer_address),
            api_address: self.api_address.clone().unwrap_or(node.api_address),
            ..node
        })]
    }
}
