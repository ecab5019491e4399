//! The triples that a node owns: which of them need a seed, and what each subscriber lacks.
//!
//! Every change has a generation, and a subscriber gets the changes after its cursor in one update.
//! A seed's ID is announced only once all three members have acknowledged the seed. So no
//! coordinator proposes a seed that is still in transit, and a replacement causes no refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::ecdsa::five_holder::{SeedId, TripleSeed};
use rand::CryptoRng;

use super::{DeliveredSeed, MemberPair, SeedCursor, SeedUpdate, compute_seed_id};
use crate::{BootId, Instant, NodeId};

/// The sending side of the distribution. The owner is one of its own subscribers.
#[derive(Default)]
pub(super) struct SeedPublisher {
    generation: u64,
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// The seeds that a member has yet to acknowledge, with their generations.
    pending: BTreeMap<MemberPair, (u64, NewSeed)>,
    /// The announced and the withdrawn IDs, with their generations.
    announced: BTreeMap<MemberPair, (u64, Option<SeedId>)>,
    /// The announced seeds for which a member has requested a replacement.
    retired: BTreeMap<MemberPair, SeedId>,
}

/// One subscription of one process. S8: a seed goes only to the three for which it was sampled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Member {
    node_id: NodeId,
    boot_id: BootId,
    subscription: u64,
}

struct Subscriber {
    member: Member,
    acknowledged_generation: u64,
    /// Up to this generation, every change for the subscriber is acknowledged or in transit.
    sent_generation: u64,
    is_awaited: bool,
}

/// A seed that this node has sampled.
pub(crate) struct NewSeed {
    /// In ascending order of node ID.
    triple: [Member; 3],
    id: SeedId,
    delivered: DeliveredSeed,
    /// The first commit of a refresh for this triple since the job that sampled the seed started.
    refreshed_at: Option<Instant>,
}

impl NewSeed {
    pub(super) fn generate(triple: [Member; 3], rng: &mut impl CryptoRng) -> Self {
        let [owner, others @ ..] = triple;
        let delivered = DeliveredSeed {
            members: others.map(|member| member.node_id),
            boot_ids: others.map(|member| member.boot_id),
            seed: Arc::new(TripleSeed::generate(rng)),
        };
        let id = compute_seed_id((owner.node_id, owner.boot_id), &delivered);
        Self { triple, id, delivered, refreshed_at: None }
    }
}

impl SeedPublisher {
    /// Records the `cursor` of a process. A new subscription gets new seeds for all its triples.
    pub(super) fn record_cursor(&mut self, node_id: NodeId, boot_id: BootId, cursor: SeedCursor) {
        let member = Member { node_id, boot_id, subscription: cursor.subscription };
        let mut generation = cursor.generation.min(self.generation);
        match self.subscribers.get(&node_id).filter(|known| known.member.boot_id == boot_id) {
            Some(known) if known.member.subscription > member.subscription => return,
            Some(known) if known.member == member => {
                generation = generation.max(known.acknowledged_generation);
            }
            _ => self.remove_subscriber(node_id),
        }
        let subscriber = Subscriber {
            member,
            acknowledged_generation: generation,
            sent_generation: generation,
            is_awaited: false,
        };
        self.subscribers.insert(node_id, subscriber);
    }

    /// Erases the pending seeds, and withdraws the IDs, of the triples that contain `node_id`.
    pub(super) fn remove_subscriber(&mut self, node_id: NodeId) {
        if self.subscribers.remove(&node_id).is_some() {
            self.withdraw_triples(|members| members.contains(&node_id));
        }
    }

    /// Like [`Self::remove_subscriber`], for every node.
    pub(super) fn remove_all_subscribers(&mut self) {
        self.subscribers.clear();
        self.withdraw_triples(|_| true);
    }

    fn withdraw_triples(&mut self, is_withdrawn: impl Fn(&MemberPair) -> bool) {
        self.generation += 1;
        self.pending.retain(|members, _| !is_withdrawn(members));
        for (members, entry) in &mut self.announced {
            if is_withdrawn(members) && entry.1.is_some() {
                *entry = (self.generation, None);
            }
        }
    }

    /// Returns whether `node_id` has yet to subscribe, or to answer an update.
    pub(super) fn needs_cursor(&self, node_id: NodeId) -> bool {
        self.subscribers.get(&node_id).is_none_or(|subscriber| subscriber.is_awaited)
    }

    /// Returns the triples of `owner` and two subscribers in one of `cells`.
    /// Unless `is_renewal`, it omits those that have a seed which is not retired.
    pub(super) fn list_triples(
        &self,
        owner: NodeId,
        cells: &[BTreeSet<NodeId>],
        is_renewal: bool,
    ) -> Vec<[Member; 3]> {
        let find_member = |node_id: &NodeId| Some(self.subscribers.get(node_id)?.member);
        let Some(owner) = find_member(&owner) else { return Vec::new() };
        let mut triples = BTreeMap::new();
        for cell in cells {
            let higher = cell.iter().filter(|node_id| **node_id > owner.node_id);
            let members: Vec<_> = higher.filter_map(find_member).collect();
            for (offset, first) in members.iter().enumerate() {
                for second in &members[offset + 1..] {
                    let pair = [first.node_id, second.node_id];
                    if is_renewal || !self.has_seed(&pair) {
                        triples.insert(pair, [owner, *first, *second]);
                    }
                }
            }
        }
        triples.into_values().collect()
    }

