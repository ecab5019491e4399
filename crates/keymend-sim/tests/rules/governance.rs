//! P10: proposals that other changes have passed (T6, T7).

use keymend_crypto::Scheme;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::{ErrorCode, KeyPresence, KeyState, NodeState, Wait, WaitReason};
use keymend_protocol::cluster::{
    Cell, Change, ChangeError, ClusterState, KeyStatus, Layout, LogEntry, OperatorSet, Record,
    SignedChange, VotePhase,
};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::{Alarm, KeyId, Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions};

use crate::support::*;

fn list_all_shares(cluster: &Cluster, key_id: KeyId) -> Vec<Vec<[u8; 32]>> {
    cluster.list_nodes().into_iter().map(|node_id| list_shares(cluster, node_id, key_id)).collect()
}

pub fn revoke_client(cluster: &mut Cluster) -> SignedChange {
    let client = cluster.get_client_key().get_public_key();
    let record = cluster.get_cluster_state().propose_client(client, "client".into(), Vec::new());
    cluster.sign_records(vec![record])
}

fn restart_all_nodes(cluster: &mut Cluster) {
    for node_id in cluster.list_running_nodes() {
        cluster.cut_power(node_id);
        cluster.restart_node(node_id);
    }
    cluster.run_for(30 * SECOND);
}

/// T7
#[test]
fn cancellation_wins_against_an_earlier_destruction_proposal() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let shares = list_all_shares(&cluster, key_id);
    cluster.schedule_destruction(key_id);
    let destruction = cluster.propose_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Enabled);
    assert!(cluster.publish_proposal(&destruction));
    cluster.run_for(60 * SECOND);
    restart_all_nodes(&mut cluster);
    assert_eq!(list_all_shares(&cluster, key_id), shares);
    cluster.sign_with_key(holders[0], &key).unwrap();

    cluster.schedule_destruction(key_id);
    assert!(cluster.publish_proposal(&cluster.propose_destruction(key_id)));
    cluster.run_for(5 * SECOND);
    assert!(list_all_shares(&cluster, key_id).concat().is_empty());
}

/// Partitions `isolated` from the other nodes, which store a cancellation, and submits the cancelled
/// destruction to `isolated`.
fn destroy_in_partition(cluster: &mut Cluster, key_id: KeyId, isolated: &[NodeId]) {
    cluster.schedule_destruction(key_id);
    let destruction = cluster.propose_destruction(key_id);
    cluster.partition_nodes(isolated);
    let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    let cancellation = cluster.sign_records(vec![record]);
    cluster.submit_changes(find_outsider(cluster, isolated), &[cancellation]);
    cluster.submit_changes(isolated[0], &[destruction]);
    cluster.run_for(60 * SECOND);
}

/// P7: after a false report, the operators would replace two further holders.
#[test]
fn minority_that_lacks_a_cancellation_reports_no_missing_share_recovered() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let shares = list_all_shares(&cluster, key_id);
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Repair(_)));
    cluster.replace_node(holders[0]);
    cluster.run_for(SECOND);
    destroy_in_partition(&mut cluster, key_id, &holders[..1]);
    assert_ne!(get_key_state(&cluster, holders[0], key_id), KeyState::Recovered);
    assert!(!get_recovery(&cluster, holders[0]).is_complete);

    cluster.clear_frame_hook();
    cluster.heal_partitions();
    cluster
        .wait_until("the share is repaired", |cluster| list_all_shares(cluster, key_id) == shares);
}

/// T7
#[test]
fn minority_that_lacks_a_cancellation_erases_nothing() {
    for (node_count, isolated_count) in [(5, 2), (6, 3), (10, 5)] {
        let (mut cluster, key, key_id, holders) = start_with_key(node_count);
        let shares = list_all_shares(&cluster, key_id);
        destroy_in_partition(&mut cluster, key_id, &holders[..isolated_count]);
        assert_eq!(list_all_shares(&cluster, key_id), shares, "node_count {node_count}");

        cluster.heal_partitions();
        cluster.run_for(10 * SECOND);
        cluster.sign_with_key(holders[0], &key).unwrap();
    }
}

