//! Accepts HTTP connections, and limits their number, their requests and their duration.

mod caller;
mod charged_body;
mod connection;
mod drain;
mod handshakes;
mod health;
mod limits;
mod memory;
mod slots;
mod time_budget;
mod tls;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request, Version};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use keymend_api::WARM_UP_HEADER;
use keymend_protocol::api::{ErrorCode, RequestError};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::InspectWriter;
use tower_service::Service;

pub(crate) use self::caller::Caller;
use self::caller::Resources;
use self::connection::Connection;
pub(crate) use self::drain::Drain;
pub(crate) use self::handshakes::TlsListener;
pub(crate) use self::health::create_health_router;
pub(crate) use self::limits::ConnectionLimits;
pub(crate) use self::memory::Reservation;
pub(crate) use self::slots::ConnectionSlots;
use self::time_budget::SlicedSocket;
pub(crate) use self::time_budget::TimeBudget;
pub use self::tls::check_certificate;
pub(crate) use self::tls::create_acceptor;
use crate::http::HttpError;
use crate::listener::accept_connection;
use crate::metrics::Metrics;

/// The connections beyond the limit that are told so at once.
const MAX_SURPLUS_COUNT: usize = 256;
/// Such a connection is closed after this long, so that its client competes for a slot again.
const SURPLUS_DURATION: Duration = Duration::from_secs(2);
const ACCEPTS_PER_TURN: usize = 16;
const MAX_STREAM_COUNT: usize = 4096;
/// Covers reading the body and executing the request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const PING_INTERVAL: Duration = Duration::from_secs(60);
const MAX_HEADER_BYTES: usize = 16 * 1024;
const HTTP2_WINDOW_BYTES: u32 = 4 << 20;

/// Completes if a connection has had no request after `idle_timeout`. hyper has no timeout for the
/// preface of HTTP/2.
async fn wait_until_unused(has_request: Arc<AtomicBool>, idle_timeout: Duration) {
    sleep(idle_timeout).await;
    if has_request.load(Relaxed) {
        std::future::pending().await
    }
}

/// A connection that has finished its handshakes.
struct Accepted<S> {
    stream: S,
    address: SocketAddr,
    is_http2: bool,
    watcher: Watcher,
}

/// Serves one router on one listening socket.
pub(crate) struct HttpServer {
    router: Router,
    limits: ConnectionLimits,
    builder: auto::Builder<TokioExecutor>,
    resources: Arc<Resources>,
    anonymous_budget: Arc<TimeBudget>,
    metrics: Arc<Metrics>,
    drain: Arc<Drain>,
}

impl HttpServer {
    pub fn new(
        router: Router,
        limits: ConnectionLimits,
        metrics: Arc<Metrics>,
        anonymous_budget: Arc<TimeBudget>,
        drain: Arc<Drain>,
    ) -> Arc<Self> {
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(limits.idle_timeout)
            .max_buf_size(4 * MAX_HEADER_BYTES);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .max_concurrent_streams(MAX_STREAM_COUNT as u32)
            // A client resets the stream of each hedge that loses, also many at once after a pause.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT)
            // S6: without a limit, the resets for a client that does not read queue forever.
            .max_local_error_reset_streams(MAX_STREAM_COUNT)
            .initial_stream_window_size(HTTP2_WINDOW_BYTES)
            .initial_connection_window_size(HTTP2_WINDOW_BYTES)
            .auto_date_header(false);
        Arc::new(Self {
            router,
            limits,
            builder,
            resources: Resources::new(),
            drain,
            anonymous_budget,
            metrics,
        })
    }

