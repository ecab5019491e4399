//! R9: keys that can be repaired now go first, and the other keys cost a bounded number of queries.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{BlockReason, KeyState, Operation};
use keymend_protocol::cluster::{MoveRate, Record};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::repair::RepairMessage;
use keymend_protocol::{KeyId, Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::support::*;

const REQUESTER: NodeId = NodeId(1);
/// The nodes of one zone in a cell of 6.
const ZONE: [NodeId; 2] = [NodeId(3), NodeId(6)];

/// Returns a cluster with `key_count` keys, and their IDs in ascending order.
fn start_with_keys(node_count: u32, key_count: usize, limits: Limits) -> (Cluster, Vec<KeyId>) {
    let mut cluster =
        Cluster::start(ClusterOptions { node_count, limits, ..ClusterOptions::default() });
    let key_ids: BTreeSet<_> =
        (0..key_count).map(|_| cluster.create_key(Scheme::Ed25519).record.key_id).collect();
    cluster.run_for(5 * SECOND);
    (cluster, key_ids.into_iter().collect())
}

fn select_keys(cluster: &Cluster, key_ids: &[KeyId], holders: &[NodeId]) -> Vec<KeyId> {
    let is_selected =
        |key_id: &KeyId| holders.iter().all(|holder| cluster.get_holders(*key_id).contains(holder));
    key_ids.iter().copied().filter(is_selected).collect()
}

/// Records the sender, the key and the round of each query.
fn record_queries(cluster: &mut Cluster) -> Rc<RefCell<Vec<(NodeId, KeyId, u64)>>> {
    record_messages(cluster, |sender, _, message| match message {
        Message::Reconcile(ReconcileMessage::Query { key_id, round, .. }) => {
            Some((sender, *key_id, *round))
        }
        _ => None,
    })
}

fn set_move_rate(cluster: &mut Cluster, keys_per_second: u32) {
    let sequence = cluster.get_cluster_state().get_move_rate().sequence + 1;
    cluster.publish_records(vec![Record::MoveRate(MoveRate { sequence, keys_per_second })]);
}

/// Adds a node, retires the first layout, and adds 3 further nodes while the moves are paused.
fn start_with_unmoved_keys() -> (Cluster, Vec<KeyId>) {
    let (mut cluster, key_ids) = start_with_keys(9, 60, Limits::default());
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[]);
    cluster.run_for(20 * SECOND);
    cluster.retire_old_layouts();
    set_move_rate(&mut cluster, 0);
    cluster.run_for(5 * SECOND);
    let added = [(); 3].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    (cluster, key_ids)
}

#[test]
fn layout_change_after_a_retirement_makes_no_key_pending() {
    let (mut cluster, key_ids) = start_with_unmoved_keys();
    let deadline = cluster.get_time() + 10 * SECOND;
    while cluster.step(deadline) {
        for node_id in cluster.list_running_nodes() {
            assert_eq!(get_recovery(&cluster, node_id).pending, 0, "node_id {node_id}");
        }
    }
    for node_id in cluster.list_running_nodes() {
        let entries = cluster.get_disk(node_id).entries.values();
        let forwarded = entries.filter(|entry| entry.successor.is_some());
        assert_eq!(forwarded.count(), 0, "node_id {node_id} has forwarding records");
    }
    set_move_rate(&mut cluster, 1000);
    cluster.run_for(20 * SECOND);
    for key_id in key_ids {
        for holder in cluster.get_holders(key_id) {
            assert_eq!(list_shares(&cluster, holder, key_id).len(), 1);
        }
    }
}

#[test]
fn keys_that_await_a_move_cause_no_queries() {
    let (mut cluster, _) = start_with_unmoved_keys();
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_node(REQUESTER).get_status().keys.awaiting_move > Some(0));
    let queries = record_queries(&mut cluster);
    cluster.run_for(10 * SECOND);
    assert_eq!(queries.borrow().len(), 0);
}

