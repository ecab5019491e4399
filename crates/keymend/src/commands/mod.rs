//! One module per command.

mod approval_queue;
mod audit;
mod backup;
mod bench;
mod checklist;
mod client;
mod cluster;
mod cosigner;
mod demo;
mod freeze;
mod gateway;
mod import;
mod key;
mod layout;
mod local;
mod node;
mod omission;
mod operator;
mod payload;
mod policy;
mod proposal;
mod refresh;
mod report;
mod sign;
mod transaction;
mod verify;

use std::io::{self, Write};

use anyhow::Result;
use clap::{CommandFactory, Subcommand};
use clap_complete::Shell;

use crate::context::Context;

/// The commands.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Start a temporary cluster, sign under load, destroy a node and rebuild it
    Demo(demo::Arguments),
    /// Run a cluster on this machine, for development
    Local(local::Arguments),
    /// Create, read, refresh, disable and destroy keys
    #[command(subcommand)]
    Key(key::Command),
    /// Sign a transaction, a message, a digest or a batch
    Sign(sign::Arguments),
    /// Verify a signature
    Verify(verify::Arguments),
    /// Bring existing keys into the cluster, without assembling them
    #[command(subcommand)]
    Import(import::Command),
    /// Export keys to 5 offline recovery keys, and restore them
    #[command(subcommand)]
    Backup(backup::Command),
    /// Keep the age of all shares below a maximum
    #[command(subcommand)]
    Refresh(refresh::Command),
    /// Measure signing latency under open-loop load
    Bench(bench::Arguments),
    /// Serve AWS KMS, Ethereum JSON-RPC and JSON endpoints for one client
    Gateway(gateway::Arguments),
    /// Create a cluster and check its health
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Initialize, run, approve and inspect a node
    #[command(subcommand)]
    Node(node::Command),
    /// Add, drain and retire nodes
    #[command(subcommand)]
    Layout(layout::Command),
    /// Generate, name and rotate operator keys
    #[command(subcommand)]
    Operator(operator::Command),
    /// Enroll, rotate and revoke clients
    #[command(subcommand)]
    Client(client::Command),
    /// Stop a client, a key, a namespace or the cluster from signing, with one operator's key
    Freeze(freeze::Arguments),
    /// Lift freezes, with the operator quorum
    Unfreeze(freeze::UnfreezeArguments),
    /// Require co-signers for a namespace or a key
    #[command(subcommand)]
    Policy(policy::Command),
    /// Approve a client's signing requests as a co-signer
    #[command(subcommand)]
    Cosigner(cosigner::Command),
    /// Review the transactions that wait at a co-signer for people
    Approval(approval_queue::Arguments),
    /// Review, approve and submit a change that was written with --propose
    #[command(subcommand)]
    Proposal(proposal::Command),
    /// Save and verify a node's proof that it holds its shares
    #[command(subcommand)]
    Report(report::Command),
    /// Check a node's audit log
    #[command(subcommand)]
    Audit(audit::Command),
    /// Print a shell completion script
    Completions {
        /// The shell
        #[arg(ignore_case = true)]
        shell: Shell,
    },
}

impl Command {
    /// Runs the command to its end.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Demo(arguments) => arguments.run(context),
            Self::Local(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Key(command) => context.run_until_interrupted(command.run(context)),
            Self::Sign(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Verify(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Import(command) => command.run(context),
            Self::Backup(command) => command.run(context),
            Self::Refresh(command) => command.run(context),
            Self::Bench(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Gateway(arguments) => arguments.run(context),
            Self::Cluster(command) => context.run_until_interrupted(command.run(context)),
            Self::Node(command) => command.run(context),
            Self::Layout(command) => context.run_until_interrupted(command.run(context)),
            Self::Operator(command) => context.run_until_interrupted(command.run(context)),
            Self::Client(command) => context.run_until_interrupted(command.run(context)),
            Self::Freeze(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Unfreeze(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Policy(command) => context.run_until_interrupted(command.run(context)),
            Self::Cosigner(command) => command.run(context),
            Self::Approval(arguments) => arguments.run(context),
            Self::Proposal(command) => command.run(context),
            Self::Report(command) => command.run(context),
            Self::Audit(command) => command.run(context),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut crate::Cli::command(), "keymend", &mut script);
                Ok(io::stdout().write_all(&script)?)
            }
        }
    }
}
