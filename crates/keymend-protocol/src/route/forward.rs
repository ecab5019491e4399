//! An entry node's search for a holder that serves a request: whom it asks, and when (S5).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use rand::RngExt;

use super::{Answer, Requester, RouteMessage, Routes, is_dealing};
use crate::api::{ErrorCode, Operation, Request, RequestError, Response};
use crate::attempts::Cause;
use crate::conclusion::Conclusion;
use crate::decision::{CallTime, Hedge, Plan, select_plan};
use crate::delegation::{OpenAttempts, ROUND_TRIP_COUNT, decide_delegated_hedge};
use crate::health::ShareState;
use crate::key::NameVotes;
use crate::key::VersionId;
use crate::link::HEARTBEAT_INTERVAL;
use crate::peer_health::PeerHealth;
use crate::release_guard::ReleasePurpose;
use crate::schedule::{Timer, TimerId};
use crate::verdict::{Denial, KeyEvidence};
use crate::{Context, Counter, Instant, NodeId};

/// How often a holder that owes an answer is probed, and its requests are checked.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Holders whose expected latencies differ by less than this share the requests.
const LATENCY_STEP: Duration = Duration::from_millis(10);
/// Within this time, a correct holder answers a single request, and some item of each batch.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers a holder's queue of dealings or of batch items.
const QUEUED_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) enum RoutingTimer {
    /// Requests may still await this holder.
    Watch(NodeId),
    /// The deadline of the request with this route ID has passed.
    Deadline(u64),
}

impl From<RoutingTimer> for Timer {
    fn from(timer: RoutingTimer) -> Self {
        Self::Routing(timer)
    }
}

/// A request that one holder has yet to answer.
pub(super) struct ForwardedAttempt {
    /// [`Cause::Slowness`] makes it speculative, so that a holder with a queue refuses it.
    pub(super) cause: Cause,
    pub(super) sent_at: Instant,
}

pub(super) struct Route {
    pub(super) requester: Requester,
    pub(super) request: Request,
    /// The holders in each active layout, and those of them that have denied the key.
    pub(super) evidence: KeyEvidence,
    /// A version that a read has already found. Only a higher one answers it.
    pub(super) outdated_version: Option<VersionId>,
    /// The conclusive tag of the cluster state from which the placements in `evidence` stem.
    pub(super) state_tag: Option<u64>,
    pub(super) untried: VecDeque<NodeId>,
    pub(super) awaited: BTreeMap<NodeId, ForwardedAttempt>,
    pub(super) verifying_count: usize,
    /// Whether the holders in retired layouts have been added to `untried`.
    pub(super) includes_retired_layouts: bool,
    pub(super) name_votes: NameVotes,
    pub(super) errors: Vec<RequestError>,
    /// When the latest attempt was sent.
    attempted_at: Instant,
    deadline_timer: Option<TimerId>,
}

impl Route {
    /// Moves `holder` from `untried` to `awaited`.
    fn send_request(&mut self, context: &mut Context, route_id: u64, holder: NodeId, cause: Cause) {
        let mut hint = self.requester.call.build_hint(context.get_now());
        let silent = self.awaited.keys().copied().filter(|holder| context.is_silent(*holder));
        let mut failed_nodes = silent.chain(hint.failed_nodes.into_iter().flatten());
        hint.failed_nodes = std::array::from_fn(|_| failed_nodes.next());
        hint.is_speculative |= cause == Cause::Slowness;
        context.add_count(Counter::Forwards(cause), 1);
        context.send_message(
            holder,
            RouteMessage::Forward { route_id, hint, request: Box::new(self.request.clone()) },
        );
        self.untried.retain(|untried| *untried != holder);
        self.attempted_at = context.get_now();
        self.awaited.insert(holder, ForwardedAttempt { cause, sent_at: self.attempted_at });
    }

    fn get_time(&self, context: &Context) -> CallTime {
        let age = self.requester.call.get_age(context.get_now());
        CallTime { age, latency_target: context.limits.latency_target }
    }

    /// Returns the duration of an attempt at the nearest holder. It takes 2 round trips with the
    /// others, which are about as far from it as from here.
    fn estimate_duration(&self, context: &Context) -> Duration {
        let mut round_trips: Vec<_> = (self.evidence.placements.iter().take(1).flatten())
            .filter_map(|holder| context.links.get_round_trip(*holder))
            .collect();
        round_trips.sort_unstable();
        round_trips.truncate(THRESHOLD);
        let range = round_trips.first().zip(round_trips.last());
        range.map_or(Duration::ZERO, |(near, far)| *near + (ROUND_TRIP_COUNT - 1) * *far)
    }

