//! JSON-RPC error objects.

use std::fmt::Display;

use keymend_wallet::Error;
use serde_json::{Value, json};

pub(super) type Result<T> = std::result::Result<T, RpcError>;

pub(super) const PARSE_ERROR: i32 = -32700;
pub(super) const INVALID_REQUEST: i32 = -32600;
pub(super) const METHOD_NOT_FOUND: i32 = -32601;
pub(super) const INVALID_PARAMS: i32 = -32602;
/// The codes of EIP-1474. Libraries repeat neither, so a transaction is not sent twice.
pub(super) const RESOURCE_UNAVAILABLE: i32 = -32002;
const TRANSACTION_REJECTED: i32 = -32003;

/// The gateway's own error, or that of the Ethereum node.
#[derive(Debug)]
pub(super) struct RpcError(pub(super) Value);

impl RpcError {
    pub(super) fn new(code: i32, message: impl Display) -> Self {
        Self(json!({ "code": code, "message": message.to_string() }))
    }

    /// Adds the field `name` to `data`, unless the Ethereum node has made that a string.
    pub(super) fn with_data(mut self, name: &str, value: Value) -> Self {
        if let Some(Value::Object(data)) =
            self.0.as_object_mut().map(|error| error.entry("data").or_insert(json!({})))
        {
            data.insert(name.into(), value);
        }
        self
    }
}

impl From<Error> for RpcError {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::InvalidInput(_) => INVALID_PARAMS,
            _ if error.is_retryable() => RESOURCE_UNAVAILABLE,
            _ => TRANSACTION_REJECTED,
        };
        Self(json!({ "code": code, "message": error.to_string(), "data": error }))
    }
}
