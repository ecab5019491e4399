//! A write-ahead file for the events that signatures wait for. A write of blocks that exist already
//! changes no metadata, so it costs less than the sync of an appended line.
//!
//! The writer numbers those events. Each record names the last number that it has, and the last that is
//! durable in the log. A record takes new blocks, so a torn write damages no earlier one.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sha2::{Digest, Sha256};

use super::line::split_event_time;
use crate::StoreError;
use crate::error::IoContext;
use crate::file::{is_same_file, list_directory, remove_file_if_present, sync_parent_directory};
#[cfg(target_os = "linux")]
use crate::watched_file::writer_watch::WriterWatch;

const MAGIC: &[u8; 8] = b"kmring\0\x01";
/// The magic number, the SHA-256 of the rest of the record, and 3 integers of 8 bytes.
const HEADER_BYTES: usize = 64;
const CHECKSUM_END: usize = 40;
pub(super) const BLOCK_BYTES: usize = 4096;
/// The file grows, and is reused, in units of this size.
const SEGMENT_BYTES: usize = 256 << 10;
/// The limit of the file's size.
pub const MAX_RING_BYTES: usize = 32 * SEGMENT_BYTES;
/// With this many segments in use, the log should be synced.
const SYNC_SEGMENT_COUNT: usize = 4;
/// The extension of the rings that [`list_named_rings`] finds.
pub const RING_EXTENSION: &str = "audit-ring";

/// The ring of one process. Only [`Self::create`] and [`RingFile`] access the volume.
pub struct Ring {
    file: Arc<File>,
    /// The number of the last event in each segment.
    last_numbers: Vec<u64>,
    segment_index: usize,
    /// The used bytes of that segment.
    segment_length: usize,
}

/// Watches the file of a [`Ring`], and keeps it open.
pub struct RingFile {
    file: Arc<File>,
    path: PathBuf,
    #[cfg(target_os = "linux")]
    writer_watch: Option<WriterWatch>,
}

/// One record. It is durable once a positional write of all its bytes has succeeded.
pub struct RingWrite {
    /// It is open with `O_DSYNC`.
    pub file: Arc<File>,
    /// The position in `file`.
    pub offset: u64,
    /// The number of its last event.
    pub last_number: u64,
    /// How many of the offered events it has.
    pub event_count: usize,
    /// Whether the log should be synced, which frees segments.
    pub needs_log_sync: bool,
    /// Whether it is the first of its segment. It can then have the blocks of earlier and later writes,
    /// so no other write may be in flight with it.
    pub starts_segment: bool,
    buffer: Vec<u8>,
    /// `O_DIRECT` needs an aligned address.
    start: usize,
}

impl RingWrite {
    /// Returns whole blocks, whose address does not change when `self` moves.
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

impl RingFile {
    /// D2: returns whether another process has removed, replaced or modified the file.
    pub fn has_changed(&self) -> bool {
        #[cfg(target_os = "linux")]
        if self.writer_watch.as_ref().is_some_and(WriterWatch::has_seen_writer) {
            return true;
        }
        !is_same_file(&self.file, &self.path)
    }

    /// Closes the file, and returns its path.
    pub fn into_path(self) -> PathBuf {
        self.path
    }

    /// Removes the file, whose events must be durable in the log.
    pub fn remove(self) -> Result<(), StoreError> {
        remove_file_if_present(&self.path)
    }
}

impl Ring {
    /// Replaces the ring in `directory`, whose events must be durable in the log, with an empty one.
    /// [`super::SyncJob::include_ring`] must precede the first write.
    pub fn create(directory: &Path) -> Result<(Self, RingFile), StoreError> {
        // A reader takes a directory without a ring for an incomplete copy.
        let path = get_ring_path(directory);
        Self::create_file(&path.with_added_extension("tmp"), path)
    }

