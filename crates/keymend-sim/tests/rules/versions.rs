//! L2 and V1 to V4: the rounds of a new version.

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyState, Operation, Request, sign_batch};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::Stage::{self, Committed, Prepared, Settled};
use keymend_protocol::message::Message;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, Verdict};

use crate::support::*;

fn is_store_of(message: &Message, stage: Stage) -> bool {
    matches!(get_step(message), Some(Step::Store(certificate)) if certificate.get_stage() == stage)
}

fn start_refresh(
    cluster: &mut Cluster,
    node_id: NodeId,
    key_id: KeyId,
) -> keymend_protocol::RequestHandle {
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    let handle = cluster.send_request(node_id, request);
    cluster.run_for(SECOND / 2);
    handle
}

fn wait_for_one_settled_version(cluster: &mut Cluster, key_id: KeyId, number: u64) {
    let holders = cluster.get_holders(key_id);
    cluster.wait_until("one version has settled", |cluster| {
        holders.iter().all(|holder| list_versions(cluster, *holder, key_id) == [(number, Settled)])
    });
}

/// L2, V2
#[test]
fn retried_creation_returns_the_same_key_signed_by_the_current_incarnations() {
    let mut cluster = Cluster::with_node_count(6);
    let request = cluster.create_key_request(Scheme::Bip340);
    let key = cluster.execute_key_request(NodeId(1), request.clone()).unwrap();
    cluster.replace_node(key.record.holders[1]);
    cluster.wait_until_ready();
    for node_id in cluster.list_nodes() {
        let retried = cluster.execute_key_request(node_id, request.clone()).unwrap();
        assert_eq!(retried.record, key.record);
        assert!(
            retried
                .certificate
                .has_current_signers(&key.record.holders, cluster.get_cluster_state())
        );
    }
}

/// L2
#[test]
fn concurrent_creations_with_one_seed_never_yield_two_keys() {
    let mut cluster = Cluster::with_node_count(5);
    let request = cluster.create_key_request(Scheme::Ed25519);
    for node_id in cluster.list_nodes() {
        cluster.send_request(node_id, request.clone());
    }
    cluster.run_for(2 * SECOND);
    assert!(
        cluster
            .list_nodes()
            .into_iter()
            .all(|node_id| cluster.get_disk(node_id).entries.len() == 1)
    );
}

/// V1
#[test]
fn holder_keeps_the_old_version_until_the_new_one_settles() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    start_refresh(&mut cluster, holders[0], key_id);
    for holder in holders {
        assert_eq!(list_versions(&cluster, holder, key_id), [(1, Settled), (2, Committed)]);
        cluster.sign_with_key(holder, &key).unwrap();
    }
}

/// V1
#[test]
fn holder_does_not_confirm_an_acknowledgement_of_its_previous_boot() {
    let (mut cluster, _, key_id, [coordinator, holder, ..]) = start_with_key(5);
    let confirmations = record_messages(&mut cluster, |_, _, message| match message {
        Message::Settle(SettleMessage { version, step: step @ Step::Confirm(_), .. }) => {
            Some((*version, step.clone()))
        }
        _ => None,
    });
    refresh_and_settle(&mut cluster, key_id);
    let (version, step) = confirmations.borrow()[0].clone();
    let is_confirmed = |cluster: &mut Cluster| {
        let endorsements = record_messages(cluster, |_, _, message| {
            matches!(get_step(message), Some(Step::Endorsed(..))).then_some(())
        });
        assert!(cluster.inject_message(
            coordinator,
            holder,
            SettleMessage { key_id, version, step: step.clone() }
        ));
        cluster.run_for(SECOND);
        !endorsements.borrow().is_empty()
    };
    assert!(is_confirmed(&mut cluster));
    cluster.restart_node(holder);
    cluster.wait_until_ready();
    assert!(!is_confirmed(&mut cluster));
}

/// V3: no holder has restarted.
#[test]
fn prepared_resharing_stays_while_a_holder_is_silent() {
    let (mut cluster, _, key_id, [coordinator, holder, ..]) = start_with_key(5);
    drop_messages(&mut cluster, |_, _, message| {
        is_store_of(message, Committed) || matches!(message, Message::Reconcile(_))
    });
    start_refresh(&mut cluster, coordinator, key_id);
    cluster.crash_node(coordinator);
    cluster.clear_frame_hook();
    cluster.run_for(100 * SECOND);
    assert_eq!(list_versions(&cluster, holder, key_id), [(1, Settled), (2, Prepared)]);
}

