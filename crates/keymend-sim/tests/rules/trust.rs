//! T1 to T5: who may receive, sign and deal.

use keymend_crypto::identity::SigningKey;
use keymend_crypto::{Quorum, Scheme};
use keymend_protocol::api::{ErrorCode, InspectFilter, NodeState, Operation, Request, Response};
use keymend_protocol::cluster::{
    ClientRecord, Grant, KeyStatus, KeyStatusRecord, Permission, Record,
};
use keymend_protocol::deal::{DealMessage, Plan, Purpose, Reason, Resharing};
use keymend_protocol::key::Stage;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, create_sign_arguments};

use crate::support::*;

fn create_client_record(client: &SigningKey, sequence: u64, grants: Vec<Grant>) -> Record {
    Record::Client(ClientRecord {
        expires_at_ms: None,
        public_key: client.get_public_key(),
        sequence,
        name: "test".into(),
        grants,
    })
}

fn set_key_status(cluster: &mut Cluster, key_id: KeyId, sequence: u64, status: KeyStatus) {
    cluster.publish_records(vec![Record::KeyStatus(KeyStatusRecord { key_id, sequence, status })]);
    cluster.run_for(SECOND);
}

/// T1
#[test]
fn blank_node_receives_only_cluster_state_until_it_is_approved() {
    let (mut cluster, _, key_id, [blank, ..]) = start_with_key(6);
    let expected = list_shares(&cluster, blank, key_id);
    cluster.destroy_node(blank);
    cluster.run_for(SECOND);
    let received = record_messages(&mut cluster, move |_, recipient, message| {
        (recipient == blank).then_some(matches!(message, Message::Link(_)))
    });
    cluster.start_blank_node(blank);
    cluster.run_for(5 * SECOND);
    assert!(
        !received.borrow().is_empty()
            && received.borrow().iter().all(|is_link_message| *is_link_message)
    );
    assert_eq!(cluster.get_node(blank).get_state(), NodeState::AwaitingApproval);

    cluster.approve_node(blank);
    cluster.wait_until_ready();
    assert_eq!(list_shares(&cluster, blank, key_id), expected);
}

/// T2
#[test]
fn fenced_incarnation_gets_no_share_even_if_it_ignores_its_successor() {
    let (mut cluster, _, key_id, [node, ..]) = start_with_key(6);
    let mut stolen_disk = cluster.snapshot_disk(node);
    stolen_disk.entries.clear();
    cluster.replace_node(node);
    cluster.wait_until_ready();
    let received = record_messages(&mut cluster, move |_, recipient, message| {
        if let (true, Message::Link(LinkMessage::Changes { changes, .. })) =
            (recipient == node, &mut *message)
        {
            changes.clear();
        }
        (recipient == node && matches!(message, Message::Repair(_) | Message::Reconcile(_)))
            .then_some(())
    });
    cluster.restore_disk(node, &stolen_disk);
    cluster.run_for(5 * SECOND);
    assert!(cluster.is_running(node));
    assert_eq!((received.borrow().len(), list_shares(&cluster, node, key_id)), (0, vec![]));
}

/// T2: the successor's links would replace the old ones, so the successor does not run here.
#[test]
fn open_links_of_a_fenced_incarnation_close_before_its_successor_connects() {
    let (mut cluster, _, _, [node, ..]) = start_with_key(6);
    let old_machine_id = cluster.get_machine_id(node);
    let received = record_messages(&mut cluster, move |_, recipient, message| {
        if let (true, Message::Link(LinkMessage::Changes { changes, .. })) =
            (recipient == node, &mut *message)
        {
            changes.clear();
        }
        (recipient == node && !matches!(message, Message::Link(_))).then_some(())
    });
    cluster.start_blank_node(node);
    cluster.crash_node(node);
    cluster.run_for(2 * SECOND);
    assert!(!received.take().is_empty());
    cluster.approve_node(node);
    cluster.run_for(2 * SECOND);
    assert!(cluster.find_machine_node(old_machine_id).is_some());
    assert_eq!(received.take().len(), 0);
}

