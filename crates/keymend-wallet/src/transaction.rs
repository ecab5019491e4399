//! Unsigned and signed transactions, and their text forms.

use std::fmt;

use alloy_primitives::Address;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use keymend_api::{decode_free_form_json, decode_json, parse_hex};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::Value;

use crate::error::{Result, reject_field};
use crate::ethereum::EthereumRequest;

/// The longest input. A PSBT is large if it has the previous transaction of each input.
pub const MAX_TRANSACTION_BYTES: usize = 24 << 20;
/// The longest JSON body that carries a transaction.
pub const MAX_BODY_BYTES: usize = 2 * MAX_TRANSACTION_BYTES + (4 << 20);

const PSBT_MAGIC: &[u8] = b"psbt\xff";

/// The kinds of [`Transaction`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionFormat {
    /// An unsigned transaction in hex, or a JSON object as `eth_signTransaction` takes it.
    EthereumTransaction,
    /// EIP-712 typed data in JSON, as `eth_signTypedData_v4` takes it.
    TypedData,
    /// The bytes that `personal_sign` (EIP-191) prefixes.
    PersonalMessage,
    /// A version 0 PSBT: binary, base64 or hex.
    Psbt,
    /// A legacy or version 0 transaction in base64, with a slot for each signature.
    SolanaTransaction,
}

impl fmt::Display for TransactionFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Something to sign, in the encoding of its chain. [`crate::SigningPlan`] decodes it.
///
/// Its JSON form is an object with one field, whose name is the format: `{"psbt": "cHNidP8..."}`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transaction {
    /// An Ethereum transaction.
    Ethereum {
        /// The bytes whose Keccak-256 hash is signed.
        unsigned: Bytes,
        /// If present, the account must have this address.
        from: Option<Address>,
    },
    /// EIP-712 typed data.
    TypedData(Value),
    /// An EIP-191 message, without its prefix.
    PersonalMessage(Bytes),
    /// A binary PSBT.
    Psbt(Bytes),
    /// A Solana transaction in its wire format.
    Solana(Bytes),
}

impl Transaction {
    /// Parses the content of a file. Only a personal message is taken byte for byte.
    pub fn parse(format: TransactionFormat, content: &[u8]) -> Result<Self> {
        let reject_length =
            || reject_field(format, format!("it exceeds {MAX_TRANSACTION_BYTES} bytes"));
        // Clients encode a binary input themselves, so the limit applies to the decoded bytes.
        let is_encoded =
            matches!(format, TransactionFormat::Psbt) && !content.starts_with(PSBT_MAGIC);
        if content.len() > if is_encoded { MAX_BODY_BYTES } else { MAX_TRANSACTION_BYTES } {
            return Err(reject_length());
        }
        let read_text = || match str::from_utf8(content) {
            Ok(text) => Ok(text.trim_start_matches('\u{feff}').trim()),
            Err(_) => Err(reject_field(format, "expected UTF-8 text")),
        };
        // `base64` and `xxd -p` wrap their lines.
        let read_digits = || read_text().map(|text| text.split_whitespace().collect::<String>());
        let decode_hex = |text: &str| parse_hex(text).map_err(|error| reject_field(format, error));
        let decode_base64 = |text: &str| match BASE64_STANDARD.decode(text) {
            Ok(bytes) => Ok(Bytes::from(bytes)),
            Err(error) => Err(reject_field(format, format_args!("expected base64: {error}"))),
        };
        Ok(match format {
            TransactionFormat::EthereumTransaction if read_text()?.starts_with('{') => {
                let request = decode_json::<EthereumRequest>(content);
                request.map_err(|error| reject_field(format, error))?.build_transaction()?
            }
            TransactionFormat::EthereumTransaction => {
                Self::Ethereum { unsigned: decode_hex(&read_digits()?)?, from: None }
            }
            TransactionFormat::TypedData => Self::TypedData(
                decode_free_form_json(read_text()?.as_bytes())
                    .map_err(|error| reject_field(format, error))?,
            ),
            TransactionFormat::PersonalMessage => Self::PersonalMessage(content.to_vec().into()),
            TransactionFormat::Psbt if content.starts_with(PSBT_MAGIC) => {
                Self::Psbt(content.to_vec().into())
            }
            TransactionFormat::Psbt => {
                let bytes = match read_digits()? {
                    digits if digits.starts_with(['7', '0']) => decode_hex(&digits)?,
                    digits => decode_base64(&digits)?,
                };
                Self::Psbt(
                    Some(bytes)
                        .filter(|bytes| bytes.len() <= MAX_TRANSACTION_BYTES)
                        .ok_or_else(reject_length)?,
                )
            }
            TransactionFormat::SolanaTransaction => Self::Solana(decode_base64(&read_digits()?)?),
        })
    }

