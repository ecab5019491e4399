//! A sequential reader of the share file that resynchronizes at the block after any damage.

use std::io;
use std::ops::Range;

use rustix::io::Errno;
use zeroize::Zeroizing;

use super::extent::{BLOCK_SIZE, Extent, FREE_BLOCK, PAGE_BLOCK_COUNT, get_block_offset};
use super::record::RecordHeader;
use crate::cipher::Cipher;
use crate::file::StorageFile;

/// Block 0 holds the file header.
pub(crate) const FIRST_RECORD_BLOCK: u32 = 1;
const READ_AHEAD_BLOCK_COUNT: u32 = 512;

/// What a scan found in one extent.
pub(crate) enum ExtentContent<V = Zeroizing<Vec<u8>>> {
    /// An authenticated record and its value, which is empty for a tombstone.
    Record(RecordHeader, V),
    /// One [`FREE_BLOCK`].
    Free,
    /// One block without a record header that follows free blocks of its page. Records fill a page from
    /// its start and are erased together, so this is left by an interrupted write or erasure.
    Remnant,
    /// One block of zeros.
    Zeros,
    /// One other block, with the unauthenticated record header that it starts with, if any.
    Damaged(Option<RecordHeader>),
}

impl ExtentContent {
    /// Replaces the value of a record by the result of `convert`.
    pub(super) fn map_value<V>(
        self,
        convert: impl FnOnce(&RecordHeader, &[u8]) -> V,
    ) -> ExtentContent<V> {
        match self {
            Self::Record(header, mut value) => {
                let converted = convert(&header, &value);
                // `Zeroizing` writes single bytes, twice, which was 14% of a start.
                let mut bytes = std::mem::take(&mut *value);
                bytes.fill(0);
                zeroize::optimization_barrier(bytes.as_slice());
                ExtentContent::Record(header, converted)
            }
            Self::Free => ExtentContent::Free,
            Self::Remnant => ExtentContent::Remnant,
            Self::Zeros => ExtentContent::Zeros,
            Self::Damaged(header) => ExtentContent::Damaged(header),
        }
    }
}

pub(crate) struct Scanner<'a> {
    file: &'a dyn StorageFile,
    cipher: &'a Cipher,
    remaining_blocks: Range<u32>,
    buffer: Vec<u8>,
    buffered_blocks: Range<u32>,
    /// The block after the last one that was free or a remnant.
    free_end_block: u32,
}

impl<'a> Scanner<'a> {
    /// Prepares a scan of the extents that start in `blocks`.
    pub(super) fn new(file: &'a dyn StorageFile, cipher: &'a Cipher, blocks: Range<u32>) -> Self {
        Self {
            file,
            cipher,
            remaining_blocks: blocks,
            buffer: Vec::new(),
            buffered_blocks: 0..0,
            free_end_block: 0,
        }
    }

    /// Prepares a scan of all the records in `file`.
    pub(crate) fn from_file(file: &'a dyn StorageFile, cipher: &'a Cipher) -> io::Result<Self> {
        Ok(Self::new(file, cipher, FIRST_RECORD_BLOCK..count_blocks(file)?))
    }

    /// Returns the block at which the next extent starts.
    pub(super) fn get_position(&self) -> u32 {
        self.remaining_blocks.start
    }

    /// Continues the scan at `block`.
    pub(super) fn seek_block(&mut self, block: u32) {
        self.remaining_blocks.start = block;
    }

    pub(crate) fn read_next_extent(&mut self) -> io::Result<Option<(Extent, ExtentContent)>> {
        if self.remaining_blocks.is_empty() {
            return Ok(None);
        }
        let first_block = self.get_position();
        let mut extent = Extent { first_block, block_count: 1 };
        // No record is written to the first page.
        let follows_free_block = first_block > PAGE_BLOCK_COUNT
            && first_block == self.free_end_block
            && !first_block.is_multiple_of(PAGE_BLOCK_COUNT);
        let block = self.read_blocks(extent)?;
        let content = match RecordHeader::decode(block) {
            None if block == FREE_BLOCK => ExtentContent::Free,
            None if block == [0; BLOCK_SIZE] => ExtentContent::Zeros,
            None if follows_free_block => ExtentContent::Remnant,
            None => ExtentContent::Damaged(None),
            Some(header) => {
                let record_extent = Extent { first_block, block_count: header.count_blocks() };
                match header.unseal_value(self.cipher, self.read_blocks(record_extent)?) {
                    Some(value) => {
                        extent = record_extent;
                        ExtentContent::Record(header, value)
                    }
                    // The length field is unauthenticated, so only this block is skipped.
                    None => ExtentContent::Damaged(Some(header)),
                }
            }
        };
        self.remaining_blocks.start = extent.get_end_block();
        if matches!(content, ExtentContent::Free | ExtentContent::Remnant) {
            self.free_end_block = extent.get_end_block();
        }
        Ok(Some((extent, content)))
    }

    /// Returns the bytes of `extent`. A block that the device cannot read is filled with `0xff`.
    pub(crate) fn read_blocks(&mut self, extent: Extent) -> io::Result<&[u8]> {
        let Extent { first_block, block_count } = extent;
        if first_block < self.buffered_blocks.start
            || extent.get_end_block() > self.buffered_blocks.end
        {
            let end_block = self.remaining_blocks.end.min(first_block + READ_AHEAD_BLOCK_COUNT);
            self.fill_buffer(first_block..end_block.max(extent.get_end_block()))?;
        }
        let start = (first_block - self.buffered_blocks.start) as usize * BLOCK_SIZE;
        Ok(&self.buffer[start..][..block_count as usize * BLOCK_SIZE])
    }

    fn fill_buffer(&mut self, blocks: Range<u32>) -> io::Result<()> {
        self.buffered_blocks = blocks.clone();
        self.buffer.resize(blocks.len() * BLOCK_SIZE, 0);
        match self.file.read_bytes(get_block_offset(blocks.start), &mut self.buffer) {
            Err(error) if is_device_error(&error) => {}
            result => return result,
        }
        for (block, bytes) in blocks.zip(self.buffer.chunks_mut(BLOCK_SIZE)) {
            match self.file.read_bytes(get_block_offset(block), bytes) {
                Err(error) if is_device_error(&error) => {
                    bytes.fill(0xff);
                }
                result => result?,
            }
        }
        Ok(())
    }
}

/// Returns the number of blocks in `file`, a partial last one included.
pub(super) fn count_blocks(file: &dyn StorageFile) -> io::Result<u32> {
    let block_count = i32::try_from(file.get_length()?.div_ceil(BLOCK_SIZE as u64));
    block_count.map(i32::cast_unsigned).map_err(|_| io::ErrorKind::FileTooLarge.into())
}

/// Returns whether `error` is how a bad sector, or a block with a wrong checksum, reads.
pub(super) fn is_device_error(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ | Errno::NODATA)
    )
}

/// Counts damaged records in a scan: each run of damaged blocks, split at record headers.
#[derive(Default)]
pub(crate) struct DamageCounter {
    pub(crate) record_count: usize,
    pub(super) is_previous_block_damaged: bool,
}

impl DamageCounter {
    pub(crate) fn observe_content<V>(&mut self, content: &ExtentContent<V>) {
        let is_damaged = matches!(content, ExtentContent::Damaged(_) | ExtentContent::Remnant);
        let has_header = matches!(content, ExtentContent::Damaged(Some(_)));
        self.record_count +=
            usize::from(has_header || is_damaged && !self.is_previous_block_damaged);
        self.is_previous_block_damaged = is_damaged;
    }
}
