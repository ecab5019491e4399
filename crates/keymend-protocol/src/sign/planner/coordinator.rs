//! The life of one request at its coordinator: when to start an attempt, hedge or give up (S5, P6).

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::derivation::SigningTarget;

use super::attempt::Attempt;
use super::selection::{Choice, History, Selection};
use super::{Planner, Protocol};
use crate::api::{ErrorCode, Request, RequestError, Response, SignatureOutput};
use crate::event::Event;
use crate::route::Requester;
use crate::schedule::TimerId;
use crate::sign::input::SigningTimer;
use crate::sign::interface::SIGNING_TIMEOUT;
use crate::sign::signer::get_arguments;
use crate::{Context, Instant, KeyId, NodeId};

/// Six pairs can join the coordinator. A further attempt replaces the oldest.
const MAX_OPEN_ATTEMPTS: usize = 6;
/// Without a hedge token, an attempt is hedged once a signer has been silent for this long.
const UNBUDGETED_SILENCE: Duration = Duration::from_millis(40);
/// Without a hedge token, an attempt is also hedged once it is this old.
const UNBUDGETED_AGE: Duration = Duration::from_millis(1200);
/// A request of this age tries all quorums after one stall. Doing so earlier would multiply the load
/// after every short delay of the network.
const FAN_OUT_AGE: Duration = Duration::from_millis(160);
const LATENCY_TARGET: Duration = Duration::from_millis(300);
/// The time that detecting a silent signer and repeating an attempt take, besides their round trips.
const HEDGE_OVERHEAD: Duration = Duration::from_millis(45);
/// The pairs among 3 holders. One of them succeeds even if a second holder is silent.
const FINAL_ATTEMPT_COUNT: u32 = 3;
/// A later backlog is an overload, which must not make the node unready.
const MAX_STARTUP_DURATION: Duration = Duration::from_secs(10);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A request that this node coordinates.
pub(super) struct Coordination {
    pub(super) id: u64,
    requester: Requester,
    pub(super) request: Arc<Request>,
    pub(super) key_id: KeyId,
    pub(super) target: SigningTarget,
    started_at: Instant,
    timer: Option<TimerId>,
    /// The attempts that can still succeed, oldest first.
    pub(super) attempts: Vec<Attempt>,
    pub(super) attempt_count: u32,
    /// Attempts start concurrently until `attempt_count` has reached this.
    planned_attempt_count: u32,
    pub(super) history: History,
    /// Whether an attempt has failed since the last one started. Its replacement is no hedge.
    pub(super) has_failure: bool,
    /// Whether the last failure was a signer's [`super::Refusal::Busy`].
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
}

impl Planner {
    pub(super) fn start_coordination(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: Arc<Request>,
        target: SigningTarget,
    ) {
        // The offset keeps a message for an earlier process from matching a request of this one.
        let offset = u64::from_le_bytes(std::array::from_fn(|index| context.boot_id.0[index]));
        let key_id =
            get_arguments(&request).expect("a target derives from signing arguments").key_id;
        let coordination = Box::new(Coordination {
            id: (offset >> 24) + self.schemes.allocate_serial(),
            requester,
            key_id,
            history: match Protocol::from(target.get_scheme()) {
                Protocol::Frost => History::default(),
                Protocol::Ecdsa => self.infer_history(context, &key_id, request.item.request_id),
            },
            request,
            target,
            started_at: context.get_now(),
            timer: None,
            attempts: Vec::with_capacity(1),
            attempt_count: 0,
            planned_attempt_count: 0,
            has_failure: false,
            is_overloaded: false,
            has_rechecked_versions: false,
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
                let round_trip = self.lanes[Protocol::Ecdsa as usize].round_trip;
                now - oldest.started_at > 2 * round_trip + HEDGE_OVERHEAD
            })
    }

    /// Reconsiders a request after something that it waited for.
    pub(super) fn resume_coordination(&mut self, context: &mut Context, signing_id: u64) {
        self.update_coordination(context, signing_id, |_, _, _| None);
    }

    /// Applies `update` to a request unless it has ended, then ends or advances it.
    pub(super) fn update_coordination(
        &mut self,
        context: &mut Context,
        signing_id: u64,
        update: impl FnOnce(&mut Self, &mut Context, &mut Coordination) -> Option<Outcome>,
    ) {
        if let Some(mut coordination) = self.coordinations.remove(&signing_id) {
            let outcome = update(self, context, &mut coordination);
            self.continue_coordination(context, coordination, outcome);
        }
    }

