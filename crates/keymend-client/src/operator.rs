//! Calls that address particular nodes: status, inspection and the download of the cluster state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use http::header::DATE;
use keymend_api::ClusterFile;
use keymend_crypto::THRESHOLD;
use keymend_crypto::identity::PublicKey;
use keymend_types::api::{
    InspectFilter, InspectionPage, KeyPresence, KeyReport, NodeStatus, Operation, Response,
};
use keymend_types::cluster::{ClusterState, MergeOutcome, SignedChange, has_quorum};
use keymend_types::{KeyId, NodeId};

use crate::cluster::pages::download_state;
use crate::connection::{Connection, HttpRequest, HttpResponse};
use crate::exchange::{decode_response, decode_results, encode_requests};
use crate::{Client, Error, Result, SubmitReport};

/// Bounds the handshakes and requests that a call to every node runs at once.
const MAX_CONCURRENT_NODE_COUNT: usize = 256;

impl Client {
    /// Connects to every node, so that no later request waits for a handshake.
    ///
    /// Returns the nodes that it could not reach.
    pub async fn connect_all(&self) -> Vec<NodeId> {
        let connect = |node_id| {
            self.apply_timeout(async move {
                self.shared.cluster.get_endpoint(node_id)?.ensure_connected().await
            })
        };
        self.call_every_node(connect).await.failed.into_iter().map(|(node_id, _)| node_id).collect()
    }

    /// Waits, at most for the timeout, until the first lookup of each node's host name has ended.
    ///
    /// Afterwards, a slow name server no longer makes calls with a short timeout fail.
    pub async fn resolve_addresses(&self) {
        let (state, resolver) = (self.get_cluster_state(), &self.shared.cluster.resolver);
        let nodes = state.get_nodes().values().filter(|node| !node.removed);
        let lookups: Vec<_> =
            nodes.map(|node| resolver.resolve_address(&node.api_address)).collect();
        let _ = tokio::time::timeout(self.timeout, join_all(lookups)).await;
    }

    /// Returns the client's current cluster state.
    pub fn get_cluster_state(&self) -> Arc<ClusterState> {
        self.shared.cluster.get_state()
    }

    /// Verifies `changes` and merges the valid ones into the client's state. This contacts no node.
    pub fn merge_changes(&self, changes: &[SignedChange]) -> MergeOutcome {
        self.shared.cluster.merge_changes(changes)
    }

    /// Merges the states of 3 nodes, or of as many as answer, and returns the result.
    pub async fn sync_cluster_state(&self) -> Result<Arc<ClusterState>> {
        let cluster = &self.shared.cluster;
        let endpoints = cluster.get_view().shuffle_endpoints();
        let syncs =
            endpoints.iter().map(|endpoint| self.apply_timeout(cluster.sync_with(endpoint)));
        // Twice as many run at once, so that 2 silent nodes cause no delay.
        let mut results = stream::iter(syncs.collect::<Vec<_>>()).buffer_unordered(2 * THRESHOLD);
        let (mut success_count, mut last_error) = (0, None);
        let collect_results = async {
            while success_count < THRESHOLD
                && let Some(result) = results.next().await
            {
                success_count += usize::from(result.is_ok());
                last_error = result.err().or(last_error.take());
            }
            Ok(())
        };
        let timeout_error = self.apply_timeout(collect_results).await.err();
        match last_error.or(timeout_error) {
            Some(error) if success_count == 0 => Err(error),
            _ => Ok(cluster.get_state()),
        }
    }

    /// Returns the cluster state of `node_id` as that node reports it, and merges its valid changes.
    pub async fn fetch_cluster_state(&self, node_id: NodeId) -> Result<ClusterFile> {
        let send_request = |request| self.call_node(node_id, request);
        let download = download_state(&self.get_cluster_state(), &[], None, send_request).await?;
        let download = download.ok_or_else(|| Error::from_invalid_response("the status is 304"))?;
        self.shared.cluster.merge_download(&download.changes);
        let state = self.get_cluster_state();
        let (log, changes) = download.changes.into_iter().partition(|signed| {
            let digest = signed.compute_digest();
            signed.is_entry()
                || (state.is_committed(&digest) && !state.get_changes().contains_key(&digest))
        });
        Ok(ClusterFile { cluster_id: download.cluster_id, changes, log })
    }

    /// Returns the changes that a rotation omitted on `node_id` (T6). Nothing verifies them.
    pub async fn fetch_omitted_changes(&self, node_id: NodeId) -> Result<Vec<SignedChange>> {
        let request = HttpRequest::from_path("/v1/cluster/omitted");
        Ok(decode_response::<ClusterFile>(&self.call_node(node_id, request).await?)?.changes)
    }

    /// Returns the status of `node_id`, whose TLS key must be its approved incarnation.
    pub async fn get_node_status(&self, node_id: NodeId) -> Result<NodeStatus> {
        decode_response(&self.call_node(node_id, HttpRequest::from_path("/v1/status")).await?)
    }

    /// Asks the holders whether `key_id` exists. This needs no client key.
    ///
    /// S7: it is present on the word of 3 holders, and absent on that of 3 in each layout.
    pub async fn get_key_presence(&self, key_id: KeyId) -> KeyPresence {
        self.get_key_presence_among(key_id, |_| true).await
    }

