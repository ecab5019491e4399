//! The files that a restart needs, and the copy in memory from which they are written again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use keymend_protocol::KeyId;
use keymend_protocol::key::{KeyEntry, PackedEntry};
use keymend_store::{DataDirectory, RecordMap, ShareStore, StoreError, WriteOperation};

use super::{ClusterStore, MarkerFiles};

/// Holds about 10 encoded entries.
const CHUNK_LENGTH: usize = 12 * 1024;

/// The encoded entries of one batch. A chunk never grows, since that would leave a copy of its shares.
#[derive(Default)]
struct ValueBuffer {
    chunks: Vec<Vec<u8>>,
    /// The used part of the last chunk.
    used_length: usize,
}

impl ValueBuffer {
    /// Returns the index of the chunk that has the encoded `entry`, and its range there.
    fn push_entry(&mut self, entry: &PackedEntry) -> (usize, Range<usize>) {
        let entry = entry.unpack_entry();
        let max_length = entry.get_max_encoded_length();
        if self.chunks.last().is_none_or(|chunk| chunk.len() - self.used_length < max_length) {
            self.chunks.push(vec![0; max_length.max(CHUNK_LENGTH)]);
            self.used_length = 0;
        }
        let (index, start) = (self.chunks.len() - 1, self.used_length);
        self.used_length += entry.encode_into(&mut self.chunks[index][start..]);
        (index, start..self.used_length)
    }
}

impl Drop for ValueBuffer {
    /// `Zeroizing` writes single bytes, which was a fifth of this thread's time in a rebuild.
    fn drop(&mut self) {
        for chunk in &mut self.chunks {
            chunk.fill(0);
            zeroize::optimization_barrier(chunk.as_slice());
        }
    }
}

/// The content of the data directory, without the audit log.
pub(crate) struct StoredData {
    directory: DataDirectory,
    pub(super) store: ShareStore,
    pub(super) cluster_store: ClusterStore,
    /// The durable entries. The node refers to the same allocations.
    entries: RecordMap<PackedEntry>,
    /// R8: whether this incarnation has ever found its store not whole.
    pub has_lost_store: bool,
}

impl StoredData {
    /// `entries` are what was loaded from `store`, in ascending order.
    pub fn new(
        directory: DataDirectory,
        store: ShareStore,
        entries: &[(KeyId, PackedEntry)],
        cluster_store: ClusterStore,
    ) -> Self {
        Self {
            // A full disk can keep `load_entries` from recording a loss.
            has_lost_store: !store.is_whole()
                || MarkerFiles::is_loss_recorded(directory.get_path()),
            directory,
            store,
            cluster_store,
            entries: RecordMap::from_sorted(
                entries.iter().map(|(key_id, entry)| (key_id.0, entry.clone())),
            ),
        }
    }

    /// Durably stores the queued writes of the cluster state.
    pub(super) fn write_changes(&mut self) -> Result<(), StoreError> {
        self.cluster_store.write_state(&self.directory)
    }

    /// Durably replaces or deletes `entries`.
    pub(super) fn write_entries(
        &mut self,
        entries: BTreeMap<KeyId, Option<PackedEntry>>,
    ) -> Result<(), StoreError> {
        entries.values().flatten().for_each(PackedEntry::prefetch_entry);
        let mut buffer = ValueBuffer::default();
        let values: Vec<_> = entries
            .iter()
            .map(|(key_id, entry)| (key_id.0, entry.as_ref().map(|entry| buffer.push_entry(entry))))
            .collect();
        let operations: Vec<_> = values
            .iter()
            .map(|(key, value)| match value {
                Some((chunk, range)) => {
                    let value = &buffer.chunks[*chunk][range.clone()];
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
                Some(entry) => self.entries.insert(key_id.0, entry),
                None => self.entries.remove(&key_id.0),
            };
        }
        Ok(())
    }

    /// Writes the records of `key_ids` again from memory.
    pub(super) fn rewrite_entries(&mut self, key_ids: &[KeyId]) -> Result<(), StoreError> {
        // D1: a record that is unreadable for the moment is better than an invalid share.
        let is_valid =
            |entry: &&PackedEntry| KeyEntry::decode(&entry.unpack_entry().encode()).is_ok();
        let entries = key_ids.iter().filter_map(|key_id| {
            Some((*key_id, Some(self.entries.get(&key_id.0).filter(is_valid)?.clone())))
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
            let records =
                self.entries.iter().map(|(key, entry)| (*key, entry.unpack_entry().encode()));
            self.store.rewrite_file(&self.directory, records)?;
        }
        Ok(())
    }
}
