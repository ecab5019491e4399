//! T11: the route on which a submitter collects votes for an entry of the log.

use std::sync::Arc;

use axum::extract::{Extension, State};
use keymend_api::decode_json;
use keymend_protocol::api::RequestError;
use keymend_protocol::cluster::{VoteRequest, VoteResponse};

use super::error::{HttpError, Json, JsonResult};
use super::extract::RawBody;
use crate::NodeHandle;
use crate::server::Caller;

/// Returns this node's vote for an operator's attempt once it is durable, or the reason for a refusal.
#[utoipa::path(
    post,
    path = "/v1/cluster/votes",
    request_body = VoteRequest,
    responses((status = OK, body = VoteResponse), HttpError),
)]
pub(super) async fn request_vote(
    State(node): State<NodeHandle>,
    Extension(caller): Extension<Arc<Caller>>,
    RawBody(body): RawBody,
) -> JsonResult<VoteResponse> {
    let (state, unix_ms) = node.get_voting_snapshot().await?;
    let check_request =
        move || Ok::<_, RequestError>(state.check_vote_request(decode_json(&body)?, unix_ms));
    Ok(Json(match caller.run_on_thread(check_request).await? {
        Ok(checked) => node.record_vote(checked).await?,
        Err(refusal) => VoteResponse::Refusal(refusal),
    }))
}
