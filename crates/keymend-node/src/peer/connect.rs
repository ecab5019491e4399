//! Dials and accepts connections, up to the end of the TLS handshake.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keymend_api::{Resolver, connect_first};
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::message::PEER_FORMATS;
use rustls::AlertDescription::NoApplicationProtocol;
use rustls::Side;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use zeroize::Zeroizing;

use super::link::Link;
use super::pending_connects::PendingConnects;
use super::tls::{create_configs, decode_format, decode_public_key};
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connection, create_socket};
use crate::server::{ConnectionSlots, TimeBudget};

/// Shorter than the first retransmission of a SYN, so a healed partition is noticed within 1 s.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// A further incoming handshake aborts the oldest one of the address that has the most.
const MAX_HANDSHAKE_COUNT: usize = 256;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-keymend/1/link";

/// Establishes connections as one incarnation.
#[derive(Clone)]
pub(crate) struct Connector {
    client: TlsConnector,
    server: TlsAcceptor,
    source_ip: IpAddr,
    connect_timeout: Duration,
    pending_connects: PendingConnects,
    resolver: Resolver,
    /// S6: the CPU time of incoming handshakes, which anyone can start.
    budget: Arc<TimeBudget>,
    /// S6: the addresses that this node has dialed. Their handshakes have separate limits.
    peer_ips: Arc<parking_lot::Mutex<BTreeSet<IpAddr>>>,
    /// The addresses whose lack of a common peer format has been logged.
    incompatible_addresses: Arc<Mutex<BTreeSet<String>>>,
}

/// The peer runs a release that this one cannot link with.
#[derive(Debug, thiserror::Error)]
#[error(
    "the peer supports none of the peer formats {PEER_FORMATS:?}; it runs another release, \
     and CHANGELOG.md has the upgrade steps"
)]
struct NoCommonFormat;

/// A connection whose peer has proved possession of `public_key`.
pub(crate) struct Connection {
    pub public_key: PublicKey,
    /// Known only to the two ends, and different for every connection (R2).
    pub secret: Zeroizing<[u8; 32]>,
    /// The highest peer format that both ends support.
    pub format: u8,
    pub(super) socket: TcpStream,
    pub(super) tls: rustls::Connection,
}

impl Connector {
    /// Outgoing connections bind to `source_ip` unless it is a wildcard.
    pub fn new(key: &SigningKey, source_ip: IpAddr) -> Self {
        Self::with_public_key(key.get_public_key(), key, source_ip, PEER_FORMATS)
    }

    fn with_public_key(
        public_key: PublicKey,
        key: &SigningKey,
        source_ip: IpAddr,
        formats: RangeInclusive<u8>,
    ) -> Self {
        let (client, server) = create_configs(public_key, key, formats)
            .expect("aws-lc-rs supports TLS 1.3 with Ed25519");
        Self {
            client: Arc::new(client).into(),
            server: Arc::new(server).into(),
            source_ip,
            connect_timeout: CONNECT_TIMEOUT,
            // The peer closes a connection that starts no handshake within this time.
            pending_connects: PendingConnects::new(HANDSHAKE_TIMEOUT),
            resolver: Resolver::default(),
            budget: TimeBudget::new().into(),
            peer_ips: Arc::default(),
            incompatible_addresses: Arc::default(),
        }
    }

    /// Connects to the first address of `host:port` that accepts.
    pub async fn dial_peer(&self, host_and_port: &str) -> io::Result<Connection> {
        // No timeout covers the lookup, which takes 5 s if the first name server is silent.
        let addresses =
            self.resolver.resolve_address(host_and_port).await.map_err(io::Error::other)?;
        self.peer_ips.lock().extend(addresses.iter().map(|address| address.ip().to_canonical()));
        let socket = connect_first(addresses, |address| self.connect_socket(address)).await?;
        self.start_session(host_and_port, socket).await
    }

    async fn start_session(
        &self,
        host_and_port: &str,
        socket: TcpStream,
    ) -> io::Result<Connection> {
        let handshake = self.client.connect(socket.peer_addr()?.ip().into(), socket);
        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await?;
        let (socket, tls) = self.check_format(host_and_port, result)?.into_inner();
        Connection::new(socket, tls.into())
    }

