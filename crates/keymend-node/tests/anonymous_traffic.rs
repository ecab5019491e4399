//! S6: traffic without a valid credential takes nothing from enrolled clients.

#![allow(clippy::unwrap_used, reason = "test support")]

mod support;

use std::time::Duration;

use futures_util::future::join_all;
use keymend_protocol::KeyId;
use keymend_protocol::api::MAX_BATCH_SIZE;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::api::{ApiConnection, SignedBatch};
use support::{TestCluster, wait_until};
use tokio::time::timeout;

/// Half of the node's request timeout, after which a stalled request releases its resources anyway.
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

async fn start_cluster() -> (TestCluster, KeyId) {
    start_limited_cluster(0).await
}

/// Node 1 gets `max_connections`, unless that is 0.
async fn start_limited_cluster(max_connections: usize) -> (TestCluster, KeyId) {
    let mut cluster = TestCluster::new();
    cluster.configure_certificate(1);
    cluster.configs.get_mut(&1).unwrap().max_connections = max_connections.try_into().ok();
    cluster.start_all().await;
    let key_id = cluster.create_keys(1).await[0];
    (cluster, key_id)
}

async fn assert_signs(cluster: &TestCluster, connection: &ApiConnection, key_id: KeyId) {
    assert_eq!(connection.post_batch(&SignedBatch::new(cluster, key_id, 1, 32)).await, ["ok"]);
}

#[tokio::test]
async fn requests_without_a_body_do_not_exclude_clients_or_probes() {
    let (cluster, key_id) = start_cluster().await;
    let forged = SignedBatch::new(&cluster, key_id, 1, 32).invalidate_signature();
    // A proxy's connections have also carried valid requests.
    for is_proxy in [false, true] {
        let mut connections = Vec::new();
        for _ in 0..4 {
            let connection = ApiConnection::open(&cluster, 1).await;
            if is_proxy {
                assert_signs(&cluster, &connection, key_id).await;
            }
            let streams = join_all((0..3200).map(|_| connection.send_head(&forged))).await;
            assert_eq!(connection.get_status_code("/livez").await, 200);
            connections.push((connection, streams));
        }
        let new_connection = ApiConnection::open(&cluster, 1).await;
        assert_eq!(new_connection.get_status_code("/readyz").await, 200);
        assert_signs(&cluster, &new_connection, key_id).await;
        assert_signs(&cluster, &connections[3].0, key_id).await;
    }
}

#[tokio::test]
async fn forged_requests_never_enter_the_queue_of_the_client_that_they_name() {
    let (cluster, key_id) = start_cluster().await;
    let forged = SignedBatch::new(&cluster, key_id, 128, 0).invalidate_signature();
    let connection = ApiConnection::open(&cluster, 1).await;
    assert_signs(&cluster, &connection, key_id).await;
    let read_queue_time = async || {
        let metrics = cluster.fetch_path(1, "/metrics").await;
        metrics.lines().find(|line| line.starts_with("keymend_sign_queue")).unwrap().to_owned()
    };
    let queue_time = read_queue_time().await;
    for codes in join_all((0..200).map(|_| connection.post_batch(&forged))).await {
        assert_eq!(codes, ["unauthenticated"; 128]);
    }
    assert_eq!(read_queue_time().await, queue_time);
    assert_signs(&cluster, &connection, key_id).await;
}

#[tokio::test]
async fn new_connection_can_start_with_a_burst_or_a_large_batch() {
    let (cluster, key_id) = start_cluster().await;
    // An unknown key is refused after the credential's check, and needs no signing capacity.
    let unknown_key = SignedBatch::new(&cluster, KeyId([1; 40]), 1, 32);
    let connection = ApiConnection::open(&cluster, 1).await;
    let streams = join_all((0..4000).map(|_| connection.send_head(&unknown_key))).await;
    for codes in join_all(streams.into_iter().map(|stream| stream.send_body(&unknown_key))).await {
        assert_eq!(codes, ["key_not_found"]);
    }
    let batch = SignedBatch::new(&cluster, key_id, MAX_BATCH_SIZE, 1900);
    let codes = ApiConnection::open(&cluster, 1).await.post_batch(&batch).await;
    assert_eq!(codes, ["ok"; MAX_BATCH_SIZE]);
}

#[tokio::test]
async fn anonymous_connections_replace_only_each_other() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (cluster, key_id) = start_limited_cluster(2048).await;
    let forged = SignedBatch::new(&cluster, key_id, 1, 32).invalidate_signature();
    let idle_connection = ApiConnection::open(&cluster, 1).await;
    assert_signs(&cluster, &idle_connection, key_id).await;
    let mut connections = Vec::new();
    for _ in 0..2100 {
        let connection = timeout(TEST_TIMEOUT, ApiConnection::open(&cluster, 1)).await.unwrap();
        connections.push((connection.send_head(&forged).await, connection));
    }
    assert_signs(&cluster, &idle_connection, key_id).await;
    assert_signs(&cluster, &ApiConnection::open(&cluster, 1).await, key_id).await;
    assert!(connections[0].1.is_closed());
}

#[tokio::test]
async fn anonymous_connection_that_reads_no_responses_is_closed() {
    let (cluster, key_id) = start_cluster().await;
    let mut connections = Vec::new();
    for _ in 0..3 {
        let connection = ApiConnection::open_with_window(&cluster, 1, 0).await;
        let responses = join_all((0..4000).map(|_| connection.send_get("/unknown"))).await;
        connections.push((connection, join_all(responses).await));
    }
    wait_until("the first connection is closed", async || connections[0].0.is_closed()).await;
    assert_signs(&cluster, &ApiConnection::open(&cluster, 1).await, key_id).await;
}

#[tokio::test]
async fn connection_beyond_the_limit_is_refused_at_once_and_gets_a_free_slot_later() {
    let (cluster, key_id) = start_limited_cluster(1).await;
    let batch = SignedBatch::new(&cluster, key_id, 1, 32);
    let busy = ApiConnection::open(&cluster, 1).await;
    assert_signs(&cluster, &busy, key_id).await;
    let open_stream = busy.send_head(&batch).await;
    assert_eq!(busy.get_status_code("/livez").await, 200);

    let surplus = ApiConnection::open(&cluster, 1).await;
    assert_eq!(surplus.get_status_code("/v1/status").await, 429);
    assert_eq!(surplus.get_status_code("/livez").await, 200);
    wait_until("the refused connection closes", async || surplus.is_closed()).await;
    assert_eq!(open_stream.send_body(&batch).await, ["ok"]);

    drop(busy);
    let has_slot =
        async || ApiConnection::open(&cluster, 1).await.get_status_code("/v1/status").await == 200;
    wait_until("a new connection gets the slot", has_slot).await;
}