    /// Durably creates a ring in `directory` that replaces no other. [`list_named_rings`] finds it.
    pub fn create_named(directory: &Path) -> Result<(Self, RingFile), StoreError> {
        let path = generate_ring_path(directory, "events");
        let (ring, file) = Self::create_file(&path, path.clone())?;
        sync_parent_directory(&path).inspect_err(|_| drop(fs::remove_file(&path)))?;
        Ok((ring, file))
    }

    fn create_file(temporary_path: &Path, path: PathBuf) -> Result<(Self, RingFile), StoreError> {
        remove_file_if_present(temporary_path)?;
        let mut options = OpenOptions::new();
        let flags = rustix::fs::OFlags::DSYNC.bits() as i32;
        options.write(true).create_new(true).mode(0o600).custom_flags(flags);
        let file = Arc::new(options.open(temporary_path).add_context("create", &path)?);
        fs::rename(temporary_path, &path).add_context("create", &path)?;
        // Without `O_DIRECT`, which some file systems refuse, a write only takes longer.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&*file, rustix::fs::OFlags::DIRECT);
        let (last_numbers, segment_index, segment_length) = (Vec::new(), 0, SEGMENT_BYTES);
        let ring = Self { file: Arc::clone(&file), last_numbers, segment_index, segment_length };
        let file = RingFile {
            #[cfg(target_os = "linux")]
            writer_watch: WriterWatch::start(&path),
            file,
            path,
        };
        Ok((ring, file))
    }

    /// Returns whether a record with all `events` would continue the current segment.
    pub fn fits_segment<'a>(&self, events: impl Iterator<Item = &'a [u8]>) -> bool {
        let length = HEADER_BYTES + events.map(|event| event.len() + 1).sum::<usize>();
        self.segment_length + length <= SEGMENT_BYTES
    }

    /// Encodes as many of the numbered `events` as a segment takes. Those up to `logged_number` are
    /// durable in the log. Fails with `FileTooLarge` if the ring is full, and also if the first event
    /// exceeds a segment.
    pub fn prepare_write<'a>(
        &mut self,
        events: impl Iterator<Item = (u64, &'a [u8])> + Clone,
        logged_number: u64,
    ) -> io::Result<RingWrite> {
        let (mut event_count, mut length, mut last_number) = (0, HEADER_BYTES, 0);
        for (number, event) in events.clone() {
            if length + event.len() >= SEGMENT_BYTES {
                break;
            }
            (event_count, length, last_number) =
                (event_count + 1, length + event.len() + 1, number);
        }
        if event_count == 0 {
            return Err(io::Error::other("an event exceeds a segment of the ring"));
        }
        let record_length = length.next_multiple_of(BLOCK_BYTES);
        let (mut write_length, mut needs_log_sync) = (record_length, false);
        let starts_segment = self.segment_length + record_length > SEGMENT_BYTES;
        if starts_segment {
            let is_free = |number: &u64| *number <= logged_number;
            let used_count = self.last_numbers.iter().filter(|number| !is_free(number)).count();
            needs_log_sync = used_count >= SYNC_SEGMENT_COUNT;
            self.segment_index = match self.last_numbers.iter().position(is_free) {
                Some(index) => index,
                None if used_count * SEGMENT_BYTES >= MAX_RING_BYTES => {
                    return Err(io::Error::new(ErrorKind::FileTooLarge, "the ring is full"));
                }
                None => {
                    // The zeros after the record allocate the blocks of the next ones.
                    write_length = SEGMENT_BYTES;
                    self.last_numbers.push(0);
                    used_count
                }
            };
            self.segment_length = 0;
        }
        let offset = (self.segment_index * SEGMENT_BYTES + self.segment_length) as u64;
        self.segment_length += record_length;
        self.last_numbers[self.segment_index] = last_number;

        let mut buffer = Vec::<u8>::with_capacity(BLOCK_BYTES + write_length);
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        buffer.resize(start + CHECKSUM_END, 0);
        buffer.extend([length as u64, last_number, logged_number].map(u64::to_le_bytes).concat());
        for (_, event) in events.take(event_count) {
            buffer.extend_from_slice(event);
            buffer.push(b'\n');
        }
        let (header, content) = buffer[start..].split_at_mut(CHECKSUM_END);
        header[..MAGIC.len()].copy_from_slice(MAGIC);
        header[MAGIC.len()..].copy_from_slice(&Sha256::digest(content));
        buffer.resize(start + write_length, 0);
        let file = Arc::clone(&self.file);
        Ok(RingWrite {
            file,
            offset,
            last_number,
            event_count,
            needs_log_sync,
            starts_segment,
            buffer,
            start,
        })
    }
}

