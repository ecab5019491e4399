//! What clients sent and received. Times are milliseconds since the start of the load.

use std::collections::HashMap;

use keymend_crypto::{Commitments, PointBytes, Scheme};
use keymend_protocol::KeyId;
use keymend_protocol::cluster::Holders;
use keymend_protocol::encoding::hex_array;
use keymend_protocol::key::{KeyRecord, VersionId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::derivation::DerivationPath;
use crate::scenario::Operation;

/// Every confirmed key and every request of a run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// The keys in order of confirmation. A [`KeyIndex`] indexes this list.
    pub keys: Vec<Key>,
    /// The number of keys that were created before the load.
    pub initial_key_count: usize,
    /// The requests in order of their scheduled time.
    pub requests: Vec<Request>,
}

/// An index into [`History::keys`].
pub type KeyIndex = usize;

/// One version of a key, as a response described it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Key {
    pub id: KeyId,
    pub scheme: Scheme,
    pub version: VersionId,
    pub holders: Holders,
    pub commitments: Commitments,
    pub public_key: PointBytes,
    #[serde(with = "hex_array")]
    pub chain_code: [u8; 32],
}

/// One request of a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub operation: Operation,
    /// Whether the request may fail or be late.
    pub is_best_effort: bool,
    /// From the scheduled send time to the last item's result.
    pub interval: Interval,
    pub items: Vec<Item>,
}

/// One item of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Item {
    /// `None` only for a creation that failed.
    pub key: Option<KeyIndex>,
    pub scheme: Scheme,
    /// Empty unless the operation is `sign`.
    pub message: Message,
    pub path: Option<DerivationPath>,
    pub outcome: Outcome,
}

/// The result of an item.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Signature(#[serde(with = "hex_array")] [u8; 64]),
    Key(Box<Key>),
    Error(String),
    /// The SDK returned neither a result nor an error.
    Hung,
}

/// A pseudorandom message, stored as its seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub seed: u64,
    pub length: usize,
}

/// A closed interval of time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub start_ms: f64,
    pub end_ms: f64,
}

impl History {
    /// Maps each key ID to its index.
    pub fn index_keys(&self) -> HashMap<KeyId, KeyIndex> {
        self.keys.iter().enumerate().map(|(index, key)| (key.id, index)).collect()
    }

    /// Returns the history of only `requests` and their keys.
    pub fn select_requests(&self, mut requests: Vec<Request>) -> Self {
        let (mut keys, mut indexes) = (Vec::new(), HashMap::new());
        let items = requests.iter_mut().flat_map(|request| &mut request.items);
        for index in items.filter_map(|item| item.key.as_mut()) {
            *index = *indexes.entry(*index).or_insert_with(|| {
                keys.push(self.keys[*index].clone());
                keys.len() - 1
            });
        }
        Self { keys, initial_key_count: 0, requests }
    }

    /// Returns the items of `operation`, each with its request.
    pub fn list_items(&self, operation: Operation) -> impl Iterator<Item = (&Request, &Item)> {
        let requests = self.requests.iter().filter(move |request| request.operation == operation);
        requests.flat_map(|request| request.items.iter().map(move |item| (request, item)))
    }
}

impl From<&KeyRecord> for Key {
    fn from(record: &KeyRecord) -> Self {
        Self {
            id: record.key_id,
            scheme: record.descriptor.scheme,
            version: record.compute_version_id(),
            holders: record.holders,
            commitments: record.commitments,
            public_key: record.descriptor.public_key,
            chain_code: record.descriptor.chain_code,
        }
    }
}

impl Item {
    /// Returns the public key under which the signature of this item on `key` must verify.
    pub fn derive_public_key(&self, key: &Key) -> Option<PointBytes> {
        self.path.map_or(Some(key.public_key), |path| path.derive_public_key(key))
    }
}

impl Outcome {
    /// Returns the error, unless the item succeeded.
    pub fn get_error(&self) -> Option<&str> {
        match self {
            Self::Signature(_) | Self::Key(_) => None,
            Self::Error(message) => Some(message),
            Self::Hung => Some("the request did not end"),
        }
    }
}

impl Message {
    /// Returns the bytes.
    pub fn generate_bytes(self) -> Vec<u8> {
        let mut bytes = vec![0; self.length];
        Xoshiro256PlusPlus::seed_from_u64(self.seed).fill_bytes(&mut bytes);
        bytes
    }
}

impl Interval {
    /// Creates an interval. Without `end_ms`, it never ends.
    pub fn new(start_ms: f64, end_ms: impl Into<Option<f64>>) -> Self {
        Self { start_ms, end_ms: end_ms.into().unwrap_or(f64::INFINITY) }
    }

    /// Returns whether the intervals have a common instant.
    pub fn overlaps(self, other: Self) -> bool {
        self.start_ms <= other.end_ms && other.start_ms <= self.end_ms
    }

    /// Returns the duration.
    pub fn get_length_ms(self) -> f64 {
        self.end_ms - self.start_ms
    }
}
