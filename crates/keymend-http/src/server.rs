//! A plain HTTP/1.1 server with bounded connections, heads and bodies.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{future, io};

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, StatusCode};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use serde::Serialize;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use crate::StopToken;
use crate::shared_writer::SharedWriter;

/// Callers open one connection per concurrent request, so a stall causes a burst of connections.
const BACKLOG: u32 = 4096;
/// S6: a connection carries one request at a time, so this also bounds the requests in flight.
pub(crate) const MAX_CONNECTION_COUNT: usize = if cfg!(test) { 32 } else { 8192 };
const MAX_HEAD_BYTES: usize = 32 << 10;
/// Bounds the wait for a request's head, which includes a connection's idle time.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps the accept loop from spinning while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// At `MAX_CONNECTION_COUNT`, one more connection is asked to close after each such interval.
const EVICTION_INTERVAL: Duration = Duration::from_millis(1);
/// Bounds the wait of a closing connection for a caller that does not read its response.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the wait for open requests. The process is ended 5 s after a signal.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(4);

/// A body that has not been read yet.
pub type RequestBody = hyper::body::Incoming;
/// A request to the server.
pub type Request = http::Request<RequestBody>;
/// A response of the server.
pub type Response = http::Response<Full<Bytes>>;

/// Listens on `address`.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Calls `answer_request` for each request. It accepts connections until the future is dropped.
pub async fn serve_connections<S, F>(
    listener: TcpListener,
    state: Arc<S>,
    answer_request: fn(Arc<S>, Request) -> F,
) -> Infallible
where
    S: Send + Sync + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    serve_until_stopped(listener, state, answer_request, StopToken::new()).await;
    future::pending().await
}

/// Like [`serve_connections`] until `stop`. It then closes `listener`, and answers the open requests.
pub async fn serve_until_stopped<S, F>(
    listener: TcpListener,
    state: Arc<S>,
    answer_request: fn(Arc<S>, Request) -> F,
    stop: StopToken,
) where
    S: Send + Sync + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    let (permits, eviction) =
        (Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)), Arc::new(Notify::new()));
    let accept_connection = async || loop {
        let Ok((stream, _)) = listener.accept().await else {
            eviction.notify_one();
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        loop {
            if let Ok(permit) = permits.clone().try_acquire_owned() {
                return (stream, permit);
            }
            // It wakes the oldest connection, which closes at once if it is idle.
            eviction.notify_one();
            drop(timeout(EVICTION_INTERVAL, permits.acquire()).await);
        }
    };
    while let Some((stream, permit)) = stop.run_until_cancelled(accept_connection()).await {
        let (state, eviction, stop) = (state.clone(), eviction.clone(), stop.clone());
        tokio::spawn(async move {
            let closure = async {
                stop.run_until_cancelled(eviction.notified()).await;
            };
            serve_connection(stream, |request| answer_request(state.clone(), request), closure)
                .await;
            drop(permit);
        });
    }
    drop(listener);
    drop(timeout(DRAIN_TIMEOUT, permits.acquire_many(MAX_CONNECTION_COUNT as u32)).await);
}

/// Serves `stream` until `closure` completes and the current request is answered.
async fn serve_connection<F: Future<Output = Response>>(
    stream: TcpStream,
    answer_request: impl Fn(Request) -> F,
    closure: impl Future<Output = ()>,
) {
    let answer_lock = Semaphore::new(1);
    let service = service_fn(|request| {
        let (permit, response) = (answer_lock.try_acquire(), answer_request(request));
        async {
            let _permit = permit;
            Ok::<_, Infallible>(response.await)
        }
    });
    // A connection's error concerns only its caller, which sees it too.
    let _ = stream.set_nodelay(true);
    // Dropping `writer` shuts the socket down for writes.
    let (reader, writer) = stream.into_split();
    // hyper sees no disconnect while it has bytes of a further request. The socket is not registered
    // for priority data, so only the caller's FIN or RST ends this wait.
    let mut disconnect = pin!(writer.ready(Interest::PRIORITY));
    let stream = tokio::io::join(reader, SharedWriter(writer.as_ref()));
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(READ_TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        biased;
        () = run_until_disconnect(&mut connection, &mut disconnect, &answer_lock) => return,
        () = closure => connection.as_mut().graceful_shutdown(),
    }
    tokio::select! {
        biased;
        () = run_until_disconnect(&mut connection, &mut disconnect, &answer_lock) => {}
        () = async { drop(answer_lock.acquire().await); sleep(WRITE_TIMEOUT).await } => {}
    }
}

/// After a pause of the process, `disconnect` and the input of an open request are ready together, and
/// the request must not finish. One that arrives with `disconnect` still gets an immediate response.
async fn run_until_disconnect(
    mut connection: impl Future + Unpin,
    disconnect: impl Future,
    answer_lock: &Semaphore,
) {
    tokio::select! {
        biased;
        _ = disconnect => {}
        _ = &mut connection => return,
    }
    let has_open_request = answer_lock.available_permits() == 0;
    tokio::select! {
        biased;
        _ = connection, if !has_open_request => {}
        () = async {} => {}
    }
}

/// Returns a response with `body` as JSON.
pub fn build_json_response(status: StatusCode, body: &impl Serialize) -> Response {
    let mut response =
        Response::new(serde_json::to_vec(body).expect("a body has only string keys").into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