    /// Parses the JSON value of the field `format`. There, a personal message is in hex.
    pub fn from_json(format: TransactionFormat, value: Value) -> Result<Self> {
        match (format, value) {
            (TransactionFormat::PersonalMessage, Value::String(text)) => Ok(Self::PersonalMessage(
                parse_hex(&text).map_err(|error| reject_field(format, error))?,
            )),
            (_, Value::String(text)) => Self::parse(format, text.as_bytes()),
            (TransactionFormat::TypedData, value) => Ok(Self::TypedData(value)),
            (TransactionFormat::EthereumTransaction, value) => {
                EthereumRequest::from_json(value)?.build_transaction()
            }
            _ => Err(reject_field(format, "expected a string")),
        }
    }

    /// Returns the format.
    pub fn get_format(&self) -> TransactionFormat {
        match self {
            Self::Ethereum { .. } => TransactionFormat::EthereumTransaction,
            Self::TypedData(_) => TransactionFormat::TypedData,
            Self::PersonalMessage(_) => TransactionFormat::PersonalMessage,
            Self::Psbt(_) => TransactionFormat::Psbt,
            Self::Solana(_) => TransactionFormat::SolanaTransaction,
        }
    }
}

impl Serialize for Transaction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (format, mut map) = (self.get_format(), serializer.serialize_map(Some(1))?);
        match self {
            Self::TypedData(value) => map.serialize_entry(&format, value),
            Self::Ethereum { unsigned: bytes, .. }
            | Self::PersonalMessage(bytes)
            | Self::Psbt(bytes)
            | Self::Solana(bytes) => map.serialize_entry(&format, &encode_text(format, bytes)),
        }?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Transaction {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut fields = serde_json::Map::deserialize(deserializer)?.into_iter();
        let (Some((name, value)), None) = (fields.next(), fields.next()) else {
            return Err(de::Error::custom("expected one field, whose name is the format"));
        };
        let format = serde_json::from_value(name.into()).map_err(de::Error::custom)?;
        Self::from_json(format, value).map_err(de::Error::custom)
    }
}

/// The result of signing a [`Transaction`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTransaction {
    /// The format of the input.
    pub format: TransactionFormat,
    /// The transaction or PSBT with the new signatures. For a message, `r || s || v` with `v` 27 or 28.
    pub bytes: Vec<u8>,
    /// The ID by which the chain knows the transaction, once no missing signature can change it.
    pub transaction_id: Option<String>,
    /// For a PSBT that needs no further signer or finalizer, the argument of `sendrawtransaction`.
    pub raw_transaction: Option<Vec<u8>>,
}

impl SignedTransaction {
    pub(crate) fn new(format: TransactionFormat, bytes: Vec<u8>) -> Self {
        Self { format, bytes, transaction_id: None, raw_transaction: None }
    }

    /// Returns `bytes` as the chain's tools take them: base64, or for Ethereum hex with `0x`.
    pub fn encode_text(&self) -> String {
        encode_text(self.format, &self.bytes)
    }
}

impl Serialize for SignedTransaction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("signed", &self.encode_text())?;
        if let Some(transaction_id) = &self.transaction_id {
            map.serialize_entry("transaction_id", transaction_id)?;
        }
        if let Some(raw_transaction) = &self.raw_transaction {
            map.serialize_entry("raw_transaction", &const_hex::encode(raw_transaction))?;
        }
        map.end()
    }
}

fn encode_text(format: TransactionFormat, bytes: &[u8]) -> String {
    match format {
        TransactionFormat::Psbt | TransactionFormat::SolanaTransaction => {
            BASE64_STANDARD.encode(bytes)
        }
        _ => const_hex::encode_prefixed(bytes),
    }
}

/// Decodes `value`, with an error that names the field below `subject`.
pub(crate) fn decode_value<'de, T: Deserialize<'de>>(
    subject: impl fmt::Display,
    value: impl Deserializer<'de>,
) -> Result<T> {
    serde_path_to_error::deserialize(value).map_err(|error| reject_field(subject, error))
}
