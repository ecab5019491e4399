//! The thread on which peer connections are established (R9).
//!
//! After a partition or a zone's return, a node has hundreds of handshakes at once.

use std::io;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::link::Link;
use super::{Connection, Connector};
use crate::runtime_thread::{RuntimeThread, spawn_listener};
use crate::workers::{BACKGROUND_NICE_INCREMENT, lower_thread_priority};

/// The thread has the process's priority for this long. A new process can sign nothing without its links.
const STARTUP_DURATION: Duration = Duration::from_secs(2);

/// Runs the handshakes of a [`Connector`] at background priority. Dropping it ends the thread.
pub(crate) struct HandshakeThread {
    connector: Connector,
    thread: RuntimeThread,
}

impl HandshakeThread {
    pub fn start_thread(connector: Connector) -> io::Result<Self> {
        let thread = RuntimeThread::start_thread("handshakes", 0)?;
        thread.runtime.spawn(async {
            sleep(STARTUP_DURATION).await;
            lower_thread_priority(BACKGROUND_NICE_INCREMENT);
        });
        Ok(Self { connector, thread })
    }

    /// Dials `address`, and passes `on_result` a connection for the calling runtime.
    pub fn dial_peer(
        &self,
        address: String,
        on_result: impl FnOnce(Option<Connection>) + Send + 'static,
    ) {
        let (connector, caller) = (self.connector.clone(), Handle::current());
        self.thread.runtime.spawn(async move {
            let result = connector.dial_peer(&address).await;
            let result = result.and_then(|connection| transfer_connection(connection, &caller));
            on_result(
                result
                    .inspect_err(
                        |error| tracing::debug!(address, %error, "cannot connect to a peer"),
                    )
                    .ok(),
            );
        });
    }

    /// S9: starts another session on the socket of `link`, and passes it to `on_connection`.
    pub fn restart_session(
        &self,
        link: Link,
        on_connection: impl FnOnce(Connection) + Send + 'static,
    ) {
        let connector = self.connector.clone();
        self.thread.runtime.spawn(async move {
            match connector.restart_session(link).await {
                Ok(connection) => on_connection(connection),
                Err(error) => tracing::warn!(%error, "cannot restart the session of a link"),
            }
        });
    }

    /// Passes `on_connection` each incoming connection, for the calling runtime, until `tasks` ends.
    pub fn accept_peers(
        &self,
        tasks: &mut tokio::task::JoinSet<()>,
        listener: TcpListener,
        on_connection: impl Fn(Connection) + Clone + Send + 'static,
    ) -> io::Result<()> {
        let (connector, caller) = (self.connector.clone(), Handle::current());
        spawn_listener(&self.thread.runtime, tasks, listener, |listener| {
            connector.accept_peers(listener, move |connection| {
                match transfer_connection(connection, &caller) {
                    Ok(connection) => on_connection(connection),
                    Err(error) => tracing::debug!(%error, "cannot register a peer connection"),
                }
            })
        })
    }
}

/// Moves the socket to the I/O driver of `runtime`.
fn transfer_connection(connection: Connection, runtime: &Handle) -> io::Result<Connection> {
    let socket = connection.socket.into_std()?;
    let _guard = runtime.enter();
    Ok(Connection { socket: TcpStream::from_std(socket)?, ..connection })
}
