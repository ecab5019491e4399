//! L2: a final error of a creation is final, and a retryable error names its cause.

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::{ErrorCode, Operation, Request};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::message::Message;
use keymend_sim::Cluster;

use crate::support::*;

/// Returns a cluster in which 4 holders have prepared the creation, and the fifth never will.
fn start_with_dead_creation() -> (Cluster, Request) {
    let mut cluster = Cluster::with_node_count(5);
    drop_messages(&mut cluster, |_, recipient, message| {
        recipient == NodeId(5) && matches!(message, Message::Deal(DealMessage::SubShare { .. }))
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(NodeId(1), request.clone());
    cluster.run_for(SECOND / 10);
    assert_eq!(cluster.get_disk(NodeId(2)).entries.len(), 1);
    cluster.clear_frame_hook();
    cluster.replace_node(NodeId(5));
    cluster.wait_until_ready();
    (cluster, request)
}

/// Prepared shares expire, so a conflict that rests on them would not be final.
#[test]
fn retry_of_a_partly_prepared_creation_creates_the_key() {
    for node_id in [1, 2, 5].map(NodeId) {
        let (mut cluster, request) = start_with_dead_creation();
        for _ in 0..2 {
            let code = get_error_code(cluster.execute_request(node_id, request.clone()));
            assert!(code.is_none_or(ErrorCode::is_retryable), "{code:?} from node {node_id}");
            cluster.run_for(SECOND / 10);
        }
        let key = cluster.execute_key_request(node_id, request).unwrap();
        cluster.wait_until_settled(&key);
        assert!(cluster.list_nodes().iter().all(|id| cluster.get_disk(*id).entries.len() == 1));
    }
}

/// A full volume usually holds the audit log too, so the holder fails as a dealer first.
#[test]
fn refresh_names_the_dealer_that_cannot_write() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::Deal(DealMessage::Start(_)) => keymend_sim::Verdict::Hold,
        _ => keymend_sim::Verdict::Deliver,
    });
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    let handle = cluster.send_request(holders[0], request);
    cluster.run_for(SECOND / 100);
    for holder in &key.record.holders[1..] {
        cluster.with_node(*holder, |node| node.set_audit_available(false));
    }
    cluster.release_held_frames();
    let error = cluster.wait_for_reply(handle).result.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    assert!(error.message.contains("cannot write to its audit log"), "{error}");
}
