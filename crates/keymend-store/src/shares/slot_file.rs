//! The write path of the share file: allocate, write, sync once, then overwrite the old records.

use std::collections::BTreeMap;
use std::{io, mem};

use super::extent::{BLOCK_SIZE, Extent, FreeSpace, append_extent, get_block_offset};
use super::record::RecordHeader;
use super::scanner::FIRST_RECORD_BLOCK;
use super::{RecordKey, WriteOperation};
use crate::cipher::Cipher;
use crate::file::StorageFile;

/// The file grows by a quarter, within these block counts (128 KiB and 1 MiB).
const MIN_GROWTH_BLOCK_COUNT: u32 = 256;
const MAX_GROWTH_BLOCK_COUNT: u32 = 2048;
static ZEROS: [u8; 64 * 1024] = [0; 64 * 1024];

/// Locates one record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct IndexEntry {
    pub(super) extent: Extent,
    pub(super) sequence: u64,
}

/// An open share file and its in-memory index.
pub(super) struct SlotFile {
    pub(super) file: Box<dyn StorageFile>,
    pub(super) cipher: Cipher,
    /// The current record of each key. A B-tree never stalls a batch to rehash.
    pub(super) index: BTreeMap<RecordKey, IndexEntry>,
    pub(super) free_space: FreeSpace,
    pub(super) block_count: u32,
    pub(super) next_sequence: u64,
    /// Tombstones that must outlive the pending erasures and the quarantine, or a deleted value
    /// could return.
    pub(super) tombstones: BTreeMap<Extent, RecordKey>,
    /// D1: the extents that were damaged at the start. They are neither free nor written.
    pub(super) quarantine: Vec<Extent>,
    /// Whether a quarantined record may have a sequence number of at least `next_sequence`.
    pub(super) has_unknown_sequences: bool,
    pub(super) scrub_position: u32,
    /// Free extents that are not yet durably zero.
    pending_erasures: Vec<Extent>,
    /// Whether zeros have been written to all of `pending_erasures` since the last failure.
    are_erasures_written: bool,
}

impl SlotFile {
    /// Creates the state for a file with no records.
    pub(super) fn new(file: Box<dyn StorageFile>, cipher: Cipher) -> Self {
        Self {
            file,
            cipher,
            index: BTreeMap::new(),
            free_space: FreeSpace::default(),
            block_count: FIRST_RECORD_BLOCK,
            next_sequence: 0,
            tombstones: BTreeMap::new(),
            quarantine: Vec::new(),
            has_unknown_sequences: false,
            scrub_position: FIRST_RECORD_BLOCK,
            pending_erasures: Vec::new(),
            are_erasures_written: true,
        }
    }