/// T2
#[test]
fn fenced_incarnation_exits_when_it_learns_of_its_successor() {
    let (mut cluster, _, _, [node, ..]) = start_with_key(6);
    let zombie = cluster.get_machine_id(node);
    cluster.start_blank_node(node);
    cluster.approve_node(node);
    cluster.wait_until("the old incarnation has exited", |cluster| {
        cluster.find_machine_node(zombie).is_none()
    });
}

/// T3
#[test]
fn restarted_node_serves_nothing_until_it_has_merged_with_a_majority() {
    let (mut cluster, _, key_id, [node, first, second, third, fourth]) = start_with_key(5);
    cluster.partition_nodes(&[second, third, fourth]);
    cluster.restart_node(node);
    cluster.run_for(3 * SECOND);
    assert!(
        cluster
            .get_node(first)
            .get_status()
            .peers
            .iter()
            .any(|peer| peer.node_id == node && peer.is_responsive)
    );
    assert_eq!(get_error_code(cluster.get_key(node, key_id)), Some(ErrorCode::Unavailable));
    cluster.heal_partitions();
    cluster.wait_until_ready();
    cluster.get_key(node, key_id).unwrap();
}

/// T3
#[test]
fn node_holds_the_requests_of_a_peer_whose_state_it_has_not_merged() {
    let (mut cluster, _, key_id, holders) = start_with_key(6);
    let entry_node = find_outsider(&cluster, &holders);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Link(LinkMessage::Changes { .. }))
    });
    let change = cluster.sign_records(vec![create_client_record(
        &SigningKey::from_seed(&[5; 32]),
        1,
        vec![],
    )]);
    cluster.submit_changes(entry_node, &[change]);
    let request = cluster.create_request(Operation::GetKey(key_id));
    let handle = cluster.send_request(entry_node, request);
    cluster.run_for(SECOND / 2);
    assert!(cluster.find_reply(handle).is_none());
    cluster.clear_frame_hook();
    cluster.wait_for_reply(handle).result.unwrap();
}

/// T3: each holder has another of 5 concurrent changes, and no push arrives.
#[test]
fn concurrent_changes_delay_a_request_only_by_round_trips() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    let handle = cluster.send_request(holders[0], request);
    let usual_latency = cluster.wait_for_reply(handle).latency;
    cluster.run_for(SECOND);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Link(LinkMessage::Changes { page: None, .. }))
    });
    for holder in holders {
        let key = SigningKey::from_seed(&[holder.0 as u8; 32]);
        let change = cluster.sign_records(vec![create_client_record(&key, 1, vec![])]);
        cluster.submit_changes(holder, &[change]);
    }
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    let handle = cluster.send_request(holders[0], request);
    let reply = cluster.wait_for_reply(handle);
    reply.result.unwrap();
    assert!(reply.latency < usual_latency + SECOND / 20, "{:?}", reply.latency);
}

