//! Verifies a signed request before the protocol queues it, and keeps long computations off the
//! event loop (S6).

use std::sync::Arc;
use std::time::SystemTime;

use axum::body::Bytes;
use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response as HttpResponse};
use keymend_api::{
    BatchBody, BatchResults, COSIGNATURE_HEADER, HINT_HEADER, ItemBody, ResponseBody, decode_json,
    parse_authorization, parse_cosignatures, parse_hint,
};
use keymend_protocol::KeyId;
use keymend_protocol::api::{
    AttemptHint, Authorization, Cosignature, ErrorCode, Item, Operation, Request, RequestError,
    Response,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{Object, Required, Type};

use super::error::{HttpError, Json, JsonResult};
use crate::NodeHandle;
use crate::server::Caller;

/// A body of this size takes about 0.5 ms to decode and verify.
const MAX_INLINE_BODY_BYTES: usize = 64 * 1024;
/// Describing a result costs one unit, and each index of its derivation path a further one.
const MAX_INLINE_COST: usize = 96;
/// The cost of one job, after which other requests get the thread.
const JOB_COST: usize = 512;

type ItemResult<T> = Result<T, RequestError>;

/// A request with an `Authorization` header, which every signer and dealer verifies again (T4), and
/// an optional [`HINT_HEADER`].
pub(super) struct Submission {
    node: NodeHandle,
    pub(super) caller: Arc<Caller>,
    authorization: Authorization,
    hint: AttemptHint,
    cosignatures: Vec<Cosignature>,
}

/// A [`Submission`] with its optional [`COSIGNATURE_HEADER`].
pub(super) struct Hinted(pub(super) Submission);

impl FromRequestParts<NodeHandle> for Submission {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, node: &NodeHandle) -> Result<Self, HttpError> {
        let header = parts.headers.get(AUTHORIZATION).ok_or_else(|| {
            RequestError::new(ErrorCode::Unauthenticated, "the Authorization header is missing")
        })?;
        let hint = parts.headers.get(HINT_HEADER).and_then(|value| value.to_str().ok());
        Ok(Self {
            authorization: parse_authorization(header.to_str().unwrap_or_default())?,
            hint: parse_hint(hint.unwrap_or_default())?,
            node: node.clone(),
            caller: parts.extensions.remove().expect("the server adds the caller"),
            cosignatures: Vec::new(),
        })
    }
}

impl FromRequestParts<NodeHandle> for Hinted {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, node: &NodeHandle) -> Result<Self, HttpError> {
        let submission = Submission::from_request_parts(parts, node).await?;
        // Repeated headers form one list, with one limit.
        let values = parts.headers.get_all(COSIGNATURE_HEADER).iter();
        let values: Vec<_> =
            values.map(|value| String::from_utf8_lossy(value.as_bytes())).collect();
        let cosignatures = parse_cosignatures(&values.join(","))?;
        Ok(Self(Submission { cosignatures, ..submission }))
    }
}

impl IntoParams for Submission {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let hint = "The call's deadline and history, such as `remaining_ms=250&age_ms=50`. docs/reference/api.md lists the fields.";
        vec![describe_header(HINT_HEADER, hint)]
    }
}

impl IntoParams for Hinted {
    fn into_params(get_location: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let cosignatures = "The co-signatures that the key's policy requires: `COSIGNER.SIGNATURE` in hex, separated by commas.";
        let mut parameters = Submission::into_params(get_location);
        parameters.push(describe_header(COSIGNATURE_HEADER, cosignatures));
        parameters
    }
}

fn describe_header(name: &str, description: &str) -> Parameter {
    ParameterBuilder::new()
        .name(name)
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some(description))
        .schema(Some(Object::with_type(Type::String)))
        .build()
}

impl Submission {
    /// Executes the only item of a request without a body.
    pub(super) async fn execute_item(
        &self,
        item: Item,
    ) -> Result<(Operation, Response), HttpError> {
        let request = Request::new(item, self.authorization, Vec::new());
        let (operation, result) =
            self.submit_requests(0, || Ok(vec![request])).await?.swap_remove(0);
        Ok((operation, result?))
    }

