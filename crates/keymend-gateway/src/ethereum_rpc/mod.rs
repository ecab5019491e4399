//! Ethereum's signer methods over JSON-RPC 2.0. The Ethereum node answers all other methods.

mod error;
mod node;

use alloy_primitives::Address;
use error::{INVALID_PARAMS, INVALID_REQUEST, METHOD_NOT_FOUND, PARSE_ERROR, Result, RpcError};
use futures_util::future::join_all;
use keymend_api::{decode_free_form_json, quote_value};
use keymend_client::Namespace;
use keymend_wallet::ethereum::{EthereumRequest, derive_address, parse_address};
use keymend_wallet::{Account, Endpoint, Transaction, TransactionFormat, Wallet};
use node::EthereumNode;
use serde_json::{Value, json};
use tokio::sync::Mutex;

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
    signers: Vec<Signer>,
}

#[derive(Debug)]
struct Signer {
    address: Address,
    account: Account,
    /// Held from reading the next nonce until the node has the transaction.
    nonce_lock: Mutex<()>,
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
        self.signers.push(Signer { address, account, nonce_lock: Mutex::default() });
        Ok(())
    }

    /// Answers one call or a batch.
    pub(crate) async fn answer_body(&self, wallet: &Wallet, body: &[u8]) -> Value {
        let answer_call = async |mut call: Value| {
            let params = call.get_mut("params").map(Value::take).filter(|params| !params.is_null());
            let result = match call["method"].as_str() {
                Some(method) => {
                    self.execute_method(wallet, method, params.unwrap_or(json!([]))).await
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
            "eth_signTransaction" => return self.sign_transaction(wallet, &params[0], false).await,
            "eth_sendTransaction" => return self.sign_transaction(wallet, &params[0], true).await,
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

    async fn sign_transaction(
        &self,
        wallet: &Wallet,
        request: &Value,
        is_sent: bool,
    ) -> Result<Value> {
        let mut request = EthereumRequest::from_json(request.clone())?;
        let from = request.from.ok_or_else(|| RpcError::new(INVALID_PARAMS, "from is missing"))?;
        let signer = self.find_signer(from)?;
        let recipient_node = is_sent.then(|| self.get_node("eth_sendTransaction")).transpose()?;
        let mut _nonce_guard = None;
        if let Some(node) = &self.node {
            node.fill_request(&mut request).await?;
            if request.nonce.is_none() {
                _nonce_guard = Some(signer.nonce_lock.lock().await);
                let params = json!([from, "pending"]);
                request.nonce = Some(node.fetch_quantity("eth_getTransactionCount", params).await?);
            }
        }
        // Only the same complete transaction can use an approval, or be repeated without paying twice.
        let attach_request = |error: RpcError| error.with_data("transaction", request.to_json());
        let transaction = request.build_transaction()?;
        let signed =
            wallet.sign_transaction(std::slice::from_ref(&signer.account), &transaction).await;
        let signed = signed.map_err(|error| attach_request(error.into()))?.encode_text();
        match recipient_node {
            Some(node) => node
                .call_method("eth_sendRawTransaction", json!([signed]))
                .await
                .map_err(attach_request),
            None => Ok(signed.into()),
        }
    }

    fn find_signer(&self, address: Address) -> Result<&Signer> {
        self.signers.iter().find(|signer| signer.address == address).ok_or_else(|| {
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
