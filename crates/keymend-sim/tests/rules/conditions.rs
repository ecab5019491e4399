//! D3: a node that cannot work says so, and its readiness describes only itself.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, NodeFault, Operation};
use keymend_protocol::key::{Stage, VersionId};
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::{AuditEvent, NodeId};
use keymend_sim::{Cluster, Verdict};

use crate::support::*;

fn list_unready_nodes(cluster: &Cluster, node_ids: &[NodeId]) -> Vec<NodeId> {
    let is_unready = |node_id: &NodeId| !cluster.get_node(*node_id).get_status().is_ready;
    node_ids.iter().copied().filter(is_unready).collect()
}

fn list_unhealthy_nodes(cluster: &Cluster) -> Vec<NodeId> {
    let has_problem =
        |id: &NodeId| cluster.get_node(*id).get_status().describe_problems().is_some();
    cluster.list_nodes().into_iter().filter(has_problem).collect()
}

/// Checks that `fault` of `node_id` is the cluster's only problem, and that the node stays ready if it
/// can sign.
#[track_caller]
fn assert_sole_fault(cluster: &Cluster, node_id: NodeId, fault: NodeFault) {
    assert_eq!(list_unhealthy_nodes(cluster), [node_id]);
    let status = cluster.get_node(node_id).get_status();
    let prefix = if fault == NodeFault::WrongClock { "not ready:" } else { "signs, but" };
    assert_eq!(status.describe_problems(), Some(format!("{prefix} {fault}")));
    assert!(!status.is_ready_with_all_peers());
    assert!(!status.can_deal());
}

/// Checks after every event of `duration` that all of `node_ids` are ready.
#[track_caller]
fn assert_continuous_readiness(cluster: &mut Cluster, node_ids: &[NodeId], duration: Duration) {
    let deadline = cluster.get_time() + duration;
    while cluster.step(deadline) {
        assert_eq!(list_unready_nodes(cluster, node_ids), [], "at {:?}", cluster.get_time());
    }
}

#[test]
fn full_disk_is_announced_until_a_probe_succeeds() {
    let (mut cluster, key, key_id, [coordinator, full, ..]) = start_with_key(5);
    cluster.set_disk_full(full, true);
    cluster.refresh_key(coordinator, key_id).unwrap_err();
    cluster.run_for(100 * SECOND);
    assert_sole_fault(&cluster, full, NodeFault::StoreFailing);

    let error = cluster.refresh_key(coordinator, key_id).unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains(&format!("node_id {full} reports a fault")), "{error}");
    cluster.sign_with_key(full, &key).unwrap();

    cluster.set_disk_full(full, false);
    cluster.run_for(2 * SECOND);
    assert_eq!(list_unhealthy_nodes(&cluster), []);
    refresh_and_settle(&mut cluster, key_id);
}

#[test]
fn nodes_stay_ready_while_all_disks_are_stalled() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let timing = keymend_sim::AuditTiming { sync_time: 100 * SECOND, ..Default::default() };
    for holder in holders {
        cluster.set_disk_step_time(holder, 100 * SECOND);
        cluster.set_audit_timing(holder, timing);
    }
    cluster.refresh_key(holders[0], key_id).unwrap_err();
    cluster.sign_with_key(holders[0], &key).unwrap();
    assert_continuous_readiness(&mut cluster, &holders, 5 * SECOND);
    let faults = cluster.get_node(holders[0]).get_status().faults;
    assert_eq!(faults, [NodeFault::StoreStalled, NodeFault::AuditStalled].into());
    cluster.sign_with_key(holders[0], &key).unwrap();
}

/// No other write is due, because the failed creation left nothing on the node.
#[test]
fn node_without_keys_recovers_from_a_full_disk() {
    let mut cluster = Cluster::with_node_count(5);
    cluster.set_disk_full(NodeId(2), true);
    let request = cluster.create_key_request(Scheme::Ed25519);
    cluster.execute_request(NodeId(1), request).unwrap_err();
    cluster.run_for(100 * SECOND);
    assert_sole_fault(&cluster, NodeId(2), NodeFault::StoreFailing);
    cluster.set_disk_full(NodeId(2), false);
    cluster.run_for(2 * SECOND);
    assert_eq!(list_unhealthy_nodes(&cluster), []);
}

