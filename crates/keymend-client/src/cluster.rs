//! The client's copy of the cluster state, and an endpoint for each of its nodes.

mod download_gate;
pub(crate) mod pages;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::join_all;
use http::HeaderValue;
use keymend_api::{Environment, Resolver, format_entity_tag};
use keymend_crypto::THRESHOLD;
use keymend_types::cluster::{Admission, ChangeError, ClusterState, MergeOutcome, SignedChange};
use keymend_types::{ChangeDigest, NodeId};
use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::download_gate::DownloadGate;
use self::pages::{Download, download_state};
use crate::connection::{HttpRequest, HttpResponse};
use crate::endpoint::Endpoint;
use crate::environment::EnvironmentRng;
use crate::state_file::StateFile;
use crate::{ClientOptions, Error, Result};

/// Errors trigger at most one fetch per interval.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(250);
/// The nodes that are asked at once for an uncommitted change that one node has shown.
const ATTESTATION_FETCH_COUNT: usize = 8;

/// The cluster state and the endpoints, shared by all clones of a client.
pub(crate) struct Cluster {
    pub(crate) environment: Arc<dyn Environment>,
    pub(crate) resolver: Resolver,
    /// T12: the changes that each node's latest download had, and that its merge refused.
    refused_changes: Mutex<BTreeMap<NodeId, BTreeSet<ChangeDigest>>>,
    /// Set when the first node shows an uncommitted change, so that further nodes are asked.
    needs_attestation: AtomicBool,
    /// No dial that no request waits for starts earlier.
    pub(crate) next_dial_at: Mutex<Option<Instant>>,
    view: RwLock<Arc<View>>,
    /// Serializes merges, so that readers of `view` never wait for signature checks.
    merge_lock: Mutex<()>,
    /// The entity tag of the state last merged from each node, which need not be fetched again.
    merged_tags: Mutex<BTreeMap<NodeId, String>>,
    download_gate: DownloadGate,
    sync_requests: Arc<Notify>,
    file: Option<Arc<StateFile>>,
}

/// One cluster state with an endpoint for each node that is not removed.
pub(crate) struct View {
    pub(crate) state: Arc<ClusterState>,
    pub(crate) endpoints: BTreeMap<NodeId, Arc<Endpoint>>,
    environment: Arc<dyn Environment>,
}

impl View {
    fn new(
        state: Arc<ClusterState>,
        cluster: &Weak<Cluster>,
        environment: Arc<dyn Environment>,
        previous: Option<&Self>,
    ) -> Arc<Self> {
        let get_endpoint = |node_id: NodeId| {
            let existing = previous.and_then(|view| view.endpoints.get(&node_id)).cloned();
            let create_endpoint = || Endpoint::new(node_id, cluster.clone());
            (node_id, existing.unwrap_or_else(|| Arc::new(create_endpoint())))
        };
        let nodes = state.get_nodes().values().filter(|node| !node.removed);
        let endpoints = nodes.map(|node| get_endpoint(node.node_id)).collect();
        Arc::new(Self { state, endpoints, environment })
    }

    /// Returns all endpoints in random order, those with a responsive connection first.
    pub(crate) fn shuffle_endpoints(&self) -> Vec<Arc<Endpoint>> {
        let mut endpoints: Vec<_> = self.endpoints.values().cloned().collect();
        endpoints.shuffle(&mut EnvironmentRng(&*self.environment));
        endpoints.sort_by_cached_key(|endpoint| !endpoint.is_connected());
        endpoints
    }
}

impl Cluster {
    /// Starts a task that merges nodes' state every `sync_interval` and after errors.
    pub(crate) fn new(
        state: Arc<ClusterState>,
        options: &ClientOptions,
        environment: Arc<dyn Environment>,
    ) -> Arc<Self> {
        let file = options.cluster_file.clone().map(|path| StateFile::new(path, &state));
        let cluster = Arc::new_cyclic(|cluster| Self {
            resolver: environment.create_resolver(),
            view: RwLock::new(View::new(state, cluster, environment.clone(), None)),
            environment,
            refused_changes: Mutex::default(),
            needs_attestation: AtomicBool::default(),
            next_dial_at: Mutex::default(),
            merge_lock: Mutex::default(),
            merged_tags: Mutex::default(),
            download_gate: DownloadGate::new(options.timeout / 3 * 2),
            sync_requests: Arc::default(),
            file,
        });
        let sync_requests = cluster.sync_requests.clone();
        tokio::spawn(run_sync(Arc::downgrade(&cluster), sync_requests, options.sync_interval));
        cluster
    }

