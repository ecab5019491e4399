//! Collects the results of each submitted batch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use keymend_protocol::api::{RequestError, Response};
use keymend_protocol::{ClientRequest, RequestHandle};
use tokio::sync::oneshot;

use crate::handle::BatchResults;
use crate::metrics::{Metrics, OperationKind};
use crate::server::Reservation;

/// The batches that wait for results. The requests of a batch have consecutive handles.
pub(super) struct PendingRequests {
    /// By first handle.
    batches: BTreeMap<u64, Batch>,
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
        Self { batches: BTreeMap::new(), next_handle: 0, metrics }
    }

    /// Returns the requests with their handles, or none if the caller has already cancelled them.
    pub fn register_batch(
        &mut self,
        mut requests: Vec<ClientRequest>,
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
            self.batches.insert(first_handle, batch);
            self.next_handle += requests.len() as u64;
        }
        (first_handle..).map(RequestHandle).zip(requests)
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
            let _ = reply.send(items.into_iter().filter_map(|(_, result)| result).collect());
        }
    }
}
