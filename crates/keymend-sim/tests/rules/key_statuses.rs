//! V2, S7: a read or a listing returns a key only with a status on which 3 holders agree now.

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, InspectFilter, KeyPresence, KeyState, Operation, Response};
use keymend_protocol::cluster::{KeyStatus, SignedChange};
use keymend_protocol::key::EffectiveStatus::{self, Enabled, Unrecoverable};
use keymend_protocol::key::{KeyDetails, Stage};
use keymend_protocol::list::{Holding, ListMessage};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::Cluster;

use crate::names::{build_creation, build_read, create_named_key};
use crate::support::*;

type Statuses = Result<Vec<EffectiveStatus>, ErrorCode>;

/// Returns the statuses in the answer of `node_id` to `operation`, for a client that needs verdicts.
pub fn read_statuses(cluster: &mut Cluster, node_id: NodeId, operation: Operation) -> Statuses {
    let request = cluster.create_request(operation);
    match cluster.execute_request(node_id, request).map_err(|error| error.code)? {
        Response::Key(key) => Ok(vec![key.status]),
        Response::KeyPage(page) => {
            page.check_determined().map_err(|error| error.code)?;
            Ok(page.keys.iter().map(|key| key.status).collect())
        }
        response => panic!("expected keys, got {response:?}"),
    }
}

fn build_listing() -> Operation {
    Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 }
}

/// Asserts that every running node answers a read by ID, one by name and a listing with `expected`.
#[track_caller]
fn assert_statuses(cluster: &mut Cluster, key_id: KeyId, expected: &[Statuses]) {
    for node_id in cluster.list_running_nodes() {
        for operation in [Operation::GetKey(key_id), build_read(), build_listing()] {
            let statuses = read_statuses(cluster, node_id, operation.clone());
            assert!(expected.contains(&statuses), "node_id {node_id}, {operation:?}: {statuses:?}");
        }
    }
}

pub fn replace_nodes(cluster: &mut Cluster, node_ids: &[NodeId]) {
    node_ids.iter().for_each(|node_id| cluster.destroy_node(*node_id));
    node_ids.iter().for_each(|node_id| cluster.replace_node(*node_id));
}

/// Returns a cluster whose named key has lost the shares of its first 3 holders.
pub fn start_with_lost_key() -> (Cluster, KeyId, [NodeId; 5]) {
    let mut cluster = Cluster::with_node_count(6);
    let key = create_named_key(&mut cluster);
    replace_nodes(&mut cluster, &key.record.holders[..3]);
    cluster.run_for(10 * SECOND);
    (cluster, key.record.key_id, key.record.holders)
}

/// Returns a cluster in which only the first `settled_count` nodes have the settle certificate.
fn start_with_partly_settled_key(settled_count: u32) -> (Cluster, KeyId) {
    let mut cluster = Cluster::with_node_count(5);
    drop_messages(&mut cluster, move |_, recipient, message| match get_step(message) {
        Some(Step::Store(certificate)) => {
            certificate.get_stage() == Stage::Settled && recipient.0 > settled_count
        }
        _ => matches!(message, Message::Reconcile(_)),
    });
    let request = cluster.create_request(build_creation(Scheme::Ed25519));
    cluster.send_request(NodeId(1), request);
    cluster.run_for(SECOND / 2);
    let key_id = *cluster.get_disk(NodeId(1)).entries.keys().next().unwrap();
    assert_eq!(list_versions(&cluster, NodeId(1), key_id), [(1, Stage::Settled)]);
    assert_eq!(list_versions(&cluster, NodeId(4), key_id), [(1, Stage::Committed)]);
    (cluster, key_id)
}

#[test]
fn key_is_not_shown_while_two_holders_have_its_settle_certificate() {
    let (mut cluster, key_id) = start_with_partly_settled_key(2);
    for operation in [Operation::GetKey(key_id), build_read(), build_listing()] {
        assert_eq!(read_statuses(&mut cluster, NodeId(1), operation), Err(ErrorCode::Unavailable));
    }
}

#[test]
fn read_with_three_live_holders_stores_the_certificate_that_two_of_them_lack() {
    for is_listing in [false, true] {
        let (mut cluster, key_id) = start_with_partly_settled_key(3);
        [1, 2].into_iter().for_each(|node_id| cluster.crash_node(NodeId(node_id)));
        drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Reconcile(_)));
        let operation = if is_listing { build_listing() } else { build_read() };
        assert_eq!(read_statuses(&mut cluster, NodeId(3), operation), Ok(vec![Enabled]));
        for node_id in [4, 5] {
            assert_eq!(list_versions(&cluster, NodeId(node_id), key_id), [(1, Stage::Settled)]);
        }
    }
}

/// V2: the 2 other running holders have only committed the key, so their scans lack it too.
#[test]
fn holder_that_has_lost_a_key_does_not_vouch_that_it_never_settled() {
    for is_replaced in [false, true] {
        let (mut cluster, _) = start_with_partly_settled_key(3);
        [1, 2].into_iter().for_each(|node_id| cluster.crash_node(NodeId(node_id)));
        let mut backup = cluster.snapshot_disk(NodeId(3));
        backup.entries.clear();
        match is_replaced {
            true => replace_nodes(&mut cluster, &[NodeId(3)]),
            false => cluster.restore_disk(NodeId(3), &backup),
        }
        cluster.clear_frame_hook();
        for _ in 0..200 {
            let statuses = read_statuses(&mut cluster, NodeId(4), build_listing());
            assert_eq!(statuses, Err(ErrorCode::Unavailable), "is_replaced {is_replaced}");
            cluster.run_for(SECOND / 5);
        }
        cluster.restart_node(NodeId(1));
        cluster.run_for(10 * SECOND);
        assert_eq!(read_statuses(&mut cluster, NodeId(4), build_listing()), Ok(vec![Enabled]));
    }
}

