//! T7: every correct holder of a destroyed key has its share or an erasure certificate.

use std::sync::Arc;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyPresence, KeyState, Operation, Response};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::erasure::ErasureMessage;
use keymend_protocol::key::{Destruction, Endorsement, ErasureCertificate};
use keymend_protocol::message::Message;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, Verdict};

use crate::key_statuses::*;
use crate::mixed_backups::{restore_disks, take_backups};
use crate::names::{build_read, create_named_key};
use crate::retirement::{can_retire, list_blockers};
use crate::support::*;

fn destroy_key(cluster: &mut Cluster, key_id: KeyId) {
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
}

fn has_certificate(cluster: &Cluster, node_id: NodeId, key_id: KeyId) -> bool {
    cluster
        .get_disk(node_id)
        .entries
        .get(&key_id)
        .is_some_and(|entry| entry.erasure_certificate.is_some())
}

fn wait_for_erasure(cluster: &mut Cluster, key_id: KeyId) {
    cluster.wait_until("only certificates remain", |cluster| {
        cluster.get_holders(key_id).into_iter().all(|holder| {
            has_certificate(cluster, holder, key_id)
                && list_shares(cluster, holder, key_id).is_empty()
        })
    });
}

/// Makes the running nodes note that the destruction of `key_id` has a cancellation that they lack.
fn record_withheld_cancellation(cluster: &mut Cluster, key_id: KeyId) {
    record_withheld_cancellation_on(cluster, key_id, &cluster.list_running_nodes());
}

fn record_withheld_cancellation_on(cluster: &mut Cluster, key_id: KeyId, node_ids: &[NodeId]) {
    let cancellation = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Disabled);
    let (history, unix_ms) = ([cluster.approve_records(vec![cancellation])], cluster.get_unix_ms());
    for node_id in node_ids {
        cluster.with_node(*node_id, |node| {
            let state = node.get_cluster_state();
            let destructions = state.find_cancelled_destructions(&history, unix_ms);
            assert_eq!(destructions.len(), 1);
            node.record_cancelled_destructions(destructions);
        });
    }
}

#[test]
fn withheld_cancellation_of_an_erased_key_delays_no_other_erasure() {
    let (mut cluster, _, key_id, _) = start_with_key(5);
    let other_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    record_withheld_cancellation(&mut cluster, key_id);
    cluster.run_for(10 * SECOND);
    destroy_key(&mut cluster, other_id);
    wait_for_erasure(&mut cluster, other_id);
}

/// Erases a key, shows its withheld cancellation to 2 holders, and restores the other 3, which are
/// stopped until then. Returns whether those keep their shares.
fn keep_three_restored_shares(is_shown_twice: bool, restarts_erased_holders: bool) -> bool {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    cluster.crash_node(holders[4]);
    cluster.run_for(10 * SECOND);
    destroy_key(&mut cluster, key_id);
    cluster.run_for(SECOND);
    let backups = take_backups(&cluster, &holders[..3]);
    cluster.restart_node(holders[4]);
    wait_for_erasure(&mut cluster, key_id);
    if is_shown_twice {
        record_withheld_cancellation(&mut cluster, key_id);
    }
    holders[..3].iter().for_each(|holder| cluster.crash_node(*holder));
    // The connections close during the status query of `cluster sync`.
    cluster.run_for(SECOND / 20);
    record_withheld_cancellation(&mut cluster, key_id);
    match restarts_erased_holders {
        true => restore_disks(&mut cluster, &backups),
        false => backups.iter().for_each(|(holder, backup)| cluster.restore_disk(*holder, backup)),
    }
    let has_shares = |cluster: &Cluster| {
        holders[..3].iter().all(|id| !list_shares(cluster, *id, key_id).is_empty())
    };
    assert!(has_shares(&cluster));
    cluster.run_for(60 * SECOND);
    has_shares(&cluster)
}

#[test]
fn withheld_cancellation_on_running_erased_holders_protects_three_restored_shares() {
    for is_shown_twice in [false, true] {
        assert!(keep_three_restored_shares(is_shown_twice, false), "{is_shown_twice}");
    }
}

#[test]
#[should_panic(expected = "known issue: erased holders protect no restored share")]
fn withheld_cancellation_on_erased_holders_protects_three_restored_shares() {
    let has_shares = keep_three_restored_shares(false, true);
    assert!(has_shares, "known issue: erased holders protect no restored share");
}

#[test]
fn withheld_cancellation_of_an_erased_key_delays_no_erasure_after_two_holders_missed_it() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let other_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    holders[..2].iter().for_each(|holder| cluster.crash_node(*holder));
    cluster.run_for(10 * SECOND);
    record_withheld_cancellation(&mut cluster, key_id);
    holders[..2].iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.run_for(10 * SECOND);
    destroy_key(&mut cluster, other_id);
    wait_for_erasure(&mut cluster, other_id);
}

#[test]
fn withheld_cancellation_prevents_the_erasure_after_a_move_to_new_nodes() {
    let (mut cluster, key, key_id, former_holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    cluster.crash_node(former_holders[0]);
    cluster.run_for(10 * SECOND);
    destroy_key(&mut cluster, key_id);
    cluster.run_for(SECOND);
    record_withheld_cancellation(&mut cluster, key_id);
    cluster.restart_node(former_holders[0]);
    let added = [(); 5].map(|()| cluster.add_node());
    cluster.change_layout(&added, &former_holders);
    let has_shares =
        |cluster: &Cluster| added.iter().all(|id| !list_shares(cluster, *id, key_id).is_empty());
    cluster.wait_until("the key has moved", has_shares);
    assert!(!cluster.run_until(60 * SECOND, can_retire), "a move drops a withheld cancellation");
    let blockers = list_blockers(&cluster).join("; ");
    assert!(blockers.contains("withheld cancellation"), "{blockers}");
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.wait_until("the old layout has no keys", can_retire);
    cluster.retire_old_layouts();
    cluster.run_for(60 * SECOND);
    assert!(has_shares(&cluster));
}

/// K3: 2 nodes have the row of the refresh and 1 the earlier row, and no holder has a settle certificate.
#[test]
fn undetermined_row_of_an_erased_key_leaves_no_catalog_unchecked() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    cluster.run_for(10 * SECOND);
    let backup = cluster.snapshot_disk(holders[2]);
    cluster.refresh_key(holders[0], key_id).unwrap();
    cluster.run_for(10 * SECOND);
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    holders[3..].iter().for_each(|holder| cluster.destroy_node(*holder));
    cluster.restore_disk(holders[2], &backup);
    cluster.run_for(5 * SECOND);
    replace_nodes(&mut cluster, &holders[3..]);
    cluster.run_for(60 * SECOND);
    for holder in holders {
        let recovery = get_recovery(&cluster, holder);
        assert!(recovery.is_complete && !recovery.is_catalog_unchecked, "{holder}: {recovery:?}");
    }
}

