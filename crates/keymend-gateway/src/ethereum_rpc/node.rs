//! Calls to the Ethereum node. It can misstate fees and nonces, but not the recipient or the value.

use std::time::Duration;

use alloy_primitives::U256;
use keymend_wallet::Endpoint;
use keymend_wallet::ethereum::{EthereumRequest, Quantity};
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::{RESOURCE_UNAVAILABLE, Result, RpcError};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct EthereumNode(pub(super) Endpoint);

impl EthereumNode {
    pub(super) async fn call_method(&self, method: &str, params: Value) -> Result<Value> {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let answer = self.0.post_json("", None, body.to_string().into(), TIMEOUT).await;
        let fail = |problem| {
            RpcError::new(RESOURCE_UNAVAILABLE, format!("{method}: Ethereum node {problem}"))
        };
        let (status, body) = answer.map_err(fail)?;
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(&body).unwrap_or_default();
        match (fields.remove("error"), fields.remove("result")) {
            (Some(error @ Value::Object(_)), _) => Err(RpcError(error)),
            (_, Some(result)) => Ok(result),
            _ => Err(fail(format!("{} answered {status} without a result", self.0))),
        }
    }

    /// Sets the missing fields of `request`, except its nonce.
    pub(super) async fn fill_request(&self, request: &mut EthereumRequest) -> Result<()> {
        if request.chain_id.is_none() {
            request.chain_id = Some(self.fetch_quantity("eth_chainId", json!([])).await?);
        }
        if request.gas.is_none() {
            request.gas =
                Some(self.fetch_quantity("eth_estimateGas", json!([request.to_json()])).await?);
        }
        if request.uses_gas_price() {
            if request.gas_price.is_none() {
                request.gas_price = Some(self.fetch_quantity("eth_gasPrice", json!([])).await?);
            }
            return Ok(());
        }
        let priority_fee = match request.max_priority_fee_per_gas {
            Some(fee) => fee.0,
            None => {
                let fee = self.fetch_quantity("eth_maxPriorityFeePerGas", json!([])).await?.0;
                request.max_fee_per_gas.map_or(fee, |max_fee| fee.min(max_fee.0))
            }
        };
        request.max_priority_fee_per_gas = Some(Quantity(priority_fee));
        if request.max_fee_per_gas.is_none() {
            let block = self.call_method("eth_getBlockByNumber", json!(["latest", false])).await?;
            let base_fee = parse_quantity("baseFeePerGas", &block["baseFeePerGas"])?.0;
            // Twice the base fee still suffices after 5 full blocks.
            let max_fee = base_fee.saturating_mul(U256::from(2)).saturating_add(priority_fee);
            request.max_fee_per_gas = Some(Quantity(max_fee));
        }
        Ok(())
    }

    pub(super) async fn fetch_quantity(&self, method: &str, params: Value) -> Result<Quantity> {
        parse_quantity(method, &self.call_method(method, params).await?)
    }
}

fn parse_quantity(name: &str, value: &Value) -> Result<Quantity> {
    Quantity::deserialize(value).map_err(|error| {
        RpcError::new(RESOURCE_UNAVAILABLE, format!("the Ethereum node's {name}: {error}"))
    })
}
