//! Ether and ERC-20 transfers, allowances, permits, typed data and messages.

use alloy_consensus::Transaction;
use alloy_dyn_abi::{DynSolValue, TypedData};
use alloy_primitives::{Address, U256};
use keymend_wallet::ethereum::EthereumTransaction;
use serde_json::Value;

use super::{Effects, Movement, Payment};
use crate::asset::{Action, Asset, Chain};

/// `transfer(address,uint256)`
const TRANSFER: [u8; 4] = [0xa9, 0x05, 0x9c, 0xbb];
/// `transferFrom(address,address,uint256)`
const TRANSFER_FROM: [u8; 4] = [0x23, 0xb8, 0x72, 0xdd];
/// `approve(address,uint256)`
const APPROVE: [u8; 4] = [0x09, 0x5e, 0xa7, 0xb3];
/// `increaseAllowance(address,uint256)`
const INCREASE_ALLOWANCE: [u8; 4] = [0x39, 0x50, 0x93, 0x51];
/// EIP-2612.
const PERMIT_TYPE: &str =
    "Permit(address owner,address spender,uint256 value,uint256 nonce,uint256 deadline)";
/// An approver must be able to read a whole message.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

pub(super) fn decode_transaction(
    from: Address,
    transaction: &EthereumTransaction,
) -> Result<Payment, String> {
    match transaction {
        EthereumTransaction::Eip7702(_) => {
            return Err("no rule can allow type 4, which delegates accounts to contracts".into());
        }
        EthereumTransaction::Eip4844(_) => {
            return Err("no rule can allow type 3, with blobs".into());
        }
        _ => {}
    }
    // A rollup charges for each byte, beyond `gas` times the price.
    if transaction.access_list().is_some_and(|list| !list.is_empty()) {
        return Err("no rule can allow an accessList".into());
    }
    let to = transaction.to().ok_or("no rule can allow the creation of a contract")?;
    let movements = match (transaction.input().is_empty(), transaction.value()) {
        // This cancels a pending transaction.
        (true, _) if to == from => Vec::new(),
        (true, value) => vec![Movement::new(Action::Transfer, Asset::Native, to, value)],
        (false, U256::ZERO) => vec![decode_token_call(to, transaction.input()).ok_or(
            "data is not exactly an ERC-20 transfer, transferFrom, approve or increaseAllowance",
        )?],
        (false, _) => return Err("no rule can allow both value and data".into()),
    };
    Ok(Payment {
        chain: Chain::Ethereum { chain_id: transaction.chain_id().ok_or("chainId is missing")? },
        movements,
        fee: U256::from(transaction.gas_limit()) * U256::from(transaction.max_fee_per_gas()),
        description: format!("from {from}, nonce {}", transaction.nonce()),
    })
}

/// Refuses short and trailing data, which contracts interpret in different ways.
fn decode_token_call(contract: Address, data: &[u8]) -> Option<Movement> {
    let (selector, arguments) = data.split_first_chunk::<4>()?;
    let (action, recipient, amount) = match (*selector, arguments.as_chunks::<32>()) {
        (TRANSFER, ([recipient, amount], [])) | (TRANSFER_FROM, ([_, recipient, amount], [])) => {
            (Action::Transfer, recipient, amount)
        }
        (APPROVE | INCREASE_ALLOWANCE, ([spender, amount], [])) => {
            (Action::Approve, spender, amount)
        }
        _ => return None,
    };
    let recipient = recipient.strip_prefix(&[0; 12])?;
    Some(Movement::new(action, Asset::Erc20(contract), recipient, U256::from_be_bytes(*amount)))
}

pub(super) fn decode_typed_data(typed_data: &TypedData) -> Result<Effects, String> {
    let chain_id = typed_data.domain.chain_id.and_then(|chain_id| chain_id.try_into().ok());
    let chain =
        Chain::Ethereum { chain_id: chain_id.ok_or("domain.chainId is missing or too large")? };
    let contract =
        typed_data.domain.verifying_contract.ok_or("domain.verifyingContract is missing")?;
    let message = typed_data.coerce().map_err(|_| "message does not have the type primaryType")?;
    if typed_data.encode_type().is_ok_and(|encoding| encoding == PERMIT_TYPE)
        && let Some(
            [
                DynSolValue::Address(owner),
                DynSolValue::Address(spender),
                DynSolValue::Uint(value, _),
                DynSolValue::Uint(nonce, _),
                DynSolValue::Uint(deadline, _),
            ],
        ) = message.as_fixed_seq()
    {
        return Ok(Effects::Payment(Payment {
            chain,
            movements: vec![Movement::new(
                Action::Approve,
                Asset::Erc20(contract),
                spender,
                *value,
            )],
            fee: U256::ZERO,
            description: format!("permit of {owner}, nonce {nonce}, deadline {deadline}"),
        }));
    }
    let description = convert_value(&message).to_string();
    if description.len() > MAX_MESSAGE_BYTES {
        return Err(format!("message exceeds {MAX_MESSAGE_BYTES} bytes"));
    }
    let primary_type = typed_data.primary_type.clone();
    Ok(Effects::TypedData { chain, contract, primary_type, description })
}

/// Returns only the signed values. The request's JSON can have further fields to mislead an approver.
fn convert_value(value: &DynSolValue) -> Value {
    match value {
        DynSolValue::Bool(value) => (*value).into(),
        DynSolValue::Int(value, _) => value.to_string().into(),
        DynSolValue::Uint(value, _) => value.to_string().into(),
        DynSolValue::Address(value) => value.to_string().into(),
        DynSolValue::Function(value) => value.to_string().into(),
        DynSolValue::FixedBytes(word, size) => const_hex::encode_prefixed(&word[..*size]).into(),
        DynSolValue::Bytes(bytes) => const_hex::encode_prefixed(bytes).into(),
        DynSolValue::String(text) => text.as_str().into(),
        DynSolValue::Array(items) | DynSolValue::FixedArray(items) | DynSolValue::Tuple(items) => {
            items.iter().map(convert_value).collect()
        }
        DynSolValue::CustomStruct { prop_names, tuple, .. } => {
            prop_names.iter().cloned().zip(tuple.iter().map(convert_value)).collect()
        }
    }
}

pub(super) fn decode_message(message: &[u8]) -> Result<Effects, String> {
    match str::from_utf8(message) {
        // Smart accounts accept the personal signature of a transaction's hash.
        Ok(text) if text.len() != 32 && text.len() <= MAX_MESSAGE_BYTES => {
            Ok(Effects::Message(text.into()))
        }
        _ => Err(format!(
            "a personal message must be UTF-8 text of at most {MAX_MESSAGE_BYTES} bytes, and not of 32, like a hash"
        )),
    }
}
