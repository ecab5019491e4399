//! Key creation, and the choice of request IDs whose holders are reachable and can deal (L2).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keymend_crypto::{HOLDER_COUNT, Scheme, THRESHOLD};
use keymend_types::api::{ErrorCode, Item, Operation, Request};
use keymend_types::cluster::{Cell, Holders, count_placeable};
use keymend_types::encoding::hash_parts;
use keymend_types::{Namespace, NodeId, RequestId, Seed};
use tokio::time::{Instant, sleep, timeout_at};

use crate::batch::map_chunks;
use crate::cluster::View;
use crate::dealing_reports::Exclusions;
use crate::endpoint::{Endpoint, Reachability};
use crate::{Client, Error, Key, Result};

/// A holder that has not answered for this long is probed before and during a creation.
pub(crate) const MAX_ANSWER_AGE: Duration = Duration::from_millis(400);
/// With half of a cell down, about 1 request ID in 40 avoids it.
const MAX_SEARCH_LENGTH: usize = 4096;
/// Bounds the keys that a failing creation can abandon.
const MAX_REQUEST_ID_COUNT: usize = 8;
const SEARCH_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The request IDs of a token. They must be the same in every release.
struct RequestIdSequence {
    token: [u8; 32],
    drawn_count: u64,
}

impl RequestIdSequence {
    fn new(token: [u8; 32]) -> Self {
        Self { token, drawn_count: 0 }
    }

    fn draw_id(&mut self) -> RequestId {
        self.drawn_count += 1;
        RequestId(hash_parts("keymend/1/token", &[&self.token, &self.drawn_count.to_be_bytes()]))
    }
}

impl Client {
    /// Creates a key. It is durable, and its public key is verified, when this returns.
    pub async fn create_key(&self, namespace: Namespace, scheme: Scheme) -> Result<Key> {
        self.create_key_with_fallback(namespace, scheme, self.get_rng().draw_bytes()).await
    }

    /// Creates the one key of `token`, or returns it if an earlier call created it.
    ///
    /// The token fixes the holders, so this fails while one of them is unreachable. After
    /// [`ErrorCode::CreationConflict`], discard the token and use a new one.
    ///
    /// The token is bound to the client key: with another client key, it creates another key.
    pub async fn create_key_with_token(
        &self,
        namespace: Namespace,
        scheme: Scheme,
        token: [u8; 32],
    ) -> Result<Key> {
        let request_id = RequestIdSequence::new(token).draw_id();
        let client = Self { holder_timeout: self.timeout, ..self.clone() };
        client.create_keys_with_ids(namespace, scheme, &[request_id]).await.swap_remove(0)
    }

    /// Like [`Self::create_key_with_token`], but creates another key where that would fail.
    ///
    /// A retry can therefore return another key. Retry only if no caller has seen the first result.
    pub async fn create_key_with_fallback(
        &self,
        namespace: Namespace,
        scheme: Scheme,
        token: [u8; 32],
    ) -> Result<Key> {
        self.create_chunk(Operation::CreateKey { namespace, scheme }, 1, token).await.swap_remove(0)
    }

    /// Creates `count` keys. The timeout applies to each chunk of 256 keys.
    ///
    /// An abandoned creation can still finish and leave a surplus key. So unlike
    /// [`Self::create_key`], this waits half the timeout for a holder that has stopped answering.
    pub async fn create_keys(
        &self,
        namespace: Namespace,
        scheme: Scheme,
        count: usize,
    ) -> Vec<Result<Key>> {
        let operation = Operation::CreateKey { namespace, scheme };
        let client = Self { holder_timeout: self.timeout / 2, ..self.clone() };
        map_chunks(0..count, |chunk| {
            client.create_chunk(operation.clone(), chunk.len(), self.get_rng().draw_bytes())
        })
        .await
    }

    /// Creates one key for each of `request_ids`, or returns the key that an earlier call created.
    ///
    /// Store the IDs first to make creation idempotent across crashes. An ID fails while one of its
    /// holders is unreachable, and after [`ErrorCode::CreationConflict`] it must be discarded. Like a
    /// token, it is bound to the client key.
    pub async fn create_keys_with_ids(
        &self,
        namespace: Namespace,
        scheme: Scheme,
        request_ids: &[RequestId],
    ) -> Vec<Result<Key>> {
        let operation = Operation::CreateKey { namespace, scheme };
        map_chunks(request_ids.to_vec(), |chunk| {
            self.send_creations(&operation, chunk, self.compute_deadline())
        })
        .await
    }

    /// Returns `count` random request IDs whose holders have all said recently that they can deal.
    ///
    /// With `cell_id`, all their keys lie in that cell of the newest layout, so that they share
    /// frames and fsyncs. The caller must then spread its keys over the cells itself.
    pub async fn choose_request_ids(
        &self,
        count: usize,
        cell_id: Option<u32>,
    ) -> Result<Vec<RequestId>> {
        self.search_request_ids(
            count,
            cell_id,
            self.compute_deadline(),
            &mut RequestIdSequence::new(self.get_rng().draw_bytes()),
        )
        .await
    }

