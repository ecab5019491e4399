//! Routing, hedging (S5), overload (S6) and dishonest answers (P1, P8).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keymend_sim_network::Link;
use keymend_types::api::{MAX_MESSAGE_BYTES, Operation, RequestError, Response};

use super::fixture::*;
use super::mock::{MockCluster, Reply, get_address, wait_until};
use crate::{Error, ErrorCode, SignatureOutput};
use tokio::time::{Instant, sleep};

pub(super) fn refuse(code: ErrorCode) -> Reply {
    Reply::Refuse(RequestError::new(code, "scripted"))
}

fn assert_signs(output: &SignatureOutput, message: &[u8]) {
    assert_eq!(output.signature, derive_key("group", 1).sign_message(message).0);
}

#[tokio::test(start_paused = true)]
async fn spreads_a_hot_key_over_its_holders_only() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let (arguments, holders) = cluster.build_arguments(1, b"hot");
    let view = client.shared.cluster.get_view();
    let (seed, now) = (Some(arguments.key_id.get_seed()), Instant::now());
    let query = crate::routing::Query { seed, ..Default::default() };
    let select = |_| client.select_route(&view, query, now).unwrap().endpoint.node_id;
    assert_eq!((0..200).map(select).collect::<BTreeSet<_>>(), holders.into());
    assert_signs(&client.sign(arguments).await.unwrap(), b"hot");
}

/// S5
#[tokio::test(start_paused = true)]
async fn hedges_around_paused_holders_and_returns_to_them() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let (arguments, holders) = cluster.build_arguments(1, b"message");
    cluster.shared.set_paused(holders[..4].to_vec());
    for result in join_all((0..20).map(|_| client.sign(arguments.clone()))).await {
        assert_signs(&result.unwrap(), b"message");
    }
    client.get_key(arguments.key_id).await.unwrap();

    cluster.shared.set_paused(Vec::new());
    cluster.shared.log.lock().clear();
    wait_until(async || {
        client.sign(arguments.clone()).await.unwrap();
        cluster.get_log().iter().any(|(node_id, _)| *node_id == holders[0])
    })
    .await;
}

/// S6: every other coordinator is just as late, so a hedge would only prolong the stall.
#[tokio::test(start_paused = true)]
async fn sends_no_hedge_during_a_short_stall_of_all_nodes() {
    for call_count in [1, 100] {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        assert_eq!(client.connect_all().await, []);
        let (arguments, _) = cluster.build_arguments(1, b"message");
        cluster.shared.set_paused((1..=NODE_COUNT).map(crate::NodeId).collect());
        let resume_nodes = async {
            sleep(Duration::from_millis(140)).await;
            cluster.shared.set_paused(Vec::new());
        };
        let calls = join_all((0..call_count).map(|_| client.sign(arguments.clone())));
        assert!(tokio::join!(calls, resume_nodes).0.iter().all(Result::is_ok));
        assert_eq!(cluster.shared.hints.lock().len(), call_count);
    }
}

/// S6: any other node would forward to the same holders.
#[tokio::test(start_paused = true)]
async fn sends_new_calls_to_holders_that_are_briefly_silent() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let (arguments, holders) = cluster.build_arguments(1, b"message");
    cluster.shared.set_paused(holders.to_vec());
    client.probe_holders(arguments.key_id.get_seed(), Duration::ZERO);
    sleep(Duration::from_millis(60)).await;
    let query =
        crate::routing::Query { seed: Some(arguments.key_id.get_seed()), ..Default::default() };
    let route = client.select_route(&client.shared.cluster.get_view(), query, Instant::now());
    assert!(holders.contains(&route.unwrap().endpoint.node_id));
}

/// S5: the calls are sequential, so no in-flight count distinguishes the holders.
#[tokio::test(start_paused = true)]
async fn avoids_two_holders_only_while_they_are_slow() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let (arguments, holders) = cluster.build_arguments(1, b"message");
    let count_attempts = async |link| {
        for holder in &holders[..2] {
            cluster.network.set_link(get_address(*holder), link);
        }
        cluster.shared.log.lock().clear();
        for _ in 0..200 {
            let started = Instant::now();
            client.sign(arguments.clone()).await.unwrap();
            assert!(started.elapsed() < client.latency_target / 2, "{:?}", started.elapsed());
            sleep(Duration::from_millis(20)).await;
        }
        cluster.get_log().iter().filter(|(node_id, _)| holders[..2].contains(node_id)).count()
    };
    assert!(count_attempts(Link::LOCAL).await > 40);
    let attempt_count =
        count_attempts(Link { delay: Duration::from_millis(75), ..Link::LOCAL }).await;
    assert!(attempt_count <= 2, "{attempt_count}");
    assert!(count_attempts(Link::LOCAL).await > 40);
}