/// V2: an entry node would blame a holder that returned the key.
#[test]
fn holder_returns_no_unsettled_key_to_an_entry_node() {
    let mut cluster = Cluster::with_node_count(6);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    let holders = cluster.get_holders(KeyId::new(request.derive_seed(), [0; 24]));
    cluster.send_request(holders[0], request);
    cluster.run_for(SECOND / 2);
    let key_id = *cluster.get_disk(holders[0]).entries.keys().next().unwrap();
    assert_eq!(list_versions(&cluster, holders[1], key_id), [(1, Committed)]);
    let entry_node = find_outsider(&cluster, &holders);
    cluster.get_key(entry_node, key_id).unwrap_err();
    assert_eq!(cluster.list_alarms(entry_node).len(), 0);
}

/// V1: the holder has confirmed the version, so only the signatures refute the certificate.
#[test]
fn holder_refuses_a_forged_settle_certificate_of_a_confirmed_version() {
    let (mut cluster, _, key_id, [coordinator, holder, ..]) = start_with_key(5);
    cluster.set_frame_hook(|_, _, frame| match &mut frame.message {
        Message::Settle(SettleMessage { step: Step::Store(certificate), .. })
            if certificate.get_stage() == Settled =>
        {
            std::sync::Arc::make_mut(certificate).endorsements[0].signature.0[40] ^= 1;
            Verdict::Deliver
        }
        Message::Reconcile(_) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    start_refresh(&mut cluster, coordinator, key_id);
    assert_eq!(list_versions(&cluster, coordinator, key_id), [(2, Settled)]);
    assert_eq!(list_versions(&cluster, holder, key_id), [(1, Settled), (2, Committed)]);
}

/// V1
#[test]
fn holder_refuses_a_forged_settle_certificate() {
    let (mut cluster, _, key_id, [coordinator, holder, ..]) = start_with_key(5);
    record_messages(&mut cluster, |_, _, message| -> Option<()> {
        if let Message::Settle(SettleMessage { step: Step::Store(certificate), .. }) = message {
            std::sync::Arc::make_mut(certificate).claim =
                keymend_protocol::key::Claim::Settle([0; 16]);
        }
        None
    });
    start_refresh(&mut cluster, coordinator, key_id);
    assert!(list_versions(&cluster, holder, key_id).starts_with(&[(1, Settled)]));
}

/// V2
#[test]
fn key_is_confirmed_and_shown_only_after_three_holders_have_stored_its_settle_certificate() {
    let mut cluster = Cluster::with_node_count(5);
    let is_withheld =
        |recipient: NodeId, message: &Message| recipient.0 > 2 && is_store_of(message, Settled);
    cluster.set_frame_hook(move |_, recipient, frame| match &frame.message {
        Message::Reconcile(_) | Message::Route(_) => Verdict::Drop,
        message if is_withheld(recipient, message) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    let handle = cluster.send_request(NodeId(1), request);
    cluster.run_for(SECOND / 2);
    let key_id = *cluster.get_disk(NodeId(1)).entries.keys().next().unwrap();
    assert_eq!(
        [2, 3].map(|id| list_versions(&cluster, NodeId(id), key_id)),
        [[(1, Settled)], [(1, Committed)]]
    );
    assert!(cluster.find_reply(handle).is_none());

    let request = cluster.create_request(Operation::GetKey(key_id));
    let lookup = cluster.send_request(NodeId(3), request);
    cluster.run_for(SECOND / 10);
    assert!(cluster.find_reply(lookup).is_none());
    cluster.release_held_frames();
    cluster.wait_for_reply(handle).result.unwrap();
}

/// P7
#[test]
fn holder_with_a_full_disk_never_acknowledges() {
    let (mut cluster, key, key_id, [coordinator, full, ..]) = start_with_key(5);
    cluster.set_disk_full(full, true);
    assert_eq!(
        get_error_code(cluster.refresh_key(coordinator, key_id)),
        Some(ErrorCode::Unavailable)
    );
    cluster.run_for(SECOND);
    assert_eq!(list_versions(&cluster, coordinator, key_id), [(1, Settled), (2, Prepared)]);
    cluster.sign_with_key(full, &key).unwrap();
}

/// V3
#[test]
fn holders_finish_a_version_whose_coordinator_crashed_in_any_round() {
    let lost_messages: [fn(&Message) -> bool; 4] = [
        |message| matches!(message, Message::Deal(DealMessage::Prepared { .. })),
        |message| matches!(get_step(message), Some(Step::Stored(..))),
        |message| matches!(get_step(message), Some(Step::Endorsed(..))),
        |message| is_store_of(message, Settled),
    ];
    for is_lost in lost_messages {
        let (mut cluster, _, key_id, [coordinator, other, ..]) = start_with_key(5);
        drop_messages(&mut cluster, move |_, _, message| is_lost(message));
        start_refresh(&mut cluster, coordinator, key_id);
        assert_eq!(list_versions(&cluster, other, key_id).len(), 2);
        cluster.restart_node(coordinator);
        cluster.clear_frame_hook();
        wait_for_one_settled_version(&mut cluster, key_id, 2);
    }
}

/// V3
#[test]
fn version_with_two_shares_left_is_superseded() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let backups = holders.map(|holder| cluster.snapshot_disk(holder));
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    start_refresh(&mut cluster, holders[0], key_id);
    for offset in 0..3 {
        cluster.restore_disk(holders[offset], &backups[offset]);
    }
    cluster.clear_frame_hook();
    wait_for_one_settled_version(&mut cluster, key_id, 3);
    cluster.wait_until_ready();
    cluster.sign_with_key(holders[0], &key).unwrap();
}

/// V3, R8
#[test]
fn creation_that_cannot_settle_is_abandoned_and_blocks_nothing() {
    for (is_restored, is_confirmed) in [(false, false), (true, true), (true, false)] {
        let mut cluster = Cluster::with_node_count(5);
        let backups = [1, 2, 3].map(|id| (NodeId(id), cluster.snapshot_disk(NodeId(id))));
        drop_messages(&mut cluster, move |_, _, message| match get_step(message) {
            Some(Step::Confirm(_)) => !is_confirmed,
            Some(Step::Store(certificate)) => certificate.get_stage() == Settled,
            _ => false,
        });
        let request = cluster.create_key_request(Scheme::Ed25519);
        cluster.send_request(NodeId(1), request.clone());
        cluster.run_for(SECOND / 2);
        let key_id = *cluster.get_disk(NodeId(1)).entries.keys().next().unwrap();
        if is_restored {
            backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
        } else {
            (1..=3).for_each(|id| cluster.destroy_node(NodeId(id)));
            (1..=3).for_each(|id| cluster.replace_node(NodeId(id)));
        }
        cluster.clear_frame_hook();
        cluster.run_for(10 * SECOND);
        for node_id in cluster.list_nodes() {
            assert_eq!(get_key_state(&cluster, node_id, key_id), KeyState::Abandoned);
            assert!(get_recovery(&cluster, node_id).is_complete);
        }
        let codes: Vec<_> = (cluster.list_nodes().into_iter())
            .map(|node_id| {
                cluster.run_for(SECOND / 10);
                get_error_code(cluster.execute_request(node_id, request.clone()))
            })
            .collect();
        // The first retry releases the creation that no holder has confirmed and 3 intact ones lack.
        let expected = match is_restored && !is_confirmed {
            true => [Some(ErrorCode::Unavailable), None, None, None, None],
            false => [Some(ErrorCode::CreationConflict); 5],
        };
        assert_eq!(codes, expected);
        let settled_ids = crate::seed_reuse::list_settled_keys(&cluster);
        assert_eq!(settled_ids.len(), usize::from(codes.contains(&None)));
        assert!(!settled_ids.contains(&key_id));
    }
}

/// L2
#[test]
fn retry_gets_no_conflict_while_a_holder_is_still_preparing() {
    let mut cluster = Cluster::with_node_count(5);
    cluster.set_frame_hook(|sender, recipient, frame| {
        let is_sub_share = matches!(frame.message, Message::Deal(DealMessage::SubShare { .. }));
        if is_sub_share && (sender, recipient) == (NodeId(4), NodeId(5)) {
            Verdict::Hold
        } else {
            Verdict::Deliver
        }
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(NodeId(1), request.clone());
    cluster.run_for(SECOND / 2);
    for node_id in [NodeId(2), NodeId(5)] {
        let code = get_error_code(cluster.execute_request(node_id, request.clone()));
        assert!(code.is_some_and(ErrorCode::is_retryable), "{code:?} from node {node_id}");
    }
    cluster.clear_frame_hook();
    cluster.release_held_frames();
    cluster.run_for(SECOND);
    cluster.execute_key_request(NodeId(2), request).unwrap();
}

/// V4
#[test]
fn refresh_deals_nothing_while_a_recipient_is_down_and_signing_continues() {
    let (mut cluster, key, key_id, [coordinator, .., down]) = start_with_key(5);
    cluster.crash_node(down);
    cluster.run_for(SECOND);
    let dealings = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Deal(_)).then_some(())
    });
    assert_eq!(
        get_error_code(cluster.refresh_key(coordinator, key_id)),
        Some(ErrorCode::Unavailable)
    );
    cluster.sign_with_key(coordinator, &key).unwrap();
    assert_eq!(dealings.borrow().len(), 0);
    cluster.restart_node(down);
    cluster.wait_until_ready();
    let refreshed = refresh_and_settle(&mut cluster, key_id);
    assert_eq!(get_generation(&cluster, &refreshed), 2);
}

/// P6: a refresh that loses to another one is answered without a timeout.
#[test]
fn concurrent_refreshes_of_one_key_finish_without_a_timeout() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    for (step_time_ms, holder) in (1..).zip(holders) {
        cluster.set_disk_step_time(holder, step_time_ms * SECOND / 5000);
    }
    for coordinator_count in [1, 2, 3, 4, 5, 5, 5, 5] {
        let deadline = cluster.get_time() + 2 * SECOND;
        let mut attempts = std::collections::VecDeque::new();
        for &holder in holders[..coordinator_count].iter().cycle().take(20) {
            let request = cluster.create_request(Operation::RefreshKey(key_id));
            attempts.push_back((cluster.send_request(holder, request.clone()), holder, request));
        }
        while let Some((handle, holder, request)) = attempts.pop_front() {
            if let Err(error) = cluster.wait_for_reply(handle).result {
                assert!(error.code.is_retryable() && coordinator_count > 1, "{error}");
                attempts.push_back((
                    cluster.send_request(holder, request.clone()),
                    holder,
                    request,
                ));
            }
            assert!(cluster.get_time() < deadline, "{coordinator_count} coordinators");
        }
    }
    cluster.sign_with_key(holders[0], &key).unwrap();
}

/// L2
#[test]
fn retried_creation_makes_no_second_key_after_a_destruction() {
    let mut cluster = Cluster::with_node_count(5);
    let request = cluster.create_key_request(Scheme::Ed25519);
    let key_id = cluster.execute_key_request(NodeId(1), request.clone()).unwrap().record.key_id;
    cluster.schedule_destruction(key_id);
    assert!(cluster.publish_proposal(&cluster.propose_destruction(key_id)));
    cluster.wait_until("the shares are erased", |cluster| {
        cluster.list_nodes().iter().all(|node| cluster.get_stored_entry(*node, key_id).is_none())
    });
    let result = cluster.execute_request(NodeId(1), request);
    assert_eq!(get_error_code(result), Some(ErrorCode::KeyDisabled));
}

/// V7: the moved version has the origin that this refresh would have.
#[test]
fn refresh_with_the_request_id_of_the_creation_is_refused() {
    let mut cluster = Cluster::with_node_count(7);
    let creation = cluster.create_key_request(Scheme::Ed25519);
    let key = cluster.execute_key_request(NodeId(1), creation.clone()).unwrap().record;
    cluster.change_layout(&[], &key.holders[..1]);
    wait_for_one_settled_version(&mut cluster, key.key_id, 2);
    let mut item = creation.item;
    item.operation = Operation::RefreshKey(key.key_id);
    let cluster_id = cluster.get_cluster_state().get_cluster_id();
    let expires_at_ms = creation.authorization.expires_at_ms;
    let items = vec![item];
    let authorization = sign_batch(cluster.get_client_key(), cluster_id, expires_at_ms, &items);
    let request = Request::split_batch(authorization, items).remove(0);
    for node_id in cluster.list_nodes() {
        let result = cluster.execute_key_request(node_id, request.clone());
        assert_eq!(get_error_code(result), Some(ErrorCode::InvalidRequest));
    }
}
