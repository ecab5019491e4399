//! What a disk would hold after a power loss: each file and directory as of its last sync.
//!
//! The state is a directory with one file per inode. That of a file has its content. That of a
//! directory has one line per entry: the inode's name, its mode and the entry's name.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// The environment variable that gives the hook the directory of the state.
pub const STATE_VARIABLE: &str = "KEYMEND_DURABLE_STATE";
/// The environment variable with the milliseconds that the hook adds to each `fdatasync`.
pub const DELAY_VARIABLE: &str = "KEYMEND_SYNC_DELAY_MS";
/// The environment variable that names a file with the microseconds that the hook adds to each sync.
pub const DELAY_FILE_VARIABLE: &str = "KEYMEND_SYNC_DELAY_FILE";
/// With this extension, the state's path names a file with the number of records that may be written.
pub const LIMIT_EXTENSION: &str = "limit";
/// Each further write creates the file with this extension, and waits for its removal.
pub const BLOCKED_EXTENSION: &str = "blocked";
/// The range of every byte of a file.
pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// Returns the name of an inode in the state. Its birth time distinguishes reused inode numbers.
pub fn get_inode_name(metadata: &Metadata) -> String {
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{}-{}", metadata.ino(), birth_time.unwrap_or_default().as_nanos())
}

/// Makes `ranges` and the length of the file at `path` durable in `state`.
pub fn record_file(state: &Path, path: &Path, ranges: &[Range<u64>]) -> io::Result<()> {
    let mut source = File::open(path)?;
    let metadata = source.metadata()?;
    let target_path = state.join(get_inode_name(&metadata));
    let mut target = File::options().write(true).create(true).truncate(false).open(target_path)?;
    for range in ranges {
        source.seek(SeekFrom::Start(range.start))?;
        target.seek(SeekFrom::Start(range.start))?;
        let length = range.end.min(metadata.len()).saturating_sub(range.start);
        io::copy(&mut (&source).take(length), &mut target)?;
    }
    target.set_len(metadata.len())
}

/// Makes the entries of the directory at `path` durable in `state`, but not their content.
pub fn record_directory(state: &Path, path: &Path) -> io::Result<()> {
    let mut listing = String::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        // Another thread may have removed the entry since it was listed.
        if let Ok(metadata) = entry.metadata() {
            let (inode, name) = (get_inode_name(&metadata), entry.file_name());
            listing += &format!("{inode} {} {}\n", metadata.mode(), name.display());
        }
    }
    let target_path = state.join(get_inode_name(&fs::metadata(path)?));
    let temporary_path = target_path.with_extension("tmp");
    fs::write(&temporary_path, listing)?;
    fs::rename(temporary_path, target_path)
}
