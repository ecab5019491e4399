//! The files that a restart needs, and the copy in memory from which they are written again.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashSet};
use std::hash::{Hash, Hasher};
use std::path::PathBuf;

use keymend_protocol::KeyId;
use keymend_protocol::cluster::SignedChange;
use keymend_protocol::key::{KeyEntry, PackedEntry};
use keymend_store::{DataDirectory, RecordKey, ShareStore, StoreError, WriteOperation};
use zeroize::Zeroizing;

use super::ClusterStore;

/// The content of the data directory, without the audit log.
pub(crate) struct StoredData {
    directory: DataDirectory,
    pub(super) store: ShareStore,
    cluster_store: ClusterStore,
    /// The durable entries. The node refers to the same allocations. There is one set for each first
    /// byte of a key ID, so that a rehash delays no commit noticeably.
    entries: Vec<HashSet<KeyedEntry>>,
    changes: Vec<SignedChange>,
}

/// Compares by the key ID in the entry. A map would store those 40 bytes again.
struct KeyedEntry(PackedEntry);

impl Borrow<RecordKey> for KeyedEntry {
    fn borrow(&self) -> &RecordKey {
        self.0.get_key_bytes()
    }
}

impl Hash for KeyedEntry {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.get_key_bytes().hash(hasher);
    }
}

impl PartialEq for KeyedEntry {
    fn eq(&self, other: &Self) -> bool {
        self.0.get_key_bytes() == other.0.get_key_bytes()
    }
}

impl Eq for KeyedEntry {}

impl StoredData {
    /// `entries` and `changes` are what was loaded from `store` and `cluster_store`.
    pub fn new(
        directory: DataDirectory,
        store: ShareStore,
        entries: &[PackedEntry],
        cluster_store: ClusterStore,
        changes: Vec<SignedChange>,
    ) -> Self {
        let mut sets: Vec<_> = (0..=u8::MAX).map(|_| HashSet::new()).collect();
        for entry in entries {
            sets[usize::from(entry.get_key_bytes()[0])].insert(KeyedEntry(entry.clone()));
        }
        Self { directory, store, cluster_store, entries: sets, changes }
    }

    /// Durably replaces the cluster state.
    pub(super) fn write_changes(&mut self, changes: &[SignedChange]) -> Result<(), StoreError> {
        self.cluster_store.write_state(&self.directory, changes)?;
        self.changes = changes.to_vec();
        Ok(())
    }

    /// Durably replaces or deletes `entries`.
    pub(super) fn write_entries(
        &mut self,
        entries: BTreeMap<KeyId, Option<PackedEntry>>,
    ) -> Result<(), StoreError> {
        // Zeroing a buffer of the maximum length for each entry would cost more than sealing it.
        let mut buffer = Zeroizing::new(Vec::new());
        let mut encode_entry = |packed: &PackedEntry| {
            let entry = packed.unpack();
            if buffer.len() < entry.get_max_encoded_length() {
                buffer = Zeroizing::new(vec![0; entry.get_max_encoded_length()]);
            }
            let length = entry.encode_into(&mut buffer);
            Zeroizing::new(Box::<[u8]>::from(&buffer[..length]))
        };
        let values: Vec<_> = entries
            .iter()
            .map(|(key_id, entry)| (key_id.0, entry.as_ref().map(&mut encode_entry)))
            .collect();
        let operations: Vec<_> = values
            .iter()
            .map(|(key, value)| match value {
                Some(value) => {
                    #[cfg(feature = "plaintext-tap")]
                    crate::tap::record_stored_value(key, value);
                    WriteOperation::Put { key: *key, value }
                }
                None => WriteOperation::Delete { key: *key },
            })
            .collect();
        self.store.write_batch(&operations)?;
        for (key_id, entry) in entries {
            let set = &mut self.entries[usize::from(key_id.0[0])];
            match entry {
                Some(entry) => set.replace(KeyedEntry(entry)),
                None => set.take(&key_id.0),
            };
        }
        Ok(())
    }

    /// Writes the records of `key_ids` again from memory.
    pub(super) fn rewrite_entries(&mut self, key_ids: &[KeyId]) -> Result<(), StoreError> {
        // D1: a record that is unreadable for the moment is better than an invalid share.
        let entries = key_ids.iter().filter_map(|key_id| {
            let KeyedEntry(entry) = self.entries[usize::from(key_id.0[0])].get(&key_id.0)?;
            KeyEntry::decode(&entry.unpack().encode()).ok()?;
            Some((*key_id, Some(entry.clone())))
        });
        self.write_entries(entries.collect())
    }

    /// D2: returns a file that another process has removed, replaced or modified, if there is one.
    pub(super) fn find_changed_file(&self) -> Option<PathBuf> {
        (self.directory.find_changed_file())
            .or_else(|| self.store.find_changed_file().map(PathBuf::from))
    }

    /// D2: writes the changed files again from memory.
    pub(super) fn restore_files(&mut self) -> Result<(), StoreError> {
        if self.directory.find_changed_file().is_some() {
            self.directory.restore_identity()?;
            self.cluster_store.rewrite_state(&self.directory, &self.changes)?;
        }
        if self.store.find_changed_file().is_some() {
            let records = (self.entries.iter().flatten())
                .map(|KeyedEntry(entry)| (*entry.get_key_bytes(), entry.unpack().encode()));
            self.store.rewrite_file(&self.directory, records)?;
        }
        Ok(())
    }
}