#[test]
fn lost_key_is_unrecoverable_by_id_name_and_creation_request() {
    let (mut cluster, key_id, _) = start_with_lost_key();
    assert_statuses(&mut cluster, key_id, &[Ok(vec![Unrecoverable])]);
    for node_id in cluster.list_nodes() {
        let result = read_statuses(&mut cluster, node_id, build_creation(Scheme::Ed25519));
        assert_eq!(result, Err(ErrorCode::KeyUnrecoverable), "node_id {node_id}");
    }
}

#[test]
fn lost_key_is_never_enabled_or_omitted_while_holders_are_down() {
    for offsets in [0..1, 0..2, 2..4, 3..5] {
        let (mut cluster, key_id, holders) = start_with_lost_key();
        holders[offsets].iter().for_each(|holder| cluster.crash_node(*holder));
        for _ in 0..3 {
            let expected = [Ok(vec![Unrecoverable]), Err(ErrorCode::Unavailable)];
            assert_statuses(&mut cluster, key_id, &expected);
            cluster.run_for(10 * SECOND);
        }
    }
}

#[test]
fn key_whose_shares_belong_to_two_versions_is_unrecoverable() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = create_named_key(&mut cluster).record.key_id;
    let backups = [1, 2].map(|node_id| (NodeId(node_id), cluster.snapshot_disk(NodeId(node_id))));
    refresh_and_settle(&mut cluster, key_id);
    backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    replace_nodes(&mut cluster, &[NodeId(3)]);
    cluster.run_for(10 * SECOND);
    assert_statuses(&mut cluster, key_id, &[Ok(vec![Unrecoverable])]);
}

#[test]
fn two_holders_cannot_make_a_key_unrecoverable_while_a_third_is_down() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    cluster.crash_node(holders[2]);
    record_messages(&mut cluster, move |sender, _, message| match message {
        Message::List(ListMessage::HoldingResponse { holdings, .. })
            if holders[..2].contains(&sender) =>
        {
            holdings[0] = Holding { key_id, versions: vec![], floor: None, is_unrecoverable: true };
            Some(())
        }
        _ => None,
    });
    let statuses = read_statuses(&mut cluster, holders[4], Operation::GetKey(key_id));
    assert_eq!(statuses, Err(ErrorCode::Unavailable));
}

/// One replacement's key is `blocked` whenever an answer to its periodic query is late.
#[test]
fn lost_key_is_never_enabled_while_a_replacement_reports_an_incomplete_recovery() {
    let (mut cluster, key_id, holders) = start_with_lost_key();
    drop_messages(&mut cluster, move |sender, recipient, message| {
        (sender, recipient) == (holders[1], holders[0]) && matches!(message, Message::Reconcile(_))
    });
    cluster
        .wait_until("the key is blocked", |cluster| !get_recovery(cluster, holders[0]).is_complete);
    cluster.run_for(2 * SECOND);
    assert_statuses(&mut cluster, key_id, &[Ok(vec![Unrecoverable]), Err(ErrorCode::Unavailable)]);
}

#[test]
fn listing_has_the_lost_keys_after_the_end_of_the_survivors_scans() {
    let mut cluster = Cluster::with_node_count(5);
    (0..5).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    replace_nodes(&mut cluster, &[1, 2, 3].map(NodeId));
    cluster.run_for(10 * SECOND);
    record_messages(&mut cluster, |_, recipient, message| match message {
        Message::List(ListMessage::ScanRequest { max_key_count, .. }) if recipient.0 > 3 => {
            Some(std::mem::replace(max_key_count, 2))
        }
        _ => None,
    });
    assert_eq!(read_statuses(&mut cluster, NodeId(1), build_listing()), Ok(vec![Unrecoverable; 5]));
}

/// R8: the replacements complete their recovery without the one silent peer.
#[test]
fn listing_fails_while_a_silent_node_may_have_the_last_share_of_a_key() {
    let (mut cluster, _, _, holders @ [.., survivor]) = start_with_key(5);
    cluster.crash_node(survivor);
    replace_nodes(&mut cluster, &holders[..4]);
    cluster.run_for(10 * SECOND);
    assert!(holders[..4].iter().all(|holder| get_recovery(&cluster, *holder).is_complete));
    assert_eq!(
        read_statuses(&mut cluster, holders[0], build_listing()),
        Err(ErrorCode::Unavailable)
    );
    cluster.restart_node(survivor);
    cluster.run_for(10 * SECOND);
    assert_eq!(read_statuses(&mut cluster, holders[0], build_listing()), Ok(vec![Unrecoverable]));
}

#[test]
fn replacements_that_once_had_all_their_keys_list_them_while_a_node_is_down() {
    let (mut cluster, _, _, holders @ [.., silent]) = start_with_key(5);
    for holder in &holders[..4] {
        cluster.replace_node(*holder);
        cluster.run_for(5 * SECOND);
    }
    cluster.crash_node(silent);
    holders[..4].iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.run_for(10 * SECOND);
    assert_eq!(read_statuses(&mut cluster, holders[0], build_listing()), Ok(vec![Enabled]));
}

