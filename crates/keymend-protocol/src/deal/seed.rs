//! L2: the state by which a holder keeps one seed from yielding two keys.

use std::collections::BTreeSet;

use crate::cluster::Holders;
use crate::{DealingId, NodeId, Seed};

/// One dealer's check that the seed of a creation has no key in an older active layout.
///
/// Every holder there must vote. An honest one may have dropped a creation that all 5 prepared, and
/// any 3 others can still move it into the newest layout.
#[derive(Default)]
pub(super) struct SeedVotes {
    /// The holders that have yet to vote.
    awaited: BTreeSet<NodeId>,
}

impl SeedVotes {
    /// The `recipients` need not vote: each checks the seed before it deals.
    pub(super) fn new(
        earlier_holders: impl Iterator<Item = Holders>,
        recipients: &Holders,
    ) -> Self {
        let awaited = earlier_holders.flatten().filter(|holder| !recipients.contains(holder));
        Self { awaited: awaited.collect() }
    }

    pub(super) fn list_awaited_voters(&self) -> Vec<NodeId> {
        self.awaited.iter().copied().collect()
    }

    /// Returns whether `voter` was awaited.
    pub(super) fn record_vote(&mut self, voter: NodeId) -> bool {
        self.awaited.remove(&voter)
    }

    pub(super) fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }
}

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