pub(super) fn get_ring_path(directory: &Path) -> PathBuf {
    directory.join(".ring")
}

fn generate_ring_path(directory: &Path, prefix: &str) -> PathBuf {
    directory.join(format!("{prefix}-{:016x}.{RING_EXTENSION}", rand::random::<u64>()))
}

/// Returns the rings in `directory` that [`Ring::create_named`] has created, or that a start could
/// not read.
pub fn list_named_rings(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let mut paths = list_directory(directory)?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == RING_EXTENSION));
    Ok(paths)
}

/// Renames the ring in `directory`, so that no new one replaces it.
pub(super) fn set_aside_ring(directory: &Path) -> Result<PathBuf, StoreError> {
    let (path, target) = (get_ring_path(directory), generate_ring_path(directory, "unreadable"));
    fs::rename(&path, &target).add_context("rename", &path).map(|()| target)
}

/// Creates an empty ring in `directory`, unless that has one.
pub(super) fn create_empty_ring(directory: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create_new(true).mode(0o600).open(get_ring_path(directory))
}

/// Removes the ring in `directory`, whose events must be durable in the log.
pub fn remove_ring(directory: &Path) -> Result<(), StoreError> {
    remove_file_if_present(&get_ring_path(directory))
}

/// Returns the last number, the logged number and the events of the record at the start of `bytes`.
/// JSON has no zero byte, so no event can contain a record.
fn parse_record(bytes: &[u8]) -> Option<(u64, u64, &str)> {
    let checksum = bytes.strip_prefix(MAGIC)?.first_chunk::<32>()?;
    let (integers, _) = bytes.get(CHECKSUM_END..HEADER_BYTES)?.as_chunks();
    let [length, last_number, logged_number] = [0, 1, 2].map(|i| u64::from_le_bytes(integers[i]));
    let events = bytes.get(HEADER_BYTES..length as usize)?;
    let is_intact = Sha256::digest(&bytes[CHECKSUM_END..length as usize])[..] == *checksum;
    Some((last_number, logged_number, str::from_utf8(events).ok().filter(|_| is_intact)?))
}

/// What the readable records of a ring have.
#[derive(Default)]
pub struct RingContent {
    /// The events that the log may lack, oldest first.
    pub events: Vec<String>,
    /// The first error of a read. The ring can then have further events.
    pub error: Option<StoreError>,
    /// The log has synced an event of this or a later time.
    pub(super) logged_time_ms: Option<u64>,
}

/// Reads the ring at `path`. An unreadable block hides only its own record, and an absent file is empty.
pub fn read_ring(path: &Path) -> RingContent {
    let mut content = Vec::new();
    let result = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|file| {
            content.resize((file.metadata()?.len() as usize).min(MAX_RING_BYTES), 0);
            let blocks = (0..).step_by(BLOCK_BYTES).zip(content.chunks_mut(BLOCK_BYTES));
            blocks
                .map(|(offset, block)| file.read_exact_at(block, offset))
                .fold(Ok(()), Result::and)
        }),
    };
    let offsets = (0..content.len()).step_by(BLOCK_BYTES);
    let mut records: Vec<_> = offsets.filter_map(|start| parse_record(&content[start..])).collect();
    let logged_number = records.iter().map(|record| record.1).max().unwrap_or(0);
    records.sort_by_key(|record| record.0);
    let (logged, unlogged) =
        records.split_at(records.partition_point(|record| record.0 <= logged_number));
    RingContent {
        events: unlogged.iter().flat_map(|record| record.2.lines()).map(String::from).collect(),
        error: result.add_context("read", path).err(),
        // The later events of a record can follow its last numbered one.
        logged_time_ms: logged.last().and_then(|record| Some(split_event_time(record.2)?.0)),
    }
}

