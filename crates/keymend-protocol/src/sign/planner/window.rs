//! How many requests of one protocol a coordinator has in progress (S6).

use std::time::Duration;

use super::Protocol;
use crate::Instant;
use crate::sign::interface::SIGNING_TIMEOUT;

/// A delay beyond this multiple of the target shrinks the window, whatever its cause.
const MAX_TARGET_FACTOR: u32 = 4;

/// Sessions with a longer delay are close to their timeout, which would waste their work.
pub(super) const STARVATION_DELAY: Duration = SIGNING_TIMEOUT.checked_div(2).unwrap();

/// A window that keeps the delay of sessions near a target, so that an overload waits in the
/// coordinator's queue, where it can be ordered and refused, and not at the signers.
pub(super) struct Window {
    protocol: Protocol,
    /// The difference from [`Self::get_initial_size`].
    offset: f32,
    /// The median round trip to the cell peers.
    pub(super) round_trip: Duration,
    pub(super) used_slot_count: usize,
    /// The smoothed duration of recent sessions.
    pub(super) session_time: Duration,
    /// The smoothed delay of the sessions that succeeded, and when the latest one did.
    success_delay: (Duration, Instant),
    /// The delay that even the smallest window has. Follows shorter delays at once.
    delay_floor: Duration,
    /// The end of the first of the consecutive sessions that exceeded [`STARVATION_DELAY`].
    starved_since: Option<Instant>,
    /// Overrides the minimum size while the signers have far too little CPU or bandwidth.
    starvation_limit: Option<f32>,
    last_session_at: Instant,
    /// When a recent session showed a queue, by a late job or response or by a late success.
    pub(super) congested_at: Option<Instant>,
    /// When a session that had waited for or behind a refill last missed the latency target.
    pub(super) late_refill_at: Option<Instant>,
}

impl Window {
    pub(super) fn new(protocol: Protocol) -> Self {
        Self {
            protocol,
            offset: 0.0,
            round_trip: Duration::ZERO,
            used_slot_count: 0,
            session_time: Duration::ZERO,
            success_delay: Default::default(),
            delay_floor: Duration::ZERO,
            starved_since: None,
            starvation_limit: None,
            last_session_at: Instant::default(),
            congested_at: None,
            late_refill_at: None,
        }
    }

    pub(super) fn has_free_slot(&self) -> bool {
        (self.used_slot_count as f32) < self.find_confirmed_limit().unwrap_or(self.get_size())
    }

    /// A request that has released its slots can exceed the window by half, or the queue would take
    /// every slot before it.
    pub(super) fn can_resume_request(&self) -> bool {
        (self.used_slot_count as f32) < 1.5 * self.find_confirmed_limit().unwrap_or(self.get_size())
    }

    /// Timeouts alone can be those of one cut pair, so they limit only the load of each pair.
    fn find_confirmed_limit(&self) -> Option<f32> {
        self.starvation_limit.filter(|_| self.congested_at.is_some())
    }

    pub(super) fn is_below_resume_limit(&self, slot_count: usize) -> bool {
        (slot_count as f32) < 1.5 * self.starvation_limit.unwrap_or(self.get_size())
    }

    /// Adapts to a session that still has its `slot_count` slots, and took `delay` longer than its
    /// round trips.
    pub(super) fn record_delay(&mut self, delay: Duration, target: Duration, slot_count: usize) {
        if self.used_slot_count as f32 <= self.get_min_size().ceil() {
            self.delay_floor += delay.saturating_sub(self.delay_floor) / 8;
        }
        self.delay_floor = self.delay_floor.min(delay);
        // A delay that neither varies nor grows with the window is no queueing.
        let target = (self.delay_floor * 9 / 8).clamp(target, MAX_TARGET_FACTOR * target);
        let step = match self.has_free_slot() {
            _ if delay > target => -0.5,
            false if delay < target / 2 => 1.0,
            false => 0.25,
            // Nothing is known about a size that is not used.
            true => -self.offset / 64.0,
        };
        let size = self.get_size() + step * slot_count as f32;
        self.offset =
            size.clamp(self.get_min_size(), self.get_max_size()) - self.get_initial_size();
    }

    /// Shrinks towards the initial size, for a session whose signers have fallen silent.
    pub(super) fn record_silence(&mut self, slot_count: usize) {
        self.offset = (self.offset - slot_count as f32).max(self.offset.min(0.0));
    }

