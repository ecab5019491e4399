//! Ethereum transactions, typed data and addresses.

mod request;
mod typed_data;

use alloy_consensus::transaction::RlpEcdsaEncodableTx;
use alloy_consensus::{EthereumTypedTransaction, SignableTransaction, Transaction as _, TxEip4844};
pub use alloy_dyn_abi::TypedData;
use alloy_primitives::{Address, B256, Signature, keccak256};
use bitcoin::secp256k1::PublicKey;
use keymend_api::quote_value;
use keymend_client::{Scheme, SignatureOutput};
pub use request::{EthereumRequest, Quantity};
pub(crate) use typed_data::decode_typed_data;

use crate::error::{Result, reject_field};
use crate::{AccountKey, SignedTransaction, TransactionFormat};

const FORMAT: TransactionFormat = TransactionFormat::EthereumTransaction;

/// An unsigned transaction of type 0 to 4.
pub type EthereumTransaction = EthereumTypedTransaction<TxEip4844>;

/// Returns the address of an `ecdsa-secp256k1` account.
pub fn derive_address(key: &AccountKey) -> Result<Address> {
    key.check_scheme("Ethereum", &[Scheme::EcdsaSecp256k1])?;
    let public_key = PublicKey::from_slice(&key.derive_public_key()?)
        .map_err(|error| reject_field("group_public_key", error))?;
    Ok(Address::from_raw_public_key(&public_key.serialize_uncompressed()[1..]))
}

/// Parses an address. One with letters of both cases must have the checksum of EIP-55.
pub fn parse_address(text: &str) -> Result<Address, String> {
    let digits = text.trim().strip_prefix("0X").unwrap_or(text.trim());
    let digits = digits.strip_prefix("0x").unwrap_or(digits);
    let address: Address = (digits.parse().ok().filter(|_| digits.len() == 40))
        .ok_or_else(|| format!("{} is not an address of 40 hex digits", quote_value(text)))?;
    let has_checksum = digits.contains(char::is_lowercase) && digits.contains(char::is_uppercase);
    if has_checksum && address.to_checksum(None)[2..] != *digits {
        return Err(format!("0x{digits} has a wrong EIP-55 checksum"));
    }
    Ok(address)
}

/// Returns the transaction whose signing payload is exactly `unsigned`, and its digest.
pub(crate) fn decode_transaction(unsigned: &[u8]) -> Result<(EthereumTransaction, B256)> {
    let reject_encoding = |problem: &dyn std::fmt::Display| {
        reject_field(
            FORMAT,
            format_args!("expected an unsigned transaction of type 0 to 4: {problem}"),
        )
    };
    let transaction = EthereumTransaction::decode_unsigned(&mut &unsigned[..])
        .map_err(|error| reject_encoding(&error))?;
    // The decoder ignores trailing bytes, and takes the `v` of a signed transaction as its chain ID.
    if transaction.encoded_for_signing() != unsigned {
        return Err(reject_encoding(&"it is signed, has trailing bytes or is not canonical"));
    }
    if transaction.chain_id().is_none_or(|chain_id| chain_id == 0) {
        return Err(reject_field(FORMAT, "chainId is missing, so every chain would execute it"));
    }
    Ok((transaction, keccak256(unsigned)))
}

pub(crate) fn encode_signed(
    transaction: &EthereumTransaction,
    output: &SignatureOutput,
) -> SignedTransaction {
    let mut bytes = Vec::new();
    transaction.eip2718_encode(&convert_signature(output), &mut bytes);
    let transaction_id = Some(keccak256(&bytes).to_string());
    SignedTransaction { transaction_id, ..SignedTransaction::new(FORMAT, bytes) }
}

pub(crate) fn convert_signature(output: &SignatureOutput) -> Signature {
    Signature::from_bytes_and_parity(&output.signature, output.recovery_id == Some(1))
}
