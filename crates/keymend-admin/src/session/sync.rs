//! The exchange of the whole state between the cluster file and the nodes, without a new change.

use std::collections::BTreeSet;

use keymend_api::ClusterFile;
use keymend_types::cluster::{Change, ClusterState, SignedChange};
use keymend_types::{ChangeDigest, NodeId};

use super::commit::Origin;
use super::delayed::Intent;
use super::withheld::FileChanges;
use super::{Delivery, Session};
use crate::checks::preconditions::check_expiry;
use crate::operator_key::find_operator_key;
use crate::snapshot::{check_quorum, is_serving};
use crate::text::{format_error, format_list};
use crate::{Error, OperatorKey, Refusal, Result, get_unix_time_ms};

/// The changes that the voters lack are split into entries of this length, unless one is longer.
const MAX_ENTRY_BYTES: usize = keymend_api::MAX_BODY_BYTES / 4;

impl Session {
    /// Sends each reachable node what it lacks. With an operator among `keys`, first finishes a locked
    /// entry and commits every uncommitted change. What no node has yet is checked again,
    /// and a destruction is withheld.
    ///
    /// The result is an error unless every node then has the state of the cluster file.
    pub async fn sync_nodes(&self, keys: &[impl OperatorKey]) -> (Delivery, Result<()>) {
        let is_forced = keys.is_empty()
            && check_quorum(&self.get_state(), self.get_cluster_status(), is_serving).is_err();
        self.run_sync_passes(keys, if is_forced { Intent::ForcedSync } else { Intent::Sync }).await
    }

    /// P10: like [`Self::sync_nodes`], but also delivers the cluster file's destructions of the keys
    /// that `change` destroys, and its fencings whose risk `change` accepts. `change` is not submitted.
    pub async fn repeat_change(
        &self,
        change: &Change,
        keys: &[impl OperatorKey],
    ) -> (Delivery, Result<()>) {
        self.run_sync_passes(keys, Intent::Change(change)).await
    }

    async fn run_sync_passes(
        &self,
        keys: &[impl OperatorKey],
        intent: Intent<'_>,
    ) -> (Delivery, Result<()>) {
        let (delivery, result) = self.run_sync_pass(keys, &self.initial_state, intent).await;
        // T13: a restriction from an outdated file is withheld until entry 0 precedes it.
        if result.is_err()
            && self.initial_state.get_log_heads().is_empty()
            && !self.get_state().get_log_heads().is_empty()
            && let Ok(session) = self.query_nodes().await
        {
            return session.run_sync_pass(keys, &self.initial_state, intent).await;
        }
        (delivery, result)
    }

    /// `previous` is the state before the first pass.
    async fn run_sync_pass(
        &self,
        keys: &[impl OperatorKey],
        previous: &ClusterState,
        intent: Intent<'_>,
    ) -> (Delivery, Result<()>) {
        let (mut session, file_changes) = (self.clone(), self.check_file_changes(intent).await);
        let mut commit_result = Ok(());
        if !keys.is_empty() && !session.precedes_log() {
            commit_result = session.commit_file_changes(&file_changes, None, intent, keys).await;
        }
        let sender = session.exclude_withheld(&file_changes).await;
        let mut delivery = sender.deliver_state(None).await;
        self.prove_withheld_cancellations(&file_changes).await;
        let state = sender.get_state();
        delivery.is_committed = state.list_uncommitted_changes().next().is_none();
        self.report_missing_commit(&delivery);
        let mut locked_entries = self.list_locked_entries();
        locked_entries.retain(|entry| state.get_log_entry(entry).is_none());
        if !locked_entries.is_empty() && (keys.is_empty() || commit_result.is_err()) {
            delivery.is_committed = false;
            if keys.is_empty() {
                self.report_note(describe_locked_entries(&locked_entries));
            }
        }
        // Any other error of the commit is a consequence of nodes that lack the state.
        let is_lock_failed =
            matches!(commit_result, Err(Error::Refused(Refusal::FailedLock { .. })));
        let mut results = [delivery.check_nodes(|_| true), commit_result];
        if let (Err(error), true) = (&results[1], !file_changes.withheld.is_empty()) {
            self.report_warning(format_error(error));
        }
        if is_lock_failed {
            results.reverse();
        }
        self.report_undelivered_restrictions(&file_changes);
        self.report_undelivered_cancellations(&file_changes).await;
        let result = (session.save_state())
            .and_then(|()| file_changes.require_deliverable())
            .and_then(|()| session.check_dropped_changes(None))
            .and_then(|()| sender.check_early_restrictions(previous))
            .and(results.into_iter().collect::<Result<()>>())
            .and_then(|()| session.check_downloads());
        (delivery, result)
    }

    /// Like [`Self::sync_nodes`] without a key, but only `node_ids` must store the state.
    pub async fn deliver_to_nodes(&self, node_ids: &[NodeId]) -> Result<()> {
        self.check_file_changes(Intent::Other).await.require_deliverable()?;
        self.deliver_state(None).await.check_nodes(|node_id| node_ids.contains(node_id))
    }

