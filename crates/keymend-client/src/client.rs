//! The client and its operations on existing keys.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keymend_api::{ClusterFile, Environment, FileError, read_key_file, validate_sign_arguments};
use keymend_crypto::identity::{PreparedPublicKey, PublicKey, SigningKey};
use keymend_types::api::{
    ErrorCode, Item, MAX_CLOCK_SKEW, MAX_EXPIRY_MS, Operation, Request, RequestError, Response,
    SignArguments, SignatureOutput, sign_batch,
};
use keymend_types::attempts::DEFAULT_LATENCY_TARGET;
use keymend_types::cluster::{ClusterState, LayoutId};
use keymend_types::{ClusterId, KeyId, RequestId};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::Instant;

use crate::batch::map_chunks;
use crate::cluster::Cluster;
use crate::combining::WaitingCall;
use crate::dealing_reports::DealingReports;
use crate::environment::{EnvironmentRng, SystemEnvironment};
use crate::pacing::Pacing;
use crate::upload::UploadTraffic;
use crate::{EffectiveStatus, Error, Key, Result};

/// A longer call would outlive the latest expiry that nodes accept.
pub(crate) const MAX_TIMEOUT: Duration =
    Duration::from_millis(MAX_EXPIRY_MS).saturating_sub(MAX_CLOCK_SKEW.saturating_mul(2));

/// A client of one cluster. Clones are cheap and share their connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) timeout: Duration,
    pub(crate) latency_target: Duration,
    /// How long a creation in flight waits for an unreachable holder before it is abandoned.
    pub(crate) holder_timeout: Duration,
    /// How long a creation that 3 holders have failed to coordinate is repeated.
    pub(crate) failure_timeout: Duration,
    /// The layout that was the newest when the creation began.
    pub(crate) pinned_layout: Option<LayoutId>,
}

pub(crate) struct Shared {
    pub(crate) cluster_id: ClusterId,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) dealing_reports: DealingReports,
    pub(crate) options: ClientOptions,
    pub(crate) pacing: Mutex<Pacing>,
    pub(crate) upload_traffic: Arc<Mutex<UploadTraffic>>,
    /// Collects the calls that will be combined next.
    pub(crate) call_queue: Mutex<Option<UnboundedSender<WaitingCall>>>,
    pub(crate) incarnation_keys: Mutex<BTreeMap<PublicKey, Arc<PreparedPublicKey>>>,
    signing_key: Option<SigningKey>,
}

/// The settings of a [`Client`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOptions {
    /// The longest that a call takes, retries included. The default is 10 s and the maximum 240 s.
    pub timeout: Duration,
    /// How long `keymend-admin` waits for a node's status before it counts that node as unreachable.
    /// The default is 3 s.
    pub status_timeout: Duration,
    /// Whether each signature is verified before it is returned. Turning this off saves one
    /// verification per signature, but lets one node return an invalid signature: do it only if
    /// the caller verifies them all itself.
    pub verify_signatures: bool,
    /// How often the cluster state is fetched when no error suggests a change. The default is 5 s.
    pub sync_interval: Duration,
    /// T6: the cluster file to which newer changes are added, so that a later process does not
    /// trust retired operators or fenced incarnations again. [`Client::from_files`] sets it.
    pub cluster_file: Option<PathBuf>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(10),
            status_timeout: Duration::from_secs(3),
            verify_signatures: true,
            sync_interval: Duration::from_secs(5),
            cluster_file: None,
        }
    }
}

