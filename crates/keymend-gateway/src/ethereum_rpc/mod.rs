//! Ethereum's signer methods over JSON-RPC 2.0. The Ethereum node answers all other methods.

mod call;
mod error;
mod history;
mod history_file;
mod history_writer;
mod node;
mod response;
mod signer;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use alloy_primitives::Address;
use call::Call;
use error::{
    INVALID_PARAMS, INVALID_REQUEST, METHOD_NOT_FOUND, PARSE_ERROR, Result, RpcError,
    run_until_stopped,
};
use futures_util::future::join_all;
pub use history_file::HistoryFile;
use keymend_api::quote_value;
use keymend_client::Namespace;
use keymend_http::StopToken;
use keymend_types::api::RequestError;
use keymend_wallet::ethereum::{derive_address, parse_address};
use keymend_wallet::{Account, Endpoint, Transaction, TransactionFormat, Wallet};
use node::EthereumNode;
use response::PendingResponse;
use serde_json::{Value, json};
use signer::Signer;
use tokio::sync::Semaphore;

/// The limit of geth.
const MAX_BATCH_SIZE: usize = 1000;
/// The forwarded calls of one batch that are open at once, and the size of all their results.
const MAX_FORWARDED_COUNT: usize = 64;
const MAX_FORWARDED_BYTES: usize = 128 << 20;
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

/// The accounts of `POST /ethereum`, and its Ethereum node. Clones share them.
#[derive(Clone, Debug)]
pub struct EthereumRpc {
    node: Option<EthereumNode>,
    history_file: HistoryFile,
    /// An element is empty until its key has been read.
    signers: Arc<[OnceLock<Arc<Signer>>]>,
}

/// What the forwarded calls of one batch share.
struct BatchLimits {
    permits: Semaphore,
    result_bytes: AtomicUsize,
}

impl EthereumRpc {
    /// Without `node`, a transaction must be complete, and is only signed.
    pub fn new(node: Option<Endpoint>, history_file: HistoryFile, account_count: usize) -> Self {
        let signers = vec![OnceLock::new(); account_count].into();
        Self { node: node.map(EthereumNode), history_file, signers }
    }

    /// Sets the account at `index` to an `ecdsa-secp256k1` account of `namespace`.
    pub async fn set_account(
        &self,
        index: usize,
        wallet: &Wallet,
        namespace: Namespace,
        account: Account,
    ) -> keymend_wallet::Result<()> {
        wallet.check_namespace(std::slice::from_ref(&account), Some(namespace)).await?;
        let address = derive_address(&wallet.fetch_account_key(account.clone()).await?)?;
        // An address that is listed twice must have one history.
        let signer = self.find_signer(address);
        let create_signer = |_| Arc::new(Signer::new(address, account, self.history_file.clone()));
        self.signers[index].get_or_init(|| signer.unwrap_or_else(create_signer));
        Ok(())
    }

    /// Waits until the history file has the reports of all responses, or a timeout.
    pub(crate) async fn flush_reports(&self) {
        self.history_file.flush_reports().await;
    }

    /// Answers one call or a batch.
    pub(crate) async fn answer_body(
        &self,
        wallet: &Wallet,
        stop: &StopToken,
        body: std::result::Result<Value, RequestError>,
    ) -> Value {
        let limits = BatchLimits {
            permits: Semaphore::new(MAX_FORWARDED_COUNT),
            result_bytes: AtomicUsize::new(0),
        };
        let response = PendingResponse::new();
        let answer_call = async |mut call: Value| {
            let params = call.get_mut("params").map(Value::take).filter(|params| !params.is_null());
            let params = params.unwrap_or(json!([]));
            let result = match call["method"].as_str() {
                Some(method @ ("eth_signTransaction" | "eth_sendTransaction")) => {
                    self.execute_transaction(wallet, stop, &response, method, &params[0]).await
                }
                Some(method) => {
                    run_until_stopped(stop, self.execute_method(wallet, &limits, method, params))
                        .await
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
        let answer = match body {
            Ok(Value::Array(calls)) if (1..=MAX_BATCH_SIZE).contains(&calls.len()) => {
                join_all(calls.into_iter().map(answer_call).collect::<Vec<_>>()).await.into()
            }
            Ok(call) => answer_call(call).await,
            Err(error) => build_answer(&Value::Null, Err(RpcError::new(PARSE_ERROR, error))),
        };
        response.commit_response(&self.history_file);
        answer
    }

    async fn execute_method(
        &self,
        wallet: &Wallet,
        limits: &BatchLimits,
        method: &str,
        params: Value,
    ) -> Result<Value> {
        let (format, address_index) = match method {
            "eth_accounts" | "eth_requestAccounts" => {
                // A shorter list would move another account to the first index.
                let signers = self
                    .signers
                    .iter()
                    .map(|signer| signer.get().ok_or_else(describe_unread_account));
                return signers.map(|signer| Ok(signer?.address.to_string())).collect();
            }
            "personal_sign" => (TransactionFormat::PersonalMessage, 1),
            "eth_sign" => (TransactionFormat::PersonalMessage, 0),
            "eth_signTypedData" | "eth_signTypedData_v4" => (TransactionFormat::TypedData, 0),
            _ if FORWARDED_PREFIXES.iter().any(|prefix| method.starts_with(prefix)) => {
                return limits.forward_call(self.get_node(method)?, method, params).await;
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
        let content = &params[1 - address_index];
        // Other signers read a string without the prefix as text.
        if format == TransactionFormat::PersonalMessage
            && content.as_str().is_some_and(|text| !text.is_empty() && !text.starts_with("0x"))
        {
            let message = format!("params[{}] is not hex with the prefix 0x", 1 - address_index);
            return Err(RpcError::new(INVALID_PARAMS, message));
        }
        let message = Transaction::from_json(format, content.clone())?;
        Ok(wallet.sign_transaction(&accounts, &message).await?.encode_text().into())
    }

    async fn execute_transaction(
        &self,
        wallet: &Wallet,
        stop: &StopToken,
        response: &PendingResponse,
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
                signer
                    .send_transaction(wallet, self.get_node(method)?, stop, response, &mut call)
                    .await?
            ))
        };
        execute_call.await.map_err(|error| call.describe_error(error))
    }

    fn find_signer(&self, address: Address) -> Result<Arc<Signer>> {
        let mut signers = self.signers.iter().filter_map(OnceLock::get);
        signers.find(|signer| signer.address == address).cloned().ok_or_else(|| {
            if self.signers.iter().any(|signer| signer.get().is_none()) {
                return describe_unread_account();
            }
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

impl BatchLimits {
    async fn forward_call(
        &self,
        node: &EthereumNode,
        method: &str,
        params: Value,
    ) -> Result<Value> {
        let _permit = self.permits.acquire().await;
        let check_size = |byte_count| {
            if self.result_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count
                <= MAX_FORWARDED_BYTES
            {
                return Ok(());
            }
            Err(RpcError::unavailable(format!(
                "the results of the batch exceed {MAX_FORWARDED_BYTES} bytes"
            )))
        };
        check_size(0)?;
        node.call_with_size_check(method, params, check_size).await
    }
}

fn describe_unread_account() -> RpcError {
    RpcError::unavailable("the gateway has not yet read the key of each --ethereum-account")
}

fn build_answer(id: &Value, result: Result<Value>) -> Value {
    match result {
        Ok(result) => json!({ "jsonrpc": "2.0", "id": id, "result": result }),
        Err(RpcError(error)) => json!({ "jsonrpc": "2.0", "id": id, "error": error }),
    }
}