/// L4: only the former holder's forwarding record shows that the key has existed.
#[test]
fn moved_key_that_has_lost_all_shares_is_listed_as_unrecoverable() {
    let (mut cluster, _, key_id, [former, ..]) = start_with_key(5);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[former]);
    cluster
        .wait_until("the key has moved", |cluster| list_shares(cluster, former, key_id).is_empty());
    let holders = cluster.get_holders(key_id);
    replace_nodes(&mut cluster, &holders);
    cluster.run_for(10 * SECOND);
    assert_eq!(read_statuses(&mut cluster, former, build_listing()), Ok(vec![Unrecoverable]));
}

/// The former holder keeps its obsolete share, and 3 of the other holders have lost another key.
#[test]
fn former_holder_reports_no_healthy_key_as_unrecoverable() {
    let (mut cluster, _, _, holders @ [.., former]) = start_with_key(5);
    replace_nodes(&mut cluster, &holders[..3]);
    cluster.run_for(10 * SECOND);
    let key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    cluster.crash_node(former);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[former]);
    cluster.wait_until("the key has moved", |cluster| {
        let floor = |holder| cluster.get_stored_entry(holder, key_id)?.get_floor();
        cluster.get_holders(key_id).into_iter().all(|id| floor(id).is_some_and(|id| id.number > 1))
    });
    drop_messages(&mut cluster, move |_, recipient, message| {
        recipient == former && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
    });
    cluster.restart_node(former);
    cluster.run_for(2 * SECOND);
    assert_eq!(read_statuses(&mut cluster, former, Operation::GetKey(key_id)), Ok(vec![Enabled]));
}

/// I4
#[test]
fn name_of_a_destroyed_key_is_not_reported_as_free() {
    let mut cluster = Cluster::with_node_count(6);
    let key = create_named_key(&mut cluster);
    let key_id = key.record.key_id;
    cluster.set_key_status(key_id, KeyStatus::PendingDestruction { not_before_ms: 0 });
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(5 * SECOND);
    assert_eq!(list_shares(&cluster, key.record.holders[0], key_id).len(), 0);
    for node_id in cluster.list_nodes() {
        let result = read_statuses(&mut cluster, node_id, build_read());
        assert_eq!(result, Err(ErrorCode::KeyDisabled), "node_id {node_id}");
    }
}

#[test]
fn node_that_is_no_holder_does_not_report_a_key_as_absent() {
    let (cluster, _, key_id, holders) = start_with_key(7);
    let outsider = cluster.get_node(find_outsider(&cluster, &holders));
    assert_eq!(outsider.get_key_presence(&key_id), KeyPresence::Unknown);
    let missing_id = KeyId::new(key_id.get_seed(), [0; 24]);
    assert_eq!(cluster.get_node(holders[0]).get_key_presence(&missing_id), KeyPresence::Absent);
}

/// L4: the holders in one layout know nothing of a key in another.
#[test]
fn no_node_reports_a_key_as_absent_before_or_after_its_move() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let assert_not_absent = |cluster: &mut Cluster| {
        cluster.run_for(10 * SECOND);
        for node_id in cluster.list_running_nodes() {
            let presence = cluster.get_node(node_id).get_key_presence(&key_id);
            assert_ne!(presence, KeyPresence::Absent, "node_id {node_id}");
        }
    };
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &holders[..1]);
    assert_not_absent(&mut cluster);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(50)]);
    assert_not_absent(&mut cluster);
    cluster.retire_old_layouts();
    cluster.wait_until("the forwarding record is erased", |cluster| {
        cluster.get_stored_entry(holders[0], key_id).is_none()
    });
    assert_not_absent(&mut cluster);
}

/// L4: a lost key never moves, so only its holders in the old layout know of it.
#[test]
fn creation_request_of_a_lost_key_is_final_after_a_layout_change() {
    let (mut cluster, _, holders) = start_with_lost_key();
    let added = [(); 4].map(|()| cluster.add_node());
    cluster.change_layout(&added, &holders[..2]);
    cluster.run_for(10 * SECOND);
    for node_id in cluster.list_nodes() {
        let result = read_statuses(&mut cluster, node_id, build_creation(Scheme::Ed25519));
        assert_eq!(result, Err(ErrorCode::KeyUnrecoverable), "node_id {node_id}");
    }
}

/// L2: the status reserves the seed on the new holders, which have nothing of the key.
#[test]
fn creation_request_of_a_lost_key_with_a_status_is_final_after_a_layout_change() {
    let (mut cluster, key_id, holders) = start_with_lost_key();
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.set_key_status(key_id, KeyStatus::Enabled);
    let added = [(); 4].map(|()| cluster.add_node());
    cluster.change_layout(&added, &holders[..2]);
    cluster.run_for(10 * SECOND);
    for node_id in cluster.list_nodes() {
        let result = read_statuses(&mut cluster, node_id, build_creation(Scheme::Ed25519));
        assert_eq!(result, Err(ErrorCode::KeyUnrecoverable), "node_id {node_id}");
    }
}

/// L4: the newest layout selects a node that has only a forwarding record of the key.
#[test]
fn creation_request_of_a_lost_key_is_final_beside_a_forwarding_record() {
    let mut cluster = Cluster::with_node_count(6);
    let key = create_named_key(&mut cluster);
    let (key_id, former) = (key.record.key_id, key.record.holders[0]);
    cluster.change_layout(&[], &[former]);
    cluster.run_for(10 * SECOND);
    let holders = cluster.get_holders(key_id);
    replace_nodes(&mut cluster, &holders[..3]);
    cluster.run_for(10 * SECOND);
    cluster.change_layout(&[former], &holders[4..]);
    cluster.run_for(10 * SECOND);
    for node_id in cluster.list_nodes() {
        let result = read_statuses(&mut cluster, node_id, build_creation(Scheme::Ed25519));
        assert_eq!(result, Err(ErrorCode::KeyUnrecoverable), "node_id {node_id}");
    }
}

