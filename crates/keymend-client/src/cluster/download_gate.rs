//! Lets one large download of the cluster state finish before others start.
//!
//! Parallel downloads share the client's link, and after the first the others need no body.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::RwLock;
use tokio::time::{Instant, sleep, timeout};

use crate::endpoint::Endpoint;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct DownloadGate {
    /// The download that the others wait for has the write lock.
    leader: RwLock<()>,
    /// Whether a second node has sent a large state too. One faulty node thus delays no request.
    is_contended: AtomicBool,
    max_wait: Duration,
}

impl DownloadGate {
    pub(super) fn new(max_wait: Duration) -> Self {
        Self { leader: RwLock::default(), is_contended: AtomicBool::new(false), max_wait }
    }

    /// Runs `download`, which reads from `endpoint`. A duplicate is cancelled, and repeated after the leader.
    pub(super) async fn run_download<F: Future>(
        &self,
        endpoint: &Endpoint,
        download: impl Fn() -> F,
    ) -> F::Output {
        if !self.is_contended.load(Ordering::Relaxed) {
            tokio::select! {
                biased;
                output = download() => return output,
                () = self.detect_duplicate(endpoint) => self.is_contended.store(true, Ordering::Relaxed),
            }
        }
        drop(self.leader.read().await);
        self.is_contended.store(false, Ordering::Relaxed);
        download().await
    }

    /// Once `endpoint` sends a large response, returns if there is a leader, and otherwise leads.
    async fn detect_duplicate(&self, endpoint: &Endpoint) {
        let started_at = Instant::now();
        while !endpoint.has_received_since(started_at) {
            sleep(CHECK_INTERVAL).await;
        }
        let Ok(guard) = self.leader.try_write() else { return };
        let _ = timeout(self.max_wait, endpoint.wait_for_stall()).await;
        drop(guard);
        std::future::pending().await
    }
}
