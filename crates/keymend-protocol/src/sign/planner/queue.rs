//! The requests that wait for a coordinator's capacity, and each client's share of it (S6).

use std::collections::BTreeMap;

use keymend_crypto::identity::PublicKey;

use super::controller::GroupId;
use crate::api::{Call, Request};
use crate::fair_queue::{QueueItem, change_count};
use crate::route::{Origin, Requester};
use crate::sign::signer::{get_arguments, get_payload_length};
use crate::{KeyId, Limits, NodeId};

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

    fn get_forwarder(&self) -> Option<NodeId> {
        match self.requester.origin {
            Origin::Client(_) => None,
            Origin::Peer { node_id, .. } => Some(node_id),
        }
    }
}

impl QueueItem for QueuedRequest {
    fn get_call(&self) -> (&Call, &Request) {
        (&self.requester.call, &self.request)
    }

    fn get_key_id(&self) -> KeyId {
        *self.request.item.operation.get_key_id().expect("a signing request names a key")
    }

    fn count_slots(&self) -> usize {
        count_slots(&self.request)
    }

    fn shares_turn(&self) -> bool {
        self.is_batch()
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
