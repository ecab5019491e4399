//! P4: signing continues when links between holders fail, or a peer's process changes and returns.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{AttemptHint, ErrorCode};
use keymend_protocol::sign::SignMessage;
use keymend_protocol::{EcdsaMode, NodeId};
use keymend_sim::ClusterOptions;

use crate::fixture::{DEADLINE, Fixture};

/// The peers see the boot IDs of the original, the copy and the original. It sees no change.
#[test]
fn original_coordinates_after_a_copy_has_run() {
    for scheme in [Scheme::Ed25519, Scheme::Bip340, Scheme::EcdsaSecp256k1] {
        let mut fixture = Fixture::new(scheme);
        for handle in fixture.start_requests(200) {
            fixture.wait_for_signature(handle);
        }
        let Fixture { cluster, coordinator, .. } = &mut fixture;
        // The demand decays, so a refill requests only a few nonces.
        cluster.run_for(Duration::from_secs(2));
        let copy = cluster.start_copy(*coordinator, &cluster.snapshot_disk(*coordinator));
        cluster.run_for(Duration::from_secs(2));
        cluster.set_machine_paused(copy, true);
        cluster.run_for(Duration::from_secs(5));
        for _ in 0..10 {
            let latency = fixture.sign_payload();
            assert!(latency <= Duration::from_millis(10), "{scheme}: {latency:?}");
        }
    }
}

/// Only 2 of the 6 pairs of other holders are linked.
#[test]
fn ecdsa_meets_the_deadline_while_two_zones_cannot_reach_each_other() {
    const REQUEST_COUNT: usize = 240;
    for ecdsa_mode in [EcdsaMode::Baseline, EcdsaMode::Compact] {
        let options = ClusterOptions { ecdsa_mode, ..Default::default() };
        let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, options);
        fixture.cluster.run_for(Duration::from_secs(4));
        for first in &fixture.peers[..2] {
            for second in &fixture.peers[2..] {
                fixture.cluster.block_direction(*first, *second);
                fixture.cluster.block_direction(*second, *first);
            }
        }
        let mut handles = Vec::new();
        for _ in 0..REQUEST_COUNT {
            handles.extend(fixture.start_requests(1));
            fixture.cluster.run_for(Duration::from_millis(33));
        }
        let latencies = handles.into_iter().map(|handle| fixture.wait_for_signature(handle));
        let latency = latencies.max().unwrap();
        assert!(latency <= DEADLINE, "{ecdsa_mode:?}: {latency:?}");
        let attempt_count = fixture.count_attempts();
        assert!(attempt_count <= REQUEST_COUNT * 5 / 4, "{ecdsa_mode:?}: {attempt_count} attempts");
    }
}

/// Every response is 10 ms late, so only a hedge that overtakes an attempt shows its cut link.
#[test]
fn busy_signers_that_cannot_reach_each_other_rank_lower() {
    const REQUEST_COUNT: usize = 60;
    let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, Duration::from_millis(10));
    let [first, second, third, fourth] = fixture.peers;
    fixture.set_interceptor(move |sender, recipient, message| {
        let is_cut = [[first, second], [third, fourth]]
            .iter()
            .all(|zone| zone.contains(&sender) || zone.contains(&recipient));
        !is_cut || !matches!(message, SignMessage::EcdsaRound1 { .. })
    });
    for _ in 0..REQUEST_COUNT {
        fixture.sign_payload();
    }
    let attempt_count = fixture.count_attempts();
    assert!(attempt_count <= REQUEST_COUNT * 3 / 2, "{attempt_count} attempts");
}

/// P4
#[test]
fn isolated_coordinator_leaves_time_for_another() {
    for scheme in [Scheme::Bip340, Scheme::EcdsaSecp256k1] {
        let mut fixture = Fixture::with_options(scheme, Default::default());
        fixture.cluster.partition_nodes(&[fixture.coordinator, fixture.peers[0]]);
        let hint = AttemptHint { remaining_ms: Some(1500), ..Default::default() };
        for max_latency_ms in [750, 50] {
            let arguments = (0..200).map(|_| fixture.create_arguments()).collect();
            let requests = fixture.authorize_batch(arguments).into_iter();
            let handles: Vec<_> =
                requests.map(|request| fixture.start_hinted_request(request, hint)).collect();
            for handle in handles {
                let (result, latency) = fixture.wait_for_result(handle);
                assert!(latency.as_millis() < max_latency_ms, "{scheme}: {latency:?}");
                assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
            }
        }
    }
}

/// P4: any other coordinator would need the stalled holder too. A node of its zone still answers.
#[test]
fn stall_of_a_third_holder_is_no_isolation() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let [stalled, first, second] = [2, 3, 4].map(NodeId);
    fixture.coordinator = NodeId(1);
    [first, second].into_iter().for_each(|node_id| fixture.cluster.pause_node(node_id));
    fixture.cluster.pause_node(stalled);
    let (request, hint) = (fixture.create_request(), AttemptHint::default());
    let handle =
        fixture.start_hinted_request(request, AttemptHint { remaining_ms: Some(9000), ..hint });
    fixture.cluster.run_for(Duration::from_millis(250));
    fixture.cluster.resume_node(stalled);
    assert!(fixture.wait_for_signature(handle) <= DEADLINE);
}

/// S5: the coordinator's own links work, so only the refusal of a holder saves it the wait for a hedge.
#[test]
fn five_holders_fall_back_at_once_while_a_link_between_two_is_stalled() {
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, Default::default());
    let Fixture { cluster, key, peers: [first, second, ..], .. } = &mut fixture;
    cluster.run_for(Duration::from_secs(3));
    cluster.block_direction(*first, *second);
    let handle = cluster.send_sign_request(*second, key);
    cluster.wait_for_reply(handle).result.unwrap();
    cluster.run_for(Duration::from_millis(200));
    let latency = fixture.sign_payload();
    assert!(latency <= Duration::from_millis(15), "{latency:?}");
}