/// Returns the events in the ring of `directory` that its log may lack, oldest first.
pub fn read_ring_events(directory: &Path) -> Result<Vec<String>, StoreError> {
    let RingContent { events, error, .. } = read_ring(&get_ring_path(directory));
    error.map_or(Ok(events), Err)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::{AuditLog, AuditOptions, CheckpointSigner, verify_log};

    fn format_event(number: u64) -> String {
        format!(r#"{{"number":{number},"text":"{}"}}"#, "x".repeat(number as usize % 3 * 3000))
    }

    fn write_event(ring: &mut Ring, number: u64, logged_number: u64) -> io::Result<RingWrite> {
        let event = format_event(number);
        let write = ring.prepare_write([(number, event.as_bytes())].into_iter(), logged_number)?;
        write.file.write_all_at(write.get_bytes(), write.offset).map(|()| write)
    }

    #[test]
    fn reuses_only_logged_segments_and_returns_the_other_events() {
        let directory = tempfile::tempdir().unwrap();
        let (mut ring, _) = Ring::create(directory.path()).unwrap();
        for number in 1..=600_u64 {
            write_event(&mut ring, number, number.saturating_sub(100)).unwrap();
        }
        assert!(ring.last_numbers.len() <= 4, "{:?}", ring.last_numbers);
        let is_written = |number: &u64| write_event(&mut ring, *number, 500).is_ok();
        let last_number = (601..).take_while(is_written).last().unwrap();
        let length = fs::metadata(get_ring_path(directory.path())).unwrap().len();
        assert_eq!(length, MAX_RING_BYTES as u64);
        let events = read_ring_events(directory.path()).unwrap();
        assert!(events.into_iter().eq((501..=last_number).map(format_event)));
    }

    /// D2
    #[cfg(target_os = "linux")]
    #[test]
    fn overwritten_ring_has_changed() {
        let directory = tempfile::tempdir().unwrap();
        let (mut ring, file) = Ring::create(directory.path()).unwrap();
        write_event(&mut ring, 1, 0).unwrap();
        assert_eq!(
            (read_ring_events(directory.path()).unwrap().len(), file.has_changed()),
            (1, false)
        );
        let writer = File::options().write(true).open(&file.path).unwrap();
        writer.write_all_at(&[0; BLOCK_BYTES], 0).unwrap();
        drop(writer);
        assert!(file.has_changed());
    }

    #[test]
    fn replay_adds_each_intact_event_that_the_log_lacks() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || {
            let signer = CheckpointSigner::new([0; 32], |_| [0; 64]);
            AuditLog::open(&directory, AuditOptions::default(), signer).unwrap()
        };
        open_log().append_events(&[format_event(1)]).unwrap();
        let (mut ring, file) = Ring::create(directory.path()).unwrap();
        let writes = [1, 2, 3, 5].map(|number| write_event(&mut ring, number, 0).unwrap());
        // The second block of the last record is torn.
        let writer = File::options().write(true).open(&file.path).unwrap();
        writer.write_all_at(&[0; BLOCK_BYTES], writes[3].offset + BLOCK_BYTES as u64).unwrap();
        for expected_count in [2, 0] {
            assert_eq!(open_log().replay_ring().unwrap().event_count, expected_count);
            let report = verify_log(&directory, |_, _, _| true).unwrap();
            assert!(report.event_count == 3 && report.late_signed_line_count >= 3, "{report:?}");
        }
        assert!(!file.has_changed() && remove_ring(directory.path()).is_ok() && file.has_changed());
    }
}
