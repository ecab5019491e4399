//! The write path of the share file: allocate, write, sync once, then overwrite the old records.

use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem};

use super::extent::{
    Extent, FREE_BLOCK, FreeSpace, PAGE_BLOCK_COUNT, append_extent, get_block_offset,
};
use super::record::RecordHeader;
use super::scanner::{FIRST_RECORD_BLOCK, is_device_error};
use super::{RecordMap, WriteOperation};
use crate::cipher::Cipher;
use crate::file::StorageFile;

/// For a small batch the file grows by a quarter, within these block counts (128 KiB and 1 MiB).
const MIN_GROWTH_BLOCK_COUNT: u32 = 256;
const MAX_GROWTH_BLOCK_COUNT: u32 = 2048;
/// The device writes one chunk of a large batch while the next one is sealed.
const CHUNK_LENGTH: usize = 256 * 1024;
static FREE_BLOCKS: [u8; 64 * 1024] = [FREE_BLOCK[0]; 64 * 1024];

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
    /// The current record of each key.
    pub(super) index: RecordMap<IndexEntry>,
    /// The extents in `index`.
    pub(super) current_extents: BTreeSet<Extent>,
    /// Extents that the next batch frees, after it has moved the records that share their pages.
    pub(super) obsolete_extents: Vec<Extent>,
    pub(super) free_space: FreeSpace,
    /// D1: the blocks that have read as zeros since the start. They are not part of `free_space`.
    pub(super) zeroed_space: FreeSpace,
    pub(super) block_count: u32,
    /// `block_count` at the last successful batch, or 0.
    pub(super) committed_block_count: u32,
    /// Whether batches record an impossible length, so that the file is not whole at the next start.
    pub(super) records_loss: bool,
    /// Whether a batch has succeeded although its write of block 0 failed.
    pub(super) has_header_error: bool,
    pub(super) next_sequence: u64,
    /// Tombstones that must outlive the pending erasures and the quarantine, or a deleted value
    /// could return.
    pub(super) tombstones: BTreeMap<Extent, RecordHeader>,
    /// D1: the blocks that were damaged at the start. Nothing is written to their pages.
    pub(super) quarantine: BTreeSet<u32>,
    /// Obsolete extents that share a page with blocks that could not be relocated.
    pub(super) deferred_erasures: Vec<Extent>,
    /// The end of the sequence numbers that this process may use.
    pub(super) sequence_limit: u64,
    pub(super) scrub_position: u32,
    /// Free extents that are not yet durably erased.
    pub(super) pending_erasures: Vec<Extent>,
    /// The blocks of those that the running batch has taken out of `free_space`. A power loss could
    /// mix the old and the new records of a reused page, which no scan can tell from damage (D1).
    withheld_blocks: Vec<Extent>,
    /// Whether all of `pending_erasures` have been overwritten since the last failure.
    are_erasures_written: bool,
}

impl SlotFile {
    /// Creates the state for a file with no records.
    pub(super) fn new(file: Box<dyn StorageFile>, cipher: Cipher) -> Self {
        Self {
            file,
            cipher,
            index: RecordMap::default(),
            current_extents: BTreeSet::new(),
            obsolete_extents: Vec::new(),
            free_space: FreeSpace::default(),
            zeroed_space: FreeSpace::default(),
            block_count: FIRST_RECORD_BLOCK,
            committed_block_count: 0,
            records_loss: false,
            has_header_error: false,
            next_sequence: 0,
            tombstones: BTreeMap::new(),
            quarantine: BTreeSet::new(),
            deferred_erasures: Vec::new(),
            sequence_limit: u64::MAX,
            scrub_position: FIRST_RECORD_BLOCK,
            pending_erasures: Vec::new(),
            withheld_blocks: Vec::new(),
            are_erasures_written: true,
        }
    }

