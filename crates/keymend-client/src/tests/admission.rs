//! S6: a client whose runtime lacks CPU time.

use std::time::Duration;

use keymend_types::NodeId;
use tokio::task::JoinHandle;
use tokio::time::{Instant, advance, sleep, sleep_until};

use super::fixture::NODE_COUNT;
use super::mock::{MockCluster, Reply};
use crate::{Client, ErrorCode, Result, SignArguments};

const CALL_INTERVAL: Duration = Duration::from_micros(500);
/// The calls of 2 s. An overload has built its backlog within that time.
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
    let call_count = 2 * ONSET_COUNT;
    let [hot, cold] = [1, 2].map(|seed_byte| cluster.build_arguments(seed_byte, b"").0);
    let (start, mut calls, mut charged_count) = (Instant::now(), Vec::new(), 0);
    while calls.len() < call_count {
        let due_count = start.elapsed().div_duration_f64(CALL_INTERVAL) as usize;
        for index in calls.len()..due_count.min(call_count) {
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
#[should_panic(expected = "known issue: all calls of an overloaded client are late")]
async fn burst_beyond_the_cpu_time_leaves_its_capacity_on_time_and_loses_no_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    cluster.set_delay(Some(Duration::from_millis(4)));
    let calls = run_calls(&cluster, &client, 2 * CALL_INTERVAL, Duration::ZERO).await;
    let timely_count = count_timely_calls(&client, &calls[ONSET_COUNT..]);
    assert!(
        timely_count >= ONSET_COUNT * 4 / 10,
        "known issue: all calls of an overloaded client are late; {timely_count} were on time"
    );
    let cold_calls = calls[ONSET_COUNT..].iter().step_by(COLD_CALL_INTERVAL);
    assert!(count_timely_calls(&client, cold_calls.clone()) >= cold_calls.count() * 95 / 100);
    assert!(calls.iter().all(|(result, _)| result.is_ok()));
}

/// In order of arrival, the last call would take 4 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: all calls of an overloaded client are late")]
async fn sustained_lack_of_cpu_time_fails_no_call_that_fits_into_its_timeout() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_millis(4200));
    cluster.set_delay(Some(Duration::from_millis(4)));
    let calls = run_calls(&cluster, &client, 2 * CALL_INTERVAL, Duration::ZERO).await;
    let timely_count = count_timely_calls(&client, &calls);
    assert!(
        timely_count >= calls.len() / 10,
        "known issue: all calls of an overloaded client are late; {timely_count} were on time"
    );
    assert_eq!(calls.iter().filter(|(result, _)| result.is_err()).count(), 0);
}

/// The last call takes over 4 s.
#[tokio::test(start_paused = true)]
async fn sustained_lack_of_cpu_time_refuses_no_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(6));
    cluster.set_delay(Some(Duration::from_millis(4)));
    let calls = run_calls(&cluster, &client, 2 * CALL_INTERVAL, Duration::ZERO).await;
    assert_eq!(calls.iter().filter(|(result, _)| result.is_err()).count(), 0);
}

/// Each row blocks the runtime for 2 ms, so the rows need twice their timeout.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the rows of an overloaded client time out")]
async fn batches_beyond_the_cpu_time_fail_only_as_overloaded() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(2));
    assert_eq!(client.connect_all().await, []);
    cluster.set_delay(Some(Duration::from_millis(4)));
    let start_batch = |seed_byte| {
        let (client, rows) = (client.clone(), vec![cluster.build_arguments(seed_byte, b"").0; 200]);
        tokio::spawn(async move { client.sign_batch(rows).await })
    };
    let (batches, mut charged_count) = (Vec::from_iter((0..10).map(start_batch)), 0);
    while !batches.iter().all(JoinHandle::is_finished) {
        sleep(Duration::from_millis(1)).await;
        let count = cluster.shared.log.lock().len() as u32;
        advance(4 * CALL_INTERVAL * (count - std::mem::replace(&mut charged_count, count))).await;
    }
    let results = futures_util::future::try_join_all(batches).await.unwrap().concat();
    assert!(results.iter().any(Result::is_ok));
    let errors = results.into_iter().filter_map(Result::err);
    let errors =
        Vec::from_iter(errors.filter(|error| error.get_code() != Some(ErrorCode::Overloaded)));
    assert!(errors.iter().all(|error| error.to_string().contains("timeout")), "{errors:?}");
    assert_eq!(errors.len(), 0, "known issue: the rows of an overloaded client time out");
}

/// Blocks the runtime for `pause_ms` after each `interval_ms`, until the task is aborted.
fn spawn_pauses(pause_ms: u64, interval_ms: u64) -> JoinHandle<()> {
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_millis(interval_ms)).await;
            advance(Duration::from_millis(pause_ms)).await;
        }
    })
}

/// Runs the calls of [`run_calls`]. All nodes are paused for `outage` from 0.5 s on.
async fn run_calls_during_outage(
    cluster: &MockCluster,
    client: &Client,
    outage: Duration,
) -> Vec<(Result<()>, Duration)> {
    assert_eq!(client.connect_all().await, []);
    let pause_nodes = async {
        sleep(Duration::from_millis(500)).await;
        cluster.shared.set_paused((1..=NODE_COUNT).map(NodeId).collect());
        sleep(outage).await;
        cluster.shared.set_paused(Vec::new());
    };
    tokio::join!(run_calls(cluster, client, Duration::ZERO, Duration::ZERO), pause_nodes).0
}

