//! D1: earlier share files, which are kept until all their keys are replaced.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::StoreError;
use crate::error::IoContext;
use crate::file::list_directory;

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