    /// Goes below the minimum size if even that lets sessions time out. The arguments are those of
    /// [`Self::record_delay`].
    pub(super) fn update_starvation_limit(
        &mut self,
        now: Instant,
        delay: Duration,
        target: Duration,
    ) {
        let min_size = self.get_min_size();
        self.last_session_at = now;
        if delay > STARVATION_DELAY {
            // One pause delays only the sessions that were open during it.
            if now - *self.starved_since.get_or_insert(now) >= delay {
                self.starvation_limit =
                    Some((self.starvation_limit.unwrap_or(min_size) / 2.0).max(1.0));
            }
        } else if delay < STARVATION_DELAY / 2 {
            let step = if delay < target { min_size / 4.0 } else { 0.25 };
            self.starvation_limit =
                self.starvation_limit.map(|limit| limit + step).filter(|limit| *limit < min_size);
            self.starved_since.take_if(|_| self.starvation_limit.is_none());
        }
    }

    /// Returns whether refills may saturate the links. Their queue then lengthens the measured round
    /// trips, which must not enlarge the window.
    pub(super) fn lacks_bandwidth(&self, now: Instant) -> bool {
        self.late_refill_at.is_some_and(|time| now - time < 2 * SIGNING_TIMEOUT)
    }

    /// Forgets a starvation that no recent session has confirmed.
    pub(super) fn expire_starvation(&mut self, now: Instant) {
        if now - self.last_session_at > 2 * SIGNING_TIMEOUT {
            (self.starved_since, self.starvation_limit) = (None, None);
        }
    }

    pub(super) fn record_session_time(&mut self, duration: Duration) {
        self.session_time = (7 * self.session_time + duration) / 8;
    }

    pub(super) fn record_success_delay(&mut self, now: Instant, delay: Duration) {
        self.success_delay = ((7 * self.get_success_delay(now) + delay) / 8, now);
    }

    /// Returns by how much a session is expected to exceed its round trips.
    pub(super) fn estimate_delay(&self, now: Instant) -> Duration {
        let min_delay =
            self.find_confirmed_limit().map_or(Duration::ZERO, |_| STARVATION_DELAY / 2);
        self.get_success_delay(now).max(min_delay)
    }

    /// Returns by how much the recent successful sessions exceeded their round trips.
    fn get_success_delay(&self, now: Instant) -> Duration {
        let (delay, updated_at) = self.success_delay;
        if now - updated_at < SIGNING_TIMEOUT { delay } else { Duration::ZERO }
    }

    fn get_size(&self) -> f32 {
        (self.get_initial_size() + self.offset).clamp(self.get_min_size(), self.get_max_size())
    }

    /// A session occupies its slots for its round trips, so the size grows with them.
    fn get_initial_size(&self) -> f32 {
        (self.get_min_size() + 1500.0 * self.round_trip.as_secs_f32()).min(self.get_max_size())
    }

    /// A delay can have other causes than load, and a smaller window would turn those into an overload.
    fn get_min_size(&self) -> f32 {
        let local_size = match self.protocol {
            Protocol::Frost => 64.0,
            Protocol::Ecdsa => 16.0,
        };
        // A session whose messages are in transit adds no load.
        (local_size + 500.0 * self.round_trip.as_secs_f32()).min(self.get_max_size())
    }

    /// A full window fits a link's queue, and an idle signer's limits.
    fn get_max_size(&self) -> f32 {
        match self.protocol {
            Protocol::Frost => 512.0,
            Protocol::Ecdsa => 192.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S6: each session in progress delays the others by `cost_ms`.
    #[test]
    fn converges_to_the_size_that_meets_the_target() {
        for (cost_ms, expected_sizes) in
            [(0, 192..=192), (1, 49..=51), (2, 24..=26), (100, 16..=16)]
        {
            let mut window = Window::new(Protocol::Ecdsa);
            for _ in 0..1000 {
                window.used_slot_count = window.get_size().ceil() as usize;
                let delay = Duration::from_millis(cost_ms * window.used_slot_count as u64);
                window.record_delay(delay, Duration::from_millis(50), 1);
            }
            assert!(expected_sizes.contains(&window.used_slot_count), "{cost_ms} ms");
        }
    }
}
