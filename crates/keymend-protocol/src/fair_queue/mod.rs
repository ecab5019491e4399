//! The queue in which the requests of several clients wait for a node's capacity (S6).

mod requests;
mod turns;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::PublicKey;

pub(crate) use self::requests::RequestQueue;
use self::turns::Turns;
use crate::api::{Call, ErrorCode, Operation, Request, RequestError};
use crate::route::Requester;
use crate::{Context, Counter, DropCause, Instant, KeyId};

/// A request in a [`FairQueue`].
pub(crate) trait QueueItem {
    fn get_call(&self) -> (&Call, &Request);

    /// One client's calls take turns by this key.
    fn get_key_id(&self) -> KeyId;

    /// Returns what the request costs in its client's share.
    fn count_slots(&self) -> usize;

    /// Returns whether the request has one turn together with the other items of its batch.
    fn shares_turn(&self) -> bool;
}

pub(crate) fn change_count<K: Copy + Ord>(counts: &mut BTreeMap<K, usize>, key: K, change: isize) {
    let count = counts.entry(key).or_default();
    *count = count.strict_add_signed(change);
    if *count == 0 {
        counts.remove(&key);
    }
}

/// A queue that gives each waiting client the same number of slots over time.
pub(crate) struct FairQueue<T> {
    clients: BTreeMap<PublicKey, ClientQueue<T>>,
    request_count: usize,
    /// The `served_slot_count` that the last client had when its turn began.
    virtual_time: u64,
}

struct ClientQueue<T> {
    /// Single requests, which go first, and batches.
    turns: [Turns<T>; 2],
    /// An idle client earns no credit: it starts at the queue's `virtual_time`.
    served_slot_count: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { clients: BTreeMap::new(), request_count: 0, virtual_time: 0 }
    }
}

impl<T> Default for ClientQueue<T> {
    fn default() -> Self {
        Self { turns: Default::default(), served_slot_count: 0 }
    }
}

impl<T> ClientQueue<T> {
    fn is_waiting(&self) -> bool {
        !self.turns.iter().all(Turns::is_empty)
    }
}

impl<T: QueueItem> FairQueue<T> {
    pub(crate) fn is_empty(&self) -> bool {
        self.request_count == 0
    }

    pub(crate) fn list_requests(&self) -> impl Iterator<Item = &T> {
        self.clients.values().flat_map(|client| &client.turns).flat_map(Turns::list_items)
    }

    /// Returns the single calls of the same client and key that go before `queued`.
    pub(crate) fn count_calls_ahead(&self, queued: &T) -> usize {
        let client = self.clients.get(&queued.get_call().1.authorization.client);
        client.map_or(0, |client| client.turns[0].count_fresh_calls(&queued.get_key_id()))
    }

    pub(crate) fn push_request(&mut self, now: Instant, queued: T) {
        let (call, request) = queued.get_call();
        let (authorization, call) = (request.authorization, *call);
        let client = self.clients.entry(authorization.client).or_default();
        client.served_slot_count = client.served_slot_count.max(self.virtual_time);
        self.request_count += 1;
        let is_batch = call.is_batch(request);
        let call_id =
            (authorization.signature, (!queued.shares_turn()).then_some(request.item.request_id));
        // An item that comes from another queue has just had its batch's turn there.
        let since = if is_batch { now } else { call.received_at };
        let prior_age = call.get_age(call.received_at);
        client.turns[usize::from(is_batch)].push_item(
            since,
            call_id,
            queued.get_key_id(),
            prior_age,
            queued,
        );
    }

    /// Removes the next request of the client that has been served least.
    pub(crate) fn pop_request(&mut self, now: Instant, max_fresh_age: Duration) -> Option<T> {
        let waiting = self.clients.values_mut().filter(|client| client.is_waiting());
        let client = waiting.min_by_key(|client| client.served_slot_count)?;
        let queued = (client.turns.iter_mut())
            .find_map(|turns| turns.pop_item(now, max_fresh_age, T::get_key_id))?;
        self.virtual_time = client.served_slot_count;
        client.served_slot_count += queued.count_slots() as u64;
        self.request_count -= 1;
        Some(queued)
    }

    /// Removes the calls for which `is_expired` holds, given their wait for a turn.
    pub(crate) fn remove_requests(
        &mut self,
        now: Instant,
        is_expired: impl Fn(&T, Duration) -> bool,
    ) -> Vec<T> {
        let turns = self.clients.values_mut().flat_map(|client| &mut client.turns);
        let removed: Vec<_> =
            turns.flat_map(|turns| turns.remove_calls(now, &is_expired)).collect();
        self.request_count -= removed.len();
        self.clients.retain(|_, client| {
            client.is_waiting()
                || (self.request_count > 0 && client.served_slot_count > self.virtual_time)
        });
        removed
    }
}

impl Context {
    /// Refuses a request as `overloaded`. `wait` is the predicted time until it could start, or zero.
    pub(crate) fn drop_request(
        &mut self,
        requester: Requester,
        request: &Request,
        cause: DropCause,
        wait: Duration,
    ) {
        let message = format!("node_id {} is overloaded: {cause}", self.id);
        if matches!(request.item.operation, Operation::Sign(_)) {
            self.add_count(Counter::DroppedRequests(cause), 1);
        }
        if cause != DropCause::Speculative {
            self.log_request(request, &requester.call, || message.clone());
        }
        let error = RequestError::new(ErrorCode::Overloaded, message);
        self.send_response(
            requester,
            Err(if wait.is_zero() { error } else { error.with_retry_after(wait) }),
        );
    }
}
