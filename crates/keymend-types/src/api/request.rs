//! Client requests and their signatures (T4).
//!
//! A client signs the Merkle root of a batch of items. Each item then travels with its own proof,
//! so a signer verifies one item without the rest of the batch. A single request is a batch of one.

use bytes::Bytes;
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_parts;
use crate::key::encode_scheme;
use crate::{ClusterId, KeyId, Namespace, NodeId, RequestId, Seed};

/// The most items in one batch.
pub const MAX_BATCH_SIZE: usize = 4096;
/// The longest message that can be signed.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;
/// The most keys in one page.
pub const MAX_PAGE_SIZE: u32 = 10_000;
/// How far an expiry may lie in the future.
pub const MAX_EXPIRY_MS: u64 = 300_000;
/// The most co-signatures of one batch.
pub const MAX_COSIGNATURE_COUNT: usize = 16;

const REQUEST_LABEL: &[u8] = b"keymend/1/request\0";
const COSIGNATURE_LABEL: &[u8] = b"keymend/1/cosignature\0";

/// One operation with the proof that a client requested it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// What the client requested.
    pub item: Item,
    /// The client's signature of the item's batch.
    pub authorization: Authorization,
    /// The sibling hashes from the item to the batch's root.
    pub proof: Vec<serde_bytes::ByteArray<32>>,
    /// T9: the co-signers' signatures of the item's batch. All of them must be valid.
    pub cosignatures: Vec<Cosignature>,
}

/// A co-signer's approval of a batch (T9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cosignature {
    /// The co-signer's key.
    pub cosigner: PublicKey,
    /// Covers the same values as the client's signature, under another label.
    pub signature: Signature,
}

/// One operation of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// Deduplicates creation and refresh.
    pub request_id: RequestId,
    /// The operation and all its arguments.
    pub operation: Operation,
}

/// A client's signature of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorization {
    /// The client's key.
    pub client: PublicKey,
    /// Milliseconds since the Unix epoch after which nodes refuse the batch.
    pub expires_at_ms: u64,
    /// Covers the cluster ID, `client`, `expires_at_ms` and the batch's root.
    pub signature: Signature,
}

/// What a client can request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates a key. Yields [`super::Response::Key`].
    CreateKey {
        /// The key's namespace.
        namespace: Namespace,
        /// The key's scheme.
        scheme: Scheme,
    },
    /// Reads a key's settled version. Yields [`super::Response::Key`].
    GetKey(KeyId),
    /// Replaces a key's shares. Yields [`super::Response::Key`].
    RefreshKey(KeyId),
    /// Signs. Yields [`super::Response::Signature`].
    Sign(SignArguments),
    /// Lists the cluster's keys. Yields [`super::Response::KeyPage`].
    ListKeys {
        /// `None` lists all namespaces.
        namespace: Option<Namespace>,
        /// The previous page's cursor; empty for the first page.
        cursor: Bytes,
        /// The most keys to return.
        limit: u32,
    },
    /// Reads one node's state per key. Yields [`super::Response::Inspection`].
    InspectKeys {
        /// Selects the keys.
        filter: InspectFilter,
        /// The previous page's cursor; empty for the first page.
        cursor: Bytes,
        /// The most keys to return.
        limit: u32,
        /// Requests a hash of each share with this salt, to compare shares without moving them.
        salt: Option<[u8; 16]>,
    },
}

/// The arguments of [`Operation::Sign`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignArguments {
    /// The key.
    pub key_id: KeyId,
    /// What to sign.
    pub payload: Payload,
    /// Non-hardened BIP-32 indexes.
    pub derivation_path: Vec<u32>,
    /// Applied after the derivation.
    pub tweak: Tweak,
}

/// The bytes to sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// A whole message, for `ed25519` and `bip340`.
    Message(Bytes),
    /// A hash that is not hashed again, for `ecdsa-secp256k1` and `bip340`.
    Digest(#[serde(with = "serde_bytes")] [u8; 32]),
}

impl Payload {
    /// Returns the message or the digest.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Message(message) => message,
            Self::Digest(digest) => digest,
        }
    }
}

