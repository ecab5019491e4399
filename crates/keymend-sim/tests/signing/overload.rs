//! S6: more requests than the nodes can serve, in virtual CPU time.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::{AttemptHint, ErrorCode, MAX_MESSAGE_BYTES, Operation, Payload};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::route::RouteMessage;
use keymend_protocol::sign::{Refusal, SignMessage, VoleMessage};
use keymend_sim::{Cluster, ClusterOptions, create_sign_arguments};

use crate::fixture::{DEADLINE, Fixture, JOB_TIME, get_proposal};

/// Offers `load_factor` times the coordinator's capacity for 2 s.
fn check_overload(scheme: Scheme, job_count: u32, load_factor: u32) {
    let mut fixture = Fixture::with_job_time(scheme, JOB_TIME);
    let capacity = 2 * Duration::from_secs(1).div_duration_f32(job_count * JOB_TIME) as u32;
    let mut handles = Vec::new();
    for _ in 0..capacity * load_factor {
        handles.extend(fixture.start_requests(1));
        fixture.cluster.run_for(job_count * JOB_TIME / load_factor);
    }
    fixture.cluster.run_for(Duration::from_secs(1));
    assert!(fixture.sign_payload() < DEADLINE / 3, "{scheme}: the overload has not ended");
    let (mut signed_count, mut timely_count) = (1, 0);
    for handle in handles {
        match fixture.wait_for_result(handle) {
            (Ok(_), latency) => {
                signed_count += 1;
                timely_count += u32::from(latency < DEADLINE);
            }
            (Err(error), latency) => {
                assert_eq!(error.code, ErrorCode::Overloaded);
                assert!(latency < Duration::from_millis(1050));
            }
        }
    }
    assert!(
        timely_count >= capacity * 9 / 10,
        "{scheme} at {load_factor} times: {timely_count} of {capacity}"
    );
    assert!(signed_count < capacity * load_factor, "{scheme}: the load is no overload");
    assert!(fixture.count_attempts() as u32 <= signed_count * 101 / 100 + 32, "work is wasted");
    fixture.assert_no_open_session();
}

#[test]
fn signs_on_time_at_its_capacity_under_any_load() {
    // The coordinator runs 2 jobs for a FROST signature, and 5 for an ECDSA signature.
    for (scheme, job_count) in [(Scheme::Ed25519, 2), (Scheme::EcdsaSecp256k1, 5)] {
        check_overload(scheme, job_count, 2);
        check_overload(scheme, job_count, 10);
    }
}

#[test]
fn spends_no_work_on_a_request_that_would_miss_its_deadline() {
    let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, JOB_TIME);
    let hint = AttemptHint { remaining_ms: Some(250), ..Default::default() };
    let requests: Vec<_> = (0..300).map(|_| fixture.create_request()).collect();
    let handles: Vec<_> =
        requests.into_iter().map(|request| fixture.start_hinted_request(request, hint)).collect();
    let results: Vec<_> =
        handles.into_iter().map(|handle| fixture.wait_for_result(handle)).collect();
    assert!(results.iter().all(|(_, latency)| latency.as_millis() <= 250));
    let signed_count = results.iter().filter(|(result, _)| result.is_ok()).count();
    assert!(signed_count >= 50 && fixture.count_attempts() <= signed_count + 16, "{signed_count}");
}

/// Signers that answer probes but are slow cause hedges only within the budget.
#[test]
fn limits_hedges_against_slow_signers() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    fixture.set_interceptor(|_, _, message| !matches!(message, SignMessage::FrostShare { .. }));
    fixture.start_requests(60);
    fixture.cluster.run_for(Duration::from_millis(500));
    assert!((61..=60 + 32 + 2).contains(&fixture.count_attempts()), "{}", fixture.count_attempts());
}

