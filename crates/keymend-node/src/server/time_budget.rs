//! Limits the event loop's time for traffic without a verified credential (S6).

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{Mutex as FifoMutex, MutexGuard};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

/// Anonymous work gets one part in this many of the elapsed time.
const TIME_DIVISOR: u32 = 8;
/// One IP address gets less, so that its flood leaves time for others to start at once.
const SOURCE_TIME_DIVISOR: u32 = 12;
/// The share of this much elapsed time can be saved for a burst.
const BURST_WINDOW: Duration = Duration::from_secs(1);
/// After this much anonymous work, every other task runs.
const SLICE_DURATION: Duration = Duration::from_micros(500);

thread_local! {
    /// When a [`SlicedSocket`] stops reading.
    static SLICE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// A token bucket of CPU time, with a FIFO queue.
pub(crate) struct TimeBudget {
    divisor: u32,
    source_divisor: u32,
    queue: FifoMutex<()>,
    usage: Mutex<Usage>,
}

/// The budget of one IP address.
pub(super) struct SourceBudget {
    pub time: TimeBudget,
    /// Lets only one new connection wait for a turn, so that those of a burst finish one by one.
    pub admission_queue: FifoMutex<()>,
}

impl Default for SourceBudget {
    fn default() -> Self {
        TimeBudget::new().create_source_budget()
    }
}

struct Usage {
    /// When the charged work will be within the share again.
    available_at: Instant,
    /// The work since other tasks last ran.
    slice_time: Duration,
}

impl TimeBudget {
    pub fn new() -> Self {
        Self::with_divisors((TIME_DIVISOR, SOURCE_TIME_DIVISOR))
    }

    /// All work gets one part in `divisor` of the time, and an IP address one in `source_divisor`.
    pub(super) fn with_divisors((divisor, source_divisor): (u32, u32)) -> Self {
        let usage = Usage { available_at: get_window_start(), slice_time: Duration::ZERO };
        Self { divisor, source_divisor, queue: FifoMutex::new(()), usage: Mutex::new(usage) }
    }

    pub(super) fn create_source_budget(&self) -> SourceBudget {
        let time = Self::with_divisors((self.source_divisor, self.source_divisor));
        SourceBudget { time, admission_queue: FifoMutex::new(()) }
    }

    /// Waits until the budget has time left. Later callers wait until the result is dropped.
    pub(super) async fn acquire_turn(&self) -> MutexGuard<'_, ()> {
        let turn = self.queue.lock().await;
        loop {
            let Usage { available_at, slice_time } = *self.usage.lock();
            if available_at > Instant::now() {
                sleep_until(available_at).await;
            } else if slice_time >= SLICE_DURATION {
                yield_now().await;
            } else {
                return turn;
            }
            self.usage.lock().slice_time = Duration::ZERO;
        }
    }

    /// Runs `work` as one slice, and returns its result and its CPU time. Elapsed time would also
    /// count the wait for a core.
    pub fn measure_work<T>(work: impl FnOnce() -> T) -> (T, Duration) {
        let get_cpu_time =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let start = get_cpu_time();
        SLICE_END.set(Some(Instant::now() + SLICE_DURATION));
        let result = work();
        SLICE_END.set(None);
        (result, get_cpu_time().saturating_sub(start))
    }

    pub fn charge_time(&self, cpu_time: Duration) {
        let mut usage = self.usage.lock();
        usage.available_at = usage.available_at.max(get_window_start()) + cpu_time * self.divisor;
        usage.slice_time += cpu_time;
    }

    pub(super) fn refund_time(&self, cpu_time: Duration) {
        let available_at = &mut self.usage.lock().available_at;
        *available_at = available_at.checked_sub(cpu_time * self.divisor).unwrap_or(*available_at);
    }
}

fn get_window_start() -> Instant {
    let now = Instant::now();
    now.checked_sub(BURST_WINDOW).unwrap_or(now)
}

/// Suspends its task when the slice of [`TimeBudget::measure_work`] has ended. Otherwise one poll
/// of a connection would decode everything that its socket has buffered.
pub(super) struct SlicedSocket(pub TcpStream);

impl SlicedSocket {
    pub fn wrap_socket(socket: TcpStream) -> Self {
        // A full send buffer of several MiB would hide a slow reader's progress for seconds.
        #[cfg(target_os = "linux")]
        drop(socket2::SockRef::from(&socket).set_tcp_notsent_lowat(64 * 1024));
        Self(socket)
    }
}

impl AsyncWrite for SlicedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

impl AsyncRead for SlicedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if SLICE_END.get().is_some_and(|end| Instant::now() >= end) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S6
    #[tokio::test(start_paused = true)]
    async fn grants_a_fixed_share_of_the_elapsed_time_after_one_burst() {
        let (budget, mut granted) = (TimeBudget::new(), Duration::ZERO);
        tokio::time::sleep(100 * BURST_WINDOW).await;
        let start = Instant::now();
        while start.elapsed() < 7 * BURST_WINDOW && granted < 8 * BURST_WINDOW {
            drop(budget.acquire_turn().await);
            budget.charge_time(SLICE_DURATION);
            granted += SLICE_DURATION;
        }
        assert!(granted.abs_diff(BURST_WINDOW) <= 2 * SLICE_DURATION, "{granted:?}");
    }
}
