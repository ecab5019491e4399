//! L4 and V1 while keys move between layouts.

use keymend_crypto::Scheme;
use keymend_protocol::cluster::{Cell, Layout, MoveRate, Record};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::Stage::Settled;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::Cluster;

use crate::support::*;

pub fn set_move_rate(cluster: &mut Cluster, sequence: u64, keys_per_second: u32) {
    cluster.publish_records(vec![Record::MoveRate(MoveRate { sequence, keys_per_second })]);
}

/// Adds 5 nodes, and publishes a layout that consists of them alone.
pub fn replace_all_holders(cluster: &mut Cluster) -> [NodeId; 5] {
    let added = [(); 5].map(|()| cluster.add_node());
    let members = added.iter().map(|node_id| cluster.create_member(*node_id)).collect();
    cluster.publish_records(vec![Record::Layout(Layout {
        number: 2,
        cells: vec![Cell { cell_id: 0, members, weight: None }],
    })]);
    cluster.wait_until_ready();
    added
}

fn has_only_forwarding_record(cluster: &Cluster, node_id: NodeId, key_id: KeyId) -> bool {
    cluster
        .get_stored_entry(node_id, key_id)
        .is_some_and(|entry| entry.versions.is_empty() && entry.successor.is_some())
}

/// L4
#[test]
fn key_in_an_old_active_layout_is_served_and_repaired() {
    let (mut cluster, key, key_id, old_holders) = start_with_key(5);
    let expected = list_shares(&cluster, old_holders[0], key_id);
    set_move_rate(&mut cluster, 1, 0);
    let new_holders = replace_all_holders(&mut cluster);
    cluster.replace_node(old_holders[0]);
    cluster.wait_until_ready();
    cluster.run_for(5 * SECOND);
    assert_eq!(list_shares(&cluster, old_holders[0], key_id), expected);
    assert_eq!(cluster.get_node(old_holders[1]).get_status().keys.awaiting_move, Some(1));
    cluster.sign_with_key(new_holders[0], &key).unwrap();
}

/// L2
#[test]
fn retried_creation_makes_no_second_key_in_a_new_layout() {
    let mut cluster = Cluster::with_node_count(5);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let key = cluster.execute_key_request(NodeId(1), request.clone()).unwrap();
    set_move_rate(&mut cluster, 1, 0);
    let new_holders = replace_all_holders(&mut cluster);
    let result = cluster.execute_request(new_holders[0], request.clone());
    assert_eq!(get_error_code(result), Some(keymend_protocol::api::ErrorCode::Unavailable));
    set_move_rate(&mut cluster, 2, 50);
    cluster.run_for(10 * SECOND);
    let retried = cluster.execute_key_request(new_holders[0], request).unwrap();
    assert_eq!(retried.record.key_id, key.record.key_id);
    cluster.create_key(Scheme::Ed25519);
}

/// V1, L4
#[test]
fn departing_holder_erases_only_after_every_new_holder_confirms_and_then_forwards() {
    let (mut cluster, key, key_id, old_holders) = start_with_key(5);
    drop_messages(&mut cluster, |sender, _, message| {
        sender == NodeId(10) && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
    });
    let new_holders = replace_all_holders(&mut cluster);
    cluster.run_for(10 * SECOND);
    assert!(
        new_holders.iter().all(|holder| list_versions(&cluster, *holder, key_id) == [(2, Settled)])
    );
    assert!(
        old_holders.iter().all(|holder| list_versions(&cluster, *holder, key_id) == [(1, Settled)])
    );

    cluster.clear_frame_hook();
    cluster.wait_until("the old shares are erased", |cluster| {
        old_holders.iter().all(|holder| has_only_forwarding_record(cluster, *holder, key_id))
    });
    cluster.run_for(10 * SECOND);
    assert!(has_only_forwarding_record(&cluster, old_holders[0], key_id));
    cluster.sign_with_key(old_holders[0], &key).unwrap();
    cluster.retire_old_layouts();
    cluster.wait_until("the forwarding record is dropped", |cluster| {
        cluster.get_stored_entry(old_holders[0], key_id).is_none()
    });
}

