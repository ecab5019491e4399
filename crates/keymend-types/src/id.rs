//! Identifiers and digests.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use keymend_crypto::identity::PublicKey;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::encoding::{hash_parts, hex_array, parse_hex_array};

/// The identity of a node. It outlives the node's disk and machine.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct NodeId(pub u32);

impl NodeId {
    /// P10: returns the ID of a node whose first incarnation has `public_key`. Two hosts get the same
    /// one with a probability of 1e-9, and it fits a signed 32-bit integer.
    pub fn derive_from_key(public_key: &PublicKey) -> Self {
        const ID_COUNT: u32 = 1_000_000_000;
        let hash = u64::from_be_bytes(hash_parts("keymend/7/node-id", &[&public_key.0]));
        Self(ID_COUNT + (hash % u64::from(ID_COUNT)) as u32)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

macro_rules! define_byte_id {
    ($(#[$documentation:meta])* $name:ident, $length:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
        #[schema(value_type = String, format = "hex")]
        pub struct $name(#[serde(with = "hex_array")] pub [u8; $length]);

        impl Ord for $name {
            /// The order of the bytes. Comparing words avoids a call of `memcmp` per step of a lookup.
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                const { assert!($length % 8 == 0) };
                let (left, right) = (self.0.as_chunks().0, other.0.as_chunks().0);
                let mut index = 0;
                while index + 1 < left.len() && left[index] == right[index] {
                    index += 1;
                }
                u64::from_be_bytes(left[index]).cmp(&u64::from_be_bytes(right[index]))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(const_hex::const_encode::<$length, false>(&self.0).as_str())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                parse_hex_array(text).map(Self)
            }
        }
    };
}

define_byte_id!(
    /// The digest of a cluster's first change, which names its first operators.
    ClusterId, 16
);
define_byte_id!(
    /// The digest of the body of an operator-signed change.
    ChangeDigest, 16
);
define_byte_id!(
    /// The digest of a set of changes.
    StateDigest, 16
);
define_byte_id!(
    /// The digest of an approved (node ID, incarnation number, public key).
    IncarnationDigest, 16
);
define_byte_id!(
    /// Identifies one run of a node's process: the hash of a key that only this process has.
    BootId, 16
);
define_byte_id!(
    /// The digest of a dealing's plan and coordinator.
    DealingId, 32
);
define_byte_id!(
    /// The digest of the approval of an import.
    ImportId, 16
);
define_byte_id!(
    /// The digest of a recovery set.
    RecoverySetId, 16
);
define_byte_id!(
    /// The digest of a layout.
    LayoutDigest, 16
);
define_byte_id!(
    /// A value that a client chooses at random for each operation, and keeps across retries.
    RequestId, 16
);
define_byte_id!(
    /// The hash of a client and its request ID. The seed of a creation selects the key's holders.
    Seed, 16
);
define_byte_id!(
    /// The digest of a key record, which identifies one version of a key.
    RecordDigest, 32
);
define_byte_id!(
    /// A 16-byte placement seed and a 24-byte fingerprint of the key's public values.
    KeyId, 40
);

impl Seed {
    /// Derives the seed of a request. No node can influence it (L2).
    pub fn derive(client: &PublicKey, request_id: RequestId) -> Self {
        Self(hash_parts("keymend/1/seed", &[&client.0, &request_id.0]))
    }
}

impl KeyId {
    /// The lowest value, at which scans start.
    pub const MIN: Self = Self([0; 40]);
    /// The highest key ID.
    pub const MAX: Self = Self([0xff; 40]);

    /// Joins `seed` and `fingerprint`.
    pub fn new(seed: Seed, fingerprint: [u8; 24]) -> Self {
        let mut bytes = [0; 40];
        bytes[..16].copy_from_slice(&seed.0);
        bytes[16..].copy_from_slice(&fingerprint);
        Self(bytes)
    }

    /// Returns the placement seed.
    pub fn get_seed(&self) -> Seed {
        Seed(*self.0.first_chunk().expect("a key ID is longer than a seed"))
    }
}

/// A group of keys with common permissions: 1 to 32 characters from `a-z`, `0-9`, `-`, `_` and `.`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String)]
pub struct Namespace([u8; 32]);

impl Namespace {
    /// Returns the name.
    pub fn as_str(&self) -> &str {
        let length = self.0.iter().position(|byte| *byte == 0).unwrap_or(self.0.len());
        str::from_utf8(&self.0[..length]).expect("a namespace is ASCII")
    }

    /// Returns the name, padded with zero bytes, as hashes and signatures encode it.
    pub fn as_padded_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl FromStr for Namespace {
    type Err = ParseError;

    /// Converts uppercase letters to lowercase.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=32).contains(&text.len()) || !text.bytes().all(is_allowed) {
            return Err(ParseError::new(
                text,
                "a namespace of 1 to 32 letters, digits, '-', '_' or '.'".into(),
            ));
        }
        let mut bytes = [0; 32];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        bytes.make_ascii_lowercase();
        Ok(Self(bytes))
    }
}

impl fmt::Display for Namespace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Namespace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl Serialize for Namespace {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Namespace {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// A text is not a valid identifier.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {expected}, got {text:?}")]
pub struct ParseError {
    text: String,
    expected: String,
}

impl ParseError {
    pub(crate) fn new(text: &str, expected: String) -> Self {
        Self { text: crate::redact_secrets(&text.chars().take(160).collect::<String>()), expected }
    }
}
