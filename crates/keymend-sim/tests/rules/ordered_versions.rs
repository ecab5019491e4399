//! V7: the number of a resharing is its time, so a restore reuses no number.

use std::sync::Arc;

use keymend_crypto::{Quorum, Scheme};
use keymend_protocol::api::Operation;
use keymend_protocol::deal::{DealMessage, Plan, Purpose, Reason, Resharing};
use keymend_protocol::key::Stage::Committed;
use keymend_protocol::key::{CertifiedRecord, Claim, MAX_VERSION_NUMBER};
use keymend_protocol::message::Message;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Disk};

use crate::mixed_backups::*;
use crate::regressions::swap_cells;
use crate::retirement::can_retire;
use crate::support::*;

const HOUR_MS: i64 = 3_600_000;

fn create_plan(
    parent: &CertifiedRecord,
    highest: Option<CertifiedRecord>,
    reason: Reason,
    time_ms: u64,
) -> Arc<Plan> {
    let (layout, parent, dealers) = (parent.record.layout, parent.clone(), Quorum::ALL[0]);
    let resharing =
        Resharing { parent, dealers, highest, row_number: 0, known_refreshes: Vec::new(), reason };
    Arc::new(Plan { attempt: [0; 16], layout, time_ms, purpose: Purpose::Reshare(resharing) })
}

/// Sends `plan` to `holders` from another node, and counts those that do not refuse it.
fn count_participants(cluster: &mut Cluster, holders: &[NodeId], plan: &Arc<Plan>) -> usize {
    let refusals = record_messages(cluster, |_, _, message| {
        matches!(message, Message::Deal(DealMessage::Refused(..))).then_some(())
    });
    let coordinator = find_outsider(cluster, holders);
    for holder in holders {
        assert!(cluster.inject_message(coordinator, *holder, DealMessage::Start(plan.clone())));
    }
    cluster.run_for(SECOND);
    holders.len() - refusals.borrow().len()
}

/// Dates a refresh `offset_ms` ahead, as do the clocks of `skewed_count` holders.
fn count_participants_at_offset(offset_ms: i64, skewed_count: usize) -> usize {
    let (mut cluster, key, key_id, holders) = start_with_key(6);
    holders[5 - skewed_count..].iter().for_each(|id| cluster.set_clock_skew(*id, offset_ms));
    cluster.run_for(3 * SECOND);
    let reason = Reason::Refresh(cluster.create_request(Operation::RefreshKey(key_id)).into());
    let time_ms = cluster.get_unix_ms().saturating_add_signed(offset_ms);
    count_participants(&mut cluster, &holders, &create_plan(&key, None, reason, time_ms))
}

#[test]
fn plan_with_a_wrong_time_is_refused() {
    for (offset_ms, expected_count) in
        [(-HOUR_MS, 0), (-31_000, 0), (-29_000, 5), (29_000, 5), (31_000, 0), (HOUR_MS, 0)]
    {
        assert_eq!(
            count_participants_at_offset(offset_ms, 0),
            expected_count,
            "offset_ms {offset_ms}"
        );
    }
}

/// K6
#[test]
fn plan_cannot_cite_a_row_that_the_recipients_lack() {
    let (mut cluster, key, key_id, holders) = start_with_key(6);
    let reason = Reason::Refresh(cluster.create_request(Operation::RefreshKey(key_id)).into());
    let mut plan = create_plan(&key, None, reason, cluster.get_unix_ms());
    if let Purpose::Reshare(resharing) = &mut Arc::make_mut(&mut plan).purpose {
        resharing.row_number = u64::MAX;
    }
    assert_eq!(count_participants(&mut cluster, &holders, &plan), 0);
}

#[test]
fn two_clocks_confirm_no_time_for_the_other_recipients() {
    assert_eq!(count_participants_at_offset(HOUR_MS, 2), 2);
}

