//! What a node has received from each owner: the seeds of its own triples, and the IDs of all.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::ecdsa::five_holder::{SeedId, TripleSeed};

use super::{DeliveredSeed, MemberPair, SeedCursor, SeedUpdate, compute_seed_id};
use crate::{BootId, Instant, NodeId};

/// S6: the triples of one owner. It has at most 1,953 in each of its cells.
const MAX_SEED_ID_COUNT: usize = 8192;
/// A coordinator proposes the previous seed until the ID of its replacement is announced.
const SEEDS_PER_TRIPLE: usize = 2;
/// A retired seed stays for this long, so that a refresh moves no other key to the three-holder protocol.
pub(super) const RETIREMENT_DELAY: Duration = Duration::from_secs(3);

/// The receiving side of the distribution. It includes the seeds that this node owns.
#[derive(Default)]
pub(in crate::sign) struct SeedTable {
    owners: BTreeMap<NodeId, Subscription>,
    subscription_count: u64,
}

/// What one process of an owner has sent.
struct Subscription {
    cursor: SeedCursor,
    /// These are only hints: each holder computes the IDs of its own seeds.
    ///
    /// A lookup in these two maps misses the cache once or twice. No output depends on their order.
    seed_ids: HashMap<MemberPair, SeedId>,
    /// The newest seed of each triple is first.
    seeds: HashMap<MemberPair, [Option<HeldSeed>; SEEDS_PER_TRIPLE]>,
    /// The newest seed of each triple that awaits a replacement. An entry outlasts its seed.
    retired: BTreeMap<MemberPair, SeedId>,
}

struct HeldSeed {
    id: SeedId,
    delivered: DeliveredSeed,
    expires_at: Instant,
}

impl SeedTable {
    /// Returns the cursor for `owner`. If there is none, this starts a new subscription.
    pub(super) fn open_subscription(&mut self, owner: NodeId) -> SeedCursor {
        let subscription = self.owners.entry(owner).or_insert_with(|| {
            self.subscription_count += 1;
            let cursor = SeedCursor { subscription: self.subscription_count, generation: 0 };
            Subscription {
                cursor,
                seed_ids: HashMap::new(),
                seeds: HashMap::new(),
                retired: BTreeMap::new(),
            }
        });
        subscription.cursor
    }

    /// Applies an `update` that arrived on the link with the process `owner`, if it is the next one.
    ///
    /// S8: an honest owner sends a seed under one subscription and one generation. The cursor only
    /// advances, so no duplicate restores a seed that was erased, or postpones its expiry.
    pub(super) fn apply_update(
        &mut self,
        owner: (NodeId, BootId),
        update: SeedUpdate,
        expires_at: Instant,
    ) {
        let Some(subscription) = self.owners.get_mut(&owner.0) else { return };
        if update.base != subscription.cursor {
            return;
        }
        subscription.cursor.generation = update.generation;
        for delivered in update.seeds {
            subscription.retired.remove(&delivered.members);
            let seeds = subscription.seeds.entry(delivered.members).or_default();
            let newest = HeldSeed { id: compute_seed_id(owner, &delivered), delivered, expires_at };
            *seeds = [Some(newest), seeds[0].take().or(seeds[1].take())];
        }
        for (members, seed_id) in update.seed_ids {
            subscription.seed_ids.remove(&members);
            if let Some(seed_id) =
                seed_id.filter(|_| subscription.seed_ids.len() < MAX_SEED_ID_COUNT)
            {
                subscription.seed_ids.insert(members, seed_id);
            }
        }
    }

    /// S8: erases the seeds of `triple` after [`RETIREMENT_DELAY`], with or without a replacement.
    pub(super) fn retire_seeds(&mut self, now: Instant, mut triple: [NodeId; 3]) {
        triple.sort_unstable();
        let [owner, members @ ..] = triple;
        if let Some(subscription) = self.owners.get_mut(&owner)
            && let Some(seeds) = subscription.seeds.get_mut(&members)
        {
            subscription
                .retired
                .extend(seeds.iter().flatten().next().map(|newest| (members, newest.id)));
            seeds
                .iter_mut()
                .flatten()
                .for_each(|held| held.expires_at = held.expires_at.min(now + RETIREMENT_DELAY));
        }
    }

    pub(super) fn list_retired_seeds(&self, owner: NodeId) -> Vec<(MemberPair, SeedId)> {
        let retired =
            self.owners.get(&owner).into_iter().flat_map(|subscription| &subscription.retired);
        retired.map(|(members, seed_id)| (*members, *seed_id)).collect()
    }

    /// Returns the ID that the owner of `triple` has announced.
    pub(in crate::sign) fn find_seed_id(&self, triple: [NodeId; 3]) -> Option<SeedId> {
        let (Subscription { seed_ids, .. }, members) = self.find_subscription(triple)?;
        seed_ids.get(&members).copied()
    }

    /// Returns the seed of `triple` that had the ID `seed_id` for the processes that its owner named.
    pub(in crate::sign) fn find_seed(
        &self,
        triple: [NodeId; 3],
        seed_id: SeedId,
    ) -> Option<&Arc<TripleSeed>> {
        let (subscription, members) = self.find_subscription(triple)?;
        let held =
            subscription.seeds.get(&members)?.iter().flatten().find(|held| held.id == seed_id)?;
        Some(&held.delivered.seed)
    }

    /// S8: only what the member with the lowest node ID has sent counts for a triple.
    fn find_subscription(&self, mut triple: [NodeId; 3]) -> Option<(&Subscription, MemberPair)> {
        triple.sort_unstable();
        let [owner, members @ ..] = triple;
        Some((self.owners.get(&owner)?, members))
    }

    /// Erases all that `node_id` has sent, and the seeds of its processes other than `kept_boot_id`.
    ///
    /// The seeds of a new process can arrive before this node has a link with it.
    pub(super) fn erase_member(&mut self, node_id: NodeId, kept_boot_id: Option<BootId>) {
        self.owners.remove(&node_id);
        self.retain_seeds(|HeldSeed { delivered, .. }| {
            let mut processes = delivered.members.into_iter().zip(delivered.boot_ids);
            processes.all(|(member, boot_id)| member != node_id || Some(boot_id) == kept_boot_id)
        });
    }

    /// S8: erases each seed at its expiry, whether or not a replacement has arrived.
    pub(super) fn erase_expired_seeds(&mut self, now: Instant) {
        self.retain_seeds(|held| now < held.expires_at);
    }

    /// Ends every subscription.
    pub(super) fn erase_all(&mut self) {
        self.owners.clear();
    }

    pub(in crate::sign) fn count_seeds(&self) -> usize {
        self.owners.values().flat_map(|owner| owner.seeds.values()).flatten().flatten().count()
    }

    fn retain_seeds(&mut self, is_retained: impl Fn(&HeldSeed) -> bool) {
        for subscription in self.owners.values_mut() {
            subscription.seeds.retain(|_, seeds| {
                seeds.iter_mut().for_each(|seed| drop(seed.take_if(|held| !is_retained(held))));
                seeds.iter().any(Option::is_some)
            });
        }
    }
}
