//! S7 and P1 at an entry node that holds no share of the key.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, Operation, RequestError, Response};
use keymend_protocol::key::{CertifiedRecord, KeyDetails};
use keymend_protocol::message::Message;
use keymend_protocol::route::{Answer, RouteMessage};
use keymend_protocol::{KeyId, NodeId, RequestHandle};
use keymend_sim::{Cluster, ClusterOptions, OutboundFaults, create_sign_arguments};

use crate::support::*;

fn edit_answers(
    cluster: &mut Cluster,
    byzantine_nodes: Vec<NodeId>,
    edit: impl Fn(&mut Answer) + 'static,
) {
    record_messages(cluster, move |sender, _, message| -> Option<()> {
        if let (true, Message::Route(RouteMessage::Answer { answer, .. })) =
            (byzantine_nodes.contains(&sender), message)
        {
            edit(answer);
        }
        None
    });
}

/// S7
#[test]
fn not_found_needs_three_holders_that_have_compared_inventories() {
    let mut cluster = Cluster::with_node_count(8);
    let key_id = KeyId([7; 40]);
    let holders = cluster.get_holders(key_id);
    let entry_node = find_outsider(&cluster, &holders);
    assert_eq!(get_error_code(cluster.get_key(entry_node, key_id)), Some(ErrorCode::KeyNotFound));
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Reconcile(_)));
    holders[..3].iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.run_for(2 * SECOND);
    assert_eq!(get_error_code(cluster.get_key(entry_node, key_id)), Some(ErrorCode::Unavailable));
}

/// S7, P1, P8
#[test]
fn two_lying_holders_cannot_change_the_result() {
    let (mut cluster, key, key_id, holders) = start_with_key(7);
    let other_key = cluster.create_key(Scheme::Ed25519);
    let entry_node = find_outsider(&cluster, &holders);
    let other_signature = cluster.sign_with_key(entry_node, &other_key).unwrap();
    let other_key = KeyDetails::new(other_key, cluster.get_cluster_state(), false);
    let lies: [Box<dyn Fn() -> Answer>; 5] = [
        Box::new(|| Answer::Absent),
        Box::new(|| Answer::Served(Err(RequestError::new(ErrorCode::KeyNotFound, "")))),
        Box::new(|| Answer::Served(Err(RequestError::new(ErrorCode::PermissionDenied, "")))),
        Box::new(move || Answer::Served(Ok(Response::Key(other_key.clone())))),
        Box::new(move || Answer::Served(Ok(Response::Signature(other_signature.clone().into())))),
    ];
    for create_lie in lies {
        // Each request gets its first 2 answers from the liars, whichever holders it asks.
        let lie_count = Rc::new(Cell::new(0));
        let hook_count = lie_count.clone();
        edit_answers(&mut cluster, holders.to_vec(), move |answer| {
            if hook_count.get() < 2 {
                hook_count.set(hook_count.get() + 1);
                *answer = create_lie();
            }
        });
        for _ in 0..20 {
            assert_eq!(cluster.get_key(entry_node, key_id).unwrap().record, key.record);
            assert_eq!(lie_count.take(), 2);
            cluster.sign_with_key(entry_node, &key).unwrap();
            assert_eq!(lie_count.take(), 2);
        }
    }
}

#[test]
fn node_of_another_cell_forwards_around_two_silent_holders() {
    let mut cluster = Cluster::start(ClusterOptions {
        node_count: 18,
        cell_count: 3,
        ..ClusterOptions::default()
    });
    let key = cluster.create_key(Scheme::Bip340);
    key.record.holders[..2].iter().for_each(|holder| cluster.pause_node(*holder));
    for node_id in cluster.list_running_nodes() {
        let handle = cluster.send_sign_request(node_id, &key);
        let reply = cluster.wait_for_reply(handle);
        assert!(
            reply.result.is_ok() && reply.latency.as_millis() < 300,
            "{node_id}: {:?} {:?}",
            reply.result,
            reply.latency
        );
    }
}

/// P4, S5
#[test]
fn forwards_to_two_holders_only_while_they_are_fast() {
    let (mut cluster, key, _, holders) = start_with_key(8);
    let entry_node = find_outsider(&cluster, &holders);
    let forward_count = Rc::new(Cell::new(0));
    let counter = forward_count.clone();
    drop_messages(&mut cluster, move |_, recipient, message| {
        let is_forward = matches!(message, Message::Route(RouteMessage::Forward { .. }));
        counter.set(counter.get() + usize::from(is_forward && holders[..2].contains(&recipient)));
        false
    });
    for (delay_ms, expected_counts) in [(0, 20..200), (150, 1..5), (0, 20..200)] {
        let faults =
            OutboundFaults { delay: Duration::from_millis(delay_ms), ..Default::default() };
        holders[..2].iter().for_each(|holder| cluster.set_outbound_faults(*holder, faults));
        for _ in 0..200 {
            let handle = cluster.send_sign_request(entry_node, &key);
            let reply = cluster.wait_for_reply(handle);
            assert!(reply.result.is_ok() && reply.latency.as_millis() < 300, "{:?}", reply.latency);
            cluster.run_for(Duration::from_millis(20));
        }
        let count = forward_count.take();
        assert!(expected_counts.contains(&count), "{count} forwards at a delay of {delay_ms} ms");
    }
}

const BATCH_SIZE: usize = 20;

fn send_batch_to_each_node(cluster: &mut Cluster, key: &CertifiedRecord) -> Vec<RequestHandle> {
    let client = cluster.get_client_key().clone();
    let operation = Operation::Sign(create_sign_arguments(key, [1; 32]));
    let mut handles = Vec::new();
    for node_id in cluster.list_running_nodes() {
        for request in cluster.create_batch(&client, vec![operation.clone(); 20]) {
            handles.push(cluster.send_request(node_id, request));
        }
    }
    handles
}

/// P4, S5
#[test]
fn forwards_batch_items_around_two_silent_holders() {
    for (node_count, cell_count) in [(8, 1), (18, 3)] {
        let mut cluster =
            Cluster::start(ClusterOptions { node_count, cell_count, ..ClusterOptions::default() });
        let key = cluster.create_key(Scheme::Bip340);
        key.record.holders[..2].iter().for_each(|holder| cluster.pause_node(*holder));
        for handle in send_batch_to_each_node(&mut cluster, &key) {
            let reply = cluster.wait_for_reply(handle);
            assert!(reply.result.is_ok(), "{:?}", reply.result);
            assert!(reply.latency.as_millis() < 300, "{:?}", reply.latency);
        }
    }
}

/// S6
#[test]
fn does_not_hedge_batch_items_at_a_slow_holder_of_another_cell() {
    let options = ClusterOptions { node_count: 18, cell_count: 3, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Bip340);
    let forward_count = Rc::new(Cell::new(0));
    let counter = forward_count.clone();
    drop_messages(&mut cluster, move |_, _, message| {
        let is_forward = matches!(message, Message::Route(RouteMessage::Forward { .. }));
        counter.set(counter.get() + usize::from(is_forward));
        // A slow holder neither answers nor reports that it has.
        matches!(message, Message::Route(RouteMessage::Answer { .. } | RouteMessage::Closed(_)))
    });
    send_batch_to_each_node(&mut cluster, &key);
    cluster.run_for(SECOND);
    assert_eq!(forward_count.get(), (18 - key.record.holders.len()) * BATCH_SIZE);
}
