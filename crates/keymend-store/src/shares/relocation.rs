//! R7: a power loss can destroy a whole page that is being written. So before a record is erased,
//! the current records in its pages are copied to free pages, and erased with it.

use std::collections::BTreeSet;
use std::io;

use zeroize::Zeroizing;

use super::RecordKey;
use super::extent::Extent;
use super::record::RecordHeader;
use super::scanner::{ExtentContent, Scanner};
use super::slot_file::SlotFile;

impl SlotFile {
    /// Reads the current records that share a page with the record of one of `replaced_keys`, with
    /// an obsolete extent, or with another record of the result.
    ///
    /// The copies keep their sequence numbers, so a quarantined record that is newer stays newer.
    pub(super) fn read_neighbors(
        &self,
        replaced_keys: impl Iterator<Item = RecordKey>,
    ) -> io::Result<Vec<(RecordHeader, Zeroizing<Vec<u8>>)>> {
        let mut erased_extents: BTreeSet<_> =
            replaced_keys.filter_map(|key| Some(self.index.get(&key)?.extent)).collect();
        let mut unvisited_extents: Vec<_> =
            erased_extents.iter().chain(&self.obsolete_extents).copied().collect();
        let mut neighbors = Vec::new();
        while let Some(erased_extent) = unvisited_extents.pop() {
            let pages = erased_extent.align_outward();
            let extents =
                self.list_current_extents(pages).filter(|extent| erased_extents.insert(*extent));
            // In ascending order, one read serves the whole page.
            let mut scanner = Scanner::new(&*self.file, &self.cipher, pages.get_blocks());
            for extent in BTreeSet::from_iter(extents) {
                scanner.seek_block(extent.first_block);
                // A damaged neighbor stays where it is, until the scrubber has it written again.
                if let Some((_, ExtentContent::Record(header, value))) =
                    scanner.read_next_extent()?
                    && self.is_current_record(&header, extent)
                {
                    neighbors.push((header, value));
                    unvisited_extents.push(extent);
                }
            }
        }
        Ok(neighbors)
    }

    /// D1: returns whether a torn erasure of `extent` could destroy a quarantined block, or a
    /// current record that could not be relocated.
    pub(super) fn has_retained_neighbor(&self, extent: Extent) -> bool {
        let pages = extent.align_outward();
        self.quarantine.range(pages.get_blocks()).next().is_some()
            || self.list_current_extents(pages).next().is_some()
    }

    /// Returns the extents of the current records that overlap `range`.
    fn list_current_extents(&self, range: Extent) -> impl Iterator<Item = Extent> {
        let end = Extent { first_block: range.get_end_block(), block_count: 0 };
        let preceding_extents = self.current_extents.range(..end).rev().copied();
        preceding_extents.take_while(move |extent| extent.get_end_block() > range.first_block)
    }
}
