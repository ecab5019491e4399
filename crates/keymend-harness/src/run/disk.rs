//! Copies and damages data directories.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use keymend_store::{FREE_BLOCK, SHARE_FILE_NAME};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use walkdir::WalkDir;

/// The size of a disk sector. The first one of the share file is its header.
const SECTOR_BYTES: usize = 512;
/// `corrupt_disk` changes one byte in one of this many used sectors.
const SECTORS_PER_CORRUPTION: usize = 20;

/// Makes `target` a copy of `source`.
pub fn replace_directory(source: &Path, target: &Path) -> Result<()> {
    if target.exists() {
        fs::remove_dir_all(target)?;
    }
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = target.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir(&path)?;
            fs::set_permissions(&path, entry.metadata()?.permissions())?;
        } else {
            fs::copy(entry.path(), &path)
                .with_context(|| format!("copy {}", entry.path().display()))?;
        }
    }
    Ok(())
}

/// Changes bytes of the share records in the data directory at `directory`.
pub fn corrupt_shares(directory: &Path, seed: u64) -> Result<()> {
    let path = directory.join(SHARE_FILE_NAME);
    let mut bytes = fs::read(&path).with_context(|| format!("read {}", path.display()))?;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let sectors: Vec<_> = bytes
        .chunks_mut(SECTOR_BYTES)
        .skip(1)
        .filter(|sector| **sector != FREE_BLOCK && sector.iter().any(|byte| *byte != 0))
        .collect();
    let count = sectors.len().div_ceil(SECTORS_PER_CORRUPTION);
    for sector in sectors.into_iter().sample(&mut rng, count) {
        // Zero bytes may be padding.
        if let Some(byte) = sector.iter_mut().filter(|byte| **byte != 0).choose(&mut rng) {
            *byte ^= rng.random_range(1..=u8::MAX);
        }
    }
    Ok(fs::write(&path, bytes)?)
}

/// Returns whether every thread of the process `pid` has stopped or exited.
pub fn is_process_stopped(pid: u32) -> Result<bool> {
    let tasks = procfs::process::Process::new(pid.cast_signed())?.tasks()?;
    Ok(tasks
        .flatten()
        .filter_map(|task| task.stat().ok())
        .all(|stat| matches!(stat.state, 'T' | 'Z')))
}