/// T7: the last case has a majority of the cell and 4 holders without the cancellation.
#[test]
fn cancellation_on_one_holder_prevents_every_erasure() {
    for (node_count, informed_count) in [(5, 2), (5, 1), (9, 3), (9, 1)] {
        let (mut cluster, key, key_id, holders) = start_with_key(node_count);
        let shares = list_all_shares(&cluster, key_id);
        let mut majority = cluster.list_nodes();
        majority.retain(|node_id| !holders[..informed_count].contains(node_id));
        destroy_in_partition(&mut cluster, key_id, &majority);
        assert_eq!(list_all_shares(&cluster, key_id), shares, "node_count {node_count}");

        cluster.heal_partitions();
        cluster.run_for(10 * SECOND);
        cluster.sign_with_key(holders[4], &key).unwrap();
    }
}

/// T7: all holders have agreed on the destruction before its waiting period ends. A holder's
/// clock that is ahead, or a heartbeat from before the cancellation, does not complete it.
#[test]
fn cancellation_in_the_last_seconds_of_the_waiting_period_prevents_the_erasure() {
    for skew_ms in [0, 3_600_000] {
        let (mut cluster, key, key_id, holders) = start_with_key(5);
        let shares = list_all_shares(&cluster, key_id);
        let not_before_ms = cluster.get_unix_ms() + 6_000;
        cluster.set_key_status(key_id, KeyStatus::PendingDestruction { not_before_ms });
        holders[1..].iter().for_each(|holder| cluster.set_clock_skew(*holder, skew_ms));
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.run_for(4 * SECOND);
        cluster.partition_nodes(&holders[..1]);
        let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
        let cancellation = cluster.sign_records(vec![record]);
        cluster.submit_changes(holders[0], &[cancellation]);
        cluster.run_for(30 * SECOND);
        assert_eq!(list_all_shares(&cluster, key_id), shares, "skew_ms {skew_ms}");

        holders.iter().for_each(|holder| cluster.set_clock_skew(*holder, 0));
        cluster.heal_partitions();
        cluster.run_for(10 * SECOND);
        cluster.sign_with_key(holders[4], &key).unwrap();
    }
}

/// T7: the paused holders have received a heartbeat that agrees, and handle it after the pause.
#[test]
fn heartbeat_from_before_a_pause_permits_no_erasure() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let shares = list_all_shares(&cluster, key_id);
    cluster.schedule_destruction(key_id);
    let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    cluster.pause_node(holders[1]);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(2 * SECOND);
    cluster.pause_node(holders[0]);
    cluster.run_for(8 * SECOND);
    cluster.resume_node(holders[1]);
    cluster.run_for(SECOND / 10);
    cluster.partition_nodes(&holders[..1]);
    cluster.resume_node(holders[0]);
    let cancellation = cluster.sign_records(vec![record]);
    cluster.submit_changes(holders[0], &[cancellation]);
    cluster.run_for(30 * SECOND);
    assert_eq!(list_all_shares(&cluster, key_id), shares);
}

/// T7, P7: a key whose erasure waits for a holder is repaired, and the status names that holder.
#[test]
fn erasure_waits_for_a_dead_holder_until_it_is_replaced() {
    let (mut cluster, _, key_id, holders) = start_with_key(7);
    let shares = list_shares(&cluster, holders[1], key_id);
    cluster.destroy_node(holders[0]);
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.replace_node(holders[1]);
    cluster.run_for(30 * SECOND);
    assert_eq!(list_shares(&cluster, holders[1], key_id), shares);
    assert!(get_recovery(&cluster, holders[1]).is_complete);
    let waits = cluster.get_node(holders[1]).get_status().waits;
    let expected = Wait { reason: WaitReason::Erasure, count: 1, node_ids: [holders[0]].into() };
    assert!(waits.contains(&expected), "{waits:?}");

    cluster.replace_node(holders[0]);
    cluster.run_for(30 * SECOND);
    assert!(list_all_shares(&cluster, key_id).concat().is_empty());
    assert_eq!(cluster.get_node(holders[1]).get_status().waits, []);
}

