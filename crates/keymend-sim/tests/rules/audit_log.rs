//! R10: repair does not depend on the audit log. S6: nobody can fill that log without a credential.

use keymend_crypto::Quorum;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::Operation;
use keymend_protocol::message::Message;
use keymend_protocol::repair::{RepairMessage, RepairTarget};
use keymend_protocol::{Alarm, AuditAccount, AuditEvent, NodeId};
use keymend_sim::{Cluster, create_sign_arguments};

use crate::support::*;

/// The budget of one source during a few seconds, and the first occurrence of an event.
const MAX_LOGGED_COUNT: u64 = 101;

/// Waits for the summaries. Returns how many matching events `node_id` logged and summarized.
fn count_events(
    cluster: &mut Cluster,
    node_id: NodeId,
    is_match: impl Fn(&AuditEvent) -> bool,
) -> (u64, u64) {
    cluster.run_for(65 * SECOND);
    let events = cluster.get_audit_events(node_id);
    let summarized_counts = events.iter().map(|event| match event {
        AuditEvent::Summary { count, last_event } if is_match(last_event) => *count,
        _ => 0,
    });
    (events.iter().filter(|event| is_match(event)).count() as u64, summarized_counts.sum())
}

#[test]
fn helpers_and_requester_repair_without_an_audit_log() {
    for path in RepairPath::ALL {
        let (mut cluster, key, _, holders) = start_with_key(5);
        let response_paths = record_messages(&mut cluster, move |_, _, message| {
            path.edit_message(message);
            let is_range = matches!(message, Message::Repair(RepairMessage::RangeResponse(_)));
            let response_path = if is_range { RepairPath::Range } else { RepairPath::PerKey };
            is_repair_response(message).then_some(response_path)
        });
        cluster.replace_node(holders[4]);
        for holder in holders {
            cluster.with_node(holder, |node| node.set_audit_available(false));
        }
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_node(holders[4]).get_status().keys.held, 1, "{path:?}");
        // A per-key repair would otherwise hide the refusal of a range.
        response_paths.borrow_mut().dedup();
        assert_eq!(*response_paths.borrow(), [path]);
        cluster.sign_with_key(holders[0], &key).unwrap_err();
    }
}

#[test]
fn unauthenticated_requests_cannot_flood_the_audit_log() {
    let (mut cluster, _, key_id, [holder, ..]) = start_with_key(5);
    let mut request = cluster.create_request(Operation::GetKey(key_id));
    request.authorization.client = SigningKey::from_seed(&[2; 32]).get_public_key();
    for _ in 0..11 {
        for _ in 0..1000 {
            cluster.send_request(holder, request.clone());
        }
        cluster.run_for(SECOND / 2);
    }
    let is_refusal = |event: &AuditEvent| matches!(event, AuditEvent::Refused { .. });
    assert_eq!(count_events(&mut cluster, holder, is_refusal), (100, 10_900));
}

#[test]
fn repeated_repair_requests_cannot_flood_the_audit_log() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let (requester, helper) = (holders[4], holders[0]);
    let digest = key.record.compute_version_id().digest;
    let helper_sets = Quorum::ALL.into_iter().filter(|quorum| {
        let members = key.record.get_members(*quorum);
        members.contains(&helper) && !members.contains(&requester)
    });
    let request_repair = |cluster: &mut Cluster, requester, helpers| {
        let target = RepairTarget { key_id, digest, helpers };
        let message = RepairMessage::Request { target, needs_record: false };
        cluster.inject_message(requester, helper, message);
        cluster.run_for(SECOND / 1000);
    };
    for helpers in helper_sets.cycle().take(3000) {
        request_repair(&mut cluster, requester, helpers);
    }
    let is_contribution = |event: &AuditEvent| matches!(event, AuditEvent::Contributed { .. });
    let counts = count_events(&mut cluster, helper, is_contribution);
    assert_eq!(counts, (MAX_LOGGED_COUNT, 3000 - MAX_LOGGED_COUNT));
}

/// Refreshes stand in for the supersessions that a corrupt node can chain without a client.
#[test]
fn repair_requests_for_ever_new_versions_cannot_flood_the_audit_log() {
    let (mut cluster, _, key_id, [helper, .., requester]) = start_with_key(5);
    for _ in 0..200 {
        let digest = refresh_and_settle(&mut cluster, key_id).record.compute_version_id().digest;
        let target = RepairTarget { key_id, digest, helpers: Quorum::ALL[0] };
        let message = RepairMessage::Request { target, needs_record: false };
        cluster.inject_message(requester, helper, message);
        cluster.run_for(SECOND / 100);
    }
    let is_contribution = |event: &AuditEvent| matches!(event, AuditEvent::Contributed { .. });
    let (logged_count, summarized_count) = count_events(&mut cluster, helper, is_contribution);
    assert_eq!(logged_count + summarized_count, 200);
    assert!(logged_count < 150, "{logged_count}");
}