/// Replaces 3 of 6 nodes. Returns the lost keys, and the other keys of [`REQUESTER`].
fn lose_three_disks(cluster: &mut Cluster, key_ids: &[KeyId]) -> (Vec<KeyId>, Vec<KeyId>) {
    let replaced = [REQUESTER, NodeId(2), NodeId(3)];
    replaced.into_iter().for_each(|node_id| cluster.destroy_node(node_id));
    replaced.into_iter().for_each(|node_id| cluster.replace_node(node_id));
    let lost = select_keys(cluster, key_ids, &replaced);
    let held = select_keys(cluster, key_ids, &[REQUESTER]);
    let intact = held.into_iter().filter(|key_id| !lost.contains(key_id)).collect();
    (lost, intact)
}

/// [`REQUESTER`] finishes at most 5 rounds per second, fewer than the retries of its lost keys need.
#[test]
fn retries_of_lost_keys_starve_no_repair() {
    let limits = Limits { recovery_window: 1, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(6, 240, limits);
    (2..=6).for_each(|peer| cluster.set_link_delay(NodeId(peer), REQUESTER, SECOND / 5));
    let (lost, intact) = lose_three_disks(&mut cluster, &key_ids);
    cluster.crash_node(NodeId(4));
    cluster.run_for(60 * SECOND);
    cluster.restart_node(NodeId(4));
    cluster.run_for(180 * SECOND);
    let recovery = get_recovery(&cluster, REQUESTER);
    assert_eq!(
        (recovery.repaired, recovery.unrecoverable, recovery.pending + recovery.blocked),
        (intact.len(), lost.len(), 0)
    );

    // Each lost key still gets its turn.
    let queries = record_queries(&mut cluster);
    cluster.run_for(60 * SECOND);
    let own_queries = queries.take().into_iter().filter(|(sender, ..)| *sender == REQUESTER);
    let queried: BTreeSet<_> = own_queries.map(|(_, key_id, _)| key_id).collect();
    assert!(lost.iter().all(|key_id| queried.contains(key_id)));
}

/// Replaces [`REQUESTER`] while [`ZONE`] is down. Returns the keys that then lack a third helper.
fn rebuild_without_zone(
    cluster: &mut Cluster,
    key_ids: &[KeyId],
    stop_node: fn(&mut Cluster, NodeId),
) -> Vec<KeyId> {
    cluster.replace_node(REQUESTER);
    ZONE.into_iter().for_each(|node_id| stop_node(cluster, node_id));
    cluster.run_for(20 * SECOND);
    let blocked = select_keys(cluster, key_ids, &[REQUESTER, ZONE[0], ZONE[1]]);
    assert_eq!(get_recovery(cluster, REQUESTER).blocked, blocked.len());
    blocked
}

fn list_all_shares(cluster: &Cluster, key_ids: &[KeyId]) -> Vec<Vec<[u8; 32]>> {
    key_ids.iter().map(|key_id| list_shares(cluster, REQUESTER, *key_id)).collect()
}

#[test]
fn key_that_waits_for_a_silent_holder_causes_no_queries_until_it_returns() {
    type NodeFault = fn(&mut Cluster, NodeId);
    let faults: [(NodeFault, NodeFault); 2] =
        [(Cluster::crash_node, Cluster::restart_node), (Cluster::pause_node, Cluster::resume_node)];
    for (stop_node, start_node) in faults {
        let (mut cluster, key_ids) = start_with_keys(6, 60, Limits::default());
        let shares = list_all_shares(&cluster, &key_ids);
        let blocked = rebuild_without_zone(&mut cluster, &key_ids, stop_node);
        let queries = record_queries(&mut cluster);
        cluster.run_for(120 * SECOND);
        assert_eq!(queries.borrow().len(), 0);
        let recovery = get_recovery(&cluster, REQUESTER);
        assert!(!recovery.is_complete && !recovery.has_settled_shares);
        for key_id in blocked {
            let state = get_key_state(&cluster, REQUESTER, key_id);
            assert!(
                matches!(state, KeyState::Blocked(BlockReason::HolderUnreachable(holder))
                    if ZONE.contains(&holder)),
                "{state:?}"
            );
        }
        start_node(&mut cluster, ZONE[1]);
        cluster.run_for(5 * SECOND);
        let recovery = get_recovery(&cluster, REQUESTER);
        let held_count = select_keys(&cluster, &key_ids, &[REQUESTER]).len();
        assert_eq!((recovery.is_complete, recovery.repaired), (true, held_count));
        assert_eq!(list_all_shares(&cluster, &key_ids), shares);
    }
}

#[test]
fn many_blocked_keys_are_repaired_in_ranges_when_a_holder_returns() {
    let limits = Limits { range_keys: 16, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(6, 120, limits);
    let shares = list_all_shares(&cluster, &key_ids);
    rebuild_without_zone(&mut cluster, &key_ids, Cluster::crash_node);
    let single_requests = record_messages(&mut cluster, |_, _, message| {
        matches!(
            message,
            Message::Repair(RepairMessage::Request { .. })
                | Message::Reconcile(ReconcileMessage::Query { .. })
        )
        .then_some(())
    });
    ZONE.into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.run_for(5 * SECOND);
    let recovery = get_recovery(&cluster, REQUESTER);
    let held_count = select_keys(&cluster, &key_ids, &[REQUESTER]).len();
    assert_eq!((recovery.is_complete, recovery.repaired), (true, held_count));
    assert_eq!(list_all_shares(&cluster, &key_ids), shares);
    assert_eq!(single_requests.borrow().len(), 0);
}

/// In a large store, the pulls need minutes to list the blocked keys, and the zone returns meanwhile.
#[test]
fn unlisted_keys_are_repaired_in_ranges_when_a_holder_returns() {
    let limits = Limits { range_keys: 16, inventory_page_keys: 4, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(6, 1000, limits);
    drop_messages(&mut cluster, |sender, _, message| match message {
        Message::Reconcile(ReconcileMessage::Pull(request)) => {
            sender == REQUESTER && request.start.0[0] >= 8
        }
        // A large store has pending keys all the time, for which the catalog's round waits.
        Message::Catalog(_) => sender == REQUESTER,
        _ => false,
    });
    cluster.replace_node(REQUESTER);
    ZONE.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.run_for(20 * SECOND);
    let blocked_count = get_recovery(&cluster, REQUESTER).blocked;
    assert!((8..40).contains(&blocked_count), "blocked_count {blocked_count}");
    ZONE.into_iter().for_each(|node_id| cluster.restart_node(node_id));
    let single_requests = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Repair(RepairMessage::Request { .. })).then_some(())
    });
    cluster.run_for(20 * SECOND);
    let recovery = get_recovery(&cluster, REQUESTER);
    let held_count = select_keys(&cluster, &key_ids, &[REQUESTER]).len();
    assert_eq!((recovery.is_complete, recovery.repaired), (true, held_count));
    let request_count = single_requests.borrow().len();
    assert!(request_count < 150, "{request_count} requests for single keys");
}

