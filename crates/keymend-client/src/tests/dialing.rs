//! Host names whose lookup is slow, or whose first address drops packets.

use std::net::SocketAddr;
use std::time::Duration;

use keymend_api::Resolver;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use super::fixture::*;
use super::mock::{MockCluster, pace_paused_clock};
use crate::connection::HttpRequest;
use crate::{Client, ClientOptions, NodeId};

/// Returns a client that knows the nodes by name. `edit_addresses` runs in each lookup.
fn create_named_client(
    cluster: &MockCluster,
    edit_addresses: impl Fn(&mut Vec<SocketAddr>) + Send + Sync + 'static,
) -> Client {
    let state = cluster.get_state();
    let addresses: Vec<SocketAddr> =
        state.get_nodes().values().map(|node| node.api_address.parse().unwrap()).collect();
    let names: Vec<_> = (1..=NODE_COUNT).map(|id| format!("node-{id}.invalid:7400")).collect();
    let state = build_state(&names);
    *cluster.shared.state.lock() = state.clone();
    let resolver = Resolver::new(move |name| {
        let mut addresses = vec![addresses[names.iter().position(|other| other == name).unwrap()]];
        edit_addresses(&mut addresses);
        Ok(addresses)
    });
    let options = ClientOptions { timeout: Duration::from_secs(30), ..ClientOptions::default() };
    Client::with_resolver(state, Some(derive_key("client", 1)), options, resolver)
}

/// Returns a listener whose full accept queue makes the kernel drop further handshakes.
async fn bind_silent_listener() -> (TcpListener, Vec<TcpStream>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    let (listener, mut queued) = (socket.listen(1).unwrap(), Vec::new());
    let address = listener.local_addr().unwrap();
    while let Ok(stream) = timeout(Duration::from_millis(500), TcpStream::connect(address)).await {
        queued.push(stream.unwrap());
    }
    (listener, queued)
}

#[tokio::test]
async fn signs_although_every_lookup_outlasts_the_dial_timeout() {
    let cluster = MockCluster::start().await;
    let client = create_named_client(&cluster, |_| std::thread::sleep(Duration::from_secs(5)));
    let hasty_client = client.with_timeout(Duration::from_millis(1));
    let error = hasty_client.get_node_status(NodeId(1)).await.unwrap_err();
    assert!(error.to_string().contains("DNS lookup"), "{error}");
    client.sign(cluster.build_arguments(1, b"message").0).await.unwrap();
}

#[tokio::test]
async fn signs_although_the_first_address_drops_packets() {
    let cluster = MockCluster::start().await;
    let (listener, _queued) = bind_silent_listener().await;
    let silent_address = listener.local_addr().unwrap();
    let client =
        create_named_client(&cluster, move |addresses| addresses.insert(0, silent_address));
    client.sign(cluster.build_arguments(1, b"message").0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn signs_although_every_handshake_outlasts_the_dial_timeout() {
    pace_paused_clock();
    let cluster = MockCluster::start().await;
    cluster.set_delay(Some(Duration::from_millis(3100)));
    let client = cluster.create_client();
    client.sign(cluster.build_arguments(1, b"message").0).await.unwrap();
    let endpoint = &client.shared.cluster.get_view().endpoints[&cluster.get_log()[0].0];
    assert!(endpoint.confirm_reachable(Duration::ZERO).await);
}

#[tokio::test(start_paused = true)]
async fn direct_request_closes_the_replaced_connection_only_if_it_is_dead() {
    pace_paused_clock();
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
