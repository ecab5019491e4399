//! The failures of the testbed.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keymend_protocol::NodeId;
use keymend_protocol::cluster::ChangeError;

/// Why a testbed operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum TestbedError {
    #[error("cannot {action} {path:?}")]
    Io { action: &'static str, path: PathBuf, source: io::Error },
    #[error("cannot assign an address to node_id {node_id}")]
    Address { node_id: NodeId, source: io::Error },
    #[error("directory {0:?} is not empty")]
    DirectoryNotEmpty(PathBuf),
    #[error("node_id {0} is not in the cluster")]
    UnknownNode(NodeId),
    #[error("node_id {0} is already running")]
    AlreadyRunning(NodeId),
    #[error("node_id {0} is not running")]
    NotRunning(NodeId),
    #[error("node_id {node_id} exited; its output ends with: {output}")]
    Exited { node_id: NodeId, output: String },
    #[error("node_id {node_id} is not ready after {timeout:?}: {detail}")]
    NotReady { node_id: NodeId, timeout: Duration, detail: String },
    #[error(transparent)]
    Change(#[from] ChangeError),
    #[error(transparent)]
    File(#[from] keymend_api::FileError),
    #[error(transparent)]
    Node(#[from] keymend_node::NodeError),
    #[error(transparent)]
    Client(#[from] keymend_client::Error),
    #[error("the change is not committed")]
    Commit(#[from] keymend_protocol::cluster::CommitError),
}

/// Adds the action and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, action: &'static str, path: &Path) -> Result<T, TestbedError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn add_context(self, action: &'static str, path: &Path) -> Result<T, TestbedError> {
        self.map_err(|source| TestbedError::Io { action, path: path.into(), source: source.into() })
    }
}