/// A client repeats a burst at a second holder.
#[test]
fn refuses_speculative_attempts_beyond_the_window() {
    for (is_speculative, expected_signed_counts) in [(true, 8..20), (false, 40..41)] {
        let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
        let hint = AttemptHint { is_speculative, ..Default::default() };
        let requests: Vec<_> = (0..40).map(|_| fixture.create_request()).collect();
        let handles: Vec<_> = requests
            .into_iter()
            .map(|request| fixture.start_hinted_request(request, hint))
            .collect();
        let is_signed = |handle: &_| {
            let (result, _) = fixture.wait_for_result(*handle);
            result.inspect_err(|error| assert_eq!(error.code, ErrorCode::Overloaded)).is_ok()
        };
        let signed_count = handles.into_iter().filter(is_signed).count();
        assert!(expected_signed_counts.contains(&signed_count), "{is_speculative}: {signed_count}");
    }
}

#[test]
fn bounds_sessions_of_one_coordinator() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.sign_payload();
    let (coordinator, signer, mut start) = fixture.take_first_start();
    for number in 1..=400 {
        get_proposal(&mut start).unwrap().attempt_id.number = number;
        fixture.cluster.inject_message(coordinator, signer, start.clone());
        fixture.cluster.run_for(Duration::from_micros(100));
    }
    fixture.cluster.run_for(Duration::from_millis(1));
    assert_eq!(fixture.cluster.get_node(signer).get_status().open_session_count, 384);
    let is_busy = |(.., message): &(_, _, _)| {
        matches!(message, SignMessage::Refusal { reason: Refusal::Busy, .. })
    };
    assert_eq!(fixture.take_messages().into_iter().filter(is_busy).count(), 400 - 384);
    fixture.assert_no_open_session();
}

/// Most of the requests wait in the queue.
#[test]
fn ends_requests_without_quorum_concurrently() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.set_interceptor(|_, _, _| false);
    for handle in fixture.start_requests(500) {
        let (result, latency) = fixture.wait_for_result(handle);
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        assert!(latency < Duration::from_secs(3));
    }
}

#[test]
fn resumes_waiting_requests_within_window() {
    let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, Duration::from_millis(5));
    fixture.set_interceptor(|_, _, _| false);
    let handles = fixture.start_requests(300);
    fixture.cluster.run_for(Duration::from_millis(800));
    fixture.take_messages();
    fixture.set_interceptor(|_, _, _| true);
    let coordinator = fixture.coordinator;
    let (mut max_session_count, last) = (0, handles[299]);
    fixture.cluster.wait_until("the last request is answered", |cluster| {
        let pending_count =
            handles.iter().filter(|handle| cluster.find_reply(**handle).is_none()).count();
        let session_count = cluster
            .get_node(coordinator)
            .get_status()
            .open_session_count
            .saturating_sub(pending_count);
        max_session_count = max_session_count.max(session_count);
        cluster.find_reply(last).is_some()
    });
    for handle in handles {
        fixture.wait_for_signature(handle);
    }
    // 1.5 windows, besides the first window of attempts and the burst of hedges.
    assert!(max_session_count <= 96 + 64 + 64, "{max_session_count} ECDSA sessions were open");
}

#[test]
fn bounds_queued_requests_of_one_forwarder() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let (coordinator, forwarder) = (fixture.coordinator, fixture.peers[0]);
    fixture.cluster.set_job_time(coordinator, Duration::from_millis(5));
    let request = Box::new(fixture.create_request());
    for route_id in 0..20_000 {
        let request = request.clone();
        fixture.cluster.inject_message(
            forwarder,
            coordinator,
            RouteMessage::Forward { route_id, hint: Default::default(), request },
        );
    }
    fixture.cluster.run_for(Duration::from_millis(1));
    assert_eq!(fixture.cluster.get_node(coordinator).get_status().open_session_count, 8192);
}

#[test]
fn bounds_queued_requests_of_one_client() {
    let mut fixture = Fixture::with_job_time(Scheme::Ed25519, Duration::from_millis(5));
    let request = fixture.create_request();
    for _ in 0..20_000 {
        fixture.cluster.send_request(fixture.coordinator, request.clone());
    }
    fixture.cluster.run_for(Duration::from_millis(1));
    let status = fixture.cluster.get_node(fixture.coordinator).get_status();
    assert_eq!(status.open_session_count, 16_384);
}

