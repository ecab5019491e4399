//! Moves the write-ahead log into the main file, and detects a main file that has lost its log.
//!
//! Each checkpoint copies `is_complete = 0`, and the next commit sets it to 1 in the log. So a reader
//! sees 1 with the log, and 0 without it. Only a close, also that of `sqlite3`, copies the 1.
//! Each checkpoint and each group that writes raises `generation`, so a log with a lower one is stale.
//! Checkpoints copy it to two tables in turn. A log has at most one of them, so its merge leaves the other.
//!
//! A close between the 0 and the 1 copies the 0 and deletes the log. So the log has a second hard link
//! for that time, from which a start restores it.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;

use super::open_connection;

/// The default of SQLite's own checkpoints.
const MAX_LOG_PAGE_COUNT: i64 = 1000;
/// Both are optional in format 2. Each has its own page, which no commit between two checkpoints writes.
const CHECKPOINT_TABLES: [&str; 2] = ["checkpoint", "second_checkpoint"];
/// The second link of a log has the ledger's path, this suffix and the generation of its checkpoint.
const LINK_SUFFIX: &str = "-wal-checkpoint-";

/// Returns the path of the log of `path` if it is missing or empty. Opening `path` creates it.
pub(super) fn find_missing_log(path: &Path) -> Result<Option<PathBuf>> {
    let mut log_path = fs::canonicalize(path)?.into_os_string();
    log_path.push("-wal");
    let has_log = fs::metadata(&log_path).is_ok_and(|metadata| metadata.len() > 0);
    Ok((!has_log).then(|| log_path.into()))
}

/// Restores a missing log, if the main file is at an interrupted checkpoint whose link remains,
/// and already has every page of that link.
///
/// Each start raises the main file's generation, so the link of an earlier run does not match.
pub(super) fn restore_log(path: &Path) -> Result<()> {
    if let Some(log_path) = find_missing_log(path)?
        && let Ok(Some(link_path)) = read_link_path(&open_connection(path, "immutable=1")?)
        && is_log_merged(path, &link_path).unwrap_or(false)
    {
        // After a failure, `check_completeness` refuses the ledger.
        drop(fs::hard_link(link_path, log_path));
    }
    Ok(())
}

/// Returns whether a replay of `link_path` changes no byte of `path`. It modifies only copies.
///
/// A write by another program, such as `VACUUM`, keeps the generation, and the replay would corrupt it.
fn is_log_merged(path: &Path, link_path: &str) -> Result<bool> {
    let directory = tempfile::tempdir_in(Path::new(link_path).with_file_name(""))?;
    let copy_path = directory.path().join("ledger");
    fs::copy(link_path, directory.path().join("ledger-wal"))?;
    fs::copy(path, &copy_path)?;
    run_full_checkpoint(&open_connection(&copy_path, "mode=rw")?)?;
    // A read error has the path of its file, so it equals nothing in the other file.
    let [original, copy] = [path, &copy_path].map(|path| {
        let file = BufReader::new(File::open(path)?);
        anyhow::Ok(file.bytes().map(move |byte| byte.map_err(|_| path)))
    });
    Ok(original?.eq(copy?))
}

/// Returns the path of the log's second link. It fails unless `is_complete` is 0.
fn read_link_path(connection: &Connection) -> Result<Option<String>> {
    let query = "SELECT generation FROM state WHERE NOT is_complete";
    let generation: i64 = connection.query_row(query, [], |row| row.get(0))?;
    Ok(connection.path().map(|path| format!("{path}{LINK_SUFFIX}{generation}")))
}

/// Removes the second links of the log of the absolute `path`, also those of earlier runs.
fn remove_links(path: &str) -> std::io::Result<()> {
    let prefix = format!("{path}{LINK_SUFFIX}");
    for entry in fs::read_dir(Path::new(path).with_file_name(""))? {
        let entry_path = entry?.path();
        if entry_path.to_string_lossy().starts_with(&prefix) {
            fs::remove_file(entry_path)?;
        }
    }
    Ok(())
}

/// Fails unless the main file has all commits without `log_path`.
pub(super) fn check_completeness(connection: &Connection, log_path: &Path) -> Result<()> {
    ensure!(
        connection.query_row("SELECT is_complete FROM state", [], |row| row.get::<_, bool>(0))?,
        "it was not closed, and {log_path:?} with its latest amounts and rejections is missing; put \
         that file back"
    );
    Ok(())
}

/// Fails if the log of `path` is older than the main file, and modifies neither.
///
/// SQLite would replay that log over the later commits.
pub(super) fn check_log_generation(path: &Path) -> Result<()> {
    let read_generation = |parameter| -> Result<i64> {
        let connection = open_connection(path, parameter)?;
        Ok(connection.query_row("SELECT generation FROM state", [], |row| row.get(0))?)
    };
    // A main file of format 1 has no generation, and one of an interrupted checkpoint needs its log.
    let Ok(main_generation) = read_generation("immutable=1") else { return Ok(()) };
    let advice = "do not open it with sqlite3, which would merge that log; if the ledger was copied \
                  after a regular stop, delete that log";
    let log_generation = read_generation("mode=ro")
        .with_context(|| format!("it is unreadable together with its -wal file; {advice}"))?;
    ensure!(
        log_generation >= main_generation,
        "it has generation {main_generation}, and its -wal file the older generation \
         {log_generation}; {advice}, and otherwise copy its own log too"
    );
    Ok(())
}

