//! S7: no certificate covers a key's status, so a read needs the answers of 3 nodes.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::THRESHOLD;
use keymend_types::NodeId;
use keymend_types::cluster::{ClusterState, count_placeable};

use crate::{EffectiveStatus, Key};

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