/// T4
#[test]
fn dealers_refuse_a_coordinator_without_authorization() {
    let (mut cluster, _, key_id, [coordinator, holders @ ..]) = start_with_key(5);
    let replayed = cluster.create_request(Operation::RefreshKey(key_id));
    let key = cluster.execute_key_request(coordinator, replayed.clone()).unwrap();
    cluster.wait_until_settled(&key);
    let other_key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    let for_other_key = cluster.create_request(Operation::RefreshKey(other_key_id));
    let mut altered = for_other_key.clone();
    altered.item.operation = Operation::RefreshKey(key_id);
    let mut altered_creation = cluster.create_key_request(Scheme::Ed25519);
    altered_creation.item.request_id.0[0] ^= 1;
    let valid_creation = cluster.create_key_request(Scheme::Ed25519);
    let valid = cluster.create_request(Operation::RefreshKey(key_id));

    let reshare = |reason| {
        Purpose::Reshare(Resharing {
            parent: key.clone(),
            dealers: Quorum::ALL[9],
            highest: None,
            row_number: 0,
            known_refreshes: Vec::new(),
            reason,
        })
    };
    let refresh = |request: Request| reshare(Reason::Refresh(request.into()));
    let purposes = [
        refresh(for_other_key),
        refresh(altered),
        refresh(replayed),
        reshare(Reason::Supersede),
        reshare(Reason::Move),
        Purpose::Create(altered_creation.into()),
        Purpose::Create(valid_creation.into()),
        refresh(valid),
    ];
    let has_dealt = purposes.map(|purpose| {
        // `coordinator` sends no commitment, so the dealers of a creation send only their own.
        let dealer_messages = record_messages(&mut cluster, |_, _, message| {
            matches!(
                message,
                Message::Deal(DealMessage::Commitment(..) | DealMessage::SubShare { .. })
            )
            .then_some(())
        });
        let plan = std::sync::Arc::new(Plan {
            attempt: [0; 16],
            layout: key.record.layout,
            time_ms: cluster.get_unix_ms(),
            purpose,
        });
        for holder in holders {
            assert!(cluster.inject_message(coordinator, holder, DealMessage::Start(plan.clone())));
        }
        cluster.run_for(SECOND);
        !dealer_messages.borrow().is_empty()
    });
    assert_eq!(has_dealt, [false, false, false, false, false, false, true, true]);
}

/// T4
#[test]
fn repeated_refresh_request_deals_one_version() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    let execute_request = |cluster: &mut Cluster, node_id| {
        let key = cluster.execute_key_request(node_id, request.clone()).unwrap();
        cluster.wait_until_settled(&key);
        get_generation(cluster, &key)
    };
    assert_eq!(holders.map(|holder| execute_request(&mut cluster, holder)), [2; 5]);
    refresh_and_settle(&mut cluster, key_id);
    assert_eq!(execute_request(&mut cluster, holders[3]), 3);
}

/// T4
#[test]
fn refuses_an_expired_request_and_an_expiry_beyond_the_cap() {
    let (mut cluster, _, key_id, [node, ..]) = start_with_key(5);
    for skew_ms in [400_000, -400_000] {
        // All nodes agree, so it is the client's clock that is wrong.
        cluster.list_nodes().into_iter().for_each(|node| cluster.set_clock_skew(node, skew_ms));
        cluster.run_for(2 * SECOND);
        assert_eq!(get_error_code(cluster.get_key(node, key_id)), Some(ErrorCode::InvalidExpiry));
    }
}

/// T5
#[test]
fn permissions_apply_per_namespace_and_operation_on_every_node() {
    let (mut cluster, key, key_id, holders) = start_with_key(6);
    let client = SigningKey::from_seed(&[5; 32]);
    let grant =
        |namespace: &str, permission| Grant { namespace: namespace.parse().ok(), permission };
    let grants = vec![
        grant("default", Permission::Read),
        grant("other", Permission::Sign),
        grant("other", Permission::Create),
    ];
    cluster.publish_records(vec![create_client_record(&client, 1, grants)]);
    let create = |namespace: &str| Operation::CreateKey {
        namespace: namespace.parse().unwrap(),
        scheme: Scheme::Bip340,
    };
    let operations = vec![
        Operation::GetKey(key_id),
        create("other"),
        create("default"),
        Operation::RefreshKey(key_id),
        Operation::Sign(create_sign_arguments(&key, [1; 32])),
    ];
    let execute_all = |cluster: &mut Cluster, node_id: NodeId| -> Vec<_> {
        let requests = cluster.create_batch(&client, operations.clone());
        requests
            .into_iter()
            .map(|request| get_error_code(cluster.execute_request(node_id, request)))
            .collect()
    };
    let denied = Some(ErrorCode::PermissionDenied);
    for node_id in [holders[0], find_outsider(&cluster, &holders)] {
        assert_eq!(execute_all(&mut cluster, node_id), [None, None, denied, denied, denied]);
    }
    cluster.publish_records(vec![create_client_record(&client, 2, vec![])]);
    assert_eq!(execute_all(&mut cluster, holders[0]), [Some(ErrorCode::Unauthenticated); 5]);
}

