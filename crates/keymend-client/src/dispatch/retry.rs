//! When a request is repeated after a failure, and when an overload ends it (S6).

use std::time::Duration;

use keymend_types::api::ErrorCode;
use rand::RngExt;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::{Client, Error};

/// Retryable refusals that move on to the next node without a delay.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// The retries of one request.
#[derive(Default)]
pub(super) struct RetryPolicy {
    pub(super) retry_at: Option<Instant>,
    refusal_count: u32,
    delay_count: u32,
    waiting_permit: Option<OwnedSemaphorePermit>,
    /// Held from a late request's retry until its result or its first check.
    pub(super) late_permit: Option<OwnedSemaphorePermit>,
}

impl RetryPolicy {
    /// Counts a retryable refusal, and returns whether the next node may be asked at once.
    pub(super) fn record_refusal(&mut self) -> bool {
        self.refusal_count += 1;
        self.refusal_count <= IMMEDIATE_RETRY_COUNT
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

    /// Returns whether a request of this `age` ends with `error` instead of waiting.
    ///
    /// A bounded number of requests wait for an overload to end, for half of the timeout. So a
    /// burst loses none, and an open-loop caller's requests do not pile up. Once a single call has
    /// waited in vain, no other does while the overload lasts.
    pub(super) fn is_error_final(
        &mut self,
        client: &Client,
        age: Duration,
        is_single: bool,
        error: &Error,
    ) -> bool {
        if error.get_code() != Some(ErrorCode::Overloaded) {
            return false;
        }
        let (now, has_expired) = (Instant::now(), age >= client.timeout / 2);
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
