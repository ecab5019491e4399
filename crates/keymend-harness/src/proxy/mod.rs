//! A TCP proxy that delays traffic between zones, limits its rate, and stalls it during a partition.
//!
//! Nodes advertise the proxy's listeners. A peer connection's source address identifies the node
//! that dials, because each node has its own loopback address.

mod link;

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use keymend_protocol::NodeId;
use tokio::io::{AsyncRead, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc, watch};
use tokio::time::Instant;

use self::link::LinkQueue;
use crate::network::PROXY_ADDRESS;
use crate::scenario::ClusterSettings;

/// The bytes in transit in one direction of one connection, like a TCP window.
const WINDOW_BYTES: usize = 16 << 20;
const READ_BYTES: usize = 256 << 10;
const MAX_PACKETS_PER_WRITE: usize = 32;
const ABANDONMENT_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The simulated network of one cluster.
#[derive(Clone)]
pub struct Proxy {
    settings: Arc<ClusterSettings>,
    topology: watch::Sender<Topology>,
    /// Connections resume one at a time after a partition, so that they delay no other connection.
    resumption: Arc<Mutex<()>>,
    runtime: Handle,
}

#[derive(Default)]
struct Topology {
    nodes_by_address: HashMap<IpAddr, NodeId>,
    /// The outgoing and the incoming queue of each node, if `node_mbit_s` is set.
    links: HashMap<NodeId, [Arc<LinkQueue>; 2]>,
    /// The partitions that list each node. Two endpoints are connected if their lists are equal.
    partitions: HashMap<NodeId, Vec<usize>>,
    partition_count: usize,
    /// Whether the queues in `links` apply yet.
    is_rate_limited: bool,
}

impl Topology {
    fn is_connected(&self, route: Route) -> bool {
        route.source.and_then(|source| self.partitions.get(&source))
            == self.partitions.get(&route.target)
    }
}

/// The two ends of a connection.
#[derive(Clone, Copy)]
struct Route {
    /// `None` is a client.
    source: Option<NodeId>,
    target: NodeId,
}

/// The sender's outgoing and the receiver's incoming queue, unless the rate is unlimited.
type Queues = Option<[Arc<LinkQueue>; 2]>;

impl Proxy {
    /// Creates a proxy whose tasks run on `runtime` and end with it.
    pub fn new(settings: ClusterSettings, runtime: Handle) -> Self {
        Self {
            settings: Arc::new(settings),
            topology: watch::Sender::default(),
            resumption: Arc::default(),
            runtime,
        }
    }

