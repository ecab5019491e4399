//! The exchange of cluster state between an operator and the nodes.

mod ancestry;
mod attestation;
mod cancellation;
mod commit;
mod concurrency;
mod delayed;
mod delivery;
mod effects;
mod entries;
mod evidence;
mod exposure;
mod fencing;
mod publication;
#[cfg(test)]
mod restore_model;
mod submission;
mod sync;
mod withheld;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keymend_api::ClusterFile;
use keymend_client::{Client, ClientOptions};
use keymend_crypto::identity::SigningKey;
use keymend_types::NodeId;
use keymend_types::cluster::{Change, ClusterState, Record, SignedChange};
use parking_lot::Mutex;

use self::ancestry::Ancestry;
pub use self::delivery::Delivery;
pub use self::sync::describe_locked_entries;
pub use self::withheld::copy_genesis;
pub(crate) use self::withheld::exclude_changes;
use crate::cluster_status::ClusterStatus;
use crate::risk::ShareRisk;
use crate::text::format_error;
use crate::{ClusterSnapshot, Error, Overrides, Result, get_unix_time_ms};

/// A submission repeats an older status query, such as one from before a passphrase prompt.
const MAX_STATUS_AGE: Duration = Duration::from_millis(500);

/// The settings of a [`Session`].
#[derive(Clone)]
pub struct SessionOptions {
    /// Use and update only the cluster file.
    pub is_offline: bool,
    /// The file that receives every change which the session learns or submits.
    pub cluster_file: Option<PathBuf>,
    /// The options of the clients that the session creates.
    pub client_options: ClientOptions,
    /// T8: returns a client key with the permission `inspect`, or the reason why there is none.
    /// Without one, a fencing is refused if 3 holders of a key may lack their shares.
    pub load_inspection_key: Arc<dyn Fn() -> Result<SigningKey, String> + Send + Sync>,
    /// T8: if more time passes between a status query and the delivery, as while this process is
    /// suspended, the checks are repeated. Above 2 minutes, a concurrent fencing can go unnoticed.
    pub max_check_age: Duration,
    /// Receives each warning and each notice of a wait, as a line of text.
    pub handle_note: Arc<dyn Fn(&str) + Send + Sync>,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self {
            is_offline: false,
            cluster_file: None,
            client_options: ClientOptions::default(),
            load_inspection_key: Arc::new(|| Err("load_inspection_key is not set".into())),
            max_check_age: Duration::from_secs(90),
            handle_note: Arc::new(|note| tracing::warn!("{note}")),
        }
    }
}

/// An operator's view of the cluster: the merged state, and one status query.
#[derive(Clone)]
pub struct Session {
    /// Holds the merged state.
    pub client: Client,
    /// The checks that this session waives.
    pub overrides: Overrides,
    /// T6: the signed adoptions that are submitted in one batch with a rotation.
    pub adoptions: Vec<SignedChange>,
    options: SessionOptions,
    cluster_status: Option<Arc<ClusterStatus>>,
    /// The merged state at the time of the status query.
    initial_state: Arc<ClusterState>,
    /// The state that was last loaded from the cluster file, or added to it.
    saved_state: Arc<Mutex<Arc<ClusterState>>>,
    /// Present if this session has only the nodes' state, and checks the changes of a cluster file.
    ancestry: Option<Arc<Ancestry>>,
    share_risks: Arc<Mutex<ShareRisks>>,
    opened_at: Instant,
    /// The wall clock also advances while the machine is suspended.
    queried_at_ms: u64,
    /// When the status query began.
    query_started_at_ms: u64,
}

type ShareRisks = BTreeMap<BTreeSet<NodeId>, Result<ShareRisk, String>>;

impl Session {
    /// Like [`Self::open`], with the cluster file at `path`.
    pub async fn open_file(path: impl Into<PathBuf>, mut options: SessionOptions) -> Result<Self> {
        let state = ClusterFile::load_state(options.cluster_file.insert(path.into()))?;
        Self::open(Client::new(state, None, options.client_options.clone()), options).await
    }

    /// Merges the state of every reachable node into `client` and the cluster file, so that sequence
    /// numbers continue from the newest records and a rotation carries all of them forward (T6).
    pub async fn open(client: Client, options: SessionOptions) -> Result<Self> {
        let session = Self::new(client, options, None);
        if session.options.is_offline || session.initial_state.get_nodes().is_empty() {
            return Ok(session);
        }
        session.query_nodes().await
    }

    fn new(client: Client, options: SessionOptions, status: Option<ClusterStatus>) -> Self {
        Self {
            initial_state: client.get_cluster_state(),
            saved_state: Arc::new(client.get_cluster_state().into()),
            client,
            overrides: Overrides::default(),
            adoptions: Vec::new(),
            options,
            cluster_status: status.map(Arc::new),
            ancestry: None,
            share_risks: Arc::default(),
            opened_at: Instant::now(),
            query_started_at_ms: 0,
            queried_at_ms: get_unix_time_ms(),
        }
    }

