//! Queries that span several nodes or several pages.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures_util::future::join_all;
use keymend_client::Client;
use keymend_crypto::THRESHOLD;
use keymend_crypto::identity::PublicKey;
use keymend_types::api::{InspectFilter, KeyReport, MAX_PAGE_SIZE, NodeState, NodeStatus};
use keymend_types::cluster::{
    Admission, ClusterState, Member, NodeRecord, SignedChange, count_placeable,
};
use keymend_types::{ChangeDigest, NodeId};

use crate::session::exclude_changes;
use crate::state_download::StateDownloads;
use crate::text::{format_error, format_list};
use crate::{Error, Result};

/// Bounds the status queries of one call while the cluster state keeps changing.
const MAX_QUERY_COUNT: usize = 3;

/// Bounds a second query, if the link may be too slow for any node to answer the first.
const SLOW_STATUS_TIMEOUT: Duration = Duration::from_secs(12);

/// The error for a cluster file without an address from which to fetch later changes.
pub const NO_NODES_MESSAGE: &str = "the cluster file lists no nodes, like the one that `cluster \
    init` writes; use a copy from after `layout add-nodes`";

/// The status of every node that is not removed.
#[derive(Default)]
pub struct ClusterStatus {
    /// The nodes that answered.
    pub statuses: BTreeMap<NodeId, NodeStatus>,
    /// The error of each other node.
    pub errors: BTreeMap<NodeId, String>,
    /// The changes that the answering nodes have.
    pub downloads: StateDownloads,
}

impl ClusterStatus {
    /// Queries all nodes at once, after merging the states of those that know other changes.
    pub async fn fetch_status(client: &Client) -> Self {
        Self::fetch_selected(client, |_| true).await
    }

    /// Like [`Self::fetch_status`], for the nodes that meet `is_selected`.
    pub async fn fetch_selected(client: &Client, is_selected: impl Fn(NodeId) -> bool) -> Self {
        let (mut downloads, mut query_count) = (StateDownloads::default(), 0);
        loop {
            let digest = client.get_cluster_state().get_digest();
            let cluster_status = Self::query_nodes(client, &is_selected).await;
            downloads.download_missing(client, &cluster_status.statuses).await;
            query_count += 1;
            // A merged change can name other nodes, keys or addresses.
            if client.get_cluster_state().get_digest() == digest || query_count == MAX_QUERY_COUNT {
                return Self { downloads, ..cluster_status };
            }
        }
    }

    /// Returns the number of nodes whose changes are merged, and the number of all nodes.
    pub fn count_merged_states(&self) -> (usize, usize) {
        (self.statuses.len() - self.downloads.errors.len(), self.statuses.len() + self.errors.len())
    }

    /// Returns whether `node_id` has answered, and its changes are merged.
    pub fn is_merged(&self, node_id: NodeId) -> bool {
        self.statuses.contains_key(&node_id) && !self.downloads.errors.contains_key(&node_id)
    }

    /// Returns whether the changes of a majority of the nodes are merged.
    pub fn has_merged_majority(&self) -> bool {
        let (answer_count, node_count) = self.count_merged_states();
        2 * answer_count > node_count
    }

    /// Returns those of `node_ids` that answered with a status that meets `predicate`.
    pub fn select_nodes(
        &self,
        node_ids: &BTreeSet<NodeId>,
        predicate: impl Fn(&NodeStatus) -> bool,
    ) -> BTreeSet<NodeId> {
        let matches = |node_id: &NodeId| self.statuses.get(node_id).is_some_and(&predicate);
        node_ids.iter().copied().filter(matches).collect()
    }

    /// S7: names the nodes whose cluster state is unknown, if they can be 3 holders of a key.
    pub fn describe_unread_nodes(&self, state: &ClusterState) -> Option<String> {
        let is_unread = |member: &&Member| !self.is_merged(member.node_id);
        state.get_active_layouts().flat_map(|layout| &layout.get_layout().cells).find_map(|cell| {
            let members = cell.members.iter().filter(is_unread);
            let node_ids = format_list(members.clone().map(|member| member.node_id));
            (count_placeable(members.map(|member| member.zone.as_str())) >= THRESHOLD)
                .then(|| format!("nodes {node_ids} have not answered, and may have later changes"))
        })
    }

    /// Fails if the merged `state` may lack changes, because of unread nodes or failed downloads.
    pub fn check_state_complete(&self, state: &ClusterState) -> Result<()> {
        match self.describe_unread_nodes(state) {
            Some(message) => Err(Error::Unavailable(message)),
            None => self.downloads.check_complete(),
        }
    }