/// T7: the new holders share no cell with the old one, so they dial it for its answer.
#[test]
fn erasure_waits_for_a_holder_in_another_cell() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let added = [(); 5].map(|()| cluster.add_node());
    cluster.crash_node(holders[0]);
    let members = added.iter().map(|node_id| cluster.create_member(*node_id)).collect();
    let layout = Layout { number: 2, cells: vec![Cell { cell_id: 0, members, weight: None }] };
    cluster.publish_records(vec![Record::Layout(layout)]);
    cluster.run_for(30 * SECOND);
    let shares = list_all_shares(&cluster, key_id);
    assert_eq!(list_shares(&cluster, added[0], key_id).len(), 1);
    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(30 * SECOND);
    assert_eq!(list_all_shares(&cluster, key_id), shares);

    cluster.restart_node(holders[0]);
    cluster.run_for(30 * SECOND);
    assert!(list_all_shares(&cluster, key_id).concat().is_empty());
}

/// T7
#[test]
fn abandoned_approval_does_not_fence_the_replacement() {
    // The two keys are the least and the greatest, so that a tie by public key fails with one.
    for key_byte in [0, 0xff] {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        let (shares, replaced, stale) = (list_all_shares(&cluster, key_id), holders[0], holders[1]);
        let abandoned_key = keymend_crypto::identity::PublicKey([key_byte; 32]);
        let state = cluster.get_cluster_state();
        let record = state.propose_incarnation(replaced, abandoned_key, cluster.get_unix_ms());
        let abandoned = cluster.approve_records(vec![record]);
        cluster.run_for(SECOND);

        // One node accepts the abandoned approval first, and then spreads it.
        cluster.partition_nodes(&[stale]);
        cluster.submit_changes(stale, &[abandoned]);
        cluster.destroy_node(replaced);
        cluster.start_blank_node(replaced);
        let approval = cluster.sign_records(vec![cluster.propose_approval(replaced)]);
        cluster.submit_changes(holders[2], &[approval]);
        cluster.run_for(10 * SECOND);
        cluster.heal_partitions();
        cluster.run_for(30 * SECOND);
        let expected = cluster.get_cluster_state().get_current_incarnation(replaced);
        for node_id in holders {
            let state = cluster.get_node(node_id).get_cluster_state();
            assert_eq!(state.get_incarnations().len(), 7);
            assert_eq!(state.get_current_incarnation(replaced), expected);
        }
        assert_eq!(list_all_shares(&cluster, key_id), shares);
    }
}

/// T6
#[test]
fn outdated_rotation_does_not_undo_a_revocation() {
    let (mut cluster, key, _, holders) = start_with_key(5);
    let rotation = cluster.propose_rotation();
    let revocation = revoke_client(&mut cluster);
    cluster.submit_changes(holders[0], std::slice::from_ref(&revocation));
    cluster.run_for(5 * SECOND);
    cluster.publish_rotation(rotation);
    cluster.run_for(5 * SECOND);
    restart_all_nodes(&mut cluster);
    let alarm = Alarm::ChangeOmitted { change: revocation.compute_digest() };
    for node_id in holders {
        let error = cluster.sign_with_key(node_id, &key).unwrap_err();
        assert!(error.code == ErrorCode::Unauthenticated && error.message.ends_with("is revoked"));
        assert_eq!(cluster.list_alarms(node_id), [&alarm; 2]);
    }
    cluster.lift_omitted_changes();
    cluster.sign_with_key(holders[0], &key).unwrap();
}

