//! Trades latency for capacity as the event loop gets busy, as a network card moderates its interrupts.
//!
//! A packet or a wake-up can cost more CPU than the arithmetic that it carries. So a loaded node wakes
//! less often, and writes each socket less often. `journal/write-pacing.md` has the measurements.

use std::cell::Cell;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use keymend_protocol::Priority;

/// The time constant of the busy shares. A burst much shorter than this causes no waiting.
const SMOOTHING_TIME: Duration = Duration::from_millis(100);
/// The signing shares between which the write interval grows from zero to its maximum. Below them,
/// a frame waits for about one handler, so a delay would cost more latency than it saves.
const PACED_SIGNING_SHARES: Range<f32> = 0.5..0.65;
/// The same for the wake interval. It delays every request of the node, so it starts only where the
/// write interval has not been enough.
const PAUSED_SIGNING_SHARES: Range<f32> = 0.6..0.8;
/// The same for the whole busy share and background frames, for which only throughput matters.
const PACED_BUSY_SHARES: Range<f32> = 0.25..0.6;
/// With [`MAX_WAKE_INTERVAL`], this stays below the time after which a peer counts as silent (S5).
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(2);
/// A shorter wait costs a timer and a wake-up, and combines almost nothing.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// R9: on a node that is not paced, signing waits for this much background work, and one handler.
const MIN_SLICE_DURATION: Duration = Duration::from_micros(250);

/// A dealing has 4 commits and 11 hops in series, so the commits add about a tenth to its duration.
const COMMITS_PER_BATCHING_INTERVAL: u32 = 4;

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
/// CPU time alone would miss a saturated machine, which needs the pacing most.
/// Background work has its own share, so that it never makes signing wait (R9).
pub(super) struct Pacer {
    measured_at: Instant,
    signing_share: f32,
    background_share: f32,
    /// The duration of the slices since `measured_at`.
    background_time: Duration,
    batching_interval: Duration,
    committed_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            measured_at: now,
            signing_share: 0.0,
            background_share: 0.0,
            background_time: Duration::ZERO,
            batching_interval: Duration::ZERO,
            committed_at: now,
        }
    }

    /// Records a turn of the event loop that starts at `now`.
    pub fn record_turn(&mut self, now: Instant) {
        add_busy_time(now);
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let update_share = |share: &mut f32, time: Duration| {
            *share = (SMOOTHING_TIME.as_secs_f32() * *share + time.as_secs_f32())
                / (SMOOTHING_TIME + elapsed).as_secs_f32();
        };
        let background_time = std::mem::take(&mut self.background_time);
        update_share(&mut self.background_share, background_time);
        update_share(&mut self.signing_share, BUSY_TIME.take().saturating_sub(background_time));
        RESUME_AT.set(RESUME_AT.get().or(Some(now + self.get_wake_interval())));
    }

    /// Records a slice of background work.
    pub fn record_slice(&mut self, duration: Duration) {
        self.background_time += duration;
    }

    /// Sets the value of [`keymend_protocol::Node::get_batching_interval`].
    pub fn set_batching_interval(&mut self, interval: Duration) {
        self.batching_interval = interval;
    }

    /// Records that the storage thread has received writes at `now`.
    pub fn record_commit(&mut self, now: Instant) {
        self.committed_at = now;
    }

    /// Returns when the storage thread may receive the next writes.
    pub fn get_commit_time(&self) -> Instant {
        self.committed_at
            + discard_short_interval(self.batching_interval / COMMITS_PER_BATCHING_INTERVAL)
    }

    /// Returns the time after which a slice starts no further handler.
    pub fn get_slice_duration(&self) -> Duration {
        MIN_SLICE_DURATION.max(self.get_wake_interval() / 2)
    }

    /// Returns how long after a link's last write its small frames of `priority` wait.
    pub fn get_write_interval(&self, priority: Priority) -> Duration {
        match priority {
            Priority::Signing => {
                scale_interval(MAX_WRITE_INTERVAL, PACED_SIGNING_SHARES, self.signing_share)
            }
            Priority::Background => {
                let share = self.signing_share + self.background_share;
                scale_interval(MAX_WRITE_INTERVAL, PACED_BUSY_SHARES, share)
                    .max(discard_short_interval(self.batching_interval))
            }
        }
    }

    /// Returns the recent share of time in which the thread was busy with other than background work.
    pub fn get_signing_share(&self) -> f32 {
        self.signing_share
    }

    /// Returns the least time between two wake-ups.
    pub fn get_wake_interval(&self) -> Duration {
        scale_interval(MAX_WAKE_INTERVAL, PAUSED_SIGNING_SHARES, self.signing_share)
    }
}