/// R8: each replacement learns its keys from a peer that has all of its own.
#[test]
fn successive_replacements_list_their_keys_although_one_node_stays_down() {
    let (mut cluster, _, _, holders @ [.., silent]) = start_with_key(5);
    cluster.crash_node(silent);
    for holder in holders[..4].repeat(2) {
        cluster.replace_node(holder);
        cluster.run_for(5 * SECOND);
    }
    assert_eq!(read_statuses(&mut cluster, holders[0], build_listing()), Ok(vec![Enabled]));
}

/// R8: the third replacement knows the key only as blocked or lost, so it vouches for no inventory.
#[test]
fn later_replacement_inherits_no_complete_inventory_from_peers_that_lack_a_key() {
    let (mut cluster, _, holders) = start_with_lost_key();
    cluster.crash_node(holders[4]);
    cluster.replace_node(holders[3]);
    cluster.run_for(10 * SECOND);
    for holder in &holders[..3] {
        cluster.restart_node(*holder);
        cluster.run_for(10 * SECOND);
    }
    for holder in &holders[..4] {
        assert!(!cluster.get_node(*holder).get_status().has_complete_inventory);
        assert_ne!(read_statuses(&mut cluster, *holder, build_listing()), Ok(vec![]));
    }
}

/// T7: a restored holder keeps its share until the dead one answers or is replaced.
#[test]
fn remaining_share_of_a_destroyed_key_blocks_no_listing_and_is_not_at_risk() {
    let (mut cluster, _, key_id, [dead, restored, ..]) = start_with_key(5);
    let backup = cluster.get_disk(restored).clone();
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    cluster.destroy_node(dead);
    cluster.restore_disk(restored, &backup);
    cluster.run_for(20 * SECOND);
    assert_eq!(list_shares(&cluster, restored, key_id).len(), 1);
    for node_id in cluster.list_running_nodes() {
        let status = cluster.get_node(node_id).get_status();
        assert!(status.recovery.is_complete, "{:?}", status.recovery);
        assert_eq!(status.keys.by_holder_count, [0; 6]);
        assert_eq!(read_statuses(&mut cluster, node_id, build_listing()), Ok(vec![]));
        let request = cluster.create_request(Operation::InspectKeys {
            filter: InspectFilter::FewSharesWithout(vec![dead]),
            cursor: Default::default(),
            limit: 10,
            salt: None,
        });
        let response = cluster.execute_request(node_id, request).unwrap();
        assert!(matches!(&response, Response::Inspection(page) if page.keys.is_empty()));
    }
}

/// Returns whether `node_id` reports a key with fewer than 3 shares outside `excluded`.
pub fn has_key_with_few_shares(cluster: &mut Cluster, node_id: NodeId, excluded: NodeId) -> bool {
    let (filter, cursor) = (InspectFilter::FewSharesWithout(vec![excluded]), Default::default());
    let request =
        cluster.create_request(Operation::InspectKeys { filter, cursor, limit: 10, salt: None });
    match cluster.execute_request(node_id, request).unwrap() {
        Response::Inspection(page) => !page.keys.is_empty(),
        response => panic!("expected an inspection, got {response:?}"),
    }
}

/// Leaves a key 3 shares, of which the silent last holder has one. The other holders have a
/// destruction without its cancellation, and the first 2 have lost their shares.
fn start_with_cancelled_destruction() -> (Cluster, KeyId, [NodeId; 5], SignedChange) {
    let (mut cluster, _, key_id, holders @ [replaced, damaged, intact, _, silent]) =
        start_with_key(5);
    cluster.schedule_destruction(key_id);
    let destruction = cluster.propose_destruction(key_id);
    let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    [silent, damaged].into_iter().for_each(|holder| cluster.crash_node(holder));
    cluster.corrupt_entry(damaged, key_id);
    cluster.replace_node(replaced);
    cluster.restart_node(damaged);
    cluster.run_for(5 * SECOND);
    let cancellation = cluster.approve_records(vec![record]);
    cluster.submit_changes(intact, &[destruction]);
    cluster.run_for(20 * SECOND);
    let state = cluster.get_node(replaced).get_cluster_state();
    assert_eq!(state.get_key_status(&key_id), KeyStatus::Destroyed);
    (cluster, key_id, holders, cancellation)
}

/// P7, T7: no holder can have erased the key, because the silent one has confirmed nothing.
#[test]
fn lost_share_does_not_count_as_erased_while_a_destruction_can_be_cancelled() {
    let (mut cluster, key_id, holders, cancellation) = start_with_cancelled_destruction();
    for holder in &holders[..2] {
        let state = get_key_state(&cluster, *holder, key_id);
        assert!(matches!(state, KeyState::Blocked(_)), "node_id {holder} reports {state:?}");
        let recovery = get_recovery(&cluster, *holder);
        assert!(!recovery.is_complete && !recovery.has_settled_shares);
    }
    cluster.submit_changes(holders[2], &[cancellation]);
    cluster.restart_node(holders[4]);
    cluster.wait_until("all holders have a share", |cluster| {
        holders.iter().all(|holder| list_shares(cluster, *holder, key_id).len() == 1)
    });
}

/// L4, T7: the silent holder has the third share.
#[test]
fn key_blocks_a_retirement_while_its_destruction_can_be_cancelled() {
    let (mut cluster, key_id, holders, _) = start_with_cancelled_destruction();
    let added = cluster.add_node();
    cluster.change_layout(&[added], &holders[4..]);
    cluster.run_for(30 * SECOND);
    let state = cluster.get_node(holders[2]).get_cluster_state();
    assert_eq!(state.get_key_status(&key_id), KeyStatus::Destroyed);
    assert!(!crate::retirement::can_retire(&cluster));
}

