//! S7: a request that needs the shares of an unrecoverable key fails at once, and no other does.

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyState, Operation, RequestError, Response};
use keymend_protocol::health::ShareState;
use keymend_protocol::key::{EffectiveStatus, Stage};
use keymend_protocol::link::LinkMessage;
use keymend_protocol::list::ListMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::route::{Answer, RouteMessage};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::Cluster;

use crate::support::*;

fn get_listed_status(cluster: &mut Cluster, entry_node: NodeId) -> EffectiveStatus {
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 10 };
    let request = cluster.create_request(listing);
    match cluster.execute_request(entry_node, request) {
        Ok(Response::KeyPage(page)) => page.keys[0].status,
        result => panic!("expected a page, got {result:?}"),
    }
}

fn get_read_status(cluster: &mut Cluster, entry_node: NodeId, key_id: KeyId) -> EffectiveStatus {
    let request = cluster.create_request(Operation::GetKey(key_id));
    match cluster.execute_request(entry_node, request) {
        Ok(Response::Key(key)) => key.status,
        result => panic!("expected a key, got {result:?}"),
    }
}

#[test]
fn every_node_refuses_an_unrecoverable_key_at_once() {
    let (mut cluster, key, key_id, holders) = start_with_key(7);
    let backup = cluster.snapshot_disk(holders[0]);
    cluster.corrupt_entry(holders[0], key_id);
    holders[1..3].iter().for_each(|holder| cluster.destroy_node(*holder));
    cluster.restart_node(holders[0]);
    holders[1..3].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.run_for(5 * SECOND);
    let started_at = cluster.get_time();
    for node_id in cluster.list_nodes() {
        let expected = Some(ErrorCode::KeyUnrecoverable);
        assert_eq!(get_error_code(cluster.sign_with_key(node_id, &key)), expected, "{node_id}");
        assert_eq!(get_error_code(cluster.refresh_key(node_id, key_id)), expected, "{node_id}");
        assert_eq!(cluster.get_key(node_id, key_id).unwrap().record, key.record);
        assert_eq!(get_read_status(&mut cluster, node_id, key_id), EffectiveStatus::Unrecoverable);
    }
    assert!(cluster.get_time() - started_at < SECOND / 2);
    assert_eq!(get_listed_status(&mut cluster, holders[0]), EffectiveStatus::Unrecoverable);
    assert!(holders.iter().all(|holder| cluster.get_node(*holder).is_key_unrecoverable(&key_id)));

    cluster.restore_disk(holders[0], &backup);
    cluster.run_for(5 * SECOND);
    for node_id in cluster.list_nodes() {
        assert!(!cluster.get_node(node_id).is_key_unrecoverable(&key_id));
        cluster.sign_with_key(node_id, &key).unwrap();
    }
}

#[test]
fn two_lying_holders_cannot_make_a_key_unrecoverable() {
    let (mut cluster, key, key_id, holders) = start_with_key(7);
    let entry_node = find_outsider(&cluster, &holders);
    let lies: [fn() -> Answer; 2] = [
        || Answer::Unrecoverable,
        || Answer::Served(Err(RequestError::new(ErrorCode::KeyUnrecoverable, "a lie"))),
    ];
    for create_lie in lies {
        let edits = record_messages(&mut cluster, move |sender, _, message| match message {
            _ if !holders[..2].contains(&sender) => None,
            Message::Route(RouteMessage::Answer { answer, .. }) => {
                Some(std::mem::replace(answer, create_lie()))
            }
            Message::Link(LinkMessage::Heartbeat(heartbeat)) => {
                heartbeat.condition.shares = ShareState::CompleteExceptUnrecoverable;
                None
            }
            _ => None,
        });
        cluster.run_for(2 * SECOND);
        for _ in 0..20 {
            cluster.sign_with_key(entry_node, &key).unwrap();
        }
        assert!(!edits.borrow().is_empty());
        assert!(!cluster.get_node(holders[4]).is_key_unrecoverable(&key_id));
    }
}

/// Returns a cluster in which 2 holders report the status `unrecoverable`, and an entry node.
fn start_with_false_statuses() -> (Cluster, KeyId, NodeId) {
    let (mut cluster, _, key_id, holders) = start_with_key(7);
    record_messages(&mut cluster, move |sender, _, message| {
        let key = match message {
            _ if !holders[..2].contains(&sender) => return None,
            Message::List(ListMessage::ScanResponse { scan: Some(scan), .. }) => &mut scan.keys[0],
            Message::Route(RouteMessage::Answer {
                answer: Answer::Served(Ok(Response::Key(key))),
                ..
            }) => key,
            _ => return None,
        };
        Some(std::mem::replace(&mut key.status, EffectiveStatus::Unrecoverable))
    });
    let entry_node = find_outsider(&cluster, &holders);
    (cluster, key_id, entry_node)
}

#[test]
fn two_lying_holders_cannot_list_a_key_as_unrecoverable() {
    let (mut cluster, _, entry_node) = start_with_false_statuses();
    assert_eq!(get_listed_status(&mut cluster, entry_node), EffectiveStatus::Enabled);
}

#[test]
fn two_lying_holders_cannot_serve_a_key_as_unrecoverable() {
    let (mut cluster, key_id, entry_node) = start_with_false_statuses();
    for _ in 0..20 {
        assert_eq!(get_read_status(&mut cluster, entry_node, key_id), EffectiveStatus::Enabled);
    }
}

