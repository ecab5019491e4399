//! When a request is repeated after a failure, and when an overload ends it (S6).

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rand::RngExt;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::retry_window::RetryPermit;
use crate::{Client, Error};

/// Retryable refusals that move on to the next node without a delay.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// The retry of a late request is slow after the latency target divided by this. Timely requests
/// share its queues at the signers.
const SLOW_RETRY_DIVISOR: u32 = 3;
/// An overloaded node refuses a single request within this time, and a batch within twice as much.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(1);

/// The retries of one request.
#[derive(Default)]
pub(super) struct RetryPolicy {
    pub(super) retry_at: Option<Instant>,
    refusal_count: u32,
    delay_count: u32,
    waiting_permit: Option<OwnedSemaphorePermit>,
    /// The part of the request's age up to `accounted_age` in which it has waited for an overload to end.
    overload_duration: Duration,
    accounted_age: Duration,
    /// A late request's position in the queue of the retry window.
    pub(super) permit_request: Option<BoxFuture<'static, RetryPermit>>,
    /// Held from a late request's retry until its result, or until this time, when it counts as slow.
    pub(super) late_permit: Option<(RetryPermit, Instant)>,
}

impl RetryPolicy {
    /// Counts a retryable refusal, and returns whether the next node may be asked at once.
    pub(super) fn record_refusal(&mut self) -> bool {
        self.refusal_count += 1;
        self.refusal_count <= IMMEDIATE_RETRY_COUNT
    }

    /// S6: returns whether a late request may retry. Otherwise it has a `permit_request`.
    pub(super) fn acquire_permit(&mut self, client: &Client, now: Instant) -> bool {
        if self.late_permit.is_none() && self.permit_request.is_none() {
            let window = client.shared.pacing.lock().retry_window.clone();
            match window.try_acquire_permit() {
                Some(permit) => self.accept_permit(client, permit, now),
                None => self.permit_request = Some(window.acquire_permit().boxed()),
            }
        }
        self.late_permit.is_some()
    }

    pub(super) fn accept_permit(&mut self, client: &Client, permit: RetryPermit, now: Instant) {
        self.permit_request = None;
        self.late_permit = Some((permit, now + client.latency_target / SLOW_RETRY_DIVISOR));
    }

    /// Notes that the latest wait of a request of this `age` had another cause than an overload.
    pub(super) fn record_outage(&mut self, age: Duration) {
        self.accounted_age = age;
    }

    /// Notes that no wait of a request of this `age` has been for an overload.
    pub(super) fn reset_overload_wait(&mut self, age: Duration) {
        (self.overload_duration, self.accounted_age) = (Duration::ZERO, age);
    }

    pub(super) fn has_delayed(&self) -> bool {
        self.delay_count > 0
    }

    /// Schedules the next attempt for one backoff after `start`.
    pub(super) fn delay_retry(&mut self, client: &Client, start: Instant) {
        let backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << self.delay_count.min(8)));
        self.retry_at = Some(start + backoff.mul_f32(client.get_rng().random_range(0.5..1.0)));
        self.delay_count += 1;
    }

    /// Like [`Self::delay_retry`], after a refusal as `overloaded`. The request waits until it is
    /// late, so that it only uses capacity which the others leave.
    pub(super) fn delay_after_overload(
        &mut self,
        client: &Client,
        started: Instant,
        error: &Error,
    ) {
        let retry_after_ms = match error {
            Error::Refused(refusal) => refusal.retry_after_ms.unwrap_or(0),
            _ => 0,
        };
        // One node must not be able to keep a request from the other holders for long.
        let retry_after = Duration::from_millis(retry_after_ms.into()).min(MAX_BACKOFF);
        let start = (Instant::now() + retry_after).max(started + client.latency_target);
        self.delay_retry(client, start);
    }

    /// Returns whether a request of this `age` ends as `overloaded` instead of waiting.
    ///
    /// A bounded number of requests wait for an overload to end, for half of the timeout. So a
    /// burst loses none, and an open-loop caller's requests do not pile up. Once a single call has
    /// waited in vain, no other does while the overload lasts. The wait for an outage to end does not count.
    pub(super) fn is_overload_final(
        &mut self,
        client: &Client,
        age: Duration,
        is_single: bool,
    ) -> bool {
        // A longer wait since the previous result shows a pause of the client or of the node.
        let max_wait = MAX_BACKOFF + MAX_QUEUE_DURATION * if is_single { 1 } else { 2 };
        let wait = age.saturating_sub(std::mem::replace(&mut self.accounted_age, age));
        self.overload_duration += wait.min(max_wait);
        let (now, has_expired) = (Instant::now(), self.overload_duration >= client.timeout / 2);
        let mut pacing = client.shared.pacing.lock();
        if is_single && (has_expired || pacing.is_shedding(now, client.timeout)) {
            pacing.record_shed_call(now, client.timeout);
            return true;
        }
        if self.waiting_permit.is_none() {
            self.waiting_permit = pacing.acquire_waiting_permit();
        }
        self.waiting_permit.is_none() || has_expired
    }
}

impl Client {
    /// Returns the deadline of an attempt for a single signing call that began at `started`.
    ///
    /// In a sustained overload, a node would keep an excess call in its queue for 1 s, and then refuse
    /// it. A late call gets the whole timeout, because it has failed for another reason.
    pub(crate) fn compute_attempt_deadline(&self, started: Instant, now: Instant) -> Instant {
        let pacing = self.shared.pacing.lock();
        if now - started >= self.latency_target || !pacing.is_shedding(now, self.timeout) {
            return started + self.timeout;
        }
        started + self.timeout.min(self.latency_target + 2 * pacing.get_attempt_duration())
    }
}
