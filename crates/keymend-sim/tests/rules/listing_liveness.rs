//! S7: a listing fails only while 3 holders of a key could be silent or recovering.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{Operation, Response};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::support::*;

fn start_with_keys(seed: u64, node_count: u32, key_count: usize) -> (Cluster, Vec<KeyId>) {
    let mut cluster = Cluster::start(ClusterOptions { seed, node_count, ..Default::default() });
    let create_key = |_| cluster.create_key(Scheme::Ed25519).record.key_id;
    let key_ids = (0..key_count).map(create_key).collect();
    (cluster, key_ids)
}

#[track_caller]
fn assert_listed(cluster: &mut Cluster, key_ids: &[KeyId], seed: u64) {
    let operation = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
    let request = cluster.create_request(operation);
    let result = cluster.execute_request(NodeId(1), request);
    let Ok(Response::KeyPage(page)) = &result else { panic!("seed {seed}: {result:?}") };
    for key_id in key_ids {
        assert!(page.keys.iter().any(|key| key.record.key_id == *key_id), "seed {seed}: {key_id}");
    }
}

/// R6: the interrupted dealings keep the recoveries incomplete until the zone returns.
#[test]
fn listing_succeeds_after_a_power_loss_from_which_one_zone_does_not_return() {
    for seed in 0..8 {
        let (mut cluster, key_ids) = start_with_keys(seed, 6 + seed as u32 % 4, 8);
        for key_id in &key_ids {
            let refresh = cluster.create_request(Operation::RefreshKey(*key_id));
            for request in [refresh, cluster.create_key_request(Scheme::Ed25519)] {
                cluster.send_request(NodeId(1), request);
            }
            let delay = Duration::from_micros(cluster.get_rng().random_range(0..2000));
            cluster.run_for(delay);
        }
        cluster.list_nodes().into_iter().for_each(|node_id| cluster.cut_power(node_id));
        for node_id in cluster.list_nodes().into_iter().filter(|node_id| node_id.0 % 3 != 0) {
            cluster.restart_node(node_id);
        }
        cluster.run_for(30 * SECOND);
        assert_listed(&mut cluster, &key_ids, seed);
    }
}

/// With all nodes up, the holders decide the status of every key, lost or not.
#[test]
fn listing_succeeds_after_lost_and_restored_disks_during_a_paused_move() {
    for seed in 0..8 {
        let (mut cluster, mut key_ids) = start_with_keys(seed, 6, 20);
        let added = [(); 4].map(|()| cluster.add_node());
        let mut node_ids = cluster.list_nodes();
        node_ids.shuffle(cluster.get_rng());
        let backups = [4, 5].map(|index| (node_ids[index], cluster.snapshot_disk(node_ids[index])));
        cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(2)]);
        cluster.change_layout(&added, &[NodeId(2)]);
        cluster.run_for(2 * SECOND);
        cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
        node_ids[..4].iter().for_each(|node_id| cluster.destroy_node(*node_id));
        backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
        node_ids[..4].iter().for_each(|node_id| cluster.replace_node(*node_id));
        key_ids.retain(|key_id| {
            node_ids.iter().any(|node_id| cluster.get_stored_entry(*node_id, *key_id).is_some())
        });
        cluster.run_for(40 * SECOND);
        assert_listed(&mut cluster, &key_ids, seed);
    }
}
