//! The heartbeats of a large cell, and its detection of silent peers.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::Operation;
use keymend_protocol::attempts::DEFAULT_LATENCY_TARGET;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_sim::Cluster;

use crate::support::*;

const NODE_COUNT: u32 = 48;

fn start_large_cell() -> Cluster {
    let mut cluster = Cluster::with_node_count(NODE_COUNT);
    cluster.run_for(5 * SECOND);
    cluster
}

fn list_unresponsive_peers(cluster: &Cluster, node_id: NodeId) -> Vec<NodeId> {
    let peers = cluster.get_node(node_id).get_status().peers;
    peers.iter().filter(|peer| !peer.is_responsive).map(|peer| peer.node_id).collect()
}

#[test]
fn idle_node_sends_twelve_heartbeats_per_second_and_misses_no_peer() {
    let mut cluster = start_large_cell();
    let sent = record_messages(&mut cluster, |sender, _, message| match message {
        _ if sender != NodeId(1) => None,
        Message::Link(LinkMessage::Heartbeat(_)) => Some(true),
        Message::Reconcile(ReconcileMessage::Summary { .. }) => Some(false),
        _ => None,
    });
    let has_lost_peer = |cluster: &Cluster| !list_unresponsive_peers(cluster, NodeId(1)).is_empty();
    assert!(!cluster.run_until(20 * SECOND, has_lost_peer));
    let (heartbeats, summaries): (Vec<bool>, _) = sent.take().into_iter().partition(|kind| *kind);
    for count in [heartbeats.len(), summaries.len()] {
        assert!((200..=250).contains(&count), "{count} messages in 20 s");
    }
}

#[test]
fn silence_is_detected_sooner_on_a_link_with_a_request() {
    let mut cluster = start_large_cell();
    let key = cluster.create_key(Scheme::Ed25519);
    let [coordinator, silent, ..] = key.record.holders;
    let outsider = find_outsider(&cluster, &key.record.holders);
    cluster.run_for(5 * SECOND);
    // A silence that begins directly after a heartbeat is detected last.
    let heard = record_messages(&mut cluster, move |sender, recipient, message| {
        let is_heartbeat = matches!(message, Message::Link(LinkMessage::Heartbeat(_)));
        (is_heartbeat && (sender, recipient) == (silent, coordinator)).then_some(())
    });
    cluster.wait_until("a heartbeat", |_| !heard.borrow().is_empty());
    cluster.run_for(Duration::from_millis(10));
    cluster.cut_power(silent);
    let request = cluster.create_request(Operation::RefreshKey(key.record.key_id));
    cluster.send_request(coordinator, request);
    cluster.run_for(Duration::from_millis(2600));
    // An input advances the node's clock.
    cluster.with_node(coordinator, |_| ());
    assert_eq!(list_unresponsive_peers(&cluster, coordinator), [silent]);
    cluster.run_for(3 * SECOND);
    cluster.with_node(outsider, |_| ());
    assert_eq!(list_unresponsive_peers(&cluster, outsider), [silent]);
}

#[test]
fn silence_on_an_idle_link_of_a_small_cell_is_detected_within_the_request_timeout() {
    for offset_ms in [0, 250, 500, 750] {
        let mut cluster = Cluster::with_node_count(13);
        cluster.run_for(5 * SECOND + Duration::from_millis(offset_ms));
        cluster.cut_power(NodeId(2));
        cluster.run_for(Duration::from_millis(2510));
        cluster.with_node(NodeId(1), |_| ());
        assert_eq!(list_unresponsive_peers(&cluster, NodeId(1)), [NodeId(2)], "{offset_ms} ms");
    }
}

/// P4, S5: no signature depends on the detection, which takes up to 5.5 s on an idle link.
#[test]
fn signatures_are_on_time_before_two_silent_holders_are_detected() {
    for (scheme, silence_ms) in
        [(Scheme::Ed25519, 0), (Scheme::Bip340, 2600), (Scheme::Ed25519, 4000)]
    {
        let mut cluster = start_large_cell();
        let key = cluster.create_key(scheme);
        cluster.run_for(10 * SECOND);
        let (silent, running) = key.record.holders.split_at(2);
        silent.iter().for_each(|node_id| cluster.cut_power(*node_id));
        cluster.run_for(Duration::from_millis(silence_ms));
        let entry_nodes = [running, &[find_outsider(&cluster, &key.record.holders)]].concat();
        let send_request = |node_id| cluster.send_sign_request(node_id, &key);
        for handle in Vec::from_iter(entry_nodes.into_iter().map(send_request)) {
            let reply = cluster.wait_for_reply(handle);
            let is_on_time = reply.result.is_ok() && reply.latency <= DEFAULT_LATENCY_TARGET;
            assert!(is_on_time, "silence_ms {silence_ms}: {reply:?}");
        }
    }
}

/// The sender of an ignored request must not take a live peer for unresponsive.
#[test]
fn request_without_an_answer_causes_a_heartbeat_at_the_next_tick() {
    let mut cluster = start_large_cell();
    let key = cluster.create_key(Scheme::Ed25519);
    let (holder, outsider) = (key.record.holders[0], find_outsider(&cluster, &key.record.holders));
    cluster.run_for(5 * SECOND);
    let heartbeats = record_messages(&mut cluster, move |sender, recipient, message| {
        let is_heartbeat = matches!(message, Message::Link(LinkMessage::Heartbeat(_)));
        (is_heartbeat && (sender, recipient) == (holder, outsider)).then_some(())
    });
    cluster.wait_until("a heartbeat", |_| !heartbeats.take().is_empty());
    // A holder shows its record to no outsider.
    let query = ReconcileMessage::Query { key_id: key.record.key_id, round: 1, known: Vec::new() };
    cluster.inject_message(outsider, holder, query);
    cluster.run_for(Duration::from_millis(1100));
    assert_eq!(heartbeats.take().len(), 1);
}
