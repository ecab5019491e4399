//! V5: each process writes with higher sequence numbers than all earlier ones, so that a record
//! which a start could not see replaces no later write.
//!
//! A process reserves its numbers in block 0. If it cannot, it adds a page to the file, whose length
//! is always readable. With `base` as the block count times 2^32, the numbers of the second kind lie
//! below `base + 2^34`, and the reserved ones from there to the `base` of the next page.

use std::io;

use super::extent::{Extent, PAGE_BLOCK_COUNT};
use super::scanner::FIRST_RECORD_BLOCK;
use super::slot_file::SlotFile;
use crate::header::HEADER_LENGTH;

pub(super) const RESERVATION_LENGTH: usize = 24;
/// A file of one length has room for 16,384 reservations.
const RESERVED_SEQUENCE_COUNT: u64 = 1 << 20;
const RESERVED_RANGE: std::ops::Range<u64> = 1 << 34..1 << 35;

/// Encodes a field of block 0: `number` and its checksum.
pub(super) fn encode_checked_number(number: u64) -> Vec<u8> {
    let bytes = number.to_le_bytes();
    [&bytes, &blake3::hash(&bytes).as_bytes()[..RESERVATION_LENGTH - bytes.len()]].concat()
}

/// Returns the number at the start of `bytes`, if its checksum follows it.
pub(super) fn decode_checked_number(bytes: &[u8]) -> Option<u64> {
    let number = u64::from_le_bytes(*bytes.first_chunk()?);
    bytes.starts_with(&encode_checked_number(number)).then_some(number)
}

impl SlotFile {
    /// Makes the next `count` sequence numbers usable.
    pub(super) fn reserve_sequences(&mut self, count: u64) -> io::Result<()> {
        if count == 0 || self.next_sequence + count <= self.sequence_limit {
            return Ok(());
        }
        let is_writable = self.is_first_page_writable()?;
        if is_writable && let Some(reserved_end) = self.read_reservation() {
            let base = self.get_sequence_base();
            let start = self.next_sequence.max(reserved_end).max(base + RESERVED_RANGE.start);
            let end = start + count.max(RESERVED_SEQUENCE_COUNT);
            if end <= base + RESERVED_RANGE.end && self.write_reservation(end).is_ok() {
                self.file.sync_writes()?;
                (self.next_sequence, self.sequence_limit) = (start, end);
                return Ok(());
            }
        }
        self.commit_growth(self.append_free_pages(PAGE_BLOCK_COUNT)?)?;
        // Only a truncated file has a higher `next_sequence`.
        self.next_sequence = self.next_sequence.max(self.get_sequence_base());
        self.sequence_limit = u64::MAX;
        if is_writable {
            // If this fails, the next start adds another page.
            let _ = self.write_reservation(0);
        }
        Ok(())
    }

    pub(super) fn is_first_page_writable(&mut self) -> io::Result<bool> {
        let first_page = Extent {
            first_block: FIRST_RECORD_BLOCK,
            block_count: PAGE_BLOCK_COUNT - FIRST_RECORD_BLOCK,
        };
        self.reread_zeros(first_page)?;
        // A torn write could destroy the records that release 0.1.0 stored in the first page.
        Ok(!self.is_first_page_zeroed()
            && (first_page.get_blocks())
                .all(|block| self.is_zeroed(block) || self.free_space.find_extent(block).is_some()))
    }

    fn get_sequence_base(&self) -> u64 {
        u64::from(self.block_count) << 32
    }

    pub(super) fn read_reservation(&self) -> Option<u64> {
        let mut bytes = [0; RESERVATION_LENGTH];
        self.file.read_bytes(HEADER_LENGTH as u64, &mut bytes).ok()?;
        decode_checked_number(&bytes)
    }

    fn write_reservation(&mut self, end: u64) -> io::Result<()> {
        let result = self.file.write_bytes(HEADER_LENGTH as u64, &encode_checked_number(end));
        result.inspect_err(|_| self.has_header_error = true)
    }
}
