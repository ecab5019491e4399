//! T3: what a starting node does before it has merged with a majority of its cell.

use keymend_protocol::api::{ErrorCode, KeyPresence, NodeState, Operation};
use keymend_protocol::cluster::{KeyStatus, Record, StateConfirmation};
use keymend_protocol::key::KeyName;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::repair::{RepairMessage, RepairTarget};
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, NodeId, StartQuorum};
use keymend_sim::{Cluster, ClusterOptions};

use crate::mixed_backups::take_backups;
use crate::support::*;

fn get_state(cluster: &Cluster, node_id: NodeId) -> NodeState {
    cluster.get_node(node_id).get_state()
}

fn set_key_status(cluster: &mut Cluster, key_id: KeyId, status: KeyStatus) {
    cluster.publish_records(vec![cluster.get_cluster_state().propose_key_status(key_id, status)]);
    cluster.run_for(SECOND);
}

fn destroy_key(cluster: &mut Cluster, key_id: KeyId) {
    set_key_status(cluster, key_id, KeyStatus::PendingDestruction { not_before_ms: 0 });
    set_key_status(cluster, key_id, KeyStatus::Destroyed);
}

fn list_missing_counts(cluster: &Cluster, node_id: NodeId) -> Vec<usize> {
    let startup = cluster.get_node(node_id).get_status().startup.unwrap();
    startup.cells.iter().map(|cell| cell.missing_count).collect()
}

fn propose_confirmation(cluster: &Cluster, node_id: NodeId) -> Record {
    let boot_id = cluster.get_node(node_id).get_status().startup.unwrap().boot_id;
    let state_digest = cluster.get_cluster_state().get_digest();
    Record::ConfirmState(StateConfirmation { node_id, boot_id, state_digest })
}

/// Restarts `side` in a partition of its own.
fn restart_in_partition(cluster: &mut Cluster, side: &[NodeId]) {
    cluster.partition_nodes(side);
    side.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(5 * SECOND);
}

#[test]
fn holders_that_missed_a_status_change_do_not_sign_after_a_restart_in_a_minority() {
    let (mut cluster, key, key_id, holders) = start_with_key(8);
    // Half of the cell is no majority.
    let stale = &holders[..4];
    stale.iter().for_each(|holder| cluster.crash_node(*holder));
    set_key_status(&mut cluster, key_id, KeyStatus::Disabled);
    restart_in_partition(&mut cluster, stale);
    cluster.run_for(120 * SECOND);
    let result = cluster.sign_with_key(stale[0], &key);
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    assert_eq!(cluster.get_node(stale[0]).get_key_presence(&key_id), KeyPresence::Unknown);
    assert_eq!(list_missing_counts(&cluster, stale[0]), [1]);

    cluster.heal_partitions();
    cluster.wait_until_ready();
    let result = cluster.sign_with_key(stale[0], &key);
    assert_eq!(get_error_code(result), Some(ErrorCode::KeyDisabled));
}

#[test]
fn restored_backups_do_not_sign_with_a_destroyed_key() {
    let (mut cluster, key, key_id, holders) = start_with_key(9);
    let backups = holders.map(|holder| cluster.snapshot_disk(holder));
    destroy_key(&mut cluster, key_id);
    for (holder, backup) in holders.iter().zip(&backups).take(3) {
        cluster.restore_disk(*holder, backup);
    }
    cluster.partition_nodes(&holders[..3]);
    cluster.run_for(60 * SECOND);
    let result = cluster.sign_with_key(holders[0], &key);
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
}