/// The drained holder and one recipient have wrong clocks.
#[test]
fn wrong_clocks_neither_block_nor_date_a_move() {
    for skew_ms in [-HOUR_MS, HOUR_MS] {
        let mut cluster = Cluster::with_node_count(6);
        let keys = [(); 20].map(|()| cluster.create_key(Scheme::Ed25519));
        let refusals = record_messages(&mut cluster, |_, _, message| match message {
            Message::Deal(DealMessage::Refused(_, error)) => Some(error.message.clone()),
            _ => None,
        });
        [1, 2].into_iter().for_each(|id| cluster.set_clock_skew(NodeId(id), skew_ms));
        cluster.run_for(3 * SECOND);
        let started_at_ms = cluster.get_unix_ms();
        cluster.change_layout(&[], &[NodeId(1)]);
        cluster.wait_until("the keys have moved", can_retire);
        assert_eq!(*refusals.borrow(), [""; 0]);
        for key in keys.iter().filter(|key| key.record.holders.contains(&NodeId(1))) {
            let number = cluster.get_key(NodeId(3), key.record.key_id).unwrap().record.number;
            assert!((started_at_ms - 100..=cluster.get_unix_ms()).contains(&number), "{number}");
        }
    }
}

#[test]
fn coordinator_with_a_wrong_clock_dates_a_refresh_by_its_peers() {
    let (mut cluster, _, key_id, [coordinator, ..]) = start_with_key(5);
    cluster.set_clock_skew(coordinator, -60_000);
    cluster.run_for(3 * SECOND);
    let number = cluster.refresh_key(coordinator, key_id).unwrap().record.number;
    assert!(number.abs_diff(cluster.get_unix_ms()) < 1000, "{number}");
}

/// P5
#[test]
fn restore_after_a_refresh_with_a_wrong_clock_causes_no_dealing() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    refresh_and_settle(&mut cluster, key_id);
    let backups = take_backups(&cluster, &holders[..1]);
    cluster.set_clock_skew(holders[1], -60_000);
    cluster.run_for(3 * SECOND);
    let current = refresh_and_settle(&mut cluster, key_id);
    cluster.set_clock_skew(holders[1], 0);
    restore_disks(&mut cluster, &backups);
    assert!(!is_replaced(&mut cluster, &current));
}

/// The last 2 holders of the refresh have repaired it.
#[test]
fn repaired_refresh_outlasts_backups_with_a_higher_number() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let (backups, outdated) = refresh_after_rollback(&mut cluster, key_id);
    for holder in &holders[3..] {
        cluster.replace_node(*holder);
        cluster.run_for(5 * SECOND);
    }
    restore_disks(&mut cluster, &backups[..3]);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// The last holder has missed the settle certificate of the confirmed refresh.
#[test]
fn committed_refresh_outlasts_settled_backups() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    let older = take_backups(&cluster, &holders);
    refresh_and_settle(&mut cluster, key_id);
    let outdated = refresh_and_settle(&mut cluster, key_id);
    let mut backups = take_backups(&cluster, &holders[..4]);
    restore_disks(&mut cluster, &older);
    cluster.wait_until_ready();
    backups.extend(back_up_during_refresh(&mut cluster, key_id, &holders[4..], Committed));
    restore_disks(&mut cluster, &backups);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// The new holders have run since the move.
#[test]
fn refresh_outlasts_a_move_to_paused_holders() {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519);
    cluster.wait_until_settled(&key);
    let (key_id, mut older) = (key.record.key_id, take_backups(&cluster, &cluster.list_nodes()));
    swap_cells(&mut cluster);
    cluster.wait_until("the key has moved", |cluster| has_converged(cluster, key_id));
    let paused = cluster.get_holders(key_id);
    let outdated = cluster.get_key(paused[0], key_id).unwrap();
    paused.iter().for_each(|holder| cluster.pause_node(*holder));
    older.retain(|(node_id, _)| !paused.contains(node_id));
    older.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    cluster.run_for(10 * SECOND);
    let refreshed = cluster.refresh_key(key.record.holders[0], key_id).unwrap();
    assert_eq!(refreshed.record.layout, key.record.layout);
    cluster.run_for(SECOND);
    cluster.resume_all_machines();
    assert!(is_replaced(&mut cluster, &outdated));
}

