//! Bulk key creation.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_types::Namespace;
use keymend_types::api::{ErrorCode, WaitReason};
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::creation::MAX_ANSWER_AGE;
use crate::task::unwrap_output;
use crate::{Client, Error, Key};

/// The keys in one call of `create_keys_with_ids`, which splits them among their holders.
const BATCH_SIZE: usize = 512;
/// The lowest size limit after the first batch, which has half as many keys.
const MIN_BATCH_SIZE: usize = 32;
/// The consecutive batches that go to one cell.
const BATCHES_PER_CELL: usize = 16;
const CONCURRENCY_PER_NODE: usize = 256;
const MAX_CONCURRENCY: usize = 16_384;
/// How often a key is requested with a new request ID.
const MAX_REQUEST_ID_COUNT: usize = 4;
/// How long a request ID is retried before its key is abandoned.
const RETRY_PERIOD: Duration = Duration::from_secs(20);
/// The same while its holders themselves report that they cannot create the key.
const FAULT_RETRY_PERIOD: Duration = Duration::from_secs(2);
/// A batch fails once it has created no key for this many timeouts. With the default timeout, that
/// leaves time for new request IDs after [`RETRY_PERIOD`].
const MAX_TIMEOUT_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What the coordinator of a dealing waits for, from its queue to its settlement.
const DEALING_WAITS: [WaitReason; 4] = [
    WaitReason::DealingSlot,
    WaitReason::PrepareVotes,
    WaitReason::StoreAcknowledgements,
    WaitReason::ConfirmVotes,
];

/// A slower batch shows a queue. Longer queues add no throughput, and make nodes look unreachable.
const TARGET_BATCH_DURATION: Duration = Duration::from_millis(1500);
/// The most by which one round of batches multiplies the window.
const MAX_GROWTH_FACTOR: f64 = 8.0;
/// The same for a round of slow batches. One stall of a holder makes every batch in flight slow.
const REDUCTION_FACTOR: f64 = 0.5;

/// The number of batches in flight. It follows their duration, so it finds the cluster's capacity.
struct Window {
    size: f64,
    max_batch_count: usize,
    /// Shows how much of a duration is distance instead of queueing.
    min_duration: Duration,
}

impl Window {
    fn new(max_batch_count: usize) -> Self {
        Self { size: 1.0, max_batch_count, min_duration: Duration::MAX }
    }

    fn get_batch_count(&self) -> usize {
        self.size as usize
    }

    fn record_duration(&mut self, duration: Duration) {
        self.min_duration = self.min_duration.min(duration);
        let factor = match duration > TARGET_BATCH_DURATION.max(self.min_duration * 3 / 2) {
            true => REDUCTION_FACTOR,
            false => TARGET_BATCH_DURATION.div_duration_f64(duration).clamp(2.0, MAX_GROWTH_FACTOR),
        };
        self.size = (self.size + factor - 1.0).clamp(1.0, self.max_batch_count as f64);
    }
}

/// The most keys in one batch: those that take half of the timeout, plus twice the latency.
///
/// The dealings of a batch share the holders' CPU time. If it exceeds the timeout, none may finish.
struct SizeLimit {
    key_count: usize,
    /// Shows how much of a duration is latency, which a smaller batch has too.
    min_duration: Duration,
}

impl SizeLimit {
    fn new() -> Self {
        Self { key_count: MIN_BATCH_SIZE / 2, min_duration: Duration::MAX }
    }

    fn record_duration(&mut self, key_count: usize, duration: Duration, timeout: Duration) {
        self.min_duration = self.min_duration.min(duration);
        // If `min_duration` is CPU time instead, this adds at most twice the keys of that batch.
        let factor = (timeout / 2 + 2 * self.min_duration).div_duration_f64(duration);
        // The small remainder of a batch can be fast without showing that more keys would fit.
        let min_key_count = if factor >= 1.0 { self.key_count } else { 0 };
        self.key_count =
            ((key_count as f64 * factor) as usize).max(min_key_count).max(MIN_BATCH_SIZE);
    }
}

/// Decides how long a request ID is retried.
#[derive(Default)]
struct RetryTimer {
    /// The end of the first call, which alone can take longer than the retry period.
    failed_at: Option<Instant>,
    /// Since when every call has ended with a reported fault.
    fault_reported_at: Option<Instant>,
}

