//! The delivery of the merged cluster state to the nodes (T3).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures_util::future::join_all;
use keymend_types::api::NodeStatus;
use keymend_types::cluster::SignedChange;
use keymend_types::{ChangeDigest, NodeId};
use serde::Serialize;

use super::Session;
use super::exposure::Exposure;
use crate::cluster_status::get_live_node;
use crate::text::format_list;
use crate::{Error, Refusal, Result};

/// Bounds the wait for a replacement that may not run yet. Its peers deliver the state too.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);

impl Session {
    /// Sends the state to the new incarnations of `node_ids`, which the status query could not accept.
    pub(super) async fn deliver_to_replacements(
        &self,
        node_ids: &[NodeId],
        delivery: &mut Delivery,
    ) {
        let client = self.client.with_timeout(REPLACEMENT_TIMEOUT);
        let submit_state = async |node_id: &NodeId| {
            client.upload_state(*node_id, &[], |_| true).await.ok().map(|()| *node_id)
        };
        let lacking = node_ids.iter().filter(|node_id| delivery.not_stored.contains_key(node_id));
        for node_id in join_all(lacking.map(submit_state)).await.into_iter().flatten() {
            delivery.not_stored.remove(&node_id);
            delivery.stored.push(node_id);
        }
        delivery.stored.sort_unstable();
        delivery.exposure.take_if(|exposure| exposure.is_empty() && delivery.not_stored.is_empty());
    }

    /// Sends what each reachable node may lack, and reports who has stored it.
    ///
    /// T12: a node can refuse an uncommitted change. With `own_digest`, it needs to store only that
    /// change, the log and the restrictions.
    pub(super) async fn deliver_state(&self, own_digest: Option<ChangeDigest>) -> Delivery {
        let Some(cluster_status) = &self.cluster_status else { return Delivery::default() };
        let state = self.get_state();
        let is_optional = |(digest, signed): &(ChangeDigest, &SignedChange)| {
            own_digest.is_some_and(|own| own != *digest)
                && !signed.parse_body().is_ok_and(|change| change.is_restriction())
        };
        let optional: BTreeSet<_> = state
            .list_uncommitted_changes()
            .filter(is_optional)
            .map(|(digest, _)| digest)
            .collect();
        let submit_missing = async |(node_id, status): (&NodeId, &NodeStatus)| {
            let is_current = status.stored_state_digest == self.initial_state.get_digest();
            let is_missing = |digest: &ChangeDigest| {
                !is_current || self.initial_state.get_portable_change(digest).is_none()
            };
            let result = self.client.upload_state(*node_id, &status.log_heads, is_missing).await;
            if find_refusal(&result).is_none() || optional.is_empty() {
                return result;
            }
            let is_required =
                |digest: &ChangeDigest| is_missing(digest) && !optional.contains(digest);
            self.client.upload_state(*node_id, &status.log_heads, is_required).await
        };
        let mut delivery =
            Delivery { not_stored: cluster_status.errors.clone(), ..Delivery::default() };
        let results = join_all(cluster_status.statuses.iter().map(submit_missing)).await;
        for (node_id, result) in cluster_status.statuses.keys().zip(results) {
            delivery.refusals.extend(find_refusal(&result).map(|reason| (*node_id, reason)));
            match result {
                Ok(()) => delivery.stored.push(*node_id),
                Err(error) => drop(delivery.not_stored.insert(*node_id, error.to_string())),
            }
        }
        // A removed node learns of its removal from its former peers.
        delivery.not_stored.retain(|node_id, _| get_live_node(&state, *node_id).is_ok());
        delivery
    }

    /// Says how to commit a `delivery` that lacks its commit.
    pub(super) fn report_missing_commit(&self, delivery: &Delivery) {
        if !delivery.is_committed && !delivery.stored.is_empty() && !self.precedes_log() {
            self.report_note(
                "Not committed yet; `keymend cluster sync --operator-key FILE` commits it.",
            );
        }
    }
}

/// Returns the node's message, if it would refuse the same upload again.
fn find_refusal(result: &keymend_client::Result<()>) -> Option<String> {
    match result {
        Err(keymend_client::Error::Refused(error)) if !error.code.is_retryable() => {
            Some(error.message.clone())
        }
        _ => None,
    }
}

/// Which nodes have stored the cluster state durably.
#[derive(Debug, Default, Serialize)]
pub struct Delivery {
    /// The nodes that confirmed it, in ascending order.
    pub stored: Vec<NodeId>,
    /// The error of each other node.
    pub not_stored: BTreeMap<NodeId, String>,
    /// T11: whether the log has the change, or after a synchronization every change.
    pub is_committed: bool,
    /// The message of each node that has refused a change.
    #[serde(skip)]
    refusals: BTreeMap<NodeId, String>,
    /// Present if the change is restrictive, and a node lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) exposure: Option<Exposure>,
}

impl Delivery {
    /// Fails if a node lacks the state and meets `is_required`.
    pub(super) fn check_nodes(&self, is_required: impl Fn(&NodeId) -> bool) -> Result<()> {
        let missing: Vec<_> =
            self.not_stored.keys().filter(|node_id| is_required(node_id)).collect();
        let refusing: Vec<_> =
            missing.iter().filter(|node_id| self.refusals.contains_key(node_id)).collect();
        let remedy = match refusing.first() {
            None => "they receive it from their peers when they return, and `keymend cluster sync` checks again".into(),
            Some(node_id) => format!(
                "nodes {} refuse a change of the cluster file ({:?}). If it lacks only its commit, run \
                 `keymend cluster sync --operator-key FILE`, or without a quorum of nodes first copy \
                 the cluster file to their `cluster_file`. Otherwise start no node with this file, and \
                 replace it with a copy that lacks that change",
                format_list(&refusing),
                self.refusals[node_id]
            ),
        };
        let message =
            format!("nodes {} have not stored the cluster state; {remedy}", format_list(&missing));
        ensure!(missing.is_empty(), Error::Incomplete(message));
        Ok(())
    }

    /// Fails if a node has refused the state, and none has stored it.
    pub(super) fn check_acceptance(&self) -> Result<(), Refusal> {
        match self.refusals.first_key_value().filter(|_| self.stored.is_empty()) {
            Some((node_id, reason)) => {
                Err(Refusal::RefusedByNodes { node_id: *node_id, reason: reason.clone() })
            }
            None => Ok(()),
        }
    }
}

impl fmt::Display for Delivery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.stored.len(), self.not_stored.len()) {
            (0, 0) => write!(formatter, "Saved in the cluster file; no node was contacted."),
            (count, 0) => write!(formatter, "Stored by all {count} nodes."),
            (count, _) => write!(
                formatter,
                "Stored by {count} nodes. Node IDs that have not stored it: {}.",
                format_list(self.not_stored.keys())
            ),
        }?;
        if self.exposure.is_some() && self.not_stored.is_empty() {
            write!(formatter, " The fenced processes may lack it.")?;
        }
        self.exposure.iter().try_for_each(|exposure| write!(formatter, "\n{exposure}"))
    }
}
