//! What a coordinator knows about a peer's latency, load and conduct (S5).

use std::collections::VecDeque;
use std::time::Duration;

use crate::sign::SignMessage;
use crate::{Context, Instant, NodeId};

/// How long a peer that sent an invalid message ranks behind the others.
const MISBEHAVIOR_PENALTY: Duration = Duration::from_secs(30);

/// The least time by which a response may exceed the link's round trip before it is overdue.
const MIN_HEDGE_MARGIN: Duration = Duration::from_millis(20);
/// Keeps two consecutive hedges and a third attempt within 300 ms.
const MAX_HEDGE_MARGIN: Duration = Duration::from_millis(60);
const MAX_UNCONGESTED_DELAY: Duration = Duration::from_millis(4);
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// Limits the effect of one outlier, such as a response from a process that was paused.
const MAX_DELAY_SAMPLE: Duration = Duration::from_millis(100);
/// A slow peer is not chosen, so it yields no samples. Its estimate has to decay.
const DELAY_HALF_LIFE: Duration = Duration::from_millis(500);
/// The expected queueing that each open attempt adds at a peer.
const OPEN_ATTEMPT_DELAY: Duration = Duration::from_micros(100);
/// A peer that is not chosen sends no frames, so its reported load has to decay.
const LOAD_HALF_LIFE: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// A peer that was silent for this long may also have lost its links to the other signers.
const MIN_OUTAGE: Duration = Duration::from_millis(250);
/// How long such a peer ranks behind the others. It redials its links within this time.
const RETURN_SUSPICION: Duration = Duration::from_secs(1);

const MAX_IDLE_SCORE: i8 = 8;
const REQUEST_TIME_RESOLUTION: Duration = Duration::from_millis(4);
const MAX_REQUEST_TIME_COUNT: usize = 32;

/// The signing history of one peer.
#[derive(Default)]
pub(crate) struct PeerHealth {
    /// The latest round trip of the link's heartbeats, which are rare and can be outdated.
    link_round_trip: Option<Duration>,
    /// Follows faster responses at once, and slower ones gradually.
    response_floor: Option<Duration>,
    delay: DelayEstimate,
    /// The arrivals of the first and the latest of the consecutive responses that were far behind.
    backlog_period: Option<(Instant, Instant)>,
    /// Positive if most of the recent probes of that period have found the peer idle.
    idle_score: i8,
    /// The load in the latest frame, and when that arrived.
    load: (Duration, Instant),
    /// When the requests were sent that no signing message from the peer has followed, oldest first.
    unanswered: VecDeque<Instant>,
    /// The end and the duration of the latest silence of at least [`MIN_OUTAGE`].
    last_outage: (Instant, Duration),
    next_probe_at: Instant,
    avoided_until: Instant,
    suspected_until: Instant,
    /// Until then, no attempt starts that needs every holder.
    unreliable_until: Instant,
    pub(crate) open_attempt_count: u32,
    /// Whether the peer has reported a complete recovery, and has lacked no key since.
    pub(crate) is_recovered: bool,
}

impl PeerHealth {
    /// Notes that a message was sent which the peer must answer.
    pub(crate) fn record_request(&mut self, now: Instant) {
        let is_distinct =
            self.unanswered.back().is_none_or(|last| now - *last >= REQUEST_TIME_RESOLUTION);
        if is_distinct && self.unanswered.len() < MAX_REQUEST_TIME_COUNT {
            self.unanswered.push_back(now);
        }
    }

    /// Notes that any signing message arrived. It left the peer before the latest requests reached
    /// it, so those stay unanswered.
    pub(crate) fn record_message(&mut self, now: Instant) {
        if self.get_silence(now) >= MIN_OUTAGE {
            self.last_outage = (now, self.get_silence(now));
            self.record_return(now);
        }
        let transit = (self.get_round_trip() * 7 / 8).saturating_sub(REQUEST_TIME_RESOLUTION);
        self.unanswered.retain(|sent_at| now - *sent_at < transit);
    }

    /// Notes that the peer is back after a pause, a partition or a restart.
    pub(crate) fn record_return(&mut self, now: Instant) {
        self.suspect_until(now + RETURN_SUSPICION);
        self.set_reliable(now, false);
    }

    /// Notes whether an attempt that needs every holder can count on the peer.
    pub(crate) fn set_reliable(&mut self, now: Instant, is_reliable: bool) {
        self.unreliable_until = if is_reliable { now } else { now + RETURN_SUSPICION };
    }

    pub(crate) fn is_reliable(&self, now: Instant) -> bool {
        self.is_recovered && now >= self.unreliable_until
    }

