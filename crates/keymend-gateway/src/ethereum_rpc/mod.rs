//! Ethereum's signer methods over JSON-RPC 2.0. The Ethereum node answers all other methods.

mod call;
mod error;
mod history;
mod node;
mod signer;

use std::sync::Arc;

use alloy_primitives::Address;
use call::Call;
use error::{
    INVALID_PARAMS, INVALID_REQUEST, METHOD_NOT_FOUND, PARSE_ERROR, Result, RpcError,
    run_until_stopped,
};
use futures_util::future::join_all;
use keymend_api::{decode_free_form_json, quote_value};
use keymend_client::Namespace;
use keymend_http::StopToken;
use keymend_wallet::ethereum::{derive_address, parse_address};
use keymend_wallet::{Account, Endpoint, Transaction, TransactionFormat, Wallet};
use node::EthereumNode;
use serde_json::{Value, json};
use signer::Signer;

/// The limit of geth.
const MAX_BATCH_SIZE: usize = 1000;
/// The methods that only read or relay. Others can administer the node, or spend from its own accounts.
const FORWARDED_PREFIXES: [&str; 18] = [
    "eth_baseFee",
    "eth_blobBaseFee",
    "eth_blockNumber",
    "eth_call",
    "eth_chainId",
    "eth_createAccessList",
    "eth_estimateGas",
    "eth_feeHistory",
    "eth_gasPrice",
    "eth_get",
    "eth_maxPriorityFeePerGas",
    "eth_new",
    "eth_sendRawTransaction",
    "eth_simulateV1",
    "eth_syncing",
    "eth_uninstallFilter",
    "net_",
    "web3_",
];

/// The accounts of `POST /ethereum`, and its Ethereum node.
#[derive(Debug)]
pub struct EthereumRpc {
    node: Option<EthereumNode>,
    signers: Vec<Arc<Signer>>,
}

impl EthereumRpc {
    /// Without `node`, a transaction must be complete, and is only signed.
    pub fn new(node: Option<Endpoint>) -> Self {
        Self { node: node.map(EthereumNode), signers: Vec::new() }
    }

    /// Adds an `ecdsa-secp256k1` account of `namespace`.
    pub async fn add_account(
        &mut self,
        wallet: &Wallet,
        namespace: Namespace,
        account: Account,
    ) -> keymend_wallet::Result<()> {
        wallet.check_namespace(std::slice::from_ref(&account), Some(namespace)).await?;
        let address = derive_address(&wallet.fetch_account_key(account.clone()).await?)?;
        self.signers.push(Arc::new(Signer::new(address, account)));
        Ok(())
    }

    /// Answers one call or a batch.
    pub(crate) async fn answer_body(
        &self,
        wallet: &Wallet,
        stop: &StopToken,
        body: &[u8],
    ) -> Value {
        let answer_call = async |mut call: Value| {
            let params = call.get_mut("params").map(Value::take).filter(|params| !params.is_null());
            let params = params.unwrap_or(json!([]));
            let result = match call["method"].as_str() {
                Some(method @ ("eth_signTransaction" | "eth_sendTransaction")) => {
                    self.execute_transaction(wallet, stop, method, &params[0]).await
                }
                Some(method) => {
                    run_until_stopped(stop, self.execute_method(wallet, method, params)).await
                }
                None => Err(RpcError::new(
                    INVALID_REQUEST,
                    format!(
                        "expected an object with a method, or an array of 1 to {MAX_BATCH_SIZE} of them"
                    ),
                )),
            };
            build_answer(&call["id"], result)
        };
        match decode_free_form_json(body) {
            Ok(Value::Array(calls)) if (1..=MAX_BATCH_SIZE).contains(&calls.len()) => {
                join_all(calls.into_iter().map(answer_call).collect::<Vec<_>>()).await.into()
            }
            Ok(call) => answer_call(call).await,
            Err(error) => build_answer(&Value::Null, Err(RpcError::new(PARSE_ERROR, error))),
        }
    }

    async fn execute_method(&self, wallet: &Wallet, method: &str, params: Value) -> Result<Value> {
        let (format, address_index) = match method {
            "eth_accounts" | "eth_requestAccounts" => {
                return Ok(self.signers.iter().map(|signer| signer.address.to_string()).collect());
            }
            "personal_sign" => (TransactionFormat::PersonalMessage, 1),
            "eth_sign" => (TransactionFormat::PersonalMessage, 0),
            "eth_signTypedData" | "eth_signTypedData_v4" => (TransactionFormat::TypedData, 0),
            _ if FORWARDED_PREFIXES.iter().any(|prefix| method.starts_with(prefix)) => {
                return self.get_node(method)?.call_method(method, params).await;
            }
            _ => {
                let message = format!("the method {} is not supported", quote_value(method));
                return Err(RpcError::new(METHOD_NOT_FOUND, message));
            }
        };
        let address = parse_address(params[address_index].as_str().unwrap_or_default()).map_err(
            |problem| RpcError::new(INVALID_PARAMS, format!("params[{address_index}]: {problem}")),
        )?;
        let accounts = [self.find_signer(address)?.account.clone()];
        let message = Transaction::from_json(format, params[1 - address_index].clone())?;
        Ok(wallet.sign_transaction(&accounts, &message).await?.encode_text().into())
    }

    async fn execute_transaction(
        &self,
        wallet: &Wallet,
        stop: &StopToken,
        method: &str,
        request: &Value,
    ) -> Result<Value> {
        let mut call = Call::from_json(request.clone())?;
        let execute_call = async {
            let from = call.request.from;
            let signer = self.find_signer(
                from.ok_or_else(|| RpcError::new(INVALID_PARAMS, "from is missing"))?,
            )?;
            if method == "eth_signTransaction" {
                let signing = signer.sign_transaction(wallet, self.node.as_ref(), &mut call);
                return run_until_stopped(stop, signing).await;
            }
            Ok(json!(
                signer.send_transaction(wallet, self.get_node(method)?, stop, &mut call).await?
            ))
        };
        execute_call.await.map_err(|error| call.describe_error(error))
    }

    fn find_signer(&self, address: Address) -> Result<Arc<Signer>> {
        self.signers.iter().find(|signer| signer.address == address).cloned().ok_or_else(|| {
            RpcError::new(
                INVALID_PARAMS,
                format!("{address} is no --ethereum-account of the gateway"),
            )
        })
    }

    fn get_node(&self, method: &str) -> Result<&EthereumNode> {
        self.node.as_ref().ok_or_else(|| {
            RpcError::new(
                METHOD_NOT_FOUND,
                format!("the method {} needs --ethereum-rpc", quote_value(method)),
            )
        })
    }
}

fn build_answer(id: &Value, result: Result<Value>) -> Value {
    match result {
        Ok(result) => json!({ "jsonrpc": "2.0", "id": id, "result": result }),
        Err(RpcError(error)) => json!({ "jsonrpc": "2.0", "id": id, "error": error }),
    }
}