    /// Returns the first of `untried` that can be on time, or that is not far slower than the others.
    fn select_holder(&self, context: &Context) -> Option<NodeId> {
        let plans = self.untried.iter().zip(0..).map(|(holder, cost)| {
            let duration = predict_response_time(context, *holder) * ROUND_TRIP_COUNT;
            (*holder, Plan { duration, cost, ..Plan::default() })
        });
        select_plan(self.get_time(context), plans).map(|(holder, _)| holder)
    }

    fn decide_hedge(&self, context: &Context) -> (Hedge, Cause) {
        let (now, duration) = (context.get_now(), self.estimate_duration(context));
        let response_delays =
            self.awaited.keys().map(|holder| get_response_delay(context, *holder));
        // For a batch item, a long wait is no sign of a fault.
        let elapsed = if self.may_queue() { Duration::ZERO } else { now - self.attempted_at };
        let attempts = OpenAttempts {
            response_delay: response_delays.min().unwrap_or_default(),
            fallback_delay: (self.select_holder(context))
                .map_or(Duration::ZERO, |holder| get_response_delay(context, holder)),
            overdue: elapsed.saturating_sub(duration),
            batch_factor: 1,
        };
        decide_delegated_hedge(self.get_time(context), attempts, duration)
    }

    fn may_queue(&self) -> bool {
        is_dealing(&self.request.item.operation) || self.requester.call.is_batch(&self.request)
    }

    fn get_deadline(&self) -> Instant {
        let timeout = if self.may_queue() { QUEUED_TIMEOUT } else { READ_TIMEOUT };
        self.requester.call.get_deadline().min(self.requester.call.received_at + timeout)
    }
}

impl Routes {
    /// `own_denial` counts like that of another holder.
    pub(crate) fn forward_request(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: Request,
        own_denial: Option<Denial>,
        outdated_version: Option<VersionId>,
    ) {
        let operation = &request.item.operation;
        let admission = match operation {
            // Unlike a key ID, a name can be guessed, so its existence needs the permission too.
            Operation::GetNamedKey { namespace, .. } => {
                context.authorize_request(&request, Some(*namespace))
            }
            _ => context.admit_request(&request),
        };
        let admission =
            admission.and_then(|_| context.check_key_status(operation)).and_then(|()| {
                // S6: a client can fill half of what the others leave.
                let client_count =
                    self.client_counts.get(&request.authorization.client).unwrap_or(&0);
                match self.forwarded.len() {
                    count if count + client_count >= context.limits.forwarded_requests => {
                        Err(RequestError::new(
                            ErrorCode::Overloaded,
                            format!("node_id {} is forwarding {count} requests", context.id),
                        ))
                    }
                    _ => Ok(()),
                }
            });
        if let Err(error) = admission {
            return context.refuse_request(requester, &request, error);
        }
        let seed = request.get_placement_seed().unwrap_or_else(|| request.derive_seed());
        // S7: only the newest layout deals a creation, but an older one can have lost its key.
        let placements: Vec<_> = context
            .cluster
            .get_active_layouts()
            .map(|placement| placement.select_holders(seed))
            .collect();
        let rotation = context.rng.random_range(0..HOLDER_COUNT);
        let mut untried = VecDeque::new();
        // This node would have the key if that were in a layout in which it is a holder.
        let has_shares = context.condition.shares != ShareState::Recovering;
        let mut ordered = placements.clone();
        ordered.sort_by_key(|holders| {
            has_shares && !operation.is_creation() && holders.contains(&context.id)
        });
        for mut holders in ordered {
            holders.rotate_left(rotation);
            holders.sort_by_cached_key(|holder| rank_holder(context, *holder));
            holders.into_iter().for_each(|holder| probe_slow_holder(context, holder));
            for holder in holders {
                if holder != context.id
                    && context.is_reachable(holder)
                    && !untried.contains(&holder)
                {
                    untried.push_back(holder);
                }
            }
        }
        // Random, so that an answer to an earlier process of this node matches nothing.
        let route_id = context.rng.random();
        let mut evidence = KeyEvidence::new(placements);
        evidence.holders.extend(own_denial.map(|denial| (context.id, denial.into())));
        let mut route = Route {
            requester,
            request,
            evidence,
            outdated_version,
            state_tag: context.get_conclusive_tag(Conclusion::NoOtherVersion),
            untried,
            awaited: BTreeMap::new(),
            verifying_count: 0,
            includes_retired_layouts: false,
            name_votes: NameVotes::default(),
            errors: Vec::new(),
            attempted_at: context.get_now(),
            deadline_timer: None,
        };
        let timeout = route.get_deadline() - context.get_now();
        route.deadline_timer = Some(context.start_timer(timeout, RoutingTimer::Deadline(route_id)));
        *self.client_counts.entry(route.request.authorization.client).or_default() += 1;
        self.forwarded.insert(route_id, route);
        self.budget.record_call();
        self.ask_holder(context, route_id, Cause::First);
    }

