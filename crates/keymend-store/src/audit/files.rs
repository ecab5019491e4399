//! The files of a log. The newest is plain text, and the closed ones are compressed with Zstandard.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

use super::ring::BLOCK_BYTES;
use crate::StoreError;
use crate::error::IoContext;
use crate::file::{
    create_atomically_with, create_private_directory, list_directory, remove_file_if_present,
    sync_parent_directory, write_atomically,
};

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

/// How the two forms of a file relate. A crash, a repeated copy or a restored backup leaves both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FormComparison {
    /// The compressed form has all bytes of the plain one.
    PlainIsPrefix,
    /// The plain form has all bytes of the compressed one, and more.
    CompressedIsPrefix,
    /// The compressed form cannot be read to its end.
    CompressedIsDamaged,
    Different,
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

    /// Returns `None` unless both forms exist and the plain one is readable.
    pub(super) fn compare_forms(&self) -> Option<FormComparison> {
        let compressed_path = Some(self.get_compressed_path()).filter(|path| path.exists())?;
        let plain = fs::read(&self.plain_path).ok()?;
        Some(match File::open(compressed_path).and_then(zstd::decode_all) {
            Ok(content) if content.starts_with(&plain) => FormComparison::PlainIsPrefix,
            Ok(content) if plain.starts_with(&content) => FormComparison::CompressedIsPrefix,
            Ok(_) => FormComparison::Different,
            Err(_) => FormComparison::CompressedIsDamaged,
        })
    }

    /// Returns a reader of the lines. It reads the plain form unless the other has all of that.
    pub fn open_reader(&self) -> Result<Box<dyn BufRead>, StoreError> {
        if self.compare_forms() != Some(FormComparison::PlainIsPrefix) {
            match File::open(&self.plain_path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => {
                    let file = result.add_context("open", &self.plain_path)?;
                    return Ok(Box::new(BufReader::new(file)));
                }
            }
        }
        let path = self.get_compressed_path();
        let decoder = File::open(&path).and_then(zstd::Decoder::new);
        Ok(Box::new(BufReader::new(decoder.add_context("open", &path)?)))
    }

    /// Leaves at most one form. The other is removed if that loses no line, and else moved to a
    /// subdirectory, where `audit query` finds it. `is_closed` prefers the compressed form.
    pub(super) fn select_form(&self, is_closed: bool) -> Result<(), StoreError> {
        let compressed_path = self.get_compressed_path();
        let sync_file = |path: &Path| {
            File::open(path).and_then(|file| file.sync_all()).add_context("sync", path)?;
            sync_parent_directory(path)
        };
        match self.compare_forms() {
            None => Ok(()),
            Some(FormComparison::PlainIsPrefix) => {
                sync_file(&compressed_path).and_then(|()| remove_file_if_present(&self.plain_path))
            }
            Some(FormComparison::CompressedIsPrefix) => {
                sync_file(&self.plain_path).and_then(|()| remove_file_if_present(&compressed_path))
            }
            Some(FormComparison::Different) if is_closed => move_to_subdirectory(&self.plain_path),
            Some(_) => move_to_subdirectory(&compressed_path),
        }
    }

    /// Replaces the plain form of a closed file. That is removed only once the other is durable.
    pub fn compress(&self) -> Result<(), StoreError> {
        self.select_form(true)?;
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

    /// Removes the form that [`Self::get_path`] names, if `archive_form` succeeds for that path.
    pub fn archive<E: From<StoreError>>(
        &self,
        archive_form: impl FnOnce(&Path) -> Result<(), E>,
    ) -> Result<(), E> {
        let path = self.get_path();
        archive_form(&path)?;
        Ok(remove_file_if_present(&path)?)
    }

    /// Gives the plain form, if there is one, a name that is no part of the log.
    pub(super) fn set_aside(&self, time_ms: u64) -> Result<(), StoreError> {
        let path = &self.plain_path;
        match fs::rename(path, self.get_changed_path(time_ms)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.add_context("rename", path),
        }
    }

    /// Like [`Self::set_aside`], but a file that can have a hard link also keeps its name.
    pub(super) fn preserve_content(&self, time_ms: u64) -> io::Result<()> {
        fs::hard_link(&self.plain_path, self.get_changed_path(time_ms))
            .or_else(|_| self.set_aside(time_ms).map_err(io::Error::other))
    }

    fn get_changed_path(&self, time_ms: u64) -> PathBuf {
        self.plain_path.with_added_extension(format!("changed-{time_ms}"))
    }

    /// Makes the plain form durable, also if an earlier sync has failed and left its pages clean.
    /// Fails only if the volume takes no copy of it either.
    pub(super) fn repeat_writes(&self) -> Result<(), StoreError> {
        let path = &self.plain_path;
        // An operator can move a closed file at any time. The cache has no copy of an unreadable one.
        let Ok(content) = fs::read(path) else { return Ok(()) };
        let result = File::options().read(true).write(true).open(path).and_then(|file| {
            file.write_all_at(&content, 0)?;
            file.sync_data()
        });
        match result.map_err(|error| error.kind()) {
            // The log never makes a file read-only.
            Ok(()) | Err(ErrorKind::NotFound | ErrorKind::PermissionDenied) => Ok(()),
            // The compressed form takes other blocks, and less space.
            Err(_) => self.compress(),
        }
    }

    /// Replaces a plain form that has unreadable blocks with a copy, and returns whether it did. Each
    /// such block becomes a malformed line, which readers report. [`Self::preserve_content`] keeps the
    /// original.
    pub(super) fn replace_unreadable_blocks(&self, time_ms: u64) -> Result<bool, StoreError> {
        let Ok(original) = File::open(&self.plain_path) else { return Ok(false) };
        let length = original.metadata().add_context("inspect", &self.plain_path)?.len();
        let read_blocks = || {
            let (mut content, mut is_damaged) = (vec![0; length as usize], false);
            for (offset, block) in (0..).step_by(BLOCK_BYTES).zip(content.chunks_mut(BLOCK_BYTES)) {
                let result = (original.read_exact_at(block, offset))
                    .or_else(|_| read_uncached_block(&self.plain_path, block, offset));
                if result.is_err() {
                    // Without the terminator, the last block would count as a torn line.
                    block.fill(0);
                    block[block.len() - 1] = b'\n';
                    is_damaged = true;
                }
            }
            is_damaged.then_some(content)
        };
        let Some(content) = read_blocks() else { return Ok(false) };
        create_atomically_with(&self.plain_path, |file| {
            file.write_all(&content)?;
            file.sync_all()?;
            // The volume works now, so an error that repeats is one of the file.
            if read_blocks().as_ref() != Some(&content) {
                return Err(io::Error::other("its read errors are intermittent"));
            }
            self.preserve_content(time_ms)
        })?;
        Ok(true)
    }

    /// Removes both forms.
    pub fn remove(&self) -> Result<(), StoreError> {
        remove_file_if_present(&self.plain_path)?;
        remove_file_if_present(&self.get_compressed_path())
    }
}