/// Fails if a program such as `sqlite3` has replayed an older log over the main file.
pub(super) fn check_merged_generation(connection: &Connection) -> Result<()> {
    for table in CHECKPOINT_TABLES {
        if !connection.table_exists(None, table)? {
            continue;
        }
        let query = format!("SELECT state.generation, {table}.generation FROM state, {table}");
        let (generation, checkpoint_generation) =
            connection.query_row(&query, [], |row| <(i64, i64)>::try_from(row))?;
        ensure!(
            generation >= checkpoint_generation,
            "it had generation {checkpoint_generation}, and a -wal file of the older generation \
             {generation} has been merged into it, which has overwritten later amounts and \
             rejections; copy the ledger again"
        );
    }
    Ok(())
}

/// Fails unless the pages of a ledger of format 1, which has no generation, fit together.
///
/// The merge of an older log turns an upgraded ledger back into that format, but only in its own pages.
pub(super) fn check_integrity(connection: &Connection) -> Result<()> {
    let result = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0));
    let problem: String = result.unwrap_or_else(|error| error.to_string());
    ensure!(
        problem == "ok",
        "it is damaged ({problem:?}), for example because an older -wal file has been merged into \
         it, which overwrites later amounts and rejections; copy the ledger again"
    );
    Ok(())
}

/// Adds those of [`CHECKPOINT_TABLES`] that are missing.
pub(super) fn create_checkpoint_tables(connection: &Connection) -> Result<()> {
    for table in CHECKPOINT_TABLES {
        connection.execute_batch(&format!(
            "CREATE TABLE IF NOT EXISTS {table} AS SELECT generation FROM state"
        ))?;
    }
    Ok(())
}

pub(super) fn is_log_full(connection: &Connection) -> Result<bool> {
    let page_count: i64 =
        connection.query_row("PRAGMA wal_checkpoint(NOOP)", [], |row| row.get(1))?;
    Ok(page_count >= MAX_LOG_PAGE_COUNT)
}

pub(super) fn raise_generation(connection: &Connection) -> Result<()> {
    connection.prepare_cached("UPDATE state SET generation = generation + 1")?.execute([])?;
    Ok(())
}

/// Fails if a read transaction stays open. The caller has checked that the ledger is complete.
pub(super) fn wait_for_readers(connection: &Connection, format: u32) -> Result<()> {
    // A checkpoint waits only for the readers that precede a commit.
    match format {
        1 => connection.pragma_update(None, "user_version", format)?,
        // A log without the row of `state` would pass `check_log_generation` beside any main file.
        // The 1 ends an interrupted checkpoint, whose link does not have the new generation.
        _ => connection
            .execute_batch("UPDATE state SET is_complete = 1, generation = generation + 1")?,
    }
    run_full_checkpoint(connection)
}

fn run_full_checkpoint(connection: &Connection) -> Result<()> {
    let is_busy: bool =
        connection.query_row("PRAGMA wal_checkpoint(FULL)", [], |row| row.get(0))?;
    ensure!(!is_busy, "another program has an open read transaction on it; end that transaction");
    Ok(())
}

/// Must be the last write before [`finish_checkpoint`].
pub(super) fn prepare_checkpoint(connection: &Connection) -> Result<()> {
    connection.execute_batch(
        "UPDATE state SET is_complete = 0, generation = generation + 1;
         UPDATE checkpoint SET generation = (SELECT generation FROM state)
         WHERE generation <= (SELECT generation FROM second_checkpoint);
         UPDATE second_checkpoint SET generation = (SELECT generation FROM state)
         WHERE (SELECT checkpoint.generation < state.generation FROM checkpoint, state);",
    )?;
    if let Some((path, link_path)) = connection.path().zip(read_link_path(connection)?) {
        // A file system without hard links must still work. A link from a checkpoint that was rolled
        // back can belong to a log that has since been deleted.
        drop(fs::remove_file(&link_path));
        let directory = Path::new(path).with_file_name("");
        let result = fs::hard_link(format!("{path}-wal"), link_path);
        drop(result.and_then(|()| File::open(directory)?.sync_all()));
    }
    Ok(())
}

/// Like [`finish_checkpoint`], but fails if a reader keeps the last close's 1 in the main file.
pub(super) fn wait_for_checkpoint(connection: &Connection) -> Result<()> {
    let result = run_full_checkpoint(connection);
    // This also precedes a failure, since the reader's close would otherwise copy the 0.
    finish_checkpoint(connection)?;
    result
}

pub(super) fn finish_checkpoint(connection: &Connection) -> Result<()> {
    connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE); UPDATE state SET is_complete = 1")?;
    // A link that remains is the same file as the log, so it has each later commit too.
    drop(connection.path().map(remove_links));
    Ok(())
}