#[test]
fn bounds_queued_payload_bytes() {
    let mut fixture = Fixture::with_job_time(Scheme::Ed25519, Duration::from_millis(5));
    let mut arguments = create_sign_arguments(&fixture.key, [1; 32]);
    arguments.payload = Payload::Message(vec![0; MAX_MESSAGE_BYTES].into());
    let request = fixture.cluster.create_request(Operation::Sign(arguments));
    let mut handles: Vec<_> = (0..300).map(|_| fixture.start_request(request.clone())).collect();
    fixture.cluster.run_for(Duration::from_millis(1));
    handles.retain(|handle| fixture.cluster.find_reply(*handle).is_none());
    let byte_count = handles.len() * MAX_MESSAGE_BYTES;
    assert!((16 << 20..=64 << 20).contains(&byte_count), "{byte_count}");
}

#[test]
fn bounds_the_payload_bytes_that_wait_for_silent_holders() {
    let limits = keymend_protocol::Limits { queued_signing_items: 1024, ..Default::default() };
    let options = ClusterOptions { limits, ..Default::default() };
    let mut fixture = Fixture::with_options(Scheme::Ed25519, options);
    fixture.set_interceptor(|_, _, _| false);
    let mut arguments = fixture.create_arguments();
    arguments.payload = Payload::Message(vec![0; MAX_MESSAGE_BYTES].into());
    let request = fixture.cluster.create_request(Operation::Sign(arguments));
    let mut handles: Vec<_> = (0..40).map(|_| fixture.start_request(request.clone())).collect();
    fixture.cluster.run_for(Duration::from_millis(800));
    handles.retain(|handle| fixture.cluster.find_reply(*handle).is_none());
    assert!(
        (1 << 20..=2 << 20).contains(&(handles.len() * MAX_MESSAGE_BYTES)),
        "{}",
        handles.len()
    );
}

/// Slow jobs shrink the window, although the nodes have idle workers.
#[test]
fn smallest_window_carries_the_load_between_distant_zones() {
    assert_eq!(count_refusals_with_slow_jobs(Duration::from_millis(30)), 0);
}

/// Sends 125 requests per second for 8 s. Each job takes 30 ms, whatever the load.
fn count_refusals_with_slow_jobs(link_delay: Duration) -> usize {
    let options = ClusterOptions { link_delay, worker_count: 256, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::EcdsaSecp256k1);
    let holders = key.record.holders;
    cluster.run_for(Duration::from_secs(5));
    holders[3..].iter().for_each(|holder| cluster.crash_node(*holder));
    let mut handles = Vec::new();
    for index in 0..1000 {
        if index == 100 {
            holders[..3]
                .iter()
                .for_each(|holder| cluster.set_job_time(*holder, Duration::from_millis(30)));
        }
        handles.push(cluster.send_sign_request(holders[0], &key));
        cluster.run_for(Duration::from_millis(8));
    }
    handles.into_iter().filter(|handle| cluster.wait_for_reply(*handle).result.is_err()).count()
}

#[test]
fn slow_sessions_on_idle_nodes_cause_no_refusal() {
    assert_eq!(count_refusals_with_slow_jobs(Duration::from_micros(250)), 0);
}

/// The only two other signers answer the coordinator, but not each other.
#[test]
fn stalled_sessions_and_the_requests_behind_them_end() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.keep_three_holders();
    let coordinator = fixture.coordinator;
    fixture.set_interceptor(move |sender, recipient, message| {
        [sender, recipient].contains(&coordinator) || matches!(message, SignMessage::Vole(_))
    });
    for (index, handle) in fixture.start_requests(48).into_iter().enumerate() {
        let (result, latency) = fixture.wait_for_result(handle);
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable, "request {index}");
        assert!(latency <= Duration::from_millis(2010), "{latency:?}");
    }
    fixture.assert_no_open_session();
}

