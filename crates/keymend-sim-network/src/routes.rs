//! The routes of the signed requests that the SDK sends. A malformed request is a bug, and panics.

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use keymend_api::{
    BatchBody, BatchResults, COSIGNATURE_HEADER, CreateKeyBody, ErrorResponse, GetKeyQuery,
    HINT_HEADER, ItemBody, KeyBody, KeyPageBody, ListKeysQuery, MAX_BODY_BYTES, NamedKeyQuery,
    RefreshKeyBody, ResponseBody, SignBody, SignatureBody, decode_json, decode_query,
    parse_authorization, parse_cosignatures, parse_hint,
};
use keymend_types::KeyId;
use keymend_types::api::{
    AttemptHint, Authorization, Item, Operation, Request, RequestError, Response,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// What a simulated node does with signed requests.
pub trait RequestHandler: Clone + Send + Sync + 'static {
    /// Returns one result for each of `requests`, which arrived in one HTTP request with `hint`.
    fn execute_requests(
        &self,
        requests: Vec<Request>,
        hint: Option<AttemptHint>,
    ) -> impl Future<Output = Vec<Result<Response, RequestError>>> + Send;

    /// Lets a dishonest node change the body of its response to a batch.
    fn edit_batch_body(&self, _body: &mut Vec<u8>) {}
}

type HttpResponse = (StatusCode, Vec<u8>);

/// Returns the routes that sign, create, refresh, read and list keys.
pub fn route_signed_requests<H: RequestHandler>() -> Router<H> {
    Router::new()
        .route("/v1/keys", get(list_keys::<H>))
        .route("/v1/keys/{key_id}", get(get_key::<H>))
        .route("/v1/names", get(get_named_key::<H>))
        .route("/v1/sign", post(execute_batch::<H, SignBody, SignatureBody>))
        .route("/v1/create", post(execute_batch::<H, CreateKeyBody, KeyBody>))
        .route("/v1/refresh", post(execute_batch::<H, RefreshKeyBody, KeyBody>))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

async fn execute_batch<
    H: RequestHandler,
    I: ItemBody + DeserializeOwned,
    T: ResponseBody + Serialize,
>(
    State(handler): State<H>,
    headers: HeaderMap,
    body: Bytes,
) -> Vec<u8> {
    let mut requests = decode_json::<BatchBody<I>>(&body)
        .and_then(|batch| batch.into_requests(read_authorization(&headers)))
        .expect("the body is a batch");
    let cosignatures =
        parse_header(&headers, COSIGNATURE_HEADER, parse_cosignatures).unwrap_or_default();
    requests.iter_mut().for_each(|request| request.cosignatures.clone_from(&cosignatures));
    let operations = Vec::from_iter(requests.iter().map(|request| request.item.operation.clone()));
    let results =
        handler.execute_requests(requests, parse_header(&headers, HINT_HEADER, parse_hint)).await;
    let convert_result = |(operation, result): (_, Result<_, _>)| {
        result.and_then(|response| T::from_response(operation, response)).into()
    };
    let results = operations.iter().zip(results).map(convert_result).collect();
    let mut body = encode_json(&BatchResults::<T> { results });
    handler.edit_batch_body(&mut body);
    body
}

async fn get_key<H: RequestHandler>(
    State(handler): State<H>,
    Path(key_id): Path<KeyId>,
    query: RawQuery,
    headers: HeaderMap,
) -> HttpResponse {
    let GetKeyQuery { request_id, .. } = parse_query(query);
    execute_read::<KeyBody>(
        handler,
        Item { request_id, operation: Operation::GetKey(key_id) },
        &headers,
    )
    .await
}

async fn get_named_key<H: RequestHandler>(
    State(handler): State<H>,
    query: RawQuery,
    headers: HeaderMap,
) -> HttpResponse {
    let NamedKeyQuery { request_id, namespace, name } = parse_query(query);
    let item = Item { request_id, operation: Operation::GetNamedKey { namespace, name } };
    execute_read::<KeyBody>(handler, item, &headers).await
}

async fn list_keys<H: RequestHandler>(
    State(handler): State<H>,
    query: RawQuery,
    headers: HeaderMap,
) -> HttpResponse {
    let item = parse_query::<ListKeysQuery>(query).into_item().expect("the query is a listing");
    execute_read::<KeyPageBody>(handler, item, &headers).await
}

async fn execute_read<T: ResponseBody + Serialize>(
    handler: impl RequestHandler,
    item: Item,
    headers: &HeaderMap,
) -> HttpResponse {
    let operation = item.operation.clone();
    let request = Request::new(item, read_authorization(headers), Vec::new());
    let result = handler.execute_requests(vec![request], None).await.swap_remove(0);
    match result.and_then(|response| T::from_response(&operation, response)) {
        Ok(body) => (StatusCode::OK, encode_json(&body)),
        Err(error) => {
            (StatusCode::BAD_REQUEST, encode_json(&ErrorResponse { error: error.into() }))
        }
    }
}

fn read_authorization(headers: &HeaderMap) -> Authorization {
    parse_header(headers, "authorization", parse_authorization).expect("the request is signed")
}

fn parse_header<T>(
    headers: &HeaderMap,
    name: &str,
    parse_value: fn(&str) -> Result<T, RequestError>,
) -> Option<T> {
    let value = headers.get(name)?.to_str().expect("the header is ASCII");
    Some(parse_value(value).expect("the header is valid"))
}

fn parse_query<T: DeserializeOwned>(RawQuery(query): RawQuery) -> T {
    decode_query(&query.unwrap_or_default()).expect("the query is valid")
}

fn encode_json(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("a response body has only string keys")
}