/// The keys that the first pass has stored wait for the zone too (R6), and have the lowest IDs.
#[test]
fn missing_keys_are_repaired_in_ranges_after_an_outage_in_the_middle_of_a_pass() {
    let limits = Limits { range_keys: 16, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(6, 1000, limits);
    let shares = list_all_shares(&cluster, &key_ids);
    let common_keys = select_keys(&cluster, &key_ids, &[REQUESTER, ZONE[0], ZONE[1]]);
    // In a large store, the pass takes seconds, and the pulls lag behind it.
    cluster.set_frame_hook(|sender, _, frame| match &frame.message {
        Message::Reconcile(ReconcileMessage::Pull(_)) if sender == REQUESTER => Verdict::Hold,
        Message::Repair(RepairMessage::RangeRequest(request))
            if request.keys.first > u32::MAX / 8 =>
        {
            Verdict::Hold
        }
        _ => Verdict::Deliver,
    });
    cluster.replace_node(REQUESTER);
    let deadline = cluster.get_time() + 20 * SECOND;
    while common_keys[..32].iter().any(|id| list_shares(&cluster, REQUESTER, *id).is_empty()) {
        assert!(cluster.step(deadline));
    }
    ZONE.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.clear_frame_hook();
    cluster.release_held_frames();
    cluster.run_for(20 * SECOND);
    let is_missing = |key_id: &&KeyId| list_shares(&cluster, REQUESTER, **key_id).is_empty();
    let missing_count = common_keys.iter().filter(is_missing).count();
    assert!(missing_count > 200, "missing_count {missing_count}");
    assert_eq!(get_recovery(&cluster, REQUESTER).blocked, common_keys.len());
    ZONE.into_iter().for_each(|node_id| cluster.restart_node(node_id));
    let single_requests = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Repair(RepairMessage::Request { .. })).then_some(())
    });
    cluster.run_for(20 * SECOND);
    assert!(get_recovery(&cluster, REQUESTER).is_complete);
    assert_eq!(list_all_shares(&cluster, &key_ids), shares);
    assert_eq!(single_requests.borrow().len(), 0);
}

