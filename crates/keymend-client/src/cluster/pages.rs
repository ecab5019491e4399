//! The download and the upload of cluster state in pages (T3).

use std::collections::BTreeMap;
use std::time::Duration;

use http::header::{ETAG, IF_NONE_MATCH};
use http::{HeaderValue, StatusCode};
use keymend_api::{ClusterFile, ClusterPage, STATE_PAGE_BYTES, UploadPage, UploadReceipt};
use keymend_types::cluster::{Change, ChangeCursor, ChangePage, ClusterState, SignedChange};
use keymend_types::{ChangeDigest, ClusterId};
use tokio::time::{Instant, timeout_at};

use crate::connection::{HttpRequest, HttpResponse, TIME_PER_BYTE};
use crate::exchange::{check_status, decode_response, encode_post};
use crate::{Error, Result};

/// The pages after the first have this much time together, and more for each valid byte so far.
const LATER_PAGES_TIMEOUT: Duration = Duration::from_secs(10);

/// What a node has sent of its cluster state, and its entity tag when the download began.
pub(crate) struct Download {
    pub(crate) cluster_id: ClusterId,
    /// Changes and entries of the log.
    pub(crate) changes: Vec<SignedChange>,
    pub(crate) tag: Option<String>,
}

/// Returns what follows the entries `checkpoints` in a node's state, or `None` if its entity tag is
/// one of `known_tags`.
///
/// Each page but the last must contain a further change or entry, and operators of `state` or their
/// successors must have signed all of them, so that no node can make the download endless.
pub(crate) async fn download_state<F: Future<Output = Result<HttpResponse>>>(
    state: &ClusterState,
    checkpoints: &[ChangeDigest],
    known_tags: Option<HeaderValue>,
    send_request: impl Fn(HttpRequest) -> F,
) -> Result<Option<Download>> {
    let checkpoints: Vec<_> = checkpoints.iter().map(ChangeDigest::to_string).collect();
    let mut log_query = format!("&after={}", checkpoints.join(","));
    let request_page = |cursor: ChangeCursor, log_query: &str, tags: Option<HeaderValue>| {
        let target = format!("/v1/cluster?cursor={cursor}{log_query}");
        let headers = tags.map(|tags| (IF_NONE_MATCH, tags)).into_iter().collect();
        send_request(HttpRequest {
            target: target.try_into().expect("it is ASCII"),
            headers,
            body: None,
        })
    };
    let mut response = request_page(ChangeCursor::FIRST, &log_query, known_tags.clone()).await?;
    // Clients are upgraded first, and a node without a log refuses that parameter.
    if response.status() == StatusCode::BAD_REQUEST {
        log_query.clear();
        response = request_page(ChangeCursor::FIRST, &log_query, known_tags).await?;
    }
    if response.status() == StatusCode::NOT_MODIFIED {
        return Ok(None);
    }
    let tag = response.headers().get(ETAG).and_then(|tag| tag.to_str().ok()).map(str::to_owned);
    let mut page: ClusterPage = decode_response(&response)?;
    let (mut verifier, mut earlier) = (None, BTreeMap::new());
    let mut deadline = Instant::now() + LATER_PAGES_TIMEOUT;
    while let Some(cursor) = page.next_cursor {
        let verifier = verifier.get_or_insert_with(|| state.clone());
        let earlier_count = earlier.len();
        for change in select_signed_changes(verifier, page.changes) {
            let length = change.body.len() as u32;
            if earlier.insert(change.compute_digest(), change).is_none() {
                deadline += TIME_PER_BYTE * length;
            }
        }
        if earlier.len() == earlier_count {
            return Err(Error::from_invalid_response(
                "a page of cluster state has no valid change",
            ));
        }
        let cursor = cursor.parse().map_err(Error::from_invalid_response)?;
        let response = timeout_at(deadline, request_page(cursor, &log_query, None)).await;
        let describe_timeout = |_| Error::from_invalid_response("a page of cluster state is late");
        page = decode_response(&response.map_err(describe_timeout)??)?;
    }
    let changes = earlier.into_values().chain(page.changes).collect();
    Ok(Some(Download { cluster_id: page.cluster_id, changes, tag }))
}

/// Returns those of `changes` that operators have signed. `verifier` learns the rotations among them.
///
/// An entry can be merged only with a certificate, which may be on a later page.
fn select_signed_changes(
    verifier: &mut ClusterState,
    changes: Vec<SignedChange>,
) -> Vec<SignedChange> {
    let is_rotation =
        |signed: &&SignedChange| matches!(signed.parse_body(), Ok(Change::Rotation { .. }));
    verifier.merge_changes(&Vec::from_iter(changes.iter().filter(is_rotation).cloned()));
    let select_change = |signed: SignedChange| {
        let digest = signed.compute_digest();
        if let Some(known) = verifier.get_portable_change(&digest) {
            return Some(known.clone());
        }
        let mut page = BTreeMap::from([(digest, signed)]);
        verifier.clone_chain().verify_changes(&page).ok().and_then(|()| page.remove(&digest))
    };
    changes.into_iter().filter_map(select_change).collect()
}

/// Sends the changes and entries of `state` that follow `checkpoints` and for which `is_missing` holds.
/// Returns once the node has stored them.
pub(crate) async fn upload_changes<F: Future<Output = Result<HttpResponse>>>(
    state: &ClusterState,
    checkpoints: &[ChangeDigest],
    is_missing: impl Fn(&ChangeDigest) -> bool,
    send_request: impl Fn(HttpRequest) -> F,
) -> Result<()> {
    let (cluster_id, mut start, mut upload_id) =
        (state.get_cluster_id(), ChangeCursor::FIRST, None);
    loop {
        let ChangePage { changes, next } =
            state.read_log_page(checkpoints, (start, None), STATE_PAGE_BYTES, &is_missing);
        if (upload_id, next) == (None, None) {
            let request =
                encode_post("/v1/cluster", &ClusterFile { cluster_id, changes, log: Vec::new() });
            return check_status(&send_request(request).await?);
        }
        let page = UploadPage { cluster_id, changes, upload_id, is_last: next.is_none() };
        let response = send_request(encode_post("/v1/cluster/pages", &page)).await?;
        let receipt: UploadReceipt = decode_response(&response)?;
        let Some(next) = next else { return Ok(()) };
        (start, upload_id) = (next, Some(receipt.upload_id));
    }
}
