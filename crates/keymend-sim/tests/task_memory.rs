//! The memory of recovery tasks. The test measures its process, so it has an executable of its own.
#![cfg(target_os = "linux")]

mod memory;

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_sim::Cluster;

use self::memory::read_resident_kib;

const KEY_COUNT: usize = 1500;

#[test]
fn unrecoverable_key_needs_less_than_three_kib() {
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
    let key_bytes = (read_resident_kib() - initial_kib) * 1024 / (replaced.len() * KEY_COUNT);
    assert!(key_bytes < 3072, "{key_bytes} bytes per key");
}
