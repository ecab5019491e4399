//! A node as the client sees it: its connection, and whether it answers.
//!
//! Any response shows that a node is reachable, so a busy client sends no extra traffic and an idle
//! one sends none at all. A node is probed only when a caller needs to know and has no recent answer.

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keymend_api::WARM_UP_HEADER;
use keymend_types::NodeId;
use keymend_types::cluster::ClusterState;
use keymend_types::response_time::ResponseTime;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::Cluster;
use crate::connection::{Connection, HttpRequest, HttpResponse, STALL_TIMEOUT};
use crate::dial_gate::DialGate;
use crate::routing::RESPONSE_TIME_STEP;
use crate::upload::Upload;
use crate::{Error, Result};

/// A node that has not answered a probe for this long, plus 2 round trips, is silent.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(15);
/// A node that has not answered a probe for this long, plus 4 round trips, is unreachable.
const REACHABILITY_TIMEOUT: Duration = Duration::from_millis(400);
/// An unanswered probe opens a new connection this often, because after a partition the old one
/// can stay in TCP's retransmission backoff for many seconds.
const REDIAL_INTERVAL: Duration = Duration::from_millis(300);
const REDIAL_COUNT: usize = 30;
/// Bounds how often a probe and its answer wait for the client's runtime.
const TASKS_PER_PROBE: u32 = 8;
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds [`Endpoint::send_unless_stalled`] if a node sends its response slowly on purpose.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(30);
/// Applies until the first connection.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(25);
/// How long a node stays less preferred after a retryable refusal or an invalid response.
const PENALTY_DURATION: Duration = Duration::from_millis(250);
/// How long a node stays less preferred after it was unreachable. It redials its peers within this time.
const MIN_WARM_UP_DURATION: Duration = Duration::from_millis(1500);
/// A node that is in use or is avoided gets a probe after this long without one.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);
/// The same while it is slower than it has been, so that it is used again soon after it recovers.
const MAX_SLOW_SAMPLE_AGE: Duration = Duration::from_millis(50);

/// One node's connection and health.
pub(crate) struct Endpoint {
    pub(crate) node_id: NodeId,
    /// The start of the last complete download of the node's cluster state. It is locked during one.
    pub(crate) synced_at: tokio::sync::Mutex<Option<Instant>>,
    cluster: Weak<Cluster>,
    health: Mutex<Health>,
    probe_progress: Notify,
    dial_gate: DialGate,
}

#[derive(Default)]
struct Health {
    connection: Option<Arc<Connection>>,
    /// `connection`, and the replaced ones on which responses can still arrive.
    used_connections: Vec<Weak<Connection>>,
    /// Why the latest attempt to connect failed, until the node answers again.
    failure: Option<Error>,
    last_answer: Option<Instant>,
    /// When the newest of the answered requests was sent.
    answered_request_at: Option<Instant>,
    /// When the oldest unanswered probe started.
    probed_at: Option<Instant>,
    /// The running probe. It ends early with the runtime of the caller that started it.
    probe: Option<JoinHandle<()>>,
    /// Of probes. It includes the node's scheduling delay.
    response_time: ResponseTime<Instant>,
    /// The shortest of all probes.
    min_round_trip: Option<Duration>,
    /// The shortest handshake or exchange since the probe before the latest. Unlike a TCP handshake,
    /// it includes the link behind a proxy.
    min_response_time: Option<Duration>,
    /// The same since the latest probe.
    recent_response_time: Option<Duration>,
    penalty_end: Option<Instant>,
    /// The node is less preferred until a response after this time lacks [`WARM_UP_HEADER`].
    min_warm_up_end: Option<Instant>,
    in_flight_count: u32,
}

/// What the client knows about a node at one instant, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reachability {
    /// Nothing speaks against the node.
    Responsive,
    /// A probe is overdue. This justifies a hedge, which is harmless if the node is only slow.
    Silent,
    /// Connecting failed, or a probe is long overdue.
    Unreachable,
}