    pub(crate) fn get_view(&self) -> Arc<View> {
        self.view.read().clone()
    }

    pub(crate) fn get_state(&self) -> Arc<ClusterState> {
        self.view.read().state.clone()
    }

    pub(crate) fn get_endpoint(&self, node_id: NodeId) -> Result<Arc<Endpoint>> {
        self.view.read().endpoints.get(&node_id).cloned().ok_or(Error::UnknownNode(node_id))
    }

    /// Asks for a background fetch, because an error suggests that the state is outdated.
    pub(crate) fn request_sync(&self) {
        self.sync_requests.notify_one();
    }

    /// T6: the state only grows, so no node can roll it back or move it to a fork.
    pub(crate) fn merge_changes(self: &Arc<Self>, changes: &[SignedChange]) -> MergeOutcome {
        self.merge_admitted(changes, Admission::All)
    }

    /// T12: merges those of a server's `changes` that a node would take from its peers.
    pub(crate) fn merge_download(self: &Arc<Self>, changes: &[SignedChange]) -> MergeOutcome {
        self.merge_admitted(changes, Admission::Pending)
    }

    /// Like [`Self::merge_download`], but also takes what 3 authenticated nodes have, of which one is
    /// correct and so has it from its own cluster file. One corrupt node could show a change that
    /// was superseded before its commit.
    fn merge_node_download(self: &Arc<Self>, node_id: NodeId, changes: &[SignedChange]) {
        let refused = self.merge_download(changes).refused;
        let mut reports = self.refused_changes.lock();
        let is_unseen = |digest| reports.values().all(|digests| !digests.contains(digest));
        if refused
            .iter()
            .any(|(digest, error)| *error == ChangeError::Uncommitted && is_unseen(digest))
        {
            self.needs_attestation.store(true, Ordering::Relaxed);
            self.request_sync();
        }
        if refused.is_empty() {
            reports.remove(&node_id);
            return;
        }
        reports.insert(node_id, refused.into_iter().map(|(digest, _)| digest).collect());
        let is_attested = |signed: &&SignedChange| {
            let digest = signed.compute_digest();
            reports.values().filter(|digests| digests.contains(&digest)).count() >= THRESHOLD
        };
        let attested = Vec::from_iter(changes.iter().filter(is_attested).cloned());
        drop(reports);
        if !attested.is_empty() {
            self.merge_changes(&attested);
        }
    }

    fn merge_admitted(
        self: &Arc<Self>,
        changes: &[SignedChange],
        admission: Admission,
    ) -> MergeOutcome {
        let _guard = self.merge_lock.lock();
        let previous = self.get_view();
        let mut state = ClusterState::clone(&previous.state);
        let outcome = state.merge_history(changes, admission);
        if !outcome.accepted.is_empty() {
            let view = View::new(
                state.into(),
                &Arc::downgrade(self),
                self.environment.clone(),
                Some(&previous),
            );
            *self.view.write() = view.clone();
            for endpoint in previous.endpoints.values() {
                endpoint.revalidate_connection(&view.state);
            }
            drop(self.file.as_ref().map(|file| file.start_save(view.state.clone())));
        }
        outcome
    }

    /// Merges the state of a connected node, if there is one, and saves the result. Returns false
    /// if there is a file, and no node has answered.
    pub(crate) async fn update_file(self: &Arc<Self>, sync_timeout: Duration) -> bool {
        if self.file.is_none() {
            return true;
        }
        let (endpoints, mut is_synced) = (self.get_view().shuffle_endpoints(), false);
        if let Some(endpoint) = endpoints.first().filter(|endpoint| endpoint.is_connected()) {
            let result = timeout(sync_timeout, self.sync_unless_stalled(endpoint)).await;
            is_synced = matches!(result, Ok(Ok(())));
        }
        self.save_file().await;
        is_synced
    }

    /// Waits until the file has the current state, or its save has failed.
    pub(crate) async fn save_file(&self) {
        if let Some(file) = &self.file {
            let _ = file.start_save(self.get_state()).await;
        }
    }

    /// Merges the valid changes of `endpoint`. Concurrent callers share a download that starts after their call.
    pub(crate) async fn sync_with(self: &Arc<Self>, endpoint: &Arc<Endpoint>) -> Result<()> {
        self.share_download(endpoint, |request| endpoint.send_direct(request)).await
    }