/// S5: a node that answers probes but never the request.
#[tokio::test(start_paused = true)]
async fn hedges_around_stalling_holders() {
    let cluster = MockCluster::start().await;
    cluster.set_script(
        |index, _, response| if index < 2 { Reply::Stall } else { Reply::Answer(response) },
    );
    let (arguments, _) = cluster.build_arguments(1, b"message");
    assert_signs(&cluster.create_client().sign(arguments).await.unwrap(), b"message");
}

/// S6: another coordinator would use the same signers.
#[tokio::test(start_paused = true)]
async fn hedges_a_responsive_holder_only_if_another_can_be_faster() {
    for (stopped_count, expected_count) in [(1, 2), (2, 1)] {
        let mut cluster = MockCluster::start().await;
        let (arguments, holders) = cluster.build_arguments(1, b"");
        for holder in &holders[..stopped_count] {
            cluster.stop_node(*holder).await;
        }
        cluster.set_script(|_, _, _| Reply::Stall);
        let client = cluster.create_client().with_timeout(Duration::from_millis(200));
        client.connect_all().await;
        client.sign(arguments).await.unwrap_err();
        assert_eq!(cluster.get_log().len(), expected_count, "{stopped_count} stopped holders");
    }
}

#[tokio::test(start_paused = true)]
async fn reaches_a_key_through_another_node_when_its_holders_refuse_connections() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.create_client();
    client.connect_all().await;
    let (arguments, holders) = cluster.build_arguments(1, b"message");
    for node_id in holders {
        cluster.stop_node(node_id).await;
    }
    assert_signs(&client.sign(arguments).await.unwrap(), b"message");
    assert_eq!(client.connect_all().await, holders);
}

/// P1 and P8
#[tokio::test(start_paused = true)]
async fn never_returns_a_forged_signature() {
    let cluster = MockCluster::start().await;
    let (arguments, _) = cluster.build_arguments(1, b"message");
    let own_key = derive_key("node's own key", 1);
    let honest = cluster.create_client().sign(arguments.clone()).await.unwrap();
    let forgeries = [
        SignatureOutput {
            signature: derive_key("group", 1).sign_message(b"other").0,
            ..honest.clone()
        },
        SignatureOutput { recovery_id: Some(1), ..honest.clone() },
        SignatureOutput {
            signature: own_key.sign_message(b"message").0,
            recovery_id: None,
            descriptor: build_descriptor(&cluster.get_state(), &own_key),
        },
    ];
    for forgery in forgeries {
        let forgery = Response::Signature(Box::new(forgery));
        cluster.set_script(move |index, _, response| {
            Reply::Answer(if index < 4 { forgery.clone() } else { response })
        });
        assert_eq!(cluster.create_client().sign(arguments.clone()).await.unwrap(), honest);
    }
}

#[tokio::test(start_paused = true)]
async fn accepts_a_final_refusal_only_from_three_nodes() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let (arguments, _) = cluster.build_arguments(1, b"message");
    cluster.set_script(|index, _, response| {
        if index < 2 { refuse(ErrorCode::KeyNotFound) } else { Reply::Answer(response) }
    });
    client.sign(arguments.clone()).await.unwrap();

    cluster.set_script(|_, _, _| refuse(ErrorCode::KeyNotFound));
    let error = client.get_key(arguments.key_id).await.unwrap_err();
    assert_eq!(error, Error::Refused(RequestError::new(ErrorCode::KeyNotFound, "scripted")));
    assert!(!error.is_retryable());
}

/// S7: the third holder to answer has missed the client's enrolment, and learns of it later.
#[tokio::test(start_paused = true)]
async fn final_error_has_the_code_that_three_holders_gave() {
    let mut cluster = MockCluster::start().await;
    let (arguments, holders) = cluster.build_arguments(1, b"message");
    for stopped_holders in [&holders[..0], &holders[..2]] {
        for holder in stopped_holders {
            cluster.stop_node(*holder).await;
        }
        cluster.set_script(|index, _, _| {
            refuse(if index == 2 { ErrorCode::Unauthenticated } else { ErrorCode::Frozen })
        });
        let error = cluster.create_client().sign(arguments.clone()).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::Frozen));
    }
}

