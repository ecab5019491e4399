//! Calls to the Ethereum node. It can misstate fees and nonces, but not the recipient or the value.

use std::time::Duration;

use alloy_primitives::{Address, B256, U256};
use keymend_wallet::Endpoint;
use keymend_wallet::ethereum::{EthereumRequest, Quantity};
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::{INVALID_PARAMS, Result, RpcError};
use super::history::Payment;

const TIMEOUT: Duration = Duration::from_secs(30);
/// A payment waits for the genesis block, so this must be below the timeouts of callers.
const GENESIS_TIMEOUT: Duration = Duration::from_secs(3);

/// The answers to a transaction that the node claims to have. Only a lookup proves that.
const KNOWN_PHRASES: [&str; 4] =
    ["already known", "alreadyknown", "already imported", "known transaction"];
/// The answers to a transaction whose nonce is mined or pending.
const USED_NONCE_PHRASES: [&str; 3] = ["nonce too low", "oldnonce", "replacement"];

/// The result of `eth_sendRawTransaction`.
#[derive(Debug)]
pub(super) enum Outcome {
    Accepted {
        is_new: bool,
    },
    /// A transaction has the nonce, and the node does not report it as this one.
    NonceUsed(RpcError),
    /// This transmission cannot take effect. An earlier one still can.
    Refused(RpcError),
    Unknown(String),
}

#[derive(Clone, Debug)]
pub(super) struct EthereumNode(pub(super) Endpoint);

impl EthereumNode {
    async fn call_method(&self, method: &str, params: Value) -> Result<Value> {
        self.call_with_size_check(method, params, |_| Ok(())).await
    }

    /// Passes the length of the answer to `check_size` before it decodes that.
    pub(super) async fn call_with_size_check(
        &self,
        method: &str,
        params: Value,
        check_size: impl FnOnce(usize) -> Result<()>,
    ) -> Result<Value> {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let answer = self.0.post_json("", None, body.to_string().into(), TIMEOUT).await;
        let fail = |problem| RpcError::unavailable(format!("{method}: Ethereum node {problem}"));
        let (status, body) = answer.map_err(fail)?;
        check_size(body.len())?;
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(&body).unwrap_or_default();
        let may_be_delivered =
            method == "eth_sendRawTransaction" && matches!(status.as_u16(), 408 | 499..);
        match (fields.remove("error"), fields.remove("result")) {
            (Some(error @ Value::Object(_)), _) if may_be_delivered => {
                Err(fail(format!("answered {status}: {}", RpcError(error).get_message())))
            }
            (Some(error @ Value::Object(_)), _) => Err(RpcError(error)),
            (_, Some(result)) => Ok(result),
            _ => Err(fail(format!("{} answered {status} without a result", self.0))
                .with_data("http_status", status.as_u16().into())),
        }
    }

    /// Sends `payment`. After any error, it asks whether the node has the transaction nonetheless.
    pub(super) async fn send_payment(&self, payment: &Payment) -> Outcome {
        let error = match self.call_method("eth_sendRawTransaction", json!([payment.signed])).await
        {
            Ok(Value::String(_)) => return Outcome::Accepted { is_new: true },
            Ok(_) => RpcError::unavailable("eth_sendRawTransaction returned no hash"),
            Err(error) => error,
        };
        let may_have_transaction = (error.is_inconclusive() && !error.is_http_refusal())
            || (error.mentions_any(&KNOWN_PHRASES) && !error.mentions_any(&["unknown"]));
        match self.has_transaction(payment.compute_hash()).await {
            Ok(true) => Outcome::Accepted { is_new: false },
            Err(error) => Outcome::Unknown(error.get_message().into()),
            Ok(false) if may_have_transaction => Outcome::Unknown(error.get_message().into()),
            Ok(false) if error.mentions_any(&USED_NONCE_PHRASES) => Outcome::NonceUsed(error),
            Ok(false) => Outcome::Refused(error.into_refusal()),
        }
    }

    /// Returns whether the transaction `hash` is pending or mined.
    pub(super) async fn has_transaction(&self, hash: B256) -> Result<bool> {
        Ok(!self.fetch_transaction(hash).await?.is_null())
    }

    /// Returns whether the transaction `hash` is mined, or `None` if the node lacks it.
    pub(super) async fn fetch_mining_status(&self, hash: B256) -> Result<Option<bool>> {
        let found = self.fetch_transaction(hash).await?;
        Ok((!found.is_null()).then(|| found["blockNumber"].is_string()))
    }