#[test]
fn partly_erased_key_permits_the_retirement_of_two_dead_holders() {
    let (mut cluster, [first, .., second]) = start_with_two_remaining_shares();
    cluster.destroy_node(second);
    let added = [(); 2].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[first, second]);
    assert!(cluster.run_until(60 * SECOND, can_retire));
}

#[test]
fn erased_key_is_not_at_risk_after_a_restart() {
    let (mut cluster, [dead, restored, ..]) = restart_beside_two_remaining_shares();
    assert!(!has_key_with_few_shares(&mut cluster, restored, dead));
}

#[test]
fn rebuilt_node_stays_intact_if_two_holders_die_before_an_erasure() {
    let (mut cluster, _, key_id, [rebuilt, first, second, ..]) = start_with_key(7);
    destroy_key(&mut cluster, key_id);
    cluster.run_for(SECOND / 10);
    replace_nodes(&mut cluster, &[rebuilt]);
    cluster.wait_until("the recovery is complete", |cluster| {
        get_recovery(cluster, rebuilt).is_complete
    });
    [first, second].into_iter().for_each(|node_id| cluster.destroy_node(node_id));
    cluster.run_for(8 * SECOND);
    assert!(get_recovery(&cluster, rebuilt).has_settled_shares);
}

/// Two disks are lost at each step of an erasure, and the other holders lose their power.
#[test]
fn destroyed_key_never_looks_lost() {
    let mut certified_counts = std::collections::BTreeSet::new();
    for step_count in 0.. {
        let (mut cluster, key, key_id, holders @ [first, second, ..]) = start_with_key(7);
        cluster.wait_until_settled(&key);
        destroy_key(&mut cluster, key_id);
        let count_certified = |cluster: &Cluster| {
            holders.iter().filter(|holder| has_certificate(cluster, **holder, key_id)).count()
        };
        cluster.wait_until("the step is reached", |cluster| count_certified(cluster) >= step_count);
        certified_counts.insert(count_certified(&cluster));
        [first, second].into_iter().for_each(|node_id| cluster.destroy_node(node_id));
        for holder in &holders[2..] {
            cluster.cut_power(*holder);
            cluster.restart_node(*holder);
        }
        cluster.run_for(10 * SECOND);
        for holder in &holders[2..] {
            assert!(!has_key_with_few_shares(&mut cluster, *holder, first), "step {step_count}");
        }
        replace_nodes(&mut cluster, &[first, second]);
        wait_for_erasure(&mut cluster, key_id);
        if step_count == holders.len() {
            break;
        }
    }
    assert!(certified_counts.len() > 2, "{certified_counts:?}");
}

/// Three holders are replaced in turn while the other 2 are down, and one of those has a share.
#[test]
fn replacements_inherit_the_certificate() {
    let (mut cluster, key, key_id, holders @ [.., restored, dead]) = start_with_key(7);
    cluster.wait_until_settled(&key);
    let backup = cluster.snapshot_disk(restored);
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    [restored, dead].into_iter().for_each(|holder| cluster.crash_node(holder));
    for holder in &holders[..3] {
        cluster.replace_node(*holder);
        cluster.run_for(10 * SECOND);
    }
    cluster.restore_disk(restored, &backup);
    cluster.run_for(10 * SECOND);
    assert!(has_certificate(&cluster, restored, key_id));
    assert_eq!(list_shares(&cluster, restored, key_id).len(), 1);
    assert!(!has_key_with_few_shares(&mut cluster, restored, dead));
}

/// Only one holder has an entry.
#[test]
fn destruction_of_an_unrecoverable_key_ends() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    replace_nodes(&mut cluster, &holders[..4]);
    cluster.wait_until("the key is lost", |cluster| {
        get_key_state(cluster, holders[0], key_id) == KeyState::Unrecoverable
    });
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    cluster.wait_until_ready();
    assert!(holders.iter().all(|holder| get_recovery(&cluster, *holder).unrecoverable == 0));
}

/// Returns a certificate of the latest destruction, with the signatures of `signers`.
fn create_certificate(
    cluster: &Cluster,
    key_id: KeyId,
    signers: [NodeId; 3],
) -> ErasureCertificate {
    let state = cluster.get_cluster_state();
    let destruction = Destruction { key_id, sequence: state.get_key_statuses()[&key_id].sequence };
    let votes = signers.map(|signer| {
        let incarnation = state.get_current_incarnation(signer).unwrap().1;
        let signature =
            cluster.get_incarnation_key(signer).sign_message(&destruction.get_signed_message());
        (signer, Endorsement { incarnation, signature })
    });
    ErasureCertificate { destruction, layout: state.get_newest_layout().unwrap().get_id(), votes }
}

fn send_certificate(
    cluster: &mut Cluster,
    sender: NodeId,
    recipients: &[NodeId],
    certificate: ErasureCertificate,
) {
    for recipient in recipients {
        let message = ErasureMessage::Certificates(vec![Arc::new(certificate.clone())]);
        assert!(cluster.inject_message(sender, *recipient, message));
    }
    cluster.run_for(10 * SECOND);
}

/// Only the first holder, which is cut off, has the cancellation.
fn destroy_beside_cancellation(cluster: &mut Cluster, key_id: KeyId) {
    let holders = cluster.get_holders(key_id);
    cluster.schedule_destruction(key_id);
    let destruction = cluster.propose_destruction(key_id);
    cluster.partition_nodes(&holders[..1]);
    let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    let cancellation = cluster.sign_records(vec![record]);
    cluster.submit_changes(holders[0], &[cancellation]);
    cluster.submit_changes(holders[1], &[destruction]);
    cluster.run_for(10 * SECOND);
}

fn count_held_keys(cluster: &Cluster, node_id: NodeId) -> usize {
    cluster.get_node(node_id).get_status().keys.held
}

/// Two corrupt holders have withheld a certificate with one correct vote. They show it after a cancellation.
#[test]
fn certificate_alone_erases_nothing() {
    for has_restart in [false, true] {
        let (mut cluster, key, key_id, holders @ [voter, first, second, third, corrupt]) =
            start_with_key(5);
        cluster.wait_until_settled(&key);
        let shares = holders.map(|holder| list_shares(&cluster, holder, key_id));
        destroy_beside_cancellation(&mut cluster, key_id);
        let certificate = create_certificate(&cluster, key_id, [voter, third, corrupt]);
        send_certificate(&mut cluster, corrupt, &[first, second], certificate);
        if has_restart {
            cluster.cut_power(first);
            cluster.restart_node(first);
            cluster.run_for(10 * SECOND);
        }
        assert!(has_certificate(&cluster, first, key_id) && count_held_keys(&cluster, first) == 0);
        assert_eq!(holders.map(|holder| list_shares(&cluster, holder, key_id)), shares);

        [third, corrupt].into_iter().for_each(|holder| cluster.crash_node(holder));
        cluster.heal_partitions();
        cluster.run_for(10 * SECOND);
        cluster.sign_with_key(first, &key).unwrap();
    }
}

