//! Limits the number of connections, and decides which one a new connection replaces (S6).

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::{AbortHandle, yield_now};
use tokio::time::Instant;

use super::connection::Connection;
use super::time_budget::{SourceBudget, TimeBudget};

/// An authenticated connection that was used more recently keeps its slot.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(6);
/// A new connection keeps its slot for this long, which covers its handshake and a request.
const MIN_ANONYMOUS_AGE: Duration = Duration::from_secs(1);
/// Anonymous connections can take one in this many slots from idle authenticated ones.
const ANONYMOUS_SLOT_DIVISOR: usize = 8;
/// The closed connections are removed whenever the list has doubled, but not below this length.
const MIN_CLEANUP_COUNT: usize = 64;

/// The tasks of a listener's connections.
pub(crate) struct ConnectionSlots {
    capacity: usize,
    budget: Arc<TimeBudget>,
    sources: HashMap<IpAddr, Arc<SourceBudget>>,
    /// Oldest first.
    connections: Vec<(Arc<Connection>, AbortHandle)>,
    /// The length of `connections` at which the closed ones are removed again.
    cleanup_count: usize,
}

impl ConnectionSlots {
    pub fn new(capacity: usize, budget: Arc<TimeBudget>) -> Self {
        Self {
            capacity,
            budget,
            sources: HashMap::new(),
            connections: Vec::new(),
            cleanup_count: 0,
        }
    }

    /// Returns whether a slot is free. It closes an anonymous or idle connection for that.
    pub(super) fn release_slot(&mut self) -> bool {
        self.has_free_slot()
            || self
                .find_replaceable()
                .map(|index| self.connections.remove(index).1.abort())
                .is_some()
    }

    /// Frees a slot. If none is, it closes the oldest connection of the address that has the most,
    /// so one address cannot delay the listener.
    pub(super) async fn force_release(&mut self) {
        if self.has_free_slot() {
            return;
        }
        let connections = self.connections.iter().enumerate().rev();
        let busiest =
            connections.max_by_key(|(_, (connection, _))| Arc::strong_count(&connection.source));
        if let Some((index, _)) = busiest {
            self.connections.remove(index).1.abort();
            // The aborted task counts for its address until it is dropped.
            yield_now().await;
        }
    }

