//! R6 to R9: what a node repairs, and what it reports.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{BlockReason, KeyState, Operation};
use keymend_protocol::key::Stage::{Committed, Settled};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::repair::RepairMessage;
use keymend_protocol::settle::Step;
use keymend_protocol::{AuditEvent, KeyId, NodeId};
use keymend_sim::{
    Cluster, ClusterOptions, Verdict, create_sign_arguments, list_contribution_targets,
};

use crate::support::*;

fn create_keys(cluster: &mut Cluster, count: usize) -> Vec<KeyId> {
    (0..count).map(|_| cluster.create_key(Scheme::Ed25519).record.key_id).collect()
}

fn list_repaired_keys(cluster: &Cluster, node_id: NodeId) -> Vec<KeyId> {
    let list_key_ids = |event: &AuditEvent| match event {
        AuditEvent::Repaired { key_id, .. } => vec![*key_id],
        AuditEvent::RepairedRange { key_ids } => key_ids.clone(),
        _ => Vec::new(),
    };
    cluster.get_audit_events(node_id).iter().flat_map(list_key_ids).collect()
}

#[test]
fn old_backup_and_corrupt_record_are_repaired_like_a_blank_disk() {
    let (mut cluster, _, refreshed, [node, ..]) = start_with_key(5);
    let corrupted = create_keys(&mut cluster, 1)[0];
    let backup = cluster.snapshot_disk(node);
    refresh_and_settle(&mut cluster, refreshed);
    let key_ids = [refreshed, corrupted, create_keys(&mut cluster, 1)[0]];
    let expected = key_ids.map(|key_id| list_shares(&cluster, node, key_id));
    cluster.restore_disk(node, &backup);
    cluster.corrupt_entry(node, corrupted);
    cluster.restart_node(node);
    cluster.wait_until_ready();
    assert_eq!(key_ids.map(|key_id| list_shares(&cluster, node, key_id)), expected);
    assert_eq!(get_recovery(&cluster, node).repaired, 3);
}

/// R6
#[test]
fn repairs_every_committed_version_down_to_the_settled_one() {
    let (mut cluster, _, key_id, [coordinator, node, ..]) = start_with_key(5);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    assert!(cluster.refresh_key(coordinator, key_id).is_err());
    let expected = list_shares(&cluster, node, key_id);
    cluster.replace_node(node);
    cluster.wait_until("the key is reported", |cluster| get_recovery(cluster, node).repaired == 1);
    assert_eq!(list_versions(&cluster, node, key_id), [(1, Settled), (2, Committed)]);
    assert_eq!(list_shares(&cluster, node, key_id), expected);
}

/// R6
#[test]
fn stored_key_is_pending_until_three_other_holders_are_heard() {
    let (mut cluster, key, key_id, [node, _, _, first, second]) = start_with_key(5);
    cluster.crash_node(first);
    cluster.crash_node(second);
    cluster.restart_node(node);
    assert_eq!(get_key_state(&cluster, node, key_id), KeyState::Pending);
    cluster.run_for(3 * SECOND);
    assert!(get_recovery(&cluster, node).is_complete);
    assert_eq!(get_key_state(&cluster, node, key_id), KeyState::Uncompared);
    cluster.sign_with_key(node, &key).unwrap();
    cluster.restart_node(first);
    cluster.run_for(2 * SECOND);
    assert_eq!(get_key_state(&cluster, node, key_id), KeyState::Recovered);
}

/// P6, R8
#[test]
fn key_is_blocked_with_its_reason_and_resumes_by_itself() {
    let (mut cluster, _, key_id, [node, _, _, first, second]) = start_with_key(5);
    let expected = list_shares(&cluster, node, key_id);
    cluster.crash_node(first);
    cluster.crash_node(second);
    cluster.replace_node(node);
    cluster.run_for(5 * SECOND);
    let recovery = get_recovery(&cluster, node);
    assert_eq!(recovery.block_reasons, [(BlockReason::HolderUnreachable(first), 1)]);
    assert_eq!((recovery.is_complete, recovery.unheard_peers), (false, vec![first, second]));

    // One silent peer never delays a recovery.
    cluster.restart_node(second);
    cluster.run_for(SECOND / 2);
    let recovery = get_recovery(&cluster, node);
    assert_eq!((recovery.is_complete, recovery.unheard_peers), (true, vec![first]));
    assert_eq!(list_shares(&cluster, node, key_id), expected);
}