/// A replacement gets a withheld certificate in place of its share.
#[test]
fn cancellation_resumes_the_repair_that_a_certificate_suppressed() {
    let (mut cluster, key, key_id, holders @ [voter, replaced, _, third, corrupt]) =
        start_with_key(5);
    cluster.wait_until_settled(&key);
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Repair(_)));
    cluster.replace_node(replaced);
    destroy_beside_cancellation(&mut cluster, key_id);
    let certificate = create_certificate(&cluster, key_id, [voter, third, corrupt]);
    send_certificate(&mut cluster, corrupt, &[replaced], certificate);
    cluster.clear_frame_hook();
    cluster.run_for(10 * SECOND);
    assert!(list_shares(&cluster, replaced, key_id).is_empty());
    cluster.heal_partitions();
    cluster.wait_until("all holders have a share", |cluster| {
        holders.iter().all(|holder| count_held_keys(cluster, *holder) == 1)
    });
}

/// Three holders are restored and suspend their shares, beside a dead one. The last has erased its share.
#[test]
fn holder_that_has_erased_repairs_its_share_after_a_late_cancellation() {
    let (mut cluster, key, key_id, holders @ [.., dead, erased]) = start_with_key(5);
    cluster.wait_until_settled(&key);
    let backups = take_backups(&cluster, &holders[..3]);
    cluster.schedule_destruction(key_id);
    let cancellation = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    wait_for_erasure(&mut cluster, key_id);
    cluster.crash_node(dead);
    backups.iter().for_each(|(holder, backup)| cluster.restore_disk(*holder, backup));
    cluster.run_for(10 * SECOND);
    assert!(holders[..3].iter().all(|holder| count_held_keys(&cluster, *holder) == 0));
    cluster.publish_records(vec![cancellation]);
    cluster.wait_until("the share is repaired", |cluster| count_held_keys(cluster, erased) == 1);
    cluster.sign_with_key(erased, &key).unwrap();
}

#[test]
fn two_corrupt_holders_obtain_no_certificate() {
    let (mut cluster, key, key_id, holders @ [informed, victim, other, first, second]) =
        start_with_key(6);
    cluster.wait_until_settled(&key);
    let votes = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Erasure(ErasureMessage::Votes(_))).then_some(())
    });
    destroy_beside_cancellation(&mut cluster, key_id);
    for holder in [victim, other] {
        assert!(cluster.inject_message(first, holder, ErasureMessage::Request(vec![key_id])));
    }
    let mut with_outsider = [find_outsider(&cluster, &holders), first, second];
    with_outsider.sort();
    let valid = create_certificate(&cluster, key_id, [informed, first, second]);
    let mut forgeries = [(); 3].map(|()| valid.clone());
    forgeries[0].votes[0].1 = valid.votes[1].1;
    forgeries[1].votes[0].1.signature = valid.votes[1].1.signature;
    forgeries[2].destruction.sequence += 1;
    let others = [with_outsider, [first, first, second]]
        .map(|signers| create_certificate(&cluster, key_id, signers));
    for forgery in forgeries.into_iter().chain(others) {
        send_certificate(&mut cluster, second, &[victim], forgery.clone());
        assert_eq!(count_held_keys(&cluster, victim), 1, "{forgery:?}");
    }
    assert_eq!(votes.borrow().len(), 0);
    for (sender, (_, vote)) in
        [first, second, other].into_iter().zip([valid.votes[1], valid.votes[2], valid.votes[2]])
    {
        assert!(cluster.inject_message(
            sender,
            victim,
            ErasureMessage::Votes(vec![(valid.destruction, vote)])
        ));
    }
    cluster.run_for(10 * SECOND);
    assert!(!has_certificate(&cluster, victim, key_id) && count_held_keys(&cluster, victim) == 1);
}

/// The second destruction reaches all holders but one.
#[test]
fn certificate_of_a_cancelled_destruction_does_not_count_for_the_next() {
    let (mut cluster, key, key_id, [voter, holder, _, third, corrupt]) = start_with_key(5);
    cluster.wait_until_settled(&key);
    destroy_beside_cancellation(&mut cluster, key_id);
    let certificate = create_certificate(&cluster, key_id, [voter, third, corrupt]);
    send_certificate(&mut cluster, corrupt, &[holder], certificate);
    cluster.heal_partitions();
    cluster.run_for(10 * SECOND);
    cluster.crash_node(voter);
    destroy_key(&mut cluster, key_id);
    cluster.run_for(10 * SECOND);
    assert_eq!(count_held_keys(&cluster, holder), 1);
    cluster.restart_node(voter);
    wait_for_erasure(&mut cluster, key_id);
}

/// The holders can erase, but no vote arrives.
#[test]
fn holder_erases_nothing_without_a_certificate() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::Erasure(_) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    destroy_key(&mut cluster, key_id);
    cluster.run_for(60 * SECOND);
    cluster.replace_node(holders[0]);
    cluster.run_for(60 * SECOND);
    assert!(holders.iter().all(|holder| list_shares(&cluster, *holder, key_id).len() == 1));
    cluster.clear_frame_hook();
    wait_for_erasure(&mut cluster, key_id);
}

/// The holder would vote itself, so it takes a certificate of any layout. No other vote arrives.
#[test]
fn certificate_with_a_signer_outside_its_layout_erases_nothing() {
    let (mut cluster, _, key_id, holders @ [victim, first, second, third, _]) = start_with_key(6);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Erasure(ErasureMessage::Votes(_)))
    });
    destroy_key(&mut cluster, key_id);
    cluster.run_for(10 * SECOND);
    for (signer, expected_count) in [(find_outsider(&cluster, &holders), 1), (third, 0)] {
        let mut signers = [first, second, signer];
        signers.sort();
        let certificate = create_certificate(&cluster, key_id, signers);
        send_certificate(&mut cluster, first, &[victim], certificate);
        assert_eq!(list_shares(&cluster, victim, key_id).len(), expected_count);
    }
}

/// D1: a new record would supersede a damaged one.
#[test]
fn node_with_damage_stores_a_certificate_only_to_erase() {
    let (mut cluster, _, key_id, [dead, damaged, ..]) = start_with_key(5);
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    [dead, damaged].into_iter().for_each(|holder| cluster.crash_node(holder));
    cluster.corrupt_entry(damaged, key_id);
    cluster.restart_node(damaged);
    cluster.with_node(damaged, |node| node.set_possible_damage(true));
    cluster.run_for(20 * SECOND);
    assert!(!has_certificate(&cluster, damaged, key_id));
    cluster.restart_node(dead);
    wait_for_erasure(&mut cluster, key_id);
}

