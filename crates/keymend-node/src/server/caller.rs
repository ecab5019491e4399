//! The resources of one HTTP request, which depend on whether its credential is verified (S6).

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::Request;
use axum::http::header::AUTHORIZATION;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use keymend_api::MAX_BODY_BYTES;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::api::{ErrorCode, RequestError};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::Instant;

use super::charged_body::ChargedBody;
use super::connection::Connection;
use super::memory::{EvictionTarget, MemoryPool, Reservation, get_client_share};

/// Holds the largest body and the most streams with which a new connection can start.
const ANONYMOUS_POOL_BYTES: usize = 32 << 20;
const CLIENT_POOL_BYTES: usize = 48 << 20;
/// The approximate memory of a stream apart from its contents. Its execution needs as much again.
const STREAM_OVERHEAD_BYTES: usize = 4 * 1024;
const MAX_UNCHARGED_RESPONSE_BYTES: u64 = 16 * 1024;
/// A full pool closes a client's connection that has unsent responses and sent nothing for this long.
const RESPONSE_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const CLIENT_THREAD_COUNT: usize = 2;

/// The memory and the threads of one listener.
pub(super) struct Resources {
    anonymous_memory: Arc<MemoryPool>,
    request_memory: Arc<MemoryPool>,
    /// Separate, so that clients that do not read large responses cannot block signing.
    response_memory: Arc<MemoryPool>,
    anonymous_thread: Arc<Semaphore>,
    client_threads: Arc<Semaphore>,
}

/// One open request. Its handler finds this among the request's extensions.
pub(crate) struct Caller {
    resources: Arc<Resources>,
    connection: Arc<Connection>,
    has_authorization: bool,
    /// Set once its credential is verified.
    client: OnceLock<PublicKey>,
    /// Whether it uses the resources of anonymous traffic.
    is_anonymous: AtomicBool,
    /// The bytes that have arrived, not the length that the request declares, and their reservation.
    memory: Mutex<(usize, Option<Arc<Reservation>>)>,
    eviction: Arc<EvictionTarget>,
    /// Whether the pool of open requests has refused this verified request.
    pub(super) is_refused: AtomicBool,
}

impl Resources {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            anonymous_memory: MemoryPool::new("unauthenticated requests", ANONYMOUS_POOL_BYTES),
            request_memory: MemoryPool::new("open requests", CLIENT_POOL_BYTES),
            response_memory: MemoryPool::with_stall_timeout(
                "unsent responses",
                CLIENT_POOL_BYTES,
                RESPONSE_STALL_TIMEOUT,
            ),
            anonymous_thread: Semaphore::new(1).into(),
            client_threads: Semaphore::new(CLIENT_THREAD_COUNT).into(),
        })
    }

    pub fn has_verified_requests(&self) -> bool {
        self.request_memory.has_unevictable_bytes()
    }
}