/// What routing and hedging know about a node at one instant.
pub(crate) struct Prediction {
    pub(crate) reachability: Reachability,
    /// How long a probe would take now.
    pub(crate) response_time: Duration,
    /// The median of the recent probes. It is at most `response_time`.
    pub(crate) usual_response_time: Duration,
    /// The time since the latest answer to anything, or zero without one.
    pub(crate) answer_age: Duration,
    /// Whether `response_time` needs a new sample.
    pub(crate) is_outdated: bool,
    pub(crate) in_flight_count: u32,
    pub(crate) is_warming_up: bool,
    pub(crate) is_penalized: bool,
    /// Whether the node has ever answered this client.
    pub(crate) has_answered: bool,
}

impl Prediction {
    /// Returns whether the node answers and coordinates requests itself.
    pub(crate) fn is_serving(&self) -> bool {
        self.reachability == Reachability::Responsive && !self.is_warming_up
    }

    /// Returns the time by which the node answers later than usual.
    pub(crate) fn get_delay(&self) -> Duration {
        self.response_time - self.usual_response_time
    }
}

/// Counts one item as in flight to a node until it is dropped.
pub(crate) struct Reservation(pub(crate) Arc<Endpoint>);

impl Reservation {
    pub(crate) fn new(endpoint: Arc<Endpoint>) -> Self {
        endpoint.health.lock().in_flight_count += 1;
        Self(endpoint)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.health.lock().in_flight_count -= 1;
    }
}

impl Health {
    fn get_reachability(&self, now: Instant) -> Reachability {
        let round_trip = self.get_round_trip().max(self.min_response_time.unwrap_or_default());
        let silence = self.probed_at.map(|probed_at| now - probed_at).unwrap_or_default();
        if self.failure.is_some() || silence > REACHABILITY_TIMEOUT + 4 * round_trip {
            Reachability::Unreachable
        } else if silence >= self.get_silence_timeout() {
            Reachability::Silent
        } else {
            Reachability::Responsive
        }
    }

    fn get_silence_timeout(&self) -> Duration {
        SILENCE_TIMEOUT + 2 * self.get_round_trip()
    }

    fn get_round_trip(&self) -> Duration {
        match self.response_time.has_sample() {
            true => self.response_time.get_median(),
            false => INITIAL_ROUND_TRIP,
        }
    }

    fn predict_response(&self, now: Instant) -> Prediction {
        let usual_response_time = self.get_round_trip();
        let response_time = self.response_time.predict_duration(now).max(usual_response_time);
        let is_slow = response_time >= self.min_round_trip.unwrap_or_default() + RESPONSE_TIME_STEP;
        let max_age = if is_slow { MAX_SLOW_SAMPLE_AGE } else { MAX_SAMPLE_AGE };
        Prediction {
            reachability: self.get_reachability(now),
            response_time,
            usual_response_time,
            answer_age: self.last_answer.map_or(Duration::ZERO, |answered| now - answered),
            // A client connects to a node only when it needs it.
            is_outdated: self.last_answer.is_some() && self.response_time.needs_probe(now, max_age),
            in_flight_count: self.in_flight_count,
            is_warming_up: self.min_warm_up_end.is_some(),
            is_penalized: self.penalty_end > Some(now),
            has_answered: self.last_answer.is_some(),
        }
    }

    fn get_open_connection(&self) -> Option<Arc<Connection>> {
        self.connection.clone().filter(|connection| connection.is_open())
    }

    fn has_received_since(&self, start: Instant) -> bool {
        let mut connections = self.used_connections.iter().filter_map(Weak::upgrade);
        connections.any(|connection| connection.is_open() && connection.has_received_since(start))
    }

    fn record_answer(&mut self, is_warming_up: bool) {
        let now = Instant::now();
        if self.get_reachability(now) == Reachability::Unreachable {
            self.min_warm_up_end = Some(now + MIN_WARM_UP_DURATION);
        }
        self.min_warm_up_end =
            self.min_warm_up_end.filter(|end| now < *end).or(is_warming_up.then_some(now));
        (self.last_answer, self.probed_at, self.failure) = (Some(now), None, None);
    }

    fn record_response(&mut self, response: &HttpResponse, duration: Duration) {
        self.record_answer(response.headers().contains_key(WARM_UP_HEADER));
        self.record_response_time(duration);
        // Any request takes at least as long as a probe.
        let now = Instant::now();
        self.answered_request_at = self.answered_request_at.max(Some(now - duration));
        if duration < self.response_time.predict_duration(now) {
            self.response_time.record_response(now, now - duration);
        }
    }