    /// Returns once no request with a verified credential is open.
    pub async fn wait_for_client_requests(&self) {
        while self.resources.has_verified_requests() {
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Serves the connections of `listener` until it is dropped. They last until `shutdown` ends them.
    pub async fn accept_tls_clients(
        self: Arc<Self>,
        listener: &mut TlsListener,
        shutdown: &GracefulShutdown,
    ) -> Infallible {
        let mut slots = self.create_slots();
        self.throttle_listener(async {
            loop {
                for _ in 0..ACCEPTS_PER_TURN {
                    let (stream, address) = listener.accept_stream().await;
                    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
                    let accepted =
                        Accepted { stream, address, is_http2, watcher: shutdown.watcher() };
                    self.admit_connection(&mut slots, accepted).await;
                }
                yield_now().await;
            }
        })
        .await
    }

    /// Like [`Self::accept_tls_clients`], for plain HTTP/1.1.
    pub async fn accept_plain_clients(
        self: Arc<Self>,
        listener: TcpListener,
        shutdown: &GracefulShutdown,
    ) -> Infallible {
        let mut slots = self.create_slots();
        self.throttle_listener(async {
            loop {
                for _ in 0..ACCEPTS_PER_TURN {
                    let (socket, address) = accept_connection(&listener).await;
                    let (stream, watcher) = (SlicedSocket::wrap_socket(socket), shutdown.watcher());
                    let accepted = Accepted { stream, address, is_http2: false, watcher };
                    self.admit_connection(&mut slots, accepted).await;
                }
                yield_now().await;
            }
        })
        .await
    }

    /// Returns the regular slots, and those of the connections that are refused.
    fn create_slots(&self) -> [ConnectionSlots; 2] {
        [self.limits.connection_count, MAX_SURPLUS_COUNT]
            .map(|capacity| ConnectionSlots::new(capacity, self.anonymous_budget.clone()))
    }

    /// The listener takes its turns like a source of its own.
    async fn throttle_listener<T>(&self, accept_all: impl Future<Output = T>) -> T {
        let source = Connection::new(self.anonymous_budget.clone(), Arc::default());
        source.throttle_transport(accept_all).await
    }

    async fn admit_connection(
        self: &Arc<Self>,
        [slots, surplus_slots]: &mut [ConnectionSlots; 2],
        accepted: Accepted<impl AsyncRead + AsyncWrite + Unpin + Send + 'static>,
    ) {
        let is_surplus = !slots.release_slot();
        if is_surplus {
            surplus_slots.force_release().await;
        }
        let slots = if is_surplus { surplus_slots } else { slots };
        slots.spawn_connection(accepted.address.ip(), |connection| {
            connection.is_surplus.store(is_surplus, Relaxed);
            // A closed connection's handle keeps the task's memory, but not that of a box.
            Box::pin(Arc::clone(self).serve_connection(accepted, connection))
        });
    }

    async fn serve_connection(
        self: Arc<Self>,
        accepted: Accepted<impl AsyncRead + AsyncWrite + Unpin + Send + 'static>,
        connection: Arc<Connection>,
    ) {
        let Accepted { stream, address, is_http2, watcher } = accepted;
        let transport = Box::pin(self.serve_stream(is_http2, stream, watcher, connection.clone()));
        let result = tokio::select! {
            result = connection.throttle_transport(transport) => result,
            () = connection.wait_for_eviction() => Err("the client does not read its responses".into()),
            () = sleep(SURPLUS_DURATION), if connection.is_surplus.load(Relaxed) => Ok(()),
        };
        if let Err(error) = result {
            tracing::debug!(%address, %error, "HTTP connection failed");
        }
    }

    /// Choosing the version with `is_http2` spares hyper its detection, which has no timeout.
    async fn serve_stream(
        self: Arc<Self>,
        is_http2: bool,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        watcher: Watcher,
        connection: Arc<Connection>,
    ) -> Result<(), axum::BoxError> {
        let target = Arc::clone(&connection.client_eviction);
        let record_progress = move |_: &[u8]| *target.progressed_at.lock() = Some(Instant::now());
        let stream = InspectWriter::new(stream, record_progress);
        let (builder, stream) = (self.builder.clone(), TokioIo::new(stream));
        let has_request = Arc::new(AtomicBool::new(false));
        let expiry = wait_until_unused(has_request.clone(), self.limits.idle_timeout);
        let handle_request = move |request| {
            has_request.store(true, Relaxed);
            let caller = Caller::new(self.resources.clone(), connection.clone(), &request);
            Arc::clone(&self).handle_request(request, caller)
        };
        if is_http2 {
            let builder = builder.http2_only();
            let service = builder.serve_connection(stream, service_fn(handle_request));
            return tokio::select! {
                biased;
                result = watcher.watch(service) => result,
                () = expiry => Err("the client has sent no request".into()),
            };
        }
        // Inside the connection's task, a request would hold the turn for which that task waits.
        let service = service_fn(move |request| {
            let mut task = JoinSet::from_iter([handle_request(request)]);
            async move {
                task.join_next().await.expect("the set has a task").map(|Ok(response)| response)
            }
        });
        watcher.watch(builder.http1_only().serve_connection(stream, service)).await
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        caller: Arc<Caller>,
    ) -> Result<Response, Infallible> {
        let is_http1 = request.version() < Version::HTTP_2;
        let response = pin!(self.route_request(request, &caller));
        let result = tokio::select! {
            biased;
            error = caller.wait_for_eviction() => Ok(Err(error)),
            result = timeout(REQUEST_TIMEOUT, caller.charge_polls(response)) => result,
        };
        let result = result.unwrap_or_else(|_| {
            let message = format!("the request exceeded its timeout of {REQUEST_TIMEOUT:?}");
            Err(RequestError::new(ErrorCode::Unavailable, message))
        });
        if result.is_err() || caller.is_refused.load(Relaxed) {
            self.metrics.refused_http_requests.inc();
        }
        let mut response = result.unwrap_or_else(|error| HttpError::from(error).into_response());
        let is_draining = self.drain.has_started();
        // A request that meets the closing of an idle HTTP/1.1 connection would fail.
        if is_http1 && (is_draining || caller.is_surplus()) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if is_draining
            || self.metrics.warmed_up.get() == 0
            || self.metrics.is_audit_stalled.load(Relaxed)
        {
            response.headers_mut().insert(WARM_UP_HEADER, HeaderValue::from_static("1"));
        }
        #[cfg(feature = "plaintext-tap")]
        let response = crate::tap::record_response(response).await;
        Ok(response)
    }

    async fn route_request(
        &self,
        request: Request<Incoming>,
        caller: &Arc<Caller>,
    ) -> Result<Response, RequestError> {
        let (mut parts, body) = request.into_parts();
        parts.extensions.insert(Arc::clone(caller));
        let is_liveness_probe = parts.uri.path() == health::LIVENESS_PATH;
        let call_router = |body| self.router.clone().call(Request::from_parts(parts, body));
        // A refusal would cost as much as this answer, and would restart a working node.
        let Ok(response) = if is_liveness_probe {
            call_router(Body::empty()).await
        } else if caller.is_surplus() {
            let count = self.limits.connection_count;
            let message = format!("the node has its limit of {count} busy connections");
            return Err(RequestError::new(ErrorCode::Overloaded, message));
        } else {
            let body = caller.read_body(body).await?;
            caller.run_handler(|| call_router(body)).await
        };
        let (parts, body) = response.into_parts();
        Ok(Response::from_parts(parts, caller.charge_response(body).await?))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    const LIMITS: ConnectionLimits = ConnectionLimits {
        connection_count: 1,
        handshake_count: 1,
        idle_timeout: Duration::from_secs(60),
    };

    /// S6: the responses share 160 KB/s, so each one advances less often than the connection.
    #[tokio::test(start_paused = true)]
    async fn full_response_pool_keeps_a_connection_that_reads_slowly() {
        let budget = Arc::new(TimeBudget::new());
        let router = Router::new().fallback(async || vec![0u8; 1 << 20]);
        let metrics = Arc::new(Metrics::new());
        let server = HttpServer::new(router, LIMITS, metrics, budget.clone(), Arc::default());
        let (connection, shutdown) =
            (Connection::new(budget, Arc::default()), GracefulShutdown::new());
        connection.record_verification();
        let (client_stream, stream) = duplex(1 << 16);
        tokio::spawn(server.serve_stream(true, stream, shutdown.watcher(), connection.clone()));
        let (mut client, transport) = h2::client::handshake(client_stream).await.unwrap();
        tokio::spawn(transport);
        let (read_lock, mut refusal_count) = (Arc::new(tokio::sync::Mutex::new(())), 0);
        for _ in 0..100 {
            let request = Request::get("https://node/").body(()).unwrap();
            client = client.ready().await.unwrap();
            let response = client.send_request(request, true).unwrap().0.await.unwrap();
            refusal_count += usize::from(!response.status().is_success());
            let (mut body, read_lock) = (response.into_body(), read_lock.clone());
            tokio::spawn(async move {
                while let Some(Ok(chunk)) = body.data().await {
                    let _guard = read_lock.lock().await;
                    sleep(Duration::from_millis(100)).await;
                    body.flow_control().release_capacity(chunk.len()).unwrap();
                }
            });
            sleep(Duration::from_millis(100)).await;
        }
        assert!(timeout(Duration::ZERO, connection.wait_for_eviction()).await.is_err());
        assert!(refusal_count > 0, "the pool is not full");
    }

    #[tokio::test]
    async fn counts_a_verified_request_that_exceeds_the_memory_limit() {
        for (extra_bytes, expected_count) in [(0, 0), (1 << 30, 1)] {
            let router = Router::new().fallback(async move |request: axum::extract::Request| {
                let caller = request.extensions().get::<Arc<Caller>>().unwrap();
                let client = keymend_crypto::identity::PublicKey([1; 32]);
                caller.record_verification(client, extra_bytes).map(drop).map_err(HttpError::from)
            });
            let (budget, metrics) = (Arc::new(TimeBudget::new()), Arc::new(Metrics::new()));
            let server =
                HttpServer::new(router, LIMITS, metrics.clone(), budget.clone(), Arc::default());
            let (connection, shutdown) =
                (Connection::new(budget, Arc::default()), GracefulShutdown::new());
            let (mut client, stream) = duplex(1 << 16);
            tokio::spawn(server.serve_stream(false, stream, shutdown.watcher(), connection));
            client.write_all(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n").await.unwrap();
            tokio::io::AsyncReadExt::read_u8(&mut client).await.unwrap();
            assert_eq!(metrics.refused_http_requests.get(), expected_count);
        }
    }

    /// S6: a large send buffer would hide a slow reader's progress from the response pool.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn progress_of_a_tcp_reader_shows_within_half_a_mebibyte() {
        let budget = Arc::new(TimeBudget::new());
        let router = Router::new().fallback(async || vec![0u8; 16 << 20]);
        let metrics = Arc::new(Metrics::new());
        let server = HttpServer::new(router, LIMITS, metrics, budget.clone(), Arc::default());
        let (connection, shutdown) =
            (Connection::new(budget, Arc::default()), GracefulShutdown::new());
        connection.record_verification();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = tokio::net::TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(64 << 10).unwrap();
        let mut client = client.connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        let stream = SlicedSocket::wrap_socket(socket);
        tokio::spawn(server.serve_stream(false, stream, shutdown.watcher(), connection.clone()));
        client.write_all(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n").await.unwrap();
        let progressed_at = &connection.client_eviction.progressed_at;
        for _ in 0..16 {
            *progressed_at.lock() = None;
            tokio::io::AsyncReadExt::read_exact(&mut client, &mut vec![0; 512 << 10])
                .await
                .unwrap();
            let deadline = std::time::Instant::now() + Duration::from_secs(30);
            while progressed_at.lock().is_none() {
                assert!(std::time::Instant::now() < deadline, "the server notices no progress");
                sleep(Duration::from_millis(1)).await;
            }
            // The server fills the send buffer.
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// S6: the server queues a reset for each malformed request.
    #[tokio::test]
    async fn closes_a_connection_after_too_many_stream_errors() {
        let budget = Arc::new(TimeBudget::new());
        let server = HttpServer::new(
            Router::new(),
            LIMITS,
            Arc::new(Metrics::new()),
            budget.clone(),
            Arc::default(),
        );
        let mut input = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
        for stream_id in (1u32..).step_by(2).take(2 * MAX_STREAM_COUNT) {
            // A complete request whose only header is `:method GET`.
            input.extend([&[0, 0, 1, 1, 5], &stream_id.to_be_bytes()[..], &[0x82]].concat());
        }
        let (mut client, stream) = duplex(1 << 20);
        client.write_all(&input).await.unwrap();
        client.shutdown().await.unwrap();
        let (connection, shutdown) =
            (Connection::new(budget, Arc::default()), GracefulShutdown::new());
        let error =
            server.serve_stream(true, stream, shutdown.watcher(), connection).await.unwrap_err();
        assert!(format!("{error:?}").contains("ENHANCE_YOUR_CALM"), "{error:?}");
    }
}
