//! The requests that wait for a coordinator's capacity, and each client's share of it (S6).

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::PublicKey;

use super::controller::GroupId;
use super::turns::Turns;
use crate::api::Request;
use crate::route::{Origin, Requester};
use crate::sign::signer::{get_arguments, get_payload_length};
use crate::{Instant, KeyId, Limits, NodeId};

const BYTES_PER_SLOT: usize = 2048;
/// This many steps of a derivation cost a signer about as much as the rest of a signature.
const DERIVATION_STEPS_PER_SLOT: usize = 16;

pub(super) struct QueuedRequest {
    pub(super) requester: Requester,
    pub(super) request: Request,
    pub(super) group_id: GroupId,
    /// Whether it passes the bulk window.
    pub(super) is_bulk: bool,
}

impl QueuedRequest {
    pub(super) fn is_batch(&self) -> bool {
        self.requester.call.is_batch(&self.request)
    }

    fn get_key_id(&self) -> KeyId {
        *self.request.item.operation.get_key_id().expect("a signing request names a key")
    }

    fn get_forwarder(&self) -> Option<NodeId> {
        match self.requester.origin {
            Origin::Client(_) => None,
            Origin::Peer { node_id, .. } => Some(node_id),
        }
    }
}

/// Returns the room that `request` takes in the queue.
fn count_queue_slots(request: &Request) -> usize {
    1 + get_payload_length(request) / BYTES_PER_SLOT
}

/// Returns what `request` costs, in the window and in its client's share.
pub(super) fn count_slots(request: &Request) -> usize {
    let step_count = get_arguments(request).map_or(0, |arguments| arguments.derivation_path.len());
    count_queue_slots(request) + step_count / DERIVATION_STEPS_PER_SLOT
}

/// The slots that all queues of one protocol hold.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct QueueUsage {
    pub(super) slot_count: usize,
    by_client: BTreeMap<PublicKey, usize>,
    by_forwarder: BTreeMap<NodeId, usize>,
}

impl QueueUsage {
    /// A client can fill half of what the others have left, so a further client always finds room.
    pub(super) fn has_room(&self, limits: &Limits, queued: &QueuedRequest) -> bool {
        let client_count = self.by_client.get(&queued.request.authorization.client);
        let forwarded_count = queued.get_forwarder().and_then(|id| self.by_forwarder.get(&id));
        client_count.unwrap_or(&0) + self.slot_count < limits.queued_signing_items
            && *forwarded_count.unwrap_or(&0) < limits.forwarded_slots_per_peer
    }

    pub(super) fn count_client_slots(&self, client: &PublicKey) -> usize {
        self.by_client.get(client).copied().unwrap_or(0)
    }

    /// Returns the slots of the client that has the most.
    pub(super) fn get_max_client_count(&self) -> usize {
        self.by_client.values().copied().max().unwrap_or(0)
    }

    pub(super) fn add_request(&mut self, queued: &QueuedRequest) {
        self.change_counts(queued, 1);
    }

    pub(super) fn remove_request(&mut self, queued: &QueuedRequest) {
        self.change_counts(queued, -1);
    }

    fn change_counts(&mut self, queued: &QueuedRequest, sign: isize) {
        let change = sign * count_queue_slots(&queued.request).cast_signed();
        self.slot_count = self.slot_count.strict_add_signed(change);
        change_count(&mut self.by_client, queued.request.authorization.client, change);
        if let Some(node_id) = queued.get_forwarder() {
            change_count(&mut self.by_forwarder, node_id, change);
        }
    }
}

pub(super) fn change_count<K: Copy + Ord>(counts: &mut BTreeMap<K, usize>, key: K, change: isize) {
    let count = counts.entry(key).or_default();
    *count = count.strict_add_signed(change);
    if *count == 0 {
        counts.remove(&key);
    }
}

/// A queue that gives each waiting client the same number of slots over time.
#[derive(Default)]
pub(super) struct FairQueue {
    clients: BTreeMap<PublicKey, ClientQueue>,
    request_count: usize,
    /// The `served_slot_count` that the last client had when its turn began.
    virtual_time: u64,
}

#[derive(Default)]
struct ClientQueue {
    /// Single requests, which go first, and batches.
    turns: [Turns<QueuedRequest>; 2],
    /// An idle client earns no credit: it starts at the queue's `virtual_time`.
    served_slot_count: u64,
}

impl ClientQueue {
    fn is_waiting(&self) -> bool {
        !self.turns.iter().all(Turns::is_empty)
    }
}

impl FairQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.request_count == 0
    }

    pub(super) fn list_requests(&self) -> impl Iterator<Item = &QueuedRequest> {
        self.clients.values().flat_map(|client| &client.turns).flat_map(Turns::list_items)
    }

    /// Returns the single calls of the same client and key that go before `queued`.
    pub(super) fn count_calls_ahead(&self, queued: &QueuedRequest) -> usize {
        let client = self.clients.get(&queued.request.authorization.client);
        client.map_or(0, |client| client.turns[0].count_fresh_calls(&queued.get_key_id()))
    }

    pub(super) fn push_request(&mut self, now: Instant, queued: QueuedRequest) {
        let (authorization, call) = (queued.request.authorization, queued.requester.call);
        let client = self.clients.entry(authorization.client).or_default();
        client.served_slot_count = client.served_slot_count.max(self.virtual_time);
        self.request_count += 1;
        let is_batch = queued.is_batch();
        let call_id =
            (authorization.signature, (!is_batch).then_some(queued.request.item.request_id));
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
    pub(super) fn pop_request(
        &mut self,
        now: Instant,
        max_fresh_age: Duration,
    ) -> Option<QueuedRequest> {
        let waiting = self.clients.values_mut().filter(|client| client.is_waiting());
        let client = waiting.min_by_key(|client| client.served_slot_count)?;
        let queued = (client.turns.iter_mut())
            .find_map(|turns| turns.pop_item(now, max_fresh_age, QueuedRequest::get_key_id))?;
        self.virtual_time = client.served_slot_count;
        client.served_slot_count += count_slots(&queued.request) as u64;
        self.request_count -= 1;
        Some(queued)
    }

    /// Removes the calls for which `is_expired` holds, given their wait for a turn.
    pub(super) fn remove_requests(
        &mut self,
        now: Instant,
        is_expired: impl Fn(&QueuedRequest, Duration) -> bool,
    ) -> Vec<QueuedRequest> {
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
