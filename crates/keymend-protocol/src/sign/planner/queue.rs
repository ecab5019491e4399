//! The requests that wait for a coordinator's capacity, and each client's share of it (S6).

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::PublicKey;

use super::turns::Turns;
use crate::api::Request;
use crate::invariant::{InvariantResult, require_equal};
use crate::route::{Origin, Requester};
use crate::sign::signer::{get_arguments, get_payload_length};
use crate::{Instant, KeyId, Limits, NodeId};

const BYTES_PER_SLOT: usize = 2048;
/// This many steps of a derivation cost a signer about as much as the rest of a signature.
const DERIVATION_STEPS_PER_SLOT: usize = 16;

pub(super) struct QueuedRequest {
    pub(super) requester: Requester,
    pub(super) request: Request,
}

impl QueuedRequest {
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

/// A bounded queue that gives each waiting client the same number of slots over time.
#[derive(Default)]
pub(super) struct FairQueue {
    clients: BTreeMap<PublicKey, ClientQueue>,
    slot_count: usize,
    forwarded_slot_counts: BTreeMap<NodeId, usize>,
    /// The `served_slot_count` that the last client had when its turn began.
    virtual_time: u64,
}

#[derive(Default)]
struct ClientQueue {
    /// Single requests, which go first, and batches.
    turns: [Turns<QueuedRequest>; 2],
    slot_count: usize,
    /// An idle client earns no credit: it starts at the queue's `virtual_time`.
    served_slot_count: u64,
}

impl FairQueue {
    pub(super) fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    /// Queues a request, or returns it if there is no room.
    ///
    /// A client can fill half of what the others have left, so a further client always finds room.
    /// `other_slot_count` is what the protocol's other queue takes of their common limit.
    pub(super) fn push_request(
        &mut self,
        limits: &Limits,
        other_slot_count: usize,
        now: Instant,
        queued: QueuedRequest,
    ) -> Option<QueuedRequest> {
        let authorization = queued.request.authorization;
        let client = self.clients.entry(authorization.client).or_default();
        let forwarded = queued
            .get_forwarder()
            .map(|node_id| self.forwarded_slot_counts.entry(node_id).or_default());
        if client.slot_count + self.slot_count + other_slot_count >= limits.queued_signing_items
            || forwarded.as_ref().is_some_and(|count| **count >= limits.forwarded_slots_per_peer)
        {
            return Some(queued);
        }
        let slot_count = count_queue_slots(&queued.request);
        for count in forwarded.into_iter().chain([&mut client.slot_count, &mut self.slot_count]) {
            *count += slot_count;
        }
        client.served_slot_count = client.served_slot_count.max(self.virtual_time);
        let (key_id, age) = (queued.get_key_id(), queued.requester.call.get_age(now));
        let is_batch = queued.requester.call.is_batch(&queued.request);
        let request_id = (!is_batch).then_some(queued.request.item.request_id);
        let turns = &mut client.turns[usize::from(is_batch)];
        turns.push_item(now, (authorization.signature, request_id), key_id, age, queued);
        None
    }

    /// Removes the next request of the client that has been served least.
    pub(super) fn pop_request(
        &mut self,
        now: Instant,
        max_fresh_age: Duration,
    ) -> Option<QueuedRequest> {
        let waiting = self.clients.values_mut().filter(|client| client.slot_count > 0);
        let client = waiting.min_by_key(|client| client.served_slot_count)?;
        let queued = (client.turns.iter_mut())
            .find_map(|turns| turns.pop_item(now, max_fresh_age, QueuedRequest::get_key_id))?;
        self.virtual_time = client.served_slot_count;
        client.served_slot_count += count_slots(&queued.request) as u64;
        self.release_slots(&queued);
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
        removed.iter().for_each(|queued| self.release_slots(queued));
        self.clients.retain(|_, client| {
            client.slot_count > 0
                || (self.slot_count > 0 && client.served_slot_count > self.virtual_time)
        });
        removed
    }

    fn release_slots(&mut self, queued: &QueuedRequest) {
        let client = self.clients.get_mut(&queued.request.authorization.client);
        let forwarded =
            queued.get_forwarder().and_then(|node_id| self.forwarded_slot_counts.get_mut(&node_id));
        let counts =
            [client.map(|client| &mut client.slot_count), forwarded, Some(&mut self.slot_count)];
        counts.into_iter().flatten().for_each(|count| *count -= count_queue_slots(&queued.request));
    }

    pub(super) fn check_invariants(&self) -> InvariantResult {
        let sum_slots = |is_counted: &dyn Fn(&QueuedRequest) -> bool| -> usize {
            let turns = self.clients.values().flat_map(|client| &client.turns);
            let counted = turns.flat_map(Turns::list_items).filter(|queued| is_counted(queued));
            counted.map(|queued| count_queue_slots(&queued.request)).sum()
        };
        for (node_id, slot_count) in &self.forwarded_slot_counts {
            let expected = sum_slots(&|queued| queued.get_forwarder() == Some(*node_id));
            require_equal("forwarded_slot_counts", *slot_count, expected)?;
        }
        for (key, client) in &self.clients {
            let expected = sum_slots(&|queued| queued.request.authorization.client == *key);
            require_equal("a client's slot_count", client.slot_count, expected)?;
        }
        require_equal("the queue's slot_count", self.slot_count, sum_slots(&|_| true))
    }
}
