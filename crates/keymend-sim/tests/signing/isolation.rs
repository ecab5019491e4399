//! S6: an overloaded client, key or node makes no other request late.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::{AttemptHint, ErrorCode, Operation};
use keymend_protocol::cluster::Record;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::sign::SignMessage;
use keymend_protocol::{NodeId, RequestHandle};
use keymend_sim::{Cluster, ClusterOptions, create_sign_arguments};
use rand::RngExt;

use crate::fixture::{DEADLINE, Fixture, JOB_TIME};

/// Calls `send_load` each millisecond for 1.5 s, and requires a timely signature for the request
/// that `send_victim` sends every 20 ms.
fn check_victim(
    cluster: &mut Cluster,
    mut send_load: impl FnMut(&mut Cluster),
    mut send_victim: impl FnMut(&mut Cluster) -> RequestHandle,
) {
    let mut handles = Vec::new();
    for elapsed_ms in 0..1500 {
        send_load(cluster);
        handles.extend((elapsed_ms % 20 == 0).then(|| send_victim(cluster)));
        cluster.run_for(Duration::from_millis(1));
    }
    for (index, handle) in handles.into_iter().enumerate() {
        let reply = cluster.wait_for_reply(handle);
        assert!(
            reply.result.is_ok() && reply.latency < DEADLINE,
            "request {index}: {:?}",
            reply.latency
        );
    }
}

fn send_batch(
    cluster: &mut Cluster,
    node_id: NodeId,
    client: &SigningKey,
    key: &CertifiedRecord,
    item_count: usize,
) -> Vec<RequestHandle> {
    let operations = vec![Operation::Sign(create_sign_arguments(key, [1; 32])); item_count];
    let requests = cluster.create_batch(client, operations);
    requests.into_iter().map(|request| cluster.send_request(node_id, request)).collect()
}

pub fn enroll_second_client(cluster: &mut Cluster) -> SigningKey {
    let client = SigningKey::generate(cluster.get_rng());
    let mut record = cluster.get_cluster_state().get_clients().values().next().unwrap().clone();
    record.public_key = client.get_public_key();
    cluster.publish_records(vec![Record::Client(record)]);
    client
}

#[test]
fn serves_a_second_client_of_an_overloaded_key() {
    let Fixture { mut cluster, key, coordinator, .. } =
        Fixture::with_job_time(Scheme::EcdsaSecp256k1, JOB_TIME);
    let victim = enroll_second_client(&mut cluster);
    check_victim(
        &mut cluster,
        |cluster| (0..3).for_each(|_| _ = cluster.send_sign_request(coordinator, &key)),
        |cluster| send_batch(cluster, coordinator, &victim, &key, 2)[1],
    );
}

/// Late sessions leave the node's window, and each group has only a few.
#[test]
fn serves_a_second_client_beside_single_requests_that_overload_many_groups() {
    let (mut cluster, keys) = crate::overload::start_cluster_with_many_groups();
    let (victim, mut load_keys) = (enroll_second_client(&mut cluster), keys.iter().cycle());
    cluster.run_for(Duration::from_millis(100));
    check_victim(
        &mut cluster,
        |cluster| _ = cluster.send_sign_request(NodeId(1), load_keys.next().unwrap()),
        |cluster| {
            let key = &keys[cluster.get_rng().random_range(0..keys.len())];
            send_batch(cluster, NodeId(1), &victim, key, 1)[0]
        },
    );
}

#[test]
fn serves_single_requests_before_batches() {
    let Fixture { mut cluster, key, coordinator, .. } =
        Fixture::with_job_time(Scheme::EcdsaSecp256k1, JOB_TIME);
    let client = cluster.get_client_key().clone();
    check_victim(
        &mut cluster,
        |cluster| drop(send_batch(cluster, coordinator, &client, &key, 4)),
        |cluster| cluster.send_sign_request(coordinator, &key),
    );
}

