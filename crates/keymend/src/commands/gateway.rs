//! `keymend gateway`.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use keymend_client::Client;
use keymend_gateway::{AccessKey, EthereumRpc, Gateway, HistoryFile, TokenApi};
use keymend_http::bind_listener;
use keymend_protocol::Namespace;
use keymend_wallet::{Endpoint, Wallet};
use rustix::process::{DumpableBehavior, geteuid, set_dumpable_behavior};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use zeroize::Zeroizing;

use super::key::DEFAULT_NAMESPACE;
use super::transaction::{AccountReference, convert_wallet_error};
use crate::context::Context;
use crate::output::print_diagnostic;

const DEFAULT_HISTORY_FILE: &str = "gateway-history.sqlite";
const MAX_CONCURRENT_READ_COUNT: usize = 256;
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub struct Arguments {
    /// The AWS_ACCESS_KEY_ID of callers; enables the KMS API
    #[arg(
        long,
        value_name = "ID",
        requires = "secret_file",
        required_unless_present = "token_file"
    )]
    access_key_id: Option<String>,
    /// Holds the AWS_SECRET_ACCESS_KEY of callers: at least 32 random characters
    #[arg(long, value_name = "FILE", requires = "access_key_id")]
    secret_file: Option<PathBuf>,
    /// Holds the token of callers, at least 32 random characters; enables /v1/sign and /ethereum
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A co-signer that must approve each transaction; repeat for each co-signer
    #[arg(long, value_name = "URL", requires = "token_file")]
    cosigner_url: Vec<Endpoint>,
    /// An account of /ethereum: KEY_ID, KEY_ID/m/0/1 or NAMESPACE/NAME; repeat for each account
    #[arg(long, value_name = "ACCOUNT", requires = "token_file")]
    ethereum_account: Vec<AccountReference>,
    /// The Ethereum node that completes and receives transactions, and answers all other methods
    #[arg(long, value_name = "URL", env = "KEYMEND_ETHEREUM_RPC", hide_env_values = true)]
    ethereum_rpc: Option<String>,
    /// Records the hashes of the transactions that /ethereum sends, so that no restart reuses their nonces
    /// [default: gateway-history.sqlite beside the cluster file]
    #[arg(long, value_name = "FILE", requires = "token_file")]
    history_file: Option<PathBuf>,
    /// The namespace of the keys that the gateway creates, lists and uses
    #[arg(long, default_value = DEFAULT_NAMESPACE)]
    namespace: Namespace,
    /// Serves plain HTTP; port 0 selects a free port
    #[arg(long, default_value = "127.0.0.1:4599", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Allow a --listen address that is not loopback, on a network that authenticates traffic
    #[arg(long)]
    allow_remote: bool,
}

impl Arguments {
    /// Serves until SIGINT or SIGTERM, and then answers the open requests.
    pub fn run(self, context: &Context) -> Result<()> {
        context.run_graceful_server(async |stop| {
            // The default action would end the open sends without an answer.
            let _hangups = signal(SignalKind::hangup())?;
            let Some(result) = stop.run_until_cancelled(self.create_gateway(context)).await else {
                return Ok(());
            };
            let (gateway, listener, accounts) = result?;
            let retry_accounts = async {
                if let Some(accounts) = accounts {
                    accounts.retry_reads(context).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                () = gateway.serve_connections(listener, stop) => Ok(()),
                never = retry_accounts => never,
            }
        })
    }

    async fn create_gateway(
        self,
        context: &Context,
    ) -> Result<(Gateway, TcpListener, Option<UnreadAccounts>)> {
        let Self { namespace, listen, allow_remote, .. } = self;
        ensure!(
            listen.ip().is_loopback() || allow_remote,
            "--listen {listen} is not a loopback address. Responses are not authenticated, so the \
             network could replace a public key; pass --allow-remote only if it is trusted"
        );
        // A core dump would contain the client key.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let load_access_key = |(id, path): (&String, &PathBuf)| {
            AccessKey::new(id, &read_secret("--secret-file", path)?)
                .with_context(|| format!("--access-key-id or --secret-file {path:?}"))
        };
        let access_key = self.access_key_id.as_ref().zip(self.secret_file.as_ref());
        let access_key = access_key.map(load_access_key).transpose()?;
        let client = context.create_client()?;
        let (token_api, accounts) = self.create_token_api(context, &client).await?.unzip();
        ensure!(
            access_key.is_none()
                || !keymend_gateway::lacks_read_permission(&client, namespace).await,
            "the client of --client-key may sign in namespace {namespace}, but the gateway also needs \
             the permission read there, to check each key before it signs; add it with `keymend client enroll`"
        );

        let listener = bind_listener(listen).with_context(|| format!("--listen {listen}"))?;
        let warming_client = client.clone();
        tokio::spawn(async move { warming_client.connect_all().await });

        let url = format!("http://{}", listener.local_addr()?);
        context.output.print_result(
            &json!({ "endpoint_url": url, "namespace": namespace }),
            format_args!("Serving namespace {namespace} at {url}"),
        )?;
        let mut gateway = Gateway::new(client, namespace, access_key);
        gateway.token_api = token_api;
        Ok((gateway, listener, accounts))
    }