    /// Executes `body`, which is one `I`. `key_id` is the key that the URL names.
    pub(super) async fn execute_body<
        I: ItemBody + DeserializeOwned,
        T: ResponseBody + Send + 'static,
    >(
        self,
        key_id: Option<KeyId>,
        body: Bytes,
    ) -> JsonResult<T> {
        let (authorization, byte_count) = (self.authorization, body.len());
        let decode_body =
            move || Ok(vec![decode_json::<I>(&body)?.into_request(key_id, authorization)?]);
        let results = self.submit_requests(byte_count, decode_body).await?;
        Ok(Json(self.describe_results(results).await.swap_remove(0)?))
    }

    /// Executes `body`, which is a batch of `I`.
    pub(super) async fn execute_batch<I, T>(self, body: Bytes) -> Result<HttpResponse, HttpError>
    where
        I: ItemBody + DeserializeOwned,
        T: ResponseBody + Serialize + Send + 'static,
    {
        let (authorization, byte_count) = (self.authorization, body.len());
        let decode_body = move || decode_json::<BatchBody<I>>(&body)?.into_requests(authorization);
        let results = self.submit_requests(byte_count, decode_body).await?;
        let results = self.describe_results::<T>(results).await.into_iter().map(Into::into);
        let encode_body = || Json(BatchResults::<T> { results: results.collect() }).into_response();
        Ok(self.run_work(byte_count > MAX_INLINE_BODY_BYTES, encode_body).await)
    }

    /// Runs `work`, which derives a path of `index_count` indexes.
    pub(super) async fn run_derivation<T: Send + 'static>(
        &self,
        index_count: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run_work(index_count > MAX_INLINE_COST, work).await
    }

    async fn run_work<T: Send + 'static>(
        &self,
        is_long: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if is_long { Box::pin(self.caller.run_on_thread(work)).await } else { work() }
    }

    async fn submit_requests(
        &self,
        body_bytes: usize,
        decode_body: impl FnOnce() -> ItemResult<Vec<Request>> + Send + 'static,
    ) -> ItemResult<Vec<(Operation, ItemResult<Response>)>> {
        let verifier = self.node.get_client_verifier();
        let cosignatures = self.cosignatures.clone();
        let verify_body = move || {
            let mut requests = decode_body()?;
            requests.iter_mut().for_each(|request| request.cosignatures.clone_from(&cosignatures));
            let operations: Vec<_> =
                requests.iter().map(|request| request.item.operation.clone()).collect();
            let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            ItemResult::Ok((operations, verifier.verify_batch(requests, unix_ms)))
        };
        let (operations, verified) =
            self.run_work(body_bytes > MAX_INLINE_BODY_BYTES, verify_body).await?;
        let results = match verified {
            Ok(requests) => {
                let copied_bytes = requests.len() * size_of_val(&*self.cosignatures);
                let reservation =
                    self.caller.record_verification(self.authorization.client, copied_bytes)?;
                self.node.submit_hinted_requests(requests, self.hint, Some(reservation)).await
            }
            Err(request) => vec![Err(self.node.refuse_request(request).await); operations.len()],
        };
        Ok(operations.into_iter().zip(results).collect())
    }

    /// Converts `results` to their JSON types, which derives the public key of each signature.
    async fn describe_results<T: ResponseBody + Send + 'static>(
        &self,
        results: Vec<(Operation, ItemResult<Response>)>,
    ) -> Vec<ItemResult<T>> {
        let describe_result =
            |(operation, result): (_, ItemResult<_>)| T::from_response(&operation, result?);
        let costs = results.iter().map(|result| match result {
            (Operation::Sign(arguments), Ok(_)) => 1 + arguments.derivation_path.len(),
            (_, result) => result.is_ok().into(),
        });
        if costs.clone().sum::<usize>() <= MAX_INLINE_COST {
            return results.into_iter().map(describe_result).collect();
        }
        let chunk_length = JOB_COST.div_ceil(costs.max().unwrap_or(1));
        let (mut bodies, mut results) = (Vec::new(), results.into_iter());
        while results.len() > 0 {
            let chunk: Vec<_> = results.by_ref().take(chunk_length).collect();
            let describe_chunk = move || chunk.into_iter().map(describe_result).collect::<Vec<_>>();
            bodies.extend(self.run_work(true, describe_chunk).await);
        }
        bodies
    }
}
