//! How a request enters its coordinator: queueing, refusal under overload, and authorization (S6).

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use keymend_crypto::derivation::SigningTarget;

use super::controller::{AdmissionController, EXPIRY_INTERVAL, GroupId, Slot};
use super::queue::QueuedRequest;
use super::selection::has_quorum;
use super::{Planner, Protocol};
use crate::api::{ErrorCode, Request, RequestError};
use crate::event::Event;
use crate::key::KeyRecord;
use crate::peer_health::MAX_JITTER;
use crate::route::Requester;
use crate::sign::input::{SigningResult, SigningTimer};
use crate::sign::signer::{estimate_job_cost, verify_request};
use crate::{Context, Counter, DropCause, Instant, NodeId};

/// A request that has left the queue.
pub(super) struct AdmittedRequest {
    pub(super) requester: Requester,
    pub(super) request: Request,
    pub(super) admitted_at: Instant,
    pub(super) slot: Slot,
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
        let group_id = GroupId::from(&*record);
        let (now, controller) = (context.get_now(), self.get_controller(group_id));
        let is_batch = requester.call.is_batch(&request);
        let is_bulk = controller.is_bulk(now, &request.authorization.client, is_batch);
        let queued = QueuedRequest { requester, request, group_id, is_bulk };
        if let Some(queue_id) = controller.find_wait(&queued) {
            // Only an enrolled client has a share of the queue.
            if let Err(error) = context.admit_request(&queued.request) {
                context.refuse_request(requester, &queued.request, error);
            } else if let Some((queued, cause, wait)) =
                controller.push_request(&context.limits, now, queue_id, queued)
            {
                context.drop_request(queued.requester, &queued.request, cause, wait);
            } else if !std::mem::replace(&mut self.has_queue_timer, true) {
                context.start_timer(EXPIRY_INTERVAL, SigningTimer::Queue);
            }
        } else {
            self.activate_request(context, queued, record);
        }
        self.handle_reports(context);
    }

    pub(super) fn get_controller(&mut self, group_id: GroupId) -> &mut AdmissionController {
        &mut self.controllers[group_id.protocol as usize]
    }

    /// Starts queued requests while there is capacity. The protocols are served round-robin.
    pub(super) fn activate_requests(&mut self, context: &mut Context) {
        let mut has_activated = true;
        while std::mem::take(&mut has_activated) {
            for protocol in Protocol::ALL {
                let queued = self.controllers[protocol as usize].pop_request(context.get_now());
                let Some(queued) = queued else { continue };
                has_activated = true;
                match find_signable_record(context, &queued.request) {
                    Some(record) => self.activate_request(context, queued, record),
                    None => context.emit_event(Event::RequestUnserved {
                        requester: queued.requester,
                        request: Box::new(queued.request),
                    }),
                }
            }
        }
    }

    /// Refuses the calls that have waited too long, or have no time left for a session.
    pub(super) fn expire_requests(&mut self, context: &mut Context) {
        let max_silence = context.limits.latency_target;
        let is_idle = self.job_delay.get_delay(context.get_now()) < MAX_JITTER;
        for controller in &mut self.controllers {
            for (queued, cause) in controller.remove_expired_requests(
                context.get_now(),
                |holders, load_time| has_quorum(context, holders, max_silence + load_time),
                |holders| is_idle && holders.iter().all(|holder| !is_busy(context, *holder)),
            ) {
                let Some(cause) = cause else {
                    let message = format!(
                        "node_id {} found no 3 holders that answer and sign among {:?}",
                        context.id,
                        queued.group_id.holders.map(|holder| holder.0)
                    );
                    context
                        .log_request(&queued.request, &queued.requester.call, || message.clone());
                    let error = RequestError::new(ErrorCode::Unavailable, message);
                    context.send_response(queued.requester, Err(error));
                    continue;
                };
                context.drop_request(queued.requester, &queued.request, cause, Duration::ZERO);
            }
        }
        self.has_queue_timer = self.count_queued_slots() > 0;
        if self.has_queue_timer {
            context.start_timer(EXPIRY_INTERVAL, SigningTimer::Queue);
        }
    }

    pub(super) fn count_queued_slots(&self) -> usize {
        self.controllers.iter().map(AdmissionController::count_queued_slots).sum()
    }

    /// Authorizes a request after its wait, so that a revocation also stops a queued batch.
    fn activate_request(
        &mut self,
        context: &mut Context,
        queued: QueuedRequest,
        record: Arc<KeyRecord>,
    ) {
        let (now, call) = (context.get_now(), queued.requester.call);
        if now >= call.get_deadline() {
            return context.drop_request(
                queued.requester,
                &queued.request,
                DropCause::Deadline,
                Duration::ZERO,
            );
        }
        // A caller without a deadline would rather wait.
        if let Some(wait) =
            call.hint.remaining_ms.and_then(|_| find_needed_saturation(context, &record))
        {
            return context.drop_request(
                queued.requester,
                &queued.request,
                DropCause::SignerOverload,
                wait,
            );
        }
        let check = match context
            .authorize_request(&queued.request, Some(record.descriptor.namespace))
        {
            Ok(check) => check.for_call(&call),
            Err(error) => return context.refuse_request(queued.requester, &queued.request, error),
        };
        context.add_count(Counter::QueueMicroseconds, (now - call.received_at).as_micros() as u64);
        let slot = self.get_controller(queued.group_id).acquire_slot(now, &queued);
        let QueuedRequest { requester, request, .. } = queued;
        self.budget.record_calls(1);
        self.schemes.start_signing_job(context, estimate_job_cost(&request), move || {
            let result = verify_request(&check, &request, &record.descriptor);
            let admitted = AdmittedRequest { requester, request, admitted_at: now, slot };
            SigningResult::Verified(VerifiedRequest(admitted, result))
        });
    }

    pub(super) fn finish_verification(
        &mut self,
        context: &mut Context,
        VerifiedRequest(admitted, result): VerifiedRequest,
    ) {
        let controller = self.get_controller(admitted.slot.group_id);
        controller.record_job_delay(&admitted.slot, context.get_now() - admitted.admitted_at);
        match result {
            Ok(target) => {
                if !admitted.requester.call.is_batch(&admitted.request) {
                    let (now, client) = (context.get_now(), admitted.request.authorization.client);
                    for controller in &mut self.controllers {
                        controller.record_single_request(now, client);
                    }
                }
                self.start_coordination(context, admitted, target)
            }
            Err(error) => {
                controller.release_slot(admitted.slot);
                context.refuse_request(admitted.requester, &admitted.request, error);
            }
        }
    }
}

/// Returns whether `holder` answers probes, but later than its round trip explains.
fn is_busy(context: &Context, holder: NodeId) -> bool {
    let health = context.peer_health.get(&holder).filter(|_| context.has_link(holder));
    health.is_some_and(|health| {
        health.get_usual_response_time() > health.get_round_trip() + MAX_JITTER
    })
}

fn find_signable_record(context: &Context, request: &Request) -> Option<Arc<KeyRecord>> {
    let version = context.find_signable(request.item.operation.get_key_id()?)?;
    Some(Arc::clone(&version.record))
}

/// If the key of `record` has a quorum only with a saturated holder, returns that holder's job delay.
fn find_needed_saturation(context: &Context, record: &KeyRecord) -> Option<Duration> {
    let find_saturation = |holder: &NodeId| {
        context
            .peer_health
            .get(holder)?
            .find_saturation(context.get_now(), context.limits.latency_target)
    };
    let delay = record.holders.iter().filter_map(find_saturation).min()?;
    let live_holders = record.holders.iter().filter(|holder| !context.is_silent(**holder));
    (live_holders.clone().count() >= THRESHOLD
        && live_holders.filter(|holder| find_saturation(holder).is_none()).count() < THRESHOLD)
        .then_some(delay)
}