    pub(crate) fn handle_timer(&mut self, context: &mut Context, timer: RoutingTimer) {
        match timer {
            RoutingTimer::Watch(holder) => self.watch_holder(context, holder),
            RoutingTimer::Deadline(route_id) => self.fail_route(context, route_id),
        }
    }

    /// Forwards to one more holder, if the budget for `cause` allows it.
    pub(super) fn ask_holder(&mut self, context: &mut Context, route_id: u64, cause: Cause) {
        let Some(route) = self.forwarded.get_mut(&route_id) else { return };
        if context.get_now() >= route.get_deadline() {
            return self.fail_route(context, route_id);
        }
        // S6: after an overload, only a request that has nothing else and can be on time goes on.
        let is_useful = cause != Cause::Overload
            || (route.awaited.is_empty()
                && route.estimate_duration(context) < route.get_time(context).get_remaining());
        if let Some(holder) = route.select_holder(context)
            && is_useful
            && self.budget.acquire_token(cause)
        {
            route.send_request(context, route_id, holder, cause);
        }
        self.await_answers(context, route_id);
    }

    fn hedge_route(&mut self, context: &mut Context, route_id: u64) {
        let Some(route) = self.forwarded.get(&route_id) else { return };
        // The decision compares the delay of the awaited holders with that of the next one.
        if route.awaited.keys().all(|holder| get_response_delay(context, *holder) >= LATENCY_STEP)
            && let Some(holder) = route.select_holder(context).filter(|id| context.has_link(*id))
        {
            context.probe_peer(holder);
        }
        match route.decide_hedge(context) {
            (Hedge::Wait(_), _) => {}
            (Hedge::Start, cause) => self.ask_holder(context, route_id, cause),
            // Of the first holder and 2 more, at least one is correct.
            (Hedge::StartAll, cause) => {
                (1..THRESHOLD).for_each(|_| self.ask_holder(context, route_id, cause))
            }
        }
    }

    /// S7: forwards to every remaining holder, because the answer needs their votes.
    pub(super) fn ask_all_holders(&mut self, context: &mut Context, route_id: u64) {
        let Some(route) = self.forwarded.get_mut(&route_id) else { return };
        for holder in route.untried.clone() {
            route.send_request(context, route_id, holder, Cause::Failure);
        }
        self.await_answers(context, route_id);
    }

    /// Watches the awaited holders, or fails the request if nobody is left to answer.
    fn await_answers(&mut self, context: &mut Context, route_id: u64) {
        let Some(route) = self.forwarded.get(&route_id) else { return };
        if route.awaited.is_empty() && route.verifying_count == 0 {
            return self.fail_route(context, route_id);
        }
        for holder in route.awaited.keys() {
            if !is_dealing(&route.request.item.operation)
                && !self.watched_holders.contains_key(holder)
            {
                self.watched_holders.insert(*holder, context.get_now());
                context.start_timer(WATCH_INTERVAL, RoutingTimer::Watch(*holder));
            }
        }
    }

    /// Probes `holder` while requests await it, and hedges those that need it. L2: a dealing is never hedged.
    fn watch_holder(&mut self, context: &mut Context, holder: NodeId) {
        let mut waiting = (self.forwarded.iter())
            .filter(|(_, route)| {
                route.awaited.contains_key(&holder) && !is_dealing(&route.request.item.operation)
            })
            .peekable();
        if waiting.peek().is_none() {
            self.watched_holders.remove(&holder);
            return;
        }
        context.start_timer(WATCH_INTERVAL, RoutingTimer::Watch(holder));
        let round_trip = context.links.get_round_trip(holder);
        context.get_health(holder).set_link_round_trip(round_trip);
        context.probe_peer(holder);
        // A queue of batch items is long, and only a delayed holder can cause their hedge.
        let is_delayed = get_response_delay(context, holder) >= LATENCY_STEP;
        let route_ids = waiting
            .filter(|(_, route)| !route.untried.is_empty() && (is_delayed || !route.may_queue()));
        for route_id in route_ids.map(|(route_id, _)| *route_id).collect::<Vec<_>>() {
            self.hedge_route(context, route_id);
        }
    }