#[test]
fn starting_node_repairs_itself_but_helps_no_repair() {
    let (mut cluster, key, key_id, holders) = start_with_key(12);
    let [starting, requester, ..] = holders;
    let expected = list_shares(&cluster, starting, key_id);
    cluster.corrupt_entry(starting, key_id);
    cluster.partition_nodes(&holders);
    cluster.restart_node(starting);
    cluster.wait_until("the share is repaired", |cluster| {
        list_shares(cluster, starting, key_id) == expected
    });
    cluster.run_for(SECOND);
    assert_eq!(get_state(&cluster, starting), NodeState::Merging);

    let mut helper_sets = keymend_crypto::Quorum::ALL.into_iter();
    let helpers = helper_sets
        .find(|set| key.record.get_members(*set) == [starting, holders[2], holders[3]])
        .unwrap();
    let target = RepairTarget { key_id, digest: key.record.compute_version_id().digest, helpers };
    let contributors = record_messages(&mut cluster, |sender, _, message| {
        keymend_sim::list_contribution_targets(message).first().map(|_| sender)
    });
    for helper in [starting, holders[2]] {
        let request = RepairMessage::Request { target, needs_record: false };
        assert!(cluster.inject_message(requester, helper, request));
        let request = create_range_request(key.record.get_members(helpers).into());
        assert!(cluster.inject_message(requester, helper, request));
    }
    cluster.run_for(SECOND);
    assert_eq!(contributors.take(), [holders[2]; 2]);
}

#[test]
fn starting_node_erases_no_destroyed_key() {
    let (mut cluster, _, key_id, [holder, ..]) = start_with_key(5);
    restart_in_partition(&mut cluster, &[holder]);
    destroy_key(&mut cluster, key_id);
    assert!(cluster.get_stored_entry(holder, key_id).is_some());
    cluster.heal_partitions();
    cluster.wait_until("the key is erased", |cluster| {
        cluster.get_stored_entry(holder, key_id).is_none()
    });
}

#[test]
fn starting_node_keeps_the_share_of_a_key_that_moved_away() {
    let (mut cluster, _, key_id, [drained, ..]) = start_with_key(14);
    cluster.crash_node(drained);
    cluster.change_layout(&[], &[drained]);
    let new_holders = cluster.get_holders(key_id);
    cluster.run_for(20 * SECOND);
    cluster.partition_nodes(&[&new_holders[..], &[drained]].concat());
    cluster.restart_node(drained);
    cluster.run_for(SECOND);
    assert!(cluster.inject_message(new_holders[0], drained, ReconcileMessage::Changed(key_id)));
    cluster.run_for(20 * SECOND);
    assert_eq!(list_shares(&cluster, drained, key_id).len(), 1);
    cluster.heal_partitions();
    cluster.wait_until("the share is erased", |cluster| {
        list_shares(cluster, drained, key_id).is_empty()
    });
}

#[test]
fn confirmation_starts_one_process_once_it_has_the_confirmed_state() {
    let (mut cluster, key, key_id, holders) = start_with_key(9);
    let side = &holders[..3];
    restart_in_partition(&mut cluster, side);
    let other_key_id = KeyId::new(key_id.get_seed(), [0; 24]);
    let record = cluster.get_cluster_state().propose_key_status(other_key_id, KeyStatus::Disabled);
    let missed = cluster.sign_records(vec![record]);
    let records = side.iter().map(|node_id| propose_confirmation(&cluster, *node_id)).collect();
    let confirmation = cluster.sign_records(records);

    cluster.submit_changes(side[0], &[confirmation]);
    cluster.run_for(3 * SECOND);
    assert_eq!(get_state(&cluster, side[0]), NodeState::Merging);
    cluster.submit_changes(side[0], &[missed]);
    cluster.run_for(3 * SECOND);
    cluster.sign_with_key(side[0], &key).unwrap();

    cluster.restart_node(side[0]);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_state(&cluster, side[0]), NodeState::Merging);
}

#[test]
fn confirmation_of_an_earlier_process_cannot_be_replayed_to_a_backup() {
    let (mut cluster, _, _, [node, ..]) = start_with_key(5);
    let backup = cluster.snapshot_disk(node);
    restart_in_partition(&mut cluster, &[node]);
    let confirmation = [cluster.sign_records(vec![propose_confirmation(&cluster, node)])];
    cluster.submit_changes(node, &confirmation);
    assert_eq!(get_state(&cluster, node), NodeState::Serving);

    cluster.restore_disk(node, &backup);
    cluster.partition_nodes(&[node]);
    cluster.submit_changes(node, &confirmation);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_state(&cluster, node), NodeState::Merging);
}

