//! The transaction object of Ethereum's JSON-RPC.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEip2930, TxLegacy};
use alloy_primitives::{Address, B256, Bytes, TxKind, U256};
use keymend_api::{Hex, quote_value};
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::Value;

use super::{EthereumTransaction, FORMAT, parse_address};
use crate::Transaction;
use crate::error::{Result, reject_field};
use crate::transaction::decode_value;

/// The parameter of `eth_signTransaction`, for the types 0 to 2. An unknown field is an error.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields, default)]
#[allow(missing_docs, reason = "Ethereum's execution API specifies the fields")]
pub struct EthereumRequest {
    #[serde(deserialize_with = "deserialize_address")]
    pub from: Option<Address>,
    #[serde(deserialize_with = "deserialize_address")]
    pub to: Option<Address>,
    #[serde(rename = "type")]
    pub transaction_type: Option<Quantity>,
    pub chain_id: Option<Quantity>,
    pub nonce: Option<Quantity>,
    #[serde(alias = "gasLimit")]
    pub gas: Option<Quantity>,
    pub gas_price: Option<Quantity>,
    pub max_fee_per_gas: Option<Quantity>,
    pub max_priority_fee_per_gas: Option<Quantity>,
    pub value: Option<Quantity>,
    #[serde(deserialize_with = "deserialize_bytes")]
    pub data: Option<Bytes>,
    #[serde(deserialize_with = "deserialize_bytes")]
    pub input: Option<Bytes>,
    access_list: Option<Vec<AccessListItem>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct AccessListItem {
    address: Address,
    storage_keys: Vec<B256>,
}

impl EthereumRequest {
    /// Decodes `value`, with an error that names the field.
    pub fn from_json(value: Value) -> Result<Self> {
        decode_value(FORMAT, value)
    }

    /// Returns the JSON object without its absent fields.
    pub fn to_json(&self) -> Value {
        let mut value = serde_json::json!(self);
        value.as_object_mut().into_iter().for_each(|map| map.retain(|_, value| !value.is_null()));
        value
    }

    /// Returns whether the transaction has `gasPrice` instead of the fees of EIP-1559.
    pub fn uses_gas_price(&self) -> bool {
        self.transaction_type.map_or(self.gas_price.is_some(), |value| value.0 < U256::from(2))
    }

    /// Returns whether it has the chain ID, the nonce, the gas and the fees.
    pub fn is_complete(&self) -> bool {
        let fee = match self.uses_gas_price() {
            true => self.gas_price,
            false => self.max_fee_per_gas.and(self.max_priority_fee_per_gas),
        };
        [self.chain_id, self.nonce, self.gas, fee].iter().all(Option::is_some)
    }

    /// Encodes the transaction. Only `from`, `to`, `type`, `value`, `data` and `accessList` are optional.
    pub fn build_transaction(&self) -> Result<Transaction> {
        let reject = |problem: &str| Err(reject_field(FORMAT, problem));
        let input = match (&self.data, &self.input) {
            (Some(data), Some(input)) if data != input => return reject("data and input differ"),
            (data, input) => data.as_ref().or(input.as_ref()).cloned().unwrap_or_default(),
        };
        if self.to.is_none() && input.is_empty() {
            return reject("to is missing, and there is no data to create a contract from");
        }
        let has_dynamic_fee = self.max_fee_per_gas.or(self.max_priority_fee_per_gas).is_some();
        if if self.uses_gas_price() { has_dynamic_fee } else { self.gas_price.is_some() } {
            return reject(
                "type 0 and 1 take only gasPrice, and type 2 only maxFeePerGas and maxPriorityFeePerGas",
            );
        }
        if let (Some(Quantity(max_fee)), Some(Quantity(priority_fee))) =
            (self.max_fee_per_gas, self.max_priority_fee_per_gas)
            && priority_fee > max_fee
        {
            return reject("maxPriorityFeePerGas exceeds maxFeePerGas, which no chain accepts");
        }
        let chain_id = require_quantity("chainId", self.chain_id)?;
        let nonce = require_quantity("nonce", self.nonce)?;
        let gas_limit = require_quantity("gas", self.gas)?;
        let (to, value) = (TxKind::from(self.to), self.value.unwrap_or_default().0);
        let mut access_list = TxEip2930::default().access_list;
        for AccessListItem { address, storage_keys } in self.access_list.iter().flatten() {
            access_list.0.push(Default::default());
            let item = access_list.0.last_mut().expect("it was just pushed");
            (item.address, item.storage_keys) = (*address, storage_keys.clone());
        }
        let default_type =
            if self.uses_gas_price() { self.access_list.is_some().into() } else { 2 };
        let transaction_type: u8 = match self.transaction_type {
            None => default_type,
            quantity => require_quantity("type", quantity)?,
        };
        let get_gas_price = || require_quantity("gasPrice", self.gas_price);
        let transaction: EthereumTransaction = match transaction_type {
            0 if !access_list.is_empty() => return reject("type 0 has no accessList"),
            0 => {
                let (chain_id, gas_price) = (Some(chain_id), get_gas_price()?);
                TxLegacy { chain_id, nonce, gas_price, gas_limit, to, value, input }.into()
            }
            1 => {
                let gas_price = get_gas_price()?;
                TxEip2930 { chain_id, nonce, gas_price, gas_limit, to, value, access_list, input }
                    .into()
            }
            2 => TxEip1559 {
                chain_id,
                nonce,
                gas_limit,
                max_fee_per_gas: require_quantity("maxFeePerGas", self.max_fee_per_gas)?,
                max_priority_fee_per_gas: require_quantity(
                    "maxPriorityFeePerGas",
                    self.max_priority_fee_per_gas,
                )?,
                to,
                value,
                access_list,
                input,
            }
            .into(),
            _ => return reject("type is not 0, 1 or 2; pass other types in hex"),
        };
        let unsigned = transaction.encoded_for_signing().into();
        Ok(Transaction::Ethereum { unsigned, from: self.from })
    }
}

fn require_quantity<T: TryFrom<U256>>(field: &str, quantity: Option<Quantity>) -> Result<T> {
    let Quantity(value) =
        quantity.ok_or_else(|| reject_field(FORMAT, format!("{field} is missing")))?;
    value.try_into().map_err(|_| reject_field(FORMAT, format!("{field} {value} is too large")))
}

/// An unsigned integer: a JSON integer below 2^64, or a string in decimal or in hex with `0x`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Quantity(pub U256);

impl<'de> Deserialize<'de> for Quantity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = match Value::deserialize(deserializer)? {
            Value::String(text) => text,
            value => value.to_string(),
        };
        let (digits, radix) = match text.trim().split_at_checked(2) {
            Some(("0x" | "0X", digits)) => (digits, 16),
            _ => (text.trim(), 10),
        };
        let has_only_digits = !digits.is_empty() && digits.chars().all(|c| c.is_digit(radix));
        let value = U256::from_str_radix(digits, radix.into()).ok().filter(|_| has_only_digits);
        value.map(Self).ok_or_else(|| {
            de::Error::custom(format_args!(
                "{} is not an integer below 2^64, or a string with a decimal or 0x integer below 2^256",
                quote_value(&text)
            ))
        })
    }
}

fn deserialize_address<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Address>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    text.map(|text| parse_address(&text).map_err(de::Error::custom)).transpose()
}

fn deserialize_bytes<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Bytes>, D::Error> {
    Ok(Option::<Hex>::deserialize(deserializer)?.map(|Hex(bytes)| bytes.into()))
}
