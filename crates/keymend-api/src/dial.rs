//! From `host:port` to a TCP connection, despite a slow name server or an address that drops packets.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// How long a lookup is awaited if the addresses from an earlier one can be used instead.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(50);
/// The time between the starts of two connection attempts, as RFC 8305 recommends.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Resolves `host:port`, with one lookup in flight for each, and keeps the last addresses.
///
/// A lookup continues when its caller times out. The C library waits 5 s for a silent name server
/// before it asks the next one, which is longer than any dial may take.
#[derive(Clone)]
pub struct Resolver {
    start_lookup: Arc<dyn Fn(PendingLookup) + Send + Sync>,
    hosts: Arc<Mutex<HashMap<String, watch::Sender<Host>>>>,
}

#[derive(Default)]
struct Host {
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    /// Why the last lookup failed.
    failure: Option<String>,
    is_looking_up: bool,
}

/// A lookup that a [`Resolver`] waits for.
#[derive(Clone)]
pub struct PendingLookup {
    /// The name to resolve.
    pub host_and_port: String,
    sender: watch::Sender<Host>,
}

/// A host name of which no address is known.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the DNS lookup of {host_and_port} failed: {reason}")]
pub struct LookupError {
    host_and_port: String,
    reason: String,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(|host_and_port| Ok(host_and_port.to_socket_addrs()?.collect()))
    }
}

impl Resolver {
    /// Uses `lookup`, which may block, instead of the system's resolver.
    pub fn new(
        lookup: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        let lookup = Arc::new(lookup);
        Self::with_callback(move |pending| {
            let (lookup, moved) = (lookup.clone(), pending.clone());
            let run_lookup = move || moved.record_result(lookup(&moved.host_and_port));
            // The thread is not Tokio's, because a runtime waits for its blocking tasks before it exits.
            if let Err(error) = std::thread::Builder::new().name("dns".into()).spawn(run_lookup) {
                pending.record_result(Err(error));
            }
        })
    }

    /// Uses `start_lookup`, which must not block, instead of the system's resolver.
    pub fn with_callback(start_lookup: impl Fn(PendingLookup) + Send + Sync + 'static) -> Self {
        Self { start_lookup: Arc::new(start_lookup), hosts: Arc::default() }
    }

    /// Returns at least one address. Only a name that has never resolved waits for a slow lookup.
    pub async fn resolve_address(
        &self,
        host_and_port: &str,
    ) -> Result<Vec<SocketAddr>, LookupError> {
        if let Ok(address) = host_and_port.parse() {
            return Ok(vec![address]);
        }
        let sender = self.hosts.lock().entry(host_and_port.into()).or_default().clone();
        if sender.send_if_modified(|host| !std::mem::replace(&mut host.is_looking_up, true)) {
            let (host_and_port, sender) = (host_and_port.into(), sender.clone());
            (self.start_lookup)(PendingLookup { host_and_port, sender });
        }
        let max_wait =
            if sender.borrow().addresses.is_empty() { Duration::MAX } else { REFRESH_TIMEOUT };
        let mut receiver = sender.subscribe();
        let is_finished = |host: &Host| !host.is_looking_up;
        // Another caller can start the next lookup before this one sees the end of the first.
        let wait_for_result = async {
            if !is_finished(&receiver.borrow_and_update()) {
                let _ = receiver.changed().await;
            }
        };
        let _ = timeout(max_wait, wait_for_result).await;
        let host = sender.borrow();
        if host.addresses.is_empty() {
            let reason = host.failure.clone().unwrap_or_default();
            return Err(LookupError { host_and_port: host_and_port.into(), reason });
        }
        Ok(host.addresses.clone())
    }

    /// Returns whether `host_and_port` has no address yet because its lookup has not finished.
    pub fn is_awaiting_lookup(&self, host_and_port: &str) -> bool {
        self.hosts.lock().get(host_and_port).is_some_and(|sender| {
            let host = sender.borrow();
            host.is_looking_up && host.addresses.is_empty()
        })
    }
}

impl PendingLookup {
    /// Ends the lookup.
    pub fn record_result(&self, result: io::Result<Vec<SocketAddr>>) {
        self.sender.send_modify(|host| {
            host.is_looking_up = false;
            let reason = match result {
                Ok(addresses) if addresses.is_empty() => "the name has no address".to_owned(),
                Ok(addresses) => return (host.addresses, host.failure) = (addresses, None),
                Err(error) => error.to_string(),
            };
            if host.failure.is_none() {
                tracing::warn!(host_and_port = self.host_and_port, reason, "the DNS lookup failed");
            }
            host.failure = Some(reason);
        });
    }
}

/// Returns the first success of `connect` among `addresses`, or else the last error.
///
/// The next attempt starts when one fails or after 250 ms, and the earlier ones continue.
pub async fn connect_first<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::other("the host has no address");
    loop {
        attempts.extend(addresses.next().map(&connect));
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    const NAME: &str = "node.keymend.invalid:7400";

    fn build_addresses(port: u16) -> Vec<SocketAddr> {
        vec![SocketAddr::from(([127, 0, 0, 1], port))]
    }

    #[tokio::test]
    async fn finishes_an_abandoned_lookup_and_keeps_the_last_addresses() {
        // Each lookup blocks until the test sends its result.
        let (results, receiver) = mpsc::sync_channel(0);
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(move |_| {
            let receiver = receiver.try_lock().expect("only one lookup is in flight");
            receiver.recv().unwrap_or(Ok(Vec::new()))
        });
        let finish_lookup = async |result| {
            resolver.resolve_address(NAME).now_or_never();
            results.send(result).unwrap();
            let mut receiver = resolver.hosts.lock()[NAME].subscribe();
            receiver.wait_for(|host| !host.is_looking_up).await.unwrap();
        };
        for _ in 0..3 {
            assert_eq!(resolver.resolve_address(NAME).now_or_never(), None);
        }
        assert!(resolver.is_awaiting_lookup(NAME));
        for (result, expected_port) in [
            (Ok(build_addresses(1)), 1),
            (Err(io::Error::other("no answer")), 1),
            (Ok(build_addresses(2)), 2),
        ] {
            finish_lookup(result).await;
            assert_eq!(resolver.resolve_address(NAME).await, Ok(build_addresses(expected_port)));
        }
    }

    #[tokio::test]
    async fn names_a_failed_lookup() {
        let resolver = Resolver::new(|_| Err(io::Error::other("no answer")));
        let error = resolver.resolve_address(NAME).await.unwrap_err();
        assert_eq!(error.to_string(), format!("the DNS lookup of {NAME} failed: no answer"));
        assert_eq!(resolver.resolve_address("127.0.0.1:1").await, Ok(build_addresses(1)));
    }

    #[tokio::test]
    async fn connects_past_silent_and_refusing_addresses() {
        let connect = async |address: SocketAddr| match address.port() {
            1 => std::future::pending().await,
            2 => Err(io::Error::from(io::ErrorKind::ConnectionRefused)),
            port => Ok(port),
        };
        let addresses = [1, 2, 3].map(build_addresses).concat();
        assert_eq!(connect_first(addresses, connect).await.unwrap(), 3);
        let error = connect_first(build_addresses(2), connect).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
