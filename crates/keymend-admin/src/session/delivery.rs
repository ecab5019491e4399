//! The delivery of the merged cluster state to the nodes (T3).

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures_util::future::join_all;
use keymend_client::Client;
use keymend_types::NodeId;
use keymend_types::api::NodeStatus;
use serde::Serialize;

use super::Session;
use super::exposure::Exposure;
use super::withheld::WithheldChanges;
use crate::cluster_status::get_live_node;
use crate::text::format_list;
use crate::{Error, Result};

/// Bounds the wait for a replacement that may not run yet. Its peers deliver the state too.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);

impl Session {
    /// Sends the state to the new incarnations of `node_ids`, which the status query could not accept.
    pub(super) async fn deliver_to_replacements(
        &self,
        node_ids: &[NodeId],
        delivery: &mut Delivery,
    ) {
        let (client, state) = (self.client.with_timeout(REPLACEMENT_TIMEOUT), self.get_state());
        let submit_state = async |node_id: &NodeId| {
            let changes = state.get_changes().values().cloned().collect();
            client.submit_changes_to(*node_id, changes).await.ok().map(|()| *node_id)
        };
        let lacking = node_ids.iter().filter(|node_id| delivery.not_stored.contains_key(node_id));
        for node_id in join_all(lacking.map(submit_state)).await.into_iter().flatten() {
            delivery.not_stored.remove(&node_id);
            delivery.stored.push(node_id);
        }
        delivery.stored.sort_unstable();
        delivery.exposure.take_if(|exposure| exposure.is_empty() && delivery.not_stored.is_empty());
    }

    /// Sends the changes that each reachable node may lack, and reports who has stored them.
    pub async fn deliver_state(&self, withheld: &WithheldChanges) -> Delivery {
        let Some(cluster_status) = &self.cluster_status else { return Delivery::default() };
        // A client sends its whole state to a node that refuses a part of it.
        let client = match withheld.exclude_from(&self.get_state()) {
            Some(state) => Client::new(state, None, self.options.client_options.clone()),
            None => self.client.clone(),
        };
        let state = client.get_cluster_state();
        let submit_missing = async |(node_id, status): (&NodeId, &NodeStatus)| {
            let is_current = status.stored_state_digest == self.initial_state.get_digest();
            let is_missing =
                |digest| !is_current || !self.initial_state.get_changes().contains_key(digest);
            let missing = state.get_changes().iter().filter(|(digest, _)| is_missing(digest));
            client
                .submit_changes_to(*node_id, missing.map(|(_, change)| change.clone()).collect())
                .await
        };
        let mut delivery =
            Delivery { not_stored: cluster_status.errors.clone(), ..Delivery::default() };
        let submissions = cluster_status.statuses.iter().map(submit_missing);
        let results: Vec<_> =
            cluster_status.statuses.keys().zip(join_all(submissions).await).collect();
        let refusal = results.iter().find_map(|(node_id, result)| match result {
            Err(keymend_client::Error::Refused(error)) if !error.code.is_retryable() => {
                Some((node_id, error))
            }
            _ => None,
        });
        if let Some((node_id, error)) = refusal {
            self.report_warning(format_args!(
                "node {node_id} refuses a change of the cluster file: {:?}. If no node \
                 stores it, start no node with this file, and replace the file with a copy that \
                 lacks that change",
                error.message
            ));
        }
        for (node_id, result) in results {
            match result {
                Ok(_) => delivery.stored.push(*node_id),
                Err(error) => drop(delivery.not_stored.insert(*node_id, error.to_string())),
            }
        }
        // A removed node learns of its removal from its former peers.
        delivery.not_stored.retain(|node_id, _| get_live_node(&state, *node_id).is_ok());
        delivery
    }
}

/// Fails if there are `missing` nodes.
pub fn check_delivery<'a>(missing: impl Iterator<Item = &'a NodeId>) -> Result<()> {
    let missing: Vec<_> = missing.collect();
    ensure!(
        missing.is_empty(),
        Error::Incomplete(format!(
            "nodes {} have not stored the cluster state; they receive it from their peers when they \
             return, and `keymend cluster sync` checks again",
            format_list(missing)
        ))
    );
    Ok(())
}

/// Which nodes have stored the cluster state durably.
#[derive(Debug, Default, Serialize)]
pub struct Delivery {
    /// The nodes that confirmed it, in ascending order.
    pub stored: Vec<NodeId>,
    /// The error of each other node.
    pub not_stored: BTreeMap<NodeId, String>,
    /// Present if the change is restrictive, and a node lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) exposure: Option<Exposure>,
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
        self.exposure.iter().try_for_each(|exposure| write!(formatter, "\n{exposure}"))
    }
}
