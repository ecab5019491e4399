//! The part of a group's session delay that its own load does not cause (S6).
//!
//! A longer route looks like a queue, and the measured round trips follow it only slowly. But a queue
//! shortens when the window shrinks. `journal/client-admission.md` has the measurements.

use std::time::Duration;

use crate::Instant;

/// Fewer sessions than this say too little about the effect of their number.
const MIN_PEAK_SLOT_COUNT: usize = 32;
/// This many consecutive sessions must show that a smaller window has no effect.
const CONFIRMATION_COUNT: u32 = 8;
/// Over a longer time, other load can have risen by as much as this group's has fallen.
const MAX_COMPARISON_TIME: Duration = Duration::from_secs(1);

/// A delay that has remained while the slots in use fell by a third. It follows a shorter delay at once.
#[derive(Default)]
pub(super) struct BaseDelay {
    delay: Duration,
    period: Option<LatePeriod>,
}

/// Consecutive sessions whose queueing exceeds the target.
struct LatePeriod {
    started_at: Instant,
    peak_slot_count: usize,
    mean_delay: Duration,
    /// The highest `mean_delay`.
    peak_delay: Duration,
    confirmation_count: u32,
}

impl BaseDelay {
    pub(super) fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Notes a session that started with `slot_count` slots in use, and exceeded its round trips by `delay`.
    /// `target` is the tolerated queueing. The base delay is at most `max_delay`.
    pub(super) fn record_session(
        &mut self,
        now: Instant,
        (delay, slot_count): (Duration, usize),
        [target, max_delay]: [Duration; 2],
    ) {
        self.delay = self.delay.min(delay);
        self.period.take_if(|period| now - period.started_at > MAX_COMPARISON_TIME);
        if delay - self.delay <= target {
            self.period = None;
            return;
        }
        let period = self.period.get_or_insert(LatePeriod {
            started_at: now,
            peak_slot_count: slot_count,
            mean_delay: delay,
            peak_delay: delay,
            confirmation_count: 0,
        });
        period.peak_slot_count = period.peak_slot_count.max(slot_count);
        period.mean_delay = (7 * period.mean_delay + delay) / 8;
        period.peak_delay = period.peak_delay.max(period.mean_delay);
        let is_unaffected = period.peak_slot_count >= MIN_PEAK_SLOT_COUNT.max(slot_count * 3 / 2)
            && 8 * period.mean_delay >= 7 * period.peak_delay;
        period.confirmation_count = if is_unaffected { period.confirmation_count + 1 } else { 0 };
        if period.confirmation_count >= CONFIRMATION_COUNT {
            (self.delay, self.period) = (delay.min(max_delay), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S6: the slots in use fall from 100 to 25, in `step_ms` per slot.
    #[test]
    fn takes_only_a_delay_that_outlasts_a_quick_fall_of_the_load() {
        let limits = [40, 150].map(Duration::from_millis);
        for (constant_ms, slot_time_ms, step_ms, expected_ms) in
            [(100, 0, 1, 100), (400, 0, 1, 150), (0, 2, 1, 0), (20, 1, 1, 0), (100, 0, 100, 0)]
        {
            let mut base = BaseDelay::default();
            for (index, slot_count) in (0..).zip((25..=100).rev()) {
                let delay = Duration::from_millis(constant_ms + slot_time_ms * slot_count as u64);
                base.record_session(Instant(1000 * step_ms * index), (delay, slot_count), limits);
            }
            assert_eq!(base.get_delay().as_millis(), expected_ms, "{constant_ms}, {step_ms}");
            base.record_session(Instant(1 << 30), (Duration::ZERO, 100), limits);
            assert_eq!(base.get_delay(), Duration::ZERO);
        }
    }
}
