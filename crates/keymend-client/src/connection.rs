//! One HTTP/2 connection.

use std::error::Error as StdError;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderName, HeaderValue, Method, Uri};
use keymend_api::{INCARNATION_SERVER_NAME, connect_first};
use keymend_crypto::identity::PublicKey;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::io::InspectReader;

use crate::cluster::Cluster;
use crate::dispatch::CHECK_INTERVAL;
use crate::tls::{CONNECTOR, extract_public_key};
use crate::{Error, Result};

/// Bounds the memory that a faulty node can make the client allocate for one response.
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// The most memory that a `Content-Length` alone allocates. It holds a page of keys.
const MAX_RESERVED_BYTES: usize = 2 << 20;
const FLOW_CONTROL_WINDOW_BYTES: u32 = 8 << 20;
/// Streams that were dropped after a hedge won, and whose late frames must not end the connection.
const MAX_RESET_STREAM_COUNT: usize = 4096;
/// A response of which nothing has arrived for this long has stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that a byte may take on a slow link.
pub(crate) const TIME_PER_BYTE: Duration = Duration::from_micros(20);
/// Even a slow link carries several shorter bodies within the latency target.
pub(crate) const LARGE_BODY_BYTES: u64 = 8 << 10;
/// An upload that fills a link delays a probe by more than this.
const IDLE_LINK_DELAY: Duration = Duration::from_millis(100);

type BoxError = Box<dyn StdError + Send + Sync>;

/// An HTTP/2 connection to a server that has proved possession of `public_key`.
pub(crate) struct Connection {
    pub(crate) address: String,
    pub(crate) public_key: PublicKey,
    /// The duration of the TCP handshake.
    pub(crate) round_trip: Duration,
    /// The duration of all handshakes. Unlike `round_trip`, it includes the link behind a proxy.
    pub(crate) handshake_duration: Duration,
    authority: Authority,
    sender: SendRequest<Bytes>,
    driver: JoinHandle<Result<(), h2::Error>>,
    transfers: Arc<Mutex<Transfers>>,
}

/// The progress of large bodies, behind which a probe and its answer wait.
#[derive(Default)]
struct Transfers {
    /// When a part of an incomplete response last arrived.
    received_at: Option<Instant>,
    /// When the socket last delivered bytes. A TLS record yields no part of a response before its end.
    read_at: Option<Instant>,
    /// When the request bodies have crossed a slow link.
    uploaded_at: Option<Instant>,
    /// The total length of the large request bodies whose streams are open.
    open_body_bytes: u64,
    /// The running calls of [`Connection::wait_until_drained`].
    draining_count: usize,
}

/// Counts a length in [`Transfers::open_body_bytes`] until it is dropped.
struct OpenBody<'a>(&'a Mutex<Transfers>, u64);

impl<'a> OpenBody<'a> {
    /// Also postpones [`Transfers::uploaded_at`]. The body shares the link with the open ones.
    fn new(transfers: &'a Mutex<Transfers>, body_bytes: u64) -> Self {
        let mut locked = transfers.lock();
        let duration = TIME_PER_BYTE.mul_f64((locked.open_body_bytes + body_bytes) as f64);
        locked.uploaded_at = locked.uploaded_at.max(Some(Instant::now() + duration));
        let counted_bytes = if body_bytes > LARGE_BODY_BYTES { body_bytes } else { 0 };
        locked.open_body_bytes += counted_bytes;
        Self(transfers, counted_bytes)
    }
}

impl Drop for OpenBody<'_> {
    fn drop(&mut self) {
        self.0.lock().open_body_bytes -= self.1;
    }
}

/// Counts in [`Transfers::draining_count`] until it is dropped.
struct Drain<'a>(&'a Mutex<Transfers>);

impl Drop for Drain<'_> {
    fn drop(&mut self) {
        self.0.lock().draining_count -= 1;
    }
}

impl Transfers {
    /// Returns when all transfers count as stalled, or `None` if they do already.
    /// Any byte that was read after `start` is progress.
    fn get_stall_time(&self, start: Instant) -> Option<Instant> {
        let received_at = self.read_at.filter(|time| *time > start).max(self.received_at);
        let active_at = (self.draining_count > 0).then(Instant::now).or(received_at);
        let stall_time = active_at.map(|time| time + STALL_TIMEOUT).max(self.uploaded_at);
        stall_time.filter(|time| Instant::now() < *time)
    }
}

/// A request that can be sent to any node. A request with a body is a `POST`.
#[derive(Clone)]
pub(crate) struct HttpRequest {
    pub(crate) target: PathAndQuery,
    pub(crate) headers: Vec<(HeaderName, HeaderValue)>,
    pub(crate) body: Option<Bytes>,
}

/// A complete response.
pub(crate) type HttpResponse = http::Response<Vec<u8>>;

impl HttpRequest {
    /// Returns a `GET` of `path` without authorization.
    pub(crate) fn from_path(path: &'static str) -> Self {
        Self { target: PathAndQuery::from_static(path), headers: Vec::new(), body: None }
    }
}

impl Connection {
    /// Connects to `address`, a `host:port`. It calls `on_connect` after the TCP handshake.
    pub(crate) async fn open(
        cluster: &Cluster,
        address: &str,
        on_connect: impl FnOnce(),
    ) -> Result<Self> {
        Self::run_handshakes(cluster, address, on_connect)
            .await
            .map_err(|error| describe_failure(address, &error))
    }

