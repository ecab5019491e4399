//! R11: a window that follows the measured throughput. `journal/flow-control.md` has the alternatives.

use std::time::Duration;

use crate::Instant;

/// A window is at most this multiple of what was delivered during one request.
const MAX_GROWTH: f64 = 4.0;
/// After this long without an answer, the measurements no longer describe the link.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// When a request was sent, and how much its window had delivered by then.
#[derive(Clone, Copy)]
pub(crate) struct RequestStamp {
    pub(crate) sent_at: Instant,
    delivered: usize,
}

/// How far a queue of requests has been answered.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub(crate) answered_at: Instant,
    /// When the newest of the answered requests was sent.
    newest_sent_at: Instant,
}

impl Progress {
    pub(crate) fn record_answer(&mut self, now: Instant, stamp: RequestStamp) {
        *self = Self { answered_at: now, newest_sent_at: self.newest_sent_at.max(stamp.sent_at) };
    }

    /// Returns when the queue last advanced, unless a later request has overtaken that of `stamp`.
    pub(crate) fn find_last_advance(&self, stamp: RequestStamp) -> Option<Instant> {
        (self.newest_sent_at <= stamp.sent_at).then_some(self.answered_at)
    }
}

/// How much work may be outstanding, in a unit that its owner chooses.
///
/// The size converges to what the link delivers in its base delay plus `queue_target`. So the work
/// fills the link, and yet adds only that target to the delay of other messages.
pub(crate) struct FlowWindow {
    min_size: usize,
    queue_target: Duration,
    size: usize,
    delivered: usize,
    pub(crate) progress: Progress,
    /// When a request that nothing had overtaken last exceeded the target.
    exceeded_at: Instant,
    /// Whether the latest answer met the target.
    was_timely: bool,
}

impl FlowWindow {
    pub(crate) fn new(min_size: usize, queue_target: Duration) -> Self {
        Self {
            min_size,
            queue_target,
            size: min_size,
            delivered: 0,
            progress: Progress::default(),
            exceeded_at: Instant::default(),
            was_timely: false,
        }
    }

    pub(crate) fn get_size(&self, now: Instant) -> usize {
        if now - self.progress.answered_at > IDLE_TIMEOUT { self.min_size } else { self.size }
    }

    /// Returns whether the window is too small to cause a queue.
    pub(crate) fn is_minimal(&self, now: Instant) -> bool {
        self.get_size(now) == self.min_size
    }

    /// Returns whether the window is minimal, and no answer, or not the latest, has met the target.
    pub(crate) fn may_be_saturated(&self, now: Instant) -> bool {
        self.is_minimal(now) && !self.was_timely
    }

    pub(crate) fn stamp_request(&self, now: Instant) -> RequestStamp {
        RequestStamp { sent_at: now, delivered: self.delivered }
    }

    /// Records an answer of `size`. It took `delay`, and would take `base_delay` without any queue.
    pub(crate) fn record_answer(
        &mut self,
        now: Instant,
        stamp: RequestStamp,
        size: usize,
        [base_delay, delay]: [Duration; 2],
    ) {
        let current = self.get_size(now);
        self.delivered = self.delivered.wrapping_add(size);
        // Between regions, the window still doubles in each round trip.
        let target = base_delay + self.queue_target.max(base_delay);
        let factor = target.div_duration_f64(delay).min(MAX_GROWTH);
        let measured = (self.delivered.wrapping_sub(stamp.delivered) as f64 * factor) as usize;
        let next_size = if delay > target {
            if stamp.sent_at >= self.progress.newest_sent_at {
                self.exceeded_at = now;
            }
            // A late answer that others have overtaken may show only that its sender is slow.
            let is_newest = stamp.sent_at > self.progress.newest_sent_at;
            measured.clamp(if is_newest { 0 } else { current.saturating_sub(size) }, current)
        } else if stamp.sent_at >= self.exceeded_at {
            // The link may have been idle, so a timely answer never reduces the size.
            measured.max(current)
        } else {
            // Most of a late answer was transmitted before this request.
            current
        };
        (self.size, self.was_timely) = (next_size.max(self.min_size), delay <= target);
        self.progress.record_answer(now, stamp);
    }

    /// Records that the request of `stamp` has timed out. If nothing has overtaken it, the link stalls.
    pub(crate) fn record_timeout(&mut self, now: Instant, stamp: RequestStamp) {
        if stamp.sent_at > self.progress.newest_sent_at {
            (self.size, self.exceeded_at) = (self.min_size, now);
        }
    }
}
