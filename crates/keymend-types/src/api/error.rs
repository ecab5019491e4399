//! Errors that clients see.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A refused or failed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct RequestError {
    /// The stable class of the error.
    pub code: ErrorCode,
    /// Names the field and the value.
    pub message: String,
    /// With `overloaded`: the time for which the node expects its queue to stay full.
    pub retry_after_ms: Option<u32>,
}

impl RequestError {
    /// Creates an error.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), retry_after_ms: None }
    }

    /// Sets `retry_after_ms` to `delay`.
    pub fn with_retry_after(self, delay: Duration) -> Self {
        Self { retry_after_ms: Some(delay.as_millis().try_into().unwrap_or(u32::MAX)), ..self }
    }
}

/// The stable class of a [`RequestError`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A field is malformed, out of range, or does not fit the key's scheme.
    InvalidRequest,
    /// The client is not enrolled or has expired, or its signature is invalid.
    Unauthenticated,
    /// The expiry has passed or is too far in the future.
    InvalidExpiry,
    /// The client lacks the permission in the key's namespace.
    PermissionDenied,
    /// Three holders in each active layout know that the key does not exist (S7).
    KeyNotFound,
    /// The operators disabled or destroyed the key.
    KeyDisabled,
    /// This request ID can never create a key. Use a new one (L2).
    CreationConflict,
    /// Another dealing of the key interfered.
    VersionConflict,
    /// A queue is full (S6).
    Overloaded,
    /// The node is not ready, or too few holders answered.
    Unavailable,
    /// Three holders have lost their shares of the key and cannot repair them (S7).
    KeyUnrecoverable,
    /// An operator has frozen the client, the key, its namespace or the cluster (T9).
    Frozen,
    /// The request lacks co-signatures that a policy of the key requires (T9).
    CosignatureRequired,
    /// A final error that only a later release knows (C3).
    #[serde(other)]
    Unknown,
}

impl ErrorCode {
    /// Returns whether the same request can succeed later or on another node.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::VersionConflict | Self::Overloaded | Self::Unavailable)
    }
}