#[test]
fn replays_cannot_flood_the_audit_log_or_hide_a_new_signature() {
    let (mut cluster, key, _, [holder, ..]) = start_with_key(5);
    let create_request = |cluster: &mut Cluster, index: u8| {
        cluster.create_request(Operation::Sign(create_sign_arguments(&key, [index; 32])))
    };
    let replayed_request = create_request(&mut cluster, 0);
    let new_requests: Vec<_> = (1..=200).map(|index| create_request(&mut cluster, index)).collect();
    for request in std::iter::repeat_n(replayed_request, 400).chain(new_requests) {
        cluster.send_request(holder, request);
        cluster.run_for(SECOND / 100);
    }
    let is_signature = |event: &AuditEvent| matches!(event, AuditEvent::Signed { .. });
    let counts = count_events(&mut cluster, holder, is_signature);
    assert_eq!(counts, (MAX_LOGGED_COUNT + 200, 400 - MAX_LOGGED_COUNT));
}

#[test]
fn alarms_of_any_kind_cannot_flood_the_audit_log_or_hide_another_alarm() {
    let (mut cluster, _, key_id, [holder, first_peer, second_peer, ..]) = start_with_key(5);
    let alarms = [
        Alarm::CommitmentCheckFailed { key_id, suspects: [first_peer; 3], likeliest: Vec::new() },
        Alarm::DuplicateIncarnation { node_id: first_peer },
        Alarm::PeerMisbehaved { node_id: first_peer, problem: "first".into() },
        Alarm::PeerMisbehaved { node_id: second_peer, problem: "second".into() },
    ];
    for alarm in &alarms {
        cluster.with_node(holder, |node| (0..500).for_each(|_| node.raise_alarm(alarm.clone())));
    }
    for alarm in alarms {
        let expected = AuditEvent::Alarm { alarm };
        assert_eq!(count_events(&mut cluster, holder, |event| *event == expected), (100, 400));
    }
}

/// T6
#[test]
fn omitted_change_from_a_peer_is_logged_once() {
    let (mut cluster, _, key_id, holders) = start_with_log();
    let rotation = cluster.propose_rotation();
    cluster.crash_node(holders[0]);
    let status = keymend_protocol::cluster::KeyStatus::Disabled;
    let record = cluster.get_cluster_state().propose_key_status(key_id, status);
    let change = cluster.sign_records(vec![record]);
    let expected = AuditEvent::from_change(&change);
    cluster.submit_changes(holders[1], &[change]);
    cluster.run_for(5 * SECOND);
    cluster.publish_rotation(rotation);
    cluster.restart_node(holders[0]);
    cluster.run_for(10 * SECOND);
    for node_id in holders {
        let events = cluster.get_audit_events(node_id);
        assert_eq!(events.iter().filter(|event| **event == expected).count(), 1, "{node_id}");
    }
}

/// S6
#[test]
fn holder_with_an_exhausted_quota_joins_no_dealing_and_says_so() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let accounts = [AuditAccount::Dealings];
    for holder in &holders[..4] {
        cluster.with_node(*holder, |node| node.set_exhausted_audit_accounts(accounts.into()));
    }
    let error = cluster.refresh_key(holders[0], key_id).unwrap_err();
    assert!(error.to_string().contains("recent audit events"), "{error}");
    cluster.refresh_key(holders[4], key_id).unwrap_err();
    let can_deal = holders.map(|holder| cluster.get_node(holder).get_status().can_deal());
    assert_eq!(can_deal, [false, false, false, false, true]);
}

/// S6: a whole batch can be admitted before its first event is counted.
#[test]
fn client_that_exhausts_its_quota_after_admission_adds_no_event() {
    // The first 20 events are the coordinator's authorizations.
    for allowed_count in [1, 30] {
        check_events_after_exhaustion(allowed_count);
    }
}

fn check_events_after_exhaustion(allowed_count: usize) {
    let (mut cluster, key, _, holders) = start_with_key(5);
    holders.into_iter().for_each(|holder| cluster.set_job_time(holder, SECOND / 1000));
    let account = AuditAccount::Client(cluster.get_client_key().get_public_key());
    let handles = [(); 20].map(|()| cluster.send_sign_request(holders[0], &key));
    let count_client_events = |cluster: &Cluster| {
        let events = holders.iter().flat_map(|holder| cluster.get_audit_events(*holder));
        events.filter(|event| event.get_account() == Some(account)).count()
    };
    cluster
        .wait_until("the quota is used", |cluster| count_client_events(cluster) >= allowed_count);
    for holder in holders {
        cluster.with_node(holder, |node| node.set_exhausted_audit_accounts([account].into()));
    }
    let event_count = count_client_events(&cluster);
    for handle in handles {
        cluster.wait_for_reply(handle);
    }
    assert_eq!(count_client_events(&cluster), event_count, "allowed_count {allowed_count}");
}

