//! P4 and P6 for forwarded requests: lost frames, long batches, deadlines and healed links.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{AttemptHint, ErrorCode, Operation, RequestError};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::message::Message;
use keymend_protocol::route::{Answer, RouteMessage};
use keymend_protocol::{Limits, NodeId, RequestHandle};
use keymend_sim::{Cluster, ClusterOptions, Verdict, create_sign_arguments};

use crate::support::*;

/// Returns a key, and a node of another cell that has no link with its holders.
fn start_two_cells(limits: Limits) -> (Cluster, CertifiedRecord, NodeId) {
    let options = ClusterOptions { node_count: 12, cell_count: 2, limits, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519);
    // Nodes whose IDs differ by 6 have a permanent link. The others close when they are idle.
    let is_linked = |id: &u32| key.record.holders.iter().any(|holder| holder.0 % 6 == id % 6);
    let mut node_ids = if key.record.holders[0].0 > 6 { 1..=6 } else { 7..=12 };
    let entry_node = NodeId(node_ids.find(|id| !is_linked(id)).unwrap());
    cluster.run_for(125 * SECOND);
    (cluster, key, entry_node)
}

fn send_batch(
    cluster: &mut Cluster,
    node_id: NodeId,
    key: &CertifiedRecord,
    item_count: usize,
) -> Vec<RequestHandle> {
    let client = cluster.get_client_key().clone();
    let operation = Operation::Sign(create_sign_arguments(key, [1; 32]));
    let requests = cluster.create_batch(&client, vec![operation; item_count]);
    requests.into_iter().map(|request| cluster.send_request(node_id, request)).collect()
}

/// Returns the highest latency.
#[track_caller]
fn wait_for_successes(cluster: &mut Cluster, handles: Vec<RequestHandle>) -> Duration {
    let mut latency = Duration::ZERO;
    for handle in handles {
        let reply = cluster.wait_for_reply(handle);
        reply.result.unwrap();
        latency = latency.max(reply.latency);
    }
    latency
}

#[test]
fn batch_waits_for_new_links_without_loss() {
    let limits = Limits { queued_messages_per_peer: 4, ..Limits::default() };
    let (mut cluster, key, entry_node) = start_two_cells(limits);
    let handles = send_batch(&mut cluster, entry_node, &key, 64);
    let latency = wait_for_successes(&mut cluster, handles);
    assert!(latency < SECOND / 4, "{latency:?}");
}

#[test]
fn repeats_a_request_whose_frame_or_answer_was_lost() {
    let filters: [fn(NodeId, NodeId, &Message) -> bool; 2] = [
        |_, _, message| matches!(message, Message::Route(RouteMessage::Forward { .. })),
        |_, _, message| matches!(message, Message::Route(RouteMessage::Answer { .. })),
    ];
    for is_dropped in filters {
        let (mut cluster, key, key_id, holders) = start_with_key(6);
        let entry_node = find_outsider(&cluster, &holders);
        drop_messages(&mut cluster, is_dropped);
        let mut handles = send_batch(&mut cluster, entry_node, &key, 4);
        let mut dealings = vec![cluster.create_request(Operation::RefreshKey(key_id))];
        dealings.extend((0..20).map(|_| cluster.create_key_request(Scheme::Ed25519)));
        handles.extend(dealings.into_iter().map(|item| cluster.send_request(entry_node, item)));
        cluster.run_for(SECOND / 4);
        cluster.clear_frame_hook();
        let latency = wait_for_successes(&mut cluster, handles);
        assert!(latency < 2 * SECOND, "{latency:?}");
    }
}

