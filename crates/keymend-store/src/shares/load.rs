//! Rebuilds the index from the share file, and finds the erasures that a crash interrupted.

use std::collections::BTreeSet;
use std::io;

use super::RecordKey;
use super::extent::Extent;
use super::record::RecordHeader;
use super::scanner::{DamageCounter, ExtentContent, FIRST_RECORD_BLOCK, Scanner};
use super::slot_file::{IndexEntry, SlotFile};

impl SlotFile {
    /// Scans the file without changing it, and returns the number of damaged records.
    pub(super) fn load_index(&mut self) -> io::Result<usize> {
        // After a failed sync the page cache can hold records that never reached the device.
        self.file.evict_cache(0..self.file.get_length()?);
        let mut damage_counter = DamageCounter::default();
        let mut obsolete_extents = Vec::<Extent>::new();
        let mut damaged_extents = Vec::new();
        let mut damaged_record_end = 0;
        let mut scanner = Scanner::from_file(&*self.file, &self.cipher)?;
        while let Some((extent, content)) = scanner.read_next_extent()? {
            let follows_damage = damage_counter.is_previous_block_damaged
                && extent.first_block != damaged_record_end;
            damage_counter.observe_content(&content);
            if let ExtentContent::Damaged(Some(header)) = &content {
                damaged_record_end = extent.first_block + header.count_blocks();
            } else if let ExtentContent::Remnant = content {
                damaged_record_end = extent.get_end_block();
            }
            let header = match content {
                ExtentContent::Record(header, _) => header,
                ExtentContent::Free => {
                    self.free_space.release_extent(extent);
                    continue;
                }
                // The last block of a damaged record can hold a few bytes that are all zero.
                ExtentContent::Zeros if !follows_damage => {
                    self.zeroed_space.release_extent(extent);
                    continue;
                }
                ExtentContent::Damaged(_) | ExtentContent::Remnant | ExtentContent::Zeros => {
                    damaged_extents.push(extent);
                    continue;
                }
            };
            self.next_sequence = self.next_sequence.max(header.sequence + 1);
            if header.is_tombstone() {
                self.tombstones.insert(extent, header);
                continue;
            }
            let mut entry = IndexEntry { extent, sequence: header.sequence };
            let current_entry = self.index.entry(header.key).or_insert(entry);
            if *current_entry != entry {
                if entry.sequence > current_entry.sequence {
                    std::mem::swap(current_entry, &mut entry);
                }
                obsolete_extents.push(entry.extent);
            }
        }
        self.block_count = scanner.get_position();
        if self.block_count > FIRST_RECORD_BLOCK {
            self.sequence_limit = 0;
        }
        for RecordHeader { key, sequence, .. } in self.tombstones.values() {
            if self.index.get(key).is_some_and(|entry| entry.sequence < *sequence) {
                obsolete_extents.extend(self.index.remove(key).map(|entry| entry.extent));
            }
        }
        self.obsolete_extents = obsolete_extents;
        damaged_extents.into_iter().for_each(|extent| self.quarantine_extent(extent));
        Ok(damage_counter.record_count)
    }

    /// Makes the loaded records durable, and passes each to `on_record`.
    pub(super) fn recover_records(
        &mut self,
        on_record: &mut dyn FnMut(&RecordKey, &[u8]),
    ) -> io::Result<()> {
        // A killed process can leave a record in the page cache only. It must be durable before
        // its predecessor is erased and before the caller relies on it.
        self.file.sync_writes()?;
        let mut loaded_extents = BTreeSet::new();
        let mut scanner = Scanner::from_file(&*self.file, &self.cipher)?;
        while let Some((extent, content)) = scanner.read_next_extent()? {
            if let ExtentContent::Record(header, value) = content
                && self.is_current_record(&header, extent)
            {
                loaded_extents.insert(extent);
                on_record(&header.key, &value);
            }
        }
        // D1: a record that only the first scan could read is damaged too. If it stayed in the
        // index, the caller would never load it and a later write would erase it.
        let unloaded =
            self.index.extract_if(.., |_, entry| !loaded_extents.contains(&entry.extent));
        let unloaded_extents: Vec<_> = unloaded.map(|(_, entry)| entry.extent).collect();
        unloaded_extents.into_iter().for_each(|extent| self.quarantine_extent(extent));
        self.current_extents = loaded_extents;
        Ok(())
    }

    /// D1: quarantines `extent`, which must not be free.
    fn quarantine_extent(&mut self, extent: Extent) {
        self.quarantine.extend(extent.get_blocks());
    }

    pub(super) fn is_current_record(&self, header: &RecordHeader, extent: Extent) -> bool {
        self.index.get(&header.key) == Some(&IndexEntry { extent, sequence: header.sequence })
    }
}
