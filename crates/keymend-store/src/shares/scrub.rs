//! Incremental verification of the stored records.

use std::collections::BTreeSet;
use std::io;

use super::RecordKey;
use super::extent::{BLOCK_SIZE, Extent, get_block_offset};
use super::misread::find_misread_extent;
use super::scanner::{ExtentContent, FIRST_RECORD_BLOCK, Scanner};
use super::slot_file::SlotFile;

/// The result of one [`ShareStore::scrub_slice`](super::ShareStore::scrub_slice).
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    /// The keys whose stored record is damaged, missing or outdated. Write them again.
    pub damaged_keys: Vec<RecordKey>,
    /// Whether the slice reached the end of the file. The next one starts a new pass.
    pub is_pass_complete: bool,
}

impl SlotFile {
    pub(super) fn scrub_slice(&mut self, max_bytes: usize) -> io::Result<ScrubReport> {
        let first_block = self.scrub_position;
        let block_count = (max_bytes / BLOCK_SIZE).clamp(1, self.block_count as usize) as u32;
        // The kernel can overwrite an unreadable page only as a whole, so one slice reports it all.
        let pages = Extent { first_block, block_count }.align_outward();
        let end_block = pages.get_end_block().min(self.block_count);
        // An unreadable slice must not stop the scrub of later ones.
        self.scrub_position = end_block;
        self.file.evict_cache(get_block_offset(first_block)..get_block_offset(end_block));

        let mut unverified_blocks = BTreeSet::new();
        let (mut unerased_blocks, mut misread_extents) = (Vec::new(), Vec::new());
        let mut scanner = Scanner::new(&*self.file, &self.cipher, first_block..end_block);
        while let Some((extent, content)) = scanner.read_next_extent()? {
            if let ExtentContent::Record(header, _) = &content
                && (self.is_current_record(header, extent) || self.tombstones.contains_key(&extent))
            {
                continue;
            }
            if self.is_zeroed(extent.first_block) {
                match find_misread_extent(extent, &content) {
                    Some(extent) => misread_extents.push(extent),
                    None => continue,
                }
            } else if self.is_newer_record(&content) {
                misread_extents.push(extent);
            }
            for block in extent.first_block..extent.get_end_block() {
                if self.free_space.find_extent(block).is_none() {
                    unverified_blocks.insert(block);
                } else if !matches!(content, ExtentContent::Free | ExtentContent::Zeros) {
                    unerased_blocks.push(block);
                }
            }
        }
        let is_pass_complete = scanner.get_position() >= self.block_count;
        self.scrub_position =
            if is_pass_complete { FIRST_RECORD_BLOCK } else { scanner.get_position() };

        misread_extents.into_iter().for_each(|extent| self.quarantine_misread_blocks(extent));
        // V5: repeat an erasure that the device acknowledged and lost. The next batch first moves
        // the current records out of its page (R7).
        for first_block in unerased_blocks {
            let extent = Extent { first_block, block_count: 1 };
            self.obsolete_extents.extend(self.free_space.reserve_extent(extent));
        }
        let mut report = ScrubReport { damaged_keys: Vec::new(), is_pass_complete };
        // Damage is rare, so a linear search replaces a second index by position.
        if !unverified_blocks.is_empty() {
            report.damaged_keys.extend(self.index.iter().filter_map(|(key, entry)| {
                unverified_blocks.contains(&entry.extent.first_block).then_some(*key)
            }));
        }
        Ok(report)
    }
}
