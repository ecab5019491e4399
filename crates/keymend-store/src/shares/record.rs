//! The encoding of one record. A record authenticates itself and depends on no other block.

use zeroize::Zeroizing;

use super::extent::BLOCK_SIZE;
use super::{MAX_VALUE_LENGTH, RecordKey};
use crate::cipher::{Cipher, SEAL_OVERHEAD};

const MAGIC: &[u8; 4] = b"kmsr";
const RECORD_HEADER_LENGTH: usize = 56;
/// The value length that marks a tombstone.
const TOMBSTONE_LENGTH: u32 = u32::MAX;

/// The unencrypted start of a record, which is also its associated data.
#[derive(Clone, Copy)]
pub(crate) struct RecordHeader {
    pub(crate) key: RecordKey,
    /// Orders the records of one key: the highest is current.
    pub(crate) sequence: u64,
    value_length: u32,
}

impl RecordHeader {
    /// Describes a record for `value`, or a tombstone if `value` is `None`.
    pub(super) fn new(key: RecordKey, sequence: u64, value: Option<&[u8]>) -> Self {
        let value_length = value.map_or(TOMBSTONE_LENGTH, |value| value.len() as u32);
        Self { key, sequence, value_length }
    }

    pub(crate) fn decode(block: &[u8]) -> Option<Self> {
        let (value_length, fields) = block.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (sequence, fields) = fields.split_first_chunk()?;
        let header = Self {
            key: *fields.first_chunk()?,
            sequence: u64::from_le_bytes(*sequence),
            value_length: u32::from_le_bytes(*value_length),
        };
        (header.is_tombstone() || header.value_length as usize <= MAX_VALUE_LENGTH)
            .then_some(header)
    }

    pub(crate) fn is_tombstone(&self) -> bool {
        self.value_length == TOMBSTONE_LENGTH
    }

    pub(crate) fn count_blocks(&self) -> u32 {
        self.get_record_length().div_ceil(BLOCK_SIZE) as u32
    }

    /// Appends the sealed record to `output`, padded with zeros to whole blocks.
    pub(super) fn append_record(&self, cipher: &Cipher, value: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        output.extend(MAGIC);
        output.extend(self.value_length.to_le_bytes());
        output.extend(self.sequence.to_le_bytes());
        output.extend(self.key);
        output.resize(start + self.count_blocks() as usize * BLOCK_SIZE, 0);
        let record = &mut output[start..start + self.get_record_length()];
        let (header_bytes, sealed) = record.split_at_mut(RECORD_HEADER_LENGTH);
        cipher.seal_message(header_bytes, value, sealed);
    }

    /// Returns the value in the record's `blocks`, or `None` if authentication fails.
    pub(super) fn unseal_value(
        &self,
        cipher: &Cipher,
        blocks: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        cipher.unseal_message(&blocks[..RECORD_HEADER_LENGTH], self.get_sealed_message(blocks))
    }

    pub(crate) fn get_sealed_message<'a>(&self, blocks: &'a [u8]) -> &'a [u8] {
        &blocks[RECORD_HEADER_LENGTH..self.get_record_length()]
    }

    fn get_record_length(&self) -> usize {
        let value_length = if self.is_tombstone() { 0 } else { self.value_length as usize };
        RECORD_HEADER_LENGTH + SEAL_OVERHEAD + value_length
    }
}
