//! D1: earlier share files, which are kept until the store has all their keys.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::extent::Extent;
use super::quarantine::DamageReport;
use super::read_header;
use super::scanner::{ExtentContent, Scanner};
use super::slot_file::SlotFile;
use crate::StoreError;
use crate::error::IoContext;
use crate::file::list_directory;
use crate::header::FileHeader;

const REPLACED_FILE_PREFIX: &str = "shares.replaced-";
/// The file that an interrupted rewrite leaves.
pub(super) const REWRITTEN_FILE_NAME: &str = "shares.new";
/// The file that release 0.1.0 set aside after read errors.
const UNREADABLE_FILE_NAME: &str = "shares.unreadable";

/// Returns the set-aside files in the data directory at `directory_path`.
pub(crate) fn list_set_aside_files(directory_path: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let mut paths = list_directory(directory_path)?;
    paths.retain(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(REPLACED_FILE_PREFIX)
            || [REWRITTEN_FILE_NAME, UNREADABLE_FILE_NAME].contains(&&*name)
    });
    Ok(paths)
}

/// Gives the file at `path`, if there is one, the name of a set-aside file.
pub(super) fn set_file_aside(path: &Path) -> Result<(), StoreError> {
    let name = format!("{REPLACED_FILE_PREFIX}{:016x}", rand::random::<u64>());
    let target = path.with_file_name(name);
    // With a link, `path` names a file at every instant. Some file systems have no links.
    match fs::hard_link(path, &target).or_else(|_| fs::rename(path, &target)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.add_context("set aside", path),
    }
}

impl SlotFile {
    /// Returns what this file does not replace of the set-aside file at `path`.
    pub(super) fn compare_set_aside_file(
        &self,
        path: &Path,
        expected_header: &FileHeader,
    ) -> io::Result<DamageReport> {
        let file = File::open(path)?;
        if read_header(&file)
            .is_some_and(|header| header.check_matches(expected_header, path).is_err())
        {
            return Ok(DamageReport { foreign_file_count: 1, ..DamageReport::default() });
        }
        let mut scanner = Scanner::from_file(&file, &self.cipher)?;
        let mut report = DamageReport::default();
        while let Some((_, content)) = scanner.read_next_extent()? {
            if let ExtentContent::Record(header, _) = content {
                let is_replaced = header.is_tombstone() || self.index.contains_key(&header.key);
                report.unloaded_record_count += usize::from(!is_replaced);
            }
        }
        let extent = Extent { first_block: 0, block_count: scanner.get_position() };
        report.unreadable_block_count = scanner.count_unreadable_blocks(extent);
        Ok(report)
    }
}