/// I4, L2: the node's clock precedes the end of the waiting period.
#[test]
fn node_with_a_slow_clock_denies_no_destroyed_key() {
    let mut cluster = Cluster::with_node_count(6);
    let key_id = create_named_key(&mut cluster).record.key_id;
    let creation = cluster.create_key_request(Scheme::Ed25519);
    let unnamed_id =
        cluster.execute_key_request(NodeId(1), creation.clone()).unwrap().record.key_id;
    let not_before_ms = cluster.get_unix_ms();
    for key_id in [key_id, unnamed_id] {
        cluster.set_key_status(key_id, KeyStatus::PendingDestruction { not_before_ms });
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        wait_for_erasure(&mut cluster, key_id);
    }
    for node_id in cluster.list_nodes() {
        cluster.set_clock_skew(node_id, -60_000);
        for operation in [build_read(), Operation::GetKey(key_id)] {
            assert_eq!(
                read_statuses(&mut cluster, node_id, operation),
                Err(ErrorCode::KeyDisabled)
            );
        }
        let code = get_error_code(cluster.execute_request(node_id, creation.clone())).unwrap();
        assert!(code == ErrorCode::KeyDisabled || code.is_retryable(), "{code:?}");
        cluster.set_clock_skew(node_id, 0);
    }
}

/// The restored node cannot erase its shares while a holder is dead.
#[test]
fn node_from_before_many_destructions_causes_no_lasting_traffic() {
    let mut cluster = Cluster::with_node_count(5);
    let key_ids =
        Vec::from_iter((0..300).map(|_| cluster.create_key(Scheme::Ed25519).record.key_id));
    cluster.run_for(5 * SECOND);
    let backups = take_backups(&cluster, &[NodeId(1)]);
    for status in [KeyStatus::PendingDestruction { not_before_ms: 0 }, KeyStatus::Destroyed] {
        let state = cluster.get_cluster_state();
        let records = key_ids.iter().map(|key_id| state.propose_key_status(*key_id, status));
        cluster.publish_records(records.collect());
    }
    cluster.run_for(10 * SECOND);
    let measure_traffic = |cluster: &mut Cluster| {
        cluster.crash_node(NodeId(5));
        cluster.run_for(30 * SECOND);
        let byte_count = cluster.count_received_bytes(NodeId(2));
        cluster.run_for(60 * SECOND);
        cluster.count_received_bytes(NodeId(2)) - byte_count
    };
    cluster.set_bandwidth(NodeId(2), Some(1000));
    let idle_byte_count = measure_traffic(&mut cluster);
    restore_disks(&mut cluster, &backups);
    let byte_count = measure_traffic(&mut cluster);
    assert!(key_ids.iter().all(|key_id| list_shares(&cluster, NodeId(1), *key_id).len() == 1));
    assert!(
        byte_count < idle_byte_count * 11 / 10,
        "{byte_count} bytes, {idle_byte_count} when idle"
    );
}

const WAITING_PERIOD: std::time::Duration = std::time::Duration::from_secs(200);

fn count_shares(cluster: &Cluster, key_id: KeyId) -> usize {
    let holders = cluster.get_holders(key_id).into_iter();
    holders.map(|holder| list_shares(cluster, holder, key_id).len()).sum()
}

/// The nodes receive the schedule together with the destruction, after the end of its period. They take
/// an expired change only with a certified entry.
fn destroy_after_late_schedule(cluster: &mut Cluster, key_id: KeyId) {
    let schedule = cluster.propose_schedule(key_id, WAITING_PERIOD);
    cluster.run_for(2 * WAITING_PERIOD);
    assert!(cluster.publish_proposal(&schedule));
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
}

#[test]
fn holders_count_the_period_of_a_late_schedule_across_restarts() {
    let (mut cluster, _, key_id, holders) = start_with_log();
    destroy_after_late_schedule(&mut cluster, key_id);
    cluster.run_for(WAITING_PERIOD / 2);
    for holder in holders {
        cluster.cut_power(holder);
        cluster.restart_node(holder);
    }
    cluster.run_for(WAITING_PERIOD / 2 - SECOND);
    assert_eq!(count_shares(&cluster, key_id), 5);
    assert!(!cluster.get_node(holders[0]).can_erase_damage(&key_id));
    cluster.run_for(10 * SECOND);
    assert_eq!(count_shares(&cluster, key_id), 0);
}

#[test]
fn cancellation_within_the_period_of_a_late_schedule_keeps_the_key() {
    let (mut cluster, key, key_id, holders) = start_with_log();
    destroy_after_late_schedule(&mut cluster, key_id);
    cluster.run_for(WAITING_PERIOD - 10 * SECOND);
    cluster.set_key_status(key_id, KeyStatus::Enabled);
    cluster.run_for(WAITING_PERIOD);
    cluster.sign_with_key(holders[0], &key).unwrap();
}

/// P10: the nodes restart after the submission of the destruction, as in a restore of all disks.
/// The cancellation can then be in a cluster file that they have yet to get.
#[test]
fn destruction_from_before_a_restart_waits_for_another_period() {
    for is_cancelled in [true, false] {
        let (mut cluster, key, key_id, holders) = start_with_log();
        let restart_nodes = |cluster: &mut Cluster| {
            for node_id in cluster.list_running_nodes() {
                cluster.cut_power(node_id);
                cluster.restart_node(node_id);
            }
            cluster.wait_until_ready();
        };
        assert!(cluster.publish_proposal(&cluster.propose_schedule(key_id, WAITING_PERIOD)));
        cluster.run_for(2 * WAITING_PERIOD);
        let destruction = cluster.propose_destruction(key_id);
        cluster.run_for(SECOND);
        restart_nodes(&mut cluster);
        assert!(cluster.publish_proposal(&destruction));
        cluster.run_for(WAITING_PERIOD / 2);
        restart_nodes(&mut cluster);
        cluster.run_for(WAITING_PERIOD / 2 - 20 * SECOND);
        assert_eq!(count_shares(&cluster, key_id), 5);
        if is_cancelled {
            cluster.set_key_status(key_id, KeyStatus::Enabled);
            cluster.run_for(WAITING_PERIOD);
            cluster.sign_with_key(holders[0], &key).unwrap();
        } else {
            cluster.run_for(30 * SECOND);
            assert_eq!(count_shares(&cluster, key_id), 0);
        }
    }
}

