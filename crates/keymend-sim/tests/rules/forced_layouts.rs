//! R5, T12: a node that lacks a forced layout accuses no peer that has moved keys into it.

use std::sync::Arc;

use keymend_crypto::Scheme;
use keymend_protocol::api::Operation;
use keymend_protocol::cluster::SignedChange;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::{Alarm, NodeId};
use keymend_sim::Cluster;

use crate::commits::start_nodes;
use crate::support::*;

/// The node that is drained, and that lacks the change.
const OUTDATED_NODE: NodeId = NodeId(6);

pub fn force_change(cluster: &mut Cluster, change: &SignedChange, node_ids: &[NodeId]) {
    for node_id in node_ids {
        cluster.with_node(*node_id, |node| node.force_changes(std::slice::from_ref(change)));
    }
}

/// Forces a drain on all other nodes. Returns it, and a key that has moved away from the drained node.
fn force_drain() -> (Cluster, SignedChange, CertifiedRecord) {
    let (mut cluster, mut key) = start_nodes(6);
    while !key.record.holders.contains(&OUTDATED_NODE) {
        key = cluster.create_key(Scheme::Ed25519);
    }
    let layout = cluster.get_cluster_state().propose_layout(&[], &[OUTDATED_NODE]).unwrap();
    let drain = cluster.approve_records(vec![layout]);
    force_change(&mut cluster, &drain, &Vec::from_iter((1..=5).map(NodeId)));
    cluster.run_for(30 * SECOND);
    let entry = cluster.get_stored_entry(NodeId(1), key.record.key_id).unwrap();
    let moved = entry.get_settled().unwrap().to_certified().unwrap();
    assert_eq!(moved.record.layout.number, 2);
    (cluster, drain, moved)
}

fn assert_no_alarm(cluster: &Cluster) {
    for node_id in cluster.list_nodes() {
        assert_eq!(cluster.list_alarms(node_id), [] as [&Alarm; 0], "node_id {node_id}");
    }
}

#[test]
fn views_with_a_forced_layout_raise_no_alarm() {
    let (mut cluster, drain, key) = force_drain();
    assert_no_alarm(&cluster);
    // V1: a record that cannot be verified authorizes no erasure.
    assert_eq!(list_shares(&cluster, OUTDATED_NODE, key.record.key_id).len(), 1);
    force_change(&mut cluster, &drain, &[OUTDATED_NODE]);
    cluster.wait_until("the drained node has erased its share", |cluster| {
        list_shares(cluster, OUTDATED_NODE, key.record.key_id).is_empty()
    });
    assert_no_alarm(&cluster);
}

#[test]
fn requests_and_a_rebuild_beside_a_forced_layout_raise_no_alarm() {
    let (mut cluster, _, key) = force_drain();
    cluster.replace_node(OUTDATED_NODE);
    cluster.run_for(10 * SECOND);
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
    for operation in [Operation::GetKey(key.record.key_id), listing] {
        let request = cluster.create_request(operation);
        let error = cluster.execute_request(OUTDATED_NODE, request).unwrap_err();
        assert!(error.code.is_retryable(), "{error:?}");
    }
    assert_no_alarm(&cluster);
}

#[test]
fn unknown_layout_raises_an_alarm_once_the_forced_change_has_arrived() {
    let (mut cluster, drain, _) = force_drain();
    record_messages(&mut cluster, |sender, _, message| {
        if let (NodeId(1), Message::Reconcile(ReconcileMessage::View(view))) = (sender, message) {
            for certified in &mut view.records {
                Arc::make_mut(&mut certified.record).layout.number += 1;
            }
        }
        None::<()>
    });
    cluster.run_for(10 * SECOND);
    assert_no_alarm(&cluster);
    force_change(&mut cluster, &drain, &[OUTDATED_NODE]);
    cluster.run_for(30 * SECOND);
    let alarms = cluster.list_alarms(OUTDATED_NODE);
    assert!(
        matches!(alarms[..], [Alarm::PeerMisbehaved { node_id: NodeId(1), .. }, ..]),
        "{alarms:?}"
    );
}