/// Fills `block`, of at most [`BLOCK_BYTES`], from the device. In the page cache, one bad sector fails
/// a whole folio, which can have hundreds of blocks.
fn read_uncached_block(path: &Path, block: &mut [u8], offset: u64) -> io::Result<()> {
    #[repr(align(4096))]
    struct AlignedBlock([u8; BLOCK_BYTES]);
    let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let mut buffer = AlignedBlock([0; BLOCK_BYTES]);
    if file.read_at(&mut buffer.0, offset)? < block.len() {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    block.copy_from_slice(&buffer.0[..block.len()]);
    Ok(())
}

fn move_to_subdirectory(path: &Path) -> Result<(), StoreError> {
    let directory = path.with_file_name(format!("changed-{:016x}", rand::random::<u64>()));
    create_private_directory(&directory)?;
    let target = directory.join(path.file_name().expect("the path was joined to a directory"));
    fs::rename(path, &target).add_context("set aside", path)?;
    sync_parent_directory(&target)
}

/// Returns the files of the log in `directory`, oldest first.
pub fn list_log_files(directory: &Path) -> Result<Vec<AuditFile>, StoreError> {
    Ok(scan_directory(directory)?.0)
}

/// Like [`list_log_files`], but without a gap although a node may be rotating and compressing files.
pub(super) fn list_running_log(directory: &Path) -> Result<Vec<AuditFile>, StoreError> {
    merge_listings(|| list_log_files(directory))
}

/// A listing can miss a file that is created or compressed meanwhile. Those up to the newest of the
/// first listing exist before the second, and each is compressed during at most one listing.
pub(super) fn merge_listings(
    mut list_files: impl FnMut() -> Result<Vec<AuditFile>, StoreError>,
) -> Result<Vec<AuditFile>, StoreError> {
    let Some(newest_file) = list_files()?.pop() else { return Ok(Vec::new()) };
    let mut files = [list_files()?, list_files()?].concat();
    files.sort_by_key(|file| file.first_sequence);
    files.dedup_by_key(|file| file.first_sequence);
    let file_count =
        files.partition_point(|file| file.first_sequence <= newest_file.first_sequence);
    files.truncate(file_count.max(1));
    Ok(files)
}

/// Returns the files in `directory` that start like a file of a log, but that no reader opens because
/// of their suffix, such as `.jsonl.zst.~1~`. It omits a node's own temporary and set-aside files,
/// checksums and detached signatures.
pub fn list_misnamed_files(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let has_unknown_suffix = |path: &Path| {
        let name = path.file_name()?.to_string_lossy();
        let (digits, suffix) = name.strip_prefix("audit-")?.split_at_checked(20)?;
        let is_known = matches!(suffix, ".jsonl" | ".jsonl.zst" | ".jsonl.tmp" | ".jsonl.zst.tmp")
            || [".md5", ".sha1", ".sha256", ".sha512", ".asc", ".sig"]
                .iter()
                .any(|extension| suffix.ends_with(extension))
            || suffix
                .strip_prefix(".jsonl.changed-")
                .is_some_and(|time| time.parse::<u64>().is_ok());
        Some(digits.parse::<u64>().is_ok() && !is_known)
    };
    let mut paths = list_directory(directory)?;
    paths.retain(|path| has_unknown_suffix(path) == Some(true) && !path.is_dir());
    Ok(paths)
}

/// Also returns the files of unfinished rotations, which have no content and are no part of the log.
/// Their predecessor is still plain, unlike that of a file which has lost its content later.
pub(super) fn scan_directory(
    directory: &Path,
) -> Result<(Vec<AuditFile>, Vec<AuditFile>), StoreError> {
    let parse_file_name = |path: PathBuf| {
        let name = path.file_name()?.to_str()?.strip_prefix("audit-")?;
        let digits = name.strip_suffix(".jsonl").or_else(|| name.strip_suffix(".jsonl.zst"))?;
        digits.parse().ok().filter(|_| digits.len() == 20)
    };
    let sequences: BTreeSet<u64> =
        list_directory(directory)?.into_iter().filter_map(parse_file_name).collect();
    let mut files: Vec<_> =
        sequences.into_iter().map(|sequence| AuditFile::new(directory, sequence)).collect();
    let is_blank = |file: &AuditFile| {
        let has_only_zeros = |file| BufReader::new(file).bytes().all(|byte| matches!(byte, Ok(0)));
        File::open(&file.plain_path).is_ok_and(has_only_zeros)
            && !file.get_compressed_path().exists()
    };
    let newest_index = files.iter().rposition(|file| !is_blank(file));
    let newest_index = newest_index.filter(|index| !files[*index].is_compressed());
    let unfinished_files = files.split_off(newest_index.map_or(files.len(), |index| index + 1));
    Ok((files, unfinished_files))
}

/// Returns the bytes that an unprivileged process can still write to the volume of `directory`.
pub fn count_free_bytes(directory: &Path) -> Result<u64, StoreError> {
    let volume = rustix::fs::statvfs(directory).map_err(io::Error::from);
    let volume = volume.add_context("measure", directory)?;
    Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
}
