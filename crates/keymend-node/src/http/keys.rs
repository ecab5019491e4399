//! The routes that a client signs.

use axum::extract::State;
use axum::response::IntoResponse;
use keymend_api::{
    BatchBody, BatchResults, CreateKeyBody, GetKeyQuery, InspectKeysQuery, InspectionPageBody,
    ItemBody, KeyBody, KeyPageBody, ListKeysQuery, RefreshKeyBody, ResponseBody, SignBody,
    SignatureBody,
};
use keymend_protocol::api::{
    AttemptHint, Authorization, Item, Operation, Request, RequestError, Response,
};

use super::error::{HttpError, Json, JsonResult};
use super::extract::{Body, Hinted, PathKeyId, Query, Signed};
use crate::NodeHandle;

/// Creates a key.
#[utoipa::path(
    post,
    path = "/v1/keys",
    request_body = CreateKeyBody,
    responses((status = OK, body = KeyBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn create_key(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    Body(body): Body<CreateKeyBody>,
) -> JsonResult<KeyBody> {
    execute_request(&node, body.into_request(None, authorization)?, AttemptHint::default()).await
}

/// Lists keys, each with its settle certificate.
#[utoipa::path(
    get,
    path = "/v1/keys",
    params(ListKeysQuery),
    responses((status = OK, body = KeyPageBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn list_keys(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    Query(query): Query<ListKeysQuery>,
) -> Result<impl IntoResponse, HttpError> {
    let request = authorize_item(query.into_item()?, authorization);
    let operation = request.item.operation.clone();
    let result = node.submit_requests(vec![request]).await.into_iter().next();
    let page = result.expect("every request has a result")?;
    // R9: a page has megabytes of JSON, and this thread also runs the event loop.
    let encode_page =
        move || KeyPageBody::from_response(&operation, page).map(|body| Json(body).into_response());
    Ok(tokio::task::spawn_blocking(encode_page).await.expect("encoding a page does not panic")?)
}

/// Returns a key, or the public key of one of its children.
#[utoipa::path(
    get,
    path = "/v1/keys/{key_id}",
    params(PathKeyId, GetKeyQuery),
    responses((status = OK, body = KeyBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn get_key(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    PathKeyId(key_id): PathKeyId,
    Query(query): Query<GetKeyQuery>,
) -> JsonResult<KeyBody> {
    let (path, tweak) = query.parse_derivation()?;
    let item = Item { request_id: query.request_id, operation: Operation::GetKey(key_id) };
    let requests = vec![authorize_item(item, authorization)];
    match node.submit_requests(requests).await.swap_remove(0)? {
        Response::Key(key) => Ok(Json(KeyBody::new(&key, &path, &tweak)?)),
        _ => Err(keymend_api::describe_mismatch().into()),
    }
}

/// Signs a message or a digest.
#[utoipa::path(
    post,
    path = "/v1/keys/{key_id}/sign",
    params(PathKeyId),
    request_body = SignBody,
    responses((status = OK, body = SignatureBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn sign_payload(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    PathKeyId(key_id): PathKeyId,
    Hinted(hint): Hinted,
    Body(body): Body<SignBody>,
) -> JsonResult<SignatureBody> {
    execute_request(&node, body.into_request(Some(key_id), authorization)?, hint).await
}

/// Replaces a key's shares.
#[utoipa::path(
    post,
    path = "/v1/keys/{key_id}/refresh",
    params(PathKeyId),
    request_body = RefreshKeyBody,
    responses((status = OK, body = KeyBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn refresh_key(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    PathKeyId(key_id): PathKeyId,
    Body(body): Body<RefreshKeyBody>,
) -> JsonResult<KeyBody> {
    execute_request(&node, body.into_request(Some(key_id), authorization)?, AttemptHint::default())
        .await
}

/// Signs a batch.
#[utoipa::path(
    post,
    path = "/v1/sign",
    request_body = BatchBody<SignBody>,
    responses((status = OK, body = BatchResults<SignatureBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn sign_batch(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    Hinted(hint): Hinted,
    Body(body): Body<BatchBody<SignBody>>,
) -> JsonResult<BatchResults<SignatureBody>> {
    execute_batch(&node, body.into_requests(authorization)?, hint).await
}

/// Creates a batch of keys.
#[utoipa::path(
    post,
    path = "/v1/create",
    request_body = BatchBody<CreateKeyBody>,
    responses((status = OK, body = BatchResults<KeyBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn create_batch(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    Body(body): Body<BatchBody<CreateKeyBody>>,
) -> JsonResult<BatchResults<KeyBody>> {
    execute_batch(&node, body.into_requests(authorization)?, AttemptHint::default()).await
}

/// Refreshes a batch of keys.
#[utoipa::path(
    post,
    path = "/v1/refresh",
    request_body = BatchBody<RefreshKeyBody>,
    responses((status = OK, body = BatchResults<KeyBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn refresh_batch(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    Body(body): Body<BatchBody<RefreshKeyBody>>,
) -> JsonResult<BatchResults<KeyBody>> {
    execute_batch(&node, body.into_requests(authorization)?, AttemptHint::default()).await
}

/// Returns this node's state per key.
#[utoipa::path(
    get,
    path = "/v1/status/keys",
    params(InspectKeysQuery),
    responses((status = OK, body = InspectionPageBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn inspect_keys(
    State(node): State<NodeHandle>,
    Signed(authorization): Signed,
    Query(query): Query<InspectKeysQuery>,
) -> JsonResult<InspectionPageBody> {
    execute_request(
        &node,
        authorize_item(query.into_item()?, authorization),
        AttemptHint::default(),
    )
    .await
}

fn authorize_item(item: Item, authorization: Authorization) -> Request {
    Request { item, authorization, proof: Vec::new() }
}

async fn execute_request<T: ResponseBody>(
    node: &NodeHandle,
    request: Request,
    hint: AttemptHint,
) -> JsonResult<T> {
    let result = execute_requests(node, vec![request], hint).await.next();
    Ok(Json(result.expect("every request has a result")?))
}

async fn execute_batch<T: ResponseBody>(
    node: &NodeHandle,
    requests: Vec<Request>,
    hint: AttemptHint,
) -> JsonResult<BatchResults<T>> {
    let results = execute_requests(node, requests, hint).await.map(Into::into).collect();
    Ok(Json(BatchResults { results }))
}

async fn execute_requests<T: ResponseBody>(
    node: &NodeHandle,
    requests: Vec<Request>,
    hint: AttemptHint,
) -> impl Iterator<Item = Result<T, RequestError>> {
    let operations: Vec<_> =
        requests.iter().map(|request| request.item.operation.clone()).collect();
    let results = node.submit_hinted_requests(requests, hint).await.into_iter().zip(operations);
    results.map(|(result, operation)| T::from_response(&operation, result?))
}
