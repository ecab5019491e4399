//! The unit of the catalog's files: a frame with a length and a checksum, usually around a block of rows.

use std::io;

use keymend_protocol::catalog::{Row, VersionRank};
use keymend_protocol::encoding::{decode_value, encode_value};
use keymend_protocol::{KeyId, Namespace};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A lookup reads and verifies one block of about 5 KB.
pub(super) const MAX_BLOCK_ROWS: usize = 128;
/// Exceeds the frame of a block whose rows all have different groups.
const MAX_BLOCK_FRAME_LENGTH: usize = 16 * 1024;
const CHECKSUM_LENGTH: usize = 16;
const KEY_ID_LENGTH: usize = size_of::<KeyId>();
const HASH_CONTEXT: &str = "keymend/7/catalog-frame";

/// Rows in ascending order of key ID. Most differ only in that, so a row takes 41 bytes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Block {
    groups: Vec<(VersionRank, Namespace)>,
    /// The index in `groups` of each row.
    #[serde(with = "serde_bytes")]
    group_indexes: Vec<u8>,
    #[serde(with = "serde_bytes")]
    key_ids: Vec<u8>,
}

impl Block {
    /// `rows` has at most [`MAX_BLOCK_ROWS`] items.
    pub fn from_rows(rows: &[Row]) -> Self {
        let mut block = Self::default();
        for row in rows {
            let group = (row.rank, row.namespace);
            let index =
                block.groups.iter().position(|other| *other == group).unwrap_or_else(|| {
                    block.groups.push(group);
                    block.groups.len() - 1
                });
            block.group_indexes.push(index as u8);
            block.key_ids.extend(row.key_id.0);
        }
        block
    }

    /// Returns the rows whose key ID is at least `start`.
    pub fn list_rows(&self, start: &KeyId) -> impl Iterator<Item = Row> {
        let key_ids = self.key_ids.as_chunks::<KEY_ID_LENGTH>().0;
        let offset = key_ids.partition_point(|key_id| *key_id < start.0);
        key_ids[offset..].iter().zip(&self.group_indexes[offset..]).map(|(key_id, index)| {
            let (rank, namespace) = self.groups[usize::from(*index)];
            Row { key_id: KeyId(*key_id), rank, namespace }
        })
    }
}

pub(super) fn encode_frame(value: &impl Serialize) -> Vec<u8> {
    let payload = encode_value(value);
    [&(payload.len() as u32).to_le_bytes()[..], &compute_checksum(&payload), &payload].concat()
}

/// Removes the first frame from `bytes`, and returns its value. A torn or damaged one is `InvalidData`.
pub(super) fn decode_frame<T: DeserializeOwned>(bytes: &mut &[u8]) -> io::Result<T> {
    let mut decode_first = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        *bytes = rest;
        (compute_checksum(payload) == *checksum).then(|| decode_value(payload))?
    };
    decode_first().ok_or_else(|| create_damage_error("a frame fails its checksum"))
}

/// Returns the blocks of the frames in `bytes`. A length can be damaged too, so the search for the next
/// frame tries each offset.
pub(super) fn list_intact_blocks(mut bytes: &[u8]) -> impl Iterator<Item = Block> {
    std::iter::from_fn(move || {
        while !bytes.is_empty() {
            let max_length = bytes.len().min(MAX_BLOCK_FRAME_LENGTH);
            let mut rest = &bytes[..max_length];
            if let Ok(block) = decode_frame(&mut rest) {
                bytes = &bytes[max_length - rest.len()..];
                return Some(block);
            }
            bytes = &bytes[1..];
        }
        None
    })
}

pub(super) fn create_damage_error(message: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Returns whether `error` shows lost content, and not a full or read-only volume.
pub(super) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData || error.raw_os_error() == Some(libc::EIO)
}

fn compute_checksum(payload: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    let hash = blake3::Hasher::new_derive_key(HASH_CONTEXT).update(payload).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
