//! The requests that wait for a coordinator's capacity (S6).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keymend_crypto::identity::Signature;

use crate::Instant;
use crate::invariant::{InvariantResult, require_at_most, require_equal};

/// New batches are refused while a queued batch has waited this long for its turn.
const MAX_TURN_DELAY: Duration = Duration::from_millis(100);
const MAX_PAYLOAD_BYTES: usize = 64 << 20;

/// A bounded queue that serves batches round-robin. A single request is a batch of one item.
///
/// Its length does not indicate overload, since one batch can legitimately add thousands of items.
/// The time that a batch waits for its turn does.
pub(super) struct BatchQueue<T> {
    /// The client's signature identifies a batch. Each item has its payload size.
    batches: BTreeMap<Signature, VecDeque<(T, usize)>>,
    /// The batches in serving order, each with the time at which it began to wait.
    turns: VecDeque<(Signature, Instant)>,
    item_count: usize,
    payload_bytes: usize,
}

impl<T> Default for BatchQueue<T> {
    fn default() -> Self {
        Self { batches: BTreeMap::new(), turns: VecDeque::new(), item_count: 0, payload_bytes: 0 }
    }
}

impl<T> BatchQueue<T> {
    pub(super) fn get_item_count(&self) -> usize {
        self.item_count
    }

    pub(super) fn list_items(&self) -> impl Iterator<Item = &T> {
        self.batches.values().flatten().map(|(item, _)| item)
    }

    pub(super) fn check_invariants(&self, max_item_count: usize) -> InvariantResult {
        let payload_bytes = self.batches.values().flatten().map(|(_, length)| length).sum();
        require_equal("the queue's payload_bytes", self.payload_bytes, payload_bytes)?;
        require_equal("the queue's turn count", self.turns.len(), self.batches.len())?;
        require_equal("the queue's item_count", self.item_count, self.list_items().count())?;
        require_at_most("the queue's item_count", self.item_count, max_item_count)
    }

    /// Returns when the batch whose turn is next began to wait.
    pub(super) fn get_waiting_since(&self) -> Option<Instant> {
        self.turns.front().map(|(_, since)| *since)
    }

    /// Appends `item` to `batch`, or returns it if the queue is overloaded.
    pub(super) fn push_item(
        &mut self,
        now: Instant,
        batch: Signature,
        item: T,
        payload_bytes: usize,
        max_item_count: usize,
    ) -> Result<(), T> {
        let is_new = !self.batches.contains_key(&batch);
        let is_delayed = self.get_waiting_since().is_some_and(|since| now - since > MAX_TURN_DELAY);
        if (is_new && is_delayed)
            || self.item_count >= max_item_count
            || self.payload_bytes + payload_bytes > MAX_PAYLOAD_BYTES
        {
            return Err(item);
        }
        if is_new {
            self.turns.push_back((batch, now));
        }
        self.batches.entry(batch).or_default().push_back((item, payload_bytes));
        self.item_count += 1;
        self.payload_bytes += payload_bytes;
        Ok(())
    }

    /// Removes the first item of the batch whose turn it is.
    pub(super) fn pop_item(&mut self, now: Instant) -> Option<T> {
        let (batch, _) = self.turns.pop_front()?;
        let items = self.batches.get_mut(&batch)?;
        let (item, payload_bytes) = items.pop_front()?;
        if items.is_empty() {
            self.batches.remove(&batch);
        } else {
            self.turns.push_back((batch, now));
        }
        self.item_count -= 1;
        self.payload_bytes -= payload_bytes;
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_ITEM_COUNT: usize = 64;
    const START: Instant = Instant(0);
    const BATCHES: [Signature; 2] = [Signature([1; 64]), Signature([2; 64])];

    #[test]
    fn serves_single_request_between_batch_items() {
        let mut queue = BatchQueue::default();
        for (batch, item) in [(0, 'a'), (0, 'b'), (0, 'c'), (1, 'x')] {
            assert_eq!(queue.push_item(START, BATCHES[batch], item, 0, MAX_ITEM_COUNT), Ok(()));
        }
        assert_eq!(std::iter::from_fn(|| queue.pop_item(START)).collect::<String>(), "axbc");
        assert_eq!(queue.get_item_count(), 0);
    }

    /// S6
    #[test]
    fn refuses_only_new_batches_while_delayed() {
        let mut queue = BatchQueue::default();
        assert_eq!(queue.push_item(START, BATCHES[0], 'a', 0, MAX_ITEM_COUNT), Ok(()));
        let later = START + 2 * MAX_TURN_DELAY;
        assert_eq!(queue.push_item(later, BATCHES[1], 'x', 0, MAX_ITEM_COUNT), Err('x'));
        assert_eq!(queue.push_item(later, BATCHES[0], 'b', 0, MAX_ITEM_COUNT), Ok(()));
        assert_eq!(queue.pop_item(later), Some('a'));
        assert_eq!(queue.push_item(later, BATCHES[1], 'x', 0, MAX_ITEM_COUNT), Ok(()));
    }

    /// S6
    #[test]
    fn bounds_item_count_and_payload_bytes() {
        for (payload_bytes, expected_count) in [(0, MAX_ITEM_COUNT), (MAX_PAYLOAD_BYTES / 8, 8)] {
            let mut queue = BatchQueue::default();
            let accepted = (0..2 * MAX_ITEM_COUNT).filter(|_| {
                queue.push_item(START, BATCHES[0], (), payload_bytes, MAX_ITEM_COUNT).is_ok()
            });
            assert_eq!(accepted.count(), expected_count);
        }
    }
}