/// R10, T7
#[test]
fn key_is_at_risk_while_its_destruction_can_be_cancelled() {
    let (mut cluster, _, holders, _) = start_with_cancelled_destruction();
    assert!(has_key_with_few_shares(&mut cluster, holders[2], holders[3]));
}

/// Erases a key, destroys its first holder, restores the next 2, and restarts the last 2.
pub fn restart_beside_two_remaining_shares() -> (Cluster, [NodeId; 5]) {
    let (mut cluster, holders) = start_with_two_remaining_shares();
    for holder in &holders[3..] {
        cluster.crash_node(*holder);
        cluster.restart_node(*holder);
    }
    cluster.run_for(20 * SECOND);
    (cluster, holders)
}

/// T3, T7: the replacement hears all holders, but no majority of its cell.
#[test]
fn starting_replacement_reports_no_destroyed_key_as_unrecoverable() {
    let (mut cluster, _, key_id, holders @ [replaced, restored, ..]) = start_with_key(11);
    let backup = cluster.snapshot_disk(restored);
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    cluster.destroy_node(replaced);
    cluster.restore_disk(restored, &backup);
    cluster.run_for(5 * SECOND);
    let mut outsiders = cluster.list_nodes();
    outsiders.retain(|node_id| !holders.contains(node_id));
    outsiders.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.replace_node(replaced);
    let has_lost_key = |cluster: &Cluster| get_recovery(cluster, replaced).unrecoverable > 0;
    assert!(!cluster.run_until(20 * SECOND, has_lost_key));
    outsiders.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.wait_until("the recovery is complete", |cluster| {
        get_recovery(cluster, replaced).is_complete
    });
    assert!(!has_lost_key(&cluster));
}

/// T7, D3
#[test]
fn holders_that_restart_after_an_erasure_are_ready_and_list() {
    let (mut cluster, _) = restart_beside_two_remaining_shares();
    for node_id in cluster.list_running_nodes() {
        assert!(cluster.get_node(node_id).get_status().is_ready);
        assert_eq!(read_statuses(&mut cluster, node_id, build_listing()), Ok(vec![]));
    }
}

pub fn start_with_two_remaining_shares() -> (Cluster, [NodeId; 5]) {
    let (mut cluster, _, key_id, holders @ [dead, first, second, ..]) = start_with_key(5);
    let backups = [first, second].map(|holder| (holder, cluster.snapshot_disk(holder)));
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    cluster.destroy_node(dead);
    backups.iter().for_each(|(holder, backup)| cluster.restore_disk(*holder, backup));
    cluster.run_for(20 * SECOND);
    (cluster, holders)
}

/// T7: the 2 holders without a share have run since they erased it.
#[test]
fn two_remaining_shares_of_an_erased_key_block_no_listing_and_are_not_at_risk() {
    let (mut cluster, [dead, ..]) = start_with_two_remaining_shares();
    for node_id in cluster.list_running_nodes() {
        assert!(get_recovery(&cluster, node_id).is_complete);
        assert_eq!(read_statuses(&mut cluster, node_id, build_listing()), Ok(vec![]));
        assert!(!has_key_with_few_shares(&mut cluster, node_id, dead));
    }
}

/// R8: the replacements have heard only each other.
#[test]
fn key_is_not_denied_while_a_silent_node_may_have_its_last_share() {
    let mut cluster = Cluster::with_node_count(6);
    let key = create_named_key(&mut cluster);
    let (key_id, holders) = (key.record.key_id, key.record.holders);
    cluster.crash_node(holders[4]);
    replace_nodes(&mut cluster, &holders[..4]);
    cluster.run_for(10 * SECOND);
    assert_statuses(&mut cluster, key_id, &[Err(ErrorCode::Unavailable)]);
    assert_eq!(cluster.get_node(holders[0]).get_key_presence(&key_id), KeyPresence::Unknown);
}

/// T6, D3
#[test]
fn replacement_becomes_ready_while_a_key_status_is_omitted() {
    let scheduled = KeyStatus::PendingDestruction { not_before_ms: 0 };
    for (valid, omitted) in [
        (&[][..], KeyStatus::Disabled),
        (&[], scheduled),
        (&[scheduled], KeyStatus::Destroyed),
        (&[scheduled], KeyStatus::Enabled),
    ] {
        let (mut cluster, _, key_id, [replaced, ..]) = start_with_log();
        let destroyed_id = cluster.create_key(Scheme::Ed25519).record.key_id;
        valid.iter().for_each(|status| cluster.set_key_status(key_id, *status));
        let rotation = cluster.propose_rotation();
        cluster.set_key_status(key_id, omitted);
        cluster.run_for(5 * SECOND);
        cluster.publish_rotation(rotation);
        // The omission keeps the holders from erasing this key.
        cluster.schedule_destruction(destroyed_id);
        cluster.set_key_status(destroyed_id, KeyStatus::Destroyed);
        replace_nodes(&mut cluster, &[replaced]);
        cluster.run_for(10 * SECOND);
        let status = cluster.get_node(replaced).get_status();
        assert_eq!((status.is_ready, status.omitted_changes.len()), (true, 1), "{omitted:?}");
    }
}

/// R6: three holders have no share, so no answer of the other 2 can change the status.
#[test]
fn lost_key_is_unrecoverable_while_its_survivors_are_down() {
    for offsets in [4..5, 3..5] {
        let (mut cluster, key_id, holders) = start_with_lost_key();
        holders[offsets].iter().for_each(|holder| cluster.crash_node(*holder));
        cluster.run_for(60 * SECOND);
        assert_statuses(&mut cluster, key_id, &[Ok(vec![Unrecoverable])]);
    }
}

