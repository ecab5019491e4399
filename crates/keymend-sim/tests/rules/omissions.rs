//! T6: what a node may conclude while a rotation has omitted an approval or a layout.

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyState, Operation};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::{Alarm, KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::support::*;

/// Replaces `drained` by `added` in the layout, and waits until it has erased its share.
fn move_key(cluster: &mut Cluster, key_id: KeyId, drained: NodeId, added: NodeId) {
    cluster.change_layout(&[added], &[drained]);
    cluster.wait_until("the key has moved", |cluster| {
        list_shares(cluster, drained, key_id).is_empty()
    });
}

/// R6: unlike a removed node, one whose approval is omitted can have shares, and has not answered.
#[test]
fn holders_with_omitted_approvals_do_not_count_as_heard() {
    let (mut cluster, _, key_id, [requester, first, second, third, last]) = start_with_key(5);
    let rotation = cluster.propose_rotation();
    for holder in [first, second, third] {
        cluster.replace_node(holder);
        cluster.wait_until_ready();
    }
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::Repair(_) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    cluster.crash_node(requester);
    cluster.corrupt_entry(requester, key_id);
    cluster.restart_node(requester);
    cluster.run_for(2 * SECOND);
    cluster.publish_rotation(rotation);
    cluster.run_for(20 * SECOND);
    let state = get_key_state(&cluster, requester, key_id);
    assert!(matches!(state, KeyState::Pending | KeyState::Blocked(_)), "{state:?}");
    assert!(!cluster.get_node(last).is_key_unrecoverable(&key_id));

    cluster.clear_frame_hook();
    cluster.adopt_omitted_changes();
    cluster.wait_until("the key is recovered", |cluster| {
        get_key_state(cluster, requester, key_id) == KeyState::Recovered
    });
}

/// L4: the stored state still has the new layout, and the state in memory no longer does.
#[test]
fn node_reports_no_finished_moves_for_a_state_that_it_has_not_stored() {
    let (mut cluster, _, _, holders) = start_with_key(5);
    let rotation = cluster.propose_rotation();
    let added = cluster.add_node();
    cluster.crash_node(added);
    cluster.change_layout(&[added], &[holders[0]]);
    cluster.run_for(5 * SECOND);
    let digest = cluster.get_cluster_state().get_digest();
    cluster.set_disk_full(holders[0], true);
    cluster.submit_changes(holders[0], std::slice::from_ref(&rotation.change));
    cluster.run_for(10 * SECOND);
    let status = cluster.get_node(holders[0]).get_status();
    assert_eq!((status.stored_state_digest, status.keys.awaiting_move), (digest, None));
}

#[test]
fn certificate_of_an_omitted_incarnation_accuses_no_peer() {
    let (mut cluster, _, key_id, [replaced, reader, ..]) = start_with_key(6);
    let rotation = cluster.propose_rotation();
    cluster.replace_node(replaced);
    cluster.wait_until_ready();
    refresh_and_settle(&mut cluster, key_id);
    cluster.publish_rotation(rotation);
    cluster.crash_node(reader);
    cluster.corrupt_entry(reader, key_id);
    cluster.restart_node(reader);
    cluster.run_for(5 * SECOND);
    for node_id in cluster.list_running_nodes() {
        let listing =
            Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 10 };
        for operation in [Operation::GetKey(key_id), listing] {
            let request = cluster.create_request(operation);
            cluster.send_request(node_id, request);
        }
    }
    cluster.run_for(10 * SECOND);
    let alarms = cluster.list_nodes().into_iter().flat_map(|node_id| cluster.list_alarms(node_id));
    let others: Vec<_> =
        alarms.filter(|alarm| !matches!(alarm, Alarm::ChangeOmitted { .. })).collect();
    assert_eq!(others, [] as [&Alarm; 0]);
}

/// R6: a listing in an unknown layout opens no task, so it must be repeated once the layout is known.
#[test]
fn key_of_an_adopted_layout_is_not_recovered_before_its_repair() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let added = cluster.add_node();
    let rotation = cluster.propose_rotation();
    move_key(&mut cluster, key_id, holders[0], added);
    cluster.publish_rotation(rotation);
    let requester = holders[1];
    let expected = list_shares(&cluster, requester, key_id);
    cluster.crash_node(requester);
    cluster.corrupt_entry(requester, key_id);
    cluster.restart_node(requester);
    cluster.run_for(5 * SECOND);
    cluster.adopt_omitted_changes();
    cluster.wait_until("the key is recovered", |cluster| {
        get_key_state(cluster, requester, key_id) == KeyState::Recovered
    });
    assert_eq!(list_shares(&cluster, requester, key_id), expected);
}

