//! Limits on hedges and retries, so that they do not amplify an overload.

use std::sync::Arc;
use std::time::Duration;

use keymend_types::decision::HedgeBudget;
use keymend_types::delegation::DelegationBudget;
use keymend_types::response_time::ResponseTime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::retry_window::RetryWindow;

/// One client can have as many open calls as this many coordinators.
const BUDGET_SCALE: u32 = 8;
/// The requests that may wait for an overload to end. It is the largest burst that loses none.
const MAX_WAITING_COUNT: usize = 8192;
/// A sustained overload ends after this long without a refused call, or without a successful one.
const SHEDDING_DURATION: Duration = Duration::from_secs(1);
/// A key without a reachable quorum, or a signature of such a key, is recent for this long.
const PARTITION_EVIDENCE_DURATION: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_millis(100);

/// The recent traffic of a client.
pub(crate) struct Pacing {
    pub(crate) budget: DelegationBudget,
    refilled_at: Instant,
    attempt_duration: ResponseTime<Instant>,
    succeeded_at: Instant,
    /// When a sustained overload ends, and the timeout of the call that has waited in vain.
    shedding: Option<(Instant, Duration)>,
    /// When a request last found fewer than 3 holders of its key reachable.
    missing_quorum_at: Option<Instant>,
    /// When such a key last signed. The nodes then reach holders that this client does not.
    partitioned_at: Option<Instant>,
    waiting_permits: Arc<Semaphore>,
    pub(crate) retry_window: Arc<RetryWindow>,
    next_log_at: Instant,
}

impl Pacing {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            budget: DelegationBudget::with_scale(BUDGET_SCALE),
            refilled_at: now,
            attempt_duration: ResponseTime::default(),
            succeeded_at: now,
            shedding: None,
            missing_quorum_at: None,
            partitioned_at: None,
            waiting_permits: Arc::new(Semaphore::new(MAX_WAITING_COUNT)),
            retry_window: RetryWindow::new(),
            next_log_at: now,
        }
    }

    pub(crate) fn record_call(&mut self, now: Instant) {
        self.budget.record_call();
        if now - self.refilled_at >= HedgeBudget::IDLE_CALL_INTERVAL {
            self.budget.record_time(now - std::mem::replace(&mut self.refilled_at, now));
        }
    }

    /// Returns the usual duration of a successful attempt for a single request.
    pub(crate) fn get_attempt_duration(&self) -> Duration {
        self.attempt_duration.get_median()
    }

    /// Returns whether a request may be logged now, and if so assumes that it is.
    pub(crate) fn acquire_log_line(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_log_at;
        if is_due {
            self.next_log_at = now + LOG_INTERVAL;
        }
        is_due
    }

    /// Records the `duration` of a successful attempt.
    pub(crate) fn record_duration(&mut self, now: Instant, duration: Duration) {
        self.attempt_duration.record_sample(now, duration);
        self.succeeded_at = now;
    }

    /// S6: returns whether an overload has outlasted a single call with at least this `timeout`.
    /// It is then no burst, and such calls do not wait for it to end.
    pub(crate) fn is_shedding(&self, now: Instant, timeout: Duration) -> bool {
        self.shedding.is_some_and(|(end, max_timeout)| now < end && timeout <= max_timeout)
    }

    /// Records that a single call with this `timeout` ends as `overloaded`, after its wait or while shedding.
    pub(crate) fn record_shed_call(&mut self, now: Instant, timeout: Duration) {
        // Without successes, the shortened deadlines could be the cause of the refusals.
        let end = self.succeeded_at + SHEDDING_DURATION;
        let previous = self.shedding.filter(|(end, _)| now < *end);
        self.shedding = Some((end, previous.map_or(timeout, |(_, other)| other.max(timeout))));
    }

    /// Records that a request's key has no reachable quorum.
    pub(crate) fn record_missing_quorum(&mut self, now: Instant) {
        self.missing_quorum_at = Some(now);
    }

    pub(crate) fn has_recent_missing_quorum(&self, now: Instant) -> bool {
        self.missing_quorum_at.is_some_and(|time| now - time < PARTITION_EVIDENCE_DURATION)
    }

    /// Records a signature of a key without a reachable quorum.
    pub(crate) fn record_partition(&mut self, now: Instant) {
        self.partitioned_at = Some(now);
    }

    /// Returns whether a key without a reachable quorum has signed recently.
    pub(crate) fn is_partitioned(&self, now: Instant) -> bool {
        self.partitioned_at.is_some_and(|time| now - time < PARTITION_EVIDENCE_DURATION)
    }

    /// S6: lets one more request wait for an overload to end, unless too many do.
    pub(crate) fn acquire_waiting_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.waiting_permits.clone().try_acquire_owned().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S6
    #[test]
    fn bounds_the_requests_that_wait_for_an_overload_to_end() {
        let pacing = Pacing::new(Instant::now());
        let acquire_permits = std::iter::from_fn(|| pacing.acquire_waiting_permit());
        let mut permits: Vec<_> = acquire_permits.take(2 * MAX_WAITING_COUNT).collect();
        assert_eq!(permits.len(), MAX_WAITING_COUNT);
        permits.pop();
        assert!(pacing.acquire_waiting_permit().is_some());
    }
}
