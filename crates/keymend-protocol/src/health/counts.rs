//! The number of keys by their verified holders. One holder counts each key, so the counts of all
//! nodes add up to the cluster's.
//!
//! A key is counted again when its entry changes, so a move hands it from one node's count to
//! another's at once. All keys are counted again, in slices (R9), when a holder's condition changes.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;

use super::{Condition, Health, ShareState};
use crate::api::Requirement;
use crate::{KeyId, Node, NodeId};

const SLICE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct HolderCounts {
    /// The number of verified holders of each key that this node counts.
    by_key: BTreeMap<KeyId, usize>,
    totals: [usize; HOLDER_COUNT + 1],
    /// The responsive nodes' conditions when the latest pass started.
    conditions: Vec<(NodeId, Condition)>,
    is_pass_running: bool,
}

impl HolderCounts {
    fn set_holder_count(&mut self, key_id: KeyId, holder_count: Option<usize>) {
        let previous = match holder_count {
            Some(holder_count) => self.by_key.insert(key_id, holder_count),
            None => self.by_key.remove(&key_id),
        };
        previous.into_iter().for_each(|holder_count| self.totals[holder_count] -= 1);
        holder_count.into_iter().for_each(|holder_count| self.totals[holder_count] += 1);
    }
}

impl Health {
    /// Returns at index `n` the number of keys with `n` verified holders that this node counts.
    pub(crate) fn get_holder_counts(&self) -> [usize; HOLDER_COUNT + 1] {
        self.counts.totals
    }
}

impl Node {
    /// Updates the count of `key_id`.
    pub(crate) fn count_holders(&mut self, key_id: KeyId) {
        // The holders agree on announced conditions, but not on the progress of a recovery.
        let rank = |holder: &NodeId| {
            let is_complete = |condition: &Condition| condition.shares == ShareState::Complete;
            (!self.find_condition(*holder).is_some_and(is_complete), *holder)
        };
        let record = self.find_current_record(&key_id).filter(|record| {
            self.health.announced.is_serving
                && self.list_holders(record, Requirement::Share).min_by_key(rank) == Some(self.id)
        });
        let count = record.map(|record| self.list_holders(record, Requirement::Signing).count());
        self.health.counts.set_holder_count(key_id, count);
    }

    /// Starts a pass over all keys, unless the previous one still holds.
    pub(crate) fn review_holder_counts(&mut self) {
        if self.health.counts.is_pass_running {
            return;
        }
        let node_ids = self.links.get_cell_peers().iter().copied().chain([self.id]);
        let conditions: Vec<_> = node_ids
            .filter_map(|node_id| Some((node_id, self.find_condition(node_id)?.clone())))
            .collect();
        let depends_on_inventories =
            conditions.iter().any(|(_, condition)| condition.shares != ShareState::Complete);
        let counts = &mut self.health.counts;
        if depends_on_inventories || conditions != counts.conditions {
            (counts.conditions, counts.is_pass_running) = (conditions, true);
            self.schedule(SLICE_INTERVAL, |node| node.count_slice(KeyId::MIN));
        }
    }

    fn count_slice(&mut self, start: KeyId) {
        let slice_size = self.limits.swept_keys_per_slice;
        let key_ids = self.keys.get_entries().range(start..).map(|(key_id, _)| *key_id);
        let key_ids: Vec<_> = key_ids.take(slice_size + 1).collect();
        key_ids.iter().take(slice_size).for_each(|key_id| self.count_holders(*key_id));
        match key_ids.get(slice_size) {
            Some(&next) => drop(self.schedule(SLICE_INTERVAL, move |node| node.count_slice(next))),
            None => self.health.counts.is_pass_running = false,
        }
    }
}
