//! Rebuilds the index from the share file, and finds the erasures that a crash interrupted.

use std::collections::BTreeMap;
use std::io;

use super::extent::Extent;
use super::parallel_scan::ParallelScan;
use super::record::RecordHeader;
use super::record_map::compare_keys;
use super::scanner::{DamageCounter, ExtentContent, FIRST_RECORD_BLOCK};
use super::slot_file::{IndexEntry, SlotFile};
use super::{RecordKey, RecordMap};

/// The current value of each key in ascending order, and the number of damaged records.
pub(super) type LoadedRecords<V> = (Vec<(RecordKey, V)>, usize);

impl SlotFile {
    /// Scans the file once, without changing it.
    ///
    /// A killed process can leave a record in the page cache only. The caller must sync the file
    /// before it relies on a value, and before the record's predecessor is erased.
    pub(super) fn load_records<V: Send>(
        &mut self,
        scan: &ParallelScan<'_, V>,
    ) -> io::Result<LoadedRecords<V>> {
        // After a failed sync the page cache can hold records that never reached the device.
        self.file.evict_cache(0..self.file.get_length()?);
        let mut damage_counter = DamageCounter::default();
        let (mut records, mut damaged_record_end) = (Vec::new(), 0);
        self.block_count = scan.scan_file(&*self.file, &self.cipher, |(extent, content)| {
            let follows_damage = damage_counter.is_previous_block_damaged
                && extent.first_block != damaged_record_end;
            damage_counter.observe_content(&content);
            if let ExtentContent::Damaged(Some(header)) = &content {
                damaged_record_end = extent.first_block + header.count_blocks();
            } else if let ExtentContent::Remnant = content {
                damaged_record_end = extent.get_end_block();
            }
            match content {
                ExtentContent::Record(header, value) => {
                    let RecordHeader { key, sequence, .. } = header;
                    self.next_sequence = self.next_sequence.max(sequence + 1);
                    match value {
                        Some(value) => records.push((key, IndexEntry { extent, sequence }, value)),
                        None => drop(self.tombstones.insert(extent, header)),
                    }
                }
                ExtentContent::Free => self.free_space.release_extent(extent),
                // The last block of a damaged record can hold a few bytes that are all zero.
                ExtentContent::Zeros if !follows_damage => self.zeroed_space.release_extent(extent),
                ExtentContent::Damaged(_) | ExtentContent::Remnant | ExtentContent::Zeros => {
                    self.quarantine.extend(extent.get_blocks())
                }
            }
        })?;
        if self.block_count > FIRST_RECORD_BLOCK {
            self.sequence_limit = 0;
        }
        Ok((self.index_records(records), damage_counter.record_count))
    }

    /// Indexes the current one of each key's `records`, and marks the others as obsolete.
    fn index_records<V>(
        &mut self,
        mut records: Vec<(RecordKey, IndexEntry, V)>,
    ) -> Vec<(RecordKey, V)> {
        // A relocated record keeps its sequence number. Of two such copies, the first is current.
        records.sort_unstable_by(|(left_key, left, _), (right_key, right, _)| {
            compare_keys(left_key, right_key)
                .then_with(|| (right.sequence, left.extent).cmp(&(left.sequence, right.extent)))
        });
        let mut deletions = BTreeMap::new();
        for RecordHeader { key, sequence, .. } in self.tombstones.values() {
            let highest = deletions.entry(*key).or_insert(0);
            *highest = *sequence.max(highest);
        }
        let mut previous_key = None;
        records.retain(|(key, entry, _)| {
            let is_current = previous_key.replace(*key) != Some(*key)
                && deletions.get(key).is_none_or(|sequence| entry.sequence >= *sequence);
            self.obsolete_extents.extend((!is_current).then_some(entry.extent));
            is_current
        });
        self.index = RecordMap::from_sorted(records.iter().map(|(key, entry, _)| (*key, *entry)));
        self.current_extents = records.iter().map(|(_, entry, _)| entry.extent).collect();
        records.into_iter().map(|(key, _, value)| (key, value)).collect()
    }

    pub(super) fn is_current_record(&self, header: &RecordHeader, extent: Extent) -> bool {
        self.index.get(&header.key) == Some(&IndexEntry { extent, sequence: header.sequence })
    }
}
