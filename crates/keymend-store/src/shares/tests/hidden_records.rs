//! D1, V5: records that a start does not see, and the sequence numbers that outrank them.

use super::*;

/// Returns a populated file, a store at whose start `key_bytes` read as zeros, and the values.
fn open_with_zeroed_records(key_bytes: &[u8]) -> (FaultyFile, SlotFile, Values) {
    let (file, store, values) = create_populated_store();
    file.lock_state().zeroed_sectors =
        key_bytes.iter().flat_map(|key_byte| list_record_sectors(&store, *key_byte)).collect();
    let (store, loaded_values, _) = open_store(&file);
    assert_eq!(loaded_values.len(), values.len() - key_bytes.len());
    file.lock_state().zeroed_sectors.clear();
    (file, store, values)
}

#[test]
fn scrub_keeps_a_record_that_the_start_read_as_zeros() {
    for key_bytes in [&[2][..], &[0, 1, 2, 3]] {
        let (file, mut store, expected) = open_with_zeroed_records(key_bytes);
        scrub_file(&mut store, 4096);
        let retained = erase_superseded_damage(&mut store);
        assert!(open_store(&file).1 == expected, "key_bytes {key_bytes:?}");
        assert_eq!(retained, vec![Content::UnloadedRecord; key_bytes.len()]);
    }
}

/// Key 3 has the highest sequence number.
#[test]
fn record_that_the_start_read_as_zeros_is_not_overwritten_and_undoes_no_write() {
    for key_bytes in [&[2, 3][..], &[0, 1, 2, 3]] {
        let (file, mut store, mut expected) = open_with_zeroed_records(key_bytes);
        for key_byte in [3, 0, 9, 9] {
            let batch = vec![([key_byte; 40], Some(vec![7; 3000]))];
            write_batch(&mut store, &batch).unwrap();
            apply_batch(&mut expected, &batch);
        }
        assert!(open_store(&file).1 == expected, "key_bytes {key_bytes:?}");
    }
}

#[test]
fn record_that_reads_as_zeros_through_starts_and_writes_returns_afterwards() {
    for key_bytes in [&[2][..], &[0, 1, 2, 3]] {
        let (file, store, mut expected) = create_populated_store();
        file.lock_state().zeroed_sectors =
            key_bytes.iter().flat_map(|key_byte| list_record_sectors(&store, *key_byte)).collect();
        let length = file.get_length().unwrap();
        for index in 0..50 {
            let mut store = open_store(&file).0;
            for key_byte in [0, 9, 9] {
                let batch = vec![([key_byte; 40], Some(vec![index; 3000]))];
                write_batch(&mut store, &batch).unwrap();
                apply_batch(&mut expected, &batch);
            }
            scrub_file(&mut store, 64 * 1024);
            erase_superseded_damage(&mut store);
        }
        file.lock_state().zeroed_sectors.clear();
        assert!(open_store(&file).1 == expected, "key_bytes {key_bytes:?}");
        assert!(file.get_length().unwrap() <= length + 4096);
    }
}

/// The start reads the file as it was before the last write.
#[test]
fn scrub_keeps_a_newer_record_in_free_space() {
    let (file, mut store, mut expected) = create_populated_store();
    let stale_file = FaultyFile::from_bytes(file.lock_state().durable_bytes.clone());
    let batch = vec![([3; 40], Some(vec![7; 3000]))];
    write_batch(&mut store, &batch).unwrap();
    apply_batch(&mut expected, &batch);
    let mut store = open_store(&stale_file).0;
    stale_file.lock_state().durable_bytes = file.lock_state().durable_bytes.clone();
    scrub_file(&mut store, 4096);
    assert_eq!(erase_superseded_damage(&mut store), [Content::UnloadedRecord]);
    assert!(open_store(&stale_file).1 == expected);
}

/// Releases up to 0.2.0-alpha.1 left zeros in their free space.
#[test]
fn zeros_become_free_space_only_on_command() {
    let batch = vec![([1; 40], Some(vec![1; 8000]))];
    for (erases_damage, expected_block) in [(false, 64), (true, 8)] {
        let file = FaultyFile::from_bytes(vec![0; 64 * BLOCK_SIZE]);
        if erases_damage {
            erase_all_damage(&mut open_store(&file).0);
        }
        let mut store = open_store(&file).0;
        write_batch(&mut store, &batch).unwrap();
        assert_eq!(store.index[&[1; 40]].extent.first_block, expected_block);
    }
}