    /// Runs `serve_connection` in the slot that the caller has released.
    pub(super) fn spawn_connection<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        address: IpAddr,
        serve_connection: impl FnOnce(Arc<Connection>) -> F,
    ) {
        let create_source = || self.budget.create_source_budget().into();
        let source = Arc::clone(self.sources.entry(address).or_insert_with(create_source));
        let connection = Connection::new(Arc::clone(&self.budget), source);
        let task = tokio::spawn(serve_connection(Arc::clone(&connection)));
        self.connections.push((connection, task.abort_handle()));
    }

    /// Runs `task` within the time budget, after [`Self::force_release`].
    pub async fn spawn_anonymous_task(
        &mut self,
        address: IpAddr,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.force_release().await;
        // A closed connection's handle keeps the task's memory, but not that of a box.
        let task = Box::pin(task);
        let run_task =
            |connection: Arc<Connection>| async move { connection.throttle_transport(task).await };
        self.spawn_connection(address, run_task);
    }

    fn has_free_slot(&mut self) -> bool {
        if self.connections.len() >= self.cleanup_count.min(self.capacity) {
            self.remove_closed_connections();
            self.cleanup_count = MIN_CLEANUP_COUNT.max(2 * self.connections.len());
        }
        self.connections.len() < self.capacity
    }

    fn remove_closed_connections(&mut self) {
        self.connections.retain(|(_, task)| !task.is_finished());
        self.sources.retain(|_, source| Arc::strong_count(source) > 1);
    }

    /// Returns the index of the oldest anonymous connection, or else of the longest idle one.
    fn find_replaceable(&self) -> Option<usize> {
        let (now, mut anonymous_count, mut longest_idle) = (Instant::now(), 0, None);
        for (index, (connection, _)) in self.connections.iter().enumerate() {
            let usage = *connection.usage.lock();
            if !usage.is_authenticated && now - connection.opened_at >= MIN_ANONYMOUS_AGE {
                return Some(index);
            }
            anonymous_count += usize::from(!usage.is_authenticated);
            let idle_duration = now - usage.last_used_at;
            if usage.open_request_count == 0 && idle_duration >= MIN_IDLE_DURATION {
                longest_idle = longest_idle.max(Some((idle_duration, index)));
            }
        }
        let (_, index) = longest_idle?;
        (anonymous_count < self.capacity.div_ceil(ANONYMOUS_SLOT_DIVISOR)).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::sync::oneshot;
    use tokio::time::{sleep, timeout};

    use super::*;

    const POLL_INTERVAL: Duration = Duration::from_millis(20);

    /// Waits for a slot. Returns a sender that is closed once the connection is.
    async fn open_connection(
        slots: &mut ConnectionSlots,
        is_authenticated: bool,
        is_busy: bool,
    ) -> oneshot::Sender<()> {
        let (sender, receiver) = oneshot::channel();
        let serve_connection = move |connection: Arc<Connection>| async move {
            connection.usage.lock().is_authenticated = is_authenticated;
            connection.usage.lock().open_request_count = is_busy.into();
            let _ = receiver.await;
        };
        while !slots.release_slot() {
            sleep(POLL_INTERVAL).await;
        }
        slots.spawn_connection(Ipv4Addr::LOCALHOST.into(), serve_connection);
        sleep(POLL_INTERVAL).await;
        sender
    }

    /// S6: the idle connections of one address neither delay nor replace that of another.
    #[tokio::test(start_paused = true)]
    async fn anonymous_task_replaces_one_of_the_busiest_address_at_once() {
        let (mut slots, start) =
            (ConnectionSlots::new(3, TimeBudget::new().into()), Instant::now());
        let mut senders = Vec::new();
        for octet in [1, 2, 2, 2, 3] {
            let (sender, receiver) = oneshot::channel::<()>();
            let task = async { receiver.await.unwrap_or_default() };
            slots.spawn_anonymous_task([127, 0, 0, octet].into(), task).await;
            senders.push(sender);
        }
        assert_eq!(start.elapsed(), Duration::ZERO);
        sleep(POLL_INTERVAL).await;
        assert_eq!(list_closed(&senders), [false, true, true, false, false]);
    }

    fn list_closed(senders: &[oneshot::Sender<()>]) -> Vec<bool> {
        senders.iter().map(oneshot::Sender::is_closed).collect()
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn new_connection_replaces_only_the_longest_idle_one() {
        let (mut slots, mut senders) =
            (ConnectionSlots::new(3, TimeBudget::new().into()), Vec::new());
        for is_busy in [true, false, false, true] {
            senders.push(open_connection(&mut slots, true, is_busy).await);
        }
        assert_eq!(list_closed(&senders), [false, true, false, false]);

        senders.push(open_connection(&mut slots, true, true).await);
        assert!(
            timeout(3 * MIN_IDLE_DURATION, open_connection(&mut slots, true, true)).await.is_err()
        );
        senders.pop();
        assert!(timeout(MIN_IDLE_DURATION, open_connection(&mut slots, true, true)).await.is_ok());
    }

    /// S6
    #[tokio::test(start_paused = true)]
    async fn anonymous_connections_take_only_their_share_from_idle_clients() {
        let (mut slots, mut senders) =
            (ConnectionSlots::new(3, TimeBudget::new().into()), Vec::new());
        for is_authenticated in [true, true, true, false, false, false] {
            senders.push(open_connection(&mut slots, is_authenticated, !is_authenticated).await);
        }
        assert_eq!(list_closed(&senders), [true, false, false, true, true, false]);
    }
}
