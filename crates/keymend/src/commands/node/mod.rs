//! `keymend node`.

mod confirm;
mod erase_damage;
mod host;
mod salvage;
mod status;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use keymend_crypto::identity::PublicKey;
use keymend_node::Config;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{ClusterState, NodeRecord, Record};
pub use status::{NodeReport, describe_block_reason, watch_recovery};

use crate::approval::{ApprovalArguments, get_unix_time_ms};
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::{parse_address, parse_node_id, parse_public_key};
use crate::survey::get_live_node;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Create this host's incarnation key in a blank data directory, and print its public key
    Init(ConfigArguments),
    /// Run a node until SIGTERM
    Run {
        #[command(flatten)]
        config: ConfigArguments,
        /// Run `node init` first; in a service, this would hide an unmounted volume
        #[arg(long)]
        init: bool,
        /// Exit when this process, which must be the parent, exits
        #[arg(long, hide = true)]
        parent_pid: Option<i32>,
    },
    /// Check this host's configuration, file permissions and fsync latency
    Preflight(ConfigArguments),
    /// Approve a blank replacement of a node, and fence its earlier incarnations
    Approve {
        /// The node
        #[arg(value_parser = parse_node_id)]
        node_id: NodeId,
        /// The public key that `node init` printed on the new host
        #[arg(long, value_parser = parse_public_key)]
        public_key: PublicKey,
        #[command(flatten)]
        addresses: AddressArguments,
        /// Show the progress of the recovery until it is complete
        #[arg(long, conflicts_with_all = ["propose", "dry_run", "offline"])]
        watch: bool,
        /// Replace the node although its current incarnation still answers
        #[arg(long)]
        fence_running: bool,
        /// Replace the node although keys are left with fewer than 3 shares; approvers sign how many
        #[arg(long)]
        accept_key_loss: bool,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Merge the shares of a fenced disk or a backup into this host's stopped node
    Salvage(salvage::Arguments),
    /// Erase the damaged records and set-aside files that this host's stopped node retains
    EraseDamage(erase_damage::Arguments),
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
        match self {
            Self::Init(arguments) => {
                host::initialize_host(context, &Config::load_file(arguments.config)?)
            }
            Self::Run { config, init, parent_pid } => {
                parent_pid.map(host::exit_with_parent).transpose()?;
                let config = Config::load_file(config.config)?;
                if init {
                    host::initialize_host(context, &config)?;
                }
                Ok(keymend_node::run_node(config)?)
            }
            Self::Preflight(arguments) => {
                host::check_host(context, &Config::load_file(arguments.config)?)
            }
            Self::Approve {
                node_id,
                public_key,
                addresses,
                watch,
                fence_running,
                accept_key_loss,
                approval,
            } => {
                context.run_until_interrupted(async {
                    let session = approval.open_session(context).await?;
                    let state = session.get_state();
                    // A mistyped node ID would otherwise fence a healthy node for good.
                    let survey = session.survey.as_ref();
                    ensure!(
                        fence_running
                            || survey.is_none_or(|survey| !survey.statuses.contains_key(&node_id)),
                        Failure::Refused(format!(
                            "the approved incarnation of node_id {node_id} still answers; check \
                             the ID, and stop that node or pass --fence-running"
                        ))
                    );
                    let mut records = addresses.propose_update(&state, node_id)?;
                    records.push(state.propose_incarnation(
                        node_id,
                        public_key,
                        get_unix_time_ms(),
                    ));
                    if accept_key_loss {
                        records.extend(session.propose_risk_acceptance(&records).await);
                    }
                    let result =
                        approval.apply_change(&session, session.build_change(records)).await;
                    let is_approved = session.get_state().get_digest() != state.get_digest();
                    if watch && is_approved {
                        context.output.print_report(
                            &watch_recovery(&session.client, node_id, context.output).await?,
                        )?;
                    }
                    result
                })
            }
            Self::EraseDamage(arguments) => arguments.run(context),
            Self::Salvage(arguments) => arguments.run(context),
            Self::SetAddress { node_id, addresses, approval } => context.run_until_interrupted(
                approval.apply_records(context, |state| addresses.propose_update(state, node_id)),
            ),
            Self::Confirm(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Status(arguments) => context.run_until_interrupted(arguments.run(context)),
        }
    }
}

impl AddressArguments {
    /// Returns the node's new record, if an address is given.
    fn propose_update(self, state: &ClusterState, node_id: NodeId) -> Result<Vec<Record>> {
        let node = get_live_node(state, node_id)?.clone();
        if self.peer_address.is_none() && self.api_address.is_none() {
            return Ok(Vec::new());
        }
        Ok(vec![state.propose_node(NodeRecord {
            peer_address: self.peer_address.unwrap_or(node.peer_address),
            api_address: self.api_address.unwrap_or(node.api_address),
            ..node
        })])
    }
}