    /// T8: returns whether the same processes answer as in `earlier`, and none reports a lost share.
    ///
    /// `elapsed_ms` is the time from the start of that query to the end of this one.
    pub(crate) fn has_shares_of(&self, earlier: &Self, elapsed_ms: u64) -> bool {
        // Creations can mask a loss in `keys.held`. Repairs cannot mask one in this sum.
        let count_losses = |NodeStatus { recovery, .. }: &NodeStatus| {
            recovery.repaired + recovery.pending + recovery.blocked + recovery.unrecoverable
        };
        let has_shares = |(old, new): (&NodeStatus, &NodeStatus)| {
            (old.incarnation, old.state, old.is_stopping, old.has_lost_store, &old.faults)
                == (new.incarnation, new.state, new.is_stopping, new.has_lost_store, &new.faults)
                && old.recovery.has_settled_shares == new.recovery.has_settled_shares
                && old.recovery.uptime_ms.max(elapsed_ms) <= new.recovery.uptime_ms
                && (new.recovery.has_settled_shares || count_losses(old) >= count_losses(new))
                && old.recovery.unrecoverable >= new.recovery.unrecoverable
                && old.retained_damage >= new.retained_damage
                && old.keys.held <= new.keys.held
        };
        earlier.statuses.keys().eq(self.statuses.keys())
            && earlier.statuses.values().zip(self.statuses.values()).all(has_shares)
    }

    /// T11: returns the entries that the nodes with the longest log have locked. `state` is merged.
    pub fn list_locked_entries(&self, state: &ClusterState) -> BTreeSet<ChangeDigest> {
        let get_index = |status: &NodeStatus| {
            let heads = status.log_heads.iter().filter_map(|head| state.get_log_entry(head));
            heads.filter_map(|head| Some(head.parse_entry().ok()?.index)).max()
        };
        let newest_index = self.statuses.values().filter_map(get_index).max();
        let newest = self.statuses.values().filter(|status| get_index(status) == newest_index);
        newest.filter_map(|status| status.locked_entry).collect()
    }

    /// T10: returns the changes and entries of the merged `state` that only the cluster file has.
    ///
    /// That includes a change without its commit that 1 or 2 nodes have taken from their own files.
    pub fn list_undelivered_changes(&self, state: &ClusterState) -> BTreeSet<ChangeDigest> {
        let is_current = |status: &&NodeStatus| status.stored_state_digest == state.get_digest();
        if self.statuses.values().filter(is_current).count() >= THRESHOLD.min(self.statuses.len()) {
            return BTreeSet::new();
        }
        let collect_digests = |changes: &[SignedChange]| -> BTreeSet<_> {
            changes.iter().map(SignedChange::compute_digest).collect()
        };
        let mut reported = collect_digests(&self.downloads.changes);
        if self.statuses.len() >= THRESHOLD && !state.get_log_heads().is_empty() {
            let attested = collect_digests(&self.downloads.list_attested_changes(&self.statuses));
            for (digest, signed) in state.list_uncommitted_changes() {
                let is_pending = signed.parse_body().is_ok_and(|change| change.is_pending_kind());
                if !is_pending && !attested.contains(&digest) {
                    reported.remove(&digest);
                }
            }
        }
        let entries = state.list_log_changes().filter(|signed| signed.is_entry());
        let digests = state.get_changes().keys().copied();
        let digests = digests.filter(|digest| *digest != state.get_operator_chain()[0]);
        (digests.chain(entries.map(SignedChange::compute_digest)))
            .filter(|digest| !reported.contains(digest))
            .collect()
    }

    /// Returns the merged `state` as the nodes have it, which is without the changes `undelivered`.
    pub fn build_node_state(
        &self,
        state: &ClusterState,
        undelivered: &BTreeSet<ChangeDigest>,
    ) -> ClusterState {
        if undelivered.is_empty() {
            return state.clone();
        }
        let mut node_state = exclude_changes(state, undelivered);
        // An undelivered rotation can have omitted valid changes, and an entry its parent's certificate.
        node_state.merge_history(&self.downloads.changes, Admission::Pending);
        node_state
    }

    async fn query_nodes(client: &Client, is_selected: impl Fn(NodeId) -> bool) -> Self {
        client.resolve_addresses().await;
        let mut node_ids: Vec<_> =
            get_live_nodes(&client.get_cluster_state()).map(|node| node.node_id).collect();
        node_ids.retain(|node_id| is_selected(*node_id));
        let query_statuses = async |timeout| {
            let client = client.with_timeout(timeout);
            join_all(node_ids.iter().map(|node_id| client.get_node_status(*node_id))).await
        };
        // A status needs no other node, so a live one answers at once.
        let status_timeout = client.get_status_timeout();
        let mut results = query_statuses(status_timeout).await;
        let remaining = client.get_timeout().saturating_sub(status_timeout);
        if remaining > status_timeout && results.iter().all(Result::is_err) {
            results = query_statuses(remaining.min(SLOW_STATUS_TIMEOUT)).await;
        }
        let mut cluster_status = Self::default();
        for (node_id, result) in node_ids.into_iter().zip(results) {
            match result {
                Ok(status) => drop(cluster_status.statuses.insert(node_id, status)),
                Err(error) => drop(cluster_status.errors.insert(node_id, format_error(&error))),
            }
        }
        cluster_status
    }
}