#[test]
fn outdated_shares_wait_for_a_silent_holder_without_queries() {
    let (mut cluster, key_ids) = start_with_keys(6, 30, Limits::default());
    let backup = cluster.snapshot_disk(REQUESTER);
    for key_id in &key_ids {
        refresh_and_settle(&mut cluster, *key_id);
    }
    let shares = list_all_shares(&cluster, &key_ids);
    ZONE.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.restore_disk(REQUESTER, &backup);
    cluster.run_for(20 * SECOND);
    let queries = record_queries(&mut cluster);
    cluster.run_for(60 * SECOND);
    let blocked = select_keys(&cluster, &key_ids, &[REQUESTER, ZONE[0], ZONE[1]]);
    assert_eq!(get_recovery(&cluster, REQUESTER).blocked, blocked.len());
    assert_eq!(queries.borrow().len(), 0);
    cluster.restart_node(ZONE[0]);
    cluster.run_for(5 * SECOND);
    assert!(get_recovery(&cluster, REQUESTER).is_complete);
    assert_eq!(list_all_shares(&cluster, &key_ids), shares);
}

/// K4: the wait keeps no certificate, and must still remember that the key exists.
#[test]
fn waiting_key_is_not_forgotten_when_its_answering_holders_lose_their_disks() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let [requester, first, second, silent @ ..] = holders;
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::Catalog(_) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    cluster.replace_node(requester);
    silent.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.run_for(20 * SECOND);
    for node_id in [first, second, silent[0]] {
        cluster.replace_node(node_id);
    }
    cluster.run_for(20 * SECOND);
    assert_ne!(get_key_state(&cluster, requester, key_id), KeyState::Recovered);
    let request = cluster.create_request(Operation::GetKey(key.record.key_id));
    let code = get_error_code(cluster.execute_key_request(requester, request));
    assert_ne!(code, Some(keymend_protocol::api::ErrorCode::KeyNotFound));
}

/// No inventory shows a key to a node from which it has moved away.
#[test]
fn waiting_key_ends_when_it_moves_away_behind_a_partition() {
    let (mut cluster, _, key_id, holders) = start_with_key(8);
    let [requester, _, _, hidden @ ..] = holders;
    set_move_rate(&mut cluster, 0);
    cluster.replace_node(requester);
    for node_id in hidden {
        cluster.block_direction(node_id, requester);
        cluster.block_direction(requester, node_id);
    }
    cluster.change_layout(&[], &[requester]);
    cluster.run_for(20 * SECOND);
    assert!(matches!(get_key_state(&cluster, requester, key_id), KeyState::Blocked(_)));
    set_move_rate(&mut cluster, 1000);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(get_recovery(&cluster, requester).blocked, 0);
}

