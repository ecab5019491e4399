//! Crashes, torn writes, full disks and corruption, on a simulated file.

mod combined_faults;
mod hidden_records;
mod torn_writes;

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zeroize::Zeroizing;

use super::evidence::{Content, Evidence};
use super::extent::{BLOCK_SIZE, FREE_BLOCK, get_block_offset};
use super::length::detect_truncation;
use super::parallel_scan::ParallelScan;
use super::record::RecordHeader;
use super::sequence::RESERVATION_LENGTH;
use super::slot_file::SlotFile;
use super::{RecordKey, WriteOperation};
use crate::cipher::Cipher;
use crate::faulty_file::FaultyFile;
use crate::file::StorageFile;
use crate::header::HEADER_LENGTH;

type Values = BTreeMap<RecordKey, Vec<u8>>;
/// Pairs each key with its new value, or with `None` for a deletion.
type Batch = Vec<(RecordKey, Option<Vec<u8>>)>;

fn create_scan(thread_count: usize, segment_page_count: u32) -> ParallelScan<'static, Vec<u8>> {
    ParallelScan {
        thread_count: thread_count.try_into().unwrap(),
        segment_page_count: segment_page_count.try_into().unwrap(),
        decode_value: &|_, value| value.to_vec(),
    }
}

/// Returns the store, its values and the number of damaged records.
fn try_open_store(file: &FaultyFile) -> std::io::Result<(SlotFile, Values, usize)> {
    let mut store = SlotFile::new(Box::new(file.clone()), Cipher::new(Zeroizing::new([9; 32])));
    // Segments of 2 pages put boundaries into every test.
    let (records, damaged_count) = store.load_records(&create_scan(1, 2))?;
    store.file.sync_writes()?;
    let values = Values::from_iter(records.iter().cloned());
    assert_eq!(values.len(), records.len());
    // A node does this too, and ignores a disk that refuses writes.
    let _ = store.sync_erasures();
    Ok((store, values, damaged_count))
}

/// Schedules the erasure of the damage that the loaded and the deleted keys supersede, as a node
/// does after its recovery. Returns what is retained.
fn release_superseded_damage(store: &mut SlotFile) -> Vec<Evidence> {
    let deleted_keys = store.tombstones.values().map(|header| header.key);
    let replaced_keys = store.index.keys().copied().chain(deleted_keys).collect();
    let mut evidence = store.examine_quarantine().unwrap();
    store.release_evidence(evidence.extract_if(.., |item| item.is_superseded(&replaced_keys)));
    evidence
}

/// Returns the content of what is retained.
fn erase_superseded_damage(store: &mut SlotFile) -> Vec<Content> {
    let evidence = release_superseded_damage(store);
    store.sync_erasures().unwrap();
    evidence.iter().map(|item| item.content).collect()
}

/// Schedules the erasure of all damage, as the operator's command does.
fn release_all_damage(store: &mut SlotFile) {
    let evidence = store.examine_quarantine().unwrap();
    store.release_evidence(evidence);
    store.release_zeros();
}

fn erase_all_damage(store: &mut SlotFile) {
    release_all_damage(store);
    store.sync_erasures().unwrap();
}

fn list_record_sectors(store: &SlotFile, key_byte: u8) -> BTreeSet<usize> {
    store.index[&[key_byte; 40]].extent.get_blocks().map(|block| block as usize).collect()
}

fn open_store(file: &FaultyFile) -> (SlotFile, Values, usize) {
    try_open_store(file).unwrap()
}

fn write_batch(store: &mut SlotFile, batch: &Batch) -> std::io::Result<()> {
    let operations = batch.iter().map(|(key, value)| match value {
        Some(value) => WriteOperation::Put { key: *key, value },
        None => WriteOperation::Delete { key: *key },
    });
    store.write_batch(&operations.collect::<Vec<_>>())
}

fn apply_batch(values: &mut Values, batch: &Batch) {
    for (key, value) in batch {
        match value {
            Some(value) => values.insert(*key, value.clone()),
            None => values.remove(key),
        };
    }
}