    pub(super) fn write_batch(&mut self, operations: &[WriteOperation<'_>]) -> io::Result<()> {
        self.write_erasures()?;
        if self.has_obsolete_tombstones() {
            self.obsolete_extents.extend(mem::take(&mut self.tombstones).into_keys());
        }
        let mut new_records = Vec::with_capacity(operations.len());
        let erased_blocks = self.pending_erasures.iter().flat_map(|extent| extent.get_blocks());
        let reserve_block =
            |first_block| self.free_space.reserve_extent(Extent { first_block, block_count: 1 });
        erased_blocks
            .filter_map(reserve_block)
            .for_each(|block| append_extent(&mut self.withheld_blocks, block));
        let result = (self.write_records(operations, &mut new_records))
            .and_then(|()| self.write_length())
            .and_then(|()| self.file.sync_writes());
        self.release_withheld_blocks();
        if result.is_ok() {
            self.commit_records(new_records);
        } else {
            // A failed sync may have discarded the earlier erasures too, so all are written again.
            self.are_erasures_written = false;
            new_records.into_iter().for_each(|(_, extent)| self.discard_extent(extent));
        }
        // V5. If this fails, the next batch or `sync_erasures` retries it and reports the error.
        let _ = self.write_erasures();
        result
    }

    fn release_withheld_blocks(&mut self) {
        self.withheld_blocks.drain(..).for_each(|extent| self.free_space.release_extent(extent));
    }

    pub(super) fn sync_erasures(&mut self) -> io::Result<()> {
        while !self.pending_erasures.is_empty()
            || !self.obsolete_extents.is_empty()
            || self.has_obsolete_tombstones()
        {
            self.write_batch(&[])?;
        }
        Ok(())
    }

    fn has_obsolete_tombstones(&self) -> bool {
        self.quarantine.is_empty()
            && self.obsolete_extents.is_empty()
            && self.deferred_erasures.is_empty()
            && !self.tombstones.is_empty()
    }

    /// Frees `extent` and schedules its erasure.
    fn discard_extent(&mut self, extent: Extent) {
        self.free_space.release_extent(extent);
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
        let may_have_value = |key| self.index.get(key).is_some() || !self.quarantine.is_empty();
        values.retain(|key, value| value.is_some() || may_have_value(*key));
        self.reserve_sequences(values.len() as u64)?;
        let neighbors = self.read_neighbors(values.keys().map(|key| **key))?;
        let mut records: Vec<_> =
            neighbors.iter().map(|(header, value)| (*header, value.as_slice())).collect();
        for (key, value) in values {
            records.push((
                RecordHeader::new(*key, self.next_sequence, value),
                value.unwrap_or_default(),
            ));
            self.next_sequence += 1;
        }
        // Values of one length are usually in the same protocol round. They are replaced together,
        // so storing them adjacently makes their erasure contiguous (journal/share-store.md).
        records.sort_by_key(|(header, value)| (header.is_tombstone(), value.len()));

        let mut buffer = Vec::new();
        // Tombstones have pages of their own, so that their erasure relocates nothing.
        for mut remaining_records in
            records.chunk_by(|a, b| a.0.is_tombstone() == b.0.is_tombstone())
        {
            while !remaining_records.is_empty() {
                let block_counts =
                    remaining_records.iter().map(|(header, _)| header.count_blocks());
                let extents = self.allocate_run(block_counts)?;
                let headers = remaining_records.iter().map(|(header, _)| *header);
                new_records.extend(headers.zip(extents.iter().copied()));
                self.write_run(remaining_records, &extents, &mut buffer)?;
                remaining_records = &remaining_records[extents.len()..];
            }
        }
        Ok(())
    }

    /// Seals the first of `records` into `extents`, which ascend and have only free blocks between them.
    fn write_run(
        &self,
        records: &[(RecordHeader, &[u8])],
        extents: &[Extent],
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let mut chunk_offset = get_block_offset(extents[0].first_block);
        buffer.clear();
        for ((header, value), extent) in records.iter().zip(extents) {
            let offset = get_block_offset(extent.first_block);
            buffer.resize((offset - chunk_offset) as usize, FREE_BLOCK[0]);
            if buffer.len() >= CHUNK_LENGTH && extent.first_block.is_multiple_of(PAGE_BLOCK_COUNT) {
                self.file.write_bytes(chunk_offset, buffer)?;
                self.file.start_writeback(chunk_offset..offset);
                chunk_offset = offset;
                buffer.clear();
            }
            header.append_record(&self.cipher, value, buffer);
        }
        self.file.write_bytes(chunk_offset, buffer)
    }

    /// Updates the index after a successful sync, which also made the pending erasures durable.
    fn commit_records(&mut self, new_records: Vec<(RecordHeader, Extent)>) {
        self.committed_block_count = self.block_count;
        self.pending_erasures.clear();
        self.obsolete_extents.append(&mut self.deferred_erasures);
        for (header, extent) in new_records {
            let previous_entry = if header.is_tombstone() {
                self.tombstones.insert(extent, header);
                self.index.remove(&header.key)
            } else {
                self.current_extents.insert(extent);
                self.index.insert(header.key, IndexEntry { extent, sequence: header.sequence })
            };
            if let Some(previous_entry) = previous_entry {
                self.current_extents.remove(&previous_entry.extent);
                self.obsolete_extents.push(previous_entry.extent);
            }
        }
        for extent in mem::take(&mut self.obsolete_extents) {
            match self.has_retained_neighbor(extent) {
                true => self.deferred_erasures.push(extent),
                false => self.discard_extent(extent),
            }
        }
    }

    /// Allocates nearly adjacent extents for the longest prefix of `block_counts` that fits into
    /// one run of free pages. Each run costs one disk request.
    fn allocate_run(
        &mut self,
        block_counts: impl Iterator<Item = u32> + Clone,
    ) -> io::Result<Vec<Extent>> {
        let place_record = |end_block: &mut u32, block_count| {
            // A record that crossed into the next page would tie the relocation of both together.
            let fits_page = *end_block % PAGE_BLOCK_COUNT + block_count <= PAGE_BLOCK_COUNT;
            let first_block =
                if fits_page { *end_block } else { end_block.next_multiple_of(PAGE_BLOCK_COUNT) };
            *end_block = first_block + block_count;
            Some(Extent { first_block, block_count })
        };
        loop {
            let largest_count = self.free_space.get_largest_block_count();
            let mut extents: Vec<_> = (block_counts.clone().scan(0, place_record))
                .take_while(|extent| extent.get_end_block() <= largest_count)
                .collect();
            let Some(run_length) = extents.last().map(|extent| extent.get_end_block()) else {
                let last_extent = block_counts.clone().scan(0, place_record).last();
                self.grow_for_run(last_extent.expect("a run has a record").get_end_block())?;
                continue;
            };
            let run = self.free_space.allocate_extent(run_length).expect("the largest extent fits");
            extents.iter_mut().for_each(|extent| extent.first_block += run.first_block);
            for pair in extents.windows(2) {
                let first_block = pair[0].get_end_block();
                let block_count = pair[1].first_block - first_block;
                if block_count > 0 {
                    self.free_space.release_extent(Extent { first_block, block_count });
                }
            }
            return Ok(extents);
        }
    }

    /// Makes more pages durably free. On a full disk, those are only the withheld ones.
    fn grow_for_run(&mut self, run_length: u32) -> io::Result<()> {
        let growth = (self.block_count / 4).clamp(MIN_GROWTH_BLOCK_COUNT, MAX_GROWTH_BLOCK_COUNT);
        match self.append_free_pages(growth.max(run_length)) {
            Ok(pages) => self.commit_growth(pages)?,
            Err(error) if self.withheld_blocks.is_empty() => return Err(error),
            Err(_) => self.file.sync_writes()?,
        }
        self.release_withheld_blocks();
        Ok(())
    }

    /// Writes at least `growth` free blocks to the end of the file.
    pub(super) fn append_free_pages(&self, growth: u32) -> io::Result<Extent> {
        // A write to a partial last page could tear its records.
        let first_block = self.block_count.next_multiple_of(PAGE_BLOCK_COUNT);
        let pages = Extent { first_block, block_count: growth }.align_outward();
        // Allocating first spares each chunk the check of an extending write (D2).
        let _ = self.file.allocate_range(pages.get_byte_range());
        self.write_free_blocks(pages).map(|()| pages)
    }

    /// Syncs the appended `pages` and frees them. D1: a torn write over zeros would look like damage.
    pub(super) fn commit_growth(&mut self, pages: Extent) -> io::Result<()> {
        self.file.sync_writes()?;
        let first_block = mem::replace(&mut self.block_count, pages.get_end_block());
        self.free_space
            .release_extent(Extent { first_block, block_count: self.block_count - first_block });
        Ok(())
    }

    fn write_erasures(&mut self) -> io::Result<()> {
        if !self.are_erasures_written {
            self.pending_erasures.sort_unstable();
            for extent in mem::take(&mut self.pending_erasures) {
                append_extent(&mut self.pending_erasures, extent);
            }
            for index in (0..self.pending_erasures.len()).rev() {
                match self.write_free_blocks(self.pending_erasures[index]) {
                    Err(error) if is_device_error(&error) => {
                        self.erase_whole_pages(index, error)?
                    }
                    result => result?,
                }
            }
            self.are_erasures_written = true;
        }
        Ok(())
    }

    /// The kernel cannot write a part of an unreadable page. So this overwrites the pages of the
    /// pending erasure at `index`, which failed with `error`, or defers it if they are not free.
    fn erase_whole_pages(&mut self, index: usize, error: io::Error) -> io::Result<()> {
        let extent = self.pending_erasures[index];
        let pages = extent.align_outward();
        if pages == extent {
            Err(error)
        } else if pages.get_blocks().all(|block| self.free_space.find_extent(block).is_some()) {
            self.write_free_blocks(pages)
        } else {
            self.pending_erasures.remove(index);
            self.deferred_erasures.extend(self.free_space.reserve_extent(extent));
            Ok(())
        }
    }

    fn write_free_blocks(&self, extent: Extent) -> io::Result<()> {
        let mut offset = get_block_offset(extent.first_block);
        let end_offset = get_block_offset(extent.get_end_block());
        while offset < end_offset {
            // Aligned chunks replace whole pages, so the kernel does not read a bad sector first.
            let chunk_end = (offset + 1).next_multiple_of(FREE_BLOCKS.len() as u64).min(end_offset);
            self.file.write_bytes(offset, &FREE_BLOCKS[..(chunk_end - offset) as usize])?;
            offset = chunk_end;
        }
        Ok(())
    }
}
