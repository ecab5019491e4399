//! The number of keys by their verified holders. One holder counts each key, so the counts of all
//! nodes add up to the cluster's.
//!
//! A change of an entry updates the counts at once, so a move hands its key from one node's count to
//! another's. Only when a holder's state changes does a background job count all keys again (R9).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;

use super::Health;
use super::holders::{HolderState, find_current_record, find_holder_state};
use crate::api::Requirement;
use crate::cluster::Holders;
use crate::entry_map::EntryMap;
use crate::invariant::{InvariantResult, require_equal};
use crate::key::KeyEntry;
use crate::{KeyId, Node, NodeId, Priority};

/// Lets the holders that change together share one job.
const REVIEW_DELAY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct HolderCounts {
    current: Tally,
    /// While a job counts a snapshot: its holder states, and the changes since the snapshot.
    next: Option<Tally>,
    /// The keys that are not counted, because a holder has shown a higher settled version.
    superseded: BTreeMap<KeyId, Holders>,
    is_review_scheduled: bool,
}

#[derive(Clone, Default)]
struct Tally {
    /// Each state with whether it is this node's. Empty while this node does not serve.
    states: Arc<BTreeMap<NodeId, (HolderState, bool)>>,
    totals: [isize; HOLDER_COUNT + 1],
}

impl Tally {
    /// Adds `change` to the total of `key_id`, if this node is the one of `holders` that counts it.
    fn count_key(&mut self, key_id: &KeyId, holders: Holders, change: isize) {
        let states = holders.map(|holder| self.states.get(&holder));
        let list_states = |requirement| {
            states
                .into_iter()
                .flatten()
                .filter(move |(state, _)| state.meets_requirement(key_id, requirement))
        };
        // The holders agree on announced conditions, but not on the progress of a recovery.
        let counter = list_states(Requirement::Share).min_by_key(|(state, _)| !state.is_complete);
        if counter.is_some_and(|(_, is_own)| *is_own) {
            self.totals[list_states(Requirement::Signing).count()] += change;
        }
    }

    fn count_entries(&self, entries: &EntryMap) -> Self {
        let mut tally = Self { states: self.states.clone(), ..Self::default() };
        for slot in entries.list_slots(..) {
            if let Some(holders) = slot.get_settled_holders() {
                tally.count_key(&slot.key_id, holders, 1);
            }
        }
        tally
    }
}

impl HolderCounts {
    fn count_key(&mut self, key_id: &KeyId, holders: Option<Holders>, change: isize) {
        let Some(holders) = holders else { return };
        for tally in self.next.iter_mut().chain([&mut self.current]) {
            tally.count_key(key_id, holders, change);
        }
    }
}

impl Health {
    /// Returns at index `n` the number of keys with `n` verified holders that this node counts.
    pub(crate) fn get_holder_counts(&self) -> [usize; HOLDER_COUNT + 1] {
        self.counts.current.totals.map(isize::cast_unsigned)
    }
}

fn get_settled_holders(entry: &KeyEntry) -> Option<Holders> {
    entry.get_settled().map(|version| version.record.holders)
}

impl Node {
    /// Updates the counts when `entry` replaces the durable entry `previous`.
    pub(crate) fn count_entry_change(
        &mut self,
        key_id: KeyId,
        previous: Option<&KeyEntry>,
        entry: &KeyEntry,
    ) {
        self.health.counts.count_key(&key_id, previous.and_then(get_settled_holders), -1);
        self.health.counts.count_key(&key_id, get_settled_holders(entry), 1);
        self.update_superseded_key(key_id);
    }

    /// Leaves `key_id` out of the counts while its settled version is known to be superseded.
    pub(crate) fn update_superseded_key(&mut self, key_id: KeyId) {
        let is_superseded = self.reconciler.has_task(&key_id)
            && find_current_record(&self.context, &self.reconciler, &key_id).is_none();
        let holders =
            is_superseded.then(|| get_settled_holders(self.keys.get_entry(&key_id)?)).flatten();
        let counts = &mut self.health.counts;
        let previous = match holders {
            Some(holders) => counts.superseded.insert(key_id, holders),
            None => counts.superseded.remove(&key_id),
        };
        counts.count_key(&key_id, previous, 1);
        counts.count_key(&key_id, holders, -1);
    }

    /// Counts all keys again soon, if the state of a holder has changed.
    pub(crate) fn review_holder_counts(&mut self) {
        if !std::mem::replace(&mut self.health.counts.is_review_scheduled, true) {
            self.schedule(REVIEW_DELAY, Self::start_count);
        }
    }

    fn start_count(&mut self) {
        let cell_peers = self.links.get_cell_peers().iter().copied();
        let node_ids = cell_peers.chain(self.reconciler.list_other_holders()).chain([self.id]);
        let states: BTreeMap<_, _> = (node_ids.filter(|_| self.condition.is_serving))
            .filter_map(|id| {
                Some((id, (find_holder_state(&self.context, &self.reconciler, id)?, id == self.id)))
            })
            .collect();
        let counts = &mut self.health.counts;
        counts.is_review_scheduled = false;
        if counts.next.is_some() || states == *counts.current.states {
            return;
        }
        let next = Tally { states: states.into(), ..Tally::default() };
        let changes = counts.next.insert(next.clone());
        counts
            .superseded
            .iter()
            .for_each(|(key_id, holders)| changes.count_key(key_id, *holders, -1));
        let entries = self.keys.get_entries().clone();
        self.compute(
            Priority::Background,
            move || next.count_entries(&entries),
            Self::finish_count,
        );
    }

    fn finish_count(&mut self, mut tally: Tally) {
        let changes = self.health.counts.next.take().unwrap_or_default().totals;
        tally.totals.iter_mut().zip(changes).for_each(|(total, change)| *total += change);
        self.health.counts.current = tally;
        self.review_holder_counts();
    }

    pub(crate) fn check_holder_counts(&self) -> InvariantResult {
        let current = &self.health.counts.current;
        let mut expected = current.count_entries(&EntryMap::default());
        for (key_id, _) in self.keys.get_entries().range(..) {
            if let Some(version) = self.find_settled(key_id)
                && !self.health.counts.superseded.contains_key(key_id)
            {
                expected.count_key(key_id, version.record.holders, 1);
            }
        }
        require_equal("the holder counts", current.totals, expected.totals)
    }
}