    async fn create_chunk(
        &self,
        operation: Operation,
        count: usize,
        token: [u8; 32],
    ) -> Vec<Result<Key>> {
        let mut sequence = RequestIdSequence::new(token);
        let deadline = self.compute_deadline();
        let failure_timeout = self.holder_timeout.max(self.timeout / MAX_REQUEST_ID_COUNT as u32);
        let client = Self { failure_timeout, ..self.clone() };
        let (mut finished, mut failed) = (Vec::with_capacity(count), Vec::new());
        for _ in 0..MAX_REQUEST_ID_COUNT {
            let missing_count = count - finished.len();
            if missing_count == 0 {
                break;
            }
            let results = match self
                .search_request_ids(missing_count, None, deadline, &mut sequence)
                .await
            {
                Ok(request_ids) => client.send_creations(&operation, request_ids, deadline).await,
                Err(error) => vec![Err(error); missing_count],
            };
            let settled: Vec<_>;
            (failed, settled) =
                results.into_iter().partition(|result| result.as_ref().is_err_and(needs_new_id));
            finished.extend(settled);
        }
        finished.extend(failed);
        finished
    }

    async fn send_creations(
        &self,
        operation: &Operation,
        request_ids: Vec<RequestId>,
        deadline: Instant,
    ) -> Vec<Result<Key>> {
        let build_item = |request_id| Item { request_id, operation: operation.clone() };
        let items = request_ids.into_iter().map(build_item).collect();
        self.execute_dealings(items, deadline).await
    }

    /// L2: only this client's probes and a node's own word exclude it, so no other node can steer
    /// the placement.
    async fn search_request_ids(
        &self,
        count: usize,
        cell_id: Option<u32>,
        deadline: Instant,
        sequence: &mut RequestIdSequence,
    ) -> Result<Vec<RequestId>> {
        let search = async {
            loop {
                let view = self.shared.cluster.get_view();
                let Some((request_ids, holder_sets)) =
                    self.draw_request_ids(&view, count, cell_id, sequence)?
                else {
                    sleep(SEARCH_RETRY_DELAY).await;
                    continue;
                };
                let holders: BTreeSet<_> = holder_sets.iter().flatten().collect();
                let client = self.get_signing_key()?.get_public_key();
                let seeds = request_ids.iter().map(|request_id| Seed::derive(&client, *request_id));
                let participants: BTreeSet<_> =
                    seeds.flat_map(|seed| list_participants(&view, seed)).collect();
                let probes = participants
                    .iter()
                    .map(|id| view.endpoints[id].confirm_reachable(MAX_ANSWER_AGE));
                if !join_all(probes.collect::<Vec<_>>()).await.contains(&false) {
                    let reports = &self.shared.dealing_reports;
                    let requests =
                        holders.iter().map(|id| reports.request_report(&view.endpoints[id]));
                    join_all(requests.collect::<Vec<_>>()).await;
                    let exclusions = reports.get_exclusions();
                    if holder_sets.iter().all(|holders| exclusions.check_holders(holders).is_ok()) {
                        return Ok(request_ids);
                    }
                    continue;
                }
                // A whole zone may be down. Probing all nodes at once finds it within one timeout.
                for endpoint in view.endpoints.values() {
                    endpoint.check_reachability(MAX_ANSWER_AGE);
                }
            }
        };
        let timed_out = || {
            let is_moving = self.get_cluster_state().get_active_layouts().nth(1).is_some();
            let cause =
                if is_moving { Error::TooFewHoldersDuringMove } else { Error::TooFewHolders };
            Err(self.describe_timeout(Some(cause)))
        };
        timeout_at(deadline, search).await.unwrap_or_else(|_| timed_out())
    }

    /// Returns `count` IDs with no holder known to be unreachable or excluded, and their holders.
    fn draw_request_ids(
        &self,
        view: &View,
        count: usize,
        cell_id: Option<u32>,
        sequence: &mut RequestIdSequence,
    ) -> Result<Option<(Vec<RequestId>, Vec<Holders>)>> {
        let client = self.get_signing_key()?.get_public_key();
        let placement = view.state.get_newest_layout().ok_or(Error::MissingLayout)?;
        let exclusions = self.shared.dealing_reports.get_exclusions();
        let is_reachable = |node_id: NodeId| {
            let endpoint = view.endpoints.get(&node_id);
            endpoint.is_some_and(|endpoint| endpoint.get_reachability() < Reachability::Unreachable)
        };
        let is_usable = |node_id: &NodeId| is_reachable(*node_id) && exclusions.can_deal(*node_id);
        // A full search by every waiting creation would delay this client's other requests.
        let can_place_key = |cell: &Cell| {
            let members = cell.members.iter().filter(|member| is_usable(&member.node_id));
            cell_id.is_none_or(|cell_id| cell_id == cell.cell_id)
                && count_placeable(members.map(|member| member.zone.as_str())) >= HOLDER_COUNT
        };
        if !placement.get_layout().cells.iter().any(can_place_key) {
            return Ok(None);
        }
        let mut draw_request_id = || {
            let request_id = sequence.draw_id();
            let seed = Seed::derive(&client, request_id);
            if cell_id.is_some_and(|cell_id| placement.select_cell(seed).cell_id != cell_id) {
                return None;
            }
            let holders = placement.select_holders(seed);
            (holders.iter().all(is_usable)
                && exclusions.check_holders(&holders).is_ok()
                && list_participants(view, seed).all(is_reachable))
            .then_some((request_id, holders))
        };
        Ok((0..count).map(|_| (0..MAX_SEARCH_LENGTH).find_map(|_| draw_request_id())).collect())
    }