/// P10: the disks can be restored ones, which have lost a cancellation. A second restart adds no period.
#[test]
fn pending_erasure_waits_for_another_period_after_a_restart_of_three_holders() {
    for (restarted_count, is_cancelled) in [(5, true), (5, false), (3, false), (2, false)] {
        let (mut cluster, key, key_id, holders) = start_with_log();
        assert!(cluster.publish_proposal(&cluster.propose_schedule(key_id, WAITING_PERIOD)));
        cluster.run_for(2 * WAITING_PERIOD);
        cluster.partition_nodes(&holders[..1]);
        cluster.run_for(10 * SECOND);
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.run_for(10 * SECOND);
        let restart_nodes = |cluster: &mut Cluster| {
            holders[..restarted_count].iter().for_each(|holder| cluster.restart_node(*holder));
            cluster.heal_partitions();
            cluster.run_for(WAITING_PERIOD / 2 - 10 * SECOND);
        };
        restart_nodes(&mut cluster);
        restart_nodes(&mut cluster);
        let expected_count = if restarted_count < 3 { 0 } else { 5 };
        assert_eq!(count_shares(&cluster, key_id), expected_count, "{restarted_count} restarts");
        if is_cancelled {
            cluster.set_key_status(key_id, KeyStatus::Enabled);
            cluster.run_for(WAITING_PERIOD);
            cluster.sign_with_key(holders[0], &key).unwrap();
        } else {
            cluster.run_for(40 * SECOND);
            assert_eq!(count_shares(&cluster, key_id), 0, "{restarted_count} restarts");
        }
    }
}

/// A replacement counts from its own receipt of the schedule, and a certificate needs 3 votes.
#[test]
fn only_three_replacements_within_the_period_delay_an_erasure() {
    for (replaced_count, expected_count) in [(0, 0), (2, 0), (3, 5)] {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        let schedule = cluster.propose_schedule(key_id, WAITING_PERIOD);
        assert!(cluster.publish_proposal(&schedule));
        cluster.run_for(WAITING_PERIOD / 2);
        for holder in &holders[..replaced_count] {
            cluster.replace_node(*holder);
            cluster.wait_until_ready();
        }
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.run_for(WAITING_PERIOD / 2 + 15 * SECOND);
        assert_eq!(count_shares(&cluster, key_id), expected_count, "{replaced_count} replacements");
        cluster.run_for(WAITING_PERIOD / 2 + 15 * SECOND);
        assert_eq!(count_shares(&cluster, key_id), 0, "{replaced_count} replacements");
    }
}

/// The commands that cancel a destruction count these answers.
#[test]
fn presence_of_a_destroyed_key_shows_whether_its_share_remains() {
    let (mut cluster, key, key_id, [voter, suspended, _, third, corrupt]) = start_with_key(5);
    cluster.wait_until_settled(&key);
    destroy_beside_cancellation(&mut cluster, key_id);
    let certificate = create_certificate(&cluster, key_id, [voter, third, corrupt]);
    send_certificate(&mut cluster, corrupt, &[suspended], certificate);
    assert_eq!(count_held_keys(&cluster, suspended), 0);
    assert_eq!(cluster.get_node(suspended).get_key_presence(&key_id), KeyPresence::Present);

    cluster.heal_partitions();
    cluster.run_for(10 * SECOND);
    let cancellation = {
        cluster.schedule_destruction(key_id);
        cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled)
    };
    cluster.set_disk_step_time(third, 20 * SECOND);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_node(suspended).get_key_presence(&key_id), KeyPresence::Absent);
    // The write that erases this share is in flight.
    cluster.publish_records(vec![cancellation]);
    cluster.run_for(SECOND);
    assert_eq!(list_shares(&cluster, third, key_id).len(), 1);
    assert_ne!(cluster.get_node(third).get_key_presence(&key_id), KeyPresence::Present);
    cluster.run_for(600 * SECOND);
    assert!(list_shares(&cluster, third, key_id).is_empty());
}

/// The first layout never had the key. Three of its nodes certify the erasure, while a holder that
/// is cut off has a cancellation, and the 3 recipients are replaced in turn.
#[test]
fn nodes_that_never_held_a_key_certify_no_erasure() {
    for is_retired in [true, false] {
        let mut cluster = Cluster::with_node_count(5);
        let layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_id();
        let (added, drained) = ([(); 5].map(|()| cluster.add_node()), [1, 2, 3, 4, 5].map(NodeId));
        cluster.change_layout(&added, &drained);
        cluster.run_for(10 * SECOND);
        if is_retired {
            cluster.retire_old_layouts();
            cluster.run_for(5 * SECOND);
        }
        let request = cluster.create_key_request(Scheme::Ed25519);
        let key = cluster.execute_key_request(added[0], request).unwrap();
        cluster.wait_until_settled(&key);
        let (key_id, [informed, recipients @ .., corrupt]) =
            (key.record.key_id, key.record.holders);
        destroy_beside_cancellation(&mut cluster, key_id);
        let signers = [1, 2, 3].map(NodeId);
        let certificate = Arc::new(ErasureCertificate {
            layout,
            ..create_certificate(&cluster, key_id, signers)
        });
        let send_certificates = |cluster: &mut Cluster| {
            for _ in 0..200 {
                for recipient in recipients {
                    let message = ErasureMessage::Certificates(vec![certificate.clone()]);
                    cluster.inject_message(corrupt, recipient, message);
                }
                cluster.run_for(SECOND / 10);
            }
            assert_eq!(recipients.map(|holder| count_held_keys(cluster, holder)), [1; 3]);
        };
        send_certificates(&mut cluster);
        let destroyed = cluster.get_node(corrupt).get_cluster_state().clone();
        assert!(certificate.destruction.is_winner(&destroyed));
        for holder in recipients {
            cluster.replace_node(holder);
            cluster.partition_nodes(&[informed]);
            send_certificates(&mut cluster);
        }
        cluster.heal_partitions();
        cluster.run_for(60 * SECOND);
        cluster.sign_with_key(recipients[0], &key).unwrap();
    }
}

/// The signers are neither the holders of the newest layout nor those of the restored share.
#[test]
fn certificate_of_an_intermediate_layout_ends_a_restored_share() {
    let (mut cluster, key, key_id, [restored, ..]) = start_with_key(5);
    cluster.wait_until_settled(&key);
    let backups = take_backups(&cluster, &[restored]);
    let swap_holders = |cluster: &mut Cluster| {
        let mut drained = cluster.get_holders(key_id).to_vec();
        drained.retain(|holder| *holder != restored);
        let added = [(); 5].map(|()| cluster.add_node());
        cluster.change_layout(&added, &drained);
        cluster.wait_until("the old layout has no keys", can_retire);
        cluster.retire_old_layouts();
        cluster.run_for(5 * SECOND);
    };
    swap_holders(&mut cluster);
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    swap_holders(&mut cluster);
    restore_disks(&mut cluster, &backups);
    wait_for_erasure(&mut cluster, key_id);
    cluster.wait_until("the restored share is erased", |cluster| {
        list_shares(cluster, restored, key_id).is_empty()
    });
}

