//! Concurrent single calls that share a client signature.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use keymend_types::api::{Operation, Request};
use tokio::task::JoinSet;

use super::fixture::derive_key;
use super::mock::{MockCluster, Reply, wait_until};
use crate::endpoint::Reservation;
use crate::{Client, Error};

/// Returns a client that has measured a long latency, and has a request in flight to every node.
async fn create_busy_client(cluster: &MockCluster) -> (Client, Vec<Reservation>) {
    // No slowness hedge starts within a test.
    let client = cluster.create_client().with_latency_target(Duration::from_secs(200));
    assert_eq!(client.connect_all().await, []);
    client
        .shared
        .pacing
        .lock()
        .record_duration(tokio::time::Instant::now(), Duration::from_secs(1));
    let view = client.shared.cluster.get_view();
    let reservations = view.endpoints.values().cloned().map(Reservation::new).collect();
    (client, reservations)
}

fn get_payload(request: &Request) -> &[u8] {
    let Operation::Sign(arguments) = &request.item.operation else { panic!("{request:?}") };
    arguments.payload.as_bytes()
}

fn count_signatures(cluster: &MockCluster) -> usize {
    let signatures = cluster.get_log().into_iter().map(|(_, sent)| sent.authorization.signature);
    signatures.collect::<BTreeSet<_>>().len()
}

#[tokio::test(start_paused = true)]
async fn call_is_sent_at_once_if_a_holder_has_no_request_in_flight() {
    let cluster = MockCluster::start().await;
    let (client, reservations) = create_busy_client(&cluster).await;
    drop(reservations);
    client.sign(cluster.build_arguments(1, b"lone").0).await.unwrap();
    assert!(!cluster.shared.hints.lock()[0].is_combined);
}

/// S5
#[tokio::test(start_paused = true)]
async fn stalled_call_delays_no_call_that_shares_its_signature_and_its_node() {
    let cluster = MockCluster::start().await;
    let (client, _reservations) = create_busy_client(&cluster).await;
    cluster.set_script(|_, request, response| match get_payload(request) {
        [0] => Reply::Stall,
        _ => Reply::Answer(response),
    });
    let mut calls = JoinSet::new();
    for byte in 0..20 {
        let (client, arguments) = (client.clone(), cluster.build_arguments(1, &[byte]).0);
        calls.spawn(async move { (byte, client.sign(arguments).await.unwrap()) });
    }
    for _ in 1..20 {
        let (byte, output) = calls.join_next().await.unwrap().unwrap();
        assert_eq!(output.signature, derive_key("group", 1).sign_message(&[byte]).0);
    }
    wait_until(async || cluster.get_log().len() >= 20).await;
    assert_eq!((count_signatures(&cluster), calls.len()), (1, 1));
    assert!(cluster.shared.hints.lock().iter().all(|hint| hint.is_combined));
}

/// S6: nodes would otherwise queue the retry behind single requests, as an item of a batch.
#[tokio::test(start_paused = true)]
async fn retry_of_a_combined_call_has_the_hint_too() {
    let cluster = MockCluster::start().await;
    let (client, _reservations) = create_busy_client(&cluster).await;
    cluster.set_script(|index, _, response| match index {
        0 => super::signing::refuse(crate::ErrorCode::Unavailable),
        _ => Reply::Answer(response),
    });
    let calls = [1, 2].map(|byte| client.sign(cluster.build_arguments(byte, &[byte]).0));
    assert!(join_all(calls).await.iter().all(Result::is_ok));
    let hints = cluster.shared.hints.lock();
    assert!(hints.len() >= 3 && hints.iter().all(|hint| hint.is_combined), "{hints:?}");
}

/// T4
#[tokio::test(start_paused = true)]
async fn calls_with_different_timeouts_keep_their_own_deadline_and_expiry() {
    let cluster = MockCluster::start().await;
    let (client, _reservations) = create_busy_client(&cluster).await;
    cluster.set_script(|_, request, response| match get_payload(request) {
        b"short" => Reply::Stall,
        _ => Reply::Answer(response),
    });
    let timeout = Duration::from_secs(2);
    let short_client = client.with_timeout(timeout);
    let (long_result, short_result) = tokio::join!(
        client.sign(cluster.build_arguments(1, b"long").0),
        short_client.sign(cluster.build_arguments(1, b"short").0),
    );
    long_result.unwrap();
    assert_eq!(short_result, Err(Error::Timeout { timeout, last_error: None }));
    let log = cluster.get_log();
    let [short_expiry, long_expiry] = [&b"short"[..], b"long"].map(|payload| {
        let (_, request) = log.iter().find(|(_, sent)| get_payload(sent) == payload).unwrap();
        request.authorization.expires_at_ms
    });
    assert!(short_expiry + 10_000 < long_expiry, "{short_expiry} and {long_expiry}");
}

#[tokio::test(start_paused = true)]
async fn call_that_is_cancelled_while_it_waits_is_never_signed() {
    let cluster = MockCluster::start().await;
    let (client, _reservations) = create_busy_client(&cluster).await;
    let cancelled = client.sign(cluster.build_arguments(1, b"cancelled").0);
    assert!(futures_util::FutureExt::now_or_never(cancelled).is_none());
    client.sign(cluster.build_arguments(1, b"kept").0).await.unwrap();
    for (_, request) in cluster.get_log() {
        assert_eq!((get_payload(&request), request.proof.len()), (&b"kept"[..], 0));
    }
}
