//! Keeps every key's shares below a maximum age. The age follows from the certified version
//! number (V7), so the schedule stores nothing, and can be killed at any time.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use keymend_client::{Client, Key, KeyScan};
use keymend_types::key::EffectiveStatus;
use keymend_types::{KeyId, Namespace};
use tokio::time::{Instant, sleep, sleep_until};

use super::metrics::ScheduleMetrics;
use super::{CONCURRENCY, compute_batch_size, pace_batches, refresh_batch};
use crate::cluster_status::ClusterStatus;
use crate::get_unix_time_ms;
use crate::key_listing::KeyListing;

/// 2020-01-01. A lower version number counts dealings, and is no time.
const MIN_DEALING_TIME_MS: u64 = 1_577_836_800_000;
/// V7: a version number can exceed the true time by this much.
const MAX_CLOCK_OFFSET_MS: u64 = 30_000;
/// A key is due at this part of its maximum age. The rest covers the pass, and holders that are down.
const DUE_FRACTION: f64 = 0.75;
/// The passes per maximum age, while no key fails.
const PASS_COUNT: u32 = 30;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// The listing runs at most this many times as fast as the refreshes.
const LISTING_RATE_FACTOR: f64 = 50.0;

/// Refreshes the keys whose shares are old, or of unknown age.
pub struct RefreshSchedule {
    client: Client,
    options: ScheduleOptions,
    metrics: Arc<ScheduleMetrics>,
}

/// The parameters of a [`RefreshSchedule`].
#[derive(Clone, Copy, Debug)]
pub struct ScheduleOptions {
    /// The age that no key's shares should reach.
    pub max_age: Duration,
    /// The most refreshes per second. It must be positive.
    pub keys_per_second: f64,
    /// `None` selects all namespaces.
    pub namespace: Option<Namespace>,
}

/// The result of one pass over the keys.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct PassReport {
    /// The keys that were due, and have new shares.
    pub refreshed_count: usize,
    /// The keys that were not due.
    pub skipped_count: usize,
    /// The keys that were due, and keep their shares.
    pub failed_count: usize,
    /// The first of them whose refresh was attempted, with its cause. The others had a holder that
    /// could not take part.
    pub first_error: Option<(KeyId, keymend_client::Error)>,
    /// Why the pass may not have seen every key.
    pub listing_error: Option<keymend_client::Error>,
    /// The earliest dealing time among the keys that the pass has seen. 0 stands for an unknown one.
    pub(super) oldest_dealing_ms: u64,
}

impl PassReport {
    /// Returns whether no key was left due.
    pub fn is_complete(&self) -> bool {
        self.failed_count == 0 && self.listing_error.is_none()
    }

    fn record_dealing_time(&mut self, time_ms: u64) {
        self.oldest_dealing_ms = self.oldest_dealing_ms.min(time_ms);
    }
}

impl RefreshSchedule {
    /// `client` needs the permissions `read` and `refresh`.
    pub fn new(client: Client, options: ScheduleOptions) -> Self {
        Self { client, options, metrics: ScheduleMetrics::new(options.max_age).into() }
    }

    /// Returns the metrics, which every pass updates.
    pub fn get_metrics(&self) -> Arc<ScheduleMetrics> {
        self.metrics.clone()
    }

    /// Runs passes until `handle_report` fails.
    pub async fn run_passes<E>(&self, handle_report: impl Fn(PassReport) -> Result<(), E>) -> E {
        let (interval, mut retry_delay) = (self.options.max_age / PASS_COUNT, MIN_RETRY_DELAY);
        loop {
            let report = self.run_pass().await;
            let delay = if report.is_complete() { interval } else { interval.min(retry_delay) };
            retry_delay = match report.is_complete() {
                true => MIN_RETRY_DELAY,
                false => MAX_RETRY_DELAY.min(2 * retry_delay),
            };
            if let Err(error) = handle_report(report) {
                return error;
            }
            sleep(delay).await;
        }
    }

    /// Lists all keys, and refreshes those that are due. It keeps only the keys in flight in memory.
    pub async fn run_pass(&self) -> PassReport {
        // A key that the listing misses, or that the pass refreshes, is dealt after this time.
        let oldest_dealing_ms = get_unix_time_ms();
        let mut report = PassReport { oldest_dealing_ms, ..PassReport::default() };
        // Placement must be computed from the current layouts.
        ClusterStatus::fetch_status(&self.client).await;
        match self.client.scan_keys(self.options.namespace) {
            Ok(scan) => self.refresh_due_keys(scan, &mut report).await,
            Err(error) => report.listing_error = Some(error),
        }
        self.metrics.record_pass(&report);
        report
    }

