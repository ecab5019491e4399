//! `keymend cosigner` (T9).

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::{Args, Subcommand};
use keymend_admin::OperatorKey;
use keymend_admin::get_unix_time_ms;
use keymend_admin::text::format_timestamp;
use keymend_api::{PreparedBatch, format_cosignatures};
use keymend_cosigner::{Cosigner, Ledger, Rules};
use keymend_http::bind_listener;
use keymend_protocol::api::{Cosignature, ErrorCode};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::operator::EncryptedKeygenArguments;
use super::proposal::ask_for_confirmation;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::print_diagnostic;
use crate::private_key::PrivateKey;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write a new private key, and print its public key
    Keygen(EncryptedKeygenArguments),
    /// Co-sign the transactions that a rules file allows, and keep their ledger
    Serve(ServeArguments),
    /// Show a prepared batch, ask for confirmation and print a co-signature of it, offline
    Approve {
        /// The file of `keymend sign --prepare`
        file: PathBuf,
        /// The co-signer's private key
        #[arg(long, value_name = "FILE")]
        cosigner_key: PathBuf,
        /// Do not ask, because the calling program has checked every item
        #[arg(long)]
        yes: bool,
    },
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Keygen(arguments) => arguments.run(context),
            Self::Serve(arguments) => arguments.run(context),
            Self::Approve { file, cosigner_key, yes } => {
                let batch = read_prepared_batch(&file)?;
                if !yes {
                    let description = serde_json::to_string_pretty(&batch)? + "\n";
                    ask_for_confirmation(description, "batch", "check every item and pass --yes")?;
                }
                let key = PrivateKey::load_file(&cosigner_key).context("--cosigner-key")?;
                let signature = key.sign_message(&batch.get_cosigned_message())?;
                let text = format_cosignatures(&[Cosignature {
                    cosigner: key.get_public_key(),
                    signature,
                }]);
                context.output.print_result(&json!({ "cosignature": text }), &text)
            }
        }
    }
}

#[derive(Debug, Args)]
pub struct ServeArguments {
    /// The rules, in TOML
    #[arg(long, value_name = "FILE")]
    rules: PathBuf,
    /// The co-signer's private key [default: cosigner.key beside the rules]
    #[arg(long, value_name = "FILE")]
    cosigner_key: Option<PathBuf>,
    /// The SQLite database [default: ledger.sqlite beside the rules]
    #[arg(long, value_name = "FILE")]
    ledger: Option<PathBuf>,
    /// Start a new ledger, in which nothing has been spent; fails if the file exists
    #[arg(long)]
    create_ledger: bool,
    /// Serves plain HTTP; port 0 selects a free port
    #[arg(long, default_value = "127.0.0.1:4600", value_name = "IP:PORT")]
    listen: SocketAddr,
}

impl ServeArguments {
    /// Serves until SIGINT or SIGTERM. Callers repeat the requests that these signals interrupt.
    fn run(self, context: &Context) -> Result<()> {
        // A core dump would contain the co-signer's key.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let rules = Rules::load_file(&self.rules).context("--rules")?;
        let key_path =
            self.cosigner_key.unwrap_or_else(|| self.rules.with_file_name("cosigner.key"));
        let PrivateKey::Local(key) = PrivateKey::load_file(&key_path).context("--cosigner-key")?
        else {
            bail!("--cosigner-key {key_path:?} names a signing command; expected a private key");
        };
        let path = self.ledger.unwrap_or_else(|| self.rules.with_file_name("ledger.sqlite"));
        context.run_graceful_server(async |stop| {
            let mut hangups = signal(SignalKind::hangup())?;
            tokio::spawn(async move {
                while hangups.recv().await.is_some() {
                    tokio::task::spawn_blocking(|| {
                        print_diagnostic("warning: SIGHUP is ignored; restart the co-signer to apply --rules")
                    });
                }
            });
            let listener = bind_listener(self.listen).with_context(|| format!("--listen {}", self.listen))?;
            if self.create_ledger {
                Ledger::create_file(&path).context("--create-ledger")?;
            }
            ensure!(
                path.exists(),
                "the ledger {path:?} does not exist; pass --create-ledger on the first start. A new \
                 ledger resets every daily limit"
            );
            let public_key = const_hex::encode(key.get_public_key().0);
            let cosigner = Cosigner::new(key, Ledger::open_file(&path, rules, get_unix_time_ms())?)?;
            let url = format!("http://{}", listener.local_addr()?);
            context.output.print_result(
                &json!({ "cosigner_url": url, "public_key": public_key }),
                format_args!("Co-signing as {public_key} at {url}"),
            )?;
            cosigner.serve_connections(listener, stop).await
        })
    }
}

/// Reads a batch that `keymend sign --prepare` wrote, and whose expiry the nodes accept now.
pub fn read_prepared_batch(path: &Path) -> Result<PreparedBatch> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let result = PreparedBatch::parse_json(text.trim_start_matches('\u{feff}'));
    let batch = match result.with_context(|| format!("{path:?} is not a prepared batch"))? {
        Err(error) if error.code == ErrorCode::InvalidExpiry => {
            bail!(Failure::Refused(format!("{path:?}: {}", error.message)))
        }
        Err(error) => bail!("{path:?} is not a prepared batch: {}", error.message),
        Ok(batch) => batch,
    };
    ensure!(
        batch.expires_at_ms > get_unix_time_ms(),
        Failure::Refused(format!(
            "{path:?} expired at {}; run `keymend sign --prepare` again",
            format_timestamp(batch.expires_at_ms)
        ))
    );
    Ok(batch)
}
