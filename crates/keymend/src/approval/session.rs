//! The exchange of cluster state between an operator and the nodes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use keymend_client::Client;
use keymend_protocol::cluster::{Change, ClusterState, Record, SignedChange};

use super::control::check_frozen_clients;
use super::fencing::Assessments;
use super::hosts::MIN_START_TIMEOUT;
use super::preconditions::{check_against_nodes, check_against_state};
use super::rotation::{check_reported_omissions, is_reported_adoption};
use super::schedule::check_unreported_adoption;
use super::{HostArguments, check_omissions};
use crate::cluster_status::ClusterStatus;
use crate::context::Context;
use crate::failure::Failure;

/// A submission repeats an older status query, such as one from before a passphrase prompt.
const MAX_STATUS_AGE: Duration = Duration::from_millis(500);

/// An operator's view of the cluster.
pub struct Session<'a> {
    pub(super) context: &'a Context,
    /// Holds the merged state.
    pub client: Client,
    /// The nodes' status, unless the session is offline or the cluster has no nodes yet.
    pub cluster_status: Option<ClusterStatus>,
    /// Whether a rotation may omit changes of the merged state (T6).
    pub allows_omissions: bool,
    /// The signed adoptions of those changes, which are submitted in one batch with the rotation.
    pub adoptions: Vec<SignedChange>,
    /// The merged state at the time of the status query.
    pub(super) initial_state: Arc<ClusterState>,
    pub(super) assessments: Assessments,
    /// The options with which the hosts of replacements were checked.
    pub(super) host_arguments: Option<HostArguments>,
    queried_at: Instant,
}

impl<'a> Session<'a> {
    /// Merges the state of every reachable node into the cluster file, so that sequence numbers
    /// continue from the newest records and a rotation carries all of them forward (T6).
    pub async fn open(context: &'a Context, is_offline: bool) -> Result<Self> {
        let client = context.create_anonymous_client()?;
        if is_offline || client.get_cluster_state().get_nodes().is_empty() {
            return Ok(Self::new(context, client, None));
        }
        Self::query_nodes(context, client).await
    }

    /// Returns a session with a new status query, unless this one is recent or offline.
    pub(super) async fn renew_status(&self) -> Result<Option<Self>> {
        if self.cluster_status.is_none()
            || (self.queried_at.elapsed() < MAX_STATUS_AGE && !self.has_new_changes())
        {
            return Ok(None);
        }
        Ok(Some(Self {
            allows_omissions: self.allows_omissions,
            adoptions: self.adoptions.clone(),
            host_arguments: self.host_arguments,
            ..Self::query_nodes(self.context, self.client.clone()).await?
        }))
    }

    /// T8: repeats the status query while the risk of `records` is unknown, for [`MIN_START_TIMEOUT`].
    pub(super) async fn wait_for_known_risk(mut self, records: &[Record]) -> Result<Self> {
        let mut deadline = None;
        while self.is_fencing_risk_unknown(records).await {
            let deadline = *deadline.get_or_insert_with(|| {
                let note = "Waiting for the other nodes to report their shares.";
                self.context.output.print_note(format_args!("{note}"));
                Instant::now() + MIN_START_TIMEOUT
            });
            if Instant::now() >= deadline {
                break;
            }
            tokio::time::sleep(MAX_STATUS_AGE).await;
            self = self.renew_status().await?.unwrap_or(self);
        }
        Ok(self)
    }

    async fn query_nodes(context: &'a Context, client: Client) -> Result<Self> {
        let state = client.get_cluster_state();
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        if let (true, Some((node_id, error))) =
            (cluster_status.statuses.is_empty(), cluster_status.errors.first_key_value())
        {
            let message = format!(
                "no node is reachable (node_id {node_id}: {error}); --offline uses only the cluster file"
            );
            return Err(Failure::Unavailable(message).into());
        }
        cluster_status.downloads.check_usable(cluster_status.statuses.len())?;
        if client.get_cluster_state().get_digest() != state.get_digest()
            && let Err(error) = context.save_state(&client.get_cluster_state())
        {
            // This must not hold back a revocation. A command that saves again fails after its delivery.
            context.output.print_note(format_args!("warning: {error:#}"));
        }
        Ok(Self::new(context, client, Some(cluster_status)))
    }

    pub(super) fn new(
        context: &'a Context,
        client: Client,
        cluster_status: Option<ClusterStatus>,
    ) -> Self {
        let initial_state = client.get_cluster_state();
        Self {
            context,
            client,
            cluster_status,
            allows_omissions: false,
            adoptions: Vec::new(),
            initial_state,
            assessments: Assessments::default(),
            host_arguments: None,
            queried_at: Instant::now(),
        }
    }

    /// Returns the merged state.
    pub fn get_state(&self) -> Arc<ClusterState> {
        self.client.get_cluster_state()
    }

    /// T6: returns the merged state with what any node still enforces of omitted changes.
    pub fn get_restricted_state(&self) -> Arc<ClusterState> {
        match &self.cluster_status {
            Some(ClusterStatus { downloads, .. }) => {
                downloads.add_omissions(&self.get_state()).into()
            }
            None => self.get_state(),
        }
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

    /// Checks the preconditions of `change`, except T8.
    pub(super) fn check_change(&self, change: &Change) -> Result<()> {
        let state = self.get_state();
        check_against_state(change, &state)?;
        check_frozen_clients(change, &self.get_restricted_state())?;
        if !self.allows_omissions {
            check_omissions(change, &state)?;
        }
        // The nodes that an applied retirement removed can no longer confirm that they are empty.
        let cluster_status = self.cluster_status.as_ref();
        if !is_reported_adoption(change, cluster_status) {
            check_unreported_adoption(change)?;
            check_reported_omissions(change, cluster_status)?;
            check_against_nodes(change, &state, cluster_status)?;
        }
        Ok(())
    }
}
