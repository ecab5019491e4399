//! Cases that the random simulation found. `journal/simulation.md` describes them.

use std::collections::BTreeSet;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyState, Operation, Request, RequestError};
use keymend_protocol::cluster::{Layout, Record};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::route::{Answer, RouteMessage};
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{Alarm, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::support::*;

fn is_settle_certificate(message: &Message) -> bool {
    matches!(get_step(message), Some(Step::Store(certificate)) if certificate.get_stage() == Stage::Settled)
}

/// Holds the messages for which `is_held(recipient, message)` is true.
fn hold_messages(cluster: &mut Cluster, is_held: impl Fn(NodeId, &Message) -> bool + 'static) {
    cluster.set_frame_hook(move |_, recipient, frame| {
        if is_held(recipient, &frame.message) { Verdict::Hold } else { Verdict::Deliver }
    });
}

/// Starts 2 cells of 5 nodes, and returns a creation with its holders and those of the other cell.
fn start_two_cells() -> (Cluster, Request, [NodeId; 5], [NodeId; 5]) {
    let mut cluster = Cluster::start(ClusterOptions {
        node_count: 10,
        cell_count: 2,
        ..ClusterOptions::default()
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    let holders = cluster
        .get_cluster_state()
        .get_newest_layout()
        .unwrap()
        .select_holders(request.derive_seed());
    let others: Vec<_> =
        cluster.list_nodes().into_iter().filter(|node_id| !holders.contains(node_id)).collect();
    (cluster, request, holders, others.try_into().unwrap())
}

/// Publishes a layout in which the two cells have exchanged their keys.
pub fn swap_cells(cluster: &mut Cluster) {
    let Layout { number, mut cells } =
        cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    cells.iter_mut().for_each(|cell| cell.cell_id ^= 1);
    cluster.publish_records(vec![Record::Layout(Layout { number: number + 1, cells })]);
}

/// L2
#[test]
fn creation_in_an_old_layout_does_not_finish_after_its_retry_in_a_new_one() {
    let (mut cluster, request, old_holders, new_holders) = start_two_cells();
    hold_messages(&mut cluster, |_, message| {
        matches!(message, Message::Deal(DealMessage::SubShare { .. }))
    });
    let first_attempt = cluster.send_request(old_holders[0], request.clone());
    cluster.run_for(SECOND / 10);
    cluster.clear_frame_hook();
    swap_cells(&mut cluster);
    cluster.execute_key_request(new_holders[0], request).unwrap();
    assert_eq!(cluster.release_held_frames(), 20);
    assert_eq!(
        get_error_code(cluster.wait_for_reply(first_attempt).result),
        Some(ErrorCode::VersionConflict)
    );
    assert!(old_holders.iter().all(|holder| cluster.get_disk(*holder).entries.is_empty()));
}

/// L2
#[test]
fn retry_in_another_cell_prepares_nothing_while_the_key_awaits_its_move() {
    let (mut cluster, request, old_holders, new_holders) = start_two_cells();
    cluster.execute_key_request(old_holders[0], request.clone()).unwrap();
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    swap_cells(&mut cluster);
    for entry_node in new_holders {
        let result = cluster.execute_request(entry_node, request.clone());
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
        cluster.run_for(SECOND / 10);
    }
    assert!(new_holders.iter().all(|holder| cluster.get_disk(*holder).entries.is_empty()));
}

/// S7
#[test]
fn delayed_lookup_does_not_report_a_key_absent_that_has_moved_meanwhile() {
    let (mut cluster, request, old_holders, new_holders) = start_two_cells();
    let key_id = cluster.execute_key_request(old_holders[0], request).unwrap().record.key_id;
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::Route(RouteMessage::Check(_)) => Verdict::Drop,
        Message::Route(_) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    cluster.run_for(SECOND);
    let lookup = cluster.create_request(Operation::GetKey(key_id));
    let handle = cluster.send_request(new_holders[0], lookup);
    cluster.run_for(SECOND / 5);
    swap_cells(&mut cluster);
    cluster.wait_until("the key has moved", |cluster| {
        old_holders.iter().all(|holder| list_versions(cluster, *holder, key_id).is_empty())
    });
    cluster.retire_old_layouts();
    cluster.wait_until("no forwarding record remains", |cluster| {
        old_holders.iter().all(|holder| cluster.get_stored_entry(*holder, key_id).is_none())
    });
    cluster.run_for(SECOND / 100);
    assert!(cluster.find_reply(handle).is_none());
    cluster.clear_frame_hook();
    assert_eq!(cluster.release_held_frames(), 5);
    assert_eq!(get_error_code(cluster.wait_for_reply(handle).result), Some(ErrorCode::Unavailable));
}

/// V2
#[test]
fn repeated_refresh_is_not_confirmed_from_one_settle_certificate() {
    let (mut cluster, _, key_id, [coordinator, ..]) = start_with_key(5);
    drop_messages(&mut cluster, |_, _, message| is_settle_certificate(message));
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    cluster.send_request(coordinator, request.clone());
    cluster.wait_until("the coordinator has settled version 2", |cluster| {
        list_versions(cluster, coordinator, key_id) == [(2, Stage::Settled)]
    });
    // The others learn nothing from the coordinator, and it then settles a later version alone.
    drop_messages(&mut cluster, |_, _, message| {
        is_settle_certificate(message) || matches!(message, Message::Reconcile(_))
    });
    cluster.run_for(SECOND / 10);
    let other = cluster.create_request(Operation::RefreshKey(key_id));
    cluster.send_request(coordinator, other);
    cluster.run_for(SECOND / 10);
    assert_eq!(list_versions(&cluster, coordinator, key_id), [(3, Stage::Settled)]);
    assert_eq!(
        get_error_code(cluster.execute_request(coordinator, request)),
        Some(ErrorCode::Unavailable)
    );
}

/// P8
#[test]
fn one_holder_cannot_end_a_forwarded_refresh_with_a_final_error() {
    let (mut cluster, _, key_id, holders) = start_with_key(6);
    let mut has_lied = false;
    cluster.set_frame_hook(move |_, _, frame| {
        if let Message::Route(RouteMessage::Answer { answer, .. }) = &mut frame.message
            && !std::mem::replace(&mut has_lied, true)
        {
            *answer = Answer::Served(Err(RequestError::new(ErrorCode::KeyDisabled, "a lie")));
        }
        Verdict::Deliver
    });
    let key = cluster.refresh_key(find_outsider(&cluster, &holders), key_id).unwrap();
    assert_eq!(get_generation(&cluster, &key), 2);
}

/// R6
#[test]
fn forwarding_record_of_a_key_that_has_moved_back_is_no_recovery() {
    let (mut cluster, request, holders @ [restored, ..], _) = start_two_cells();
    let key_id = cluster.execute_key_request(restored, request).unwrap().record.key_id;
    swap_cells(&mut cluster);
    cluster.wait_until("the key has moved", |cluster| {
        get_key_state(cluster, restored, key_id) == KeyState::Moved
    });
    swap_cells(&mut cluster);
    cluster.run_for(SECOND / 100);
    let backup = cluster.snapshot_disk(restored);
    assert!(backup.entries[&key_id].successor.is_some());
    cluster.wait_until("the key has moved back", |cluster| {
        holders
            .iter()
            .all(|holder| list_versions(cluster, *holder, key_id) == [(3, Stage::Settled)])
    });
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Reconcile(_)));
    cluster.restore_disk(restored, &backup);
    cluster.run_for(SECOND);
    assert_eq!(get_key_state(&cluster, restored, key_id), KeyState::Pending);
}

/// R8
#[test]
fn one_silent_peer_does_not_keep_blank_nodes_waiting_for_each_other() {
    let mut cluster = Cluster::with_node_count(5);
    cluster.destroy_node(NodeId(5));
    cluster.list_running_nodes().into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.wait_until_ready();
    cluster.list_running_nodes().into_iter().for_each(|node_id| cluster.replace_node(node_id));
    cluster.wait_until("all recoveries are complete", |cluster| {
        let node_ids = cluster.list_running_nodes();
        node_ids.into_iter().all(|node_id| get_recovery(cluster, node_id).is_complete)
    });
}

/// V3, L4
#[test]
fn version_with_a_drained_dead_holder_awaits_a_move_until_it_is_superseded() {
    let (mut cluster, _, key_id, [drained, holder, ..]) = start_with_key(5);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    let added = cluster.add_node();
    let first_layout =
        cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    let mut layout = Layout { number: 2, ..first_layout.clone() };
    layout.cells[0]
        .members
        .iter_mut()
        .filter(|member| member.node_id == drained)
        .for_each(|member| member.node_id = added);
    cluster.publish_records(vec![Record::Layout(layout)]);
    cluster.wait_until("the move is committed", |cluster| {
        list_versions(cluster, holder, key_id).contains(&(2, Stage::Committed))
    });
    cluster.destroy_node(added);
    cluster.publish_records(vec![Record::Layout(Layout { number: 3, ..first_layout })]);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_node(holder).get_status().keys.awaiting_move, Some(1));
    cluster.clear_frame_hook();
    cluster.wait_until("a new version has settled", |cluster| {
        matches!(list_versions(cluster, holder, key_id)[..], [(3.., Stage::Settled)])
    });
}

