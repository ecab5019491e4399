//! P4, S6: the calls that wait while all nodes are down, or a whole zone.

use std::time::Duration;

use futures_util::future::join_all;
use keymend_sim_network::Link;
use keymend_types::api::{ErrorCode, RequestError};
use tokio::time::{Instant, advance, sleep};

use super::fixture::{NODE_COUNT, get_zone};
use super::mock::{MockCluster, Reply, get_address};
use crate::retry_window::MIN_WINDOW_SIZE;
use crate::{Client, NodeId, Result};

/// Starts `call_count` calls while all nodes are down, and restarts them after `outage`. Returns the
/// time from the restart until the last result.
async fn measure_backlog(
    cluster: &mut MockCluster,
    client: &Client,
    call_count: usize,
    outage: Duration,
) -> Result<Duration> {
    assert_eq!(client.connect_all().await, []);
    for node_id in (1..=NODE_COUNT).map(NodeId) {
        cluster.stop_node(node_id).await;
    }
    let calls = Vec::from_iter((0..call_count).map(|index| {
        let (client, (arguments, _)) = (client.clone(), cluster.build_arguments(index as u8, b""));
        tokio::spawn(async move { client.sign(arguments).await })
    }));
    sleep(outage).await;
    for node_id in (1..=NODE_COUNT).map(NodeId) {
        cluster.restart_node(node_id, 1).await;
    }
    let restarted_at = Instant::now();
    join_all(calls).await.into_iter().try_for_each(|result| result.unwrap().map(drop))?;
    Ok(restarted_at.elapsed())
}

/// A fixed window of 64 calls would need 3.9 s.
#[tokio::test(start_paused = true)]
async fn backlog_uses_the_capacity_of_fast_nodes() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.create_client();
    cluster.set_delay(Some(Duration::from_millis(40)));
    let duration = measure_backlog(&mut cluster, &client, 6000, Duration::from_secs(1)).await;
    assert!(*duration.as_ref().unwrap() < Duration::from_millis(1500), "{duration:?}");
    let window = client.shared.pacing.lock().retry_window.clone();
    let permits = Vec::from_iter(std::iter::from_fn(|| window.try_acquire_permit()));
    assert!(permits.len() <= MIN_WINDOW_SIZE + 1, "{} permits remain", permits.len());
}

/// The window stays at 64 calls per 100 ms.
#[tokio::test(start_paused = true)]
async fn backlog_is_paced_beside_slow_nodes() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.create_client();
    cluster.set_delay(Some(Duration::from_millis(120)));
    let duration = measure_backlog(&mut cluster, &client, 2000, Duration::from_secs(1)).await;
    assert!(*duration.as_ref().unwrap() > Duration::from_secs(3), "{duration:?}");
}

/// The calls are older than half of their timeout when the first nodes refuse them.
#[tokio::test(start_paused = true)]
async fn short_overload_after_a_long_outage_fails_no_call() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(10));
    cluster.set_script(|index, _, response| match index < 50 {
        true => Reply::Refuse(RequestError::new(ErrorCode::Overloaded, "scripted")),
        false => Reply::Answer(response),
    });
    measure_backlog(&mut cluster, &client, 100, Duration::from_secs(6)).await.unwrap();
}

fn refuse_request(code: ErrorCode) -> Reply {
    Reply::Refuse(RequestError::new(code, "scripted"))
}

/// The nodes answer with `outage_code` for 5.5 s, and then as `overloaded` for 1 s. An `outage_code`
/// of `overloaded` comes from the 2 holders that are left.
#[tokio::test(start_paused = true)]
async fn short_overload_after_a_partial_outage_fails_no_call() {
    for outage_code in [ErrorCode::Unavailable, ErrorCode::Overloaded] {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client().with_timeout(Duration::from_secs(10));
        assert_eq!(client.connect_all().await, []);
        let (arguments, holders) = cluster.build_arguments(1, b"");
        if outage_code == ErrorCode::Overloaded {
            cluster.shared.set_paused(holders[..3].to_vec());
        }
        let started = Instant::now();
        cluster.set_script(move |_, _, response| match started.elapsed().as_millis() {
            ..5500 => refuse_request(outage_code),
            5500..6500 => refuse_request(ErrorCode::Overloaded),
            _ => Reply::Answer(response),
        });
        let resume_nodes = async {
            sleep(Duration::from_millis(5500)).await;
            cluster.shared.set_paused(Vec::new());
        };
        let calls = join_all((0..100).map(|_| client.sign(arguments.clone())));
        let (results, ()) = tokio::join!(calls, resume_nodes);
        assert_eq!(results.iter().filter(|result| result.is_err()).count(), 0, "{outage_code:?}");
    }
}

/// The nodes refuse for 1 s before an outage of 3 holders, during it, and for 4 s after it.
#[tokio::test(start_paused = true)]
async fn refusals_during_a_partial_outage_shorten_no_later_wait() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(10));
    assert_eq!(client.connect_all().await, []);
    let (arguments, holders) = cluster.build_arguments(1, b"");
    let started = Instant::now();
    cluster.set_script(move |_, _, response| match started.elapsed().as_millis() {
        ..8000 => refuse_request(ErrorCode::Overloaded),
        _ => Reply::Answer(response),
    });
    let pause_holders = async {
        sleep(Duration::from_secs(1)).await;
        cluster.shared.set_paused(holders[..3].to_vec());
        sleep(Duration::from_secs(3)).await;
        cluster.shared.set_paused(Vec::new());
    };
    let calls = join_all((0..100).map(|_| client.sign(arguments.clone())));
    let (results, ()) = tokio::join!(calls, pause_holders);
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), 0);
}