impl RetryTimer {
    /// Records that a call ended with `error` at `now`, and returns whether another should follow.
    fn record_failure(&mut self, error: &Error, now: Instant) -> bool {
        let is_fault = matches!(error, Error::CannotDeal(_) | Error::LinkDown(..));
        self.fault_reported_at = is_fault.then(|| self.fault_reported_at.unwrap_or(now));
        error.is_retryable()
            && now - *self.failed_at.get_or_insert(now) < RETRY_PERIOD
            && self.fault_reported_at.is_none_or(|start| now - start < FAULT_RETRY_PERIOD)
    }
}

impl Client {
    /// Returns a `concurrency` for [`Self::create_keys_in_bulk`] that keeps the cluster busy.
    pub fn get_creation_concurrency(&self) -> usize {
        (self.get_cluster_state().get_nodes().len() * CONCURRENCY_PER_NODE).min(MAX_CONCURRENCY)
    }

    /// Waits until no node that answers has an open creation, refresh or move, but at most for the timeout.
    ///
    /// Nodes finish the creations that an interrupted caller has started. A listing lacks those keys
    /// until then. After the timeout, the open dealings are presumably those of other callers.
    pub async fn wait_for_dealings(&self) {
        let is_dealing = &AtomicBool::new(false);
        let check_node = |node_id| async move {
            if self.shared.cluster.get_endpoint(node_id)?.confirm_reachable(MAX_ANSWER_AGE).await {
                let waits = self.get_node_status(node_id).await?.waits;
                let has_wait = waits.iter().any(|wait| DEALING_WAITS.contains(&wait.reason));
                is_dealing.fetch_or(has_wait, Relaxed);
            }
            Ok(())
        };
        // A request can be between two stages that a status shows, so one idle round proves nothing.
        let wait_until_idle = async {
            let mut idle_count = 0;
            while idle_count < 2 {
                tokio::time::sleep(RETRY_DELAY).await;
                self.call_every_node(check_node).await;
                idle_count = if is_dealing.swap(false, Relaxed) { 0 } else { idle_count + 1 };
            }
        };
        let _ = tokio::time::timeout(self.timeout, wait_until_idle).await;
    }

    /// Creates `counts` keys, at most about `concurrency` at once, and passes each to `handle_key`.
    ///
    /// Unlike [`Self::create_keys`], this adapts to the cluster's capacity, keeps no key in memory, and
    /// retries a request ID for 20 s. A batch fails after 4 timeouts without a new key. The call then
    /// finishes the batches in flight and returns that error. An error of `handle_key` ends it at once.
    ///
    /// Batches run as tasks, so that the verification of certificates uses all threads of the runtime.
    pub async fn create_keys_in_bulk<E: From<Error>>(
        &self,
        namespace: Namespace,
        counts: &[(Scheme, usize)],
        concurrency: usize,
        mut handle_key: impl FnMut(Key) -> Result<(), E>,
    ) -> Result<(), E> {
        let batch_size = concurrency.div_ceil(4).clamp(1, BATCH_SIZE);
        let state = self.get_cluster_state();
        let cells =
            state.get_newest_layout().into_iter().flat_map(|layout| &layout.get_layout().cells);
        let mut cells: Vec<_> = cells.map(|cell| (cell.cell_id, cell.get_weight())).collect();
        // Concurrent clients work on different cells.
        cells.shuffle(&mut self.get_rng());
        let mut batches = VecDeque::new();
        for (scheme, count) in counts {
            let parts = plan_batches(*count, batch_size, &cells);
            batches.extend(parts.into_iter().map(|(count, cell_id)| (*scheme, count, cell_id)));
        }
        let (mut tasks, mut first_error, mut size_limit) = (JoinSet::new(), None, SizeLimit::new());
        let mut window = Window::new(concurrency.max(1).div_ceil(batch_size));
        loop {
            // After an error, the batches in flight still finish, so that their keys are reported.
            while first_error.is_none()
                && tasks.len() < window.get_batch_count()
                && let Some((scheme, count, cell_id)) =
                    take_batch(&mut batches, size_limit.key_count.min(batch_size))
            {
                let (batch, start) =
                    (create_batch(self.clone(), namespace, scheme, count, cell_id), Instant::now());
                tasks.spawn(async move { (batch.await, start.elapsed(), count) });
            }
            let Some(result) = tasks.join_next().await else {
                return first_error.map_or(Ok(()), |error| Err(E::from(error)));
            };
            let ((keys, error), duration, count) = unwrap_output(result).await;
            // The window counts whole batches. The size limit takes over below one of them.
            if size_limit.key_count >= batch_size && count > batch_size / 2 {
                window.record_duration(duration);
            }
            if window.get_batch_count() == 1 {
                size_limit.record_duration(count, duration, self.timeout);
            }
            keys.into_iter().try_for_each(&mut handle_key)?;
            first_error = first_error.or(error);
        }
    }
}

