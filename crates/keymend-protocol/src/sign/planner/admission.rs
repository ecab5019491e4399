//! How a request enters its coordinator: authorization, queueing and refusal under overload (S6).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::derivation::SigningTarget;

use super::queue::BatchQueue;
use super::{Planner, Protocol};
use crate::api::{ErrorCode, Request, RequestError};
use crate::event::Event;
use crate::invariant::{InvariantResult, require_at_most, require_equal};
use crate::key::KeyRecord;
use crate::route::Requester;
use crate::sign::input::SigningResult;
use crate::sign::interface::SIGNING_TIMEOUT;
use crate::sign::signer::{get_payload_length, verify_request};
use crate::{Context, Instant, Limits, NodeId};

/// Requests stay queued while the node's jobs need this much CPU time. It is far below the limit
/// of a signer, so that under overload the attempts in progress finish and new ones wait.
const MAX_COORDINATOR_BACKLOG: Duration = Duration::from_millis(8);

/// Shorter than the silence after which a client hedges, so a lost coordinator is always replaced.
const MAX_COMPETITOR_SILENCE: Duration = Duration::from_millis(25);

const MAX_SCALED_ROUND_TRIP_MS: u128 = 64;
const BYTES_PER_SLOT: usize = 2048;

/// The queue and the concurrency window of one protocol.
#[derive(Default)]
pub(super) struct Lane {
    queue: BatchQueue<QueuedRequest>,
    used_slot_count: usize,
    /// The slots that the queued requests of each forwarding node will need.
    forwarded_slot_counts: BTreeMap<NodeId, usize>,
    /// The median round trip to the cell peers.
    pub(super) round_trip: Duration,
}

impl Lane {
    pub(super) fn count_queued(&self) -> usize {
        self.queue.get_item_count()
    }

    /// Returns the slots to a request that released them. Such requests can exceed the window by
    /// half, or the queue would take every slot before them.
    pub(super) fn reacquire_slots(&mut self, protocol: Protocol, request: &Request) -> bool {
        let is_acquired = self.used_slot_count < protocol.get_slot_count(self.round_trip) * 3 / 2;
        if is_acquired {
            self.used_slot_count += count_slots(request);
        }
        is_acquired
    }

    /// Queues a request, and returns false if there is no room for it.
    fn push_request(
        &mut self,
        limits: &Limits,
        now: Instant,
        requester: Requester,
        request: Request,
    ) -> bool {
        let (batch, slot_count) = (request.authorization.signature, count_slots(&request));
        let forwarder = get_forwarder(requester);
        let forwarded_count =
            forwarder.and_then(|node_id| self.forwarded_slot_counts.get(&node_id));
        let payload_bytes = get_payload_length(&request);
        let is_queued = forwarded_count
            .is_none_or(|count| *count < limits.forwarded_slots_per_peer)
            && self
                .queue
                .push_item(
                    now,
                    batch,
                    QueuedRequest { requester, request },
                    payload_bytes,
                    limits.queued_signing_items,
                )
                .is_ok();
        if is_queued && let Some(node_id) = forwarder {
            *self.forwarded_slot_counts.entry(node_id).or_default() += slot_count;
        }
        is_queued
    }

    fn pop_request(&mut self, now: Instant) -> Option<QueuedRequest> {
        let queued = self.queue.pop_item(now)?;
        if let Some(node_id) = get_forwarder(queued.requester) {
            self.forwarded_slot_counts
                .entry(node_id)
                .and_modify(|count| *count -= count_slots(&queued.request));
        }
        Some(queued)
    }

    pub(super) fn release_slots(&mut self, request: &Request) {
        self.used_slot_count -= count_slots(request);
    }

    /// Checks the counters against the queue and the `coordinated_slot_count` of open requests.
    pub(super) fn check_invariants(
        &self,
        limits: &Limits,
        coordinated_slot_count: usize,
        has_jobs: bool,
    ) -> InvariantResult {
        self.queue.check_invariants(limits.queued_signing_items)?;
        for (node_id, slot_count) in &self.forwarded_slot_counts {
            let forwarded = self
                .queue
                .list_items()
                .filter(|queued| get_forwarder(queued.requester) == Some(*node_id));
            let expected = forwarded.map(|queued| count_slots(&queued.request)).sum();
            require_equal("forwarded_slot_counts", *slot_count, expected)?;
        }
        // A request whose signature a job is verifying has its slots already.
        match has_jobs {
            true => require_at_most(
                "the open requests' slot count",
                coordinated_slot_count,
                self.used_slot_count,
            ),
            false => require_equal("used_slot_count", self.used_slot_count, coordinated_slot_count),
        }
    }
}

fn get_forwarder(requester: Requester) -> Option<NodeId> {
    match requester {
        Requester::Client(_) => None,
        Requester::Peer { node_id, .. } => Some(node_id),
    }
}

/// A long message takes several slots, so that the window bounds the bytes in transit too.
pub(super) fn count_slots(request: &Request) -> usize {
    1 + get_payload_length(request) / BYTES_PER_SLOT
}

/// A request whose client signature a job has checked.
pub(crate) struct VerifiedRequest {
    protocol: Protocol,
    requester: Requester,
    request: Request,
    result: Result<SigningTarget, RequestError>,
}

struct QueuedRequest {
    requester: Requester,
    request: Request,
}

