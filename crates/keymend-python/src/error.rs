//! Converts errors to the exceptions of `keymend.errors`.

use std::error::Error as _;
use std::fmt::Display;

use keymend_api::FileError;
use keymend_client::Error;
use pyo3::exceptions::PyOSError;
use pyo3::{PyErr, import_exception};

use crate::keys::format_variant;

import_exception!(keymend.errors, KeymendError);
import_exception!(keymend.errors, ApprovalPendingError);
import_exception!(keymend.errors, InvalidInputError);
import_exception!(keymend.errors, RefusedError);
import_exception!(keymend.errors, RequestTimeoutError);
import_exception!(keymend.errors, UnreachableError);
import_exception!(keymend.errors, UpgradeRequiredError);
import_exception!(keymend.errors, VerificationError);

pub(crate) fn reject_input(problem: impl Display) -> PyErr {
    InvalidInputError::new_err(problem.to_string())
}

pub(crate) fn convert_error(error: Error) -> PyErr {
    let (message, is_retryable) = (error.to_string(), error.is_retryable());
    match error {
        Error::Refused(refusal) => {
            RefusedError::new_err((format_variant(refusal.code), is_retryable, refusal.message))
        }
        Error::Timeout { .. } => RequestTimeoutError::new_err(message),
        Error::InvalidResponse(_) | Error::InvalidChange(_) => VerificationError::new_err(message),
        Error::UpgradeRequired(_) => UpgradeRequiredError::new_err(message),
        // Each of the remaining ones names nodes that do not answer or cannot hold a key.
        _ if is_retryable => UnreachableError::new_err(message),
        _ => reject_input(message),
    }
}

pub(crate) fn convert_wallet_error(error: keymend_wallet::Error) -> PyErr {
    use keymend_wallet::Error;
    match error {
        Error::Cluster(error) => convert_error(error),
        Error::InvalidInput(message) => reject_input(message),
        Error::CosignerUnavailable(message) => UnreachableError::new_err(message),
        Error::ApprovalPending { approval_id, message } => {
            ApprovalPendingError::new_err((approval_id, message))
        }
        _ => RefusedError::new_err((error.get_code(), error.is_retryable(), error.to_string())),
    }
}

pub(crate) fn convert_file_error(error: FileError) -> PyErr {
    if let FileError::Read { path, source } = &error
        && let Some(error_number) = source.raw_os_error()
    {
        return PyOSError::new_err((
            error_number,
            source.kind().to_string(),
            path.clone().into_os_string(),
        ));
    }
    match error.source() {
        Some(source) => reject_input(format_args!("{error}: {source}")),
        None => reject_input(error),
    }
}
