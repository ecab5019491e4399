//! Trades latency for capacity as the event loop gets busy, as a network card moderates its interrupts.
//!
//! A packet or a wake-up can cost more CPU than the arithmetic that it carries. So a loaded node wakes
//! less often, and writes each socket less often. `journal/event-loop.md` has the measurements.

use std::cell::Cell;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

/// The time constant of the busy share. A burst much shorter than this causes no waiting.
const SMOOTHING_TIME: Duration = Duration::from_millis(100);
/// The busy shares between which the write interval grows from zero to [`MAX_WRITE_INTERVAL`].
const PACED_SHARES: Range<f32> = 0.25..0.75;
/// With [`MAX_WAKE_INTERVAL`], this stays below the time after which a peer counts as silent (S5).
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(4);

// The driver's task and the runtime's hooks run on the same thread.
thread_local! {
    static RESUME_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The start of the busy time that `BUSY_TIME` lacks. It is `None` in a runtime without the hooks.
    static BUSY_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
    static BUSY_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Measures the share of time in which the thread is not parked, and derives the intervals from it.
///
/// That is elapsed time, so it includes HTTP, and the wait for a core that something else occupies.
pub(super) struct Pacer {
    measured_at: Instant,
    busy_share: f32,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { measured_at: now, busy_share: 0.0 }
    }

    /// Records a turn of the event loop that starts at `now`.
    pub fn record_turn(&mut self, now: Instant) {
        add_busy_time(now);
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        if !elapsed.is_zero() {
            let weight = elapsed.div_duration_f32(elapsed + SMOOTHING_TIME);
            self.busy_share +=
                weight * (BUSY_TIME.take().div_duration_f32(elapsed) - self.busy_share);
        }
        RESUME_AT.set(RESUME_AT.get().or(Some(now + self.get_wake_interval())));
    }

    /// Returns the least time between two writes of small frames to one link.
    pub fn get_write_interval(&self) -> Duration {
        let Range { start, end } = PACED_SHARES;
        let level = ((self.busy_share - start) / (end - start)).clamp(0.0, 1.0);
        MAX_WRITE_INTERVAL.mul_f32(level * level)
    }

    /// Returns the least time between two wake-ups.
    pub fn get_wake_interval(&self) -> Duration {
        self.get_write_interval().min(MAX_WAKE_INTERVAL)
    }
}

fn add_busy_time(now: Instant) {
    if let Some(since) = BUSY_SINCE.get() {
        BUSY_TIME.set(BUSY_TIME.get() + (now - since));
        BUSY_SINCE.set(Some(now));
    }
}

/// Sleeps for the rest of the wake interval. The runtime calls this when no task is runnable.
pub(crate) fn pause_thread() {
    let now = Instant::now();
    add_busy_time(now);
    if let Some(resume_at) = RESUME_AT.take() {
        thread::sleep(resume_at - now);
    }
}

/// The runtime calls this when it has waited for sockets and timers.
pub(crate) fn record_wake_up() {
    BUSY_SINCE.set(Some(Instant::now()));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates a thread that is busy for `busy_us` of each millisecond.
    fn run_turns(pacer: &mut Pacer, turn_count: u32, busy_us: u64) {
        for _ in 0..turn_count {
            BUSY_SINCE.set(Some(pacer.measured_at));
            add_busy_time(pacer.measured_at + Duration::from_micros(busy_us));
            let now = pacer.measured_at + Duration::from_millis(1);
            BUSY_SINCE.set(Some(now));
            RESUME_AT.set(None);
            pacer.record_turn(now);
        }
    }

    #[test]
    fn intervals_grow_with_sustained_load_and_end_with_it() {
        let mut pacer = Pacer::new(Instant::now());
        for (turn_count, busy_us, expected_level) in
            [(1000, 200, 0.0), (5, 1000, 0.0), (1000, 500, 0.25), (1000, 1000, 1.0), (200, 0, 0.0)]
        {
            run_turns(&mut pacer, turn_count, busy_us);
            let interval = pacer.get_write_interval();
            let level = interval.div_duration_f32(MAX_WRITE_INTERVAL);
            assert!((level - expected_level).abs() <= expected_level / 100.0, "{busy_us}: {level}");
            let pause = RESUME_AT.get().unwrap() - pacer.measured_at;
            assert_eq!(pause, interval.min(MAX_WAKE_INTERVAL));
        }
    }
}
