//! Refreshes many keys at a limited rate, while it lists them. Only the failed keys stay in memory,
//! and a tag of each key in a resumed run.

mod metrics;
mod progress;
mod schedule;

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use keymend_client::{Client, KeyScan};
use keymend_types::cluster::ClusterState;
use keymend_types::encoding::{encode_value, hash_parts};
use keymend_types::{KeyId, Namespace, NodeId};
use tokio::time::{Instant, sleep_until};

pub use self::metrics::ScheduleMetrics;
pub use self::progress::ProgressFile;
pub use self::schedule::{PassReport, RefreshSchedule, ScheduleOptions};
use crate::cluster_status::{ClusterStatus, get_live_node};
use crate::key_listing::{KeyListing, get_tag};
use crate::{Error, Result, get_unix_time_ms};

/// The longest time that one request's keys take at the job's rate.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BATCH_SIZE: usize = 256;
/// The requests in flight.
const CONCURRENCY: usize = 8;

type KeyResult = (KeyId, keymend_client::Result<()>);

/// The keys of a job.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// `None` selects all namespaces.
    pub namespace: Option<Namespace>,
    /// Unless it is empty, only the keys that one of these nodes holds in an active layout.
    pub held_by: BTreeSet<NodeId>,
}

/// What a job reports while it runs.
#[derive(Clone, Copy, Debug)]
pub enum RefreshEvent {
    /// A batch has ended.
    Refreshed {
        /// Its keys that have succeeded.
        key_count: usize,
    },
    /// The progress file has keys of another selection, or from before a replacement. They do not count.
    OtherRunFound,
}

/// The result of a job. It is complete if it has neither failures nor a `listing_error`.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct RefreshReport {
    /// The keys that this run has refreshed.
    pub refreshed_count: usize,
    /// The keys that earlier runs have refreshed.
    pub skipped_count: usize,
    /// The keys that keep their shares.
    pub failures: Failures,
    /// Why the job may not have seen every selected key.
    pub listing_error: Option<keymend_client::Error>,
}

/// The keys whose refresh has failed.
#[derive(Debug, Default)]
pub struct Failures {
    /// In the order of their attempts.
    pub key_ids: Vec<KeyId>,
    /// The first of them, with its cause.
    pub first_error: Option<(KeyId, keymend_client::Error)>,
}

/// One run of a refresh.
pub struct RefreshJob<'a> {
    client: Client,
    keys_per_second: f64,
    handle_event: &'a (dyn Fn(RefreshEvent) + Sync),
    file: Option<ProgressFile>,
    report: RefreshReport,
    /// The keys that were not attempted, because a holder could not take part.
    deferred_ids: Vec<KeyId>,
}

struct Batch {
    key_ids: Vec<KeyId>,
    /// The position of the listing after these keys, if they end a page.
    cursor: Option<Vec<u8>>,
}

impl<'a> RefreshJob<'a> {
    /// Prepares a run. `keys_per_second` must be positive.
    pub fn new(
        client: Client,
        keys_per_second: f64,
        handle_event: &'a (dyn Fn(RefreshEvent) + Sync),
    ) -> Self {
        let (report, deferred_ids) = Default::default();
        Self { client, keys_per_second, handle_event, file: None, report, deferred_ids }
    }

    /// Refreshes `key_ids`.
    pub async fn refresh_keys(mut self, key_ids: Vec<KeyId>) -> Result<RefreshReport> {
        // A single request may as well wait for a holder that is restarting.
        let can_defer = key_ids.len() > self.get_batch_size();
        let batches = split_keys(key_ids, self.get_batch_size(), None);
        self.run_batches(stream::iter(batches), can_defer).await?;
        self.retry_deferred_keys().await?;
        Ok(self.report)
    }

