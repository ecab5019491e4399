//! The memory of key entries. The test measures its process, so it has an executable of its own.
#![cfg(target_os = "linux")]

mod memory;

use keymend_crypto::Scheme;
use keymend_protocol::key::{KeyEntry, PackedEntry};
use keymend_sim::Cluster;

use self::memory::read_resident_kib;

const ENTRY_COUNT: usize = 50_000;
/// The dealings of one window, whose entries are unpacked together. It exceeds a thread's cache.
const BATCH_SIZE: usize = 256;

/// A node loads its entries on other threads than the one that replaces them in a refresh.
#[test]
fn replacement_of_all_entries_on_another_thread_needs_no_further_memory() {
    let mut cluster = Cluster::with_node_count(5);
    let key = cluster.create_key(Scheme::Ed25519);
    cluster.wait_until_settled(&key);
    let entry = cluster.get_stored_entry(key.record.holders[0], key.record.key_id).unwrap().clone();

    let initial_kib = read_resident_kib();
    let load_entries = || Vec::from_iter((0..ENTRY_COUNT).map(|_| PackedEntry::new(&entry)));
    let mut entries = std::thread::scope(|scope| scope.spawn(load_entries).join().unwrap());
    let loaded_kib = read_resident_kib() - initial_kib;
    // The last entry stays, as the store's index would. It keeps the allocator from trimming its heap.
    for batch in entries[..ENTRY_COUNT - 1].chunks_mut(BATCH_SIZE) {
        batch.fill(PackedEntry::from(KeyEntry::default()));
        batch.fill_with(|| PackedEntry::new(&entry));
    }
    let refreshed_kib = read_resident_kib().saturating_sub(initial_kib);

    assert!(loaded_kib > ENTRY_COUNT / 2, "the entries take only {loaded_kib} KiB");
    assert!(refreshed_kib < loaded_kib * 5 / 4, "{loaded_kib} KiB grew to {refreshed_kib} KiB");
    assert!(entries.iter().all(|packed| packed.unpack_entry().encode() == entry.encode()));
}