    fn has_seed(&self, members: &MemberPair) -> bool {
        self.find_announced_id(members).is_some_and(|id| self.retired.get(members) != Some(&id))
            || self.pending.contains_key(members)
    }

    fn find_announced_id(&self, members: &MemberPair) -> Option<SeedId> {
        self.announced.get(members)?.1
    }

    /// Makes the triple due for a new seed, unless `seed_id` has been replaced already.
    pub(super) fn retire_seed(&mut self, members: MemberPair, seed_id: SeedId) {
        if self.find_announced_id(&members) == Some(seed_id) {
            self.retired.insert(members, seed_id);
        }
    }

    /// Notes that the pending seed of `members`, if any, precedes a refresh at `time`.
    pub(super) fn record_refresh(&mut self, members: MemberPair, time: Instant) {
        if let Some((_, seed)) = self.pending.get_mut(&members) {
            seed.refreshed_at.get_or_insert(time);
        }
    }

    /// Returns the first time that [`Self::record_refresh`] got for the pending seed of `members`.
    pub(super) fn find_refresh_time(&self, members: MemberPair) -> Option<Instant> {
        self.pending.get(&members)?.1.refreshed_at
    }

    /// Queues `seeds` for their members. It erases those for a subscription that has ended.
    pub(super) fn add_seeds(&mut self, seeds: Vec<NewSeed>) {
        self.generation += 1;
        for mut seed in seeds {
            if have_acknowledged(&self.subscribers, &seed.triple, 0) {
                // The pending seed that this one replaces can still be in transit.
                seed.refreshed_at = self.find_refresh_time(seed.delivered.members);
                self.pending.insert(seed.delivered.members, (self.generation, seed));
            }
        }
    }

    /// Announces the ID of each seed that its members have acknowledged, and drops this copy of it.
    pub(super) fn announce_delivered_seeds(&mut self) {
        let next_generation = self.generation + 1;
        self.pending.retain(|members, (generation, seed)| {
            let is_delivered = have_acknowledged(&self.subscribers, &seed.triple, *generation);
            if is_delivered {
                self.generation = next_generation;
                self.announced.insert(*members, (next_generation, Some(seed.id)));
            }
            !is_delivered
        });
    }

    /// Returns the subscribers that may lack a change, and have answered their last update.
    pub(super) fn list_due_subscribers(&self) -> impl Iterator<Item = NodeId> {
        (self.subscribers.values())
            .filter(|subscriber| {
                !subscriber.is_awaited && subscriber.sent_generation < self.generation
            })
            .map(|subscriber| subscriber.member.node_id)
    }

    /// Counts the entries that [`Self::build_update`] examines.
    pub(super) fn count_entries(&self) -> usize {
        self.pending.len() + self.announced.len()
    }

    /// Returns the changes that the process `boot_id` of `node_id` lacks, if there are any.
    pub(super) fn build_update(&mut self, node_id: NodeId, boot_id: BootId) -> Option<SeedUpdate> {
        let subscriber =
            self.subscribers.get_mut(&node_id).filter(|known| known.member.boot_id == boot_id)?;
        let base = SeedCursor {
            subscription: subscriber.member.subscription,
            generation: subscriber.acknowledged_generation,
        };
        let seeds: Vec<_> = (self.pending.values())
            .filter(|(generation, _)| *generation > base.generation)
            // S8: no other process ever gets a seed.
            .filter(|(_, seed)| seed.triple.contains(&subscriber.member))
            .map(|(_, seed)| seed.delivered.clone())
            .collect();
        let seed_ids: Vec<_> = (self.announced.iter())
            .filter(|(_, (generation, _))| *generation > base.generation)
            .map(|(members, (_, id))| (*members, *id))
            .collect();
        subscriber.sent_generation = self.generation;
        subscriber.is_awaited = !(seeds.is_empty() && seed_ids.is_empty());
        let update = SeedUpdate { base, generation: self.generation, seeds, seed_ids };
        subscriber.is_awaited.then_some(update)
    }
}

/// Returns whether each subscription of `triple` is current and has reached `generation`.
fn have_acknowledged(
    subscribers: &BTreeMap<NodeId, Subscriber>,
    triple: &[Member; 3],
    generation: u64,
) -> bool {
    triple.iter().all(|member| {
        subscribers.get(&member.node_id).is_some_and(|subscriber| {
            subscriber.member == *member && subscriber.acknowledged_generation >= generation
        })
    })
}
