//! R9: the order in which a pass visits the keys, and how it cuts them into ranges.
//!
//! Each helper scans all its keys between the ends of a range, whichever holders the range selects. So
//! the plan divides the keys by their holders only when it requests them, and never in advance.

use std::collections::BTreeMap;

use keymend_crypto::HOLDER_COUNT;

use crate::repair::KeyRange;
use crate::{Instant, NodeId};

/// The number of 4-byte prefixes of key IDs.
const PREFIX_COUNT: f64 = (1_u64 << u32::BITS) as f64;
/// Until a selection has had more keys than this, the helpers' counts dominate its estimated density.
const PRIOR_KEY_COUNT: f64 = 8.0;
/// P6: a pass repeats the request for a key at most this often, so that it ends and the pulls start.
const MAX_RETRY_COUNT: u8 = 3;

/// Keys, and how many requests for them have been left unanswered.
#[derive(Clone, Default)]
pub(super) struct RangeAttempt {
    pub(super) keys: KeyRange,
    pub(super) retry_count: u8,
    /// Since when these keys have lacked a third helper, if they are or were a gap since the last retry.
    pub(super) gap_opened_at: Option<Instant>,
}

impl RangeAttempt {
    /// Returns the next attempt, unless this is the last.
    pub(super) fn create_retry(&self) -> Option<Self> {
        (self.retry_count < MAX_RETRY_COUNT).then(|| Self {
            keys: self.keys.clone(),
            retry_count: self.retry_count + 1,
            gap_opened_at: None,
        })
    }

    /// Returns the nodes of which each key needs at least one as a helper. Only a gap has any.
    pub(super) fn get_needed_helpers(&self) -> &[NodeId] {
        self.keys.two_of_each.last().map_or(&[], Vec::as_slice)
    }

    /// Adds `next`, if it directly follows these keys and has the same selection and `retry_count`.
    pub(super) fn append_range(&mut self, next: &Self) -> bool {
        let is_adjacent = self.keys.last.checked_add(1) == Some(next.keys.first)
            && self.retry_count == next.retry_count
            && self.gap_opened_at.is_some() == next.gap_opened_at.is_some()
            && get_selection(&self.keys) == get_selection(&next.keys);
        if is_adjacent {
            self.keys.last = next.keys.last;
        }
        is_adjacent
    }

    /// Returns whether no request has selected any of these keys.
    fn is_unrequested(&self) -> bool {
        self.keys.any_of.is_empty() && self.keys.two_of_each.is_empty()
    }
}

/// Returns the conditions of `keys` on the holders, without its ends.
fn get_selection(keys: &KeyRange) -> KeyRange {
    KeyRange { first: 0, last: 0, ..keys.clone() }
}

/// Returns about the part of this node's keys whose holders match `keys`, or more than that.
///
/// A large window requests a whole span before its first range has shown the density.
fn estimate_fraction(keys: &KeyRange, peer_count: usize) -> f64 {
    let (peer_count, other_count) = (peer_count as f64, HOLDER_COUNT as i32 - 1);
    // Whichever node of a set is left out, one of the others holds each key.
    let set_sizes = keys.two_of_each.iter().map(|set| set.len() - 1);
    let min_size = set_sizes.chain(Some(keys.any_of.len()).filter(|size| *size > 0)).min();
    let included = min_size.map_or(1.0, |size| size as f64 * f64::from(other_count) / peer_count);
    // Zones make the holders of a key depend on each other, hence the factor and the minimum.
    let remaining = 2.0 * (1.0 - keys.none_of.len() as f64 / peer_count).powi(other_count);
    included.min(remaining.max(1.0 / peer_count)).min(1.0)
}

fn get_width(keys: &KeyRange) -> f64 {
    f64::from(keys.last - keys.first) + 1.0
}

/// The keys that a pass has yet to request.
#[derive(Default)]
pub(super) struct Plan {
    spans: Vec<RangeAttempt>,
    /// The peers that have no keys at present, or are silent.
    absent: Vec<NodeId>,
    /// Whether some keys have none of the `absent` peers as a holder.
    has_full_sets: bool,
    /// By the result of [`get_selection`].
    densities: BTreeMap<KeyRange, Density>,
}

/// The verified keys and the prefixes of finished ranges.
#[derive(Clone, Copy, Default)]
struct Density {
    key_count: f64,
    width: f64,
}

impl Plan {
    /// Plans the keys from the prefix `first` on.
    pub(super) fn new(first: u32) -> Self {
        let keys = KeyRange { first, last: u32::MAX, ..KeyRange::default() };
        Self { spans: vec![RangeAttempt { keys, ..RangeAttempt::default() }], ..Self::default() }
    }