#[tokio::test(start_paused = true)]
async fn lag_fails_no_call_during_an_outage_within_the_timeout() {
    for (pause_ms, interval_ms) in [(30, 270), (20, 1)] {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client().with_timeout(Duration::from_secs(10));
        let pauses = spawn_pauses(pause_ms, interval_ms);
        let calls = run_calls_during_outage(&cluster, &client, client.timeout * 6 / 10).await;
        pauses.abort();
        let failure_count = calls.iter().filter(|(result, _)| result.is_err()).count();
        assert_eq!(failure_count, 0, "a pause of {pause_ms} ms");
    }
}

/// Each 10 ms, 12 calls start for keys without a quorum, and 3 for keys with one.
/// Returns how many of the latter are late. The 3 faulty holders are stopped if `stops_holders`.
async fn count_late_calls_beside_unavailable_keys(stops_holders: bool) -> usize {
    let mut cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(4));
    assert_eq!(client.connect_all().await, []);
    let faulty_nodes = cluster.build_arguments(0, b"").1[..3].to_vec();
    let (unavailable_keys, available_keys): (Vec<_>, Vec<_>) = (0..=u8::MAX)
        .map(|seed_byte| cluster.build_arguments(seed_byte, b""))
        .partition(|(_, holders)| faulty_nodes.iter().all(|node_id| holders.contains(node_id)));
    for node_id in faulty_nodes.into_iter().filter(|_| stops_holders) {
        cluster.stop_node(node_id).await;
    }
    let key_ids = Vec::from_iter(unavailable_keys.iter().map(|(arguments, _)| arguments.key_id));
    cluster.set_script(move |_, request, response| {
        match key_ids.contains(request.item.operation.get_key_id().unwrap()) {
            true => Reply::Stall,
            false => Reply::Answer(response),
        }
    });
    let spawn_call = |(arguments, _): &(SignArguments, _)| {
        let (client, arguments, started) = (client.clone(), arguments.clone(), Instant::now());
        tokio::spawn(async move { (client.sign(arguments).await.map(drop), started.elapsed()) })
    };
    let (pauses, start, mut calls) = (spawn_pauses(20, 1), Instant::now(), Vec::new());
    let mut unavailable_calls = unavailable_keys.iter().cycle().map(spawn_call);
    let mut available_calls = available_keys.iter().cycle().map(spawn_call);
    for index in 0..200 {
        sleep_until(start + index * Duration::from_millis(10)).await;
        unavailable_calls.by_ref().take(12).for_each(drop);
        calls.extend(available_calls.by_ref().take(3));
    }
    let calls = futures_util::future::try_join_all(calls).await.unwrap();
    pauses.abort();
    calls.len() - count_timely_calls(&client, &calls)
}

#[tokio::test(start_paused = true)]
async fn keys_with_unreachable_holders_delay_no_other_key_during_a_lag() {
    assert_eq!(count_late_calls_beside_unavailable_keys(true).await, 0);
}

#[tokio::test(start_paused = true)]
async fn stalled_keys_with_reachable_holders_delay_no_other_key_during_a_lag() {
    assert_eq!(count_late_calls_beside_unavailable_keys(false).await, 0);
}

/// With the second pattern, the runtime's lag is permanent.
#[tokio::test(start_paused = true)]
async fn long_round_trip_keeps_its_throughput_after_a_stall() {
    for (pause_ms, interval_ms) in [(30, 70), (15, 1)] {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        cluster.set_delay(Some(Duration::from_millis(200)));
        let pauses = spawn_pauses(pause_ms, interval_ms);
        let calls = run_calls_during_outage(&cluster, &client, Duration::from_millis(400)).await;
        pauses.abort();
        assert!(calls.iter().all(|(result, _)| result.is_ok()), "a pause of {pause_ms} ms");
        let last_calls = &calls[ONSET_COUNT * 3 / 2..];
        let timely_count = count_timely_calls(&client, last_calls);
        assert_eq!(timely_count, last_calls.len(), "a pause of {pause_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn one_fast_call_lowers_no_throughput_during_a_lag() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    client.sign(cluster.build_arguments(1, b"").0).await.unwrap();
    cluster.set_delay(Some(Duration::from_millis(200)));
    let pauses = spawn_pauses(15, 1);
    let calls = run_calls_during_outage(&cluster, &client, Duration::from_millis(400)).await;
    pauses.abort();
    let last_calls = &calls[ONSET_COUNT * 3 / 2..];
    assert_eq!(count_timely_calls(&client, last_calls), last_calls.len());
}

/// The burst exceeds the 8,192 calls that may wait after a node's refusal.
#[tokio::test(start_paused = true)]
async fn large_burst_beside_a_lag_loses_no_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    cluster.set_delay(Some(Duration::from_millis(280)));
    let pauses = spawn_pauses(20, 1);
    let spawn_call = |_| {
        let (client, arguments) = (client.clone(), cluster.build_arguments(1, b"").0);
        tokio::spawn(async move { client.sign(arguments).await.is_err() })
    };
    let mut calls = Vec::from_iter((0..200).map(spawn_call));
    sleep(Duration::from_millis(280)).await;
    calls.extend((0..10_000).map(spawn_call));
    let failures = futures_util::future::try_join_all(calls).await.unwrap();
    pauses.abort();
    assert_eq!(failures.into_iter().filter(|has_failed| *has_failed).count(), 0);
}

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
