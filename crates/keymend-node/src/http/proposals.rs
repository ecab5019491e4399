//! T16: the proposals that await further approvals. They are only in memory.

use std::sync::Arc;

use axum::extract::{Extension, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use keymend_api::{ClusterFile, decode_json};
use keymend_protocol::cluster::{ProposalSet, SignedChange};
use parking_lot::Mutex;

use super::error::{HttpError, Json};
use super::extract::RawBody;
use crate::NodeHandle;
use crate::server::Caller;

pub(super) type Proposals = Arc<Mutex<ProposalSet>>;

/// Keeps a proposal that a current operator has approved, or adds its approvals to an earlier copy.
#[utoipa::path(
    post,
    path = "/v1/cluster/proposals",
    request_body = SignedChange,
    responses((status = NO_CONTENT), HttpError),
)]
pub(super) async fn publish_proposal(
    State(node): State<NodeHandle>,
    Extension(proposals): Extension<Proposals>,
    Extension(caller): Extension<Arc<Caller>>,
    RawBody(body): RawBody,
) -> Result<StatusCode, HttpError> {
    let (state, unix_ms) = node.get_voting_snapshot().await?;
    let insert_proposal = move || {
        let signed: SignedChange = decode_json(&body)?;
        let digest = signed.compute_digest();
        let refuse = |problem: &dyn std::fmt::Display| {
            HttpError::new(
                StatusCode::BAD_REQUEST,
                format!("proposal {digest} was refused: {problem}"),
            )
        };
        let proposal =
            state.verify_publication(&signed, unix_ms).map_err(|error| refuse(&error))?;
        let mut proposals = proposals.lock();
        proposals.insert_proposal(proposal);
        proposals.remove_closed(&state, unix_ms);
        let problem =
            "it is in force, or its approvers have 32 proposals or 4 MiB that expire later";
        proposals
            .get_proposal(&digest)
            .map(|_| StatusCode::NO_CONTENT)
            .ok_or_else(|| refuse(&problem))
    };
    caller.run_on_thread(insert_proposal).await
}

/// Returns the published proposals that are neither applied nor expired.
#[utoipa::path(
    get,
    path = "/v1/cluster/proposals",
    responses((status = OK, body = ClusterFile), HttpError),
)]
pub(super) async fn list_proposals(
    State(node): State<NodeHandle>,
    Extension(proposals): Extension<Proposals>,
    Extension(caller): Extension<Arc<Caller>>,
) -> Result<Response, HttpError> {
    let (state, unix_ms) = node.get_voting_snapshot().await?;
    let encode_proposals = move || {
        let changes = {
            let mut proposals = proposals.lock();
            proposals.remove_closed(&state, unix_ms);
            proposals.list_proposals().cloned().collect()
        };
        Json(ClusterFile { cluster_id: state.get_cluster_id(), changes, log: Vec::new() })
            .into_response()
    };
    Ok(caller.run_on_thread(encode_proposals).await)
}
