//! How a request enters its coordinator: queueing, refusal under overload, and authorization (S6).

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use keymend_crypto::derivation::SigningTarget;

use super::queue::{FairQueue, QueuedRequest, count_slots};
use super::window::Window;
use super::{Planner, Protocol, QueueId};
use crate::api::{ErrorCode, Request, RequestError};
use crate::cluster::Holders;
use crate::event::Event;
use crate::key::KeyRecord;
use crate::route::Requester;
use crate::sign::input::{SigningResult, SigningTimer};
use crate::sign::signer::{estimate_job_cost, verify_request};
use crate::{Context, Counter, DropCause, Instant, NodeId};

/// A call that has had no turn for this long is refused.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(25);

/// The queue and the window of one [`QueueId`].
pub(super) struct AdmissionQueue {
    pub(super) queue: FairQueue,
    pub(super) window: Window,
}

impl AdmissionQueue {
    pub(super) fn new(protocol: Protocol) -> Self {
        Self { queue: FairQueue::default(), window: Window::new(protocol) }
    }

    fn pop_request(&mut self, context: &Context) -> Option<QueuedRequest> {
        // Half of the time that a session leaves is for the queue, and half for a hedge.
        let target = context.limits.latency_target;
        let max_fresh_age =
            (target.saturating_sub(self.window.session_time) / 2).clamp(target / 10, target / 3);
        self.window
            .has_free_slot()
            .then(|| self.queue.pop_request(context.get_now(), max_fresh_age))?
    }
}

/// A request that has left the queue, and has its slots in the window.
pub(super) struct AdmittedRequest {
    pub(super) requester: Requester,
    pub(super) request: Request,
    pub(super) admitted_at: Instant,
    pub(super) queue_id: QueueId,
    pub(super) holders: Holders,
}

/// The output of the job that checks a client's signature.
pub(crate) struct VerifiedRequest(AdmittedRequest, Result<SigningTarget, RequestError>);

impl Planner {
    /// Signs as coordinator. The node has a signable version of the key, and has not yet authorized
    /// `request`. Ends with exactly one response or [`Event::RequestUnserved`].
    pub(crate) fn coordinate_signature(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: Request,
    ) {
        let Some(record) = find_signable_record(context, &request) else {
            return context
                .emit_event(Event::RequestUnserved { requester, request: Box::new(request) });
        };
        let protocol = Protocol::from(record.descriptor.scheme);
        let queue_id = self.slow_pairs.select_queue(context, protocol, &record.holders);
        let has_capacity = self.has_capacity(context);
        let AdmissionQueue { queue, window } = &mut self.admission_queues[queue_id.get_index()];
        let queued = QueuedRequest { requester, request };
        if has_capacity && window.has_free_slot() && queue.get_slot_count() == 0 {
            self.activate_request(context, queue_id, queued);
        } else if let Err(error) = context.admit_request(&queued.request) {
            // Only an enrolled client has a share of the queue.
            context.refuse_request(requester, &queued.request, error);
        } else if requester.call.hint.is_speculative {
            drop_request(context, queued, DropCause::Speculative);
        } else {
            self.enqueue_request(context, queue_id, queued);
        }
        self.handle_reports(context);
    }

    /// Queues the request of an enrolled client, or refuses it if there is no room.
    pub(super) fn enqueue_request(
        &mut self,
        context: &mut Context,
        queue_id: QueueId,
        queued: QueuedRequest,
    ) {
        let other_id = QueueId { is_slow: !queue_id.is_slow, ..queue_id };
        let other_slot_count = self.admission_queues[other_id.get_index()].queue.get_slot_count();
        let queue = &mut self.admission_queues[queue_id.get_index()].queue;
        if let Some(refused) =
            queue.push_request(&context.limits, other_slot_count, context.get_now(), queued)
        {
            drop_request(context, refused, DropCause::QueueFull);
        } else if !std::mem::replace(&mut self.has_queue_timer, true) {
            context.start_timer(EXPIRY_INTERVAL, SigningTimer::Queue);
        }
    }

    /// Starts queued requests while there is capacity. The queues are served round-robin.
    pub(super) fn activate_requests(&mut self, context: &mut Context) {
        let mut has_activated = true;
        while std::mem::take(&mut has_activated) {
            for queue_id in QueueId::ALL {
                if self.has_capacity(context)
                    && let Some(queued) =
                        self.admission_queues[queue_id.get_index()].pop_request(context)
                {
                    self.activate_request(context, queue_id, queued);
                    has_activated = true;
                }
            }
        }
    }