/// Generates up to 4 operations on 5 keys, so that overwrites and repeated keys are frequent.
fn generate_batch(rng: &mut StdRng) -> Batch {
    let operation_count = rng.random_range(0..=4);
    let generate_operation = |_| {
        let key = [rng.random_range(0..5); 40];
        let value = vec![rng.random(); rng.random_range(0..1600)];
        (key, rng.random_bool(0.7).then_some(value))
    };
    (0..operation_count).map(generate_operation).collect()
}

/// Returns a store whose records span 1 to 3 blocks, and their values.
fn create_populated_store() -> (FaultyFile, SlotFile, Values) {
    let file = FaultyFile::from_bytes(super::encode_first_page(&[0; HEADER_LENGTH], 4096));
    let (mut store, mut values, _) = open_store(&file);
    let lengths = (0..).zip([416, 928, 1440, 416]);
    let batch = lengths.map(|(index, length)| ([index; 40], Some(vec![index; length]))).collect();
    write_batch(&mut store, &batch).unwrap();
    apply_batch(&mut values, &batch);
    (file, store, values)
}

/// Returns a file as release 0.1.0 wrote it.
fn encode_densely_packed_file(values: &Values) -> Vec<u8> {
    let mut bytes = vec![0; BLOCK_SIZE];
    for (sequence, (key, value)) in (0..).zip(values) {
        let header = RecordHeader::new(*key, sequence, Some(value));
        header.append_record(&Cipher::new(Zeroizing::new([9; 32])), value, &mut bytes);
    }
    bytes
}

fn scrub_file(store: &mut SlotFile, slice_length: usize) -> Vec<RecordKey> {
    let mut damaged_keys = Vec::new();
    for _ in 0..store.block_count {
        let report = store.scrub_slice(slice_length).unwrap();
        damaged_keys.extend(report.damaged_keys);
        if report.is_pass_complete {
            return damaged_keys;
        }
    }
    panic!("the scrub pass did not complete");
}

/// V5: asserts that the device holds nothing but the current records.
#[track_caller]
fn assert_erased(file: &FaultyFile, store: &SlotFile) {
    let mut bytes = file.lock_state().durable_bytes.clone();
    bytes.iter_mut().skip(HEADER_LENGTH).take(2 * RESERVATION_LENGTH).for_each(|byte| *byte = 0);
    for entry in store.index.values() {
        let [start, end] =
            [entry.extent.first_block, entry.extent.get_end_block()].map(get_block_offset);
        bytes[start as usize..end as usize].fill(0);
    }
    let block = bytes
        .chunks(BLOCK_SIZE)
        .position(|block| block != FREE_BLOCK && block != &[0; BLOCK_SIZE][..block.len()]);
    assert_eq!(block, None, "obsolete bytes remain; deferred: {:?}", store.deferred_erasures);
}

/// Asserts that each key has its acknowledged value or its value after one of `failed_batches`.
#[track_caller]
fn assert_atomic(actual: &Values, acknowledged: &Values, failed_batches: &[Batch], context: &str) {
    let mut candidates = vec![acknowledged.clone(); failed_batches.len() + 1];
    candidates
        .iter_mut()
        .zip(failed_batches)
        .for_each(|(values, batch)| apply_batch(values, batch));
    for key in actual.keys().chain(acknowledged.keys()) {
        let is_allowed = candidates.iter().any(|values| values.get(key) == actual.get(key));
        assert!(is_allowed, "{context}: key {} has an unexpected value", key[0]);
    }
}