    /// Fails if one of `holders` is unreachable, or reports that it cannot take part in a dealing.
    ///
    /// A refresh needs all holders, so a bulk job can leave such a key for later instead of waiting.
    pub async fn check_dealing_holders(&self, holders: &[NodeId]) -> Result<()> {
        let reports = &self.shared.dealing_reports;
        let check_holder = async |node_id: &NodeId| {
            let endpoint = self.shared.cluster.get_endpoint(*node_id)?;
            if !endpoint.confirm_reachable(MAX_ANSWER_AGE).await {
                return Err(Error::Unreachable(*node_id));
            }
            Ok((*node_id, reports.request_report(&endpoint).await))
        };
        let reports = futures_util::future::try_join_all(holders.iter().map(check_holder)).await?;
        Exclusions::from_reports(reports).check_holders(holders)
    }

    /// Returns whether other nodes answer while the unreachable `endpoint` does not, and probes them
    /// if that is unknown. Only then can another node or request ID do better.
    pub(crate) fn has_failed_alone(&self, endpoint: &Endpoint) -> bool {
        let view = self.shared.cluster.get_view();
        let is_overtaken = endpoint.is_overtaken(view.endpoints.values());
        for other in view.endpoints.values().filter(|_| !is_overtaken) {
            other.check_reachability(MAX_ANSWER_AGE / 4);
        }
        is_overtaken
    }

    /// V2: returns a client that accepts new keys of the present layout for as long as that is active.
    pub(crate) fn pin_layout(&self) -> Self {
        let newest = self.get_cluster_state().get_newest_layout().map(|layout| layout.get_id());
        Self { pinned_layout: self.pinned_layout.or(newest), ..self.clone() }
    }

    /// Fails if `request`, first sent `age` ago, is a creation whose holders cannot finish it.
    ///
    /// `failed` are the nodes that have answered it with `unavailable`.
    pub(crate) fn check_creation_holders(
        &self,
        request: &Request,
        age: Duration,
        failed: &[NodeId],
    ) -> Result<()> {
        if age < self.holder_timeout
            || !matches!(request.item.operation, Operation::CreateKey { .. })
        {
            return Ok(());
        }
        let view = self.shared.cluster.get_view();
        let placement = view.state.get_newest_layout().ok_or(Error::MissingLayout)?;
        let holders = placement.select_holders(request.derive_seed());
        let reports = &self.shared.dealing_reports;
        for node_id in holders {
            let is_reachable = |endpoint: &&Arc<Endpoint>| {
                endpoint.check_reachability(MAX_ANSWER_AGE) != Reachability::Unreachable
                    || !self.has_failed_alone(endpoint)
            };
            let endpoint = view.endpoints.get(&node_id).filter(is_reachable);
            drop(reports.request_report(endpoint.ok_or(Error::Unreachable(node_id))?));
        }
        reports.get_exclusions().check_holders(&holders)?;
        // A holder may fail without saying so. One of 3 holders is honest, and has really tried.
        let failed_count = holders.iter().filter(|holder| failed.contains(holder)).count();
        if failed_count >= THRESHOLD && age >= self.failure_timeout {
            return Err(Error::CreationFailed(holders));
        }
        Ok(())
    }
}

/// L2: returns the holders of `seed` in every active layout. A new key needs an answer from each.
fn list_participants(view: &View, seed: Seed) -> impl Iterator<Item = NodeId> {
    view.state.get_active_layouts().flat_map(move |placement| placement.select_holders(seed))
}

fn needs_new_id(error: &Error) -> bool {
    match error {
        Error::Refused(refusal) => refusal.code == ErrorCode::CreationConflict,
        error => matches!(
            error,
            Error::Unreachable(_)
                | Error::CannotDeal(_)
                | Error::LinkDown(..)
                | Error::CreationFailed(_)
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::MockCluster;

    #[tokio::test(start_paused = true)]
    async fn draws_no_request_id_while_no_cell_can_place_a_key() {
        let mut cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let view = client.shared.cluster.get_view();
        for (node_id, endpoint) in view.endpoints.iter().skip(HOLDER_COUNT - 1) {
            cluster.stop_node(*node_id).await;
            assert!(!endpoint.confirm_reachable(Duration::ZERO).await);
        }
        let mut sequence = RequestIdSequence::new([1; 32]);
        assert_eq!(client.draw_request_ids(&view, 1, None, &mut sequence), Ok(None));
        assert_eq!(sequence.drawn_count, 0);
    }
}