#[test]
fn node_needs_a_majority_of_its_cell_in_every_active_layout() {
    let mut cluster = Cluster::with_node_count(7);
    let added: Vec<_> = (0..4).map(|_| cluster.add_node()).collect();
    cluster.change_layout(&added, &[4, 5, 6, 7].map(NodeId));
    cluster.wait_until_ready();
    restart_in_partition(&mut cluster, &[&added[..], &[NodeId(1)]].concat());
    assert_eq!(list_missing_counts(&cluster, NodeId(1)), [0, 3]);
    assert_eq!(get_state(&cluster, added[0]), NodeState::Serving);
}

#[test]
fn node_in_no_layout_needs_a_majority_of_one_cell() {
    let mut cluster = Cluster::start(ClusterOptions { node_count: 12, ..Default::default() });
    let spare = cluster.add_node();
    cluster.wait_until_ready();
    cluster.partition_nodes(&(7..=12).map(NodeId).collect::<Vec<_>>());
    cluster.restart_node(spare);
    cluster.run_for(5 * SECOND);
    assert_eq!(list_missing_counts(&cluster, spare), [1]);
    cluster.heal_partitions();
    cluster.wait_until_ready();
}

#[test]
fn fenced_incarnation_does_not_count_toward_a_majority() {
    let mut cluster = Cluster::with_node_count(5);
    let [starting, peer, fenced] = [1, 2, 3].map(NodeId);
    let backup = cluster.snapshot_disk(fenced);
    cluster.replace_node(fenced);
    cluster.wait_until_ready();
    drop_messages(&mut cluster, move |_, recipient, message| {
        recipient == fenced && matches!(message, Message::Link(LinkMessage::Changes { .. }))
    });
    cluster.restore_disk(fenced, &backup);
    cluster.partition_nodes(&[starting, peer, fenced]);
    cluster.restart_node(starting);
    cluster.run_for(5 * SECOND);
    assert_eq!(list_missing_counts(&cluster, starting), [1]);
}

/// S7: the nodes' cluster files have the retirement, but their disks are from before the move.
#[test]
fn key_on_disks_restored_from_before_a_retired_layout_is_not_reported_missing() {
    check_key_in_retired_layout(false);
}

/// S7: the new holders have not heard of the key, so only the lookup in the retired layout finds it.
#[test]
fn lookup_finds_a_key_that_the_holders_in_a_retired_layout_have_not_announced() {
    check_key_in_retired_layout(true);
}

fn check_key_in_retired_layout(drops_announcements: bool) {
    let (mut cluster, key, key_id, old_holders) = start_with_key(5);
    let added: Vec<_> = (0..5).map(|_| cluster.add_node()).collect();
    let backups: Vec<_> =
        cluster.list_nodes().into_iter().map(|id| (id, cluster.snapshot_disk(id))).collect();
    cluster.change_layout(&added, &old_holders);
    cluster.wait_until("the key has moved", |cluster| {
        old_holders.iter().all(|holder| list_shares(cluster, *holder, key_id).is_empty())
    });
    cluster.retire_old_layouts();
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    drop_messages(&mut cluster, move |sender, recipient, message| {
        drops_announcements
            && old_holders.contains(&sender)
            && !old_holders.contains(&recipient)
            && matches!(message, Message::Reconcile(_) | Message::Catalog(_) | Message::Deal(_))
    });
    for (node_id, mut backup) in backups {
        backup.changes = cluster.list_changes();
        cluster.restore_disk(node_id, &backup);
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_key(added[0], key_id).unwrap().record, key.record);
    let missing_id = KeyId::new(key_id.get_seed(), [0; 24]);
    assert_eq!(get_error_code(cluster.get_key(added[0], missing_id)), Some(ErrorCode::KeyNotFound));

    old_holders.iter().for_each(|holder| cluster.crash_node(*holder));
    assert_eq!(get_error_code(cluster.get_key(added[0], key_id)), Some(ErrorCode::Unavailable));
    old_holders.iter().for_each(|holder| cluster.remove_node(*holder));
    assert_eq!(get_error_code(cluster.get_key(added[0], missing_id)), Some(ErrorCode::KeyNotFound));
}

