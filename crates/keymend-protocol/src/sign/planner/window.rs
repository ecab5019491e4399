//! How many requests a coordinator has in progress (S6).

use std::time::Duration;

use super::Protocol;
use super::base_delay::BaseDelay;
use crate::Instant;
use crate::sign::Method;

/// A smaller window tolerates a longer delay, in inverse proportion to its size. A delay can have
/// other causes than load, and a fixed target would then shrink the window to nothing.
const FULL_TARGET_SIZE: f32 = 56.0;
/// The longest delay that a small window tolerates, as a multiple of the target.
const MAX_TARGET_FACTOR: f32 = 8.0;
/// With a growth limit, that factor follows the time that a failover leaves, down to this one.
const MIN_TARGET_FACTOR: f32 = 3.0;
/// The round trips of a request whose coordinator or signer fails.
const FAILOVER_ROUND_TRIP_COUNT: u32 = 6;
/// A batch keeps the signers' queues shorter by this factor, for the single requests beside it.
const BATCH_DELAY_FACTOR: u32 = 4;
/// The highest rate, per second, whose sessions in transit are added to the size. They cause no load.
const TRANSIT_RATE: f32 = 500.0;
/// The open hedges of five holders by three, besides those in transit.
const MAX_FALLBACK_COUNT: f32 = 44.0;
/// With a growth limit, the size is at most this many times the recent slots in use.
const MAX_GROWTH_FACTOR: f32 = 1.5;
/// The number of recent samples that a mean reflects.
const SMOOTHING: f32 = 8.0;

/// A window that keeps the delay of sessions near a target, so that an overload waits in the
/// coordinator's queue, where it can be ordered and refused, and not at the signers.
///
/// By Little's law, a session's delay divided by the slots in use is the time per slot. The size
/// follows from that one measurement.
pub(super) struct Window {
    protocol: Protocol,
    latency_target: Duration,
    target: Duration,
    pub(super) used_slot_count: usize,
    /// The requests that have hedged five holders with three.
    pub(super) fallback_count: usize,
    size: f32,
    has_growth_limit: bool,
    /// The means of the sessions' delays in seconds, and of the work in progress beside them.
    means: Option<(f32, f32)>,
    /// The mean [`Method::get_cost`] of the recent attempts.
    cost: f32,
    round_trip: Duration,
    max_round_trip: Duration,
    /// How far the recent successful sessions exceeded their round trips. Follows a shorter delay at once.
    session_delay: Duration,
    /// The part of that which `means` exclude.
    base_delay: BaseDelay,
}

impl Window {
    pub(super) fn new(protocol: Protocol, latency_target: Duration, round_trip: Duration) -> Self {
        let method = protocol.get_threshold_method();
        let mut window = Self {
            protocol,
            latency_target,
            // A session passes the nodes' queues once per message.
            target: latency_target / 16 * method.get_delay_count(),
            used_slot_count: 0,
            fallback_count: 0,
            size: 0.0,
            has_growth_limit: false,
            means: None,
            cost: method.get_cost() as f32,
            round_trip,
            max_round_trip: latency_target * 2 / method.get_delay_count(),
            session_delay: Duration::ZERO,
            base_delay: BaseDelay::default(),
        };
        window.update_size();
        window
    }

    pub(super) fn has_free_slot(&self) -> bool {
        (self.used_slot_count as f32) < self.size
    }

    /// A window that five holders have enlarged must not move to the costlier method all at once.
    pub(super) fn has_free_fallback(&self) -> bool {
        (self.fallback_count as f32) < MAX_FALLBACK_COUNT + 3.0 * self.get_transit_size()
    }

    /// Returns the slots that one round trip occupies at the [`TRANSIT_RATE`].
    pub(super) fn get_transit_size(&self) -> f32 {
        TRANSIT_RATE * self.round_trip.as_secs_f32()
    }

    pub(super) fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub(super) fn get_session_delay(&self) -> Duration {
        self.session_delay
    }

    /// Returns the expected duration of a session.
    pub(super) fn get_session_time(&self) -> Duration {
        self.round_trip * self.protocol.get_threshold_method().get_delay_count() / 2
            + self.session_delay
    }

    /// Returns how long `slot_count` queued slots take to enter the window.
    pub(super) fn predict_wait(&self, slot_count: usize) -> Duration {
        self.get_session_time().mul_f32(slot_count as f32 / self.size)
    }

    /// Returns the queueing if all requests in progress started an attempt with `method`. The time per
    /// slot is an upper bound, so the result is at most the target.
    pub(super) fn predict_queueing(&self, method: Method) -> Duration {
        let work = (self.used_slot_count as u32 * method.get_cost()) as f32;
        let seconds = self.means.map_or(0.0, |(delay, mean_work)| delay * work / mean_work);
        Duration::from_secs_f32(seconds).min(self.target)
    }

    /// The queue on a saturated link lengthens the measured `round_trip`. It therefore does not rise
    /// while sessions are late, and a session's round trips count as its delay beyond the latency target.
    pub(super) fn set_round_trip(&mut self, round_trip: Duration) {
        let max_delay = self.target * if self.used_slot_count > 2 { 1 } else { 4 };
        let is_late = self.means.is_some_and(|(delay, _)| delay > max_delay.as_secs_f32());
        self.round_trip =
            round_trip.min(if is_late { self.round_trip } else { self.max_round_trip });
        self.update_size();
    }

    /// Without the limit, the first sessions on idle signers open the window completely. When the windows
    /// of all nodes do that at once, the signers' queues are long before any delay is measured.
    pub(super) fn set_growth_limit(&mut self, has_limit: bool) {
        if std::mem::replace(&mut self.has_growth_limit, has_limit) != has_limit {
            self.update_size();
        }
    }