    /// P6: stops waiting for holders that are unreachable, withhold all answers or have lost a request.
    pub(crate) fn expire_routes(&mut self, context: &mut Context) {
        self.budget.record_time(HEARTBEAT_INTERVAL);
        let now = context.get_now();
        let mut abandoned = Vec::new();
        for (route_id, route) in &self.forwarded {
            for (holder, attempt) in &route.awaited {
                let is_stalled = !is_dealing(&route.request.item.operation)
                    && (self.watched_holders.get(holder))
                        .is_some_and(|time| now - attempt.sent_at.max(*time) > READ_TIMEOUT);
                if is_stalled || !context.is_reachable(*holder) {
                    abandoned.push((*holder, *route_id));
                }
            }
        }
        for (holder, route_id) in abandoned {
            self.handle_answer(context, holder, route_id, Answer::Unable);
        }
        self.check_awaited_holders(context);
    }

    /// Stops waiting for `holder`, whose link has closed.
    pub(crate) fn reroute_from_peer(&mut self, context: &mut Context, holder: NodeId) {
        let waiting =
            self.forwarded.iter().filter(|(_, route)| route.awaited.contains_key(&holder));
        for route_id in waiting.map(|(route_id, _)| *route_id).collect::<Vec<_>>() {
            self.handle_answer(context, holder, route_id, Answer::Unable);
        }
    }

    pub(super) fn remove_route(&mut self, context: &mut Context, route_id: u64) -> Option<Route> {
        let route = self.forwarded.remove(&route_id)?;
        route.deadline_timer.into_iter().for_each(|timer| context.cancel_timer(timer));
        let client = route.request.authorization.client;
        if *self.client_counts.entry(client).and_modify(|count| *count -= 1).or_default() == 0 {
            self.client_counts.remove(&client);
        }
        Some(route)
    }

    pub(super) fn finish_route(
        &mut self,
        context: &mut Context,
        route_id: u64,
        result: Result<Response, RequestError>,
    ) {
        let Some(route) = self.remove_route(context, route_id) else { return };
        if let Err(error) = &result
            && error.code.is_retryable()
        {
            context.log_request(&route.request, &route.requester.call, || error.message.clone());
        }
        // T9: it can wait behind this node's own signatures, and is then authorized again.
        if let (Ok(Response::Signature(output)), Operation::Sign(arguments)) =
            (&result, &route.request.item.operation)
        {
            let (key_id, namespace) = (arguments.key_id, output.descriptor.namespace);
            let request = route.request.into();
            let guard = context.create_release_guard(ReleasePurpose::Signature {
                request,
                key_id,
                namespace,
            });
            context.releases.guard_output(route.requester.origin.into(), 0, guard);
        }
        context.send_response(route.requester, result);
    }
}

fn predict_response_time(context: &Context, holder: NodeId) -> Duration {
    let health = context.peer_health.get(&holder);
    health.map_or(Duration::ZERO, |health| health.predict_response_time(context.get_now()))
}

/// Returns the time by which `holder` answers later than usual.
fn get_response_delay(context: &Context, holder: NodeId) -> Duration {
    let usual = context.peer_health.get(&holder).map(PeerHealth::get_usual_response_time);
    predict_response_time(context, holder) - usual.unwrap_or_default()
}

/// Probes `holder` if it is slower than its link has been, because an avoided one yields no samples.
fn probe_slow_holder(context: &mut Context, holder: NodeId) {
    let round_trip = context.links.get_round_trip(holder);
    if round_trip.is_some_and(|time| predict_response_time(context, holder) > time + LATENCY_STEP) {
        context.probe_peer(holder);
    }
}

/// Orders the holders of one layout. An open link is cheaper than a new one.
fn rank_holder(context: &Context, holder: NodeId) -> impl Ord + use<> {
    let load = context.peer_health.get(&holder).map(|health| health.get_load(context.get_now()));
    let latency =
        context.links.get_round_trip(holder).unwrap_or_default() + load.unwrap_or_default();
    let is_degraded =
        context.is_silent(holder) || (context.has_link(holder) && context.is_degraded(holder));
    (!context.is_responsive(holder), is_degraded, latency.as_micros() / LATENCY_STEP.as_micros())
}
