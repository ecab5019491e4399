//! Accepts HTTP connections, and limits their number, their requests and their duration.

mod budget;
mod health;
mod slots;
mod tls;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderValue, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use keymend_api::WARM_UP_HEADER;
use keymend_protocol::api::{ErrorCode, RequestError};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tower_service::Service;

use self::budget::RequestBudget;
pub(crate) use self::health::create_health_router;
use self::slots::{Activity, ConnectionSlots, RequestGuard};
pub(crate) use self::tls::create_acceptor;
use crate::http::HttpError;
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connection};
use crate::metrics::Metrics;

/// Further connections replace idle ones, or else wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 2048;
const MAX_STREAM_COUNT: usize = 4096;
/// Covers reading the body and executing the request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long an HTTP/1.1 connection may wait for a request head, and the period of HTTP/2 pings.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_HEADER_BYTES: usize = 16 * 1024;
const HTTP2_WINDOW_BYTES: u32 = 4 << 20;

/// Serves one router on one listening socket.
pub(crate) struct HttpServer {
    router: Router,
    /// `None` serves plain HTTP.
    acceptor: Option<TlsAcceptor>,
    builder: auto::Builder<TokioExecutor>,
    budget: RequestBudget,
    metrics: Arc<Metrics>,
}

impl HttpServer {
    pub fn new(router: Router, acceptor: Option<TlsAcceptor>, metrics: Arc<Metrics>) -> Arc<Self> {
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(4 * MAX_HEADER_BYTES);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(IDLE_TIMEOUT)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .max_concurrent_streams(MAX_STREAM_COUNT as u32)
            // A client resets the stream of each hedge that loses, also many at once after a pause.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT)
            // S6: without a limit, the resets for a client that does not read queue forever.
            .max_local_error_reset_streams(MAX_STREAM_COUNT)
            .initial_stream_window_size(HTTP2_WINDOW_BYTES)
            .initial_connection_window_size(HTTP2_WINDOW_BYTES)
            .auto_date_header(false);
        Arc::new(Self { router, acceptor, builder, budget: RequestBudget::new(), metrics })
    }

    /// Accepts connections until it is dropped. They last until `shutdown` ends them.
    pub async fn accept_clients(
        self: Arc<Self>,
        listener: TcpListener,
        shutdown: &GracefulShutdown,
    ) -> Infallible {
        let mut slots = ConnectionSlots::new(MAX_CONNECTION_COUNT);
        loop {
            let (socket, address) = accept_connection(&listener).await;
            let (server, watcher) = (Arc::clone(&self), shutdown.watcher());
            let serve_connection = move |activity| async move {
                if let Err(error) = server.serve_socket(socket, watcher, activity).await {
                    tracing::debug!(%address, %error, "HTTP connection failed");
                }
            };
            slots.spawn_connection(serve_connection).await;
        }
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        watcher: Watcher,
        activity: Activity,
    ) -> Result<(), axum::BoxError> {
        // Choosing the version here spares hyper its detection, which has no timeout.
        let builder = self.builder.clone();
        let Some(acceptor) = &self.acceptor else {
            return self.serve_stream(builder.http1_only(), socket, watcher, activity).await;
        };
        let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        let builder = if is_http2 { builder.http2_only() } else { builder.http1_only() };
        self.serve_stream(builder, stream, watcher, activity).await
    }

    async fn serve_stream(
        self: Arc<Self>,
        builder: auto::Builder<TokioExecutor>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        watcher: Watcher,
        activity: Activity,
    ) -> Result<(), axum::BoxError> {
        let service = service_fn(move |request| {
            Arc::clone(&self).handle_request(request, activity.start_request())
        });
        watcher.watch(builder.serve_connection(TokioIo::new(stream), service)).await
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        _guard: RequestGuard,
    ) -> Result<Response, Infallible> {
        let result = timeout(REQUEST_TIMEOUT, self.route_request(request)).await;
        let result = result.unwrap_or_else(|_| {
            let message = format!("the request exceeded its timeout of {REQUEST_TIMEOUT:?}");
            Err(RequestError::new(ErrorCode::Unavailable, message))
        });
        let mut response = result.unwrap_or_else(|error| {
            self.metrics.refused_http_requests.inc();
            HttpError::from(error).into_response()
        });
        if self.metrics.warmed_up.get() == 0 || self.metrics.is_audit_stalled.load(Relaxed) {
            response.headers_mut().insert(WARM_UP_HEADER, HeaderValue::from_static("1"));
        }
        #[cfg(feature = "plaintext-tap")]
        let response = crate::tap::record_response(response).await;
        Ok(response)
    }

    async fn route_request(&self, request: Request<Incoming>) -> Result<Response, RequestError> {
        let (parts, body) = request.into_parts();
        let (body, _reservation) = self.budget.read_body(body).await?;
        let Ok(response) = self.router.clone().call(Request::from_parts(parts, body)).await;
        let (parts, body) = response.into_parts();
        Ok(Response::from_parts(parts, self.budget.charge_response(body).await?))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    /// S6: the server queues a reset for each malformed request.
    #[tokio::test]
    async fn closes_a_connection_after_too_many_stream_errors() {
        let server = HttpServer::new(Router::new(), None, Arc::new(Metrics::new()));
        let mut input = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
        for stream_id in (1u32..).step_by(2).take(2 * MAX_STREAM_COUNT) {
            // A complete request whose only header is `:method GET`.
            input.extend([&[0, 0, 1, 1, 5], &stream_id.to_be_bytes()[..], &[0x82]].concat());
        }
        let (mut client, stream) = duplex(1 << 20);
        client.write_all(&input).await.unwrap();
        client.shutdown().await.unwrap();
        let (builder, shutdown) = (server.builder.clone().http2_only(), GracefulShutdown::new());
        let error = server
            .serve_stream(builder, stream, shutdown.watcher(), Activity::new())
            .await
            .unwrap_err();
        assert!(format!("{error:?}").contains("ENHANCE_YOUR_CALM"), "{error:?}");
    }
}