#[test]
fn stalled_disk_is_announced_until_its_writes_finish() {
    let (mut cluster, _, key_id, [coordinator, stalled, ..]) = start_with_key(5);
    cluster.set_disk_step_time(stalled, 100 * SECOND);
    cluster.refresh_key(coordinator, key_id).unwrap_err();
    cluster.run_for(4 * SECOND);
    assert_sole_fault(&cluster, stalled, NodeFault::StoreStalled);

    let started_at = cluster.get_time();
    let error = cluster.refresh_key(coordinator, key_id).unwrap_err();
    assert!(cluster.get_time() - started_at < SECOND / 10, "{error}");

    cluster.set_disk_step_time(stalled, SECOND / 1000);
    cluster.run_for(100 * SECOND);
    assert_eq!(list_unhealthy_nodes(&cluster), []);
    refresh_and_settle(&mut cluster, key_id);
}

#[test]
fn node_with_a_stalled_audit_log_signs_only_when_it_is_needed() {
    for stalled_indexes in [[1, 2], [3, 4]] {
        check_signers_with_stalled_audit_logs(stalled_indexes);
    }
}

fn check_signers_with_stalled_audit_logs(stalled_indexes: [usize; 2]) {
    let (mut cluster, key, _, holders @ [coordinator, ..]) = start_with_key(5);
    let stalled = stalled_indexes.map(|index| holders[index]);
    let count_signatures = |cluster: &Cluster| {
        let events = stalled.iter().flat_map(|node_id| cluster.get_audit_events(*node_id));
        events.filter(|event| matches!(event, AuditEvent::Signed { .. })).count()
    };
    cluster.run_for(3 * SECOND);
    for (node_ids, are_used) in [(&stalled[..], false), (&holders[..], true)] {
        for node_id in node_ids {
            cluster.with_node(*node_id, |node| node.set_audit_stalled(true));
        }
        cluster.run_for(SECOND / 10);
        for _ in 0..30 {
            cluster.sign_with_key(coordinator, &key).unwrap();
        }
        assert_eq!(count_signatures(&cluster) > 0, are_used);
    }
}

#[test]
fn wrong_clock_is_announced_and_refuses_no_request_for_good() {
    let (mut cluster, key, _, [skewed, ..]) = start_with_key(5);
    for skew_ms in [45_000, -45_000, 3_600_000] {
        cluster.set_clock_skew(skewed, skew_ms);
        cluster.run_for(3 * SECOND);
        assert_sole_fault(&cluster, skewed, NodeFault::WrongClock);
    }
    assert_eq!(get_error_code(cluster.sign_with_key(skewed, &key)), Some(ErrorCode::Unavailable));
    cluster.set_clock_skew(skewed, 5000);
    cluster.run_for(3 * SECOND);
    assert_eq!(list_unhealthy_nodes(&cluster), []);
}

#[test]
fn client_that_only_one_clock_shows_as_expired_gets_no_final_error() {
    let (mut cluster, key, _, [skewed, other, ..]) = start_with_key(5);
    let public_key = cluster.get_client_key().get_public_key();
    let mut client = cluster.get_cluster_state().get_clients()[&public_key].clone();
    (client.sequence, client.expires_at_ms) =
        (client.sequence + 1, Some(cluster.get_unix_ms() + 10_000));
    cluster.publish_records(vec![keymend_protocol::cluster::Record::Client(client)]);
    cluster.set_clock_skew(skewed, 20_000);
    cluster.run_for(3 * SECOND);
    assert_eq!(get_error_code(cluster.sign_with_key(skewed, &key)), Some(ErrorCode::Unavailable));
    cluster.run_for(8 * SECOND);
    for node_id in [skewed, other] {
        let code = get_error_code(cluster.sign_with_key(node_id, &key));
        assert_eq!(code, Some(ErrorCode::Unauthenticated));
    }
}

