//! T10: the selection of the cluster file's certified entries that the nodes lack and may get.

use std::collections::{BTreeMap, BTreeSet};

use keymend_types::cluster::{Admission, Change, ClusterState, KeyStatus, Record, SignedChange};
use keymend_types::{ChangeDigest, KeyId};

use super::Session;
use super::delayed::{Intent, list_destroyed_keys, list_new_destructions};
use super::withheld::is_replacement;
use crate::Refusal;
use crate::checks::{Predecessors, Route};
use crate::text::format_error;

pub(super) fn has_policy(change: &Change) -> bool {
    change.get_records().iter().any(|record| matches!(record, Record::Policy(_)))
}

/// The result of the checks of the certified entries that the nodes lack.
pub(super) struct CheckedEntries {
    /// The nodes' state with the deliverable entries.
    pub(super) predecessors: Predecessors,
    /// Those entries and their changes.
    pub(super) items: Vec<SignedChange>,
    /// The reason for each withheld change.
    pub(super) withheld: BTreeMap<ChangeDigest, String>,
    /// A rotation that passes its checks, and is withheld because it omits a cancellation.
    pub(super) withheld_rotation: Option<ChangeDigest>,
}

impl Session {
    /// Selects the certified entries that `nodes` lack and that can be delivered.
    ///
    /// P10: together they destroy no key that `intent` does not name. So a destruction passes if the
    /// nodes or a deliverable entry have its cancellation.
    /// A rotation is withheld if it omits the nodes' cancellation of a destruction that they have.
    pub(super) async fn select_file_entries(
        &self,
        nodes: &Self,
        intent: Intent<'_>,
    ) -> CheckedEntries {
        let (node_state, mut withheld) = (nodes.get_state(), BTreeMap::new());
        let mut withheld_rotation = None;
        loop {
            let checked = self.check_file_entries(nodes, intent, withheld.clone()).await;
            let destroyed = list_new_destructions(&node_state, &checked.predecessors.state);
            let unrequested = BTreeSet::from_iter(intent.list_unrequested_keys(destroyed));
            let (mut refusals, mut last_rotation) = (BTreeMap::new(), None);
            for signed in &checked.items {
                let (digest, Ok(change)) = (signed.compute_digest(), signed.parse_body()) else {
                    continue;
                };
                let mut key_ids = Vec::from_iter(list_destroyed_keys(&change));
                key_ids.retain(|key_id| unrequested.contains(key_id));
                if !key_ids.is_empty() {
                    refusals.insert(digest, self.describe_destruction(key_ids, &node_state));
                } else if matches!(change, Change::Rotation { .. }) {
                    last_rotation = Some(digest);
                }
            }
            if let Some(digest) = last_rotation
                && refusals.is_empty()
                && !unrequested.is_empty()
            {
                let key_ids = Vec::from_iter(unrequested);
                withheld_rotation = Some(digest);
                refusals.insert(digest, self.describe_destruction(key_ids, &node_state));
            }
            let initial_count = withheld.len();
            withheld.extend(refusals);
            if withheld.len() == initial_count {
                return CheckedEntries { withheld_rotation, ..checked };
            }
        }
    }

    /// Returns the reason to withhold a change that makes `key_ids` destroyed in `node_state`.
    fn describe_destruction(&self, key_ids: Vec<KeyId>, node_state: &ClusterState) -> String {
        let (state, mut cancelled) = (&self.initial_state, key_ids.clone());
        cancelled.retain(|key_id| state.get_key_status(key_id) != KeyStatus::Destroyed);
        let refusal = if !cancelled.is_empty() {
            Refusal::CancelledDestruction { key_ids: cancelled }
        } else if state.get_operator_link() != node_state.get_operator_link() {
            Refusal::RotatedDestruction { key_ids }
        } else {
            Refusal::UnrequestedDestruction { key_ids }
        };
        refusal.to_string()
    }

    /// Checks the certified entries that `nodes` lack. One that lists a `withheld` change fails.
    async fn check_file_entries(
        &self,
        nodes: &Self,
        intent: Intent<'_>,
        mut withheld: BTreeMap<ChangeDigest, String>,
    ) -> CheckedEntries {
        let (state, node_state) = (&self.initial_state, nodes.get_state());
        let mut predecessors = Predecessors::new(&node_state);
        let (mut items, mut passed) = (Vec::new(), BTreeSet::new());
        let is_missing = |digest: &ChangeDigest| node_state.get_log_entry(digest).is_none();
        let mut entries = Vec::from_iter(state.list_log_changes());
        entries.retain(|signed| signed.is_entry() && is_missing(&signed.compute_digest()));
        if entries.is_empty() {
            return CheckedEntries { predecessors, items, withheld, withheld_rotation: None };
        }
        let overridden = list_overridden_entries(&node_state);
        let has_diverged = state.get_log_heads().len() > 1
            || node_state.list_uncommitted_changes().any(|(other, _)| !state.is_committed(&other))
            || (node_state.get_changes().keys()).any(|key| !state.get_changes().contains_key(key));
        for signed in entries {
            let (digest, Ok(entry)) = (signed.compute_digest(), signed.parse_entry()) else {
                continue;
            };
            // T6: a change that a later rotation omits grants nothing, but still fences and removes nodes.
            let needs_checks = |signed: &&SignedChange| {
                let digest = signed.compute_digest();
                state.get_changes().contains_key(&digest)
                    || !(state.is_signing_restriction(signed)
                        || node_state.is_omission_known(&digest))
            };
            let changes = entry.changes.iter().filter_map(|key| state.get_portable_change(key));
            let changes = changes.filter(needs_checks);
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
            if entry.parents.iter().any(|parent| is_missing(parent) && !passed.contains(parent))
                || entry.changes.iter().any(|change| withheld.contains_key(change))
            {
                continue;
            }
            let is_locked = (nodes.cluster_status.iter()).any(|status| {
                status.statuses.values().any(|node| node.locked_entry == Some(digest))
            });
            // A locked entry has never taken effect. Yet no rotation or policy with a certificate expires.
            let select_route = |_: &ChangeDigest, change: &Change| {
                let can_expire = !matches!(change, Change::Rotation { .. })
                    && (!change.is_pending_kind() || is_replacement(change));
                match is_locked && can_expire {
                    true => Route::ClusterFile { was_committed: true },
                    false => Route::LostEntry { has_diverged },
                }
            };
            let mut extended = predecessors.clone();
            let errors =
                nodes.check_delayed_changes(&mut extended, &changes, select_route, intent).await;
            if errors.is_empty() {
                predecessors = extended;
                passed.insert(digest);
                items.extend(
                    entry.changes.iter().flat_map(|key| state.get_portable_change(key)).cloned(),
                );
                items.push(signed.clone());
            }
            withheld.extend(errors.iter().map(|(digest, error)| (*digest, format_error(error))));
        }
        // An entry is dropped here, with its changes, if only a withheld descendant has its certificate.
        let mut certified = (*node_state).clone();
        certified.merge_history(&items, Admission::Pending);
        items.retain(|signed| {
            let digest = signed.compute_digest();
            certified.is_committed(&digest) || certified.get_log_entry(&digest).is_some()
        });
        predecessors.state = (*node_state).clone();
        let items = predecessors.state.merge_history(&items, Admission::Pending).accepted;
        CheckedEntries { predecessors, items, withheld, withheld_rotation: None }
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