#[test]
fn forged_proposals_consume_a_bounded_number_of_voles() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.sign_payload();
    let (coordinator, signer, mut start) = fixture.take_first_start();
    let proposal = get_proposal(&mut start).unwrap();
    std::sync::Arc::make_mut(&mut proposal.request).authorization.signature.0[0] ^= 1;
    for number in 1..=200 {
        proposal.attempt_id.number = number;
        let message = SignMessage::EcdsaStart { proposal: proposal.clone(), round1: None };
        assert!(fixture.cluster.inject_message(coordinator, signer, message));
        fixture.cluster.run_for(Duration::from_millis(2));
    }
    let is_response = |(_, recipient, message): &(_, _, _)| {
        *recipient == signer && matches!(message, SignMessage::Vole(VoleMessage::Response { .. }))
    };
    let count = fixture.take_messages().into_iter().filter(is_response).count();
    assert!(count < 100, "{count} refills");
    // The only quorum includes the signer, which still accepts valid requests.
    let others = fixture.peers.into_iter().filter(|peer| *peer != signer);
    others.take(2).for_each(|peer| fixture.cluster.crash_node(peer));
    assert!(fixture.sign_payload() < DEADLINE);
}

#[test]
fn replayed_proposals_consume_a_bounded_number_of_voles() {
    let limits = keymend_protocol::Limits { ecdsa_repeats_per_peer: 16, ..Default::default() };
    let options = ClusterOptions { limits, ..Default::default() };
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, options);
    fixture.keep_three_holders();
    let request = fixture.create_request();
    fixture.submit_request(request.clone()).unwrap();
    let (coordinator, signer, mut start) = fixture.take_first_start();
    let proposal = get_proposal(&mut start).unwrap();
    for number in 1..=300 {
        proposal.attempt_id.number = number;
        let message = SignMessage::EcdsaStart { proposal: proposal.clone(), round1: None };
        assert!(fixture.cluster.inject_message(coordinator, signer, message));
        fixture.cluster.run_for(Duration::from_millis(2));
    }
    // Each round 1 message uses one VOLE.
    let uses_vole = |(sender, recipient, message): &(_, _, _)| {
        (*sender, *recipient) == (signer, coordinator)
            && matches!(message, SignMessage::EcdsaRound1 { .. })
    };
    let count = fixture.take_messages().into_iter().filter(uses_vole).count();
    assert!((16..=32).contains(&count), "{count} sessions used VOLEs");
    assert!(fixture.sign_payload() < DEADLINE);
    // A client's repetition waits for the budget.
    fixture.submit_request(request).unwrap();
}

#[test]
fn repeats_of_one_request_delay_no_retry_of_another() {
    let limits = keymend_protocol::Limits { ecdsa_repeats_per_peer: 4, ..Default::default() };
    let options = ClusterOptions { limits, ..Default::default() };
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, options);
    fixture.keep_three_holders();
    let repeated = fixture.create_request();
    for _ in 0..30 {
        fixture.start_request(repeated.clone());
        fixture.cluster.run_for(Duration::from_millis(2));
    }
    fixture.lose_next_start();
    let latency = fixture.sign_payload();
    assert!(latency < DEADLINE, "{latency:?}");
    let error = fixture.submit_request(repeated).unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded);
}

#[test]
fn requests_for_a_lost_key_start_few_attempts() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    // Three holders answer as if they had lost their shares, and their repair has not failed yet.
    let intact_holders = [fixture.coordinator, fixture.peers[0]];
    fixture.set_interceptor(move |sender, _, message| {
        if let SignMessage::EcdsaRound1 { session_id, .. } = message
            && !intact_holders.contains(&sender)
        {
            let reason = Refusal::VersionMissing(Vec::new());
            *message = SignMessage::Refusal { attempt_id: session_id.attempt_id, reason };
        }
        true
    });
    for _ in 0..20 {
        fixture.expect_failure();
    }
    let count = fixture.count_attempts();
    assert!(count < 20, "{count} attempts");
    fixture.set_interceptor(|_, _, _| true);
    fixture.cluster.run_for(Duration::from_secs(1));
    fixture.sign_payload();
}