/// R6: the backup lacks the omitted layout, so it cannot read the version that its peers list.
#[test]
fn restored_backup_is_not_recovered_while_its_peers_list_an_unknown_layout() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let added = cluster.add_node();
    let backup = cluster.snapshot_disk(holders[1]);
    let rotation = cluster.propose_rotation();
    move_key(&mut cluster, key_id, holders[0], added);
    let expected = list_shares(&cluster, holders[1], key_id);
    cluster.publish_rotation(rotation);
    cluster.restore_disk(holders[1], &backup);
    let is_recovered =
        |cluster: &Cluster| get_key_state(cluster, holders[1], key_id) == KeyState::Recovered;
    assert!(!cluster.run_until(10 * SECOND, is_recovered));
    cluster.adopt_omitted_changes();
    cluster.wait_until("the key is recovered", is_recovered);
    assert_eq!(list_shares(&cluster, holders[1], key_id), expected);
}

/// S7: the keys of an omitted layout can be in cells that no valid layout names.
#[test]
fn listing_fails_while_a_layout_is_omitted() {
    let (mut cluster, _, _, holders) = start_with_key(5);
    let rotation = cluster.propose_rotation();
    let members = (0..5).map(|_| cluster.add_node()).collect::<Vec<_>>();
    let backup = cluster.snapshot_disk(holders[0]);
    cluster.change_layout(&members, &[]);
    cluster.publish_rotation(rotation);
    let assert_listing_fails = |cluster: &mut Cluster| {
        cluster.run_for(5 * SECOND);
        let listing =
            Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 10 };
        let request = cluster.create_request(listing);
        let code = get_error_code(cluster.execute_request(holders[0], request));
        assert_eq!(code, Some(ErrorCode::Unavailable));
    };
    assert_listing_fails(&mut cluster);
    // Now only the other nodes know of the layout.
    cluster.restore_disk(holders[0], &backup);
    assert_listing_fails(&mut cluster);
}

/// R6: the node has read the listings, and loses their layout before it has repaired the key.
#[test]
fn omission_during_a_repair_does_not_leave_the_key_recovered() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let added = cluster.add_node();
    let rotation = cluster.propose_rotation();
    move_key(&mut cluster, key_id, holders[0], added);
    let expected = list_shares(&cluster, added, key_id);
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Repair(_)));
    cluster.crash_node(added);
    cluster.corrupt_entry(added, key_id);
    cluster.restart_node(added);
    cluster.run_for(SECOND);
    cluster.publish_rotation(rotation);
    cluster.run_for(20 * SECOND);
    cluster.clear_frame_hook();
    cluster.adopt_omitted_changes();
    cluster.wait_until("the key is recovered", |cluster| {
        get_key_state(cluster, added, key_id) == KeyState::Recovered
    });
    assert_eq!(list_shares(&cluster, added, key_id), expected);
}

/// V7: a version that was dealt for the omitted layout ranks above the refresh once that is adopted.
#[test]
fn no_refresh_is_confirmed_while_a_layout_is_omitted() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let added = cluster.add_node();
    let rotation = cluster.propose_rotation();
    cluster.crash_node(added);
    cluster.change_layout(&[added], &[holders[0]]);
    cluster.publish_rotation(rotation);
    cluster.run_for(5 * SECOND);
    let code = get_error_code(cluster.refresh_key(holders[1], key_id));
    assert_eq!(code, Some(ErrorCode::VersionConflict));
    cluster.lift_omitted_changes();
    cluster.run_for(10 * SECOND);
    refresh_and_settle(&mut cluster, key_id);
}

/// R6: without the layout of its own version, the node is a holder in none that it knows.
#[test]
fn node_that_loses_the_layout_of_its_version_still_needs_three_holders() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let added = cluster.add_node();
    let rotation = cluster.propose_rotation();
    move_key(&mut cluster, key_id, holders[0], added);
    let backup = cluster.snapshot_disk(added);
    refresh_and_settle(&mut cluster, key_id);
    let expected = list_shares(&cluster, added, key_id);
    cluster.publish_rotation(rotation);
    cluster.restore_disk(added, &backup);
    let is_recovered =
        |cluster: &Cluster| get_key_state(cluster, added, key_id) == KeyState::Recovered;
    assert!(!cluster.run_until(10 * SECOND, is_recovered));
    cluster.adopt_omitted_changes();
    cluster.wait_until("the key is recovered", is_recovered);
    assert_eq!(list_shares(&cluster, added, key_id), expected);
}