    pub(super) fn record_attempt(&mut self, method: Method) {
        self.cost += (method.get_cost() as f32 - self.cost) / SMOOTHING;
        self.update_size();
    }

    pub(super) fn record_success(&mut self, delay: Duration) {
        let mean = self.means.map_or(delay, |(mean, _)| Duration::from_secs_f32(mean));
        self.session_delay = delay.min(mean + self.base_delay.get_delay());
    }

    /// Returns the part of a successful session's `delay` that this window's sessions may have caused.
    /// `slot_count` slots were in use at its start.
    pub(super) fn measure_queueing(
        &mut self,
        now: Instant,
        delay: Duration,
        slot_count: usize,
    ) -> Duration {
        let limits = [self.target, self.latency_target / 2];
        self.base_delay.record_session(now, (delay, slot_count), limits);
        delay - self.base_delay.get_delay()
    }

    /// Takes `slot_count` slots. Returns the used slots, and how many can be used at the present size.
    pub(super) fn acquire_slots(&mut self, slot_count: usize) -> [usize; 2] {
        self.used_slot_count += slot_count;
        [self.used_slot_count, self.used_slot_count.max(self.size.ceil() as usize)]
    }

    /// Adapts to a session that exceeded its round trips by `delay`. The counts are from
    /// [`Self::acquire_slots`]: the sessions of a later, larger window have not delayed this one.
    pub(super) fn record_delay(
        &mut self,
        delay: Duration,
        [min_count, max_count]: [usize; 2],
        is_batch: bool,
    ) {
        let delay = (delay * if is_batch { BATCH_DELAY_FACTOR } else { 1 }).as_secs_f32();
        let work = self.used_slot_count.clamp(min_count, max_count) as f32 * self.cost;
        let (mean_delay, mean_work) = self.means.get_or_insert((delay, work));
        *mean_delay += (delay - *mean_delay) / SMOOTHING;
        *mean_work += (work - *mean_work) / SMOOTHING;
        self.update_size();
    }

    fn update_size(&mut self) {
        // The largest window fits a link's queue, and an idle signer's limits.
        // A few FROST sessions saturate nothing, and must continue behind other traffic on a slow link.
        let (min_size, slow_start_size, initial_size, mut max_size) = match self.protocol {
            Protocol::Frost => (8.0, 16.0, 64.0, 512.0),
            Protocol::Ecdsa => (1.0, 8.0, 8.0, 192.0),
        };
        let mut max_factor = MAX_TARGET_FACTOR;
        if self.has_growth_limit {
            let failover_time = self.round_trip * FAILOVER_ROUND_TRIP_COUNT;
            let spare_share = 1.0 - failover_time.div_duration_f32(self.latency_target);
            max_factor = (max_factor * spare_share).max(MIN_TARGET_FACTOR);
            let used_count = self.means.map_or(0.0, |(_, work)| work / self.cost);
            max_size = (MAX_GROWTH_FACTOR * used_count).clamp(slow_start_size, max_size);
        }
        let transit_size = self.get_transit_size();
        // The cheap method has the highest rates, at which a long queue delays the most other keys.
        let max_cost = self.protocol.get_threshold_method().get_cost() as f32;
        let full_target_size = FULL_TARGET_SIZE * (self.cost / max_cost).sqrt();
        let network_time = (self.get_session_time() - self.session_delay).as_secs_f32();
        let size = self.means.map_or(initial_size + 3.0 * transit_size, |(delay, work)| {
            let headroom = self.target.as_secs_f32() / delay.max(f32::EPSILON);
            let size = headroom * work / self.cost;
            (size * full_target_size).sqrt().clamp(size, max_factor * size)
                + transit_size
                    .min(work / self.cost * network_time / (network_time + delay + f32::EPSILON))
        });
        self.size = size.clamp(min_size, max_size);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size at which a full window settles, given the delay for a number of used slots.
    fn find_stable_size(get_delay_ms: impl Fn(u64) -> u64) -> usize {
        let mut window = Window::new(Protocol::Ecdsa, Duration::from_millis(300), Duration::ZERO);
        for _ in 0..200 {
            window.used_slot_count = window.size.round() as usize;
            let delay = Duration::from_millis(get_delay_ms(window.used_slot_count as u64));
            window.record_delay(delay, [0, usize::MAX], false);
        }
        window.used_slot_count
    }

    /// S6: the delay is 5 times the target, whatever the size.
    #[test]
    fn tolerates_less_delay_between_distant_nodes_beside_single_requests() {
        for (round_trip_ms, has_growth_limit, is_tolerated) in
            [(0, true, true), (30, false, true), (30, true, false)]
        {
            let round_trip = Duration::from_millis(round_trip_ms);
            let mut window = Window::new(Protocol::Ecdsa, Duration::from_millis(300), round_trip);
            window.set_growth_limit(has_growth_limit);
            for _ in 0..200 {
                window.used_slot_count = window.size.ceil() as usize;
                window.record_delay(Duration::from_millis(375), [0, usize::MAX], false);
            }
            assert_eq!(window.size > 8.0, is_tolerated, "{round_trip_ms} ms: {}", window.size);
        }
    }

    /// S6
    #[test]
    fn converges_for_queueing_and_for_a_constant_delay() {
        for (slot_time_ms, expected) in [(0, 192), (1, 75), (3, 37), (100, 6), (1200, 1)] {
            assert_eq!(find_stable_size(|slot_count| slot_count * slot_time_ms), expected);
        }
        // At 150 ms the size approaches 28 from below, and whole slots stop it at 27.495.
        for (delay_ms, expected) in [(40, 192), (150, 27)] {
            assert_eq!(find_stable_size(|_| delay_ms), expected);
        }
    }
}
