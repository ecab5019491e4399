//! EIP-712 typed data.

use std::collections::HashMap;

use alloy_dyn_abi::{DynSolType, Resolver, TypedData};
use alloy_primitives::{B256, keccak256};
use keymend_api::quote_value;
use serde::Deserialize;
use serde_json::{Map, Value};

use super::{Quantity, parse_address};
use crate::TransactionFormat;
use crate::error::{Result, reject_field};
use crate::transaction::decode_value;

const FORMAT: TransactionFormat = TransactionFormat::TypedData;
const DOMAIN_TYPE: &str = "EIP712Domain";

/// The library's own decoder ignores unknown fields, and its errors name no field.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct TypedDataBody {
    domain: DomainBody,
    types: Resolver,
    primary_type: String,
    #[serde(default)]
    message: Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct DomainBody {
    name: Option<String>,
    version: Option<String>,
    chain_id: Option<Quantity>,
    verifying_contract: Option<String>,
    salt: Option<B256>,
}

/// Returns the typed data and its digest.
pub(crate) fn decode_typed_data(value: &Value) -> Result<(TypedData, B256)> {
    let TypedDataBody { domain, types, primary_type, message } = decode_value(FORMAT, value)?;
    let reject = |field: &str, problem: &dyn std::fmt::Display| {
        reject_field(format_args!("{FORMAT}: {field}"), problem)
    };
    if let salt @ Value::String(_) = &value["domain"]["salt"] {
        check_value(&DynSolType::FixedBytes(32), salt)
            .map_err(|(_, problem)| reject("domain.salt", &problem))?;
    }
    let contract = domain.verifying_contract.map(|text| parse_address(&text)).transpose();
    let typed_data = TypedData {
        domain: alloy_dyn_abi::Eip712Domain::new(
            domain.name.map(Into::into),
            domain.version.map(Into::into),
            domain.chain_id.map(|quantity| quantity.0),
            contract.map_err(|error| reject("domain.verifyingContract", &error))?,
            domain.salt,
        ),
        resolver: types,
        primary_type,
        message: message.into(),
    };
    let domain_separator = match value["types"].get(DOMAIN_TYPE) {
        Some(_) => hash_declared_domain(&typed_data)
            .map_err(|problem| reject("types.EIP712Domain", &problem))?,
        None => typed_data.domain.separator(),
    };
    let mut signed_bytes = [&[0x19, 1][..], &domain_separator[..]].concat();
    if typed_data.primary_type != DOMAIN_TYPE {
        let message_type = typed_data.resolver.resolve(&typed_data.primary_type);
        let message_type = message_type.map_err(|error| reject("types or primaryType", &error))?;
        check_value(&message_type, &typed_data.message)
            .map_err(|(path, problem)| reject(&format!("message{path}"), &problem))?;
        signed_bytes.extend(typed_data.hash_struct().map_err(|error| reject("message", &error))?);
    }
    Ok((typed_data, keccak256(signed_bytes)))
}

/// Hashes the fields of `domain` in their declared order. A co-signer must see no unsigned field.
fn hash_declared_domain(TypedData { domain, resolver, .. }: &TypedData) -> Result<B256, String> {
    fn list_fields(encoding: &str) -> Vec<&str> {
        encoding.split(['(', ',', ')']).skip(1).filter(|field| !field.is_empty()).collect()
    }
    let declared = resolver.encode_type(DOMAIN_TYPE).map_err(|error| error.to_string())?;
    let (actual, words) = (domain.encode_type(), domain.encode_data());
    let mut words: HashMap<_, _> = list_fields(&actual).into_iter().zip(words.chunks(32)).collect();
    let ordered: Option<Vec<_>> =
        list_fields(&declared).iter().map(|field| words.remove(field)).collect();
    let ordered = ordered.filter(|_| words.is_empty());
    let ordered =
        ordered.ok_or_else(|| format!("it declares {declared}, but domain has {actual}"))?;
    Ok(keccak256([&keccak256(&declared)[..], &ordered.concat()].concat()))
}

/// Returns the path of the first invalid field of `value`, and its problem.
fn check_value(expected: &DynSolType, value: &Value) -> Result<(), (String, String)> {
    match (expected, value) {
        (DynSolType::CustomStruct { prop_names, tuple, .. }, Value::Object(fields)) => {
            prop_names.iter().zip(tuple).try_for_each(|(name, expected)| {
                check_value(expected, fields.get(name).unwrap_or(&Value::Null))
                    .map_err(|(path, problem)| (format!(".{name}{path}"), problem))
            })
        }
        (
            DynSolType::Array(expected) | DynSolType::FixedArray(expected, _),
            Value::Array(items),
        ) => items.iter().enumerate().try_for_each(|(index, item)| {
            check_value(expected, item)
                .map_err(|(path, problem)| (format!("[{index}]{path}"), problem))
        }),
        (_, Value::Null) => Err((String::new(), "it is missing".into())),
        (DynSolType::Address, Value::String(text)) => {
            parse_address(text).map(drop).map_err(|problem| (String::new(), problem))
        }
        // Other libraries read a string without the prefix as UTF-8 text.
        (DynSolType::Bytes | DynSolType::FixedBytes(_), Value::String(text))
            if !text.is_empty() && !text.starts_with("0x") =>
        {
            Err((String::new(), format!("{} is not hex with the prefix 0x", quote_value(text))))
        }
        // ethers reads the string "false" as true.
        (DynSolType::Bool, Value::String(_)) => {
            Err((String::new(), "it is a string; expected true or false".into()))
        }
        _ => {
            let is_integer = matches!(expected, DynSolType::Int(_) | DynSolType::Uint(_));
            if expected.coerce_json(value).is_ok() && !(is_integer && lacks_digits(value)) {
                return Ok(());
            }
            let advice = if is_integer { "; write integers above 2^64 as strings" } else { "" };
            let value = quote_value(&value.to_string());
            Err((String::new(), format!("{value} does not have the type {expected}{advice}")))
        }
    }
}

/// Returns whether `value` is a string with at most a sign, a radix prefix and separators.
///
/// The library reads such a string as the integer 0.
fn lacks_digits(value: &Value) -> bool {
    value.as_str().is_some_and(|text| {
        let unsigned = text.replace(['+', '-', '_'], "").to_ascii_lowercase();
        ["", "0x", "0o", "0b"].contains(&unsigned.as_str())
    })
}