/// R6: a restore can have dealt the key to its holders in the newest layout.
#[test]
fn lost_key_is_undecided_once_it_may_have_moved_to_silent_holders() {
    let (mut cluster, key_id, holders) = start_with_lost_key();
    let added = [(); 5].map(|()| cluster.add_node());
    cluster.change_layout(&added, &holders);
    added.iter().chain(&holders[4..]).for_each(|node_id| cluster.crash_node(*node_id));
    cluster.run_for(60 * SECOND);
    for holder in &holders[..3] {
        let state = get_key_state(&cluster, *holder, key_id);
        assert!(matches!(state, KeyState::Blocked(_)), "node_id {holder}: {state:?}");
    }
}

/// R8: every holder prepares each of its keys, so a missing share shows that the disk is outdated.
#[test]
fn restored_holders_that_lacked_a_share_omit_no_key_of_two_silent_ones() {
    for is_repairable in [false, true] {
        let (mut cluster, _, hidden_id, holders) = start_with_key(9);
        let (restored, silent) = holders.split_at(3);
        let keys = [(); 90].map(|()| cluster.create_key(Scheme::Ed25519).record);
        holders.iter().for_each(|holder| cluster.crash_node(*holder));
        for node_id in restored {
            let missing = keys.iter().find(|key| {
                let count =
                    |ids: &[NodeId]| ids.iter().filter(|id| key.holders.contains(id)).count();
                let expected = if is_repairable { (1, 1) } else { (3, 0) };
                key.holders.contains(node_id) && (count(restored), count(silent)) == expected
            });
            let mut backup = cluster.snapshot_disk(*node_id);
            backup.entries.retain(|id, _| ![hidden_id, missing.unwrap().key_id].contains(id));
            cluster.restore_disk(*node_id, &backup);
        }
        let count_keys = |cluster: &mut Cluster| {
            cluster.run_for(30 * SECOND);
            read_statuses(cluster, restored[0], build_listing()).map(|statuses| statuses.len())
        };
        assert_eq!(count_keys(&mut cluster), Err(ErrorCode::Unavailable), "{is_repairable}");
        silent.iter().for_each(|holder| cluster.restart_node(*holder));
        assert_eq!(count_keys(&mut cluster), Ok(91), "is_repairable {is_repairable}");
    }
}

/// R6
#[test]
fn lost_key_is_unrecoverable_again_after_the_pause_of_a_replacement() {
    let (mut cluster, key_id, holders) = start_with_lost_key();
    cluster.crash_node(holders[4]);
    cluster.pause_node(holders[0]);
    cluster.run_for(30 * SECOND);
    cluster.resume_node(holders[0]);
    cluster.run_for(30 * SECOND);
    assert_statuses(&mut cluster, key_id, &[Ok(vec![Unrecoverable])]);
}

/// Returns a cluster, a key and its last holder. The first `restored_count` holders run from backups
/// that lack this key and a repairable one, and the others are down.
fn start_with_outdated_holders(
    restored_count: usize,
    has_replacement: bool,
) -> (Cluster, KeyId, NodeId) {
    let (mut cluster, _, hidden_id, holders) = start_with_key(9);
    let (restored, silent) = holders.split_at(restored_count);
    let keys = [(); 90].map(|()| cluster.create_key(Scheme::Ed25519).record);
    replace_nodes(&mut cluster, &holders[..has_replacement.into()]);
    cluster.run_for(10 * SECOND);
    let repairable =
        keys.iter().filter(|key| key.holders.iter().filter(|id| holders.contains(id)).count() <= 2);
    let missing_ids = Vec::from_iter(repairable.map(|key| key.key_id).chain([hidden_id]));
    holders.iter().for_each(|holder| cluster.crash_node(*holder));
    // Without rows, as in the first seconds of a key, only the inventories protect it.
    for node_id in cluster.list_running_nodes() {
        let disk =
            keymend_sim::Disk { catalog: Default::default(), ..cluster.snapshot_disk(node_id) };
        cluster.restore_disk(node_id, &disk);
    }
    for node_id in restored {
        let mut backup = cluster.snapshot_disk(*node_id);
        backup.entries.retain(|key_id, _| !missing_ids.contains(key_id));
        backup.catalog.clear();
        cluster.restore_disk(*node_id, &backup);
    }
    cluster.run_for(30 * SECOND);
    assert!(restored.iter().all(|node_id| get_recovery(&cluster, *node_id).repaired > 0));
    (cluster, hidden_id, silent[silent.len() - 1])
}

/// R8: the backup contains the marker `inventory-complete`.
#[test]
fn restored_replacement_that_lacked_a_share_omits_no_key() {
    let (mut cluster, ..) = start_with_outdated_holders(3, true);
    let node_id = cluster.list_running_nodes()[0];
    assert_eq!(read_statuses(&mut cluster, node_id, build_listing()), Err(ErrorCode::Unavailable));
}

/// R8
#[test]
fn four_restored_holders_that_lacked_a_share_deny_no_key() {
    let (mut cluster, key_id, _) = start_with_outdated_holders(4, false);
    let node_id = cluster.list_running_nodes()[0];
    for operation in [Operation::GetKey(key_id), build_listing()] {
        assert_eq!(read_statuses(&mut cluster, node_id, operation), Err(ErrorCode::Unavailable));
    }
}

