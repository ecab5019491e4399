//! T10: a change that only the cluster file has may have waited there while others passed it.

use std::collections::{BTreeMap, BTreeSet};

use keymend_client::Client;
use keymend_types::ChangeDigest;
use keymend_types::cluster::{Admission, Change, ClusterState, SignedChange};

use super::{Session, SessionOptions};
use crate::checks::fencing::{check_concurrent_fencings, check_fencing};
use crate::checks::preconditions::check_expiry;
use crate::checks::retirement::check_against_nodes;
use crate::cluster_status::ClusterStatus;
use crate::text::format_error;
use crate::{Refusal, Result, get_unix_time_ms};

/// The uncommitted changes of the cluster file that no reachable node has.
#[derive(Default)]
pub(super) struct FileChanges {
    /// Those that must not be delivered, each with the reason.
    pub(super) withheld: BTreeMap<ChangeDigest, String>,
    /// The others.
    pub(super) undelivered: Vec<SignedChange>,
    /// A session without any of them, unless there are none.
    pub(super) node_session: Option<Session>,
}

impl FileChanges {
    /// Fails if any is withheld.
    pub(super) fn require_deliverable(&self) -> Result<()> {
        if self.withheld.is_empty() {
            return Ok(());
        }
        Err(Refusal::WithheldChanges { reasons: self.describe_reasons() }.into())
    }

    /// Names each withheld change with its reason.
    pub(super) fn describe_reasons(&self) -> String {
        let reasons =
            self.withheld.iter().map(|(digest, reason)| format!("Change {digest}: {reason}"));
        reasons.collect::<Vec<_>>().join(". ")
    }
}

/// Returns `state` without the uncommitted changes `digests`, and without those that need them.
pub(super) fn exclude_changes(
    state: &ClusterState,
    digests: &BTreeSet<ChangeDigest>,
) -> ClusterState {
    let (mut changes, mut reduced) = (state.list_portable_changes(), copy_genesis(state));
    changes.retain(|signed| !digests.contains(&signed.compute_digest()));
    reduced.merge_changes(&changes);
    reduced
}

/// Returns the state of the new cluster.
pub fn copy_genesis(state: &ClusterState) -> ClusterState {
    let genesis = state.get_changes()[&state.get_operator_chain()[0]].clone();
    ClusterState::from_changes(state.get_cluster_id(), &[genesis]).expect("it was verified before")
}

impl Session {
    /// Repeats the checks of expiry, L4 and T8 for each uncommitted change that no reachable node has.
    pub(super) async fn check_file_changes(&self) -> FileChanges {
        let mut result = FileChanges::default();
        let Some(nodes) = self.open_node_session().await else { return result };
        let mut delivered = Vec::new();
        for (digest, signed) in self.initial_state.list_uncommitted_changes() {
            if !nodes.get_state().get_changes().contains_key(&digest) {
                match nodes.check_undelivered_change(signed, &delivered).await {
                    Ok(()) => {
                        delivered.extend(result.undelivered.push_mut(signed.clone()).parse_body())
                    }
                    Err(error) => drop(result.withheld.insert(digest, format_error(&error))),
                }
            }
        }
        FileChanges { node_session: Some(nodes), ..result }
    }

    /// Returns a session whose state lacks the withheld changes of `file_changes`.
    pub(super) fn exclude_withheld(&self, file_changes: &FileChanges) -> Self {
        let digests: BTreeSet<_> = file_changes.withheld.keys().copied().collect();
        if digests.is_empty() {
            return self.clone();
        }
        let options = SessionOptions { cluster_file: None, ..self.options.clone() };
        let state = exclude_changes(&self.get_state(), &digests);
        let client = Client::new(state, None, options.client_options.clone());
        client.require_commits();
        Self { client, options, ..self.clone() }
    }

    /// Returns a session without the uncommitted changes that only the cluster file has, if there are any.
    async fn open_node_session(&self) -> Option<Self> {
        let ClusterStatus { statuses, downloads, .. } = self.get_cluster_status()?;
        let own_digest = self.initial_state.get_digest();
        if statuses.values().any(|status| status.stored_state_digest == own_digest) {
            return None;
        }
        let reported: BTreeSet<_> =
            downloads.changes.iter().map(SignedChange::compute_digest).collect();
        let mut digests: BTreeSet<_> =
            self.initial_state.list_uncommitted_changes().map(|(digest, _)| digest).collect();
        digests.retain(|digest| !reported.contains(digest));
        if digests.is_empty() {
            return None;
        }
        let mut state = exclude_changes(&self.initial_state, &digests);
        // An undelivered rotation can have omitted changes that are valid on the nodes.
        state.merge_history(&downloads.changes, Admission::Pending);
        let options = SessionOptions { cluster_file: None, ..self.options.clone() };
        let client = Client::new(state, None, options.client_options.clone());
        client.require_commits();
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        Some(Self::new(client, options, Some(cluster_status)))
    }

    /// Checks `signed`, which would reach the nodes together with `delivered`.
    pub(super) async fn check_undelivered_change(
        &self,
        signed: &SignedChange,
        delivered: &[Change],
    ) -> Result<()> {
        let change = signed.parse_body()?;
        if change.is_restriction() {
            return Ok(());
        }
        check_expiry(signed, get_unix_time_ms())?;
        self.check_against_live_nodes(signed, &change, delivered).await
    }

    /// L4, T8: checks `signed`, whose body is `change`, together with the `delivered` changes.
    pub(super) async fn check_against_live_nodes(
        &self,
        signed: &SignedChange,
        change: &Change,
        delivered: &[Change],
    ) -> Result<()> {
        let mut snapshot = self.create_snapshot();
        check_against_nodes(change, &snapshot.state, self.get_cluster_status())?;
        self.add_share_risk(&mut snapshot, delivered.iter().chain([change])).await;
        let risk = check_fencing(&snapshot, change, delivered)?;
        self.announce_fencing(&mut snapshot, signed, change).await?;
        let risks = risk.into_iter().chain(check_concurrent_fencings(&snapshot, change)?);
        risks.for_each(|risk| self.report_warning(risk));
        Ok(())
    }
}
