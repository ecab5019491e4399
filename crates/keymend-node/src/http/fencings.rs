//! T8: the fencings that operators are about to submit, so that simultaneous ones see each other.
//!
//! Each command announces its own and reads the others in one step. Of two commands that reach a common
//! node, the later one therefore learns of the earlier.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Extension, State};
use axum::http::StatusCode;
use keymend_api::{ClusterFile, decode_json};
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::SignedChange;
use parking_lot::Mutex;

use super::error::{HttpError, Json, JsonResult};
use super::extract::RawBody;
use crate::NodeHandle;
use crate::server::Caller;

/// Covers the checks and the delivery of one command, and the checks of the next.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_mins(2);

/// The announced proposals, each with the time of its latest announcement. They are only in memory.
pub(super) type Announcements = Arc<Mutex<BTreeMap<ChangeDigest, (SignedChange, Instant)>>>;

/// Notes an approved fencing that is about to be submitted, and returns those of the last 2 minutes.
#[utoipa::path(
    post,
    path = "/v1/cluster/fencings",
    request_body = SignedChange,
    responses((status = OK, body = ClusterFile), HttpError),
)]
pub(super) async fn announce_fencing(
    State(node): State<NodeHandle>,
    Extension(announcements): Extension<Announcements>,
    Extension(caller): Extension<Arc<Caller>>,
    RawBody(body): RawBody,
) -> JsonResult<ClusterFile> {
    let state = node.get_cluster_snapshot().await?;
    let verify_proposal = move || {
        let signed: SignedChange = decode_json(&body)?;
        if !state.is_approved_fencing(&signed) {
            let message = "the body is not a fencing that the current operators have approved";
            return Err(HttpError::new(StatusCode::BAD_REQUEST, message.to_owned()));
        }
        Ok((signed.compute_digest(), SignedChange { submission: None, ..signed }))
    };
    let (digest, signed) = caller.run_on_thread(verify_proposal).await?;
    let mut announcements = announcements.lock();
    announcements.retain(|_, (_, announced_at)| announced_at.elapsed() < ANNOUNCEMENT_LIFETIME);
    announcements.insert(digest, (signed, Instant::now()));
    let changes = announcements.values().map(|(signed, _)| signed.clone()).collect();
    Ok(Json(ClusterFile { cluster_id: node.get_cluster_id(), changes, log: Vec::new() }))
}