    /// Opens a listener that forwards to `address` of `node`, and returns its address.
    pub fn add_listener(&self, node: NodeId, address: SocketAddr) -> io::Result<SocketAddr> {
        let _guard = self.runtime.enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind(SocketAddr::new(address.ip(), 0))?;
        let listener = socket.listen(4096)?;
        let advertised = listener.local_addr()?;
        self.topology.send_modify(|topology| {
            topology.nodes_by_address.insert(address.ip(), node);
            if let Some(mbit_s) = self.settings.node_mbit_s {
                topology.links.entry(node).or_insert([mbit_s; 2].map(LinkQueue::new).map(Arc::new));
            }
        });
        let proxy = self.clone();
        self.runtime.spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, source)) => {
                        tokio::spawn(proxy.clone().serve_connection(
                            stream,
                            source.ip(),
                            node,
                            address,
                        ));
                    }
                    Err(error) => {
                        eprintln!("the proxy cannot accept a connection on {advertised}: {error}");
                        tokio::time::sleep(Duration::from_secs(1)).await;
                    }
                }
            }
        });
        Ok(advertised)
    }

    /// Applies `node_mbit_s` from now on, also to open connections.
    pub fn start_rate_limit(&self) {
        self.topology.send_modify(|topology| topology.is_rate_limited = true);
    }

    /// Separates `nodes` from all other nodes and from clients.
    pub fn partition_nodes(&self, nodes: &[NodeId]) {
        self.topology.send_modify(|topology| {
            topology.partition_count += 1;
            for node in nodes {
                topology.partitions.entry(*node).or_default().push(topology.partition_count);
            }
        });
    }

    /// Removes `nodes` from every partition.
    pub fn heal_nodes(&self, nodes: &[NodeId]) {
        self.topology
            .send_modify(|topology| topology.partitions.retain(|node, _| !nodes.contains(node)));
    }

    async fn serve_connection(
        self,
        mut inbound: TcpStream,
        source_ip: IpAddr,
        target: NodeId,
        address: SocketAddr,
    ) -> io::Result<()> {
        let route = Route {
            source: self.topology.borrow().nodes_by_address.get(&source_ip).copied(),
            target,
        };
        // A partition drops the SYN, so a dial that was abandoned meanwhile never reaches the target.
        while !self.topology.borrow().is_connected(route) {
            let _ =
                tokio::time::timeout(ABANDONMENT_POLL_INTERVAL, self.wait_until_connected(route))
                    .await;
            if inbound.ready(Interest::READABLE | Interest::WRITABLE).await?.is_read_closed() {
                return Ok(());
            }
        }
        let socket = TcpSocket::new_v4()?;
        socket.bind((PROXY_ADDRESS, 0).into())?;
        let mut outbound = socket.connect(address).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) =
            (inbound.split(), outbound.split());
        let [inbound_queues, outbound_queues] = self.find_queues(route);
        tokio::try_join!(
            self.forward_bytes(route, inbound_queues, inbound_reader, outbound_writer),
            self.forward_bytes(route, outbound_queues, outbound_reader, inbound_writer)
        )?;
        Ok(())
    }

    /// Passes each packet through the sender's queue, the delay and the receiver's queue. These stages
    /// run concurrently, so that the delay does not limit the throughput. An empty packet is the end.
    async fn forward_bytes(
        &self,
        route: Route,
        queues: Queues,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        let delay = self.get_delay(route);
        let window = Semaphore::new(WINDOW_BYTES);
        let [outgoing, incoming] = [0, 1].map(|index| Some(&*queues.as_ref()?[index]));
        let enqueue_packet = |queue: Option<&LinkQueue>, packet: &Bytes| {
            let now = Instant::now();
            let queue = queue.filter(|_| self.topology.borrow().is_rate_limited);
            queue.map_or(now, |queue| queue.enqueue_packet(now, packet.len()))
        };
        let (departures, mut in_transit) = mpsc::unbounded_channel();
        let (arrivals, arrived) = mpsc::unbounded_channel();
        let read_packets = async {
            let packet_bytes = outgoing.map_or(READ_BYTES, LinkQueue::get_packet_bytes);
            let mut chunk = Bytes::new();
            loop {
                if chunk.is_empty() {
                    // A reset travels like the end of the stream: in order, and not across a partition.
                    chunk = read_chunk(&mut reader).await.unwrap_or_default();
                }
                let length = chunk.len().min(packet_bytes);
                window.acquire_many(length as u32).await.map_err(io::Error::other)?.forget();
                let packet = chunk.split_to(length);
                let due = enqueue_packet(outgoing, &packet) + delay;
                if departures.send((due, packet)).is_err() || length == 0 {
                    return io::Result::Ok(());
                }
            }
        };
        let transmit_packets = async move {
            while let Some(packet) = self.receive_packet(route, &mut in_transit).await {
                let due = enqueue_packet(incoming, &packet);
                arrivals.send((due, packet)).map_err(io::Error::other)?;
            }
            Ok(())
        };
        let write_packets = async {
            let packets = stream::unfold(arrived, |mut arrived| async move {
                Some((self.receive_packet(route, &mut arrived).await?, arrived))
            });
            // Packets that are due together share a write, as they would share a TCP segment.
            let mut batches = pin!(packets.ready_chunks(MAX_PACKETS_PER_WRITE));
            while let Some(batch) = batches.next().await {
                let bytes =
                    if let [packet] = &batch[..] { packet.clone() } else { batch.concat().into() };
                writer.write_all(&bytes).await?;
                window.add_permits(bytes.len());
            }
            writer.shutdown().await
        };
        tokio::try_join!(biased; read_packets, transmit_packets, write_packets).map(drop)
    }

    /// Returns the next packet once it is due and `route` is connected, or `None` at the end.
    async fn receive_packet(
        &self,
        route: Route,
        packets: &mut mpsc::UnboundedReceiver<(Instant, Bytes)>,
    ) -> Option<Bytes> {
        let (due, packet) = packets.recv().await?;
        if due > Instant::now() {
            tokio::time::sleep_until(due).await;
        }
        self.wait_until_connected(route).await;
        (!packet.is_empty()).then_some(packet)
    }

    /// Returns the queues toward the target of `route`, and those from it.
    fn find_queues(&self, route: Route) -> [Queues; 2] {
        let links = &self.topology.borrow().links;
        let (source, target) = (route.source, Some(route.target));
        [(source, target), (target, source)].map(|(sender, receiver)| {
            Some([links.get(&sender?)?[0].clone(), links.get(&receiver?)?[1].clone()])
        })
    }

    fn get_delay(&self, route: Route) -> Duration {
        let zones = route
            .source
            .map(|source| [source, route.target].map(|node| self.settings.get_zone(node)));
        match zones {
            Some([source, target]) if source != target => {
                Duration::from_secs_f64(self.settings.zone_round_trip_ms / 2e3)
            }
            _ => Duration::ZERO,
        }
    }

    async fn wait_until_connected(&self, route: Route) {
        let is_connected = |topology: &Topology| topology.is_connected(route);
        while !is_connected(&self.topology.borrow()) {
            self.topology.subscribe().wait_for(is_connected).await.expect("self owns a sender");
            let _turn = self.resumption.lock().await;
            tokio::task::yield_now().await;
        }
    }
}

