//! The routes that need no client signature: the node's status and the cluster state.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{Extension, State};
use axum::http::header::{DATE, ETAG, IF_NONE_MATCH};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use keymend_api::{
    ClusterFile, ClusterPage, ClusterQuery, STATE_PAGE_BYTES, UploadPage, UploadReceipt,
    decode_json, format_entity_tag, quote_value,
};
use keymend_protocol::api::{KeyPresence, NodeStatus, RequestError};
use keymend_protocol::cluster::{ChangeCursor, ChangeError, ChangePage, MergeOutcome};

use super::error::{HttpError, Json, JsonResult};
use super::extract::{PathKeyId, Query, RawBody};
use super::upload::{describe_refusal, verify_page};
use crate::NodeHandle;
use crate::server::Caller;

/// Returns this node's status, with its clock in the `Date` header.
#[utoipa::path(
    get,
    path = "/v1/status",
    responses((status = OK, body = NodeStatus), HttpError),
)]
pub(super) async fn get_status(State(node): State<NodeHandle>) -> Result<Response, HttpError> {
    let mut status = node.get_status().await?;
    // The runtime directory is in memory, so this does not block.
    status.is_stop_planned = std::env::var_os("RUNTIME_DIRECTORY").is_some_and(|directory| {
        Path::new(&directory).join(format!("planned-stop-{}", status.node_id)).exists()
    });
    Ok(([(DATE, httpdate::fmt_http_date(SystemTime::now()))], Json(status)).into_response())
}

/// Returns whether a key exists. Only its holders know.
#[utoipa::path(
    get,
    path = "/v1/status/keys/{key_id}",
    params(PathKeyId),
    responses((status = OK, body = KeyPresence), HttpError),
)]
pub(super) async fn get_key_presence(
    State(node): State<NodeHandle>,
    PathKeyId(key_id): PathKeyId,
) -> JsonResult<KeyPresence> {
    Ok(Json(node.get_key_presence(key_id).await?))
}

/// Returns this node's cluster state or one page of it, unless `If-None-Match` contains its `ETag`.
#[utoipa::path(
    get,
    path = "/v1/cluster",
    params(ClusterQuery),
    responses((status = OK, body = ClusterPage), (status = NOT_MODIFIED), HttpError),
)]
pub(super) async fn get_cluster(
    State(node): State<NodeHandle>,
    Query(ClusterQuery { cursor, after }): Query<ClusterQuery>,
    Extension(caller): Extension<Arc<Caller>>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let parse_cursor = |text: String| {
        text.parse().map(|start| (start, STATE_PAGE_BYTES)).map_err(|_| {
            let message = format!("cursor {} is neither 0 nor a next_cursor", quote_value(&text));
            HttpError::new(StatusCode::BAD_REQUEST, message)
        })
    };
    let (start, max_bytes) = cursor.map_or(Ok((ChangeCursor::FIRST, usize::MAX)), parse_cursor)?;
    let parse_checkpoints = |text: String| {
        let digests: Result<Vec<_>, _> = text.split_terminator(',').map(str::parse).collect();
        digests.map_err(|_| {
            let message = format!("after {} is not a list of entry digests", quote_value(&text));
            HttpError::new(StatusCode::BAD_REQUEST, message)
        })
    };
    let checkpoints = after.map(parse_checkpoints).transpose()?;
    // The node acts on this state even if it cannot store it.
    let state = node.get_cluster_snapshot().await?;
    let tag = format_entity_tag(state.get_digest());
    let known_tags = headers.get(IF_NONE_MATCH).and_then(|tags| tags.to_str().ok());
    if known_tags.is_some_and(|tags| tags.contains(&tag)) {
        return Ok((StatusCode::NOT_MODIFIED, [(ETAG, tag)]).into_response());
    }
    let encode_page = move || {
        let ChangePage { changes, next } = match checkpoints {
            Some(digests) => state.read_log_page(&digests, (start, None), max_bytes, |_| true),
            None => state.read_page((start, None), max_bytes, |_| true),
        };
        let next_cursor = next.map(|cursor| cursor.to_string());
        let page = ClusterPage { cluster_id: state.get_cluster_id(), changes, next_cursor };
        ([(ETAG, tag)], Json(page)).into_response()
    };
    Ok(caller.run_on_thread(encode_page).await)
}

/// Returns the changes that this node applied, that a rotation omitted, and that await a decision.
#[utoipa::path(
    get,
    path = "/v1/cluster/omitted",
    responses((status = OK, body = ClusterFile), HttpError),
)]
pub(super) async fn get_omitted_changes(State(node): State<NodeHandle>) -> JsonResult<ClusterFile> {
    let changes = node.get_omitted_changes().await?;
    Ok(Json(ClusterFile { cluster_id: node.get_cluster_id(), changes, log: Vec::new() }))
}

