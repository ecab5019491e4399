//! Listing. Each page is the union of 3 nodes' pages, so that 2 corrupt nodes cannot omit a key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderValue;
use http::header::{ACCEPT, CONTENT_TYPE};
use keymend_api::BINARY_PAGE_TYPE;
use keymend_crypto::THRESHOLD;
use keymend_types::api::{AttemptHint, ErrorCode, KeyPage, Operation, Request, Response};
use keymend_types::cluster::{MAX_HOLDERS_PER_ZONE, Member, count_placeable};
use keymend_types::encoding::decode_value;
use keymend_types::list::{Cursor, Filter, Frontier};
use keymend_types::{KeyId, Namespace, NodeId};
use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::dispatch::build_first_hint;
use crate::endpoint::{Endpoint, Reachability};
use crate::exchange::{decode_results, encode_requests};
use crate::key_votes::count_independent;
use crate::task::unwrap_output;
use crate::verify::require;
use crate::{Client, EffectiveStatus, Error, Key, Result};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Another node is asked beside one that answers probes, but has not sent its page in this time.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
/// At most this many nodes are replaced while their pages arrive, because that many can be faulty.
/// If more are slow, the cause is the client's link, which further pages would share.
const MAX_SLOW_NODE_COUNT: usize = THRESHOLD - 1;
/// The least time between the failure of a node and the next attempt at it.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The attempts for one page, and the union of their results.
struct PageRequest<'a> {
    client: &'a Client,
    request: Request,
    filter: Filter,
    /// Selects the cell of the entry nodes.
    cell_selector: usize,
    attempts: BTreeMap<NodeId, Attempt>,
    responses: JoinSet<(Arc<Endpoint>, Result<KeyPage>)>,
    /// The pages with undetermined or unresolved keys. They count only together with 2 others.
    undetermined_pages: BTreeMap<NodeId, (Arc<Endpoint>, KeyPage)>,
    keys: BTreeMap<KeyId, Key>,
    unresolved_key_ids: BTreeSet<KeyId>,
    frontier: Frontier,
    /// Keys after this are dropped without a check.
    end: Frontier,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    Sent(Instant),
    Merged,
    Failed(Instant),
    /// The node gave a refusal that is not retryable.
    Refused(Option<ErrorCode>),
}

impl Client {
    /// Returns up to `limit` keys of `namespace`, or of all namespaces, after `cursor`.
    ///
    /// Every certificate is verified. The first page has an empty cursor.
    /// Continue until `next_cursor` is `None`. A page with unresolved keys fails with
    /// [`Error::UnresolvedKeys`]; [`Self::scan_keys`] continues past them.
    pub async fn list_keys(
        &self,
        namespace: Option<Namespace>,
        cursor: Bytes,
        limit: u32,
    ) -> Result<KeyPage> {
        let cursor = Cursor::decode(&self.get_cluster_state(), &cursor)?;
        let (page, _) = self.list_range(namespace, cursor, Frontier::End, limit).await?;
        match page.unresolved_key_ids.is_empty() {
            true => Ok(page),
            false => Err(Error::UnresolvedKeys(page.unresolved_key_ids)),
        }
    }

    /// Returns a page that stops at `end` or earlier, and where it would have stopped without `end`.
    pub(crate) async fn list_range(
        &self,
        namespace: Option<Namespace>,
        cursor: Cursor,
        end: Frontier,
        limit: u32,
    ) -> Result<(KeyPage, Frontier)> {
        let deadline = self.compute_deadline();
        let state = self.get_cluster_state();
        let filter = match Filter::new(&state, namespace, cursor) {
            Ok(filter) => filter,
            // The cursor may come from a client that knows a newer layout.
            Err(_) => Filter::new(&*self.sync_cluster_state().await?, namespace, cursor)?,
        };
        let item =
            self.build_item(Operation::ListKeys { namespace, cursor: cursor.encode(), limit });
        let mut page = PageRequest {
            client: self,
            request: self.sign_items(vec![item])?.swap_remove(0),
            filter,
            cell_selector: self.get_rng().next_u32() as usize,
            attempts: BTreeMap::new(),
            responses: JoinSet::new(),
            undetermined_pages: BTreeMap::new(),
            keys: BTreeMap::new(),
            unresolved_key_ids: BTreeSet::new(),
            frontier: Frontier::End,
            end,
        };
        page.collect_pages(deadline).await?;
        let state = self.get_cluster_state();
        let keys = page.keys.values().map(|key| key.resolve_status(&state));
        let result =
            page.filter.build_page(keys, page.unresolved_key_ids, page.frontier, limit as usize);
        let frontier = page.filter.read_frontier(&state, &result);
        Ok((result, frontier.expect("every merged key and frontier follows the cursor")))
    }
}

