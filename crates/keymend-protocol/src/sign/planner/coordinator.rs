//! The life of one request at its coordinator: when to start an attempt, hedge or give up (S5, P6).

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use keymend_crypto::derivation::SigningTarget;

use super::Planner;
use super::admission::AdmittedRequest;
use super::attempt::{Attempt, Phase, find_longest, probe_holders};
use super::controller::Slot;
use super::decision::{Decision, PAIR_COUNT, RequestView, decide_attempt};
use super::history::History;
use super::selection::{Choice, Selection, has_quorum, has_silent_pair, scale_response_time};
use super::window::Window;
use crate::api::{
    Call, ErrorCode, Request, RequestError, Response, SignatureOutput, WaitList, WaitReason,
};
use crate::attempts::Cause;
use crate::decision::CallTime;
use crate::event::Event;
use crate::peer_health::{MAX_JITTER, PeerHealth};
use crate::release_guard::ReleasePurpose;
use crate::route::Requester;
use crate::schedule::TimerId;
use crate::sign::Method;
use crate::sign::input::SigningTimer;
use crate::sign::interface::SIGNING_TIMEOUT;
use crate::sign::signer::get_arguments;
use crate::{
    AUDIT_STALL_TIMEOUT, Context, Counter, DropCause, HedgeDeferral, Instant, KeyId, NodeId,
};

/// The tokens of a hedge against signers that answer probes. A late signer is better evidence, and costs 1.
const SLOWNESS_TOKEN_COUNT: u32 = 3;
/// A later backlog is an overload, which must not make the node unready.
const MAX_STARTUP_DURATION: Duration = Duration::from_secs(10);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The slowest sessions exceed their round trips by about this many mean waits for a core. They take
/// dozens of time slices, whose waits have a long tail. `journal/signing-congestion.md` has the data.
const CORE_WAITS_PER_SESSION: u32 = 90;

/// A request that this node coordinates.
pub(super) struct SigningCoordination {
    pub(super) id: u64,
    requester: Requester,
    pub(super) request: Arc<Request>,
    pub(super) key_id: KeyId,
    pub(super) target: SigningTarget,
    pub(super) admitted_at: Instant,
    pub(super) slot: Slot,
    /// How long the request's first job took, with its wait for this node's other jobs.
    pub(super) own_delay: Duration,
    pub(super) deadline: Instant,
    timer: Option<(Instant, TimerId)>,
    /// The attempts that can still succeed, oldest first.
    pub(super) attempts: Vec<Attempt>,
    pub(super) attempt_count: u32,
    pub(super) history: History,
    /// Whether an attempt has failed since the last one started. Its replacement is no hedge.
    pub(super) has_failure: bool,
    /// Whether the last failure was a signer's [`crate::sign::Refusal::Busy`], or congestion.
    pub(super) is_overloaded: bool,
    has_rechecked_versions: bool,
    /// Whether a deferral of its hedge has been counted.
    is_deferred: bool,
    /// The chosen signers whose nonces or setups are missing, and when they are overdue.
    awaited: Option<(Vec<NodeId>, Instant)>,
}

/// How a request ends.
pub(super) enum Outcome {
    Signed(Box<SignatureOutput>),
    Failed(RequestError),
    /// The key may have a version that this node lacks.
    Stale,
}

impl SigningCoordination {
    /// Makes sure that the request is reconsidered at `time` or earlier.
    pub(super) fn wake_by(&mut self, context: &mut Context, time: Instant) {
        let (now, time) = (context.get_now(), time.min(self.deadline));
        if self.timer.is_none_or(|(wake_at, _)| wake_at <= now || time < wake_at) {
            let timer = context.start_timer(time - now, SigningTimer::Coordination(self.id));
            self.timer
                .replace((time, timer))
                .into_iter()
                .for_each(|(_, timer)| context.cancel_timer(timer));
        }
    }

    /// A batch item, or a call that is late in any case, has the latency target from its admission on.
    pub(super) fn get_call_time(&self, context: &Context) -> CallTime {
        let (call, latency_target) = (&self.requester.call, context.limits.latency_target);
        let age = match call.is_batch(&self.request)
            || call.get_age(self.admitted_at) >= latency_target
        {
            true => context.get_now() - self.admitted_at,
            false => call.get_age(context.get_now()),
        };
        CallTime { age, latency_target }
    }