impl Client {
    /// Creates a client that connects to each node when it first needs it.
    ///
    /// Without `signing_key`, it can only read node status, and read and change the cluster state.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn new(
        state: impl Into<Arc<ClusterState>>,
        signing_key: Option<SigningKey>,
        options: ClientOptions,
    ) -> Self {
        Self::with_environment(state, signing_key, options, Arc::new(SystemEnvironment))
    }

    /// Like [`Self::new`], with another network, wall clock and random generator, for simulations.
    pub fn with_environment(
        state: impl Into<Arc<ClusterState>>,
        signing_key: Option<SigningKey>,
        options: ClientOptions,
        environment: Arc<dyn Environment>,
    ) -> Self {
        let state = state.into();
        let cluster_id = state.get_cluster_id();
        Self::with_cluster(
            cluster_id,
            Cluster::new(state, &options, environment),
            signing_key,
            options,
        )
    }

    /// Returns a client with another credential and this one's options, connections and cluster state.
    pub fn with_signing_key(&self, signing_key: SigningKey) -> Self {
        let Shared { cluster_id, cluster, options, .. } = &*self.shared;
        Self::with_cluster(*cluster_id, cluster.clone(), Some(signing_key), options.clone())
    }

    fn with_cluster(
        cluster_id: ClusterId,
        cluster: Arc<Cluster>,
        signing_key: Option<SigningKey>,
        options: ClientOptions,
    ) -> Self {
        let timeout = options.timeout.min(MAX_TIMEOUT);
        let shared = Shared {
            cluster_id,
            cluster,
            dealing_reports: DealingReports::default(),
            options,
            pacing: Mutex::new(Pacing::new(Instant::now())),
            upload_traffic: Arc::default(),
            call_queue: Mutex::default(),
            incarnation_keys: Mutex::default(),
            signing_key,
        };
        Self {
            shared: Arc::new(shared),
            timeout,
            latency_target: DEFAULT_LATENCY_TARGET,
            holder_timeout: Duration::ZERO,
            failure_timeout: Duration::MAX,
            pinned_layout: None,
        }
    }

    /// Calls [`Self::new`] with a cluster file, a private key file and the default options.
    pub fn from_files(
        cluster_path: impl AsRef<Path>,
        key_path: impl AsRef<Path>,
    ) -> Result<Self, FileError> {
        let (state, key) = (ClusterFile::load_state(&cluster_path)?, read_key_file(key_path)?);
        let cluster_file = std::path::absolute(cluster_path).ok();
        Ok(Self::new(state, Some(key), ClientOptions { cluster_file, ..ClientOptions::default() }))
    }

    /// Returns the key by which the cluster knows this client, unless it is anonymous.
    pub fn get_public_key(&self) -> Option<PublicKey> {
        self.shared.signing_key.as_ref().map(SigningKey::get_public_key)
    }

    /// Merges the state of a node, and waits until the cluster file has it. A failure is logged.
    ///
    /// A client does this in the background, so only a short-lived process needs to call it.
    pub async fn update_cluster_file(&self) {
        if !self.shared.cluster.update_file(self.timeout).await {
            if let Err(error) = self.sync_cluster_state().await {
                tracing::warn!(%error, "no node has answered, so the cluster file can be outdated");
            }
            self.shared.cluster.save_file().await;
        }
    }

    /// Like [`Self::update_cluster_file`], but opens no connection, and ends within the timeout.
    /// It suits the end of any program.
    pub async fn flush_cluster_file(&self) {
        // Another process can hold the file's lock for longer than the timeout.
        let update = self.shared.cluster.update_file(self.timeout / 2);
        if tokio::time::timeout(self.timeout, update).await.is_err() {
            tracing::warn!(timeout = ?self.timeout, "the cluster file is locked or slow, so it can be outdated");
        }
    }

    /// Returns a clone whose calls have another timeout. Nodes drop a signing request at its end.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(MAX_TIMEOUT), ..self.clone() }
    }

    /// Returns [`ClientOptions::status_timeout`].
    pub fn get_status_timeout(&self) -> Duration {
        self.shared.options.status_timeout
    }

    /// Returns the timeout of each call.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns a clone that times its hedges for another latency than 300 ms.
    pub fn with_latency_target(&self, latency_target: Duration) -> Self {
        Self { latency_target: latency_target.min(MAX_TIMEOUT), ..self.clone() }
    }

    /// Signs, and verifies the signature under the key that the key ID proves.
    pub async fn sign(&self, arguments: SignArguments) -> Result<SignatureOutput> {
        self.sign_with_id(self.generate_request_id(), arguments).await
    }

    /// Like [`Self::sign`], with the caller's `request_id`, which the signers' audit logs record.
    pub async fn sign_with_id(
        &self,
        request_id: RequestId,
        arguments: SignArguments,
    ) -> Result<SignatureOutput> {
        validate_sign_arguments(&arguments)?;
        let item = Item { request_id, operation: Operation::Sign(arguments) };
        extract_signature(self.execute_item(item).await)
    }

    /// Returns one result for each element of `batch`, in order. Keys and schemes may differ.
    ///
    /// The timeout applies to each chunk of 256 items.
    pub async fn sign_batch(&self, batch: Vec<SignArguments>) -> Vec<Result<SignatureOutput>> {
        let add_id = |arguments| (self.generate_request_id(), arguments);
        self.sign_batch_with_ids(batch.into_iter().map(add_id).collect()).await
    }

    /// Like [`Self::sign_batch`], with the caller's request IDs.
    pub async fn sign_batch_with_ids(
        &self,
        batch: Vec<(RequestId, SignArguments)>,
    ) -> Vec<Result<SignatureOutput>> {
        // A node refuses a whole request for one malformed item, so such items are never sent.
        let checks: Vec<_> =
            batch.iter().map(|(_, arguments)| validate_sign_arguments(arguments)).collect();
        let valid = batch.into_iter().zip(&checks).filter(|(_, check)| check.is_ok());
        let build_sign_item = |((request_id, arguments), _)| Item {
            request_id,
            operation: Operation::Sign(arguments),
        };
        let execute_chunk = |items| self.execute_items(items, self.compute_deadline());
        let items: Vec<_> = valid.map(build_sign_item).collect();
        let mut results = map_chunks(items, execute_chunk).await.into_iter();
        let take_result = |check: Result<(), _>| {
            check?;
            extract_signature(results.next().expect("every valid item has a result"))
        };
        checks.into_iter().map(take_result).collect()
    }

    /// Returns a settled version of the key, after verifying its certificate.
    pub async fn get_key(&self, key_id: KeyId) -> Result<Key> {
        extract_key(self.execute_operation(Operation::GetKey(key_id)).await)
    }

    /// Replaces the key's shares and returns the new version. The public key does not change.
    pub async fn refresh_key(&self, key_id: KeyId) -> Result<Key> {
        self.refresh_chunk(vec![key_id]).await.swap_remove(0)
    }

    /// Refreshes each of `key_ids`. The timeout applies to each chunk of 256 keys.
    pub async fn refresh_keys(&self, key_ids: &[KeyId]) -> Vec<Result<Key>> {
        map_chunks(key_ids.to_vec(), |chunk| self.refresh_chunk(chunk)).await
    }

    async fn refresh_chunk(&self, key_ids: Vec<KeyId>) -> Vec<Result<Key>> {
        let deadline = self.compute_deadline();
        let build_refresh = |key_id: &KeyId| self.build_item(Operation::RefreshKey(*key_id));
        let items = key_ids.iter().map(build_refresh).collect();
        let mut results = self.execute_dealings(items, deadline).await;
        for (result, key_id) in results.iter_mut().zip(&key_ids) {
            while let Err(Error::Refused(refusal)) = result
                && refusal.code == ErrorCode::CreationConflict
            {
                *result = self
                    .execute_dealings(vec![build_refresh(key_id)], deadline)
                    .await
                    .swap_remove(0);
            }
        }
        results
    }

    pub(crate) async fn execute_operation(&self, operation: Operation) -> Result<Response> {
        self.execute_item(self.build_item(operation)).await
    }

    /// T4: signs `items` as one batch.
    pub(crate) fn sign_items(&self, items: Vec<Item>) -> Result<Vec<Request>> {
        self.sign_items_until(items, self.compute_expiry(self.timeout))
    }

    pub(crate) fn sign_items_until(
        &self,
        items: Vec<Item>,
        expires_at_ms: u64,
    ) -> Result<Vec<Request>> {
        // C3
        if let Some(version) = self.get_cluster_state().get_min_versions().find_client_upgrade() {
            return Err(Error::UpgradeRequired(version.clone()));
        }
        let authorization =
            sign_batch(self.get_signing_key()?, self.shared.cluster_id, expires_at_ms, &items);
        Ok(Request::split_batch(authorization, items))
    }

    pub(crate) fn get_signing_key(&self) -> Result<&SigningKey> {
        self.shared.signing_key.as_ref().ok_or(Error::MissingClientKey)
    }

    pub(crate) fn get_rng(&self) -> EnvironmentRng<'_> {
        EnvironmentRng(&*self.shared.cluster.environment)
    }

    pub(crate) fn generate_request_id(&self) -> RequestId {
        RequestId(self.get_rng().draw_bytes())
    }

    /// Gives `operation` a random request ID.
    pub(crate) fn build_item(&self, operation: Operation) -> Item {
        Item { request_id: self.generate_request_id(), operation }
    }

    /// Returns the `expires_at_ms` of a batch that must stay valid for `lifetime`.
    pub(crate) fn compute_expiry(&self, lifetime: Duration) -> u64 {
        let now = self.shared.cluster.environment.get_system_time();
        let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        (now + lifetime + MAX_CLOCK_SKEW).as_millis() as u64
    }

    pub(crate) fn compute_deadline(&self) -> Instant {
        Instant::now() + self.timeout
    }

    pub(crate) fn describe_timeout(&self, last_error: Option<Error>) -> Error {
        Error::Timeout { timeout: self.timeout, last_error: last_error.map(Box::new) }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Client")
            .field("cluster_id", &self.shared.cluster_id)
            .field("timeout", &self.timeout)
            .finish_non_exhaustive()
    }
}

pub(crate) fn extract_key(result: Result<Response>) -> Result<Key> {
    match result? {
        // T7: the node has answered before it learned of the destruction.
        Response::Key(key) if key.status == EffectiveStatus::Destroyed => {
            let message = format!("key_id {} has the status Destroyed", key.record.key_id);
            Err(RequestError::new(ErrorCode::KeyDisabled, message).into())
        }
        Response::Key(key) => Ok(key),
        _ => unreachable!("a verified response matches its operation"),
    }
}

pub(crate) fn extract_signature(result: Result<Response>) -> Result<SignatureOutput> {
    match result? {
        Response::Signature(output) => Ok(*output),
        _ => unreachable!("a verified response matches its operation"),
    }
}