/// Runs a seeded workload once per fault position. `check_batch` receives the file, the
/// acknowledged values and the failed batches since the last success; it returns false to stop.
fn run_fault_positions(
    failure_length: usize,
    is_failure_fatal: bool,
    mut check_batch: impl FnMut(&FaultyFile, &Values, &[Batch], &str) -> bool,
) {
    for seed in 0..8 {
        for first_failure in 1.. {
            let mut rng = StdRng::seed_from_u64(seed);
            // A small preallocated file keeps the test quick and still has to grow for some seeds.
            let file =
                FaultyFile::from_bytes([vec![0; BLOCK_SIZE], FREE_BLOCK.repeat(15)].concat());
            let (mut store, mut values, _) = open_store(&file);
            file.lock_state().failing_operations = first_failure..first_failure + failure_length;
            file.lock_state().is_failure_fatal = is_failure_fatal;
            let mut failed_batches = Vec::new();
            for _ in 0..12 {
                let batch = generate_batch(&mut rng);
                if write_batch(&mut store, &batch).is_ok() {
                    apply_batch(&mut values, &batch);
                    failed_batches.clear();
                } else {
                    failed_batches.push(batch);
                }
                let context = format!("seed {seed}, first_failure {first_failure}");
                let has_failed = file.lock_state().operation_count > first_failure;
                if has_failed && !check_batch(&file, &values, &failed_batches, &context) {
                    break;
                }
            }
            if file.lock_state().operation_count <= first_failure {
                assert!(first_failure > 20, "the workload has too few operations");
                break;
            }
            if !is_failure_fatal {
                file.lock_state().failing_operations = 0..0;
                store.sync_erasures().unwrap();
                assert_erased(&file, &store);
                assert_eq!(open_store(&file.simulate_power_loss(&mut rng)).1, values);
            }
        }
    }
}

/// V5: opening completes the erasures that the power loss interrupted.
#[test]
fn power_loss_at_every_operation_keeps_old_or_new_values() {
    let mut rng = StdRng::seed_from_u64(1);
    run_fault_positions(1 << 30, true, |file, acknowledged, failed_batches, context| {
        for _ in 0..16 {
            let file = file.simulate_power_loss(&mut rng);
            let (mut store, values, _) = open_store(&file);
            assert_atomic(&values, acknowledged, failed_batches, context);
            erase_all_damage(&mut store);
            assert_erased(&file, &store);
        }
        false
    });
}

/// R7: no write shares a physical sector with an acknowledged record.
#[test]
fn torn_physical_sector_damages_no_acknowledged_record() {
    let mut rng = StdRng::seed_from_u64(5);
    run_fault_positions(1 << 30, true, |file, acknowledged, failed_batches, context| {
        for first_failure in 1..6 {
            let file = file.simulate_torn_physical_sectors(&mut rng);
            // A second power loss interrupts the erasures of the next start.
            file.lock_state().failing_operations = first_failure..usize::MAX;
            file.lock_state().is_failure_fatal = true;
            let (mut store, values, _) = open_store(&file);
            assert_atomic(&values, acknowledged, failed_batches, context);
            release_all_damage(&mut store);
            let _ = store.sync_erasures();
            let file = file.simulate_torn_physical_sectors(&mut rng);
            assert!(open_store(&file).1 == values, "{context}");
        }
        false
    });
}

/// R7: release 0.1.0 packed records across the boundaries of physical sectors.
#[test]
fn torn_physical_sector_damages_no_record_of_a_densely_packed_file() {
    let mut rng = StdRng::seed_from_u64(6);
    let values: Values = (0..20).map(|index| ([index; 40], vec![index; 900])).collect();
    let bytes = encode_densely_packed_file(&values);
    let batch = vec![([7; 40], Some(vec![1; 900])), ([15; 40], None)];
    for first_failure in (1..12).cycle().take(110) {
        let file = FaultyFile::from_bytes(bytes.clone());
        let (mut store, mut acknowledged, _) = open_store(&file);
        assert!(acknowledged == values);
        file.lock_state().failing_operations = first_failure..usize::MAX;
        file.lock_state().is_failure_fatal = true;
        if write_batch(&mut store, &batch).is_ok() {
            apply_batch(&mut acknowledged, &batch);
        }
        if store.sync_erasures().is_ok() {
            assert_erased(&file, &store);
        }
        let actual = open_store(&file.simulate_torn_physical_sectors(&mut rng)).1;
        let context = format!("first_failure {first_failure}");
        assert_atomic(&actual, &acknowledged, std::slice::from_ref(&batch), &context);
    }
}

