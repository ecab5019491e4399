//! The error type of the SDK.

use std::time::Duration;

use keymend_types::api::{ErrorCode, RequestError};
use keymend_types::cluster::{ChangeError, Holders};
use keymend_types::{ChangeDigest, KeyId, NodeId, VERSION, Version};

/// The result of a call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] RequestError),
    #[error("no result within the timeout of {timeout:?}{}", describe_last_error(.last_error))]
    Timeout { timeout: Duration, last_error: Option<Box<Error>> },
    #[error("connection to {address} failed: {reason}")]
    Connection { address: String, reason: String },
    #[error("the TLS key at {address} is not the approved incarnation of node_id {node_id}")]
    WrongIncarnation { node_id: NodeId, address: String },
    #[error("node_id {0} does not answer")]
    Unreachable(NodeId),
    #[error("node_id {0} reports that it cannot deal")]
    CannotDeal(NodeId),
    #[error("node_id {0} and node_id {1} report that they have no link")]
    LinkDown(NodeId, NodeId),
    #[error("at least 3 of the holders {0:?} failed to create the key")]
    CreationFailed(Holders),
    #[error("no 5 nodes of a cell, at most 2 per zone, are reachable and able to hold a new key")]
    TooFewHolders,
    #[error(
        "a new key needs 5 reachable nodes of a cell, at most 2 per zone, and its holders in the older active layouts; if drained nodes are lost, run `keymend layout retire`"
    )]
    TooFewHoldersDuringMove,
    #[error("the listing lacks {}, which may exist: no holder shows a verifiable certificate", describe_key_ids(.0))]
    UnresolvedKeys(Vec<KeyId>),
    #[error("a node's response is invalid: {0}")]
    InvalidResponse(String),
    #[error("invalid cluster state change: {0}")]
    InvalidChange(#[from] ChangeError),
    #[error(
        "change {0} is neither committed nor a restriction; submit it with keymend-admin, which checks it"
    )]
    UncheckedChange(ChangeDigest),
    #[error("node_id {0} is not in the cluster state")]
    UnknownNode(NodeId),
    #[error("the cluster state has no layout")]
    MissingLayout,
    #[error("the operation needs a client key")]
    MissingClientKey,
    #[error("the cluster state needs a client of version {0} or later; this is {own}", own = *VERSION)]
    UpgradeRequired(Version),
}

impl Error {
    /// Returns the code of the refusal that ended the call, or of the last one before a timeout.
    ///
    /// S7: a timeout has no final code, because fewer than 3 holders have given it.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused(error) => Some(error.code),
            Self::Timeout { last_error, .. } => {
                last_error.as_ref()?.get_code().filter(|code| code.is_retryable())
            }
            _ => None,
        }
    }

    /// Returns whether the same call can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Refused(error) => error.code.is_retryable(),
            Self::InvalidChange(_)
            | Self::UncheckedChange(_)
            | Self::UnknownNode(_)
            | Self::MissingLayout
            | Self::UpgradeRequired(_)
            | Self::MissingClientKey => false,
            _ => true,
        }
    }

    pub(crate) fn from_invalid_response(reason: impl ToString) -> Self {
        Self::InvalidResponse(reason.to_string())
    }
}

fn describe_key_ids(key_ids: &[KeyId]) -> String {
    const MAX_NAMED_COUNT: usize = 10;
    let named = Vec::from_iter(key_ids.iter().take(MAX_NAMED_COUNT).map(KeyId::to_string));
    match key_ids.len() - named.len() {
        0 => format!("the keys {}", named.join(", ")),
        count => format!("the keys {} and {count} more", named.join(", ")),
    }
}

fn describe_last_error(error: &Option<Box<Error>>) -> String {
    error.as_ref().map(|error| format!("; last error: {error}")).unwrap_or_default()
}
