//! D1: a record that the start read as zeros looks like free space, so that space is read again.

use std::io;

use super::extent::{Extent, append_extent};
use super::scanner::{ExtentContent, Scanner};
use super::slot_file::SlotFile;

impl SlotFile {
    /// Quarantines the records that begin in the unconfirmed blocks of `range`, and returns whether
    /// there are any.
    pub(super) fn quarantine_misread_records(&mut self, range: Extent) -> io::Result<bool> {
        let mut runs = Vec::new();
        for first_block in range.get_blocks().filter(|block| self.is_unconfirmed(*block)) {
            append_extent(&mut runs, Extent { first_block, block_count: 1 });
        }
        let mut records = Vec::new();
        for run in runs {
            self.file.evict_cache(run.align_outward().get_byte_range());
            let mut scanner = Scanner::new(&*self.file, &self.cipher, run.get_blocks());
            while let Some((extent, content)) = scanner.read_next_extent()? {
                records.extend(self.find_misread_record(extent, &content));
            }
        }
        records.iter().for_each(|extent| self.quarantine_misread_record(*extent));
        Ok(!records.is_empty())
    }

    /// Returns the blocks of the record, intact or not, that begins in an unconfirmed `extent`.
    pub(super) fn find_misread_record(
        &self,
        extent: Extent,
        content: &ExtentContent,
    ) -> Option<Extent> {
        let (ExtentContent::Record(header, _) | ExtentContent::Damaged(Some(header))) = content
        else {
            return None;
        };
        self.is_unconfirmed(extent.first_block)
            .then(|| Extent { block_count: header.count_blocks(), ..extent })
    }

    pub(super) fn quarantine_misread_record(&mut self, extent: Extent) {
        for block in self.take_unconfirmed_blocks(extent) {
            self.free_space.reserve_extent(block);
            self.quarantine.insert(block.first_block);
        }
    }

    /// Removes the blocks of `extent` from the unconfirmed ones, and returns those that were.
    pub(super) fn take_unconfirmed_blocks(&mut self, extent: Extent) -> Vec<Extent> {
        let blocks = extent.get_blocks().map(|first_block| Extent { first_block, block_count: 1 });
        blocks.filter_map(|block| self.unconfirmed_space.reserve_extent(block)).collect()
    }

    fn is_unconfirmed(&self, block: u32) -> bool {
        self.unconfirmed_space.find_extent(block).is_some()
    }
}
