//! S6: a load that saturates the signers of many groups, each of which has only a few sessions.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::Operation;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::{NodeId, RequestHandle};
use keymend_sim::{Cluster, create_sign_arguments};
use rand::RngExt;

use crate::fixture::DEADLINE;
use crate::isolation::enroll_second_client;
use crate::overload::{start_cluster_with_many_groups, start_many_groups};

/// Sends `item_count` items for `keys` in turn to node 1, as one batch.
fn send_batch(
    cluster: &mut Cluster,
    client: &SigningKey,
    keys: &[CertifiedRecord],
    item_count: usize,
) -> Vec<RequestHandle> {
    let build_operation =
        |key| Operation::Sign(create_sign_arguments(key, cluster.get_rng().random()));
    let operations = keys.iter().cycle().take(item_count).map(build_operation).collect();
    let requests = cluster.create_batch(client, operations);
    requests.into_iter().map(|request| cluster.send_request(NodeId(1), request)).collect()
}

fn find_max_latency(cluster: &mut Cluster, handles: Vec<RequestHandle>) -> Duration {
    let replies = handles.into_iter().map(|handle| cluster.wait_for_reply(handle));
    replies.map(|reply| reply.result.map_or(Duration::MAX, |_| reply.latency)).max().unwrap()
}

#[test]
fn small_batch_is_on_time_beside_the_backlog_of_another_client() {
    let (mut cluster, keys) = start_cluster_with_many_groups();
    let (victim, client) = (enroll_second_client(&mut cluster), cluster.get_client_key().clone());
    send_batch(&mut cluster, &client, &keys, 512);
    cluster.run_for(Duration::from_millis(500));
    let handles = send_batch(&mut cluster, &victim, &keys, 28);
    let latency = find_max_latency(&mut cluster, handles);
    assert!(latency < DEADLINE, "{latency:?}");
}

/// The first window for a round trip of 40 ms would take the signers over 300 ms.
#[test]
fn start_of_a_batch_between_distant_nodes_makes_no_single_request_late() {
    let (mut cluster, keys) = start_many_groups(Duration::from_millis(20));
    (2..=12).for_each(|id| cluster.set_job_time(NodeId(id), Duration::from_millis(8)));
    let client = enroll_second_client(&mut cluster);
    let mut handles = Vec::new();
    for (index, key) in keys.iter().enumerate() {
        if index == 2 {
            send_batch(&mut cluster, &client, &keys, 512);
        }
        handles.push(cluster.send_sign_request(NodeId(1), key));
        cluster.run_for(Duration::from_millis(40));
    }
    let latency = find_max_latency(&mut cluster, handles);
    assert!(latency < DEADLINE, "{latency:?}");
}

/// Busy event loops delay heartbeats too, as the longer links do here.
#[test]
fn batch_yields_to_single_requests_while_the_round_trips_are_longer_than_before() {
    let count_signed_items = |link_delay_ms| {
        let (mut cluster, keys) = start_many_groups(Duration::from_millis(link_delay_ms));
        for sender in cluster.list_nodes() {
            cluster.set_job_time(sender, Duration::from_micros(100));
            for recipient in cluster.list_nodes().into_iter().filter(|id| *id != sender) {
                cluster.set_link_delay(sender, recipient, Duration::from_millis(20));
            }
        }
        for key in &keys[..20] {
            cluster.send_sign_request(NodeId(1), key);
            cluster.run_for(Duration::from_secs(1));
        }
        let client = enroll_second_client(&mut cluster);
        let handles = send_batch(&mut cluster, &client, &keys, 1000);
        cluster.run_for(Duration::from_millis(700));
        handles.into_iter().filter(|handle| cluster.find_reply(*handle).is_some()).count()
    };
    let (risen_count, constant_count) = (count_signed_items(10), count_signed_items(20));
    assert!(2 * risen_count < constant_count, "{risen_count} and {constant_count} items");
}

/// Every node coordinates, and together they get 2,500 requests per second, 5 times their capacity.
#[test]
fn sole_client_gets_timely_signatures_in_an_overload() {
    let (mut cluster, mut keys) = start_cluster_with_many_groups();
    keys.extend((0..200).map(|_| cluster.create_key(Scheme::EcdsaSecp256k1)));
    (1..=12).for_each(|id| cluster.set_job_time(NodeId(id), Duration::from_millis(2)));
    let mut handles = Vec::new();
    for key in keys.iter().cycle().take(12_500) {
        let holder = key.record.holders[cluster.get_rng().random_range(0..5)];
        handles.push(cluster.send_sign_request(holder, key));
        cluster.run_for(Duration::from_micros(400));
    }
    let replies = handles.into_iter().skip(10_000).map(|handle| cluster.wait_for_reply(handle));
    let latencies =
        Vec::from_iter(replies.filter(|reply| reply.result.is_ok()).map(|reply| reply.latency));
    let timely_count = latencies.iter().filter(|latency| **latency < DEADLINE).count();
    assert!(timely_count >= 400, "{timely_count} of {} signatures", latencies.len());
}