/// V5
#[test]
fn tombstone_in_the_page_of_a_current_record_is_erased() {
    let expected = Values::from([([0; 40], vec![1; 900])]);
    let mut bytes = encode_densely_packed_file(&expected);
    RecordHeader::new([1; 40], 1, None).append_record(
        &Cipher::new(Zeroizing::new([9; 32])),
        &[],
        &mut bytes,
    );
    let file = FaultyFile::from_bytes(bytes);
    let (store, values, _) = open_store(&file);
    assert!(values == expected);
    assert_erased(&file, &store);
}

/// A small batch writes each record once, into zeros that the growth of the file has written.
#[test]
fn rebuild_and_refresh_need_little_more_space_and_writes_than_their_records() {
    const RECORD_COUNT: usize = 6250;
    const RECORD_SIZE: usize = 1024;
    let file = FaultyFile::default();
    let mut store = open_store(&file).0;
    let mut rng = StdRng::seed_from_u64(7);
    let mut records: Batch =
        (0..RECORD_COUNT).map(|_| (rng.random(), Some(vec![1; 900]))).collect();
    let mut write_records = |records: &Batch| {
        records.chunks(25).for_each(|batch| write_batch(&mut store, &batch.to_vec()).unwrap());
        let written_byte_count = std::mem::take(&mut file.lock_state().written_byte_count);
        [file.get_length().unwrap() as usize, written_byte_count]
            .map(|byte_count| byte_count as f64 / (RECORD_COUNT * RECORD_SIZE) as f64)
    };
    let [size, writes] = write_records(&records);
    println!("rebuild: size {size:.2}, writes {writes:.2}");
    assert!(size < 1.35 && writes < 2.35, "rebuild: size {size}, writes {writes}");
    records.sort();
    let [size, writes] = write_records(&records);
    println!("refresh: size {size:.2}, writes {writes:.2}");
    assert!(size < 1.35 && writes < 8.5, "refresh: size {size}, writes {writes}");
}

fn generate_large_batch(rng: &mut StdRng) -> Batch {
    (0..512).map(|_| (rng.random(), Some(vec![rng.random(); 900]))).collect()
}

#[test]
fn large_batch_and_its_growth_each_write_a_block_once_and_sync_once() {
    let mut rng = StdRng::seed_from_u64(10);
    let file = FaultyFile::default();
    let (mut store, mut expected, _) = open_store(&file);
    file.lock_state().sync_count = 0;
    for batch_count in 1..=4 {
        let batch = generate_large_batch(&mut rng);
        write_batch(&mut store, &batch).unwrap();
        apply_batch(&mut expected, &batch);
        let state = file.lock_state();
        assert_eq!(
            (state.written_byte_count, state.sync_count),
            (2 * expected.len() * 1024, 2 * batch_count)
        );
    }
    assert!(open_store(&file.simulate_power_loss(&mut rng)).1 == expected);
}

/// V5: the chunks that a failed batch has written are erased.
#[test]
fn failure_at_every_operation_of_a_large_batch_keeps_only_acknowledged_values() {
    let mut rng = StdRng::seed_from_u64(11);
    for failure_index in 0.. {
        let (file, mut store, mut expected) = create_populated_store();
        let first_failure = file.lock_state().operation_count + failure_index;
        file.lock_state().failing_operations = first_failure..first_failure + 1;
        let batch = generate_large_batch(&mut rng);
        if write_batch(&mut store, &batch).is_ok() {
            apply_batch(&mut expected, &batch);
        }
        if file.lock_state().operation_count <= first_failure {
            assert!(failure_index >= 5, "the batch has too few operations");
            break;
        }
        store.sync_erasures().unwrap();
        assert_erased(&file, &store);
        assert!(open_store(&file.simulate_power_loss(&mut rng)).1 == expected, "{failure_index}");
    }
}

