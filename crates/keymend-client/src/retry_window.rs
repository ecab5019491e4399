//! How many late calls retry at once (P4, S6).
//!
//! After an outage, the calls of several seconds wait. They should use all the capacity that timely
//! calls leave, and no more. So the window grows while their attempts are fast, and shrinks otherwise.
//! `journal/cluster-restart.md` has the measurements.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The size without a backlog. The calls for keys without a quorum must leave room for others.
pub(crate) const MIN_WINDOW_SIZE: usize = 64;
/// This many fast attempts add a permit, and a slow one removes one. So a fifth of them are slow.
const SUCCESSES_PER_PERMIT: usize = 4;

/// Grants its permits in the order of the requests for them.
pub(crate) struct RetryWindow {
    permits: Arc<Semaphore>,
    /// The permits beyond [`MIN_WINDOW_SIZE`], times [`SUCCESSES_PER_PERMIT`].
    credit: Mutex<usize>,
}

/// Lets one late call start an attempt. Dropping it leaves the size of a full window unchanged.
pub(crate) struct RetryPermit {
    window: Arc<RetryWindow>,
    permit: Option<OwnedSemaphorePermit>,
}

impl RetryWindow {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { permits: Semaphore::new(MIN_WINDOW_SIZE).into(), credit: Mutex::new(0) })
    }

    /// Returns `None` if the window is full.
    pub(crate) fn try_acquire_permit(self: &Arc<Self>) -> Option<RetryPermit> {
        let permit = self.permits.clone().try_acquire_owned().ok()?;
        Some(RetryPermit { window: self.clone(), permit: Some(permit) })
    }

    pub(crate) async fn acquire_permit(self: Arc<Self>) -> RetryPermit {
        let permit = self.permits.clone().acquire_owned().await;
        RetryPermit { window: self, permit: Some(permit.expect("the semaphore is never closed")) }
    }

    fn is_full(&self) -> bool {
        self.permits.available_permits() == 0
    }
}

impl RetryPermit {
    /// Ends an attempt that has succeeded in time.
    pub(crate) fn record_success(self) {
        if self.window.is_full() {
            let mut credit = self.window.credit.lock();
            *credit += 1;
            self.window.permits.add_permits(credit.is_multiple_of(SUCCESSES_PER_PERMIT).into());
        }
    }

    /// Ends the permit of an attempt that is slow, or was refused as `overloaded`.
    pub(crate) fn record_congestion(mut self) {
        self.shrink_window();
    }

    fn shrink_window(&mut self) {
        let mut credit = self.window.credit.lock();
        if let Some(permit) = self.permit.take_if(|_| *credit >= SUCCESSES_PER_PERMIT) {
            *credit -= SUCCESSES_PER_PERMIT;
            permit.forget();
        }
    }
}

impl Drop for RetryPermit {
    fn drop(&mut self) {
        // Unused permits would let the next backlog start with a burst.
        if !self.window.is_full() {
            self.shrink_window();
        }
    }
}
