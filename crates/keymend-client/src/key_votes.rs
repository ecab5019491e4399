//! S7: no certificate covers a key's status, so each result needs the answers of 3 nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keymend_crypto::THRESHOLD;
use keymend_types::NodeId;
use keymend_types::api::{ErrorCode, Item, RequestError};
use keymend_types::cluster::{ClusterState, SignedChange, count_placeable};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::extract_key;
use crate::endpoint::Endpoint;
use crate::{Client, EffectiveStatus, Key, Result};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// For each node that has been asked for its state, the next one is asked this much later.
const HEDGE_DELAY: Duration = Duration::from_millis(50);

impl Client {
    /// Executes creations or refreshes. One node answers each, so the operators' statuses come
    /// from the cluster states of 3 nodes, which need no permission.
    pub(crate) async fn execute_dealings(
        &self,
        items: Vec<Item>,
        deadline: Instant,
    ) -> Vec<Result<Key>> {
        let mut sync = JoinSet::new();
        sync.spawn(timeout_at(deadline, self.clone().merge_independent_states()));
        let results = self.pin_layout().execute_items(items, deadline).await;
        let omissions = match results.iter().any(Result::is_ok) {
            true => sync.join_next().await.and_then(|joined| joined.ok()?.ok()),
            false => None,
        };
        let (is_synced, mut state) = (omissions.is_some(), self.get_cluster_state());
        // T6: as in a read, one node suffices for a restriction.
        if let Some(changes) = omissions.filter(|changes| !changes.is_empty()) {
            Arc::make_mut(&mut state).add_omissions(&changes);
        }
        let resolve_status = |key: Key| {
            is_synced.then(|| key.resolve_status(&state)).ok_or_else(|| {
                let key_id = key.record.key_id;
                let message =
                    format!("fewer than {THRESHOLD} nodes confirm the status of key_id {key_id}");
                self.describe_timeout(Some(
                    RequestError::new(ErrorCode::Unavailable, message).into(),
                ))
            })
        };
        results.into_iter().map(|result| extract_key(result).and_then(resolve_status)).collect()
    }

    /// Like [`Self::sync_cluster_state`], but fails unless 3 nodes answer, at most 2 of them in a zone.
    pub async fn confirm_cluster_state(&self) -> Result<Arc<ClusterState>> {
        self.apply_timeout(async { Ok(self.clone().merge_independent_states().await) }).await?;
        Ok(self.get_cluster_state())
    }

    /// Returns once it has merged the states of 3 nodes that could hold a key together, with
    /// the changes that a rotation has omitted on them.
    async fn merge_independent_states(self) -> Vec<SignedChange> {
        let (client, cluster) = (&self, &self.shared.cluster);
        let merge_state = |endpoint: Arc<Endpoint>| async move {
            while cluster.sync_with(&endpoint).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
            while cluster.get_state().get_operator_chain().len() > 1 {
                match client.fetch_omitted_changes(endpoint.node_id).await {
                    Ok(changes) => return (endpoint.node_id, changes),
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
            (endpoint.node_id, Vec::new())
        };
        let (mut requested, mut merged, mut omissions) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut syncs = FuturesUnordered::new();
        while count_independent(&cluster.get_state(), merged.iter().copied()) < THRESHOLD {
            // Each answer and each delay adds one node, so silent nodes block nothing.
            for endpoint in cluster.get_view().shuffle_endpoints() {
                if requested.insert(endpoint.node_id) {
                    syncs.push(merge_state(endpoint));
                    if requested.len() >= THRESHOLD {
                        break;
                    }
                }
            }
            let hedge_delay = HEDGE_DELAY * requested.len().max(1) as u32;
            tokio::select! {
                biased;
                Some((node_id, changes)) = syncs.next() => {
                    merged.push(node_id);
                    omissions.extend(changes);
                }
                () = sleep(hedge_delay) => {}
            }
        }
        omissions
    }
}

/// The latest verified answer of each node to one read.
#[derive(Default)]
pub(crate) struct KeyVotes(BTreeMap<NodeId, Key>);

impl KeyVotes {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records `key` from `node_id`. Returns the result once 3 nodes agree on the key ID and on
    /// whether the key is lost, and otherwise how many further nodes must agree.
    ///
    /// T6: one of them suffices for a restriction, which the others can lack.
    pub(crate) fn add_vote(
        &mut self,
        state: &ClusterState,
        node_id: NodeId,
        key: Key,
    ) -> Result<Key, usize> {
        let get_claim = |key: &Key| (key.record.key_id, key.is_unrecoverable());
        let claim = get_claim(&key);
        // A removed holder cannot answer, and has lost its share.
        let placement = state.get_newest_layout().filter(|_| key.is_unrecoverable());
        let holders = placement.map(|layout| layout.select_holders(key.record.key_id.get_seed()));
        let removed = holders.into_iter().flatten().filter(|holder| state.is_removed(*holder));
        self.0.insert(node_id, key);
        let agreeing = self.0.iter().filter(|(_, key)| get_claim(key) == claim);
        let voters: BTreeSet<_> =
            agreeing.clone().map(|(voter, _)| *voter).chain(removed).collect();
        let agreeing_count = count_independent(state, voters.into_iter());
        let result = agreeing.map(|(_, key)| key.resolve_status(state)).max_by_key(|key| {
            (key.status != EffectiveStatus::Enabled, key.record.layout, key.record.number)
        });
        let missing_count = THRESHOLD.saturating_sub(agreeing_count);
        result.filter(|_| missing_count == 0).ok_or(missing_count)
    }
}

/// Counts those of `node_ids` that could hold a key together. One zone can be outdated or corrupt.
pub(crate) fn count_independent(
    state: &ClusterState,
    node_ids: impl Iterator<Item = NodeId>,
) -> usize {
    let nodes = node_ids.filter_map(|node_id| state.get_nodes().get(&node_id));
    count_placeable(nodes.map(|node| node.zone.as_str()))
}