/// Selects the keys of [`Operation::InspectKeys`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InspectFilter {
    /// Every key that the node holds or should hold.
    All,
    /// One key.
    Key(KeyId),
    /// The keys whose state is not `recovered`.
    Unrecovered,
    /// The keys that the node has repaired since it started, in that order. The cursor of the last
    /// page continues with later repairs.
    Repaired,
    /// The keys that would have fewer than 3 live, verified holders without these nodes.
    AtRiskWithout(Vec<NodeId>),
    /// The keys that would have fewer than 3 shares on live nodes without these nodes, whether or
    /// not the others can sign at present.
    FewSharesWithout(Vec<NodeId>),
    /// The keys of [`Self::All`], as a part of a recovery report whose challenge is the salt.
    Report,
}

impl Operation {
    /// Returns the existing key that the operation names.
    pub fn get_key_id(&self) -> Option<&KeyId> {
        match self {
            Self::GetKey(key_id)
            | Self::RefreshKey(key_id)
            | Self::Sign(SignArguments { key_id, .. }) => Some(key_id),
            Self::CreateKey { .. } | Self::ListKeys { .. } | Self::InspectKeys { .. } => None,
        }
    }
}

impl Item {
    /// Hashes the request ID, the operation and every argument, as `docs/api.md` specifies.
    pub fn compute_hash(&self) -> [u8; 32] {
        let hash = |label: &str, arguments: &[&[u8]]| {
            hash_parts(label, &[&[self.request_id.0.as_slice()], arguments].concat())
        };
        let join_integers = |values: &mut dyn Iterator<Item = u32>| {
            values.flat_map(u32::to_be_bytes).collect::<Vec<u8>>()
        };
        let encode_length = |bytes: &[u8]| (bytes.len() as u32).to_be_bytes();
        match &self.operation {
            Operation::CreateKey { namespace, scheme } => hash(
                "keymend/1/create-key",
                &[namespace.as_padded_bytes(), &[encode_scheme(*scheme)]],
            ),
            Operation::GetKey(key_id) => hash("keymend/1/get-key", &[&key_id.0]),
            Operation::RefreshKey(key_id) => hash("keymend/1/refresh-key", &[&key_id.0]),
            Operation::Sign(SignArguments { key_id, payload, derivation_path, tweak }) => {
                let path = join_integers(&mut derivation_path.iter().copied());
                let (tweak_tag, root): (u8, &[u8]) = match tweak {
                    Tweak::None => (0, &[]),
                    Tweak::TaprootKeyPath => (1, &[]),
                    Tweak::TaprootMerkleRoot(root) => (2, root),
                };
                let payload_tag = u8::from(matches!(payload, Payload::Digest(_)));
                hash(
                    "keymend/1/sign",
                    &[
                        &key_id.0,
                        &encode_length(&path),
                        &path,
                        &[tweak_tag],
                        root,
                        &[payload_tag],
                        payload.as_bytes(),
                    ],
                )
            }
            Operation::ListKeys { namespace, cursor, limit } => hash(
                "keymend/1/list-keys",
                &[
                    &namespace.map_or([0; 32], |namespace| *namespace.as_padded_bytes()),
                    &limit.to_be_bytes(),
                    cursor,
                ],
            ),
            Operation::InspectKeys { filter, cursor, limit, salt } => {
                let (filter_tag, argument) = match filter {
                    InspectFilter::All => (0, Vec::new()),
                    InspectFilter::Key(key_id) => (1, key_id.0.to_vec()),
                    InspectFilter::Unrecovered => (2, Vec::new()),
                    InspectFilter::Repaired => (3, Vec::new()),
                    InspectFilter::AtRiskWithout(node_ids) => {
                        (4, join_integers(&mut node_ids.iter().map(|node_id| node_id.0)))
                    }
                    InspectFilter::FewSharesWithout(node_ids) => {
                        (5, join_integers(&mut node_ids.iter().map(|node_id| node_id.0)))
                    }
                    InspectFilter::Report => (6, Vec::new()),
                };
                let salt = salt.as_ref().map_or(&[][..], |salt| salt);
                hash(
                    "keymend/1/inspect-keys",
                    &[
                        &[filter_tag],
                        &encode_length(&argument),
                        &argument,
                        &encode_length(salt),
                        salt,
                        &limit.to_be_bytes(),
                        cursor,
                    ],
                )
            }
        }
    }
}

