//! Host names whose lookup is slow, or whose first address drops packets.

use std::net::SocketAddr;
use std::time::Duration;

use keymend_sim_network::Link;
use tokio::time::{Instant, timeout, timeout_at};

use super::fixture::*;
use super::mock::{MockCluster, get_address};
use crate::connection::HttpRequest;
use crate::{Client, NodeId};

/// Returns a client that knows the nodes by name. A lookup lists `first_addresses` before the node's own.
fn create_named_client(
    cluster: &MockCluster,
    first_addresses: &[SocketAddr],
    lookup_duration: Duration,
) -> Client {
    let names: Vec<_> = (1..=NODE_COUNT).map(|id| format!("node-{id}.invalid:7400")).collect();
    for (node_id, name) in (1..).map(NodeId).zip(&names) {
        let addresses = [first_addresses, &[get_address(node_id)]].concat();
        cluster.network.set_host(name, &addresses, lookup_duration);
    }
    *cluster.shared.state.lock() = build_state(&names);
    cluster.create_client()
}

#[tokio::test(start_paused = true)]
async fn signs_although_every_lookup_outlasts_the_dial_timeout() {
    let cluster = MockCluster::start().await;
    let client = create_named_client(&cluster, &[], Duration::from_secs(5));
    let hasty_client = client.with_timeout(Duration::from_millis(1));
    let error = hasty_client.get_node_status(NodeId(1)).await.unwrap_err();
    assert!(error.to_string().contains("DNS lookup"), "{error}");
    client.sign(cluster.build_arguments(1, b"message").0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn signs_although_the_first_address_drops_packets() {
    let cluster = MockCluster::start().await;
    let silent_address = SocketAddr::from(([127, 0, 0, 1], 1));
    cluster.network.set_link(silent_address, Link::CUT);
    let client = create_named_client(&cluster, &[silent_address], Duration::ZERO);
    client.sign(cluster.build_arguments(1, b"message").0).await.unwrap();
}

/// A paused process or a proxy without a backend still finishes the TCP handshake.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a silent first address hides the node")]
async fn signs_although_the_first_address_accepts_and_stays_silent() {
    let cluster = MockCluster::start().await;
    let silent_address = SocketAddr::from(([127, 0, 0, 1], 1));
    let _listener = cluster.network.bind_listener(silent_address);
    let client = create_named_client(&cluster, &[silent_address], Duration::ZERO);
    let result = client.sign(cluster.build_arguments(1, b"message").0).await;
    assert!(result.is_ok(), "known issue: a silent first address hides the node");
}

/// S6: a second handshake would lengthen the queue of a busy node.
#[tokio::test(start_paused = true)]
async fn slow_handshake_starts_no_dial_to_the_next_address() {
    let cluster = MockCluster::start().await;
    let addresses = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let [mut first, mut second] = addresses.map(|address| cluster.network.bind_listener(address));
    let client = create_named_client(&cluster, &addresses, Duration::ZERO);
    client.with_timeout(Duration::from_secs(1)).get_node_status(NodeId(1)).await.unwrap_err();
    assert!(timeout(Duration::ZERO, first.accept_socket()).await.is_ok());
    assert!(timeout(Duration::ZERO, second.accept_socket()).await.is_err());
}

/// S6: each further handshake lengthens the queue of a busy node.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a slow lookup causes simultaneous handshakes")]
async fn slow_lookup_causes_one_handshake() {
    let count_connections = async |lookup_duration| {
        let cluster = MockCluster::start().await;
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let mut listener = cluster.network.bind_listener(address);
        let client = create_named_client(&cluster, &[], Duration::ZERO);
        cluster.network.set_host("node-1.invalid:7400", &[address], lookup_duration);
        client.shared.cluster.get_view().endpoints[&NodeId(1)].request_probe();
        let (deadline, mut sockets) = (Instant::now() + Duration::from_secs(2), Vec::new());
        while let Ok(Some(socket)) = timeout_at(deadline, listener.accept_socket()).await {
            sockets.push(socket);
        }
        sockets.len()
    };
    assert_eq!(count_connections(Duration::ZERO).await, 1);
    let connection_count = count_connections(Duration::from_secs(1)).await;
    assert_ne!(connection_count, 0);
    assert_eq!(connection_count, 1, "known issue: a slow lookup causes simultaneous handshakes");
}

#[tokio::test(start_paused = true)]
async fn signs_although_every_handshake_outlasts_the_dial_timeout() {
    let cluster = MockCluster::start().await;
    cluster.set_delay(Some(Duration::from_millis(3100)));
    let client = cluster.create_client();
    client.sign(cluster.build_arguments(1, b"message").0).await.unwrap();
    let endpoint = &client.shared.cluster.get_view().endpoints[&cluster.get_log()[0].0];
    assert!(endpoint.confirm_reachable(Duration::ZERO).await);
}

#[tokio::test(start_paused = true)]
async fn direct_request_closes_the_replaced_connection_only_if_it_is_dead() {
    for is_dead in [false, true] {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let endpoint = client.shared.cluster.get_view().endpoints[&NodeId(1)].clone();
        endpoint.ensure_connected().await.unwrap();
        if is_dead {
            cluster.shared.firewall_reset.notify_waiters();
        }
        cluster.set_delay(Some(Duration::from_millis(200)));
        let request = endpoint.send_request(HttpRequest::from_path("/livez"));
        let replace_connection = async {
            endpoint.check_reachability(Duration::ZERO);
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.set_delay(None);
            endpoint.ensure_connected().await.unwrap();
        };
        let (result, ()) =
            tokio::join!(timeout(Duration::from_secs(5), request), replace_connection);
        assert_eq!(result.expect("the request should end").is_err(), is_dead);
    }
}

/// S6: the node finishes handshakes, but its event loop is behind for longer than a redial takes.
#[tokio::test(start_paused = true)]
async fn redial_beside_a_busy_event_loop_fails_no_request() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let endpoint = client.shared.cluster.get_view().endpoints[&NodeId(1)].clone();
    endpoint.ensure_connected().await.unwrap();
    *cluster.shared.accepts_while_paused.lock() = true;
    cluster.shared.set_paused(vec![NodeId(1)]);
    let request = endpoint.send_request(HttpRequest::from_path("/livez"));
    let resume_node = async {
        endpoint.check_reachability(Duration::ZERO);
        tokio::time::sleep(Duration::from_secs(2)).await;
        let is_connected = endpoint.is_connected();
        cluster.shared.set_paused(Vec::new());
        is_connected
    };
    let (result, is_connected) = tokio::join!(request, resume_node);
    assert_eq!((result.map(drop), is_connected), (Ok(()), false));
}

/// The clients of a growing cluster must not all dial all new nodes at once.
#[tokio::test(start_paused = true)]
async fn dials_the_new_holders_of_moving_keys_one_at_a_time() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let (arguments, old_holders) = cluster.build_arguments(1, b"message");
    let view = client.shared.cluster.get_view();
    view.endpoints[&old_holders[0]].ensure_connected().await.unwrap();
    let layout = build_layout_without(2, &old_holders[..1]);
    client.merge_changes(&[approve_records(view.state.get_cluster_id(), vec![layout])]);
    let count_connections = || view.endpoints.values().filter(|node| node.is_connected()).count();
    for expected_count in 2..=6 {
        for _ in 0..20 {
            client.sign(arguments.clone()).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert_eq!(count_connections(), expected_count);
    }
    assert_eq!(cluster.get_log()[0].0, old_holders[0]);
    assert_ne!(cluster.get_log().last().unwrap().0, old_holders[0]);
}

/// A burst of handshakes would prolong the delay, which all clients see at once.
#[tokio::test(start_paused = true)]
async fn delay_of_all_holders_causes_no_dial_of_all_new_holders() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let (arguments, old_holders) = cluster.build_arguments(1, b"message");
    let view = client.shared.cluster.get_view();
    for holder in old_holders {
        view.endpoints[&holder].ensure_connected().await.unwrap();
    }
    let layout = build_layout_without(2, &old_holders[..3]);
    client.merge_changes(&[approve_records(view.state.get_cluster_id(), vec![layout])]);
    cluster.set_delay(Some(Duration::from_millis(60)));
    client.sign(arguments).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(view.endpoints.values().filter(|node| node.is_connected()).count(), 6);
}
