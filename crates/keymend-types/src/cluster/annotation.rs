//! What a change states for the checks of submitters. Nodes store it, and do not act on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::body::RETURNING_KEYS_VERSION;
use super::{ClusterState, Record};
use crate::encoding::{hash_value, hex_array};
use crate::{ImportId, KeyId, Seed};

/// A statement that approvers sign with the other records of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Annotation {
    /// P10: the change is outdated unless [`ClusterState::hash_restrictions`] still has this value.
    ExpectedRestrictions(#[serde(with = "hex_array")] [u8; 32]),
    /// I3: the import of this change was compared with the `earlier_count` imports of
    /// [`ClusterState::list_competing_imports`], and is outdated if there are more.
    ComparedImports {
        /// Whether a key of the import has a name.
        has_names: bool,
        /// The number of competing imports at the proposal.
        earlier_count: usize,
    },
    /// P10: the public key of a named, imported key, which its ID does not show after its destruction.
    PublicKeyHash {
        /// The key.
        key_id: KeyId,
        /// The result of `KeyDescriptor::hash_public_key`.
        #[serde(with = "hex_array")]
        hash: [u8; 16],
    },
    /// I3: the restore of this change has keys that the cluster has had before.
    ReturningKeys {
        /// The number of these keys.
        key_count: usize,
    },
}

impl ClusterState {
    /// Hashes the changes of all freezes and policies in force.
    pub fn hash_restrictions(&self) -> [u8; 32] {
        let freezes = self.list_freezes().map(|(digest, _)| *digest);
        let mut digests: Vec<_> =
            freezes.chain(self.list_policies().map(|policy| policy.change)).collect();
        digests.sort_unstable();
        hash_value("keymend/7/restrictions", &digests)
    }

    /// I3: returns the imports that could give a public key of a new import a second key ID.
    ///
    /// The nodes prevent that among keys without a name. An import of an earlier release may have names.
    pub fn list_competing_imports(&self, has_names: bool) -> Vec<ImportId> {
        let unnamed: Vec<_> = (self.list_change_records())
            .filter_map(|records| match (records.iter().find_map(get_import_id), records.last()) {
                (
                    Some(id),
                    Some(Record::Annotation(Annotation::ComparedImports { has_names, .. })),
                ) => (!has_names).then_some(id),
                _ => None,
            })
            .collect();
        let imports = self.get_imports().iter().filter(|(_, import)| !import.is_restore);
        imports.map(|(id, _)| *id).filter(|id| has_names || !unnamed.contains(id)).collect()
    }

    /// I3: returns whether the operators have ended `import_id` before its expiry.
    pub fn is_import_cancelled(&self, import_id: &ImportId) -> bool {
        self.records.cancelled_imports.contains(import_id)
    }

    /// Returns the content of every [`Annotation::PublicKeyHash`].
    pub fn list_public_key_hashes(&self) -> impl Iterator<Item = (Seed, KeyId)> {
        self.list_change_records().flatten().filter_map(|record| match record {
            Record::Annotation(Annotation::PublicKeyHash { key_id, hash }) => {
                Some((Seed(hash), key_id))
            }
            _ => None,
        })
    }

    /// Returns the annotation of a restore with `key_count` returning keys, if the cluster version permits it.
    pub fn propose_returning_keys(&self, key_count: usize) -> Option<Record> {
        let min_version = RETURNING_KEYS_VERSION.parse().expect("the constant is a version");
        (key_count > 0 && self.get_cluster_version() >= min_version)
            .then_some(Record::Annotation(Annotation::ReturningKeys { key_count }))
    }

    /// I3: returns an upper bound of the number of keys that imports and restores can add to the cluster.
    pub fn count_approved_keys(&self) -> usize {
        let returning_counts: BTreeMap<_, _> = (self.list_change_records())
            .filter_map(|records| {
                let key_count = records.iter().find_map(|record| match record {
                    Record::Annotation(Annotation::ReturningKeys { key_count }) => Some(*key_count),
                    _ => None,
                })?;
                Some((records.iter().find_map(get_import_id)?, key_count))
            })
            .collect();
        let mut new_counts = BTreeMap::<_, usize>::new();
        for (import_id, import) in self.get_imports() {
            let returning_count = returning_counts.get(import_id).filter(|_| import.is_restore);
            let new_count = new_counts.entry((import.key_root, import.key_count)).or_default();
            *new_count =
                import.key_count.saturating_sub(*returning_count.unwrap_or(&0)).max(*new_count);
        }
        new_counts.into_values().fold(0, usize::saturating_add)
    }

    fn list_change_records(&self) -> impl Iterator<Item = Vec<Record>> {
        let changes = self.get_changes().values().filter_map(|signed| signed.parse_body().ok());
        changes.map(|change| change.get_records().to_vec())
    }
}

fn get_import_id(record: &Record) -> Option<ImportId> {
    match record {
        Record::Import(import) => Some(import.compute_id()),
        _ => None,
    }
}