#[test]
fn power_loss_during_or_after_recovery_from_a_kill_keeps_loaded_values() {
    let mut rng = StdRng::seed_from_u64(2);
    run_fault_positions(1 << 30, true, |file, acknowledged, failed_batches, context| {
        for first_failure in (0..8).cycle().take(32) {
            let file = file.simulate_restart();
            file.lock_state().failing_operations = first_failure..usize::MAX;
            file.lock_state().is_failure_fatal = true;
            let result = try_open_store(&file);
            let values = open_store(&file.simulate_power_loss(&mut rng)).1;
            assert_atomic(&values, acknowledged, failed_batches, context);
            assert!(
                result.ok().is_none_or(|(_, loaded_values, _)| loaded_values == values),
                "{context}"
            );
        }
        false
    });
}

#[test]
fn full_disk_at_every_operation_loses_nothing_and_later_batches_succeed() {
    let mut rng = StdRng::seed_from_u64(3);
    for failure_length in [1, 2, 5] {
        run_fault_positions(
            failure_length,
            false,
            |file, acknowledged, failed_batches, context| {
                let restarted_file = file.simulate_restart();
                open_store(&restarted_file);
                for file in [file, &restarted_file] {
                    let values = open_store(&file.simulate_power_loss(&mut rng)).1;
                    assert_atomic(&values, acknowledged, failed_batches, context);
                }
                true
            },
        );
    }
}

#[test]
fn open_ignores_a_cached_record_that_a_failed_sync_discarded() {
    let (file, mut store, expected) = create_populated_store();
    let failed_file = FaultyFile::from_bytes(file.lock_state().durable_bytes.clone());
    write_batch(&mut store, &vec![([0; 40], Some(vec![1]))]).unwrap();
    // The process was killed after the failed sync, before it zeroed the new record.
    failed_file.lock_state().cached_bytes = file.lock_state().durable_bytes.clone();

    assert_eq!(open_store(&failed_file).1, expected);
    let durable_bytes = failed_file.lock_state().durable_bytes.clone();
    assert_eq!(open_store(&FaultyFile::from_bytes(durable_bytes)).1, expected);
}

/// D1, V5: the remains of a damaged record are erased, but only once its key is replaced, or on command.
#[test]
fn corruption_at_every_offset_loses_only_its_record() {
    let (file, store, values) = create_populated_store();
    let bytes = file.lock_state().durable_bytes[..16 * BLOCK_SIZE].to_vec();
    for offset in BLOCK_SIZE..bytes.len() {
        let block = (offset / BLOCK_SIZE) as u32;
        let mut expected = values.clone();
        expected.retain(|key, _| {
            let extent = store.index[key].extent;
            !(extent.first_block..extent.get_end_block()).contains(&block)
        });
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[offset] ^= 1 << (offset % 8);

        let file = FaultyFile::from_bytes(damaged_bytes.clone());
        let (mut store, actual, damaged_count) = open_store(&file);
        assert_eq!((&actual, damaged_count), (&expected, 1), "offset {offset}");
        scrub_file(&mut store, 4096);
        erase_superseded_damage(&mut store);
        assert!(file.lock_state().durable_bytes == damaged_bytes, "offset {offset}");
        erase_all_damage(&mut store);
        assert_erased(&file, &store);

        let file = FaultyFile::from_bytes(bytes.clone());
        let mut store = open_store(&file).0;
        file.lock_state().durable_bytes = damaged_bytes;
        let lost_keys: Vec<_> =
            values.keys().filter(|key| !expected.contains_key(*key)).copied().collect();
        assert_eq!(scrub_file(&mut store, offset % 2000), lost_keys, "offset {offset}");
        let batch = lost_keys.iter().map(|key| (*key, Some(values[key].clone()))).collect();
        write_batch(&mut store, &batch).unwrap();
        store.sync_erasures().unwrap();
        assert_erased(&file, &store);
        assert_eq!(open_store(&file).1, values);
    }
}

