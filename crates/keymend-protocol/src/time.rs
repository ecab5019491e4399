//! Time as an input of the state machines.

use std::ops::{Add, Sub};
use std::time::Duration;

/// One reading of both clocks of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Drives timeouts.
    pub monotonic: Instant,
    /// Milliseconds since the Unix epoch. Expires client requests, and delays approved erasures.
    pub unix_ms: u64,
}

impl Time {
    /// S9: returns whether the clocks have diverged since `earlier`, as they do when the machine was
    /// suspended or restored from a snapshot, and when its wall clock was set.
    pub(crate) fn has_jumped_since(self, earlier: Self) -> bool {
        /// Exceeds the delay between the readings of the two clocks, unless the machine stalls.
        const MAX_DIVERGENCE_MS: u64 = 1000;
        let elapsed_ms = (self.monotonic - earlier.monotonic).as_millis() as u64;
        self.unix_ms.abs_diff(earlier.unix_ms.saturating_add(elapsed_ms)) > MAX_DIVERGENCE_MS
    }
}

/// A point in monotonic time, in microseconds since an origin that the driver chooses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
