//! A local multi-process cluster and an open-loop load generator.
//!
//! The commands `demo`, `local` and `bench` and the scenario harness are built on this crate. A
//! [`LocalCluster`] runs the production binary with the production bootstrap, and requires Linux.

mod cluster;
mod commit;
mod error;
mod keys;
pub mod load;
mod node_files;
mod operators;
mod verifier;

pub use cluster::{
    AdvertiseHook, ClusterOptions, EnvironmentHook, Listener, LocalCluster, ProcessUsage,
};
pub use commit::{commit_change, submit_change};
pub use error::TestbedError;
pub use keys::{CUSTODY_MIX, create_keys, split_by_fraction};
pub use node_files::{NodeFiles, NodeSettings, encode_config};
pub use operators::{CLIENT_KEY_FILE_NAME, CLUSTER_FILE_NAME, Operators};
pub use verifier::verify_independently;
