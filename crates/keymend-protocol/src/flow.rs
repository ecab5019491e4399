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

/// How much work may be outstanding, in a unit that its owner chooses.
///
/// The size converges to what the link delivers in its base delay plus `queue_target`. So the work
/// fills the link, and yet adds only that target to the delay of other messages.
pub(crate) struct FlowWindow {
    min_size: usize,
    queue_target: Duration,
    size: usize,
    delivered: usize,
    answered_at: Instant,
}

impl FlowWindow {
    pub(crate) fn new(min_size: usize, queue_target: Duration) -> Self {
        Self {
            min_size,
            queue_target,
            size: min_size,
            delivered: 0,
            answered_at: Instant::default(),
        }
    }

    pub(crate) fn get_size(&self, now: Instant) -> usize {
        if now - self.answered_at > IDLE_TIMEOUT { self.min_size } else { self.size }
    }

    /// Returns whether the window is too small to cause a queue.
    pub(crate) fn is_minimal(&self, now: Instant) -> bool {
        self.get_size(now) == self.min_size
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
        (self.delivered, self.answered_at) = (self.delivered.wrapping_add(size), now);
        // Between regions, the window still doubles in each round trip.
        let target = base_delay + self.queue_target.max(base_delay);
        let factor = target.div_duration_f64(delay).min(MAX_GROWTH);
        let measured = (self.delivered.wrapping_sub(stamp.delivered) as f64 * factor) as usize;
        // A timely answer may have had an idle link, and a late one speaks only for its own size.
        let retained = if delay > target { current.saturating_sub(size) } else { current };
        self.size = measured.max(retained).max(self.min_size);
    }
}