impl Caller {
    pub(super) fn new<B>(
        resources: Arc<Resources>,
        connection: Arc<Connection>,
        request: &Request<B>,
    ) -> Arc<Self> {
        connection.usage.lock().open_request_count += 1;
        let has_authorization = request.headers().contains_key(AUTHORIZATION);
        // RFC 9113, section 6.5.2, gives a header's size.
        let header_sizes =
            request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + 32);
        let target_length =
            request.uri().path_and_query().map_or(0, |target| target.as_str().len());
        Arc::new(Self {
            is_anonymous: (!has_authorization || !connection.has_credit()).into(),
            memory: (STREAM_OVERHEAD_BYTES + target_length + header_sizes.sum::<usize>(), None)
                .into(),
            eviction: Arc::default(),
            is_refused: false.into(),
            client: OnceLock::new(),
            resources,
            connection,
            has_authorization,
        })
    }

    /// Returns the first request of a new listener.
    #[cfg(test)]
    pub(crate) fn create_isolated() -> Arc<Self> {
        let connection = Connection::new(super::TimeBudget::new().into(), Arc::default());
        Self::new(Resources::new(), connection, &Request::new(()))
    }

    /// Moves a request whose credential is valid to the resources of `client`. Returns its
    /// reservation, with `extra_bytes` more, which must last for as long as the node executes it.
    pub(crate) fn record_verification(
        &self,
        client: PublicKey,
        extra_bytes: usize,
    ) -> Result<Arc<Reservation>, RequestError> {
        self.is_anonymous.store(false, Relaxed);
        self.client.get_or_init(|| client);
        self.connection.record_verification();
        let (total_count, reservation) = &mut *self.memory.lock();
        (*total_count, *reservation) = (*total_count + STREAM_OVERHEAD_BYTES + extra_bytes, None);
        let reserved = (self.resources.request_memory)
            .reserve_client_bytes(client, *total_count, None)
            .inspect_err(|_| self.is_refused.store(true, Relaxed))?;
        Ok(Arc::clone(reservation.insert(reserved.into())))
    }

    /// Runs `work` outside the event loop. Anonymous callers share half of one thread.
    pub(crate) async fn run_on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let is_anonymous = self.is_anonymous();
        let (threads, _position) = match is_anonymous {
            true => {
                (&self.resources.anonymous_thread, Some(self.connection.thread_queue.lock().await))
            }
            false => (&self.resources.client_threads, None),
        };
        let permit = Arc::clone(threads).acquire_owned().await;
        let (reply, result) = tokio::sync::oneshot::channel();
        spawn_blocking(move || {
            // The thread holds the permit, because it outlives a request that is cancelled.
            let (_permit, (result, cpu_time)) = (permit, super::TimeBudget::measure_work(work));
            drop(reply.send(result));
            thread::sleep(cpu_time * is_anonymous.into());
        });
        result.await.expect("the work does not panic")
    }

    /// Runs `future`, at the cost of the time budget while the request is anonymous.
    pub(super) fn charge_polls<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> impl Future<Output = T> {
        self.connection.charge_polls(future, || self.is_anonymous())
    }

    /// Returns once a newer request has taken this one's memory.
    pub(super) async fn wait_for_eviction(&self) -> RequestError {
        self.eviction.signal.notified().await;
        self.get_pool().create_refusal()
    }

    /// Reading stops beyond [`MAX_BODY_BYTES`], and the route then refuses the body.
    pub(super) async fn read_body(&self, mut body: Incoming) -> Result<Body, RequestError> {
        self.add_bytes(0, Some(&self.eviction))?;
        let mut bytes = Vec::new();
        while bytes.len() <= MAX_BODY_BYTES
            && let Some(frame) = body.frame().await
        {
            let frame = frame.map_err(|error| {
                RequestError::new(
                    ErrorCode::InvalidRequest,
                    format!("cannot read the body: {error}"),
                )
            })?;
            if let Some(chunk) = frame.data_ref() {
                self.add_bytes(chunk.len(), Some(&self.eviction))?;
                bytes.extend_from_slice(chunk);
            }
        }
        Ok(bytes.into())
    }

    /// Waits for a credit or a turn, and runs `handler`.
    pub(super) async fn run_handler<F: Future>(&self, handler: impl FnOnce() -> F) -> F::Output {
        let turn = self.connection.acquire_request_turn(self.has_authorization).await;
        self.is_anonymous.store(turn.is_some(), Relaxed);
        let mut response = std::pin::pin!(handler());
        if let Some(_turn) = turn {
            // The event loop answers a query meanwhile, so its cost is known before the next turn.
            tokio::select! {
                biased;
                response = &mut response => return response,
                () = async { if self.is_anonymous() { yield_now().await } } => {}
            }
        }
        response.await
    }

    /// Charges a response body for as long as it exists.
    pub(super) async fn charge_response(&self, body: Body) -> Result<Body, RequestError> {
        let (pool, eviction) = match self.connection.is_authenticated() {
            true if body.size_hint().lower() <= MAX_UNCHARGED_RESPONSE_BYTES => return Ok(body),
            true => (&self.resources.response_memory, &self.connection.client_eviction),
            false => (&self.resources.anonymous_memory, &self.connection.eviction),
        };
        self.memory.lock().1 = None;
        let bytes = to_bytes(body, usize::MAX).await.expect("response bodies are in memory");
        let byte_count = STREAM_OVERHEAD_BYTES + bytes.len();
        let reservation = match self.client.get() {
            // An empty pool admits a response of any size.
            Some(client) => pool.reserve_client_bytes(
                *client,
                byte_count.min(get_client_share(CLIENT_POOL_BYTES)),
                Some(eviction),
            )?,
            None => pool.reserve_bytes(byte_count, Some(eviction))?,
        };
        Ok(Body::new(ChargedBody::new(bytes, reservation)))
    }

    /// Returns whether the listener has no slot for the request's connection.
    pub(super) fn is_surplus(&self) -> bool {
        self.connection.is_surplus.load(Relaxed)
    }

    fn is_anonymous(&self) -> bool {
        self.is_anonymous.load(Relaxed)
    }

    fn get_pool(&self) -> &Arc<MemoryPool> {
        let Resources { anonymous_memory, request_memory, .. } = &*self.resources;
        if self.is_anonymous() { anonymous_memory } else { request_memory }
    }

    /// Replaces the reservation, so a pool evicts the request that has been stalled the longest.
    fn add_bytes(
        &self,
        byte_count: usize,
        eviction: Option<&Arc<EvictionTarget>>,
    ) -> Result<(), RequestError> {
        let (total_count, reservation) = &mut *self.memory.lock();
        (*total_count, *reservation) = (*total_count + byte_count, None);
        *reservation = Some(self.get_pool().reserve_bytes(*total_count, eviction)?.into());
        Ok(())
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        let mut usage = self.connection.usage.lock();
        usage.open_request_count -= 1;
        usage.last_used_at = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// S6
    #[tokio::test]
    async fn open_requests_of_one_client_leave_room_for_another() {
        let resources = Resources::new();
        let fill_share = |client| {
            let open_request = || {
                let connection =
                    Connection::new(super::super::TimeBudget::new().into(), Arc::default());
                let caller = Caller::new(resources.clone(), connection, &Request::new(()));
                caller.record_verification(PublicKey([client; 32]), 1 << 20).ok()
            };
            std::iter::from_fn(open_request).take(100).collect::<Vec<_>>()
        };
        let reservations = [1, 2, 3].map(fill_share);
        assert_eq!(reservations.each_ref().map(Vec::len), [35, 9, 2]);
        drop(reservations);
        assert_eq!(fill_share(2).len(), 35);
    }

    /// S6
    #[tokio::test]
    async fn unsent_responses_block_only_large_responses() {
        let caller = Caller::create_isolated();
        caller.record_verification(PublicKey([1; 32]), 0).unwrap();
        let charge_bytes = |length| caller.charge_response(vec![0; length].into());
        let unsent_body = charge_bytes(CLIENT_POOL_BYTES).await.unwrap();
        assert_eq!(charge_bytes(1 << 20).await.unwrap_err().code, ErrorCode::Overloaded);
        assert!(charge_bytes(1000).await.is_ok() && caller.add_bytes(1 << 20, None).is_ok());
        drop(unsent_body);
        assert!(charge_bytes(1 << 20).await.is_ok());
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn unsent_responses_of_one_client_leave_room_for_another() {
        let resources = Resources::new();
        let fill_share = |client| {
            let connection =
                Connection::new(super::super::TimeBudget::new().into(), Arc::default());
            let caller = Caller::new(resources.clone(), connection, &Request::new(()));
            caller.record_verification(PublicKey([client; 32]), 0).unwrap();
            let add_response =
                || caller.charge_response(vec![0; 1 << 20].into()).now_or_never()?.ok();
            std::iter::from_fn(add_response).take(100).collect::<Vec<_>>()
        };
        assert_eq!([1, 2].map(fill_share).each_ref().map(Vec::len), [35, 9]);
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn three_slow_clients_do_not_exclude_a_fourth() {
        let resources = Resources::new();
        let [slow_callers @ .., fourth] = [1, 2, 3, 4].map(|client| {
            let connection =
                Connection::new(super::super::TimeBudget::new().into(), Arc::default());
            let caller = Caller::new(resources.clone(), connection, &Request::new(()));
            caller.record_verification(PublicKey([client; 32]), 0).unwrap();
            caller
        });
        let add_response = |caller: &Caller, length| {
            caller.charge_response(vec![0; length].into()).now_or_never()?.ok()
        };
        let _unsent_bodies = slow_callers
            .each_ref()
            .map(|caller| std::iter::from_fn(|| add_response(caller, 1 << 18)).collect::<Vec<_>>());
        assert!(add_response(&fourth, 2 << 20).is_none(), "a burst must close no connection");
        tokio::time::advance(RESPONSE_STALL_TIMEOUT).await;
        for caller in &slow_callers {
            *caller.connection.client_eviction.progressed_at.lock() = Some(Instant::now());
        }
        assert!(add_response(&slow_callers[2], 2 << 20).is_none());
        assert!(add_response(&fourth, 2 << 20).is_some());
        let is_closed =
            |caller: Arc<Caller>| caller.connection.wait_for_eviction().now_or_never().is_some();
        assert_eq!(slow_callers.map(is_closed), [true, false, false]);
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn full_response_pool_closes_only_the_connection_that_does_not_read() {
        let resources = Resources::new();
        let [reading, paused, other] = [(); 3].map(|()| {
            let budget = Arc::new(super::super::TimeBudget::new());
            let connection = Connection::new(budget, Arc::default());
            connection.record_verification();
            Caller::new(resources.clone(), connection, &Request::new(()))
        });
        let create_body = || Body::from(vec![0; CLIENT_POOL_BYTES * 2 / 5]);
        let mut read_body = reading.charge_response(create_body()).await.unwrap();
        let _unread_body = paused.charge_response(create_body()).await.unwrap();
        tokio::time::advance(RESPONSE_STALL_TIMEOUT).await;
        read_body.frame().await.unwrap().unwrap();
        assert!(other.charge_response(create_body()).await.is_ok());
        let is_closed =
            |caller: &Caller| caller.connection.wait_for_eviction().now_or_never().is_some();
        assert_eq!([is_closed(&reading), is_closed(&paused)], [false, true]);
    }
}
