//! TCP connections and name lookups in memory.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::BoxFuture;
use keymend_api::{Environment, Resolver, Socket};
use parking_lot::Mutex;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until};

const SEGMENT_BYTES: usize = 1460;
const SOCKET_BUFFER_BYTES: usize = 64 << 10;
/// Linux's first retransmission timeouts, of a handshake and of data. Each further one is twice as long.
const HANDSHAKE_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const DATA_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);

/// The path between the clients and one address. It applies to both directions and to open connections.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// The one-way delay. Tokio rounds it up to a millisecond.
    pub delay: Duration,
    /// The probability that a segment is lost. There is no fast retransmission, so each loss delays
    /// its connection by a retransmission timeout.
    pub loss_probability: f64,
}

impl Link {
    /// Loses every segment, so the address neither answers nor refuses.
    pub const CUT: Self = Self { loss_probability: 1.0, ..Self::LOCAL };
    /// The default.
    pub const LOCAL: Self = Self { delay: Duration::from_millis(1), loss_probability: 0.0 };
}

/// The listeners, links and host names of one simulation. Clones share them.
#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

struct State {
    rng: ChaCha8Rng,
    started_at: (Instant, SystemTime),
    listeners: BTreeMap<SocketAddr, UnboundedSender<DuplexStream>>,
    links: BTreeMap<SocketAddr, Link>,
    /// The addresses of each `host:port`, and the duration of its lookup.
    hosts: BTreeMap<String, (Vec<SocketAddr>, Duration)>,
}

/// A listening socket. After it is dropped, its address refuses connections.
pub struct Listener(UnboundedReceiver<DuplexStream>);

impl Listener {
    /// Returns the next connection, or `None` once another listener has taken the address.
    pub async fn accept_socket(&mut self) -> Option<DuplexStream> {
        self.0.recv().await
    }
}

impl Network {
    /// Creates a network whose wall clock shows `system_time` now.
    pub fn new(seed: u64, system_time: SystemTime) -> Self {
        Self(Arc::new(Mutex::new(State {
            rng: ChaCha8Rng::seed_from_u64(seed),
            started_at: (Instant::now(), system_time),
            listeners: BTreeMap::new(),
            links: BTreeMap::new(),
            hosts: BTreeMap::new(),
        })))
    }

    /// Listens at `address`, instead of an earlier listener.
    pub fn bind_listener(&self, address: SocketAddr) -> Listener {
        let (sender, receiver) = unbounded_channel();
        self.0.lock().listeners.insert(address, sender);
        Listener(receiver)
    }

    /// Sets the path to `address`.
    pub fn set_link(&self, address: SocketAddr, link: Link) {
        self.0.lock().links.insert(address, link);
    }

    /// Makes each lookup of `host_and_port` return `addresses` after `lookup_duration`.
    pub fn set_host(
        &self,
        host_and_port: &str,
        addresses: &[SocketAddr],
        lookup_duration: Duration,
    ) {
        self.0.lock().hosts.insert(host_and_port.into(), (addresses.into(), lookup_duration));
    }

    /// Returns when a segment that was first sent at `sent_at` arrives.
    async fn transmit_segment(
        &self,
        address: SocketAddr,
        mut sent_at: Instant,
        mut retransmission_timeout: Duration,
    ) {
        let draw_delay = || {
            let mut state = self.0.lock();
            let link = state.links.get(&address).copied().unwrap_or(Link::LOCAL);
            let is_lost =
                link.loss_probability > 0.0 && state.rng.random_bool(link.loss_probability);
            (!is_lost).then_some(link.delay)
        };
        loop {
            if let Some(delay) = draw_delay() {
                return sleep_until(sent_at + delay).await;
            }
            sent_at += retransmission_timeout;
            retransmission_timeout = MAX_RETRANSMISSION_TIMEOUT.min(2 * retransmission_timeout);
            sleep_until(sent_at).await;
        }
    }