    pub(super) fn write_batch(&mut self, operations: &[WriteOperation<'_>]) -> io::Result<()> {
        // The zeros go first, because this batch may reuse their extents.
        self.write_erasures()?;
        let mut new_records = Vec::with_capacity(operations.len());
        let result =
            self.write_records(operations, &mut new_records).and_then(|()| self.file.sync_writes());
        if result.is_ok() {
            self.commit_records(new_records);
        } else {
            // A failed sync may have discarded the earlier zeros too, so all are written again.
            self.are_erasures_written = false;
            new_records.into_iter().for_each(|(_, extent)| self.discard_extent(extent));
        }
        // V5. If this fails, the next batch or `sync_erasures` retries it and reports the error.
        let _ = self.write_erasures();
        result
    }

    pub(super) fn sync_erasures(&mut self) -> io::Result<()> {
        while !self.pending_erasures.is_empty() || self.has_obsolete_tombstones() {
            self.write_batch(&[])?;
        }
        Ok(())
    }

    fn has_obsolete_tombstones(&self) -> bool {
        self.quarantine.is_empty() && !self.tombstones.is_empty()
    }

    /// Frees `extent` and schedules its erasure.
    pub(super) fn discard_extent(&mut self, extent: Extent) {
        self.free_space.release_extent(extent);
        self.schedule_erasure(extent);
    }

    /// Schedules the erasure of `extent`, which must be free.
    pub(super) fn schedule_erasure(&mut self, extent: Extent) {
        self.pending_erasures.push(extent);
        self.are_erasures_written = false;
    }

    /// Writes the last operation on each key to free space, and lists it in `new_records`.
    fn write_records(
        &mut self,
        operations: &[WriteOperation<'_>],
        new_records: &mut Vec<(RecordHeader, Extent)>,
    ) -> io::Result<()> {
        let mut values: BTreeMap<_, _> = operations.iter().map(WriteOperation::get_entry).collect();
        let may_have_value = |key| self.index.contains_key(key) || !self.quarantine.is_empty();
        values.retain(|key, value| value.is_some() || may_have_value(*key));
        if !values.is_empty() {
            self.skip_unknown_sequences()?;
        }
        let mut records = Vec::with_capacity(values.len());
        for (key, value) in values {
            records.push((
                RecordHeader::new(*key, self.next_sequence, value),
                value.unwrap_or_default(),
            ));
            self.next_sequence += 1;
        }
        // Values of one length are usually in the same protocol round. They are replaced together,
        // so storing them adjacently makes their erasure contiguous (journal/share-store.md).
        records.sort_by_key(|(_, value)| value.len());

        let mut buffer = Vec::new();
        let mut remaining_records = records.as_slice();
        while !remaining_records.is_empty() {
            let block_counts = remaining_records.iter().map(|(header, _)| header.count_blocks());
            let (run, record_count) = self.allocate_run(block_counts)?;
            buffer.clear();
            for (header, value) in &remaining_records[..record_count] {
                let first_block = run.first_block + (buffer.len() / BLOCK_SIZE) as u32;
                new_records
                    .push((*header, Extent { first_block, block_count: header.count_blocks() }));
                header.append_record(&self.cipher, value, &mut buffer);
            }
            self.file.write_bytes(get_block_offset(run.first_block), &buffer)?;
            remaining_records = &remaining_records[record_count..];
        }
        Ok(())
    }

    /// Updates the index after a successful sync, which also made the pending erasures durable.
    fn commit_records(&mut self, new_records: Vec<(RecordHeader, Extent)>) {
        self.pending_erasures.clear();
        if self.has_obsolete_tombstones() {
            mem::take(&mut self.tombstones)
                .into_keys()
                .for_each(|extent| self.discard_extent(extent));
        }
        for (header, extent) in new_records {
            let previous_entry = if header.is_tombstone() {
                self.tombstones.insert(extent, header.key);
                self.index.remove(&header.key)
            } else {
                self.index.insert(header.key, IndexEntry { extent, sequence: header.sequence })
            };
            if let Some(previous_entry) = previous_entry {
                self.discard_extent(previous_entry.extent);
            }
        }
    }

    /// Allocates one extent for the longest prefix of `block_counts` that fits, and returns it with
    /// the length of that prefix. Each extent costs one disk request.
    fn allocate_run(
        &mut self,
        block_counts: impl Iterator<Item = u32> + Clone,
    ) -> io::Result<(Extent, usize)> {
        loop {
            let largest_count = self.free_space.get_largest_block_count();
            let mut remaining_counts = block_counts.clone().peekable();
            let (mut run_length, mut record_count) = (0, 0);
            while let Some(count) =
                remaining_counts.next_if(|count| run_length + count <= largest_count)
            {
                run_length += count;
                record_count += 1;
            }
            if record_count > 0 {
                let run =
                    self.free_space.allocate_extent(run_length).expect("the largest extent fits");
                return Ok((run, record_count));
            }
            self.grow_file()?;
        }
    }

    /// Appends free space. Written zeros, unlike `fallocate`, leave no extent conversion for later
    /// syncs to record in the file's metadata.
    pub(super) fn grow_file(&mut self) -> io::Result<()> {
        let growth = (self.block_count / 4).clamp(MIN_GROWTH_BLOCK_COUNT, MAX_GROWTH_BLOCK_COUNT);
        let extent = Extent { first_block: self.block_count, block_count: growth };
        self.write_zeros(extent)?;
        self.block_count += growth;
        self.free_space.release_extent(extent);
        Ok(())
    }

    fn write_erasures(&mut self) -> io::Result<()> {
        if !self.are_erasures_written {
            self.pending_erasures.sort_unstable();
            for extent in mem::take(&mut self.pending_erasures) {
                append_extent(&mut self.pending_erasures, extent);
            }
            self.pending_erasures.iter().try_for_each(|extent| self.write_zeros(*extent))?;
            self.are_erasures_written = true;
        }
        Ok(())
    }

    fn write_zeros(&self, extent: Extent) -> io::Result<()> {
        let mut offset = get_block_offset(extent.first_block);
        let end_offset = get_block_offset(extent.get_end_block());
        while offset < end_offset {
            // Aligned chunks replace whole pages, so the kernel does not read a bad sector first.
            let chunk_end = (offset + 1).next_multiple_of(ZEROS.len() as u64).min(end_offset);
            self.file.write_bytes(offset, &ZEROS[..(chunk_end - offset) as usize])?;
            offset = chunk_end;
        }
        Ok(())
    }
}
