//! Calls end, and succeed where they can: on slow links, with a stalled node, and across runtimes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use keymend_types::KeyId;
use keymend_types::api::Response;
use keymend_types::cluster::KeyStatus;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Runtime};

use super::fixture::*;
use super::mock::{MockCluster, Reply, get_address, wait_until};
use crate::{EffectiveStatus, Environment, NodeId};

/// Gives each node the address of a proxy that delivers at most 200 KB/s on each connection.
async fn throttle_responses(cluster: &MockCluster) {
    limit_response_rate(cluster, 2000, Duration::from_millis(10)).await;
}

/// Delivers `chunk_bytes` per `interval` on each connection.
async fn limit_response_rate(cluster: &MockCluster, chunk_bytes: usize, interval: Duration) {
    limit_rate(cluster, chunk_bytes, interval, false).await;
}

/// Limits the requests if `is_upload`, and else the responses. Returns the count of their bytes.
async fn limit_rate(
    cluster: &MockCluster,
    chunk_bytes: usize,
    interval: Duration,
    is_upload: bool,
) -> Arc<AtomicUsize> {
    let total_bytes = Arc::new(AtomicUsize::new(0));
    let mut addresses = Vec::new();
    for target in (1..=NODE_COUNT).map(NodeId).map(get_address) {
        let address = SocketAddr::new(target.ip(), target.port() + 1);
        let mut listener = cluster.network.bind_listener(address);
        addresses.push(address.to_string());
        let (network, total_bytes) = (cluster.network.clone(), total_bytes.clone());
        tokio::spawn(async move {
            while let Some(socket) = listener.accept_socket().await {
                let mut sockets = [Box::new(socket), network.connect_socket(target).await.unwrap()];
                sockets.rotate_left(is_upload.into());
                let [(mut requests, mut client), (mut responses, mut node)] =
                    sockets.map(tokio::io::split);
                let total_bytes = total_bytes.clone();
                tokio::spawn(async move {
                    let _ = tokio::io::copy(&mut requests, &mut node).await;
                    node.shutdown().await
                });
                tokio::spawn(async move {
                    let mut buffer = vec![0; chunk_bytes];
                    while let Ok(length @ 1..) = responses.read(&mut buffer).await {
                        tokio::time::sleep(interval).await;
                        total_bytes.fetch_add(length, Ordering::Relaxed);
                        if client.write_all(&buffer[..length]).await.is_err() {
                            break;
                        }
                    }
                    client.shutdown().await
                });
            }
        });
    }
    *cluster.shared.state.lock() = build_state(&addresses);
    total_bytes
}

