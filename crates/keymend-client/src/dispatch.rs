//! The attempts of one request: routing, hedging (S5) and retries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use keymend_types::api::{AttemptHint, ErrorCode, Operation, Request, RequestError, Response};
use keymend_types::attempts::{Cause, Situation, Token, plan_attempts};
use keymend_types::cluster::has_quorum;
use keymend_types::{NodeId, Seed};
use rand::RngExt;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use crate::cluster::View;
use crate::connection::STALL_TIMEOUT;
use crate::endpoint::{Endpoint, PACKET_COST_US, Reachability, Reservation};
use crate::exchange::{decode_results, encode_requests};
use crate::key_votes::KeyVotes;
use crate::upload::Upload;
use crate::{Client, Error, Key, Result};

/// A request in flight probes its node after this long without any answer from that node.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(15);
/// The same for a request that is not hedged or is already late. Under overload, frequent checks of
/// all the late requests would exhaust the client's CPU.
const SLOW_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The requests in flight to one node are checked at most once per this time, all together.
const CHECK_COST: Duration = Duration::from_micros(50);
/// S5: of the first node and the 2 nodes of a hedge, at least one is honest and answers.
const HEDGE_WIDTH: usize = THRESHOLD - 1;
/// The holders, and 2 other nodes in case only this client cannot reach the holders.
const NODES_PER_PASS: usize = HOLDER_COUNT + 2;
/// Retryable refusals that move on to the next node without a delay.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A batch may take one more hedge delay for this many items.
const ITEMS_PER_HEDGE_DELAY: u32 = 16;

/// The first attempt of a batch item or of a combined call.
pub(crate) struct SentAttempt {
    pub(crate) node: Reservation,
    pub(crate) started: Instant,
    /// It is not verified.
    pub(crate) result: BoxFuture<'static, Result<Response>>,
    pub(crate) is_combined: bool,
    pub(crate) upload: Option<Arc<Upload>>,
}

struct OpenAttempt {
    node: Reservation,
    started: Instant,
    token: Option<Token>,
    upload: Option<Arc<Upload>>,
}

/// The state of one request from its first attempt to its result.
struct Dispatch<'a> {
    client: &'a Client,
    request: &'a Request,
    started: Instant,
    deadline: Instant,
    is_hedged: bool,
    is_combined: bool,
    results: FuturesUnordered<BoxFuture<'a, (NodeId, Result<Response>)>>,
    in_flight: Vec<OpenAttempt>,
    /// The nodes that were silent at the latest hedge.
    silent_nodes: Vec<NodeId>,
    /// The nodes used in the current pass over the candidates.
    tried: Vec<NodeId>,
    /// The nodes that gave a refusal which is not retryable, each with its latest code.
    refusers: BTreeMap<NodeId, ErrorCode>,
    /// The nodes that answered a request which is not hedged with `unavailable`.
    failed: Vec<NodeId>,
    key_votes: KeyVotes,
    last_error: Option<Error>,
    retry_at: Option<Instant>,
    refusal_count: u32,
    delay_count: u32,
    hedge_at: Instant,
    hedge_delay: Duration,
    /// The end of the wait for an overloaded cluster.
    overload_deadline: Instant,
    waiting_permit: Option<OwnedSemaphorePermit>,
    /// Held from a late request's retry until its result or its first check.
    late_permit: Option<OwnedSemaphorePermit>,
}

impl Client {
    /// Returns the verified result of `request`. A batch passes the attempt that it has sent.
    pub(crate) async fn dispatch_request(
        &self,
        request: &Request,
        first_attempt: Option<SentAttempt>,
        deadline: Instant,
    ) -> Result<Response> {
        let started = first_attempt.as_ref().map_or_else(Instant::now, |attempt| attempt.started);
        let is_combined = first_attempt.as_ref().is_some_and(|attempt| attempt.is_combined);
        let mut dispatch = Dispatch::new(self, request, is_combined, started, deadline);
        match first_attempt {
            Some(SentAttempt { node, result, upload, .. }) => {
                dispatch.track_attempt(OpenAttempt { node, started, token: None, upload }, result)
            }
            None if request.item.operation.is_key_read() => {
                (0..THRESHOLD).try_for_each(|_| dispatch.start_retry(started))?
            }
            None => dispatch.start_retry(started)?,
        }
        let result = dispatch.run_attempts().await;
        dispatch.log_result(&result);
        result
    }

