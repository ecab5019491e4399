//! What a coordinator knows about a peer's response time, load and conduct (S5).

use std::collections::VecDeque;
use std::time::Duration;

use crate::response_time::ResponseTime;
use crate::sign::{AttemptId, SignMessage};
use crate::{Context, Instant, NodeId};

/// How long a peer that sent an invalid message ranks behind the others.
const MISBEHAVIOR_PENALTY: Duration = Duration::from_secs(30);
/// A peer that has been silent for this long may still be so to others: TCP resumes each connection
/// by its own timer, and a lossy path stalls again.
const MIN_OUTAGE: Duration = Duration::from_millis(150);
/// How long such a peer ranks behind the others.
const OUTAGE_SUSPICION: Duration = Duration::from_secs(3);
/// A smaller delay is jitter. This is also the shortest interval between two probes.
pub(crate) const MAX_JITTER: Duration = Duration::from_millis(20);
/// Limits the effect of one outlier, such as a response from a process that was paused.
const MAX_DELAY_SAMPLE: Duration = Duration::from_millis(100);
const DELAY_HALF_LIFE: Duration = Duration::from_millis(500);
/// The expected queueing that each open attempt adds at a peer.
const OPEN_ATTEMPT_DELAY: Duration = Duration::from_micros(100);
/// A peer that is not chosen sends no frames, so its reported load has to decay.
const LOAD_HALF_LIFE: Duration = Duration::from_millis(100);
/// The rise of the lowest recent round trip per heartbeat interval.
const MIN_ROUND_TRIP_STEP: Duration = Duration::from_micros(250);
/// Bounds the memory for a peer that answers no proposal.
const MAX_PROPOSAL_COUNT: usize = 1024;

/// The signing history of one peer.
#[derive(Default)]
pub(crate) struct PeerHealth {
    /// The latest round trip of the link's heartbeats, which follows a queue only slowly.
    link_round_trip: Option<Duration>,
    /// The lowest recent round trip, which a standing queue does not lengthen.
    min_round_trip: Option<Duration>,
    /// Of the probes, and of the first response to each proposal.
    response_time: ResponseTime<Instant>,
    /// The unanswered proposals with their send times, oldest first.
    proposals: VecDeque<(AttemptId, Instant)>,
    /// When the latest signing message arrived.
    heard_at: Instant,
    /// How long the peer's signing jobs wait, by its latest answer to a probe.
    job_delay: Duration,
    /// The first of the consecutive probes that found a `job_delay` above a third of the latency target.
    backlogged_since: Option<Instant>,
    /// The load in the latest frame, and when that arrived.
    load: (Duration, Instant),
    next_probe_at: Instant,
    avoided_until: Instant,
    /// Until then, or until it signs, the peer may have caused a failure that identified nobody.
    pub(crate) suspected_until: Instant,
    /// When [`OUTAGE_SUSPICION`] ends.
    unstable_until: Instant,
    pub(crate) open_attempt_count: u32,
    /// Whether the peer has reported a complete recovery with all ECDSA setups.
    pub(crate) is_recovered: bool,
}

impl PeerHealth {
    /// Notes any signing message. The first for `attempt_id` is a sample, even if that attempt has ended.
    pub(crate) fn record_message(&mut self, now: Instant, attempt_id: Option<AttemptId>) {
        self.end_silence(now);
        self.heard_at = now;
        let index = attempt_id.and_then(|id| self.proposals.iter().position(|sent| sent.0 == id));
        if let Some((_, sent_at)) =
            index.and_then(|index| self.proposals.drain(..=index).next_back())
        {
            self.response_time.record_response(now, sent_at);
            self.job_delay = self.job_delay.min(now - sent_at);
        }
    }

    fn end_silence(&mut self, now: Instant) {
        if self.has_outage(now) {
            self.unstable_until = now + OUTAGE_SUSPICION;
        }
    }

    /// Returns whether the peer has owed an answer for so long that its link can be in TCP's backoff.
    pub(crate) fn has_outage(&self, now: Instant) -> bool {
        self.get_silence(now) >= MIN_OUTAGE
    }

    /// Notes the answer to the probe of `sent_at`.
    pub(crate) fn record_probe(
        &mut self,
        now: Instant,
        sent_at: Instant,
        job_delay: Duration,
        latency_target: Duration,
    ) {
        self.response_time.record_response(now, sent_at.min(now));
        self.job_delay = job_delay;
        self.backlogged_since =
            (job_delay > latency_target / 3).then_some(self.backlogged_since.unwrap_or(now));
    }