impl PageRequest<'_> {
    async fn collect_pages(&mut self, deadline: Instant) -> Result<()> {
        let (mut last_error, mut overloaded) = (None, BTreeSet::new());
        loop {
            let finished = self.responses.try_join_next();
            if !self.start_attempts(finished.is_some(), deadline)? {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(self.client.describe_timeout(last_error));
            }
            let (endpoint, response) = tokio::select! {
                biased;
                Some(joined) = std::future::ready(finished) => unwrap_output(joined).await,
                Some(joined) = self.responses.join_next() => unwrap_output(joined).await,
                () = sleep(CHECK_INTERVAL) => continue,
            };
            let Ok(merged) = timeout_at(deadline, self.admit_page(&endpoint, response)).await
            else {
                return Err(self.client.describe_timeout(last_error));
            };
            let Err(error) = merged else { continue };
            self.client.shared.cluster.request_sync();
            let attempt = if error.is_retryable() {
                Attempt::Failed(Instant::now())
            } else {
                Attempt::Refused(error.get_code())
            };
            self.attempts.insert(endpoint.node_id, attempt);
            if self.is_refusal_final(error.get_code()) && !error.is_retryable() {
                return Err(error);
            }
            if error.get_code() == Some(ErrorCode::Overloaded) {
                overloaded.insert(endpoint.node_id);
                let state = self.client.get_cluster_state();
                // S6: a listing waits for an overload to end for half of its timeout.
                if deadline - Instant::now() <= self.client.timeout / 2
                    && count_independent(&state, overloaded.iter().copied()) >= THRESHOLD
                {
                    return Err(error);
                }
            }
            // S6: each attempt makes a whole cell scan its keys.
            if error.get_code().is_some_and(|code| code.is_retryable()) {
                sleep(CHECK_INTERVAL).await;
            }
            last_error = Some(error);
        }
    }

    /// S7: returns whether 3 nodes that could hold a key together have refused with `code`.
    fn is_refusal_final(&self, code: Option<ErrorCode>) -> bool {
        let refusals =
            self.attempts.iter().filter(|(_, attempt)| **attempt == Attempt::Refused(code));
        let node_ids = refusals.map(|(node_id, _)| *node_id);
        count_independent(&self.client.get_cluster_state(), node_ids) >= THRESHOLD
    }

    /// Returns false once 3 nodes that could hold a key together have answered. Until then, it
    /// keeps enough attempts in flight for that, but judges none while a response waits to be merged.
    fn start_attempts(&mut self, has_unmerged_response: bool, deadline: Instant) -> Result<bool> {
        let (view, now) = (self.client.shared.cluster.get_view(), Instant::now());
        let cells = &view.state.get_newest_layout().ok_or(Error::MissingLayout)?.get_layout().cells;
        let members = &cells[self.cell_selector % cells.len()].members;
        let (mut merged_zones, mut expected_zones, mut candidates) = (vec![], vec![], vec![]);
        let mut slow_zones = Vec::new();
        for Member { node_id, zone } in members {
            let Some(endpoint) = view.endpoints.get(node_id) else { continue };
            match self.attempts.get(node_id) {
                Some(Attempt::Merged) => merged_zones.push(zone.as_str()),
                Some(Attempt::Sent(sent_at))
                    if now - *sent_at >= HEDGE_DELAY
                        && endpoint.has_received_since(now - HEDGE_DELAY) =>
                {
                    slow_zones.push((*sent_at, zone.as_str()));
                }
                Some(Attempt::Sent(sent_at)) => {
                    let is_expected = now - *sent_at < HEDGE_DELAY
                        && (endpoint.check_reachability(CHECK_INTERVAL)
                            < Reachability::Unreachable
                            || endpoint.has_received_since(*sent_at));
                    expected_zones.extend(is_expected.then_some(zone.as_str()));
                }
                Some(Attempt::Refused(_)) => {}
                Some(Attempt::Failed(failed_at)) if now - *failed_at < RETRY_DELAY => {}
                _ => candidates.push((endpoint, zone.as_str())),
            }
        }
        if count_placeable(merged_zones.iter().copied()) >= THRESHOLD {
            return Ok(false);
        }
        if has_unmerged_response {
            return Ok(true);
        }
        expected_zones.extend(merged_zones);
        slow_zones.sort_unstable();
        expected_zones.extend(slow_zones.iter().skip(MAX_SLOW_NODE_COUNT).map(|(_, zone)| zone));
        candidates.sort_by_cached_key(|(endpoint, zone)| {
            let is_zone_slow = slow_zones.iter().any(|(_, slow_zone)| slow_zone == zone);
            (endpoint.get_reachability(), is_zone_slow, self.client.get_rng().next_u32())
        });
        for (endpoint, zone) in candidates {
            if count_placeable(expected_zones.iter().copied()) < THRESHOLD
                && expected_zones.iter().filter(|other| **other == zone).count()
                    < MAX_HOLDERS_PER_ZONE
            {
                expected_zones.push(zone);
                self.attempts.insert(endpoint.node_id, Attempt::Sent(now));
                let (endpoint, request) = (endpoint.clone(), self.request.clone());
                let age_ms = (now + self.client.timeout - deadline).as_millis() as u32;
                let hint = AttemptHint { age_ms, ..build_first_hint(now, deadline) };
                self.responses.spawn(async move {
                    (endpoint.clone(), fetch_page(endpoint, request, hint).await)
                });
            }
        }
        // Any cell can serve the page.
        if count_placeable(expected_zones.into_iter()) < THRESHOLD {
            self.cell_selector += 1;
        }
        Ok(true)
    }

    /// S7: a page that lacks a verdict is a retryable error until 3 nodes that could hold a key together
    /// have sent one. So 2 corrupt or isolated nodes cannot withhold a status, or invent a key ID.
    async fn admit_page(&mut self, endpoint: &Arc<Endpoint>, page: Result<KeyPage>) -> Result<()> {
        let page = page?;
        let Err(error) = page.check_determined() else {
            self.undetermined_pages.remove(&endpoint.node_id);
            return self.merge_page(endpoint, page).await;
        };
        self.undetermined_pages.insert(endpoint.node_id, (endpoint.clone(), page));
        let node_ids = self.undetermined_pages.keys().copied();
        if count_independent(&self.client.get_cluster_state(), node_ids) < THRESHOLD {
            return Err(error.into());
        }
        let mut result = Ok(());
        for (node_id, (sender, page)) in self.undetermined_pages.clone() {
            if self.attempts.get(&node_id) != Some(&Attempt::Merged) {
                let merged = self.merge_page(&sender, page).await;
                result = if node_id == endpoint.node_id { merged } else { result };
            }
        }
        result
    }

    /// P8: verifies the keys that no earlier page had, and adds them.
    async fn merge_page(&mut self, endpoint: &Arc<Endpoint>, mut page: KeyPage) -> Result<()> {
        let frontier = (self.filter.read_frontier(&self.client.get_cluster_state(), &page))
            .ok_or_else(|| Error::from_invalid_response("next_cursor does not follow cursor"))?;
        let is_selected = page.keys.iter().all(|key| self.filter.is_match(&key.record))
            && page.unresolved_key_ids.iter().all(|key_id| self.filter.is_in_range(key_id));
        require(is_selected, "a listed key does not match the namespace or the cursor")?;
        let end = self.end.min(self.frontier);
        page.keys.retain(|key| Frontier::Key(key.record.key_id) <= end);
        // A status is checked like a new key, and no later page can enable a key or clear `unrecoverable`.
        page.keys.retain(|key| {
            let known = self.keys.get(&key.record.key_id);
            known.is_none_or(|known| {
                ![known.status, EffectiveStatus::Enabled].contains(&key.status)
                    && !known.is_unrecoverable()
            })
        });
        self.client.verify_listed_keys(endpoint, &self.request, &page.keys).await?;
        // T6: `disabled` stands without a signed change, unlike a status of destruction.
        page.keys.retain(|key| {
            let known = self.keys.get(&key.record.key_id);
            key.is_unrecoverable()
                || known.is_none_or(|known| {
                    !matches!(known.status, EffectiveStatus::Disabled | EffectiveStatus::Frozen)
                })
        });
        self.keys.extend(page.keys.into_iter().map(|key| (key.record.key_id, key)));
        let unresolved = page.unresolved_key_ids.into_iter();
        self.unresolved_key_ids.extend(unresolved.filter(|key_id| Frontier::Key(*key_id) <= end));
        self.frontier = self.frontier.min(frontier);
        self.attempts.insert(endpoint.node_id, Attempt::Merged);
        Ok(())
    }
}

async fn fetch_page(
    endpoint: Arc<Endpoint>,
    request: Request,
    hint: AttemptHint,
) -> Result<KeyPage> {
    let requests = [request];
    let mut encoded = encode_requests(&requests, &hint);
    encoded.headers.push((ACCEPT, HeaderValue::from_static(BINARY_PAGE_TYPE)));
    let response = endpoint.send_request(encoded).await?;
    // An earlier or a later release answers in JSON.
    if response.headers().get(CONTENT_TYPE).is_some_and(|value| value == BINARY_PAGE_TYPE) {
        let page = decode_value(response.body());
        return page.ok_or_else(|| Error::from_invalid_response("the binary page is malformed"));
    }
    match decode_results(&requests, &response)?.swap_remove(0)? {
        Response::KeyPage(page) => Ok(page),
        _ => unreachable!("a decoded response matches its operation"),
    }
}