impl Protocol {
    /// Returns the window. A full one fits a link's queue, and an idle signer's limits.
    ///
    /// ECDSA occupies a slot for 2 round trips, so its window grows with them.
    fn get_slot_count(self, round_trip: Duration) -> usize {
        match self {
            Self::Frost => 512,
            Self::Ecdsa => 64 + 2 * round_trip.as_millis().min(MAX_SCALED_ROUND_TRIP_MS) as usize,
        }
    }

    /// Returns the estimated CPU time of the coordinator's jobs for one request.
    fn get_request_cost(self) -> Duration {
        match self {
            Self::Frost => Duration::from_micros(150),
            Self::Ecdsa => Duration::from_micros(400),
        }
    }
}

impl Planner {
    /// Signs as coordinator. The node has a signable version of the key, and has not yet authorized
    /// `request`. Ends with exactly one call of `respond` or `reroute_request`.
    pub(crate) fn coordinate_signature(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: Request,
    ) {
        let Some(record) = self.find_signable_record(context, &request) else {
            return context
                .emit_event(Event::RequestUnserved { requester, request: Box::new(request) });
        };
        let now = context.get_now();
        let lane = &mut self.lanes[Protocol::from(record.descriptor.scheme) as usize];
        if !lane.push_request(&context.limits, now, requester, request) {
            let message = format!(
                "node_id {} is overloaded: {} requests are queued ahead",
                context.id,
                lane.count_queued()
            );
            context.respond(requester, Err(RequestError::new(ErrorCode::Overloaded, message)));
        }
        self.activate_requests(context);
    }

    /// Starts queued requests while there is capacity, and serves the older turn of the two lanes first.
    pub(super) fn activate_requests(&mut self, context: &mut Context) {
        while self.schemes.get_backlog() < MAX_COORDINATOR_BACKLOG
            && self.coordinations.len() < context.limits.coordinated_signatures
        {
            let now = context.get_now();
            let find_turn = |protocol: Protocol| {
                let lane = &self.lanes[protocol as usize];
                let has_slot = lane.used_slot_count < protocol.get_slot_count(lane.round_trip);
                Some((lane.queue.get_waiting_since().filter(|_| has_slot)?, protocol))
            };
            let turns = [Protocol::Frost, Protocol::Ecdsa].into_iter().filter_map(find_turn);
            let Some((_, protocol)) = turns.min_by_key(|(since, _)| *since) else { return };
            let Some(queued) = self.lanes[protocol as usize].pop_request(now) else {
                return;
            };
            self.activate_request(context, protocol, queued);
        }
    }

    /// Authorizes a request after its wait, so that a revocation also stops a queued batch.
    fn activate_request(
        &mut self,
        context: &mut Context,
        protocol: Protocol,
        QueuedRequest { requester, request }: QueuedRequest,
    ) {
        let Some(record) = self.find_signable_record(context, &request) else {
            return context
                .emit_event(Event::RequestUnserved { requester, request: Box::new(request) });
        };
        if let Some(holder) = self.find_competing_coordinator(context, protocol, &record, &request)
        {
            let message = format!(
                "node_id {} is overloaded, and node_id {holder} coordinates this request",
                context.id
            );
            return context
                .respond(requester, Err(RequestError::new(ErrorCode::Overloaded, message)));
        }
        let check = match context.authorize_request(&request, Some(record.descriptor.namespace)) {
            Ok(check) => check,
            Err(error) => return context.refuse_request(requester, &request, error),
        };
        self.lanes[protocol as usize].used_slot_count += count_slots(&request);
        self.hedge_budget.record_request();
        // The whole cost counts from now, or cheap verifications would admit a burst all at once.
        self.schemes.start_signing_job(context, protocol.get_request_cost(), move || {
            let result = verify_request(&check, &request, &record.descriptor);
            SigningResult::Verified(VerifiedRequest { protocol, requester, request, result })
        });
    }

    pub(super) fn finish_verification(&mut self, context: &mut Context, verified: VerifiedRequest) {
        let VerifiedRequest { protocol, requester, request, result } = verified;
        match result {
            Ok(target) => self.start_coordination(context, requester, Arc::new(request), target),
            Err(error) => {
                self.lanes[protocol as usize].release_slots(&request);
                context.refuse_request(requester, &request, error);
            }
        }
    }

    /// S6: under load, returns the live holder that is already coordinating `request`.
    ///
    /// Clients hedge when a hot key is slow, and each hedge would load the same 3 signers again.
    fn find_competing_coordinator(
        &self,
        context: &Context,
        protocol: Protocol,
        record: &KeyRecord,
        request: &Request,
    ) -> Option<NodeId> {
        let (now, lane) = (context.get_now(), &self.lanes[protocol as usize]);
        if lane.used_slot_count < protocol.get_slot_count(lane.round_trip) / 8 {
            return None;
        }
        record.holders.into_iter().find(|holder| {
            let age = self.find_request_age(context, *holder, request.item.request_id);
            let received_at = context.links.get_last_received(*holder);
            age.is_some_and(|age| age < SIGNING_TIMEOUT)
                && received_at.is_some_and(|time| now - time < MAX_COMPETITOR_SILENCE)
        })
    }

    fn find_signable_record(&self, context: &Context, request: &Request) -> Option<Arc<KeyRecord>> {
        context
            .find_signable(request.item.operation.get_key_id()?)
            .map(|version| Arc::clone(&version.record))
    }
}