#[test]
fn starting_node_does_not_advance_an_unsettled_version_that_it_repaired() {
    let (mut cluster, _, key_id, holders) = start_with_key(12);
    let starting = holders[0];
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    cluster.send_request(holders[1], request);
    cluster.run_for(SECOND);
    cluster.corrupt_entry(starting, key_id);
    cluster.partition_nodes(&holders);
    let sent = record_messages(&mut cluster, move |sender, _, message| {
        (sender == starting && matches!(message, Message::Settle(_) | Message::Deal(_)))
            .then_some(())
    });
    cluster.restart_node(starting);
    cluster.run_for(20 * SECOND);
    assert_eq!(list_shares(&cluster, starting, key_id).len(), 2);
    assert_eq!(sent.take().len(), 0);
    cluster.heal_partitions();
    cluster.wait_until("the version has settled", |cluster| {
        list_shares(cluster, starting, key_id).len() == 1
    });
}

#[test]
fn restarted_and_replaced_nodes_serve_with_the_smallest_majority() {
    let (mut cluster, key, _, [restarted, replaced, _, first_down, second_down]) =
        start_with_key(5);
    [first_down, second_down].into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.restart_node(restarted);
    cluster.run_for(2 * SECOND);
    cluster.sign_with_key(restarted, &key).unwrap();
    cluster.replace_node(replaced);
    cluster.run_for(2 * SECOND);
    assert_eq!(get_state(&cluster, replaced), NodeState::Serving);
}

/// T6: the omitted approvals leave the former holders without a current incarnation.
#[test]
fn former_holder_whose_approval_is_omitted_can_still_have_a_share() {
    let (mut cluster, _, key_id, old_holders) = start_with_key(5);
    let added: Vec<_> = (0..5).map(|_| cluster.add_node()).collect();
    cluster.change_layout(&added, &old_holders);
    cluster.retire_old_layouts();
    let rotation = cluster.propose_rotation();
    old_holders.iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.publish_rotation(rotation);
    let state = cluster.get_cluster_state();
    assert_eq!(state.list_possible_former_holders(&key_id, &[].into()), old_holders.into());
}

/// T3: 3 votes would make an erasure certificate.
#[test]
fn starting_holders_in_a_minority_erase_no_destroyed_key() {
    let (mut cluster, _, key_id, holders) = start_with_key(12);
    restart_in_partition(&mut cluster, &holders);
    destroy_key(&mut cluster, key_id);
    cluster.run_for(10 * SECOND);
    for holder in holders {
        assert_eq!(list_shares(&cluster, holder, key_id).len(), 1, "node_id {holder}");
    }
}

/// T3, D1: all other holders confirm the destruction, but the voters may have a cancellation.
#[test]
fn holder_that_awaits_the_voters_erases_no_damage_of_a_destroyed_key() {
    let options =
        ClusterOptions { node_count: 10, cell_count: 2, has_log: true, ..Default::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { start_quorum: StartQuorum::Cluster, ..options });
    let key = cluster.create_key(keymend_crypto::Scheme::Ed25519).record;
    let (key_id, holder) = (key.key_id, key.holders[0]);
    cluster.partition_nodes(&key.holders);
    destroy_key(&mut cluster, key_id);
    // The holder stores its receipt of the destruction, whose waiting period is at least 10 s.
    cluster.run_for(3 * SECOND);
    cluster.restart_node(holder);
    let can_erase = |cluster: &Cluster| cluster.get_node(holder).can_erase_damage(&key_id);
    assert!(!cluster.run_until(30 * SECOND, can_erase));
    assert_eq!(get_state(&cluster, holder), NodeState::Merging);
    cluster.heal_partitions();
    cluster.wait_until("the holder may erase the key's damage", can_erase);
}