    /// Carries one direction of a connection to `address`, until either end closes it.
    async fn forward_bytes(
        self,
        address: SocketAddr,
        mut source: ReadHalf<DuplexStream>,
        mut destination: WriteHalf<DuplexStream>,
    ) {
        let (sender, mut segments) = unbounded_channel();
        let send_segments = async move {
            let mut buffer = [0; SEGMENT_BYTES];
            loop {
                // An empty segment is the FIN.
                let length = source.read(&mut buffer).await.unwrap_or(0);
                if sender.send((Instant::now(), buffer[..length].to_vec())).is_err() || length == 0
                {
                    return;
                }
            }
        };
        let deliver_segments = async move {
            while let Some((sent_at, segment)) = segments.recv().await {
                self.transmit_segment(address, sent_at, DATA_RETRANSMISSION_TIMEOUT).await;
                destination.write_all(&segment).await?;
            }
            destination.shutdown().await
        };
        let _ = tokio::join!(send_segments, deliver_segments);
    }
}

impl Environment for Network {
    fn create_resolver(&self) -> Resolver {
        let network = self.clone();
        Resolver::with_callback(move |lookup| {
            let host = network.0.lock().hosts.get(&lookup.host_and_port).cloned();
            match host.unwrap_or_default() {
                (addresses, Duration::ZERO) => lookup.record_result(Ok(addresses)),
                (addresses, lookup_duration) => drop(tokio::spawn(async move {
                    sleep(lookup_duration).await;
                    lookup.record_result(Ok(addresses));
                })),
            }
        })
    }

    fn connect_socket(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        Box::pin(async move {
            // The SYN and its answer.
            for _ in 0..2 {
                self.transmit_segment(address, Instant::now(), HANDSHAKE_RETRANSMISSION_TIMEOUT)
                    .await;
            }
            let [(client, client_end), (server, server_end)] =
                [(); 2].map(|()| duplex(SOCKET_BUFFER_BYTES));
            let listener = self.0.lock().listeners.get(&address).cloned();
            if listener.is_none_or(|listener| listener.send(server).is_err()) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            let [(from_client, to_client), (from_server, to_server)] =
                [client_end, server_end].map(split);
            tokio::spawn(self.clone().forward_bytes(address, from_client, to_server));
            tokio::spawn(self.clone().forward_bytes(address, from_server, to_client));
            Ok(Box::new(client) as Box<dyn Socket>)
        })
    }

    fn get_system_time(&self) -> SystemTime {
        let (instant, system_time) = self.0.lock().started_at;
        system_time + instant.elapsed()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.0.lock().rng.fill_bytes(bytes);
    }

    fn is_deterministic(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    async fn open_connection(link: Link) -> (Network, Box<dyn Socket>, DuplexStream) {
        let network = Network::new(0, SystemTime::UNIX_EPOCH);
        let mut listener = network.bind_listener(ADDRESS);
        network.set_link(ADDRESS, link);
        let client = network.connect_socket(ADDRESS).await.unwrap();
        (network, client, listener.accept_socket().await.unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn delays_the_handshake_the_bytes_and_the_close() {
        let (delay, started_at) = (Duration::from_millis(75), Instant::now());
        let (network, mut client, mut server) =
            open_connection(Link { delay, ..Link::LOCAL }).await;
        assert_eq!(started_at.elapsed(), 2 * delay);
        client.write_all(&[7; 20_000]).await.unwrap();
        drop(client);
        assert_eq!(server.read_to_end(&mut Vec::new()).await.unwrap(), 20_000);
        assert_eq!(network.get_system_time(), SystemTime::UNIX_EPOCH + 3 * delay);
        let error = network.connect_socket(ADDRESS).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test(start_paused = true)]
    async fn retransmits_with_backoff_after_a_cut() {
        let (network, mut client, mut server) = open_connection(Link::LOCAL).await;
        network.set_link(ADDRESS, Link::CUT);
        let started_at = Instant::now();
        client.write_u8(7).await.unwrap();
        sleep(Duration::from_millis(700)).await;
        network.set_link(ADDRESS, Link::LOCAL);
        assert_eq!(server.read_u8().await.unwrap(), 7);
        assert_eq!(started_at.elapsed(), Duration::from_millis(200 + 400 + 800 + 1));
    }

    #[tokio::test(start_paused = true)]
    async fn lossy_link_delivers_every_byte_in_order() {
        let (_, mut client, mut server) =
            open_connection(Link { loss_probability: 0.2, ..Link::LOCAL }).await;
        let (sent, started_at) =
            (Vec::from_iter((0..50_000).flat_map(u32::to_le_bytes)), Instant::now());
        client.write_all(&sent).await.unwrap();
        drop(client);
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert!(received == sent && started_at.elapsed() > DATA_RETRANSMISSION_TIMEOUT);
    }
}