    /// Returns once the first attempt of `request` needs a hedge, or a look at its own.
    ///
    /// The items of one HTTP request share this, so that each needs no timer.
    pub(crate) async fn watch_attempt(
        &self,
        endpoint: &Arc<Endpoint>,
        request: &Request,
        deadline: Instant,
    ) {
        let started = Instant::now();
        let end = deadline.min(started + self.get_hedge_delay(request, false));
        let mut next_check = started + CHECK_INTERVAL;
        while is_hedged(request) && next_check < end {
            sleep_until(next_check).await;
            let (now, interval) =
                (Instant::now(), self.get_check_interval(request, false, started.elapsed()));
            if endpoint.check_reachability(interval) != Reachability::Responsive {
                return;
            }
            next_check = find_next_check(endpoint, now, interval);
        }
    }

    fn get_hedge_delay(&self, request: &Request, is_combined: bool) -> Duration {
        self.shared.pacing.lock().get_hedge_delay(self.latency_target)
            * get_batch_factor(request, is_combined)
    }

    fn get_check_interval(&self, request: &Request, is_combined: bool, age: Duration) -> Duration {
        if is_hedged(request) && age <= self.latency_target {
            SLOW_CHECK_INTERVAL.min(CHECK_INTERVAL * get_batch_factor(request, is_combined))
        } else {
            SLOW_CHECK_INTERVAL
        }
    }
}

impl<'a> Dispatch<'a> {
    fn new(
        client: &'a Client,
        request: &'a Request,
        is_combined: bool,
        now: Instant,
        deadline: Instant,
    ) -> Self {
        client.shared.pacing.lock().record_call(now);
        let hedge_delay = client.get_hedge_delay(request, is_combined);
        Self {
            client,
            request,
            started: now,
            is_hedged: is_hedged(request),
            is_combined,
            results: FuturesUnordered::new(),
            in_flight: Vec::new(),
            tried: Vec::new(),
            refusers: BTreeMap::new(),
            failed: Vec::new(),
            key_votes: KeyVotes::default(),
            last_error: None,
            retry_at: None,
            refusal_count: 0,
            delay_count: 0,
            hedge_at: now + hedge_delay,
            hedge_delay,
            silent_nodes: Vec::new(),
            deadline,
            overload_deadline: now + client.timeout / 2,
            waiting_permit: None,
            late_permit: None,
        }
    }

