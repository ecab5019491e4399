//! The files that a restart needs, and the copy in memory from which they are written again.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use keymend_protocol::KeyId;
use keymend_protocol::key::KeyEntry;
use keymend_store::{DataDirectory, ShareStore, StoreError, WriteOperation};
use zeroize::Zeroizing;

use super::{ClusterStore, MarkerFiles};

/// The content of the data directory, without the audit log.
pub(crate) struct StoredData {
    directory: DataDirectory,
    pub(super) store: ShareStore,
    pub(super) cluster_store: ClusterStore,
    /// The durable entries. The node refers to the same allocations.
    entries: BTreeMap<KeyId, Arc<KeyEntry>>,
    /// R8: whether this incarnation has ever found its store not whole.
    pub has_lost_store: bool,
}

impl StoredData {
    /// `entries` are what was loaded from `store`.
    pub fn new(
        directory: DataDirectory,
        store: ShareStore,
        entries: &[(KeyId, Arc<KeyEntry>)],
        cluster_store: ClusterStore,
    ) -> Self {
        Self {
            // A full disk can keep `load_entries` from recording a loss.
            has_lost_store: !store.is_whole()
                || MarkerFiles::is_loss_recorded(directory.get_path()),
            directory,
            store,
            cluster_store,
            entries: entries.iter().cloned().collect(),
        }
    }

    /// Durably stores the queued writes of the cluster state.
    pub(super) fn write_changes(&mut self) -> Result<(), StoreError> {
        self.cluster_store.write_state(&self.directory)
    }

    /// Durably replaces or deletes `entries`.
    pub(super) fn write_entries(
        &mut self,
        entries: BTreeMap<KeyId, Option<Arc<KeyEntry>>>,
    ) -> Result<(), StoreError> {
        // Zeroing a buffer of the maximum length for each entry would cost more than sealing it.
        let max_length =
            entries.values().flatten().map(|entry| entry.get_max_encoded_length()).max();
        let mut buffer = Zeroizing::new(vec![0; max_length.unwrap_or(0)]);
        let mut encode_entry = |entry: &KeyEntry| {
            let length = entry.encode_into(&mut buffer);
            Zeroizing::new(Box::<[u8]>::from(&buffer[..length]))
        };
        let values: Vec<_> = entries
            .iter()
            .map(|(key_id, entry)| (key_id.0, entry.as_deref().map(&mut encode_entry)))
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
            match entry {
                Some(entry) => self.entries.insert(key_id, entry),
                None => self.entries.remove(&key_id),
            };
        }
        Ok(())
    }

    /// Writes the records of `key_ids` again from memory.
    pub(super) fn rewrite_entries(&mut self, key_ids: &[KeyId]) -> Result<(), StoreError> {
        // D1: a record that is unreadable for the moment is better than an invalid share.
        let is_valid = |entry: &&Arc<KeyEntry>| KeyEntry::decode(&entry.encode()).is_ok();
        let entries = key_ids.iter().filter_map(|key_id| {
            Some((*key_id, Some(Arc::clone(self.entries.get(key_id).filter(is_valid)?))))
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
            self.cluster_store.rewrite_state(&self.directory)?;
        }
        if self.store.find_changed_file().is_some() {
            let path = self.directory.get_path();
            if self.has_lost_store && !MarkerFiles::is_loss_recorded(path) {
                MarkerFiles::record_loss(path);
                if !MarkerFiles::is_loss_recorded(path) {
                    self.store.keep_loss_evidence();
                }
            }
            let records = self.entries.iter().map(|(key_id, entry)| (key_id.0, entry.encode()));
            self.store.rewrite_file(&self.directory, records)?;
        }
        Ok(())
    }
}
