//! The share store: a file of self-contained sealed records that are erased in place.

mod evidence;
pub(crate) mod extent;
pub(crate) mod length;
mod load;
mod misread;
mod parallel_scan;
mod record;
mod record_map;
mod relocation;
pub(crate) mod scanner;
mod scrub;
mod sequence;
pub(crate) mod set_aside;
mod slot_file;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use zeroize::Zeroizing;

pub use self::evidence::DamageReport;
use self::evidence::Evidence;
pub use self::extent::FREE_BLOCK;
use self::length::{PAGE_LENGTH, UNKNOWN_LENGTH, detect_truncation};
use self::load::LoadedRecords;
use self::parallel_scan::ParallelScan;
pub use self::record_map::RecordMap;
pub use self::scrub::ScrubReport;
use self::set_aside::{REWRITTEN_FILE_NAME, set_file_aside};
use self::slot_file::SlotFile;
use crate::directory_lock::DirectoryLock;
use crate::error::IoContext;
use crate::file::{
    StorageFile, create_atomically, is_same_file, lock_file, open_writable, sync_parent_directory,
    write_atomically,
};
use crate::header::{FileHeader, HEADER_LENGTH};
use crate::watched_file::{FileStamp, WatchedFile};
use crate::{DataDirectory, StoreError};

/// The name of the share file in the data directory.
pub const SHARE_FILE_NAME: &str = "shares";
/// Bounds the memory of [`ShareStore::rewrite_file`].
const REWRITE_BATCH_LENGTH: usize = 4096;
/// One thread of a load scans 1 MiB at a time.
const SEGMENT_PAGE_COUNT: NonZeroU32 = NonZeroU32::new(256).unwrap();
/// The maximum length of a value in bytes.
pub const MAX_VALUE_LENGTH: usize = 64 * 1024;

/// The key of a record. It is authenticated but not encrypted.
pub type RecordKey = [u8; 40];

/// Keys with their decoded values.
type Records<V> = Vec<(RecordKey, V)>;

/// A durable map from keys to sealed values. Values are read once, by [`ShareStore::open`].
///
/// Call [`ShareStore::sync_erasures`] once a second.
pub struct ShareStore {
    slot_file: SlotFile,
    path: PathBuf,
    header: FileHeader,
    /// Whether the file had its recorded length when it was opened.
    had_recorded_length: bool,
    /// D1: what the last examination found, and is not erased yet.
    evidence: Vec<Evidence>,
    /// The examined set-aside files, by the index that `evidence` uses.
    set_aside_paths: BTreeMap<usize, PathBuf>,
    /// When the last call of [`Self::erase_superseded_damage`] ended.
    last_call_time: Option<Instant>,
    /// When such a call last accepted a replaced key.
    last_answer_time: Option<Instant>,
    _directory_lock: Arc<DirectoryLock>,
}

/// One change in a [`ShareStore::write_batch`].
#[derive(Clone, Copy)]
pub enum WriteOperation<'a> {
    /// Inserts or replaces a value.
    Put {
        /// The record's key.
        key: RecordKey,
        /// At most [`MAX_VALUE_LENGTH`] bytes.
        value: &'a [u8],
    },
    /// Removes a value, if the key has one.
    Delete {
        /// The record's key.
        key: RecordKey,
    },
}

/// What [`ShareStore::open`] found.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct OpenReport {
    /// The number of intact records.
    pub record_count: usize,
    /// The number of records that are unreadable or fail authentication. After a power loss this
    /// includes torn writes that were never acknowledged.
    pub damaged_record_count: usize,
}

impl ShareStore {
    /// Opens or creates the share file, and passes each key and its current value to `on_record`.
    ///
    /// This loads every readable record and erases nothing (D1). An intact file of another node,
    /// cluster, sealing key or format version is refused.
    pub fn open(
        directory: &DataDirectory,
        mut on_record: impl FnMut(&RecordKey, &[u8]),
    ) -> Result<(Self, OpenReport), StoreError> {
        let copy_value = |_: &RecordKey, value: &[u8]| Zeroizing::new(value.to_vec());
        let (store, report, records) =
            Self::open_decoded(directory, NonZeroUsize::MIN, copy_value)?;
        records.iter().for_each(|(key, value)| on_record(key, value));
        Ok((store, report))
    }