fn scale_interval(
    max_interval: Duration,
    Range { start, end }: Range<f32>,
    share: f32,
) -> Duration {
    let level = ((share - start) / (end - start)).clamp(0.0, 1.0);
    discard_short_interval(max_interval.mul_f32(level))
}

fn discard_short_interval(interval: Duration) -> Duration {
    if interval >= MIN_INTERVAL { interval } else { Duration::ZERO }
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

    /// Simulates a thread that spends `signing_us` and `background_us` of each millisecond.
    fn run_turns(pacer: &mut Pacer, turn_count: u32, signing_us: u64, background_us: u64) {
        for _ in 0..turn_count {
            let [start, slice_start, slice_end, now] =
                [0, signing_us, signing_us + background_us, 1000]
                    .map(|offset_us| pacer.measured_at + Duration::from_micros(offset_us));
            BUSY_SINCE.set(Some(start));
            pacer.record_slice(slice_end - slice_start);
            add_busy_time(slice_end);
            BUSY_SINCE.set(Some(now));
            RESUME_AT.set(None);
            pacer.record_turn(now);
        }
    }

    /// R9
    #[test]
    fn background_load_delays_only_background_frames() {
        let mut pacer = Pacer::new(Instant::now());
        run_turns(&mut pacer, 1000, 100, 900);
        assert_eq!(pacer.get_write_interval(Priority::Signing), Duration::ZERO);
        assert_eq!(pacer.get_write_interval(Priority::Background), MAX_WRITE_INTERVAL);
    }

    /// R9
    #[test]
    fn batching_interval_delays_only_background_frames_and_commits() {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        assert_eq!(pacer.get_commit_time(), start);
        pacer.set_batching_interval(Duration::from_millis(40));
        assert_eq!(pacer.get_write_interval(Priority::Signing), Duration::ZERO);
        assert_eq!(pacer.get_write_interval(Priority::Background), Duration::from_millis(40));
        assert_eq!(pacer.get_commit_time(), start + Duration::from_millis(10));
    }

    #[test]
    fn intervals_grow_with_sustained_load_and_end_with_it() {
        let mut pacer = Pacer::new(Instant::now());
        for (turn_count, busy_us, expected_level, expected_pause_us) in [
            (1000, 505, 0.0, 0),
            (1000, 200, 0.0, 0),
            (5, 1000, 0.0, 0),
            (1000, 575, 0.5, 0),
            (1000, 680, 1.0, 0),
            (1000, 750, 1.0, 1500),
            (1000, 1000, 1.0, 2000),
            (200, 0, 0.0, 0),
        ] {
            run_turns(&mut pacer, turn_count, busy_us, 0);
            let interval = pacer.get_write_interval(Priority::Signing);
            let level = interval.div_duration_f32(MAX_WRITE_INTERVAL);
            assert!((level - expected_level).abs() <= expected_level / 100.0, "{busy_us}: {level}");
            let pause = RESUME_AT.get().unwrap() - pacer.measured_at;
            assert!(
                pause.as_micros().abs_diff(expected_pause_us) <= expected_pause_us / 100,
                "{busy_us}: {pause:?}"
            );
        }
    }
}
