//! S7: a request that needs the shares of an unrecoverable key fails at once, and no other does.

use keymend_protocol::api::{ErrorCode, KeyState, RequestError};
use keymend_protocol::health::ShareState;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::route::{Answer, RouteMessage};

use crate::support::*;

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
    }
    assert!(cluster.get_time() - started_at < SECOND / 2);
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