    fn record_response_time(&mut self, sample: Duration) {
        for time in [&mut self.min_response_time, &mut self.recent_response_time] {
            *time = Some(time.unwrap_or(sample).min(sample));
        }
    }

    fn record_round_trip(&mut self, sample: Duration) {
        let now = Instant::now();
        self.response_time.record_response(now, now - sample);
        self.min_response_time = self.recent_response_time.take();
    }
}

impl Endpoint {
    pub(crate) fn new(node_id: NodeId, cluster: Weak<Cluster>) -> Self {
        Self {
            node_id,
            synced_at: Default::default(),
            cluster,
            health: Mutex::default(),
            probe_progress: Notify::new(),
            dial_gate: DialGate::default(),
        }
    }

    /// Returns the present prediction. A node that is not responsive or is warming up gets a probe,
    /// so that it is used again soon after it returns.
    pub(crate) fn predict_response(self: &Arc<Self>, now: Instant) -> Prediction {
        let mut health = self.health.lock();
        let prediction = health.predict_response(now);
        let is_idle = prediction.answer_age > PENALTY_DURATION;
        if prediction.reachability != Reachability::Responsive
            || (is_idle && prediction.is_warming_up)
        {
            self.start_probe(&mut health);
        }
        prediction
    }

    /// Like [`Self::predict_response`], for the reachability alone.
    pub(crate) fn get_reachability(self: &Arc<Self>) -> Reachability {
        self.predict_response(Instant::now()).reachability
    }

    pub(crate) fn request_probe(self: &Arc<Self>) {
        self.start_probe(&mut self.health.lock());
    }

    /// Returns the prediction for a node in use, and probes it unless it has answered within `max_age`.
    pub(crate) fn check_response(self: &Arc<Self>, max_age: Duration) -> Prediction {
        let now = Instant::now();
        let mut health = self.health.lock();
        let prediction = health.predict_response(now);
        let is_recent = health.last_answer.is_some_and(|answered| now - answered < max_age);
        if !is_recent || prediction.is_outdated || health.get_open_connection().is_none() {
            self.start_probe(&mut health);
        }
        prediction
    }

    /// Like [`Self::check_response`], for the reachability alone.
    pub(crate) fn check_reachability(self: &Arc<Self>, max_age: Duration) -> Reachability {
        self.check_response(max_age).reachability
    }

    /// Returns whether the node has answered within `max_age` or answers a probe in time.
    pub(crate) async fn confirm_reachable(self: &Arc<Self>, max_age: Duration) -> bool {
        self.check_reachability(max_age);
        loop {
            let progress = self.probe_progress.notified();
            match &*self.health.lock() {
                health if health.get_reachability(Instant::now()) == Reachability::Unreachable => {
                    return false;
                }
                health if health.probed_at.is_none() => return true,
                _ => {}
            }
            let _ = timeout(SILENCE_TIMEOUT, progress).await;
        }
    }

