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
        if store.sync_erasures().is_ok() {
            assert_erased(&file, &store);
        }
        let values = open_store(&file.simulate_torn_physical_sectors(&mut rng)).1;
        assert_eq!(values.len(), 1, "first_failure {first_failure}");
    }
}

/// D1: a record that cannot be read cannot be relocated, whether the start or a write finds that.
#[test]
fn torn_erasure_damages_no_unreadable_record_in_its_page() {
    let mut rng = StdRng::seed_from_u64(9);
    for is_found_at_start in [true, false] {
        let (file, mut store, mut expected) = create_populated_store();
        file.lock_state().bad_sectors = list_record_sectors(&store, 1);
        if is_found_at_start {
            store = open_store(&file).0;
        }
        let batch = vec![([0; 40], Some(vec![7; 416])), ([2; 40], None)];
        write_batch(&mut store, &batch).unwrap();
        apply_batch(&mut expected, &batch);
        for _ in 0..20 {
            let actual = open_store(&file.simulate_torn_physical_sectors(&mut rng)).1;
            assert!(actual == expected, "is_found_at_start {is_found_at_start}");
        }
        // V5: the deferred erasures follow the replacement of the unreadable record.
        file.lock_state().bad_sectors.clear();
        write_batch(&mut store, &vec![([1; 40], Some(vec![8; 928]))]).unwrap();
        erase_superseded_damage(&mut store);
        assert_erased(&file, &store);
    }
}

/// D1, V5: a power loss undoes the erasure of the first write, and the second one is unreadable.
#[test]
fn erasure_of_damage_keeps_a_record_that_is_newer_than_the_loaded_one() {
    let [old_value, new_value] = [1, 2].map(|byte| Some(vec![byte; 900]));
    for [first_value, second_value] in
        [[&old_value, &new_value], [&old_value, &None], [&None, &new_value]]
    {
        let (file, mut store, mut expected) = create_populated_store();
        write_batch(&mut store, &vec![([0; 40], first_value.clone())]).unwrap();
        let batch = vec![([0; 40], second_value.clone())];
        write_batch(&mut store, &batch).unwrap();
        apply_batch(&mut expected, &batch);
        let current_extent = store.index.get(&[0; 40]).map(|entry| entry.extent);
        let extent = current_extent.or(store.tombstones.keys().next().copied()).unwrap();

        let file = FaultyFile::from_bytes(file.lock_state().durable_bytes.clone());
        file.lock_state().bad_sectors.insert(extent.first_block as usize);
        let mut store = open_store(&file).0;
        file.lock_state().bad_sectors.clear();
        erase_superseded_damage(&mut store);
        assert!(open_store(&file).1 == expected);
    }
}

/// D1, R7, V5: once every page is readable again, each key has its last acknowledged value or that
/// of a later failed batch, and no other value remains.
#[test]
fn random_faults_lose_no_acknowledged_value_and_restore_no_replaced_one() {
    (0..1000).for_each(|seed| run_random_faults(seed, 0.2, PAGE_SECTOR_COUNT));
    (1000..4000).for_each(|seed| run_random_faults(seed, 0.7, 1));
}

/// `hidden_sector_count` is the number of unreadable sectors at the start of a faulty page.
fn run_random_faults(seed: u64, page_fault_probability: f64, hidden_sector_count: usize) {
    println!("seed {seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let mut values = Values::new();
    if seed % 2 == 1 {
        values.extend((0..12).map(|index| ([index; 40], vec![index; rng.random_range(0..1600)])));
    }
    let mut file = FaultyFile::from_bytes(encode_densely_packed_file(&values));
    let mut allowed_values: BTreeMap<_, _> =
        (0..12).map(|index| ([index; 40], vec![values.get(&[index; 40]).cloned()])).collect();
    for _ in 0..5 {
        let hidden_pages: Vec<_> =
            (0..16).filter(|_| rng.random_bool(page_fault_probability)).collect();
        if rng.random_bool(0.5) {
            file.lock_state().bad_sectors.extend(
                hidden_pages
                    .into_iter()
                    .flat_map(|page| list_page_sectors(page).take(hidden_sector_count)),
            );
            let sector_count = file.get_length().unwrap() as usize / BLOCK_SIZE;
            file.lock_state().bad_sectors.split_off(&sector_count);
        }
        let (first_failure, is_failure_fatal) = (rng.random_range(1..40), rng.random_bool(0.7));
        let failure_count = if is_failure_fatal { 1 << 30 } else { rng.random_range(1..4) };
        file.lock_state().failing_operations = first_failure..first_failure + failure_count;
        file.lock_state().is_failure_fatal = is_failure_fatal;
        let mut store = open_store(&file).0;
        for _ in 0..rng.random_range(0..12) {
            match rng.random_range(0..8) {
                0 => file.lock_state().bad_sectors.clear(),
                1 => drop(release_superseded_damage(&mut store)),
                2 => drop(store.sync_erasures()),
                3 => drop(scrub_file(&mut store, 64 * 1024)),
                _ => {
                    let batch = generate_batch(&mut rng);
                    let is_acknowledged = write_batch(&mut store, &batch).is_ok();
                    for (key, value) in batch {
                        let allowed = allowed_values.get_mut(&key).unwrap();
                        allowed.retain(|_| !is_acknowledged);
                        allowed.push(value);
                    }
                }
            }
        }
        file = match rng.random_range(0..3) {
            0 => file.simulate_restart(),
            1 => file.simulate_torn_physical_sectors(&mut rng),
            _ => file.simulate_power_loss(&mut rng),
        };
    }
    file.lock_state().bad_sectors.clear();
    let (mut store, values, _) = open_store(&file);
    for (key, allowed) in allowed_values {
        let actual = values.get(&key).cloned();
        assert!(allowed.contains(&actual), "seed {seed}: key {} has an unexpected value", key[0]);
    }
    // `ShareStore::open` would repair the file header.
    file.write_bytes(0, &[0; BLOCK_SIZE]).unwrap();
    file.sync_writes().unwrap();
    erase_all_damage(&mut store);
    assert_erased(&file, &store);
}