    /// Counts the first deferral of the request's hedge. No margin applies afterwards.
    fn record_deferral(
        &mut self,
        context: &mut Context,
        reason: HedgeDeferral,
    ) -> Option<Duration> {
        if !std::mem::replace(&mut self.is_deferred, true) {
            context.add_count(Counter::DeferredHedges(reason), 1);
        }
        None
    }

    /// P4: returns whether this node seems cut from most holders, and the caller still has time for another.
    fn is_isolated(&self, context: &Context) -> bool {
        let (call, target) = (&self.requester.call, context.limits.latency_target);
        let silent = (self.slot.group_id.holders.iter())
            .filter(|holder| context.has_link(**holder) && context.is_silent(**holder));
        call.hint.remaining_ms.is_some()
            && !call.is_batch(&self.request)
            && call.get_age(context.get_now()) < target
            && silent.clone().count() >= THRESHOLD
            && silent.filter(|holder| is_zone_silent(context, **holder)).count() >= THRESHOLD
    }

    /// P4: returns whether the key has lacked a quorum for a third of a short timeout of the caller.
    /// This node may be isolated, so the caller needs the remaining time for another coordinator.
    fn has_silence_timed_out(&self, context: &Context) -> bool {
        let call = &self.requester.call;
        let timeout =
            ((call.get_deadline() - call.received_at) / 3).max(context.limits.latency_target);
        timeout < SIGNING_TIMEOUT && !has_quorum(context, &self.slot.group_id.holders, timeout)
    }
}

/// Returns whether the zone of `node_id` has owed an answer for half of the latency target, and none of
/// its nodes has sent anything since. Unlike one holder's silence, that is no stall of a process.
fn is_zone_silent(context: &Context, node_id: NodeId) -> bool {
    let (now, duration) = (context.get_now(), context.limits.latency_target / 2);
    let get_zone = |node_id| context.cluster.get_nodes().get(&node_id).map(|node| &node.zone);
    let mut peers = context.peer_health.iter().filter(|(peer, _)| {
        **peer != context.id && context.has_link(**peer) && get_zone(**peer) == get_zone(node_id)
    });
    peers.clone().any(|(_, health)| health.get_silence(now) >= duration)
        && !peers.any(|(_, health)| health.has_message_within(now, duration))
}

/// S6: returns the delay of a session that busy cores explain, and that no choice of signers avoids.
///
/// Response times cannot show it: a scheduler delays a few processes at a time, and each seems slow.
fn predict_core_delay(context: &Context) -> Duration {
    let delay = context.get_core_wait() * CORE_WAITS_PER_SESSION;
    delay.min(context.limits.latency_target / 2)
}

/// S5: returns the nodes that the caller has found silent, unless this node can do without that hint.
///
/// Such a node may have failed with its whole zone, and a timely call has no time to find that out.
/// But congestion silences healthy nodes too, and a suspect rules out the cheap ECDSA protocol.
fn list_hinted_suspects(context: &Context, call: &Call) -> Vec<NodeId> {
    let now = context.get_now();
    let (age, is_congested) = (call.get_age(now), predict_core_delay(context) > MAX_JITTER);
    let is_refuted = |node_id: &NodeId| {
        let health = context.peer_health.get(node_id).filter(|_| is_congested);
        age >= context.limits.latency_target
            || health.is_some_and(|health| health.has_message_within(now, age / 2))
    };
    call.hint.failed_nodes.into_iter().flatten().filter(|node_id| !is_refuted(node_id)).collect()
}

impl Planner {
    pub(super) fn start_coordination(
        &mut self,
        context: &mut Context,
        admitted: AdmittedRequest,
        target: SigningTarget,
    ) {
        let AdmittedRequest { requester, request, admitted_at, slot } = admitted;
        // The offset keeps a message for an earlier process from matching a request of this one.
        let offset = u64::from_le_bytes(std::array::from_fn(|index| context.boot_id.0[index]));
        let key_id =
            get_arguments(&request).expect("a target derives from signing arguments").key_id;
        let mut history = History::default();
        for node_id in list_hinted_suspects(context, &requester.call) {
            if let Some(version) = context.find_signable(&key_id) {
                history.suspect_zone(&context.cluster, version.record.holders, node_id);
                history.has_culprit |= version.record.holders.contains(&node_id);
            }
        }
        let has_rechecked_versions = self.lost_keys.apply_refusals(context, &key_id, &mut history);
        let coordination = Box::new(SigningCoordination {
            id: (offset >> 24) + self.schemes.allocate_serial(),
            requester,
            key_id,
            history,
            request: Arc::new(request),
            target,
            admitted_at,
            slot,
            own_delay: context.get_now() - admitted_at,
            deadline: requester.call.get_deadline().min(context.get_now() + SIGNING_TIMEOUT),
            timer: None,
            attempts: Vec::with_capacity(1),
            attempt_count: 0,
            has_failure: false,
            is_overloaded: false,
            has_rechecked_versions,
            is_deferred: false,
            awaited: None,
        });
        self.continue_coordination(context, coordination, None);
    }