/// S6: the nodes refuse a key with 2 reachable holders as `overloaded`, and sign for another key.
/// That shows a partition of the client only if the other key has no reachable quorum either.
#[tokio::test(start_paused = true)]
async fn overload_is_final_if_keys_sign_without_a_reachable_quorum() {
    for is_partitioned in [true, false] {
        let mut cluster = MockCluster::start().await;
        let client = cluster.create_client().with_timeout(Duration::from_secs(10));
        assert_eq!(client.connect_all().await, []);
        let (refused, holders) = cluster.build_arguments(1, b"");
        let stopped = &holders[..3];
        let mut other_keys = (2..=u8::MAX).map(|byte| cluster.build_arguments(byte, b""));
        let (signed, _) = other_keys
            .find(|(_, others)| stopped.iter().all(|node| others.contains(node)) == is_partitioned)
            .unwrap();
        for node_id in stopped {
            cluster.stop_node(*node_id).await;
        }
        let key_id = refused.key_id;
        cluster.set_script(move |_, request, response| {
            match request.item.operation.get_key_id() == Some(&key_id) {
                true => refuse_request(ErrorCode::Overloaded),
                false => Reply::Answer(response),
            }
        });
        let send_load = async {
            for _ in 0..110 {
                client.sign(signed.clone()).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        };
        let measure_call = async {
            let started = Instant::now();
            (client.sign(refused).await.unwrap_err(), started.elapsed())
        };
        let ((error, duration), ()) = tokio::join!(measure_call, send_load);
        let is_shed = error.get_code() == Some(ErrorCode::Overloaded) && duration.as_secs() < 9;
        assert_eq!(is_shed, is_partitioned, "{error} after {duration:?}");
    }
}

/// The client is paused for 5.5 s after the first refusals.
#[tokio::test(start_paused = true)]
async fn pause_of_the_client_during_an_overload_fails_no_call() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(10));
    assert_eq!(client.connect_all().await, []);
    let started = Instant::now();
    cluster.set_script(move |_, _, response| match started.elapsed().as_millis() {
        ..7000 => refuse_request(ErrorCode::Overloaded),
        _ => Reply::Answer(response),
    });
    let pause_client = async {
        sleep(Duration::from_millis(500)).await;
        advance(Duration::from_millis(5500)).await;
    };
    tokio::join!(client.sign(cluster.build_arguments(1, b"").0), pause_client).0.unwrap();
}

/// After 6 s, the nodes refuse all requests as `overloaded` for 1 s.
#[tokio::test(start_paused = true)]
async fn key_without_a_quorum_fails_no_burst_of_another_key() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(10));
    assert_eq!(client.connect_all().await, []);
    let [unavailable, available] = [1, 2].map(|byte| cluster.build_arguments(byte, b"").0);
    let (started, key_id) = (Instant::now(), unavailable.key_id);
    cluster.set_script(move |_, request, response| {
        if (6000..7000).contains(&started.elapsed().as_millis()) {
            refuse_request(ErrorCode::Overloaded)
        } else if request.item.operation.get_key_id() == Some(&key_id) {
            refuse_request(ErrorCode::Unavailable)
        } else {
            Reply::Answer(response)
        }
    });
    let send_burst = async {
        sleep(Duration::from_millis(5900)).await;
        client.sign(available.clone()).await.unwrap();
        sleep(Duration::from_millis(600)).await;
        join_all((0..100).map(|_| client.sign(available.clone()))).await
    };
    let (_, results) = tokio::join!(client.sign(unavailable), send_burst);
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), 0);
}

/// S5: the nearest holders share a zone, and the retry must not try the second one.
#[tokio::test(start_paused = true)]
async fn one_call_finds_the_failure_of_a_zone() {
    let cluster = MockCluster::start().await;
    let (arguments, holders) = cluster.build_arguments(1, b"");
    let has_pair = |zone: &String| holders.iter().filter(|id| get_zone(**id) == *zone).count() == 2;
    let zone = holders.map(get_zone).into_iter().find(has_pair).unwrap();
    let (near_ids, distant_ids): (Vec<_>, Vec<_>) =
        (1..=NODE_COUNT).map(NodeId).partition(|node_id| get_zone(*node_id) == zone);
    let link = Link { delay: Duration::from_millis(20), ..Link::LOCAL };
    distant_ids.iter().for_each(|node_id| cluster.network.set_link(get_address(*node_id), link));
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    // The nodes answer probes, but reach no other holder.
    cluster.set_script(|index, _, response| match index {
        0 => Reply::Refuse(RequestError::new(ErrorCode::Unavailable, "scripted")),
        _ => Reply::Answer(response),
    });
    client.sign(arguments.clone()).await.unwrap();
    let is_near = cluster.get_log().into_iter().map(|(node_id, _)| near_ids.contains(&node_id));
    assert_eq!(Vec::from_iter(is_near), [true, false]);

    cluster.shared.set_paused(near_ids);
    client.sign(arguments).await.unwrap();
    for seed_byte in 2..20 {
        let started_at = Instant::now();
        client.sign(cluster.build_arguments(seed_byte, b"").0).await.unwrap();
        assert!(started_at.elapsed() < Duration::from_millis(50), "{:?}", started_at.elapsed());
    }
}
