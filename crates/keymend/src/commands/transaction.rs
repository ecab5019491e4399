//! The arguments of `keymend sign` that name a whole transaction.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context as _, Result, anyhow, ensure};
use clap::{ArgGroup, Args};
use keymend_protocol::KeyId;
use keymend_wallet::{
    Account, Endpoint, Error, MAX_BODY_BYTES, Transaction, TransactionFormat, Wallet,
};

use super::key::reference::KeyReference;
use super::payload::read_input;
use crate::context::Context;

/// The options of `keymend sign` that concern only raw messages and digests.
const RAW_OPTIONS: [&str; 7] =
    ["batch", "prepare", "prepared", "cosignature", "request_id", "tweak", "merkle_root"];

/// A file with a transaction. The name `-` is standard input.
#[derive(Debug, Args)]
#[command(group = ArgGroup::new("transaction").args(Self::FILE_OPTIONS).conflicts_with_all(RAW_OPTIONS))]
pub struct TransactionArguments {
    /// An unsigned Ethereum transaction, in hex or as a JSON object; prints the signed one in hex
    #[arg(long, value_name = "FILE")]
    ethereum_transaction: Option<PathBuf>,
    /// EIP-712 typed data in JSON; prints the 65-byte signature
    #[arg(long, value_name = "FILE")]
    typed_data: Option<PathBuf>,
    /// A file whose exact bytes are an EIP-191 message; prints the 65-byte signature
    #[arg(long, value_name = "FILE")]
    personal_message: Option<PathBuf>,
    /// A PSBT: binary, base64 or hex; prints it in base64, with the signatures
    #[arg(long, value_name = "FILE")]
    psbt: Option<PathBuf>,
    /// A Solana transaction in base64; prints it with the signatures
    #[arg(long, value_name = "FILE")]
    solana_transaction: Option<PathBuf>,
    /// A further signer of a PSBT or a Solana transaction: KEY_ID, KEY_ID/m/0/1 or NAMESPACE/NAME
    #[arg(long, value_name = "ACCOUNT", requires = "transaction")]
    account: Vec<AccountReference>,
    /// A co-signer that must approve the transaction; repeat for each co-signer
    #[arg(long, value_name = "URL", conflicts_with = "prepared")]
    cosigner_url: Vec<Endpoint>,
}

impl TransactionArguments {
    /// The options of which one names the file.
    pub const FILE_OPTIONS: [&str; 5] =
        ["ethereum_transaction", "typed_data", "personal_message", "psbt", "solana_transaction"];

    /// Reads the transaction, if any argument names one.
    pub fn read_transaction(&self) -> Result<Option<Transaction>> {
        let files = [
            (TransactionFormat::EthereumTransaction, &self.ethereum_transaction),
            (TransactionFormat::TypedData, &self.typed_data),
            (TransactionFormat::PersonalMessage, &self.personal_message),
            (TransactionFormat::Psbt, &self.psbt),
            (TransactionFormat::SolanaTransaction, &self.solana_transaction),
        ];
        let Some((format, Some(path))) = files.into_iter().find(|(_, path)| path.is_some()) else {
            ensure!(
                self.cosigner_url.is_empty(),
                "--cosigner-url needs a whole transaction, from which the co-signer computes the \
                 digest: pass --ethereum-transaction, --typed-data, --personal-message, --psbt or \
                 --solana-transaction. For a digest or a message, use --prepare and `keymend cosigner approve`"
            );
            return Ok(None);
        };
        let content = read_input(path, MAX_BODY_BYTES);
        let content = content.with_context(|| format!("cannot read {path:?}"))?;
        Transaction::parse(format, &content).map(Some).with_context(|| format!("{path:?}"))
    }

    /// Signs with `first_account` and those of `--account`, and prints the result.
    pub async fn sign_transaction(
        self,
        context: &Context,
        first_account: Account,
        transaction: &Transaction,
    ) -> Result<()> {
        let mut accounts = vec![first_account];
        for reference in &self.account {
            accounts.push(reference.resolve_account(context).await.context("--account")?);
        }
        let wallet = Wallet::new(context.create_client()?, self.cosigner_url);
        let signed =
            wallet.sign_transaction(&accounts, transaction).await.map_err(convert_wallet_error)?;
        context.output.print_result(&signed, signed.encode_text())
    }
}

/// `KEY_ID`, `KEY_ID/m/0/1` or `NAMESPACE/NAME`. A name can contain `/`, so it takes no path.
#[derive(Clone, Debug)]
pub enum AccountReference {
    Account(Account),
    Key(KeyReference),
}

impl FromStr for AccountReference {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.split_once('/').is_some_and(|(start, _)| start.parse::<KeyId>().is_ok()) {
            true => Self::Account(text.parse()?),
            false => Self::Key(text.parse()?),
        })
    }
}

impl AccountReference {
    pub async fn resolve_account(&self, context: &Context) -> Result<Account> {
        match self {
            Self::Account(account) => Ok(account.clone()),
            Self::Key(reference) => reference.resolve_key_id(context).await.map(Account::from),
        }
    }
}

/// Returns an error with the exit code of `error`'s class.
pub fn convert_wallet_error(error: Error) -> anyhow::Error {
    match error {
        Error::Cluster(error) => error.into(),
        Error::InvalidInput(message) => anyhow!(message),
        _ => error.into(),
    }
}
