//! The cluster state that an archive must have: the nodes', without what only a cluster file has.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keymend_client::Client;
use keymend_types::ChangeDigest;
use keymend_types::cluster::ClusterState;

use crate::approval::copy_genesis;
use crate::cluster_status::ClusterStatus;
use crate::failure::Failure;
use crate::output::format_list;

/// What the reachable nodes have stored.
pub struct NodeState {
    pub state: ClusterState,
    omitted_changes: BTreeSet<ChangeDigest>,
}

impl NodeState {
    /// T10: a change that no node has can still be discarded, whereas an archive keeps it for good.
    pub async fn fetch_state(client: &Client) -> Result<Self> {
        let ClusterStatus { statuses, downloads, .. } = ClusterStatus::fetch_status(client).await;
        ensure!(!statuses.is_empty(), Failure::Unavailable("no node is reachable".into()));
        downloads.check_usable(statuses.len())?;
        let mut state = copy_genesis(&client.get_cluster_state());
        state.merge_changes(&downloads.changes);
        let omitted = statuses.into_values().flat_map(|status| status.omitted_changes);
        Ok(Self { state, omitted_changes: omitted.collect() })
    }

    /// T6: describes the changes whose restrictions only some nodes enforce, if there are any.
    pub fn describe_omissions(&self) -> Option<String> {
        (!self.omitted_changes.is_empty()).then(|| {
            format!(
                "the archive cannot have the restrictions of the omitted changes {}; adopt or lift \
                 them, and export again",
                format_list(&self.omitted_changes)
            )
        })
    }
}