/// T6
#[test]
fn omitted_revocation_reaches_a_node_that_was_down_and_every_replacement() {
    let (mut cluster, key, _, holders) = start_with_log();
    let rotation = cluster.propose_rotation();
    cluster.crash_node(holders[0]);
    let revocation = revoke_client(&mut cluster);
    cluster.submit_changes(holders[1], &[revocation]);
    cluster.run_for(5 * SECOND);
    cluster.publish_rotation(rotation);
    cluster.restart_node(holders[0]);
    cluster.wait_until_ready();
    for node_id in &holders[1..] {
        cluster.replace_node(*node_id);
        cluster.wait_until_ready();
    }
    restart_all_nodes(&mut cluster);
    for node_id in holders {
        let code = get_error_code(cluster.sign_with_key(node_id, &key));
        assert_eq!(code, Some(ErrorCode::Unauthenticated));
    }
    cluster.lift_omitted_changes();
    cluster.sign_with_key(holders[0], &key).unwrap();
}

/// T6
#[test]
fn two_corrupt_nodes_spread_no_change_that_retired_keys_signed() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Disabled);
    let forged = cluster.approve_records(vec![record]);
    let retired_key = cluster.get_operator_keys()[0].clone();
    let rotation = cluster.propose_rotation();
    cluster.publish_rotation(rotation);
    let (state, changes) = (cluster.get_cluster_state(), vec![forged.compute_digest()]);
    let layout = state.get_voters().unwrap().layout;
    let mut entry = LogEntry { index: 0, parents: [].into(), layout, changes }.encode_entry();
    entry.add_submission(&retired_key, 1);
    let sign_vote =
        |node_id: &_| entry.sign_vote(VotePhase::Commit, cluster.get_incarnation_key(*node_id));
    entry.approvals = holders[..2].iter().map(sign_vote).collect();
    let push_count = std::cell::Cell::new(0);
    let pushes = record_messages(&mut cluster, move |sender, _, message| {
        let Message::Link(LinkMessage::Heartbeat(_)) = message else { return None };
        holders[..2].contains(&sender).then_some(())?;
        let changes = vec![forged.clone(), entry.clone()];
        (push_count.replace(push_count.get() + 1) % 3 == 0)
            .then(|| *message = Message::Link(LinkMessage::Changes { page: None, changes }))
    });
    cluster.run_for(10 * SECOND);
    assert!(pushes.borrow().len() >= 8);
    for node_id in holders {
        assert_eq!(cluster.get_node(node_id).get_cluster_state().list_omitted_changes().count(), 0);
    }
    cluster.sign_with_key(holders[2], &key).unwrap();
}

/// T3, T6
#[test]
fn nodes_that_differ_in_their_omitted_changes_work_together() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let other_key = cluster.create_key(Scheme::Ed25519);
    let rotation = cluster.propose_rotation();
    let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Disabled);
    let change = cluster.sign_records(vec![record]);
    cluster.partition_nodes(&holders[..2]);
    cluster.submit_changes(holders[0], &[change]);
    cluster.run_for(5 * SECOND);
    cluster.publish_rotation(rotation);
    cluster.heal_partitions();
    cluster.run_for(5 * SECOND);
    restart_all_nodes(&mut cluster);

    // Retired keys may have signed the change, so it does not spread.
    let count_omissions =
        |node_id| cluster.get_node(node_id).get_cluster_state().list_omitted_changes().count();
    assert_eq!(holders.map(count_omissions), [1, 1, 0, 0, 0]);
    let digest = cluster.get_cluster_state().get_digest();
    assert_eq!(holders.map(|node_id| cluster.get_node(node_id).get_stored_digest()), [digest; 5]);
    refresh_and_settle(&mut cluster, other_key.record.key_id);

    cluster.adopt_omitted_changes();
    for node_id in holders {
        let code = get_error_code(cluster.sign_with_key(node_id, &key));
        assert_eq!(code, Some(ErrorCode::KeyDisabled));
    }
}

