//! Delays each signature, part of one and exported dealing until the audit file has its event, so that
//! killing the process cannot lose that event (T4).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// D3: once a write has taken this long, nothing waits for it. A signature can wait at a signer and
/// then at its coordinator, and must still take less than 300 ms.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Outputs that wait for all release events before them.
pub(super) struct ReleaseQueue<T> {
    /// Each output with the number of release events before it.
    outputs: VecDeque<(u64, T)>,
    /// For each unwritten batch, the number of release events up to its end, and its deadline.
    batches: VecDeque<(u64, Instant)>,
    warned_at: Option<Instant>,
}

impl<T> ReleaseQueue<T> {
    pub fn new() -> Self {
        Self { outputs: VecDeque::new(), batches: VecDeque::new(), warned_at: None }
    }

    pub fn push_output(&mut self, recorded_count: u64, output: T) {
        self.outputs.push_back((recorded_count, output));
    }

    /// Returns the next output that need not wait, given that the audit thread has received
    /// `recorded_count` release events and has written `written_count` of them.
    pub fn pop_output(
        &mut self,
        recorded_count: u64,
        written_count: u64,
        now: Instant,
    ) -> Option<T> {
        while self.batches.pop_front_if(|(count, _)| *count <= written_count).is_some() {}
        if recorded_count > self.batches.back().map_or(written_count, |(count, _)| *count) {
            self.batches.push_back((recorded_count, now + WRITE_TIMEOUT));
        }
        if self.outputs.front()?.0 > written_count {
            if now < self.get_deadline()? {
                return None;
            }
            if self.warned_at.is_none_or(|time| now >= time + WARNING_INTERVAL) {
                self.warned_at = Some(now);
                tracing::warn!(timeout = ?WRITE_TIMEOUT, "signing ahead of a slow audit log");
            }
        }
        self.outputs.pop_front().map(|(_, output)| output)
    }

    /// Returns when the waiting outputs are due without their events.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.outputs.front().and(self.batches.front()).map(|(_, deadline)| *deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_wait_for_their_events_unless_the_oldest_write_is_overdue() {
        let (mut queue, start) = (ReleaseQueue::new(), Instant::now());
        let mut previous_count = 0;
        for (time_ms, recorded_count, written_count, expected) in [
            (0, 1, 0, &[][..]),
            (50, 2, 1, &[1]),
            (149, 3, 1, &[]),
            (150, 3, 1, &[2, 3]),
            (151, 4, 1, &[4]),
            (152, 5, 4, &[]),
            (153, 5, 5, &[5]),
        ] {
            if std::mem::replace(&mut previous_count, recorded_count) < recorded_count {
                queue.push_output(recorded_count, recorded_count);
            }
            let now = start + Duration::from_millis(time_ms);
            let outputs =
                std::iter::from_fn(|| queue.pop_output(recorded_count, written_count, now));
            assert_eq!(Vec::from_iter(outputs), expected, "at {time_ms} ms");
        }
    }
}