/// S7: each of the 3 running holders can compare its inventory with only 2 others.
fn read_absent_key_after_restart(node_count: u32) -> ErrorCode {
    let (mut cluster, _, key_id, holders) = start_with_key(node_count);
    let absent_id = KeyId::new(key_id.get_seed(), [0; 24]);
    let count_holders = |zone: &u32| holders.iter().filter(|holder| holder.0 % 3 == *zone).count();
    let zone = (0..3).max_by_key(count_holders).unwrap();
    let (stopped, running): (Vec<NodeId>, Vec<_>) =
        cluster.list_nodes().iter().partition(|node_id| node_id.0 % 3 == zone);
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    running.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(30 * SECOND);
    cluster.get_key(running[0], key_id).unwrap();
    get_error_code(cluster.get_key(running[0], absent_id)).unwrap()
}

#[test]
fn absent_key_is_not_found_after_a_restart_with_a_zone_down() {
    assert_eq!([6, 12].map(read_absent_key_after_restart), [ErrorCode::KeyNotFound; 2]);
}

/// These 3 nodes see the same as 3 that were restored to before the key.
#[test]
#[should_panic(expected = "known issue: an absent key is unavailable")]
fn absent_key_is_not_found_after_a_restart_of_three_of_five_nodes() {
    let code = read_absent_key_after_restart(5);
    assert!(code == ErrorCode::KeyNotFound || code.is_retryable(), "{code:?}");
    assert_eq!(code, ErrorCode::KeyNotFound, "known issue: an absent key is unavailable");
}

/// S7, K3: the only nodes with the key's row are no holders, and the holders with its shares are down.
#[test]
fn three_restored_holders_deny_no_key_beside_two_stopped_ones() {
    for node_count in [5, 6, 9, 12] {
        let (mut cluster, ..) = start_with_key(node_count);
        cluster.run_for(5 * SECOND);
        let backups = take_backups(&cluster, &cluster.list_nodes());
        let key = cluster.create_key(keymend_crypto::Scheme::Ed25519).record;
        let (restored, stopped) = key.holders.split_at(3);
        stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
        for (node_id, disk) in backups.iter().filter(|(id, _)| restored.contains(id)) {
            cluster.restore_disk(*node_id, disk);
        }
        for _ in 0..40 {
            cluster.run_for(SECOND / 2);
            let code = get_error_code(cluster.get_key(restored[0], key.key_id));
            assert_ne!(code, Some(ErrorCode::KeyNotFound), "node_count {node_count}");
        }
    }
}

/// Returns a name whose present holders are none of the `stopped` nodes, with those holders.
fn find_name_without(cluster: &Cluster, stopped: &[NodeId]) -> (Operation, [NodeId; 5]) {
    let namespace = "default".parse().unwrap();
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap();
    let reads = (0..).map(|index| {
        let name: KeyName = format!("name-{index}").parse().unwrap();
        let holders = layout.select_holders(name.derive_seed(namespace));
        (Operation::GetNamedKey { namespace, name }, holders)
    });
    reads.into_iter().find(|(_, holders)| !holders.iter().any(|id| stopped.contains(id))).unwrap()
}

