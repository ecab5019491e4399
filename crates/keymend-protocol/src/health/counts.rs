//! The number of keys by their verified holders. One holder counts each key, so the counts of all
//! nodes add up to the cluster's.
//!
//! A change of an entry updates the counts at once, so a move hands its key from one node's count to
//! another's. When a holder's state changes, background jobs count the affected segments again (R9).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;

use super::Health;
use super::holders::{HolderState, find_current_record, find_holder_state};
use crate::api::Requirement;
use crate::cluster::Holders;
use crate::entry_map::{EntryMap, Slot};
use crate::invariant::{InvariantResult, require_equal};
use crate::key::PackedEntry;
use crate::reconcile::Reconciler;
use crate::schedule::{JobResult, Timer};
use crate::{Context, KeyId, NodeId, Priority};

/// Lets the holders that change together share one job.
const REVIEW_DELAY: Duration = Duration::from_millis(5);
/// The keys are counted in this many segments, by the first byte of their IDs.
const SEGMENT_COUNT: usize = 16;
const BUCKETS_PER_SEGMENT: usize = 256 / SEGMENT_COUNT;
/// A job counts this many keys in the time in which an inventory page examines one.
const COUNTED_KEYS_PER_SCANNED_KEY: usize = 8;

/// Each state with whether it is this node's, by node ID. Empty while this node does not serve.
type HolderStates = Arc<[(NodeId, HolderState, bool)]>;

#[derive(Default)]
pub(super) struct HolderCounts {
    current: [HolderHistogram; SEGMENT_COUNT],
    /// The segments that a job counts in a snapshot: its holder states, and the changes since.
    next: BTreeMap<usize, HolderHistogram>,
    /// Where the search for outdated segments starts, so that none starves.
    next_segment: usize,
    /// The keys that are not counted, because they are destroyed or have a higher settled version.
    superseded: BTreeMap<KeyId, Holders>,
    is_review_scheduled: bool,
}

/// The counts of one segment.
#[derive(Clone, Default)]
pub(crate) struct HolderHistogram {
    states: HolderStates,
    totals: [isize; HOLDER_COUNT + 1],
}

fn find_segment(key_id: &KeyId) -> usize {
    usize::from(key_id.0[0]) / BUCKETS_PER_SEGMENT
}

fn get_segment_buckets(segment: usize) -> RangeInclusive<u8> {
    let first = (segment * BUCKETS_PER_SEGMENT) as u8;
    first..=first + (BUCKETS_PER_SEGMENT - 1) as u8
}

fn list_segment_slots(entries: &EntryMap, segment: usize) -> impl Iterator<Item = &Slot> {
    let (mut first, mut last) = (KeyId::MIN, KeyId([u8::MAX; _]));
    (first.0[0], last.0[0]) = get_segment_buckets(segment).into_inner();
    entries.list_slots(first..=last)
}

impl HolderHistogram {
    /// Adds `change` to the total of `key_id`, if this node is the one of `holders` that counts it.
    fn count_key(&mut self, key_id: &KeyId, holders: Holders, change: isize) {
        let states = holders.map(|holder| {
            let index = self.states.binary_search_by_key(&holder, |(node_id, ..)| *node_id).ok()?;
            let (_, state, is_own) = &self.states[index];
            state.meets_requirement(key_id, Requirement::Share).then_some((state, *is_own))
        });
        let list_states = || states.into_iter().flatten();
        // The holders agree on announced conditions, but not on the progress of a recovery.
        let counter = list_states().find(|(state, _)| state.is_complete);
        if counter.or_else(|| list_states().next()).is_some_and(|(_, is_own)| is_own) {
            self.totals[list_states().filter(|(state, _)| state.can_sign).count()] += change;
        }
    }

    /// Returns whether `states` would give the same counts in `segment`.
    fn is_current(&self, states: &HolderStates, segment: usize) -> bool {
        self.states.len() == states.len()
            && self.states.iter().zip(states.iter()).all(|((old_id, old, _), (new_id, new, _))| {
                old_id == new_id && old.is_equal_within(new, get_segment_buckets(segment))
            })
    }
}

impl HolderCounts {
    fn count_key(&mut self, key_id: &KeyId, holders: Option<Holders>, change: isize) {
        let (Some(holders), segment) = (holders, find_segment(key_id)) else { return };
        for histogram in self.next.get_mut(&segment).into_iter().chain([&mut self.current[segment]])
        {
            histogram.count_key(key_id, holders, change);
        }
    }
}

