//! The archive: a directory whose format `docs/internals/backup-format.md` specifies. It never changes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use keymend_api::{ClusterFile, KeyBody, WriteMode, write_file, write_file_with};
use keymend_crypto::HOLDER_COUNT;
use keymend_types::cluster::{ClusterState, SignedChange};
use keymend_types::key::CertifiedRecord;
use keymend_types::transfer::{BackupDealing, RecoverySet, RecoveryTimestamp};
use keymend_types::{ClusterId, KeyId, RecoverySetId};
use rayon::iter::Either;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::node_state::list_all_omissions;
use crate::{Error as AdminError, Observer};

const FORMAT: u32 = 1;
const HEADER_FILE_NAME: &str = "archive.json";
const CLUSTER_FILE_NAME: &str = "cluster.json";
const INDEX_FILE_NAME: &str = "index.json";
const LOCK_FILE_NAME: &str = "export.lock";
/// The file with the changes that rotations have omitted.
pub const OMISSION_FILE_NAME: &str = "omitted-changes.json";
const TIMESTAMP_FILE_NAME: &str = "timestamps.json";
const SEGMENT_DIRECTORY_NAME: &str = "keys";
const SEGMENT_SUFFIX: &str = ".jsonl.zst";
/// A segment takes about 30 MB while it is read, so one per core could exceed all other memory.
const MAX_OPEN_SEGMENT_COUNT: usize = 8;

/// The SHA-256 hash of a segment file, in hex. It is also the file's name.
pub type SegmentId = String;

/// The keys of each segment that an export has written or read.
pub type Index = BTreeMap<SegmentId, Vec<KeyId>>;

#[derive(Serialize, Deserialize)]
pub struct Header {
    format: u32,
    pub cluster_id: ClusterId,
    pub recovery_set_id: RecoverySetId,
    pub recovery_set: RecoverySet,
}

/// An archive directory.
pub struct Archive {
    pub(crate) directory: PathBuf,
    pub(crate) header: Header,
}

/// A settled version of a key, with the dealing of each holder by share index.
#[derive(Serialize, Deserialize)]
pub struct ArchivedKey<K = CertifiedRecord> {
    pub key: K,
    pub dealings: [BackupDealing; HOLDER_COUNT],
}

/// The results for the readable segments.
pub struct Segments<T> {
    pub results: Vec<T>,
    pub damaged: BTreeMap<SegmentId, anyhow::Error>,
}

impl Archive {
    /// Reads and checks the header.
    pub fn open(directory: &Path) -> Result<Self> {
        let (directory, path) = (directory.to_owned(), directory.join(HEADER_FILE_NAME));
        let format = &read_json::<serde_json::Value>(&path)?["format"];
        ensure!(format == FORMAT, "{directory:?} has format {format}, which needs a later release");
        let header: Header = read_json(&path)?;
        ensure!(
            header.recovery_set.compute_id() == header.recovery_set_id,
            "{HEADER_FILE_NAME} in {directory:?} is damaged"
        );
        Ok(Archive { directory, header })
    }

    /// Opens or creates the archive of `set`, and adds the changes of `state` to it. The returned file
    /// excludes other exports.
    pub(crate) fn prepare_export(
        directory: &Path,
        state: &ClusterState,
        set: &RecoverySet,
    ) -> Result<(Archive, File)> {
        create_directory(directory)?;
        let lock = lock_file(&directory.join(LOCK_FILE_NAME))?;
        let (cluster_id, recovery_set_id) = (state.get_cluster_id(), set.compute_id());
        let header_path = directory.join(HEADER_FILE_NAME);
        if !header_path.exists() {
            let header =
                Header { format: FORMAT, cluster_id, recovery_set_id, recovery_set: set.clone() };
            write_json(&header_path, &header, WriteMode::CreatePublic)?;
        }
        let archive = Self::open(directory)?;
        ensure!(
            (archive.header.cluster_id, archive.header.recovery_set_id)
                == (cluster_id, recovery_set_id),
            "{directory:?} belongs to another cluster or recovery set; export into a new directory"
        );
        // From here on, only an incomplete copy lacks the index.
        let has_file = |name| directory.join(name).exists();
        let is_new = !has_file(CLUSTER_FILE_NAME) && !has_file(SEGMENT_DIRECTORY_NAME);
        if !has_file(INDEX_FILE_NAME) && (is_new || archive.load_index().is_ok()) {
            archive.save_index(&Index::new())?;
        }
        create_directory(&directory.join(SEGMENT_DIRECTORY_NAME))?;
        archive.merge_state(state)?;
        Ok((archive, lock))
    }

