//! A [`CatalogStore`] as a log-structured merge tree with one level.
//!
//! Key IDs are random, so a B-tree writes one page per row. Here a new row is appended to the log
//! `catalog` and kept in memory, until its [`Shard`] is rewritten. Any subset of the rows is a valid
//! catalog, so a damaged block costs only its own rows, which the cell supplies again.

use std::fs;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use keymend_protocol::KeyId;
use keymend_protocol::catalog::{CHILD_COUNT, CatalogStore, Prefix, Row, Summary};
use keymend_store::AppendableFile;

use super::block::{Block, MAX_BLOCK_ROWS, encode_frame, is_damage, list_intact_blocks};
use super::redb_import::{REDB_MAGIC, import_rows};
use super::shard::Shard;

const LOG_FILE_NAME: &str = "catalog";
/// With 10 million rows, a shard has 6.5 MB.
const SHARD_COUNT: usize = 64;
/// The rows in memory take 10 MB, and those in the log at most twice as many times 41 bytes.
pub(super) const MAX_RECENT_ROWS: usize = 1 << 16;

pub(super) struct CatalogFiles {
    directory: PathBuf,
    /// D2: after an unmount, `directory` is on another device, which gets no file.
    device: u64,
    max_recent_rows: usize,
    shards: Vec<Shard>,
    /// The summaries of the root, unless a shard may have changed. Every peer's pass starts with them.
    root_summaries: Option<[Summary; CHILD_COUNT]>,
    /// Has every recent row of the shards. It is `None` until it has been rewritten after a failure.
    log: Option<AppendableFile>,
    logged_row_count: usize,
    has_unsynced_rows: bool,
    /// How many rows were ever inserted, and what that was when each shard was last rewritten.
    inserted_count: u64,
    rewritten_at: [u64; SHARD_COUNT],
    /// The first failure since this was last taken.
    pub error: Option<io::Error>,
}

impl CatalogFiles {
    /// Reads the log and the footers of the shards. A block is verified whenever it is read.
    pub fn open(directory: &Path, device: u64, max_recent_rows: usize) -> io::Result<Self> {
        let get_path = |index| directory.join(format!("{LOG_FILE_NAME}-{index:02}"));
        let mut files = Self {
            directory: directory.to_owned(),
            device,
            max_recent_rows,
            shards: (0..SHARD_COUNT).map(get_path).map(Shard::new).collect(),
            root_summaries: None,
            log: None,
            logged_row_count: 0,
            has_unsynced_rows: false,
            inserted_count: 0,
            rewritten_at: [0; SHARD_COUNT],
            error: None,
        };
        files.check_device()?;
        for index in 0..SHARD_COUNT {
            // An `EIO` can be transient, and the file's rows are lost without its footer.
            let load_file = |shard: &mut Shard| shard.load_file().or_else(|_| shard.load_file());
            skip_damage(files.access_shard(index, load_file))?;
        }
        skip_damage(files.replay_log())?;
        // The previous process can have left a torn or unsynced end. A full disk still allows reads.
        let result = files.rewrite_log();
        files.record_result(result);
        Ok(files)
    }

    fn replay_log(&mut self) -> io::Result<()> {
        let path = self.directory.join(LOG_FILE_NAME);
        let Some(log) = AppendableFile::open(&path)? else { return Ok(()) };
        if log.read_bytes(0, REDB_MAGIC.len())? == REDB_MAGIC {
            return import_rows(&path, |rows| {
                self.rewrite_excess_shards()?;
                self.insert_unlogged_rows(rows)
            });
        }
        let bytes = log.read_bytes(0, log.get_length() as usize)?;
        let mut rows = Vec::from_iter(
            list_intact_blocks(&bytes)
                .flat_map(|block| Vec::from_iter(block.list_rows(&KeyId::MIN))),
        );
        // In this order, each block of a shard is read once.
        rows.sort_unstable();
        self.insert_unlogged_rows(rows)
    }

