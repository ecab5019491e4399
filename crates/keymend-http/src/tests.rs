use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use http::header::CONNECTION;
use http_body_util::{Full, StreamBody};
use hyper::body::Frame;
use keymend_api::Resolver;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::client::MAX_REQUEST_COUNT;
use crate::server::MAX_CONNECTION_COUNT;
use crate::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn start_server<S: Send + Sync + 'static, F: Future<Output = Response> + Send + 'static>(
    state: Arc<S>,
    answer_request: fn(Arc<S>, Request) -> F,
) -> SocketAddr {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_connections(listener, state, answer_request));
    address
}

async fn post_request(endpoint: &Endpoint) -> Result<(), String> {
    endpoint.post_json("", None, Bytes::new(), TIMEOUT).await.map(drop)
}

#[tokio::test]
async fn callers_that_are_idle_or_do_not_read_lock_nobody_out() {
    for request in ["", "GET /long HTTP/1.1\r\n\r\n"] {
        // The body exceeds the buffers of both sockets.
        let address =
            start_server(Arc::new(Bytes::from(vec![0; 64 << 20])), |body, request| async move {
                Response::new(if request.uri() == "/long" {
                    (*body).clone().into()
                } else {
                    Full::default()
                })
            });
        let mut streams = Vec::new();
        for _ in 0..MAX_CONNECTION_COUNT {
            streams.push(TcpStream::connect(address).await.unwrap());
            streams.last_mut().unwrap().write_all(request.as_bytes()).await.unwrap();
        }
        post_request(&format!("http://{address}").parse().unwrap()).await.unwrap();
    }
}

#[tokio::test]
async fn client_bounds_its_connections_during_a_stall() {
    let state = Arc::new((AtomicUsize::new(0), Semaphore::new(0)));
    let address = start_server(state.clone(), |state, _| async move {
        state.0.fetch_add(1, Ordering::Relaxed);
        drop(state.1.acquire().await);
        Response::default()
    });
    let endpoint = format!("http://{address}").parse().unwrap();
    let end_stall = async {
        while state.0.load(Ordering::Relaxed) < MAX_REQUEST_COUNT {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(200)).await;
        assert_eq!(state.0.load(Ordering::Relaxed), MAX_REQUEST_COUNT);
        state.1.close();
    };
    let requests = join_all((0..2 * MAX_REQUEST_COUNT).map(|_| post_request(&endpoint)));
    let (results, ending) = tokio::join!(requests, timeout(TIMEOUT, end_stall));
    assert!(ending.is_ok() && results.iter().all(Result::is_ok));
}

#[tokio::test]
async fn client_keeps_its_addresses_during_a_dns_outage() {
    let address = start_server(Arc::new(()), |_, _| async {
        http::Response::builder().header(CONNECTION, "close").body(Full::default()).unwrap()
    });
    let has_answered = AtomicBool::new(false);
    let resolver = Resolver::new(move |_| match has_answered.swap(true, Ordering::Relaxed) {
        true => Err(io::Error::other("the name server is down")),
        false => Ok(vec![address]),
    });
    let url = format!("http://cosigner.invalid:{}", address.port());
    let endpoint = Endpoint::with_resolver(&url, resolver).unwrap();
    for _ in 0..3 {
        post_request(&endpoint).await.unwrap();
    }
}

#[tokio::test]
async fn bodies_are_charged_as_they_arrive_and_never_wait() {
    let budget = BodyBudget::new(100_000);
    let read_bytes = async |length| {
        budget.read_body(Full::new(Bytes::from(vec![0; length])), 100_000).await.map(drop)
    };
    let frame = Ok::<_, io::Error>(Frame::data(Bytes::from(vec![0; 60_000])));
    let stalled_body = StreamBody::new(stream::iter([frame]).chain(stream::pending()));
    let mut stalled_read = Box::pin(budget.read_body(stalled_body, 100_000));
    assert!((&mut stalled_read).now_or_never().is_none());
    assert_eq!(read_bytes(50_000).await, Ok(()));
    assert!(matches!(read_bytes(60_000).await, Err(BodyError::Overloaded(_))));
    drop(stalled_read);
    assert_eq!(read_bytes(100_000).await, Ok(()));
    assert!(matches!(read_bytes(100_001).await, Err(BodyError::Invalid(_))));
}

