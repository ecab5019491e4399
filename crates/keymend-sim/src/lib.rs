//! A deterministic in-memory cluster of production [`keymend_protocol::Node`]s, for tests only.
//!
//! [`Cluster`] replaces the transport, the store, the worker threads and the clocks with one event
//! queue in virtual time. [`run_seed`] subjects one to random faults and checks the promises P1 to
//! P8 of `docs/internals/guarantees.md` after every event. All randomness derives from one seed.

mod api;
mod campaign;
mod check;
mod cluster;
mod contributions;
mod coverage;
mod node_set;
mod random;
mod rushing;
mod samples;

pub use api::ApiServers;
pub use campaign::{CampaignReport, run_campaign};
pub use check::Violation;
pub use cluster::{
    AuditTiming, Cluster, ClusterOptions, Disk, FrameFaults, FrameHook, KeySource, MachineId,
    OutboundFaults, Reply, Submitter, Verdict, create_sign_arguments,
};
pub use contributions::{edit_contributions, list_contribution_targets};
pub use coverage::{Coverage, RareState};
pub use random::{
    FIRST_ECDSA_SEED, FIRST_IMPORT_SEED, FIRST_SDK_SEED, SeedReport, TraceLevel, run_seed,
};
pub use rushing::{RushedCreation, RushingDealer};
pub use samples::{SampleCluster, get_variant_name};