fn check_key_is_absent(cluster: &mut Cluster, entry_node: NodeId, key_id: KeyId) {
    cluster.run_for(60 * SECOND);
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
    let request = cluster.create_request(listing);
    let Ok(Response::KeyPage(page)) = cluster.execute_request(entry_node, request) else {
        panic!("the listing has failed");
    };
    page.check_determined().unwrap();
    assert!(page.keys.is_empty());
    assert_eq!(get_error_code(cluster.get_key(entry_node, key_id)), Some(ErrorCode::KeyNotFound));
}

/// S7: the key is enabled and has a row, but the erasure has removed every settle certificate.
#[test]
fn listing_is_determined_after_a_cancellation_that_follows_the_erasure() {
    let (mut cluster, key, key_id, holders @ [entry_node, ..]) = start_with_key(5);
    cluster.wait_until_settled(&key);
    cluster.run_for(5 * SECOND);
    cluster.schedule_destruction(key_id);
    let cancellation = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    wait_for_erasure(&mut cluster, key_id);
    let check_listing = |cluster: &mut Cluster| check_key_is_absent(cluster, entry_node, key_id);
    holders.iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.publish_records(vec![cancellation]);
    check_listing(&mut cluster);
    holders.iter().for_each(|holder| cluster.restart_node(*holder));
    check_listing(&mut cluster);
    for holder in holders {
        cluster.replace_node(holder);
        check_listing(&mut cluster);
    }
}

/// A dead holder delays the erasure.
#[test]
fn name_of_a_destroyed_key_is_refused_before_the_erasure() {
    let mut cluster = Cluster::with_node_count(7);
    let key = create_named_key(&mut cluster);
    cluster.wait_until_settled(&key);
    cluster.crash_node(key.record.holders[0]);
    destroy_key(&mut cluster, key.record.key_id);
    cluster.run_for(10 * SECOND);
    assert_eq!(count_shares(&cluster, key.record.key_id), 5);
    for node_id in cluster.list_running_nodes() {
        for operation in [build_read(), crate::names::build_creation(Scheme::Ed25519)] {
            let request = cluster.create_request(operation);
            let code = get_error_code(cluster.execute_request(node_id, request));
            assert_eq!(code, Some(ErrorCode::KeyDisabled), "node_id {node_id}");
        }
    }
}

/// The key cannot move. Two of its holders and the successor of a third have counted the period.
#[test]
fn successor_without_a_share_counts_the_period_for_no_holder() {
    for has_corrupt_holder in [false, true] {
        let (mut cluster, key, key_id, holders @ [drained, _, _, informed, corrupt]) =
            start_with_log();
        cluster.wait_until_settled(&key);
        drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Deal(_)));
        let successor = cluster.add_node();
        cluster.change_layout(&[successor], &[drained]);
        cluster.run_for(10 * SECOND);
        holders[..3].iter().for_each(|holder| cluster.crash_node(*holder));
        let schedule = cluster.propose_schedule(key_id, WAITING_PERIOD);
        assert!(cluster.publish_proposal(&schedule));
        cluster.run_for(WAITING_PERIOD + 20 * SECOND);
        holders[..3].iter().for_each(|holder| cluster.restart_node(*holder));
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.run_for(WAITING_PERIOD / 2);
        if has_corrupt_holder {
            let certificate = create_certificate(&cluster, key_id, [informed, corrupt, successor]);
            send_certificate(&mut cluster, corrupt, &holders[..3], certificate);
        }
        let list_share_counts =
            |cluster: &Cluster| holders.map(|holder| list_shares(cluster, holder, key_id).len());
        assert_eq!(list_share_counts(&cluster), [1; 5], "has_corrupt_holder {has_corrupt_holder}");
        cluster.run_for(WAITING_PERIOD);
        assert_eq!(list_share_counts(&cluster), [0; 5], "has_corrupt_holder {has_corrupt_holder}");
    }
}

/// S7: the former holders have counted the period before the new ones, and their layout is active.
#[test]
fn listing_is_determined_after_a_late_cancellation_for_a_moved_key() {
    let (mut cluster, key, key_id, former_holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    let schedule = cluster.propose_schedule(key_id, WAITING_PERIOD);
    assert!(cluster.publish_proposal(&schedule));
    cluster.run_for(WAITING_PERIOD + 20 * SECOND);
    let added = [(); 5].map(|()| cluster.add_node());
    cluster.change_layout(&added, &former_holders);
    cluster.wait_until("the old layout has no keys", can_retire);
    let cancellation = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(WAITING_PERIOD);
    wait_for_erasure(&mut cluster, key_id);
    cluster.publish_records(vec![cancellation]);
    cluster.run_for(10 * SECOND);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.restart_node(node_id));
    check_key_is_absent(&mut cluster, added[0], key_id);
}

/// Three holders of the old layout are removed, so they cannot vote.
#[test]
fn removed_holders_of_an_active_layout_delay_no_erasure() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    let added = [(); 3].map(|()| cluster.add_node());
    cluster.change_layout(&added, &holders[..3]);
    cluster.wait_until("the old layout has no keys", can_retire);
    holders[..3].iter().for_each(|holder| cluster.remove_node(*holder));
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    assert_eq!(cluster.get_cluster_state().get_active_layouts().count(), 2);
}

/// A holder is replaced after the waiting period, and the destruction precedes the key's move.
/// The certificate has a signer outside the replacement's version, which then needs further votes.
#[test]
fn erased_key_with_a_replaced_holder_permits_the_retirement() {
    for is_replaced in [false, true] {
        let (mut cluster, key, key_id, holders @ [replaced, ..]) = start_with_log();
        cluster.wait_until_settled(&key);
        let added = [(); 2].map(|()| cluster.add_node());
        let schedule = cluster.propose_schedule(key_id, WAITING_PERIOD);
        assert!(cluster.publish_proposal(&schedule));
        cluster.run_for(WAITING_PERIOD + 20 * SECOND);
        if is_replaced {
            cluster.replace_node(replaced);
            cluster.run_for(10 * SECOND);
        }
        assert_eq!(count_shares(&cluster, key_id), 5);
        drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Deal(_)));
        cluster.change_layout(&added, &holders[3..]);
        cluster.run_for(10 * SECOND);
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.wait_until("the other holders have erased their shares", |cluster| {
            holders[1..].iter().all(|holder| list_shares(cluster, *holder, key_id).is_empty())
        });
        drop_messages(&mut cluster, |_, _, _| false);
        let is_retirable = cluster.run_until(WAITING_PERIOD / 2, can_retire);
        assert!(is_retirable || is_replaced, "the control without a replacement cannot retire");
        assert!(is_retirable, "an erased key blocks the retirement");
    }
}

