//! Unreadable pages in combination with power losses, failed writes and scrubs.

use super::*;

const PAGE_SECTOR_COUNT: usize = 8;

fn list_page_sectors(page: usize) -> std::ops::Range<usize> {
    page * PAGE_SECTOR_COUNT..(page + 1) * PAGE_SECTOR_COUNT
}

/// R7: the page has free blocks, and a write to only those fails.
#[test]
fn scrub_replaces_an_unreadable_page() {
    for slice_length in [BLOCK_SIZE, 4096, 256 * 1024] {
        let file = FaultyFile::default();
        let (mut store, mut values, _) = open_store(&file);
        let batch = (0..3).map(|index| ([index; 40], Some(vec![index; 900]))).collect();
        write_batch(&mut store, &batch).unwrap();
        apply_batch(&mut values, &batch);
        file.lock_state().bad_sectors.extend(list_page_sectors(1));
        for _ in 0..store.block_count {
            let damaged_keys = store.scrub_slice(slice_length).unwrap().damaged_keys;
            let batch = damaged_keys.iter().map(|key| (*key, Some(values[key].clone()))).collect();
            write_batch(&mut store, &batch).unwrap();
        }
        store.sync_erasures().unwrap();
        assert_erased(&file, &store);
        assert!(open_store(&file).1 == values, "slice_length {slice_length}");
    }
}

/// R7: the scrub finds a nonzero free block in the page of an acknowledged record.
#[test]
fn torn_erasure_of_a_free_block_damages_no_acknowledged_record() {
    let mut rng = StdRng::seed_from_u64(8);
    for first_failure in (0..6).cycle().take(60) {
        let file = FaultyFile::default();
        let (mut store, _, _) = open_store(&file);
        write_batch(&mut store, &vec![([0; 40], Some(vec![1; 900]))]).unwrap();
        file.lock_state().durable_bytes[15 * BLOCK_SIZE] = 1;
        scrub_file(&mut store, 4096);
        let operation_count = file.lock_state().operation_count;
        file.lock_state().failing_operations = operation_count + first_failure..usize::MAX;
        file.lock_state().is_failure_fatal = true;
        let _ = store.sync_erasures();
        let values = open_store(&file.simulate_torn_physical_sectors(&mut rng)).1;
        assert_eq!(values.len(), 1, "first_failure {first_failure}");
    }
}