/// T2
#[test]
fn late_heartbeat_of_an_ended_process_raises_no_alarm() {
    let mut cluster = Cluster::with_node_count(5);
    let (restarted, peer) = (NodeId(1), NodeId(2));
    cluster.set_frame_hook(move |sender, recipient, _| {
        if (sender, recipient) == (restarted, peer) { Verdict::Hold } else { Verdict::Deliver }
    });
    cluster.disconnect_nodes(restarted, peer);
    cluster.run_for(SECOND / 10);
    cluster.clear_frame_hook();
    cluster.cut_power(restarted);
    cluster.restart_node(restarted);
    cluster.run_for(SECOND / 10);
    cluster.crash_node(restarted);
    cluster.run_for(SECOND / 100);
    assert!(cluster.release_held_frames() > 0);
    cluster.run_for(SECOND / 10);
    assert_eq!(cluster.list_alarms(peer), Vec::<&Alarm>::new());
}

/// P4
#[test]
fn new_holders_sign_before_a_move_settles_while_the_old_ones_are_down() {
    let (mut cluster, request, old_holders, new_holders) = start_two_cells();
    let key = cluster.execute_key_request(old_holders[0], request).unwrap();
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    swap_cells(&mut cluster);
    cluster.wait_until("the move is committed", |cluster| {
        new_holders.iter().all(|holder| {
            list_versions(cluster, *holder, key.record.key_id) == [(2, Stage::Committed)]
        })
    });
    old_holders.into_iter().for_each(|holder| cluster.crash_node(holder));
    cluster.run_for(SECOND);
    cluster.sign_with_key(new_holders[0], &key).unwrap();
}