/// D1, V5
#[test]
fn replacement_of_a_key_erases_only_its_own_damaged_record() {
    let file = FaultyFile::default();
    let (mut store, mut expected, _) = open_store(&file);
    let batch = (0..3).map(|index| ([index; 40], Some(vec![index; 4000]))).collect();
    write_batch(&mut store, &batch).unwrap();
    apply_batch(&mut expected, &batch);
    // Key 2 loses its magic number, and follows the record that is erased.
    let flip_bit = |(key_byte, offset): (u8, u64)| {
        let start = get_block_offset(store.index[&[key_byte; 40]].extent.first_block);
        file.lock_state().durable_bytes[(start + offset) as usize] ^= 1;
    };
    [(0, 200), (1, 200), (2, 0)].into_iter().for_each(flip_bit);

    let mut damaged_store = open_store(&file).0;
    write_batch(&mut damaged_store, &batch[1..2].to_vec()).unwrap();
    let retained = erase_superseded_damage(&mut damaged_store);
    assert_eq!(retained, [Content::Record([0; 40]), Content::Unidentified]);
    [(0, 200), (2, 0)].into_iter().for_each(flip_bit);
    let (store, values, _) = open_store(&file);
    assert!(values == expected);
    assert_erased(&file, &store);
}

#[test]
fn truncation_at_every_length_keeps_the_complete_records() {
    let (file, store, values) = create_populated_store();
    for length in 0..16 * BLOCK_SIZE {
        let bytes = file.lock_state().durable_bytes[..length].to_vec();
        let actual = open_store(&FaultyFile::from_bytes(bytes)).1;
        for (key, entry) in store.index.iter() {
            let is_complete = get_block_offset(entry.extent.get_end_block()) <= length as u64;
            // A cut record survives if the removed bytes happened to be zeros.
            assert!(
                actual.get(key).map_or(!is_complete, |value| *value == values[key]),
                "{length}"
            );
        }
    }
}

/// D1: the batch makes the file grow.
#[test]
fn truncation_is_detected_after_any_failed_operation_and_a_power_loss_is_none() {
    let mut rng = StdRng::seed_from_u64(12);
    for (failure_index, is_failure_fatal) in
        (0..20).flat_map(|index| [(index, false), (index, true)])
    {
        let (file, mut store, _) = create_populated_store();
        let first_failure = file.lock_state().operation_count + failure_index;
        let failure_count = if is_failure_fatal { 1 << 30 } else { 1 };
        file.lock_state().failing_operations = first_failure..first_failure + failure_count;
        file.lock_state().is_failure_fatal = is_failure_fatal;
        let batch = generate_large_batch(&mut rng);
        let is_acknowledged = (0..2).any(|_| write_batch(&mut store, &batch).is_ok());
        assert!(is_acknowledged || (is_failure_fatal && failure_index < 19));
        let file = file.simulate_sector_loss(&mut rng, 0.0);
        assert_eq!(detect_truncation(&file), Some(false), "failure_index {failure_index}");
        if is_acknowledged {
            let last_block = store.current_extents.last().unwrap().first_block;
            file.truncate_to(get_block_offset(last_block - last_block % 8)).unwrap();
            assert_eq!(detect_truncation(&file), Some(true), "failure_index {failure_index}");
        }
    }
}

#[test]
fn bad_sector_loses_only_its_record() {
    let (file, mut store, mut expected) = create_populated_store();
    file.lock_state().bad_sectors.insert(store.index[&[1; 40]].extent.first_block as usize);
    assert_eq!(scrub_file(&mut store, 4096), [[1; 40]]);
    expected.remove(&[1; 40]);
    let (_, actual, damaged_count) = open_store(&file);
    assert_eq!((actual, damaged_count), (expected, 1));
}

