use keymend_protocol::catalog::{CatalogTable, Row};
use keymend_protocol::cluster::LayoutId;
use keymend_protocol::encoding::hash_parts;
use keymend_protocol::{KeyId, LayoutDigest, Seed};

use super::*;

fn create_row(seed: u128) -> Row {
    let fingerprint = hash_parts("test", &[&seed.to_be_bytes()]);
    Row {
        key_id: KeyId::new(Seed(seed.to_be_bytes()), fingerprint),
        rank: (LayoutId { number: 1, digest: LayoutDigest([1; 16]) }, 1),
        namespace: "default".parse().unwrap(),
    }
}

fn read_all_rows(file: &mut CatalogFile) -> Option<Vec<Row>> {
    CatalogTable(file).read_rows(KeyId::MIN..=KeyId([0xff; 40]), usize::MAX)
}

#[test]
fn damaged_file_yields_its_own_rows_or_none_and_is_usable_again() {
    let directory = tempfile::tempdir().unwrap();
    let rows: Vec<_> = (0..500).map(create_row).collect();
    let mut file = CatalogFile::new(directory.path());
    assert_eq!(CatalogTable(&mut file).raise_rows(rows.clone()), Some(rows.len()));
    let path = file.path.clone();
    drop(file);
    assert_eq!(read_all_rows(&mut CatalogFile::new(directory.path())).as_ref(), Some(&rows));
    let content = fs::read(&path).unwrap();
    let used_offsets = (0..content.len()).step_by(997).filter(|offset| content[*offset] != 0);
    let flipped = used_offsets.map(|offset| {
        let mut damaged = content.clone();
        damaged[offset] ^= 0x55;
        damaged
    });
    let replaced = [content[..5000].to_vec(), vec![0; content.len()], b"text".to_vec(), Vec::new()];
    let mut emptied_count = 0;
    for damaged in flipped.chain(replaced) {
        fs::write(&path, damaged).unwrap();
        let mut file = CatalogFile::new(directory.path());
        let found = read_all_rows(&mut file).unwrap_or_default();
        assert!(found.is_empty() || found == rows);
        emptied_count += usize::from(found.is_empty());
        file.failed_at = None;
        CatalogTable(&mut file).raise_rows(rows.clone()).unwrap();
        assert_eq!(read_all_rows(&mut file).as_ref(), Some(&rows));
    }
    assert!(emptied_count > 10, "emptied_count {emptied_count}");
}

/// Prints the figures of `docs/catalog.md`.
#[test]
#[ignore = "writes 10 million rows"]
fn measure_ten_million_rows() {
    const ROW_COUNT: u128 = 10_000_000;
    let directory = tempfile::tempdir().unwrap();
    let (mut file, start) = (CatalogFile::new(directory.path()), Instant::now());
    let sync_file = |file: &mut CatalogFile| {
        file.access_database(|database| Ok(database.begin_write()?.commit()?)).unwrap()
    };
    for page in 0..ROW_COUNT / 500 {
        let seeds = (500 * page..500 * (page + 1)).map(|index| index * (u128::MAX / ROW_COUNT));
        assert_eq!(CatalogTable(&mut file).raise_rows(seeds.map(create_row)), Some(500));
        if page % 100 == 99 {
            sync_file(&mut file);
        }
    }
    println!("copy: {:?}, {} bytes", start.elapsed(), fs::metadata(&file.path).unwrap().len());
    let start = Instant::now();
    for batch in 0..20_u8 {
        let seeds =
            (0..100).map(|index| u128::from_be_bytes(hash_parts("new", &[&[batch, index]])));
        assert_eq!(CatalogTable(&mut file).raise_rows(seeds.map(create_row)), Some(100));
        sync_file(&mut file);
    }
    println!("100 new rows and a sync: {:?}", start.elapsed() / 20);
    drop(file);
    let (mut file, start) = (CatalogFile::new(directory.path()), Instant::now());
    let (mut next, mut row_count) = (KeyId::MIN, 0);
    file.access_database(|_| Ok(())).unwrap();
    println!("opening: {:?}", start.elapsed());
    while let rows @ [_, .., last] =
        &CatalogTable(&mut file).read_rows(next..=KeyId([0xff; 40]), 4097).unwrap()[..]
    {
        (next, row_count) = (last.key_id, row_count + rows.len() - 1);
    }
    assert_eq!(row_count + 1, ROW_COUNT as usize + 2000);
    println!("opening and reading all rows: {:?}", start.elapsed());
    let status = fs::read_to_string("/proc/self/status").unwrap();
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap());
}