/// S5: hedges would share the client's link with the first upload. Hex doubles the length.
#[tokio::test(start_paused = true)]
async fn large_message_on_a_slow_link_is_uploaded_once() {
    static MESSAGE: [u8; 256 << 10] = [7; 256 << 10];
    let cluster = MockCluster::start().await;
    let total_bytes = limit_rate(&cluster, 8000, Duration::from_millis(10), true).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    client.sign(cluster.build_arguments(1, &MESSAGE).0).await.unwrap();
    assert!(total_bytes.load(Ordering::Relaxed) < 3 * MESSAGE.len(), "{total_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn page_on_a_slow_link_is_not_interrupted() {
    let cluster = MockCluster::start().await;
    throttle_responses(&cluster).await;
    let page = cluster.create_client().list_keys(None, Bytes::new(), 255).await.unwrap();
    assert_eq!(page.keys.len(), 255);
    let node_ids = Vec::from_iter(cluster.get_log().into_iter().map(|(node_id, _)| node_id));
    let distinct_ids = std::collections::BTreeSet::from_iter(&node_ids);
    assert_eq!(distinct_ids.len(), node_ids.len(), "a page was requested again: {node_ids:?}");
}

#[tokio::test(start_paused = true)]
async fn no_further_page_is_requested_while_five_arrive() {
    let cluster = MockCluster::start().await;
    limit_response_rate(&cluster, 2000, Duration::from_millis(30)).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let (view, started_at) = (client.shared.cluster.get_view(), tokio::time::Instant::now());
    // Until its page starts to arrive, a node can also be replaced as silent.
    let count_requests = async {
        wait_until(async || {
            view.endpoints.values().filter(|node| node.has_received_since(started_at)).count() >= 5
        })
        .await;
        cluster.get_log().len()
    };
    let (page, request_count) =
        tokio::join!(client.list_keys(None, Bytes::new(), 255), count_requests);
    assert_eq!(page.unwrap().keys.len(), 255);
    assert_eq!(cluster.get_log().len(), request_count);
}

#[tokio::test(start_paused = true)]
async fn slow_pages_are_requested_from_at_most_five_nodes() {
    let cluster = MockCluster::start().await;
    limit_response_rate(&cluster, 2000, Duration::from_millis(30)).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    assert_eq!(client.list_keys(None, Bytes::new(), 255).await.unwrap().keys.len(), 255);
    let request_count = cluster.get_log().len();
    assert!(request_count <= 5, "{request_count} requests");
}

/// The first merge waits for a state download, which outlasts the delay of a hedge.
#[tokio::test(start_paused = true)]
async fn node_is_not_replaced_while_its_page_waits_for_a_merge() {
    let cluster = MockCluster::start().await;
    throttle_responses(&cluster).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    disable_many_keys(&cluster);
    cluster.set_script(|index, _, mut response| {
        if let Response::KeyPage(page) = &mut response {
            page.keys[index % 3].status = EffectiveStatus::Disabled;
        }
        Reply::Answer(response)
    });
    let started_at = tokio::time::Instant::now();
    client.list_keys(None, Bytes::new(), 3).await.unwrap();
    assert!(started_at.elapsed() > Duration::from_secs(2));
    assert_eq!(cluster.get_log().len(), 3);
}

/// The answer to a probe waits behind the page, whose first TLS record takes 800 ms.
#[tokio::test(start_paused = true)]
async fn connection_stays_open_while_a_tls_record_arrives() {
    let cluster = MockCluster::start().await;
    limit_response_rate(&cluster, 200, Duration::from_millis(10)).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    assert_eq!(client.list_keys(None, Bytes::new(), 20).await.unwrap().keys.len(), 20);
    let request_count = cluster.get_log().len();
    assert!(request_count <= 5, "{request_count} requests");
}

/// No node counts as unreachable within 400 ms.
#[tokio::test(start_paused = true)]
async fn page_is_first_requested_from_three_nodes() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|_, _, _| Reply::Stall);
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let client = client.with_timeout(Duration::from_millis(350));
    client.list_keys(None, Bytes::new(), 1).await.unwrap_err();
    assert!(cluster.get_log().len() <= 3);
}

fn disable_many_keys(cluster: &MockCluster) {
    let state = cluster.get_state();
    let build_record = |index: u16| {
        let key_id = KeyId(index.to_le_bytes().repeat(20).try_into().unwrap());
        state.propose_key_status(key_id, KeyStatus::Disabled)
    };
    let change = approve_records(state.get_cluster_id(), (0..3000).map(build_record).collect());
    assert_eq!(cluster.shared.state.lock().merge_changes(&[change]).refused, []);
}

#[tokio::test(start_paused = true)]
async fn creation_downloads_a_large_state_once() {
    let cluster = MockCluster::start().await;
    limit_response_rate(&cluster, 2000, Duration::from_millis(10)).await;
    let client = cluster.create_client();
    disable_many_keys(&cluster);
    assert_eq!(client.connect_all().await, []);
    client.create_key(get_namespace(), crate::Scheme::Ed25519).await.unwrap();
    let requests = cluster.shared.state_requests.lock().clone();
    // Of the 3 nodes that confirm the status, 2 are asked after the download.
    assert!(requests.iter().filter(|(_, is_download)| !is_download).count() >= 2, "{requests:?}");
}

#[tokio::test(start_paused = true)]
async fn background_fetch_finishes_on_a_slow_link() {
    let cluster = MockCluster::start().await;
    throttle_responses(&cluster).await;
    let (client, state) = (cluster.create_client(), cluster.get_state());
    disable_many_keys(&cluster);
    client.shared.cluster.request_sync();
    wait_until(async || client.get_cluster_state().get_digest() != state.get_digest()).await;
}