/// The kernel reads a page before it writes a part of it, so only a whole page can replace it.
#[test]
fn page_that_becomes_unreadable_stops_no_later_write() {
    for has_zeroed_neighbor in [false, true] {
        let file = FaultyFile::default();
        let mut store = open_store(&file).0;
        let batch = vec![([0; 40], Some(vec![1; 700]))];
        write_batch(&mut store, &batch).unwrap();
        let first_sector = store.index[&[0; 40]].extent.first_block as usize;
        file.lock_state().zeroed_sectors.extend(has_zeroed_neighbor.then_some(first_sector + 7));
        let mut store = open_store(&file).0;
        file.lock_state().bad_sectors = (first_sector..first_sector + 8).collect();
        for _ in 0..3 {
            write_batch(&mut store, &batch).unwrap();
            store.sync_erasures().unwrap();
        }
        assert_eq!(store.deferred_erasures.len(), usize::from(has_zeroed_neighbor));
        file.lock_state().bad_sectors.clear();
        write_batch(&mut store, &batch).unwrap();
        store.sync_erasures().unwrap();
        assert_erased(&file, &store);
    }
}

/// D1
#[test]
fn any_number_of_read_errors_hides_only_the_affected_records_until_they_end() {
    let file = FaultyFile::default();
    let (mut store, mut expected, _) = open_store(&file);
    let batch = (0..=255).map(|index| ([index; 40], Some(vec![index; 1400]))).collect();
    write_batch(&mut store, &batch).unwrap();
    apply_batch(&mut expected, &batch);
    file.lock_state().bad_sectors = (100..500).collect();
    let is_readable = |key_byte: &u8| {
        list_record_sectors(&store, *key_byte).is_disjoint(&file.lock_state().bad_sectors)
    };
    let readable_count = (0..=255).filter(is_readable).count();

    let (mut store, values, _) = open_store(&file);
    assert_eq!(values.len(), readable_count);
    let batch = values.into_iter().map(|(key, value)| (key, Some(value))).collect();
    write_batch(&mut store, &batch).unwrap();
    scrub_file(&mut store, 4096);
    assert!(erase_superseded_damage(&mut store).contains(&Content::Unidentified));
    assert_eq!(store.quarantine.range(100..500).count(), 400);
    file.lock_state().bad_sectors.clear();
    assert_eq!(
        erase_superseded_damage(&mut store),
        vec![Content::UnloadedRecord; 256 - readable_count]
    );
    assert!(open_store(&file).1 == expected);
}

/// V5: each start reads none of the earlier records, so it cannot know their sequence numbers.
#[test]
fn record_that_becomes_readable_again_undoes_no_later_write() {
    for last_value in [Some(vec![8; 700]), None] {
        let (file, mut store, mut expected) = create_populated_store();
        for value in [Some(vec![6; 700]), Some(vec![7; 700]), last_value] {
            let hidden_keys = store.index.keys().map(|key| key[0]);
            let sectors: Vec<_> =
                hidden_keys.flat_map(|key_byte| list_record_sectors(&store, key_byte)).collect();
            file.lock_state().bad_sectors.extend(sectors);
            store = open_store(&file).0;
            assert!(store.index.is_empty());
            let batch = vec![([3; 40], value)];
            write_batch(&mut store, &batch).unwrap();
            store.sync_erasures().unwrap();
            apply_batch(&mut expected, &batch);
        }
        file.lock_state().bad_sectors.clear();
        let (store, values, _) = open_store(&file);
        assert!(values == expected);
        assert_erased(&file, &store);
    }
}

/// V5
#[test]
fn replaced_record_is_erased_when_it_becomes_readable_again() {
    let (file, store, _) = create_populated_store();
    file.lock_state().bad_sectors =
        &list_record_sectors(&store, 1) | &list_record_sectors(&store, 2);
    let mut store = open_store(&file).0;
    write_batch(&mut store, &vec![([1; 40], Some(vec![7; 928])), ([2; 40], None)]).unwrap();
    erase_superseded_damage(&mut store);
    file.lock_state().bad_sectors.clear();
    assert_eq!(erase_superseded_damage(&mut store), []);
    assert_erased(&file, &store);
}

