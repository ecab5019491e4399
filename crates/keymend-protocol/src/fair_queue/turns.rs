//! The order among one client's waiting calls of one kind (S6).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keymend_crypto::identity::Signature;

use crate::{Instant, KeyId, RequestId};

/// The client's signature and, unless the call is a batch, its request ID.
type CallId = (Signature, Option<RequestId>);

/// A key with fewer waiting calls than this keeps its turns for late calls too, unless as many keys
/// wait. Otherwise the fresh calls of one hot key would starve them.
const SHORT_LENGTH: usize = 16;

/// Calls take turns, and each turn serves one item.
///
/// A *fresh* call can still meet the latency target. Fresh calls go first: round-robin over their
/// keys, and oldest first for each key. The others are served youngest first, so under overload the
/// capacity goes to requests that will be on time.
pub(super) struct Turns<T> {
    calls: BTreeMap<CallId, WaitingCall<T>>,
    fresh_calls: BTreeMap<KeyId, VecDeque<CallId>>,
    /// The keys of `fresh_calls`, in serving order.
    key_order: VecDeque<KeyId>,
    late_calls: BTreeSet<(i64, CallId)>,
}

struct WaitingCall<T> {
    items: VecDeque<T>,
    /// When the call arrived, or had its last turn.
    waiting_since: Instant,
    /// The call's age at its arrival, until its first turn.
    prior_age: Duration,
}

impl<T> WaitingCall<T> {
    fn get_start_us(&self) -> i64 {
        self.waiting_since.0 as i64 - self.prior_age.as_micros() as i64
    }
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self {
            calls: BTreeMap::new(),
            fresh_calls: BTreeMap::new(),
            key_order: VecDeque::new(),
            late_calls: BTreeSet::new(),
        }
    }
}