    /// Adds the changes of `state`, which the certificates of the archived keys need. The archive
    /// keeps those that a rotation omits.
    pub(crate) fn merge_state(&self, state: &ClusterState) -> Result<()> {
        let path = self.directory.join(CLUSTER_FILE_NAME);
        let mut changes = state.list_stored_changes();
        let mut merged = state.clone();
        if path.exists() {
            merged = self.load_state()?;
            merged.merge_changes(&changes);
            changes.extend(merged.list_stored_changes());
        }
        changes.extend(self.load_omitted_changes()?);
        let omitted = list_all_omissions(&merged.replace_omissions(&changes));
        if !omitted.is_empty() {
            write_json(
                &self.directory.join(OMISSION_FILE_NAME),
                &omitted,
                WriteMode::ReplacePublic,
            )?;
        }
        match path.exists() {
            true => Ok(ClusterFile::merge_into(path, state)?),
            false => Ok(ClusterFile::from_state(state).save(path)?),
        }
    }

    /// Returns the cluster state as of the last export, with the restrictions of omitted changes (T6).
    pub(crate) fn load_state(&self) -> Result<ClusterState> {
        let state = ClusterFile::load_state(self.directory.join(CLUSTER_FILE_NAME))
            .context("the archive needs the newest cluster file of its cluster")?;
        ensure!(
            state.get_cluster_id() == self.header.cluster_id,
            "{CLUSTER_FILE_NAME} in {:?} belongs to another cluster than {HEADER_FILE_NAME}",
            self.directory
        );
        Ok(state.replace_omissions(&self.load_omitted_changes()?))
    }

    fn load_omitted_changes(&self) -> Result<Vec<SignedChange>> {
        self.read_optional_file(OMISSION_FILE_NAME)
    }

    fn read_optional_file<T: DeserializeOwned + Default>(&self, name: &str) -> Result<T> {
        let path = self.directory.join(name);
        if path.exists() { read_json(&path) } else { Ok(T::default()) }
    }

    /// Fails if the index is missing, unless the archive can be of 0.2.0-alpha.2, which wrote none.
    /// Every release that writes a log into the archive's cluster file also writes an index.
    pub(crate) fn load_index(&self) -> Result<Index> {
        ensure!(
            self.directory.join(INDEX_FILE_NAME).exists()
                || self.load_state()?.get_log_heads().is_empty(),
            "{INDEX_FILE_NAME} is missing, so the archive can lack keys; the copy is incomplete"
        );
        self.read_optional_file(INDEX_FILE_NAME)
    }

    pub(crate) fn save_index(&self, index: &Index) -> Result<()> {
        write_json(&self.directory.join(INDEX_FILE_NAME), index, WriteMode::ReplacePublic)
    }

    pub(crate) fn get_segment_path(&self, segment_id: &SegmentId) -> PathBuf {
        self.directory.join(SEGMENT_DIRECTORY_NAME).join(format!("{segment_id}{SEGMENT_SUFFIX}"))
    }

    /// Losing these only repeats a waiting period, so an unreadable file counts as empty.
    pub(crate) fn load_timestamps(&self) -> Vec<RecoveryTimestamp> {
        read_json(&self.directory.join(TIMESTAMP_FILE_NAME)).unwrap_or_default()
    }

    pub(crate) fn save_timestamps(&self, timestamps: &[RecoveryTimestamp]) -> Result<()> {
        write_json(&self.directory.join(TIMESTAMP_FILE_NAME), &timestamps, WriteMode::ReplacePublic)
    }