    async fn run_attempts(&mut self) -> Result<Response> {
        let mut interval =
            self.client.get_check_interval(self.request, self.is_combined, Duration::ZERO);
        // Most requests end before their first check, so it needs no look at the node.
        let mut next_check = Some(self.started + interval);
        loop {
            let wake_at =
                [self.retry_at, next_check].into_iter().flatten().fold(self.deadline, Ord::min);
            tokio::select! {
                biased;
                Some((node_id, result)) = self.results.next() => {
                    if let Some(response) = self.finish_attempt(node_id, result)? {
                        return Ok(response);
                    }
                }
                () = sleep_until(wake_at) => self.check_attempts(interval)?,
            }
            self.late_permit = None;
            let now = Instant::now();
            if now >= self.deadline {
                return Err(self.client.describe_timeout(self.last_error.take()));
            }
            if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
                self.start_retry(now)?;
            }
            interval =
                self.client.get_check_interval(self.request, self.is_combined, now - self.started);
            next_check = self
                .in_flight
                .iter()
                .map(|OpenAttempt { node, .. }| {
                    find_next_check(&node.0, now, interval)
                        .max(now + CHECK_COST * node.0.count_in_flight())
                })
                .min();
        }
    }

    /// Hedges, or abandons an unhedged attempt, when the nodes in use are silent or slow.
    fn check_attempts(&mut self, interval: Duration) -> Result<()> {
        let now = Instant::now();
        self.client.check_creation_holders(self.request, now - self.started, &self.failed)?;
        let check = |open: &OpenAttempt| open.node.0.check_reachability(interval);
        let Some(best) = self.in_flight.iter().map(check).min() else { return Ok(()) };
        let is_uploading = |open: &OpenAttempt| {
            let Some(upload) = &open.upload else { return false };
            if best == Reachability::Unreachable {
                self.client.start_link_check(upload, &open.node.0, self.request);
            }
            let max_duration = match best {
                Reachability::Unreachable if !upload.is_target_confirmed() => STALL_TIMEOUT,
                // Leaves time for a hedge.
                _ => (self.deadline - open.started) * 3 / 4,
            };
            now - open.started < upload.estimate_duration().min(max_duration)
        };
        if self.in_flight.iter().any(is_uploading) {
            return Ok(());
        }
        if self.is_hedged && best != Reachability::Responsive {
            self.silent_nodes = self.in_flight.iter().map(|open| open.node.0.node_id).collect();
            self.start_planned_attempts(Cause::Silence, now);
        } else if self.is_hedged && now >= self.hedge_at {
            self.start_planned_attempts(Cause::Slowness, now);
        } else if best == Reachability::Unreachable {
            self.results.clear();
            self.last_error =
                self.in_flight.pop().map(|open| Error::Unreachable(open.node.0.node_id));
            self.retry_at = Some(now);
        }
        Ok(())
    }

    /// Starts the attempts that the plan for `cause` has, and returns whether there were any.
    fn start_planned_attempts(&mut self, cause: Cause, now: Instant) -> bool {
        let pacing = &self.client.shared.pacing;
        let situation = Situation {
            cause,
            age: now - self.started,
            latency_target: self.client.latency_target,
            attempt_duration: pacing.lock().estimate_attempt_duration(),
            detection_time: self.hedge_delay,
            full_width: HEDGE_WIDTH as u32,
        };
        let count = plan_attempts(&situation, &pacing.lock().budget);
        for index in 0..count {
            let Some(endpoint) = self.select_untried_endpoint(now) else {
                // The pass is over, so a later hedge may return to the nodes that failed.
                if now >= self.hedge_at {
                    self.start_pass();
                    self.hedge_at = now + self.hedge_delay;
                }
                return index > 0;
            };
            let token = pacing.lock().budget.record_attempt(cause, index);
            self.start_attempt(endpoint, now, cause == Cause::Slowness, token);
            self.hedge_at = now + self.hedge_delay;
        }
        count > 0
    }

    /// Starts the first attempt, or one after a failure.
    fn start_retry(&mut self, now: Instant) -> Result<()> {
        let is_late = self.is_hedged && self.is_late(now);
        let permit = is_late.then(|| self.client.shared.pacing.lock().acquire_late_permit());
        if matches!(permit, Some(None)) {
            self.delay_retry(now);
            return self.check_overload(now);
        }
        let Some(endpoint) = self.select_untried_endpoint(now) else {
            self.start_pass();
            self.delay_retry(now);
            return Ok(());
        };
        self.late_permit = permit.flatten();
        self.start_attempt(endpoint, now, false, None);
        Ok(())
    }

    fn select_untried_endpoint(&self, now: Instant) -> Option<Arc<Endpoint>> {
        let view = self.client.shared.cluster.get_view();
        select_endpoint(&view, self.request.get_placement_seed(), &self.tried, &[], now).or_else(
            || {
                // A read that one node has answered needs more, which may all be non-holders.
                let has_votes = !self.key_votes.is_empty();
                has_votes.then(|| select_other_endpoint(&view, &self.tried, now)).flatten()
            },
        )
    }

    fn is_late(&self, now: Instant) -> bool {
        now - self.started >= self.client.latency_target
    }

    /// S6: asks another holder within the budget. Otherwise the request waits until it is late, so
    /// that it only uses capacity which the others leave.
    fn retry_after_overload(&mut self, now: Instant) -> Result<()> {
        self.refusal_count += 1;
        if !self.in_flight.is_empty()
            || (self.refusal_count <= IMMEDIATE_RETRY_COUNT
                && self.start_planned_attempts(Cause::Overload, now))
        {
            return Ok(());
        }
        self.delay_retry(now.max(self.started + self.client.latency_target));
        self.check_overload(now)
    }

    /// S6: a bounded number of requests wait, so a burst loses none and an open-loop caller's
    /// requests do not pile up.
    fn check_overload(&mut self, now: Instant) -> Result<()> {
        let code = self.last_error.as_ref().and_then(Error::get_code);
        if !self.in_flight.is_empty() || code != Some(ErrorCode::Overloaded) {
            return Ok(());
        }
        if self.waiting_permit.is_none() {
            self.waiting_permit = self.client.shared.pacing.lock().acquire_waiting_permit();
        }
        let is_final = self.waiting_permit.is_none() || now >= self.overload_deadline;
        self.last_error.take_if(|_| is_final).map_or(Ok(()), Err)
    }

    fn start_attempt(
        &mut self,
        endpoint: Arc<Endpoint>,
        now: Instant,
        is_speculative: bool,
        token: Option<Token>,
    ) {
        let hint = AttemptHint {
            age_ms: (now - self.started).as_millis() as u32,
            failed_nodes: std::array::from_fn(|index| self.silent_nodes.get(index).copied()),
            is_speculative,
            is_combined: self.is_combined,
            ..build_first_hint(now, self.deadline)
        };
        let (request, node) = (self.request, Reservation::new(endpoint.clone()));
        let (client, requests) = (self.client, std::slice::from_ref(request));
        let upload = client.register_upload(requests);
        // After a backoff, even a node that answers probes late gets the body.
        let check = upload.clone().filter(|_| self.delay_count == 0);
        let check = check.map(|upload| (upload, self.tried.clone()));
        let result = async move {
            if let Some((upload, tried)) = check {
                client.check_upload_target(&upload, &endpoint, request, &tried).boxed().await?;
            }
            let response = endpoint.send_request(encode_requests(requests, &hint)).await?;
            decode_results(requests, &response)?.swap_remove(0)
        };
        self.track_attempt(OpenAttempt { node, started: now, token, upload }, result);
    }

    /// Logs a signing request that has failed or, unless it is a batch item, was late.
    fn log_result(&self, result: &Result<Response>) {
        let now = Instant::now();
        let is_notable = result.as_ref().map_or_else(Error::is_retryable, |_| {
            self.is_late(now) && (self.is_combined || self.request.proof.is_empty())
        });
        if is_notable
            && matches!(self.request.item.operation, Operation::Sign(_))
            && self.client.shared.pacing.lock().acquire_log_line(now)
        {
            tracing::warn!(
                request_id = %self.request.item.request_id,
                duration = ?(now - self.started),
                is_signed = result.is_ok(),
                tried_nodes = ?self.tried,
                silent_nodes = ?self.silent_nodes,
                last_error = ?result.as_ref().err().or(self.last_error.as_ref()).map(Error::to_string),
                "slow or failed request"
            );
        }
    }

    fn start_pass(&mut self) {
        self.tried = self.in_flight.iter().map(|open| open.node.0.node_id).collect();
        // Of nodes that disagree, some have an outdated cluster state, which gossip corrects.
        let first_code = self.refusers.values().next();
        if self.refusers.values().all(|code| Some(code) == first_code) {
            self.tried.extend(self.refusers.keys());
        }
    }

    fn delay_retry(&mut self, now: Instant) {
        let backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << self.delay_count.min(8)));
        self.retry_at = Some(now + backoff.mul_f32(self.client.get_rng().random_range(0.5..1.0)));
        self.delay_count += 1;
    }

    fn track_attempt(
        &mut self,
        attempt: OpenAttempt,
        result: impl Future<Output = Result<Response>> + Send + 'a,
    ) {
        let (client, request, endpoint) = (self.client, self.request, attempt.node.0.clone());
        let node_id = endpoint.node_id;
        let verified =
            async move { client.verify_response(&endpoint, request, result.await?).await };
        self.results.push(verified.map(move |result| (node_id, result)).boxed());
        self.in_flight.push(attempt);
        self.tried.push(node_id);
    }

    /// S7: only 3 holders of one layout include an honest node. Any number of other nodes may lie.
    fn is_refusal_final(&self, code: ErrorCode) -> bool {
        let has_refused = |node_id: &NodeId| self.refusers.get(node_id) == Some(&code);
        let Some(seed) = self.request.get_placement_seed() else {
            return self.refusers.keys().copied().filter(has_refused).count() >= THRESHOLD;
        };
        self.client.shared.cluster.get_state().get_active_layouts().any(|placement| {
            let holders = placement.select_holders(seed);
            has_quorum(&holders, has_refused)
        })
    }

    /// S7: returns the result of a read once 3 nodes agree. Until then, it keeps enough attempts open.
    fn count_vote(&mut self, node_id: NodeId, key: Key, now: Instant) -> Option<Key> {
        let result = self.key_votes.add_vote(&self.client.get_cluster_state(), node_id, key);
        if let Err(missing_count) = result {
            let message = format!("fewer than {THRESHOLD} nodes agree on the key and its status");
            self.last_error = Some(RequestError::new(ErrorCode::Unavailable, message).into());
            if self.in_flight.len() < missing_count {
                self.retry_at = Some(now);
            }
        }
        result.ok()
    }

    fn finish_attempt(
        &mut self,
        node_id: NodeId,
        result: Result<Response>,
    ) -> Result<Option<Response>> {
        let now = Instant::now();
        let index = self.in_flight.iter().position(|open| open.node.0.node_id == node_id);
        let OpenAttempt { node, started, token, upload } =
            self.in_flight.swap_remove(index.expect("every result has an attempt in flight"));
        let error = match result {
            Ok(response) => {
                if self.is_hedged {
                    let mut pacing = self.client.shared.pacing.lock();
                    pacing.record_latency(
                        (now - started) / get_batch_factor(self.request, self.is_combined),
                    );
                    upload.inspect(|upload| upload.record_success(self.request, now - started));
                    token.into_iter().for_each(|token| pacing.budget.refund_token(token));
                }
                // A node that withholds its answers must not keep attracting requests.
                let overtaken = self
                    .in_flight
                    .iter()
                    .filter(|earlier| started - earlier.started >= self.hedge_delay);
                overtaken.for_each(|earlier| earlier.node.0.apply_penalty());
                return Ok(match response {
                    Response::Key(key) if self.request.item.operation.is_key_read() => {
                        self.count_vote(node_id, key, now).map(Response::Key)
                    }
                    response => Some(response),
                });
            }
            Err(error) if self.is_hedged && error.get_code() == Some(ErrorCode::Overloaded) => {
                self.last_error = Some(error);
                return self.retry_after_overload(now).map(|()| None);
            }
            Err(error) => error,
        };
        self.retry_at = Some(now);
        match &error {
            // Two holders may lie or have an outdated cluster state, so a refusal needs a third.
            Error::Refused(refusal) if !refusal.code.is_retryable() => {
                self.refusers.insert(node_id, refusal.code);
                if self.is_refusal_final(refusal.code) {
                    return Err(error);
                }
            }
            Error::Refused(_) | Error::InvalidResponse(_) => {
                // Every node refuses a key without a quorum, which says nothing about its other keys.
                if !self.is_late(started) || error.get_code() != Some(ErrorCode::Unavailable) {
                    node.0.apply_penalty();
                }
                self.client.shared.cluster.request_sync();
                self.refusal_count += 1;
                if self.refusal_count > IMMEDIATE_RETRY_COUNT {
                    self.delay_retry(now);
                }
            }
            _ => {}
        }
        if !self.is_hedged && error.get_code() == Some(ErrorCode::Unavailable) {
            self.failed.push(node_id);
        }
        self.last_error = Some(error);
        self.client.check_creation_holders(self.request, now - self.started, &self.failed)?;
        Ok(None)
    }
}