    /// Forgets the measurements of an earlier link, whose requests stay unanswered.
    pub(crate) fn reset_measurements(&mut self, now: Instant) {
        self.end_silence(now);
        let Self { link_round_trip, avoided_until, open_attempt_count, is_recovered, .. } = *self;
        *self = Self {
            link_round_trip,
            avoided_until,
            open_attempt_count,
            is_recovered,
            unstable_until: self.unstable_until,
            ..Self::default()
        };
    }

    pub(crate) fn get_load(&self, now: Instant) -> Duration {
        let (load, reported_at) = self.load;
        apply_decay(load, now - reported_at, LOAD_HALF_LIFE)
    }

    pub(crate) fn record_load(&mut self, now: Instant, load: Duration) {
        self.load = (load, now);
    }

    /// Orders peers that all answer in time. Measured delays lag, and would make a hot key's signers oscillate.
    pub(crate) fn estimate_load(&self, now: Instant) -> Duration {
        self.get_load(now) + OPEN_ATTEMPT_DELAY * self.open_attempt_count
    }

    pub(crate) fn set_link_round_trip(&mut self, round_trip: Option<Duration>) {
        self.link_round_trip = round_trip;
    }

    /// Called once per heartbeat interval.
    pub(crate) fn update_min_round_trip(&mut self) {
        let latest = self.get_round_trip();
        let limit = self.min_round_trip.map_or(latest, |minimum| minimum + MIN_ROUND_TRIP_STEP);
        // A larger rise is a change of the network.
        let minimum = limit.clamp(latest.saturating_sub(MAX_JITTER), latest);
        self.min_round_trip = self.link_round_trip.map(|_| minimum);
    }

    /// Like [`Self::get_round_trip`], but it takes over a minute to follow a lasting load.
    pub(crate) fn get_min_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or(Duration::MAX).min(self.get_round_trip())
    }

    /// Returns the round trip of the network, without short-lived queues.
    pub(crate) fn get_round_trip(&self) -> Duration {
        let median = Some(self.response_time.get_median()).filter(|median| !median.is_zero());
        self.link_round_trip.into_iter().chain(median).min().unwrap_or_default()
    }

    /// Returns the response time that neither a pause nor a silence changes.
    pub(crate) fn get_usual_response_time(&self) -> Duration {
        self.response_time.get_median().max(self.get_round_trip() + self.job_delay)
    }

    /// Returns the response time of a proposal that is sent `now`.
    pub(crate) fn predict_response_time(&self, now: Instant) -> Duration {
        self.response_time.predict_duration(now).max(self.get_usual_response_time())
    }

    /// Returns how long beyond the round trip the peer has sent nothing although it owes an answer.
    pub(crate) fn get_silence(&self, now: Instant) -> Duration {
        let age = self.response_time.get_unanswered_age(now);
        age.saturating_sub(self.get_round_trip()).min(now - self.heard_at)
    }

    /// Returns whether a message has arrived as recently as it does from a live peer that is probed.
    pub(crate) fn is_confirmed(&self, now: Instant) -> bool {
        self.has_message_within(now, self.get_round_trip() + 2 * MAX_JITTER)
    }

    pub(crate) fn has_message_within(&self, now: Instant, max_age: Duration) -> bool {
        now - self.heard_at <= max_age
    }

    pub(crate) fn is_silent(&self, now: Instant) -> bool {
        self.get_round_trip() + self.get_silence(now) >= self.get_timeout(now)
    }

    /// Returns the time after which a message that needs an answer is repeated.
    pub(crate) fn get_timeout(&self, _now: Instant) -> Duration {
        let delay = self.get_usual_response_time() - self.get_round_trip();
        self.get_round_trip() + MAX_JITTER + 2 * delay.min(MAX_JITTER)
    }

    /// S6: returns the peer's job delay, if it is so far behind that a further attempt would be late.
    ///
    /// The windows of many coordinators cannot protect one slow signer. Only a standing queue
    /// counts: after a short stall, a refusal would make a timely request late.
    pub(crate) fn find_saturation(
        &self,
        now: Instant,
        latency_target: Duration,
    ) -> Option<Duration> {
        let is_saturated = self.open_attempt_count > 0
            && self.job_delay > latency_target / 3
            && self.backlogged_since.is_some_and(|start| now - start >= latency_target / 2);
        is_saturated.then_some(self.job_delay)
    }

    /// Ranks the peer behind the others until `deadline`, for something that it did.
    pub(crate) fn avoid_until(&mut self, deadline: Instant) {
        self.avoided_until = self.avoided_until.max(deadline);
    }

    /// Returns whether an attempt with the peer is likelier to fail than its response time shows.
    pub(crate) fn is_suspected(&self, now: Instant) -> bool {
        now < self.suspected_until.max(self.unstable_until)
    }

    pub(crate) fn is_avoided(&self, now: Instant) -> bool {
        now < self.avoided_until
    }
}

