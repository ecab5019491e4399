//! The memory of recovery tasks. The test measures its process, so it has an executable of its own.
#![cfg(target_os = "linux")]

mod memory;

use std::sync::LazyLock;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_sim::Cluster;

use self::memory::read_resident_kib;

const KEY_COUNT: usize = 1500;

/// The tests share one measurement, since a concurrent one would distort it.
static KEY_BYTES: LazyLock<usize> = LazyLock::new(measure_unrecoverable_key);

#[test]
fn unrecoverable_key_needs_less_than_three_kib() {
    assert!(*KEY_BYTES < 3072, "{} bytes per key", *KEY_BYTES);
}

#[test]
#[should_panic(expected = "known issue: an unrecoverable key needs more memory than a share")]
fn unrecoverable_key_needs_no_more_memory_than_a_share() {
    assert!(*KEY_BYTES <= 1200, "known issue: an unrecoverable key needs more memory than a share");
}

/// Returns the resident bytes that a replacement needs for each unrecoverable key.
fn measure_unrecoverable_key() -> usize {
    let mut cluster = Cluster::with_node_count(5);
    (0..KEY_COUNT).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    let replaced = [1, 2, 3].map(NodeId);
    // The tasks would reuse the memory of these disks.
    let _disks = replaced.map(|node_id| cluster.snapshot_disk(node_id));
    let initial_kib = read_resident_kib();
    replaced.iter().for_each(|node_id| cluster.destroy_node(*node_id));
    replaced.iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(Duration::from_secs(15));
    for node_id in replaced {
        assert_eq!(cluster.get_node(node_id).get_status().recovery.unrecoverable, KEY_COUNT);
    }
    (read_resident_kib() - initial_kib) * 1024 / (replaced.len() * KEY_COUNT)
}