    fn continue_coordination(
        &mut self,
        context: &mut Context,
        mut coordination: Box<Coordination>,
        outcome: Option<Outcome>,
    ) {
        if let Some(timer) = coordination.timer.take() {
            context.cancel_timer(timer);
        }
        match outcome.map_or_else(|| self.advance_coordination(context, &mut coordination), Err) {
            Ok(wake_at) => {
                let (id, wake_at) =
                    (coordination.id, wake_at.min(coordination.started_at + SIGNING_TIMEOUT));
                coordination.timer = Some(
                    context
                        .start_timer(wake_at - context.get_now(), SigningTimer::Coordination(id)),
                );
                self.coordinations.insert(id, coordination);
            }
            Err(outcome) => self.finish_coordination(context, *coordination, outcome),
        }
    }

    /// Starts the attempts that are due, and returns when to look again.
    fn advance_coordination(
        &mut self,
        context: &mut Context,
        coordination: &mut Coordination,
    ) -> Result<Instant, Outcome> {
        let now = context.get_now();
        let age = now - coordination.started_at;
        if age >= SIGNING_TIMEOUT {
            return Err(Outcome::Failed(self.describe_failure(context, coordination)));
        }
        let grace_period = self.common_delay.get_grace_period(now);
        self.mark_overdue_attempts(context, coordination, grace_period);
        // A peer that withholds nonces or a setup must not be chosen forever.
        if let Some((peers, _)) = coordination.awaited.take_if(|(_, due_at)| now >= *due_at) {
            peers
                .into_iter()
                .for_each(|peer| coordination.history.get_holder(peer).strike_count += 1);
        }
        let poll_at = now + (age / 16).max(MIN_POLL_INTERVAL);
        loop {
            let due_at = coordination.attempts.iter().filter_map(Attempt::get_due_time).min();
            // S5: when failures identify nobody, the remaining quorums run concurrently.
            let is_fan_out = coordination.history.unattributed_count
                >= if age < FAN_OUT_AGE + 2 * grace_period { 2 } else { 1 };
            let is_planned = coordination.attempt_count < coordination.planned_attempt_count;
            if let Some(due_at) = due_at.filter(|_| !is_fan_out && !is_planned) {
                return Ok(due_at + grace_period);
            }
            let is_hedge = !coordination.attempts.is_empty() && !coordination.has_failure;
            if is_hedge && !self.may_hedge(context, coordination) {
                return Ok(poll_at);
            }
            let Coordination { key_id, target, history, .. } = &*coordination;
            match self.select_signers(context, key_id, target, history, due_at.is_some()) {
                Selection::Chosen(choice) => {
                    if !self.acquire_slot(coordination)
                        || !self.prepare_signers(context, coordination, &choice)
                    {
                        return Ok(poll_at);
                    }
                    if is_hedge {
                        self.hedge_budget.record_hedge();
                    }
                    if coordination.attempts.len() >= MAX_OPEN_ATTEMPTS {
                        self.close_attempt(context, coordination.attempts.remove(0));
                    }
                    if due_at.is_none()
                        && grace_period < HEDGE_OVERHEAD
                        && self.is_final_retry(coordination, age)
                    {
                        coordination.planned_attempt_count =
                            coordination.attempt_count + FINAL_ATTEMPT_COUNT;
                    }
                    coordination.has_failure = false;
                    self.start_attempt(context, coordination, choice);
                }
                Selection::Impossible if coordination.attempts.is_empty() => {
                    self.recheck_versions(context, coordination)?
                }
                Selection::Silent if self.is_version_outdated(context, coordination) => {
                    return Err(Outcome::Stale);
                }
                Selection::Silent => {
                    // Requests for a key without a quorum must not block the other keys.
                    self.release_slot(coordination);
                    return Ok(poll_at);
                }
                Selection::Delayed | Selection::Impossible => return Ok(poll_at),
            }
        }
    }

    /// S5: returns whether a retry at `age` fits in [`LATENCY_TARGET`], but a further one would not.
    fn is_final_retry(&self, coordination: &Coordination, age: Duration) -> bool {
        let protocol = Protocol::from(coordination.target.get_scheme());
        let round_trip = self.lanes[protocol as usize].round_trip;
        let prior_age = coordination.history.prior_age;
        let latency =
            prior_age + age + round_trip * if protocol == Protocol::Ecdsa { 2 } else { 1 };
        // A younger request has just probed its spare holders, and knows which one is silent.
        (age >= round_trip * 7 / 4 || !prior_age.is_zero())
            && (latency..latency + round_trip + HEDGE_OVERHEAD).contains(&LATENCY_TARGET)
    }

