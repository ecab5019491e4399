//! Runs a [`keymend_protocol::Node`] on real sockets, threads and disks.
//!
//! One thread owns the protocol state, the peer links and the HTTP connections. Two pools run the
//! computation that it does not run itself, one thread writes shares, and one the audit log.
//! [`initialize_node`] prepares a data directory, and [`run_node`] serves it.

mod config;
mod driver;
mod error;
mod handle;
mod http;
mod identity;
mod listener;
mod metrics;
mod node_server;
mod peer;
mod process;
mod reseal;
mod runtime_thread;
mod salvage;
mod server;
mod signing_metrics;
mod storage;
#[cfg(feature = "plaintext-tap")]
mod tap;
mod workers;

pub use config::{
    Arithmetic, AuditConfig, Config, LogFormat, LogLevel, SealingKeySource, StallPolicy,
};
pub use error::NodeError;
pub use handle::NodeHandle;
pub use identity::{initialize_node, initialize_node_with_derived_id};
pub use node_server::NodeServer;
pub use peer::probe_peer_address;
pub use process::{
    LimitError, LogQueue, SwapProtection, check_process_limits, protect_from_swap, run_node,
};
pub use reseal::reseal_node;
pub use salvage::{SalvageReport, salvage_shares};
pub use server::check_certificate;
pub use storage::{
    AUDIT_WARNING_DAYS, AuditCapacity, erase_damage, read_starting_state, store_catalog_rows,
};
