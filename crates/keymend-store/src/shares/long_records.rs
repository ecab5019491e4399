//! D1: a record's later page without its predecessor looks like a destroyed page, which only an
//! operator may erase. So the pages become durable in ascending order, and free in descending order.

use std::io;

use super::MAX_VALUE_LENGTH;
use super::extent::Extent;
use super::length::PAGE_LENGTH;
use super::slot_file::SlotFile;

const MAX_RECORD_PAGE_COUNT: u32 = MAX_VALUE_LENGTH as u32 / PAGE_LENGTH as u32 + 1;

impl SlotFile {
    /// Writes `bytes`, which contain the records of `extents`, at `offset`. The caller syncs their
    /// last pages.
    pub(super) fn write_chunk(
        &self,
        offset: u64,
        bytes: &[u8],
        extents: &[Extent],
    ) -> io::Result<()> {
        for index in 0.. {
            let longer = extents.iter().filter(|extent| extent.find_page_part(index + 1).is_some());
            let parts = Vec::from_iter(longer.filter_map(|extent| extent.find_page_part(index)));
            if parts.is_empty() {
                break;
            }
            for range in parts.into_iter().map(Extent::get_byte_range) {
                let part = &bytes[(range.start - offset) as usize..(range.end - offset) as usize];
                self.file.write_bytes(range.start, part)?;
            }
            self.file.sync_writes()?;
        }
        self.file.write_bytes(offset, bytes)
    }

    /// Durably erases all pages of `long_erasures` but the first of each.
    pub(super) fn erase_later_pages(&self) -> io::Result<()> {
        for index in (1..MAX_RECORD_PAGE_COUNT).rev() {
            let parts = self.long_erasures.iter().filter_map(|extent| extent.find_page_part(index));
            let mut parts = parts.peekable();
            if parts.peek().is_some() {
                parts.try_for_each(|part| self.write_free_blocks(part))?;
                self.file.sync_writes()?;
            }
        }
        Ok(())
    }
}
