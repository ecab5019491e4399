//! The attempts of one request, from the first to its result.

mod refusals;
mod retry;
mod timer;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keymend_crypto::THRESHOLD;
use keymend_types::NodeId;
use keymend_types::api::{AttemptHint, ErrorCode, Operation, Request, RequestError, Response};
use keymend_types::attempts::Cause;
use keymend_types::decision::Hedge;
use tokio::time::{Instant, sleep_until};

use self::refusals::Refusals;
use self::retry::RetryPolicy;
pub(crate) use self::timer::CHECK_INTERVAL;
use self::timer::HedgeTimer;
use crate::connection::STALL_TIMEOUT;
use crate::endpoint::{Endpoint, Prediction, Reachability, Reservation};
use crate::exchange::{decode_results, encode_requests};
use crate::key_votes::KeyVotes;
use crate::retry_window::RetryPermit;
use crate::routing::{Query, RESPONSE_TIME_STEP, Route};
use crate::upload::Upload;
use crate::{Client, Error, Key, Result};

/// The requests in flight to one node are checked at most once per this time, all together.
const CHECK_COST: Duration = Duration::from_micros(50);
/// S5: of the first node and the 2 nodes of a hedge, at least one is honest and answers.
const HEDGE_WIDTH: usize = THRESHOLD - 1;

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
    cause: Cause,
    upload: Option<Arc<Upload>>,
}