/// The holders that have lost their shares cannot be repaired before a third one returns.
#[test]
fn retries_for_a_key_with_two_blank_holders_start_few_attempts_until_a_third_returns() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    let [_, absent, blank @ ..] = fixture.peers;
    fixture.cluster.crash_node(absent);
    for node_id in blank {
        fixture.cluster.destroy_node(node_id);
        fixture.cluster.replace_node(node_id);
    }
    fixture.cluster.run_for(Duration::from_secs(2));
    let earlier_count = fixture.count_attempts();
    for _ in 0..20 {
        fixture.expect_failure();
        fixture.cluster.run_for(Duration::from_millis(50));
    }
    let count = fixture.count_attempts() - earlier_count;
    assert!((1..20).contains(&count), "{count} attempts");
    fixture.restart_node(absent);
    assert!(fixture.sign_payload() < DEADLINE);
}

/// Returns a cluster in which only node 1 has spare capacity, and 32 of that node's keys. Each group
/// of holders has only a few of them.
pub fn start_cluster_with_many_groups() -> (Cluster, Vec<CertifiedRecord>) {
    start_many_groups(ClusterOptions::default().link_delay)
}

pub fn start_many_groups(link_delay: Duration) -> (Cluster, Vec<CertifiedRecord>) {
    let options =
        ClusterOptions { node_count: 12, worker_count: 1, link_delay, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let keys = std::iter::repeat_with(|| cluster.create_key(Scheme::EcdsaSecp256k1));
    let keys = keys.filter(|key| key.record.holders.contains(&NodeId(1))).take(32).collect();
    cluster.wait_until_ready();
    cluster.run_for(Duration::from_secs(2));
    (2..=12).for_each(|node_id| cluster.set_job_time(NodeId(node_id), Duration::from_millis(5)));
    (cluster, keys)
}

#[test]
fn batch_over_many_groups_makes_no_single_request_late() {
    let ((mut cluster, keys), coordinator) = (start_cluster_with_many_groups(), NodeId(1));
    let items = (0..=u8::MAX).flat_map(|byte| {
        let keys = keys.iter().cycle().skip(2 * usize::from(byte)).take(2);
        keys.map(move |key| Operation::Sign(create_sign_arguments(key, [byte; 32])))
    });
    let requests = cluster.create_batch(&cluster.get_client_key().clone(), items.collect());
    let mut handles = Vec::new();
    handles.extend(requests.into_iter().map(|request| cluster.send_request(coordinator, request)));
    for key in &keys[..10] {
        let handle = cluster.send_sign_request(coordinator, key);
        let reply = cluster.wait_for_reply(handle);
        assert!(reply.result.is_ok() && reply.latency < DEADLINE / 2, "{:?}", reply.latency);
    }
    assert!(cluster.find_reply(*handles.last().unwrap()).is_none(), "the batch is no overload");
    handles.into_iter().for_each(|handle| assert!(cluster.wait_for_reply(handle).result.is_ok()));
}

/// Each node runs 25 jobs per second, so no session of a full minimum window ends within 2 s.
#[test]
fn keeps_signing_with_far_too_little_cpu() {
    let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, Duration::from_millis(40));
    let Fixture { cluster, key, .. } = &mut fixture;
    let mut handles = Vec::new();
    for holder in key.record.holders.into_iter().cycle().take(1500) {
        handles.push(cluster.send_sign_request(holder, key));
        cluster.run_for(Duration::from_millis(20));
    }
    let results = handles.into_iter().map(|handle| cluster.wait_for_reply(handle).result);
    let signed_count = results.skip(500).filter(Result::is_ok).count();
    // In those 20 s the nodes run 2,500 jobs, and a signature needs about 15 with its refills.
    assert!(signed_count >= 120, "{signed_count} signatures");
}

