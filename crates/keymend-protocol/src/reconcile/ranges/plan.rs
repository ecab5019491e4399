//! R9: the order in which a pass visits the keys, and how it cuts them into ranges.

use std::collections::VecDeque;

use keymend_crypto::HOLDER_COUNT;

use crate::NodeId;
use crate::repair::KeyRange;

/// The number of 4-byte prefixes of key IDs.
const PREFIX_COUNT: f64 = (1_u64 << u32::BITS) as f64;
/// Until a span has had more keys than this, the helpers' counts dominate its estimated density.
const PRIOR_KEY_COUNT: f64 = 8.0;
/// P6: a pass repeats the request for a key at most this often, so that it ends and the pulls start.
const MAX_RETRY_COUNT: u8 = 3;

/// Keys, and how many requests for them have been left unanswered.
#[derive(Clone)]
pub(super) struct RangeAttempt {
    pub(super) keys: KeyRange,
    pub(super) retry_count: u8,
}

impl RangeAttempt {
    /// Returns the next attempt, unless this is the last.
    pub(super) fn create_retry(&self) -> Option<Self> {
        (self.retry_count < MAX_RETRY_COUNT)
            .then(|| Self { keys: self.keys.clone(), retry_count: self.retry_count + 1 })
    }

    /// Adds `next`, if it directly follows these keys and differs in nothing else.
    pub(super) fn append_range(&mut self, next: &Self) -> bool {
        let is_adjacent = self.keys.last.checked_add(1) == Some(next.keys.first)
            && self.retry_count == next.retry_count
            && has_same_holders(&self.keys, &next.keys);
        if is_adjacent {
            self.keys.last = next.keys.last;
        }
        is_adjacent
    }
}

fn has_same_holders(left: &KeyRange, right: &KeyRange) -> bool {
    (&left.any_of, &left.none_of, left.required) == (&right.any_of, &right.none_of, right.required)
}

/// The keys that a pass has not yet requested.
#[derive(Default)]
pub(super) struct Plan {
    /// Each span but the last has only keys with a holder that cannot help.
    spans: VecDeque<Span>,
    /// The peers that have no keys at present, or are silent.
    absent: Vec<NodeId>,
}

struct Span {
    keys: KeyRange,
    retry_count: u8,
    /// The verified keys and the prefixes of this span's finished ranges.
    found_key_count: f64,
    found_width: f64,
}

fn get_width(keys: &KeyRange) -> f64 {
    f64::from(keys.last - keys.first) + 1.0
}

impl Plan {
    /// Plans the keys from the prefix `first` on.
    pub(super) fn new(first: u32) -> Self {
        let mut plan = Self::default();
        let keys = KeyRange { first, last: u32::MAX, ..KeyRange::default() };
        plan.prepend_span(RangeAttempt { keys, retry_count: 0 });
        plan
    }

    pub(super) fn prepend_span(&mut self, RangeAttempt { keys, retry_count }: RangeAttempt) {
        self.spans.push_front(Span { keys, retry_count, found_key_count: 0.0, found_width: 0.0 });
    }

    pub(super) fn take_spans_requiring(&mut self, holder: NodeId) -> Vec<RangeAttempt> {
        let (taken, kept): (VecDeque<_>, _) =
            self.spans.drain(..).partition(|span| span.keys.required == Some(holder));
        self.spans = kept;
        let to_attempt = |Span { keys, retry_count, .. }| RangeAttempt { keys, retry_count };
        taken.into_iter().map(to_attempt).collect()
    }

    /// Returns whether the keys of `span` lack a further holder.
    fn is_urgent(&self, span: &Span) -> bool {
        span.keys.any_of.iter().any(|holder| self.absent.contains(holder))
    }

    pub(super) fn has_urgent_span(&self) -> bool {
        self.spans.iter().any(|span| self.is_urgent(span))
    }

    /// Urgent spans go first. The others advance together, so that the pulls can follow them.
    fn find_next_index(&self) -> Option<usize> {
        let get_rank = |span: &Span| (!self.is_urgent(span)).then_some(span.keys.first);
        (0..self.spans.len()).min_by_key(|index| get_rank(&self.spans[*index]))
    }

    /// Returns the span of the next range.
    pub(super) fn find_next_span(&self) -> Option<&KeyRange> {
        Some(&self.spans[self.find_next_index()?].keys)
    }

    /// Returns the remaining spans.
    pub(super) fn list_spans(&self) -> impl Iterator<Item = &KeyRange> {
        self.spans.iter().map(|span| &span.keys)
    }

    /// Moves the keys of the `absent` holders ahead of those that have all 4 helpers, if it
    /// `has_full_sets` of such helpers.
    pub(super) fn prioritize_holders(&mut self, mut absent: Vec<NodeId>, has_full_sets: bool) {
        self.absent.clone_from(&absent);
        let Some(last) =
            self.spans.pop_back_if(|span| has_full_sets && span.keys.any_of.is_empty())
        else {
            return;
        };
        absent.retain(|holder| !last.keys.none_of.contains(holder));
        let mut keys = last.keys;
        if !absent.is_empty() {
            self.spans.push_back(Span {
                keys: KeyRange { any_of: absent.clone(), ..keys.clone() },
                retry_count: last.retry_count,
                found_key_count: 0.0,
                found_width: 0.0,
            });
            keys.none_of.extend(absent);
        }
        self.spans.push_back(Span { keys, ..last });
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
        let span = &mut self.spans[index];
        let spacing = PREFIX_COUNT / total_count.max(1) as f64;
        let selectivity = span.keys.required.map_or(1, |_| peer_count.div_ceil(HOLDER_COUNT - 1));
        let span_spacing = (span.found_width + PRIOR_KEY_COUNT * spacing * selectivity as f64)
            / (span.found_key_count + PRIOR_KEY_COUNT);
        // P6: false counts cannot cause more than about 2^16 ranges without keys.
        let max_width = (max_scanned_count as f64 * spacing).max(PREFIX_COUNT.sqrt());
        let width = (key_count as f64 * span_spacing).min(max_width) as u32;
        let last = span.keys.first.saturating_add(width).min(span.keys.last);
        let (keys, retry_count) = (KeyRange { last, ..span.keys.clone() }, span.retry_count);
        match last == span.keys.last {
            true => drop(self.spans.remove(index)),
            false => span.keys.first = last + 1,
        }
        let expected_count = (get_width(&keys) / span_spacing).round() as usize;
        Some((RangeAttempt { keys, retry_count }, expected_count.clamp(1, key_count)))
    }

    /// Records that the range `keys` had `key_count` keys.
    pub(super) fn record_density(&mut self, keys: &KeyRange, key_count: usize) {
        let is_same = |span: &&mut Span| has_same_holders(&span.keys, keys);
        if let Some(span) = self.spans.iter_mut().find(is_same) {
            span.found_key_count += key_count as f64;
            span.found_width += get_width(keys);
        }
    }
}