/// Batches overload the victim's key, and it shares its signature with 40 earlier calls for another.
#[test]
fn serves_a_combined_call_like_a_single_request() {
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, worker_count: 1, ..Default::default() });
    let [hot_key, other_key] = [(); 2].map(|()| cluster.create_key(Scheme::EcdsaSecp256k1));
    cluster.wait_until_ready();
    cluster.run_for(Duration::from_secs(2));
    hot_key.record.holders.iter().for_each(|holder| cluster.set_job_time(*holder, JOB_TIME));
    let (client, coordinator) = (cluster.get_client_key().clone(), hot_key.record.holders[0]);
    let hint = AttemptHint { is_combined: true, ..Default::default() };
    check_victim(
        &mut cluster,
        |cluster| drop(send_batch(cluster, coordinator, &client, &other_key, 4)),
        |cluster| {
            let keys = std::iter::repeat_n(&hot_key, 40).chain([&other_key]);
            let operations = keys.map(|key| Operation::Sign(create_sign_arguments(key, [2; 32])));
            let requests = cluster.create_batch(&client, operations.collect()).into_iter();
            let send_request = |request| cluster.send_hinted_request(coordinator, request, hint);
            requests.map(send_request).collect::<Vec<_>>()[40]
        },
    );
}

/// The bottleneck of the hot key is the coordinator, or 3 of its other holders. A request with
/// `age_ms` 300 arrives late, as after a failed attempt on another node.
#[test]
fn serves_other_keys_beside_an_overloaded_one() {
    for (slow_holders, age_ms) in [(0..1, 0), (2..5, 0), (0..1, 300), (2..5, 300)] {
        let mut cluster =
            Cluster::start(ClusterOptions { node_count: 9, worker_count: 1, ..Default::default() });
        let hot_key = cluster.create_key(Scheme::EcdsaSecp256k1);
        let holders = hot_key.record.holders;
        let has_fast_quorum = |key: &CertifiedRecord| {
            key.record.holders.contains(&holders[0]) && !key.record.holders.contains(&holders[2])
        };
        let mut keys = std::iter::repeat_with(|| cluster.create_key(Scheme::EcdsaSecp256k1));
        let other_key = keys.find(has_fast_quorum).unwrap();
        cluster.wait_until_ready();
        cluster.run_for(Duration::from_secs(2));
        holders[slow_holders].iter().for_each(|holder| cluster.set_job_time(*holder, 3 * JOB_TIME));
        check_victim(
            &mut cluster,
            |cluster| _ = cluster.send_sign_request(holders[0], &hot_key),
            |cluster| {
                let arguments = create_sign_arguments(&other_key, cluster.get_rng().random());
                let request = cluster.create_request(Operation::Sign(arguments));
                let hint = AttemptHint { age_ms, ..Default::default() };
                cluster.send_hinted_request(holders[0], request, hint)
            },
        );
    }
}

/// The batch takes 3 s, which exceeds the wait after which a call without a turn is refused.
#[test]
fn signs_every_item_of_a_long_batch_with_one_attempt() {
    let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, JOB_TIME);
    let client = fixture.cluster.get_client_key().clone();
    for handle in send_batch(&mut fixture.cluster, fixture.coordinator, &client, &fixture.key, 1000)
    {
        fixture.cluster.wait_for_reply(handle).result.unwrap();
    }
    assert!(fixture.count_attempts() <= 1010, "{}", fixture.count_attempts());
}

/// Only 3 holders are up, and one of them has a fifth of the capacity that the load needs.
#[test]
fn refuses_before_any_work_while_a_needed_signer_is_saturated() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    fixture.keep_three_holders();
    fixture.cluster.set_job_time(fixture.peers[0], Duration::from_millis(10));
    let hint = AttemptHint { remaining_ms: Some(10_000), ..Default::default() };
    let mut handles = Vec::new();
    for _ in 0..2000 {
        let request = fixture.create_request();
        handles.push(fixture.start_hinted_request(request, hint));
        fixture.cluster.run_for(Duration::from_millis(2));
    }
    let mut timely_count = 0;
    for handle in handles {
        match fixture.wait_for_result(handle) {
            (Ok(_), latency) => timely_count += usize::from(latency < DEADLINE),
            (Err(error), latency) => {
                assert!(error.code == ErrorCode::Overloaded && latency < DEADLINE, "{latency:?}")
            }
        }
    }
    assert!(timely_count >= 100, "{timely_count}");
}

