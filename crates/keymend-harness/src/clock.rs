//! The time base of a run, and CPU times.

use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};

/// Measures milliseconds since the start of the load.
#[derive(Clone, Copy)]
pub struct Clock {
    pub start: Instant,
}

impl Clock {
    /// Returns the present time.
    pub fn read_ms(self) -> f64 {
        self.convert_to_ms(Instant::now())
    }

    /// Returns the time of `instant`, which is negative before the start.
    pub fn convert_to_ms(self, instant: Instant) -> f64 {
        let (after, before) =
            (instant.duration_since(self.start), self.start.duration_since(instant));
        (after.as_secs_f64() - before.as_secs_f64()) * 1e3
    }

    /// Sleeps until `offset_s` after the start.
    pub async fn sleep_until(self, offset_s: f64) {
        tokio::time::sleep_until((self.start + Duration::from_secs_f64(offset_s)).into()).await;
    }
}

/// Returns the CPU time of this process.
pub fn read_own_cpu_s() -> Result<f64> {
    Ok(Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.as_secs_f64())
}

/// Returns the time for which the hypervisor has withheld the machine's cores, summed over them.
pub fn read_steal_s() -> Result<f64> {
    let steal_ticks = KernelStats::current()?.total.steal.unwrap_or(0);
    Ok(steal_ticks as f64 / procfs::ticks_per_second() as f64)
}

/// Returns the CPU time of all programs and the kernel.
pub fn read_machine_cpu_s() -> Result<f64> {
    let total = KernelStats::current()?.total;
    let busy_ticks = total.user + total.nice + total.system + total.softirq.unwrap_or(0);
    Ok(busy_ticks as f64 / procfs::ticks_per_second() as f64)
}
