//! The exchange of the whole state between the cluster file and the nodes, without a new change.

use std::collections::BTreeSet;

use keymend_api::ClusterFile;
use keymend_types::NodeId;
use keymend_types::cluster::SignedChange;

use super::commit::Origin;
use super::withheld::FileChanges;
use super::{Delivery, Session};
use crate::operator_key::find_operator_key;
use crate::text::format_error;
use crate::{OperatorKey, Result};

impl Session {
    /// Sends each reachable node what it lacks. With an operator among `keys`, first commits every
    /// uncommitted change, which for one that only the cluster file has repeats its checks.
    ///
    /// The result is an error unless every node then has the state of the cluster file.
    pub async fn sync_nodes(&self, keys: &[impl OperatorKey]) -> (Delivery, Result<()>) {
        let (mut session, file_changes) = (self.clone(), self.check_file_changes().await);
        let mut commit_result = Ok(());
        if !keys.is_empty() && !session.precedes_log() {
            commit_result = session.commit_file_changes(&file_changes, None, keys).await;
        }
        let sender = session.exclude_withheld(&file_changes);
        let mut delivery = sender.deliver_state(None).await;
        delivery.is_committed = sender.get_state().list_uncommitted_changes().next().is_none();
        self.report_missing_commit(&delivery);
        let result = (session.save_state())
            .and_then(|()| file_changes.require_deliverable())
            .and_then(|()| session.check_dropped_changes(None))
            .and_then(|()| delivery.check_nodes(|_| true))
            .and(commit_result)
            .and_then(|()| session.check_downloads());
        (delivery, result)
    }

    /// Like [`Self::sync_nodes`] without a key, but only `node_ids` must store the state.
    pub async fn deliver_to_nodes(&self, node_ids: &[NodeId]) -> Result<()> {
        self.check_file_changes().await.require_deliverable()?;
        self.deliver_state(None).await.check_nodes(|node_id| node_ids.contains(node_id))
    }

    /// Deletes the changes from the cluster file that no reachable node has, and that fail their
    /// checks or that a rotation has omitted. Returns the reasons, unless there are none.
    ///
    /// This session must not be used afterwards, since it would add them again.
    pub async fn discard_withheld_changes(self) -> Result<Option<String>> {
        let file_changes = self.check_file_changes().await;
        let is_clean = file_changes.withheld.is_empty() && self.check_dropped_changes(None).is_ok();
        let Some(path) = self.options.cluster_file.as_ref().filter(|_| !is_clean) else {
            return Ok(None);
        };
        // A node whose changes are unknown may have them.
        self.check_downloads()?;
        // The client must not add the changes again afterwards.
        self.client.update_cluster_file().await;
        let (state, kept) = (self.get_state(), self.exclude_withheld(&file_changes).get_state());
        let mut digests: BTreeSet<_> = state.get_changes().keys().copied().collect();
        digests.retain(|digest| !kept.get_changes().contains_key(digest));
        ClusterFile::discard_changes(path, &digests)?;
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
        keys: &[impl OperatorKey],
    ) -> Result<()> {
        let mut changes = file_changes.undelivered.clone();
        changes.extend(
            own_change.filter(|own| !changes.iter().any(|other| other.body == own.body)).cloned(),
        );
        // T13: a change that follows a restriction of its subject ends it.
        changes.sort_by_cached_key(|signed| {
            !signed.parse_body().is_ok_and(|change| change.is_restriction())
        });
        let Some(mut nodes) = file_changes.node_session.clone() else {
            return self.commit_changes(changes, Origin::ClusterFile, keys).await;
        };
        let result = nodes.commit_changes(changes, Origin::ClusterFile, keys).await;
        self.client.merge_changes(&nodes.get_state().list_portable_changes());
        result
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
                return Err(crate::Error::Incomplete(message.into()));
            }
            self.commit_changes(Vec::new(), Origin::ClusterFile, keys).await?;
            self.deliver_state(None).await;
            self.save_state()
        };
        if let Err(error) = result.await {
            let reason = format_error(&error);
            self.report_warning(format_args!("a restriction that arrived during the rotation may hold only on some nodes: {reason}"));
        }
    }
}