#[test]
fn outdated_verdict_of_one_holder_fails_no_request() {
    let (mut cluster, key, key_id, holders @ [stale, ..]) = start_with_key(5);
    let backups = holders.map(|holder| cluster.snapshot_disk(holder));
    holders[..3].iter().for_each(|holder| cluster.corrupt_entry(*holder, key_id));
    holders[..3].iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.run_for(10 * SECOND);
    drop_messages(&mut cluster, move |_, recipient, message| {
        recipient == stale && matches!(message, Message::Reconcile(_))
    });
    (1..3).for_each(|index| cluster.restore_disk(holders[index], &backups[index]));
    cluster.run_for(SECOND / 2);
    assert_eq!(get_key_state(&cluster, stale, key_id), KeyState::Unrecoverable);
    for holder in holders {
        cluster.sign_with_key(holder, &key).unwrap();
    }
}

/// The round's answers predate the move, and the removal takes the third share out of them.
#[test]
fn holder_that_is_removed_during_a_round_makes_no_key_unrecoverable() {
    for delay_ms in (0..3000).step_by(500) {
        let (mut cluster, _, key_id, [requester, blank, removed, ..]) = start_with_key(5);
        let added = [(); 3].map(|()| cluster.add_node());
        drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Repair(_)));
        cluster.replace_node(requester);
        cluster.replace_node(blank);
        cluster.run_for(5 * SECOND + SECOND * delay_ms / 1000);
        cluster.change_layout(&added, &[requester, blank, removed]);
        cluster.wait_until("the key has moved", |cluster| {
            list_shares(cluster, removed, key_id).is_empty()
        });
        cluster.remove_node(removed);
        let is_unrecoverable = |cluster: &Cluster| {
            get_key_state(cluster, requester, key_id) == KeyState::Unrecoverable
        };
        assert!(!cluster.run_until(10 * SECOND, is_unrecoverable), "delay_ms {delay_ms}");
    }
}

/// Returns 5 nodes that exchange neither settlements nor inventories, after a failed creation.
fn start_with_unsettled_creation(coordinator: NodeId) -> Cluster {
    let mut cluster = Cluster::with_node_count(5);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Settle(_) | Message::Reconcile(_))
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    assert!(cluster.execute_request(coordinator, request).is_err());
    cluster
}

/// L4: even if the dead holder had a share, there would be only 2. It is removed after the retirement.
#[test]
fn creation_with_one_share_and_one_dead_holder_does_not_block_a_retirement() {
    let (survivor, dead) = (NodeId(1), NodeId(5));
    let mut cluster = start_with_unsettled_creation(survivor);
    let key_id = *cluster.get_disk(survivor).entries.keys().next().unwrap();
    cluster.wait_until("only the coordinator has a share", |cluster| {
        (2..5).all(|node_id| list_versions(cluster, NodeId(node_id), key_id).is_empty())
    });
    cluster.destroy_node(dead);
    cluster.run_for(70 * SECOND);
    assert_eq!(list_versions(&cluster, survivor, key_id), [(1, Stage::Committed)]);
    cluster.clear_frame_hook();
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[dead]);
    cluster.wait_until("no key awaits a move", |cluster| {
        cluster.get_node(survivor).get_status().keys.awaiting_move == Some(0)
    });
    assert_eq!(get_key_state(&cluster, survivor, key_id), KeyState::Abandoned);
}

/// L4: the holder dies first, so the others keep their prepared shares until it is drained.
#[test]
fn creation_that_waits_for_a_dead_holder_does_not_block_a_retirement() {
    let (survivor, dead) = (NodeId(1), NodeId(5));
    let mut cluster = start_with_unsettled_creation(survivor);
    cluster.destroy_node(dead);
    cluster.run_for(70 * SECOND);
    cluster.clear_frame_hook();
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[dead]);
    assert!(cluster.run_until(20 * SECOND, crate::retirement::can_retire));
    assert!(get_recovery(&cluster, survivor).is_complete);
}

/// Restores `restored_count` of 3 holders to disks without the 12 keys, and replaces the rest.
/// The 2 survivors list the
/// keys, and at first answer no query. Returns whether a recovery was complete meanwhile.
fn completes_beside_silent_survivors(restored_count: u32) -> bool {
    let mut cluster = Cluster::with_node_count(5);
    let backups = [1, 2, 3].map(NodeId).map(|node_id| (node_id, cluster.snapshot_disk(node_id)));
    (0..12).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    cluster.run_for(SECOND);
    drop_messages(&mut cluster, |sender, _, message| {
        sender.0 > 3 && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
    });
    for (node_id, backup) in &backups {
        match node_id.0 <= restored_count {
            true => cluster.restore_disk(*node_id, backup),
            false => cluster.replace_node(*node_id),
        }
    }
    let was_complete =
        cluster.run_until(20 * SECOND, |cluster| get_recovery(cluster, NodeId(1)).is_complete);
    cluster.clear_frame_hook();
    cluster.wait_until("every key is unrecoverable", |cluster| {
        let recovery = get_recovery(cluster, NodeId(1));
        recovery.is_complete && recovery.unrecoverable == 12
    });
    was_complete
}

/// R8
#[test]
fn replacements_do_not_refute_the_listings_of_silent_survivors() {
    assert!(!completes_beside_silent_survivors(0));
}

/// The limit of K3: a majority lacks the rows, as it does beside 2 nodes that invent keys.
#[test]
fn restored_holder_in_an_outdated_majority_of_five_completes_beside_silent_survivors() {
    assert!(completes_beside_silent_survivors(1) && completes_beside_silent_survivors(3));
}
