//! Measures the share store and the audit log on Linux. See `docs/internals/storage.md`.
//!
//! Usage: `benchmark load RECORD_COUNT | create STORE_COUNT | audit`. `TMPDIR` selects the disk.

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use keymend_store::audit::{AuditLog, AuditOptions, CheckpointSigner, verify_log};
use keymend_store::{DataDirectory, RecordKey, SealingKey, ShareStore, WriteOperation};
use tempfile::TempDir;

static VALUE: [u8; 1500] = [7; 1500];

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["load", record_count] => measure_load(record_count.parse()?),
        ["create", store_count] => measure_creation(store_count.parse()?),
        ["audit"] => measure_audit_log(),
        _ => bail!("usage: benchmark load RECORD_COUNT | create STORE_COUNT | audit"),
    }
}

/// Writes 900-byte records in batches of 512, reopens the store, and erases 100 values.
fn measure_load(record_count: u64) -> Result<()> {
    let (_temporary_directory, directory) = create_directory()?;
    let (mut store, _) = ShareStore::open(&directory, |_, _| {})?;
    let initial_memory_kib = read_process_counter("status", "VmRSS:")?;
    let mut latencies = Vec::new();
    for first_index in (0..record_count).step_by(512) {
        let indexes = first_index..record_count.min(first_index + 512);
        latencies.push(time_batch(&mut store, indexes.map(|index| (index, 900)))?);
    }
    let memory_kib = read_process_counter("status", "VmRSS:")? - initial_memory_kib;
    print!("write {:.1?}, ", latencies.iter().sum::<Duration>());
    print!(
        "{}, {} B memory/record, ",
        format_latencies(latencies),
        memory_kib * 1024 / record_count
    );
    drop(store);

    let start = Instant::now();
    let mut loaded_count = 0;
    let (mut store, _) = ShareStore::open(&directory, |_, _| loaded_count += 1)?;
    ensure!(loaded_count == record_count, "loaded {loaded_count} of {record_count} records");
    print!("reopen {:.1?}, {} MB, ", start.elapsed(), store.get_file_size() / 1_000_000);

    time_batch(&mut store, (0..100).map(|index| (index * record_count / 100, 900)))?;
    let start = Instant::now();
    store.sync_erasures()?;
    println!("erase {:.1?}", start.elapsed());
    Ok(())
}

/// Runs one thread per store for 2 s. Each batch advances 8 keys through each of 3 writes.
fn measure_creation(store_count: usize) -> Result<()> {
    let directories: Vec<_> =
        (0..store_count).map(|_| create_directory()).collect::<Result<_>>()?;
    let initial_written_bytes = read_process_counter("io", "write_bytes:")?;
    let start = Instant::now();
    let run_store = |directory| {
        let (mut store, _) = ShareStore::open(directory, |_, _| {})?;
        let mut latencies = Vec::new();
        while start.elapsed() < Duration::from_secs(2) {
            let first_index = latencies.len() as u64 * 8;
            let entries =
                (0..24).map(|offset| (first_index + offset, [1300, 900, 400][offset as usize / 8]));
            latencies.push(time_batch(&mut store, entries)?);
        }
        anyhow::Ok((latencies, start.elapsed()))
    };
    let results: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> =
            directories.iter().map(|(_, directory)| scope.spawn(|| run_store(directory))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("no store panics"))
            .collect::<Result<_>>()
    })?;
    let duration = results.iter().map(|result| result.1).max().context("STORE_COUNT is 0")?;
    let latencies: Vec<_> = results.into_iter().flat_map(|result| result.0).collect();
    let put_count = latencies.len() as u64 * 24;
    let written_bytes = read_process_counter("io", "write_bytes:")? - initial_written_bytes;
    print!("{:.0} puts/s, ", put_count as f64 / duration.as_secs_f64());
    println!("{}, {} B dirtied/put", format_latencies(latencies), written_bytes / put_count);
    Ok(())
}

/// Appends 200-byte events in batches of 100, with a checkpoint per 10,000. Signing is excluded.
fn measure_audit_log() -> Result<()> {
    let directory = TempDir::new()?;
    let signer = CheckpointSigner::new([0; 32], |_| [0; 64]);
    let mut log = AuditLog::open(&directory, AuditOptions::default(), signer)?;
    let events = vec![format!("{{\"detail\":\"{}\"}}", "x".repeat(187)); 100];
    let (mut append_time, mut checkpoint_time) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..50 {
        let start = Instant::now();
        (0..100).try_for_each(|_| log.append_events(&events))?;
        append_time += start.elapsed();
        let start = Instant::now();
        log.write_checkpoint()?;
        checkpoint_time += start.elapsed();
    }
    print!("append {:.1?}/event, checkpoint {:.1?}, ", append_time / 500_000, checkpoint_time / 50);
    let start = Instant::now();
    let event_count = verify_log(&directory, |_, _, _| true)?.event_count;
    println!("verify {:.1?}/event", start.elapsed() / event_count as u32);
    Ok(())
}

fn create_directory() -> Result<(TempDir, DataDirectory)> {
    let path = TempDir::new()?;
    let directory =
        DataDirectory::initialize(&path, [1; 16], 1, &SealingKey::generate(), &[0; 32])?;
    Ok((path, directory))
}

/// Writes one value per (key index, value length) pair.
fn time_batch(
    store: &mut ShareStore,
    entries: impl Iterator<Item = (u64, usize)>,
) -> Result<Duration> {
    let create_put = |(index, length): (u64, usize)| {
        let mut key: RecordKey = [0; 40];
        key[..32].copy_from_slice(blake3::hash(&index.to_le_bytes()).as_bytes());
        WriteOperation::Put { key, value: &VALUE[..length] }
    };
    let operations: Vec<_> = entries.map(create_put).collect();
    let start = Instant::now();
    store.write_batch(&operations)?;
    Ok(start.elapsed())
}

fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    format!("batch p50 {p50:.1?} p99 {p99:.1?} max {max:.1?}")
}

fn read_process_counter(file_name: &str, label: &str) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/self/{file_name}"))?;
    let mut words = text.split_whitespace().skip_while(|word| *word != label);
    Ok(words.nth(1).with_context(|| format!("{file_name} has no {label}"))?.parse()?)
}
