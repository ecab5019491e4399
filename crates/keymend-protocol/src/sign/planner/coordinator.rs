//! The life of one request at its coordinator: when to start an attempt, hedge or give up (S5, P6).

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use keymend_crypto::derivation::SigningTarget;

use super::admission::{AdmissionQueue, AdmittedRequest};
use super::attempt::{Attempt, Phase};
use super::history::History;
use super::queue::{QueuedRequest, count_slots};
use super::selection::{Choice, Selection};
use super::window::{STARVATION_DELAY, Window};
use super::{Planner, Protocol, QueueId};
use crate::api::{
    ErrorCode, Request, RequestError, Response, SignatureOutput, WaitList, WaitReason,
};
use crate::attempts::{Cause, Situation, plan_attempts};
use crate::cluster::Holders;
use crate::event::Event;
use crate::route::Requester;
use crate::schedule::TimerId;
use crate::sign::Method;
use crate::sign::input::SigningTimer;
use crate::sign::interface::SIGNING_TIMEOUT;
use crate::sign::signer::get_arguments;
use crate::{Context, Counter, DropCause, Instant, KeyId, NodeId};

/// The pairs that can join the coordinator. A further attempt replaces the oldest.
const PAIR_COUNT: u32 = 6;
/// The pairs among 3 holders. One of them succeeds even if a second holder is faulty.
const REMAINING_PAIR_COUNT: u32 = 3;
/// The time that detecting a fault and starting another attempt take, besides their round trips.
const HEDGE_OVERHEAD: Duration = Duration::from_millis(30);
/// A later backlog is an overload, which must not make the node unready.
const MAX_STARTUP_DURATION: Duration = Duration::from_secs(10);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A request that this node coordinates.
pub(super) struct SigningCoordination {
    pub(super) id: u64,
    requester: Requester,
    pub(super) request: Arc<Request>,
    pub(super) key_id: KeyId,
    pub(super) target: SigningTarget,
    pub(super) admitted_at: Instant,
    pub(super) queue_id: QueueId,
    /// Those of the signable version at `admitted_at`.
    holders: Holders,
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
    pub(super) has_slot: bool,
    /// The chosen signers whose nonces or setups are missing, and when they are overdue.
    awaited: Option<(Vec<NodeId>, Instant)>,
}

/// How a request ends.
pub(super) enum Outcome {
    Signed(Box<SignatureOutput>),
    Failed(RequestError),
    /// The key may have a version that this node lacks.
    Stale,
    /// A request has waited for silent holders, and finds no slot at their return.
    Requeued,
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

    /// Returns whether the request returns to the queue if it finds no slot. A whole batch leaves the
    /// queue during a silence, and a request that stayed outside would wait behind all of it.
    fn can_requeue(&self, now: Instant) -> bool {
        let call = &self.requester.call;
        // P6: only a batch item without any attempt gets further timeouts.
        self.attempts.is_empty()
            && !call.hint.is_speculative
            && (now - call.received_at < SIGNING_TIMEOUT
                || (self.attempt_count == 0 && call.is_batch(&self.request)))
    }

    /// P4: returns whether the key has lacked a quorum for a third of a short timeout of the caller.
    /// This node may be isolated, so the caller needs the remaining time for another coordinator.
    fn has_silence_timed_out(&self, context: &Context) -> bool {
        let call = &self.requester.call;
        let timeout =
            ((call.get_deadline() - call.received_at) / 3).max(context.limits.latency_target);
        let may_answer = |holder: &&NodeId| {
            let health = context.peer_health.get(holder).filter(|_| **holder != context.id);
            context.has_link(**holder)
                && health.is_none_or(|health| health.get_silence(context.get_now()) < timeout)
        };
        timeout < SIGNING_TIMEOUT && self.holders.iter().filter(may_answer).count() < THRESHOLD
    }