/// The state of one request from its first attempt to its result.
struct Dispatch<'a> {
    client: &'a Client,
    request: &'a Request,
    started: Instant,
    deadline: Instant,
    timer: HedgeTimer,
    is_combined: bool,
    results: FuturesUnordered<BoxFuture<'a, (NodeId, Result<Response>)>>,
    in_flight: Vec<OpenAttempt>,
    /// The start of the latest attempt or pass.
    attempted_at: Instant,
    /// The nodes that were silent at the latest hedge.
    silent_nodes: Vec<NodeId>,
    /// The nodes used in the current pass over the candidates.
    tried: Vec<NodeId>,
    /// The refusals that are not retryable.
    refusals: Refusals,
    /// The refusals as `overloaded` in the current pass.
    overloads: Refusals,
    /// The nodes that answered a request which is not hedged with `unavailable`.
    failed: Vec<NodeId>,
    key_votes: KeyVotes,
    last_error: Option<Error>,
    retries: RetryPolicy,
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
            Some(SentAttempt { node, result, upload, .. }) => dispatch
                .track_attempt(OpenAttempt { node, started, cause: Cause::First, upload }, result),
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
        let (started, timer) = (Instant::now(), HedgeTimer::new(self, request, false));
        let mut next_check = started + CHECK_INTERVAL;
        while timer.is_hedged && next_check < deadline {
            sleep_until(next_check).await;
            let (now, usual) = (Instant::now(), self.shared.pacing.lock().get_attempt_duration());
            let (age, interval) = (now - started, timer.get_check_interval(now - started));
            let nodes = [endpoint.check_response(interval)];
            let (Hedge::Wait(wait), _) = timer.decide_hedge([age; 2], &nodes, usual, None) else {
                return;
            };
            next_check = now + wait.clamp(CHECK_COST, interval);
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
        Self {
            client,
            request,
            started: now,
            deadline,
            timer: HedgeTimer::new(client, request, is_combined),
            is_combined,
            results: FuturesUnordered::new(),
            in_flight: Vec::new(),
            attempted_at: now,
            silent_nodes: Vec::new(),
            tried: Vec::new(),
            refusals: Refusals::default(),
            overloads: Refusals::default(),
            failed: Vec::new(),
            key_votes: KeyVotes::default(),
            last_error: None,
            retries: RetryPolicy::default(),
        }
    }

    async fn run_attempts(&mut self) -> Result<Response> {
        let mut next_check = self.started + self.timer.get_check_interval(Duration::ZERO);
        loop {
            let check_at = Some(next_check).filter(|_| !self.in_flight.is_empty());
            let slow_at = self.retries.late_permit.as_ref().map(|(_, slow_at)| *slow_at);
            let wake_at = [self.retries.retry_at, check_at, slow_at]
                .into_iter()
                .flatten()
                .fold(self.deadline, Ord::min);
            tokio::select! {
                biased;
                Some((node_id, result)) = self.results.next() => {
                    if let Some(response) = self.finish_attempt(node_id, result)? {
                        return Ok(response);
                    }
                }
                Some(permit) = OptionFuture::from(self.retries.permit_request.as_mut()) => {
                    self.retries.accept_permit(self.client, permit, Instant::now());
                    self.retries.retry_at = Some(self.started);
                }
                () = sleep_until(wake_at) => next_check = Instant::now() + self.check_attempts()?,
            }
            let now = Instant::now();
            if let Some((permit, _)) = self.retries.late_permit.take_if(|(_, end)| *end <= now) {
                permit.record_congestion();
            }
            if now >= self.deadline {
                return Err(self.client.describe_timeout(self.last_error.take()));
            }
            if self.retries.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
                self.start_retry(now)?;
            }
        }
    }

    /// Hedges, or abandons an unhedged attempt, when the nodes in use are slow or silent. Returns
    /// the time until the next check.
    fn check_attempts(&mut self) -> Result<Duration> {
        let now = Instant::now();
        let interval = self.timer.get_check_interval(now - self.started);
        self.client.check_creation_holders(self.request, now - self.started, &self.failed)?;
        let nodes: Vec<_> =
            self.in_flight.iter().map(|open| open.node.0.check_response(interval)).collect();
        let Some(best) = nodes.iter().map(|node| node.reachability).min() else {
            return Ok(interval);
        };
        if best == Reachability::Unreachable {
            self.retries.record_outage(now - self.started);
        } else if self.is_late(now) {
            self.check_quorum(now);
        }
        let wait = if self.is_uploading(best, now) {
            interval
        } else if self.timer.is_hedged {
            self.hedge_attempts(&nodes, now).min(interval)
        } else {
            if best == Reachability::Unreachable
                && self.in_flight.iter().all(|open| self.client.has_failed_alone(&open.node.0))
            {
                self.results.clear();
                self.last_error =
                    self.in_flight.pop().map(|open| Error::Unreachable(open.node.0.node_id));
                self.retries.retry_at = Some(now);
            }
            interval
        };
        let in_flight_count = nodes.iter().map(|node| node.in_flight_count).min().unwrap_or(1);
        Ok(wait.max(CHECK_COST * in_flight_count))
    }

    /// Returns whether the body of an attempt may still be in transit. `best` describes their nodes.
    fn is_uploading(&self, best: Reachability, now: Instant) -> bool {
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
        self.in_flight.iter().any(is_uploading)
    }

    /// Starts a hedge if each open attempt needs one, and returns the time until the next decision.
    /// `nodes` describes the nodes of `in_flight`.
    fn hedge_attempts(&mut self, nodes: &[Prediction], now: Instant) -> Duration {
        let (age, elapsed) = (now - self.started, now - self.attempted_at);
        let seed = self.request.get_placement_seed();
        let usual = self.client.shared.pacing.lock().get_attempt_duration();
        // A hedge may follow, and has no time to find a second faulty holder.
        let is_overdue = elapsed > usual * self.timer.batch_factor + 2 * CHECK_INTERVAL;
        // An answer from before the delay does not show whether the other holders have it too.
        let delay = nodes.iter().map(Prediction::get_delay).min();
        let max_age = (delay.filter(|delay| *delay >= RESPONSE_TIME_STEP))
            .map(|delay| delay + CHECK_INTERVAL)
            .or(is_overdue.then_some(self.client.latency_target / 3));
        if let Some((seed, max_age)) = seed.zip(max_age) {
            self.client.probe_holders(seed, max_age);
        }
        let route = self.select_route(now, true);
        let (hedge, cause) = self.timer.decide_hedge([age, elapsed], nodes, usual, route.as_ref());
        if let Hedge::Wait(wait) = hedge {
            return wait;
        }
        // S6: a hedge avoids only the path to a holder that every quorum needs, and that path works.
        let max_age = self.client.latency_target / 3;
        let has_answer = nodes.iter().any(|node| node.has_answered && node.answer_age < max_age);
        let cause = match cause {
            Cause::Silence if has_answer && !self.has_other_quorum(now) => Cause::Slowness,
            cause => cause,
        };
        let silent = (self.in_flight.iter().zip(nodes))
            .filter(|(_, node)| cause == Cause::Silence || node.get_delay() >= RESPONSE_TIME_STEP);
        self.silent_nodes = silent.map(|(open, _)| open.node.0.node_id).collect();
        if route.is_none() && elapsed >= self.client.latency_target / 2 {
            // The pass is over, so a later hedge may return to the nodes that failed.
            self.start_pass();
            self.attempted_at = now;
        }
        let has_started = route.is_some_and(|route| self.start_attempt(route, cause, now));
        for _ in (1..HEDGE_WIDTH).filter(|_| has_started && hedge == Hedge::StartAll) {
            self.start_timely_attempt(cause, now);
        }
        Duration::MAX
    }

    /// Starts an attempt and returns true, if one can be on time and the budget allows it.
    fn start_timely_attempt(&mut self, cause: Cause, now: Instant) -> bool {
        let remaining = self.client.latency_target.saturating_sub(now - self.started);
        let route = self.select_route(now, true).filter(|route| route.duration < remaining);
        route.is_some_and(|route| self.start_attempt(route, cause, now))
    }

    /// Starts the first attempt, or one after a failure.
    fn start_retry(&mut self, now: Instant) -> Result<()> {
        let is_late = self.timer.is_hedged && self.is_late(now);
        if is_late && !self.retries.acquire_permit(self.client, now) {
            self.retries.delay_retry(self.client, now);
            return self.check_overload(now);
        }
        // An attempt that must fail at once would cost each call of an outage's backlog a whole pass.
        let mut route = self.select_route(now, false);
        let can_skip = is_late && self.last_error.is_some();
        if route.take_if(|route| can_skip && route.endpoint.is_refusing_connections()).is_some() {
            self.retries.record_outage(now - self.started);
        }
        let Some(route) = route else {
            self.retries.late_permit = None;
            self.start_pass();
            self.retries.delay_retry(self.client, now);
            return Ok(());
        };
        self.start_attempt(route, Cause::Failure, now);
        Ok(())
    }

    /// `is_optional` marks an attempt that only serves to end the request sooner.
    fn select_route(&self, now: Instant, is_optional: bool) -> Option<Route> {
        let (view, seed) =
            (self.client.shared.cluster.get_view(), self.request.get_placement_seed());
        // S6: any other node would forward to the same holders.
        let needs_holder = !self.overloads.is_empty()
            && seed.is_some()
            && self.overloads.is_proved(&view.state, seed, ErrorCode::Overloaded);
        let needs_warm_holder = is_optional && !self.is_late(now) && self.key_votes.is_empty();
        let (age, tried) = (now - self.started, &self.tried[..]);
        let query = Query {
            seed,
            age,
            tried,
            used_nodes: &[],
            needs_holder,
            needs_warm_holder,
            avoids_tried_zones: !tried.is_empty()
                && matches!(self.request.item.operation, Operation::Sign(_)),
        };
        self.client.select_route(&view, query, now).or_else(|| {
            // A read that one node has answered needs more, which may all be non-holders.
            let has_votes = !self.key_votes.is_empty();
            has_votes.then(|| self.client.select_any_route(&view, tried)).flatten()
        })
    }

    fn has_other_quorum(&self, now: Instant) -> bool {
        let open_nodes = Vec::from_iter(self.in_flight.iter().map(|open| open.node.0.node_id));
        let seed = self.request.get_placement_seed();
        seed.is_none_or(|seed| self.client.has_other_quorum(seed, &open_nodes, now))
    }

    fn is_single_signature(&self) -> bool {
        matches!(self.request.item.operation, Operation::Sign(_))
            && (self.is_combined || self.request.proof.is_empty())
    }

    fn is_late(&self, now: Instant) -> bool {
        now - self.started >= self.client.latency_target
    }

    /// S6: asks another holder if that can be on time and the budget allows it. Otherwise it waits.
    fn retry_after_overload(&mut self, node_id: NodeId, error: Error, now: Instant) -> Result<()> {
        self.overloads.record_refusal(node_id, ErrorCode::Overloaded);
        let is_immediate = self.retries.record_refusal() && self.timer.is_hedged;
        let is_open = !self.in_flight.is_empty()
            || (is_immediate && self.start_timely_attempt(Cause::Overload, now));
        if !is_open {
            self.retries.delay_after_overload(self.client, self.started, &error);
        }
        self.last_error = Some(error);
        self.check_overload(now)
    }

    /// Ends the wait for an overload if the key lacks a quorum, which explains the earlier refusals too.
    /// While the client is partitioned, its unreachable nodes do not show that.
    fn check_quorum(&mut self, now: Instant) {
        if !self.is_quorum_unreachable() {
            return;
        }
        let mut pacing = self.client.shared.pacing.lock();
        pacing.record_missing_quorum(now);
        if !pacing.is_partitioned(now) {
            self.retries.reset_overload_wait(now - self.started);
            if self.has_overload_error() {
                let message = format!("fewer than {THRESHOLD} holders of the key are reachable");
                self.last_error = Some(RequestError::new(ErrorCode::Unavailable, message).into());
            }
        }
    }

    /// Records a partition of the client if the key, which has just signed, has no reachable quorum.
    fn detect_partition(&self, now: Instant) {
        // Avoids a selection of holders for each signature while all quorums are reachable.
        let needs_check = self.client.shared.pacing.lock().has_recent_missing_quorum(now);
        if needs_check && self.is_quorum_unreachable() {
            self.client.shared.pacing.lock().record_partition(now);
        }
    }

    fn is_quorum_unreachable(&self) -> bool {
        let seed = self.request.get_placement_seed();
        seed.is_some_and(|seed| !self.client.has_reachable_quorum(seed))
    }

    fn has_overload_error(&self) -> bool {
        self.last_error.as_ref().and_then(Error::get_code) == Some(ErrorCode::Overloaded)
    }

    /// Fails if the request has no attempt, and may wait no longer for an overload to end.
    fn check_overload(&mut self, now: Instant) -> Result<()> {
        self.check_quorum(now);
        let age = now - self.started;
        if !self.has_overload_error() {
            self.retries.record_outage(age);
            return Ok(());
        }
        let is_final = self.in_flight.is_empty()
            && self.retries.is_overload_final(self.client, age, self.is_single_signature());
        self.last_error.take_if(|_| is_final).map_or(Ok(()), Err)
    }

    /// S6: returns false, and starts nothing, if the attempt would only add load or its budget is spent.
    fn start_attempt(&mut self, Route { endpoint, .. }: Route, cause: Cause, now: Instant) -> bool {
        if cause == Cause::Slowness && !self.is_late(now) && !self.has_other_quorum(now) {
            return false;
        }
        if !self.client.shared.pacing.lock().budget.acquire_token(cause) {
            return false;
        }
        self.attempted_at = now;
        let deadline = match self.is_single_signature() {
            true => self.deadline.min(self.client.compute_attempt_deadline(self.started, now)),
            false => self.deadline,
        };
        let hint = AttemptHint {
            age_ms: (now - self.started).as_millis() as u32,
            failed_nodes: std::array::from_fn(|index| self.silent_nodes.get(index).copied()),
            is_speculative: cause == Cause::Slowness,
            is_combined: self.is_combined,
            ..build_first_hint(now, deadline)
        };
        let (request, node) = (self.request, Reservation::new(endpoint.clone()));
        let (client, requests) = (self.client, std::slice::from_ref(request));
        let upload = client.register_upload(requests);
        // After a backoff, even a node that answers probes late gets the body.
        let tried = (upload.is_some() && !self.retries.has_delayed()).then(|| self.tried.clone());
        let body = upload.clone();
        let result = async move {
            if let Some((upload, tried)) = body.as_ref().zip(tried) {
                client.check_upload_target(upload, &endpoint, request, &tried).boxed().await?;
            }
            let message = encode_requests(requests, &hint);
            let response = endpoint.send_upload(message, body.as_deref()).await?;
            decode_results(requests, &response)?.swap_remove(0)
        };
        self.track_attempt(OpenAttempt { node, started: now, cause, upload }, result);
        true
    }

    /// Logs a signing request that has failed or, unless it is a batch item, was late.
    fn log_result(&self, result: &Result<Response>) {
        let now = Instant::now();
        let is_notable = result.is_err() || (self.is_late(now) && self.is_single_signature());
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
        self.tried.extend(self.refusals.list_final_refusers());
        self.overloads = Refusals::default();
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

    /// S7: returns the result of a read once 3 nodes agree. Until then, it keeps enough attempts open.
    fn count_vote(&mut self, node_id: NodeId, key: Key, now: Instant) -> Option<Key> {
        let result = self.key_votes.add_vote(&self.client.get_cluster_state(), node_id, key);
        if let Err(missing_count) = result {
            let message = format!("fewer than {THRESHOLD} nodes agree on the key and its status");
            self.last_error = Some(RequestError::new(ErrorCode::Unavailable, message).into());
            if self.in_flight.len() < missing_count {
                self.retries.retry_at = Some(now);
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
        let OpenAttempt { node, started, cause, upload } =
            self.in_flight.swap_remove(index.expect("every result has an attempt in flight"));
        let permit = self.retries.late_permit.take().map(|(permit, _)| permit);
        let error = match result {
            Ok(response) => {
                permit.into_iter().for_each(RetryPermit::record_success);
                if self.timer.is_hedged {
                    let mut pacing = self.client.shared.pacing.lock();
                    pacing.record_duration(now, (now - started) / self.timer.batch_factor);
                    upload.inspect(|upload| upload.record_success(self.request, now - started));
                    pacing.budget.refund_token(cause);
                }
                if matches!(response, Response::Signature(_)) {
                    self.detect_partition(now);
                }
                return Ok(match response {
                    Response::Key(key) if self.request.item.operation.is_key_read() => {
                        self.count_vote(node_id, key, now).map(Response::Key)
                    }
                    response => Some(response),
                });
            }
            Err(error) if error.get_code() == Some(ErrorCode::Overloaded) => {
                permit.into_iter().for_each(RetryPermit::record_congestion);
                return self.retry_after_overload(node_id, error, now).map(|()| None);
            }
            Err(error) => error,
        };
        self.retries.retry_at = Some(now);
        self.retries.record_outage(now - self.started);
        match &error {
            Error::Refused(refusal) if !refusal.code.is_retryable() => {
                self.refusals.record_refusal(node_id, refusal.code);
                let (state, seed) =
                    (self.client.get_cluster_state(), self.request.get_placement_seed());
                if self.refusals.is_proved(&state, seed, refusal.code) {
                    return Err(error);
                }
            }
            Error::Refused(_) | Error::InvalidResponse(_) => {
                // Every node refuses a key without a quorum, which says nothing about its other keys.
                if !self.is_late(started) || error.get_code() != Some(ErrorCode::Unavailable) {
                    node.0.apply_penalty();
                }
                self.client.shared.cluster.request_sync();
                if !self.retries.record_refusal() {
                    self.retries.delay_retry(self.client, now);
                }
            }
            _ => {}
        }
        if !self.timer.is_hedged && error.get_code() == Some(ErrorCode::Unavailable) {
            self.failed.push(node_id);
        }
        self.last_error = Some(error);
        self.client.check_creation_holders(self.request, now - self.started, &self.failed)?;
        Ok(None)
    }
}

/// Leaves time for the response, which in a batch also has the items that were signed.
pub(crate) fn build_first_hint(now: Instant, deadline: Instant) -> AttemptHint {
    let remaining_ms = Some(((deadline - now) * 15 / 16).as_millis() as u32);
    AttemptHint { remaining_ms, ..AttemptHint::default() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::retry_window::MIN_WINDOW_SIZE;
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
        assert_eq!(client.connect_all().await, []);
        let now = Instant::now();
        // After this time, a second hedge would miss the latency target.
        let hedge_at = now + client.latency_target - Duration::from_millis(10);
        let count_holders = |response_time| {
            let mut dispatch =
                Dispatch::new(&client, &requests[0], false, now, client.compute_deadline());
            dispatch.start_retry(now).unwrap();
            let node = dispatch.in_flight[0].node.0.predict_response(now);
            let usual_response_time = Duration::ZERO;
            dispatch.hedge_attempts(
                &[Prediction { response_time, usual_response_time, ..node }],
                hedge_at,
            );
            holders.iter().filter(|holder| dispatch.tried.contains(holder)).count()
        };
        for (response_time, max_hedge_count) in
            [(hedge_at - now, 2048 + 400), (Duration::ZERO, 256 + 40)]
        {
            assert_eq!(count_holders(response_time), 3);
            let hedge_count: usize = (0..4000).map(|_| count_holders(response_time) - 1).sum();
            assert!(hedge_count <= max_hedge_count, "{response_time:?}: {hedge_count}");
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
        assert_eq!(retries.len(), MIN_WINDOW_SIZE);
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
        let (view, seed) = (client.shared.cluster.get_view(), requests[0].get_placement_seed());
        let (mut refusals, code) = (Refusals::default(), ErrorCode::KeyNotFound);
        let node_ids = view.endpoints.keys().filter(|node_id| !holders[2..].contains(node_id));
        assert!(node_ids.clone().count() >= THRESHOLD);
        node_ids.for_each(|node_id| refusals.record_refusal(*node_id, code));
        assert!(!refusals.is_proved(&view.state, seed, code));
        refusals.record_refusal(holders[2], code);
        assert!(refusals.is_proved(&view.state, seed, code));
    }
}
