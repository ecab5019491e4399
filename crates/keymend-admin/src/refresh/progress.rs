//! The file from which a refresh of many keys resumes.
//!
//! After its header, each run appends a `# run` line, and then lines of three kinds: `KEY_ID` for a
//! refreshed key, `failed KEY_ID`, and `cursor HEX` once every earlier key of the listing has a line.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};

use keymend_types::KeyId;

use crate::key_listing::get_tag;

/// A file without this first line is never overwritten.
const HEADER: &str = "# keymend key refresh: finished keys";
const RUN_PREFIX: &str = "# run ";
const FAILURE_PREFIX: &str = "failed ";
const CURSOR_PREFIX: &str = "cursor ";
/// Ends a cursor. A truncated one could otherwise be valid.
const CURSOR_SUFFIX: &str = ".";

/// An open progress file.
pub struct ProgressFile {
    path: PathBuf,
    file: File,
}

/// What the earlier runs with one ID have done.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Progress {
    /// Where the listing continues.
    pub cursor: Vec<u8>,
    /// The tags of the refreshed keys.
    pub refreshed_tags: BTreeSet<u64>,
    /// The keys that have failed, and have not been refreshed since.
    pub failed_ids: BTreeSet<KeyId>,
    pub has_other_run: bool,
}

impl ProgressFile {
    /// Opens and locks the file, whose lines would otherwise mix with those of another run. Without
    /// `is_resumed` it starts empty: a refresh before a theft must not count for one after it.
    pub fn open(path: &Path, is_resumed: bool) -> io::Result<Self> {
        let mut file = OpenOptions::new().read(true).append(true).create(!is_resumed).open(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::other("another refresh is using the file; give each its own")
            }
            TryLockError::Error(error) => error,
        })?;
        let header = BufReader::new(&file).lines().next().transpose()?;
        if header.as_ref().is_some_and(|line| line != HEADER) {
            return Err(io::Error::other("the file exists and is not a progress file"));
        }
        if !is_resumed || header.is_none() {
            file.set_len(0)?;
            writeln!(file, "{HEADER}")?;
            file.sync_all()?;
        }
        Ok(Self { path: path.into(), file })
    }

    /// Returns the progress of `run_id`, to which the following lines then belong.
    pub(super) fn start_run(&mut self, run_id: &[u8]) -> io::Result<Progress> {
        let run_line = format!("{RUN_PREFIX}{}", const_hex::encode(run_id));
        let (mut progress, mut is_own_run) = (Progress::default(), false);
        self.file.rewind()?;
        for line in BufReader::new(&self.file).lines().map_while(Result::ok) {
            if line.starts_with('#') {
                is_own_run = line == run_line;
                progress.has_other_run |= !is_own_run && line.starts_with(RUN_PREFIX);
            } else if is_own_run && !line.is_empty() {
                // A power loss can leave a gap, after which a cursor would hide a failed key.
                is_own_run = progress.apply_line(&line).is_some();
            }
        }
        writeln!(self.file, "\n{run_line}")?;
        Ok(progress)
    }

    /// Appends the results of a batch, and the position after it if that ends a page.
    pub(super) fn append_batch(
        &mut self,
        results: impl Iterator<Item = (KeyId, bool)>,
        cursor: Option<&[u8]>,
    ) -> io::Result<()> {
        let mut lines = Vec::new();
        for (key_id, is_refreshed) in results {
            writeln!(lines, "{}{key_id}", if is_refreshed { "" } else { FAILURE_PREFIX })?;
        }
        if let Some(cursor) = cursor {
            writeln!(lines, "{CURSOR_PREFIX}{}{CURSOR_SUFFIX}", const_hex::encode(cursor))?;
        }
        self.file.write_all(&lines)
    }

    pub(super) fn remove_file(self) -> io::Result<()> {
        fs::remove_file(self.path)
    }
}

impl Progress {
    /// Returns `None` if `line` is damaged.
    fn apply_line(&mut self, line: &str) -> Option<()> {
        if let Some(key_id) = line.strip_prefix(FAILURE_PREFIX) {
            self.failed_ids.insert(key_id.parse().ok()?);
        } else if let Some(cursor) = line.strip_prefix(CURSOR_PREFIX) {
            self.cursor = const_hex::decode(cursor.strip_suffix(CURSOR_SUFFIX)?).ok()?;
        } else {
            let key_id = line.parse().ok()?;
            self.failed_ids.remove(&key_id);
            self.refreshed_tags.insert(get_tag(&key_id));
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_progress(path: &Path, run_id: u8) -> Progress {
        ProgressFile::open(path, true).unwrap().start_run(&[run_id]).unwrap()
    }

    #[test]
    fn second_run_neither_opens_nor_empties_a_file_in_use() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("progress");
        let mut file = ProgressFile::open(&path, false).unwrap();
        file.start_run(&[1]).unwrap();
        file.append_batch([(KeyId([1; _]), true)].into_iter(), None).unwrap();
        for is_resumed in [false, true] {
            let error = ProgressFile::open(&path, is_resumed).err().expect("a refusal");
            assert!(error.to_string().contains("another refresh"), "{error}");
        }
        drop(file);
        assert_eq!(read_progress(&path, 1).refreshed_tags, [get_tag(&KeyId([1; _]))].into());
    }

    #[test]
    fn resumes_from_the_last_cursor_before_any_damage() {
        let (directory, key_ids) =
            (tempfile::tempdir().unwrap(), [1, 2, 3, 4].map(|byte| KeyId([byte; _])));
        let path = directory.path().join("progress");
        let mut file = ProgressFile::open(&path, false).unwrap();
        assert_eq!(file.start_run(&[1]).unwrap(), Progress::default());
        let results = key_ids.into_iter().zip([true, false, false, true]);
        file.append_batch(results.clone().take(2), Some(&[7])).unwrap();
        let first_length = fs::read(&path).unwrap().len();
        file.append_batch(results.skip(2), Some(&[8, 9])).unwrap();
        file.append_batch([(key_ids[1], true)].into_iter(), None).unwrap();
        drop(file);
        let mut bytes = fs::read(&path).unwrap();
        let expected = Progress {
            cursor: vec![8, 9],
            refreshed_tags: [0, 1, 3].map(|index| get_tag(&key_ids[index])).into(),
            failed_ids: [key_ids[2]].into(),
            has_other_run: false,
        };
        assert_eq!(read_progress(&path, 1), expected);
        assert_eq!(
            read_progress(&path, 2),
            Progress { has_other_run: true, ..Progress::default() }
        );

        bytes[first_length..first_length + 20].fill(0);
        fs::write(&path, bytes).unwrap();
        let Progress { cursor, failed_ids, .. } = read_progress(&path, 1);
        assert_eq!((cursor, failed_ids), (vec![7], [key_ids[1]].into()));
    }
}
