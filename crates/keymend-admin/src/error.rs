//! The errors of this crate.

use keymend_api::FileError;
use keymend_types::cluster::{ChangeError, CommitError};

use crate::{ChangeReport, Refusal};

/// The result of an operation of this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A check failed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// An argument is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// Too few nodes answer. The same operation can succeed later.
    #[error("{0}")]
    Unavailable(String),
    /// Only a part of the work succeeded.
    #[error("{0}")]
    Incomplete(String),
    /// T11: the voters have not committed a change.
    #[error("the change is not committed: {error}{}", describe_remedy(error, *may_commit_later))]
    NotCommitted {
        /// The cause.
        error: CommitError,
        /// Whether voters have locked the change, so that the next submitter finishes its commit.
        may_commit_later: bool,
    },
    /// A request failed.
    #[error(transparent)]
    Client(#[from] keymend_client::Error),
    /// The cluster file cannot be read or written.
    #[error("the cluster file")]
    ClusterFile(#[from] FileError),
    /// The file that records the progress of a job cannot be read or written.
    #[error("the progress file")]
    ProgressFile(#[source] std::io::Error),
    /// An [`OperatorKey`](crate::OperatorKey) did not sign.
    #[error(transparent)]
    Signing(Box<dyn std::error::Error + Send + Sync>),
}

fn describe_remedy(error: &CommitError, may_commit_later: bool) -> &'static str {
    match error {
        _ if may_commit_later => {
            ". Nodes may have locked it, so the next command can commit it; run `keymend cluster \
             sync --operator-key FILE`, and then `keymend cluster history`"
        }
        CommitError::NoQuorum { .. } => {
            ". If the others are lost for good, pass --force. `keymend key disable` stops a destruction without a quorum"
        }
        _ => "",
    }
}

impl From<CommitError> for Error {
    fn from(error: CommitError) -> Self {
        Self::NotCommitted { error, may_commit_later: false }
    }
}

impl From<ChangeError> for Error {
    fn from(error: ChangeError) -> Self {
        Self::Refused(error.into())
    }
}

/// Why a submitted change is not known to be in force on every node that needs it.
#[derive(Debug, thiserror::Error)]
#[error("the submission failed")]
pub struct SubmitError {
    /// The cause.
    #[source]
    pub error: Error,
    /// The change and its delivery, if it has passed its checks. Nodes may then have stored it.
    pub report: Option<Box<ChangeReport>>,
}

impl<E: Into<Error>> From<E> for SubmitError {
    fn from(error: E) -> Self {
        Self { error: error.into(), report: None }
    }
}
