//! S6: a client whose runtime lacks CPU time.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_types::api::ErrorCode;
use tokio::time::{Instant, advance, sleep};

use super::mock::MockCluster;
use crate::{Client, Result};

const CALL_INTERVAL: Duration = Duration::from_micros(500);
/// The calls of 2 s. The window applies within that time.
const ONSET_COUNT: usize = 4000;
/// One in this many calls is for another key than the hot one.
const COLD_CALL_INTERVAL: usize = 20;

/// Starts `2 * ONSET_COUNT` calls in an open loop. Each attempt blocks the runtime for `attempt_cost`,
/// and other work blocks it for `pause` after each millisecond.
/// Returns the result of each call, and its latency from the scheduled start.
async fn run_calls(
    cluster: &MockCluster,
    client: &Client,
    attempt_cost: Duration,
    pause: Duration,
) -> Vec<(Result<()>, Duration)> {
    assert_eq!(client.connect_all().await, []);
    let [hot, cold] = [1, 2].map(|seed_byte| cluster.build_arguments(seed_byte, b"").0);
    let (start, mut calls, mut charged_count) = (Instant::now(), Vec::new(), 0);
    while calls.len() < 2 * ONSET_COUNT {
        let due_count = start.elapsed().div_duration_f64(CALL_INTERVAL) as usize;
        for index in calls.len()..due_count.min(2 * ONSET_COUNT) {
            let arguments = if index % COLD_CALL_INTERVAL == 0 { &cold } else { &hot }.clone();
            let (client, scheduled_at) = (client.clone(), start + CALL_INTERVAL * index as u32);
            calls.push(tokio::spawn(async move {
                (client.sign(arguments).await.map(drop), scheduled_at.elapsed())
            }));
        }
        sleep(Duration::from_millis(1)).await;
        let count = cluster.shared.log.lock().len() as u32;
        advance(pause + attempt_cost * (count - std::mem::replace(&mut charged_count, count)))
            .await;
    }
    futures_util::future::try_join_all(calls).await.unwrap()
}

fn count_timely_calls<'a>(
    client: &Client,
    calls: impl IntoIterator<Item = &'a (Result<()>, Duration)>,
) -> usize {
    let is_timely =
        |(result, latency): &&(Result<()>, _)| result.is_ok() && client.latency_target >= *latency;
    calls.into_iter().filter(is_timely).count()
}

/// The runtime has time for half of the calls.
#[tokio::test(start_paused = true)]
async fn burst_beyond_the_cpu_time_leaves_its_capacity_on_time_and_loses_no_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    cluster.set_delay(Some(Duration::from_millis(4)));
    let calls = run_calls(&cluster, &client, 2 * CALL_INTERVAL, Duration::ZERO).await;
    let timely_count = count_timely_calls(&client, &calls[ONSET_COUNT..]);
    assert!(timely_count >= ONSET_COUNT * 4 / 10, "{timely_count} calls were on time");
    let cold_calls = calls[ONSET_COUNT..].iter().step_by(COLD_CALL_INTERVAL);
    assert!(count_timely_calls(&client, cold_calls.clone()) >= cold_calls.count() * 95 / 100);
    assert!(calls.iter().all(|(result, _)| result.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn sustained_lack_of_cpu_time_fails_the_excess_quickly_and_without_an_attempt() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(2));
    cluster.set_delay(Some(Duration::from_millis(4)));
    let calls = run_calls(&cluster, &client, 2 * CALL_INTERVAL, Duration::ZERO).await;
    let errors = calls[ONSET_COUNT * 3 / 2..].iter().filter(|(result, _)| result.is_err());
    assert!(errors.clone().count() >= ONSET_COUNT / 5);
    for (result, latency) in errors {
        assert_eq!(result.as_ref().unwrap_err().get_code(), Some(ErrorCode::Overloaded));
        assert!(*latency < client.latency_target, "{latency:?}");
    }
    let sent_ids =
        BTreeSet::from_iter(cluster.get_log().iter().map(|(_, sent)| sent.item.request_id));
    assert_eq!(sent_ids.len(), calls.iter().filter(|(result, _)| result.is_ok()).count());
}

/// Both latencies exceed that of a full window.
#[tokio::test(start_paused = true)]
async fn neither_a_slow_network_nor_a_lag_alone_limits_the_calls() {
    for (round_trip_ms, pause_ms) in [(285, 0), (130, 20)] {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        cluster.set_delay(Some(Duration::from_millis(round_trip_ms)));
        let calls =
            run_calls(&cluster, &client, Duration::ZERO, Duration::from_millis(pause_ms)).await;
        assert_eq!(count_timely_calls(&client, &calls), calls.len(), "{round_trip_ms} ms");
    }
}