    /// Adds `keys` atomically and durably.
    pub(crate) fn write_segment(&self, keys: &[ArchivedKey<KeyBody>]) -> Result<SegmentId> {
        let mut text = Vec::new();
        for key in keys {
            serde_json::to_writer(&mut text, key)?;
            text.push(b'\n');
        }
        let bytes = zstd::encode_all(&text[..], 1)?;
        let segment_id = const_hex::encode(Sha256::digest(&bytes));
        write_file(&self.get_segment_path(&segment_id), &[&bytes], WriteMode::CreatePublic)?;
        Ok(segment_id)
    }

    /// Applies `process_segment` to each segment that is not damaged, in parallel.
    pub(crate) fn map_segments<T: Send>(
        &self,
        observer: &dyn Observer,
        label: &'static str,
        process_segment: impl Fn(SegmentId, Vec<ArchivedKey>) -> T + Sync,
    ) -> Result<Segments<T>> {
        let directory = self.directory.join(SEGMENT_DIRECTORY_NAME);
        let mut segment_ids = BTreeSet::new();
        for entry in
            fs::read_dir(&directory).with_context(|| format!("cannot read {directory:?}"))?
        {
            let name = entry?.file_name().to_string_lossy().into_owned();
            // Some systems add a hidden file for each file that they copy.
            let segment_id = name.strip_suffix(SEGMENT_SUFFIX).filter(|id| !id.starts_with('.'));
            segment_ids.extend(segment_id.map(String::from));
        }
        let progress = observer.start_stage(label, Some(segment_ids.len()));
        let process_file = |segment_id: SegmentId| {
            let result = match read_segment(&self.get_segment_path(&segment_id), &segment_id) {
                Ok(keys) => Either::Left(process_segment(segment_id, keys)),
                Err(error) => Either::Right((segment_id, error)),
            };
            progress(1);
            result
        };
        let mut segments = Segments { results: Vec::new(), damaged: BTreeMap::new() };
        for chunk in Vec::from_iter(segment_ids).chunks(MAX_OPEN_SEGMENT_COUNT) {
            let (results, damaged): (Vec<_>, Vec<_>) =
                chunk.par_iter().cloned().partition_map(process_file);
            segments.results.extend(results);
            segments.damaged.extend(damaged);
        }
        Ok(segments)
    }
}

fn lock_file(path: &Path) -> Result<File> {
    let file = File::create(path).with_context(|| format!("cannot write {path:?}"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!(AdminError::Unavailable(format!("another export has locked {path:?}")))
        }
        result => result.map(|()| file).with_context(|| format!("cannot lock {path:?}")),
    }
}

fn read_segment(path: &Path, segment_id: &str) -> Result<Vec<ArchivedKey>> {
    let bytes = fs::read(path)?;
    if const_hex::encode(Sha256::digest(&bytes)) != segment_id {
        bail!("its SHA-256 hash differs from its name");
    }
    let text = zstd::decode_all(&bytes[..])?;
    let lines = serde_json::Deserializer::from_slice(&text).into_iter();
    let convert_line = |line: serde_json::Result<ArchivedKey<KeyBody>>| {
        let ArchivedKey { key, dealings } = line?;
        Ok(ArchivedKey { key: key.into_key()?.certified, dealings })
    };
    lines.map(convert_line).collect()
}

fn create_directory(path: &Path) -> Result<()> {
    let create = || {
        fs::create_dir_all(path)?;
        File::open(path.join(".."))?.sync_all()
    };
    create().with_context(|| format!("cannot create {path:?}"))
}

/// Reads a JSON file of an archive.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let file = File::open(path).with_context(|| format!("cannot read {path:?}"))?;
    serde_json::from_reader(BufReader::new(file)).with_context(|| format!("{path:?} is malformed"))
}

pub fn write_json(path: &Path, value: &impl Serialize, mode: WriteMode) -> Result<()> {
    Ok(write_file_with(path, mode, |file| {
        let mut writer = BufWriter::new(file);
        serde_json::to_writer_pretty(&mut writer, value)?;
        writeln!(writer).and_then(|()| writer.flush())
    })?)
}
