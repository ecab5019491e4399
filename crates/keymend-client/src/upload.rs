//! Large request bodies (S5). A probe waits behind one, and a hedge would share the client's link
//! with it. So its node is probed before the upload, and gets no hedge during it.

use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keymend_types::NodeId;
use keymend_types::api::{Operation, Request};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{LARGE_BODY_BYTES, STALL_TIMEOUT, TIME_PER_BYTE};
use crate::dispatch::CHECK_INTERVAL;
use crate::endpoint::{Endpoint, Reachability};
use crate::{Client, Result};

/// A probe takes longer than this on a link that an upload fills.
const IDLE_LINK_TIMEOUT: Duration = Duration::from_millis(100);

/// The large bodies on a client's link.
#[derive(Default)]
pub(crate) struct UploadTraffic {
    in_flight_bytes: u64,
    /// The sum for all successful attempts.
    delivered_bytes: u64,
    /// Half of the rate at which bytes were delivered during the latest successful attempt.
    bytes_per_second: f64,
}

/// Counts a large body as in flight until it is dropped. The items of one body share it.
pub(crate) struct Upload {
    traffic: Arc<Mutex<UploadTraffic>>,
    body_bytes: u64,
    earlier_delivered_bytes: u64,
    /// The highest `in_flight_bytes` seen. A body that has arrived has delayed this one too.
    peak_bytes: AtomicU64,
    is_target_confirmed: AtomicBool,
    next_link_check_at: Mutex<Instant>,
}

impl Upload {
    /// Returns whether the node answered just before the upload, which can explain its silence.
    pub(crate) fn is_target_confirmed(&self) -> bool {
        self.is_target_confirmed.load(Ordering::Relaxed)
    }

    /// Returns how long the body may be in transit.
    pub(crate) fn estimate_duration(&self) -> Duration {
        let UploadTraffic { in_flight_bytes, bytes_per_second, .. } = *self.traffic.lock();
        let peak_bytes =
            self.peak_bytes.fetch_max(in_flight_bytes, Ordering::Relaxed).max(in_flight_bytes);
        let rate = bytes_per_second.max(TIME_PER_BYTE.as_secs_f64().recip());
        Duration::from_secs_f64(peak_bytes as f64 / rate)
    }

    /// Records that the body's item `request` has succeeded after `latency`.
    pub(crate) fn record_success(&self, request: &Request, latency: Duration) {
        let mut traffic = self.traffic.lock();
        traffic.delivered_bytes += count_body_bytes(request);
        let delivered_bytes = traffic.delivered_bytes - self.earlier_delivered_bytes;
        traffic.bytes_per_second = delivered_bytes as f64 / (2 * latency).as_secs_f64();
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.traffic.lock().in_flight_bytes -= self.body_bytes;
    }
}

impl Client {
    /// Counts the body of `requests` as in flight. Returns `None` unless it is large.
    pub(crate) fn register_upload(&self, requests: &[Request]) -> Option<Arc<Upload>> {
        let body_bytes: u64 = requests.iter().map(count_body_bytes).sum();
        (body_bytes > LARGE_BODY_BYTES).then(|| {
            let mut traffic = self.shared.upload_traffic.lock();
            traffic.in_flight_bytes += body_bytes;
            Arc::new(Upload {
                traffic: self.shared.upload_traffic.clone(),
                body_bytes,
                earlier_delivered_bytes: traffic.delivered_bytes,
                peak_bytes: traffic.in_flight_bytes.into(),
                is_target_confirmed: false.into(),
                next_link_check_at: Instant::now().into(),
            })
        })
    }

    /// Revokes the confirmation of the unreachable `endpoint` if another holder answers promptly,
    /// since `upload` then does not fill the link. Probes at most once per [`STALL_TIMEOUT`].
    pub(crate) fn start_link_check(
        &self,
        upload: &Arc<Upload>,
        endpoint: &Arc<Endpoint>,
        request: &Request,
    ) {
        let (mut next_check_at, now) = (upload.next_link_check_at.lock(), Instant::now());
        if now < *next_check_at || !upload.is_target_confirmed() {
            return;
        }
        *next_check_at = now + STALL_TIMEOUT;
        let probes = probe_endpoints(self.list_other_holders(endpoint, request, &[]));
        let (upload, endpoint) = (Arc::downgrade(upload), endpoint.clone());
        tokio::spawn(async move {
            if timeout(IDLE_LINK_TIMEOUT, probes).await != Ok(true) {
                return;
            }
            // On an idle link, a working node answers its next redial.
            let end = Instant::now() + STALL_TIMEOUT / 2;
            while endpoint.check_reachability(CHECK_INTERVAL) == Reachability::Unreachable
                && let Some(upload) = upload.upgrade()
            {
                if Instant::now() >= end {
                    return upload.is_target_confirmed.store(false, Ordering::Relaxed);
                }
                sleep(CHECK_INTERVAL).await;
            }
        });
    }

    /// Returns the holders of the key of `request`, except `endpoint` and `tried`.
    fn list_other_holders(
        &self,
        endpoint: &Endpoint,
        request: &Request,
        tried: &[NodeId],
    ) -> Vec<Arc<Endpoint>> {
        let view = self.shared.cluster.get_view();
        let placement = view.state.get_newest_layout().zip(request.get_placement_seed());
        (placement.into_iter().flat_map(|(placement, seed)| placement.select_holders(seed)))
            .filter(|node_id| *node_id != endpoint.node_id && !tried.contains(node_id))
            .filter_map(|node_id| view.endpoints.get(&node_id).cloned())
            .collect()
    }

    /// Waits for an answer of `endpoint`. Fails if it is silent while another holder of the key of
    /// `request`, which is not in `tried`, answers.
    pub(crate) async fn check_upload_target(
        &self,
        upload: &Upload,
        endpoint: &Arc<Endpoint>,
        request: &Request,
        tried: &[NodeId],
    ) -> Result<()> {
        let wait_for_answer = async {
            if !endpoint.confirm_reachable(CHECK_INTERVAL).await {
                pending().await
            }
            upload.is_target_confirmed.store(true, Ordering::Relaxed);
        };
        let probe_other_holders = async {
            while endpoint.check_reachability(CHECK_INTERVAL) == Reachability::Responsive {
                sleep(CHECK_INTERVAL).await;
            }
            match probe_endpoints(self.list_other_holders(endpoint, request, tried)).await {
                true => Err(endpoint.describe_silence()),
                false => Ok(()),
            }
        };
        tokio::select! {
            biased;
            () = wait_for_answer => Ok(()),
            result = probe_other_holders => result,
        }
    }
}

/// Returns whether any of `endpoints` answers.
async fn probe_endpoints(endpoints: Vec<Arc<Endpoint>>) -> bool {
    let probes = FuturesUnordered::new();
    for endpoint in &endpoints {
        probes.push(endpoint.confirm_reachable(CHECK_INTERVAL));
    }
    probes.any(ready).await
}

/// Returns the length of the request's payload in hex.
fn count_body_bytes(request: &Request) -> u64 {
    match &request.item.operation {
        Operation::Sign(arguments) => 2 * arguments.payload.as_bytes().len() as u64,
        _ => 0,
    }
}
