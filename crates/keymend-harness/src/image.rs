//! The shares in a node's store at one time.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result};
use keymend_crypto::{Curve, PointBytes};
use keymend_protocol::key::{Stage, StoredEntry, VersionId};
use keymend_protocol::{KeyId, NodeId};
use keymend_store::SealingKey;
use keymend_store::inspect::DirectoryReader;

/// The readable content of one store.
#[derive(Clone, Debug)]
pub struct StoreImage {
    pub node: NodeId,
    /// Negative infinity before the load, and infinity after it.
    pub taken_ms: f64,
    /// Ordered by key and version.
    pub shares: Vec<StoredShare>,
    /// The versions to which keys have moved away, ordered by key.
    pub successors: Vec<(KeyId, VersionId)>,
}

/// A share as stored. No code of the node has verified it.
#[derive(Clone, Debug)]
pub struct StoredShare {
    pub key_id: KeyId,
    pub version: VersionId,
    pub stage: Stage,
    pub curve: Curve,
    pub public_key: PointBytes,
    /// From 1 to 5.
    pub index: u8,
    /// The node to which the version's record assigns `index`.
    pub holder: NodeId,
    pub value: [u8; 32],
}

impl StoreImage {
    /// Reads the data directory at `path`, which may belong to a running node.
    pub fn read_directory(path: &Path, sealing_key: &SealingKey, taken_ms: f64) -> Result<Self> {
        let reader = DirectoryReader::open(path, sealing_key)?;
        let node = NodeId(reader.get_node_id());
        let mut image = Self { node, taken_ms, shares: Vec::new(), successors: Vec::new() };
        for (key, value) in reader.read_records()?.values {
            let entry = StoredEntry::decode(&value)
                .with_context(|| format!("key {} in {}", KeyId(key), path.display()))?;
            image.shares.extend(list_shares(&entry));
            let successor = entry.successor.map(|successor| successor.record.compute_version_id());
            image.successors.extend(successor.map(|version| (KeyId(key), version)));
        }
        image.shares.shrink_to_fit();
        Ok(image)
    }

    /// Returns the committed and settled shares of `key_id`, in ascending order of version.
    pub fn find_committed(&self, key_id: KeyId) -> impl DoubleEndedIterator<Item = &StoredShare> {
        let shares = &self.shares[self.shares.partition_point(|share| share.key_id < key_id)..];
        let share_count = shares.iter().take_while(|share| share.key_id == key_id).count();
        shares[..share_count].iter().filter(|share| share.stage > Stage::Prepared)
    }

    /// Returns the number of keys with a committed share or a successor.
    pub fn count_keys(&self) -> usize {
        let committed = self.shares.iter().filter(|share| share.stage > Stage::Prepared);
        let moved = self.successors.iter().map(|(key_id, _)| key_id);
        committed.map(|share| &share.key_id).chain(moved).collect::<HashSet<_>>().len()
    }

    /// Returns whether the store has `version` committed, or a settled version that replaces it.
    pub fn covers_version(&self, key_id: KeyId, version: VersionId) -> bool {
        let successor = self.successors.binary_search_by_key(&key_id, |(key_id, _)| *key_id);
        successor.is_ok_and(|index| self.successors[index].1 > version)
            || self.find_committed(key_id).any(|share| {
                share.version == version
                    || (share.version > version && share.stage == Stage::Settled)
            })
    }
}

/// Returns the shares in `entry`.
pub fn list_shares(entry: &StoredEntry) -> impl Iterator<Item = StoredShare> {
    entry.versions.iter().map(|version| StoredShare {
        key_id: version.record.key_id,
        version: version.record.compute_version_id(),
        stage: version.certificate.as_ref().map_or(Stage::Prepared, |proof| proof.get_stage()),
        curve: version.record.descriptor.scheme.get_curve(),
        public_key: version.record.descriptor.public_key,
        index: version.index.get(),
        holder: version.record.get_holder(version.index),
        value: *version.share.expose_bytes(),
    })
}
