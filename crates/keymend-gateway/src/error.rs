//! The exceptions of the KMS API.

use http::StatusCode;
use keymend_client::ErrorCode;

/// The result of an operation.
pub(crate) type Result<T, E = KmsError> = std::result::Result<T, E>;

/// A refused or failed request.
#[derive(Debug)]
pub(crate) struct KmsError {
    pub(crate) exception: Exception,
    pub(crate) message: String,
}

/// Each variant is the name of a KMS error type, without the suffix `Exception`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exception {
    AccessDenied,
    DependencyTimeout,
    Disabled,
    IncompleteSignature,
    InvalidArn,
    InvalidKeyUsage,
    InvalidMarker,
    InvalidSignature,
    KmsInternal,
    KmsInvalidState,
    MissingAuthenticationToken,
    NotFound,
    Throttling,
    UnknownOperation,
    UnrecognizedClient,
    UnsupportedOperation,
    Validation,
}

impl Exception {
    pub(crate) fn with_message(self, message: impl ToString) -> KmsError {
        KmsError { exception: self, message: message.to_string() }
    }

    /// Returns the `__type` of the response.
    pub(crate) fn format_type(self) -> String {
        format!("{self:?}Exception").replace("Kms", "KMS")
    }

    /// AWS SDKs retry the 5xx statuses and `ThrottlingException`.
    pub(crate) fn get_status(self) -> StatusCode {
        match self {
            Self::DependencyTimeout => StatusCode::SERVICE_UNAVAILABLE,
            Self::KmsInternal => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        }
    }
}

impl KmsError {
    /// Converts `error`. What the cluster's `invalid_request` means depends on the operation.
    pub(crate) fn from_client(error: keymend_client::Error, invalid_request: Exception) -> Self {
        let exception = match error.get_code() {
            Some(ErrorCode::InvalidRequest) => invalid_request,
            Some(
                ErrorCode::Unauthenticated
                | ErrorCode::PermissionDenied
                | ErrorCode::Frozen
                | ErrorCode::CosignatureRequired,
            ) => Exception::AccessDenied,
            Some(ErrorCode::KeyNotFound) => Exception::NotFound,
            Some(ErrorCode::KeyDisabled) => Exception::Disabled,
            Some(ErrorCode::KeyUnrecoverable) => Exception::KmsInvalidState,
            Some(ErrorCode::Overloaded) => Exception::Throttling,
            _ if error.is_retryable() => Exception::DependencyTimeout,
            _ => Exception::KmsInternal,
        };
        exception.with_message(error)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use keymend_client::Error;
    use keymend_types::api::RequestError;

    use super::*;

    #[test]
    fn reports_transient_errors_as_those_that_aws_sdks_retry() {
        let refuse = |code| Error::Refused(RequestError::new(code, "message"));
        for (error, expected_type, expected_status) in [
            (refuse(ErrorCode::Overloaded), "ThrottlingException", 400),
            (refuse(ErrorCode::Unavailable), "DependencyTimeoutException", 503),
            (
                Error::Timeout { timeout: Duration::ZERO, last_error: None },
                "DependencyTimeoutException",
                503,
            ),
            (
                Error::Timeout {
                    timeout: Duration::ZERO,
                    last_error: Some(refuse(ErrorCode::KeyDisabled).into()),
                },
                "DependencyTimeoutException",
                503,
            ),
            (refuse(ErrorCode::InvalidExpiry), "KMSInternalException", 500),
            (refuse(ErrorCode::PermissionDenied), "AccessDeniedException", 400),
        ] {
            let exception = KmsError::from_client(error, Exception::Validation).exception;
            assert_eq!(exception.format_type(), expected_type);
            assert_eq!(exception.get_status(), expected_status);
        }
    }
}