/// Merges operator-signed changes, and answers once this node has stored them.
#[utoipa::path(
    post,
    path = "/v1/cluster",
    request_body = ClusterFile,
    responses((status = NO_CONTENT), HttpError),
)]
pub(super) async fn submit_changes(
    State(node): State<NodeHandle>,
    Extension(caller): Extension<Arc<Caller>>,
    RawBody(body): RawBody,
) -> Result<StatusCode, HttpError> {
    let changes = verify_page(&node, &caller, move || decode_single_page(&body)).await?.0.changes;
    let outcome = node.submit_changes(changes).await?;
    force_refused_changes(&node, &caller, outcome).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Applies no change. Prevents the erasure of each key whose destruction the changes would cancel.
#[utoipa::path(
    post,
    path = "/v1/cluster/cancellations",
    request_body = ClusterFile,
    responses((status = NO_CONTENT), HttpError),
)]
pub(super) async fn verify_cancellations(
    State(node): State<NodeHandle>,
    Extension(caller): Extension<Arc<Caller>>,
    RawBody(body): RawBody,
) -> Result<StatusCode, HttpError> {
    let history = verify_page(&node, &caller, move || decode_single_page(&body)).await?.0.changes;
    let (state, unix_ms) = node.get_voting_snapshot().await?;
    let find_destructions = move || {
        let destructions = state.find_cancelled_destructions(&history, unix_ms);
        let first_new = destructions.iter().find(|other| !state.lacks_cancellation(&other.key_id));
        (first_new.copied(), destructions)
    };
    let (first_new, destructions) = caller.run_on_thread(find_destructions).await;
    if let Some(first) = first_new {
        tracing::warn!(
            key_id = %first.key_id,
            count = destructions.len(),
            "a destruction has a withheld cancellation; the holders of its key delay all erasures until it is in force"
        );
    }
    node.record_cancelled_destructions(destructions).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn decode_single_page(body: &[u8]) -> Result<UploadPage, RequestError> {
    let ClusterFile { cluster_id, mut changes, log } = decode_json(body)?;
    changes.extend(log);
    Ok(UploadPage { cluster_id, changes, upload_id: None, is_last: true })
}

/// Takes changes that exceed the limit of one body. The node applies and stores all pages together.
#[utoipa::path(
    post,
    path = "/v1/cluster/pages",
    request_body = UploadPage,
    responses((status = OK, body = UploadReceipt), HttpError),
)]
pub(super) async fn upload_page(
    State(node): State<NodeHandle>,
    Extension(caller): Extension<Arc<Caller>>,
    RawBody(body): RawBody,
) -> JsonResult<UploadReceipt> {
    let (UploadPage { changes, upload_id, is_last, .. }, checker) =
        verify_page(&node, &caller, move || decode_json(&body)).await?;
    let page = caller.run_on_thread(move || checker.check_page(changes)).await;
    let (upload_id, outcome) = node.stage_page(upload_id, page).await?;
    check_outcome(&outcome)?;
    if is_last {
        let outcome = node.submit_staged_changes(upload_id).await?;
        force_refused_changes(&node, &caller, outcome).await?;
    }
    Ok(Json(UploadReceipt { upload_id }))
}

/// T12: takes the refused changes of `outcome` from the node's cluster file, if one of them lacks only
/// its commit. Fails unless the node then has all of them.
async fn force_refused_changes(
    node: &NodeHandle,
    caller: &Caller,
    mut outcome: MergeOutcome,
) -> Result<(), HttpError> {
    let lacks_commit =
        |(_, error): &(_, _)| matches!(error, ChangeError::Uncommitted | ChangeError::TooFewPeers);
    if !outcome.refused.iter().any(lacks_commit) {
        return check_outcome(&outcome);
    }
    let path = node.get_cluster_file().to_owned();
    let digests: BTreeSet<_> = outcome.refused.iter().map(|(digest, _)| *digest).collect();
    let read_changes = move || {
        let file = ClusterFile::load(path).inspect_err(|error| tracing::warn!(%error));
        let changes = file.into_iter().flat_map(|file| file.changes.into_iter().chain(file.log));
        let changes = changes.map(|change| (change.compute_digest(), change));
        changes.filter(|(digest, _)| digests.contains(digest)).collect::<BTreeMap<_, _>>()
    };
    let forced = caller.run_on_thread(read_changes).await;
    outcome.refused.retain(|(digest, _)| !forced.contains_key(digest));
    if !forced.is_empty() {
        check_outcome(&node.force_changes(forced.into_values().collect()).await?)?;
    }
    check_outcome(&outcome)
}

fn check_outcome(outcome: &MergeOutcome) -> Result<(), HttpError> {
    outcome.refused.first().map_or(Ok(()), |refusal| Err(describe_refusal(refusal)))
}