    /// Like [`Self::sync_with`], for a caller that asks no other node meanwhile.
    pub(crate) async fn sync_unless_stalled(
        self: &Arc<Self>,
        endpoint: &Arc<Endpoint>,
    ) -> Result<()> {
        self.share_download(endpoint, |request| endpoint.send_unless_stalled(request)).await
    }

    async fn share_download<F: Future<Output = Result<HttpResponse>>>(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        send_request: impl Fn(HttpRequest) -> F,
    ) -> Result<()> {
        let called_at = Instant::now();
        let mut synced_at = endpoint.synced_at.lock().await;
        if synced_at.is_none_or(|synced_at| synced_at <= called_at) {
            let started_at = Instant::now();
            let download = || self.fetch_node_changes(endpoint.node_id, &send_request);
            self.download_gate.run_download(endpoint, download).await?;
            *synced_at = Some(started_at);
        }
        Ok(())
    }

    /// Merges the valid changes of the server at the address of `node_id`, whose key is not approved.
    pub(crate) async fn fetch_changes<F: Future<Output = Result<HttpResponse>>>(
        self: &Arc<Self>,
        node_id: NodeId,
        send_request: impl Fn(HttpRequest) -> F,
    ) -> Result<()> {
        if let Some(Download { changes, tag, .. }) =
            self.download_changes(node_id, send_request).await?
            && self.merge_download(&changes).refused.is_empty()
        {
            self.merged_tags.lock().extend(tag.map(|tag| (node_id, tag)));
        }
        Ok(())
    }

    /// Merges the valid changes of `node_id`, which `send_request` reaches on an approved connection.
    async fn fetch_node_changes<F: Future<Output = Result<HttpResponse>>>(
        self: &Arc<Self>,
        node_id: NodeId,
        send_request: impl Fn(HttpRequest) -> F,
    ) -> Result<()> {
        if let Some(Download { changes, tag, .. }) =
            self.download_changes(node_id, send_request).await?
        {
            self.merge_node_download(node_id, &changes);
            self.merged_tags.lock().extend(tag.map(|tag| (node_id, tag)));
        }
        Ok(())
    }

    async fn download_changes<F: Future<Output = Result<HttpResponse>>>(
        &self,
        node_id: NodeId,
        send_request: impl Fn(HttpRequest) -> F,
    ) -> Result<Option<Download>> {
        let state = self.get_state();
        let mut tags = vec![format_entity_tag(state.get_digest())];
        tags.extend(self.merged_tags.lock().get(&node_id).cloned());
        let tags = HeaderValue::try_from(tags.join(", ")).ok();
        let checkpoints = state.list_checkpoints();
        download_state(&state, &checkpoints, tags, send_request).await
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.request_sync();
    }
}

async fn run_sync(cluster: Weak<Cluster>, requests: Arc<Notify>, interval: Duration) {
    let mut due_at = Instant::now().checked_add(interval);
    loop {
        let delay = due_at.map_or(interval, |due_at| due_at - Instant::now());
        let _ = timeout(delay, requests.notified()).await;
        let is_periodic = due_at.is_some_and(|due_at| due_at <= Instant::now());
        if is_periodic {
            due_at = Instant::now().checked_add(interval);
        }
        let Some(cluster) = cluster.upgrade() else { return };
        if let Some(file) = cluster.file.as_ref().filter(|file| is_periodic && file.needs_retry()) {
            drop(file.start_save(cluster.get_state()));
        }
        // The connected nodes can all be cut off from the others, so a periodic fetch also asks the
        // least preferred one: a random node without a responsive connection, if there is any.
        let endpoints = cluster.get_view().shuffle_endpoints();
        let needs_attestation = cluster.needs_attestation.swap(false, Ordering::Relaxed);
        let first_count = if needs_attestation { ATTESTATION_FETCH_COUNT } else { 1 };
        let fetches =
            endpoints.iter().take(first_count).chain(endpoints.last().filter(|_| is_periodic));
        // The next fetch picks other nodes, so a failure needs no handling.
        join_all(fetches.map(|endpoint| {
            let send_request = |request| endpoint.send_unless_stalled(request);
            let cluster = &cluster;
            let download = move || cluster.fetch_node_changes(endpoint.node_id, send_request);
            cluster.download_gate.run_download(endpoint, download)
        }))
        .await;
        drop(cluster);
        sleep(MIN_SYNC_INTERVAL).await;
    }
}
