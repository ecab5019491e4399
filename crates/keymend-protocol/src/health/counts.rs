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
use crate::reconcile::Reconciler;
use crate::schedule::{JobResult, Timer};
use crate::{Context, KeyId, NodeId, Priority};

/// Lets the holders that change together share one job.
const REVIEW_DELAY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct HolderCounts {
    current: HolderHistogram,
    /// While a job counts a snapshot: its holder states, and the changes since the snapshot.
    next: Option<HolderHistogram>,
    /// The keys that are not counted, because they are destroyed or have a higher settled version.
    superseded: BTreeMap<KeyId, Holders>,
    is_review_scheduled: bool,
}

#[derive(Clone, Default)]
pub(crate) struct HolderHistogram {
    /// Each state with whether it is this node's. Empty while this node does not serve.
    states: Arc<BTreeMap<NodeId, (HolderState, bool)>>,
    totals: [isize; HOLDER_COUNT + 1],
}

impl HolderHistogram {
    /// Adds `change` to the total of `key_id`, if this node is the one of `holders` that counts it.
    fn count_key(&mut self, key_id: &KeyId, holders: Holders, change: isize) {
        let states = holders.map(|holder| self.states.get(&holder));
        let list_states = |requirement| {
            let states = states.into_iter().flatten();
            states.filter(move |(state, _)| state.meets_requirement(key_id, requirement))
        };
        // The holders agree on announced conditions, but not on the progress of a recovery.
        let counter = list_states(Requirement::Share).find(|(state, _)| state.is_complete);
        let counter = counter.or_else(|| list_states(Requirement::Share).next());
        if counter.is_some_and(|(_, is_own)| *is_own) {
            let holder_count = list_states(Requirement::Signing).count();
            self.totals[holder_count] += change;
        }
    }

    fn count_entries(&self, entries: &EntryMap) -> Self {
        let mut histogram = Self { states: self.states.clone(), ..Self::default() };
        for slot in entries.list_slots(..) {
            if let Some(holders) = slot.get_settled_holders() {
                histogram.count_key(&slot.key_id, holders, 1);
            }
        }
        histogram
    }
}

impl HolderCounts {
    fn count_key(&mut self, key_id: &KeyId, holders: Option<Holders>, change: isize) {
        let Some(holders) = holders else { return };
        for histogram in self.next.iter_mut().chain([&mut self.current]) {
            histogram.count_key(key_id, holders, change);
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

impl Health {
    /// Updates the counts when `entry` replaces the durable entry `previous`.
    pub(crate) fn count_entry_change(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        key_id: KeyId,
        previous: Option<&KeyEntry>,
        entry: &KeyEntry,
    ) {
        self.counts.count_key(&key_id, previous.and_then(get_settled_holders), -1);
        self.counts.count_key(&key_id, get_settled_holders(entry), 1);
        self.update_superseded_key(context, reconciler, key_id);
    }

    /// Leaves `key_id` out of the counts while its settled version is superseded.
    pub(crate) fn update_superseded_key(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        key_id: KeyId,
    ) {
        let is_superseded = reconciler.has_task(&key_id)
            && find_current_record(context, reconciler, &key_id).is_none();
        let holders =
            is_superseded.then(|| get_settled_holders(context.keys.get_entry(&key_id)?)).flatten();
        let counts = &mut self.counts;
        let previous = match holders {
            Some(holders) => counts.superseded.insert(key_id, holders),
            None => counts.superseded.remove(&key_id),
        };
        counts.count_key(&key_id, previous, 1);
        counts.count_key(&key_id, holders, -1);
    }

    /// Counts all keys again soon, if the state of a holder has changed.
    pub(crate) fn review_holder_counts(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.counts.is_review_scheduled, true) {
            context.start_timer(REVIEW_DELAY, Timer::HolderCounts);
        }
    }

    pub(crate) fn start_count(&mut self, context: &mut Context, reconciler: &Reconciler) {
        let cell_peers = context.links.get_cell_peers().iter().copied();
        let node_ids = cell_peers.chain(reconciler.list_other_holders()).chain([context.id]);
        let states: BTreeMap<_, _> = (node_ids.filter(|_| context.condition.is_serving))
            .filter_map(|id| {
                Some((id, (find_holder_state(context, reconciler, id)?, id == context.id)))
            })
            .collect();
        let counts = &mut self.counts;
        counts.is_review_scheduled = false;
        if counts.next.is_some() || states == *counts.current.states {
            return;
        }
        let next = HolderHistogram { states: states.into(), ..HolderHistogram::default() };
        let changes = counts.next.insert(next.clone());
        counts
            .superseded
            .iter()
            .for_each(|(key_id, holders)| changes.count_key(key_id, *holders, -1));
        let entries = context.keys.get_entries().clone();
        context.start_job(Priority::Background, move || {
            JobResult::HolderCounts(next.count_entries(&entries))
        });
    }

    pub(crate) fn finish_count(&mut self, context: &mut Context, mut histogram: HolderHistogram) {
        let changes = self.counts.next.take().unwrap_or_default().totals;
        histogram.totals.iter_mut().zip(changes).for_each(|(total, change)| *total += change);
        self.counts.current = histogram;
        self.review_holder_counts(context);
    }

    pub(crate) fn check_holder_counts(&self, context: &Context) -> InvariantResult {
        let current = &self.counts.current;
        let mut expected = current.count_entries(&EntryMap::default());
        for (key_id, _) in context.keys.get_entries().range(..) {
            if let Some(version) = context.find_settled(key_id)
                && !self.counts.superseded.contains_key(key_id)
            {
                expected.count_key(key_id, version.record.holders, 1);
            }
        }
        require_equal("the holder counts", current.totals, expected.totals)
    }
}
