//! Trades latency for capacity as the event loop gets busy, as a network card moderates its interrupts.
//!
//! A packet or a wake-up can cost more CPU than the arithmetic that it carries. So a loaded node wakes
//! less often, and writes each socket less often. `journal/write-pacing.md` has the measurements.

use std::cell::Cell;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use keymend_protocol::Priority;
use rustix::time::{ClockId, clock_gettime};

/// The time constant of the busy shares. A burst much shorter than this causes no waiting.
const SMOOTHING_TIME: Duration = Duration::from_millis(100);
/// Reading the thread's CPU time is a system call, so the shares are updated only this often.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The signing shares between which the write interval grows from zero to its maximum. Below them,
/// a frame waits for about one handler, so a delay would cost more latency than it saves.
const PACED_SIGNING_SHARES: Range<f32> = 0.45..0.75;
/// The same for the busy share and background frames, for which only throughput matters.
const PACED_BUSY_SHARES: Range<f32> = 0.25..0.6;
/// With [`MAX_WAKE_INTERVAL`], this stays below the time after which a peer counts as silent (S5).
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(2);
/// A shorter wait costs a timer and a wake-up, and combines almost nothing.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// R9: on a node that is not paced, signing waits for this much background work, and one handler.
const MIN_SLICE_DURATION: Duration = Duration::from_micros(250);

// The driver's task and the runtime's hooks run on the same thread.
thread_local! {
    static RESUME_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    /// The start of the busy time that `BUSY_TIME` lacks. It is `None` in a runtime without the hooks.
    static BUSY_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
    static BUSY_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Measures the load of the thread, and derives the intervals from it.
pub(super) struct Pacer {
    measured_at: Instant,
    /// The thread's CPU time at `measured_at`. It is `None` in a runtime without the hooks.
    cpu_time: Option<Duration>,
    /// CPU time per elapsed time, with HTTP. It omits background work, which never makes signing wait
    /// (R9), and the wait for a core, which has already let the inputs accumulate.
    signing_share: f32,
    /// The share of time in which the thread is not parked.
    busy_share: f32,
    /// The duration of the slices since `measured_at`.
    background_time: Duration,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            measured_at: now,
            cpu_time: None,
            signing_share: 0.0,
            busy_share: 0.0,
            background_time: Duration::ZERO,
        }
    }

    /// Records a turn of the event loop that starts at `now`.
    pub fn record_turn(&mut self, now: Instant) {
        if now - self.measured_at >= SAMPLE_INTERVAL && BUSY_SINCE.get().is_some() {
            add_busy_time(now);
            self.record_sample(now, get_thread_cpu_time(), BUSY_TIME.take());
        }
        let interval = self.get_wake_interval();
        if !interval.is_zero() {
            RESUME_AT.set(RESUME_AT.get().or(Some(now + interval)));
        }
    }

    fn record_sample(&mut self, now: Instant, cpu_time: Duration, busy_time: Duration) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let update_share = |share: &mut f32, time: Duration| {
            *share = (SMOOTHING_TIME.as_secs_f32() * *share + time.as_secs_f32())
                / (SMOOTHING_TIME + elapsed).as_secs_f32();
        };
        let used_time = cpu_time - self.cpu_time.replace(cpu_time).unwrap_or(cpu_time);
        let background_time = std::mem::take(&mut self.background_time);
        update_share(&mut self.busy_share, busy_time);
        update_share(&mut self.signing_share, used_time.saturating_sub(background_time));
    }

    /// Records a slice of background work.
    pub fn record_slice(&mut self, duration: Duration) {
        self.background_time += duration;
    }

    /// Returns the time after which a slice starts no further handler.
    pub fn get_slice_duration(&self) -> Duration {
        MIN_SLICE_DURATION.max(self.get_wake_interval() / 2)
    }

    /// Returns how long after a link's last write its small frames of `priority` wait.
    pub fn get_write_interval(&self, priority: Priority) -> Duration {
        let signing_interval = scale_interval(PACED_SIGNING_SHARES, self.signing_share);
        match priority {
            Priority::Signing => signing_interval,
            Priority::Background => {
                signing_interval.max(scale_interval(PACED_BUSY_SHARES, self.busy_share))
            }
        }
    }

    /// Returns the recent share of time in which the thread ran other than background work.
    pub fn get_signing_share(&self) -> f32 {
        self.signing_share
    }

    /// Returns the least time between two wake-ups.
    pub fn get_wake_interval(&self) -> Duration {
        self.get_write_interval(Priority::Signing).min(MAX_WAKE_INTERVAL)
    }
}

fn scale_interval(Range { start, end }: Range<f32>, share: f32) -> Duration {
    if share <= start {
        return Duration::ZERO;
    }
    let interval = MAX_WRITE_INTERVAL.mul_f32(((share - start) / (end - start)).min(1.0));
    if interval < MIN_INTERVAL { Duration::ZERO } else { interval }
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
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

    /// Simulates a thread that spends `signing_us` and `background_us` of each millisecond on a core,
    /// and waits for one for `waiting_us`.
    fn run_turns(pacer: &mut Pacer, turn_count: u32, times_us: [u64; 3]) {
        let [signing_time, background_time, waiting_time] = times_us.map(Duration::from_micros);
        for _ in 0..turn_count {
            let used_time = signing_time + background_time;
            pacer.record_slice(background_time);
            pacer.record_sample(
                pacer.measured_at + Duration::from_millis(1),
                pacer.cpu_time.unwrap_or_default() + used_time,
                used_time + waiting_time,
            );
        }
    }

    /// R9
    #[test]
    fn background_load_delays_only_background_frames() {
        for times_us in [[100, 900, 0], [300, 0, 700]] {
            let mut pacer = Pacer::new(Instant::now());
            run_turns(&mut pacer, 1000, times_us);
            assert_eq!(pacer.get_write_interval(Priority::Signing), Duration::ZERO);
            assert_eq!(pacer.get_write_interval(Priority::Background), MAX_WRITE_INTERVAL);
        }
    }

    #[test]
    fn intervals_grow_with_sustained_load_and_end_with_it() {
        let mut pacer = Pacer::new(Instant::now());
        for (turn_count, busy_us, expected_level) in [
            (1000, 470, 0.0),
            (1000, 200, 0.0),
            (5, 1000, 0.0),
            (1000, 600, 0.5),
            (1000, 1000, 1.0),
            (200, 0, 0.0),
        ] {
            run_turns(&mut pacer, turn_count, [busy_us, 0, 0]);
            let interval = pacer.get_write_interval(Priority::Signing);
            let level = interval.div_duration_f32(MAX_WRITE_INTERVAL);
            assert!((level - expected_level).abs() <= expected_level / 100.0, "{busy_us}: {level}");
            pacer.record_turn(pacer.measured_at);
            let pause = RESUME_AT.take().map_or(Duration::ZERO, |time| time - pacer.measured_at);
            assert_eq!(pause, interval.min(MAX_WAKE_INTERVAL));
        }
    }
}