    /// Returns whether the requests that accumulated while this process started still delay new ones.
    pub(crate) fn has_startup_backlog(&self, context: &Context) -> bool {
        let now = context.get_now();
        // IDs increase with time. An inactive request waits for its signers, and delays no other.
        let mut coordinations = self.coordinations.values();
        now - context.started_at < MAX_STARTUP_DURATION
            && coordinations.find(|coordination| coordination.slot.is_active).is_some_and(
                |oldest| {
                    let peers = oldest.attempts.first().map_or(&[][..], |attempt| &attempt.peers);
                    let round_trip = find_longest(context, peers, PeerHealth::get_round_trip);
                    now - oldest.admitted_at > 2 * round_trip + context.limits.latency_target / 8
                },
            )
    }

    /// Reconsiders a request after something that it waited for.
    pub(super) fn resume_coordination(&mut self, context: &mut Context, signing_id: u64) {
        if let Some(coordination) = self.coordinations.remove(&signing_id) {
            self.continue_coordination(context, coordination, None);
        }
    }

    /// Ends a request that is out of the map with `outcome`, or advances it and puts it back.
    pub(super) fn continue_coordination(
        &mut self,
        context: &mut Context,
        mut coordination: Box<SigningCoordination>,
        outcome: Option<Outcome>,
    ) {
        match outcome.map_or_else(|| self.advance_coordination(context, &mut coordination), Err) {
            Ok(wake_at) => {
                coordination.wake_by(context, wake_at);
                self.coordinations.insert(coordination.id, coordination);
            }
            Err(outcome) => self.finish_coordination(context, *coordination, outcome),
        }
    }

    /// Starts the attempts that are due, and returns when to look again.
    fn advance_coordination(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
    ) -> Result<Instant, Outcome> {
        let now = context.get_now();
        // P4: the signers can wait for their audit logs until those count as stalled.
        if now >= coordination.deadline && context.has_late_audit_log(coordination.admitted_at) {
            let deadline = coordination.admitted_at + SIGNING_TIMEOUT + AUDIT_STALL_TIMEOUT;
            coordination.deadline = coordination.requester.call.get_deadline().min(deadline);
        }
        if now >= coordination.deadline {
            return Err(Outcome::Failed(self.record_timeout(context, coordination)));
        }
        let delays = coordination.attempts.iter().map(|attempt| attempt.predict_delay(context));
        let delay = delays.min().filter(|_| !coordination.has_failure);
        let mut interval = (now - coordination.admitted_at) / 16;
        if delay.is_none_or(|delay| delay >= MAX_JITTER) {
            if coordination.is_isolated(context) {
                probe_holders(context, coordination.slot.group_id.holders);
                return Err(Outcome::Failed(self.describe_failure(context, coordination)));
            }
            if delay.is_some() {
                self.blame_signers(context, coordination);
                probe_holders(context, coordination.slot.group_id.holders);
            }
            // The delay grows at most twice as fast as time passes, and the margin shrinks too.
            let margin = self.start_planned_attempts(context, coordination, delay)?;
            interval = margin.map_or(interval, |margin| (margin * 2 / 5).min(MAX_JITTER / 4));
            // It adds no load here, and must block no key with other signers.
            if (delay.is_some() || coordination.attempts.is_empty())
                && self.job_delay.get_delay(now) < MAX_JITTER / 4
            {
                let controller = self.get_controller(coordination.slot.group_id);
                controller.deactivate_slot(&context.limits, &mut coordination.slot);
                let age = now - coordination.admitted_at;
                controller.release_stalled_bulk_slot(&mut coordination.slot, age);
            }
        }
        let attempts = coordination.attempts.iter().filter(|_| !coordination.has_failure);
        let update_at = attempts.map(|attempt| attempt.get_update_time(context)).max();
        Ok(update_at.unwrap_or(now).max(now + interval.max(MIN_POLL_INTERVAL)))
    }

