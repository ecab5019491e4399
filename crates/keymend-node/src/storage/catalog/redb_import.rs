//! Reads the B-tree that was the file `catalog` before the log. Only it has the rows of lost keys.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use keymend_protocol::KeyId;
use keymend_protocol::catalog::Row;
use keymend_protocol::encoding::{decode_value, hash_parts};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::block::create_damage_error;

pub(super) const REDB_MAGIC: &[u8] = b"redb\x1a\n\xa9\r\n";
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("items");
const CACHE_BYTES: usize = 1 << 20;
const BATCH_ROWS: usize = 4096;

thread_local! {
    static IS_IMPORTING: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether this thread is in [`import_rows`], which catches the panic that a damaged file causes.
pub(crate) fn is_importing_rows() -> bool {
    IS_IMPORTING.get()
}

/// Passes the rows of the database at `path` to `insert_rows`, up to the first damage.
pub(super) fn import_rows(
    path: &Path,
    mut insert_rows: impl FnMut(Vec<Row>) -> io::Result<()>,
) -> io::Result<()> {
    let read_database = || -> Result<(), redb::Error> {
        // Opening repairs the file after a crash.
        let file = File::options().read(true).write(true).open(path)?;
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = builder.create_with_backend(redb::backends::FileBackend::new(file))?;
        let table = database.begin_read()?.open_table(TABLE)?;
        let mut rows = Vec::new();
        for item in table.range(&b"r"[..]..&b"s"[..])? {
            let (key, value) = item?;
            rows.extend(decode_row(key.value(), value.value()));
            if rows.len() == BATCH_ROWS {
                insert_rows(std::mem::take(&mut rows))?;
            }
        }
        Ok(insert_rows(rows)?)
    };
    IS_IMPORTING.set(true);
    let result = catch_unwind(AssertUnwindSafe(read_database));
    IS_IMPORTING.set(false);
    match result {
        Ok(Ok(())) => Ok(()),
        Ok(Err(redb::Error::Io(error))) if error.kind() != io::ErrorKind::UnexpectedEof => {
            Err(error)
        }
        _ => Err(create_damage_error("the database is damaged or has no rows")),
    }
}

fn decode_row(key: &[u8], bytes: &[u8]) -> Option<Row> {
    let (value, checksum) = bytes.split_last_chunk::<4>()?;
    let is_intact = *checksum == hash_parts("keymend/7/catalog-item", &[key, value]);
    let (rank, namespace) = decode_value(value).filter(|_| is_intact)?;
    Some(Row { key_id: KeyId(*key.last_chunk()?), rank, namespace })
}
