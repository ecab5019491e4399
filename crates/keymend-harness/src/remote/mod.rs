//! Tests a cluster on separate machines, given only addresses. Faults come from outside.
//!
//! Every command reads a copy of one prepared directory, reaches the nodes through their API, and
//! writes a small partial report. `merge` combines those.

mod approve;
mod clients;
mod directory;
mod faults;
mod histogram;
mod machine;
mod merge;
mod monitor;
mod part;
mod profile;
mod report;
mod share_history;
mod usage;
mod verdict;

use anyhow::Result;

/// The steps of a test on separate machines, in order.
#[derive(clap::Subcommand)]
pub enum RemoteCommand {
    /// Write the directory that every machine gets a copy of.
    Prepare(directory::PrepareOptions),
    /// Run the nodes of one machine, blank or on their existing data, until they exit.
    Start(machine::StartOptions),
    /// Approve the nodes that await approval, and wait until all nodes are ready.
    Approve(approve::ApproveOptions),
    /// Create one slice of the scenario's keys.
    CreateKeys(clients::SliceOptions),
    /// Approve replacements, time recoveries and compare recovered shares by salted hashes.
    Monitor(monitor::MonitorOptions),
    /// Send one slice of the scenario's load, and verify every signature.
    Load(clients::LoadOptions),
    /// Sign once with every confirmed key of one slice, and verify the signatures.
    CheckKeys(clients::SliceOptions),
    /// Combine the partial reports into report.json and timeline.svg.
    Merge(merge::MergeOptions),
}

impl RemoteCommand {
    /// Returns whether every check of this step held.
    pub async fn execute(self) -> Result<bool> {
        match self {
            Self::Prepare(options) => directory::prepare_directory(&options).map(|()| true),
            Self::Start(options) => machine::run_nodes(&options).await,
            Self::Approve(options) => approve::approve_nodes(&options).await,
            Self::CreateKeys(options) => clients::create_keys(&options).await,
            Self::Monitor(options) => monitor::monitor_nodes(&options).await,
            Self::Load(options) => clients::run_load(&options).await,
            Self::CheckKeys(options) => clients::check_keys(&options).await,
            Self::Merge(options) => merge::merge_parts(&options),
        }
    }
}

/// Returns the milliseconds since the Unix epoch. Partial reports use this time base.
fn read_unix_ms() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1e3
}