/// P6
#[test]
fn recovery_finishes_when_a_helper_is_lost_at_any_step() {
    for delay_ms in 0..24 {
        let (mut cluster, _, key_id, [node, helper, ..]) = start_with_key(5);
        let expected = list_shares(&cluster, node, key_id);
        cluster.replace_node(node);
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.cut_power(helper);
        cluster.run_for(SECOND);
        assert_eq!(list_shares(&cluster, node, key_id), expected, "delay_ms {delay_ms}");
        assert_eq!(cluster.get_node(node).get_status().open_session_count, 0);
    }
}

/// R6
#[test]
fn three_lost_disks_are_unrecoverable_and_the_surviving_shares_stay() {
    let (mut cluster, _, key_id, holders) = start_with_key(6);
    holders[..3].iter().for_each(|holder| cluster.destroy_node(*holder));
    holders[..3].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.run_for(100 * SECOND);
    for holder in &holders[..3] {
        assert_eq!(get_key_state(&cluster, *holder, key_id), KeyState::Unrecoverable);
        assert!(get_recovery(&cluster, *holder).is_complete);
    }
    assert!(
        holders[3..]
            .iter()
            .all(|holder| list_versions(&cluster, *holder, key_id) == [(1, Settled)])
    );
}

/// R7, P2
#[test]
fn share_is_reported_only_after_its_fsync() {
    let (mut cluster, _, key_id, [node, ..]) = start_with_key(5);
    let expected = list_shares(&cluster, node, key_id);
    cluster.replace_node(node);
    cluster.set_disk_full(node, true);
    cluster.run_for(2 * SECOND);
    assert_eq!(get_key_state(&cluster, node, key_id), KeyState::Blocked(BlockReason::WriteFailed));
    assert_eq!(cluster.get_node(node).get_status().keys.held, 0);

    cluster.set_disk_step_time(node, SECOND);
    cluster.set_disk_full(node, false);
    cluster.wait_until("the share is in use", |cluster| {
        cluster.get_node(node).get_status().keys.held == 1
            || get_recovery(cluster, node).repaired == 1
    });
    assert_eq!(list_shares(&cluster, node, key_id), expected);
}

/// R8
#[test]
fn recovery_is_incomplete_while_a_key_could_be_undiscovered() {
    let (mut cluster, _, _, [node, silent @ ..]) = start_with_key(7);
    drop_messages(&mut cluster, move |sender, _, message| {
        silent.contains(&sender)
            && matches!(message, Message::Reconcile(_) | Message::Repair(_) | Message::Catalog(_))
    });
    cluster.replace_node(node);
    // Outlasts the wait for the catalog, which would make the recovery incomplete too.
    cluster.run_for(5 * SECOND);
    let recovery = get_recovery(&cluster, node);
    assert_eq!(
        (recovery.is_complete, recovery.pending, recovery.unheard_peers),
        (false, 0, silent.to_vec())
    );
}

/// R8
#[test]
fn key_that_one_peer_lists_is_found() {
    let (mut cluster, _, key_id, [node, honest, ..]) = start_with_key(5);
    let expected = list_shares(&cluster, node, key_id);
    record_messages(&mut cluster, move |sender, _, message| -> Option<()> {
        if let (true, Message::Reconcile(ReconcileMessage::Page(page))) =
            (sender != honest, message)
        {
            page.keys.clear();
        }
        None
    });
    cluster.replace_node(node);
    cluster
        .wait_until("the recovery is complete", |cluster| get_recovery(cluster, node).is_complete);
    assert_eq!(list_shares(&cluster, node, key_id), expected);
}