    /// Returns whether connecting has failed, or one of `others` has answered a much later request
    /// than this node's open probe. Otherwise, the client's own link may have become slow.
    pub(crate) fn is_overtaken<'a>(&self, mut others: impl Iterator<Item = &'a Arc<Self>>) -> bool {
        let probed_at = match &*self.health.lock() {
            health if health.failure.is_some() => return true,
            health => health.probed_at,
        };
        probed_at.is_some_and(|probed_at| {
            let min_sent_at = Some(probed_at + REACHABILITY_TIMEOUT / 2);
            others.any(|other| other.health.lock().answered_request_at >= min_sent_at)
        })
    }

    /// Returns why the node has not answered in time.
    pub(crate) fn describe_silence(&self) -> Error {
        let describe_lookup = |cluster: Arc<Cluster>| {
            let address = cluster.get_state().get_nodes().get(&self.node_id)?.api_address.clone();
            let reason = "the DNS lookup has not finished".into();
            (cluster.resolver.is_awaiting_lookup(&address))
                .then_some(Error::Connection { address, reason })
        };
        self.cluster.upgrade().and_then(describe_lookup).unwrap_or(Error::Unreachable(self.node_id))
    }

    pub(crate) fn is_connected(&self) -> bool {
        let health = self.health.lock();
        health.get_open_connection().is_some()
            && health.get_reachability(Instant::now()) == Reachability::Responsive
    }

    /// Returns whether [`Self::send_request`] would fail at once.
    pub(crate) fn is_refusing_connections(&self) -> bool {
        let health = self.health.lock();
        health.failure.is_some() && health.get_open_connection().is_none()
    }

    pub(crate) fn count_in_flight(&self) -> u32 {
        self.health.lock().in_flight_count
    }

    pub(crate) fn apply_penalty(&self) {
        self.health.lock().penalty_end = Some(Instant::now() + PENALTY_DURATION);
    }

    /// T2: drops the connection if `state` no longer approves its address and key.
    pub(crate) fn revalidate_connection(&self, state: &ClusterState) {
        self.health.lock().connection.take_if(|connection| !self.is_approved(connection, state));
    }

    /// Sends `request` on the shared connection. This fails at once while the node refuses to connect.
    pub(crate) async fn send_request(
        self: &Arc<Self>,
        request: HttpRequest,
    ) -> Result<HttpResponse> {
        self.send_upload(request, None).await
    }

    /// Like [`Self::send_request`], and follows the progress of the request's `upload`.
    pub(crate) async fn send_upload(
        self: &Arc<Self>,
        request: HttpRequest,
        upload: Option<&Upload>,
    ) -> Result<HttpResponse> {
        let started = Instant::now();
        let connection = self.wait_for_connection().await?;
        let progress = upload.map(|upload| upload.watch_progress(&connection).boxed());
        let result = tokio::select! {
            biased;
            result = connection.send_request(request) => result,
            Some(never) = OptionFuture::from(progress) => match never {},
        };
        let mut health = self.health.lock();
        match &result {
            Ok(response) => health.record_response(response, started.elapsed()),
            Err(_) => self.start_probe(&mut health),
        }
        result
    }

    /// Sends an idempotent `request` that no other node can answer, ignoring earlier failures.
    pub(crate) async fn send_direct(
        self: &Arc<Self>,
        request: HttpRequest,
    ) -> Result<HttpResponse> {
        if self.is_connected() {
            self.check_reachability(REACHABILITY_TIMEOUT);
            if let Ok(response) = self.send_request(request.clone()).await {
                return Ok(response);
            }
        }
        let replaced = self.health.lock().get_open_connection();
        let connection = self.open_connection().await?;
        if let Some(replaced) = replaced.filter(|replaced| Arc::strong_count(replaced) > 1) {
            let probe_timeout = REDIAL_INTERVAL + replaced.handshake_duration;
            tokio::spawn(close_dead_connection(replaced, Instant::now(), probe_timeout));
        }
        connection.send_request(request).await
    }

    /// Like [`Self::send_direct`], but fails once the response stalls, however large it is.
    pub(crate) async fn send_unless_stalled(
        self: &Arc<Self>,
        request: HttpRequest,
    ) -> Result<HttpResponse> {
        tokio::select! {
            biased;
            result = self.send_direct(request) => result,
            _ = timeout(MAX_TRANSFER_DURATION, self.wait_for_stall()) => Err(self.describe_silence()),
        }
    }

    /// Returns whether a part of an incomplete response has arrived after `start`.
    pub(crate) fn has_received_since(&self, start: Instant) -> bool {
        self.health.lock().has_received_since(start)
    }

    /// Returns once no part of an incomplete response has arrived for [`STALL_TIMEOUT`] and the link's delay.
    pub(crate) async fn wait_for_stall(&self) {
        loop {
            let start = Instant::now();
            sleep(STALL_TIMEOUT).await;
            let delay = self.health.lock().connection.as_ref().map(|open| open.handshake_duration);
            sleep(2 * delay.unwrap_or_default().min(DIAL_TIMEOUT)).await;
            if !self.has_received_since(start) {
                return;
            }
        }
    }

    /// Connects unless a responsive connection exists, ignoring earlier failures.
    pub(crate) async fn ensure_connected(self: &Arc<Self>) -> Result<()> {
        self.send_direct(HttpRequest::from_path("/livez")).await.map(drop)
    }

    async fn wait_for_connection(self: &Arc<Self>) -> Result<Arc<Connection>> {
        loop {
            let progress = self.probe_progress.notified();
            {
                let mut health = self.health.lock();
                if let Some(connection) = health.get_open_connection() {
                    return Ok(connection);
                }
                self.start_probe(&mut health);
                health.failure.clone().map_or(Ok(()), Err)?;
            }
            let _ = timeout(REDIAL_INTERVAL, progress).await;
        }
    }

    async fn open_connection(&self) -> Result<Arc<Connection>> {
        let dial = loop {
            if let Some(dial) = self.dial_gate.start_dial().await {
                break dial;
            } else if let Some(connection) = self.health.lock().get_open_connection() {
                return Ok(connection);
            }
        };
        let node_id = self.node_id;
        let cluster = self.cluster.upgrade().ok_or(Error::UnknownNode(node_id))?;
        let node = cluster.get_state().get_nodes().get(&node_id).cloned();
        let address = node.ok_or(Error::UnknownNode(node_id))?.api_address;
        let on_connect = || dial.record_connected_socket();
        let connection = Arc::new(Connection::open(&cluster, &address, on_connect).await?);
        if !self.is_approved(&connection, &cluster.get_state()) {
            // The cluster state authenticates itself, so even this server may supply it.
            cluster.request_sync();
            cluster.fetch_changes(node_id, |request| connection.send_request(request)).await?;
        }
        // Handshakes have their own thread, so they succeed beside a busy event loop.
        let is_replacement = self.health.lock().get_open_connection().is_some();
        if is_replacement {
            connection.send_request(HttpRequest::from_path("/livez")).await?;
        }
        // Under the lock, a concurrent merge either precedes this check or revalidates afterwards.
        let mut health = self.health.lock();
        if !self.is_approved(&connection, &cluster.get_state()) {
            return Err(Error::WrongIncarnation { node_id, address });
        }
        health.connection = Some(connection.clone());
        health.used_connections.retain(|used| used.strong_count() > 0);
        health.used_connections.push(Arc::downgrade(&connection));
        health.record_round_trip(connection.round_trip);
        let is_warming_up = health.min_warm_up_end.is_some();
        health.record_answer(is_warming_up);
        health.record_response_time(connection.handshake_duration - connection.round_trip);
        self.probe_progress.notify_waiters();
        dial.record_success();
        Ok(connection)
    }

    fn is_approved(&self, connection: &Connection, state: &ClusterState) -> bool {
        let incarnation = state.get_current_incarnation(self.node_id);
        incarnation.is_some_and(|(current, _)| current.public_key == connection.public_key)
            && state.get_nodes()[&self.node_id].api_address == connection.address
    }

    fn start_probe(self: &Arc<Self>, health: &mut Health) {
        self.spawn_probe(health, true);
    }

    fn spawn_probe(self: &Arc<Self>, health: &mut Health, may_probe_zone: bool) {
        if health.probe.as_ref().is_none_or(JoinHandle::is_finished) {
            let now = Instant::now();
            health.probed_at.get_or_insert(now);
            health.response_time.record_request(now);
            let endpoint = self.clone();
            health.probe = Some(tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = endpoint.run_probe() => {}
                    never = endpoint.probe_zone_after_silence(now), if may_probe_zone => match never {},
                }
                endpoint.health.lock().probe = None;
                endpoint.probe_progress.notify_waiters();
            }));
        }
    }

    /// S5: if the node falls silent after `probed_at`, probes the connected nodes of its zone. A client
    /// with few calls would otherwise find a zone's failure node by node, each time with a slow call.
    ///
    /// S6: those probes cause no further ones, and neither does a silence that a late timer explains.
    async fn probe_zone_after_silence(&self, probed_at: Instant) -> Infallible {
        let silence_timeout = self.health.lock().get_silence_timeout();
        sleep_until(probed_at + silence_timeout).await;
        let is_new_silence = self.health.lock().probed_at == Some(probed_at)
            && probed_at.elapsed() < silence_timeout + SILENCE_TIMEOUT / 4;
        let view =
            self.cluster.upgrade().filter(|_| is_new_silence).map(|cluster| cluster.get_view());
        if let Some(view) = view {
            let zone = view.get_zone(self.node_id);
            for other in
                view.endpoints.values().filter(|other| view.get_zone(other.node_id) == zone)
            {
                let mut health = other.health.lock();
                if health.last_answer < Some(probed_at) && health.get_open_connection().is_some() {
                    other.spawn_probe(&mut health, false);
                }
            }
        }
        pending().await
    }

    /// Runs overlapping attempts until the node answers anything. The next caller restarts it.
    async fn run_probe(&self) {
        let mut attempts = FuturesUnordered::new();
        for attempt_index in 0..REDIAL_COUNT {
            // The first redial lasts as long as the probe, so that a slow link can finish its handshakes.
            let dial_timeout = match attempt_index {
                1 => Duration::MAX,
                _ => DIAL_TIMEOUT + self.health.lock().min_response_time.unwrap_or_default(),
            };
            attempts.push(timeout(dial_timeout, self.run_probe_attempt(attempt_index == 0)));
            let started = Instant::now();
            let mut interval = std::pin::pin!(wait_for_redial());
            loop {
                let failure = tokio::select! {
                    biased;
                    Some(result) = attempts.next() => match result {
                        Ok(Ok(())) => return,
                        Ok(Err(error)) => error,
                        Err(_) => self.describe_silence(),
                    },
                    () = &mut interval => break,
                };
                self.health.lock().failure = Some(failure);
                self.probe_progress.notify_waiters();
                self.cluster.upgrade().inspect(|cluster| cluster.request_sync());
            }
            let mut health = self.health.lock();
            // The answer to the probe waits behind a large response.
            if health.has_received_since(started) {
                let is_warming_up = health.min_warm_up_end.is_some();
                health.record_answer(is_warming_up);
            }
            let has_answered = health.probed_at.is_none() && health.failure.is_none();
            if has_answered || self.cluster.strong_count() == 0 {
                return;
            }
        }
    }

    async fn run_probe_attempt(&self, reuses_connection: bool) -> Result<()> {
        let connection = self.health.lock().get_open_connection();
        let started = Instant::now();
        if let Some(connection) = connection.as_ref().filter(|_| reuses_connection)
            && let Ok(response) = connection.send_request(HttpRequest::from_path("/livez")).await
        {
            let mut health = self.health.lock();
            let sample = started.elapsed();
            health.min_round_trip = Some(health.min_round_trip.unwrap_or(sample).min(sample));
            health.record_round_trip(sample);
            health.record_response(&response, sample);
            return Ok(());
        }
        self.open_connection().await?;
        // A busy node or client can take as long for the old connection as it has for the new one.
        if let Some(replaced) = connection {
            tokio::spawn(close_dead_connection(replaced, started, started.elapsed()));
        }
        Ok(())
    }
}