    /// Like [`Self::open`], but returns the decoded current values, in ascending order of key.
    ///
    /// Up to `thread_count` threads call `decode_value`, also for values that are not current.
    pub fn open_decoded<V: Send>(
        directory: &DataDirectory,
        thread_count: NonZeroUsize,
        decode_value: impl Fn(&RecordKey, &[u8]) -> V + Sync,
    ) -> Result<(Self, OpenReport, Records<V>), StoreError> {
        let path = directory.get_path().join(SHARE_FILE_NAME);
        let mut slot_file = open_slot_file(directory, &path, UNKNOWN_LENGTH)?;
        let (segment_page_count, decode_value) = (SEGMENT_PAGE_COUNT, &decode_value);
        let scan = ParallelScan { thread_count, segment_page_count, decode_value };
        let (records, damaged_record_count) =
            load_slot_file(&mut slot_file, &directory.header, &path, &scan)?;
        // R7: an earlier process may have ended between a rename and the sync of the directory.
        sync_parent_directory(&path)?;
        slot_file.file.sync_writes().add_context("load", &path)?;
        let report = OpenReport { record_count: slot_file.index.len(), damaged_record_count };
        let store = Self {
            had_recorded_length: detect_truncation(&*slot_file.file) == Some(false),
            slot_file,
            path,
            header: directory.header,
            evidence: Vec::new(),
            set_aside_paths: BTreeMap::new(),
            last_call_time: None,
            last_answer_time: None,
            _directory_lock: Arc::clone(&directory.lock),
        };
        Ok((store, report, records))
    }

