//! The `/v1` routes. They convert JSON to protocol requests and back; the protocol authorizes them.

mod cluster;
mod error;
mod extract;
mod fencings;
mod keys;
mod openapi;
mod proposals;
mod submission;
#[cfg(test)]
mod tests;
mod upload;
mod votes;

use axum::routing::{get, post};
use axum::{Extension, Router};

pub(crate) use self::error::HttpError;
use crate::NodeHandle;

/// Returns the `/v1` routes of `node`. Unknown routes and methods get a JSON error.
pub(crate) fn create_router(node: NodeHandle) -> Router {
    Router::new()
        .route("/v1/keys", post(keys::create_key).get(keys::list_keys))
        .route("/v1/keys/{key_id}", get(keys::get_key))
        .route("/v1/keys/{key_id}/sign", post(keys::sign_payload))
        .route("/v1/keys/{key_id}/refresh", post(keys::refresh_key))
        .route("/v1/names", get(keys::get_named_key))
        .route("/v1/sign", post(keys::sign_batch))
        .route("/v1/create", post(keys::create_batch))
        .route("/v1/refresh", post(keys::refresh_batch))
        .route("/v1/import", post(keys::import_batch))
        .route("/v1/transfer", post(keys::execute_transfer_steps))
        .route("/v1/status", get(cluster::get_status))
        .route("/v1/status/keys", get(keys::inspect_keys))
        .route("/v1/status/keys/{key_id}", get(cluster::get_key_presence))
        .route("/v1/cluster", get(cluster::get_cluster).post(cluster::submit_changes))
        .route("/v1/cluster/cancellations", post(cluster::verify_cancellations))
        .route(
            "/v1/cluster/fencings",
            post(fencings::announce_fencing).layer(Extension(fencings::Announcements::default())),
        )
        .route("/v1/cluster/omitted", get(cluster::get_omitted_changes))
        .route("/v1/cluster/pages", post(cluster::upload_page))
        .route(
            "/v1/cluster/proposals",
            get(proposals::list_proposals)
                .post(proposals::publish_proposal)
                .layer(Extension(proposals::Proposals::default())),
        )
        .route("/v1/cluster/votes", post(votes::request_vote))
        .route("/v1/openapi.json", get(openapi::get_document))
        .fallback(error::reject_route)
        .method_not_allowed_fallback(error::reject_method)
        .with_state(node)
}