    async fn refresh_due_keys(&self, scan: KeyScan, report: &mut PassReport) {
        let rate = self.options.keys_per_second;
        let report = parking_lot::Mutex::new(report);
        let listing = KeyListing::new(scan);
        let pages = stream::unfold((listing, Instant::now()), async |(mut listing, start_at)| {
            sleep_until(start_at).await;
            let keys = match listing.fetch_resolved_page().await {
                Ok(keys) => keys?,
                Err(error) => {
                    // The keys of the later cells must not age while one cell is down.
                    let can_continue = error.is_retryable() && listing.unresolved_ids.is_empty();
                    report.lock().listing_error.get_or_insert(error);
                    listing.scan.skip_cell();
                    can_continue.then(Vec::new)?
                }
            };
            let duration = Duration::from_secs_f64(keys.len() as f64 / rate / LISTING_RATE_FACTOR);
            let due_keys = self.select_due_keys(&keys, &mut report.lock());
            let batches = due_keys.chunks(compute_batch_size(rate));
            let batches: Vec<BTreeMap<_, _>> =
                batches.map(|batch| batch.iter().copied().collect()).collect();
            Some((stream::iter(batches), (listing, Instant::now() + duration)))
        });
        let start_batch = |dealing_times: BTreeMap<KeyId, u64>| {
            let key_ids = dealing_times.keys().copied().collect();
            let task = tokio::spawn(refresh_batch(self.client.clone(), key_ids, true));
            async move { (task.await.expect("a refresh does not panic"), dealing_times) }
        };
        let batches = pace_batches(pages.flatten(), rate, BTreeMap::len);
        let mut outputs = pin!(batches.map(start_batch).buffered(CONCURRENCY));
        while let Some(((results, _), mut dealing_times)) = outputs.next().await {
            let (mut report, key_count) = (report.lock(), dealing_times.len());
            for (key_id, result) in results {
                match result {
                    Ok(()) => drop(dealing_times.remove(&key_id)),
                    Err(error) => drop(report.first_error.get_or_insert((key_id, error))),
                }
            }
            let failed_count = dealing_times.len();
            report.failed_count += failed_count;
            report.refreshed_count += key_count - failed_count;
            dealing_times.into_values().for_each(|time_ms| report.record_dealing_time(time_ms));
            self.metrics.record_batch(key_count - failed_count, failed_count);
        }
    }

    /// Returns the due keys with their dealing times, and adds the others to `report`.
    fn select_due_keys(&self, keys: &[Key], report: &mut PassReport) -> Vec<(KeyId, u64)> {
        let (now_ms, mut due_keys) = (get_unix_time_ms(), Vec::new());
        let due_age_ms = self.options.max_age.mul_f64(DUE_FRACTION).as_millis() as u64;
        for key in keys.iter().filter(|key| key.status != EffectiveStatus::Destroyed) {
            match find_dealing_time(key.record.number, now_ms) {
                Some(time_ms) if now_ms.saturating_sub(time_ms) < due_age_ms => {
                    report.skipped_count += 1;
                    report.record_dealing_time(time_ms);
                }
                time_ms => due_keys.push((key.record.key_id, time_ms.unwrap_or(0))),
            }
        }
        due_keys
    }
}

/// Returns the Unix time at which the version with `number` was dealt. It is unknown for a creation,
/// for a dealing of a release before 0.2.0-alpha.4, and after wrong clocks have dated a version ahead.
fn find_dealing_time(number: u64, now_ms: u64) -> Option<u64> {
    (MIN_DEALING_TIME_MS..=now_ms + MAX_CLOCK_OFFSET_MS).contains(&number).then_some(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_number_is_a_time_only_between_2020_and_the_present() {
        let now_ms = 1_800_000_000_000;
        for number in [1, 2, 1_000_000, now_ms + 30_001, u64::MAX] {
            assert_eq!(find_dealing_time(number, now_ms), None, "{number}");
        }
        for number in [1_700_000_000_000, now_ms, now_ms + 30_000] {
            assert_eq!(find_dealing_time(number, now_ms), Some(number));
        }
    }
}
