//! L2: the state by which a holder keeps one seed from yielding two keys.

use std::collections::BTreeSet;

use keymend_crypto::THRESHOLD;

use crate::cluster::Holders;
use crate::{DealingId, NodeId, Seed};

/// One dealer's check that the seed of a creation has no key in an older active layout.
#[derive(Default)]
pub(super) struct SeedVotes {
    /// The seed's holders in each of those layouts.
    earlier_holders: Vec<Holders>,
    /// Those that have yet to vote.
    awaited: BTreeSet<NodeId>,
}

impl SeedVotes {
    /// The `recipients` need not vote: each checks the seed before it deals.
    pub(super) fn new(earlier_holders: Vec<Holders>, recipients: &Holders) -> Self {
        let holders = earlier_holders.iter().flatten().copied();
        let awaited = holders.filter(|holder| !recipients.contains(holder)).collect();
        Self { earlier_holders, awaited }
    }

    pub(super) fn list_awaited_voters(&self) -> Vec<NodeId> {
        self.awaited.iter().copied().collect()
    }

    /// Returns whether `voter` was awaited.
    pub(super) fn record_vote(&mut self, voter: NodeId) -> bool {
        self.awaited.remove(&voter)
    }

    /// Returns whether 3 holders in each layout have voted, so that one of them is honest.
    pub(super) fn is_complete(&self) -> bool {
        self.earlier_holders.iter().all(|holders| {
            holders.iter().filter(|holder| !self.awaited.contains(holder)).count() >= THRESHOLD
        })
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