    /// Returns the recipient, the value and the data of the transaction `hash`, which the node has.
    pub(super) async fn fetch_effect(&self, hash: B256) -> Result<EthereumRequest> {
        let found = self.fetch_transaction(hash).await?;
        if found.is_null() {
            return Err(RpcError::unavailable(format!("the Ethereum node has dropped {hash}")));
        }
        let fields = json!({ "to": found["to"], "value": found["value"], "input": found["input"] });
        EthereumRequest::from_json(fields).map_err(|error| {
            RpcError::unavailable(format!("the Ethereum node's transaction {hash}: {error}"))
        })
    }

    async fn fetch_transaction(&self, hash: B256) -> Result<Value> {
        let result = self.call_method("eth_getTransactionByHash", json!([hash])).await;
        result.map_err(|error| RpcError::unavailable(error.get_message()))
    }

    pub(super) async fn fetch_pending_count(&self, address: Address) -> Result<u64> {
        let params = json!([address, "pending"]);
        Ok(self.fetch_quantity("eth_getTransactionCount", params).await?.0.saturating_to())
    }

    /// Sets the missing fields of `request`, except its nonce. Its chain must be the node's,
    /// whose ID this returns.
    pub(super) async fn fill_request(&self, request: &mut EthereumRequest) -> Result<U256> {
        let chain_id = self.fetch_quantity("eth_chainId", json!([])).await?;
        let Quantity(requested_id) = *request.chain_id.get_or_insert(chain_id);
        if requested_id != chain_id.0 {
            let message =
                format!("chainId is {requested_id}, but that of --ethereum-rpc is {}", chain_id.0);
            return Err(RpcError::new(INVALID_PARAMS, message));
        }
        if request.gas.is_none() {
            request.gas =
                Some(self.fetch_quantity("eth_estimateGas", json!([request.to_json()])).await?);
        }
        let mut base_fee = None;
        if !request.uses_gas_price() && request.max_fee_per_gas.is_none() {
            base_fee = self.fetch_base_fee().await?;
            if base_fee.is_none() {
                if request.transaction_type.or(request.max_priority_fee_per_gas).is_some() {
                    let message = "the chain has no base fee; omit type and maxPriorityFeePerGas";
                    return Err(RpcError::new(INVALID_PARAMS, message));
                }
                request.gas_price = Some(self.fetch_quantity("eth_gasPrice", json!([])).await?);
            }
        }
        if request.uses_gas_price() {
            if request.gas_price.is_none() {
                request.gas_price = Some(self.fetch_quantity("eth_gasPrice", json!([])).await?);
            }
            return Ok(requested_id);
        }
        let priority_fee = match request.max_priority_fee_per_gas {
            Some(fee) => fee.0,
            None => {
                let fee = self.fetch_quantity("eth_maxPriorityFeePerGas", json!([])).await?.0;
                request.max_fee_per_gas.map_or(fee, |max_fee| fee.min(max_fee.0))
            }
        };
        request.max_priority_fee_per_gas = Some(Quantity(priority_fee));
        if let Some(Quantity(base_fee)) = base_fee {
            // Twice the base fee still suffices after 5 full blocks.
            let max_fee = base_fee.saturating_mul(U256::from(2)).saturating_add(priority_fee);
            request.max_fee_per_gas = Some(Quantity(max_fee));
        }
        Ok(requested_id)
    }

    /// Returns `None` after any failure, since a node can have pruned that block.
    pub(super) async fn fetch_genesis_hash(&self) -> Option<B256> {
        let request = self.call_method("eth_getBlockByNumber", json!(["0x0", false]));
        let block = tokio::time::timeout(GENESIS_TIMEOUT, request).await.ok()?.ok()?;
        B256::deserialize(&block["hash"]).ok()
    }

    /// Returns `None` on a chain without EIP-1559.
    async fn fetch_base_fee(&self) -> Result<Option<Quantity>> {
        let block = self.fetch_value("eth_getBlockByNumber", json!(["latest", false])).await?;
        let fee = &block["baseFeePerGas"];
        let has_fee = !(block.is_object() && fee.is_null());
        has_fee.then(|| parse_quantity("baseFeePerGas", fee)).transpose()
    }

    async fn fetch_quantity(&self, method: &str, params: Value) -> Result<Quantity> {
        parse_quantity(method, &self.fetch_value(method, params).await?)
    }

    async fn fetch_value(&self, method: &str, params: Value) -> Result<Value> {
        self.call_method(method, params).await.map_err(|error| error.into_node_error(method))
    }
}

fn parse_quantity(name: &str, value: &Value) -> Result<Quantity> {
    Quantity::deserialize(value)
        .map_err(|error| RpcError::unavailable(format!("the Ethereum node's {name}: {error}")))
}