/// S6
#[tokio::test(start_paused = true)]
async fn reports_an_overload_instead_of_waiting_for_the_timeout() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|_, _, _| refuse(ErrorCode::Overloaded));
    let error = cluster.create_client().sign(cluster.build_arguments(1, b"").0).await.unwrap_err();
    assert!(matches!(&error, Error::Refused(refusal) if refusal.code == ErrorCode::Overloaded));
    assert!(error.is_retryable());
}

/// S6: the nodes refuse every request for one message, and sign the others.
#[tokio::test(start_paused = true)]
async fn refuses_at_once_while_a_sustained_overload_lasts() {
    let cluster = MockCluster::start().await;
    let (excess, _) = cluster.build_arguments(1, b"excess");
    let refused_operation = Operation::Sign(excess.clone());
    cluster.set_script(move |_, request, response| {
        match request.item.operation == refused_operation {
            true => refuse(ErrorCode::Overloaded),
            false => Reply::Answer(response),
        }
    });
    let client = cluster.create_client().with_timeout(Duration::from_secs(4));
    // Returns the time until the refusal, and the deadline of the first attempt.
    let measure_refusal = async |client: &crate::Client, concurrent_count| {
        let (started, hint_count) = (Instant::now(), cluster.shared.hints.lock().len());
        let refusal = async {
            let error = client.sign(excess.clone()).await.unwrap_err();
            assert_eq!(error.get_code(), Some(ErrorCode::Overloaded));
            started.elapsed()
        };
        let other_calls = async {
            for _ in 0..concurrent_count {
                sleep(Duration::from_millis(200)).await;
                client.sign(cluster.build_arguments(2, b"other").0).await.unwrap();
            }
        };
        let (duration, ()) = tokio::join!(refusal, other_calls);
        (duration.as_millis(), cluster.shared.hints.lock()[hint_count].remaining_ms.unwrap())
    };
    assert!(matches!(measure_refusal(&client, 13).await, (2000.., 3750)));
    for _ in 0..20 {
        assert!(matches!(measure_refusal(&client, 1).await, (..100, 250..400)));
    }
    // A longer timeout may outlast the overload.
    let other_client = client.with_timeout(Duration::from_secs(8));
    assert!(matches!(measure_refusal(&other_client, 21).await, (4000.., 7500)));
    sleep(Duration::from_secs(1)).await;
    assert!(matches!(measure_refusal(&client, 0).await, (2000.., 3750)));
}

/// S6: another coordinator needs the paused one too, unless only the client's path to it has failed.
#[tokio::test(start_paused = true)]
async fn hedges_a_needed_holder_only_after_a_long_silence() {
    for (stopped_count, pause_ms, expected) in [(0, 95, true), (2, 95, false), (2, 140, true)] {
        let mut cluster = MockCluster::start().await;
        let (arguments, holders) = cluster.build_arguments(1, b"");
        for holder in &holders[..stopped_count] {
            cluster.stop_node(*holder).await;
        }
        let client = cluster.create_client();
        client.connect_all().await;
        let shared = Arc::downgrade(&cluster.shared);
        cluster.set_script(move |index, _, response| {
            if index > 0 {
                return Reply::Answer(response);
            }
            let shared = shared.upgrade().unwrap();
            shared.set_paused(vec![shared.log.lock()[0].0]);
            Reply::Stall
        });
        let result = tokio::time::timeout(Duration::from_millis(pause_ms), client.sign(arguments));
        assert_eq!(result.await.is_ok(), expected, "{stopped_count} stopped, {pause_ms} ms");
    }
}

/// S6: another node would forward to the same 3 holders.
#[tokio::test(start_paused = true)]
async fn retries_an_overloaded_key_only_at_its_holders() {
    let mut cluster = MockCluster::start().await;
    let (arguments, holders) = cluster.build_arguments(1, b"");
    for holder in &holders[..2] {
        cluster.stop_node(*holder).await;
    }
    cluster.set_script(|index, _, response| {
        if index < 12 { refuse(ErrorCode::Overloaded) } else { Reply::Answer(response) }
    });
    let client = cluster.create_client();
    client.connect_all().await;
    client.sign(arguments).await.unwrap();
    let node_ids = BTreeSet::from_iter(cluster.get_log().into_iter().map(|(node_id, _)| node_id));
    assert_eq!(node_ids, holders[2..].iter().copied().collect());
}