/// Returns after [`REDIAL_INTERVAL`], or later if this process is behind. The answer to a probe can
/// then be waiting in its own queues, and a handshake would add to them (S6).
async fn wait_for_redial() {
    let due_at = Instant::now() + REDIAL_INTERVAL;
    sleep_until(due_at).await;
    let lag = due_at.elapsed();
    if lag >= RESPONSE_TIME_STEP {
        sleep(DIAL_TIMEOUT.min(TASKS_PER_PROBE * lag)).await;
    }
}

/// Fails the requests on a replaced `connection`, unless it answers a probe. Its node looks
/// responsive again, so they would otherwise wait until their deadlines.
async fn close_dead_connection(
    connection: Arc<Connection>,
    started: Instant,
    probe_timeout: Duration,
) {
    let probe = connection.send_request(HttpRequest::from_path("/livez"));
    if timeout(probe_timeout, probe).await.is_err() {
        connection.close_when_stalled(started);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::routing::Query;
    use crate::tests::{MockCluster, wait_until};

    #[tokio::test(start_paused = true)]
    async fn avoids_a_node_until_a_probe_shows_that_it_has_warmed_up() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        client.connect_all().await;
        let endpoint = client.shared.cluster.get_view().endpoints[&NodeId(1)].clone();
        let response = http::Response::builder().header(WARM_UP_HEADER, "1").body(Vec::new());
        endpoint.health.lock().record_response(&response.unwrap(), Duration::ZERO);
        let is_avoided = || endpoint.predict_response(Instant::now()).is_warming_up;
        assert!(is_avoided());
        wait_until(async || !is_avoided()).await;
    }

    /// S5: a probe is anonymous, so a flood can delay it while signed requests go on.
    #[tokio::test(start_paused = true)]
    async fn prompt_response_overrides_an_unanswered_probe() {
        let mut health = Health::default();
        health.record_round_trip(Duration::from_millis(2));
        health.response_time.record_request(Instant::now());
        sleep(Duration::from_millis(100)).await;
        assert_eq!(health.predict_response(Instant::now()).get_delay().as_millis(), 98);
        health.record_response(&HttpResponse::default(), Duration::from_millis(2));
        assert_eq!(health.predict_response(Instant::now()).get_delay(), Duration::ZERO);
    }

    /// S6: a holder that is warming up is idle, so it answers promptly while the others stall.
    #[tokio::test(start_paused = true)]
    async fn sends_no_hedge_to_a_holder_that_is_warming_up_beside_three_others() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client().with_timeout(Duration::from_millis(250));
        client.connect_all().await;
        let (arguments, holders) = cluster.build_arguments(1, b"");
        for holder in &holders[..2] {
            let endpoint = client.shared.cluster.get_endpoint(*holder).unwrap();
            endpoint.health.lock().min_warm_up_end = Some(Instant::now() + MIN_WARM_UP_DURATION);
        }
        cluster.shared.set_paused(holders[2..].to_vec());
        client.sign(arguments).await.unwrap_err();
        assert!(cluster.get_log().iter().all(|(node_id, _)| holders[2..].contains(node_id)));
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn probes_no_zone_while_its_own_timers_are_late() {
        for is_late in [false, true] {
            let cluster = MockCluster::start().await;
            let client = cluster.create_client();
            client.connect_all().await;
            sleep(Duration::from_secs(1)).await;
            let endpoints = client.shared.cluster.get_view().endpoints.clone();
            cluster.shared.set_paused(endpoints.keys().copied().collect());
            endpoints[&NodeId(1)].request_probe();
            if is_late {
                tokio::time::advance(Duration::from_millis(100)).await;
            }
            sleep(Duration::from_millis(100)).await;
            let probed = endpoints.values().filter(|other| other.health.lock().probe.is_some());
            assert_eq!(probed.count() == 1, is_late);
        }
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn redials_later_while_its_own_timers_are_late() {
        for (lag_ms, expected_ms) in [(0, 300), (100, 1200)] {
            let (start, mut redial) = (Instant::now(), Box::pin(wait_for_redial()));
            assert!((&mut redial).now_or_never().is_none());
            tokio::time::advance(REDIAL_INTERVAL + Duration::from_millis(lag_ms)).await;
            redial.await;
            assert_eq!(start.elapsed().as_millis(), expected_ms);
        }
    }

    /// L2: a creation whose holder counts as unreachable is abandoned, and leaves a surplus key.
    #[tokio::test(start_paused = true)]
    async fn reachability_timeout_follows_the_round_trip_behind_a_proxy() {
        let cluster = MockCluster::start().await;
        cluster.set_delay(Some(Duration::from_millis(600)));
        let client = cluster.create_client();
        let endpoint = client.shared.cluster.get_view().endpoints[&NodeId(1)].clone();
        endpoint.ensure_connected().await.unwrap();
        let is_unreachable_after_one_second = || {
            let (mut health, now) = (endpoint.health.lock(), Instant::now());
            health.probed_at = Some(now);
            health.get_reachability(now + Duration::from_secs(1)) == Reachability::Unreachable
        };
        assert!(!is_unreachable_after_one_second());
        cluster.set_delay(None);
        wait_until(async || {
            endpoint.run_probe_attempt(true).await.unwrap();
            is_unreachable_after_one_second()
        })
        .await;
        cluster.set_delay(Some(Duration::from_millis(600)));
        for expected in [true, false] {
            endpoint.run_probe_attempt(true).await.unwrap();
            assert_eq!(is_unreachable_after_one_second(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn measures_a_node_again_after_a_slow_handshake() {
        let cluster = MockCluster::start().await;
        let client = cluster.create_client();
        client.connect_all().await;
        let (arguments, holders) = cluster.build_arguments(1, b"");
        let (view, mut response_time) = (client.shared.cluster.get_view(), ResponseTime::default());
        response_time.record_sample(Instant::now(), Duration::from_secs(3600));
        let endpoint = &view.endpoints[&holders[0]];
        endpoint.health.lock().response_time = response_time;
        let query = Query { seed: Some(arguments.key_id.get_seed()), ..Query::default() };
        wait_until(async || {
            Arc::ptr_eq(
                &client.select_route(&view, query, Instant::now()).unwrap().endpoint,
                endpoint,
            )
        })
        .await;
    }
}