    fn insert_unlogged_rows(&mut self, rows: Vec<Row>) -> io::Result<()> {
        rows.into_iter().try_for_each(|row| {
            let insert_row = |shard: &mut Shard| {
                let stored = shard.find_row(row.key_id)?;
                if row.is_replacement_for(stored.as_ref()) {
                    shard.insert_row(row, stored);
                }
                Ok(())
            };
            self.inserted_count += 1;
            skip_damage(self.access_shard(get_shard_index(&row.key_id), insert_row))
        })
    }

    /// D2: returns a file that another process has removed, replaced or modified, if there is one.
    pub fn find_changed_file(&self) -> Option<PathBuf> {
        let log = self.log.as_ref().filter(|log| log.has_changed());
        let shard = || self.shards.iter().find(|shard| shard.has_changed_file());
        (log.map(|_| self.directory.join(LOG_FILE_NAME))).or_else(|| Some(shard()?.path.clone()))
    }

    /// D2: writes the changed files again, from memory and from their open descriptors.
    pub fn restore_files(&mut self) {
        let result = (0..SHARD_COUNT).try_for_each(|index| {
            let has_changed = self.shards[index].has_changed_file();
            if has_changed { skip_damage(self.rewrite_shard(index)) } else { Ok(()) }
        });
        let result = result.and_then(|()| self.rewrite_log());
        self.record_result(result);
    }

    fn try_raise_rows(&mut self, rows: Vec<Row>) -> io::Result<usize> {
        let mut replacements = Vec::new();
        for row in rows {
            let index = get_shard_index(&row.key_id);
            let stored = self.access_shard(index, |shard| shard.find_row(row.key_id))?;
            if row.is_replacement_for(stored.as_ref()) {
                replacements.push((row, stored));
            }
        }
        if replacements.is_empty() {
            return Ok(0);
        }
        if self.error.is_some() || self.log.is_none() {
            return Err(io::Error::other("an earlier failure defers writes until the next sync"));
        }
        self.rewrite_excess_shards()?;
        self.append_rows(&Vec::from_iter(replacements.iter().map(|(row, _)| *row)))?;
        self.root_summaries = None;
        for (row, stored) in &replacements {
            self.shards[get_shard_index(&row.key_id)].insert_row(*row, *stored);
        }
        self.inserted_count += replacements.len() as u64;
        Ok(replacements.len())
    }

    fn append_rows(&mut self, rows: &[Row]) -> io::Result<()> {
        if self.logged_row_count > 2 * self.max_recent_rows {
            self.rewrite_log()?;
        }
        let log = self.log.as_mut().expect("the log was written");
        let result = log.append_bytes(&encode_blocks(rows));
        // A changed file stays, so that `find_changed_file` reports it.
        self.log.take_if(|log| result.is_err() && !log.has_changed());
        self.logged_row_count += rows.len();
        self.has_unsynced_rows = true;
        result
    }

    fn rewrite_log(&mut self) -> io::Result<()> {
        self.check_device()?;
        self.log = None;
        let rows =
            self.shards.iter().flat_map(|shard| shard.list_recent_rows(KeyId::MIN..=KeyId::MAX));
        let rows = Vec::from_iter(rows);
        let path = self.directory.join(LOG_FILE_NAME);
        let log = AppendableFile::create(&path, |writer| writer.write_all(&encode_blocks(&rows)))?;
        (self.log, self.logged_row_count, self.has_unsynced_rows) = (Some(log), rows.len(), false);
        Ok(())
    }

    /// Rewrites shards until the limit of recent rows holds. The age is a factor, because a copy
    /// fills the shards in turn, and the remainders of the finished ones would occupy the memory.
    fn rewrite_excess_shards(&mut self) -> io::Result<()> {
        while self.shards.iter().map(Shard::count_recent_rows).sum::<usize>() > self.max_recent_rows
        {
            let compute_priority = |index: &usize| {
                let age = self.inserted_count - self.rewritten_at[*index];
                (age + 1) * self.shards[*index].count_recent_rows() as u64
            };
            let index = (0..SHARD_COUNT).max_by_key(compute_priority).expect("there are shards");
            self.rewrite_shard(index)?;
        }
        Ok(())
    }

