//! T4, D3: signatures wait for the audit volumes of their signers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, NodeFault, Operation};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::message::Message;
use keymend_protocol::sign::SignMessage;
use keymend_protocol::{NodeId, StallPolicy};
use keymend_sim::{AuditTiming, Cluster, ClusterOptions, Verdict, create_sign_arguments};

fn start_with_key(scheme: Scheme, stall_policy: StallPolicy) -> (Cluster, CertifiedRecord) {
    let mut cluster = Cluster::start(ClusterOptions { stall_policy, ..Default::default() });
    let key = cluster.create_key(scheme);
    cluster.wait_until_ready();
    cluster.run_for(Duration::from_secs(5));
    (cluster, key)
}

fn slow_volumes(cluster: &mut Cluster, node_ids: &[u32], [write_ms, sync_ms]: [u64; 2]) {
    let [write_time, sync_time] = [write_ms, sync_ms].map(Duration::from_millis);
    for node_id in node_ids {
        cluster.set_audit_timing(NodeId(*node_id), AuditTiming { write_time, sync_time });
    }
}

/// Signs through node 1, and returns the latency in milliseconds.
fn measure_signing(cluster: &mut Cluster, key: &CertifiedRecord) -> Result<u128, ErrorCode> {
    let handle = cluster.send_sign_request(NodeId(1), key);
    let reply = cluster.wait_for_reply(handle);
    reply.result.map(|_| reply.latency.as_millis()).map_err(|error| error.code)
}

#[test]
fn signature_waits_for_the_sync_of_the_coordinator_and_of_each_other_signer() {
    for scheme in Scheme::ALL {
        for slow_nodes in [&[1][..], &[2, 3, 4, 5]] {
            let (mut cluster, key) = start_with_key(scheme, StallPolicy::Sign);
            slow_volumes(&mut cluster, slow_nodes, [5, 10]);
            let latency_ms = measure_signing(&mut cluster, &key).unwrap();
            assert!((15..20).contains(&latency_ms), "{scheme}, {slow_nodes:?}: {latency_ms} ms");
        }
    }
}

#[test]
fn signature_waits_for_one_sync_if_all_volumes_are_slow() {
    for scheme in Scheme::ALL {
        let (mut cluster, key) = start_with_key(scheme, StallPolicy::Sign);
        slow_volumes(&mut cluster, &[1, 2, 3, 4, 5], [0, 40]);
        let latency_ms = measure_signing(&mut cluster, &key).unwrap();
        assert!((40..45).contains(&latency_ms), "{scheme}: {latency_ms} ms");
    }
}

#[test]
fn five_holders_wait_for_the_three_fastest_volumes() {
    for slow_nodes in [&[1, 2][..], &[2, 3], &[4, 5], &[1, 3, 5]] {
        let (mut cluster, key) = start_with_key(Scheme::EcdsaSecp256k1, StallPolicy::Sign);
        slow_volumes(&mut cluster, slow_nodes, [0, 10]);
        let latencies_ms = [(); 30].map(|()| measure_signing(&mut cluster, &key).unwrap());
        let slow_count = latencies_ms[10..].iter().filter(|latency_ms| **latency_ms >= 10).count();
        let expected = if slow_nodes.len() > 2 { 20..=20 } else { 0..=2 };
        assert!(expected.contains(&slow_count), "{slow_nodes:?}: {latencies_ms:?}");
    }
}

/// Signs through node 1, and returns the latency and the nodes whose logs then have the request.
fn sign_and_list_logs(cluster: &mut Cluster, key: &CertifiedRecord) -> Option<(u128, Vec<u32>)> {
    let request = cluster.create_request(Operation::Sign(create_sign_arguments(key, [1; 32])));
    let request_id = request.item.request_id;
    let handle = cluster.send_request(NodeId(1), request);
    let reply = cluster.wait_for_reply(handle);
    let node_ids = cluster.list_durable_logs(request_id).into_iter().map(|node_id| node_id.0);
    reply.result.ok().map(|_| (reply.latency.as_millis(), node_ids.collect()))
}

