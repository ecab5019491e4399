//! P6, L4: what peers withhold, repeat or list neither starves a recovery nor hides a confirmed key.

use keymend_crypto::Scheme;
use keymend_protocol::api::{KeyState, Operation};
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::route::RouteMessage;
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

/// Replaces [`REQUESTER`] while 2 helpers withhold contributions. Returns the cluster, the blocked
/// keys and the repairable ones.
fn start_blocked_recovery(path: RepairPath) -> (Cluster, Vec<KeyId>, Vec<KeyId>) {
    let (mut cluster, key_ids) = start_with_small_window();
    let liars = [NodeId(2), NodeId(3)];
    cluster.set_frame_hook(move |sender, _, frame| {
        path.edit_message(&mut frame.message);
        let is_withheld = liars.contains(&sender) && is_repair_response(&frame.message);
        if is_withheld { Verdict::Drop } else { Verdict::Deliver }
    });
    let (blocked, repairable): (Vec<_>, Vec<_>) = (key_ids.into_iter())
        .partition(|key_id| liars.iter().all(|liar| cluster.get_holders(*key_id).contains(liar)));
    assert!(blocked.len() >= 8, "only {} keys are blocked", blocked.len());
    cluster.replace_node(REQUESTER);
    (cluster, blocked, repairable)
}

/// Each retry of a key with both liars occupies the window for the longest repair timeout.
#[test]
fn retries_of_blocked_keys_do_not_starve_other_repairs() {
    for path in RepairPath::ALL {
        let (mut cluster, _, repairable) = start_blocked_recovery(path);
        cluster.run_for(60 * SECOND);
        assert_eq!(count_unrepaired(&cluster, &repairable), 0, "{path:?}");
    }
}

/// A request raises the priority of its key before its signature is verified.
#[test]
fn requests_for_blocked_keys_do_not_starve_other_repairs() {
    for path in RepairPath::ALL {
        let (mut cluster, blocked, repairable) = start_blocked_recovery(path);
        let requests: Vec<_> = blocked
            .iter()
            .map(|key_id| cluster.create_request(Operation::GetKey(*key_id)))
            .collect();
        for route_id in 0..600 {
            for request in &requests {
                let message = RouteMessage::Forward {
                    route_id,
                    hint: Default::default(),
                    request: request.clone().into(),
                };
                cluster.inject_message(NodeId(2), REQUESTER, message);
            }
            cluster.run_for(SECOND / 10);
        }
        assert_eq!(count_unrepaired(&cluster, &repairable), 0, "{path:?}");
    }
}

/// A new link ends the backoff of each blocked key that the peer holds.
#[test]
fn reconnections_do_not_starve_other_repairs() {
    for path in RepairPath::ALL {
        for interval_ms in [100, 300, 600, 1000, 3000] {
            let (mut cluster, _, repairable) = start_blocked_recovery(path);
            for _ in 0..240_000 / interval_ms {
                cluster.run_for(SECOND * interval_ms / 1000);
                cluster.disconnect_nodes(NodeId(2), REQUESTER);
            }
            assert_eq!(
                count_unrepaired(&cluster, &repairable),
                0,
                "{path:?}, interval_ms {interval_ms}"
            );
        }
    }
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

/// The verdict `abandoned` lasts until the task's next round, and 2 liars complete the 3 counts of
/// a retirement. The third empty view stands for a holder that dropped its prepared share.
#[test]
fn key_that_settles_after_its_abandonment_awaits_a_move() {
    let mut cluster = Cluster::with_node_count(5);
    let holder = NodeId(1);
    let hide_shares = move |sender: NodeId, message: &mut Message| {
        if let Message::Reconcile(ReconcileMessage::View(view)) = message
            && sender > NodeId(2)
        {
            (view.versions, view.records) = (Vec::new(), Vec::new());
        }
    };
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if recipient == holder {
            hide_shares(sender, &mut frame.message);
        }
        let is_confirmation = matches!(get_step(&frame.message), Some(Step::Confirm(_)));
        if is_confirmation { Verdict::Drop } else { Verdict::Deliver }
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    assert!(cluster.execute_request(holder, request).is_err());
    let key_id = *cluster.get_disk(holder).entries.keys().next().unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(get_key_state(&cluster, holder, key_id), KeyState::Abandoned);
    // The driver withholds the settle certificate and the row from `holder`.
    drop_messages(&mut cluster, move |_, recipient, message| {
        let is_settled = matches!(get_step(message), Some(Step::Store(certificate)) if certificate.get_stage() == Stage::Settled);
        recipient == holder
            && (is_settled || matches!(message, Message::Reconcile(_) | Message::Catalog(_)))
    });
    cluster.wait_until("the key settles", |cluster| {
        list_versions(cluster, NodeId(2), key_id) == [(1, Stage::Settled)]
    });
    drop_messages(&mut cluster, move |_, recipient, message| {
        get_step(message).is_some()
            || (recipient == holder
                && matches!(
                    message,
                    Message::Reconcile(ReconcileMessage::Summary { .. }) | Message::Catalog(_)
                ))
    });
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[NodeId(5)]);
    let is_uncounted = |cluster: &Cluster| {
        let status = cluster.get_node(holder).get_status();
        status.stored_state_digest == cluster.get_cluster_state().get_digest()
            && status.keys.awaiting_move == Some(0)
    };
    assert!(!cluster.run_until(10 * SECOND, is_uncounted));
}

/// T6: the operators have accepted the loss of the keys that moved, but not of the others.
#[test]
fn replacement_recovers_after_a_layout_with_keys_is_lifted() {
    let (mut cluster, key_ids) = start_with_small_window();
    let added = cluster.add_node();
    let rotation = cluster.propose_rotation();
    cluster.change_layout(&[added], &[]);
    cluster.run_for(10 * SECOND);
    let is_unmoved = |key_id: &&KeyId| !cluster.get_holders(**key_id).contains(&added);
    let unmoved: Vec<_> = key_ids.iter().filter(is_unmoved).copied().collect();
    assert!(!unmoved.is_empty() && unmoved.len() < key_ids.len());
    cluster.publish_rotation(rotation);
    cluster.run_for(2 * SECOND);
    let omitted = cluster.get_cluster_state().list_omitted_changes();
    let adoptions: Vec<_> = omitted.map(|(_, change)| change.propose_adoption().unwrap()).collect();
    cluster.lift_omitted_changes();
    cluster.run_for(2 * SECOND);
    // The rows of the catalog would show the moved keys too.
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Catalog(_)));
    cluster.replace_node(REQUESTER);
    cluster.run_for(30 * SECOND);
    assert_eq!(count_unrepaired(&cluster, &unmoved), 0);
    let recovery = get_recovery(&cluster, REQUESTER);
    assert!(recovery.is_complete, "{recovery:?}");

    adoptions.into_iter().for_each(|records| cluster.publish_records(records));
    let is_held = |key_id: &&KeyId| cluster.get_holders(**key_id).contains(&REQUESTER);
    let held: Vec<_> = key_ids.iter().filter(is_held).copied().collect();
    assert!(count_unrepaired(&cluster, &held) > 0);
    let digest = cluster.get_cluster_state().get_digest();
    cluster.wait_until("the moved keys are repaired", |cluster| {
        let status = cluster.get_node(REQUESTER).get_status();
        let is_repaired = count_unrepaired(cluster, &held) == 0;
        assert!(
            is_repaired || status.stored_state_digest != digest || !status.recovery.is_complete
        );
        is_repaired
    });
}