/// Removes at most `max_count` keys of one scheme and one cell from the front of `batches`.
fn take_batch(
    batches: &mut VecDeque<(Scheme, usize, Option<u32>)>,
    max_count: usize,
) -> Option<(Scheme, usize, Option<u32>)> {
    let (scheme, mut count, cell_id) = batches.pop_front()?;
    while count < max_count
        && let Some(next) = batches.pop_front_if(|next| (next.0, next.2) == (scheme, cell_id))
    {
        count += next.1;
    }
    if count > max_count {
        batches.push_front((scheme, count - max_count, cell_id));
    }
    Some((scheme, count.min(max_count), cell_id))
}

/// Splits `count` keys into batches, each with its size and its cell.
///
/// Consecutive batches go to one cell, where they share frames and fsyncs. `cells` has the ID and the
/// weight of each, to which its keys are proportional. Fewer keys than fill a batch per cell are
/// placed freely.
fn plan_batches(
    count: usize,
    batch_size: usize,
    cells: &[(u32, u32)],
) -> Vec<(usize, Option<u32>)> {
    let split_count = |count: usize, cell_id| {
        (0..count).step_by(batch_size).map(move |start| (batch_size.min(count - start), cell_id))
    };
    let total_weight: u128 = cells.iter().map(|(_, weight)| u128::from(*weight)).sum();
    let placed_count = if count >= batch_size * cells.len() { count } else { 0 };
    // Every cell takes part in each round, so an interrupted run has kept the proportions too.
    let round_size = (batch_size * BATCHES_PER_CELL * cells.len()).max(1);
    let mut batches = Vec::new();
    for start in (0..placed_count).step_by(round_size) {
        let end = placed_count.min(start + round_size);
        for (cell_id, weight) in cells {
            let [before, after] =
                [start, end].map(|count| count as u128 * u128::from(*weight) / total_weight);
            batches.extend(split_count((after - before) as usize, Some(*cell_id)));
        }
    }
    let planned_count: usize = batches.iter().map(|(count, _)| count).sum();
    batches.extend(split_count(count - planned_count, None));
    batches
}