/// S7: a corrupt node or one of 0.2.0-alpha.4 assembles the certificate from the former holders' votes.
/// Returns whether the listing is determined after a late cancellation.
fn list_after_a_certificate_of_an_older_layout(is_committed: bool) -> bool {
    let (mut cluster, key, key_id, former_holders) = start_with_key(5);
    cluster.wait_until_settled(&key);
    cluster.set_automatic_commits(is_committed);
    let added = [(); 5].map(|()| cluster.add_node());
    cluster.change_layout(&added, &former_holders);
    cluster.wait_until("the old layout has no keys", can_retire);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Erasure(ErasureMessage::Votes(_)))
    });
    cluster.schedule_destruction(key_id);
    let cancellation = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    let certificate = ErasureCertificate {
        layout: key.record.layout,
        ..create_certificate(&cluster, key_id, [1, 2, 3].map(NodeId))
    };
    send_certificate(&mut cluster, NodeId(1), &added, certificate);
    wait_for_erasure(&mut cluster, key_id);
    cluster.publish_records(vec![cancellation]);
    cluster.run_for(10 * SECOND);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.run_for(60 * SECOND);
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
    let request = cluster.create_request(listing);
    let Ok(Response::KeyPage(page)) = cluster.execute_request(added[0], request) else {
        panic!("the listing has failed");
    };
    page.check_determined().is_ok()
}

#[test]
fn listing_is_determined_after_a_late_cancellation_with_a_certificate_of_an_older_layout() {
    assert!(list_after_a_certificate_of_an_older_layout(true));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: the certificate is of an older layout than the row")]
    fn listing_is_determined_after_an_older_certificate_of_an_uncommitted_destruction() {
        assert!(
            list_after_a_certificate_of_an_older_layout(false),
            "known issue: the certificate is of an older layout than the row"
        );
    }
}

/// Destroys keys after their moves and a retirement, changes the layout `later_change_count` more times,
/// and restores node 1 to before all that. Returns the keys of which it has shares again.
fn restore_former_holder_of_destroyed_keys(later_change_count: usize) -> (Cluster, Vec<KeyId>) {
    let mut cluster = Cluster::with_node_count(6);
    let mut key_ids =
        Vec::from_iter((0..24).map(|_| cluster.create_key(Scheme::Ed25519).record.key_id));
    cluster.run_for(5 * SECOND);
    let backup = cluster.snapshot_disk(NodeId(1));
    let add_zones = |cluster: &mut Cluster| {
        let added = [(); 3].map(|()| cluster.add_node());
        cluster.change_layout(&added, &[]);
        cluster.run_for(20 * SECOND);
        cluster.wait_until("the keys have moved", can_retire);
        cluster.retire_old_layouts();
    };
    add_zones(&mut cluster);
    for key_id in &key_ids {
        let schedule = cluster.propose_schedule(*key_id, WAITING_PERIOD);
        assert!(cluster.publish_proposal(&schedule));
    }
    cluster.run_for(WAITING_PERIOD + 20 * SECOND);
    key_ids.iter().for_each(|key_id| cluster.set_key_status(*key_id, KeyStatus::Destroyed));
    cluster.run_for(10 * SECOND);
    key_ids.iter().for_each(|key_id| wait_for_erasure(&mut cluster, *key_id));
    (0..later_change_count).for_each(|_| add_zones(&mut cluster));
    cluster.restore_disk(NodeId(1), &backup);
    key_ids.retain(|key_id| backup.entries.contains_key(key_id));
    (cluster, key_ids)
}

fn list_incomplete_nodes(cluster: &Cluster) -> Vec<NodeId> {
    let mut node_ids = cluster.list_nodes();
    node_ids.retain(|node_id| !get_recovery(cluster, *node_id).is_complete);
    node_ids
}

/// P6: the restored node lists those keys to their former holders, which only certificates answer.
#[test]
fn restored_node_leaves_no_former_holder_blocked_on_a_destroyed_key() {
    let (mut cluster, _) = restore_former_holder_of_destroyed_keys(0);
    drop_messages(&mut cluster, |_, recipient, message| {
        recipient == NodeId(1) && matches!(message, Message::Erasure(_))
    });
    cluster.run_for(10 * SECOND);
    let mut incomplete_nodes = list_incomplete_nodes(&cluster);
    incomplete_nodes.retain(|node_id| *node_id != NodeId(1));
    assert_eq!(incomplete_nodes, []);
}

/// T7: the signers never held its versions, so it keeps those shares until its own count has ended.
#[test]
fn restored_node_recovers_before_its_own_waiting_period_ends() {
    for later_change_count in [0, 1] {
        let (mut cluster, key_ids) = restore_former_holder_of_destroyed_keys(later_change_count);
        let count_shares = |cluster: &Cluster| {
            key_ids.iter().map(|id| list_shares(cluster, NodeId(1), *id).len()).sum::<usize>()
        };
        cluster.run_for(WAITING_PERIOD / 4);
        assert_eq!(list_incomplete_nodes(&cluster), [], "{later_change_count}");
        let kept_count = count_shares(&cluster);
        cluster.restart_node(NodeId(1));
        cluster.run_for(WAITING_PERIOD / 4);
        assert_eq!(list_incomplete_nodes(&cluster), [], "{later_change_count}");
        assert!(kept_count > 0 && count_shares(&cluster) == kept_count, "{kept_count}");
        cluster.run_for(2 * WAITING_PERIOD);
        assert_eq!(count_shares(&cluster), 0, "{later_change_count}");
    }
}

/// The first holder has no links during the first `cluster sync`, so 4 holders are silent for it.
#[test]
fn repeated_cancellation_ends_the_delay_by_a_holder_that_was_partitioned() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let other_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    destroy_key(&mut cluster, key_id);
    wait_for_erasure(&mut cluster, key_id);
    cluster.partition_nodes(&holders[..1]);
    cluster.run_for(10 * SECOND);
    record_withheld_cancellation(&mut cluster, key_id);
    cluster.heal_partitions();
    cluster.run_for(10 * SECOND);
    destroy_key(&mut cluster, other_id);
    cluster.run_for(60 * SECOND);
    record_withheld_cancellation(&mut cluster, key_id);
    // The other holders' requests of that command can be slower.
    cluster.run_for(20 * SECOND);
    assert_eq!(count_shares(&cluster, other_id), 5);
    wait_for_erasure(&mut cluster, other_id);
}

/// Returns a cluster with a destroyed key whose period has ended, and whose first holder is partitioned.
fn start_with_delayed_erasure(node_count: u32) -> (Cluster, KeyId, [NodeId; 5]) {
    let (mut cluster, _, key_id, holders) = start_with_key(node_count);
    assert!(cluster.publish_proposal(&cluster.propose_schedule(key_id, WAITING_PERIOD)));
    cluster.run_for(2 * WAITING_PERIOD);
    cluster.partition_nodes(&holders[..1]);
    cluster.run_for(10 * SECOND);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    (cluster, key_id, holders)
}

