//! T10: a change that only the cluster file has may have waited there while others passed it.

use std::collections::{BTreeMap, BTreeSet};

use keymend_client::Client;
use keymend_types::ChangeDigest;
use keymend_types::cluster::{Admission, Change, ClusterState, KeyStatus, Record, SignedChange};

use super::delayed::Intent;
use super::{Session, SessionOptions};
use crate::checks::{Predecessors, Route};
use crate::cluster_status::ClusterStatus;
use crate::text::format_error;
use crate::{Refusal, Result};

/// The changes of the cluster file that no reachable node has.
#[derive(Default)]
pub(super) struct FileChanges {
    /// Those that must not be delivered, each with the reason. Their entries, and the descendants
    /// of those, are not delivered either.
    pub(super) withheld: BTreeMap<ChangeDigest, String>,
    /// The others, if they need a new entry.
    pub(super) undelivered: Vec<SignedChange>,
    /// A session with what the nodes have, and with the deliverable entries and restrictions. It is
    /// absent if the nodes have everything.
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

/// Returns `state` without the changes and entries `digests`, and without those that need them.
pub(crate) fn exclude_changes(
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

/// Returns whether `change` only enables or disables keys, and so cancels a destruction of `state`.
pub fn is_cancellation(change: &Change, state: &ClusterState) -> bool {
    let key_ids = change.get_records().iter().filter_map(|record| match record {
        Record::OverrideLock(_) => None,
        Record::KeyStatus(key) if key.status <= KeyStatus::Disabled => Some(Some(key.key_id)),
        _ => Some(None),
    });
    key_ids.collect::<Option<Vec<_>>>().is_some_and(|key_ids| {
        key_ids.iter().any(|key_id| state.get_key_status(key_id) > KeyStatus::Disabled)
    })
}

/// Returns whether `change` replaces or moves nodes, and so needs no commit (T12).
pub(super) fn is_replacement(change: &Change) -> bool {
    let names_node = |record: &Record| matches!(record, Record::Node(_) | Record::Incarnation(_));
    change.is_pending_kind() && change.get_records().iter().any(names_node)
}

impl Session {
    /// Checks each change of the cluster file that no reachable node has, with or without an entry.
    pub(super) async fn check_file_changes(&self, intent: Intent<'_>) -> FileChanges {
        let Some(nodes) = self.open_node_session().await else { return FileChanges::default() };
        let mut predecessors = Predecessors::new(&nodes.get_state());
        let (items, mut withheld) =
            self.check_file_entries(&nodes, &mut predecessors, intent).await;
        // An entry is dropped here if only a withheld descendant has its certificate.
        predecessors.state = (*nodes.get_state()).clone();
        let mut items = predecessors.state.merge_history(&items, Admission::Pending).accepted;
        // The changes of the remaining entries count as uncommitted, so their restrictions still spread.
        let mut undelivered = Vec::new();
        for (digest, signed) in self.initial_state.get_changes() {
            if !withheld.contains_key(digest)
                && !predecessors.state.get_changes().contains_key(digest)
            {
                undelivered.push(signed.clone());
            }
        }
        let errors = nodes
            .check_delayed_changes(&mut predecessors, &undelivered, |_| Route::ClusterFile, intent)
            .await;
        withheld.extend(errors.iter().map(|(digest, error)| (*digest, format_error(error))));
        undelivered.retain(|signed| !withheld.contains_key(&signed.compute_digest()));
        // T13: a change that follows a restriction of its subject ends it.
        let is_restriction =
            |signed: &SignedChange| signed.parse_body().is_ok_and(|change| change.is_restriction());
        undelivered.sort_by_cached_key(|signed| {
            (!is_restriction(signed), signed.submission.map(|signature| signature.submitted_at_ms))
        });
        items.extend(undelivered.iter().take_while(|signed| is_restriction(signed)).cloned());
        nodes.client.merge_changes(&items);
        FileChanges { withheld, undelivered, node_session: Some(nodes) }
    }

    /// Checks the certified entries that `nodes` lack. Returns those that pass, with their changes,
    /// and the reason for each withheld change.
    async fn check_file_entries(
        &self,
        nodes: &Self,
        predecessors: &mut Predecessors,
        intent: Intent<'_>,
    ) -> (Vec<SignedChange>, BTreeMap<ChangeDigest, String>) {
        let (state, node_state) = (&self.initial_state, nodes.get_state());
        let (mut items, mut withheld, mut passed) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
        let is_missing = |digest: &ChangeDigest| node_state.get_log_entry(digest).is_none();
        let mut entries = Vec::from_iter(state.list_log_changes());
        entries.retain(|signed| signed.is_entry() && is_missing(&signed.compute_digest()));
        if entries.is_empty() {
            return (items, withheld);
        }
        let overridden = list_overridden_entries(&node_state);
        let has_diverged = state.get_log_heads().len() > 1
            || node_state.list_uncommitted_changes().any(|(other, _)| !state.is_committed(&other))
            || (node_state.get_changes().keys()).any(|key| !state.get_changes().contains_key(key));
        for signed in entries {
            let (digest, Ok(entry)) = (signed.compute_digest(), signed.parse_entry()) else {
                continue;
            };
            let changes = entry.changes.iter().filter_map(|key| state.get_changes().get(key));
            let changes: Vec<_> = changes.cloned().collect();
            if overridden.contains(&digest) {
                let is_abandoned = |signed: &&SignedChange| {
                    !node_state.get_changes().contains_key(&signed.compute_digest())
                        && !signed.parse_body().is_ok_and(|change| change.is_restriction())
                };
                let digests = changes.iter().filter(is_abandoned).map(SignedChange::compute_digest);
                let reason = Refusal::OverriddenEntry { entry: digest }.to_string();
                withheld.extend(digests.chain([digest]).map(|key| (key, reason.clone())));
                continue;
            }
            if entry.parents.iter().any(|parent| is_missing(parent) && !passed.contains(parent)) {
                continue;
            }
            let is_locked = (nodes.cluster_status.iter()).any(|status| {
                status.statuses.values().any(|node| node.locked_entry == Some(digest))
            });
            // A locked entry has never taken effect. Yet no rotation or policy with a certificate expires.
            let select_route = |change: &Change| {
                let can_expire = !matches!(change, Change::Rotation { .. })
                    && (!change.is_pending_kind() || is_replacement(change));
                match is_locked && can_expire {
                    true => Route::ClusterFile,
                    false => Route::LostEntry { has_diverged },
                }
            };
            let mut extended = predecessors.clone();
            let errors =
                nodes.check_delayed_changes(&mut extended, &changes, select_route, intent).await;
            if errors.is_empty() {
                *predecessors = extended;
                passed.insert(digest);
                items.extend(
                    entry.changes.iter().flat_map(|key| state.get_portable_change(key)).cloned(),
                );
                items.push(signed.clone());
            }
            withheld.extend(errors.iter().map(|(digest, error)| (*digest, format_error(error))));
        }
        (items, withheld)
    }

    /// Returns the merged state without the withheld changes of `file_changes`.
    pub(super) fn build_deliverable_state(&self, file_changes: &FileChanges) -> ClusterState {
        let nodes =
            file_changes.node_session.as_ref().filter(|_| !file_changes.withheld.is_empty());
        let Some(nodes) = nodes else { return (*self.get_state()).clone() };
        let (mut state, mut changes) =
            ((*nodes.get_state()).clone(), self.get_state().list_portable_changes());
        changes.retain(|signed| !file_changes.withheld.contains_key(&signed.compute_digest()));
        state.merge_changes(&changes);
        state
    }

    /// Returns a session whose state lacks the withheld changes of `file_changes`.
    pub(super) async fn exclude_withheld(&self, file_changes: &FileChanges) -> Self {
        if file_changes.withheld.is_empty() {
            return self.clone();
        }
        // A withheld replacement has made its node seem unreachable.
        let Self { client, cluster_status, initial_state, share_risks, queried_at_ms, .. } =
            self.open_other_session(self.build_deliverable_state(file_changes)).await;
        Self { client, cluster_status, initial_state, share_risks, queried_at_ms, ..self.clone() }
    }

    /// Returns the session in which to build and submit `change`. If that replaces a node or cancels
    /// a destruction, it lacks the withheld changes of the cluster file, which block neither.
    pub async fn bypass_withheld_changes(&self, change: &Change) -> Self {
        if !is_replacement(change) && !is_cancellation(change, &self.get_state()) {
            return self.clone();
        }
        let file_changes = self.check_file_changes(Intent::Change(change)).await;
        if let Err(error) = file_changes.require_deliverable() {
            self.report_warning(error);
        }
        self.exclude_withheld(&file_changes).await
    }

    /// Returns a session without the changes that only the cluster file has, if there are any.
    async fn open_node_session(&self) -> Option<Self> {
        let cluster_status = self.get_cluster_status()?;
        let undelivered = cluster_status.list_undelivered_changes(&self.initial_state);
        if undelivered.is_empty() {
            return None;
        }
        let state = cluster_status.build_node_state(&self.initial_state, &undelivered);
        Some(self.open_other_session(state).await)
    }

    /// Queries the nodes with `state`, for a session that leaves the cluster file alone.
    async fn open_other_session(&self, state: ClusterState) -> Self {
        let options = SessionOptions { cluster_file: None, ..self.options.clone() };
        let client = Client::new(state, None, options.client_options.clone());
        client.require_commits();
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        Self { overrides: self.overrides, ..Self::new(client, options, Some(cluster_status)) }
    }
}

fn list_overridden_entries(state: &ClusterState) -> BTreeSet<ChangeDigest> {
    let mut entries = BTreeSet::new();
    for change in state.get_changes().values().filter_map(|signed| signed.parse_body().ok()) {
        entries.extend(change.get_records().iter().filter_map(|record| match record {
            Record::OverrideLock(entry) => Some(*entry),
            _ => None,
        }));
    }
    entries
}