    /// Names a handshake's failure for lack of a common format, and logs it once per peer.
    fn check_format<T>(&self, address: &str, result: io::Result<T>) -> io::Result<T> {
        let cause = result.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
        let mut logged = self.incompatible_addresses.lock().expect("no holder of the lock panics");
        if cause != Some(&rustls::Error::AlertReceived(NoApplicationProtocol)) {
            logged.remove(address);
            return result;
        }
        if logged.insert(address.into()) {
            tracing::warn!(address, error = %NoCommonFormat, "cannot link with a peer");
        }
        Err(io::Error::other(NoCommonFormat))
    }

    async fn connect_socket(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = create_socket(address)?;
        // With this option, an ephemeral port that equals a restarting node's port cannot block it.
        socket.set_reuseaddr(true)?;
        if !self.source_ip.is_unspecified() && self.source_ip.is_ipv4() == address.is_ipv4() {
            socket.bind(SocketAddr::new(self.source_ip, 0))?;
        }
        self.pending_connects.connect_socket(socket, address, self.connect_timeout).await
    }

    /// Passes each incoming connection that completes its handshake to `on_connection`.
    pub async fn accept_peers(
        self,
        listener: TcpListener,
        on_connection: impl Fn(Connection) + Clone + Send + 'static,
    ) {
        let mut slots = ConnectionSlots::new(MAX_HANDSHAKE_COUNT, Arc::clone(&self.budget));
        let mut peer_slots = ConnectionSlots::new(MAX_HANDSHAKE_COUNT, TimeBudget::new().into());
        loop {
            let (socket, address) = accept_connection(&listener).await;
            let is_peer = self.peer_ips.lock().contains(&address.ip().to_canonical());
            let slots = if is_peer { &mut peer_slots } else { &mut slots };
            let (connector, on_connection) = (self.clone(), on_connection.clone());
            let handshake = async move {
                match connector.accept_peer(socket).await {
                    Ok(connection) => on_connection(connection),
                    Err(error) => tracing::debug!(%address, %error, "peer handshake failed"),
                }
            };
            slots.spawn_anonymous_task(address.ip(), handshake).await;
        }
    }

    async fn accept_peer(&self, socket: TcpStream) -> io::Result<Connection> {
        let (socket, tls) =
            timeout(HANDSHAKE_TIMEOUT, self.server.accept(socket)).await??.into_inner();
        Connection::new(socket, tls.into())
    }

    /// S9: ends the TLS session of `link`, and starts another on its socket, with the same roles.
    pub(super) async fn restart_session(&self, link: Link) -> io::Result<Connection> {
        let (socket, side) = timeout(HANDSHAKE_TIMEOUT, link.end_session()).await??;
        match side {
            Side::Client => self.start_session(&socket.peer_addr()?.to_string(), socket).await,
            Side::Server => self.accept_peer(socket).await,
        }
    }
}

/// Returns the key with which a node completes a handshake at `host:port`.
pub async fn probe_peer_address(host_and_port: &str) -> io::Result<PublicKey> {
    let key = SigningKey::generate(&mut rand::rng());
    let connector = Connector::new(&key, std::net::Ipv4Addr::UNSPECIFIED.into());
    // Unlike a node, which dials again, this caller gets one result.
    let connector = Connector { connect_timeout: HANDSHAKE_TIMEOUT, ..connector };
    Ok(connector.dial_peer(host_and_port).await?.public_key)
}

