//! Version numbers are times, so tests name a version by its generation: 1 for the creation, 2 for
//! the first resharing, and so on.

use std::collections::{BTreeMap, BTreeSet};

use keymend_protocol::KeyId;
use keymend_protocol::key::KeyEntry;

use super::Cluster;

/// The numbers of the resharings that any node has committed, by key.
#[derive(Default)]
pub(super) struct Generations(BTreeMap<KeyId, BTreeSet<u64>>);

impl Generations {
    pub(super) fn record_entry(&mut self, key_id: KeyId, entry: Option<&KeyEntry>) {
        let committed = entry.into_iter().flat_map(KeyEntry::get_committed);
        for number in committed.map(|held| held.id.number).filter(|number| *number > 1) {
            self.0.entry(key_id).or_default().insert(number);
        }
    }
}

impl Cluster {
    /// Returns 1 plus the count of the numbers below `number` that a node has committed for `key_id`.
    pub fn get_generation(&self, key_id: KeyId, number: u64) -> u64 {
        let numbers = self.generations.0.get(&key_id);
        number.min(2) + numbers.map_or(0, |numbers| numbers.range(..number).count() as u64)
    }
}