/// T6
#[test]
fn outdated_rotation_does_not_drop_a_layout_that_holds_keys() {
    for are_approvals_omitted in [true, false] {
        let (mut cluster, moved_key, _, old_holders) = start_with_key(5);
        let early_rotation = cluster.propose_rotation();
        let added = [(); 3].map(|()| cluster.add_node());
        let rotation =
            if are_approvals_omitted { early_rotation } else { cluster.propose_rotation() };
        let holders = [old_holders[3], old_holders[4], added[0], added[1], added[2]];
        let members = holders.map(|node_id| cluster.create_member(node_id)).into();
        let layout = Layout { number: 2, cells: vec![Cell { cell_id: 0, members, weight: None }] };
        cluster.publish_records(vec![Record::Layout(layout)]);
        cluster.run_for(30 * SECOND);
        let request = cluster.create_key_request(Scheme::Ed25519);
        let new_key = cluster.execute_key_request(added[0], request).unwrap();
        cluster.wait_until_settled(&new_key);
        let keys = [moved_key, new_key];
        let list_both = |cluster: &Cluster| {
            keys.each_ref().map(|key| list_all_shares(cluster, key.record.key_id))
        };
        let shares = list_both(&cluster);
        assert!(
            old_holders[..3].iter().all(|node_id| shares[0][node_id.0 as usize - 1].is_empty())
        );

        cluster.publish_rotation(rotation);
        cluster.run_for(300 * SECOND);
        restart_all_nodes(&mut cluster);
        assert_eq!(list_both(&cluster), shares);
        for node_id in cluster.list_nodes() {
            let (node, alarms) = (cluster.get_node(node_id), cluster.list_alarms(node_id));
            let is_refused = are_approvals_omitted && added.contains(&node_id);
            assert_eq!(node.get_state() == NodeState::AwaitingApproval, is_refused);
            assert_ne!(node.get_key_presence(&keys[1].record.key_id), KeyPresence::Absent);
            let is_omission = |alarm: &&Alarm| matches!(alarm, Alarm::ChangeOmitted { .. });
            assert!(!alarms.is_empty() && alarms.iter().all(is_omission), "{alarms:?}");
        }

        cluster.adopt_omitted_changes();
        cluster.wait_until_ready();
        for key in &keys {
            cluster.sign_with_key(added[0], key).unwrap();
        }
        assert_eq!(list_both(&cluster), shares);
    }
}

fn move_all_keys(cluster: &mut Cluster, added: [NodeId; 5]) {
    let members = added.map(|node_id| cluster.create_member(node_id)).into();
    let layout = Layout { number: 2, cells: vec![Cell { cell_id: 0, members, weight: None }] };
    cluster.publish_records(vec![Record::Layout(layout)]);
    cluster.run_for(30 * SECOND);
}

/// R6, T6: the backup has a prepared share of a move, and a rotation then omits its layout.
#[test]
fn prepared_share_in_an_omitted_layout_is_not_recovered() {
    let (mut cluster, _, key_id, [drained, ..]) = start_with_key(5);
    let added = cluster.add_node();
    let rotation = cluster.propose_rotation();
    cluster.change_layout(&[added], &[drained]);
    cluster.wait_until("the move is prepared", |cluster| {
        cluster.get_stored_entry(added, key_id).is_some()
    });
    let backup = cluster.snapshot_disk(added);
    cluster.run_for(5 * SECOND);
    cluster.partition_nodes(&[added]);
    cluster.restore_disk(added, &backup);
    cluster.submit_changes(added, &[rotation.change]);
    assert_eq!(cluster.get_node(added).get_status().omitted_changes.len(), 1);
    assert_ne!(get_key_state(&cluster, added, key_id), KeyState::Recovered);
}

