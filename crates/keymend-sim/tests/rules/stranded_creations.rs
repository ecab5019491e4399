//! L2 and V3: a creation that is left behind in an older layout.

use std::collections::BTreeSet;

use keymend_protocol::api::{ErrorCode, KeyState, Request};
use keymend_protocol::cluster::{KeyStatus, Layout, Record, SignedChange};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};

use crate::forced_layouts::force_change;
use crate::moves::set_move_rate;
use crate::regressions::swap_cells;
use crate::retirement::{can_retire, list_blockers};
use crate::seed_reuse::list_settled_keys;
use crate::support::*;
use crate::two_corrupt_dealers::{create_request, drop_prepared_creation};

fn start_two_cells(seed: u64) -> Cluster {
    Cluster::start(ClusterOptions { seed, node_count: 12, cell_count: 2, ..Default::default() })
}

/// `corrupt` coordinates a creation, has `dropping` drop it, and has the other holders commit it.
/// Only the messages of `corrupt` are altered.
fn strand_creation(
    cluster: &mut Cluster,
    request: &Request,
    corrupt: NodeId,
    dropping: &[NodeId],
) -> KeyId {
    drop_messages(cluster, move |sender, _, message| {
        sender == corrupt
            && matches!(message, Message::Settle(_) | Message::Reconcile(_) | Message::Repair(_))
    });
    cluster.send_request(corrupt, request.clone());
    cluster.run_for(SECOND / 50);
    let (&key_id, entry) = cluster.get_disk(corrupt).entries.iter().next().unwrap();
    let (version, certificate) = (entry.versions[0].id, entry.versions[0].certificate.clone());
    drop_prepared_creation(cluster, corrupt, dropping);
    for holder in
        cluster.get_holders(key_id).into_iter().filter(|holder| !dropping.contains(holder))
    {
        let step = Step::Store(certificate.clone().unwrap());
        cluster.inject_message(corrupt, holder, SettleMessage { key_id, version, step });
    }
    cluster.run_for(SECOND / 100);
    key_id
}

/// The `corrupt` holders deny the creation until the old layout is retired and the retry succeeded.
fn check_retirement_with_hidden_creation(
    cluster: &mut Cluster,
    (request, first_id): (Request, KeyId),
    (corrupt, honest): (&[NodeId], NodeId),
    change_layout: impl FnOnce(&mut Cluster),
    retire_layouts: fn(&mut Cluster),
) {
    let mut hidden_entries = Vec::new();
    for node_id in corrupt {
        let mut disk = cluster.snapshot_disk(*node_id);
        hidden_entries.push(std::mem::take(&mut disk.entries));
        cluster.restore_disk(*node_id, &disk);
    }
    cluster.clear_frame_hook();
    cluster.run_for(10 * SECOND);
    assert_eq!(list_versions(cluster, honest, first_id), [(1, Stage::Committed)]);
    assert_eq!(get_key_state(cluster, honest, first_id), KeyState::Abandoned);
    change_layout(cluster);
    cluster.run_for(25 * SECOND);
    assert!(can_retire(cluster));
    assert_nothing_awaits_move(cluster);
    retire_layouts(cluster);
    cluster.run_for(SECOND);
    let mut new_holders = cluster.get_holders(first_id).to_vec();
    new_holders.retain(|holder| !corrupt.contains(holder));
    let confirmed = cluster.execute_key_request(new_holders[0], request.clone()).unwrap();
    cluster.run_for(SECOND);
    for (node_id, entries) in corrupt.iter().zip(hidden_entries) {
        let mut disk = cluster.snapshot_disk(*node_id);
        disk.entries.extend(entries);
        cluster.restore_disk(*node_id, &disk);
    }
    cluster.run_for(60 * SECOND);
    let mut returned_ids = BTreeSet::from([confirmed.record.key_id]);
    for holder in new_holders {
        let key = cluster.execute_key_request(holder, request.clone()).unwrap();
        // The checks of the SDK (V2).
        assert_eq!(key.record.holders, cluster.get_holders(first_id));
        assert!(
            key.certificate.has_current_signers(&key.record.holders, cluster.get_cluster_state())
        );
        returned_ids.insert(key.record.key_id);
    }
    assert_eq!(returned_ids, BTreeSet::from([confirmed.record.key_id]));
    assert_eq!(list_settled_keys(cluster), returned_ids);
    // V3: the first creation has 3 shares again, and still blocks no later retirement.
    assert_eq!(get_key_state(cluster, honest, first_id), KeyState::Abandoned);
    assert_nothing_awaits_move(cluster);
}