/// A lack of CPU looks the same.
#[test]
fn signature_does_not_precede_late_logs() {
    for scheme in Scheme::ALL {
        let (mut cluster, key) = start_with_key(scheme, StallPolicy::Sign);
        slow_volumes(&mut cluster, &[1, 2, 3, 4, 5], [0, 500]);
        let (latency_ms, node_ids) = sign_and_list_logs(&mut cluster, &key).unwrap();
        assert!(
            latency_ms >= 500 && node_ids.len() >= 3,
            "{scheme}: {latency_ms} ms, {node_ids:?}"
        );
    }
}

type CopyCounts = Rc<RefCell<BTreeMap<(NodeId, NodeId, u64), usize>>>;

/// Counts the transmissions of each audit copy to each holder, and drops the first `dropped_count`.
fn count_audit_copies(cluster: &mut Cluster, dropped_count: usize) -> CopyCounts {
    let counts = CopyCounts::default();
    let hook_counts = counts.clone();
    cluster.set_frame_hook(move |sender, recipient, frame| {
        let Message::Sign(SignMessage::AuditCopy { number, .. }) = frame.message else {
            return Verdict::Deliver;
        };
        let mut counts = hook_counts.borrow_mut();
        let count = counts.entry((sender, recipient, number)).or_default();
        *count += 1;
        if *count <= dropped_count { Verdict::Drop } else { Verdict::Deliver }
    });
    counts
}

#[test]
fn slow_volumes_cause_no_retransmission_of_audit_copies() {
    let (mut cluster, key) = start_with_key(Scheme::Ed25519, StallPolicy::Sign);
    slow_volumes(&mut cluster, &[1, 2, 3, 4, 5], [0, 900]);
    let counts = count_audit_copies(&mut cluster, 0);
    measure_signing(&mut cluster, &key).unwrap();
    assert_eq!(counts.borrow().values().max(), Some(&1));
}

/// T4
#[test]
fn audit_copy_that_is_lost_twice_is_logged_before_the_stall_timeout() {
    let (mut cluster, key) = start_with_key(Scheme::Ed25519, StallPolicy::Sign);
    slow_volumes(&mut cluster, &[1], [60_000, 0]);
    count_audit_copies(&mut cluster, 2);
    let (latency_ms, node_ids) = sign_and_list_logs(&mut cluster, &key).unwrap();
    assert!(latency_ms < 3000 && node_ids.len() >= 3, "{latency_ms} ms, {node_ids:?}");
}

#[test]
fn two_stalled_volumes_make_no_signature_late() {
    for scheme in Scheme::ALL {
        for (stalled_nodes, expected) in [([1, 2], [3, 4, 5]), ([2, 3], [1, 4, 5])] {
            let (mut cluster, key) = start_with_key(scheme, StallPolicy::Sign);
            slow_volumes(&mut cluster, &stalled_nodes, [60_000, 0]);
            for _ in 0..5 {
                let (latency_ms, node_ids) = sign_and_list_logs(&mut cluster, &key).unwrap();
                assert!(
                    latency_ms < 300 && node_ids == expected,
                    "{scheme}: {latency_ms} ms, {node_ids:?}"
                );
            }
        }
    }
}

/// P4
#[test]
fn every_working_log_stores_the_event_and_stalled_ones_delay_signing_only_until_their_fault() {
    for scheme in Scheme::ALL {
        for (stalled_count, times_ms) in
            [(3, [0, 60_000]), (4, [60_000, 0]), (5, [60_000, 0]), (5, [0, 60_000])]
        {
            let (mut cluster, key) = start_with_key(scheme, StallPolicy::Sign);
            let (stalled_nodes, working_nodes) = [1, 2, 3, 4, 5].split_at(stalled_count);
            slow_volumes(&mut cluster, stalled_nodes, times_ms);
            slow_volumes(&mut cluster, working_nodes, [0, 20]);
            let (latency_ms, node_ids) = sign_and_list_logs(&mut cluster, &key).unwrap();
            assert!(
                (3000..3500).contains(&latency_ms) && node_ids == working_nodes,
                "{scheme}: {latency_ms} ms, {node_ids:?}"
            );
            let faults = cluster.get_node(NodeId(1)).get_status().faults;
            assert!(faults.contains(&NodeFault::AuditStalled));
            cluster.run_for(Duration::from_secs(2));
            let (latency_ms, node_ids) = sign_and_list_logs(&mut cluster, &key).unwrap();
            assert!(
                latency_ms < 100 && node_ids == working_nodes,
                "{scheme}: {latency_ms} ms, {node_ids:?}"
            );
        }
    }
}