/// What a blank host that awaits its approval claims. Nothing authenticates it.
#[derive(Clone, Copy, Debug)]
pub struct WaitingHost {
    /// The node that it would replace.
    pub node_id: NodeId,
    /// The key of its TLS certificate.
    pub public_key: PublicKey,
}

impl fmt::Display for WaitingHost {
    /// T1: shows only a prefix, so that operators must take the key from the host's console.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (node_id, prefix) = (self.node_id, const_hex::encode(&self.public_key.0[..4]));
        write!(formatter, "waits for approval as node_id {node_id} with the public key {prefix}...")
    }
}

/// Returns the hosts that await their approval at any of the API `addresses`.
pub async fn find_waiting_hosts<'a>(
    client: &Client,
    addresses: impl IntoIterator<Item = &'a str>,
) -> BTreeMap<&'a str, WaitingHost> {
    // A status query has just found these addresses silent.
    let client = client.with_timeout(client.get_status_timeout() * 2 / 3);
    let probe_address = async |address: &'a str| {
        let (public_key, status) = client.probe_address(address).await.ok()?;
        let host = WaitingHost { node_id: status.node_id, public_key };
        (status.state == NodeState::AwaitingApproval).then_some((address, host))
    };
    join_all(addresses.into_iter().map(probe_address)).await.into_iter().flatten().collect()
}

/// Returns the nodes that are not removed.
pub fn get_live_nodes(state: &ClusterState) -> impl Iterator<Item = &NodeRecord> {
    state.get_nodes().values().filter(|node| !node.removed)
}

/// Returns the record of `node_id`, which may be removed.
pub fn get_node(state: &ClusterState, node_id: NodeId) -> Result<&NodeRecord> {
    if state.get_nodes().is_empty() {
        return Err(Error::InvalidInput(NO_NODES_MESSAGE.into()));
    }
    (state.get_nodes().get(&node_id))
        .ok_or_else(|| Error::InvalidInput(format!("node_id {node_id} is not in the cluster")))
}

/// Returns the record of `node_id`, unless the node is unknown or removed.
pub fn get_live_node(state: &ClusterState, node_id: NodeId) -> Result<&NodeRecord> {
    let node = get_node(state, node_id)?;
    if node.removed {
        return Err(Error::InvalidInput(format!("node_id {node_id} was removed from the cluster")));
    }
    Ok(node)
}

/// Returns the nodes that share a cell with any of `node_ids` in an active layout, and those nodes.
pub fn find_cell_members(state: &ClusterState, node_ids: &[NodeId]) -> BTreeSet<NodeId> {
    let cells = state
        .get_active_layouts()
        .flat_map(|layout| node_ids.iter().filter_map(|node_id| layout.find_cell(*node_id)));
    cells.flat_map(|cell| &cell.members).map(|member| member.node_id).collect()
}

/// Returns the state on `node_id` of every key that matches `filter`.
pub async fn inspect_keys(
    client: &Client,
    node_id: NodeId,
    filter: &InspectFilter,
    salt: Option<[u8; 16]>,
) -> Result<Vec<KeyReport>, keymend_client::Error> {
    inspect_selected_keys(client, node_id, filter, salt, |_| true).await
}

/// Like [`inspect_keys`], but keeps only the keys for which `is_selected` holds.
pub async fn inspect_selected_keys(
    client: &Client,
    node_id: NodeId,
    filter: &InspectFilter,
    salt: Option<[u8; 16]>,
    is_selected: impl Fn(&KeyReport) -> bool,
) -> Result<Vec<KeyReport>, keymend_client::Error> {
    client.inspect_all_keys(node_id, filter, MAX_PAGE_SIZE, salt, is_selected).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{build_cluster_status, build_state};

    #[test]
    fn restart_or_masked_loss_outdates_an_inspection() {
        let build_status = |uptime_ms, held, pending| {
            let mut cluster_status = build_cluster_status(&build_state());
            for NodeStatus { recovery, keys, .. } in cluster_status.statuses.values_mut() {
                (recovery.uptime_ms, keys.held, recovery.pending) = (uptime_ms, held, pending);
                recovery.has_settled_shares = false;
            }
            cluster_status
        };
        let earlier = build_status(5_000, 10, 1);
        assert!(build_status(105_000, 12, 1).has_shares_of(&earlier, 100_000));
        assert!(!build_status(50_000, 12, 1).has_shares_of(&earlier, 100_000));
        assert!(!build_status(105_000, 12, 2).has_shares_of(&earlier, 100_000));
    }
}