/// S7: restored disks lack the omitted layout, so only the entry node knows that keys can be there.
#[test]
fn entry_node_with_an_omitted_layout_denies_no_key_on_the_word_of_nodes_without_it() {
    let (mut cluster, _, key_id, old_nodes) = start_with_key(5);
    let new_nodes = Vec::from_iter((0..5).map(|_| cluster.add_node()));
    let backups = old_nodes.map(|node_id| cluster.snapshot_disk(node_id));
    let rotation = cluster.propose_rotation();
    cluster.change_layout(&new_nodes, &old_nodes);
    cluster.wait_until("the key has moved", |cluster| {
        list_shares(cluster, old_nodes[0], key_id).is_empty()
    });
    let new_key = cluster.create_key(Scheme::Ed25519);
    cluster.publish_rotation(rotation);
    for (node_id, backup) in old_nodes.iter().zip(&backups).skip(1) {
        cluster.restore_disk(*node_id, backup);
        cluster.run_for(5 * SECOND);
    }
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 10 };
    let codes = [Operation::GetKey(new_key.record.key_id), listing].map(|operation| {
        let request = cluster.create_request(operation);
        get_error_code(cluster.execute_request(old_nodes[0], request))
    });
    assert_eq!(codes, [Some(ErrorCode::Unavailable); 2]);
}

/// An omission holds back only the conclusions that it could refute.
#[test]
fn omitted_disabling_stops_no_creation_refresh_or_lookup_of_other_keys() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let rotation = cluster.propose_rotation();
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.publish_rotation(rotation);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_node(holders[0]).get_status().omitted_changes.len(), 1);
    let other_key = cluster.create_key(Scheme::Ed25519);
    refresh_and_settle(&mut cluster, other_key.record.key_id);
    let request = cluster.create_request(Operation::GetKey(KeyId::MIN));
    let code = get_error_code(cluster.execute_request(holders[0], request));
    assert_eq!(code, Some(ErrorCode::KeyNotFound));
}

/// S7: the key is in the other cell, and neither the entry node nor its cell has applied that layout.
#[test]
fn key_of_an_omitted_layout_is_not_denied_by_restored_holders() {
    check_omitted_layout_beside_restored_holders(true);
}

/// Before entry 0, an omitted change does not spread, and the restored nodes are a majority of their cell.
#[test]
#[should_panic(expected = "restored holders deny the key")]
fn key_of_an_omitted_layout_is_not_denied_by_restored_holders_without_a_log() {
    check_omitted_layout_beside_restored_holders(false);
}

fn check_omitted_layout_beside_restored_holders(has_log: bool) {
    let options = ClusterOptions { node_count: 12, cell_count: 2, has_log, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let old_holders = cluster.get_holders(KeyId::new(request.derive_seed(), [0; 24]));
    let backups = old_holders.map(|node_id| (node_id, cluster.snapshot_disk(node_id)));
    let rotation = cluster.propose_rotation();
    crate::regressions::swap_cells(&mut cluster);
    cluster.run_for(2 * SECOND);
    let key_id = cluster.execute_key_request(NodeId(1), request).unwrap().record.key_id;
    cluster.publish_rotation(rotation);
    cluster.run_for(2 * SECOND);
    backups[..4].iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    for attempt in 0..100 {
        cluster.run_for(SECOND / 10);
        let result = cluster.get_key(old_holders[0], key_id);
        assert_ne!(
            get_error_code(result),
            Some(ErrorCode::KeyNotFound),
            "restored holders deny the key in attempt {attempt}"
        );
    }
}

/// V7: the old holders miss the end of the move, and the operators lift its layout.
#[test]
fn adoption_of_a_lifted_layout_undoes_no_refresh() {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519).record;
    let (key_id, old_holders) = (key.key_id, key.holders);
    let rotation = cluster.propose_rotation();
    drop_messages(&mut cluster, move |_, recipient, message| {
        old_holders.contains(&recipient) && matches!(message, Message::Reconcile(_))
    });
    crate::regressions::swap_cells(&mut cluster);
    cluster.run_for(3 * SECOND);
    let new_holder = cluster.get_holders(key_id)[0];
    let moved = cluster.get_key(new_holder, key_id).unwrap().record;
    cluster.publish_rotation(rotation);
    cluster.run_for(2 * SECOND);
    let (_, layout) = cluster.get_cluster_state().list_omitted_changes().next().unwrap();
    let adoption = layout.propose_adoption().unwrap();
    cluster.lift_omitted_changes();
    cluster.clear_frame_hook();
    cluster.run_for(5 * SECOND);
    refresh_and_settle(&mut cluster, key_id);
    cluster.publish_records(adoption);
    cluster.run_for(20 * SECOND);
    let current = cluster.get_key(new_holder, key_id).unwrap().record;
    assert_ne!(current.commitments, moved.commitments);
    cluster.run_for(20 * SECOND);
    for node_id in cluster.list_nodes() {
        let expected = current
            .holders
            .contains(&node_id)
            .then_some((cluster.get_generation(key_id, current.number), Stage::Settled));
        assert_eq!(list_versions(&cluster, node_id, key_id), Vec::from_iter(expected));
    }
}
