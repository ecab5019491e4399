//! The errors of this crate.

use keymend_api::FileError;
use keymend_types::cluster::ChangeError;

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
    /// A request failed.
    #[error(transparent)]
    Client(#[from] keymend_client::Error),
    /// The cluster file cannot be read or written.
    #[error("the cluster file")]
    ClusterFile(#[from] FileError),
    /// An [`OperatorKey`](crate::OperatorKey) did not sign.
    #[error(transparent)]
    Signing(Box<dyn std::error::Error + Send + Sync>),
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