fn assert_nothing_awaits_move(cluster: &Cluster) {
    for node_id in cluster.list_nodes() {
        assert_eq!(cluster.get_node(node_id).get_status().keys.awaiting_move, Some(0));
    }
}

#[test]
fn one_corrupt_holder_and_a_retirement_yield_one_key() {
    for seed in 0..4 {
        let mut cluster = start_two_cells(seed);
        let (request, holders) = create_request(&mut cluster);
        let key_id = strand_creation(&mut cluster, &request, holders[0], &holders[3..]);
        let roles = (&holders[..1], holders[1]);
        check_retirement_with_hidden_creation(
            &mut cluster,
            (request, key_id),
            roles,
            swap_cells,
            Cluster::retire_old_layouts,
        );
    }
}

/// Hides a creation until its retry has created a key in layout 2. Returns layout 1 and its holders.
fn create_key_beside_hidden_creation(
    retire_layouts: fn(&mut Cluster),
) -> (Cluster, Request, Layout, [NodeId; 5]) {
    let mut cluster = start_two_cells(0);
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    let (request, holders) = create_request(&mut cluster);
    let key_id = strand_creation(&mut cluster, &request, holders[0], &holders[3..]);
    let roles = (&holders[..1], holders[1]);
    check_retirement_with_hidden_creation(
        &mut cluster,
        (request.clone(), key_id),
        roles,
        swap_cells,
        retire_layouts,
    );
    (cluster, request, layout, holders)
}

/// The moves are paused at first, so that the original holders do not know the confirmed key.
#[test]
fn later_layout_with_the_original_holders_yields_no_second_key() {
    for retire_layouts in [retire_without_target, Cluster::retire_old_layouts] {
        let (mut cluster, request, layout, holders) =
            create_key_beside_hidden_creation(retire_layouts);
        let expected = list_settled_keys(&cluster);
        set_move_rate(&mut cluster, 1, 0);
        cluster.publish_records(vec![Record::Layout(Layout { number: 3, ..layout })]);
        cluster.run_for(40 * SECOND);
        for holder in holders {
            cluster.execute_key_request(holder, request.clone()).unwrap_err();
        }
        set_move_rate(&mut cluster, 2, 50);
        cluster.run_for(10 * SECOND);
        for holder in holders {
            let key = cluster.execute_key_request(holder, request.clone()).unwrap();
            assert_eq!(BTreeSet::from([key.record.key_id]), expected);
        }
        swap_cells(&mut cluster);
        cluster.run_for(40 * SECOND);
        assert_eq!(list_settled_keys(&cluster), expected);
        assert_nothing_awaits_move(&cluster);
    }
}

/// Retires the old layouts as release 0.2.0-alpha.2 did.
fn retire_without_target(cluster: &mut Cluster) {
    let mut records = cluster.get_cluster_state().propose_retirement();
    records.retain(|record| matches!(record, Record::RetireLayout(_)));
    cluster.publish_records(records);
}

/// P7: no holder counted the creation against this retirement, so it could be a confirmed key.
#[test]
fn creation_settles_if_its_holders_returned_before_the_retirement() {
    let mut cluster = start_two_cells(0);
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    let (request, holders) = create_request(&mut cluster);
    let key_id = strand_creation(&mut cluster, &request, holders[0], &holders[3..]);
    swap_cells(&mut cluster);
    cluster.publish_records(vec![Record::Layout(Layout { number: 3, ..layout })]);
    cluster.retire_old_layouts();
    cluster.run_for(SECOND);
    cluster.clear_frame_hook();
    cluster.run_for(40 * SECOND);
    assert_eq!(list_settled_keys(&cluster), BTreeSet::from([key_id]));
}

/// A retirement of release 0.2.0-alpha.2 does not show which layout 2 its operators knew.
#[test]
fn holder_of_two_keys_with_one_seed_returns_neither() {
    let (mut cluster, request, layout, holders) =
        create_key_beside_hidden_creation(retire_without_target);
    for number in [2, 3] {
        cluster.publish_records(vec![Record::Layout(Layout { number, ..layout.clone() })]);
    }
    cluster.run_for(40 * SECOND);
    assert_eq!(list_settled_keys(&cluster).len(), 2);
    for holder in holders {
        let result = cluster.execute_key_request(holder, request.clone());
        assert_eq!(get_error_code(result), Some(ErrorCode::CreationConflict));
    }
}