/// The signer's answers are late for less than the latency target, and no request needs to be.
#[test]
fn refuses_nothing_after_a_short_stall_of_a_needed_signer() {
    let mut fixture = Fixture::with_job_time(Scheme::Ed25519, JOB_TIME);
    fixture.keep_three_holders();
    let hint = AttemptHint { remaining_ms: Some(10_000), ..Default::default() };
    let mut handles = Vec::new();
    for index in 0..400 {
        match index {
            100 => fixture.cluster.pause_node(fixture.peers[0]),
            175 => fixture.cluster.resume_node(fixture.peers[0]),
            _ => {}
        }
        let request = fixture.create_request();
        handles.push(fixture.start_hinted_request(request, hint));
        fixture.cluster.run_for(Duration::from_millis(2));
    }
    assert!(handles.into_iter().all(|handle| fixture.wait_for_signature(handle) < DEADLINE));
}

/// The signer reports one job that waits for 200 ms. A refusal would come later than its signature.
#[test]
fn refuses_nothing_after_one_slow_job_of_a_needed_signer() {
    let mut fixture = Fixture::with_job_time(Scheme::Ed25519, JOB_TIME);
    fixture.keep_three_holders();
    let hint = AttemptHint { remaining_ms: Some(10_000), ..Default::default() };
    let mut handles = Vec::new();
    for index in 0..200 {
        let job_time = if index == 100 { Duration::from_millis(200) } else { JOB_TIME };
        fixture.cluster.set_job_time(fixture.peers[0], job_time);
        let request = fixture.create_request();
        handles.push(fixture.start_hinted_request(request, hint));
        fixture.cluster.run_for(Duration::from_millis(5));
    }
    assert!(handles.into_iter().all(|handle| fixture.wait_for_signature(handle) < DEADLINE));
}

/// R9: two holders have returned without setups, and one of the other three is slow.
#[test]
fn expedites_no_setup_while_three_ready_holders_are_congested() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.set_interceptor(|_, _, message| !matches!(message, SignMessage::Setup { .. }));
    let [first, second, returned @ ..] = fixture.peers;
    returned.into_iter().for_each(|node_id| fixture.restart_node(node_id));
    for node_id in [first, second] {
        fixture.cluster.set_job_time(node_id, Duration::from_millis(12));
    }
    (0..8).for_each(|_| _ = fixture.sign_payload());
    fixture.take_messages();
    fixture.cluster.pause_node(first);
    let mut handles = fixture.start_requests(1);
    fixture.cluster.run_for(Duration::from_millis(70));
    handles.extend(fixture.start_requests(1));
    fixture.cluster.run_for(Duration::from_millis(10));
    fixture.cluster.resume_node(first);
    assert!(handles.into_iter().all(|handle| fixture.wait_for_signature(handle) < DEADLINE));
    let is_urgent =
        |(.., message): &(_, _, _)| matches!(message, SignMessage::Setup { is_urgent: true, .. });
    assert!(!fixture.take_messages().iter().any(is_urgent));
}

/// One key has 2 holders down, `inject_fault` at its other two signers, and 50 requests per second.
/// Returns the highest latency of a key that shares only the coordinator, from 5.5 s on.
fn measure_other_key(inject_fault: fn(&mut Cluster, [NodeId; 2])) -> Duration {
    measure_other_key_with(inject_fault, |_, _, _, _| Vec::new())
}

