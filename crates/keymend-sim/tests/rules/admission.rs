//! S6: a burst of creations, refreshes or listings slows only its own client, and its excess is refused.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::{AttemptHint, ErrorCode, Operation};
use keymend_protocol::cluster::Record;
use keymend_protocol::{NodeId, RequestHandle};
use keymend_sim::{Cluster, Reply};

use crate::support::*;

const ENTRY_NODE: NodeId = NodeId(1);
const TIMEOUT: Duration = Duration::from_secs(8);
const BURST_SIZE: usize = 1500;
const KEY_COUNT: usize = 300;

/// Returns a cluster whose capacity a burst exceeds, a second client, and an operation of each kind.
fn start_slow_cluster() -> (Cluster, SigningKey, [Vec<Operation>; 3]) {
    let mut cluster = Cluster::with_node_count(5);
    let client = SigningKey::generate(cluster.get_rng());
    let mut record = cluster.get_cluster_state().get_clients().values().next().unwrap().clone();
    record.public_key = client.get_public_key();
    cluster.publish_records(vec![Record::Client(record)]);
    let keys = (0..KEY_COUNT).map(|_| cluster.create_key(Scheme::Ed25519));
    let refreshes = keys.map(|key| Operation::RefreshKey(key.record.key_id)).collect();
    let creation = cluster.create_key_request(Scheme::Ed25519).item.operation;
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 4 };
    for node_id in cluster.list_nodes() {
        cluster.set_bandwidth(node_id, Some(2));
    }
    (cluster, client, [vec![creation], refreshes, vec![listing]])
}

fn send_call(cluster: &mut Cluster, client: &SigningKey, operation: &Operation) -> RequestHandle {
    let request = cluster.create_batch(client, vec![operation.clone()]).remove(0);
    let hint = AttemptHint { remaining_ms: Some(TIMEOUT.as_millis() as u32), ..Default::default() };
    cluster.send_hinted_request(ENTRY_NODE, request, hint)
}

fn send_burst(cluster: &mut Cluster, operations: &[Operation]) -> Vec<RequestHandle> {
    let client = cluster.get_client_key().clone();
    let operations = operations.iter().cycle().take(BURST_SIZE);
    operations.map(|operation| send_call(cluster, &client, operation)).collect()
}

fn count_keys(cluster: &Cluster) -> usize {
    cluster.get_node(ENTRY_NODE).get_status().keys.held
}

/// Returns the cluster, and the number of calls that have succeeded.
fn assert_burst_is_isolated(kind_index: usize) -> (Cluster, usize) {
    let (mut cluster, client, operations) = start_slow_cluster();
    let operations = &operations[kind_index];
    let handles = send_burst(&mut cluster, operations);
    cluster.run_for(SECOND);
    let handle = send_call(&mut cluster, &client, &operations[0]);
    let reply = cluster.wait_for_reply(handle);
    assert!(reply.result.is_ok() && reply.latency < TIMEOUT / 3, "the second client: {reply:?}");
    let mut success_count = 1;
    for handle in handles {
        let Reply { result, latency } = cluster.wait_for_reply(handle);
        assert!(latency < TIMEOUT, "{latency:?}");
        match result {
            Ok(_) => success_count += 1,
            Err(error) => assert_eq!(error.code, ErrorCode::Overloaded, "{error}"),
        }
    }
    assert!((20..BURST_SIZE).contains(&success_count), "success_count {success_count}");
    (cluster, success_count)
}

#[test]
fn burst_of_creations_delays_no_other_client_and_leaves_no_unreported_key() {
    let (mut cluster, success_count) = assert_burst_is_isolated(0);
    cluster.run_for(2 * TIMEOUT);
    assert_eq!(count_keys(&cluster), KEY_COUNT + success_count);
}

#[test]
fn burst_of_refreshes_delays_no_other_client() {
    assert_burst_is_isolated(1);
}

#[test]
fn burst_of_listings_delays_no_other_client() {
    assert_burst_is_isolated(2);
}

#[test]
fn queued_creations_of_a_disconnected_caller_create_no_key() {
    let (mut cluster, _, [creations, ..]) = start_slow_cluster();
    let handles = BTreeSet::from_iter(send_burst(&mut cluster, &creations));
    cluster.run_for(SECOND / 10);
    cluster.with_node(ENTRY_NODE, |node| node.cancel_requests(&handles));
    cluster.run_for(2 * TIMEOUT);
    let created_count = count_keys(&cluster) - KEY_COUNT;
    assert!((1..=32).contains(&created_count), "created_count {created_count}");
}