    fn rewrite_shard(&mut self, index: usize) -> io::Result<()> {
        self.check_device()?;
        self.rewritten_at[index] = self.inserted_count;
        self.access_shard(index, Shard::rewrite_file)
    }

    /// Runs `operation`. After damage, the shard keeps the rows that a second read verifies.
    fn access_shard<T>(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Shard) -> io::Result<T>,
    ) -> io::Result<T> {
        self.root_summaries = None;
        operation(&mut self.shards[index]).inspect_err(|error| {
            if is_damage(error) {
                self.shards[index] = self.shards[index].salvage_rows();
                let row_count = self.shards[index].count_recent_rows();
                let rewrite = self.check_device().and_then(|()| self.shards[index].rewrite_file());
                let path = &self.shards[index].path;
                tracing::warn!(?path, %error, row_count, ?rewrite, "replacing a damaged file from its intact rows and the cell");
            }
        })
    }

    fn check_device(&self) -> io::Result<()> {
        match fs::metadata(&self.directory)?.dev() == self.device {
            true => Ok(()),
            false => Err(io::Error::other("data_directory is on another device")),
        }
    }

    fn record_result<T>(&mut self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.error.get_or_insert(error)).ok()
    }
}

impl CatalogStore for CatalogFiles {
    fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>> {
        let mut rows = Vec::new();
        for index in get_shard_index(range.start())..=get_shard_index(range.end()) {
            let remaining_count = limit - rows.len();
            let result =
                self.access_shard(index, |shard| shard.read_rows(range.clone(), remaining_count));
            match self.record_result(result)? {
                shard_rows if rows.is_empty() => rows = shard_rows,
                shard_rows => rows.extend(shard_rows),
            }
            if rows.len() == limit {
                break;
            }
        }
        Some(rows)
    }

    fn raise_rows(&mut self, rows: Vec<Row>) -> Option<usize> {
        let result = self.try_raise_rows(rows);
        self.record_result(result)
    }

    fn sync_rows(&mut self) -> Option<()> {
        // A changed file stays, so that `find_changed_file` reports it.
        if self.log.as_ref().is_some_and(AppendableFile::has_changed) {
            return None;
        }
        let has_unsynced_rows = std::mem::take(&mut self.has_unsynced_rows);
        if self.log.as_ref().is_some_and(|log| !has_unsynced_rows || log.sync_writes().is_ok()) {
            return Some(());
        }
        let result = self.rewrite_log();
        self.record_result(result)
    }

    fn get_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]> {
        let is_root = parent == Prefix::default();
        if is_root && self.root_summaries.is_some() {
            return self.root_summaries;
        }
        let range = parent.get_key_range();
        let mut sums = [Summary::default(); CHILD_COUNT];
        for shard in &self.shards[get_shard_index(range.start())..=get_shard_index(range.end())] {
            let children = shard.summaries.get_children(parent);
            sums.iter_mut().zip(children).for_each(|(sum, child)| sum.add_summary(child));
        }
        if is_root {
            self.root_summaries = Some(sums);
        }
        Some(sums)
    }
}

fn get_shard_index(key_id: &KeyId) -> usize {
    usize::from(key_id.0[0]) * SHARD_COUNT / 256
}

fn encode_blocks(rows: &[Row]) -> Vec<u8> {
    let frames = rows.chunks(MAX_BLOCK_ROWS).map(|rows| encode_frame(&Block::from_rows(rows)));
    Vec::from_iter(frames).concat()
}

fn skip_damage(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if is_damage(&error) { Ok(()) } else { Err(error) })
}
