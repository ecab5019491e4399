//! D1: block 0 records the length of the file, so that a start detects a truncation.
//!
//! A length is written after its pages are durable, and is synced with the first records in them.
//! So it covers every acknowledged record, and no crash leaves it above the file's length.

use std::io;

use super::extent::{BLOCK_SIZE, PAGE_BLOCK_COUNT, get_block_offset};
use super::read_header;
use super::scanner::is_device_error;
use super::sequence::{RESERVATION_LENGTH, decode_checked_number, encode_checked_number};
use super::slot_file::SlotFile;
use crate::file::StorageFile;
use crate::header::HEADER_LENGTH;

const LENGTH_OFFSET: usize = HEADER_LENGTH + RESERVATION_LENGTH;
/// The length of a share file without records.
pub(super) const PAGE_LENGTH: u64 = PAGE_BLOCK_COUNT as u64 * BLOCK_SIZE as u64;
/// The recorded length of a file that replaces a lost one. It counts as truncated until a batch.
pub(super) const UNKNOWN_LENGTH: u64 = u64::MAX;

/// Returns whether `file` has lost its end, or `None` if block 0 is damaged or of release 0.1.0.
pub(crate) fn detect_truncation(file: &dyn StorageFile) -> Option<bool> {
    let (length, mut block) = (file.get_length().ok()?, [0; BLOCK_SIZE]);
    if length < BLOCK_SIZE as u64 {
        return Some(true);
    }
    file.read_bytes(0, &mut block).ok()?;
    if block[LENGTH_OFFSET..].iter().any(|byte| *byte != 0) {
        return Some(length < decode_checked_number(&block[LENGTH_OFFSET..])?);
    }
    // The 0.2.0 alphas record no length. They write whole pages, and reserve numbers only for records.
    let has_had_records = decode_checked_number(&block[HEADER_LENGTH..])? > 0;
    Some(!length.is_multiple_of(PAGE_LENGTH) || (has_had_records && length == PAGE_LENGTH))
}

/// Returns whether `file` has lost its end, or damage in block 0 could hide that.
pub(crate) fn may_be_truncated(file: &dyn StorageFile) -> bool {
    detect_truncation(file).unwrap_or_else(|| {
        // Block 0 of release 0.1.0 has only the header.
        let mut fields = [0; BLOCK_SIZE - HEADER_LENGTH];
        read_header(file).is_none()
            || file.read_bytes(HEADER_LENGTH as u64, &mut fields).is_err()
            || fields.iter().any(|byte| *byte != 0)
    })
}

impl SlotFile {
    /// Writes the length, unless an earlier batch has done so. The caller syncs it.
    pub(super) fn write_length(&mut self) -> io::Result<()> {
        if self.committed_block_count == self.block_count
            || !self.is_first_page_writable()?
            || self.read_reservation().is_none()
        {
            return Ok(());
        }
        let length =
            if self.records_loss { UNKNOWN_LENGTH } else { get_block_offset(self.block_count) };
        let bytes = encode_checked_number(length);
        let mut stored_bytes = vec![0; bytes.len()];
        let result = self.file.read_bytes(LENGTH_OFFSET as u64, &mut stored_bytes);
        if result.is_ok() && stored_bytes == bytes {
            return Ok(());
        }
        match self.file.write_bytes(LENGTH_OFFSET as u64, &bytes) {
            // A start that cannot read block 0 does not take the file for whole.
            Err(error) if is_device_error(&error) => {
                self.has_header_error = true;
                Ok(())
            }
            result => result,
        }
    }
}
