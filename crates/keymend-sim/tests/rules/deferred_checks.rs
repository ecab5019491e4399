//! R7, D1: a node that has deferred the checks of its loaded shares.

use std::sync::Arc;

use keymend_crypto::{Scheme, defer_share_check};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::{Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Disk};

use crate::support::*;

const NODE_ID: NodeId = NodeId(1);

/// Returns 5 nodes that check one key per job, their keys in ascending order, and node 1's disk.
fn start_with_keys() -> (Cluster, Vec<CertifiedRecord>, Disk) {
    let limits = Limits { swept_keys_per_slice: 1, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, limits, ..Default::default() });
    let mut keys = Vec::from_iter((0..200).map(|_| cluster.create_key(Scheme::Ed25519)));
    keys.sort_by_key(|key| key.record.key_id);
    cluster.run_for(5 * SECOND);
    let disk = Disk { defers_share_checks: true, ..cluster.snapshot_disk(NODE_ID) };
    (cluster, keys, disk)
}

#[test]
fn node_signs_before_all_shares_are_checked_and_completes_afterwards() {
    let (mut cluster, keys, disk) = start_with_keys();
    cluster.restore_disk(NODE_ID, &disk);
    cluster.set_job_time(NODE_ID, SECOND / 10);
    cluster.run_for(4 * SECOND);
    [4, 5].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
    cluster.sign_with_key(NODE_ID, &keys[199]).unwrap();
    let recovery = get_recovery(&cluster, NODE_ID);
    assert!(!recovery.is_complete && !recovery.has_settled_shares);
    cluster.wait_until("node 1 is complete", |cluster| get_recovery(cluster, NODE_ID).is_complete);
}

#[test]
fn invalid_share_stops_the_node_before_it_completes_and_is_kept() {
    let (mut cluster, keys, mut disk) = start_with_keys();
    let key_id = keys[199].record.key_id;
    let secret = disk.entries[&keys[0].record.key_id].versions[0].share.expose_secret().clone();
    let version = &mut Arc::make_mut(disk.entries.get_mut(&key_id).unwrap()).versions[0];
    let (curve, index) = (version.share.get_curve(), version.share.get_index());
    version.share = defer_share_check(curve, version.record.clone(), index, secret.clone()).into();
    cluster.restore_disk(NODE_ID, &disk);
    cluster.set_job_time(NODE_ID, SECOND / 10);
    cluster.wait_until("node 1 has stopped", |cluster| {
        !cluster.is_running(NODE_ID) || {
            assert!(!get_recovery(cluster, NODE_ID).is_complete);
            false
        }
    });
    let stored = &cluster.get_disk(NODE_ID).entries[&key_id].versions[0];
    assert_eq!(*stored.share.expose_stored_secret(), secret);
}
