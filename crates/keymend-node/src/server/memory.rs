//! Bounds the memory of open HTTP requests and unsent responses (S6).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::identity::PublicKey;
use keymend_protocol::api::{ErrorCode, RequestError};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The progress of its holder protects a reservation for this long after its own.
const MAX_SHARED_PROGRESS_TIME: Duration = Duration::from_secs(60);

/// The holder of evictable reservations: a request or a connection.
#[derive(Default)]
pub(super) struct EvictionTarget {
    pub signal: Notify,
    /// Counts for all its reservations, because the responses of a connection wait for each other.
    pub progressed_at: Mutex<Option<Instant>>,
}

/// A byte limit. A full pool evicts its oldest evictable reservations, so a sender that stalls
/// excludes nobody.
pub(super) struct MemoryPool {
    /// Names the contents in an error message.
    subject: &'static str,
    capacity: usize,
    /// No reservation is evicted within this time of its creation or its latest progress.
    stall_timeout: Duration,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    byte_count: usize,
    next_id: u64,
    /// The bytes of [`MemoryPool::reserve_client_bytes`].
    client_byte_counts: BTreeMap<PublicKey, usize>,
    /// Oldest first.
    evictable: BTreeMap<u64, EvictableEntry>,
}

impl PoolState {
    fn release_bytes(&mut self, client: Option<PublicKey>, byte_count: usize) {
        self.byte_count -= byte_count;
        if let Some(client) = client
            && let Some(count) = self.client_byte_counts.remove(&client)
            && count > byte_count
        {
            self.client_byte_counts.insert(client, count - byte_count);
        }
    }
}

struct EvictableEntry {
    byte_count: usize,
    client: Option<PublicKey>,
    target: Arc<EvictionTarget>,
    created_at: Instant,
    progressed_at: Instant,
}

/// Bytes of a [`MemoryPool`], until it is dropped or evicted.
pub(crate) struct Reservation {
    pool: Arc<MemoryPool>,
    byte_count: usize,
    /// `None` if it cannot be evicted.
    id: Option<u64>,
    client: Option<PublicKey>,
}

/// Returns what one client can reserve of the `byte_count` that the others have left.
pub(super) fn get_client_share(byte_count: usize) -> usize {
    byte_count / 4 * 3
}

impl MemoryPool {
    pub fn new(subject: &'static str, capacity: usize) -> Arc<Self> {
        Self::with_stall_timeout(subject, capacity, Duration::ZERO)
    }

    pub fn with_stall_timeout(
        subject: &'static str,
        capacity: usize,
        stall_timeout: Duration,
    ) -> Arc<Self> {
        Arc::new(Self { subject, capacity, stall_timeout, state: Mutex::default() })
    }

    /// Reserves `byte_count`. The holder must free that memory once `eviction` is notified.
    pub fn reserve_bytes(
        self: &Arc<Self>,
        byte_count: usize,
        eviction: Option<&Arc<EvictionTarget>>,
    ) -> Result<Reservation, RequestError> {
        self.add_reservation(None, byte_count, eviction)
    }

    fn add_reservation(
        self: &Arc<Self>,
        client: Option<PublicKey>,
        byte_count: usize,
        eviction: Option<&Arc<EvictionTarget>>,
    ) -> Result<Reservation, RequestError> {
        let (byte_count, mut state) = (byte_count.min(self.capacity), self.state.lock());
        while let Err(refusal) = self.check_capacity(&state, client, byte_count) {
            let is_stalled = |_: &u64, entry: &mut EvictableEntry| {
                let is_target_active = (entry.target.progressed_at.lock())
                    .is_some_and(|time| time.elapsed() < self.stall_timeout);
                let timeout =
                    if is_target_active { MAX_SHARED_PROGRESS_TIME } else { self.stall_timeout };
                entry.progressed_at.elapsed() >= timeout
            };
            let stalled = state.evictable.extract_if(.., is_stalled).next();
            let evicted = stalled.map(|(_, entry)| entry).or_else(|| {
                let id = self.find_slow_reservation(&state, client?, byte_count)?;
                state.evictable.remove(&id)
            });
            let evicted = evicted.ok_or(refusal)?;
            state.release_bytes(evicted.client, evicted.byte_count);
            evicted.target.signal.notify_one();
        }
        state.byte_count += byte_count;
        if let Some(client) = client {
            *state.client_byte_counts.entry(client).or_default() += byte_count;
        }
        state.next_id += 1;
        let id = eviction.map(|_| state.next_id);
        let entry = eviction.map(|target| EvictableEntry {
            byte_count,
            client,
            target: Arc::clone(target),
            created_at: Instant::now(),
            progressed_at: Instant::now(),
        });
        state.evictable.extend(id.zip(entry));
        Ok(Reservation { pool: Arc::clone(self), byte_count, id, client })
    }

