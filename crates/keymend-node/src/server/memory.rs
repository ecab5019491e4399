//! Bounds the memory of open HTTP requests and unsent responses (S6).

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Bytes;
use keymend_protocol::api::{ErrorCode, RequestError};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A byte limit. A full pool evicts its oldest evictable reservations, so a sender that stalls
/// excludes nobody.
pub(super) struct MemoryPool {
    /// Names the contents in an error message.
    subject: &'static str,
    capacity: usize,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    byte_count: usize,
    next_id: u64,
    /// The size and the eviction signal of each evictable reservation, oldest first.
    evictable: BTreeMap<u64, (usize, Arc<Notify>)>,
}

/// Bytes of a [`MemoryPool`], until it is dropped or evicted.
pub(super) struct Reservation {
    pool: Arc<MemoryPool>,
    byte_count: usize,
    /// `None` if it cannot be evicted.
    id: Option<u64>,
}

/// A response body that is charged until the connection has sent or dropped it.
pub(super) struct ChargedBytes {
    pub bytes: Bytes,
    pub _reservation: Reservation,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl MemoryPool {
    pub fn new(subject: &'static str, capacity: usize) -> Arc<Self> {
        Arc::new(Self { subject, capacity, state: Mutex::default() })
    }

    /// Reserves `byte_count`. The holder must free that memory once `eviction` is notified.
    pub fn reserve_bytes(
        self: &Arc<Self>,
        byte_count: usize,
        eviction: Option<&Arc<Notify>>,
    ) -> Result<Reservation, RequestError> {
        let (byte_count, mut state) = (byte_count.min(self.capacity), self.state.lock());
        while state.byte_count + byte_count > self.capacity {
            let (_, (evicted_count, signal)) =
                state.evictable.pop_first().ok_or_else(|| self.create_refusal())?;
            state.byte_count -= evicted_count;
            signal.notify_one();
        }
        state.byte_count += byte_count;
        state.next_id += 1;
        let id = eviction.map(|_| state.next_id);
        state.evictable.extend(id.zip(eviction.map(|signal| (byte_count, Arc::clone(signal)))));
        Ok(Reservation { pool: Arc::clone(self), byte_count, id })
    }

    pub fn has_unevictable_bytes(&self) -> bool {
        let state = self.state.lock();
        state.byte_count > state.evictable.values().map(|(byte_count, _)| byte_count).sum()
    }

    pub fn create_refusal(&self) -> RequestError {
        let message = format!("the node's {} exceed {} bytes", self.subject, self.capacity);
        RequestError::new(ErrorCode::Overloaded, message)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        if self.id.is_none_or(|id| state.evictable.remove(&id).is_some()) {
            state.byte_count -= self.byte_count;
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
        let list_evictions = || signals.each_ref().map(|signal| signal.notified().now_or_never());
        assert_eq!(list_evictions(), [Some(()), None]);
        reservations.push(pool.reserve_bytes(1, None).unwrap());
        assert_eq!(list_evictions(), [None, Some(())]);

        reservations.drain(1..3);
        assert_eq!(pool.reserve_bytes(1, None).err().unwrap().code, ErrorCode::Overloaded);
        reservations.pop();
        assert!(pool.reserve_bytes(1, None).is_ok());
    }
}