/// R9
#[test]
fn repairs_keys_with_the_fewest_holders_first_and_then_requested_ones() {
    for path in RepairPath::ALL {
        let mut cluster = Cluster::start(ClusterOptions {
            node_count: 8,
            max_repair_rate: Some(10),
            ..ClusterOptions::default()
        });
        let keys: Vec<_> = (0..40).map(|_| cluster.create_key(Scheme::Ed25519)).collect();
        let (node, down) = (NodeId(1), NodeId(2));
        let (at_risk, others): (Vec<_>, Vec<_>) = keys
            .iter()
            .filter(|key| key.record.holders.contains(&node))
            .partition(|key| key.record.holders.contains(&down));
        let requested = others.iter().max_by_key(|key| key.record.key_id).unwrap();
        cluster.set_frame_hook(move |_, _, frame| {
            path.edit_message(&mut frame.message);
            Verdict::Deliver
        });
        cluster.crash_node(down);
        cluster.replace_node(node);
        cluster.run_for(SECOND / 10);
        // The order applies to queued keys. Declined ranges delay the inventories that queue them.
        cluster.wait_until("a key is repaired", |cluster| {
            !list_repaired_keys(cluster, node).is_empty()
        });
        let early_count = list_repaired_keys(&cluster, node).len();
        let request =
            cluster.create_request(Operation::Sign(create_sign_arguments(requested, [1; 32])));
        cluster.execute_request(node, request).unwrap();
        cluster.wait_until("the recovery is complete", |cluster| {
            get_recovery(cluster, node).is_complete
        });

        let order = list_repaired_keys(&cluster, node);
        let is_at_risk = |key_id: &&KeyId| at_risk.iter().any(|key| key.record.key_id == **key_id);
        let later: Vec<_> = order[early_count..].iter().skip_while(is_at_risk).collect();
        assert!(early_count <= 2 && later.len() > 3 && !later.iter().any(is_at_risk), "{path:?}");
        assert_eq!(*later[0], requested.record.key_id, "{path:?}");
    }
}

/// R9
#[test]
fn helper_spreads_a_flood_of_requests_over_its_budget() {
    let (mut cluster, key, key_id, [first, second, helper, ..]) = start_with_key(5);
    let responses = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Repair(RepairMessage::Response { .. })).then_some(())
    });
    let target = keymend_protocol::repair::RepairTarget {
        key_id,
        digest: key.record.compute_version_id().digest,
        helpers: keymend_crypto::Quorum::ALL[9],
    };
    for requester in [first, second].repeat(2000) {
        cluster.inject_message(
            requester,
            helper,
            RepairMessage::Request { target, needs_record: false },
        );
    }
    // 20,000 per second, and a burst of 400.
    cluster.run_for(SECOND / 20);
    assert!((1000..=1500).contains(&responses.borrow().len()), "{}", responses.borrow().len());
    cluster.run_for(SECOND);
    assert_eq!(responses.borrow().len(), 4000);
}

/// R6: the 2 other holders of a settled version still need this node's share.
#[test]
fn settled_version_is_not_skipped_after_two_denials() {
    let (mut cluster, key, key_id, [node, first, second, silent, _]) = start_with_key(5);
    let version = key.record.compute_version_id();
    cluster.set_frame_hook(move |sender, _, frame| {
        match &mut frame.message {
            Message::Reconcile(_) | Message::Repair(_) if sender == silent => return Verdict::Drop,
            _ if ![first, second].contains(&sender) => {}
            Message::Repair(RepairMessage::Count(count)) => *count = None,
            Message::Reconcile(ReconcileMessage::Page(page)) => page.keys.clear(),
            Message::Reconcile(ReconcileMessage::View(view)) => {
                (view.versions, view.denied) = (Vec::new(), vec![version])
            }
            _ => {}
        }
        Verdict::Deliver
    });
    cluster.replace_node(node);
    cluster.run_for(3 * SECOND);
    let expected = KeyState::Blocked(BlockReason::HolderUnreachable(silent));
    assert_eq!(get_key_state(&cluster, node, key_id), expected);
    assert!(!get_recovery(&cluster, node).is_complete);
}

/// R6: after 1 denial, the other 3 holders can still have the version and need this node's share.
#[test]
fn committed_version_is_skipped_after_two_denials_but_not_after_one() {
    for (denial_count, is_skipped) in [(1, false), (2, true)] {
        let (mut cluster, _, key_id, [coordinator, node, others @ ..]) = start_with_key(5);
        drop_messages(&mut cluster, |_, _, message| {
            matches!(get_step(message), Some(Step::Confirm(_)))
        });
        assert!(cluster.refresh_key(coordinator, key_id).is_err());
        let version = cluster.get_stored_entry(node, key_id).unwrap().versions[1].id;
        cluster.set_frame_hook(move |sender, _, frame| {
            match &mut frame.message {
                Message::Settle(_) | Message::Deal(_) => return Verdict::Drop,
                Message::Repair(RepairMessage::Response { target, contribution }) => {
                    contribution.take_if(|_| target.digest == version.digest);
                }
                Message::Reconcile(ReconcileMessage::View(view))
                    if others[..denial_count].contains(&sender) =>
                {
                    view.versions.retain(|(other, _)| *other != version);
                    view.denied = vec![version];
                }
                _ => {}
            }
            Verdict::Deliver
        });
        cluster.replace_node(node);
        cluster.run_for(3 * SECOND);
        assert_eq!(list_versions(&cluster, node, key_id), [(1, Settled)]);
        let is_reported = get_recovery(&cluster, node).repaired == 1;
        assert_eq!(is_reported, is_skipped, "denial_count {denial_count}");
    }
}