    /// Refreshes the keys of `selection` that `file` lacks. It removes `file` if the job is complete.
    pub async fn refresh_selection(
        mut self,
        selection: &Selection,
        mut file: ProgressFile,
    ) -> Result<RefreshReport> {
        // Placement must be computed from the current layouts, even if the cluster file is old.
        ClusterStatus::fetch_status(&self.client).await;
        let state = self.client.get_cluster_state();
        for node_id in &selection.held_by {
            get_live_node(&state, *node_id)?;
        }
        let mut progress =
            file.start_run(&selection.compute_run_id(&state)).map_err(Error::ProgressFile)?;
        if progress.has_other_run {
            (self.handle_event)(RefreshEvent::OtherRunFound);
        }
        self.file = Some(file);
        self.report.skipped_count = progress.refreshed_tags.len();
        progress.failed_ids.retain(|key_id| !state.is_key_destroyed(key_id, get_unix_time_ms()));
        let mut handled_tags = progress.refreshed_tags;
        handled_tags.extend(progress.failed_ids.iter().map(get_tag));
        let is_resumed = !progress.cursor.is_empty();
        let is_pending = |key_id: &KeyId| {
            selection.contains_key(&state, key_id)
                && match is_resumed {
                    true => handled_tags.insert(get_tag(key_id)),
                    false => !handled_tags.contains(&get_tag(key_id)),
                }
        };
        // A key that was created after the interruption can precede the cursor.
        let mut scans =
            vec![(self.client.resume_scan(selection.namespace, &progress.cursor)?, true)];
        if is_resumed {
            scans.push((self.client.scan_keys(selection.namespace)?, false));
        }
        let listing_error = self.refresh_scans(scans, is_pending).await?;
        self.deferred_ids.extend(progress.failed_ids);
        self.retry_deferred_keys().await?;
        let Self { mut report, file, .. } = self;
        report.listing_error = listing_error;
        let is_complete = report.listing_error.is_none() && report.failures.key_ids.is_empty();
        let removal = file.filter(|_| is_complete).map_or(Ok(()), ProgressFile::remove_file);
        removal.map(|()| report).map_err(Error::ProgressFile)
    }

    /// Refreshes the pending keys of each scan, and records its cursors if its flag is true. Returns
    /// the first error of a listing.
    async fn refresh_scans(
        &mut self,
        scans: Vec<(KeyScan, bool)>,
        mut is_pending: impl FnMut(&KeyId) -> bool,
    ) -> Result<Option<keymend_client::Error>> {
        let (batch_size, mut listing_error) = (self.get_batch_size(), None);
        for (scan, records_cursors) in scans {
            let start = (KeyListing::new(scan), &mut listing_error, &mut is_pending);
            let pages = stream::unfold(start, async |(mut listing, error, is_pending)| {
                let keys = listing.fetch_resolved_page().await;
                let keys = keys.map_err(|cause| _ = error.get_or_insert(cause)).ok()??;
                let key_ids = keys.iter().map(|key| key.record.key_id).filter(&mut *is_pending);
                let cursor = listing.scan.get_cursor().filter(|_| records_cursors).map(Vec::from);
                let batches = split_keys(key_ids.collect(), batch_size, cursor);
                Some((stream::iter(batches), (listing, error, is_pending)))
            });
            self.run_batches(pages.flatten(), true).await?;
        }
        Ok(listing_error)
    }

    fn get_batch_size(&self) -> usize {
        compute_batch_size(self.keys_per_second)
    }

    /// Gives each deferred key its attempt, unless a holder still cannot take part.
    async fn retry_deferred_keys(&mut self) -> Result<()> {
        let mut key_ids = Vec::new();
        for chunk in std::mem::take(&mut self.deferred_ids).chunks(MAX_BATCH_SIZE) {
            for (key_id, result) in check_holders(&self.client, chunk).await {
                match result {
                    Ok(()) => key_ids.push(key_id),
                    Err(error) => self.report.failures.insert_key(key_id, error),
                }
            }
        }
        let batches = split_keys(key_ids, self.get_batch_size(), None);
        self.run_batches(stream::iter(batches), false).await
    }

    /// Records the results in the order of `batches`, so that a cursor follows all earlier keys.
    async fn run_batches(
        &mut self,
        batches: impl Stream<Item = Batch>,
        can_defer: bool,
    ) -> Result<()> {
        let paced = pace_batches(batches, self.keys_per_second, |batch| batch.key_ids.len());
        let client = self.client.clone();
        let start_batch = |Batch { key_ids, cursor }| {
            let task = tokio::spawn(refresh_batch(client.clone(), key_ids, can_defer));
            async move { (task.await.expect("a refresh does not panic"), cursor) }
        };
        let mut outputs = pin!(paced.map(start_batch).buffered(CONCURRENCY));
        while let Some(((results, deferred_ids), cursor)) = outputs.next().await {
            if let Some(file) = &mut self.file {
                let lines = results.iter().map(|(key_id, result)| (*key_id, result.is_ok()));
                let lines = lines.chain(deferred_ids.iter().map(|key_id| (*key_id, false)));
                file.append_batch(lines, cursor.as_deref()).map_err(Error::ProgressFile)?;
            }
            self.deferred_ids.extend(deferred_ids);
            let key_count = results.iter().filter(|(_, result)| result.is_ok()).count();
            self.report.refreshed_count += key_count;
            (self.handle_event)(RefreshEvent::Refreshed { key_count });
            for (key_id, result) in results {
                result.unwrap_or_else(|error| self.report.failures.insert_key(key_id, error));
            }
        }
        Ok(())
    }
}

