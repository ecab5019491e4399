//! What a client takes from the operating system. A simulation replaces all of it.

use std::io;
use std::net::SocketAddr;
use std::time::SystemTime;

use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Resolver;

/// An established connection that delivers bytes in order.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// The network, the wall clock and the random generator of a client.
///
/// Monotonic time comes from the Tokio runtime, whose clock a simulation pauses.
pub trait Environment: Send + Sync {
    /// Returns a resolver with an empty cache.
    fn create_resolver(&self) -> Resolver;

    /// Completes the TCP handshake with `address`.
    fn connect_socket(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn Socket>>>;

    /// Returns the wall-clock time.
    fn get_system_time(&self) -> SystemTime;

    /// Fills `bytes` with random values. Request IDs come from here, so they must not repeat.
    fn fill_random(&self, bytes: &mut [u8]);

    /// Returns whether the client must avoid other threads and the real clock, so that a run replays.
    fn is_deterministic(&self) -> bool;
}