    pub(crate) fn get_load(&self, now: Instant) -> Duration {
        let (load, reported_at) = self.load;
        apply_decay(load, now - reported_at, LOAD_HALF_LIFE)
    }

    pub(crate) fn record_load(&mut self, now: Instant, load: Duration) {
        self.load = (load, now);
    }

    pub(crate) fn set_link_round_trip(&mut self, round_trip: Option<Duration>) {
        self.link_round_trip = round_trip;
    }

    /// Notes that the first response of an attempt arrived after `elapsed`.
    pub(crate) fn record_response(
        &mut self,
        now: Instant,
        elapsed: Duration,
        latency_target: Duration,
    ) {
        let raised = self
            .response_floor
            .map(|floor| floor + elapsed.saturating_sub(floor).min(MAX_DELAY_SAMPLE) / 16);
        self.response_floor = Some(raised.map_or(elapsed, |floor| floor.min(elapsed)));
        let delay = elapsed.saturating_sub(self.get_round_trip());
        self.delay.record_sample(now, delay);
        let start = self.find_backlog_start(now, latency_target);
        if start.is_none() {
            self.idle_score = 0;
        }
        self.backlog_period = (delay > latency_target / 3).then_some((start.unwrap_or(now), now));
    }

    /// Returns whether the latest response was far behind its round trip.
    pub(crate) fn is_behind(&self) -> bool {
        self.backlog_period.is_some()
    }

    pub(crate) fn record_idleness(&mut self, is_idle: bool) {
        let step = if is_idle { 1 } else { -1 };
        self.idle_score = (self.idle_score + step).clamp(-MAX_IDLE_SCORE, MAX_IDLE_SCORE);
    }

    fn find_backlog_start(&self, now: Instant, latency_target: Duration) -> Option<Instant> {
        let (start, end) = self.backlog_period?;
        (now - end < latency_target).then_some(start)
    }

    /// S6: returns whether the peer works so far behind that a further attempt would be late.
    ///
    /// Each window has a minimum, so those of many coordinators cannot protect one slow signer.
    /// Only a standing queue counts: after a short stall, a refusal would make a timely request late.
    /// A longer route delays responses too, so probes must confirm that the peer is busy.
    pub(crate) fn is_saturated(&self, now: Instant, latency_target: Duration) -> bool {
        let start = self.find_backlog_start(now, latency_target);
        self.open_attempt_count > 0
            && self.idle_score < 0
            && start.is_some_and(|start| now - start >= latency_target)
    }

    /// Returns whether a probe may be sent now, and if so assumes that it is.
    pub(crate) fn acquire_probe(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_probe_at;
        if is_due {
            // S5: a spare holder's silence has to show within the hedge margin of an attempt.
            let silence = self.get_silence(now);
            let min_interval =
                if silence.is_zero() { MIN_HEDGE_MARGIN / 2 } else { PROBE_INTERVAL };
            self.next_probe_at = now + (silence / 8).clamp(min_interval, 5 * PROBE_INTERVAL);
        }
        is_due
    }

    /// Ranks the peer behind the others until `deadline`, for something that it did.
    pub(crate) fn avoid_until(&mut self, deadline: Instant) {
        self.avoided_until = self.avoided_until.max(deadline);
    }

    /// Ranks the peer behind the others until `deadline`, for a failure that identified nobody.
    pub(crate) fn suspect_until(&mut self, deadline: Instant) {
        self.suspected_until = self.suspected_until.max(deadline);
    }

    /// Notes that the peer contributed to a valid signature.
    pub(crate) fn clear_suspicion(&mut self) {
        self.suspected_until = Instant::default();
    }

    /// Returns 0 for a peer in good standing. An identified fault outweighs two suspicions.
    pub(crate) fn get_penalty(&self, now: Instant) -> u32 {
        3 * u32::from(now < self.avoided_until) + u32::from(now < self.suspected_until)
    }

    /// Returns how long beyond the round trip the peer has sent nothing although it owes an answer.
    pub(crate) fn get_silence(&self, now: Instant) -> Duration {
        let elapsed = self.unanswered.front().map_or(Duration::ZERO, |since| now - *since);
        elapsed.saturating_sub(self.get_round_trip())
    }

    /// Returns the current silence, or that of the latest outage after `start` if it was longer.
    pub(crate) fn get_silence_since(&self, start: Instant, now: Instant) -> Duration {
        let (ended_at, duration) = self.last_outage;
        self.get_silence(now).max(if ended_at > start { duration } else { Duration::ZERO })
    }

    pub(crate) fn is_silent(&self, now: Instant) -> bool {
        self.get_silence(now) >= self.get_hedge_margin(now)
    }