#[test]
fn node_can_deal_while_its_clock_is_within_the_tolerance_of_a_request() {
    let (mut cluster, _, _, [skewed, ..]) = start_with_key(5);
    for (skew_ms, expected) in [(15_000, true), (-25_000, true), (45_000, false)] {
        cluster.set_clock_skew(skewed, skew_ms);
        cluster.run_for(3 * SECOND);
        let status = cluster.get_node(skewed).get_status();
        assert!(status.faults.contains(&NodeFault::WrongClock));
        assert_eq!(status.can_deal(), expected, "{skew_ms}");
    }
}

/// The requests arrive before a heartbeat can show the step. The last 3 holders must all sign.
#[test]
fn clock_step_gives_no_final_error_before_the_node_notices_it() {
    for (skew_ms, skewed_count) in [(600_000, 1), (-600_000, 1), (600_000, 2)] {
        let (mut cluster, key, key_id, holders) = start_with_key(5);
        holders[3..].iter().for_each(|holder| cluster.crash_node(*holder));
        cluster.run_for(3 * SECOND);
        holders[..skewed_count].iter().for_each(|holder| cluster.set_clock_skew(*holder, skew_ms));
        let errors = [
            cluster.get_key(holders[0], key_id).unwrap_err(),
            cluster.sign_with_key(holders[0], &key).unwrap_err(),
            cluster.sign_with_key(holders[2], &key).unwrap_err(),
        ];
        assert!(errors.iter().all(|error| error.code.is_retryable()), "{errors:?}");
    }
}

#[test]
fn node_that_starts_with_a_wrong_clock_gives_no_final_error() {
    let (mut cluster, _, key_id, [skewed, ..]) = start_with_key(5);
    cluster.set_clock_skew(skewed, 600_000);
    cluster.restart_node(skewed);
    for _ in 0..300 {
        assert_eq!(get_error_code(cluster.get_key(skewed, key_id)), Some(ErrorCode::Unavailable));
        cluster.run_for(SECOND / 100);
    }
}

#[test]
fn two_lying_peers_cannot_make_a_clock_wrong() {
    let (mut cluster, _, _, [first_liar, second_liar, honest, others @ ..]) = start_with_key(5);
    let lies = record_messages(&mut cluster, move |sender, _, message| {
        let Message::Link(LinkMessage::Heartbeat(heartbeat)) = message else { return None };
        [first_liar, second_liar].contains(&sender).then(|| heartbeat.unix_ms = 0)
    });
    assert_continuous_readiness(&mut cluster, &[honest], 5 * SECOND);
    // The liars are now the majority of the live peers, and then all of them.
    for node_id in others {
        cluster.crash_node(node_id);
        assert_continuous_readiness(&mut cluster, &[honest], 5 * SECOND);
    }
    assert!(!lies.borrow().is_empty());
}

#[test]
fn delayed_heartbeats_do_not_make_a_clock_wrong() {
    let (mut cluster, _, _, [distant, others @ ..]) = start_with_key(5);
    for delay_s in 1..=14 {
        others.iter().for_each(|other| cluster.set_link_delay(*other, distant, delay_s * SECOND));
        assert_continuous_readiness(&mut cluster, &[distant], 3 * SECOND);
    }
    assert_continuous_readiness(&mut cluster, &[distant], 20 * SECOND);
}

fn start_with_ecdsa_keys(node_count: u32) -> Cluster {
    let mut cluster = Cluster::with_node_count(node_count);
    (0..4).for_each(|_| drop(cluster.create_key(Scheme::EcdsaSecp256k1)));
    cluster.wait_until_ready();
    cluster.run_for(2 * SECOND);
    cluster
}

#[test]
fn peers_that_start_or_join_leave_a_node_ready() {
    let mut cluster = start_with_ecdsa_keys(7);
    let node_ids = cluster.list_nodes();
    let (restarted, others) = node_ids.split_at(3);
    restarted.iter().for_each(|node_id| cluster.restart_node(*node_id));
    assert_continuous_readiness(&mut cluster, others, 5 * SECOND);

    let added = [(); 5].map(|()| cluster.add_node());
    cluster.run_for(3 * SECOND);
    added[1..].iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.change_layout(&added, &[]);
    assert_continuous_readiness(&mut cluster, others, 10 * SECOND);
}

