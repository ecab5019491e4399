//! Client requests and their signatures (T4).
//!
//! A client signs the Merkle root of a batch of items. Each item then travels with its own proof,
//! so a signer verifies one item without the rest of the batch. A single request is a batch of one.

use bytes::Bytes;
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::encoding::{encode_value, hash_parts};
use crate::key::{KeyName, KeyRecord, encode_scheme};
use crate::merkle::{MerkleProof, MerkleTree, apply_proof};
use crate::transfer::{ImportArguments, TransferStep};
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
    pub proof: MerkleProof,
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
    /// Creates the only key with a name, or confirms it again (I4). Yields [`super::Response::Key`].
    CreateNamedKey {
        /// The key's namespace.
        namespace: Namespace,
        /// The key's scheme.
        scheme: Scheme,
        /// The key's name.
        name: KeyName,
    },
    /// Reads the settled version of the key with a name. Yields [`super::Response::Key`].
    GetNamedKey {
        /// The key's namespace.
        namespace: Namespace,
        /// The key's name.
        name: KeyName,
    },
    /// Imports or restores a key. Yields [`super::Response::Key`].
    ImportKey(Box<ImportArguments>),
    /// Has one node take a step of an import or a backup. Yields [`super::Response::Transfer`].
    Transfer {
        /// The client needs the step's permission there. An export names its key's namespace.
        namespace: Namespace,
        /// The step.
        step: Box<TransferStep>,
    },
}

/// The arguments of [`Operation::Sign`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignArguments {
    /// The key.
    pub key_id: KeyId,
    /// What to sign.
    pub payload: Payload,
    /// Non-hardened indexes.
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
    /// Returns whether the operation only reads one key.
    pub fn is_key_read(&self) -> bool {
        matches!(self, Self::GetKey(_) | Self::GetNamedKey { .. })
    }

    /// Returns whether the operation can add a key to the cluster.
    pub fn is_creation(&self) -> bool {
        matches!(self, Self::CreateKey { .. } | Self::CreateNamedKey { .. } | Self::ImportKey(_))
    }

    /// Returns the existing key that the operation names.
    pub fn get_key_id(&self) -> Option<&KeyId> {
        match self {
            Self::GetKey(key_id)
            | Self::RefreshKey(key_id)
            | Self::Sign(SignArguments { key_id, .. }) => Some(key_id),
            Self::CreateKey { .. }
            | Self::ListKeys { .. }
            | Self::InspectKeys { .. }
            | Self::CreateNamedKey { .. }
            | Self::GetNamedKey { .. }
            | Self::ImportKey(_)
            | Self::Transfer { .. } => None,
        }
    }
}

impl Item {
    /// Hashes the request ID, the operation and every argument, as `docs/reference/api.md` specifies.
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
            Operation::ImportKey(arguments) => {
                hash("keymend/4/import-request", &[&encode_value(arguments)])
            }
            Operation::Transfer { namespace, step } => {
                hash("keymend/4/transfer", &[namespace.as_padded_bytes(), &encode_value(step)])
            }
            Operation::CreateNamedKey { namespace, scheme, name } => hash(
                "keymend/4/create-named-key",
                &[namespace.as_padded_bytes(), &[encode_scheme(*scheme)], name.as_str().as_bytes()],
            ),
            Operation::GetNamedKey { namespace, name } => hash(
                "keymend/4/get-named-key",
                &[namespace.as_padded_bytes(), name.as_str().as_bytes()],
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
    pub fn new(item: Item, authorization: Authorization, proof: MerkleProof) -> Self {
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
        let tree = build_tree(&items);
        let attach_proof =
            |(offset, item)| Self::new(item, authorization, tree.build_proof(offset));
        items.into_iter().enumerate().map(attach_proof).collect()
    }

    /// Returns the bytes that `authorization.signature` must cover for this item to be authorized.
    pub fn get_signed_message(&self, cluster_id: ClusterId) -> Vec<u8> {
        let root = apply_proof(self.item.compute_hash(), &self.proof);
        build_signed_message(
            cluster_id,
            &self.authorization.client,
            self.authorization.expires_at_ms,
            &root,
        )
    }

    /// Returns the seed that places the request's key, unless it goes to no key's holders.
    pub fn get_placement_seed(&self) -> Option<Seed> {
        match &self.item.operation {
            Operation::CreateKey { .. } => Some(self.derive_seed()),
            Operation::CreateNamedKey { namespace, name, .. }
            | Operation::GetNamedKey { namespace, name } => Some(name.derive_seed(*namespace)),
            Operation::ImportKey(arguments) => Some(arguments.entry.key_id.get_seed()),
            operation => operation.get_key_id().map(KeyId::get_seed),
        }
    }

    /// P8: returns whether `record`, once it is validated, is of the key that this request means.
    pub fn is_answered_by(&self, KeyRecord { key_id, descriptor, .. }: &KeyRecord) -> bool {
        match &self.item.operation {
            // V2: the seed is the client's own. I3: no valid record of an imported key has it.
            Operation::CreateKey { namespace, scheme } => {
                (key_id.get_seed(), descriptor.namespace, descriptor.scheme)
                    == (self.derive_seed(), *namespace, *scheme)
            }
            Operation::CreateNamedKey { scheme, .. } if *scheme != descriptor.scheme => false,
            Operation::CreateNamedKey { namespace, name, .. }
            | Operation::GetNamedKey { namespace, name } => {
                (descriptor.namespace, descriptor.get_name()) == (*namespace, Some(name))
            }
            Operation::GetKey(requested) | Operation::RefreshKey(requested) => key_id == requested,
            Operation::ImportKey(arguments) => *key_id == arguments.entry.key_id,
            _ => false,
        }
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
    build_tree(items).get_root()
}

pub(super) fn build_signed_message(
    cluster_id: ClusterId,
    client: &PublicKey,
    expires_at_ms: u64,
    root: &[u8; 32],
) -> Vec<u8> {
    [REQUEST_LABEL, &cluster_id.0, &client.0, &expires_at_ms.to_be_bytes(), root].concat()
}

fn build_tree(items: &[Item]) -> MerkleTree {
    MerkleTree::new(items.iter().map(Item::compute_hash))
}