/// V3
#[test]
fn removed_holder_does_not_keep_a_dead_creation_blocked() {
    let mut cluster = Cluster::with_node_count(5);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(NodeId(1), request);
    cluster.run_for(SECOND / 10);
    let key_id = *cluster.get_disk(NodeId(1)).entries.keys().next().unwrap();
    cluster.destroy_node(NodeId(5));
    cluster.replace_node(NodeId(4));
    cluster.replace_node(NodeId(3));
    cluster.run_for(5 * SECOND);
    assert!(matches!(get_key_state(&cluster, NodeId(3), key_id), KeyState::Blocked(_)));
    cluster.remove_node(NodeId(5));
    cluster.run_for(5 * SECOND);
    assert_eq!(get_key_state(&cluster, NodeId(3), key_id), KeyState::Abandoned);
}

/// R6
#[test]
fn inventory_is_provisional_again_until_new_cell_peers_are_heard() {
    let (mut cluster, ..) = start_with_key(5);
    cluster.run_for(SECOND);
    let added = [cluster.add_node(), cluster.add_node()];
    let claims = record_messages(&mut cluster, move |sender, _, message| match message {
        Message::Reconcile(ReconcileMessage::Page(page)) if added.contains(&sender) => {
            page.pull_id = 0;
            None
        }
        Message::Reconcile(ReconcileMessage::Page(page)) => Some(page.has_recovered),
        _ => None,
    });
    cluster.change_layout(&added, &[]);
    cluster.run_for(2 * SECOND);
    assert!(claims.borrow().contains(&false) && !claims.borrow().contains(&true));
}

