//! The download and the upload of cluster state in pages (T3).

use std::collections::BTreeMap;
use std::time::Duration;

use http::header::{ETAG, IF_NONE_MATCH};
use http::{HeaderValue, StatusCode};
use keymend_api::{ClusterFile, ClusterPage, STATE_PAGE_BYTES, UploadPage, UploadReceipt};
use keymend_types::ChangeDigest;
use keymend_types::cluster::{ChangeCursor, ChangePage, ClusterState};
use tokio::time::{Instant, timeout_at};

use crate::connection::{HttpRequest, HttpResponse, TIME_PER_BYTE};
use crate::exchange::{check_status, decode_response, encode_post};
use crate::{Error, Result};

/// The pages after the first have this much time together, and more for each valid byte so far.
const LATER_PAGES_TIMEOUT: Duration = Duration::from_secs(10);

/// A node's cluster state, and its entity tag when the download began.
pub(crate) struct Download {
    pub(crate) file: ClusterFile,
    pub(crate) tag: Option<String>,
}

/// Returns a node's state, or `None` if its entity tag is one of `known_tags`.
///
/// Each page but the last must contain a further change that is valid after `state`, so that no
/// node can make the download endless.
pub(crate) async fn download_state<F: Future<Output = Result<HttpResponse>>>(
    state: &ClusterState,
    known_tags: Option<HeaderValue>,
    send_request: impl Fn(HttpRequest) -> F,
) -> Result<Option<Download>> {
    let build_request = |cursor: ChangeCursor, header: Option<_>| {
        let target = format!("/v1/cluster?cursor={cursor}").try_into().expect("a cursor is hex");
        HttpRequest { target, headers: header.into_iter().collect(), body: None }
    };
    let describe_timeout = |_| Error::from_invalid_response("a page of cluster state is late");
    let request = build_request(ChangeCursor::FIRST, known_tags.map(|tags| (IF_NONE_MATCH, tags)));
    let response = send_request(request).await?;
    if response.status() == StatusCode::NOT_MODIFIED {
        return Ok(None);
    }
    let tag = response.headers().get(ETAG).and_then(|tag| tag.to_str().ok()).map(str::to_owned);
    let mut page: ClusterPage = decode_response(&response)?;
    let (mut verifier, mut earlier) = (None, BTreeMap::new());
    let mut deadline = Instant::now() + LATER_PAGES_TIMEOUT;
    while let Some(cursor) = page.next_cursor {
        let verifier = verifier.get_or_insert_with(|| state.clone());
        verifier.merge_changes(&page.changes);
        let earlier_count = earlier.len();
        for digest in page.changes.iter().map(|change| change.compute_digest()) {
            if let Some(change) = verifier.get_changes().get(&digest)
                && earlier.insert(digest, change.clone()).is_none()
            {
                deadline += TIME_PER_BYTE * change.body.len() as u32;
            }
        }
        if earlier.len() == earlier_count {
            return Err(Error::from_invalid_response(
                "a page of cluster state has no valid change",
            ));
        }
        let cursor = cursor.parse().map_err(Error::from_invalid_response)?;
        let response = timeout_at(deadline, send_request(build_request(cursor, None))).await;
        page = decode_response(&response.map_err(describe_timeout)??)?;
    }
    let changes = earlier.into_values().chain(page.changes).collect();
    Ok(Some(Download {
        file: ClusterFile { cluster_id: page.cluster_id, changes, log: Vec::new() },
        tag,
    }))
}

/// Sends the changes of `state` for which `is_missing` holds, and returns once the node has stored them.
pub(crate) async fn upload_changes<F: Future<Output = Result<HttpResponse>>>(
    state: &ClusterState,
    is_missing: impl Fn(&ChangeDigest) -> bool,
    send_request: impl Fn(HttpRequest) -> F,
) -> Result<()> {
    let (cluster_id, mut start, mut upload_id) =
        (state.get_cluster_id(), ChangeCursor::FIRST, None);
    loop {
        let ChangePage { changes, next } =
            state.read_page((start, None), STATE_PAGE_BYTES, &is_missing);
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
