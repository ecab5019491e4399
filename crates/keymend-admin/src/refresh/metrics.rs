//! The Prometheus metrics of a [`RefreshSchedule`](super::RefreshSchedule).

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use keymend_http::{Monitor, Request, Response, serve_connections};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::net::TcpListener;

use super::PassReport;
use crate::get_unix_time_ms;

type SecondsGauge = Gauge<f64, AtomicU64>;

/// What a schedule knows about the age of the shares.
pub struct ScheduleMetrics {
    monitor: Monitor,
    /// No key was dealt before this Unix time. It is 0 while the age of any key is unknown.
    oldest_dealing_ms: Mutex<u64>,
    oldest_age: SecondsGauge,
    refreshed_count: Counter,
    failed_count: Counter,
    failed_listing_count: Counter,
}

impl ScheduleMetrics {
    pub(super) fn new(max_age: Duration) -> Self {
        let mut monitor = Monitor::new("keymend_refresh");
        let registry = monitor.get_registry_mut();
        let [oldest_age, age_limit] = [(); 2].map(|()| SecondsGauge::default());
        age_limit.set(max_age.as_secs_f64());
        registry.register("max_age_seconds", "The value of --max-age", age_limit);
        let help = "Bounds the age of every key's shares; infinite while one is unknown";
        registry.register("oldest_share_age_seconds", help, oldest_age.clone());
        let [refreshed_count, failed_count, failed_listing_count] = [
            ("refreshed_keys", "Keys that got new shares"),
            ("failed_keys", "Due keys that a pass left with their shares"),
            ("failed_listings", "Passes that may not have seen every key"),
        ]
        .map(|(name, help)| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        });
        let oldest_dealing_ms = Mutex::new(0);
        Self {
            monitor,
            oldest_dealing_ms,
            oldest_age,
            refreshed_count,
            failed_count,
            failed_listing_count,
        }
    }

    /// Returns a bound on the age of every key's shares, unless one is unknown. It grows between
    /// passes, so it also exceeds the maximum if they hang or fail.
    pub fn get_oldest_age(&self) -> Option<Duration> {
        let time_ms = Some(*self.oldest_dealing_ms.lock()).filter(|time_ms| *time_ms > 0)?;
        Some(Duration::from_millis(get_unix_time_ms().saturating_sub(time_ms)))
    }

    /// Serves `/metrics` and `/livez` until the future is dropped.
    pub async fn serve_requests(self: Arc<Self>, listener: TcpListener) -> Infallible {
        serve_connections(listener, self, Self::answer_request).await
    }

    async fn answer_request(self: Arc<Self>, request: Request) -> Response {
        self.oldest_age.set(self.get_oldest_age().map_or(f64::INFINITY, |age| age.as_secs_f64()));
        self.monitor.answer_request(&request).unwrap_or_else(|| {
            let mut response = Response::default();
            *response.status_mut() = http::StatusCode::NOT_FOUND;
            response
        })
    }

    pub(super) fn record_batch(&self, refreshed_count: usize, failed_count: usize) {
        self.refreshed_count.inc_by(refreshed_count as u64);
        self.failed_count.inc_by(failed_count as u64);
    }

    pub(super) fn record_pass(&self, report: &PassReport) {
        let mut time_ms = self.oldest_dealing_ms.lock();
        if report.listing_error.is_some() {
            self.failed_listing_count.inc();
            *time_ms = report.oldest_dealing_ms.min(*time_ms);
        } else {
            *time_ms = report.oldest_dealing_ms;
        }
    }
}
