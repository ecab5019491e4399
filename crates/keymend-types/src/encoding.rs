//! Encodings shared by identifiers, records and messages.

use keymend_crypto::identity::{PublicKey, Signature};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

/// Hashes `label`, a zero byte and `parts` with SHA-256, and keeps the first `N` bytes.
///
/// The caller keeps the encoding injective: parts have a fixed width or a length prefix.
pub fn hash_parts<const N: usize>(label: &str, parts: &[&[u8]]) -> [u8; N] {
    let mut hasher = Sha256::new_with_prefix(label).chain_update([0]);
    for part in parts {
        hasher.update(part);
    }
    *hasher.finalize().first_chunk().expect("N is at most 32")
}

/// Hashes the binary encoding of `value`. Only nodes compute such digests.
pub fn hash_value<const N: usize>(label: &str, value: &impl Serialize) -> [u8; N] {
    hash_parts(label, &[&encode_value(value)])
}

/// Returns the binary encoding of `value`.
pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("protocol types have no unsupported serde shapes")
}

/// Decodes the result of [`encode_value`].
pub fn decode_value<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes_exact(bytes).ok()
}

/// C1: decodes JSON, and fails on a field that `T` would ignore.
pub fn decode_json_strictly<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> serde_json::Result<T> {
    let (mut deserializer, mut unknown_field) = (serde_json::Deserializer::from_slice(bytes), None);
    let value = serde_ignored::deserialize(&mut deserializer, |path| {
        unknown_field.get_or_insert_with(|| path.to_string());
    })?;
    deserializer.end()?;
    match unknown_field {
        Some(path) => Err(serde_json::Error::custom(format!("unknown field {path:?}"))),
        None => Ok(value),
    }
}

/// C3: implements serde for enums with `#[serde(remote = "Self")]`, so that JSON which matches no
/// variant becomes `Unknown`. `#[serde(other)]` does that only for variants without fields.
macro_rules! implement_open_enum {
    ($($name:ty),*) => {$(
        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                Self::serialize(self, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if !deserializer.is_human_readable() {
                    return Self::deserialize(deserializer);
                }
                let value = serde_json::Value::deserialize(deserializer)?;
                Ok(Self::deserialize(value).unwrap_or(Self::Unknown))
            }
        }
    )*};
}
pub(crate) use implement_open_enum;

/// A value that is a fixed number of bytes.
pub trait ByteArray<const N: usize> {
    /// Wraps `bytes`.
    fn from_array(bytes: [u8; N]) -> Self;
    /// Returns the bytes.
    fn as_array(&self) -> &[u8; N];
}

impl<const N: usize> ByteArray<N> for [u8; N] {
    fn from_array(bytes: [u8; N]) -> Self {
        bytes
    }

    fn as_array(&self) -> &[u8; N] {
        self
    }
}

impl ByteArray<32> for PublicKey {
    fn from_array(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    fn as_array(&self) -> &[u8; 32] {
        &self.0
    }
}

impl ByteArray<64> for Signature {
    fn from_array(bytes: [u8; 64]) -> Self {
        Self(bytes)
    }

    fn as_array(&self) -> &[u8; 64] {
        &self.0
    }
}

/// Serde adapter for a [`ByteArray`]: hex in text formats and raw bytes in binary formats.
pub mod hex_array {
    use super::*;

    /// Writes lowercase hex or raw bytes.
    pub fn serialize<const N: usize, S: Serializer>(
        value: &impl ByteArray<N>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(const_hex::const_encode::<N, false>(value.as_array()).as_str())
        } else {
            serializer.serialize_bytes(value.as_array())
        }
    }

    /// Reads raw bytes, or hex in either case, with or without `0x`.
    pub fn deserialize<'de, const N: usize, T: ByteArray<N>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if deserializer.is_human_readable() {
            parse_hex_array(&String::deserialize(deserializer)?)
                .map(T::from_array)
                .map_err(D::Error::custom)
        } else {
            serde_bytes::deserialize(deserializer).map(T::from_array)
        }
    }
}

/// Parses exactly `N` bytes of hex in either case, with or without `0x`.
pub fn parse_hex_array<const N: usize>(text: &str) -> Result<[u8; N], crate::ParseError> {
    let text = text.trim();
    const_hex::decode_to_array(text.strip_prefix("0X").unwrap_or(text))
        .map_err(|_| crate::ParseError::new(text, format!("{} hex digits", 2 * N)))
}