/// R7
#[test]
fn repaired_share_signs_only_after_its_fsync() {
    let (mut cluster, key, key_id, [node, coordinator, _, crashed @ ..]) = start_with_key(5);
    let contributions =
        record_messages(&mut cluster, |_, _, message| list_contribution_targets(message).pop());
    cluster.replace_node(node);
    cluster.set_disk_step_time(node, 5 * SECOND);
    cluster.wait_until("3 helpers have answered", |_| contributions.borrow().len() >= 3);
    cluster.run_for(SECOND / 10);
    crashed.into_iter().for_each(|holder| cluster.crash_node(holder));
    let handle = cluster.send_sign_request(coordinator, &key);
    cluster.run_for(2 * SECOND);
    assert!(list_shares(&cluster, node, key_id).is_empty());
    assert!(cluster.find_reply(handle).is_none_or(|reply| reply.result.is_err()));

    // No further repair is possible, so this share was already verified and being written.
    cluster.wait_until("the share is durable", |cluster| {
        cluster.get_node(node).get_status().keys.held == 1
    });
    cluster.sign_with_key(coordinator, &key).unwrap();
}

/// R8: the only shares of the key are on the 2 silent holders.
#[test]
fn empty_inventories_of_blank_peers_do_not_complete_a_recovery() {
    let (mut cluster, _, _, [blank @ .., first, second]) = start_with_key(7);
    cluster.crash_node(first);
    cluster.crash_node(second);
    blank.into_iter().for_each(|node_id| cluster.destroy_node(node_id));
    blank.into_iter().for_each(|node_id| cluster.replace_node(node_id));
    cluster.run_for(5 * SECOND);
    for node_id in blank {
        let recovery = get_recovery(&cluster, node_id);
        assert_eq!((recovery.is_complete, recovery.unheard_peers), (false, vec![first, second]));
    }
}

/// Starts `node_count` nodes that repair 10 keys per second, each by itself, and returns 60 keys.
fn start_with_slow_repairs(node_count: u32) -> (Cluster, Vec<KeyId>) {
    let options =
        ClusterOptions { node_count, max_repair_rate: Some(10), ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options);
    let key_ids = create_keys(&mut cluster, 60);
    cluster.set_frame_hook(|_, _, frame| {
        RepairPath::PerKey.edit_message(&mut frame.message);
        Verdict::Deliver
    });
    (cluster, key_ids)
}

/// R9
#[test]
fn repair_rate_applies_to_keys_that_were_blocked() {
    let (mut cluster, key_ids) = start_with_slow_repairs(5);
    let (node, helpers) = (NodeId(1), [NodeId(2), NodeId(3)]);
    helpers.into_iter().for_each(|helper| cluster.crash_node(helper));
    cluster.replace_node(node);
    cluster.wait_until("all keys are blocked", |cluster| {
        get_recovery(cluster, node).blocked == key_ids.len()
    });
    helpers.into_iter().for_each(|helper| cluster.restart_node(helper));
    cluster.run_for(3 * SECOND);
    let repaired_count = get_recovery(&cluster, node).repaired;
    assert!((20..=32).contains(&repaired_count), "{repaired_count}");
}

/// R9
#[test]
fn second_loss_reorders_the_queued_repairs() {
    let (mut cluster, key_ids) = start_with_slow_repairs(8);
    let (node, down) = (NodeId(1), NodeId(2));
    cluster.replace_node(node);
    cluster.wait_until("a key is repaired", |cluster| get_recovery(cluster, node).repaired > 0);
    cluster.crash_node(down);
    cluster.run_for(SECOND * 5 / 4);
    let early_count = list_repaired_keys(&cluster, node).len();
    cluster
        .wait_until("the recovery is complete", |cluster| get_recovery(cluster, node).is_complete);
    let order = list_repaired_keys(&cluster, node);
    assert!(order.len() < key_ids.len());
    let is_at_risk = |key_id: &&KeyId| cluster.get_holders(**key_id).contains(&down);
    let later: Vec<_> = order[early_count..].iter().skip_while(is_at_risk).collect();
    assert!(later.len() > 3 && !later.iter().any(is_at_risk));
}