/// Reads through the thread's buffer. The page faults of one per connection would delay the first traffic.
async fn read_chunk(reader: &mut ReadHalf<'_>) -> io::Result<Bytes> {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = vec![0; READ_BYTES].into());
    poll_fn(|context| {
        BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            let poll = Pin::new(&mut *reader).poll_read(context, &mut buffer);
            poll.map_ok(|()| Bytes::copy_from_slice(buffer.filled()))
        })
    })
    .await
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    /// Starts an echo server as node 1, and registers nodes 2 and 4. Node 4 is in the zone of node 1.
    async fn start_proxy(node_mbit_s: Option<f64>) -> (Proxy, SocketAddr) {
        let settings = ClusterSettings {
            node_count: 6,
            zone_count: 3,
            zone_round_trip_ms: 40.0,
            max_repair_rate: None,
            node_mbit_s,
            cores_per_node: None,
            node_settings: toml::Table::new(),
        };
        let proxy = Proxy::new(settings, Handle::current());
        let server = TcpListener::bind("127.0.9.1:0").await.unwrap();
        let address = proxy.add_listener(NodeId(1), server.local_addr().unwrap()).unwrap();
        for node in [2, 4] {
            proxy.add_listener(NodeId(node.into()), ([127, 0, 9, node], 0).into()).unwrap();
        }
        tokio::spawn(async move {
            while let Ok((stream, _)) = server.accept().await {
                let (mut reader, mut writer) = stream.into_split();
                tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
            }
        });
        (proxy, address)
    }

    async fn connect_from(source: [u8; 4], address: SocketAddr) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((source, 0).into()).unwrap();
        socket.connect(address).await.unwrap()
    }

    /// Waits for a first echoed byte, as a dial waits for its SYN-ACK. The FIN follows `bytes` at once.
    async fn echo_bytes(source: [u8; 4], address: SocketAddr, bytes: &[u8]) -> Vec<u8> {
        let (mut reader, mut writer) = connect_from(source, address).await.into_split();
        tokio::try_join!(writer.write_u8(0), reader.read_u8()).unwrap();
        let mut echoed = Vec::new();
        let write_bytes = async move { writer.write_all(bytes).await };
        tokio::try_join!(write_bytes, reader.read_to_end(&mut echoed)).unwrap();
        echoed
    }

    #[tokio::test]
    async fn forwards_more_than_a_window_in_order_with_the_zone_delay() {
        let (proxy, address) = start_proxy(None).await;
        let bytes: Vec<u8> = (0..2 * WINDOW_BYTES).map(|index| (index % 251) as u8).collect();
        assert!(echo_bytes([127, 0, 9, 2], address, &bytes).await == bytes);
        let get_delay_ms = |source: Option<u32>| {
            proxy.get_delay(Route { source: source.map(NodeId), target: NodeId(1) }).as_millis()
        };
        assert_eq!([Some(2), Some(4), None].map(get_delay_ms), [20, 0, 0]);
    }

    #[tokio::test]
    async fn shares_the_rate_of_a_node_among_its_peers_and_exempts_clients() {
        let (proxy, address) = start_proxy(Some(8.0)).await;
        proxy.start_rate_limit();
        let bytes: Vec<u8> = (0..250_000).map(|index| (index % 251) as u8).collect();
        let started = Instant::now();
        let echoes = [2, 4].map(|node| echo_bytes([127, 0, 9, node], address, &bytes));
        assert!(futures_util::future::join_all(echoes).await.iter().all(|echo| *echo == bytes));
        assert!(started.elapsed() >= Duration::from_millis(498));
        let client_queues = proxy.find_queues(Route { source: None, target: NodeId(1) });
        assert!(client_queues.iter().all(Option::is_none));
    }

    #[tokio::test]
    async fn drops_a_dial_that_was_abandoned_during_a_partition() {
        let (proxy, _) = start_proxy(None).await;
        let server = TcpListener::bind("127.0.9.3:0").await.unwrap();
        let address = proxy.add_listener(NodeId(3), server.local_addr().unwrap()).unwrap();
        proxy.partition_nodes(&[NodeId(3)]);
        let mut abandoned = TcpStream::connect(address).await.unwrap();
        abandoned.write_u8(1).await.unwrap();
        abandoned.shutdown().await.unwrap();
        assert!(abandoned.read_u8().await.is_err());
        let mut pending = TcpStream::connect(address).await.unwrap();
        pending.write_u8(2).await.unwrap();
        proxy.heal_nodes(&[NodeId(3)]);
        assert_eq!(server.accept().await.unwrap().0.read_u8().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn stalls_peers_and_clients_until_healed() {
        let (proxy, address) = start_proxy(None).await;
        proxy.partition_nodes(&[NodeId(1), NodeId(4)]);
        let stalled = [[127, 0, 9, 2], [127, 0, 0, 1]]
            .map(|source| tokio::spawn(echo_bytes(source, address, b"outside")));
        assert_eq!(echo_bytes([127, 0, 9, 4], address, b"inside").await, b"inside");
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert!(stalled.iter().all(|task| !task.is_finished()));
        proxy.heal_nodes(&[NodeId(1), NodeId(4)]);
        for task in stalled {
            assert_eq!(task.await.unwrap(), b"outside");
        }
    }
}