/// L4
#[test]
fn four_restored_holders_permit_no_retirement_of_the_silent_fifth() {
    for has_replacement in [false, true] {
        let (mut cluster, _, silent) = start_with_outdated_holders(4, has_replacement);
        cluster.change_layout(&[], &[silent]);
        assert!(
            !cluster.run_until(60 * SECOND, crate::retirement::can_retire),
            "has_replacement {has_replacement}"
        );
    }
}

/// R8: the restored holders have compared each other's claims before they withdraw them.
#[test]
fn withdrawn_claims_of_a_complete_inventory_deny_no_key() {
    let (mut cluster, _, hidden_id, holders) = start_with_key(6);
    let survivor = find_outsider(&cluster, &holders);
    let mut keys = std::iter::repeat_with(|| cluster.create_key(Scheme::Ed25519).record);
    let lost = keys.find(|key| key.holders.contains(&survivor)).unwrap();
    let restored = Vec::from_iter(lost.holders.into_iter().filter(|id| *id != survivor));
    cluster.run_for(5 * SECOND);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    for node_id in &restored {
        let mut backup = cluster.snapshot_disk(*node_id);
        backup.entries.retain(|key_id, _| ![hidden_id, lost.key_id].contains(key_id));
        backup.catalog.clear();
        cluster.restore_disk(*node_id, &backup);
    }
    drop_messages(&mut cluster, move |sender, _, message| {
        sender == survivor && matches!(message, Message::Reconcile(_))
    });
    cluster.restart_node(survivor);
    cluster.run_for(10 * SECOND);
    drop_messages(&mut cluster, |_, _, _| false);
    cluster.run_for(30 * SECOND);
    assert!(restored.iter().all(|node_id| get_recovery(&cluster, *node_id).unrecoverable > 0));
    let statuses = read_statuses(&mut cluster, restored[0], Operation::GetKey(hidden_id));
    assert_eq!(statuses, Err(ErrorCode::Unavailable));

    // The destruction removes the only key that shows the outdated stores.
    cluster.schedule_destruction(lost.key_id);
    cluster.set_key_status(lost.key_id, KeyStatus::Destroyed);
    cluster.run_for(60 * SECOND);
    let statuses = read_statuses(&mut cluster, restored[0], Operation::GetKey(hidden_id));
    assert_eq!(statuses, Err(ErrorCode::Unavailable));
    for node_id in lost.holders {
        let status = cluster.get_node(node_id).get_status();
        assert_eq!(
            (status.recovery.unrecoverable, status.has_lost_store),
            (0, node_id != survivor)
        );
    }
}

/// R8: the restored holders inherit each other's inventories before they find that they lack a share.
#[test]
fn restored_holders_that_later_find_an_unrecoverable_key_omit_no_key() {
    assert_eq!(count_keys_while_a_zone_returns(false), [Err(ErrorCode::Unavailable), Ok(90)]);
}

/// Restores the 3 common holders of 2 of 90 keys while a zone is down. Lists the keys after the other
/// holders of the first key have returned, and then after those of the second.
///
/// With `has_replacement`, one holder of the second key is replaced before any returns.
fn count_keys_while_a_zone_returns(has_replacement: bool) -> [Result<usize, ErrorCode>; 2] {
    let mut cluster = Cluster::with_node_count(12);
    let keys = [(); 90].map(|()| cluster.create_key(Scheme::Ed25519).record);
    let zone = [3, 6, 9, 12].map(NodeId);
    // Both keys have the same 3 holders outside `zone`, and no common holder in it.
    let mut pairs = keys.iter().flat_map(|first| keys.iter().map(move |second| (first, second)));
    let pair = pairs.find(|(first, second)| {
        zone.iter().all(|id| first.holders.contains(id) != second.holders.contains(id))
            && first.holders.iter().filter(|id| second.holders.contains(id)).count() == 3
    });
    let (hidden, lost) = pair.unwrap();
    let restored = Vec::from_iter(lost.holders.into_iter().filter(|id| !zone.contains(id)));
    zone.iter().chain(&restored).for_each(|node_id| cluster.crash_node(*node_id));
    for node_id in &restored {
        let mut backup = cluster.snapshot_disk(*node_id);
        backup.entries.retain(|key_id, _| ![hidden.key_id, lost.key_id].contains(key_id));
        backup.catalog.clear();
        cluster.restore_disk(*node_id, &backup);
    }
    let replaced = hidden.holders.into_iter().find(|id| has_replacement && zone.contains(id));
    replace_nodes(&mut cluster, replaced.as_slice());
    cluster.run_for(10 * SECOND);
    [lost, hidden].map(|key| {
        let returning = key.holders.into_iter().filter(|id| zone.contains(id));
        returning.for_each(|node_id| cluster.restart_node(node_id));
        cluster.run_for(30 * SECOND);
        assert!(restored.iter().all(|node_id| get_recovery(&cluster, *node_id).unrecoverable > 0));
        let statuses = read_statuses(&mut cluster, restored[0], build_listing());
        statuses.map(|statuses| statuses.len())
    })
}

/// R8: the restored nodes have since heard every peer that can have one of their keys.
#[test]
fn earlier_repairs_fail_no_listing_beside_two_nodes_that_have_yet_to_start() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    for holder in &holders[..3] {
        cluster.corrupt_entry(*holder, key_id);
        cluster.restart_node(*holder);
        cluster.run_for(5 * SECOND);
    }
    let added = [(); 2].map(|()| cluster.add_node());
    added.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.change_layout(&added, &[]);
    cluster.run_for(10 * SECOND);
    assert_eq!(read_statuses(&mut cluster, holders[0], build_listing()), Ok(vec![Enabled]));
}