/// The only node with the refresh holds the key in both layouts. It repairs the move while another
/// holder is down, and restarts before the move can be dealt again.
#[test]
fn holder_in_both_layouts_keeps_a_refresh_below_a_restored_move() {
    let (mut cluster, key, key_id, [drained, witness, ..]) = start_with_key(6);
    cluster.wait_until_settled(&key);
    let older = take_backups(&cluster, &cluster.list_nodes());
    cluster.change_layout(&[], &[drained]);
    cluster.wait_until("the key has moved", |cluster| has_converged(cluster, key_id));
    let outdated = cluster.get_key(witness, key_id).unwrap();
    let mut newer = take_backups(&cluster, &cluster.list_nodes());
    newer.retain(|(node_id, _)| *node_id != witness);
    restore_disks(&mut cluster, &older);
    cluster.run_for(10 * SECOND);
    let refreshed = cluster.refresh_key(witness, key_id).unwrap();
    assert_eq!(refreshed.record.layout, key.record.layout);
    cluster.run_for(SECOND);
    restore_disks(&mut cluster, &newer);
    cluster.crash_node(outdated.record.holders[4]);
    cluster.run_for(30 * SECOND);
    assert_eq!(list_versions(&cluster, witness, key_id).len(), 2);
    restore_disks(&mut cluster, &[]);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// A limit in the threat model: P4 lets 3 holders sign, and the new dealing needs all 5.
#[test]
fn restored_version_signs_until_its_replacement() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let (backups, outdated) = refresh_after_rollback(&mut cluster, key_id);
    restore_disks(&mut cluster, &backups[..3]);
    cluster.crash_node(holders[4]);
    cluster.run_for(30 * SECOND);
    cluster.sign_with_key(holders[0], &outdated).unwrap();
    let entry = cluster.get_stored_entry(holders[0], key_id).unwrap();
    assert_eq!(entry.get_settled().unwrap().record, outdated.record);
    cluster.restart_node(holders[4]);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// T4: only a settled version with a higher number shows a rollback.
#[test]
fn earlier_version_authorizes_no_dealing() {
    let (mut cluster, _, key_id, holders) = start_with_key(6);
    let earlier = refresh_and_settle(&mut cluster, key_id);
    let current = refresh_and_settle(&mut cluster, key_id);
    restore_disks(&mut cluster, &[]);
    cluster.wait_until_ready();
    for highest in [None, Some(earlier), Some(current.clone())] {
        let plan = create_plan(&current, highest, Reason::Supersede, cluster.get_unix_ms());
        assert_eq!(count_participants(&mut cluster, &holders, &plan), 2, "the 3 dealers refuse");
    }
}

/// The keys of all 5 holders in an earlier layout certify a version with a huge number.
#[test]
fn forged_number_exhausts_no_version_numbers() {
    let (mut cluster, key, key_id, [drained, ..]) = start_with_key(6);
    cluster.wait_until_settled(&key);
    let mut backups = take_backups(&cluster, &[drained]);
    cluster.change_layout(&[], &[drained]);
    cluster.wait_until("the key has moved", |cluster| has_converged(cluster, key_id));
    let holders = cluster.get_holders(key_id);
    let current = cluster.get_key(holders[0], key_id).unwrap();
    let half = MAX_VERSION_NUMBER / 2;
    for (number, expected_count) in [(u64::MAX, 0), (MAX_VERSION_NUMBER, 2), (half, 5)] {
        let later = renumber_version(&cluster, &mut backups, key_id, number);
        let plan = create_plan(&current, Some(later), Reason::Supersede, cluster.get_unix_ms());
        assert_eq!(count_participants(&mut cluster, &holders, &plan), expected_count, "{number}");
    }
}

/// 0.2.0-alpha.3 has kept a refresh below a version that it took for a rollback.
#[test]
fn pending_rollback_of_an_earlier_release_is_erased() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    refresh_and_settle(&mut cluster, key_id);
    let lower = cluster.get_stored_entry(holders[0], key_id).unwrap().versions[0].clone();
    let current = refresh_and_settle(&mut cluster, key_id);
    let mut backups = take_backups(&cluster, &holders[..1]);
    let entry = Arc::make_mut(backups[0].1.entries.get_mut(&key_id).unwrap());
    entry.versions.insert(0, lower);
    entry.has_repaired_rival = true;
    restore_disks(&mut cluster, &backups);
    assert!(!is_replaced(&mut cluster, &current));
}

