//! The reasons why a node refuses to start or stops.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use keymend_protocol::cluster::ChangeError;
use keymend_protocol::key::EntryError;
use keymend_protocol::{KeyId, NodeId, redact_secrets};
use keymend_store::StoreError;

/// Why a node refused to start or stopped. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// A file is missing, unreadable or malformed.
    #[error("cannot load {parameter} {path}: {cause}")]
    File {
        /// The setting that names the file.
        parameter: &'static str,
        /// The file.
        path: PathBuf,
        /// The I/O or parser error.
        cause: String,
    },
    /// Settings contradict each other.
    #[error("invalid configuration: {0}")]
    InvalidConfig(String),
    /// The credential or command of `sealing_key` did not yield a key.
    #[error("cannot load sealing_key: {0}")]
    SealingKey(String),
    /// The data directory or the audit log was refused or failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A later release wrote the shares.
    #[error("a stored key entry has format version {0}, which this release does not support")]
    UnsupportedEntryFormat(u8),
    /// A record that this node sealed does not decode or verify (D1).
    #[error(
        "the stored entry of key_id {key_id} is authentic but invalid ({cause}); nothing was \
         changed. Start the previous release, or replace the node and run `keymend node salvage`"
    )]
    InvalidEntry {
        /// The key.
        key_id: KeyId,
        /// Why the entry cannot be used.
        cause: EntryError,
    },
    /// The stored cluster state is intact, but this release cannot use all of it (C1).
    #[error(
        "cannot use the cluster state in the data directory ({0}); nothing was changed. Start the \
         release that wrote it"
    )]
    InvalidStoredState(ChangeError),
    /// A listening socket could not be bound.
    #[error("cannot listen on {parameter} = {address}: {cause}")]
    Listen {
        /// The setting.
        parameter: &'static str,
        /// Its value.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The operating system refused a resource.
    #[error("cannot {operation}: {cause}")]
    System {
        /// The attempted operation.
        operation: &'static str,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The binary contains the simulator's insecure arithmetic.
    #[error("this binary was built with the insecure feature keymend-crypto/stand-in-arithmetic")]
    StandInArithmetic,
    /// A newer incarnation replaced this one, or the node was removed (T2). Do not restart it.
    #[error(
        "node_id {0} is fenced: the operators approved a newer incarnation or removed the node"
    )]
    Fenced(NodeId),
}

impl NodeError {
    pub(crate) fn from_file(parameter: &'static str, path: &Path, cause: impl Display) -> Self {
        // A path that does not exist may be a key instead of the key's path.
        let path = if path.exists() {
            path.into()
        } else {
            redact_secrets(&path.to_string_lossy()).into()
        };
        Self::File { parameter, path, cause: cause.to_string() }
    }
}

impl From<ChangeError> for NodeError {
    fn from(error: ChangeError) -> Self {
        Self::InvalidStoredState(error)
    }
}