/// S7: the cluster file of their first start has a retirement, and lacks their approval.
#[test]
fn nodes_that_are_added_after_a_retirement_do_not_count_as_restored() {
    let (mut cluster, _, _, original) = start_with_key(5);
    for added_count in [1, 7] {
        let added = Vec::from_iter((0..added_count).map(|_| cluster.add_node()));
        cluster.change_layout(&added, &[]);
        cluster.wait_until("the key has moved", crate::retirement::can_retire);
        cluster.retire_old_layouts();
        cluster.run_for(5 * SECOND);
    }
    let stopped = &original[..3];
    let (read, holders) = find_name_without(&cluster, stopped);
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.run_for(10 * SECOND);
    for holder in holders {
        let request = cluster.create_request(read.clone());
        let code = get_error_code(cluster.execute_key_request(holder, request));
        assert_eq!(code, Some(ErrorCode::KeyNotFound), "node_id {holder}");
    }
}

/// K5, S7: `get_or_create_key` creates a name only after `key_not_found`.
#[test]
fn stopped_former_holders_block_no_new_name_unless_its_holders_are_restored() {
    let (mut cluster, _, _, original) = start_with_key(5);
    let added = [(); 7].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    let stopped = &original[..3];
    let (read, holders) = find_name_without(&cluster, stopped);
    cluster.wait_until("the key has moved", crate::retirement::can_retire);
    let backups = take_backups(&cluster, &holders);
    cluster.retire_old_layouts();
    cluster.run_for(5 * SECOND);
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    let read_name = |cluster: &mut Cluster| {
        cluster.run_for(10 * SECOND);
        holders.map(|holder| {
            let request = cluster.create_request(read.clone());
            get_error_code(cluster.execute_key_request(holder, request))
        })
    };
    assert_eq!(read_name(&mut cluster), [Some(ErrorCode::KeyNotFound); 5]);
    backups.iter().for_each(|(node_id, disk)| cluster.restore_disk(*node_id, disk));
    assert_eq!(read_name(&mut cluster), [Some(ErrorCode::Unavailable); 5]);
    // A current cluster file hides no restore.
    for (node_id, mut disk) in backups {
        let mut file_changes = cluster.list_changes();
        let stored_changes = std::mem::replace(&mut disk.changes, file_changes.clone());
        file_changes.retain(|change| !stored_changes.contains(change));
        cluster.restore_disk(node_id, &disk);
        cluster.with_node(node_id, |node| node.record_file_changes(&file_changes));
    }
    assert_eq!(read_name(&mut cluster), [Some(ErrorCode::Unavailable); 5]);
}

/// The other members have stored the approval of the member that starts for the first time.
#[test]
#[should_panic(expected = "known issue: a first start ends the wait of its cell for the voters")]
fn first_start_of_a_member_does_not_end_the_wait_for_the_voters() {
    let options = ClusterOptions { node_count: 18, cell_count: 3, ..Default::default() };
    let mut cluster = Cluster::start(ClusterOptions { has_log: true, ..options });
    let key = cluster.create_key(keymend_crypto::Scheme::Ed25519);
    let holders = key.record.holders;
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap();
    let cell = layout.find_cell(holders[0]).unwrap();
    let members = Vec::from_iter(cell.members.iter().map(|member| member.node_id));
    let new_member = *members.iter().find(|node_id| !holders.contains(node_id)).unwrap();
    members.iter().for_each(|node_id| cluster.crash_node(*node_id));
    let revocation = crate::governance::revoke_client(&mut cluster);
    cluster.submit_changes(find_outsider(&cluster, &members), &[revocation]);
    cluster.run_for(5 * SECOND);
    holders.iter().for_each(|node_id| cluster.restart_node(*node_id));
    let disk = keymend_sim::Disk { has_stored_state: false, ..cluster.snapshot_disk(new_member) };
    cluster.restore_disk(new_member, &disk);
    cluster.partition_nodes(&members);
    cluster.run_for(3 * SECOND / 2);
    let can_sign = cluster.sign_with_key(holders[0], &key).is_ok();
    cluster.heal_partitions();
    cluster.run_for(20 * SECOND);
    let code = get_error_code(cluster.sign_with_key(holders[0], &key));
    assert_eq!(code, Some(ErrorCode::Unauthenticated));
    assert!(!can_sign, "known issue: a first start ends the wait of its cell for the voters");
}