impl Selection {
    /// Identifies the selection and the incarnations: a replacement follows the theft of a disk.
    fn compute_run_id(&self, state: &ClusterState) -> [u8; 16] {
        let incarnations: Vec<_> = (state.get_nodes().keys())
            .map(|node_id| Some(state.get_current_incarnation(*node_id)?.0.public_key.0))
            .collect();
        let selection = (self.held_by.is_empty(), &self.held_by, self.namespace);
        hash_parts(
            "keymend/5/refresh-run",
            &[&encode_value(&(state.get_cluster_id(), selection, incarnations))],
        )
    }

    fn contains_key(&self, state: &ClusterState, key_id: &KeyId) -> bool {
        let mut holders =
            state.get_active_layouts().flat_map(|layout| layout.select_holders(key_id.get_seed()));
        self.held_by.is_empty() || holders.any(|holder| self.held_by.contains(&holder))
    }
}

impl Failures {
    fn insert_key(&mut self, key_id: KeyId, error: keymend_client::Error) {
        self.key_ids.push(key_id);
        self.first_error.get_or_insert((key_id, error));
    }
}

fn compute_batch_size(keys_per_second: f64) -> usize {
    ((keys_per_second * BATCH_INTERVAL.as_secs_f64()) as usize).clamp(1, MAX_BATCH_SIZE)
}

/// Delays each batch by the time that its predecessor's keys take at `keys_per_second`. A late batch
/// causes no burst.
fn pace_batches<T>(
    batches: impl Stream<Item = T>,
    keys_per_second: f64,
    count_keys: fn(&T) -> usize,
) -> impl Stream<Item = T> {
    stream::unfold((Box::pin(batches), Instant::now()), move |(mut batches, due_at)| async move {
        let batch = batches.next().await?;
        let start_at = due_at.max(Instant::now());
        sleep_until(due_at).await;
        let duration = Duration::from_secs_f64(count_keys(&batch) as f64 / keys_per_second);
        Some((batch, (batches, start_at + duration)))
    })
}

/// Returns at least one batch. The last has `cursor`.
fn split_keys(key_ids: Vec<KeyId>, batch_size: usize, cursor: Option<Vec<u8>>) -> Vec<Batch> {
    let chunks =
        key_ids.chunks(batch_size).map(|chunk| Batch { key_ids: chunk.into(), cursor: None });
    let mut batches = Vec::from_iter(chunks);
    let key_ids = batches.pop().map(|batch| batch.key_ids).unwrap_or_default();
    batches.push(Batch { key_ids, cursor });
    batches
}

/// V4: a refresh needs all holders in the newest layout.
async fn check_holders(client: &Client, key_ids: &[KeyId]) -> Vec<KeyResult> {
    let placement = client.get_cluster_state().get_newest_layout().cloned();
    let checks = key_ids.iter().map(|&key_id| {
        let holders = placement.as_ref().map(|layout| layout.select_holders(key_id.get_seed()));
        async move {
            (key_id, client.check_dealing_holders(holders.as_ref().map_or(&[], |ids| ids)).await)
        }
    });
    join_all(Vec::from_iter(checks)).await
}

/// Returns the results of the attempted keys, and the deferred keys. One key that waits for its
/// timeout would hold up the whole batch.
async fn refresh_batch(
    client: Client,
    mut key_ids: Vec<KeyId>,
    can_defer: bool,
) -> (Vec<KeyResult>, Vec<KeyId>) {
    let mut deferred_ids = Vec::new();
    if can_defer {
        for (key_id, result) in check_holders(&client, &std::mem::take(&mut key_ids)).await {
            if result.is_ok() { &mut key_ids } else { &mut deferred_ids }.push(key_id);
        }
    }
    let results = client.refresh_keys(&key_ids).await.into_iter().map(|result| result.map(drop));
    (key_ids.into_iter().zip(results).collect(), deferred_ids)
}