#[test]
fn session_that_times_out_for_lack_of_cpu_is_overloaded() {
    let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, Duration::from_millis(80));
    for handle in fixture.start_requests(16) {
        assert_eq!(fixture.wait_for_result(handle).0.unwrap_err().code, ErrorCode::Overloaded);
    }
}

/// Fewer requests than the window has slots, so none of them is refused in the queue.
#[test]
fn admitted_request_that_times_out_under_congestion_is_overloaded() {
    let mut fixture = Fixture::with_job_time(Scheme::EcdsaSecp256k1, Duration::from_millis(600));
    for handle in fixture.start_requests(2) {
        let error = fixture.wait_for_result(handle).0.unwrap_err();
        assert!(error.message.contains("found no 3 holders"), "{}", error.message);
        assert_eq!(error.code, ErrorCode::Overloaded);
    }
}

pub fn start_batch(
    fixture: &mut Fixture,
    item_count: usize,
) -> Vec<keymend_protocol::RequestHandle> {
    let arguments = (0..item_count).map(|_| fixture.create_arguments()).collect();
    let requests = fixture.authorize_batch(arguments);
    requests.into_iter().map(|request| fixture.start_request(request)).collect()
}

/// The batch takes longer than the timeout of a request that has left the queue.
#[test]
fn long_batch_survives_a_short_pause_of_a_needed_signer() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    fixture.keep_three_holders();
    let handles = start_batch(&mut fixture, 2048);
    fixture.cluster.set_job_time(fixture.peers[1], Duration::from_millis(2));
    fixture.cluster.pause_node(fixture.peers[0]);
    fixture.cluster.run_for(Duration::from_millis(600));
    fixture.cluster.resume_node(fixture.peers[0]);
    for handle in handles {
        fixture.wait_for_signature(handle);
    }
}

#[test]
fn stalled_batch_item_hedges_ahead_of_the_queue() {
    assert_eq!(count_failures_after_stalls(3), 0);
}

#[test]
fn long_batch_survives_a_cut_between_two_other_zones() {
    let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, Duration::from_millis(20));
    let [first, second, third, fourth] = fixture.peers;
    for (left, right) in [(first, third), (first, fourth), (second, third), (second, fourth)] {
        fixture.cluster.block_direction(left, right);
        fixture.cluster.block_direction(right, left);
    }
    for handle in start_batch(&mut fixture, 1500) {
        fixture.wait_for_signature(handle);
    }
}

#[test]
fn every_stalled_batch_item_reaches_a_working_pair() {
    assert_eq!(count_failures_after_stalls(5), 0);
}

/// Signs a batch whose first 64 items stall in their first `stall_count` attempts.
fn count_failures_after_stalls(stall_count: u32) -> usize {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    let (coordinator, mut stalled_ids) = (fixture.coordinator, std::collections::BTreeSet::new());
    fixture.cluster.set_job_time(coordinator, Duration::from_millis(1));
    fixture.set_interceptor(move |sender, recipient, message| {
        let SignMessage::EcdsaRound1 { session_id, .. } = message else { return true };
        let attempt_id = session_id.attempt_id;
        if stalled_ids.len() < 64 {
            stalled_ids.insert(attempt_id.signing_id);
        }
        [sender, recipient].contains(&coordinator)
            || attempt_id.number >= stall_count
            || !stalled_ids.contains(&attempt_id.signing_id)
    });
    let handles = start_batch(&mut fixture, 500);
    handles.into_iter().filter(|handle| fixture.wait_for_result(*handle).0.is_err()).count()
}

#[test]
fn single_request_survives_a_short_pause_beside_a_long_batch() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    fixture.keep_three_holders();
    start_batch(&mut fixture, 2048);
    fixture.cluster.set_job_time(fixture.peers[1], Duration::from_millis(2));
    fixture.cluster.pause_node(fixture.peers[0]);
    fixture.cluster.run_for(Duration::from_millis(200));
    let handle = start_batch(&mut fixture, 1).remove(0);
    fixture.cluster.run_for(Duration::from_millis(600));
    fixture.cluster.resume_node(fixture.peers[0]);
    fixture.wait_for_signature(handle);
}