    async fn create_token_api(
        self,
        context: &Context,
        client: &Client,
    ) -> Result<Option<(TokenApi, UnreadAccounts)>> {
        let Some(path) = &self.token_file else { return Ok(None) };
        let token = read_secret("--token-file", path)?;
        let history_file = self.open_history_file(context)?;
        // The parser of arguments would quote the URL, which can contain an API key.
        let node = self.ethereum_rpc.map(|url| url.parse()).transpose();
        let node = node.map_err(anyhow::Error::msg).context("--ethereum-rpc")?;
        let rpc = EthereumRpc::new(node, history_file, self.ethereum_account.len());
        let wallet = Wallet::new(client.clone(), self.cosigner_url);
        let api = TokenApi::new(&token, wallet.clone(), rpc.clone());
        let api = api.with_context(|| format!("--token-file {path:?}"))?;
        let references = self.ethereum_account.into_iter().enumerate().collect();
        let mut accounts = UnreadAccounts { rpc, wallet, namespace: self.namespace, references };
        // One key without a quorum must not keep the others from signing.
        for error in accounts.read_accounts(context).await {
            if !error.downcast_ref().is_some_and(keymend_client::Error::is_retryable) {
                return Err(error);
            }
            print_diagnostic(format_args!("warning: {error:#}; the gateway keeps trying"));
        }
        Ok(Some((api, accounts)))
    }

    fn open_history_file(&self, context: &Context) -> Result<HistoryFile> {
        if self.ethereum_rpc.is_none() || self.ethereum_account.is_empty() {
            return HistoryFile::create_in_memory();
        }
        let default_path = context.cluster.with_file_name(DEFAULT_HISTORY_FILE);
        let path = self.history_file.as_ref().unwrap_or(&default_path);
        // Such a file can have this gateway's payments, and a start without them can pay twice.
        let has_own_content = fs::metadata(path).is_ok_and(|metadata| {
            metadata.is_file() && metadata.len() > 0 && metadata.uid() == geteuid().as_raw()
        });
        let is_optional = self.history_file.is_none() && !has_own_content;
        match HistoryFile::open_file(path) {
            // A gateway may run on a read-only or full volume, or beside the file of another user.
            Err(error) if is_optional && !HistoryFile::is_lock_error(&error) => {
                print_diagnostic(format_args!(
                    "warning: cannot open {path:?}: {error}; without a --history-file, a restart \
                     can reuse the nonce of a payment that the Ethereum node does not count yet"
                ));
                HistoryFile::create_in_memory()
            }
            result => result.with_context(|| format!("--history-file {path:?}")),
        }
    }
}

/// The values of `--ethereum-account` that `rpc` still lacks, with their indexes.
struct UnreadAccounts {
    rpc: EthereumRpc,
    wallet: Wallet,
    namespace: Namespace,
    references: Vec<(usize, AccountReference)>,
}

impl UnreadAccounts {
    /// Returns the error of each account that remains.
    async fn read_accounts(&mut self, context: &Context) -> Vec<anyhow::Error> {
        let read_account = async |(index, reference): &(usize, AccountReference)| {
            let account = reference.resolve_account(context).await.context("--ethereum-account")?;
            let result =
                self.rpc.set_account(*index, &self.wallet, self.namespace, account.clone()).await;
            result
                .map_err(convert_wallet_error)
                .with_context(|| format!("--ethereum-account {account}"))
        };
        let reads =
            stream::iter(&self.references).map(read_account).buffered(MAX_CONCURRENT_READ_COUNT);
        let results: Vec<_> = reads.collect().await;
        let mut failures = results.iter().map(Result::is_err);
        self.references.retain(|_| failures.next() == Some(true));
        results.into_iter().filter_map(Result::err).collect()
    }

    async fn retry_reads(mut self, context: &Context) {
        while !self.references.is_empty() {
            tokio::time::sleep(READ_RETRY_DELAY).await;
            self.read_accounts(context).await;
        }
    }
}

/// The error omits `path`, which could be the secret itself.
fn read_secret(option: &str, path: &Path) -> Result<Zeroizing<String>> {
    let secret = fs::read_to_string(path).map(Zeroizing::new);
    secret.with_context(|| format!("cannot read the file that {option} names"))
}
