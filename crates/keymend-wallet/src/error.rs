//! The error type of the wallet.

use std::fmt::Display;

use http::StatusCode;
use keymend_http::BodyError;
use keymend_types::api::{ErrorCode, RequestError};
use serde::Serialize;

/// The result of a call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a transaction was not signed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The transaction or an argument is malformed. The message names the field.
    #[error("{0}")]
    InvalidInput(String),
    /// No rule of a co-signer allows the transaction, a limit is reached, or a person rejected it.
    #[error("{0}")]
    Denied(String),
    /// People must approve the transaction. Afterwards, the same call succeeds.
    #[error("{message}")]
    ApprovalPending {
        /// The argument of `keymend approval approve`.
        approval_id: String,
        /// Names the co-signer and the missing approvals.
        message: String,
    },
    /// A co-signer gave no valid answer within the timeout.
    #[error("{0}")]
    CosignerUnavailable(String),
    /// The cluster refused or did not answer.
    #[error(transparent)]
    Cluster(#[from] keymend_client::Error),
}

impl Error {
    /// Returns the stable class: a code of the nodes' API, `denied` or `approval_pending`.
    pub fn get_code(&self) -> String {
        match self {
            Self::InvalidInput(_) => "invalid_request".into(),
            Self::Denied(_) => "denied".into(),
            Self::ApprovalPending { .. } => "approval_pending".into(),
            Self::CosignerUnavailable(_) => "unavailable".into(),
            Self::Cluster(error) => match serde_json::json!(error.get_code()).as_str() {
                Some(code) => code.into(),
                None if error.is_retryable() => "unavailable".into(),
                None => "unknown".into(),
            },
        }
    }

    /// Returns the status of an HTTP response with this error.
    pub fn get_http_status(&self) -> StatusCode {
        match self.get_code().as_str() {
            "invalid_request" => StatusCode::BAD_REQUEST,
            "key_not_found" => StatusCode::NOT_FOUND,
            "approval_pending" => StatusCode::CONFLICT,
            _ if self.is_retryable() => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::FORBIDDEN,
        }
    }

    /// Returns whether the same call can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::InvalidInput(_) | Self::Denied(_) => false,
            Self::ApprovalPending { .. } | Self::CosignerUnavailable(_) => true,
            Self::Cluster(error) => error.is_retryable(),
        }
    }
}

/// The `error` object of the co-signer, the gateway and the TypeScript SDK.
impl Serialize for Error {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut body = serde_json::json!({
            "code": self.get_code(),
            "retryable": self.is_retryable(),
            "message": self.to_string(),
        });
        if let Self::ApprovalPending { approval_id, .. } = self {
            body["approval_id"] = approval_id.as_str().into();
        }
        body.serialize(serializer)
    }
}

impl From<RequestError> for Error {
    fn from(error: RequestError) -> Self {
        Self::InvalidInput(error.message)
    }
}

impl From<BodyError> for Error {
    fn from(error: BodyError) -> Self {
        match error {
            BodyError::Invalid(message) => Self::InvalidInput(message),
            BodyError::Overloaded(message) => {
                Self::Cluster(RequestError::new(ErrorCode::Overloaded, message).into())
            }
        }
    }
}

/// Returns the error for an invalid `field`. A library's `problem` can repeat a long input.
pub(crate) fn reject_field(field: impl Display, problem: impl Display) -> Error {
    const MAX_MESSAGE_CHARACTERS: usize = 500;
    let message = format!("{field}: {problem}").replace(char::is_control, " ");
    Error::InvalidInput(message.chars().take(MAX_MESSAGE_CHARACTERS).collect())
}
