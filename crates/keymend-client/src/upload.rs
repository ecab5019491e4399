//! Large request bodies (S5). A probe waits behind one, and a hedge would share the client's link
//! with it. So its node is probed before the upload, and gets no hedge during it.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keymend_types::NodeId;
use keymend_types::api::{Operation, Request};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, LARGE_BODY_BYTES, STALL_TIMEOUT, TIME_PER_BYTE};
use crate::dispatch::CHECK_INTERVAL;
use crate::endpoint::{Endpoint, Reachability};
use crate::{Client, Result};

/// The assumed rate of a link, unless a higher one was measured.
const MIN_BYTES_PER_SECOND: f64 = TIME_PER_BYTE.as_secs_f64().recip();
/// The time that a node gets for its response after a slow upload.
const RESPONSE_DURATION: Duration = Duration::from_millis(500);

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
    started_at: Instant,
    earlier_delivered_bytes: u64,
    /// The highest `in_flight_bytes` seen. A body that has arrived has delayed this one too.
    peak_bytes: AtomicU64,
    is_target_confirmed: AtomicBool,
    next_link_check_at: Mutex<Instant>,
    /// [`Connection::get_idle_timeout`] from before the upload.
    idle_timeout: OnceLock<Duration>,
    /// The duration that probes behind the body have shown. It is unbounded until one is prompt.
    observed_duration: Mutex<Duration>,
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
        let rate = bytes_per_second.max(MIN_BYTES_PER_SECOND);
        Duration::from_secs_f64(peak_bytes as f64 / rate).max(*self.observed_duration.lock())
    }

    /// Runs while the body is sent on `connection`. A link that is not known to be fast can be slower
    /// than any estimate, so it is measured.
    pub(crate) async fn watch_progress(&self, connection: &Connection) -> Infallible {
        self.idle_timeout.get_or_init(|| connection.get_idle_timeout());
        if self.traffic.lock().bytes_per_second < MIN_BYTES_PER_SECOND {
            *self.observed_duration.lock() = Duration::MAX;
            let was_delayed = connection.wait_until_drained().await;
            *self.observed_duration.lock() =
                (self.started_at.elapsed() + RESPONSE_DURATION) * was_delayed.into();
        }
        pending().await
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
                started_at: Instant::now(),
                next_link_check_at: Instant::now().into(),
                idle_timeout: OnceLock::new(),
                observed_duration: Mutex::default(),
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
        let is_due = now >= *next_check_at && upload.is_target_confirmed();
        let Some(&idle_timeout) = upload.idle_timeout.get().filter(|_| is_due) else { return };
        *next_check_at = now + STALL_TIMEOUT;
        let probes = probe_endpoints(self.list_other_holders(endpoint, request, &[]));
        let (upload, endpoint) = (Arc::downgrade(upload), endpoint.clone());
        tokio::spawn(async move {
            if timeout(idle_timeout, probes).await != Ok(true) {
                return;
            }
            // On an idle link, a working node answers its next redial.
            let end = Instant::now() + STALL_TIMEOUT / 2 + idle_timeout;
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