    /// S6: slowness is hedged only within the budget. Silence is not caused by load.
    fn may_hedge(&self, context: &Context, coordination: &Coordination) -> bool {
        let now = context.get_now();
        let is_dead = |peer_id: &NodeId| {
            context
                .peer_health
                .get(peer_id)
                .is_some_and(|health| health.get_silence(now) >= UNBUDGETED_SILENCE)
        };
        self.hedge_budget.has_token()
            || coordination.attempts.iter().all(|attempt| {
                now - attempt.started_at >= UNBUDGETED_AGE || attempt.peers.iter().any(is_dead)
            })
    }

    /// Requests the nonces or setups that `choice` lacks. Returns whether it lacks none.
    fn prepare_signers(
        &mut self,
        context: &mut Context,
        coordination: &mut Coordination,
        choice: &Choice,
    ) -> bool {
        let (now, scheme) = (context.get_now(), coordination.target.get_scheme());
        let signers = choice.peers.into_iter().chain([context.id]);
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
        Coordination { key_id, history, .. }: &Coordination,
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
        coordination: &mut Coordination,
    ) -> Result<(), Outcome> {
        let entry = context.keys.get_entry(&coordination.key_id);
        let newest_layout = context.cluster.get_newest_layout().map(|placement| placement.get_id());
        let highest = entry.and_then(|entry| entry.get_committed().next());
        if highest.is_none_or(|highest| Some(highest.id.layout) != newest_layout)
            || self.is_version_outdated(context, coordination)
        {
            return Err(Outcome::Stale);
        }
        let is_first_check = !std::mem::replace(&mut coordination.has_rechecked_versions, true);
        if is_first_check && coordination.history.forget_peer_versions() {
            return Ok(());
        }
        Err(Outcome::Failed(self.describe_failure(context, coordination)))
    }

    fn describe_failure(&self, context: &Context, coordination: &mut Coordination) -> RequestError {
        let Coordination { key_id, target, history, attempt_count, .. } = coordination;
        let version = context.keys.get_entry(key_id).and_then(|entry| entry.get_committed().next());
        let holders = version.into_iter().flat_map(|version| version.record.holders);
        let mut message = format!(
            "node_id {} found no 3 holders to sign with key_id {key_id} in {attempt_count} attempts",
            context.id
        );
        for holder in holders.filter(|holder| *holder != context.id) {
            let lacks_version = history.get_holder(holder).versions.is_some();
            let reason = self
                .find_exclusion_reason(context, holder, target.get_scheme().into(), history)
                .or(lacks_version.then_some("lacks the version"))
                .or(context.is_silent(holder).then_some("is silent"));
            message.extend(reason.map(|reason| format!("; node_id {holder} {reason}")));
        }
        let code =
            if coordination.is_overloaded { ErrorCode::Overloaded } else { ErrorCode::Unavailable };
        RequestError::new(code, message)
    }

    /// S6: when silent holders return, their requests resume within the window, not all at once.
    fn acquire_slot(&mut self, coordination: &mut Coordination) -> bool {
        let protocol = Protocol::from(coordination.target.get_scheme());
        let lane = &mut self.lanes[protocol as usize];
        coordination.has_slot =
            coordination.has_slot || lane.reacquire_slots(protocol, &coordination.request);
        coordination.has_slot
    }

    fn release_slot(&mut self, coordination: &mut Coordination) {
        if std::mem::take(&mut coordination.has_slot) {
            self.lanes[Protocol::from(coordination.target.get_scheme()) as usize]
                .release_slots(&coordination.request);
        }
    }

    fn finish_coordination(
        &mut self,
        context: &mut Context,
        mut coordination: Coordination,
        outcome: Outcome,
    ) {
        self.release_slot(&mut coordination);
        let Coordination { requester, request, key_id, attempts, .. } = coordination;
        attempts.into_iter().for_each(|attempt| self.close_attempt(context, attempt));
        match outcome {
            Outcome::Signed(output) => context.respond(requester, Ok(Response::Signature(output))),
            Outcome::Failed(error) => context.refuse_request(requester, &request, error),
            Outcome::Stale => {
                context.emit_event(Event::KeyRequested { sender: context.id, key_id });
                let request = Box::new(Arc::unwrap_or_clone(request));
                context.emit_event(Event::RequestUnserved { requester, request });
            }
        }
    }
}