/// Creations and refreshes are never hedged (L2); listings are too costly to duplicate.
fn is_hedged(request: &Request) -> bool {
    matches!(request.item.operation, Operation::Sign(_)) || request.item.operation.is_key_read()
}

/// Returns how many times longer than a single request the batch of `request` may take.
fn get_batch_factor(request: &Request, is_combined: bool) -> u32 {
    if is_combined { 1 } else { 1 + (1 << request.proof.len()) / ITEMS_PER_HEDGE_DELAY }
}

/// Leaves time for the response, which in a batch also has the items that were signed.
pub(crate) fn build_first_hint(now: Instant, deadline: Instant) -> AttemptHint {
    let remaining_ms = Some(((deadline - now) * 15 / 16).as_millis() as u32);
    AttemptHint { remaining_ms, ..AttemptHint::default() }
}

/// Follows the node's own timers, because rounding each up to `interval` would delay the hedge.
fn find_next_check(endpoint: &Endpoint, now: Instant, interval: Duration) -> Instant {
    let transition = endpoint.find_next_transition(interval).filter(|at| *at > now);
    transition.into_iter().fold(now + interval, Ord::min)
}

/// Returns the best node outside `tried`: a responsive holder, from the newest layout if possible;
/// otherwise any responsive node, which forwards; otherwise a holder that may have returned.
///
/// Among holders with a similar load, it prefers `used_nodes`, for which a packet is being built.
pub(crate) fn select_endpoint(
    view: &View,
    seed: Option<Seed>,
    tried: &[NodeId],
    used_nodes: &[NodeId],
    now: Instant,
) -> Option<Arc<Endpoint>> {
    let mut unresponsive_holder = None;
    for (placement, seed) in view.state.get_active_layouts().zip(seed.into_iter().cycle()) {
        let holders = placement.select_holders(seed);
        let best = (holders.iter().filter(|node_id| !tried.contains(node_id)))
            .filter_map(|node_id| view.endpoints.get(node_id))
            .map(|endpoint| (endpoint.compute_rank(now), endpoint))
            .min_by_key(|((reachability, cost_us), endpoint)| {
                let needs_packet = !used_nodes.contains(&endpoint.node_id);
                (*reachability, cost_us + u64::from(needs_packet) * PACKET_COST_US)
            });
        match best {
            Some(((Reachability::Responsive, _), endpoint)) => return Some(endpoint.clone()),
            _ => unresponsive_holder = unresponsive_holder.or(best.map(|(_, endpoint)| endpoint)),
        }
    }
    (tried.len() < NODES_PER_PASS)
        .then(|| select_other_endpoint(view, tried, now))
        .flatten()
        .or_else(|| unresponsive_holder.cloned())
}