#[test]
fn two_corrupt_holders_and_one_added_node_yield_one_key() {
    for seed in 0..4 {
        let mut cluster =
            Cluster::start(ClusterOptions { seed, node_count: 6, ..Default::default() });
        let added = cluster.add_node();
        let state = cluster.get_cluster_state();
        let record = state.propose_layout(&[state.get_nodes()[&added].clone()], &[]).unwrap();
        let mut next_state = state.clone();
        next_state.merge_changes(&[cluster.approve_records(vec![record])]);
        let (request, mut holders, displaced) = loop {
            let (request, holders) = create_request(&mut cluster);
            let next =
                next_state.get_newest_layout().unwrap().select_holders(request.derive_seed());
            if let Some(displaced) = holders.into_iter().find(|holder| !next.contains(holder)) {
                break (request, holders.to_vec(), displaced);
            }
        };
        holders.retain(|holder| *holder != displaced);
        let key_id = strand_creation(&mut cluster, &request, holders[0], &holders[2..]);
        let (roles, add_node) = ((&holders[..2], displaced), |cluster: &mut Cluster| {
            cluster.change_layout(&[added], &[])
        });
        check_retirement_with_hidden_creation(
            &mut cluster,
            (request, key_id),
            roles,
            add_node,
            Cluster::retire_old_layouts,
        );
    }
}

fn rotate_cells(cluster: &mut Cluster) -> SignedChange {
    let Layout { number, mut cells } =
        cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    cells.iter_mut().for_each(|cell| cell.cell_id = (cell.cell_id + 1) % 3);
    cluster.sign_records(vec![Record::Layout(Layout { number: number + 1, cells })])
}

