//! TCP connects that outlast their dial, so that a path with a long round trip gets a link too.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep_until, timeout};

type Attempt = Pin<Box<dyn Future<Output = io::Result<TcpStream>> + Send>>;

/// Keeps one timed-out attempt per address open, until its deadline.
#[derive(Clone)]
pub(super) struct PendingConnects {
    lifetime: Duration,
    attempts: Arc<Mutex<BTreeMap<SocketAddr, (Attempt, Instant)>>>,
}

impl PendingConnects {
    pub fn new(lifetime: Duration) -> Self {
        Self { lifetime, attempts: Arc::default() }
    }

    /// Connects `socket`. After `connect_timeout`, returns an earlier attempt that has finished.
    ///
    /// Every call sends a new SYN and ends within `connect_timeout`, as it would without that attempt.
    pub async fn connect_socket(
        &self,
        socket: TcpSocket,
        address: SocketAddr,
        connect_timeout: Duration,
    ) -> io::Result<TcpStream> {
        let deadline = Instant::now() + self.lifetime;
        let mut attempt: Attempt = Box::pin(socket.connect(address));
        let result = timeout(connect_timeout, &mut attempt).await;
        match (result, self.attempts.lock().entry(address)) {
            (Ok(result), Entry::Vacant(_)) => result,
            (Ok(result), Entry::Occupied(earlier)) => {
                drop(earlier.remove());
                result
            }
            (Err(elapsed), Entry::Vacant(entry)) => {
                entry.insert((attempt, deadline));
                tokio::spawn(self.clone().expire_attempts(deadline));
                Err(elapsed.into())
            }
            (Err(elapsed), Entry::Occupied(mut earlier)) => {
                let context = &mut Context::from_waker(Waker::noop());
                let Poll::Ready(result) = earlier.get_mut().0.as_mut().poll(context) else {
                    return Err(elapsed.into());
                };
                drop(earlier.remove());
                result
            }
        }
    }

    async fn expire_attempts(self, expiry: Instant) {
        sleep_until(expiry).await;
        self.attempts.lock().retain(|_, (_, deadline)| *deadline > expiry);
    }
}