/// V2
#[test]
fn acknowledgements_do_not_make_an_invalid_settle_certificate_a_result() {
    let (mut cluster, _, key_id, [coordinator, byzantine_node, ..]) = start_with_key(5);
    // The rewritten refusals stand for late acknowledgements of another settle certificate.
    record_messages(&mut cluster, move |sender, _, message| {
        let Message::Settle(SettleMessage { step, .. }) = message else { return None };
        match step {
            Step::Endorsed(_, endorsement) if sender == byzantine_node => {
                endorsement.signature.0[40] ^= 1
            }
            Step::Refused(_) => *step = Step::Stored(Stage::Settled, [0; 16]),
            _ => {}
        }
        Some(())
    });
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    assert_eq!(
        get_error_code(cluster.execute_request(coordinator, request)),
        Some(ErrorCode::Unavailable)
    );
}

/// R6
#[test]
fn answers_from_before_and_after_a_move_do_not_make_a_key_unrecoverable() {
    let (mut cluster, request, old_holders @ [restored, lagging, ..], new_holders) =
        start_two_cells();
    let key_id = cluster.execute_key_request(restored, request).unwrap().record.key_id;
    let mut backup = cluster.snapshot_disk(restored);
    refresh_and_settle(&mut cluster, key_id);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    swap_cells(&mut cluster);
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Repair(_)));
    backup.changes = cluster.list_changes();
    cluster.restore_disk(restored, &backup);
    cluster.run_for(5 * SECOND);
    cluster.pause_node(restored);
    // One old holder keeps showing the version that the restored one lacks.
    cluster.set_disk_full(lagging, true);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(50)]);
    cluster.wait_until("the key has moved", |cluster| {
        old_holders[2..].iter().all(|holder| list_versions(cluster, *holder, key_id).is_empty())
    });
    // Each new holder's first answer is the one that it would have given before the move.
    let mut answered = BTreeSet::new();
    cluster.set_frame_hook(move |sender, _, frame| {
        if let Message::Reconcile(ReconcileMessage::View(view)) = &mut frame.message
            && new_holders.contains(&sender)
            && answered.insert(sender)
        {
            (view.versions, view.records) = Default::default();
        }
        Verdict::Deliver
    });
    cluster.resume_node(restored);
    cluster.wait_until("the node has learned of the move", |cluster| {
        let state = get_key_state(cluster, restored, key_id);
        assert_ne!(state, KeyState::Unrecoverable);
        state == KeyState::Moved
    });
}

/// L2: a conflict would make the client create a second key.
#[test]
fn retry_at_a_new_holder_returns_the_confirmed_key() {
    let mut cluster = Cluster::with_node_count(5);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let key = cluster.execute_key_request(NodeId(1), request.clone()).unwrap();
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    let new_holder = cluster.add_node();
    cluster.change_layout(&[new_holder], &[NodeId(1)]);
    cluster.wait_until_ready();
    assert_eq!(cluster.execute_key_request(new_holder, request).unwrap().record, key.record);
}
