//! The HTTP server and the AWS JSON 1.1 protocol.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Method, StatusCode};
use keymend_client::{Client, Namespace, RequestId};
use keymend_http::{
    BodyBudget, Monitor, Request, Response, StopToken, build_json_response, serve_until_stopped,
};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use uuid::{Builder, Uuid};

use crate::TokenApi;
use crate::access_key::{AccessKey, TARGET_HEADER};
use crate::error::{Exception, KmsError, Result};
use crate::namespace_guard::NamespaceGuard;
use crate::operations::Call;

/// The largest supported request, a `Sign` of 4,096 bytes with the longest `KeyId`, has 8 KiB.
const MAX_BODY_BYTES: usize = 64 << 10;

/// Serves the keys of one namespace to callers that know the access key or the token.
#[derive(Debug)]
pub struct Gateway {
    /// Executes the requests. Its permissions bound what any caller can do.
    pub client: Client,
    /// The namespace of created, listed and used keys.
    pub namespace: Namespace,
    /// Authenticates the callers of the KMS API. `None` disables it.
    pub access_key: Option<AccessKey>,
    /// Serves `/v1/sign` and `/ethereum`. It is initially `None`.
    pub token_api: Option<TokenApi>,
    monitor: Monitor,
    guard: NamespaceGuard,
    stop: StopToken,
}

impl Gateway {
    /// Returns a gateway with these values of its public fields.
    pub fn new(
        client: Client,
        namespace: Namespace,
        access_key: impl Into<Option<AccessKey>>,
    ) -> Self {
        let (access_key, monitor) = (access_key.into(), Monitor::new("keymend_gateway"));
        Self {
            client,
            namespace,
            access_key,
            token_api: None,
            monitor,
            guard: NamespaceGuard::default(),
            stop: StopToken::new(),
        }
    }

    /// Serves plain HTTP/1.1 on `listener` until `stop`, and then answers the open requests.
    pub async fn serve_connections(self, listener: TcpListener, stop: StopToken) {
        let gateway = Arc::new(Self { stop: stop.clone(), ..self });
        serve_until_stopped(listener, gateway.clone(), Self::answer_request, stop).await;
        if let Some(api) = &gateway.token_api {
            api.ethereum_rpc.flush_reports().await;
        }
    }

    async fn answer_request(self: Arc<Self>, request: Request) -> Response {
        if let Some(response) = self.monitor.answer_request(&request) {
            return response;
        }
        let start = Instant::now();
        let (response, outcome) = match &self.token_api {
            Some(api) if TokenApi::has_route(request.uri().path()) => {
                api.answer_request(self.namespace, &self.stop, request).await
            }
            _ => self.answer_kms_request(request).await,
        };
        self.monitor.record_request(&outcome, start.elapsed());
        response
    }

    /// Also returns the outcome for the metrics.
    async fn answer_kms_request(&self, request: Request) -> (Response, String) {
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
        let mut response = build_json_response(status, &body);
        let headers = response.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/x-amz-json-1.1"));
        let invocation_id = invocation_id.to_string().try_into().expect("a UUID is ASCII");
        headers.insert("x-amzn-requestid", invocation_id);
        (response, body["__type"].as_str().unwrap_or("ok").into())
    }

    async fn execute_request(&self, request: Request, request_id: RequestId) -> Result<Value> {
        let (head, body) = request.into_parts();
        if head.method != Method::POST || head.uri.path() != "/" || head.uri.query().is_some() {
            return Err(Exception::UnknownOperation.with_message("expected POST / without a query"));
        }
        let access_key = self.access_key.as_ref().ok_or_else(|| {
            Exception::UnrecognizedClient.with_message("this gateway has no --access-key-id")
        })?;
        // The number of connections bounds the total of these short bodies.
        let budget = BodyBudget::new(MAX_BODY_BYTES);
        let body = budget.read_body(body, MAX_BODY_BYTES).await;
        let (body, _) = body.map_err(|problem| Exception::Validation.with_message(problem))?;
        let region = access_key.verify_request(&head.headers, &body, SystemTime::now())?;
        let target = head.headers.get(TARGET_HEADER).and_then(|value| value.to_str().ok());
        let Self { client, guard, namespace, .. } = self;
        let call = Call { client, guard, namespace: *namespace, region, request_id };
        call.execute_operation(target.unwrap_or_default(), &body).await
    }
}