/// Returns a random responsive node outside `tried`.
fn select_other_endpoint(view: &View, tried: &[NodeId], now: Instant) -> Option<Arc<Endpoint>> {
    view.shuffle_endpoints().into_iter().find(|endpoint| {
        !tried.contains(&endpoint.node_id)
            && endpoint.compute_rank(now).0 == Reachability::Responsive
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pacing::MAX_LATE_RETRY_COUNT;
    use crate::tests::MockCluster;
    use keymend_types::api::RequestError;

    /// S5 and S6
    #[tokio::test(start_paused = true)]
    async fn first_hedge_reaches_a_third_holder_unless_the_budget_is_spent() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let (arguments, holders) = cluster.build_arguments(1, b"message");
        let requests =
            client.sign_items(vec![client.build_item(Operation::Sign(arguments))]).unwrap();
        let now = Instant::now();
        // After this time, a second hedge would miss the latency target.
        let hedge_at = now + client.latency_target * 3 / 4;
        let count_holders = |cause| {
            let mut dispatch =
                Dispatch::new(&client, &requests[0], false, now, client.compute_deadline());
            dispatch.start_retry(now).unwrap();
            dispatch.start_planned_attempts(cause, hedge_at);
            holders.iter().filter(|holder| dispatch.tried.contains(holder)).count()
        };
        for (cause, max_hedge_count) in [(Cause::Silence, 2048 + 400), (Cause::Slowness, 256 + 40)]
        {
            assert_eq!(count_holders(cause), 3);
            let hedge_count: usize = (0..4000).map(|_| count_holders(cause) - 1).sum();
            assert!(hedge_count <= max_hedge_count, "{cause:?}: {hedge_count}");
        }
    }

    /// P4 and S6
    #[tokio::test(start_paused = true)]
    async fn limits_retries_of_late_requests_but_not_of_new_ones() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let (arguments, _) = cluster.build_arguments(1, b"message");
        let requests =
            client.sign_items(vec![client.build_item(Operation::Sign(arguments))]).unwrap();
        let late_start = Instant::now();
        let now = late_start + 2 * client.latency_target;
        let retry_request = |started| {
            let refusal = RequestError::new(ErrorCode::Unavailable, "no quorum");
            let last_error = Some(Error::Refused(refusal));
            let mut dispatch = Dispatch {
                last_error,
                ..Dispatch::new(&client, &requests[0], false, started, client.compute_deadline())
            };
            dispatch.start_retry(now).unwrap();
            (!dispatch.in_flight.is_empty()).then_some(dispatch)
        };
        let retries: Vec<_> = (0..1000).filter_map(|_| retry_request(late_start)).collect();
        assert_eq!(retries.len(), MAX_LATE_RETRY_COUNT);
        assert!(retry_request(now).is_some());
        drop(retries);
        assert!(retry_request(late_start).is_some());
        assert!(retry_request(now).is_some());
    }

    /// S7
    #[tokio::test(start_paused = true)]
    async fn counts_only_holders_toward_a_final_refusal() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let (arguments, holders) = cluster.build_arguments(1, b"message");
        let requests =
            client.sign_items(vec![client.build_item(Operation::Sign(arguments))]).unwrap();
        let mut dispatch =
            Dispatch::new(&client, &requests[0], false, Instant::now(), client.compute_deadline());
        let view = client.shared.cluster.get_view();
        let code = ErrorCode::KeyNotFound;
        let node_ids = view.endpoints.keys().filter(|node_id| !holders[2..].contains(node_id));
        dispatch.refusers.extend(node_ids.map(|node_id| (*node_id, code)));
        assert!(dispatch.refusers.len() >= THRESHOLD && !dispatch.is_refusal_final(code));
        dispatch.refusers.insert(holders[2], code);
        assert!(dispatch.is_refusal_final(code));
    }
}
