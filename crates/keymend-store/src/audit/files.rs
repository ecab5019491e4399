//! The files of a log. The newest is plain text, and the closed ones are compressed with Zstandard.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::{Path, PathBuf};

use crate::StoreError;
use crate::error::IoContext;
use crate::file::{list_directory, remove_file_if_present, write_atomically};

const COMPRESSED_EXTENSION: &str = "zst";
/// Hashes and IDs make up most of a compressed file, so higher levels gain little.
pub(super) const COMPRESSION_LEVEL: i32 = 1;

/// One file of a log, in either form. It can be compressed or removed at any time.
#[derive(Clone, Debug)]
pub struct AuditFile {
    /// The sequence number of its first line.
    pub first_sequence: u64,
    pub(super) plain_path: PathBuf,
}

impl AuditFile {
    pub(super) fn new(directory: &Path, first_sequence: u64) -> Self {
        let plain_path = directory.join(format!("audit-{first_sequence:020}.jsonl"));
        Self { first_sequence, plain_path }
    }

    fn get_compressed_path(&self) -> PathBuf {
        self.plain_path.with_added_extension(COMPRESSED_EXTENSION)
    }

    /// Returns whether only the compressed form can exist.
    pub fn is_compressed(&self) -> bool {
        matches!(self.plain_path.try_exists(), Ok(false))
    }

    /// Returns the path of the plain form while that exists, and then that of the compressed form.
    pub fn get_path(&self) -> PathBuf {
        if self.is_compressed() { self.get_compressed_path() } else { self.plain_path.clone() }
    }

    /// Returns the metadata of [`Self::get_path`].
    pub fn read_metadata(&self) -> io::Result<Metadata> {
        fs::metadata(self.get_path())
    }

    /// Returns a reader of the lines.
    pub fn open_reader(&self) -> Result<Box<dyn BufRead>, StoreError> {
        match File::open(&self.plain_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let path = self.get_compressed_path();
                let decoder = File::open(&path).and_then(zstd::Decoder::new);
                Ok(Box::new(BufReader::new(decoder.add_context("open", &path)?)))
            }
            result => Ok(Box::new(BufReader::new(result.add_context("open", &self.plain_path)?))),
        }
    }

    /// Replaces the plain form of a closed file. That is removed only once the other is durable.
    pub fn compress(&self) -> Result<(), StoreError> {
        if self.is_compressed() {
            return Ok(());
        }
        let content = File::open(&self.plain_path)
            .and_then(|file| zstd::encode_all(file, COMPRESSION_LEVEL))
            .add_context("compress", &self.plain_path)?;
        write_atomically(&self.get_compressed_path(), &content)?;
        match fs::remove_file(&self.plain_path) {
            // Retention or an operator has removed the file meanwhile, so it must not reappear.
            Err(error) if error.kind() == ErrorKind::NotFound => self.remove(),
            result => result.add_context("remove", &self.plain_path),
        }
    }

    /// Removes both forms.
    pub fn remove(&self) -> Result<(), StoreError> {
        remove_file_if_present(&self.plain_path)?;
        remove_file_if_present(&self.get_compressed_path())
    }
}

/// Returns the files of the log in `directory`, oldest first.
pub fn list_log_files(directory: &Path) -> Result<Vec<AuditFile>, StoreError> {
    let parse_file_name = |path: PathBuf| {
        let name = path.file_name()?.to_str()?.strip_prefix("audit-")?;
        let digits = name.strip_suffix(".jsonl").or_else(|| name.strip_suffix(".jsonl.zst"))?;
        digits.parse().ok().filter(|_| digits.len() == 20)
    };
    let sequences: BTreeSet<u64> =
        list_directory(directory)?.into_iter().filter_map(parse_file_name).collect();
    Ok(sequences.into_iter().map(|sequence| AuditFile::new(directory, sequence)).collect())
}

/// Returns the bytes that an unprivileged process can still write to the volume of `directory`.
pub fn count_free_bytes(directory: &Path) -> Result<u64, StoreError> {
    let volume = rustix::fs::statvfs(directory).map_err(io::Error::from);
    let volume = volume.add_context("measure", directory)?;
    Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
}