    fn record_timeout(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
    ) -> RequestError {
        let (now, target) = (context.get_now(), context.limits.latency_target);
        context.add_count(Counter::DroppedRequests(DropCause::Deadline), 1);
        if let Some(attempt) = coordination.attempts.first() {
            let delay = coordination.own_delay + (now - attempt.created_at);
            let controller = self.get_controller(coordination.slot.group_id);
            controller.record_session_delay(&coordination.slot, delay);
            let signer_delay = find_longest(context, &attempt.peers, |health| {
                health.get_usual_response_time() - health.get_round_trip()
            });
            let congestion = self.measure_congestion(context, coordination).max(signer_delay);
            // S6: after `unavailable`, a client would repeat the request at once.
            coordination.is_overloaded |= congestion.max(coordination.own_delay) > target / 3;
        }
        self.describe_failure(context, coordination)
    }

    /// Returns the delay that any attempt of the request has now, whoever signs.
    pub(super) fn measure_congestion(
        &mut self,
        context: &Context,
        coordination: &SigningCoordination,
    ) -> Duration {
        let method = coordination.slot.group_id.protocol.get_threshold_method();
        let own_delay = self.job_delay.get_delay(context.get_now()) * method.get_delay_count();
        own_delay.max(self.get_window(coordination).get_session_delay())
    }

    /// Starts what [`decide_attempt`] asks for, within the budget. `delay` is [`RequestView::delay`].
    /// Returns the margin if no hedge is due yet.
    fn start_planned_attempts(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
        delay: Option<Duration>,
    ) -> Result<Option<Duration>, Outcome> {
        let now = context.get_now();
        // A peer that withholds nonces or a setup must not be chosen forever.
        if let Some((peers, _)) = coordination.awaited.take_if(|(_, due_at)| now >= *due_at) {
            probe_holders(context, peers.iter().copied());
            peers.into_iter().for_each(|peer| {
                coordination.history.get_or_insert_holder(peer).preparation_score += 1
            });
        }
        let Some(best) = self.find_best_signers(context, coordination)? else { return Ok(None) };
        let view = self.describe_request(context, coordination, &best, delay);
        let count = match decide_attempt(&view) {
            Decision::Start(count) => count,
            Decision::Wait(margin) => return Ok(Some(margin)),
            Decision::Defer(reason) => return Ok(coordination.record_deferral(context, reason)),
        };
        let is_fallback = delay.is_some()
            && coordination.attempts.last().is_some_and(|attempt| attempt.method != best.method);
        let controller = self.get_controller(coordination.slot.group_id);
        if is_fallback && !controller.acquire_fallback(&mut coordination.slot) {
            return Ok(coordination.record_deferral(context, HedgeDeferral::Budget));
        }
        let stalled = coordination.attempts.last().filter(|_| !view.has_late_signer);
        let (cause, hedge_cost) = match (delay, stalled) {
            (None, _) if coordination.attempt_count == 0 => (Cause::First, 1),
            (None, _) => (Cause::Failure, SLOWNESS_TOKEN_COUNT),
            (_, None) => (Cause::Silence, 1),
            (_, Some(stalled)) => {
                self.suspend_signers(context, stalled);
                (Cause::Slowness, if is_fallback { 1 } else { SLOWNESS_TOKEN_COUNT })
            }
        };
        // P4: only an attempt shows whether two other ECDSA signers reach each other.
        let is_needed = delay.is_none_or(|delay| {
            delay >= view.time.latency_target / 2 + 2 * view.congestion
                && best.method == Method::EcdsaThree
                && coordination.history.find_quorum(&best.peers).is_none()
        });
        let mut best = Some(Selection::Chosen(best));
        for index in 0..count {
            let selection =
                best.take().unwrap_or_else(|| self.select_signers(context, coordination, true));
            let Selection::Chosen(choice) = selection else { break };
            if !self.prepare_signers(context, coordination, &choice) {
                break;
            }
            let token_count = if is_needed && index == 0 { 0 } else { hedge_cost };
            // Further concurrent attempts leave the tokens for one hedge of each other request.
            let other_count = self.get_window(coordination).used_slot_count as u32 - 1;
            let reserve = if index == 0 { 0 } else { other_count * SLOWNESS_TOKEN_COUNT };
            if token_count > 0 && !self.budget.acquire_tokens(token_count + reserve) {
                return Ok(coordination.record_deferral(context, HedgeDeferral::Budget));
            }
            self.budget.refund_tokens(reserve);
            if coordination.attempts.len() >= PAIR_COUNT as usize {
                self.close_attempt(context, &coordination.attempts.remove(0));
            }
            self.start_attempt(context, coordination, choice, cause, token_count);
        }
        Ok(None)
    }

