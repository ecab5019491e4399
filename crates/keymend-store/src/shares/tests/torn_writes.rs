//! D1, V5: what a power loss leaves of an erasure needs no operator.

use super::*;

/// Returns the device's bytes before and after the erasure of the second page, and the values.
fn erase_one_page() -> ([Vec<u8>; 2], Values) {
    let (file, mut store, mut values) = create_populated_store();
    let batch = vec![([2; 40], Some(vec![9; 1440]))];
    write_batch(&mut store, &batch).unwrap();
    apply_batch(&mut values, &batch);
    let state = file.lock_state();
    ([state.durable_bytes.clone(), state.cached_bytes.clone()], values)
}

#[test]
fn erasure_of_any_subset_of_sectors_leaves_no_damage() {
    let ([before, after], expected_values) = erase_one_page();
    for mask in 0..256 {
        let mut bytes = before.clone();
        for index in (0..8).filter(|index| mask >> index & 1 == 1) {
            let range = (8 + index) * BLOCK_SIZE..(9 + index) * BLOCK_SIZE;
            bytes[range.clone()].copy_from_slice(&after[range]);
        }
        let file = FaultyFile::from_bytes(bytes);
        let (mut store, values, _) = open_store(&file);
        assert_eq!(values, expected_values);
        assert_eq!(erase_superseded_damage(&mut store), [], "mask {mask:08b}");
        assert_erased(&file, &store);
    }
}

/// The device writes each sector atomically, in any order. Some batches make the file grow.
#[test]
fn power_loss_at_every_operation_of_successive_batches_leaves_no_damage() {
    let mut power_rng = StdRng::seed_from_u64(1);
    for first_failure in 0.. {
        let (file, mut store, _) = create_populated_store();
        let operation_count = file.lock_state().operation_count;
        file.lock_state().failing_operations = operation_count + first_failure..usize::MAX;
        file.lock_state().is_failure_fatal = true;
        let mut rng = StdRng::seed_from_u64(2);
        let mut batches = (0..12).map(|index| {
            if index == 8 { generate_large_batch(&mut rng) } else { generate_batch(&mut rng) }
        });
        if batches.all(|batch| write_batch(&mut store, &batch).is_ok()) {
            break;
        }
        for _ in 0..8 {
            let file = file.simulate_sector_loss(&mut power_rng, 0.0);
            let mut store = open_store(&file).0;
            let retained = erase_superseded_damage(&mut store);
            assert!(!retained.contains(&Content::Unidentified), "first_failure {first_failure}");
        }
    }
}

/// Returns the damage that no loaded key supersedes, after a power loss at each operation of batches
/// whose records have up to 4 pages.
fn list_damage_of_new_and_long_records() -> Vec<Content> {
    let mut retained = Vec::new();
    let mut power_rng = StdRng::seed_from_u64(1);
    for first_failure in 0.. {
        let (file, mut store, _) = create_populated_store();
        let operation_count = file.lock_state().operation_count;
        file.lock_state().failing_operations = operation_count + first_failure..usize::MAX;
        file.lock_state().is_failure_fatal = true;
        let lengths = [[900, 600, 1500], [4500, 100, 9000], [13_000, 5000, 900], [100; 3]];
        let mut batches = lengths.into_iter().map(|lengths| {
            (7..)
                .zip(lengths)
                .map(|(byte, length)| ([byte; 40], Some(vec![byte; length])))
                .collect()
        });
        if batches.all(|batch| write_batch(&mut store, &batch).is_ok())
            && store.sync_erasures().is_ok()
        {
            break;
        }
        for _ in 0..32 {
            let mut store = open_store(&file.simulate_sector_loss(&mut power_rng, 0.0)).0;
            retained.extend(erase_superseded_damage(&mut store));
        }
    }
    retained
}

/// A longer length includes the free blocks after the record, as that of a torn record does.
#[test]
fn record_with_a_misread_length_is_retained() {
    for length in [600, 920, 921, 927, 928] {
        let (file, mut store, _) = create_populated_store();
        write_batch(&mut store, &vec![([7; 40], Some(vec![7; length]))]).unwrap();
        let offset = list_record_sectors(&store, 7).first().unwrap() * BLOCK_SIZE;
        let mut bytes = file.lock_state().durable_bytes.clone();
        bytes[offset + 5] ^= 8;
        let (mut store, ..) = open_store(&FaultyFile::from_bytes(bytes));
        let evidence = store.examine_quarantine().unwrap();
        let contents = Vec::from_iter(evidence.iter().map(|item| item.content));
        assert_eq!(contents, [Content::Record([7; 40])], "length {length}");
    }
}

#[test]
fn full_disk_reuses_the_pages_that_the_previous_batch_has_erased() {
    let file = FaultyFile::from_bytes([vec![0; BLOCK_SIZE], FREE_BLOCK.repeat(15)].concat());
    let mut store = open_store(&file).0;
    let batch = vec![([1; 40], Some(vec![1; 900]))];
    write_batch(&mut store, &batch).unwrap();
    file.lock_state().is_length_fixed = true;
    for _ in 0..5 {
        write_batch(&mut store, &batch).unwrap();
    }
    store.sync_erasures().unwrap();
    assert_erased(&file, &store);
}

#[test]
fn damaged_header_after_the_free_end_of_another_page_is_retained() {
    let (file, mut store, _) = create_populated_store();
    write_batch(&mut store, &vec![([7; 40], Some(vec![7; 928]))]).unwrap();
    let offset = list_record_sectors(&store, 7).first().unwrap() * BLOCK_SIZE;
    let mut bytes = file.lock_state().durable_bytes.clone();
    assert_eq!(bytes[offset - BLOCK_SIZE..offset], FREE_BLOCK);
    bytes[offset] ^= 1;
    let (mut store, ..) = open_store(&FaultyFile::from_bytes(bytes));
    assert_eq!(erase_superseded_damage(&mut store), [Content::Unidentified]);
}

/// D1: none of these shows what it replaces, so the cluster's status warns of it.
#[test]
fn torn_long_record_and_torn_record_of_a_new_key_are_retained() {
    let retained = list_damage_of_new_and_long_records();
    assert!(retained.contains(&Content::Unidentified));
    assert!(retained.iter().any(|item| matches!(item, Content::Record(_))));
}

#[test]
fn page_that_its_erasure_destroys_is_retained_and_loses_no_value() {
    let ([mut bytes, _], expected_values) = erase_one_page();
    bytes[8 * BLOCK_SIZE..16 * BLOCK_SIZE].fill(0xa5);
    let (mut store, values, _) = open_store(&FaultyFile::from_bytes(bytes));
    assert_eq!(values, expected_values);
    assert_eq!(erase_superseded_damage(&mut store), [Content::Unidentified]);
}
