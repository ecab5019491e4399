//! R9: the order in which a pass visits the keys, and how it cuts them into ranges.

use std::collections::VecDeque;

use keymend_crypto::HOLDER_COUNT;

use crate::NodeId;
use crate::repair::KeyRange;

/// The number of 4-byte prefixes of key IDs.
const PREFIX_COUNT: f64 = (1_u64 << u32::BITS) as f64;
/// Until a span has had more keys than this, the helpers' counts dominate its estimated density.
const PRIOR_KEY_COUNT: f64 = 8.0;

/// The keys that a pass has not yet requested.
#[derive(Default)]
pub(super) struct Plan {
    /// Each span but the last has only keys with a holder that cannot help.
    spans: VecDeque<Span>,
}

struct Span {
    keys: KeyRange,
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
        let mut plan = Self { spans: VecDeque::new() };
        plan.prepend_span(KeyRange { first, last: u32::MAX, ..KeyRange::default() });
        plan
    }

    pub(super) fn prepend_span(&mut self, keys: KeyRange) {
        self.spans.push_front(Span { keys, found_key_count: 0.0, found_width: 0.0 });
    }

    pub(super) fn remove_spans_requiring(&mut self, holder: NodeId) {
        self.spans.retain(|span| span.keys.required != Some(holder));
    }

    /// Returns the remaining spans, in the order in which they are requested.
    pub(super) fn list_spans(&self) -> impl Iterator<Item = &KeyRange> {
        self.spans.iter().map(|span| &span.keys)
    }

    /// Moves the keys of the `absent` holders ahead of those that have all 4 helpers.
    pub(super) fn prioritize_holders(&mut self, mut absent: Vec<NodeId>) {
        let Some(last) = self.spans.pop_back_if(|span| span.keys.any_of.is_empty()) else { return };
        absent.retain(|holder| !last.keys.none_of.contains(holder));
        let mut keys = last.keys;
        if !absent.is_empty() {
            self.spans.push_back(Span {
                keys: KeyRange { any_of: absent.clone(), ..keys.clone() },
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
    ) -> Option<(KeyRange, usize)> {
        let span = self.spans.front_mut()?;
        let spacing = PREFIX_COUNT / total_count.max(1) as f64;
        let selectivity = span.keys.required.map_or(1, |_| peer_count.div_ceil(HOLDER_COUNT - 1));
        let span_spacing = (span.found_width + PRIOR_KEY_COUNT * spacing * selectivity as f64)
            / (span.found_key_count + PRIOR_KEY_COUNT);
        // P6: false counts cannot cause more than about 2^16 ranges without keys.
        let max_width = (max_scanned_count as f64 * spacing).max(PREFIX_COUNT.sqrt());
        let width = (key_count as f64 * span_spacing).min(max_width) as u32;
        let last = span.keys.first.saturating_add(width).min(span.keys.last);
        let keys = KeyRange { last, ..span.keys.clone() };
        match last == span.keys.last {
            true => drop(self.spans.pop_front()),
            false => span.keys.first = last + 1,
        }
        let expected_count = (get_width(&keys) / span_spacing).round() as usize;
        Some((keys, expected_count.clamp(1, key_count)))
    }

    /// Records that the range `keys` had `key_count` keys.
    pub(super) fn record_density(&mut self, keys: &KeyRange, key_count: usize) {
        let is_same = |span: &&mut Span| {
            KeyRange { first: keys.first, last: keys.last, ..span.keys.clone() } == *keys
        };
        if let Some(span) = self.spans.iter_mut().find(is_same) {
            span.found_key_count += key_count as f64;
            span.found_width += get_width(keys);
        }
    }
}