/// With 2 holders down, the refresh cannot settle and the node cannot hear 3 holders (R6).
#[test]
fn node_that_restarts_during_an_outage_is_ready_if_it_has_its_shares() {
    for is_share_obsolete in [false, true] {
        let (mut cluster, _, key_id, [coordinator, restarted, _, stopped @ ..]) = start_with_key(5);
        let backup = cluster.snapshot_disk(restarted);
        let key = refresh_and_settle(&mut cluster, key_id);
        let request = cluster.create_request(Operation::RefreshKey(key_id));
        drop_messages(&mut cluster, move |_, recipient, message| {
            recipient == restarted && get_step(message).is_some()
        });
        cluster.send_request(coordinator, request);
        cluster.wait_until("the refresh is committed", |cluster| {
            list_versions(cluster, coordinator, key_id).contains(&(3, Stage::Committed))
        });
        cluster.clear_frame_hook();
        stopped.into_iter().for_each(|node_id| cluster.crash_node(node_id));
        if is_share_obsolete {
            cluster.restore_disk(restarted, &backup);
        }
        cluster.restart_node(restarted);
        cluster.run_for(5 * SECOND);
        let status = cluster.get_node(restarted).get_status();
        assert_eq!((status.recovery.is_complete, status.recovery.blocked), (false, 1));
        assert_eq!(status.is_ready, !is_share_obsolete, "{status:?}");
        if !is_share_obsolete {
            cluster.sign_with_key(restarted, &key).unwrap();
            assert_continuous_readiness(&mut cluster, &[coordinator, restarted], 10 * SECOND);
        }
    }
}

#[test]
fn second_process_of_a_peer_leaves_a_node_ready() {
    let mut cluster = start_with_ecdsa_keys(5);
    let node_ids = cluster.list_nodes();
    cluster.start_duplicate_node(node_ids[0]);
    assert_continuous_readiness(&mut cluster, &node_ids[1..], 10 * SECOND);
}

#[test]
fn start_waits_for_setups_with_all_but_two_peers() {
    for (mute_count, is_ready) in [(2, true), (3, false)] {
        let mut cluster = start_with_ecdsa_keys(5);
        drop_messages(&mut cluster, move |sender, _, message| {
            sender.0 <= mute_count && matches!(message, Message::Sign(_))
        });
        cluster.restart_node(NodeId(5));
        cluster.run_for(3 * SECOND);
        let status = cluster.get_node(NodeId(5)).get_status();
        assert_eq!(status.is_ready, is_ready, "mute_count {mute_count}");
        assert!(!status.is_ready_with_all_peers());
    }
}

/// The liars withhold their inventories, deny their shares, or list a version that does not exist.
#[test]
fn two_lying_holders_cannot_hold_up_a_start_or_fail_a_key() {
    for (node_count, lie_index) in
        [5, 9].into_iter().flat_map(|count| [0, 1, 2].map(|index| (count, index)))
    {
        let (mut cluster, key, key_id, holders) = start_with_key(node_count);
        let (restarted, version) = (holders[2], key.record.compute_version_id());
        let invented = vec![(VersionId { number: 9, ..version }, Stage::Settled)];
        cluster.set_frame_hook(move |sender, _, frame| {
            let Message::Reconcile(message) = &mut frame.message else { return Verdict::Deliver };
            match (message, lie_index) {
                _ if !holders[..2].contains(&sender) => {}
                (ReconcileMessage::Summary { digest, may_lack_keys, .. }, _) => {
                    (*digest, *may_lack_keys) = (1, true);
                }
                (ReconcileMessage::Page(page), 1 | 2) => {
                    page.differing_buckets.insert(key_id.0[0]);
                    page.keys =
                        (lie_index == 2).then(|| (key_id, invented.clone())).into_iter().collect();
                }
                _ => return Verdict::Drop,
            }
            Verdict::Deliver
        });
        cluster.restart_node(restarted);
        assert_continuous_readiness(&mut cluster, &holders[3..], 10 * SECOND);
        assert_continuous_readiness(&mut cluster, &holders[2..], 10 * SECOND);
        for holder in &holders[2..] {
            assert!(!cluster.get_node(*holder).is_key_unrecoverable(&key_id));
            cluster.sign_with_key(*holder, &key).unwrap();
        }
    }
}
