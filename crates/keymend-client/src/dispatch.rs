//! The attempts of one request: routing, hedging (S5) and retries.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use keymend_protocol::api::{ErrorCode, Operation, Request, Response};
use keymend_protocol::{NodeId, Seed};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use crate::cluster::View;
use crate::endpoint::{Endpoint, Reachability, Reservation};
use crate::exchange::{decode_results, encode_requests};
use crate::pacing::ExtraAttempt;
use crate::{Client, Error, Result};

/// A request in flight probes its node after this long without any answer from that node.
const CHECK_INTERVAL: Duration = Duration::from_millis(15);
/// The same for a request that is not hedged or is already late.
const SLOW_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Under overload, frequent checks of all the late requests would exhaust the client's CPU.
const FAST_CHECK_DURATION: Duration = Duration::from_millis(300);
/// After this time, a request that no node has refused as `overloaded` is *stalled*: its key
/// probably lacks a quorum.
const STALL_DURATION: Duration = Duration::from_millis(300);
/// S5: of the first node and the 2 nodes of a hedge, at least one is honest and answers.
const HEDGE_WIDTH: usize = THRESHOLD - 1;
/// The holders, and 2 other nodes in case only this client cannot reach the holders.
const NODES_PER_PASS: usize = HOLDER_COUNT + 2;
/// Retryable refusals that move on to the next node without a delay.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// After about 150 ms of backoff, a signing request needs a permit to wait for an overloaded cluster.
const MAX_OVERLOAD_DELAY_COUNT: u32 = 4;

/// An attempt that has been sent: its node, and its unverified result.
pub(crate) type SentAttempt = (Reservation, BoxFuture<'static, Result<Response>>);

/// The state of one request from its first attempt to its result.
struct Dispatch<'a> {
    client: &'a Client,
    request: &'a Request,
    started: Instant,
    /// Creations and refreshes are never hedged (L2); listings are too costly to duplicate.
    is_hedged: bool,
    results: FuturesUnordered<BoxFuture<'a, (NodeId, Result<Response>)>>,
    in_flight: Vec<(Reservation, Instant)>,
    /// The nodes used in the current pass over the candidates.
    tried: Vec<NodeId>,
    /// The nodes that gave a refusal which is not retryable.
    refusers: Vec<NodeId>,
    /// The nodes that answered a request which is not hedged with `unavailable`.
    failed: Vec<NodeId>,
    last_error: Option<Error>,
    retry_at: Option<Instant>,
    refusal_count: u32,
    delay_count: u32,
    hedge_at: Instant,
    hedge_delay: Duration,
    slow_hedge_permits: Vec<OwnedSemaphorePermit>,
    /// What the hedges against a slow node have spent. They get it back if one of them wins.
    slow_hedge_budgets: Vec<ExtraAttempt>,
    /// The end of the wait for an overloaded cluster.
    overload_deadline: Instant,
    waiting_permit: Option<OwnedSemaphorePermit>,
    /// Held from a stalled request's retry until its result or its first check.
    stalled_permit: Option<OwnedSemaphorePermit>,
}

impl Client {
    /// Returns the verified result of `request`. A batch passes the attempt that it has sent.
    pub(crate) async fn dispatch_request(
        &self,
        request: &Request,
        first_attempt: Option<SentAttempt>,
        deadline: Instant,
    ) -> Result<Response> {
        let now = Instant::now();
        let mut dispatch = Dispatch::new(self, request, now);
        match first_attempt {
            Some(attempt) => dispatch.track_attempt(attempt, now),
            None => dispatch.start_retry(now)?,
        }
        dispatch.run_until(deadline).await
    }
}

impl<'a> Dispatch<'a> {
    fn new(client: &'a Client, request: &'a Request, now: Instant) -> Self {
        let hedge_delay = client.shared.pacing.lock().record_item();
        Self {
            client,
            request,
            started: now,
            is_hedged: matches!(request.item.operation, Operation::Sign(_) | Operation::GetKey(_)),
            results: FuturesUnordered::new(),
            in_flight: Vec::new(),
            tried: Vec::new(),
            refusers: Vec::new(),
            failed: Vec::new(),
            last_error: None,
            retry_at: None,
            refusal_count: 0,
            delay_count: 0,
            hedge_at: now + hedge_delay,
            hedge_delay,
            slow_hedge_permits: Vec::new(),
            slow_hedge_budgets: Vec::new(),
            overload_deadline: now + client.timeout / 2,
            waiting_permit: None,
            stalled_permit: None,
        }
    }