impl<T> Turns<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub(super) fn count_fresh_calls(&self, key_id: &KeyId) -> usize {
        self.fresh_calls.get(key_id).map_or(0, VecDeque::len)
    }

    pub(super) fn list_items(&self) -> impl Iterator<Item = &T> {
        self.calls.values().flat_map(|call| &call.items)
    }

    pub(super) fn push_item(
        &mut self,
        waiting_since: Instant,
        call_id: CallId,
        key_id: KeyId,
        prior_age: Duration,
        item: T,
    ) {
        if let Some(call) = self.calls.get_mut(&call_id) {
            return call.items.push_back(item);
        }
        self.calls.insert(call_id, WaitingCall { items: [item].into(), waiting_since, prior_age });
        self.append_turn(key_id, call_id);
    }

    /// Removes the next item. A call is fresh below `max_fresh_age`.
    pub(super) fn pop_item(
        &mut self,
        now: Instant,
        max_fresh_age: Duration,
        get_key_id: impl Fn(&T) -> KeyId,
    ) -> Option<T> {
        let fresh_call = self.pop_fresh_call(now, max_fresh_age);
        let call_id = fresh_call.or_else(|| Some(self.late_calls.pop_last()?.1))?;
        let call = self.calls.get_mut(&call_id).expect("each turn belongs to a call");
        let item = call.items.pop_front();
        (call.waiting_since, call.prior_age) = (now, Duration::ZERO);
        match call.items.front().map(get_key_id) {
            Some(key_id) => self.append_turn(key_id, call_id),
            None => drop(self.calls.remove(&call_id)),
        }
        item
    }

    /// Removes each call for which `is_expired` holds, given its next item and its wait for a turn.
    pub(super) fn remove_calls(
        &mut self,
        now: Instant,
        is_expired: impl Fn(&T, Duration) -> bool,
    ) -> Vec<T> {
        let expired = self
            .calls
            .extract_if(.., |_, call| is_expired(&call.items[0], now - call.waiting_since));
        let mut call_ids = BTreeSet::new();
        let mut items = Vec::new();
        for (call_id, call) in expired {
            if !self.late_calls.remove(&(call.get_start_us(), call_id)) {
                call_ids.insert(call_id);
            }
            items.extend(call.items);
        }
        if !call_ids.is_empty() {
            self.fresh_calls.retain(|_, turns| {
                turns.retain(|call_id| !call_ids.contains(call_id));
                !turns.is_empty()
            });
            self.key_order.retain(|key_id| self.fresh_calls.contains_key(key_id));
        }
        items
    }

    fn append_turn(&mut self, key_id: KeyId, call_id: CallId) {
        let turns = self.fresh_calls.entry(key_id).or_default();
        if turns.is_empty() {
            self.key_order.push_back(key_id);
        }
        turns.push_back(call_id);
    }

    /// Moves the calls that it passes to `late_calls`.
    fn pop_fresh_call(&mut self, now: Instant, max_fresh_age: Duration) -> Option<CallId> {
        loop {
            let key_id = self.key_order.pop_front()?;
            let turns = self.fresh_calls.get_mut(&key_id).expect("each ordered key has a turn");
            let has_short_round = self.key_order.len() < SHORT_LENGTH;
            let mut fresh_call = None;
            while fresh_call.is_none()
                && let Some(call_id) = turns.pop_front()
            {
                let call = &self.calls[&call_id];
                let age = call.prior_age + (now - call.waiting_since);
                if age < max_fresh_age || (has_short_round && turns.len() < SHORT_LENGTH) {
                    fresh_call = Some(call_id);
                } else {
                    self.late_calls.insert((call.get_start_us(), call_id));
                }
            }
            match turns.is_empty() {
                true => drop(self.fresh_calls.remove(&key_id)),
                false => self.key_order.push_back(key_id),
            }
            if fresh_call.is_some() {
                return fresh_call;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_FRESH_AGE: Duration = Duration::from_millis(100);

    /// Each item is its name, its call, its key and its age in milliseconds.
    fn build_turns(items: &[(char, u8, u8, u64)]) -> Turns<(char, KeyId)> {
        let mut turns = Turns::default();
        for &(name, call, key, age_ms) in items {
            let (key_id, age) = (KeyId([key; 40]), Duration::from_millis(age_ms));
            turns.push_item(Instant(0), (Signature([call; 64]), None), key_id, age, (name, key_id));
        }
        turns
    }

    fn drain_names(mut turns: Turns<(char, KeyId)>) -> String {
        let pop_name = || Some(turns.pop_item(Instant(0), MAX_FRESH_AGE, |item| item.1)?.0);
        std::iter::from_fn(pop_name).collect()
    }

    /// S6
    #[test]
    fn serves_the_oldest_fresh_call_and_then_the_youngest_late_one() {
        let items = [('a', 1, 0, 300), ('b', 2, 0, 100), ('c', 3, 0, 99), ('d', 4, 0, 0)];
        assert_eq!(drain_names(build_turns(&items)), "abcd", "a short queue keeps its order");
        let more = (5..).take(SHORT_LENGTH).map(|call| ('e', call, 0, 0));
        let items: Vec<_> = items.into_iter().chain(more).collect();
        assert_eq!(drain_names(build_turns(&items)), format!("cd{}ba", "e".repeat(SHORT_LENGTH)));
    }

    /// S6
    #[test]
    fn alternates_between_keys_and_between_batches() {
        let items = [('a', 1, 0, 0), ('b', 2, 0, 0), ('c', 3, 0, 0), ('x', 4, 1, 0)];
        assert_eq!(drain_names(build_turns(&items)), "axbc");
        let items = [('a', 1, 0, 0), ('b', 1, 0, 0), ('c', 1, 0, 0), ('x', 2, 0, 0)];
        assert_eq!(drain_names(build_turns(&items)), "axbc");
    }

    #[test]
    fn removes_fresh_and_late_calls() {
        let mut turns =
            build_turns(&[('a', 1, 0, 200), ('b', 2, 0, 0), ('c', 3, 1, 0), ('d', 4, 2, 0)]);
        turns.pop_item(Instant(0), MAX_FRESH_AGE, |item| item.1);
        assert_eq!(turns.remove_calls(Instant(0), |item, _| item.0 != 'd').len(), 2);
        assert_eq!(drain_names(turns), "d");
    }
}