impl Request {
    /// Returns a request without co-signatures.
    pub fn new(
        item: Item,
        authorization: Authorization,
        proof: Vec<serde_bytes::ByteArray<32>>,
    ) -> Self {
        Self { item, authorization, proof, cosignatures: Vec::new() }
    }

    /// Attaches `authorization` and a proof to each of `items`. This verifies nothing.
    pub fn split_batch(authorization: Authorization, items: Vec<Item>) -> Vec<Self> {
        if items.len() == 1 {
            return items
                .into_iter()
                .map(|item| Self::new(item, authorization, Vec::new()))
                .collect();
        }
        let levels = build_tree(&items);
        let attach_proof = |(offset, item): (usize, Item)| {
            let siblings = levels
                .iter()
                .enumerate()
                .filter_map(|(height, level)| level.get((offset >> height) ^ 1));
            Self::new(item, authorization, siblings.map(|hash| (*hash).into()).collect())
        };
        items.into_iter().enumerate().map(attach_proof).collect()
    }

    /// Returns the bytes that `authorization.signature` must cover for this item to be authorized.
    pub fn get_signed_message(&self, cluster_id: ClusterId) -> Vec<u8> {
        let root = self
            .proof
            .iter()
            .fold(self.item.compute_hash(), |hash, sibling| hash_pair(&hash, sibling));
        build_signed_message(
            cluster_id,
            &self.authorization.client,
            self.authorization.expires_at_ms,
            &root,
        )
    }

    /// Returns the seed of the client and the request ID.
    pub fn derive_seed(&self) -> Seed {
        Seed::derive(&self.authorization.client, self.item.request_id)
    }
}

/// Signs a batch of `items` as `client`.
pub fn sign_batch(
    client: &SigningKey,
    cluster_id: ClusterId,
    expires_at_ms: u64,
    items: &[Item],
) -> Authorization {
    let root = compute_root(items);
    let message = build_signed_message(cluster_id, &client.get_public_key(), expires_at_ms, &root);
    Authorization {
        client: client.get_public_key(),
        expires_at_ms,
        signature: client.sign_message(&message),
    }
}

/// Returns the bytes with which a co-signer approves the batch of `items` for `client`.
pub fn build_cosigned_message(
    client: &PublicKey,
    cluster_id: ClusterId,
    expires_at_ms: u64,
    items: &[Item],
) -> Vec<u8> {
    derive_cosigned_message(&build_signed_message(
        cluster_id,
        client,
        expires_at_ms,
        &compute_root(items),
    ))
}

/// Returns the bytes that a co-signature must cover, given [`Request::get_signed_message`].
pub fn derive_cosigned_message(signed_message: &[u8]) -> Vec<u8> {
    [COSIGNATURE_LABEL, &signed_message[REQUEST_LABEL.len()..]].concat()
}

fn compute_root(items: &[Item]) -> [u8; 32] {
    build_tree(items).pop().and_then(|level| level.first().copied()).unwrap_or_default()
}

pub(super) fn build_signed_message(
    cluster_id: ClusterId,
    client: &PublicKey,
    expires_at_ms: u64,
    root: &[u8; 32],
) -> Vec<u8> {
    [REQUEST_LABEL, &cluster_id.0, &client.0, &expires_at_ms.to_be_bytes(), root].concat()
}

/// Returns the levels from the item hashes to the root. A hash without a sibling moves up unchanged.
fn build_tree(items: &[Item]) -> Vec<Vec<[u8; 32]>> {
    let build_parents = |level: &Vec<[u8; 32]>| {
        (level.len() > 1).then(|| {
            level
                .chunks(2)
                .map(|pair| pair.get(1).map_or(pair[0], |right| hash_pair(&pair[0], right)))
                .collect()
        })
    };
    std::iter::successors(Some(items.iter().map(Item::compute_hash).collect()), build_parents)
        .collect()
}

/// Sorts the pair, so that a proof needs no directions.
pub(super) fn hash_pair(left: &[u8; 32], right: &[u8; 32]) -> [u8; 32] {
    hash_parts("keymend/1/batch", &[left.min(right), left.max(right)])
}