    /// Like [`Self::get_key_presence`], but asks only the holders for which `is_asked` holds.
    pub async fn get_key_presence_among(
        &self,
        key_id: KeyId,
        is_asked: impl Fn(&NodeId) -> bool,
    ) -> KeyPresence {
        let state = self.get_cluster_state();
        let placements: Vec<_> = state
            .get_active_layouts()
            .map(|layout| layout.select_holders(key_id.get_seed()))
            .collect();
        let former_holders = state.list_possible_former_holders(&key_id, &BTreeSet::new());
        let target = format!("/v1/status/keys/{key_id}").try_into().expect("a key ID is hex");
        let request = HttpRequest { target, headers: Vec::new(), body: None };
        let mut responses = stream::FuturesUnordered::new();
        for node_id in placements
            .concat()
            .into_iter()
            .chain(former_holders)
            .filter(is_asked)
            .collect::<BTreeSet<_>>()
        {
            responses.push(
                self.call_node(node_id, request.clone()).map(move |result| (node_id, result)),
            );
        }
        let (mut present_count, mut absent) = (0, BTreeSet::new());
        while let Some((node_id, response)) = responses.next().await {
            match response.and_then(|response| decode_response(&response)) {
                Ok(KeyPresence::Present) => present_count += 1,
                Ok(KeyPresence::Absent | KeyPresence::NotHeld) => drop(absent.insert(node_id)),
                _ => {}
            }
            if present_count >= THRESHOLD {
                return KeyPresence::Present;
            }
            if placements
                .iter()
                .all(|holders| has_quorum(holders, |holder| absent.contains(holder)))
                && state.list_possible_former_holders(&key_id, &absent).is_empty()
            {
                return KeyPresence::Absent;
            }
        }
        KeyPresence::Unknown
    }

    /// Returns the wall clock of `node_id`, rounded down to a second.
    pub async fn get_node_time(&self, node_id: NodeId) -> Result<SystemTime> {
        let response = self.call_node(node_id, HttpRequest::from_path("/v1/status")).await?;
        let date = response.headers().get(DATE).and_then(|date| date.to_str().ok());
        httpdate::parse_http_date(date.unwrap_or_default()).map_err(Error::from_invalid_response)
    }

    /// Returns the TLS key and the status of whichever server listens at `address`, a `host:port`.
    ///
    /// Nothing authenticates either. Before approving the key, compare it with the one that the
    /// node printed (T1).
    pub async fn probe_address(&self, address: &str) -> Result<(PublicKey, NodeStatus)> {
        self.apply_timeout(async {
            let connection = Connection::open(&self.shared.cluster, address, || ()).await?;
            let response = connection.send_request(HttpRequest::from_path("/v1/status")).await?;
            Ok((connection.public_key, decode_response(&response)?))
        })
        .await
    }

    /// Returns the state of up to `limit` keys on `node_id`, as that node reports it.
    ///
    /// The first page has an empty `cursor`. With `salt`, each version includes a hash of its share.
    pub async fn inspect_keys(
        &self,
        node_id: NodeId,
        filter: InspectFilter,
        cursor: Bytes,
        limit: u32,
        salt: Option<[u8; 16]>,
    ) -> Result<InspectionPage> {
        let operation = Operation::InspectKeys { filter, cursor, limit, salt };
        let requests = self.sign_items(vec![self.build_item(operation)])?;
        let response =
            self.call_node(node_id, encode_requests(&requests, &Default::default())).await?;
        match decode_results(&requests, &response)?.swap_remove(0)? {
            Response::Inspection(page) => Ok(page),
            _ => unreachable!("a decoded response matches its operation"),
        }
    }

    /// Reads every page of [`Self::inspect_keys`], and keeps the reports that meet `is_selected`.
    pub async fn inspect_all_keys(
        &self,
        node_id: NodeId,
        filter: &InspectFilter,
        page_size: u32,
        salt: Option<[u8; 16]>,
        is_selected: impl Fn(&KeyReport) -> bool,
    ) -> Result<Vec<KeyReport>> {
        let (mut keys, mut cursor) = (Vec::new(), Bytes::new());
        loop {
            let page = self.inspect_keys(node_id, filter.clone(), cursor, page_size, salt).await?;
            keys.extend(page.keys.into_iter().filter(&is_selected));
            if page.is_last {
                return Ok(keys);
            }
            cursor = page.next_cursor;
        }
    }

    pub(crate) async fn call_every_node<F: Future<Output = Result<()>>>(
        &self,
        call: impl Fn(NodeId) -> F,
    ) -> SubmitReport {
        let view = self.shared.cluster.get_view();
        let mut calls = Vec::new();
        for &node_id in view.endpoints.keys() {
            calls.push(call(node_id).map(move |result| (node_id, result)));
        }
        let mut results: Vec<_> =
            stream::iter(calls).buffer_unordered(MAX_CONCURRENT_NODE_COUNT).collect().await;
        results.sort_unstable_by_key(|(node_id, _)| *node_id);
        let mut report = SubmitReport::default();
        for (node_id, result) in results {
            match result {
                Ok(()) => report.stored.push(node_id),
                Err(error) => report.failed.push((node_id, error)),
            }
        }
        report
    }

    pub(crate) async fn call_node(
        &self,
        node_id: NodeId,
        request: HttpRequest,
    ) -> Result<HttpResponse> {
        let endpoint = self.shared.cluster.get_endpoint(node_id)?;
        let result = tokio::time::timeout(self.timeout, endpoint.send_direct(request)).await;
        result.unwrap_or_else(|_| Err(self.describe_timeout(Some(endpoint.describe_silence()))))
    }

    pub(crate) async fn apply_timeout<T>(
        &self,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let result = tokio::time::timeout(self.timeout, call).await;
        result.unwrap_or_else(|_| Err(self.describe_timeout(None)))
    }
}