    /// Returns why the request needs another attempt, given that no open one is on time.
    fn find_cause(&self, context: &Context, best: &Choice, grace_period: Duration) -> Cause {
        // After a cut, an attempt is overdue slightly before its signer counts as silent.
        let is_falling_silent = |peer: &NodeId| {
            context.peer_health[peer].is_falling_silent(context.get_now(), grace_period)
        };
        let has_silent_signer = |attempt: &Attempt| {
            attempt.peers.iter().any(is_falling_silent) || attempt.has_silent_link(context)
        };
        if self.attempt_count == 0 {
            Cause::First
        } else if self.has_failure {
            Cause::Failure
        } else if self
            .attempts
            .iter()
            .all(|attempt| has_silent_signer(attempt) && attempt.peers != best.peers)
        {
            Cause::Silence
        } else {
            Cause::Slowness
        }
    }

    fn describe_situation(&self, context: &Context, cause: Cause, best: &Choice) -> Situation {
        let round_trips = best.peers.iter().map(|peer| context.peer_health[peer].get_round_trip());
        let round_trip = round_trips.max().unwrap_or_default();
        let attempt_duration = round_trip * best.method.get_delay_count() / 2;
        // A second fault is assumed to be like the first: one that shows at once, or only at the end.
        let (full_width, detection_time) = match cause {
            _ if self.history.has_culprit => (REMAINING_PAIR_COUNT, round_trip),
            Cause::First => (1, round_trip),
            // Two such failures leave no better guess than any other.
            _ if self.history.unattributed_count >= 2 => (PAIR_COUNT, SIGNING_TIMEOUT),
            _ => (PAIR_COUNT, attempt_duration),
        };
        Situation {
            cause,
            age: self.requester.call.get_age(context.get_now()),
            latency_target: context.limits.latency_target,
            attempt_duration,
            detection_time: detection_time + HEDGE_OVERHEAD,
            full_width,
        }
    }
}