    pub(super) fn add_span(&mut self, span: RangeAttempt) {
        if !self.spans.iter_mut().any(|other| other.append_range(&span)) {
            self.spans.push(span);
        }
    }

    /// Returns the absent holders whose keys go ahead of the other keys of `span`.
    fn list_prioritized_holders(&self, span: &RangeAttempt) -> impl Iterator<Item = NodeId> {
        let is_divisible = self.has_full_sets && span.is_unrequested();
        let absent = self.absent.iter().copied().filter(move |_| is_divisible);
        absent.filter(|holder| !span.keys.none_of.contains(holder))
    }

    /// Returns whether the keys of the next range of `span` lack a further holder.
    fn is_urgent(&self, span: &RangeAttempt) -> bool {
        let mut selected = span.keys.any_of.iter().chain(span.get_needed_helpers());
        selected.any(|holder| self.absent.contains(holder))
            || self.list_prioritized_holders(span).next().is_some()
    }

    /// Returns whether no helper has a substitute for the keys of `range`.
    pub(super) fn needs_all_helpers(&self, range: &RangeAttempt) -> bool {
        self.is_urgent(range) || !(self.has_full_sets || self.absent.is_empty())
    }

    pub(super) fn has_urgent_span(&self) -> bool {
        self.spans.iter().any(|span| self.is_urgent(span))
    }

    /// Urgent spans go first. The others advance together, so that the pulls can follow them.
    fn find_next_index(&self) -> Option<usize> {
        let get_rank = |span: &RangeAttempt| (!self.is_urgent(span), span.keys.first);
        (0..self.spans.len()).min_by_key(|index| get_rank(&self.spans[*index]))
    }

    /// Returns the span of the next range.
    pub(super) fn find_next_span(&self) -> Option<&RangeAttempt> {
        Some(&self.spans[self.find_next_index()?])
    }

    /// Returns the remaining spans.
    pub(super) fn list_spans(&self) -> impl Iterator<Item = &KeyRange> {
        self.spans.iter().map(|span| &span.keys)
    }

    /// Moves the keys of the `absent` holders ahead of those that have all 4 helpers, if it
    /// `has_full_sets` of such helpers.
    pub(super) fn prioritize_holders(&mut self, absent: Vec<NodeId>, has_full_sets: bool) {
        (self.absent, self.has_full_sets) = (absent, has_full_sets);
    }

    /// Removes the next range. It should have `key_count` keys, and cover at most `max_scanned_count`
    /// of this node's `total_count`. Returns it with its expected number of keys.
    pub(super) fn take_range(
        &mut self,
        key_count: usize,
        max_scanned_count: usize,
        total_count: usize,
        peer_count: usize,
    ) -> Option<(RangeAttempt, usize)> {
        let index = self.find_next_index()?;
        let mut range = self.spans[index].clone();
        // The keys of prioritized holders come first, and show their density while the window grows.
        let fraction = estimate_fraction(&range.keys, peer_count);
        let prioritized: Vec<_> = self.list_prioritized_holders(&range).collect();
        range.keys.any_of.extend(&prioritized);
        let spacing = PREFIX_COUNT / total_count.max(1) as f64;
        let found = self.densities.get(&get_selection(&range.keys)).copied().unwrap_or_default();
        let range_spacing = (found.width + PRIOR_KEY_COUNT * spacing / fraction)
            / (found.key_count + PRIOR_KEY_COUNT);
        // P6: false counts cannot cause more than about 2^16 ranges without keys.
        let max_width = (max_scanned_count as f64 * spacing).max(PREFIX_COUNT.sqrt());
        let width = (key_count as f64 * range_spacing).min(max_width) as u32;
        let last = range.keys.first.saturating_add(width).min(range.keys.last);
        match std::mem::replace(&mut range.keys.last, last) == last {
            true => drop(self.spans.remove(index)),
            false => self.spans[index].keys.first = last + 1,
        }
        if !prioritized.is_empty() {
            let mut remainder = range.clone();
            remainder.keys.none_of.append(&mut remainder.keys.any_of);
            remainder.keys.none_of.sort_unstable();
            self.add_span(remainder);
        }
        let expected_count = (get_width(&range.keys) / range_spacing).round() as usize;
        Some((range, expected_count.clamp(1, key_count)))
    }

    /// Records that the range `keys` had `key_count` keys.
    pub(super) fn record_density(&mut self, keys: &KeyRange, key_count: usize) {
        let density = self.densities.entry(get_selection(keys)).or_default();
        density.key_count += key_count as f64;
        density.width += get_width(keys);
    }
}
