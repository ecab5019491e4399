//! The phase before a shutdown, in which a node still serves but tells its callers to leave.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::NodeHandle;

/// No load balancer relies on an older check.
const MAX_CHECK_AGE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Drain {
    has_started: AtomicBool,
    /// When `/readyz` last succeeded.
    reported_ready_at: Mutex<Option<Instant>>,
}

impl Drain {
    pub(super) fn has_started(&self) -> bool {
        self.has_started.load(Relaxed)
    }

    pub(super) fn record_readiness(&self) {
        *self.reported_ready_at.lock() = Some(Instant::now());
    }

    /// Fails `/readyz`, and waits for `delay` if a load balancer may regard the node as ready.
    pub async fn wait_for_load_balancers(&self, node: &NodeHandle, delay: Duration) {
        node.announce_stop();
        self.has_started.store(true, Relaxed);
        if self.reported_ready_at.lock().is_some_and(|time| time.elapsed() < MAX_CHECK_AGE) {
            tracing::info!(?delay, "node draining; a second signal stops it at once");
            sleep(delay).await;
        }
    }
}