#[test]
fn only_the_keys_of_a_dead_drained_node_move() {
    let mut cluster = Cluster::with_node_count(9);
    let keys: Vec<_> = (0..20).map(|_| cluster.create_key(Scheme::Bip340)).collect();
    cluster.destroy_node(NodeId(1));
    cluster.change_layout(&[], &[NodeId(1)]);
    cluster.wait_until("no key awaits a move", |cluster| {
        cluster
            .list_running_nodes()
            .iter()
            .all(|node_id| cluster.get_node(*node_id).get_status().keys.awaiting_move == Some(0))
    });
    for key in keys {
        let current = cluster.get_key(NodeId(2), key.record.key_id).unwrap();
        assert_eq!(
            get_generation(&cluster, &current),
            1 + u64::from(key.record.holders.contains(&NodeId(1)))
        );
        cluster.sign_with_key(NodeId(2), &key).unwrap();
    }
}

#[test]
fn counts_stay_current_while_the_rate_limit_delays_moves() {
    let mut cluster = Cluster::with_node_count(5);
    (0..100).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    set_move_rate(&mut cluster, 1, 1);
    replace_all_holders(&mut cluster);
    let mut read_count = || {
        cluster.run_for(6 * SECOND);
        cluster.get_node(NodeId(1)).get_status().keys.awaiting_move
    };
    let counts = [read_count(), read_count()];
    // All 5 holders start moves, each at 1 per second.
    assert!(counts[0] >= counts[1].map(|count| count + 15) && counts[1] > Some(10), "{counts:?}");
}