/// Also calls `run_step` with the step's index, the coordinator and the other key, every 20 ms, and
/// measures the requests that it returns.
fn measure_other_key_with(
    inject_fault: fn(&mut Cluster, [NodeId; 2]),
    run_step: fn(&mut Cluster, u32, NodeId, &CertifiedRecord) -> Vec<RequestHandle>,
) -> Duration {
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 9, worker_count: 1, ..Default::default() });
    let mut keys: Vec<CertifiedRecord> = Vec::new();
    let (stalled, healthy, coordinator, others) = loop {
        let key = cluster.create_key(Scheme::EcdsaSecp256k1);
        if let Some(found) = keys.iter().find_map(|other| {
            let (shared, others): (Vec<_>, Vec<_>) = key
                .record
                .holders
                .into_iter()
                .partition(|holder| other.record.holders.contains(holder));
            (shared.len() == 1).then(|| (key.clone(), other.clone(), shared[0], others))
        }) {
            break found;
        }
        keys.push(key);
    };
    cluster.run_for(Duration::from_secs(5));
    others[2..].iter().for_each(|holder| cluster.crash_node(*holder));
    inject_fault(&mut cluster, [others[0], others[1]]);
    let mut handles = Vec::new();
    for index in 0..500 {
        cluster.send_sign_request(coordinator, &stalled);
        handles.extend(run_step(&mut cluster, index, coordinator, &healthy));
        if index >= 275 && index % 25 == 0 {
            handles.push(cluster.send_sign_request(coordinator, &healthy));
        }
        cluster.run_for(Duration::from_millis(20));
    }
    let replies = handles.into_iter().map(|handle| cluster.wait_for_reply(handle));
    replies.map(|reply| reply.result.map_or(Duration::MAX, |_| reply.latency)).max().unwrap()
}

fn cut_pair(cluster: &mut Cluster, [first, second]: [NodeId; 2]) {
    cluster.block_direction(first, second);
    cluster.block_direction(second, first);
}

fn saturate_pair(cluster: &mut Cluster, signers: [NodeId; 2]) {
    signers.into_iter().for_each(|signer| cluster.set_job_time(signer, Duration::from_millis(80)));
}

#[test]
fn timeouts_of_a_cut_pair_delay_no_other_key() {
    let latency = measure_other_key(cut_pair);
    assert!(latency < DEADLINE, "{latency:?}");
}

#[test]
fn saturated_signers_delay_no_other_key() {
    let latency = measure_other_key(saturate_pair);
    assert!(latency < DEADLINE, "{latency:?}");
}

#[test]
fn signer_that_repeatedly_pauses_delays_no_other_key() {
    let latency = measure_other_key_with(
        |_, _| {},
        |cluster, index, coordinator, key| {
            let is_other = |node_id: &NodeId| !key.record.holders.contains(node_id);
            if index % 80 == 0 {
                let signer = cluster.list_running_nodes().into_iter().find(is_other);
                cluster.pause_node(signer.unwrap());
            } else if index % 80 == 70 {
                cluster.list_nodes().into_iter().for_each(|node_id| cluster.resume_node(node_id));
            }
            vec![cluster.send_sign_request(coordinator, key)]
        },
    );
    assert!(latency < DEADLINE, "{latency:?}");
}

#[test]
fn late_signature_beside_a_cut_pair_delays_no_later_request() {
    let latency = measure_other_key_with(cut_pair, |cluster, index, coordinator, key| {
        let peers = key.record.holders.into_iter().filter(|holder| *holder != coordinator);
        if index == 250 {
            peers.for_each(|peer| cluster.pause_node(peer));
            cluster.send_sign_request(coordinator, key);
        } else if index == 260 {
            peers.for_each(|peer| cluster.resume_node(peer));
        }
        Vec::new()
    });
    assert!(latency < DEADLINE, "{latency:?}");
}

#[test]
fn stalled_pair_delays_no_batch_for_another_key() {
    for inject_fault in [cut_pair, saturate_pair] {
        let latency = measure_other_key_with(inject_fault, |cluster, index, coordinator, key| {
            let client = cluster.get_client_key().clone();
            match index {
                270 | 410 => send_batch(cluster, coordinator, &client, key, 100),
                _ => Vec::new(),
            }
        });
        assert!(latency < DEADLINE, "{latency:?}");
    }
}

