//! The public description of a key and of its versions.

use std::sync::Arc;

use keymend_crypto::{Commitments, PointBytes, Quorum, Scheme, ShareIndex};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::KeyAttributes;
use crate::cluster::{ClusterState, Holders, LayoutId};
use crate::encoding::hash_parts;
use crate::{ClusterId, IncarnationDigest, KeyId, Namespace, NodeId, RecordDigest, Seed};

/// The highest version number, which a JSON reader with floating-point numbers still reads exactly.
pub const MAX_VERSION_NUMBER: u64 = (1 << 53) - 1;

/// The values of a key that never change. The key ID proves them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyDescriptor {
    /// Decides which clients may use the key.
    pub namespace: Namespace,
    /// The only scheme in which the key signs.
    pub scheme: Scheme,
    /// The layout of the first version. That of an imported key can be an older one.
    pub creation_layout: LayoutId,
    /// The group public key.
    pub public_key: PointBytes,
    /// The BIP-32 chain code.
    pub chain_code: [u8; 32],
    /// `None` unless the key has a name or is imported.
    pub attributes: Option<Arc<KeyAttributes>>,
}

impl KeyDescriptor {
    /// Returns the ID of the key with this descriptor and `seed`.
    pub fn compute_key_id(&self, cluster_id: ClusterId, seed: Seed) -> KeyId {
        let parts: [&[u8]; 8] = [
            &cluster_id.0,
            self.namespace.as_padded_bytes(),
            &[encode_scheme(self.scheme)],
            &seed.0,
            &self.creation_layout.number.to_be_bytes(),
            &self.creation_layout.digest.0,
            &self.public_key.0,
            &self.chain_code,
        ];
        let fingerprint = hash_parts("keymend/1/key-id", &parts);
        match &self.attributes {
            None => KeyId::new(seed, fingerprint),
            Some(attributes) => KeyId::new(seed, attributes.extend_fingerprint(fingerprint)),
        }
    }

    /// Checks that `key_id` proves this descriptor (P8), and has the seed that its attributes prescribe.
    pub fn verify_key_id(&self, cluster_id: ClusterId, key_id: &KeyId) -> Result<(), RecordError> {
        let seed =
            if self.attributes.is_some() { self.derive_seed() } else { Some(key_id.get_seed()) };
        if seed.map(|seed| self.compute_key_id(cluster_id, seed)) != Some(*key_id) {
            return Err(RecordError::KeyIdMismatch(*key_id));
        }
        Ok(())
    }
}

/// Returns the byte that represents `scheme` in hashes and signatures.
pub fn encode_scheme(scheme: Scheme) -> u8 {
    match scheme {
        Scheme::Ed25519 => 1,
        Scheme::Bip340 => 2,
        Scheme::EcdsaSecp256k1 => 3,
    }
}

/// One version of a key: a sharing of it among 5 holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    /// The key.
    pub key_id: KeyId,
    /// The values that `key_id` proves.
    pub descriptor: KeyDescriptor,
    /// The layout that selected `holders`.
    pub layout: LayoutId,
    /// 1 for a creation. Otherwise the Unix time of the dealing in milliseconds or, if that is more,
    /// 1 plus the highest certified number known to the dealing.
    pub number: u64,
    /// The seed of the client request that caused this version. A refresh is deduplicated by it.
    pub origin: Seed,
    /// The holders by share index.
    pub holders: Holders,
    /// The Feldman commitments.
    pub commitments: Commitments,
}

/// Identifies and orders the versions of a key. Two dealings can share a number.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct VersionId {
    /// The record's layout.
    pub layout: LayoutId,
    /// The record's number.
    pub number: u64,
    /// The record's digest.
    pub digest: RecordDigest,
}

impl VersionId {
    /// V7: returns whether this version was dealt after `other`, although `other` outranks it.
    ///
    /// The keys of retired holders can certify any number, and must leave room for further ones.
    pub fn is_rolled_back_by(&self, other: Self) -> bool {
        *self < other && self.number > other.number && self.number <= MAX_VERSION_NUMBER / 2
    }
}

impl AsRef<Commitments> for KeyRecord {
    fn as_ref(&self) -> &Commitments {
        &self.commitments
    }
}

impl KeyRecord {
    /// Hashes the record. The key ID stands for the descriptor.
    pub fn compute_version_id(&self) -> VersionId {
        let holders = self.holders.map(|node_id| node_id.0.to_be_bytes());
        let commitments = self.commitments.0.map(|point| point.0);
        let parts: [&[u8]; 7] = [
            &self.key_id.0,
            &self.layout.number.to_be_bytes(),
            &self.layout.digest.0,
            &self.number.to_be_bytes(),
            &self.origin.0,
            holders.as_flattened(),
            commitments.as_flattened(),
        ];
        VersionId {
            layout: self.layout,
            number: self.number,
            digest: RecordDigest(hash_parts("keymend/1/record", &parts)),
        }
    }

    /// Checks that the record matches its key ID and its placement (L3).
    pub fn validate(&self, cluster: &ClusterState) -> Result<(), RecordError> {
        self.descriptor.verify_key_id(cluster.get_cluster_id(), &self.key_id)?;
        if self.commitments.get_public_key() != self.descriptor.public_key {
            return Err(RecordError::KeyIdMismatch(self.key_id));
        }
        if self.number > MAX_VERSION_NUMBER {
            return Err(RecordError::NumberTooLarge(self.number));
        }
        let placement = cluster
            .get_layout(self.layout)
            .ok_or(RecordError::UnknownLayout(self.layout.number))?;
        if self.layout < self.descriptor.creation_layout
            || self.holders != placement.select_holders(self.key_id.get_seed())
        {
            return Err(RecordError::WrongPlacement(self.key_id));
        }
        Ok(())
    }

    /// Returns whether a client's refresh request caused this version.
    pub fn is_refresh(&self) -> bool {
        self.origin != self.key_id.get_seed()
    }

    /// Returns the share index of `node_id`, if it is a holder.
    pub fn find_index(&self, node_id: NodeId) -> Option<ShareIndex> {
        find_index(&self.holders, node_id)
    }

    /// Returns the holder of `index`.
    pub fn get_holder(&self, index: ShareIndex) -> NodeId {
        self.holders[index.to_offset()]
    }

    /// Returns the holders of the indexes in `quorum`.
    pub fn get_members(&self, quorum: Quorum) -> [NodeId; 3] {
        quorum.get_indexes().map(|index| self.get_holder(index))
    }
}

/// Returns the share index of `node_id` among `holders`.
pub fn find_index(holders: &Holders, node_id: NodeId) -> Option<ShareIndex> {
    ShareIndex::ALL.into_iter().find(|index| holders[index.to_offset()] == node_id)
}

/// Why a record or its certificate is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum RecordError {
    #[error("the key's public values do not hash to key_id {0}")]
    KeyIdMismatch(KeyId),
    #[error("version {0} exceeds {MAX_VERSION_NUMBER}")]
    NumberTooLarge(u64),
    #[error("layout {0} of the record is not in the cluster state")]
    UnknownLayout(u32),
    #[error("the record's holders or layout differ from the placement of key_id {0}")]
    WrongPlacement(KeyId),
    #[error("{incarnation} is not an approved incarnation of node_id {node_id}")]
    UnknownIncarnation { node_id: NodeId, incarnation: IncarnationDigest },
    #[error("the certificate signature of node_id {0} is invalid")]
    InvalidEndorsement(NodeId),
}
