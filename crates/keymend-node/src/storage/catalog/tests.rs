use keymend_protocol::catalog::MemoryCatalog;
use keymend_protocol::cluster::LayoutId;
use keymend_protocol::encoding::{encode_value, hash_parts};
use keymend_protocol::{LayoutDigest, Seed};

use super::*;

const ALL_KEYS: RangeInclusive<KeyId> = KeyId::MIN..=KeyId::MAX;

fn create_row(seed: u128) -> Row {
    let fingerprint = hash_parts("test", &[&seed.to_be_bytes()]);
    Row {
        key_id: KeyId::new(Seed(seed.to_be_bytes()), fingerprint),
        rank: (LayoutId { number: 1, digest: LayoutDigest([1; 16]) }, 1),
        namespace: "default".parse().unwrap(),
    }
}

fn hash_index(label: &str, index: u32) -> u128 {
    u128::from_be_bytes(hash_parts(label, &[&index.to_be_bytes()]))
}

/// Returns sorted rows in the first 2 shards, so that those have several blocks.
fn create_rows(row_count: u32) -> Vec<Row> {
    let mut rows =
        Vec::from_iter((0..row_count).map(|index| create_row(hash_index("", index) >> 5)));
    rows.sort_unstable();
    rows
}

fn open_files(directory: &Path, max_recent_rows: usize) -> CatalogFiles {
    CatalogFiles::open(directory, fs::metadata(directory).unwrap().dev(), max_recent_rows).unwrap()
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Stores `rows` in 2 shard files and the log.
fn write_rows(directory: &Path, rows: &[Row]) -> CatalogFiles {
    let mut files = open_files(directory, 100);
    for rows in rows.chunks(90) {
        assert_eq!(files.raise_rows(rows.to_vec()), Some(rows.len()));
    }
    assert_eq!(list_paths(directory).len(), 3);
    files
}

fn write_redb_file(path: &Path, rows: &[Row]) {
    let database = redb::Database::create(path).unwrap();
    let transaction = database.begin_write().unwrap();
    let definition = redb::TableDefinition::<&[u8], &[u8]>::new("items");
    let mut table = transaction.open_table(definition).unwrap();
    for row in rows {
        let key = [&b"r"[..], &row.key_id.0].concat();
        let mut value = encode_value(&(row.rank, row.namespace));
        value.extend(hash_parts::<4>("keymend/7/catalog-item", &[&key, &value]));
        table.insert(&key[..], &value[..]).unwrap();
    }
    table.insert(&b"s summary"[..], &b""[..]).unwrap();
    drop(table);
    transaction.commit().unwrap();
}

#[test]
fn files_equal_a_catalog_in_memory_across_rewrites_and_restarts() {
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let (mut files, mut expected) = (open_files(directory.path(), 700), MemoryCatalog::default());
    let create_version = |index| {
        let random = hash_index("version", index);
        let seed = hash_index("", random as u32 % 12_000);
        let mut row = create_row(seed >> (6 * (seed % 3)));
        row.rank.1 = (random >> 32) as u64 % 300;
        row
    };
    for batch in 0..100 {
        let rows = Vec::from_iter((200 * batch..200 * (batch + 1)).map(create_version));
        let row_count = CatalogTable(&mut expected).raise_rows(rows.clone());
        assert_eq!(CatalogTable(&mut files).raise_rows(rows.clone()), row_count);
        if batch % 15 == 14 {
            files = open_files(directory.path(), 700);
        }
        for (index, [first, second]) in rows.array_windows().take(10).enumerate() {
            let range = first.key_id.min(second.key_id)..=first.key_id.max(second.key_id);
            let limit = index.pow(3) + 1;
            assert_eq!(files.read_rows(range.clone(), limit), expected.read_rows(range, limit));
            let parent = Prefix::from_key(&first.key_id, index as u8 % 4);
            assert_eq!(files.get_summaries(parent), expected.get_summaries(parent));
        }
    }
    assert_eq!(files.read_rows(ALL_KEYS, usize::MAX), Some(expected.list_rows()));
    assert!(fs::metadata(directory.path().join("catalog")).unwrap().len() < 100_000);
}

#[test]
fn damaged_file_loses_only_its_own_rows_and_is_usable_again() {
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let rows = create_rows(900);
    drop(write_rows(directory.path(), &rows));
    let paths = list_paths(directory.path());
    let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    for (index, (path, content)) in paths.iter().zip(&contents).enumerate() {
        let name = path.file_name().unwrap().to_str().unwrap();
        let is_unaffected = |row: &&Row| match name.strip_prefix("catalog-") {
            Some(shard_index) => shard_index.parse() != Ok(row.key_id.0[0] / 4),
            None => !content.windows(row.key_id.0.len()).any(|bytes| bytes == row.key_id.0),
        };
        let unaffected_rows = Vec::from_iter(rows.iter().filter(is_unaffected));
        let flipped = (0..content.len()).rev().step_by(397).map(|offset| {
            let mut damaged = content.clone();
            damaged[offset] ^= 0x55;
            damaged
        });
        let other_file = contents[(index + 1) % 3].clone();
        let replaced = [content[..2000].to_vec(), vec![0; content.len()], Vec::new(), other_file];
        for damaged in flipped.chain(replaced) {
            paths.iter().zip(&contents).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
            fs::write(path, damaged).unwrap();
            let mut files = open_files(directory.path(), 100);
            let found = (0..2).find_map(|_| files.read_rows(ALL_KEYS, usize::MAX)).unwrap();
            assert!(found.len() > 400 && found.iter().all(|row| rows.binary_search(row).is_ok()));
            assert!(unaffected_rows.iter().all(|row| found.binary_search(row).is_ok()), "{name}");
            let summaries = files.get_summaries(Prefix::default()).unwrap();
            assert_eq!(summaries[0].row_count, found.len() as u64);
            files.error = None;
            assert_eq!(files.raise_rows(rows.clone()), Some(rows.len() - found.len()));
            assert_eq!(files.read_rows(ALL_KEYS, usize::MAX).as_ref(), Some(&rows));
        }
    }
}

#[test]
fn damaged_block_loses_no_other_block_and_no_recent_row() {
    let (directory, rows) = (tempfile::tempdir().unwrap(), create_rows(901));
    drop(write_rows(directory.path(), &rows[1..]));
    let path = directory.path().join("catalog-00");
    let mut content = fs::read(&path).unwrap();
    let key_id = rows[200].key_id;
    let offset = content.windows(key_id.0.len()).position(|bytes| bytes == key_id.0).unwrap();
    content[offset] ^= 1;
    fs::write(&path, content).unwrap();
    let mut files = open_files(directory.path(), 1000);
    assert_eq!(files.raise_rows(vec![rows[0]]), Some(1));
    assert_eq!(files.read_rows(ALL_KEYS, usize::MAX), None);
    let expected =
        [&rows[..=block::MAX_BLOCK_ROWS], &rows[2 * block::MAX_BLOCK_ROWS + 1..]].concat();
    for mut files in [files, open_files(directory.path(), 1000)] {
        assert!(files.read_rows(ALL_KEYS, usize::MAX).unwrap() == expected);
    }
}

#[test]
fn damaged_frame_of_the_log_loses_no_later_frame() {
    let rows = create_rows(30);
    // The offsets are in the first frame's length, checksum and payload.
    for offset in [0, 3, 10, 100] {
        let directory = tempfile::tempdir().unwrap();
        let mut files = open_files(directory.path(), 100);
        rows.chunks(10).for_each(|rows| assert_eq!(files.raise_rows(rows.to_vec()), Some(10)));
        let path = directory.path().join("catalog");
        let mut content = fs::read(&path).unwrap();
        content[offset] ^= 1;
        fs::write(&path, content).unwrap();
        let found = open_files(directory.path(), 100).read_rows(ALL_KEYS, usize::MAX).unwrap();
        assert!(found == rows[10..], "offset {offset}: {} rows remain", found.len());
    }
}

#[test]
fn only_a_panic_of_the_redb_import_is_recoverable() {
    let (directory, rows) = (tempfile::tempdir().unwrap(), create_rows(1));
    let path = directory.path().join("catalog");
    write_redb_file(&path, &rows);
    let insert_rows = |_| {
        assert!(is_importing_rows());
        Ok(())
    };
    redb_import::import_rows(&path, insert_rows).unwrap();
    assert!(!is_importing_rows());
}

/// D2
#[test]
fn removed_files_are_written_again_with_all_rows() {
    let (directory, rows) = (tempfile::tempdir().unwrap(), create_rows(900));
    let mut files = write_rows(directory.path(), &rows);
    for path in list_paths(directory.path()) {
        fs::remove_file(&path).unwrap();
        assert_eq!(files.find_changed_file(), Some(path));
        files.restore_files();
        assert_eq!(files.find_changed_file(), None);
    }
    assert_eq!(open_files(directory.path(), 100).read_rows(ALL_KEYS, usize::MAX), Some(rows));
}

#[test]
fn failed_write_leaves_the_rows_readable() {
    let (directory, rows) = (tempfile::tempdir().unwrap(), create_rows(901));
    drop(write_rows(directory.path(), &rows[1..]));
    let temporary_path = directory.path().join("catalog.tmp");
    fs::create_dir(&temporary_path).unwrap();
    let mut files = open_files(directory.path(), 100);
    assert_eq!(files.raise_rows(rows.clone()), None);
    assert_eq!(files.read_rows(ALL_KEYS, usize::MAX).unwrap(), rows[1..]);
    fs::remove_dir(&temporary_path).unwrap();
    files.sync_rows();
    assert!(files.error.take().is_some());
    assert_eq!(files.raise_rows(rows), Some(1));
}

/// C1
#[test]
fn rows_of_a_redb_file_are_imported() {
    let (directory, rows) = (tempfile::tempdir().unwrap(), create_rows(5000));
    let path = directory.path().join("catalog");
    write_redb_file(&path, &rows);
    let content = fs::read(&path).unwrap();
    for _ in 0..2 {
        let found = open_files(directory.path(), 100).read_rows(ALL_KEYS, usize::MAX);
        assert_eq!(found.as_ref(), Some(&rows));
        assert!(!fs::read(&path).unwrap().starts_with(redb_import::REDB_MAGIC));
    }
    for length in [20, 5000] {
        fs::write(&path, &content[..length]).unwrap();
        assert!(open_files(directory.path(), 100).raise_rows(rows.clone()).is_some());
    }
}

/// Prints the figures of `docs/internals/catalog.md`.
#[test]
#[ignore = "writes 10 million rows"]
fn measure_ten_million_rows() {
    const ROW_COUNT: u128 = 10_000_000;
    let read_counter = |path, name: &str| {
        let text = fs::read_to_string(path).unwrap();
        text.lines().find(|line| line.starts_with(name)).unwrap().to_owned()
    };
    let directory = tempfile::tempdir().unwrap();
    let (mut files, start) = (open_files(directory.path(), MAX_RECENT_ROWS), Instant::now());
    for page in 0..ROW_COUNT / 500 {
        let seeds = (500 * page..500 * (page + 1)).map(|index| index * (u128::MAX / ROW_COUNT));
        assert_eq!(CatalogTable(&mut files).raise_rows(seeds.map(create_row)), Some(500));
    }
    let lengths =
        list_paths(directory.path()).into_iter().map(|path| path.metadata().unwrap().len());
    println!("copy: {:?}, {} bytes", start.elapsed(), lengths.sum::<u64>());
    println!("{}", read_counter("/proc/self/io", "wchar"));
    let (start, mut max_duration) = (Instant::now(), Duration::ZERO);
    for batch in 0..1000 {
        let batch_start = Instant::now();
        let seeds = (200 * batch..200 * (batch + 1)).map(|index| hash_index("new", index));
        assert_eq!(CatalogTable(&mut files).raise_rows(seeds.map(create_row)), Some(200));
        files.sync_rows();
        max_duration = max_duration.max(batch_start.elapsed());
    }
    println!("200 new rows and a sync: {:?}, at most {max_duration:?}", start.elapsed() / 1000);
    println!("{}", read_counter("/proc/self/io", "wchar"));
    drop(files);
    let start = Instant::now();
    let mut files = open_files(directory.path(), MAX_RECENT_ROWS);
    println!("opening: {:?}", start.elapsed());
    let (mut next, mut row_count) = (KeyId::MIN, 0);
    while let rows @ [_, .., last] = &files.read_rows(next..=KeyId::MAX, 4097).unwrap()[..] {
        (next, row_count) = (last.key_id, row_count + rows.len() - 1);
    }
    assert_eq!(row_count + 1, ROW_COUNT as usize + 200_000);
    println!("opening and reading all rows: {:?}", start.elapsed());
    println!("{}", read_counter("/proc/self/status", "VmHWM"));
}