/// Gives the settled version in `backups` the `number` that 0.2.0-alpha.3 would have given it.
pub fn renumber_version(
    cluster: &Cluster,
    backups: &mut [(NodeId, Disk)],
    key_id: KeyId,
    number: u64,
) -> CertifiedRecord {
    let mut renumbered = None;
    for (_, disk) in backups {
        let held = &mut Arc::make_mut(disk.entries.get_mut(&key_id).unwrap()).versions[0];
        Arc::make_mut(&mut held.record).number = number;
        held.id = held.record.compute_version_id();
        let certificate = Arc::make_mut(held.certificate.as_mut().unwrap());
        let message = Claim::get_signed_message(&certificate.claim, &held.id.digest);
        for (holder, endorsement) in held.record.holders.iter().zip(&mut certificate.endorsements) {
            endorsement.signature = cluster.get_incarnation_key(*holder).sign_message(&message);
        }
        renumbered = held.to_certified();
    }
    renumbered.unwrap()
}

/// A limit of the data of 0.2.0-alpha.3, which one more refresh ends.
#[test]
fn backups_undo_a_refresh_of_an_earlier_release_until_the_next_refresh() {
    for has_new_refresh in [false, true] {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        let (mut backups, _) = refresh_after_rollback(&mut cluster, key_id);
        let outdated = renumber_version(&cluster, &mut backups, key_id, 3);
        let mut current = take_backups(&cluster, &holders);
        renumber_version(&cluster, &mut current, key_id, 2);
        restore_disks(&mut cluster, &current);
        cluster.wait_until_ready();
        if has_new_refresh {
            refresh_and_settle(&mut cluster, key_id);
        }
        restore_disks(&mut cluster, &backups[..3]);
        assert_eq!(is_replaced(&mut cluster, &outdated), has_new_refresh);
    }
}

/// All clocks were 50 s ahead during the earlier refresh.
#[test]
fn refresh_with_a_wrong_time_outlasts_settled_backups() {
    let (mut cluster, key, key_id, holders) = start_with_key(12);
    cluster.wait_until_settled(&key);
    let set_clocks = |cluster: &mut Cluster, skew_ms| {
        cluster.list_nodes().into_iter().for_each(|id| cluster.set_clock_skew(id, skew_ms));
        cluster.run_for(3 * SECOND);
    };
    let older = take_backups(&cluster, &holders);
    set_clocks(&mut cluster, 50_000);
    let outdated = refresh_and_settle(&mut cluster, key_id);
    let backups = take_backups(&cluster, &holders[..3]);
    set_clocks(&mut cluster, 0);
    restore_disks(&mut cluster, &older);
    cluster.wait_until_ready();
    refresh_and_settle(&mut cluster, key_id);
    restore_disks(&mut cluster, &backups);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// L2: a settle certificate exempts a parent from the rules for unsettled keys.
#[test]
fn plan_with_a_forged_settle_certificate_of_a_held_version_is_refused() {
    for (claim, expected_count) in [(Claim::Prepare, 5), (Claim::Settle([0; 16]), 0)] {
        let (mut cluster, key, key_id, holders) = start_with_key(6);
        cluster.wait_until_settled(&key);
        drop_messages(&mut cluster, |_, _, message| {
            matches!(get_step(message), Some(keymend_protocol::settle::Step::Confirm(_)))
        });
        cluster.refresh_key(holders[0], key_id).unwrap_err();
        let entry = cluster.get_disk(holders[0]).entries[&key_id].clone();
        let mut parent = entry.get_committed().next().unwrap().to_certified().unwrap();
        assert_eq!(parent.certificate.get_stage(), Committed);
        Arc::make_mut(&mut parent.certificate).claim = claim;
        let plan = create_plan(&parent, None, Reason::Supersede, cluster.get_unix_ms());
        assert_eq!(count_participants(&mut cluster, &holders, &plan), expected_count);
    }
}