/// Both keys share the receipt of their destruction.
#[test]
fn clock_that_is_behind_after_a_short_period_ends_no_longer_period_of_the_same_change() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let short_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    assert!(cluster.publish_proposal(&cluster.propose_schedule(short_id, 10 * SECOND)));
    assert!(cluster.publish_proposal(&cluster.propose_schedule(key_id, 200 * SECOND)));
    cluster.run_for(220 * SECOND);
    cluster.partition_nodes(&holders[..1]);
    cluster.run_for(10 * SECOND);
    let state = cluster.get_cluster_state();
    let records = [short_id, key_id].map(|id| state.propose_key_status(id, KeyStatus::Destroyed));
    cluster.publish_records(records.to_vec());
    cluster.run_for(10 * SECOND);
    holders.iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.run_for(5 * SECOND);
    holders.iter().for_each(|holder| cluster.set_clock_skew(*holder, -3_600_000));
    cluster.run_for(30 * SECOND);
    holders.iter().for_each(|holder| cluster.set_clock_skew(*holder, 0));
    cluster.heal_partitions();
    cluster.run_for(60 * SECOND);
    assert_eq!([short_id, key_id].map(|id| count_shares(&cluster, id)), [0, 5]);
}

#[test]
#[should_panic(expected = "known issue: a clock that was ahead delays an erasure by its offset")]
fn clock_that_was_ahead_at_the_start_delays_an_erasure_by_one_period() {
    let (mut cluster, key_id, holders) = start_with_delayed_erasure(5);
    for holder in holders {
        cluster.set_clock_skew(holder, 365 * 86_400_000);
        cluster.restart_node(holder);
    }
    cluster.heal_partitions();
    cluster.run_for(5 * SECOND);
    holders.iter().for_each(|holder| cluster.set_clock_skew(*holder, 0));
    cluster.run_for(WAITING_PERIOD - 20 * SECOND);
    assert_eq!(count_shares(&cluster, key_id), 5);
    cluster.run_for(60 * SECOND);
    let message = "known issue: a clock that was ahead delays an erasure by its offset";
    assert_eq!(count_shares(&cluster, key_id), 0, "{message}");
}

/// The new holders vote while the old layout has only 2 votes, so no vote completes a certificate.
#[test]
fn retirement_after_all_votes_completes_the_erasure() {
    let (mut cluster, key_id, holders) = start_with_delayed_erasure(8);
    holders[..3].iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.heal_partitions();
    cluster.run_for(5 * SECOND);
    cluster.change_layout(&[], &holders[..3]);
    cluster.wait_until("the old layout has no keys", can_retire);
    cluster.run_for(30 * SECOND);
    assert_eq!(count_shares(&cluster, key_id), 5);
    cluster.retire_old_layouts();
    wait_for_erasure(&mut cluster, key_id);
}

/// Drains the only holder with a share of a destroyed key. As after a salvage, no certificate has
/// survived, and all holders count the period again.
fn drain_last_share_of_a_destroyed_key() -> Cluster {
    let (mut cluster, _, holders) = start_with_delayed_erasure(5);
    holders[1..].iter().for_each(|holder| cluster.destroy_node(*holder));
    cluster.restart_node(holders[0]);
    cluster.heal_partitions();
    replace_nodes(&mut cluster, &holders[1..]);
    let added = [cluster.add_node()];
    cluster.change_layout(&added, &holders[..1]);
    cluster.run_for(30 * SECOND);
    cluster
}

#[test]
#[should_panic(expected = "known issue: a share of a destroyed key delays a retirement")]
fn last_share_of_a_destroyed_key_delays_no_retirement() {
    let cluster = drain_last_share_of_a_destroyed_key();
    assert!(can_retire(&cluster), "known issue: a share of a destroyed key delays a retirement");
}

#[test]
fn retirement_names_the_waiting_period_of_a_destroyed_key_and_ends_with_it() {
    let mut cluster = drain_last_share_of_a_destroyed_key();
    let blockers = list_blockers(&cluster).join("; ");
    assert!(blockers.contains("the key's waiting period"), "{blockers}");
    assert!(cluster.run_until(WAITING_PERIOD, can_retire));
}

/// The 3 restored holders have their peer links, and only `cluster sync` cannot reach them.
#[test]
#[should_panic(expected = "known issue: holders that only the command misses are unprotected")]
fn withheld_cancellation_protects_restored_holders_that_only_the_command_misses() {
    let (mut cluster, key_id, holders) = start_with_delayed_erasure(5);
    let backups = take_backups(&cluster, &holders[2..]);
    cluster.heal_partitions();
    wait_for_erasure(&mut cluster, key_id);
    cluster.crash_node(holders[1]);
    backups.iter().for_each(|(holder, backup)| cluster.restore_disk(*holder, backup));
    cluster.run_for(10 * SECOND);
    record_withheld_cancellation_on(&mut cluster, key_id, &holders[..1]);
    assert_eq!(count_shares(&cluster, key_id), 3);
    cluster.restart_node(holders[1]);
    cluster.run_for(2 * WAITING_PERIOD);
    let message = "known issue: holders that only the command misses are unprotected";
    assert_eq!(count_shares(&cluster, key_id), 3, "{message}");
}

#[test]
fn renewed_period_outlasts_the_retirement_of_three_holders() {
    let (mut cluster, key_id, holders) = start_with_delayed_erasure(8);
    cluster.heal_partitions();
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.run_for(5 * SECOND);
    cluster.change_layout(&[], &holders[..3]);
    cluster.wait_until("the old layout has no keys", can_retire);
    assert_eq!(count_shares(&cluster, key_id), 5);
    cluster.retire_old_layouts();
    cluster.run_for(30 * SECOND);
    assert_eq!(count_shares(&cluster, key_id), 5);
    cluster.run_for(WAITING_PERIOD);
    assert_eq!(count_shares(&cluster, key_id), 0);
}

#[test]
#[should_panic(expected = "known issue: a clock that is behind at the start renews no period")]
fn clock_that_was_behind_at_the_start_ends_no_renewed_period() {
    let (mut cluster, key_id, holders) = start_with_delayed_erasure(5);
    for holder in holders {
        cluster.set_clock_skew(holder, -3_600_000);
        cluster.restart_node(holder);
    }
    cluster.heal_partitions();
    cluster.run_for(5 * SECOND);
    holders.iter().for_each(|holder| cluster.set_clock_skew(*holder, 0));
    cluster.run_for(WAITING_PERIOD / 2);
    let message = "known issue: a clock that is behind at the start renews no period";
    assert_eq!(count_shares(&cluster, key_id), 5, "{message}");
}
