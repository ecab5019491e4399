//! What one connection has proved, and its turns in the [`TimeBudget`] (S6).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Mutex as FifoMutex, MutexGuard, Notify, Semaphore};
use tokio::time::Instant;

use super::memory::EvictionTarget;
use super::time_budget::{SourceBudget, TimeBudget};

/// A verified request earns the credit that it used, and one for a request that fails.
const CREDITS_PER_VERIFICATION: usize = 2;
const MAX_CREDIT_COUNT: usize = 16;

/// The locks of nested FIFO queues. They serve sources in rotation, and so each source's connections.
pub(super) type Turn<'a> = [MutexGuard<'a, ()>; 2];

/// The state that a connection shares with its requests.
pub(super) struct Connection {
    budget: Arc<TimeBudget>,
    pub source: Arc<SourceBudget>,
    /// Lets only one of the connection's requests wait for a turn.
    request_queue: FifoMutex<()>,
    /// The same for the thread of anonymous requests.
    pub thread_queue: FifoMutex<()>,
    /// Each lets one request with an `Authorization` header start without a turn. A proxy mixes
    /// callers, so one valid request does not exempt a connection for good.
    credits: Semaphore,
    verification: Notify,
    /// Notified when an unsent response from before the authentication is evicted.
    pub eviction: Arc<EvictionTarget>,
    /// The same for a later response.
    pub client_eviction: Arc<EvictionTarget>,
    pub opened_at: Instant,
    /// Whether the listener has no slot for it, so that its requests are refused.
    pub is_surplus: AtomicBool,
    pub usage: Mutex<Usage>,
}

#[derive(Clone, Copy)]
pub(super) struct Usage {
    /// Whether any of its requests had a valid credential.
    pub is_authenticated: bool,
    pub open_request_count: usize,
    pub last_used_at: Instant,
    /// Refunded at the authentication, so that clients' handshakes do not use up the budget.
    charged_time: Duration,
}

