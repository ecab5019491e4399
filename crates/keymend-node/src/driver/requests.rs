//! Collects the results of each submitted batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keymend_protocol::api::{AttemptHint, ErrorCode, Operation, RequestError, Response};
use keymend_protocol::{ClientRequest, RequestHandle};
use tokio::sync::oneshot;

use crate::handle::BatchResults;
use crate::metrics::{Metrics, OperationKind};
use crate::server::Reservation;

/// The time between two reviews of the listings and dealings.
const REVIEW_INTERVAL: Duration = Duration::from_millis(25);

/// The batches that wait for results. The requests of a batch have consecutive handles.
pub(super) struct PendingRequests {
    /// By first handle.
    batches: BTreeMap<u64, Batch>,
    /// The first handles of the listings and dealings in `batches`, each with its caller's deadline.
    deadlines: BTreeMap<u64, Option<Instant>>,
    review_at: Instant,
    next_handle: u64,
    metrics: Arc<Metrics>,
}

struct Batch {
    items: Vec<(OperationKind, Option<Result<Response, RequestError>>)>,
    missing_count: usize,
    started_at: Instant,
    _reservation: Option<Arc<Reservation>>,
    reply: oneshot::Sender<BatchResults>,
}

impl PendingRequests {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        let (batches, deadlines) = Default::default();
        Self { batches, deadlines, review_at: Instant::now(), next_handle: 0, metrics }
    }

    /// Returns the requests with their handles, or none if the caller has already cancelled them.
    pub fn register_batch(
        &mut self,
        mut requests: Vec<ClientRequest>,
        hint: AttemptHint,
        reservation: Option<Arc<Reservation>>,
        reply: oneshot::Sender<BatchResults>,
    ) -> impl Iterator<Item = (RequestHandle, ClientRequest)> + use<> {
        let first_handle = self.next_handle;
        if requests.is_empty() || reply.is_closed() {
            requests.clear();
            let _ = reply.send(Vec::new());
        } else {
            let create_item = |request: &ClientRequest| ((&request.item.operation).into(), None);
            let items = requests.iter().map(create_item).collect();
            let batch = Batch {
                items,
                missing_count: requests.len(),
                started_at: Instant::now(),
                _reservation: reservation,
                reply,
            };
            let operation = &requests[0].item.operation;
            // The poll of a started listing ends by itself, and a page has no partial result.
            let is_dealing =
                operation.is_creation() || matches!(operation, Operation::RefreshKey(_));
            if is_dealing || matches!(operation, Operation::ListKeys { .. }) {
                let timeout = hint.remaining_ms.map(|ms| Duration::from_millis(ms.into()));
                let deadline = timeout.filter(|_| is_dealing).map(|time| batch.started_at + time);
                self.deadlines.insert(first_handle, deadline);
            }
            self.batches.insert(first_handle, batch);
            self.next_handle += requests.len() as u64;
        }
        (first_handle..).map(RequestHandle).zip(requests)
    }

    /// Returns when [`Self::review_batches`] is due.
    pub fn get_review_time(&self) -> Option<Instant> {
        (!self.deadlines.is_empty()).then_some(self.review_at)
    }

    /// S6: returns the open listings and dealings whose callers have disconnected. It also answers each
    /// batch whose deadline has passed, so that its stalled items do not withhold the other results.
    pub fn review_batches(&mut self, now: Instant) -> BTreeSet<RequestHandle> {
        let mut cancelled = BTreeSet::new();
        if self.get_review_time().is_none_or(|review_at| now < review_at) {
            return cancelled;
        }
        self.review_at = now + REVIEW_INTERVAL;
        let ended = self.deadlines.extract_if(.., |first_handle, deadline| {
            self.batches[first_handle].reply.is_closed() || deadline.is_some_and(|end| now >= end)
        });
        for (first_handle, _) in ended.collect::<Vec<_>>() {
            let batch = &self.batches[&first_handle];
            let open = (first_handle..).zip(&batch.items).filter(|(_, item)| item.1.is_none());
            let handles: Vec<_> = open.map(|(handle, _)| RequestHandle(handle)).collect();
            if batch.reply.is_closed() {
                cancelled.extend(handles);
                continue;
            }
            let message = "remaining_ms elapsed before the holders had finished the dealing";
            for handle in handles {
                self.add_result(handle, Err(RequestError::new(ErrorCode::Unavailable, message)));
            }
        }
        cancelled
    }

    /// Records one result, and answers its batch if it was the last.
    pub fn add_result(&mut self, handle: RequestHandle, result: Result<Response, RequestError>) {
        let entry = self.batches.range_mut(..=handle.0).next_back();
        let Some((&first_handle, batch)) = entry else { return };
        let index = (handle.0 - first_handle) as usize;
        let Some((operation, slot @ None)) = batch.items.get_mut(index) else { return };
        let error_code = result.as_ref().err().map(|error| error.code);
        self.metrics.count_request(*operation, error_code, batch.started_at.elapsed());
        *slot = Some(result);
        batch.missing_count -= 1;
        if batch.missing_count == 0
            && let Some(Batch { items, reply, .. }) = self.batches.remove(&first_handle)
        {
            self.deadlines.remove(&first_handle);
            let _ = reply.send(items.into_iter().filter_map(|(_, result)| result).collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;
    use keymend_protocol::api::{Item, Request, sign_batch};
    use keymend_protocol::{ClusterId, KeyId, RequestId};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Registers 2 refreshes with `TIMEOUT`, and answers the first.
    fn start_batch() -> (PendingRequests, oneshot::Receiver<BatchResults>) {
        let operation = Operation::RefreshKey(KeyId::MIN);
        let items = vec![Item { request_id: RequestId([0; 16]), operation }; 2];
        let authorization =
            sign_batch(&SigningKey::from_seed(&[1; 32]), ClusterId([0; 16]), 0, &items);
        let requests = Request::split_batch(authorization, items).into_iter().map(Into::into);
        let hint =
            AttemptHint { remaining_ms: Some(TIMEOUT.as_millis() as u32), ..Default::default() };
        let (mut pending, (reply, receiver)) =
            (PendingRequests::new(Arc::new(Metrics::new())), oneshot::channel());
        assert_eq!(pending.register_batch(requests.collect(), hint, None, reply).count(), 2);
        pending.add_result(RequestHandle(0), Err(RequestError::new(ErrorCode::KeyDisabled, "")));
        assert!(pending.review_batches(Instant::now()).is_empty());
        (pending, receiver)
    }

    /// S6
    #[test]
    fn batch_of_dealings_returns_its_finished_items_at_the_deadline() {
        let (mut pending, mut receiver) = start_batch();
        assert!(receiver.try_recv().is_err());
        pending.review_batches(Instant::now() + TIMEOUT);
        let codes = receiver.try_recv().unwrap().into_iter().map(|result| result.unwrap_err().code);
        assert_eq!(Vec::from_iter(codes), [ErrorCode::KeyDisabled, ErrorCode::Unavailable]);
        assert_eq!(pending.get_review_time(), None);
    }

    /// S6
    #[test]
    fn open_dealings_of_a_disconnected_caller_are_cancelled() {
        let (mut pending, receiver) = start_batch();
        drop(receiver);
        assert_eq!(pending.review_batches(Instant::now() + TIMEOUT / 2), [RequestHandle(1)].into());
    }
}