#[test]
fn batch_lasts_for_as_long_as_its_holders_sign() {
    let (mut cluster, key, _, holders) = start_with_key(6);
    let entry_node = find_outsider(&cluster, &holders);
    holders[3..].iter().for_each(|holder| cluster.crash_node(*holder));
    holders[..3].iter().for_each(|holder| cluster.set_job_time(*holder, SECOND / 250));
    cluster.run_for(SECOND);
    let handles = send_batch(&mut cluster, entry_node, &key, 2000);
    let latency = wait_for_successes(&mut cluster, handles);
    assert!(latency > 5 * SECOND, "the batch is too short for this test: {latency:?}");
}

#[test]
fn batch_leaves_a_holder_that_answers_only_probes() {
    let (mut cluster, key, _, holders) = start_with_key(6);
    let entry_node = find_outsider(&cluster, &holders);
    drop_messages(&mut cluster, move |sender, _, message| {
        sender == holders[0] && matches!(message, Message::Route(_))
    });
    let handles = send_batch(&mut cluster, entry_node, &key, 40);
    let latency = wait_for_successes(&mut cluster, handles);
    assert!((4 * SECOND..6 * SECOND).contains(&latency), "{latency:?}");
}

#[test]
fn refuses_at_the_deadline_and_returns_no_later_signature() {
    let (mut cluster, key, _, holders) = start_with_key(6);
    let entry_node = find_outsider(&cluster, &holders);
    let send_request = |cluster: &mut Cluster| {
        let request = cluster.create_request(Operation::Sign(create_sign_arguments(&key, [1; 32])));
        let hint = AttemptHint { remaining_ms: Some(150), ..Default::default() };
        cluster.send_hinted_request(entry_node, request, hint)
    };
    for _ in 0..3 {
        holders.iter().for_each(|holder| cluster.pause_node(*holder));
        let handle = send_request(&mut cluster);
        cluster.run_for(SECOND * 6 / 10);
        cluster.resume_all_machines();
        let reply = cluster.wait_for_reply(handle);
        assert_eq!(get_error_code(reply.result), Some(ErrorCode::Unavailable));
        assert_eq!(reply.latency.as_millis(), 150);
        cluster.run_for(SECOND);
    }
}

/// S6: a holder with a queue refuses only because the attempt is speculative.
#[test]
fn refused_hedges_do_not_end_a_request_that_its_first_holder_serves() {
    let (mut cluster, key, _, holders) = start_with_key(6);
    let entry_node = find_outsider(&cluster, &holders);
    let mut first_holder = None;
    cluster.set_frame_hook(move |sender, _, frame| match &mut frame.message {
        Message::Route(RouteMessage::Answer { .. })
            if *first_holder.get_or_insert(sender) == sender =>
        {
            Verdict::Hold
        }
        Message::Route(RouteMessage::Answer { answer, .. }) => {
            *answer = Answer::Served(Err(RequestError::new(ErrorCode::Overloaded, "")));
            Verdict::Deliver
        }
        _ => Verdict::Deliver,
    });
    let handle = cluster.send_sign_request(entry_node, &key);
    cluster.run_for(SECOND * 45 / 100);
    cluster.release_held_frames();
    wait_for_successes(&mut cluster, vec![handle]);
}

/// After an outage, TCP leaves the old connections silent until its next retransmission.
#[test]
fn dials_beside_the_silent_links_into_another_cell() {
    let (mut cluster, key, entry_node) = start_two_cells(Limits::default());
    let handles = send_batch(&mut cluster, entry_node, &key, 64);
    wait_for_successes(&mut cluster, handles);
    cluster.run_for(2 * SECOND);
    let mut redialed = std::collections::BTreeSet::new();
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if let Message::Link(keymend_protocol::link::LinkMessage::Heartbeat(heartbeat)) =
            &frame.message
            && heartbeat.introduction.is_some()
        {
            redialed.insert((sender, recipient));
        }
        match [sender, recipient].contains(&entry_node) && !redialed.contains(&(sender, recipient))
        {
            true => Verdict::Drop,
            false => Verdict::Deliver,
        }
    });
    cluster.run_for(5 * SECOND);
    cluster.sign_with_key(entry_node, &key).unwrap();
}
