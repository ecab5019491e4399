//! A scan of the whole share file whose segments are read, unsealed and decoded on several threads.

use std::io;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::sync::mpsc;
use std::thread;

use super::RecordKey;
use super::extent::{Extent, PAGE_BLOCK_COUNT};
use super::scanner::{ExtentContent, FIRST_RECORD_BLOCK, Scanner, count_blocks};
use crate::cipher::Cipher;
use crate::file::StorageFile;

/// How a scan is divided, and what it makes of each value.
pub(super) struct ParallelScan<'a, V> {
    pub(super) thread_count: NonZeroUsize,
    pub(super) segment_page_count: NonZeroU32,
    /// Is not called for tombstones.
    pub(super) decode_value: &'a (dyn Fn(&RecordKey, &[u8]) -> V + Sync),
}

/// A tombstone has no value.
pub(super) type ScannedExtent<V> = (Extent, ExtentContent<Option<V>>);

impl<V: Send> ParallelScan<'_, V> {
    /// Passes the extents of one sequential [`Scanner`] to `on_extent`, in order. Returns their end.
    pub(super) fn scan_file(
        &self,
        file: &dyn StorageFile,
        cipher: &Cipher,
        mut on_extent: impl FnMut(ScannedExtent<V>),
    ) -> io::Result<u32> {
        let (end, length) = (count_blocks(file)?, self.segment_page_count.get() * PAGE_BLOCK_COUNT);
        let segments = (0..end)
            .step_by(length as usize)
            .map(|first| first.max(FIRST_RECORD_BLOCK)..end.min(first + length));
        let thread_count = self.thread_count.get().min(segments.len());
        let scan_blocks = |blocks| self.scan_blocks(Scanner::new(file, cipher, blocks));
        thread::scope(|scope| {
            let start_thread = |index| {
                let (sender, receiver) = mpsc::sync_channel(1);
                let segments = segments.clone().skip(index).step_by(thread_count);
                let mut results = segments.map(scan_blocks);
                let send_results = move || results.all(|result| sender.send(result).is_ok());
                thread::Builder::new().spawn_scoped(scope, send_results).map(|_| receiver)
            };
            let indexes = 0..if thread_count > 1 { thread_count } else { 0 };
            let receivers: Vec<_> = indexes.map(start_thread).collect::<io::Result<_>>()?;
            let (mut receivers, mut position) = (receivers.iter().cycle(), FIRST_RECORD_BLOCK);
            for Range { start, end } in segments {
                let result =
                    receivers.next().map(|receiver| receiver.recv().map_err(io::Error::other));
                // A record that crosses into this segment has made its thread start at a wrong block.
                let result = result.transpose()?.filter(|_| start == position);
                for (extent, content) in result.unwrap_or_else(|| scan_blocks(position..end))? {
                    position = extent.get_end_block();
                    on_extent((extent, content));
                }
            }
            Ok(position)
        })
    }

    fn scan_blocks(&self, mut scanner: Scanner<'_>) -> io::Result<Vec<ScannedExtent<V>>> {
        let mut extents = Vec::new();
        while let Some((extent, content)) = scanner.read_next_extent()? {
            let content = content.map_value(|header, value| {
                (!header.is_tombstone()).then(|| (self.decode_value)(&header.key, value))
            });
            extents.push((extent, content));
        }
        Ok(extents)
    }
}
