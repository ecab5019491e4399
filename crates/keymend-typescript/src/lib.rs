//! The native module of the TypeScript SDK. `sdk/typescript` has its types, its callers and its tests.
//!
//! Arguments and results cross the boundary as JSON, so they are validated as in the gateway.

mod warnings;

use std::error::Error as _;
use std::path::PathBuf;
use std::time::Duration;

use keymend_api::{ClusterFile, FileError, KeyBody, decode_json, read_key_file};
use keymend_client::{
    Client, ClientOptions, EffectiveStatus, Key, KeyName, Namespace, Scheme, Tweak,
};
use keymend_wallet::{
    Account, AccountKey, Error, Result, SignRequestBody, Wallet, ethereum, solana,
};
use napi_derive::napi;
use serde::Deserialize;
use serde_json::{Value, json};

/// With the clock skew, a longer call would outlive the latest expiry that nodes accept.
const MAX_TIMEOUT_MS: u64 = 240_000;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Options {
    cluster_file: PathBuf,
    client_key_file: PathBuf,
    timeout_ms: Option<u64>,
    #[serde(default)]
    cosigner_urls: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Operation {
    Sign(SignRequestBody),
    CreateKey { namespace: Namespace, scheme: Scheme },
    GetOrCreateKey { namespace: Namespace, name: KeyName, scheme: Scheme },
    GetKeyByName { namespace: Namespace, name: KeyName },
    GetKey { account: Account },
    UpdateClusterFile,
}

/// A Rust client. Its connections close when it is collected.
#[napi]
pub struct NativeClient {
    wallet: Wallet,
}

#[napi]
impl NativeClient {
    /// Reads the files that the JSON object `options` names.
    #[napi(constructor)]
    pub fn new(options: String) -> napi::Result<Self> {
        warnings::collect_warnings();
        let create = || create_wallet(decode_json(options.as_bytes())?);
        let wallet = napi::bindgen_prelude::within_runtime_if_available(create);
        Ok(Self { wallet: wallet.map_err(|error| napi::Error::from_reason(error.to_string()))? })
    }

    /// Executes `operation`, and returns `{"result": ...}` or `{"error": ...}`, with the `warnings`
    /// since the end of the last call.
    #[napi]
    pub async fn execute_operation(&self, operation: String) -> String {
        match execute_operation(&self.wallet, &operation).await {
            Ok(result) => json!({ "result": result, "warnings": warnings::take_warnings() }),
            Err(error) => json!({ "error": error, "warnings": warnings::take_warnings() }),
        }
        .to_string()
    }
}

fn create_wallet(options: Options) -> Result<Wallet> {
    let convert_error = |error: FileError| match error.source() {
        Some(source) => Error::InvalidInput(format!("{error}: {source}")),
        None => Error::InvalidInput(error.to_string()),
    };
    let timeout = match options.timeout_ms {
        None => ClientOptions::default().timeout,
        Some(timeout_ms @ 1..=MAX_TIMEOUT_MS) => Duration::from_millis(timeout_ms),
        Some(timeout_ms) => {
            let message = format!("timeoutMs {timeout_ms} is outside 1 to {MAX_TIMEOUT_MS}");
            return Err(Error::InvalidInput(message));
        }
    };
    let cosigners = options.cosigner_urls.iter().map(|url| url.parse()).collect::<Result<_, _>>();
    let cosigners =
        cosigners.map_err(|error| Error::InvalidInput(format!("cosignerUrls: {error}")))?;
    let state = ClusterFile::load_state(&options.cluster_file).map_err(convert_error)?;
    let key = read_key_file(&options.client_key_file).map_err(convert_error)?;
    let cluster_file = std::path::absolute(options.cluster_file).ok();
    let options = ClientOptions { timeout, cluster_file, ..ClientOptions::default() };
    Ok(Wallet::new(Client::new(state, Some(key), options), cosigners))
}

async fn execute_operation(wallet: &Wallet, operation: &str) -> Result<Value> {
    let client = wallet.get_client();
    let key = match decode_json(operation.as_bytes())? {
        Operation::Sign(body) => return wallet.execute_request(body, None).await,
        Operation::UpdateClusterFile => return Ok(json!(client.update_cluster_file().await)),
        Operation::GetKey { account } => {
            return describe_key(&client.get_key(account.key_id).await?, account);
        }
        Operation::CreateKey { namespace, scheme } => client.create_key(namespace, scheme).await?,
        Operation::GetOrCreateKey { namespace, name, scheme } => {
            client.get_or_create_key(namespace, &name, scheme).await?
        }
        Operation::GetKeyByName { namespace, name } => {
            client.get_key_by_name(namespace, &name).await?
        }
    };
    describe_key(&key, key.record.key_id.into())
}

/// As in `keymend key show`, a key that cannot sign yields nothing that could receive funds.
fn describe_key(key: &Key, account: Account) -> Result<Value> {
    let body = KeyBody::new(key, &account.derivation_path, &Tweak::None)?;
    let descriptor = key.record.descriptor.clone();
    let mut fields = json!({
        "keyId": body.key_id,
        "account": account,
        "namespace": descriptor.namespace,
        "scheme": descriptor.scheme,
        "status": body.status,
        "publicKey": body.public_key,
    });
    if let Some(name) = descriptor.get_name() {
        fields["name"] = json!(name);
    }
    if body.status == EffectiveStatus::Enabled {
        let key = AccountKey { account, descriptor };
        let optional_fields = [
            ("xpub", body.xpub),
            (
                "ethereumAddress",
                ethereum::derive_address(&key).ok().map(|address| address.to_string()),
            ),
            ("solanaAddress", solana::derive_address(&key).ok().map(|address| address.to_string())),
        ];
        for (name, value) in optional_fields {
            value.into_iter().for_each(|value| fields[name] = value.into());
        }
    }
    Ok(fields)
}
