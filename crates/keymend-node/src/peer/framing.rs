//! Frames on a byte stream: a 32-bit little-endian length, then that many bytes.
//!
//! Background frames form a second stream of this format. It travels in fragments, which are frames
//! of the first stream with [`FRAGMENT_FLAG`], so a signing frame can overtake a part of a frame (R9).

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use keymend_protocol::Priority;

const HEADER_LENGTH: usize = 4;
const FRAGMENT_FLAG: u32 = 1 << 31;
/// Empty fragments, which a receiver ignores. They exceed the payload of a packet of 1,500 bytes.
pub(super) const PADDING: [[u8; HEADER_LENGTH]; 400] = [FRAGMENT_FLAG.to_le_bytes(); _];
/// A segment that has reached this length accepts no further frame.
pub(super) const SEGMENT_LENGTH: usize = 32 * 1024;
/// Holds a segment of small frames, and fits the largest packet that a kernel builds.
const MAX_FRAGMENT_LENGTH: usize = 48 * 1024 - HEADER_LENGTH;
/// Holds a typical frame without reallocation.
const INITIAL_SEGMENT_CAPACITY: usize = 2048;
/// A queue of this many bytes drops further frames (S6). It holds a full window of ECDSA messages.
const MAX_QUEUE_LENGTH: usize = 12 << 20;

/// Encoded frames that wait for the socket, in segments of whole frames.
#[derive(Default)]
pub(super) struct SendQueue {
    segments: VecDeque<Vec<u8>>,
    /// The part of the first segment that has left in fragments.
    sent_length: usize,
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

    /// Moves one segment to `output`, if there is any.
    pub fn write_segment(&mut self, output: &mut impl Write) -> io::Result<()> {
        let Some(segment) = self.segments.pop_front() else { return Ok(()) };
        self.byte_count -= segment.len();
        output.write_all(&segment)
    }

    /// Moves one fragment to `output`, if there is any. `output` must accept all of it.
    pub fn write_fragment(&mut self, output: &mut impl Write) -> io::Result<()> {
        let Some(segment) = self.segments.front() else { return Ok(()) };
        let end = segment.len().min(self.sent_length + MAX_FRAGMENT_LENGTH);
        let fragment = &segment[self.sent_length..end];
        let header = (fragment.len() as u32 | FRAGMENT_FLAG).to_le_bytes();
        let length = output.write_vectored(&[IoSlice::new(&header), IoSlice::new(fragment)])?;
        if length < HEADER_LENGTH + fragment.len() {
            return Err(io::ErrorKind::WriteZero.into());
        }
        self.byte_count -= fragment.len();
        self.sent_length = end;
        if end == segment.len() {
            self.segments.pop_front();
            self.sent_length = 0;
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

/// A frame with its header.
pub(super) struct EncodedFrame<'a>(Cow<'a, [u8]>);

impl EncodedFrame<'_> {
    pub fn get_body(&self) -> &[u8] {
        &self.0[HEADER_LENGTH..]
    }

    /// Returns [`Priority::Background`] for a fragment.
    pub fn get_priority(&self) -> Priority {
        if read_header(&self.0) & FRAGMENT_FLAG == 0 {
            Priority::Signing
        } else {
            Priority::Background
        }
    }
}

/// The background frames that have arrived and are not decoded yet.
#[derive(Default)]
pub(super) struct ReceiveQueue {
    reader: FrameReader,
    frames: VecDeque<Vec<u8>>,
    /// The memory of `frames`.
    byte_count: usize,
}

impl ReceiveQueue {
    /// What a frame occupies besides its bytes.
    const FRAME_OVERHEAD: usize = 64;

    pub fn push_fragment(&mut self, fragment: &[u8], max_frame_length: usize) -> io::Result<()> {
        self.reader.push_chunk(fragment, max_frame_length, &mut |EncodedFrame(frame)| {
            self.byte_count += frame.len() + Self::FRAME_OVERHEAD;
            self.frames.push_back(frame.into_owned());
            Ok(())
        })
    }

    /// Returns the oldest frame, if the complete frames occupy more than `retained_length` bytes.
    pub fn pop_frame(&mut self, retained_length: usize) -> Option<EncodedFrame<'static>> {
        let frame = self.frames.pop_front_if(|_| self.byte_count > retained_length)?;
        self.byte_count -= frame.len() + Self::FRAME_OVERHEAD;
        Some(EncodedFrame(frame.into()))
    }

    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count + self.reader.get_byte_count()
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
        on_frame: &mut impl FnMut(EncodedFrame<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        while !chunk.is_empty() {
            if self.partial_frame.is_empty() {
                let length = get_total_length(chunk, max_frame_length)?;
                if let Some(frame) = chunk.split_off(..length) {
                    on_frame(EncodedFrame(frame.into()))?;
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
                on_frame(EncodedFrame(std::mem::take(&mut self.partial_frame).into()))?;
            }
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        self.partial_frame.len()
    }
}

fn read_header(bytes: &[u8]) -> u32 {
    bytes.first_chunk().map_or(0, |header| u32::from_le_bytes(*header))
}

/// Returns the length of the frame that `bytes` starts, or of a header while that is incomplete.
fn get_total_length(bytes: &[u8], max_frame_length: usize) -> io::Result<usize> {
    let frame_length = (read_header(bytes) & !FRAGMENT_FLAG) as usize;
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
        let mut stream = Vec::new();
        frames.iter().for_each(|_| queue.write_segment(&mut stream).unwrap());
        assert_eq!(queue.get_byte_count(), 0);
        for chunk_length in (1..12).chain([305, 16_384, stream.len()]) {
            let (mut reader, mut received) = (FrameReader::default(), Vec::new());
            let mut collect_frame = |frame: EncodedFrame<'_>| {
                received.push(frame.get_body().to_vec());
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
        queue.write_segment(&mut io::sink()).unwrap();
        assert!(queue.push_frame(encode_frame));
    }
}