/// Makes node 1 announce a checkpoint with `sequence`, and runs for 1 s.
fn announce_checkpoint(cluster: &mut Cluster, sequence: u64) {
    let checkpoint = keymend_protocol::AuditCheckpoint {
        sequence,
        previous_hash: [0; 32],
        time_ms: 0,
        public_key: cluster.get_incarnation_key(NodeId(1)).get_public_key(),
        signature: keymend_crypto::identity::Signature([0; 64]),
    };
    cluster.with_node(NodeId(1), |node| node.announce_audit_checkpoint(&checkpoint));
    cluster.run_for(SECOND);
}

/// Returns the sequence numbers of the checkpoints of node 1 that `peer` has logged.
fn list_logged_sequences(cluster: &Cluster, peer: NodeId) -> Vec<u64> {
    let sequences = cluster.get_audit_events(peer).iter().filter_map(|event| match event {
        AuditEvent::PeerCheckpoint { node_id: NodeId(1), checkpoint } => Some(checkpoint.sequence),
        _ => None,
    });
    sequences.collect()
}

/// T4: the log is restored to sequence number 10, and grows beyond its earlier end within the minute.
#[test]
fn peer_logs_the_last_checkpoint_before_a_restart() {
    let mut cluster = Cluster::with_node_count(5);
    [10, 20].into_iter().for_each(|sequence| announce_checkpoint(&mut cluster, sequence));
    cluster.restart_node(NodeId(1));
    cluster.wait_until_ready();
    [15, 30].into_iter().for_each(|sequence| announce_checkpoint(&mut cluster, sequence));
    cluster.run_for(200 * SECOND);
    for peer in [2, 3, 4, 5].map(NodeId) {
        assert_eq!(list_logged_sequences(&cluster, peer), [10, 20, 30]);
    }
}

/// T4: a start announces its first checkpoint before it has links.
#[test]
fn peer_logs_a_checkpoint_that_preceded_its_link() {
    let mut cluster = Cluster::with_node_count(5);
    cluster.crash_node(NodeId(2));
    cluster.run_for(SECOND);
    announce_checkpoint(&mut cluster, 10);
    cluster.restart_node(NodeId(2));
    cluster.run_for(10 * SECOND);
    assert_eq!(list_logged_sequences(&cluster, NodeId(2)), [10]);
}

#[test]
fn peer_logs_the_latest_checkpoint_at_most_once_a_minute() {
    let mut cluster = Cluster::with_node_count(5);
    (0..100).for_each(|sequence| announce_checkpoint(&mut cluster, sequence));
    cluster.run_for(200 * SECOND);
    for peer in [2, 3, 4, 5].map(NodeId) {
        let sequences = list_logged_sequences(&cluster, peer);
        assert!(matches!(sequences[..], [0, 59..=61, 99]), "{sequences:?}");
    }
}

/// T4: any of the restarts can follow a restore.
#[test]
fn peer_logs_the_last_checkpoint_before_a_second_restart() {
    let mut cluster = Cluster::with_node_count(5);
    announce_checkpoint(&mut cluster, 10);
    for sequence in [20, 30, 40] {
        announce_checkpoint(&mut cluster, sequence);
        cluster.restart_node(NodeId(1));
        cluster.wait_until_ready();
    }
    announce_checkpoint(&mut cluster, 25);
    cluster.run_for(200 * SECOND);
    assert_eq!(list_logged_sequences(&cluster, NodeId(2)), [10, 20, 30, 40, 25]);
}

/// S6
#[test]
fn restarts_cannot_flood_the_audit_log_of_a_peer() {
    let mut cluster = Cluster::with_node_count(5);
    for sequence in 0..200 {
        announce_checkpoint(&mut cluster, sequence);
        cluster.restart_node(NodeId(1));
        cluster.wait_until_ready();
    }
    let is_checkpoint = |event: &AuditEvent| matches!(event, AuditEvent::PeerCheckpoint { .. });
    let (logged_count, summarized_count) = count_events(&mut cluster, NodeId(2), is_checkpoint);
    assert_eq!(logged_count + summarized_count, 200);
    assert!(logged_count < 150, "{logged_count}");
}