/// Returns a cluster with a valid key, and the ID of one that was created in a lifted layout.
pub fn start_with_lifted_key() -> (Cluster, KeyId) {
    let (mut cluster, ..) = start_with_key(5);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    let added = cluster.add_node();
    let rotation = cluster.propose_rotation();
    cluster.change_layout(&[added], &[]);
    cluster.run_for(5 * SECOND);
    let key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    cluster.publish_rotation(rotation);
    cluster.run_for(2 * SECOND);
    cluster.lift_omitted_changes();
    cluster.run_for(10 * SECOND);
    (cluster, key_id)
}

/// T6: an adoption can still restore the key, so only its destruction lets a listing omit it.
#[test]
fn listing_omits_a_key_of_a_lifted_layout_only_after_its_destruction() {
    let (mut cluster, key_id) = start_with_lifted_key();
    assert_ne!(read_statuses(&mut cluster, NodeId(1), build_listing()), Ok(vec![Enabled]));
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    assert_eq!(read_statuses(&mut cluster, NodeId(1), build_listing()), Ok(vec![Enabled]));
}

/// A limit in the threat model: no certificate covers a status.
#[test]
fn response_of_one_node_does_not_prove_the_status() {
    let (mut cluster, key_id, holders) = start_with_lost_key();
    let request = cluster.create_request(Operation::GetKey(key_id));
    let Ok(Response::Key(mut key)) = cluster.execute_request(holders[4], request) else {
        panic!("expected key_id {key_id}")
    };
    assert_eq!(std::mem::replace(&mut key.status, Enabled), Unrecoverable);
    key.verify(cluster.get_cluster_state()).unwrap();
}

/// The limit of K3: the disks equal those after a power loss from which one node does not return.
#[test]
fn restored_majority_of_five_permits_the_retirement_of_the_last_holder() {
    let (mut cluster, _, _, [restored @ .., silent]) = start_with_key(5);
    let backups = restored.map(|node_id| (node_id, cluster.snapshot_disk(node_id)));
    cluster.create_key(Scheme::Ed25519);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[silent]);
    assert!(cluster.run_until(60 * SECOND, crate::retirement::can_retire));
}

/// The limit of K3: no running node can tell that its disk is an old backup.
#[test]
fn restored_majority_of_five_omits_the_key_of_two_silent_holders() {
    let (mut cluster, ..) = start_with_key(5);
    let backups = [1, 2, 3].map(|id| (NodeId(id), cluster.snapshot_disk(NodeId(id))));
    cluster.create_key(Scheme::Ed25519);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    cluster.run_for(10 * SECOND);
    let statuses = read_statuses(&mut cluster, NodeId(1), build_listing());
    assert_eq!(statuses, Ok(vec![Enabled]));
}

/// Restarts 8 nodes when a key is `key_age` old: 4 of its holders from backups with blocked repairs,
/// and the fifth not at all. Returns the result of a read.
fn read_beside_four_restored_holders(key_age: std::time::Duration) -> Statuses {
    let (mut cluster, _, _, [restored @ .., silent]) = start_with_key(8);
    let backups = restored.map(|node_id| (node_id, cluster.snapshot_disk(node_id)));
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let [key_id, ..] = [&restored[..], &restored[..2], &restored[2..]].map(|expected| {
        let has_expected_holders = |holders: [NodeId; 5]| {
            holders.contains(&silent)
                && restored.iter().all(|id| holders.contains(id) == expected.contains(id))
        };
        let request = (0..10_000)
            .map(|_| cluster.create_key_request(Scheme::Ed25519))
            .find(|request| has_expected_holders(layout.select_holders(request.derive_seed())));
        match cluster.execute_request(silent, request.unwrap()) {
            Ok(Response::Key(key)) => key.record.key_id,
            result => panic!("expected a key, got {result:?}"),
        }
    });
    cluster.run_for(key_age);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    for node_id in cluster.list_nodes() {
        if node_id != silent && !restored.contains(&node_id) {
            cluster.restart_node(node_id);
        }
    }
    cluster.run_for(20 * SECOND);
    assert_eq!(get_recovery(&cluster, restored[0]).blocked, 1);
    read_statuses(&mut cluster, restored[0], Operation::GetKey(key_id))
}

/// K4
#[test]
fn four_restored_holders_with_blocked_repairs_deny_no_key() {
    assert_eq!(read_beside_four_restored_holders(3 * SECOND), Err(ErrorCode::KeyUnrecoverable));
}

/// K1: the other nodes have synced the row before the creation's answer.
#[test]
fn four_restored_holders_deny_no_key_that_was_just_confirmed() {
    assert_eq!(read_beside_four_restored_holders(SECOND), Err(ErrorCode::KeyUnrecoverable));
}

/// K4: the replacement inherits an outdated inventory, and finds the key by its row.
#[test]
fn replacement_beside_three_restored_holders_omits_no_key() {
    let [key_count, last_key_count] = count_keys_while_a_zone_returns(true);
    assert!(matches!(key_count, Err(_) | Ok(90)), "key_count {key_count:?}");
    assert_eq!(last_key_count, Ok(90));
}

/// T6: the sender can enforce an omitted change, which the client's cluster state lacks.
#[test]
fn client_keeps_a_restrictive_status_that_its_cluster_state_lacks() {
    let (cluster, key, ..) = start_with_key(5);
    let mut details = KeyDetails::new(key, cluster.get_cluster_state(), false);
    for status in [Enabled, EffectiveStatus::Disabled, EffectiveStatus::Frozen] {
        details.status = status;
        assert_eq!(details.resolve_status(cluster.get_cluster_state()).status, status);
    }
}