    /// Refuses the calls that have waited too long, or have no time left for a session.
    pub(super) fn expire_requests(&mut self, context: &mut Context) {
        let now = context.get_now();
        for AdmissionQueue { queue, window } in &mut self.admission_queues {
            let is_late = |queued: &QueuedRequest| {
                now + window.session_time >= queued.requester.call.get_deadline()
            };
            for queued in
                queue.remove_requests(now, |queued, wait| wait >= MAX_QUEUE_WAIT || is_late(queued))
            {
                let cause =
                    if is_late(&queued) { DropCause::Deadline } else { DropCause::QueueTimeout };
                drop_request(context, queued, cause);
            }
        }
        self.has_queue_timer = self.count_queued_slots() > 0;
        if self.has_queue_timer {
            context.start_timer(EXPIRY_INTERVAL, SigningTimer::Queue);
        }
    }

    pub(super) fn count_queued_slots(&self) -> usize {
        self.admission_queues.iter().map(|admission| admission.queue.get_slot_count()).sum()
    }

    fn has_capacity(&self, context: &Context) -> bool {
        self.coordinations.len() < context.limits.coordinated_signatures
    }

    /// Authorizes a request after its wait, so that a revocation also stops a queued batch.
    fn activate_request(
        &mut self,
        context: &mut Context,
        queue_id: QueueId,
        queued: QueuedRequest,
    ) {
        let now = context.get_now();
        if now >= queued.requester.call.get_deadline() {
            return drop_request(context, queued, DropCause::Deadline);
        }
        let QueuedRequest { requester, request } = queued;
        let Some(record) = find_signable_record(context, &request) else {
            return context
                .emit_event(Event::RequestUnserved { requester, request: Box::new(request) });
        };
        // The key's signers can have become slow during the wait.
        let selected_id = self.slow_pairs.select_queue(context, queue_id.protocol, &record.holders);
        if selected_id.is_slow && !queue_id.is_slow {
            return self.enqueue_request(
                context,
                selected_id,
                QueuedRequest { requester, request },
            );
        }
        // A caller without a deadline would rather wait.
        if requester.call.hint.remaining_ms.is_some() && needs_saturated_signer(context, &record) {
            return drop_request(
                context,
                QueuedRequest { requester, request },
                DropCause::SignerOverload,
            );
        }
        let check = match context.authorize_request(&request, Some(record.descriptor.namespace)) {
            Ok(check) => check.for_call(&requester.call),
            Err(error) => return context.refuse_request(requester, &request, error),
        };
        context.add_count(
            Counter::QueueMicroseconds,
            (now - requester.call.received_at).as_micros() as u64,
        );
        self.admission_queues[queue_id.get_index()].window.used_slot_count += count_slots(&request);
        self.budget.record_calls(1);
        self.schemes.start_signing_job(context, estimate_job_cost(&request), move || {
            let result = verify_request(&check, &request, &record.descriptor);
            let admitted = AdmittedRequest {
                requester,
                request,
                admitted_at: now,
                queue_id,
                holders: record.holders,
            };
            SigningResult::Verified(VerifiedRequest(admitted, result))
        });
    }

    pub(super) fn finish_verification(
        &mut self,
        context: &mut Context,
        VerifiedRequest(admitted, result): VerifiedRequest,
    ) {
        match result {
            Ok(target) => self.start_coordination(context, admitted, target),
            Err(error) => {
                self.admission_queues[admitted.queue_id.get_index()].window.used_slot_count -=
                    count_slots(&admitted.request);
                context.refuse_request(admitted.requester, &admitted.request, error);
            }
        }
    }
}

fn drop_request(
    context: &mut Context,
    QueuedRequest { requester, request }: QueuedRequest,
    cause: DropCause,
) {
    let message = format!("node_id {} is overloaded: {cause}", context.id);
    context.add_count(Counter::DroppedRequests(cause), 1);
    if cause != DropCause::Speculative {
        context.log_request(&request, &requester.call, || message.clone());
    }
    context.send_response(requester, Err(RequestError::new(ErrorCode::Overloaded, message)));
}

fn find_signable_record(context: &Context, request: &Request) -> Option<Arc<KeyRecord>> {
    let version = context.find_signable(request.item.operation.get_key_id()?)?;
    Some(Arc::clone(&version.record))
}

/// Returns whether the key of `record` has a quorum only with a saturated holder.
fn needs_saturated_signer(context: &Context, record: &KeyRecord) -> bool {
    let is_saturated = |holder: &&NodeId| {
        let health = context.peer_health.get(holder);
        health.is_some_and(|health| {
            health.is_saturated(context.get_now(), context.limits.latency_target)
        })
    };
    let live_holders = record.holders.iter().filter(|holder| !context.is_silent(**holder));
    record.holders.iter().any(|holder| is_saturated(&holder))
        && live_holders.clone().count() >= THRESHOLD
        && live_holders.filter(|holder| !is_saturated(holder)).count() < THRESHOLD
}
