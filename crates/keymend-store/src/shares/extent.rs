//! Block ranges of the share file, and the allocator of its free space.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The alignment of a record in bytes.
pub(crate) const BLOCK_SIZE: usize = 512;
/// A page of 4 KiB is the unit in which the kernel writes, and the physical sector of most devices.
pub(super) const PAGE_BLOCK_COUNT: u32 = 8;

/// D1: the content of a free block. It is not zeros, which a failing device can return for a record.
pub const FREE_BLOCK: [u8; BLOCK_SIZE] = [b'F'; BLOCK_SIZE];

/// A range of consecutive blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub(crate) first_block: u32,
    pub(crate) block_count: u32,
}

impl Extent {
    pub(crate) fn get_end_block(self) -> u32 {
        self.first_block + self.block_count
    }

    /// Returns the pages that this extent overlaps.
    pub(super) fn align_outward(self) -> Self {
        let first_block = self.first_block - self.first_block % PAGE_BLOCK_COUNT;
        let end_block = self.get_end_block().next_multiple_of(PAGE_BLOCK_COUNT);
        Self { first_block, block_count: end_block - first_block }
    }

    /// Returns the pages that this extent contains, which may be none.
    fn align_inward(self) -> Self {
        let first_block = self.first_block.next_multiple_of(PAGE_BLOCK_COUNT);
        let end_block = self.get_end_block() - self.get_end_block() % PAGE_BLOCK_COUNT;
        Self { first_block, block_count: end_block.saturating_sub(first_block) }
    }

    pub(crate) fn get_blocks(self) -> Range<u32> {
        self.first_block..self.get_end_block()
    }

    pub(crate) fn get_byte_range(self) -> Range<u64> {
        get_block_offset(self.first_block)..get_block_offset(self.get_end_block())
    }
}

/// Returns the byte offset of `block`.
pub(crate) fn get_block_offset(block: u32) -> u64 {
    u64::from(block) * BLOCK_SIZE as u64
}

/// Appends `extent`, merging it into the last element if the two touch or overlap.
pub(super) fn append_extent(extents: &mut Vec<Extent>, extent: Extent) {
    match extents.last_mut() {
        Some(last) if (last.first_block..=last.get_end_block()).contains(&extent.first_block) => {
            last.block_count = last.block_count.max(extent.get_end_block() - last.first_block);
        }
        _ => extents.push(extent),
    }
}

/// A best-fit allocator that merges adjacent free extents, and allocates only in wholly free pages.
#[derive(Default)]
pub(super) struct FreeSpace {
    /// Maps the first block to the block count.
    by_position: BTreeMap<u32, u32>,
    /// Holds (block count of the whole pages, first block).
    by_size: BTreeSet<(u32, u32)>,
}

impl FreeSpace {
    /// Allocates `block_count` blocks from the start of a page, in the smallest extent that fits.
    pub(super) fn allocate_extent(&mut self, block_count: u32) -> Option<Extent> {
        let &(_, free_start) = self.by_size.range((block_count, 0)..).next()?;
        let first_block = free_start.next_multiple_of(PAGE_BLOCK_COUNT);
        self.reserve_extent(Extent { first_block, block_count })
    }

    /// Removes `extent`, which must be wholly free or wholly used. Returns it if it was free.
    pub(super) fn reserve_extent(&mut self, extent: Extent) -> Option<Extent> {
        let free_start = self.find_extent(extent.first_block)?.first_block;
        let free_end = free_start + self.remove_extent(free_start);
        for (start, end) in [(free_start, extent.first_block), (extent.get_end_block(), free_end)] {
            if start < end {
                self.insert_extent(start, end - start);
            }
        }
        Some(extent)
    }

    /// Returns the largest `block_count` that can be allocated.
    pub(super) fn get_largest_block_count(&self) -> u32 {
        self.by_size.last().map_or(0, |(block_count, _)| *block_count)
    }

    pub(super) fn release_extent(&mut self, extent: Extent) {
        let mut first_block = extent.first_block;
        let mut block_count = extent.block_count + self.remove_extent(extent.get_end_block());
        if let Some(preceding) =
            first_block.checked_sub(1).and_then(|block| self.find_extent(block))
        {
            first_block = preceding.first_block;
            block_count += self.remove_extent(first_block);
        }
        self.insert_extent(first_block, block_count);
    }

    /// Returns the free extent that contains `block`.
    pub(super) fn find_extent(&self, block: u32) -> Option<Extent> {
        let (&first_block, &block_count) = self.by_position.range(..=block).next_back()?;
        (block < first_block + block_count).then_some(Extent { first_block, block_count })
    }

    pub(super) fn list_extents(&self) -> impl Iterator<Item = Extent> {
        (self.by_position.iter())
            .map(|(&first_block, &block_count)| Extent { first_block, block_count })
    }

    fn insert_extent(&mut self, first_block: u32, block_count: u32) {
        self.by_position.insert(first_block, block_count);
        let pages = Extent { first_block, block_count }.align_inward();
        self.by_size.insert((pages.block_count, first_block));
    }

    /// Removes the free extent that starts at `first_block`, and returns its block count or 0.
    fn remove_extent(&mut self, first_block: u32) -> u32 {
        let block_count = self.by_position.remove(&first_block).unwrap_or(0);
        let pages = Extent { first_block, block_count }.align_inward();
        self.by_size.remove(&(pages.block_count, first_block));
        block_count
    }
}
