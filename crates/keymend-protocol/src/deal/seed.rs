//! L2: the state by which a holder keeps one seed from yielding two keys.

use std::collections::BTreeSet;

use crate::{DealingId, Seed};

/// Creations by their seed.
#[derive(Default)]
pub(super) struct SeedIndex(BTreeSet<(Seed, DealingId)>);

impl SeedIndex {
    pub(super) fn insert_creation(&mut self, seed: Seed, dealing_id: DealingId) {
        self.0.insert((seed, dealing_id));
    }

    pub(super) fn remove_creation(&mut self, seed: Seed, dealing_id: DealingId) {
        self.0.remove(&(seed, dealing_id));
    }

    pub(super) fn list_creations(&self, seed: Seed) -> impl Iterator<Item = DealingId> {
        let range = (seed, DealingId([0; 32]))..=(seed, DealingId([0xff; 32]));
        self.0.range(range).map(|(_, dealing_id)| *dealing_id)
    }

    pub(super) fn contains_seed(&self, seed: Seed) -> bool {
        self.list_creations(seed).next().is_some()
    }

    pub(super) fn count_creations(&self) -> usize {
        self.0.len()
    }
}
