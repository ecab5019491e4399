//! JSON-RPC error objects.

use std::fmt::Display;

use alloy_primitives::B256;
use keymend_http::StopToken;
use keymend_wallet::Error;
use serde_json::{Value, json};

pub(super) type Result<T> = std::result::Result<T, RpcError>;

pub(super) const PARSE_ERROR: i32 = -32700;
pub(super) const INVALID_REQUEST: i32 = -32600;
pub(super) const METHOD_NOT_FOUND: i32 = -32601;
pub(super) const INVALID_PARAMS: i32 = -32602;
/// The codes of EIP-1474. Libraries repeat none of them, so a transaction is not sent twice.
const INVALID_INPUT: i32 = -32000;
const RESOURCE_UNAVAILABLE: i32 = -32002;
const TRANSACTION_REJECTED: i32 = -32003;

/// The gateway's own error, or that of the Ethereum node.
#[derive(Debug)]
pub(super) struct RpcError(pub(super) Value);

impl RpcError {
    pub(super) fn new(code: i32, message: impl Display) -> Self {
        Self(json!({ "code": code, "message": message.to_string() }))
    }

    fn with_code(code: i32, name: &str, message: impl Display) -> Self {
        let error = Self::new(code, message).with_data("code", name.into());
        error.with_data("retryable", (code == RESOURCE_UNAVAILABLE).into())
    }

    pub(super) fn unavailable(message: impl Display) -> Self {
        Self::with_code(RESOURCE_UNAVAILABLE, "unavailable", message)
    }

    /// The call's transaction can still be mined.
    pub(super) fn outcome_unknown(message: impl Display) -> Self {
        Self::with_code(RESOURCE_UNAVAILABLE, "outcome_unknown", message)
    }

    /// The transaction `hash` of another call has `nonce`.
    pub(super) fn nonce_taken(nonce: u64, hash: B256) -> Self {
        let message = format!("nonce {nonce} is taken by the transaction {hash} of another call");
        Self::with_code(INVALID_INPUT, "nonce_taken", message).with_data("taken_by", json!(hash))
    }

    /// `owner` has `nonce`, and can be the payment of this call.
    pub(super) fn nonce_used(nonce: u64, owner: impl Display) -> Self {
        let message = format!("nonce {nonce} is used by {owner}; this call may have been paid");
        Self::with_code(INVALID_INPUT, "nonce_used", message)
    }

    /// The transaction `hash` has `nonce` and the call's recipient, value and data.
    pub(super) fn equal_transaction(nonce: u64, hash: B256) -> Self {
        Self::nonce_used(nonce, format!("the equal transaction {hash}"))
            .with_data("equal_transaction_id", json!(hash))
    }

    /// The node may lack the transaction `hash` with `nonce`, without which it mines no later one.
    pub(super) fn missing_transaction(nonce: u64, hash: B256, problem: &str) -> Self {
        let message = format!(
            "the Ethereum node has not accepted the earlier transaction {hash} with nonce {nonce}: \
             {problem}; remove the cause, repeat its call with that nonce, or cancel it with that \
             nonce and the account itself as `to` (after a reset of the chain, delete the \
             --history-file and restart)"
        );
        Self::nonce_blocked(nonce, hash, message)
    }

    /// The call must wait for the transaction `hash` with `nonce`.
    pub(super) fn nonce_blocked(nonce: u64, hash: B256, message: String) -> Self {
        let error = Self::with_code(RESOURCE_UNAVAILABLE, "nonce_blocked", message);
        error.with_data("blocked_by", json!(hash)).with_data("blocking_nonce", nonce.into())
    }

    /// Converts the node's answer to `eth_sendRawTransaction`, and keeps its message.
    pub(super) fn into_refusal(self) -> Self {
        let error = match self.is_rate_limit() {
            true => Self::unavailable(self.get_message()),
            false => Self::with_code(INVALID_INPUT, "node_refused", self.get_message()),
        };
        error.with_data("node_error", self.0)
    }

    /// Converts an error of the node while it completes a transaction with `method`.
    pub(super) fn into_node_error(mut self, method: &str) -> Self {
        if self.is_inconclusive() || self.is_rate_limit() || self.0["code"] == -32005 {
            return Self::unavailable(self.get_message());
        }
        // Only a revert's `data` may displace `data.transaction`. A repetition needs no estimate.
        if method != "eth_estimateGas" && self.0.get("data").is_some_and(|data| !data.is_object()) {
            self.0["data"] = json!({ "node_data": self.0["data"].take() });
        }
        if self.0["code"] == TRANSACTION_REJECTED {
            self.0["code"] = INVALID_INPUT.into();
        }
        self
    }

    /// Returns whether this is an outage or a timeout, after which a call can still take effect.
    pub(super) fn is_inconclusive(&self) -> bool {
        let code = self.0["code"].as_i64();
        code.is_some_and(|code| [RESOURCE_UNAVAILABLE.into(), -32603].contains(&code))
            || self.mentions_any(&["timeout", "timed out", "deadline exceeded", "connection"])
    }

    pub(super) fn is_rate_limit(&self) -> bool {
        self.0["code"] == 429
            || self.0["data"]["http_status"] == 429
            || self.mentions_any(&["rate limit", "too many requests"])
    }

    /// Returns whether the node or its proxy has refused the HTTP request itself.
    pub(super) fn is_http_refusal(&self) -> bool {
        matches!(self.0["data"]["http_status"].as_u64(), Some(400..=407 | 409..=498))
    }

    /// Nodes agree on no codes for these cases, only on parts of their messages.
    pub(super) fn mentions_any(&self, phrases: &[&str]) -> bool {
        let message = self.get_message().to_ascii_lowercase();
        !message.contains("revert") && phrases.iter().any(|phrase| message.contains(phrase))
    }

    pub(super) fn get_message(&self) -> &str {
        self.0["message"].as_str().unwrap_or_default()
    }

    pub(super) fn has_code(&self, name: &str) -> bool {
        self.0["data"]["code"] == name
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

/// Drops `future` at a stop signal, so that the other calls of its batch are still answered.
pub(super) async fn run_until_stopped<T>(
    stop: &StopToken,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = stop.run_until_cancelled(future).await;
    result.unwrap_or_else(|| Err(RpcError::unavailable("the gateway stops")))
}