/// P4
#[test]
fn stalled_signers_wait_for_the_log_of_a_holder_that_does_not_sign() {
    let (mut cluster, key) = start_with_key(Scheme::Ed25519, StallPolicy::Sign);
    slow_volumes(&mut cluster, &[1, 2, 3, 4], [60_000, 0]);
    slow_volumes(&mut cluster, &[5], [0, 1000]);
    cluster.set_frame_hook(|_, recipient, frame| match frame.message {
        Message::Sign(SignMessage::AuditCopy { .. }) => Verdict::Deliver,
        Message::Sign(_) if recipient == NodeId(5) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    for _ in 0..3 {
        assert_eq!(sign_and_list_logs(&mut cluster, &key).unwrap().1, [5]);
        cluster.run_for(Duration::from_secs(2));
    }
}

#[test]
fn paused_holders_do_not_stop_a_key_whose_other_logs_are_stalled() {
    let (mut cluster, key) = start_with_key(Scheme::Ed25519, StallPolicy::Sign);
    slow_volumes(&mut cluster, &[1, 2], [0, 60_000]);
    [4, 5].into_iter().for_each(|node_id| cluster.pause_node(NodeId(node_id)));
    assert!((0..3).any(|_| sign_and_list_logs(&mut cluster, &key).is_some()));
    assert_eq!(sign_and_list_logs(&mut cluster, &key).map(|(_, node_ids)| node_ids), Some(vec![3]));
}

/// The restarted holders have no copy to answer.
#[test]
fn signer_waits_again_for_a_holder_that_restarts_after_a_timeout() {
    let (mut cluster, key) = start_with_key(Scheme::Ed25519, StallPolicy::Sign);
    slow_volumes(&mut cluster, &[1, 2, 3], [0, 60_000]);
    assert!(sign_and_list_logs(&mut cluster, &key).is_some());
    cluster.run_for(Duration::from_secs(2));
    [4, 5].into_iter().for_each(|node_id| cluster.pause_node(NodeId(node_id)));
    assert!((0..3).any(|_| sign_and_list_logs(&mut cluster, &key).is_some()));
    cluster.run_for(Duration::from_secs(4));
    [4, 5].into_iter().for_each(|node_id| cluster.crash_node(NodeId(node_id)));
    [4, 5].into_iter().for_each(|node_id| cluster.restart_node(NodeId(node_id)));
    cluster.run_for(Duration::from_secs(6));
    slow_volumes(&mut cluster, &[4, 5], [0, 1200]);
    assert_eq!(sign_and_list_logs(&mut cluster, &key).unwrap().1, [4, 5]);
}

/// The event is then older than the timeout of a stall, although the volume works.
#[test]
fn paused_signer_does_not_sign_ahead_of_its_log() {
    let (mut cluster, key) = start_with_key(Scheme::Ed25519, StallPolicy::Sign);
    [4, 5].into_iter().for_each(|node_id| cluster.crash_node(NodeId(node_id)));
    cluster.run_for(Duration::from_secs(1));
    slow_volumes(&mut cluster, &[1], [0, 5000]);
    let handle = cluster.send_sign_request(NodeId(1), &key);
    cluster.run_for(Duration::from_millis(200));
    cluster.pause_node(NodeId(1));
    cluster.run_for(Duration::from_secs(4));
    cluster.resume_node(NodeId(1));
    assert!(cluster.wait_for_reply(handle).latency >= Duration::from_secs(5));
}

#[test]
fn refusing_nodes_sign_only_with_three_working_volumes() {
    for scheme in Scheme::ALL {
        let (mut cluster, key) = start_with_key(scheme, StallPolicy::Refuse);
        slow_volumes(&mut cluster, &[4, 5], [0, 20_000]);
        assert!(measure_signing(&mut cluster, &key).unwrap() < 300);
        slow_volumes(&mut cluster, &[1], [0, 20_000]);
        assert_eq!(measure_signing(&mut cluster, &key), Err(ErrorCode::Unavailable), "{scheme}");
        slow_volumes(&mut cluster, &[1, 4, 5], [0, 150]);
        cluster.run_for(Duration::from_secs(45));
        assert!(measure_signing(&mut cluster, &key).unwrap() >= 150);
    }
}