    async fn run_handshakes(
        cluster: &Cluster,
        address: &str,
        on_connect: impl FnOnce(),
    ) -> Result<Self, BoxError> {
        let connect = async |socket_address: SocketAddr| {
            let started = Instant::now();
            Ok((cluster.environment.connect_socket(socket_address).await?, started.elapsed()))
        };
        let (socket, round_trip) =
            connect_first(cluster.resolver.resolve_address(address).await?, connect).await?;
        on_connect();
        let transfers = Arc::new(Mutex::new(Transfers::default()));
        let socket_transfers = transfers.clone();
        let socket = InspectReader::new(socket, move |_| {
            socket_transfers.lock().read_at = Some(Instant::now());
        });
        let connected_at = Instant::now();
        let stream = CONNECTOR.connect(INCARNATION_SERVER_NAME.try_into()?, socket).await?;
        let public_key = (stream.get_ref().1.peer_certificates())
            .and_then(|certificates| extract_public_key(certificates.first()?))
            .ok_or("the certificate has no Ed25519 key")?;
        let authority = address.parse()?;
        let mut builder = h2::client::Builder::new();
        if cluster.environment.is_deterministic() {
            // h2 measures this duration with the real clock.
            builder.reset_stream_duration(Duration::MAX);
        }
        let (sender, driver) = builder
            .enable_push(false)
            .initial_window_size(FLOW_CONTROL_WINDOW_BYTES)
            .initial_connection_window_size(FLOW_CONTROL_WINDOW_BYTES)
            .max_concurrent_reset_streams(MAX_RESET_STREAM_COUNT)
            .max_local_error_reset_streams(Some(MAX_RESET_STREAM_COUNT))
            .handshake(stream)
            .await?;
        let (address, driver) = (address.into(), tokio::spawn(driver));
        let handshake_duration = round_trip + connected_at.elapsed();
        Ok(Self {
            address,
            public_key,
            round_trip,
            handshake_duration,
            authority,
            sender,
            driver,
            transfers,
        })
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.driver.is_finished()
    }

    /// Returns whether a part of an incomplete response has arrived after `start`.
    pub(crate) fn has_received_since(&self, start: Instant) -> bool {
        self.transfers.lock().received_at > Some(start)
    }

    /// Fails the requests in flight, as soon as no body is in transit. `start` is the time of the redial.
    pub(crate) fn close_when_stalled(&self, start: Instant) {
        let (transfers, driver) = (self.transfers.clone(), self.driver.abort_handle());
        let get_stall_time = move || transfers.lock().get_stall_time(start);
        tokio::spawn(async move {
            while let Some(stall_time) = get_stall_time() {
                sleep_until(stall_time).await;
            }
            driver.abort();
        });
    }

    /// Returns how long a probe or a handshake may take on a link that no upload fills.
    pub(crate) fn get_idle_timeout(&self) -> Duration {
        IDLE_LINK_DELAY + self.handshake_duration
    }

    /// Probes until no request body delays the answer, and returns whether one did. The connection
    /// does not count as stalled meanwhile.
    pub(crate) async fn wait_until_drained(&self) -> bool {
        self.transfers.lock().draining_count += 1;
        let (_drain, mut was_delayed) = (Drain(&self.transfers), false);
        loop {
            // A probe would overtake the part of a body that is not yet in the socket's buffer.
            sleep(CHECK_INTERVAL).await;
            let started = Instant::now();
            let result = self.send_request(HttpRequest::from_path("/livez")).await;
            if result.is_err() || started.elapsed() < self.get_idle_timeout() {
                return was_delayed;
            }
            was_delayed = true;
        }
    }

    /// Sends `request` and reads the whole response. Dropping the future resets the stream.
    pub(crate) async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse> {
        self.run_stream(request).await.map_err(|error| describe_failure(&self.address, &error))
    }

    async fn run_stream(&self, request: HttpRequest) -> Result<HttpResponse, BoxError> {
        let mut head = http::Request::new(());
        *head.method_mut() = if request.body.is_some() { Method::POST } else { Method::GET };
        *head.uri_mut() = Uri::builder()
            .scheme(Scheme::HTTPS)
            .authority(self.authority.clone())
            .path_and_query(request.target)
            .build()?;
        head.headers_mut().extend(request.headers);
        let mut sender = self.sender.clone().ready().await?;
        let (response, mut upload) = sender.send_request(head, request.body.is_none())?;
        let _open_body =
            request.body.as_ref().map(|body| OpenBody::new(&self.transfers, body.len() as u64));
        if let Some(body) = request.body {
            upload.send_data(body, true)?;
        }
        let (head, mut download) = response.await?.into_parts();
        let length = head.headers.get(http::header::CONTENT_LENGTH);
        let length = length.and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0);
        let mut body = Vec::with_capacity(MAX_RESERVED_BYTES.min(length));
        while let Some(chunk) = download.data().await.transpose()? {
            if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
                return Err(format!("the response exceeds {MAX_RESPONSE_BYTES} bytes").into());
            }
            body.extend_from_slice(&chunk);
            if body.len() < length {
                self.transfers.lock().received_at = Some(Instant::now());
            }
            download.flow_control().release_capacity(chunk.len())?;
        }
        Ok(HttpResponse::from_parts(head, body))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

fn describe_failure(address: &str, error: &BoxError) -> Error {
    Error::Connection { address: address.into(), reason: error.to_string() }
}
