//! Work that a node continues later: after a delay, or after a computation on another thread.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Action, Completion, Instant, Job, Node, NodeId, Priority};

type Callback = Box<dyn FnOnce(&mut Node) + Send>;

/// Identifies a timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TimerId(Instant, u64);

#[derive(Default)]
pub(crate) struct Timers {
    callbacks: BTreeMap<TimerId, Callback>,
    created_count: u64,
}

impl Node {
    /// Returns when [`Self::handle_timeout`] is due.
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.timers.callbacks.first_key_value().map(|(id, _)| id.0)
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self) {
        let now = self.get_now();
        while let Some(timer) =
            self.timers.callbacks.first_entry().filter(|timer| timer.key().0 <= now)
        {
            timer.remove()(self);
        }
    }

    /// Continues with the result of a job.
    pub fn handle_completion(&mut self, completion: Completion) {
        completion.0(self);
    }

    /// Calls `callback` after `delay`, and never within the current [`Self::handle_timeout`].
    pub(crate) fn schedule(
        &mut self,
        delay: Duration,
        callback: impl FnOnce(&mut Self) + Send + 'static,
    ) -> TimerId {
        self.timers.created_count += 1;
        let id = TimerId(
            self.get_now() + delay.max(Duration::from_micros(1)),
            self.timers.created_count,
        );
        self.timers.callbacks.insert(id, Box::new(callback));
        id
    }

    /// Does nothing if the timer has fired.
    pub(crate) fn cancel_timer(&mut self, id: TimerId) {
        self.timers.callbacks.remove(&id);
    }

    /// Runs `work` on any thread, then `continuation` here. Any event can come between the two.
    pub(crate) fn compute<T: Send + 'static>(
        &mut self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
        continuation: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        let work = Box::new(move || {
            let output = work();
            Completion(Box::new(move |node| continuation(node, output)))
        });
        self.actions.push_back(Action::Compute(Job { priority, work }));
    }

    /// Returns whether [`Self::compute_for_peer`] would start a job for `peer`.
    pub(crate) fn has_job_capacity(&self, peer: NodeId) -> bool {
        self.peer_job_counts.get(&peer).is_none_or(|count| *count < self.limits.jobs_per_peer)
    }

    /// Like [`Self::compute`], for a background job that a message of `peer` causes.
    ///
    /// S6: while `peer` has too many unfinished jobs, this has the effect of a lost message.
    pub(crate) fn compute_for_peer<T: Send + 'static>(
        &mut self,
        peer: NodeId,
        work: impl FnOnce() -> T + Send + 'static,
        continuation: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        if self.has_job_capacity(peer) {
            *self.peer_job_counts.entry(peer).or_default() += 1;
            self.compute(Priority::Background, work, move |node, output| {
                node.peer_job_counts.entry(peer).and_modify(|count| *count -= 1);
                continuation(node, output);
            });
        }
    }
}

/// Limits a rate, and allows a burst of 20 ms of it.
#[derive(Default)]
pub(crate) struct RateLimiter {
    /// When the work admitted so far has been paid for.
    paid_until_ns: u64,
}

impl RateLimiter {
    const BURST_NS: u64 = 20_000_000;

    /// Admits one unit at `rate` per second, or returns a delay after which it will.
    pub(crate) fn try_acquire(&mut self, now: Instant, rate: u32) -> Result<(), Duration> {
        let now_ns = now.0.saturating_mul(1000);
        let debt_ns = self.paid_until_ns.saturating_sub(now_ns);
        if debt_ns > Self::BURST_NS {
            return Err(Duration::from_nanos(debt_ns - Self::BURST_NS) + Duration::from_millis(1));
        }
        self.paid_until_ns = now_ns + debt_ns + 1_000_000_000 / u64::from(rate.max(1));
        Ok(())
    }
}

/// A timeout of 4 times the recent duration of an operation, so that load does not cause retries.
pub(crate) struct AdaptiveTimeout {
    min: Duration,
    max: Duration,
    smoothed: Duration,
}

impl AdaptiveTimeout {
    pub(crate) fn new(min: Duration, max: Duration) -> Self {
        Self { min, max, smoothed: Duration::ZERO }
    }

    pub(crate) fn get(&self) -> Duration {
        (4 * self.smoothed).clamp(self.min, self.max)
    }

    pub(crate) fn get_max(&self) -> Duration {
        self.max
    }

    pub(crate) fn record_sample(&mut self, duration: Duration) {
        self.smoothed = (7 * self.smoothed + duration.min(self.max)) / 8;
    }

    /// An operation took at least the whole timeout.
    pub(crate) fn record_timeout(&mut self) {
        self.record_sample(self.get());
    }
}
