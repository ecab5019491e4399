//! What the cluster must sign for a transaction, and how the signatures complete it.

use alloy_primitives::{Address, B256, eip191_hash_message};
use bytes::Bytes;
use keymend_client::{Payload, SignArguments, SignatureOutput, Tweak};
use keymend_types::api::MAX_BATCH_SIZE;

use crate::error::{Result, reject_field};
use crate::ethereum::{self, EthereumTransaction, TypedData};
use crate::psbt::BitcoinTransaction;
use crate::solana::SolanaTransaction;
use crate::{AccountKey, SignedTransaction, Transaction, TransactionFormat};

/// A decoded transaction with its signing requests. Equal inputs give equal requests.
#[derive(Debug)]
pub struct SigningPlan {
    /// The content that the signatures cover.
    pub transaction: DecodedTransaction,
    /// 1 to 4,096 requests.
    pub arguments: Vec<SignArguments>,
}

/// The content of a [`Transaction`].
#[derive(Debug)]
#[allow(missing_docs, reason = "the variants are those of `Transaction`")]
pub enum DecodedTransaction {
    Ethereum { from: Address, transaction: Box<EthereumTransaction> },
    TypedData(Box<TypedData>),
    PersonalMessage(Bytes),
    Psbt(Box<BitcoinTransaction>),
    Solana(Box<SolanaTransaction>),
}

impl SigningPlan {
    /// Decodes `transaction`, and computes what each of `keys` signs.
    pub fn new(keys: &[AccountKey], transaction: &Transaction) -> Result<Self> {
        let format = transaction.get_format();
        let select_account = || match keys {
            [key] => Ok((key, ethereum::derive_address(key)?)),
            _ => Err(reject_field(format, format!("expected 1 account, not {}", keys.len()))),
        };
        let plan_digest = |digest: B256| -> Result<_> {
            let (key, _) = select_account()?;
            Ok(vec![key.account.build_arguments(Payload::Digest(digest.0), Tweak::None)])
        };
        let (arguments, transaction) = match transaction {
            Transaction::Ethereum { unsigned, from: expected } => {
                let (key, from) = select_account()?;
                if let Some(expected) = expected.filter(|expected| *expected != from) {
                    let problem = format!("from is {expected}, but the account is {from}");
                    return Err(reject_field(format, problem));
                }
                let (transaction, digest) = ethereum::decode_transaction(unsigned)?;
                (
                    vec![key.account.build_arguments(Payload::Digest(digest.0), Tweak::None)],
                    DecodedTransaction::Ethereum { from, transaction: Box::new(transaction) },
                )
            }
            Transaction::TypedData(value) => {
                let (typed_data, digest) = ethereum::decode_typed_data(value)?;
                (plan_digest(digest)?, DecodedTransaction::TypedData(Box::new(typed_data)))
            }
            Transaction::PersonalMessage(message) => (
                plan_digest(eip191_hash_message(message))?,
                DecodedTransaction::PersonalMessage(message.clone()),
            ),
            Transaction::Psbt(bytes) => {
                let (transaction, arguments) = BitcoinTransaction::plan_signatures(keys, bytes)?;
                (arguments, DecodedTransaction::Psbt(Box::new(transaction)))
            }
            Transaction::Solana(bytes) => {
                let (transaction, arguments) = SolanaTransaction::plan_signatures(keys, bytes)?;
                (arguments, DecodedTransaction::Solana(Box::new(transaction)))
            }
        };
        if !(1..=MAX_BATCH_SIZE).contains(&arguments.len()) {
            let count = arguments.len();
            let problem = format!("it needs {count} signatures; expected 1 to {MAX_BATCH_SIZE}");
            return Err(reject_field(format, problem));
        }
        Ok(Self { transaction, arguments })
    }

    /// Completes the transaction with the verified result of each of [`Self::arguments`].
    ///
    /// # Panics
    ///
    /// Panics if `outputs` are not those results.
    pub fn insert_signatures(self, outputs: &[SignatureOutput]) -> SignedTransaction {
        assert_eq!(outputs.len(), self.arguments.len(), "each request has one output");
        let encode_message_signature = |format| {
            SignedTransaction::new(format, ethereum::convert_signature(&outputs[0]).into())
        };
        match self.transaction {
            DecodedTransaction::Ethereum { transaction, .. } => {
                ethereum::encode_signed(&transaction, &outputs[0])
            }
            DecodedTransaction::TypedData(_) => {
                encode_message_signature(TransactionFormat::TypedData)
            }
            DecodedTransaction::PersonalMessage(_) => {
                encode_message_signature(TransactionFormat::PersonalMessage)
            }
            DecodedTransaction::Psbt(transaction) => transaction.insert_signatures(outputs),
            DecodedTransaction::Solana(transaction) => transaction.insert_signatures(outputs),
        }
    }
}