    /// Applies `operations` durably with one `fdatasync`, and one more if the file grows. The last
    /// operation on a key wins.
    ///
    /// Each operation is atomic; the batch is not. After an error the store holds its previous
    /// values and accepts further batches, but a crash before the next successful one may apply
    /// any of the failed operations.
    ///
    /// Replaced and deleted values are overwritten before this returns. That erasure becomes
    /// durable with the next batch or [`ShareStore::sync_erasures`]. A value that shares a page with
    /// damage is erased with that damage.
    pub fn write_batch(&mut self, operations: &[WriteOperation<'_>]) -> Result<(), StoreError> {
        check_value_lengths(operations)?;
        self.slot_file.write_batch(operations).add_context("write", &self.path)
    }

    /// Makes all erasures durable (V5). Does no I/O when none is pending.
    pub fn sync_erasures(&mut self) -> Result<(), StoreError> {
        self.slot_file.sync_erasures().add_context("erase records in", &self.path)
    }

    /// Returns whether the share file has records that were not loaded. A write of their key
    /// replaces them.
    pub fn has_damaged_records(&self) -> bool {
        !self.slot_file.quarantine.is_empty()
    }

    /// Like [`Self::has_damaged_records`], but also true if a block has read as zeros.
    pub fn may_have_unloaded_records(&self) -> bool {
        self.has_damaged_records() || self.slot_file.zeroed_space.list_extents().next().is_some()
    }

    /// D1: returns whether the file has shown that it lost no record. The first batch removes the
    /// evidence of a missing or truncated file, so the caller records a loss before that.
    pub fn is_whole(&self) -> bool {
        self.had_recorded_length && !self.may_have_unloaded_records()
    }

    /// Returns whether a write of block 0 has failed, which fails no batch.
    pub(crate) fn has_header_error(&self) -> bool {
        self.slot_file.has_header_error
    }

    /// Makes the batches and rewrites keep that evidence, for a caller that cannot record the loss.
    pub fn keep_loss_evidence(&mut self) {
        self.slot_file.records_loss = true;
    }

    /// Returns whether anything but zeros keeps the file from being whole.
    pub fn is_truncated_or_damaged(&self) -> bool {
        !self.had_recorded_length || self.has_damaged_records()
    }

    /// Returns the ascending ranges of blocks that read as zeros, or will once a partial last page
    /// is followed by another.
    pub fn list_zeroed_blocks(&self) -> Vec<Range<u32>> {
        let mut extents = Vec::from_iter(self.slot_file.zeroed_space.list_extents());
        let first_block = self.slot_file.block_count;
        let block_count = first_block.next_multiple_of(extent::PAGE_BLOCK_COUNT) - first_block;
        if block_count > 0 {
            extent::append_extent(&mut extents, extent::Extent { first_block, block_count });
        }
        extents.into_iter().map(extent::Extent::get_blocks).collect()
    }

    /// D2: returns the path of the share file if another process has removed, replaced or modified
    /// it. Every batch then fails until [`ShareStore::rewrite_file`] succeeds.
    pub fn find_changed_file(&self) -> Option<&Path> {
        self.slot_file.file.has_changed().then_some(&self.path)
    }

    /// Atomically replaces the share file by one that holds `records`. The file that the path
    /// named is set aside.
    pub fn rewrite_file<V: AsRef<[u8]>>(
        &mut self,
        directory: &DataDirectory,
        records: impl Iterator<Item = (RecordKey, V)>,
    ) -> Result<(), StoreError> {
        let new_path = self.path.with_file_name(REWRITTEN_FILE_NAME);
        self.evidence.clear();
        self.set_aside_paths.clear();
        set_file_aside(&new_path)?;
        if new_path.exists() {
            fs::remove_file(&new_path).add_context("remove", &new_path)?;
        }
        let mut slot_file =
            create_slot_file(directory, &new_path, records, self.slot_file.records_loss)
                .inspect_err(|_| drop(fs::remove_file(&new_path)))?;
        set_file_aside(&self.path)?;
        fs::rename(&new_path, &self.path).add_context("replace", &self.path)?;
        sync_parent_directory(&self.path)?;
        slot_file.file.set_path(&self.path);
        (self.slot_file, self._directory_lock) = (slot_file, Arc::clone(&directory.lock));
        Ok(())
    }

    /// Reads the next `max_bytes` of the file, extended to the end of a page and of a record, and
    /// verifies the records in them. 256 KiB is a suitable slice.
    pub fn scrub_slice(&mut self, max_bytes: usize) -> Result<ScrubReport, StoreError> {
        self.slot_file.scrub_slice(max_bytes).add_context("scrub", &self.path)
    }

    /// Returns the number of keys that have a value.
    pub fn get_record_count(&self) -> usize {
        self.slot_file.index.len()
    }

    /// Returns the size of the share file in bytes, free space included.
    pub fn get_file_size(&self) -> u64 {
        extent::get_block_offset(self.slot_file.block_count)
    }
}

impl<'a> WriteOperation<'a> {
    fn get_entry(&self) -> (&RecordKey, Option<&'a [u8]>) {
        match self {
            Self::Put { key, value } => (key, Some(value)),
            Self::Delete { key } => (key, None),
        }
    }
}

/// A longer value would read as damage.
fn check_value_lengths(operations: &[WriteOperation<'_>]) -> Result<(), StoreError> {
    let values = operations.iter().filter_map(|operation| operation.get_entry().1);
    let length = values.map(<[u8]>::len).find(|length| *length > MAX_VALUE_LENGTH);
    length.map_or(Ok(()), |length| Err(StoreError::ValueTooLarge { length }))
}

/// Creates the share file of a new data directory, so that a missing one always means a loss.
pub(crate) fn create_share_file(
    directory_path: &Path,
    header: &FileHeader,
) -> Result<(), StoreError> {
    let content = encode_first_page(&header.encode(), PAGE_LENGTH);
    write_atomically(&directory_path.join(SHARE_FILE_NAME), &content).map(drop)
}

/// Opens the share file, or creates one that records `initial_length`, and locks it.
fn open_slot_file(
    directory: &DataDirectory,
    path: &Path,
    initial_length: u64,
) -> Result<SlotFile, StoreError> {
    let (file, stamp) = match fs::metadata(path) {
        Ok(metadata) => (open_writable(path)?, FileStamp::from_metadata(&metadata)),
        // The kernel can release a closed descriptor late, which would look like another writer.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            create_atomically(path, &encode_first_page(&directory.header.encode(), initial_length))?
        }
        Err(error) => return Err(error).add_context("open", path),
    };
    let file = WatchedFile::new(lock_file(file, path)?, path, Some(stamp)).watch_writers();
    Ok(SlotFile::new(Box::new(file), directory.share_cipher.clone()))
}

/// Returns a share file without records.
fn encode_first_page(header: &[u8], recorded_length: u64) -> Vec<u8> {
    let fields = [0, recorded_length].map(sequence::encode_checked_number);
    let mut bytes = [header, &fields.concat()].concat();
    bytes.resize(extent::BLOCK_SIZE, 0);
    bytes.extend(FREE_BLOCK.repeat(extent::PAGE_BLOCK_COUNT as usize - 1));
    bytes
}

/// Durably writes a share file with `records`.
fn create_slot_file<V: AsRef<[u8]>>(
    directory: &DataDirectory,
    path: &Path,
    records: impl Iterator<Item = (RecordKey, V)>,
    records_loss: bool,
) -> Result<SlotFile, StoreError> {
    let initial_length = if records_loss { UNKNOWN_LENGTH } else { PAGE_LENGTH };
    let mut slot_file = open_slot_file(directory, path, initial_length)?;
    slot_file.records_loss = records_loss;
    // D2: the volume can have been unmounted since the caller checked the directory.
    if !is_same_file(&directory.lock, directory.get_path()) {
        return Err(StoreError::NotInitialized { path: directory.get_path().to_owned() });
    }
    let mut records = records.peekable();
    while records.peek().is_some() {
        let batch: Vec<_> = records.by_ref().take(REWRITE_BATCH_LENGTH).collect();
        let operations: Vec<_> = (batch.iter())
            .map(|(key, value)| WriteOperation::Put { key: *key, value: value.as_ref() })
            .collect();
        check_value_lengths(&operations)?;
        slot_file.write_batch(&operations).add_context("write", path)?;
    }
    Ok(slot_file)
}

/// Checks the header, and loads the index and the values.
fn load_slot_file<V: Send>(
    slot_file: &mut SlotFile,
    expected_header: &FileHeader,
    path: &Path,
    scan: &ParallelScan<'_, V>,
) -> Result<LoadedRecords<V>, StoreError> {
    let header = read_header(&*slot_file.file);
    header.map(|header| header.check_matches(expected_header, path)).transpose()?;
    if slot_file.file.get_length().add_context("read", path)? <= extent::BLOCK_SIZE as u64
        && detect_truncation(&*slot_file.file) == Some(true)
    {
        // Growth would leave zeros in the first page, which every later start takes for a loss.
        let first_page = encode_first_page(&expected_header.encode(), UNKNOWN_LENGTH);
        let _ = slot_file.file.write_bytes(0, &first_page);
    }
    let (records, damaged_record_count) = slot_file.load_records(scan).add_context("read", path)?;
    // D1: only an intact record, or the absence of damaged ones, shows whose file this is.
    let is_own_file = !slot_file.index.is_empty() || damaged_record_count == 0;
    // A torn write could destroy the records that release 0.1.0 stored in the first page.
    let mut first_blocks = (slot_file.index.values().map(|entry| &entry.extent.first_block))
        .chain(&slot_file.quarantine);
    if header.is_none()
        && is_own_file
        && !slot_file.is_first_page_zeroed()
        && first_blocks.all(|block| *block >= extent::PAGE_BLOCK_COUNT)
    {
        // Records do not depend on the header, so a failed repair can wait for the next open.
        let _ = slot_file.file.write_bytes(0, &expected_header.encode());
    }
    Ok((records, damaged_record_count))
}

/// Returns the header of a share file, unless it is damaged or unreadable.
pub(crate) fn read_header(file: &dyn StorageFile) -> Option<FileHeader> {
    let mut bytes = [0; HEADER_LENGTH];
    file.read_bytes(0, &mut bytes).ok()?;
    FileHeader::decode(&bytes)
}
