//! T10: a change that only the cluster file has may have waited there while others passed it.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use keymend_client::Client;
use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::{Change, ClusterState, KeyStatus, Record, SignedChange};
use keymend_types::{ChangeDigest, KeyId, NodeId};

use super::ancestry::Ancestry;
use super::delayed::Intent;
use super::entries::{CheckedEntries, has_policy};
use super::{Session, SessionOptions};
use crate::checks::preconditions::check_against_state;
use crate::cluster_status::ClusterStatus;
use crate::description::quote_change;
use crate::text::format_error;
use crate::{Refusal, Result, get_unix_time_ms};

/// The changes of the cluster file that no reachable node has.
#[derive(Default)]
pub(super) struct FileChanges {
    /// Those that must not be delivered, each with the reason. Their entries, and the descendants
    /// of those, are not delivered either.
    pub(super) withheld: BTreeMap<ChangeDigest, String>,
    /// The entries that are not delivered, also those whose certificate only a descendant has.
    dropped_entries: BTreeSet<ChangeDigest>,
    /// A committed change that only a certificate of `dropped_entries` can deliver.
    dependent_change: Option<ChangeDigest>,
    /// The other changes, if they need a new entry.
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

    /// Fails if the deletion of the withheld changes would lose another, committed one.
    pub(super) fn require_discardable(&self) -> Result<()> {
        let Some(change) = self.dependent_change else { return Ok(()) };
        Err(Refusal::RequiredCertificate { change, reasons: self.describe_reasons() }.into())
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
fn is_cancellation(change: &Change, state: &ClusterState) -> bool {
    list_cancellation_keys(change)
        .iter()
        .any(|key_id| state.get_key_status(key_id) > KeyStatus::Disabled)
}

/// Returns the keys that `change` enables or disables, or none if it does anything else.
fn list_cancellation_keys(change: &Change) -> Vec<KeyId> {
    let key_ids = change.get_records().iter().filter_map(|record| match record {
        Record::OverrideLock(_) => None,
        Record::KeyStatus(key) if key.status <= KeyStatus::Disabled => Some(Some(key.key_id)),
        _ => Some(None),
    });
    key_ids.collect::<Option<_>>().unwrap_or_default()
}

/// P10: returns the keys that are scheduled or destroyed in `node_state`, although `state` cancels that.
fn list_uncancelled_keys(state: &ClusterState, node_state: &ClusterState) -> BTreeSet<KeyId> {
    let mut key_ids = BTreeSet::new();
    for change in state.get_changes().values().flat_map(SignedChange::parse_body) {
        key_ids.extend(change.get_records().iter().filter_map(|record| match record {
            Record::KeyStatus(key) => Some(key.key_id),
            _ => None,
        }));
    }
    key_ids.retain(|key_id| match node_state.get_key_status(key_id) {
        KeyStatus::Enabled | KeyStatus::Disabled => false,
        KeyStatus::PendingDestruction { .. } => state.get_key_status(key_id) <= KeyStatus::Disabled,
        KeyStatus::Destroyed => state.get_key_status(key_id) != KeyStatus::Destroyed,
    });
    key_ids
}

fn has_incarnations(state: &ClusterState, public_keys: &BTreeMap<NodeId, PublicKey>) -> bool {
    public_keys.iter().all(|(node_id, public_key)| {
        let current = state.get_current_incarnation(*node_id);
        current.is_some_and(|(incarnation, _)| incarnation.public_key == *public_key)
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
        self.select_deliverable_changes(nodes, intent).await
    }

    /// Checks each change of the merged state that the state of `nodes` lacks.
    pub(super) async fn select_deliverable_changes(
        &self,
        mut nodes: Self,
        intent: Intent<'_>,
    ) -> FileChanges {
        nodes.ancestry = Some(Ancestry::new(&self.initial_state, &nodes.get_state()).into());
        let CheckedEntries { mut predecessors, mut items, mut withheld, withheld_rotation } =
            self.select_file_entries(&nodes, intent).await;
        let entries = self.initial_state.list_log_changes().filter(|signed| signed.is_entry());
        let mut dropped_entries: BTreeSet<_> = entries.map(SignedChange::compute_digest).collect();
        dropped_entries.retain(|digest| predecessors.state.get_log_entry(digest).is_none());
        let certified_state = predecessors.state.clone();
        // The changes of the remaining entries count as uncommitted, so their restrictions still spread.
        let mut undelivered = Vec::new();
        for (digest, signed) in self.initial_state.get_changes() {
            if !withheld.contains_key(digest)
                && !predecessors.state.get_changes().contains_key(digest)
            {
                undelivered.push(signed.clone());
            }
        }
        let select_route = |digest: &ChangeDigest, _: &Change| nodes.select_file_route(digest);
        let errors = nodes
            .check_delayed_changes(&mut predecessors, &undelivered, select_route, intent)
            .await;
        withheld.extend(errors.iter().map(|(digest, error)| (*digest, format_error(error))));
        self.withhold_policy_successors(&undelivered, &certified_state, &mut withheld);
        // Only retired operators could commit a rotation again, and nobody an expired change.
        let needs_certificate = |signed: &&SignedChange| {
            let (digest, Ok(change)) = (signed.compute_digest(), signed.parse_body()) else {
                return false;
            };
            let is_current =
                || check_against_state(&change, &certified_state, get_unix_time_ms()).is_ok();
            self.initial_state.is_committed(&digest)
                && (matches!(change, Change::Rotation { .. })
                    || (withheld.contains_key(&digest)
                        && (is_cancellation(&change, &certified_state)
                            || (has_policy(&change) && is_current()))))
        };
        let rotation = withheld_rotation.and_then(|key| self.initial_state.get_changes().get(&key));
        let mut candidates = rotation.into_iter().chain(&undelivered);
        let dependent_change = candidates.find(needs_certificate).map(SignedChange::compute_digest);
        // The new operators can repeat no cancellation before their rotation. A schedule erases nothing.
        let lacks_rotation =
            certified_state.get_operator_link() != self.initial_state.get_operator_link();
        let needs_repetition = |change: &Change| {
            let is_destroyed =
                |key_id| certified_state.get_key_status(&key_id) == KeyStatus::Destroyed;
            is_cancellation(change, &certified_state)
                && (!lacks_rotation || list_cancellation_keys(change).into_iter().any(is_destroyed))
        };
        for (digest, reason) in &mut withheld {
            let change = self.initial_state.get_changes().get(digest).map(SignedChange::parse_body);
            if change.iter().flatten().any(needs_repetition) {
                reason.push_str("; it cancels a destruction, so repeat `keymend key enable` now, or the key can be ERASED");
            }
        }
        undelivered.retain(|signed| !withheld.contains_key(&signed.compute_digest()));
        // T13: a change that follows a restriction of its subject ends it.
        let is_restriction =
            |signed: &SignedChange| signed.parse_body().is_ok_and(|change| change.is_restriction());
        undelivered.sort_by_cached_key(|signed| {
            (!is_restriction(signed), signed.submission.map(|signature| signature.submitted_at_ms))
        });
        items.extend(undelivered.iter().take_while(|signed| is_restriction(signed)).cloned());
        nodes.client.merge_changes(&items);
        FileChanges {
            withheld,
            dropped_entries,
            dependent_change,
            undelivered,
            node_session: Some(nodes),
        }
    }

    /// Withholds each of `undelivered` that needs a commit and does not precede every `withheld` policy,
    /// unless it cancels a destruction of `node_state`. A grant would otherwise take effect without that policy.
    fn withhold_policy_successors(
        &self,
        undelivered: &[SignedChange],
        node_state: &ClusterState,
        withheld: &mut BTreeMap<ChangeDigest, String>,
    ) {
        let state = &self.initial_state;
        let mut policies =
            Vec::from_iter(withheld.keys().filter_map(|digest| state.get_changes().get(digest)));
        policies.retain(|signed| signed.parse_body().is_ok_and(|change| has_policy(&change)));
        if policies.is_empty() {
            return;
        }
        let mut entry_indexes = BTreeMap::new();
        let entries = state.list_log_changes().filter_map(|signed| signed.parse_entry().ok());
        for (index, entry) in entries.enumerate() {
            for digest in entry.changes {
                entry_indexes.entry(digest).or_insert(index);
            }
        }
        // The submission times order what the file's log does not.
        let precedes_policy = |signed: &SignedChange, policy: &SignedChange| match [signed, policy]
            .map(|signed| entry_indexes.get(&signed.compute_digest()))
        {
            [Some(index), Some(policy_index)] if index != policy_index => index < policy_index,
            [None, Some(_)] => false,
            _ => (signed.submission.zip(policy.submission))
                .is_some_and(|(own, other)| own.submitted_at_ms < other.submitted_at_ms),
        };
        for signed in undelivered {
            if !signed.parse_body().is_ok_and(|change| {
                change.is_pending_kind() || is_cancellation(&change, node_state)
            }) && let Some(policy) =
                policies.iter().find(|policy| !precedes_policy(signed, policy))
            {
                let refusal = Refusal::WithheldPolicy { policy: policy.compute_digest() };
                withheld.entry(signed.compute_digest()).or_insert_with(|| refusal.to_string());
            }
        }
    }

    /// T13: names each restriction of `file_changes` whose operators come from a withheld entry.
    pub(super) fn report_undelivered_restrictions(&self, file_changes: &FileChanges) {
        let nodes = file_changes.node_session.iter().filter(|_| !file_changes.withheld.is_empty());
        for node_state in nodes.map(Self::get_state) {
            for (digest, signed) in self.initial_state.get_changes() {
                if node_state.get_portable_change(digest).is_none()
                    && signed.parse_body().is_ok_and(|change| change.is_restriction())
                {
                    let effects = quote_change(signed, &self.initial_state).join("\n");
                    self.report_warning(format_args!(
                        "change {digest} is NOT IN FORCE:\n{effects}"
                    ));
                }
            }
        }
    }

    /// P10: names each key whose cancellation the merged state has and the nodes lack, whatever the
    /// cause. Queries the nodes only if they lacked one before the delivery of `file_changes`.
    pub(super) async fn report_undelivered_cancellations(&self, file_changes: &FileChanges) {
        let Some(nodes) = &file_changes.node_session else { return };
        let state = self.get_state();
        if list_uncancelled_keys(&state, &nodes.get_state()).is_empty() {
            return;
        }
        let session = self.open_other_session((*state).clone()).await;
        let has_answers = session.get_cluster_status().is_some_and(|own| !own.statuses.is_empty());
        let node_state = match has_answers {
            true => session.build_node_state(),
            false => Some((*nodes.get_state()).clone()),
        };
        node_state.iter().for_each(|node_state| self.report_uncancelled_keys(node_state));
    }

    /// T7: shows the nodes the merged state if it cancels one of their destructions, and a change is withheld.
    ///
    /// No check and no warning relies on the result, since a node can be absent or of an older release.
    pub(super) async fn prove_withheld_cancellations(&self, file_changes: &FileChanges) {
        let nodes = file_changes.node_session.as_ref();
        let Some(nodes) = nodes.filter(|_| !file_changes.withheld.is_empty()) else { return };
        let (state, node_state) = (&self.initial_state, nodes.get_state());
        let is_destroyed = |key_id| node_state.get_key_status(key_id) == KeyStatus::Destroyed;
        if list_uncancelled_keys(state, &node_state).iter().any(is_destroyed) {
            // A node that was silent for the status query can have returned since.
            let node_ids = node_state.get_nodes().keys().filter(|id| !node_state.is_removed(**id));
            join_all(node_ids.map(|node_id| {
                let status =
                    nodes.cluster_status.as_ref().and_then(|status| status.statuses.get(node_id));
                let log_heads = status.map_or(&[][..], |status| &status.log_heads);
                nodes.client.upload_cancellation_proof(*node_id, state, log_heads)
            }))
            .await;
        }
    }

    /// Warns of each key that is scheduled or destroyed in `node_state` despite a cancellation.
    pub(super) fn report_uncancelled_keys(&self, node_state: &ClusterState) {
        for key_id in list_uncancelled_keys(&self.get_state(), node_state) {
            let consequence = match node_state.get_key_status(&key_id) {
                KeyStatus::Destroyed => {
                    "it can be ERASED as soon as all its holders run. Keep one holder STOPPED until \
                     the cancellation is in force"
                }
                _ => "it stays scheduled, and a destruction can erase it",
            };
            self.report_warning(format_args!(
                "the cancellation of the destruction of key_id {key_id} is NOT IN FORCE, so \
                 {consequence}. Deliver each withheld change, or run `keymend cluster sync` with the \
                 --operator-key of an operator that the nodes have, who is a retired one if they \
                 lack a rotation. If the cancellation itself is withheld, repeat `keymend key enable`"
            ));
        }
    }

    /// Returns the merged state without the withheld changes of `file_changes`.
    pub(super) fn build_deliverable_state(&self, file_changes: &FileChanges) -> ClusterState {
        let nodes =
            file_changes.node_session.as_ref().filter(|_| !file_changes.withheld.is_empty());
        let Some(nodes) = nodes else { return (*self.get_state()).clone() };
        let (mut state, mut changes) =
            ((*nodes.get_state()).clone(), self.get_state().list_portable_changes());
        changes.retain(|signed| {
            let digest = signed.compute_digest();
            !file_changes.withheld.contains_key(&digest)
                && !file_changes.dropped_entries.contains(&digest)
        });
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
        if !is_replacement(change) && !self.cancels_destruction(change) {
            return self.clone();
        }
        let file_changes = self.check_file_changes(Intent::Change(change)).await;
        if let Err(error) = file_changes.require_deliverable() {
            self.report_warning(error);
        }
        self.exclude_withheld(&file_changes).await
    }

    /// P10: returns whether `change` is a cancellation in the merged state or on the nodes, which can
    /// lack an earlier cancellation of the cluster file.
    pub fn cancels_destruction(&self, change: &Change) -> bool {
        is_cancellation(change, &self.get_state())
            || (!list_cancellation_keys(change).is_empty()
                && self.build_node_state().is_some_and(|state| is_cancellation(change, &state)))
    }

    /// P10: returns whether the merged state has all of `key_ids` as destroyed, and the nodes do not.
    pub fn has_undelivered_destruction(&self, key_ids: &[KeyId]) -> bool {
        let are_destroyed = |state: &ClusterState| {
            key_ids.iter().all(|key_id| state.get_key_status(key_id) == KeyStatus::Destroyed)
        };
        are_destroyed(&self.get_state())
            && self.build_node_state().is_some_and(|state| !are_destroyed(&state))
    }

    /// T8: returns whether the cluster file has a committed approval of each of `public_keys` as the
    /// current incarnation of its node, and the nodes lack one of those.
    pub fn has_undelivered_replacement(&self, public_keys: &BTreeMap<NodeId, PublicKey>) -> bool {
        let state = self.get_state();
        let mut uncommitted = state.list_uncommitted_changes();
        has_incarnations(&state, public_keys)
            && !uncommitted
                .any(|(_, signed)| signed.parse_body().is_ok_and(|change| is_replacement(&change)))
            && self.build_node_state().is_some_and(|state| !has_incarnations(&state, public_keys))
    }

    /// Returns whether the merged state has a rotation that the nodes lack.
    pub fn has_undelivered_rotation(&self) -> bool {
        (self.build_node_state())
            .is_some_and(|state| state.get_operator_link() != self.get_state().get_operator_link())
    }

    /// Returns whether the merged state has each of `public_keys` as the current incarnation of its node.
    pub fn has_incarnations(&self, public_keys: &BTreeMap<NodeId, PublicKey>) -> bool {
        has_incarnations(&self.get_state(), public_keys)
    }

    /// Returns the state without the changes that only the cluster file has, if there are any.
    fn build_node_state(&self) -> Option<ClusterState> {
        let cluster_status = self.get_cluster_status()?;
        let undelivered = cluster_status.list_undelivered_changes(&self.initial_state);
        (!undelivered.is_empty())
            .then(|| cluster_status.build_node_state(&self.initial_state, &undelivered))
    }

    /// Returns a session with the result of [`Self::build_node_state`].
    async fn open_node_session(&self) -> Option<Self> {
        Some(self.open_other_session(self.build_node_state()?).await)
    }

    /// Queries the nodes with `state`, for a session that leaves the cluster file alone.
    async fn open_other_session(&self, state: ClusterState) -> Self {
        let options = SessionOptions { cluster_file: None, ..self.options.clone() };
        let client = Client::new(state, None, options.client_options.clone());
        let query_started_at_ms = get_unix_time_ms();
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        Self {
            overrides: self.overrides,
            query_started_at_ms,
            ..Self::new(client, options, Some(cluster_status))
        }
    }
}