/// Returns a cluster in which [`REQUESTER`] needs about a minute to recheck all its lost keys.
fn start_with_lost_keys() -> (Cluster, usize) {
    let limits = Limits { rechecks_per_second: 1, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(6, 120, limits);
    let (lost, _) = lose_three_disks(&mut cluster, &key_ids);
    cluster.run_for(240 * SECOND);
    let recovery = get_recovery(&cluster, REQUESTER);
    assert_eq!((recovery.is_complete, recovery.unrecoverable), (true, lost.len()));
    (cluster, lost.len())
}

#[test]
fn recovery_stays_complete_when_rechecks_of_lost_keys_miss_single_answers() {
    let (mut cluster, _) = start_with_lost_keys();
    let view_count = Rc::new(RefCell::new(0));
    let hook_count = view_count.clone();
    drop_messages(&mut cluster, move |sender, recipient, message| {
        let is_view = matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
            && (sender, recipient) == (NodeId(2), REQUESTER);
        is_view && hook_count.replace_with(|count| *count + 1) % 5 == 0
    });
    let is_incomplete = |cluster: &Cluster| !get_recovery(cluster, REQUESTER).is_complete;
    assert!(!cluster.run_until(30 * SECOND, is_incomplete));
    assert!(*view_count.borrow() > 20);
}

#[test]
fn keys_that_a_paused_holder_has_blocked_do_not_wait_for_the_rechecks() {
    let (mut cluster, lost_count) = start_with_lost_keys();
    // The old link must carry the answers again, since a new one also ends the wait.
    cluster.set_dials_blocked(true);
    cluster.pause_node(NodeId(2));
    cluster
        .wait_until("a recheck is blocked", |cluster| get_recovery(cluster, REQUESTER).blocked > 0);
    cluster.run_for(2 * SECOND + SECOND / 10);
    cluster.resume_node(NodeId(2));
    cluster.run_for(5 * SECOND);
    let recovery = get_recovery(&cluster, REQUESTER);
    assert_eq!((recovery.blocked, recovery.unrecoverable), (0, lost_count));
}

/// The last helper set times out on the hanging holder. The others fail only while one helper refuses.
#[test]
fn keys_with_three_responsive_helpers_are_repaired_although_a_fourth_hangs() {
    let (refusing_helper, hanging_helper) = (NodeId(2), NodeId(5));
    let (mut cluster, key_ids) = start_with_keys(5, 40, Limits::default());
    let shares = list_all_shares(&cluster, &key_ids);
    cluster.set_frame_hook(move |sender, _, frame| match &mut frame.message {
        Message::Repair(RepairMessage::RangeResponse(_)) => Verdict::Drop,
        Message::Repair(_) if sender == hanging_helper => Verdict::Drop,
        Message::Repair(RepairMessage::Response { contribution, .. })
            if sender == refusing_helper =>
        {
            *contribution = None;
            Verdict::Deliver
        }
        _ => Verdict::Deliver,
    });
    cluster.replace_node(REQUESTER);
    cluster.wait_until("all keys are blocked", |cluster| {
        get_recovery(cluster, REQUESTER).blocked == key_ids.len()
    });
    cluster.run_for(5 * SECOND);
    cluster.pause_node(hanging_helper);
    cluster.run_for(10 * SECOND);
    cluster.clear_frame_hook();
    cluster.run_for(10 * SECOND);
    assert_eq!(get_recovery(&cluster, REQUESTER).blocked, 0);
    assert_eq!(list_all_shares(&cluster, &key_ids), shares);
}

/// R6: a repaired key needs 3 answers in the new layout too, whose added holder has no share yet.
#[test]
fn repaired_keys_are_recovered_when_a_holder_of_the_new_layout_answers_again() {
    for is_paused in [false, true] {
        let (mut cluster, _) = start_with_keys(5, 20, Limits::default());
        set_move_rate(&mut cluster, 0);
        let added = cluster.add_node();
        cluster.change_layout(&[added], &[]);
        cluster.run_for(10 * SECOND);
        cluster.crash_node(NodeId(2));
        drop_messages(&mut cluster, move |sender, _, message| {
            sender == added && matches!(message, Message::Reconcile(_))
        });
        cluster.replace_node(REQUESTER);
        cluster.run_for(20 * SECOND);
        assert!(get_recovery(&cluster, REQUESTER).blocked > 0);
        // The old link must carry the answers again, since a new one also ends the wait.
        cluster.set_dials_blocked(true);
        if is_paused {
            cluster.pause_node(added);
            cluster.run_for(4 * SECOND);
            cluster.resume_node(added);
        }
        cluster.clear_frame_hook();
        cluster.run_for(10 * SECOND);
        assert_eq!(get_recovery(&cluster, REQUESTER).blocked, 0, "is_paused {is_paused}");
    }
}

/// R9: no event shows the end of a cut between two helpers, or of a full disk.
#[test]
fn refused_keys_wait_without_tasks_and_resume_together() {
    for is_disk_full in [false, true] {
        let limits = Limits { recovery_window: 8, ..Limits::default() };
        let (mut cluster, key_ids) = start_with_keys(6, 400, limits);
        if !is_disk_full {
            cluster.block_direction(NodeId(2), NodeId(3));
            cluster.block_direction(NodeId(3), NodeId(2));
            cluster.run_for(20 * SECOND);
            cluster.crash_node(NodeId(4));
        }
        cluster.replace_node(REQUESTER);
        cluster.set_disk_full(REQUESTER, is_disk_full);
        cluster.run_for(40 * SECOND);
        let blocked_count = get_recovery(&cluster, REQUESTER).blocked;
        let queries = record_queries(&mut cluster);
        cluster.run_for(4 * SECOND);
        let queried: BTreeSet<_> =
            queries.take().into_iter().map(|(_, key_id, _)| key_id).collect();
        let counts = (queried.len(), blocked_count);
        assert!(counts.1 > 120 && counts.0 <= 48, "is_disk_full {is_disk_full}: {counts:?}");
        cluster.heal_partitions();
        cluster.set_disk_full(REQUESTER, false);
        cluster.run_for(8 * SECOND);
        let recovery = get_recovery(&cluster, REQUESTER);
        let held_count = select_keys(&cluster, &key_ids, &[REQUESTER]).len();
        assert_eq!((recovery.is_complete, recovery.repaired), (true, held_count), "{is_disk_full}");
    }
}

/// P6: a probe whose round outlasts the round of an older task does not keep its slot.
#[test]
fn probes_retry_every_refused_key_during_a_lasting_fault() {
    let counts = [1, 2, 4].map(|recovery_window| {
        let (mut cluster, key_ids) =
            start_with_keys(6, 40, Limits { recovery_window, ..Limits::default() });
        cluster.replace_node(REQUESTER);
        cluster.set_disk_full(REQUESTER, true);
        cluster.run_for(40 * SECOND);
        cluster.set_disk_step_time(REQUESTER, Duration::from_millis(300));
        cluster.run_for(60 * SECOND);
        let requests = record_messages(&mut cluster, |_, _, message| match message {
            Message::Repair(RepairMessage::Request { target, .. }) => Some(target.key_id),
            _ => None,
        });
        cluster.run_for(200 * SECOND);
        let retried: BTreeSet<_> = requests.take().into_iter().collect();
        (retried.len(), select_keys(&cluster, &key_ids, &[REQUESTER]).len())
    });
    assert!(counts.iter().all(|(retried, held)| retried == held), "{counts:?}");
}

/// P6: the keys that wait for a silent holder take no slot from the probes.
#[test]
fn refused_keys_are_probed_in_time_among_keys_with_a_silent_holder() {
    let limits = Limits { recovery_window: 4, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(7, 400, limits);
    let silent_nodes = [2, 3, 4].map(NodeId);
    let holders = [REQUESTER, NodeId(5), NodeId(6), NodeId(7)];
    let refused_count = select_keys(&cluster, &key_ids, &holders).len();
    silent_nodes.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.replace_node(REQUESTER);
    cluster.set_disk_full(REQUESTER, true);
    cluster.run_for(60 * SECOND);
    let requests = record_messages(&mut cluster, |_, _, message| match message {
        Message::Repair(RepairMessage::Request { target, .. }) => Some(target.key_id),
        _ => None,
    });
    cluster.run_for((refused_count as u32 / 4 + 4) * SECOND);
    let retried: BTreeSet<_> = requests.take().into_iter().collect();
    assert!(refused_count > 8, "refused_count {refused_count}");
    assert_eq!(retried.len(), refused_count);
}
