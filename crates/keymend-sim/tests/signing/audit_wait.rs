//! T4, D3: signatures wait for the audit volumes of their signers.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, NodeFault};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::{NodeId, StallPolicy};
use keymend_sim::{AuditTiming, Cluster, ClusterOptions};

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

/// P4
#[test]
fn stalled_volumes_delay_only_the_first_signature_and_are_announced() {
    for scheme in Scheme::ALL {
        for times_ms in [[60_000, 0], [0, 60_000]] {
            let (mut cluster, key) = start_with_key(scheme, StallPolicy::Sign);
            slow_volumes(&mut cluster, &[1, 2, 3, 4, 5], times_ms);
            let latency_ms = measure_signing(&mut cluster, &key).unwrap();
            assert!((100..300).contains(&latency_ms), "{scheme}, {times_ms:?}: {latency_ms} ms");
            // Each holder has now had an event for 100 ms, or gets one.
            for node_id in cluster.list_nodes() {
                cluster.sign_with_key(node_id, &key).unwrap();
            }
            assert!(measure_signing(&mut cluster, &key).unwrap() < 5);
            cluster.run_for(Duration::from_secs(5));
            let mut faults = cluster.get_node(NodeId(1)).get_status().faults.into_iter();
            assert!(faults.any(|fault| fault == NodeFault::AuditStalled));
        }
    }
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