    /// Deletes the changes from the cluster file that no reachable node has, and that fail their
    /// checks, that destroy keys or that a rotation has omitted.
    /// Returns the reasons, unless there are none. Fails if another change needs their certificates.
    ///
    /// This session must not be used afterwards, since it would add them again.
    pub async fn discard_withheld_changes(self) -> Result<Option<String>> {
        let file_changes = self.check_file_changes(Intent::Sync).await;
        let is_clean = file_changes.withheld.is_empty() && self.check_dropped_changes(None).is_ok();
        let Some(path) = self.options.cluster_file.as_ref().filter(|_| !is_clean) else {
            return Ok(None);
        };
        self.prove_withheld_cancellations(&file_changes).await;
        file_changes.require_discardable()?;
        // A node whose changes are unknown may have them.
        self.check_downloads()?;
        // The client must not add the changes again afterwards.
        self.client.update_cluster_file().await;
        let (state, kept) = (self.get_state(), self.build_deliverable_state(&file_changes));
        let mut digests: BTreeSet<_> = state.get_changes().keys().copied().collect();
        digests.retain(|digest| !kept.get_changes().contains_key(digest));
        ClusterFile::discard_changes(path, &digests, &kept)?;
        Ok(Some(match file_changes.withheld.is_empty() {
            true => "A rotation had omitted them".into(),
            false => file_changes.describe_reasons(),
        }))
    }

    /// Commits the undelivered ones of `file_changes`, `own_change`, and what the nodes have without
    /// a commit. The merged state then has the entry.
    pub(super) async fn commit_file_changes(
        &mut self,
        file_changes: &FileChanges,
        own_change: Option<&SignedChange>,
        intent: Intent<'_>,
        keys: &[impl OperatorKey],
    ) -> Result<()> {
        let mut nodes = file_changes.node_session.clone().unwrap_or_else(|| self.clone());
        let mut changes = file_changes.undelivered.clone();
        if let Some(own) = own_change {
            // T13: a locked grant is checked against this restriction too.
            if own.parse_body()?.is_restriction() {
                nodes.client.merge_changes(std::slice::from_ref(own));
            }
            if !changes.iter().any(|other| other.body == own.body) {
                changes.push(own.clone());
            }
        }
        if matches!(intent, Intent::Sync) {
            changes.extend(nodes.list_forced_changes());
        }
        // T13: a change that follows a restriction of its subject ends it.
        changes.sort_by_cached_key(|signed| {
            !signed.parse_body().is_ok_and(|change| change.is_restriction())
        });
        let mut result = Ok(());
        for changes in split_changes(changes) {
            if result.is_ok() {
                result = nodes.commit_changes(changes, Origin::ClusterFile, intent, keys).await;
            }
        }
        match file_changes.node_session {
            Some(_) => drop(self.client.merge_changes(&nodes.get_state().list_portable_changes())),
            None => *self = nodes,
        }
        result
    }

    /// T12: returns the unexpired changes that nodes have taken from their own files. The other voters
    /// need their bodies.
    fn list_forced_changes(&self) -> Vec<SignedChange> {
        let state = self.get_state();
        let is_forced = |signed: &&SignedChange| {
            !state.get_log_heads().is_empty()
                && signed.parse_body().is_ok_and(|change| !change.is_pending_kind())
                && check_expiry(signed, get_unix_time_ms()).is_ok()
        };
        let changes = state.list_uncommitted_changes().map(|(_, signed)| signed);
        changes.filter(is_forced).cloned().collect()
    }

    /// T14: commits the restrictions that reached nodes during a rotation, so that all enforce them.
    pub(super) async fn spread_omitted_restrictions(&mut self, keys: &[impl OperatorKey]) {
        let result = async {
            *self = self.query_nodes().await?;
            let state = self.build_commit_state();
            let mut omitted = state.list_omitted_changes();
            if !omitted.any(|(digest, signed)| {
                !state.is_committed(&digest) && state.is_signing_restriction(signed)
            }) {
                return Ok(());
            }
            if find_operator_key(keys, state.get_operators()).is_none() {
                let message =
                    "it needs `keymend cluster sync --operator-key FILE` by a new operator";
                return Err(Error::Incomplete(message.into()));
            }
            self.commit_changes(Vec::new(), Origin::ClusterFile, Intent::Other, keys).await?;
            self.deliver_state(None).await;
            self.save_state()
        };
        if let Err(error) = result.await {
            let reason = format_error(&error);
            self.report_warning(format_args!("a restriction that arrived during the rotation may hold only on some nodes: {reason}"));
        }
    }
}

/// Says what happens to the locked `entries`.
pub fn describe_locked_entries(entries: &BTreeSet<ChangeDigest>) -> String {
    format!(
        "A running or interrupted command has locked the entry {}. The next commit, or `keymend \
         cluster sync --operator-key FILE`, finishes it if it passes its checks, and `keymend cluster \
         override-lock` abandons it.",
        format_list(entries)
    )
}

/// Returns at least one group of consecutive `changes`, each of which fits into a request for votes.
fn split_changes(changes: Vec<SignedChange>) -> Vec<Vec<SignedChange>> {
    let (mut groups, mut group, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for signed in changes {
        if !group.is_empty() && byte_count + signed.body.len() > MAX_ENTRY_BYTES {
            groups.push(std::mem::take(&mut group));
            byte_count = 0;
        }
        byte_count += signed.body.len();
        group.push(signed);
    }
    groups.push(group);
    groups
}
