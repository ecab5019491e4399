//! The settings of a local cluster.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use keymend_protocol::NodeId;

use super::Listener;

/// Returns additional environment variables of a node's process.
pub type EnvironmentHook = Arc<dyn Fn(NodeId) -> Vec<(String, String)> + Send + Sync>;
/// Maps the listen address of a node's peer or API listener to the address that others dial.
pub type AdvertiseHook =
    Arc<dyn Fn(NodeId, Listener, SocketAddr) -> io::Result<SocketAddr> + Send + Sync>;

/// The settings of a [`super::LocalCluster`].
#[derive(Clone)]
pub struct ClusterOptions {
    /// The `keymend` executable.
    pub binary: PathBuf,
    /// Receives the cluster file, the keys and a subdirectory per node.
    pub directory: PathBuf,
    /// Receives `node-N.log` for each node. Defaults to `logs` in `directory`.
    pub log_directory: Option<PathBuf>,
    /// The initial number of nodes. Their IDs start at 1.
    pub node_count: u32,
    /// Node `n` is in zone `(n - 1) % zone_count + 1`.
    pub zone_count: u32,
    /// Limits each node's repair, in shares per second.
    pub max_repair_rate: Option<u32>,
    /// Limits the size of each node's thread pools.
    pub worker_threads: Option<usize>,
    /// Replaces top-level settings of each node's configuration file.
    pub node_settings: toml::Table,
    /// Extends the environment of node processes.
    pub environment: Option<EnvironmentHook>,
    /// Replaces the advertised addresses, for example with those of a proxy.
    pub advertise: Option<AdvertiseHook>,
    /// Whether the nodes outlive this process. Otherwise they end with it, even on SIGKILL.
    pub is_detached: bool,
}

impl ClusterOptions {
    /// Returns the options for `node_count` nodes in up to 6 zones that end with this process.
    pub fn new(binary: impl Into<PathBuf>, directory: impl Into<PathBuf>, node_count: u32) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            log_directory: None,
            node_count,
            zone_count: 6,
            max_repair_rate: None,
            worker_threads: None,
            node_settings: toml::Table::new(),
            environment: None,
            advertise: None,
            is_detached: false,
        }
    }

    pub(super) fn get_zone(&self, node_id: NodeId) -> String {
        format!("zone-{}", (node_id.0 - 1) % self.zone_count.max(1) + 1)
    }

    pub(super) fn get_log_directory(&self) -> PathBuf {
        self.log_directory.clone().unwrap_or_else(|| self.directory.join("logs"))
    }
}