/// L2, T6
#[test]
fn retried_creation_makes_no_second_key_while_its_layout_is_omitted() {
    let mut cluster = Cluster::with_node_count(5);
    let added = [(); 5].map(|()| cluster.add_node());
    let rotation = cluster.propose_rotation();
    move_all_keys(&mut cluster, added);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let key_id = cluster.execute_key_request(added[0], request.clone()).unwrap().record.key_id;
    cluster.publish_rotation(rotation);
    cluster.run_for(5 * SECOND);
    let result = cluster.execute_request(NodeId(1), request.clone());
    assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));

    cluster.adopt_omitted_changes();
    cluster.wait_until_ready();
    assert_eq!(cluster.execute_key_request(NodeId(1), request).unwrap().record.key_id, key_id);
}

/// L2: a corrupt coordinator repeats the plan of the first creation.
#[test]
fn holders_refuse_the_seed_of_a_destroyed_key() {
    let mut cluster = Cluster::with_node_count(5);
    let plans = record_messages(&mut cluster, |sender, _, message| match message {
        Message::Deal(DealMessage::Start(plan)) => Some((sender, plan.clone())),
        _ => None,
    });
    let key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    let (coordinator, plan) = plans.borrow()[0].clone();
    cluster.schedule_destruction(key_id);
    assert!(cluster.publish_proposal(&cluster.propose_destruction(key_id)));
    cluster.wait_until("the shares are erased", |cluster| {
        list_all_shares(cluster, key_id).concat().is_empty()
    });
    cluster.run_for(SECOND);
    let answers = record_messages(&mut cluster, |_, _, message| match message {
        Message::Deal(DealMessage::Refused(_, error)) => Some(Some(error.code)),
        Message::Deal(_) => Some(None),
        _ => None,
    });
    for holder in cluster.list_nodes().into_iter().filter(|holder| *holder != coordinator) {
        assert!(cluster.inject_message(coordinator, holder, DealMessage::Start(plan.clone())));
    }
    cluster.run_for(SECOND);
    assert_eq!(*answers.borrow(), [Some(ErrorCode::KeyDisabled); 4]);
}

/// T6
#[test]
fn adoption_restores_the_keys_of_a_lifted_layout_and_approval() {
    let (mut cluster, key, key_id, _) = start_with_key(5);
    let added = [(); 5].map(|()| cluster.add_node());
    let rotation = cluster.propose_rotation();
    move_all_keys(&mut cluster, added);
    cluster.replace_node(added[0]);
    cluster.wait_until_ready();
    refresh_and_settle(&mut cluster, key_id);
    let shares = list_all_shares(&cluster, key_id);
    cluster.publish_rotation(rotation);
    let omitted = cluster.get_cluster_state().list_omitted_changes();
    let adoptions: Vec<_> = omitted.map(|(_, change)| change.propose_adoption().unwrap()).collect();
    assert_eq!(adoptions.len(), 2);
    cluster.lift_omitted_changes();
    cluster.run_for(600 * SECOND);
    restart_all_nodes(&mut cluster);
    cluster.run_for(600 * SECOND);
    assert_eq!(list_all_shares(&cluster, key_id), shares);

    adoptions.into_iter().for_each(|records| cluster.publish_records(records));
    cluster.wait_until_ready();
    cluster.sign_with_key(NodeId(1), &key).unwrap();
    assert_eq!(list_all_shares(&cluster, key_id), shares);
    // P5: no refresh has happened in between.
    cluster.run_for(20 * SECOND);
    assert_eq!(list_all_shares(&cluster, key_id), shares);
}

/// T6
#[test]
fn outdated_rotation_does_not_revive_a_fenced_incarnation() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let (replaced, rotation) = (holders[0], cluster.propose_rotation());
    let stolen_disk = cluster.snapshot_disk(replaced);
    cluster.replace_node(replaced);
    cluster.wait_until_ready();
    refresh_and_settle(&mut cluster, key_id);
    let replacement_disk = cluster.snapshot_disk(replaced);
    cluster.publish_rotation(rotation);

    cluster.restore_disk(replaced, &stolen_disk);
    // The certificate of version 2 names the omitted approval, which alone prevents its repair.
    let senders = record_messages(&mut cluster, move |sender, recipient, message| {
        (recipient == replaced && matches!(message, Message::Reconcile(_))).then_some(sender)
    });
    cluster.run_for(60 * SECOND);
    assert_eq!(senders.borrow().first(), None, "a peer accepts the fenced incarnation");
    assert!(list_versions(&cluster, replaced, key_id).iter().all(|(number, _)| *number == 1));
    cluster.sign_with_key(holders[1], &key).unwrap();

    cluster.restore_disk(replaced, &replacement_disk);
    cluster.adopt_omitted_changes();
    cluster.wait_until_ready();
}