/// Returns the created keys and, if there are fewer than `count`, the last error.
///
/// An abandoned creation usually still settles, and bulk creation loads the holders until they look
/// silent. So this retries the same request IDs before it takes new ones.
async fn create_batch(
    client: Client,
    namespace: Namespace,
    scheme: Scheme,
    count: usize,
    mut cell_id: Option<u32>,
) -> (Vec<Key>, Option<Error>) {
    let (mut keys, mut last_error) = (Vec::with_capacity(count), None);
    let (client, mut progressed_at) = (client.pin_layout(), Instant::now());
    // A call with less time than the timeout could leave keys that it does not return.
    let has_time =
        |progressed_at: Instant| progressed_at.elapsed() < client.timeout * (MAX_TIMEOUT_COUNT - 1);
    for _ in 0..MAX_REQUEST_ID_COUNT {
        let mut request_ids = match client.choose_request_ids(count - keys.len(), cell_id).await {
            Ok(request_ids) => request_ids,
            // That cell cannot hold a key at present, but others may.
            Err(error) if cell_id.take().is_some() => {
                last_error = Some(error);
                continue;
            }
            Err(error) => return (keys, Some(error)),
        };
        let (mut timers, mut is_refused) = (HashMap::<_, RetryTimer>::new(), false);
        loop {
            if last_error.is_some() && !has_time(progressed_at) {
                return (keys, last_error);
            }
            let results = client.create_keys_with_ids(namespace, scheme, &request_ids).await;
            let now = Instant::now();
            for (request_id, result) in std::mem::take(&mut request_ids).into_iter().zip(results) {
                match result {
                    Ok(key) => {
                        keys.push(key);
                        progressed_at = now;
                    }
                    Err(error) => {
                        let is_retried =
                            timers.entry(request_id).or_default().record_failure(&error, now);
                        request_ids.extend(is_retried.then_some(request_id));
                        is_refused |= !error.is_retryable()
                            && error.get_code() != Some(ErrorCode::CreationConflict);
                        last_error = Some(error);
                    }
                }
            }
            if request_ids.is_empty() {
                break;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        if keys.len() == count {
            return (keys, None);
        }
        if is_refused || !has_time(progressed_at) {
            break;
        }
    }
    (keys, last_error)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    #[test]
    fn window_settles_where_batches_start_to_queue() {
        // Each batch in flight adds 100 ms to the fixed delay.
        for (delay_ms, expected) in [(0, 15..=16), (2000, 11..=12)] {
            let mut window = Window::new(32);
            for _ in 0..100 {
                window.record_duration(Duration::from_millis(
                    delay_ms + 100 * window.get_batch_count() as u64,
                ));
            }
            assert!(expected.contains(&window.get_batch_count()), "{}", window.get_batch_count());
        }
    }

    #[test]
    fn window_opens_within_two_rounds_and_one_stall_only_halves_it() {
        let mut window = Window::new(24);
        let batch_counts = [250, 375, 2000, 700].map(|duration_ms| {
            for _ in 0..window.get_batch_count() {
                window.record_duration(Duration::from_millis(duration_ms));
            }
            window.get_batch_count()
        });
        assert_eq!(batch_counts, [6, 24, 12, 24]);
    }

    #[test]
    fn remainder_joins_the_next_batch_of_its_scheme_and_cell() {
        let (first, second) = (Scheme::Ed25519, Scheme::Bip340);
        let mut batches = VecDeque::from([
            (first, 10, Some(1)),
            (first, 10, Some(1)),
            (first, 2, Some(2)),
            (second, 3, Some(2)),
        ]);
        let taken = std::iter::from_fn(|| take_batch(&mut batches, 8));
        assert_eq!(Vec::from_iter(taken.map(|batch| batch.1)), [8, 8, 4, 2, 3]);
    }

    #[test]
    fn request_id_is_abandoned_after_two_seconds_of_a_fault_or_twenty_of_silence() {
        let (silence, fault) = (&Error::Unreachable(NodeId(1)), &Error::CannotDeal(NodeId(1)));
        let start = Instant::now();
        for failures in [
            [(0, silence), (5, fault), (6, fault), (7, fault)],
            [(0, fault), (1, silence), (19, fault), (20, silence)],
        ] {
            let mut timer = RetryTimer::default();
            let retries = failures.map(|(seconds, error)| {
                timer.record_failure(error, start + Duration::from_secs(seconds))
            });
            assert_eq!(retries, [true, true, true, false]);
        }
    }

    #[test]
    fn plans_every_key_and_the_same_number_for_each_cell() {
        for (count, expected_per_cell) in [(0, 0), (29, 0), (31, 10), (1000, 333)] {
            let batches = plan_batches(count, 10, &[(4, 1000), (7, 1000), (9, 1000)]);
            let count_keys = |cell_id| {
                batches
                    .iter()
                    .filter(|batch| batch.1 == cell_id)
                    .map(|batch| batch.0)
                    .sum::<usize>()
            };
            assert_eq!([4, 7, 9].map(Some).map(count_keys), [expected_per_cell; 3]);
            assert_eq!(count_keys(None), count - 3 * expected_per_cell);
            assert!(batches.iter().all(|batch| (1..=10).contains(&batch.0)));
        }
    }

    #[test]
    fn plans_the_keys_of_each_cell_in_proportion_to_its_weight() {
        let mut counts = HashMap::new();
        for (count, cell_id) in plan_batches(1001, 10, &[(4, 1000), (7, 250)]) {
            *counts.entry(cell_id).or_default() += count;
        }
        assert_eq!(counts, [(Some(4), 800), (Some(7), 200), (None, 1_usize)].into());
    }
}
