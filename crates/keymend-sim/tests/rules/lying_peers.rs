//! P6, L4: what peers withhold, repeat or list neither starves a recovery nor hides a confirmed key.

use keymend_crypto::Scheme;
use keymend_protocol::api::KeyState;
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::repair::RepairMessage;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::support::*;

const REQUESTER: NodeId = NodeId(1);

/// Returns a cluster with a window of 4 tasks, and the keys of [`REQUESTER`] in ascending order.
fn start_with_small_window() -> (Cluster, Vec<KeyId>) {
    let limits = Limits { recovery_window: 4, ..Limits::default() };
    let options = ClusterOptions { node_count: 8, limits, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options);
    let records = (0..50).map(|_| cluster.create_key(Scheme::Ed25519).record.clone());
    let held = records.filter(|record| record.holders.contains(&REQUESTER));
    let mut key_ids: Vec<_> = held.map(|record| record.key_id).collect();
    key_ids.sort_unstable();
    (cluster, key_ids)
}

fn count_unrepaired(cluster: &Cluster, key_ids: &[KeyId]) -> usize {
    key_ids.iter().filter(|key_id| list_shares(cluster, REQUESTER, **key_id).is_empty()).count()
}

/// Each retry of a key with both liars occupies the window for the longest repair timeout.
#[test]
fn retries_of_blocked_keys_do_not_starve_other_repairs() {
    let (mut cluster, mut key_ids) = start_with_small_window();
    let liars = [NodeId(2), NodeId(3)];
    drop_messages(&mut cluster, move |sender, _, message| {
        liars.contains(&sender)
            && matches!(message, Message::Repair(RepairMessage::Response { .. }))
    });
    let key_count = key_ids.len();
    key_ids.retain(|key_id| !liars.iter().all(|liar| cluster.get_holders(*key_id).contains(liar)));
    assert!(key_count - key_ids.len() >= 8, "{} of {key_count} keys are repairable", key_ids.len());
    cluster.replace_node(REQUESTER);
    cluster.run_for(60 * SECOND);
    assert_eq!(count_unrepaired(&cluster, &key_ids), 0);
}

/// The liar suggests the stored keys again as soon as their tasks close.
#[test]
fn suggestions_of_stored_keys_do_not_starve_a_repair() {
    let (mut cluster, key_ids) = start_with_small_window();
    let (damaged, stored) = key_ids.split_last().unwrap();
    let is_repair = |message: &Message| matches!(message, Message::Repair(_));
    drop_messages(&mut cluster, move |_, _, message| is_repair(message));
    cluster.crash_node(REQUESTER);
    cluster.corrupt_entry(REQUESTER, *damaged);
    cluster.restart_node(REQUESTER);
    cluster.run_for(SECOND);
    for step in 0..2000 {
        if step == 800 {
            cluster.clear_frame_hook();
        }
        for key_id in stored {
            cluster.inject_message(NodeId(2), REQUESTER, ReconcileMessage::Changed(*key_id));
        }
        cluster.run_for(SECOND / 200);
    }
    assert_eq!(count_unrepaired(&cluster, &[*damaged]), 0);
}