impl Connection {
    pub fn new(budget: Arc<TimeBudget>, source: Arc<SourceBudget>) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            budget,
            source,
            request_queue: FifoMutex::new(()),
            thread_queue: FifoMutex::new(()),
            credits: Semaphore::new(0),
            verification: Notify::new(),
            eviction: Arc::default(),
            client_eviction: Arc::default(),
            opened_at: now,
            is_surplus: false.into(),
            usage: Mutex::new(Usage {
                is_authenticated: false,
                open_request_count: 0,
                last_used_at: now,
                charged_time: Duration::ZERO,
            }),
        })
    }

    pub fn is_authenticated(&self) -> bool {
        self.usage.lock().is_authenticated
    }

    pub fn has_credit(&self) -> bool {
        self.credits.available_permits() > 0
    }

    /// Returns once the connection has to close, because it holds the memory of an evicted response.
    pub async fn wait_for_eviction(&self) {
        tokio::select! {
            () = self.client_eviction.signal.notified() => {}
            () = self.eviction.signal.notified() => if self.is_authenticated() {
                self.client_eviction.signal.notified().await;
            },
        }
    }

    /// Records a request with a valid credential.
    pub fn record_verification(&self) {
        let (mut usage, mut earned_count) = (self.usage.lock(), CREDITS_PER_VERIFICATION);
        if !std::mem::replace(&mut usage.is_authenticated, true) {
            self.budget.refund_time(usage.charged_time);
            self.source.time.refund_time(usage.charged_time);
            earned_count = MAX_CREDIT_COUNT;
        }
        let credit_count = self.credits.available_permits();
        self.credits.add_permits(earned_count.min(MAX_CREDIT_COUNT.saturating_sub(credit_count)));
        if credit_count == 0 {
            self.verification.notify_waiters();
        }
    }

    /// Waits until a request may start. Returns `None` if it has used a credit.
    pub async fn acquire_request_turn(&self, has_authorization: bool) -> Option<Turn<'_>> {
        let wait_in_queue = async {
            let _position = self.request_queue.lock().await;
            self.acquire_turn().await
        };
        tokio::select! {
            biased;
            Ok(credit) = self.credits.acquire(), if has_authorization => {
                credit.forget();
                None
            }
            turn = wait_in_queue => Some(turn),
        }
    }

    fn charge_time(&self, cpu_time: Duration) {
        self.budget.charge_time(cpu_time);
        self.source.time.charge_time(cpu_time);
        self.usage.lock().charged_time += cpu_time;
    }

    async fn acquire_turn(&self) -> Turn<'_> {
        [self.source.time.acquire_turn().await, self.budget.acquire_turn().await]
    }

    /// Runs `transport`. While the connection has no credit, each poll needs a turn and is charged.
    pub async fn throttle_transport<T>(&self, transport: impl Future<Output = T>) -> T {
        let mut transport = pin!(self.charge_polls(transport, || !self.has_credit()));
        let mut admission = Some(self.source.admission_queue.lock().await);
        loop {
            if !self.has_credit() {
                tokio::select! {
                    _ = self.acquire_turn() => {}
                    () = self.verification.notified() => {}
                }
            }
            drop(admission.take());
            // Polls once, and returns `None` at the next wake-up.
            let mut has_polled = false;
            let poll_once = poll_fn(|context| match std::mem::replace(&mut has_polled, true) {
                true => Poll::Ready(None),
                false => transport.as_mut().poll(context).map(Some),
            });
            if let Some(result) = poll_once.await {
                return result;
            }
        }
    }

    /// Runs `future`, and charges each poll before and after which `is_anonymous` holds.
    pub async fn charge_polls<T>(
        &self,
        future: impl Future<Output = T>,
        is_anonymous: impl Fn() -> bool,
    ) -> T {
        let mut future = pin!(future);
        poll_fn(move |context| {
            if !is_anonymous() {
                return future.as_mut().poll(context);
            }
            let (result, cpu_time) = TimeBudget::measure_work(|| future.as_mut().poll(context));
            if is_anonymous() {
                self.charge_time(cpu_time);
            }
            result
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::task::JoinSet;

    use super::*;

    fn create_empty_budget() -> Arc<TimeBudget> {
        let budget = Arc::new(TimeBudget::new());
        budget.charge_time(Duration::from_secs(1));
        budget
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn one_flooding_source_leaves_time_for_another() {
        let budget = Arc::new(TimeBudget::new());
        let [flooding, other] = [(); 2].map(|()| Connection::new(budget.clone(), Arc::default()));
        for _ in 0..1000 {
            drop(flooding.acquire_turn().await);
            flooding.charge_time(Duration::from_millis(5));
        }
        let start = Instant::now();
        drop(other.acquire_turn().await);
        assert_eq!(start.elapsed(), Duration::ZERO);
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn turns_rotate_over_sources_and_then_over_their_connections() {
        let (budget, sources) = (create_empty_budget(), [(); 2].map(|()| Arc::default()));
        let (order, mut tasks) = (Arc::new(Mutex::new(String::new())), JoinSet::new());
        for (name, source_index, request_count) in [('a', 0, 6), ('b', 0, 2), ('C', 1, 3)] {
            let connection = Connection::new(budget.clone(), Arc::clone(&sources[source_index]));
            for _ in 0..request_count {
                let (connection, order) = (connection.clone(), order.clone());
                tasks.spawn(async move {
                    let _turn = connection.acquire_request_turn(false).await;
                    connection.budget.charge_time(Duration::from_millis(1));
                    order.lock().push(name);
                });
            }
        }
        tasks.join_all().await;
        assert_eq!(*order.lock(), "aCbCaCbaaaa");
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn only_valid_requests_exempt_a_connection_from_an_empty_budget() {
        let connection = Connection::new(create_empty_budget(), Arc::default());
        let count_admissions = |has_authorization| {
            let admit_request =
                |_| connection.acquire_request_turn(has_authorization).now_or_never();
            (0..2 * MAX_CREDIT_COUNT).map_while(admit_request).count()
        };
        let is_transport_polled =
            || connection.throttle_transport(async {}).now_or_never().is_some();
        assert_eq!((is_transport_polled(), count_admissions(true)), (false, 0));
        for expected_count in [MAX_CREDIT_COUNT, CREDITS_PER_VERIFICATION] {
            connection.record_verification();
            assert_eq!((is_transport_polled(), count_admissions(false)), (true, 0));
            assert_eq!((count_admissions(true), is_transport_polled()), (expected_count, false));
        }
    }
}
