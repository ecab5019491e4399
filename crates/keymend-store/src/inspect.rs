//! Read-only access to a data directory. It takes no lock, so it works beside a running node.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use zeroize::Zeroizing;

use crate::cipher::Cipher;
use crate::directory::{IdentityFile, derive_share_cipher};
use crate::error::IoContext;
use crate::file::{StorageFile, list_directory};
use crate::header::FileHeader;
use crate::shares::extent::Extent;
use crate::shares::length::may_be_truncated;
use crate::shares::read_header;
use crate::shares::scanner::{DamageCounter, ExtentContent, Scanner};
use crate::shares::set_aside::list_set_aside_files;
use crate::{RecordKey, SHARE_FILE_NAME, SealingKey, StoreError};

/// A scan misses a record that the writer moves behind the scan position, when it writes that key
/// or another in the same page. A creation or refresh writes its key 3 times.
const SCAN_COUNT: usize = 4;

/// A reader of one data directory.
pub struct DirectoryReader {
    path: PathBuf,
    header: FileHeader,
    cipher: Cipher,
    incarnation_seed: Zeroizing<[u8; 32]>,
}

/// The result of [`DirectoryReader::read_records`].
pub struct StoredRecords {
    /// The current value of each key.
    pub values: BTreeMap<RecordKey, Zeroizing<Vec<u8>>>,
    /// The number of records that fail authentication.
    pub damaged_record_count: usize,
    /// The number of blocks that read as zeros, which can be misread records (D1).
    pub zeroed_block_count: usize,
    /// Whether the file has lost its end, or the record of its length (D1).
    pub may_be_truncated: bool,
}

/// A value found by [`DirectoryReader::unseal_all_values`].
pub struct UnsealedValue {
    /// The record's key.
    pub key: RecordKey,
    /// The decrypted value.
    pub value: Zeroizing<Vec<u8>>,
    /// False for a damaged record, of which only some bytes are correct.
    pub is_authentic: bool,
}

impl DirectoryReader {
    /// Checks `sealing_key` against the identity file, which also names the cluster and the node.
    pub fn open(path: impl AsRef<Path>, sealing_key: &SealingKey) -> Result<Self, StoreError> {
        let identity = IdentityFile::read(path.as_ref())?;
        let header =
            FileHeader::new(identity.header.cluster_id, identity.header.node_id, sealing_key);
        Ok(Self {
            path: path.as_ref().to_owned(),
            header,
            cipher: derive_share_cipher(&header, sealing_key),
            incarnation_seed: identity.unseal_seed(&header, sealing_key)?,
        })
    }

    /// Returns the ID of the directory's cluster.
    pub fn get_cluster_id(&self) -> [u8; 16] {
        self.header.cluster_id
    }

    /// Returns the ID of the directory's node.
    pub fn get_node_id(&self) -> u32 {
        self.header.node_id
    }

    /// Returns the seed of the node's incarnation key.
    pub fn get_incarnation_seed(&self) -> &[u8; 32] {
        &self.incarnation_seed
    }

    /// Returns the current records.
    ///
    /// A key that is written during the call has one of the values that it had during the call. It
    /// can be missing only if its record moves during each of 4 scans.
    pub fn read_records(&self) -> Result<StoredRecords, StoreError> {
        read_current_records(&self.path.join(SHARE_FILE_NAME), &self.cipher, SCAN_COUNT)
    }

    /// Returns every value that the sealing key decrypts in any file of the directory, including
    /// superseded values, damaged records and the set-aside file.
    pub fn unseal_all_values(&self) -> Result<Vec<UnsealedValue>, StoreError> {
        let mut values = Vec::new();
        for path in list_directory(&self.path)?.iter().filter(|path| path.is_file()) {
            scan_file(path, &self.cipher, |scanner, extent, content| {
                let (header, value, is_authentic) = match content {
                    ExtentContent::Record(header, value) => (header, value, true),
                    ExtentContent::Damaged(Some(header)) => {
                        let extent = Extent { block_count: header.count_blocks(), ..extent };
                        let sealed = header.get_sealed_message(scanner.read_blocks(extent)?);
                        (header, self.cipher.decrypt_unauthenticated(sealed), false)
                    }
                    ExtentContent::Damaged(None)
                    | ExtentContent::Zeros
                    | ExtentContent::Free
                    | ExtentContent::Remnant => {
                        return Ok(());
                    }
                };
                if !header.is_tombstone() {
                    values.push(UnsealedValue { key: header.key, value, is_authentic });
                }
                Ok(())
            })?;
        }
        Ok(values)
    }
}