    fn describe_request(
        &mut self,
        context: &Context,
        coordination: &SigningCoordination,
        best: &Choice,
        delay: Option<Duration>,
    ) -> RequestView {
        let now = context.get_now();
        let usual_time = find_longest(context, &best.peers, |health| {
            health.get_round_trip().max(health.get_usual_response_time() / 2)
        });
        let network_time = scale_response_time(best.method, usual_time);
        let congestion = self
            .measure_congestion(context, coordination)
            .max(predict_core_delay(context))
            .max(best.duration.saturating_sub(network_time));
        let queueing = self.get_window(coordination).predict_queueing(best.method);
        RequestView {
            time: coordination.get_call_time(context),
            delay,
            has_late_signer: coordination
                .attempts
                .last()
                .is_some_and(|attempt| attempt.has_late_signer(context)),
            has_silent_pair: has_silent_pair(context, &coordination.slot.group_id.holders),
            duration: network_time
                + congestion.max(queueing)
                + 2 * context.audit_delay.get_delay(now),
            congestion,
            is_confirmed: best.peers.iter().all(|peer| context.peer_health[peer].is_confirmed(now)),
            has_culprit: coordination.history.has_culprit,
            unattributed_count: coordination.history.unattributed_count,
            cost: best.method.get_cost(),
        }
    }

    /// Returns `None` if the request has to wait for signers.
    fn find_best_signers(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
    ) -> Result<Option<Choice>, Outcome> {
        loop {
            match self.select_signers(context, coordination, false) {
                Selection::Chosen(choice) => return Ok(Some(choice)),
                Selection::Impossible if coordination.attempts.is_empty() => {
                    self.recheck_versions(context, coordination)?
                }
                Selection::Silent if self.is_version_outdated(context, coordination) => {
                    return Err(Outcome::Stale);
                }
                Selection::Silent if coordination.has_silence_timed_out(context) => {
                    return Err(Outcome::Failed(self.describe_failure(context, coordination)));
                }
                Selection::Silent | Selection::Delayed | Selection::Impossible => return Ok(None),
            }
        }
    }

    /// Requests the nonces or setups that `choice` lacks. Returns whether it lacks none.
    fn prepare_signers(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
        choice: &Choice,
    ) -> bool {
        let (now, scheme) = (context.get_now(), coordination.target.get_scheme());
        let signers = choice.peers.iter().copied().chain([context.id]);
        let missing: Vec<_> = signers
            .filter(|signer| !self.schemes.is_prepared(context, choice.method, scheme, *signer))
            .collect();
        let mut timeout = Duration::ZERO;
        for &signer in &missing {
            timeout = timeout.max(context.get_health(signer).get_timeout(now));
            self.schemes.prepare_signer(context, choice.method, scheme, signer, coordination.id);
        }
        let due_at = coordination.awaited.take().map_or(now + timeout, |(_, due_at)| due_at);
        coordination.awaited = (!missing.is_empty()).then_some((missing, due_at));
        coordination.awaited.is_none()
    }

    /// Returns whether the signers' refusals suggest that the key has a version that this node lacks.
    fn is_version_outdated(
        &self,
        context: &Context,
        SigningCoordination { key_id, history, .. }: &SigningCoordination,
    ) -> bool {
        let Some(entry) = context.keys.get_entry(key_id) else { return true };
        // Holders from which a key has moved away list no version at all.
        let may_have_moved = history.has_version_refusal()
            && entry.get_committed().all(|version| context.needs_move(&version.record));
        may_have_moved
            || history.list_peer_versions().any(|digest| entry.find_committed(digest).is_none())
    }

    /// S7: resolves a version mismatch, or ends a request for which no quorum exists.
    fn recheck_versions(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
    ) -> Result<(), Outcome> {
        self.lost_keys.record_refusals(context, &coordination.key_id, &coordination.history);
        let entry = context.keys.get_entry(&coordination.key_id);
        let newest_layout = context.cluster.get_newest_layout().map(|placement| placement.get_id());
        let highest = entry.and_then(|entry| entry.get_committed().next());
        if highest.is_none_or(|highest| Some(highest.id.layout) != newest_layout)
            || self.is_version_outdated(context, coordination)
        {
            return Err(Outcome::Stale);
        }
        let is_first_check = !std::mem::replace(&mut coordination.has_rechecked_versions, true);
        if is_first_check && coordination.history.clear_peer_versions() {
            return Ok(());
        }
        Err(Outcome::Failed(self.describe_failure(context, coordination)))
    }