/// The length is the only counter that such a start can read. Its pages are ordinary free space.
#[test]
fn start_that_cannot_read_the_first_block_adds_one_free_page() {
    let (file, store, _) = create_populated_store();
    for start_count in 1..=12 {
        file.lock_state().bad_sectors.insert(0);
        write_batch(&mut open_store(&file).0, &vec![([9; 40], Some(vec![1; 700]))]).unwrap();
        let free_extent = open_store(&file).0.free_space.find_extent(store.block_count).unwrap();
        assert_eq!(free_extent.get_end_block(), store.block_count + 8 * start_count);
        assert_eq!(free_extent.get_byte_range().end, file.get_length().unwrap());
    }
}

#[test]
fn starts_with_a_damaged_record_add_at_most_one_page_in_all() {
    let (file, store, _) = create_populated_store();
    file.lock_state().bad_sectors = list_record_sectors(&store, 1);
    let length = file.get_length().unwrap();
    for index in 0..12 {
        write_batch(&mut open_store(&file).0, &vec![([9; 40], Some(vec![index; 700]))]).unwrap();
        assert!(file.get_length().unwrap() <= length + 4096, "start {index}");
    }
}

/// Each start reads no earlier record. Bit N of `mask` also hides block 0 from start N.
#[test]
fn last_write_wins_whichever_starts_can_read_the_first_block() {
    for mask in 0..1 << 5 {
        let (file, mut store, _) = create_populated_store();
        for index in 0..5 {
            let sectors: Vec<_> =
                store.index.keys().flat_map(|key| list_record_sectors(&store, key[0])).collect();
            file.lock_state().bad_sectors.extend(sectors);
            file.lock_state().bad_sectors.extend((mask >> index & 1 == 1).then_some(0));
            store = open_store(&file).0;
            write_batch(&mut store, &vec![([3; 40], Some(vec![index]))]).unwrap();
            file.lock_state().bad_sectors.remove(&0);
            let intact_file = FaultyFile::from_bytes(file.lock_state().durable_bytes.clone());
            assert_eq!(open_store(&intact_file).1[&[3; 40]], [index], "mask {mask:b}");
        }
    }
}

/// Both records are unreadable at the start. Then one is readable, and the next reads as zeros.
#[test]
fn zeros_are_not_erased_with_the_record_before_them() {
    let file = FaultyFile::default();
    let (mut store, mut expected, _) = open_store(&file);
    let batch = (0..2).map(|index| ([index; 40], Some(vec![index; 4000]))).collect();
    write_batch(&mut store, &batch).unwrap();
    apply_batch(&mut expected, &batch);
    let [first_sectors, second_sectors] = [0, 1].map(|index| list_record_sectors(&store, index));
    file.lock_state().bad_sectors = &first_sectors | &second_sectors;
    let mut store = open_store(&file).0;
    write_batch(&mut store, &batch[..1].to_vec()).unwrap();
    file.lock_state().bad_sectors.clear();
    file.lock_state().zeroed_sectors = second_sectors;
    assert_eq!(erase_superseded_damage(&mut store), [Content::Unidentified]);
    file.lock_state().zeroed_sectors.clear();
    assert!(open_store(&file).1 == expected);
}

/// The kernel writes a whole page, and release 0.1.0 stored records in the first one.
#[test]
fn first_page_that_reads_as_zeros_is_not_written() {
    let bytes = encode_densely_packed_file(&Values::from([([0; 40], vec![1; 3000])]));
    let file = FaultyFile::from_bytes(bytes.clone());
    file.lock_state().zeroed_sectors = (0..8).collect();
    write_batch(&mut open_store(&file).0, &vec![([9; 40], Some(vec![1; 700]))]).unwrap();
    assert!(file.lock_state().durable_bytes.starts_with(&bytes));
}

/// Zeros count as damage, so an intact file must have none.
#[test]
fn large_batches_leave_no_zeros() {
    let (file, mut store, _) = create_populated_store();
    write_batch(&mut store, &generate_large_batch(&mut StdRng::seed_from_u64(1))).unwrap();
    assert_eq!(Vec::from_iter(open_store(&file).0.zeroed_space.list_extents()), []);
}
