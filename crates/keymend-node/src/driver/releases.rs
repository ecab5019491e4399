//! Delays each signature, part of one and exported dealing until its audit event is durable, so that
//! neither a kill nor a power loss can lose that event (T4).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::StallPolicy;
use crate::storage::{MAX_PENDING_AGE, ReleaseCounts, WRITE_TIMEOUT};

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Outputs that wait for all release events before them.
pub(super) struct ReleaseQueue<T> {
    policy: StallPolicy,
    /// Each output with the number of release events before it.
    outputs: VecDeque<(u64, T)>,
    writes: PendingBatches,
    /// While only syncs are overdue, outputs still wait for the write, which survives a kill.
    syncs: PendingBatches,
}

/// An output that has stopped waiting.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Output<T> {
    Released(T),
    /// Its events are overdue, and the policy is [`StallPolicy::Refuse`].
    Refused(T),
}

/// The release events that await one stage.
#[derive(Default)]
struct PendingBatches {
    finished_count: u64,
    /// For each batch, the number of release events up to its end, and the start of its wait.
    batches: VecDeque<(u64, Instant)>,
    warned_at: Option<Instant>,
    /// The longest wait of the batches that have finished since this was taken.
    max_delay: Option<Duration>,
}

impl PendingBatches {
    fn update_counts(&mut self, recorded_count: u64, finished_count: u64, now: Instant) {
        self.finished_count = finished_count;
        while let Some((_, start)) = self.batches.pop_front_if(|batch| batch.0 <= finished_count) {
            self.max_delay = self.max_delay.max(Some(now - start));
        }
        if recorded_count > self.batches.back().map_or(finished_count, |(count, _)| *count) {
            self.batches.push_back((recorded_count, now));
        }
    }

    /// Returns the start of the oldest wait, unless the first `event_count` events have finished.
    fn get_wait_start(&self, event_count: u64) -> Option<Instant> {
        self.batches.front().filter(|_| event_count > self.finished_count).map(|batch| batch.1)
    }
}

impl<T> ReleaseQueue<T> {
    pub fn new(policy: StallPolicy) -> Self {
        let (writes, syncs) = Default::default();
        Self { policy, outputs: VecDeque::new(), writes, syncs }
    }

    pub fn push_output(&mut self, recorded_count: u64, output: T) {
        self.outputs.push_back((recorded_count, output));
    }

    /// Returns the next output that need not wait.
    pub fn pop_output(&mut self, counts: ReleaseCounts, now: Instant) -> Option<Output<T>> {
        self.writes.update_counts(counts.recorded, counts.written, now);
        self.syncs.update_counts(counts.recorded, counts.durable, now);
        if let Some(deadline) = self.get_deadline() {
            if now < deadline {
                return None;
            }
            if self.policy == StallPolicy::Refuse {
                return self.outputs.pop_front().map(|(_, output)| Output::Refused(output));
            }
            let is_written = self.outputs.front()?.0 <= counts.written;
            let (stage, batches) =
                if is_written { ("sync", &mut self.syncs) } else { ("write", &mut self.writes) };
            if batches.warned_at.is_none_or(|time| now >= time + WARNING_INTERVAL) {
                batches.warned_at = Some(now);
                tracing::warn!(timeout = ?WRITE_TIMEOUT, "signing ahead of a slow audit log {stage}");
            }
        }
        self.outputs.pop_front().map(|(_, output)| Output::Released(output))
    }

    /// Returns the longest wait of the events that have become durable since the last call.
    pub fn take_sync_delay(&mut self) -> Option<Duration> {
        self.syncs.max_delay.take()
    }

    /// Returns when the first output is due without its events, if it has to wait for any.
    pub fn get_deadline(&self) -> Option<Instant> {
        let event_count = self.outputs.front()?.0;
        let start =
            self.writes.get_wait_start(event_count).max(self.syncs.get_wait_start(event_count));
        Some(
            start?
                + match self.policy {
                    StallPolicy::Sign => WRITE_TIMEOUT,
                    StallPolicy::Refuse => MAX_PENDING_AGE,
                },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_the_longest_wait_of_each_sync_once() {
        let (mut queue, start) = (ReleaseQueue::<()>::new(StallPolicy::Sign), Instant::now());
        for (time_ms, recorded, durable, expected_ms) in
            [(0, 1, 0, None), (10, 2, 0, None), (30, 3, 2, Some(30)), (40, 3, 2, None)]
        {
            let counts = ReleaseCounts { recorded, written: recorded, durable };
            queue.pop_output(counts, start + Duration::from_millis(time_ms));
            assert_eq!(queue.take_sync_delay(), expected_ms.map(Duration::from_millis));
        }
    }

    #[test]
    fn outputs_wait_for_their_events_unless_the_oldest_write_is_overdue() {
        let (mut queue, start) = (ReleaseQueue::new(StallPolicy::Sign), Instant::now());
        let mut previous_count = 0;
        for (time_ms, recorded_count, durable_count, expected) in [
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
            let counts = ReleaseCounts {
                recorded: recorded_count,
                written: durable_count,
                durable: durable_count,
            };
            let outputs = std::iter::from_fn(|| queue.pop_output(counts, now));
            assert!(outputs.eq(expected.iter().copied().map(Output::Released)), "at {time_ms} ms");
        }
    }

    #[test]
    fn refusing_queue_releases_only_durable_outputs() {
        let (mut queue, start) = (ReleaseQueue::new(StallPolicy::Refuse), Instant::now());
        (1..=2).for_each(|count| queue.push_output(count, count));
        for (time_ms, durable, expected) in [
            (0, 0, None),
            (2999, 0, None),
            (2999, 1, Some(Output::Released(1))),
            (2999, 1, None),
            (3000, 1, Some(Output::Refused(2))),
        ] {
            let counts = ReleaseCounts { recorded: 2, written: 2, durable };
            assert_eq!(queue.pop_output(counts, start + Duration::from_millis(time_ms)), expected);
        }
    }
}