    /// A few slow clients can fill the pool within their shares. So the first reservation of `client`
    /// replaces those of the slow client that has the most, if that is over twice `byte_count`.
    fn find_slow_reservation(
        &self,
        state: &PoolState,
        client: PublicKey,
        byte_count: usize,
    ) -> Option<u64> {
        let slow_entries = state
            .evictable
            .iter()
            .filter(|(_, entry)| entry.created_at.elapsed() >= self.stall_timeout);
        let (held_count, id) = slow_entries
            .filter_map(|(id, entry)| Some((*state.client_byte_counts.get(&entry.client?)?, *id)))
            .max()?;
        (held_count > 2 * byte_count && !state.client_byte_counts.contains_key(&client))
            .then_some(id)
    }

    fn check_capacity(
        &self,
        state: &PoolState,
        client: Option<PublicKey>,
        byte_count: usize,
    ) -> Result<(), RequestError> {
        if state.byte_count + byte_count > self.capacity {
            return Err(self.create_refusal());
        }
        let Some(client) = client else { return Ok(()) };
        let counts = &state.client_byte_counts;
        let own_count = counts.get(&client).copied().unwrap_or(0);
        let share = get_client_share(self.capacity + own_count - counts.values().sum::<usize>());
        if own_count + byte_count > share {
            let message =
                format!("the client's {} exceed its share of {share} bytes", self.subject);
            return Err(RequestError::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    /// Reserves `byte_count` for `client`. It can fill three quarters of what the others
    /// have left, so a further client finds room.
    pub fn reserve_client_bytes(
        self: &Arc<Self>,
        client: PublicKey,
        byte_count: usize,
        eviction: Option<&Arc<EvictionTarget>>,
    ) -> Result<Reservation, RequestError> {
        self.add_reservation(Some(client), byte_count, eviction)
    }

    pub fn has_unevictable_bytes(&self) -> bool {
        let state = self.state.lock();
        state.byte_count > state.evictable.values().map(|entry| entry.byte_count).sum::<usize>()
    }

    pub fn create_refusal(&self) -> RequestError {
        let message = format!("the node's {} exceed {} bytes", self.subject, self.capacity);
        RequestError::new(ErrorCode::Overloaded, message)
    }
}

impl Reservation {
    /// Protects the reservation from eviction for the pool's `stall_timeout`.
    pub fn record_progress(&self) {
        let mut state = self.pool.state.lock();
        if let Some(entry) = self.id.and_then(|id| state.evictable.get_mut(&id)) {
            entry.progressed_at = Instant::now();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        if self.id.is_none_or(|id| state.evictable.remove(&id).is_some()) {
            state.release_bytes(self.client, self.byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// S6
    #[test]
    fn full_pool_evicts_the_oldest_evictable_reservation_or_else_refuses() {
        let (pool, signals) = (MemoryPool::new("requests", 3), [(); 2].map(|()| Arc::default()));
        let mut reservations: Vec<_> = [None, Some(&signals[0]), Some(&signals[1]), None]
            .map(|eviction| pool.reserve_bytes(1, eviction).unwrap())
            .into();
        let list_evictions =
            || signals.each_ref().map(|target| target.signal.notified().now_or_never());
        assert_eq!(list_evictions(), [Some(()), None]);
        reservations.push(pool.reserve_bytes(1, None).unwrap());
        assert_eq!(list_evictions(), [None, Some(())]);

        reservations.drain(1..3);
        assert_eq!(pool.reserve_bytes(1, None).err().unwrap().code, ErrorCode::Overloaded);
        reservations.pop();
        assert!(pool.reserve_bytes(1, None).is_ok());
    }
}