#[test]
fn only_an_explicit_destruction_erases_a_key() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let backup = cluster.snapshot_disk(holders[0]);
    set_key_status(&mut cluster, key_id, 1, KeyStatus::PendingDestruction { not_before_ms: 0 });
    assert_eq!(
        get_error_code(cluster.sign_with_key(holders[0], &key)),
        Some(ErrorCode::KeyDisabled)
    );
    set_key_status(&mut cluster, key_id, 2, KeyStatus::Enabled);
    cluster.sign_with_key(holders[0], &key).unwrap();
    assert_eq!(list_versions(&cluster, holders[0], key_id), [(1, Stage::Settled)]);

    set_key_status(&mut cluster, key_id, 3, KeyStatus::PendingDestruction { not_before_ms: 0 });
    set_key_status(&mut cluster, key_id, 4, KeyStatus::Destroyed);
    cluster.restore_disk(holders[0], &backup);
    cluster.run_for(3 * SECOND);
    assert!(holders.iter().all(|holder| cluster.get_stored_entry(*holder, key_id).is_none()));
}

#[test]
fn holders_erase_a_destroyed_key_only_after_its_waiting_period() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let count_shares = |cluster: &Cluster| {
        holders.iter().filter_map(|holder| cluster.get_stored_entry(*holder, key_id)).count()
    };
    let pending = KeyStatus::PendingDestruction { not_before_ms: cluster.get_unix_ms() + 20_000 };
    let statuses = [KeyStatus::Destroyed, pending, KeyStatus::Destroyed];
    for (sequence, status) in (1..).zip(statuses) {
        set_key_status(&mut cluster, key_id, sequence, status);
        let result = cluster.sign_with_key(holders[0], &key);
        assert_eq!(get_error_code(result), Some(ErrorCode::KeyDisabled));
        assert_eq!(count_shares(&cluster), 5);
    }
    // Until the waiting period ends, the key is repaired and its destruction can be cancelled.
    cluster.destroy_node(holders[0]);
    cluster.replace_node(holders[0]);
    cluster.wait_until("the share is repaired", |cluster| count_shares(cluster) == 5);
    set_key_status(&mut cluster, key_id, 4, KeyStatus::Enabled);
    cluster.sign_with_key(holders[0], &key).unwrap();

    set_key_status(&mut cluster, key_id, 5, pending);
    set_key_status(&mut cluster, key_id, 6, KeyStatus::Destroyed);
    assert_eq!(count_shares(&cluster), 5);
    cluster.run_for(20 * SECOND);
    assert_eq!(count_shares(&cluster), 0);
}

/// T5, T8
#[test]
fn inspection_has_key_records_only_for_a_client_that_may_read_them() {
    let (mut cluster, key, _, holders) = start_with_key(5);
    let inspect_record = |cluster: &mut Cluster| {
        let (filter, cursor) =
            (InspectFilter::FewSharesWithout(holders.into()), Default::default());
        let request =
            cluster.create_request(Operation::InspectKeys { filter, cursor, limit: 9, salt: None });
        match cluster.execute_request(holders[0], request).unwrap() {
            Response::Inspection(mut page) => {
                page.keys.remove(0).settled_record.map(|key| key.record)
            }
            response => panic!("expected an inspection, got {response:?}"),
        }
    };
    assert_eq!(inspect_record(&mut cluster), Some(key.record));
    let grants = vec![Grant { namespace: None, permission: Permission::Inspect }];
    cluster.publish_records(vec![create_client_record(cluster.get_client_key(), 2, grants)]);
    assert_eq!(inspect_record(&mut cluster), None);
}