/// The other key has 3 live holders too. `set_fault` stalls its signers for 1.2 s, until 5.2 s.
fn interrupt_other_key(
    cluster: &mut Cluster,
    index: u32,
    (coordinator, key): (NodeId, &CertifiedRecord),
    set_fault: fn(&mut Cluster, [NodeId; 2], bool),
) -> Vec<RequestHandle> {
    let peers = Vec::from_iter(key.record.holders.into_iter().filter(|id| *id != coordinator));
    match index {
        0 => peers[2..].iter().for_each(|peer| cluster.crash_node(*peer)),
        200 | 260 => {
            set_fault(cluster, [peers[0], peers[1]], index == 200);
            cluster.send_sign_request(coordinator, key);
        }
        _ => {}
    }
    Vec::new()
}

#[test]
fn key_is_on_time_after_a_pause_beside_saturated_signers() {
    let latency = measure_other_key_with(saturate_pair, |cluster, index, coordinator, key| {
        interrupt_other_key(cluster, index, (coordinator, key), |cluster, pair, is_active| {
            let change_node = if is_active { Cluster::pause_node } else { Cluster::resume_node };
            pair.into_iter().for_each(|peer| change_node(cluster, peer));
        })
    });
    assert!(latency < DEADLINE, "{latency:?}");
}

#[test]
fn key_is_on_time_after_a_cut_beside_saturated_signers() {
    let latency = measure_other_key_with(saturate_pair, |cluster, index, coordinator, key| {
        interrupt_other_key(cluster, index, (coordinator, key), |cluster, pair, is_active| {
            if is_active { cut_pair(cluster, pair) } else { cluster.heal_partitions() }
        })
    });
    assert!(latency < DEADLINE, "{latency:?}");
}

#[test]
fn single_request_is_on_time_beside_batches_on_three_slow_holders() {
    let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, 3 * JOB_TIME);
    fixture.keep_three_holders();
    let Fixture { cluster, key, .. } = &mut fixture;
    let client = cluster.get_client_key().clone();
    for node_id in cluster.list_running_nodes() {
        send_batch(cluster, node_id, &client, key, 400);
    }
    cluster.run_for(Duration::from_secs(2));
    let latency = (0..5).map(|_| fixture.sign_payload()).max().unwrap();
    assert!(latency < DEADLINE, "{latency:?}");
}

#[test]
fn newly_saturated_signers_delay_no_other_key() {
    let latency = measure_other_key_with(saturate_pair, |cluster, index, coordinator, key| {
        Vec::from_iter(
            (index < 200 && index % 10 == 0).then(|| cluster.send_sign_request(coordinator, key)),
        )
    });
    assert!(latency < Duration::from_secs(1), "a request has failed: {latency:?}");
    assert!(latency < DEADLINE, "{latency:?}");
}

mod known_issues {
    use super::*;

    /// The first windows of the batches hold more work than the signers finish within a timeout.
    #[test]
    #[should_panic(expected = "known issue: batches make another client's requests fail")]
    fn second_client_gets_its_signatures_beside_batches_with_far_too_little_cpu() {
        let count_failures = |item_count| {
            let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, 40 * JOB_TIME);
            fixture.keep_three_holders();
            let Fixture { cluster, key, .. } = &mut fixture;
            let bulk_client = enroll_second_client(cluster);
            for node_id in cluster.list_running_nodes() {
                send_batch(cluster, node_id, &bulk_client, key, item_count);
            }
            let mut handles = Vec::new();
            for _ in 0..10 {
                fixture.cluster.run_for(Duration::from_millis(500));
                handles.extend(fixture.start_requests(1));
            }
            handles.into_iter().filter(|handle| fixture.wait_for_result(*handle).0.is_err()).count()
        };
        assert_eq!(count_failures(2), 0);
        assert_eq!(
            count_failures(200),
            0,
            "known issue: batches make another client's requests fail"
        );
    }
}
