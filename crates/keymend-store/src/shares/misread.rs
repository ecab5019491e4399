//! D1: a block of zeros can be a record that the device misreads, so it is never reused.

use std::{io, mem};

use super::extent::{BLOCK_SIZE, Extent, PAGE_BLOCK_COUNT, append_extent};
use super::scanner::{ExtentContent, FIRST_RECORD_BLOCK, Scanner};
use super::slot_file::SlotFile;

impl SlotFile {
    /// Reads the blocks of `range` that have read as zeros again.
    pub(super) fn reread_zeros(&mut self, range: Extent) -> io::Result<()> {
        let mut runs = Vec::new();
        for first_block in range.get_blocks().filter(|block| self.is_zeroed(*block)) {
            append_extent(&mut runs, Extent { first_block, block_count: 1 });
        }
        let mut extents = Vec::new();
        for run in runs {
            self.file.evict_cache(run.align_outward().get_byte_range());
            let mut scanner = Scanner::new(&*self.file, &self.cipher, run.get_blocks());
            while let Some((extent, content)) = scanner.read_next_extent()? {
                extents.extend(find_misread_extent(extent, &content));
            }
        }
        extents.into_iter().for_each(|extent| self.quarantine_misread_blocks(extent));
        Ok(())
    }

    /// Quarantines the blocks of `extent` that have read as zeros or as free.
    pub(super) fn quarantine_misread_blocks(&mut self, extent: Extent) {
        let blocks = extent.get_blocks().map(|first_block| Extent { first_block, block_count: 1 });
        let unused_blocks = blocks.filter_map(|block| {
            (self.zeroed_space.reserve_extent(block))
                .or_else(|| self.free_space.reserve_extent(block))
        });
        self.quarantine.extend(unused_blocks.map(|block| block.first_block));
    }

    /// Returns whether `content` is newer than its key's loaded record, and not from a failed batch.
    pub(super) fn is_newer_record(&self, content: &ExtentContent) -> bool {
        let ExtentContent::Record(header, _) = content else { return false };
        self.pending_erasures.is_empty()
            && self.index.get(&header.key).is_some_and(|entry| entry.sequence < header.sequence)
    }

    /// Schedules the conversion of all zeros to free space.
    pub(super) fn release_zeros(&mut self) {
        self.obsolete_extents.extend(mem::take(&mut self.zeroed_space).list_extents());
    }

    /// Returns whether the device may misread the first page: it reads as zeros, header included.
    pub(super) fn is_first_page_zeroed(&self) -> bool {
        let mut block = [1; BLOCK_SIZE];
        (FIRST_RECORD_BLOCK..PAGE_BLOCK_COUNT).all(|block| self.is_zeroed(block))
            && self.file.read_bytes(0, &mut block).is_ok()
            && block == [0; BLOCK_SIZE]
    }

    pub(super) fn is_zeroed(&self, block: u32) -> bool {
        self.zeroed_space.find_extent(block).is_some()
    }
}

/// Returns the blocks that `content` occupies or claims, if it can be part of a record.
pub(super) fn find_misread_extent(extent: Extent, content: &ExtentContent) -> Option<Extent> {
    match content {
        ExtentContent::Record(header, _) | ExtentContent::Damaged(Some(header)) => {
            Some(Extent { block_count: header.count_blocks(), ..extent })
        }
        ExtentContent::Damaged(None) => Some(extent),
        ExtentContent::Zeros | ExtentContent::Free | ExtentContent::Remnant => None,
    }
}