    pub(crate) fn is_falling_silent(&self, now: Instant, grace_period: Duration) -> bool {
        self.get_silence(now) >= self.get_hedge_margin(now) / 8 + grace_period
    }

    /// Returns the round trip of the network, without queueing.
    pub(crate) fn get_round_trip(&self) -> Duration {
        self.link_round_trip.into_iter().chain(self.response_floor).min().unwrap_or_default()
    }

    /// Returns the time after which a response is overdue.
    pub(crate) fn get_timeout(&self, now: Instant) -> Duration {
        self.get_round_trip() + self.get_hedge_margin(now)
    }

    /// Returns whether the peer's recent responses have waited in a queue.
    pub(crate) fn is_congested(&self, now: Instant) -> bool {
        self.delay.get_delay(now) > MAX_UNCONGESTED_DELAY
    }

    /// Returns the time by which the next response is expected to exceed the round trip.
    ///
    /// Measured delays lag behind the load, and make a hot key's signers oscillate. They count only
    /// as far as they exceed twice the `common` delay of all peers.
    pub(crate) fn estimate_delay(&self, now: Instant, common: &DelayEstimate) -> Duration {
        let excess = self
            .delay
            .get_delay(now)
            .saturating_sub(2 * common.get_delay(now) + MAX_UNCONGESTED_DELAY);
        self.get_load(now)
            + OPEN_ATTEMPT_DELAY * self.open_attempt_count
            + excess
            + self.get_silence(now)
    }

    fn get_hedge_margin(&self, now: Instant) -> Duration {
        (MIN_HEDGE_MARGIN + 2 * self.delay.get_delay(now)).min(MAX_HEDGE_MARGIN)
    }
}

/// The smoothed time by which responses exceeded their round trip.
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

    /// S6: returns how much later attempts are hedged, if this is the delay of their faster signers.
    /// When those are late too, no quorum is faster, and each hedge adds to the congestion.
    pub(crate) fn get_grace_period(&self, now: Instant) -> Duration {
        (8 * self.get_delay(now).saturating_sub(MAX_UNCONGESTED_DELAY)).min(MAX_GRACE_PERIOD)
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
            !health.is_recovered || health.is_silent(now) || health.get_penalty(now) > 0
        }) || self.has_announced_fault(peer_id)
    }

    /// Returns whether `peer_id` is this node or a connected cell peer. No other node signs with it.
    pub(crate) fn has_link(&self, peer_id: NodeId) -> bool {
        peer_id == self.id
            || (self.links.get_cell_peers().contains(&peer_id)
                && self.links.get_boot_id(peer_id).is_some())
    }

    /// Sends a message that the peer must answer, so that its silence can be timed.
    pub(crate) fn send_request(&mut self, peer_id: NodeId, message: SignMessage) {
        let now = self.get_now();
        self.get_health(peer_id).record_request(now);
        self.send_message(peer_id, message);
    }

    /// Asks whether `peer_id` is alive, unless that was asked a moment ago.
    pub(crate) fn probe_peer(&mut self, peer_id: NodeId) {
        let now = self.get_now();
        if self.links.get_boot_id(peer_id).is_some() && self.get_health(peer_id).acquire_probe(now)
        {
            self.send_request(peer_id, SignMessage::Probe);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adapts_hedge_margin_within_bounds() {
        let (mut health, now) = (PeerHealth::default(), Instant(0));
        assert_eq!(health.get_hedge_margin(now), MIN_HEDGE_MARGIN);
        health.set_link_round_trip(Some(Duration::ZERO));
        health.record_response(now, Duration::from_millis(20), Duration::MAX);
        assert_eq!(health.get_hedge_margin(now), Duration::from_millis(30));
        (0..20).for_each(|_| health.record_response(now, Duration::from_secs(5), Duration::MAX));
        assert_eq!(health.get_hedge_margin(now), MAX_HEDGE_MARGIN);
        assert_eq!(health.get_hedge_margin(now + Duration::from_secs(60)), MIN_HEDGE_MARGIN);
    }

    /// S6
    #[test]
    fn grants_a_bounded_grace_period_only_during_congestion() {
        let (mut estimate, now) = (DelayEstimate::default(), Instant(0));
        for (sample_ms, expected) in
            [(3, Duration::ZERO), (5000, MAX_GRACE_PERIOD), (3, Duration::ZERO)]
        {
            (0..20).for_each(|_| estimate.record_sample(now, Duration::from_millis(sample_ms)));
            assert_eq!(estimate.get_grace_period(now), expected);
        }
    }
}
