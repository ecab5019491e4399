//! What a transaction can do to the funds of its signers, in terms that no chain owns.
//!
//! A decoder either accounts for every part of a transaction, or returns the reason for a denial.
//! It counts each transfer whoever pays it, because another request could add that payer's signature.

mod bitcoin;
mod ethereum;
mod solana;

use alloy_primitives::{Address, U256};
use keymend_wallet::{Account, DecodedTransaction};
pub(crate) use solana::derive_token_account;

use crate::asset::{Action, Asset, Chain};

#[derive(Debug)]
pub(crate) enum Effects {
    Payment(Payment),
    /// The text of a personal message.
    Message(String),
    /// Typed data other than a permit.
    TypedData {
        chain: Chain,
        contract: Address,
        primary_type: String,
        description: String,
    },
}

#[derive(Debug)]
pub(crate) struct Payment {
    pub(crate) chain: Chain,
    pub(crate) movements: Vec<Movement>,
    /// An upper bound, in the smallest unit of the native asset.
    pub(crate) fee: U256,
    /// Distinguishes the transaction from another one with the same movements.
    pub(crate) description: String,
}

#[derive(Debug)]
pub(crate) struct Movement {
    pub(crate) action: Action,
    pub(crate) asset: Asset,
    /// An Ethereum or Solana address, or a Bitcoin output script.
    pub(crate) recipient: Vec<u8>,
    pub(crate) amount: U256,
    /// The account of the request that alone controls a Bitcoin `recipient`.
    pub(crate) owner: Option<Account>,
}

impl Movement {
    fn new(action: Action, asset: Asset, recipient: impl AsRef<[u8]>, amount: U256) -> Self {
        Self { action, asset, recipient: recipient.as_ref().into(), amount, owner: None }
    }
}

/// Returns the effects of `transaction`, or why they are unknown.
pub(crate) fn list_effects(transaction: &DecodedTransaction) -> Result<Effects, String> {
    match transaction {
        DecodedTransaction::Ethereum { from, transaction } => {
            ethereum::decode_transaction(*from, transaction).map(Effects::Payment)
        }
        DecodedTransaction::TypedData(typed_data) => ethereum::decode_typed_data(typed_data),
        DecodedTransaction::PersonalMessage(message) => ethereum::decode_message(message),
        DecodedTransaction::Psbt(transaction) => {
            bitcoin::decode_transaction(transaction).map(Effects::Payment)
        }
        DecodedTransaction::Solana(transaction) => {
            solana::decode_message(&transaction.message).map(Effects::Payment)
        }
    }
}