/// T6
#[test]
fn node_refuses_a_submitted_rotation_without_the_new_quorum_and_accepts_a_stored_one() {
    let mut cluster =
        Cluster::start(ClusterOptions { has_old_genesis: true, ..Default::default() });
    let lost_keys = [7, 8].map(|byte| SigningKey::from_seed(&[byte; 32]).get_public_key());
    let operators = OperatorSet::new(2, lost_keys).unwrap();
    let mut rotation = cluster.get_cluster_state().propose_rotation(operators.clone());
    let mut submit_rotation = |rotation: &Change| {
        let mut signed = SignedChange::encode_change(None, rotation);
        cluster.get_operator_keys().iter().for_each(|key| signed.add_approval(key));
        let changes = [signed.clone()];
        let outcome = cluster.with_node(NodeId(1), |node| node.submit_changes(&changes));
        (signed, outcome.refused.into_iter().map(|(_, error)| error).collect::<Vec<_>>())
    };
    let expected = ChangeError::TooFewNewApprovals { approval_count: 0, threshold: 2 };
    assert_eq!(submit_rotation(&rotation).1, [expected]);
    if let Change::Rotation { requires_new_quorum, .. } = &mut rotation {
        *requires_new_quorum = false;
    }
    let (old_form, errors) = submit_rotation(&rotation);
    assert_eq!(errors, [ChangeError::UnprovenRotation]);

    // A host that nobody approved has the rotation in its cluster file.
    let has_rotation = |cluster: &Cluster, node_id| {
        *cluster.get_node(node_id).get_cluster_state().get_operators() == operators
    };
    let add_rotation_to_disk = |cluster: &mut Cluster, node_id| {
        let mut disk = cluster.snapshot_disk(node_id);
        disk.changes.push(old_form.clone());
        cluster.restore_disk(node_id, &disk);
        cluster.run_for(30 * SECOND);
    };
    cluster.start_blank_node(NodeId(5));
    add_rotation_to_disk(&mut cluster, NodeId(5));
    assert!(has_rotation(&cluster, NodeId(5)) && !has_rotation(&cluster, NodeId(1)));

    add_rotation_to_disk(&mut cluster, NodeId(1));
    cluster.start_blank_node(NodeId(5));
    cluster.wait_until("every node has the rotation", |cluster| {
        cluster.list_nodes().into_iter().all(|node_id| has_rotation(cluster, node_id))
    });
}

/// T6: anyone can add a page to the copy in which a node also collects its peers' pages.
#[test]
fn uploaded_page_adds_no_rotation_without_the_new_quorum_to_a_pull() {
    let limits = Limits { state_page_bytes: 1, ..Limits::default() };
    let options = ClusterOptions { has_old_genesis: true, limits, ..ClusterOptions::default() };
    let (mut cluster, puller) = (Cluster::start(options), NodeId(1));
    cluster.partition_nodes(&[puller]);
    let rate = cluster.get_cluster_state().propose_move_rate(1);
    let missed = cluster.sign_records(vec![rate]);
    cluster.submit_changes(NodeId(2), &[missed]);
    cluster.run_for(20 * SECOND);

    let lost_key = SigningKey::from_seed(&[7; 32]).get_public_key();
    let operators = OperatorSet::new(1, [lost_key]).unwrap();
    let mut rotation = cluster.get_cluster_state().propose_rotation(operators);
    if let Change::Rotation { requires_new_quorum, .. } = &mut rotation {
        *requires_new_quorum = false;
    }
    let mut old_form = SignedChange::encode_change(None, &rotation);
    cluster.get_operator_keys().iter().for_each(|key| old_form.add_approval(key));
    cluster.with_node(puller, |node| stage_changes(node, None, &[old_form]));
    cluster.heal_partitions();
    cluster.run_for(30 * SECOND);
    let expected = cluster.get_cluster_state().get_digest();
    assert_eq!(cluster.get_node(puller).get_stored_digest(), expected);
}