    /// Returns a session with a new status query, unless this one is recent or offline.
    async fn renew_status(&self) -> Result<Self> {
        if self.cluster_status.is_none()
            || (self.get_status_age() < MAX_STATUS_AGE && !self.has_new_changes())
        {
            return Ok(self.clone());
        }
        self.query_nodes_keeping_risks().await
    }

    /// T8: like [`Self::query_nodes`], but keeps the finished inspections if the statuses show that
    /// they still hold. One can take longer than `max_check_age`.
    async fn query_nodes_keeping_risks(&self) -> Result<Self> {
        let session = self.query_nodes().await?;
        let statuses = self.get_cluster_status().zip(session.get_cluster_status());
        let elapsed_ms = session.queried_at_ms.abs_diff(self.query_started_at_ms);
        if self.initial_state.get_digest() == session.initial_state.get_digest()
            && statuses.is_some_and(|(earlier, later)| later.has_shares_of(earlier, elapsed_ms))
        {
            let mut share_risks = self.share_risks.lock().clone();
            share_risks.retain(|_, result| result.is_ok());
            *session.share_risks.lock() = share_risks;
        }
        Ok(session)
    }

    fn get_status_age(&self) -> Duration {
        Duration::from_millis(get_unix_time_ms().abs_diff(self.queried_at_ms))
    }

    /// Returns whether a change that was checked against the statuses must be checked again.
    fn is_status_outdated(&self) -> bool {
        self.cluster_status.is_some() && self.get_status_age() > self.options.max_check_age
    }

    async fn query_nodes(&self) -> Result<Self> {
        let (state, query_started_at_ms) = (self.get_state(), get_unix_time_ms());
        let cluster_status = ClusterStatus::fetch_status(&self.client).await;
        if let (true, Some((node_id, error))) =
            (cluster_status.statuses.is_empty(), cluster_status.errors.first_key_value())
        {
            return Err(Error::Unavailable(format!(
                "no node is reachable (node_id {node_id}: {error}); --offline uses only the cluster file"
            )));
        }
        cluster_status.downloads.check_usable(cluster_status.statuses.len())?;
        if self.get_state().get_digest() != state.get_digest()
            && let Err(error) = self.save_state()
        {
            // This must not hold back a revocation. A command that saves again fails after its delivery.
            self.report_warning(format_error(&error));
        }
        Ok(Self {
            cluster_status: Some(cluster_status.into()),
            initial_state: self.get_state(),
            share_risks: Arc::default(),
            queried_at_ms: get_unix_time_ms(),
            query_started_at_ms,
            ..self.clone()
        })
    }

    /// Returns the merged state.
    pub fn get_state(&self) -> Arc<ClusterState> {
        self.client.get_cluster_state()
    }

    /// T6: returns the merged state with what any node still enforces of omitted changes.
    pub fn get_restricted_state(&self) -> Arc<ClusterState> {
        self.create_snapshot().get_restricted_state()
    }

    /// Returns the nodes' statuses, unless the session is offline or the cluster has no nodes yet.
    pub fn get_cluster_status(&self) -> Option<&ClusterStatus> {
        self.cluster_status.as_deref()
    }

    /// Fails if a node answered the status query, but its changes could not be downloaded.
    pub fn check_downloads(&self) -> Result<()> {
        self.cluster_status.iter().try_for_each(|status| status.downloads.check_complete())
    }

    /// Like [`Self::check_downloads`], and also fails if 3 holders of a key can be silent.
    pub fn check_state_complete(&self) -> Result<()> {
        self.cluster_status
            .iter()
            .try_for_each(|status| status.check_state_complete(&self.get_state()))
    }

    /// Returns whether the state has gained a change since the status query.
    pub fn has_new_changes(&self) -> bool {
        self.get_state().get_digest() != self.initial_state.get_digest()
    }

    /// Wraps `records` in a change of this cluster.
    pub fn build_change(&self, records: Vec<Record>) -> Change {
        self.get_state().propose_records(records)
    }

    /// Adds what the merged state has gained to the cluster file, if there is one.
    pub fn save_state(&self) -> Result<()> {
        let Some(path) = &self.options.cluster_file else { return Ok(()) };
        let (mut saved_state, state) = (self.saved_state.lock(), self.get_state());
        ClusterFile::merge_additions_into(path, &state, &saved_state)?;
        *saved_state = state;
        Ok(())
    }

    fn create_snapshot(&self) -> ClusterSnapshot {
        ClusterSnapshot::new(self.get_state(), self.cluster_status.clone())
    }

    fn report_note(&self, text: impl Display) {
        (self.options.handle_note)(&text.to_string());
    }

    fn report_warning(&self, text: impl Display) {
        self.report_note(format_args!("warning: {text}"));
    }
}
