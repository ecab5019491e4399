//! Each test has its own thread, and so its own namespace. `.ci/run` runs them.

use std::io::Read;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use super::*;

const NODE: NodeId = NodeId(1);
const NODE_IP: Ipv4Addr = Ipv4Addr::new(127, 9, 0, 1);
const PEER_IP: Ipv4Addr = Ipv4Addr::new(127, 9, 0, 2);
const TIMEOUT: Duration = Duration::from_secs(60);

fn create_network() -> PacketNetwork {
    let scenario = "
        seed = 1
        duration_s = 1
        cluster = { node_count = 5, zone_count = 3 }
        keys = { count = 0, schemes = { ed25519 = 1 } }
        fault = [{ at_s = 0, action = 'partition_outbound', nodes = [1] }]";
    let network = PacketNetwork::create(&Scenario::parse_text(scenario).unwrap()).unwrap();
    network.route_node(NODE, NODE_IP.into()).unwrap();
    network
}

/// Returns how many of `count` datagrams from `source` reach `target` under `conditions`.
fn count_arrivals(conditions: LinkConditions, [source, target]: [Ipv4Addr; 2], count: u32) -> u32 {
    let network = create_network();
    network.update_conditions(NODE, |present| *present = conditions);
    let [sender, receiver] = [source, target].map(|ip| UdpSocket::bind((ip, 0)).unwrap());
    receiver.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    for _ in 0..count {
        sender.send_to(b"x", receiver.local_addr().unwrap()).unwrap();
    }
    (0..count).take_while(|_| receiver.recv(&mut [0]).is_ok()).count() as u32
}

fn read_retransmission_count() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/net/snmp").unwrap();
    let mut rows = text.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let mut columns = rows.next().unwrap().zip(rows.next().unwrap());
    columns.find(|(name, _)| *name == "RetransSegs").unwrap().1.parse().unwrap()
}

/// Returns the end of node 1, and that of a client.
fn open_connection() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind(SocketAddr::from((NODE_IP, 0))).unwrap();
    let client = TcpStream::connect_timeout(&listener.local_addr().unwrap(), TIMEOUT).unwrap();
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    (listener.accept().unwrap().0, client)
}

#[test]
#[ignore = "needs the privileges to create a network namespace"]
fn delays_an_open_connection() {
    let network = create_network();
    let (mut node, mut client) = open_connection();
    let delay = Duration::from_millis(150);
    network.update_conditions(NODE, |conditions| conditions.delay = delay);
    let started = Instant::now();
    node.write_all(b"x").unwrap();
    client.read_exact(&mut [0]).unwrap();
    assert!(started.elapsed() >= delay, "{:?}", started.elapsed());
}

#[test]
#[ignore = "needs the privileges to create a network namespace"]
fn loses_packets_that_tcp_retransmits() {
    let conditions = LinkConditions { loss_fraction: 0.25, ..LinkConditions::default() };
    let arrival_count = count_arrivals(conditions, [NODE_IP, PEER_IP], 160);
    assert!((100..=140).contains(&arrival_count), "{arrival_count}");

    let network = create_network();
    let (mut node, mut client) = open_connection();
    network.update_conditions(NODE, |conditions| conditions.loss_fraction = 0.1);
    let bytes: Vec<u8> = (0..5_000_000).map(|index| (index % 251) as u8).collect();
    let mut received = vec![0; bytes.len()];
    std::thread::scope(|scope| {
        scope.spawn(|| node.write_all(&bytes).unwrap());
        client.read_exact(&mut received).unwrap();
    });
    assert!(received == bytes);
    assert!(read_retransmission_count() > 0);
}

#[test]
#[ignore = "needs the privileges to create a network namespace"]
fn partitions_only_the_outbound_direction_and_exempts_the_proxy() {
    let conditions = LinkConditions { is_partitioned: true, ..LinkConditions::default() };
    let routes = [[NODE_IP, PEER_IP], [PEER_IP, NODE_IP], [NODE_IP, PROXY_ADDRESS]];
    assert_eq!(routes.map(|route| count_arrivals(conditions, route, 10)), [0, 10, 10]);
}
