//! P6: a node's status says what its unfinished requests and keys wait for, and for whom.

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::{Operation, Wait, WaitReason};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::Step;
use keymend_sim::Cluster;

use crate::support::*;

type MessageFilter = fn(&Message) -> bool;

fn create_wait(reason: WaitReason, node_ids: &[NodeId]) -> Wait {
    Wait { reason, count: 1, node_ids: node_ids.iter().copied().collect() }
}

fn list_waits(cluster: &Cluster, node_id: NodeId) -> Vec<Wait> {
    cluster.get_node(node_id).get_status().waits
}

#[test]
fn each_round_of_a_refresh_names_the_holder_whose_answer_is_lost() {
    let cases: [(MessageFilter, _); 3] = [
        (
            |message| matches!(message, Message::Deal(DealMessage::Prepared { .. })),
            WaitReason::PrepareVotes,
        ),
        (
            |message| matches!(get_step(message), Some(Step::Stored(..))),
            WaitReason::StoreAcknowledgements,
        ),
        (|message| matches!(get_step(message), Some(Step::Endorsed(..))), WaitReason::ConfirmVotes),
    ];
    for (is_lost, reason) in cases {
        let (mut cluster, _, key_id, [coordinator, holder, ..]) = start_with_key(5);
        drop_messages(&mut cluster, move |sender, _, message| sender == holder && is_lost(message));
        for _ in 0..2 {
            let request = cluster.create_request(Operation::RefreshKey(key_id));
            cluster.send_request(coordinator, request);
        }
        cluster.run_for(SECOND / 2);
        let expected =
            [create_wait(WaitReason::EarlierDealing, &[]), create_wait(reason, &[holder])];
        assert_eq!(list_waits(&cluster, coordinator), expected);
        assert_eq!(cluster.get_node(coordinator).report_key(key_id, None).waits, expected[1..]);

        cluster.clear_frame_hook();
        cluster.wait_until("nothing waits", |cluster| list_waits(cluster, coordinator).is_empty());
    }
}

/// No dealer reveals its sub-shares, but only one is the cause.
#[test]
fn creation_names_the_dealer_whose_hash_is_lost() {
    let mut cluster = Cluster::with_node_count(5);
    drop_messages(&mut cluster, |sender, _, message| {
        sender == NodeId(3) && matches!(message, Message::Deal(DealMessage::Commitment(..)))
    });
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.send_request(NodeId(1), request);
    cluster.run_for(SECOND / 2);
    assert_eq!(list_waits(&cluster, NodeId(2)), [create_wait(WaitReason::SubShares, &[NodeId(3)])]);
}

#[test]
fn signing_request_names_its_coordinator_and_its_signers() {
    let (mut cluster, key, _, holders) = start_with_key(6);
    cluster.run_for(2 * SECOND);
    let outsider = find_outsider(&cluster, &holders);
    let handle = cluster.send_sign_request(outsider, &key);
    let find_coordinator = |cluster: &Cluster| {
        holders.into_iter().find_map(|holder| {
            let mut waits = list_waits(cluster, holder).into_iter();
            Some((holder, waits.find(|wait| wait.reason == WaitReason::SignerAnswers)?))
        })
    };
    cluster.wait_until("an attempt is open", |cluster| find_coordinator(cluster).is_some());
    let (coordinator, wait) = find_coordinator(&cluster).unwrap();
    assert_eq!(
        list_waits(&cluster, outsider),
        [create_wait(WaitReason::ForwardedAnswer, &[coordinator])]
    );

    cluster.wait_for_reply(handle);
    let has_signed = |holder: &NodeId| {
        let mut events = cluster.get_audit_events(*holder).iter();
        events.any(|event| matches!(event, keymend_protocol::AuditEvent::Signed { .. }))
    };
    let peers = holders.into_iter().filter(|holder| *holder != coordinator);
    let signers: Vec<_> = peers.filter(has_signed).collect();
    assert_eq!((signers.len(), wait), (2, create_wait(WaitReason::SignerAnswers, &signers)));
    assert_eq!(list_waits(&cluster, outsider), []);
}

#[test]
fn repair_shows_each_of_its_phases() {
    let (mut cluster, _, key_id, [requester, helpers @ .., stopped]) = start_with_key(5);
    let backup = cluster.snapshot_disk(requester);
    refresh_and_settle(&mut cluster, key_id);
    cluster.crash_node(stopped);
    drop_messages(&mut cluster, move |sender, _, message| {
        sender == helpers[0] && is_repair_response(message)
    });
    cluster.restore_disk(requester, &backup);
    let wait_for_phase = |cluster: &mut Cluster, expected: Wait| {
        cluster.wait_until(&format!("{expected:?}"), |cluster| {
            cluster.get_node(requester).report_key(key_id, None).waits.contains(&expected)
        });
        let waits = list_waits(cluster, requester);
        assert!(waits.iter().any(|wait| wait.reason == expected.reason), "{waits:?}");
    };
    wait_for_phase(&mut cluster, create_wait(WaitReason::Contributions, &helpers[..1]));
    drop_messages(&mut cluster, move |sender, _, message| {
        sender == helpers[1] && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
    });
    wait_for_phase(&mut cluster, create_wait(WaitReason::HolderVersions, &helpers[1..2]));
    wait_for_phase(&mut cluster, create_wait(WaitReason::Retry, &[]));
    cluster.clear_frame_hook();
    wait_for_phase(&mut cluster, create_wait(WaitReason::Write, &[]));
    cluster.wait_until("nothing waits", |cluster| list_waits(cluster, requester).is_empty());
}
