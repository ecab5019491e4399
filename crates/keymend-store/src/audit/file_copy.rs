//! D2: the copy of the open file in memory, from which a changed file is written again.

use std::io;

use super::files::COMPRESSION_LEVEL;

/// Synced bytes are compressed once there are this many.
const CHUNK_BYTES: usize = 256 << 10;

/// The bytes of a file. Only a tail, which includes all unsynced bytes, stays uncompressed.
#[derive(Default)]
pub(super) struct FileCopy {
    pub(super) compressed_chunks: Vec<Box<[u8]>>,
    /// The offset of `tail` in the file.
    tail_offset: usize,
    pub(super) tail: Vec<u8>,
}

impl FileCopy {
    pub(super) fn new(content: Vec<u8>) -> Self {
        Self { tail: content, ..Self::default() }
    }

    pub(super) fn get_length(&self) -> usize {
        self.tail_offset + self.tail.len()
    }

    /// Returns the bytes from the file's `offset`, which must not precede the last sync.
    pub(super) fn get_bytes_from(&self, offset: usize) -> &[u8] {
        &self.tail[offset - self.tail_offset..]
    }

    /// Compresses a long tail up to the file's `synced_length`. After an error the tail stays as it is.
    pub(super) fn compress_tail(&mut self, synced_length: usize) {
        let length = synced_length - self.tail_offset;
        if length >= CHUNK_BYTES
            && let Ok(chunk) = zstd::encode_all(&self.tail[..length], COMPRESSION_LEVEL)
        {
            self.compressed_chunks.push(chunk.into());
            (self.tail_offset, self.tail) = (synced_length, self.tail[length..].to_vec());
        }
    }

    /// Returns all bytes of the file.
    pub(super) fn restore_content(&self) -> io::Result<Vec<u8>> {
        let mut content = Vec::with_capacity(self.get_length());
        for chunk in &self.compressed_chunks {
            zstd::stream::copy_decode(&chunk[..], &mut content)?;
        }
        content.extend_from_slice(&self.tail);
        Ok(content)
    }
}
