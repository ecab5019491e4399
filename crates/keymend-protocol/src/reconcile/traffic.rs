//! R11: what the peers' answers show about this node's link, for every request of a recovery.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::flow::{FlowWindow, Progress, RequestStamp};
use crate::{Context, Instant, NodeId};

/// The answers for one key: its record, its certificate and 3 contributions.
const BYTES_PER_KEY: usize = 1280;
/// About 80 ms of a link with 2 Mbit/s.
pub(super) const MIN_WINDOW_KEYS: usize = 16;
/// The delay that a recovery adds to the signing messages on its link. It must exceed the time for
/// which two loaded nodes hold back a request and its answer, since that looks like a queue too.
const QUEUE_TARGET: Duration = Duration::from_millis(100);
/// P6: a peer can answer its earlier requests just often enough to seem busy.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(15);
/// How long a measured round trip counts as the delay without a queue, at least.
const ROUND_TRIP_PERIOD: Duration = Duration::from_secs(10);
/// A timer that is this late shows that the host has paused the process.
const MIN_PAUSE: Duration = Duration::from_millis(20);
/// The pauses that are kept. They last longer than [`QUEUE_TARGET`] together.
const MAX_PAUSE_COUNT: usize = 32;

pub(crate) struct Traffic {
    /// In bytes.
    window: FlowWindow,
    peers: BTreeMap<NodeId, PeerProgress>,
    /// The latest pauses of this process, oldest first.
    pauses: VecDeque<Range<Instant>>,
}

#[derive(Clone, Copy)]
struct PeerProgress {
    /// The shortest round trips since the start of the previous period, and of this one.
    min_round_trips: [Duration; 2],
    period_start: Instant,
    queue: Progress,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            window: FlowWindow::new(MIN_WINDOW_KEYS * BYTES_PER_KEY, QUEUE_TARGET),
            peers: BTreeMap::new(),
            pauses: VecDeque::new(),
        }
    }
}

impl Traffic {
    /// Returns how many keys may wait for their answers.
    pub(crate) fn get_window(&self, context: &Context) -> usize {
        self.window.get_size(context.get_now()) / BYTES_PER_KEY
    }

    pub(super) fn may_be_saturated(&self, context: &Context) -> bool {
        self.window.may_be_saturated(context.get_now())
    }

    pub(crate) fn stamp_request(&self, context: &Context) -> RequestStamp {
        self.window.stamp_request(context.get_now())
    }

    /// Records a pause if the time advances to `now` far past a timer. A pass has one each millisecond.
    pub(crate) fn detect_pause(&mut self, context: &Context, now: Instant) {
        if now - context.get_now() >= MIN_PAUSE
            && let Some(due_at) = context.timers.get_next_timeout()
            && now - due_at >= MIN_PAUSE
        {
            self.pauses.drain(..self.pauses.len().saturating_sub(MAX_PAUSE_COUNT - 1));
            self.pauses.push_back(due_at.max(context.get_now())..now);
        }
    }

    /// Records the `answer` of `peer`, which needed `service_time` for it.
    pub(crate) fn record_answer(
        &mut self,
        context: &Context,
        (peer, stamp): (NodeId, RequestStamp),
        answer: &impl Serialize,
        service_time: Duration,
    ) {
        let (now, sent_at) = (context.get_now(), stamp.sent_at);
        let delay = (now - sent_at).saturating_sub(service_time);
        let round_trip = context.links.get_round_trip(peer).unwrap_or(delay).min(delay);
        let initial = PeerProgress {
            min_round_trips: [round_trip; 2],
            period_start: now,
            queue: Progress::default(),
        };
        let progress = self.peers.entry(peer).or_insert(initial);
        if now - progress.queue.answered_at > ROUND_TRIP_PERIOD {
            *progress = initial;
        } else if now - progress.period_start > ROUND_TRIP_PERIOD && self.window.is_minimal(now) {
            // The route may have become longer. A larger window would measure its own queue.
            (progress.min_round_trips, progress.period_start) =
                ([progress.min_round_trips[1], round_trip], now);
        }
        progress.min_round_trips = progress.min_round_trips.map(|min| min.min(round_trip));
        progress.queue.record_answer(now, stamp);
        let byte_count = postcard::serialized_size(answer).unwrap_or_default();
        // An answer that has waited for this process shows no queue on the link, and no idle link either.
        let pauses = self.pauses.iter().map(|pause| pause.end - pause.start.max(sent_at));
        let base_delay = progress.min_round_trips[0];
        let delay = delay.saturating_sub(pauses.sum()).max(delay.min(base_delay + QUEUE_TARGET));
        self.window.record_answer(now, stamp, byte_count, [base_delay, delay]);
    }

    /// Records that the queue of `peer` has advanced, even if by an answer whose request has timed out.
    pub(crate) fn record_arrival(&mut self, context: &Context, peer: NodeId) {
        self.window.progress.answered_at = context.get_now();
        self.peers
            .entry(peer)
            .and_modify(|progress| progress.queue.answered_at = context.get_now());
    }

    pub(crate) fn record_timeout(&mut self, context: &Context, stamp: RequestStamp) {
        self.window.record_timeout(context.get_now(), stamp);
    }

    /// Returns whether `timeout` has passed since the request of `stamp` to `peer`, and since the last
    /// answer that was ahead of it. Until then, a retry would only join the same queue.
    pub(crate) fn is_overdue(
        &self,
        context: &Context,
        peer: NodeId,
        stamp: RequestStamp,
        timeout: Duration,
    ) -> bool {
        let queues = self
            .peers
            .get(&peer)
            .map(|progress| progress.queue)
            .into_iter()
            .chain([self.window.progress]);
        let advanced_at = queues
            .filter_map(|queue| queue.find_last_advance(stamp))
            .fold(stamp.sent_at, Instant::max);
        let now = context.get_now();
        now - advanced_at >= timeout || now - stamp.sent_at >= MAX_QUEUE_TIME
    }
}