#[tokio::test(start_paused = true)]
async fn state_download_outlasts_a_long_round_trip() {
    let cluster = MockCluster::start().await;
    limit_response_rate(&cluster, 1 << 16, Duration::from_millis(1200)).await;
    let client = cluster.create_client();
    let endpoint = client.shared.cluster.get_endpoint(NodeId(1)).unwrap();
    endpoint.ensure_connected().await.unwrap();
    client.shared.cluster.sync_unless_stalled(&endpoint).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn listing_ends_although_a_node_stalls_after_its_page() {
    let cluster = MockCluster::start().await;
    for (timeout_ms, must_succeed) in [(30_000, true), (500, false)] {
        let shared = cluster.shared.clone();
        cluster.set_script(move |index, _, mut response| {
            if let (0, Response::KeyPage(page)) = (index, &mut response) {
                // The client asks this node for the change that explains the status.
                page.keys[0].status = EffectiveStatus::Destroyed;
                shared.set_paused(vec![shared.log.lock()[0].0]);
            }
            Reply::Answer(response)
        });
        let client = cluster.create_client().with_timeout(Duration::from_millis(timeout_ms));
        let listing = client.list_keys(None, Bytes::new(), 1);
        let result = tokio::time::timeout(Duration::from_secs(40), listing).await.unwrap();
        assert!(result.is_ok() || !must_succeed, "{result:?}");
    }
}

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

#[test]
fn probe_restarts_after_the_runtime_of_its_caller_has_ended() {
    let runtime = create_runtime();
    let (mut cluster, node_id) = (runtime.block_on(MockCluster::start()), NodeId(1));
    let options = crate::ClientOptions { sync_interval: Duration::MAX, ..Default::default() };
    let client = runtime.block_on(async { cluster.create_client_with(None, options) });
    runtime.block_on(async {
        client.connect_all().await;
        cluster.stop_node(node_id).await;
    });
    let endpoint = client.shared.cluster.get_endpoint(node_id).unwrap();
    let is_reachable = async || endpoint.confirm_reachable(Duration::ZERO).await;
    assert!(!create_runtime().block_on(is_reachable()));
    runtime.block_on(async {
        cluster.restart_node(node_id, 1).await;
        wait_until(is_reachable).await;
    });
}

#[test]
fn key_scan_continues_after_the_runtime_of_an_earlier_call_has_ended() {
    let runtime = create_runtime();
    let cluster = runtime.block_on(MockCluster::start());
    let mut scan = runtime.block_on(async { cluster.create_client().scan_keys(None).unwrap() });
    create_runtime().block_on(async {
        assert!(futures_util::FutureExt::now_or_never(scan.fetch_page()).is_none());
    });
    let page = runtime
        .block_on(async { tokio::time::timeout(Duration::from_secs(40), scan.fetch_page()).await });
    assert!(!page.unwrap().unwrap().unwrap().is_empty());
}

/// A multi-threaded runtime can poll a call once more after it has cancelled the call's tasks.
#[test]
fn batch_does_not_panic_when_its_runtime_shuts_down() {
    let runtime = create_runtime();
    let cluster = runtime.block_on(MockCluster::start());
    let client = runtime.block_on(async { cluster.create_client() });
    let arguments = (0..2).map(|seed_byte| cluster.build_arguments(seed_byte, b"").0).collect();
    let mut batch = Box::pin(client.sign_batch(arguments));
    let mut is_pending =
        || batch.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending();
    let ending_runtime = create_runtime();
    let handle = ending_runtime.handle().clone();
    let _guard = handle.enter();
    assert!(is_pending());
    ending_runtime.shutdown_background();
    assert!(is_pending());
}

/// Each further request ID can leave a key that the caller never sees.
#[tokio::test(start_paused = true)]
async fn bulk_creation_retries_its_request_id_after_a_long_timeout() {
    let cluster = MockCluster::start().await;
    let first_expiry = std::sync::OnceLock::new();
    cluster.set_script(move |_, request, response| {
        let expiry = request.authorization.expires_at_ms;
        if expiry == *first_expiry.get_or_init(|| expiry) {
            Reply::Stall
        } else {
            Reply::Answer(response)
        }
    });
    let client = cluster.create_client().with_timeout(Duration::from_secs(21));
    let counts = [(crate::Scheme::Ed25519, 1)];
    client
        .create_keys_in_bulk(get_namespace(), &counts, 1, |_| crate::Result::<()>::Ok(()))
        .await
        .unwrap();
    let log = cluster.get_log();
    assert!(log.iter().all(|(_, request)| request.item.request_id == log[0].1.item.request_id));
}

/// S5: the estimate of an upload's duration counts every item of the body.
#[tokio::test(start_paused = true)]
async fn batch_of_large_messages_on_a_slow_link_is_uploaded_once() {
    static MESSAGE: [u8; 16 << 10] = [7; 16 << 10];
    const ITEM_COUNT: usize = 16;
    let cluster = MockCluster::start().await;
    let total_bytes = limit_rate(&cluster, 4000, Duration::from_millis(25), true).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let batch = [(); ITEM_COUNT].map(|()| cluster.build_arguments(1, &MESSAGE).0);
    let are_all_signed = client.sign_batch(batch.into()).await.iter().all(Result::is_ok);
    assert!(
        are_all_signed && total_bytes.load(Ordering::Relaxed) < 3 * ITEM_COUNT * MESSAGE.len(),
        "a batch is hedged during its upload: total_bytes {total_bytes:?}"
    );
}

/// Signs `message` in `call_count` concurrent calls, and returns whether each was uploaded once.
async fn are_calls_uploaded_once(message: &[u8], call_count: usize) -> bool {
    let cluster = MockCluster::start().await;
    let total_bytes = limit_rate(&cluster, 4000, Duration::from_millis(25), true).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let calls = (0..call_count).map(|_| client.sign(cluster.build_arguments(1, message).0));
    futures_util::future::try_join_all(calls).await.is_ok()
        && total_bytes.load(Ordering::Relaxed) < call_count * message.len() * 9 / 4
}

/// S5: the uploads of concurrent calls share the client's link.
#[tokio::test(start_paused = true)]
async fn concurrent_large_messages_on_a_slow_link_are_uploaded_once() {
    assert!(are_calls_uploaded_once(&[7; 16 << 10], 24).await);
}

/// Returns the latency of a message whose first holder falls silent. Its upload's estimate is 8 s.
async fn measure_interrupted_upload(round_trip: Option<Duration>) -> Duration {
    static MESSAGE: [u8; 200_000] = [7; 200_000];
    let cluster = MockCluster::start().await;
    cluster.set_delay(round_trip);
    let shared = cluster.shared.clone();
    cluster.set_script(move |index, _, response| {
        shared.set_paused(vec![shared.log.lock()[0].0]);
        if index == 0 { Reply::Stall } else { Reply::Answer(response) }
    });
    let client = cluster.create_client();
    let started_at = tokio::time::Instant::now();
    client.sign(cluster.build_arguments(1, &MESSAGE).0).await.unwrap();
    started_at.elapsed()
}

/// S5
#[tokio::test(start_paused = true)]
async fn large_message_is_hedged_if_its_holder_falls_silent_on_an_idle_link() {
    let latency = measure_interrupted_upload(None).await;
    assert!(latency < Duration::from_secs(2), "{latency:?}");
}

/// S5: the client has a connection to the paused holders, or has none.
#[tokio::test(start_paused = true)]
async fn large_messages_are_on_time_beside_two_paused_holders() {
    static MESSAGE: [u8; 64 << 10] = [7; 64 << 10];
    let cluster = MockCluster::start().await;
    let (arguments, holders) = cluster.build_arguments(1, &MESSAGE);
    for (is_connected, item_count) in [(false, 1), (true, 1), (false, 3), (true, 3)] {
        let client = cluster.create_client();
        cluster.shared.set_paused(Vec::new());
        if is_connected {
            assert_eq!(client.connect_all().await, []);
        }
        cluster.shared.set_paused(holders[..2].to_vec());
        tokio::time::sleep(Duration::from_millis(100)).await;
        // The penalty makes the paused holders the first choices.
        let view = client.shared.cluster.get_view();
        holders[2..].iter().for_each(|holder| view.endpoints[holder].apply_penalty());
        let started_at = tokio::time::Instant::now();
        let results = client.sign_batch(vec![arguments.clone(); item_count]).await;
        let latency = started_at.elapsed();
        assert!(
            results.iter().all(Result::is_ok) && latency < client.latency_target,
            "is_connected {is_connected}, item_count {item_count}: {latency:?}"
        );
    }
}

/// S5: bodies of up to 8 KiB count as no upload, but together they delay the probes of every holder.
#[tokio::test(start_paused = true)]
async fn concurrent_short_messages_on_a_slow_link_are_uploaded_once() {
    assert!(
        are_calls_uploaded_once(&[7; 4 << 10], 48).await,
        "many short messages are hedged during their upload"
    );
}

/// S5: a long round trip must not look like a link that the upload fills.
#[tokio::test(start_paused = true)]
async fn distant_client_hedges_if_its_holder_falls_silent_during_an_upload() {
    let latency = measure_interrupted_upload(Some(Duration::from_millis(150))).await;
    assert!(
        latency < Duration::from_secs(4),
        "a distant client waits for a silent holder: {latency:?}"
    );
}

/// S5: each connection carries 20 KB/s, so the upload needs 2.5 s.
#[tokio::test(start_paused = true)]
async fn large_message_on_a_very_slow_link_is_uploaded_once() {
    static MESSAGE: [u8; 24 << 10] = [7; 24 << 10];
    let cluster = MockCluster::start().await;
    let total_bytes = limit_rate(&cluster, 200, Duration::from_millis(10), true).await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    let client = client.with_timeout(Duration::from_secs(4));
    let is_signed = client.sign(cluster.build_arguments(1, &MESSAGE).0).await.is_ok();
    assert!(
        is_signed && total_bytes.load(Ordering::Relaxed) < 3 * MESSAGE.len(),
        "a very slow upload is hedged: total_bytes {total_bytes:?}"
    );
}
