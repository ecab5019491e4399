//! The thread on which peer connections are established (R9).
//!
//! After a partition or a zone's return, a node has hundreds of handshakes at once.

use std::io;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::{Connection, Connector};
use crate::workers::{BACKGROUND_NICE_INCREMENT, lower_thread_priority};

/// Runs the handshakes of a [`Connector`] at background priority. Dropping it ends the thread.
pub(crate) struct HandshakeThread {
    connector: Connector,
    runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl HandshakeThread {
    pub fn start_thread(connector: Connector) -> io::Result<Self> {
        let (handle_sender, handle_receiver) = std::sync::mpsc::channel();
        let (stop_sender, stop_receiver) = oneshot::channel();
        std::thread::Builder::new().name("handshakes".into()).spawn(move || {
            lower_thread_priority(BACKGROUND_NICE_INCREMENT);
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = handle_sender.send(Ok(runtime.handle().clone()));
                    let _ = runtime.block_on(stop_receiver);
                    runtime.shutdown_background();
                }
                Err(error) => drop(handle_sender.send(Err(error))),
            }
        })?;
        let runtime = handle_receiver.recv().map_err(io::Error::other)??;
        Ok(Self { connector, runtime, _stop_sender: stop_sender })
    }

    /// Dials `address`, and passes `on_result` a connection for the calling runtime.
    pub fn dial_peer(
        &self,
        address: String,
        on_result: impl FnOnce(Option<Connection>) + Send + 'static,
    ) {
        let (connector, caller) = (self.connector.clone(), Handle::current());
        self.runtime.spawn(async move {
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

    /// Passes `on_connection` each incoming connection, for the calling runtime, until `tasks` ends.
    pub fn accept_peers(
        &self,
        tasks: &mut tokio::task::JoinSet<()>,
        listener: TcpListener,
        on_connection: impl Fn(Connection) + Clone + Send + 'static,
    ) -> io::Result<()> {
        let (listener, caller) = (listener.into_std()?, Handle::current());
        let _guard = self.runtime.enter();
        let listener = TcpListener::from_std(listener)?;
        tasks.spawn(self.connector.clone().accept_peers(listener, move |connection| {
            match transfer_connection(connection, &caller) {
                Ok(connection) => on_connection(connection),
                Err(error) => tracing::debug!(%error, "cannot register a peer connection"),
            }
        }));
        Ok(())
    }
}

/// Moves the socket to the I/O driver of `runtime`.
fn transfer_connection(connection: Connection, runtime: &Handle) -> io::Result<Connection> {
    let socket = connection.socket.into_std()?;
    let _guard = runtime.enter();
    Ok(Connection { socket: TcpStream::from_std(socket)?, ..connection })
}