/// The gateway relies on this to notice a call without an answer.
#[tokio::test]
async fn disconnect_cancels_a_request_whatever_bytes_follow_it() {
    let request = "GET / HTTP/1.1\r\n\r\n";
    for suffix in ["", "\r\n", request] {
        let tokens = Arc::new([StopToken::new(), StopToken::new()]);
        let address = start_server(tokens.clone(), |tokens, _| async move {
            tokens[0].cancel();
            let _guard = tokens[1].clone().drop_guard();
            std::future::pending().await
        });
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format!("{request}{suffix}").as_bytes()).await.unwrap();
        tokens[0].cancelled().await;
        drop(stream);
        assert!(timeout(TIMEOUT, tokens[1].cancelled()).await.is_ok(), "suffix is {suffix:?}");
    }
}

/// After a pause of the process, one turn of the reactor delivers the disconnect and the handler's input.
#[tokio::test]
async fn disconnect_behind_further_bytes_cancels_a_request_that_can_finish() {
    let (input, handler_socket) = UnixStream::pair().unwrap();
    let (started, ended) = (StopToken::new(), StopToken::new());
    let state = Arc::new((started.clone(), ended.clone(), handler_socket, AtomicBool::new(false)));
    let address = start_server(state.clone(), |state, _| async move {
        let (started, ended, socket, has_responded) = &*state;
        started.cancel();
        let _guard = ended.clone().drop_guard();
        socket.readable().await.unwrap();
        has_responded.store(true, Ordering::Relaxed);
        Response::default()
    });
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n\r\n").await.unwrap();
    started.cancelled().await;
    input.writable().await.unwrap();
    drop(stream);
    input.try_write(&[0]).unwrap();
    timeout(TIMEOUT, ended.cancelled()).await.unwrap();
    let has_responded = state.3.load(Ordering::Relaxed);
    assert!(!has_responded, "the response preceded an earlier disconnect");
}

/// After a pause of the process, a runnable handler precedes the next turn of the reactor.
#[tokio::test]
#[should_panic(expected = "known issue: a runnable handler outruns an earlier disconnect")]
async fn disconnect_cancels_a_request_whose_handler_is_runnable() {
    let tokens = [(); 3].map(|()| StopToken::new());
    let [started, resumed, ended] = tokens.clone();
    let state = Arc::new((tokens, AtomicBool::new(false)));
    let address = start_server(state.clone(), |state, _| async move {
        let ([started, resumed, ended], has_responded) = &*state;
        started.cancel();
        let _guard = ended.clone().drop_guard();
        resumed.cancelled().await;
        has_responded.store(true, Ordering::Relaxed);
        Response::default()
    });
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    started.cancelled().await;
    drop(stream);
    resumed.cancel();
    timeout(TIMEOUT, ended.cancelled()).await.unwrap();
    let has_responded = state.1.load(Ordering::Relaxed);
    assert!(!has_responded, "known issue: a runnable handler outruns an earlier disconnect");
}

#[tokio::test]
async fn request_that_arrives_with_its_half_close_gets_an_immediate_response() {
    let address = start_server(Arc::new(()), |_, _| async { Response::default() });
    // The server cannot run between these blocking calls.
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    io::Write::write_all(&mut stream, b"GET / HTTP/1.1\r\n\r\n\r\n").unwrap();
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    stream.set_nonblocking(true).unwrap();
    let mut response = String::new();
    let mut stream = TcpStream::from_std(stream).unwrap();
    timeout(TIMEOUT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "response is {response:?}");
}