    fn describe_failure(
        &self,
        context: &Context,
        coordination: &SigningCoordination,
    ) -> RequestError {
        let SigningCoordination { key_id, target, history, attempt_count, .. } = coordination;
        let version = context.keys.get_entry(key_id).and_then(|entry| entry.get_committed().next());
        let holders = version.into_iter().flat_map(|version| version.record.holders);
        let mut message = format!(
            "node_id {} found no 3 holders to sign with key_id {key_id} in {attempt_count} attempts",
            context.id
        );
        for holder in holders.filter(|holder| *holder != context.id) {
            let lacks_version =
                history.find_holder(holder).is_some_and(|holder| holder.versions.is_some());
            let reason = self
                .find_exclusion_reason(context, holder, target.get_scheme().into(), history)
                .or(lacks_version.then_some("lacks the version"))
                .or(context.is_silent(holder).then_some("is silent"));
            message.extend(reason.map(|reason| format!("; node_id {holder} {reason}")));
        }
        let code =
            if coordination.is_overloaded { ErrorCode::Overloaded } else { ErrorCode::Unavailable };
        RequestError::new(code, message + &history.describe_faults())
    }

    pub(super) fn get_window(&mut self, coordination: &SigningCoordination) -> &mut Window {
        self.get_controller(coordination.slot.group_id).get_window(&coordination.slot)
    }

    fn finish_coordination(
        &mut self,
        context: &mut Context,
        coordination: SigningCoordination,
        outcome: Outcome,
    ) {
        let SigningCoordination {
            requester,
            request,
            key_id,
            attempts,
            attempt_count,
            history,
            timer,
            admitted_at,
            slot,
            ..
        } = coordination;
        self.get_controller(slot.group_id).release_slot(slot);
        timer.into_iter().for_each(|(_, timer)| context.cancel_timer(timer));
        attempts.iter().for_each(|attempt| self.close_attempt(context, attempt));
        let call = &requester.call;
        match outcome {
            Outcome::Signed(output) => {
                if call.get_age(context.get_now()) > context.limits.latency_target
                    && !call.is_batch(&request)
                {
                    context.log_request(&request, call, || {
                        let (prior_ms, queue_ms) = (call.hint.age_ms, (admitted_at - call.received_at).as_millis());
                        let faults = history.describe_faults();
                        format!("signed after {prior_ms} ms elsewhere, {queue_ms} ms in the queue and {attempt_count} attempts{faults}")
                    });
                }
                let namespace = output.descriptor.namespace;
                let guard = context.create_release_guard(ReleasePurpose::Signature {
                    request,
                    key_id,
                    namespace,
                });
                context.releases.guard_output(requester.origin.into(), 0, guard);
                context.send_response(requester, Ok(Response::Signature(output)));
            }
            Outcome::Failed(error) => {
                context.log_request(&request, call, || error.message.clone());
                context.refuse_request(requester, &request, error);
            }
            Outcome::Stale => {
                context.emit_event(Event::KeyRequested { sender: context.id, key_id });
                let request = Box::new(Arc::unwrap_or_clone(request));
                context.emit_event(Event::RequestUnserved { requester, request });
            }
        }
    }

    pub(crate) fn collect_waits(&self, context: &Context, waits: &mut WaitList) {
        waits.add_waiters(WaitReason::SigningSlot, self.count_queued_slots(), []);
        for coordination in self.coordinations.values() {
            match (coordination.attempts.last(), &coordination.awaited) {
                (Some(Attempt { phase: Phase::Computing | Phase::Aggregating, .. }), _) => {
                    waits.add_waiters(WaitReason::Computation, 1, [])
                }
                (attempt @ Some(_), _) => {
                    let list_signers = |attempt: &Attempt| {
                        self.schemes.list_awaited(context, attempt.method, attempt.id)
                    };
                    waits.add_waiters(
                        WaitReason::SignerAnswers,
                        1,
                        attempt.into_iter().flat_map(list_signers),
                    );
                }
                (None, Some((signers, _))) => {
                    waits.add_waiters(WaitReason::SignerPreparation, 1, signers.iter().copied())
                }
                (None, None) => waits.add_waiters(WaitReason::UsableSigners, 1, []),
            }
        }
    }
}
