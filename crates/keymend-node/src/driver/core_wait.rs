//! R9: measures how long the event loop waits for a core, from the scheduler's statistics.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// A sample costs a system call, and has a few dozen wake-ups of a node that signs.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A mean of fewer time slices would follow single waits.
const MIN_SLICE_COUNT: u64 = 8;

/// Takes no samples on a system without `schedstat`.
pub(super) struct CoreWaitMeter {
    file: Option<File>,
    read_at: Instant,
    previous: Option<Totals>,
}

/// Since the start of the thread.
#[derive(Clone, Copy)]
struct Totals {
    wait_ns: u64,
    slice_count: u64,
}

impl CoreWaitMeter {
    /// Measures the calling thread.
    pub fn new(now: Instant) -> Self {
        Self { file: File::open("/proc/thread-self/schedstat").ok(), read_at: now, previous: None }
    }

    /// Returns the mean wait before a time slice since the last sample, if another is due.
    pub fn take_sample(&mut self, now: Instant) -> Option<Duration> {
        if now - self.read_at < SAMPLE_INTERVAL {
            return None;
        }
        self.read_at = now;
        let totals = read_totals(self.file.as_ref()?)?;
        let previous = *self.previous.get_or_insert(totals);
        let slice_count = totals.slice_count - previous.slice_count;
        let wait = Duration::from_nanos(totals.wait_ns - previous.wait_ns);
        // A thread that has mostly waited has had few time slices.
        (slice_count >= MIN_SLICE_COUNT || wait >= SAMPLE_INTERVAL / 2).then(|| {
            self.previous = Some(totals);
            wait / slice_count.max(1) as u32
        })
    }
}

fn read_totals(file: &File) -> Option<Totals> {
    let mut buffer = [0; 64];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace().skip(1);
    Some(Totals {
        wait_ns: fields.next()?.parse().ok()?,
        slice_count: fields.next()?.parse().ok()?,
    })
}