/// V5: the scrub repeats an erasure that the device lost.
#[test]
fn scrub_detects_lost_writes() {
    let (file, mut store, values) = create_populated_store();
    let old_bytes = file.lock_state().durable_bytes.clone();
    let batch = vec![([0; 40], Some(vec![5; 416]))];
    // The second write reuses the original extent, which then holds an authentic but old record.
    for _ in 0..2 {
        write_batch(&mut store, &batch).unwrap();
        store.sync_erasures().unwrap();
    }
    write_batch(&mut store, &vec![([2; 40], None)]).unwrap();
    store.sync_erasures().unwrap();
    file.lock_state().durable_bytes = old_bytes;

    // The lost writes include the relocations of keys 1 and 3.
    let damaged_keys = scrub_file(&mut store, 4096);
    assert_eq!(damaged_keys, [[0; 40], [1; 40], [3; 40]]);
    let batch = damaged_keys.iter().map(|key| (*key, Some(values[key].clone()))).collect();
    write_batch(&mut store, &batch).unwrap();
    store.sync_erasures().unwrap();
    assert_erased(&file, &store);
}

#[test]
fn overwrites_sync_once_and_reuse_space() {
    let (file, mut store, _) = create_populated_store();
    let (length, sync_count) = (file.get_length().unwrap(), file.lock_state().sync_count);
    let mut rng = StdRng::seed_from_u64(4);
    for _ in 0..2000 {
        write_batch(&mut store, &generate_batch(&mut rng)).unwrap();
        assert_eq!(store.scrub_slice(1024).unwrap().damaged_keys, [[0; 40]; 0]);
    }
    assert_eq!(file.lock_state().sync_count - sync_count, 2000);
    assert_eq!(file.get_length().unwrap(), length);
    store.sync_erasures().unwrap();
    let operation_count = file.lock_state().operation_count;
    store.sync_erasures().unwrap();
    assert_eq!(file.lock_state().operation_count, operation_count);
}

/// The values span up to 5 pages, so records cross and cover segments. Some blocks are damaged.
#[test]
fn parallel_load_equals_a_sequential_one() {
    let mut rng = StdRng::seed_from_u64(0);
    let file = FaultyFile::default();
    let mut store = try_open_store(&file).unwrap().0;
    for _ in 0..20 {
        let values: Vec<_> = (0..10)
            .map(|_| ([rng.random_range(0..100); 40], vec![7; 20_000 >> rng.random_range(0..8)]))
            .collect();
        let operations = values.iter().map(|(key, value)| WriteOperation::Put { key: *key, value });
        store.write_batch(&Vec::from_iter(operations)).unwrap();
    }
    let mut bytes = file.lock_state().cached_bytes.clone();
    for value in [0, 1].repeat(20) {
        let offset = rng.random_range(1..bytes.len() / BLOCK_SIZE) * BLOCK_SIZE;
        bytes[offset..][..BLOCK_SIZE].fill(value);
    }
    let load_file = |scan| {
        let file = Box::new(FaultyFile::from_bytes(bytes.clone()));
        let mut store = SlotFile::new(file, Cipher::new(Zeroizing::new([9; 32])));
        let loaded = store.load_records(&scan).unwrap();
        let unused = [&store.free_space, &store.zeroed_space]
            .map(|space| Vec::from_iter(space.list_extents()));
        (loaded, unused, store.quarantine, store.current_extents, store.block_count)
    };
    let expected = load_file(create_scan(1, 1 << 20));
    assert!(expected.0.0.len() > 50 && expected.0.1 > 5);
    for (thread_count, segment_page_count) in [(2, 1), (3, 2), (4, 7)] {
        assert!(load_file(create_scan(thread_count, segment_page_count)) == expected);
    }
}