/// S6
#[tokio::test(start_paused = true)]
async fn waits_for_retry_after_ms_up_to_a_limit() {
    for (retry_after_ms, expected_ms) in [(0, 300..330), (450, 450..480), (60_000, 500..530)] {
        let cluster = MockCluster::start().await;
        cluster.set_script(move |index, _, response| {
            let refusal = RequestError::new(ErrorCode::Overloaded, "scripted");
            let refusal = refusal.with_retry_after(Duration::from_millis(retry_after_ms));
            if index < 3 { Reply::Refuse(refusal) } else { Reply::Answer(response) }
        });
        let client = cluster.create_client();
        assert_eq!(client.connect_all().await, []);
        let started = Instant::now();
        client.sign(cluster.build_arguments(1, b"").0).await.unwrap();
        assert!(expected_ms.contains(&started.elapsed().as_millis()), "{:?}", started.elapsed());
    }
}

/// S6
#[tokio::test(start_paused = true)]
async fn waits_for_a_short_overload_to_end() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|index, _, response| {
        if index < 9 { refuse(ErrorCode::Overloaded) } else { Reply::Answer(response) }
    });
    let output = cluster.create_client().sign(cluster.build_arguments(1, b"burst").0).await;
    assert_signs(&output.unwrap(), b"burst");
}

/// S6
#[tokio::test(start_paused = true)]
async fn batch_outlasts_an_overload() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|index, _, response| {
        if index < 900 { refuse(ErrorCode::Overloaded) } else { Reply::Answer(response) }
    });
    let batch = vec![cluster.build_arguments(1, b"burst").0; 300];
    for result in cluster.create_client().sign_batch(batch).await {
        assert_signs(&result.unwrap(), b"burst");
    }
}

/// S5
#[tokio::test(start_paused = true)]
async fn hedge_names_the_silent_node_and_the_age() {
    let cluster = MockCluster::start().await;
    let shared = Arc::downgrade(&cluster.shared);
    cluster.set_script(move |index, _, response| {
        if index > 0 {
            return Reply::Answer(response);
        }
        let shared = shared.upgrade().unwrap();
        shared.set_paused(vec![shared.log.lock()[0].0]);
        Reply::Stall
    });
    // With this target, silence causes a hedge long before slowness does.
    let client = cluster.create_client().with_latency_target(Duration::from_secs(20));
    assert_eq!(client.connect_all().await, []);
    client.sign(cluster.build_arguments(1, b"").0).await.unwrap();
    let [first, second, ..] = cluster.shared.hints.lock()[..] else { panic!("there is no hedge") };
    assert_eq!(
        [first.failed_nodes[0], second.failed_nodes[0]],
        [None, Some(cluster.get_log()[0].0)]
    );
    assert!(second.age_ms > first.age_ms && second.remaining_ms < first.remaining_ms);
}

#[tokio::test(start_paused = true)]
async fn ends_at_the_deadline() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|_, _, _| Reply::Stall);
    let timeout = Duration::from_millis(200);
    let client = cluster.create_client().with_timeout(timeout);
    let (arguments, _) = cluster.build_arguments(1, b"");
    let mut results = client.sign_batch(vec![arguments.clone(); 3]).await;
    results.push(client.sign(arguments).await);
    assert_eq!(results, vec![Err(Error::Timeout { timeout, last_error: None }); 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_returns_each_result_at_its_index() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let build = |index: u16| cluster.build_arguments(index as u8, &index.to_be_bytes()).0;
    let mut batch: Vec<_> = (0..600).map(build).collect();
    batch[3].derivation_path = vec![1 << 31];
    batch[4] = cluster.build_arguments(4, &vec![0; MAX_MESSAGE_BYTES + 1]).0;
    batch[5] = cluster.build_arguments(5, b"denied").0;
    cluster.set_script(|_, request, response| match &request.item.operation {
        Operation::Sign(arguments) if arguments.payload.as_bytes() == b"denied" => {
            refuse(ErrorCode::PermissionDenied)
        }
        _ => Reply::Answer(response),
    });
    cluster.shared.set_paused(vec![crate::NodeId(1)]);
    // A spawned call shows that the future is `Send`.
    let results = tokio::spawn(async move { client.sign_batch(batch).await }).await.unwrap();
    assert_eq!(results.len(), 600);
    for (index, result) in (0u16..).zip(results) {
        match index {
            3 | 4 => assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::InvalidRequest)),
            5 => assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::PermissionDenied)),
            _ => assert_signs(&result.unwrap(), &index.to_be_bytes()),
        }
    }
    let log = cluster.get_log();
    let signatures: BTreeSet<_> =
        log.iter().map(|(_, request)| request.authorization.signature).collect();
    assert_eq!(signatures.len(), 3, "one client signature per chunk of 256 items");
}
