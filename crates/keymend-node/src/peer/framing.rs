//! Frames on a byte stream: a 32-bit little-endian length, then that many bytes.

use std::collections::VecDeque;
use std::io;

const HEADER_LENGTH: usize = 4;
/// A segment that has reached this length accepts no further frame.
pub(super) const SEGMENT_LENGTH: usize = 32 * 1024;
/// Holds a typical frame without reallocation.
const INITIAL_SEGMENT_CAPACITY: usize = 2048;
/// A queue of this many bytes drops further frames (S6). It holds a full window of ECDSA messages.
const MAX_QUEUE_LENGTH: usize = 12 << 20;

/// Encoded frames that wait for the socket, in segments of whole frames.
#[derive(Default)]
pub(super) struct SendQueue {
    segments: VecDeque<Vec<u8>>,
    byte_count: usize,
}

impl SendQueue {
    /// Appends the frame that `encode_frame` writes, or returns `false` if the queue is full.
    pub fn push_frame(&mut self, encode_frame: impl FnOnce(&mut Vec<u8>)) -> bool {
        if self.byte_count >= MAX_QUEUE_LENGTH {
            return false;
        }
        let mut segment = self
            .segments
            .pop_back_if(|segment| segment.len() < SEGMENT_LENGTH)
            .unwrap_or_else(|| Vec::with_capacity(INITIAL_SEGMENT_CAPACITY));
        let start = segment.len();
        segment.extend_from_slice(&[0; HEADER_LENGTH]);
        encode_frame(&mut segment);
        self.byte_count += segment.len() - start;
        let (header, body) = segment[start..].split_at_mut(HEADER_LENGTH);
        header.copy_from_slice(&u32::try_from(body.len()).unwrap_or(u32::MAX).to_le_bytes());
        self.segments.push_back(segment);
        true
    }

    pub fn pop_segment(&mut self) -> Option<Vec<u8>> {
        self.segments.pop_front().inspect(|segment| self.byte_count -= segment.len())
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

/// Splits a byte stream into frames. Copies only frames that span chunks.
#[derive(Default)]
pub(super) struct FrameReader {
    /// The start of a frame, header included.
    partial_frame: Vec<u8>,
}

impl FrameReader {
    /// Passes each frame that `chunk` completes to `on_frame`.
    pub fn push_chunk(
        &mut self,
        mut chunk: &[u8],
        max_frame_length: usize,
        on_frame: &mut impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !chunk.is_empty() {
            if self.partial_frame.is_empty() {
                let length = get_total_length(chunk, max_frame_length)?;
                if let Some(frame) = chunk.split_off(..length) {
                    on_frame(&frame[HEADER_LENGTH..])?;
                    continue;
                }
                // A header alone must not allocate the length that it declares.
                self.partial_frame.reserve(length.min(2 * SEGMENT_LENGTH));
            }
            let missing_length =
                get_total_length(&self.partial_frame, max_frame_length)? - self.partial_frame.len();
            let (part, rest) = chunk.split_at(missing_length.min(chunk.len()));
            self.partial_frame.extend_from_slice(part);
            chunk = rest;
            if self.partial_frame.len() == get_total_length(&self.partial_frame, max_frame_length)?
            {
                on_frame(&std::mem::take(&mut self.partial_frame)[HEADER_LENGTH..])?;
            }
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        self.partial_frame.len()
    }
}

/// Returns the length of the frame that `bytes` starts, or of a header while that is incomplete.
fn get_total_length(bytes: &[u8], max_frame_length: usize) -> io::Result<usize> {
    let frame_length = bytes.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize);
    if frame_length > max_frame_length {
        let message = format!("frame length is {frame_length}; the limit is {max_frame_length}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(HEADER_LENGTH + frame_length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_every_chunk_length() {
        let frames = [0, 1, 3, 4, 300, 70_000, 0, 5].map(|length| vec![length as u8; length]);
        let mut queue = SendQueue::default();
        for frame in &frames {
            assert!(queue.push_frame(|buffer| buffer.extend_from_slice(frame)));
        }
        let stream: Vec<u8> = std::iter::from_fn(|| queue.pop_segment()).flatten().collect();
        assert_eq!(queue.get_byte_count(), 0);
        for chunk_length in (1..12).chain([305, 16_384, stream.len()]) {
            let (mut reader, mut received) = (FrameReader::default(), Vec::new());
            let mut collect_frame = |frame: &[u8]| {
                received.push(frame.to_vec());
                Ok(())
            };
            for chunk in stream.chunks(chunk_length) {
                reader.push_chunk(chunk, 70_000, &mut collect_frame).unwrap();
            }
            assert_eq!(received, frames, "chunk_length {chunk_length}");
        }
    }

    #[test]
    fn rejects_an_oversized_frame_by_its_header() {
        let result =
            FrameReader::default().push_chunk(&101_u32.to_le_bytes(), 100, &mut |_| Ok(()));
        assert_eq!(result.unwrap_err().to_string(), "frame length is 101; the limit is 100");
    }

    /// S6: the queue to a stalled peer is bounded.
    #[test]
    fn drops_frames_while_full() {
        let mut queue = SendQueue::default();
        let encode_frame = |buffer: &mut Vec<u8>| buffer.extend_from_slice(&[0; 1020]);
        let accepted_count =
            (0..MAX_QUEUE_LENGTH / 512).filter(|_| queue.push_frame(encode_frame)).count();
        assert_eq!(accepted_count, MAX_QUEUE_LENGTH / 1024);
        queue.pop_segment();
        assert!(queue.push_frame(encode_frame));
    }
}