/// A smoothed delay, which decays without samples.
#[derive(Default)]
pub(crate) struct DelayEstimate {
    delay: Duration,
    updated_at: Instant,
}

impl DelayEstimate {
    pub(crate) fn record_sample(&mut self, now: Instant, sample: Duration) {
        self.delay = (3 * self.get_delay(now) + sample.min(MAX_DELAY_SAMPLE)) / 4;
        self.updated_at = now;
    }

    pub(crate) fn get_delay(&self, now: Instant) -> Duration {
        apply_decay(self.delay, now - self.updated_at, DELAY_HALF_LIFE)
    }
}

fn apply_decay(value: Duration, elapsed: Duration, half_life: Duration) -> Duration {
    value / (1 << (elapsed.as_micros() as u64 / half_life.as_micros() as u64).min(31))
}

impl Context {
    pub(crate) fn get_health(&mut self, peer_id: NodeId) -> &mut PeerHealth {
        self.peer_health.entry(peer_id).or_default()
    }

    pub(crate) fn is_silent(&self, peer_id: NodeId) -> bool {
        !self.is_responsive(peer_id)
            || self.peer_health.get(&peer_id).is_some_and(|health| health.is_silent(self.get_now()))
    }

    /// Returns whether `peer_id` is known to be silent, recovering or penalized.
    pub(crate) fn is_degraded(&self, peer_id: NodeId) -> bool {
        let now = self.get_now();
        self.peer_health.get(&peer_id).is_some_and(|health| {
            !health.is_recovered || health.is_silent(now) || health.is_avoided(now)
        }) || self.has_announced_fault(peer_id)
    }

    /// Returns whether `peer_id` is this node or a connected cell peer. No other node signs with it.
    pub(crate) fn has_link(&self, peer_id: NodeId) -> bool {
        peer_id == self.id
            || (self.links.get_cell_peers().contains(&peer_id)
                && self.links.get_boot_id(peer_id).is_some())
    }

    /// Sends a message that the peer must answer, and times it if it is a proposal.
    pub(crate) fn send_request(&mut self, peer_id: NodeId, message: SignMessage) {
        if let Some(attempt_id) = message.find_proposed_attempt() {
            let now = self.get_now();
            let health = self.get_health(peer_id);
            health.response_time.record_request(now);
            if health.proposals.len() == MAX_PROPOSAL_COUNT {
                health.proposals.pop_front();
            }
            health.proposals.push_back((attempt_id, now));
        }
        self.send_message(peer_id, message);
    }

    /// Measures the response time of `peer_id`, unless that was done a moment ago.
    pub(crate) fn probe_peer(&mut self, peer_id: NodeId) {
        let now = self.get_now();
        let health = self.get_health(peer_id);
        if now >= health.next_probe_at {
            let interval = health.predict_response_time(now) / 8;
            health.next_probe_at = now + interval.clamp(MAX_JITTER, 5 * MAX_JITTER);
            health.response_time.record_request(now);
            self.send_message(peer_id, SignMessage::Probe { sent_us: now.0 });
        }
    }

    /// Raises an alarm, and avoids `peer_id` for a while.
    pub(crate) fn penalize_peer(&mut self, peer_id: NodeId, problem: impl ToString) {
        let deadline = self.get_now() + MISBEHAVIOR_PENALTY;
        self.get_health(peer_id).avoid_until(deadline);
        self.report_misbehavior(peer_id, problem);
    }

    /// Returns whether at least 2 connected peers have not reported a complete recovery.
    pub(crate) fn has_concurrent_recoveries(&self) -> bool {
        let mut recovering = self.peer_health.iter().filter(|(peer_id, health)| {
            !health.is_recovered && **peer_id != self.id && self.has_link(**peer_id)
        });
        recovering.nth(1).is_some()
    }
}