/// Returns the current records of the share file at `path`. If `path` is a data directory, returns
/// those of its share file and of each set-aside file; its identity file is not needed.
///
/// Each file is read with the one of `sealing_keys` that its header names, or else with the one that
/// authenticates its records. A file that cannot be opened, or is intact and of another cluster, node,
/// sealing key or format version, has an error as its result. The call fails if all files do.
pub fn read_share_files(
    path: &Path,
    cluster_id: [u8; 16],
    node_id: u32,
    sealing_keys: &[SealingKey],
) -> Result<Vec<Result<StoredRecords, StoreError>>, StoreError> {
    let mut paths = vec![path.to_owned()];
    if path.is_dir() {
        paths = list_set_aside_files(path)?;
        let share_path = path.join(SHARE_FILE_NAME);
        if paths.is_empty() || share_path.exists() {
            paths.insert(0, share_path);
        }
    }
    let read_file = |path: &PathBuf| {
        let file = File::open(path).add_context("open", path)?;
        file.evict_cache(0..file.get_length().add_context("read", path)?);
        let (header, mut candidates) = (read_header(&file), Vec::new());
        for sealing_key in sealing_keys {
            let expected_header = FileHeader::new(cluster_id, node_id, sealing_key);
            match header.map(|header| header.check_matches(&expected_header, path)).transpose() {
                Err(StoreError::WrongSealingKey { .. }) => continue,
                result => result?,
            };
            let cipher = derive_share_cipher(&expected_header, sealing_key);
            candidates.push(read_current_records(path, &cipher, 1)?);
        }
        (candidates.into_iter())
            .max_by_key(|records| (records.values.len(), Reverse(records.damaged_record_count)))
            .ok_or_else(|| StoreError::WrongSealingKey { path: path.clone() })
    };
    let mut results: Vec<_> = paths.iter().map(read_file).collect();
    if results.iter().all(Result::is_err) {
        results.swap_remove(0)?;
    }
    Ok(results)
}

/// Returns the newest record of each key that `scan_count` scans of the file at `path` find.
fn read_current_records(
    path: &Path,
    cipher: &Cipher,
    scan_count: usize,
) -> Result<StoredRecords, StoreError> {
    let mut newest_records = BTreeMap::<RecordKey, (u64, Option<_>)>::new();
    let (mut damaged_record_count, mut zeroed_block_count) = (usize::MAX, 0);
    for _ in 0..scan_count {
        let mut damage_counter = DamageCounter::default();
        zeroed_block_count = 0;
        scan_file(path, cipher, |_, _, content| {
            damage_counter.observe_content(&content);
            zeroed_block_count += usize::from(matches!(content, ExtentContent::Zeros));
            if let ExtentContent::Record(header, value) = content
                && newest_records.get(&header.key).is_none_or(|newest| newest.0 < header.sequence)
            {
                let value = (!header.is_tombstone()).then_some(value);
                newest_records.insert(header.key, (header.sequence, value));
            }
            Ok(())
        })?;
        // A record that is being written looks damaged in one scan only.
        damaged_record_count = damaged_record_count.min(damage_counter.record_count);
    }
    let values = newest_records.into_iter().filter_map(|(key, (_, value))| Some((key, value?)));
    Ok(StoredRecords {
        values: values.collect(),
        damaged_record_count,
        zeroed_block_count,
        may_be_truncated: File::open(path).is_ok_and(|file| may_be_truncated(&file)),
    })
}

/// Passes each extent of the file at `path` to `on_extent`. An absent file has none.
fn scan_file(
    path: &Path,
    cipher: &Cipher,
    mut on_extent: impl FnMut(&mut Scanner<'_>, Extent, ExtentContent) -> io::Result<()>,
) -> Result<(), StoreError> {
    let result = File::open(path).and_then(|file| {
        let mut scanner = Scanner::from_file(&file, cipher)?;
        while let Some((extent, content)) = scanner.read_next_extent()? {
            on_extent(&mut scanner, extent, content)?;
        }
        Ok(())
    });
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.add_context("read", path),
    }
}
