//! S6: the checks of posted changes. Anyone can post them, so they run outside the event loop.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use keymend_api::UploadPage;
use keymend_protocol::ChangeDigest;
use keymend_protocol::api::RequestError;
use keymend_protocol::cluster::ChangeError;
use keymend_protocol::link::PageChecker;

use super::error::HttpError;
use crate::NodeHandle;
use crate::server::Caller;

/// Returns the result of `decode_page` with only the changes that the node lacks, all of them valid,
/// and the checker of its upload.
pub(super) async fn verify_page(
    node: &NodeHandle,
    caller: &Caller,
    decode_page: impl FnOnce() -> Result<UploadPage, RequestError> + Send + 'static,
) -> Result<(UploadPage, Box<PageChecker>), HttpError> {
    let page = caller.run_on_thread(decode_page).await?;
    let (cluster_id, expected_id) = (page.cluster_id, node.get_cluster_id());
    if cluster_id != expected_id {
        let message = format!("cluster_id {cluster_id} differs from this node's, {expected_id}");
        return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
    }
    let checker = node.get_upload_checker(page.upload_id).await?;
    caller
        .run_on_thread(move || {
            let (state, chain) = (checker.get_cluster_state(), checker.clone_chain());
            let changes = page.changes.into_iter().map(|change| (change.compute_digest(), change));
            let is_missing = |digest: &_| {
                !state.get_changes().contains_key(digest) && state.get_log_entry(digest).is_none()
            };
            let changes: BTreeMap<_, _> =
                changes.filter(|(digest, _)| is_missing(digest)).collect();
            chain.verify_changes(&changes).map_err(|refusal| describe_refusal(&refusal))?;
            Ok((UploadPage { changes: changes.into_values().collect(), ..page }, checker))
        })
        .await
}

pub(super) fn describe_refusal((digest, error): &(ChangeDigest, ChangeError)) -> HttpError {
    HttpError::new(StatusCode::BAD_REQUEST, format!("change {digest} was refused: {error}"))
}
