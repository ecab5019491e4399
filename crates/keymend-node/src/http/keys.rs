//! The routes that a client signs.

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::IntoResponse;
use keymend_api::{
    BINARY_PAGE_TYPE, BatchBody, BatchResults, CreateKeyBody, GetKeyQuery, InspectKeysQuery,
    InspectionPageBody, KeyBody, KeyPageBody, ListKeysQuery, NamedKeyQuery, RefreshKeyBody,
    ResponseBody, SignBody, SignatureBody, TransferBody, TransferOutputBody, UNDETERMINED_HEADER,
};
use keymend_protocol::api::{Item, Operation, Response};
use keymend_protocol::encoding::encode_value;

use super::error::{HttpError, Json, JsonResult};
use super::extract::{PathKeyId, Query, RawBody};
use super::submission::{Hinted, Submission};

/// Creates a key.
#[utoipa::path(
    post,
    path = "/v1/keys",
    params(Submission),
    request_body = CreateKeyBody,
    responses((status = OK, body = KeyBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn create_key(
    submission: Submission,
    RawBody(body): RawBody,
) -> JsonResult<KeyBody> {
    submission.execute_body::<CreateKeyBody, _>(None, body).await
}

/// Lists keys, each with its settle certificate.
#[utoipa::path(
    get,
    path = "/v1/keys",
    params(
        ListKeysQuery,
        Submission,
        ("keymend-accept-undetermined" = Option<String>, Header, description = "With `1`, a key without a verdict has the status `undetermined` or is in `unresolved_key_ids`. Otherwise it fails the page."),
    ),
    responses((status = OK, body = KeyPageBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn list_keys(
    submission: Submission,
    headers: HeaderMap,
    Query(query): Query<ListKeysQuery>,
) -> Result<impl IntoResponse, HttpError> {
    let (operation, page) = submission.execute_item(query.into_item()?).await?;
    if let Response::KeyPage(page) = &page
        && headers.get(UNDETERMINED_HEADER).is_none_or(|value| value != "1")
    {
        page.check_determined()?;
    }
    // R9: a page has megabytes of JSON, and this thread also runs the event loop.
    let is_binary = headers.get(ACCEPT).is_some_and(|value| value == BINARY_PAGE_TYPE);
    let encode_page = move || match page {
        Response::KeyPage(page) if is_binary => {
            Ok(([(CONTENT_TYPE, BINARY_PAGE_TYPE)], encode_value(&page)).into_response())
        }
        page => KeyPageBody::from_response(&operation, page).map(|body| Json(body).into_response()),
    };
    Ok(submission.caller.run_on_thread(encode_page).await?)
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
    submission: Submission,
    PathKeyId(key_id): PathKeyId,
    Query(query): Query<GetKeyQuery>,
) -> JsonResult<KeyBody> {
    let (path, tweak) = query.parse_derivation()?;
    let item = Item { request_id: query.request_id, operation: Operation::GetKey(key_id) };
    let (_, Response::Key(key)) = submission.execute_item(item).await? else {
        return Err(keymend_api::describe_mismatch().into());
    };
    Ok(Json(
        submission.run_derivation(path.len(), move || KeyBody::new(&key, &path, &tweak)).await?,
    ))
}

/// Returns the key with a name.
#[utoipa::path(
    get,
    path = "/v1/names",
    params(NamedKeyQuery),
    responses((status = OK, body = KeyBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn get_named_key(
    submission: Submission,
    Query(NamedKeyQuery { request_id, namespace, name }): Query<NamedKeyQuery>,
) -> JsonResult<KeyBody> {
    let item = Item { request_id, operation: Operation::GetNamedKey { namespace, name } };
    let (operation, key) = submission.execute_item(item).await?;
    Ok(Json(KeyBody::from_response(&operation, key)?))
}

/// Signs a message or a digest.
#[utoipa::path(
    post,
    path = "/v1/keys/{key_id}/sign",
    params(PathKeyId, Hinted),
    request_body = SignBody,
    responses((status = OK, body = SignatureBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn sign_payload(
    Hinted(submission): Hinted,
    PathKeyId(key_id): PathKeyId,
    RawBody(body): RawBody,
) -> JsonResult<SignatureBody> {
    submission.execute_body::<SignBody, _>(Some(key_id), body).await
}

/// Replaces a key's shares.
#[utoipa::path(
    post,
    path = "/v1/keys/{key_id}/refresh",
    params(PathKeyId, Submission),
    request_body = RefreshKeyBody,
    responses((status = OK, body = KeyBody), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn refresh_key(
    submission: Submission,
    PathKeyId(key_id): PathKeyId,
    RawBody(body): RawBody,
) -> JsonResult<KeyBody> {
    submission.execute_body::<RefreshKeyBody, _>(Some(key_id), body).await
}

/// Signs a batch.
#[utoipa::path(
    post,
    path = "/v1/sign",
    params(Hinted),
    request_body = BatchBody<SignBody>,
    responses((status = OK, body = BatchResults<SignatureBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn sign_batch(
    Hinted(submission): Hinted,
    RawBody(body): RawBody,
) -> Result<impl IntoResponse, HttpError> {
    submission.execute_batch::<SignBody, SignatureBody>(body).await
}

/// Creates a batch of keys.
#[utoipa::path(
    post,
    path = "/v1/create",
    params(Submission),
    request_body = BatchBody<CreateKeyBody>,
    responses((status = OK, body = BatchResults<KeyBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn create_batch(
    submission: Submission,
    RawBody(body): RawBody,
) -> Result<impl IntoResponse, HttpError> {
    submission.execute_batch::<CreateKeyBody, KeyBody>(body).await
}

/// Refreshes a batch of keys.
#[utoipa::path(
    post,
    path = "/v1/refresh",
    params(Submission),
    request_body = BatchBody<RefreshKeyBody>,
    responses((status = OK, body = BatchResults<KeyBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn refresh_batch(
    submission: Submission,
    RawBody(body): RawBody,
) -> Result<impl IntoResponse, HttpError> {
    submission.execute_batch::<RefreshKeyBody, KeyBody>(body).await
}

/// Imports a batch of keys, for `keymend import run`.
#[utoipa::path(
    post,
    path = "/v1/import",
    params(Submission),
    request_body = BatchBody<TransferBody>,
    responses((status = OK, body = BatchResults<KeyBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn import_batch(
    submission: Submission,
    RawBody(body): RawBody,
) -> Result<impl IntoResponse, HttpError> {
    submission.execute_batch::<TransferBody, KeyBody>(body).await
}

/// Has this node take steps of `keymend import` or `keymend backup`.
#[utoipa::path(
    post,
    path = "/v1/transfer",
    request_body = BatchBody<TransferBody>,
    responses((status = OK, body = BatchResults<TransferOutputBody>), HttpError),
    security(("client_signature" = [])),
)]
pub(super) async fn execute_transfer_steps(
    submission: Submission,
    RawBody(body): RawBody,
) -> Result<impl IntoResponse, HttpError> {
    submission.execute_batch::<TransferBody, TransferOutputBody>(body).await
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
    submission: Submission,
    Query(query): Query<InspectKeysQuery>,
) -> JsonResult<InspectionPageBody> {
    let (operation, page) = submission.execute_item(query.into_item()?).await?;
    Ok(Json(InspectionPageBody::from_response(&operation, page)?))
}
