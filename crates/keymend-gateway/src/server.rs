//! The HTTP server and the AWS JSON 1.1 protocol.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use keymend_client::{Client, Namespace, RequestId};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use uuid::{Builder, Uuid};

use crate::access_key::{AccessKey, TARGET_HEADER};
use crate::error::{Exception, KmsError, Result};
use crate::monitoring::Monitor;
use crate::namespace_guard::NamespaceGuard;
use crate::operations::Call;

/// S6: a connection carries one request at a time, so this also bounds the requests in flight.
const MAX_CONNECTION_COUNT: usize = 8192;
/// The largest supported request, a `Sign` of 4,096 bytes with the longest `KeyId`, has 8 KiB.
const MAX_BODY_BYTES: usize = 64 << 10;
const MAX_HEAD_BYTES: usize = 32 << 10;
/// Bounds the wait for a request's head, which includes a connection's idle time, and for its body.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps the accept loop from spinning while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Serves the keys of one namespace to callers that know the access key.
#[derive(Debug)]
pub struct Gateway {
    /// Executes the requests. Its permissions bound what any caller can do.
    pub client: Client,
    /// The namespace of created, listed and used keys.
    pub namespace: Namespace,
    /// Authenticates callers.
    pub access_key: AccessKey,
    guard: NamespaceGuard,
}

impl Gateway {
    /// Returns a gateway with these values of its public fields.
    pub fn new(client: Client, namespace: Namespace, access_key: AccessKey) -> Self {
        Self { client, namespace, access_key, guard: NamespaceGuard::default() }
    }

    /// Serves plain HTTP/1.1 on `listener`. It accepts connections until the future is dropped.
    pub async fn serve_connections(self, listener: TcpListener) -> Infallible {
        let (gateway, monitor) = (Arc::new(self), Arc::new(Monitor::new()));
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        loop {
            let permit = permits.clone().acquire_owned().await.expect("nothing closes it");
            let Ok((stream, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let gateway = gateway.clone();
            let monitor = monitor.clone();
            tokio::spawn(async move {
                gateway.serve_connection(stream, &monitor).await;
                drop(permit);
            });
        }
    }

    /// A connection's error concerns only its caller, which sees it too.
    async fn serve_connection(&self, stream: TcpStream, monitor: &Monitor) {
        let _ = stream.set_nodelay(true);
        let _ = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(READ_TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(
                TokioIo::new(stream),
                service_fn(|request| self.answer_request(request, monitor)),
            )
            .await;
    }

    async fn answer_request(
        &self,
        request: Request<Incoming>,
        monitor: &Monitor,
    ) -> http::Result<Response<Full<Bytes>>> {
        if let Some(response) = monitor.answer_request(&request) {
            return response;
        }
        let start = Instant::now();
        let invocation_id = (request.headers().get("amz-sdk-invocation-id"))
            .and_then(|value| Uuid::try_parse_ascii(value.as_bytes()).ok())
            .unwrap_or_else(|| Builder::from_random_bytes(rand::random()).into_uuid());
        let result = self.execute_request(request, RequestId(invocation_id.into_bytes())).await;
        let (status, body) = match result {
            Ok(body) => (StatusCode::OK, body),
            Err(KmsError { exception, message }) => (
                exception.get_status(),
                json!({ "__type": exception.format_type(), "message": message }),
            ),
        };
        monitor.record_request(body["__type"].as_str().unwrap_or("ok"), start.elapsed());
        Response::builder()
            .status(status)
            .header(CONTENT_TYPE, "application/x-amz-json-1.1")
            .header("x-amzn-requestid", invocation_id.to_string())
            .body(serde_json::to_vec(&body).expect("a JSON value is serializable").into())
    }

    async fn execute_request(
        &self,
        request: Request<Incoming>,
        request_id: RequestId,
    ) -> Result<Value> {
        let (head, body) = request.into_parts();
        if head.method != Method::POST || head.uri.path() != "/" || head.uri.query().is_some() {
            return Err(Exception::UnknownOperation.with_message("expected POST / without a query"));
        }
        let body = read_body(body).await?;
        let region = self.access_key.verify_request(&head.headers, &body, SystemTime::now())?;
        let target = head.headers.get(TARGET_HEADER).and_then(|value| value.to_str().ok());
        let Self { client, guard, namespace, .. } = self;
        let call = Call { client, guard, namespace: *namespace, region, request_id };
        call.execute_operation(target.unwrap_or_default(), &body).await
    }
}

async fn read_body(body: Incoming) -> Result<Bytes> {
    match timeout(READ_TIMEOUT, Limited::new(body, MAX_BODY_BYTES).collect()).await {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        _ => Err(Exception::Validation
            .with_message(format!("the body is incomplete or exceeds {MAX_BODY_BYTES} bytes"))),
    }
}