impl Connection {
    fn new(socket: TcpStream, tls: rustls::Connection) -> io::Result<Self> {
        // rustls refuses a peer without a common format, but not one that names no format.
        let format = (tls.alpn_protocol().and_then(decode_format))
            .ok_or_else(|| io::Error::other("the peer did not negotiate a peer format"))?;
        let encoded_key = tls.peer_certificates().and_then(<[_]>::first);
        let public_key = decode_public_key(encoded_key.map_or(&[], |key| key.as_ref()))
            .map_err(io::Error::other)?;
        let secret = tls
            .export_keying_material(Zeroizing::new([0; 32]), EXPORTER_LABEL, None)
            .map_err(io::Error::other)?;
        Ok(Self { public_key, secret, format, socket, tls })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    pub fn create_connector(seed: u8) -> Connector {
        Connector::new(&SigningKey::from_seed(&[seed; 32]), LOOPBACK)
    }

    /// Returns the results of the dialing and the accepting side.
    pub async fn connect_pair(
        client: &Connector,
        server: &Connector,
    ) -> (io::Result<Connection>, io::Result<Connection>) {
        let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::join!(client.dial_peer(&address), async {
            server.accept_peer(listener.accept().await?.0).await
        })
    }

    #[tokio::test]
    async fn both_ends_learn_the_keys_and_a_new_secret() {
        let (client, server) = (create_connector(1), create_connector(2));
        let (dialed, accepted) = connect_pair(&client, &server).await;
        let (dialed, accepted) = (dialed.unwrap(), accepted.unwrap());
        assert_eq!(accepted.public_key, SigningKey::from_seed(&[1; 32]).get_public_key());
        assert_eq!(dialed.public_key, SigningKey::from_seed(&[2; 32]).get_public_key());
        assert_eq!(dialed.secret, accepted.secret);
        // R2: a reconnection replaces the secret.
        assert_ne!(connect_pair(&client, &server).await.0.unwrap().secret, dialed.secret);
    }

    /// T2: a public key is useless without its private key, in both directions.
    #[tokio::test]
    async fn rejects_a_public_key_without_its_private_key() {
        let public_key = SigningKey::from_seed(&[1; 32]).get_public_key();
        let mismatched = Connector::with_public_key(
            public_key,
            &SigningKey::from_seed(&[3; 32]),
            LOOPBACK,
            PEER_FORMATS,
        );
        let honest = create_connector(2);
        let server_error = connect_pair(&mismatched, &honest).await.1.err().unwrap();
        let client_error = connect_pair(&honest, &mismatched).await.0.err().unwrap();
        for error in [server_error, client_error] {
            assert!(error.to_string().contains("BadSignature"), "{error}");
        }
    }

    /// A paused process or a proxy without a backend still finishes the TCP handshake.
    #[tokio::test]
    #[should_panic(expected = "known issue: a silent first address hides the node")]
    async fn dial_passes_an_address_that_accepts_and_stays_silent() {
        let silent_listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
        let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
        let addresses = [&silent_listener, &listener].map(|bound| bound.local_addr().unwrap());
        tokio::spawn(create_connector(2).accept_peers(listener, drop));
        let resolver = Resolver::new(move |_| Ok(addresses.to_vec()));
        let client =
            Connector { resolver, connect_timeout: HANDSHAKE_TIMEOUT, ..create_connector(1) };
        let result = client.dial_peer("node.invalid:7400").await;
        assert!(result.is_ok(), "known issue: a silent first address hides the node");
    }

    /// S6: an empty budget delays a handshake.
    #[tokio::test]
    async fn incoming_handshakes_wait_for_the_time_budget() {
        let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (started_at, budget) = (tokio::time::Instant::now(), Arc::new(TimeBudget::new()));
        // The share of 2 s, of which the burst covers one.
        budget.charge_time(Duration::from_millis(250));
        tokio::spawn(Connector { budget, ..create_connector(2) }.accept_peers(listener, drop));
        while create_connector(1).dial_peer(&address).await.is_err() {}
        assert!(started_at.elapsed() >= Duration::from_secs(1));
    }

    /// S6: each idle connection has its own address, and the peer's handshake is the oldest.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn connections_of_many_addresses_abort_no_handshake_of_a_peer() {
        let (client, server) = (create_connector(1), create_connector(2));
        connect_pair(&server, &client).await.0.unwrap();
        let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(server.accept_peers(listener, drop));
        let peer_socket = client.connect_socket(address).await.unwrap();
        let (mut other, mut idle_sockets) =
            (Connector { connect_timeout: HANDSHAKE_TIMEOUT, ..create_connector(3) }, Vec::new());
        for index in 0..MAX_HANDSHAKE_COUNT as u32 {
            other.source_ip = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + 1 + index).into();
            idle_sockets.push(other.connect_socket(address).await.unwrap());
        }
        // The listener accepts in order, so it has then seen every idle connection.
        other.dial_peer(&address.to_string()).await.unwrap();
        client.start_session(&address.to_string(), peer_socket).await.unwrap();
    }

    /// A full backlog drops each SYN, so the first connect succeeds only at a retransmission.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn dial_uses_an_earlier_connect_that_has_exceeded_the_timeout() {
        let socket = create_socket((LOOPBACK, 0).into()).unwrap();
        socket.bind((LOOPBACK, 0).into()).unwrap();
        let listener = socket.listen(0).unwrap().into_std().unwrap();
        let address = listener.local_addr().unwrap();
        let _queued_socket = TcpStream::connect(address).await.unwrap();
        let lifetime = Duration::from_secs(30);
        let pending_connects = PendingConnects::new(lifetime);
        let connector = Connector { pending_connects, ..create_connector(1) };
        for _ in 0..2 {
            let error = connector.connect_socket(address).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        }
        listener.accept().unwrap();
        // Unlike a listener, a stream can wait for readiness without accepting.
        let descriptor = std::os::fd::OwnedFd::from(listener.try_clone().unwrap());
        let backlog = TcpStream::from_std(descriptor.into()).unwrap();
        timeout(lifetime, backlog.readable()).await.expect("the first connect continues").unwrap();

        // The backlog is full again.
        let dialed = connector.connect_socket(address).await.unwrap();
        assert_eq!(listener.accept().unwrap().1, dialed.local_addr().unwrap());
    }

    fn create_release(formats: RangeInclusive<u8>) -> Connector {
        let key = SigningKey::from_seed(&[1; 32]);
        Connector::with_public_key(key.get_public_key(), &key, LOOPBACK, formats)
    }

    #[tokio::test]
    async fn link_has_the_highest_common_format_whichever_end_dials() {
        for (first, second, expected) in [(2..=2, 2..=3, 2), (2..=3, 2..=4, 3), (2..=3, 3..=4, 3)] {
            let (first, second) = (create_release(first), create_release(second));
            for (client, server) in [(&first, &second), (&second, &first)] {
                let (dialed, accepted) = connect_pair(client, server).await;
                assert_eq!(
                    (dialed.unwrap().format, accepted.unwrap().format),
                    (expected, expected)
                );
            }
        }
    }

    #[tokio::test]
    async fn names_the_formats_when_a_peer_has_only_format_1() {
        let error =
            connect_pair(&create_connector(1), &create_release(1..=1)).await.0.err().unwrap();
        assert!(
            error.to_string().starts_with("the peer supports none of the peer formats"),
            "{error}"
        );
    }

    /// Their frames have another encoding.
    #[tokio::test]
    async fn has_no_link_with_formats_4_and_5() {
        let (current, earlier) = (create_connector(2), create_release(4..=5));
        for (client, server) in [(&current, &earlier), (&earlier, &current)] {
            let (dialed, accepted) = connect_pair(client, server).await;
            assert!(dialed.is_err() && accepted.is_err());
        }
    }

    #[tokio::test]
    async fn dials_after_a_lookup_that_exceeds_the_timeouts_and_while_the_next_one_hangs() {
        let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(create_connector(2).accept_peers(listener, drop));
        let (answers, receiver) = std::sync::mpsc::channel();
        let receiver = Mutex::new(receiver);
        let resolver =
            Resolver::new(move |_| receiver.lock().unwrap().recv().map_err(io::Error::other));
        let connector = Connector { resolver, ..create_connector(1) };
        let answer_late = async {
            tokio::time::sleep(HANDSHAKE_TIMEOUT + CONNECT_TIMEOUT).await;
            answers.send(vec![address]).unwrap();
        };
        let (result, ()) = tokio::join!(connector.dial_peer("peer.invalid:1"), answer_late);
        result.unwrap();
        connector.dial_peer("peer.invalid:1").await.unwrap();
    }

    #[tokio::test]
    async fn rejects_another_wire_format_version() {
        for protocols in [vec![b"keymend/1".to_vec()], Vec::new()] {
            let mut client = create_connector(1);
            let mut config = rustls::ClientConfig::clone(client.client.config());
            config.alpn_protocols = protocols;
            client.client = Arc::new(config).into();
            let (dialed, accepted) = connect_pair(&client, &create_connector(2)).await;
            assert!(dialed.is_err() && accepted.is_err());
        }
    }
}