/// L4
#[test]
fn retirement_is_blocked_until_the_last_key_has_moved() {
    let (mut cluster, key, ..) = start_with_key(5);
    let count_blockers = |cluster: &Cluster| {
        let get_status = |node_id| (node_id, cluster.get_node(node_id).get_status());
        let statuses = cluster.list_nodes().into_iter().map(get_status).collect();
        cluster.get_cluster_state().list_retirement_blockers(key.record.layout, &statuses).len()
    };
    set_move_rate(&mut cluster, 1, 0);
    replace_all_holders(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert_eq!(count_blockers(&cluster), 5);
    set_move_rate(&mut cluster, 2, 100);
    cluster.wait_until("nothing blocks the retirement", |cluster| count_blockers(cluster) == 0);
}

/// L4: a blank node counts its keys before it has repaired any.
#[test]
fn rebuilt_holder_never_reports_that_no_key_awaits_a_move() {
    let (mut cluster, _, _, [holder, ..]) = start_with_key(5);
    set_move_rate(&mut cluster, 1, 0);
    replace_all_holders(&mut cluster);
    cluster.run_for(SECOND);
    cluster.replace_node(holder);
    cluster.wait_until("the holder counts its key", |cluster| {
        let status = cluster.get_node(holder).get_status();
        assert_ne!(status.keys.awaiting_move, Some(0));
        status.keys.awaiting_move == Some(1)
    });
}

/// L4: the cell keeps its majority, so no unfinished handover withholds the count.
#[test]
fn rebuilt_holder_without_a_handover_never_reports_that_no_key_awaits_a_move() {
    let (mut cluster, _, _, [holder, drained, ..]) = start_with_key(9);
    set_move_rate(&mut cluster, 1, 0);
    cluster.change_layout(&[], &[drained]);
    cluster.run_for(SECOND);
    cluster.replace_node(holder);
    cluster.wait_until("the holder counts its key", |cluster| {
        let status = cluster.get_node(holder).get_status();
        assert_ne!(status.keys.awaiting_move, Some(0));
        status.keys.awaiting_move == Some(1)
    });
}

/// V3, P6: the departing holders repeat the move, and only this holder still prepares their dealings.
#[test]
fn new_holder_that_missed_the_settle_certificate_obtains_it_despite_repeated_dealings() {
    let (mut cluster, _, key_id, old_holders) = start_with_key(5);
    let lagging = NodeId(6);
    drop_messages(&mut cluster, move |_, recipient, message| {
        let is_settle_certificate = matches!(get_step(message), Some(Step::Store(certificate)) if certificate.get_stage() == Settled);
        recipient == lagging && is_settle_certificate
    });
    replace_all_holders(&mut cluster);
    cluster.wait_until("the old shares are erased", |cluster| {
        old_holders.iter().all(|holder| list_versions(cluster, *holder, key_id).is_empty())
    });
}

/// P4, S7: the silent holders would complete a quorum of the obsolete version.
#[test]
fn former_holder_with_an_obsolete_share_does_not_wait_for_silent_holders() {
    let (mut cluster, key, key_id, [stale, first, second, ..]) = start_with_key(5);
    drop_messages(&mut cluster, move |_, recipient, message| {
        recipient == stale && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
    });
    replace_all_holders(&mut cluster);
    cluster.run_for(10 * SECOND);
    assert_eq!(list_versions(&cluster, stale, key_id), [(1, Settled)]);
    assert!(has_only_forwarding_record(&cluster, first, key_id));
    [first, second].into_iter().for_each(|holder| cluster.pause_node(holder));
    let handle = cluster.send_sign_request(stale, &key);
    let reply = cluster.wait_for_reply(handle);
    assert!(reply.result.is_ok(), "{:?}", reply.result);
    assert!(reply.latency.as_millis() < 300, "{:?}", reply.latency);
}

/// P6. V1 keeps the obsolete share, because 3 new holders cannot confirm its successor.
#[test]
fn restored_former_holder_does_not_repeat_the_move_of_an_unrecoverable_key() {
    let (mut cluster, _, key_id, old_holders) = start_with_key(5);
    let backup = cluster.snapshot_disk(old_holders[0]);
    let new_holders = replace_all_holders(&mut cluster);
    cluster.wait_until("the old shares are erased", |cluster| {
        old_holders.iter().all(|holder| has_only_forwarding_record(cluster, *holder, key_id))
    });
    new_holders[..3].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.restore_disk(old_holders[0], &backup);
    cluster.run_for(30 * SECOND);
    let plans = record_messages(&mut cluster, |sender, _, message| {
        matches!(message, Message::Deal(DealMessage::Start(_))).then_some(sender)
    });
    cluster.run_for(30 * SECOND);
    assert_eq!(*plans.borrow(), []);
    assert_eq!(list_versions(&cluster, old_holders[0], key_id), [(1, Settled)]);
}

/// The backup of `former` predates the move, and no node starts a move any more.
#[test]
fn restored_former_holder_erases_its_share_while_moves_are_paused() {
    for is_retired in [false, true] {
        let (mut cluster, _, key_id, [former, ..]) = start_with_key(7);
        let backup = cluster.snapshot_disk(former);
        cluster.change_layout(&[], &[former]);
        cluster.wait_until("the key has moved", |cluster| {
            has_only_forwarding_record(cluster, former, key_id)
        });
        if is_retired {
            cluster.retire_old_layouts();
        }
        set_move_rate(&mut cluster, 1, 0);
        cluster.run_for(SECOND);
        cluster.restore_disk(former, &backup);
        cluster.submit_changes(former, &cluster.list_changes());
        let is_erased = |cluster: &Cluster| list_shares(cluster, former, key_id).is_empty();
        assert!(cluster.run_until(5 * SECOND, is_erased), "is_retired {is_retired}");
    }
}

/// Each request makes the former holder erase one share, so its moves never seem to stall.
#[test]
fn former_holder_erases_all_shares_while_it_receives_requests() {
    let mut cluster = Cluster::with_node_count(6);
    let keys: Vec<_> = (0..60).map(|_| cluster.create_key(Scheme::Ed25519)).collect();
    let former = NodeId(6);
    cluster.run_for(SECOND);
    cluster.crash_node(former);
    cluster.change_layout(&[], &[former]);
    cluster.run_for(20 * SECOND);
    cluster.restart_node(former);
    for key in keys.iter().filter(|key| key.record.holders.contains(&former)).take(10) {
        cluster.send_sign_request(former, key);
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.get_node(former).get_status().keys.held, 0);
}