/// P10
#[test]
fn changes_from_an_outdated_state_outrank_no_revocation_or_disabling() {
    let (mut cluster, _, key_id, [holder, ..]) = start_with_key(5);
    let mut outdated = cluster.get_cluster_state().clone();
    let client = outdated.get_clients()[&cluster.get_client_key().get_public_key()].clone();
    let propose_grants = |state: &ClusterState| {
        vec![
            state.propose_client(client.public_key, client.name.clone(), client.grants.clone()),
            state.propose_key_status(key_id, KeyStatus::Enabled),
        ]
    };
    let get_access = |cluster: &Cluster| {
        let state = cluster.get_node(holder).get_cluster_state();
        (state.get_clients()[&client.public_key].grants.clone(), state.get_key_status(&key_id))
    };
    let revocation = revoke_client(&mut cluster);
    cluster.submit_changes(holder, &[revocation]);
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    for _ in 0..3 {
        let change = cluster.approve_records(propose_grants(&outdated));
        assert_eq!(outdated.merge_changes(std::slice::from_ref(&change)).accepted.len(), 1);
        assert!(cluster.publish_proposal(&change));
    }
    cluster.run_for(SECOND);
    assert_eq!(get_access(&cluster), (Vec::new(), KeyStatus::Disabled));

    cluster.publish_records(propose_grants(cluster.get_cluster_state()));
    cluster.run_for(SECOND);
    assert_eq!(get_access(&cluster), (client.grants.clone(), KeyStatus::Enabled));
}

/// T6, T7: the state digest does not cover the cancellation, so all nodes have the same one.
#[test]
fn holders_that_missed_an_omitted_cancellation_erase_nothing() {
    check_omitted_cancellation(true);
}

/// T7: unlike a starting node, a serving one does not fetch the omitted change.
#[test]
fn serving_holders_that_missed_an_omitted_cancellation_erase_nothing() {
    check_omitted_cancellation(false);
}

fn check_omitted_cancellation(is_restart: bool) {
    let (mut cluster, key, key_id, holders) = start_with_key(7);
    let shares = list_all_shares(&cluster, key_id);
    cluster.schedule_destruction(key_id);
    cluster.run_for(SECOND);
    if is_restart {
        holders[..3].iter().for_each(|holder| cluster.crash_node(*holder));
    } else {
        cluster.partition_nodes(&holders[3..]);
    }
    let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    cluster.submit_changes(holders[4], &[cluster.approve_records(vec![record])]);
    cluster.run_for(SECOND);
    // The operators' cluster state lacks the cancellation.
    assert!(cluster.publish_proposal(&cluster.propose_destruction(key_id)));
    let rotation = cluster.propose_rotation();
    cluster.publish_rotation(rotation);
    cluster.run_for(SECOND);
    if is_restart {
        holders[..3].iter().for_each(|holder| cluster.restart_node(*holder));
    } else {
        cluster.heal_partitions();
    }
    cluster.run_for(60 * SECOND);
    assert_eq!(list_all_shares(&cluster, key_id), shares);

    let state = cluster.get_node(holders[4]).get_cluster_state();
    let (_, cancellation) = state.list_omitted_changes().next().unwrap();
    cluster.publish_records(cancellation.propose_adoption().unwrap());
    cluster.wait_until_ready();
    cluster.sign_with_key(holders[0], &key).unwrap();
}