    async fn run_until(&mut self, deadline: Instant) -> Result<Response> {
        let mut interval = if self.is_hedged { CHECK_INTERVAL } else { SLOW_CHECK_INTERVAL };
        // Most requests end before their first check, so it needs no look at the node.
        let mut next_check = Some(self.started + interval);
        loop {
            let wake_at =
                [self.retry_at, next_check].into_iter().flatten().fold(deadline, Ord::min);
            tokio::select! {
                biased;
                Some((node_id, result)) = self.results.next() => {
                    if let Some(response) = self.finish_attempt(node_id, result)? {
                        return Ok(response);
                    }
                }
                () = sleep_until(wake_at) => self.check_attempts(interval)?,
            }
            self.stalled_permit = None;
            let now = Instant::now();
            if now >= deadline {
                return Err(self.client.describe_timeout(self.last_error.take()));
            }
            if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
                self.start_retry(now)?;
            }
            if now - self.started > FAST_CHECK_DURATION {
                interval = SLOW_CHECK_INTERVAL;
            }
            next_check = self.find_next_check(now, interval);
        }
    }

    /// Follows the nodes' own timers, because rounding each up to `interval` would delay the hedge.
    fn find_next_check(&self, now: Instant, interval: Duration) -> Option<Instant> {
        let find_check = |(reservation, _): &(Reservation, _)| {
            let transition = reservation.0.find_next_transition(interval).filter(|at| *at > now);
            transition.into_iter().fold(now + interval, Ord::min)
        };
        self.in_flight.iter().map(find_check).min()
    }

    /// Hedges, or abandons an unhedged attempt, when the nodes in use are silent or slow.
    fn check_attempts(&mut self, interval: Duration) -> Result<()> {
        let now = Instant::now();
        self.client.check_creation_holders(self.request, now - self.started, &self.failed)?;
        let check =
            |(reservation, _): &(Reservation, _)| reservation.0.check_reachability(interval);
        let Some(best) = self.in_flight.iter().map(check).min() else { return Ok(()) };
        if self.is_hedged && best != Reachability::Responsive {
            self.start_hedge(ExtraAttempt::Hedge, now);
        } else if self.is_hedged && now >= self.hedge_at {
            // S6: a hot key can take the whole budget, and its hedges load the same few holders.
            let Some(permit) = self.in_flight[0].0.0.acquire_slow_hedge() else { return Ok(()) };
            let attempt_count = self.in_flight.len();
            self.start_hedge(ExtraAttempt::SlowHedge, now);
            self.slow_hedge_permits
                .extend((self.in_flight.len() > attempt_count).then_some(permit));
        } else if best == Reachability::Unreachable {
            self.results.clear();
            self.last_error =
                self.in_flight.pop().map(|(node, _)| Error::Unreachable(node.0.node_id));
            self.retry_at = Some(now);
        }
        Ok(())
    }

    fn start_hedge(&mut self, kind: ExtraAttempt, now: Instant) {
        let view = self.client.shared.cluster.get_view();
        let seed = get_placement_seed(self.request);
        for _ in 0..HEDGE_WIDTH {
            let Some(endpoint) = select_endpoint(&view, seed, &self.tried, now) else {
                // The pass is over, so a later hedge may return to the nodes that failed.
                if now >= self.hedge_at {
                    self.start_pass();
                    self.hedge_at = now + self.hedge_delay;
                }
                return;
            };
            let budget = self.select_budget(kind, now);
            if !self.client.shared.pacing.lock().acquire_attempt(budget, now) {
                return;
            }
            self.start_attempt(endpoint, now);
            self.slow_hedge_budgets
                .extend(matches!(kind, ExtraAttempt::SlowHedge).then_some(budget));
            self.hedge_at = now + 2 * self.hedge_delay;
        }
    }

    /// Starts the first attempt, or one after a failure. Only retries after a refusal use the budget.
    fn start_retry(&mut self, now: Instant) -> Result<()> {
        let needs_permit = self.is_hedged && self.is_stalled(now);
        let permit =
            needs_permit.then(|| self.client.shared.pacing.lock().acquire_stalled_permit());
        if matches!(permit, Some(None)) {
            self.delay_retry(now);
            return Ok(());
        }
        let view = self.client.shared.cluster.get_view();
        let seed = get_placement_seed(self.request);
        let Some(endpoint) = select_endpoint(&view, seed, &self.tried, now) else {
            self.start_pass();
            self.delay_retry(now);
            return Ok(());
        };
        let budget = self.select_budget(ExtraAttempt::Retry, now);
        if let Some(Error::Refused(refusal)) = &self.last_error
            && refusal.code.is_retryable()
            && !self.client.shared.pacing.lock().acquire_attempt(budget, now)
        {
            self.delay_retry(now);
            return self.check_overload();
        }
        self.stalled_permit = permit.flatten();
        self.start_attempt(endpoint, now);
        Ok(())
    }

    fn is_stalled(&self, now: Instant) -> bool {
        now - self.started > STALL_DURATION
            && self.last_error.as_ref().and_then(Error::get_code) != Some(ErrorCode::Overloaded)
    }

    /// P4: requests for keys without a quorum must not spend the budget of the other requests.
    fn select_budget(&self, kind: ExtraAttempt, now: Instant) -> ExtraAttempt {
        match kind {
            _ if !self.is_stalled(now) => kind,
            ExtraAttempt::SlowHedge => ExtraAttempt::StalledSlowHedge,
            _ => ExtraAttempt::Stalled,
        }
    }

    fn start_pass(&mut self) {
        self.tried = self.in_flight.iter().map(|(reservation, _)| reservation.0.node_id).collect();
        self.tried.extend(&self.refusers);
    }

    fn delay_retry(&mut self, now: Instant) {
        let backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << self.delay_count.min(8)));
        self.retry_at = Some(now + backoff.mul_f32(rand::random_range(0.5..1.0)));
        self.delay_count += 1;
    }

    /// S6: a bounded number of requests wait, so a burst loses none and an open-loop caller's
    /// requests do not pile up.
    fn check_overload(&mut self) -> Result<()> {
        let code = self.last_error.as_ref().and_then(Error::get_code);
        if !self.is_hedged
            || !self.in_flight.is_empty()
            || self.delay_count <= MAX_OVERLOAD_DELAY_COUNT
            || code != Some(ErrorCode::Overloaded)
        {
            return Ok(());
        }
        if self.waiting_permit.is_none() {
            self.waiting_permit = self.client.shared.pacing.lock().acquire_waiting_permit();
        }
        let is_final = self.waiting_permit.is_none() || Instant::now() >= self.overload_deadline;
        self.last_error.take_if(|_| is_final).map_or(Ok(()), Err)
    }

    fn start_attempt(&mut self, endpoint: Arc<Endpoint>, now: Instant) {
        let (request, reservation) = (self.request, Reservation::new(endpoint.clone()));
        let result = async move {
            let requests = std::slice::from_ref(request);
            let response = endpoint.send_request(encode_requests(requests)).await?;
            decode_results(requests, &response)?.swap_remove(0)
        };
        self.track_attempt((reservation, result), now);
    }

    fn track_attempt(
        &mut self,
        (reservation, result): (Reservation, impl Future<Output = Result<Response>> + Send + 'a),
        now: Instant,
    ) {
        let (client, request, endpoint) = (self.client, self.request, reservation.0.clone());
        let node_id = endpoint.node_id;
        let verified =
            async move { client.verify_response(&endpoint, request, result.await?).await };
        self.results.push(verified.map(move |result| (node_id, result)).boxed());
        self.in_flight.push((reservation, now));
        self.tried.push(node_id);
    }

    /// S7: only 3 holders of one layout include an honest node. Any number of other nodes may lie.
    fn is_refusal_final(&self) -> bool {
        let Some(seed) = get_placement_seed(self.request) else {
            return self.refusers.len() >= THRESHOLD;
        };
        self.client.shared.cluster.get_state().get_active_layouts().any(|placement| {
            let holders = placement.select_holders(seed);
            holders.iter().filter(|holder| self.refusers.contains(holder)).count() >= THRESHOLD
        })
    }

    fn finish_attempt(
        &mut self,
        node_id: NodeId,
        result: Result<Response>,
    ) -> Result<Option<Response>> {
        let now = Instant::now();
        let index = self.in_flight.iter().position(|(node, _)| node.0.node_id == node_id);
        let (reservation, started) =
            self.in_flight.swap_remove(index.expect("every result has an attempt in flight"));
        let error = match result {
            Ok(response) => {
                if self.is_hedged {
                    let mut pacing = self.client.shared.pacing.lock();
                    pacing.record_latency(now - started);
                    if self.refusal_count > 0 {
                        pacing.refund_attempt(self.select_budget(ExtraAttempt::Retry, started));
                    }
                }
                // A node that withholds its answers must not keep attracting requests.
                let overtaken = self
                    .in_flight
                    .iter()
                    .filter(|(_, earlier)| started - *earlier >= self.hedge_delay);
                for (reservation, _) in overtaken {
                    reservation.0.apply_penalty();
                    let mut pacing = self.client.shared.pacing.lock();
                    self.slow_hedge_budgets
                        .drain(..)
                        .for_each(|budget| pacing.refund_attempt(budget));
                }
                return Ok(Some(response));
            }
            Err(error) => error,
        };
        self.retry_at = Some(now);
        match &error {
            // Two holders may lie or have an outdated cluster state, so a refusal needs a third.
            Error::Refused(refusal) if !refusal.code.is_retryable() => {
                self.refusers.push(node_id);
                if self.is_refusal_final() {
                    return Err(error);
                }
            }
            Error::Refused(_) | Error::InvalidResponse(_) => {
                // Every node refuses a key without a quorum, which says nothing about its other keys.
                if !self.is_stalled(started) || error.get_code() != Some(ErrorCode::Unavailable) {
                    reservation.0.apply_penalty();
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
        self.check_overload().map(|()| None)
    }
}

/// Returns the seed that places the key of `request`, unless it concerns no single key.
pub(crate) fn get_placement_seed(request: &Request) -> Option<Seed> {
    match &request.item.operation {
        Operation::CreateKey { .. } => Some(request.derive_seed()),
        operation => operation.get_key_id().map(|key_id| key_id.get_seed()),
    }
}

/// Returns the best node outside `tried`: a responsive holder, from the newest layout if possible;
/// otherwise any responsive node, which forwards; otherwise a holder that may have returned.
pub(crate) fn select_endpoint(
    view: &View,
    seed: Option<Seed>,
    tried: &[NodeId],
    now: Instant,
) -> Option<Arc<Endpoint>> {
    let mut unresponsive_holder = None;
    for (placement, seed) in view.state.get_active_layouts().zip(seed.into_iter().cycle()) {
        let holders = placement.select_holders(seed);
        let best = (holders.iter().filter(|node_id| !tried.contains(node_id)))
            .filter_map(|node_id| view.endpoints.get(node_id))
            .map(|endpoint| (endpoint.compute_rank(now), endpoint))
            .min_by_key(|(rank, _)| *rank);
        match best {
            Some(((Reachability::Responsive, _), endpoint)) => return Some(endpoint.clone()),
            _ => unresponsive_holder = unresponsive_holder.or(best.map(|(_, endpoint)| endpoint)),
        }
    }
    let is_candidate = |endpoint: &Arc<Endpoint>| {
        !tried.contains(&endpoint.node_id)
            && endpoint.compute_rank(now).0 == Reachability::Responsive
    };
    (tried.len() < NODES_PER_PASS)
        .then(|| view.shuffle_endpoints().into_iter().find(is_candidate))
        .flatten()
        .or_else(|| unresponsive_holder.cloned())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::build_item;
    use crate::endpoint::MAX_SLOW_HEDGE_COUNT;
    use crate::pacing::MAX_STALLED_RETRY_COUNT;
    use crate::tests::MockCluster;
    use keymend_protocol::RequestId;
    use keymend_protocol::api::{Item, RequestError};

    /// S5 and S6
    #[tokio::test]
    async fn first_hedge_reaches_a_third_holder_unless_the_budget_is_spent() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let (arguments, holders) = cluster.build_arguments(1, b"message");
        let requests = client.sign_items(vec![build_item(Operation::Sign(arguments))]).unwrap();
        let now = Instant::now();
        for expected_count in [3, 1] {
            let mut dispatch = Dispatch::new(&client, &requests[0], now);
            dispatch.start_retry(now).unwrap();
            dispatch.start_hedge(ExtraAttempt::Hedge, now);
            let is_in_flight = |holder: &&NodeId| dispatch.tried.contains(holder);
            assert_eq!(holders.iter().filter(is_in_flight).count(), expected_count);
            while client.shared.pacing.lock().acquire_attempt(ExtraAttempt::Hedge, now) {}
        }
    }

    /// P4 and S6
    #[tokio::test]
    async fn limits_stalled_requests_without_spending_the_budget_of_new_ones() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let (arguments, _) = cluster.build_arguments(1, b"message");
        let requests = client.sign_items(vec![build_item(Operation::Sign(arguments))]).unwrap();
        let stalled_start = Instant::now();
        let now = stalled_start + 2 * STALL_DURATION;
        let retry_request = |started| {
            let refusal = RequestError::new(ErrorCode::Unavailable, "no quorum");
            let last_error = Some(Error::Refused(refusal));
            let mut dispatch =
                Dispatch { last_error, ..Dispatch::new(&client, &requests[0], started) };
            dispatch.start_retry(now).unwrap();
            (!dispatch.in_flight.is_empty()).then_some(dispatch)
        };
        let retries: Vec<_> = (0..1000).filter_map(|_| retry_request(stalled_start)).collect();
        assert_eq!(retries.len(), MAX_STALLED_RETRY_COUNT);
        assert!(retry_request(now).is_some());
        drop(retries);
        assert!(std::iter::from_fn(|| retry_request(stalled_start)).count() > 0);
        assert!(retry_request(now).is_some());
    }

    /// S7
    #[tokio::test]
    async fn counts_only_holders_toward_a_final_refusal() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        let (arguments, holders) = cluster.build_arguments(1, b"message");
        let requests = client.sign_items(vec![build_item(Operation::Sign(arguments))]).unwrap();
        let mut dispatch = Dispatch::new(&client, &requests[0], Instant::now());
        let view = client.shared.cluster.get_view();
        dispatch
            .refusers
            .extend(view.endpoints.keys().filter(|node_id| !holders[2..].contains(node_id)));
        assert!(dispatch.refusers.len() >= THRESHOLD && !dispatch.is_refusal_final());
        dispatch.refusers.push(holders[2]);
        assert!(dispatch.is_refusal_final());
    }

    /// S6: all requests for a hot key are late at once, on a node that answers probes.
    #[tokio::test]
    async fn limits_concurrent_hedges_against_a_slow_node() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        client.connect_all().await;
        let (arguments, holders) = cluster.build_arguments(1, b"hot");
        let item = Item { request_id: RequestId([1; 16]), operation: Operation::Sign(arguments) };
        let request = client.sign_items(vec![item]).unwrap().remove(0);
        let endpoint = client.shared.cluster.get_view().endpoints[&holders[0]].clone();
        let start_late_request = |_| {
            let now = Instant::now();
            let mut dispatch = Dispatch { hedge_at: now, ..Dispatch::new(&client, &request, now) };
            dispatch.start_attempt(endpoint.clone(), now);
            dispatch.check_attempts(Duration::from_secs(3600)).unwrap();
            dispatch
        };
        // The second round shows that finished requests return their permits.
        for _ in 0..2 {
            let dispatches: Vec<_> = (0..20).map(start_late_request).collect();
            let hedged = dispatches.iter().filter(|dispatch| dispatch.in_flight.len() > 1);
            assert_eq!(hedged.count(), MAX_SLOW_HEDGE_COUNT);
        }
    }
}