/// No node is corrupt. The holders in layout 3 receive it without layout 2.
#[test]
fn dealers_that_lack_an_intermediate_layout_yield_one_key() {
    let options = ClusterOptions { node_count: 15, cell_count: 3, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let (request, first_holders) = create_request(&mut cluster);
    let seed_id = KeyId::new(request.derive_seed(), [0; 24]);
    let second_layout = rotate_cells(&mut cluster);
    let second_holders = cluster.get_holders(seed_id);
    let third_layout = rotate_cells(&mut cluster);
    let third_holders = cluster.get_holders(seed_id);
    cluster.partition_nodes(&third_holders);
    cluster.submit_changes(first_holders[0], &[second_layout]);
    cluster.run_for(SECOND * 3 / 2);
    let first = cluster.execute_key_request(second_holders[0], request.clone()).unwrap();
    cluster.submit_changes(third_holders[0], &[third_layout]);
    cluster.run_for(SECOND / 10);
    cluster.heal_partitions();
    let second = cluster.execute_key_request(third_holders[0], request.clone());
    assert!(second.is_err_and(|error| error.code.is_retryable()));
    cluster.run_for(30 * SECOND);
    let third = cluster.execute_key_request(third_holders[0], request).unwrap();
    assert_eq!(third.record.key_id, first.record.key_id);
}

/// The recipients have accepted the plan of the move before the retirement. Its sub-shares are held.
fn overtake_move_by_retirement() -> (Cluster, Request, KeyId) {
    let mut cluster = start_two_cells(0);
    let (request, holders) = create_request(&mut cluster);
    let key_id = strand_creation(&mut cluster, &request, holders[0], &holders[3..]);
    cluster.set_frame_hook(move |sender, _, frame| match frame.message {
        Message::Deal(DealMessage::SubShare { .. }) if holders.contains(&sender) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    swap_cells(&mut cluster);
    cluster.wait_until("3 dealers have dealt", |cluster| cluster.count_held_frames() >= 15);
    cluster.run_for(SECOND / 10);
    cluster.retire_old_layouts();
    (cluster, request, key_id)
}

#[test]
fn move_that_a_retirement_overtakes_is_not_prepared() {
    let (mut cluster, _, key_id) = overtake_move_by_retirement();
    cluster.run_for(SECOND / 10);
    cluster.release_held_frames();
    let holders = cluster.get_holders(key_id);
    assert!(!cluster.run_until(5 * SECOND, |cluster| {
        holders.iter().any(|holder| cluster.get_stored_entry(*holder, key_id).is_some())
    }));
}

#[test]
fn move_that_a_retirement_overtakes_yields_no_second_key() {
    let (mut cluster, request, key_id) = overtake_move_by_retirement();
    let key = cluster.execute_key_request(cluster.get_holders(key_id)[0], request).unwrap();
    cluster.release_held_frames();
    cluster.run_for(30 * SECOND);
    assert_eq!(list_settled_keys(&cluster), BTreeSet::from([key.record.key_id]));
}

/// The cancellation comes from an outdated cluster file, after the holders have erased the key.
#[test]
fn late_cancellation_of_a_destruction_does_not_free_the_seed() {
    let mut cluster = Cluster::with_node_count(5);
    let (request, holders) = create_request(&mut cluster);
    let key_id = cluster.execute_key_request(holders[0], request.clone()).unwrap().record.key_id;
    cluster.schedule_destruction(key_id);
    let cancellation = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    let retried = cluster.execute_key_request(holders[0], request.clone()).unwrap();
    assert_eq!(retried.record.key_id, key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(5 * SECOND);
    cluster.publish_records(vec![cancellation]);
    assert_eq!(cluster.get_cluster_state().get_key_status(&key_id), KeyStatus::Enabled);
    let error = cluster.execute_key_request(holders[0], request).unwrap_err();
    assert!(error.message.contains(&key_id.to_string()), "{error}");
    assert_eq!(error.code, ErrorCode::CreationConflict);
    assert!(list_settled_keys(&cluster).is_empty());
}

/// The coordinator ignores the status, and no node has an entry or a row of its key.
#[test]
fn holders_refuse_the_seed_of_a_key_with_any_status() {
    let mut cluster = Cluster::with_node_count(5);
    let (request, holders) = create_request(&mut cluster);
    let key_id = KeyId::new(request.derive_seed(), [1; 24]);
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.set_key_status(key_id, KeyStatus::Enabled);
    cluster.run_for(SECOND);
    let answers = record_messages(&mut cluster, |_, _, message| match message {
        Message::Deal(message) => Some(matches!(message, DealMessage::Refused(..))),
        _ => None,
    });
    let plan = crate::seed_reuse::create_plan(&cluster, &request, 0);
    for holder in &holders[1..] {
        assert!(cluster.inject_message(holders[0], *holder, DealMessage::Start(plan.clone())));
    }
    cluster.run_for(SECOND);
    assert_eq!(*answers.borrow(), [true; 4]);
}

/// T6: the rotation omits both the schedule and the destruction.
#[test]
fn omitted_destruction_does_not_free_the_seed() {
    let mut cluster = Cluster::with_node_count(5);
    let (request, holders) = create_request(&mut cluster);
    let key_id = cluster.execute_key_request(holders[0], request.clone()).unwrap().record.key_id;
    let rotation = cluster.propose_rotation();
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(5 * SECOND);
    cluster.publish_rotation(rotation);
    cluster.run_for(5 * SECOND);
    let error = cluster.execute_key_request(holders[0], request.clone()).unwrap_err();
    assert!(error.message.contains(&key_id.to_string()), "{error}");
    cluster.lift_omitted_changes();
    cluster.run_for(5 * SECOND);
    let result = cluster.execute_key_request(holders[0], request);
    assert_eq!(get_error_code(result), Some(ErrorCode::CreationConflict));
    assert!(list_settled_keys(&cluster).is_empty());
}

/// V3: the other holders still have the last answer of `dead`, which shows the third share.
#[test]
fn undecided_creation_names_a_holder_that_showed_its_share_before_it_failed() {
    let mut cluster = Cluster::with_node_count(7);
    let (request, holders) = create_request(&mut cluster);
    let dead = holders[0];
    strand_creation(&mut cluster, &request, dead, &holders[3..]);
    drop_messages(&mut cluster, move |sender, _, message| {
        sender == dead && !matches!(message, Message::Link(_) | Message::Reconcile(_))
    });
    cluster.run_for(10 * SECOND);
    cluster.destroy_node(dead);
    cluster.clear_frame_hook();
    cluster.change_layout(&[], &[dead]);
    assert!(!cluster.run_until(30 * SECOND, can_retire));
    for holder in &holders[1..3] {
        assert_eq!(cluster.get_node(*holder).get_status().keys.deciding_holders, [dead]);
    }
    cluster.replace_node(dead);
    cluster.wait_until("nothing blocks the retirement", can_retire);
}

/// V3: the 2 holders that lack the creation could be lying, and the third share be on the silent one.
#[test]
fn undecided_creation_names_the_holder_whose_replacement_permits_the_retirement() {
    let mut cluster = Cluster::with_node_count(7);
    let (request, holders) = create_request(&mut cluster);
    let dead = holders[0];
    strand_creation(&mut cluster, &request, dead, &holders[3..]);
    cluster.destroy_node(dead);
    cluster.clear_frame_hook();
    cluster.change_layout(&[], &[dead]);
    assert!(!cluster.run_until(90 * SECOND, can_retire));
    let remedy = format!("node {dead} may have the third share");
    let blockers = list_blockers(&cluster);
    assert!(blockers.iter().all(|blocker| blocker.contains(&remedy)), "{blockers:?}");
    cluster.replace_node(dead);
    cluster.wait_until("nothing blocks the retirement", can_retire);
}

#[test]
fn two_layouts_with_one_number_yield_one_key() {
    let (mut cluster, _, layout, _) =
        create_key_beside_hidden_creation(Cluster::retire_old_layouts);
    cluster.publish_records(vec![Record::Layout(Layout { number: 2, ..layout.clone() })]);
    cluster.publish_records(vec![Record::Layout(Layout { number: 3, ..layout })]);
    cluster.run_for(40 * SECOND);
    assert_eq!(list_settled_keys(&cluster).len(), 1);
}

/// The corrupt holder shows its share once its cell has layout 3, and still lacks the retirement.
///
/// Returns whether only the retry's key settles. If `is_concurrent`, layout 3 is proposed without the retirement.
/// With `is_draining`, it lacks the other cell and one of the original holders. With both, the cluster has a log.
fn has_one_key_after_reordered_changes(is_concurrent: bool, is_draining: bool) -> bool {
    has_one_key_after_delivery(is_concurrent, is_draining, false)
}

/// With `is_forced`, no entry lists layout 3, and the original holders take it from their cluster files.
fn has_one_key_after_delivery(is_concurrent: bool, is_draining: bool, is_forced: bool) -> bool {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
    let has_log = is_concurrent && is_draining;
    let mut cluster = Cluster::start(ClusterOptions { has_log, ..options });
    let placement = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let (request, holders) = create_request(&mut cluster);
    let key_id = strand_creation(&mut cluster, &request, holders[0], &holders[3..]);
    let mut disk = cluster.snapshot_disk(holders[0]);
    let hidden_entries = std::mem::take(&mut disk.entries);
    cluster.restore_disk(holders[0], &disk);
    cluster.clear_frame_hook();
    swap_cells(&mut cluster);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    let members = placement.find_cell(holders[0]).unwrap().members.iter();
    let old_cell = Vec::from_iter(members.map(|member| member.node_id));
    cluster.partition_nodes(&old_cell);
    let new_holder = cluster.get_holders(key_id)[0];
    let earlier_state = cluster.get_cluster_state().clone();
    cluster.sign_records(cluster.get_cluster_state().propose_retirement());
    cluster.submit_changes(new_holder, &cluster.list_changes());
    cluster.run_for(SECOND);
    let key = cluster.execute_key_request(new_holder, request).unwrap();

    let mut layout = Layout { number: 3, ..placement.get_layout().clone() };
    if is_draining {
        layout.cells.retain(|cell| old_cell.contains(&cell.members[0].node_id));
        layout.cells[0].members.retain(|member| member.node_id != holders[4]);
    }
    let layout = Record::Layout(layout);
    let state = if is_concurrent { &earlier_state } else { cluster.get_cluster_state() };
    let records = state.attach_retirements(layout);
    let change =
        if is_forced { cluster.approve_records(records) } else { cluster.sign_records(records) };
    let mut disk = cluster.snapshot_disk(holders[0]);
    disk.entries = hidden_entries;
    disk.changes.extend((!has_log).then(|| change.clone()));
    cluster.restore_disk(holders[0], &disk);
    cluster.partition_nodes(&old_cell);
    if is_forced {
        force_change(&mut cluster, &change, &old_cell);
    } else {
        let entry = cluster.get_cluster_state().list_log_changes().last().cloned();
        cluster.submit_changes(holders[0], &Vec::from_iter(entry.into_iter().chain([change])));
    }
    cluster.run_for(40 * SECOND);
    cluster.heal_partitions();
    cluster.run_for(40 * SECOND);
    let settled_ids = list_settled_keys(&cluster);
    assert!(settled_ids.contains(&key.record.key_id));
    settled_ids.len() == 1
}

#[test]
fn layout_that_arrives_without_an_earlier_retirement_yields_no_second_key() {
    assert!(has_one_key_after_reordered_changes(false, false));
}

#[test]
fn layout_that_is_concurrent_with_a_retirement_yields_no_second_key() {
    assert!(
        has_one_key_after_reordered_changes(true, false),
        "a layout beside a retirement yields a second key"
    );
}

/// No holder waits for the drained cell, so only the repeated retirement target strands the creation.
#[test]
fn drain_that_arrives_without_an_earlier_retirement_yields_no_second_key() {
    assert!(has_one_key_after_reordered_changes(false, true));
}

/// T12: a node applies no entry without its parents.
#[test]
fn drain_that_is_concurrent_with_a_retirement_yields_no_second_key() {
    assert!(has_one_key_after_reordered_changes(true, true));
}

/// Nothing orders a forced layout after the retirement, so the holders wait for the drained ones too.
#[test]
fn forced_drain_that_is_concurrent_with_a_retirement_yields_no_second_key() {
    assert!(has_one_key_after_delivery(true, true, true));
}

/// Starts a committed, unsettled creation in layout 1. The holders of layout 2 die, and layout 3 drains them.
fn start_creation_behind_dead_holders(is_forced: bool) -> (Cluster, KeyId) {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(ClusterOptions { has_log: true, ..options });
    let placement = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let (request, holders) = create_request(&mut cluster);
    let key_id = strand_creation(&mut cluster, &request, holders[0], &holders[3..]);
    drop_messages(&mut cluster, |_, _, message| !matches!(message, Message::Link(_)));
    swap_cells(&mut cluster);
    cluster.run_for(SECOND);
    let mut layout = Layout { number: 3, ..placement.get_layout().clone() };
    layout.cells.retain(|cell| cell.members.iter().any(|member| member.node_id == holders[0]));
    let old_cell = Vec::from_iter(layout.cells[0].members.iter().map(|member| member.node_id));
    layout.cells[0].members.retain(|member| member.node_id != holders[4]);
    cluster.get_holders(key_id).into_iter().for_each(|node_id| cluster.crash_node(node_id));
    let records = vec![Record::Layout(layout)];
    if is_forced {
        let change = cluster.approve_records(records);
        force_change(&mut cluster, &change, &old_cell);
    } else {
        cluster.publish_records(records);
    }
    cluster.clear_frame_hook();
    (cluster, key_id)
}

/// L4: the cost of that wait.
#[test]
fn creation_waits_for_drained_holders_only_behind_a_forced_layout() {
    let (mut cluster, key_id) = start_creation_behind_dead_holders(false);
    cluster.wait_until("the key settles", |cluster| list_settled_keys(cluster).contains(&key_id));

    let (mut cluster, key_id) = start_creation_behind_dead_holders(true);
    let has_settled = |cluster: &Cluster| list_settled_keys(cluster).contains(&key_id);
    assert!(!cluster.run_until(40 * SECOND, has_settled));
    let changes = Vec::from_iter(cluster.list_running_nodes().into_iter().flat_map(|node_id| {
        let state = cluster.get_node(node_id).get_cluster_state();
        state.list_uncommitted_changes().map(|(_, change)| change.clone())
    }));
    assert!(cluster.publish_proposal(&changes[0]));
    cluster.wait_until("the key settles after the layout's commit", has_settled);
}

/// V4: each such creation would occupy the dealing window until its timeout.
#[test]
fn creation_is_refused_at_once_while_a_former_holder_cannot_vote() {
    let mut cluster = Cluster::with_node_count(7);
    let (request, [dead, coordinator, ..]) = create_request(&mut cluster);
    cluster.destroy_node(dead);
    cluster.change_layout(&[], &[dead]);
    cluster.run_for(5 * SECOND);
    let sent_at = cluster.get_time();
    let error = cluster.execute_key_request(coordinator, request.clone()).unwrap_err();
    assert!(cluster.get_time() - sent_at < SECOND / 10, "{error}");
    assert_eq!(error.code, ErrorCode::Unavailable);
    cluster.retire_old_layouts();
    cluster.execute_key_request(coordinator, request).unwrap();
}