impl Planner {
    pub(super) fn start_coordination(
        &mut self,
        context: &mut Context,
        admitted: AdmittedRequest,
        target: SigningTarget,
    ) {
        let AdmittedRequest { requester, request, admitted_at, queue_id, holders } = admitted;
        // The offset keeps a message for an earlier process from matching a request of this one.
        let offset = u64::from_le_bytes(std::array::from_fn(|index| context.boot_id.0[index]));
        let key_id =
            get_arguments(&request).expect("a target derives from signing arguments").key_id;
        let mut history = History::default();
        // S5: a node may have fallen silent with its whole zone, and no time remains to find that out.
        for node_id in requester.call.hint.failed_nodes.into_iter().flatten() {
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
            queue_id,
            holders,
            own_delay: context.get_now() - admitted_at,
            deadline: requester.call.get_deadline().min(context.get_now() + SIGNING_TIMEOUT),
            timer: None,
            attempts: Vec::with_capacity(1),
            attempt_count: 0,
            has_failure: false,
            is_overloaded: false,
            has_rechecked_versions,
            has_slot: true,
            awaited: None,
        });
        self.continue_coordination(context, coordination, None);
    }

    /// Returns whether the requests that accumulated while this process started still delay new ones.
    pub(crate) fn has_startup_backlog(&self, context: &Context) -> bool {
        let now = context.get_now();
        // IDs increase with time. A request without a slot waits for silent holders and delays no other.
        let mut coordinations = self.coordinations.values();
        now - context.started_at < MAX_STARTUP_DURATION
            && coordinations.find(|coordination| coordination.has_slot).is_some_and(|oldest| {
                let round_trip =
                    self.admission_queues[oldest.queue_id.get_index()].window.round_trip;
                now - oldest.admitted_at > 2 * round_trip + context.limits.latency_target / 8
            })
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
        // A request that has waited for silent holders says nothing yet about its new attempt.
        let open_attempt = coordination.attempts.first().filter(|_| now < coordination.deadline);
        let started_at =
            open_attempt.map_or(coordination.admitted_at, |attempt| attempt.created_at);
        self.record_slow_pairs(context, coordination, None, now - started_at);
        if now >= coordination.deadline {
            context.add_count(Counter::DroppedRequests(DropCause::Deadline), 1);
            if coordination.has_slot || !coordination.attempts.is_empty() {
                self.record_session(context, coordination, now - coordination.admitted_at);
            }
            // S6: after `unavailable`, a client would repeat the request at once.
            coordination.is_overloaded |= coordination.has_slot
                && (coordination.own_delay > context.limits.latency_target
                    || self.get_window(coordination).estimate_delay(now)
                        > context.limits.latency_target
                    || !self.common_delay.get_grace_period(now).is_zero());
            return Err(Outcome::Failed(self.describe_failure(context, coordination)));
        }
        let grace_period = self.common_delay.get_grace_period(now);
        self.mark_overdue_attempts(context, coordination, grace_period);
        if coordination.attempts.iter().all(|attempt| attempt.is_overdue) {
            self.start_planned_attempts(context, coordination)?;
            // Signers that await each other over a cut link add no load, and must block no other key.
            let is_stalled = |attempt: &Attempt| {
                attempt.find_pair().is_some()
                    && attempt.has_silent_link(context)
                    && !self.schemes.has_refill_backlog(context, &attempt.peers)
            };
            // A request with an untried pair keeps its slot, or its hedge would wait behind the queue.
            if coordination.has_slot
                && !coordination.attempts.is_empty()
                && coordination.attempts.iter().all(is_stalled)
                && now - coordination.admitted_at >= self.bound_load_delay(now, coordination)
                && self.can_release_slot(context)
                && !matches!(self.select_signers(context, coordination, true), Selection::Chosen(_))
            {
                self.release_slot(coordination);
            }
        }
        let timely = coordination.attempts.iter().filter(|attempt| !attempt.is_overdue);
        let due_at = timely
            .map(|attempt| attempt.get_due_time(context).unwrap_or(coordination.deadline))
            .min();
        let poll_interval = ((now - coordination.admitted_at) / 16).max(MIN_POLL_INTERVAL);
        Ok(due_at.map_or(now + poll_interval, |due_at| due_at + grace_period))
    }

    fn start_planned_attempts(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
    ) -> Result<(), Outcome> {
        // A peer that withholds nonces or a setup must not be chosen forever.
        if let Some((peers, _)) =
            coordination.awaited.take_if(|(_, due_at)| context.get_now() >= *due_at)
        {
            peers.into_iter().for_each(|peer| {
                coordination.history.get_or_insert_holder(peer).failure_score += 1
            });
        }
        let Some(best) = self.find_best_signers(context, coordination)? else { return Ok(()) };
        let grace_period = self.common_delay.get_grace_period(context.get_now());
        let cause = coordination.find_cause(context, &best, grace_period);
        if self.is_hedge_futile(context, coordination, &best) {
            return Ok(());
        }
        let count =
            plan_attempts(&coordination.describe_situation(context, cause, &best), &self.budget)
                .max(self.needs_other_pair(context, coordination, &best).into());
        let mut best = Some(Selection::Chosen(best));
        for index in 0..count {
            let selection =
                best.take().unwrap_or_else(|| self.select_signers(context, coordination, true));
            let Selection::Chosen(choice) = selection else { break };
            let has_slot = self.acquire_slot(context, coordination);
            if !has_slot && coordination.can_requeue(context.get_now()) {
                return Err(Outcome::Requeued);
            }
            if !has_slot || !self.prepare_signers(context, coordination, &choice) {
                break;
            }
            if coordination.attempts.len() >= PAIR_COUNT as usize {
                self.close_attempt(context, &coordination.attempts.remove(0));
            }
            self.start_attempt(context, coordination, choice, cause, index);
        }
        Ok(())
    }

    /// Returns the longest delay of a session that the current load explains.
    fn bound_load_delay(&mut self, now: Instant, coordination: &SigningCoordination) -> Duration {
        let session_delay = self.get_window(coordination).estimate_delay(now);
        2 * self.common_delay.get_grace_period(now).max(session_delay)
    }

    /// S6: returns whether a hedge with `best` would only take CPU or bandwidth from the open attempts.
    fn is_hedge_futile(
        &mut self,
        context: &Context,
        coordination: &SigningCoordination,
        best: &Choice,
    ) -> bool {
        let Some(latest) = coordination.attempts.last() else { return false };
        let (now, window) = (context.get_now(), self.get_window(coordination));
        let delay = window.estimate_delay(now);
        let is_backlogged = delay > context.limits.latency_target / 2 && !window.has_free_slot();
        // After a pause or a cut, some signers return later than those whose sessions have ended.
        let has_outage =
            latest.peers.iter().any(|peer| context.peer_health[peer].get_silence(now) >= delay);
        (is_backlogged && !has_outage && now - latest.created_at < 2 * delay)
            || (best.method == Method::EcdsaThree
                && self.schemes.has_refill_backlog(context, &best.peers))
    }

    /// P4: returns whether an ECDSA request hedges with the untried pair `best` even without a token.
    /// Only an attempt shows whether two other signers reach each other.
    fn needs_other_pair(
        &mut self,
        context: &Context,
        coordination: &SigningCoordination,
        best: &Choice,
    ) -> bool {
        let Some(latest) = coordination.attempts.last() else { return false };
        let now = context.get_now();
        let delay = (now - latest.created_at).saturating_sub(latest.bound_network_time(context));
        best.method == Method::EcdsaThree
            && coordination.history.find_quorum(&best.peers).is_none()
            && delay >= context.limits.latency_target / 3 + self.bound_load_delay(now, coordination)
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
                Selection::Silent => {
                    // Requests for a key without a quorum must not block the other keys. But while
                    // all signers are slow, silence is a sign of load, and a free slot would add to it.
                    let now = context.get_now();
                    if now - coordination.admitted_at >= self.bound_load_delay(now, coordination)
                        && coordination.has_slot
                    {
                        if !self.can_release_slot(context) {
                            return Err(Outcome::Failed(
                                self.describe_failure(context, coordination),
                            ));
                        }
                        // The first signers to return get the whole window, in the costlier protocol.
                        if let Some(slot_count) =
                            coordination.attempts.first().map(|attempt| attempt.slot_count)
                        {
                            self.get_window(coordination).record_silence(slot_count);
                        }
                        self.release_slot(coordination);
                    }
                    return Ok(None);
                }
                Selection::Delayed | Selection::Impossible => return Ok(None),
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
        &mut self.admission_queues[coordination.queue_id.get_index()].window
    }

    /// S6: if a session's `duration` is close to its timeout, marks the pairs of `winner` and of its
    /// open attempts, and moves the requests that depend on slow pairs to their window.
    pub(super) fn record_slow_pairs(
        &mut self,
        context: &Context,
        coordination: &mut SigningCoordination,
        winner: Option<&Attempt>,
        duration: Duration,
    ) {
        if duration <= STARVATION_DELAY {
            return;
        }
        let (now, protocol) = (context.get_now(), coordination.queue_id.protocol);
        // A signer that was paused is not slow afterwards.
        let was_paused = |peer: &NodeId| {
            context.peer_health[peer].get_silence_since(coordination.admitted_at, now)
                > duration / 2
        };
        let attempts = coordination.attempts.iter().chain(winner);
        let attempts = attempts.filter(|attempt| !attempt.peers.iter().any(was_paused));
        let mut has_new_pair = false;
        for pair in attempts.filter_map(|attempt| attempt.peers[..].try_into().ok()) {
            has_new_pair |= self.slow_pairs.add_pair(now, protocol, pair);
        }
        let others = self.coordinations.values_mut().take_while(|_| has_new_pair).map(Box::as_mut);
        for open in others.chain([coordination]).filter(|open| !open.queue_id.is_slow) {
            let new_id =
                self.slow_pairs.select_queue(context, open.queue_id.protocol, &open.holders);
            let old_id = std::mem::replace(&mut open.queue_id, new_id);
            let slot_count = usize::from(open.has_slot) * count_slots(&open.request);
            self.admission_queues[old_id.get_index()].window.used_slot_count -= slot_count;
            self.admission_queues[new_id.get_index()].window.used_slot_count += slot_count;
        }
    }

    /// S6: adapts the window to a session that took `delay` longer than its round trips.
    pub(super) fn record_session(
        &mut self,
        context: &Context,
        coordination: &SigningCoordination,
        delay: Duration,
    ) {
        let target = get_delay_target(context.limits.latency_target, coordination);
        let queue_delay =
            coordination.own_delay.max(self.common_delay.get_grace_period(context.get_now()));
        if coordination.queue_id.is_slow && delay > target {
            let protocol = coordination.queue_id.protocol;
            self.slow_pairs.confirm_pairs(context.get_now(), protocol, &coordination.holders);
        }
        let window = self.get_window(coordination);
        if queue_delay >= context.limits.latency_target / 3 {
            window.congested_at = Some(context.get_now());
        }
        if coordination.has_slot {
            window.record_delay(delay, target, count_slots(&coordination.request));
        }
        window.update_starvation_limit(context.get_now(), delay, target);
    }

    /// S6: when silent holders return, their requests resume within the window, not all at once.
    /// A late one goes behind the queue unless it has an open attempt, and starts no session that its
    /// deadline would cancel.
    fn acquire_slot(&mut self, context: &Context, coordination: &mut SigningCoordination) -> bool {
        let now = context.get_now();
        let AdmissionQueue { queue, window } =
            &mut self.admission_queues[coordination.queue_id.get_index()];
        let has_room =
            match coordination.requester.call.get_age(now) < context.limits.latency_target {
                true => window.can_resume_request(),
                false => {
                    let has_turn = match coordination.attempts.is_empty() {
                        true => window.has_free_slot() && queue.get_slot_count() == 0,
                        false => window.can_resume_request(),
                    };
                    has_turn && now + window.session_time < coordination.deadline
                }
            };
        if !coordination.has_slot && has_room {
            window.used_slot_count += count_slots(&coordination.request);
            self.released_slot_count -= count_slots(&coordination.request);
            coordination.has_slot = true;
        }
        coordination.has_slot
    }

    /// Bounds the payloads of the requests without a slot, and leaves an eighth for the other keys.
    fn can_release_slot(&self, context: &Context) -> bool {
        self.released_slot_count <= context.limits.coordinated_signatures / 8 * 7
    }

    fn release_slot(&mut self, coordination: &mut SigningCoordination) {
        if std::mem::take(&mut coordination.has_slot) {
            self.get_window(coordination).used_slot_count -= count_slots(&coordination.request);
            self.released_slot_count += count_slots(&coordination.request);
        }
    }

    fn finish_coordination(
        &mut self,
        context: &mut Context,
        mut coordination: SigningCoordination,
        outcome: Outcome,
    ) {
        self.release_slot(&mut coordination);
        self.released_slot_count -= count_slots(&coordination.request);
        let SigningCoordination {
            requester,
            request,
            key_id,
            attempts,
            attempt_count,
            history,
            timer,
            admitted_at,
            ..
        } = coordination;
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
                context.send_response(requester, Ok(Response::Signature(output)));
            }
            Outcome::Failed(error) => {
                context.log_request(&request, call, || error.message.clone());
                context.refuse_request(requester, &request, error);
            }
            Outcome::Requeued => {
                let queued = QueuedRequest { requester, request: Arc::unwrap_or_clone(request) };
                self.enqueue_request(context, coordination.queue_id, queued);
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

/// Returns the delay above which the session of `coordination` shrinks its window.
///
/// Both windows fill the same nodes' queues, which an ECDSA session passes more often. A batch
/// keeps those queues shorter, for the single requests beside it.
fn get_delay_target(latency_target: Duration, coordination: &SigningCoordination) -> Duration {
    let target = match Protocol::from(coordination.target.get_scheme()) {
        Protocol::Frost => latency_target / 10,
        Protocol::Ecdsa => latency_target / 4,
    };
    if coordination.requester.call.is_batch(&coordination.request) { target / 2 } else { target }
}