impl Health {
    /// Returns at index `n` the number of keys with `n` verified holders that this node counts.
    pub(crate) fn get_holder_counts(&self) -> [usize; HOLDER_COUNT + 1] {
        let sum_totals = |index| self.counts.current.iter().map(move |part| part.totals[index]);
        std::array::from_fn(|index: usize| sum_totals(index).sum::<isize>().cast_unsigned())
    }
}

fn get_settled_holders(entry: &PackedEntry) -> Option<Holders> {
    entry.find_settled().map(|version| version.record.holders)
}

impl Health {
    /// Updates the counts when `entry` replaces the durable entry `previous`.
    pub(crate) fn count_entry_change(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        key_id: KeyId,
        previous: Option<&PackedEntry>,
        entry: &PackedEntry,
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
        let holders = is_superseded
            .then(|| get_settled_holders(context.keys.get_entries().get(&key_id)?))
            .flatten();
        let counts = &mut self.counts;
        let previous = match holders {
            Some(holders) => counts.superseded.insert(key_id, holders),
            None => counts.superseded.remove(&key_id),
        };
        counts.count_key(&key_id, previous, 1);
        counts.count_key(&key_id, holders, -1);
    }

    /// Counts the keys again soon where the state of a holder has changed.
    pub(crate) fn update_holder_counts(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.counts.is_review_scheduled, true) {
            context.start_timer(REVIEW_DELAY, Timer::HolderCounts);
        }
    }

    pub(crate) fn start_count(&mut self, context: &mut Context, reconciler: &Reconciler) {
        let counts = &mut self.counts;
        counts.is_review_scheduled = false;
        if !counts.next.is_empty() {
            return;
        }
        let cell_peers = context.links.get_cell_peers().iter().copied();
        let node_ids = cell_peers.chain(reconciler.list_other_holders()).chain([context.id]);
        let node_ids: BTreeSet<_> = node_ids.filter(|_| context.condition.is_serving).collect();
        let states: HolderStates = (node_ids.into_iter())
            .filter_map(|id| {
                Some((id, find_holder_state(context, reconciler, id)?, id == context.id))
            })
            .collect();
        let keys_per_segment = context.keys.count_held().div_ceil(SEGMENT_COUNT).max(1);
        let max_key_count = COUNTED_KEYS_PER_SCANNED_KEY * context.limits.inventory_scanned_keys;
        for segment in (0..SEGMENT_COUNT).cycle().skip(counts.next_segment).take(SEGMENT_COUNT) {
            if counts.current[segment].is_current(&states, segment) {
                // The earlier states would keep their sets of keys in memory.
                counts.current[segment].states = states.clone();
            } else if counts.next.len() * keys_per_segment < max_key_count {
                let histogram = HolderHistogram { states: states.clone(), totals: [0; _] };
                counts.next.insert(segment, histogram);
                counts.next_segment = segment + 1;
            }
        }
        if counts.next.is_empty() {
            return;
        }
        let (mut histograms, entries) = (counts.next.clone(), context.keys.get_entries().clone());
        for (key_id, holders) in &counts.superseded {
            let changes = counts.next.get_mut(&find_segment(key_id));
            changes.into_iter().for_each(|changes| changes.count_key(key_id, *holders, -1));
        }
        context.start_job(Priority::Background, move || {
            for (segment, histogram) in &mut histograms {
                for slot in list_segment_slots(&entries, *segment) {
                    if let Some(holders) = slot.get_settled_holders() {
                        histogram.count_key(&slot.key_id, holders, 1);
                    }
                }
            }
            JobResult::HolderCounts(histograms)
        });
    }

    pub(crate) fn finish_count(
        &mut self,
        context: &mut Context,
        histograms: BTreeMap<usize, HolderHistogram>,
    ) {
        for (segment, mut histogram) in histograms {
            let changes = self.counts.next.remove(&segment).unwrap_or_default().totals;
            histogram.totals.iter_mut().zip(changes).for_each(|(total, change)| *total += change);
            self.counts.current[segment] = histogram;
        }
        self.update_holder_counts(context);
    }

    pub(crate) fn check_holder_counts(&self, context: &Context) -> InvariantResult {
        let current = &self.counts.current;
        let mut expected = current.clone().map(|part| HolderHistogram { totals: [0; _], ..part });
        for (key_id, _) in context.keys.get_entries().range(..) {
            if let Some(version) = context.find_settled(key_id)
                && !self.counts.superseded.contains_key(key_id)
            {
                expected[find_segment(key_id)].count_key(key_id, version.record.holders, 1);
            }
        }
        let totals = current.each_ref().map(|part| part.totals);
        require_equal("the holder counts", totals, expected.map(|part| part.totals))
    }
}
